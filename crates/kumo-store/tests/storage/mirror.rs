//! Damage to any one file takes no synced own run, and none of its records.

use std::ops::Range;
use std::sync::Arc;

use kumo_store::{MemoryFileSystem, MirrorFilter, RecordChange, Storage};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const MIRROR_PATH: &str = "integrity/synced-end";

/// Mirrors the fixture's runs, and the record of each.
fn start_mirror(mut storage: Storage) -> Storage {
    storage.start_mirror(MirrorFilter {
        writer: FIXTURE.runs[0].header.writer,
        is_mirrored_record: |key| matches!(key, [b'k', _] | b"last"),
        is_loss_record: |_| false,
    });
    storage
}

fn create_mirrored_storage() -> (MemoryFileSystem, Storage) {
    let (disk, storage) = create_storage();
    (disk, start_mirror(storage))
}

fn restart_storage(disk: &MemoryFileSystem) -> Storage {
    let mut storage = start_mirror(open_storage(disk));
    storage.sync_now().unwrap();
    storage.mark_loss_handled().unwrap();
    storage
}

/// Flips a bit in, makes unreadable, shortens or deletes one file whose path starts with `prefix`.
fn damage_file(disk: &MemoryFileSystem, prefix: &str, random: &mut ChaCha8Rng) {
    let mut files = list_paths(disk, prefix);
    files.retain(|(_, length)| *length > 0);
    let (path, length) = files.choose(random).unwrap();
    let offset = random.random_range(0..*length);
    match random.random_range(0..4) {
        0 => drop(disk.flip_bit(path, offset * 8)),
        1 => disk.set_unreadable_range(path, offset..offset + 1),
        2 => disk.truncate_file(path, Some(offset)),
        _ => disk.truncate_file(path, None),
    }
}

fn delete_wal(disk: &MemoryFileSystem) {
    for (path, _) in list_paths(disk, "wal/") {
        disk.truncate_file(&path, None);
    }
}

#[track_caller]
fn assert_stored(storage: &Storage, indexes: Range<u64>, seed: u64) {
    assert!(get_stored_length(storage) >= indexes.end, "seed {seed}");
    for index in indexes {
        let value = storage.get_record(&[b'k', index as u8]);
        assert_eq!(
            value.map(|value| value[0]),
            Some(index as u8),
            "seed {seed}"
        );
    }
}

#[test]
fn repeated_damage_to_one_file_at_a_time_takes_no_own_write() {
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut storage) = create_mirrored_storage();
        for start in (0..60).step_by(10) {
            save_entries(&mut storage, start..start + 10);
            if random.random() {
                finish_maintenance(&mut storage);
            }
            disk.lose_power(random);
            damage_file(&disk, ["wal/", MIRROR_PATH].choose(random).unwrap(), random);
            storage = restart_storage(&disk);
            assert_stored(&storage, 0..start + 10, seed);
            assert!(!storage.has_detached_entries(), "seed {seed}");
        }
    }
}

#[test]
fn a_write_that_a_crashed_process_left_in_the_wal_is_mirrored_by_the_next_one() {
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut storage) = create_mirrored_storage();
        save_entries(&mut storage, 0..13);
        // Confirming most entries makes the next sync replace the mirror.
        let checkpoint_count = seed % 2 * 6;
        for records in get_records(0..checkpoint_count).chunks(2) {
            storage.commit_checkpoints(records).unwrap();
        }
        let change = RecordChange::put(&[b'k', 13], vec![13]);
        storage
            .append_batch(encode_batch(13), vec![change])
            .unwrap();
        disk.crash_after_calls(seed / 2 % 20);
        drop(storage.sync_now());
        match random.random() {
            true => disk.lose_power(random),
            false => disk.restart_process(),
        }
        let storage = restart_storage(&disk);
        let start = get_checkpoint_count(&storage) * CHECKPOINT_LENGTH;
        disk.lose_power(random);
        delete_wal(&disk);
        assert_stored(
            &open_storage(&disk),
            start..get_stored_length(&storage).max(13),
            seed,
        );
    }
}

#[test]
fn a_crash_during_the_restoration_takes_no_own_write() {
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut storage) = create_mirrored_storage();
        save_entries(&mut storage, 0..8);
        damage_file(&disk, "wal/", random);
        disk.crash_after_calls(seed % 80);
        let start = Storage::open(Arc::new(disk.clone()), SMALL_CONFIG);
        drop(start.and_then(|storage| start_mirror(storage).sync_now()));
        disk.lose_power(random);
        assert_stored(&restart_storage(&disk), 0..8, seed);
    }
}

