//! Groups of conflicts and their corrections.

use kumo_ledger_frozen::{Ledger, query};
use kumo_log::EntryId;
use kumo_view::Application;
use serde_json::{Value, json};

use super::device::{Device, run_in_both_orders};
use super::fixture::{
    ALL, APPLIED, View, build_batch, build_stock, build_transfer, select_by_version,
};
use super::instances::build_acceptance;
use super::stock::{
    build_count, build_issue, build_offer, build_receipt, build_reservation, build_reserved_issue,
};

/// Builds the batch in which a client spells out the correction of `movement`.
fn build_resolution(id: EntryId, movement: &Value, site: &str, shortfall: u64) -> Value {
    let adjustment =
        (shortfall > 0).then(|| build_stock("adjust", json!({"site": site, "delta": shortfall})));
    build_batch(adjustment.into_iter().chain([
        movement.clone(),
        json!({"type": "conflict.resolve", "id": id.to_string()}),
    ]))
}

/// Returns a hub that lacks one unit for a move of 100, and so rejects the issue of 60 that follows it too.
fn create_cascade(rules_version: u32) -> (Device, [(EntryId, Value); 2]) {
    let mut hub = Device::new("hub", rules_version);
    hub.write(build_receipt(100));
    let transfer = build_transfer("stock.move", json!({"quantity": 100}));
    let issue = build_stock("issue", json!({"site": "south", "quantity": 60}));
    let mut truck = hub.create_peer("truck", 1);
    let move_id = truck.write(&transfer);
    let mut camp = truck.create_peer("camp", 1);
    let issue_id = camp.write(&issue);
    hub.write(build_issue(1));
    hub.pull_entries(&camp);
    (hub, [(move_id, transfer), (issue_id, issue)])
}

#[test]
fn group_names_its_cause_and_previews_its_correction() {
    let (mut hub, [(move_id, _), (issue_id, _)]) = create_cascade(2);
    let [group] = &hub.list_groups()[..] else {
        panic!("expected one group")
    };
    assert_eq!((&group.id, group.conflict_count), (&move_id.to_string(), 2));
    let changes: Vec<_> = (group.changes.iter())
        .map(|row| {
            (
                &*row.site,
                row.quantity_before,
                row.quantity_after,
                row.shortfall,
            )
        })
        .collect();
    assert_eq!(changes, [("north", 99, 0, 1), ("south", 0, 40, 0)]);
    assert_eq!([(); 2].map(|()| hub.correct_group(issue_id)), [1, 0]);
    assert_eq!(hub.format_stock(), ["south rice 40"]);
}

#[test]
fn consequence_may_be_corrected_before_its_cause() {
    for is_spelled_out in [[false, false], [false, true], [true, false], [true, true]] {
        let (mut hub, [transfer, issue]) = create_cascade(2);
        for (((id, movement), site, shortfall), is_spelled_out) in
            [(issue, "south", 60), (transfer, "north", 1)]
                .into_iter()
                .zip(is_spelled_out)
        {
            if is_spelled_out {
                hub.write(build_resolution(id, &movement, site, shortfall));
            } else {
                hub.correct_conflict(id);
            }
        }
        assert_eq!(hub.format_stock(), ["south rice 40"]);
        assert_eq!(hub.compute_card_balance("south", "rice"), 40);
    }
}

#[test]
fn correction_on_two_devices_counts_once_and_adds_no_conflict() {
    for (clock, is_spelled_out) in [(-1, false), (-1, true), (1, false), (1, true)] {
        let (mut hub, [(move_id, transfer), (issue_id, _)]) = create_cascade(2);
        let mut tablet = hub.create_peer("tablet", clock);
        hub.write(build_resolution(move_id, &transfer, "north", 1));
        if is_spelled_out {
            tablet.write(build_resolution(move_id, &transfer, "north", 1));
        }
        tablet.correct_group(issue_id);
        hub.exchange_entries(&mut tablet);
        assert_eq!(hub.format_stock(), ["south rice 40"]);
        assert!(hub.list_conflicts().is_empty());
    }
}

#[test]
fn group_above_the_batch_limit_takes_several_entries() {
    let mut hub = Device::new("hub", super::RULES_VERSION);
    hub.write(build_receipt(2000));
    let mut tablet = hub.create_peer("tablet", 1);
    let cause = tablet.write(build_transfer("stock.move", json!({"quantity": 2000})));
    for _ in 0..1500 {
        tablet.write(build_stock(
            "issue",
            json!({"site": "south", "quantity": 1}),
        ));
    }
    hub.write(build_issue(1));
    hub.pull_entries(&tablet);
    let [group] = &hub.list_groups()[..] else {
        panic!("expected one group")
    };
    assert_eq!(
        (&group.id, group.conflict_count, group.conflicts.len()),
        (&cause.to_string(), 1501, 20)
    );
    assert_eq!(hub.correct_group(cause), 2);
    assert_eq!(
        hub.format_stock(),
        select_by_version(
            vec!["south rice 500"],
            vec!["north rice 0?", "south rice 500"]
        )
    );
}

