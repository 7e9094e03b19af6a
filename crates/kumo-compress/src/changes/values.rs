//! Codes a value against the one that it replaces: first its **shape**, and then the segments that this leaves open.
//!
//! A shape has one operation for each segment. Most integers of a record are unchanged, zero or one more, so one
//! symbol replaces all but a few of them.

use kumo_log::DecodeError;
use kumo_log::codec::{check_limit, decode_zigzag, write_varint};

use super::Model;
use super::dictionary::Dictionary;
use super::integers::{CodedInteger, IntegerContext, IntegerModel};
use super::literals::count_common_prefix;
use super::segments::{Kind, Segment, split_value};
use super::strings::{StringContext, UNKNOWN_ID};
use super::suffixes::Occurrence;
use super::symbols::refine_context;
use crate::model::{Part, compute_logarithm, count_bits};

/// The operations. The base value's segment with the same index:
const SAME: u8 = 0;
const ZERO: u8 = 1;
const ONE: u8 = 2;
/// That segment plus 1.
const INCREMENT: u8 = 3;
/// The base value's integer one or two segments earlier. A counter often moves there when its period ends.
const SHIFT_ONE: u8 = 4;
const SHIFT_TWO: u8 = 5;
const NUMBER: u8 = 6;
const STRING: u8 = 7;
const REMAINDER: u8 = 8;
/// A remainder that has the start and the end of the base value's.
const EDIT: u8 = 9;
/// Another shape follows.
const MORE: u8 = 10;
/// The only operation of a deleted row.
const DELETE: u8 = 11;

/// The most segments of one shape.
const SHAPE_LENGTH: usize = 20;
/// An edit keeps at least this many bytes, and half of the value.
const MIN_KEPT_BYTES: usize = 256;
/// A value that starts with this many integers is a **record**: an amount, and then counters of its events.
const RECORD_LENGTH: usize = 5;
/// Consecutive keys that differ only in this many last bytes form a **series**, whose rows probably have one author.
const MAX_SERIAL_BYTES: usize = 3;
const VALUE_DOMAIN: u64 = 0x7a1e;

/// The previous rows.
#[derive(Default)]
pub struct ValueModel {
    table: Option<u8>,
    column: u64,
    shapes: Dictionary,
    previous_length: u64,
    previous_ids: [Option<u32>; SHAPE_LENGTH],
    integers: IntegerModel,
    base_segments: Vec<Segment>,
    segments: Vec<Segment>,
    string: Vec<u8>,
    value: Vec<u8>,
}

/// What predicts a value.
#[derive(Clone, Copy)]
pub struct RowContext<'a> {
    pub key: &'a [u8],
    pub previous_key: &'a [u8],
    pub base: Option<&'a [u8]>,
    pub occurrence: Occurrence,
    /// See [`Activity::predict_level`](super::suffixes::Activity::predict_level).
    pub level: u64,
}

/// Up to [`SHAPE_LENGTH`] segments of a value.
#[derive(Default)]
struct Chunk {
    /// The index of the first.
    start: usize,
    length: usize,
    operations: [u8; SHAPE_LENGTH + 1],
    /// The hash of the shape's id.
    shape: u64,
    integers: [u64; SHAPE_LENGTH],
    /// The base value's integers, from two segments before the first.
    base_integers: [u64; SHAPE_LENGTH + 2],
}

/// The strings of a value so far.
#[derive(Default)]
struct StringHistory {
    count: u64,
    /// The kinds of the last segments, the newest lowest.
    kinds: u64,
    last_id: Option<u32>,
}

