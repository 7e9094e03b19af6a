//! A site's own devices own its escrow, and pass shares on demand.

use kumo_ledger::rows::{EscrowRow, Reservation, Table, decode_record};
use kumo_ledger::{Ledger, parse_operation};
use kumo_view::{Application, PlanCache, PlanInput, Shortage, Writer};
use serde_json::{Value, json};

use crate::fixture::*;

const NORTH_DEVICES: [&str; 3] = ["ana", "bo", "cy"];

fn build_input<'a>(view: &'a View, writer: &'a Writer) -> PlanInput<'a> {
    let is_north = NORTH_DEVICES.contains(&writer.name.as_str());
    PlanInput {
        rows: view,
        membership: &view.membership,
        writer,
        writer_role_start: 0,
        now_ms: view.timestamp_ms,
        site: Some(if is_north { "north" } else { "south" }),
    }
}

/// Runs the incremental planner of each of `names` until all are idle. The first has `shortages`. Nothing is confirmed
/// unless the hub `admin` is among them.
fn run_nodes(view: &mut View, names: &[&str], shortages: &[Shortage]) {
    let mut caches = vec![PlanCache::new(); names.len()];
    for _ in 0..10 {
        let mut is_idle = true;
        for (index, (name, cache)) in names.iter().zip(&mut caches).enumerate() {
            let (writer, shortages) = (
                view.build_writer(name),
                if index == 0 { shortages } else { &[] },
            );
            let plan =
                Ledger.plan_incremental_writes(&build_input(view, &writer), shortages, cache);
            for bytes in plan.unwrap() {
                let signed = view.sign_bytes(name, bytes);
                assert_eq!((view.merge(&signed), signed.refusal), (APPLIED, None));
                is_idle = false;
            }
            if names.contains(&"admin") {
                view.confirm_entries();
            }
        }
        if is_idle {
            return;
        }
    }
    panic!("the planners keep writing");
}

/// Lets the first of `names` demand what `operation` lacks from the others.
fn demand_shares(view: &mut View, names: &[&str], operation: &Value) {
    let (writer, bytes) = (
        view.build_writer(names[0]),
        parse_operation(operation.to_string().as_bytes()),
    );
    let shortages = Ledger.list_shortages(&build_input(view, &writer), &[bytes.unwrap()]);
    run_nodes(view, names, &shortages.unwrap());
}

/// Returns a view with protected rice, and the devices of `north` with `limit`.
fn build_camp(limit: Option<&str>) -> View {
    let mut view = View::new();
    for (name, seed) in NORTH_DEVICES.into_iter().zip(1..) {
        view.join_device(name, seed, limit);
    }
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    run_nodes(&mut view, &["ana", "bo", "cy", "admin"], &[]);
    view
}

/// Returns that view after an offline delivery of 90 units.
fn build_stocked_camp() -> View {
    let mut view = build_camp(Some("north"));
    view.write("bo", build_stock("receive", json!({"quantity": 90})));
    run_nodes(&mut view, &NORTH_DEVICES, &[]);
    view
}

fn list_shares(view: &View) -> Value {
    let rows = view.replay.rows().iter();
    Value::from_iter(
        rows.filter(|(key, _)| key[0] == Table::Reservation as u8)
            .map(|(_, value)| {
                let share = Reservation::decode(value).unwrap();
                (String::from_utf8_lossy(share.holder), share.quantity)
            }),
    )
}

fn get_owner(view: &View) -> &[u8] {
    let row: EscrowRow<'_> =
        decode_record(view.get_value(Table::Escrow, &["north"]).unwrap()).unwrap();
    row.owner
}

#[test]
fn offline_camp_divides_a_delivery() {
    let view = build_stocked_camp();
    assert_eq!(
        (get_owner(&view), list_shares(&view)),
        (&b"ana"[..], json!({"ana": 30, "bo": 30, "cy": 30}))
    );
}

