//! Loads confirmed and unconfirmed entries in their order.

use kumo_chain::{ChainState, Checkpoint};
use kumo_log::{DecodeError, PublicKey, Slice, pack};
use kumo_order::{EntryLocation, OrderReader, order_checkpoint};
use kumo_store::{HistoryReader, StoreError};

use crate::{
    Application, ViewError, Writer,
    execution::{OrderedBatch, PreloadedRows},
};

/// The confirmed checkpoints that a node stores.
pub trait CheckpointSource: Send + Sync + 'static {
    /// The checkpoint with `index`, and the entries of its pack.
    fn load_checkpoint(&self, index: u64) -> Result<(Checkpoint, Vec<Slice>), ViewError>;

    /// The index of the stored checkpoint that confirms `position`.
    fn find_checkpoint(&self, position: u64) -> Result<Option<u64>, ViewError>;

    /// The state after `checkpoint_count` checkpoints.
    fn load_chain(&self, checkpoint_count: u64) -> Result<ChainState, ViewError>;

    /// The first index from which every checkpoint is stored.
    fn first_index(&self) -> u64;

    /// The number of checkpoints that survive a power loss.
    fn durable_count(&self) -> u64;
}

impl CheckpointSource for HistoryReader {
    fn load_checkpoint(&self, index: u64) -> Result<(Checkpoint, Vec<Slice>), ViewError> {
        let record = self.read_record(index).map_err(|error| match error {
            StoreError::MissingCheckpoint { .. } => {
                ViewError::Pruned(format!("checkpoint {index}"))
            }
            error => error.into(),
        })?;
        let slices = pack::decode(&record.pack)?;
        Ok((record.checkpoint, slices))
    }

    fn find_checkpoint(&self, position: u64) -> Result<Option<u64>, ViewError> {
        match self.find_checkpoint_index(position) {
            Err(StoreError::MissingCheckpoint { .. }) => Ok(None),
            result => Ok(result?),
        }
    }

    fn load_chain(&self, checkpoint_count: u64) -> Result<ChainState, ViewError> {
        Ok(self.read_chain_state(checkpoint_count)?)
    }

    fn first_index(&self) -> u64 {
        self.get_first_index()
    }

    fn durable_count(&self) -> u64 {
        self.durable_checkpoint_count()
    }
}

/// A checkpoint with its entries in their order.
pub(crate) struct LoadedCheckpoint {
    pub checkpoint: Checkpoint,
    slices: Vec<Slice>,
    order: Vec<EntryLocation>,
}

impl LoadedCheckpoint {
    pub fn load(history: &dyn CheckpointSource, index: u64) -> Result<Self, ViewError> {
        let (checkpoint, slices) = history.load_checkpoint(index)?;
        Ok(Self {
            order: order_checkpoint(&checkpoint, &slices),
            checkpoint,
            slices,
        })
    }

    pub fn count_entries(&self) -> usize {
        self.order.len()
    }

    pub fn count_bytes(&self) -> usize {
        (self.slices.iter().map(|slice| slice.entries.byte_count())).sum()
    }

    /// The position of the first entry.
    pub fn find_start(&self) -> Option<u64> {
        (self.checkpoint.confirmed_length).checked_sub(self.order.len() as u64)
    }

    /// Appends the entries to `rows`. Returns `None` if `chain` lacks one of the logs.
    pub fn push_entries(
        &self,
        rows: &mut PreloadedRows,
        application: &dyn Application,
        chain: &ChainState,
    ) -> Option<()> {
        let get_writer = |slice: &Slice| Some(chain.logs().get(&slice.log)?.header.writer);
        let writers = Option::<Vec<_>>::from_iter(self.slices.iter().map(get_writer))?;
        rows.push_entries(application, (&self.slices, &writers), &self.order);
        Some(())
    }
}

impl OrderedBatch {
    /// Appends the entries of `loaded`, which is part of `chain`, and returns its checkpoint.
    pub fn push_checkpoint(
        &mut self,
        loaded: LoadedCheckpoint,
        chain: &ChainState,
    ) -> Result<Checkpoint, DecodeError> {
        let start = loaded.find_start();
        let LoadedCheckpoint {
            checkpoint,
            slices,
            order,
        } = loaded;
        self.last_checkpoint_index = checkpoint.index;
        if self.order.is_empty() {
            self.start = start.unwrap_or_default();
        }
        if start != Some(self.start + self.order.len() as u64) {
            return Err(DecodeError::Invalid("entry count of a confirmed pack"));
        }
        for slice in &slices {
            let log = chain.logs().get(&slice.log);
            let key = log
                .ok_or(DecodeError::Invalid("log of a confirmed pack"))?
                .header
                .writer;
            let writer = Writer::from_chain(chain, key, checkpoint.index);
            self.writers.push(writer);
        }
        let first_slice = self.slices.len() as u32;
        if first_slice == 0 {
            self.order = order;
        } else {
            self.order
                .extend(order.into_iter().map(|item| EntryLocation {
                    slice: first_slice + item.slice,
                    ..item
                }));
        }
        self.slices.extend(slices);
        Ok(checkpoint)
    }
}

impl OrderedBatch<PublicKey> {
    /// Reads up to `max_count` unconfirmed entries from `reader`, which must not be at its end.
    pub fn read_tail(
        reader: &mut OrderReader,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Self, ViewError> {
        let start = reader.position();
        let entries = reader.read_entries_within(max_count, max_bytes)?;
        Ok(Self {
            start,
            last_checkpoint_index: 0,
            writers: entries.writers,
            slices: entries.slices,
            order: entries.order,
        })
    }
}
