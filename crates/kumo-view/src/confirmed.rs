//! The confirmed view: a store, and the layers that have not been flushed to it yet.

use std::{
    collections::VecDeque,
    path::Path,
    sync::{Arc, Weak},
};

use kumo_log::{DecodeError, Hash, Payload, codec};
use kumo_order::EntryLocation;
use kumo_store::view_store::{IngestionMode, ViewStore, ViewStoreError};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::{
    Application, ConfirmedCapture, Digest, ExecutionTrace, OutcomeCode, ViewError,
    execution::{BatchExecutor, ExecutionLimit, Executor, OrderedBatch, PreloadedRows, RowChanges},
    receipt_index,
    rows::{Layer, LayerList, METADATA_KEY, RowStack},
    snapshot::{ChangedRanges, ViewChanges},
    store_job::{StoreJob, StoreOwner, StoreResult},
    traces::TraceQueue,
};

const FORMAT_VERSION: u8 = 1;
/// Larger changes from the overlay update the cache, but add no key to it.
const MAX_CACHED_ADOPTION_ROWS: usize = 1024;
/// Replaying a checkpoint costs about as much as this many small entries, and this many bytes as much as one.
const CHECKPOINT_REPLAY_COST: u64 = 24;
const BYTES_PER_REPLAY_COST: usize = 1024;
/// Large entries cost more than their replay takes, because a device prunes only the history that the store has.
const EXCESS_BYTES_PER_REPLAY_COST: u64 = 64;

/// The bytes by which `entry_count` entries of `byte_count` bytes in total exceed the ordinary size. Hubs select
/// snapshot candidates by it, so it must be equal in all releases.
pub(crate) fn count_excess_bytes(entry_count: usize, byte_count: usize) -> u64 {
    const ORDINARY_ENTRY_BYTES: usize = 128;
    byte_count.saturating_sub(entry_count * ORDINARY_ENTRY_BYTES) as u64
}

/// The prefix of the chain that a confirmed view results from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedPoint {
    /// The number of applied checkpoints.
    pub checkpoint_count: u64,
    /// The hash of the last one. It has no meaning if there is none.
    pub last_hash: Hash,
    /// The view after them.
    pub digest: Digest,
}

impl ConfirmedPoint {
    pub(crate) fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT_VERSION, self))
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match codec::decode_prefix::<u8>("view metadata", bytes)? {
            (FORMAT_VERSION, rest) => codec::decode("view metadata", rest),
            (version, _) => Err(DecodeError::UnsupportedVersion {
                format: "view store",
                version: version.into(),
            }),
        }
    }
}

/// The changes up to a point at which a flush can end. A capture of that point then reads the store, instead of
/// keeping them in memory.
struct CapturedChanges {
    layers: LayerList,
    point: ConfirmedPoint,
    replay_cost: u64,
    rows: Weak<RwLock<RowStack>>,
}

pub(crate) struct ConfirmedView {
    store: StoreOwner,
    /// The number of items of `captured` that a job is flushing.
    flushing_count: usize,
    /// The unflushed changes up to each capture, oldest first.
    captured: VecDeque<CapturedChanges>,
    /// The unflushed changes after those.
    layers: LayerList,
    point: ConfirmedPoint,
    flushed_checkpoint_count: u64,
    /// The cost of every batch since the start, in small entries, and that of the flushed batches.
    replay_cost: u64,
    flushed_replay_cost: u64,
    /// The estimated excess bytes of the values that were deleted since [`Self::take_deleted_bytes`].
    deleted_bytes: u64,
    /// Its table caches the confirmed values of recently used keys.
    executor: BatchExecutor,
    /// Rows with the current value of every key that the cache lacks. They omit the layers that it has.
    uncached_rows: Option<RowStack>,
    changed_ranges: Arc<Mutex<ChangedRanges>>,
    /// The changes since [`Self::start_recording`], unless they have exceeded their memory limit.
    recording: Option<ViewChanges>,
    /// The changes since [`Self::begin_preload`], oldest first.
    preload_changes: Option<Vec<Arc<Layer>>>,
    traces: Arc<Mutex<TraceQueue>>,
    /// The start and the records of the trace that the next [`Self::push_changes`] completes.
    pending_trace: Option<(u64, Vec<u8>)>,
    spill_directory: Option<Arc<Path>>,
}

