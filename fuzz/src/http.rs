//! Requests to the HTTP API of a node in this process.

use std::cell::RefCell;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use kumo_ledger::{Ledger, parse_recorded_operation};
use kumo_log::LogId;
use kumo_node::{DataDirectory, Identity, Node, NodeOptions, Settings, WriteOptions};
use kumo_view::ViewKind;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tower::ServiceExt;

use crate::seeds::{LATER_OPERATIONS, OPERATIONS};

/// Starts an input that is a device's query to its hub, or the hub's answer.
pub(crate) const HUB_QUERY_PREFIX: &str = "HUB ";
/// Starting a node takes as long as many requests, but its history must stay short.
const INPUTS_PER_NODE: usize = 500;
/// An input may ask for an event stream or a long wait, which is abandoned after this time.
const INPUT_TIMEOUT: Duration = Duration::from_millis(50);
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// Reads that render what an input wrote.
const READ_PATHS: [&str; 8] = [
    "/v1/history",
    "/v1/stock",
    "/v1/stock-card?site=north&item=rice",
    "/v1/kv",
    "/v1/tasks",
    "/v1/conflicts",
    "/v1/members",
    "/v1/status",
];

struct Server {
    node: Node,
    router: Router,
    /// The node's log, which replaces `$LOG` in a path or a body.
    log: LogId,
    input_count: usize,
    runtime: Runtime,
    _root: TempDir,
}

thread_local! {
    static SERVER: RefCell<Option<Server>> = const { RefCell::new(None) };
}

/// Sends `input` as a request: `METHOD PATH`, header lines, an empty line and the body.
pub fn check_http(input: &[u8]) {
    let mut server = SERVER.take().unwrap_or_else(Server::start);
    if let Some(query) = input.strip_prefix(HUB_QUERY_PREFIX.as_bytes()) {
        let check = async { timeout(INPUT_TIMEOUT, check_hub_query(&server.node, query)).await };
        let _ = server.runtime.block_on(check);
    } else if let Some(request) = parse_request(input, server.log) {
        server.runtime.block_on(server.check_request(request));
        server.input_count += 1;
    }
    match server.input_count < INPUTS_PER_NODE {
        true => SERVER.set(Some(server)),
        false => server.runtime.block_on(server.node.shutdown()).unwrap(),
    }
}

fn parse_request(input: &[u8], log: LogId) -> Option<Request<Body>> {
    let head_length = input.windows(2).position(|pair| pair == b"\n\n");
    let (head, body) = input.split_at(head_length.unwrap_or(input.len()));
    let mut lines = head.split(|byte| *byte == b'\n');
    let (method, path) = str::from_utf8(lines.next()?).ok()?.split_once(' ')?;
    let mut request = Request::builder()
        .method(method)
        .uri(path.replace("$LOG", &log.to_string()))
        .header("authorization", "Bearer token");
    for line in lines {
        let (name, value) = line.split_at(line.iter().position(|byte| *byte == b':')?);
        request = request.header(name, value[1..].trim_ascii());
    }
    let body = body.get(2..).unwrap_or_default();
    let body = str::from_utf8(body).map_or(body.to_vec(), |text| {
        text.replace("$LOG", &log.to_string()).into()
    });
    request.body(body.into()).ok()
}

impl Server {
    fn start() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory =
            DataDirectory::new(root.path().join("node")).with_runtime_directory(root.path());
        let settings = Settings {
            listen: Some("127.0.0.1:0".parse().unwrap()),
            discovery: Some(false),
            ..Settings::default()
        };
        let identity = Identity::generate_founder("hub", &Ledger).unwrap();
        directory.initialize(&identity, &settings).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().build().unwrap();
        let (node, log) = runtime.block_on(async {
            let node = Node::start(&directory, Ledger, NodeOptions::default()).unwrap();
            let view = node.wait_for_view(ViewKind::Latest, READ_TIMEOUT, |_| true);
            view.await.unwrap();
            // The later operations end with policies, which would refuse most writes.
            let operations = (OPERATIONS.iter().chain(&LATER_OPERATIONS[..9]))
                .map(|json| parse_recorded_operation(json.as_bytes()).unwrap());
            let options = WriteOptions {
                precheck: false,
                ..WriteOptions::default()
            };
            let saved = node
                .write_operations(operations.collect(), options)
                .await
                .unwrap();
            (node, saved.first.log)
        });
        Self {
            router: kumo_http::build_router(node.clone(), "token".into()),
            node,
            log,
            input_count: 0,
            runtime,
            _root: root,
        }
    }

    async fn check_request(&self, request: Request<Body>) {
        let is_read = request.method().is_safe();
        let status = timeout(INPUT_TIMEOUT, self.send_request(request)).await;
        if is_read || status.is_ok_and(|status| !status.is_success()) {
            return;
        }
        for path in READ_PATHS {
            let request = parse_request(format!("GET {path}").as_bytes(), self.log).unwrap();
            let status = timeout(READ_TIMEOUT, self.send_request(request)).await;
            assert_eq!(status, Ok(StatusCode::OK), "{path}");
        }
    }

    /// Returns the status of the response, after checking its form.
    async fn send_request(&self, request: Request<Body>) -> StatusCode {
        let has_api_body = request.method() != "HEAD" && request.uri().path().starts_with("/v1/");
        let response = self.router.clone().oneshot(request).await.unwrap();
        let (head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let status = head.status;
        assert!(![500, 507].contains(&status.as_u16()), "{status}: {body:?}");
        let media_type = head.headers.get("content-type");
        if has_api_body && media_type.is_some_and(|value| value == "application/json") {
            // A stored number may exceed the range of a float, so only an error is parsed to a value.
            let parsed = serde_json::from_slice::<&serde_json::value::RawValue>(&body);
            assert!(parsed.is_ok(), "{parsed:?}: {body:?}");
        }
        if has_api_body && !status.is_success() && !head.headers.contains_key("allow") {
            let error: Value = serde_json::from_slice(&body).unwrap_or_default();
            assert!(error["error"]["code"].is_string(), "{status}: {body:?}");
        }
        status
    }
}

/// Returns whether the hub `node` answers `query` about its confirmed history.
async fn check_hub_query(node: &Node, query: &[u8]) -> bool {
    let reader = node.read_view(kumo_view::ViewKind::Confirmed).unwrap();
    let request = [&reader.confirmed_length().to_le_bytes(), query].concat();
    node.answer_search(request.into()).await.is_some()
}

#[test]
fn hub_query_seeds_are_valid() {
    let server = Server::start();
    for query in crate::seeds::generate_hub_queries() {
        let check = check_hub_query(&server.node, query.as_bytes());
        assert!(server.runtime.block_on(check), "{query}");
    }
    server.runtime.block_on(server.node.shutdown()).unwrap();
}
