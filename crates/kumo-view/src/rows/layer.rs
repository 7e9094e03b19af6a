//! Sorted, immutable lists of changed rows.

use std::{
    cmp::Ordering,
    sync::{Arc, OnceLock},
};

use kumo_store::{SpillBuffer, view_store::compare_keys};

use super::filter::KeyFilter;

/// Two adjacent layers are merged once the older has at most this many times the rows of the newer.
const MERGE_RATIO: usize = 2;
/// A layer with this many rows is merged only to keep the list at [`MAX_LAYER_COUNT`]. A flush usually
/// comes first, and then nothing is copied.
const LARGE_LAYER_ROWS: usize = 12_000;
const MAX_LAYER_COUNT: usize = 16;
const MIN_FILTERED_KEYS: usize = 64;

/// Changed rows by ascending key. A value of `None` deletes the row.
#[derive(Debug, Default)]
pub(crate) struct Layer {
    bytes: SpillBuffer,
    rows: Vec<RowLocation>,
    filter: OnceLock<KeyFilter>,
}

#[derive(Clone, Copy, Debug)]
struct RowLocation {
    start: RowOffset,
    key_length: u16,
    is_deleted: bool,
}

/// An offset of 40 bits, with which a [`RowLocation`] has 8 bytes.
#[derive(Clone, Copy, Debug)]
struct RowOffset([u8; 5]);

impl RowOffset {
    #[inline]
    fn new(offset: usize) -> Self {
        let [bytes @ .., 0, 0, 0] = (offset as u64).to_le_bytes() else {
            panic!("a layer is below 1 TiB");
        };
        Self(bytes)
    }

    #[inline]
    fn to_usize(self) -> usize {
        let [low @ .., high] = self.0;
        (u64::from(u32::from_le_bytes(low)) | u64::from(high) << 32) as usize
    }
}

impl Layer {
    /// `bytes` must be empty.
    pub fn with_capacity(row_count: usize, bytes: SpillBuffer) -> Self {
        Self {
            bytes,
            rows: Vec::with_capacity(row_count),
            filter: OnceLock::new(),
        }
    }

    #[inline]
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.rows[..])
    }

    /// Appends a row whose key is greater than all previous ones.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        debug_assert!(
            self.rows
                .last()
                .is_none_or(|&last| self.read_key(last) < key)
        );
        self.rows.push(RowLocation {
            start: RowOffset::new(self.bytes.len()),
            key_length: key.len() as u16,
            is_deleted: value.is_none(),
        });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> Option<&[u8]> {
        self.rows.get(index).map(|&row| self.read_key(row))
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        let row = self.rows[index];
        let start = row.start.to_usize() + usize::from(row.key_length);
        (!row.is_deleted).then(|| &self.bytes[start..self.get_offset(index + 1)])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let rows = self.rows.iter().enumerate();
        rows.map(|(index, &row)| (self.read_key(row), self.get_value(index)))
    }

    /// Returns the filter for a lookup of `key_count` keys. Only a large lookup builds it.
    #[inline]
    pub(super) fn get_filter(&self, key_count: usize) -> Option<&KeyFilter> {
        if key_count >= MIN_FILTERED_KEYS && self.filter.get().is_none() {
            // With `get_or_init`, a local write could wait for the low-priority view thread.
            let _ = self.filter.set(KeyFilter::new(
                self.rows.iter().map(|&row| self.read_key(row)),
            ));
        }
        self.filter.get()
    }

    /// The index of the row with `key`, or of the first row after it.
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.rows
            .binary_search_by(|&row| compare_keys(self.read_key(row), key))
    }

    /// Like [`search`](Self::search) for a key at or after `start`, in time logarithmic in the distance.
    #[inline]
    pub fn search_from(&self, mut start: usize, key: &[u8]) -> Result<usize, usize> {
        let mut stride = 1;
        let end = loop {
            let probe = start + stride - 1;
            match self.get_key(probe).map(|other| compare_keys(other, key)) {
                None => break self.rows.len(),
                Some(Ordering::Greater) => break probe,
                Some(Ordering::Equal) => return Ok(probe),
                Some(Ordering::Less) => (start, stride) = (probe + 1, stride * 2),
            }
        };
        let result =
            self.rows[start..end].binary_search_by(|&row| compare_keys(self.read_key(row), key));
        result
            .map(|index| start + index)
            .map_err(|index| start + index)
    }

    /// The rows of both layers. Where both have a key, `newer` wins.
    fn merge(older: &Self, newer: &Self) -> Self {
        let mut merged = Self::with_capacity(
            older.rows.len() + newer.rows.len(),
            SpillBuffer::with_capacity(
                older.bytes.len() + newer.bytes.len(),
                (older.bytes.get_spill_directory()).or(newer.bytes.get_spill_directory()),
            ),
        );
        let (mut older_index, mut newer_index) = (0, 0);
        while let Some(older_key) = older.get_key(older_index)
            && let Some(newer_key) = newer.get_key(newer_index)
        {
            let order = compare_keys(older_key, newer_key);
            let (source, index) = std::hint::select_unpredictable(
                order.is_lt(),
                (older, older_index),
                (newer, newer_index),
            );
            let (row, start) = (source.rows[index], RowOffset::new(merged.bytes.len()));
            merged.rows.push(RowLocation { start, ..row });
            merged.bytes.extend_from_slice(
                &source.bytes[row.start.to_usize()..source.get_offset(index + 1)],
            );
            older_index += usize::from(order.is_le());
            newer_index += usize::from(order.is_ge());
        }
        merged.copy_rows(older, older_index, older.rows.len());
        merged.copy_rows(newer, newer_index, newer.rows.len());
        merged
    }

    /// Appends the rows of `source` from index `start` to `end`.
    #[inline]
    fn copy_rows(&mut self, source: &Self, start: usize, end: usize) {
        if start == end {
            return;
        }
        let bytes = source.get_offset(start)..source.get_offset(end);
        let shift = self.bytes.len().wrapping_sub(bytes.start);
        let rows = source.rows[start..end].iter().map(|row| RowLocation {
            start: RowOffset::new(row.start.to_usize().wrapping_add(shift)),
            ..*row
        });
        self.rows.extend(rows);
        self.bytes.extend_from_slice(&source.bytes[bytes]);
    }

    #[inline]
    fn get_offset(&self, index: usize) -> usize {
        let row = self.rows.get(index);
        row.map_or(self.bytes.len(), |row| row.start.to_usize())
    }

    #[inline]
    fn read_key(&self, row: RowLocation) -> &[u8] {
        &self.bytes[row.start.to_usize()..][..row.key_length.into()]
    }
}