impl ValueModel {
    /// Codes `input`. Returns the value, which is empty in an encoder, and the estimated number of its events.
    #[inline]
    pub fn code_value(
        &mut self,
        model: &mut Model,
        row: &RowContext<'_>,
        input: Option<&[u8]>,
    ) -> Result<(Option<&[u8]>, u64), DecodeError> {
        let table = row.key.first().copied().unwrap_or(0);
        if self.table.replace(table) != Some(table) || self.shapes.is_full() {
            (self.column, self.shapes) = (
                refine_context(VALUE_DOMAIN, table.into()),
                Dictionary::default(),
            );
        }
        split_value(row.base.unwrap_or_default(), &mut self.base_segments);
        split_value(input.unwrap_or_default(), &mut self.segments);
        self.value.clear();
        let stem = &row.key[..row.key.len().saturating_sub(MAX_SERIAL_BYTES)];
        let is_in_series = row.occurrence.suffix_id.is_none() && row.previous_key.starts_with(stem);
        let (mut chunk, mut event_count, mut strings) =
            (Chunk::default(), 1, StringHistory::default());
        loop {
            let bases = self.base_segments.get(chunk.start..).unwrap_or_default();
            for (integer, segment) in chunk.base_integers[2..].iter_mut().zip(bases) {
                *integer = segment.integer;
            }
            if model.is_encoder() {
                self.select_operations(&mut chunk, row.base.unwrap_or_default(), input);
            }
            self.code_shape(model, row, is_in_series, &mut chunk)?;
            model.record_cost(Part::Layouts { table });
            let last_operation = chunk.operations[..chunk.length].last().copied();
            if last_operation == Some(DELETE) {
                return Ok((None, event_count));
            }
            chunk.length = chunk.length.min(SHAPE_LENGTH);
            event_count = event_count.max(self.code_integers(model, row, is_in_series, &mut chunk));
            let start = self.value.len();
            self.code_strings(
                model,
                row,
                (is_in_series, &mut strings),
                &chunk,
                input.unwrap_or_default(),
            )?;
            model.reserve_output((self.value.len() - start) as u64)?;
            if last_operation != Some(MORE) {
                self.previous_length = chunk.length as u64;
                return Ok((Some(&self.value), event_count));
            }
            model.reserve_output(SHAPE_LENGTH as u64)?;
            model.symbols.coder.check_input()?;
            chunk = Chunk {
                start: chunk.start + SHAPE_LENGTH,
                ..Chunk::default()
            };
        }
    }

    #[inline(always)]
    fn select_operations(&self, chunk: &mut Chunk, base: &[u8], input: Option<&[u8]>) {
        let Some(input) = input else {
            return (chunk.operations[0], chunk.length) = (DELETE, 1);
        };
        let segments = &self.segments[chunk.start..];
        chunk.length = segments.len().min(SHAPE_LENGTH + 1);
        chunk.operations[SHAPE_LENGTH] = MORE;
        for (index, segment) in segments.iter().take(SHAPE_LENGTH).enumerate() {
            let other = self.base_segments.get(chunk.start + index);
            let integer = segment.integer;
            let [second, first, same] = [0, 1, 2].map(|offset| chunk.base_integers[index + offset]);
            chunk.integers[index] = integer;
            chunk.operations[index] = match segment.kind {
                Kind::Integer if integer == 0 => ZERO,
                Kind::Integer if integer == same => SAME,
                // An amount has no special values.
                Kind::Integer if index == 0 && same > 1 => NUMBER,
                Kind::Integer if integer == 1 => ONE,
                Kind::Integer if integer == same.wrapping_add(1) && same > 0 => INCREMENT,
                Kind::Integer if integer == first && index > 2 => SHIFT_ONE,
                Kind::Integer if integer == second && index > 2 => SHIFT_TWO,
                Kind::Integer => NUMBER,
                kind => {
                    let (bytes, other) = (
                        segment.get_bytes(input),
                        other.filter(|other| other.kind == kind),
                    );
                    match (kind, other.map(|other| other.get_bytes(base))) {
                        (_, Some(other)) if other == bytes => SAME,
                        (Kind::String, _) => STRING,
                        (_, Some(other)) if is_edit(other, bytes) => EDIT,
                        _ => REMAINDER,
                    }
                }
            };
        }
    }

    #[inline(always)]
    fn code_shape(
        &mut self,
        model: &mut Model,
        row: &RowContext<'_>,
        is_in_series: bool,
        chunk: &mut Chunk,
    ) -> Result<(), DecodeError> {
        let bases = self.base_segments.get(chunk.start..).unwrap_or_default();
        let signature = (bases.iter().take(SHAPE_LENGTH).skip(1)).fold(
            u64::from(row.base.is_some()),
            |signature, segment| {
                signature << 2
                    | segment.integer.min(2)
                    | (3 * u64::from(segment.kind != Kind::Integer))
            },
        );
        let general = refine_context(
            self.column,
            u64::from(chunk.start > 0) << 1 | u64::from(row.base.is_some()),
        );
        let middle = refine_context(
            general,
            signature << 8 | self.previous_length << 1 | u64::from(is_in_series),
        );
        let contexts = [refine_context(middle, row.level), middle, general];
        let id =
            (model.is_encoder()).then(|| self.shapes.find_id(&chunk.operations[..chunk.length]));
        let id = match model
            .symbols
            .code_id(contexts, [middle, general], id.flatten())
        {
            Some(id) => id,
            None => self.code_new_shape(model, chunk, [middle, general])?,
        };
        if !model.is_encoder() {
            let operations = self.shapes.get_string(id).ok_or(UNKNOWN_ID)?;
            chunk.operations[..operations.len()].copy_from_slice(operations);
            chunk.length = operations.len();
        }
        chunk.shape = refine_context(self.column, !u64::from(id));
        Ok(())
    }

