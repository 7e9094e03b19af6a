//! Damage to synced data is never silent, and never takes intact data with it.

use std::sync::Arc;

use kumo_store::{FileSystem, MemoryFileSystem, Storage, StoreError};
use rand::SeedableRng;

use crate::fixture::*;

#[test]
fn any_flipped_wal_bit_is_reported_or_harmless_and_later_entries_are_salvaged() {
    let (original, mut storage) = create_storage();
    save_entries(&mut storage, 0..8);
    for (path, length) in list_paths(&original, "wal/") {
        for offset in 0..length {
            let disk = original.copy_disk();
            assert!(disk.flip_bit(&path, offset * 8 + offset % 8));
            let mut storage = open_storage(&disk);
            let (length, record_count) = (
                get_stored_length(&storage),
                storage.iter_records(b"k").count(),
            );
            assert!(record_count >= 7, "{path} at {offset}");
            if length == 8 && record_count == 8 {
                continue;
            }
            assert!(
                storage.recovery_report().has_lost_state(),
                "{path} at {offset}"
            );

            // The entries after the damaged one outlast compaction and a restart.
            finish_maintenance(&mut storage);
            let mut storage = open_storage(&disk);
            assert!(
                !storage.recovery_report().has_lost_state(),
                "{path} at {offset}"
            );
            save_entries(&mut storage, length..length + 1);
            assert_eq!(get_stored_length(&storage), 8, "{path} at {offset}");
            assert_eq!(get_stored_length(&open_storage(&disk)), 8);
        }
    }
}

#[test]
fn the_last_write_before_a_power_loss_survives_damage_to_the_history() {
    for seed in 0..8 {
        let (disk, mut storage) = create_storage();
        save_checkpoints(&mut storage, 0..2);
        let index = 2 * CHECKPOINT_LENGTH;
        save_entries(&mut storage, index..index + 1);
        disk.lose_power(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (path, length) = list_paths(&disk, "history/").pop().unwrap();
        disk.truncate_file(&path, Some(length / 2));
        let mut storage = open_storage(&disk);
        save_checkpoints(&mut storage, 0..2);
        assert_eq!(get_stored_length(&storage), index + 1, "seed {seed}");
    }
}

#[test]
fn truncation_between_recovery_from_a_power_loss_and_the_first_sync_is_reported() {
    for seed in 0..16 {
        let (disk, mut storage) = create_storage();
        save_entries(&mut storage, 0..1);
        disk.lose_power(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(get_stored_length(&open_storage(&disk)), 1, "seed {seed}");
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        disk.truncate_file(&path, Some(length - 100));
        let storage = open_storage(&disk);
        assert_eq!(get_stored_length(&storage), 0, "seed {seed}");
        assert_eq!(storage.list_losses().len(), 1, "seed {seed}");
    }
}

#[test]
fn truncation_of_the_wal_and_the_history_at_a_power_loss_stays_listed() {
    for seed in 0..32 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut storage) = create_storage();
        save_checkpoints(&mut storage, 0..2);
        let index = 2 * CHECKPOINT_LENGTH;
        save_entries(&mut storage, index..index + 1);
        let (wal_path, wal_length) = list_paths(&disk, "wal/").pop().unwrap();
        save_entries(&mut storage, index + 1..index + 2);
        disk.lose_power(random);
        for (path, _) in list_paths(&disk, "wal/")
            .iter()
            .filter(|file| file.0 >= wal_path)
        {
            disk.truncate_file(path, (*path == wal_path).then_some(wal_length));
        }
        let (path, length) = list_paths(&disk, "history/").pop().unwrap();
        disk.truncate_file(&path, Some(length / 2));

        let mut storage = open_storage(&disk);
        storage.record_power_loss();
        save_checkpoints(&mut storage, 0..2);
        disk.lose_power(random);
        let storage = open_storage(&disk);
        assert_eq!(get_stored_length(&storage), index + 1, "seed {seed}");
        assert!(!storage.list_losses().is_empty(), "seed {seed}");
    }
}

