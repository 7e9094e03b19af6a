//! Waybills that arrive in parts, before their dispatch or with other figures.

use serde_json::{Value, json};

use crate::audit::{list_fields, read_all_pages};
use crate::corrections::{
    build_count, correct_all_groups, start_offline_devices, start_partitioned,
    start_partitioned_with_rules,
};
use crate::support::{TestNode, build_issue, build_receive, wait_until};

fn get_id(receipt: &Value) -> &str {
    receipt["id"].as_str().unwrap()
}

fn build_dispatch(name: &str, lines: &[(&str, u64)]) -> Value {
    let lines = (lines.iter()).map(|(item, quantity)| json!({"item": item, "quantity": quantity}));
    json!({"type": "shipment.dispatch", "shipment": name, "from": "depot", "to": "camp", "lines": Vec::from_iter(lines)})
}

/// Each of `lines` has an item, what was expected, and what arrived.
fn build_receipt(name: &str, lines: &[(&str, u64, u64)]) -> Value {
    let lines = (lines.iter()).map(|(item, expected, quantity)| json!({"item": item, "expected": expected, "quantity": quantity}));
    json!({"type": "shipment.receive", "shipment": name, "from": "depot", "to": "camp", "site": "camp", "lines": Vec::from_iter(lines)})
}

/// Returns the operations after which `S` carries 100 rice and 40 oil.
fn build_shipment() -> [Value; 3] {
    [
        build_receive("depot", "rice", 1000),
        build_receive("depot", "oil", 40),
        build_dispatch("S", &[("rice", 100), ("oil", 40)]),
    ]
}

fn list_losses(node: &TestNode) -> Value {
    list_fields(&read_all_pages(node, "/v1/losses?site=camp"), "quantity")
}

fn get_waybill_codes(node: &TestNode) -> String {
    let waybill = node.get("/v1/waybill?shipment=S").expect_ok();
    waybill["codes"][0].as_str().unwrap().to_owned()
}

fn assert_explained_card(node: &TestNode, site: &str) {
    let card = read_all_pages(node, &format!("/v1/stock-card?site={site}&item=rice"));
    assert!(
        card.iter().all(|line| line["type"] != "stock.unexplained"),
        "{card:?}"
    );
}

#[test]
fn correction_counts_both_parts_of_a_delivery_in_either_order() {
    let first_part = build_receipt("S", &[("rice", 60, 60), ("oil", 40, 40)]);
    let last_part = build_receipt("S", &[("rice", 100, 37), ("oil", 40, 0)]);
    for version in [5, 6] {
        for [first, second] in [[&first_part, &last_part], [&last_part, &first_part]] {
            let (hub, [mut device]) = start_partitioned_with_rules(version, &build_shipment());
            hub.write_confirmed(std::slice::from_ref(first));
            device.write(second.clone());
            device.reconnect(&hub);
            let changes = hub.get_items("/v1/conflict-groups")[0]["changes"].take();
            let rice = (changes.as_array().unwrap().iter())
                .find(|change| change["site"] == "camp" && change["item"] == "rice");
            assert_eq!(rice.unwrap()["quantity_after"], 97);
            correct_all_groups(&hub);
            assert_eq!(
                hub.get_quantities("?site=camp"),
                json!({"camp/oil/": 40, "camp/rice/": 97})
            );
            assert_eq!(list_losses(&hub), json!([3]));
            for path in ["/v1/shipments", "/v1/early-receipts"] {
                assert_eq!(hub.get_items(path), json!([]));
            }
            assert_explained_card(&hub, "camp");
        }
    }
}

#[test]
fn correction_of_one_conflict_counts_both_parts_of_a_delivery() {
    for (version, is_batch) in [(5, false), (6, false), (6, true)] {
        let (hub, [mut device]) = start_partitioned_with_rules(version, &build_shipment());
        hub.write_confirmed(&[build_receipt("S", &[("rice", 100, 37), ("oil", 40, 0)])]);
        let part = device.write(build_receipt("S", &[("rice", 60, 60), ("oil", 40, 40)]));
        device.reconnect(&hub);
        let mut correction =
            json!({"type": "conflict.correct", "id": get_id(&part), "note": "second truck"});
        if is_batch {
            correction = json!({"type": "batch", "operator": "Ana", "operations": [correction]});
        }
        hub.write_confirmed(&[correction]);
        assert_eq!(
            hub.get_quantities("?site=camp"),
            json!({"camp/oil/": 40, "camp/rice/": 97})
        );
        assert_eq!(list_losses(&hub), json!([3]));
        assert_explained_card(&hub, "camp");
    }
}

