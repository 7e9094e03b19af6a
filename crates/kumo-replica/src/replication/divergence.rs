//! Detects the peers whose confirmed chain this node cannot follow.
//!
//! A peer's claim of a difference has no proof, so it affects only its own link and the status.

pub(crate) mod pruned_positions;
mod view_comparison;

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::{CertificateError, LogUpdate, SnapshotError};
use kumo_log::{Hash, PublicKey, TermId};
use kumo_sync::{
    replication::{Access, ChainRelation, Peer, Peers, Topic, TopicMessage},
    topology::{LinkId, LinkKind},
};
use kumo_view::{Digest, ViewHandle};
use serde::{Deserialize, Serialize};

pub(crate) use self::pruned_positions::answer_checkpoint_request;
use self::{pruned_positions::PrunedPositions, view_comparison::ViewComparison};
use crate::{
    context::{
        Context, environment::Environment, event::Event, records::RecordKind, storage::ChainStorage,
    },
    local_log::written_chain::find_lost_position,
    replication::bundle::history::list_log_ends,
};

/// How long a fault stays in the status after the link that showed it has closed.
const FAULT_LIFETIME: Duration = Duration::from_secs(600);
/// The most peers whose fault is remembered.
const MAX_FAULT_COUNT: usize = 16;
/// The most items of [`Position::log_ends`].
const MAX_LOG_END_COUNT: usize = 4;

/// Why a node cannot follow a peer's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChainFault {
    /// Each has a certified checkpoint that the other's chain contradicts.
    Diverged,
    /// The peer's chain has a takeover that the node's operator has not accepted.
    UnacceptedTakeover,
}

/// Compares two nodes' confirmed chains and views.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Comparison {
    /// The sender's last checkpoint.
    Position(Position),
    /// Whether the receiver's chain contradicts the sender's.
    Result { is_diverged: bool },
    /// The fault between the sender and another node, for devices that depend on the sender as their relay.
    Report(Option<ChainFault>),
    /// The confirmed view of the sending confirmer.
    View(Digest),
    /// An operator has chosen the chain of the sending confirmer, and a majority confirms it.
    Chosen,
}

impl TopicMessage for Comparison {
    const TOPIC: Topic = Topic::CHAIN_COMPARISON;
}

/// Identifies a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    pub index: u64,
    pub hash: Hash,
    /// For a receiver that has pruned `index`.
    pub term: Option<TermId>,
    /// Replaces `term` under protocol version 1: the newest log ends, each with the index of its checkpoint.
    pub log_ends: Vec<(u64, LogUpdate)>,
}

impl Position {
    /// Whether the stored chain has this checkpoint, if that is known.
    fn is_shared(&self, storage: &ChainStorage) -> Option<bool> {
        let own_hash = storage.find_checkpoint_hash(self.index);
        let (chain, mut ends) = (
            storage.chain(),
            self.log_ends.iter().take(MAX_LOG_END_COUNT),
        );
        (own_hash.map(|hash| hash == self.hash))
            .or_else(|| chain.compare_term(self.index.saturating_add(1), self.term))
            .or_else(|| {
                ends.any(|(index, update)| !chain.can_follow_update(*index, update))
                    .then_some(false)
            })
    }
}

#[derive(Default)]
struct LinkState {
    is_position_sent: bool,
    /// The length of the chain that the peer was asked to compare.
    sent_checkpoint_count: u64,
    is_position_received: bool,
    /// That position, while it is ahead of this node's chain.
    pending_position: Option<Position>,
    is_divergence_sent: bool,
    is_choice_sent: bool,
    sent_report: Option<ChainFault>,
    received_report: Option<(ChainFault, PublicKey)>,
}

#[derive(Default)]
pub(crate) struct DivergenceMonitor {
    links: BTreeMap<LinkId, LinkState>,
    /// When each fault was last seen with each peer. The default key stands for a bundle.
    faults: BTreeMap<(ChainFault, PublicKey), Duration>,
    /// The code of the last takeover that caused a fault.
    refused_code: Hash,
    /// Whether this node has no usable view, so that its chain may not name the present hubs.
    is_bootstrapping: bool,
    /// Whether it has lost the chosen checkpoint, and so refuses the chain that would make a peer a member.
    lacks_chosen_checkpoint: bool,
    /// The confirmer that last sent [`Comparison::Chosen`], while its link is open.
    chosen_peer: Option<(LinkId, PublicKey)>,
    pub views: ViewComparison,
    pub pruned_positions: PrunedPositions,
}

/// Closes a link whose proofs of past epochs are invalid.
pub(crate) fn refuse_epoch_proofs(env: &mut Environment, link: LinkId, error: SnapshotError) {
    if let SnapshotError::Certificate(CertificateError::Takeover(_, code)) = error {
        env.emit_event(Event::TakeoverRefused(Some(link), code));
    }
    env.close_link(link, &error);
}

