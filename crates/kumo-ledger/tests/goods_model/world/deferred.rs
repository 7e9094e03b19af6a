//! Movements that are recorded a few minutes after the goods moved, when any device may have counted them.

use kumo_ledger::MAX_RECORDING_DELAY_SECONDS;
use rand::RngExt;

use super::movements::Draft;
use super::{RecordKind, World};
use crate::fleet::Precheck;

/// A movement that its clerk has yet to record, without `occurred_at`.
#[derive(Clone, Copy)]
pub(super) struct DeferredRecord {
    pub record: usize,
    pub node: usize,
    pub due_at_ms: i64,
}

impl World {
    /// Moves the goods of `draft`, and records that within the maximum recording delay.
    pub(super) fn defer_record(&mut self, draft: Draft) {
        let max_delay_ms = 1000 * MAX_RECORDING_DELAY_SECONDS as i64;
        self.deferred_records.push(DeferredRecord {
            record: self.records.len(),
            node: draft.node,
            due_at_ms: self.fleet.now_ms + self.fleet.random.random_range(0..max_delay_ms),
        });
        self.records
            .push(self.build_record(&draft, RecordKind::Movement));
        self.shelves = draft.shelves;
        self.fleet
            .trace_event(|| format!("move without a record: {}", draft.operations[0]));
        self.fleet.now_ms += kumo_log::TIMESTAMP_UNIT_MS;
        if self.fleet.random.random() {
            let node = self.choose_writer(draft.keys[0].0);
            self.fleet.exchange_entries(node, draft.node);
            self.count_shelves_on(node, draft.keys[0]);
            self.fleet.exchange_entries(node, draft.node);
        }
    }

    /// Saves the deferred records that `is_due` accepts. None is stamped after `max_time_ms`.
    pub(super) fn write_deferred_records(
        &mut self,
        max_time_ms: i64,
        is_due: impl Fn(&DeferredRecord) -> bool,
    ) {
        self.deferred_records
            .sort_by_key(|deferred| deferred.due_at_ms);
        for deferred in self
            .deferred_records
            .extract_if(.., |deferred| is_due(deferred))
        {
            let record = &mut self.records[deferred.record];
            self.fleet.now_ms = self.fleet.now_ms.max(deferred.due_at_ms.min(max_time_ms));
            record.attempts.extend(self.fleet.write_entry(
                deferred.node,
                &record.operation,
                Precheck::Off,
            ));
        }
    }
}