#[test]
fn a_device_that_has_pruned_a_part_of_a_delivery_corrects_it_like_the_hub() {
    let first_part = build_receipt("S", &[("rice", 60, 60), ("oil", 40, 40)]);
    let last_part = build_receipt("S", &[("rice", 100, 37), ("oil", 40, 0)]);
    for (is_conflict_pruned, is_group) in [(true, true), (true, false), (false, true)] {
        let (hub, [mut device]) = start_partitioned(&build_shipment());
        hub.write_confirmed(std::slice::from_ref(&last_part));
        let part = device.write(first_part.clone());
        if is_conflict_pruned {
            device.reconnect(&hub);
        }
        hub.write_until_snapshot();
        device.reconnect(&hub);
        let mut tablet = hub.start_member("tablet", &["writer"]);
        assert_eq!(tablet.get("/v1/history?from=5").status, 410);
        let expected = hub.get_items("/v1/conflict-groups");
        assert_eq!(tablet.get_items("/v1/conflict-groups"), expected);

        let (path, body, refusal_status) = match is_group {
            true => (
                format!("/v1/conflict-groups/{}/correct", get_id(&part)),
                json!({}),
                410,
            ),
            false => (
                "/v1/operations".to_owned(),
                json!({"type": "conflict.correct", "id": get_id(&part)}),
                409,
            ),
        };
        tablet.disconnect();
        assert_eq!(
            tablet.get_items("/v1/conflict-groups")[0]["needs_hub"],
            true
        );
        assert_eq!(tablet.post(&path, &body).status, refusal_status);
        tablet.reconnect(&hub);
        wait_until("the tablet reaches the hub", || {
            tablet.get_items("/v1/conflict-groups") == expected
        });
        tablet
            .post(&format!("{path}?wait=confirmed"), &body)
            .expect_ok();
        tablet.wait_for_same_view(&hub);
        assert_eq!(
            hub.get_quantities("?site=camp"),
            json!({"camp/oil/": 40, "camp/rice/": 97})
        );
        assert_eq!(list_losses(&hub), json!([3]));
        assert_eq!(hub.get_items("/v1/shipments"), json!([]));
        assert_explained_card(&hub, "camp");
    }
}

#[test]
fn a_device_that_has_pruned_a_conflict_flags_the_same_rows_as_the_hub() {
    let (hub, [mut device]) = start_partitioned(&[
        build_receive("north", "rice", 10),
        build_receive("south", "rice", 10),
        build_count("south", "rice", 7),
    ]);
    hub.write_confirmed(&[build_issue("north", "rice", 10)]);
    device.write(json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 1}));
    device.reconnect(&hub);
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert_eq!(tablet.get("/v1/history?from=5").status, 410);
    tablet.disconnect();
    let groups = hub.get_items("/v1/conflict-groups");
    assert_eq!(tablet.get_items("/v1/conflict-groups"), groups);
    assert_eq!(correct_all_groups(&tablet), 1);
    tablet.reconnect(&hub);
    let entries = read_all_pages(&hub, "/v1/history?from=70000");
    assert!(json!(entries).to_string().contains("observed_target_time"));
}

#[test]
#[should_panic(expected = "the second part is omitted")]
fn known_issue_two_equal_parts_of_a_delivery_are_taken_for_a_repetition() {
    let (hub, [mut device]) = start_partitioned(&build_shipment());
    hub.write_confirmed(&[build_receipt("S", &[("rice", 100, 50)])]);
    device.write(build_receipt("S", &[("rice", 50, 50)]));
    device.reconnect(&hub);
    correct_all_groups(&hub);
    assert_eq!(
        hub.get_items("/v1/stock?site=camp")[0]["needs_recount"],
        true
    );
    assert_eq!(
        hub.get_quantities("?site=camp"),
        json!({"camp/rice/": 100}),
        "the second part is omitted"
    );
}

