//! What kumo requires of every system. `scripts/check-platforms.sh` also runs these under qemu and wine.

use std::fs;
use std::io::Write;

use super::*;

#[test]
fn positional_access_is_independent_of_earlier_calls() {
    let directory = tempfile::tempdir().unwrap();
    let file = File::create_new(directory.path().join("file")).unwrap();
    write_all_at(&file, b"def", 3).unwrap();
    write_all_at(&file, b"abc", 0).unwrap();
    let mut buffer = [0; 4];
    read_exact_at(&file, &mut buffer, 1).unwrap();
    assert_eq!(&buffer, b"bcde");
    let error = read_exact_at(&file, &mut buffer, 3).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
}

#[test]
fn a_lock_is_exclusive_until_dropped_and_permits_writes() {
    let directory = tempfile::tempdir().unwrap();
    let file_path = directory.path().join("file");
    fs::write(&file_path, "old").unwrap();
    for path in [directory.path(), &file_path] {
        let lock = try_lock_path(path).unwrap().unwrap();
        // A forked child has such a copy.
        let _copy = lock.0.try_clone().unwrap();
        assert!(try_lock_path(path).unwrap().is_none());
        fs::write(&file_path, "new").unwrap();
        drop(lock);
        assert!(try_lock_path(path).unwrap().is_some());
    }
}

#[test]
fn an_open_private_file_replaces_another_by_a_rename() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("parent/private");
    create_private_directory(&directory).unwrap();
    let (source, target) = (directory.join("source"), directory.join("target"));
    fs::write(&target, "old").unwrap();
    assert!(create_private_file(&target).is_err());
    let mut file = create_private_file(&source).unwrap();
    file.write_all(b"new").unwrap();
    fs::rename(&source, &target).unwrap();
    drop(file);
    sync_directory(&directory).unwrap();
    assert_eq!(fs::read(&target).unwrap(), b"new");
}

#[test]
fn a_copy_has_another_identity() {
    let directory = tempfile::tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|name| directory.path().join(name));
    fs::write(&original, "content").unwrap();
    fs::copy(&original, &copy).unwrap();
    let identity = read_path_identity(&original).unwrap();
    assert_eq!(
        read_file_identity(&File::open(&original).unwrap()).unwrap(),
        identity
    );
    assert_ne!(read_path_identity(&copy).unwrap().file_id, identity.file_id);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    assert!(now.abs_diff(identity.changed_at) < Duration::from_secs(3600));
}

#[test]
fn the_boot_id_is_stable_and_fits_a_file_name() {
    let id = read_boot_id().unwrap();
    assert_eq!(read_boot_id().unwrap(), id);
    assert_eq!(id.chars().filter(char::is_ascii_hexdigit).count(), 32);
    assert_eq!(id.replace('-', "").len(), 32);
}

#[test]
fn a_marker_link_returns_its_last_target() {
    let directory = tempfile::tempdir().unwrap();
    let link = directory.path().join(directory.path().file_name().unwrap());
    assert_eq!(read_marker_link(&link), None);
    for target in ["first", "zweites-ü"].map(|name| directory.path().join(name)) {
        write_marker_link(&link, &target).unwrap();
        assert_eq!(read_marker_link(&link), Some(target));
    }
}

#[cfg(windows)]
#[test]
fn earlier_content_does_not_match_a_marker_record() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    assert_eq!(matches_marker_record(path, b""), None);
    record_marker_content(path, b"").unwrap();
    assert_eq!(matches_marker_record(path, b""), Some(true));
    record_marker_content(path, b"vote").unwrap();
    assert_eq!(matches_marker_record(path, b""), Some(false));
}
