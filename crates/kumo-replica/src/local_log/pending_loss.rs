//! A loss of data that a start has found. Its record lasts until the node has caught up, whatever restarts in between.

use std::time::Duration;

use kumo_clock::Time;
use kumo_log::{EntryId, Head, Payload, codec};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_view::{ViewHandle, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, records::RecordKind, storage::ChainStorage},
    local_log::{
        last_term::LastTerm, peer_log_ends::PeerLogEnds, readiness::Readiness, writer::LocalWriter,
    },
};

/// The delay before an empty entry that the disk refused is appended again.
const BARRIER_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The key suffix of the record with the id of [`LossRecovery::barrier`].
const BARRIER_SUFFIX: &[u8] = b"b";

/// The key suffix of the record that an import or the operator has supplied the view since the last loss.
const ACCEPTED_VIEW_SUFFIX: &[u8] = b"a";

/// The key suffix of the record with the wall time at which the node accepted writes again after its last loss.
const RESUME_TIME_SUFFIX: &[u8] = b"t";

/// The key suffix of the record of [`read_surviving_count`].
const SURVIVING_COUNT_SUFFIX: &[u8] = b"s";

/// The key suffix of the record that no hub has agreed with the clock of the resume time.
const UNVERIFIED_TIME_SUFFIX: &[u8] = b"u";

/// The key suffix of the record that the hubs have replaced checkpoints which this disk has lost, while entries may
/// follow those.
const ABANDONED_SUFFIX: &[u8] = b"c";

/// How a disk lost data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LossKind {
    /// The storage knows whether that took checkpoints, or any of the node's unconfirmed writes.
    Damage,
    /// The disk is old or empty, so only a hub knows which of the node's own writes it lacks.
    Restore,
}

impl LossKind {
    pub fn read_record(storage: &Storage) -> Option<Self> {
        RecordKind::PendingLoss.read(storage, &[])
    }

    /// The records of a new loss of this kind.
    pub fn build_records(self) -> Vec<RecordChange> {
        vec![
            RecordChange::delete(&RecordKind::ChosenChain.build_key(&[])),
            RecordChange::put(&RecordKind::DataLoss.build_key(&[]), Vec::new()),
            self.build_record(),
            RecordChange::delete(&RecordKind::PendingLoss.build_key(ACCEPTED_VIEW_SUFFIX)),
            RecordChange::delete(&RecordKind::PendingLoss.build_key(SURVIVING_COUNT_SUFFIX)),
            build_barrier_deletion(),
        ]
    }

    fn build_record(self) -> RecordChange {
        RecordChange::put(
            &RecordKind::PendingLoss.build_key(&[]),
            codec::encode(&self),
        )
    }
}

/// Whether [`record_accepted_view`] has succeeded since the last loss.
pub(super) fn has_accepted_view(storage: &Storage) -> bool {
    (storage.get_record(&RecordKind::PendingLoss.build_key(ACCEPTED_VIEW_SUFFIX))).is_some()
}

pub(super) fn record_accepted_view(storage: &mut Storage) {
    let key = RecordKind::PendingLoss.build_key(ACCEPTED_VIEW_SUFFIX);
    if let Err(error) = storage.put_record(&key, Vec::new()) {
        tracing::warn!("cannot record that the view is accepted: {error}");
    }
}

/// Whether a staged entry may follow a checkpoint that damage took, and that the hubs have given up.
pub(super) fn has_abandoned_checkpoints(storage: &Storage) -> bool {
    (storage.get_record(&RecordKind::PendingLoss.build_key(ABANDONED_SUFFIX))).is_some()
}

/// The wall time at which the node accepted writes again after it last lost some. No lost write is later.
pub(super) fn read_resume_time_ms(storage: &Storage) -> Option<i64> {
    RecordKind::PendingLoss.read(storage, RESUME_TIME_SUFFIX)
}

/// The index of the checkpoint that confirmed the last entry of the member from before its last loss, or 0.
/// The lost writes follow that entry.
pub(super) fn read_surviving_count(storage: &Storage) -> Option<u64> {
    RecordKind::PendingLoss.read(storage, SURVIVING_COUNT_SUFFIX)
}

/// Whether a sample shows that `time` is close to a hub's, after any correction.
fn agrees_with_hub(time: Time) -> bool {
    (time.clock).is_some_and(|clock| {
        clock.is_confirmed || (clock.sample.is_some() && !clock.has_unresolved_difference())
    })
}

fn build_barrier_deletion() -> RecordChange {
    RecordChange::delete(&RecordKind::PendingLoss.build_key(BARRIER_SUFFIX))
}

