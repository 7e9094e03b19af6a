//! Codes large integers that recur, such as the time of a stocktake, by their ids in a dictionary.

use kumo_log::DecodeError;

use super::keys::KeyFeatures;
use crate::model::{Contexts, Model, Origin, hash_parts};

const FILTER_INDEX_BITS: u32 = 12;
/// The assumed cost of an identifier that has occurred before.
const RECURRENCE_BITS: u64 = FILTER_INDEX_BITS as u64;
/// What a new one is assumed to cost more than a number.
const NEW_IDENTIFIER_BITS: i32 = 4;

/// A direct-mapped set of recent integers.
pub struct RecurrenceFilter(Vec<u32>);

impl Default for RecurrenceFilter {
    fn default() -> Self {
        Self(vec![0; 1 << FILTER_INDEX_BITS])
    }
}

impl RecurrenceFilter {
    /// Adds `integer`, which takes `bit_count` bits as a number. Returns the bits that it saves as an identifier.
    #[inline]
    pub fn estimate_gain(&mut self, integer: u64, bit_count: u64) -> i32 {
        if bit_count <= RECURRENCE_BITS {
            return 0;
        }
        let hash = hash_parts([integer]);
        let slot = &mut self.0[(hash >> (64 - FILTER_INDEX_BITS)) as usize];
        match std::mem::replace(slot, hash as u32) == hash as u32 {
            true => (bit_count - RECURRENCE_BITS) as i32,
            false => -NEW_IDENTIFIER_BITS,
        }
    }
}

/// Codes `integer` with the dictionary of `column`.
pub fn code_identifier(
    model: &mut Model,
    column: u64,
    features: KeyFeatures,
    integer: u64,
) -> Result<u64, DecodeError> {
    let contexts = Contexts::new(column, [0, features.prefix], [features.prefix]);
    let (input, mut output) = (integer.to_le_bytes(), Vec::new());
    model.code_value(Origin::from_column(column), &contexts, &input, &mut output)?;
    model.release_output(output.len() as u64);
    let bytes = (output.try_into()).map_err(|_| DecodeError::Invalid("length of an identifier"))?;
    Ok(u64::from_le_bytes(bytes))
}