    #[cold]
    fn code_new_shape(
        &mut self,
        model: &mut Model,
        chunk: &mut Chunk,
        contexts: [u64; 2],
    ) -> Result<u32, DecodeError> {
        let column = refine_context(self.column, u64::MAX / 2);
        let length = model.symbols.code_count(column, chunk.length as u64);
        chunk.length = check_limit("shape_length", length, SHAPE_LENGTH + 1)?;
        let mut previous = 0;
        for (index, operation) in (0..).zip(&mut chunk.operations[..chunk.length]) {
            let general = refine_context(column, index);
            let contexts = [refine_context(general, previous), general];
            *operation = model.symbols.code_symbol(contexts, (*operation).into()) as u8;
            previous = (*operation).into();
        }
        if self.shapes.is_full() {
            self.shapes = Dictionary::default();
        }
        let id = (self.shapes.insert_string(&chunk.operations[..chunk.length]))
            .expect("a shape is short");
        model.symbols.add_id(contexts, id);
        Ok(id)
    }

    /// Completes the integers of `chunk`, and returns its events. An amount comes last, since the counters predict it.
    #[inline(always)]
    fn code_integers(
        &mut self,
        model: &mut Model,
        row: &RowContext<'_>,
        is_in_series: bool,
        chunk: &mut Chunk,
    ) -> u64 {
        let mut pending = 0_u32;
        for index in 0..chunk.length {
            let [second, first, same] = [0, 1, 2].map(|offset| chunk.base_integers[index + offset]);
            let operation = chunk.operations[index];
            let results = [
                same,
                0,
                1,
                same.wrapping_add(1),
                first,
                second,
                chunk.integers[index],
                0,
            ];
            chunk.integers[index] = results[usize::from(operation.min(STRING))];
            pending |= u32::from(operation == NUMBER) << index;
        }
        let (mut counters, mut hint) = (pending & ((1 << RECORD_LENGTH) - 2), row.level);
        while counters != 0 {
            let index = counters.trailing_zeros() as usize;
            let [second, first, same] = [0, 1, 2].map(|offset| chunk.base_integers[index + offset]);
            let coded = self.code_number(
                model,
                (is_in_series, hint),
                (chunk, index),
                [same, first, second],
            );
            hint = row.level << 8 | (count_bits(coded.difference.unsigned_abs()) + 1) << 16;
            counters &= counters - 1;
        }
        let sum_counters = |integers: &[u64]| {
            (integers[1..RECORD_LENGTH].iter())
                .fold(0, |sum: u64, integer| sum.wrapping_add(*integer))
        };
        let event_count = match chunk.start == 0 && row.base.is_some() {
            true => sum_counters(&chunk.integers)
                .saturating_sub(sum_counters(&chunk.base_integers[2..])),
            false => 0,
        };
        let (mut later, mut correction) = (pending >> RECORD_LENGTH << RECORD_LENGTH, 0);
        while later != 0 {
            let index = later.trailing_zeros() as usize;
            let [first, same] = [1, 2].map(|offset| chunk.base_integers[index + offset]);
            let references = [same, first, same.wrapping_add(event_count)];
            let coded = self.code_number(
                model,
                (is_in_series, count_bits(event_count) / 2),
                (chunk, index),
                references,
            );
            correction = coded.high_field.map_or(correction, decode_zigzag);
            later &= later - 1;
        }
        if pending & 1 != 0 {
            let hint = (compute_logarithm(event_count) / 128) as u64;
            // A count's variance is such a correction of the amount.
            let same = chunk.base_integers[2];
            let references = [same, same.wrapping_add_signed(correction), 0];
            self.code_number(model, (is_in_series, hint), (chunk, 0), references);
        }
        event_count
    }

    #[inline(always)]
    fn code_number(
        &mut self,
        model: &mut Model,
        (is_in_series, hint): (bool, u64),
        (chunk, index): (&mut Chunk, usize),
        references: [u64; 3],
    ) -> CodedInteger {
        let state =
            (index as u64) << 2 | u64::from(references[0] > 0) << 1 | u64::from(is_in_series);
        let context = IntegerContext {
            field: refine_context(self.column, (index as u64) << 8 | 15),
            variant: refine_context(chunk.shape, state),
            hint,
            references,
        };
        let coded =
            (self.integers).code_integer(&mut model.symbols, context, chunk.integers[index]);
        chunk.integers[index] = coded.integer;
        model.record_cost(Part::Segment {
            table: self.table.unwrap_or(0),
            index: index as u8,
        });
        coded
    }

