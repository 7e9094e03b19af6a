//! Tells each confirmer which others can vote, which camps lag, and when the last backup was made.
//!
//! Only operators read this. No protocol decision depends on it.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kumo_log::{PublicKey, codec};
use kumo_store::StoreError;
use kumo_sync::{
    fleet::hub_report::{HubReport, MAX_LAG_COUNT, MemberLag},
    replication::{Access, Peer, Peers, Subscriptions, TopicMessage},
    topology::{LinkId, LinkKind},
};

use crate::{
    bulletins::recipients::compute_key_prefix,
    context::{environment::Environment, records::RecordKind, storage::ChainStorage},
    replication::lag::get_known_checkpoint_count,
};

/// The time between two measurements. A changed state is reported at the next one.
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);
/// The time after which an unchanged state is reported again.
const REPORT_INTERVAL: Duration = Duration::from_secs(15);
/// A linked confirmer that has reported, and then does not for this long, is stuck.
const REPORT_TIMEOUT: Duration = Duration::from_secs(60);
/// An uplink gathers steady writes for up to 10 s, which is no lag.
const MIN_LAG: Duration = Duration::from_secs(15);
const MAX_SAMPLE_COUNT: usize = 1024;
/// A backup with a later time comes from a wrong clock.
const MAX_CLOCK_ERROR_MS: i64 = 3_600_000;

/// Whether a confirmer counts towards the majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HubCondition {
    /// It does.
    Voting,
    /// It is linked, but is recovering, cannot store checkpoints, has another chain, or is stuck.
    NotVoting,
    /// It has no working link to this confirmer.
    Unreachable,
}

/// One confirmer, as this one sees it.
#[derive(Clone, Debug)]
pub struct HubStatus {
    /// Its key.
    pub key: PublicKey,
    /// Its member name.
    pub name: String,
    /// Whether it votes.
    pub condition: HubCondition,
    /// For how long this process has seen it not voting.
    pub fault_duration: Duration,
    /// The problems in its status. Release 0.4.0 does not report them.
    pub problem_count: Option<u32>,
}

/// What a confirmer knows about all confirmers.
#[derive(Clone, Debug, Default)]
pub struct HubHealth {
    /// Every confirmer, by name.
    pub hubs: Vec<HubStatus>,
    /// The number that a checkpoint needs.
    pub majority: usize,
    /// The confirmers that lag, and the lagging devices that are linked to any of them.
    pub lags: Vec<MemberLag>,
    /// The wall-clock time of the newest backup of any of them.
    pub backup_time_ms: Option<i64>,
}

/// The state of this confirmer that its report contains.
#[derive(Clone, Copy)]
pub(crate) struct OwnHealth {
    pub can_vote: bool,
    pub problem_count: usize,
}

#[derive(Default)]
pub(crate) struct HubHealthMonitor {
    updated_at: Option<Duration>,
    own_report: HubReport,
    /// By link, when it last got `own_report`.
    sent_times: BTreeMap<LinkId, Duration>,
    /// By link, the last report and its arrival.
    reports: BTreeMap<LinkId, (HubReport, Duration)>,
    /// By other confirmer, when it was last seen voting, or else first seen as a confirmer.
    voting_times: BTreeMap<PublicKey, Duration>,
    checkpoint_times: CheckpointTimes,
}

impl HubHealthMonitor {
    /// Whether this node is a confirmer whose next [`Self::update_report`] is due.
    pub fn is_update_due(
        &self,
        storage: &ChainStorage,
        peers: &Peers,
        env: &mut Environment,
    ) -> bool {
        storage.is_confirmer(&env.key())
            && (storage.chain().confirmers().keys.len() > 1 || peers.iter().next().is_some())
            && (self.updated_at).is_none_or(|time| env.is_due(time + UPDATE_INTERVAL))
    }