#[test]
fn each_device_of_an_offline_camp_can_issue_the_whole_shelf() {
    let first_expiring = build_stock("issue", json!({"quantity": 90, "first_expiring": true}));
    for issue in [build_issue(90), first_expiring] {
        for names in [["ana", "bo", "cy"], ["bo", "cy", "ana"]] {
            let mut view = build_stocked_camp();
            demand_shares(&mut view, &names, &issue);
            view.write(names[0], issue.clone());
            run_nodes(&mut view, &names, &[]);
            assert_eq!(list_shares(&view), json!({}));
        }
    }
}

#[test]
fn holders_pass_shares_while_the_owner_is_unreachable() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["bo", "cy"], &build_issue(61));
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
    demand_shares(&mut view, &["bo", "cy"], &build_issue(50));
    view.write("bo", build_issue(50));
    run_nodes(&mut view, &["bo", "cy"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "cy": 10}));
}

#[test]
fn holders_refill_a_device_while_the_owner_is_unreachable() {
    let mut view = build_stocked_camp();
    view.write("bo", build_issue(30));
    run_nodes(&mut view, &["bo", "cy"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 10, "cy": 20}));
}

#[test]
fn holder_refills_no_device_that_the_owner_is_about_to_refill() {
    let mut view = build_stocked_camp();
    view.write("bo", build_issue(30));
    view.write("bo", build_stock("receive", json!({"quantity": 30})));
    run_nodes(&mut view, &["cy"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "cy": 30}));
}

#[test]
fn holder_passes_its_share_whatever_its_clock_shows() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["bo"], &build_issue(60));
    for (name, clock_step_ms) in [("cy", 3_600_000), ("bo", -3_600_000), ("cy", 3_600_000)] {
        view.timestamp_ms += clock_step_ms;
        match name {
            "bo" => demand_shares(&mut view, &[name], &build_issue(60)),
            _ => run_nodes(&mut view, &[name], &[]),
        }
    }
    view.write("bo", build_issue(60));
}

