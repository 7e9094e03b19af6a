//! The operations of rules version 5, through the HTTP API and the commands.

use serde_json::{Value, json};

use crate::audit::{list_fields, read_all_pages};
use crate::corrections::{build_count, start_offline_devices};
use crate::support::{TestNode, build_issue, build_receive};

fn write_by_command(node: &TestNode, operation: Value) {
    assert_eq!(
        node.run_json(&["write", &operation.to_string()])["outcome"],
        "applied"
    );
}

/// Returns the lines that a list command prints with `--csv`, without the header and quotes.
fn list_csv_rows(node: &TestNode, arguments: &[&str]) -> Vec<String> {
    let text = node.run_text(&[arguments, &["--csv"]].concat(), b"");
    text.lines()
        .skip(1)
        .map(|line| line.replace('"', ""))
        .collect()
}

/// Returns `operation` with the members of `fields`.
pub fn add_fields(mut operation: Value, fields: Value) -> Value {
    operation
        .as_object_mut()
        .unwrap()
        .extend(fields.as_object().unwrap().clone());
    operation
}

#[test]
fn a_shipment_of_several_lines_is_received_in_parts_with_a_loss() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[
        build_receive("depot", "rice", 50),
        build_receive("depot", "salt", 9),
    ]);
    let build_step = |fields| {
        add_fields(
            json!({"shipment": "S1", "from": "depot", "to": "camp"}),
            fields,
        )
    };
    let lines = json!([{"item": "rice", "lot": "", "quantity": 40}, {"item": "salt", "lot": "", "quantity": 5}]);
    write_by_command(
        &hub,
        build_step(json!({"type": "shipment.dispatch", "lines": lines})),
    );
    assert_eq!(
        hub.get_items("/v1/shipments?site=camp&search=SALT"),
        json!([build_step(json!({"lines": lines}))])
    );
    assert_eq!(hub.get_items("/v1/shipments?site=port"), json!([]));
    assert_eq!(
        list_csv_rows(&hub, &["shipments"]),
        ["S1,depot,camp,40 rice; 5 salt"]
    );

    let line = json!({"item": "rice", "expected": 40, "quantity": 37});
    hub.write(build_step(
        json!({"type": "shipment.receive", "site": "camp", "lines": [line]}),
    ));
    assert_eq!(list_csv_rows(&hub, &["losses"]), ["camp,rice,,3"]);
    let handoff = &hub.get_items("/v1/handoffs?instances=true")[0];
    hub.write(json!({"type": "handoff.accept", "handoff": "S1", "instance": handoff["instance"]}));
    write_by_command(
        &hub,
        json!({"type": "loss.acknowledge", "site": "camp", "item": "rice", "quantity": 3}),
    );
    for path in ["/v1/shipments", "/v1/losses"] {
        assert_eq!(hub.get_items(path), json!([]));
    }
    assert_eq!(
        hub.get_quantities("?site=camp"),
        json!({"camp/rice/": 37, "camp/salt/": 5})
    );
    let line = &hub.get_items("/v1/stock-card?site=camp&item=rice")[0];
    assert_eq!(
        json!([line["change"], line["shipment"], line["other_site"]]),
        json!([37, "S1", "depot"])
    );
}

#[test]
fn the_catalogue_is_listed_and_refuses_other_names() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&["a", "c", "north"].map(|site| build_receive(site, "insulin", 1)));
    write_by_command(
        &hub,
        json!({"type": "item.set", "item": "insulin", "name": "Humulin", "unit": "vial", "barcode": "B7"}),
    );
    for site in ["b", "north", "south"] {
        write_by_command(
            &hub,
            json!({"type": "site.set", "site": site, "name": site.to_uppercase()}),
        );
    }
    assert_eq!(
        list_csv_rows(&hub, &["items", "--search", "humu"]),
        ["insulin,Humulin,vial,B7,false"]
    );
    assert_eq!(hub.get_items("/v1/items?barcode=B7")[0]["item"], "insulin");
    assert_eq!(hub.get_items("/v1/items?barcode=B8"), json!([]));
    let sites = read_all_pages(&hub, "/v1/sites?view=latest");
    assert_eq!(
        list_fields(&sites, "site"),
        json!(["a", "b", "c", "north", "south"])
    );
    assert_eq!(list_csv_rows(&hub, &["sites"])[3], "north,NORTH,,");
    hub.post("/v1/operations", &build_receive("north", "insulln", 1))
        .assert_error(409, "unknown_item", "insulin");
    hub.assert_command_fails(
        &["write", &build_receive("nort", "insulin", 1).to_string()],
        b"",
        "north",
    );
}

