//! Hubs that return with an empty or old disk, a leftover marker, or a copy of their marker.

use std::io::{BufRead, BufReader};
use std::{fs, path::Path, process::Stdio, time::Duration};

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, copy_directory, wait_until};

/// Longer than a rebooted hub looks for peers before it stands for election.
const ELECTION_DELAY: Duration = Duration::from_secs(7);

pub fn get_status(node: &TestNode) -> Value {
    node.get("/v1/status").expect_ok()
}

fn receive_rice(node: &TestNode) {
    node.write_confirmed(&[build_receive("north", "rice", 1)]);
}

pub fn add_two_hubs(founder: &TestNode) -> [TestNode; 2] {
    add_hubs(founder, ["hub-1", "hub-2"], None)
}

fn add_hubs<const COUNT: usize>(
    founder: &TestNode,
    names: [&str; COUNT],
    planned_count: Option<u8>,
) -> [TestNode; COUNT] {
    let hubs = names.map(|name| {
        let mut hub = founder.start_member(name, &["writer"]);
        if let Some(count) = planned_count {
            stop_and_set_plan(&mut hub, count);
            hub.start(&["--site", name, "--peer", &founder.listen_address]);
        }
        let member = json!({"name": name, "public_key": hub.identity["public_key"], "roles": ["confirmer", "writer"]});
        founder.post("/v1/members", &member).expect_ok();
        hub
    });
    receive_rice(founder);
    hubs.iter().for_each(|hub| hub.wait_for_same_view(founder));
    hubs
}

fn stop_and_set_plan(node: &mut TestNode, planned_count: u8) {
    assert!(node.terminate());
    let path = node.data_directory().join("kumo.toml");
    fs::write(path, format!("planned_hubs = {planned_count}")).unwrap();
}

pub fn power_off(node: &mut TestNode) {
    node.kill();
    fs::remove_dir_all(node.get_path(node.runtime_name)).unwrap();
}

pub fn wait_for_explanation(node: &TestNode, fragment: &str) {
    wait_until(&format!("confirmation_wait has {fragment:?}"), || {
        let status = get_status(node);
        status["confirmation_wait"]
            .as_str()
            .is_some_and(|text| text.contains(fragment))
    });
}

pub fn back_up(node: &TestNode, name: &str) {
    copy_directory(
        &node.get_path(name),
        &node.get_path(&format!("{name}.backup")),
    );
}

pub fn restore_backup(node: &TestNode, name: &str) {
    fs::remove_dir_all(node.get_path(name)).unwrap();
    copy_directory(
        &node.get_path(&format!("{name}.backup")),
        &node.get_path(name),
    );
}

pub fn wipe_data(node: &TestNode) {
    fs::remove_dir_all(node.data_directory().join("data")).unwrap();
}

fn assert_nothing_is_confirmed(node: &TestNode) {
    std::thread::sleep(ELECTION_DELAY);
    let path = "/v1/operations?wait=confirmed&timeout_ms=500";
    let response = node.post(path, &build_receive("south", "salt", 1));
    assert!(
        response.status == 503 || response.body["status"] == "tentative",
        "{}",
        response.body
    );
    assert_eq!(get_status(node)["quorum"], false);
}

/// Starts the stopped founder alone, and then the stopped `hubs`, whose history it must adopt.
fn check_founder_waits_for_hubs(founder: &mut TestNode, hubs: &mut [TestNode; 2]) {
    founder.start(&["--site", "hub"]);
    assert_nothing_is_confirmed(founder);
    assert_eq!(get_status(founder)["confirmer_state"], "recovering");
    for (hub, site) in hubs.iter_mut().zip(["hub-1", "hub-2"]) {
        hub.start(&["--site", site, "--peer", &founder.listen_address]);
    }
    wait_until("the founder votes again", || {
        get_status(founder)["confirmer_state"] == "current"
    });
    founder.wait_until_ready();
    receive_rice(founder);
    founder.wait_for_same_view(&hubs[0]);
    assert_eq!(founder.get_items("/v1/stock?item=rice")[0]["quantity"], 2);
}

