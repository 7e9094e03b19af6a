//! The end of a run: waits until all nodes agree, and reads the final order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kumo_log::EntryId;
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::admin::Admins;
use super::record::{Body, Entry, Event, Failure, Request};
use super::recorder::{Recorder, WITHHELD_RECEIPT_TEXT};
use crate::client::{MAX_PAGE_SIZE, NodeClient, Page};
use crate::tasks::map_concurrently;

const POLL_INTERVAL: Duration = Duration::from_millis(300);
const MAX_PAGES_IN_FLIGHT: usize = 8;
const MAX_RECEIPTS_IN_FLIGHT: usize = 256;
const MAX_DESCRIBED_NODES: usize = 8;

/// Waits up to `timeout` until every node has confirmed all that it holds, at one length, and every
/// hub votes and has all history. Records the failure, or both digests of every node.
pub async fn wait_for_convergence(
    recorder: &Arc<Recorder>,
    admins: &Admins,
    timeout: Duration,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        let has_members = admins.restore_members().await;
        let states = map_concurrently(0..recorder.clients.len(), usize::MAX, |node| {
            let recorder = recorder.clone();
            async move { Ok(read_final_length(&recorder, node).await) }
        });
        let states = states.await?;
        let length = states.iter().flatten().max().copied();
        let lagging = (0..states.len()).filter(|&node| length.is_none() || states[node] != length);
        let lagging: Vec<usize> = lagging.collect();
        if has_members && lagging.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            let mut message = format!(
                "{} nodes have not converged at length {length:?} after {timeout:?} \
                 (original members restored: {has_members})",
                lagging.len()
            );
            for &node in lagging.iter().take(MAX_DESCRIBED_NODES) {
                let client = &recorder.clients[node];
                let status = client.get_json::<Value>("/v1/status").await;
                let status = status.map_or_else(|error| error.to_string(), |json| json.to_string());
                message += &format!("\n  {}: {status}", client.get_name());
            }
            recorder.record.lock().run_failures.push(message);
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the length of the node's order if the node has nothing left to do.
async fn read_final_length(recorder: &Recorder, node: usize) -> Option<u64> {
    let client = &recorder.clients[node];
    let status: Value = client.get_json("/v1/status").await.ok()?;
    (status["own_unconfirmed_count"] == 0).then_some(())?;
    if node < recorder.hub_count {
        (status["confirmer_state"] == "current").then_some(())?;
        client.get_json::<Value>("/v1/history?limit=1").await.ok()?;
    }
    let mut digests = Vec::new();
    for view in ["confirmed", "latest"] {
        let request = client.build_request(Method::GET, format_args!("/v1/digest?view={view}"));
        match (recorder.send_request(node, Request::Digest, view == "confirmed", request)).await {
            Ok((_, Body::Digest(digest))) => digests.push(digest),
            _ => return None,
        }
    }
    (digests[0].length == digests[1].length).then_some(digests[0].length)
}

/// A request that got no receipt, and is repeated once the nodes agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PostponedRequest {
    Receipt(EntryId),
    Write(u64),
}

fn find_postponed_request(event: &Event) -> Option<PostponedRequest> {
    let failure = event.response.as_ref().err()?;
    match event.request {
        Request::Receipt { id } if is_postponed(failure) || failure.status == Some(404) => {
            Some(PostponedRequest::Receipt(id))
        }
        Request::Write { key }
            if failure.is_outcome_skipped() || failure.message.contains(WITHHELD_RECEIPT_TEXT) =>
        {
            Some(PostponedRequest::Write(key))
        }
        _ => None,
    }
}

/// Repeats each [`PostponedRequest`], and records a failure if one still gets `catching_up` after
/// `timeout`. Returns whether one was a write, which a node that has lost its key saves again.
pub async fn repeat_postponed_requests(
    recorder: &Arc<Recorder>,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let requests: BTreeSet<_> = (recorder.record.lock().events.iter())
        .filter_map(|event| Some((event.node, find_postponed_request(event)?)))
        .collect();
    let has_write =
        (requests.iter()).any(|(_, request)| matches!(request, PostponedRequest::Write(_)));
    let deadline = Instant::now() + timeout;
    let tasks = map_concurrently(requests, MAX_RECEIPTS_IN_FLIGHT, |(node, request)| {
        let recorder = recorder.clone();
        async move {
            wait_for_receipt(&recorder, node, request, deadline).await;
            Ok(())
        }
    });
    tasks.await.map(|_| has_write)
}

fn is_postponed(failure: &Failure) -> bool {
    failure.code == "catching_up"
}