impl ConfirmedView {
    /// The view is unusable until [`reload`](Self::reload) succeeds.
    pub fn new(
        application: Arc<dyn Application>,
        store: Box<dyn ViewStore>,
        traces: Arc<Mutex<TraceQueue>>,
    ) -> Self {
        let mut executor = Executor::new(application);
        executor.spill_directory = store.get_spill_directory();
        Self {
            traces,
            pending_trace: None,
            preload_changes: None,
            spill_directory: store.get_spill_directory(),
            store: StoreOwner::new(store),
            flushing_count: 0,
            captured: VecDeque::new(),
            layers: LayerList::default(),
            point: ConfirmedPoint::default(),
            flushed_checkpoint_count: 0,
            replay_cost: 0,
            flushed_replay_cost: 0,
            deleted_bytes: 0,
            executor: BatchExecutor::new(executor),
            uncached_rows: None,
            changed_ranges: Arc::default(),
            recording: None,
        }
    }

    /// Returns to the state of the store.
    pub fn reload(&mut self) -> Result<(), ViewError> {
        self.store.store_mut();
        self.store.take_result();
        self.captured.clear();
        (self.flushing_count, self.flushed_replay_cost) = (0, self.replay_cost);
        self.changed_ranges.lock().record_replacement();
        (self.layers, self.recording) = (LayerList::default(), None);
        (self.pending_trace, self.preload_changes) = (None, None);
        self.traces.lock().clear();
        self.drop_cache();
        let metadata = self.store.snapshot().get(METADATA_KEY)?;
        let point = metadata.map(|bytes| ConfirmedPoint::decode(&bytes));
        let point = point
            .transpose()
            .map_err(|error| ViewStoreError::Corrupt(error.to_string()));
        self.point = point?.unwrap_or_default();
        self.flushed_checkpoint_count = self.point.checkpoint_count;
        Ok(())
    }

    /// Finishes any job first.
    pub fn store_mut(&mut self) -> &mut dyn ViewStore {
        &mut **self.store.store_mut()
    }

    pub fn store_owner_mut(&mut self) -> &mut StoreOwner {
        &mut self.store
    }

    pub fn point(&self) -> &ConfirmedPoint {
        &self.point
    }

    pub fn build_stack(&self) -> RowStack {
        let stack = RowStack::from_store(self.store.snapshot());
        self.iter_layer_lists().fold(stack, RowStack::with_layers)
    }

    /// Returns the current rows, which do not change with the view.
    pub fn capture_rows(&mut self) -> ConfirmedCapture {
        self.join_released_captures();
        let (point, rows) = (self.point, Arc::new(RwLock::new(self.build_stack())));
        self.close_layers(Arc::downgrade(&rows));
        ConfirmedCapture {
            point,
            rows,
            changes: self.changed_ranges.clone(),
            number: self.changed_ranges.lock().record_capture(),
        }
    }

    pub fn flushed_checkpoint_count(&self) -> u64 {
        self.flushed_checkpoint_count
    }

    /// What a restart would replay, in small entries.
    pub fn unflushed_replay_cost(&self) -> u64 {
        self.replay_cost - self.flushed_replay_cost
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.iter_layer_lists().map(LayerList::memory_bytes).sum()
    }

    pub fn cache_bytes(&self) -> usize {
        self.executor.memory_bytes()
    }

    pub fn drop_cache(&mut self) {
        self.executor.clear_table();
        self.uncached_rows = None;
    }

    /// Returns the rows from which to fill the argument of [`Self::finish_preload`].
    pub fn begin_preload(&mut self) -> RowStack {
        self.preload_changes = Some(Vec::new());
        self.build_stack()
    }

    /// Brings `rows` up to date, and makes them the cache.
    pub fn finish_preload(&mut self, rows: Option<PreloadedRows>) {
        if let Some((mut rows, layers)) = rows.zip(self.preload_changes.take()) {
            (layers.iter()).for_each(|layer| rows.table.update_slots(layer));
            self.executor.install_rows(rows);
            self.uncached_rows = None;
        }
    }

    /// Whether the cache was preloaded for the next entry.
    pub fn is_preloaded(&self) -> bool {
        self.executor.is_preloaded(self.point.digest.length)
    }

    /// Executes the entries of `batch` from offset `outcomes.len()` on, and appends their outcomes. The
    /// caller passes the result to [`push_changes`](Self::push_changes), and drops the cache if `limit` has left
    /// entries unexecuted.
    pub fn execute_batch(
        &mut self,
        batch: &OrderedBatch,
        limit: ExecutionLimit,
        outcomes: &mut Vec<OutcomeCode>,
    ) -> Result<RowChanges, ViewError> {
        let base = self
            .uncached_rows
            .take()
            .unwrap_or_else(|| self.build_stack());
        let base = &*self.uncached_rows.insert(base);
        let (start, entry_count) = (self.point.digest.length, batch.order.len());
        let is_traced = self.traces.lock().is_trace_due(start, entry_count);
        self.executor.trace_records = is_traced.then(Vec::new);
        let result =
            (self.executor).execute_batch(batch, base, limit, &mut self.point.digest, outcomes);
        self.pending_trace = (self.executor.trace_records.take()).map(|records| (start, records));
        result
    }

