//! The format version of a data directory.

use std::fs;

use serde_json::Value;

use crate::formats::{copy_fixture, get_fixture_path, get_hashes};
use crate::support::TestNode;

fn read_identity(node: &TestNode) -> Value {
    serde_json::from_slice(&fs::read(node.data_directory().join("identity.json")).unwrap()).unwrap()
}

fn write_version(node: &TestNode, version: u64) {
    let mut identity = read_identity(node);
    identity["version"] = version.into();
    fs::write(
        node.data_directory().join("identity.json"),
        identity.to_string(),
    )
    .unwrap();
}

fn copy_old_tablet() -> TestNode {
    copy_fixture(&get_fixture_path("../rules-1/tablet"))
}

#[test]
fn the_version_is_raised_before_any_data_is_opened() {
    let node = copy_old_tablet();
    let mut expected = read_identity(&node);
    assert_eq!(std::mem::replace(&mut expected["version"], 2.into()), 1);
    let data_path = node.data_directory().join("data");
    fs::remove_dir_all(&data_path).unwrap();
    fs::write(&data_path, "").unwrap();
    node.assert_command_fails(
        &["serve", "--no-discovery"],
        b"",
        data_path.to_str().unwrap(),
    );
    assert_eq!(read_identity(&node), expected);
}

/// A power loss leaves part of a temporary file, or the new version with the old data.
#[test]
fn an_interrupted_migration_continues_with_the_same_view() {
    let interruptions: [fn(&TestNode); 3] = [
        |_| {},
        |node| fs::write(node.data_directory().join(".tmpAbC123"), "{\"vers").unwrap(),
        |node| write_version(node, 2),
    ];
    let [expected, others @ ..] = interruptions.map(|interrupt_migration| {
        let mut node = copy_old_tablet();
        interrupt_migration(&node);
        node.start(&[]);
        node.wait_until_ready();
        assert_eq!(read_identity(&node)["version"], 2);
        get_hashes(&node, "latest")
    });
    assert_eq!(others, [expected.clone(), expected]);
}

#[test]
fn a_newer_version_is_refused_and_kept() {
    let node = copy_old_tablet();
    write_version(&node, 3);
    node.assert_command_fails(&["serve", "--no-discovery"], b"", "run a newer release");
    assert_eq!(read_identity(&node)["version"], 3);
}
