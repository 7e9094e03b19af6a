//! An admin's node that is too old for the rules would accept revoked invitations after their raise.

use serde_json::json;

use crate::formats::start_with_first_rules;
use crate::support::wait_until;

#[test]
fn the_rules_are_raised_only_once_every_admin_has_reported_this_release() {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    let member = json!({"name": "tablet", "roles": ["admin", "writer"]});
    hub.post("/v1/members?timeout_ms=60000", &member)
        .expect_ok();
    let laptop = hub.start_member("laptop", &["admin"]);
    for admin in [&hub, &laptop] {
        (admin.post("/v1/rules/upgrade", &json!({}))).assert_error(409, "old_admin", r#""tablet""#);
    }
    assert_eq!(hub.get("/v1/status").expect_ok()["rules_version"], 1);

    let _tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    wait_until("the hub raises the rules", || {
        hub.post("/v1/rules/upgrade", &json!({})).status < 300
    });
}
