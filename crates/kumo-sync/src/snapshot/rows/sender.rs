//! The row streams that a node sends: how many there are, and which one is encoded next.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::Hash;
use kumo_store::{StoreError, snapshot::SnapshotStore};

use super::{WINDOW_BYTES, count_window_bytes, encoder::StreamEncoder};
use crate::{
    snapshot::{MAX_ROW_STREAM_COUNT, RowPiece, RowRequest, SharedSnapshot},
    topology::LinkId,
};

/// The most jobs that run at once. It leaves one of a node's urgent threads for confirmation.
pub(super) const MAX_JOB_COUNT: usize = 3;
/// From this many bytes per second, a link's idle time is filled with plain chunks. A slower link may have
/// seconds of data in the transport's buffers while its queue is empty.
const MIN_PLAIN_CHUNK_RATE: u64 = 300_000;
/// A link with a shorter round trip is no geostationary one, and is assumed to have that rate until it is measured.
const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(100);

/// The streams to this node's peers.
#[derive(Default)]
pub struct RowSender {
    streams: BTreeMap<LinkId, Stream>,
    /// The link of the last job. The streams take turns.
    last_link: Option<LinkId>,
    /// The links that have a running job, possibly of an earlier stream.
    busy_links: BTreeSet<LinkId>,
}

struct Stream {
    id: u32,
    snapshot: SharedSnapshot,
    base: Option<SharedSnapshot>,
    /// The chunks that remain, by ascending key, and the next row of the first.
    chunks: VecDeque<Hash>,
    next_row: u32,
    /// Absent while a job has it.
    encoder: Option<Box<StreamEncoder>>,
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
    /// The link of the stream.
    pub link: LinkId,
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
    /// Starts a stream of the row chunks of `snapshot` that `request` names, unless there are
    /// [`MAX_ROW_STREAM_COUNT`] streams. Returns the chunks that it will carry.
    pub fn start_stream(
        &mut self,
        link: LinkId,
        store: &SnapshotStore,
        request: &RowRequest,
        snapshot: SharedSnapshot,
        base: Option<SharedSnapshot>,
    ) -> Vec<Hash> {
        let mut chunks = snapshot.manifest.row_chunks.clone();
        chunks.retain(|hash| request.hashes.contains(hash));
        if chunks.is_empty() || self.streams.len() >= MAX_ROW_STREAM_COUNT {
            return Vec::new();
        }
        let base_chunks = base.iter().flat_map(|base| &base.manifest.row_chunks);
        let base_chunks = base_chunks.copied().collect();
        let encoder = StreamEncoder::new(store.clone(), request.stream_id, base_chunks);
        let partial_chunk = request.partial_chunk.filter(|(hash, _)| *hash == chunks[0]);
        let stream = Stream {
            id: request.stream_id,
            snapshot,
            base,
            chunks: chunks.iter().copied().collect(),
            next_row: partial_chunk.map_or(0, |(_, row_count)| row_count),
            encoder: Some(Box::new(encoder)),
            sent_bytes: 0,
            acknowledged_bytes: 0,
        };
        self.streams.insert(link, stream);
        chunks
    }

    /// Whether a stream is being sent on `link`.
    pub fn has_stream(&self, link: LinkId) -> bool {
        self.streams.contains_key(&link)
    }

    /// Ends the stream on `link`, if there is one. Returns the chunks that it has not completed.
    pub fn stop_stream(&mut self, link: LinkId) -> Vec<Hash> {
        let stream = self.streams.remove(&link);
        stream.map_or_else(Vec::new, |stream| stream.chunks.into())
    }

    /// Ends the streams on the links for which `is_allowed` is false.
    pub fn retain_streams(&mut self, is_allowed: impl Fn(LinkId) -> bool) {
        self.streams.retain(|link, _| is_allowed(*link));
    }

    /// The snapshots that the streams read.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = &SharedSnapshot> {
        self.streams
            .values()
            .flat_map(|stream| stream.base.iter().chain([&stream.snapshot]))
    }

    /// Records that the peer of `link` has decoded `byte_count` bytes of the stream `stream_id`.
    pub fn handle_acknowledgment(&mut self, link: LinkId, stream_id: u32, byte_count: u64) {
        if let Some(stream) = (self.streams.get_mut(&link)).filter(|stream| stream.id == stream_id)
        {
            stream.acknowledged_bytes = byte_count.min(stream.sent_bytes);
        }
    }

    /// Takes the next chunk from a stream whose link is idle because the codec is slower than it. Sent plain,
    /// that chunk uses the spare capacity and needs no decoding.
    pub fn poll_plain_chunk(
        &mut self,
        find_idle_link: impl Fn(LinkId) -> Option<IdleLink>,
    ) -> Option<(LinkId, Hash)> {
        let (link, stream) = self.streams.iter_mut().find(|(link, stream)| {
            stream.chunks.len() > 1
                && find_idle_link(**link).is_some_and(|link| stream.is_limited_by_codec(link))
        })?;
        Some((*link, stream.chunks.remove(1)?))
    }

    /// The next job, for a link that `has_capacity`. Pass it to [`Self::finish_job`] after it has run.
    pub fn poll_job(&mut self, has_capacity: impl Fn(LinkId) -> bool) -> Option<EncodingJob> {
        if self.busy_links.len() >= MAX_JOB_COUNT {
            return None;
        }
        let streams = self.streams.iter_mut();
        let ready = streams.filter(|(link, stream)| {
            !self.busy_links.contains(link) && !stream.is_window_full() && has_capacity(**link)
        });
        let (&link, stream) = ready.min_by_key(|(link, _)| Some(**link) <= self.last_link)?;
        self.busy_links.insert(link);
        self.last_link = Some(link);
        Some(EncodingJob {
            link,
            encoder: stream.encoder.take().expect("link has no running job"),
            chunk: stream.chunks[0],
            first_row: stream.next_row,
        })
    }

    /// Records that `job` gave `piece`, or failed. Returns false if its stream has ended meanwhile.
    pub fn finish_job(&mut self, job: EncodingJob, piece: Option<&RowPiece>) -> bool {
        assert!(self.busy_links.remove(&job.link), "a job finished twice");
        // A stream that has its encoder is a later one.
        let stream = self.streams.get_mut(&job.link);
        let Some(stream) = stream.filter(|stream| stream.encoder.is_none()) else {
            return false;
        };
        stream.encoder = Some(job.encoder);
        if let Some(piece) = piece {
            stream.sent_bytes += count_window_bytes(piece);
            stream.next_row = piece.rows.indexes.end;
            if piece.is_chunk_end {
                stream.chunks.pop_front();
                stream.next_row = 0;
            }
        }
        if stream.chunks.is_empty() {
            tracing::info!(byte_count = stream.sent_bytes, "sent a row stream");
            self.streams.remove(&job.link);
        }
        true
    }
}
