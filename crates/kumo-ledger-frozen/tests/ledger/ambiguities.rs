//! Records that leave a quantity in doubt from rules version 3 on.

use kumo_log::EntryId;
use serde_json::{Value, json};

use super::RULES_VERSION;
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

fn build_import(quantity: u64) -> Value {
    build_batch([
        json!({"type": "kv.transact", "conditions": [{"key": "import/a", "absent": true}], "mutations": [{"key": "import/a", "put": quantity}]}),
        build_receipt(quantity),
    ])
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
    let (mut hub, _) = create_devices(RULES_VERSION, &[build_offer(10), build_acceptance("h", 10)]);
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
    assert_eq!(hub.format_stock(), ["north rice 80?", "south rice 30?"]);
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
        create_devices(RULES_VERSION, &operations).0.format_stock(),
        ["north rice 60?", "south rice 10?"]
    );
}

#[test]
fn early_receipt_with_another_lot_than_a_concurrent_acceptance_requests_recounts() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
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
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    let id = tablet.write(build_issue(10));
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    hub.pull_entries(&tablet);
    hub.write(build_count(90));
    hub.write(json!({"type": "conflict.resolve", "id": id.to_string()}));
    hub.write(build_issue(10));
    assert_eq!(hub.format_stock(), ["north rice 80?"]);
}

#[test]
fn differing_reports_give_one_quantity_in_either_order() {
    let (mut hub, tablet) = create_devices(RULES_VERSION, &[build_offer(10)]);
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    for quantity in [8, 9] {
        let mut device = tablet.clone();
        device.incarnation = quantity as u8;
        device.write(build_acceptance("h", quantity));
        device.write(build_import(quantity));
        hub.pull_entries(&device);
    }
    assert_corrected_stock(&hub, &["north rice 99?", "south rice 9?"]);
}

#[test]
fn restored_holder_takes_no_goods_of_another_reservation() {
    for (other_quantity, expected) in [(84, "applied"), (90, "insufficient_stock")] {
        let (mut hub, tablet) = create_devices(
            RULES_VERSION,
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
    let (mut hub, mut tablet) =
        create_devices(RULES_VERSION, &[build_reservation("r", "tablet", 10)]);
    tablet.write(build_reserved_issue(8));
    assert!(tablet.is_last_issue_guaranteed());
    hub.confirm_change(RULES_VERSION, Some("tablet"));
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
        hub.confirm_change(RULES_VERSION, None);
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
    hub.confirm_change(RULES_VERSION, None);
    hub.pull_entries(&tablet);
    assert_eq!(hub.format_stock(), ["north rice 80?"]);
}

#[test]
fn early_receipt_flags_a_legacy_source_until_its_offer_arrives() {
    let (mut hub, _) = create_devices(1, &[build_offer(10), build_cancellation()]);
    hub.confirm_change(RULES_VERSION, None);
    hub.write(build_content_acceptance(10));
    assert_eq!(hub.format_stock(), ["north rice 100?", "south rice 10?"]);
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
    hub.confirm_change(RULES_VERSION, None);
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
    hub.confirm_change(RULES_VERSION, None);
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
    hub.confirm_change(RULES_VERSION, None);
    hub.correct_group(id);
    let expected: &[&str] = match RULES_VERSION {
        3 => &["north rice 100"],
        _ => &["east rice 0?", "north rice 100?", "south rice 0?"],
    };
    assert_eq!(hub.format_stock(), expected);
    assert_eq!(hub.list_conflicts().len(), 1);
}

const UNCHECKED: WriteOptions = WriteOptions {
    skips_precheck: true,
    idempotency_key: None,
};

fn build_resolution(id: EntryId) -> Value {
    json!({"type": "conflict.resolve", "id": id.to_string()})
}

/// Returns a hub that has applied `operations`, and the conflicts of a removed tablet's `reports`.
fn create_conflicts<const N: usize>(
    operations: &[Value],
    reports: [Value; N],
) -> (Device, [EntryId; N]) {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, operations);
    let ids = reports.map(|report| tablet.write(report));
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    hub.pull_entries(&tablet);
    (hub, ids)
}

#[test]
fn repetition_after_a_count_in_its_batch_requests_a_recount() {
    let (mut hub, [id]) = create_conflicts(&[], [build_batch([build_count(100), build_issue(30)])]);
    hub.write(build_batch([
        build_resolution(id),
        build_count(100),
        build_issue(30),
    ]));
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
}

#[test]
fn acceptance_that_is_entered_again_after_a_count_requests_a_recount() {
    let (mut hub, [id]) = create_conflicts(&[build_offer(40)], [build_acceptance("h", 40)]);
    assert_eq!(
        hub.list_conflicts()[0].goods[0].from.as_deref(),
        Some("north")
    );
    hub.write(build_stock(
        "count",
        json!({"site": "south", "counted": 40}),
    ));
    hub.write(build_resolution(id));
    hub.write(build_acceptance("h", 40));
    assert_eq!(hub.format_stock(), ["north rice 60?", "south rice 80?"]);
}

#[test]
fn retry_that_ends_another_offer_requests_recounts_of_both_routes() {
    let (mut hub, mut restored) = create_devices(RULES_VERSION, &[build_offer(10)]);
    let other_offer = build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 5}),
    );
    hub.write(build_batch([build_acceptance("h", 10), other_offer]));
    let mut tablet = hub.create_peer("tablet", 2);
    restored.incarnation = 1;
    for device in [&mut restored, &mut tablet] {
        let options = WriteOptions {
            idempotency_key: Some(7),
            ..WriteOptions::default()
        };
        device
            .write_with_options(json!({"type": "handoff.accept", "handoff": "h"}), options)
            .unwrap();
        hub.pull_entries(device);
    }
    assert_eq!(
        hub.format_stock(),
        ["east rice 0?", "north rice 85?", "south rice 10?"]
    );
}

