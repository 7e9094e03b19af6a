//! Records that leave a quantity in doubt under rules version 3.

use serde_json::{Value, json};

use crate::device::{Device, WriteOptions};
use crate::fixture::{build_batch, build_stock, build_transfer};
use crate::instances::build_acceptance;
use crate::stock::{build_count, build_issue, build_offer, build_receipt, build_reserved_issue};

/// Returns a hub and a tablet that have confirmed a receipt of 100 and `operations`. The hub's entries merge first.
fn create_devices(rules_version: u32, operations: &[Value]) -> (Device, Device) {
    let mut hub = Device::new("hub", rules_version);
    hub.write(build_receipt(100));
    for operation in operations {
        hub.write(operation);
    }
    hub.confirm_order();
    (hub.clone(), hub.create_peer("tablet", 1))
}

fn build_content_acceptance(quantity: u64) -> Value {
    build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "quantity": quantity}),
    )
}

fn build_cancellation() -> Value {
    json!({"type": "handoff.cancel", "handoff": "h"})
}

fn build_reservation(name: &str, holder: &str, quantity: u64) -> Value {
    build_stock(
        "reserve",
        json!({"reservation": name, "quantity": quantity, "holder": holder}),
    )
}

#[track_caller]
fn assert_corrected_stock(hub: &Device, expected: &[&str]) {
    let mut conflicts = hub.list_conflicts();
    for _ in 0..2 {
        let mut hub = hub.clone();
        conflicts
            .iter()
            .for_each(|conflict| hub.correct_conflict(&conflict.id));
        assert_eq!(hub.format_stock(), expected);
        conflicts.reverse();
    }
}

#[test]
fn saved_acceptance_of_an_equal_second_shipment_requests_recounts() {
    let (mut hub, _) = create_devices(3, &[build_offer(10), build_acceptance("h", 10)]);
    let options = WriteOptions {
        skips_precheck: true,
        ..WriteOptions::default()
    };
    hub.write_with_options(build_content_acceptance(10), options)
        .unwrap();
    assert_eq!(hub.format_stock(), ["north rice 90", "south rice 10?"]);
    hub.write(build_stock(
        "count",
        json!({"site": "south", "counted": 20}),
    ));
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    assert_eq!(hub.format_stock(), ["north rice 80", "south rice 30?"]);
}

#[test]
fn short_acceptance_that_equals_the_cancelled_offer_requests_recounts() {
    let operations = [
        build_offer(10),
        build_cancellation(),
        build_offer(40),
        build_acceptance("h", 10),
    ];
    assert_eq!(
        create_devices(3, &operations).0.format_stock(),
        ["north rice 60?", "south rice 10?"]
    );
}

#[test]
fn early_receipt_with_another_lot_than_a_concurrent_acceptance_requests_recounts() {
    let (mut hub, mut tablet) = create_devices(3, &[]);
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    tablet.write(build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "lot": "L7", "quantity": 10}),
    ));
    hub.pull_entries(&tablet);
    assert_eq!(
        hub.format_stock(),
        ["north rice 90", "south rice 10?", "south rice 10?"]
    );
}

#[test]
fn movement_that_is_entered_again_after_a_count_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(3, &[]);
    let id = tablet.write(build_issue(10));
    hub.confirm_change(3, Some("tablet"));
    hub.pull_entries(&tablet);
    hub.write(build_count(90));
    hub.write(json!({"type": "conflict.resolve", "id": id.to_string()}));
    hub.write(build_issue(10));
    assert_eq!(hub.format_stock(), ["north rice 80?"]);
}

#[test]
fn differing_reports_give_one_quantity_in_either_order() {
    let (mut hub, tablet) = create_devices(3, &[build_offer(10)]);
    hub.confirm_change(3, Some("tablet"));
    for quantity in [8, 9] {
        let mut device = tablet.clone();
        device.incarnation = quantity as u8;
        device.write(build_acceptance("h", quantity));
        device.write(build_batch([
            json!({"type": "kv.transact", "conditions": [{"key": "import/a", "absent": true}], "mutations": [{"key": "import/a", "put": quantity}]}),
            build_receipt(quantity),
        ]));
        hub.pull_entries(&device);
    }
    assert_corrected_stock(&hub, &["north rice 99?", "south rice 9?"]);
}

