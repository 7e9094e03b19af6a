//! Measures `Storage` on a real disk: `storage_benchmark DIRECTORY commit|tail|history|open COUNT`.
//!
//! `commit` times durable one-entry appends. `tail` and `history` fill the directory with
//! unconfirmed entries or checkpoints; `open` then times a restart in a fresh process.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kumo_chain::{Checkpoint, Genesis, Member, Role};
use kumo_log::batch::Batch;
use kumo_log::{
    DatabaseId, EntriesBuilder, EntryFields, Hash, Head, Keypair, LogHeader, Payload, PublicKey,
    Run, Signature, Slice, extend_chain,
};
use kumo_store::{DiskFileSystem, HistoryRecord, Storage, StorageConfig, StoreError};

const LOG_COUNT: u64 = 1200;
const CHANGES_PER_SYNC: u64 = 1000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, mode, count] = &arguments[..] else {
        return Err("usage: storage_benchmark DIRECTORY commit|tail|history|open COUNT".into());
    };
    let count = count.parse()?;
    let start = Instant::now();
    let file_system = Arc::new(DiskFileSystem::open(directory)?);
    let mut storage = Storage::open(file_system, StorageConfig::default())?;
    let writer = Keypair::from_seed([1; 32]).public_key();
    let genesis = build_genesis(writer);
    let mut source = EntrySource::new(genesis.compute_id(), writer);
    storage.install_genesis(genesis)?;
    match mode.as_str() {
        "commit" => measure_commits(&mut storage, &mut source, count)?,
        "tail" => fill_tail(&mut storage, &mut source, count)?,
        "history" => fill_history(&mut storage, count)?,
        "open" => {}
        _ => return Err(format!("unknown mode {mode}").into()),
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_memory = status.lines().find(|line| line.starts_with("VmHWM"));
    println!(
        "{:.3?}, {} checkpoints, {} held entries, {} WAL bytes, {}",
        start.elapsed(),
        storage.history().checkpoint_count(),
        storage.graph().map_or(0, |graph| graph.counts().held),
        storage.get_wal_bytes(),
        peak_memory.unwrap_or_default()
    );
    Ok(())
}

fn measure_commits(
    storage: &mut Storage,
    source: &mut EntrySource,
    entry_count: u64,
) -> Result<(), StoreError> {
    let (mut appends, mut totals) = (Vec::new(), Vec::new());
    for _ in 0..entry_count {
        let batch = source.build_batch();
        let start = Instant::now();
        storage.append_batch(batch, Vec::new())?;
        appends.push(start.elapsed());
        storage.sync_now()?;
        totals.push(start.elapsed());
    }
    print_percentiles("append", appends);
    print_percentiles("append and sync", totals);
    Ok(())
}

fn fill_tail(
    storage: &mut Storage,
    source: &mut EntrySource,
    entry_count: u64,
) -> Result<(), StoreError> {
    let (mut encodings, mut steps) = (Vec::new(), Vec::new());
    for number in 1..=entry_count {
        storage.append_batch(source.build_batch(), Vec::new())?;
        if number % CHANGES_PER_SYNC != 0 {
            continue;
        }
        storage.sync_now()?;
        let start = Instant::now();
        if let Some(job) = storage.begin_spill() {
            let planning_time = start.elapsed();
            let result = job.run();
            let encoding_time = start.elapsed() - planning_time;
            storage.finish_spill(result)?;
            encodings.push(encoding_time);
            steps.push(start.elapsed() - encoding_time);
        }
        while storage.maintain()? {}
    }
    print_percentiles("spill job", encodings);
    print_percentiles("spill on the caller's thread", steps);
    storage.sync_now()
}

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let get_sample = |percent| samples.get(samples.len() * percent / 100).copied();
    let [p50, p99] = [50, 99].map(|percent| get_sample(percent).unwrap_or_default());
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}");
}

fn fill_history(storage: &mut Storage, checkpoint_count: u64) -> Result<(), StoreError> {
    for index in 0..checkpoint_count {
        let checkpoint = Checkpoint {
            index,
            parent: storage.chain().ok_or(StoreError::NoGenesis)?.last_hash(),
            confirmed_length: 0,
            logs: Vec::new(),
            inner_cuts: Vec::new(),
            pack_hash: Hash([0; 32]),
            effects: Vec::new(),
        };
        storage.commit_checkpoints(&[HistoryRecord {
            checkpoint,
            pack: bytes::Bytes::new(),
            certificate: None,
            audit_signatures: Vec::new(),
        }])?;
        if index % CHANGES_PER_SYNC == 0 {
            storage.sync_now()?;
        }
    }
    storage.sync_now()
}

fn build_genesis(key: PublicKey) -> Genesis {
    let (name, roles) = ("hub".into(), Role::ALL.into_iter().collect());
    Genesis {
        nonce: [0; 16],
        application: "benchmark".into(),
        rules_version: 1,
        members: vec![Member { name, key, roles }],
    }
}

/// Writes to each log in turn. Each entry follows the previous one, and is 16 random bytes plus
/// 32 constant ones. The storage verifies no signature, so these are random too.
struct EntrySource {
    logs: Vec<(LogHeader, Head, Hash)>,
    entry_count: u64,
}

impl EntrySource {
    fn new(database: DatabaseId, writer: PublicKey) -> Self {
        let open_log = |number| {
            let nonce = u128::from(number).to_le_bytes();
            let header = LogHeader { writer, nonce };
            let (log, length) = (header.log_id(&database), 0);
            (header, Head { log, length }, header.initial_hash(&database))
        };
        Self {
            logs: (0..LOG_COUNT).map(open_log).collect(),
            entry_count: 0,
        }
    }

    fn build_batch(&mut self) -> Batch {
        let (_, previous, noise) =
            self.logs[((self.entry_count + LOG_COUNT - 1) % LOG_COUNT) as usize];
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: self.entry_count as i64,
            checkpoint_count: 0,
            heads: previous.length.checked_sub(1).map(|_| previous).as_slice(),
            payload: Payload::Operation {
                bytes: &[&noise.0[..16], &[7; 32]].concat(),
                writer_applied: true,
            },
        });
        let (header, head, hash) = &mut self.logs[(self.entry_count % LOG_COUNT) as usize];
        let (log, start, entries) = (head.log, head.length, builder.finish());
        let previous_hash = std::mem::replace(hash, extend_chain(*hash, &entries));
        head.length += 1;
        self.entry_count += 1;
        Batch::encode(vec![Run {
            header: *header,
            previous_hash,
            end_hash: *hash,
            signature: Signature::from_bytes(std::array::from_fn(|index| hash.0[index % 32])),
            slice: Slice {
                log,
                start,
                entries,
            },
        }])
    }
}
