//! Tells a removed device which of its entries the confirmed order rejects.
//!
//! It may not receive the checkpoint that removes it. So it asks a confirmer that it knows, through any peer that
//! reports the removal, to sign a [`Revocation`]. That has nothing about other members.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kumo_chain::{Membership, Role};
use kumo_log::{Domain, EntryId, LogId, Payload, PublicKey, Signature, codec};
use kumo_store::Storage;
use kumo_sync::{
    replication::{Access, Peer, Peers, Topic, TopicMessage},
    topology::LinkId,
};
use kumo_view::{
    CheckpointSource, LegacyState, Revocation, ViewError, ViewHandle, ViewKind, ViewReader,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{
        Context, environment::Environment, event::Event, jobs::JobOutput, records::RecordKind,
        storage::ChainStorage,
    },
    local_log::writer::LocalWriter,
    rpc::{Call, Destination, Method, Responder, RpcRequest, send_request},
};

/// The time between two queries on one link, until it delivers an answer.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// A node ignores a query that follows the same sender's previous one within this time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// The most rejected entries in one revocation.
const MAX_REJECTION_COUNT: usize = 4096;
/// The outcomes that are read together in search of them.
const OUTCOME_PAGE_LENGTH: u64 = 65_536;

/// A message between a removed member and its peer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RevocationMessage {
    /// Asks for the removed sender's revocation, signed by `confirmer`.
    Query {
        confirmer: PublicKey,
    },
    Answer(SignedRevocation),
}

impl TopicMessage for RevocationMessage {
    const TOPIC: Topic = Topic::REVOCATION;
}

/// Asks a confirmer for the revocation of this removed peer of the sender.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RevocationRequest(PublicKey);

impl RpcRequest for RevocationRequest {
    const METHOD: Method = Method::REVOCATION;
    type Response = SignedRevocation;
}

