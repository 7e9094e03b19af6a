//! A `conflict.resolve` and a `conflict.correct` of the same conflict.

use kumo_ledger_frozen::query::{
    EndedOffers, GroupAction, build_group_operations, compute_group_instance,
};
use kumo_log::EntryId;
use serde_json::{Value, json};

use super::device::{Device, WriteOptions};
use super::fixture::{build_batch, build_transfer, select_by_version};
use super::instances::build_acceptance;
use super::stock::{build_count, build_issue, build_offer, build_receipt};

fn build_resolve(id: EntryId) -> Value {
    json!({"type": "conflict.resolve", "id": id.to_string()})
}

fn build_move(quantity: u64) -> Value {
    build_transfer("stock.move", json!({"quantity": quantity}))
}

/// Returns a hub with 50 rice at `north`, and the id of a rejected move of 70.
fn create_conflict() -> (Device, EntryId) {
    let mut hub = Device::new("hub", super::RULES_VERSION);
    hub.write(build_receipt(100));
    let mut truck = hub.create_peer("truck", 1);
    let id = truck.write(build_move(70));
    hub.write(build_issue(50));
    hub.pull_entries(&truck);
    (hub, id)
}

#[test]
fn correction_with_a_concurrent_resolve_is_recorded_or_needs_a_recount() {
    for (clock, moved_quantity, expected) in [
        (-1, None, &["north rice 0?", "south rice 70?"][..]),
        (-1, Some(20), &["north rice 0?", "south rice 70?"]),
        (1, None, &["north rice 50?", "south rice 0?"]),
        (1, Some(20), &["north rice 30?", "south rice 20?"]),
    ] {
        let (mut hub, id) = create_conflict();
        let mut tablet = hub.create_peer("tablet", clock);
        hub.write(moved_quantity.map_or(build_resolve(id), |quantity| {
            build_batch([build_resolve(id), build_move(quantity)])
        }));
        tablet.correct_group(id);
        hub.exchange_entries(&mut tablet);
        assert_eq!(hub.format_stock(), expected);
        assert!(hub.list_conflicts().is_empty());
        hub.write(build_count(3));
        hub.correct_conflict(id);
        assert_eq!(hub.format_stock()[0], "north rice 3");
        assert_eq!(hub.compute_card_balance("north", "rice"), 3);
    }
}

#[test]
fn correction_that_saw_the_resolve_has_no_effect() {
    let (mut hub, id) = create_conflict();
    hub.write(build_resolve(id));
    hub.correct_conflict(id);
    assert_eq!(hub.format_stock(), ["north rice 50"]);
}

#[test]
fn disputed_acceptance_of_a_cancelled_handoff_needs_a_recount_at_both_sites() {
    for rules_version in [1, 2] {
        let mut hub = Device::new("hub", rules_version);
        hub.write(build_receipt(100));
        hub.write(build_offer(20));
        let mut camp = hub.create_peer("camp", 1);
        hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
        let id = camp.write(build_acceptance("h", 20));
        (hub.rules_version, camp.rules_version) = (2, 2);
        hub.exchange_entries(&mut camp);
        hub.write(build_resolve(id));
        camp.correct_conflict(id);
        hub.exchange_entries(&mut camp);
        assert_eq!(hub.format_stock(), ["north rice 100?", "south rice 0?"]);
    }
}

/// Resolves the conflict of `create_conflict`, and enters its move in separate entries.
fn resolve_and_enter_move(device: &mut Device, resolution: Value) {
    device.write(resolution);
    device.write(build_receipt(200));
    device.write(build_move(70));
}

