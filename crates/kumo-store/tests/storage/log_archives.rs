//! A hub moves retired logs to files, and its table stays exact or says that it is not.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use kumo_chain::{ChainState, Change, Checkpoint, Effect, Genesis, LogUpdate};
use kumo_log::{Hash, LogHeader, LogId, PublicKey, pack};
use kumo_store::{HistoryRecord, MemoryFileSystem, Storage, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{FIXTURE, list_paths, open_storage};

const DIRECTORY: &str = "retired-logs/";
const MIRROR_SUFFIX: &str = ".mirror";
const CHECKPOINT_COUNT: usize = 24;
const NEW_LOGS_PER_CHECKPOINT: usize = 40;
const GENERATION_LOG_COUNT: usize = 2 * NEW_LOGS_PER_CHECKPOINT;
const WRITER_COUNT: u8 = 3;
/// Large checkpoints are not compacted, so their packs can stay empty.
const UPDATE_LENGTH: u64 = 100;

/// Each checkpoint, and the state after it with all logs in memory. Each extends a random earlier log.
static CHAINS: LazyLock<Vec<(Checkpoint, ChainState)>> = LazyLock::new(|| {
    let genesis = Genesis {
        parameters: Default::default(),
        ..FIXTURE.genesis.clone()
    };
    let (mut chain, mut random) = (
        ChainState::new(genesis).unwrap(),
        ChaCha8Rng::seed_from_u64(1),
    );
    Vec::from_iter((0..CHECKPOINT_COUNT).map(|index| {
        let mut logs =
            Vec::from_iter((0..NEW_LOGS_PER_CHECKPOINT).map(|_| generate_log(&chain, &mut random)));
        let earlier_index = random.random_range(0..=index * NEW_LOGS_PER_CHECKPOINT);
        logs.extend(
            chain
                .logs()
                .iter()
                .nth(earlier_index)
                .map(|(log, _)| (log, None)),
        );
        let mut checkpoint = build_checkpoint(&chain, logs);
        if index == 0 {
            checkpoint
                .effects
                .push(Effect::from_leader(Change::SetGenerationLogCount(
                    GENERATION_LOG_COUNT as u64,
                )));
        }
        chain.add_restored_logs(&mut checkpoint);
        chain = chain.apply(&checkpoint).unwrap();
        (checkpoint, chain.clone())
    }))
});

fn generate_log(chain: &ChainState, random: &mut ChaCha8Rng) -> (LogId, Option<LogHeader>) {
    let header = LogHeader {
        writer: get_writer(random.random_range(0..WRITER_COUNT)),
        nonce: random.random(),
    };
    (header.log_id(chain.database()), Some(header))
}

/// Two of the keys share the prefix that an archive's index has.
fn get_writer(index: u8) -> PublicKey {
    PublicKey(std::array::from_fn(|byte_index| {
        if byte_index < 8 { index / 2 } else { index }
    }))
}

/// A checkpoint that starts each of `logs` that has a header, and extends the others.
fn build_checkpoint(chain: &ChainState, mut logs: Vec<(LogId, Option<LogHeader>)>) -> Checkpoint {
    logs.sort_by_key(|(log, _)| *log);
    let build_update = |&(log, header): &(LogId, Option<LogHeader>)| LogUpdate {
        log,
        length: header.map_or(chain.get_log_length(&log), |_| 0) + UPDATE_LENGTH,
        hash: Hash([chain.checkpoint_count() as u8; 32]),
        header,
    };
    Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: chain.confirmed_length() + UPDATE_LENGTH * logs.len() as u64,
        logs: logs.iter().map(build_update).collect(),
        inner_cuts: Vec::new(),
        pack_hash: pack::encode(&[]).hash,
        effects: Vec::new(),
    }
}

fn commit_checkpoint(storage: &mut Storage, checkpoint: &Checkpoint) -> Result<(), StoreError> {
    storage.commit_checkpoints(&[HistoryRecord {
        checkpoint: checkpoint.clone(),
        pack: pack::encode(&[]).bytes,
        certificate: None,
        audit_signatures: Vec::new(),
    }])?;
    storage.sync_now()
}

fn archive_logs(storage: &mut Storage) -> Result<(), StoreError> {
    while let Some(job) = storage.begin_history_compaction() {
        storage.finish_history_compaction(job.run())?;
    }
    Ok(())
}

/// Starts a segment, and so stores the references to the archives.
fn store_state(storage: &mut Storage) -> Result<(), StoreError> {
    storage.learn_logs(|_| {})
}

fn create_hub(checkpoint_count: usize, writes_archives: bool) -> (MemoryFileSystem, Storage) {
    let disk = MemoryFileSystem::new();
    let mut storage = open_storage(&disk);
    storage
        .install_genesis(CHAINS[0].1.genesis().clone())
        .unwrap();
    for (checkpoint, _) in &CHAINS[..checkpoint_count] {
        // The checkpoint may extend a log that the job is archiving.
        let job = writes_archives.then(|| storage.begin_history_compaction());
        commit_checkpoint(&mut storage, checkpoint).unwrap();
        if let Some(job) = job.flatten() {
            storage.finish_history_compaction(job.run()).unwrap();
        }
    }
    store_state(&mut storage).unwrap();
    (disk, storage)
}

