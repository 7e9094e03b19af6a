//! Decides what the mirror holds, and restores from it what the WAL has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use kumo_log::batch::Batch;
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_order::Graph;

use super::{Storage, health::LOSSES_KEY};
use crate::error::StoreError;
use crate::mirror::{
    self, MAX_FRAME_RECORDS, MIRROR_START, MirrorContent, MirrorOutcome, MirrorScan, MirrorUpdate,
    MirrorWrite,
};
use crate::wal::RecordChange;

/// The mirror grows in steps of this fraction of a WAL segment, so that most fsyncs write no metadata.
const ALLOCATIONS_PER_SEGMENT: u64 = 16;
/// A complete mirror is not replaced while its unconfirmed part exceeds this many WAL segments, which would be copied.
const MAX_COPIED_SEGMENTS: u64 = 16;
/// The most syncs between two attempts to replace the mirror.
const MAX_RETRY_INTERVAL: u32 = 256;

/// Selects the data of which the storage keeps a second copy.
#[derive(Clone, Copy, Debug)]
pub struct MirrorFilter {
    /// The unconfirmed runs of this key are mirrored.
    pub writer: PublicKey,
    /// Whether the record with this key is mirrored. [`Storage::change_records`] leaves that to the next replacement.
    pub is_mirrored_record: fn(&[u8]) -> bool,
    /// Whether the record with this key says that the disk has lost data. Each change of it is mirrored at once, since
    /// further damage must not erase it.
    pub is_loss_record: fn(&[u8]) -> bool,
}

impl MirrorFilter {
    fn has_loss_record(&self, key: &[u8]) -> bool {
        key == LOSSES_KEY || (self.is_loss_record)(key)
    }
}

/// The core thread's knowledge of the mirror. Only sync jobs write frames.
#[derive(Default)]
pub(super) struct MirrorState {
    filter: Option<MirrorFilter>,
    /// What the file had at the start, until there is a filter to check it with.
    scan: MirrorScan,
    /// Whether the file lacks nothing but `pending_writes` and those of the running job.
    is_complete: bool,
    /// Whether the file had the current value of each mirrored record at the start.
    had_all_records: bool,
    is_replacement_due: bool,
    pending_writes: Vec<MirrorWrite>,
    /// The parts of the file's reservation that `pending_writes` need, and that no write needs yet.
    pending_bytes: u64,
    spare_bytes: u64,
    /// The logs in the file, and the number of their entries there.
    logs: BTreeSet<LogId>,
    entry_count: u64,
    byte_count: u64,
    /// The bytes of the records at the start or the last replacement. The next one copies them again.
    record_bytes: u64,
    /// A smaller file is not replaced to drop confirmed entries.
    min_replaced_bytes: u64,
    /// After a failed replacement, the syncs between attempts and those left until the next.
    retry_interval: u32,
    syncs_until_retry: u32,
    /// The size of the last replacement, if the disk refused it.
    refused_bytes: u64,
}

/// The own runs of a batch that is about to be stored.
pub(super) struct OwnRuns {
    batch: Batch,
    changes: Vec<RecordChange>,
    pub reserved_bytes: u64,
}

impl MirrorState {
    pub fn new(scan: MirrorScan, is_complete: bool, wal_segment_bytes: u64) -> Self {
        Self {
            logs: scan.runs.iter().map(|run| run.log).collect(),
            entry_count: (scan.runs.iter().map(|run| run.end - run.start))
                .fold(0, u64::saturating_add),
            byte_count: scan.end.saturating_sub(MIRROR_START),
            scan,
            is_complete,
            min_replaced_bytes: wal_segment_bytes,
            ..Self::default()
        }
    }

    pub fn finish_sync(&mut self, outcome: MirrorOutcome) {
        self.is_complete = outcome.end.is_some();
        self.byte_count = (outcome.end).map_or(self.byte_count, |end| end - MIRROR_START);
        if outcome.is_replacement_refused {
            self.refused_bytes = outcome.replacement_bytes;
            self.is_replacement_due = true;
            self.retry_interval = (2 * self.retry_interval).clamp(1, MAX_RETRY_INTERVAL);
            self.syncs_until_retry = self.retry_interval;
        } else if self.syncs_until_retry == 0 {
            (self.retry_interval, self.refused_bytes) = (0, 0);
        }
    }

