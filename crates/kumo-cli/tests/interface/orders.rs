//! A camp orders goods, and its depot approves, picks and ships them. Both are offline.

use serde_json::{Value, json};

use crate::corrections::start_partitioned_with_rules;
use crate::ledger_operations::add_fields;
use crate::support::{TestNode, build_issue, build_receive};

fn build_step(verb: &str, fields: Value) -> Value {
    add_fields(
        json!({"type": format!("order.{verb}"), "site": "camp", "order": "<1>"}),
        fields,
    )
}

fn build_lines(item: &str, quantity: u64) -> Value {
    json!({"lines": [{"item": item, "quantity": quantity}]})
}

/// Returns the state of the only order of `site`, and the figures of its first line.
fn read_order(node: &TestNode, site: &str) -> Value {
    let order = &node.get_items(&format!("/v1/orders?site={site}"))[0];
    let figures =
        ["ordered", "approved", "dispatched", "remaining"].map(|name| &order["lines"][0][name]);
    json!([order["state"], figures])
}

fn send_bundle(source: &TestNode, target: &TestNode) {
    let path = source.get_path("bundle");
    // The source may have lost its link before the target was enrolled.
    let recipient = target.identity["public_key"].as_str().unwrap();
    source.run_json(&[
        "bundle",
        "export",
        path.to_str().unwrap(),
        "--recipient",
        recipient,
    ]);
    target.run_json(&["bundle", "import", path.to_str().unwrap()]);
}

/// The camp issues 10 units a day. Of the depot's lots, B expires before A, C has expired, and D is held.
fn build_setup() -> Vec<Value> {
    let mut setup = vec![
        build_receive("camp", "rice", 30),
        build_issue("camp", "rice", 10),
    ];
    for (lot, expires_on, quantity) in [
        ("A", "2099-01-01", 100),
        ("B", "2098-01-01", 20),
        ("C", "2001-01-01", 500),
        ("D", "2097-01-01", 500),
    ] {
        setup.push(add_fields(
            build_receive("depot", "rice", quantity),
            json!({"lot": lot}),
        ));
        setup
            .push(json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": expires_on}));
    }
    setup.push(json!({"type": "lot.hold", "hold": "recall", "item": "rice", "lot": "D"}));
    setup
}

#[test]
fn an_order_is_suggested_approved_picked_by_expiry_and_shipped_in_parts() {
    let setup = build_setup();
    let (hub, [mut camp, mut depot]) =
        start_partitioned_with_rules(kumo_ledger::RULES_VERSION, &setup);
    let suggest =
        |node: &TestNode| node.get_items("/v1/order-suggestion?site=camp&days=20")[0].take();
    assert_eq!(
        suggest(&camp),
        json!({"item": "rice", "needed": 200, "usable": 20, "in_transit": 0, "on_order": 0, "suggested": 180})
    );
    let creation = add_fields(
        build_step("create", json!({"from": "depot"})),
        build_lines("rice", 180),
    );
    camp.write(creation.clone());
    assert_eq!(
        camp.post("/v1/operations", &creation).body["error"]["code"],
        "already_exists"
    );
    assert_eq!(suggest(&camp)["suggested"], 0);
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["requested", [180, 180, 0, 180]])
    );

    send_bundle(&camp, &depot);
    crate::support::wait_until("the depot has the order", || {
        read_order(&depot, "depot")[0] == "requested"
    });
    let excess = depot.post(
        "/v1/operations",
        &build_step("approve", build_lines("rice", 181)),
    );
    assert_eq!(excess.body["error"]["code"], "excess_quantity");
    depot.write(build_step("approve", build_lines("rice", 150)));
    let pick =
        |node: &TestNode| node.post("/v1/drafts/pick-list?site=camp&order=%3C1%3E", &json!({}));
    let mut list = pick(&depot).expect_ok();
    assert_eq!(
        list["operation"]["lines"],
        json!([{"item": "rice", "lot": "B", "quantity": 20}, {"item": "rice", "lot": "A", "quantity": 100}])
    );
    assert_eq!(list["missing"], json!({"rice": 30}));
    assert!(list["html"].as_str().unwrap().contains("&lt;1&gt;"));
    list["operation"]["lines"][1]["quantity"] = 40.into();
    depot.write(list["operation"].take());
    assert_eq!(
        read_order(&depot, "depot"),
        json!(["approved", [180, 150, 60, 90]])
    );

    depot.reconnect(&hub);
    camp.reconnect(&hub);
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["approved", [180, 150, 60, 90]])
    );
    assert_eq!(
        suggest(&camp),
        json!({"item": "rice", "needed": 200, "usable": 20, "in_transit": 60, "on_order": 90, "suggested": 30})
    );
    assert!(
        camp.run_text(&["orders", "--site=camp"], b"")
            .contains("rice: 180 ordered, 150 approved, 60 dispatched, 90 remaining")
    );
    let dispatch = pick(&camp).expect_ok()["operation"].take();
    camp.write(build_step("close", json!({})));
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["closed", [180, 150, 60, 0]])
    );
    assert_eq!(camp.get_items("/v1/orders?open=true"), json!([]));
    assert_eq!(pick(&camp).status, 400);
    assert_eq!(
        camp.post("/v1/operations", &dispatch).body["error"]["code"],
        "not_found"
    );
}

