//! A device whose wall clock is wrong dates its entries by the time that it has from the hubs.

use kumo_ledger::Ledger;
use kumo_node::{DataDirectory, Node, NodeOptions};
use kumo_view::{Application, ViewKind};
use serde_json::Value;

use crate::reconciliation::{advance_clocks, wait_for_clock_sample};
use crate::support::{TestNode, build_issue, build_receive, wait_until};

const DAY_SECONDS: i64 = 86_400;

fn restart_with_clock_error(node: &mut TestNode, day_count: i64, arguments: &[&str]) {
    assert!(node.terminate());
    let offset = format!("--clock-offset-seconds={}", day_count * DAY_SECONDS);
    node.start(&[arguments, &[&offset]].concat());
    node.wait_until_ready();
}

fn read_notices(node: &TestNode) -> String {
    node.get("/v1/status").body["notices"].to_string()
}

/// Returns the days from the present to the last line of the card.
fn get_last_line_day(node: &TestNode) -> i64 {
    let card = node.get_items("/v1/stock-card?site=camp&item=rice");
    let line = card.as_array().unwrap().last().unwrap();
    let time: jiff::Timestamp = line["time"].as_str().unwrap().parse().unwrap();
    (time.as_second() - jiff::Timestamp::now().as_second() + DAY_SECONDS / 2)
        .div_euclid(DAY_SECONDS)
}

fn start_hub_and_tablet() -> (TestNode, TestNode) {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("camp", "rice", 100)]);
    let tablet = hub.start_member("tablet", &["writer"]);
    wait_for_clock_sample(&tablet);
    (hub, tablet)
}

#[test]
fn a_report_has_the_issues_of_a_device_with_a_wrong_clock() {
    for day_count in [-365, 365] {
        let (hub, mut tablet) = start_hub_and_tablet();
        // Only a second hub shows which of two clocks is ahead.
        let _other_hubs = (day_count > 0).then(|| crate::lost_disks::add_two_hubs(&hub));
        restart_with_clock_error(&mut tablet, day_count, &["--peer", &hub.listen_address]);
        wait_until("the tablet has corrected its clock", || {
            read_notices(&tablet).contains("which its entries get instead")
        });
        tablet.write_confirmed(&[build_issue("camp", "rice", 30)]);
        hub.wait_for_same_view(&tablet);
        assert_eq!(hub.get_items("/v1/reports/site?site=camp")[0]["issued"], 30);
        assert_eq!(get_last_line_day(&hub), 0);
    }
}

#[test]
fn an_offline_device_continues_from_its_last_time_after_its_clock_is_reset() {
    let (_hub, mut tablet) = start_hub_and_tablet();
    tablet.disconnect();
    advance_clocks(&[&tablet], 4 * DAY_SECONDS);
    restart_with_clock_error(&mut tablet, -1000, &[]);
    tablet.write(build_issue("camp", "rice", 30));
    assert_eq!(get_last_line_day(&tablet), 4);
    let seconds = tablet.get("/v1/status").body["seconds_since_hub_contact"].as_f64();
    assert_eq!((seconds.unwrap() / DAY_SECONDS as f64).round(), 4.0);

    restart_with_clock_error(&mut tablet, 0, &[]);
    assert!(!read_notices(&tablet).contains("clock"));
}

#[test]
fn a_device_keeps_its_right_clock_if_its_hub_is_wrong() {
    for day_count in [-365, 365] {
        let (mut hub, mut tablet) = start_hub_and_tablet();
        tablet.disconnect();
        restart_with_clock_error(&mut hub, day_count, &[]);
        tablet.reconnect(&hub);
        wait_until("the tablet has sampled the wrong clock", || {
            read_notices(&tablet).contains("its hub's")
        });
        tablet.write_confirmed(&[build_issue("camp", "rice", 30)]);
        assert_eq!(get_last_line_day(&tablet), 0);
    }
}

#[test]
fn a_new_device_behind_a_wrong_hub_takes_the_time_of_the_other_hubs() {
    let founder = TestNode::start_founder();
    founder.write_confirmed(&[build_receive("camp", "rice", 100)]);
    let mut hubs = crate::lost_disks::add_two_hubs(&founder);
    restart_with_clock_error(&mut hubs[0], 365, &["--peer", &founder.listen_address]);
    let mut tablet = founder.start_member("tablet", &["writer"]);
    tablet.disconnect();
    for day_count in [1000, 0] {
        let peer = ["--peer", &hubs[0].listen_address];
        restart_with_clock_error(&mut tablet, day_count, &peer);
        wait_until("the tablet has the time of most hubs", || {
            let notices = read_notices(&tablet);
            notices.contains("get instead") == (day_count != 0) && !notices.contains("its hub's")
        });
        tablet.write_confirmed(&[build_issue("camp", "rice", 1)]);
        assert_eq!(get_last_line_day(&tablet), 0);
    }
    assert_eq!(
        tablet.get("/v1/status").body["notices"],
        Value::Array(Vec::new())
    );
}

#[test]
fn a_clock_entry_has_evidence_although_the_previous_entry_had_the_same() {
    let mut hub = TestNode::start_with_rules(6);
    assert!(hub.terminate());
    let directory =
        DataDirectory::new(hub.data_directory()).with_runtime_directory(hub.get_path(""));
    let mut options = NodeOptions::default();
    options.settings.listen = "127.0.0.1:0".parse().ok();
    options.settings.discovery = Some(false);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = Node::start(&directory, Ledger, options).unwrap();
        let timeout = std::time::Duration::from_secs(80);
        node.wait_for_view(ViewKind::Latest, timeout, |_| true)
            .await
            .unwrap();
        let operations = vec![Ledger.build_clock_operation(6).unwrap(); 2];
        node.write_operations(operations, Default::default())
            .await
            .unwrap();
        node.shutdown().await.unwrap();
    });
    hub.start(&[]);
    hub.wait_until_ready();
    let history = hub.get_items("/v1/history");
    let operations = history
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| &entry["operation"]);
    let entries =
        Vec::from_iter(operations.filter(|operation| operation["type"] == "clock.verify"));
    assert!(
        entries.len() >= 2
            && entries
                .iter()
                .all(|entry| !entry["observed_clock"].is_null()),
        "{entries:?}"
    );
}
