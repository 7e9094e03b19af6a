//! The candidate's side of pre-vote, elect, validate and adopt.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{Ballot, ChainState};
use kumo_log::Hash;

use crate::{
    Adoption, Body, BodyStatus, Confirmer, DiskState, HashedCheckpoint, Host, Position,
    acceptor::retain_extension,
    confirmer::{BodyFetch, Role, Sender},
    quorum::QuorumRule,
};

/// The reply timeouts that a candidate allows for one phase, or for one step of fetching.
const PHASE_TIMEOUT_COUNT: u32 = 2;

/// Finds out whether an election can succeed, without disturbing a working leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PreVote {
    started_at: Duration,
    send_at: Duration,
    /// When each confirmer's grant arrived, and the state of its disk.
    grants: BTreeMap<u8, (Duration, DiskState)>,
    highest_round: u64,
}

/// A candidacy for one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Election {
    pub(crate) ballot: Ballot,
    /// Fixed from the moment when validation begins.
    promises: BTreeMap<u8, Promise>,
    /// The accepted chain and disk state in each promise, including late and dropped ones. Affects liveness only.
    reported_chains: BTreeMap<u8, (Position, DiskState)>,
    /// The chain that the previous ballot could not fetch. Promises at or above it are dropped.
    unavailable_chain: Option<Position>,
    phase: Phase,
    started_at: Duration,
    progressed_at: Duration,
    send_at: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Promise {
    nonce: u64,
    disk_state: DiskState,
    accepted: Position,
    checkpoint_count: u64,
    checkpoints: Vec<HashedCheckpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Elect,
    Validate {
        validated: BTreeSet<u8>,
    },
    /// Fetches the highest accepted chain from the confirmers in `sources`, which all have it.
    Adopt {
        sources: Vec<u8>,
        fetch: Option<BodyFetch>,
    },
}

impl Election {
    pub(crate) fn uses_body(&self, hash: &Hash) -> bool {
        let mut checkpoints = self
            .promises
            .values()
            .flat_map(|promise| &promise.checkpoints);
        checkpoints.any(|checkpoint| checkpoint.hash() == *hash)
    }

    /// The chain that is being fetched, if an election quorum has reported lower ones.
    fn find_skippable_chain(&self, rule: QuorumRule) -> Option<Position> {
        let Phase::Adopt { sources, .. } = &self.phase else {
            return None;
        };
        let adopted = self.promises[sources.first()?].accepted;
        let lower_states = (self.reported_chains.values())
            .filter(|(accepted, _)| *accepted < adopted)
            .map(|(_, disk_state)| *disk_state);
        rule.check_quorum(lower_states).is_ok().then_some(adopted)
    }
}

impl Confirmer {
    /// Stands for election at once, without a pre-vote. This displaces a working leader.
    pub fn start_election(&mut self, now: Duration) {
        self.now = now;
        self.start_ballot(0);
    }

    fn start_ballot(&mut self, highest_round: u64) {
        let Some(confirmer) = self.own_index else {
            return;
        };
        let round = highest_round
            .max(self.acceptor.promise().round)
            .saturating_add(1);
        let ballot = Ballot {
            round,
            confirmer,
            nonce: self.nonce,
        };
        self.acceptor.raise_promise(ballot);
        self.role = Role::Electing(Election {
            ballot,
            promises: BTreeMap::new(),
            reported_chains: BTreeMap::new(),
            unavailable_chain: None,
            phase: Phase::Elect,
            started_at: self.now,
            progressed_at: self.now,
            send_at: self.now,
        });
    }

    /// The stagger of this node's candidacy when the confirmer at `first_index` goes first.
    pub(crate) fn get_candidacy_delay(&self, first_index: usize) -> Duration {
        let config = &self.timing.config;
        config.candidacy_stagger * self.get_candidacy_rank(first_index)
            + config.min_election_timeout * u32::from(self.stands_last)
    }