/// Collects the evidence that ends a pending loss. No timeout does.
#[derive(Debug)]
pub(crate) struct LossRecovery {
    pub peer_ends: PeerLogEnds,
    last_term: LastTerm,
    /// The checkpoint count at which this process first had every checkpoint that damage took.
    repaired_count: Option<u64>,
    /// An empty entry from after the loss. Its checkpoint follows all that any hub had confirmed before the loss, whereas
    /// a hub's own count may lag. Bundles may take days to carry it, so it outlasts the process.
    barrier: Option<EntryId>,
    /// The checkpoint count at which this process began to serve clients.
    first_count: Option<u64>,
    retry_at: Duration,
    /// Whether this process has stored the record of [`read_resume_time_ms`].
    has_resume_time: bool,
    /// Whether the record with [`UNVERIFIED_TIME_SUFFIX`] exists.
    has_unverified_time: bool,
}

impl LossRecovery {
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        view.set_loss_checkpoint_count(RecordKind::LossEnd.read(storage, &[]).unwrap_or(0));
        Self {
            peer_ends: PeerLogEnds::read(storage),
            last_term: LastTerm::open(storage),
            repaired_count: None,
            barrier: RecordKind::PendingLoss.read(storage, BARRIER_SUFFIX),
            first_count: None,
            retry_at: Duration::ZERO,
            has_resume_time: false,
            has_unverified_time: storage
                .get_record(&RecordKind::PendingLoss.build_key(UNVERIFIED_TIME_SUFFIX))
                .is_some(),
        }
    }

    /// Stores the present time as the resume time, and returns whether that succeeded.
    fn store_resume_time(&mut self, context: &mut Context) -> bool {
        let [time_key, unverified_key] = [RESUME_TIME_SUFFIX, UNVERIFIED_TIME_SUFFIX]
            .map(|suffix| RecordKind::PendingLoss.build_key(suffix));
        let time = context.env.time();
        let is_verified = agrees_with_hub(time);
        let mut changes = vec![
            RecordChange::put(&time_key, codec::encode(&time.compute_timestamp_ms())),
            match is_verified {
                true => RecordChange::delete(&unverified_key),
                false => RecordChange::put(&unverified_key, Vec::new()),
            },
        ];
        // Later, the chain also has entries from after the loss.
        if !self.has_unverified_time && read_surviving_count(&context.storage).is_none() {
            let logs = context
                .storage
                .chain()
                .logs()
                .iter_writer_logs(context.env.key());
            let count = logs
                .map(|(_, state)| state.checkpoint_index)
                .max()
                .unwrap_or(0);
            let key = RecordKind::PendingLoss.build_key(SURVIVING_COUNT_SUFFIX);
            changes.push(RecordChange::put(&key, codec::encode(&count)));
        }
        let is_stored = context.storage.change_records(changes).is_ok();
        if is_stored {
            self.has_unverified_time = !is_verified;
        }
        is_stored
    }

    /// Records the chain's term, after it has checked that the chain has the checkpoints that the disk lost, and no others.
    pub fn track_term(&mut self, context: &mut Context, readiness: &mut Readiness) {
        let is_contradicted = self.last_term.is_contradicted(context);
        if is_contradicted && readiness.pending_loss.is_some() {
            record_abandonment(&mut context.storage, readiness);
        }
        self.last_term.update_record(context, is_contradicted);
    }

    /// Ends the pending loss once the node serves clients, and its view has every earlier write of its member.
    pub fn advance(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        writer: &mut LocalWriter,
        readiness: &mut Readiness,
    ) {
        self.track_term(context, readiness);
        if readiness.pending_loss.is_none()
            && context.storage.graph().counts().staged == 0
            && has_abandoned_checkpoints(&context.storage)
        {
            // A failed deletion is repeated.
            let key = RecordKind::PendingLoss.build_key(ABANDONED_SUFFIX);
            let _ = context.storage.delete_record(&key);
        }
        // The clock may have been corrected or set by any amount since the resume time.
        if self.has_unverified_time && agrees_with_hub(context.env.time()) {
            self.store_resume_time(context);
        }
        let Some(kind) = readiness.pending_loss.filter(|_| readiness.is_writable()) else {
            return;
        };
        let may_lack_writes =
            kind == LossKind::Restore || !context.storage.list_losses().is_empty();
        if may_lack_writes && !self.has_resume_time {
            self.has_resume_time = self.store_resume_time(context);
        }
        let Some(reader) = view.read(ViewKind::Latest) else {
            return;
        };
        let view_count = reader.chain().checkpoint_count();
        let is_recovered = if kind == LossKind::Damage && !context.storage.lacks_lost_checkpoints()
        {
            view_count >= *(self.repaired_count).get_or_insert(context.storage.checkpoint_count())
        } else {
            let has_quorum = context.peers.local_status().quorum_distance.is_some();
            // A site without a link gets its checkpoints from bundles, directly or through a neighbour.
            let gets_checkpoints = has_quorum
                || self.barrier.is_some()
                || readiness.has_imported_chain()
                || view_count
                    > *self
                        .first_count
                        .get_or_insert(context.storage.checkpoint_count());
            gets_checkpoints
                && self.peer_ends.poll_answers(context)
                && self.poll_barrier(context, &reader, writer)
                && (!has_quorum
                    || (readiness.hub_checkpoint_count).is_some_and(|count| view_count >= count))
                && self.peer_ends.find_missing_end(&reader).is_none()
        };
        if is_recovered {
            // The barrier's checkpoint has the index of a lost one.
            if context.storage.lacks_lost_checkpoints() {
                record_abandonment(&mut context.storage, readiness);
                self.last_term.update_record(context, true);
            }
            let is_restore = readiness.pending_loss == Some(LossKind::Restore);
            (readiness.pending_loss, self.barrier) = (None, None);
            context.env.wake_now();
            let mut changes = vec![
                RecordChange::delete(&RecordKind::PendingLoss.build_key(&[])),
                PeerLogEnds::build_record_deletion(),
                build_barrier_deletion(),
            ];
            changes.extend(is_restore.then(|| publish_loss_end(view, view_count)));
            if let Err(error) = context.storage.change_records(changes) {
                tracing::warn!(
                    "cannot record the end of the catch-up, so the next start repeats it: {error}"
                );
            }
        }
    }

    /// The status problem of a node that waits for own entries which a peer has reported.
    pub fn describe_problem(&self, view: &ViewHandle, readiness: &Readiness) -> Option<String> {
        readiness.pending_loss?;
        let Head { log, length } =
            (self.peer_ends).find_missing_end(&view.read(ViewKind::Latest)?)?;
        Some(format!(
            "this node's disk has lost its entry {log}:{}, which a peer stores; protected stock and guarantees wait until \
             that peer has uploaded it. If that peer is destroyed, run `kumo storage acknowledge-loss`",
            length - 1
        ))
    }

    /// Returns whether `view` has the barrier as confirmed, and appends the barrier if the node stores none.
    fn poll_barrier(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        view: &ViewReader,
        writer: &mut LocalWriter,
    ) -> bool {
        match self.barrier {
            Some(id) if view.chain().get_log_length(&id.log) > id.index => return true,
            Some(id) if storage.graph().get_held_length(&id.log) > id.index => {}
            _ if env.is_due(self.retry_at) => {
                self.retry_at = env.now() + BARRIER_RETRY_DELAY;
                env.wake_at(self.retry_at);
                self.barrier = (writer.write_control_entry(storage, env, &[], Payload::Empty)).ok();
                let key = RecordKind::PendingLoss.build_key(BARRIER_SUFFIX);
                if let Some(id) = self.barrier
                    && let Err(error) = storage.put_record(&key, codec::encode(&id))
                {
                    tracing::warn!(
                        "cannot record the entry whose confirmation ends the loss: {error}"
                    );
                }
            }
            _ => {}
        }
        false
    }
}