    /// Appends the entries of `batch` at `items`, whose `outcomes` and `changes` the overlay computed.
    pub fn adopt_entries(
        &mut self,
        batch: &OrderedBatch,
        items: &[EntryLocation],
        outcomes: &[OutcomeCode],
        changes: RowChanges,
    ) {
        let (start, application) = (self.point.digest.length, self.executor.application());
        let needs_record = |&item| matches!(batch.get_payload(item), Payload::Operation { bytes, .. } if application.needs_trace(bytes));
        // The overlay has made no records, so only entries that would have none are traced.
        let is_traced = self.traces.lock().is_trace_due(start, items.len())
            && outcomes.iter().all(|outcome| outcome.is_applied())
            && !items.iter().any(needs_record);
        self.pending_trace = is_traced.then(|| (start, Vec::new()));
        for &item in items {
            self.point.digest.push_entry(batch.compute_hash(item));
        }
        self.adopt_changes(changes);
    }

    /// Applies `changes` that the cache has not seen.
    pub fn adopt_changes(&mut self, changes: RowChanges) {
        let table = self.executor.table_mut();
        let is_cached = changes.layer.row_count() <= MAX_CACHED_ADOPTION_ROWS;
        self.uncached_rows.take_if(|_| !is_cached);
        if is_cached {
            for (key, value) in changes.layer.iter() {
                let slot = table.intern_loaded_key(key, || None::<&[u8]>);
                let value = table.store_value(value);
                table.set_value(slot, value);
            }
        } else if table.slot_count() > 0 {
            table.update_slots(&changes.layer);
        }
        self.push_changes(changes);
    }

    pub fn push_changes(&mut self, changes: RowChanges) {
        self.deleted_bytes += self.estimate_deleted_bytes(&changes.layer);
        self.point.digest.view_hash += changes.hash_change;
        self.changed_ranges.lock().record_changes(&changes.layer);
        let (layer, end) = (Arc::new(changes.layer), self.point.digest.length);
        if let Some((start, records)) = self.pending_trace.take().filter(|trace| trace.0 < end) {
            let trace = ExecutionTrace::from_layer(start..end, records, layer.clone());
            (self.traces.lock()).push_trace(trace, self.spill_directory.as_ref());
        }
        if let Some(layers) = &mut self.preload_changes {
            layers.push(layer.clone());
        }
        (self.recording)
            .take_if(|recording| !recording.record_layer(layer.clone(), changes.restored_keys));
        self.layers.push_shared(layer);
    }

    /// Records the changes from here on, unless a recording is in progress. Returns the checkpoint count of its start.
    pub fn start_recording(&mut self) -> u64 {
        let recording = self.recording.take();
        let recording =
            recording.unwrap_or_else(|| ViewChanges::new(self.point, self.build_stack()));
        self.recording.insert(recording).start.checkpoint_count
    }

    /// Ends the recording, and returns its changes.
    pub fn take_recording(&mut self) -> Option<ViewChanges> {
        let mut changes = self.recording.take()?;
        changes.end = self.point;
        Some(changes)
    }

    /// Estimates the excess bytes of the values that `layer` deletes, from a sample. It skips the layers of a bulk
    /// merge, whose entry count soon causes a snapshot anyway.
    fn estimate_deleted_bytes(&self, layer: &Layer) -> u64 {
        const MAX_ROW_COUNT: usize = 32_768;
        const SAMPLE_COUNT: usize = 16;
        if layer.row_count() > MAX_ROW_COUNT {
            return 0;
        }
        let keys = Vec::from_iter(
            layer
                .iter()
                .filter(|(_, value)| value.is_none())
                .map(|(key, _)| key),
        );
        if keys.is_empty() {
            return 0;
        }
        let (stack, stride) = (self.build_stack(), keys.len().div_ceil(SAMPLE_COUNT));
        let values = keys
            .iter()
            .step_by(stride)
            .filter_map(|key| stack.get_view_row(key).ok()?);
        values
            .map(|value| count_excess_bytes(1, value.len()))
            .sum::<u64>()
            * stride as u64
    }