#[test]
fn holder_grants_nothing_for_an_acceptance_that_follows_its_deadline() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["bo"], &build_issue(60));
    run_nodes(&mut view, &["cy"], &[]);
    demand_shares(&mut view, &["bo"], &build_issue(60));
    view.timestamp_ms += 6000;
    run_nodes(&mut view, &["cy"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
}

#[test]
fn grant_of_a_key_that_may_not_use_the_site_reserves_nothing() {
    let mut view = build_stocked_camp();
    view.join_device("di", 4, Some("south"));
    let grant = json!({"type": "escrow.grant", "site": "north", "item": "rice", "shares": [{"holder": "di", "quantity": 50}]});
    assert!(parse_operation(grant.to_string().as_bytes()).is_err());
    let bytes = kumo_ledger::parse_recorded_operation(grant.to_string().as_bytes()).unwrap();
    let signed = view.sign_bytes("di", bytes);
    view.merge(&signed);
    assert!(signed.refusal.is_some());
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
    assert_eq!(view.get_row(["north", "rice", ""]).reserved, 90);
}

/// Returns the entry with which `writer` passes `quantity` to `holder`, on a device that has `view` and is offline.
fn grant_offline(view: &View, [writer, holder]: [&str; 2], quantity: u64) -> Signed {
    let grant = json!({"type": "escrow.grant", "site": "north", "item": "rice", "shares": [{"holder": holder, "quantity": quantity}]});
    view.write_offline(writer, grant)
}

#[test]
fn grant_that_its_recipient_may_have_spent_before_a_wipe_makes_its_new_share_obsolete() {
    let mut view = build_stocked_camp();
    view.write("bo", build_issue(30));
    let late_grant = grant_offline(&view, ["cy", "bo"], 20);
    view.start_periods(1);
    view.merge(&grant_offline(&view, ["ana", "bo"], 10));
    view.writer_role_start = 1;
    view.write_offline("bo", build_issue(10));
    assert_eq!(view.merge(&late_grant), APPLIED);
    view.assert_refused("bo", build_issue(30), "not_owner");
}

#[test]
fn grant_that_its_writer_has_lost_leaves_its_new_share_and_reaches_its_recipient() {
    let mut view = build_stocked_camp();
    let lost_grant = grant_offline(&view, ["bo", "cy"], 30);
    view.start_periods(1);
    view.write("bo", json!({"type": "escrow.return", "site": "north", "item": "rice", "holder": "bo", "quantity": 30}));
    view.merge(&grant_offline(&view, ["ana", "bo"], 10));
    assert_eq!(view.merge(&lost_grant), APPLIED);
    assert_eq!(list_shares(&view), json!({"ana": 20, "bo": 10, "cy": 60}));
}

#[test]
fn owner_reserves_out_of_the_shares() {
    let mut view = build_stocked_camp();
    let reservation = build_stock("reserve", json!({"reservation": "clinic", "quantity": 45}));
    demand_shares(&mut view, &NORTH_DEVICES, &reservation);
    view.write("ana", reservation);
    assert_eq!(view.get_row(["north", "rice", ""]).reserved, 90);
    view.assert_refused("ana", build_issue(1), "insufficient_stock");
    view.write(
        "ana",
        build_stock("issue", json!({"reservation": "clinic", "quantity": 45})),
    );
}

#[test]
fn refusal_names_the_holders_and_a_withdrawn_demand_restores_the_division() {
    let mut view = build_stocked_camp();
    let message = view.assert_refused("ana", build_issue(90), "insufficient_stock");
    assert!(
        message.contains("`bo` holds 30, `cy` holds 30"),
        "{message}"
    );
    demand_shares(&mut view, &["bo", "ana"], &build_issue(90));
    let message = view.assert_refused("bo", build_issue(90), "not_owner");
    assert!(
        message.contains("lacks 60; `ana` holds 30, `cy` holds 30; connect"),
        "{message}"
    );
    let message = view.assert_refused("bo", build_issue(91), "not_owner");
    assert!(message.ends_with("only 90 are on hand"), "{message}");
    run_nodes(&mut view, &NORTH_DEVICES, &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
}

#[test]
fn demand_of_a_device_that_has_left_blocks_no_later_one() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["cy"], &build_issue(90));
    demand_shares(&mut view, &["bo", "ana"], &build_issue(60));
    view.write("bo", build_issue(60));
}