fn check_founder_with_stale_tablet(lose_disk: fn(&TestNode)) {
    let mut founder = TestNode::start_founder();
    let mut tablet = founder.start_member("tablet", &["writer"]);
    assert!(tablet.terminate() && founder.terminate());
    back_up(&founder, "node");
    founder.start(&["--site", "hub"]);
    founder.wait_until_ready();
    let mut hubs = add_two_hubs(&founder);
    hubs.iter_mut().for_each(TestNode::kill);
    power_off(&mut founder);
    lose_disk(&founder);
    tablet.start(&["--site", "tablet", "--peer", &founder.listen_address]);
    check_founder_waits_for_hubs(&mut founder, &mut hubs);
}

#[test]
fn a_wiped_founder_does_not_resume_the_epoch_of_a_stale_tablet() {
    check_founder_with_stale_tablet(wipe_data);
}

#[test]
fn a_founder_restored_from_before_the_other_hubs_does_not_resume_its_epoch() {
    check_founder_with_stale_tablet(|founder| restore_backup(founder, "node"));
}

#[test]
fn three_restored_hubs_of_seven_do_not_resume_their_epoch_after_the_plan_was_raised() {
    check_restore_of_three_hubs_of_seven(restore_on_new_machine);
}

#[test]
fn three_rolled_back_volumes_of_seven_do_not_resume_their_epoch_after_the_plan_was_raised() {
    check_restore_of_three_hubs_of_seven(roll_back_volume);
}

#[test]
fn three_restored_hubs_of_seven_do_not_resume_their_epoch_without_a_plan() {
    check_restore_after_unplanned_growth(restore_on_new_machine);
}

#[test]
fn three_rolled_back_volumes_of_seven_do_not_resume_their_epoch_without_a_plan() {
    check_restore_after_unplanned_growth(roll_back_volume);
}

/// Only the inodes show the restore.
fn restore_on_new_machine(hub: &TestNode) {
    restore_backup(hub, "node");
    fs::remove_dir_all(hub.get_path("state")).unwrap();
}

/// As in an image of the volume or a backup of release 0.1.0, no inode shows the restore.
fn roll_back_volume(hub: &TestNode) {
    restore_backup(hub, "node");
    fs::remove_file(hub.data_directory().join("data/origin.inode")).unwrap();
}

/// Starts the hub `index`, with the earlier ones of `addresses` as its peers.
fn start_indexed_hub(hub: &mut TestNode, index: usize, addresses: &[String]) {
    let peers = addresses
        .iter()
        .take(index)
        .flat_map(|address| ["--peer", address]);
    let site = format!("hub-{index}");
    hub.start(&Vec::from_iter(peers.chain(["--site", &site])));
}

fn check_restore_after_unplanned_growth(restore_disk: fn(&TestNode)) {
    let founder = TestNode::start_founder();
    let [second, third] = add_two_hubs(&founder);
    let mut first_hubs = [founder, second, third];
    let addresses = first_hubs.each_ref().map(|hub| hub.listen_address.clone());
    first_hubs.iter_mut().for_each(power_off);
    for (index, hub) in first_hubs.iter_mut().enumerate() {
        back_up(hub, "node");
        start_indexed_hub(hub, index, &addresses);
    }
    // Without a plan a reboot needs the operator too, but it must not count as a loss of data.
    wait_for_explanation(&first_hubs[0], "(rebooted: hub, hub-1, hub-2)");
    first_hubs[0].run_json(&["confirmer", "trust-disk", "hub", "hub-1"]);
    first_hubs[0].wait_until_ready();
    receive_rice(&first_hubs[0]);
    assert_eq!(get_status(&first_hubs[0])["notices"], json!([]));
    let later_hubs = add_hubs(&first_hubs[0], ["hub-3", "hub-4", "hub-5", "hub-6"], None);
    check_restored_hubs_wait(first_hubs, later_hubs, restore_disk);
}

