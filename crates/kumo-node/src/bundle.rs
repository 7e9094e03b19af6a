//! Synchronization through a file. `docs/formats/bundle.md` describes the bytes.
//!
//! The file's checksums only detect damage. The replica verifies each record like a peer's message.

mod encryption;
mod export;
pub(crate) mod framing;
mod increments;
mod key_query;
mod record_stack;
mod stated_length;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use kumo_log::{DatabaseId, batch::Batch};
use kumo_replica::{Reply, Request, encode_batch_record};
use kumo_sync::replication::Message;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

pub use self::encryption::{BundleKey, BundleKeys, BundleRecipient, ParseKeyError};
pub use self::export::ExportOptions;
pub use self::framing::BundleHeader;
pub(crate) use self::framing::BundleReader;
use self::framing::{ENCRYPTED_VERSION, write_record};
use self::record_stack::RecordStack;
use self::stated_length::{decode_length_record, encode_length_record};
use crate::{Node, NodeError, RequestError};

const BACKFILL_RETRY_DELAY: Duration = Duration::from_millis(10);
const VIEW_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A bundle could not be written or read.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BundleError {
    /// The input does not start like a bundle.
    #[error("the file is not a kumo bundle")]
    NotABundle,
    /// The bundle has a newer format.
    #[error("bundle format version is {0}; this program reads versions 1 to {ENCRYPTED_VERSION}")]
    Version(u8),
    /// The bundle is from another database.
    #[error("the bundle belongs to database {actual}, and this node to {expected}")]
    Database {
        /// The node's database.
        expected: DatabaseId,
        /// The bundle's database.
        actual: DatabaseId,
    },
    /// The bundle is encrypted, and not to this node.
    #[error(
        "the bundle is encrypted to the members that its exporter knew, and this node was not one of them; connect it to a hub, \
         export again with --recipient and this node's public key, or run `kumo bundle key` on such a member and import with --key-file"
    )]
    NotRecipient,
    /// The input ends before the bundle does.
    #[error("the bundle is truncated; the records before the cut were imported")]
    Truncated,
    /// A record does not match its checksum.
    #[error("record {0} of the bundle is damaged; the records before it were imported")]
    Damaged(u64),
    /// The import is complete, apart from old history that the hub cannot link to its chain.
    #[error("the bundle's new writes were imported, so do not enter them again; only {cause}")]
    HistorySkipped {
        /// The number of records in the bundle.
        record_count: u64,
        /// Names the history that was not stored.
        cause: RequestError,
    },
    /// The import is complete, apart from entries that follow one which the exporter has lost.
    #[error(
        "some of the bundle's writes were not imported, because they follow a write that its exporter has lost; keep that node, and follow its `kumo status`{}",
        history_cause.as_ref().map_or(String::new(), |cause| format!(". Also, {cause}"))
    )]
    EntriesSkipped {
        /// The number of records in the bundle.
        record_count: u64,
        /// The `cause` of [`Self::HistorySkipped`], if that applies too.
        history_cause: Option<RequestError>,
    },
    /// Reading or writing failed.
    #[error("bundle transfer failed: {0}")]
    Io(io::Error),
    /// The node refused a record, or could not supply one.
    #[error(transparent)]
    Node(#[from] NodeError),
}

impl From<io::Error> for BundleError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof {
            Self::Truncated
        } else {
            Self::Io(error)
        }
    }
}

impl Node {
    /// Checks that `input` is a whole bundle: its header, the checksum of each record, and its end. It needs no key.
    pub async fn verify_bundle(mut input: impl AsyncRead + Unpin) -> Result<(), BundleError> {
        let header = BundleHeader::read(&mut input).await?;
        let mut bundle = BundleReader::new_without_decryption(input, &header);
        while bundle.read_record().await?.is_some() {}
        Ok(())
    }

