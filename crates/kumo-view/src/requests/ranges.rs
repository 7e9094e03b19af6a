//! A set of integers as ascending ranges: the varint gap before each one, and its varint length.

use std::ops::Range;

use kumo_log::codec::{read_varint, write_varint};

/// Reads the range that follows the one that ends at `previous_end`.
#[inline(always)]
fn read_range(set: &mut &[u8], previous_end: u64) -> Option<Range<u64>> {
    let (gap, length) = match **set {
        [] => return None,
        [gap, length, ref rest @ ..] if (gap | length) < 0x80 => {
            *set = rest;
            (gap.into(), length.into())
        }
        _ => (read_varint(set).ok()?, read_varint(set).ok()?),
    };
    Some(previous_end + gap..previous_end + gap + length)
}

#[inline]
pub(super) fn contains_value(mut set: &[u8], value: u64) -> bool {
    let mut end = 0;
    while let Some(range) = read_range(&mut set, end) {
        if value < range.end {
            return range.start <= value;
        }
        end = range.end;
    }
    false
}

pub(super) fn contains_any(mut set: &[u8], values: Range<u64>) -> bool {
    let mut end = 0;
    while let Some(range) = read_range(&mut set, end) {
        if values.start < range.end {
            return range.start < values.end;
        }
        end = range.end;
    }
    false
}

/// Appends the union of `set` and `value` to `output`. Ranges that do not change are copied as bytes.
#[inline]
pub(super) fn insert_value(set: &[u8], value: u64, output: &mut Vec<u8>) {
    insert_range(set, value..value + 1, output)
}

/// Like [`insert_value`], for all of `values`.
#[inline(always)]
pub(super) fn insert_range(set: &[u8], values: Range<u64>, output: &mut Vec<u8>) {
    let (mut rest, mut end, mut kept_length) = (set, 0, 0);
    let mut next = read_range(&mut rest, 0);
    while let Some(range) = next.take_if(|range| range.end < values.start) {
        (end, kept_length) = (range.end, set.len() - rest.len());
        next = read_range(&mut rest, end);
    }
    output.extend_from_slice(&set[..kept_length]);
    let mut merged = values.clone();
    while let Some(range) = next.take_if(|range| range.start <= values.end) {
        merged = merged.start.min(range.start)..merged.end.max(range.end);
        next = read_range(&mut rest, range.end);
    }
    for range in [Some(merged), next].into_iter().flatten() {
        write_varint(output, range.start - end);
        write_varint(output, range.end - range.start);
        end = range.end;
    }
    output.extend_from_slice(rest);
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
