//! The state machine's inputs and outputs, and what its roles share.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_chain::{Ballot, Certificate, ChainState, ConfirmerSet};
use kumo_log::{Hash, PublicKey};

use crate::{
    Body, Config, DiskState, HashedCheckpoint, Host, Marker, Message, Output, ProcessState,
    VoteRecord, WaitReason,
    acceptor::Acceptor,
    election::{Election, PreVote},
    follower::Follower,
    leader::Leader,
    probe::Probes,
    quorum::QuorumRule,
    timing::Timing,
};

/// Bodies and certified checkpoints usually arrive by replication. They are requested after this delay.
const FETCH_DELAY: Duration = Duration::from_millis(200);
const FETCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a process starts from. Everything that was read from disk must have been synced.
#[derive(Clone, Debug, Default)]
pub struct Startup {
    /// The node's key.
    pub key: PublicKey,
    /// Random, and different for every process.
    pub nonce: u64,
    /// The last record of [`Output::Persist`] on disk, if any.
    pub record: Option<VoteRecord>,
    /// The checkpoints whose bodies the host has stored and not released.
    pub stored_bodies: Vec<HashedCheckpoint>,
    /// The confirmation values in the boot marker, if it has them.
    pub marker: Option<Marker>,
    /// Whether the disk is empty or damaged, or an earlier process was [`DiskState::Lost`] and did not
    /// recover. The driver records that state durably before it first calls [`Confirmer::advance`].
    pub has_lost_data: bool,
    /// The number of confirmers that the deployment plans to have.
    pub planned_confirmer_count: u8,
}

/// One node's part in confirmation. See the crate's documentation for how to drive it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Confirmer {
    key: PublicKey,
    pub(crate) nonce: u64,
    pub(crate) confirmers: ConfirmerSet,
    /// This node's index in `confirmers`, unless it is no confirmer or has halted.
    pub(crate) own_index: Option<u8>,
    pub(crate) checkpoint_count: u64,
    pub(crate) acceptor: Acceptor,
    pub(crate) role: Role,
    pub(crate) follower: Follower,
    pub(crate) probes: Probes,
    pub(crate) timing: Timing,
    pub(crate) peers: BTreeMap<u8, Peer>,
    pub(crate) now: Duration,
    /// When this node was last part of a working majority.
    pub(crate) quorum_seen_at: Option<Duration>,
    /// Whether the host may hold entries that no checkpoint of this leader has.
    pub(crate) has_new_entries: bool,
    /// Until when this node does not resign again because of a slow disk.
    pub(crate) resignation_cooldown_ends_at: Duration,
    /// Until when this node does not displace another leader because of slow links.
    pub(crate) transfer_cooldown_ends_at: Duration,
    planned_confirmer_count: u8,
    /// Why this process has stopped voting, if it has.
    pub(crate) halt_reason: Option<WaitReason>,
    /// Whether the last pre-vote was refused by [`Host::covers_known_checkpoints`].
    pub(crate) is_catching_up: bool,
    pub(crate) stands_last: bool,
    pub(crate) outputs: VecDeque<Output>,
    /// Messages to this node itself, which it handles like those of any confirmer.
    loopback: VecDeque<Message>,
    longer_chain: Option<LongerChain>,
    is_recovery_requested: bool,
    /// See [`Self::set_history_stored`].
    is_history_stored: bool,
    has_fresh_entry: bool,
    deadline: Option<Duration>,
}

/// What a node does besides following.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    /// Starts a pre-vote at `candidacy_at`, unless a leader or candidate is heard.
    Waiting {
        candidacy_at: Duration,
    },
    PreVoting(PreVote),
    Electing(Election),
    Leading(Box<Leader>),
}

/// The last message from a confirmer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Peer {
    pub(crate) heard_at: Duration,
    pub(crate) process: ProcessState,
    pub(crate) checkpoint_count: u64,
    /// When this process was last sent the newest certificate, since it has had `checkpoint_count`.
    pub(crate) certificate_sent_at: Option<Duration>,
}

/// The header of a received message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    pub(crate) index: u8,
    pub(crate) checkpoint_count: u64,
    pub(crate) nonce: u64,
    pub(crate) disk_state: DiskState,
    pub(crate) sent_at: Duration,
}

/// A confirmer's certified chain that is longer than this node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LongerChain {
    source: PublicKey,
    checkpoint_count: u64,
    fetch_at: Duration,
}

