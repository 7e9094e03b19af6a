//! Measures a hub's work on its graph while 150 camps of 8 devices return, on one core.
//!
//! `cargo run --release -p kumo-order --example fleet_return [ENTRY_COUNT [WINDOW_ENTRY_COUNT]]`
//!
//! The hub holds at most `WINDOW_ENTRY_COUNT` unconfirmed entries, and spills above 64 MiB. Runs are hashed but not
//! signed, since a graph is given verified runs.

use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{
    EntriesBuilder, EntryFields, Hash, Head, Keypair, LogHeader, Payload, Run, RunSignature, Slice,
    batch::Batch, extend_chain,
};
use kumo_order::{BatchId, BatchLoader, Collection, Graph, PageReader, ProposalLimits};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CAMP_COUNT: usize = 150;
const CAMP_LOG_COUNT: usize = 8;
const BATCH_ENTRY_COUNT: usize = 2048;
const CHECKPOINT_ENTRY_COUNT: usize = 65_536;
const MEMORY_BUDGET_BYTES: usize = 64 << 20;

struct MemoryLoader(Bytes);

impl BatchLoader for MemoryLoader {
    fn load(&self) -> io::Result<Bytes> {
        Ok(self.0.clone())
    }

    fn write_pages(&self, bytes: Bytes) -> io::Result<Box<dyn PageReader>> {
        Ok(Box::new(bytes))
    }
}

/// Devices that write in random turns, each after the last entries of the two previous writers.
struct Camp {
    logs: Vec<(LogHeader, Head, Hash)>,
    heads: Vec<Head>,
    now_ms: i64,
}

impl Camp {
    fn new(chain: &ChainState, writer: &Keypair, random: &mut ChaCha8Rng) -> Self {
        let create_log = |_| {
            let (writer, nonce) = (writer.public_key(), random.random());
            let header = LogHeader { writer, nonce };
            let (log, length) = (header.log_id(chain.database()), 0);
            let hash = header.initial_hash(chain.database());
            (header, Head { log, length }, hash)
        };
        Self {
            logs: (0..CAMP_LOG_COUNT).map(create_log).collect(),
            heads: Vec::new(),
            now_ms: 0,
        }
    }

    fn write_batch(&mut self, random: &mut ChaCha8Rng) -> Batch {
        let mut builders = [(); CAMP_LOG_COUNT].map(|()| EntriesBuilder::default());
        for _ in 0..BATCH_ENTRY_COUNT {
            let index = random.random_range(0..CAMP_LOG_COUNT);
            let head = &mut self.logs[index].1;
            self.now_ms += random.random_range(1..10_000);
            self.heads.retain(|other| other.log != head.log);
            self.heads.truncate(2);
            let mut heads = self.heads.clone();
            heads.sort_unstable();
            let mut bytes = [1; 24];
            random.fill(&mut bytes[..4]);
            builders[index].push(&EntryFields {
                timestamp_ms: self.now_ms,
                checkpoint_count: 0,
                heads: &heads,
                payload: Payload::Operation {
                    bytes: &bytes,
                    writer_applied: true,
                    request: None,
                },
            });
            head.length += 1;
            self.heads.insert(0, *head);
        }
        let runs = self.logs.iter_mut().zip(builders);
        let runs = runs.map(|((header, head, hash), builder)| {
            let entries = builder.finish();
            let end_hash = extend_chain(*hash, &entries);
            let (log, start) = (head.log, head.length - entries.len() as u64);
            Run {
                header: *header,
                previous_hash: std::mem::replace(hash, end_hash),
                end_hash,
                signature: RunSignature::default(),
                slice: Slice {
                    log,
                    start,
                    entries,
                },
            }
        });
        Batch::encode(runs.collect())
    }
}

/// The total and the longest duration of each kind of call.
#[derive(Default)]
struct Timer(BTreeMap<&'static str, (Duration, Duration)>);

impl Timer {
    fn measure_call<T>(&mut self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let (result, elapsed) = (call(), start.elapsed());
        let (total, longest) = self.0.entry(name).or_default();
        (*total, *longest) = (*total + elapsed, elapsed.max(*longest));
        result
    }
}

/// Drafts a checkpoint as the leader does, and checks it as a follower does.
fn confirm_entries(graph: &mut Graph, timer: &mut Timer) -> Result<(), kumo_order::LoadError> {
    let limits = ProposalLimits {
        max_entries: CHECKPOINT_ENTRY_COUNT,
        ..ProposalLimits::default()
    };
    let base = graph.chain().clone();
    let draft = timer.measure_call("draft", || {
        graph.draft_proposal(&base, &limits, &BTreeMap::new())
    })?;
    let checkpoint = draft.expect("entries are held").checkpoint;
    let collection = timer.measure_call("collect", || graph.collect(&base, &checkpoint))?;
    assert!(matches!(collection, Collection::Ready(_)));
    let chain = base.apply(&checkpoint).expect("the checkpoint is valid");
    timer.measure_call("commit", || {
        graph.apply_checkpoint(&checkpoint, &[], &chain)
    })?;
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u64>());
    let entry_count = arguments.next().unwrap_or(Ok(2_000_000))?;
    let window_count = arguments.next().unwrap_or(Ok(393_216))?;
    let (writer, mut random) = (Keypair::from_seed([1; 32]), ChaCha8Rng::seed_from_u64(1));
    let chain = ChainState::new(Genesis {
        nonce: [0; 16],
        application: "benchmark".to_owned(),
        rules_version: 1,
        parameters: Default::default(),
        members: vec![Member {
            name: "hub".to_owned(),
            key: writer.public_key(),
            roles: [Role::Writer, Role::Admin, Role::Confirmer]
                .into_iter()
                .collect(),
        }],
    })?;
    let mut camps =
        Vec::from_iter((0..CAMP_COUNT).map(|_| Camp::new(&chain, &writer, &mut random)));
    let (mut graph, mut timer) = (Graph::new(&chain), Timer::default());
    let mut _view_target = graph.snapshot();
    for id in 0..entry_count.div_ceil(BATCH_ENTRY_COUNT as u64) {
        let batch = camps[id as usize % CAMP_COUNT].write_batch(&mut random);
        timer.measure_call("insert", || graph.insert(batch, BatchId(id)))?;
        _view_target = graph.snapshot();
        while let Some(plan) = graph.plan_spill(MEMORY_BUDGET_BYTES) {
            let block = timer.measure_call("spill job", || plan.encode());
            graph.finish_spill(&block, Arc::new(MemoryLoader(block.bytes.clone())));
        }
        if graph.counts().held >= window_count {
            confirm_entries(&mut graph, &mut timer)?;
        }
    }
    while graph.counts().held > 0 {
        confirm_entries(&mut graph, &mut timer)?;
    }
    let confirmed_count = graph.chain().confirmed_length() as u128;
    for (name, (total, longest)) in timer.0 {
        let mean_ns = total.as_nanos() / confirmed_count;
        println!(
            "{name}: {mean_ns} ns per entry, longest call {} ms",
            longest.as_millis()
        );
    }
    Ok(())
}
