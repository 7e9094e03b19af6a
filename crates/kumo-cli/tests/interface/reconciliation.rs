//! Counts and movements of separate tablets, which the leader orders by physical time.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Response, TestNode, build_issue, build_receive, send_request, wait_until};

const HOUR_SECONDS: i64 = 3600;

fn put_clock(node: &TestNode, body: Value) -> Response {
    send_request(node.build_request(Method::PUT, "/v1/clock").json(&body))
}

pub fn wait_for_clock_sample(device: &TestNode) {
    wait_until("the device has a sample", || {
        put_clock(device, json!({"advance_seconds": 0})).expect_ok()["sample"].is_object()
    });
}

pub fn advance_clocks(nodes: &[&TestNode], seconds: i64) {
    for node in nodes {
        put_clock(node, json!({"advance_seconds": seconds})).expect_ok();
    }
}

/// A hub, its tablets, and the shelves of their camp.
struct Camp {
    hub: TestNode,
    tablets: Vec<TestNode>,
    shelves: Vec<u64>,
}

impl Camp {
    /// Stocks `row_count` shelves, and disconnects the tablets from the hub and from each other.
    fn start_offline(row_count: usize) -> Self {
        Self::start_with_tablets(row_count, 2)
    }

    fn start_with_tablets(row_count: usize, tablet_count: usize) -> Self {
        let mut hub = TestNode::initialize(&["--name", "hub", "--rules-version", "5"]);
        hub.start(&["--site", "hub"]);
        hub.wait_until_ready();
        let receipts = (0..row_count).map(|row| build_receive("camp", &format_item(row), 500));
        hub.write_confirmed(&Vec::from_iter(receipts));
        let tablets = (0..tablet_count).map(|index| {
            let mut tablet = hub.start_member(&format!("tablet-{index}"), &["writer"]);
            wait_for_clock_sample(&tablet);
            tablet.disconnect();
            tablet
        });
        Self {
            tablets: tablets.collect(),
            hub,
            shelves: vec![500; row_count],
        }
    }

    fn advance_hours(&self, hour_count: i64) {
        for node in self.tablets.iter().chain([&self.hub]) {
            put_clock(node, json!({"advance_seconds": hour_count * HOUR_SECONDS})).expect_ok();
        }
    }

    fn write_rows(&mut self, tablet: usize, build_operation: impl Fn(usize, &mut u64) -> Value) {
        let operations = self
            .shelves
            .iter_mut()
            .enumerate()
            .map(|(row, shelf)| build_operation(row, shelf));
        self.tablets[tablet]
            .post_lines(
                "",
                crate::support::format_lines(&Vec::from_iter(operations)),
            )
            .expect_ok();
        self.advance_hours(6);
    }

    fn issue_goods(&mut self, tablet: usize) {
        self.write_rows(tablet, |row, shelf| {
            let quantity = 1 + (7 * row as u64 + *shelf) % 47;
            *shelf -= quantity;
            build_issue("camp", &format_item(row), quantity)
        });
    }

    fn count_goods(&mut self, tablet: usize) {
        self.write_rows(tablet, |row, shelf| json!({"type": "stock.count", "site": "camp", "item": format_item(row), "counted": shelf}));
    }

    /// Saves 8 movements of each row between 8:00 and 18:00, and a stocktake of two hours. A tenth of the counts find a loss.
    fn work_for_one_day(&mut self, stocktake_hour: i64, random: &mut ChaCha8Rng) {
        let (mut tasks, counting_tablet, mut now) =
            (Vec::new(), random.random_range(0..self.tablets.len()), 0);
        for row in 0..self.shelves.len() {
            tasks.push((60 * stocktake_hour + random.random_range(0..120), row, true));
            tasks.extend([(); 8].map(|()| (random.random_range(8 * 60..18 * 60), row, false)));
        }
        tasks.sort_unstable();
        for (minute, row, is_count) in tasks {
            for node in self
                .tablets
                .iter()
                .chain([&self.hub])
                .filter(|_| minute > now)
            {
                put_clock(node, json!({"advance_seconds": 60 * (minute - now)})).expect_ok();
            }
            let quantity = if is_count {
                random.random_bool(0.1).into()
            } else {
                random.random_range(1..=10)
            };
            (now, self.shelves[row]) = (minute, self.shelves[row] - quantity);
            match is_count {
                true => self.tablets[counting_tablet].write(crate::corrections::build_count(
                    "camp",
                    &format_item(row),
                    self.shelves[row],
                )),
                false => self.tablets[random.random_range(0..self.tablets.len())]
                    .write(build_issue("camp", &format_item(row), quantity)),
            };
        }
        self.advance_hours(24 - now / 60);
    }

