//! What a node has shown to clients, which bounds its later reads (P2) and writes (P3).

use kumo_log::LogId;
use kumo_order::reference::Lengths;
use kumo_view::ViewReader;

use crate::Violation;
use crate::violation::ensure;

/// It survives restarts and power losses. Only the loss of durable data resets it.
#[derive(Debug, Default)]
pub(crate) struct ShownState {
    /// The greatest confirmed length that reads have reported.
    pub confirmed_length: u64,
    /// The length of each log that the node's next write must follow.
    pub lengths: Lengths,
    /// The checkpoint count of the last view that applied the node's revocation.
    pub revoked_view_count: Option<u64>,
    /// The lots whose holds its confirmed view or its bulletins have had.
    pub recalled_lots: std::collections::BTreeSet<String>,
    /// Whether the disk was wiped, restored or damaged since a process last became readable.
    pub may_be_lost: bool,
    /// Whether the boot marker was cleared or replaced since then.
    pub is_marker_lost: bool,
}

impl ShownState {
    pub fn extend_lengths(&mut self, lengths: impl IntoIterator<Item = (LogId, u64)>) {
        for (log, length) in lengths {
            let shown_length = self.lengths.entry(log).or_default();
            *shown_length = length.max(*shown_length);
        }
    }

    pub fn check_confirmed_length(&mut self, length: u64) -> Result<(), Violation> {
        let previous = std::mem::replace(&mut self.confirmed_length, length);
        ensure!(
            length >= previous,
            StablePrefix,
            "the confirmed length fell from {previous} to {length}"
        );
        Ok(())
    }

    /// Only a further checkpoint may end a revocation that a view has shown. The node stores `stored_count` checkpoints.
    pub fn check_revocation(
        &mut self,
        view: &ViewReader,
        stored_count: Option<u64>,
    ) -> Result<(), Violation> {
        let count = view.revocation().map(|_| view.chain().checkpoint_count());
        let previous = std::mem::replace(&mut self.revoked_view_count, count);
        ensure!(
            count.is_some() || previous.is_none() || stored_count > previous,
            IdenticalViews,
            "the view dropped its revocation at checkpoint count {previous:?}"
        );
        Ok(())
    }

    /// A process became readable. After losing data, a device may serve an old view, since it must
    /// work offline. A confirmer may do so only if it lost its boot marker too.
    pub fn begin_reads(&mut self, is_confirmer: bool) {
        let is_marker_lost = std::mem::take(&mut self.is_marker_lost);
        if std::mem::take(&mut self.may_be_lost) && (is_marker_lost || !is_confirmer) {
            self.confirmed_length = 0;
        }
    }
}
