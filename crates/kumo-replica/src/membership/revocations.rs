//! Tells a removed device which of its entries the confirmed order rejects.
//!
//! It may not receive the checkpoint that removes it. So it asks a confirmer, through any peer that
//! reports the removal, to sign a [`kumo_view::Revocation`]. That has nothing about other members.

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::{Membership, Role};
use kumo_log::{Head, Payload, PublicKey, codec};
use kumo_store::Storage;
use kumo_sync::{
    replication::{Access, LogRange, Peer, Peers, Topic, TopicMessage},
    topology::LinkId,
};
use kumo_view::{ViewHandle, ViewKind};
use serde::{Deserialize, Serialize};

use crate::{
    context::{
        Context,
        environment::Environment,
        event::Event,
        jobs::{JobOutput, Statement},
        records::RecordKind,
        storage::ChainStorage,
    },
    local_log::writer::LocalWriter,
    membership::removed_receipts::RemovedReceipts,
    membership::signed_revocation::{
        MAX_COMPARED_LOGS, SignedRevocation, build_statement, read_stored_revocation,
    },
    rpc::{Call, Destination, Method, Responder, RpcRequest, send_request},
};

/// The time between two queries on one link, until it delivers an answer and every own entry has its outcome.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// A node ignores a query that follows the same sender's previous one within this time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RevocationMessage {
    /// Asks for the removed sender's revocation, signed by `confirmer`.
    Query {
        confirmer: PublicKey,
        position: WriterPosition,
    },
    Answer(SignedRevocation),
}

impl TopicMessage for RevocationMessage {
    const TOPIC: Topic = Topic::REVOCATION;
}

/// Asks a confirmer for the revocation of this removed peer of the sender.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RevocationRequest(PublicKey, WriterPosition);

/// What a removed node stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriterPosition {
    /// The epoch of its chain.
    epoch: u64,
    /// The ends of its logs with unconfirmed entries.
    heads: Vec<Head>,
    /// The entries whose final outcomes it lacks.
    missing_ranges: Vec<LogRange>,
    /// Whether it needs an answer only if one of those is confirmed.
    is_answered: bool,
}

impl WriterPosition {
    fn read(
        Context { storage, env, .. }: &Context,
        missing_ranges: Vec<LogRange>,
        is_answered: bool,
    ) -> Self {
        let logs =
            (storage.graph().iter_logs()).filter(|(_, header, _)| header.writer == env.key());
        let heads = logs.map(|(log, _, lengths)| Head {
            log,
            length: lengths.stored,
        });
        Self {
            epoch: storage.chain().confirmers().epoch,
            heads: heads.take(MAX_COMPARED_LOGS).collect(),
            missing_ranges,
            is_answered,
        }
    }
}

impl RpcRequest for RevocationRequest {
    const METHOD: Method = Method::REVOCATION;
    type Response = SignedRevocation;
}

#[derive(Default)]
pub(crate) struct Revocations {
    /// This node's revocation, which its view applies.
    own: Option<SignedRevocation>,
    /// This node's checkpoint count when it received, restored or last checked `own`, or a peer last reported its removal.
    count_at_receipt: u64,
    /// Whether storage refused the last change of `own`, and when to repeat that write.
    is_record_stale: bool,
    store_at: Duration,
    /// The storage sequence number of the record of `own`, until that is durable and the view applies it.
    pending_sequence: Option<u64>,
    /// When to send the next query on each link, and whether that link has delivered an answer.
    query_times: BTreeMap<LinkId, (Duration, bool)>,
    receipts: RemovedReceipts,
    /// When each sender's next query is admitted.
    admission_times: BTreeMap<PublicKey, Duration>,
    /// The revocations that this confirmer has signed, by writer.
    signed: BTreeMap<PublicKey, (WriterPosition, SignedRevocation)>,
    /// Who gets the result of the running job.
    job_requester: Option<(Responder<RevocationRequest>, WriterPosition)>,
}

