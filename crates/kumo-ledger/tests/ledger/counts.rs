//! Counts that are concurrent with movements.

use kumo_ledger::query;
use serde_json::json;

use crate::device::{Device, run_in_both_orders};
use crate::fixture::{ALL, build_batch, build_stock};
use crate::stock::{build_count, build_issue, build_receipt};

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
    let mut hub = Device::new("hub", 2);
    hub.write(build_receipt(5));
    hub.write(build_issue(5));
    assert_eq!(query::list_sites(&hub.replay, ALL).unwrap().items, []);
}
