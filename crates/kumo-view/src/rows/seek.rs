//! Finds rows by prefixes of their keys, and the shortest prefixes that find them.

use std::ops::ControlFlow;

use crate::{Rows, ViewError};

/// A scan starts again at the next key after this many other rows.
const MAX_SKIPPED_ROW_COUNT: usize = 128;

/// Calls `visit(index, key, value)` with the first row that does not sort before `prefixes[index]`. They must ascend, and
/// find distinct rows.
pub(crate) fn seek_prefixes(
    rows: &dyn Rows,
    prefixes: &[&[u8]],
    visit: &mut impl FnMut(usize, &[u8], &[u8]),
) -> Result<(), ViewError> {
    let mut lengths = Vec::from_iter(prefixes.iter().map(|prefix| prefix.len()));
    seek_keys(rows, prefixes, &mut lengths, visit)
}

/// Raises each of `lengths` until no row before the one of `keys` starts with that many of its bytes. The keys must ascend,
/// and have rows.
pub(crate) fn measure_unique_lengths(
    rows: &dyn Rows,
    keys: &[&[u8]],
    lengths: &mut [usize],
) -> Result<(), ViewError> {
    seek_keys(rows, keys, lengths, &mut |_, _, _| ())
}

fn seek_keys(
    rows: &dyn Rows,
    keys: &[&[u8]],
    lengths: &mut [usize],
    visit: &mut impl FnMut(usize, &[u8], &[u8]),
) -> Result<(), ViewError> {
    let (mut index, mut is_interrupted) = (0, true);
    while index < keys.len() && std::mem::take(&mut is_interrupted) {
        let mut skipped_count = 0;
        rows.scan(&keys[index][..lengths[index]], None, &mut |key, value| {
            if key >= keys[index] {
                visit(index, key, value);
                (index, skipped_count) = (index + 1, 0);
            } else {
                skipped_count += 1;
            }
            let Some(next) = keys.get(index) else {
                return ControlFlow::Break(());
            };
            let pairs = std::iter::zip(key, *next);
            let shared_length = pairs.take_while(|(left, right)| left == right).count();
            lengths[index] = lengths[index].max(shared_length + 1).min(next.len());
            is_interrupted = skipped_count >= MAX_SKIPPED_ROW_COUNT;
            match is_interrupted {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use super::*;
    use crate::rows::{Layer, RowStack};

    #[test]
    fn the_shortest_prefix_of_each_key_finds_its_row() {
        let format_key = |index: u64| format!("t{:o}", index.wrapping_mul(0x9e37_79b9) % 1_000_003);
        let keys = BTreeSet::from_iter((0..20_000).map(format_key));
        let keys = Vec::from_iter(keys.iter().map(String::as_bytes));
        let mut layer = Layer::default();
        keys.iter().for_each(|key| layer.push(key, Some(key)));
        let rows = RowStack::default().with_layer(Arc::new(layer));
        for stride in [1, 7, 3_001] {
            let indexes = Vec::from_iter((1..keys.len()).step_by(stride));
            let selected = Vec::from_iter(indexes.iter().map(|&index| keys[index]));
            let mut lengths = vec![1; selected.len()];
            measure_unique_lengths(&rows, &selected, &mut lengths).unwrap();
            let prefixes = Vec::from_iter(
                selected
                    .iter()
                    .zip(lengths)
                    .map(|(key, length)| &key[..length]),
            );
            for (&index, prefix) in indexes.iter().zip(&prefixes) {
                assert!(keys[index - 1].starts_with(&prefix[..prefix.len() - 1]));
            }
            let mut found = Vec::new();
            seek_prefixes(&rows, &prefixes, &mut |_, key, _| found.push(key.to_vec())).unwrap();
            assert_eq!(found, selected);
        }
    }
}
