//! Reports and stock cards add up to the ledger.

use kumo_ledger::Ledger;
use kumo_ledger::audit::{CardSearch, LedgerHistory};
use kumo_node::chain::Change;
use kumo_node::view::{HistorySearch, HistoryService, ViewKind};
use kumo_node::{DataDirectory, Node, NodeOptions, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::audit::read_all_pages;
use crate::corrections::{build_count, build_offer, correct_all_groups, start_offline_devices};
use crate::ledger_operations::add_fields;
use crate::stock_repairs::shift_clock;
use crate::support::{TIMEOUT, TestNode, build_issue, build_receive, format_lines};

const SITES: [&str; 2] = ["a", "b"];
const ITEMS: [&str; 3] = ["nets", "rice", "salt"];

#[test]
fn a_report_sums_the_movements_of_its_period() {
    for version in [4, 5] {
        let hub = TestNode::start_with_rules(version);
        shift_clock(&hub, -20);
        hub.write_confirmed(&[
            build_receive("a", "rice", 100),
            build_receive("b", "rice", 7),
        ]);
        shift_clock(&hub, -10);
        hub.write_confirmed(&[
            build_offer("a", "b", "rice", 40),
            json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 37}),
            build_issue("b", "rice", 10),
            build_count("b", "rice", 32),
        ]);
        shift_clock(&hub, 0);
        hub.write(build_issue("b", "rice", 32));
        let [from, to] = [15, 5].map(|day_count| {
            (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * day_count)).to_string()
        });
        let expected = json!({"site": "b", "item": "rice", "opening": 7, "imported": 0, "received": 40, "issued": 10, "lost": 3, "disposed": 0, "adjusted": -2, "closing": 32});
        assert_eq!(
            hub.run_json(&["report", "--site", "b", "--from", &from, "--to", &to])["items"],
            json!([expected])
        );
        hub.get(&format!("/v1/reports/period?from={to}&to={from}"))
            .assert_error(400, "bad_request", "after `to`");
        hub.get("/v1/reports/period?from=January")
            .assert_error(400, "bad_request", "from");
    }
}

fn generate_operation(random: &mut ChaCha8Rng) -> Value {
    let site_index = random.random_range(0..2);
    let (site, other_site, item) = (
        SITES[site_index],
        SITES[1 - site_index],
        ITEMS[random.random_range(0..3)],
    );
    let (quantity, handoff) = (
        random.random_range(1..30),
        format!("WB-{}", random.random_range(0..6)),
    );
    let offer = add_fields(
        build_offer(site, other_site, item, quantity),
        json!({"handoff": handoff}),
    );
    let operation = match random.random_range(0..12) {
        0..3 => build_receive(site, item, quantity),
        3..6 => build_issue(site, item, quantity),
        6 if item != "nets" => build_count(site, item, quantity),
        7 => {
            json!({"type": "stock.move", "from": site, "to": other_site, "item": item, "quantity": quantity})
        }
        8 => add_fields(offer, json!({"type": "handoff.accept"})),
        9 => return json!({"type": "handoff.accept", "handoff": handoff, "quantity": quantity / 8}),
        10 => return json!({"type": "handoff.cancel", "handoff": handoff}),
        _ => offer,
    };
    add_fields(
        operation,
        json!({"lot": if random.random_bool(0.3) { "L" } else { "" }}),
    )
}

pub fn write_random_operations(node: &TestNode, random: &mut ChaCha8Rng) {
    let operations = [(); 60].map(|()| generate_operation(random));
    let receipts = node
        .post_lines("?precheck=false", format_lines(&operations))
        .expect_ok();
    for (index, operation) in operations.iter().enumerate().step_by(5) {
        if operation["item"].is_string() {
            let amendment = json!({"type": "entry.amend", "id": receipts["items"][index]["id"], "item": operation["item"], "lot": operation["lot"], "quantity": index / 2});
            assert!(matches!(
                node.post("/v1/operations", &amendment).status,
                200 | 409
            ));
        }
    }
    for index in [10, 30, 50] {
        let status = node
            .post(
                "/v1/operations",
                &json!({"type": "entry.reverse", "id": receipts["items"][index]["id"]}),
            )
            .status;
        assert!(matches!(status, 200 | 409));
    }
}

fn sum_field<'a>(rows: impl IntoIterator<Item = &'a Value>, field: &str) -> i64 {
    rows.into_iter().filter_map(|row| row[field].as_i64()).sum()
}

