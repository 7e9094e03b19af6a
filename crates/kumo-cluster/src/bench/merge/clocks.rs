//! Lets days pass on the nodes' clocks, so that entries have the timestamps and the clock evidence of the field.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kumo_clock::{ClockReading, ClockSample, ClockState, MAX_STEP_MS};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};

use crate::bench::crew::build_confirmed_clock;
use crate::client::NodeClient;
use crate::launcher::Cluster;

/// The clocks advance this often while the fleet writes.
const CLOCK_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The simulated seconds of the fleet and of each node. Clones share them.
#[derive(Clone)]
pub(crate) struct SimulatedClocks {
    state: Arc<Mutex<State>>,
    /// The releases with the first protocol version can only shift their wall clocks.
    uses_offsets: bool,
}

#[derive(Default)]
struct State {
    fleet_seconds: f64,
    node_seconds: HashMap<String, f64>,
}

impl SimulatedClocks {
    pub(crate) fn new(cluster: &Cluster) -> Self {
        let version = cluster.get_genesis().parameters.protocol_version;
        Self {
            state: Arc::default(),
            uses_offsets: version == kumo_chain::FIRST_PROTOCOL_VERSION,
        }
    }

    pub(crate) fn get_fleet_seconds(&self) -> f64 {
        self.state.lock().fleet_seconds
    }

    /// Advances the node of `client` to at least `total_seconds`, and returns its response.
    pub(crate) async fn advance_node(
        &self,
        client: &NodeClient,
        total_seconds: f64,
    ) -> anyhow::Result<Value> {
        if !self
            .state
            .lock()
            .node_seconds
            .contains_key(client.get_name())
        {
            // A node on another host may still be starting.
            client.wait_for_status(|_| true).await?;
        }
        let body = {
            let mut state = self.state.lock();
            let seconds = state
                .node_seconds
                .entry(client.get_name().to_owned())
                .or_default();
            let step_seconds = (total_seconds - *seconds).max(0.0);
            *seconds += step_seconds;
            match self.uses_offsets {
                true => json!({"offset_seconds": *seconds}),
                false => json!({"advance_seconds": step_seconds}),
            }
        };
        Ok(client
            .fetch_json(client.build_request(Method::PUT, "/v1/clock").json(&body))
            .await?)
    }

    /// Records that the node of `client` has lost its data, and so its advance.
    pub(crate) fn forget_node(&self, client: &NodeClient) {
        self.state.lock().node_seconds.remove(client.get_name());
    }

    /// Runs `write`, and meanwhile advances the clocks of `nodes` by `count_seconds`, the simulated time of its work so far.
    pub(crate) async fn advance_during<T>(
        &self,
        cluster: &Cluster,
        nodes: &[usize],
        write: impl Future<Output = anyhow::Result<T>>,
        count_seconds: impl Fn() -> f64,
    ) -> anyhow::Result<T> {
        let (start_seconds, mut write) = (self.get_fleet_seconds(), pin!(write));
        loop {
            let result = tokio::time::timeout(CLOCK_INTERVAL, &mut write).await;
            self.advance_nodes(
                cluster,
                nodes.iter().copied(),
                start_seconds + count_seconds(),
            )
            .await?;
            if let Ok(result) = result {
                return result;
            }
        }
    }

    /// Brings `nodes`, which may have just started, to the fleet's time.
    pub(crate) async fn synchronize_nodes(
        &self,
        cluster: &Cluster,
        nodes: &[usize],
    ) -> anyhow::Result<()> {
        let total_seconds = self.get_fleet_seconds();
        let synchronize = |client: NodeClient| {
            let clocks = self.clone();
            let seconds = self
                .state
                .lock()
                .node_seconds
                .get(client.get_name())
                .copied();
            async move {
                clocks.advance_node(&client, total_seconds).await?;
                if seconds.unwrap_or(0.0) < total_seconds && !clocks.uses_offsets {
                    // The node may have sampled a hub's clock before it was advanced. A step makes it discard that sample.
                    client
                        .set_clock_offset(2.0 * MAX_STEP_MS as f64 / 1e3)
                        .await?;
                    client.set_clock_offset(0.0).await?;
                }
                Ok(())
            }
        };
        cluster
            .map_clients(nodes.iter().copied(), synchronize)
            .await
            .map(drop)
    }

    /// Waits until a hub has verified the advanced clock of the device of `client`.
    pub(crate) async fn wait_for_sample(&self, client: &NodeClient) -> anyhow::Result<ClockState> {
        loop {
            let mut body = self.advance_node(client, 0.0).await?;
            let reading: ClockReading = serde_json::from_value(body["reading"].take())?;
            let sample: Option<ClockSample> = serde_json::from_value(body["sample"].take())?;
            if sample
                .is_some_and(|sample| sample.local_ms.abs_diff(sample.hub.time_ms) < MAX_STEP_MS)
            {
                return Ok(build_confirmed_clock(reading, sample));
            }
            tokio::time::sleep(SAMPLE_POLL_INTERVAL).await;
        }
    }

    /// Advances the fleet's time to at least `total_seconds`, and the running ones of `nodes` to that time.
    pub(crate) async fn advance_nodes(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = usize>,
        total_seconds: f64,
    ) -> anyhow::Result<()> {
        let total_seconds = total_seconds.max(self.get_fleet_seconds());
        self.state.lock().fleet_seconds = total_seconds;
        let advance = |client: NodeClient| {
            let clocks = self.clone();
            async move { clocks.advance_node(&client, total_seconds).await }
        };
        let nodes = nodes.into_iter().filter(|&node| cluster.is_running(node));
        cluster.map_clients(nodes, advance).await.map(drop)
    }
}
