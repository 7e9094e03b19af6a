//! Membership changes of an abandoned chain.

use super::*;

fn enrol_writer(hub: &TestNode, node: &TestNode, name: &str) {
    let key = node.identity["public_key"].as_str().unwrap();
    hub.run_json(&[
        "member",
        "add",
        key,
        "--name",
        name,
        "--role=writer",
        "--readmit",
    ]);
}

fn has_member(hub: &TestNode, node: &TestNode) -> bool {
    let members = hub.get_items("/v1/members");
    (members.as_array().unwrap().iter())
        .any(|member| member["public_key"] == node.identity["public_key"])
}

#[test]
fn a_merge_keeps_readmissions_and_the_removal_in_a_pruned_bundle() {
    let mut hub = TestNode::start_founder();
    let [mut complete, mut pruned] =
        ["complete", "pruned"].map(|name| hub.start_member(name, &["writer"]));
    let [stolen, namesake, early, late] = [(); 4].map(|()| hub.initialize_peer());
    pruned.kill();
    enrol_writer(&hub, &early, "early");
    enrol_writer(&hub, &late, "late");
    hub.run_json(&["member", "remove", "early"]);
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    hub.run_json(&["member", "remove", "late"]);
    for (node, name) in [(&early, "early"), (&late, "late"), (&stolen, "tablet")] {
        enrol_writer(&hub, node, name);
    }
    hub.write_until_snapshot();
    complete.wait_for_same_view(&hub);
    let first_bundle = export_bundle(&complete);
    complete.kill();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    hub.run_json(&["member", "remove", "tablet"]);
    pruned.wait_for_same_view(&hub);
    let second_bundle = export_bundle(&pruned);
    pruned.kill();

    start_second_chain(&mut hub);
    enrol_writer(&hub, &namesake, "tablet");
    hub.assert_command_fails(
        &["recover", "choose-chain", &second_bundle, "--yes"],
        b"",
        "older history",
    );
    run_recovery(&hub, &["choose-chain", &first_bundle, &second_bundle]);
    let actual = [stolen, namesake, early, late].map(|node| has_member(&hub, &node));
    assert_eq!(actual, [false, true, true, true]);
}

#[test]
fn a_merge_keeps_the_demotions_of_the_chosen_chain() {
    let mut hub = TestNode::start_founder();
    let [demoted, promoted] = ["demoted", "promoted"].map(|name| (name, hub.initialize_peer()));
    let set_roles = |hub: &TestNode, (name, node): &(&str, TestNode), roles: &[&str]| {
        let member =
            json!({"name": name, "public_key": node.identity["public_key"], "roles": roles});
        hub.post("/v1/members", &member).expect_ok();
        confirm_write(hub, build_receive("north", "rice", 1));
    };
    set_roles(&hub, &demoted, &["admin"]);
    set_roles(&hub, &promoted, &["writer"]);
    back_up_hub(&mut hub);
    set_roles(&hub, &demoted, &["admin", "writer"]);
    // A demotion that the merge itself applies does not limit the later changes.
    set_roles(&hub, &promoted, &["reader"]);
    set_roles(&hub, &promoted, &["admin"]);
    let bundle = export_bundle(&hub);
    start_second_chain(&mut hub);
    set_roles(&hub, &demoted, &["reader"]);
    run_recovery(&hub, &["choose-chain", &bundle]);
    let members = hub.get_items("/v1/members");
    for (name, role) in [("demoted", "reader"), ("promoted", "admin")] {
        let member = members
            .as_array()
            .unwrap()
            .iter()
            .find(|member| member["name"] == name);
        assert_eq!(member.unwrap()["roles"], json!([role]));
    }
}

#[test]
fn a_hub_without_the_checkpoints_of_shared_role_changes_merges_its_former_chain() {
    let mut hub = TestNode::start_founder();
    enrol_writer(&hub, &hub.initialize_peer(), "retired");
    hub.run_json(&["member", "remove", "retired"]);
    enrol_writer(&hub, &hub.initialize_peer(), "changed");
    for role in ["admin", "reader"] {
        hub.post("/v1/members", &json!({"name": "changed", "roles": [role]}))
            .expect_ok();
    }
    let (_tablet, bundle) = follow_pruned_device(&mut hub, |_| {});
    run_recovery(&hub, &["choose-chain", &bundle]);
    assert_eq!(hub.get_quantities("")["south/salt/"], 1);
}

