//! The confirmed view: a store, and the layers that have not been flushed to it yet.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use kumo_log::{DecodeError, Hash, codec};
use kumo_order::EntryLocation;
use kumo_store::view_store::{IngestionMode, ViewStore, ViewStoreError};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::{
    Application, ConfirmedCapture, Digest, OutcomeCode, ViewError,
    digest::EntryHash,
    execution::{
        CHUNK_ENTRY_COUNT, ChangeTracker, DeclaredSlots, Executor, OrderedBatch, PREFETCH_DISTANCE,
        RowChanges,
    },
    receipt_index,
    rows::{Layer, LayerList, METADATA_KEY, RowStack},
    snapshot::ChangedRanges,
};

const FORMAT_VERSION: u8 = 1;
/// Larger changes from the overlay update the cache, but add no key to it.
const MAX_CACHED_ADOPTION_ROWS: usize = 1024;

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

/// Changes that are flushed by themselves, so that a capture can then read the store instead of keeping them
/// in memory.
struct CapturedChanges {
    layers: LayerList,
    point: ConfirmedPoint,
    rows: Weak<RwLock<RowStack>>,
}

pub(crate) struct ConfirmedView {
    store: Box<dyn ViewStore>,
    /// The unflushed changes up to each capture, oldest first.
    captured: VecDeque<CapturedChanges>,
    /// The unflushed changes after those.
    layers: LayerList,
    point: ConfirmedPoint,
    flushed_length: u64,
    /// Its table caches the confirmed values of recently used keys.
    executor: Executor,
    /// Whether the cache has every row of the view in `layers`, so that other keys are in the store only.
    is_cache_complete: bool,
    tracker: ChangeTracker,
    changed_ranges: Arc<Mutex<ChangedRanges>>,
}

impl ConfirmedView {
    /// The view is unusable until [`reload`](Self::reload) succeeds.
    pub fn new(application: Arc<dyn Application>, store: Box<dyn ViewStore>) -> Self {
        Self {
            store,
            captured: VecDeque::new(),
            layers: LayerList::default(),
            point: ConfirmedPoint::default(),
            flushed_length: 0,
            executor: Executor::new(application),
            is_cache_complete: true,
            tracker: ChangeTracker::default(),
            changed_ranges: Arc::default(),
        }
    }

    /// Returns to the state of the store.
    pub fn reload(&mut self) -> Result<(), ViewError> {
        self.captured.clear();
        self.changed_ranges.lock().record_replacement();
        self.layers = LayerList::default();
        self.drop_cache();
        let metadata = self.store.snapshot().get(METADATA_KEY)?;
        let point = metadata.map(|bytes| ConfirmedPoint::decode(&bytes));
        let point = point
            .transpose()
            .map_err(|error| ViewStoreError::Corrupt(error.to_string()));
        self.point = point?.unwrap_or_default();
        self.flushed_length = self.point.digest.length;
        Ok(())
    }

    pub fn store_mut(&mut self) -> &mut dyn ViewStore {
        &mut *self.store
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
        self.captured.push_back(CapturedChanges {
            layers: std::mem::take(&mut self.layers),
            point,
            rows: Arc::downgrade(&rows),
        });
        ConfirmedCapture {
            point,
            rows,
            changes: self.changed_ranges.clone(),
            number: self.changed_ranges.lock().record_capture(),
        }
    }

    pub fn unflushed_entry_count(&self) -> u64 {
        self.point.digest.length - self.flushed_length
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.iter_layer_lists().map(LayerList::memory_bytes).sum()
    }

    pub fn cache_bytes(&self) -> usize {
        self.executor.table.memory_bytes()
    }

    pub fn drop_cache(&mut self) {
        self.executor = self.executor.clone_empty();
        self.is_cache_complete = self.unflushed_bytes() == 0;
        self.tracker = ChangeTracker::default();
    }