    /// Codes the strings of `chunk`. A decoder also appends all its segments to the value.
    #[inline(always)]
    fn code_strings(
        &mut self,
        model: &mut Model,
        row: &RowContext<'_>,
        (is_in_series, history): (bool, &mut StringHistory),
        chunk: &Chunk,
        input: &[u8],
    ) -> Result<(), DecodeError> {
        for (index, &operation) in chunk.operations[..chunk.length].iter().enumerate() {
            let other = self
                .base_segments
                .get(chunk.start + index)
                .copied()
                .unwrap_or_default();
            let kind = match operation {
                STRING => Kind::String,
                REMAINDER.. => Kind::Remainder,
                SAME => other.kind,
                _ => Kind::Integer,
            };
            if kind == Kind::Integer {
                if !model.is_encoder() {
                    write_varint(&mut self.value, chunk.integers[index]);
                }
                history.kinds = history.kinds << 2 | u64::from(operation == ZERO);
                continue;
            }
            let base = other.get_bytes(row.base.unwrap_or_default());
            let input = (self.segments.get(chunk.start + index))
                .map_or(&[][..], |segment| segment.get_bytes(input));
            self.string.clear();
            let is_in_series = is_in_series || row.occurrence.suffix_id.is_some();
            let id = match operation {
                SAME => {
                    model.reserve_output(base.len() as u64)?;
                    self.string.extend_from_slice(base);
                    (history.count == 0)
                        .then(|| model.find_string_id(base))
                        .flatten()
                }
                _ => {
                    self.code_string(model, (is_in_series, history), (chunk, index), base, input)?
                }
            };
            history.last_id = id.or(history.last_id);
            (history.count, history.kinds) = (history.count + 1, history.kinds << 2 | 2);
            if !model.is_encoder() {
                if kind == Kind::String {
                    write_varint(&mut self.value, self.string.len() as u64);
                }
                self.value.extend_from_slice(&self.string);
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn code_string(
        &mut self,
        model: &mut Model,
        (is_in_series, history): (bool, &StringHistory),
        (chunk, index): (&Chunk, usize),
        base: &[u8],
        input: &[u8],
    ) -> Result<Option<u32>, DecodeError> {
        // The segments before a string identify its field within a list.
        let field = if history.count < 4 {
            history.count
        } else {
            4 + (history.kinds & 15)
        };
        let column = refine_context(self.column, field << 8 | 14);
        let mut id = None;
        if chunk.operations[index] == EDIT {
            let [prefix, suffix] = measure_common_ends(base, input);
            let prefix = check_limit(
                "prefix_length",
                model
                    .symbols
                    .code_count(refine_context(column, 0), prefix as u64),
                base.len(),
            )?;
            let suffix = check_limit(
                "suffix_length",
                model
                    .symbols
                    .code_count(refine_context(column, 1), suffix as u64),
                base.len() - prefix,
            )?;
            model.reserve_output((prefix + suffix) as u64)?;
            self.string.extend_from_slice(&base[..prefix]);
            let middle = input
                .get(prefix..input.len().saturating_sub(suffix))
                .unwrap_or_default();
            model.code_new_string(column, &[], middle, &mut self.string)?;
            self.string.extend_from_slice(&base[base.len() - suffix..]);
        } else {
            let slot = &mut self.previous_ids[history.count as usize % SHAPE_LENGTH];
            let predecessor = match (history.last_id, is_in_series) {
                (Some(id), _) => Some(u64::from(id)),
                (None, true) => slot.map(|id| !u64::from(id)),
                (None, false) => None,
            };
            let context = StringContext {
                column,
                hint: chunk.shape,
                predecessor,
                reference: base,
            };
            id = model.code_string(context, input, &mut self.string)?;
            *slot = id.or(*slot);
        }
        model.record_cost(Part::Segment {
            table: self.table.unwrap_or(0),
            index: index as u8,
        });
        Ok(id)
    }
}

/// Returns the lengths of the common start and of the common end, which do not overlap or divide a character.
fn measure_common_ends(base: &[u8], value: &[u8]) -> [usize; 2] {
    let is_within_character = |index: usize| value.get(index).is_some_and(|byte| byte >> 6 == 2);
    let mut prefix = count_common_prefix(base, value);
    while prefix > 0 && is_within_character(prefix) {
        prefix -= 1;
    }
    let pairs = base[prefix..]
        .iter()
        .rev()
        .zip(value[prefix..].iter().rev());
    let mut suffix = pairs.take_while(|(left, right)| left == right).count();
    while suffix > 0 && is_within_character(value.len() - suffix) {
        suffix -= 1;
    }
    [prefix, suffix]
}

fn is_edit(base: &[u8], value: &[u8]) -> bool {
    value.len() >= MIN_KEPT_BYTES
        && measure_common_ends(base, value).iter().sum::<usize>()
            >= MIN_KEPT_BYTES.max(value.len() / 2)
}