#[test]
fn damage_is_a_loss_only_if_the_mirror_is_damaged_too() {
    let (original, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..4);
    let (_, full_length) = list_paths(&original, MIRROR_PATH).remove(0);
    for length in (0..full_length).step_by(61).chain([full_length]) {
        let disk = original.copy_disk();
        delete_wal(&disk);
        disk.truncate_file(MIRROR_PATH, Some(length));
        restart_storage(&disk);
        let mut storage = restart_storage(&disk);
        let is_complete = get_stored_length(&storage) == 4;
        assert!(is_complete || length < full_length);
        assert_eq!(
            storage.list_losses().is_empty(),
            is_complete,
            "length {length}"
        );
        assert_eq!(storage.list_repairs().len(), usize::from(is_complete));
        storage.acknowledge_losses().unwrap();
        storage.close().unwrap();
        assert_eq!(open_storage(&disk).list_repairs(), [""; 0]);
    }
}

#[test]
fn the_newer_value_of_a_record_is_kept() {
    for is_mirrored in [true, false] {
        let (disk, mut storage) = create_mirrored_storage();
        let mut append_entry = |index: u8| {
            let change = RecordChange::put(b"last", vec![index]);
            storage
                .append_batch(encode_batch(index.into()), vec![change])
                .unwrap();
            if index == 0 || is_mirrored {
                storage.sync_now().unwrap();
            }
            list_paths(&disk, "wal/").remove(0)
        };
        let (path, length) = append_entry(0);
        append_entry(1);
        match is_mirrored {
            true => disk.truncate_file(&path, Some(length)),
            false => assert!(disk.flip_bit(&path, (length - 60) * 8)),
        }
        let storage = restart_storage(&disk);
        assert_eq!(storage.list_repairs().len(), 1);
        assert_eq!(get_stored_length(&storage), 2);
        assert_eq!(storage.get_record(b"last").unwrap()[..], [1]);
    }
}

#[test]
fn the_mirror_is_bounded_by_the_unconfirmed_entries() {
    let (disk, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..3);
    for count in (0..58).step_by(2) {
        let start = count * CHECKPOINT_LENGTH + 3;
        save_entries(&mut storage, start..start + 2 * CHECKPOINT_LENGTH);
        save_checkpoints(&mut storage, count..count + 2);
        let byte_count: u64 = list_paths(&disk, "integrity/")
            .iter()
            .map(|file| file.1)
            .sum();
        assert!(
            byte_count < 4096 + 2 * SMALL_CONFIG.wal_segment_bytes,
            "{byte_count}"
        );
    }
    delete_wal(&disk);
    assert_stored(&open_storage(&disk), 116..119, 0);
}

#[test]
fn a_write_is_mirrored_although_the_disk_fills_before_its_sync() {
    for is_replacing in [false, true] {
        let (disk, mut storage) = create_mirrored_storage();
        save_entries(&mut storage, 0..13);
        // Confirming most entries makes the next sync replace the mirror.
        for records in get_records(0..6 * u64::from(is_replacing)).chunks(2) {
            storage.commit_checkpoints(records).unwrap();
        }
        let job = storage.begin_sync();
        storage.append_batch(encode_batch(13), Vec::new()).unwrap();
        storage.finish_sync(job.run()).unwrap();
        disk.set_free_bytes(Some(0));
        storage.sync_now().unwrap();
        assert!(storage.is_mirror_complete());
        disk.set_free_bytes(None);
        delete_wal(&disk);
        assert_eq!(get_stored_length(&open_storage(&disk)), 14);
    }
}

#[test]
fn a_damaged_mirror_on_a_full_disk_is_completed_once_there_is_space() {
    let (disk, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..2);
    disk.truncate_file(MIRROR_PATH, Some(4096));
    disk.set_free_bytes(Some(0));
    let mut storage = start_mirror(open_storage(&disk));
    for _ in 0..3 {
        storage.sync_now().unwrap();
        assert!(!storage.is_mirror_complete());
    }
    let copy = disk.copy_disk();
    delete_wal(&copy);
    assert!(!open_storage(&copy).list_losses().is_empty());

    disk.set_free_bytes(None);
    save_entries(&mut storage, 2..6);
    assert!(storage.is_mirror_complete());
    delete_wal(&disk);
    assert_stored(&open_storage(&disk), 0..6, 0);
}

