//! Handoffs, tasks and reservations that share a name.

use kumo_ledger_frozen::query;
use serde_json::{Value, json};

use super::device::{Device, run_in_both_orders};
use super::fixture::{ALL, APPLIED, build_stock, build_transfer, select_by_version};
use super::stock::{build_offer, build_reserved_issue};

const NAMES: [&str; 2] = ["WB-2", "6f1c2b9e-0d4a-4c7e-9b3f-5a8d7e6c1b20"];

pub fn build_acceptance(name: &str, quantity: u64) -> Value {
    json!({"type": "handoff.accept", "handoff": name, "quantity": quantity})
}

fn build_waybill_acceptance(quantity: u64) -> Value {
    build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "quantity": quantity}),
    )
}

#[test]
fn acceptance_does_not_close_another_handoff_of_its_name() {
    for name in NAMES.into_iter().chain([&*"é".repeat(64)]) {
        run_in_both_orders(|hub, tablet| {
            hub.write(build_stock(
                "receive",
                json!({"item": "insulin", "quantity": 50}),
            ));
            hub.write(build_transfer(
                "handoff.offer",
                json!({"handoff": name, "item": "insulin", "quantity": 50}),
            ));
            tablet.write(build_transfer(
                "handoff.offer",
                json!({"handoff": name, "quantity": 10}),
            ));
            let acceptance = tablet.write(build_acceptance(name, 10));
            hub.exchange_entries(tablet);
            hub.correct_group(acceptance);
            assert_eq!(hub.format_stock(), ["north rice 90", "south rice 10"]);
            assert_eq!(
                json!(hub.list_handoffs()),
                json!([{"handoff": name, "from": "north", "to": "south", "item": "insulin", "lot": "", "quantity": 50}])
            );
            assert!(hub.list_conflicts().is_empty());
        });
    }
}

#[test]
fn reused_name_with_equal_content_is_another_instance() {
    run_in_both_orders(|hub, tablet| {
        let creation =
            json!({"type": "task.create", "task": "t", "site": "north", "title": "Unload"});
        hub.write(build_offer(10));
        hub.write(&creation);
        tablet.pull_entries(hub);
        for operation in [
            build_acceptance("h", 10),
            build_offer(10),
            json!({"type": "task.complete", "task": "t"}),
            creation,
        ] {
            hub.write(operation);
        }
        hub.confirm_order();
        let ids = [
            build_acceptance("h", 10),
            json!({"type": "task.claim", "task": "t"}),
        ]
        .map(|operation| tablet.write(operation));
        hub.exchange_entries(tablet);
        assert_eq!(ids.map(|id| hub.get_outcome(id)), ["not_found"; 2]);
    });
}

#[test]
fn task_steps_do_not_act_on_another_task_of_their_name() {
    for name in NAMES {
        run_in_both_orders(|hub, tablet| {
            let build_creation = |title| json!({"type": "task.create", "task": name, "site": "north", "title": title});
            hub.write(build_creation("Unload"));
            hub.confirm_order();
            tablet.write(build_creation("Repair the pump"));
            for verb in ["task.claim", "task.complete"] {
                tablet.write(json!({"type": verb, "task": name}));
            }
            hub.exchange_entries(tablet);
            let tasks = query::list_tasks(&hub.replay, None, None, ALL)
                .unwrap()
                .items;
            assert_eq!((&*tasks[0].title, &tasks[0].owner), ("Unload", &None));
            let [group] = &hub.list_groups()[..] else {
                panic!("expected one group")
            };
            assert_eq!(
                (group.conflict_count, group.cause.tasks[0].title.as_deref()),
                (3, Some("Repair the pump"))
            );
        });
    }
}

#[test]
fn holder_does_not_use_another_reservation_of_the_name() {
    run_in_both_orders(|hub, tablet| {
        let reservation = build_stock(
            "reserve",
            json!({"reservation": "r", "quantity": 10, "holder": "tablet"}),
        );
        hub.write(&reservation);
        hub.confirm_order();
        let ids = [
            reservation,
            build_reserved_issue(4),
            json!({"type": "stock.release", "reservation": "r"}),
        ]
        .map(|operation| tablet.write(operation));
        hub.exchange_entries(tablet);
        assert_eq!(
            ids.map(|id| hub.get_outcome(id)),
            ["already_exists", "not_found", "not_found"]
        );
        hub.correct_group(ids[0]);
        assert_eq!(
            (hub.list_stock()[0].quantity, hub.list_stock()[0].reserved),
            (96, 10)
        );
    });
}