#[test]
fn small_writes_on_a_full_disk_do_not_hide_a_truncation_that_is_not_recorded_yet() {
    let (original, mut storage) = create_storage();
    let (path, length) = list_paths(&original, "wal/").pop().unwrap();
    storage.put_record(b"lost", vec![0]).unwrap();
    storage.close().unwrap();
    for free_bytes in (0..300).step_by(10) {
        let disk = original.copy_disk();
        disk.truncate_file(&path, Some(length));
        disk.set_free_bytes(Some(free_bytes));
        let mut storage = open_storage(&disk);
        while storage.put_record(b"k", vec![0]).is_ok() {
            storage.sync_now().unwrap();
        }
        disk.set_free_bytes(None);
        assert_eq!(
            open_storage(&disk).list_losses().len(),
            1,
            "free_bytes {free_bytes}"
        );
    }
}

#[test]
fn truncation_at_a_power_loss_is_reported_once_the_synced_end_is_durable() {
    for seed in 0..16 {
        let (disk, mut storage) = create_storage();
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        save_entries(&mut storage, 0..1);
        disk.lose_power(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        disk.truncate_file(&path, Some(length));
        assert_eq!(open_storage(&disk).list_losses().len(), 1, "seed {seed}");
    }
}

#[test]
fn a_start_makes_the_synced_end_of_a_killed_process_durable() {
    for seed in 0..16 {
        let (disk, mut storage) = create_storage();
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        save_entries(&mut storage, 0..1);
        drop(storage);
        drop(open_storage(&disk));
        disk.lose_power(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        disk.truncate_file(&path, Some(length));
        assert_eq!(open_storage(&disk).list_losses().len(), 1, "seed {seed}");
    }
}

#[test]
fn repaired_wal_damage_is_no_new_loss_after_a_power_loss() {
    for seed in 0..8 {
        let (disk, mut storage) = create_storage();
        save_entries(&mut storage, 0..1);
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        disk.flip_bit(&path, length / 2 * 8);
        let mut storage = open_storage(&disk);
        assert!(storage.recovery_report().has_lost_state());
        finish_maintenance(&mut storage);
        disk.lose_power(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let storage = open_storage(&disk);
        assert!(!storage.recovery_report().has_lost_state(), "seed {seed}");
    }
}

#[test]
fn checkpoints_that_follow_a_truncated_body_survive_a_restart() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..2);
    let index = 2 * CHECKPOINT_LENGTH;
    save_entries(&mut storage, index..index + 1);
    let (path, length) = list_paths(&disk, "history/").pop().unwrap();
    disk.truncate_file(&path, Some(length - 10));
    save_checkpoints(&mut open_storage(&disk), 2..4);
    assert_eq!(get_checkpoint_count(&open_storage(&disk)), 4);
}

#[test]
fn a_missing_or_shortened_wal_segment_is_reported() {
    let (original, mut storage) = create_storage();
    save_entries(&mut storage, 0..12);
    let segments = list_paths(&original, "wal/");
    assert!(segments.len() > 2);
    for (path, _) in &segments[..segments.len() - 1] {
        let disk = original.copy_disk();
        disk.open_file(path).unwrap().truncate(0).unwrap();
        assert!(
            open_storage(&disk).recovery_report().has_lost_state(),
            "{path}"
        );
        disk.remove_file(path).unwrap();
        assert!(
            open_storage(&disk).recovery_report().has_lost_state(),
            "{path}"
        );
    }
}

#[test]
fn any_truncation_of_the_last_segment_that_loses_an_entry_is_listed_until_it_is_acknowledged() {
    let (original, mut storage) = create_storage();
    save_entries(&mut storage, 0..11);
    let (path, length) = list_paths(&original, "wal/").pop().unwrap();
    let mut loss_count = 0;
    for length in (0..length).map(Some).chain([None]) {
        let disk = original.copy_disk();
        disk.truncate_file(&path, length);
        let mut storage = open_storage(&disk);
        let stored_length = get_stored_length(&storage);
        if stored_length == 11 {
            continue;
        }
        loss_count += 1;
        save_entries(&mut storage, stored_length..12);
        finish_maintenance(&mut storage);
        let mut storage = open_storage(&disk);
        assert_eq!(storage.list_losses().len(), 1, "length {length:?}");
        storage.acknowledge_losses().unwrap();
        storage.close().unwrap();
        assert!(open_storage(&disk).list_losses().is_empty());
    }
    assert_ne!(loss_count, 0);
}

#[test]
fn any_flipped_history_bit_is_harmless_or_repaired_by_refetching() {
    const COUNT: u64 = 10;
    let (original, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..COUNT);
    for (path, length) in list_paths(&original, "history/") {
        for offset in (0..length).step_by(3) {
            let disk = original.copy_disk();
            assert!(disk.flip_bit(&path, offset * 8 + offset % 8));
            let mut storage = open_storage(&disk);
            let count = get_checkpoint_count(&storage);
            assert_eq!(
                storage.recovery_report().lost_checkpoint_count,
                COUNT - count
            );
            save_checkpoints(&mut storage, count..COUNT);
            let history = storage.history().clone();
            let is_unreadable = |index: &u64| history.read_record(*index).is_err();
            let unreadable: Vec<_> = (0..COUNT).filter(is_unreadable).collect();
            let missing = history.find_missing_range(0).unwrap_or(0..0);
            assert_eq!(
                Vec::from_iter(missing.clone()),
                unreadable,
                "{path} at {offset}"
            );
            storage.backfill_history(get_records(missing)).unwrap();
            save_checkpoints(&mut storage, COUNT..COUNT + 2);

            let history = open_storage(&disk).history().clone();
            for index in 0..COUNT + 2 {
                let record = history.read_record(index).ok();
                assert_eq!(
                    record.as_ref(),
                    Some(&FIXTURE.records[index as usize]),
                    "{path} at {offset}"
                );
            }
            assert_eq!(history.find_missing_range(0), None, "{path} at {offset}");
        }
    }
}

#[test]
fn a_truncated_history_segment_is_refetched_in_two_rounds() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..20);
    let (path, length) = list_paths(&disk, "history/").remove(1);
    disk.open_file(&path).unwrap().truncate(length / 3).unwrap();
    for mut storage in [open_storage(&disk.copy_disk()), storage] {
        let history = storage.history().clone();
        assert!((0..20).any(|index| history.read_record(index).is_err()));
        let _ = storage.backfill_history(get_records(history.find_missing_range(0).unwrap()));
        storage
            .backfill_history(get_records(history.find_missing_range(0).unwrap()))
            .unwrap();
        assert!((0..20).all(|index| history.read_record(index).is_ok()));
    }
}

