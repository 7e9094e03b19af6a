//! Codes sorted rows as their difference from base rows that both sides have.

mod activity;
mod identifiers;
mod keys;
mod layout;
mod values;

use kumo_log::DecodeError;
use kumo_log::codec::check_limit;
use kumo_log::work::{WorkKind, record_work};

use crate::model::{Alphabet, Contexts, Costs, Domain, Model, Part, ValueList, hash_parts};
use activity::{ActivityModel, count_events};
use keys::{KeyFeatures, KeyModel};
use values::ValueModel;

/// The most bytes of keys and values in a piece.
pub const MAX_PIECE_BYTES: usize = 64 << 20;
/// The most rows in a piece.
pub const MAX_PIECE_ROWS: usize = 1 << 20;

/// A key and its value.
pub type Row<'a> = (&'a [u8], &'a [u8]);

/// Rows in one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowList(ValueList);

impl RowList {
    /// Appends a row.
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.0.push(key);
        self.0.push(value);
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.0.len() / 2
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The rows, in the order in which they were appended.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        let get_bytes = |index| self.0.get(index).unwrap_or_default();
        (0..self.len()).map(move |index| (get_bytes(2 * index), get_bytes(2 * index + 1)))
    }
}

/// Encodes pieces, each with the rows of one key range. One [`RowDecoder`] must decode all of them, in order.
#[derive(Default)]
pub struct RowEncoder(RowCodec);

impl RowEncoder {
    /// Starts with an empty model.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the bytes of each part since the last call. The first call starts recording them.
    pub fn take_costs(&mut self) -> Costs {
        self.0.model.costs.replace(Costs::new()).unwrap_or_default()
    }

    /// Encodes `rows` for a decoder that has `base_rows`.
    ///
    /// Panics unless the keys of both lists ascend strictly, and `rows` is within [`MAX_PIECE_ROWS`] and
    /// [`MAX_PIECE_BYTES`], since no node could decode the result.
    pub fn encode_piece(&mut self, base_rows: &[Row<'_>], rows: &[Row<'_>]) -> Vec<u8> {
        let is_sorted = |rows: &[Row<'_>]| rows.is_sorted_by(|left, right| left.0 < right.0);
        assert!(
            is_sorted(base_rows) && is_sorted(rows),
            "keys of a piece do not ascend strictly"
        );
        let byte_count: usize = rows
            .iter()
            .map(|(key, value)| key.len() + value.len())
            .sum();
        assert!(
            rows.len() <= MAX_PIECE_ROWS && byte_count <= MAX_PIECE_BYTES,
            "{} rows of {byte_count} bytes exceed the limits of a piece",
            rows.len()
        );
        record_work(WorkKind::ModeledRow, rows.len());
        let (mut remaining, mut inserted_rows) = (rows.iter().copied().peekable(), Vec::new());
        let find_new_value = |&(key, _): &Row<'_>| {
            inserted_rows.extend(std::iter::from_fn(|| remaining.next_if(|row| row.0 < key)));
            remaining.next_if(|row| row.0 == key).map(|row| row.1)
        };
        let new_values: Vec<_> = base_rows.iter().map(find_new_value).collect();
        inserted_rows.extend(remaining);
        let codec = &mut self.0;
        codec.model.start_encoding();
        (codec.code_insertions(&inserted_rows, |_| Ok(())))
            .and_then(|()| codec.code_changes(base_rows, &new_values, |_| Ok(())))
            .expect("only a decoder fails");
        codec.model.predictor.coder.finish_encoding()
    }
}

/// Decodes the pieces of one [`RowEncoder`].
#[derive(Default)]
pub struct RowDecoder(RowCodec);