#[test]
fn demand_of_a_device_that_left_before_the_offers_moves_no_share() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["cy"], &build_issue(90));
    run_nodes(&mut view, &["ana", "bo"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
}

#[test]
fn demand_that_is_not_met_before_its_deadline_moves_no_share() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["cy", "ana"], &build_issue(90));
    view.timestamp_ms += 6000;
    run_nodes(&mut view, &["ana", "bo"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
    demand_shares(&mut view, &["cy", "ana", "bo"], &build_issue(90));
    view.write("cy", build_issue(90));
}

#[test]
fn holder_keeps_its_share_despite_an_old_demand_of_an_absent_owner() {
    let mut view = build_stocked_camp();
    demand_shares(&mut view, &["ana"], &build_issue(90));
    view.timestamp_ms += 70_000;
    run_nodes(&mut view, &["bo", "cy"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
}

#[test]
fn hold_under_another_spelling_blocks_neither_the_next_lot_nor_the_disposal() {
    let mut view = build_camp(Some("north"));
    for lot in ["ab1", "cd2"] {
        view.write(
            "bo",
            build_stock("receive", json!({"quantity": 60, "lot": lot})),
        );
    }
    run_nodes(&mut view, &NORTH_DEVICES, &[]);
    view.write(
        "admin",
        json!({"type": "lot.hold", "hold": "recall", "item": "rice", "lot": "AB-1"}),
    );
    view.assert_refused(
        "bo",
        build_stock("issue", json!({"quantity": 1, "lot": "ab1"})),
        "lot_held",
    );
    for operation in [
        build_stock("issue", json!({"quantity": 50, "first_expiring": true})),
        build_stock("adjust", json!({"delta": -60, "lot": "ab1"})),
    ] {
        demand_shares(&mut view, &["bo", "cy", "ana"], &operation);
        view.write("bo", operation);
    }
}

#[test]
fn delivery_that_two_tablets_scan_is_divided_once() {
    for has_dispatch in [true, false] {
        let mut view = build_camp(Some("north"));
        let mut shipment = json!({"type": "shipment.dispatch", "shipment": "trip-1", "from": "port", "to": "north",
            "lines": [{"item": "rice", "quantity": 90}]});
        if has_dispatch {
            let receipt = build_stock("receive", json!({"site": "port", "quantity": 90}));
            view.write("admin", build_batch([receipt, shipment.clone()]));
        }
        (shipment["type"], shipment["site"]) = ("shipment.receive".into(), "north".into());
        shipment["lines"][0]["expected"] = 90.into();
        let mut offline_view = view.clone();
        let second_receipt = offline_view.write("cy", shipment.clone());
        run_nodes(&mut offline_view, &["cy"], &[]);
        offline_view.assert_refused("cy", build_issue(1), "not_owner");

        view.write("bo", shipment);
        run_nodes(&mut view, &["ana", "bo"], &[]);
        view.merge(&second_receipt);
        run_nodes(&mut view, &NORTH_DEVICES, &[]);
        let row = view.get_row(["north", "rice", ""]);
        assert_eq!((row.balance, row.reserved), (90, 90));
    }
}

#[test]
fn unlimited_device_gets_no_share_of_a_site_that_has_its_own_devices() {
    let mut view = build_camp(None);
    view.enrol_device("di", 4);
    view.write("admin", build_stock("receive", json!({"quantity": 90})));
    run_nodes(&mut view, &["di", "ana", "bo", "cy", "admin"], &[]);
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
}

#[test]
fn escrow_passes_only_to_a_device_that_runs() {
    let mut view = build_camp(None);
    view.write("admin", build_stock("receive", json!({"quantity": 90})));
    run_nodes(&mut view, &["admin", "bo"], &[]);
    assert_eq!(get_owner(&view), b"bo");
    view.write("bo", build_issue(10));
}

#[test]
fn designated_hub_keeps_its_site_but_no_part() {
    let mut view = build_camp(None);
    view.enrol_device("di", 4);
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "admin"}),
    );
    view.write("admin", build_stock("receive", json!({"quantity": 90})));
    run_nodes(&mut view, &["di", "admin", "ana", "bo", "cy"], &[]);
    assert_eq!(
        (
            view.get_value(Table::Escrow, &["north"]),
            list_shares(&view)
        ),
        (None, json!({"ana": 30, "bo": 30, "cy": 30}))
    );
    demand_shares(&mut view, &NORTH_DEVICES, &build_issue(90));
    view.write("ana", build_issue(90));
}

#[test]
fn issue_from_the_confirmed_share_of_the_owner_is_guaranteed() {
    let mut view = build_stocked_camp();
    view.confirm_entries();
    assert!(view.is_guaranteed(&view.write_offline("ana", build_issue(30))));
}

#[test]
fn rules_6_divide_as_release_0_4_0_does() {
    let mut view = View::with_version(kumo_ledger::RULES_VERSION_6);
    for (name, seed) in NORTH_DEVICES.into_iter().zip(1..) {
        view.join_device(name, seed, Some("north"));
    }
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.write("admin", build_stock("receive", json!({"quantity": 91})));
    demand_shares(&mut view, &["ana", "bo", "cy", "admin"], &build_issue(60));
    assert_eq!(list_shares(&view), json!({"ana": 30, "bo": 30, "cy": 30}));
    assert_eq!(view.list_tables(), "EIMMMPUrrrs");
}