#[test]
fn a_deleted_history_keeps_the_unconfirmed_entries_that_follow_it() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..4);
    save_entries(&mut storage, 8..10);
    for (path, _) in list_paths(&disk, "history/") {
        disk.remove_file(&path).unwrap();
    }
    let mut storage = open_storage(&disk);
    assert_eq!(storage.recovery_report().lost_checkpoint_count, 4);
    assert_eq!(storage.get_detached_entry_count(), 2);
    save_checkpoints(&mut storage, 0..4);
    assert_eq!(get_stored_length(&storage), 10);
    assert_eq!(storage.get_detached_entry_count(), 0);
}

#[test]
fn a_file_of_a_newer_version_is_refused_and_not_repaired() {
    let (original, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..1);
    save_entries(&mut storage, CHECKPOINT_LENGTH..CHECKPOINT_LENGTH + 1);
    for directory in ["wal/", "history/"] {
        let disk = original.copy_disk();
        let (path, _) = list_paths(&disk, directory).pop().unwrap();
        // The version is byte 2 of the first frame's header, whose checksum follows its 16 bytes.
        let (file, mut header) = (disk.open_file(&path).unwrap(), [0; 16]);
        file.read_at(0, &mut header).unwrap();
        header[2] += 1;
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&header, 0).to_le_bytes();
        file.write_at(0, &[&header[..], &checksum[..4]].concat())
            .unwrap();
        let files = disk.list_files();

        let result = Storage::open(Arc::new(disk.clone()), SMALL_CONFIG).map(drop);
        assert!(
            matches!(result, Err(StoreError::UnsupportedVersion { .. })),
            "{path}: {result:?}"
        );
        assert_eq!(disk.list_files(), files);
    }
}

