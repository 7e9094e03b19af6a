//! The row streams that a node sends. Streams of the same rows against the same base share one encoding.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use kumo_log::Hash;
use kumo_store::{StoreError, snapshot::SnapshotStore};

use super::{WINDOW_BYTES, count_window_bytes, encoder::StreamEncoder};
use crate::{
    snapshot::{MAX_ROW_ENCODING_COUNT, RowPiece, RowRequest, SharedSnapshot},
    topology::LinkId,
};

/// The most jobs that run at once. It leaves one of a node's urgent threads for confirmation.
pub(super) const MAX_JOB_COUNT: usize = 3;
/// From this many bytes per second, a link's idle time is filled with plain chunks. A slower link may have
/// seconds of data in the transport's buffers while its queue is empty.
const MIN_PLAIN_CHUNK_RATE: u64 = 300_000;
/// A link with a shorter round trip is no geostationary one, and is assumed to have that rate until it is measured.
const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Up to this many bytes, an encoding keeps the pieces that all its streams have sent, so that another stream can join it.
const MAX_RETAINED_BYTES: u64 = 16 << 20;
/// The encoding of a larger snapshot is not shared, because the pieces between its fastest and its slowest stream stay in memory.
const MAX_SHARED_SNAPSHOT_BYTES: u64 = 256 << 20;

/// The streams to this node's peers.
#[derive(Default)]
pub struct RowSender {
    streams: BTreeMap<LinkId, Stream>,
    /// By id. Each has a stream, apart from one that is complete.
    encodings: BTreeMap<u64, Encoding>,
    encoding_count: u64,
    /// The encoding of the last job. They take turns.
    last_encoding_id: u64,
    running_job_count: usize,
}

/// What an encoding has. Its pieces depend on nothing else.
#[derive(PartialEq)]
struct Content {
    snapshot: SharedSnapshot,
    base: Option<SharedSnapshot>,
    /// By ascending key.
    chunks: Vec<Hash>,
    /// The row of the first chunk at which it starts.
    first_row: u32,
}

/// The pieces of one model.
struct Encoding {
    content: Content,
    /// The chunk and the row at which the next piece starts.
    next_chunk_index: usize,
    next_row: u32,
    /// Absent while a job has it, and after the last piece.
    encoder: Option<Box<StreamEncoder>>,
    pieces: VecDeque<RowPiece>,
    /// The number of pieces that were released before the first of `pieces`.
    released_count: usize,
    retained_bytes: u64,
}

impl Encoding {
    fn is_complete(&self) -> bool {
        self.next_chunk_index == self.content.chunks.len()
    }

    fn get_piece(&self, index: usize) -> Option<&RowPiece> {
        self.pieces.get(index - self.released_count)
    }

    fn can_share(&self) -> bool {
        self.released_count == 0 && self.content.snapshot.byte_count <= MAX_SHARED_SNAPSHOT_BYTES
    }
}

/// The position of one link in an encoding.
struct Stream {
    id: u32,
    encoding_id: u64,
    next_piece_index: usize,
    /// The encoding's chunks that the stream has yet to complete.
    chunk_indexes: Range<usize>,
    sent_bytes: u64,
    acknowledged_bytes: u64,
}

impl Stream {
    fn is_window_full(&self) -> bool {
        self.sent_bytes.saturating_sub(self.acknowledged_bytes) >= WINDOW_BYTES
    }

    /// Whether the empty send queue of `link` shows that it is faster than the decoder or the encoder. The bytes
    /// before the first acknowledgment only fill the transport's buffers.
    fn is_limited_by_codec(&self, link: IdleLink) -> bool {
        let is_fast = match link.send_rate {
            Some(rate) => rate >= MIN_PLAIN_CHUNK_RATE,
            None => {
                link.round_trip < MAX_FAST_ROUND_TRIP || self.acknowledged_bytes >= WINDOW_BYTES
            }
        };
        self.is_window_full() || (is_fast && self.acknowledged_bytes > 0)
    }
}

/// The measurements of a link whose send queue is empty.
#[derive(Clone, Copy, Default)]
pub struct IdleLink {
    /// Its round-trip time.
    pub round_trip: Duration,
    /// Its rate in bytes per second, if that is measured.
    pub send_rate: Option<u64>,
}

/// The encoding of one piece.
pub struct EncodingJob {
    pub(super) encoding_id: u64,
    encoder: Box<StreamEncoder>,
    chunk: Hash,
    first_row: u32,
}

impl EncodingJob {
    /// Reads and encodes the rows.
    pub fn run(&mut self) -> Result<RowPiece, StoreError> {
        self.encoder.encode_piece(self.chunk, self.first_row)
    }
}

