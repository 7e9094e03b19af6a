//! The foreground launcher of `kumo cluster up`, and the requests that other commands send to it.
//!
//! A request is one line of JSON over loopback TCP, authorized by the token in `control.json`.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::power_loss::PowerLoss;
use crate::bench::profiler::write_host_profile;
use crate::launcher::{Cluster, ClusterConfig, Placement, read_json, write_json};
use crate::output::print_result;
use crate::tasks::{run_until_signal, run_with_timeout};

const CLUSTER_FILE: &str = "cluster.json";
const CONTROL_FILE: &str = "control.json";
const MAX_REQUEST_SIZE: u64 = 4 << 20;
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ControlRequest {
    Partition(Vec<Vec<String>>),
    Stop(Vec<String>),
    Start(Vec<String>, Option<PathBuf>),
    Pause(Vec<String>),
    Resume(Vec<String>),
    Clock { name: String, offset_seconds: i64 },
    PowerLoss(PowerLoss),
}

#[derive(Serialize, Deserialize)]
struct ControlFile {
    address: SocketAddr,
    token: String,
}

/// Sends `request` to the launcher of the cluster in `directory`, and waits for its result.
pub(super) fn send_request(directory: &Path, request: ControlRequest) -> anyhow::Result<()> {
    let describe = || format!("no cluster is running in {}", directory.display());
    let control: ControlFile = read_json(&directory.join(CONTROL_FILE)).with_context(describe)?;
    let mut stream = std::net::TcpStream::connect(control.address).with_context(describe)?;
    stream.write_all(format!("{}\n", json!([control.token, request])).as_bytes())?;
    let mut line = String::new();
    io::BufReader::new(stream).read_line(&mut line)?;
    let result: Result<(), String> = serde_json::from_str(&line).with_context(describe)?;
    result.map_err(|message| anyhow!(message))
}

/// Launches a cluster and serves requests until SIGINT or SIGTERM. With a `profile_path`, it also profiles the nodes.
pub(super) fn serve_cluster(
    config: ClusterConfig,
    profile_path: Option<PathBuf>,
    is_json: bool,
) -> anyhow::Result<()> {
    run_until_signal::<()>(async {
        if config.links.uses_tunnel {
            let pid = std::process::id();
            eprintln!("Run other commands after `nsenter --target {pid} --user --net --preserve-credentials`.");
        }
        let has_emulator = matches!(config.placement, Placement::Local);
        run_launcher(Cluster::create(config)?, has_emulator, profile_path, is_json).await
    })
    .map(drop)
}

/// Starts the local nodes of `cluster`, and serves requests until it is dropped.
pub(crate) async fn run_launcher(
    cluster: Arc<Cluster>,
    has_emulator: bool,
    profile_path: Option<PathBuf>,
    is_json: bool,
) -> anyhow::Result<()> {
    let is_benchmark_host = cluster
        .get_plan()
        .trucks
        .iter()
        .any(|truck| !truck.is_empty());
    let launcher = Arc::new(Launcher {
        cluster,
        token: hex::encode(kumo_node::generate_random_bytes::<32>()),
        has_emulator,
        file_lock: Default::default(),
    });
    launcher.remove_files();
    launcher.cluster.connect_all().await?;
    tokio::select! {
        result = launcher.serve_requests(is_json) => result,
        Some(Err(error)) = async { Some(write_host_profile(&launcher.cluster, &profile_path?).await) } => Err(error),
        error = launcher.wait_for_logged_error(), if is_benchmark_host => Err(error),
    }
}

struct Launcher {
    cluster: Arc<Cluster>,
    token: String,
    has_emulator: bool,
    /// Keeps an older list of processes from replacing a newer one.
    file_lock: parking_lot::Mutex<()>,
}

impl Launcher {
    /// A benchmark cannot read another host's logs. That host stops its nodes, so that the run fails.
    async fn wait_for_logged_error(&self) -> anyhow::Error {
        loop {
            if let Err(error) = self.cluster.check_logs() {
                return error;
            }
            tokio::time::sleep(LOG_CHECK_INTERVAL).await;
        }
    }