#[test]
fn alias_is_accepted_once() {
    let (mut hub, [id]) = create_conflicts(&[], [build_offer(40)]);
    hub.write(build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 5}),
    ));
    hub.correct_conflict(id);
    let acceptance = build_transfer("handoff.accept", json!({"handoff": "h~2", "quantity": 40}));
    hub.write(&acceptance);
    assert_eq!(hub.try_write(&acceptance), Err("not_found"));
}

#[test]
fn issue_that_preceded_its_reservation_is_not_guaranteed() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    let id = tablet
        .write_with_options(build_reserved_issue(8), UNCHECKED)
        .unwrap();
    hub.write(build_reservation("r", "tablet", 10));
    hub.confirm_order();
    tablet.pull_entries(&hub);
    assert_eq!(tablet.get_outcome(id), "applied");
    assert!(!tablet.is_last_issue_guaranteed());
}

#[test]
fn saved_outflow_that_stays_rejected_flags_the_row_from_its_first_movement() {
    let mut hub = Device::new("hub", RULES_VERSION);
    hub.write_with_options(build_issue(30), UNCHECKED).unwrap();
    assert!(hub.format_stock().is_empty());
    hub.write(build_receipt(100));
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
}

#[test]
fn saved_acceptance_by_name_flags_the_destination_of_the_next_offer() {
    let (mut hub, _) = create_devices(RULES_VERSION, &[]);
    hub.write_with_options(build_acceptance("h", 10), UNCHECKED)
        .unwrap();
    hub.write(build_offer(10));
    assert_eq!(hub.format_stock(), ["north rice 90?", "south rice 0?"]);
}

#[test]
fn second_acceptance_with_a_misspelt_source_requests_a_recount() {
    let misspelt = build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "from": "east", "quantity": 10}),
    );
    let other_receipt = build_stock("receive", json!({"site": "east", "quantity": 1}));
    let (hub, _) = create_devices(
        RULES_VERSION,
        &[
            other_receipt,
            build_offer(10),
            build_acceptance("h", 10),
            misspelt,
        ],
    );
    assert_eq!(
        hub.format_stock(),
        ["east rice 1", "north rice 90", "south rice 20?"]
    );
}

#[test]
fn resolved_count_of_a_removed_writer_requests_a_recount() {
    let (mut hub, [id]) = create_conflicts(&[], [build_count(70)]);
    hub.write(build_resolution(id));
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
}

#[test]
fn acceptance_in_a_resolving_batch_ends_the_new_offer() {
    let (mut hub, ids) = create_conflicts(&[], [build_offer(40), build_acceptance("h", 40)]);
    let offer = build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 40}),
    );
    hub.write(build_batch(
        ids.map(build_resolution)
            .into_iter()
            .chain([offer, build_acceptance("h", 40)]),
    ));
    assert_eq!(hub.format_stock(), ["east rice 40?", "north rice 60?"]);
}

#[test]
fn corrected_acceptance_of_a_resolved_offer_requests_recounts() {
    let (mut hub, [offer_id, acceptance_id]) =
        create_conflicts(&[], [build_offer(40), build_acceptance("h", 40)]);
    hub.write(build_resolution(offer_id));
    hub.write(build_batch([build_offer(40), build_acceptance("h", 40)]));
    hub.correct_conflict(acceptance_id);
    assert_eq!(hub.format_stock(), ["north rice 60?", "south rice 80?"]);
}

