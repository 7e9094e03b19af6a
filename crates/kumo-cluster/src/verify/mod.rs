//! Verifies a cluster after its writers have stopped.
//!
//! Every saved operation must be in the order exactly once and unchanged, after its heads; all peers
//! must have equal digests; and every outcome and the view must equal those of a plain replay.

mod history;
pub(crate) mod model;
pub(crate) mod operation;
mod saved;

use std::collections::{HashMap, VecDeque};
use std::ops::{Range, RangeTo};
use std::time::Duration;

use anyhow::{Context, ensure};
use kumo_log::LogId;
use kumo_view::Periods;
use kumo_view::reference::Replay;
use reqwest::Method;
use tokio::sync::mpsc;
use tokio::time::sleep;

pub use history::LogSummary;
pub(crate) use history::format_replay_hash;
use history::{HistoryChecker, HistoryItem};
use model::Model;
pub(crate) use saved::FingerprintsByLog;
pub use saved::{SavedOperations, read_batch};

use crate::client::{ClientError, ClientResult, Digest, MAX_PAGE_SIZE, NodeClient, repeat_until};
use crate::launcher::Cluster;

const MAX_PAGES_IN_FLIGHT: usize = 8;
const DIGEST_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a successful verification saw.
pub struct Verification {
    /// The digest of every peer.
    pub digest: Digest,
    /// The number of rows of the view, conflicts included.
    pub row_count: usize,
    /// The plain replay of the order.
    pub replay: Replay<'static>,
    /// The periods at its end.
    pub periods: Periods,
    /// The lines of the hubs' `stock.reconcile` entries.
    pub reconciled_line_count: usize,
    /// The length of the order after the last of those and of the hubs' corrections of counts, or 0.
    pub reconciled_length: u64,
    /// Counts per log.
    pub logs: HashMap<LogId, LogSummary>,
}

/// Verifies `cluster`, whose nodes must all be running and connected, against `saved`, which must
/// have every operation that was ever written to it. Waits without limit for everything to be
/// confirmed, so the caller needs a timeout.
pub async fn verify_cluster(
    cluster: &Cluster,
    saved: &SavedOperations,
) -> anyhow::Result<Verification> {
    let digest = compare_digests(cluster).await?;
    verify_history(cluster, cluster.list_hubs(), digest, saved).await
}

/// Verifies the latest view of `sources`, which all have `digest`, against `saved`.
pub async fn verify_history(
    cluster: &Cluster,
    sources: Range<usize>,
    digest: Digest,
    saved: &SavedOperations,
) -> anyhow::Result<Verification> {
    check_history(cluster, sources, digest, saved, false).await
}

/// Like [`verify_history`], but waits while a hub says that it restores the outcomes that a snapshot has skipped.
/// Every other failed read is an error.
pub async fn verify_restored_history(
    cluster: &Cluster,
    sources: Range<usize>,
    digest: Digest,
    saved: &SavedOperations,
) -> anyhow::Result<Verification> {
    check_history(cluster, sources, digest, saved, true).await
}

