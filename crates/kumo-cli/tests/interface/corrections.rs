//! After a merge, and the corrections that the ledger asks for, the stock is what is on the shelves.

use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path, start_with_first_rules};
use crate::rules_upgrade::RAISES;
use crate::support::{
    Response, TestNode, build_issue, build_receive, copy_directory, format_lines,
    get_rules_version, send_request, wait_until,
};

/// Corrects every group of conflicts with the CLI, and returns their number.
pub fn correct_all_groups(node: &TestNode) -> usize {
    let groups = node.run_json(&["conflicts", "--groups"])["items"].take();
    for group in groups.as_array().unwrap() {
        node.run_json(&["conflicts", "correct", group["id"].as_str().unwrap()]);
    }
    assert_eq!(node.get_items("/v1/conflicts"), json!([]));
    groups.as_array().unwrap().len()
}

/// Starts a hub that confirms `setup`, and devices that have seen it and are offline.
pub fn start_partitioned<const N: usize>(setup: &[Value]) -> (TestNode, [TestNode; N]) {
    start_partitioned_with_rules(get_rules_version(), setup)
}

pub fn start_partitioned_with_rules<const N: usize>(
    version: u32,
    setup: &[Value],
) -> (TestNode, [TestNode; N]) {
    let hub = TestNode::start_with_rules(version);
    hub.write_confirmed(setup);
    let devices = start_offline_devices(&hub);
    (hub, devices)
}

pub fn start_offline_devices<const N: usize>(hub: &TestNode) -> [TestNode; N] {
    std::array::from_fn(|index| {
        let mut device = hub.start_member(&format!("device-{index}"), &["writer"]);
        device.disconnect();
        device
    })
}

pub fn build_count(site: &str, item: &str, counted: u64) -> Value {
    json!({"type": "stock.count", "site": site, "item": item, "counted": counted})
}

fn build_move(from: &str, to: &str, quantity: u64) -> Value {
    json!({"type": "stock.move", "from": from, "to": to, "item": "rice", "quantity": quantity})
}

pub fn build_offer(from: &str, to: &str, item: &str, quantity: u64) -> Value {
    json!({"type": "handoff.offer", "handoff": "WB-2", "from": from, "to": to, "item": item, "quantity": quantity})
}

#[test]
fn a_count_that_is_concurrent_with_an_issue_needs_a_recount_in_either_order() {
    let (issue, count) = (
        build_issue("north", "rice", 30),
        build_count("north", "rice", 70),
    );
    for [first, second] in [[&issue, &count], [&count, &issue]] {
        let (hub, [mut device]) = start_partitioned(&[build_receive("north", "rice", 100)]);
        hub.write_confirmed(std::slice::from_ref(first));
        device.write(second.clone());
        device.reconnect(&hub);
        for node in [&hub, &device] {
            assert_eq!(node.get_items("/v1/stock")[0]["needs_recount"], true);
        }
        assert!(
            hub.run_text(&["stock", "--needs-recount", "--site", "north"], b"")
                .contains("true")
        );
        hub.write(count.clone());
        assert_eq!(hub.get_quantities(""), json!({"north/rice/": 70}));
        assert_eq!(hub.get_quantities("?needs_recount=true"), json!({}));
    }
}

#[test]
fn a_count_of_a_balance_that_has_changed_since_it_was_shown_needs_a_recount() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[
        build_receive("north", "rice", 100),
        build_issue("north", "rice", 30),
    ]);
    let mut count = build_count("north", "rice", 95);
    count["observed_quantity"] = 100.into();
    hub.write(count);
    assert_eq!(
        hub.get_quantities("?needs_recount=true"),
        json!({"north/rice/": 65})
    );
}

