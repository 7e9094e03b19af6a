//! Reconciliation on hubs that are limited to a site, lack the writer role, or are down.

use serde_json::{Value, json};

use crate::corrections::build_count;
use crate::reconciliation::{advance_clocks, wait_for_clock_sample};
use crate::support::{TestNode, build_issue, build_receive, wait_until};

pub fn start_offline_tablets(hub: &TestNode) -> [TestNode; 2] {
    ["first", "second"].map(|name| {
        let mut tablet = hub.start_member(name, &["writer"]);
        wait_for_clock_sample(&tablet);
        tablet.disconnect();
        tablet
    })
}

pub fn wait_for_quantity(hub: &TestNode, site: &str, quantity: u64) {
    wait_until("the row is reconciled", || {
        let row = &hub.get_items(&format!("/v1/stock?view=confirmed&site={site}"))[0];
        row["quantity"] == quantity && row["needs_recount"] == Value::Null
    });
}

#[test]
fn a_refused_correction_blocks_no_reconcile() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&["camp", "depot"].map(|site| build_receive(site, "rice", 100)));
    let name = hub.get("/v1/status").expect_ok()["name"].clone();
    hub.write_confirmed(&[json!({"type": "member.set_sites", "member": name, "sites": ["depot"]})]);
    let [mut first, mut second] = start_offline_tablets(&hub);
    first.write(build_issue("depot", "rice", 30));
    first.write(build_count("camp", "rice", 100));
    advance_clocks(&[&hub, &first, &second], 3600);
    second.write(build_count("depot", "rice", 70));
    second.write(build_count("camp", "rice", 90));
    first.reconnect(&hub);
    second.reconnect(&hub);
    wait_for_quantity(&hub, "camp", 90);
    wait_for_quantity(&hub, "depot", 70);
}

#[test]
fn each_hub_with_the_writer_role_reconciles_for_a_leader_without_it() {
    let founder = TestNode::start_founder();
    let [second, third] = crate::lost_disks::add_two_hubs(&founder);
    let mut tablets = start_offline_tablets(&founder);
    let mut hubs = [founder, second, third];
    let get_name = |hub: &TestNode| hub.get("/v1/status").expect_ok()["name"].clone();
    wait_until("the three hubs have a leader", || {
        let status = hubs[0].get("/v1/status").expect_ok();
        status["leader"].is_string()
            && hubs
                .iter()
                .all(|hub| hub.get("/v1/status").body["confirmer_state"] == "current")
    });
    let leader_name = hubs[0].get("/v1/status").expect_ok()["leader"].clone();
    let members = hubs[0].get_items("/v1/members");
    let mut leader = (members.as_array().unwrap().iter())
        .find(|member| member["name"] == leader_name)
        .unwrap()
        .clone();
    (leader["roles"].as_array_mut().unwrap()).retain(|role| role != "writer");
    hubs[0].post("/v1/members", &leader).expect_ok();
    // The confirmers are ranked by their keys.
    hubs.sort_by_key(|hub| {
        (
            get_name(hub) != leader_name,
            hub.identity["public_key"].to_string(),
        )
    });
    hubs[1].kill();
    tablets[0].write(build_receive("camp", "rice", 100));
    advance_clocks(&[&hubs[0], &hubs[2], &tablets[0], &tablets[1]], 3600);
    tablets[1].write(build_count("camp", "rice", 70));
    tablets
        .iter_mut()
        .for_each(|tablet| tablet.reconnect(&hubs[0]));
    wait_until("a hub has reconciled the row", || {
        let row = &hubs[0].get_items("/v1/stock?view=confirmed&site=camp")[0];
        row["quantity"] == 70
    });
}

#[test]
fn a_reconcile_closes_the_conflict_of_a_superseded_count() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    let mut tablets = start_offline_tablets(&hub);
    // Counts that are this close and disagree stay a conflict.
    for (tablet, counted) in tablets.iter_mut().zip([90, 80]) {
        tablet.write(build_count("camp", "rice", counted));
        tablet.reconnect(&hub);
    }
    wait_until("the counts conflict", || {
        hub.get_items("/v1/conflicts?view=confirmed") != json!([])
    });
    hub.write_confirmed(&[build_count("camp", "rice", 80)]);
    for tablet in &mut tablets {
        tablet.wait_for_same_view(&hub);
        wait_for_clock_sample(tablet);
        tablet.disconnect();
    }
    for (tablet, operation) in tablets.iter().zip([
        build_issue("camp", "rice", 10),
        build_count("camp", "rice", 70),
    ]) {
        advance_clocks(&[&hub, &tablets[0], &tablets[1]], 3600);
        tablet.write(operation);
    }
    tablets.iter_mut().for_each(|tablet| tablet.reconnect(&hub));
    wait_for_quantity(&hub, "camp", 70);
    wait_until("the conflict is closed", || {
        hub.get_items("/v1/conflicts?view=confirmed") == json!([])
    });
}

