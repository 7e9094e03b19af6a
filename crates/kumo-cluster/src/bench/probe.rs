//! Open-loop writes and reads on random devices, with their latencies.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, interval};

use super::statistics::Samples;
use crate::client::{KeyKind, NodeClient, Page, Receipt, repeat_until};
use crate::launcher::Cluster;
use crate::verify::SavedOperations;
use crate::workload::StandardWorkload;

const READ_INTERVAL: Duration = Duration::from_millis(10);
/// The most writes that wait for their confirmation in a request. A node refuses its 4,097th request, which
/// an outage of a few minutes would reach. Each node has an equal share, because its writes are confirmed in order.
const MAX_CONFIRMATION_REQUESTS: usize = 3072;

/// What a latency was measured for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeKind {
    /// A durable write of one operation.
    Write,
    /// From the start of a write until its writer reports it as confirmed.
    Confirmation,
    /// A read of the stock of one site and item.
    Read,
    /// From the start of a write until its writer reports its final result.
    Decision,
}

/// One request.
#[derive(Clone, Copy)]
pub struct Measurement {
    /// What was measured.
    pub kind: ProbeKind,
    /// The index of the node.
    pub node: usize,
    /// When the request was first sent.
    pub start: Instant,
    /// `None` while it is in progress.
    pub latency: Option<Duration>,
}

/// The latencies of all probes. Clones share them.
#[derive(Clone, Default)]
pub struct ProbeResults(Arc<Mutex<Vec<Measurement>>>);

impl ProbeResults {
    /// Records the start of a request, and returns a function that records its end.
    fn start_measurement(&self, kind: ProbeKind, node: usize) -> impl FnOnce() {
        let (mut measurements, start) = (self.0.lock(), Instant::now());
        let index = measurements.len();
        measurements.push(Measurement {
            kind,
            node,
            start,
            latency: None,
        });
        move || self.0.lock()[index].latency = Some(start.elapsed())
    }

    /// Returns the requests so far.
    pub fn list_measurements(&self) -> Vec<Measurement> {
        self.0.lock().clone()
    }

    /// Returns the milliseconds of the probes of `kind` that started during `period` on a node other
    /// than `excluded_node`.
    pub fn select_latencies(
        &self,
        kind: ProbeKind,
        period: &Range<Instant>,
        excluded_node: Option<usize>,
    ) -> Samples {
        let is_selected = |probe: &&Measurement| {
            probe.kind == kind && period.contains(&probe.start) && Some(probe.node) != excluded_node
        };
        self.0
            .lock()
            .iter()
            .filter(is_selected)
            .filter_map(|probe| Some(probe.latency?.as_secs_f64() * 1e3))
            .collect()
    }
}

#[derive(Clone, Deserialize)]
struct StockKey {
    site: String,
    item: String,
}

/// The parameters of the load.
pub struct ProbeConfig {
    /// The nodes that write and read. Each request goes to a random one.
    pub nodes: Vec<usize>,
    /// Writes per second over all `nodes`. Reads run at 100 per second.
    pub write_rate: u32,
    /// Whether each write waits for its decision before its confirmation.
    pub waits_for_decisions: bool,
    /// The source of the operations.
    pub workload: StandardWorkload,
    /// Where the writes are recorded.
    pub saved: SavedOperations,
}

/// A running load. A slow node delays no other request, and a failed request is retried.
pub struct Probes {
    stop: oneshot::Sender<()>,
    task: JoinHandle<anyhow::Result<()>>,
    results: ProbeResults,
}

impl Probes {
    /// Starts the load.
    pub async fn start(cluster: &Arc<Cluster>, config: ProbeConfig) -> anyhow::Result<Probes> {
        let page: Page<StockKey> = cluster
            .get_client(0)
            .get_json("/v1/stock?limit=10000")
            .await?;
        let (stop, stopped) = oneshot::channel();
        let results = ProbeResults::default();
        let run = run_probes(
            cluster.clone(),
            config,
            page.items,
            results.clone(),
            stopped,
        );
        Ok(Probes {
            stop,
            task: tokio::spawn(run),
            results,
        })
    }

    /// Returns the results, which grow while the load runs.
    pub fn get_results(&self) -> ProbeResults {
        self.results.clone()
    }

