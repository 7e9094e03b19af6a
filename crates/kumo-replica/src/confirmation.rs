//! Driving the confirmation state machine, and carrying its messages.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_chain::{Certificate, ChainState, Checkpoint};
use kumo_confirm::{
    Body, Config, Confirmer, DiskState, HashedCheckpoint, Output, Startup, VoteRecord,
};
use kumo_log::{Hash, Payload, PublicKey, codec, pack};
use kumo_sync::{
    replication::{Envelope, Message},
    topology::{LinkId, LinkKind},
};
use rand::RngExt;

use crate::{Replica, durability::Waiter, host::ConfirmerHost, records::RecordKind};

/// A confirmer that holds work but sees no checkpoint for this long reports no majority, so that the
/// work spreads unconfirmed.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before a write that storage refused is tried again.
const STORAGE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The most packs that are being fetched or wait to be checked.
const MAX_FETCHED_PACKS: usize = 16;

#[derive(Default)]
pub(crate) struct Confirmation {
    /// Absent before the genesis record is known, and while the state machine runs.
    machine: Option<Box<Confirmer>>,
    /// Whether this node is in the confirmer set, as of the last run of the state machine.
    is_confirmer: bool,
    /// Each accepted checkpoint that is not certified, and its pack, by the checkpoint's hash.
    pub bodies: BTreeMap<Hash, (HashedCheckpoint, Bytes)>,
    /// The packs that were requested from other confirmers, by checkpoint index and pack hash.
    pub fetched_packs: BTreeMap<(u64, Hash), Option<Bytes>>,
    /// The chain state after the last uncertified checkpoint that was examined.
    pub uncertified_state: Option<ChainState>,
    pub has_new_entries: bool,
    /// Whether storage refused a peer's entries, so that a leader must let another one confirm them.
    pub has_refused_entries: bool,
    /// When the chain last grew, or no entry last waited for confirmation.
    pub progress_at: Duration,
    /// For each confirmer, the peer that relayed its latest relayed message, and so has a link to it.
    relays: BTreeMap<PublicKey, PublicKey>,
    was_idle: bool,
    unsaved_vote: Option<VoteRecord>,
    /// Whether storage refused the last attempt to save the vote.
    is_vote_refused: bool,
    needs_fresh_entry: bool,
    /// Whether the process started with a disk that is known to have lost data.
    has_lost_data: bool,
}

impl Confirmation {
    pub fn new(has_lost_data: bool) -> Self {
        Self {
            has_lost_data,
            ..Self::default()
        }
    }

    pub fn machine(&self) -> Option<&Confirmer> {
        self.machine.as_deref()
    }

    pub fn is_confirmer(&self) -> bool {
        self.is_confirmer
    }

    pub fn get_leader(&self) -> Option<PublicKey> {
        self.machine()?.leader()
    }

    pub fn has_quorum(&self, now: Duration) -> bool {
        self.machine()
            .is_some_and(|machine| machine.has_quorum(now))
    }
}