impl RowSender {
    /// Starts a stream of the row chunks of `snapshot` that `request` names, unless it needs an encoding of its own
    /// while [`MAX_ROW_ENCODING_COUNT`] are incomplete. Returns the chunks that it will carry.
    pub fn start_stream(
        &mut self,
        link: LinkId,
        store: &SnapshotStore,
        request: &RowRequest,
        snapshot: SharedSnapshot,
        base: Option<SharedSnapshot>,
    ) -> Vec<Hash> {
        self.stop_stream(link);
        let mut chunks = snapshot.manifest.row_chunks.clone();
        chunks.retain(|hash| request.hashes.contains(hash));
        let partial_chunk =
            (request.partial_chunk).filter(|(hash, _)| chunks.first() == Some(hash));
        let content = Content {
            snapshot,
            base,
            chunks: chunks.clone(),
            first_row: partial_chunk.map_or(0, |(_, row_count)| row_count),
        };
        let Some(encoding_id) = self.find_or_add_encoding(store, content) else {
            return Vec::new();
        };
        let stream = Stream {
            id: request.stream_id,
            encoding_id,
            next_piece_index: 0,
            chunk_indexes: 0..chunks.len(),
            sent_bytes: 0,
            acknowledged_bytes: 0,
        };
        self.streams.insert(link, stream);
        chunks
    }

    fn find_or_add_encoding(&mut self, store: &SnapshotStore, content: Content) -> Option<u64> {
        let mut encodings = self.encodings.iter();
        if let Some((id, _)) =
            encodings.find(|(_, other)| other.can_share() && other.content == content)
        {
            return Some(*id);
        }
        if content.chunks.is_empty() || self.iter_incomplete().count() >= MAX_ROW_ENCODING_COUNT {
            return None;
        }
        let base_chunks = (content.base.iter()).flat_map(|base| &base.manifest.row_chunks);
        let encoder = StreamEncoder::new(store.clone(), base_chunks.copied().collect());
        let encoding = Encoding {
            next_chunk_index: 0,
            next_row: content.first_row,
            content,
            encoder: Some(Box::new(encoder)),
            pieces: VecDeque::new(),
            released_count: 0,
            retained_bytes: 0,
        };
        self.encoding_count += 1;
        self.encodings.insert(self.encoding_count, encoding);
        Some(self.encoding_count)
    }

    fn iter_incomplete(&self) -> impl Iterator<Item = &Encoding> {
        (self.encodings.values()).filter(|encoding| !encoding.is_complete())
    }

    fn iter_streams(&self, encoding_id: u64) -> impl Iterator<Item = (LinkId, &Stream)> {
        let streams = self.streams.iter().map(|(link, stream)| (*link, stream));
        streams.filter(move |(_, stream)| stream.encoding_id == encoding_id)
    }

    /// Whether a stream is being sent on `link`.
    pub fn has_stream(&self, link: LinkId) -> bool {
        self.streams.contains_key(&link)
    }

    /// Ends the stream on `link`, if there is one. Returns the chunks that it has not completed.
    pub fn stop_stream(&mut self, link: LinkId) -> Vec<Hash> {
        let Some(stream) = self.streams.remove(&link) else {
            return Vec::new();
        };
        let encoding = &self.encodings[&stream.encoding_id];
        let chunks = encoding.content.chunks[stream.chunk_indexes].to_vec();
        if self.iter_streams(stream.encoding_id).next().is_none() {
            // A short stream ends before the requests of more distant peers arrive, so the last one is kept for them.
            let is_kept = encoding.is_complete() && encoding.can_share();
            self.encodings
                .retain(|id, _| match *id == stream.encoding_id {
                    true => is_kept,
                    false => {
                        !is_kept || (self.streams.values()).any(|other| other.encoding_id == *id)
                    }
                });
        }
        chunks
    }

    /// Ends the streams on the links for which `is_allowed` is false.
    pub fn retain_streams(&mut self, is_allowed: impl Fn(LinkId) -> bool) {
        let links = self.streams.keys().copied();
        for link in Vec::from_iter(links.filter(|link| !is_allowed(*link))) {
            self.stop_stream(link);
        }
    }

