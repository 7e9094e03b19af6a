//! Reads through a stack of layers and store snapshots.

use std::{ops::ControlFlow, sync::Arc};

use kumo_store::view_store::{MAX_KEY_BYTES, RowCursor, StoreSnapshot, decode_change};

use super::{Layer, LayerList, VIEW_KEY_END, filter::KeyBits};
use crate::{RowVisitor, Rows, ViewError};

/// Row sets from oldest to newest. The newest one that has a key decides its value.
#[derive(Clone, Default)]
pub(crate) struct RowStack {
    levels: Vec<Level>,
}

#[derive(Clone)]
enum Level {
    Memory(Arc<Layer>),
    Store {
        snapshot: Arc<dyn StoreSnapshot>,
        /// Whether the values are encoded changes, which can record a deletion.
        is_overlay: bool,
    },
}

#[inline]
fn decode_stored_value(stored: &[u8], is_overlay: bool) -> Option<&[u8]> {
    match is_overlay {
        true => decode_change(stored),
        false => Some(stored),
    }
}

impl RowStack {
    pub fn from_store(snapshot: Arc<dyn StoreSnapshot>) -> Self {
        let is_overlay = false;
        Self {
            levels: vec![Level::Store {
                snapshot,
                is_overlay,
            }],
        }
    }

    pub fn with_overlay_store(mut self, snapshot: Arc<dyn StoreSnapshot>) -> Self {
        let is_overlay = true;
        self.levels.push(Level::Store {
            snapshot,
            is_overlay,
        });
        self
    }

    pub fn with_layer(mut self, layer: Arc<Layer>) -> Self {
        self.levels.push(Level::Memory(layer));
        self
    }

    pub fn with_layers(mut self, list: &LayerList) -> Self {
        let layers = list.layers().iter().cloned();
        self.levels.extend(layers.map(Level::Memory));
        self
    }

    pub fn iter_layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.levels.iter().filter_map(|level| match level {
            Level::Memory(layer) => Some(layer),
            Level::Store { .. } => None,
        })
    }

    pub(super) fn iter_stores(&self) -> impl Iterator<Item = &Arc<dyn StoreSnapshot>> {
        self.levels.iter().filter_map(|level| match level {
            Level::Memory(_) => None,
            Level::Store { snapshot, .. } => Some(snapshot),
        })
    }

    /// Like [`Rows::get`], without the rows that are local to this node.
    pub fn get_view_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        match key < VIEW_KEY_END {
            true => self.get(key),
            false => Ok(None),
        }
    }

    /// Like [`Rows::scan`], without the rows that are local to this node.
    pub fn scan_view_rows(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let end = end.map_or(VIEW_KEY_END, |end| end.min(VIEW_KEY_END));
        self.scan(start, Some(end), visit)
    }

    /// Calls `visit(index, value)` once for each `keys[index]` that has a row. `keys` must ascend.
    pub fn get_sorted(
        &self,
        keys: &[&[u8]],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), ViewError> {
        let mut missing: Vec<_> = keys
            .iter()
            .map(|key| KeyBits::new(key))
            .enumerate()
            .collect();
        for level in self.levels.iter().rev() {
            level.take_found_keys(keys, &mut missing, |index, value| {
                if let Some(value) = value {
                    visit(index, value);
                }
            })?;
        }
        Ok(())
    }
}

impl Level {
    /// Removes the items of `missing`, which are ascending indexes in `keys`, that have a row or a deletion, and
    /// passes them to `visit`.
    fn take_found_keys(
        &self,
        keys: &[&[u8]],
        missing: &mut Vec<(usize, KeyBits)>,
        mut visit: impl FnMut(usize, Option<&[u8]>),
    ) -> Result<(), ViewError> {
        let mut found = Vec::new();
        match self {
            Self::Memory(layer) => {
                let (filter, mut next) = (layer.get_filter(missing.len()), 0);
                for (offset, &(index, bits)) in missing.iter().enumerate() {
                    if filter.is_none_or(|filter| filter.may_contain(bits)) {
                        let result = layer.search_from(next, keys[index]);
                        let (Ok(row_index) | Err(row_index)) = result;
                        next = row_index + usize::from(result.is_ok());
                        if result.is_ok() {
                            found.push(offset);
                            visit(index, layer.get_value(row_index));
                        }
                    }
                }
            }
            Self::Store {
                snapshot,
                is_overlay,
            } => {
                let keys: Vec<_> = missing.iter().map(|&(index, _)| keys[index]).collect();
                snapshot.get_sorted(&keys, &mut |offset, stored| {
                    found.push(offset);
                    visit(missing[offset].0, decode_stored_value(stored, *is_overlay));
                })?;
            }
        }
        if !found.is_empty() {
            found
                .into_iter()
                .for_each(|offset| missing[offset].0 = usize::MAX);
            missing.retain(|&(index, _)| index != usize::MAX);
        }
        Ok(())
    }
}