    pub fn take_deleted_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.deleted_bytes)
    }

    /// Adds rows that are not part of the view.
    pub fn push_local_rows(&mut self, layer: Layer) {
        self.layers.push(layer);
    }

    /// Like [`push_local_rows`](Self::push_local_rows), for several layers.
    pub fn push_local_layers(&mut self, layers: LayerList) {
        let older = std::mem::replace(&mut self.layers, layers);
        self.layers.prepend(older);
    }

    /// Records the checkpoints of `batch`, whose entries have all been executed or adopted.
    pub fn finish_batch(
        &mut self,
        batch: &OrderedBatch,
        outcomes: &[OutcomeCode],
        checkpoint_count: u64,
        last_hash: Hash,
    ) {
        let byte_count: usize = batch
            .slices
            .iter()
            .map(|slice| slice.entries.byte_count())
            .sum();
        self.replay_cost += (outcomes.len() + byte_count / BYTES_PER_REPLAY_COST) as u64
            + count_excess_bytes(outcomes.len(), byte_count) / EXCESS_BYTES_PER_REPLAY_COST
            + CHECKPOINT_REPLAY_COST * (checkpoint_count - self.point.checkpoint_count);
        self.point.checkpoint_count = checkpoint_count;
        self.point.last_hash = last_hash;
        self.layers
            .push(receipt_index::index_batch(batch, outcomes));
    }

    /// Returns a job that commits the changes atomically and durably, and then compacts the store. It ends at
    /// the newest capture if there is one, because a commit for each would write many rows repeatedly.
    pub fn create_flush_job(&mut self) -> StoreJob {
        self.join_released_captures();
        if self.captured.is_empty() {
            self.close_layers(Weak::new());
        }
        self.flushing_count = self.captured.len();
        let layers = LayerList::concat(self.captured.iter().map(|changes| &changes.layers));
        let point = self.captured[self.flushing_count - 1].point;
        self.store.create_job(Box::new(move |store| {
            commit_layers(store, &layers, Some(&point))?;
            compact_fully(store)
        }))
    }

    /// Returns a job that commits only `layers`, whose rows are not part of the view.
    pub fn create_local_rows_job(&mut self, layers: LayerList) -> StoreJob {
        (self.store).create_job(Box::new(move |store| commit_layers(store, &layers, None)))
    }

    pub fn create_compaction_job(&mut self) -> StoreJob {
        self.store.create_job(Box::new(compact_fully))
    }

    /// Returns the result of a finished job, once. After a failure, the layers still override whatever the
    /// store has.
    pub fn take_job_result(&mut self) -> Option<StoreResult> {
        let result = self.store.take_result()?;
        let count = std::mem::take(&mut self.flushing_count);
        self.uncached_rows = None;
        if result.is_ok()
            && let Some(last) = self.captured.drain(..count).next_back()
        {
            self.flushed_checkpoint_count = last.point.checkpoint_count;
            self.flushed_replay_cost = last.replay_cost;
            if let Some(rows) = last.rows.upgrade() {
                *rows.write() = RowStack::from_store(self.store.snapshot());
            }
        }
        Some(result)
    }

    /// Commits every change on this thread. No job may be outstanding.
    pub fn flush(&mut self) -> Result<(), ViewError> {
        self.close_layers(Weak::new());
        self.flushing_count = self.captured.len();
        let (layers, point) = (LayerList::concat(self.iter_layer_lists()), self.point);
        let commit = move |store: &mut dyn ViewStore| commit_layers(store, &layers, Some(&point));
        self.store.create_job(Box::new(commit)).run();
        Ok(self.take_job_result().expect("the job has run")?)
    }

    fn close_layers(&mut self, rows: Weak<RwLock<RowStack>>) {
        self.captured.push_back(CapturedChanges {
            layers: std::mem::take(&mut self.layers),
            point: self.point,
            replay_cost: self.replay_cost,
            rows,
        });
    }

    fn iter_layer_lists(&self) -> impl Iterator<Item = &LayerList> {
        self.captured
            .iter()
            .map(|changes| &changes.layers)
            .chain([&self.layers])
    }

    /// Moves the changes of each capture that was dropped to those that follow them.
    fn join_released_captures(&mut self) {
        let is_released = |changes: &CapturedChanges| changes.rows.strong_count() == 0;
        while let Some(offset) = self
            .captured
            .range(self.flushing_count..)
            .position(is_released)
            && let index = self.flushing_count + offset
            && let Some(released) = self.captured.remove(index)
        {
            let next = self
                .captured
                .get_mut(index)
                .map(|changes| &mut changes.layers);
            next.unwrap_or(&mut self.layers).prepend(released.layers);
        }
    }
}

fn commit_layers(
    store: &mut dyn ViewStore,
    layers: &LayerList,
    point: Option<&ConfirmedPoint>,
) -> StoreResult {
    let mut ingestion = store.begin_ingestion(IngestionMode::Update)?;
    layers.visit_rows(|key, value| ingestion.write(key, value))?;
    if let Some(point) = point {
        ingestion.write(METADATA_KEY, Some(&point.encode()))?;
    }
    ingestion.commit()?;
    store.sync()
}

fn compact_fully(store: &mut dyn ViewStore) -> StoreResult {
    while store.compact()? {}
    Ok(())
}