#[track_caller]
fn assert_totals_match(node: &TestNode) {
    let report = read_all_pages(node, "/v1/reports/period?site=");
    for (site, item) in SITES
        .into_iter()
        .flat_map(|site| ITEMS.map(|item| (site, item)))
    {
        let stock = read_all_pages(node, &format!("/v1/stock?site={site}&item={item}"));
        let card = node.get_items(&format!("/v1/stock-card?site={site}&item={item}"));
        let mut balance = 0;
        for line in card.as_array().unwrap() {
            balance += line["change"].as_i64().unwrap();
            assert_eq!(line["balance"], balance, "{card}");
            assert_ne!(line["type"], "stock.unexplained", "{card}");
        }
        assert_eq!(balance, sum_field(&stock, "quantity"), "{card}");
        let get_total = |field| {
            sum_field(
                report
                    .iter()
                    .filter(|row| row["site"] == site && row["item"] == item),
                field,
            )
        };
        let is_adjustment =
            |line: &&Value| line["type"] == "stock.count" || line["type"] == "stock.adjust";
        let adjustments = card.as_array().unwrap().iter().filter(is_adjustment);
        assert_eq!(
            get_total("adjusted"),
            sum_field(adjustments, "change"),
            "{card}"
        );
        assert_eq!(
            get_total("closing"),
            balance - sum_field(&stock, "shortfall"),
            "{site} {item}"
        );
        assert_eq!(
            get_total("closing"),
            get_total("received") - get_total("issued") - get_total("lost") + get_total("adjusted")
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_embedded_node(directory: &DataDirectory) -> Value {
    let settings = Settings {
        listen: Some("127.0.0.1:0".parse().unwrap()),
        discovery: Some(false),
        ..Settings::default()
    };
    let node = Node::start(
        directory,
        Ledger,
        NodeOptions {
            settings,
            ..NodeOptions::default()
        },
    )
    .unwrap();
    while !node.get_status().await.unwrap().has_quorum {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let reader = node
        .wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
        .await
        .unwrap();
    if reader.rules_version() < 5 {
        node.change_membership(vec![Change::SetRulesVersion(5)])
            .await
            .unwrap();
    }
    let reader = node
        .wait_for_view(ViewKind::Confirmed, TIMEOUT, |reader| {
            reader.rules_version() >= 5
        })
        .await
        .unwrap();
    let operations = [build_count("a", "rice", 500), build_receive("a", "rice", 7)];
    let operations = operations
        .map(|operation| kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap());
    node.write_operations(operations.to_vec(), Default::default())
        .await
        .unwrap();
    let length = reader.length() + 2;
    let reader = node
        .wait_for_view(ViewKind::Confirmed, TIMEOUT, |reader| {
            reader.length() >= length
        })
        .await
        .unwrap();
    let search = CardSearch {
        site: "a".into(),
        item: "nets".into(),
        skipped_count: 0,
        limit: 1000,
    };
    let page = node.search_history(&reader, search.clone()).await.unwrap();
    for (item, end) in [("nets", 0), ("rice", reader.length() - 1)] {
        check_incomplete_answer(
            &node,
            &reader,
            CardSearch {
                item: item.into(),
                ..search.clone()
            },
            end,
        )
        .await;
    }
    node.shutdown().await.unwrap();
    json!(page.items)
}

/// A hub's answer that lacks the entries from `end` on must neither contradict the stock nor change a count's variance.
async fn check_incomplete_answer(
    node: &Node,
    reader: &kumo_view::ViewReader,
    search: CardSearch,
    end: u64,
) {
    let expected = node
        .search_history(reader, search.clone())
        .await
        .unwrap()
        .items;
    let continue_answer = move |context: kumo_view::SearchContext<'_>| {
        let query = search.clone().build_query(context)?.unwrap();
        let answer = LedgerHistory.search_confirmed(&query, end, context)?;
        search.build_output(Some(&answer), context)
    };
    let lines = node
        .scan_history(reader, continue_answer)
        .await
        .unwrap()
        .items;
    assert!(
        lines
            .iter()
            .any(|line| line.operation_type == "stock.unexplained")
    );
    assert!(
        lines
            .iter()
            .filter(|line| line.counted.is_some())
            .all(|line| expected.contains(line))
    );
    assert_eq!(
        lines.last().unwrap().balance,
        expected.last().unwrap().balance
    );
}

/// Also checks that an embedded node has the same stock card as the API.
fn raise_rules_as_embedded_node(hub: &mut TestNode) {
    assert!(hub.terminate());
    let directory = DataDirectory::new(hub.data_directory())
        .with_runtime_directory(hub.get_path(hub.runtime_name));
    let card = run_embedded_node(&directory);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    assert_eq!(hub.get_items("/v1/stock-card?site=a&item=nets"), card);
}

#[test]
fn cards_and_reports_end_at_the_stock_through_merges_decisions_a_raise_and_periods() {
    let seed = std::env::var("KUMO_TEST_SEED").map_or(1, |text| text.parse().unwrap());
    let (mut random, mut hub) = (
        ChaCha8Rng::seed_from_u64(seed),
        TestNode::start_with_rules(4),
    );
    let mut devices: [_; 2] = start_offline_devices(&hub);
    for round in 0..5 {
        write_random_operations(&hub, &mut random);
        if round == 1 {
            raise_rules_as_embedded_node(&mut hub);
        }
        if round == 3 {
            let request = hub.build_request(reqwest::Method::PUT, "/v1/periods");
            crate::support::send_request(request.json(&json!({"period_entries": 50}))).expect_ok();
        }
        for device in &mut devices {
            correct_all_groups(device);
            write_random_operations(device, &mut random);
            assert_totals_match(device);
            device.reconnect(&hub);
            device.disconnect();
        }
        assert_totals_match(&hub);
    }
}