    /// The snapshots that the streams read.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = &SharedSnapshot> {
        self.streams.values().flat_map(|stream| {
            let content = &self.encodings[&stream.encoding_id].content;
            content.base.iter().chain([&content.snapshot])
        })
    }

    /// Records that the peer of `link` has decoded `byte_count` bytes of the stream `stream_id`.
    pub fn handle_acknowledgment(&mut self, link: LinkId, stream_id: u32, byte_count: u64) {
        if let Some(stream) = (self.streams.get_mut(&link)).filter(|stream| stream.id == stream_id)
        {
            stream.acknowledged_bytes = byte_count.min(stream.sent_bytes);
        }
    }

    /// Takes a chunk from a stream whose link is idle because the codec is slower than it. Sent plain,
    /// that chunk uses the spare capacity and needs no decoding.
    ///
    /// It is the next chunk, since a receiver installs them in key order. No piece of a shared encoding can be
    /// omitted, so a stream of one gives up its last chunk instead.
    pub fn poll_plain_chunk(
        &mut self,
        find_idle_link: impl Fn(LinkId) -> Option<IdleLink>,
    ) -> Option<(LinkId, Hash)> {
        let (&link, stream) = self.streams.iter().find(|(link, stream)| {
            stream.chunk_indexes.len() > 1
                && find_idle_link(**link).is_some_and(|link| stream.is_limited_by_codec(link))
        })?;
        let is_shared = self.iter_streams(stream.encoding_id).count() > 1;
        let stream = self.streams.get_mut(&link)?;
        let encoding = self.encodings.get_mut(&stream.encoding_id)?;
        let (chunks, next_index) = (&mut encoding.content.chunks, encoding.next_chunk_index + 1);
        let last_index = stream.chunk_indexes.next_back()?;
        Some(match is_shared || next_index > last_index {
            true => (link, chunks[last_index]),
            false => (link, chunks.remove(next_index)),
        })
    }

    /// Takes the next encoded piece for a link that `has_capacity`. The caller must send it.
    pub fn poll_piece(
        &mut self,
        has_capacity: impl Fn(LinkId) -> bool,
    ) -> Option<(LinkId, RowPiece)> {
        let (link, stream, piece) = self.streams.iter_mut().find_map(|(link, stream)| {
            let piece = self.encodings[&stream.encoding_id].get_piece(stream.next_piece_index)?;
            (!stream.is_window_full() && has_capacity(*link))
                .then(|| (*link, stream, piece.clone()))
        })?;
        stream.next_piece_index += 1;
        stream.sent_bytes += count_window_bytes(&piece);
        stream.chunk_indexes.start += usize::from(piece.is_chunk_end);
        let (stream_id, encoding_id) = (stream.id, stream.encoding_id);
        if stream.chunk_indexes.is_empty() {
            tracing::info!(
                byte_count = stream.sent_bytes,
                encoding_id,
                "sent a row stream"
            );
            self.stop_stream(link);
        }
        self.release_sent_pieces(encoding_id);
        Some((link, RowPiece { stream_id, ..piece }))
    }

    fn release_sent_pieces(&mut self, encoding_id: u64) {
        let streams = self.iter_streams(encoding_id);
        let sent_count = streams.map(|(_, stream)| stream.next_piece_index).min();
        let Some((sent_count, encoding)) = sent_count.zip(self.encodings.get_mut(&encoding_id))
        else {
            return;
        };
        if encoding.retained_bytes > MAX_RETAINED_BYTES || !encoding.can_share() {
            let pieces = encoding
                .pieces
                .drain(..sent_count - encoding.released_count);
            encoding.retained_bytes -= pieces.map(|piece| count_window_bytes(&piece)).sum::<u64>();
            encoding.released_count = sent_count;
        }
    }

    /// The next job, for a link that `has_capacity` and has been sent every piece of its encoding. Pass it to
    /// [`Self::finish_job`] after it has run.
    pub fn poll_job(&mut self, has_capacity: impl Fn(LinkId) -> bool) -> Option<EncodingJob> {
        if self.running_job_count >= MAX_JOB_COUNT {
            return None;
        }
        let waiting = self.streams.iter().filter(|(link, stream)| {
            let encoding = &self.encodings[&stream.encoding_id];
            encoding.encoder.is_some()
                && encoding.get_piece(stream.next_piece_index).is_none()
                && !stream.is_window_full()
                && has_capacity(**link)
        });
        let ids = waiting.map(|(_, stream)| stream.encoding_id);
        let encoding_id = ids.min_by_key(|id| (*id <= self.last_encoding_id, *id))?;
        let encoding = self.encodings.get_mut(&encoding_id)?;
        self.last_encoding_id = encoding_id;
        self.running_job_count += 1;
        Some(EncodingJob {
            encoding_id,
            encoder: encoding.encoder.take()?,
            chunk: encoding.content.chunks[encoding.next_chunk_index],
            first_row: encoding.next_row,
        })
    }

    /// Records that `job` gave `piece`. If it gave none, the streams of its encoding end, and their links are returned
    /// with the chunks that each has not completed.
    pub fn finish_job(
        &mut self,
        job: EncodingJob,
        piece: Option<RowPiece>,
    ) -> Vec<(LinkId, Vec<Hash>)> {
        self.running_job_count -= 1;
        let Some(piece) = piece else {
            let links = Vec::from_iter(self.iter_streams(job.encoding_id).map(|(link, _)| link));
            return Vec::from_iter(links.into_iter().map(|link| (link, self.stop_stream(link))));
        };
        if let Some(encoding) = self.encodings.get_mut(&job.encoding_id) {
            encoding.next_row = piece.rows.indexes.end;
            if piece.is_chunk_end {
                (encoding.next_chunk_index, encoding.next_row) = (encoding.next_chunk_index + 1, 0);
            }
            encoding.encoder = (!encoding.is_complete()).then_some(job.encoder);
            encoding.retained_bytes += count_window_bytes(&piece);
            encoding.pieces.push_back(piece);
        }
        Vec::new()
    }
}
