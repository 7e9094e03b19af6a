//! A cryptographic hash of all rows, which a later view computes again only for the key ranges that have changed.
//!
//! Levels are immutable, so a range is unchanged if the same levels have keys in it. See `journal/views/view-hash.md`.

use std::{
    ops::ControlFlow,
    sync::{Arc, Weak},
};

use kumo_log::{Hash, codec::write_varint};
use kumo_store::view_store::StoreSnapshot;
use xxhash_rust::xxh3::xxh3_64;

use super::{Layer, RowStack, VIEW_KEY_END};
use crate::{Rows, ViewError};

/// A range ends with a key whose hash is a multiple of this.
const MEAN_RANGE_ROWS: u64 = 256;
const BLOCK_BYTES: usize = 64 << 10;

/// The ranges of the stack that was hashed last. It keeps none of that stack's rows.
#[derive(Default)]
pub(crate) struct RangeHashes {
    stores: Vec<Weak<dyn StoreSnapshot>>,
    /// Each layer, and its bit in [`RowRange::layer_bits`]. Layers share a bit only if there are over 64.
    layers: Vec<(Weak<Layer>, u64)>,
    ranges: Vec<RowRange>,
}

/// The rows after the previous range, up to and including `last_key`.
struct RowRange {
    /// [`VIEW_KEY_END`] in the last range.
    last_key: Box<[u8]>,
    hash: Hash,
    /// The layers that have a key in the range.
    layer_bits: u64,
}

