//! An unreadable sector is damage, and never a torn tail.

use kumo_store::{MemoryFileSystem, Storage, StorageConfig};

use crate::fixture::*;

const SECTOR_BYTES: u64 = 4096;
const ENTRY_COUNT: u64 = 100;

fn open_large_storage(disk: &MemoryFileSystem) -> Storage {
    let config = StorageConfig {
        history_segment_checkpoints: 30,
        ..StorageConfig::default()
    };
    let mut storage = Storage::open(std::sync::Arc::new(disk.clone()), config).unwrap();
    storage.install_genesis(FIXTURE.genesis.clone()).unwrap();
    storage
}

/// Returns a copy of `disk` for each sector of each file under `prefix`, with that sector unreadable.
fn list_damaged_disks(disk: &MemoryFileSystem, prefix: &str) -> Vec<(MemoryFileSystem, String)> {
    let mut disks = Vec::new();
    for (path, length) in list_paths(disk, prefix) {
        for start in (0..length).step_by(SECTOR_BYTES as usize) {
            let copy = disk.copy_disk();
            copy.set_unreadable_range(&path, start..start + SECTOR_BYTES);
            disks.push((copy, path.clone()));
        }
    }
    assert!(disks.len() > 3);
    disks
}

#[test]
fn an_unreadable_wal_sector_is_reported_and_the_other_sectors_are_used() {
    let original = MemoryFileSystem::new();
    save_entries(&mut open_large_storage(&original), 0..ENTRY_COUNT);
    for (disk, _) in list_damaged_disks(&original, "wal/") {
        let mut storage = open_large_storage(&disk);
        assert!(storage.recovery_report().has_lost_state());
        let is_lost = |index: &u64| storage.get_record(&[b'k', *index as u8]).is_none();
        let lost_indexes = Vec::from_iter((0..ENTRY_COUNT).filter(is_lost));
        assert!(lost_indexes.len() <= 20, "{lost_indexes:?}");
        for index in lost_indexes {
            save_entries(&mut storage, index..index + 1);
        }
        finish_maintenance(&mut storage);
        finish_maintenance(&mut storage);
        let storage = open_large_storage(&disk);
        assert_eq!(get_stored_length(&storage), ENTRY_COUNT);
        assert!(!storage.recovery_report().has_lost_state());
        assert!(!storage.list_losses().is_empty());
    }
}

#[test]
fn a_transient_read_error_truncates_no_write() {
    let original = MemoryFileSystem::new();
    let mut storage = open_large_storage(&original);
    for index in 0..ENTRY_COUNT {
        storage
            .append_batch(encode_batch(index), Vec::new())
            .unwrap();
    }
    for (disk, path) in list_damaged_disks(&original, "wal/") {
        drop(open_large_storage(&disk));
        disk.set_unreadable_range(&path, 0..0);
        assert_eq!(get_stored_length(&open_large_storage(&disk)), ENTRY_COUNT);
    }
}

#[test]
fn an_unreadable_history_sector_is_repaired_by_refetching() {
    let original = MemoryFileSystem::new();
    save_checkpoints(&mut open_large_storage(&original), 0..CHECKPOINT_COUNT);
    for (disk, path) in list_damaged_disks(&original, "history/") {
        let mut storage = open_large_storage(&disk);
        let count = get_checkpoint_count(&storage);
        let lost_count = storage.recovery_report().lost_checkpoint_count;
        assert_eq!(count + lost_count, CHECKPOINT_COUNT, "{path}");
        save_checkpoints(&mut storage, count..CHECKPOINT_COUNT);
        let history = storage.history().clone();
        (0..CHECKPOINT_COUNT).for_each(|index| drop(history.read_record(index)));
        let missing = history.find_missing_range(0).unwrap_or(0..0);
        storage.backfill_history(get_records(missing)).unwrap();

        let history = open_large_storage(&disk).history().clone();
        for (index, expected) in (0..).zip(&FIXTURE.records) {
            assert_eq!(&history.read_record(index).unwrap(), expected, "{path}");
        }
    }
}
