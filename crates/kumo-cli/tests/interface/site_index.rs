//! A device without history answers for its own site offline.

use std::path::PathBuf;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::corrections::{build_count, start_offline_devices};
use crate::ledger_operations::add_fields;
use crate::reports::write_random_operations;
use crate::stock_repairs::shift_clock;
use crate::support::{TestNode, build_issue, build_receive, wait_until};

/// Returns the runs of the only site index of `node`, each with its end position.
fn list_runs(node: &TestNode) -> Vec<(u64, PathBuf)> {
    let iter_paths = |directory: PathBuf| {
        (std::fs::read_dir(directory).into_iter().flatten().flatten()).map(|entry| entry.path())
    };
    iter_paths(node.data_directory().join("data/site-index"))
        .flat_map(|directory| iter_paths(directory.join("posting-index")))
        .filter_map(|path| {
            Some((
                path.file_stem()?
                    .to_str()?
                    .split_once('-')?
                    .1
                    .parse()
                    .ok()?,
                path,
            ))
        })
        .collect()
}

fn wait_for_index(tablet: &TestNode, hub: &TestNode) {
    let length = hub.get("/v1/status").body["snapshot_length"]
        .as_u64()
        .unwrap();
    wait_until("the site index has the snapshot's entries", || {
        list_runs(tablet).iter().any(|(end, _)| *end >= length)
    });
}

fn read_items(node: &TestNode, path: &str) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = node.get(&format!("{path}&limit=700{cursor}")).expect_ok();
        items.extend_from_slice(page["items"].as_array().unwrap());
        match page["next"].as_str() {
            Some(next) => cursor = format!("&after={next}"),
            None => return items,
        }
    }
}

fn read_card(node: &TestNode, item: &str) -> Vec<Value> {
    read_items(node, &format!("/v1/stock-card?site=a&item={item}"))
}

fn format_report_path(age_days: i64) -> String {
    let [from, to] = [age_days, age_days - 35]
        .map(|days| jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * days));
    format!("/v1/reports/period?site=a&from={from}&to={to}")
}

/// Checks that the offline `tablet` has every line of `hub` from `first_position` on, and the sum of the earlier ones.
#[track_caller]
fn assert_same_recent_history(tablet: &TestNode, hub: &TestNode, first_position: u64) {
    tablet
        .get("/v1/stock-card?site=b&item=rice")
        .assert_error(410, "pruned", "no hub answered");
    for item in ["nets", "rice", "salt", "soap", "tents"] {
        let (mut expected, mut lines) = (read_card(hub, item), read_card(tablet, item));
        assert_eq!(lines[0]["type"], "stock.carried_forward", "{item}");
        expected.retain(|line| line["position"].as_u64() >= Some(first_position));
        lines.retain(|line| line["type"] != "stock.carried_forward");
        assert_eq!(lines, expected, "{item}");
    }
    for path in [90, 55, 20].map(format_report_path) {
        assert_eq!(read_items(tablet, &path), read_items(hub, &path), "{path}");
    }
    tablet.get(&format_report_path(120)).assert_error(
        410,
        "pruned",
        "the history of site \"a\" before",
    );
}

