//! Protected stock after a removal or a restore, and without the precheck, on running nodes.

use serde_json::{Value, json};

use crate::support::{
    TestNode, build_issue, build_receive, copy_directory, format_lines, wait_until,
};

/// Starts a hub, and the members `names` of the site `depot`, which has `quantity` protected units.
fn start_depot<const N: usize>(names: [&str; N], quantity: u64) -> (TestNode, [TestNode; N]) {
    let hub = TestNode::start_founder();
    let devices = names.map(|name| {
        hub.write(json!({"type": "member.set_sites", "member": name, "sites": ["depot"]}));
        hub.start_member(name, &["writer"])
    });
    hub.write_confirmed(&[
        build_receive("depot", "insulin", quantity),
        json!({"type": "item.set", "item": "insulin", "protected": true}),
    ]);
    for device in &devices {
        wait_until("each device has a share", || {
            device
                .get_items("/v1/reservations?view=confirmed")
                .as_array()
                .unwrap()
                .len()
                == N
        });
    }
    (hub, devices)
}

fn build_depot_issue(quantity: u64) -> Value {
    build_issue("depot", "insulin", quantity)
}

fn wait_for_recount_request(node: &TestNode) {
    wait_until("the row needs a recount", || {
        node.get_items("/v1/stock?view=confirmed")[0]["needs_recount"] == true
    });
}

fn count_depot(node: &TestNode, counted: u64) {
    node.write_confirmed(&[
        json!({"type": "stock.count", "site": "depot", "item": "insulin", "counted": counted}),
    ]);
}

fn wait_for_issue(node: &TestNode, quantity: u64) {
    let mut issue = build_depot_issue(quantity);
    issue["before_count"] = json!([]);
    wait_until("the issue is accepted", || {
        node.post("/v1/operations", &issue).status == 200
    });
}

#[test]
fn share_whose_issue_a_restore_destroyed_is_not_spent_again() {
    let (hub, [mut ana]) = start_depot(["ana"], 10);
    let (data_path, backup_path) = (ana.data_directory().join("data"), ana.get_path("backup"));
    assert!(ana.terminate());
    copy_directory(&data_path, &backup_path);
    ana.start(&[]);
    ana.disconnect();
    ana.write(build_depot_issue(6));
    assert!(ana.terminate());
    std::fs::remove_dir_all(&data_path).unwrap();
    copy_directory(&backup_path, &data_path);
    ana.start(&[]);
    ana.reconnect(&hub);

    wait_for_recount_request(&ana);
    ana.post("/v1/operations", &build_depot_issue(5))
        .assert_error(409, "not_owner", "count it");
    count_depot(&ana, 4);
    wait_for_issue(&ana, 4);
}

#[test]
fn successor_of_a_removed_owner_spends_only_after_a_count() {
    let (hub, [mut ana, bo]) = start_depot(["ana", "bo"], 10);
    let build_site = |owner| json!({"type": "site.set", "site": "depot", "escrow_owner": owner});
    hub.write(build_site("ana"));
    wait_until("the owner's share is unreserved", || {
        ana.get_items("/v1/reservations?view=confirmed")
            .as_array()
            .unwrap()
            .len()
            == 1
    });
    ana.disconnect();
    ana.write(build_depot_issue(5));
    hub.run_text(&["member", "remove", "ana"], b"");

    wait_for_recount_request(&bo);
    // The removed owner could not spend this share.
    bo.write_confirmed(&[build_depot_issue(2)]);
    hub.write(build_site("bo"));
    wait_until("the successor's share is unreserved", || {
        bo.get_items("/v1/reservations?view=confirmed") == json!([])
    });
    bo.post("/v1/operations", &build_depot_issue(4))
        .assert_error(409, "not_owner", "count it");
    count_depot(&bo, 3);
    wait_for_issue(&bo, 3);

    hub.wait_for_same_view(&bo);
    let card = hub.get_items("/v1/stock-card?site=depot&item=insulin");
    assert!(
        card.to_string().contains("automatic recount request"),
        "{card}"
    );
    assert!(!card.to_string().contains("unexplained"), "{card}");
}

