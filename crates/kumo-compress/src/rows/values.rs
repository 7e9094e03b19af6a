//! Codes a value as its layout and its segments.

use kumo_log::DecodeError;
use kumo_log::codec::{check_limit, decode_zigzag, encode_zigzag, write_varint};

use super::activity::ActivityLevels;
use super::identifiers::{RecurrenceFilter, code_identifier};
use super::keys::KeyFeatures;
use super::layout::{
    BaseIntegers, INTEGER, LayoutCache, MAX_SEGMENT_COUNT, MIN_RECORD_INTEGERS, STRING,
    count_leading_integers, read_segment,
};
use crate::model::{
    Contexts, Domain, MAX_REFERENCE_BYTES, Model, NO_CONTEXT, Origin, Part, count_bits, hash_parts,
};

/// Consecutive keys of equal length that differ only in this many last bytes form a **series**, whose rows
/// probably have one author.
const MAX_SERIAL_BYTES: usize = 3;
/// Replaces the hash of a segment that is unlikely to recur.
const UNIQUE_SEGMENT: u64 = 1;
/// The most capacity that the buffer of one string position keeps.
const MAX_RETAINED_BYTES: usize = 4 << 10;

/// The state of the integers at one position of a layout.
#[derive(Clone, Copy, Default)]
struct IntegerColumn {
    previous: u64,
    /// The last two coded numbers, which are integers or differences.
    previous_numbers: [u64; 2],
    /// By [`Relation`]: the moving sum of the bits that a difference from the reference saves.
    difference_gains: [i32; 3],
    /// The moving sum of the bits that coding the integers as identifiers saves.
    identifier_gain: i32,
}

#[derive(Default)]
struct StringColumn {
    previous: Vec<u8>,
    previous_hash: u64,
}

/// Which other value resembles a row's.
#[derive(Clone, Copy, PartialEq)]
enum Relation {
    None,
    PreviousInSeries,
    Base,
}

/// What predicts the next segment of a row.
struct RowState {
    features: KeyFeatures,
    levels: ActivityLevels,
    /// The bit count of the last coded number.
    number_bits: u64,
    relation: Relation,
    /// Identifies the series, or is [`NO_CONTEXT`].
    scope: u64,
    /// The hash of the layout and of the key's format.
    format: u64,
    /// The hashes of the last two segments, the most recent first.
    previous_hashes: [u64; 2],
    first_string_hash: u64,
}

/// The previous rows.
#[derive(Default)]
pub struct ValueModel {
    layouts: LayoutCache,
    recent_integers: RecurrenceFilter,
    input_layout: Vec<u8>,
    layout: Vec<u8>,
    layout_hash: u64,
    integers: [IntegerColumn; MAX_SEGMENT_COUNT],
    strings: [StringColumn; MAX_SEGMENT_COUNT],
    previous_key: Vec<u8>,
    series_number: u64,
    string: Vec<u8>,
    value: Vec<u8>,
}

