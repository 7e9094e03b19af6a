//! Incremental backups: a series of bundles, each of which starts with the last checkpoint of the previous one.

use std::path::PathBuf;

use kumo_log::{Hash, codec::MemoryLimit};
use kumo_sync::replication::Message;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{
    BundleError, BundleHeader, BundleKey, BundleReader, encode_length_record, write_record,
};
use crate::Node;

impl Node {
    /// Checks `input` like [`verify_bundle`](Self::verify_bundle). Returns the index and the hash of its first and of
    /// its last checkpoint, if it has any. An encrypted bundle needs its `key`.
    pub async fn find_bundle_checkpoints(
        input: impl AsyncRead + Unpin,
        key: Option<&BundleKey>,
    ) -> Result<Option<[(u64, Hash); 2]>, BundleError> {
        let (mut first, mut last) = (None, None);
        Self::visit_bundle_checkpoints(input, key, |index, hash| {
            last = Some((index, hash));
            first = first.or(last);
        })
        .await?;
        Ok(first.zip(last).map(<[_; 2]>::from))
    }

    /// Checks `input` like [`verify_bundle`](Self::verify_bundle), and passes the index and the hash of each checkpoint
    /// before the first error to `visit`.
    pub async fn visit_bundle_checkpoints(
        mut input: impl AsyncRead + Unpin,
        key: Option<&BundleKey>,
        mut visit: impl FnMut(u64, Hash),
    ) -> Result<(), BundleError> {
        let header = BundleHeader::read(&mut input).await?;
        let mut bundle = BundleReader::new(input, &header, key)?;
        while let Some(record) = bundle.read_record().await? {
            let message = Message::decode_within(&record, MemoryLimit::Unlimited);
            if let Message::Checkpoints(items) =
                message.map_err(|_| BundleError::Damaged(bundle.record_count - 1))?
            {
                for item in items {
                    visit(item.checkpoint.index, item.checkpoint.compute_hash());
                }
            }
        }
        Ok(())
    }

    /// Writes `bundles`, each a path and its key, to `output` as one that is not encrypted. An import is then complete only
    /// after the last. If it fails, a hub that has lost data accepts no bundle that is shorter than `checkpoint_count` instead.
    /// An error comes with the index of the path at which it occurred.
    pub async fn concatenate_bundles(
        bundles: &[(PathBuf, Option<BundleKey>)],
        checkpoint_count: u64,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<(), (usize, BundleError)> {
        let mut record_count = 0;
        for (index, (path, key)) in bundles.iter().enumerate() {
            let copy_records = async {
                let mut input = tokio::fs::File::open(path).await?;
                let header = BundleHeader::read(&mut input).await?;
                let mut bundle = BundleReader::new(input, &header, key.as_ref())?;
                if index == 0 {
                    (output.write_all(&BundleHeader::new_unencrypted(header.database).encode()))
                        .await?;
                }
                while let Some(record) = bundle.read_any_record().await? {
                    write_record(&mut output, record_count, &record).await?;
                    record_count += 1;
                    if record_count == 1 {
                        write_record(&mut output, 1, &encode_length_record(checkpoint_count))
                            .await?;
                        record_count += 1;
                    }
                }
                if index + 1 == bundles.len() {
                    write_record(&mut output, record_count, &[]).await?;
                }
                Ok(output.flush().await?)
            };
            copy_records.await.map_err(|error| (index, error))?;
        }
        Ok(())
    }
}
