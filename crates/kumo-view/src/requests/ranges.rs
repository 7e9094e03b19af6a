//! A set of integers as ascending ranges: the varint gap before each one, and its varint length.

use std::ops::Range;

use kumo_log::codec::{read_varint, write_varint};

#[inline]
fn iter_ranges(mut set: &[u8]) -> impl Iterator<Item = Range<u64>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        set.first()?;
        let start = end + read_varint(&mut set).ok()?;
        end = start + read_varint(&mut set).ok()?;
        Some(start..end)
    })
}

#[inline]
pub(super) fn contains_value(set: &[u8], value: u64) -> bool {
    iter_ranges(set).any(|range| range.contains(&value))
}

/// Appends the union of `set` and `value` to `output`.
#[inline]
pub(super) fn insert_value(set: &[u8], value: u64, output: &mut Vec<u8>) {
    let mut end = 0;
    let mut write_range = |range: Range<u64>| {
        write_varint(output, range.start - end);
        write_varint(output, range.end - range.start);
        end = range.end;
    };
    let (mut ranges, mut merged) = (iter_ranges(set).peekable(), value..value + 1);
    while let Some(range) = ranges.next_if(|range| range.start <= value + 1) {
        match range.end < value {
            true => write_range(range),
            false => merged = merged.start.min(range.start)..merged.end.max(range.end),
        }
    }
    write_range(merged);
    ranges.for_each(write_range);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_in_any_order_form_one_range() {
        let (mut set, mut expected) = (Vec::new(), [false; 200]);
        for value in (0..400).map(|step| step * 77 % 200) {
            insert_value(&std::mem::take(&mut set), value, &mut set);
            expected[value as usize] = true;
            assert_eq!(
                std::array::from_fn(|value| contains_value(&set, value as u64)),
                expected
            );
        }
        assert_eq!(set, [0, 200, 1]);
    }
}
