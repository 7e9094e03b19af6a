//! Starts, connects and stops the `kumo serve` processes of a cluster.
//!
//! ```no_run
//! # use kumo_cluster::launcher::{Cluster, ClusterConfig, ClusterPlan};
//! # async fn run() -> anyhow::Result<()> {
//! let cluster = Cluster::launch(ClusterConfig::new(ClusterPlan::new(3, 2, 8)?)?).await?;
//! let device = cluster.find_node("device-0000")?;
//! cluster.get_emulator().set_partition(&[vec![device]]);
//! cluster.get_client(device).write_operation(r#"{"type":"kv.put","key":"a","value":1}"#).await?;
//! # Ok(()) }
//! ```

mod clock;
mod files;
mod light_sites;
mod logs;
mod node;
mod placement;
mod plan;
mod process;
mod program;
mod startup;
mod victim;

use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use kumo_chain::Genesis;
use parking_lot::Mutex;
use rustix::process::Signal;
use rustix::thread::CpuSet;

use files::ClusterDirectory;
pub use files::{read_json, write_json};
pub use node::Node;
pub use placement::{HostArgs, Placement};
pub use plan::ClusterPlan;
use process::Processes;
pub use process::execute_as_child;
pub use program::ProgramArgs;
pub use victim::Victim;

use crate::client::{NodeClient, Peer, Status, create_connection_pool};
use crate::emulator::{Emulator, Endpoint, LinkProfile};
use crate::subnet::Subnet;

const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What to launch, and where.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The nodes. With [`Placement::Local`], the secret of an existing directory replaces its secret.
    pub plan: ClusterPlan,
    /// The cluster's directory. `None` selects a temporary one, which is deleted afterwards.
    pub directory: Option<PathBuf>,
    /// The links. Shaping is off until [`Emulator::set_shaping`].
    pub links: LinkProfile,
    /// Which of the nodes run here.
    pub placement: Placement,
    /// The `kumo` program.
    pub executable: PathBuf,
    /// The number of further sites that have an uplink in the emulator, and no node.
    pub light_site_count: usize,
    /// Further arguments of `kumo serve` for these nodes.
    pub serve_arguments: (Range<usize>, Vec<String>),
}

impl ClusterConfig {
    /// Configures a temporary local cluster of this program with unshaped links.
    pub fn new(plan: ClusterPlan) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig {
            plan,
            directory: None,
            links: LinkProfile::default(),
            placement: Placement::Local,
            light_site_count: 0,
            serve_arguments: Default::default(),
            executable: std::env::current_exe().context("cannot find the path of this program")?,
        })
    }
}

/// A cluster whose nodes are identified by index, hubs first. Dropping it kills the local nodes and
/// removes their boot markers.
pub struct Cluster {
    plan: ClusterPlan,
    genesis: Genesis,
    nodes: Vec<Node>,
    /// The program of each node's next process.
    executables: Mutex<Vec<PathBuf>>,
    enrolled_device_count: AtomicUsize,
    serve_arguments: Mutex<(Range<usize>, Vec<String>)>,
    processes: Processes,
    emulator: Emulator,
    subnet: Subnet,
    directory: ClusterDirectory,
}

impl Cluster {
    /// Creates the directories and the link emulator, but starts no node. See [`Cluster::launch`].
    pub fn create(config: ClusterConfig) -> anyhow::Result<Arc<Cluster>> {
        let ClusterConfig {
            mut plan,
            directory,
            links,
            placement,
            executable,
            light_site_count,
            serve_arguments,
        } = config;
        process::raise_file_limit().context("cannot raise the limit on open files")?;
        let directory = ClusterDirectory::open(directory.as_deref())?;
        let stored = directory.read_plan(&plan)?;
        if let Some(stored) = &stored {
            ensure!(
                matches!(placement, Placement::Local) || stored.plan.secret == plan.secret,
                "--secret differs from that of the cluster in {}",
                directory.path.display()
            );
            plan.secret.clone_from(&stored.plan.secret);
            plan.planned_hub_count = stored.plan.planned_hub_count;
            plan.has_single_founder = stored.plan.has_single_founder;
            plan.states_planned_count = stored.plan.states_planned_count;
            plan.rules_version = stored.plan.rules_version;
            plan.parameters = stored.plan.parameters;
        }
        let subnet = Subnet::claim(stored.as_ref().map(|stored| stored.subnet_number))?;
        let http = create_connection_pool()?;
        let create_node = |(index, addresses)| {
            Node::new(
                &plan,
                index,
                addresses,
                directory.get_node_path(&plan.format_name(index)),
                &http,
            )
        };
        let addresses = placement.assign_addresses(&plan, &subnet, &links)?;
        let nodes: Vec<Node> = addresses.into_iter().enumerate().map(create_node).collect();
        let endpoints = nodes
            .iter()
            .filter(|_| placement.uses_emulator())
            .map(|node| Endpoint {
                site: node.site.clone(),
                listen_address: node.addresses.listen,
                proxy_address: (node.addresses.dial).filter(|_| node.addresses.is_reachable),
                is_local: node.is_local(),
            });
        let light_endpoints = (0..light_site_count)
            .map(|index| light_sites::build_endpoint(&subnet, nodes.len(), index));
        let cluster = Cluster {
            emulator: Emulator::start(endpoints.chain(light_endpoints).collect(), links)?,
            serve_arguments: Mutex::new(serve_arguments),
            processes: Processes::new(nodes.len())?,
            genesis: plan.derive_genesis(),
            enrolled_device_count: stored
                .as_ref()
                .map_or(0, |stored| stored.enrolled_device_count)
                .into(),
            executables: Mutex::new(vec![executable; nodes.len()]),
            plan,
            nodes,
            subnet,
            directory,
        };
        cluster.write_files(stored.is_none(), &links)?;
        Ok(Arc::new(cluster))
    }