#[test]
fn an_acceptance_does_not_close_another_shipment_with_the_same_name() {
    let (hub, [mut device]) = start_partitioned(&[
        build_receive("depot", "insulin", 50),
        build_receive("north", "rice", 10),
    ]);
    hub.write_confirmed(&[build_offer("depot", "east", "insulin", 50)]);
    device.write(build_offer("north", "south", "rice", 10));
    device.write(json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 10}));
    device.reconnect(&hub);
    assert_eq!(correct_all_groups(&hub), 1);
    assert_eq!(hub.get_quantities(""), json!({"south/rice/": 10}));
    assert_eq!(
        hub.get_items("/v1/handoffs?item=insulin")[0]["quantity"],
        50
    );
    assert_eq!(hub.get_items("/v1/losses"), json!([]));
}

#[test]
fn a_task_or_reservation_with_the_same_name_is_not_ended() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("north", "rice", 10)]);
    let create_both = |title: &str, quantity: u64| {
        [
            json!({"type": "task.create", "task": "t", "site": "north", "title": title}),
            json!({"type": "stock.reserve", "reservation": "r", "site": "north", "item": "rice", "quantity": quantity, "holder": "device-0"}),
        ]
    };
    hub.write_confirmed(&create_both("Repair the pump", 7));
    let endings = [
        json!({"type": "task.claim", "task": "t"}),
        json!({"type": "task.complete", "task": "t"}),
        json!({"type": "stock.release", "reservation": "r"}),
    ];
    device
        .post_lines(
            "",
            format_lines(&[&create_both("Sweep", 1)[..], &endings].concat()),
        )
        .expect_ok();
    device.reconnect(&hub);
    assert_eq!(correct_all_groups(&hub), 2);
    assert_eq!(
        hub.get_items("/v1/tasks"),
        json!([{"task": "t", "site": "north", "title": "Repair the pump", "owner": null}])
    );
    assert_eq!(hub.get_items("/v1/reservations")[0]["quantity"], 7);
}

#[test]
fn the_consequences_of_one_missing_unit_are_one_group_that_two_offline_devices_correct_once() {
    let (hub, [mut first, mut second]) = start_partitioned(&[build_receive("depot", "rice", 1540)]);
    let cause = first.write(build_move("depot", "north", 1540))["id"].take();
    first
        .post_lines(
            "",
            format_lines(&vec![build_issue("north", "rice", 1); 1500]),
        )
        .expect_ok();
    hub.write_confirmed(&[build_issue("depot", "rice", 1)]);
    for device in [&mut first, &mut second] {
        device.reconnect(&hub);
        device.disconnect();
        let group = device.get_items("/v1/conflict-groups?search=RICE")[0].take();
        assert_eq!(
            (&group["id"], &group["conflict_count"]),
            (&cause, &json!(1501))
        );
        assert!(
            device
                .run_text(&["conflicts", "--groups"], b"")
                .contains("rice at north: 0 to 40")
        );
        assert_eq!(correct_all_groups(device), 1);
    }
    first.reconnect(&hub);
    second.reconnect(&hub);
    let path = format!("/v1/conflict-groups/{}/correct", cause.as_str().unwrap());
    assert_eq!(hub.post(&path, &json!({})).expect_ok()["items"], json!([]));
    assert_eq!(
        hub.get_quantities("?site=north"),
        json!({"north/rice/": 40})
    );
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn correcting_a_consequence_before_its_cause_gives_the_same_stock() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("depot", "rice", 100)]);
    let ids = [
        build_move("depot", "north", 100),
        build_issue("north", "rice", 60),
    ]
    .map(|operation| device.write(operation)["id"].take());
    hub.write_confirmed(&[build_issue("depot", "rice", 1)]);
    device.reconnect(&hub);
    for id in ids.iter().rev() {
        hub.write(json!({"type": "conflict.correct", "id": id}));
    }
    assert_eq!(
        hub.get_quantities("?site=north"),
        json!({"north/rice/": 40})
    );
}

