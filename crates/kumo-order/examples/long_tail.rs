//! Measures ordering, and the time and memory of a long anchored tail, on one core.
//!
//! `cargo run --release -p kumo-order --example long_tail [ENTRY_COUNT [LOG_COUNT]]`
//!
//! An `ENTRY_COUNT` of 0 skips the long tail. Entries arrive one per batch, as live traffic does. They are hashed but not signed, since a graph
//! is given verified runs.

use std::{
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{
    EntriesBuilder, EntryFields, Hash, Head, Keypair, LogHeader, Payload, Run, RunSignature, Slice,
    batch::Batch, codec, extend_chain,
};
use kumo_order::{BatchId, BatchLoader, Graph, OrderTracker, ProposalLimits, order_segment};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// 28 writes per second, and an anchor every two seconds.
const ENTRY_INTERVAL_MS: i64 = 36;
const ENTRIES_PER_ANCHOR: u64 = 56;
const MEMORY_BUDGET_BYTES: usize = 16 << 20;
const MAX_CLOCK_SKEW_MS: i64 = 120_000;

struct FileLoader(PathBuf);

impl BatchLoader for FileLoader {
    fn load(&self) -> io::Result<Bytes> {
        fs::read(&self.0).map(Bytes::from)
    }

    fn write_pages(&self, bytes: Bytes) -> std::io::Result<Box<dyn kumo_order::PageReader>> {
        Ok(Box::new(bytes))
    }
}

struct Log {
    header: LogHeader,
    head: Head,
    hash: Hash,
    clock_offset_ms: i64,
}

/// Writes to many logs of one confirmer's key.
struct Workload {
    chain: ChainState,
    logs: Vec<Log>,
    random: ChaCha8Rng,
    now_ms: i64,
    batch_count: u64,
}

impl Workload {
    fn new(log_count: usize) -> Self {
        let writer = Keypair::from_seed([1; 32]).public_key();
        let member = Member {
            name: "hub".to_owned(),
            key: writer,
            roles: [Role::Admin, Role::Confirmer, Role::Writer].into(),
        };
        let genesis = Genesis {
            nonce: [0; 16],
            application: "benchmark".to_owned(),
            rules_version: 1,
            parameters: Default::default(),
            members: vec![member],
        };
        let chain = ChainState::new(genesis).expect("the genesis record is valid");
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let build_log = |_| {
            let nonce = random.random();
            let header = LogHeader { writer, nonce };
            let log = header.log_id(chain.database());
            Log {
                header,
                head: Head { log, length: 0 },
                hash: header.initial_hash(chain.database()),
                clock_offset_ms: random.random_range(0..MAX_CLOCK_SKEW_MS),
            }
        };
        Self {
            logs: (0..log_count).map(build_log).collect(),
            chain,
            random,
            now_ms: 1_800_000_000_000,
            batch_count: 0,
        }
    }

    fn append(&mut self, log_index: usize, heads: &[Head], payload: Payload<'_>) -> Run {
        let log = &mut self.logs[log_index];
        let mut builder = EntriesBuilder::default();
        self.now_ms += ENTRY_INTERVAL_MS;
        builder.push(&EntryFields {
            timestamp_ms: self.now_ms + log.clock_offset_ms,
            checkpoint_count: 0,
            heads,
            payload,
        });
        let slice = Slice {
            log: log.head.log,
            start: log.head.length,
            entries: builder.finish(),
        };
        let previous_hash = log.hash;
        (log.hash, log.head.length) = (extend_chain(log.hash, &slice.entries), slice.end());
        Run {
            header: log.header,
            previous_hash,
            end_hash: log.hash,
            signature: RunSignature::default(),
            slice,
        }
    }

    /// Appends a 40-byte operation with one head to a random log but the first.
    fn append_operation(&mut self, head_log_index: usize) -> Run {
        let mut bytes = [b'x'; 40];
        self.random.fill(&mut bytes[..8]);
        let payload = Payload::Operation {
            bytes: &bytes,
            writer_applied: true,
            request: None,
        };
        let log_index = self.random.random_range(1..self.logs.len());
        self.append(log_index, &[self.logs[head_log_index].head], payload)
    }

    fn append_concurrent_operation(&mut self) -> Run {
        let head_log_index = self.random.random_range(0..self.logs.len());
        self.append_operation(head_log_index)
    }

    fn insert(&mut self, graph: &mut Graph, run: Run) {
        self.batch_count += 1;
        let insertion = graph.insert(Batch::encode(vec![run]), BatchId(self.batch_count));
        assert_eq!(insertion.expect("blocks are readable").stored.len(), 1);
    }
}

fn measure<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn read_rss_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find(|line| line.starts_with("VmRSS"));
    let kib = line.and_then(|line| line.split_whitespace().nth(1)?.parse().ok());
    kib.unwrap_or(0) >> 10
}

