//! Entries that were written under rules version 1.

use serde_json::json;

use super::device::Device;
use super::fixture::{build_stock, build_transfer, select_by_version};
use super::instances::build_acceptance;
use super::stock::{build_count, build_issue, build_offer, build_receipt};

#[test]
fn version_1_rejects_the_operations_of_version_2() {
    for operation in [
        json!({"type": "conflict.correct", "id": format!("{}:0", "0a".repeat(16))}),
        build_transfer("handoff.accept", json!({"handoff": "h", "quantity": 1})),
    ] {
        let mut hub = Device::new("hub", 1);
        hub.write(build_receipt(1));
        hub.write(build_offer(1));
        assert_eq!(hub.try_write(&operation), Err("malformed"));
        let bytes = kumo_ledger_frozen::parse_operation(operation.to_string().as_bytes()).unwrap();
        assert_eq!(kumo_ledger_frozen::get_required_rules_version(&bytes), 2);
    }
}

#[test]
fn backlog_of_version_1_needs_a_recount_only_with_a_concurrent_movement() {
    for (hub_operation, expected) in [
        (None, select_by_version("north rice 90", "north rice 90?")),
        (Some(build_issue(30)), "north rice 60?"),
    ] {
        let mut hub = Device::new("hub", 1);
        hub.write(build_receipt(100));
        hub.confirm_order();
        let mut tablet = hub.create_peer("tablet", 1);
        tablet.write(build_count(95));
        tablet.write(build_issue(5));
        hub.rules_version = super::RULES_VERSION;
        if let Some(operation) = hub_operation {
            hub.write(operation);
        }
        hub.pull_entries(&tablet);
        assert_eq!(hub.format_stock(), [expected]);
    }
}

#[test]
fn acceptance_of_version_1_means_its_writers_own_offer() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(100));
    let mut tablet = hub.create_peer("tablet", 1);
    let ids = [build_offer(10), build_acceptance("h", 10)].map(|operation| tablet.write(operation));
    hub.write(build_stock(
        "receive",
        json!({"item": "insulin", "quantity": 50}),
    ));
    hub.write(build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "item": "insulin", "quantity": 50}),
    ));
    hub.confirm_order();
    hub.rules_version = super::RULES_VERSION;
    hub.pull_entries(&tablet);
    for ids in [ids, [ids[1], ids[0]]] {
        let mut hub = hub.clone();
        ids.into_iter().for_each(|id| hub.correct_conflict(id));
        assert_eq!(
            hub.format_stock(),
            select_by_version(
                vec!["north rice 90", "south rice 10"],
                vec![
                    "north insulin 0?",
                    "north rice 90?",
                    "south insulin 0?",
                    "south rice 10?"
                ]
            )
        );
        assert_eq!(
            hub.list_handoffs()
                .iter()
                .map(|row| &*row.item)
                .collect::<Vec<_>>(),
            ["insulin"]
        );
    }
}

#[test]
fn conflicts_of_version_1_are_corrected_after_the_version_is_raised() {
    let mut hub = Device::new("hub", 1);
    hub.write(build_receipt(100));
    let mut tablet = hub.create_peer("tablet", 1);
    let cause = tablet.write(build_offer(100));
    let mut camp = tablet.create_peer("camp", 1);
    camp.write(build_acceptance("h", 90));
    hub.write(build_issue(1));
    hub.pull_entries(&camp);
    hub.confirm_order();
    hub.rules_version = super::RULES_VERSION;
    hub.correct_group(cause);
    assert_eq!(
        hub.format_stock(),
        select_by_version(
            vec!["south rice 90"],
            vec!["north rice 0?", "south rice 90?"]
        )
    );
    assert_eq!(hub.compute_card_balance("south", "rice"), 90);
}
