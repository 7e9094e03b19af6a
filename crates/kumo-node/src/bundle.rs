//! Synchronization through a file. `docs/formats/bundle.md` describes the bytes.
//!
//! The file's checksums only detect damage. The replica verifies each record like a peer's message.

mod increments;
mod record_stack;
mod stated_length;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use kumo_log::{DatabaseId, batch::Batch};
use kumo_replica::{Reply, Request, encode_batch_record};
use kumo_sync::replication::Message;
use kumo_transport::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::record_stack::RecordStack;
use self::stated_length::{decode_length_record, encode_length_record};
use crate::{Node, NodeError, RequestError};

const MAGIC: [u8; 8] = *b"KUMOBNDL";
const FORMAT_VERSION: u8 = 1;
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
    #[error("bundle format version is {0}; this program reads version {FORMAT_VERSION}")]
    Version(u8),
    /// The bundle is from another database.
    #[error("the bundle belongs to database {actual}, and this node to {expected}")]
    Database {
        /// The node's database.
        expected: DatabaseId,
        /// The bundle's database.
        actual: DatabaseId,
    },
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
    /// Writes the node's unconfirmed entries, and its checkpoints from `first_checkpoint` on (by
    /// default, all that it has). A device that has pruned its history then adds its view. Returns the
    /// number of records. The output is not encrypted.
    pub async fn export_bundle(
        &self,
        first_checkpoint: Option<u64>,
        output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        self.write_bundle(first_checkpoint, false, output).await
    }

    /// Like [`export_bundle`](Self::export_bundle), but the node's stored snapshot replaces the history before it. Such
    /// a bundle starts any device, and is no backup.
    pub async fn export_view_bundle(
        &self,
        output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        self.write_bundle(None, true, output).await
    }

    async fn write_bundle(
        &self,
        first_checkpoint: Option<u64>,
        starts_at_view: bool,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<u64, BundleError> {
        let mut header = Some(encode_header(self.database()));
        let mut record_count = 0;
        let mut cursor = None;
        let checkpoint_count = self.get_status().await?.checkpoint_count;
        loop {
            let request = Request::ExportRecords {
                cursor: cursor.take(),
                first_checkpoint,
                starts_at_view,
            };
            let reply = self.send_request(request).await?;
            let Reply::Records { mut records, next } = reply else {
                unreachable!("the reply to ExportRecords has records");
            };
            // A refused export writes nothing.
            if let Some(header) = header.take() {
                output.write_all(&header).await?;
                // An empty node of an earlier release accepts only the genesis record first.
                records.insert(1, encode_length_record(checkpoint_count));
            }
            for record in records.iter().filter(|record| !record.is_empty()) {
                write_record(&mut output, record_count, record).await?;
                record_count += 1;
            }
            cursor = next;
            if cursor.is_none() {
                write_record(&mut output, record_count, &[]).await?;
                output.flush().await?;
                return Ok(record_count);
            }
        }
    }

    /// Checks that `input` is a whole bundle: its header, the checksum of each record, and its end.
    pub async fn verify_bundle(mut input: impl AsyncRead + Unpin) -> Result<(), BundleError> {
        read_header(&mut input).await?;
        let mut bundle = BundleReader {
            input,
            record_count: 0,
        };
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
        let mut bundle = BundleReader::open(input, self.database()).await?;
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

    /// Writes the bundle `input` to `output` without its unconfirmed entries.
    pub async fn copy_bundle_checkpoints(
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<(), BundleError> {
        let header = encode_header(read_header(&mut input).await?);
        output.write_all(&header).await?;
        let mut bundle = BundleReader {
            input,
            record_count: 0,
        };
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

/// Reads the records of a bundle.
pub(crate) struct BundleReader<R> {
    input: R,
    record_count: u64,
}

impl<R: AsyncRead + Unpin> BundleReader<R> {
    /// Reads the header, which must name `database`.
    pub async fn open(mut input: R, database: DatabaseId) -> Result<Self, BundleError> {
        let actual = read_header(&mut input).await?;
        if actual != database {
            return Err(BundleError::Database {
                expected: database,
                actual,
            });
        }
        Ok(Self {
            input,
            record_count: 0,
        })
    }

    /// The next record that has data of the database, or `None` at the bundle's end.
    pub async fn read_record(&mut self) -> Result<Option<Vec<u8>>, BundleError> {
        loop {
            match self.read_any_record().await? {
                Some(record) if decode_length_record(&record).is_some() => {}
                record => return Ok(record),
            }
        }
    }

    /// Unlike [`Self::read_record`], it also returns a record with the stated length.
    async fn read_any_record(&mut self) -> Result<Option<Vec<u8>>, BundleError> {
        let record = read_record(&mut self.input, self.record_count).await?;
        self.record_count += u64::from(!record.is_empty());
        Ok(Some(record).filter(|record| !record.is_empty()))
    }
}

/// A bundle of one batch, with which a program that signs entries itself can submit them to a node.
pub async fn encode_bundle(database: DatabaseId, batch: &Batch) -> Vec<u8> {
    let mut output = encode_header(database);
    for (index, record) in (0..).zip([&encode_batch_record(batch)[..], &[]]) {
        let result = write_record(&mut output, index, record).await;
        result.expect("a vector accepts every write");
    }
    output
}

/// Returns the database that the header names.
async fn read_header(input: &mut (impl AsyncRead + Unpin)) -> Result<DatabaseId, BundleError> {
    let mut magic = [0; MAGIC.len()];
    if input.read_exact(&mut magic).await.is_err() || magic != MAGIC {
        return Err(BundleError::NotABundle);
    }
    match input.read_u8().await? {
        FORMAT_VERSION => {}
        version => return Err(BundleError::Version(version)),
    }
    let mut database = DatabaseId::default();
    input.read_exact(&mut database.0).await?;
    Ok(database)
}

fn encode_header(database: DatabaseId) -> Vec<u8> {
    [&MAGIC[..], &[FORMAT_VERSION], &database.0].concat()
}

async fn write_record(
    output: &mut (impl AsyncWrite + Unpin),
    index: u64,
    record: &[u8],
) -> io::Result<()> {
    output.write_u32_le(record.len() as u32).await?;
    output
        .write_u64_le(xxh3_64_with_seed(record, index))
        .await?;
    output.write_all(record).await
}

async fn read_record(
    input: &mut (impl AsyncRead + Unpin),
    index: u64,
) -> Result<Vec<u8>, BundleError> {
    let length = input.read_u32_le().await? as usize;
    let checksum = input.read_u64_le().await?;
    if length > MAX_MESSAGE_BYTES {
        return Err(BundleError::Damaged(index));
    }
    let mut record = vec![0; length];
    input.read_exact(&mut record).await?;
    if xxh3_64_with_seed(&record, index) != checksum {
        return Err(BundleError::Damaged(index));
    }
    Ok(record)
}

/// Checks that the records which `input` starts with are written back as the same bytes.
#[cfg(feature = "fuzzing")]
pub async fn check_bundle_framing(input: &[u8]) {
    let (mut rest, mut output) = (input, Vec::new());
    for index in 0.. {
        let Ok(record) = read_record(&mut rest, index).await else {
            break;
        };
        write_record(&mut output, index, &record)
            .await
            .expect("a vector accepts every write");
    }
    assert!(input.starts_with(&output));
}
