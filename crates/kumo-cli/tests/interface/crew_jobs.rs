//! Waybills, stocktakes, amendments, recalls and reports through the commands.

use serde_json::{Value, json};

use crate::audit::list_fields;
use crate::corrections::{build_count, build_offer, start_offline_devices};
use crate::ledger_operations::add_fields;
use crate::stock_repairs::shift_clock;
use crate::support::{TestNode, build_issue, build_receive, wait_until};

const SAVE_STOCKTAKE: &[&str] = &["stocktake", "import", "-", "--confirm"];

fn start_depot() -> TestNode {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&["<b>oil", "rice", "salt"].map(|item| build_receive("depot", item, 500)));
    hub
}

fn assert_nothing_is_open_or_flagged(node: &TestNode) {
    for path in [
        "/v1/shipments",
        "/v1/early-receipts",
        "/v1/conflicts",
        "/v1/stock?needs_recount=true",
    ] {
        assert_eq!(node.get_items(path), json!([]), "{path}");
    }
}

fn amend_entry(node: &TestNode, receipt: &Value, flags: &[&str]) -> Value {
    node.run_json(
        &[
            &["amend", receipt["id"].as_str().unwrap(), "--quantity"],
            flags,
        ]
        .concat(),
    )
}

#[test]
fn an_offline_camp_receives_a_waybill_in_two_parts_and_only_once() {
    let hub = start_depot();
    let [mut camp] = start_offline_devices(&hub);
    let arguments = [
        "waybill",
        "send",
        "-",
        "--site",
        "depot",
        "--to",
        "camp",
        "--waybill",
        "WB-7",
    ];
    hub.run_text(&arguments, b"item,qty\n<b>oil,10\nrice,40\nsalt,5\n");
    let shipment = hub.get_items("/v1/shipments")[0]["shipment"].take();
    let waybill = hub.run_json(&["waybill", "print", shipment.as_str().unwrap()]);
    let html = waybill["html"].as_str().unwrap();
    assert!(
        html.contains("WB-7") && html.contains("&lt;b&gt;oil") && html.contains("<svg"),
        "{html}"
    );
    let receive = ["waybill", "receive", waybill["codes"][0].as_str().unwrap()];
    camp.assert_command_fails(
        &["waybill", "receive"],
        &receive[2].as_bytes()[..50],
        "incomplete or misread",
    );
    camp.assert_command_fails(
        &[&receive[..], &["--arrived", "rize=1"]].concat(),
        b"",
        "no item \"rize\"",
    );
    camp.run_json(
        &[
            &receive[..],
            &["--partial", "--arrived", "rice=30", "--arrived", "salt=0"],
        ]
        .concat(),
    );
    camp.run_json(&[&receive[..], &["--arrived", "salt=3", "--close"]].concat());
    camp.assert_command_fails(&receive, b"", "has been received");
    camp.reconnect(&hub);
    hub.assert_command_fails(&receive, b"", "has been received");
    assert_eq!(
        hub.get_quantities("?site=camp"),
        json!({"camp/<b>oil/": 10, "camp/rice/": 40, "camp/salt/": 3})
    );
    assert_eq!(
        list_fields(hub.get_items("/v1/losses").as_array().unwrap(), "quantity"),
        json!([2])
    );
    for path in ["/v1/shipments", "/v1/early-receipts", "/v1/conflicts"] {
        assert_eq!(hub.get_items(path), json!([]), "{path}");
    }
}

/// Returns the depot's sheet with `figures` in the column `counted`.
fn fill_sheet(node: &TestNode, figures: [&str; 3]) -> String {
    let sheet = node.run_text(&["stocktake", "sheet", "--site", "depot"], b"");
    figures.iter().fold(sheet, |sheet, figure| {
        sheet.replacen("500,\"\"", &format!("500,{figure}"), 1)
    })
}