#[test]
fn movement_that_is_entered_separately_is_not_counted_twice_unnoticed() {
    let decisions: [fn(&mut Device, EntryId); 3] = [
        |device, id| device.correct_conflict(id),
        |device, id| resolve_and_enter_move(device, build_resolve(id)),
        |device, id| {
            device.write(build_batch([
                build_resolve(id),
                build_receipt(20),
                build_move(70),
            ]));
        },
    ];
    for (index, write_decision) in decisions.into_iter().enumerate() {
        for clock in [-1, 1] {
            let (mut hub, id) = create_conflict();
            let mut tablet = hub.create_peer("tablet", clock);
            resolve_and_enter_move(&mut hub, build_resolve(id));
            write_decision(&mut tablet, id);
            hub.exchange_entries(&mut tablet);
            // A correction that loses to the resolve records nothing.
            let quantity = if clock > 0 && index != 1 { 70 } else { 140 };
            let (rows, case) = (
                hub.format_stock(),
                format!("decision {index}, clock {clock}"),
            );
            assert_eq!(rows[1], format!("south rice {quantity}?"), "{case}");
            assert!(rows[0].ends_with('?'), "{case}: {rows:?}");
            assert_eq!(hub.compute_card_balance("south", "rice"), quantity);
        }
    }
}

#[test]
fn rejected_batch_of_resolves_flags_the_conflict_that_stays_open() {
    let mut hub = Device::new("hub", super::RULES_VERSION);
    hub.write(build_receipt(100));
    let mut truck = hub.create_peer("truck", 1);
    let ids = [truck.write(build_move(70)), truck.write(build_issue(30))];
    hub.write(build_issue(90));
    hub.pull_entries(&truck);
    let mut tablet = hub.create_peer("tablet", -1);
    resolve_and_enter_move(&mut hub, build_batch(ids.map(build_resolve)));
    tablet.correct_conflict(ids[1]);
    tablet.clock = 2;
    tablet.correct_conflict(ids[0]);
    hub.exchange_entries(&mut tablet);
    assert_eq!(hub.format_stock()[1], "south rice 140?");
}

#[test]
fn batch_that_repeats_the_movement_agrees_with_a_correction_and_not_with_a_resolve() {
    for (is_correction, expected) in [
        (true, select_by_version("south rice 70", "south rice 70?")),
        (false, "south rice 0?"),
    ] {
        let (mut hub, id) = create_conflict();
        let mut tablet = hub.create_peer("tablet", -1);
        hub.write(build_batch([
            build_resolve(id),
            build_receipt(20),
            build_move(70),
        ]));
        if is_correction {
            tablet.correct_conflict(id);
        } else {
            tablet.write(build_resolve(id));
        }
        hub.exchange_entries(&mut tablet);
        assert_eq!(hub.format_stock().last().unwrap(), expected);
    }
}

#[test]
fn a_partly_resolved_group_stays_one_group_with_its_named_conflict() {
    for named_index in 0..5 {
        let mut hub = Device::new("hub", super::RULES_VERSION);
        let build_stock = |kind: &str, index: usize, quantity: u64| json!({"type": kind, "site": "north", "item": format!("item {index}"), "quantity": quantity});
        hub.write(build_batch(
            (0..6).map(|index| build_stock("stock.receive", index, 600)),
        ));
        let mut truck = hub.create_peer("truck", 1);
        hub.write(build_batch(
            (0..6).map(|index| build_stock("stock.issue", index, 600)),
        ));
        // Each conflict shares an item only with its neighbours, and its resolution fills one entry.
        let ids = Vec::from_iter((0..5).map(|index| {
            let issues = (0..600).map(|offset| build_stock("stock.issue", index + offset % 2, 1));
            truck.write(build_batch(issues))
        }));
        hub.pull_entries(&truck);
        let (id, offers) = (ids[named_index], EndedOffers::default());
        let operations =
            build_group_operations(&hub.replay, &offers, id, GroupAction::Resolve, None, None)
                .unwrap();
        assert_eq!(operations.len(), 5);
        for bytes in operations {
            assert_eq!(hub.list_groups().len(), 1, "named_index {named_index}");
            assert!(compute_group_instance(&hub.replay, id).unwrap().is_some());
            hub.write_bytes(&bytes, WriteOptions::default()).unwrap();
        }
        assert!(hub.list_conflicts().is_empty());
    }
}
