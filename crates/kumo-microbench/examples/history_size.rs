//! Prints the bytes per operation of a hub's history before and after compaction, and the CPU time of reading it.
//!
//! The devices write in a random order, at a steady rate. Signatures are random bytes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kumo_chain::{
    Ballot, Certificate, ChainState, Checkpoint, Genesis, LogUpdate, Member, Role, Vote,
};
use kumo_cluster::client::KeyKind;
use kumo_cluster::offline::OfflineWriter;
use kumo_cluster::workload::{OperationLines, StandardWorkload, Workload, WorkloadArgs};
use kumo_log::{
    EntriesBuilder, EntryFields, Hash, Keypair, LogId, LogWriter, Run, Signature, pack,
};
use kumo_store::{HistoryReader, HistoryRecord, MemoryFileSystem, Storage};
use kumo_view::{Writer, reference::Replay};
use rand::{RngExt, SeedableRng, seq::IndexedMutRandom};
use rand_chacha::ChaCha8Rng;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The kind of each operation's idempotency key.
    #[arg(long, value_enum, default_value = "issued")]
    keys: KeyKind,
    /// Number of checkpoints.
    #[arg(long, default_value_t = 40_000)]
    checkpoints: u64,
    /// Operations per checkpoint, at 28 operations a second.
    #[arg(long, default_value_t = 5)]
    checkpoint_operations: u64,
}

struct Device {
    log: LogWriter,
    writer: OfflineWriter,
    lines: OperationLines,
}

fn read_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The bytes per operation of the history files with `extension`, whose names have their first and end positions.
fn compute_size(disk: &MemoryFileSystem, extension: &str) -> Result<f64> {
    let (mut byte_count, mut operation_count) = (0, 0);
    for (path, length) in disk.list_files() {
        if let Some(stem) = path.strip_suffix(extension)
            && let [_, start, _, end] = Vec::from_iter(stem.split('-'))[..]
        {
            operation_count += u64::from_str_radix(end, 16)? - u64::from_str_radix(start, 16)?;
            byte_count += length;
        }
    }
    ensure!(
        operation_count > 0,
        "--checkpoints is too small for a {extension} file"
    );
    Ok(byte_count as f64 / operation_count as f64)
}

fn create_keypair(name: &str) -> Keypair {
    Keypair::from_seed(Hash::compute("device", &[name.as_bytes()]).0)
}

impl Device {
    fn new(genesis: &Genesis, name: &str, lines: OperationLines, keys: KeyKind) -> Self {
        let log = LogWriter::new(create_keypair(name), genesis.compute_id(), [0; 16]);
        let writer = Writer::new(log.header().writer, name.to_owned(), genesis.rules_version);
        let writer = OfflineWriter::new(writer, log.head().log, 0, keys);
        Self { log, writer, lines }
    }

    fn write_run(
        &mut self,
        view: &mut Replay<'_>,
        timestamp_ms: i64,
        checkpoint_count: u64,
    ) -> Result<Option<Run>> {
        let Some(line) = self.lines.next() else {
            return Ok(None);
        };
        self.writer.checkpoint_count = checkpoint_count;
        let operation = self.writer.write_line(view, line?, timestamp_ms)?;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count,
            heads: &[],
            payload: operation.to_payload(),
        });
        Ok(self.log.append(&builder.finish()).pop())
    }
}

fn create_genesis(names: &[String]) -> Genesis {
    let describe_member = |(index, name): (usize, &String)| Member {
        name: name.clone(),
        key: create_keypair(name).public_key(),
        roles: (Role::ALL.into_iter())
            .filter(|role| index == 0 || *role == Role::Writer)
            .collect(),
    };
    Genesis {
        nonce: [0; 16],
        application: "ledger".into(),
        rules_version: kumo_ledger::RULES_VERSION,
        parameters: Default::default(),
        members: names.iter().enumerate().map(describe_member).collect(),
    }
}

/// The next checkpoint of `chain`, with the signatures of 8 of 15 hubs.
fn build_record(chain: &ChainState, runs: &[Run], random: &mut ChaCha8Rng) -> HistoryRecord {
    let slices = Vec::from_iter(runs.iter().map(|run| run.slice.clone()));
    let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
    let pack = pack::encode(&slices);
    let build_update = |run: &Run| LogUpdate {
        log: run.slice.log,
        length: run.slice.end(),
        hash: run.end_hash,
        header: (run.slice.start == 0).then_some(run.header),
    };
    let checkpoint = Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: chain.confirmed_length() + entry_count as u64,
        logs: runs.iter().map(build_update).collect(),
        inner_cuts: Vec::new(),
        pack_hash: pack.hash,
        effects: Vec::new(),
    };
    let vote = Vote {
        epoch: 0,
        ballot: Ballot::default(),
        index: checkpoint.index,
        hash: checkpoint.compute_hash(),
    };
    let signatures = (0..8)
        .map(|index| (index, Signature::from_bytes(random.random())))
        .collect();
    HistoryRecord {
        checkpoint,
        pack: pack.bytes,
        certificate: Some(Certificate { vote, signatures }),
        audit_signatures: runs.iter().map(Run::signed_head).collect(),
    }
}

