//! The sending end of a coded stream, which carries a backlog towards the confirmers on a slow link.
//!
//! The codec's model lasts from batch to batch, so one batch of a link is encoded at a time.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kumo_compress::EntryEncoder;
use kumo_log::{DatabaseId, LogId, Run};

use super::{EntryExchange, LocalLogs, encoder_load::EncoderLoad};
use crate::{
    replication::{Access, LogRange, Message, Peers},
    topology::{LinkId, LinkKind},
};

/// A smaller backlog saves too few bytes for the memory of a model at both ends.
pub(super) const MIN_STREAM_ENTRIES: u64 = 512;
/// How long the model is kept for further entries.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// For how long a link carries plain batches after its peer has refused a stream.
const REFUSAL_DELAY: Duration = Duration::from_secs(10);
/// The entry bytes that may follow an unsigned part before its signature. The receiver can neither store
/// the part nor confirm what depends on it until then.
const MAX_SIGNATURE_LAG_BYTES: usize = 1 << 20;
/// The same in batches, which are small on a thin link.
const MAX_SIGNATURE_LAG_BATCHES: usize = 2;
/// The largest unsigned part that takes in the signed run before it.
const MAX_DEFERRED_BYTES: usize = 256 << 10;
/// The batches within this many entry bytes of a stream's start have all their signatures.
const SIGNED_START_BYTES: usize = 736 << 10;
/// So do this many at the end of a backlog, and in between every second one.
const SIGNED_END_BATCH_COUNT: u64 = 3;
/// The entry bytes of a stream's first batches.
const FIRST_BATCH_BYTES: usize = 32 << 10;
/// A later batch has at most the stream's earlier bytes divided by this. A link that is lost before its rate is
/// measured then loses only a small part of what it has carried.
const GROWTH_DIVISOR: usize = 3;
/// The last batches of a backlog shrink to this many entries.
const MIN_LAST_BATCH_ENTRIES: u64 = 1024;

/// The work of encoding one batch. It borrows nothing, so another thread can run it.
pub struct EncodeTask {
    link: LinkId,
    id: u64,
    encoder: Option<Box<EntryEncoder>>,
    runs: Vec<Run>,
}

/// The result of an [`EncodeTask`], for [`EntryExchange::handle_encoded`].
pub struct EncodedBatch {
    link: LinkId,
    task_id: u64,
    encoder: Box<EntryEncoder>,
    entry_byte_count: usize,
    bytes: Vec<u8>,
}

impl EncodeTask {
    /// Encodes the batch.
    pub fn run(self, database: DatabaseId) -> EncodedBatch {
        let mut encoder = (self.encoder).unwrap_or_else(|| Box::new(EntryEncoder::new(database)));
        EncodedBatch {
            link: self.link,
            task_id: self.id,
            entry_byte_count: (self.runs.iter().map(|run| run.slice.entries.byte_count())).sum(),
            bytes: encoder.encode_batch(&self.runs),
            encoder,
        }
    }
}

/// The coded streams of one link.
#[derive(Default)]
pub(super) struct CodedUpload {
    stream: Option<Stream>,
    task_count: u64,
    refused_until: Duration,
    load: EncoderLoad,
}

#[derive(Default)]
struct Stream {
    /// `None` while a task has it.
    encoder: Option<Box<EntryEncoder>>,
    next_index: u64,
    used_at: Duration,
    entry_byte_count: usize,
    entry_count: u64,
    /// Whether the link was thin at the last batch. One batch then takes over a second, and keeps its signatures.
    is_thin: bool,
    unsigned_parts: BTreeMap<LogId, UnsignedPart>,
}

impl Stream {
    /// The entry bytes of half of `pending`. Every camp downloads a batch's checkpoint while the next batch is
    /// uploaded, so smaller last batches shorten the time after the upload.
    fn estimate_half_bytes(&self, pending: &BTreeMap<LogId, Range<u64>>) -> Option<usize> {
        let entry_bytes = (self.entry_byte_count as u64).checked_div(self.entry_count)?;
        let entry_count = MIN_LAST_BATCH_ENTRIES.max(count_entries(pending) / 2);
        usize::try_from(entry_count.checked_mul(entry_bytes + 1)?).ok()
    }
}

fn count_entries(pending: &BTreeMap<LogId, Range<u64>>) -> u64 {
    let counts = pending.values().map(|indexes| indexes.end - indexes.start);
    counts.sum()
}

