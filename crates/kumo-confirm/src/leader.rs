//! Proposing checkpoints, and collecting their acknowledgments into certificates.

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::{Ballot, Certificate, ChainState, Vote};
use kumo_log::{Hash, Signature};

use crate::{
    Adoption, Body, Confirmer, HashedCheckpoint, Host, Proposal,
    confirmer::{Role, Sender},
    disk_lag::{ChainLengths, DiskLag},
    leader_transfer::LinkMonitor,
};

/// The most uncertified checkpoints of a leader.
const MAX_PIPELINE_DEPTH: usize = 8;
/// The same while checkpoints are full, which bounds the memory of their bodies.
const MAX_FULL_PIPELINE_DEPTH: usize = 4;
/// A leader that certifies nothing for this many reply timeouts lets another one try.
const STALL_TIMEOUT_COUNT: u32 = 16;
/// The least time between two resignations of one process because of a slow disk.
const RESIGNATION_COOLDOWN: Duration = Duration::from_secs(60);

/// The state of an elected leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    pub(crate) ballot: Ballot,
    adoption: Adoption,
    /// The proposed checkpoints after the certified chain.
    uncertified: Vec<HashedCheckpoint>,
    /// The verified signatures of each of those, by checkpoint index and confirmer index.
    signatures: BTreeMap<u64, BTreeMap<u8, Signature>>,
    /// By confirmer index.
    followers: Vec<Progress>,
    member_count: u32,
    is_last_proposal_full: bool,
    proposed_at: Option<Duration>,
    /// When the certified chain last grew, or the pipeline last ceased to be empty.
    progressed_at: Duration,
    /// When a proposal was last reported to be in transit.
    transferred_at: Duration,
    heartbeat_at: Duration,
    disk_lag: DiskLag,
    link_monitor: LinkMonitor,
}

/// What a leader knows about one confirmer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    sent_length: u64,
    /// When checkpoints were last sent.
    sent_at: Duration,
    /// The length up to which no needed signature is missing.
    signed_length: u64,
    lost_signatures: bool,
    /// When it last answered as a voter.
    heard_at: Option<Duration>,
}

impl Leader {
    pub(crate) fn uses_body(&self, hash: &Hash) -> bool {
        self.uncertified
            .iter()
            .any(|checkpoint| checkpoint.hash() == *hash)
    }
}

impl Confirmer {
    pub(crate) fn start_leading(
        &mut self,
        ballot: Ballot,
        adoption: Adoption,
        uncertified: Vec<HashedCheckpoint>,
        chain: &ChainState,
    ) {
        let mut followers = vec![Progress::default(); self.confirmers.keys.len()];
        for (index, _) in &adoption.named_processes {
            followers[usize::from(*index)].heard_at = Some(self.now);
        }
        self.has_new_entries = true;
        // The first proposals also wait for the write of the adopted chain.
        let sampling_starts_at = self.now + self.timing.config.heartbeat_interval;
        self.role = Role::Leading(Box::new(Leader {
            ballot,
            adoption,
            uncertified,
            signatures: BTreeMap::new(),
            followers,
            member_count: count_members(chain),
            is_last_proposal_full: false,
            proposed_at: None,
            progressed_at: self.now,
            transferred_at: Duration::ZERO,
            heartbeat_at: self.now,
            disk_lag: DiskLag::new(sampling_starts_at.max(self.resignation_cooldown_ends_at)),
            link_monitor: LinkMonitor::new(self.now),
        }));
    }

    /// Reports that a confirmer which lacks a proposal is still receiving it, so the leader has not stalled.
    pub fn on_proposal_in_transit(&mut self) {
        if let Role::Leading(leader) = &mut self.role {
            leader.transferred_at = self.now;
        }
    }

    /// Drops the proposals that `chain` contains. If it has any other checkpoint, a higher ballot
    /// certified that one, and the leadership is over.
    pub(crate) fn update_leader_chain(&mut self, chain: &ChainState) {
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        let mut hashes = leader.uncertified.iter().map(HashedCheckpoint::hash);
        let Some(offset) = hashes.position(|hash| hash == chain.last_hash()) else {
            return self.defer_candidacy();
        };
        leader.uncertified.drain(..=offset);
        leader
            .signatures
            .retain(|index, _| *index >= chain.checkpoint_count());
        leader.progressed_at = self.now;
        if chain.last_effect_count() == chain.checkpoint_count() {
            leader.member_count = count_members(chain);
            self.has_new_entries = true;
        }
    }