fn write_history(args: &Args, storage: &mut Storage) -> Result<()> {
    let workload = StandardWorkload::new(&args.workload)?;
    let (names, random) = (
        workload.list_writers(),
        &mut ChaCha8Rng::seed_from_u64(args.workload.seed),
    );
    let (genesis, view) = (
        create_genesis(&names),
        &mut Replay::new(&kumo_ledger::Ledger),
    );
    let mut hub = Device::new(&genesis, "hub", workload.open_setup()?, args.keys);
    while hub.write_run(view, 0, 0)?.is_some() {}
    let open_device = |name: &String| {
        Ok(Device::new(
            &genesis,
            name,
            workload.open_device(name)?,
            args.keys,
        ))
    };
    let mut devices: Vec<_> = names.iter().map(open_device).collect::<Result<_>>()?;
    storage.install_genesis(genesis)?;
    for index in 0..args.checkpoints {
        let timestamp_ms = (1_800_000_000 + index * args.checkpoint_operations / 28) as i64 * 1000;
        let mut runs = BTreeMap::<LogId, Vec<Run>>::new();
        for _ in 0..args.checkpoint_operations {
            // A device lags behind the hubs by about a second.
            let checkpoint_count = index.saturating_sub(random.random_range(4..9));
            let device = devices.choose_mut(random).context("--devices is 0")?;
            let run = device.write_run(view, timestamp_ms, checkpoint_count)?;
            let run = run.context("the workload has too few operations for --checkpoints")?;
            runs.entry(run.slice.log).or_default().push(run);
        }
        let runs = Vec::from_iter(runs.values().map(|runs| Run::concatenate(runs)));
        let record = build_record(storage.chain().context("no genesis record")?, &runs, random);
        storage.commit_checkpoints(&[record])?;
        storage.sync_now()?;
    }
    Ok(())
}

/// Reads every checkpoint, checks the hashes up to the end of `chain`, and prints the times.
fn measure_reads(history: &HistoryReader, chain: &ChainState) -> Result<()> {
    const RANDOM_READ_COUNT: u32 = 100;
    let (start, mut hash) = (read_cpu_time(), Hash(chain.database().0));
    for index in 0..chain.checkpoint_count() {
        let HistoryRecord {
            checkpoint, pack, ..
        } = history.read_record(index)?;
        ensure!(
            checkpoint.parent == hash && checkpoint.pack_hash == pack::compute_hash(&pack)?,
            "checkpoint {index} has a wrong hash"
        );
        hash = checkpoint.compute_hash();
    }
    ensure!(
        hash == chain.last_hash(),
        "the last checkpoint has a wrong hash"
    );
    let scan_time = (read_cpu_time() - start).div_f64(chain.confirmed_length() as f64);
    let (start, mut random) = (read_cpu_time(), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..RANDOM_READ_COUNT {
        history.read_record(random.random_range(0..chain.checkpoint_count()))?;
    }
    let read_time = (read_cpu_time() - start) / RANDOM_READ_COUNT;
    println!("  {scan_time:.1?} per operation in a verified scan, {read_time:.1?} per random read");
    Ok(())
}

fn main() -> Result<()> {
    let (args, disk) = (Args::parse(), MemoryFileSystem::new());
    let mut storage = Storage::open(Arc::new(disk.clone()), Default::default())?;
    write_history(&args, &mut storage)?;
    let chain = storage.chain().context("no genesis record")?.clone();
    let operation_count = chain.confirmed_length() as f64;
    println!(
        "As appended: {:.1} bytes per operation",
        compute_size(&disk, ".sealed")?
    );
    measure_reads(storage.history(), &chain)?;
    let start = read_cpu_time();
    while let Some(job) = storage.begin_history_compaction() {
        storage.finish_history_compaction(job.run())?;
    }
    let duration = (read_cpu_time() - start).div_f64(operation_count);
    println!(
        "Compacted: {:.1} bytes and {duration:.1?} per operation",
        compute_size(&disk, ".compacted")?
    );
    measure_reads(storage.history(), &chain)
}