    fn get_allocation_bytes(&self) -> u64 {
        self.min_replaced_bytes.div_ceil(ALLOCATIONS_PER_SEGMENT)
    }

    fn count_unconfirmed_entries(&self, graph: &Graph) -> u64 {
        let lengths = self.logs.iter().map(|log| graph.get_lengths(log));
        lengths
            .map(|lengths| lengths.stored - lengths.confirmed)
            .sum()
    }

    fn needs_replacement(&self, graph: &Graph) -> bool {
        !self.is_complete
            || self.is_replacement_due
            || (self.byte_count > self.min_replaced_bytes + 2 * self.record_bytes
                && self.is_mostly_confirmed(self.count_unconfirmed_entries(graph)))
    }

    fn is_mostly_confirmed(&self, unconfirmed_count: u64) -> bool {
        self.entry_count > 2 * unconfirmed_count
            && self.byte_count / self.entry_count * unconfirmed_count
                <= MAX_COPIED_SEGMENTS * self.min_replaced_bytes
    }
}

impl Storage {
    /// Mirrors what `filter` selects, from the next sync on. Call it before any run is stored.
    pub fn start_mirror(&mut self, filter: MirrorFilter) {
        let scan = std::mem::take(&mut self.mirror.scan);
        let missing_records = self.iter_mirrored_records(filter).filter(|(key, value)| {
            (scan.records.get(*key)).is_none_or(|(_, mirrored)| mirrored.as_ref() != Some(*value))
        });
        let missing_records = Vec::from_iter(
            missing_records.map(|(key, value)| RecordChange::put(key, value.clone())),
        );
        self.mirror.had_all_records =
            (missing_records.iter()).all(|change| filter.has_loss_record(&change.key));
        self.mirror.filter = Some(filter);
        self.mirror.record_bytes = self.count_record_bytes(filter);
        // A crash between the two fsyncs leaves a write in the WAL only. A replacement would need space for all others.
        self.mirror.is_complete = self.mirror.is_complete
            && self
                .list_missing_ranges(&scan, filter)
                .is_some_and(|ranges| {
                    (self.queue_missing_writes(ranges, &missing_records))
                        .inspect_err(|error| tracing::warn!("cannot extend the mirror: {error}"))
                        .is_ok()
                });
        self.request_mirror_repair();
    }

    /// Has the next sync append the runs in `ranges` and `records` to the mirror.
    fn queue_missing_writes(
        &mut self,
        ranges: BTreeMap<LogId, Range<u64>>,
        records: &[RecordChange],
    ) -> Result<(), StoreError> {
        for (log, Range { mut start, end }) in ranges {
            while start < end {
                let graph = self.graph().ok_or(StoreError::NoGenesis)?;
                let run = graph.load_run(EntryId { log, index: start })?;
                let run = run.expect("the range is stored and unconfirmed");
                start = run.slice.end();
                let own_runs = self.reserve_own_runs(&Batch::encode(vec![run]), &[])?;
                self.queue_own_runs(own_runs.expect("the filter selects the run"));
                self.sequence += 1;
            }
        }
        for records in records.chunks(MAX_FRAME_RECORDS) {
            let byte_count = mirror::compute_max_frame_length(records, &[]);
            self.reserve_mirror_space(byte_count)?;
            self.queue_mirror_write(records.to_vec(), Bytes::new(), byte_count);
            self.sequence += 1;
        }
        Ok(())
    }

    /// Says how much disk space the repair of the mirror needs, if that is more than is free. A write would then be
    /// saved with only one copy.
    pub fn describe_mirror_shortage(&self) -> Option<String> {
        let byte_count = Some(self.mirror.refused_bytes).filter(|_| !self.mirror.is_complete)?;
        (self.file_system.get_free_bytes().ok()? < byte_count).then(|| {
            format!(
                "the disk needs {byte_count} free bytes to repair the second copy of this node's unconfirmed writes, \
                 and new writes are refused until then"
            )
        })
    }