impl Replica {
    /// Runs `action` on the state machine, if there is one.
    pub(crate) fn with_confirmer(
        &mut self,
        action: impl FnOnce(&mut Confirmer, &mut ConfirmerHost<'_>),
    ) {
        let Some(mut machine) = self
            .confirmation
            .machine
            .take()
            .or_else(|| self.start_confirmer())
        else {
            return;
        };
        action(&mut machine, &mut ConfirmerHost(self));
        self.confirmation.is_confirmer = machine.is_confirmer();
        let outputs: Vec<_> = std::iter::from_fn(|| machine.poll_output()).collect();
        self.confirmation.machine = Some(machine);
        outputs
            .into_iter()
            .for_each(|output| self.handle_confirmer_output(output));
    }

    pub(crate) fn advance_confirmation(&mut self) {
        let (now, has_new_entries) = (
            self.now(),
            std::mem::take(&mut self.confirmation.has_new_entries),
        );
        self.with_confirmer(|confirmer, host| {
            if has_new_entries {
                confirmer.on_entries_held();
            }
            confirmer.advance(now, host);
        });
        if let Some(deadline) = self
            .confirmation
            .machine()
            .and_then(Confirmer::next_deadline)
        {
            self.wake_at(deadline);
        }
        if self.confirmation.needs_fresh_entry {
            self.confirmation.needs_fresh_entry =
                self.write_control_entry(&[], Payload::Empty).is_err();
        }
        self.save_vote();
        self.update_loss_record();
        if self.confirmation.needs_fresh_entry || self.confirmation.unsaved_vote.is_some() {
            self.wake_at(now + STORAGE_RETRY_DELAY);
        }
        let is_idle = self
            .storage
            .graph()
            .is_none_or(|graph| graph.counts().held == 0);
        if std::mem::replace(&mut self.confirmation.was_idle, is_idle) || is_idle {
            self.confirmation.progress_at = now;
        }
        let checkpoint_count = self.get_checkpoint_count();
        self.confirmation
            .fetched_packs
            .retain(|(index, _), _| *index >= checkpoint_count);
        let is_leader = self.confirmation.get_leader() == Some(self.key);
        self.pack_jobs.discard_obsolete(checkpoint_count, is_leader);
    }

    /// Whether this node is a confirmer in a majority that makes progress.
    pub(crate) fn is_confirming(&self) -> bool {
        self.confirmation.has_quorum(self.now())
            && self.now() < self.confirmation.progress_at + STALL_TIMEOUT
    }

    pub(crate) fn handle_envelope(&mut self, peer: PublicKey, envelope: Envelope) {
        if let Envelope::Relayed {
            sender, recipient, ..
        } = envelope
            && recipient != self.key
        {
            // Relaying votes but no entries would keep a cut-off leader in place with nothing to propose.
            let is_relayed = sender == peer
                && self.is_confirmer_key(&sender)
                && !self.confirmation.has_refused_entries;
            if let Some(link) = self.peers.find_link(&recipient).filter(|_| is_relayed) {
                self.peers.send(link, &Message::Confirmer(envelope));
            }
            return;
        }
        let Some((sender, body)) = envelope.open(&self.config.database, peer) else {
            return;
        };
        let Ok(message) = codec::decode("confirmer message", &body) else {
            return;
        };
        if sender != peer && self.is_confirmer_key(&sender) && self.is_confirmer_key(&peer) {
            self.confirmation.relays.insert(sender, peer);
        }
        let now = self.now();
        self.with_confirmer(|confirmer, host| {
            confirmer.handle_message(now, &sender, message, host)
        });
    }

    /// An own entry that a power loss could take, with its idempotency key, must not leave this node.
    pub(crate) fn is_body_shareable(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.logs.iter().all(|update| {
            let length = self.own_logs.durable_lengths.get(&update.log);
            length.is_none_or(|length| update.length <= *length)
        })
    }

    pub(crate) fn handle_pack_request(&mut self, link: LinkId, pack_hash: Hash) {
        let mut bodies = self.confirmation.bodies.values();
        if let Some((checkpoint, pack)) =
            bodies.find(|(checkpoint, _)| checkpoint.pack_hash == pack_hash)
            && self.is_body_shareable(checkpoint)
            && self
                .peers
                .get(link)
                .is_some_and(|peer| peer.has_bulk_capacity())
        {
            self.peers.send(link, &Message::Pack(pack.clone()));
        }
    }

    pub(crate) fn handle_pack(&mut self, pack: Bytes) {
        let Ok(pack_hash) = pack::compute_hash(&pack) else {
            return;
        };
        for ((_, requested_hash), slot) in &mut self.confirmation.fetched_packs {
            if *requested_hash == pack_hash {
                *slot = Some(pack.clone());
                self.confirmation.has_new_entries = true;
            }
        }
    }

    /// Keeps a certificate that contradicts the chain, and stops voting for good.
    pub(crate) fn record_conflict(&mut self, certificate: &Certificate) {
        tracing::error!(vote = ?certificate.vote, "a valid certificate contradicts the confirmed chain");
        let key = RecordKind::Conflict.build_key(&[]);
        if let Err(error) = self.storage.put_record(&key, codec::encode(certificate)) {
            tracing::error!("cannot store the conflicting certificate: {error}");
        }
        self.with_confirmer(|confirmer, _| confirmer.halt());
    }

    pub(crate) fn is_confirmer_key(&self, key: &PublicKey) -> bool {
        self.storage
            .chain()
            .is_some_and(|chain| chain.confirmers().find_index(key).is_some())
    }

    fn start_confirmer(&mut self) -> Option<Box<Confirmer>> {
        let chain = self.storage.chain()?;
        for (_, (checkpoint, pack)) in
            RecordKind::Body.read_all::<(Checkpoint, Bytes)>(&self.storage)
        {
            let checkpoint = HashedCheckpoint::from(checkpoint);
            self.confirmation
                .bodies
                .insert(checkpoint.hash(), (checkpoint, pack));
        }
        let record = self.storage.get_record(&RecordKind::Vote.build_key(&[]));
        let startup = Startup {
            key: self.key,
            nonce: self.random.random(),
            record: record.and_then(|bytes| VoteRecord::decode(bytes).ok()),
            stored_bodies: self
                .confirmation
                .bodies
                .values()
                .map(|body| body.0.clone())
                .collect(),
            marker: self.marker.votes(),
            has_lost_data: self.confirmation.has_lost_data,
            planned_confirmer_count: (self.config.planned_confirmer_count)
                .unwrap_or_else(|| chain.genesis().get_planned_confirmer_count()),
        };
        let mut machine = Confirmer::new(self.time.monotonic, Config::default(), startup, chain);
        if self
            .storage
            .get_record(&RecordKind::Conflict.build_key(&[]))
            .is_some()
        {
            machine.halt();
        }
        Some(Box::new(machine))
    }

    fn handle_confirmer_output(&mut self, output: Output) {
        match output {
            // A candidate that cannot save its own promise would keep the others waiting for it.
            Output::Send { message, .. }
                if self.confirmation.is_vote_refused
                    && !matches!(message.body, Body::Resign { .. }) => {}
            Output::Send {
                recipients,
                message,
            } => {
                if matches!(&message.body, Body::Acknowledge { signatures, .. } if !signatures.is_empty())
                {
                    self.counters.acknowledgment_count += recipients.len() as u64;
                }
                self.send_to_confirmers(&recipients, &message);
            }
            Output::Persist(record) => self.confirmation.unsaved_vote = Some(record),
            Output::AppendFreshEntry => self.confirmation.needs_fresh_entry = true,
            Output::FetchBody { checkpoint, .. } if self.pack_jobs.is_encoding(&checkpoint) => {}
            Output::FetchBody { source, checkpoint } => self.request_pack(&source, &checkpoint),
            Output::FetchCertified {
                source,
                checkpoint_count,
            } => {
                if let Some(link) = self.peers.find_link(&source) {
                    self.peers.raise_checkpoint_count(link, checkpoint_count);
                }
            }
            Output::ProbeCompleted(id) => self.finish_majority_probe(id),
            Output::Conflict(certificate) => self.record_conflict(&certificate),
        }
    }

    fn save_vote(&mut self) {
        let Some(record) = &self.confirmation.unsaved_vote else {
            return;
        };
        match self
            .storage
            .put_record(&RecordKind::Vote.build_key(&[]), record.encode())
        {
            Ok(()) => {
                self.confirmation.unsaved_vote = None;
                self.confirmation.is_vote_refused = false;
                self.wait_for_sync(Waiter::Vote);
            }
            Err(error) => {
                self.confirmation.is_vote_refused = true;
                tracing::debug!("cannot store the vote record: {error}");
                self.with_confirmer(|confirmer, _| confirmer.on_persist_failed());
            }
        }
    }

    /// Keeps the record of a data loss until the sync of the vote that ends the recovery.
    fn update_loss_record(&mut self) {
        let Some(machine) = self.confirmation.machine() else {
            return;
        };
        let is_recovery_saved =
            machine.is_ending_recovery() && self.confirmation.unsaved_vote.is_none();
        let is_lost = machine.disk_state() == DiskState::Lost && !is_recovery_saved;
        if let Err(error) = RecordKind::DataLoss.set_present(&mut self.storage, is_lost) {
            tracing::debug!("cannot update the record of a data loss: {error}");
        }
    }

    /// Sends `message` to each recipient in a form that it can read. Without a link, its version is unknown.
    fn send_to_confirmers(&mut self, recipients: &[PublicKey], message: &kumo_confirm::Message) {
        let (upgraded, others): (Vec<_>, Vec<_>) = recipients.iter().partition(|key| {
            let peer = self
                .peers
                .find_link(key)
                .and_then(|link| self.peers.get(link));
            peer.is_some_and(|peer| peer.protocol_version >= 2)
        });
        self.send_envelopes(&upgraded, codec::encode(message).into());
        if !others.is_empty()
            && let Some(message) = message.to_version_1()
        {
            self.send_envelopes(&others, codec::encode(&message).into());
        }
    }

    /// Sends `body` to each recipient directly or, if there is no link, through two other confirmers.
    fn send_envelopes(&mut self, recipients: &[PublicKey], body: Bytes) {
        let direct = Message::Confirmer(Envelope::Direct(body.clone()));
        let (lane, bytes) = (direct.lane(), direct.encode());
        for recipient in recipients {
            if let Some(link) = self.peers.find_link(recipient) {
                self.peers.send_encoded(link, lane, bytes.clone());
                continue;
            }
            let relays = self.choose_relays(recipient);
            if !relays.is_empty() {
                let (keypair, database) = (&self.config.keypair, &self.config.database);
                let relayed =
                    Message::Confirmer(Envelope::sign(keypair, database, *recipient, body.clone()));
                relays
                    .into_iter()
                    .for_each(|link| self.peers.send(link, &relayed));
            }
        }
    }

    fn request_pack(&mut self, source: &PublicKey, checkpoint: &Checkpoint) {
        let packs = &mut self.confirmation.fetched_packs;
        let key = (checkpoint.index, checkpoint.pack_hash);
        if packs.len() >= MAX_FETCHED_PACKS && !packs.contains_key(&key) {
            packs.pop_last();
        }
        if packs.entry(key).or_default().is_none() {
            let direct = self.peers.find_link(source);
            for link in direct.map_or_else(|| self.choose_relays(source), |link| vec![link]) {
                self.peers
                    .send(link, &Message::PackRequest(checkpoint.pack_hash));
            }
        }
    }

    /// Two mesh links towards `recipient`: the one on which its latest relayed message arrived, if any, and
    /// random ones, which find another path when that one fails.
    fn choose_relays(&mut self, recipient: &PublicKey) -> Vec<LinkId> {
        let relay = self.confirmation.relays.get(recipient);
        let known = relay.and_then(|relay| self.peers.find_link(relay));
        let mesh = self
            .peers
            .iter()
            .filter(|(link, peer)| peer.kind == LinkKind::Mesh && Some(*link) != known);
        let random_count = 2 - usize::from(known.is_some());
        let mut links = rand::seq::IteratorRandom::sample(
            mesh.map(|(link, _)| link),
            &mut self.random,
            random_count,
        );
        links.extend(known);
        links
    }
}
