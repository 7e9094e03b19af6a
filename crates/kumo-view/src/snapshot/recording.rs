//! Records which rows change between two captures of the confirmed view, from which a confirmer computes steps.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    ConfirmedPoint, ViewError,
    rows::{Layer, LayerList, RowStack, measure_unique_lengths},
};

/// The most memory of the changes that the replica has not taken. Beyond it they are discarded.
const MAX_RECORDED_BYTES: usize = 96 << 20;
/// The earlier values of this many rows are read together, or of fewer with [`MAX_LOOKUP_BYTES`] of later values.
const MAX_LOOKUP_ROWS: usize = 4096;
const MAX_LOOKUP_BYTES: usize = 1 << 20;

/// Receives a key, its earlier value and its later value. The number is the length of a prefix of the key that no other
/// earlier or changed row before it has, or 0 if that was not measured.
pub type ChangeVisitor<'a> =
    dyn FnMut(&[u8], usize, [Option<&[u8]>; 2]) -> Result<(), ViewError> + 'a;

/// The changes of the confirmed view between two points. It shares their memory with the view.
pub struct ViewChanges {
    /// The point before the changes.
    pub start: ConfirmedPoint,
    /// The point after them.
    pub end: ConfirmedPoint,
    start_rows: RowStack,
    layers: Vec<LayerList>,
    /// The keys that a batch changed and then restored. They differ at a checkpoint within the batch.
    restored_keys: Vec<Box<[u8]>>,
    byte_count: usize,
}

impl ViewChanges {
    pub(crate) fn new(start: ConfirmedPoint, start_rows: RowStack) -> Self {
        Self {
            start,
            end: start,
            start_rows,
            layers: vec![LayerList::default()],
            restored_keys: Vec::new(),
            byte_count: 0,
        }
    }

    /// Returns whether the changes are still within their memory limit.
    pub(crate) fn record_layer(
        &mut self,
        layer: Arc<Layer>,
        restored_keys: Vec<Box<[u8]>>,
    ) -> bool {
        let key_bytes = restored_keys.iter().map(|key| key.len() + size_of_val(key));
        self.byte_count += key_bytes.sum::<usize>();
        self.restored_keys.extend(restored_keys);
        self.layers[0].push_shared(layer);
        self.memory_bytes() <= MAX_RECORDED_BYTES
    }

    /// The memory of the changed rows.
    pub fn memory_bytes(&self) -> usize {
        self.byte_count + (self.layers.iter().map(LayerList::memory_bytes)).sum::<usize>()
    }

    /// Extends these changes by `next`, which must start at their end.
    pub fn append(&mut self, next: Self) {
        assert_eq!(self.end, next.start, "the changes are not consecutive");
        self.end = next.end;
        self.layers.extend(next.layers);
        self.restored_keys.extend(next.restored_keys);
        self.byte_count += next.byte_count;
    }

    /// Visits each row that differs from its earlier value at any checkpoint up to `end`, by ascending key. Its two
    /// values may be equal. It measures the unique prefix of an earlier row if `is_prefix_useful` for its least length.
    pub fn visit_changes(
        mut self,
        is_prefix_useful: fn(&[u8], usize) -> bool,
        visit: &mut ChangeVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.restored_keys.sort_unstable();
        self.restored_keys.dedup();
        let mut restored_keys = self.restored_keys.iter().map(|key| &key[..]).peekable();
        let mut lookup = Lookup {
            start_rows: &self.start_rows,
            rows: Layer::default(),
            is_restored: Vec::new(),
            previous_key: Vec::new(),
            is_prefix_useful,
            visit,
        };
        LayerList::concat(self.layers.iter()).visit_rows(|key, value| {
            while let Some(restored) = restored_keys.next_if(|restored| *restored <= key) {
                if restored != key {
                    lookup.push_row(restored, None, true)?;
                }
            }
            lookup.push_row(key, value, false)
        })?;
        restored_keys.try_for_each(|key| lookup.push_row(key, None, true))?;
        lookup.visit_rows()
    }
}