impl ValueModel {
    /// Codes the `value` of `key`, which replaces `base_value`.
    pub fn code_value(
        &mut self,
        model: &mut Model,
        key: &[u8],
        features: KeyFeatures,
        base: Option<(&[u8], ActivityLevels)>,
        mut value: &[u8],
    ) -> Result<&[u8], DecodeError> {
        model.clear_if_full();
        let (mut base_value, levels) = base.unzip();
        let mut row = self.start_row(key, features, levels);
        let base_integers = BaseIntegers::new(base_value.unwrap_or_default());
        self.code_layout(model, &mut row, &base_integers, value)?;
        let table = features.table as u8;
        model.record_cost(Part::Layouts { table });
        self.value.clear();
        let leading_count = Some(count_leading_integers(&self.layout))
            .filter(|&count| count < self.layout.len().min(MIN_RECORD_INTEGERS))
            .unwrap_or(0);
        let mut string_count = 0;
        for index in 0..self.layout.len() {
            let implied_integer = base_integers.find_implied_integer(self.layout[index], index);
            let kind = implied_integer.map_or(self.layout[index], |_| INTEGER);
            let segment = read_segment(kind, &mut value).unwrap_or_default();
            let base = base_value
                .as_mut()
                .and_then(|input| read_segment(kind, input));
            let start = self.value.len();
            let hash = if kind == INTEGER {
                // Optional integers usually come first, so the leading ones are numbered from the first string.
                let position = if index < leading_count {
                    leading_count - 1 - index
                } else {
                    index
                };
                let integer = match implied_integer {
                    Some(integer) => integer,
                    None => self.code_integer(
                        model,
                        &mut row,
                        position,
                        base.map(|base| base.integer),
                        segment.integer,
                    )?,
                };
                write_varint(&mut self.value, integer);
                model.reserve_output((self.value.len() - start) as u64)?;
                if integer < 1 << 12 {
                    hash_parts([integer])
                } else {
                    UNIQUE_SEGMENT + (integer & 1)
                }
            } else {
                let hash = self.code_string(
                    model,
                    &row,
                    string_count,
                    base.map(|base| base.bytes),
                    segment.bytes,
                )?;
                let string = &mut self.strings[string_count].previous;
                if kind == STRING {
                    write_varint(&mut self.value, string.len() as u64);
                    model.reserve_output((self.value.len() - start) as u64)?;
                }
                self.value.extend_from_slice(string);
                string.truncate(MAX_REFERENCE_BYTES);
                string.shrink_to(MAX_RETAINED_BYTES);
                if string_count == 0 {
                    row.first_string_hash = hash;
                }
                string_count += 1;
                hash
            };
            model.record_cost(Part::Segment {
                table,
                index: index as u8,
            });
            row.previous_hashes = [hash, row.previous_hashes[0]];
        }
        Ok(&self.value)
    }

    fn start_row(
        &mut self,
        key: &[u8],
        features: KeyFeatures,
        levels: Option<ActivityLevels>,
    ) -> RowState {
        let stem = &key[..key.len().saturating_sub(MAX_SERIAL_BYTES)];
        let is_in_series = key.len().abs_diff(self.previous_key.len()) < MAX_SERIAL_BYTES
            && self.previous_key.starts_with(stem);
        self.series_number += u64::from(!is_in_series);
        let is_adjacent = key.split_last().map(|(_, stem)| stem)
            == self.previous_key.split_last().map(|(_, stem)| stem);
        key.clone_into(&mut self.previous_key);
        RowState {
            features,
            levels: levels.unwrap_or_default(),
            number_bits: 0,
            relation: match (levels.is_some(), is_in_series) {
                (true, _) => Relation::Base,
                (false, true) => Relation::PreviousInSeries,
                (false, false) => Relation::None,
            },
            scope: if is_in_series {
                self.series_number
            } else {
                NO_CONTEXT
            },
            format: if features.suffix == 0 {
                2 * key.len() as u64 + u64::from(is_adjacent)
            } else {
                0
            },
            previous_hashes: [features.suffix, features.prefix],
            first_string_hash: NO_CONTEXT,
        }
    }

    fn code_layout(
        &mut self,
        model: &mut Model,
        row: &mut RowState,
        base_integers: &BaseIntegers,
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let table = row.features.table;
        self.input_layout.clear();
        if model.is_encoder() {
            self.input_layout
                .extend(self.layouts.infer_layout(table, value));
            base_integers.refine_layout(&mut self.input_layout, value);
        }
        let column = hash_parts([Domain::Segment.hash_member(0), table]);
        let contexts = Contexts::new(
            column,
            [row.format, row.levels[0], row.levels[1]],
            [hash_parts([row.format, self.layout_hash])],
        );
        self.layout.clear();
        let coded = model.code_value(
            Origin::from_column(column),
            &contexts,
            &self.input_layout,
            &mut self.layout,
        )?;
        check_limit("segment_count", self.layout.len() as u64, MAX_SEGMENT_COUNT)?;
        model.release_output(self.layout.len() as u64);
        self.layout_hash = coded.id.map_or(u64::MAX, u64::from);
        row.format = hash_parts([row.format, self.layout_hash]);
        Ok(())
    }