fn check_restore_of_three_hubs_of_seven(restore_disk: fn(&TestNode)) {
    check_restore_after_growth(restore_disk, &["--name", "hub"], Some(4));
    check_restore_after_growth(
        restore_disk,
        &["--name", "hub", "--planned-hubs", "4"],
        None,
    );
}

fn check_restore_after_growth(
    restore_disk: fn(&TestNode),
    init_arguments: &[&str],
    configured_count: Option<u8>,
) {
    let mut founder = TestNode::initialize(init_arguments);
    founder.start(&["--site", "hub"]);
    if let Some(count) = configured_count {
        stop_and_set_plan(&mut founder, count);
        founder.start(&["--site", "hub"]);
    }
    founder.wait_until_ready();
    let [second, third] = add_hubs(&founder, ["hub-1", "hub-2"], configured_count);
    let mut first_hubs = [founder, second, third];
    let addresses = first_hubs.each_ref().map(|hub| hub.listen_address.clone());
    let start_hub = |hub: &mut TestNode, index| start_indexed_hub(hub, index, &addresses);
    first_hubs.iter_mut().for_each(power_off);
    for (index, hub) in first_hubs.iter_mut().enumerate() {
        back_up(hub, "node");
        start_hub(hub, index);
    }
    // A reboot alone needs no operator.
    first_hubs[0].wait_until_ready();
    receive_rice(&first_hubs[0]);
    assert_eq!(get_status(&first_hubs[0])["notices"], json!([]));
    for (index, hub) in first_hubs.iter_mut().enumerate() {
        stop_and_set_plan(hub, 7);
        start_hub(hub, index);
        hub.wait_until_ready();
    }
    let mut later_hubs = add_hubs(
        &first_hubs[0],
        ["hub-3", "hub-4", "hub-5", "hub-6"],
        Some(7),
    );
    stop_and_set_plan(&mut later_hubs[0], 4);
    start_hub(&mut later_hubs[0], 3);
    later_hubs[0].wait_until_ready();
    assert!(
        later_hubs[0]
            .run_text(&["status"], b"")
            .contains("planned_hubs = 7")
    );
    check_restored_hubs_wait(first_hubs, later_hubs, restore_disk);
}

/// Restores `first_hubs` to before `later_hubs` were added. They must know of their loss, and wait for those.
fn check_restored_hubs_wait(
    mut first_hubs: [TestNode; 3],
    mut later_hubs: [TestNode; 4],
    restore_disk: fn(&TestNode),
) {
    let addresses = first_hubs.each_ref().map(|hub| hub.listen_address.clone());
    let start_hub = |hub: &mut TestNode, index| start_indexed_hub(hub, index, &addresses);
    wait_until("the first hubs have recorded the growth", || {
        first_hubs.iter().all(|hub| {
            let mut files = fs::read_dir(hub.get_path("state/kumo"))
                .into_iter()
                .flatten();
            files.any(|file| file.unwrap().metadata().unwrap().len() > 0)
        })
    });
    later_hubs.iter_mut().for_each(TestNode::kill);
    first_hubs.iter_mut().for_each(power_off);
    for (index, hub) in first_hubs.iter_mut().enumerate() {
        restore_disk(hub);
        // The loss must still be known after another reboot.
        start_hub(hub, index);
        power_off(hub);
        start_hub(hub, index);
    }
    assert_nothing_is_confirmed(&first_hubs[0]);
    wait_for_explanation(&first_hubs[0], "lost data: hub, hub-1, hub-2");
    for (hub, index) in later_hubs.iter_mut().zip(3..) {
        start_hub(hub, index);
    }
    receive_rice(&first_hubs[0]);
    first_hubs[0].wait_until_ready();
    assert_eq!(
        first_hubs[0].get_items("/v1/stock?item=rice")[0]["quantity"],
        4
    );
}