    /// The number of confirmers that stand before this node when the one at `first_index` goes first.
    pub(crate) fn get_candidacy_rank(&self, first_index: usize) -> u32 {
        let count = self.confirmers.keys.len();
        ((usize::from(self.own_index.unwrap_or(0)) + count - first_index % count) % count) as u32
    }

    /// Ends any candidacy or leadership, and waits one election timeout. The owner of the promised
    /// ballot stands last.
    pub(crate) fn defer_candidacy(&mut self) {
        let ballot = self.acceptor.promise();
        if self.role.get_ballot() == Some(ballot) {
            self.send_to(self.get_other_indexes(), Body::Resign { ballot });
        }
        let delay = self.get_candidacy_delay(usize::from(self.acceptor.promise().confirmer) + 1);
        let is_own_ballot = Some(self.acceptor.promise().confirmer) == self.own_index;
        let timeout = self.timing.get_election_timeout() * if is_own_ballot { 2 } else { 1 };
        let candidacy_at = self.now + timeout + delay;
        self.role = Role::Waiting { candidacy_at };
        self.wake_at(candidacy_at);
    }

    /// Stands after `min_delay`, instead of a timeout: the last leader has given up, and may be unable to return.
    pub(crate) fn shorten_election_timeout(&mut self, min_delay: Duration) {
        self.follower.contact_at = None;
        let delay = self.get_candidacy_delay(usize::from(self.acceptor.promise().confirmer) + 1);
        if let Role::Waiting { candidacy_at } = &mut self.role {
            *candidacy_at = (self.now + min_delay + delay).min(*candidacy_at);
        }
    }

    pub(crate) fn handle_resign(&mut self, ballot: Ballot) {
        if ballot == self.acceptor.promise() {
            self.shorten_election_timeout(Duration::ZERO);
        }
    }

    pub(crate) fn advance_waiting(&mut self, candidacy_at: Duration) {
        if self.has_timed_out(candidacy_at) {
            self.start_pre_vote();
        }
    }

    pub(crate) fn start_pre_vote(&mut self) {
        self.role = Role::PreVoting(PreVote {
            started_at: self.now,
            send_at: self.now,
            grants: BTreeMap::new(),
            highest_round: 0,
        });
        self.wake_at(self.now);
    }

    pub(crate) fn handle_pre_vote_reply(
        &mut self,
        sender: Sender,
        echo: Duration,
        is_granted: bool,
        round: u64,
    ) {
        let majority = self.confirmers.majority();
        self.timing
            .record_round_trip(sender.index, self.now.saturating_sub(echo), majority);
        if let Some(comparison) = &mut self.follower.link_comparison
            && sender.disk_state == DiskState::Current
            && Some(sender.index) != self.own_index
        {
            comparison.reply_ages.record_echo(sender.index, echo);
        }
        if let Role::PreVoting(pre_vote) = &mut self.role
            && echo >= pre_vote.started_at
        {
            pre_vote.highest_round = pre_vote.highest_round.max(round);
            if is_granted {
                pre_vote
                    .grants
                    .insert(sender.index, (self.now, sender.disk_state));
            } else {
                pre_vote.grants.remove(&sender.index);
            }
        }
    }

