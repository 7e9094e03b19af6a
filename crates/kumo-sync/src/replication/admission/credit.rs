//! One confirmer's share of the fleet's window of unconfirmed entries.
//!
//! An entry from a camp uses credit while it is held, and neither confirmed nor anchored. No election, timeout or
//! full queue returns credit. A staged entry uses none, since its dependency may be waiting for credit.

use std::{collections::BTreeMap, ops::Range};

use kumo_log::{LogId, Run};
use kumo_order::LogLengths;

use super::Load;

/// The most entries from camps that all confirmers together leave unconfirmed, apart from the last batches that each
/// admits. They aim at half of it, which is about a second of their work.
pub const DEFAULT_WINDOW_ENTRIES: u64 = 786_432;
/// A share is at least the largest one divided by this, whatever the other confirmers report.
const MIN_SHARE_DIVISOR: u64 = 4;
/// A run of larger entries costs one credit per this many bytes.
const BYTES_PER_CREDIT: usize = 64;
/// Fresh writes have the largest share divided by this.
const FRESH_SHARE_DIVISOR: u64 = 16;

/// The credit that the admitted entries of one log use.
#[derive(Debug)]
struct Charge {
    indexes: Range<u64>,
    cost: u64,
    is_fresh: bool,
}

impl Charge {
    /// The part of the cost that the entries before `end` have.
    fn compute_cost_before(&self, end: u64) -> u64 {
        let entry_count = end.clamp(self.indexes.start, self.indexes.end) - self.indexes.start;
        (self.cost.saturating_mul(entry_count)).div_ceil(self.indexes.end - self.indexes.start)
    }

    /// Returns the credit of the anchored and the discarded entries. Returns whether any others remain.
    fn release(&mut self, lengths: LogLengths) -> bool {
        let indexes =
            self.indexes.start.max(lengths.anchored)..self.indexes.end.min(lengths.stored);
        if indexes.is_empty() {
            return false;
        }
        self.cost = self.compute_cost_before(indexes.end) - self.compute_cost_before(indexes.start);
        self.indexes = indexes;
        true
    }
}

/// Which entries may be admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Balance {
    pub admits_backlog: bool,
    pub admits_fresh_writes: bool,
}

#[derive(Debug)]
pub(super) struct Credit {
    pub window: u64,
    charges: BTreeMap<LogId, Charge>,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            window: DEFAULT_WINDOW_ENTRIES,
            charges: BTreeMap::new(),
        }
    }
}

impl Credit {
    pub fn charge_run(&mut self, Run { slice, .. }: &Run, is_fresh: bool) {
        let cost = (slice.entries.len()).max(slice.entries.byte_count() / BYTES_PER_CREDIT);
        self.charge_entries(slice.log, slice.start..slice.end(), cost as u64, is_fresh);
    }

    pub fn charge_entries(&mut self, log: LogId, indexes: Range<u64>, cost: u64, is_fresh: bool) {
        let charge = self.charges.entry(log).or_insert(Charge {
            indexes: indexes.clone(),
            cost: 0,
            is_fresh,
        });
        if charge.cost == 0 || indexes.end > charge.indexes.end {
            charge.indexes.end = indexes.end;
            charge.cost += cost;
            charge.is_fresh &= is_fresh;
        }
    }

    /// Returns the credit of the entries that are confirmed or anchored.
    pub fn update_balance(&mut self, load: Load<'_>) -> Balance {
        let (mut backlog_cost, mut fresh_cost) = (0, 0);
        self.charges.retain(|log, charge| {
            let lengths = (load.get_lengths)(log);
            let is_retained = charge.release(lengths);
            let cost = match is_retained {
                true => charge.compute_cost_before(lengths.held),
                false => 0,
            };
            match charge.is_fresh {
                true => fresh_cost += cost,
                false => backlog_cost += cost,
            }
            is_retained
        });
        let max_share = (self.window / load.confirmer_count.max(1) as u64).max(FRESH_SHARE_DIVISOR);
        let fresh_share = max_share / FRESH_SHARE_DIVISOR;
        // With equal shares, the confirmer with the most backlog would finish long after the others.
        let share = (load.backlogs.compute_own_part(self.window / 2))
            .clamp(max_share / MIN_SHARE_DIVISOR, max_share);
        Balance {
            admits_backlog: backlog_cost + fresh_cost.max(fresh_share) < share,
            admits_fresh_writes: fresh_cost < fresh_share,
        }
    }
}