#[test]
fn receipt_that_may_explain_a_corrected_shortfall_needs_a_recount() {
    run_in_both_orders(|hub, tablet| {
        let mut late_device = hub.create_peer("late", 0);
        late_device.write(build_receipt(50));
        hub.write(build_issue(80));
        tablet.write(build_issue(70));
        hub.exchange_entries(tablet);
        hub.correct_group(&hub.list_groups()[0].id);
        hub.confirm_order();
        hub.pull_entries(&late_device);
        assert_eq!(hub.format_stock(), ["north rice 50?"]);
    });
}

#[test]
fn acceptance_wins_over_a_concurrent_cancellation() {
    run_in_both_orders(|hub, tablet| {
        hub.write(build_offer(20));
        tablet.pull_entries(hub);
        hub.write(json!({"type": "handoff.cancel", "handoff": "h"}));
        tablet.write(build_acceptance("h", 18));
        hub.exchange_entries(tablet);
        let conflicts = query::list_conflicts(&hub.replay, None, Some("south"), ALL)
            .unwrap()
            .items;
        assert_eq!(conflicts[0].goods[0].item, "rice");
        hub.correct_group(&conflicts[0].id);
        assert_eq!(
            hub.format_stock(),
            select_by_version(
                vec!["north rice 80", "south rice 18"],
                vec!["north rice 80?", "south rice 18"]
            )
        );
    });
}

/// Reserves all the rice for `medic` on `hub`, while `tablet` issues it. Returns the conflict and the holder.
fn issue_reserved_goods(hub: &mut Device, tablet: &mut Device) -> (EntryId, Device) {
    hub.write(build_stock(
        "reserve",
        json!({"reservation": "r", "quantity": 100, "holder": "medic"}),
    ));
    hub.confirm_order();
    let holder = hub.create_peer("medic", 9);
    let id = tablet.write(build_issue(100));
    hub.exchange_entries(tablet);
    (id, holder)
}

#[test]
fn correction_takes_reserved_goods_and_tells_the_holder() {
    run_in_both_orders(|hub, tablet| {
        let (id, mut holder) = issue_reserved_goods(hub, tablet);
        assert_eq!(hub.list_groups()[0].changes[0].reservation_shortfall, 100);
        hub.correct_group(id);
        assert_eq!(hub.list_stock(), []);

        let guaranteed_id = holder.write(build_reserved_issue(1));
        hub.exchange_entries(&mut holder);
        assert_eq!(hub.get_outcome(guaranteed_id), APPLIED);
        assert_eq!(hub.format_stock(), ["north rice 0?"]);
        assert_eq!(
            query::list_reservations(&holder.replay, ALL).unwrap().items[0].shortfall,
            99
        );
        assert_eq!(
            holder.try_write(build_reserved_issue(1)),
            Err("insufficient_stock")
        );

        holder.write(build_receipt(60));
        assert_eq!(holder.try_write(build_issue(1)), Err("insufficient_stock"));
        holder.write(build_reserved_issue(60));
    });
}

#[test]
fn count_goes_below_a_reservation_that_a_conflict_may_have_taken() {
    run_in_both_orders(|hub, tablet| {
        let (id, _) = issue_reserved_goods(hub, tablet);
        hub.write(build_resolution(id, &build_issue(100), "north", 100));
        assert_eq!(hub.format_stock(), ["north rice 100?"]);
        hub.write(build_count(0));
        assert_eq!(hub.list_stock(), []);
    });
}

#[test]
fn concurrent_resolutions_of_a_cause_and_its_consequence_add_no_stock() {
    for (rules_version, clock) in [(1, -1), (1, 1), (2, -1), (2, 1)] {
        let (mut hub, [(move_id, transfer), (issue_id, issue)]) = create_cascade(rules_version);
        hub.confirm_order();
        let mut tablet = hub.create_peer("tablet", clock);
        hub.write(build_resolution(move_id, &transfer, "north", 1));
        tablet.write(build_resolution(issue_id, &issue, "south", 60));
        hub.rules_version = super::RULES_VERSION;
        hub.pull_entries(&tablet);
        let version_2_row = if clock < 0 {
            "south rice 40"
        } else {
            "south rice 40?"
        };
        assert_eq!(
            hub.format_stock(),
            select_by_version(vec![version_2_row], vec!["north rice 0?", "south rice 40?"])
        );
        assert_eq!(hub.compute_card_balance("south", "rice"), 40);
    }
}

#[test]
fn duplicate_resolution_of_version_1_is_corrected_without_a_change() {
    let (mut hub, [(move_id, transfer), (issue_id, _)]) = create_cascade(1);
    let mut tablet = hub.create_peer("tablet", 1);
    let resolution = build_resolution(move_id, &transfer, "north", 1);
    hub.write(&resolution);
    let duplicate_id = tablet.write(&resolution);
    hub.pull_entries(&tablet);
    hub.confirm_order();
    hub.rules_version = super::RULES_VERSION;
    assert_eq!(hub.list_conflicts().len(), 2);
    hub.correct_conflict(duplicate_id);
    hub.correct_conflict(issue_id);
    assert_eq!(
        hub.format_stock(),
        select_by_version(
            vec!["south rice 40"],
            vec!["north rice 0?", "south rice 40?"]
        )
    );
}

