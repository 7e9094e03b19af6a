//! The interface of an application's background work on the leader.

use std::path::Path;
use std::time::Duration;

use kumo_clock::{HubSamples, Timestamp};

use crate::{OrderedHistory, Rows, ViewError, Writer};

/// Fewer [pending entries](ConfirmedHistory::pending_entry_count) are writes on their way, and no backlog.
pub const MIN_BACKLOG_ENTRIES: u64 = 256;

/// Derives corrections from confirmed history, which the rules cannot read.
///
/// One confirmer runs it, on a thread of a low priority, and saves its operations. It is no part of the
/// rules, so it need not be deterministic. Two confirmers can run one at once, and an operation can be confirmed
/// long after it was planned: the rules must detect both. After any error, the node starts a new instance.
pub trait Reconciler: Send {
    /// Examines what was confirmed since the last call. Returns the monotonic time, like `now`, from which
    /// [`plan_operations`](Self::plan_operations) has work.
    fn observe_history(
        &mut self,
        history: &ConfirmedHistory<'_>,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError>;

    /// Returns the operations to save. `history` is that of the last [`observe_history`](Self::observe_history).
    fn plan_operations(
        &mut self,
        history: &ConfirmedHistory<'_>,
        clocks: &HubClocks,
        now: Duration,
    ) -> Result<Vec<Vec<u8>>, ViewError>;
}

/// What the confirmer that runs a [`Reconciler`] knows of physical time.
#[derive(Clone, Debug)]
pub struct HubClocks {
    /// Its samples of the other confirmers' clocks.
    pub samples: HubSamples,
    /// Its own wall clock, now.
    pub now: Timestamp,
}

/// One confirmed view, and the entries that produced it.
#[derive(Clone, Copy)]
pub struct ConfirmedHistory<'a> {
    /// The rows after the last checkpoint.
    pub rows: &'a dyn Rows,
    /// The entries.
    pub order: &'a dyn OrderedHistory,
    /// This node, as the writer of an entry that follows the last checkpoint.
    pub writer: &'a Writer,
    /// The directory of [`HistoryService::extend_index`](crate::HistoryService::extend_index).
    pub data_directory: &'a Path,
    /// The entries that the confirmers hold or that camps have announced to them, and that `order` lacks.
    pub pending_entry_count: u64,
    /// Runs long work in parallel.
    pub threads: Option<&'a dyn HistoryThreads>,
}

/// Threads that read one [`ConfirmedHistory`].
pub trait HistoryThreads {
    /// Calls `job` once on each thread, at the same time, and returns when all calls have.
    fn run_on_each(&self, job: &(dyn Fn(&ConfirmedHistory<'_>) + Sync));

    /// May take `operations`, and save them while the plan continues. They precede those that the plan returns.
    fn save_early(&self, _operations: &mut Vec<Vec<u8>>) {}
}
