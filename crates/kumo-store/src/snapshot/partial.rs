//! The first rows of the chunk that is being downloaded, which a later process continues from.

use bytes::Bytes;
use kumo_log::{DecodeError, Hash};

use super::{Chunk, RECORD_VERSION, RowChunker, SnapshotStore};
use crate::{StoreError, blob::write_blob, error::IoContext};

const PATH: &str = "snapshot/partial";

impl SnapshotStore {
    /// Replaces the partial chunk with the rows of `chunker`, which are the first of the chunk `hash`.
    pub fn write_partial_chunk(&self, hash: &Hash, chunker: &RowChunker) -> Result<(), StoreError> {
        let Some(rows) = chunker.clone().finish_chunk() else {
            return Ok(());
        };
        let record = (RECORD_VERSION, hash, rows.compute_hash(), rows.compress());
        let content = kumo_log::codec::encode(&record);
        self.create_directory()?;
        self.check_reserve(PATH, content.len() as u64)?;
        write_blob(&*self.file_system, PATH, &content)
    }

    /// The hash of the partial chunk, the number of its stored rows, and those rows.
    pub fn read_partial_chunk(&self) -> Result<Option<(Hash, u32, RowChunker)>, StoreError> {
        let Some((hash, rows_hash, bytes)) = self.read_record::<(Hash, Hash, Bytes)>(PATH)? else {
            return Ok(None);
        };
        let (mut chunker, mut row_count) = (RowChunker::default(), 0);
        Chunk::decompress(&bytes, &rows_hash)?.visit_rows(|key, value| {
            row_count += 1;
            (chunker.push_row(key, value).then_some(()))
                .ok_or(DecodeError::Invalid("row count of a partial chunk"))
        })?;
        Ok(Some((hash, row_count, chunker)))
    }

    /// Removes the partial chunk if it exists.
    pub fn remove_partial_chunk(&self) -> Result<(), StoreError> {
        self.file_system.remove_file(PATH).context("remove", PATH)
    }
}