fn build_guard(key: &str, value: u64) -> Value {
    json!({"type": "kv.transact", "conditions": [{"key": key, "absent": true}], "mutations": [{"key": key, "put": value}]})
}

#[test]
fn correction_of_a_failed_condition_records_every_movement() {
    run_in_both_orders(|hub, tablet| {
        let batch = build_batch([build_guard("k", 1), build_receipt(10), build_issue(1)]);
        hub.write(&batch);
        tablet.write(&batch);
        hub.exchange_entries(tablet);
        hub.correct_group(&hub.list_groups()[0].id);
        assert_eq!(hub.format_stock(), ["north rice 118"]);
    });
}

#[test]
fn correction_of_an_import_records_only_its_new_lots() {
    let build_import = |lots: &[(&str, u64)]| {
        build_batch(lots.iter().flat_map(|&(item, quantity)| {
            let receipt = build_stock("receive", json!({"item": item, "quantity": quantity}));
            [build_guard(&format!("import/{item}"), quantity), receipt]
        }))
    };
    let mut hub = Device::new("hub", super::RULES_VERSION);
    let mut tablets = ["first", "second"].map(|name| hub.create_peer(name, 1));
    hub.write(build_import(&[("oil", 4), ("soap", 10)]));
    for tablet in &mut tablets {
        tablet.write(build_import(&[("oil", 4), ("salt", 9), ("soap", 12)]));
        hub.pull_entries(tablet);
    }
    for conflict in hub.list_conflicts() {
        hub.correct_conflict(conflict.id);
    }
    assert_eq!(
        hub.format_stock(),
        ["north oil 4", "north salt 9", "north soap 10?"]
    );
    assert_eq!(
        ["oil", "salt"].map(|item| hub.compute_card_balance("north", item)),
        [4, 9]
    );
}

#[test]
fn revoked_writer_changes_no_row_until_a_member_corrects_its_conflict() {
    let mut view = View::with_stock(100);
    let entries =
        [build_count(5), build_issue(30)].map(|operation| view.sign("revoked", operation));
    let stock = query::list_stock(&view.replay, None, None, ALL)
        .unwrap()
        .items;
    assert_eq!(
        entries.each_ref().map(|entry| view.merge(entry)),
        ["writer_revoked"; 2]
    );
    assert_eq!(
        query::list_stock(&view.replay, None, None, ALL)
            .unwrap()
            .items,
        stock
    );
    view.write(
        "ana",
        json!({"type": "conflict.correct", "id": entries[1].id.to_string()}),
    );
    assert_eq!(
        view.get_balance("north"),
        Some((select_by_version(70, 100), 0))
    );
    // Under version 3, the revoked writer's count turns the correction into a recount request.
    let stock = query::list_stock(&view.replay, None, None, ALL).unwrap();
    assert_eq!(stock.items[0].needs_recount, select_by_version(false, true));
}

#[test]
fn correction_applies_the_issue_of_a_revoked_writer_without_a_count() {
    let mut view = View::with_stock(100);
    let issue = view.sign("revoked", build_issue(30));
    assert_eq!(view.merge(&issue), "writer_revoked");
    assert_eq!(view.get_balance("north"), Some((100, 0)));
    let correction = json!({"type": "conflict.correct", "id": issue.id.to_string()});
    assert_eq!(view.write("ana", correction), APPLIED);
    assert_eq!(view.get_balance("north"), Some((70, 0)));
}

#[test]
fn records_of_a_name_are_bounded_and_its_group_is_still_corrected() {
    let mut hub = Device::new("hub", super::RULES_VERSION);
    hub.write(build_receipt(900));
    let mut tablet = hub.create_peer("tablet", 1);
    for _ in 0..900 {
        tablet.write(build_offer(1));
        tablet.write(build_acceptance("h", 1));
    }
    hub.write(build_issue(900));
    hub.pull_entries(&tablet);
    assert!(
        hub.replay
            .rows()
            .values()
            .all(|value| value.len() <= 16 << 10)
    );
    hub.correct_group(&hub.list_groups()[0].id);
    assert_eq!(
        hub.format_stock(),
        select_by_version(
            vec!["south rice 900"],
            vec!["north rice 0?", "south rice 900"]
        )
    );
}

#[test]
fn issue_whose_writer_saw_the_reservation_short_is_never_guaranteed() {
    let mut view = View::with_stock(10);
    let conflict = view.sign("bo", build_issue(10));
    view.write("ana", build_reservation(10));
    let earlier_issue = view.sign("ana", build_reserved_issue(4));
    view.merge(&conflict);
    view.write(
        "bo",
        json!({"type": "conflict.correct", "id": conflict.id.to_string()}),
    );
    let later_issue = view.sign("ana", build_reserved_issue(4));
    let guarantees = [earlier_issue, later_issue].map(|issue| {
        Ledger
            .is_guaranteed(&issue.bytes, &issue.context(), &view.replay)
            .unwrap()
    });
    assert_eq!(guarantees, [true, false]);
}
