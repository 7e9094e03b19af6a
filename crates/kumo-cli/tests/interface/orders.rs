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
    let order = node.get_items(&format!("/v1/orders?site={site}"))[0].take();
    let figures =
        ["ordered", "approved", "dispatched", "remaining"].map(|name| &order["lines"][0][name]);
    json!([order["state"], figures])
}

fn send_bundle(source: &TestNode, target: &TestNode) {
    let path = source.get_path("bundle");
    source.run_json(&["bundle", "export", path.to_str().unwrap()]);
    target.run_json(&["bundle", "import", path.to_str().unwrap()]);
}

#[test]
fn an_order_is_suggested_approved_picked_by_expiry_and_shipped_in_parts() {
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
