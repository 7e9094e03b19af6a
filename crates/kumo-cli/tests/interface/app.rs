//! `kumo app`: secrets on standard input, and the erasure of a removed device.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use serde_json::json;

use crate::support::{TIMEOUT, TestNode, build_receive, copy_directory, wait_until};

/// A device of which this test is the parent app.
struct AppDevice {
    node: TestNode,
    seed: [u8; 32],
    process: Option<(Child, mpsc::Receiver<String>)>,
}

impl AppDevice {
    fn join(hub: &TestNode, role: &str) -> Self {
        let mut device = Self {
            node: TestNode::create(),
            seed: kumo_node::generate_random_bytes(),
            process: None,
        };
        device.node.token = "the-token-of-the-app".to_owned();
        device.spawn(&["--join", "--site", "camp"]);
        device.send_line(
            hub.run_text(&["invite", "--name", "tablet", "--role", role], b"")
                .trim(),
        );
        let (process, _) = device.process.as_mut().unwrap();
        let _input = process.stdin.take();
        assert!(process.wait().unwrap().success());
        device
    }

    fn spawn(&mut self, arguments: &[&str]) {
        self.kill();
        let mut command =
            self.node
                .build_command(&["app", "--no-discovery", "--log-level", "warn"]);
        command
            .args([
                "--api",
                "127.0.0.1:0",
                "--listen",
                &self.node.listen_address,
            ])
            .args(arguments);
        command
            .arg("--runtime-dir")
            .arg(self.node.get_path("runtime"));
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (sender, events) = mpsc::channel();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        std::thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        self.process = Some((process, events));
        self.send_line(&format!("{} {}", hex::encode(self.seed), self.node.token));
    }

    /// Starts the device with links to `peers` only.
    fn start(&mut self, peers: &[&TestNode]) {
        self.kill();
        let peers = Vec::from_iter(peers.iter().map(|peer| &peer.listen_address));
        let settings = format!("configured_peers_only = true\npeers = {peers:?}");
        std::fs::write(self.node.data_directory().join("kumo.toml"), settings).unwrap();
        self.spawn(&[]);
        self.node.api_url = self.wait_for_event("ready");
    }

    fn send_line(&mut self, line: &str) {
        writeln!(
            self.process.as_mut().unwrap().0.stdin.as_mut().unwrap(),
            "{line}"
        )
        .unwrap();
    }

    /// Returns the text of the next event with the name `expected`. An earlier erasure fails the test.
    #[track_caller]
    fn wait_for_event(&self, expected: &str) -> String {
        loop {
            let line = self
                .process
                .as_ref()
                .unwrap()
                .1
                .recv_timeout(TIMEOUT)
                .unwrap();
            match line.split_once(' ').unwrap() {
                (name, text) if name == expected => return text.to_owned(),
                (name, _) => assert!(!["erased", "failed"].contains(&name), "{line}"),
            }
        }
    }

    #[track_caller]
    fn wait_until_erased(&self) {
        self.wait_for_event("erased");
        assert_eq!(list_files(&self.node.data_directory()), [] as [PathBuf; 0]);
    }

    /// Checks that the removed device still runs after its first three rounds of queries.
    #[track_caller]
    fn assert_data_is_kept(&self) {
        wait_until("the device knows of its removal", || {
            self.node.get("/v1/status").body["problems"]
                .to_string()
                .contains("was removed")
        });
        std::thread::sleep(Duration::from_secs(6));
        assert!(self.node.data_directory().join("data/wal").exists());
    }

    fn kill(&mut self) {
        if let Some((mut process, _)) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }
}

impl Drop for AppDevice {
    fn drop(&mut self) {
        self.kill();
    }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| list_files(&entry.unwrap().path()))
            .collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[test]