#[test]
fn a_stocktake_keeps_later_movements_and_counts_once() {
    let node = start_depot();
    let sheet = fill_sheet(&node, ["500", "480", ""]) + "depot,rice,,,,,,10,\n,tea,,,,,,7,\n";
    node.write(build_issue("depot", "rice", 100));
    let review = node.run_text(&SAVE_STOCKTAKE[..3], sheet.as_bytes());
    assert!(
        review.contains("Counted lots: 3. With a variance: 2. Not counted, and unchanged: 1."),
        "{review}"
    );
    assert_eq!(node.get_quantities("")["depot/rice/"], 400);
    for _ in 0..2 {
        node.run_text(SAVE_STOCKTAKE, sheet.as_bytes());
        assert_eq!(
            node.get_quantities(""),
            json!({"depot/<b>oil/": 500, "depot/rice/": 390, "depot/salt/": 500, "depot/tea/": 7})
        );
    }
    node.assert_command_fails(
        SAVE_STOCKTAKE,
        sheet.replace("\"rice\"", "salt").as_bytes(),
        "row 3: the stamp belongs to another",
    );
}

#[test]
fn an_old_sheet_needs_the_time_of_its_count() {
    let node = start_depot();
    let (sheet, time) = (
        fill_sheet(&node, ["1", "2", "3"]),
        format!("{:.0}", jiff::Timestamp::now()),
    );
    shift_clock(&node, 1);
    node.assert_command_fails(SAVE_STOCKTAKE, sheet.as_bytes(), "--counted-at");
    for (time, fragment) in [
        ("2001-01-01T00:00:00Z", "before the sheet"),
        ("2099-01-01T00:00:00Z", "in the future"),
    ] {
        node.assert_command_fails(
            &[SAVE_STOCKTAKE, &["--counted-at", time]].concat(),
            sheet.as_bytes(),
            fragment,
        );
    }
    node.run_text(
        &[SAVE_STOCKTAKE, &["--counted-at", &time]].concat(),
        sheet.as_bytes(),
    );
    assert_eq!(node.get_items("/v1/stock")[0]["counted_at"], time);
    assert_nothing_is_open_or_flagged(&node);
}

#[test]
fn amending_a_received_dispatch_repairs_its_loss() {
    let lines = json!([{"item": "rice", "quantity": 400}]);
    let route = json!({"shipment": "WB-2", "from": "depot", "to": "camp"});
    for operations in [
        [
            build_offer("depot", "camp", "rice", 400),
            json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 40}),
        ],
        [
            add_fields(
                route.clone(),
                json!({"type": "shipment.dispatch", "lines": lines}),
            ),
            add_fields(
                route,
                json!({"type": "shipment.receive", "site": "camp", "lines": [{"item": "rice", "expected": 400, "quantity": 40}]}),
            ),
        ],
    ] {
        let node = start_depot();
        let receipts = node.write_confirmed(&operations);
        node.write(build_issue("camp", "rice", 15));
        amend_entry(&node, &receipts[0], &["40"]);
        assert_eq!(
            node.get_quantities("?item=rice"),
            json!({"camp/rice/": 25, "depot/rice/": 460})
        );
        assert_eq!(node.get_items("/v1/losses"), json!([]));
        assert_nothing_is_open_or_flagged(&node);
    }
}

#[test]
fn a_receipt_that_merges_after_the_amendment_of_its_dispatch_is_repaired_by_a_second_one() {
    let hub = start_depot();
    let receipts = hub.write_confirmed(&[build_offer("depot", "camp", "rice", 400)]);
    let [mut camp] = start_offline_devices(&hub);
    camp.run_json(&[
        "waybill",
        "receive",
        "WB-2",
        "--arrived",
        "rice=40",
        "--close",
    ]);
    amend_entry(&hub, &receipts[0], &["40"]);
    camp.reconnect(&hub);
    assert_eq!(hub.get_items("/v1/early-receipts")[0]["quantity"], 360);
    amend_entry(&hub, &receipts[0], &["40"]);
    assert_eq!(
        hub.get_quantities("?item=rice"),
        json!({"camp/rice/": 40, "depot/rice/": 460})
    );
    assert_eq!(hub.get_items("/v1/losses"), json!([]));
    assert_nothing_is_open_or_flagged(&hub);
}

