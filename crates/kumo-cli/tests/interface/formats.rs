//! Data that format version 1 stored still opens.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{TestNode, copy_directory, send_request, wait_until};

const TABLET_ENTRY_ID: &str = "416da479616c6be40d55982ba978748c:0";
const HUB_HASHES: [&str; 2] = [
    "f4eeafe47ae77338af6328849c52a958",
    "d9b1df4148a61fe89fc63e90ff8185aa",
];
const TABLET_HASHES: [&str; 2] = [
    "e95bc91cc5f12bd20481c6dd33322e1d",
    "52d6cf658a6dc023391d01930f8a5624",
];
const HUB_BUNDLE_HASHES: [&str; 2] = [
    "7a97666c7f108d3b31dde4e578c67302",
    "60659083b9a600d6468d1d6a4b56470f",
];

pub fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures/format-1")
        .join(name)
}

fn start_fixture(name: &str) -> TestNode {
    start_copy(&get_fixture_path(name), &[])
}

/// Starts a copy of the node `name` of a small database that has version 1 of the rules.
pub fn start_with_first_rules(name: &str, arguments: &[&str]) -> TestNode {
    start_copy(&get_fixture_path("../rules-1").join(name), arguments)
}

/// Replaces each file `NAME.zst` in `directory` and its subdirectories by `NAME`.
fn decompress_files(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            decompress_files(&path);
        } else if path.extension().is_some_and(|extension| extension == "zst") {
            let bytes = zstd::decode_all(fs::File::open(&path).unwrap()).unwrap();
            fs::write(path.with_extension(""), bytes).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
}

pub fn copy_fixture(source: &Path) -> TestNode {
    let mut node = TestNode::create();
    let directory = node.data_directory();
    copy_directory(source, &directory);
    decompress_files(&directory);
    for secret in ["identity.json", "api-token"] {
        fs::set_permissions(directory.join(secret), fs::Permissions::from_mode(0o600)).unwrap();
    }
    node.token = fs::read_to_string(directory.join("api-token"))
        .unwrap()
        .trim()
        .to_owned();
    node.identity =
        serde_json::from_slice(&fs::read(directory.join("identity.json")).unwrap()).unwrap();
    node
}

fn start_copy(source: &Path, arguments: &[&str]) -> TestNode {
    let mut node = copy_fixture(source);
    node.start(arguments);
    node.wait_until_ready();
    assert_eq!(node.get("/v1/status").expect_ok()["problems"], json!([]));
    node
}

pub fn get_hashes(node: &TestNode, view: &str) -> [Value; 2] {
    let digest = node.get(&format!("/v1/digest?view={view}")).expect_ok();
    ["order_hash", "view_hash"].map(|name| digest[name].clone())
}

#[test]
fn a_device_opens_with_its_view_its_unconfirmed_write_and_its_idempotency_key() {
    let tablet = start_fixture("tablet");
    assert_eq!(get_hashes(&tablet, "confirmed"), HUB_HASHES);
    assert_eq!(get_hashes(&tablet, "latest"), TABLET_HASHES);
    let applied_count = tablet.get("/v1/status").expect_ok()["entries_applied"].as_u64();
    assert_eq!(applied_count, Some(1), "the stored view was rebuilt");

    let body =
        r#"{"type":"stock.issue","site":"north","item":"item-0","quantity":2,"reservation":"r1"}"#;
    let request = tablet.build_request(Method::POST, "/v1/operations");
    let request = request
        .header("Content-Type", "application/json")
        .header("Idempotency-Key", "first");
    assert_eq!(
        send_request(request.body(body)).expect_ok()["id"],
        TABLET_ENTRY_ID
    );
}

#[test]
fn a_hub_opens_with_its_history_and_snapshot_and_confirms_a_bundle() {
    let hub = start_fixture("hub");
    assert_eq!(get_hashes(&hub, "confirmed")[1], HUB_HASHES[1]);
    assert_eq!(
        hub.get_items("/v1/history?limit=1")[0]["kind"],
        "membership"
    );
    assert_eq!(
        hub.get_items("/v1/history?from=70002&limit=1")[0]["operation"]["title"],
        "Zählen"
    );
    assert_eq!(hub.get("/v1/status").expect_ok()["snapshot_length"], 70_001);

    hub.run_json(&["confirmer", "trust-disk"]);
    hub.run_json(&[
        "bundle",
        "import",
        get_fixture_path("tablet.bundle").to_str().unwrap(),
    ]);
    wait_until("the bundle's entry is confirmed", || {
        get_hashes(&hub, "confirmed")[1] == TABLET_HASHES[1]
    });
}

#[test]
fn a_bundle_with_every_operation_type_gives_the_view_of_its_writer() {
    let tablet = start_fixture("tablet");
    let path = get_fixture_path("hub.bundle");
    tablet.run_json(&["bundle", "import", path.to_str().unwrap()]);
    wait_until("the bundle's checkpoints are applied", || {
        tablet.get("/v1/status").expect_ok()["confirmed_length"] == 70_208
    });
    assert_eq!(get_hashes(&tablet, "confirmed"), HUB_BUNDLE_HASHES);
}

#[test]
fn a_sealed_segment_wal_blocks_and_a_spilled_overlay_open_whole() {
    let mut tablet = start_fixture("../spilled-1");
    let assert_views = |tablet: &TestNode| {
        let expected = [
            "4aa83c247c5fbc0ce9e0ae5f11b37d92",
            "20c5448270b562cec115cb7c06e01a98",
        ];
        assert_eq!(get_hashes(tablet, "confirmed"), expected);
        let expected = [
            "33126c07c4da28f18b810c5ea18ff0ae",
            "977d0026a0fb347b83fbe93bb6b6d085",
        ];
        assert_eq!(get_hashes(tablet, "latest"), expected);
        assert_eq!(tablet.get_quantities(""), json!({"north/rice/": 4918}));
    };
    assert_views(&tablet);

    // Without its view store, the node replays the sealed segment.
    tablet.kill();
    fs::remove_dir_all(tablet.data_directory().join("data/view")).unwrap();
    tablet.start(&[]);
    tablet.wait_until_ready();
    assert_views(&tablet);
}