    fn count_entries(&self, operation_type: &str) -> usize {
        let items = self.hub.get_items("/v1/history?view=confirmed&limit=10000");
        items
            .as_array()
            .unwrap()
            .iter()
            .filter(|item| item["operation"]["type"] == operation_type)
            .count()
    }

    /// Returns the change of each count on the first row's card.
    fn list_variances(&self) -> Vec<Value> {
        let card = self.hub.get_items("/v1/stock-card?site=camp&item=item-000");
        let counts = card
            .as_array()
            .unwrap()
            .iter()
            .filter(|line| line["type"] == "stock.count");
        counts.map(|line| line["change"].clone()).collect()
    }

    /// Reconnects the tablets, and waits until every row equals its shelf and has `expected_flag`.
    fn merge_tablets(&mut self, expected_flag: bool) {
        self.tablets
            .iter_mut()
            .for_each(|tablet| tablet.reconnect(&self.hub));
        wait_until("every row is reconciled", || {
            let rows = self.tablets[0].get_items("/v1/stock?view=confirmed&limit=1000");
            let rows = rows.as_array().unwrap().iter();
            rows.map(|row| {
                (
                    row["quantity"].as_u64().unwrap(),
                    row["needs_recount"] == true,
                )
            })
            .eq(self.shelves.iter().map(|&shelf| (shelf, expected_flag)))
        });
        // A tablet can publish a checkpoint before its hub does.
        self.hub.wait_for_same_view(&self.tablets[0]);
    }
}

fn format_item(row: usize) -> String {
    format!("item-{row:03}")
}

#[test]
fn a_stocktake_beside_a_second_offline_tablet_gives_the_quantities_of_the_shelves() {
    let mut camp = Camp::start_offline(150);
    for day in 1..=4 {
        camp.issue_goods(0);
        camp.issue_goods(1);
        if day == 2 {
            camp.count_goods(0);
            camp.tablets[1].kill();
            camp.tablets[1].start(&[]);
            camp.tablets[1].wait_until_ready();
        }
        camp.advance_hours(12);
    }
    camp.merge_tablets(false);
    assert_eq!(camp.count_entries("stock.reconcile"), 1);
    assert_eq!(camp.count_entries("clock.verify"), 0);
    assert_eq!(camp.list_variances(), [0]);
    let report = camp.hub.get_items("/v1/reports/period?site=camp");
    assert_eq!(
        crate::audit::list_fields(report.as_array().unwrap(), "adjusted"),
        json!(vec![0; 150])
    );
}

#[test]
fn the_later_of_two_concurrent_counts_has_the_variance_on_the_card() {
    let mut camp = Camp::start_offline(1);
    camp.count_goods(0);
    camp.issue_goods(0);
    camp.shelves[0] -= 3;
    camp.count_goods(1);
    camp.merge_tablets(false);
    assert_eq!(camp.list_variances(), [0, -3]);
}

#[test]
fn a_contact_after_the_writes_corrects_a_clock_that_was_set_offline() {
    let mut camp = Camp::start_offline(3);
    put_clock(
        &camp.tablets[1],
        json!({"offset_seconds": 48 * HOUR_SECONDS}),
    )
    .expect_ok();
    camp.issue_goods(1);
    camp.count_goods(0);
    camp.issue_goods(1);
    assert!(camp.tablets[1].terminate());
    let offset = format!("--clock-offset-seconds={}", 48 * HOUR_SECONDS);
    camp.tablets[1].start(&["--peer", &camp.hub.listen_address, &offset]);
    wait_until("the evidence is confirmed", || {
        camp.count_entries("clock.verify") == 1
    });
    camp.merge_tablets(false);
    assert_eq!(camp.count_entries("clock.verify"), 1);
}