    pub(crate) fn advance_pre_vote(&mut self, chain: &ChainState) {
        let rule = self.get_quorum_rule();
        let Role::PreVoting(pre_vote) = &mut self.role else {
            return;
        };
        let timeout = self.timing.get_election_timeout();
        pre_vote
            .grants
            .retain(|_, (granted_at, _)| self.now < *granted_at + timeout);
        let states = pre_vote.grants.values().map(|(_, state)| *state);
        // A node whose disk does not complete writes would start elections that it cannot finish.
        if rule.check_quorum(states).is_ok() && self.acceptor.is_idle() {
            let highest_round = pre_vote.highest_round;
            return self.start_ballot(highest_round);
        }
        let is_send_due = self.now >= pre_vote.send_at;
        if is_send_due {
            // A confirmer with a longer chain refuses, so its reply only shows that it is reachable.
            let peers = self.peers.values();
            let ahead_count = peers
                .filter(|peer| peer.checkpoint_count > self.checkpoint_count)
                .count();
            pre_vote.send_at = self.now
                + match ahead_count >= self.confirmers.majority() {
                    true => self.timing.config.min_election_timeout / 2,
                    false => self.timing.config.heartbeat_interval,
                };
        }
        let send_at = pre_vote.send_at;
        self.wake_at(send_at);
        if is_send_due {
            let accepted_size = self.acceptor.get_accepted_size(chain);
            self.send_to(self.get_all_indexes(), Body::PreVote { accepted_size });
        }
    }

    pub(crate) fn handle_promise(
        &mut self,
        sender: Sender,
        ballot: Ballot,
        accepted: Position,
        checkpoints: Vec<HashedCheckpoint>,
    ) {
        if let Role::Electing(election) = &mut self.role
            && election.ballot == ballot
        {
            let Sender {
                nonce,
                disk_state,
                checkpoint_count,
                ..
            } = sender;
            let promise = Promise {
                nonce,
                disk_state,
                accepted,
                checkpoint_count,
                checkpoints,
            };
            (election.reported_chains).insert(sender.index, (accepted, disk_state));
            if election.phase == Phase::Elect
                && (election.unavailable_chain).is_none_or(|unavailable| accepted < unavailable)
            {
                election.promises.insert(sender.index, promise);
            }
        }
    }

    /// Once a quorum has promised, only the candidate's own promise can be missing, and another may have a faster disk.
    pub(crate) fn handle_pending_promise(&mut self, sender: Sender, ballot: Ballot) {
        let rule = self.get_quorum_rule();
        if let Role::Electing(election) = &mut self.role
            && election.ballot == ballot
            && election.phase == Phase::Elect
            && !election.reported_chains.contains_key(&sender.index)
            && (rule.check_quorum(election.promises.values().map(|promise| promise.disk_state)))
                .is_err()
        {
            election.progressed_at = self.now;
        }
    }

    /// Only the promises from before validation count. If one of their senders has become unreachable, a
    /// later promise can replace it only in a new ballot, which need not wait for the phase to time out.
    pub(crate) fn handle_validated(&mut self, sender: Sender, ballot: Ballot) {
        if let Role::Electing(election) = &mut self.role
            && election.ballot == ballot
            && let Phase::Validate { validated } = &mut election.phase
        {
            let promise = election.promises.get(&sender.index);
            if promise.is_some_and(|promise| promise.nonce == sender.nonce) {
                validated.insert(sender.index);
            } else if sender.disk_state == DiskState::Current
                && self.now >= election.progressed_at + self.timing.get_min_reply_timeout()
            {
                self.start_ballot(ballot.round);
            }
        }
    }

    /// A promise to a ballot that its owner abandoned keeps a confirmer from voting, so a candidate or
    /// leader moves above it. A live higher ballot displaces this one by itself.
    pub(crate) fn handle_reject(&mut self, promise: Ballot, is_abandoned: bool) {
        if is_abandoned
            && self
                .role
                .get_ballot()
                .is_some_and(|ballot| ballot < promise)
        {
            self.start_ballot(promise.round);
        }
    }

