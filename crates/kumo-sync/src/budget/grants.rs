//! A hub's side of a budget: how much of its chain a site gets for its balance.

use std::time::Duration;

use super::{Allowance, Grant, compute_saving_time};

/// The certificate, the packet headers and the messages of this module, for one grant.
const GRANT_OVERHEAD_BYTES: u64 = 1_500;
/// The least that a merged message takes per entry.
const CODED_ENTRY_BYTES: u64 = 8;
/// What history stores for a checkpoint of a few entries, and a merged message omits.
const CHECKPOINT_OVERHEAD_BYTES: u64 = 1_500;
/// The resolution of [`ChainTimes`], and the number of its samples from which the older half is thinned.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 4096;

/// The bytes on an uplink of `checkpoint_count` checkpoints with `entry_count` entries, which take `history_bytes`.
pub fn estimate_entry_bytes(checkpoint_count: u64, entry_count: u64, history_bytes: u64) -> u64 {
    let pack_bytes = history_bytes.saturating_sub(checkpoint_count * CHECKPOINT_OVERHEAD_BYTES);
    (entry_count * CODED_ENTRY_BYTES)
        .min(history_bytes)
        .max(pack_bytes)
}

/// When this process has reached each checkpoint count.
#[derive(Debug, Default)]
pub struct ChainTimes {
    /// The greatest count of each period, and the period's start.
    samples: Vec<(u64, Duration)>,
}

impl ChainTimes {
    /// Records that the chain has `checkpoint_count` checkpoints.
    pub fn record_count(&mut self, now: Duration, checkpoint_count: u64) {
        match self.samples.last_mut() {
            Some((count, _)) if *count >= checkpoint_count => {}
            Some((count, time)) if now < *time + SAMPLE_INTERVAL => *count = checkpoint_count,
            _ => self.samples.push((checkpoint_count, now)),
        }
        if self.samples.len() >= MAX_SAMPLE_COUNT {
            let newer = self.samples.split_off(MAX_SAMPLE_COUNT / 2);
            let older = (self.samples.chunks_exact(2)).map(|pair| (pair[1].0, pair[0].1));
            self.samples = older.chain(newer).collect();
        }
    }

    /// For how long the chain has had more than `checkpoint_count` checkpoints.
    pub fn get_age_ms(&self, now: Duration, checkpoint_count: u64) -> Option<u64> {
        let index = (self.samples).partition_point(|(count, _)| *count <= checkpoint_count);
        Some((now - self.samples.get(index)?.1).as_millis() as u64)
    }
}

/// The ways in which a site's view can advance.
#[derive(Clone, Copy, Debug)]
pub struct ViewCosts {
    /// The checkpoint count that the site reaches with what it has been sent.
    pub site_count: u64,
    /// Greater than `site_count` if the site needs the checkpoints up to this count to get a certificate for the sent ones.
    pub certified_count: u64,
    /// The hub's checkpoint count.
    pub hub_count: u64,
    /// The bytes of the entries between the two.
    pub entry_bytes: u64,
    /// The checkpoint count and the bytes of the newest step past `site_count`.
    pub step: Option<(u64, u64)>,
}

/// The grants of one link.
#[derive(Debug, Default)]
pub struct Grantor {
    /// The last allowance, until a grant has used it.
    allowance: Option<Allowance>,
    granted_count: u64,
    granted_at: Option<Duration>,
    /// Since the site was told what it lacks, the bytes of the step that this named, or 0 if it only has to wait.
    quoted_step: Option<Option<u64>>,
    /// The last message's [`Grant::granted_age_ms`].
    told_age_ms: Option<Option<u64>>,
    was_demanded: bool,
    /// Whether the last grant was a step. A full balance is then what its estimate had too much.
    was_step: bool,
}

impl Grantor {
    /// Records `allowance`, unless it has crossed a grant.
    pub fn handle_allowance(&mut self, allowance: Allowance) {
        if allowance.granted_count.max(allowance.expired_count) >= self.granted_count {
            (self.allowance, self.granted_count) = (Some(allowance), allowance.granted_count);
            self.quoted_step = None;
        }
    }

    /// The checkpoint count up to which the site gets checkpoints and steps.
    pub fn get_limit(&self) -> u64 {
        match self.was_demanded {
            true => u64::MAX,
            false => self.granted_count,
        }
    }

    /// Returns the next message for the site, and when to call again. While `is_demanded`, a client waits for the view.
    pub fn advance(
        &mut self,
        now: Duration,
        costs: ViewCosts,
        times: &ChainTimes,
        is_demanded: bool,
    ) -> (Option<Grant>, Duration) {
        let (previous_count, mut required_bytes) = (self.granted_count, None);
        let mut deadline = Duration::MAX;
        let is_idle = self.granted_count <= costs.site_count && costs.site_count < costs.hub_count;
        if std::mem::replace(&mut self.was_demanded, is_demanded) != is_demanded {
            // A download that a client has waited for is completed, so that its next attempt succeeds.
            self.granted_count = costs.hub_count.max(previous_count);
        } else if !is_demanded
            && (previous_count..costs.certified_count).contains(&costs.site_count)
        {
            // The site commits no checkpoint without a certificate, and each hub stores different ones.
            self.granted_count = costs.certified_count;
        } else if let Some(allowance) = self.allowance.filter(|_| is_idle && !is_demanded)
            && let Some(balance) = allowance.balance_bytes
        {
            let entry_bytes = costs.entry_bytes + GRANT_OVERHEAD_BYTES;
            // Entries that arrive faster than the budget would use up the balance that the next step needs.
            let is_surplus = allowance.is_full && !self.was_step;
            let entry_time = (self.granted_at.filter(|_| !is_surplus)).map_or(now, |time| {
                time + compute_saving_time(allowance.bytes_per_day, entry_bytes)
            });
            let step = costs.step.filter(|(_, bytes)| *bytes < entry_bytes);
            if let Some((count, _)) = step.filter(|(_, bytes)| *bytes <= balance) {
                (self.granted_count, self.was_step) = (count, true);
            } else if entry_bytes <= balance && now >= entry_time {
                (self.granted_count, self.was_step) = (costs.hub_count, false);
            } else {
                deadline = if entry_bytes <= balance {
                    entry_time
                } else {
                    deadline
                };
                let step_bytes = step.map(|(_, bytes)| bytes);
                // The entries grow while the site saves up for them.
                let bytes = step.map_or(entry_bytes + entry_bytes / 4, |(_, bytes)| bytes);
                let is_covered = entry_bytes <= balance;
                let quote = Some(step_bytes.or(is_covered.then_some(0)));
                if std::mem::replace(&mut self.quoted_step, quote) != quote {
                    required_bytes = Some(bytes);
                }
            }
        }
        if self.granted_count != previous_count {
            (self.allowance, self.granted_at) = (None, Some(now));
        }
        let grant = Grant {
            checkpoint_count: self.granted_count,
            present_age_ms: times.get_age_ms(now, costs.site_count),
            granted_age_ms: times.get_age_ms(now, self.granted_count.max(costs.site_count)),
            required_bytes,
        };
        // A site can also catch up from a bundle, or from a truck.
        let is_due = (self.told_age_ms)
            .is_none_or(|told| told.is_some() && grant.granted_age_ms.is_none())
            || self.granted_count != previous_count
            || required_bytes.is_some();
        if is_due {
            self.told_age_ms = Some(grant.granted_age_ms);
        }
        (is_due.then_some(grant), deadline)
    }
}