#[test]
fn goods_that_arrive_before_their_offer_are_usable_and_count_once() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("depot", "nets", 200)]);
    let mut waybill = build_offer("depot", "north", "nets", 200);
    hub.write_confirmed(&[waybill.clone()]);
    waybill["type"] = "handoff.accept".into();
    device.write(waybill.clone());
    device.write(build_issue("north", "nets", 50));
    assert_eq!(
        device.run_json(&["early-receipts"])["items"][0]["quantity"],
        200
    );
    device.reconnect(&hub);
    assert_eq!(device.post("/v1/operations", &waybill).status, 409);
    assert_eq!(hub.get_quantities(""), json!({"north/nets/": 150}));
    for list in ["handoffs", "early-receipts", "conflicts"] {
        assert_eq!(hub.get_items(&format!("/v1/{list}")), json!([]), "{list}");
    }
}

#[test]
fn an_acceptance_that_lost_to_a_cancellation_names_its_goods_and_is_corrected() {
    let (hub, [mut device]) = start_partitioned_with_rules(
        4,
        &[
            build_receive("north", "rice", 20),
            build_offer("north", "south", "rice", 20),
        ],
    );
    hub.write_confirmed(&[json!({"type": "handoff.cancel", "handoff": "WB-2"})]);
    device.write(json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 18}));
    device.reconnect(&hub);
    assert_eq!(
        hub.get_items("/v1/conflicts")[0]["goods"][0]["item"],
        "rice"
    );
    assert_eq!(correct_all_groups(&hub), 1);
    assert_eq!(
        hub.get_quantities(""),
        json!({"north/rice/": 0, "south/rice/": 18})
    );
    // The records cannot tell whether the 2 units that did not arrive went back to the source.
    assert_eq!(
        hub.get_quantities("?needs_recount=true"),
        json!({"north/rice/": 0})
    );
}

#[test]
fn an_acceptance_that_lost_to_a_cancellation_flags_both_sites_from_rules_5_on() {
    for version in 5..=kumo_ledger::RULES_VERSION {
        let setup = [
            build_receive("north", "rice", 20),
            build_offer("north", "south", "rice", 20),
        ];
        let (hub, [mut device]) = start_partitioned_with_rules(version, &setup);
        hub.write_confirmed(&[json!({"type": "handoff.cancel", "handoff": "WB-2"})]);
        device.write(json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 18}));
        device.reconnect(&hub);
        assert_eq!(
            hub.get_items("/v1/conflicts")[0]["goods"][0]["item"],
            "rice"
        );
        assert_eq!(correct_all_groups(&hub), 1);
        assert_eq!(
            hub.get_quantities("?needs_recount=true"),
            json!({"north/rice/": 20, "south/rice/": 0})
        );
    }
}

#[test]
fn the_holder_is_told_when_reserved_goods_have_left_the_shelf() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("north", "kits", 10)]);
    hub.write_confirmed(&[json!({"type": "stock.reserve", "reservation": "r", "site": "north", "item": "kits", "quantity": 10})]);
    device.write(build_issue("north", "kits", 10));
    device.reconnect(&hub);
    assert_eq!(correct_all_groups(&hub), 1);
    hub.write(build_count("north", "kits", 0));
    assert_eq!(hub.get_quantities(""), json!({}));
    assert!(
        hub.run_text(&["status"], b"")
            .contains("reservation \"r\" lacks 10")
    );
}

#[test]
fn resolving_a_group_changes_no_stock_and_records_its_note() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("north", "rice", 10)]);
    hub.write_confirmed(&[build_issue("north", "rice", 1)]);
    let id = device.write(build_issue("north", "rice", 10))["id"].take();
    let arguments = [
        "conflicts",
        "resolve",
        "--wait",
        id.as_str().unwrap(),
        "--note",
        "typed twice",
    ];
    hub.assert_command_fails(&arguments, b"", "not_found");
    device.reconnect(&hub);
    let position = hub.run_json(&arguments)["items"][0]["position"].take();
    assert_eq!(
        hub.get_items(&format!("/v1/history?from={position}"))[0]["operation"]["note"],
        "typed twice"
    );
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    assert_eq!(hub.get_quantities(""), json!({"north/rice/": 9}));
}

