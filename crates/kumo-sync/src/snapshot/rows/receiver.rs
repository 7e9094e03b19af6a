//! The row stream that a node receives: its request, the pieces that wait, and where it resumes.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use kumo_log::Hash;
use kumo_store::{StoreError, snapshot::SnapshotStore};

use super::{WINDOW_BYTES, count_window_bytes, decoder::StreamDecoder};
use crate::{
    snapshot::{RowPiece, RowRequest, SnapshotMessage},
    topology::LinkId,
};

/// Decoded bytes are acknowledged in steps of this size.
const ACKNOWLEDGMENT_BYTES: u64 = WINDOW_BYTES / 16;
/// After one failure a download asks for rows without a base, and after this many for plain chunks.
const MAX_FAILURE_COUNT: u8 = 2;
/// A decoder is slow if this long after the stream's last piece, it has decoded under a third of the queue.
const DECODING_TIMEOUT: Duration = Duration::from_secs(1);

/// The pieces of this node's download. One job runs at a time, because each piece needs the model that the
/// previous one left.
#[derive(Default)]
pub struct RowReceiver {
    stream: Option<Stream>,
    last_stream_id: u32,
    /// The pieces that are not decoded yet, of this stream and earlier ones. A running job has the first.
    pieces: VecDeque<RowPiece>,
    /// The chunk in which the received pieces end, and the number of its rows in them.
    partial_chunk: Option<(Hash, u32)>,
    decoder: Option<Box<StreamDecoder>>,
    /// The stream of the piece that a job is decoding, unless its result is no longer needed.
    job_stream_id: Option<u32>,
    failure_count: u8,
}

struct Stream {
    link: LinkId,
    received_bytes: u64,
    decoded_bytes: u64,
    acknowledged_bytes: u64,
    /// When the last piece arrived, and `decoded_bytes` at that time.
    end: Option<(Duration, u64)>,
}

/// The decoding of one piece.
pub struct DecodingJob {
    decoder: Box<StreamDecoder>,
    /// The piece.
    pub piece: RowPiece,
    /// Whether the rows of an incomplete chunk are stored for [`RowReceiver::resume`].
    pub stores_partial_chunk: bool,
}

impl DecodingJob {
    /// Returns the verified and compressed chunk, if the piece completes one.
    pub fn run(&mut self) -> Result<Option<Bytes>, StoreError> {
        let chunk = self.decoder.decode_piece(&self.piece)?;
        if self.stores_partial_chunk
            && let Err(error) = self.decoder.store_partial_chunk()
        {
            tracing::debug!("cannot store a partial snapshot chunk: {error}");
        }
        Ok(chunk)
    }
}

/// A peer sent a piece while the window was full.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a row stream has more than {WINDOW_BYTES} unacknowledged bytes")]
pub struct WindowExceeded;

impl RowReceiver {
    /// Starts with the partial chunk that an earlier process has left in `store`, if that is intact.
    pub fn resume(store: &SnapshotStore) -> Self {
        let mut decoder = Box::new(StreamDecoder::new(store.clone()));
        let partial_chunk = decoder.load_partial_chunk().unwrap_or_else(|error| {
            tracing::warn!(
                "cannot read a partial snapshot chunk, so it is downloaded again: {error}"
            );
            None
        });
        Self {
            partial_chunk,
            decoder: partial_chunk.map(|_| decoder),
            ..Self::default()
        }
    }

    /// Starts a stream from `link`, and returns the request for the chunks `hashes` of the snapshot at
    /// `checkpoint_count`. It omits the rows that have arrived. `base_count` is that of the stored snapshot.
    pub fn build_request(
        &mut self,
        link: LinkId,
        checkpoint_count: u64,
        base_count: u64,
        mut hashes: Vec<Hash>,
    ) -> SnapshotMessage {
        for piece in self.pieces.iter().filter(|piece| piece.is_chunk_end) {
            hashes.retain(|hash| *hash != piece.rows.chunk);
        }
        let queued_bytes: u64 = self.pieces.iter().map(count_window_bytes).sum();
        if self.failure_count >= MAX_FAILURE_COUNT || queued_bytes > 2 * WINDOW_BYTES {
            self.stream = None;
            return SnapshotMessage::ChunkRequest(hashes);
        }
        // With the same id, the first piece has the same bytes, so the transport resumes it. A newer link has
        // no pieces of that id in flight.
        let is_repeated = self
            .stream
            .as_ref()
            .is_some_and(|stream| stream.received_bytes == 0 && stream.link < link);
        self.last_stream_id = self.last_stream_id.wrapping_add(u32::from(!is_repeated));
        self.stream = Some(Stream {
            link,
            received_bytes: 0,
            decoded_bytes: 0,
            acknowledged_bytes: 0,
            end: None,
        });
        SnapshotMessage::RowRequest(RowRequest {
            stream_id: self.last_stream_id,
            checkpoint_count,
            base_count: if self.failure_count == 0 {
                base_count
            } else {
                0
            },
            hashes,
            partial_chunk: self.partial_chunk,
        })
    }