#[test]
fn an_amendment_on_two_disconnected_nodes_counts_once() {
    let hub = start_depot();
    let receipts = hub.write_confirmed(&[add_fields(
        build_issue("depot", "rice", 400),
        json!({"operator": "clerk-1", "note": "school"}),
    )]);
    let [mut camp] = start_offline_devices(&hub);
    shift_clock(&hub, 1);
    for node in [&hub, &camp] {
        amend_entry(node, &receipts[0], &["40"]);
    }
    camp.reconnect(&hub);
    assert_eq!(hub.get_quantities("")["depot/rice/"], 460);
    let card = hub.get_items("/v1/stock-card?site=depot&item=rice");
    assert_eq!(
        ["type", "change", "note", "amends"]
            .map(|field| list_fields(card.as_array().unwrap(), field)),
        [
            json!(["stock.receive", "stock.issue", "entry.amend"]),
            json!([500, -400, 360]),
            json!([null, "school", null]),
            json!([null, null, receipts[0]["id"]])
        ]
    );
    assert_nothing_is_open_or_flagged(&hub);
}

#[test]
fn each_kind_of_movement_can_be_amended_repeatedly() {
    let node = start_depot();
    for (operation, expected) in [
        (build_receive("depot", "rice", 90), 509),
        (
            json!({"type": "stock.adjust", "site": "depot", "item": "rice", "delta": -90}),
            500,
        ),
        (
            json!({"type": "stock.adjust", "site": "depot", "item": "rice", "delta": 90}),
            509,
        ),
        (
            json!({"type": "stock.move", "from": "depot", "to": "camp", "item": "rice", "quantity": 90}),
            500,
        ),
        (
            add_fields(
                build_issue("depot", "rice", 90),
                json!({"first_expiring": true}),
            ),
            491,
        ),
        (
            json!({"type": "batch", "operations": [build_issue("depot", "salt", 1), build_issue("depot", "rice", 90)]}),
            482,
        ),
    ] {
        let receipt = node.write(operation);
        let first_amendment = amend_entry(&node, &receipt, &["19", "--item", "rice"]);
        amend_entry(&node, &receipt, &["9", "--item", "rice"]);
        assert_eq!(node.get_quantities("")["depot/rice/"], expected);
        node.assert_command_fails(
            &[
                "amend",
                first_amendment["id"].as_str().unwrap(),
                "--quantity",
                "1",
                "--item",
                "rice",
            ],
            b"",
            "amend the original entry",
        );
    }
    assert_eq!(node.get_quantities("")["depot/salt/"], 499);
    assert_nothing_is_open_or_flagged(&node);
}