impl Revocations {
    /// Gives `view` the stored revocation, before its first target.
    pub fn open(storage: &Storage, view: &ViewHandle, env: &Environment) -> Self {
        let stored = read_stored_revocation(storage);
        let own = stored.filter(|signed| signed.is_applicable(storage, env));
        if let Some(signed) = &own {
            view.set_revocation(Some(signed.revocation.clone()));
        }
        let mut receipts = RemovedReceipts::open(storage);
        receipts.publish_outcomes(storage, view);
        Self {
            own,
            receipts,
            count_at_receipt: storage.history().checkpoint_count(),
            ..Self::default()
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.query_times.remove(&link);
    }

    /// Discards an obsolete revocation of this node, and queries the peers that report its removal.
    pub fn advance(&mut self, context: &mut Context, view: &ViewHandle, writer: &mut LocalWriter) {
        let reports_removal = |peer: &Peer| {
            !peer.is_diverged() && peer.status.is_some_and(|status| status.is_receiver_removed)
        };
        if self.own.is_some() && context.peers.iter().any(|(_, peer)| reports_removal(peer)) {
            self.count_at_receipt = context.storage.checkpoint_count();
        }
        if (self.own.as_ref()).is_some_and(|own| !own.is_applicable(&context.storage, &context.env))
        {
            self.query_times.clear();
            self.set_own_revocation(&mut context.storage, view, None);
        }
        // A quorum is reported to members only. Either the peer lags, or the hubs have left the chain that removed
        // this node. Only in the second case does a checkpoint that confirms a revoked entry arrive.
        if let Some(own) = &self.own
            && context.storage.checkpoint_count() > self.count_at_receipt
            && context.peers.local_status().quorum_distance.is_some()
        {
            self.count_at_receipt = context.storage.checkpoint_count();
            let has_revoked_entry = (context
                .storage
                .graph()
                .tail()
                .iter_writer_ends(context.env.key()))
            .any(|end| own.is_exceeded_by(&end.log, end.length));
            if !has_revoked_entry
                && let Err(error) = writer.write_control_entry(
                    &mut context.storage,
                    &mut context.env,
                    &[],
                    Payload::Empty,
                )
            {
                tracing::debug!("cannot append an entry to check this node's revocation: {error}");
            }
        }
        if self.is_record_stale && context.env.is_due(self.store_at) {
            self.store_at = context.env.now() + QUERY_INTERVAL;
            context.env.wake_at(self.store_at);
            self.store_own_revocation(&mut context.storage);
        }
        let is_durable = |sequence: &mut u64| *sequence <= context.storage.durable_sequence();
        if self.pending_sequence.take_if(is_durable).is_some() {
            view.set_revocation(self.own.as_ref().map(|signed| signed.revocation.clone()));
        }
        if self.pending_sequence.is_none() && !self.is_record_stale {
            self.receipts.publish_outcomes(&context.storage, view);
        }
        let reporters = (context.peers.iter()).filter(|(_, peer)| reports_removal(peer));
        for (link, key) in Vec::from_iter(reporters.map(|(link, peer)| (link, peer.key))) {
            let (query_at, is_answered) = self.query_times.entry(link).or_default();
            let missing_ranges = self.receipts.list_missing_ranges(context);
            if (!*is_answered || !missing_ranges.is_empty()) && context.env.is_due(*query_at) {
                let is_first_query = query_at.is_zero();
                *query_at = context.env.now() + QUERY_INTERVAL;
                context.env.wake_at(*query_at);
                let keys = &context.storage.chain().confirmers().keys;
                let index =
                    (context.env.now().as_secs() / QUERY_INTERVAL.as_secs()) as usize % keys.len();
                // The peer may have lost the confirmer role since, so later queries name each confirmer in turn.
                let confirmer = if is_first_query && context.storage.is_confirmer(&key) {
                    key
                } else {
                    keys[index]
                };
                let position = WriterPosition::read(context, missing_ranges, *is_answered);
                context.peers.send(
                    link,
                    &RevocationMessage::Query {
                        confirmer,
                        position,
                    }
                    .to_message(),
                );
            }
        }
    }

    /// Handles a removed peer's query, or the answer to this node's.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        link: LinkId,
        message: RevocationMessage,
    ) {
        let Some(peer) = context.peers.get(link).filter(|peer| !peer.is_diverged()) else {
            return;
        };
        let (key, is_removed) = (peer.key, peer.access == Access::Removed);
        let is_queried = (self.query_times.get(&link)).is_some_and(|(_, is_answered)| {
            !is_answered || !self.receipts.list_missing_ranges(context).is_empty()
        });
        match message {
            RevocationMessage::Query {
                confirmer,
                position,
            } if is_removed
                && position.heads.len() <= MAX_COMPARED_LOGS
                && self.admit_query(&context.env, key) =>
            {
                // An epoch that ended under protocol version 1 has no proof, so a confirmer that the writer knows is preferred.
                let destination = match context.storage.is_confirmer(&confirmer) {
                    true => Destination::Member(confirmer),
                    false => Destination::NearestConfirmer,
                };
                send_request(
                    &mut context.env,
                    destination,
                    &RevocationRequest(key, position),
                );
            }
            RevocationMessage::Answer(mut signed)
                if is_queried
                    && (signed.is_applicable(&context.storage, &context.env)
                        || signed.is_in_chain(&context.storage, &context.env))
                    && signed.verify(context) =>
            {
                self.query_times.entry(link).or_default().1 = true;
                self.receipts
                    .store_pages(context, std::mem::take(&mut signed.pages));
                if signed.is_in_chain(&context.storage, &context.env) {
                    return;
                }
                // A clone has extended such a log, so a new entry in it would count as confirmed earlier.
                for (&log, &length) in &signed.revocation.confirmed_lengths {
                    if length > context.storage.graph().get_stored_length(&log) {
                        context.env.emit_event(Event::ForkRecorded(log));
                    }
                }
                signed.discard_losing_branches(context);
                let count = signed.revocation.checkpoint_count;
                if (self.own.as_ref()).is_none_or(|own| own.revocation.checkpoint_count < count) {
                    self.set_own_revocation(&mut context.storage, view, Some(signed));
                }
            }
            _ => {}
        }
    }

