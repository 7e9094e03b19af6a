//! Stock cards, previews, competitors and early receipts agree with the view.

use kumo_ledger::RULES_VERSION;
use reqwest::Method;
use serde_json::{Value, json};

use crate::audit::{list_fields, read_all_pages};
use crate::corrections::{
    build_count, build_offer, correct_all_groups, start_partitioned, start_partitioned_with_rules,
};
use crate::support::{TestNode, add_empty_state, build_issue, build_receive, send_request};

const CARD: &str = "/v1/stock-card?site=north&item=rice";

/// Confirms `winner` on the hub while the device writes `loser`, and returns the id of `loser`.
fn write_concurrently(
    hub: &TestNode,
    device: &mut TestNode,
    winner: &[Value],
    loser: Value,
) -> String {
    device.disconnect();
    hub.write_confirmed(winner);
    let receipt = device.write(loser);
    device.reconnect(hub);
    receipt["id"].as_str().unwrap().to_owned()
}

/// Returns receipts of `other_count` items at `north`, and then of 100 rice.
fn build_site(other_count: usize) -> Vec<Value> {
    let others = (0..other_count).map(|index| build_receive("north", &format!("item {index}"), 1));
    others
        .chain([build_receive("north", "rice", 100)])
        .collect()
}

fn issue_rice(quantity: u64) -> Value {
    build_issue("north", "rice", quantity)
}

#[test]
fn a_card_follows_a_resolving_batch_at_a_large_site() {
    let (hub, [mut device]) = start_partitioned(&build_site(300));
    let id = write_concurrently(&hub, &mut device, &[issue_rice(70)], issue_rice(40));
    device.disconnect();
    device.write(json!({"type": "batch", "operations": [
        {"type": "conflict.resolve", "id": id},
        {"type": "stock.adjust", "site": "north", "item": "rice", "delta": 40},
        issue_rice(40),
    ]}));
    device.write(issue_rice(5));
    let expected = json!([100, -70, 40, -40, -5]);
    assert_eq!(
        list_fields(&read_all_pages(&device, CARD), "change"),
        expected
    );
    device.reconnect(&hub);
    assert_eq!(list_fields(&read_all_pages(&hub, CARD), "change"), expected);
}

#[test]
fn a_card_follows_import_markers_that_other_entries_change() {
    let build_import = |item| {
        json!({"type": "batch", "operations": [
            {"type": "kv.transact", "conditions": [{"key": "import/a", "absent": true}], "mutations": [{"key": "import/a", "put": 40}]},
            build_receive("north", item, 40),
        ]})
    };
    let guard = json!({"type": "kv.put", "key": "guard", "value": 1});
    let deletion = json!({"type": "kv.delete", "key": "import/a"});
    let guarded_deletion = json!({"type": "kv.transact", "conditions": [{"key": "guard", "equals": 1}], "mutations": [{"key": "import/a", "delete": true}]});
    // From rules 5 on, the correction of an import posts nothing, and flags its row.
    for (version, first_item, change, expected) in [
        (4, "rice", &deletion, json!([40, 80])),
        (4, "rice", &guarded_deletion, json!([40, 80])),
        (4, "salt", &guard, json!([])),
        (5, "rice", &deletion, json!([40])),
        (6, "rice", &deletion, json!([40])),
        (6, "rice", &guarded_deletion, json!([40])),
        (6, "salt", &guard, json!([])),
    ] {
        let (hub, [mut device]) =
            start_partitioned_with_rules(version, std::slice::from_ref(&guard));
        write_concurrently(
            &hub,
            &mut device,
            &[build_import(first_item)],
            build_import("rice"),
        );
        let id = hub.get_items("/v1/conflicts")[0]["id"].take();
        hub.write_confirmed(&[
            change.clone(),
            json!({"type": "conflict.correct", "id": id}),
        ]);
        assert_eq!(
            list_fields(&read_all_pages(&hub, CARD), "balance"),
            expected
        );
        if version > 4 {
            assert_eq!(
                hub.get_items("/v1/stock?item=rice")[0]["needs_recount"],
                true
            );
        }
    }
}

#[test]
fn a_card_line_has_the_annotations_of_its_operation_in_a_batch() {
    let hub = TestNode::start_founder();
    let mut issue = issue_rice(1);
    issue["note"] = "own".into();
    hub.write(json!({"type": "batch", "note": "shared", "operator": "Ana", "operations": [build_receive("north", "rice", 2), issue]}));
    let lines = read_all_pages(&hub, CARD);
    assert_eq!(list_fields(&lines, "note"), json!(["shared", "own"]));
    assert_eq!(list_fields(&lines, "operator"), json!(["Ana", "Ana"]));
}

