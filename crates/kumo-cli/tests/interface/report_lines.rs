//! Cards and reports of diverted shipments, old late records and new sites.

use serde_json::{Value, json};

use crate::audit::{list_fields, read_all_pages};
use crate::corrections::{build_count, correct_all_groups, start_partitioned_with_rules};
use crate::ledger_operations::add_fields;
use crate::reconciliation::{advance_clocks, wait_for_clock_sample};
use crate::support::{TestNode, build_issue, build_receive, wait_until};

const DAY_SECONDS: i64 = 86_400;

/// Returns the operations after which `S` carries 100 rice from `depot` to `camp`.
fn build_shipment() -> [Value; 2] {
    let dispatch = json!({"type": "shipment.dispatch", "shipment": "S", "from": "depot", "to": "camp",
        "lines": [{"item": "rice", "quantity": 100}]});
    [build_receive("depot", "rice", 100), dispatch]
}

fn build_receipt(site: &str, quantity: u64) -> Value {
    json!({"type": "shipment.receive", "shipment": "S", "from": "depot", "to": "camp", "site": site,
        "lines": [{"item": "rice", "expected": 100, "quantity": quantity}]})
}

fn list_changes(node: &TestNode, site: &str) -> Value {
    let card = read_all_pages(node, &format!("/v1/stock-card?site={site}&item=rice"));
    Value::from_iter((card.iter()).map(|line| json!([line["type"], line["change"]])))
}

fn format_time(day_count: i64) -> String {
    let duration = jiff::SignedDuration::from_secs(day_count * DAY_SECONDS);
    format!("{:.0}", jiff::Timestamp::now() + duration)
}

#[test]
fn the_card_of_a_third_site_has_a_corrected_receipt_only_if_it_was_posted() {
    for version in [5, 6] {
        for is_reversed in [true, false] {
            let (hub, [mut device]) = start_partitioned_with_rules(version, &build_shipment());
            let receipts = hub.write_confirmed(&[build_receipt("camp", 100)]);
            device.write(build_receipt("clinic", 100));
            device.reconnect(&hub);
            if is_reversed {
                hub.write_confirmed(&[json!({"type": "entry.reverse", "id": receipts[0]["id"]})]);
            }
            correct_all_groups(&hub);
            device.wait_for_same_view(&hub);
            let expected = Value::from_iter(is_reversed.then(|| json!(["shipment.receive", 100])));
            assert_eq!(list_changes(&device, "clinic"), expected);
        }
    }
}

#[test]
fn the_destination_reports_what_a_returned_or_diverted_shipment_lacks() {
    for site in ["depot", "clinic"] {
        let hub = TestNode::start_founder();
        hub.write_confirmed(&build_shipment());
        let id = hub.write_confirmed(&[build_receipt(site, 60)])[0]["id"].take();
        let assert_loss = |expected: i64| {
            let get_loss = |site: &str| {
                let items = hub.get_items(&format!("/v1/reports/site?site={site}"));
                assert!(items[0]["unexplained"].is_null());
                items[0]["lost"].as_i64().unwrap_or(0)
            };
            assert_eq!([get_loss("camp"), get_loss(site)], [expected, 0]);
            assert_eq!(list_changes(&hub, "camp"), json!([]));
        };
        assert_loss(40);
        hub.write_confirmed(&[
            json!({"type": "entry.amend", "id": id, "item": "rice", "quantity": 70}),
        ]);
        assert_loss(30);
        hub.write_confirmed(&[json!({"type": "entry.reverse", "id": id})]);
        assert_loss(0);
    }
}

/// Without `is_indexed`, the counts and the late record are in one batch of the posting index.
#[test]
fn a_late_record_changes_the_first_of_40_counts_on_a_hub_and_on_an_offline_device() {
    for is_indexed in [false, true] {
        let hub = TestNode::start_founder();
        hub.write_confirmed(&[build_receive("tablet", "rice", 100)]);
        let mut tablet = hub.start_member("tablet", &["writer"]);
        wait_for_clock_sample(&tablet);
        tablet.disconnect();
        advance_clocks(&[&hub, &tablet], DAY_SECONDS);
        for _ in 0..40 {
            advance_clocks(&[&hub, &tablet], DAY_SECONDS);
            hub.write_confirmed(&[build_count("tablet", "rice", 70)]);
        }
        if is_indexed {
            hub.write_confirmed(&vec![build_receive("depot", "oil", 1); 1500]);
            wait_until("the counts are indexed", || {
                let files = std::fs::read_dir(hub.data_directory().join("data/posting-index"));
                (files.into_iter().flatten().flatten())
                    .any(|file| file.path().extension().is_some())
            });
        }
        tablet.reconnect(&hub);
        tablet.disconnect();
        let date = json!({"occurred_at": format_time(1)});
        tablet.write(add_fields(build_issue("tablet", "rice", 30), date));
        let assert_no_variance = |node: &TestNode| {
            let mut card = read_all_pages(node, "/v1/stock-card?site=tablet&item=rice");
            card.retain(|line| line["type"] == "stock.count");
            assert_eq!(list_fields(&card, "change"), json!(vec![0; 40]));
            let (from, to) = (format_time(-1), format_time(5));
            let path = format!("/v1/reports/period?site=tablet&from={from}&to={to}");
            assert_eq!(node.get_items(&path)[0]["closing"], 70);
        };
        assert_no_variance(&tablet);
        tablet.reconnect(&hub);
        assert_no_variance(&hub);
    }
}

#[test]
fn days_of_cover_omit_the_days_before_an_item_was_in_stock() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("camp", "oil", 100)]);
    advance_clocks(&[&hub], 40 * DAY_SECONDS);
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    for _ in 0..4 {
        hub.write_confirmed(&["oil", "rice"].map(|item| build_issue("camp", item, 20)));
        advance_clocks(&[&hub], DAY_SECONDS);
    }
    let items = hub.get_items("/v1/reports/site?site=camp");
    assert_eq!(
        list_fields(items.as_array().unwrap(), "days_of_cover"),
        json!([7, 1])
    );
}

#[test]
fn days_of_cover_end_with_the_expiry_of_each_lot() {
    let hub = TestNode::start_founder();
    for (item, undated_quantity) in [("oil", 100), ("rice", 700)] {
        hub.write_confirmed(&[
            add_fields(build_receive("camp", item, 8000), json!({"lot": "A"})),
            json!({"type": "lot.set", "item": item, "lot": "A", "expires_on": format_time(4)[..10]}),
            build_receive("camp", item, undated_quantity),
            build_issue("camp", item, 100),
        ]);
    }
    let items = hub.get_items("/v1/reports/site?site=camp");
    // The lot lasts for the rest of today and 4 days, or a day less if midnight has just passed.
    let days = list_fields(items.as_array().unwrap(), "days_of_cover");
    assert!([json!([4, 10]), json!([3, 9])].contains(&days), "{days}");
}
