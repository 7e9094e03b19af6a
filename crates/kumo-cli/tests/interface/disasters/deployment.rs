//! The recipes that install, grow and upgrade a deployment, with a snapshot and pruned devices.

use super::pruned_fleet::wait_until_current;
use super::*;
use crate::formats::{copy_fixture, get_fixture_path, get_hashes};

const MANUAL: &str = include_str!("../../../../../docs/operations.md");
const SERVICE: &str = include_str!("../../../../../deploy/kumo.service");

fn list_unit_values(key: &'static str) -> impl Iterator<Item = &'static str> {
    let values = SERVICE
        .lines()
        .filter_map(move |line| line.strip_prefix(key)?.strip_prefix('='));
    values.flat_map(str::split_whitespace)
}

fn list_command_words(prefix: &str) -> impl Iterator<Item = &'static str> + use<> {
    MANUAL
        .lines()
        .find(|line| line.starts_with(prefix))
        .unwrap()
        .split(' ')
}

/// The counterpart of the absolute `path` in the temporary directory of `node`.
fn map_path(node: &TestNode, path: &str) -> std::path::PathBuf {
    let data_path = list_unit_values("ExecStart")
        .skip_while(|word| *word != "--data-dir")
        .nth(1);
    match Some(path) == data_path {
        true => node.data_directory(),
        false => node.get_path(&path[1..]),
    }
}

fn set_environment(node: &mut TestNode, words: impl Iterator<Item = &'static str>) {
    let variables = words
        .filter_map(|word| word.split_once('='))
        .filter(|(_, value)| value.starts_with('/'));
    node.environment =
        Vec::from_iter(variables.map(|(name, path)| (name, map_path(node, path).into())));
}

/// Starts `hub` with the environment and the options of the unit, and then gives its commands those of the alias.
fn start_service(hub: &mut TestNode) {
    set_environment(hub, list_unit_values("Environment"));
    let words = Vec::from_iter(list_unit_values("ExecStart"));
    assert_eq!(words[..3], ["/usr/local/bin/kumo", "serve", "--data-dir"]);
    hub.start(&words[4..]);
    set_environment(hub, list_command_words("alias kumo="));
}

fn start_pruned_device(hub: &TestNode, name: &str) -> TestNode {
    let device = hub.start_member(name, &["writer"]);
    assert_eq!(device.get("/v1/history?from=0").status, 410);
    device
}

fn write_offline_and_reconnect(device: &mut TestNode, hub: &TestNode) {
    restart_node(device, "camp", &[]);
    device.write(build_receive("south", "salt", 1));
    restart_node(device, "camp", &[&hub.listen_address]);
}

/// "Install a node as a service", without systemd or a second user.
#[test]
fn the_recipe_for_a_service_detects_a_reboot_but_no_restart() {
    let mut hub = TestNode::create();
    let paths =
        Vec::from_iter(list_command_words("sudo install -d").filter(|word| word.starts_with('/')));
    let expected_paths = (list_unit_values("StateDirectory")
        .map(|name| format!("/var/lib/{name}")))
    .chain(list_unit_values("RuntimeDirectory").map(|name| format!("/run/{name}")));
    assert_eq!(paths, Vec::from_iter(expected_paths));
    for path in paths {
        use std::os::unix::fs::DirBuilderExt;
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(map_path(&hub, path))
            .unwrap();
    }
    set_environment(&mut hub, list_command_words("alias kumo="));
    hub.set_up(&["init", "--name", "hub-00", "--site", "hub-00"]);
    start_service(&mut hub);
    hub.wait_until_ready();
    hub.write_until_snapshot();
    let mut tablet = start_pruned_device(&hub, "tablet");
    for is_reboot in [false, true] {
        hub.kill();
        if is_reboot {
            fs::remove_dir_all(hub.get_path("run")).unwrap();
        }
        start_service(&mut hub);
        write_offline_and_reconnect(&mut tablet, &hub);
        if is_reboot {
            wait_for_explanation(&hub, "trust-disk");
            hub.run_json(&["confirmer", "trust-disk"]);
        }
        tablet.wait_for_same_view(&hub);
    }
    assert_eq!(hub.get_quantities("?view=confirmed")["south/salt/"], 2);
}