#[test]
fn an_acceptance_without_the_lot_of_its_offer_is_flagged() {
    let hub = TestNode::start_with_rules(4);
    let mut setup = [
        build_receive("north", "rice", 100),
        build_offer("north", "south", "rice", 30),
    ];
    for operation in &mut setup {
        operation["lot"] = "L7".into();
    }
    hub.write(json!({"type": "handoff.accept", "handoff": "WB-2", "from": "north", "to": "south", "item": "rice", "quantity": 30}));
    hub.write_confirmed(&setup);
    hub.write(json!({"type": "handoff.accept", "handoff": "WB-2"}));
    assert!(
        hub.get_quantities("?needs_recount=true") != json!({}),
        "the goods count twice, and no row needs a recount"
    );
}

#[test]
fn a_retry_after_a_restore_succeeds_and_counts_once() {
    for is_retried_offline in [false, true] {
        let (hub, [mut device]) = start_partitioned(&[build_receive("north", "rice", 30)]);
        let (data_path, backup_path) = (
            device.data_directory().join("data"),
            device.get_path("backup"),
        );
        assert!(device.terminate());
        copy_directory(&data_path, &backup_path);
        device.start(&["--peer", &hub.listen_address]);
        device.wait_until_ready();
        let issue = build_issue("north", "rice", 20).to_string();
        let write = ["write", &issue, "--idempotency-key", "issue"];
        let import_oil = |device: &TestNode| {
            let arguments = [
                "import",
                "stock",
                "-",
                "--repeat",
                "--idempotency-key",
                "import",
            ];
            device.run_text(&arguments, b"site,item,quantity\nnorth,oil,5\n")
        };
        device.run_json(&write);
        let first_output = import_oil(&device);
        device.wait_for_same_view(&hub);

        device.disconnect();
        assert!(device.terminate());
        std::fs::remove_dir_all(&data_path).unwrap();
        copy_directory(&backup_path, &data_path);
        device.start(&[]);
        match is_retried_offline {
            true => device.wait_until_ready(),
            false => device.reconnect(&hub),
        }
        let id = device.run_json(&write)["id"].take();
        assert_eq!(import_oil(&device), first_output);
        device.reconnect(&hub);
        let arguments = ["receipt", id.as_str().unwrap(), "--wait"];
        let (receipt, text) = (
            device.run_json(&arguments),
            device.run_text(&arguments, b""),
        );
        assert_eq!(receipt["reason"], "duplicate");
        assert!(receipt["message"].as_str().unwrap().contains("saved once"));
        assert!(
            text.contains("saved once") && !text.contains("rejected"),
            "{text}"
        );
        assert_eq!(
            hub.get_quantities(""),
            json!({"north/oil/": 5, "north/rice/": 10})
        );
        assert_eq!(hub.get_quantities("?needs_recount=true"), json!({}));
        assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    }
}

/// Returns a raised hub, and the id of its conflict: an acceptance that lost to a cancellation under version 1.
fn start_with_version_1_acceptance() -> (TestNode, Value) {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub.write_confirmed(&[
        build_receive("port", "soap", 70),
        build_offer("port", "camp", "soap", 30),
    ]);
    let mut device = hub.start_member("device", &["writer"]);
    device.disconnect();
    let id = device.write(json!({"type": "handoff.accept", "handoff": "WB-2"}))["id"].take();
    hub.write_confirmed(&[json!({"type": "handoff.cancel", "handoff": "WB-2"})]);
    assert_eq!(hub.get("/v1/status").body["rules_version"], 1);
    device.reconnect(&hub);
    crate::rules_upgrade::raise_to_version_4(&mut hub);
    (hub, id)
}

#[test]
fn a_group_correction_finds_the_offer_of_a_version_1_acceptance_in_history() {
    let (hub, id) = start_with_version_1_acceptance();
    hub.run_json(&["conflicts", "correct", id.as_str().unwrap()]);
    assert_eq!(
        hub.get_quantities("?item=soap"),
        json!({"camp/soap/": 30, "port/soap/": 40})
    );
}

