//! A relay's side of a budget: when it tells its hub the balance, and what it concludes from the grants.

use std::time::Duration;

use super::{Allowance, Grant, PastTime, SiteAccount};

/// A grant expires if the chain does not grow for this long. Each further expiry without progress doubles that, up to
/// [`MAX_TIMEOUT_DOUBLING_COUNT`] times, so that a slow link completes a large step.
const GRANT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;

/// What one relay has asked for, and has been granted.
#[derive(Debug, Default)]
pub struct AllowanceSender {
    /// See [`Allowance::granted_count`].
    pub granted_count: u64,
    /// When the view last had all that its hub had, unless it has that now.
    pub outdated_since: Option<PastTime>,
    /// What replaces `outdated_since` when the chain reaches `granted_count`.
    granted_since: Option<Option<PastTime>>,
    required_bytes: Option<u64>,
    /// The last allowance, unless a grant has used it.
    allowance: Option<Allowance>,
    expired_count: u64,
    /// When the unfinished grant expires.
    expires_at: Option<Duration>,
    /// The checkpoint count at the last call of [`Self::expire_grant`], and the expiries since it has changed.
    checkpoint_count: u64,
    expiry_count: u32,
}

impl AllowanceSender {
    /// The balance that the next grant needs, if the hub has named it.
    pub fn required_bytes(&self) -> Option<u64> {
        self.required_bytes
    }

    /// Records the hub's `grant`.
    pub fn handle_grant(&mut self, now: Duration, grant: Grant) {
        let [present, granted] = [grant.present_age_ms, grant.granted_age_ms]
            .map(|age_ms| age_ms.map(|age_ms| PastTime::from_age(now, age_ms)));
        // A hub that has restarted knows only a lower bound.
        self.outdated_since = present.map(|time| time.min(self.outdated_since.unwrap_or(time)));
        self.granted_since = (granted != present).then_some(granted);
        self.required_bytes = grant.required_bytes;
        // A hub ignores allowances below its own grant, so another hub's older grant must not lower the count.
        if grant.checkpoint_count > self.granted_count {
            (self.granted_count, self.allowance) = (grant.checkpoint_count, None);
        }
    }

    /// Abandons a grant towards which a chain of `checkpoint_count` checkpoints makes no progress, for example because
    /// the hub has deleted the granted step. The next allowance then has a balance. Returns when to call again.
    pub fn expire_grant(&mut self, now: Duration, checkpoint_count: u64) -> Duration {
        if std::mem::replace(&mut self.checkpoint_count, checkpoint_count) != checkpoint_count {
            (self.expires_at, self.expiry_count) = (None, 0);
        }
        if checkpoint_count >= self.granted_count {
            return Duration::MAX;
        }
        let timeout = GRANT_TIMEOUT * (1 << self.expiry_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        let expires_at = *self.expires_at.get_or_insert(now + timeout);
        if now < expires_at {
            return expires_at;
        }
        self.expired_count = self.expired_count.max(self.granted_count);
        self.granted_count = checkpoint_count;
        self.expiry_count += 1;
        (self.expires_at, self.granted_since, self.allowance) = (None, None, None);
        Duration::MAX
    }

    /// Records that no hub answers, so that the view's age counts from `now` at the latest.
    pub fn record_no_hub(&mut self, now: Duration) {
        (self.outdated_since).get_or_insert(PastTime::from_age(now, 0));
        (self.allowance, self.expires_at) = (None, None);
    }

    /// The allowance for a chain of `checkpoint_count` checkpoints. It changes only when that can change the hub's
    /// decision, since each message costs the budget of several seconds.
    pub fn update_allowance(
        &mut self,
        account: &SiteAccount,
        checkpoint_count: u64,
    ) -> Option<Allowance> {
        let is_finished = checkpoint_count >= self.granted_count;
        if let Some(since) = self.granted_since.take_if(|_| is_finished) {
            self.outdated_since = since;
        }
        let (balance, full_balance) = (
            account.get_balance().max(0) as u64,
            account.get_full_balance(),
        );
        // The next heartbeat takes a little from a full balance.
        let was_full = self.allowance.is_some_and(|last| last.is_full);
        let next = Allowance {
            bytes_per_day: account.find_budget()?.0,
            granted_count: self.granted_count,
            expired_count: self.expired_count,
            balance_bytes: is_finished.then_some(balance),
            is_full: is_finished
                && balance >= full_balance - u64::from(was_full) * full_balance / 4,
        };
        let is_current = |last: &Allowance| {
            let last_balance = last.balance_bytes.unwrap_or(0);
            let covers_grant = (self.required_bytes)
                .is_some_and(|bytes| last_balance < bytes && bytes <= balance && is_finished);
            (last.bytes_per_day, last.is_full) == (next.bytes_per_day, next.is_full)
                && last.balance_bytes.is_some() == is_finished
                && last_balance <= balance + full_balance / 4
                && !covers_grant
        };
        self.allowance = self.allowance.filter(is_current).or(Some(next));
        self.allowance
    }
}
