//! Detects that checkpoints are confirming a large number of held entries quickly.
//!
//! A hub holds each entry of a bulk merge for seconds, and every checkpoint displaces those that it does not confirm.
//! Executing them meanwhile would multiply the work of an overloaded hub.

use std::{ops::Range, time::Duration};

use kumo_chain::ChainState;
use kumo_log::LogId;
use kumo_order::TailSnapshot;

/// Progress is the confirmation of the held entries divided by this.
const PROGRESS_DIVISOR: u64 = 8;
/// New entries wait for this long after the last progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);

/// The progress of confirmation since the view last had every held entry.
#[derive(Default)]
pub(super) struct BulkProgress {
    /// The unconfirmed entries at the start or at the last progress, if there were many.
    held_ranges: Vec<(LogId, Range<u64>)>,
    deadline: Duration,
}

impl BulkProgress {
    /// Records `target`, and returns until when its new entries wait. A tail of fewer than `min_entry_count` entries
    /// extends no wait.
    pub fn record_target(
        &mut self,
        now: Duration,
        target: &TailSnapshot,
        min_entry_count: u64,
    ) -> Duration {
        let chain = target.chain();
        if self.has_progress(chain) {
            self.deadline = now + PROGRESS_TIMEOUT;
            self.held_ranges.clear();
        }
        if self.held_ranges.is_empty()
            && target.count_entries() >= chain.confirmed_length() + min_entry_count
        {
            self.held_ranges.extend(target.iter_held_ranges());
        }
        self.deadline
    }

    fn has_progress(&self, chain: &ChainState) -> bool {
        let (mut held_count, mut confirmed_count) = (0, 0);
        for (log, Range { start, end }) in &self.held_ranges {
            held_count += end - start;
            confirmed_count += chain.get_log_length(log).clamp(*start, *end) - start;
        }
        confirmed_count > 0 && confirmed_count * PROGRESS_DIVISOR >= held_count
    }
}
