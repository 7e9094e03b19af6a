//! The recipes on a database with a snapshot, while pruned devices reconnect between their steps.
//!
//! A snapshot takes 70,000 entries, so each test runs several recipes on one fleet.

use super::pruned_fleet::*;
use super::*;
use crate::waivers::{damage_entries, damage_wal};

fn run_recipes(recipes: &[fn(&mut PrunedFleet)]) {
    let mut fleet = PrunedFleet::start_nodes();
    for run_recipe in recipes {
        run_recipe(&mut fleet);
        fleet.assert_converged();
    }
}

#[test]
fn the_recipes_for_setup_and_offline_work_keep_every_write() {
    run_recipes(&[
        restart_each_hub,
        work_through_outage,
        carry_bundles,
        trust_rebooted_hubs,
        replace_tablet,
        import_members_and_stock,
    ]);
}

#[test]
fn the_recipes_for_a_damaged_device_keep_every_intact_write() {
    run_recipes(&[
        reenter_lost_write,
        waive_lost_dependency,
        waive_destroyed_write,
    ]);
}

#[test]
fn the_recipes_for_a_failed_hub_keep_every_write() {
    run_recipes(&[
        restore_one_hub,
        restore_all_hubs,
        replace_hub_machine,
        replace_last_admin,
    ]);
}

#[test]
fn the_recipe_for_two_chains_keeps_every_write() {
    run_recipes(&[choose_chain_of_hubs]);
}

#[test]
fn the_recipe_that_moves_the_hubs_keeps_every_write() {
    run_recipes(&[move_hubs]);
}

#[test]
fn the_recipes_for_monitoring_and_a_destroyed_member_keep_every_intact_write() {
    run_recipes(&[monitor_outage, waive_destroyed_member]);
}

#[test]
fn the_recipe_for_a_restore_from_a_bundle_keeps_every_write() {
    run_recipes(&[restore_hubs_from_bundle]);
}

fn read_metric(node: &TestNode, name: &str) -> f64 {
    let body = node.get("/metrics").expect_ok();
    let mut lines = body.as_str().unwrap().lines();
    let value = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value
        .unwrap_or_else(|| panic!("/metrics lacks {name}"))
        .parse()
        .unwrap()
}

/// "Monitoring": each alert starts with its fault, and ends with the repair.
fn monitor_outage(fleet: &mut PrunedFleet) {
    let wait_for_metric = |node: &TestNode, name: &str, expected: f64| {
        wait_until(&format!("{name} is {expected}"), || {
            read_metric(node, name) == expected
        })
    };
    let count_unconfirmed = |node: &TestNode| {
        read_metric(node, "kumo_length") - read_metric(node, "kumo_confirmed_length")
    };
    fleet.write_offline(0);
    wait_for_metric(&fleet.devices[0], "kumo_own_unconfirmed_entries", 1.0);
    wait_until("the contact age grows", || {
        read_metric(&fleet.devices[0], "kumo_hub_contact_age_seconds") > 0.0
    });
    fleet.hubs[1..].iter_mut().for_each(power_off);
    fs::remove_dir_all(fleet.hubs[2].data_directory().join("data")).unwrap();
    fleet.hubs[0].kill();
    fleet.devices[1].kill();
    fleet.start_hub(2);
    assert_eq!(read_metric(&fleet.hubs[2], "kumo_ready"), 0.0);
    fleet.start_hub(0);
    fleet.reconnect_devices();
    wait_for_metric(&fleet.hubs[2], "kumo_recovering", 1.0);
    assert_eq!(read_metric(&fleet.hubs[0], "kumo_quorum"), 0.0);
    wait_until("the hub counts the unconfirmed writes", || {
        count_unconfirmed(&fleet.hubs[0]) >= 3.0
    });
    fleet.start_hub(1);
    fleet.hubs[1].run_json(&["confirmer", "trust-disk"]);
    fleet.assert_converged();

    assert!(fleet.devices[0].terminate());
    fs::write(
        fleet.devices[0]
            .data_directory()
            .join("data/integrity/synced-end"),
        [0xff; 64],
    )
    .unwrap();
    fleet.connect_device(0);
    assert!(read_metric(&fleet.devices[0], "kumo_problems") > 0.0);
    fleet.devices[0].run_json(&["storage", "acknowledge-loss"]);
    for node in fleet.hubs.iter().chain(&fleet.devices) {
        for name in ["kumo_quorum", "kumo_ready"] {
            wait_for_metric(node, name, 1.0);
        }
        for name in [
            "kumo_recovering",
            "kumo_problems",
            "kumo_own_unconfirmed_entries",
            "kumo_hub_contact_age_seconds",
        ] {
            wait_for_metric(node, name, 0.0);
        }
        wait_until("the node has no backlog", || {
            count_unconfirmed(node) == 0.0
                && read_metric(node, "kumo_known_checkpoints")
                    == read_metric(node, "kumo_checkpoints")
        });
    }
}