fn measure_segment(log_count: usize) {
    const ENTRY_COUNT: u32 = 240_000;
    let mut workload = Workload::new(log_count + 1);
    let mut runs: Vec<_> = (0..ENTRY_COUNT)
        .map(|_| workload.append_concurrent_operation())
        .collect();
    runs.sort_by_key(|run| run.slice.log);
    let logs = runs.chunk_by(|a, b| a.slice.log == b.slice.log);
    let slices: Vec<_> = logs.map(|runs| Run::concatenate(runs).slice).collect();
    let mut times: Vec<_> = (0..7)
        .map(|_| measure(|| order_segment(&slices)).1)
        .collect();
    times.sort();
    let [median, worst] = [times[3], times[6]].map(|time| time / ENTRY_COUNT);
    println!("order_segment, {log_count} logs: median {median:?}, worst {worst:?} per entry");
}

fn measure_late_writes() -> Result<(), kumo_order::LoadError> {
    const ENTRY_COUNT: i64 = 200_000;
    let mut workload = Workload::new(32);
    let late_logs = workload.logs.split_off(30);
    let mut graph = Graph::new(&workload.chain);
    for _ in 0..ENTRY_COUNT {
        let run = workload.append_concurrent_operation();
        workload.insert(&mut graph, run);
    }
    let mut tracker = OrderTracker::new(graph.snapshot())?;
    let run = workload.append_concurrent_operation();
    workload.insert(&mut graph, run);
    let (result, time) = measure(|| tracker.update(graph.snapshot()));
    println!(
        "append to {ENTRY_COUNT} loose entries: position {}, {time:?}",
        result?
    );

    let start_ms = workload.now_ms - (ENTRY_COUNT + 10) * ENTRY_INTERVAL_MS - MAX_CLOCK_SKEW_MS;
    for (log, late_count) in late_logs.into_iter().zip([1, 8000]) {
        workload.logs.push(log);
        for index in 0..late_count {
            workload.now_ms = start_ms + index * ENTRY_COUNT / late_count * ENTRY_INTERVAL_MS;
            let run = workload.append(workload.logs.len() - 1, &[], Payload::Empty);
            workload.insert(&mut graph, run);
        }
        let (result, time) = measure(|| tracker.update(graph.snapshot()));
        let (ids, read_time) = measure(|| tracker.order().open_reader(0).read_ids(usize::MAX));
        let (position, id_count) = (result?, ids?.len());
        println!("{late_count} late: position {position}, {time:?}; {id_count} ids, {read_time:?}");
    }
    Ok(())
}

