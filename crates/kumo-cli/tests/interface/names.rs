//! Names that look the same are one name in every interface, and stored spellings stay reachable.

use serde_json::{Value, json};

use crate::formats::start_with_first_rules;
use crate::support::{TestNode, build_issue, build_receive, format_lines};

fn with_lot(mut operation: Value, lot: &str) -> Value {
    operation["lot"] = lot.into();
    operation
}

#[test]
fn writes_imports_and_filters_share_one_spelling() {
    let node = TestNode::start_founder();
    let file = "site,item,lot,quantity\nnorth\u{200b},rice,A17\u{200d},8\n";
    node.run_text(&["import", "stock", "-"], file.as_bytes());
    node.write(with_lot(build_receive("north", "rice", 1), "A17"));
    node.write(json!({"type": "batch", "operations": [with_lot(build_receive(" north", "rice", 2), "A17 ")]}));
    node.run_json(&[
        "write",
        &with_lot(build_receive("north", "rice\u{a0}", 4), "A17\u{200d}").to_string(),
    ]);
    for query in ["", "?site=north%20&item=rice%E2%80%8D"] {
        assert_eq!(node.get_quantities(query), json!({"north/rice/A17": 15}));
    }
    assert_eq!(
        node.get_items("/v1/stock-card?site=north%20&item=rice")[3]["balance"],
        15
    );

    let item = "کمک\u{200c}های اولیه";
    node.write(build_receive("west", item, 1));
    assert_eq!(node.get_items("/v1/stock?site=west")[0]["item"], item);
    for key in ["k", "k "] {
        node.write(json!({"type": "kv.put", "key": key, "value": key}));
    }
    assert_eq!(node.get("/v1/kv/k").expect_ok()["value"], "k");
}

#[test]
fn a_blank_name_is_refused() {
    let node = TestNode::start_founder();
    let response = node.post("/v1/operations", &build_receive(" ", "rice", 1));
    response.assert_error(400, "bad_request", "field `site`");
    let movement =
        json!({"type": "stock.move", "from": "a", "to": "\u{200b}", "item": "rice", "quantity": 1});
    let response = node.post_lines("", format_lines(&[build_receive("a", "rice", 1), movement]));
    response.assert_error(400, "bad_request", "line 2: field `to`");
    let file = "site,item,quantity\n\u{200d},rice,8\n";
    node.assert_command_fails(&["import", "stock", "-"], file.as_bytes(), "row 2: site");
    node.assert_command_fails(&["invite", "--name", " "], b"", "name");
    assert_eq!(node.count_operations(), 0);
}

#[test]
fn names_that_the_first_release_stored_can_be_read_and_emptied() {
    let hub = start_with_first_rules("hub", &[]);
    assert_eq!(hub.get_quantities("?site=%20"), json!({" /soap /": 8}));
    hub.write(build_issue(" ", "soap ", 8));
    for (lot, quantity) in [("A17 ", 2), ("A17\u{200d}", 4)] {
        hub.write(with_lot(build_issue("east", "saline", quantity), lot));
        hub.write(with_lot(build_receive("east", "saline", quantity), lot));
    }
    hub.write(json!({"type": "task.complete", "task": "sort "}));
    hub.write(json!({"type": "handoff.accept", "handoff": "WB-3 "}));
    assert_eq!(hub.get_quantities("?site=%20"), json!({}));
    assert_eq!(
        hub.get_quantities("?site=east"),
        json!({"east/saline/A17": 7, "east/insulin/": 5})
    );
}

#[test]
fn a_shortage_names_the_lots_that_have_stock() {
    let node = TestNode::start_founder();
    node.write(with_lot(build_receive("north", "rice", 40), "A17"));
    let response = node.post("/v1/operations", &build_issue("north", "rice", 5));
    response.assert_error(
        409,
        "insufficient_stock",
        "0 without a lot, 40 in lot \"A17\"",
    );
}

#[test]
fn a_removed_member_with_an_unclean_stored_name_is_readmitted_by_either_spelling() {
    let mut hub = TestNode::create();
    let identity = kumo_node::Identity::generate_founder("hub", &kumo_ledger::Ledger).unwrap();
    let (mut genesis, key) = (
        identity.genesis.unwrap(),
        kumo_node::generate_keypair().public_key(),
    );
    genesis.members.push(kumo_chain::Member {
        name: "tablet-7 ".to_owned(),
        key,
        roles: [kumo_chain::Role::Writer].into(),
    });
    let identity = kumo_node::Identity::from_genesis(identity.keypair, genesis);
    let directory = kumo_node::DataDirectory::new(hub.data_directory())
        .with_runtime_directory(hub.get_path("runtime"));
    directory
        .initialize(&identity, &Default::default())
        .unwrap();
    hub.token = directory.read_api_token().unwrap();
    hub.start(&[]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub.wait_until_ready();
    for name in ["tablet-7 ", "tablet-7"] {
        hub.run_json(&["member", "remove", "tablet-7 "]);
        let member = json!({"name": name, "public_key": key, "roles": ["reader"]});
        hub.post("/v1/members?readmit=true", &member).expect_ok();
        assert_eq!(hub.get_items("/v1/members")[1]["name"], "tablet-7 ");
    }
    let key = kumo_node::generate_keypair().public_key();
    let member = json!({"name": "tablet-7", "public_key": key, "roles": ["reader"]});
    hub.post("/v1/members", &member).expect_ok();
    hub.run_json(&["member", "remove", "tablet-7 "]);
    hub.assert_command_fails(
        &["member", "remove", "tablet-7 "],
        b"",
        "no member is named",
    );
}

#[test]
fn a_recall_includes_each_spelling_that_the_first_release_stored() {
    let hub = start_with_first_rules("hub", &[]);
    hub.write(with_lot(build_issue("east", "saline", 1), "A17 "));
    for lot in ["A17", "A17%20"] {
        let path = format!("/v1/reports/recall?item=saline&lot={lot}");
        let recall = hub.get(&path).expect_ok();
        let lots = crate::audit::list_fields(recall["stock"].as_array().unwrap(), "lot");
        assert!(lots.as_array().unwrap().contains(&json!("A17 ")), "{lots}");
        assert_eq!(
            recall["outflows"].as_array().unwrap().last().unwrap()["change"],
            -1
        );
    }
}

#[test]
fn a_recall_and_its_hold_include_the_other_spellings_of_a_lot() {
    let hub = TestNode::start_founder();
    for lot in ["AB-17", "ab17", "Ab 17", "AB-18"] {
        hub.write(with_lot(build_receive("east", "saline", 5), lot));
    }
    hub.write(with_lot(build_issue("east", "saline", 1), "AB-17"));
    hub.write(with_lot(build_issue("east", "saline", 5), "ab17"));
    let recall = hub.run_json(&["recall", "--item", "saline", "--lot", "AB-17", "--hold"]);
    let list_fields =
        |list: &str, name| crate::audit::list_fields(recall[list].as_array().unwrap(), name);
    assert_eq!(list_fields("outflows", "lot"), json!(["AB-17", "ab17"]));
    assert_eq!(list_fields("stock", "lot"), json!(["AB-17", "Ab 17"]));
    assert_eq!(list_fields("stock", "held"), json!([true, true]));
    let response = hub.post(
        "/v1/operations",
        &with_lot(build_issue("east", "saline", 1), "Ab 17"),
    );
    response.assert_error(409, "lot_held", "spelled");
}