/// Layers from oldest to newest, merged as they arrive so that their number stays logarithmic.
#[derive(Clone, Debug, Default)]
pub(crate) struct LayerList(Vec<Arc<Layer>>);

impl LayerList {
    pub fn push(&mut self, layer: Layer) {
        self.push_shared(Arc::new(layer));
    }

    pub fn push_shared(&mut self, mut layer: Arc<Layer>) {
        if layer.rows.is_empty() {
            return;
        }

        while let Some(older) = self.0.pop_if(|older| {
            older.row_count() <= MERGE_RATIO * layer.row_count()
                && older.row_count() < LARGE_LAYER_ROWS
        }) {
            layer = Arc::new(Layer::merge(&older, &layer));
        }
        self.0.push(layer);
        self.limit_layer_count();
    }

    /// The layers of `lists`, which are ordered from oldest to newest, without merging any.
    pub fn concat<'a>(lists: impl Iterator<Item = &'a Self>) -> Self {
        Self(lists.flat_map(Self::layers).cloned().collect())
    }

    /// Puts the layers of `older` below these.
    pub fn prepend(&mut self, older: Self) {
        self.0.splice(..0, older.0);
        self.limit_layer_count();
    }

    pub fn layers(&self) -> &[Arc<Layer>] {
        &self.0
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|layer| layer.memory_bytes()).sum()
    }

    /// Visits the newest change of each key, by ascending key.
    pub fn visit_rows<E>(
        &self,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        // Each layer's next key, age and row index. The smallest is last.
        let layers = self.0.iter().rev().zip(0_usize..);
        let mut cursors: Vec<_> = layers
            .filter_map(|(layer, age)| Some((layer.get_key(0)?, age, 0)))
            .collect();
        cursors.sort_unstable_by(|a, b| b.cmp(a));
        let mut previous_key = None;
        while let Some((key, age, index)) = cursors.pop() {
            let layer = &self.0[self.0.len() - 1 - age];
            if previous_key.replace(key) != Some(key) {
                visit(key, layer.get_value(index))?;
            }
            if let Some(key) = layer.get_key(index + 1) {
                let cursor = (key, age, index + 1);
                let larger = cursors
                    .iter()
                    .rposition(|other| compare_keys(other.0, key).then(other.1.cmp(&age)).is_gt());
                cursors.insert(larger.map_or(0, |larger| larger + 1), cursor);
            }
        }
        Ok(())
    }

    /// Merges the smallest adjacent layers until there are at most [`MAX_LAYER_COUNT`].
    fn limit_layer_count(&mut self) {
        while self.0.len() > MAX_LAYER_COUNT {
            let count_rows =
                |&index: &usize| self.0[index - 1].row_count() + self.0[index].row_count();
            let index = (1..self.0.len()).min_by_key(count_rows).unwrap_or(1);
            let newer = self.0.remove(index);
            self.0[index - 1] = Arc::new(Layer::merge(&self.0[index - 1], &newer));
        }
    }
}
