//! Measures the cost of a write, the memory and restart of a device and a hub, and the bytes of a catch-up as process starts accumulate.
//!
//! Each of 1,200 devices opens four logs a day, and writes one entry to each.

use std::{
    collections::BTreeSet,
    error::Error,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{
    Entries, EntriesBuilder, EntryFields, Keypair, LogWriter, Payload, Run, batch::Batch,
};
use kumo_order::{BatchId, Graph, OrderTracker, ProposalLimits};
use kumo_store::{
    DiskFileSystem, HistoryRecord, Storage, StorageConfig,
    snapshot::{Chunk, split_chain_state},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DEVICE_COUNT: u64 = 1200;
const MISSED_LOG_COUNT: u64 = 4 * 4 * DEVICE_COUNT;
const TIMED_WRITE_COUNT: usize = 51;
/// Together they are two hours of checkpoints at 28 writes a second, which fill a history segment.
const RESTART_COUNT: usize = 20;
const CHECKPOINTS_PER_RESTART: usize = 2_000;
const ENTRIES_PER_CHECKPOINT: usize = 5;
/// The checkpoints that the device keeps.
const RETAINED_CHECKPOINT_COUNT: u64 = 4;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

struct Hub {
    keypairs: Vec<Keypair>,
    graph: Graph,
    tracker: OrderTracker,
    log_count: u64,
    /// The checkpoints that the device has yet to store.
    records: Vec<HistoryRecord>,
}

impl Hub {
    fn new() -> Result<Self> {
        let create_keypair = |index: u64| {
            Keypair::from_seed(std::array::from_fn(|byte| index.to_le_bytes()[byte % 8]))
        };
        let keypairs: Vec<_> = (0..DEVICE_COUNT).map(create_keypair).collect();
        let members = keypairs.iter().enumerate().map(|(index, keypair)| Member {
            name: format!("device-{index:04}"),
            key: keypair.public_key(),
            roles: match index {
                0 => Role::ALL.into(),
                _ => [Role::Writer].into(),
            },
        });
        let graph = Graph::new(&ChainState::new(Genesis {
            nonce: [0; 16],
            application: String::new(),
            rules_version: 2,
            parameters: Default::default(),
            members: members.collect(),
        })?);
        Ok(Self {
            keypairs,
            tracker: OrderTracker::new(graph.snapshot())?,
            graph,
            log_count: 0,
            records: Vec::new(),
        })
    }

    fn open_log(&self, index: u64) -> LogWriter {
        let (chain, keypair) = (
            self.graph.chain(),
            &self.keypairs[(index % DEVICE_COUNT) as usize],
        );
        let nonce = kumo_chain::set_birth_count(
            ChaCha8Rng::seed_from_u64(index).random(),
            chain.next_birth_count(),
        );
        LogWriter::new(keypair.clone(), *chain.database(), nonce)
    }

    fn build_entry(&self) -> Entries {
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: self.graph.chain().checkpoint_count(),
            heads: &self.graph.tail().compute_heads(None),
            payload: Payload::Empty,
        });
        builder.finish()
    }

    /// Orders and confirms the first entry of `count` new logs.
    fn confirm_logs(&mut self, count: u64) -> Result {
        let (entries, indexes) = (self.build_entry(), self.log_count..self.log_count + count);
        self.log_count = indexes.end;
        self.confirm_runs(
            indexes
                .flat_map(|index| self.open_log(index).append(&entries))
                .collect(),
        )
    }

    /// The device in `directory` stores the small checkpoints of the real write rate. Returns the median and the longest
    /// time that it takes to open its storage meanwhile.
    fn time_restarts(&mut self, directory: &Path) -> Result<[Duration; 2]> {
        let (mut durations, mut random) = (Vec::new(), ChaCha8Rng::seed_from_u64(u64::MAX));
        let mut writers =
            Vec::from_iter((0..DEVICE_COUNT).map(|index| self.open_log(self.log_count + index)));
        for _ in 0..RESTART_COUNT {
            let (start, mut storage) = (Instant::now(), open_storage(directory)?);
            durations.push(start.elapsed());
            for _ in 0..CHECKPOINTS_PER_RESTART {
                let (entries, indexes) = (
                    self.build_entry(),
                    rand::seq::index::sample(&mut random, writers.len(), ENTRIES_PER_CHECKPOINT),
                );
                self.confirm_runs(
                    indexes
                        .iter()
                        .flat_map(|index| writers[index].append(&entries))
                        .collect(),
                )?;
            }
            storage.commit_checkpoints(&std::mem::take(&mut self.records))?;
            storage.close()?;
        }
        durations.sort();
        Ok([durations[RESTART_COUNT / 2], durations[RESTART_COUNT - 1]])
    }

    fn confirm_runs(&mut self, runs: Vec<Run>) -> Result {
        let chain = self.graph.chain().clone();
        self.graph
            .insert(Batch::encode(runs), BatchId(chain.checkpoint_count()))?;
        self.tracker.update(self.graph.snapshot())?;
        let proposal = self.graph.propose(&chain, &ProposalLimits::default())?;
        let proposal = proposal.ok_or("the graph holds no entry")?;
        let chain = chain.apply(&proposal.checkpoint)?;
        self.graph
            .apply_checkpoint(&proposal.checkpoint, &proposal.pack.bytes, &chain)?;
        self.records.push(HistoryRecord {
            checkpoint: proposal.checkpoint,
            pack: proposal.pack.bytes,
            certificate: None,
            audit_signatures: Vec::new(),
        });
        self.tracker.update(self.graph.snapshot())?;
        Ok(())
    }

    /// A device and a hub store each checkpoint. The device prunes, and the hub compacts.
    fn grow_to(&mut self, log_count: u64, [device_directory, hub_directory]: [&Path; 2]) -> Result {
        let (mut storage, mut hub_storage) = (
            open_storage(device_directory)?,
            open_storage(hub_directory)?,
        );
        while self.log_count < log_count {
            self.confirm_logs(DEVICE_COUNT.min(log_count - self.log_count))?;
            hub_storage.commit_checkpoints(&self.records)?;
            hub_storage.sync_now()?;
            while let Some(job) = hub_storage.begin_history_compaction() {
                hub_storage.finish_history_compaction(job.run())?;
            }
            storage.commit_checkpoints(&std::mem::take(&mut self.records))?;
            storage.sync_now()?;
            let chain = self.graph.chain();
            drop(
                storage.prune_history(
                    chain
                        .checkpoint_count()
                        .saturating_sub(RETAINED_CHECKPOINT_COUNT),
                )?,
            );
            let count = chain.horizon().min(storage.history().get_first_index());
            if storage
                .chain()
                .is_some_and(|chain| chain.logs_known_from() < count)
            {
                storage.forget_logs(count, self.keypairs[1].public_key())?;
            }
        }
        hub_storage.close()?;
        Ok(storage.close()?)
    }
}