async fn wait_for_receipt(
    recorder: &Recorder,
    node: usize,
    postponed: PostponedRequest,
    deadline: Instant,
) {
    let client = &recorder.clients[node];
    let send_request = || {
        let (request, http_request) = match postponed {
            PostponedRequest::Receipt(id) => (
                Request::Receipt { id },
                client.build_request(Method::GET, format_args!("/v1/operations/{id}")),
            ),
            PostponedRequest::Write(key) => {
                let lines = recorder.record.lock().writes[&key].clone();
                let http_request = recorder.build_write(node, key, &lines, "precheck=false");
                (Request::Write { key }, http_request)
            }
        };
        recorder.send_request(node, request, false, http_request)
    };
    while send_request().await.as_ref().is_err_and(is_postponed) {
        if Instant::now() > deadline {
            let message = format!("{} still postpones {postponed:?}", client.get_name());
            return recorder.record.lock().run_failures.push(message);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Records the checkpoints and the confirmed order. Each page comes from the next hub that has it.
pub async fn fetch_final_order(recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    let hubs = &recorder.clients[..recorder.hub_count];
    let mut checkpoints = Vec::new();
    for hub in hubs {
        let status = hub.get_status().await.unwrap_or_default();
        let indexes = checkpoints.len() as u64..status.checkpoint_count;
        checkpoints.extend(fetch_range(hubs, "checkpoints", indexes).await?);
    }
    let get_length = |last: &super::record::Checkpoint| last.confirmed_length;
    let length = checkpoints.last().map_or(0, get_length);
    let starts = (0..length).step_by(MAX_PAGE_SIZE).enumerate();
    let pages = map_concurrently(starts, MAX_PAGES_IN_FLIGHT, |(index, start)| {
        let mut hubs = hubs.to_vec();
        hubs.rotate_left(index % recorder.hub_count);
        let positions = start..length.min(start + MAX_PAGE_SIZE as u64);
        async move { fetch_range::<Entry>(&hubs, "history", positions).await }
    });
    let history = pages.await?.into_iter().flatten().collect();
    let mut record = recorder.record.lock();
    (record.history, record.checkpoints) = (history, checkpoints);
    Ok(())
}

async fn fetch_range<T: DeserializeOwned>(
    hubs: &[NodeClient],
    route: &str,
    range: std::ops::Range<u64>,
) -> anyhow::Result<Vec<T>> {
    let (mut items, mut start) = (Vec::new(), range.start);
    for hub in hubs {
        while start < range.end {
            let limit = (range.end - start).min(MAX_PAGE_SIZE as u64);
            let path = format!("/v1/{route}?view=confirmed&from={start}&limit={limit}");
            match hub.get_json::<Page<T>>(path).await {
                Ok(page) if !page.items.is_empty() => {
                    start += page.items.len() as u64;
                    items.extend(page.items);
                }
                _ => break,
            }
        }
    }
    ensure!(start >= range.end, "no hub serves {route} from {start}");
    Ok(items)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;
    use crate::check::recorder::{MISSING_OUTCOME_TEXT, NodeAddress};

    /// Postpones the first `postponed_count` requests, each of which ends with `}`, and answers the others.
    async fn serve_retries(listener: TcpListener, postponed_count: usize) {
        for request_index in 0.. {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            stream.read_until(b'}', &mut Vec::new()).await.unwrap();
            let (status, body) = match request_index < postponed_count {
                true => (
                    503,
                    serde_json::json!({"error": {"code": "catching_up", "message": MISSING_OUTCOME_TEXT}}),
                ),
                false => (
                    200,
                    serde_json::json!({"items": [], "next": null, "confirmed_length": 0, "length": 0}),
                ),
            };
            let headers = "connection: close\r\nkumo-confirmed-length: 0\r\nkumo-length: 0";
            let response = format!("HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).await.unwrap();
            stream.shutdown().await.unwrap();
            tokio::io::copy(&mut stream, &mut tokio::io::sink())
                .await
                .unwrap();
        }
    }

    #[tokio::test]
    async fn postponed_retry_is_repeated_until_it_is_answered_or_fails_the_run() {
        for (timeout, expected_results, failure_count) in [
            (Duration::from_secs(600), &[false, false, true][..], 0),
            (Duration::ZERO, &[false, false], 1),
        ] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let node = NodeAddress {
                name: "device".into(),
                api_url: format!("http://{}", listener.local_addr().unwrap()),
                token: "token".into(),
            };
            tokio::spawn(serve_retries(listener, 2));
            let recorder = Arc::new(Recorder::new(vec![node]).unwrap());
            let (key, lines) = (0, vec!["{}".to_owned()]);
            let http_request = recorder.build_write(0, key, &lines, "");
            recorder.record.lock().writes.insert(key, lines);
            let response = recorder.send_request(0, Request::Write { key }, false, http_request);
            response.await.unwrap_err();

            assert!(repeat_postponed_requests(&recorder, timeout).await.unwrap());
            let record = recorder.record.lock();
            let results = Vec::from_iter(record.events.iter().map(|event| event.response.is_ok()));
            assert_eq!(results, expected_results);
            assert_eq!(record.run_failures.len(), failure_count);
        }
    }
}