#[test]
fn report_withdraws_the_loss_of_a_dispatch_that_is_amended_concurrently_with_its_receipt() {
    let [rice, _, _] = build_shipment();
    for is_amendment_first in [true, false] {
        let (hub, [mut device]) =
            start_partitioned(&[rice.clone(), build_dispatch("S", &[("rice", 100)])]);
        let card = read_all_pages(&hub, "/v1/stock-card?site=depot&item=rice");
        let amendment =
            json!({"type": "entry.amend", "id": card[1]["id"], "item": "rice", "quantity": 10});
        let mut operations = [build_receipt("S", &[("rice", 100, 8)]), amendment];
        operations.rotate_left(is_amendment_first.into());
        let [first, second] = operations;
        hub.write_confirmed(&[first]);
        device.write(second);
        device.reconnect(&hub);
        assert_eq!(list_losses(&hub), json!([2]));
        assert_eq!(hub.get_items("/v1/early-receipts"), json!([]));
        assert_eq!(
            hub.run_json(&["report", "--site", "camp", "--from", "2020-01-01"])["items"][0]["lost"],
            2
        );
        assert_explained_card(&hub, "camp");
    }
}

#[test]
fn correction_omits_a_repeated_short_receipt_and_one_that_exceeds_the_dispatch() {
    for quantity in [40, 61] {
        let mut setup = Vec::from(build_shipment());
        setup.extend([
            build_dispatch("T", &[("rice", 500)]),
            build_receipt("T", &[("rice", 500, 0)]),
        ]);
        let (hub, [mut device]) = start_partitioned(&setup);
        hub.write_confirmed(&[build_receipt("S", &[("rice", 100, 40)])]);
        device.write(build_receipt("S", &[("rice", 100, quantity)]));
        device.reconnect(&hub);
        correct_all_groups(&hub);
        assert_eq!(hub.get_quantities("?site=camp"), json!({"camp/rice/": 40}));
        assert_eq!(list_losses(&hub), json!([560]));
    }
}

#[test]
fn card_has_a_corrected_early_receipt() {
    let task = json!({"type": "task.create", "task": "t", "site": "camp", "title": ""});
    let (hub, [mut device]) = start_partitioned(&[
        task,
        json!({"type": "task.handoff", "task": "t", "to": "device-0"}),
    ]);
    let completion = json!({"type": "task.complete", "task": "t"});
    device.write(json!({"type": "batch", "operations": [build_receipt("S", &[("rice", 40, 40)]), completion]}));
    hub.write_confirmed(&[completion]);
    device.reconnect(&hub);
    correct_all_groups(&hub);
    hub.write_confirmed(&[build_issue("camp", "rice", 1)]);
    let card = read_all_pages(&hub, "/v1/stock-card?site=camp&item=rice");
    assert_eq!(
        list_fields(&card, "type"),
        json!(["shipment.receive", "stock.issue"])
    );
}

#[test]
fn amendment_of_a_receipt_withdraws_only_its_own_acknowledged_loss() {
    for acknowledged_quantity in [90, 30, 0] {
        let hub = TestNode::start_founder();
        hub.write_confirmed(&build_shipment());
        let receipt = hub.write(build_receipt("S", &[("rice", 100, 10)]));
        if acknowledged_quantity > 0 {
            hub.write(json!({"type": "loss.acknowledge", "site": "camp", "item": "rice", "quantity": acknowledged_quantity}));
        }
        hub.write_confirmed(&[
            build_dispatch("T", &[("rice", 100)]),
            build_receipt("T", &[("rice", 100, 40)]),
        ]);
        hub.run_json(&["amend", get_id(&receipt), "--quantity", "100"]);
        assert_eq!(list_losses(&hub), json!([60]));
    }
}

#[test]
fn amendment_of_a_dispatch_reduces_the_acknowledgment_of_rules_5() {
    let hub = TestNode::start_with_rules(5);
    let receipts = hub.write_confirmed(&build_shipment());
    hub.write_confirmed(&[
        build_receipt("S", &[("rice", 100, 90)]),
        json!({"type": "loss.acknowledge", "site": "camp", "item": "rice", "quantity": 10}),
        build_dispatch("T", &[("rice", 100)]),
        build_receipt("T", &[("rice", 100, 93)]),
    ]);
    hub.run_json(&[
        "amend",
        get_id(&receipts[2]),
        "--item",
        "rice",
        "--quantity",
        "90",
    ]);
    assert_eq!(list_losses(&hub), json!([7]));
}

#[test]
fn second_scan_is_refused_after_a_concurrent_amendment_of_the_dispatch() {
    let hub = TestNode::start_founder();
    let receipts = hub.write_confirmed(&build_shipment());
    let (codes, [mut device]) = (get_waybill_codes(&hub), start_offline_devices(&hub));
    hub.run_json(&[
        "amend",
        get_id(&receipts[2]),
        "--item",
        "rice",
        "--quantity",
        "98",
    ]);
    device.run_json(&[
        "waybill",
        "receive",
        &codes,
        "--arrived",
        "rice=97",
        "--close",
    ]);
    device.reconnect(&hub);
    device.assert_command_fails(&["waybill", "receive", &codes], b"", "has been received");
}

