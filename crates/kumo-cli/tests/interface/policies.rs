//! Site rights and escrow on running nodes.

use serde_json::{Value, json};

use crate::support::{TestNode, build_issue, build_receive, wait_until};

fn start_hub() -> TestNode {
    let mut hub = TestNode::initialize(&["--name", "hub", "--rules-version", "5"]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    hub
}

/// Waits until the confirmed reservations are `expected`, an object from each holder to its quantity.
#[track_caller]
fn wait_for_shares(node: &TestNode, expected: Value) {
    wait_until(&format!("the shares are {expected}"), || {
        let items = node.get_items("/v1/reservations?view=confirmed");
        let shares = items
            .as_array()
            .unwrap()
            .iter()
            .map(|item| (item["holder"].as_str().unwrap(), item["quantity"].clone()));
        shares.collect::<Value>() == expected
    });
}

#[test]
fn device_that_is_invited_to_a_site_is_limited_to_it() {
    let hub = start_hub();
    hub.assert_command_fails(&["invite", "--name", "hub", "--site", "camp"], b"", "hub");
    hub.assert_command_fails(
        &["invite", "--name", "tablet", "--site", " "],
        b"",
        "`sites`",
    );
    let token = hub.run_text(&["invite", "--name", "tablet", "--site", "camp"], b"");
    let mut device = TestNode::create();
    device.set_up(&["join", token.trim()]);
    device.start(&[]);
    device.wait_until_ready();
    let elsewhere = build_receive("depot", "water", 5);
    device
        .post("/v1/operations", &elsewhere)
        .assert_error(409, "site_not_allowed", "`depot`");
    device.write(build_receive("camp", "water", 5));
    hub.write(elsewhere);
}

#[test]
fn escrow_owner_reserves_and_refills_shares_and_holders_return_them() {
    let hub = start_hub();
    let [mut ana, _bo] = ["ana", "bo"].map(|name| hub.start_member(name, &["writer"]));
    let protect =
        |is_protected| json!({"type": "item.set", "item": "insulin", "protected": is_protected});
    let owner = json!({"type": "site.set", "site": "depot", "escrow_owner": "hub"});
    hub.write_confirmed(&[build_receive("depot", "insulin", 90), protect(true), owner]);
    wait_for_shares(&ana, json!({"ana": 30, "bo": 30}));

    ana.disconnect();
    assert_eq!(
        ana.write(build_issue("depot", "insulin", 30))["guaranteed"],
        true
    );
    ana.post("/v1/operations", &build_issue("depot", "insulin", 1))
        .assert_error(409, "not_owner", "override_escrow");
    hub.post("/v1/operations", &build_issue("depot", "insulin", 31))
        .assert_error(409, "insufficient_stock", "60 reserved");
    ana.reconnect(&hub);
    wait_for_shares(&hub, json!({"ana": 15, "bo": 30}));

    hub.run_text(&["member", "remove", "bo"], b"");
    wait_for_shares(&hub, json!({"ana": 15}));
    hub.write(protect(false));
    wait_for_shares(&hub, json!({}));
    assert_eq!(hub.get_quantities(""), json!({"depot/insulin/": 60}));
}

#[test]
fn protection_alone_gives_the_last_pallet_to_one_member_of_its_site() {
    let hub = start_hub();
    let mut devices = ["ana", "bo"].map(|name| {
        hub.write(json!({"type": "member.set_sites", "member": name, "sites": ["depot"]}));
        hub.start_member(name, &["writer"])
    });
    hub.write_confirmed(&[
        build_receive("camp", "insulin", 50),
        build_receive("depot", "insulin", 1),
        json!({"type": "item.set", "item": "insulin", "protected": true}),
    ]);
    for device in &mut devices {
        wait_until("the share", || {
            device.get_items("/v1/reservations?view=confirmed") != json!([])
        });
        device.disconnect();
    }
    let mut statuses = devices.map(|device| {
        device
            .post("/v1/operations", &build_issue("depot", "insulin", 1))
            .status
    });
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 409]);
}

#[test]
fn escrow_passes_to_its_successor_once_the_owner_reconnects_or_is_removed() {
    let hub = start_hub();
    let build_site = |owner| json!({"type": "site.set", "site": "depot", "escrow_owner": owner});
    let wait_for_owner = |node: &TestNode, owner| {
        wait_until(&format!("{owner} is the escrow owner"), || {
            node.get_items("/v1/sites?view=confirmed")
                == json!([{"site": "depot", "escrow_owner": owner}])
        })
    };
    let [mut ana, mut bo] = ["ana", "bo"].map(|name| hub.start_member(name, &["writer"]));
    let (receive, issue) = (
        build_receive("depot", "insulin", 1),
        build_issue("depot", "insulin", 1),
    );
    let protection = json!({"type": "item.set", "item": "insulin", "protected": true});
    hub.write_confirmed(&[receive.clone(), protection, build_site("ana")]);
    wait_for_owner(&ana, "ana");

    ana.disconnect();
    hub.write_confirmed(&[build_site("bo")]);
    bo.wait_for_same_view(&hub);
    bo.post("/v1/operations", &issue)
        .assert_error(409, "not_owner", "previous escrow owner `ana`");
    assert_eq!(bo.get_items("/v1/sites")[0]["previous_escrow_owner"], "ana");
    ana.write(issue.clone());
    ana.reconnect(&hub);
    wait_for_owner(&bo, "bo");
    bo.post("/v1/operations", &issue)
        .assert_error(409, "insufficient_stock", "0 available");

    bo.disconnect();
    hub.write_confirmed(&[receive, build_site("ana")]);
    hub.run_text(&["member", "remove", "bo"], b"");
    wait_for_owner(&ana, "ana");
    ana.write_confirmed(&[issue]);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}
