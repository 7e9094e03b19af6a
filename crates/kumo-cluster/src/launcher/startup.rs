//! Starts nodes, enrols the devices, and waits until the cluster is connected.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use kumo_log::{DatabaseId, Keypair, PublicKey};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Cluster, ClusterConfig};
use crate::client::{NodeClient, Page, Status, repeat_until};
use crate::tasks::{map_concurrently, run_with_timeout};

/// Hosts are started by hand, so a cluster may take long to come together.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
/// In a reused directory a node may have been removed, and then it never reconnects.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const BATCH_TIMEOUT: Duration = Duration::from_secs(5);
const START_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DESCRIBED_GROUPS: usize = 12;
const DESCRIBED_FIELDS: [&str; 11] = [
    "state",
    "quorum",
    "leader",
    "confirmer_state",
    "checkpoint_count",
    "known_checkpoint_count",
    "confirmed_length",
    "length",
    "staged_entry_count",
    "confirmation_wait",
    "problems",
];
const MAX_CONCURRENT_STARTS: usize = 64;
const MAX_MEMBERS_PER_REQUEST: usize = 5_000;

impl Cluster {
    /// Creates a cluster, starts every local node, and waits until all are enrolled and connected.
    pub async fn launch(config: ClusterConfig) -> anyhow::Result<Arc<Cluster>> {
        let cluster = Cluster::create(config)?;
        cluster.connect_all().await?;
        Ok(cluster)
    }

    /// Starts every local node, and waits until all are enrolled and connected.
    pub async fn connect_all(self: &Arc<Self>) -> anyhow::Result<()> {
        self.supervise(self.start_and_wait()).await
    }

    async fn start_and_wait(self: &Arc<Self>) -> anyhow::Result<()> {
        let is_reused = self.enrolled_device_count.load(Ordering::Relaxed) > 0;
        self.start_hubs().await?;
        self.start_devices().await?;
        let hub = self.get_client(0);
        let wait_for_all = async {
            self.wait_for_enrolment().await?;
            let length = hub.wait_for_confirmed_length(0).await?.confirmed_length;
            let local_nodes = || {
                self.list_nodes()
                    .filter(|&node| self.nodes[node].is_local())
            };
            self.wait_for_confirmed_length(local_nodes(), length)
                .await?;
            let is_connected = |status: &Status| {
                status.quorum && status.confirmer_state.as_deref() != Some("recovering")
            };
            self.map_clients(local_nodes(), move |client| async move {
                Ok(client.wait_for_status(is_connected).await?)
            })
            .await
        };
        if !is_reused {
            return self
                .run_stage(STARTUP_TIMEOUT, "every node to connect", wait_for_all)
                .await
                .map(drop);
        }
        let Ok(result) = timeout(RECONNECT_TIMEOUT, wait_for_all).await else {
            eprintln!("warning: not every node has reconnected after {RECONNECT_TIMEOUT:?}");
            return Ok(());
        };
        result.map(drop)
    }

    /// Waits until the host of `hub-00` has made the last device a member. [`Cluster::start_hubs`] does that on this host.
    pub async fn wait_for_enrolment(&self) -> anyhow::Result<()> {
        let last_name = self.plan.format_name(self.nodes.len() - 1);
        let mut cursor = last_name.clone().into_bytes();
        // The page starts just before that name, since every host polls it, and a fleet may have thousands of members.
        *cursor.last_mut().expect("a name is not empty") -= 1;
        let path = format!("/v1/members?limit=1&after={}ff", hex::encode(cursor));
        let has_last =
            |page: &Page<Value>| page.items.iter().any(|member| member["name"] == last_name);
        if !self.nodes[0].is_local() {
            repeat_until(|| self.get_client(0).get_json(&path), has_last).await?;
        }
        Ok(())
    }

    /// Starts the local devices in batches that take one device from each site in turn. Devices that
    /// start together all act as their site's relay at first, and link to each other; a thousand at
    /// once exhaust the emulator's file descriptors.
    pub async fn start_devices(self: &Arc<Self>) -> anyhow::Result<()> {
        let mut site_counts: HashMap<&str, usize> = HashMap::new();
        let mut batches: Vec<Vec<usize>> = Vec::new();
        for device in self
            .list_devices()
            .filter(|&device| self.nodes[device].is_local())
        {
            let site_count = site_counts.entry(&self.nodes[device].site).or_default();
            batches.resize(batches.len().max(*site_count + 1), Vec::new());
            batches[*site_count].push(device);
            *site_count += 1;
        }
        for batch in batches {
            self.start_nodes(batch.iter().copied()).await?;
            let wait_for_quorum = |client: NodeClient| async move {
                Ok(client.wait_for_status(|status| status.quorum).await?)
            };
            // A device that does not connect is reported by the caller's wait.
            let _ = timeout(BATCH_TIMEOUT, self.map_clients(batch, wait_for_quorum)).await;
        }
        Ok(())
    }

