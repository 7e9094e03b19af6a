//! Measures the cost of a write, the memory and the bytes of a catch-up as confirmed logs accumulate.
//!
//! Each of 1,200 devices opens one log a day, and writes one entry to it.

use std::{collections::BTreeSet, error::Error, time::Instant};

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{EntriesBuilder, EntryFields, Keypair, LogWriter, Payload, batch::Batch, codec};
use kumo_order::{BatchId, Graph, OrderTracker, ProposalLimits};
use kumo_store::snapshot::{Chunk, split_chain_state};

const DEVICE_COUNT: u64 = 1200;
const MISSED_LOG_COUNT: u64 = 4 * DEVICE_COUNT;
const TIMED_WRITE_COUNT: usize = 51;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

struct Hub {
    keypairs: Vec<Keypair>,
    graph: Graph,
    tracker: OrderTracker,
    log_count: u64,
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
        })
    }

    /// Orders and confirms the first entry of `count` new logs.
    fn confirm_logs(&mut self, count: u64) -> Result {
        let chain = self.graph.chain().clone();
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: chain.checkpoint_count(),
            heads: &self.graph.tail().compute_heads(None),
            payload: Payload::Empty,
        });
        let entries = builder.finish();
        let runs = (self.log_count..self.log_count + count).flat_map(|index| {
            let keypair = self.keypairs[(index % DEVICE_COUNT) as usize].clone();
            LogWriter::new(keypair, *chain.database(), u128::from(index).to_le_bytes())
                .append(&entries)
        });
        self.graph
            .insert(Batch::encode(runs.collect()), BatchId(self.log_count))?;
        self.log_count += count;
        self.tracker.update(self.graph.snapshot())?;
        let proposal = self.graph.propose(&chain, &ProposalLimits::default())?;
        let proposal = proposal.ok_or("the graph holds no entry")?;
        let chain = chain.apply(&proposal.checkpoint)?;
        self.graph
            .apply_checkpoint(&proposal.checkpoint, &proposal.pack.bytes, &chain)?;
        self.tracker.update(self.graph.snapshot())?;
        Ok(())
    }

    fn grow_to(&mut self, log_count: u64) -> Result {
        while self.log_count < log_count {
            self.confirm_logs(DEVICE_COUNT.min(log_count - self.log_count))?;
        }
        Ok(())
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

fn main() -> Result {
    let (mut hub, mut chain_pairs) = (Hub::new()?, Vec::new());
    for log_count in [6_000, 15_000, 100_000, 500_000] {
        hub.grow_to(log_count - MISSED_LOG_COUNT)?;
        let status = std::fs::read_to_string("/proc/self/status")?;
        let memory = status
            .lines()
            .find(|line| line.starts_with("VmRSS"))
            .unwrap_or_default();
        let old_chain = hub.graph.chain().clone();
        hub.grow_to(log_count)?;
        let mut durations = Vec::new();
        for _ in 0..TIMED_WRITE_COUNT {
            let start = Instant::now();
            hub.confirm_logs(1)?;
            durations.push(start.elapsed());
        }
        durations.sort();
        let median = durations[TIMED_WRITE_COUNT / 2];
        println!("{log_count} logs: {median:.2?} per confirmed write, {memory}");
        chain_pairs.push((log_count, old_chain, hub.graph.chain().clone()));
    }
    for (log_count, old, new) in chain_pairs {
        let byte_count = count_fetched_bytes(&old, &new);
        println!("{log_count} logs: {byte_count} bytes of chain state after 4 days");
        assert!(codec::decode::<ChainState>("chain state", &codec::encode(&new))? == new);
    }
    Ok(())
}
