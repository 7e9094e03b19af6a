//! Compaction shrinks old history, and changes no checkpoint.

use kumo_store::{MemoryFileSystem, Storage, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

fn create_history() -> (MemoryFileSystem, Storage) {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..CHECKPOINT_COUNT);
    (disk, storage)
}

fn compact_history(storage: &mut Storage) -> Result<(), StoreError> {
    while let Some(job) = storage.begin_history_compaction() {
        storage.finish_history_compaction(job.run())?;
    }
    Ok(())
}

fn list_compacted_files(disk: &MemoryFileSystem) -> Vec<(String, u64)> {
    let mut files = list_paths(disk, "history/");
    files.retain(|(path, _)| path.ends_with(".compacted"));
    files
}

#[track_caller]
fn assert_history(storage: &Storage, checkpoint_count: u64) {
    let history = storage.history();
    assert_eq!(history.checkpoint_count(), checkpoint_count);
    for expected in get_records(0..checkpoint_count).iter().rev() {
        let index = expected.checkpoint.index;
        let record = history.read_record(index).unwrap();
        assert_eq!(
            (&record.checkpoint, &record.pack),
            (&expected.checkpoint, &expected.pack)
        );
        assert!(record.certificate.is_none() || record.certificate == expected.certificate);
        assert_eq!(
            history.read_header(index).unwrap(),
            (record.checkpoint, record.certificate)
        );
        assert_eq!(
            history
                .find_checkpoint_index(index * CHECKPOINT_LENGTH)
                .unwrap(),
            Some(index)
        );
    }
    for (count, expected) in (0..=checkpoint_count).zip(&FIXTURE.chains) {
        assert_eq!(history.read_chain_state(count).unwrap(), *expected);
    }
    assert_eq!(history.find_missing_range(0), None);
}

#[test]
fn compacted_history_is_smaller_and_ends_with_its_signatures() {
    let (disk, mut storage) = create_history();
    let count_bytes = || {
        list_paths(&disk, "history/")
            .iter()
            .map(|file| file.1)
            .sum::<u64>()
    };
    let previous_bytes = count_bytes();
    compact_history(&mut storage).unwrap();
    assert!(
        3 * count_bytes() < previous_bytes,
        "{} of {previous_bytes} bytes",
        count_bytes()
    );
    assert_eq!(list_compacted_files(&disk).len(), 2);
    for index in [23, 47] {
        assert_eq!(
            storage.history().read_record(index).unwrap(),
            FIXTURE.records[index as usize]
        );
    }
    assert_history(&storage, CHECKPOINT_COUNT);
    assert_history(&open_storage(&disk), CHECKPOINT_COUNT);
}

#[test]
fn a_crash_or_a_full_disk_at_any_step_of_a_compaction_loses_nothing() {
    let (original, mut storage) = create_history();
    let uncompacted = original.copy_disk();
    compact_history(&mut storage).unwrap();
    for seed in 0..300 {
        let (disk, random) = (
            uncompacted.copy_disk(),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let mut storage = open_storage(&disk);
        if seed % 10 == 0 {
            disk.set_free_bytes(Some(seed));
            assert!(compact_history(&mut storage).unwrap_err().is_disk_full());
            assert_history(&storage, CHECKPOINT_COUNT);
            disk.set_free_bytes(None);
        }
        disk.crash_after_calls(seed / 10);
        drop(compact_history(&mut storage));
        if random.random() {
            disk.restart_process();
            drop(open_storage(&disk));
        }
        disk.lose_power(random);
        let mut storage = open_storage(&disk);
        assert!(!storage.recovery_report().has_lost_state(), "seed {seed}");
        assert_history(&storage, CHECKPOINT_COUNT);
        compact_history(&mut storage).unwrap();
        assert_eq!(
            list_paths(&disk, "history/"),
            list_paths(&original, "history/"),
            "seed {seed}"
        );
    }
}

#[test]
fn a_damaged_block_is_reported_and_backfilled() {
    let (disk, mut storage) = create_history();
    compact_history(&mut storage).unwrap();
    let (path, length) = list_compacted_files(&disk).remove(0);
    assert!(disk.flip_bit(&path, length * 4));
    let mut storage = open_storage(&disk);
    for index in 0..24 {
        assert!(matches!(
            storage.history().read_record(index),
            Err(StoreError::Damaged { .. })
        ));
    }
    assert_eq!(storage.history().find_missing_range(0), Some(0..24));
    storage.backfill_history(get_records(0..24)).unwrap();
    compact_history(&mut storage).unwrap();
    assert_history(&open_storage(&disk), CHECKPOINT_COUNT);
}

#[test]
fn compacted_history_survives_the_loss_of_every_later_file() {
    let (disk, mut storage) = create_history();
    compact_history(&mut storage).unwrap();
    let (last_path, _) = list_compacted_files(&disk).pop().unwrap();
    for (path, _) in list_paths(&disk, "history/") {
        if path > last_path {
            disk.truncate_file(&path, None);
        }
    }
    let mut storage = open_storage(&disk);
    assert_history(&storage, 48);
    save_checkpoints(&mut storage, 48..CHECKPOINT_COUNT);
    assert_history(&open_storage(&disk), CHECKPOINT_COUNT);
}

#[test]
fn backfilled_history_is_compacted_too() {
    let (disk, mut storage) = create_storage();
    storage
        .install_chain_state(FIXTURE.chains[40].clone())
        .unwrap();
    save_checkpoints(&mut storage, 40..CHECKPOINT_COUNT);
    for records in get_records(0..40).rchunks(4) {
        storage.backfill_history(records).unwrap();
        compact_history(&mut storage).unwrap();
    }
    assert_eq!(list_compacted_files(&disk).len(), 3);
    assert_history(&open_storage(&disk), CHECKPOINT_COUNT);
}

#[test]
fn a_checkpoint_that_its_entries_do_not_determine_is_kept_as_it_is() {
    let (disk, mut storage) = create_storage();
    let mut records = FIXTURE.records.clone();
    records[3].checkpoint.logs[0].hash = kumo_log::Hash::default();
    for record in &mut records {
        record.checkpoint.parent = storage.chain().unwrap().last_hash();
        storage
            .commit_checkpoints(std::slice::from_ref(record))
            .unwrap();
        storage.sync_now().unwrap();
    }
    compact_history(&mut storage).unwrap();
    assert!(!list_compacted_files(&disk).is_empty());
    for (index, expected) in (0..).zip(records) {
        assert_eq!(
            storage.history().read_header(index).unwrap().0,
            expected.checkpoint
        );
    }
}
