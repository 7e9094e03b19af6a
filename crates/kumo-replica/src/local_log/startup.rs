//! What a new process concludes from its disk and boot marker, and the inputs of `Readiness`.

use std::io;

use kumo_chain::{ChainState, Genesis, Role};
use kumo_confirm::ChainSize;
use kumo_store::{MirrorFilter, Storage, blob::create_flag_file};
use kumo_sync::replication::{Access, EntryExchange};
use kumo_view::{ViewHandle, ViewKind};

use crate::{
    OpenError, ReplicaConfig,
    context::{
        Context, confirmers::ConfirmerRole, event::Event, group_commit::Waiter, records::RecordKind,
    },
    local_log::{
        marker::MarkerState,
        pending_loss::{LossKind, has_accepted_view},
        readiness::{Observation, Origin, PeerReports, Readiness, Transition},
        written_chain::read_written_checkpoint_count,
    },
};

/// A copy of [`RecordKind::HasView`] outside the WAL, where one damaged frame can take every record.
const VIEW_FLAG_PATH: &str = "has-view";

/// The result of [`inspect_disk`].
pub(crate) struct DiskReport {
    pub origin: Origin,
    /// The confirmed length that the node had reached since boot.
    pub previous_confirmed_length: u64,
    pub has_lost_data: bool,
    /// Whether an import or the operator has supplied the view since that loss.
    pub is_view_accepted: bool,
    /// The loss that this or an earlier start found, if the node has yet to catch up after it.
    pub pending_loss: Option<LossKind>,
}

/// Mirrors this node's unconfirmed runs, the records that name its logs, those that retries need, and those of its losses.
pub(crate) fn start_mirror(config: &ReplicaConfig, storage: &mut Storage) {
    storage.start_mirror(MirrorFilter {
        writer: config.keypair.public_key(),
        is_mirrored_record: |key| {
            use RecordKind::{
                Idempotency, KnownLog, KnownRequestCount, LastChange, LastLog, PreviousLog,
                UntaggedEntry,
            };
            let kinds = [
                UntaggedEntry,
                LastLog,
                PreviousLog,
                LastChange,
                Idempotency,
                KnownRequestCount,
                KnownLog,
            ];
            kinds.iter().any(|kind| key.first() == Some(&(*kind as u8)))
        },
        is_loss_record: |key| {
            use RecordKind::{LossEnd, PendingLoss, UnfinishedImport};
            let kinds = [LossEnd, PendingLoss, UnfinishedImport];
            kinds.iter().any(|kind| key.first() == Some(&(*kind as u8)))
        },
    });
}

/// Compares the disk with the marker, and durably records a loss before anything can hide it.
pub(crate) fn inspect_disk(
    config: &ReplicaConfig,
    storage: &mut Storage,
    marker: &mut MarkerState,
) -> io::Result<DiskReport> {
    let stored_length = storage.chain().map(ChainState::confirmed_length);
    let is_damaged = storage.has_unhandled_loss();
    let has_started_before = storage.durable_stamp().storage_nonce.is_some();
    if marker.is_first_since_boot {
        storage.record_power_loss();
    }
    let is_empty = stored_length.is_none() && !RecordKind::FirstDisk.is_present(storage);
    if is_empty && marker.is_unused_key() {
        sync_record(storage, RecordKind::FirstDisk);
    }
    if lacks_certified_checkpoint(config, storage, marker) {
        // A checkpoint confirms at least one entry.
        marker.require_confirmed_length(stored_length.unwrap_or(0) + 1);
    }
    let is_shorter = stored_length.unwrap_or(0) < marker.confirmed_length();
    let is_replaced = match marker.matches_storage(storage) {
        Some(is_match) => !is_match,
        None => config.is_data_copied,
    };
    // An earlier process may have handled the damage that has shortened the chain.
    let is_shortened_by_damage = is_damaged
        || (storage.lacks_lost_checkpoints()
            && LossKind::read_record(storage) == Some(LossKind::Damage));
    let is_restored = is_replaced
        || (is_shorter && !is_shortened_by_damage)
        || (is_empty && !marker.is_unused_key());
    let has_lost_data = is_damaged || is_shorter || is_restored;
    let new_loss = has_lost_data.then_some(match is_restored {
        true => LossKind::Restore,
        false => LossKind::Damage,
    });
    let pending_loss = new_loss.max(LossKind::read_record(storage));
    let mut changes =
        (pending_loss.filter(|_| has_lost_data)).map_or(Vec::new(), LossKind::build_records);
    let report = storage.recovery_report();
    if !storage.has_mirror_kept_records() && (is_replaced || !report.wal_damage.is_empty()) {
        changes.extend(super::idempotency::records::build_reload_records(storage));
    }
    let votes = (marker.votes()).filter(|_| !(is_damaged || is_shorter || is_replaced));
    let nonce_hash = kumo_log::Hash::compute("kumo storage nonce", &[&config.seed]);
    let storage_nonce = u64::from_le_bytes(std::array::from_fn(|index| nonce_hash.0[index]));
    marker.start_process(storage, votes, storage_nonce, changes)?;
    if has_lost_data {
        sync_record(storage, RecordKind::DataLoss);
    }
    if is_damaged && RecordKind::DataLoss.is_present(storage) {
        // If this fails, the next process recovers once more.
        let _ = storage.mark_loss_handled();
    }
    let is_first_disk = stored_length.is_none()
        && RecordKind::FirstDisk.is_present(storage)
        && !(has_lost_data || RecordKind::DataLoss.is_present(storage));
    // An image of a first disk lacks the votes that its key has cast since. A node that has run and still waits for the
    // genesis record has only rebooted.
    let may_be_image = is_first_disk
        && (config.genesis.is_some() || !has_started_before)
        && !marker.is_unused_key()
        && marker.votes().is_none();
    if is_first_disk
        && !has_started_before
        && let Err(error) = storage.sync_now()
    {
        tracing::warn!("cannot sync the first storage nonce: {error}");
    }
    if may_be_image {
        sync_record(storage, RecordKind::DataLoss);
    }
    let origin = if has_usable_view(config, storage)? {
        Origin::View
    } else if config.genesis.is_some() && (marker.is_unused_key() || is_first_disk) {
        Origin::NewKey
    } else {
        Origin::NoView
    };
    Ok(DiskReport {
        origin,
        previous_confirmed_length: marker.confirmed_length().max(stored_length.unwrap_or(0)),
        pending_loss,
        is_view_accepted: !(has_lost_data || may_be_image) && has_accepted_view(storage),
        has_lost_data: has_lost_data || may_be_image || RecordKind::DataLoss.is_present(storage),
    })
}