#[test]
fn write_without_the_precheck_takes_no_share_of_another_member() {
    let (hub, [ana, mut bo]) = start_depot(["ana", "bo"], 10);
    // A connected holder would pass its share.
    bo.disconnect();
    let path = "/v1/operations?precheck=false";
    let mut issue = build_depot_issue(6);
    issue["completed"] = true.into();
    ana.post(path, &issue)
        .assert_error(409, "not_owner", "override_escrow");
    let share = &hub.get_items("/v1/reservations")[0]["reservation"];
    hub.post(
        path,
        &json!({"type": "stock.release", "reservation": share}),
    )
    .assert_error(409, "not_owner", "may still spend");
    issue["override_escrow"] = true.into();
    ana.post(path, &issue).expect_ok();
    issue = build_issue("depot", "water", 1);
    issue["completed"] = true.into();
    ana.post(path, &issue).expect_ok();
}

#[test]
fn first_expiring_takes_a_lot_that_the_same_write_has_received() {
    let hub = TestNode::start_founder();
    for item in ["batch", "lines"] {
        let build_lot =
            |lot, date| json!({"type": "lot.set", "item": item, "lot": lot, "expires_on": date});
        let build_receipt = |lot| json!({"type": "stock.receive", "site": "depot", "item": item, "lot": lot, "quantity": 9});
        hub.write_confirmed(&[
            build_lot("early", "2098-01-31"),
            build_lot("late", "2099-01-31"),
            build_receipt("late"),
        ]);
        let mut operations = [build_receipt("early"), build_issue("depot", item, 4)];
        operations[1]["first_expiring"] = true.into();
        match item {
            "batch" => hub.write(json!({"type": "batch", "operations": operations})),
            _ => hub.post_lines("", format_lines(&operations)).expect_ok(),
        };
    }
    assert_eq!(
        hub.get_quantities(""),
        json!({"depot/batch/early": 5, "depot/batch/late": 9, "depot/lines/early": 5, "depot/lines/late": 9})
    );
}

#[test]
fn unconfirmed_transfer_of_one_site_stops_no_refill_of_another() {
    let mut hub = TestNode::start_founder();
    let ana = hub.start_member("ana", &["writer"]);
    let mut admin = hub.start_member("admin", &["writer", "admin"]);
    let build_site = |site| json!({"type": "site.set", "site": site, "escrow_owner": "ana"});
    admin.write_confirmed(&[
        build_site("pharmacy"),
        json!({"type": "item.set", "item": "insulin", "protected": true}),
    ]);
    ana.wait_for_same_view(&admin);
    assert!(hub.terminate() && admin.terminate());
    admin.start(&["--peer", &ana.listen_address]);
    admin.wait_until_ready();
    admin.write(build_site("store"));
    wait_until("the unconfirmed transfer", || {
        ana.get_items("/v1/sites")[1] == json!({"site": "store", "escrow_owner": "ana"})
    });

    let receipts = ["pharmacy", "store"].map(|site| build_receive(site, "insulin", 30));
    ana.write(json!({"type": "batch", "operations": receipts}));
    wait_until("the first share", || {
        ana.get_items("/v1/reservations") != json!([])
    });
    let shares = ana.get_items("/v1/reservations");
    assert!(
        shares
            .as_array()
            .unwrap()
            .iter()
            .all(|share| share["site"] == "pharmacy"),
        "{shares}"
    );
}

#[test]
fn offline_import_of_a_barcode_keeps_a_protection_that_it_has_not_seen() {
    let hub = TestNode::start_founder();
    let mut admin = hub.start_member("admin", &["writer", "admin"]);
    admin.write_confirmed(&[json!({"type": "item.set", "item": "insulin", "name": "Insulin"})]);
    admin.disconnect();
    hub.write_confirmed(&[
        json!({"type": "item.set", "item": "insulin", "name": "Insulin", "protected": true}),
    ]);
    let path = admin.get_path("items.csv");
    std::fs::write(&path, "item,barcode\ninsulin,B-17\n").unwrap();
    admin.run_text(&["import", "items", path.to_str().unwrap()], b"");
    admin.reconnect(&hub);
    let item = &hub.get_items("/v1/items")[0];
    assert_eq!(
        (&item["barcode"], &item["protected"]),
        (&json!("B-17"), &json!(true))
    );
}