#[test]
fn a_plain_correction_finds_the_offer_of_a_version_1_acceptance_in_history() {
    let (hub, id) = start_with_version_1_acceptance();
    let operations = [
        json!({"type": "conflict.correct", "id": id}),
        build_issue("camp", "soap", 1),
    ];
    hub.write_confirmed(&[json!({"type": "batch", "operations": operations})]);
    assert_eq!(
        hub.get_quantities("?item=soap&needs_recount=true"),
        json!({"camp/soap/": 29, "port/soap/": 40})
    );
}

/// Returns a hub and its group of `conflict_count` conflicts. Closing 24 of them exceeds one write.
fn start_with_large_group(conflict_count: u64) -> (TestNode, Value) {
    let [from, to, item] = ["a", "b", "c"].map(|letter| letter.repeat(128));
    let build_batch = |operation: Value| {
        let operations = (0..1000).map(|index| {
            let mut operation = operation.clone();
            operation["lot"] = format!("{index:0128}").into();
            operation
        });
        json!({"type": "batch", "operations": Vec::from_iter(operations)})
    };
    let (hub, [mut device]) =
        start_partitioned(&[build_batch(build_receive(&from, &item, conflict_count))]);
    hub.write_confirmed(&[build_batch(build_issue(&from, &item, conflict_count))]);
    for _ in 0..conflict_count {
        device.write(build_batch(
            json!({"type": "stock.move", "from": from, "to": to, "item": item, "quantity": 1}),
        ));
    }
    device.reconnect(&hub);
    let group = hub.get_items("/v1/conflict-groups?instances=true")[0].take();
    assert_eq!(group["conflict_count"], conflict_count);
    (hub, group)
}

/// Kills a hub once it has saved a part of a resolution. Returns the retry's response and the number of open conflicts.
fn retry_interrupted_resolution(has_instance: bool) -> (Response, usize) {
    let (mut hub, group) = start_with_large_group(45);
    let path = format!(
        "/v1/conflict-groups/{}/resolve",
        group["id"].as_str().unwrap()
    );
    let build_request = |hub: &TestNode| {
        hub.build_request(reqwest::Method::POST, &path)
            .header("Idempotency-Key", "k")
            .json(&json!({"instance": has_instance.then_some(&group["instance"])}))
    };
    let get_length = |hub: &TestNode| {
        hub.get("/v1/digest").expect_ok()["length"]
            .as_u64()
            .unwrap()
    };
    let (length, request) = (get_length(&hub), build_request(&hub));
    let sender = std::thread::spawn(move || drop(request.send()));
    wait_until("the first write", || get_length(&hub) > length);
    hub.kill();
    sender.join().unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    let response = send_request(build_request(&hub));
    (
        response,
        hub.get_items("/v1/conflicts").as_array().unwrap().len(),
    )
}

#[test]
fn the_retry_of_an_interrupted_resolution_closes_the_remaining_conflicts() {
    let (response, open_count) = retry_interrupted_resolution(false);
    assert_ne!(response.expect_ok()["items"], json!([]));
    assert_eq!(open_count, 0);
}

#[test]
fn the_retry_of_an_interrupted_resolution_of_an_instance_reports_the_remaining_conflicts() {
    match retry_interrupted_resolution(true) {
        // The kill followed the last write.
        (response, 0) => assert_ne!(response.expect_ok()["items"], json!([])),
        (response, _) => response.assert_error(409, "condition_failed", "only part of the group"),
    }
}