    /// Like [`Cluster::create`], but refuses a directory that already has a cluster.
    pub fn create_new(config: ClusterConfig) -> anyhow::Result<Arc<Cluster>> {
        if let Some(path) = &config.directory {
            ensure!(
                !files::has_plan(path),
                "--directory {} already has a cluster; expected a new directory",
                path.display()
            );
        }
        Cluster::create(config)
    }

    fn write_files(&self, is_new: bool, links: &LinkProfile) -> anyhow::Result<()> {
        self.write_plan()?;
        let format_hint = |node: &Node| Some(format!("{}={}\n", node.site, node.addresses.dial?));
        let peers_path = self.directory.get_peers_path();
        fs::write(
            &peers_path,
            self.nodes
                .iter()
                .filter_map(format_hint)
                .collect::<String>(),
        )
        .with_context(|| format!("cannot write {}", peers_path.display()))?;
        let mut local_nodes = self.nodes.iter().filter(|node| node.is_local());
        local_nodes.try_for_each(|node| {
            // These addresses replace the LAN discovery.
            let neighbors = (self.nodes.iter()).filter(|other| {
                other.site != node.site && links.is_same_lan(&other.site, &node.site)
            });
            let peers = neighbors.filter_map(|other| Some(other.addresses.dial?.to_string()));
            node.prepare_directory(&self.genesis, &peers_path, peers.collect(), is_new)
        })
    }

    fn write_plan(&self) -> anyhow::Result<()> {
        let enrolled_device_count = self.enrolled_device_count.load(Ordering::Relaxed);
        self.directory
            .write_plan(&self.plan, self.subnet.get_number(), enrolled_device_count)
    }