/// The compressed size of the chunks of `new` that a node with the snapshot of `old` lacks.
fn count_fetched_bytes(old: &ChainState, new: &ChainState) -> usize {
    let known: BTreeSet<_> = split_chain_state(old)
        .iter()
        .map(Chunk::compute_hash)
        .collect();
    let mut chunks = split_chain_state(new);
    chunks.retain(|chunk| !known.contains(&chunk.compute_hash()));
    chunks.iter().map(|chunk| chunk.compress().len()).sum()
}

fn open_storage(directory: &Path) -> Result<Storage> {
    Ok(Storage::open(
        Arc::new(DiskFileSystem::open(directory)?),
        StorageConfig::default(),
    )?)
}

fn main() -> Result {
    let (mut hub, directories) = (Hub::new()?, [tempfile::tempdir()?, tempfile::tempdir()?]);
    let (first_chain, directories) = (
        hub.graph.chain().clone(),
        directories.each_ref().map(|directory| directory.path()),
    );
    for directory in directories {
        let mut storage = open_storage(directory)?;
        storage.install_genesis(first_chain.genesis().clone())?;
        storage.close()?;
    }
    for log_count in [30_000, 100_000, 440_000, 1_750_000] {
        hub.grow_to(log_count - MISSED_LOG_COUNT, directories)?;
        let old_chain = hub.graph.chain().clone();
        hub.grow_to(log_count, directories)?;
        let mut durations = Vec::new();
        for _ in 0..TIMED_WRITE_COUNT {
            let start = Instant::now();
            hub.confirm_logs(1)?;
            durations.push(start.elapsed());
        }
        durations.sort();
        let median = durations[TIMED_WRITE_COUNT / 2];
        println!("{log_count} logs: {median:.2?} per confirmed write");
        for (name, directory) in ["device", "hub"].into_iter().zip(directories) {
            let (start, mut storage) = (Instant::now(), None);
            let heap = allocation_counter::measure(|| storage = Some(open_storage(directory)));
            let (open_duration, heap_bytes, peak_bytes) =
                (start.elapsed(), heap.bytes_current, heap.bytes_max);
            storage.transpose()?;
            println!(
                "  a {name} opens its storage in {open_duration:.2?}, with {heap_bytes} bytes of heap and a peak of {peak_bytes}"
            );
        }
        let [join_bytes, truck_bytes] =
            [&first_chain, &old_chain].map(|old| count_fetched_bytes(old, hub.graph.chain()));

        println!(
            "  a device downloads {join_bytes} bytes of chain state to join, and {truck_bytes} after 4 days"
        );
    }
    let [median, longest] = hub.time_restarts(directories[0])?;
    println!(
        "with small checkpoints, a device opens its storage in {median:.2?}, and at most {longest:.2?}"
    );
    Ok(())
}