#[test]
fn a_group_whose_resolution_exceeds_one_write_is_resolved() {
    let (hub, group) = start_with_large_group(24);
    let path = format!(
        "/v1/conflict-groups/{}/resolve",
        group["id"].as_str().unwrap()
    );
    let [first, retry] = [(); 2].map(|()| {
        let request = hub
            .build_request(reqwest::Method::POST, &path)
            .header("Idempotency-Key", "k");
        let body = send_request(request.json(&json!({"instance": group["instance"]}))).expect_ok();
        body["items"].as_array().unwrap().last().unwrap().clone()
    });
    assert_eq!(
        (&first["outcome"], &first["id"]),
        (&json!("applied"), &retry["id"])
    );
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn the_precheck_refuses_an_acceptance_that_repeats_any_earlier_delivery() {
    let hub = TestNode::start_with_rules(4);
    let build_step = |verb: &str, quantity: u64| {
        json!({"type": format!("handoff.{verb}"), "handoff": "WB-17", "from": "depot", "to": "camp",
            "item": "rice", "quantity": quantity})
    };
    let build_acceptance = |quantity| build_step("accept", quantity);
    hub.write_confirmed(&[
        build_receive("depot", "rice", 1000),
        build_step("offer", 200),
        json!({"type": "handoff.accept", "handoff": "WB-17", "quantity": 190}),
        // An open or cancelled offer takes an equal quantity.
        build_step("offer", 50),
        build_acceptance(50),
        build_step("offer", 50),
        build_acceptance(50),
        build_step("offer", 50),
        json!({"type": "handoff.cancel", "handoff": "WB-17"}),
        build_acceptance(50),
        // Other quantities may precede their offers.
        build_acceptance(7),
        build_acceptance(8),
    ]);
    let unsaved = [1, 2, 1].map(build_acceptance);
    let batch = json!({"type": "batch", "operations": unsaved});
    let repetitions = [200, 190, 50, 7, 8].map(build_acceptance);
    for operation in repetitions.iter().chain([&batch]) {
        (hub.post("/v1/operations", operation)).assert_error(409, "not_found", "precheck=false");
    }
    (hub.post_lines("", format_lines(&unsaved))).assert_error(409, "not_found", "precheck=false");
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 355);

    (hub.post("/v1/operations?precheck=false", &build_acceptance(200))).expect_ok();
    assert_eq!(hub.get_items("/v1/stock?site=camp")[0]["quantity"], 555);
}

fn build_waybill_step(verb: &str, name: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": name, "from": "port", "to": "ward",
        "item": "insulin", "quantity": quantity})
}

fn build_insulin_count(site: &str, counted: u64) -> Value {
    json!({"type": "stock.count", "site": site, "item": "insulin", "counted": counted})
}

#[test]
fn the_precheck_refuses_an_acceptance_that_repeats_a_delivery_of_the_first_rules() {
    for raise_rules in RAISES {
        let mut hub = start_with_first_rules("hub", &[]);
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk"]);
        let build_acceptance = |name, quantity| build_waybill_step("accept", name, quantity);
        hub.write_confirmed(&[
            build_receive("port", "insulin", 1000),
            build_waybill_step("offer", "WB-17", 200),
            json!({"type": "handoff.accept", "handoff": "WB-17", "quantity": 190}),
        ]);
        for name in ["WB-18", "WB-19", "WB-20"] {
            hub.write_confirmed(&[
                build_waybill_step("offer", name, 10),
                json!({"type": "handoff.accept", "handoff": name}),
            ]);
        }
        hub.write_confirmed(&[
            build_waybill_step("offer", "WB-21", 10),
            json!({"type": "handoff.cancel", "handoff": "WB-21"}),
        ]);
        raise_rules(&mut hub);
        // After both counts, an early receipt sets no flag.
        hub.write_confirmed(&[
            build_insulin_count("port", 770),
            build_insulin_count("ward", 220),
        ]);
        let get_quantity = || hub.get_items("/v1/stock?site=ward")[0]["quantity"].clone();
        let lines = [build_acceptance("WB-22", 1), build_acceptance("WB-18", 10)];
        let batch = json!({"type": "batch", "operations": lines});
        let repetitions = [200, 190].map(|quantity| build_acceptance("WB-17", quantity));
        for operation in repetitions.iter().chain([&batch]) {
            (hub.post("/v1/operations", operation)).assert_error(
                409,
                "not_found",
                "precheck=false",
            );
        }
        (hub.post_lines("", format_lines(&lines))).assert_error(409, "not_found", "precheck=false");
        assert_eq!(get_quantity(), 220);

        let mut other_route = build_acceptance("WB-17", 200);
        other_route["from"] = "airfield".into();
        let next_trip = ["offer", "accept"].map(|verb| build_waybill_step(verb, "WB-18", 10));
        hub.post_lines("", format_lines(&next_trip)).expect_ok();
        hub.write_confirmed(&[
            other_route,
            build_acceptance("WB-19", 7),
            build_acceptance("WB-21", 10),
        ]);
        let next_shipment = build_acceptance("WB-20", 10);
        (hub.post("/v1/operations?precheck=false", &next_shipment)).expect_ok();
        assert_eq!(get_quantity(), 457);
    }
}