/// Builds the tail in `directory`, and returns the ids of its blocks.
fn build_tail(
    workload: &mut Workload,
    directory: &std::path::Path,
    entry_count: u64,
) -> Result<Vec<BatchId>, Box<dyn std::error::Error>> {
    let mut graph = Graph::new(&workload.chain);
    let mut tracker = OrderTracker::new(graph.snapshot())?;
    let (mut block_ids, mut block_bytes) = (Vec::new(), 0);
    let (mut anchor_time, mut max_spill_time) = (Duration::ZERO, Duration::ZERO);
    let anchor_count = entry_count / ENTRIES_PER_ANCHOR;
    for anchor_index in 1..=anchor_count {
        for _ in 0..ENTRIES_PER_ANCHOR {
            let run = workload.append_operation(0);
            workload.insert(&mut graph, run);
        }
        let start = Instant::now();
        let (anchor, heads) = graph
            .build_anchor(workload.logs[0].head.log)
            .ok_or("no anchor")?;
        let run = workload.append(0, &heads, Payload::Anchor(&codec::encode(&anchor)));
        workload.insert(&mut graph, run);
        let old_length = tracker.order().length();
        assert_eq!(tracker.update(graph.snapshot())?, old_length);
        anchor_time += start.elapsed();

        let budget = if anchor_index == anchor_count {
            0
        } else {
            MEMORY_BUDGET_BYTES
        };
        let start = Instant::now();
        while let Some(plan) = graph.plan_spill(budget) {
            let block = plan.encode();
            let path = directory.join(block.id.0.to_string());
            let summary = codec::encode(&block.summary);
            block_bytes += block.bytes.len() + summary.len();
            fs::write(&path, &block.bytes)?;
            fs::write(path.with_extension("summary"), summary)?;
            graph.finish_spill(&block, Arc::new(FileLoader(path)));
            block_ids.push(block.id);
        }
        max_spill_time = max_spill_time.max(start.elapsed());
        if anchor_index % (anchor_count / 4) == 0 {
            let time = std::mem::take(&mut anchor_time) / (anchor_count / 4) as u32;
            let (length, rss) = (tracker.order().length(), read_rss_mib());
            println!("{length} entries: {time:?} per anchor, RSS {rss} MiB");
        }
    }
    let (block_count, mib) = (block_ids.len(), block_bytes >> 20);
    println!("{block_count} blocks, {mib} MiB on disk, slowest spill {max_spill_time:?}");
    Ok(block_ids)
}

fn measure_tail(entry_count: u64, log_count: usize) -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let mut workload = Workload::new(log_count + 1);
    let block_ids = build_tail(&mut workload, directory.path(), entry_count)?;

    let start = Instant::now();
    let mut graph = Graph::new(&workload.chain);
    for id in block_ids {
        let path = directory.path().join(id.0.to_string());
        let summary = codec::decode("summary", &fs::read(path.with_extension("summary"))?)?;
        graph.restore_block(id, &summary, Arc::new(FileLoader(path)))?;
    }
    let mut tracker = OrderTracker::new(graph.snapshot())?;
    let length = tracker.order().length();
    println!("restore of {length} entries: {:?}", start.elapsed());

    let (start, mut reader) = (Instant::now(), tracker.order().open_reader(0));
    while !reader.read_entries(8192)?.order.is_empty() {}
    let time = start.elapsed() / length as u32;
    println!(
        "read in order: {time:?} per entry, RSS {} MiB",
        read_rss_mib()
    );

    let limits = ProposalLimits {
        max_entries: 32_768,
        ..ProposalLimits::default()
    };
    let (mut chain, mut times) = (workload.chain, Vec::new());
    while let (Some(proposal), propose_time) =
        measure(|| graph.propose(&chain, &limits).transpose())
    {
        let proposal = proposal?;
        chain = chain.apply(&proposal.checkpoint)?;
        let start = Instant::now();
        graph.apply_checkpoint(&proposal.checkpoint, &proposal.pack.bytes, &chain)?;
        assert_eq!(tracker.update(graph.snapshot())?, length);
        times.push((propose_time, start.elapsed()));
    }
    assert_eq!(chain.confirmed_length(), length);
    for index in [1, times.len() / 2, times.len() - 2] {
        let (propose_time, apply_time) = times[index];
        println!("checkpoint {index}: propose {propose_time:?}, apply {apply_time:?}");
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let entry_count = arguments
        .next()
        .map_or(Ok(9_600_000), |text| text.parse())?;
    let log_count = arguments.next().map_or(Ok(1200), |text| text.parse())?;
    if entry_count > 0 {
        measure_tail(entry_count, log_count)?;
    }
    measure_segment(30);
    measure_segment(1200);
    Ok(measure_late_writes()?)
}
