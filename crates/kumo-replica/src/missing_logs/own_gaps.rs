//! Orders this node's intact entries that follow a destroyed entry of their log.
//!
//! A checkpoint confirms only a prefix of a log. The node reports the gap to the confirmers, and an operator has one of
//! them close the log. The node then copies the entries past the final length to a new log, so that each is ordered once.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_chain::LOG_CLOSURE_RULES_VERSION;
use kumo_log::{
    EntriesBuilder, EntryFields, EntryId, Hash, Head, LogHeader, LogId, LogWriter, Payload, Run,
    Slice,
    batch::{self, Batch},
    codec,
};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_sync::replication::Peers;
use kumo_view::{DisplacedRange, Displacement, ViewHandle};
use serde::{Deserialize, Serialize};

use super::REPORT_DELAY;
use crate::{
    RequestError,
    displaced_entries::{build_displacement_record, publish_displacements},
    environment::Environment,
    records::RecordKind,
    replication::Replicator,
    routed_messages::MAX_ITEM_COUNT,
    storage::ChainStorage,
};

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// A log in which intact entries follow a lost one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogGap {
    pub header: LogHeader,
    /// The index of the first lost entry.
    pub index: u64,
    /// The number of intact entries after it.
    pub entry_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct OwnGaps {
    /// The runs in the records of each log, by ascending start. Storage drops the originals when the log is closed.
    runs: BTreeMap<LogId, Vec<Run>>,
    /// The storage sequence after this process has recorded the detached runs that its start found.
    recorded_sequence: Option<u64>,
    /// Since when this node has had a route to a majority, whose checkpoints fill most gaps.
    connected_at: Option<Duration>,
    update_at: Duration,
}

impl OwnGaps {
    pub fn read(storage: &Storage) -> Self {
        Self {
            runs: read_recorded_runs(storage),
            ..Self::default()
        }
    }

    pub fn log_count(&self) -> usize {
        self.runs.len()
    }

    /// The gaps that directly follow the confirmed part of an open log, once their records are durable.
    pub fn list_gaps(&self, storage: &ChainStorage) -> Vec<LogGap> {
        let is_durable =
            (self.recorded_sequence).is_some_and(|sequence| sequence <= storage.durable_sequence());
        let gaps = self.runs.iter().filter_map(|(log, runs)| {
            let lengths = storage.graph().get_lengths(log);
            let intact = runs.iter().filter(|run| run.slice.start > lengths.stored);
            let entry_count = intact.map(|run| run.slice.entries.len() as u64).sum();
            let is_reportable = lengths.stored == lengths.confirmed && !is_closed(storage, log);
            (is_durable && is_reportable && entry_count > 0).then_some(LogGap {
                header: runs[0].header,
                index: lengths.stored,
                entry_count,
            })
        });
        gaps.take(MAX_ITEM_COUNT).collect()
    }

    pub fn advance(
        &mut self,
        storage: &mut ChainStorage,
        peers: &Peers,
        replicator: &mut Replicator,
        view: &ViewHandle,
        env: &mut Environment,
    ) {
        let may_have_gap = || self.recorded_sequence.is_none() && storage.has_detached_entries();
        if (self.runs.is_empty() && !may_have_gap()) || !env.is_due(self.update_at) {
            return;
        }
        self.update_at = env.now() + UPDATE_INTERVAL;
        env.wake_at(self.update_at);
        let result = (self
            .record_runs(storage, peers, env)
            .map_err(RequestError::from))
        .and_then(|()| self.finish_logs(storage, peers, replicator, view, env));
        if let Err(error) = result {
            tracing::warn!("cannot recover the entries that follow a damaged one: {error}");
        }
    }

    fn record_runs(
        &mut self,
        storage: &mut ChainStorage,
        peers: &Peers,
        env: &Environment,
    ) -> Result<(), StoreError> {
        let is_connected = peers.local_status().quorum_distance.is_some()
            && !storage.lacks_lost_checkpoints()
            && storage.chain().rules_version() >= LOG_CLOSURE_RULES_VERSION;
        self.connected_at = is_connected.then(|| self.connected_at.unwrap_or(env.now()));
        let is_due = (self.connected_at).is_some_and(|time| env.now() >= time + REPORT_DELAY);
        if self.recorded_sequence.is_some() || !is_due {
            return Ok(());
        }
        let runs = storage.load_detached_runs(env.key())?;
        for log_runs in runs.chunk_by(|run, next| run.slice.log == next.slice.log) {
            for runs in batch::split_runs(log_runs) {
                let bytes = Batch::encode(runs).bytes().clone();
                let hash = Hash::compute("kumo detached runs 1", &[&bytes]);
                let suffix = [&log_runs[0].slice.log.0[..], &hash.0].concat();
                storage.put_record(
                    &RecordKind::DetachedRuns.build_key(&suffix),
                    codec::encode(&bytes),
                )?;
            }
        }
        self.runs = read_recorded_runs(storage);
        self.recorded_sequence = Some(storage.sequence());
        Ok(())
    }