#[test]
fn early_receipt_flags_a_row_that_version_1_emptied() {
    let issue = build_stock("issue", json!({"site": "south", "quantity": 100}));
    let (mut hub, _) = create_devices(1, &[build_offer(100), build_acceptance("h", 100), issue]);
    hub.confirm_change(RULES_VERSION, None);
    hub.write(build_content_acceptance(100));
    assert_eq!(hub.format_stock(), ["south rice 100?"]);
}

#[test]
fn import_that_is_concurrent_with_a_receipt_requests_a_recount() {
    for clock in [-1, 1] {
        let mut hub = Device::new("hub", RULES_VERSION);
        let mut tablet = hub.create_peer("tablet", clock);
        hub.write(build_receipt(100));
        tablet.write(build_import(100));
        hub.pull_entries(&tablet);
        assert_eq!(hub.format_stock(), ["north rice 200?"]);
    }
}

#[test]
fn count_that_missed_an_acceptance_of_version_1_keeps_the_flag() {
    let (mut hub, mut tablet) = create_devices(1, &[]);
    hub.confirm_change(RULES_VERSION, None);
    let mut clerk = hub.create_peer("clerk", 2);
    clerk.write(build_stock(
        "count",
        json!({"site": "south", "counted": 10}),
    ));
    hub.write(build_issue(100));
    let [id, _] =
        [build_offer(40), build_acceptance("h", 40)].map(|operation| tablet.write(operation));
    hub.pull_entries(&tablet);
    hub.correct_group(id);
    hub.pull_entries(&clerk);
    assert_eq!(hub.format_stock(), ["north rice 0?", "south rice 10?"]);
}

#[test]
fn resolved_acceptance_of_a_cancelled_offer_flags_its_source() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[build_offer(40)]);
    let id = tablet.write(build_acceptance("h", 40));
    hub.write(build_cancellation());
    hub.pull_entries(&tablet);
    assert_eq!(
        hub.list_conflicts()[0].goods[0].from.as_deref(),
        Some("north")
    );
    hub.write(build_resolution(id));
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
}

#[test]
fn conflict_of_a_version_2_acceptance_names_the_cancelled_source() {
    let (mut hub, mut tablet) = create_devices(2, &[build_offer(40)]);
    tablet.write(build_acceptance("h", 40));
    hub.write(build_cancellation());
    hub.pull_entries(&tablet);
    assert_eq!(
        hub.list_conflicts()[0].goods[0].from.as_deref(),
        Some("north")
    );
}

#[test]
fn acceptance_of_a_handoff_that_a_guess_left_open_requests_another_recount() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    let mut depot = hub.create_peer("depot", 2);
    depot.write(build_offer(10));
    let id = tablet.write(build_content_acceptance(10));
    hub.pull_entries(&tablet);
    hub.pull_entries(&depot);
    hub.correct_conflict(id);
    hub.write(build_stock(
        "count",
        json!({"site": "south", "counted": 20}),
    ));
    hub.write(build_acceptance("h", 10));
    assert_eq!(hub.format_stock(), ["north rice 80?", "south rice 30?"]);
}

#[test]
fn saved_acceptance_by_name_flags_a_delivery_that_followed_a_count() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    tablet
        .write_with_options(build_acceptance("h", 10), UNCHECKED)
        .unwrap();
    hub.write(build_stock(
        "count",
        json!({"site": "south", "counted": 10}),
    ));
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    hub.pull_entries(&tablet);
    assert_eq!(hub.format_stock(), ["north rice 90?", "south rice 20?"]);
}

#[test]
fn doubtful_early_receipt_ends_no_offer_after_a_recount() {
    let operations = [
        build_offer(10),
        build_acceptance("h", 10),
        build_content_acceptance(8),
        build_stock("count", json!({"site": "south", "counted": 10})),
        build_offer(50),
    ];
    assert_eq!(
        create_devices(RULES_VERSION, &operations)
            .0
            .list_handoffs()
            .len(),
        1
    );
}

#[test]
fn saved_cancellation_flags_the_source_of_the_next_offer() {
    let (mut hub, _) = create_devices(RULES_VERSION, &[]);
    hub.write_with_options(build_cancellation(), UNCHECKED)
        .unwrap();
    hub.write(build_offer(10));
    assert_eq!(hub.format_stock()[0], "north rice 90?");
}

