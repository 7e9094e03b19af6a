//! Assigns slots to the logs of a graph and its snapshots, and reuses those that none of them has.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::{Arc, Weak},
};

use hashbrown::HashMap;
use kumo_log::LogId;
use parking_lot::RwLock;

use crate::LogSlot;

/// Shared by a graph and its snapshots, so that a slot names the same log in all that have it.
#[derive(Clone, Default)]
pub(crate) struct SlotTable(Arc<RwLock<Assignments>>);

#[derive(Default)]
struct Assignments {
    by_log: HashMap<LogId, (LogSlot, Weak<SlotGuard>)>,
    /// The lowest is reused first, which keeps the tables that are indexed by slot short.
    free_slots: BinaryHeap<Reverse<LogSlot>>,
    slot_count: u32,
}

/// Keeps a slot assigned to its log until it is dropped.
pub(crate) struct SlotGuard {
    table: SlotTable,
    log: LogId,
    pub slot: LogSlot,
}

impl SlotTable {
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    #[inline]
    pub fn find_slot(&self, log: &LogId) -> Option<LogSlot> {
        Some(self.0.read().by_log.get(log)?.0)
    }

    /// The guard of the slot of `log`, which is assigned if it has none.
    pub fn acquire_slot(&self, log: LogId) -> Arc<SlotGuard> {
        let mut assignments = self.0.write();
        if let Some(guard) = (assignments.by_log.get(&log)).and_then(|(_, guard)| guard.upgrade()) {
            return guard;
        }
        let Reverse(slot) = assignments.free_slots.pop().unwrap_or_else(|| {
            assignments.slot_count += 1;
            Reverse(LogSlot(assignments.slot_count - 1))
        });
        let table = self.clone();
        let guard = Arc::new(SlotGuard { table, log, slot });
        assignments
            .by_log
            .insert(log, (slot, Arc::downgrade(&guard)));
        guard
    }
}

impl Drop for SlotGuard {
    fn drop(&mut self) {
        let mut assignments = self.table.0.write();
        // Another thread may have assigned the log a new slot while this one waited for the lock.
        if (assignments.by_log.get(&self.log)).is_some_and(|(slot, _)| *slot == self.slot) {
            assignments.by_log.remove(&self.log);
        }
        assignments.free_slots.push(Reverse(self.slot));
    }
}