    /// Starts the local hubs. If `hub-00` is one of them, enrols the devices through it.
    pub async fn start_hubs(self: &Arc<Self>) -> anyhow::Result<()> {
        self.start_nodes(self.list_hubs()).await?;
        if self.nodes[0].is_local() {
            run_with_timeout(
                STARTUP_TIMEOUT,
                "the hubs to enrol the devices",
                self.enrol_devices(),
            )
            .await?;
        }
        Ok(())
    }

    /// Starts the local ones of `nodes` that are stopped, and waits until their APIs answer.
    pub async fn start_nodes(
        self: &Arc<Self>,
        nodes: impl IntoIterator<Item = usize>,
    ) -> anyhow::Result<()> {
        let local_nodes = nodes
            .into_iter()
            .filter(|&node| self.nodes[node].is_local());
        let start = |node: usize| {
            let cluster = self.clone();
            async move {
                let description = format!("the API of {}", cluster.nodes[node].name);
                run_with_timeout(STARTUP_TIMEOUT, &description, cluster.start_node(node)).await
            }
        };
        map_concurrently(local_nodes, MAX_CONCURRENT_STARTS, start)
            .await
            .map(drop)
    }

    async fn start_node(self: &Arc<Self>, node: usize) -> anyhow::Result<()> {
        // A paused process would never answer.
        let _ = self.set_paused(node, false);
        let mut has_spawned = false;
        loop {
            // The exit of an earlier process, which somebody has just killed, is no failure.
            let crash = self.reap_crashed(node);
            if has_spawned && self.get_pid(node).is_none() {
                return Err(
                    crash.unwrap_or_else(|| anyhow::anyhow!("{} exited", self.nodes[node].name))
                );
            }
            let cluster = self.clone();
            has_spawned |= tokio::task::spawn_blocking(move || cluster.spawn_node(node)).await??;
            match self.get_client(node).get_status().await {
                Ok(_) => return Ok(()),
                Err(error) if error.is_transient() => sleep(START_POLL_INTERVAL).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn enrol_devices(&self) -> anyhow::Result<()> {
        let devices = &self.nodes[self.list_devices()];
        let enrolled_count = self
            .enrolled_device_count
            .load(Ordering::Relaxed)
            .min(devices.len());
        if enrolled_count == 0 {
            let members =
                (0..self.plan.camp_count).flat_map(|camp| self.plan.derive_emulated_members(camp));
            let members = members.map(|(name, keypair)| (name, keypair.public_key()));
            self.enrol_writers(&Vec::from_iter(members)).await?;
        }
        for chunk in devices[enrolled_count..].chunks(MAX_MEMBERS_PER_REQUEST) {
            let members = chunk
                .iter()
                .map(|device| (device.name.clone(), device.keypair.public_key()));
            self.enrol_writers(&members.collect::<Vec<_>>()).await?;
            self.enrolled_device_count
                .fetch_add(chunk.len(), Ordering::Relaxed);
            self.write_plan()?;
        }
        Ok(())
    }

    /// Gives each name and key the writer role, and waits until that is confirmed.
    pub async fn enrol_writers(&self, writers: &[(String, PublicKey)]) -> anyhow::Result<()> {
        self.put_members(writers, &["writer"]).await
    }

    /// Enrols `count` new keys that no node has, and returns them with their names.
    pub async fn enrol_simulated_writers(
        &self,
        count: usize,
    ) -> anyhow::Result<Vec<(String, Keypair)>> {
        let create_writer = |index| (format!("simulated-{index}"), kumo_node::generate_keypair());
        let writers = Vec::from_iter((0..count).map(create_writer));
        let members = writers
            .iter()
            .map(|(name, keypair)| (name.clone(), keypair.public_key()));
        self.enrol_writers(&Vec::from_iter(members)).await?;
        Ok(writers)
    }

    /// Makes the running `hub` a member and then a confirmer, and waits until that is confirmed.
    pub async fn enrol_hub(&self, hub: usize) -> anyhow::Result<()> {
        let node = &self.nodes[hub];
        let members = [(node.name.clone(), node.keypair.public_key())];
        self.put_members(&members, &["writer"]).await?;
        self.put_members(&members, &["confirmer", "writer"]).await
    }

    async fn put_members(
        &self,
        members: &[(String, PublicKey)],
        roles: &[&str],
    ) -> anyhow::Result<()> {
        let admin = self.get_client(0);
        for chunk in members.chunks(MAX_MEMBERS_PER_REQUEST) {
            admin.wait_for_status(|status| status.quorum).await?;
            let members = chunk
                .iter()
                .map(|(name, key)| json!({"name": name, "public_key": key, "roles": roles}));
            let members: Vec<Value> = members.collect();
            let send_request = || async {
                let request = admin
                    .build_request(Method::POST, "/v1/members")
                    .json(&members);
                match admin.fetch_json::<Value>(request).await {
                    Err(error) if error.get_status() == Some(409) => Ok(false),
                    result => result.map(|body| body["status"] != "pending"),
                }
            };
            repeat_until(send_request, |&is_confirmed| is_confirmed)
                .await
                .with_context(|| format!("cannot give members the roles {roles:?}"))?;
        }
        Ok(())
    }

    /// The first record of the cluster's database.
    pub fn get_genesis(&self) -> &kumo_chain::Genesis {
        &self.genesis
    }

    /// The hash of the genesis record.
    pub fn compute_database_id(&self) -> DatabaseId {
        self.genesis.compute_id()
    }

    /// Runs `task` with the client of each of `nodes`, all at once. Returns the results in order.
    pub async fn map_clients<
        T: Send + 'static,
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    >(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        task: impl Fn(NodeClient) -> F,
    ) -> anyhow::Result<Vec<T>> {
        map_concurrently(nodes, usize::MAX, |node| {
            task(self.get_client(node).clone())
        })
        .await
    }

    /// Waits until the confirmed view of each of `nodes` has `min_length` entries.
    pub async fn wait_for_confirmed_length(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        min_length: u64,
    ) -> anyhow::Result<()> {
        let wait = |client: NodeClient| async move {
            Ok(client.wait_for_confirmed_length(min_length).await?)
        };
        self.map_clients(nodes, wait).await.map(drop)
    }

    /// Reads `/v1/status` of each of `nodes`.
    pub async fn fetch_statuses(
        &self,
        nodes: impl IntoIterator<Item = usize>,
    ) -> anyhow::Result<Vec<Status>> {
        self.map_clients(
            nodes,
            |client| async move { Ok(client.get_status().await?) },
        )
        .await
    }

    /// Returns the index of the leader that the hub with index `hub` knows, once it knows one.
    pub async fn wait_for_leader(&self, hub: usize) -> anyhow::Result<usize> {
        let status = self
            .get_client(hub)
            .wait_for_status(|status| status.leader.is_some())
            .await?;
        self.find_node(&status.leader.unwrap_or_default())
    }

    /// Like [`run_with_timeout`], but any error also says which state each node is in.
    pub async fn run_stage<T>(
        &self,
        timeout: Duration,
        description: &str,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        match run_with_timeout(timeout, description, task).await {
            Ok(value) => Ok(value),
            Err(error) => Err(anyhow::anyhow!(
                "{error:#}\n{}",
                self.describe_nodes().await
            )),
        }
    }

    /// Returns one line per distinct status, with the first node that has it.
    async fn describe_nodes(&self) -> String {
        let describe = |client: NodeClient| async move {
            let Ok(Ok(status)) =
                timeout(STATUS_TIMEOUT, client.get_json::<Value>("/v1/status")).await
            else {
                return Ok("no answer".to_owned());
            };
            Ok(DESCRIBED_FIELDS
                .map(|field| format!("{field}={}", status[field]))
                .join(" "))
        };
        let descriptions = self
            .map_clients(self.list_nodes(), describe)
            .await
            .unwrap_or_default();
        let mut groups: Vec<(&String, &str, usize)> = Vec::new();
        for (description, node) in descriptions.iter().zip(&self.nodes) {
            match groups.iter_mut().find(|group| group.0 == description) {
                Some((_, _, other_count)) => *other_count += 1,
                None => groups.push((description, &node.name, 0)),
            }
        }
        let lines = groups.iter().take(MAX_DESCRIBED_GROUPS);
        let lines = lines.map(|(description, name, other_count)| {
            format!("  {name} and {other_count} more: {description}")
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}