    /// Executes the entries of `batch` from offset `outcomes.len()` on, and appends their outcomes. The
    /// caller passes the result to [`push_changes`](Self::push_changes).
    pub fn execute_batch(
        &mut self,
        batch: &OrderedBatch,
        outcomes: &mut Vec<OutcomeCode>,
    ) -> Result<RowChanges, ViewError> {
        let base = match self.is_cache_complete {
            true => RowStack::from_store(self.store.snapshot()),
            false => self.build_stack(),
        };
        let (executor, items) = (&mut self.executor, &batch.order[outcomes.len()..]);
        let mut declared = DeclaredSlots::with_capacity(items.len());
        executor.table.reserve_slots(items.len() * 2 / 3);
        for chunk in items.chunks(CHUNK_ENTRY_COUNT) {
            let payloads = chunk.iter().map(|&item| {
                append_entry(&mut self.point.digest, batch, item);
                batch.get_payload(item)
            });
            executor.declare_slots(payloads, &mut declared);
        }
        let sorted = executor.table.load_new_slots(&base)?;
        for (offset, &item) in items.iter().enumerate() {
            if offset % PREFETCH_DISTANCE == 0 {
                let get_group = |number| {
                    let start = offset + number * PREFETCH_DISTANCE;
                    declared.get_slots(start..start + PREFETCH_DISTANCE)
                };
                executor.table.prefetch_groups(get_group(1), get_group(2));
            }
            let slots = declared.iter_slots(offset);
            let (context, payload) = (batch.get_context(item), batch.get_payload(item));
            outcomes.push(executor.execute_entry(&context, payload, slots, &base)?);
            self.tracker
                .record_accesses(&executor.table, executor.accesses());
        }
        let table = &executor.table;
        Ok(self
            .tracker
            .take_changes(table, sorted, |slot| table.get_value(slot)))
    }

    /// Appends the entries of `batch` at `items`, whose `changes` the overlay computed.
    pub fn adopt_entries(
        &mut self,
        batch: &OrderedBatch,
        items: &[EntryLocation],
        changes: RowChanges,
    ) {
        for &item in items {
            append_entry(&mut self.point.digest, batch, item);
        }
        let table = &mut self.executor.table;
        self.is_cache_complete &= changes.layer.row_count() <= MAX_CACHED_ADOPTION_ROWS;
        if self.is_cache_complete || table.slot_count() > 0 {
            for (key, value) in changes.layer.iter() {
                let slot = match self.is_cache_complete {
                    true => Some(table.intern_loaded_key(key, || None::<&[u8]>)),
                    false => table.find_slot(key),
                };
                if let Some(slot) = slot {
                    let value = table.store_value(value);
                    table.set_value(slot, value);
                }
            }
        }
        self.push_changes(changes);
    }

    pub fn push_changes(&mut self, changes: RowChanges) {
        self.point.digest.view_hash += changes.hash_change;
        self.changed_ranges.lock().record_changes(&changes.layer);
        self.layers.push(changes.layer);
    }

    /// Adds rows that are not part of the view.
    pub fn push_local_rows(&mut self, layer: Layer) {
        self.layers.push(layer);
    }

    /// Records the checkpoints of `batch`, whose entries have all been executed or adopted.
    pub fn finish_batch(
        &mut self,
        batch: &OrderedBatch,
        outcomes: &[OutcomeCode],
        checkpoint_count: u64,
        last_hash: Hash,
    ) {
        self.point.checkpoint_count = checkpoint_count;
        self.point.last_hash = last_hash;
        self.layers
            .push(receipt_index::index_batch(batch, outcomes));
    }

    /// Commits the layers and the point to the store, atomically and durably. After a failure, the layers
    /// still override whatever the store has.
    pub fn flush(&mut self) -> Result<(), ViewError> {
        self.join_released_captures();
        while let Some(changes) = self.captured.front() {
            commit_layers(&mut *self.store, &changes.layers, &changes.point)?;
            if let Some(rows) = changes.rows.upgrade() {
                *rows.write() = RowStack::from_store(self.store.snapshot());
            }
            self.captured.pop_front();
        }
        commit_layers(&mut *self.store, &self.layers, &self.point)?;
        self.store.sync()?;
        self.is_cache_complete = true;
        self.layers = LayerList::default();
        self.flushed_length = self.point.digest.length;
        Ok(())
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
        while let Some(index) = self.captured.iter().position(is_released)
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
    point: &ConfirmedPoint,
) -> Result<(), ViewStoreError> {
    let mut ingestion = store.begin_ingestion(IngestionMode::Update)?;
    layers.visit_rows(|key, value| ingestion.write(key, value))?;
    ingestion.write(METADATA_KEY, Some(&point.encode()))?;
    ingestion.commit()
}

/// Appends the entry of `batch` at `item` to the order of `digest`.
#[inline(always)]
fn append_entry(digest: &mut Digest, batch: &OrderedBatch, item: EntryLocation) {
    digest.push_entry(EntryHash::new(batch.get_id(item), batch.get_bytes(item)));
}
