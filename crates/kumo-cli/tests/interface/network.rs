//! `kumo network` and `GET /v1/network`.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::ledger_operations::add_fields;
use crate::support::{TestNode, build_issue, build_receive, wait_until};

const DAY_SECONDS: i64 = 86_400;

/// A hub whose clock is in the hour after noon, so that no test spans two days.
struct Hub {
    node: TestNode,
    /// The time of its start.
    start: Timestamp,
}

impl Hub {
    fn start() -> Self {
        let node = TestNode::start_with_rules(kumo_ledger::RULES_VERSION);
        let now = Timestamp::now();
        let seconds = (DAY_SECONDS / 2 - now.as_second()).rem_euclid(DAY_SECONDS);
        let start = now + SignedDuration::from_secs(seconds);
        let hub = Self { node, start };
        hub.advance_clock(seconds);
        hub
    }

    fn advance_clock(&self, seconds: i64) {
        let request = self.node.build_request(reqwest::Method::PUT, "/v1/clock");
        crate::support::send_request(request.json(&json!({"advance_seconds": seconds})))
            .expect_ok();
    }

    fn format_time(&self, day: i64) -> String {
        let time = self.start + SignedDuration::from_secs(day * DAY_SECONDS);
        format!("{time:.0}")
    }

    fn format_date(&self, day: i64) -> String {
        self.format_time(day)[..10].to_owned()
    }

    /// The site has issued 100 of `item` a day for 30 days, and has none left.
    fn build_demand(&self, site: &str, item: &str) -> [Value; 2] {
        [
            (build_receive(site, item, 3000), -40),
            (build_issue(site, item, 3000), -5),
        ]
        .map(|(operation, day)| {
            add_fields(operation, json!({"occurred_at": self.format_time(day)}))
        })
    }

    fn build_lot(&self, [site, item, lot]: [&str; 3], quantity: u64, last_day: i64) -> [Value; 2] {
        [
            add_fields(build_receive(site, item, quantity), json!({"lot": lot})),
            json!({"type": "lot.set", "item": item, "lot": lot, "expires_on": self.format_date(last_day)}),
        ]
    }

    /// Returns the `fields` of each line of `list`.
    fn read_list(&self, query: &str, list: &str, fields: &[&str]) -> Value {
        let forecast = self.node.get(&format!("/v1/network{query}")).expect_ok();
        let lines = forecast[list].as_array().unwrap().iter();
        (lines.map(|line| Value::from_iter(fields.iter().map(|field| line[field].clone()))))
            .collect()
    }
}

fn build_dispatch(shipment: &str, to: &str, quantity: u64) -> Value {
    let lines = json!([{"item": "rice", "quantity": quantity}]);
    json!({"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": to, "lines": lines})
}

fn build_order(site: &str, quantity: u64) -> Value {
    let lines = json!([{"item": "rice", "quantity": quantity}]);
    json!({"type": "order.create", "site": site, "order": "1", "from": "store", "lines": lines})
}

#[test]
fn expiry_and_holds_limit_the_cover_and_each_surplus_gets_a_site_that_can_use_it() {
    let hub = Hub::start();
    let operations = [
        hub.build_demand("north", "pills"),
        hub.build_lot(["north", "pills", "A"], 8000, 4),
        hub.build_lot(["north", "pills", "H-01"], 5000, 300),
        hub.build_lot(["north", "pills", "OLD"], 5000, -1),
        hub.build_demand("south", "pills"),
        hub.build_lot(["south", "pills", "B"], 230, 200),
        hub.build_lot(["idle", "pills", "C"], 1000, 10),
        hub.build_lot(["idle", "pills", "D"], 900, 12),
    ];
    hub.node.write_confirmed(operations.as_flattened());
    hub.node.write_confirmed(&[
        json!({"type": "lot.hold", "hold": "recall", "item": "pills", "lot": "h01"}),
    ]);

    let fields = [
        "site",
        "runs_out_on",
        "days_left",
        "usable",
        "days_of_cover",
        "daily_issues",
    ];
    assert_eq!(
        hub.read_list("", "stock_outs", &fields),
        json!([
            ["south", hub.format_date(2), 2, 230, 2, 100.0],
            ["north", hub.format_date(5), 5, 8000, 4, 100.0]
        ])
    );
    let report = hub.node.get_items("/v1/reports/site?site=north");
    assert_eq!(report[0]["days_of_cover"], 4);
    assert_eq!(
        hub.read_list("?days=5", "stock_outs", &["site"]),
        json!([["south"]])
    );

    // A transfer arrives at the start of day 7. Each site can use 400 of lot C by its expiry, and then 200 of lot D.
    let fields = [
        "site",
        "lot",
        "expires_on",
        "recipient",
        "recipient_quantity",
    ];
    let expected = json!([
        ["north", "A", hub.format_date(4), null, 0],
        ["idle", "C", hub.format_date(10), "south", 400],
        ["idle", "D", hub.format_date(12), "north", 600],
    ]);
    assert_eq!(hub.read_list("", "expiring", &fields), expected);
    assert_eq!(
        hub.read_list("?site=idle&limit=1", "expiring", &fields),
        json!([expected[1]])
    );
    let unused = hub.read_list("", "expiring", &["unused"]);
    assert!(
        (7550..7560).contains(&unused[0][0].as_u64().unwrap()),
        "{unused}"
    );
    assert_eq!(
        hub.read_list(
            "?days=8",
            "sites",
            &["site", "weekly_counts", "expiring_count"]
        ),
        json!([
            ["north", [1, 0], 1],
            ["south", [1, 0], 0],
            ["idle", [0, 0], 0]
        ])
    );
    hub.node
        .write_confirmed(&[json!({"type": "item.set", "item": "pills", "name": "Paracétamol"})]);
    for query in ["?item=pills", "?search=PILL", "?search=paracetamol"] {
        assert_eq!(
            hub.read_list(query, "expiring", &fields),
            expected,
            "{query}"
        );
    }
    assert_eq!(hub.read_list("?search=rice", "expiring", &[]), json!([]));
    assert_eq!(hub.read_list("?item=rice", "expiring", &[]), json!([]));
}