#[test]
fn rebooted_hubs_without_a_plan_wait_for_the_operator() {
    let mut founder = TestNode::start_founder();
    power_off(&mut founder);
    founder.start(&["--site", "hub"]);
    wait_for_explanation(&founder, "run `kumo confirmer trust-disk` on it");
    founder.run_json(&["confirmer", "trust-disk"]);
    founder.wait_until_ready();

    let mut hubs = add_two_hubs(&founder);
    hubs.iter_mut().for_each(power_off);
    power_off(&mut founder);
    founder.start(&["--site", "hub"]);
    for (hub, site) in hubs.iter_mut().zip(["hub-1", "hub-2"]) {
        hub.start(&["--site", site, "--peer", &founder.listen_address]);
    }
    assert_nothing_is_confirmed(&founder);
    wait_for_explanation(&founder, "(rebooted: hub, hub-1, hub-2)");
    founder.run_json(&["confirmer", "trust-disk", "hub", "hub-1"]);
    receive_rice(&founder);
}

#[test]
fn no_admin_promotes_past_the_plan_of_a_hub() {
    let mut hub = TestNode::start_founder();
    stop_and_set_plan(&mut hub, 1);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    let laptop = hub.start_member("laptop", &["admin", "writer"]);
    receive_rice(&laptop);
    let member = json!({"name": "laptop", "public_key": laptop.identity["public_key"], "roles": ["confirmer"]});
    for admin in [&hub, &laptop] {
        (admin.post("/v1/members", &member)).assert_error(409, "plan_exceeded", "planned_hubs");
    }
    assert_eq!(get_status(&laptop)["confirmer_state"], Value::Null);
}

#[test]
fn a_database_that_has_outgrown_its_plan_replaces_a_hub_and_adds_none() {
    let mut founder = TestNode::initialize(&["--name", "hub", "--planned-hubs", "2"]);
    let settings_path = founder.data_directory().join("kumo.toml");
    fs::write(settings_path, "planned_hubs = 3").unwrap();
    founder.start(&["--site", "hub"]);
    founder.wait_until_ready();
    let _hubs = add_hubs(&founder, ["hub-1", "hub-2"], Some(3));
    // Earlier releases grew without the setting.
    assert!(founder.terminate());
    fs::write(founder.data_directory().join("kumo.toml"), "").unwrap();
    founder.start(&["--site", "hub"]);
    founder.wait_until_ready();
    receive_rice(&founder);
    founder.run_json(&["member", "remove", "hub-2"]);
    let _replacement = add_hubs(&founder, ["hub-3"], None);
    let extra = founder.start_member("hub-4", &["writer"]);
    let member = json!({"name": "hub-4", "public_key": extra.identity["public_key"], "roles": ["confirmer"]});
    (founder.post("/v1/members", &member)).assert_error(409, "plan_exceeded", "planned_hubs");
}

/// Copies the files of `source` whose size or modification time differs in `target`, as `rsync -a` does.
fn copy_changed_files(source: &Path, target: &Path) {
    let describe_file = |path: &Path| {
        let metadata = fs::metadata(path).ok()?;
        Some((metadata.len(), metadata.modified().ok()))
    };
    if source.is_dir() && target.is_dir() {
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            copy_changed_files(&entry.path(), &target.join(entry.file_name()));
        }
    } else if describe_file(source) != describe_file(target) {
        copy_directory(source, target);
    }
}