#[test]
fn entries_between_two_offline_steps_give_an_estimate_that_stays_flagged() {
    let mut camp = Camp::start_offline(3);
    put_clock(&camp.tablets[1], json!({"offset_seconds": HOUR_SECONDS})).expect_ok();
    camp.issue_goods(1);
    put_clock(&camp.tablets[1], json!({"offset_seconds": 0})).expect_ok();
    camp.count_goods(0);
    camp.merge_tablets(true);
}

#[test]
fn an_invalid_clock_change_has_no_effect() {
    let node = TestNode::start_founder();
    put_clock(&node, json!({})).assert_error(400, "bad_request", "advance_seconds");
    for seconds in [-1.0, 2e12] {
        put_clock(
            &node,
            json!({"offset_seconds": 5, "advance_seconds": seconds}),
        )
        .assert_error(400, "bad_request", "advance_seconds");
    }
    assert_eq!(
        put_clock(&node, json!({"advance_seconds": 0})).expect_ok()["offset_seconds"],
        0.0
    );
}

#[test]
fn a_count_without_an_instance_is_stale_after_recent_movements_that_cancel_out() {
    let node = TestNode::start_founder();
    let count = json!({"type": "stock.count", "site": "camp", "item": "rice", "counted": 100, "observed_quantity": 100, "note": "shelf 3"});
    let list_reasons = || node.get_items("/v1/stock")[0]["recount_reasons"].clone();
    let movements = [
        build_issue("camp", "rice", 30),
        build_receive("camp", "rice", 30),
    ];
    node.write_confirmed(&[build_receive("camp", "rice", 100)]);
    node.write_confirmed(&movements);
    node.write_confirmed(&[json!({"type": "batch", "operations": [count]})]);
    assert_eq!(list_reasons()[0]["code"], "stale_count");
    node.write_confirmed(std::slice::from_ref(&count));
    assert_eq!(list_reasons(), Value::Null);

    node.write_confirmed(&movements);
    put_clock(&node, json!({"advance_seconds": HOUR_SECONDS})).expect_ok();
    node.write_confirmed(&[count]);
    assert_eq!(list_reasons(), Value::Null);
}

#[test]
fn a_count_records_the_last_count_that_it_saw_and_can_be_sent_again() {
    let node = TestNode::start_founder();
    let count = json!({"type": "stock.count", "site": "camp", "item": "rice", "counted": 5});
    node.write_confirmed(&[count.clone(), count]);
    let history = node.get_items("/v1/history");
    let operations = history
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item["operation"].clone());
    let counts = Vec::from_iter(operations.filter(|operation| operation["type"] == "stock.count"));
    assert_eq!(counts[0].get("observed_count_id"), Some(&Value::Null));
    assert_eq!(counts[1]["observed_count_id"], "1");
    node.write_confirmed(&counts);
    assert_eq!(node.get_items("/v1/stock")[0]["needs_recount"], true);
}

#[test]
#[ignore = "prints the figures of real processes for docs/reconciliation.md"]
fn four_days_on_separate_tablets_leave_no_row_wrong_and_unflagged() {
    for stocktake_hour in [18, 12] {
        let (mut camp, mut random) = (
            Camp::start_with_tablets(300, 4),
            ChaCha8Rng::seed_from_u64(1),
        );
        (0..4).for_each(|_| camp.work_for_one_day(stocktake_hour, &mut random));
        camp.tablets
            .iter_mut()
            .for_each(|tablet| tablet.reconnect(&camp.hub));
        let mut last_rows = Value::Null;
        wait_until("the rows no longer change", || {
            std::thread::sleep(3 * kumo_ledger::reconcile::DEBOUNCE_INTERVAL);
            std::mem::replace(
                &mut last_rows,
                camp.hub.get_items("/v1/stock?view=confirmed&limit=1000"),
            ) == last_rows
        });
        let (mut right_count, mut flagged_count) = (0, 0);
        for (row, shelf) in last_rows.as_array().unwrap().iter().zip(&camp.shelves) {
            let (is_right, is_flagged) = (row["quantity"] == *shelf, row["needs_recount"] == true);
            assert!(
                is_right || is_flagged,
                "{row} differs from its shelf, {shelf}"
            );
            (right_count, flagged_count) = (
                right_count + u32::from(is_right),
                flagged_count + u32::from(is_flagged),
            );
        }
        println!(
            "stocktake at {stocktake_hour}:00: {right_count} of 300 rows are right, and {flagged_count} flagged"
        );
    }
}