#[test]
fn the_idempotency_key_precedes_the_search_for_a_delivery_of_the_first_rules() {
    for raise_rules in RAISES {
        let mut hub = start_with_first_rules("hub", &[]);
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk"]);
        hub.write_confirmed(&[
            build_receive("port", "insulin", 200),
            build_waybill_step("offer", "WB-17", 200),
            json!({"type": "handoff.accept", "handoff": "WB-17"}),
        ]);
        raise_rules(&mut hub);
        let post = |operation: Value| {
            let request = hub.build_request(reqwest::Method::POST, "/v1/operations");
            send_request(request.header("Idempotency-Key", "k").json(&operation))
        };
        let repetition = build_waybill_step("accept", "WB-17", 200);
        post(repetition.clone()).assert_error(409, "not_found", "nothing was saved");
        post(build_receive("port", "insulin", 1)).expect_ok();
        post(repetition).assert_error(422, "idempotency_mismatch", "Idempotency-Key");
    }
}

#[test]
fn the_precheck_refuses_a_delivery_that_the_second_rules_have_forgotten() {
    for raise_rules in RAISES {
        let mut hub = copy_fixture(&get_fixture_path("../tombstones/counted"));
        hub.start(&[]);
        hub.wait_until_ready();
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        assert_eq!(hub.run_json(&["status"])["rules_version"], 2);
        hub.write_confirmed(&[build_receive("port", "insulin", 1000)]);
        let build_trip = |index| {
            ["offer", "accept"].map(|verb| build_waybill_step(verb, &format!("trip-{index}"), 10))
        };
        hub.write_confirmed(&Vec::from_iter((0..70).flat_map(build_trip)));
        raise_rules(&mut hub);
        hub.write_confirmed(&[build_insulin_count("ward", 700)]);
        let repetition = build_waybill_step("accept", "trip-0", 10);
        (hub.post("/v1/operations", &repetition)).assert_error(409, "not_found", "precheck=false");
        hub.write_confirmed(&[build_waybill_step("accept", "trip-70", 10)]);
    }
}

#[test]
fn the_precheck_finds_a_delivery_of_the_first_rules_whose_names_have_extra_spaces() {
    for raise_rules in RAISES {
        let mut hub = start_with_first_rules("spaced-names", &[]);
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk"]);
        let quantities = hub.get_quantities("");
        assert_eq!(quantities["ward /insulin/"], 10, "{quantities}");
        raise_rules(&mut hub);
        for name in ["WB-17 ", "WB-17", "WB  18", "WB-19"] {
            let repetition = build_waybill_step("accept", name, 10);
            (hub.post("/v1/operations", &repetition)).assert_error(
                409,
                "not_found",
                "precheck=false",
            );
        }
        hub.write_confirmed(&[build_waybill_step("accept", "WB-20", 10)]);
    }
}

#[test]
fn damage_to_older_history_hides_no_delivery_of_the_first_rules() {
    assert_delivery_is_found_after_damage(9000, 8);
}

#[test]
fn damage_shortly_before_a_delivery_of_the_first_rules_does_not_hide_it() {
    assert_delivery_is_found_after_damage(360, 200);
}