impl DivergenceMonitor {
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.chosen_peer
            .take_if(|(chosen_link, _)| *chosen_link == link);
        self.views.remove_link(link);
        self.pruned_positions.remove_link(link);
    }

    pub fn handle_comparison(
        &mut self,
        storage: &ChainStorage,
        peers: &mut Peers,
        link: LinkId,
        message: Comparison,
    ) {
        if let (Comparison::Chosen, Some(peer)) = (&message, peers.get(link))
            && peer.is_diverged()
            && storage.is_confirmer(&peer.key)
        {
            self.chosen_peer = Some((link, peer.key));
        }
        let Some(peer) = peers.get(link).filter(|peer| !peer.is_diverged()) else {
            return;
        };
        let (key, is_member) = (peer.key, peer.access == Access::Member);
        let state = self.links.entry(link).or_default();
        let is_diverged = match message {
            // A comparison reads the disk, so a link gets one.
            Comparison::Position(position) if !state.is_position_received => {
                state.is_position_received = true;
                if position.index >= storage.checkpoint_count() {
                    state.pending_position = Some(position);
                    peers.set_compared_count(link, Some(state.sent_checkpoint_count));
                    return peers.set_chain_relation(link, ChainRelation::Pending);
                }
                let Some(is_shared) = position.is_shared(storage) else {
                    if position.term.is_none() && is_member {
                        self.pruned_positions.add_position(peers, link, &position);
                    }
                    return;
                };
                if is_shared && is_member {
                    peers.send(
                        link,
                        &Comparison::Result { is_diverged: false }.to_message(),
                    );
                }
                !is_shared
            }
            Comparison::Result { is_diverged } => is_diverged,
            Comparison::Report(fault) if is_member => {
                return state.received_report = fault.zip(Some(key));
            }
            Comparison::View(digest) => return self.views.handle_digest(link, digest),
            _ => return,
        };
        if is_diverged {
            return peers.set_chain_relation(link, ChainRelation::Diverged);
        }
        peers.set_chain_relation(link, ChainRelation::Compatible);
        self.faults.remove(&(ChainFault::Diverged, key));
    }

    /// This node's chain may have reached a peer's position through other checkpoints than that peer's.
    fn compare_pending_positions(&mut self, context: &mut Context) {
        let count = context.storage.checkpoint_count();
        for (&link, state) in &mut self.links {
            if let Some(position) = state
                .pending_position
                .take_if(|position| position.index < count)
            {
                context.peers.set_compared_count(link, None);
                if position.is_shared(&context.storage) == Some(false) {
                    context
                        .peers
                        .set_chain_relation(link, ChainRelation::Diverged);
                }
            } else if state.pending_position.is_some() {
                context
                    .peers
                    .set_compared_count(link, Some(state.sent_checkpoint_count));
            }
        }
    }

    /// Whether `fault` is listed in the status. It is not if a non-member dialed this node to cause it.
    fn is_fault_listed(&self, peer: &Peer, fault: ChainFault) -> bool {
        let blocks_bootstrap = (fault == ChainFault::UnacceptedTakeover
            || self.lacks_chosen_checkpoint)
            && self.is_bootstrapping;
        peer.access == Access::Member || peer.kind == LinkKind::Upstream || blocks_bootstrap
    }

    fn record_fault(&mut self, now: Duration, key: PublicKey, fault: ChainFault) {
        self.faults.insert((fault, key), now);
        if self.faults.len() > MAX_FAULT_COUNT {
            self.faults.pop_first();
        }
    }

    /// Records the takeover with `code` that the peer of `link`, or else a bundle, has supplied.
    pub fn record_refused_takeover(&mut self, context: &Context, link: Option<LinkId>, code: Hash) {
        let fault = ChainFault::UnacceptedTakeover;
        // A hub that was enrolled in this node's absence proves its role only through the takeover.
        let is_listed = |peer: &&Peer| {
            self.is_fault_listed(peer, fault)
                || (peer.access == Access::Unknown
                    && context.peers.local_status().quorum_distance.is_none())
        };
        let key = link.map_or(Some(PublicKey::default()), |link| {
            Some(context.peers.get(link).filter(is_listed)?.key)
        });
        if let Some(key) = key {
            self.refused_code = code;
            self.record_fault(context.env.now(), key, fault);
        }
    }

    /// Updates the faults, and tells each member this node's position and fault.
    pub fn advance(&mut self, context: &mut Context, view: &ViewHandle) {
        self.compare_pending_positions(context);
        self.pruned_positions.advance(context);
        self.is_bootstrapping = context.peers.local_status().is_catching_up;
        self.lacks_chosen_checkpoint = context.storage.find_missing_choice().is_some();
        self.faults
            .retain(|_, seen_at| context.env.now() < *seen_at + FAULT_LIFETIME);
        let report = (self.faults.keys().next().map(|(fault, _)| *fault)).filter(|_| {
            context.peers.local_status().quorum_distance.is_none()
                && !context.storage.is_confirmer(&context.env.key())
        });
        let (count, hash) = match find_lost_position(&context.storage, &context.env.key()) {
            Some(position) => (position.checkpoint_count, position.last_hash),
            None => (
                context.storage.checkpoint_count(),
                context.storage.chain().last_hash(),
            ),
        };
        for (_, peer) in context.peers.iter().filter(|(_, peer)| peer.is_diverged()) {
            if self.is_fault_listed(peer, ChainFault::Diverged) {
                self.record_fault(context.env.now(), peer.key, ChainFault::Diverged);
            }
        }
        let mut messages = Vec::new();
        for (link, peer) in context.peers.iter() {
            let state = self.links.entry(link).or_default();
            if peer.is_diverged() {
                if !std::mem::replace(&mut state.is_divergence_sent, true) {
                    messages.push((link, Comparison::Result { is_diverged: true }));
                }
                if context.peers.local_status().quorum_distance == Some(0)
                    && context.storage.is_confirmer(&peer.key)
                    && RecordKind::ChosenChain.is_present(&context.storage)
                    && !std::mem::replace(&mut state.is_choice_sent, true)
                {
                    messages.push((link, Comparison::Chosen));
                }
            } else if peer.access == Access::Member {
                if let Some(index) = count.checked_sub(1)
                    && !std::mem::replace(&mut state.is_position_sent, true)
                {
                    let term = context.storage.chain().find_term(count);
                    let mut log_ends =
                        term.map_or_else(|| list_log_ends(context.storage.chain()), |_| Vec::new());
                    log_ends.truncate(MAX_LOG_END_COUNT);
                    state.sent_checkpoint_count = context.storage.checkpoint_count();
                    messages.push((
                        link,
                        Comparison::Position(Position {
                            index,
                            hash,
                            term,
                            log_ends,
                        }),
                    ));
                }
                if std::mem::replace(&mut state.sent_report, report) != report {
                    messages.push((link, Comparison::Report(report)));
                }
            }
        }
        let digests = self.views.advance(context, view).into_iter();
        messages.extend(digests.map(|(link, digest)| (link, Comparison::View(digest))));
        for (link, message) in messages {
            context.peers.send(link, &message.to_message());
        }
    }

    /// A confirmer of the chosen chain, if this confirmer has copied another one since it lost its data.
    pub fn find_peer_to_follow(&self, Context { storage, env, .. }: &Context) -> Option<PublicKey> {
        let (_, key) = self.chosen_peer?;
        (storage.is_confirmer(&env.key()) && RecordKind::DataLoss.is_present(storage))
            .then_some(key)
    }

    /// The first fault, with its cause and its remedy.
    pub fn describe_fault(&self, storage: &ChainStorage) -> Option<(ChainFault, String)> {
        let format_name = |key: &PublicKey| match storage.find_name(key) {
            Some(name) => format!("{name:?}"),
            None if *key == PublicKey::default() => "an imported bundle".to_owned(),
            None => format!("{key:?}"),
        };
        let (fault, subject, object) = match self.faults.keys().next() {
            Some(&(fault, _)) => {
                let keys = self.faults.keys().filter(|(other, _)| *other == fault);
                let names = Vec::from_iter(keys.map(|(_, key)| format_name(key)));
                (fault, "this node".to_owned(), names.join(", "))
            }
            None => {
                let (fault, key) = self
                    .links
                    .values()
                    .find_map(|state| state.received_report)?;
                (
                    fault,
                    format!("member {} reports that it", format_name(&key)),
                    "its peer".to_owned(),
                )
            }
        };
        // The whole code must come from the administrator, since any member can supply a takeover.
        let code_hint = match self.faults.is_empty() {
            true => String::new(),
            false => format!(", which starts with {:.8},", self.refused_code),
        };
        let text = match fault {
            ChainFault::Diverged => format!(
                "{subject} has another confirmed chain than {object}, because hubs confirmed over lost \
                 checkpoints; run `kumo recover choose-chain` on a hub with a bundle of the other chain, \
                 then `kumo recover follow` on each node of that chain"
            ),
            ChainFault::UnacceptedTakeover => format!(
                "{subject} has not accepted the takeover in the chain of {object}, which replaced lost hubs; \
                 get its code{code_hint} from the administrator, and run `kumo recover accept CODE`"
            ),
        };
        Some((fault, text))
    }
}
