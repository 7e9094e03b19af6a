//! A node whose files were damaged while it was stopped.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::support::*;

fn find_newest_file(node: &TestNode, directory: &str, extension: &str) -> PathBuf {
    let entries = fs::read_dir(node.data_directory().join("data").join(directory)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .max()
        .unwrap()
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn has_problem(node: &TestNode, fragment: &str) -> bool {
    node.get("/v1/status").expect_ok()["problems"]
        .to_string()
        .contains(fragment)
}

/// Applies `damage` to the newest WAL segment of an offline device, after a clean stop and after a kill.
fn check_loss_is_reported(damage: impl Fn(&Path)) {
    for is_clean_stop in [true, false] {
        let mut hub = TestNode::start_founder();
        let mut device = hub.start_member("device", &["writer"]);
        hub.kill();
        for index in 0..50 {
            device.write(json!({"type": "kv.put", "key": "k", "value": index}));
        }
        match is_clean_stop {
            true => assert!(device.terminate()),
            false => device.kill(),
        }
        damage(&find_newest_file(&device, "wal", "wal"));
        for _ in 0..3 {
            device.kill();
            device.start(&[]);
            assert!(has_problem(&device, "acknowledge-loss"));
        }
        device.run_json(&["storage", "acknowledge-loss"]);
        assert!(!has_problem(&device, "damaged"));
        device.kill();
        device.start(&[]);
        assert!(!has_problem(&device, "damaged"));
    }
}

#[test]
fn a_zeroed_end_of_the_wal_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| {
        edit_file(path, |bytes| {
            bytes.last_chunk_mut::<4096>().unwrap().fill(0)
        })
    });
}

#[test]
fn a_halved_wal_segment_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| edit_file(path, |bytes| bytes.truncate(bytes.len() / 2)));
}

#[test]
fn a_deleted_wal_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| fs::remove_dir_all(path.parent().unwrap()).unwrap());
}
