//! Site rights and escrow on running nodes.

use serde_json::{Value, json};

use crate::support::{TestNode, build_issue, build_receive, copy_directory, wait_until};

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

/// Sets the roles of `member`, and waits until each of `observers` has that change.
fn set_roles(
    hub: &TestNode,
    name: &str,
    member: &TestNode,
    roles: &[&str],
    observers: &[&TestNode],
) {
    let body = json!({"name": name, "public_key": member.identity["public_key"], "roles": roles});
    hub.post("/v1/members", &body).expect_ok();
    for observer in observers {
        observer.wait_for_same_view(hub);
    }
}

/// Issues single units of insulin on `node` until its precheck refuses one, and returns their number.
fn issue_until_refused(node: &TestNode) -> usize {
    let issue = build_issue("depot", "insulin", 1);
    (0..100)
        .take_while(|_| node.post("/v1/operations", &issue).status == 200)
        .count()
}

fn count_transfers(node: &TestNode) -> usize {
    let items = node.get_items("/v1/history?limit=1000");
    let is_transfer = |item: &&Value| item["operation"]["type"] == "escrow.transfer";
    items.as_array().unwrap().iter().filter(is_transfer).count()
}

fn protect_insulin(node: &TestNode, quantity: u64) {
    node.write_confirmed(&[
        build_receive("depot", "insulin", quantity),
        json!({"type": "item.set", "item": "insulin", "protected": true}),
    ]);
}

/// Returns the hub, its reinstated default owner, and an admin whose takeover is unsent.
fn reinstate_default_owner(is_owner_limited: bool) -> [TestNode; 3] {
    let hub = start_hub();
    let mut courier = hub.start_member("courier", &["reader"]);
    let owner = hub.start_member("owner", &["writer", "admin"]);
    let mut admin = hub.start_member("admin", &["writer", "admin"]);
    if is_owner_limited {
        // The owner is then the site's only device, so its planner grants the unit to nobody.
        hub.write_confirmed(&[
            json!({"type": "member.set_sites", "member": "owner", "sites": ["depot"]}),
        ]);
        owner.wait_for_same_view(&hub);
    }
    protect_insulin(&owner, 1);
    set_roles(&admin, "hub", &hub, &["confirmer"], &[&owner]);
    // The admin learns of the demotion from a device without an uplink, so that its takeover stays unsent.
    admin.disconnect();
    set_roles(&owner, "owner", &owner, &["admin"], &[&hub, &courier]);
    courier.disconnect();
    assert!(admin.terminate());
    admin.start(&["--peer", &courier.listen_address]);
    wait_until("the takeover is saved", || count_transfers(&admin) == 1);
    set_roles(&owner, "owner", &owner, &["writer", "admin"], &[&hub]);
    [hub, owner, admin]
}

#[test]
fn reinstated_unlimited_owner_and_an_admin_with_an_unsent_takeover_spend_at_most_one_unit() {
    let [hub, mut owner, mut admin] = reinstate_default_owner(false);
    // Its planner may have granted the unit to another member before the demotion.
    wait_until("the owner has renewed its escrow", || {
        count_transfers(&owner) > 0
    });
    hub.wait_for_same_view(&owner);
    owner.disconnect();
    admin.reconnect(&hub);
    let quantities = [&owner, &admin].map(issue_until_refused);
    assert!(quantities[0] + quantities[1] <= 1, "{quantities:?}");
}

#[test]
fn reinstated_default_owner_and_an_admin_with_an_unsent_takeover_spend_one_unit_once() {
    let [hub, mut owner, mut admin] = reinstate_default_owner(true);
    wait_until("the owner can spend again", || {
        let status = owner
            .post(
                "/v1/operations",
                &json!({"type": "batch", "operations": [
            build_issue("depot", "insulin", 1), build_receive("depot", "insulin", 1)]}),
            )
            .status;
        status == 200
    });
    hub.wait_for_same_view(&owner);
    owner.disconnect();
    admin.reconnect(&hub);
    assert_eq!([&owner, &admin].map(issue_until_refused), [1, 0]);
}

#[test]
fn reinstated_holder_does_not_spend_a_share_that_the_offline_owner_has_released() {
    let hub = start_hub();
    let [mut owner, mut holder] =
        ["owner", "holder"].map(|name| hub.start_member(name, &["writer"]));
    hub.write_confirmed(&[json!({"type": "site.set", "site": "depot", "escrow_owner": "owner"})]);
    protect_insulin(&hub, 10);
    hub.write_confirmed(&[json!({"type": "member.set_sites", "member": "hub", "sites": ["hub"]})]);
    let mut courier = hub.start_member("courier", &["reader"]);
    wait_for_shares(&hub, json!({"holder": 5}));
    owner.wait_for_same_view(&hub);
    owner.disconnect();
    set_roles(&hub, "holder", &holder, &["reader"], &[&holder, &courier]);
    courier.disconnect();
    assert!(owner.terminate());
    owner.start(&["--peer", &courier.listen_address]);
    wait_until("the release is saved", || {
        owner.get("/v1/reservations").body["items"] == json!([])
    });
    set_roles(&hub, "holder", &holder, &["writer"], &[&holder]);
    holder.disconnect();
    assert_eq!([&owner, &holder].map(issue_until_refused), [10, 0]);
}

#[test]
fn restored_or_wiped_owner_spends_only_after_it_has_caught_up() {
    for is_wiped in [false, true] {
        let hub = start_hub();
        let mut owner = hub.start_member("owner", &["writer", "admin"]);
        hub.write_confirmed(&[
            json!({"type": "member.set_sites", "member": "hub", "sites": ["hub"]}),
        ]);
        protect_insulin(&owner, 10);
        let (data_path, backup_path) = (
            owner.data_directory().join("data"),
            owner.get_path("backup"),
        );
        assert!(owner.terminate());
        copy_directory(&data_path, &backup_path);
        owner.start(&["--peer", &hub.listen_address]);
        owner.wait_until_ready();
        owner.write_confirmed(&[build_issue("depot", "insulin", 6)]);
        owner.disconnect();
        assert!(owner.terminate());
        std::fs::remove_dir_all(&data_path).unwrap();
        if !is_wiped {
            copy_directory(&backup_path, &data_path);
        }
        owner.start(&[]);
        if !is_wiped {
            owner.wait_until_ready();
        }
        assert_eq!(issue_until_refused(&owner), 0);
        owner.reconnect(&hub);
        let issue = build_issue("depot", "insulin", 1);
        wait_until("the owner can spend", || {
            owner.post("/v1/operations", &issue).status == 200
        });
        assert_eq!(issue_until_refused(&owner), 3);
    }
}