#[test]
fn a_restore_of_only_the_changed_files_counts_as_lost_data() {
    for is_stopped_for_backup in [true, false] {
        let mut hub = TestNode::start_founder();
        receive_rice(&hub);
        if is_stopped_for_backup {
            assert!(hub.terminate());
            back_up(&hub, "node");
            hub.start(&[]);
            hub.wait_until_ready();
        } else {
            // `cp` fails if the running node renames a file that it has listed.
            hub.run_while_paused(|| back_up(&hub, "node"));
        }
        // The backup must be older than the resolution of file times.
        std::thread::sleep(Duration::from_millis(100));
        receive_rice(&hub);
        power_off(&mut hub);
        copy_changed_files(&hub.get_path("node.backup"), &hub.get_path("node"));
        hub.start(&[]);
        wait_for_explanation(&hub, "lost data: hub");
    }
}

#[test]
fn failed_starts_do_not_hide_a_truncated_wal() {
    let mut hub = TestNode::start_founder();
    assert!(hub.terminate());
    // A truncation between two frames leaves no damaged frame, so only the synced end shows it.
    let path = hub.data_directory().join("data/wal/0000000000000000.wal");
    let first_frames = fs::read(&path).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    receive_rice(&hub);
    power_off(&mut hub);
    fs::write(path, first_frames).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve = [
        "serve",
        "--no-discovery",
        "--api=127.0.0.1:0",
        "--listen",
        &address,
    ];
    (0..20).for_each(|_| hub.assert_command_fails(&serve, b"", &address));
    hub.start(&[]);
    let status = get_status(&hub);
    assert!(
        status["confirmation_wait"]
            .to_string()
            .contains("lost data: hub"),
        "{status}"
    );
}

#[test]
fn a_founder_that_reboots_before_its_first_start_saves_writes_and_does_not_vote() {
    let mut hub = TestNode::initialize(&["--name", "hub"]);
    fs::remove_dir_all(hub.get_path(hub.runtime_name)).unwrap();
    hub.start(&[]);
    wait_until("the hub has a view", || {
        hub.get("/v1/stock?timeout_ms=100").status == 200
    });
    hub.write(build_receive("north", "rice", 1));
    let status = get_status(&hub);
    assert_eq!(status["confirmer_state"], "recovering");
    assert_eq!(status["confirmed_length"], 0);

    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    receive_rice(&hub);
    assert_eq!(hub.get_items("/v1/stock?view=confirmed")[0]["quantity"], 2);
}

/// Such a disk equals an image from before the first start.
#[test]
fn a_first_disk_without_its_marker_does_not_resume_under_a_plan_of_one_hub() {
    let mut hub = TestNode::initialize(&["--name", "hub", "--planned-hubs", "1"]);
    fs::remove_dir_all(hub.get_path(hub.runtime_name)).unwrap();
    for _ in 0..2 {
        hub.start(&[]);
        wait_until("the hub has a view", || {
            hub.get("/v1/stock?timeout_ms=100").status == 200
        });
        // A hub that resumes by its plan searches for peers for 5 s.
        let path = "/v1/operations?wait=confirmed&timeout_ms=7000";
        let receipt = hub.post(path, &build_receive("north", "rice", 1));
        assert_eq!(receipt.body["status"], "tentative");
        assert_eq!(get_status(&hub)["confirmer_state"], "recovering");
        power_off(&mut hub);
    }
    hub.start(&[]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    receive_rice(&hub);
    wait_until("all three writes are confirmed", || {
        hub.get_items("/v1/stock?view=confirmed")[0]["quantity"] == 3
    });
}

#[test]
fn an_image_from_before_the_first_start_does_not_vote() {
    for runtime_name in ["runtime", "other-runtime"] {
        let mut hub = TestNode::initialize(&["--name", "hub"]);
        // Moving the directory keeps the inodes and change times of its files, as an image does.
        let (data_path, image_path) = (hub.data_directory().join("data"), hub.get_path("image"));
        fs::rename(&data_path, &image_path).unwrap();
        hub.start(&[]);
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        hub.wait_until_ready();
        receive_rice(&hub);
        power_off(&mut hub);
        wipe_data(&hub);
        fs::rename(&image_path, &data_path).unwrap();
        hub.runtime_name = runtime_name;
        hub.start(&[]);
        assert_eq!(get_status(&hub)["confirmer_state"], "recovering");
    }
}

#[test]
fn a_hub_neither_votes_nor_starts_without_the_medium_of_its_marker() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let [mount_path, medium_path] = ["mount", "medium"].map(|name| root.path().join(name));
    fs::create_dir(&mount_path).unwrap();
    let mut hub = TestNode::initialize(&["--name", "hub"]);
    let setting = format!("durable_marker_directory = {mount_path:?}");
    fs::write(hub.data_directory().join("kumo.toml"), setting).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    receive_rice(&hub);
    fs::rename(&mount_path, &medium_path).unwrap();
    fs::create_dir(&mount_path).unwrap();
    let path = "/v1/operations?wait=confirmed&timeout_ms=1000";
    let receipt = hub.post(path, &build_receive("south", "salt", 1));
    assert_eq!(receipt.body["status"], "tentative");
    power_off(&mut hub);
    let serve = [
        "serve",
        "--no-discovery",
        "--api=127.0.0.1:0",
        "--listen=127.0.0.1:0",
    ];
    hub.assert_command_fails(&serve, b"", "mount its medium");
    // Nor does it start with an empty disk, however often that is tried.
    let (data_path, saved_path) = (hub.data_directory().join("data"), hub.get_path("saved"));
    fs::rename(&data_path, &saved_path).unwrap();
    (0..2).for_each(|_| hub.assert_command_fails(&serve, b"", "mount its medium"));
    wipe_data(&hub);
    fs::rename(&saved_path, &data_path).unwrap();
    fs::rename(&medium_path, &mount_path).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    receive_rice(&hub);
}