#[test]
fn a_reconcile_gives_each_count_the_variance_that_it_found() {
    let hub = TestNode::start_with_rules(6);
    hub.write_confirmed(&[build_receive("camp", "rice", 1000)]);
    let mut tablets = start_offline_tablets(&hub);
    for counted in [900, 793, 693] {
        for (tablet, operation) in tablets.iter().zip([
            build_issue("camp", "rice", 100),
            build_count("camp", "rice", counted),
        ]) {
            advance_clocks(&[&hub, &tablets[0], &tablets[1]], 3600);
            tablet.write(operation);
        }
    }
    tablets.iter_mut().for_each(|tablet| tablet.reconnect(&hub));
    wait_for_quantity(&hub, "camp", 693);
    let card = hub.get_items("/v1/stock-card?site=camp&item=rice");
    let counts = (card.as_array().unwrap().iter()).filter(|line| line["type"] == "stock.count");
    assert_eq!(
        Vec::from_iter(counts.map(|line| line["change"].clone())),
        [0, -7, 0]
    );
    let history = hub.get_items("/v1/history?view=confirmed");
    assert!(history.to_string().contains("counted_at"), "{history}");
}

#[test]
fn the_status_of_the_leader_says_when_the_stock_is_final() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    let mut tablets = start_offline_tablets(&hub);
    for (tablet, operation) in tablets.iter().zip([
        build_issue("camp", "rice", 10),
        build_count("camp", "rice", 90),
    ]) {
        advance_clocks(&[&hub, &tablets[0], &tablets[1]], 3600);
        tablet.write(operation);
    }
    for tablet in &mut tablets {
        tablet.reconnect(&hub);
        tablet.wait_for_same_view(&hub);
    }
    wait_until("nothing is left to reconcile", || {
        let status = hub.get("/v1/status").expect_ok();
        status["reconciled_length"] == status["length"]
    });
    let row = &hub.get_items("/v1/stock?view=confirmed")[0];
    assert_eq!(
        (&row["quantity"], &row["needs_recount"]),
        (&json!(90), &Value::Null)
    );
    assert_eq!(
        tablets[0].get("/v1/status").expect_ok()["reconciled_length"],
        Value::Null
    );
}

#[track_caller]
fn assert_notice(node: &TestNode, text: &str) {
    let notices = node.get("/v1/status").expect_ok()["notices"].to_string();
    assert!(notices.contains(text), "{notices}");
}

#[test]
fn the_status_says_that_no_hub_has_the_writer_role() {
    let hub = TestNode::start_founder();
    let mut member = hub.get_items("/v1/members")[0].take();
    (member["roles"].as_array_mut().unwrap()).retain(|role| role != "writer");
    assert_eq!(hub.get("/v1/status").expect_ok()["notices"], json!([]));
    hub.post("/v1/members", &member).expect_ok();
    wait_until("the hub has lost the writer role", || {
        hub.get_items("/v1/members")[0]["roles"] == member["roles"]
    });
    assert_notice(&hub, "no hub has the writer role");
}

#[test]
fn an_only_hub_that_lacks_history_reconciles_later_counts() {
    let mut hub = TestNode::start_founder();
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert_eq!(tablet.get("/v1/history?from=0").status, 410);
    tablet.write_confirmed(&[build_receive("north", "rice", 1)]);
    tablet.write_until_snapshot();
    tablet.wait_for_same_view(&hub);
    crate::lost_disks::power_off(&mut hub);
    std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    hub.start(&["--site", "hub"]);
    assert!(tablet.terminate());
    tablet.start(&["--peer", &hub.listen_address]);
    let get_count = |node: &TestNode| node.get("/v1/status").body["checkpoint_count"].clone();
    wait_until("the hub has the device's checkpoints", || {
        get_count(&hub) == get_count(&tablet)
    });
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    tablet.wait_for_same_view(&hub);
    wait_for_clock_sample(&tablet);
    tablet.disconnect();
    tablet.write(build_issue("camp", "rice", 30));
    advance_clocks(&[&hub, &tablet], 3600);
    hub.write_confirmed(&[build_count("camp", "rice", 70)]);
    tablet.reconnect(&hub);
    wait_for_quantity(&hub, "camp", 70);
    assert_eq!(hub.get("/v1/stock-card?site=camp&item=rice").status, 410);
    assert_notice(&hub, "lacks the history before checkpoint");
}