#[test]
fn a_write_that_only_the_wal_has_is_mirrored_without_space_for_a_second_mirror() {
    let (disk, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..60);
    let change = RecordChange::put(&[b'k', 60], vec![60]);
    storage
        .append_batch(encode_batch(60), vec![change])
        .unwrap();
    storage.sync_files().unwrap();
    disk.restart_process();
    let (_, mirror_length) = list_paths(&disk, MIRROR_PATH).remove(0);
    disk.set_free_bytes(Some(mirror_length / 4));
    let storage = restart_storage(&disk);
    assert!(storage.is_mirror_complete());
    disk.set_free_bytes(None);
    delete_wal(&disk);
    assert_stored(&open_storage(&disk), 0..61, 0);
}

#[test]
fn damage_to_the_frames_of_the_mirror_is_reported_with_the_space_that_its_repair_needs() {
    let (disk, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..60);
    assert!(disk.flip_bit(MIRROR_PATH, 4200 * 8));
    disk.set_free_bytes(Some(4096));
    let mut storage = restart_storage(&disk);
    assert_eq!(storage.list_losses(), [""; 0]);
    assert!(storage.list_repairs()[0].contains("integrity/synced-end is damaged at offset"));
    assert!(
        storage
            .describe_mirror_shortage()
            .unwrap()
            .contains("free bytes")
    );
    disk.set_free_bytes(None);
    assert_eq!(storage.describe_mirror_shortage(), None);
    storage.request_mirror_repair();
    storage.sync_now().unwrap();
    assert!(storage.is_mirror_complete());
    assert_eq!(restart_storage(&disk).list_repairs().len(), 1);
}

#[test]
fn no_power_loss_is_reported_as_damage_to_the_mirror() {
    for seed in 0..400 {
        let (disk, mut storage) = create_mirrored_storage();
        save_entries(&mut storage, 0..5);
        for index in 5..9 {
            storage
                .append_batch(encode_batch(index), Vec::new())
                .unwrap();
        }
        disk.crash_after_calls(seed % 12);
        drop(storage.sync_now());
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(
            restart_storage(&disk).list_repairs(),
            [""; 0],
            "seed {seed}"
        );
    }
}

#[test]
fn a_scrub_finds_damage_to_either_copy_while_the_storage_runs() {
    for prefix in ["wal/", MIRROR_PATH] {
        let (disk, mut storage) = create_mirrored_storage();
        let scrub = |known_paths: &[String]| {
            kumo_store::find_damaged_file(&disk, known_paths, |_| {}).unwrap()
        };
        for index in 0..20 {
            save_entries(&mut storage, index..index + 1);
            finish_maintenance(&mut storage);
            assert_eq!(scrub(&[]), None);
        }
        let (path, _) = list_paths(&disk, prefix).swap_remove(0);
        // The mirror's frames follow the sector of its slots.
        let offset = if prefix == MIRROR_PATH { 4096 + 30 } else { 30 };
        assert!(disk.flip_bit(&path, offset * 8));
        assert_eq!(scrub(&[]), Some(path));

        storage.close().unwrap();
        let storage = restart_storage(&disk);
        assert_eq!(get_stored_length(&storage), 20);
        let damage = storage.recovery_report().wal_damage.iter();
        assert_eq!(
            scrub(&Vec::from_iter(damage.map(|range| range.path.clone()))),
            None
        );
    }
}

#[test]
fn further_damage_to_the_wal_keeps_the_report_of_destroyed_writes() {
    let (disk, mut storage) = create_mirrored_storage();
    save_entries(&mut storage, 0..4);
    storage.close().unwrap();
    let delete_files = |prefix| {
        (list_paths(&disk, prefix).iter()).for_each(|(path, _)| disk.truncate_file(path, None))
    };
    delete_files(MIRROR_PATH);
    let mut storage = restart_storage(&disk);
    storage.sync_now().unwrap();
    let expected_losses = storage.list_losses().to_vec();
    assert!(!expected_losses.is_empty());
    storage.close().unwrap();

    delete_files("wal/");
    let mut storage = restart_storage(&disk);
    assert_eq!(storage.list_losses(), expected_losses);
    storage.acknowledge_losses().unwrap();
    storage.close().unwrap();
    delete_files("wal/");
    assert_eq!(restart_storage(&disk).list_losses(), [""; 0]);
}