#[test]
fn held_and_expired_lots_are_listed_and_not_issued() {
    let hub = TestNode::start_with_rules(5);
    for (lot, expires_on) in [
        ("A", "2001-01-01"),
        ("B", "2999-01-01"),
        ("C", "2998-01-01"),
        ("D", "2997-01-01"),
    ] {
        hub.write(add_fields(
            build_receive("north", "insulin", 10),
            json!({"lot": lot}),
        ));
        write_by_command(
            &hub,
            json!({"type": "lot.set", "item": "insulin", "lot": lot, "expires_on": expires_on}),
        );
    }
    write_by_command(
        &hub,
        json!({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "D"}),
    );
    assert_eq!(
        list_csv_rows(&hub, &["holds", "--item", "insulin"]),
        ["recall,insulin,D"]
    );
    let lots = hub.run_json(&["lots", "--expires-by", "2997-01-01"]);
    assert_eq!(
        list_fields(lots["items"].as_array().unwrap(), "held"),
        json!([false, true])
    );
    hub.get("/v1/lots?expires_by=soon")
        .assert_error(400, "bad_request", "expires_by");
    let row = &hub.get_items("/v1/stock?item=insulin")[3];
    assert_eq!(
        json!([row["held"], row["expires_on"]]),
        json!([true, "2997-01-01"])
    );

    let issue = |quantity, fields| {
        hub.post(
            "/v1/operations",
            &add_fields(build_issue("north", "insulin", quantity), fields),
        )
    };
    issue(1, json!({"lot": "A"})).assert_error(409, "lot_expired", "insulin");
    issue(1, json!({"lot": "D"})).assert_error(409, "lot_held", "insulin");
    issue(12, json!({"first_expiring": true})).expect_ok();
    write_by_command(&hub, json!({"type": "lot.release", "hold": "recall"}));
    issue(1, json!({"lot": "D"})).expect_ok();
    assert_eq!(
        hub.get_quantities(""),
        json!({"north/insulin/A": 10, "north/insulin/B": 8, "north/insulin/D": 9})
    );
}

#[test]
fn an_entry_outside_the_sites_of_its_writer_is_a_conflict_that_an_admin_records() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[build_receive("south", "rice", 10)]);
    let [mut device] = start_offline_devices(&hub);
    let receipt = device.write(build_issue("south", "rice", 4));
    hub.write_confirmed(&[
        json!({"type": "member.set_sites", "member": "device-0", "sites": ["north"]}),
    ]);
    device.reconnect(&hub);
    assert_eq!(list_csv_rows(&device, &["site-rights"]), ["device-0,north"]);
    device
        .post("/v1/operations", &build_issue("south", "rice", 1))
        .assert_error(409, "site_not_allowed", "south");
    assert_eq!(
        hub.get_items("/v1/conflicts?site=south")[0]["reason"],
        "site_not_allowed"
    );
    assert_eq!(
        hub.get_items("/v1/conflict-groups")[0]["changes"][0]["quantity_after"],
        6
    );
    hub.run_json(&["conflicts", "correct", receipt["id"].as_str().unwrap()]);
    assert_eq!(hub.get_quantities(""), json!({"south/rice/": 6}));
}

