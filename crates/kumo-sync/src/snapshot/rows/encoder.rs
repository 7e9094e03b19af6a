//! Cuts stored chunks into pieces, and encodes each against the base rows of the same key range.

use crate::snapshot::{RowPiece, RowRange};
use kumo_compress::{RowEncoder, RowList};
use kumo_log::Hash;
use kumo_store::{
    StoreError,
    snapshot::{RowCursor, SnapshotStore},
};

/// A piece ends at this many bytes of keys and values. It then takes about 0.1 s of a 2 Mbit/s link at
/// most, which is all that a dropped link loses.
const PIECE_BYTES: usize = 128 << 10;
/// A piece takes no further base row from this many bytes of them.
const MAX_BASE_BYTES: usize = 8 * PIECE_BYTES;

/// The model of one encoding. Its methods read files and take long, so they run in jobs.
pub(super) struct StreamEncoder {
    store: SnapshotStore,
    model: Option<RowEncoder>,
    /// The chunk that is partly encoded.
    cursor: Option<RowCursor>,
    /// The row chunks of the base that follow `base_cursor`.
    base_chunks: Vec<Hash>,
    base_cursor: Option<(Hash, RowCursor)>,
}

impl StreamEncoder {
    /// `base_chunks` are the row chunks of a snapshot that the receiver stores, or none.
    pub fn new(store: SnapshotStore, base_chunks: Vec<Hash>) -> Self {
        Self {
            store,
            model: None,
            cursor: None,
            base_chunks,
            base_cursor: None,
        }
    }

    /// Encodes rows of `chunk` from `first_row` on. Calls must be by ascending key, and finish each chunk.
    /// Each stream that carries the piece sets its `stream_id`.
    pub fn encode_piece(&mut self, chunk: Hash, first_row: u32) -> Result<RowPiece, StoreError> {
        let mut cursor = match self.cursor.take() {
            Some(cursor) => cursor,
            None => self.store.open_cursor(&chunk)?,
        };
        cursor.skip_to_row(first_row)?;
        if let Some((key, _)) = cursor.row()
            && let Err(error) = self.seek_base(key)
        {
            tracing::warn!("cannot read a base snapshot, so whole rows are sent: {error}");
            (self.base_chunks, self.base_cursor) = (Vec::new(), None);
        }
        let first_base_row = (self.base_cursor.as_ref()).map_or(0, |(_, base)| base.row_index());
        let (rows, base_rows) = self.collect_rows(&mut cursor)?;
        let bytes = self.model.get_or_insert_default().encode_piece(
            &base_rows.iter().collect::<Vec<_>>(),
            &rows.iter().collect::<Vec<_>>(),
        );
        let piece = RowPiece {
            stream_id: 0,
            rows: RowRange {
                chunk,
                indexes: first_row..cursor.row_index(),
            },
            is_chunk_end: cursor.row().is_none(),
            base_rows: self.base_cursor.as_ref().map(|(chunk, base)| RowRange {
                chunk: *chunk,
                indexes: first_base_row..base.row_index(),
            }),
            bytes: bytes.into(),
        };
        self.cursor = (!piece.is_chunk_end).then_some(cursor);
        Ok(piece)
    }

    /// Takes the rows of one piece from `cursor`, and the base rows up to its last key.
    fn collect_rows(&mut self, cursor: &mut RowCursor) -> Result<(RowList, RowList), StoreError> {
        let (mut rows, mut base_rows) = (RowList::default(), RowList::default());
        let (mut byte_count, mut base_byte_count, mut is_base_complete) = (0, 0, false);
        while byte_count < PIECE_BYTES
            && !is_base_complete
            && let Some((key, value)) = cursor.row()
        {
            while !is_base_complete
                && let Some((_, base)) = &mut self.base_cursor
                && let Some((base_key, base_value)) = base.row().filter(|row| row.0 <= key)
            {
                base_rows.push(base_key, base_value);
                base_byte_count += base_key.len() + base_value.len();
                base.skip_row()?;
                is_base_complete = base.row().is_none() || base_byte_count >= MAX_BASE_BYTES;
            }
            rows.push(key, value);
            byte_count += key.len() + value.len();
            cursor.skip_row()?;
        }
        Ok((rows, base_rows))
    }

    /// Moves `base_cursor` to the first base row from `key` on, or clears it if there is none.
    fn seek_base(&mut self, key: &[u8]) -> Result<(), StoreError> {
        // The next chunk usually has the key, except at the start and after chunks that were not requested.
        let mut needs_search = self.base_cursor.is_none();
        loop {
            if let Some((_, base)) = &mut self.base_cursor {
                while let Some((base_key, _)) = base.row() {
                    if base_key >= key {
                        return Ok(());
                    }
                    base.skip_row()?;
                }
            }
            let index = match std::mem::replace(&mut needs_search, true) {
                true => self.find_base_chunk(key)?,
                false => 0,
            };
            let Some(&hash) = self.base_chunks.get(index) else {
                self.base_cursor = None;
                return Ok(());
            };
            self.base_chunks.drain(..=index);
            self.base_cursor = Some((hash, self.store.open_cursor(&hash)?));
        }
    }

    /// The index of the last of `base_chunks` that starts at or before `key`, or 0.
    fn find_base_chunk(&self, key: &[u8]) -> Result<usize, StoreError> {
        let mut result = Ok(());
        let starts_before_key = |hash: &Hash| match self.store.open_cursor(hash) {
            Ok(cursor) => cursor.row().is_some_and(|row| row.0 <= key),
            Err(error) => {
                result = Err(error);
                false
            }
        };
        let end_index = self.base_chunks.partition_point(starts_before_key);
        result.map(|()| end_index.saturating_sub(1))
    }
}
