//! Merges that give a wrong result under rules version 2, which is frozen, and a right one under version 3.

use kumo_ledger_frozen::query;
use kumo_log::EntryId;
use serde_json::{Value, json};

use super::RULES_VERSION;
use super::device::{Device, WriteOptions};
use super::fixture::{ALL, build_batch, build_stock, build_transfer, select_by_version};
use super::instances::build_acceptance;
use super::stock::{build_count, build_issue, build_offer, build_receipt, build_reserved_issue};

const UNCHECKED: WriteOptions = WriteOptions {
    skips_precheck: true,
    idempotency_key: None,
};

/// Returns a hub and a tablet that both show `quantity` of rice at `north`.
fn create_devices(quantity: u64) -> (Device, Device) {
    let mut hub = Device::new("hub", RULES_VERSION);
    hub.write(build_receipt(quantity));
    hub.confirm_order();
    (hub.clone(), hub.create_peer("tablet", 0))
}

/// Confirms the entries of `hub`, and then those of `device`.
fn synchronize_device(hub: &mut Device, device: &mut Device) {
    hub.confirm_order();
    hub.pull_entries(device);
    hub.confirm_order();
    device.pull_entries(hub);
}

fn correct_all_groups(hub: &mut Device) {
    for group in hub.list_groups() {
        hub.correct_group(group.id);
    }
}

/// Asserts the stock, the handoffs and the losses of `hub` under each version.
#[track_caller]
fn assert_books(hub: &Device, version_2: &str, version_3: &str) {
    let mut rows = hub.format_stock();
    rows.retain(|row| !row.contains("filler"));
    rows.extend(
        hub.list_handoffs()
            .iter()
            .map(|row| format!("transit {}", row.quantity)),
    );
    let losses = query::list_losses(&hub.replay, None, None, ALL)
        .unwrap()
        .items;
    rows.extend(losses.iter().map(|row| format!("loss {}", row.quantity)));
    assert_eq!(rows.join(", "), select_by_version(version_2, version_3));
}

fn build_cancellation() -> Value {
    json!({"type": "handoff.cancel", "handoff": "h"})
}

fn build_waybill(verb: &str, name: &str, quantity: u64) -> Value {
    build_transfer(
        &format!("handoff.{verb}"),
        json!({"handoff": name, "quantity": quantity}),
    )
}

fn build_move(quantity: u64) -> Value {
    build_transfer("stock.move", json!({"quantity": quantity}))
}

fn build_south(verb: &str, quantity: u64) -> Value {
    build_stock(verb, json!({"site": "south", "quantity": quantity}))
}

fn build_reservation(holder: &str, quantity: u64) -> Value {
    build_stock(
        "reserve",
        json!({"reservation": "r", "quantity": quantity, "holder": holder}),
    )
}

fn build_resolve(id: EntryId) -> Value {
    json!({"type": "conflict.resolve", "id": id.to_string()})
}

fn build_covered_issue(id: EntryId, site: &str, delta: u64) -> Value {
    let adjustment = build_stock("adjust", json!({"site": site, "delta": delta}));
    build_batch([
        build_resolve(id),
        adjustment,
        build_stock("issue", json!({"site": site, "quantity": 40})),
    ])
}

/// Both devices issue the 40 that `south` gets. Returns the conflict.
fn issue_twice_at_south(hub: &mut Device, tablet: &mut Device) -> EntryId {
    hub.write(build_south("receive", 40));
    synchronize_device(hub, tablet);
    hub.write(build_south("issue", 40));
    let id = tablet.write(build_south("issue", 40));
    synchronize_device(hub, tablet);
    id
}

#[test]
fn guaranteed_issue_applies_after_a_correction_of_an_earlier_draw() {
    let (mut hub, mut tablet) = create_devices(100);
    hub.write(build_reservation("tablet", 10));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 1}),
    ));
    tablet.write(build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "quantity": 4, "reservation": "r"}),
    ));
    synchronize_device(&mut hub, &mut tablet);
    let id = tablet.write(build_reserved_issue(8));
    assert!(tablet.is_last_issue_guaranteed());
    correct_all_groups(&mut hub);
    synchronize_device(&mut hub, &mut tablet);
    assert_eq!(
        hub.get_outcome(id),
        select_by_version("insufficient_stock", "applied")
    );
}

#[test]
fn guaranteed_issue_applies_after_a_release() {
    let (mut hub, mut tablet) = create_devices(10);
    hub.write(build_reservation("tablet", 10));
    synchronize_device(&mut hub, &mut tablet);
    let id = tablet.write(build_reserved_issue(8));
    hub.write(json!({"type": "stock.release", "reservation": "r"}));
    hub.write(build_issue(5));
    synchronize_device(&mut hub, &mut tablet);
    assert_eq!(
        hub.get_outcome(id),
        select_by_version("not_found", "applied")
    );
    assert_books(&hub, "north rice 5", "north rice 0?");
}