/// Moves `hub` to the chain of a pruned device. Returns that device, and the bundle of the hub's former chain.
pub(super) fn follow_pruned_device(
    hub: &mut TestNode,
    extend_former_chain: impl FnOnce(&TestNode),
) -> (TestNode, String) {
    back_up_hub(hub);
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    hub.kill();
    restart_node(&mut tablet, "tablet", &[]);
    start_second_chain(hub);
    extend_former_chain(hub);
    hub.kill();
    let summary = run_recovery(
        hub,
        &["follow", "--peer", &tablet.listen_address, "--merge-later"],
    );
    start_trusted_hub(hub);
    (
        tablet,
        summary["unmerged_bundle"].as_str().unwrap().to_owned(),
    )
}

#[test]
fn a_role_change_after_a_shared_and_pruned_revocation_is_merged() {
    for is_readmission in [false, true] {
        let mut hub = TestNode::start_founder();
        let laptop = hub.initialize_peer();
        let key = laptop.identity["public_key"].as_str().unwrap();
        let set_role = |hub: &TestNode, role: &str| {
            hub.run_json(&[
                "member",
                "add",
                key,
                "--name",
                "laptop",
                "--role",
                role,
                "--readmit",
            ]);
        };
        set_role(&hub, "admin");
        if is_readmission {
            hub.run_json(&["member", "remove", "laptop"]);
        } else {
            set_role(&hub, "writer");
        }
        let (_tablet, bundle) = follow_pruned_device(&mut hub, |hub| {
            set_role(hub, "reader");
            confirm_write(hub, build_receive("south", "salt", 100));
        });
        run_recovery(&hub, &["choose-chain", &bundle]);
        assert_eq!(get_roles(&hub, "laptop"), json!(["reader"]));
        assert_eq!(hub.get_quantities("")["south/salt/"], 101);
    }
}

#[test]
fn the_write_of_a_readmitted_member_is_merged_once_its_name_is_free() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.kill();
    hub.run_json(&["member", "remove", "tablet"]);
    back_up_hub(&mut hub);
    enrol_writer(&hub, &tablet, "tablet");
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    let receipt = confirm_write(&tablet, build_receive("north", "rice", 100));
    let bundle = export_bundle(&tablet);
    tablet.kill();
    start_second_chain(&mut hub);
    enrol_writer(&hub, &hub.initialize_peer(), "tablet");
    hub.assert_command_fails(
        &["recover", "choose-chain", &bundle, "--yes"],
        b"",
        "has given that name to another key",
    );
    hub.run_json(&["member", "remove", "tablet"]);
    run_recovery(&hub, &["choose-chain", &bundle]);
    assert!(has_member(&hub, &tablet));
    assert_applied_once(&hub, &[("tablet", receipt)]);
    assert_eq!(hub.get_quantities("")["north/rice/"], 100);
}

fn get_roles(hub: &TestNode, name: &str) -> Value {
    let members = hub.get_items("/v1/members");
    let member = (members.as_array().unwrap().iter()).find(|member| member["name"] == name);
    member.map_or(Value::Null, |member| member["roles"].clone())
}

#[test]
fn a_pruned_removal_that_only_the_chosen_chain_has_stays() {
    let mut hub = TestNode::start_founder();
    let stolen = hub.initialize_peer();
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    enrol_writer(&hub, &stolen, "stolen");
    hub.run_json(&["member", "remove", "stolen"]);
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    hub.kill();
    restart_node(&mut tablet, "tablet", &[]);
    start_second_chain(&mut hub);
    enrol_writer(&hub, &stolen, "stolen");
    hub.kill();
    let arguments = ["follow", "--peer", &tablet.listen_address, "--merge-later"];
    let summary = run_recovery(&hub, &arguments);
    start_trusted_hub(&mut hub);
    run_recovery(
        &hub,
        &["choose-chain", summary["unmerged_bundle"].as_str().unwrap()],
    );
    assert!(!has_member(&hub, &stolen));
    assert_eq!(hub.get_quantities("")["south/salt/"], 1);
}

#[test]
fn a_revocation_ends_on_a_shorter_chain_without_the_removal() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.kill();
    back_up_hub(&mut hub);
    for _ in 0..20 {
        confirm_write(&hub, build_receive("north", "rice", 1));
    }
    hub.run_json(&["member", "remove", "tablet"]);
    // The precheck refuses this issue in either state, so it saves no entry.
    let wait_for_reason = |tablet: &TestNode, reason: &str| {
        wait_until(reason, || {
            let response = tablet.post("/v1/operations", &build_issue("north", "flour", 1));
            response.body.to_string().contains(reason)
        })
    };
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    wait_for_reason(&tablet, "writer_revoked");
    tablet.kill();
    start_second_chain(&mut hub);
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    wait_for_reason(&tablet, "insufficient_stock");
}