#[test]
fn resolution_before_an_own_count_of_version_1_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(1, &[]);
    hub.write(build_issue(80));
    let id = tablet.write(build_issue(30));
    tablet.pull_entries(&hub);
    tablet.write(build_count(50));
    hub.pull_entries(&tablet);
    hub.confirm_change(RULES_VERSION, None);
    hub.write(build_resolution(id));
    assert_eq!(hub.format_stock(), ["north rice 50?"]);
}

#[test]
fn delivery_of_version_2_is_not_accepted_again_after_the_raise() {
    let (mut hub, _) = create_devices(2, &[build_offer(10), build_acceptance("h", 10)]);
    hub.confirm_change(RULES_VERSION, None);
    assert_eq!(
        hub.try_write(build_content_acceptance(10)),
        Err("not_found")
    );
}

const KEYED: WriteOptions = WriteOptions {
    skips_precheck: false,
    idempotency_key: Some(7),
};

#[test]
fn corrections_with_one_request_all_apply() {
    let (mut hub, ids) = create_conflicts(&[], [build_issue(1), build_issue(2)]);
    for id in ids {
        hub.write_with_options(
            json!({"type": "conflict.correct", "id": id.to_string()}),
            KEYED,
        )
        .unwrap();
    }
    assert_eq!(hub.format_stock(), ["north rice 97"]);
}

#[test]
fn retry_of_a_rejected_resolving_batch_is_no_duplicate() {
    let (mut hub, [id]) = create_conflicts(&[], [build_issue(40)]);
    let (mut clerk, batch) = (
        hub.create_peer("clerk", 2),
        build_batch([build_resolution(id), build_issue(40)]),
    );
    clerk.write_with_options(&batch, KEYED).unwrap();
    hub.write(build_issue(80));
    clerk.pull_entries(&hub);
    assert_eq!(
        clerk.write_with_options(&batch, KEYED),
        Err("insufficient_stock")
    );
}

#[test]
fn corrected_duplicate_by_content_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    tablet.write(build_content_acceptance(10));
    hub.pull_entries(&tablet);
    assert_corrected_stock(&hub, &["north rice 90", "south rice 10?"]);
}

#[test]
fn offer_takes_the_early_receipt_with_its_quantity() {
    let operations = [
        build_content_acceptance(50),
        build_content_acceptance(20),
        build_offer(20),
        build_offer(50),
    ];
    let (hub, _) = create_devices(RULES_VERSION, &operations);
    let losses =
        kumo_ledger_frozen::query::list_losses(&hub.replay, None, None, crate::fixture::ALL);
    assert!(losses.unwrap().items.is_empty());
}

#[test]
fn end_of_a_leftover_handoff_requests_recounts() {
    let mistyped = build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "lot": "L7", "quantity": 40}),
    );
    let (with_near_match, _) = create_devices(RULES_VERSION, &[mistyped, build_offer(40)]);
    let (mut with_second_offer, [id]) = create_conflicts(&[], [build_offer(40)]);
    with_second_offer.write(build_batch([build_offer(40), build_acceptance("h", 40)]));
    with_second_offer.correct_conflict(id);
    let (mut with_resolution, [id]) =
        create_conflicts(&[build_offer(40)], [build_acceptance("h", 40)]);
    with_resolution.write(build_resolution(id));
    for mut hub in [with_near_match, with_second_offer, with_resolution] {
        hub.write(build_count(60));
        hub.write(build_cancellation());
        assert_eq!(hub.format_stock()[0], "north rice 100?");
    }
}

#[test]
fn offer_that_takes_a_counted_early_receipt_requests_recounts() {
    let count = build_stock("count", json!({"site": "south", "counted": 30}));
    let (hub, _) = create_devices(
        RULES_VERSION,
        &[build_content_acceptance(30), count.clone(), build_offer(50)],
    );
    assert_eq!(hub.format_stock(), ["north rice 50?", "south rice 30?"]);
    let (hub, _) = create_devices(
        RULES_VERSION,
        &[
            build_offer(10),
            build_acceptance("h", 10),
            build_content_acceptance(20),
            count,
            build_offer(20),
        ],
    );
    assert!(hub.list_handoffs().is_empty());
}

#[test]
fn removed_writer_that_resolves_an_applied_entry_flags_its_rows() {
    let (mut hub, mut tablet) = create_devices(RULES_VERSION, &[]);
    tablet.clock = -1;
    tablet.write(build_reservation("r", "tablet", 100));
    let id = hub.write(build_issue(40));
    tablet.pull_entries(&hub);
    tablet.write(build_resolution(id));
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    hub.pull_entries(&tablet);
    assert_eq!(hub.format_stock(), ["north rice 60?"]);
}