/// The delivery follows three writes of `entry_count` entries, each with `hash_count` hashes.
fn assert_delivery_is_found_after_damage(entry_count: u32, hash_count: u8) {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    for batch_index in 0..3 {
        hub.write_confirmed(&Vec::from_iter((0..entry_count).map(|index| {
            let hash_part = |part: u8| kumo_log::Hash::compute("value", &[&index.to_le_bytes(), &[batch_index, part]]).to_string();
            json!({"type": "kv.put", "key": "key", "value": String::from_iter((0..hash_count).map(hash_part))})
        })));
    }
    hub.write_confirmed(&[
        build_receive("port", "insulin", 200),
        build_waybill_step("offer", "WB-17", 200),
        json!({"type": "handoff.accept", "handoff": "WB-17"}),
    ]);
    crate::rules_upgrade::raise_to_version_4(&mut hub);
    hub.terminate();
    let files = std::fs::read_dir(hub.data_directory().join("data/history")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let sealed = paths.filter(|path| {
        path.extension()
            .is_some_and(|extension| extension == "sealed")
    });
    let path = sealed.min().unwrap();
    let mut content = std::fs::read(&path).unwrap();
    let offset = content.len() / 2;
    content[offset] ^= 1;
    std::fs::write(path, content).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    let repetition = build_waybill_step("accept", "WB-17", 200);
    (hub.post("/v1/operations", &repetition)).assert_error(409, "not_found", "precheck=false");
}

#[test]
fn a_late_offer_flags_a_counted_source_if_its_early_receipt_is_of_the_second_rules() {
    for raise_rules in RAISES {
        let mut hub = copy_fixture(&get_fixture_path("../tombstones/counted"));
        hub.start(&[]);
        hub.wait_until_ready();
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        assert_eq!(hub.run_json(&["status"])["rules_version"], 2);
        hub.write_confirmed(&[
            build_receive("port", "insulin", 100),
            build_insulin_count("port", 90),
            build_waybill_step("accept", "WB-17", 10),
        ]);
        raise_rules(&mut hub);
        let get_source = || hub.get_items("/v1/stock?site=port&item=insulin")[0].take();
        hub.write_confirmed(&[build_waybill_step("offer", "WB-18", 5)]);
        assert_ne!(get_source()["needs_recount"], true);
        hub.write_confirmed(&[build_waybill_step("offer", "WB-17", 10)]);
        assert_eq!(get_source()["quantity"], 75);
        assert_eq!(get_source()["needs_recount"], true);
    }
}

#[test]
#[should_panic(expected = "the merge gave wrong stock with no conflict or flag")]
fn known_issue_a_merge_under_the_first_rules_subtracts_an_issue_twice() {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub.write_confirmed(&[build_receive("port", "soap", 100)]);
    let previous_conflicts = hub.get_items("/v1/conflicts");
    let mut device = hub.start_member("device", &["writer"]);
    device.disconnect();
    hub.write_confirmed(&[build_issue("port", "soap", 30)]);
    device.write(build_count("port", "soap", 70));
    device.reconnect(&hub);
    let row = &hub.get_items("/v1/stock?site=port&item=soap")[0];
    assert!(
        row["quantity"].as_u64().unwrap() == 70
            || row["needs_recount"] == true
            || hub.get_items("/v1/conflicts") != previous_conflicts,
        "the merge gave wrong stock with no conflict or flag: {row}"
    );
}

/// An issue that happens after the count has the same entries.
#[test]
fn a_movement_that_is_recorded_after_a_count_that_includes_it_flags_its_row() {
    let hub = TestNode::start_founder();
    hub.write(build_receive("north", "rice", 100));
    hub.write(build_count("north", "rice", 70));
    hub.write(build_issue("north", "rice", 30));
    let row = &hub.get_items("/v1/stock")[0];
    assert!(
        row["quantity"].as_u64().unwrap() == 70 || row["needs_recount"] == true,
        "the issue was subtracted twice: {row}"
    );
}