fn no_file_has_the_secrets_and_the_end_of_input_stops_the_node() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    device.start(&[&hub]);
    device.node.wait_for_same_view(&hub);
    device
        .node
        .write_confirmed(&[build_receive("camp", "water", 5)]);
    device.send_line("status");
    assert!(device.wait_for_event("status").contains("tablet (writer)"));
    // `wait` closes standard input.
    assert!(device.process.as_mut().unwrap().0.wait().unwrap().success());

    let hex_seed = hex::encode(device.seed);
    for path in list_files(&device.node.get_path("")) {
        let bytes = std::fs::read(&path).unwrap();
        for secret in [
            &device.seed,
            hex_seed.as_bytes(),
            device.node.token.as_bytes(),
        ] {
            assert_eq!(memchr::memmem::find(&bytes, secret), None, "{path:?}");
        }
    }
    device
        .node
        .assert_command_fails(&["serve", "--no-discovery"], b"", "secret_key is missing");
    device.seed[0] ^= 1;
    device.spawn(&[]);
    assert!(
        device
            .wait_for_event("failed")
            .contains("does not match public_key")
    );
}

#[test]
fn offline_writes_are_exported_without_the_key_and_the_directory_stays_usable() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    for quantity in [5, 7] {
        device.start(&[]);
        device.node.wait_until_ready();
        device.node.write(build_receive("camp", "water", quantity));
    }
    device.kill();
    let read_files = |device: &AppDevice| {
        let paths = list_files(&device.node.data_directory()).into_iter();
        BTreeMap::from_iter(paths.map(|path| (path.clone(), std::fs::read(path).unwrap())))
    };
    let files = read_files(&device);

    let bundle_path = device.node.get_path("bundle");
    let bundle_path = bundle_path.to_str().unwrap();
    let arguments = ["app", "--runtime-dir", "unused", "--export", bundle_path];
    device.node.run_text(&arguments, b"");
    assert!(read_files(&device) == files, "the export changed a file");
    hub.run_json(&["bundle", "import", bundle_path]);
    wait_until("the hub confirms both writes", || {
        hub.get_items("/v1/stock?view=confirmed")[0]["quantity"] == 12
    });

    device.start(&[&hub]);
    device.node.wait_until_ready();
    device
        .node
        .write_confirmed(&[build_receive("camp", "water", 1)]);
    assert_eq!(device.node.get_items("/v1/stock")[0]["quantity"], 13);
}

#[test]
fn removed_device_uploads_its_writes_and_then_erases_its_data() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    // Each start opens a log, and 17 of them need two queries.
    for quantity in 1..=17 {
        device.start(&[]);
        device.node.wait_until_ready();
        device.node.write(build_receive("camp", "water", quantity));
    }
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    device.wait_until_erased();
    assert_eq!(hub.get_items("/v1/conflicts").as_array().unwrap().len(), 17);

    // A crash during the deletion leaves such files.
    for name in ["erased/addresses", "identity.json"] {
        std::fs::write(device.node.data_directory().join(name), "").unwrap();
    }
    device.spawn(&[]);
    device.wait_until_erased();
}

#[test]
fn erasure_deletes_the_names_of_protected_items() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    hub.write_confirmed(&[json!({"type": "item.set", "item": "insulin", "protected": true})]);
    device.start(&[&hub]);
    let state_path = device.node.get_path("state");
    let has_restrictions = || {
        (list_files(&state_path).iter())
            .any(|path| path.to_string_lossy().ends_with(".restrictions-1.json"))
    };
    wait_until("the device stores the restriction", has_restrictions);
    device.kill();
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    device.wait_until_erased();
    assert!(!has_restrictions());
}

#[test]
fn removed_device_keeps_entries_of_another_member_until_they_are_confirmed() {
    let hub = TestNode::start_founder();
    let mut second_hub = start_hub(&hub, "hub-2");
    let mut device = AppDevice::join(&hub, "reader");
    let mut writer = hub.start_member("writer", &["writer"]);
    writer.disconnect();
    writer.write(build_receive("camp", "water", 5));
    let bundle_path = writer.get_path("bundle");
    writer.run_json(&["bundle", "export", bundle_path.to_str().unwrap()]);
    writer.kill();
    device.start(&[]);
    device.node.wait_until_ready();
    let request = device
        .node
        .build_request(reqwest::Method::POST, "/v1/bundle");
    crate::support::send_request(request.body(std::fs::read(bundle_path).unwrap())).expect_ok();
    device.kill();
    hub.run_json(&["member", "remove", "tablet"]);

    // Both hubs know of the removal and answer, but they confirm nothing while they are apart.
    second_hub.wait_for_same_view(&hub);
    let mut hub = hub;
    hub.disconnect();
    second_hub.disconnect();
    device.start(&[&hub, &second_hub]);
    device.wait_for_event("kept");
    device.wait_for_event("ready");
    device.node.wait_until_ready();
    assert_eq!(device.node.get_items("/v1/stock")[0]["quantity"], 5);

    second_hub.reconnect(&hub);
    device.wait_until_erased();
    assert_eq!(hub.get_items("/v1/stock?view=confirmed")[0]["quantity"], 5);
}

