//! A device that returns after two periods.

use serde_json::json;

use crate::support::{TestNode, build_receive};

#[test]
fn the_status_reports_an_outdated_backlog_on_its_device_and_the_hub() {
    let mut hub = TestNode::initialize(&["--name", "hub", "--period-entries", "100"]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    let mut truck = hub.start_member("truck", &["writer"]);
    truck.disconnect();
    truck.write(build_receive("camp", "rice", 5));
    for _ in 0..2 {
        hub.write_confirmed(&vec![build_receive("depot", "rice", 1); 100]);
    }
    assert_eq!(hub.run_json(&["status"])["notices"], json!([]));
    truck.reconnect(&hub);
    for node in [&hub, &truck] {
        let text = node.run_text(&["status"], b"");
        assert!(
            text.contains("an outdated backlog of truck has merged"),
            "{text}"
        );
    }
}