const UNCHECKED_KEYED: WriteOptions = WriteOptions {
    skips_precheck: true,
    ..KEYED
};

fn count_both_sites(hub: &mut Device, source_quantity: u64, destination_quantity: u64) {
    hub.write(build_count(source_quantity));
    hub.write(build_stock(
        "count",
        json!({"site": "south", "counted": destination_quantity}),
    ));
    assert!(hub.list_stock().iter().all(|row| !row.needs_recount));
}

#[test]
fn retry_of_a_rejected_write_requests_a_recount() {
    let (mut hub, _) = create_devices(RULES_VERSION, &[]);
    hub.write_with_options(build_issue(150), UNCHECKED_KEYED)
        .unwrap();
    hub.write(build_count(170));
    hub.write_with_options(build_issue(150), KEYED).unwrap();
    assert_eq!(hub.format_stock(), ["north rice 20?"]);
}

#[test]
fn end_that_repeats_a_dropped_end_requests_recounts() {
    let (mut with_refusal, _) = create_devices(RULES_VERSION, &[build_offer(40)]);
    let batch = build_batch([build_cancellation(), build_issue(500)]);
    with_refusal
        .write_with_options(batch, UNCHECKED_KEYED)
        .unwrap();
    let (mut with_decision, [id]) = create_conflicts(&[build_offer(40)], [build_issue(1)]);
    let mut clerk = with_decision.create_peer("clerk", 2);
    clerk.write(build_batch([build_resolution(id), build_cancellation()]));
    with_decision.write(build_resolution(id));
    with_decision.pull_entries(&clerk);
    for mut hub in [with_refusal, with_decision] {
        count_both_sites(&mut hub, 100, 0);
        hub.write(build_cancellation());
        assert_eq!(hub.format_stock()[0], "north rice 140?");
    }
}

#[test]
fn receipt_of_a_refused_offer_requests_recounts_at_the_next_offer() {
    let (mut hub, _) = create_devices(RULES_VERSION, &[]);
    hub.write_with_options(build_offer(140), UNCHECKED_KEYED)
        .unwrap();
    hub.write(build_content_acceptance(140));
    count_both_sites(&mut hub, 200, 140);
    hub.write(build_offer(140));
    assert_eq!(hub.format_stock(), ["north rice 60?", "south rice 140?"]);
}

#[test]
fn cancellation_and_near_match_flag_the_source_in_either_order() {
    let mistyped = build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "lot": "L7", "quantity": 40}),
    );
    let mut operations = [build_offer(40), build_cancellation(), mistyped];
    for _ in 0..2 {
        let (hub, _) = create_devices(RULES_VERSION, &operations);
        assert_eq!(hub.format_stock()[0], "north rice 100?");
        operations.swap(1, 2);
    }
}

#[test]
fn waybill_stays_in_doubt_after_recounts_and_deliveries() {
    let (mut hub, _) = create_devices(RULES_VERSION, &[58, 28].map(build_content_acceptance));
    for quantity in [60, 30] {
        count_both_sites(&mut hub, 100, 86);
        hub.write(build_offer(quantity));
        count_both_sites(&mut hub, 100, 86);
        hub.write(build_acceptance("h", quantity - 2));
        assert!(hub.list_stock().iter().all(|row| row.needs_recount));
    }
}

#[test]
fn retry_of_a_resolution_is_a_duplicate() {
    let (mut hub, [id]) = create_conflicts(&[], [build_issue(1)]);
    hub.write_with_options(build_resolution(id), KEYED).unwrap();
    let retry_id = hub
        .write_with_options(build_resolution(id), UNCHECKED_KEYED)
        .unwrap();
    assert_eq!(hub.get_outcome(retry_id), "duplicate");
}

#[test]
fn near_match_leaves_a_delivered_waybill_out_of_doubt() {
    let other_lot = json!({"handoff": "h", "lot": "L7", "quantity": 5});
    let (hub, _) = create_devices(
        RULES_VERSION,
        &[
            build_stock("receive", json!({"lot": "L7", "quantity": 5})),
            build_offer(10),
            build_acceptance("h", 10),
            build_transfer("handoff.accept", other_lot.clone()),
            build_transfer("handoff.offer", other_lot),
            build_offer(10),
            build_acceptance("h", 10),
        ],
    );
    assert!(
        hub.list_stock()
            .iter()
            .all(|row| row.lot == "L7" || !row.needs_recount)
    );
}