#[test]
fn the_preview_and_the_card_follow_a_handoff_that_opens_under_an_alias() {
    let (hub, [mut sender]) = start_partitioned_with_rules(
        4,
        &["port", "depot"].map(|site| build_receive(site, "rice", 50)),
    );
    let winner = build_offer("port", "clinic", "rice", 5);
    write_concurrently(
        &hub,
        &mut sender,
        &[winner],
        build_offer("depot", "north", "rice", 40),
    );
    hub.write(build_count("depot", "rice", 10));
    let group = hub.get_items("/v1/conflict-groups")[0].take();
    assert_eq!(group["changes"], json!([]));
    assert_eq!(
        group["other_changes"],
        json!([{
            "kind": "handoff", "name": "WB-2~2", "site": "depot", "to": "north", "item": "rice", "lot": "",
            "quantity_before": 0, "quantity_after": 40,
        }])
    );

    // The sender sees the handoff under its plain name, and the merged order has it under the alias.
    sender.disconnect();
    correct_all_groups(&hub);
    hub.write_confirmed(&[
        json!({"type": "handoff.cancel", "handoff": "WB-2"}),
        build_offer("port", "clinic", "rice", 6),
    ]);
    sender.write(json!({"type": "handoff.cancel", "handoff": "WB-2"}));
    correct_all_groups(&sender);
    sender.write(json!({"type": "handoff.accept", "handoff": "WB-2"}));
    sender.reconnect(&hub);
    assert_eq!(
        list_fields(&read_all_pages(&hub, CARD), "other_site"),
        json!(["depot"])
    );
}

#[test]
fn early_receipts_with_one_name_are_all_listed() {
    let hub = TestNode::start_founder();
    for (handoff, item) in [("WB-1", "c"), ("WB-2", "d"), ("WB-1", "a"), ("WB-1", "b")] {
        hub.write(json!({"type": "handoff.accept", "handoff": handoff, "from": "port", "to": "north", "item": item, "quantity": 1}));
    }
    let receipts = read_all_pages(&hub, "/v1/early-receipts?view=latest");
    assert_eq!(list_fields(&receipts, "item"), json!(["a", "b", "c", "d"]));
}

#[test]
fn a_count_with_an_instance_detects_every_movement_since_the_read() {
    for other_count in [0, 300] {
        let (hub, [mut device]) = start_partitioned(&build_site(other_count));
        let read_row = || hub.get_items("/v1/stock?site=north&item=rice&instances=true")[0].take();
        let needs_recount = |shown: Value| {
            let mut count = build_count("north", "rice", 70);
            (count["observed_quantity"], count["instance"]) =
                (shown["quantity"].clone(), shown["instance"].clone());
            hub.write_confirmed(&[count]);
            read_row()["needs_recount"] == true
        };
        let shown = read_row();
        hub.write_confirmed(&[issue_rice(30), build_receive("north", "rice", 30)]);
        assert!(needs_recount(shown));

        let shown = read_row();
        hub.write(json!({"type": "stock.reserve", "reservation": "r", "site": "north", "item": "rice", "quantity": 1}));
        assert!(!needs_recount(shown));

        let shown = read_row();
        device.write(issue_rice(90));
        device.reconnect(&hub);
        assert!(needs_recount(shown));
    }
}

#[test]
fn a_group_action_applies_to_the_previewed_conflicts_once() {
    let (hub, [mut device]) = start_partitioned(&build_site(0));
    let id = write_concurrently(&hub, &mut device, &[issue_rice(1)], issue_rice(100));
    let read_instance =
        || hub.get_items("/v1/conflict-groups?instances=true")[0]["instance"].take();
    let send_action = |action: &str, instance: &Value| {
        let request =
            hub.build_request(Method::POST, &format!("/v1/conflict-groups/{id}/{action}"));
        send_request(
            request
                .header("idempotency-key", "key")
                .json(&json!({"instance": instance})),
        )
    };
    let stale_instance = read_instance();
    write_concurrently(&hub, &mut device, &[issue_rice(1)], issue_rice(99));
    send_action("correct", &stale_instance).assert_error(409, "condition_failed", "have changed");
    let instance = read_instance();
    let [first, retry] =
        [(); 2].map(|()| send_action("correct", &instance).expect_ok()["items"][0]["id"].take());
    assert!(first.is_string() && first == retry, "{first} {retry}");
    send_action("resolve", &instance).assert_error(422, "idempotency_mismatch", "another body");
}

