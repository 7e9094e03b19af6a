//! Authentication, origins, and errors that do not depend on the route.

use reqwest::Method;

use crate::support::{TestNode, send_request};

#[test]
fn every_documented_route_needs_the_token() {
    let node = TestNode::start_founder();
    let document = node.get("/v1/openapi.json").expect_ok();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/operations") && paths.contains_key("/metrics"));
    for (path, methods) in paths {
        for method in methods.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let build_request = || node.build_anonymous_request(method.clone(), path);
            send_request(build_request()).assert_error(401, "unauthorized", "Authorization");
            send_request(build_request().bearer_auth(&node.token[1..])).assert_error(
                401,
                "unauthorized",
                "token",
            );
        }
    }
}

#[test]
fn another_origin_is_refused_even_with_the_token() {
    let node = TestNode::start_founder();
    let send_from = |method, origin: &str| {
        send_request(
            node.build_request(method, "/v1/status")
                .header("origin", origin),
        )
    };
    for origin in ["http://other.example", "null", "http://127.0.0.1:1"] {
        for method in [Method::GET, Method::OPTIONS] {
            let response = send_from(method, origin);
            response.assert_error(403, "forbidden_origin", origin);
            assert!(!response.headers.contains_key("access-control-allow-origin"));
        }
    }
    assert_eq!(send_from(Method::GET, &node.api_url).status, 200);
}

#[test]
fn bad_requests_name_their_cause() {
    let node = TestNode::start_founder();
    node.get("/v1/nothing")
        .assert_error(404, "not_found", "/v1/nothing");
    send_request(node.build_request(Method::PUT, "/v1/stock")).assert_error(
        405,
        "method_not_allowed",
        "PUT",
    );
    for (path, field) in [
        ("/v1/stock?view=newest", "view"),
        ("/v1/stock?limit=0", "limit"),
        ("/v1/stock?limit=10001", "limit"),
        ("/v1/stock?limit=many", "limit"),
        ("/v1/stock?after=%21", "after"),
        ("/v1/stock?sight=north", "sight"),
        ("/v1/tasks?timeout_ms=-1", "timeout_ms"),
        ("/v1/digest?min_confirmed_length=x", "min_confirmed_length"),
        ("/v1/history?from=-1", "from"),
        ("/v1/checkpoints?from=1.5", "from"),
    ] {
        node.get(path).assert_error(400, "bad_request", field);
    }
    assert_eq!(node.get("/v1/stock?limit=10000").status, 200);
}

#[test]
fn node_without_a_view_answers_catching_up() {
    let mut node = TestNode::initialize(&["--name", "hub"]).initialize_peer();
    node.start(&[]);
    assert_eq!(node.get("/v1/status").expect_ok()["state"], "catching_up");
    assert_eq!(node.get("/metrics").status, 200);
    for path in [
        "stock",
        "tasks",
        "history",
        "checkpoints",
        "digest",
        "members",
        "events",
        "kv/a",
    ] {
        node.get(&format!("/v1/{path}"))
            .assert_error(503, "catching_up", "");
    }
    node.get("/v1/stock?min_confirmed_length=1&timeout_ms=10")
        .assert_error(503, "catching_up", "");
    node.post(
        "/v1/operations",
        &crate::support::build_receive("a", "b", 1),
    )
    .assert_error(503, "catching_up", "");
}