fn check_leftover_marker(is_marker_used: bool, lose_disk: fn(&TestNode)) {
    let mut founder = match is_marker_used {
        true => TestNode::start_founder(),
        false => TestNode::initialize(&["--name", "hub"]),
    };
    founder.kill();
    back_up(&founder, "node");
    founder.runtime_name = "other-runtime";
    founder.start(&["--site", "hub"]);
    if is_marker_used {
        founder.run_json(&["confirmer", "trust-disk"]);
    } else {
        assert!(
            !founder
                .run_text(&["status", "--wait"], b"")
                .contains("trust-disk")
        );
    }
    founder.wait_until_ready();
    let mut hubs = add_two_hubs(&founder);
    hubs.iter_mut().for_each(TestNode::kill);
    founder.kill();
    lose_disk(&founder);
    founder.runtime_name = "runtime";
    check_founder_waits_for_hubs(&mut founder, &mut hubs);
}

#[test]
fn the_unused_marker_of_init_does_not_vouch_for_a_wiped_founder() {
    check_leftover_marker(false, wipe_data);
}

#[test]
fn the_unused_marker_of_init_does_not_vouch_for_a_backup_from_before_the_first_start() {
    check_leftover_marker(false, |founder| restore_backup(founder, "node"));
}

#[test]
fn a_marker_in_a_former_runtime_directory_does_not_vouch_for_a_backup_of_its_time() {
    check_leftover_marker(true, |founder| restore_backup(founder, "node"));
}

#[test]
fn a_hub_that_is_restored_together_with_its_marker_does_not_vote() {
    let mut founder = TestNode::start_founder();
    let [mut reverted, mut lagging] = add_two_hubs(&founder);
    lagging.kill();
    reverted.kill();
    for name in ["node", "runtime"] {
        back_up(&reverted, name);
    }
    reverted.start(&["--site", "hub-1", "--peer", &founder.listen_address]);
    receive_rice(&founder);
    founder.kill();
    reverted.kill();
    for name in ["node", "runtime"] {
        restore_backup(&reverted, name);
    }
    reverted.start(&["--site", "hub-1"]);
    lagging.start(&["--site", "hub-2", "--peer", &reverted.listen_address]);
    assert_nothing_is_confirmed(&lagging);

    founder.start(&["--site", "hub", "--peer", &reverted.listen_address]);
    receive_rice(&lagging);
    assert_eq!(lagging.get_items("/v1/stock?item=rice")[0]["quantity"], 3);
}

