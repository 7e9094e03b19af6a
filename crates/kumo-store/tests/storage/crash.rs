//! A random workload, interrupted at any I/O call, recovers everything that was synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kumo_store::{MemoryFileSystem, RecordChange, SpillJob, Storage, StoreError, SyncJob};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[derive(Debug, PartialEq)]
struct State {
    records: BTreeMap<Bytes, Bytes>,
    stored_length: u64,
    checkpoint_count: u64,
}

fn capture_state(storage: &Storage) -> State {
    let records = storage.iter_records(b"k");
    State {
        records: records.map(|(k, v)| (k.clone(), v.clone())).collect(),
        stored_length: get_stored_length(storage),
        checkpoint_count: get_checkpoint_count(storage),
    }
}

fn run_random_step(
    storage: &mut Storage,
    (job, spill_job): &mut (Option<SyncJob>, Option<SpillJob>),
    random: &mut ChaCha8Rng,
) -> Result<(), StoreError> {
    let key = [b'k', random.random_range(0..6)];
    let put = RecordChange::put(&key, random.random::<[u8; 32]>().to_vec());
    let (length, count) = (get_stored_length(storage), get_checkpoint_count(storage));
    match random.random_range(0..40) {
        _ if storage.chain().is_none() => storage.install_genesis(FIXTURE.genesis.clone()),
        0..12 if length < CHECKPOINT_COUNT * CHECKPOINT_LENGTH => storage
            .append_batch(encode_batch(length), vec![put])
            .map(drop),
        12..14 if count < CHECKPOINT_COUNT => storage
            .commit_checkpoints(get_records(count..count + 2))
            .map(drop),
        14 if count + 4 <= CHECKPOINT_COUNT && random.random_bool(0.3) => storage
            .install_chain_state(FIXTURE.chains[count as usize + 4].clone())
            .map(drop),
        15 => storage.prune_history(count.saturating_sub(4)).map(drop),
        16..20 => storage.change_records(vec![put]),
        20..23 => storage.delete_record(&key),
        23..26 => match spill_job.take() {
            Some(job) => storage.finish_spill(job.run()),
            None => {
                *spill_job = storage.begin_spill();
                Ok(())
            }
        },
        26..32 => storage.maintain().map(drop),
        _ => match job.take() {
            Some(job) => storage.finish_sync(job.run()).map(drop),
            None => {
                *job = Some(storage.begin_sync());
                Ok(())
            }
        },
    }
}

/// Runs until the scheduled crash, and returns the states from the last durable one on.
fn run_until_crash(
    disk: &MemoryFileSystem,
    mut storage: Storage,
    random: &mut ChaCha8Rng,
) -> Vec<State> {
    let mut states = BTreeMap::from([(storage.sequence(), capture_state(&storage))]);
    let mut jobs = (None, None);
    for _ in 0..300 {
        disk.set_free_bytes(
            random
                .random_bool(0.05)
                .then(|| random.random_range(0..200)),
        );
        let result = run_random_step(&mut storage, &mut jobs, random);
        states.insert(storage.sequence(), capture_state(&storage));
        if disk.has_crashed() {
            break;
        }
        assert!(
            result.as_ref().err().is_none_or(StoreError::is_disk_full),
            "{result:?}"
        );
    }
    disk.set_free_bytes(None);
    let durable_states = states.split_off(&storage.durable_sequence());
    durable_states.into_values().collect()
}

fn check_recovery(storage: &Storage, states: &[State], seed: u64) {
    let report = storage.recovery_report();
    assert!(!report.has_lost_state(), "seed {seed}: {report:?}");
    let actual = capture_state(storage);
    let is_recovered = |state: &State| {
        state.records == actual.records
            && state.stored_length <= actual.stored_length
            && state.checkpoint_count <= actual.checkpoint_count
    };
    assert!(
        states.iter().any(is_recovered),
        "seed {seed}: {actual:?} is not in {states:?}"
    );
    assert_eq!(actual.checkpoint_count % 2, 0, "seed {seed}: torn commit");
    for index in storage.history().get_first_index()..actual.checkpoint_count {
        let record = storage.history().read_record(index).unwrap();
        assert_eq!(record, FIXTURE.records[index as usize], "seed {seed}");
    }
}