#[test]
fn goods_that_arrive_before_their_offer_are_usable_and_count_once() {
    run_in_both_orders(|hub, tablet| {
        hub.write(build_offer(20));
        tablet.write(build_waybill_acceptance(18));
        tablet.write(build_stock(
            "issue",
            json!({"site": "south", "quantity": 5}),
        ));
        assert_eq!(
            tablet.try_write(build_waybill_acceptance(18)),
            Err("not_found")
        );
        assert_eq!(
            query::list_early_receipts(&tablet.replay, ALL)
                .unwrap()
                .items[0]
                .quantity,
            18
        );
        hub.exchange_entries(tablet);
        for acceptance in [build_waybill_acceptance(18), build_acceptance("h", 18)] {
            assert_eq!(tablet.try_write(acceptance), Err("not_found"));
        }
        assert_eq!(hub.format_stock(), ["north rice 80", "south rice 13"]);
        assert_eq!(
            query::list_losses(&hub.replay, None, None, ALL)
                .unwrap()
                .items[0]
                .quantity,
            2
        );
        assert!(hub.list_handoffs().is_empty() && hub.list_conflicts().is_empty());
    });
}

#[test]
fn second_acceptance_by_content_is_a_conflict_or_needs_a_recount() {
    for (later_count, outcome, expected) in [
        (63, "not_found", "south rice 83"),
        select_by_version(
            (64, APPLIED, "south rice 104?"),
            (64, "not_found", "south rice 84"),
        ),
    ] {
        run_in_both_orders(|hub, tablet| {
            hub.write(build_offer(20));
            hub.write(build_acceptance("h", 20));
            for _ in 0..later_count {
                hub.write(build_transfer(
                    "handoff.offer",
                    json!({"handoff": "other", "quantity": 1}),
                ));
                hub.write(build_acceptance("other", 1));
            }
            hub.confirm_order();
            let id = tablet.write(build_waybill_acceptance(20));
            hub.exchange_entries(tablet);
            assert_eq!(
                (hub.get_outcome(id), &*hub.format_stock()[1]),
                (outcome, expected)
            );
        });
    }
}

#[test]
fn cancellation_does_not_close_a_handoff_from_another_site() {
    for name in NAMES {
        run_in_both_orders(|hub, tablet| {
            let build_offer_from = |site| {
                build_transfer(
                    "handoff.offer",
                    json!({"handoff": name, "from": site, "quantity": 10}),
                )
            };
            hub.write(build_stock(
                "receive",
                json!({"site": "east", "quantity": 10}),
            ));
            hub.write(build_offer_from("east"));
            tablet.write(build_offer_from("north"));
            tablet.write(json!({"type": "handoff.cancel", "handoff": name}));
            hub.exchange_entries(tablet);
            for group in hub.list_groups() {
                hub.correct_group(group.id);
            }
            assert_eq!(hub.format_stock(), ["north rice 100"]);
            assert_eq!(hub.list_handoffs()[0].from, "east");
        });
    }
}

#[test]
fn operation_with_an_instance_applies_only_to_that_instance() {
    let read_instance = |device: &Device| {
        let page = query::list_handoffs(&device.replay, ALL).unwrap();
        query::add_instances(&device.replay, page, true)
            .unwrap()
            .items[0]
            .instance
    };
    for (rules_version, expected_reason) in [(1, "malformed"), (2, "not_found")] {
        let mut hub = Device::new("hub", rules_version);
        hub.write(super::stock::build_receipt(100));
        hub.write(super::stock::build_offer(20));
        let acceptance = json!({"type": "handoff.accept", "handoff": "h", "instance": read_instance(&hub), "note": "n"});
        let bytes = kumo_ledger_frozen::parse_operation(acceptance.to_string().as_bytes()).unwrap();
        assert_eq!(kumo_ledger_frozen::get_required_rules_version(&bytes), 1);
        hub.write(super::fixture::build_batch([
            acceptance.clone(),
            super::stock::build_offer(30),
        ]));
        assert_eq!(hub.try_write(acceptance), Err(expected_reason));
        hub.write(
            json!({"type": "handoff.cancel", "handoff": "h", "instance": read_instance(&hub)}),
        );
        assert_eq!(hub.format_stock(), ["north rice 80", "south rice 20"]);
    }
}
