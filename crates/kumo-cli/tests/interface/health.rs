//! `kumo health`, `GET /v1/health`, their metrics and the alert rules.

use serde_json::{Value, json};

use crate::support::{TRANSIENT_CHANGE_CODES, TestNode, build_issue, build_receive, wait_until};

const ALERT_RULES: &str = include_str!("../../../../deploy/prometheus-rules.yml");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");

fn start_hubs() -> [TestNode; 3] {
    let founder = TestNode::start_founder();
    let [first, second] = ["hub-1", "hub-2"].map(|name| {
        let hub = founder.start_member(name, &["writer"]);
        let member = json!({"name": name, "public_key": hub.identity["public_key"], "roles": ["writer", "confirmer", "admin"]});
        founder.post_until_accepted("/v1/members", &member, TRANSIENT_CHANGE_CODES);
        hub
    });
    [founder, first, second]
}

fn read_health(hub: &TestNode) -> Value {
    hub.get("/v1/health?threshold_seconds=1").body
}

fn wait_for_findings(hub: &TestNode, codes: &[&str]) -> Value {
    let mut health = Value::Null;
    wait_until(&format!("the findings are {codes:?}"), || {
        health = read_health(hub);
        let findings = health["findings"].as_array();
        findings.is_some_and(|findings| findings.iter().map(|finding| &finding["code"]).eq(codes))
    });
    health
}

