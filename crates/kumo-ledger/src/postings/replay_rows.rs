//! The rows that one batch reads and writes. They are a copy of those of the view on which postings depend.

use std::hash::BuildHasher;
use std::ops::Range;

use hashbrown::HashTable;
use kumo_log::{DecodeError, EntryId, codec};
use kumo_view::{KeyList, Rows, Slot, Transaction, ViewError};
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::MAX_RECENT_COUNTS;
use super::batch::is_site_selected;
use super::run::RunWriter;
use crate::rows::{Table, TransitRow};

/// By stock key: a [`RowHistory`].
pub(super) const ROW_HISTORY_TABLE: u8 = 1;
/// By log id: the position of its last [`Source`](super::Source).
pub(super) const LOG_TABLE: u8 = 2;
/// The most conflicts in a [`RowHistory`].
const MAX_HISTORY_LENGTH: usize = 16;
/// The index of the row that stands for every key on which no posting depends. It never has a value.
const IGNORED_ROW: usize = 0;
/// Comparing more keys takes longer than one lookup.
const MAX_COMPARED_SLOT_COUNT: usize = 8;
/// A loop prefetches for the item at this distance, so that its cache misses overlap.
pub(super) const PREFETCH_DISTANCE: usize = 12;

/// The times that later postings of a stock row may get, in Unix seconds.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RowHistory {
    /// The position of its last change.
    pub position: u64,
    pub count_times: Vec<i64>,
    /// The timestamps of open conflicts, for a device that has pruned those.
    pub conflicts: Vec<(EntryId, i64)>,
}

/// Returns the key under which a site index stores the time of the last count of an item's omitted lots, as if it were
/// that of a stock row. No lot has the byte 0.
pub(super) fn encode_omitted_lots_key(stock_key: &[u8]) -> Vec<u8> {
    [super::get_item_key(stock_key), &[0]].concat()
}

impl RowHistory {
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        codec::decode("row history", value)
    }
}

/// Its bytes are inline, because cache misses dominate the time of a replay.
#[derive(Default)]
#[repr(C, align(64))]
struct Row {
    key: SmallVec<[u8; 48]>,
    value: Option<SmallVec<[u8; 32]>>,
    is_loaded: bool,
    is_changed: bool,
}

impl Row {
    /// Starts to load both of its cache lines.
    #[inline]
    fn prefetch_memory(&self) {
        prefetch_index(std::slice::from_ref(&self.key), 0);
        prefetch_index(std::slice::from_ref(&self.is_changed), 0);
    }
}

fn widen_hash(&(hash, _): &(u32, u32)) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

pub(super) struct ReplayRows<'a> {
    base: &'a dyn Rows,
    selected_keys: &'a Range<Vec<u8>>,
    pub has_earlier_rules: bool,
    /// Set for a replay that cannot read the postings before its start.
    pub keeps_all_count_times: bool,
    /// Set if no entry is executed, so that the rows of the view's tables are not read.
    pub has_only_own_tables: bool,
    rows: Vec<Row>,
    /// The hash and the index of each row.
    indexes: HashTable<(u32, u32)>,
    hasher: foldhash::fast::RandomState,
    /// The first bytes of the key and the index of each prefetched row, by ascending key.
    sorted_indexes: Vec<([u64; 4], u32)>,
    /// The row of each slot of the current entry.
    pub slots: Vec<u32>,
    pub is_rejected_by_writer: bool,
    /// The last failure to read `base`.
    pub failure: Option<ViewError>,
}

impl<'a> ReplayRows<'a> {
    pub fn new(base: &'a dyn Rows, selected_keys: &'a Range<Vec<u8>>) -> Self {
        Self {
            base,
            selected_keys,
            has_earlier_rules: false,
            keeps_all_count_times: false,
            has_only_own_tables: false,
            rows: vec![Row {
                is_loaded: true,
                ..Row::default()
            }],
            indexes: HashTable::new(),
            hasher: Default::default(),
            sorted_indexes: Vec::new(),
            slots: Vec::new(),
            is_rejected_by_writer: false,
            failure: None,
        }
    }