impl RowDecoder {
    /// Starts with an empty model.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the rows of the next piece, by strictly ascending key.
    ///
    /// Damaged `bytes`, or other `base_rows` than the encoder's, give an error or wrong rows, so the caller
    /// must verify the result. After an error, every later call fails.
    pub fn decode_piece(
        &mut self,
        base_rows: &[Row<'_>],
        bytes: &[u8],
    ) -> Result<RowList, DecodeError> {
        let codec = &mut self.0;
        codec.model.start_decoding(bytes, MAX_PIECE_BYTES)?;
        let mut rows = RowList::default();
        codec.code_insertions(&[], |row| append_row(&mut rows, row))?;
        if !base_rows.is_empty() {
            let inserted_rows = std::mem::take(&mut rows);
            let mut inserted_rows = inserted_rows.iter().peekable();
            codec.code_changes(base_rows, &[], |row| {
                while let Some(inserted) = inserted_rows.next_if(|inserted| inserted.0 < row.0) {
                    append_row(&mut rows, inserted)?;
                }
                append_row(&mut rows, row)
            })?;
            inserted_rows.try_for_each(|row| append_row(&mut rows, row))?;
        }
        codec.model.finish_decoding()?;
        record_work(WorkKind::ModeledRow, rows.len());
        Ok(rows)
    }
}

fn append_row(rows: &mut RowList, (key, value): Row<'_>) -> Result<(), DecodeError> {
    check_limit("row_count", rows.len() as u64 + 1, MAX_PIECE_ROWS)?;
    if rows.0.get(rows.0.len().wrapping_sub(2)) >= Some(key) {
        return Err(DecodeError::Invalid("key order of a piece"));
    }
    rows.push(key, value);
    Ok(())
}

/// What happens to a base row.
const KEPT: u32 = 0;
const CHANGED: u32 = 1;
const DELETED: u32 = 2;

#[derive(Default)]
struct RowCodec {
    model: Model,
    activity: ActivityModel,
    keys: KeyModel,
    values: ValueModel,
}

impl RowCodec {
    /// Codes the `rows` whose keys the base lacks, and passes them to `visit`.
    fn code_insertions(
        &mut self,
        rows: &[Row<'_>],
        mut visit: impl FnMut(Row<'_>) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let model = &mut self.model;
        let row_count = model
            .predictor
            .code_count([Domain::Piece.hash_member(0)], rows.len() as u64);
        model.record_cost(Part::Headers);
        for index in 0..check_limit("row_count", row_count, MAX_PIECE_ROWS)? {
            let (key, value) = rows.get(index).copied().unwrap_or_default();
            let key = self.keys.code_key(model, key)?;
            let features = KeyFeatures::new(key);
            model.record_cost(Part::Keys {
                table: features.table as u8,
            });
            let value = self.values.code_value(model, key, features, None, value)?;
            visit((key, value))?;
        }
        Ok(())
    }

    /// Codes the new value, if any, of each of `base_rows`, and passes the remaining rows to `visit`.
    fn code_changes(
        &mut self,
        base_rows: &[Row<'_>],
        new_values: &[Option<&[u8]>],
        mut visit: impl FnMut(Row<'_>) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let model = &mut self.model;
        let mut history = 0_u64;
        for (index, &(key, base_value)) in base_rows.iter().enumerate() {
            let value = new_values.get(index).copied().flatten();
            let features = KeyFeatures::new(key);
            let class = hash_parts([Domain::Piece.hash_member(1), features.table]);
            let length = base_value.len().min(64) as u64;
            let levels = self.activity.predict_levels(features);
            let dense = [
                history & 0xff,
                levels[0],
                hash_parts([features.prefix, length]),
                hash_parts([levels[1], history & 3]),
            ];
            let mut event_count = 0;
            let contexts = Contexts::new(class, dense, []);
            let part = Part::Actions {
                table: features.table as u8,
            };
            let is_kept = value == Some(base_value);
            let action =
                if model
                    .predictor
                    .code_symbol(Alphabet::Bits(1), &contexts, is_kept.into())
                    != 0
                {
                    model.reserve_output((key.len() + base_value.len()) as u64)?;
                    visit((key, base_value))?;
                    KEPT
                } else if model
                    .predictor
                    .code_flag([class, history & 3], value.is_some())
                {
                    model.reserve_output(key.len() as u64)?;
                    model.record_cost(part);
                    let value = value.unwrap_or_default();
                    let base = Some((base_value, levels));
                    let value = self.values.code_value(model, key, features, base, value)?;
                    event_count = count_events(base_value, value);
                    visit((key, value))?;
                    CHANGED
                } else {
                    DELETED
                };
            model.record_cost(part);
            self.activity.record_row(event_count);
            history = history << 2 | u64::from(action);
        }
        Ok(())
    }
}
