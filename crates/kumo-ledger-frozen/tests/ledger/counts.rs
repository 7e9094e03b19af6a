//! Counts that are concurrent with movements.

use kumo_ledger_frozen::query;
use serde_json::json;

use super::device::{Device, run_in_both_orders};
use super::fixture::{ALL, build_batch, build_stock};
use super::stock::{build_count, build_issue, build_receipt};

#[test]
fn count_with_a_concurrent_issue_needs_a_recount() {
    for (issued, counted) in [(30, 70), (30, 100), (80, 20), (100, 0)] {
        run_in_both_orders(|hub, tablet| {
            let issue = hub.write(build_issue(issued));
            tablet.write(build_count(counted));
            hub.exchange_entries(tablet);
            assert!(hub.list_stock()[0].needs_recount);
            hub.write(build_receipt(1));
            assert!(hub.list_stock()[0].needs_recount);

            hub.write(build_count(101 - issued));
            hub.correct_conflict(issue);
            assert_eq!(hub.format_stock(), [format!("north rice {}", 101 - issued)]);
        });
    }
}

#[test]
fn count_that_was_seen_or_of_another_row_needs_no_recount() {
    run_in_both_orders(|hub, tablet| {
        tablet.write(build_count(95));
        hub.write(build_stock(
            "receive",
            json!({"item": "nets", "quantity": 5}),
        ));
        hub.exchange_entries(tablet);
        hub.write(build_issue(30));
        tablet.write(build_issue(5));
        hub.exchange_entries(tablet);
        assert_eq!(hub.format_stock(), ["north nets 5", "north rice 60"]);
    });
}

#[test]
fn concurrent_movements_that_cancel_out_need_a_recount_at_a_site_of_any_size() {
    for other_row_count in [1, 254, 255, 600] {
        run_in_both_orders(|hub, tablet| {
            let build_other = |index: u32| {
                build_stock("receive", json!({"item": index.to_string(), "quantity": 1}))
            };
            hub.write(build_batch((0..other_row_count).map(build_other)));
            hub.write(build_stock(
                "receive",
                json!({"item": "oil", "quantity": 100}),
            ));
            tablet.pull_entries(hub);
            hub.write(build_stock("issue", json!({"item": "oil", "quantity": 30})));
            tablet.write(build_stock("count", json!({"item": "oil", "counted": 70})));
            hub.write(build_stock(
                "receive",
                json!({"item": "oil", "quantity": 30}),
            ));
            hub.exchange_entries(tablet);
            let recounts = query::list_recounts(&hub.replay, None, None, ALL).unwrap();
            let expected = json!([{"site": "north", "item": "oil", "lot": "", "quantity": 70, "reserved": 0, "needs_recount": true}]);
            assert_eq!(json!(recounts.items), expected);
        });
    }
}

#[test]
fn count_carries_the_balance_that_the_user_saw() {
    for (rules_version, expected) in [(1, "north rice 65"), (2, "north rice 65?")] {
        let mut hub = Device::new("hub", rules_version);
        hub.write(build_count(100));
        hub.write(build_issue(30));
        hub.write(build_stock(
            "count",
            json!({"counted": 95, "observed_quantity": 100}),
        ));
        assert_eq!(hub.format_stock(), [expected]);
    }
}

#[test]
fn emptied_site_is_not_listed() {
    let mut hub = Device::new("hub", super::RULES_VERSION);
    hub.write(build_receipt(5));
    hub.write(build_issue(5));
    assert_eq!(query::list_sites(&hub.replay, ALL).unwrap().items, []);
}

fn build_movement(kind: &str, item: &str, quantity: u64) -> serde_json::Value {
    build_stock(kind, json!({"item": item, "quantity": quantity}))
}

/// Gives both devices 100 units of each of the items `0` to `599`.
fn create_large_site(hub: &mut Device, tablet: &mut Device) {
    let receipts = (0..600).map(|index| build_movement("receive", &index.to_string(), 100));
    hub.write(build_batch(receipts));
    tablet.pull_entries(hub);
}

/// Counts 100 units of each of the untracked items `300` to `598`.
fn write_stocktake(device: &mut Device) {
    let build =
        |index: u32| build_stock("count", json!({"item": index.to_string(), "counted": 100}));
    device.write(build_batch((300..599).map(build)));
}

fn list_recount_items(device: &Device) -> Vec<String> {
    let page = query::list_recounts(&device.replay, None, None, ALL).unwrap();
    page.items.into_iter().map(|row| row.item).collect()
}

#[test]
fn first_count_that_equals_the_balance_needs_a_recount_after_movements_that_cancel_out() {
    for has_own_inflow in [false, true] {
        run_in_both_orders(|hub, tablet| {
            create_large_site(hub, tablet);
            if has_own_inflow {
                // The merge order decides whether this receipt finds a tracked row.
                tablet.write(build_movement("receive", "599", 1));
                hub.write(build_stock("count", json!({"item": "599", "counted": 100})));
            }
            // After an unrecorded loss of 30, the shelf has 100 at the count and 70 at the end.
            hub.write(build_movement("receive", "400", 30));
            write_stocktake(tablet);
            hub.write(build_movement("issue", "400", 30));
            hub.exchange_entries(tablet);
            let items = list_recount_items(hub);
            assert!(items.contains(&"400".to_owned()), "{items:?}");
            assert!(items.len() < 30, "{items:?}");
        });
    }
}

#[test]
fn first_count_without_a_concurrent_movement_needs_no_recount() {
    run_in_both_orders(|hub, tablet| {
        hub.write(build_stock(
            "receive",
            json!({"site": "south", "quantity": 5}),
        ));
        create_large_site(hub, tablet);
        // The merge order decides whether the move is rejected, and whether the receipt finds a tracked row.
        let fields = json!({"from": "south", "to": "north", "quantity": 5});
        tablet.write(super::fixture::build_transfer("stock.move", fields));
        tablet.write(build_movement("receive", "599", 1));
        write_stocktake(tablet);
        hub.write(build_stock(
            "issue",
            json!({"site": "south", "quantity": 5}),
        ));
        hub.write(build_stock("count", json!({"item": "599", "counted": 100})));
        hub.exchange_entries(tablet);
        assert_eq!(list_recount_items(hub), ["599"]);
    });
}
