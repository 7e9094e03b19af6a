//! The interface of an application's background work on the leader.

use std::ops::Range;
use std::time::Duration;

use kumo_clock::{HubSamples, Timestamp};
use kumo_log::{PublicKey, Slice};

use crate::{Outcome, Rows, ViewError, Writer};

/// Derives corrections from confirmed history, which the rules cannot read.
///
/// One confirmer runs it, on a thread of the lowest priority, and saves its operations. It is no part of the
/// rules, so it need not be deterministic. Two confirmers can run one at once, and an operation can be confirmed
/// long after it was planned: the rules must detect both. After any error, the node starts a new instance.
pub trait Reconciler: Send {
    /// Examines what was confirmed since the last call. Returns the monotonic time, like `now`, from which
    /// [`plan_operations`](Self::plan_operations) has work.
    fn observe_history(
        &mut self,
        history: &dyn ConfirmedHistory,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError>;

    /// Returns the operations to save. `history` is that of the last [`observe_history`](Self::observe_history).
    fn plan_operations(
        &mut self,
        history: &dyn ConfirmedHistory,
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
pub trait ConfirmedHistory {
    /// The rows after the last checkpoint.
    fn rows(&self) -> &dyn Rows;

    /// This node, as the writer of an entry that follows the last checkpoint.
    fn writer(&self) -> &Writer;

    /// The indexes of the checkpoints that were applied with the present rules version.
    fn checkpoint_indexes(&self) -> Range<u64>;

    /// The entries of the checkpoint with `index`, and their writers.
    fn read_checkpoint(&self, index: u64) -> Result<Vec<(PublicKey, Slice)>, ViewError>;

    /// The outcome of each entry of `slice`, which is from [`read_checkpoint`](Self::read_checkpoint).
    fn read_outcomes(&self, slice: &Slice) -> Result<Vec<Outcome>, ViewError>;
}