/// Schedules the requests for one missing body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BodyFetch {
    hash: Hash,
    fetch_at: Duration,
    attempt_count: usize,
}

impl Confirmer {
    /// Starts a process on the certified `chain`. Call [`Confirmer::advance`] next.
    pub fn new(now: Duration, config: Config, startup: Startup, chain: &ChainState) -> Self {
        let mut confirmer = Self {
            key: startup.key,
            nonce: startup.nonce,
            confirmers: chain.confirmers().clone(),
            own_index: chain.confirmers().find_index(&startup.key),
            checkpoint_count: chain.checkpoint_count(),
            planned_confirmer_count: startup.planned_confirmer_count,
            acceptor: Acceptor::restore(startup, chain),
            role: Role::Waiting { candidacy_at: now },
            follower: Follower::default(),
            probes: Probes::default(),
            timing: Timing::new(config),
            peers: BTreeMap::new(),
            now,
            quorum_seen_at: None,
            has_new_entries: true,
            resignation_cooldown_ends_at: Duration::ZERO,
            transfer_cooldown_ends_at: Duration::ZERO,
            halt_reason: None,
            is_catching_up: false,
            stands_last: false,
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            longer_chain: None,
            is_recovery_requested: false,
            is_history_stored: true,
            has_fresh_entry: false,
            deadline: Some(now),
        };
        confirmer.schedule_first_candidacy();
        confirmer
    }

    /// Handles a message that `sender` signed.
    pub fn handle_message(
        &mut self,
        now: Duration,
        sender: &PublicKey,
        message: Message,
        host: &mut impl Host,
    ) {
        self.now = now;
        self.follow_chain(host);
        if self.halt_reason.is_some() {
            return;
        }
        self.note_longer_chain(sender, message.checkpoint_count);
        let (Some(index), Some(_)) = (self.confirmers.find_index(sender), self.own_index) else {
            return;
        };
        if message.epoch == self.confirmers.epoch {
            self.dispatch_message(index, message, host);
        } else if message.epoch < self.confirmers.epoch
            && matches!(message.body, Body::PreVote { .. })
        {
            self.send_to([index], Body::NewerEpoch);
        }
    }

    /// Reports that the node holds more entries: work for a leader, or part of a missing body.
    pub fn on_entries_held(&mut self) {
        self.has_new_entries = true;
        self.follower.retry_body_check();
    }

    /// Reports that the outstanding [`Output::Persist`] is durable.
    pub fn on_persisted(&mut self) {
        self.acceptor.on_persisted();
    }

    /// Reports that storage refused the outstanding [`Output::Persist`]. A candidate or leader resigns.
    pub fn on_persist_failed(&mut self) {
        if self.role.get_ballot().is_some() {
            self.defer_candidacy();
        }
    }

    /// Makes a `recovering` node `current` on the operator's word that its disk lost nothing.
    pub fn trust_disk(&mut self) {
        if self.halt_reason.is_none() {
            self.acceptor.recover();
        }
    }

    /// Has a `recovering` node that is no confirmer append a fresh entry, so that it becomes `current`
    /// and can be added. A confirmer does that unasked.
    pub fn request_recovery(&mut self) {
        self.is_recovery_requested = true;
    }

    /// Reports whether the node stores the confirmed history that it must keep. A `recovering` node
    /// becomes `current` only then. Call it before each [`Confirmer::advance`].
    pub fn set_history_stored(&mut self, is_stored: bool) {
        self.is_history_stored = is_stored;
    }

    /// Reports whether the node is unable to do a leader's other work. It then stands for election after all others.
    pub fn set_stands_last(&mut self, stands_last: bool) {
        self.stands_last = stands_last;
    }

    /// Makes the node `current`, unless it lacks history. A restored image looks like a reboot, so both wait.
    pub(crate) fn finish_recovery(&mut self) {
        if self.is_history_stored {
            self.acceptor.recover();
        }
    }

    /// Stops all voting, because two certificates conflict.
    pub fn halt(&mut self) {
        self.stop_voting(self.halt_reason.unwrap_or(WaitReason::Halted));
    }

    /// Ends [`Self::halt`], after an operator has chosen this chain. The node's votes are unchanged.
    pub fn resume(&mut self) {
        if self.halt_reason == Some(WaitReason::Halted) {
            self.halt_reason = None;
            self.own_index = self.confirmers.find_index(&self.key);
        }
    }