    async fn serve_requests(self: &Arc<Self>, is_json: bool) -> anyhow::Result<()> {
        let listener = self.cluster.get_subnet().get_listener().try_clone()?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        self.cluster.get_emulator().set_shaping(true);
        let control = ControlFile {
            address: listener.local_addr()?,
            token: self.token.clone(),
        };
        write_json(&self.get_path(CONTROL_FILE), &control)?;
        self.write_cluster_file()?;
        let path = self.get_path(CLUSTER_FILE);
        let node_count = self
            .cluster
            .get_nodes()
            .iter()
            .filter(|node| node.is_local())
            .count();
        let text = format!(
            "{node_count} nodes are running; see {}. Press Ctrl-C to stop them.",
            path.display()
        );
        print_result(
            is_json,
            &json!({"node_count": node_count, "cluster_file": path}),
            &text,
        )?;
        loop {
            tokio::select! {
                connection = listener.accept() => {
                    if let Ok((stream, _)) = connection {
                        tokio::spawn(self.clone().serve_connection(stream));
                    }
                }
                crash = self.cluster.wait_for_crash() => {
                    eprintln!("warning: {crash:#}");
                    if let Err(error) = self.write_cluster_file() {
                        eprintln!("warning: {error:#}");
                    }
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        let handle = async {
            let mut line = String::new();
            let mut reader = BufReader::new((&mut stream).take(MAX_REQUEST_SIZE));
            run_with_timeout(REQUEST_TIMEOUT, "the request", async {
                Ok(reader.read_line(&mut line).await?)
            })
            .await?;
            let (token, request): (String, ControlRequest) = serde_json::from_str(&line)?;
            ensure!(
                token == self.token,
                "the launcher that wrote {CONTROL_FILE} is no longer running"
            );
            self.execute_request(request).await
        };
        let result = handle.await.map_err(|error| format!("{error:#}"));
        stream
            .write_all(format!("{}\n", json!(result)).as_bytes())
            .await
    }

    async fn execute_request(&self, request: ControlRequest) -> anyhow::Result<()> {
        let cluster = &self.cluster;
        let set_paused = |names: &[String], is_paused| {
            self.find_nodes(names)?
                .into_iter()
                .try_for_each(|node| cluster.set_paused(node, is_paused))
        };
        match request {
            ControlRequest::Partition(sides) => self.set_partition(&sides),
            ControlRequest::Stop(names) => {
                cluster.stop_nodes(self.find_nodes(&names)?);
                self.write_cluster_file()
            }
            ControlRequest::Start(names, executable) => {
                let nodes = self.find_nodes(&names)?;
                if let Some(executable) = executable {
                    for &node in &nodes {
                        cluster.set_executable(node, &executable);
                    }
                }
                let result = cluster.start_nodes(nodes).await;
                self.write_cluster_file().and(result)
            }
            ControlRequest::PowerLoss(fault) => {
                let result = fault.inject(cluster).await;
                self.write_cluster_file().and(result)
            }
            ControlRequest::Pause(names) => set_paused(&names, true),
            ControlRequest::Resume(names) => {
                set_paused(&names, false)?;
                for node in self.find_nodes(&names)? {
                    cluster.wait_for_clock(node).await?;
                }
                Ok(())
            }
            ControlRequest::Clock {
                name,
                offset_seconds,
            } => {
                cluster
                    .set_clock_offset(self.find_nodes(&[name])?[0], offset_seconds)
                    .await
            }
        }
    }

    fn set_partition(&self, sides: &[Vec<String>]) -> anyhow::Result<()> {
        ensure!(
            self.has_emulator,
            "a cluster that spans hosts has no link emulator; partition it with a firewall"
        );
        for (index, side) in sides.iter().enumerate() {
            let repeated = sides[..index]
                .iter()
                .flatten()
                .find(|name| side.contains(name));
            ensure!(
                repeated.is_none(),
                "{} is on more than one side",
                repeated.map_or("", String::as_str)
            );
        }
        let sides: Vec<Vec<usize>> = sides
            .iter()
            .map(|side| self.find_nodes(side))
            .collect::<Result<_, _>>()?;
        self.cluster.get_emulator().set_partition(&sides);
        Ok(())
    }

    fn find_nodes(&self, names: &[String]) -> anyhow::Result<Vec<usize>> {
        let find_local = |name: &String| {
            let node = self.cluster.find_node(name)?;
            ensure!(
                self.cluster.get_nodes()[node].is_local(),
                "{name} runs on another host"
            );
            Ok(node)
        };
        names.iter().map(find_local).collect()
    }

    /// Lists the local nodes. `pid` is null while a node is stopped.
    fn write_cluster_file(&self) -> anyhow::Result<()> {
        let _guard = self.file_lock.lock();
        let local_nodes = self
            .cluster
            .get_nodes()
            .iter()
            .enumerate()
            .filter(|(_, node)| node.is_local());
        let nodes = local_nodes.map(|(index, node)| {
            json!({
                "name": node.name,
                "site": node.site,
                "api_url": node.api_url,
                "token": node.token,
                "data_dir": node.data_directory.to_string_lossy(),
                "pid": self.cluster.get_pid(index),
            })
        });
        write_json(
            &self.get_path(CLUSTER_FILE),
            &json!({"nodes": nodes.collect::<Vec<_>>()}),
        )
    }

    /// The existence of `cluster.json` means that the cluster is ready, so no stale one may remain.
    fn remove_files(&self) {
        for name in [CLUSTER_FILE, CONTROL_FILE] {
            let _ = fs::remove_file(self.get_path(name));
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.get_directory().join(name)
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        self.remove_files();
        self.cluster.terminate();
    }
}
