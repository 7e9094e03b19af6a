//! Authentication, origins, and errors that do not depend on the route.

use std::io::{Read, Write};
use std::net::TcpStream;

use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::{TIMEOUT, TestNode, send_request, wait_until};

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
        ("/v1/stock?item=th%E9", "item"),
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

/// Opens a connection and sends the head of a request, with `headers` after the token.
fn send_head(node: &TestNode, request_line: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node.api_url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let head = format!(
        "{request_line} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {}\r\n{headers}\r\n",
        node.token
    );
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

fn read_status(mut stream: &TcpStream) -> String {
    let mut prefix = [0; 12];
    stream.read_exact(&mut prefix).unwrap();
    String::from_utf8_lossy(&prefix[9..]).into_owned()
}

#[test]
fn oversized_body_is_refused_by_its_declared_length() {
    let node = TestNode::start_founder();
    let stream = send_head(
        &node,
        "POST /v1/operations",
        "content-length: 99999999999\r\n",
    );
    assert_eq!(read_status(&stream), "413");
}

#[test]
fn requests_beyond_the_concurrency_limit_are_refused_until_others_end() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .unwrap();
    let node = TestNode::start_founder();
    let open_stream = || {
        Some(send_head(&node, "GET /v1/events", "")).filter(|stream| read_status(stream) == "200")
    };
    let streams: Vec<_> = std::iter::from_fn(open_stream).take(5_000).collect();
    // Opening a stream takes two permits for a moment.
    assert_eq!(streams.len(), 4_095);
    node.get("/v1/events")
        .assert_error(429, "overloaded", "4096");
    drop(streams);
    wait_until("a new stream is admitted", || open_stream().is_some());
}

#[test]
fn a_client_that_sends_its_whole_body_first_receives_the_error() {
    const BODY_BYTES: usize = 32 << 20;
    let node = TestNode::start_founder();
    for (token, pause_ms, expected) in [("wrong", 0, "401"), (&node.token, 1500, "413")] {
        let mut stream = TcpStream::connect(node.api_url.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        write!(stream, "POST /v1/operations HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {BODY_BYTES}\r\n\r\n").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(pause_ms));
        stream.write_all(&vec![b' '; BODY_BYTES]).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert_eq!(response.split(' ').nth(1), Some(expected), "{response}");
    }
}
