//! Decides whether the view omits other nodes' backlogs. See `journal/merge/hidden-backlogs.md`.

use std::time::Duration;

use kumo_view::BacklogFilter;

use crate::context::environment::Environment;

/// For how long a node without a quorum may keep hiding a backlog. A change of relay or a short gap ends earlier.
const OUTAGE_DELAY: Duration = Duration::from_secs(30);
/// An entry that arrives within this time is a neighbor's present work, and no returning backlog. So is one that was written this
/// long before a device detected the loss of its quorum.
const RECENT_ENTRY_AGE: Duration = Duration::from_secs(15);
/// Timestamps have whole seconds.
const TIMESTAMP_STEP_MS: i64 = 1000;

/// What a node knows about its quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum QuorumState {
    /// A confirmer has it.
    Present,
    /// A device has a route to it. Its newest link opened at this time, so a returning device wrote its backlog before that.
    Routed { newest_link_at: Duration },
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
        let has_quorum = matches!(state, QuorumState::Present | QuorumState::Routed { .. });
        let now_ms = env.time().apply_hub_correction().compute_timestamp_ms();
        let compute_past_ms = |age: Duration| {
            let time_ms = now_ms.saturating_sub(age.min(RECENT_ENTRY_AGE).as_millis() as i64);
            time_ms.saturating_sub(time_ms.rem_euclid(TIMESTAMP_STEP_MS))
        };
        if std::mem::replace(&mut self.had_quorum, has_quorum) && !has_quorum {
            self.gap_start_ms = compute_past_ms(RECENT_ENTRY_AGE);
            self.gap_end = env.now() + OUTAGE_DELAY;
        }
        let max_timestamp_ms = match state {
            QuorumState::Routed { newest_link_at } => {
                Some(compute_past_ms(env.now().saturating_sub(newest_link_at)))
            }
            QuorumState::NoRoute => Some(self.gap_start_ms),
            _ => None,
        };
        let is_outage = !has_quorum && (state == QuorumState::Outage || env.is_due(self.gap_end));
        (!is_outage).then(|| BacklogFilter {
            own_key: env.key(),
            max_timestamp_ms,
        })
    }
}