#[test]
fn a_paper_record_from_before_a_count_explains_its_variance() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[
        build_receive("north", "rice", 100),
        build_count("north", "rice", 68),
    ]);
    let fields = json!({"occurred_at": "2020-01-09T10:00:00Z", "reason": "distribution"});
    write_by_command(&hub, add_fields(build_issue("north", "rice", 30), fields));
    let (row, card) = (
        &hub.get_items("/v1/stock")[0],
        read_all_pages(&hub, "/v1/stock-card?site=north&item=rice"),
    );
    assert_eq!(
        json!([row["quantity"], row["needs_recount"], row["counted_at"]]),
        json!([68, null, card[1]["time"]])
    );
    assert_eq!(list_fields(&card, "change"), json!([100, -2, -30]));
    assert_eq!(list_fields(&card, "counted"), json!([null, 68, null]));
    assert_eq!(
        [&card[2]["time"], &card[2]["reason"]],
        ["2020-01-09T10:00:00Z", "distribution"]
    );
}

#[test]
fn history_has_times_and_distinguishes_the_keys_of_one_name() {
    let hub = TestNode::start_with_rules(5);
    let keys = [1, 2].map(|quantity| {
        let device = hub.start_member("tablet", &["writer"]);
        device.write_confirmed(&[build_receive("north", "rice", quantity)]);
        hub.run_text(&["member", "remove", "tablet"], b"");
        device.identity["public_key"].as_str().unwrap().to_owned()
    });
    let mut rows = list_csv_rows(&hub, &["history", "--writer", "tablet"]);
    rows.retain(|row| !row.contains("clock.verify"));
    assert!(
        rows.len() == 2
            && rows
                .iter()
                .zip(&keys)
                .all(|(row, key)| row.ends_with(&format!("Z,{key}"))),
        "{rows:?}"
    );
    hub.assert_command_fails(
        &["reverse", "--writer", "tablet", "--from", "0"],
        b"",
        &keys[1],
    );

    let preview = ["reverse", "--writer", &keys[0], "--from", "0"];
    assert_eq!(
        hub.run_json(&preview)["items"][0]["operation"]["quantity"],
        1
    );
    assert_eq!(hub.get_quantities(""), json!({"north/rice/": 3}));
    for expected_count in [1, 0] {
        assert_eq!(
            hub.run_json(&[&preview[..], &["--confirm"]].concat())["reversed_count"],
            expected_count
        );
        assert_eq!(hub.get_quantities(""), json!({"north/rice/": 2}));
    }
}

#[test]
fn a_command_uses_a_key_that_its_node_issued() {
    let hub = TestNode::start_with_rules(5);
    write_by_command(&hub, build_receive("north", "rice", 1));
    let entry = &hub.get_items("/v1/history?writer=hub&descending=true")[0];
    assert!(
        matches!(
            serde_json::from_value(entry["request"].clone()),
            Ok(kumo_log::Request::Issued { .. })
        ),
        "{entry}"
    );
}

#[test]
fn a_movement_can_override_escrow_precede_a_count_or_request_a_recount() {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[
        build_count("north", "insulin", 100),
        json!({"type": "member.set_sites", "member": "pharmacy", "sites": ["north"]}),
        json!({"type": "site.set", "site": "north", "escrow_owner": "pharmacy"}),
        json!({"type": "item.set", "item": "insulin", "protected": true}),
    ]);
    let issue = build_issue("north", "insulin", 10);
    hub.post("/v1/operations", &issue)
        .assert_error(409, "not_owner", "insulin");
    for fields in [
        json!({"override_escrow": true}),
        json!({"before_count": ["north"]}),
    ] {
        write_by_command(&hub, add_fields(issue.clone(), fields));
        assert_eq!(hub.get_quantities(""), json!({"north/insulin/": 90}));
    }
    hub.write(add_fields(
        build_receive("north", "insulin", 1),
        json!({"requests_recount": true}),
    ));
    // The count found a surplus, so it may include the receipt.
    let reasons = &hub.get_items("/v1/stock")[0]["recount_reasons"];
    assert_eq!(
        [&reasons[0]["code"], &reasons[1]["code"]],
        ["concurrent", "requested"]
    );
}