#[test]
fn shipments_count_until_they_are_overdue_and_orders_as_far_as_the_supplier_has_stock() {
    let hub = Hub::start();
    let mut operations = vec![
        build_receive("depot", "rice", 100_000),
        build_receive("store", "rice", 5000),
    ];
    for (site, quantity) in [
        ("early", 1020),
        ("gap", 220),
        ("order-1", 1020),
        ("order-2", 1020),
    ] {
        operations.extend(hub.build_demand(site, "rice"));
        operations.push(build_receive(site, "rice", quantity));
    }
    operations.extend([
        build_dispatch("first", "early", 500),
        build_dispatch("second", "gap", 4000),
        build_order("order-1", 4500),
        build_order("order-2", 4500),
    ]);
    hub.node.write_confirmed(&operations);
    let fields = [
        "site",
        "days_left",
        "in_transit",
        "on_order",
        "unfilled",
        "overdue",
    ];
    assert_eq!(
        hub.read_list("?days=20", "stock_outs", &fields),
        json!([
            ["gap", 2, 4000, 0, 0, 0],
            ["early", 15, 500, 0, 0, 0],
            ["order-2", 15, 0, 500, 4000, 0]
        ])
    );
    let shortage = hub.read_list("?site=gap", "stock_outs", &["shortage"]);
    assert!(
        (420..=430).contains(&shortage[0][0].as_u64().unwrap()),
        "{shortage}"
    );
    assert_eq!(
        hub.read_list("?site=gap&lead_days=2", "stock_outs", &[]),
        json!([])
    );

    hub.advance_clock(7 * DAY_SECONDS);
    assert_eq!(hub.read_list("", "overdue", &[]), json!([]));
    hub.advance_clock(DAY_SECONDS);
    assert_eq!(
        hub.read_list("?site=early", "stock_outs", &fields),
        json!([["early", 10, 0, 0, 0, 500]])
    );
    assert_eq!(
        hub.read_list(
            "?site=gap",
            "overdue",
            &["shipment", "dispatched_on", "days_overdue"]
        ),
        json!([["second", hub.format_date(0), 1]])
    );
    let text = hub.node.run_text(&["network", "--limit", "1"], b"");
    assert!(
        text.contains("Overdue shipments: 2\n")
            && text.contains("1 more. `--csv overdue` prints all."),
        "{text}"
    );
}

#[test]
fn the_latest_view_has_unconfirmed_issues_and_each_site_has_the_age_of_its_figures() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("camp", &["writer"]);
    hub.write_confirmed(&[
        build_receive("camp", "rice", 30),
        build_receive("store", "rice", 30),
    ]);
    tablet.wait_for_same_view(&hub);
    let read_contacts = || {
        let forecast = hub.run_json(&["network"]);
        let fields = ["site", "writer_count", "silent_writer_count"];
        Value::from_iter(forecast["sites"].as_array().unwrap().iter().map(|site| {
            assert!(site["last_movement_at"].is_string(), "{site}");
            json!([
                fields.map(|field| &site[field]),
                site["seconds_since_contact"].as_u64().map(|x| x > 0)
            ])
        }))
    };
    wait_until("the camp is in contact", || {
        read_contacts() == json!([[["camp", 1, 0], false], [["store", 0, 0], null]])
    });
    tablet.disconnect();
    wait_until("the camp is silent", || {
        read_contacts() == json!([[["camp", 1, 1], true], [["store", 0, 0], null]])
    });
    assert!(
        hub.run_text(&["network"], b"")
            .contains("Sites whose figures may be old: 2")
    );

    tablet.write(build_issue("camp", "rice", 30));
    let count_stock_outs = |view| {
        tablet.get(&format!("/v1/network?view={view}")).expect_ok()["stock_out_count"].take()
    };
    assert_eq!(["latest", "confirmed"].map(count_stock_outs), [1, 0]);
}

#[test]
fn csv_has_every_line_and_no_formula_and_bad_parameters_are_named() {
    let hub = Hub::start();
    let operations = [
        hub.build_demand("=site", "@item"),
        hub.build_demand("camp", "@item"),
        hub.build_lot(["+idle", "@item", "007"], 10, 20),
    ];
    hub.node.write_confirmed(operations.as_flattened());
    let read_csv = |list| {
        hub.node
            .run_text(&["network", "--limit", "1", "--csv", list], b"")
    };
    let stock_outs = read_csv("stock_outs");
    assert_eq!(stock_outs.lines().count(), 3, "{stock_outs}");
    assert!(
        stock_outs.contains("\n\"'=site\",\"'@item\","),
        "{stock_outs}"
    );
    let expiring = read_csv("expiring");
    assert!(
        expiring.contains("\n\"'+idle\",\"'@item\",\"\",\"\",\"'007\",")
            && expiring.ends_with(",10,10,\"'=site\",10\n"),
        "{expiring}"
    );
    assert_eq!(
        ["sites", "overdue"].map(|list| read_csv(list).lines().count()),
        [4, 1]
    );

    for (query, name) in [
        ("days=0", "`days`"),
        ("lead_days=366", "`lead_days`"),
        ("csv=all", "`csv`"),
        ("after=1", "`after`"),
    ] {
        (hub.node.get(&format!("/v1/network?{query}"))).assert_error(400, "bad_request", name);
    }
    (hub.node).assert_command_fails(&["network", "--site", "campp"], b"", "knows no site");
}