/// Asserts that `actual` is `correction`, with what a hub records for the overdrawn issue `target`.
#[track_caller]
fn assert_correction(actual: &Value, mut correction: Value, mut target: Value) {
    if crate::support::get_rules_version() < 5 {
        return assert_eq!(*actual, add_empty_state(correction));
    }
    target["observed_counts"] = json!([0]);
    correction["observed_operations"] = json!([target]);
    correction["observed_recount_causes"] =
        json!(kumo_ledger::rows::RecountCauses::SHORTFALL.bits());
    correction["observed_target_time"] = json!(actual["observed_target_time"].as_str().unwrap());
    (
        correction["observed_period"],
        correction["observed_target_period"],
    ) = (json!(0), json!(0));
    assert_eq!(*actual, correction);
}

#[test]
fn a_correction_that_took_the_stock_is_a_competitor() {
    let (hub, [mut device]) = start_partitioned(&build_site(0));
    let first_id = write_concurrently(&hub, &mut device, &[issue_rice(60)], issue_rice(60));
    let correction = json!({"type": "conflict.correct", "id": first_id});
    let id = write_concurrently(
        &hub,
        &mut device,
        std::slice::from_ref(&correction),
        issue_rice(40),
    );
    let competitors = hub.get_items(&format!("/v1/conflicts/{id}/competitors"));
    assert_correction(&competitors[0]["operation"], correction, issue_rice(60));
}

#[test]
fn competitors_are_found_at_any_distance_or_reported_as_pruned() {
    let (hub, [mut device]) = start_partitioned(&build_site(0));
    hub.write_confirmed(&[issue_rice(60)]);
    hub.write_until_snapshot();
    while hub.get("/v1/status").expect_ok()["length"].as_u64() < Some(210_000) {
        hub.write_confirmed(&vec![build_receive("port", "salt", 1); 10_000]);
    }
    let id = write_concurrently(&hub, &mut device, &[issue_rice(1)], issue_rice(60));
    let path = format!("/v1/conflicts/{id}/competitors?view=latest");
    assert_eq!(
        list_fields(&read_all_pages(&hub, &path), "operation"),
        json!([1, 60].map(issue_rice).map(add_empty_state))
    );

    let tablet = hub.start_member("tablet", &["writer"]);
    let page = tablet.get(&path).expect_ok();
    assert_eq!(
        page["items"][0]["operation"],
        add_empty_state(issue_rice(1))
    );
    tablet
        .get(&format!("{path}&after={}", page["next"].as_str().unwrap()))
        .assert_error(410, "pruned", "a hub");
}

#[test]
fn concurrent_resolves_of_one_group_all_succeed() {
    let items: Vec<_> = (0..20).map(|index| format!("item {index}")).collect();
    let (hub, [mut device]) = start_partitioned(&build_site(items.len()));
    for item in &items {
        hub.write_confirmed(&[build_issue("north", item, 1)]);
        device.write(build_issue("north", item, 1));
    }
    device.reconnect(&hub);
    let groups = hub.get_items("/v1/conflict-groups");
    for index in 0..items.len() {
        let path = format!(
            "/v1/conflict-groups/{}/resolve",
            groups[index]["id"].as_str().unwrap()
        );
        let threads = [(); 4].map(|()| {
            let request = hub.build_request(Method::POST, &path);
            std::thread::spawn(move || {
                send_request(request).expect_ok()["items"]
                    .as_array()
                    .unwrap()
                    .len()
            })
        });
        assert_eq!(
            threads
                .map(|thread| thread.join().unwrap())
                .iter()
                .sum::<usize>(),
            1
        );
    }
}

#[test]
fn a_competitor_is_found_behind_more_bytes_than_one_history_page_has() {
    let (hub, [mut device]) = start_partitioned(&build_site(0));
    device.disconnect();
    let put = json!({"type": "kv.put", "key": "photo", "value": "x".repeat(60_000)});
    for _ in 0..5 {
        hub.write_confirmed(&vec![put.clone(); 150]);
    }
    hub.write_confirmed(&[issue_rice(60)]);
    let receipt = device.write(issue_rice(60));
    device.reconnect(&hub);
    let path = format!(
        "/v1/conflicts/{}/competitors?view=latest",
        receipt["id"].as_str().unwrap()
    );
    assert_eq!(
        list_fields(&read_all_pages(&hub, &path), "operation"),
        json!([add_empty_state(issue_rice(60))])
    );
}

