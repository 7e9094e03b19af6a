//! A relay's side of a budget: when it tells its hub the balance, and what it concludes from the grants.

use std::time::Duration;

use super::{Allowance, Grant, PastTime, SiteAccount};

/// What one relay has asked for, and has been granted.
#[derive(Debug, Default)]
pub struct AllowanceSender {
    /// The greatest checkpoint count that a hub has granted.
    pub granted_count: u64,
    /// When the view last had all that its hub had, unless it has that now.
    pub outdated_since: Option<PastTime>,
    /// What replaces `outdated_since` when the chain reaches `granted_count`.
    granted_since: Option<Option<PastTime>>,
    required_bytes: Option<u64>,
    /// The last allowance, unless a grant has used it.
    allowance: Option<Allowance>,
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
        (self.allowance).take_if(|_| grant.checkpoint_count != self.granted_count);
        (self.granted_count, self.required_bytes) = (grant.checkpoint_count, grant.required_bytes);
    }

    /// Records that no hub answers, so that the view's age counts from `now` at the latest.
    pub fn record_no_hub(&mut self, now: Duration) {
        (self.outdated_since).get_or_insert(PastTime::from_age(now, 0));
        self.allowance = None;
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