    /// Imports `record`, after waiting for a hub's answer about its retired logs.
    async fn import_record(&self, record: &Bytes) -> Result<Reply, NodeError> {
        const LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(20);
        const RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);
        let started_at = std::time::Instant::now();
        loop {
            match self
                .send_request(Request::ImportRecord(record.clone()))
                .await
            {
                Err(NodeError::Request(RequestError::UnknownLog(_)))
                    if started_at.elapsed() < LOOKUP_TIMEOUT =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Verifies and saves a bundle's records, and returns their number. What the node already has is
    /// skipped, so a repeated or interrupted import is harmless.
    pub async fn import_bundle(&self, input: impl AsyncRead + Unpin) -> Result<u64, BundleError> {
        self.send_request(Request::AnnounceImport).await?;
        let mut bundle = BundleReader::open(input, self).await?;
        self.send_request(Request::BeginImport).await?;
        let mut deferred_batches = RecordStack::new(self.data_path());
        let (mut bundle_checkpoint_count, mut backfills) = (0, RecordStack::new(self.data_path()));
        let mut has_skipped_entries = false;
        loop {
            let is_second_record = bundle.record_count == 1;
            let record = bundle.read_any_record().await;
            let stated_count =
                (record.as_ref().ok()).and_then(|record| decode_length_record(record.as_ref()?));
            // A file of an earlier release may have any length, so no other bundle is known to have its rest.
            if let Some(checkpoint_count) = stated_count.or(is_second_record.then_some(u64::MAX)) {
                self.send_request(Request::StateImportLength { checkpoint_count })
                    .await?;
            }
            let Some(record) = record? else { break };
            if stated_count.is_some() {
                continue;
            }
            let record = Bytes::from(record);
            let result = loop {
                match self
                    .send_request(Request::ImportRecord(record.clone()))
                    .await
                {
                    Ok(Reply::ViewPending) => tokio::time::sleep(VIEW_POLL_INTERVAL).await,
                    result => break result,
                }
            };
            // The bundle's own history may decide whether the entries of a retired log are confirmed.
            let must_defer = match &result {
                Err(NodeError::Request(RequestError::UnknownLog(_))) => true,
                Err(NodeError::Request(RequestError::DetachedEntries(_))) => {
                    !deferred_batches.is_empty()
                }
                _ => false,
            };
            if must_defer {
                deferred_batches.push_record(&record).await?;
                continue;
            }
            if is_lost_by_exporter(&result, bundle_checkpoint_count > 0) {
                has_skipped_entries = true;
                continue;
            }
            let Reply::Imported {
                checkpoint_count,
                needs_backfill,
            } = result?
            else {
                unreachable!("the reply to ImportRecord is Imported");
            };
            bundle_checkpoint_count = checkpoint_count.max(bundle_checkpoint_count);
            if needs_backfill {
                backfills.push_record(&record).await?;
            }
        }
        // Refused history does not leave the import unfinished, since the chain is past it.
        let (mut result, mut skip_cause) = (Ok::<_, BundleError>(bundle.record_count), None);
        while let Some(record) = backfills.pop_record().await? {
            match self.backfill_record(record).await {
                Err(error @ NodeError::Request(RequestError::InvalidRecord(_))) => {
                    result = result.and(Err(error.into()));
                }
                Err(NodeError::Request(cause @ RequestError::UnlinkedHistory(_))) => {
                    skip_cause.get_or_insert(cause);
                }
                other => other?,
            }
        }
        self.send_request(Request::FinishImport {
            checkpoint_count: bundle_checkpoint_count,
        })
        .await?;
        let mut deferred_batches = deferred_batches.reverse_records().await?;
        while let Some(record) = deferred_batches.pop_record().await? {
            let result = self.import_record(&record).await;
            match is_lost_by_exporter(&result, bundle_checkpoint_count > 0) {
                true => has_skipped_entries = true,
                false => drop(result?),
            }
        }
        let record_count = result?;
        if has_skipped_entries {
            return Err(BundleError::EntriesSkipped {
                record_count,
                history_cause: skip_cause,
            });
        }
        match skip_cause {
            Some(cause) => Err(BundleError::HistorySkipped {
                record_count,
                cause,
            }),
            None => Ok(record_count),
        }
    }

    /// Writes the bundle `input` to `output` without its unconfirmed entries, and decrypted with `key`.
    pub async fn copy_bundle_checkpoints(
        mut input: impl AsyncRead + Unpin,
        key: Option<&BundleKey>,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<(), BundleError> {
        let header = BundleHeader::read(&mut input).await?;
        let mut bundle = BundleReader::new(input, &header, key)?;
        (output.write_all(&BundleHeader::new_unencrypted(header.database).encode())).await?;
        let mut record_count = 0;
        while let Some(record) = bundle.read_record().await? {
            if !matches!(Message::decode(&record), Ok(Message::Batch(_))) {
                write_record(&mut output, record_count, &record).await?;
                record_count += 1;
            }
        }
        write_record(&mut output, record_count, &[]).await?;
        Ok(output.flush().await?)
    }

    /// Stores the missing checkpoints of `record`, once no history from a peer is being stored.
    async fn backfill_record(&self, record: Bytes) -> Result<(), NodeError> {
        loop {
            match self
                .send_request(Request::BackfillRecord(record.clone()))
                .await
            {
                Err(NodeError::Request(RequestError::Overloaded)) => {
                    tokio::time::sleep(BACKFILL_RETRY_DELAY).await
                }
                result => return result.map(drop),
            }
        }
    }
}

/// Whether `result` refuses entries after a gap, although this node has all that the exporter had confirmed. The exporter
/// then lacked their predecessors too.
fn is_lost_by_exporter(result: &Result<Reply, NodeError>, is_chain_imported: bool) -> bool {
    let is_lost = is_chain_imported
        && matches!(
            result,
            Err(NodeError::Request(RequestError::DetachedEntries(_)))
        );
    if is_lost {
        tracing::warn!(
            "the import skips entries that follow an entry which the bundle's exporter had lost"
        );
    }
    is_lost
}

/// A bundle of one batch, with which a program that signs entries itself can submit them to a node.
pub async fn encode_bundle(database: DatabaseId, batch: &Batch) -> Vec<u8> {
    let mut output = BundleHeader::new_unencrypted(database).encode();
    for (index, record) in (0..).zip([&encode_batch_record(batch)[..], &[]]) {
        let result = write_record(&mut output, index, record).await;
        result.expect("a vector accepts every write");
    }
    output
}