#[test]
fn restored_holder_takes_no_goods_of_another_reservation() {
    for (other_quantity, expected) in [(84, "applied"), (90, "insufficient_stock")] {
        let (mut hub, tablet) = create_devices(
            3,
            &[
                build_reservation("r", "tablet", 10),
                build_reservation("other", "hub", other_quantity),
            ],
        );
        let [_, id] = [1, 2].map(|incarnation| {
            let mut device = tablet.create_peer("tablet", incarnation.into());
            device.incarnation = incarnation;
            let id = device.write(build_reserved_issue(8));
            hub.pull_entries(&device);
            id
        });
        assert_eq!(hub.get_outcome(id), expected);
        assert_corrected_stock(&hub, &["north rice 84"]);
    }
}

#[test]
fn guaranteed_issue_of_a_removed_writer_is_a_conflict_with_its_goods() {
    let (mut hub, mut tablet) = create_devices(3, &[build_reservation("r", "tablet", 10)]);
    tablet.write(build_reserved_issue(8));
    assert!(tablet.is_last_issue_guaranteed());
    hub.confirm_change(3, Some("tablet"));
    hub.pull_entries(&tablet);
    assert_eq!(hub.list_conflicts()[0].goods[0].quantity, 8);
    assert_corrected_stock(&hub, &["north rice 92"]);
}

#[test]
fn legacy_guaranteed_issue_applies_after_a_raise_and_a_release() {
    for rules_version in [1, 2] {
        let (mut hub, mut tablet) =
            create_devices(rules_version, &[build_reservation("r", "tablet", 10)]);
        tablet.write(build_reserved_issue(8));
        hub.confirm_change(3, None);
        hub.write(json!({"type": "stock.release", "reservation": "r"}));
        hub.pull_entries(&tablet);
        assert_eq!(hub.format_stock(), ["north rice 92"]);
    }
}

#[test]
fn legacy_movement_that_may_precede_a_count_of_version_1_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(1, &[]);
    tablet.write(build_issue(10));
    hub.write(build_count(90));
    hub.confirm_change(3, None);
    hub.pull_entries(&tablet);
    assert_eq!(hub.format_stock(), ["north rice 80?"]);
}

#[test]
fn early_receipt_flags_a_legacy_source_until_its_offer_arrives() {
    let (mut hub, _) = create_devices(1, &[build_offer(10), build_cancellation()]);
    hub.confirm_change(3, None);
    hub.write(build_content_acceptance(10));
    assert_eq!(hub.format_stock(), ["north rice 100?", "south rice 10"]);
    hub.write(build_offer(10));
    assert_eq!(hub.format_stock(), ["north rice 90", "south rice 10"]);
}

#[test]
fn legacy_resolution_of_an_applied_entry_is_a_conflict() {
    let (mut hub, mut tablet) = create_devices(2, &[]);
    let mut other = hub.create_peer("other", -1);
    other.write(build_receipt(1));
    other.write(build_issue(101));
    let id = tablet.write(build_issue(40));
    hub.pull_entries(&tablet);
    tablet.pull_entries(&other);
    let resolution_id = tablet.write(json!({"type": "conflict.resolve", "id": id.to_string()}));
    hub.confirm_change(3, None);
    hub.pull_entries(&tablet);
    assert!(
        hub.list_conflicts()
            .iter()
            .any(|conflict| conflict.id == resolution_id.to_string())
    );
}

#[test]
fn replacement_of_a_legacy_conflict_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(1, &[]);
    let id = tablet.write(build_issue(10));
    hub.confirm_change(1, Some("tablet"));
    hub.pull_entries(&tablet);
    hub.write(build_count(91));
    hub.confirm_change(3, None);
    hub.write(build_batch([
        json!({"type": "conflict.resolve", "id": id.to_string()}),
        build_issue(9),
    ]));
    assert_eq!(hub.format_stock(), ["north rice 82?"]);
}

#[test]
fn correction_leaves_an_acceptance_of_version_1_open_if_history_has_two_routes() {
    let other_offer = build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 5}),
    );
    let (mut hub, mut tablet) = create_devices(1, &[build_offer(10)]);
    let id = tablet.write(build_acceptance("h", 10));
    hub.write(build_batch([
        build_cancellation(),
        other_offer,
        build_cancellation(),
    ]));
    hub.pull_entries(&tablet);
    hub.confirm_change(3, None);
    hub.correct_group(id);
    assert_eq!(hub.format_stock(), ["north rice 100"]);
    assert_eq!(hub.list_conflicts().len(), 1);
}