    /// Queues `piece`. Returns false if it is not of the current stream.
    pub fn handle_piece(&mut self, link: LinkId, piece: RowPiece) -> Result<bool, WindowExceeded> {
        let stream = self.find_stream(piece.stream_id);
        let Some(stream) = stream.filter(|stream| stream.link == link) else {
            return Ok(false);
        };
        if stream.received_bytes - stream.acknowledged_bytes >= WINDOW_BYTES {
            return Err(WindowExceeded);
        }
        stream.received_bytes += count_window_bytes(&piece);
        self.partial_chunk =
            (!piece.is_chunk_end).then_some((piece.rows.chunk, piece.rows.indexes.end));
        self.pieces.push_back(piece);
        Ok(true)
    }

    /// The next job. Pass it to [`Self::finish_job`] after it has run.
    pub fn poll_job(&mut self, store: &SnapshotStore) -> Option<DecodingJob> {
        let piece = self
            .pieces
            .front()
            .filter(|_| self.job_stream_id.is_none())?;
        self.job_stream_id = Some(piece.stream_id);
        let create_decoder = || Box::new(StreamDecoder::new(store.clone()));
        Some(DecodingJob {
            decoder: self.decoder.take().unwrap_or_else(create_decoder),
            piece: piece.clone(),
            stores_partial_chunk: false,
        })
    }

    /// Records that `job` has run. Returns false if its piece was discarded meanwhile.
    pub fn finish_job(&mut self, job: DecodingJob) -> bool {
        let stream_id = job.piece.stream_id;
        if self.job_stream_id.take_if(|id| *id == stream_id).is_none() {
            return false;
        }
        let piece = self.pieces.pop_front().expect("a job has the first piece");
        self.decoder = Some(job.decoder);
        if let Some(stream) = self.find_stream(stream_id) {
            stream.decoded_bytes += count_window_bytes(&piece);
        }
        true
    }

    /// The acknowledgment that is due, and its link.
    pub fn poll_acknowledgment(&mut self) -> Option<(LinkId, SnapshotMessage)> {
        let stream = self.stream.as_mut()?;
        if stream.decoded_bytes - stream.acknowledged_bytes < ACKNOWLEDGMENT_BYTES {
            return None;
        }
        stream.acknowledged_bytes = stream.decoded_bytes;
        let message = SnapshotMessage::RowsDecoded {
            stream_id: self.last_stream_id,
            byte_count: stream.decoded_bytes,
        };
        Some((stream.link, message))
    }

    /// Whether a piece still needs the base that it was coded against.
    pub fn has_pieces(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// The chunks whose last piece is queued, the newest first.
    pub fn iter_queued_chunks(&self) -> impl Iterator<Item = Hash> {
        let pieces = self.pieces.iter().rev();
        pieces.filter_map(|piece| piece.is_chunk_end.then_some(piece.rows.chunk))
    }

    /// Records that every piece of the download has arrived. Returns when [`Self::poll_idle_link`] is due.
    pub fn record_stream_end(&mut self, now: Duration) -> Duration {
        self.stream.as_mut().map_or(Duration::MAX, |stream| {
            stream.end.get_or_insert((now, stream.decoded_bytes)).0 + DECODING_TIMEOUT
        })
    }

    /// Closes the stream that has ended. Returns its link if the decoder is slow, so that plain chunks would help.
    pub fn poll_idle_link(&mut self) -> Option<LinkId> {
        let stream = self.stream.take_if(|stream| stream.end.is_some())?;
        let progress_bytes = stream.decoded_bytes - stream.end?.1;
        (stream.received_bytes - stream.decoded_bytes > 2 * progress_bytes).then_some(stream.link)
    }

    /// Discards the stream after a piece failed to decode, and makes the next request depend on less.
    pub fn record_failure(&mut self) {
        let failure_count = self.failure_count.saturating_add(1);
        self.discard_state();
        self.failure_count = failure_count;
    }

    /// Frees the model and the pieces, because the download has ended.
    pub fn discard_state(&mut self) {
        *self = Self {
            last_stream_id: self.last_stream_id,
            ..Self::default()
        };
    }

    fn find_stream(&mut self, stream_id: u32) -> Option<&mut Stream> {
        (self.stream.as_mut()).filter(|_| stream_id == self.last_stream_id)
    }
}