#[test]
fn second_scan_is_refused_after_parts_and_a_concurrent_amendment_of_the_dispatch() {
    for is_amendment_first in [true, false] {
        let hub = TestNode::start_founder();
        let receipts = hub.write_confirmed(&build_shipment());
        let (codes, [mut sender, mut receiver]) =
            (get_waybill_codes(&hub), start_offline_devices(&hub));
        sender.write(json!({"type": "entry.amend", "id": get_id(&receipts[2]), "item": "rice", "quantity": 98}));
        receiver.write(build_receipt("S", &[("rice", 60, 60)]));
        receiver.write(build_receipt("S", &[("rice", 40, 38), ("oil", 40, 40)]));
        let mut devices = [&mut receiver, &mut sender];
        devices.rotate_left(is_amendment_first.into());
        devices
            .into_iter()
            .for_each(|device| device.reconnect(&hub));
        hub.assert_command_fails(&["waybill", "receive", &codes], b"", "has been received");
    }
}

#[test]
fn scanned_waybill_is_received_although_the_catalogue_lacks_its_names() {
    let catalogue =
        |kind: &str, name: &str| json!({"type": format!("{kind}.set"), kind: name, "name": name});
    let (hub, [device]) = start_partitioned(&[catalogue("item", "oil"), catalogue("site", "camp")]);
    let line = json!({"item": "rice", "lot": "R1", "quantity": 40});
    hub.write_confirmed(&[
        catalogue("item", "rice"),
        catalogue("site", "depot"),
        json!({"type": "lot.set", "item": "rice", "lot": "R1", "expires_on": "2099-01-31"}),
        json!({"type": "stock.receive", "site": "depot", "item": "rice", "lot": "R1", "quantity": 40}),
        json!({"type": "shipment.dispatch", "shipment": "S", "from": "depot", "to": "camp", "lines": [line]}),
    ]);
    let codes = get_waybill_codes(&hub);
    let typed_receipt = device.post("/v1/operations", &build_receipt("S", &[("rice", 40, 40)]));
    typed_receipt.assert_error(409, "unknown_site", "depot");
    let command = ["waybill", "receive", &codes];
    device.assert_command_fails(
        &[&command[..], &["--arrived", "oli@=3"]].concat(),
        b"",
        "unknown_item",
    );
    assert_eq!(device.get_items("/v1/lots"), json!([]));
    assert_eq!(device.run_json(&command)["outcome"], "applied");
    assert_eq!(device.get_quantities(""), json!({"camp/rice/R1": 40}));
    assert_eq!(device.get_items("/v1/lots")[0]["expires_on"], "2099-01-31");
}

#[test]
fn arrival_with_a_misspelled_lot_or_a_repeated_line_is_refused() {
    let hub = TestNode::start_founder();
    let line = json!({"item": "rice", "lot": "A17", "quantity": 40});
    hub.write_confirmed(&[
        json!({"type": "stock.receive", "site": "depot", "item": "rice", "lot": "A17", "quantity": 40}),
        json!({"type": "shipment.dispatch", "shipment": "S", "from": "depot", "to": "camp", "lines": [line]}),
    ]);
    for (arrivals, fragment) in [
        (&["--arrived=rice@A71=0"][..], "has no line"),
        (&["--arrived=rice@a17=35"], "spells that lot"),
        (&["--arrived=Rice@A17=38"], "spells that item"),
        (&["--arrived=RICE@B2=38"], "spells that item"),
        (&["--arrived=rice=10", "--arrived=rice@A17=13"], "twice"),
    ] {
        hub.assert_command_fails(
            &[&["waybill", "receive", "S"], arrivals].concat(),
            b"",
            fragment,
        );
    }
    assert_eq!(hub.get_quantities("?site=camp"), json!({}));
}

#[test]
fn amendment_of_a_dispatch_leaves_the_next_trip_of_its_name() {
    for next_quantity in [10, 40] {
        let hub = TestNode::start_founder();
        let receipts = hub.write_confirmed(&[
            build_receive("depot", "rice", 100),
            build_dispatch("S", &[("rice", 40)]),
            build_receipt("S", &[("rice", 40, 4)]),
            build_dispatch("S", &[("rice", next_quantity)]),
        ]);
        hub.run_json(&["amend", get_id(&receipts[1]), "--quantity", "4"]);
        assert_eq!(hub.get_items("/v1/handoffs")[0]["quantity"], next_quantity);
        assert_eq!(list_losses(&hub), json!([]));
    }
}

