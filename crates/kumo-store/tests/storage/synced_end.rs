//! Recovery discards only data that no finished sync covered, and takes only written data for durable.

use std::sync::Arc;

use kumo_store::{FileSystem, PreviousRelease, Storage};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const SYNCED_END_PATH: &str = "integrity/synced-end";

#[test]
fn a_write_survives_a_power_loss_and_damage_to_the_checkpoints_of_its_own_sync() {
    for seed in 0..16 {
        let (disk, mut storage) = create_storage();
        storage.commit_checkpoints(get_records(0..2)).unwrap();
        let index = 2 * CHECKPOINT_LENGTH;
        save_entries(&mut storage, index..index + 1);
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let (path, length) = list_paths(&disk, "history/").pop().unwrap();
        disk.flip_bit(&path, (length - 1 - 40 * seed) * 8);
        let mut storage = open_storage(&disk);
        let count = get_checkpoint_count(&storage);
        save_checkpoints(&mut storage, count..2);
        assert_eq!(get_stored_length(&storage), index + 1, "seed {seed}");
    }
}

#[test]
fn a_damaged_last_pack_is_rebuilt_if_the_wal_has_all_of_its_entries() {
    for (is_truncated, missing_count) in [(false, 0), (true, 0), (false, 1)] {
        let (disk, mut storage) = create_storage();
        save_entries(&mut storage, 0..2 * CHECKPOINT_LENGTH - missing_count);
        save_checkpoints(&mut storage, 0..2);
        let (path, length) = list_paths(&disk, "history/").pop().unwrap();
        match is_truncated {
            true => disk.truncate_file(&path, Some(length - 20)),
            false => assert!(disk.flip_bit(&path, (length - 20) * 8)),
        }
        for seed in 0..2 {
            disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
            let storage = open_storage(&disk);
            let history = storage.history();
            let pack = history.read_record(1).ok().map(|record| record.pack);
            let expected = (missing_count == 0).then(|| FIXTURE.records[1].pack.clone());
            assert_eq!(pack, expected);
            assert_eq!(history.find_missing_range(0).is_none(), missing_count == 0);
        }
    }
}

#[test]
fn a_refetched_last_pack_is_not_missing_after_a_restart() {
    let (disk, mut storage) = create_storage();
    save_checkpoints(&mut storage, 0..2);
    let (path, length) = list_paths(&disk, "history/").pop().unwrap();
    assert!(disk.flip_bit(&path, (length - 20) * 8));
    let mut storage = open_storage(&disk);
    assert_eq!(storage.history().find_missing_range(0), Some(1..2));
    storage.backfill_history(get_records(1..2)).unwrap();
    storage.close().unwrap();
    assert_eq!(open_storage(&disk).history().find_missing_range(0), None);
}

#[test]
fn a_truncation_at_a_power_loss_is_reported_even_if_the_next_start_crashes() {
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut storage) = create_storage();
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        save_entries(&mut storage, 0..1);
        disk.lose_power(random);
        disk.truncate_file(&path, Some(length + seed % 3 * 50));
        disk.crash_after_calls(seed % 20);
        let start = Storage::open(Arc::new(disk.clone()), SMALL_CONFIG);
        drop(start.and_then(|mut storage| storage.sync_now()));
        disk.lose_power(random);
        assert!(!open_storage(&disk).list_losses().is_empty(), "seed {seed}");
    }
}

#[test]
fn a_truncation_is_reported_although_an_unsynced_segment_follows() {
    for seed in 0..360 {
        let (disk, mut storage) = create_storage();
        let (path, length) = list_paths(&disk, "wal/").pop().unwrap();
        save_entries(&mut storage, 0..1);
        assert_eq!(list_paths(&disk, "wal/").len(), 1);
        let next_segment = disk.create_file("wal/0000000000000001.wal").unwrap();
        next_segment.write_at(0, &vec![1; seed % 2 * 3]).unwrap();
        let disk = disk.copy_disk();
        disk.truncate_file(&path, [Some(length), Some(0), None][seed % 3]);
        disk.crash_after_calls(seed as u64 / 6);
        let start = Storage::open(Arc::new(disk.clone()), SMALL_CONFIG);
        drop(start.and_then(|mut storage| storage.sync_now()));
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed as u64));
        let storage = open_storage(&disk);
        assert!(!storage.list_losses().is_empty(), "seed {seed}");
    }
}

#[test]
fn a_truncation_is_reported_despite_any_damage_to_the_synced_end() {
    for entry_count in 1..3 {
        let (original, mut storage) = create_storage();
        save_entries(&mut storage, 0..entry_count - 1);
        let (wal_path, wal_length) = list_paths(&original, "wal/").pop().unwrap();
        save_entries(&mut storage, entry_count - 1..entry_count);
        let (_, length) = list_paths(&original, SYNCED_END_PATH).remove(0);
        for (offset, kind) in (0..length).step_by(3).zip((0..4).cycle()) {
            let disk = original.copy_disk();
            disk.truncate_file(&wal_path, Some(wal_length));
            match kind {
                0 => assert!(disk.flip_bit(SYNCED_END_PATH, offset * 8)),
                1 => disk.truncate_file(SYNCED_END_PATH, Some(offset)),
                2 => disk.set_unreadable_range(SYNCED_END_PATH, 0..length),
                _ => disk.truncate_file(SYNCED_END_PATH, None),
            }
            let mut storage = open_storage(&disk);
            assert!(!storage.list_losses().is_empty(), "kind {kind} at {offset}");
            storage.acknowledge_losses().unwrap();
            storage.close().unwrap();
            assert!(open_storage(&disk).list_losses().is_empty());
        }
    }
}

#[test]
fn a_restart_after_a_failed_fsync_makes_the_cached_data_durable() {
    for is_history_sync in [false, true] {
        let (disk, mut storage) = create_storage();
        match is_history_sync {
            true => drop(storage.commit_checkpoints(get_records(0..2)).unwrap()),
            false => drop(storage.append_batch(encode_batch(0), Vec::new()).unwrap()),
        }
        disk.set_sync_failure(true);
        storage.close().unwrap_err();

        let mut storage = open_storage(&disk);
        let length = get_stored_length(&storage);
        save_entries(&mut storage, length..length + 1);
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(0));
        let storage = open_storage(&disk);
        assert_eq!(get_stored_length(&storage), length + 1);
        assert!(!storage.recovery_report().has_lost_state());
    }
}

#[test]
fn the_previous_release_is_known_after_a_failed_start() {
    let flag_path = "has-synced-end";
    for (absent_paths, expected) in [
        (&[flag_path, SYNCED_END_PATH][..], PreviousRelease::First),
        (&[flag_path], PreviousRelease::Preview),
        (&[], PreviousRelease::Later),
    ] {
        let (disk, mut storage) = create_storage();
        save_checkpoints(&mut storage, 0..2);
        for path in absent_paths {
            disk.truncate_file(path, None);
        }
        for seed in 0..3 {
            assert_eq!(open_storage(&disk).get_previous_release(), expected);
            disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        }
    }
}
