//! P4: a view omits held entries only while its node has a quorum, or has just lost it.

use std::time::Duration;

use kumo_view::{Step, ViewKind};

use super::{Cluster, NodeId};
use crate::Violation;
use crate::violation::ensure;

const MAX_HIDING_WITHOUT_QUORUM: Duration = Duration::from_secs(30);

/// What a process has reported about its quorum, as of its last advance.
#[derive(Debug, Default)]
pub(crate) struct QuorumHistory {
    has_quorum: bool,
    lost_at: Option<Duration>,
    advanced_at: Duration,
}

impl QuorumHistory {
    pub fn record_advance(&mut self, now: Duration, has_quorum: bool) {
        if std::mem::replace(&mut self.has_quorum, has_quorum) && !has_quorum {
            self.lost_at = Some(now);
        }
        self.advanced_at = now;
    }

    fn is_outage(&self) -> bool {
        let is_past = |lost_at| self.advanced_at > lost_at + MAX_HIDING_WITHOUT_QUORUM;
        !self.has_quorum && self.lost_at.is_none_or(is_past)
    }
}

impl Cluster {
    /// Checks the view of `node` after a step of its worker.
    pub(super) fn check_hidden_entries(
        &mut self,
        node: NodeId,
        step: Step,
    ) -> Result<(), Violation> {
        let process = self.get_process(node);
        let status = process.view.get_status();
        let is_waiting =
            status.is_reorder_deferred || status.is_overlay_full || status.needs_snapshot;
        if step == Step::Busy
            || status.hidden_entry_count == 0
            || is_waiting
            || status.last_error.is_some()
        {
            return Ok(());
        }
        ensure!(
            !process.quorum_history.is_outage() || process.view.read(ViewKind::Latest).is_none(),
            IdenticalViews,
            "node {node} hides {} entries in an outage: {:?}",
            status.hidden_entry_count,
            process.quorum_history
        );
        self.statistics.count_event("hidden backlog");
        Ok(())
    }
}
