//! The facade that the replica uses for all of its durable state.

mod health;
mod mirroring;
mod retired_logs;
mod stamp;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kumo_chain::{ChainState, Genesis};
use kumo_log::batch::Batch;
use kumo_log::{LogId, codec};
use kumo_order::{Graph, Insertion, LosingBranch};
use parking_lot::Mutex;

pub use self::mirroring::MirrorFilter;
use self::mirroring::MirrorState;
pub use self::stamp::StorageStamp;
use crate::error::StoreError;
use crate::fs::FileSystem;
use crate::history::{
    BackfillJob, BackfillResult, CompactionJob, CompactionResult, History, HistoryReader,
    HistoryRecord, SegmentLimits,
};
use crate::removed_files::RemovedFiles;
use crate::report::RecoveryReport;
use crate::sync_job::{SyncJob, SyncPoint, SyncResult};
use crate::synced_end::{PreviousRelease, SyncedEndFile};
use crate::tail::{SpillJob, SpillResult, Tail};
use crate::wal::{RecordChange, Wal, WalScan};

/// The record that holds a second copy of the genesis record. Callers' keys must not start with 0.
const GENESIS_KEY: &[u8] = b"\0genesis";

/// At this multiple of the memory limit of the tail, maintenance spills without waiting for a [`SpillJob`].
const FORCED_SPILL_RATIO: usize = 2;

/// Size limits of [`Storage`]. The simulator makes them small, to reach every path often.
#[derive(Clone, Copy, Debug)]
pub struct StorageConfig {
    /// The smallest size of a full WAL segment, and the dead bytes that compaction tolerates.
    pub wal_segment_bytes: u64,
    /// The size of a full history segment, which is the unit of pruning.
    pub history_segment_bytes: u64,
    /// The checkpoints in a full history segment, which opening replays.
    pub history_segment_checkpoints: u64,
    /// The bytes of unconfirmed batches above which the oldest are read from the WAL on demand.
    pub tail_memory_bytes: usize,
    /// The memory for the decoded copies of those.
    pub block_cache_bytes: usize,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            wal_segment_bytes: 1 << 20,
            history_segment_bytes: 4 << 20,
            history_segment_checkpoints: 4096,
            tail_memory_bytes: 32 << 20,
            block_cache_bytes: kumo_order::DEFAULT_BLOCK_CACHE_BYTES,
        }
    }
}

/// The chain state, the graph of unconfirmed entries, the history and the keyed records.
///
/// Changes are visible at once, and durable only after a [`SyncJob`] that began later. After a
/// crash, the batches and records are those of a prefix of the changes, and the history is at
/// least that prefix's. A change that fails with
/// [`StoreError::Io`] has no effect and may be retried; after [`StoreError::Stopped`], every
/// change fails until the storage is opened again.
pub struct Storage {
    file_system: Arc<dyn FileSystem>,
    wal: Wal,
    history: History,
    /// Present if there is a chain.
    tail: Option<Tail>,
    tail_memory_bytes: usize,
    tail_memory_ratio: usize,
    block_cache_bytes: usize,
    report: RecoveryReport,
    synced_end: Arc<Mutex<SyncedEndFile>>,
    mirror: MirrorState,
    previous_release: PreviousRelease,
    losses: health::Losses,
    /// While this is set, nothing else is appended to the WAL: its short length may be the only evidence.
    has_unsaved_losses: bool,
    sequence: u64,
    /// The last sequence number that a sync job covers.
    syncing_sequence: u64,
    is_syncing: bool,
    durable: SyncPoint,
    stop_cause: Option<String>,
    is_stopped_by_damage: bool,
}