/// Sends a request once, or with `awaits_outcomes` until its hub has the outcomes.
async fn send_history_request<T, F: Future<Output = ClientResult<T>>>(
    send_request: impl Fn() -> F,
    awaits_outcomes: bool,
) -> ClientResult<T> {
    loop {
        match send_request().await {
            Err(ClientError::Refused { message, .. })
                if awaits_outcomes && message.contains("still restoring the outcomes") =>
            {
                sleep(DIGEST_POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

async fn check_history(
    cluster: &Cluster,
    sources: Range<usize>,
    digest: Digest,
    saved: &SavedOperations,
    awaits_outcomes: bool,
) -> anyhow::Result<Verification> {
    let (sender, mut receiver) = mpsc::channel::<Vec<HistoryItem>>(MAX_PAGES_IN_FLIGHT);
    #[derive(serde::Deserialize)]
    struct Checkpoint {
        confirmed_length: u64,
    }
    let client = cluster.get_client(sources.start);
    let list_checkpoints = || client.list_items::<Checkpoint>("/v1/checkpoints");
    let checkpoints = send_history_request(list_checkpoints, awaits_outcomes).await?;
    let lengths = checkpoints
        .iter()
        .map(|checkpoint| checkpoint.confirmed_length)
        .take_while(|&length| length <= digest.confirmed_length);
    let genesis = cluster.get_genesis().clone();
    let model = Model::new(
        genesis.members,
        genesis.rules_version,
        genesis.parameters.period_length,
    );
    let mut checker = HistoryChecker::new(saved.copy_fingerprints(), model, lengths.collect());
    let length = digest.length;
    let check = tokio::task::spawn_blocking(move || {
        while let Some(items) = receiver.blocking_recv() {
            items
                .into_iter()
                .try_for_each(|item| checker.check_item(item))?;
        }
        checker.finish(digest)
    });
    stream_history(cluster, sources, length, awaits_outcomes, sender).await?;
    check.await?
}

/// Waits until every node has confirmed all that it holds, at one length, and then requires both
/// views of all nodes to have one digest, which it returns.
pub async fn compare_digests(cluster: &Cluster) -> anyhow::Result<Digest> {
    compare_node_digests(cluster, ..cluster.get_nodes().len()).await
}

/// Like [`compare_digests`], for the first nodes only.
pub async fn compare_node_digests(
    cluster: &Cluster,
    nodes: RangeTo<usize>,
) -> anyhow::Result<Digest> {
    let mut length = 0;
    loop {
        let read_both_views = move |client: NodeClient| async move {
            let confirmed = client.wait_for_confirmed_digest(length).await?;
            Ok([
                confirmed,
                repeat_until(|| client.get_digest(), |_| true).await?,
            ])
        };
        let digests = cluster.map_clients(0..nodes.end, read_both_views).await?;
        length = digests
            .iter()
            .flatten()
            .map(|digest| digest.length)
            .max()
            .unwrap_or(0);
        if digests
            .iter()
            .flatten()
            .all(|digest| digest.confirmed_length == length)
        {
            let expected = &digests[0][0];
            for (node, views) in cluster.get_nodes().iter().zip(&digests) {
                let is_equal = views.iter().all(|digest| digest == expected);
                ensure!(
                    is_equal,
                    "{} has the digests {views:?}; hub-00 has {expected:?}",
                    node.name
                );
            }
            return Ok(expected.clone());
        }
        sleep(DIGEST_POLL_INTERVAL).await;
    }
}

/// Reads the pages from `sources` in turn, several at a time, and sends them in order.
async fn stream_history(
    cluster: &Cluster,
    sources: Range<usize>,
    length: u64,
    awaits_outcomes: bool,
    sender: mpsc::Sender<Vec<HistoryItem>>,
) -> anyhow::Result<()> {
    let starts = (0..length).step_by(MAX_PAGE_SIZE);
    let mut tasks = starts.zip(sources.cycle()).map(|(start, node)| {
        let end = length.min(start + MAX_PAGE_SIZE as u64);
        tokio::spawn(fetch_history(
            cluster.get_client(node).clone(),
            start,
            end,
            awaits_outcomes,
        ))
    });
    let mut in_flight = VecDeque::new();
    loop {
        in_flight.extend(tasks.by_ref().take(MAX_PAGES_IN_FLIGHT - in_flight.len()));
        let Some(task) = in_flight.pop_front() else {
            return Ok(());
        };
        // The checker stops receiving at its first error, which the caller then reports.
        if sender.send(task.await??).await.is_err() {
            return Ok(());
        }
    }
}

async fn fetch_history(
    client: NodeClient,
    start: u64,
    end: u64,
    awaits_outcomes: bool,
) -> anyhow::Result<Vec<HistoryItem>> {
    let (mut items, mut position) = (Vec::new(), start);
    while position < end {
        let path = format!("/v1/history?from={position}&limit={}", end - position);
        let fetch_page = || client.fetch_body(client.build_request(Method::GET, &path));
        let body = send_history_request(fetch_page, awaits_outcomes).await?;
        let page = tokio::task::spawn_blocking(move || history::parse_page(&body)).await?;
        let page = page.with_context(|| format!("{path} of {}", client.get_name()))?;
        ensure!(!page.is_empty(), "{path} of {} is empty", client.get_name());
        position += page.len() as u64;
        items.extend(page);
    }
    Ok(items)
}
