//! How every confirmer, the leader included, answers candidates and leaders.

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::{Ballot, Certificate, ChainState, Vote};
use kumo_log::{Hash, Signature};

use crate::{
    Body, BodyStatus, ChainSize, Confirmer, HashedCheckpoint, Host, Output,
    confirmer::{BodyFetch, Role, Sender},
    leader_transfer::LinkComparison,
};

/// The most proposed checkpoints, and the most certificates, that wait to be committed.
const MAX_BUFFERED_CHECKPOINTS: usize = 64;
/// A confirmer whose chain a certificate did not extend is probably downloading, and needs its link for that.
const CERTIFICATE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// For how long a node tells a candidate that its promise waits for the disk.
const MAX_PENDING_PROMISE_DURATION: Duration = Duration::from_secs(30);

/// The volatile state of a node's dealings with the owner of its promise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Follower {
    /// When a candidate or leader was last heard and not refused.
    pub(crate) contact_at: Option<Duration>,
    /// The ballot whose candidate is sent a promise once that is published, and when it first asked.
    unanswered_elect: Option<(Ballot, Duration)>,
    pub(crate) session: Option<Session>,
    pub(crate) link_comparison: Option<LinkComparison>,
    /// Unverified certificates of checkpoints after the certified chain, by index.
    certificates: BTreeMap<u64, Certificate>,
}

/// What one leader has proposed to this process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Session {
    pub(crate) ballot: Ballot,
    adopted_length: u64,
    /// Whether the adoption names this process.
    is_named: bool,
    leader_length: u64,
    leader_checkpoint_count: u64,
    /// The received checkpoints after the certified chain, by index.
    checkpoints: BTreeMap<u64, HashedCheckpoint>,
    signed_length: u64,
    echo: Duration,
    is_reply_due: bool,
    /// When to check again a body that was not ready.
    check_at: Option<Duration>,
    fetch: Option<BodyFetch>,
}

impl Follower {
    pub(crate) fn retry_body_check(&mut self) {
        if let Some(session) = &mut self.session {
            session.check_at = None;
        }
    }

    pub(crate) fn follow_chain(&mut self, chain: &ChainState) {
        let checkpoint_count = chain.checkpoint_count();
        self.certificates
            .retain(|index, _| *index >= checkpoint_count);
        if let Some(session) = &mut self.session {
            session
                .checkpoints
                .retain(|index, _| *index >= checkpoint_count);
            session.check_at = None;
        }
    }

    pub(crate) fn uses_body(&self, hash: &Hash) -> bool {
        let mut checkpoints = self
            .session
            .iter()
            .flat_map(|session| session.checkpoints.values());
        checkpoints.any(|checkpoint| checkpoint.hash() == *hash)
    }
}

impl Session {
    /// The received checkpoints that extend `chain` without a gap, up to the first with effects.
    fn get_extension(&self, chain: &ChainState) -> Vec<HashedCheckpoint> {
        let mut extension: Vec<HashedCheckpoint> = Vec::new();
        for checkpoint in self.checkpoints.values() {
            let last = extension.last();
            let parent = last.map_or(chain.last_hash(), HashedCheckpoint::hash);
            if checkpoint.parent != parent || last.is_some_and(|last| last.has_effects()) {
                break;
            }
            extension.push(checkpoint.clone());
        }
        extension
    }

    /// The first index that the leader could still send, and this node lacks.
    fn get_received_length(&self, checkpoint_count: u64) -> u64 {
        let mut length = checkpoint_count.max(self.leader_checkpoint_count);
        while self.checkpoints.contains_key(&length) {
            length += 1;
        }
        length
    }
}