#[test]
fn a_crash_at_any_call_keeps_synced_changes_and_reports_no_damage() {
    for seed in (0..1500).chain([31653]) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let disk = MemoryFileSystem::new();
        let mut states = vec![capture_state(&open_storage(&disk))];
        for _ in 0..12 {
            let call_limit = if random.random_bool(0.3) { 8 } else { 120 };
            disk.crash_after_calls(random.random_range(0..call_limit));
            match Storage::open(Arc::new(disk.clone()), SMALL_CONFIG) {
                Ok(storage) if !disk.has_crashed() => {
                    check_recovery(&storage, &states, seed);
                    states = run_until_crash(&disk, storage, random);
                }
                result => assert!(disk.has_crashed(), "seed {seed}: {:?}", result.err()),
            }
            if random.random_bool(0.7) {
                disk.lose_power(random);
            } else {
                disk.restart_process();
            }
        }
    }
}

#[test]
fn a_failed_fsync_stops_all_writes() {
    let (disk, mut storage) = create_storage();
    let durable_sequence = storage.durable_sequence();
    storage.put_record(b"k", vec![1]).unwrap();
    disk.set_sync_failure(true);
    assert!(matches!(
        storage.sync_now(),
        Err(StoreError::Stopped { .. })
    ));
    assert!(storage.sync_now().is_err());
    assert!(storage.put_record(b"k", vec![2]).is_err());
    assert_eq!(storage.durable_sequence(), durable_sequence);
}

#[test]
fn an_append_to_a_full_disk_changes_nothing_and_can_be_retried() {
    let (disk, mut storage) = create_storage();
    let state = capture_state(&storage);
    disk.set_free_bytes(Some(30));
    let change = RecordChange::put(b"k", vec![1]);
    let result = storage.append_batch(encode_batch(0), vec![change]);
    assert!(result.is_err_and(|error| error.is_disk_full()));
    assert!(storage.commit_checkpoints(get_records(0..2)).is_err());
    assert_eq!(capture_state(&storage), state);
    assert_eq!(capture_state(&open_storage(&disk.copy_disk())), state);

    disk.set_free_bytes(None);
    save_entries(&mut storage, 0..1);
    assert_eq!(get_stored_length(&open_storage(&disk)), 1);
}

#[test]
fn compaction_reclaims_confirmed_entries_and_keeps_records() {
    let (disk, mut storage) = create_storage();
    storage.put_record(b"vote", vec![7]).unwrap();
    for index in 0..101 {
        storage
            .append_batch(encode_batch(index), Vec::new())
            .unwrap();
    }
    save_checkpoints(&mut storage, 0..50);
    finish_maintenance(&mut storage);
    let wal_bytes: u64 = list_paths(&disk, "wal/").iter().map(|file| file.1).sum();
    assert!(
        wal_bytes < 3 * SMALL_CONFIG.wal_segment_bytes,
        "{wal_bytes}"
    );

    let storage = open_storage(&disk);
    assert_eq!(get_stored_length(&storage), 101);
    assert_eq!(storage.get_record(b"vote").unwrap()[..], [7]);
}

#[test]
fn a_long_tail_is_spilled_and_stays_within_the_memory_limit_after_a_restart() {
    let (disk, mut storage) = create_storage();
    save_entries(&mut storage, 0..120);
    finish_maintenance(&mut storage);
    for storage in [storage, open_storage(&disk)] {
        let memory_bytes = storage.graph().unwrap().memory_bytes();
        assert!(
            memory_bytes <= SMALL_CONFIG.tail_memory_bytes,
            "{memory_bytes}"
        );
        assert_eq!(storage.graph().unwrap().get_held_length(&FIXTURE.log), 120);
    }
}

#[test]
fn a_record_that_is_synced_during_a_job_survives_a_power_loss() {
    for seed in 0..32 {
        let (disk, mut storage) = create_storage();
        storage.append_batch(encode_batch(0), Vec::new()).unwrap();
        storage.commit_checkpoints(get_records(0..2)).unwrap();
        let (durable_sequence, _job) = (storage.durable_sequence(), storage.begin_sync());
        storage.put_record(b"k", vec![1]).unwrap();
        storage.sync_files().unwrap();
        assert_eq!(storage.durable_sequence(), durable_sequence);
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let storage = open_storage(&disk);
        assert!(!storage.recovery_report().has_lost_state());
        assert!(storage.get_record(b"k").is_some());
    }
}