/// Tells `view` that writes before `checkpoint_count` may be destroyed, and returns the record of that.
fn publish_loss_end(view: &ViewHandle, checkpoint_count: u64) -> RecordChange {
    view.set_loss_checkpoint_count(checkpoint_count);
    RecordChange::put(
        &RecordKind::LossEnd.build_key(&[]),
        codec::encode(&checkpoint_count),
    )
}

/// Ends the reported losses, as an operator asks. The destroyed writes may have spent rights that no stored checkpoint
/// has, so the node then recovers as after a restore.
pub(crate) fn acknowledge_losses(
    storage: &mut ChainStorage,
    view: &ViewHandle,
    readiness: &mut Readiness,
) -> Result<(), StoreError> {
    if !storage.list_losses().is_empty() {
        // A node without a chain records the end of its loss once it has recovered.
        let end_record =
            (storage.has_chain()).then(|| publish_loss_end(view, storage.checkpoint_count()));
        let records = (end_record.into_iter()).chain([LossKind::Restore.build_record()]);
        storage.change_records(records.collect())?;
        readiness.pending_loss = Some(LossKind::Restore);
    }
    storage.acknowledge_losses()
}

/// Gives up the checkpoints that damage took, as an operator asks.
pub(crate) fn abandon_lost_checkpoints(storage: &mut ChainStorage, readiness: &mut Readiness) {
    if readiness.pending_loss.is_some() && storage.lacks_lost_checkpoints() {
        record_abandonment(storage, readiness);
    }
}

/// Other checkpoints get the indexes of the lost ones, whose writes may have spent rights, so the node recovers as after
/// a restore.
fn record_abandonment(storage: &mut ChainStorage, readiness: &mut Readiness) {
    readiness.pending_loss = Some(LossKind::Restore);
    let key = RecordKind::PendingLoss.build_key(ABANDONED_SUFFIX);
    let changes = vec![
        LossKind::Restore.build_record(),
        RecordChange::put(&key, Vec::new()),
    ];
    if let Err(error) = storage.change_records(changes) {
        tracing::warn!("cannot record that the lost checkpoints are abandoned: {error}");
    }
}

/// Whether the disk may lack a write that this node has saved, whatever the cause.
pub(crate) fn may_lack_own_writes(
    storage: &ChainStorage,
    writer: &LocalWriter,
    readiness: &Readiness,
) -> bool {
    readiness.pending_loss.is_some()
        || !storage.list_losses().is_empty()
        || writer.local_heads().has_staged_writes(storage)
}
