//! The receiving ends of coded streams of unconfirmed entries.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Mutex,
    time::Duration,
};

use kumo_compress::EntryDecoder;
use kumo_log::{
    DatabaseId, LogId, MAX_RUN_BYTES, Run,
    batch::{Batch, split_runs},
};

use super::BatchError;
use crate::topology::LinkId;

/// The most streams that a node decodes at once. Further senders fall back to plain batches.
const MAX_STREAMS: usize = 16;
/// A stream without a batch for this long may be replaced by a new one.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);
/// The most entry bytes of one coded batch, which bounds the time of decoding it.
const MAX_CODED_BATCH_BYTES: usize = 2 * MAX_RUN_BYTES;
/// The most memory of one stream's entries that wait for their signatures.
const MAX_UNSIGNED_BYTES: usize = 4 << 20;

/// The model of one stream, and the entries that wait for their signatures.
pub struct StreamDecoder {
    database: DatabaseId,
    decoder: EntryDecoder,
    unsigned_runs: BTreeMap<LogId, Run>,
}

impl StreamDecoder {
    /// Starts a stream of entries of `database`.
    pub fn new(database: DatabaseId) -> Self {
        Self {
            database,
            decoder: EntryDecoder::new(database),
            unsigned_runs: BTreeMap::new(),
        }
    }

    /// Decodes the next coded batch. Returns the runs that it completes, verified and encoded for storage.
    pub fn decode_batch(&mut self, bytes: &[u8]) -> Result<Vec<Batch>, BatchError> {
        let mut signed_runs = Vec::new();
        let mut new_unsigned_runs = BTreeMap::new();
        for mut run in self.decoder.decode_batch(bytes, MAX_CODED_BATCH_BYTES)? {
            if let Entry::Occupied(part) = self.unsigned_runs.entry(run.slice.log)
                && (part.get().slice.end(), part.get().end_hash)
                    == (run.slice.start, run.previous_hash)
            {
                run = Run::concatenate(&[part.remove(), run]);
            }
            if run.is_unsigned() {
                // A copy, since the entries may share the memory of their whole batch.
                run.slice.entries = run.slice.entries.copy_to_new_buffer();
                new_unsigned_runs.insert(run.slice.log, run);
            } else {
                run.verify(&self.database)?;
                signed_runs.push(run);
            }
        }
        self.unsigned_runs.append(&mut new_unsigned_runs);
        let estimate_bytes = |run: &Run| size_of::<Run>() + run.slice.entries.byte_count();
        if self
            .unsigned_runs
            .values()
            .map(estimate_bytes)
            .sum::<usize>()
            > MAX_UNSIGNED_BYTES
        {
            // A sender abandons a part that is confirmed by another route. Any other is requested again.
            self.unsigned_runs.clear();
        }
        Ok(split_runs(&signed_runs).map(Batch::encode).collect())
    }
}

/// The open streams, by link.
#[derive(Default)]
pub struct CodedIntake {
    streams: BTreeMap<LinkId, Stream>,
}

struct Stream {
    next_index: u64,
    used_at: Duration,
    /// `None` while a job has it. Jobs are created through a shared reference.
    decoder: Mutex<Option<StreamDecoder>>,
}

impl CodedIntake {
    /// Closes the stream of `link`.
    pub fn remove_link(&mut self, link: LinkId) {
        self.streams.remove(&link);
    }

    /// Whether batch `index` of `link` is the one that was decoded last.
    pub fn is_duplicate(&self, link: LinkId, index: u64) -> bool {
        (self.streams.get(&link)).is_some_and(|stream| stream.next_index - 1 == index)
    }

    /// Whether `link` has a stream or may open one.
    pub fn has_capacity(&self, now: Duration, link: LinkId) -> bool {
        let others = self.streams.iter().filter(|(other, _)| **other != link);
        let active = others.filter(|(_, stream)| now < stream.used_at + EVICTION_TIMEOUT);
        active.count() < MAX_STREAMS
    }

    /// Takes the decoder of `link` if `index` is its next batch.
    pub fn take_decoder(&self, link: LinkId, index: u64) -> Option<StreamDecoder> {
        let stream = self.streams.get(&link)?;
        (stream.decoder.lock().ok()?).take_if(|_| stream.next_index == index)
    }

    /// Keeps `decoder`, which has decoded batch `index` of `link`, if there is capacity.
    pub fn store_decoder(
        &mut self,
        now: Duration,
        link: LinkId,
        index: u64,
        decoder: StreamDecoder,
    ) {
        self.streams.remove(&link);
        if self.streams.len() == MAX_STREAMS {
            (self.streams).retain(|_, stream| now < stream.used_at + EVICTION_TIMEOUT);
        }
        if self.streams.len() < MAX_STREAMS {
            let stream = Stream {
                next_index: index + 1,
                used_at: now,
                decoder: Mutex::new(Some(decoder)),
            };
            self.streams.insert(link, stream);
        }
    }
}
