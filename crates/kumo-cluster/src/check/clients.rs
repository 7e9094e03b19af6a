//! The clients that write to and read from one node.

use std::sync::Arc;
use std::time::Duration;

use kumo_log::EntryId;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::operations;
use super::record::{Body, Lengths, Receipt, Request};
use super::recorder::Recorder;
use crate::workload::{DataKind, StandardWorkload, WorkloadArgs};

const MAX_ATTEMPT_COUNT: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REQUEST_GAP: Duration = Duration::from_secs(5);
const WAIT_QUERY: &str = "wait=confirmed&timeout_ms=1500";
const DECISION_QUERY: &str = "wait=decided&timeout_ms=1500";
const HISTORY_PAGE_SIZE: u64 = 400;
/// A node gets one more client for each multiple of this rate.
const REQUESTS_PER_SECOND_PER_CLIENT: f64 = 8.0;
const BACKLOG_BATCH_SIZE: usize = 200;
const RICH_FRACTION: f64 = 0.7;
const TRUCK_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// The load of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadArgs {
    /// Determines the operations and the fault schedule. Thread timing still varies between runs.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Requests per second over all nodes. Half is spread evenly, and half by a Zipf distribution.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The last COUNT devices are the truck.
    #[arg(long, default_value_t = 2, value_name = "COUNT")]
    pub truck_devices: usize,
    /// Operations that each device of the truck writes whenever it loses the confirmer majority.
    #[arg(long, default_value_t = 2_000)]
    pub backlog: usize,
    /// With `rich`, 70% of the random operations are those of the benchmarks' rich workload.
    #[arg(long, value_enum, default_value = "standard")]
    pub data: DataKind,
}