    pub fn update_report(
        &mut self,
        own_health: OwnHealth,
        (storage, peers, env): (&ChainStorage, &mut Peers, &mut Environment),
        subscriptions: &Subscriptions,
    ) {
        let (now, confirmers) = (env.now(), &storage.chain().confirmers().keys);
        self.updated_at = Some(now);
        env.wake_at(now + UPDATE_INTERVAL);
        self.reports.retain(|link, _| peers.get(*link).is_some());
        self.voting_times.retain(|key, _| confirmers.contains(key));
        for key in confirmers {
            if self.inspect_hub(key, peers, now).0 == HubCondition::Voting {
                self.voting_times.remove(key);
            }
            self.voting_times.entry(*key).or_insert(now);
        }
        (self.checkpoint_times).record_count(get_known_checkpoint_count(storage, peers), now);

        let report = HubReport {
            can_vote: own_health.can_vote,
            problem_count: own_health.problem_count as u32,
            backup_time_ms: read_backup_time(storage, env),
            lags: self.measure_lags((storage, peers, env), subscriptions),
        };
        let summarize =
            |x: &HubReport| (x.can_vote, x.problem_count, x.backup_time_ms, x.lags.len());
        let is_unchanged = summarize(&report) == summarize(&self.own_report);
        self.sent_times.retain(|link, time| {
            is_unchanged && now < *time + REPORT_INTERVAL && peers.get(*link).is_some()
        });
        let recipients = peers.iter().filter(|(link, peer)| {
            is_live(peer) && confirmers.contains(&peer.key) && !self.sent_times.contains_key(link)
        });
        for link in Vec::from_iter(recipients.map(|(link, _)| link)) {
            peers.send(link, &report.to_message());
            self.sent_times.insert(link, now);
        }
        self.own_report = report;
    }

    /// A subscriber does not acknowledge checkpoints, so one that is queued for it counts as delivered.
    fn measure_lags(
        &self,
        (storage, peers, env): (&ChainStorage, &Peers, &Environment),
        subscriptions: &Subscriptions,
    ) -> Vec<MemberLag> {
        let devices = (peers.iter()).filter(|(_, peer)| {
            is_live(peer) && peer.kind == LinkKind::Downstream && peer.status.is_some()
        });
        let counts = devices.map(|(link, peer)| {
            let count = peer
                .checkpoint_count()
                .max(subscriptions.get_next_index(link));
            (peer.key, count, peer.view_limit.is_some())
        });
        let counts = counts.chain([(env.key(), storage.checkpoint_count(), false)]);
        let mut lags = Vec::from_iter(counts.filter_map(|(key, count, has_budget)| {
            let lag = env.now() - self.checkpoint_times.find_first_time_above(count)?;
            (lag >= MIN_LAG).then(|| MemberLag {
                key_prefix: compute_key_prefix(&key),
                seconds: lag.as_secs() as u32,
                has_budget,
            })
        }));
        lags.sort_by_key(|lag| (lag.has_budget, Reverse(lag.seconds)));
        lags.truncate(MAX_LAG_COUNT);
        lags
    }

    /// The sender on `link` must be a confirmer.
    pub fn handle_report(
        &mut self,
        (storage, env): (&mut ChainStorage, &Environment),
        link: LinkId,
        mut report: HubReport,
    ) {
        if !storage.is_confirmer(&env.key()) {
            return;
        }
        if let Some(time_ms) = report.backup_time_ms.filter(|&ms| is_plausible(ms, env))
            && Some(time_ms) > read_backup_time(storage, env)
            && let Err(error) = store_backup_time(storage, time_ms)
        {
            tracing::debug!("cannot store the time of another hub's backup: {error}");
        }
        report.lags.truncate(MAX_LAG_COUNT);
        report.lags.shrink_to_fit();
        self.reports.insert(link, (report, env.now()));
    }

    /// Returns the condition and the last report of the other confirmer `key`.
    fn inspect_hub(
        &self,
        key: &PublicKey,
        peers: &Peers,
        now: Duration,
    ) -> (HubCondition, Option<&HubReport>) {
        let Some((link, peer)) = (peers.iter()).find(|(_, peer)| peer.key == *key && is_live(peer))
        else {
            return (HubCondition::Unreachable, None);
        };
        let report = self.reports.get(&link);
        let can_vote = !peer.is_diverged()
            && peer.status.is_some_and(|status| !status.is_catching_up)
            && report.is_none_or(|(report, time)| report.can_vote && now < *time + REPORT_TIMEOUT);
        let condition = if can_vote {
            HubCondition::Voting
        } else {
            HubCondition::NotVoting
        };
        (condition, report.map(|(report, _)| report))
    }