#[test]
fn checkpoints_that_were_recovered_from_a_genesis_record_in_a_torn_tail_stay_durable() {
    let disk = MemoryFileSystem::new();
    let mut storage = open_storage(&disk);
    storage.put_record(b"k", vec![0]).unwrap();
    let (wal_path, wal_length) = list_paths(&disk, "wal/").remove(0);
    storage.install_genesis(FIXTURE.genesis.clone()).unwrap();
    let (history_path, history_length) = list_paths(&disk, "history/").remove(0);
    storage.commit_checkpoints(get_records(0..2)).unwrap();
    // Nothing is synced. A power loss tears the write before the genesis record, and the chain state.
    assert!(disk.flip_bit(&wal_path, wal_length * 8 - 1));
    assert!(disk.flip_bit(&history_path, history_length * 8 - 1));
    for _ in 0..2 {
        let mut storage = open_storage(&disk);
        assert_eq!(storage.chain(), Some(&FIXTURE.chains[2]));
        assert!(!storage.recovery_report().has_lost_state());
        storage.sync_now().unwrap();
    }
}

#[test]
fn an_acknowledged_gap_of_several_wal_segments_is_not_reported_again() {
    let (original, mut storage) = create_storage();
    save_entries(&mut storage, 0..24);
    let segments = list_paths(&original, "wal/");
    assert!(segments.len() > 3);
    let (last_path, last_length) = segments.last().unwrap();
    // An empty last segment has no watermark, so every earlier segment number counts as missing.
    for (first_missing_index, length) in [(0, 0), (0, *last_length), (1, *last_length)] {
        let disk = original.copy_disk();
        for (path, _) in &segments[first_missing_index..segments.len() - 1] {
            disk.truncate_file(path, None);
        }
        disk.truncate_file(last_path, Some(length));
        let mut storage = open_storage(&disk);
        assert!(storage.recovery_report().has_lost_state());
        let record_count = storage.iter_records(b"k").count();
        finish_maintenance(&mut storage);
        storage.acknowledge_losses().unwrap();
        storage.close().unwrap();

        let storage = open_storage(&disk);
        let report = storage.recovery_report();
        assert!(!report.has_lost_state(), "{report:?}");
        assert!(storage.list_losses().is_empty());
        assert_eq!(storage.iter_records(b"k").count(), record_count);
    }
}

#[test]
fn damage_to_a_detached_run_stops_the_storage_for_recovery() {
    let (disk, mut storage) = create_storage();
    save_entries(&mut storage, 0..1);
    let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
    save_entries(&mut storage, 1..3);
    assert!(disk.flip_bit(&path, (length + 60) * 8));
    let mut storage = open_storage(&disk);
    let writer = FIXTURE.runs[0].header.writer;
    assert!(!storage.load_detached_runs(writer).unwrap().is_empty());
    for (path, length) in list_paths(&disk, "wal/") {
        (0..length).for_each(|offset| assert!(disk.flip_bit(&path, offset * 8)));
    }
    assert!(storage.load_detached_runs(writer).is_err());
    assert!(storage.maintain().is_err() && storage.is_stopped_by_damage());
}