    /// Returns the cluster's shape.
    pub fn get_plan(&self) -> &ClusterPlan {
        &self.plan
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the link emulator, which applies partitions and shaping and counts bytes.
    pub fn get_emulator(&self) -> &Emulator {
        &self.emulator
    }

    /// Returns the cluster's loopback subnet.
    pub fn get_subnet(&self) -> &Subnet {
        &self.subnet
    }

    /// Returns all nodes, hubs first.
    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns the client of the node with index `node`.
    pub fn get_client(&self, node: usize) -> &NodeClient {
        &self.nodes[node].client
    }

    /// Returns the indexes of all nodes.
    pub fn list_nodes(&self) -> Range<usize> {
        0..self.nodes.len()
    }

    /// Returns the indexes of the hubs.
    pub fn list_hubs(&self) -> Range<usize> {
        0..self.plan.confirmer_count
    }

    /// Returns the indexes of the devices.
    pub fn list_devices(&self) -> Range<usize> {
        self.plan.confirmer_count..self.nodes.len()
    }

    /// Returns the index of the node `name`.
    pub fn find_node(&self, name: &str) -> anyhow::Result<usize> {
        let index = self.nodes.iter().position(|node| node.name == name);
        index.with_context(|| format!("the cluster has no node named {name:?}"))
    }

    /// Returns the process id of `node`, unless it is stopped or on another host.
    pub fn get_pid(&self, node: usize) -> Option<u32> {
        self.processes.get_pid(node)
    }

    /// Whether `node` has a process, or is on another host.
    pub fn is_running(&self, node: usize) -> bool {
        !self.nodes[node].is_local() || self.get_pid(node).is_some()
    }

    /// Kills `nodes` with SIGKILL, and waits until their processes have exited.
    pub fn stop_nodes(&self, nodes: impl IntoIterator<Item = usize>) {
        self.processes.kill(nodes);
    }

    /// Sends SIGSTOP to `node` if `is_paused`, and otherwise SIGCONT.
    pub fn set_paused(&self, node: usize, is_paused: bool) -> anyhow::Result<()> {
        let signal = if is_paused {
            Signal::STOP
        } else {
            Signal::CONT
        };
        ensure!(
            self.processes.send_signal(node, signal),
            "{} is not running",
            self.nodes[node].name
        );
        Ok(())
    }

    /// Makes the later processes of `node` run on `cores`, instead of those of the launcher.
    pub fn set_cores(&self, node: usize, cores: CpuSet) {
        *self.nodes[node].cores.lock() = Some(cores);
    }

    /// Makes the later processes of `node` run `executable`.
    pub fn set_executable(&self, node: usize, executable: &Path) {
        self.executables.lock()[node] = executable.to_owned();
    }

    /// Replaces [`ClusterConfig::serve_arguments`] for later processes.
    pub fn set_serve_arguments(&self, nodes: Range<usize>, arguments: Vec<String>) {
        *self.serve_arguments.lock() = (nodes, arguments);
    }

    /// Removes the boot marker of the stopped `node`, as a reboot of its machine would.
    pub fn remove_boot_marker(&self, node: usize) {
        self.nodes[node].remove_boot_marker(&self.genesis);
    }

    /// Waits until no running node lists a peer across the partition. After
    /// [`Emulator::disconnect_partitioned`], that takes the timeout of the links on UDP.
    pub async fn wait_until_disconnected(&self) -> anyhow::Result<()> {
        for node in self.list_nodes() {
            let is_crossing = |peer: &Peer| {
                let peer = peer
                    .name
                    .as_ref()
                    .and_then(|name| self.find_node(name).ok());
                peer.is_some_and(|peer| self.emulator.is_partitioned(node, peer))
            };
            if self.get_pid(node).is_some() {
                let is_disconnected = |status: &Status| !status.peers.iter().any(is_crossing);
                self.get_client(node)
                    .wait_for_status(is_disconnected)
                    .await?;
            }
        }
        Ok(())
    }

    /// Waits until a node exits that was not stopped through this value, and describes the exit.
    pub async fn wait_for_crash(&self) -> anyhow::Error {
        loop {
            if let Some(error) = self.list_nodes().find_map(|node| self.reap_crashed(node)) {
                return error;
            }
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    }

    /// Runs `task`, but fails as soon as a node crashes.
    pub async fn supervise<T>(
        &self,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            error = self.wait_for_crash() => Err(error),
            result = task => result.map_err(|error| {
                self.list_nodes().find_map(|node| self.reap_crashed(node)).unwrap_or(error)
            }),
        }
    }

    /// Stops every local node with SIGTERM, or with SIGKILL if it does not exit in time.
    pub fn terminate(&self) {
        self.processes.terminate_all(TERMINATION_TIMEOUT);
    }

    fn reap_crashed(&self, node: usize) -> Option<anyhow::Error> {
        let (status, name) = (self.processes.reap_exited(node)?, &self.nodes[node].name);
        Some(anyhow!(
            "{name} exited ({status}); its log ends with:\n{}",
            self.directory.read_log_tail(name)
        ))
    }

    /// Returns whether it started a process, which it does unless the node has one.
    fn spawn_node(&self, index: usize) -> anyhow::Result<bool> {
        let node = &self.nodes[index];
        if self.get_pid(index).is_some() {
            return Ok(false);
        }
        node.prepare_directory(
            &self.genesis,
            &self.directory.get_peers_path(),
            Vec::new(),
            false,
        )?;
        let offset_seconds = node.clock_offset.get_seconds();
        let mut arguments: Vec<OsString> = vec![
            "serve".into(),
            "--data-dir".into(),
            node.data_directory.clone().into(),
            format!("--clock-offset-seconds={offset_seconds}").into(),
        ];
        let (nodes, further_arguments) = self.serve_arguments.lock().clone();
        if nodes.contains(&index) {
            arguments.extend(further_arguments.into_iter().map(OsString::from));
        }
        let executable = self.executables.lock()[index].clone();
        if self.plan.confirmer_count == 1
            && !self.plan.states_planned_count
            && executable == std::env::current_exe()?
        {
            node.set_single_hub_plan()?;
        }
        let log_path = self.directory.get_log_path(&node.name);
        let result = self.processes.spawn(
            index,
            &executable,
            &arguments,
            &log_path,
            *node.cores.lock(),
        );
        result.with_context(|| format!("cannot start {} from {}", node.name, executable.display()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_nodes(self.list_nodes());
        let local_nodes = self.nodes.iter().filter(|node| node.is_local());
        local_nodes.for_each(|node| node.remove_boot_marker(&self.genesis));
    }
}