/// The path and length of each archive's first file.
fn list_archives(disk: &MemoryFileSystem) -> Vec<(String, u64)> {
    let mut paths = list_paths(disk, DIRECTORY);
    paths.retain(|(path, _)| !path.ends_with(MIRROR_SUFFIX));
    paths
}

/// The paths of both files of one archive, and their length.
fn find_archive_files(disk: &MemoryFileSystem) -> ([String; 2], u64) {
    let (path, length) = list_archives(disk).remove(0);
    ([path.clone(), path + MIRROR_SUFFIX], length)
}

#[track_caller]
fn assert_exact_table(chain: &ChainState) {
    let expected = &CHAINS[chain.checkpoint_count() as usize - 1].1;
    assert!(chain == expected);
    for (log, state) in expected.logs().resident() {
        assert_eq!(chain.logs().get(log), Some(*state));
        let mut absent_log = *log;
        absent_log.0[15] ^= 1;
        assert_eq!(chain.logs().get(&absent_log), None);
    }
}

#[test]
fn a_hub_keeps_only_recent_logs_in_memory_and_in_its_segments() {
    let (disk, _) = create_hub(CHECKPOINT_COUNT, true);
    let storage = open_storage(&disk);
    let (chain, expected) = (storage.chain().unwrap(), &CHAINS[CHECKPOINT_COUNT - 1].1);
    let max_log_count = 3 * GENERATION_LOG_COUNT + CHECKPOINT_COUNT;
    assert!(chain.logs().resident().len() <= max_log_count);
    let (_, state_bytes) = list_paths(&disk, "history/").pop().unwrap();
    assert!(
        state_bytes < 110 * max_log_count as u64,
        "{state_bytes} bytes"
    );
    for checkpoint_count in 1..=CHECKPOINT_COUNT as u64 {
        assert_exact_table(
            &storage
                .history()
                .read_chain_state(checkpoint_count)
                .unwrap(),
        );
    }
    assert_eq!(chain.encode_pieces(), expected.encode_pieces());
    assert_eq!(
        kumo_log::codec::encode(chain),
        kumo_log::codec::encode(expected)
    );
    let states = Vec::from_iter(expected.logs().resident().clone());
    for writer in (0..WRITER_COUNT).map(get_writer) {
        let expected_states = states
            .iter()
            .copied()
            .filter(|(_, state)| state.header.writer == writer);
        assert!(chain.logs().iter_writer_logs(writer).eq(expected_states));
    }
    assert_eq!(
        Vec::from_iter(chain.logs().iter_from(states[500].0)),
        states[500..]
    );
}

