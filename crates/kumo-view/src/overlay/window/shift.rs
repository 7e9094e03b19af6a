//! Moves the window behind confirmed entries that are independent of it, without undoing an entry.
//!
//! A device that uploads a backlog sees checkpoints of other sites, each of which displaces its whole tail.

use kumo_order::TailOrder;

use super::{Window, slots::is_search_cheaper};
use crate::{
    AdditiveHash, ViewError,
    execution::{OrderedBatch, SlotId},
    rows::Layer,
};

impl Window {
    /// Whether the window has applied entries only, and `batch` confirms none of them.
    pub fn can_shift_behind(&self, batch: &OrderedBatch) -> bool {
        let has_entry_of = |slice: &kumo_log::Slice| {
            let log = self.log_indexes.get(&slice.log);
            log.map(|&index| &self.logs[index as usize])
                .is_some_and(|log| !log.records.is_empty() && log.first.index < slice.end())
        };
        !self.order.is_empty()
            && !self.has_undone_records()
            && !batch.slices.iter().any(has_entry_of)
    }

    /// Whether an entry may have used a row that `layer` changes.
    pub fn has_row_of(&self, layer: &Layer) -> bool {
        let table = &self.executor.table;
        match is_search_cheaper(table, layer) {
            true => (0..table.slot_count() as SlotId)
                .any(|slot| layer.search(table.get_key(slot)).is_ok()),
            false => layer.iter().any(|(key, _)| table.find_slot(key).is_some()),
        }
    }

    /// Gives the first entry the position `start`.
    pub fn shift_to(&mut self, start: u64) {
        let mut records = Vec::from_iter(self.logs.iter().map(|log| log.records.iter()));
        let mut order_hash = AdditiveHash::default();
        for (&log_index, position) in self.order.iter().zip(start..) {
            let record = records[log_index as usize].next();
            let record = record.expect("an applied entry has a record");
            order_hash += record.hash.at_position(position);
        }
        (self.start, self.order_hash) = (start, order_hash);
    }

    /// The first position at which `order` lacks the window's entry, or the window's end. Both start at the confirmed length.
    pub fn find_first_difference(&self, order: &TailOrder) -> Result<u64, ViewError> {
        let find_slot = |log: &super::LogRecords| order.snapshot().find_slot(&log.first.log);
        let slots = Vec::from_iter(self.logs.iter().map(find_slot));
        let ids = order.open_reader(self.start).read_ids(self.order.len())?;
        // Each log is ordered by index, so equal sequences of logs are equal sequences of entries.
        let pairs = ids.iter().zip(&self.order);
        let equal = pairs.take_while(|(id, index)| Some(id.slot) == slots[**index as usize]);
        Ok(self.start + equal.count() as u64)
    }
}