/// Joins each unsigned part with the run before it, whose signature the part's own then replaces. Entries with one
/// checkpoint count have the same members and term, so they may share a run.
fn defer_signatures(runs: &mut Vec<Run>) {
    runs.dedup_by(|part, run| {
        let [first, second] = [&run.slice, &part.slice];
        let is_joined = part.is_unsigned()
            && (first.log, first.end()) == (second.log, second.start)
            && first.entries.get(0).checkpoint_count == second.entries.get(0).checkpoint_count
            && first.entries.byte_count() + second.entries.byte_count() <= MAX_DEFERRED_BYTES;
        if is_joined {
            *run = Run::concatenate(&[run.clone(), part.clone()]);
        }
        is_joined
    });
}

/// The sent entries of a log whose signature is still to come.
struct UnsignedPart {
    start: u64,
    /// The stream's `entry_byte_count` after the first batch with them.
    stream_offset: usize,
}

impl CodedUpload {
    /// Whether a task is running. Its batch must precede every later one.
    pub fn is_encoding(&self) -> bool {
        (self.stream.as_ref()).is_some_and(|stream| stream.encoder.is_none())
    }

    /// The entry bytes that the open stream has taken.
    pub fn count_entry_bytes(&self) -> usize {
        (self.stream.as_ref()).map_or(0, |stream| stream.entry_byte_count)
    }

    /// Whether the next batch of `pending` on `link` is to be coded.
    pub fn is_preferred(
        &self,
        now: Duration,
        peers: &Peers,
        link: LinkId,
        pending: &BTreeMap<LogId, Range<u64>>,
        min_entry_count: u64,
    ) -> bool {
        let is_suitable = peers.get(link).is_some_and(|peer| {
            let round_trip = peer.estimate.round_trip().unwrap_or_default();
            peer.kind != LinkKind::Mesh
                && peer.estimate.is_slow()
                && !self
                    .load
                    .is_paused(now, round_trip, peer.estimate.send_rate())
        });
        is_suitable
            && peers.is_upward(link)
            && now >= self.refused_until
            && (self.stream.is_some() || count_entries(pending) >= min_entry_count)
    }

    /// Takes the next batch of `pending`. With `may_split`, it may end within runs.
    pub fn create_task(
        &mut self,
        now: Duration,
        link: LinkId,
        local: &mut impl LocalLogs,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
        may_split: bool,
    ) -> Option<EncodeTask> {
        assert!(!self.is_encoding(), "{link:?} has two encode tasks");
        let new_stream = Stream::default();
        let stream = self.stream.as_ref().unwrap_or(&new_stream);
        let max_lag_bytes = MAX_SIGNATURE_LAG_BYTES.min(MAX_SIGNATURE_LAG_BATCHES * max_bytes);
        let is_overdue =
            |part: &UnsignedPart| stream.entry_byte_count - part.stream_offset >= max_lag_bytes;
        let split_logs: Vec<_> = stream.unsigned_parts.keys().copied().collect();
        let max_bytes = max_bytes.min(stream.estimate_half_bytes(pending).unwrap_or(max_bytes));
        let max_bytes =
            max_bytes.min(FIRST_BATCH_BYTES.max(stream.entry_byte_count / GROWTH_DIVISOR));
        let mut runs = local.take_causal_runs(pending, max_bytes, &split_logs, |log| {
            may_split && !stream.unsigned_parts.get(log).is_some_and(is_overdue)
        });
        if runs.is_empty() {
            return None;
        }
        let stream = self.stream.get_or_insert(new_stream);
        let entry_count: u64 = runs.iter().map(|run| run.slice.entries.len() as u64).sum();
        if !stream.is_thin
            && stream.entry_byte_count >= SIGNED_START_BYTES
            && stream.next_index.is_multiple_of(2)
            && count_entries(pending) >= SIGNED_END_BATCH_COUNT * entry_count
        {
            defer_signatures(&mut runs);
        }
        let byte_counts = runs.iter().map(|run| run.slice.entries.byte_count());
        stream.entry_byte_count += byte_counts.sum::<usize>();
        self.load.record_start(now);
        for run in &runs {
            stream.entry_count += run.slice.entries.len() as u64;
            let part = UnsignedPart {
                start: run.slice.start,
                stream_offset: stream.entry_byte_count,
            };
            if run.is_unsigned() {
                stream.unsigned_parts.entry(run.slice.log).or_insert(part);
            } else {
                stream.unsigned_parts.remove(&run.slice.log);
            }
        }
        self.task_count += 1;
        Some(EncodeTask {
            link,
            id: self.task_count,
            encoder: stream.encoder.take(),
            runs,
        })
    }

