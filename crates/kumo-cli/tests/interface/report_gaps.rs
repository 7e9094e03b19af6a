//! Reports and recalls that lack entries, or whose entries have unusual figures, names or times.

use reqwest::Method;
use serde_json::{Value, json};

use crate::reconciling_hubs::start_offline_tablets;
use crate::support::{
    TestNode, build_issue, build_receive, copy_directory, send_request, wait_until,
};

#[test]
fn a_recall_and_a_conflict_have_the_amended_quantity() {
    let hub = TestNode::start_founder();
    let add_lot = |mut operation: Value| {
        operation["lot"] = "A".into();
        operation
    };
    hub.write_confirmed(&[add_lot(build_receive("camp", "rice", 100))]);
    let [mut tablet, _] = start_offline_tablets(&hub);
    let id = tablet.write(add_lot(build_issue("camp", "rice", 4)))["id"].clone();
    tablet.write(add_lot(
        json!({"type": "entry.amend", "id": id, "item": "rice", "quantity": 40}),
    ));
    hub.write_confirmed(&[add_lot(
        json!({"type": "lot.hold", "hold": "recall", "item": "rice"}),
    )]);
    tablet.reconnect(&hub);
    assert_eq!(
        hub.get_items("/v1/conflicts")[0]["goods"][0]["quantity"],
        40
    );
    let recall = hub.get("/v1/reports/recall?item=rice&lot=A").expect_ok();
    assert_eq!(recall["outflows"][0]["change"], -40);
}

#[test]
fn a_report_names_a_moved_device_and_then_its_conflict() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("first", "rice", 100)]);
    let [mut tablet, _] = start_offline_tablets(&hub);
    tablet.write(build_issue("first", "rice", 30));
    hub.write_confirmed(
        &["first", "second"]
            .map(|name| json!({"type": "member.set_sites", "member": name, "sites": ["other"]})),
    );
    let get_report = || hub.get("/v1/reports/site?site=first").expect_ok();
    wait_until("the report names only the tablet of its site", || {
        crate::audit::list_fields(
            get_report()["unsynchronized_writers"].as_array().unwrap(),
            "name",
        ) == json!(["first"])
    });
    tablet.reconnect(&hub);
    wait_until("the report has the conflict", || {
        get_report()["open_conflict_count"] == 1
    });
}

#[test]
fn a_report_names_a_writer_that_was_offline_at_its_removal() {
    let mut hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("first", "rice", 100)]);
    let [mut tablet, mut connected_tablet] = start_offline_tablets(&hub);
    tablet.write(build_issue("first", "rice", 30));
    tablet.kill();
    connected_tablet.reconnect(&hub);
    wait_until("only the first tablet is out of contact", || {
        let get_age = |name| {
            hub.get_items(&format!("/v1/fleet?search={name}"))[0]["seconds_since_contact"].as_u64()
        };
        get_age("first") >= Some(3) && get_age("second") == Some(0)
    });
    for name in ["first", "second"] {
        hub.run_json(&["member", "remove", name]);
    }
    let list_names = |hub: &TestNode, query: &str| {
        let report = hub
            .get(&format!("/v1/reports/site?site=first{query}"))
            .expect_ok();
        crate::audit::list_fields(report["unsynchronized_writers"].as_array().unwrap(), "name")
    };
    wait_until("the report names the first tablet", || {
        list_names(&hub, "") == json!(["first"])
    });
    assert!(hub.terminate());
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    assert_eq!(list_names(&hub, ""), json!(["first"]));
    let [earlier, later] =
        [-1, 1].map(|hours| jiff::Timestamp::now() + jiff::SignedDuration::from_hours(hours));
    for query in [format!("&to={earlier}"), format!("&from={later}")] {
        assert_eq!(list_names(&hub, &query), json!([]), "{query}");
    }
}

#[test]
fn the_status_names_a_wrong_clock() {
    let hub = TestNode::start_founder();
    let tablet = hub.start_member("tablet", &["writer"]);
    let get_notices = || tablet.get("/v1/status").body["notices"].to_string();
    assert!(!get_notices().contains("clock"));
    send_request(
        tablet
            .build_request(Method::PUT, "/v1/clock")
            .json(&json!({"offset_seconds": -7200})),
    )
    .expect_ok();
    wait_until("the status names the clock", || {
        get_notices().contains("behind its hub's")
    });
}

#[test]
fn a_hub_deletes_the_index_of_entries_that_its_history_lacks() {
    let (mut hub, mut other) = (TestNode::start_founder(), TestNode::start_founder());
    other.write_confirmed(&vec![build_receive("camp", "rice", 1); 1500]);
    let get_path = |node: &TestNode| node.data_directory().join("data/posting-index");
    wait_until("the receipts are indexed", || {
        let mut files = std::fs::read_dir(get_path(&other))
            .into_iter()
            .flatten()
            .flatten();
        files.any(|file| file.path().extension().is_some())
    });
    assert!(hub.terminate() && other.terminate());
    copy_directory(&get_path(&other), &get_path(&hub));
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    hub.write_confirmed(&vec![build_receive("camp", "beans", 1); 2000]);
    assert_eq!(
        hub.get_items("/v1/stock-card?site=camp&item=rice"),
        json!([])
    );
}

#[test]
fn a_report_of_an_unknown_site_fails() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[
        build_receive("north", "rice", 5),
        json!({"type": "site.set", "site": "empty"}),
    ]);
    for command in [
        &["site-report"][..],
        &["report"],
        &["stock-card", "--item", "beans"],
        &["stocktake", "sheet"],
    ] {
        for site in ["north", "empty"] {
            hub.run_text(&[command, &["--site", site]].concat(), b"");
        }
        hub.assert_command_fails(
            &[command, &["--site", "nroth"]].concat(),
            b"",
            "no site \"nroth\"",
        );
    }
}

#[test]
fn a_recall_holds_no_mistyped_item_or_lot() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[
        json!({"type": "item.set", "item": "ins", "name": "Insulin"}),
        json!({"type": "stock.receive", "site": "north", "item": "ins", "lot": "L1", "quantity": 4}),
    ]);
    let list_arguments = |item, lot| ["recall", "--item", item, "--lot", lot, "--hold"];
    hub.assert_command_fails(&list_arguments("Insulin", "L1"), b"", "no item \"Insulin\"");
    hub.assert_command_fails(&list_arguments("ins", "l1"), b"", "has the lot \"L1\"");
    assert_eq!(hub.get_items("/v1/holds"), json!([]));
    for lot in ["L1", "L2"] {
        assert_eq!(hub.run_json(&list_arguments("ins", lot))["held"], true);
    }
}