#[test]
fn a_device_keeps_90_days_of_its_site_after_joining_and_after_a_fast_forward() {
    let (hub, mut random) = (TestNode::start_with_rules(5), ChaCha8Rng::seed_from_u64(1));
    shift_clock(&hub, -200);
    let receipts = hub.write_confirmed(&[
        build_receive("a", "rice", 500),
        add_fields(build_receive("a", "rice", 70), json!({"lot": "L"})),
        build_count("a", "rice", 480),
        build_receive("a", "tents", 3),
        build_issue("a", "tents", 3),
    ]);
    let first_position = receipts[4]["position"].as_u64().unwrap() + 1;
    shift_clock(&hub, -60);
    let mistakes =
        hub.write_confirmed(&[build_issue("a", "rice", 40), build_issue("a", "rice", 9)]);
    // These postings need three pages.
    let noted_receipt = add_fields(
        build_receive("a", "soap", 1),
        json!({"note": "n".repeat(700)}),
    );
    hub.write_confirmed(&vec![noted_receipt; 800]);
    write_random_operations(&hub, &mut random);
    shift_clock(&hub, 0);
    hub.write_until_snapshot();

    let token = hub.run_text(&["invite", "--name", "tablet", "--site", "a"], b"");
    let mut tablet = TestNode::create();
    tablet.set_up(&["join", token.trim()]);
    assert_eq!(list_runs(&tablet).len(), 1);
    tablet.start(&[]);
    tablet.wait_for_same_view(&hub);
    hub.write_confirmed(
        &[&mistakes[0], &receipts[4]]
            .map(|receipt| json!({"type": "entry.reverse", "id": receipt["id"]})),
    );
    write_random_operations(&hub, &mut random);
    hub.write_confirmed(&[build_receive("a", "salt", 1)]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    assert_same_recent_history(&tablet, &hub, first_position);

    shift_clock(&hub, -30);
    hub.write_confirmed(&[json!({"type": "entry.reverse", "id": mistakes[1]["id"]})]);
    write_random_operations(&hub, &mut random);
    shift_clock(&hub, 0);
    hub.write_until_snapshot();
    wait_until("the second snapshot is certified", || {
        hub.get("/v1/status").body["snapshot_length"].as_u64() > Some(100_000)
    });
    tablet.reconnect(&hub);
    assert_eq!(
        tablet.get("/v1/status").body["counters"]["snapshot_jumps"],
        1
    );
    wait_for_index(&tablet, &hub);
    tablet.disconnect();
    assert_same_recent_history(&tablet, &hub, first_position);

    tablet.write(build_receive("a", "tents", 2));
    let line = read_card(&tablet, "tents").pop().unwrap();
    assert_eq!(
        json!([line["status"], line["balance"]]),
        json!(["tentative", 5])
    );

    std::fs::write(&list_runs(&tablet)[0].1, "damaged").unwrap();
    tablet.get("/v1/stock-card?site=a&item=rice").assert_error(
        410,
        "pruned",
        "cards of site \"a\" is incomplete",
    );
    tablet.reconnect(&hub);
    wait_for_index(&tablet, &hub);
    hub.write_confirmed(&[build_receive("a", "salt", 1)]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    assert_same_recent_history(&tablet, &hub, first_position);

    // The device extends and compacts the index from its own history.
    tablet.reconnect(&hub);
    shift_clock(&hub, 45);
    shift_clock(&tablet, 45);
    let receipts = hub.write_confirmed(&vec![build_receive("b", "salt", 1); 8192]);
    wait_until(
        "the site index is compacted",
        || matches!(list_runs(&tablet)[..], [(end, _)] if Some(end) > receipts[0]["position"].as_u64()),
    );
    tablet.disconnect();
    let [line] = &read_card(&tablet, "soap")[..] else {
        panic!("expected only the carried balance")
    };
    assert_eq!(
        json!([line["type"], line["balance"]]),
        json!(["stock.carried_forward", 800])
    );
    let path = format_report_path(40);
    assert_eq!(read_items(&tablet, &path), read_items(&hub, &path));
}

#[test]
fn a_wrong_clock_expires_no_card() {
    let (hub, mut tablet, _) = start_nodes_with_carried_counts();
    tablet.reconnect(&hub);
    shift_clock(&tablet, 365);
    hub.write_confirmed(&vec![build_receive("b", "salt", 1); 8100]);
    tablet.write_confirmed(&[json!({"type": "kv.put", "key": "k", "value": 1})]);
    let receipts = hub.write_confirmed(&vec![build_receive("b", "salt", 1); 100]);
    wait_until("the site index has a further run", || {
        (list_runs(&tablet).iter()).any(|(end, _)| Some(*end) >= receipts[0]["position"].as_u64())
    });
    tablet.disconnect();
    let path = format_report_path(30);
    assert_eq!(read_items(&tablet, &path), read_items(&hub, &path));
}

/// Returns the type, change and balances of each line of the card of `item` from `first_position` on.
fn list_changes(node: &TestNode, item: &str, first_position: u64) -> Vec<Value> {
    (read_card(node, item).iter())
        .filter(|line| line["position"].as_u64() >= Some(first_position))
        .map(|line| json!(["type", "change", "lot_balance", "balance"].map(|name| &line[name])))
        .collect()
}

/// Returns a hub, a device that has joined it, and the receipts of the entries that the device has only as carried
/// balances. Those include a count of `rice` and of `salt`. `rice` and `soap` have a recent count.
/// `nets` has one more counted, empty lot than the device keeps.
fn start_nodes_with_carried_counts() -> (TestNode, TestNode, Vec<Value>) {
    let hub = TestNode::start_with_rules(5);
    shift_clock(&hub, -200);
    let mut receipts =
        hub.write_confirmed(&["rice", "salt", "soap"].map(|item| build_receive("a", item, 30)));
    hub.write_confirmed(&Vec::from_iter((0..33).map(|lot| {
        add_fields(
            build_receive("a", "nets", 1),
            json!({"lot": lot.to_string()}),
        )
    })));
    shift_clock(&hub, -160);
    let build_nets_count =
        |lot: u32| add_fields(build_count("a", "nets", 0), json!({"lot": lot.to_string()}));
    hub.write_confirmed(&[build_nets_count(0)]);
    shift_clock(&hub, -150);
    hub.write_confirmed(&Vec::from_iter((1..33).map(build_nets_count)));
    receipts
        .extend(hub.write_confirmed(&[build_count("a", "rice", 120), build_count("a", "salt", 0)]));
    shift_clock(&hub, -40);
    hub.write_confirmed(&[
        build_count("a", "rice", 100),
        build_count("a", "soap", 100),
        build_receive("a", "salt", 50),
    ]);
    shift_clock(&hub, 0);
    hub.write_until_snapshot();

    let token = hub.run_text(&["invite", "--name", "tablet", "--site", "a"], b"");
    let mut tablet = TestNode::create();
    tablet.set_up(&["join", token.trim()]);
    tablet.start(&[]);
    tablet.wait_for_same_view(&hub);
    (hub, tablet, receipts)
}

#[test]
fn a_late_movement_amends_the_carried_balance_that_includes_its_count() {
    let (hub, mut tablet, receipts) = start_nodes_with_carried_counts();
    let first_position = receipts[4]["position"].as_u64().unwrap() + 1;
    let items = ["rice", "salt", "soap"];
    let time = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * 170);
    let fields = json!({"occurred_at": format!("{time:.0}")});
    hub.write_confirmed(&items.map(|item| add_fields(build_issue("a", item, 10), fields.clone())));
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    for item in items {
        assert_eq!(
            list_changes(&tablet, item, first_position),
            list_changes(&hub, item, first_position),
            "{item}"
        );
    }
    assert_eq!(read_card(&tablet, "nets").len(), 32);

    tablet.reconnect(&hub);
    let receipt = add_fields(
        build_receive("a", "nets", 1),
        json!({"lot": "0", "before_count": ["a"]}),
    );
    hub.write_confirmed(&[add_fields(receipt, fields)]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    tablet.get("/v1/stock-card?site=a&item=nets").assert_error(
        410,
        "pruned",
        "a count of lot \"0\"",
    );
}

#[test]
fn a_device_dates_the_reversal_of_a_carried_entry_without_a_download() {
    let (hub, mut tablet, receipts) = start_nodes_with_carried_counts();
    let path = format_report_path(60);
    let reverse_entry = |index: usize| {
        hub.write_confirmed(&[json!({"type": "entry.reverse", "id": receipts[index]["id"]})])
    };
    reverse_entry(2);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    assert_eq!(read_items(&tablet, &path), read_items(&hub, &path));

    tablet.reconnect(&hub);
    reverse_entry(0);
    tablet.wait_for_same_view(&hub);
    assert_eq!(read_items(&tablet, &path), read_items(&hub, &path));
    tablet.disconnect();
    assert_eq!(read_items(&tablet, &path), read_items(&hub, &path));
    let first_position = receipts[4]["position"].as_u64().unwrap() + 1;
    assert_eq!(
        list_changes(&tablet, "rice", first_position),
        list_changes(&hub, "rice", first_position)
    );
}

#[test]
fn tentative_corrections_of_pruned_conflicts_have_the_dates_of_a_hub_or_are_pruned() {
    let (hub, mut random) = (TestNode::start_with_rules(5), ChaCha8Rng::seed_from_u64(2));
    shift_clock(&hub, -80);
    // The history of a row has the times of 16 conflicts, so that of `salt` lacks the first ones.
    let (items, conflict_counts) = (["rice", "salt"], [3, 18]);
    hub.write_confirmed(&items.map(|item| build_receive("a", item, 1000)));
    let [mut camp] = start_offline_devices(&hub);
    let ids = [0, 1].map(|index| {
        Vec::from_iter((0..conflict_counts[index]).map(|_| {
            shift_clock(&camp, -random.random_range(25..50));
            camp.write(build_issue("a", items[index], random.random_range(1..30)))["id"].take()
        }))
    });
    hub.write_confirmed(&items.map(|item| build_issue("a", item, 1000)));
    camp.reconnect(&hub);
    camp.kill();
    shift_clock(&hub, 0);
    hub.write_until_snapshot();
    let token = hub.run_text(&["invite", "--name", "tablet", "--site", "a"], b"");
    let mut tablet = TestNode::create();
    tablet.set_up(&["join", token.trim()]);
    tablet.start(&[]);
    tablet.wait_for_same_view(&hub);
    wait_for_index(&tablet, &hub);

    let path = format_report_path(55);
    for (id, has_time) in [(&ids[0][0], true), (&ids[1][17], true), (&ids[1][0], false)] {
        tablet.disconnect();
        tablet.write(json!({"type": "conflict.correct", "id": id}));
        let response = tablet.get(&path);
        tablet.reconnect(&hub);
        let expected = read_items(&hub, &path);
        match has_time || response.status == 200 {
            true => assert_eq!(response.expect_ok()["items"], json!(expected)),
            false => response.assert_error(410, "pruned", "the timestamp of entry"),
        }
        tablet.disconnect();
        assert_eq!(read_items(&tablet, &path), expected);
        tablet.reconnect(&hub);
    }
}