#[test]
fn reversal_of_a_writer_includes_its_corrected_movements() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("camp", "rice", 40)]);
    let [corrected, resolved] =
        [30, 9].map(|quantity| device.write(build_issue("camp", "rice", quantity)));
    let issue = hub
        .write_confirmed(&[build_issue("camp", "rice", 35)])
        .remove(0);
    device.reconnect(&hub);
    device.write(build_receive("camp", "rice", 100));
    for (action, conflict) in [("correct", &corrected), ("resolve", &resolved)] {
        device.run_json(&["conflicts", action, get_id(conflict), "--only"]);
    }
    let amendment = device.run_json(&["amend", get_id(&issue), "--quantity", "34", "--wait"]);
    device.wait_for_same_view(&hub);
    let command = [
        "reverse",
        "--writer",
        "device-0",
        "--from",
        "0",
        "--confirm",
    ];
    for reversed_count in [2, 0] {
        let output = hub.run_json(&command);
        assert_eq!(output["reversed_count"], reversed_count);
        assert_eq!(output["decision_ids"], json!([amendment["id"]]));
        assert_eq!(hub.get_quantities(""), json!({"camp/rice/": 6}));
    }
}

#[test]
fn reversal_of_a_writer_needs_a_hub_on_a_device_that_lacks_its_entries() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("camp", "rice", 40)]);
    let tablet = hub.start_member("tablet", &["writer"]);
    tablet.write_confirmed(&[build_issue("camp", "rice", 10)]);
    hub.write_until_snapshot();
    let mut laptop = hub.start_member("laptop", &["writer"]);
    let command = ["reverse", "--writer", "tablet", "--from", "0", "--confirm"];
    laptop.disconnect();
    laptop.assert_command_fails(&command, b"", "a hub");
    laptop.reconnect(&hub);
    laptop.write_confirmed(&[json!({"type": "kv.put", "key": "link", "value": 1})]);
    assert_eq!(laptop.run_json(&command)["reversed_count"], 1);
    assert_eq!(laptop.get_quantities(""), json!({"camp/rice/": 40}));
}

#[test]
fn card_has_an_amendment_that_follows_its_correction_in_one_batch() {
    let (hub, [mut device]) = start_partitioned(&[build_receive("camp", "rice", 100)]);
    let id = device.write(build_issue("camp", "rice", 40))["id"].take();
    hub.write_confirmed(&[build_issue("camp", "rice", 70)]);
    device.reconnect(&hub);
    hub.write_confirmed(&[json!({"type": "batch", "operations": [
        {"type": "conflict.correct", "id": id},
        {"type": "entry.amend", "id": id, "item": "rice", "quantity": 4},
    ]})]);
    let card = read_all_pages(&hub, "/v1/stock-card?site=camp&item=rice");
    assert_eq!(list_fields(&card, "change"), json!([100, -70, -40, 36]));
    assert_eq!(card[3]["amends"], id);
}

#[test]
fn a_waybill_that_is_entered_after_a_count_with_its_time_counts_once() {
    let hub = TestNode::start_founder();
    let count = |site, counted| json!({"type": "stock.count", "site": site, "item": "rice", "counted": counted});
    hub.write_confirmed(&[build_receive("depot", "rice", 100)]);
    hub.write_confirmed(&[count("depot", 70), count("camp", 30)]);
    let [time, other_time] = [1, 2].map(|hours| {
        let time = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(hours);
        format!("--occurred-at={time}")
    });
    let send = [
        "waybill",
        "send",
        "-",
        "--site=depot",
        "--to=camp",
        "--shipment=S",
        "--completed",
        &time,
    ];
    hub.run_text(&send, b"item,quantity\nrice,30\n");
    let code = get_waybill_codes(&hub);
    let [first, other] = [&time, &other_time].map(|time| {
        [
            "waybill",
            "receive",
            &code,
            "--idempotency-key=receipt",
            time,
        ]
    });
    assert_eq!(hub.run_json(&first)["id"], hub.run_json(&first)["id"]);
    hub.assert_command_fails(&other, b"", "idempotency");
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 30, "depot/rice/": 70})
    );
}