#[test]
fn early_acceptance_of_a_reoffered_waybill_debits_once() {
    for is_cancellation_confirmed in [true, false] {
        let (mut hub, mut depot) = create_devices(500);
        let mut camp = hub.create_peer("camp", 0);
        depot.write(build_offer(400));
        depot.write(build_cancellation());
        if is_cancellation_confirmed {
            synchronize_device(&mut hub, &mut depot);
        }
        depot.write(build_offer(40));
        camp.write(build_waybill("accept", "h", 40));
        synchronize_device(&mut hub, &mut camp);
        synchronize_device(&mut hub, &mut depot);
        correct_all_groups(&mut hub);
        assert_books(
            &hub,
            "north rice 60, south rice 40, transit 40, loss 360",
            "north rice 460?, south rice 40?",
        );
    }
}

#[test]
fn reoffered_waybill_is_accepted_once() {
    let (mut hub, _) = create_devices(100);
    hub.write(build_batch([
        build_offer(40),
        build_cancellation(),
        build_offer(40),
        build_waybill("accept", "h", 40),
    ]));
    assert_eq!(
        hub.try_write(build_waybill("accept", "h", 40)).err(),
        select_by_version(None, Some("not_found"))
    );
    assert_books(
        &hub,
        "north rice 20, south rice 80",
        "north rice 60, south rice 40",
    );
}

#[test]
fn count_detects_a_concurrent_move_whatever_closed_an_earlier_conflict() {
    let (mut hub, mut camp) = create_devices(100);
    let mut truck = hub.create_peer("truck", 0);
    hub.write(build_reservation("hub", 50));
    let id = issue_twice_at_south(&mut hub, &mut camp);
    camp.write(build_covered_issue(id, "south", 40));
    camp.write(build_stock("count", json!({"site": "south", "counted": 0})));
    hub.correct_conflict(id);
    truck.write(build_move(60));
    synchronize_device(&mut hub, &mut truck);
    synchronize_device(&mut hub, &mut camp);
    correct_all_groups(&mut hub);
    assert_books(&hub, "north rice 40", "north rice 40, south rice 0?");
}

#[test]
fn corrected_count_of_a_removed_writer_requests_a_recount() {
    let (mut hub, mut tablet) = create_devices(100);
    tablet.write(build_count(30));
    tablet.write(build_issue(10));
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    synchronize_device(&mut hub, &mut tablet);
    assert_eq!(hub.format_stock(), ["north rice 100"]);
    correct_all_groups(&mut hub);
    assert_books(&hub, "north rice 90", "north rice 90?");
}

#[test]
fn resolved_entry_that_the_final_order_applies_requests_recounts() {
    let (mut hub, mut tablet) = create_devices(40);
    let mut other = hub.create_peer("other", -1);
    other.write(build_issue(40));
    let id = tablet.write(build_move(40));
    hub.pull_entries(&tablet);
    tablet.pull_entries(&other);
    tablet.write(build_resolve(id));
    synchronize_device(&mut hub, &mut tablet);
    assert_books(&hub, "south rice 40", "north rice 0?, south rice 40?");
}

#[test]
fn rejected_resolving_batch_requests_a_recount_of_its_other_rows() {
    let (mut hub, mut tablet) = create_devices(40);
    let id = issue_twice_at_south(&mut hub, &mut tablet);
    tablet.write(build_batch([build_resolve(id), build_issue(40)]));
    hub.write(build_resolve(id));
    synchronize_device(&mut hub, &mut tablet);
    assert_books(
        &hub,
        "north rice 40, south rice 0?",
        "north rice 40?, south rice 0?",
    );
}

#[test]
fn acceptance_is_corrected_before_the_offer_of_a_removed_writer() {
    let (mut hub, mut tablet) = create_devices(100);
    let ids = [build_offer(40), build_acceptance("h", 40)].map(|operation| tablet.write(operation));
    hub.confirm_change(RULES_VERSION, Some("tablet"));
    synchronize_device(&mut hub, &mut tablet);
    ids.into_iter()
        .rev()
        .for_each(|id| hub.correct_conflict(id));
    assert_books(
        &hub,
        "north rice 60, transit 40",
        "north rice 60, south rice 40",
    );
}

#[test]
fn returned_load_of_which_none_was_accepted_is_not_lost() {
    let (mut hub, mut tablet) = create_devices(100);
    hub.write(build_offer(40));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_cancellation());
    tablet.write(build_acceptance("h", 0));
    synchronize_device(&mut hub, &mut tablet);
    correct_all_groups(&mut hub);
    assert_books(&hub, "north rice 60, loss 40", "north rice 100?");
}