#[test]
fn refused_erasure_is_tried_again() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    let bundle_path = device.node.data_directory().join("unmerged-1.bundle");
    std::fs::write(&bundle_path, "").unwrap();
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    assert!(device.wait_for_event("kept").contains("former chain"));
    std::fs::remove_file(bundle_path).unwrap();
    device.wait_until_erased();
}

#[test]
fn erasure_needs_the_answers_of_a_majority() {
    let hub = TestNode::start_founder();
    let second_hub = start_hub(&hub, "hub-2");
    let mut device = AppDevice::join(&hub, "writer");
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    device.assert_data_is_kept();
    device.start(&[&hub, &second_hub]);
    device.wait_until_erased();
}

#[test]
fn removed_device_is_erased_after_most_hubs_have_moved() {
    let hub = TestNode::start_founder();
    let mut other_hubs = ["hub-2", "hub-3"].map(|name| start_hub(&hub, name));
    let mut device = AppDevice::join(&hub, "writer");
    for other_hub in &mut other_hubs {
        other_hub.disconnect();
        other_hub.reconnect(&hub);
    }
    hub.run_json(&["member", "remove", "tablet"]);
    device.spawn(&[]);
    device.wait_until_erased();
}

#[test]
fn removed_device_without_a_view_is_erased() {
    let hub = TestNode::start_founder();
    for _ in 0..3 {
        hub.write_until_snapshot();
    }
    let mut device = AppDevice::join(&hub, "writer");
    for name in ["data/view", "data/snapshot"] {
        std::fs::remove_dir_all(device.node.data_directory().join(name)).unwrap();
    }
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    device.wait_until_erased();
}

#[test]
fn the_app_is_told_before_the_node_releases_its_port() {
    let hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    hub.run_json(&["member", "remove", "tablet"]);
    device.start(&[&hub]);
    device.wait_for_event("stopping");
    device.wait_until_erased();
}

#[test]
fn removed_device_keeps_checkpoints_that_a_restored_hub_has_lost() {
    let mut hub = TestNode::start_founder();
    let mut device = AppDevice::join(&hub, "writer");
    hub.kill();
    copy_directory(&hub.data_directory(), &hub.get_path("backup"));
    hub.start(&["--site", "hub"]);
    device.start(&[&hub]);
    device.node.wait_for_same_view(&hub);
    device
        .node
        .write_confirmed(&[build_receive("camp", "water", 5)]);
    device.kill();

    hub.kill();
    std::fs::remove_dir_all(hub.data_directory()).unwrap();
    copy_directory(&hub.get_path("backup"), &hub.data_directory());
    hub.start(&["--site", "hub"]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    // The new chain gets longer than the device's.
    for quantity in 1..=4 {
        hub.write_confirmed(&[build_receive("hub", "rice", quantity)]);
    }
    hub.run_json(&["member", "remove", "tablet"]);
    assert_erasure_is_pending(&device);
}

#[test]
fn member_is_not_erased() {
    let hub = TestNode::start_founder();
    assert_erasure_is_pending(&AppDevice::join(&hub, "writer"));
}

/// Attempts the erasure of the stopped `device`, as it would after any peer's report of its removal.
#[track_caller]
fn assert_erasure_is_pending(device: &AppDevice) {
    let secrets = kumo_node::Secrets::new(device.seed, &device.node.token).unwrap();
    let directory =
        kumo_node::DataDirectory::new(device.node.data_directory()).with_secrets(secrets);
    let result = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(directory.erase_if_copied(&BTreeMap::new()));
    assert!(
        matches!(result, Ok(kumo_node::Erasure::Pending(_))),
        "{result:?}"
    );
}

fn start_hub(founder: &TestNode, name: &str) -> TestNode {
    let hub = founder.start_member(name, &["writer"]);
    let member = json!({"name": name, "public_key": hub.identity["public_key"], "roles": ["confirmer", "writer"]});
    founder.post("/v1/members", &member).expect_ok();
    hub
}