#[test]
fn an_amendment_at_a_limited_site_changes_only_its_line() {
    let (hub, items) = (
        TestNode::start_with_rules(5),
        ["beans", "nets", "rice", "salt", "soap"],
    );
    hub.write_confirmed(&items.map(|item| build_receive("depot", item, 1000)));
    let [mut depot, mut camp] = start_offline_devices(&hub);
    for (node, site) in [(&mut depot, "depot"), (&mut camp, "camp")] {
        let name = node.run_json(&["status"])["name"].take();
        hub.write_confirmed(&[
            json!({"type": "member.set_sites", "member": name, "sites": [site]}),
        ]);
        node.reconnect(&hub);
    }
    let get_sent = |item| if item == "rice" { 400 } else { 40 };
    let route = json!({"shipment": "WB-1", "from": "depot", "to": "camp"});
    let lines = items.map(|item| json!({"item": item, "quantity": get_sent(item)}));
    let dispatch = add_fields(
        route.clone(),
        json!({"type": "shipment.dispatch", "lines": lines}),
    );
    let dispatch = depot.write_confirmed(&[dispatch]).remove(0);
    camp.wait_for_same_view(&depot);
    let lines = items.map(|item| json!({"item": item, "expected": get_sent(item), "quantity": if item == "nets" { 38 } else { 40 }}));
    let receipt = add_fields(
        route,
        json!({"type": "shipment.receive", "site": "camp", "lines": lines}),
    );
    let receipt = camp
        .write_confirmed(&[receipt, build_issue("camp", "soap", 40)])
        .remove(0);
    depot.write_confirmed(&[
        build_issue("depot", "soap", 960),
        build_count("depot", "salt", 950),
    ]);
    depot.wait_for_same_view(&camp);
    amend_entry(&depot, &dispatch, &["40", "--item", "rice"]);
    amend_entry(&camp, &receipt, &["39", "--item", "nets"]);
    wait_until("the hub has both amendments", || {
        list_fields(hub.get_items("/v1/losses").as_array().unwrap(), "quantity") == json!([1])
    });
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/beans/": 40, "camp/nets/": 39, "camp/rice/": 40, "camp/salt/": 40,
            "depot/beans/": 960, "depot/nets/": 960, "depot/rice/": 960, "depot/salt/": 950})
    );
    assert_nothing_is_open_or_flagged(&hub);
    let report = hub.get_items("/v1/reports/period");
    assert_eq!(
        ["received", "issued", "lost"].map(|field| list_fields(report.as_array().unwrap(), field)),
        [
            json!([40, 40, 40, 40, 40, 1000, 1000, 1000, 1000, 1000]),
            json!([0, 0, 0, 0, 40, 40, 40, 40, 40, 1000]),
            json!([0, 1, 0, 0, 0, 0, 0, 0, 0, 0])
        ]
    );
    let recall = hub.run_json(&["recall", "--item", "rice", "--lot", ""]);
    assert_eq!(
        list_fields(recall["outflows"].as_array().unwrap(), "change"),
        json!([-40])
    );
    let amendment =
        json!({"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 1});
    (depot.post("/v1/operations", &amendment)).assert_error(409, "site_not_allowed", "`camp`");
}

#[test]
fn an_entry_whose_amendment_the_view_has_forgotten_is_not_amended_again() {
    let hub = start_depot();
    let request = hub.build_request(reqwest::Method::PUT, "/v1/periods");
    crate::support::send_request(request.json(&json!({"period_entries": 50}))).expect_ok();
    let receipts =
        hub.write_confirmed(&["rice", "salt"].map(|item| build_issue("depot", item, 400)));
    amend_entry(&hub, &receipts[0], &["40"]);
    for _ in 0..4 {
        hub.write_confirmed(&vec![build_receive("port", "soap", 1); 50]);
    }
    let arguments = [
        "amend",
        receipts[0]["id"].as_str().unwrap(),
        "--quantity",
        "45",
    ];
    hub.assert_command_fails(&arguments, b"", "amended to 40 too long ago");
    amend_entry(&hub, &receipts[1], &["45"]);
    let quantities = hub.get_quantities("?site=depot");
    assert_eq!(
        [&quantities["depot/rice/"], &quantities["depot/salt/"]],
        [460, 455]
    );
}

#[test]
fn a_reconcile_uses_the_amended_quantity_of_a_movement_after_the_count() {
    let hub = start_depot();
    let [mut camp] = start_offline_devices(&hub);
    camp.write(build_count("depot", "rice", 490));
    let later_time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(1);
    let issue = add_fields(
        build_issue("depot", "rice", 400),
        json!({"occurred_at": format!("{later_time:.0}")}),
    );
    let receipts = hub.write_confirmed(&[issue]);
    amend_entry(&hub, &receipts[0], &["40", "--wait"]);
    camp.reconnect(&hub);
    wait_until("the hub has reconciled the count", || {
        hub.get_items("/v1/stock?needs_recount=true") == json!([])
    });
    assert_eq!(hub.get_quantities("")["depot/rice/"], 450);
}

#[test]
fn a_report_separates_opening_stock_and_disposals_and_covers_only_usable_lots() {
    let hub = TestNode::start_with_rules(5);
    let file = b"site,item,lot,quantity,expires_on\ndepot,rice,A,100,2001-01-01\ndepot,rice,B,200,\ndepot,rice,C,93,2099-01-01\n";
    hub.run_text(&["import", "stock", "-"], file);
    let adjust = |lot, delta, reason| json!({"type": "stock.adjust", "site": "depot", "item": "rice", "lot": lot, "delta": delta, "reason": reason});
    let receipts = hub.write_confirmed(&[
        adjust("A", -70, "expired"),
        adjust("C", -3, "unknown"),
        add_fields(build_issue("depot", "rice", 30), json!({"lot": "C"})),
        json!({"type": "lot.hold", "hold": "recall", "item": "rice", "lot": "B"}),
    ]);
    amend_entry(&hub, &receipts[0], &["7"]);
    assert_eq!(
        hub.run_json(&["site-report", "--site", "depot"])["items"],
        json!([{"site": "depot", "item": "rice", "name": null, "unit": null, "opening": 0, "imported": 393, "received": 0, "issued": 30,
            "lost": 0, "disposed": 7, "adjusted": -3, "closing": 353, "usable": 60, "days_of_cover": 2}])
    );
}

#[test]
fn a_site_report_works_with_a_clock_beyond_the_year_9999() {
    let hub = start_depot();
    shift_clock(&hub, 3_500_000);
    let report = hub.get_items("/v1/reports/site?site=depot");
    assert_eq!(report[0]["closing"], 500);
}

#[test]
fn an_invitation_to_a_site_that_the_catalogue_lacks_is_refused() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[json!({"type": "site.set", "site": "camp", "name": "Camp"})]);
    let invite = |site| ["invite", "--name", "tablet", "--site", site];
    hub.assert_command_fails(&invite("cmap"), b"", "did you mean `camp`");
    assert_eq!(hub.count_operations(), 1);
    hub.run_text(&invite("camp"), b"");
}

