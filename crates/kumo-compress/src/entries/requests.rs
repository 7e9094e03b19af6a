//! Codes an entry's request relative to the previous one of its log and form.

use kumo_log::RequestFields;
use kumo_log::codec::{decode_zigzag, encode_zigzag};

use super::directory::Slot;
use crate::model::{Domain, Model, hash_parts};

const CACHE_INDEX_BITS: u32 = 14;

#[derive(Default)]
pub struct RequestModel {
    /// A direct-mapped cache, by log and form. It is allocated for the first request.
    previous: Vec<RequestFields>,
}

impl RequestModel {
    /// Codes `input`, whose form the decoder knows, for the log with `slot`.
    pub fn code_request(
        &mut self,
        model: &mut Model,
        slot: Slot,
        input: RequestFields,
    ) -> RequestFields {
        (self.previous).resize(1 << CACHE_INDEX_BITS, RequestFields::default());
        let context = Domain::Request.hash_member(input.form.into());
        let index = hash_parts([context]).wrapping_add(slot.into()) % (1 << CACHE_INDEX_BITS);
        let (request, predictor) = (&mut self.previous[index as usize], &mut model.predictor);
        request.form = input.form;
        for index in 0..input.counter_count() {
            let counter = &mut request.counters[index];
            let expected = counter.wrapping_add(1);
            let error = encode_zigzag(input.counters[index].wrapping_sub(expected) as i64);
            let error = match predictor.code_flag([context, 0, index as u64], error != 0) {
                true => predictor.code_count([context, 1, index as u64], error),
                false => 0,
            };
            *counter = expected.wrapping_add_signed(decode_zigzag(error));
        }
        if input.id_length() > 0 && predictor.code_flag([context], input.id != request.id) {
            request.id = predictor.code_bits(0, 8 * input.id_length() as u64, input.id);
        }
        *request
    }
}
