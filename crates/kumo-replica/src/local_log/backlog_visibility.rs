//! Decides whether the view omits other nodes' backlogs. See `journal/merge/hidden-backlogs.md`.

use std::time::Duration;

use kumo_view::BacklogFilter;

use crate::context::environment::Environment;

/// For how long a node without a quorum may keep hiding a backlog. A change of relay or a short gap ends earlier.
const OUTAGE_DELAY: Duration = Duration::from_secs(30);
/// How long a device may take to detect that it has lost its quorum. What was written since then is the site's work in the
/// outage, and no returning backlog.
const DETECTION_DELAY: Duration = Duration::from_secs(15);

/// What a node knows about its quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum QuorumState {
    Present,
    /// A confirmer has lost it under load, so the majority may only be busy or paused.
    Paused,
    /// A confirmer has lost it otherwise.
    Outage,
    /// A device has no route to it, and cannot know for how long.
    NoRoute,
}

#[derive(Debug, Default)]
pub(crate) struct BacklogVisibility {
    had_quorum: bool,
    /// Until when backlogs may stay hidden without a quorum.
    gap_end: Duration,
    /// The timestamp from which entries count as written since the quorum was lost.
    gap_start_ms: i64,
}

impl BacklogVisibility {
    /// Returns the view's filter, or `None` in an outage.
    pub fn update_filter(
        &mut self,
        state: QuorumState,
        env: &mut Environment,
    ) -> Option<BacklogFilter> {
        let has_quorum = state == QuorumState::Present;
        if std::mem::replace(&mut self.had_quorum, has_quorum) && !has_quorum {
            let now_ms = env.time().apply_hub_correction().compute_timestamp_ms();
            self.gap_start_ms = now_ms.saturating_sub(DETECTION_DELAY.as_millis() as i64);
            self.gap_end = env.now() + OUTAGE_DELAY;
        }
        let is_outage = !has_quorum && (state == QuorumState::Outage || env.is_due(self.gap_end));
        (!is_outage).then(|| BacklogFilter {
            own_key: env.key(),
            max_timestamp_ms: (state == QuorumState::NoRoute).then_some(self.gap_start_ms),
        })
    }
}
