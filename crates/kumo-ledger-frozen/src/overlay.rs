//! Runs the rules outside the view engine, on rows that it does not change.

use std::collections::BTreeMap;

use kumo_view::{Rows, Slot, Transaction, ViewError};

use crate::entry_keys::list_entry_keys;

/// A [`Transaction`] that keeps its writes in memory.
#[derive(Default)]
pub struct RowOverlay<'a> {
    /// `None` has no rows.
    base: Option<&'a dyn Rows>,
    /// The rows that were written, or read from `base`.
    pub rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The key of each slot of the current entry.
    pub keys: Vec<Vec<u8>>,
    /// The last failure to read `base`.
    pub failure: Option<ViewError>,
}

impl<'a> RowOverlay<'a> {
    /// Starts with the rows of `base`.
    pub fn new(base: &'a dyn Rows) -> Self {
        Self {
            base: Some(base),
            ..Self::default()
        }
    }

    /// Replaces the slots by those that `operation` declares.
    pub fn begin_entry(&mut self, operation: &[u8]) {
        let keys = list_entry_keys(operation);
        self.keys = keys.iter().map(<[u8]>::to_vec).collect();
    }

    fn write_row(&mut self, slot: Slot, value: Option<&[u8]>) {
        let key = &self.keys[slot.index()];
        self.rows.insert(key.clone(), value.map(<[u8]>::to_vec));
    }
}

impl Transaction for RowOverlay<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        self.keys.push(key.to_vec());
        Slot::declared(self.keys.len() - 1)
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        let key = &self.keys[slot.index()];
        if let Some(base) = self.base
            && !self.rows.contains_key(key)
        {
            match base.get(key) {
                Ok(value) => drop(self.rows.insert(key.clone(), value)),
                Err(error) => self.failure = Some(error),
            }
        }
        self.rows.get(key)?.as_deref()
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        self.write_row(slot, Some(value));
    }

    fn delete(&mut self, slot: Slot) {
        self.write_row(slot, None);
    }

    fn mark_escrowed(&mut self) {}
}