#[test]
fn write_without_the_precheck_flags_no_protected_row_of_another_site() {
    let (hub, [ana]) = start_depot(["ana"], 10);
    let receipt = hub.write(build_receive("port", "insulin", 5));
    ana.wait_for_same_view(&hub);
    for operation in [
        build_receive("port", "insulin", 1),
        json!({"type": "stock.count", "site": "port", "item": "insulin", "counted": 0}),
        json!({"type": "entry.reverse", "id": receipt["id"]}),
    ] {
        ana.post("/v1/operations?precheck=false", &operation)
            .assert_error(409, "site_not_allowed", "`port`");
    }
    let response = ana.post(
        "/v1/operations?precheck=false",
        &build_receive("port", "rice", 1),
    );
    assert_eq!(response.status, 200);
}

#[test]
fn amendment_without_the_precheck_takes_no_share_of_another_member() {
    let (_hub, [mut ana, _bo]) = start_depot(["ana", "bo"], 10);
    ana.disconnect();
    let receipt = ana.write(build_depot_issue(2));
    let amend_issue = |quantity: u64| {
        let amendment = json!({"type": "entry.amend", "id": receipt["id"], "item": "insulin", "quantity": quantity});
        ana.post("/v1/operations?precheck=false", &amendment)
    };
    amend_issue(10).assert_error(409, "not_owner", "share");
    assert_eq!(amend_issue(5).status, 200);
}

#[test]
fn unlimited_devices_of_a_large_fleet_get_shares() {
    let hub = TestNode::start_founder();
    let members = (0..70).map(|index| {
        let key = kumo_node::generate_keypair().public_key();
        json!({"name": format!("idle-{index}"), "public_key": key, "roles": ["writer"]})
    });
    hub.post("/v1/members", &members.collect()).expect_ok();
    // Each node's `--site` is its name.
    let [local, visitor] = ["depot", "visitor"].map(|name| hub.start_member(name, &["writer"]));
    hub.write_confirmed(&[
        json!({"type": "item.set", "item": "insulin", "protected": true}),
        build_receive("depot", "insulin", 90),
    ]);
    wait_until("the device of the site has a share", || {
        local.get_items("/v1/reservations?view=confirmed")[0]["holder"] == "depot"
    });
    wait_for_issue(&visitor, 1);
    wait_for_issue(&local, 1);
}

#[test]
fn one_tablet_of_an_offline_camp_issues_a_whole_delivery() {
    let mut hub = TestNode::start_founder();
    let [mut ana, mut bo, cy] = ["ana", "bo", "cy"].map(|name| {
        hub.write(json!({"type": "member.set_sites", "member": name, "sites": ["depot"]}));
        hub.start_member(name, &["writer"])
    });
    drop(cy);
    for device in [&mut ana, &mut bo] {
        assert!(device.terminate());
    }
    ana.start(&["--site", "depot", "--peer", &hub.listen_address]);
    hub.write_confirmed(&[json!({"type": "item.set", "item": "insulin", "protected": true})]);
    wait_until("the transfer to the tablet is confirmed there", || {
        let response = ana.get("/v1/history?view=confirmed&limit=1000");
        response.body.to_string().contains("escrow.transfer")
    });
    ana.write_confirmed(&[json!({"type": "kv.delete", "key": "filler"})]);
    assert!(hub.terminate());
    bo.start(&[
        "--site",
        "depot",
        "--peer",
        &format!("depot={}", ana.listen_address),
    ]);
    bo.wait_for_same_view(&ana);

    bo.write(build_receive("depot", "insulin", 90));
    wait_for_issue(&bo, 50);
    bo.post("/v1/operations", &build_depot_issue(40))
        .assert_error(409, "not_owner", "; `cy` holds 30, ");
    ana.write(build_depot_issue(10));
}

#[test]
fn connected_tablet_gets_the_shares_of_another_from_the_hub() {
    let (hub, [ana, _bo]) = start_depot(["ana", "bo"], 400);
    ana.write_confirmed(&[build_depot_issue(300)]);
    // A device can apply a checkpoint before its hub does.
    hub.wait_for_same_view(&ana);
    assert_eq!(hub.get_quantities(""), json!({"depot/insulin/": 100}));
}
