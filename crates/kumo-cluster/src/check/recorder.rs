//! Sends requests to the nodes, and records each with its response.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::Value;

use super::fault::{Interval, read_clock};
use super::record::{Body, Event, Failure, Lengths, Record, Request};
use crate::client::{NodeClient, Page};

/// A running node must answer every request within this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, so that a connection to a machine that lost power is not reused long afterwards.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// The code of a success whose body or lengths are not as documented.
pub const MALFORMED_RESPONSE: &str = "malformed_response";
/// In the message of a `catching_up` that is about an outcome which a snapshot skipped, and not about the view.
pub const MISSING_OUTCOME_TEXT: &str = "outcome is still being fetched";
/// The same, if the entry was unconfirmed on this node when the snapshot replaced it.
pub const UNVERIFIED_ENTRY_TEXT: &str = "no hub has compared it";
/// In the message of the `catching_up` with which a node that refuses reads answers a retry.
pub const WITHHELD_RECEIPT_TEXT: &str = "is saved, but this node is catching up";
/// In the message of the `catching_up` that a node sends instead of a 404 while it refetches lost checkpoints.
pub const LOST_CHECKPOINT_TEXT: &str = "a checkpoint that damage has taken";
/// In the message of the `catching_up` that a hub sends instead of `pruned`.
pub const RESTORING_OUTCOMES_TEXT: &str = "still restoring the outcomes";

/// How to reach a node. It is an item of `cluster.json`.
#[derive(Deserialize)]
pub struct NodeAddress {
    pub name: String,
    pub api_url: String,
    pub token: String,
}

/// The state that all clients of a run share.
pub struct Recorder {
    /// Hubs first.
    pub clients: Vec<NodeClient>,
    pub hub_count: usize,
    pub record: Mutex<Record>,
    is_stopping: AtomicBool,
    next_key: AtomicU64,
}

impl Recorder {
    /// A node is a hub if its name starts with `hub`.
    pub fn new(mut nodes: Vec<NodeAddress>) -> anyhow::Result<Recorder> {
        let is_hub = |node: &NodeAddress| node.name.starts_with("hub");
        nodes.sort_by_key(|node| (!is_hub(node), node.name.clone()));
        let builder = crate::client::create_client_builder();
        let http = (builder.timeout(REQUEST_TIMEOUT))
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build()?;
        let create_client = |node: &NodeAddress| {
            NodeClient::new(http.clone(), &node.name, &node.api_url, &node.token)
        };
        Ok(Recorder {
            clients: nodes.iter().map(create_client).collect(),
            hub_count: nodes.iter().filter(|node| is_hub(node)).count(),
            record: Mutex::new(Record {
                nodes: nodes.into_iter().map(|node| node.name).collect(),
                ..Record::default()
            }),
            is_stopping: AtomicBool::new(false),
            next_key: AtomicU64::new(0),
        })
    }