    pub(crate) fn advance_election(&mut self, host: &mut impl Host) {
        let Role::Electing(election) = &self.role else {
            return;
        };
        let mut election = election.clone();
        self.advance_phase(&mut election);
        if let Some(checkpoints) = self.fetch_adopted_chain(&mut election, host) {
            let promises = election.promises.iter();
            let adoption = Adoption {
                length: self.checkpoint_count + checkpoints.len() as u64,
                named_processes: promises
                    .map(|(index, promise)| (*index, promise.nonce))
                    .collect(),
            };
            return self.start_leading(election.ballot, adoption, checkpoints, host.chain());
        }
        // With equal disks, the candidate's promise can take twice as long as the others': it may wait for a running sync.
        let pending_duration = match election.phase {
            Phase::Elect => election.progressed_at - election.started_at,
            _ => Duration::ZERO,
        };
        let timeout = self.timing.get_reply_timeout() * PHASE_TIMEOUT_COUNT + pending_duration;
        if self.has_timed_out(election.progressed_at + timeout) {
            return self.handle_phase_timeout(&election);
        }
        if self.is_due(election.send_at) {
            election.send_at = self.now + self.timing.config.heartbeat_interval;
            self.wake_at(election.send_at);
            let ballot = election.ballot;
            let body = match election.phase {
                Phase::Elect => Body::Elect { ballot },
                _ => Body::Validate { ballot },
            };
            self.send_to(self.get_all_indexes(), body);
        }
        self.role = Role::Electing(election);
    }

    /// Retries without a chain that could not be fetched, or else ends the candidacy. Otherwise, if the chain's
    /// holder answers first, only that holder can win. Dropping its promise is as safe as losing the message.
    /// The retry needs a new ballot, because the other promises may have arrived after validation began.
    fn handle_phase_timeout(&mut self, election: &Election) {
        let Some(chain) = election.find_skippable_chain(self.get_quorum_rule()) else {
            return self.defer_candidacy();
        };
        self.start_ballot(election.ballot.round);
        if let Role::Electing(retry) = &mut self.role {
            retry.unavailable_chain = Some(chain);
        }
        self.wake_at(self.now);
    }

    fn advance_phase(&self, election: &mut Election) {
        let promises = &election.promises;
        let is_quorum = |indexes: &mut dyn Iterator<Item = &u8>| {
            let states = indexes.map(|index| promises[index].disk_state);
            self.get_quorum_rule().check_quorum(states).is_ok()
        };
        let has_own_promise = self
            .own_index
            .is_some_and(|index| promises.contains_key(&index));
        election.phase = match &election.phase {
            Phase::Elect if has_own_promise && is_quorum(&mut promises.keys()) => {
                election.send_at = self.now;
                Phase::Validate {
                    validated: BTreeSet::new(),
                }
            }
            Phase::Validate { validated } if is_quorum(&mut validated.iter()) => {
                let highest = validated.iter().map(|index| promises[index].accepted).max();
                let sources = validated.iter().copied();
                let sources = sources.filter(|index| Some(promises[index].accepted) == highest);
                Phase::Adopt {
                    sources: sources.collect(),
                    fetch: None,
                }
            }
            _ => return,
        };
        election.progressed_at = self.now;
    }

    /// Returns the uncertified part of the chain to adopt, once this node has all of that chain.
    fn fetch_adopted_chain(
        &mut self,
        election: &mut Election,
        host: &mut impl Host,
    ) -> Option<Vec<HashedCheckpoint>> {
        let Phase::Adopt { sources, fetch } = &mut election.phase else {
            return None;
        };
        let promises = sources.iter().map(|index| &election.promises[index]);
        let promise = promises.min_by_key(|promise| promise.checkpoint_count)?;
        if promise.checkpoint_count > self.checkpoint_count {
            return None;
        }
        let mut checkpoints = promise.checkpoints.clone();
        retain_extension(&mut checkpoints, host.chain());
        for index in 0..checkpoints.len() {
            if self.acceptor.has_body(&checkpoints[index]) {
                continue;
            }
            if self.acceptor.check_body(&checkpoints, index, host) != BodyStatus::Ready {
                *fetch = Some(self.fetch_body(*fetch, &checkpoints[index], sources));
                return None;
            }
            election.progressed_at = self.now;
        }
        Some(checkpoints)
    }
}
