//! Records which rows change between two captures of the confirmed view, from which a confirmer computes steps.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    ConfirmedPoint, ViewError,
    rows::{Layer, LayerList, RowStack},
};

/// The most memory of the changes that the replica has not taken. Beyond it they are discarded.
const MAX_RECORDED_BYTES: usize = 96 << 20;
/// The earlier values of this many rows are read together, or of fewer with [`MAX_LOOKUP_BYTES`] of later values.
const MAX_LOOKUP_ROWS: usize = 4096;
const MAX_LOOKUP_BYTES: usize = 1 << 20;

/// Receives a key, its earlier value and its later value.
pub type ChangeVisitor<'a> =
    dyn FnMut(&[u8], Option<&[u8]>, Option<&[u8]>) -> Result<(), ViewError> + 'a;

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
    /// values may be equal.
    pub fn visit_changes(mut self, visit: &mut ChangeVisitor<'_>) -> Result<(), ViewError> {
        self.restored_keys.sort_unstable();
        self.restored_keys.dedup();
        let mut restored_keys = self.restored_keys.iter().map(|key| &key[..]).peekable();
        let mut lookup = Lookup {
            start_rows: &self.start_rows,
            rows: Layer::default(),
            is_restored: Vec::new(),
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
        for (((key, value), range), is_restored) in
            rows.iter().zip(ranges).zip(self.is_restored.drain(..))
        {
            let earlier = range.map(|range| &bytes[range]);
            (self.visit)(key, earlier, if is_restored { earlier } else { value })?;
        }
        Ok(())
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