/// Starts the clients of every node. They end after [`Recorder::stop_clients`].
pub fn spawn_clients(
    recorder: &Arc<Recorder>,
    load: LoadArgs,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<()> {
    let workload = StandardWorkload::new(&WorkloadArgs {
        data: load.data,
        seed: load.seed,
        ..WorkloadArgs::default()
    })?;
    let mut random = ChaCha8Rng::seed_from_u64(load.seed);
    let node_count = recorder.clients.len();
    let mut ranks: Vec<usize> = (1..=node_count).collect();
    ranks.shuffle(&mut random);
    let total_weight: f64 = ranks.iter().map(|&rank| 1.0 / rank as f64).sum();
    for (node, rank) in ranks.into_iter().enumerate() {
        let rich_operations = (load.data == DataKind::Rich)
            .then(|| Arc::new(Mutex::new(workload.generate_live(node))) as SharedLines);
        let mut create_client = || Client {
            rich_operations: rich_operations.clone(),
            ..Client::new(recorder, node, ChaCha8Rng::from_rng(&mut random))
        };
        let share = (1.0 / rank as f64 / total_weight + 1.0 / node_count as f64) / 2.0;
        let rate = f64::from(load.rate) * share;
        let client_count = 2 + (rate / REQUESTS_PER_SECOND_PER_CLIENT) as usize;
        for _ in 0..client_count {
            tasks.spawn(create_client().run_requests(rate / client_count as f64));
        }
        if node >= recorder.hub_count && node + load.truck_devices >= node_count {
            tasks.spawn(create_client().run_truck(load.backlog));
        }
    }
    Ok(())
}

/// Saves `operation_count` operations on `node` in batches.
pub async fn write_operations(
    recorder: &Arc<Recorder>,
    node: usize,
    seed: u64,
    operation_count: usize,
) {
    let mut client = Client::new(
        recorder,
        node,
        ChaCha8Rng::seed_from_u64(seed.rotate_left(32)),
    );
    for start in (0..operation_count).step_by(BACKLOG_BATCH_SIZE) {
        let count = BACKLOG_BATCH_SIZE.min(operation_count - start);
        let operations = (0..count).map(|_| client.draw_operation()).collect();
        client.write_operations(operations, "precheck=false").await;
    }
}

/// A stream of JSON operations that the clients of one node share.
type SharedLines = Arc<Mutex<dyn Iterator<Item = String> + Send>>;

/// A sequential client.
struct Client {
    rich_operations: Option<SharedLines>,
    recorder: Arc<Recorder>,
    node: usize,
    random: ChaCha8Rng,
    /// Of the last response.
    lengths: Lengths,
    /// The key and last entry of each acknowledged write.
    saved_writes: Vec<(u64, EntryId)>,
    reservation: Option<String>,
    /// Whether the node has shown a decision. Release 0.4.0 has none, and refuses `wait=decided`.
    has_decisions: bool,
}

impl Client {
    fn new(recorder: &Arc<Recorder>, node: usize, random: ChaCha8Rng) -> Self {
        Self {
            rich_operations: None,
            recorder: recorder.clone(),
            node,
            random,
            lengths: Lengths::default(),
            saved_writes: Vec::new(),
            reservation: None,
            has_decisions: false,
        }
    }

    async fn run_requests(mut self, requests_per_second: f64) {
        while !self.recorder.is_stopping() {
            let gap = -(1.0 - self.random.random::<f64>()).ln() / requests_per_second;
            sleep(Duration::from_secs_f64(gap).min(MAX_REQUEST_GAP)).await;
            match self.random.random_range(0..100) {
                0..38 => self.write_random_operations(1).await,
                38..41 => self.write_random_operations(20).await,
                41..50 => self.use_reservation().await,
                50..54 => self.repeat_saved_write().await,
                54..66 => self.read_receipt().await,
                66..73 => self.read_history().await,
                73..88 => self.read(Request::Digest, "/v1/digest?").await,
                88..92 => {
                    let site = operations::draw_site(&mut self.random);
                    let path = format!("/v1/stock?site={site}&");
                    self.read(Request::Stock { site }, &path).await;
                }
                _ => {
                    let key = operations::draw_name(&mut self.random);
                    let path = format!("/v1/kv?prefix={key}&");
                    self.read(Request::Value { key }, &path).await;
                }
            }
        }
    }

    async fn run_truck(mut self, backlog: usize) {
        let mut written_count = 0;
        while !self.recorder.is_stopping() {
            sleep(TRUCK_POLL_INTERVAL).await;
            match self.recorder.clients[self.node].get_status().await {
                Ok(status) if status.quorum => written_count = 0,
                Ok(_) if written_count < backlog => {
                    let count = BACKLOG_BATCH_SIZE.min(backlog - written_count);
                    self.write_random_operations(count).await;
                    written_count += count;
                }
                _ => {}
            }
        }
    }

    fn draw_operation(&mut self) -> Value {
        match &self.rich_operations {
            Some(lines) if self.random.random_bool(RICH_FRACTION) => {
                let line = lines.lock().next().expect("the stream is unbounded");
                serde_json::from_str(&line).expect("the workload generates JSON")
            }
            _ => operations::draw_operation(&mut self.random),
        }
    }

    async fn write_random_operations(&mut self, count: usize) {
        let operations = (0..count).map(|_| self.draw_operation()).collect();
        let query = match self.random.random_range(0..10) {
            0..2 if count == 1 => "precheck=true".into(),
            2 => format!("precheck=false&{WAIT_QUERY}"),
            3 if self.has_decisions => format!("precheck=false&{DECISION_QUERY}"),
            _ => "precheck=false".into(),
        };
        self.write_operations(operations, &query).await;
    }

    async fn use_reservation(&mut self) {
        let Some(reservation) = self.reservation.clone() else {
            let name = format!("reservation-{}", self.recorder.allocate_key());
            let operation = operations::create_reservation(&name);
            self.reservation = Some(name);
            self.write_operations(vec![operation], WAIT_QUERY).await;
            return;
        };
        let operation = operations::draw_reserved_issue(&mut self.random, &reservation);
        let receipt = self.write_operations(vec![operation], "precheck=false");
        if receipt.await.and_then(|receipt| receipt.reason).as_deref() == Some("not_found") {
            self.reservation = None;
        }
    }

    /// Retries while the result is unknown. Returns the last receipt. Half of the writes have an issued key.
    async fn write_operations(&mut self, operations: Vec<Value>, query: &str) -> Option<Receipt> {
        let key = self.recorder.register_write(operations);
        if !query.contains("precheck=false") {
            self.recorder.record.lock().prechecked_writes.insert(key);
        }
        if key.is_multiple_of(2) {
            self.recorder.request_issued_key(self.node, key).await;
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.send_write(Request::Write { key }, query).await {
                Ok(receipt) => {
                    self.saved_writes.push((key, receipt.as_ref()?.id));
                    return receipt;
                }
                Err(is_refusal) if is_refusal || self.recorder.is_stopping() => break,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
        None
    }

    /// Repeats a write that may be from before a restart, at times with another body.
    async fn repeat_saved_write(&mut self) {
        let Some((key, _)) = self.choose_saved_write() else {
            return;
        };
        let request = match self.random.random_bool(0.2) {
            true => Request::MismatchedRetry { key },
            false => Request::Write { key },
        };
        // The recorder has the response, and nothing else depends on it.
        let _ = self.send_write(request, "precheck=false").await;
    }

    /// Returns the last receipt, or whether the failure is a refusal.
    async fn send_write(&mut self, request: Request, query: &str) -> Result<Option<Receipt>, bool> {
        match self.recorder.send_write(self.node, request, query).await {
            Ok((lengths, Body::Entries(mut receipts))) => {
                self.lengths = lengths;
                self.has_decisions |= receipts.iter().any(|receipt| receipt.decision.is_some());
                Ok(receipts.pop())
            }
            Ok(_) => Ok(None),
            Err(failure) => Err(failure.is_refusal()),
        }
    }

    /// Half of the time, it is the newest.
    fn choose_saved_write(&mut self) -> Option<(u64, EntryId)> {
        match self.random.random_bool(0.5) {
            true => self.saved_writes.last().copied(),
            false => self.saved_writes.choose(&mut self.random).copied(),
        }
    }

    async fn read_receipt(&mut self) {
        if let Some((_, id)) = self.choose_saved_write() {
            let path = format!("/v1/operations/{id}?");
            self.read_view(Request::Receipt { id }, &path, false).await;
        }
    }

    /// Reads the start of the unconfirmed tail, the end of the order, or a random confirmed range.
    async fn read_history(&mut self) {
        let (from, limit) = match self.random.random_range(0..4) {
            0 => (self.random.random_range(0..=self.lengths.length), 20),
            1 => (self.lengths.length.saturating_sub(20), 100),
            _ => {
                self.read(Request::Digest, "/v1/digest?").await;
                (self.lengths.confirmed_length, HISTORY_PAGE_SIZE)
            }
        };
        let path = format!("/v1/history?from={from}&limit={limit}&");
        self.read_view(Request::History { from }, &path, false)
            .await;
    }

    /// Reads a random view. `path` ends where a query parameter can follow.
    async fn read(&mut self, request: Request, path: &str) {
        let is_confirmed_view = self.random.random_bool(0.5);
        self.read_view(request, path, is_confirmed_view).await;
    }

    async fn read_view(&mut self, request: Request, path: &str, is_confirmed_view: bool) {
        let view = ["latest", "confirmed"][usize::from(is_confirmed_view)];
        let (recorder, node) = (&self.recorder, self.node);
        let http_request =
            recorder.clients[node].build_request(Method::GET, format_args!("{path}view={view}"));
        let response = recorder.send_request(node, request, is_confirmed_view, http_request);
        if let Ok((lengths, _)) = response.await {
            self.lengths = lengths;
        }
    }
}
