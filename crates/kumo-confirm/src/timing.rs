//! Timeouts that adapt to the network's round-trip time and to failed leaderships.

use std::{collections::BTreeMap, time::Duration};

/// The reply timeout is at least this many round trips to a majority.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 3;
/// The most doublings of the election timeout.
const MAX_BACKOFF_LEVEL: u32 = 5;
/// The most doublings that remain after a checkpoint is certified. It bounds the next failover.
const MAX_BACKOFF_LEVEL_AFTER_PROGRESS: u32 = 3;
/// A round that lasts fewer timeouts than this doubles the timeout. This many more halve it again.
const STABLE_TIMEOUT_COUNT: u32 = 6;
const MAX_TIMEOUT: Duration = Duration::from_secs(30);

/// Timing parameters. They affect liveness only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// The period of heartbeats and retransmissions.
    pub heartbeat_interval: Duration,
    /// The least silence of a leader after which an election starts.
    pub min_election_timeout: Duration,
    /// The delay between the candidacies of successive confirmers.
    pub candidacy_stagger: Duration,
    /// The least time between two checkpoints that are not full.
    pub min_proposal_interval: Duration,
    /// Raises that time for each member, because every member verifies and stores every checkpoint.
    pub proposal_interval_per_member: Duration,
    /// The limit of that time.
    pub max_proposal_interval: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(150),
            min_election_timeout: Duration::from_millis(750),
            candidacy_stagger: Duration::from_millis(40),
            min_proposal_interval: Duration::from_millis(2),
            proposal_interval_per_member: Duration::from_micros(150),
            max_proposal_interval: Duration::from_millis(200),
        }
    }
}

/// The measurements behind the election timeout.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Timing {
    pub(crate) config: Config,
    /// The latest round-trip time to each confirmer, by its index.
    round_trips: BTreeMap<u8, Duration>,
    majority_round_trip: Duration,
    backoff_level: u32,
    backoff_changed_at: Duration,
    /// The highest round seen, and when it was first seen.
    round: Option<(u64, Duration)>,
    grace_ends_at: Option<Duration>,
}

impl Timing {
    pub(crate) fn new(config: Config) -> Self {
        Self {
            config,
            round_trips: BTreeMap::new(),
            majority_round_trip: Duration::ZERO,
            backoff_level: 0,
            backoff_changed_at: Duration::ZERO,
            round: None,
            grace_ends_at: None,
        }
    }

    /// How long a leader or candidate may be silent. Both send periodically, whatever the round trip.
    pub(crate) fn get_election_timeout(&self) -> Duration {
        (self.config.min_election_timeout * (1 << self.backoff_level)).min(MAX_TIMEOUT)
    }

    /// How long a leader or candidate waits for the replies of a majority.
    pub(crate) fn get_reply_timeout(&self) -> Duration {
        self.get_election_timeout()
            .max(self.get_min_reply_timeout())
    }

    /// The reply timeout without the backoff of failed leaderships.
    pub(crate) fn get_min_reply_timeout(&self) -> Duration {
        let round_trips = self
            .majority_round_trip
            .saturating_mul(ROUND_TRIPS_PER_TIMEOUT);
        round_trips
            .max(self.config.min_election_timeout)
            .min(MAX_TIMEOUT)
    }

    /// The time between checkpoints that are not full. It spreads the pipeline over a round trip.
    pub(crate) fn get_proposal_interval(&self, member_count: u32) -> Duration {
        let config = &self.config;
        let interval = config
            .proposal_interval_per_member
            .saturating_mul(member_count);
        let interval = interval.max(self.majority_round_trip / 4);
        interval
            .min(config.max_proposal_interval)
            .max(config.min_proposal_interval)
    }

    /// Records a sample. Only the fastest `majority` confirmers count, so a paused one has no effect.
    pub(crate) fn record_round_trip(&mut self, confirmer: u8, sample: Duration, majority: usize) {
        self.round_trips.insert(confirmer, sample);
        let mut samples: Vec<_> = self.round_trips.values().copied().collect();
        samples.sort_unstable();
        if let Some(sample) = samples.get(majority - 1) {
            self.majority_round_trip = *sample;
        }
    }

    /// Doubles the timeout if `round` replaces one that began recently.
    pub(crate) fn record_round(&mut self, round: u64, now: Duration) {
        match self.round {
            Some((known_round, _)) if round <= known_round => return,
            Some((_, began_at)) if now < began_at + self.get_stable_duration() => {
                self.backoff_level = MAX_BACKOFF_LEVEL.min(self.backoff_level + 1);
            }
            _ => {}
        }
        self.round = Some((round, now));
        self.backoff_changed_at = now;
    }

    /// Reduces a long timeout, because the certified chain has grown.
    pub(crate) fn record_progress(&mut self) {
        self.backoff_level = self.backoff_level.min(MAX_BACKOFF_LEVEL_AFTER_PROGRESS);
    }

    /// Forgets what refers to the confirmers and rounds of an ended epoch.
    pub(crate) fn start_epoch(&mut self) {
        self.round_trips.clear();
        self.round = None;
    }

    /// Reduces the backoff after a stable period, and notices that this process was not scheduled
    /// at `expected_at`. Its peers' messages may then be waiting, so timeouts are suspended briefly.
    pub(crate) fn observe_clock(&mut self, now: Duration, expected_at: Option<Duration>) {
        if self.backoff_level > 0 && now >= self.backoff_changed_at + self.get_stable_duration() {
            self.backoff_level -= 1;
            self.backoff_changed_at = now;
        }
        let heartbeat_interval = self.config.heartbeat_interval;
        let is_late = expected_at.is_some_and(|expected_at| now > expected_at + heartbeat_interval);
        let timeout = self.get_election_timeout();
        if is_late
            && self
                .grace_ends_at
                .is_none_or(|ended_at| now > ended_at + timeout)
        {
            self.grace_ends_at = Some(now + 2 * heartbeat_interval);
        }
    }

    /// Postpones `deadline` to the end of a suspension of timeouts.
    pub(crate) fn extend_deadline(&self, deadline: Duration) -> Duration {
        deadline.max(self.grace_ends_at.unwrap_or_default())
    }

    fn get_stable_duration(&self) -> Duration {
        self.get_election_timeout() * STABLE_TIMEOUT_COUNT
    }
}