fn read_metrics(hub: &TestNode) -> String {
    hub.get("/metrics").expect_ok().as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_metrics(hub: &TestNode, samples: &[&str]) {
    let text = read_metrics(hub);
    for sample in samples {
        assert!(
            text.lines().any(|line| line == *sample),
            "{sample} is not in {text}"
        );
    }
}

fn assert_named_metrics_are_exported(hub: &TestNode) {
    let metrics = read_metrics(hub);
    for text in [ALERT_RULES, MANUAL] {
        let words =
            text.split(|character: char| !character.is_ascii_lowercase() && character != '_');
        let names = Vec::from_iter(words.filter(|word| word.starts_with("kumo_")));
        assert!(names.len() >= 20, "{names:?}");
        for name in names {
            assert!(
                metrics.contains(&format!("# TYPE {name} ")),
                "{name} is not in {metrics}"
            );
        }
    }
}

fn export_bundle(hub: &TestNode, arguments: &[&str]) {
    let path = hub.get_path("bundle");
    hub.run_json(&[&["bundle", "export", path.to_str().unwrap()], arguments].concat());
}

#[test]
fn nothing_looks_healthy_with_a_dead_hub_and_its_backup_stays_known() {
    let [hub, other_hub, mut failing_hub] = start_hubs();
    wait_for_findings(&hub, &["no_backup"]);
    export_bundle(&failing_hub, &["--from-checkpoint", "1"]);
    assert_eq!(
        read_health(&failing_hub)["seconds_since_backup"],
        Value::Null
    );
    export_bundle(&failing_hub, &[]);
    for hub in [&hub, &other_hub] {
        assert_eq!(wait_for_findings(hub, &[])["state"], "healthy");
    }
    assert!(
        hub.run_text(&["health"], b"")
            .contains("3 of 3 vote; 1 more may fail")
    );
    assert_metrics(&hub, &["kumo_quorum_margin 1", "kumo_problems 0"]);

    failing_hub.kill();
    for hub in [&hub, &other_hub] {
        wait_until("the status names the dead hub", || {
            hub.run_text(&["status"], b"")
                .contains("unreachable: \"hub-2\"")
        });
        let health = wait_for_findings(hub, &["unreachable_hubs"]);
        assert_eq!(
            [&health["state"], &health["hubs"][2]["state"]],
            ["problem", "unreachable"]
        );
        assert!(health["seconds_since_backup"].is_u64(), "{health}");
        hub.assert_command_fails(
            &["health"],
            b"",
            "\"hub-2\"; the loss of one more stops confirmation",
        );
        let samples = [
            "kumo_quorum_margin 0",
            "kumo_problems 1",
            "kumo_hub_voting{hub=\"hub-2\"} 0",
        ];
        assert_metrics(hub, &samples);
    }

    // A rebooted hub may not vote while another is down, although its link works.
    drop(other_hub);
    failing_hub.runtime_name = "rebooted";
    failing_hub.start(&["--peer", &hub.listen_address]);
    let health = wait_for_findings(&hub, &["no_quorum", "unreachable_hubs", "hubs_not_voting"]);
    assert_eq!(health["quorum_margin"], -1);
    failing_hub.trust_disk_after_catch_up();
    assert_eq!(
        wait_for_findings(&hub, &["unreachable_hubs"])["quorum_margin"],
        0
    );
}

#[test]
fn a_hub_lists_the_camps_of_another_and_exports_each_metric_of_the_rules_and_the_manual() {
    let [hub, camp_hub, _last_hub] = start_hubs();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    let mut current_tablet = hub.start_member("current", &["writer"]);
    tablet
        .get("/v1/health")
        .assert_error(403, "not_confirmer", "no hub");
    tablet
        .post("/v1/backups", &json!({}))
        .assert_error(403, "not_confirmer", "no hub");
    assert!(tablet.terminate());
    let settings = "configured_peers_only = true\nuplink_budget_mb_per_day = 0.01";
    std::fs::write(tablet.data_directory().join("kumo.toml"), settings).unwrap();
    tablet.start(&["--site", "camp \"1\"", "--peer", &camp_hub.listen_address]);
    wait_until("the camp has a budget", || {
        let items = hub.get_items("/v1/fleet?search=tablet");
        items[0]["site"] == "camp \"1\"" && tablet.get("/v1/status").body["quorum"] == true
    });
    let build_put = |index: u128| json!({"type": "kv.put", "key": index.to_string(), "value": format!("{:x}", (index | 1 << 40).wrapping_pow(41))});
    hub.write_confirmed(&Vec::from_iter((0..10_000).map(build_put)));
    current_tablet.wait_for_same_view(&hub);

    let list_sites = || {
        let health = read_health(&hub);
        Value::from_iter(health["sites"].as_array().unwrap().iter().map(|site| {
            json!([
                site["site"],
                site["lag_seconds"] != 0,
                site["has_budget"],
                site["silent"]
            ])
        }))
    };
    wait_until("only the camp with a budget lags", || {
        list_sites() == json!([["camp \"1\"", true, true, false]])
    });
    current_tablet.kill();
    wait_until("a site is silent", || {
        read_health(&hub)["silent_site_count"] == 1
    });
    assert_named_metrics_are_exported(&hub);
    let metrics = read_metrics(&hub);
    assert!(
        metrics.contains(r#"kumo_site_lag_seconds{site="camp \"1\""} "#),
        "{metrics}"
    );
    tablet.run_json(&["sync"]);
    wait_until("no camp lags", || {
        list_sites() == json!([["current", false, false, true]])
    });

    tablet.kill();
    wait_until("both sites are silent", || {
        read_health(&hub)["silent_site_count"] == 2
    });
    wait_for_findings(&camp_hub, &["silent_sites", "silent_devices", "no_backup"]);
    assert_metrics(
        &hub,
        &[
            "kumo_connected_devices 0",
            "kumo_devices 2",
            "kumo_silent_sites 0",
        ],
    );
}

#[test]
fn open_work_is_counted_and_a_backup_gets_old() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    hub.write_confirmed(&[build_receive("camp", "rice", 5)]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    tablet.write(build_issue("camp", "rice", 5));
    let flagged = json!({"type": "stock.receive", "site": "camp", "item": "oil", "quantity": 1, "requests_recount": true});
    hub.write_confirmed(&[build_issue("camp", "rice", 5), flagged]);
    tablet.reconnect(&hub);
    let directory = hub.get_path("backups");
    std::fs::create_dir(&directory).unwrap();
    hub.run_json(&["bundle", "export", directory.to_str().unwrap()]);
    wait_for_findings(&hub, &["no_margin", "open_conflicts", "recounts"]);
    let version = format!(
        "kumo_version_members{{version=\"{}\"}} 2",
        env!("CARGO_PKG_VERSION")
    );
    assert_metrics(
        &hub,
        &["kumo_open_conflicts 1", "kumo_recount_rows 1", &version],
    );

    let advance = hub.build_request(reqwest::Method::PUT, "/v1/clock");
    crate::support::send_request(advance.json(&json!({"advance_seconds": 3 * 86_400}))).expect_ok();
    let health = wait_for_findings(
        &hub,
        &["no_margin", "open_conflicts", "recounts", "old_backup"],
    );
    assert_eq!(health["findings"][3]["count"], 3);
}
