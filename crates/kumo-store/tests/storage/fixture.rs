//! A one-writer database whose entries and checkpoints the tests feed to a `Storage`.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use kumo_chain::{
    Ballot, Certificate, ChainState, Checkpoint, Genesis, LogUpdate, Member, Role, Vote,
};
use kumo_log::batch::Batch;
use kumo_log::{EntriesBuilder, EntryFields, Keypair, LogId, LogWriter, Payload, Run, pack};
use kumo_store::{HistoryRecord, MemoryFileSystem, RecordChange, Storage, StorageConfig};

/// The entries that each checkpoint confirms.
pub const CHECKPOINT_LENGTH: u64 = 2;
pub const CHECKPOINT_COUNT: u64 = 60;

pub const SMALL_CONFIG: StorageConfig = StorageConfig {
    wal_segment_bytes: 1000,
    history_segment_bytes: 1 << 20,
    history_segment_checkpoints: 5,
    tail_memory_bytes: 2000,
    block_cache_bytes: 24 << 20,
};

pub struct Fixture {
    pub genesis: Genesis,
    pub log: LogId,
    /// One run for each entry.
    pub runs: Vec<Run>,
    /// Every second one has a certificate.
    pub records: Vec<HistoryRecord>,
    /// The state after each number of checkpoints.
    pub chains: Vec<ChainState>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let keypair = Keypair::from_seed([1; 32]);
    let member = Member {
        name: "hub".into(),
        key: keypair.public_key(),
        roles: Role::ALL.into_iter().collect(),
    };
    let genesis = Genesis {
        nonce: [2; 16],
        application: "test".into(),
        rules_version: 1,
        parameters: kumo_chain::Parameters::FIRST,
        members: vec![member],
    };
    let mut writer = LogWriter::new(keypair, genesis.compute_id(), [3; 16]);
    let entry_indexes = 0..CHECKPOINT_COUNT * CHECKPOINT_LENGTH;
    let runs: Vec<_> = entry_indexes.map(|i| sign_entry(&mut writer, i)).collect();
    let mut chains = vec![ChainState::new(genesis.clone()).unwrap()];
    let mut records = Vec::new();
    for runs in runs.chunks(CHECKPOINT_LENGTH as usize) {
        let chain = chains.last().unwrap();
        let record = build_record(chain, &Run::concatenate(runs));
        chains.push(chain.apply(&record.checkpoint).unwrap());
        records.push(record);
    }
    Fixture {
        genesis,
        log: writer.head().log,
        runs,
        records,
        chains,
    }
});

fn sign_entry(writer: &mut LogWriter, index: u64) -> Run {
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: index as i64,
        checkpoint_count: 0,
        heads: &[],
        payload: Payload::Operation {
            bytes: &index.to_le_bytes(),
            writer_applied: true,
            request: None,
        },
    });
    writer.append(&builder.finish()).remove(0)
}

fn build_record(chain: &ChainState, run: &Run) -> HistoryRecord {
    let pack = pack::encode(std::slice::from_ref(&run.slice));
    let index = chain.checkpoint_count();
    let checkpoint = Checkpoint {
        index,
        parent: chain.last_hash(),
        confirmed_length: run.slice.end(),
        logs: vec![LogUpdate {
            log: run.slice.log,
            length: run.slice.end(),
            hash: run.end_hash,
            header: (index == 0).then_some(run.header),
        }],
        inner_cuts: Vec::new(),
        pack_hash: pack.hash,
        effects: Vec::new(),
    };
    let vote = Vote {
        epoch: 0,
        ballot: Ballot::default(),
        index,
        hash: checkpoint.compute_hash(),
    };
    let signatures = Vec::new();
    HistoryRecord {
        checkpoint,
        pack: pack.bytes,
        certificate: (index % 2 == 1).then_some(Certificate { vote, signatures }),
        audit_signatures: vec![run.signed_head()],
    }
}

pub fn open_storage(disk: &MemoryFileSystem) -> Storage {
    Storage::open(Arc::new(disk.clone()), SMALL_CONFIG).unwrap()
}

/// Returns a new disk, and its storage with a durable genesis.
pub fn create_storage() -> (MemoryFileSystem, Storage) {
    let disk = MemoryFileSystem::new();
    let mut storage = open_storage(&disk);
    storage.install_genesis(FIXTURE.genesis.clone()).unwrap();
    storage.sync_now().unwrap();
    (disk, storage)
}

pub fn encode_batch(index: u64) -> Batch {
    Batch::encode(vec![FIXTURE.runs[index as usize].clone()])
}

/// Appends and syncs each entry with a record whose key is `k` and its index.
pub fn save_entries(storage: &mut Storage, indexes: Range<u64>) {
    for index in indexes {
        let change = RecordChange::put(&[b'k', index as u8], vec![index as u8]);
        storage
            .append_batch(encode_batch(index), vec![change])
            .unwrap();
        storage.sync_now().unwrap();
    }
}

pub fn get_records(indexes: Range<u64>) -> &'static [HistoryRecord] {
    &FIXTURE.records[indexes.start as usize..indexes.end as usize]
}

/// Commits and syncs checkpoints in certified pairs.
pub fn save_checkpoints(storage: &mut Storage, indexes: Range<u64>) {
    for records in get_records(indexes).chunks(2) {
        storage.commit_checkpoints(records).unwrap();
        storage.sync_now().unwrap();
    }
}

pub fn finish_maintenance(storage: &mut Storage) {
    while let Some(job) = storage.begin_spill() {
        storage.finish_spill(job.run()).unwrap();
    }
    while storage.maintain().unwrap() || storage.needs_sync() {
        storage.sync_now().unwrap();
    }
}

pub fn get_stored_length(storage: &Storage) -> u64 {
    let graph = storage.graph();
    graph.map_or(0, |graph| graph.get_stored_length(&FIXTURE.log))
}

pub fn get_checkpoint_count(storage: &Storage) -> u64 {
    storage.chain().map_or(0, ChainState::checkpoint_count)
}

pub fn list_paths(disk: &MemoryFileSystem, prefix: &str) -> Vec<(String, u64)> {
    let mut files = disk.list_files();
    files.retain(|(path, _)| path.starts_with(prefix));
    files
}