    /// Stops voting if `certificate` has a signature of this `current` node that it does not remember.
    /// Its memory then went back in time with its disk, so only a new process can recover.
    pub(crate) fn detect_revert(&mut self, certificate: &Certificate, host: &impl Host) {
        let vote = certificate.vote;
        let accepted = self.acceptor.accepted();
        let mut signers = certificate.signatures.iter().map(|(signer, _)| *signer);
        if self.acceptor.is_current()
            && vote.epoch == self.confirmers.epoch
            && (vote.ballot, vote.index) >= (accepted.ballot, accepted.length)
            && signers.any(|signer| Some(signer) == self.own_index)
            && host.verify_certificate(certificate)
        {
            self.acceptor.record_loss();
            self.stop_voting(WaitReason::Reverted);
        }
    }

    pub(crate) fn get_quorum_rule(&self) -> QuorumRule {
        QuorumRule {
            confirmer_count: self.confirmers.keys.len(),
            planned_count: self.planned_confirmer_count,
        }
    }

    fn stop_voting(&mut self, reason: WaitReason) {
        self.halt_reason = Some(reason);
        self.own_index = None;
        self.quorum_seen_at = None;
        self.role = Role::Waiting {
            candidacy_at: self.now,
        };
        self.follower = Follower::default();
        self.loopback.clear();
    }

    /// Does the work that inputs, commits and time have made due. It proposes or checks about one
    /// checkpoint per call, and sets [`Confirmer::next_deadline`] to `now` if more are due.
    pub fn advance(&mut self, now: Duration, host: &mut impl Host) {
        self.now = now;
        self.timing.observe_clock(now, self.deadline.take());
        self.follow_chain(host);
        self.acceptor.finish_write(host);
        while self.own_index.is_some() {
            self.advance_follower(host);
            self.advance_role(host);
            self.advance_probes();
            if self.loopback.is_empty() {
                break;
            }
            while let (Some(index), Some(message)) = (self.own_index, self.loopback.pop_front()) {
                self.dispatch_message(index, message, host);
            }
        }
        self.recover_by_certificate(host);
        self.request_fresh_entry();
        self.fetch_longer_chain();
        let (follower, role) = (&self.follower, &self.role);
        self.acceptor.release_bodies(
            |hash| follower.uses_body(hash) || role.uses_body(hash),
            host,
        );
        self.outputs
            .extend(self.acceptor.begin_write().map(Output::Persist));
        if self.acceptor.is_marker_pending() {
            self.wake_at(now + self.timing.config.heartbeat_interval);
        }
    }