    /// Makes every client end after its current request.
    pub fn stop_clients(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Returns a number that no other call returns.
    pub fn allocate_key(&self) -> u64 {
        self.next_key.fetch_add(1, Ordering::Relaxed)
    }

    /// Starts each operation's note with `KEY/LINE`, and records them as one write. Returns the write's key.
    pub fn register_write(&self, operations: Vec<Value>) -> u64 {
        let key = self.allocate_key();
        let add_note = |(line, mut operation): (usize, Value)| {
            let text = operation["note"].as_str().unwrap_or_default();
            operation["note"] = format!("{key}/{line} {text}").trim_end().into();
            operation.to_string()
        };
        let lines = operations.into_iter().enumerate().map(add_note).collect();
        self.record.lock().writes.insert(key, lines);
        key
    }

    /// Asks `node` for the idempotency key of the write `key`. If that fails, the write keeps the client's key.
    pub async fn request_issued_key(&self, node: usize, key: u64) {
        let lines = self.record.lock().writes[&key].clone();
        let request = self.build_post(node, "/v1/idempotency-keys", &lines);
        if let Ok(body) = self.clients[node].fetch_json::<Value>(request).await
            && let Some(text) = body["key"].as_str()
        {
            self.record.lock().issued_keys.insert(key, text.to_owned());
        }
    }

    /// Builds a write of `lines` for `node`, with the idempotency key of the write `key`.
    pub fn build_write(
        &self,
        node: usize,
        key: u64,
        lines: &[String],
        query: &str,
    ) -> RequestBuilder {
        let issued_key = self.record.lock().issued_keys.get(&key).cloned();
        self.build_post(node, &format!("/v1/operations?{query}"), lines)
            .header("idempotency-key", issued_key.unwrap_or(key.to_string()))
    }

    fn build_post(&self, node: usize, path: &str, lines: &[String]) -> RequestBuilder {
        let media_type = match lines.len() {
            1 => "application/json",
            _ => "application/x-ndjson",
        };
        self.clients[node]
            .build_request(Method::POST, path)
            .header(CONTENT_TYPE, media_type)
            .body(lines.join("\n"))
    }

    /// Sends and records `request`, which must be a write or a mismatched retry.
    pub async fn send_write(
        &self,
        node: usize,
        request: Request,
        query: &str,
    ) -> Result<(Lengths, Body), Failure> {
        let (key, lines) = match request {
            Request::Write { key } => (key, self.record.lock().writes[&key].clone()),
            Request::MismatchedRetry { key } => (key, vec![super::MISMATCHED_OPERATION.into()]),
            _ => panic!("{request:?} is no write"),
        };
        let http_request = self.build_write(node, key, &lines, query);
        self.send_request(node, request, false, http_request).await
    }

    /// Sends `http_request`, which is `request` for `node`, and records it.
    pub async fn send_request(
        &self,
        node: usize,
        request: Request,
        is_confirmed_view: bool,
        http_request: RequestBuilder,
    ) -> Result<(Lengths, Body), Failure> {
        let start = read_clock();
        let response = fetch_response(&request, http_request).await;
        self.add_event(node, start, request, is_confirmed_view, response.clone());
        response
    }

    /// Records a request that began at `start` and ends now.
    pub fn add_event(
        &self,
        node: usize,
        start: f64,
        request: Request,
        is_confirmed_view: bool,
        response: Result<(Lengths, Body), Failure>,
    ) {
        let mut record = self.record.lock();
        record.events.push(Event {
            node,
            interval: Interval {
                start,
                end: read_clock(),
            },
            request,
            is_confirmed_view,
            response,
        });
    }
}

async fn fetch_response(
    request: &Request,
    http_request: RequestBuilder,
) -> Result<(Lengths, Body), Failure> {
    let convert_error = |error: reqwest::Error| Failure {
        status: None,
        code: if error.is_timeout() {
            "no_response".into()
        } else {
            "connection_failed".into()
        },
        message: anyhow::Error::from(error).root_cause().to_string(),
    };
    let response = http_request.send().await.map_err(convert_error)?;
    let status = response.status();
    let parse_header = |name| response.headers().get(name)?.to_str().ok()?.parse().ok();
    let headers = parse_header("kumo-confirmed-length").zip(parse_header("kumo-length"));
    let bytes = response.bytes().await.map_err(convert_error)?;
    let create_failure = |code: &str, message: String| Failure {
        status: Some(status.as_u16()),
        code: code.to_owned(),
        message,
    };
    if !status.is_success() {
        let json: Value = serde_json::from_slice(&bytes).unwrap_or_default();
        let get_text = |field: &str| json["error"][field].as_str().unwrap_or_default();
        return Err(create_failure(get_text("code"), get_text("message").into()));
    }
    parse_success(request, headers, &bytes)
        .map_err(|error| create_failure(MALFORMED_RESPONSE, format!("{error:#}")))
}

/// `headers` are the confirmed length and the length, which the body must repeat.
fn parse_success(
    request: &Request,
    headers: Option<(u64, u64)>,
    bytes: &[u8],
) -> anyhow::Result<(Lengths, Body)> {
    let lengths: Lengths = serde_json::from_slice(bytes)?;
    anyhow::ensure!(
        headers == Some((lengths.confirmed_length, lengths.length)),
        "the headers have the lengths {headers:?}, and the body has {lengths:?}"
    );
    let body = match request {
        Request::Digest | Request::BoundedDigest { .. } => {
            Body::Digest(serde_json::from_slice(bytes)?)
        }
        Request::Stock { .. } | Request::Value { .. } => {
            Body::Rows(serde_json::from_slice::<Value>(bytes)?["items"].take())
        }
        _ => Body::Entries(match serde_json::from_slice::<Page<_>>(bytes) {
            Ok(page) => page.items,
            Err(_) => vec![serde_json::from_slice(bytes)?],
        }),
    };
    Ok((lengths, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn success_needs_equal_lengths_in_headers_and_body() {
        let body = br#"{"items":[],"next":null,"confirmed_length":3,"length":5}"#;
        let parse = |headers| parse_success(&Request::History { from: 0 }, headers, body);
        assert!(parse(Some((3, 5))).is_ok());
        assert!(parse(Some((2, 5))).is_err());
        assert!(parse(None).is_err());
    }
}