/// The last paragraph of "A lost dependency".
fn waive_destroyed_member(fleet: &mut PrunedFleet) {
    fleet.expected_quantity += 2;
    confirm_write(&fleet.devices[0], build_receive("north", "rice", 1));
    fleet.devices[1].wait_for_same_view(&fleet.devices[0]);
    fleet.hubs.iter_mut().for_each(TestNode::kill);
    let [tablet, laptop] = &mut fleet.devices;
    restart_node(laptop, "tablet", &[&tablet.listen_address]);
    let receipt = tablet.write(json!({"type": "kv.put", "key": "damaged-key", "value": 1}));
    wait_until("the laptop shows the write", || {
        laptop.get("/v1/kv/damaged-key").status == 200
    });
    laptop.write(build_receive("north", "rice", 1));
    tablet.kill();
    assert!(laptop.terminate());
    damage_wal(laptop, b"damaged-key");
    start_hubs(&mut fleet.hubs);
    fleet.connect_device(1);
    let (hub, log) = (&fleet.hubs[0], get_log_id(&receipt));
    wait_until("the status names the tablet", || {
        hub.run_text(&["status"], b"")
            .contains(r#""tablet" may store"#)
    });
    assert!(
        !hub.run_command(&["log", "waive", log], b"")
            .status
            .success()
    );
    // The waiver is refused until the other hubs and the laptop have answered.
    wait_until("the waiver is confirmed", || {
        hub.run_command(&["log", "waive", log, "--destroyed", "tablet"], b"")
            .status
            .success()
    });
    enrol_new_tablet(fleet);
    fleet.reconnect_devices();
}

/// The steps for a majority in "Backup and restore", with the bundle of a pruned device in step 2.
fn restore_hubs_from_bundle(fleet: &mut PrunedFleet) {
    fleet.back_up_hubs();
    fleet.reconnect_devices();
    fleet.confirm_on_hub(1);
    fleet.assert_converged();
    fleet.hubs.iter_mut().for_each(power_off);
    for index in 0..2 {
        fleet.write_offline(index);
    }
    let source = (fleet.devices.iter())
        .max_by_key(|device| get_checkpoint_count(device))
        .unwrap();
    let (path, expected_count) = (export_bundle(source), get_checkpoint_count(source));
    for (index, name) in HUB_NAMES.into_iter().enumerate() {
        let hub = &mut fleet.hubs[index];
        restore_backup(hub, "node");
        start_node(hub, name, &[]);
        hub.run_json(&["bundle", "import", &path]);
        assert_eq!(get_checkpoint_count(hub), expected_count);
        fleet.connect_device(1);
        assert!(fleet.hubs[index].terminate());
        fleet.write_offline(1);
    }
    start_hubs(&mut fleet.hubs);
    wait_for_explanation(&fleet.hubs[0], "trust-disk");
    fleet.trust_disks();
    fleet.confirm_on_hub(0);
    fleet.reconnect_devices();
}

/// "Upgrade", with one binary.
fn restart_each_hub(fleet: &mut PrunedFleet) {
    for index in 0..3 {
        assert!(fleet.hubs[index].terminate());
        fleet.reconnect_devices();
        fleet.start_hub(index);
        wait_until_current(&fleet.hubs[index]);
    }
}

/// "A long outage".
fn work_through_outage(fleet: &mut PrunedFleet) {
    fleet.hubs[1..].iter_mut().for_each(TestNode::kill);
    wait_for_explanation(&fleet.hubs[0], "fewer than 2");
    fleet.reconnect_devices();
    fleet.hubs[0].assert_command_fails(&["member", "remove", "tablet"], b"", "no_quorum");
    (1..3).for_each(|index| fleet.start_hub(index));
}

/// "Who is out of contact" and "A site with no link".
fn carry_bundles(fleet: &mut PrunedFleet) {
    fleet.write_offline(0);
    wait_until("the hub lists the tablet", || {
        (fleet.hubs[0].run_text(&["fleet", "--connected", "false"], b"")).contains("tablet")
    });
    let path = export_bundle(&fleet.devices[0]);
    fleet.devices[1].run_json(&["bundle", "import", &path]);
    fleet.write_offline(1);
    fleet.connect_device(1);
    let [site, carrier] = &fleet.devices;
    carrier.wait_for_same_view(&fleet.hubs[0]);
    let count = get_checkpoint_count(site).to_string();
    carrier.run_json(&["bundle", "export", &path, "--from-checkpoint", &count]);
    for _ in 0..2 {
        site.run_json(&["bundle", "import", &path]);
    }
    wait_until("the site shows the confirmed writes", || {
        site.get_quantities("?view=confirmed")["north/rice/"] == fleet.expected_quantity
    });
    fleet.connect_device(0);
}

/// "After a power cut".
fn trust_rebooted_hubs(fleet: &mut PrunedFleet) {
    fleet.hubs.iter_mut().for_each(power_off);
    (0..2).for_each(|index| fleet.start_hub(index));
    fleet.reconnect_devices();
    wait_for_explanation(&fleet.hubs[0], "unreachable: hub-2; rebooted: hub, hub-1");
    fleet.hubs[0].run_json(&["confirmer", "trust-disk"]);
    fleet.hubs[0].run_json(&["confirmer", "trust-disk", "hub-1"]);
    fleet.start_hub(2);
}

/// "Keep a hub current across reboots".
#[test]
fn the_recipe_for_durable_markers_keeps_rebooted_hubs_current() {
    let mut fleet = PrunedFleet::start_nodes();
    let medium = tempfile::tempdir_in("/dev/shm").unwrap();
    for hub in &mut fleet.hubs {
        assert!(hub.terminate());
        let setting = format!("durable_marker_directory = {:?}", medium.path());
        fs::write(hub.data_directory().join("kumo.toml"), setting).unwrap();
    }
    start_hubs(&mut fleet.hubs);
    fleet.confirm_on_hub(0);
    fleet.assert_converged();
    fleet.hubs.iter_mut().for_each(power_off);
    for index in 0..3 {
        fleet.start_hub(index);
        wait_until_current(&fleet.hubs[index]);
        fleet.reconnect_devices();
    }
    fleet.assert_converged();
}

/// Removes the tablet, and enrols another by step 4 of "Deploy 15 hubs".
fn enrol_new_tablet(fleet: &mut PrunedFleet) {
    fleet.hubs[0].run_json(&["member", "remove", "tablet"]);
    let token = fleet.hubs[0].run_text(&["invite", "--name", "tablet"], b"");
    fleet.devices[0] = TestNode::create();
    fleet.devices[0].set_up(&["join", token.trim(), "--site", "tablet", "--no-discovery"]);
    fleet.connect_device(0);
}

/// "A lost tablet".
fn replace_tablet(fleet: &mut PrunedFleet) {
    let reserve = json!({"type": "stock.reserve", "reservation": "clinic", "site": "north", "item": "rice", "quantity": 1});
    assert_eq!(
        confirm_write(&fleet.devices[0], reserve)["outcome"],
        "applied"
    );
    fleet.devices[0].kill();
    fleet.write_offline(1);
    enrol_new_tablet(fleet);
    fleet.connect_device(1);
    let release = json!({"type": "stock.release", "reservation": "clinic"});
    assert_eq!(confirm_write(&fleet.hubs[0], release)["outcome"], "applied");
    fleet.hubs[0].run_text(&["conflicts", "--writer", "tablet"], b"");
}

/// Steps 4 and 5 of "Deploy 15 hubs".
fn import_members_and_stock(fleet: &mut PrunedFleet) {
    let mut device = fleet.hubs[0].initialize_peer();
    let key = device.identity["public_key"].as_str().unwrap();
    for (kind, text) in [
        (
            "members",
            format!("name,public_key,roles\nphone,{key},writer\n"),
        ),
        ("stock", "site,item,quantity\nsouth,soap,7\n".to_owned()),
    ] {
        let path = device.get_path("import.csv");
        fs::write(&path, text).unwrap();
        fleet.hubs[0].run_json(&["import", kind, path.to_str().unwrap()]);
        fleet.reconnect_devices();
    }
    restart_node(&mut device, "phone", &[&fleet.hubs[0].listen_address]);
    device.wait_for_same_view(&fleet.hubs[0]);
    assert_eq!(device.get_quantities("")["south/soap/"], 7);
}

fn get_log_id(receipt: &Value) -> &str {
    receipt["id"].as_str().unwrap().split_once(':').unwrap().0
}

fn suggests_waiver(hub: &TestNode, log: &str) -> bool {
    hub.run_text(&["status"], b"")
        .contains(&format!("`kumo log waive {log}`"))
}

fn waive_suggested_log(hub: &TestNode, log: &str) {
    wait_until("the status suggests the waiver", || {
        suggests_waiver(hub, log)
    });
    hub.run_json(&["log", "waive", log]);
}

/// "Lost writes".
fn reenter_lost_write(fleet: &mut PrunedFleet) {
    fleet.write_offline(0);
    assert!(fleet.devices[0].terminate());
    for directory in ["data/wal", "data/integrity"] {
        fs::remove_dir_all(fleet.devices[0].data_directory().join(directory)).unwrap();
    }
    fleet.connect_device(0);
    wait_for_problem(&fleet.devices[0], "acknowledge-loss");
    fleet.devices[0].write(build_receive("north", "rice", 1));
    fleet.reconnect_devices();
    // Until then, the status truly reports that the device has yet to catch up.
    wait_until("the device has a quorum", || {
        get_status(&fleet.devices[0])["quorum"] == true
    });
    fleet.devices[0].run_json(&["storage", "acknowledge-loss"]);
    assert_eq!(get_status(&fleet.devices[0])["problems"], json!([]));
}

/// "Writes behind a destroyed one".
fn waive_destroyed_write(fleet: &mut PrunedFleet) {
    let tablet = &mut fleet.devices[0];
    restart_node(tablet, "tablet", &[]);
    tablet.write(json!({"type": "kv.put", "key": "damaged-key", "value": 1}));
    tablet.write(build_receive("north", "rice", 1));
    fleet.expected_quantity += 1;
    assert!(tablet.terminate());
    crate::waivers::damage_both_copies(tablet, b"damaged-key");
    (0..2).for_each(|index| fleet.connect_device(index));
    fleet.devices[1].wait_for_same_view(&fleet.hubs[0]);
    crate::waivers::run_suggested_waiver(&fleet.devices[0], &fleet.hubs[0]);
    wait_until("the intact write is confirmed", || {
        fleet.hubs[0].get_quantities("?view=confirmed")["north/rice/"] == fleet.expected_quantity
    });
}

/// "A lost dependency".
fn waive_lost_dependency(fleet: &mut PrunedFleet) {
    let [tablet, laptop] = &mut fleet.devices;
    restart_node(tablet, "camp", &[]);
    restart_node(laptop, "camp", &[&tablet.listen_address]);
    let receipt = tablet.write(build_receive("south", "salt", 1));
    wait_until("the laptop shows the write", || {
        laptop.get_quantities("")["south/salt/"] == 1
    });
    laptop.write(build_receive("north", "rice", 1));
    fleet.expected_quantity += 1;
    assert!(tablet.terminate() && laptop.terminate());
    damage_entries(laptop, tablet);
    fleet.connect_device(1);
    waive_suggested_log(&fleet.hubs[0], get_log_id(&receipt));
    fleet.devices[1].wait_for_same_view(&fleet.hubs[0]);
    fleet.connect_device(0);
}

/// The first two rows of "Backup and restore", and the first paragraph of "Replace a hub".
fn restore_one_hub(fleet: &mut PrunedFleet) {
    fleet.back_up_hubs();
    let restorations: [fn(&TestNode); 3] = [
        |hub| restore_backup(hub, "node"),
        |hub| fs::remove_dir_all(hub.data_directory().join("data")).unwrap(),
        |hub| {
            let directory = hub.data_directory();
            fs::remove_dir_all(&directory).unwrap();
            fs::create_dir(&directory).unwrap();
            for name in ["identity.json", "kumo.toml"] {
                fs::copy(hub.get_path("node.backup").join(name), directory.join(name)).unwrap();
            }
            fs::write(directory.join("api-token"), &hub.token).unwrap();
        },
    ];
    for (index, restore_hub) in restorations.into_iter().enumerate() {
        fleet.confirm_on_hub(index);
        fleet.hubs[index].kill();
        restore_hub(&fleet.hubs[index]);
        fleet.start_hub(index);
        fleet.reconnect_devices();
        fleet.assert_converged();
    }
}

/// The steps for a majority in "Backup and restore", from the backups of [`restore_one_hub`].
fn restore_all_hubs(fleet: &mut PrunedFleet) {
    fleet.hubs.iter_mut().for_each(power_off);
    for (index, name) in HUB_NAMES.into_iter().enumerate() {
        fleet.reconnect_devices();
        let source = (fleet.devices.iter()).max_by_key(|device| get_checkpoint_count(device));
        let (hub, source) = (&mut fleet.hubs[index], source.unwrap());
        restore_backup(hub, "node");
        start_node(hub, name, &[&source.listen_address]);
        wait_until("the hub has the device's checkpoints", || {
            get_checkpoint_count(hub) == get_checkpoint_count(source)
        });
        assert!(hub.terminate());
    }
    start_hubs(&mut fleet.hubs);
    wait_for_explanation(&fleet.hubs[0], "trust-disk");
    fleet.trust_disks();
}

/// Removes hub `index` on hub `admin_index`, and repeats steps 2 and 3 of "Deploy 15 hubs".
fn enrol_new_hub(fleet: &mut PrunedFleet, admin_index: usize, index: usize) {
    let name = HUB_NAMES[index];
    // The removal is refused until the remaining hubs have a leader and all history.
    fleet.hubs[admin_index].run_until_accepted(
        &["member", "remove", name],
        crate::support::TRANSIENT_CHANGE_CODES,
    );
    add_new_hub(fleet, admin_index, index, None);
}

fn add_new_hub(
    fleet: &mut PrunedFleet,
    admin_index: usize,
    index: usize,
    takeover_code: Option<&str>,
) {
    let name = HUB_NAMES[index];
    let mut hub = fleet.hubs[admin_index].initialize_peer();
    if let Some(code) = takeover_code {
        run_recovery(&hub, &["accept", code]);
    }
    let key = hub.identity["public_key"].as_str().unwrap().to_owned();
    let arguments = ["member", "add", &key, "--name", name, "--role", "writer"];
    fleet.confirm_on_hub(admin_index);
    fleet.hubs[admin_index].run_json(&arguments);
    hub.listen_address = fleet.hubs[index].listen_address.clone();
    fleet.hubs[index] = hub;
    fleet.start_hub(index);
    fleet.reconnect_devices();
    let arguments = [&arguments[..], &["--role", "confirmer"]].concat();
    fleet.hubs[admin_index].run_until_accepted(&arguments, crate::support::TRANSIENT_CHANGE_CODES);
}

/// The second paragraph of "Replace a hub".
fn replace_hub_machine(fleet: &mut PrunedFleet) {
    fleet.hubs[2].kill();
    enrol_new_hub(fleet, 0, 2);
}

/// "The last admin is gone".
fn replace_last_admin(fleet: &mut PrunedFleet) {
    fleet.hubs[0].kill();
    for index in 1..3 {
        fleet.reconnect_devices();
        fleet.confirm_on_hub(index);
        run_recovery(&fleet.hubs[index], &["admin", "hub-1"]);
    }
    enrol_new_hub(fleet, 1, 0);
}

/// Leaves the devices offline on a chain that the restored hubs have confirmed over.
fn create_two_chains(fleet: &mut PrunedFleet) {
    fleet.back_up_hubs();
    (0..8).for_each(|_| fleet.confirm_on_hub(0));
    fleet.assert_converged();
    for index in 0..2 {
        fleet.write_offline(index);
    }
    fleet.hubs.iter_mut().for_each(power_off);
    (fleet.hubs.iter()).for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut fleet.hubs);
    fleet.trust_disks();
    fleet.confirm_on_hub(0);
    (fleet.hubs.iter()).for_each(|hub| hub.wait_for_same_view(&fleet.hubs[0]));
}