    /// Copies the runs of closed logs, and deletes the records of those and of wholly confirmed logs.
    fn finish_logs(
        &mut self,
        storage: &mut ChainStorage,
        peers: &Peers,
        replicator: &mut Replicator,
        view: &ViewHandle,
        env: &mut Environment,
    ) -> Result<(), RequestError> {
        for log in Vec::from_iter(self.runs.keys().copied()) {
            let (runs, length) = (&self.runs[&log], storage.chain().get_log_length(&log));
            if !is_closed(storage, &log) && runs.iter().any(|run| run.slice.end() > length) {
                continue;
            }
            let (copies, ranges) = copy_runs(env, runs, length);
            for runs in batch::split_runs(&copies) {
                replicator.import_batch(
                    storage,
                    peers,
                    env,
                    Batch::encode(runs).bytes().clone(),
                )?;
            }
            let prefix = RecordKind::DetachedRuns.build_key(&log.0);
            let deletions =
                (storage.iter_records(&prefix)).map(|(key, _)| RecordChange::delete(key));
            let changes = deletions
                .chain(ranges.iter().map(build_displacement_record))
                .collect();
            storage.change_records(changes)?;
            publish_displacements(storage, view);
            self.runs.remove(&log);
        }
        Ok(())
    }
}

pub(super) fn is_closed(storage: &ChainStorage, log: &LogId) -> bool {
    (storage.chain().logs().get(log)).is_some_and(|state| state.is_closed)
}

fn read_recorded_runs(storage: &Storage) -> BTreeMap<LogId, Vec<Run>> {
    let mut runs = BTreeMap::new();
    for (_, bytes) in RecordKind::DetachedRuns.read_all::<Bytes>(storage) {
        match Batch::decode(bytes) {
            Ok(batch) => {
                let add_key = |run: Run| ((run.slice.log, run.slice.start, run.slice.end()), run);
                runs.extend(batch.into_parts().1.into_iter().map(add_key));
            }
            Err(error) => tracing::warn!("ignoring a record of detached runs: {error}"),
        }
    }
    let mut logs = BTreeMap::<_, Vec<_>>::new();
    for ((log, ..), run) in runs {
        logs.entry(log).or_default().push(run);
    }
    logs
}

/// Copies each consecutive range of the entries of `runs` past `closed_length` to a new log. That log starts with an
/// empty entry which depends on the previous range, or on the closed log.
///
/// The result depends only on the entries, so a repetition after a crash or on a restored disk yields the same logs.
fn copy_runs(
    env: &Environment,
    runs: &[Run],
    closed_length: u64,
) -> (Vec<Run>, Vec<DisplacedRange>) {
    let mut slices: Vec<Slice> = Vec::new();
    for run in runs {
        let start = slices.last().map_or(closed_length, Slice::end);
        if start < run.slice.end() {
            slices.push(run.slice.intersect(start..u64::MAX));
        }
    }
    let (mut copies, mut ranges, mut previous_end) = (Vec::new(), Vec::new(), None);
    for range in slices.chunk_by(|slice, next| slice.end() == next.start) {
        let (log, start, first_entry) = (range[0].log, range[0].start, range[0].entries.get(0));
        let head = previous_end.unwrap_or(Head { log, length: start });
        let hash = Hash::compute("kumo copied log 1", &[&codec::encode(&(head, start))]);
        let nonce = std::array::from_fn(|index| hash.0[index]);
        let mut writer = LogWriter::new(env.keypair().clone(), env.database(), nonce);
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: first_entry.timestamp_ms,
            checkpoint_count: first_entry.checkpoint_count,
            heads: &[head],
            payload: Payload::Empty,
        });
        copies.extend(writer.append(&builder.finish()));
        copies.extend(range.iter().flat_map(|slice| writer.append(&slice.entries)));
        previous_end = Some(writer.head());
        ranges.push(DisplacedRange {
            log,
            indexes: start..start + writer.head().length - 1,
            displacement: Displacement::Copied(EntryId {
                log: writer.head().log,
                index: 1,
            }),
        });
    }
    (copies, ranges)
}