impl Confirmer {
    pub(crate) fn handle_pre_vote(
        &mut self,
        sender: Sender,
        accepted_size: ChainSize,
        host: &impl Host,
    ) {
        let is_behind = sender.checkpoint_count < self.checkpoint_count;
        if is_behind {
            self.send_last_certificate(sender.index, host);
        }
        // A pre-vote from the owner of the promise shows that it gave its ballot up.
        let promise = self.acceptor.promise();
        let is_owner = promise.round > 0 && promise.confirmer == sender.index;
        if is_owner {
            self.shorten_election_timeout(self.timing.config.heartbeat_interval);
        }
        let is_free = self.is_promise_abandoned();
        self.is_catching_up =
            !self.acceptor.is_current() && !host.covers_known_checkpoints(accepted_size);
        let reply = Body::PreVoteReply {
            candidate_nonce: sender.nonce,
            echo: sender.sent_at,
            is_granted: is_free && !is_behind && !self.is_catching_up,
            round: promise.round,
        };
        self.send_to([sender.index], reply);
    }

    pub(crate) fn send_last_certificate(&mut self, recipient: u8, host: &impl Host) {
        if let Some(peer) = self.peers.get_mut(&recipient)
            && (peer.certificate_sent_at)
                .is_none_or(|sent_at| self.now >= sent_at + CERTIFICATE_RETRY_INTERVAL)
            && let Some(certificate) = host.get_last_certificate()
        {
            peer.certificate_sent_at = Some(self.now);
            self.send_to([recipient], Body::Certified(certificate));
        }
    }

    /// Whether the owner of the promise has been silent for most of an election timeout.
    fn is_promise_abandoned(&self) -> bool {
        if Some(self.acceptor.promise().confirmer) == self.own_index {
            return self.role.get_ballot().is_none();
        }
        let silence = self.timing.get_election_timeout() * 3 / 4;
        self.follower
            .contact_at
            .is_none_or(|heard_at| self.now >= heard_at + silence)
    }

    /// Promises `ballot` and returns true, or rejects it.
    fn admit_ballot(&mut self, sender: Sender, ballot: Ballot) -> bool {
        let promise = self.acceptor.promise();
        if ballot < promise {
            let is_abandoned = self.is_promise_abandoned();
            self.send_to(
                [sender.index],
                Body::Reject {
                    promise,
                    is_abandoned,
                },
            );
            return false;
        }
        self.acceptor.raise_promise(ballot);
        self.timing.record_round(ballot.round, self.now);
        self.follower.contact_at = Some(self.now);
        if self.role.get_ballot() != Some(ballot) {
            self.defer_candidacy();
        }
        true
    }

    pub(crate) fn handle_elect(&mut self, sender: Sender, ballot: Ballot) {
        if !self.admit_ballot(sender, ballot) {
            return;
        }
        match self.follower.unanswered_elect {
            // A new ballot would only wait for another sync.
            Some((unanswered, asked_at)) if unanswered == ballot => {
                let is_slow = self.now >= asked_at + self.timing.config.min_election_timeout / 2;
                if is_slow && self.now < asked_at + MAX_PENDING_PROMISE_DURATION {
                    self.send_to([sender.index], Body::PromisePending { ballot });
                }
            }
            _ => self.follower.unanswered_elect = Some((ballot, self.now)),
        }
    }

    pub(crate) fn handle_validate(&mut self, sender: Sender, ballot: Ballot) {
        let is_published = self
            .acceptor
            .published()
            .is_some_and(|values| values.promise == ballot);
        if self.admit_ballot(sender, ballot) && is_published {
            self.send_to([sender.index], Body::Validated { ballot });
        }
    }