#[test]
fn a_merge_gives_no_site_limit_or_reservation_to_another_key_of_the_same_name() {
    let limit = json!({"type": "member.set_sites", "member": "tablet", "sites": ["north"]});
    let reservation = json!({
        "type": "stock.reserve", "reservation": "r", "site": "north", "item": "rice", "quantity": 1, "holder": "tablet",
    });
    for (operation, path) in [
        (limit, "/v1/site-rights"),
        (reservation, "/v1/reservations"),
    ] {
        let mut hub = TestNode::start_founder();
        let [first, second] = [(); 2].map(|()| hub.initialize_peer());
        back_up_hub(&mut hub);
        confirm_write(&hub, build_receive("north", "rice", 100));
        confirm_write(&hub, json!({"type": "batch", "operations": [operation]}));
        enrol_writer(&hub, &first, "tablet");
        let (expected, bundle) = (hub.get_items(path), export_bundle(&hub));
        start_second_chain(&mut hub);
        enrol_writer(&hub, &second, "tablet");
        hub.assert_command_fails(
            &["recover", "choose-chain", &bundle, "--yes"],
            b"",
            "has given that name to another key",
        );
        assert_eq!(hub.get_items(path), json!([]));

        hub.run_json(&["member", "remove", "tablet"]);
        run_recovery(&hub, &["choose-chain", &bundle]);
        assert_eq!(hub.get_items(path), expected);
        assert!(has_member(&hub, &first));
        assert_eq!(get_roles(&hub, "tablet"), json!(["writer"]));
    }
}

#[test]
fn a_later_bundle_gives_no_site_limit_to_another_key_of_the_same_name() {
    let mut hub = TestNode::start_founder();
    back_up_hub(&mut hub);
    enrol_writer(&hub, &hub.initialize_peer(), "tablet");
    confirm_write(&hub, build_receive("north", "rice", 1));
    let count = get_status(&hub)["checkpoint_count"].to_string();
    let first_bundle = export_bundle(&hub);
    let limit = json!({"type": "member.set_sites", "member": "tablet", "sites": ["north"]});
    confirm_write(&hub, limit);
    let second_bundle = hub.get_path("second.kumo").to_str().unwrap().to_owned();
    hub.run_json(&[
        "bundle",
        "export",
        &second_bundle,
        "--from-checkpoint",
        &count,
    ]);
    start_second_chain(&mut hub);
    enrol_writer(&hub, &hub.initialize_peer(), "tablet");
    run_recovery(&hub, &["choose-chain", &first_bundle]);
    hub.assert_command_fails(
        &["recover", "choose-chain", &second_bundle, "--yes"],
        b"",
        "has given that name to another key",
    );
    assert_eq!(hub.get_items("/v1/site-rights"), json!([]));
}

#[test]
fn a_merge_accepts_a_name_that_only_the_lost_chain_has_reused() {
    for is_replaced_on_both_chains in [false, true] {
        let mut hub = TestNode::start_founder();
        let [original, replacement, other] = [(); 3].map(|()| hub.initialize_peer());
        enrol_writer(&hub, &original, "tablet");
        back_up_hub(&mut hub);
        hub.run_json(&["member", "remove", "tablet"]);
        enrol_writer(&hub, &replacement, "tablet");
        let limit = json!({"type": "member.set_sites", "member": "tablet", "sites": ["north"]});
        confirm_write(&hub, limit);
        let (expected, bundle) = (hub.get_items("/v1/site-rights"), export_bundle(&hub));
        start_second_chain(&mut hub);
        if is_replaced_on_both_chains {
            hub.run_json(&["member", "remove", "tablet"]);
            enrol_writer(&hub, &other, "tablet");
            hub.assert_command_fails(
                &["recover", "choose-chain", &bundle, "--yes"],
                b"",
                "has given that name to another key",
            );
            continue;
        }
        run_recovery(&hub, &["choose-chain", &bundle]);
        assert_eq!(hub.get_items("/v1/site-rights"), expected);
        assert!(has_member(&hub, &replacement) && !has_member(&hub, &original));
        assert_eq!(get_roles(&hub, "tablet"), json!(["writer"]));
    }
}