/// Who has asked this confirmer for a revocation.
enum Requester {
    /// The removed member, on its own link.
    Writer,
    Relay(Responder<RevocationRequest>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SignedRevocation {
    pub revocation: Arc<Revocation>,
    signer: PublicKey,
    signature: Signature,
}

impl SignedRevocation {
    pub fn sign(env: &Environment, revocation: Revocation) -> Self {
        let content = codec::encode(&revocation);
        Self {
            revocation: Arc::new(revocation),
            signer: env.key(),
            signature: (env.keypair()).sign(Domain::Revocation, &env.database(), &content),
        }
    }

    /// Whether a confirmer of the stored chain has signed it, and that chain neither shows nor contradicts the revocation.
    fn is_applicable(&self, storage: &Storage, env: &Environment) -> bool {
        self.revocation.writer == env.key()
            && storage.chain().is_some_and(|chain| {
                chain.confirmers().find_index(&self.signer).is_some()
                    && chain.checkpoint_count() < self.revocation.checkpoint_count
                    && !chain.logs().iter().any(|(log, state)| {
                        state.header.writer == self.revocation.writer
                            && self.is_exceeded_by(log, state.length)
                    })
            })
    }

    /// Whether the first `length` entries of the writer's `log` include a revoked one.
    fn is_exceeded_by(&self, log: &LogId, length: u64) -> bool {
        let lengths = &self.revocation.confirmed_lengths;
        length > lengths.get(log).copied().unwrap_or(0)
    }

    fn verify_signature(&self, env: &Environment) -> bool {
        let content = codec::encode(&*self.revocation);
        (self.signer).verify(
            Domain::Revocation,
            &env.database(),
            &content,
            &self.signature,
        )
    }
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
    /// When to send the next query on each link, or `Duration::MAX` once it has delivered an answer.
    query_times: BTreeMap<LinkId, Duration>,
    /// When each sender's next query is admitted.
    admission_times: BTreeMap<PublicKey, Duration>,
    /// The revocations that this confirmer has signed, by writer.
    signed: BTreeMap<PublicKey, SignedRevocation>,
    /// Who gets the result of the running job.
    job_requester: Option<Requester>,
}

impl Revocations {
    /// Gives `view` the stored revocation, before its first target.
    pub fn open(storage: &Storage, view: &ViewHandle, env: &Environment) -> Self {
        let stored = read_stored_revocation(storage);
        let own = stored.filter(|signed| signed.is_applicable(storage, env));
        if let Some(signed) = &own {
            view.set_revocation(Some(signed.revocation.clone()));
        }
        Self {
            own,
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
        let reporters = (context.peers.iter()).filter(|(_, peer)| reports_removal(peer));
        for (link, key) in Vec::from_iter(reporters.map(|(link, peer)| (link, peer.key))) {
            let query_at = self.query_times.entry(link).or_default();
            if context.env.is_due(*query_at) {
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
                context
                    .peers
                    .send(link, &RevocationMessage::Query { confirmer }.to_message());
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
        let is_queried = (self.query_times.get(&link)).is_some_and(|time| *time < Duration::MAX);
        match message {
            RevocationMessage::Query { confirmer }
                if is_removed
                    && context.storage.is_confirmer(&confirmer)
                    && self.admit_query(&context.env, key) =>
            {
                match confirmer == context.env.key() {
                    true => self.send_revocation(context, view, key, Requester::Writer),
                    false => send_request(
                        &mut context.env,
                        Destination::Member(confirmer),
                        &RevocationRequest(key),
                    ),
                }
            }
            RevocationMessage::Answer(signed)
                if is_queried
                    && signed.is_applicable(&context.storage, &context.env)
                    && signed.verify_signature(&context.env) =>
            {
                self.query_times.insert(link, Duration::MAX);
                // A clone has extended such a log, so a new entry in it would count as confirmed earlier.
                for (&log, &length) in &signed.revocation.confirmed_lengths {
                    if length > context.storage.graph().get_stored_length(&log) {
                        context.env.emit_event(Event::ForkRecorded(log));
                    }
                }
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
        if context.storage.is_confirmer(&context.env.key())
            && self.admit_query(&context.env, call.sender)
        {
            self.send_revocation(
                context,
                view,
                call.request.0,
                Requester::Relay(call.responder),
            );
        }
    }

    /// Sends the revocation of the removed `writer` to `requester`.
    fn send_revocation(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        writer: PublicKey,
        requester: Requester,
    ) {
        let Some(checkpoint_count) =
            find_revocation_count(context.storage.chain().membership(), &writer)
        else {
            return;
        };
        let cached = (self.signed.get(&writer))
            .filter(|signed| signed.revocation.checkpoint_count == checkpoint_count);
        if let Some(signed) = cached {
            send_answer(context, requester, signed.clone());
        } else if let Some(reader) = view.read(ViewKind::Confirmed)
            && reader.chain().checkpoint_count() >= checkpoint_count
            && view.get_legacy_state(reader.chain()) == LegacyState::Usable
            && self.job_requester.is_none()
        {
            self.job_requester = Some(requester);
            let history = context.storage.history().clone();
            context.env.start_job(move || {
                let revocation = history.load_chain(checkpoint_count).ok().and_then(|chain| {
                    let logs = (chain.logs().iter()).filter(|(_, log)| log.header.writer == writer);
                    let confirmed_lengths = logs.map(|(id, log)| (*id, log.length)).collect();
                    let mut revocation = Revocation {
                        writer,
                        checkpoint_count,
                        confirmed_lengths,
                        rejections: BTreeMap::new(),
                        first_known_indexes: BTreeMap::new(),
                    };
                    add_outcomes(&mut revocation, &reader).ok()?;
                    Some(revocation)
                });
                JobOutput::Revocation(revocation)
            });
        }
    }

    pub fn finish_job(&mut self, context: &mut Context, revocation: Option<Revocation>) {
        if let Some((requester, revocation)) = self.job_requester.take().zip(revocation) {
            let signed = SignedRevocation::sign(&context.env, revocation);
            self.signed.insert(signed.revocation.writer, signed.clone());
            send_answer(context, requester, signed);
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

pub(crate) fn read_stored_revocation(storage: &Storage) -> Option<SignedRevocation> {
    let bytes = storage.get_record(&RecordKind::Revocation.build_key(&[]))?;
    codec::decode("revocation", bytes).ok().or_else(|| {
        let ((writer, checkpoint_count, confirmed_lengths), signer, signature) =
            codec::decode("revocation without rejections", bytes).ok()?;
        let revocation = Arc::new(Revocation {
            writer,
            checkpoint_count,
            confirmed_lengths,
            rejections: BTreeMap::new(),
            first_known_indexes: BTreeMap::new(),
        });
        Some(SignedRevocation {
            revocation,
            signer,
            signature,
        })
    })
}

/// Adds the newest rejected entries below `confirmed_lengths`, and the indexes from which that list is complete.
fn add_outcomes(revocation: &mut Revocation, reader: &ViewReader) -> Result<(), ViewError> {
    let mut by_position = BTreeMap::new();
    let mut raise_known_index = |log: LogId, index: u64| {
        let first_index = revocation.first_known_indexes.entry(log).or_default();
        *first_index = index.max(*first_index);
    };
    for (&log, &length) in &revocation.confirmed_lengths {
        raise_known_index(log, 0);
        for start in (0..length).step_by(OUTCOME_PAGE_LENGTH as usize) {
            let items =
                reader.find_outcomes(log, start..length.min(start + OUTCOME_PAGE_LENGTH))?;
            for (index, item) in (start..).zip(items) {
                let Some(item) = item else {
                    raise_known_index(log, index + 1);
                    continue;
                };
                if !item.outcome.decode(reader.application()).is_applied() {
                    by_position.insert(item.position, (EntryId { log, index }, item.outcome));
                    if by_position.len() > MAX_REJECTION_COUNT
                        && let Some((_, (id, _))) = by_position.pop_first()
                    {
                        raise_known_index(id.log, id.index + 1);
                    }
                }
            }
        }
    }
    revocation.rejections = by_position.into_values().collect();
    Ok(())
}

/// The checkpoint count since which `key` lacks the writer role, if it had that role and is removed.
fn find_revocation_count(membership: &Membership, key: &PublicKey) -> Option<u64> {
    if Access::of(Some(membership), key) != Access::Removed {
        return None;
    }
    let mut indexes = membership.list_change_indexes().into_iter();
    let index =
        indexes.rfind(|index| membership.get_roles_at(key, *index).contains(Role::Writer))?;
    Some(index + 1)
}

fn send_answer(context: &mut Context, requester: Requester, signed: SignedRevocation) {
    match requester {
        Requester::Writer => deliver_revocation(&mut context.peers, signed),
        Requester::Relay(responder) => responder.send_response(&mut context.env, &signed),
    }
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