    /// Returns the index of the row `key`, without reading it.
    pub fn insert_key(&mut self, key: &[u8]) -> u32 {
        if self.is_ignored(key) {
            return IGNORED_ROW as u32;
        }
        let (hash, rows) = (self.hasher.hash_one(key) as u32, &mut self.rows);
        let is_match =
            |&(other, index): &(u32, u32)| other == hash && *rows[index as usize].key == *key;
        let entry = self
            .indexes
            .entry(widen_hash(&(hash, 0)), is_match, widen_hash);
        let entry = entry.or_insert_with(|| {
            rows.push(Row {
                key: SmallVec::from_slice(key),
                // All rows of the table of logs are then inserted with their values.
                is_loaded: self.has_only_own_tables && key[0] != ROW_HISTORY_TABLE,
                ..Row::default()
            });
            (hash, rows.len() as u32 - 1)
        });
        entry.get().1
    }

    /// Inserts the row `key`, which has `value` in the base.
    pub fn insert_loaded_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let index = self.insert_key(key) as usize;
        let row = &mut self.rows[index];
        (row.is_loaded, row.value) = (true, value.map(SmallVec::from_slice));
    }

    /// Appends the result of [`Self::insert_key`] for each of `keys` to `indexes`.
    pub fn insert_keys(&mut self, keys: &KeyList, indexes: &mut Vec<u32>) {
        let hashes = Vec::from_iter(keys.iter().map(|key| self.hasher.hash_one(key) as u32));
        for hash in hashes {
            if let Some(&(_, index)) = self
                .indexes
                .find(widen_hash(&(hash, 0)), |item| item.0 == hash)
            {
                self.rows[index as usize].prefetch_memory();
            }
        }
        indexes.extend(keys.iter().map(|key| self.insert_key(key)));
    }

    /// Like [`Self::insert_key`], but faster for the row of one of the first slots.
    pub fn find_index(&mut self, key: &[u8]) -> u32 {
        let index = self
            .slots
            .iter()
            .take(MAX_COMPARED_SLOT_COUNT)
            .find(|&&index| self.get_key(index) == key);
        index.copied().unwrap_or_else(|| self.insert_key(key))
    }

    /// Starts to load the rows with `indexes` into the processor's cache.
    pub fn prefetch_memory(&self, indexes: &[u32]) {
        for &index in indexes {
            self.rows[index as usize].prefetch_memory();
        }
    }

    /// Returns the index of the row at `offset` in the order of keys, and prefetches a later one.
    fn get_sorted_index(&self, offset: usize) -> usize {
        if let Some(&(_, index)) = self.sorted_indexes.get(offset + PREFETCH_DISTANCE) {
            self.prefetch_memory(&[index]);
        }
        self.sorted_indexes[offset].1 as usize
    }

    pub fn get_key(&self, index: u32) -> &[u8] {
        &self.rows[index as usize].key
    }

    pub fn selects_all_rows(&self) -> bool {
        self.selected_keys.start.len() == 1 && self.selected_keys.end.get(1) == Some(&0xff)
    }

    /// The outcomes are known, so a table that only checks read is not needed.
    pub fn is_ignored(&self, key: &[u8]) -> bool {
        use Table::*;
        let is_in = |tables: &[Table]| tables.iter().any(|&table| table as u8 == key[0]);
        match self.has_earlier_rules {
            true => !kumo_ledger_frozen::audit::may_affect_stock(key),
            false if is_in(&[Stock]) => !self.is_selected(key),
            false => is_in(&[
                Receipts,
                PolicyCounts,
                Loss,
                LossParts,
                Reservation,
                Order,
                Task,
                Value,
                Hold,
                Item,
                Lot,
                MemberSites,
                BackdatedLot,
                Protection,
                Acknowledgement,
                FirstGrant,
                ShareRequest,
                OwnerLoss,
                Demand,
                OwnSite,
                UnreservedSince,
                EarlyStock,
                Site,
            ]),
        }
    }

    pub fn is_selected(&self, stock_key: &[u8]) -> bool {
        self.selects_all_rows()
            || (*self.selected_keys.start <= *stock_key && *stock_key < *self.selected_keys.end)
    }

    /// Reads the inserted rows in one pass over the runs.
    pub fn prefetch_rows(&mut self) {
        self.sort_indexes();
        for offset in 0..self.sorted_indexes.len() {
            self.load_row(self.get_sorted_index(offset));
        }
    }

    pub fn write_changes(&mut self, writer: &mut RunWriter<'_>) -> Result<(), ViewError> {
        self.sort_indexes();
        for row in (0..self.rows.len())
            .map(|offset| &self.rows[self.get_sorted_index(offset)])
            .filter(|row| row.is_changed)
        {
            writer.push_row(&row.key, row.value.as_deref())?;
        }
        Ok(())
    }

    /// Returns the time of the last count that a site index omits for the item of `stock_key`.
    pub fn find_omitted_count_time(&mut self, stock_key: &[u8]) -> Result<Option<i64>, ViewError> {
        if self.selects_all_rows() {
            return Ok(None);
        }
        let slot = self
            .resolve_key(&[vec![ROW_HISTORY_TABLE], encode_omitted_lots_key(stock_key)].concat());
        let history = self.get(slot).map(RowHistory::decode).transpose()?;
        Ok(history.and_then(|history| history.count_times.into_iter().max()))
    }

    /// Calls `update` with the history of the row `stock_key`, for the entry at `position`.
    pub fn update_history<T>(
        &mut self,
        stock_key: &[u8],
        position: u64,
        update: impl FnOnce(&mut RowHistory) -> T,
    ) -> Result<T, ViewError> {
        let slot = self.resolve_key(&[&[ROW_HISTORY_TABLE], stock_key].concat());
        let mut history = self
            .get(slot)
            .map(RowHistory::decode)
            .transpose()?
            .unwrap_or_default();
        let result = update(&mut history);
        history.position = position;
        if !self.keeps_all_count_times {
            (history.count_times)
                .drain(..history.count_times.len().saturating_sub(MAX_RECENT_COUNTS));
        }
        history
            .conflicts
            .drain(..history.conflicts.len().saturating_sub(MAX_HISTORY_LENGTH));
        self.put(slot, &codec::encode(&history));
        Ok(result)
    }

    fn sort_indexes(&mut self) {
        let rows = &self.rows;
        for (index, row) in rows.iter().enumerate().skip(self.sorted_indexes.len()) {
            let (mut prefix, length) = ([[0; 8]; 4], row.key.len().min(size_of::<[u64; 4]>()));
            prefix.as_flattened_mut()[..length].copy_from_slice(&row.key[..length]);
            self.sorted_indexes
                .push((prefix.map(u64::from_be_bytes), index as u32));
        }
        self.sorted_indexes.sort_by(|first, second| {
            first
                .0
                .cmp(&second.0)
                .then_with(|| rows[first.1 as usize].key.cmp(&rows[second.1 as usize].key))
        });
    }

    fn load_row(&mut self, index: usize) {
        let row = &mut self.rows[index];
        if !std::mem::replace(&mut row.is_loaded, true) {
            match self.base.get(&row.key) {
                Ok(value) => row.value = value.as_deref().map(SmallVec::from_slice),
                Err(error) => self.failure = Some(error),
            }
            self.remove_other_sites(index);
        }
    }

    /// Removes the transit lines of the sites that are not selected, because the entries that close them are skipped.
    fn remove_other_sites(&mut self, index: usize) {
        if self.has_earlier_rules || self.selects_all_rows() {
            return;
        }
        let row = &mut self.rows[index];
        if [Table::Transit as u8, Table::RejectedDispatch as u8].contains(&row.key[0])
            && let Some(Ok(mut transit)) = row.value.as_deref().map(TransitRow::decode)
        {
            transit.lines.retain(|line| {
                [line.from, line.to]
                    .iter()
                    .any(|site| is_site_selected(self.selected_keys, site))
            });
            let has_details = !transit.records.is_empty() || !transit.parts.is_empty();
            row.value = (!transit.lines.is_empty() || has_details)
                .then(|| SmallVec::from_slice(&transit.encode()));
        }
    }

    fn write_row(&mut self, slot: Slot, value: Option<&[u8]>) {
        let index = self.slots[slot.index()] as usize;
        if index != IGNORED_ROW {
            let row = &mut self.rows[index];
            (row.is_loaded, row.is_changed) = (true, true);
            row.value = value.map(SmallVec::from_slice);
            self.remove_other_sites(index);
        }
    }
}

impl Transaction for ReplayRows<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        let index = self.insert_key(key);
        self.slots.push(index);
        Slot::declared(self.slots.len() - 1)
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        let index = self.slots[slot.index()] as usize;
        self.load_row(index);
        self.rows[index].value.as_deref()
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        self.write_row(slot, Some(value));
    }

    fn delete(&mut self, slot: Slot) {
        self.write_row(slot, None);
    }

    fn mark_escrowed(&mut self) {}

    fn is_rejected_by_writer(&self) -> bool {
        self.is_rejected_by_writer
    }
}