#[test]
fn a_wiped_single_hub_is_restored_by_a_whole_bundle_after_a_truncated_one() {
    let mut hub = TestNode::initialize(&["--name", "hub", "--planned-hubs", "1"]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    for batch in 0..8_u128 {
        let build_put = |index: u128| {
            let words =
                (0..100).map(|word| (batch << 40 | index << 20 | word << 1 | 1).wrapping_pow(41));
            let value = String::from_iter(words.map(|word| format!("{word:x}")));
            json!({"type": "kv.put", "key": format!("{batch}-{index}"), "value": value})
        };
        hub.write_confirmed(&Vec::from_iter((0..400).map(build_put)));
    }
    let expected_hash = hub.get("/v1/digest").expect_ok()["view_hash"].take();
    let paths = ["whole.kumo", "truncated.kumo"].map(|name| hub.get_path(name));
    let [whole, truncated] = paths.each_ref().map(|path| path.to_str().unwrap());
    hub.run_json(&["bundle", "export", whole]);
    let bytes = fs::read(whole).unwrap();
    fs::write(truncated, &bytes[..bytes.len() * 3 / 4]).unwrap();
    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&["--site", "hub"]);

    hub.assert_command_fails(&["bundle", "import", truncated], b"", "truncated");
    assert_ne!(get_status(&hub)["checkpoint_count"], 0);
    assert_nothing_is_confirmed(&hub);
    assert_eq!(get_status(&hub)["state"], "catching_up");
    hub.assert_command_fails(&["confirmer", "trust-disk"], b"", "partly imported");

    hub.run_json(&["bundle", "import", whole]);
    hub.wait_until_ready();
    assert_eq!(
        hub.get("/v1/digest").expect_ok()["view_hash"],
        expected_hash
    );
    wait_for_explanation(&hub, "lost data: hub");
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    receive_rice(&hub);
    assert_eq!(get_status(&hub)["problems"], json!([]));

    // The loss is over, so the only planned hub resumes by itself after a reboot.
    power_off(&mut hub);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    receive_rice(&hub);
}

#[test]
fn a_hub_keeps_voting_after_its_runtime_directory_is_gone_for_good() {
    let hub = TestNode::start_founder();
    receive_rice(&hub);
    fs::remove_dir_all(hub.get_path("runtime")).unwrap();
    fs::write(hub.get_path("runtime"), "not a directory").unwrap();
    receive_rice(&hub);
}

#[test]
fn a_device_names_the_hubs_and_an_admin_vouches_for_a_rebooted_one() {
    let mut founder = TestNode::start_founder();
    let [mut rebooted, mut stopped] = add_two_hubs(&founder);
    let admin = founder.start_member("laptop", &["admin", "writer"]);
    stopped.kill();
    power_off(&mut rebooted);
    rebooted.start(&["--site", "hub-1", "--peer", &founder.listen_address]);
    for node in [&founder, &rebooted, &admin] {
        wait_for_explanation(node, "(unreachable: hub-2; rebooted: hub-1)");
        wait_for_explanation(node, "trust-disk");
    }
    rebooted.assert_command_fails(&["confirmer", "trust-disk", "hub-1"], b"", "admin role");
    admin.assert_command_fails(
        &["confirmer", "trust-disk", "laptop"],
        b"",
        "not a confirmer",
    );
    admin.run_json(&["confirmer", "trust-disk", "hub-1"]);
    receive_rice(&admin);

    power_off(&mut founder);
    wipe_data(&founder);
    founder.start(&["--site", "hub", "--peer", &rebooted.listen_address]);
    wait_for_explanation(&admin, "(unreachable: hub-2; lost data: hub)");
    admin.assert_command_fails(&["confirmer", "trust-disk", "hub"], b"", "has lost data");
}

