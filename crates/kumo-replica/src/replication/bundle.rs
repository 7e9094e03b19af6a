//! Export and import of bundles: the messages of a sync, carried in a file.

pub(crate) mod history;
pub(crate) mod import;
pub(crate) mod view;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use kumo_chain::{Genesis, Role};
use kumo_log::{
    DatabaseId, EntryId, Hash, LogId, PublicKey,
    batch::{Batch, split_runs},
    codec,
};
use kumo_order::recovery::ChainPosition;
use kumo_store::{StoreError, snapshot::SnapshotStore};
use kumo_sync::replication::{
    Access, CheckpointItem, EntryExchange, Message, checkpoint_limits::check_message_limits,
};
use kumo_sync::snapshot::SharedSnapshot;

use self::view::{PinnedSnapshot, VIEW_PREFIX, ViewCursor, ViewRecord};
use crate::{
    Reply, RequestError,
    context::{
        Context, environment::Environment, event::Event, records::RecordKind, storage::ChainStorage,
    },
    local_log::{readiness::Readiness, written_chain::find_lost_position},
    replication::checkpoint_supply::{MESSAGE_BYTES, read_checkpoint_items},
};

/// The entry bytes in one batch of a bundle. Larger batches compress better.
const BATCH_BYTES: usize = 2 << 20;

/// The bytes from which a page of an export takes no further record.
const PAGE_BYTES: usize = 1 << 20;

/// Starts a batch without runs that has a certified snapshot's manifest, in version 1. Releases up to 0.3.0 ignore the rest.
const SNAPSHOT_PREFIX: &[u8] = b"\x01\x00snapshot\x01";

/// Whether the batch record `bytes` of a bundle has a snapshot's manifest or a part of a view, instead of entries.
pub fn is_snapshot_record(bytes: &[u8]) -> bool {
    bytes.starts_with(SNAPSHOT_PREFIX) || bytes.starts_with(VIEW_PREFIX)
}

/// The progress of an export.
#[derive(Clone, Debug)]
pub struct ExportCursor {
    /// The pages of the legacy rows, which precede the checkpoints.
    legacy_pages: VecDeque<Bytes>,
    /// The view for an importer whose chain does not reach the first checkpoint.
    view: Option<Box<ViewCursor>>,
    next_index: u64,
    /// Follows the checkpoints, if they do not identify the chain of the unconfirmed entries.
    position: Option<Bytes>,
    /// The manifest of the stored snapshot, before which a device without a link can prune.
    snapshot: Option<Bytes>,
    /// The unconfirmed entries to export, once the checkpoints have been.
    pending: Option<BTreeMap<LogId, Range<u64>>>,
    /// The batches of the entries that no peer is sent, which come last.
    withheld: Option<VecDeque<Bytes>>,
}

/// A record that belongs to this database, and is within the limits of a message.
pub(crate) enum BundleRecord {
    Genesis(Genesis),
    Checkpoints(Vec<CheckpointItem>),
    Position((ChainPosition, Vec<(u64, kumo_chain::LogUpdate)>)),
    LegacyPage(Bytes),
    Snapshot(SharedSnapshot),
    View(ViewRecord),
    Batch(Bytes),
}

impl BundleRecord {
    pub fn decode(
        record: &[u8],
        expected: DatabaseId,
        limit: kumo_log::codec::MemoryLimit,
    ) -> Result<Self, RequestError> {
        match Message::decode_within(record, limit).map_err(to_invalid_record)? {
            Message::Genesis(genesis) => match genesis.compute_id() {
                actual if actual == expected => Ok(Self::Genesis(genesis)),
                actual => Err(to_invalid_record(format!(
                    "the bundle is of database {actual}, not {expected}"
                ))),
            },
            Message::Checkpoints(items) => {
                check_message_limits(&items).map_err(to_invalid_record)?;
                Ok(Self::Checkpoints(items))
            }
            Message::Batch(bytes) if kumo_view::legacy_pages::is_legacy_page(&bytes) => {
                Ok(Self::LegacyPage(bytes))
            }
            Message::Batch(bytes) if bytes.starts_with(VIEW_PREFIX) => {
                codec::decode_within("view record", &bytes[VIEW_PREFIX.len()..], limit)
                    .map(Self::View)
                    .map_err(to_invalid_record)
            }
            Message::Batch(bytes) if is_snapshot_record(&bytes) => {
                codec::decode_within("snapshot", &bytes[SNAPSHOT_PREFIX.len()..], limit)
                    .map(Self::Snapshot)
                    .map_err(to_invalid_record)
            }
            Message::Batch(bytes) => Ok(ChainPosition::decode_with_log_ends(&bytes)
                .map_or(Self::Batch(bytes), Self::Position)),
            _ => Err(to_invalid_record(
                "the record is not a genesis record, checkpoint or batch",
            )),
        }
    }
}

