//! Frees the memory of a window's confirmed, spilled and re-executed entries.

use super::{Record, Version, Window};

/// A window with less garbage is not worth compacting.
const MIN_GARBAGE_BYTES: usize = 256 << 10;

impl Window {
    pub fn needs_compaction(&self) -> bool {
        self.garbage_bytes > MIN_GARBAGE_BYTES && 2 * self.garbage_bytes > self.memory_bytes()
    }

    pub fn garbage_bytes(&self) -> usize {
        self.garbage_bytes
    }

    /// Returns a window with only the applied entries and their slots.
    pub fn compact(&self) -> Self {
        let mut next = self.clone_empty(self.start);
        next.order_hash = self.order_hash;
        let mut new_slots = vec![None; self.executor.table.slot_count()];
        let mut new_logs = vec![None; self.logs.len()];
        for &old_index in &self.order {
            let old_log = &self.logs[old_index as usize];
            let add_log = || next.find_log(old_log.first, || old_log.writer.clone());
            let log_index = *new_logs[old_index as usize].get_or_insert_with(add_log);
            let record = old_log.records[next.logs[log_index as usize].applied_count];
            let first_version = next.versions.len() as u32;
            let (source, table) = (&self.executor.table, &mut next.executor.table);
            for version in &self.versions[record.get_version_range()] {
                let slot = *new_slots[version.slot as usize]
                    .get_or_insert_with(|| table.copy_slot(source, version.slot, version.before));
                let before = table.get_value(slot);
                let after = match version.before == version.after {
                    true => before,
                    false => table.store_value(source.read_value(&version.after)),
                };
                next.versions.push(Version {
                    slot,
                    before,
                    after,
                });
            }
            next.slots.add_loaded_slots(table);
            next.write_versions(first_version as usize..next.versions.len());
            let (payload_start, _) = next.store_content(&record.read_content(&self.payloads));
            let log = &mut next.logs[log_index as usize];
            log.records.push_back(Record {
                first_version,
                payload_start,
                ..record
            });
            log.applied_count += 1;
            next.order.push_back(log_index);
        }
        next.record_count = next.order.len();
        next
    }

    /// Accounts for `count` records that are about to be dropped.
    pub(super) fn add_garbage(&mut self, count: usize) {
        let live_bytes = self.memory_bytes().saturating_sub(self.garbage_bytes);
        self.garbage_bytes += live_bytes / self.record_count.max(1) * count;
    }
}