/// Changed rows whose earlier values are yet to be read.
struct Lookup<'a, 'b> {
    start_rows: &'a RowStack,
    rows: Layer,
    /// For each of `rows`, whether its later value is the earlier one.
    is_restored: Vec<bool>,
    /// The key before `rows`.
    previous_key: Vec<u8>,
    is_prefix_useful: fn(&[u8], usize) -> bool,
    visit: &'a mut ChangeVisitor<'b>,
}

impl Lookup<'_, '_> {
    fn push_row(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        is_restored: bool,
    ) -> Result<(), ViewError> {
        self.rows.push(key, value);
        self.is_restored.push(is_restored);
        match self.rows.row_count() >= MAX_LOOKUP_ROWS
            || self.rows.memory_bytes() >= MAX_LOOKUP_BYTES
        {
            true => self.visit_rows(),
            false => Ok(()),
        }
    }

    fn visit_rows(&mut self) -> Result<(), ViewError> {
        let rows = std::mem::take(&mut self.rows);
        let keys = Vec::from_iter(rows.iter().map(|(key, _)| key));
        let (mut bytes, mut ranges) = (Vec::new(), vec![None; keys.len()]);
        self.start_rows.get_sorted(&keys, |index, value| {
            ranges[index] = Some(bytes.len()..bytes.len() + value.len());
            bytes.extend_from_slice(value);
        })?;
        let unique_lengths = self.measure_unique_lengths(&keys, |index| ranges[index].is_some())?;
        for (index, (key, value)) in rows.iter().enumerate() {
            let earlier = ranges[index].clone().map(|range| &bytes[range]);
            let later = if self.is_restored[index] {
                earlier
            } else {
                value
            };
            (self.visit)(key, unique_lengths[index], [earlier, later])?;
        }
        self.is_restored.clear();
        Ok(())
    }

    fn measure_unique_lengths(
        &mut self,
        keys: &[&[u8]],
        has_row: impl Fn(usize) -> bool,
    ) -> Result<Vec<usize>, ViewError> {
        let (mut indexes, mut lengths) = (Vec::new(), Vec::new());
        for (index, key) in keys.iter().enumerate() {
            if !has_row(index) || !(self.is_prefix_useful)(key, 1) {
                continue;
            }
            let previous = index
                .checked_sub(1)
                .map_or(&self.previous_key[..], |index| keys[index]);
            let pairs = std::iter::zip(previous, *key);
            let length = pairs.take_while(|(left, right)| left == right).count() + 1;
            if (self.is_prefix_useful)(key, length) {
                indexes.push(index);
                lengths.push(length);
            }
        }
        let selected = Vec::from_iter(indexes.iter().map(|&index| keys[index]));
        measure_unique_lengths(self.start_rows, &selected, &mut lengths)?;
        self.previous_key = keys.last().copied().unwrap_or_default().to_vec();
        let mut all_lengths = vec![0; keys.len()];
        (indexes.into_iter().zip(lengths)).for_each(|(index, length)| all_lengths[index] = length);
        Ok(all_lengths)
    }
}

/// What the worker has recorded for the replica.
#[derive(Default)]
pub(crate) struct Recordings {
    pub is_enabled: bool,
    /// Consecutive changes, oldest first.
    pub finished: VecDeque<ViewChanges>,
    /// The checkpoint count at which the recording in progress starts.
    pub open_count: Option<u64>,
}

impl Recordings {
    pub fn push_changes(&mut self, changes: ViewChanges) {
        if (self.finished.back()).is_some_and(|last| last.end != changes.start) {
            self.finished.clear();
        }
        self.finished.push_back(changes);
        while self
            .finished
            .iter()
            .map(ViewChanges::memory_bytes)
            .sum::<usize>()
            > MAX_RECORDED_BYTES
        {
            self.finished.pop_front();
        }
    }
}