/// Fails if the bundle of this node would lack data that its user expects. Returns the first checkpoint to export.
pub(crate) fn check_export(
    Context {
        storage,
        peers,
        env,
    }: &Context,
    readiness: &Readiness,
    has_final_legacy_rows: bool,
    mut first_checkpoint: Option<u64>,
) -> Result<Option<u64>, RequestError> {
    let key = &env.key();
    let is_removed = storage.get_roles(key).is_empty()
        || peers.iter().any(|(_, peer)| {
            peer.access == Access::Member
                && peer.status.is_some_and(|status| status.is_receiver_removed)
        });
    let was_confirmer = (storage.chain().membership()).has_ever_had_role(key, Role::Confirmer);
    // The increments of a backup start at a later checkpoint.
    if is_removed && was_confirmer {
        if first_checkpoint != Some(0) {
            return Err(RequestError::BackupOutdated);
        }
        // It may have pruned as a device, and has no other way to export its writes.
        first_checkpoint = Some(storage.history().get_first_index());
    }
    let is_backup = first_checkpoint.is_none() && storage.is_confirmer(key);
    if !readiness.has_view() || (is_backup && !readiness.is_readable()) {
        return Err(RequestError::CatchingUp);
    }
    // The bundle of a halted confirmer is the input of a merge.
    let must_be_complete = is_backup && !RecordKind::Conflict.is_present(storage);
    let history = storage.history();
    let default_index = if is_backup {
        0
    } else {
        history.get_first_index()
    };
    match history.find_missing_range(first_checkpoint.unwrap_or(default_index)) {
        Some(indexes) => Err(RequestError::HistoryMissing(indexes)),
        None if must_be_complete && !has_final_legacy_rows => {
            Err(RequestError::LegacyRowsUncertified)
        }
        None if must_be_complete && RecordKind::DataLoss.is_present(storage) => {
            Err(RequestError::BackupIncomplete)
        }
        None => Ok(first_checkpoint),
    }
}

/// What the first page of an export is made from.
#[derive(Default)]
pub(crate) struct ExportStart {
    pub first_checkpoint: Option<u64>,
    pub legacy_pages: Vec<Bytes>,
    /// The stored snapshot, if the importer's chain is unknown.
    pub snapshot: Option<PinnedSnapshot>,
}

pub(crate) fn export_records(
    storage: &mut ChainStorage,
    exchange: &EntryExchange,
    key: &PublicKey,
    cursor: Option<ExportCursor>,
    start: ExportStart,
    mut read_chunk: impl FnMut(Hash) -> Option<Bytes>,
) -> Result<Reply, RequestError> {
    let chain = storage.chain().clone();
    let mut records = Vec::new();
    let mut cursor = cursor.unwrap_or_else(|| {
        records.push(Message::Genesis(chain.genesis().clone()).encode());
        let first_stored = storage.history().get_first_index();
        // The receiver compares the chains by the last checkpoint, even if it needs none.
        let count = chain.checkpoint_count();
        let last_index =
            (count.checked_sub(1)).filter(|index| storage.history().read_record(*index).is_ok());
        let position = (count > 0 && last_index.is_none()).then(|| {
            ChainPosition {
                checkpoint_count: count,
                last_hash: chain.last_hash(),
            }
            .encode_batch(&history::list_log_ends(&chain))
        });
        let snapshot = SnapshotStore::new(storage.file_system().clone()).read_committed();
        let next_index =
            (start.first_checkpoint.unwrap_or(first_stored)).min(last_index.unwrap_or(count));
        let view_snapshot = start.snapshot.filter(|snapshot| {
            next_index > 0 && (next_index..=count).contains(&snapshot.manifest.checkpoint_count)
        });
        ExportCursor {
            view: view_snapshot.map(|snapshot| Box::new(ViewCursor::new(snapshot, next_index))),
            snapshot: (snapshot.ok().flatten())
                .map(|snapshot| [SNAPSHOT_PREFIX, &codec::encode(&snapshot)].concat().into()),
            legacy_pages: start.legacy_pages.into(),
            position: find_lost_position(storage, key)
                .map(|lost| lost.encode_batch(&[]))
                .or(position),
            next_index,
            pending: None,
            withheld: None,
        }
    });
    while records.iter().map(Bytes::len).sum::<usize>() < PAGE_BYTES {
        let message = if let Some(page) = cursor.legacy_pages.pop_front() {
            Message::Batch(page)
        } else if let Some(record) =
            (cursor.view.as_mut()).and_then(|view| view.encode_next(&mut read_chunk))
        {
            Message::Batch(record)
        } else if cursor.next_index < chain.checkpoint_count() {
            // An importer of the view skips the records before it whole.
            let view_count =
                (cursor.view.as_ref()).map(|view| view.snapshot.manifest.checkpoint_count);
            let end = view_count.filter(|count| *count > cursor.next_index);
            let items = read_checkpoint_items(
                storage,
                exchange,
                cursor.next_index..end.unwrap_or(u64::MAX),
                None,
                MESSAGE_BYTES,
            )?;
            cursor.next_index += items.len() as u64;
            Message::Checkpoints(items)
        } else if let Some(position) = cursor.position.take() {
            Message::Batch(position)
        } else if let Some(snapshot) = cursor.snapshot.take() {
            Message::Batch(snapshot)
        } else {
            match take_entry_batch(storage, key, &mut cursor)? {
                Some(batch) => Message::Batch(batch),
                None => {
                    return Ok(Reply::Records {
                        records,
                        next: None,
                        chain: Box::new(chain),
                    });
                }
            }
        };
        records.push(message.encode());
    }
    Ok(Reply::Records {
        records,
        next: Some(cursor),
        chain: Box::new(chain),
    })
}