    pub fn build_health(
        &self,
        own_health: OwnHealth,
        (storage, peers, env): (&ChainStorage, &Peers, &Environment),
    ) -> HubHealth {
        let confirmers = storage.chain().confirmers();
        let mut health = HubHealth {
            hubs: Vec::new(),
            majority: confirmers.majority(),
            // An only confirmer without links makes no update.
            lags: Vec::from_iter(
                peers
                    .iter()
                    .take(1)
                    .flat_map(|_| self.own_report.lags.clone()),
            ),
            backup_time_ms: read_backup_time(storage, env),
        };
        for &key in &confirmers.keys {
            let (condition, problem_count) = if key != env.key() {
                let (condition, report) = self.inspect_hub(&key, peers, env.now());
                (health.lags).extend(report.iter().flat_map(|report| &report.lags));
                (condition, report.map(|report| report.problem_count))
            } else if own_health.can_vote {
                (HubCondition::Voting, Some(own_health.problem_count as u32))
            } else {
                (
                    HubCondition::NotVoting,
                    Some(own_health.problem_count as u32),
                )
            };
            let voting_time = self.voting_times.get(&key).copied();
            health.hubs.push(HubStatus {
                key,
                name: storage.find_name(&key).unwrap_or_else(|| key.to_string()),
                condition,
                fault_duration: match (condition, voting_time) {
                    (HubCondition::Voting, _) | (_, None) => Duration::ZERO,
                    (_, Some(time)) => env.now() - time,
                },
                problem_count,
            });
        }
        health
            .hubs
            .sort_by(|first, second| first.name.cmp(&second.name));
        health
    }
}

fn is_live(peer: &Peer) -> bool {
    peer.access == Access::Member && !peer.is_silent
}

fn is_plausible(backup_time_ms: i64, env: &Environment) -> bool {
    backup_time_ms <= env.time().wall_clock_ms.saturating_add(MAX_CLOCK_ERROR_MS)
}

fn read_backup_time(storage: &ChainStorage, env: &Environment) -> Option<i64> {
    (RecordKind::LastBackup.read(storage, &[])).filter(|&time_ms| is_plausible(time_ms, env))
}

pub(crate) fn store_backup_time(
    storage: &mut ChainStorage,
    time_ms: i64,
) -> Result<(), StoreError> {
    let key = RecordKind::LastBackup.build_key(&[]);
    storage.put_record(&key, codec::encode(&time_ms))
}

/// Ascending checkpoint counts, each with a time at which it had been reached. Older ones are sparser.
#[derive(Default)]
struct CheckpointTimes(Vec<(u64, Duration)>);

impl CheckpointTimes {
    fn record_count(&mut self, count: u64, now: Duration) {
        // A peer may have reported too many, and a recovery can shorten the chain.
        let is_reached = |(sampled_count, _): &(u64, _)| *sampled_count <= count;
        self.0.truncate(self.0.partition_point(is_reached));
        if self.0.last().is_none_or(|(last, _)| *last < count) {
            self.0.push((count, now));
        }
        if self.0.len() > MAX_SAMPLE_COUNT {
            // Removes the sample whose neighbors are closest, relative to their age.
            let rank_sample = |&index: &usize| {
                let (previous, next) = (self.0[index - 1].1, self.0[index + 1].1);
                ((next - previous).as_millis() << 20) / ((now - next).as_millis() + 1)
            };
            let index = (1..self.0.len() - 1).min_by_key(rank_sample);
            self.0.remove(index.unwrap_or(0));
        }
    }

    /// Returns a time at which there were more than `count` checkpoints.
    fn find_first_time_above(&self, count: u64) -> Option<Duration> {
        let index = (self.0).partition_point(|(sampled_count, _)| *sampled_count <= count);
        Some(self.0.get(index)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounded_samples_give_each_lag_of_a_day_within_3_percent() {
        let (mut times, last_count) = (CheckpointTimes::default(), 17_280);
        for count in 1..=last_count {
            times.record_count(count.into(), UPDATE_INTERVAL * count);
        }
        assert_eq!(times.0.len(), MAX_SAMPLE_COUNT);
        for count in 0..last_count {
            let expected = UPDATE_INTERVAL * (last_count - count - 1);
            let actual =
                UPDATE_INTERVAL * last_count - times.find_first_time_above(count.into()).unwrap();
            assert!(
                actual <= expected && actual >= expected * 97 / 100,
                "{count}: {actual:?}"
            );
        }
        assert_eq!(times.find_first_time_above(last_count.into()), None);
        times.record_count(7, UPDATE_INTERVAL * last_count);
        assert_eq!(times.find_first_time_above(7), None);
    }
}