    pub(crate) fn handle_propose(&mut self, sender: Sender, body: Body) {
        let Body::Propose {
            ballot,
            adoption,
            length,
            checkpoints,
            requests_signatures,
        } = body
        else {
            return;
        };
        if !self.admit_ballot(sender, ballot) {
            return;
        }
        if !matches!(self.role, Role::Leading(_)) {
            self.quorum_seen_at = Some(self.now);
        }
        self.follower
            .session
            .take_if(|session| session.ballot != ballot);
        let session = self.follower.session.get_or_insert_with(|| {
            let is_resumed = self.acceptor.accepted().ballot == ballot;
            let accepted = self.acceptor.uncertified().iter().filter(|_| is_resumed);
            let is_own_process =
                |(index, nonce): &(u8, u64)| Some(*index) == self.own_index && *nonce == self.nonce;
            Session {
                ballot,
                adopted_length: adoption.length,
                is_named: adoption.named_processes.iter().any(is_own_process),
                leader_length: 0,
                leader_checkpoint_count: 0,
                checkpoints: accepted
                    .map(|checkpoint| (checkpoint.index, checkpoint.clone()))
                    .collect(),
                signed_length: 0,
                echo: Duration::ZERO,
                is_reply_due: true,
                check_at: None,
                fetch: None,
            }
        });
        session.echo = session.echo.max(sender.sent_at);
        session.leader_length = session.leader_length.max(length);
        session.leader_checkpoint_count =
            session.leader_checkpoint_count.max(sender.checkpoint_count);
        session.is_reply_due |= checkpoints.is_empty();
        if requests_signatures {
            session.signed_length = 0;
        }
        if !checkpoints.is_empty() {
            session.check_at = None;
        }
        let checkpoints = checkpoints
            .into_iter()
            .map(|checkpoint| (checkpoint.index, checkpoint));
        session
            .checkpoints
            .extend(checkpoints.filter(|(index, _)| *index >= self.checkpoint_count));
        while session.checkpoints.len() > MAX_BUFFERED_CHECKPOINTS {
            session.checkpoints.pop_first();
        }
    }

    pub(crate) fn handle_certificate(&mut self, certificate: Certificate, host: &impl Host) {
        // A hub of the abandoned chain can send its certificate before the link's comparison of the chains.
        if !host.is_chain_chosen() {
            self.detect_revert(&certificate, host);
        }
        let Vote { index, hash, .. } = certificate.vote;
        if index >= self.checkpoint_count {
            let certificates = &mut self.follower.certificates;
            certificates.insert(index, certificate);
            if certificates.len() > MAX_BUFFERED_CHECKPOINTS {
                certificates.pop_first();
            }
            return;
        }
        let known_hash = match index + 1 == self.checkpoint_count {
            true => Some(host.chain().last_hash()),
            false => host.get_checkpoint_hash(index),
        };
        if known_hash.is_some_and(|known| known != hash) && host.verify_certificate(&certificate) {
            self.halt();
            self.outputs.push_back(Output::Conflict(certificate));
        }
    }

    pub(crate) fn advance_follower(&mut self, host: &mut impl Host) {
        let accepted = self.acceptor.uncertified().to_vec();
        self.commit_certified(&accepted, host);
        let promise = self.acceptor.promise();
        self.follower
            .session
            .take_if(|session| session.ballot < promise);
        self.follower
            .unanswered_elect
            .take_if(|(ballot, _)| *ballot < promise);
        if self
            .acceptor
            .published()
            .is_some_and(|values| values.promise == promise)
            && let Some((ballot, _)) = self.follower.unanswered_elect.take()
        {
            let accepted = self.acceptor.accepted();
            let checkpoints = self.acceptor.uncertified().to_vec();
            self.send_to(
                [ballot.confirmer],
                Body::Promise {
                    ballot,
                    accepted,
                    checkpoints,
                },
            );
        }
        if let Some(mut session) = self.follower.session.take() {
            let verified = self.verify_extension(&mut session, host);
            self.accept_extension(&session, &verified);
            self.acknowledge(&mut session, host);
            self.follower.session = Some(session);
            self.commit_certified(&verified, host);
        }
    }

    /// Commits the longest prefix of `verified` that a buffered certificate covers.
    fn commit_certified(&mut self, verified: &[HashedCheckpoint], host: &mut impl Host) {
        for (offset, checkpoint) in verified.iter().enumerate().rev() {
            let Some(certificate) = self.follower.certificates.get(&checkpoint.index).cloned()
            else {
                continue;
            };
            if certificate.vote.hash != checkpoint.hash() {
                continue;
            }
            if host.verify_certificate(&certificate) {
                self.commit(&verified[..=offset], &certificate, host);
                return;
            }
            self.follower.certificates.remove(&checkpoint.index);
        }
    }