impl Storage {
    /// Opens or creates the storage. All that it holds afterwards is durable.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        config: StorageConfig,
    ) -> Result<Self, StoreError> {
        let mut scan = WalScan::read(Arc::clone(&file_system))?;
        let (mut synced_end, mirror_scan) = SyncedEndFile::read(&*file_system)?;
        scan.extend_durable_end(&synced_end);
        let durable_count = scan.get_durable_checkpoint_count();
        let genesis = scan.find_value(GENESIS_KEY);
        let genesis = genesis.and_then(|bytes| codec::decode("genesis", bytes).ok());
        let genesis_state = genesis.and_then(|genesis| ChainState::new(genesis).ok());
        let had_genesis_record = genesis_state.is_some();
        let limits = SegmentLimits {
            byte_count: config.history_segment_bytes,
            checkpoint_count: config.history_segment_checkpoints,
        };
        let mut history = History::open(
            Arc::clone(&file_system),
            limits,
            genesis_state,
            durable_count,
        )?;
        if history.chain().is_some() {
            synced_end.record_existing_chain();
        }
        let mut durable = SyncPoint::default();
        history.begin_sync(&mut Vec::new(), &mut durable);
        let mut report = RecoveryReport {
            lost_checkpoint_count: durable_count.saturating_sub(durable.checkpoint_count),
            is_synced_end_lost: synced_end.is_lost(),
            is_mirror_intact: synced_end.is_mirror_intact(&mirror_scan),
            ..RecoveryReport::default()
        };
        let mut wal = scan.recover(
            durable.checkpoint_count,
            config.wal_segment_bytes,
            &mut report,
        )?;
        for problem in report
            .describe_wal_damage()
            .chain(report.describe_lost_checkpoints())
        {
            tracing::error!("{problem}");
        }
        match history.rebuild_damaged_packs(&wal) {
            Err(error @ StoreError::Stopped { .. }) => return Err(error),
            Err(error) => tracing::warn!("cannot rebuild a checkpoint from the WAL: {error}"),
            Ok(()) => {}
        }
        let tail = history
            .chain()
            .map(|chain| Tail::restore(chain, &mut wal, config.block_cache_bytes));
        let mut storage = Self {
            file_system,
            tail: tail.transpose()?,
            tail_memory_bytes: config.tail_memory_bytes,
            tail_memory_ratio: 1,
            block_cache_bytes: config.block_cache_bytes,
            wal,
            history,
            mirror: MirrorState::new(
                mirror_scan,
                report.is_mirror_intact,
                config.wal_segment_bytes,
            ),
            report,
            previous_release: synced_end.previous_release,
            synced_end: Arc::new(Mutex::new(synced_end)),
            losses: health::Losses::default(),
            has_unsaved_losses: false,
            sequence: 0,
            syncing_sequence: 0,
            is_syncing: false,
            durable,
            stop_cause: None,
            is_stopped_by_damage: false,
        };
        storage.durable.wal_position = storage.wal.get_durable_position();
        storage.durable.storage_nonce = storage.get_nonce();
        storage.record_losses();
        if storage.has_unhandled_loss() {
            storage.restore_from_mirror()?;
        }
        // Recovered writes may be shown from now on, so the synced end must cover them. After a loss, the caller syncs.
        if !storage.report.has_lost_state() && storage.tail.is_some() {
            storage.begin_sync().run().result?;
            storage.is_syncing = false;
        }
        if had_genesis_record || durable.checkpoint_count == 0 {
            storage.restore_genesis_record()?;
        }
        Ok(storage)
    }

    /// The damage that [`open`](Self::open) found. The caller must act on it before its first
    /// sync or [`maintain`](Self::maintain), after which a restart may not report it again.
    pub fn recovery_report(&self) -> &RecoveryReport {
        &self.report
    }

    /// The release that wrote the data before this one.
    pub fn get_previous_release(&self) -> PreviousRelease {
        self.previous_release
    }

    /// The file system, for blobs.
    pub fn file_system(&self) -> &Arc<dyn FileSystem> {
        &self.file_system
    }

    /// The state after the last committed checkpoint, or `None` before a genesis is installed.
    pub fn chain(&self) -> Option<&ChainState> {
        self.history.chain()
    }

    /// The reader of committed checkpoints. Clone it for another thread.
    pub fn history(&self) -> &HistoryReader {
        self.history.reader()
    }

    /// Starts the chain at `genesis`, which the caller has checked against the database id.
    /// Does nothing if there is a chain.
    pub fn install_genesis(&mut self, genesis: Genesis) -> Result<(), StoreError> {
        if self.chain().is_some() {
            return Ok(());
        }
        let bytes = codec::encode(&genesis);
        let chain = ChainState::new(genesis);
        let chain = chain.map_err(|error| StoreError::new_invalid_checkpoint(0, error))?;
        self.put_record(GENESIS_KEY, bytes)?;
        self.apply_change(|storage| {
            storage.history.restart_at(chain.clone())?;
            let tail = Tail::restore(&chain, &mut storage.wal, storage.block_cache_bytes);
            storage.tail = Some(tail.map_err(StoreError::into_stopped)?);
            Ok(())
        })
    }

    /// The unconfirmed entries, or `None` before a genesis is installed.
    pub fn graph(&self) -> Option<&Graph> {
        self.tail.as_ref().map(|tail| &tail.graph)
    }

    /// The graph, for proposals and transfers. Batches and checkpoints must be added through the
    /// storage instead.
    pub fn graph_mut(&mut self) -> Option<&mut Graph> {
        self.tail.as_mut().map(|tail| &mut tail.graph)
    }

    /// Stores a verified batch, atomically with `changes`, and inserts it into the graph.
    pub fn append_batch(
        &mut self,
        batch: Batch,
        changes: Vec<RecordChange>,
    ) -> Result<Insertion, StoreError> {
        self.store_batch(batch, changes, false)
    }

    /// Like [`append_batch`](Self::append_batch), for entries that must not reach a peer before
    /// they are durable. Until then no spill merges them into one run with durable entries, since
    /// a run can only be sent up to its end.
    pub fn append_local_batch(
        &mut self,
        batch: Batch,
        changes: Vec<RecordChange>,
    ) -> Result<Insertion, StoreError> {
        self.store_batch(batch, changes, true)
    }

    fn store_batch(
        &mut self,
        batch: Batch,
        changes: Vec<RecordChange>,
        is_local: bool,
    ) -> Result<Insertion, StoreError> {
        let sequence = self.sequence + 1;
        let own_runs = self.run_write(|storage| storage.reserve_own_runs(&batch, &changes))?;
        let byte_count = own_runs.as_ref().map_or(0, |runs| runs.reserved_bytes);
        let insertion = self.hold_reserved_space(byte_count, |storage| {
            storage.change_tail(|tail, wal, _| {
                let id = wal.get_next_batch_id();
                let insertion = tail.append_batch(wal, batch, changes)?;
                (tail.unsynced_local_ids).extend(is_local.then_some((sequence, id)));
                Ok(insertion)
            })
        });
        match own_runs {
            Some(runs) if insertion.is_ok() => self.queue_own_runs(runs),
            Some(_) => self.release_spare_space(),
            None => {}
        }
        insertion
    }

    /// The branches that were in the WAL at the start, and that the chain contradicts.
    pub fn take_recovered_branches(&mut self) -> Vec<LosingBranch> {
        (self.tail.as_mut()).map_or(Vec::new(), Tail::take_recovered_branches)
    }

    /// Loads about `max_bytes` of the unconfirmed entries, also those that follow a lost part of their log.
    /// The runs of `first_writer` come first.
    pub fn load_unconfirmed_runs(
        &self,
        first_writer: kumo_log::PublicKey,
        max_bytes: usize,
    ) -> Result<Vec<kumo_log::Run>, StoreError> {
        let tail = self.tail.as_ref().ok_or(StoreError::NoGenesis)?;
        let mut runs = tail.load_runs(&self.wal, |writer| writer == first_writer, max_bytes)?;
        let byte_count = runs.iter().map(|run| run.slice.entries.byte_count()).sum();
        let max_bytes = max_bytes.saturating_sub(byte_count);
        runs.extend(tail.load_runs(&self.wal, |writer| writer != first_writer, max_bytes)?);
        Ok(runs)
    }

    /// Atomically appends consecutive checkpoints, whose certificate and packs the caller has
    /// verified. The last one should carry the certificate. Returns the unconfirmed branches that
    /// they contradict.
    pub fn commit_checkpoints(
        &mut self,
        records: &[HistoryRecord],
    ) -> Result<Vec<LosingBranch>, StoreError> {
        self.change_tail(|tail, _, history| {
            let mut losing_branches = Vec::new();
            for (record, chain) in records.iter().zip(history.append_records(records)?) {
                let (checkpoint, pack) = (&record.checkpoint, &record.pack);
                losing_branches.extend(tail.graph.apply_checkpoint(checkpoint, pack, &chain)?);
            }
            Ok(losing_branches)
        })
    }

    /// Checks that `chain` is a later state of the stored chain.
    pub fn check_fast_forward(&self, chain: &ChainState) -> Result<(), StoreError> {
        let stored = self.chain().ok_or(StoreError::NoGenesis)?;
        let reason = if chain.checkpoint_count() <= stored.checkpoint_count() {
            "the snapshot is not ahead of the history"
        } else if !stored.can_lead_to(chain) {
            "the snapshot is of another confirmed chain than the history"
        } else {
            return Ok(());
        };
        Err(StoreError::new_invalid_checkpoint(
            chain.checkpoint_count(),
            reason,
        ))
    }

    /// Allocates the disk space that [`install_chain_state`](Self::install_chain_state) needs for `chain`.
    pub fn prepare_chain_state(&mut self, chain: &ChainState) -> Result<(), StoreError> {
        self.run_write(|storage| storage.history.prepare_restart(chain))
    }

    /// Fast-forwards to the later `chain` of a certified snapshot. The checkpoints in between are absent
    /// from the history, and every entry that is still unconfirmed is kept.
    pub fn install_chain_state(
        &mut self,
        chain: ChainState,
    ) -> Result<Vec<LosingBranch>, StoreError> {
        self.check_fast_forward(&chain)?;
        if let Some((log, _)) = self.list_blocking_logs(&chain).first() {
            let reason =
                format!("the snapshot does not show which entries of log {log} are confirmed");
            return Err(StoreError::new_invalid_checkpoint(
                chain.checkpoint_count(),
                reason,
            ));
        }
        self.change_tail(|tail, _, history| {
            history.restart_at(chain.clone())?;
            Ok(tail.graph.reset(&chain)?)
        })
    }

    /// The number of stored entries that cannot be used, because an earlier entry of their log was
    /// lost to damage. They join the graph when a peer supplies that entry.
    pub fn get_detached_entry_count(&self) -> u64 {
        self.tail.as_ref().map_or(0, Tail::count_detached_entries)
    }

    /// The detached entries that have joined the graph since the last call. Treat them like
    /// [`Insertion::stored`].
    pub fn take_reattached_ranges(&mut self) -> Vec<(LogId, Range<u64>)> {
        self.tail
            .as_mut()
            .map_or_else(Vec::new, Tail::take_reattached_ranges)
    }

    /// Stores the checkpoints from `records[0]` up to one that is stored, to refill pruned or
    /// damaged history; see [`HistoryReader::find_missing_range`]. Checks their hashes and packs,
    /// but not their certificates. Blocks until they are durable.
    pub fn backfill_history(&mut self, records: &[HistoryRecord]) -> Result<(), StoreError> {
        if records.is_empty() {
            return Ok(());
        }
        let result = self.begin_backfill(records)?.run();
        self.finish_backfill(result)
    }

    /// Like [`backfill_history`](Self::backfill_history), but returns the write and its syncs as a job.
    /// Pass its result to [`finish_backfill`](Self::finish_backfill). Nothing is pruned until then.
    pub fn begin_backfill(&mut self, records: &[HistoryRecord]) -> Result<BackfillJob, StoreError> {
        self.run_write(|storage| storage.history.begin_backfill(records))
    }

    /// Whether a job of [`begin_backfill`](Self::begin_backfill) is outstanding. No other backfill may start.
    pub fn is_backfilling(&self) -> bool {
        self.history.is_backfilling()
    }

    /// Makes the checkpoints that a job has stored readable.
    pub fn finish_backfill(&mut self, result: BackfillResult) -> Result<(), StoreError> {
        self.run_write(|storage| storage.history.finish_backfill(result))
    }

    /// Gives up the checkpoints from the damaged `index` on, and stops the storage. The next
    /// [`open`](Self::open) reports them as lost.
    pub fn abandon_history(&mut self, index: u64) -> StoreError {
        let result = self.run_write(|storage| storage.history.invalidate_from(index));
        let cause = format!("checkpoint {index} is damaged, and no peer has its certificate");
        self.is_stopped_by_damage |= result.is_ok();
        self.stop_cause.get_or_insert(cause.clone());
        result.err().unwrap_or(StoreError::Stopped {
            cause,
            is_damage: true,
        })
    }

    /// Removes checkpoints before `first_index`, in whole segments.
    pub fn prune_history(&mut self, first_index: u64) -> Result<RemovedFiles, StoreError> {
        self.run_write(|storage| storage.history.prune(first_index))
    }

    /// Returns a job that compacts old history, if some is due and no such job is outstanding. Nothing is pruned meanwhile.
    pub fn begin_history_compaction(&mut self) -> Option<CompactionJob> {
        self.history.begin_compaction()
    }

    /// Replaces the segments that a job has compacted.
    pub fn finish_history_compaction(
        &mut self,
        result: CompactionResult,
    ) -> Result<RemovedFiles, StoreError> {
        self.run_write(|storage| storage.history.finish_compaction(result))
    }

    /// The value of the record `key`. Records are kept in memory too.
    pub fn get_record(&self, key: &[u8]) -> Option<&Bytes> {
        self.wal.get_record(key)
    }

    /// The keys and values of the records whose key starts with `prefix`, by ascending key.
    pub fn iter_records(&self, prefix: &[u8]) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.wal.iter_records(prefix)
    }

    /// Sets the record `key`. Keys that start with a zero byte are reserved.
    pub fn put_record(&mut self, key: &[u8], value: impl Into<Bytes>) -> Result<(), StoreError> {
        self.change_records(vec![RecordChange::put(key, value)])
    }

    /// Deletes the record `key` if it exists.
    pub fn delete_record(&mut self, key: &[u8]) -> Result<(), StoreError> {
        if self.get_record(key).is_none() {
            return Ok(());
        }
        self.change_records(vec![RecordChange::delete(key)])
    }

    /// Applies `changes` atomically.
    pub fn change_records(&mut self, changes: Vec<RecordChange>) -> Result<(), StoreError> {
        let loss_changes = self.select_loss_changes(&changes);
        self.apply_change(|storage| storage.wal.change_records(changes))?;
        self.mirror_loss_changes(loss_changes);
        Ok(())
    }

    /// Like [`change_records`](Self::change_records), but no power loss keeps a later checkpoint without `changes`. It
    /// blocks on an fsync of the WAL.
    pub fn change_records_before_history(
        &mut self,
        changes: Vec<RecordChange>,
    ) -> Result<(), StoreError> {
        self.change_records(changes)?;
        self.run_write(|storage| storage.wal.sync_files().map_err(StoreError::into_stopped))
    }

    /// Counts the changes since [`open`](Self::open). A change is durable once
    /// [`durable_sequence`](Self::durable_sequence) reaches the value that this had after it.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// The last sequence number that survives a power loss.
    pub fn durable_sequence(&self) -> u64 {
        self.durable.sequence
    }

    /// The error that ended all writes, if there was one.
    pub fn stop_cause(&self) -> Option<&str> {
        self.stop_cause.as_deref()
    }

    /// Whether writes ended because of damage, which opening the storage again works around.
    pub fn is_stopped_by_damage(&self) -> bool {
        self.is_stopped_by_damage
    }

    /// Whether there are changes that no sync job covers. Disk space is reclaimed only by syncs,
    /// so the caller should run one soon even if nothing waits for it.
    pub fn needs_sync(&self) -> bool {
        self.sequence > self.syncing_sequence && self.stop_cause.is_none()
    }

    /// Returns the job that makes every change so far durable. Run one job at a time, and pass its
    /// result to [`finish_sync`](Self::finish_sync). Changes may continue meanwhile.
    pub fn begin_sync(&mut self) -> SyncJob {
        let mut targets = Vec::new();
        let mut point = SyncPoint {
            sequence: self.sequence,
            storage_nonce: self.get_nonce(),
            ..SyncPoint::default()
        };
        self.history.begin_sync(&mut targets, &mut point);
        self.wal.begin_sync(&mut targets, &mut point);
        point.wal_position = point.wal_position.max(self.wal.get_durable_position());
        // Until a loss is in the WAL, the old value is its only evidence. After a failed fsync, another proves nothing.
        let keeps_synced_end = self.has_unsaved_losses || self.stop_cause.is_some();
        (self.syncing_sequence, self.is_syncing) = (self.sequence, true);
        SyncJob {
            file_system: Arc::clone(&self.file_system),
            targets,
            synced_end: (!keeps_synced_end)
                .then(|| (Arc::clone(&self.synced_end), self.begin_mirror_update())),
            point,
        }
    }

    /// Records a finished job and returns the new [`durable_sequence`](Self::durable_sequence).
    /// A failed job stops the storage.
    pub fn finish_sync(&mut self, sync: SyncResult) -> Result<u64, StoreError> {
        self.is_syncing = false;
        self.run_write(|_| sync.result.map_err(StoreError::into_stopped))?;
        self.durable = sync.point;
        if let Some(outcome) = sync.mirror {
            self.mirror.finish_sync(outcome);
        }
        self.history.finish_sync(&sync.point);
        if let Some(tail) = &mut self.tail {
            tail.unsynced_local_ids
                .retain(|(sequence, _)| *sequence > sync.point.sequence);
        }
        // The data is durable even if a full disk refuses the watermark.
        let removal = self.run_write(|storage| storage.wal.finish_sync(&sync.point));
        let result = (self.save_losses())
            .and_then(|()| self.run_write(|storage| storage.wal.write_watermark()));
        if let Err(error) = result.and(removal) {
            tracing::warn!("cannot update the WAL after a sync: {error}");
        }
        Ok(sync.point.sequence)
    }

    /// Takes the open handles of the files that the last sync removed.
    pub fn take_removed_files(&mut self) -> RemovedFiles {
        RemovedFiles(std::mem::take(&mut self.wal.removed_files))
    }

    /// Makes every change survive a power loss, on this thread. Unlike [`sync_now`](Self::sync_now), it may overlap a
    /// job, since it advances neither the durable sequence nor the mirror.
    pub fn sync_files(&mut self) -> Result<(), StoreError> {
        self.run_write(|storage| {
            (storage.history.sync_files())
                .and_then(|()| storage.wal.sync_files())
                .map_err(StoreError::into_stopped)
        })
    }

    /// Makes every change durable on this thread.
    ///
    /// # Panics
    ///
    /// If a job is outstanding, whose changes would count as durable without their fsync.
    pub fn sync_now(&mut self) -> Result<(), StoreError> {
        assert!(
            !self.is_syncing || self.stop_cause.is_some(),
            "the sync of sequence {} is outstanding",
            self.syncing_sequence
        );
        let result = self.begin_sync().run();
        self.finish_sync(result).map(drop)
    }

    /// Makes every change durable, and closes the files. An outstanding job must have ended or been dropped.
    pub fn close(mut self) -> Result<(), StoreError> {
        if let Err(error) = self.restore_active_history_file() {
            tracing::warn!("cannot check the newest history file: {error}");
        }
        if std::mem::take(&mut self.is_syncing) {
            self.sync_files()?;
        }
        self.sync_now()
    }

    /// Sets the memory limit of the unconfirmed batches to `ratio` times [`StorageConfig::tail_memory_bytes`].
    pub fn set_tail_memory_ratio(&mut self, ratio: usize) {
        self.tail_memory_ratio = ratio;
    }

    fn get_tail_memory_limit(&self) -> usize {
        self.tail_memory_bytes
            .saturating_mul(self.tail_memory_ratio)
    }

    /// Returns a job if the unconfirmed batches exceed their memory limit and none is outstanding.
    pub fn begin_spill(&mut self) -> Option<SpillJob> {
        let limit = self.get_tail_memory_limit();
        let tail = self.tail.as_mut().filter(|tail| !tail.is_spilling())?;
        tail.begin_spill(limit)
    }

    /// Writes a job's block to the WAL, and frees the memory of its batches.
    pub fn finish_spill(&mut self, result: SpillResult) -> Result<(), StoreError> {
        self.change_tail(|tail, wal, _| tail.finish_spill(wal, result))
    }

    /// Does one bounded step of background work, and returns whether more is ready. It is cheap
    /// when there is none; call it after each sync.
    pub fn maintain(&mut self) -> Result<bool, StoreError> {
        self.save_losses()?;
        let limit = self
            .get_tail_memory_limit()
            .saturating_mul(FORCED_SPILL_RATIO);
        let has_spilled = self.run_write(|storage| {
            let Some(tail) = &mut storage.tail else {
                return Ok(false);
            };
            tail.check_blocks()?;
            tail.release_unused_batches(&mut storage.wal);
            storage.wal.write_watermark()?;
            storage.sequence += u64::from(tail.reattach_runs(&mut storage.wal)?);
            let Some(job) = tail.begin_spill(limit) else {
                return Ok(false);
            };
            tail.finish_spill(&mut storage.wal, job.run())
                .map(|()| true)
        })?;
        self.sequence += u64::from(has_spilled);
        if !has_spilled && self.wal.needs_compaction() {
            self.apply_change(|storage| storage.wal.compact_step())?;
        }
        Ok(has_spilled || self.wal.needs_compaction())
    }

    /// Writes the genesis record again if recovery used it and then discarded it with a torn tail.
    /// The history may have no other intact chain state to start from.
    fn restore_genesis_record(&mut self) -> Result<(), StoreError> {
        let Some(chain) = self
            .chain()
            .filter(|_| self.get_record(GENESIS_KEY).is_none())
        else {
            return Ok(());
        };
        self.put_record(GENESIS_KEY, codec::encode(chain.genesis()))?;
        // A sync would erase the evidence of damage before the caller has acted on it.
        if self.report.has_lost_state() {
            return Ok(());
        }
        self.sync_now()
    }

    /// Runs a change of the graph, then reattaches the runs that it made usable.
    fn change_tail<T>(
        &mut self,
        change: impl FnOnce(&mut Tail, &mut Wal, &mut History) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let value = self.apply_change(|storage| {
            let tail = storage.tail.as_mut().ok_or(StoreError::NoGenesis)?;
            change(tail, &mut storage.wal, &mut storage.history)
        })?;
        // The change has succeeded, and `maintain` retries this step.
        if let Err(error) = self.reattach_runs() {
            tracing::warn!("cannot reattach salvaged entries: {error}");
        }
        Ok(value)
    }

    /// Appends each detached run whose gap has been filled.
    fn reattach_runs(&mut self) -> Result<(), StoreError> {
        self.run_write(|storage| {
            storage.tail.as_mut().map_or(Ok(()), |tail| {
                tail.release_unused_batches(&mut storage.wal);
                tail.reattach_runs(&mut storage.wal).map(drop)
            })
        })
    }

    /// Runs a write that the next sync must cover.
    fn apply_change<T>(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.save_losses()?;
        let value = self.run_write(write)?;
        self.sequence += 1;
        let checkpoint_count = self.chain().map_or(0, ChainState::checkpoint_count);
        self.wal.set_checkpoint_count(checkpoint_count);
        Ok(value)
    }

    fn run_write<T>(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        if let Some(cause) = self.stop_cause.clone() {
            let is_damage = self.is_stopped_by_damage;
            return Err(StoreError::Stopped { cause, is_damage });
        }
        write(self).inspect_err(|error| {
            if let StoreError::Stopped { cause, is_damage } = error {
                self.is_stopped_by_damage = *is_damage;
                self.stop_cause = Some(cause.clone());
            }
        })
    }
}
