//! What a device verifies when it knows only the database id. `tests/cluster/snapshots` has the other cases.

use serde_json::json;

use crate::support::{TestNode, build_receive, wait_until};

#[test]
fn a_new_device_verifies_a_snapshot_from_another_device_across_confirmer_changes() {
    let mut founder = TestNode::start_founder();
    let mut hub = founder.start_member("hub-1", &["writer"]);
    let set_roles = |name: &str, node: &TestNode, roles: &[&str]| {
        let member =
            json!({"name": name, "public_key": node.identity["public_key"], "roles": roles});
        wait_until("the change is confirmed", || {
            founder.post("/v1/members", &member).status == 200
        });
    };
    set_roles("hub-1", &hub, &["confirmer", "writer"]);
    set_roles("hub", &founder, &["admin", "writer"]);
    let mut device = founder.initialize_peer();
    set_roles("tablet", &device, &["writer"]);
    hub.write_confirmed(&[build_receive("north", "rice", 5)]);
    hub.write_until_snapshot();
    let supplier = founder.start_member("supplier", &["writer"]);
    founder.kill();
    hub.kill();

    device.start(&["--site", "supplier", "--peer", &supplier.listen_address]);
    device.wait_for_same_view(&supplier);
    let status = device.get("/v1/status").expect_ok();
    assert_eq!(status["counters"]["snapshot_jumps"], 1, "{status}");
    assert_eq!(device.get_items("/v1/stock")[0]["quantity"], 5);
}