    pub fn answer_request(
        &mut self,
        call: Call<RevocationRequest>,
        context: &mut Context,
        view: &ViewHandle,
    ) {
        let (RevocationRequest(writer, position), own_key) = (call.request, context.env.key());
        if !context.storage.is_confirmer(&own_key)
            || (call.sender != own_key && !self.admit_query(&context.env, call.sender))
        {
            return;
        }
        let Some(checkpoint_count) =
            find_revocation_count(context.storage.chain().membership(), &writer)
        else {
            return;
        };
        let chain = context.storage.chain();
        let has_outcomes = (position.missing_ranges.iter())
            .any(|range| range.indexes.start < chain.get_log_length(&range.log));
        if position.is_answered && !has_outcomes {
            return;
        }
        let cached = (self.signed.get(&writer)).filter(|(earlier, signed)| {
            *earlier == position
                && has_outcomes != signed.pages.is_empty()
                && signed.revocation.checkpoint_count == checkpoint_count
        });
        if let Some((_, signed)) = cached {
            call.responder.send_response(&mut context.env, signed);
        } else if let Some(reader) = view.read(ViewKind::Confirmed)
            && reader.chain().checkpoint_count() >= checkpoint_count
            && self.job_requester.is_none()
            && reader.chain().known_logs() == chain.known_logs()
        {
            let history = context.storage.history().clone();
            self.job_requester = Some((call.responder, position.clone()));
            context.env.start_job(move || {
                JobOutput::Revocation(build_statement(
                    &history,
                    &reader,
                    (writer, checkpoint_count),
                    (&position.heads, &position.missing_ranges),
                ))
            });
        }
    }

    pub fn finish_job(&mut self, context: &mut Context, statement: Option<Statement>) {
        if let Some(((responder, position), statement)) = self.job_requester.take().zip(statement) {
            let signed = SignedRevocation::sign(context, statement, position.epoch);
            responder.send_response(&mut context.env, &signed);
            self.signed
                .insert(signed.revocation.writer, (position, signed));
        }
    }

    fn admit_query(&mut self, env: &Environment, sender: PublicKey) -> bool {
        let admitted_at = self.admission_times.entry(sender).or_default();
        let is_admitted = env.now() >= *admitted_at;
        if is_admitted {
            *admitted_at = env.now() + MIN_QUERY_INTERVAL;
        }
        is_admitted
    }

    fn set_own_revocation(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        own: Option<SignedRevocation>,
    ) {
        if own.is_none() {
            view.set_revocation(None);
        }
        (self.own, self.count_at_receipt) = (own, storage.checkpoint_count());
        self.store_own_revocation(storage);
    }

    fn store_own_revocation(&mut self, storage: &mut ChainStorage) {
        let key = RecordKind::Revocation.build_key(&[]);
        let result = match &self.own {
            Some(signed) => storage.put_record(&key, codec::encode(signed)),
            None => storage.delete_record(&key),
        };
        self.is_record_stale = result
            .inspect_err(|error| tracing::debug!("cannot store this node's revocation: {error}"))
            .is_err();
        self.pending_sequence =
            (self.own.is_some() && !self.is_record_stale).then(|| storage.sequence());
    }
}

/// The checkpoint count since which the removed `key` lacks the writer role. An admin that never had that role also has
/// entries, so the count is then that since which it lacks the admin role.
fn find_revocation_count(membership: &Membership, key: &PublicKey) -> Option<u64> {
    if Access::of(Some(membership), key) != Access::Removed {
        return None;
    }
    let indexes = membership.list_change_indexes();
    let index = [Role::Writer, Role::Admin].into_iter().find_map(|role| {
        (indexes.iter()).rfind(|index| membership.get_roles_at(key, **index).contains(role))
    })?;
    Some(index + 1)
}

/// Sends `signed` to its writer, if that is a removed peer.
pub(crate) fn deliver_revocation(peers: &mut Peers, signed: SignedRevocation) {
    let recipient = peers
        .iter()
        .rfind(|(_, peer)| peer.key == signed.revocation.writer && peer.access == Access::Removed);
    if let Some((link, _)) = recipient {
        peers.send(link, &RevocationMessage::Answer(signed).to_message());
    }
}
