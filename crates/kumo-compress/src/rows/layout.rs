//! Infers the structure of a value. A **layout** has one byte for the kind of each of its segments.
//!
//! Only an encoder infers layouts, so the heuristics are not part of the format.

use kumo_log::codec::{read_bytes, read_varint};

/// A varint.
pub const INTEGER: u8 = 0;
/// A varint length and that many bytes.
pub const STRING: u8 = 1;
/// The remaining bytes.
pub const REMAINDER: u8 = 2;
/// A varint that exceeds the base value's by 1. This kind and the later ones imply their integer.
const INCREMENT: u8 = 3;
/// This plus `n` is the varint `n`.
const FIRST_CONSTANT: u8 = 4;
/// This plus `n` is the base value's leading integer `n`.
const FIRST_COPY: u8 = 6;
pub const MAX_SEGMENT_COUNT: usize = 32;

const MAX_KNOWN_LAYOUTS: usize = 8;
/// A value that seems to start with more integers than this is taken as binary data.
const MAX_LEADING_INTEGERS: usize = 16;
/// A value that starts with this many integers is a **record**, most of whose integers are small or rarely change.
pub const MIN_RECORD_INTEGERS: usize = 5;

/// A part of a value.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Segment<'a> {
    pub integer: u64,
    pub bytes: &'a [u8],
}

/// Removes a segment of `kind` from `input`.
#[inline]
pub fn read_segment<'a>(kind: u8, input: &mut &'a [u8]) -> Option<Segment<'a>> {
    let (integer, bytes) = match kind {
        INTEGER => (read_varint(input).ok()?, &[][..]),
        STRING => (
            0,
            read_varint(input)
                .and_then(|length| read_bytes(input, length))
                .ok()?,
        ),
        _ => (0, std::mem::take(input)),
    };
    Some(Segment { integer, bytes })
}

/// The integers at the start of a base value, then zeros.
#[derive(Default)]
pub struct BaseIntegers([u64; MAX_LEADING_INTEGERS]);

impl BaseIntegers {
    pub fn new(mut value: &[u8]) -> Self {
        let mut integers = Self::default();
        for (integer, value) in integers
            .0
            .iter_mut()
            .zip(std::iter::from_fn(|| read_varint(&mut value).ok()))
        {
            *integer = value;
        }
        integers
    }

    /// Returns the integer that `kind` implies for the segment at `index`.
    #[inline]
    pub fn find_implied_integer(&self, kind: u8, index: usize) -> Option<u64> {
        match kind {
            ..INCREMENT => None,
            INCREMENT => Some(self.0[index % MAX_LEADING_INTEGERS].wrapping_add(1)),
            FIRST_CONSTANT..FIRST_COPY => Some((kind - FIRST_CONSTANT).into()),
            FIRST_COPY.. => Some(self.0[usize::from(kind - FIRST_COPY) % MAX_LEADING_INTEGERS]),
        }
    }

    /// If `value` is a record, changes `layout` so that it implies as many integers as it can. One symbol then
    /// replaces most of them.
    pub fn refine_layout(&self, layout: &mut [u8], mut value: &[u8]) {
        let leading_count = count_leading_integers(layout).min(MAX_LEADING_INTEGERS);
        if leading_count < MIN_RECORD_INTEGERS {
            return;
        }
        for (index, kind) in layout[..leading_count].iter_mut().enumerate() {
            let integer = read_varint(&mut value).ok();
            let kinds = [
                FIRST_COPY + index as u8,
                FIRST_CONSTANT,
                FIRST_CONSTANT + 1,
                INCREMENT,
            ];
            // A counter often moves to a later integer when its period ends.
            let mut kinds = kinds.into_iter().chain(
                (1..index as u8)
                    .rev()
                    .take(2)
                    .map(|index| FIRST_COPY + index),
            );
            *kind = kinds
                .find(|&kind| self.find_implied_integer(kind, index) == integer)
                .unwrap_or(INTEGER);
        }
    }
}

pub fn count_leading_integers(layout: &[u8]) -> usize {
    layout
        .iter()
        .take_while(|&&kind| kind != STRING && kind != REMAINDER)
        .count()
}

/// Returns what follows a segment of `kind` in `input`, unless that is implausible: a string must be text.
/// Unless `is_known_layout`, it must also have at least 3 bytes, and no line break or tab.
fn skip_plausible_segment(kind: u8, mut input: &[u8], is_known_layout: bool) -> Option<&[u8]> {
    let Segment { bytes, .. } = read_segment(kind, &mut input)?;
    let (min_length, allows_whitespace) = match (kind, is_known_layout) {
        (INTEGER, _) => return Some(input),
        (STRING, true) => (0, true),
        (_, true) => (1, false),
        (_, false) => (3, false),
    };
    let is_printable =
        |byte: &u8| *byte >= b' ' || (allows_whitespace && byte.is_ascii_whitespace());
    (bytes.len() >= min_length && bytes.iter().all(is_printable) && str::from_utf8(bytes).is_ok())
        .then_some(input)
}

/// The layouts of the current table with their use counts, the most frequent first.
///
/// An integer can look like a string's length, so a layout that fitted earlier values is preferred.
#[derive(Default)]
pub struct LayoutCache {
    table: u64,
    layouts: Vec<(Vec<u8>, u64)>,
}

impl LayoutCache {
    /// Returns a layout whose segments make up exactly `value`.
    pub fn infer_layout(&mut self, table: u64, value: &[u8]) -> &[u8] {
        if std::mem::replace(&mut self.table, table) != table {
            self.layouts.clear();
        }
        let is_delimited = matches!(
            value,
            [b'{', .., b'}'] | [b'[', .., b']'] | [b'"', .., b'"']
        );
        if is_delimited {
            return &[REMAINDER];
        }
        let fits = |layout: &[u8]| {
            let skip = |input, &kind| skip_plausible_segment(kind, input, true);
            layout
                .iter()
                .try_fold(value, skip)
                .is_some_and(<[u8]>::is_empty)
        };
        let mut index = self
            .layouts
            .iter()
            .position(|(layout, _)| fits(layout))
            .unwrap_or_else(|| {
                self.layouts.truncate(MAX_KNOWN_LAYOUTS - 1);
                self.layouts.push((parse_greedily(value), 0));
                self.layouts.len() - 1
            });
        self.layouts[index].1 += 1;
        while index > 0 && self.layouts[index].1 > self.layouts[index - 1].1 {
            self.layouts.swap(index, index - 1);
            index -= 1;
        }
        &self.layouts[index].0
    }
}

fn parse_greedily(mut value: &[u8]) -> Vec<u8> {
    let mut layout = Vec::new();
    while !value.is_empty() {
        let try_kind = |kind| Some((kind, skip_plausible_segment(kind, value, false)?));
        let found = [STRING, REMAINDER, INTEGER].into_iter().find_map(try_kind);
        let kind;
        (kind, value) = found
            .filter(|_| layout.len() + 1 < MAX_SEGMENT_COUNT)
            .unwrap_or((REMAINDER, &[]));
        layout.push(kind);
        if layout == [INTEGER; MAX_LEADING_INTEGERS + 1] {
            return vec![REMAINDER];
        }
    }
    layout
}