    /// Requires a sync that tries to complete the mirror, unless it is complete.
    pub fn request_mirror_repair(&mut self) {
        if !self.mirror.is_complete && self.mirror.filter.is_some() && self.tail.is_some() {
            self.mirror.syncs_until_retry = 0;
            self.sequence += 1;
        }
    }

    /// Like [`Self::change_records`], but the next sync also mirrors `changes`. A full disk may refuse the last of them.
    pub fn change_mirrored_records(&mut self, changes: &[RecordChange]) -> Result<(), StoreError> {
        for changes in changes.chunks(MAX_FRAME_RECORDS) {
            let byte_count = mirror::compute_max_frame_length(changes, &[]);
            self.run_write(|storage| storage.reserve_mirror_space(byte_count))?;
            self.hold_reserved_space(byte_count, |storage| {
                storage.change_records(changes.to_vec())
            })
            .inspect_err(|_| self.release_spare_space())?;
            self.queue_mirror_write(changes.to_vec(), Bytes::new(), byte_count);
        }
        Ok(())
    }

    /// The changes of loss records among `changes`.
    pub(super) fn select_loss_changes(&self, changes: &[RecordChange]) -> Vec<RecordChange> {
        let is_selected = |change: &&RecordChange| {
            (self.mirror.filter).is_some_and(|filter| filter.has_loss_record(&change.key))
        };
        changes.iter().filter(is_selected).cloned().collect()
    }

    /// Has the next sync mirror `changes`, which the WAL has just taken. On a full disk, the next start does.
    pub(super) fn mirror_loss_changes(&mut self, changes: Vec<RecordChange>) {
        if !changes.is_empty() {
            let byte_count = mirror::compute_max_frame_length(&changes, &[]);
            match self.reserve_mirror_space(byte_count) {
                Ok(()) => self.queue_mirror_write(changes, Bytes::new(), byte_count),
                Err(error) => tracing::warn!("cannot mirror the record of a loss: {error}"),
            }
        }
    }

    /// The value of the record `key` at the start, which only the mirror has if damage took the WAL's last change of it.
    pub(super) fn recover_record(&self, key: &[u8]) -> Option<&Bytes> {
        match self.mirror.scan.records.get(key) {
            Some((wal_end, value))
                if self.report.has_lost_state()
                    && self.wal.get_record_position(key) < Some(*wal_end) =>
            {
                value.as_ref()
            }
            _ => self.get_record(key),
        }
    }

    /// Whether every synced own run has a second copy. Only a disk that refuses writes keeps this false.
    pub fn is_mirror_complete(&self) -> bool {
        self.mirror.is_complete
    }

    /// Whether the mirror was intact at [`Self::start_mirror`], and had each of its records that the WAL had. Damage to
    /// the WAL has then taken none of them.
    pub fn has_mirror_kept_records(&self) -> bool {
        self.report.is_mirror_intact && self.mirror.had_all_records
    }

    /// For each log that `filter` selects, its unconfirmed entries from the first one that `scan` lacks.
    fn list_missing_ranges(
        &self,
        scan: &MirrorScan,
        filter: MirrorFilter,
    ) -> Option<BTreeMap<LogId, Range<u64>>> {
        let mut missing_ranges: BTreeMap<_, _> = (self.graph()?.iter_logs())
            .filter(|(_, header, _)| header.writer == filter.writer)
            .map(|(log, _, lengths)| (log, lengths.confirmed..lengths.stored))
            .collect();
        for run in &scan.runs {
            if let Some(range) = missing_ranges.get_mut(&run.log)
                && (run.start..run.end).contains(&range.start)
            {
                range.start = run.end;
            }
        }
        Some(missing_ranges)
    }

