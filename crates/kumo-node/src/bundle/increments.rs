//! Incremental backups: a series of bundles, each of which starts with the last checkpoint of the previous one.

use std::path::PathBuf;

use kumo_log::{Hash, codec::MemoryLimit};
use kumo_sync::replication::Message;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{
    BundleError, BundleReader, encode_header, encode_length_record, read_header, write_record,
};
use crate::Node;

impl Node {
    /// Checks `input` like [`verify_bundle`](Self::verify_bundle). Returns the index and the hash of its first and of
    /// its last checkpoint, if it has any.
    pub async fn find_bundle_checkpoints(
        input: impl AsyncRead + Unpin,
    ) -> Result<Option<[(u64, Hash); 2]>, BundleError> {
        let (mut first, mut last) = (None, None);
        Self::visit_bundle_checkpoints(input, |index, hash| {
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
        mut visit: impl FnMut(u64, Hash),
    ) -> Result<(), BundleError> {
        read_header(&mut input).await?;
        let mut bundle = BundleReader {
            input,
            record_count: 0,
        };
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

    /// Writes the bundles at `paths` to `output` as one, so that an import is complete only after the last.
    /// An error comes with the index of the path at which it occurred.
    pub async fn concatenate_bundles(
        paths: &[PathBuf],
        output: impl AsyncWrite + Unpin,
    ) -> Result<(), (usize, BundleError)> {
        Self::concatenate_bundles_with_length(paths, 0, output).await
    }

    /// Like [`concatenate_bundles`](Self::concatenate_bundles), for a series that is known to reach `checkpoint_count`.
    /// If its import fails, a hub that has lost data then accepts no shorter bundle instead.
    pub async fn concatenate_bundles_with_length(
        paths: &[PathBuf],
        checkpoint_count: u64,
        mut output: impl AsyncWrite + Unpin,
    ) -> Result<(), (usize, BundleError)> {
        let mut record_count = 0;
        for (index, path) in paths.iter().enumerate() {
            let copy_records = async {
                let mut input = tokio::fs::File::open(path).await?;
                let header = encode_header(read_header(&mut input).await?);
                if index == 0 {
                    output.write_all(&header).await?;
                }
                let mut bundle = BundleReader {
                    input,
                    record_count: 0,
                };
                while let Some(record) = bundle.read_any_record().await? {
                    write_record(&mut output, record_count, &record).await?;
                    record_count += 1;
                    if record_count == 1 {
                        write_record(&mut output, 1, &encode_length_record(checkpoint_count))
                            .await?;
                        record_count += 1;
                    }
                }
                if index + 1 == paths.len() {
                    write_record(&mut output, record_count, &[]).await?;
                }
                Ok(output.flush().await?)
            };
            copy_records.await.map_err(|error| (index, error))?;
        }
        Ok(())
    }
}
