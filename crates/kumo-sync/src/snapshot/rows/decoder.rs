//! Decodes pieces, and assembles their rows into verified chunks.

use crate::snapshot::{RowPiece, RowRange};
use bytes::Bytes;
use kumo_compress::{MAX_PIECE_BYTES, RowDecoder, RowList};
use kumo_log::{DecodeError, Hash, codec::check_limit};
use kumo_store::{
    StoreError,
    snapshot::{RowChunker, RowCursor, SnapshotStore},
};

/// The receiver's state. It outlasts a stream, so that the next one continues within a chunk. Its methods
/// read files and take long, so they run in jobs.
pub(super) struct StreamDecoder {
    store: SnapshotStore,
    /// The model of the stream with this id.
    model: Option<(u32, RowDecoder)>,
    /// The chunk that is partly decoded, with the number of its rows so far.
    partial: Option<(Hash, u32, RowChunker)>,
    base_cursor: Option<(Hash, RowCursor)>,
}

impl StreamDecoder {
    pub fn new(store: SnapshotStore) -> Self {
        Self {
            store,
            model: None,
            partial: None,
            base_cursor: None,
        }
    }

    /// Continues from the partial chunk in the store. Returns its hash and its row count.
    pub fn load_partial_chunk(&mut self) -> Result<Option<(Hash, u32)>, StoreError> {
        self.partial = self.store.read_partial_chunk()?;
        Ok((self.partial.as_ref()).map(|(hash, row_count, _)| (*hash, *row_count)))
    }

    /// Stores the decoded rows of an incomplete chunk for a later process.
    pub fn store_partial_chunk(&self) -> Result<(), StoreError> {
        (self.partial.as_ref()).map_or(Ok(()), |(hash, _, chunker)| {
            self.store.write_partial_chunk(hash, chunker)
        })
    }

    /// Returns the compressed chunk if `piece` completes one. Its content then has the hash that `piece`
    /// names. After an error, the decoder must not be used again.
    pub fn decode_piece(&mut self, piece: &RowPiece) -> Result<Option<Bytes>, StoreError> {
        let RowRange { chunk, indexes } = &piece.rows;
        let mut chunker = match self.partial.take() {
            _ if indexes.start == 0 => RowChunker::default(),
            Some((hash, count, chunker)) if (hash, count) == (*chunk, indexes.start) => chunker,
            _ => return Err(DecodeError::Invalid("first row of a piece").into()),
        };
        let base_rows = match &piece.base_rows {
            Some(range) => self.read_base_rows(range)?,
            None => RowList::default(),
        };
        self.model.take_if(|(id, _)| *id != piece.stream_id);
        let (_, model) = (self.model).get_or_insert_with(|| (piece.stream_id, RowDecoder::new()));
        let rows = model.decode_piece(&base_rows.iter().collect::<Vec<_>>(), &piece.bytes)?;
        if rows.is_empty()
            || rows.len() != indexes.len()
            || !rows.iter().all(|(key, value)| chunker.push_row(key, value))
        {
            return Err(DecodeError::Invalid("row count of a piece").into());
        }
        if !piece.is_chunk_end {
            self.partial = Some((*chunk, indexes.end, chunker));
            return Ok(None);
        }
        match chunker.finish_chunk() {
            Some(content) if content.compute_hash() == *chunk => Ok(Some(content.compress())),
            _ => Err(DecodeError::Invalid("chunk hash").into()),
        }
    }

    fn read_base_rows(&mut self, range: &RowRange) -> Result<RowList, StoreError> {
        let RowRange { chunk, indexes } = range;
        let mut cursor = match self.base_cursor.take() {
            Some((hash, cursor)) if hash == *chunk && cursor.row_index() <= indexes.start => cursor,
            _ => self.store.open_cursor(chunk)?,
        };
        cursor.skip_to_row(indexes.start)?;
        let (mut rows, mut byte_count) = (RowList::default(), 0);
        for _ in indexes.clone() {
            let (key, value) = cursor.row().unwrap_or_default();
            byte_count += (key.len() + value.len()) as u64;
            check_limit("base_bytes", byte_count, MAX_PIECE_BYTES)?;
            rows.push(key, value);
            cursor.skip_row()?;
        }
        self.base_cursor = Some((*chunk, cursor));
        Ok(rows)
    }
}