#[test]
fn a_limited_member_orders_for_its_site_and_approves_only_as_the_supplier() {
    let limit =
        |member, site| json!({"type": "member.set_sites", "member": member, "sites": [site]});
    let creation = add_fields(
        build_step("create", json!({"from": "depot"})),
        build_lines("rice", 5),
    );
    let setup = [
        limit("device-0", "camp"),
        limit("device-1", "depot"),
        creation.clone(),
    ];
    let (_hub, nodes) = start_partitioned_with_rules::<2>(kumo_ledger::RULES_VERSION, &setup);
    let steps = [
        add_fields(creation, json!({"order": "2"})),
        build_step("approve", json!({})),
        build_step("close", json!({})),
    ];
    let codes = nodes.map(|node| {
        steps
            .each_ref()
            .map(|step| node.post("/v1/operations", step).body["error"]["code"].take())
    });
    assert_eq!(
        json!(codes),
        json!([
            [null, "site_not_allowed", null],
            ["site_not_allowed", null, null]
        ])
    );
}

#[test]
fn the_commands_order_approve_pick_and_ship_in_parts_without_a_link() {
    let (_hub, [camp, depot]) =
        start_partitioned_with_rules(kumo_ledger::RULES_VERSION, &build_setup());
    let run_text = |node: &TestNode, command: &str, input: &str| {
        node.run_text(&Vec::from_iter(command.split(' ')), input.as_bytes())
    };
    assert_eq!(
        run_text(&camp, "order suggest --site=camp --days=20 --csv", ""),
        "\u{feff}\"item\",\"quantity\"\n\"rice\",180\n"
    );
    for _ in 0..2 {
        run_text(
            &camp,
            "order create soap=4 --site=camp --from=depot --suggested --days=20 --idempotency-key=order",
            "",
        );
    }
    let arguments = ["order", "create", "rice=1", "--site=camp", "--from=camp"];
    camp.assert_command_fails(&arguments, b"", "give another supplier");
    let orders = camp.get_items("/v1/orders");
    assert_eq!(orders.as_array().unwrap().len(), 1);
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["requested", [180, 180, 0, 180]])
    );
    let name = format!("{} --site=camp", orders[0]["order"].as_str().unwrap());

    send_bundle(&camp, &depot);
    crate::support::wait_until("the depot has the order", || {
        read_order(&depot, "depot")[0] == "requested"
    });
    run_text(&depot, &format!("order approve {name} rice=١٠٠"), "");
    assert!(run_text(&depot, &format!("order pick {name}"), "").contains("2098-01-01"));
    for (lines, fragment) in [
        ("rice=101", "only 100 of \"rice\""),
        ("rise=1", "no item \"rise\""),
        ("rice=0", "nothing to ship"),
        ("rice=1 rice=2", "given twice"),
    ] {
        let command = format!("order ship {name} {lines}");
        depot.assert_command_fails(&Vec::from_iter(command.split(' ')), b"", fragment);
    }
    for _ in 0..2 {
        run_text(
            &depot,
            &format!("order ship {name} rice=30 --completed --idempotency-key=part"),
            "",
        );
    }
    assert_eq!(
        depot.get_items("/v1/shipments")[0]["lines"],
        json!([{"item": "rice", "lot": "A", "quantity": 10}, {"item": "rice", "lot": "B", "quantity": 20}])
    );
    let picks = run_text(&depot, &format!("order pick {name} --csv"), "");
    assert_eq!(
        picks,
        "\u{feff}\"item\",\"lot\",\"quantity\"\n\"rice\",\"A\",70\n"
    );
    let command = format!(
        "waybill send - --site=depot --to=camp --completed --order={}",
        orders[0]["order"].as_str().unwrap()
    );
    run_text(&depot, &command, &picks.replace("70", "45"));
    send_bundle(&depot, &camp);
    crate::support::wait_until("the camp has the remainder", || {
        read_order(&camp, "camp") == json!(["approved", [180, 100, 75, 25]])
    });
    run_text(&camp, &format!("order close {name}"), "");
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["closed", [180, 100, 75, 0]])
    );

    run_text(
        &camp,
        "order create --site=camp --from=depot --order=A-1 --file=-",
        "\u{feff}Item;Qty\r\nrice;7\r\n\r\n",
    );
    assert_eq!(
        read_order(&camp, "camp"),
        json!(["requested", [7, 7, 0, 7]])
    );
}