    /// Stops the load, and waits until each of its writes is confirmed.
    pub async fn finish(self) -> anyhow::Result<ProbeResults> {
        drop(self.stop);
        self.task.await??;
        Ok(self.results)
    }
}

async fn run_probes(
    cluster: Arc<Cluster>,
    config: ProbeConfig,
    stock_keys: Vec<StockKey>,
    results: ProbeResults,
    mut stopped: oneshot::Receiver<()>,
) -> anyhow::Result<()> {
    let mut write_timer = interval(Duration::from_secs(1) / config.write_rate.clamp(1, 1_000_000));
    let mut read_timer = interval(READ_INTERVAL);
    let (mut generator, mut streams, mut tasks) =
        (ChaCha8Rng::seed_from_u64(0), HashMap::new(), JoinSet::new());
    let permit_count = MAX_CONFIRMATION_REQUESTS.div_ceil(config.nodes.len().max(1));
    let create_permits = |node| {
        (
            node,
            Arc::new([(); 2].map(|()| Semaphore::new(permit_count))),
        )
    };
    let permits = HashMap::<_, _>::from_iter(config.nodes.iter().map(create_permits));
    while let Some(&node) = config.nodes.choose(&mut generator) {
        let client = cluster.get_client(node).clone();
        tokio::select! {
            _ = &mut stopped => break,
            _ = write_timer.tick(), if config.write_rate > 0 => {
                let stream = streams.entry(node).or_insert_with(|| config.workload.generate_live(node));
                let operation = stream.next().unwrap_or_default();
                tasks.spawn(probe_write(client, node, operation, config.waits_for_decisions, config.saved.clone(), permits[&node].clone(), results.clone()));
            }
            _ = read_timer.tick() => {
                tasks.spawn(probe_read(client, node, stock_keys.choose(&mut generator).cloned(), results.clone()));
            }
        }
    }
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

/// Saves `operation` exactly once, also if the node is restarted meanwhile, and records it.
pub async fn write_with_retry(
    client: &NodeClient,
    operation: &str,
    saved: &SavedOperations,
) -> anyhow::Result<Receipt> {
    let keys = if saved.keys == KeyKind::None {
        KeyKind::Client
    } else {
        saved.keys
    };
    let request = client
        .build_keyed_write("application/json", operation.to_owned().into(), keys)
        .await?;
    let send_request = || client.fetch_json(request.try_clone().expect("the body is in memory"));
    let receipt: Receipt = repeat_until(send_request, |_| true).await?;
    saved.record(client.get_name(), &receipt.id, operation)?;
    Ok(receipt)
}

async fn probe_write(
    client: NodeClient,
    node: usize,
    operation: String,
    waits_for_decision: bool,
    saved: SavedOperations,
    permits: Arc<[Semaphore; 2]>,
    results: ProbeResults,
) -> anyhow::Result<()> {
    let finish_write = results.start_measurement(ProbeKind::Write, node);
    let finish_confirmation = results.start_measurement(ProbeKind::Confirmation, node);
    let finish_decision =
        waits_for_decision.then(|| results.start_measurement(ProbeKind::Decision, node));
    let receipt = write_with_retry(&client, &operation, &saved).await?;
    finish_write();
    let [decision_permits, confirmation_permits] = &*permits;
    let mut decision = None;
    if let Some(finish_decision) = finish_decision {
        let _permit = decision_permits.acquire().await?;
        decision = client.wait_for_decision(&receipt.id).await?.decision;
        finish_decision();
    }
    let _permit = confirmation_permits.acquire().await?;
    let receipt = client.wait_for_confirmation(&receipt.id).await?;
    finish_confirmation();
    anyhow::ensure!(
        decision.is_none() || decision == receipt.decision,
        "the decision {decision:?} differs from the confirmed {receipt:?}"
    );
    Ok(())
}

async fn probe_read(
    client: NodeClient,
    node: usize,
    key: Option<StockKey>,
    results: ProbeResults,
) -> anyhow::Result<()> {
    let filter: Vec<_> = key
        .iter()
        .flat_map(|key| [("site", &key.site), ("item", &key.item)])
        .collect();
    let finish_read = results.start_measurement(ProbeKind::Read, node);
    let send_request = || {
        client.fetch_body(
            client
                .build_request(Method::GET, "/v1/stock?limit=10")
                .query(&filter),
        )
    };
    repeat_until(send_request, |_| true).await?;
    finish_read();
    Ok(())
}