/// Steps 1 to 3 of "Deploy 15 hubs".
#[test]
fn the_recipe_for_15_hubs_confirms_with_8_of_them() {
    let mut founder = TestNode::initialize(&["--name", "hub-00", "--site", "hub-00"]);
    founder.start(&[]);
    founder.wait_until_ready();
    founder.write_until_snapshot();
    let mut tablet = start_pruned_device(&founder, "tablet");
    let database = founder.identity["database_id"].as_str().unwrap();
    let (peer, mut hubs) = (format!("hub-00={}", founder.listen_address), Vec::new());
    for index in 1..15 {
        let name = format!("hub-{index:02}");
        let mut hub =
            TestNode::initialize(&["--database", database, "--site", &name, "--peer", &peer]);
        let key = hub.identity["public_key"].as_str().unwrap().to_owned();
        founder.run_json(&["member", "add", &key, "--name", &name, "--role", "writer"]);
        hub.start(&[]);
        hubs.push(hub);
    }
    for (index, hub) in (1..).zip(&hubs) {
        if index % 4 == 0 {
            write_offline_and_reconnect(&mut tablet, hub);
        }
        let (key, name) = (
            hub.identity["public_key"].as_str().unwrap(),
            format!("hub-{index:02}"),
        );
        let mut arguments = vec!["member", "add", key, "--name", &name];
        arguments.extend(["--role", "confirmer", "--role", "writer"]);
        if index == 14 {
            arguments.extend(["--role", "admin"]);
        }
        founder.run_until_accepted(&arguments, crate::support::TRANSIENT_CHANGE_CODES);
    }
    hubs.iter().for_each(wait_until_current);
    founder.kill();
    hubs.drain(..6);
    write_offline_and_reconnect(&mut tablet, &hubs[0]);
    for hub in &hubs {
        tablet.wait_for_same_view(hub);
        assert_eq!(hub.get_quantities("?view=confirmed")["south/salt/"], 4);
        wait_until("the hub serves the oldest history", || {
            hub.get("/v1/history?from=0&limit=1").status == 200
        });
    }
    assert_eq!(
        hubs[7].run_json(&["member", "remove", "tablet"])["outcome"],
        "applied"
    );
}

/// "Upgrade" and the changelog's steps, on the stored data of release 0.1.0.
#[test]
fn the_recipe_for_an_upgrade_keeps_the_outcomes_and_an_offline_write() {
    let [mut hub, mut tablet] = ["hub", "tablet"].map(|name| copy_fixture(&get_fixture_path(name)));
    let path = hub.data_directory().join("kumo.toml");
    fs::write(
        &path,
        fs::read_to_string(&path).unwrap() + "\nplanned_hubs = 1\n",
    )
    .unwrap();
    start_node(&mut hub, "hub", &[]);
    hub.wait_until_ready();
    hub.identity = hub.run_json(&["status"]);
    let history_path = "/v1/history?from=69990&limit=17";
    let expected_history = hub.get_items(history_path);
    // Unlike a hub that is upgraded in place, a copy has no boot marker.
    hub.run_json(&["confirmer", "trust-disk"]);
    wait_until_current(&hub);
    // The fixture's history is so small that a new device would replay it.
    hub.write_until_snapshot();
    wait_until("the hub has a newer snapshot", || {
        get_status(&hub)["snapshot_length"] != 70_001
    });
    let mut laptop = start_pruned_device(&hub, "laptop");
    write_offline_and_reconnect(&mut laptop, &hub);
    wait_until(
        "the status names the member that the raise waits for",
        || {
            let text = hub.run_text(&["status"], b"");
            text.lines()
                .any(|line| line.contains("kumo rules upgrade") && line.contains("tablet"))
        },
    );
    restart_node(&mut laptop, "camp", &[]);
    laptop.write(build_receive("south", "salt", 1));
    assert_eq!(get_status(&hub)["rules_version"], 1);
    assert_eq!(hub.run_json(&["rules", "upgrade"])["status"], "confirmed");
    write_offline_and_reconnect(&mut laptop, &hub);
    restart_node(&mut tablet, "camp", &[&laptop.listen_address]);
    let expected_version = get_status(&TestNode::start_founder())["rules_version"].take();
    for node in [&tablet, &laptop, &tablet] {
        node.wait_for_same_view(&hub);
        assert_eq!(get_status(node)["rules_version"], expected_version);
    }
    assert_eq!(hub.get_items(history_path), expected_history);
    assert_eq!(hub.get_quantities("?site=south")["south/salt/"], 3);
    let mut items = hub.get_items("/v1/history?from=140007");
    items
        .as_array_mut()
        .unwrap()
        .retain(|item| item["writer"] == "tablet" && item["outcome"] == "applied");
    assert_eq!(items.as_array().unwrap().len(), 1);

    let (expected_hashes, path) = (get_hashes(&hub, "confirmed"), export_bundle(&hub));
    power_off(&mut hub);
    drop([laptop, tablet]);
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    start_node(&mut hub, "hub", &[]);
    hub.run_json(&["bundle", "import", &path]);
    hub.wait_until_ready();
    assert_eq!(get_hashes(&hub, "confirmed")[1], expected_hashes[1]);
}

/// Release 0.1.0 does not start with an unknown setting.
#[test]
fn the_upgrade_step_sets_planned_hubs_only_with_the_new_binary() {
    let changelog = include_str!("../../../../../CHANGELOG.md");
    let (earlier_text, _) = changelog.split_once("`planned_hubs = N`").unwrap();
    let (_, sentence) = earlier_text.rsplit_once(". ").unwrap();
    assert!(
        sentence.starts_with("After replacing the binary"),
        "{sentence}"
    );
}

#[test]
fn the_status_suggests_no_command_that_removes_a_role() {
    let mut hub = TestNode::start_founder();
    assert!(
        hub.run_text(&["status"], b"")
            .contains("must also list the roles that it keeps")
    );
    let mut laptop = hub.start_member("laptop", &["admin", "writer"]);
    hub.kill();
    laptop.kill();
    fs::remove_dir_all(laptop.data_directory().join("data")).unwrap();
    start_node(&mut laptop, "laptop", &[]);
    let text = laptop.run_text(&["status"], b"");
    assert!(
        text.contains("`kumo member list`") && !text.contains("--role"),
        "{text}"
    );
}