#[test]
fn a_recall_holds_a_lot_and_lists_the_issues_of_emptied_sites() {
    let node = start_depot();
    let operations = [
        build_receive("depot", "insulin", 100),
        build_receive("clinic", "insulin", 4),
        add_fields(
            build_issue("clinic", "insulin", 4),
            json!({"note": "ward 2"}),
        ),
        build_offer("depot", "camp", "insulin", 30),
        build_issue("depot", "insulin", 7),
    ];
    let receipts = node
        .write_confirmed(&operations.map(|operation| add_fields(operation, json!({"lot": "A"}))));
    node.run_json(&["reverse", receipts[4]["id"].as_str().unwrap()]);
    let arguments = ["recall", "--item", "insulin", "--lot", "A"];
    let recall = node.run_json(&[&arguments[..], &["--hold"]].concat());
    assert_eq!(
        [
            &recall["stock"][0]["quantity"],
            &recall["in_transit"][0]["quantity"]
        ],
        [70, 30]
    );
    assert_eq!(
        list_fields(recall["outflows"].as_array().unwrap(), "change"),
        json!([-4, -30])
    );
    assert_eq!(recall["outflows"][0]["note"], "ward 2");
    let issue = add_fields(build_issue("depot", "insulin", 1), json!({"lot": "A"}));
    node.post("/v1/operations", &issue)
        .assert_error(409, "lot_held", "hold");
    node.run_json(&[&arguments[..], &["--release"]].concat());
    node.write(issue);
}

#[test]
fn a_site_report_has_days_of_cover_and_names_offline_writers() {
    let hub = start_depot();
    let [camp, other_camp] = start_offline_devices(&hub);
    let [name, other_name] =
        [&camp, &other_camp].map(|node| node.run_json(&["status"])["name"].take());
    hub.write_confirmed(&[
        build_issue("depot", "<b>oil", 300),
        json!({"type": "member.set_sites", "member": other_name, "sites": ["camp"]}),
    ]);
    crate::reconciliation::advance_clocks(&[&hub], 16 * 86_400);
    let read_report = || hub.run_json(&["site-report", "--site", "depot"]);
    wait_until("the hub names the offline writer of the site", || {
        list_fields(
            read_report()["unsynchronized_writers"].as_array().unwrap(),
            "name",
        ) == json!([name])
    });
    let report = read_report();
    assert_eq!(
        list_fields(report["items"].as_array().unwrap(), "days_of_cover"),
        json!([10, null, null])
    );
    assert!(
        report["chart"]
            .as_str()
            .unwrap()
            .contains("&lt;b&gt;oil: 10")
    );
    assert!(
        hub.run_text(&["site-report", "--site", "depot", "--csv"], b"")
            .contains(",0,0,500,300,0,0,0,200,200,10\n")
    );
}

