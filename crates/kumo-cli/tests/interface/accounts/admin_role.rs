//! An admin's node uses its role only for a write that needed it, and never for a clerk.

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, send_request};

fn build_task(name: &str) -> Value {
    json!({"type": "task.create", "task": name, "site": "north", "title": ""})
}

#[test]
fn an_instance_gives_a_clerk_no_admin_role() {
    let hub = TestNode::start_founder();
    let device = hub.start_member("tablet", &["writer"]);
    device.write_confirmed(&[
        build_receive("north", "rice", 10),
        json!({"type": "stock.reserve", "reservation": "r", "site": "north", "item": "rice", "quantity": 3}),
        build_task("t"),
        json!({"type": "task.claim", "task": "t"}),
    ]);
    hub.wait_for_same_view(&device);
    let account = json!({"name": "amina", "scope": "clerk", "pin": "4711"});
    hub.post("/v1/accounts", &account).expect_ok();
    let session = hub.post("/v1/session", &json!({"name": "amina", "pin": "4711"}));
    let token = session.expect_ok()["token"].take();
    for (mut operation, path) in [
        (json!({"type": "task.complete", "task": "t"}), "/v1/tasks"),
        (
            json!({"type": "stock.release", "reservation": "r"}),
            "/v1/reservations",
        ),
    ] {
        operation["instance"] =
            hub.get_items(&format!("{path}?instances=true"))[0]["instance"].take();
        operation["operator"] = "amina".into();
        let request = hub.build_anonymous_request(Method::POST, "/v1/operations");
        send_request(
            request
                .bearer_auth(token.as_str().unwrap())
                .json(&operation),
        )
        .assert_error(403, "forbidden", "clerk");
    }
}

#[test]
fn an_admin_that_releases_its_own_claim_removes_no_other() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&["own", "other"].map(build_task));
    let build_change = |change: &str, task: &str| json!({"type": change, "task": task});
    hub.write_confirmed(&[build_change("task.claim", "other")]);
    let mut laptop = hub.start_member("laptop", &["writer", "admin"]);
    laptop.disconnect();
    laptop.write(build_change("task.claim", "own"));
    for task in ["own", "other"] {
        laptop.write(build_change("task.release", task));
    }
    hub.write_confirmed(&[build_change("task.claim", "own")]);
    laptop.reconnect(&hub);
    let tasks = hub.get_items("/v1/tasks");
    assert_eq!(
        crate::audit::list_fields(tasks.as_array().unwrap(), "owner"),
        json!([null, "hub"])
    );
}