/// "Two confirmed chains". One hub's disk is replaced before the devices follow.
fn choose_chain_of_hubs(fleet: &mut PrunedFleet) {
    create_two_chains(fleet);
    fleet.reconnect_devices();
    (fleet.devices.iter()).for_each(|device| wait_for_problem(device, "another confirmed chain"));
    let [first, second] = fleet.devices.each_ref().map(export_bundle);
    run_recovery(&fleet.hubs[0], &["choose-chain", &first, &second]);
    fleet.hubs[2].kill();
    fs::remove_dir_all(fleet.hubs[2].data_directory().join("data")).unwrap();
    fleet.confirm_on_hub(0);
    fleet.start_hub(2);
    wait_until_current(&fleet.hubs[2]);
    fleet.hubs[2].wait_for_same_view(&fleet.hubs[0]);
    for (index, name) in DEVICE_NAMES.into_iter().enumerate() {
        let device = &mut fleet.devices[index];
        restart_node(device, name, &[&fleet.hubs[2].listen_address]);
        wait_for_problem(&fleet.hubs[2], name);
        device.kill();
        run_recovery(device, &["follow", "--peer", &fleet.hubs[0].listen_address]);
        fleet.connect_device(index);
    }
    // The replaced hub must vote although it has seen a certificate of the abandoned chain.
    fleet.hubs[2].assert_command_fails(
        &["bundle", "import", &first],
        b"",
        "another confirmed chain",
    );
    fleet.hubs[1].kill();
    fleet.confirm_on_hub(2);
    fleet.start_hub(1);
}