#[test]
fn correction_of_a_conflict_of_version_1_requests_recounts() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_batch([build_receipt(70), build_offer(30)]));
    let mut tablet = hub.create_peer("tablet", 0);
    hub.write(build_batch([build_issue(40), build_cancellation()]));
    tablet.write(build_issue(40));
    tablet.write(build_acceptance("h", 30));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_count(60));
    hub.confirm_change(RULES_VERSION, None);
    // Without history, no row has the goods of the acceptance.
    let mut pruned = hub.clone();
    hub.list_conflicts()
        .iter()
        .for_each(|conflict| pruned.correct_conflict(&conflict.id));
    assert_books(&pruned, "north rice 20", "north rice 20?");
    assert_eq!(pruned.list_conflicts().len(), select_by_version(0, 1));
    let previews = Vec::from_iter(
        hub.list_groups()
            .into_iter()
            .flat_map(|group| group.changes),
    );
    assert_eq!(
        previews
            .iter()
            .any(|change| (&*change.site, change.quantity_after) == ("south", 30)),
        RULES_VERSION >= 3
    );
    correct_all_groups(&mut hub);
    assert_books(&hub, "north rice 20", "north rice 0?, south rice 30?");
    assert!(hub.list_conflicts().is_empty());
    assert_eq!(
        hub.compute_card_balance("south", "rice"),
        select_by_version(0, 30)
    );
}

#[test]
fn corrected_delivery_after_a_shortfall_requests_a_recount() {
    let (mut hub, mut camp) = create_devices(100);
    let mut truck = hub.create_peer("truck", 0);
    hub.write(build_reservation("hub", 50));
    let id = issue_twice_at_south(&mut hub, &mut camp);
    hub.write(build_covered_issue(id, "south", 40));
    truck.write(build_move(60));
    synchronize_device(&mut hub, &mut truck);
    correct_all_groups(&mut hub);
    assert_books(
        &hub,
        "north rice 40, south rice 20",
        "north rice 40, south rice 60?",
    );
}

#[test]
fn names_that_differ_only_at_their_end_are_different_waybills() {
    for prefix in ["2027~".to_owned(), "x".repeat(127)] {
        let (mut hub, _) = create_devices(100);
        let [first, second] = [1, 2].map(|number| format!("{prefix}{number}"));
        hub.write(build_batch([
            build_waybill("accept", &second, 5),
            build_waybill("offer", &first, 50),
            build_waybill("offer", &second, 5),
        ]));
        assert_books(
            &hub,
            "north rice 45, south rice 5, transit 5, loss 45",
            "north rice 45, south rice 5, transit 50",
        );
    }
}

#[test]
fn older_shortfall_takes_no_corrected_inflow() {
    let (mut hub, mut truck) = create_devices(100);
    let id = issue_twice_at_south(&mut hub, &mut truck);
    hub.correct_conflict(id);
    synchronize_device(&mut hub, &mut truck);
    hub.write(build_reservation("hub", 90));
    let ids = [build_move(30), build_south("issue", 30), build_move(30)]
        .map(|operation| truck.write(operation));
    synchronize_device(&mut hub, &mut truck);
    [1, 0, 2]
        .into_iter()
        .for_each(|index| hub.correct_conflict(ids[index]));
    assert_books(&hub, "north rice 40", "north rice 40, south rice 30?");
}

#[test]
fn receipt_before_a_correction_does_not_hide_its_shortfall() {
    let (mut hub, mut camp) = create_devices(1);
    let id = issue_twice_at_south(&mut hub, &mut camp);
    camp.correct_conflict(id);
    hub.write(build_south("receive", 100));
    synchronize_device(&mut hub, &mut camp);
    assert_books(
        &hub,
        "north rice 1, south rice 60",
        "north rice 1, south rice 60?",
    );
}

#[test]
fn concurrent_release_makes_a_covering_adjustment_add_nothing() {
    let (mut hub, mut tablet) = create_devices(100);
    hub.write(build_reservation("hub", 90));
    let id = tablet.write(build_issue(40));
    synchronize_device(&mut hub, &mut tablet);
    tablet.write(build_covered_issue(id, "north", 30));
    hub.write(json!({"type": "stock.release", "reservation": "r"}));
    synchronize_device(&mut hub, &mut tablet);
    assert_books(&hub, "north rice 90", "north rice 60?");
}

#[test]
fn covering_adjustment_detects_a_concurrent_receipt_at_a_site_with_many_rows() {
    let mut hub = Device::new("hub", RULES_VERSION);
    hub.write(build_batch((0..300).map(|index| {
        build_stock(
            "receive",
            json!({"item": format!("filler {index}"), "quantity": 1}),
        )
    })));
    hub.write(build_receipt(40));
    let [mut removed, mut tablet] = ["removed", "tablet"].map(|name| hub.create_peer(name, 0));
    let id = removed.write(build_issue(40));
    hub.write(build_issue(30));
    hub.confirm_change(RULES_VERSION, Some("removed"));
    synchronize_device(&mut hub, &mut removed);
    synchronize_device(&mut hub, &mut tablet);
    tablet.write(build_covered_issue(id, "north", 30));
    hub.write(build_receipt(30));
    synchronize_device(&mut hub, &mut tablet);
    assert_books(&hub, "north rice 30", "north rice 0?");
}