fn read_stored_votes(storage: &Storage) -> kumo_confirm::Marker {
    (storage.get_record(&RecordKind::Vote.build_key(&[])))
        .and_then(|bytes| kumo_confirm::VoteRecord::decode(bytes).ok())
        .map_or_else(Default::default, |record| record.values())
}

/// Whether the only confirmer's disk has lost a vote for a checkpoint that it lacks. That vote was a certificate, so a
/// device can have shown the checkpoint before the marker had its confirmed length.
fn lacks_certified_checkpoint(
    config: &ReplicaConfig,
    storage: &Storage,
    marker: &MarkerState,
) -> bool {
    let (Some(chain), Some(votes)) = (storage.chain(), marker.votes()) else {
        return false;
    };
    let stored_votes = read_stored_votes(storage);
    let confirmers = chain.confirmers();
    confirmers.keys[..] == [config.keypair.public_key()]
        && confirmers.epoch == votes.epoch
        && chain.checkpoint_count() < votes.accepted.length
        && (stored_votes.epoch, stored_votes.accepted.length) < (votes.epoch, votes.accepted.length)
}

/// Whether an earlier process has caught up with this disk, and the chain still has this node's roles.
fn has_usable_view(config: &ReplicaConfig, storage: &Storage) -> io::Result<bool> {
    let Some(chain) = storage.chain() else {
        if has_view_flag(storage) {
            storage.file_system().remove_file(VIEW_FLAG_PATH)?;
            storage.file_system().sync_directory("")?;
        }
        return Ok(false);
    };
    // An operation is written only on a view, and only by a writer.
    let has_written = RecordKind::LastLog.is_present(storage);
    let (membership, key) = (chain.membership(), config.keypair.public_key());
    // A chain that has the role of the last write lacks it now only through a demotion.
    let covers_last_write = read_written_checkpoint_count(storage).is_some_and(|count| {
        count <= chain.checkpoint_count() && membership.has_ever_had_role(&key, Role::Writer)
    });
    let lacks_role = membership.get_member(&key).is_none()
        || (has_written
            && !covers_last_write
            && !membership.get_roles(&key).contains(Role::Writer));
    Ok(
        (has_written || RecordKind::HasView.is_present(storage) || has_view_flag(storage))
            && !(lacks_role && storage.lacks_lost_checkpoints()),
    )
}

fn has_view_flag(storage: &Storage) -> bool {
    storage.file_system().open_file(VIEW_FLAG_PATH).is_ok()
}

/// Creates the flag of a view. The history of that view must be durable.
fn create_view_flag(storage: &Storage) {
    if !has_view_flag(storage)
        && let Err(error) = create_flag_file(&**storage.file_system(), VIEW_FLAG_PATH)
    {
        tracing::warn!("cannot record that the node has a view: {error}");
    }
}