/// "Move the hubs instead" in "Two confirmed chains".
fn move_hubs(fleet: &mut PrunedFleet) {
    create_two_chains(fleet);
    fleet.hubs.iter_mut().for_each(TestNode::kill);
    let arguments = [
        "follow",
        "--peer",
        &fleet.devices[0].listen_address,
        "--merge-later",
    ];
    let summaries = std::thread::scope(|scope| {
        (fleet.hubs.each_ref())
            .map(|hub| scope.spawn(|| run_recovery(hub, &arguments)))
            .map(|thread| thread.join().unwrap())
    });
    start_hubs(&mut fleet.hubs);
    fleet.reconnect_devices();
    fleet.trust_disks();
    let paths = (summaries.each_ref()).map(|summary| summary["unmerged_bundle"].as_str().unwrap());
    run_recovery(&fleet.hubs[0], &[&["choose-chain"], &paths[..]].concat());
    (0..3).for_each(|index| fleet.hubs[index].wait_for_same_view(&fleet.hubs[0]));
    (0..3).for_each(|index| fleet.confirm_on_hub(index));
}

/// "Most hubs are gone". The laptop has later checkpoints than the remaining hub.
#[test]
fn the_recipe_for_a_takeover_keeps_every_write() {
    let mut fleet = PrunedFleet::start_nodes();
    fleet.hubs[2].kill();
    fleet.write_offline(0);
    fleet.confirm_on_hub(0);
    fleet.devices[1].wait_for_same_view(&fleet.hubs[0]);
    fleet.hubs.iter_mut().for_each(TestNode::kill);
    let arguments = ["takeover", "--confirmer", "hub-2", "--admin", "hub-2"];
    let takeover = run_recovery(&fleet.hubs[2], &arguments);
    fleet.start_hub(2);
    fleet.reconnect_devices();
    wait_for_problem(&fleet.devices[0], "has not accepted the takeover");
    for index in 0..2 {
        run_recovery(
            &fleet.devices[index],
            &["accept", takeover["code"].as_str().unwrap()],
        );
        fleet.connect_device(index);
    }
    let (hub, laptop) = (&fleet.hubs[2], &mut fleet.devices[1]);
    wait_for_problem(laptop, "another confirmed chain");
    run_recovery(hub, &["choose-chain", &export_bundle(laptop)]);
    laptop.kill();
    run_recovery(laptop, &["follow", "--peer", &hub.listen_address]);
    fleet.connect_device(1);
    let hub = &fleet.hubs[2];
    for name in &HUB_NAMES[..2] {
        hub.run_json(&["member", "remove", name]);
    }
    (fleet.devices.iter()).for_each(|device| device.wait_for_same_view(hub));
    assert_eq!(
        hub.get_quantities("?view=confirmed")["north/rice/"],
        fleet.expected_quantity
    );
    (0..2).for_each(|index| add_new_hub(&mut fleet, 2, index, takeover["code"].as_str()));
    fleet.assert_converged();
    fleet.hubs[2].kill();
    fleet.confirm_on_hub(0);
}

/// "If the database's only hub was wiped" in "Backup and restore".
#[test]
fn the_recipe_for_a_wiped_single_hub_keeps_every_write() {
    let mut hub = TestNode::start_founder();
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert_eq!(tablet.get("/v1/history?from=0").status, 410);
    let path = export_bundle(&hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    tablet.write(build_receive("north", "rice", 10));
    power_off(&mut hub);
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    start_node(&mut hub, "hub", &[]);
    hub.run_json(&["bundle", "import", &path]);
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    wait_until("the hub has the device's checkpoints", || {
        get_checkpoint_count(&hub) == get_checkpoint_count(&tablet)
    });
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(hub.get_quantities("?view=confirmed")["north/rice/"], 11);
}