#[test]
fn a_recall_lists_the_offline_issue_that_its_hold_rejects() {
    let hub = TestNode::start_with_rules(5);
    let lot = json!({"lot": "A", "note": "ward 3"});
    hub.write_confirmed(&[add_fields(build_receive("camp", "insulin", 9), lot.clone())]);
    let [mut camp] = start_offline_devices(&hub);
    let receipt = camp.write(add_fields(build_issue("camp", "insulin", 7), lot));
    hub.write_confirmed(&[
        json!({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "A"}),
    ]);
    camp.reconnect(&hub);
    let list_outflows = || {
        let recall = hub.run_json(&["recall", "--item", "insulin", "--lot", "A"]);
        json!(
            ["change", "note", "status"]
                .map(|field| list_fields(recall["outflows"].as_array().unwrap(), field))
        )
    };
    assert_eq!(list_outflows(), json!([[-7], ["ward 3"], ["rejected"]]));
    hub.write_confirmed(&[json!({"type": "conflict.correct", "id": receipt["id"]})]);
    assert_eq!(list_outflows(), json!([[-7], ["ward 3"], ["confirmed"]]));
}

#[test]
fn a_writer_sets_an_expiry_date_and_a_waybill_carries_it_to_an_offline_camp() {
    let hub = TestNode::start_with_rules(5);
    let [mut depot, mut camp] = start_offline_devices(&hub);
    depot.run_text(
        &["import", "stock", "-", "--site", "depot"],
        b"item,lot,expiry,quantity\ninsulin,A,2099-01-31,50\n",
    );
    depot.write(json!({"type": "shipment.dispatch", "shipment": "WB-1", "from": "depot", "to": "camp", "lines": [{"item": "insulin", "lot": "A", "quantity": 5}]}));
    let waybill = depot.get("/v1/waybill?shipment=WB-1").expect_ok();
    camp.run_json(&["waybill", "receive", waybill["codes"][0].as_str().unwrap()]);
    assert_eq!(
        camp.get_items("/v1/stock?site=camp")[0]["expires_on"],
        "2099-01-31"
    );
    depot.reconnect(&hub);
    camp.reconnect(&hub);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    let change =
        json!({"type": "lot.set", "item": "insulin", "lot": "A", "expires_on": "2020-01-31"});
    camp.post("/v1/operations", &change)
        .assert_error(409, "already_exists", "only an admin");
    hub.write(change);
}

#[test]
fn a_report_takes_its_first_and_last_day_in_the_local_time_zone() {
    let node = TestNode::start_with_rules(5);
    let receipts = [
        (1, "2020-01-30T20:59:00Z"),
        (2, "2020-01-30T21:00:00Z"),
        (4, "2020-01-31T20:59:00Z"),
        (8, "2020-01-31T21:00:00Z"),
    ];
    node.write_confirmed(&receipts.map(|(quantity, time)| {
        add_fields(
            build_receive("camp", "rice", quantity),
            json!({"occurred_at": time}),
        )
    }));
    for command in ["report", "site-report"] {
        let arguments = [
            command,
            "--json",
            "--site",
            "camp",
            "--from",
            "2020-01-31",
            "--to",
            "2020-01-31",
        ];
        let output = node
            .build_command(&arguments)
            .env("TZ", "EAT-3")
            .output()
            .unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(
            [
                &report["items"][0]["opening"],
                &report["items"][0]["closing"]
            ],
            [1, 7],
            "{report}"
        );
    }
}
