//! The format version of a data directory.

use std::fs;

use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path, get_hashes};
use crate::support::{TestNode, wait_until};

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
    assert_eq!(std::mem::replace(&mut expected["version"], 4.into()), 1);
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
    let interruptions: [fn(&TestNode); 5] = [
        |_| {},
        |node| fs::write(node.data_directory().join(".tmpAbC123"), "{\"vers").unwrap(),
        |node| write_version(node, 2),
        |node| write_version(node, 3),
        |node| write_version(node, 4),
    ];
    let [expected, others @ ..] = interruptions.map(|interrupt_migration| {
        let mut node = copy_old_tablet();
        interrupt_migration(&node);
        node.start(&[]);
        node.wait_until_ready();
        assert_eq!(read_identity(&node)["version"], 4);
        get_hashes(&node, "latest")
    });
    assert_eq!(others, [(); 4].map(|()| expected.clone()));
}

#[test]
fn a_newer_version_is_refused_and_kept() {
    let node = copy_old_tablet();
    write_version(&node, 5);
    node.assert_command_fails(&["serve", "--no-discovery"], b"", "run a newer release");
    assert_eq!(read_identity(&node)["version"], 5);
}

#[test]
fn killed_nodes_of_release_0_2_0_open_whole_and_merge_by_link_and_by_bundle() {
    let get_path = |name| get_fixture_path("../rules-4").join(name);
    for uses_bundles in [false, true] {
        let [hub, mut tablet] = [
            ("hub", "0ec559ac18d3e980925edbff99c401c9"),
            ("tablet", "8cf2db92f74ddd4d168785e01ef70e00"),
        ]
        .map(|(name, expected_hash)| {
            let mut node = copy_fixture(&get_path(name));
            node.start(&[]);
            node.wait_until_ready();
            assert_eq!(get_hashes(&node, "latest")[1], expected_hash);
            node
        });
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        if uses_bundles {
            for (node, name) in [(&hub, "tablet.bundle"), (&tablet, "hub.bundle")] {
                node.run_json(&["bundle", "import", get_path(name).to_str().unwrap()]);
            }
        } else {
            tablet.kill();
            tablet.start(&["--peer", &hub.listen_address]);
        }
        for (node, view) in [(&hub, "confirmed"), (&tablet, "latest")] {
            wait_until("the backlog has merged once", || {
                node.get(&format!("/v1/stock?view={view}")).body["items"][0]["quantity"]
                    == json!(75)
            });
        }
    }
}

#[test]
fn a_takeover_without_confirmation_does_not_migrate_the_directory() {
    let node = copy_old_tablet();
    let arguments = ["recover", "takeover", "--confirmer", "tablet"];
    node.assert_command_fails(&arguments, b"", "nothing was changed");
    assert_eq!(read_identity(&node)["version"], 1);
}

#[test]
fn an_upgraded_device_of_release_0_2_0_delivers_the_backlog_of_another_once() {
    let get_path = |name| get_fixture_path("../carried-backlog").join(name);
    let mut hub = copy_fixture(&get_path("hub"));
    hub.start(&[]);
    hub.wait_until_ready();
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    let wait_for_quantity = |node: &TestNode, quantity: u64| {
        wait_until("each write is confirmed once", || {
            node.get("/v1/stock?view=confirmed").body["items"][0]["quantity"] == json!(quantity)
        });
    };
    let [mut carrier, mut tablet] = ["carrier", "tablet"].map(|name| copy_fixture(&get_path(name)));
    carrier.start(&["--peer", &hub.listen_address]);
    wait_for_quantity(&hub, 11);
    hub.run_json(&[
        "bundle",
        "import",
        get_path("tablet.bundle").to_str().unwrap(),
    ]);
    wait_for_quantity(&hub, 111);
    tablet.start(&["--peer", &hub.listen_address]);
    for node in [&carrier, &tablet, &hub] {
        wait_for_quantity(node, 111);
    }
}