/// The next batch of unconfirmed entries. Own entries need no limit, since the reply waits until they are durable.
fn take_entry_batch(
    storage: &mut ChainStorage,
    key: &PublicKey,
    cursor: &mut ExportCursor,
) -> Result<Option<Bytes>, StoreError> {
    let withheld = match &mut cursor.withheld {
        Some(batches) => batches,
        batches => batches.insert(encode_withheld_entries(storage, key)?),
    };
    let graph = storage.graph_mut();
    let pending = cursor.pending.get_or_insert_with(|| {
        let logs = graph.iter_logs();
        logs.map(|(log, _, lengths)| (log, lengths.confirmed..lengths.stored))
            .collect()
    });
    Ok((graph.next_batch(pending, BATCH_BYTES)?).or_else(|| withheld.pop_front()))
}

/// Encodes the entries that follow checkpoints which this node lacks, and then those that follow a lost entry.
fn encode_withheld_entries(
    storage: &ChainStorage,
    key: &PublicKey,
) -> Result<VecDeque<Bytes>, StoreError> {
    let (graph, mut runs) = (storage.graph(), Vec::new());
    for (log, ..) in graph.iter_logs() {
        let mut index = graph.get_relayable_length(&log);
        while let Some(run) = graph.load_run(EntryId { log, index })? {
            index = run.slice.end();
            runs.push(run);
        }
    }
    if storage.get_detached_entry_count() > 0 {
        let stored = storage.load_unconfirmed_runs(PublicKey::default(), usize::MAX)?;
        // An import would fail on the entries of a log that even a confirmer does not know.
        let is_confirmer = storage.is_confirmer(key);
        runs.extend(
            stored
                .into_iter()
                .filter(|run| !(is_confirmer && storage.is_detached_log_unknown(&run.slice.log)))
                .filter(|run| run.slice.start > graph.get_stored_length(&run.slice.log)),
        );
    }
    Ok(split_runs(&runs)
        .map(|runs| Batch::encode(runs).into_parts().0)
        .collect())
}

/// The record with which a bundle carries `batch`.
pub fn encode_batch_record(batch: &Batch) -> Bytes {
    Message::Batch(batch.bytes().clone()).encode()
}

/// Tells a failure of the disk from a record that storage refuses.
pub(crate) fn convert_store_error(error: StoreError) -> RequestError {
    match error {
        StoreError::Io { .. } | StoreError::Stopped { .. } => error.into(),
        error => to_invalid_record(error),
    }
}

/// Refuses a record whose `cause` is a takeover with `code` that the operator has not accepted.
pub(crate) fn refuse_takeover(
    env: &mut Environment,
    cause: &dyn std::fmt::Display,
    code: Hash,
) -> RequestError {
    env.emit_event(Event::TakeoverRefused(None, code));
    to_invalid_record(format!(
        "{cause}; anyone can forge one, so go on only if this bundle is your own backup, or the administrator \
         confirms the code: run `kumo recover accept {code} --yes`, restart the node, and import the bundle again"
    ))
}

pub(crate) fn to_invalid_record(cause: impl ToString) -> RequestError {
    RequestError::InvalidRecord(cause.to_string())
}