#[test]
fn a_durable_marker_tells_a_reboot_from_a_restore() {
    let medium = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut hub = TestNode::initialize(&["--name", "hub"]);
    let settings_path = hub.data_directory().join("kumo.toml");
    fs::write(&settings_path, "durable_marker_directory = \".\"").unwrap();
    let serve = [
        "serve",
        "--no-discovery",
        "--api",
        "127.0.0.1:0",
        "--listen",
        "127.0.0.1:0",
    ];
    hub.assert_command_fails(&serve, b"", "another medium");
    fs::write(
        &settings_path,
        format!("durable_marker_directory = {:?}", medium.path()),
    )
    .unwrap();
    for index in 0..2 {
        hub.start(&[]);
        assert_eq!(get_status(&hub)["confirmer_state"], "current");
        hub.wait_until_ready();
        receive_rice(&hub);
        power_off(&mut hub);
        if index == 0 {
            back_up(&hub, "node");
        }
    }
    restore_backup(&hub, "node");
    hub.start(&[]);
    wait_for_explanation(&hub, "lost data: hub");
    assert_eq!(get_status(&hub)["state"], "catching_up");

    medium.close().unwrap();
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    assert!(
        get_status(&hub)["problems"]
            .to_string()
            .contains("cannot write the boot marker")
    );
}

#[test]
fn a_backup_from_before_the_durable_marker_does_not_start_without_its_medium() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let mount_path = root.path().join("mount");
    fs::create_dir(&mount_path).unwrap();
    let mut hub = TestNode::start_founder();
    assert!(hub.terminate());
    back_up(&hub, "node/data");
    let setting = format!("durable_marker_directory = {mount_path:?}");
    fs::write(hub.data_directory().join("kumo.toml"), setting).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    receive_rice(&hub);
    power_off(&mut hub);
    restore_backup(&hub, "node/data");
    fs::rename(&mount_path, root.path().join("medium")).unwrap();
    fs::create_dir(&mount_path).unwrap();

    let mut command = hub.build_command(&["serve", "--json", "--no-discovery"]);
    command.args(["--api=127.0.0.1:0", "--listen=127.0.0.1:0"]);
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(process.stdout.as_mut().unwrap())
        .lines()
        .next();
    process.kill().unwrap();
    process.wait().unwrap();
    let output: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    assert!(
        output["api_url"].is_null(),
        "the hub started without the medium of its marker"
    );
    assert!(output.to_string().contains("mount its medium"), "{output}");
}

#[test]
fn a_restored_or_wiped_only_hub_dials_the_device_in_its_peer_option() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    wait_until("the hub has stored the device's address", || {
        let bytes = fs::read(hub.get_path("node/data/addresses")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).contains(&device.listen_address)
    });
    assert!(hub.terminate());
    back_up(&hub, "node");
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    receive_rice(&hub);
    device.wait_for_same_view(&hub);
    assert!(hub.terminate() && device.terminate());
    // The device keeps its address, and dials no node.
    let settings_path = device.data_directory().join("kumo.toml");
    fs::write(settings_path, "configured_peers_only = true").unwrap();
    device.start(&["--site", "tablet"]);
    device.wait_until_ready();

    for is_wiped in [false, true] {
        match is_wiped {
            true => wipe_data(&hub),
            false => restore_backup(&hub, "node"),
        }
        hub.start(&["--site", "hub", "--peer", &device.listen_address]);
        wait_until("the hub has the device's checkpoints", || {
            get_status(&hub)["checkpoint_count"] == get_status(&device)["checkpoint_count"]
        });
        hub.wait_until_ready();
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        hub.wait_for_same_view(&device);
        assert_eq!(hub.get_items("/v1/stock?item=rice")[0]["quantity"], 1);
        assert!(hub.terminate());
    }
}