#[test]
fn saved_count_below_the_reserved_quantity_requests_a_recount() {
    let (mut hub, _) = create_devices(100);
    hub.write(build_reservation("hub", 50));
    hub.write_with_options(build_count(30), UNCHECKED).unwrap();
    assert_books(&hub, "north rice 100", "north rice 100?");
}

#[test]
fn corrected_duplicate_acceptance_leaves_a_later_offer_open() {
    let (mut hub, mut tablet) = create_devices(100);
    hub.write(build_batch([
        build_offer(10),
        build_waybill("accept", "h", 10),
    ]));
    tablet.write(build_waybill("accept", "h", 10));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_offer(50));
    correct_all_groups(&mut hub);
    assert_books(
        &hub,
        "north rice 40, south rice 20, loss 40",
        "north rice 40?, south rice 10?, transit 50",
    );
}

#[test]
fn second_shipment_of_a_waybill_is_accepted_before_its_offer() {
    let (mut hub, mut tablet) = create_devices(100);
    hub.write(build_batch([build_offer(10), build_acceptance("h", 10)]));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_offer(25));
    assert_eq!(
        tablet.try_write(build_waybill("accept", "h", 25)).is_ok(),
        RULES_VERSION >= 3
    );
    synchronize_device(&mut hub, &mut tablet);
    assert_books(
        &hub,
        "north rice 65, south rice 10, transit 25",
        "north rice 65?, south rice 35?",
    );
}

#[test]
fn unchecked_acceptance_ignores_its_writers_resolved_offer() {
    let (mut hub, mut tablet) = create_devices(10);
    let id = tablet.write(build_offer(10));
    hub.write(build_issue(6));
    synchronize_device(&mut hub, &mut tablet);
    hub.write(build_resolve(id));
    hub.write(build_offer(4));
    tablet
        .write_with_options(build_acceptance("h", 4), UNCHECKED)
        .unwrap();
    synchronize_device(&mut hub, &mut tablet);
    assert_books(&hub, "transit 4", "north rice 0?, south rice 4?");
}

#[test]
fn completion_of_a_task_with_a_uuid_name_leaves_an_equal_task_open() {
    let (mut hub, mut tablet) = create_devices(1);
    let task = "0b9f6c1e-58a4-4f0e-9d57-3c2f8e7a1b60";
    let creation = json!({"type": "task.create", "task": task, "site": "north", "title": "Unload"});
    hub.write(&creation);
    tablet.write(&creation);
    tablet.write(build_batch(
        ["task.claim", "task.complete"].map(|verb| json!({"type": verb, "task": task})),
    ));
    synchronize_device(&mut hub, &mut tablet);
    assert_eq!(
        query::list_tasks(&hub.replay, None, None, ALL)
            .unwrap()
            .items
            .len(),
        select_by_version(0, 1)
    );
}

#[test]
fn offer_and_its_retry_after_a_restore_are_one_handoff() {
    let (mut hub, mut tablet) = create_devices(100);
    let (mut restored, options) = (
        tablet.clone(),
        WriteOptions {
            idempotency_key: Some(7),
            ..WriteOptions::default()
        },
    );
    restored.incarnation += 1;
    for device in [&mut tablet, &mut restored] {
        device.write_with_options(build_offer(40), options).unwrap();
    }
    restored.write(build_acceptance("h", 40));
    synchronize_device(&mut hub, &mut tablet);
    synchronize_device(&mut hub, &mut restored);
    correct_all_groups(&mut hub);
    assert_books(
        &hub,
        "north rice 20, south rice 40, transit 40",
        "north rice 60, south rice 40",
    );
}

#[test]
fn early_receipt_with_another_lot_than_its_offer_requests_recounts() {
    for is_offer_first in [true, false] {
        let (mut hub, mut tablet) = create_devices(100);
        tablet.write(build_transfer(
            "handoff.accept",
            json!({"handoff": "h", "lot": "L7", "quantity": 30}),
        ));
        if !is_offer_first {
            synchronize_device(&mut hub, &mut tablet);
        }
        hub.write(build_offer(30));
        synchronize_device(&mut hub, &mut tablet);
        assert_eq!(hub.list_stock()[1].needs_recount, RULES_VERSION >= 3);
        hub.write(build_acceptance("h", 30));
        assert_books(
            &hub,
            "north rice 70, south rice 30, south rice 30",
            "north rice 70?, south rice 30?, south rice 30?",
        );
    }
}