    /// Forgets that entries of `log` were sent without their signature, which is not going to follow.
    pub fn abandon_unsigned_part(&mut self, log: &LogId) {
        if let Some(stream) = &mut self.stream {
            stream.unsigned_parts.remove(log);
        }
    }

    /// Has both ends drop their model. Entries that were sent without a signature return to `pending`.
    pub fn end_stream(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        early_ranges: &mut BTreeMap<LogId, Range<u64>>,
    ) {
        let Some(stream) = self.stream.take() else {
            return;
        };
        for (log, part) in stream.unsigned_parts {
            if let Some(indexes) = pending.get_mut(&log) {
                indexes.start = indexes.start.min(part.start);
            }
            if let Some(indexes) = early_ranges.get_mut(&log) {
                indexes.end = indexes.end.min(part.start);
            }
        }
        let (index, bytes) = (stream.next_index, Default::default());
        peers.send(link, &Message::CodedBatch { index, bytes });
    }

    /// When the stream is to be ended, unless it gets another batch.
    pub fn get_idle_deadline(&self) -> Duration {
        let stream = self.stream.as_ref().filter(|_| !self.is_encoding());
        stream.map_or(Duration::MAX, |stream| stream.used_at + IDLE_TIMEOUT)
    }
}

impl EntryExchange {
    /// Replaces the fewest pending entries that start a coded stream.
    pub fn set_min_stream_entries(&mut self, entry_count: u64) {
        self.min_stream_entries = Some(entry_count);
    }

    /// The next batch to encode.
    pub fn poll_encode_task(&mut self) -> Option<EncodeTask> {
        self.encode_tasks.pop()
    }

    /// Sends `batch`, unless its stream has ended meanwhile.
    pub fn handle_encoded(&mut self, now: Duration, peers: &mut Peers, batch: EncodedBatch) {
        let link = batch.link;
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return;
        };
        let is_current = session.upload.task_count == batch.task_id;
        let Some(stream) = session.upload.stream.as_mut().filter(|_| is_current) else {
            return;
        };
        if peer.access != Access::Member {
            session.upload.stream = None;
            return;
        }
        (session.upload.load).record_finish(now, batch.bytes.len(), peer.is_drained());
        (self.uplink_batch_size).record_compression(batch.entry_byte_count, batch.bytes.len());
        stream.is_thin = peer.estimate.is_thin();
        let (index, bytes) = (stream.next_index, batch.bytes.into());
        (stream.encoder, stream.next_index, stream.used_at) = (Some(batch.encoder), index + 1, now);
        peers.send(link, &Message::CodedBatch { index, bytes });
    }

    /// Abandons the transfer on `link`, whose peer has discarded coded batches, and offers every log
    /// again. The peer then requests what it lacks.
    pub fn handle_stream_refused(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &impl LocalLogs,
    ) {
        let session = self.sessions.get_mut(&link);
        let Some(session) = session.filter(|session| now >= session.upload.refused_until) else {
            return;
        };
        (session.upload.stream, session.upload.refused_until) = (None, now + REFUSAL_DELAY);
        session.pending.clear();
        session.early_pending.clear();
        session.early_ranges.clear();
        if peers.shares_entries_with(link) && !session.is_anchored_only {
            let describe = |log| LogRange {
                log,
                indexes: local.get_available(&log),
            };
            let ranges = local.list_logs().into_iter().map(describe).collect();
            peers.send(link, &Message::Have(ranges));
        }
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::{EntriesBuilder, EntryFields, Keypair, LogWriter, Payload};

    use super::*;

    #[test]
    fn a_later_signature_covers_a_deferred_run_with_the_same_checkpoint_count() {
        let database = DatabaseId([1; 32]);
        for (checkpoint_counts, expected_count) in [([0, 0], 1), ([0, 1], 2)] {
            let mut writer = LogWriter::new(Keypair::from_seed([2; 32]), database, [3; 16]);
            let [first, second] = checkpoint_counts.map(|checkpoint_count| {
                let mut builder = EntriesBuilder::default();
                for timestamp_ms in 0..2 {
                    builder.push(&EntryFields {
                        timestamp_ms,
                        checkpoint_count,
                        heads: &[],
                        payload: Payload::Empty,
                    });
                }
                writer.append(&builder.finish()).remove(0)
            });
            let mut runs = vec![first, second.split_unsigned(3).unwrap()];
            defer_signatures(&mut runs);
            assert_eq!(runs.len(), expected_count);
            let parts = [runs.pop().unwrap(), second.trim_front(3).unwrap()];
            Run::concatenate(&parts).verify(&database).unwrap();
        }
    }
}