    fn iter_mirrored_records(
        &self,
        filter: MirrorFilter,
    ) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        (self.iter_records(&[])).filter(move |(key, _)| {
            **key == super::GENESIS_KEY
                || (filter.is_mirrored_record)(key)
                || filter.has_loss_record(key)
        })
    }

    fn count_record_bytes(&self, filter: MirrorFilter) -> u64 {
        let records = self.iter_mirrored_records(filter);
        records
            .map(|(key, value)| (key.len() + value.len()) as u64)
            .sum()
    }

    /// Selects the own runs of `batch`, and allocates their space in the mirror. A full disk thus refuses them before
    /// the WAL has them.
    pub(super) fn reserve_own_runs(
        &mut self,
        batch: &Batch,
        changes: &[RecordChange],
    ) -> Result<Option<OwnRuns>, StoreError> {
        let runs = self.select_own_runs(batch, changes);
        self.reserve_mirror_space(runs.as_ref().map_or(0, |runs| runs.reserved_bytes))?;
        Ok(runs)
    }

    /// Runs `write`, whose own mirror writes may not use the `byte_count` bytes that the caller has reserved.
    pub(super) fn hold_reserved_space<T>(
        &mut self,
        byte_count: u64,
        write: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.mirror.spare_bytes -= byte_count;
        let result = write(self);
        self.mirror.spare_bytes += byte_count;
        result
    }

    fn reserve_mirror_space(&mut self, byte_count: u64) -> Result<(), StoreError> {
        if byte_count > self.mirror.spare_bytes {
            let added_bytes = (byte_count - self.mirror.spare_bytes)
                .next_multiple_of(self.mirror.get_allocation_bytes());
            self.synced_end.lock().reserve_space(added_bytes)?;
            self.mirror.spare_bytes += added_bytes;
        }
        Ok(())
    }

    /// Frees the space of a large write that the WAL has refused, since smaller writes may need it.
    pub(super) fn release_spare_space(&mut self) {
        let byte_count =
            (self.mirror.spare_bytes).saturating_sub(self.mirror.get_allocation_bytes());
        self.mirror.spare_bytes -= byte_count;
        if byte_count > 0
            && let Err(error) = self.synced_end.lock().release_space(byte_count)
        {
            tracing::warn!("cannot free {byte_count} bytes of the mirror: {error}");
        }
    }

    /// The part of `batch` and `changes` that must be mirrored, if `batch` has an own run.
    fn select_own_runs(&self, batch: &Batch, changes: &[RecordChange]) -> Option<OwnRuns> {
        let filter = self.mirror.filter.filter(|_| self.tail.is_some())?;
        let runs = (batch.runs().iter()).filter(|run| run.header.writer == filter.writer);
        let batch = match runs.clone().count() {
            0 => return None,
            count if count == batch.runs().len() => batch.clone(),
            _ => Batch::encode(runs.cloned().collect()),
        };
        let is_mirrored = |change: &&RecordChange| {
            change.value.is_none() || (filter.is_mirrored_record)(&change.key)
        };
        let changes = Vec::from_iter(changes.iter().filter(is_mirrored).cloned());
        Some(OwnRuns {
            reserved_bytes: mirror::compute_max_frame_length(&changes, batch.bytes()),
            batch,
            changes,
        })
    }

    /// Has the next sync job mirror runs that the WAL has just taken.
    pub(super) fn queue_own_runs(&mut self, own_runs: OwnRuns) {
        let (mirror, (batch, runs)) = (&mut self.mirror, own_runs.batch.into_parts());
        for run in runs {
            mirror.logs.insert(run.slice.log);
            mirror.entry_count =
                (mirror.entry_count).saturating_add(run.slice.entries.len() as u64);
        }
        self.queue_mirror_write(own_runs.changes, batch, own_runs.reserved_bytes);
    }

    fn queue_mirror_write(&mut self, changes: Vec<RecordChange>, batch: Bytes, byte_count: u64) {
        self.mirror.spare_bytes -= byte_count;
        self.mirror.pending_bytes += byte_count;
        self.mirror.pending_writes.push(MirrorWrite {
            wal_end: self.wal.get_end(),
            changes,
            batch,
        });
    }

    pub(super) fn begin_mirror_update(&mut self) -> MirrorUpdate {
        self.mirror.syncs_until_retry = self.mirror.syncs_until_retry.saturating_sub(1);
        MirrorUpdate {
            replacement: self.collect_replacement().map(Box::new),
            writes: std::mem::take(&mut self.mirror.pending_writes),
            is_complete: self.mirror.is_complete,
            reserved_bytes: std::mem::take(&mut self.mirror.pending_bytes),
        }
    }

    /// The content of a new mirror, if the present one is incomplete or mostly confirmed.
    fn collect_replacement(&mut self) -> Option<MirrorContent> {
        let (filter, tail) = (self.mirror.filter?, self.tail.as_ref()?);
        if self.mirror.syncs_until_retry > 0 || !self.mirror.needs_replacement(&tail.graph) {
            return None;
        }
        // If the WAL is damaged, the present mirror has the only copy.
        let detached_runs = (tail.load_detached_runs(&self.wal, filter.writer))
            .inspect_err(|error| tracing::warn!("cannot read the runs to mirror: {error}"))
            .ok()?;
        let records = self
            .iter_mirrored_records(filter)
            .map(|(key, value)| RecordChange {
                key: key.clone(),
                value: Some(value.clone()),
            })
            .collect();
        self.mirror.record_bytes = self.count_record_bytes(filter);
        self.mirror.is_replacement_due = false;
        let first_ids = Vec::from_iter(
            (tail.graph.iter_logs())
                .filter(|(_, header, _)| header.writer == filter.writer)
                .map(|(log, _, lengths)| EntryId {
                    log,
                    index: lengths.confirmed,
                }),
        );
        let detached_logs = detached_runs.iter().map(|run| run.slice.log);
        self.mirror.logs = (first_ids.iter().map(|id| id.log).chain(detached_logs)).collect();
        self.mirror.entry_count = self.mirror.count_unconfirmed_entries(&tail.graph);
        Some(MirrorContent {
            wal_end: self.wal.get_end(),
            records,
            tail: tail.graph.snapshot(),
            first_ids,
            detached_runs,
        })
    }

    /// Appends to the WAL each record and run of the mirror that it lacks.
    pub(super) fn restore_from_mirror(&mut self) -> Result<(), StoreError> {
        let scan = std::mem::take(&mut self.mirror.scan);
        let changes: Vec<_> = (scan.records.iter())
            .filter(|(key, (wal_end, value))| {
                **key != LOSSES_KEY
                    && self.get_record(key) != value.as_ref()
                    && self.wal.get_record_position(key) < Some(*wal_end)
            })
            .map(|(key, (_, value))| RecordChange {
                key: key.clone(),
                value: value.clone(),
            })
            .collect();
        for changes in changes.chunks(MAX_FRAME_RECORDS) {
            self.change_records(changes.to_vec())?;
        }
        // No run is readable without it, and no peer sends it to a removed node.
        let genesis = self
            .get_record(super::GENESIS_KEY)
            .filter(|_| self.tail.is_none());
        if let Some(Ok(genesis)) = genesis.map(|bytes| {
            kumo_log::codec::decode_within(
                "genesis record",
                bytes,
                kumo_log::codec::MemoryLimit::Unlimited,
            )
        }) {
            self.install_genesis(genesis)?;
        }
        for runs in (scan.runs).chunk_by(|first, second| first.frame_offset == second.frame_offset)
        {
            let is_stored = (self.tail.as_ref()).is_some_and(|tail| {
                (runs.iter()).all(|run| tail.has_entries(&run.log, run.start..run.end))
            });
            if !is_stored {
                let batch = (self.synced_end.lock()).read_mirrored_batch(runs[0].frame_offset)?;
                self.apply_change(|storage| match &mut storage.tail {
                    Some(tail) => tail.append_recovered_batch(&mut storage.wal, &batch),
                    None => storage.wal.append_batch(&batch, Vec::new()).map(drop),
                })?;
            }
        }
        // An earlier process may have crashed right after it filled a gap.
        if self.has_detached_entries() && !self.has_unsaved_losses {
            self.apply_change(Self::reattach_runs)?;
        }
        self.mirror.scan = scan;
        // The WAL may have become shorter, and the positions in the mirror must not be ahead of it.
        self.mirror.is_complete = false;
        Ok(())
    }
}