impl Rows for RowStack {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
            return Ok(None);
        }
        let bits = KeyBits::new(key);
        for level in self.levels.iter().rev() {
            match level {
                Level::Memory(layer) => {
                    if layer
                        .get_filter(1)
                        .is_none_or(|filter| filter.may_contain(bits))
                        && let Ok(index) = layer.search(key)
                    {
                        return Ok(layer.get_value(index).map(<[u8]>::to_vec));
                    }
                }
                Level::Store {
                    snapshot,
                    is_overlay,
                } => {
                    if let Some(stored) = snapshot.get(key)? {
                        return Ok(decode_stored_value(&stored, *is_overlay).map(<[u8]>::to_vec));
                    }
                }
            }
        }
        Ok(None)
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        if end.is_some_and(|end| end <= start) {
            return Ok(());
        }
        let is_in_range = |cursor: &Cursor<'_>| end.is_none() || cursor.peek_key() < end;
        let mut queue = CursorQueue::default();
        for (age, level) in self.levels.iter().rev().enumerate() {
            let cursor = Cursor::open(level, start, end)?;
            if is_in_range(&cursor) {
                queue.insert(age, cursor);
            }
        }
        while let Some((age, mut cursor)) = queue.0.pop_if(|(_, cursor)| is_in_range(cursor)) {
            let key = cursor.peek_key();
            while let Some((age, mut older)) = queue.0.pop_if(|(_, other)| other.peek_key() == key)
            {
                older.advance()?;
                queue.insert(age, older);
            }
            let next = queue.0.last().filter(|(_, next)| is_in_range(next));
            let limit = next.and_then(|(_, next)| next.peek_key()).or(end);
            if cursor.visit_rows_before(limit, visit)?.is_break() {
                break;
            }
            queue.insert(age, cursor);
        }
        Ok(())
    }
}

/// The cursors that have a row, each with the age of its level. The last one has the smallest key, and is
/// the newest of those with that key.
#[derive(Default)]
struct CursorQueue<'a>(Vec<(usize, Cursor<'a>)>);

impl<'a> CursorQueue<'a> {
    fn insert(&mut self, age: usize, cursor: Cursor<'a>) {
        if let key @ Some(_) = cursor.peek_key() {
            let is_later = |(other_age, other): &(usize, Cursor<'_>)| {
                (other.peek_key(), *other_age) > (key, age)
            };
            let index = self
                .0
                .iter()
                .rposition(is_later)
                .map_or(0, |index| index + 1);
            self.0.insert(index, (age, cursor));
        }
    }
}

/// The remaining rows of one level in a scan.
enum Cursor<'a> {
    Memory {
        layer: &'a Layer,
        indexes: std::ops::Range<usize>,
    },
    Store {
        rows: Box<dyn RowCursor>,
        is_overlay: bool,
        /// Empty at the end of the range.
        key: Vec<u8>,
        stored: Vec<u8>,
    },
}

impl<'a> Cursor<'a> {
    fn open(level: &'a Level, start: &[u8], end: Option<&[u8]>) -> Result<Self, ViewError> {
        match level {
            Level::Memory(layer) => {
                // The caller stops at `end`, since searching for it would double a short scan's cost.
                let indexes = layer.search(start).unwrap_or_else(|index| index)..layer.row_count();
                Ok(Self::Memory { layer, indexes })
            }
            Level::Store {
                snapshot,
                is_overlay,
            } => {
                let mut cursor = Self::Store {
                    rows: snapshot.range(start, end),
                    is_overlay: *is_overlay,
                    key: Vec::new(),
                    stored: Vec::new(),
                };
                cursor.advance()?;
                Ok(cursor)
            }
        }
    }

    #[inline]
    fn peek_key(&self) -> Option<&[u8]> {
        match self {
            Self::Memory { layer, indexes } => layer.get_key(indexes.clone().next()?),
            Self::Store { key, .. } => (!key.is_empty()).then_some(key),
        }
    }

    /// Visits the current row and those that follow it, and stops at the first key from `limit` on.
    fn visit_rows_before(
        &mut self,
        limit: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<ControlFlow<()>, ViewError> {
        let is_before_limit = |key: &[u8]| limit.is_none_or(|limit| key < limit);
        match self {
            Self::Memory { layer, indexes } => {
                while let Some(index) = indexes.clone().next()
                    && let Some(key) = layer.get_key(index).filter(|key| is_before_limit(key))
                {
                    let value = layer.get_value(index);
                    if value.is_some_and(|value| visit(key, value).is_break()) {
                        return Ok(ControlFlow::Break(()));
                    }
                    indexes.start += 1;
                }
            }
            Self::Store {
                rows,
                is_overlay,
                key,
                stored,
            } => {
                let mut row = (&key[..], &stored[..]);
                let (next_key, next_stored) = loop {
                    let value = decode_stored_value(row.1, *is_overlay);
                    if value.is_some_and(|value| visit(row.0, value).is_break()) {
                        return Ok(ControlFlow::Break(()));
                    }
                    match rows.next_row()? {
                        Some(next) if is_before_limit(next.0) => row = next,
                        next => break next.unwrap_or_default(),
                    }
                };
                next_key.clone_into(key);
                next_stored.clone_into(stored);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn advance(&mut self) -> Result<(), ViewError> {
        match self {
            Self::Memory { indexes, .. } => indexes.start += 1,
            Self::Store {
                rows, key, stored, ..
            } => {
                let (next_key, next_stored) = rows.next_row()?.unwrap_or_default();
                next_key.clone_into(key);
                next_stored.clone_into(stored);
            }
        }
        Ok(())
    }
}