impl RangeHashes {
    /// Equals [`compute_rows_hash`] of the view in `stack`.
    pub fn hash_stack(&mut self, stack: &RowStack) -> Result<Hash, ViewError> {
        // An error leaves the cache empty.
        let mut old = std::mem::take(self);
        let stores = Vec::from_iter(stack.iter_stores().map(Arc::downgrade));
        if stores.len() != old.stores.len()
            || stores
                .iter()
                .zip(&old.stores)
                .any(|(new, old)| !new.ptr_eq(old))
        {
            old = Self::default();
        }
        let (layers, changed_bits) = old.compare_layers(stack);
        let is_unchanged = |range: &RowRange| range.layer_bits & changed_bits == 0;
        let mut ranges = Vec::<RowRange>::with_capacity(old.ranges.len());
        let mut old_ranges = old.ranges.into_iter().peekable();
        while ranges
            .last()
            .is_none_or(|last| *last.last_key != *VIEW_KEY_END)
        {
            if let Some(range) = old_ranges.next_if(is_unchanged) {
                ranges.push(range);
                continue;
            }
            let start = ranges
                .last()
                .map_or(Vec::new(), |last| [&last.last_key, &[0][..]].concat());
            let mut indexes = Vec::from_iter(
                layers
                    .iter()
                    .map(|(layer, _)| layer.search(&start).unwrap_or_else(|index| index)),
            );
            visit_ranges(stack, &start, |mut range| {
                for ((layer, bit), index) in layers.iter().zip(&mut indexes) {
                    let end = find_next_index(layer, *index, &range.last_key);
                    if std::mem::replace(index, end) < end {
                        range.layer_bits |= bit;
                    }
                }
                while old_ranges
                    .next_if(|old| old.last_key < range.last_key)
                    .is_some()
                {}
                let is_aligned = old_ranges
                    .next_if(|old| old.last_key == range.last_key)
                    .is_some();
                ranges.push(range);
                match is_aligned && old_ranges.peek().is_some_and(is_unchanged) {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            })?;
        }
        let layers = layers
            .into_iter()
            .map(|(layer, bit)| (Arc::downgrade(layer), bit))
            .collect();
        *self = Self {
            stores,
            layers,
            ranges,
        };
        Ok(combine_hashes(&self.ranges))
    }

    /// Assigns a bit to each layer of `stack`, and sets those of new layers in the ranges. Also returns the bits of
    /// the new and the removed layers.
    fn compare_layers<'a>(&mut self, stack: &'a RowStack) -> (Vec<(&'a Arc<Layer>, u64)>, u64) {
        let combine_bits =
            |layers: &[(_, u64)]| layers.iter().fold(0_u64, |bits, (_, bit)| bits | bit);
        let (old_bits, mut new_bits, mut layers) = (combine_bits(&self.layers), 0, Vec::new());
        for layer in stack.iter_layers() {
            if let Some(index) =
                (self.layers.iter()).position(|(old, _)| old.as_ptr() == Arc::as_ptr(layer))
            {
                layers.push((layer, self.layers.swap_remove(index).1));
                continue;
            }
            let bit = 1 << (old_bits | new_bits).trailing_ones().min(u64::BITS - 1);
            new_bits |= bit;
            layers.push((layer, bit));
            let mut index = 0;
            while let Some(key) = layer.get_key(index)
                && let range_index = self.ranges.partition_point(|range| *range.last_key < *key)
                && let Some(range) = self.ranges.get_mut(range_index)
            {
                range.layer_bits |= bit;
                index = find_next_index(layer, index, &range.last_key);
            }
        }
        (layers, new_bits | combine_bits(&self.layers))
    }
}

/// Reads every row.
pub(crate) fn compute_rows_hash(rows: &dyn Rows) -> Result<Hash, ViewError> {
    let mut ranges = Vec::new();
    visit_ranges(rows, &[], |range| {
        ranges.push(range);
        ControlFlow::Continue(())
    })?;
    Ok(combine_hashes(&ranges))
}

fn combine_hashes(ranges: &[RowRange]) -> Hash {
    let hashes = Vec::from_iter(ranges.iter().map(|range| range.hash.0));
    Hash::compute("kumo row ranges 1", &[hashes.as_flattened()])
}

/// The index of the first row of `layer` after `key`, which is at least `start`.
fn find_next_index(layer: &Layer, start: usize, key: &[u8]) -> usize {
    layer
        .search_from(start, key)
        .map_or_else(|index| index, |index| index + 1)
}

/// Hashes the ranges from the key `start` on, until `visit` breaks.
fn visit_ranges(
    rows: &dyn Rows,
    start: &[u8],
    mut visit: impl FnMut(RowRange) -> ControlFlow<()>,
) -> Result<(), ViewError> {
    let extend_hash = |hash: Hash, block: &[u8]| Hash::compute("kumo rows 1", &[&hash.0, block]);
    let build_range = |last_key: &[u8], hash| RowRange {
        last_key: last_key.into(),
        hash,
        layer_bits: 0,
    };
    let (mut hash, mut block, mut flow) = (Hash::default(), Vec::new(), ControlFlow::Continue(()));
    rows.scan(start, Some(VIEW_KEY_END), &mut |key, value| {
        for bytes in [key, value] {
            write_varint(&mut block, bytes.len() as u64);
            block.extend_from_slice(bytes);
        }
        let is_last = xxh3_64(key).is_multiple_of(MEAN_RANGE_ROWS);
        if is_last || block.len() > BLOCK_BYTES {
            hash = extend_hash(hash, &block);
            block.clear();
        }
        if is_last {
            flow = visit(build_range(key, std::mem::take(&mut hash)));
        }
        flow
    })?;
    if flow.is_continue() {
        let _ = visit(build_range(VIEW_KEY_END, extend_hash(hash, &block)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    fn build_layer(keys: impl IntoIterator<Item = u16>, value: Option<&[u8]>) -> Arc<Layer> {
        let mut layer = Layer::default();
        for key in BTreeSet::from_iter(keys) {
            layer.push(&key.to_be_bytes(), value);
        }
        Arc::new(layer)
    }

    #[test]
    fn a_cached_hash_equals_a_full_one_while_layers_are_added_and_removed() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let last_keys = Vec::from_iter(
            (0..4000_u16).filter(|key| xxh3_64(&key.to_be_bytes()).is_multiple_of(MEAN_RANGE_ROWS)),
        );
        let (mut cache, mut layers) = (
            RangeHashes::default(),
            vec![build_layer(0..4000, Some(b""))],
        );
        for step in 0..500_u16 {
            let index = random.random_range(1..=layers.len());
            if index < layers.len() && random.random_ratio(2, 5) {
                layers.remove(index);
            } else {
                let keys = [
                    random.random_range(0..4000),
                    last_keys[random.random_range(0..last_keys.len())],
                ];
                let value = step.to_le_bytes();
                layers.push(build_layer(
                    keys,
                    random.random_ratio(1, 2).then_some(&value),
                ));
            }
            let stack = layers
                .iter()
                .cloned()
                .fold(RowStack::default(), RowStack::with_layer);
            assert_eq!(
                cache.hash_stack(&stack).unwrap(),
                compute_rows_hash(&stack).unwrap(),
                "step {step}"
            );
        }
        assert!(layers.len() > 64);
    }

    #[test]
    fn only_the_range_of_a_changed_row_is_hashed_again() {
        let mut cache = RangeHashes::default();
        let stack = RowStack::default().with_layer(build_layer(0..4000, Some(b"")));
        cache.hash_stack(&stack).unwrap();
        cache
            .ranges
            .iter_mut()
            .for_each(|range| range.hash = Hash::default());
        cache
            .hash_stack(&stack.with_layer(build_layer([2000], Some(b"new"))))
            .unwrap();
        assert_eq!(
            cache
                .ranges
                .iter()
                .filter(|range| range.hash != Hash::default())
                .count(),
            1
        );
    }
}