#[test]
fn a_power_loss_at_any_step_of_archiving_a_whole_table_loses_no_log() {
    let (original, _) = create_hub(8, false);
    for seed in 0.. {
        let (disk, random) = (original.copy_disk(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut storage = open_storage(&disk);
        disk.crash_after_calls(seed / 4);
        let result = archive_logs(&mut storage).and_then(|()| store_state(&mut storage));
        disk.lose_power(random);
        let mut storage = open_storage(&disk);
        assert_exact_table(storage.chain().unwrap());
        archive_logs(&mut storage).unwrap();
        assert_eq!(list_paths(&disk, DIRECTORY).len(), 2, "seed {seed}");
        if result.is_ok() {
            return assert!(seed > 20);
        }
    }
}

#[test]
fn damage_to_one_copy_of_an_archive_changes_no_state() {
    let (original, _) = create_hub(8, true);
    let (paths, length) = find_archive_files(&original);
    for offset in (0..length).step_by(450) {
        for path in &paths {
            let disk = original.copy_disk();
            assert!(disk.flip_bit(path, 8 * offset));
            assert_exact_table(open_storage(&disk).chain().unwrap());
        }
    }
}

#[test]
fn a_running_hub_repairs_each_truncated_file_of_an_archive_from_the_other() {
    let (disk, storage) = create_hub(CHECKPOINT_COUNT, true);
    let (paths, length) = find_archive_files(&disk);
    for remaining_length in [0, length / 2] {
        for path in &paths {
            disk.truncate_file(path, Some(remaining_length));
            assert_exact_table(storage.chain().unwrap());
        }
    }
}

#[test]
fn a_start_replaces_a_missing_or_truncated_file_of_an_archive() {
    let (disk, _) = create_hub(CHECKPOINT_COUNT, true);
    let (paths, length) = find_archive_files(&disk);
    for remaining_length in [None, Some(0), Some(length / 2)] {
        for path in &paths {
            disk.truncate_file(path, remaining_length);
            drop(open_storage(&disk));
            disk.lose_power(&mut ChaCha8Rng::seed_from_u64(0));
        }
    }
    assert_exact_table(open_storage(&disk).chain().unwrap());
}

#[test]
fn a_full_disk_keeps_an_archive_that_has_only_one_file() {
    let (disk, _) = create_hub(CHECKPOINT_COUNT, true);
    let ([_, mirror_path], _) = find_archive_files(&disk);
    disk.truncate_file(&mirror_path, None);
    disk.set_free_bytes(Some(0));
    assert_exact_table(open_storage(&disk).chain().unwrap());
}

#[test]
fn the_logs_of_an_unreadable_archive_are_unknown_until_the_history_is_scanned() {
    let (disk, storage) = create_hub(CHECKPOINT_COUNT, true);
    let (paths, length) = find_archive_files(&disk);
    for path in paths {
        disk.set_unreadable_range(&path, 0..length);
    }
    let count_logs = AssertUnwindSafe(|| storage.chain().unwrap().logs().iter().count());
    assert!(catch_unwind(count_logs).is_err());

    let mut storage = open_storage(&disk);
    let chain = storage.chain().unwrap();
    assert_eq!(chain.logs_known_from(), chain.horizon());
    for (log, state) in CHAINS[CHECKPOINT_COUNT - 1].1.logs().iter() {
        assert!(chain.logs().get(&log) == Some(state) || !chain.is_log_known(&log, 0));
    }
    let scan = storage.history().scan_logs(chain.checkpoint_count());
    storage
        .learn_logs(|chain| chain.add_scanned_logs(scan))
        .unwrap();
    archive_logs(&mut storage).unwrap();
    store_state(&mut storage).unwrap();
    assert_exact_table(open_storage(&disk).chain().unwrap());
    assert_eq!(list_paths(&disk, DIRECTORY).len(), 2);
}

#[test]
fn a_fast_forward_keeps_the_archives() {
    let (disk, mut storage) = create_hub(CHECKPOINT_COUNT - 2, true);
    let mut chain = CHAINS[CHECKPOINT_COUNT - 1].1.without_retired_logs();
    chain.inherit_logs(storage.chain().unwrap());
    assert!(
        chain
            .iter_archive_ids()
            .eq(storage.chain().unwrap().iter_archive_ids())
    );
    storage.install_chain_state(chain).unwrap();
    storage.sync_now().unwrap();
    assert_exact_table(open_storage(&disk).chain().unwrap());
}

#[test]
fn a_checkpoint_has_the_same_result_with_an_archived_log_as_without_it() {
    let (_, storage) = create_hub(CHECKPOINT_COUNT, true);
    let chain = storage.chain().unwrap();
    let (log, state) = (chain.logs().iter())
        .find(|(log, _)| !chain.logs().resident().contains_key(log))
        .unwrap();
    let checkpoint = build_checkpoint(chain, vec![(log, Some(state.header))]);
    let [actual, expected] =
        [chain, &chain.without_retired_logs()].map(|chain| chain.apply(&checkpoint).unwrap());
    assert_eq!(actual.logs().get(&log), expected.logs().get(&log));
    assert_eq!(actual.logs().iter().count(), chain.logs().iter().count());
}

#[test]
fn a_former_hub_keeps_its_own_archived_logs_and_removes_the_files() {
    let (disk, mut storage) = create_hub(CHECKPOINT_COUNT, true);
    let (expected, writer) = (storage.chain().unwrap().clone(), get_writer(0));
    storage.sync_now().unwrap();
    storage.prune_history(expected.checkpoint_count()).unwrap();
    storage.forget_logs(expected.horizon(), writer).unwrap();
    store_state(&mut storage).unwrap();
    let storage = open_storage(&disk);
    assert!(
        storage
            .chain()
            .unwrap()
            .logs()
            .iter_writer_logs(writer)
            .eq(expected.logs().iter_writer_logs(writer))
    );
    assert_eq!(list_paths(&disk, DIRECTORY), []);
}

#[test]
fn a_scan_of_a_long_history_does_not_keep_its_logs_in_memory() {
    let (disk, mut storage) = create_hub(1, false);
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for log_count in [4_000; 17].into_iter().chain([GENERATION_LOG_COUNT; 2]) {
        let chain = storage.chain().unwrap();
        let logs = (0..log_count).map(|_| generate_log(chain, &mut random));
        let checkpoint = build_checkpoint(chain, logs.collect());
        commit_checkpoint(&mut storage, &checkpoint).unwrap();
    }
    let expected = storage.chain().unwrap().clone();
    let scan = storage.history().scan_logs(expected.checkpoint_count());
    let recover_logs = |chain: &mut ChainState| {
        *chain = chain.without_retired_logs();
        chain.add_scanned_logs(scan);
    };
    storage.learn_logs(recover_logs).unwrap();
    let storage = open_storage(&disk);
    assert!(storage.chain().unwrap().logs().resident().len() < 4_000);
    assert!(storage.chain() == Some(&expected));
}

#[test]
#[should_panic(expected = "cannot read either copy of a retired log")]
fn known_issue_damage_to_both_files_of_an_archive_ends_the_process() {
    let (disk, storage) = create_hub(CHECKPOINT_COUNT, true);
    let (paths, length) = find_archive_files(&disk);
    for path in paths {
        disk.set_unreadable_range(&path, 0..length);
    }
    assert_exact_table(storage.chain().unwrap());
}