    pub(crate) fn handle_acknowledge(&mut self, sender: Sender, body: Body, host: &impl Host) {
        let Body::Acknowledge {
            ballot,
            echo,
            is_voter,
            received_length,
            signed_length,
            signatures,
        } = body
        else {
            return;
        };
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        if leader.ballot != ballot {
            return;
        }
        let majority = self.confirmers.majority();
        self.timing
            .record_round_trip(sender.index, self.now.saturating_sub(echo), majority);
        if is_voter && Some(sender.index) != self.own_index {
            (leader.link_monitor.reply_ages).record_echo(sender.index, echo);
        }
        let first_index = signed_length.saturating_sub(signatures.len() as u64);
        let progress = &mut leader.followers[usize::from(sender.index)];
        progress.heard_at = is_voter.then_some(self.now);
        if echo > progress.sent_at {
            progress.sent_length = progress.sent_length.min(received_length);
        }
        if signatures.is_empty() {
            progress.lost_signatures |=
                signed_length > progress.signed_length.max(self.checkpoint_count);
        } else {
            progress.signed_length = progress.signed_length.max(signed_length);
        }
        let key = &self.confirmers.keys[usize::from(sender.index)];
        for (index, signature) in (first_index..signed_length).zip(signatures) {
            let offset = index.checked_sub(self.checkpoint_count);
            let Some(checkpoint) =
                offset.and_then(|offset| leader.uncertified.get(offset as usize))
            else {
                continue;
            };
            let vote = Vote {
                epoch: self.confirmers.epoch,
                ballot,
                index,
                hash: checkpoint.hash(),
            };
            let known = leader.signatures.entry(index).or_default();
            let is_needed = known.len() < majority && !known.contains_key(&sender.index);
            let is_own = Some(sender.index) == self.own_index;
            if is_needed && (is_own || host.verify_vote(&vote, key, &signature)) {
                known.insert(sender.index, signature);
            }
        }
        if sender.checkpoint_count < self.checkpoint_count && echo > leader.progressed_at {
            self.send_last_certificate(sender.index, host);
        }
    }

    pub(crate) fn advance_leader(&mut self, host: &mut impl Host) {
        let checkpoint_count = self.checkpoint_count;
        while self.certify_next(host) {}
        self.check_leadership();
        self.check_disk_lag(self.checkpoint_count > checkpoint_count);
        self.propose_next(host);
        self.send_proposals();
    }

    /// Commits and announces the first checkpoint that has a majority. Returns whether there was one.
    fn certify_next(&mut self, host: &mut impl Host) -> bool {
        let Role::Leading(leader) = &self.role else {
            return false;
        };
        let majority = self.confirmers.majority();
        let mut all_signatures = leader.signatures.iter();
        let Some((&index, signatures)) = all_signatures.find(|(_, known)| known.len() >= majority)
        else {
            return false;
        };
        let offset = (index - self.checkpoint_count) as usize;
        let checkpoints = leader.uncertified[..=offset].to_vec();
        let (epoch, ballot) = (self.confirmers.epoch, leader.ballot);
        let certificate = Certificate {
            vote: Vote {
                epoch,
                ballot,
                index,
                hash: checkpoints[offset].hash(),
            },
            signatures: signatures
                .iter()
                .map(|(signer, signature)| (*signer, *signature))
                .collect(),
        };
        // Announced before the commit, which may end the epoch.
        self.send_to(
            self.get_other_indexes(),
            Body::Certified(certificate.clone()),
        );
        let is_committed = self.commit(&checkpoints, &certificate, host);
        if !is_committed {
            self.defer_candidacy();
        }
        is_committed
    }

    /// Ends a leadership that has lost its majority or confirms nothing.
    fn check_leadership(&mut self) {
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        if let Some(own_index) = self.own_index {
            leader.followers[usize::from(own_index)].heard_at = Some(self.now);
        }
        let mut times: Vec<_> = leader
            .followers
            .iter()
            .map(|progress| progress.heard_at)
            .collect();
        times.sort_unstable_by(|a, b| b.cmp(a));
        let quorum_seen_at = times[self.confirmers.majority() - 1];
        self.quorum_seen_at = self.quorum_seen_at.max(quorum_seen_at);
        let timeout = self.timing.get_reply_timeout();
        let stalled_at =
            leader.progressed_at.max(leader.transferred_at) + timeout * STALL_TIMEOUT_COUNT;
        let is_idle = leader.uncertified.is_empty();
        // The cause may be this node's links, so its candidacy must not displace a successor.
        if quorum_seen_at.is_none_or(|seen_at| self.has_timed_out(seen_at + timeout))
            || (!is_idle && self.has_timed_out(stalled_at))
        {
            self.defer_candidacy();
        }
    }

