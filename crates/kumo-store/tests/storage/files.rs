//! Blobs, the boot marker and the real file system.

use std::sync::Arc;

use kumo_store::blob::{read_blob, write_blob};
use kumo_store::{
    BootMarker, DiskFileSystem, FileBootMarker, MAX_MARKER_LENGTH, MemoryFileSystem, Storage,
    StoreError,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

#[test]
fn a_blob_is_replaced_atomically_and_its_damage_is_detected() {
    for seed in 0..200 {
        let disk = MemoryFileSystem::new();
        assert_eq!(read_blob(&disk, "blob").unwrap(), None);
        write_blob(&disk, "blob", b"old").unwrap();
        disk.crash_after_calls(seed % 7);
        let is_written = write_blob(&disk, "blob", b"new").is_ok();
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let content = read_blob(&disk, "blob").unwrap().unwrap();
        assert!(
            content == "new" || content == "old" && !is_written,
            "seed {seed}"
        );

        assert!(disk.flip_bit("blob", seed % 184));
        assert!(matches!(
            read_blob(&disk, "blob"),
            Err(StoreError::Damaged { .. })
        ));
    }
}

#[test]
fn a_file_marker_returns_its_last_content_unless_it_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("kumo/marker");
    let mut marker = FileBootMarker::new(&path);
    assert_eq!(marker.read_marker(), None);
    marker.write_marker(&[1; MAX_MARKER_LENGTH]).unwrap();
    marker.write_marker(&[2, 3]).unwrap();
    assert!(marker.write_marker(&[4; MAX_MARKER_LENGTH + 1]).is_err());
    assert_eq!(FileBootMarker::new(&path).read_marker(), Some(vec![2, 3]));

    let mut bytes = std::fs::read(&path).unwrap();
    bytes[2] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert_eq!(marker.read_marker(), None);
}

#[test]
fn a_copy_of_the_growth_record_counts_and_a_copy_of_the_marker_does_not() {
    let directory = tempfile::tempdir().unwrap();
    let [path, copy_path] = ["growth", "copy"].map(|name| directory.path().join(name));
    let mut original = FileBootMarker::new(&path).with_growth_record(Some(path.clone()));
    original.write_growth_record(7).unwrap();
    let copy = FileBootMarker::new(&copy_path).with_growth_record(Some(copy_path.clone()));
    // A file counts as a copy once its change time is 20 ms after the write.
    std::thread::sleep(std::time::Duration::from_millis(50));
    std::fs::copy(&path, &copy_path).unwrap();
    assert_eq!((copy.read_growth_record(), copy.read_marker()), (7, None));
}

#[test]
fn storage_survives_a_restart_on_the_real_file_system() {
    let directory = tempfile::tempdir().unwrap();
    let open_storage = || {
        let file_system = DiskFileSystem::open(directory.path().join("node/data")).unwrap();
        Storage::open(Arc::new(file_system), SMALL_CONFIG).unwrap()
    };
    let mut storage = open_storage();
    storage.install_genesis(FIXTURE.genesis.clone()).unwrap();
    save_entries(&mut storage, 0..50);
    save_checkpoints(&mut storage, 0..20);
    finish_maintenance(&mut storage);

    let storage = open_storage();
    assert_eq!(
        (get_checkpoint_count(&storage), get_stored_length(&storage)),
        (20, 50)
    );
    assert_eq!(storage.iter_records(b"k").count(), 50);
    assert_eq!(
        storage.history().read_record(3).unwrap(),
        FIXTURE.records[3]
    );
}

#[test]
fn a_write_beyond_the_memory_limit_of_a_message_is_read_back() {
    let (disk, mut storage) = create_storage();
    let mut changes = vec![kumo_store::RecordChange::delete(b"a"); 600_000];
    changes.push(kumo_store::RecordChange::put(b"b", "value"));
    storage.change_records(changes).unwrap();
    save_entries(&mut storage, 0..2);
    drop(storage);
    let storage = open_storage(&disk);
    assert_eq!(storage.list_losses(), [""; 0]);
    assert_eq!(storage.get_record(b"b").unwrap(), "value");
}
