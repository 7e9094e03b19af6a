//! Export and import of bundles: the messages of a sync, carried in a file.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use kumo_chain::Genesis;
use kumo_log::{DatabaseId, LogId, batch::Batch};
use kumo_store::StoreError;
use kumo_sync::replication::{CheckpointItem, EntryExchange, LocalLogs, Message};

use crate::{
    Reply, RequestError,
    replication::{
        checkpoint_limits::check_message_limits,
        checkpoint_supply::{MESSAGE_BYTES, read_checkpoint_items},
        local_logs::StoredLogs,
    },
    storage::ChainStorage,
};

/// The entry bytes in one batch of a bundle. Larger batches compress better.
const BATCH_BYTES: usize = 2 << 20;

/// The bytes from which a page of an export takes no further record.
const PAGE_BYTES: usize = 1 << 20;

/// The progress of an export.
#[derive(Clone, Debug)]
pub struct ExportCursor {
    next_index: u64,
    /// The unconfirmed entries to export, once the checkpoints have been.
    pending: Option<BTreeMap<LogId, Range<u64>>>,
}

/// A record that belongs to this database, and is within the limits of a message.
pub(crate) enum BundleRecord {
    Genesis(Genesis),
    Checkpoints(Vec<CheckpointItem>),
    Batch(Bytes),
}

impl BundleRecord {
    pub fn decode(record: &[u8], expected: DatabaseId) -> Result<Self, RequestError> {
        match Message::decode(record).map_err(to_invalid_record)? {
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
            Message::Batch(bytes) => Ok(Self::Batch(bytes)),
            _ => Err(to_invalid_record(
                "the record is not a genesis record, checkpoint or batch",
            )),
        }
    }
}

pub(crate) fn export_records(
    storage: &mut ChainStorage,
    exchange: &EntryExchange,
    cursor: Option<ExportCursor>,
    first_checkpoint: Option<u64>,
) -> Result<Reply, RequestError> {
    let chain = storage.chain().clone();
    let mut records = Vec::new();
    let mut cursor = cursor.unwrap_or_else(|| {
        records.push(Message::Genesis(chain.genesis().clone()).encode());
        let first_stored = storage.history().get_first_index();
        ExportCursor {
            next_index: first_checkpoint.unwrap_or(first_stored),
            pending: None,
        }
    });
    while records.iter().map(Bytes::len).sum::<usize>() < PAGE_BYTES {
        let message = if cursor.next_index < chain.checkpoint_count() {
            let items = read_checkpoint_items(
                storage,
                exchange,
                cursor.next_index..u64::MAX,
                None,
                MESSAGE_BYTES,
            )?;
            cursor.next_index += items.len() as u64;
            Message::Checkpoints(items)
        } else {
            // Own entries need no limit, since the reply waits until they are durable.
            let no_limits = BTreeMap::new();
            let mut logs = StoredLogs::new(storage, &no_limits);
            let pending = cursor.pending.get_or_insert_with(|| {
                logs.list_logs()
                    .into_iter()
                    .map(|log| (log, logs.get_available(&log)))
                    .collect()
            });
            match logs.take_batch(pending, BATCH_BYTES) {
                Some(batch) => Message::Batch(batch),
                None => {
                    return Ok(Reply::Records {
                        records,
                        next: None,
                    });
                }
            }
        };
        records.push(message.encode());
    }
    Ok(Reply::Records {
        records,
        next: Some(cursor),
    })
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

pub(crate) fn to_invalid_record(cause: impl ToString) -> RequestError {
    RequestError::InvalidRecord(cause.to_string())
}