    /// Ends a leadership whose disk is much slower than those of a majority. The limit grows with the
    /// election timeout, so each short leadership makes the next resignation less likely. It waits until the
    /// leader `has_certified` a checkpoint, when the fewest writes wait for the election.
    fn check_disk_lag(&mut self, has_certified: bool) {
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        let accepted = self.acceptor.published().map(|values| values.accepted);
        let durable_length = accepted
            .filter(|accepted| accepted.ballot == leader.ballot)
            .map_or(0, |accepted| accepted.length);
        let max_total_lag = self.timing.get_election_timeout() * 4 / 3;
        let lengths = ChainLengths {
            certified: self.checkpoint_count,
            durable: durable_length,
        };
        let deadline = leader
            .disk_lag
            .update_deadline(self.now, lengths, max_total_lag);
        if has_certified && deadline.is_some_and(|deadline| self.has_timed_out(deadline)) {
            self.resignation_cooldown_ends_at = self.now + RESIGNATION_COOLDOWN;
            self.defer_candidacy();
        }
    }

    fn propose_next(&mut self, host: &mut impl Host) {
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        let (max_depth, interval) = match leader.is_last_proposal_full {
            // Not zero, so that the driver sends each checkpoint before the next one is built.
            true => (MAX_FULL_PIPELINE_DEPTH, Duration::from_micros(1)),
            false => (
                MAX_PIPELINE_DEPTH,
                self.timing.get_proposal_interval(leader.member_count),
            ),
        };
        let follows_effects = leader
            .uncertified
            .last()
            .is_some_and(|last| last.has_effects());
        if !self.has_new_entries || follows_effects || leader.uncertified.len() >= max_depth {
            return;
        }
        if let Some(proposed_at) = leader
            .proposed_at
            .filter(|time| self.now < *time + interval)
        {
            return self.wake_at(proposed_at + interval);
        }
        match host.propose(&leader.uncertified) {
            Proposal::Ready {
                checkpoint,
                is_full,
            } => {
                let parent = leader
                    .uncertified
                    .last()
                    .map_or(host.chain().last_hash(), HashedCheckpoint::hash);
                let index = self.checkpoint_count + leader.uncertified.len() as u64;
                assert_eq!(
                    (checkpoint.index, checkpoint.parent),
                    (index, parent),
                    "a proposal does not extend the chain of its ballot"
                );
                self.acceptor.add_body(&checkpoint);
                if leader.uncertified.is_empty() {
                    leader.progressed_at = self.now;
                }
                leader
                    .disk_lag
                    .record_proposal(self.now, checkpoint.index + 1);
                leader.uncertified.push(checkpoint);
                leader.is_last_proposal_full = is_full;
                leader.proposed_at = Some(self.now);
                self.wake_at(self.now);
            }
            Proposal::Pending => self.has_new_entries = false,
            Proposal::Idle => {
                leader.is_last_proposal_full = false;
                self.has_new_entries = false;
            }
            Proposal::Failed => self.defer_candidacy(),
        }
    }

    /// Sends each confirmer what it lacks, and a heartbeat when one is due. Confirmers that need the
    /// same content share one message.
    fn send_proposals(&mut self) {
        let Role::Leading(leader) = &mut self.role else {
            return;
        };
        let is_heartbeat_due = self.now >= leader.heartbeat_at;
        let (ballot, mut slow_reply_age) = (leader.ballot, None);
        if is_heartbeat_due {
            leader.heartbeat_at = self.now + self.timing.config.heartbeat_interval;
            slow_reply_age =
                (leader.link_monitor).poll_report(self.now, self.confirmers.majority());
        }
        let length = self.checkpoint_count + leader.uncertified.len() as u64;
        let mut groups: BTreeMap<(u64, bool), Vec<u8>> = BTreeMap::new();
        for (index, progress) in (0..).zip(&mut leader.followers) {
            let first_index = progress.sent_length.max(self.checkpoint_count);
            if first_index < length {
                (progress.sent_length, progress.sent_at) = (length, self.now);
                groups.entry((first_index, false)).or_default().push(index);
            }
            if is_heartbeat_due {
                let requests_signatures = std::mem::take(&mut progress.lost_signatures);
                groups
                    .entry((length, requests_signatures))
                    .or_default()
                    .push(index);
            }
        }
        let create_message = |((first_index, requests_signatures), recipients): ((u64, _), _)| {
            let offset = (first_index - self.checkpoint_count) as usize;
            let body = Body::Propose {
                ballot: leader.ballot,
                adoption: leader.adoption.clone(),
                length,
                checkpoints: leader.uncertified[offset..].to_vec(),
                requests_signatures,
            };
            (recipients, body)
        };
        let messages: Vec<(Vec<u8>, Body)> = groups.into_iter().map(create_message).collect();
        let heartbeat_at = leader.heartbeat_at;
        self.wake_at(heartbeat_at);
        for (recipients, body) in messages {
            self.send_to(recipients, body);
        }
        if let Some(reply_age) = slow_reply_age {
            self.send_to(
                self.get_other_indexes(),
                Body::SlowLinks { ballot, reply_age },
            );
        }
    }
}

fn count_members(chain: &ChainState) -> u32 {
    chain.membership().member_count() as u32
}