/// A node starts even on a full disk. The confirmation driver repeats a failed record of a data loss.
pub(crate) fn sync_record(storage: &mut Storage, kind: RecordKind) {
    let result = kind.set_present(storage, true);
    if let Err(error) = result.and_then(|()| storage.sync_now()) {
        tracing::warn!("cannot store the record {kind:?}: {error}");
    }
}

pub(crate) fn get_chain_size(chain: &ChainState) -> ChainSize {
    ChainSize {
        checkpoint_count: chain.checkpoint_count(),
        confirmed_length: chain.confirmed_length(),
    }
}

pub(crate) fn advance_readiness(
    role: ConfirmerRole,
    context: &mut Context,
    exchange: &EntryExchange,
    view: &ViewHandle,
    readiness: &mut Readiness,
) {
    if readiness.is_readable() {
        return;
    }
    let Some(reader) = view.read(ViewKind::Confirmed) else {
        return;
    };
    let iter_peers = || context.peers.iter().map(|(_, peer)| peer);
    for peer in
        iter_peers().filter(|peer| peer.checkpoint_count() > context.storage.checkpoint_count())
    {
        readiness.record_download_progress(peer.bulk_progress_at);
    }
    context.env.is_due(readiness.search_deadline());
    if readiness.has_imported_chain() {
        context.env.is_due(readiness.get_report_deadline());
    }
    if let Some(deadline) = readiness.get_restoration_deadline() {
        context.env.is_due(deadline);
    }
    let has_chosen_chain =
        context.storage.chosen_checkpoint.is_some() || readiness.has_imported_chain();
    let iter_ready_members = || {
        iter_peers().filter(|peer| {
            peer.access == Access::Member
                && !(peer.is_diverged() && has_chosen_chain)
                && peer.status.is_some_and(|status| !status.is_catching_up)
        })
    };

    let observation = Observation {
        view_size: get_chain_size(reader.chain()),
        is_member: reader
            .chain()
            .membership()
            .get_member(&context.env.key())
            .is_some(),
        is_confirmer: context.storage.is_confirmer(&context.env.key()),
        known_checkpoint_count: iter_peers()
            .map(|peer| peer.checkpoint_count())
            .fold(context.storage.checkpoint_count(), u64::max),
        has_ready_confirmer: role.is_leader
            || iter_ready_members().any(|peer| context.storage.is_confirmer(&peer.key)),
        ready_peer_checkpoint_count: iter_ready_members()
            .map(|peer| peer.checkpoint_count())
            .max()
            .or(role.is_leader.then(|| context.storage.checkpoint_count())),
    };
    while let Some(transition) =
        readiness.poll_transition(context.env.now(), &observation, |entries| {
            entries.poll_completion(context, exchange, view)
        })
    {
        if let Err(error) = RecordKind::HasView.set_present(&mut context.storage, true) {
            tracing::warn!("cannot record that the node has a view: {error}");
        }
        create_view_flag(&context.storage);
        match transition {
            Transition::BecameWritable => context.env.emit_event(Event::MembersChanged),
            Transition::BecameReady => context
                .env
                .defer_until_durable(&context.storage, Waiter::Readable),
        }
        context.env.wake_now();
    }
}

pub(crate) fn covers_known_checkpoints(
    context: &Context,
    readiness: &Readiness,
    size: ChainSize,
    proven_count: u64,
) -> bool {
    let find_max_count = |is_member: bool| {
        let peers = context.peers.iter().map(|(_, peer)| peer);
        peers
            .filter(|peer| peer.status.is_some() && (peer.access == Access::Member) == is_member)
            .map(|peer| peer.checkpoint_count())
            .max()
    };
    let is_only_member = context.storage.chain().membership().member_count() == 1;
    let reports = PeerReports {
        member_checkpoint_count: find_max_count(true).or(is_only_member.then_some(0)),
        non_member_checkpoint_count: find_max_count(false).unwrap_or(0),
        proven_checkpoint_count: (context.peers.iter())
            .filter(|(_, peer)| context.storage.is_confirmer(&peer.key))
            .map(|(_, peer)| peer.checkpoint_count())
            .fold(proven_count, u64::max),
    };
    readiness.covers_known_checkpoints(context.env.now(), size, reports)
}

/// Checks that the stored data, or else the given genesis record, is of the configured database.
pub(crate) fn check_database(config: &ReplicaConfig, storage: &Storage) -> Result<(), OpenError> {
    let (stored_database, expected) = (
        storage.chain().map(|chain| *chain.database()),
        config.database,
    );
    match stored_database.or(config.genesis.as_ref().map(Genesis::compute_id)) {
        Some(actual) if actual != expected => Err(OpenError::WrongDatabase { actual, expected }),
        _ => Ok(()),
    }
}
