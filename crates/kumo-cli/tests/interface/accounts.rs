//! Read-only tokens, and clerks who sign in with a PIN.

mod admin_role;
mod clerk_rights;
mod supervisors;

use reqwest::Method;
use serde_json::{Value, json};

use crate::ledger_operations::add_fields;
use crate::support::{Response, TestNode, build_receive, send_request};

fn send_with_token(
    node: &TestNode,
    token: &Value,
    method: Method,
    path: &str,
    body: &Value,
) -> Response {
    send_request(
        node.build_anonymous_request(method, path)
            .bearer_auth(token.as_str().unwrap())
            .json(body),
    )
}

#[test]
fn a_read_only_token_writes_through_no_route_and_lasts_until_its_removal() {
    let mut node = TestNode::start_founder();
    let token = node.run_json(&["account", "add", "dashboard"])["token"].take();
    node.kill();
    node.start(&[]);
    node.wait_until_ready();
    let read_arguments = ["stock", "--token", token.as_str().unwrap()];
    node.run_json(&read_arguments);
    for (path, methods) in kumo_http::build_openapi_document()["paths"]
        .as_object()
        .unwrap()
    {
        let saves_nothing = path.starts_with("/v1/drafts/") || path.starts_with("/v1/views");
        for method in methods
            .as_object()
            .unwrap()
            .keys()
            .filter(|method| *method != "get" && !saves_nothing)
        {
            let response = send_with_token(
                &node,
                &token,
                method.to_uppercase().parse().unwrap(),
                path,
                &json!({}),
            );
            response.assert_error(403, "forbidden", "read-only");
        }
    }
    node.run_json(&["account", "remove", "dashboard"]);
    node.assert_command_fails(&read_arguments, b"", "unauthorized");
}

#[test]
fn a_clerk_writes_only_under_the_own_name() {
    let node = TestNode::start_founder();
    let shared_token =
        node.run_json(&["account", "add", "tablet", "--scope", "shared"])["token"].take();
    let add_clerk = ["account", "add", "clerk-1", "--scope", "clerk"];
    node.assert_command_fails(&add_clerk, b"12\n", "4 to 32 digits");
    node.run_text(&add_clerk, b"4711\n");
    let sign_in = |pin| {
        send_with_token(
            &node,
            &shared_token,
            Method::POST,
            "/v1/session",
            &json!({"name": "clerk-1", "pin": pin}),
        )
    };
    let token = sign_in("4711").expect_ok()["token"].take();
    let write = |token, operation| {
        send_with_token(&node, token, Method::POST, "/v1/operations", &operation)
    };
    let build_write = |operator| {
        add_fields(
            build_receive("north", "rice", 1),
            json!({"operator": operator}),
        )
    };
    write(&shared_token, build_write("clerk-1")).assert_error(403, "forbidden", "signs in");
    for operation in [build_write("clerk-2"), build_receive("north", "rice", 1)] {
        write(&token, operation).assert_error(403, "forbidden", "`operator` must be \"clerk-1\"");
    }
    write(&token, json!({"type": "batch", "operator": "clerk-1", "operations": [{"type": "item.set", "item": "rice"}]})).assert_error(403, "forbidden", "item.set");
    send_with_token(&node, &token, Method::POST, "/v1/accounts", &json!({})).assert_error(
        403,
        "forbidden",
        "api-token",
    );
    write(&token, build_write("clerk-1")).expect_ok();
    assert_eq!(
        node.get_items("/v1/stock-card?site=north&item=rice")[0]["operator"],
        "clerk-1"
    );
    for _ in 0..5 {
        sign_in("0000").assert_error(403, "wrong_pin", "clerk-1");
    }
    let response = sign_in("4711");
    let delay = response.headers["retry-after"].to_str().unwrap();
    response.assert_error(429, "locked_out", &format!("retry in {delay} s"));
    node.run_text(&add_clerk, b"0815\n");
    write(&token, build_write("clerk-1")).assert_error(401, "unauthorized", "token");
    sign_in("0815").expect_ok();
}
