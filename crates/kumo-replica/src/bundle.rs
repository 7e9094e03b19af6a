//! Export and import of bundles: the messages of a sync, carried in a file.

use std::{collections::BTreeMap, ops::Range};

use kumo_log::{
    LogId,
    batch::{Batch, read_directory},
};
use kumo_store::StoreError;
use kumo_sync::replication::{LocalLogs, Message};

use crate::checkpoint_limits::check_message_limits;
use crate::{
    Replica, Reply, RequestError, checkpoint_intake::IntakeError, checkpoint_supply::MESSAGE_BYTES,
    entry_intake::BatchError, local_logs::StoredLogs,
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

impl Replica {
    pub(crate) fn export_records(
        &mut self,
        cursor: Option<ExportCursor>,
        first_checkpoint: Option<u64>,
    ) -> Result<Reply, RequestError> {
        let chain = self
            .storage
            .chain()
            .cloned()
            .ok_or(RequestError::CatchingUp)?;
        let mut records = Vec::new();
        let mut cursor = cursor.unwrap_or_else(|| {
            records.push(Message::Genesis(chain.genesis().clone()).encode());
            let first_stored = self.storage.history().get_first_index();
            ExportCursor {
                next_index: first_checkpoint.unwrap_or(first_stored),
                pending: None,
            }
        });
        while records.iter().map(bytes::Bytes::len).sum::<usize>() < PAGE_BYTES {
            let message = if cursor.next_index < chain.checkpoint_count() {
                let items =
                    self.read_checkpoint_items(cursor.next_index..u64::MAX, None, MESSAGE_BYTES)?;
                cursor.next_index += items.len() as u64;
                Message::Checkpoints(items)
            } else {
                // Own entries need no limit, since the reply waits until they are durable.
                let no_limits = BTreeMap::new();
                let mut logs = StoredLogs::open(&mut self.storage, &no_limits)
                    .ok_or(RequestError::CatchingUp)?;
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

    /// Verifies and stores one record as it would a peer's message.
    pub(crate) fn import_record(&mut self, record: &[u8]) -> Result<Reply, RequestError> {
        let message = Message::decode(record).map_err(to_invalid_record)?;
        let has_checkpoints = matches!(message, Message::Checkpoints(_));
        self.import_message(message)?;
        Ok(Reply::Imported { has_checkpoints })
    }

    fn import_message(&mut self, message: Message) -> Result<(), RequestError> {
        match message {
            Message::Genesis(genesis) => {
                let (actual, expected) = (genesis.compute_id(), self.config.database);
                if actual != expected {
                    return Err(to_invalid_record(format!(
                        "the bundle is of database {actual}, not {expected}"
                    )));
                }
                Ok(self.install_genesis(genesis)?)
            }
            Message::Checkpoints(items) => {
                check_message_limits(&items).map_err(to_invalid_record)?;
                self.readiness.begin_import();
                self.receive_checkpoints(None, items)
                    .map_err(|error| match error {
                        IntakeError::Store(error) => convert_store_error(error),
                        error => to_invalid_record(error),
                    })
            }
            Message::Batch(bytes) => {
                let directory = read_directory(&bytes).map_err(to_invalid_record)?;
                self.store_batch(bytes, &directory, None, None)
                    .map_err(|error| match error {
                        BatchError::Store(error) => convert_store_error(error),
                        error => to_invalid_record(error),
                    })?;
                match directory.iter().find(|run| !self.is_stored(run)) {
                    None => Ok(()),
                    Some(run) => Err(to_invalid_record(format!(
                        "entries {} to {} of log {} do not follow what this node stores; \
                         export the bundle from an earlier checkpoint",
                        run.start, run.end, run.log
                    ))),
                }
            }
            _ => Err(to_invalid_record(
                "the record is not a genesis record, checkpoint or batch",
            )),
        }
    }
}

/// The record with which a bundle carries `batch`.
pub fn encode_batch_record(batch: &Batch) -> bytes::Bytes {
    Message::Batch(batch.bytes().clone()).encode()
}

/// Tells a failure of the disk from a record that storage refuses.
fn convert_store_error(error: StoreError) -> RequestError {
    match error {
        StoreError::Io { .. } | StoreError::Stopped { .. } => error.into(),
        error => to_invalid_record(error),
    }
}

fn to_invalid_record(cause: impl ToString) -> RequestError {
    RequestError::InvalidRecord(cause.to_string())
}
