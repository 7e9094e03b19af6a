//! Codes changed rows: first their keys, and then each value against the one that it replaces.
//!
//! A decoder therefore reads only the changed rows of its view, whatever the view's size.

use kumo_log::DecodeError;
use kumo_log::codec::check_limit;
use kumo_log::work::{WorkKind, record_work};

use super::activity::count_events;
use super::keys::KeyFeatures;
use super::{MAX_PIECE_BYTES, MAX_PIECE_ROWS, RowCodec};
use crate::model::{Costs, Domain, Part, ValueList};

/// A row that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Change<'a> {
    /// Its key.
    pub key: &'a [u8],
    /// Whether `base` is the decoder's present value. Otherwise it is `None`.
    pub is_base_known: bool,
    /// The present value.
    pub base: Option<&'a [u8]>,
    /// The new value, or `None` for a deletion.
    pub value: Option<&'a [u8]>,
}

/// Encodes pieces of changes. One [`ChangeDecoder`] must decode all of them, in order.
#[derive(Default)]
pub struct ChangeEncoder(RowCodec);

impl ChangeEncoder {
    /// Returns the bytes of each part since the last call. The first call starts recording them.
    pub fn take_costs(&mut self) -> Costs {
        self.0.model.costs.replace(Costs::new()).unwrap_or_default()
    }

    /// Encodes `changes`, whose keys ascend, and which are within [`MAX_PIECE_ROWS`] and [`MAX_PIECE_BYTES`].
    pub fn encode_piece(&mut self, changes: &[Change<'_>]) -> Vec<u8> {
        record_work(WorkKind::ModeledRow, changes.len());
        let codec = &mut self.0;
        codec.model.start_encoding();
        (codec.code_keys(changes, |_, _| ()))
            .and_then(|()| codec.code_values(changes, |_| ()))
            .expect("only a decoder fails");
        codec.model.predictor.coder.finish_encoding()
    }
}

/// Decodes the pieces of one [`ChangeEncoder`].
#[derive(Default)]
pub struct ChangeDecoder(RowCodec);

impl ChangeDecoder {
    /// Passes each change of the next piece to `visit`. `read_base` gets ascending keys, and passes the index
    /// and the present value of each that has one to its second argument.
    ///
    /// Damaged `bytes`, or other present values than the encoder's, give an error or wrong rows, so the caller must verify
    /// the result. After an error, every later call fails.
    pub fn decode_piece<E: From<DecodeError>>(
        &mut self,
        bytes: &[u8],
        read_base: impl FnOnce(&[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<(), E>,
        visit: impl FnMut(Change<'_>),
    ) -> Result<(), E> {
        let codec = &mut self.0;
        codec.model.start_decoding(bytes, MAX_PIECE_BYTES)?;
        let (mut key_list, mut known_flags) = (ValueList::default(), Vec::new());
        codec.code_keys(&[], |key, is_base_known| {
            key_list.push(key);
            known_flags.push(is_base_known);
        })?;
        let keys = Vec::from_iter((0..key_list.len()).filter_map(|index| key_list.get(index)));
        if !keys.is_sorted_by(|left, right| left < right) {
            return Err(DecodeError::Invalid("key order of a piece").into());
        }
        let (mut base_bytes, mut base_ranges) = (Vec::new(), vec![None; keys.len()]);
        read_base(&keys, &mut |index, value| {
            if known_flags[index] && base_bytes.len() <= MAX_PIECE_BYTES {
                base_ranges[index] = Some(base_bytes.len()..base_bytes.len() + value.len());
                base_bytes.extend_from_slice(value);
            }
        })?;
        let changes = (keys.into_iter().zip(known_flags).zip(base_ranges)).map(
            |((key, is_base_known), range)| Change {
                key,
                is_base_known,
                base: range.map(|range| &base_bytes[range]),
                value: None,
            },
        );
        let changes = Vec::from_iter(changes);
        codec.code_values(&changes, visit)?;
        codec.model.finish_decoding()?;
        record_work(WorkKind::ModeledRow, changes.len());
        Ok(())
    }
}

impl RowCodec {
    /// Codes the key and `is_base_known` of each of `changes`, and passes them to `visit`.
    fn code_keys(
        &mut self,
        changes: &[Change<'_>],
        mut visit: impl FnMut(&[u8], bool),
    ) -> Result<(), DecodeError> {
        let model = &mut self.model;
        let predictor = &mut model.predictor;
        let row_count = predictor.code_count([Domain::Piece.hash_member(0)], changes.len() as u64);
        let are_bases_known = predictor.code_flag(
            [Domain::Piece.hash_member(2)],
            changes.iter().all(|change| change.is_base_known),
        );
        model.record_cost(Part::Headers);
        let mut history = 0;
        for index in 0..check_limit("row_count", row_count, MAX_PIECE_ROWS)? {
            let change = changes.get(index).copied().unwrap_or_default();
            model.clear_if_full();
            let key = self.keys.code_key(model, change.key)?;
            let table = key.first().copied().unwrap_or(0);
            let context = [Domain::Piece.hash_member(3), table.into(), history & 15];
            let is_base_known =
                are_bases_known || model.predictor.code_flag(context, change.is_base_known);
            history = history << 1 | u64::from(is_base_known);
            model.record_cost(Part::Keys { table });
            visit(key, is_base_known);
        }
        Ok(())
    }

    /// Codes the value of each of `changes`, and passes the result to `visit`.
    fn code_values(
        &mut self,
        changes: &[Change<'_>],
        mut visit: impl FnMut(Change<'_>),
    ) -> Result<(), DecodeError> {
        let model = &mut self.model;
        for change in changes {
            let features = KeyFeatures::new(change.key);
            let context = [
                Domain::Piece.hash_member(4),
                features.table,
                change.is_base_known.into(),
            ];
            let has_value = (change.is_base_known && change.base.is_none())
                || model.predictor.code_flag(context, change.value.is_some());
            model.record_cost(Part::Actions {
                table: features.table as u8,
            });
            if !has_value {
                visit(Change {
                    value: None,
                    ..*change
                });
                continue;
            }
            let base = (change.base).map(|base| (base, self.activity.predict_levels(features)));
            let value = change.value.unwrap_or_default();
            let value = (self.values).code_value(model, change.key, features, base, value)?;
            if let Some(base) = change.base {
                self.activity.record_row(count_events(base, value));
            }
            visit(Change {
                value: Some(value),
                ..*change
            });
        }
        Ok(())
    }
}
