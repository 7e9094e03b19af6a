//! Replaces a leader whose links are much slower or lossier than those of a follower.
//!
//! A node's **reply age** is the time since it sent the newest message that a majority has answered. It is
//! sampled once per heartbeat, so it shows delay, loss and queueing alike. A leader with a high reply age reports
//! that. Its followers then measure their own, and one that is much faster over the same period starts an
//! ordinary election. See `journal/replication/slow-leader.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_chain::{Ballot, ChainState};

use crate::{
    Body, Confirmer,
    confirmer::{Role, Sender},
};

/// A leader reports a mean reply age from this value on.
const MIN_SLOW_REPLY_AGE: Duration = Duration::from_millis(350);
/// A follower takes over if the leader's mean reply age is this many times its own greatest one.
const MIN_TAKEOVER_RATIO: u32 = 2;
const LEADER_SAMPLE_COUNT: usize = 8;
/// More than the leader's, so that a follower has measured any stall of the whole network that a report includes.
const FOLLOWER_SAMPLE_COUNT: usize = 12;
/// A follower discards its measurement after this long without a report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The most reports per [`REPORT_PERIOD`]. It bounds the followers' traffic where every link is slow.
const MAX_REPORT_COUNT: u32 = 48;
const REPORT_PERIOD: Duration = Duration::from_secs(60);
/// The least time between two leader transfers to one process.
const TRANSFER_COOLDOWN: Duration = Duration::from_secs(60);

/// The latest samples of a node's reply age.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReplyAges {
    started_at: Duration,
    /// When the newest message that each other voter has answered was sent, by confirmer index.
    echoes: BTreeMap<u8, Duration>,
    samples: VecDeque<Duration>,
}

impl ReplyAges {
    fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            echoes: BTreeMap::new(),
            samples: VecDeque::new(),
        }
    }

    /// Records that the voter at `index`, which is not this node, has answered a message sent at `echo`.
    pub(crate) fn record_echo(&mut self, index: u8, echo: Duration) {
        let newest = self.echoes.entry(index).or_insert(self.started_at);
        *newest = echo.max(*newest);
    }

    /// Adds the sample for `now`. Returns the last `sample_count` samples, if there are as many.
    fn record_sample(
        &mut self,
        now: Duration,
        majority: usize,
        sample_count: usize,
    ) -> Option<&VecDeque<Duration>> {
        let mut echoes: Vec<_> = self.echoes.values().copied().chain([now]).collect();
        echoes.sort_unstable_by(|a, b| b.cmp(a));
        let echo = echoes.get(majority - 1).unwrap_or(&self.started_at);
        if self.samples.len() == sample_count {
            self.samples.pop_front();
        }
        self.samples.push_back(now.saturating_sub(*echo));
        (self.samples.len() == sample_count).then_some(&self.samples)
    }
}

/// A leader's measurement of its links.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LinkMonitor {
    pub(crate) reply_ages: ReplyAges,
    report_count: u32,
    period_ends_at: Duration,
}

impl LinkMonitor {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            reply_ages: ReplyAges::new(now),
            report_count: 0,
            period_ends_at: now,
        }
    }

    /// Takes the sample of a heartbeat. Returns the mean reply age if it is to be reported.
    pub(crate) fn poll_report(&mut self, now: Duration, majority: usize) -> Option<Duration> {
        let samples = (self.reply_ages).record_sample(now, majority, LEADER_SAMPLE_COUNT)?;
        let reply_age = samples.iter().sum::<Duration>() / LEADER_SAMPLE_COUNT as u32;
        if reply_age < MIN_SLOW_REPLY_AGE {
            return None;
        }
        if now >= self.period_ends_at {
            (self.report_count, self.period_ends_at) = (0, now + REPORT_PERIOD);
        }
        self.report_count += 1;
        (self.report_count <= MAX_REPORT_COUNT).then_some(reply_age)
    }
}

/// A follower's measurement of its own links, while the leader of `ballot` reports slow ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LinkComparison {
    pub(crate) reply_ages: ReplyAges,
    ballot: Ballot,
    max_reply_age: Option<Duration>,
    reported_at: Duration,
    send_at: Duration,
}

impl Confirmer {
    pub(crate) fn handle_slow_links(
        &mut self,
        sender: Sender,
        ballot: Ballot,
        reply_age: Duration,
    ) {
        let cooldown_ends_at =
            (self.transfer_cooldown_ends_at).max(self.resignation_cooldown_ends_at);
        if !self.is_following(ballot) || !self.acceptor.is_current() || self.now < cooldown_ends_at
        {
            return;
        }
        // Followers start a heartbeat apart, so that one report does not make all of them candidates.
        let rank = self.get_candidacy_rank(usize::from(ballot.confirmer) + 1);
        let send_at = self.now + self.timing.config.heartbeat_interval * rank;
        let comparison = &mut self.follower.link_comparison;
        comparison.take_if(|comparison| comparison.ballot != ballot);
        let comparison = comparison.get_or_insert(LinkComparison {
            reply_ages: ReplyAges::new(send_at),
            ballot,
            max_reply_age: None,
            reported_at: self.now,
            send_at,
        });
        comparison.reported_at = self.now;
        let is_faster = (comparison.max_reply_age)
            .is_some_and(|own_age| own_age <= reply_age / MIN_TAKEOVER_RATIO);
        // A node that lacks checkpoints, or whose disk is busy, would lengthen the election.
        if is_faster && sender.checkpoint_count <= self.checkpoint_count && self.acceptor.is_idle()
        {
            self.transfer_cooldown_ends_at = self.now + TRANSFER_COOLDOWN;
            self.start_election(self.now);
        }
    }

    /// Measures with pre-votes, which change no state, and which confirmers of every version answer.
    pub(crate) fn advance_link_comparison(&mut self, chain: &ChainState) {
        let Some(mut comparison) = self.follower.link_comparison.take().filter(|comparison| {
            self.is_following(comparison.ballot)
                && self.now < comparison.reported_at + REPORT_TIMEOUT
        }) else {
            return;
        };
        if self.now >= comparison.send_at {
            comparison.send_at = self.now + self.timing.config.heartbeat_interval;
            comparison.max_reply_age = (comparison.reply_ages)
                .record_sample(self.now, self.confirmers.majority(), FOLLOWER_SAMPLE_COUNT)
                .and_then(|samples| samples.iter().max().copied())
                // Until a majority has answered, a sample is only a lower bound.
                .filter(|age| *age < self.now - comparison.reply_ages.started_at);
            let accepted_size = self.acceptor.get_accepted_size(chain);
            self.send_to(self.get_other_indexes(), Body::PreVote { accepted_size });
        }
        self.wake_at(comparison.send_at);
        self.follower.link_comparison = Some(comparison);
    }

    fn is_following(&self, ballot: Ballot) -> bool {
        ballot == self.acceptor.promise()
            && matches!(self.role, Role::Waiting { .. } | Role::PreVoting(_))
    }
}