    /// Checks one more body, and returns the received checkpoints whose bodies are stored.
    fn verify_extension(
        &mut self,
        session: &mut Session,
        host: &mut impl Host,
    ) -> Vec<HashedCheckpoint> {
        let mut extension = session.get_extension(host.chain());
        let find_unchecked = |confirmer: &Self| {
            extension
                .iter()
                .position(|checkpoint| !confirmer.acceptor.has_body(checkpoint))
        };
        let Some(index) = find_unchecked(self) else {
            return extension;
        };
        let is_check_due = session
            .check_at
            .is_none_or(|check_at| self.is_due(check_at));
        if is_check_due {
            host.prepare_bodies(&extension[..index], &extension[index..]);
        }
        if is_check_due && self.acceptor.check_body(&extension, index, host) == BodyStatus::Ready {
            session.check_at = None;
            let Some(next_index) = find_unchecked(self) else {
                return extension;
            };
            self.wake_at(self.now);
            extension.truncate(next_index);
            return extension;
        }
        if is_check_due {
            let check_at = self.now + self.timing.config.heartbeat_interval;
            session.check_at = Some(check_at);
            self.wake_at(check_at);
        }
        let sources = [session.ballot.confirmer];
        session.fetch = Some(self.fetch_body(session.fetch, &extension[index], &sources));
        extension.truncate(index);
        extension
    }

    fn accept_extension(&mut self, session: &Session, verified: &[HashedCheckpoint]) {
        let length = self.checkpoint_count + verified.len() as u64;
        if !(session.adopted_length..=session.leader_length).contains(&length) {
            return;
        }
        self.acceptor.accept(session.ballot, verified);
        // An earlier process of this node may have voted in the epoch that follows such a chain. The
        // process signs in this ballot all the same, or the epoch could never end.
        let may_end_epoch = verified.iter().any(|checkpoint| {
            checkpoint.index < session.adopted_length && checkpoint.has_effects()
        });
        if session.is_named && !may_end_epoch {
            self.finish_recovery();
        }
    }

    fn acknowledge(&mut self, session: &mut Session, host: &impl Host) {
        let is_voter = self.acceptor.is_current() || session.is_named;
        let signatures = if is_voter {
            self.sign_published(session, host)
        } else {
            Vec::new()
        };
        if std::mem::take(&mut session.is_reply_due) || !signatures.is_empty() {
            let reply = Body::Acknowledge {
                ballot: session.ballot,
                echo: session.echo,
                is_voter,
                received_length: session.get_received_length(self.checkpoint_count),
                signed_length: session.signed_length,
                signatures,
            };
            self.send_to([session.ballot.confirmer], reply);
        }
    }

    /// Signs each published checkpoint that the leader still needs a signature of, so that a majority
    /// agrees on an index however its members batch their writes.
    fn sign_published(&self, session: &mut Session, host: &impl Host) -> Vec<Signature> {
        let published = self.acceptor.published().map(|values| values.accepted);
        let Some(published) = published.filter(|accepted| accepted.ballot == session.ballot) else {
            return Vec::new();
        };
        assert!(
            published <= self.acceptor.accepted(),
            "{published:?} is signed, but was not accepted"
        );
        // A certificate of part of the adopted chain would outrank the whole chain of an older ballot.
        let first_index = (session
            .adopted_length
            .max(self.checkpoint_count)
            .saturating_sub(1))
        .max(session.leader_checkpoint_count)
        .max(session.signed_length);
        let get_hash = |index: u64| match index.checked_sub(self.checkpoint_count) {
            Some(offset) => self
                .acceptor
                .uncertified()
                .get(offset as usize)
                .map(HashedCheckpoint::hash),
            None => Some(host.chain().last_hash()),
        };
        let (epoch, ballot) = (self.confirmers.epoch, session.ballot);
        let votes = (first_index..published.length).map_while(|index| {
            Some(Vote {
                epoch,
                ballot,
                index,
                hash: get_hash(index)?,
            })
        });
        let signatures: Vec<_> = votes.map(|vote| host.sign_vote(&vote)).collect();
        if !signatures.is_empty() {
            session.signed_length = first_index + signatures.len() as u64;
        }
        signatures
    }
}