#[test]
fn every_page_of_a_card_follows_a_marker_that_guards_several_items() {
    let marker = json!({"type": "kv.transact", "conditions": [{"key": "import/a", "absent": true}], "mutations": [{"key": "import/a", "put": 1}]});
    let [oil, rice] = ["oil", "rice"].map(|item| build_receive("north", item, 40));
    for version in 4..=RULES_VERSION {
        let (hub, [mut device]) = start_partitioned_with_rules(version, &build_site(0));
        let winner = json!({"type": "batch", "operations": [marker, oil]});
        let loser = json!({"type": "batch", "operations": [marker, oil, rice]});
        write_concurrently(&hub, &mut device, &[winner], loser);
        correct_all_groups(&hub);
        // The count makes the last balance right in any case.
        hub.write_confirmed(&[
            issue_rice(1),
            issue_rice(2),
            build_count("north", "rice", 90),
        ]);
        assert_eq!(
            list_fields(&read_all_pages(&hub, CARD), "balance"),
            json!([100, 99, 97, 90])
        );
    }
}

#[test]
fn an_acceptance_competes_at_the_source_only_after_a_cancellation() {
    let offer = build_offer("north", "camp", "rice", 60);
    let mut content_acceptance = offer.clone();
    content_acceptance["type"] = "handoff.accept".into();
    let cancellation = json!({"type": "handoff.cancel", "handoff": "WB-2"});
    let cases = [(false, false), (true, false), (true, true)];
    for (version, (is_cancelled, is_corrected)) in
        (4..=RULES_VERSION).flat_map(|version| cases.map(|case| (version, case)))
    {
        let (hub, [mut device]) = start_partitioned_with_rules(
            version,
            &[build_receive("north", "rice", 100), offer.clone()],
        );
        let mut winner = content_acceptance.clone();
        if version > 4 && is_cancelled {
            winner["additional"] = true.into();
        }
        if is_corrected {
            let receipt = device.write(json!({"type": "handoff.accept", "handoff": "WB-2"}));
            winner = json!({"type": "conflict.correct", "id": receipt["id"]});
        }
        if is_cancelled {
            hub.write_confirmed(std::slice::from_ref(&cancellation));
        }
        device.reconnect(&hub);
        let id = write_concurrently(&hub, &mut device, &[winner, issue_rice(1)], issue_rice(40));
        let competitors =
            read_all_pages(&hub, &format!("/v1/conflicts/{id}/competitors?view=latest"));
        assert_eq!(
            competitors.len(),
            1 + usize::from(is_cancelled && version == 4),
            "rules {version}: {competitors:?}"
        );
    }
}

#[test]
fn the_correction_of_a_pruned_conflict_competes_only_for_its_own_stock() {
    let items = ["rice", "oil"];
    let (hub, [mut device]) =
        start_partitioned(&items.map(|item| build_receive("north", item, 100)));
    let [related, unrelated] = items.map(|item| {
        let id = write_concurrently(
            &hub,
            &mut device,
            &[build_issue("north", item, 60)],
            build_issue("north", item, 50),
        );
        json!({"type": "conflict.correct", "id": id})
    });
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet
        .get("/v1/history")
        .assert_error(410, "pruned", "position");
    for _ in 0..3 {
        tablet.write_confirmed(&[build_receive("port", "salt", 1)]);
    }
    let winners = [issue_rice(1), related.clone(), unrelated];
    let id = write_concurrently(&hub, &mut tablet, &winners, issue_rice(40));
    let competitors = read_all_pages(
        &tablet,
        &format!("/v1/conflicts/{id}/competitors?view=latest"),
    );
    assert_eq!(competitors.len(), 2);
    assert_correction(&competitors[0]["operation"], related, issue_rice(50));
    assert_eq!(competitors[1]["operation"], add_empty_state(issue_rice(1)));
}

#[test]
fn the_preview_of_a_large_group_counts_the_changes_that_it_omits() {
    let items = Vec::from_iter((0..1000).map(|index| format!("item-{index}")));
    let stock = Vec::from_iter(items.iter().map(|item| build_receive("depot", item, 11)));
    let lines = Vec::from_iter(
        items
            .iter()
            .map(|item| json!({"item": item, "quantity": 1})),
    );
    let (hub, [mut device]) = start_partitioned(&stock);
    for index in 0..11 {
        let shipment = format!("WB-{index}");
        device.write(json!({"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}));
    }
    hub.write_confirmed(&[build_issue("depot", &items[0], 11)]);
    device.reconnect(&hub);
    let group = hub.get_items("/v1/conflict-groups")[0].take();
    assert_eq!(group["conflict_count"], 11);
    assert_eq!(group["other_changes"].as_array().unwrap().len(), 10_000);
    assert_eq!(group["omitted_change_count"], 1000);
}

#[test]
fn a_report_refuses_a_date_with_a_two_digit_year() {
    let hub = TestNode::start_founder();
    for date in ["27-01-10", "10-01-27"] {
        hub.assert_command_fails(
            &["report", "--site", "north", "--to", date],
            b"",
            "YYYY-MM-DD",
        );
    }
}