    /// The next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Confirmer::advance`] is due without further input.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    fn dispatch_message(&mut self, index: u8, message: Message, host: &mut impl Host) {
        let Message {
            checkpoint_count,
            nonce,
            disk_state,
            sent_at,
            body,
            ..
        } = message;
        let sender = Sender {
            index,
            checkpoint_count,
            nonce,
            disk_state,
            sent_at,
        };
        let certificate_sent_at = (self.peers.get(&index))
            .filter(|peer| (peer.process.nonce, peer.checkpoint_count) == (nonce, checkpoint_count))
            .and_then(|peer| peer.certificate_sent_at);
        self.peers.insert(
            index,
            Peer {
                heard_at: self.now,
                process: ProcessState { nonce, disk_state },
                checkpoint_count,
                certificate_sent_at,
            },
        );
        match body {
            Body::PreVote { accepted_size } => self.handle_pre_vote(sender, accepted_size, host),
            Body::PreVoteReply {
                candidate_nonce,
                echo,
                is_granted,
                round,
            } => {
                if candidate_nonce == self.nonce {
                    self.handle_pre_vote_reply(sender, echo, is_granted, round);
                }
            }
            Body::Elect { ballot } => self.handle_elect(sender, ballot),
            Body::Promise {
                ballot,
                accepted,
                checkpoints,
            } => {
                self.handle_promise(sender, ballot, accepted, checkpoints);
            }
            Body::Validate { ballot } => self.handle_validate(sender, ballot),
            Body::Validated { ballot } => self.handle_validated(sender, ballot),
            body @ Body::Propose { .. } => self.handle_propose(sender, body),
            body @ Body::Acknowledge { .. } => self.handle_acknowledge(sender, body, host),
            Body::Reject {
                promise,
                is_abandoned,
            } => self.handle_reject(promise, is_abandoned),
            Body::Certified(certificate) => self.handle_certificate(certificate, host),
            Body::Probe(probe) => self.send_to([index], Body::ProbeReply(probe)),
            Body::ProbeReply(probe) => self.handle_probe_reply(sender, probe),
            Body::PromisePending { ballot } => self.handle_pending_promise(sender, ballot),
            Body::NewerEpoch => {}
            Body::Resign { ballot } => self.handle_resign(ballot),
            Body::SlowLinks { ballot, reply_age } => {
                self.handle_slow_links(sender, ballot, reply_age)
            }
        }
    }

    fn advance_role(&mut self, host: &mut impl Host) {
        if self
            .role
            .get_ballot()
            .is_some_and(|ballot| ballot < self.acceptor.promise())
        {
            self.defer_candidacy();
        }
        if let Role::Waiting { candidacy_at } = self.role {
            self.advance_waiting(candidacy_at);
        }
        self.advance_link_comparison(host.chain());
        self.advance_pre_vote(host.chain());
        self.advance_election(host);
        self.advance_leader(host);
    }

    /// Commits `checkpoints`, and returns whether that succeeded.
    pub(crate) fn commit(
        &mut self,
        checkpoints: &[HashedCheckpoint],
        certificate: &Certificate,
        host: &mut impl Host,
    ) -> bool {
        let is_committed = host.commit(checkpoints, certificate);
        self.follow_chain(host);
        let delay = if is_committed {
            Duration::ZERO
        } else {
            self.timing.config.heartbeat_interval
        };
        self.wake_at(self.now + delay);
        is_committed
    }

    /// Updates every part of the state after the certified chain has grown.
    pub(crate) fn follow_chain(&mut self, host: &impl Host) {
        let chain = host.chain();
        if chain.checkpoint_count() == self.checkpoint_count {
            return;
        }
        assert!(
            chain.checkpoint_count() > self.checkpoint_count,
            "the certified chain shrank below {} checkpoints",
            self.checkpoint_count
        );
        self.checkpoint_count = chain.checkpoint_count();
        self.timing.record_progress();
        if chain.confirmers().epoch != self.confirmers.epoch {
            self.start_epoch(chain);
        }
        self.acceptor.follow_chain(chain);
        self.follower.follow_chain(chain);
        self.update_leader_chain(chain);
        if self.own_index.is_some() {
            self.accept_last_certificate(host);
        }
    }

    /// Returns false if the last checkpoint has no certificate here, as after a fast-forward.
    fn accept_last_certificate(&mut self, host: &impl Host) -> bool {
        let certificate = host.get_last_certificate();
        let certificate = certificate.filter(|last| last.vote.hash == host.chain().last_hash());
        certificate
            .inspect(|last| self.detect_revert(last, host))
            .map(|last| self.acceptor.accept_certified(&last))
            .is_some()
    }

    /// Ends recovery once a certificate covers this process's fresh entry.
    fn recover_by_certificate(&mut self, host: &impl Host) {
        if self.acceptor.needs_recovery()
            && self.halt_reason != Some(WaitReason::Reverted)
            && host.is_fresh_entry_confirmed()
            && self.accept_last_certificate(host)
        {
            self.finish_recovery();
        }
    }

    fn start_epoch(&mut self, chain: &ChainState) {
        let was_leader = matches!(self.role, Role::Leading(_));
        self.confirmers = chain.confirmers().clone();
        self.own_index = self
            .confirmers
            .find_index(&self.key)
            .filter(|_| self.halt_reason.is_none());
        self.follower = Follower::default();
        self.peers.clear();
        self.loopback.clear();
        self.probes.start_epoch();
        self.timing.start_epoch();
        // The old leader has the new epoch first, so it stands first.
        let delay = if was_leader {
            Duration::ZERO
        } else {
            self.get_candidacy_delay(0)
        };
        let head_start = if was_leader {
            Duration::ZERO
        } else {
            self.timing.config.heartbeat_interval
        };
        self.role = Role::Waiting {
            candidacy_at: self.now + head_start + delay,
        };
    }

    fn schedule_first_candidacy(&mut self) {
        self.role = Role::Waiting {
            candidacy_at: self.now + self.get_candidacy_delay(0),
        };
    }

    fn request_fresh_entry(&mut self) {
        let is_needed = self.own_index.is_some() || self.is_recovery_requested;
        if is_needed && !self.acceptor.is_current() && !self.has_fresh_entry {
            self.has_fresh_entry = true;
            self.outputs.push_back(Output::AppendFreshEntry);
        }
    }

    fn note_longer_chain(&mut self, source: &PublicKey, checkpoint_count: u64) {
        let known = self
            .longer_chain
            .filter(|known| known.checkpoint_count > self.checkpoint_count);
        if checkpoint_count > self.checkpoint_count {
            self.longer_chain = Some(LongerChain {
                source: *source,
                checkpoint_count: known.map_or(checkpoint_count, |known| {
                    known.checkpoint_count.min(checkpoint_count)
                }),
                fetch_at: known.map_or(self.now + FETCH_DELAY, |known| known.fetch_at),
            });
        }
    }

    fn fetch_longer_chain(&mut self) {
        self.longer_chain
            .take_if(|longer| longer.checkpoint_count <= self.checkpoint_count);
        let Some(LongerChain {
            source,
            checkpoint_count,
            fetch_at,
        }) = self.longer_chain
        else {
            return;
        };
        if self.is_due(fetch_at) {
            self.outputs.push_back(Output::FetchCertified {
                source,
                checkpoint_count,
            });
            self.longer_chain = None;
        }
    }

    /// Requests the missing body of `checkpoint` when that is due, from each of `sources` in turn.
    pub(crate) fn fetch_body(
        &mut self,
        fetch: Option<BodyFetch>,
        checkpoint: &HashedCheckpoint,
        sources: &[u8],
    ) -> BodyFetch {
        let hash = checkpoint.hash();
        let first = BodyFetch {
            hash,
            fetch_at: self.now + FETCH_DELAY,
            attempt_count: 0,
        };
        let mut fetch = fetch.filter(|fetch| fetch.hash == hash).unwrap_or(first);
        if self.is_due(fetch.fetch_at) {
            let source = sources[fetch.attempt_count % sources.len()];
            if Some(source) != self.own_index {
                let source = self.confirmers.keys[usize::from(source)];
                self.outputs.push_back(Output::FetchBody {
                    source,
                    checkpoint: checkpoint.clone(),
                });
            }
            fetch.attempt_count += 1;
            fetch.fetch_at = self.now + FETCH_RETRY_INTERVAL;
            self.wake_at(fetch.fetch_at);
        }
        fetch
    }

    /// Whether `deadline` has passed. If not, the driver is asked to return by then.
    pub(crate) fn is_due(&mut self, deadline: Duration) -> bool {
        if self.now < deadline {
            self.wake_at(deadline);
        }
        self.now >= deadline
    }

    /// As `is_due`, for the deadline of a message from a peer.
    pub(crate) fn has_timed_out(&mut self, deadline: Duration) -> bool {
        self.is_due(self.timing.extend_deadline(deadline))
    }

    pub(crate) fn wake_at(&mut self, deadline: Duration) {
        self.deadline = Some(
            self.deadline
                .map_or(deadline, |earlier| earlier.min(deadline)),
        );
    }

    pub(crate) fn get_all_indexes(&self) -> std::ops::Range<u8> {
        0..self.confirmers.keys.len() as u8
    }

    pub(crate) fn get_other_indexes(&self) -> impl Iterator<Item = u8> + use<> {
        let own_index = self.own_index;
        self.get_all_indexes()
            .filter(move |index| Some(*index) != own_index)
    }

    pub(crate) fn send_to(&mut self, indexes: impl IntoIterator<Item = u8>, body: Body) {
        let message = Message {
            epoch: self.confirmers.epoch,
            checkpoint_count: self.checkpoint_count,
            nonce: self.nonce,
            disk_state: self.acceptor.disk_state(),
            sent_at: self.now,
            body,
        };
        let mut recipients = Vec::new();
        for index in indexes {
            if Some(index) == self.own_index {
                self.loopback.push_back(message.clone());
            } else {
                recipients.extend(self.confirmers.keys.get(usize::from(index)));
            }
        }
        if !recipients.is_empty() {
            self.outputs.push_back(Output::Send {
                recipients,
                message,
            });
        }
    }
}

impl Role {
    /// The ballot of a candidate or leader.
    pub(crate) fn get_ballot(&self) -> Option<Ballot> {
        match self {
            Self::Waiting { .. } | Self::PreVoting(_) => None,
            Self::Electing(election) => Some(election.ballot),
            Self::Leading(leader) => Some(leader.ballot),
        }
    }

    fn uses_body(&self, hash: &Hash) -> bool {
        match self {
            Self::Waiting { .. } | Self::PreVoting(_) => false,
            Self::Electing(election) => election.uses_body(hash),
            Self::Leading(leader) => leader.uses_body(hash),
        }
    }
}