    /// Codes `integer`, its difference from a reference or its id, whichever has been shortest.
    fn code_integer(
        &mut self,
        model: &mut Model,
        row: &mut RowState,
        position: usize,
        base: Option<u64>,
        integer: u64,
    ) -> Result<u64, DecodeError> {
        let state = &mut self.integers[position];
        let reference = base.unwrap_or(state.previous);
        let compute_difference =
            |integer: u64| encode_zigzag(integer.wrapping_sub(reference) as i64);
        let gain = &mut state.difference_gains[row.relation as usize];
        let is_difference = *gain > if base.is_some() { 0 } else { 3 << 8 };
        let KeyFeatures {
            table,
            prefix,
            suffix,
            ..
        } = row.features;
        let mode = if is_difference {
            1 + row.relation as u64
        } else {
            0
        };
        let class = hash_parts([Domain::Segment.hash_member(1), table, position as u64, mode]);
        let [first, second] = state.previous_numbers.map(count_bits);
        let recent = hash_parts([row.format, first, base.map_or(second, count_bits)]);

        let compute_number = |integer| match is_difference {
            true => compute_difference(integer),
            false => integer,
        };
        let integer = if state.identifier_gain > 1 << 8 {
            let column = hash_parts([Domain::Segment.hash_member(3), table, position as u64]);
            code_identifier(model, column, row.features, integer)?
        } else {
            let (predictor, number) = (&mut model.predictor, compute_number(integer));
            let flags = hash_parts([row.format, reference & u64::from(is_difference)]);
            let number = if suffix == 0 {
                let contexts = Contexts::new(class, [row.format, recent], []);
                predictor.code_flagged_magnitude(&contexts, flags, number)
            } else {
                let [second, third] = match base {
                    Some(_) => [
                        hash_parts([row.format, row.levels[0]]),
                        hash_parts([row.levels[1], row.number_bits]),
                    ],
                    None => [recent, prefix],
                };
                let contexts = Contexts::new(class, [row.format, second, third, suffix], []);
                predictor.code_flagged_magnitude(&contexts, flags, number)
            };
            match is_difference {
                true => reference.wrapping_add(decode_zigzag(number) as u64),
                false => number,
            }
        };
        let number = compute_number(integer);
        state.identifier_gain += self
            .recent_integers
            .estimate_gain(integer, count_bits(number))
            - state.identifier_gain / 256;
        *gain += count_bits(integer) as i32
            - count_bits(compute_difference(integer)) as i32
            - *gain / 256;
        row.number_bits = count_bits(number);
        state.previous = integer;
        state.previous_numbers = [number, state.previous_numbers[0]];
        Ok(integer)
    }

    /// Codes `string`, stores it as the previous one at `position`, and returns its hash.
    fn code_string(
        &mut self,
        model: &mut Model,
        row: &RowState,
        position: usize,
        base: Option<&[u8]>,
        string: &[u8],
    ) -> Result<u64, DecodeError> {
        let state = &mut self.strings[position];
        let column = hash_parts([
            Domain::Segment.hash_member(2),
            row.features.table,
            position as u64,
        ]);
        if let Some(base) = base
            && model
                .predictor
                .code_flag([column, base.is_empty().into()], base == string)
        {
            model.reserve_output(base.len() as u64)?;
            base.clone_into(&mut state.previous);
            return Ok(UNIQUE_SEGMENT);
        }
        let [first, second] = row.previous_hashes;
        let neighbor = match row.scope {
            NO_CONTEXT => state.previous_hash,
            scope => scope,
        };
        let class = hash_parts([column, (row.scope == NO_CONTEXT).into()]);
        let sparse = [
            neighbor,
            first,
            second,
            if position > 2 {
                row.first_string_hash
            } else {
                NO_CONTEXT
            },
        ];
        let contexts = Contexts::with_column(column, class, [0, row.format], sparse);
        let origin = Origin {
            column,
            scope: row.scope,
            reference: base.unwrap_or(&state.previous),
        };
        self.string.clear();
        let coded = model.code_value(origin, &contexts, string, &mut self.string)?;
        std::mem::swap(&mut state.previous, &mut self.string);
        state.previous_hash = coded
            .id
            .map_or(UNIQUE_SEGMENT, |id| hash_parts([id.into()]));
        Ok(state.previous_hash)
    }
}
