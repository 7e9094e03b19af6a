//! The `kumo cluster` commands.

use std::ffi::OsString;
use std::path::PathBuf;

use kumo_chain::MAX_CONFIRMERS;
use serde_json::json;

use super::control::{self, ControlRequest};
use super::power_loss::PowerLoss;
use crate::emulator::LinkArgs;
use crate::launcher::{
    ClusterConfig, ClusterPlan, HostArgs, Placement, ProgramArgs, execute_as_child,
};
use crate::output::print_result;

/// Runs and disturbs a cluster of real processes.
#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Runs a local cluster in the foreground until SIGINT or SIGTERM.
    ///
    /// Writes DIRECTORY/cluster.json once all nodes are enrolled and connected. Reuses existing data.
    Up(Box<UpArgs>),
    /// Runs this host's share of a cluster that spans hosts, until SIGINT or SIGTERM.
    ///
    /// Start it on every host with the same options, except for --host.
    Host(Box<HostCommandArgs>),
    /// Silently drops all traffic between sides. Replaces the last partition.
    Partition(PartitionArgs),
    /// Ends the partition.
    Heal(DirectoryArgs),
    /// Kills nodes with SIGKILL.
    Stop(NodeArgs),
    /// Starts stopped nodes, and returns when their APIs answer.
    Start {
        /// The nodes.
        #[command(flatten)]
        nodes: NodeArgs,
        /// The `kumo` program that they run from now on, to test an upgrade.
        #[arg(long, value_name = "PATH")]
        node_binary: Option<PathBuf>,
    },
    /// Suspends nodes with SIGSTOP.
    Pause(NodeArgs),
    /// Continues paused nodes with SIGCONT.
    Resume(NodeArgs),
    /// Stops the node that has a role without closing its connections, and restarts it as after a reboot.
    PowerLoss {
        /// The cluster.
        #[command(flatten)]
        cluster: DirectoryArgs,
        /// The node and the time.
        #[command(flatten)]
        fault: PowerLoss,
    },
    /// Shifts the wall clock that a node stamps on its entries.
    Clock(ClockArgs),
    /// Executes a command that is killed when its parent dies. Used by the launcher.
    #[command(hide = true)]
    ExecNode {
        /// The launcher's process id.
        #[arg(long)]
        parent: u32,
        /// The program and its arguments.
        #[arg(last = true, required = true)]
        command_line: Vec<OsString>,
    },
}

/// Names a cluster.
#[derive(Debug, clap::Args)]
pub struct DirectoryArgs {
    /// The cluster's directory.
    #[arg(long)]
    directory: PathBuf,
}

/// The size of a cluster.
#[derive(Debug, clap::Args)]
pub struct ShapeArgs {
    #[command(flatten)]
    cluster: DirectoryArgs,
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 3)]
    confirmers: usize,
    /// The most hubs that a new database may grow to [default: --confirmers].
    #[arg(long)]
    planned_hubs: Option<u8>,
    /// Number of camps. Device i is in camp i * CAMPS / DEVICES.
    #[arg(long, default_value_t = 2)]
    camps: usize,
    /// Number of devices.
    #[arg(long, default_value_t = 6)]
    devices: usize,
    #[command(flatten)]
    program: ProgramArgs,
}

/// The options of `kumo cluster up`.
#[derive(Debug, clap::Args)]
pub struct UpArgs {
    #[command(flatten)]
    shape: ShapeArgs,
    #[command(flatten)]
    links: LinkArgs,
    /// Gives each camp this budget for its uplink [default: none].
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    uplink_budget_mb_per_day: Option<kumo_node::UplinkBudget>,
}

/// The options of `kumo cluster host`.
#[derive(Debug, clap::Args)]
pub struct HostCommandArgs {
    #[command(flatten)]
    shape: ShapeArgs,
    /// This host, as it is spelled in --hub-hosts or --camp-hosts.
    #[arg(long, requires = "hub_hosts")]
    host: String,
    /// The last COUNT devices are enrolled but run on no host: `kumo bench merge` runs them as the truck.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    offline_devices: usize,
    /// Appends samples of the nodes' threads to this file, for `kumo bench return-report`.
    #[arg(long, value_name = "FILE")]
    profile: Option<PathBuf>,
    #[command(flatten)]
    hosts: HostArgs,
}

/// The options of `kumo cluster partition`.
#[derive(Debug, clap::Args)]
pub struct PartitionArgs {
    #[command(flatten)]
    cluster: DirectoryArgs,
    /// A comma-separated list of node names. All unnamed nodes form one more side.
    #[arg(required = true, value_name = "SIDE")]
    sides: Vec<String>,
}

/// Names nodes of a cluster.
#[derive(Debug, clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    cluster: DirectoryArgs,
    /// Node names, such as hub-00 or device-0003.
    #[arg(required = true, value_name = "NAME", value_delimiter = ',')]
    names: Vec<String>,
}

/// The options of `kumo cluster clock`.
#[derive(Debug, clap::Args)]
pub struct ClockArgs {
    #[command(flatten)]
    cluster: DirectoryArgs,
    /// The node's name.
    name: String,
    /// Seconds added to the system clock. Replaces the last offset.
    #[arg(long, allow_negative_numbers = true)]
    offset_seconds: i64,
}

impl ClusterCommand {
    /// Runs the command to its end.
    pub fn run(self, is_json: bool) -> anyhow::Result<()> {
        use ControlRequest as Request;
        let (cluster, request) = match self {
            Self::Up(args) => {
                let UpArgs {
                    shape,
                    links,
                    uplink_budget_mb_per_day,
                } = *args;
                links.enter_namespace()?;
                let mut config = ClusterConfig {
                    links: links.build_profile(),
                    ..shape.build_config()?
                };
                if let Some(budget) = uplink_budget_mb_per_day {
                    config.serve_arguments = (
                        config.plan.confirmer_count..usize::MAX,
                        vec![format!("--uplink-budget-mb-per-day={}", f64::from(budget))],
                    );
                }
                return control::serve_cluster(config, None, is_json);
            }
            Self::Host(args) => {
                let profile_path = args.profile.clone();
                return control::serve_cluster(args.build_config()?, profile_path, is_json);
            }
            Self::ExecNode {
                parent,
                command_line,
            } => return execute_as_child(parent, &command_line),
            Self::Partition(PartitionArgs { cluster, sides }) => {
                let split = |side: &String| {
                    side.split(',')
                        .filter(|name| !name.is_empty())
                        .map(str::to_owned)
                        .collect()
                };
                (
                    cluster,
                    Request::Partition(sides.iter().map(split).collect()),
                )
            }
            Self::Heal(cluster) => (cluster, Request::Partition(Vec::new())),
            Self::Stop(NodeArgs { cluster, names }) => (cluster, Request::Stop(names)),
            Self::Start { nodes, node_binary } => {
                let executable = node_binary.map(std::path::absolute).transpose()?;
                (nodes.cluster, Request::Start(nodes.names, executable))
            }
            Self::Pause(NodeArgs { cluster, names }) => (cluster, Request::Pause(names)),
            Self::Resume(NodeArgs { cluster, names }) => (cluster, Request::Resume(names)),
            Self::PowerLoss { cluster, fault } => (cluster, Request::PowerLoss(fault)),
            Self::Clock(ClockArgs {
                cluster,
                name,
                offset_seconds,
            }) => (
                cluster,
                Request::Clock {
                    name,
                    offset_seconds,
                },
            ),
        };
        control::send_request(&cluster.directory, request)?;
        print_result(is_json, &json!({"status": "done"}), &"done")
    }
}

impl ShapeArgs {
    fn build_config(self) -> anyhow::Result<ClusterConfig> {
        let plan = ClusterPlan {
            planned_hub_count: self.planned_hubs,
            ..ClusterPlan::new(self.confirmers, self.camps, self.devices)?
        };
        let planned_count = self.planned_hubs.map_or(self.confirmers, usize::from);
        anyhow::ensure!(
            (self.confirmers..=MAX_CONFIRMERS).contains(&planned_count),
            "--planned-hubs is {planned_count}; expected {} to {MAX_CONFIRMERS}",
            self.confirmers
        );
        Ok(ClusterConfig {
            directory: Some(self.cluster.directory),
            ..self.program.configure(ClusterConfig::new(plan)?)
        })
    }
}

impl HostCommandArgs {
    fn build_config(self) -> anyhow::Result<ClusterConfig> {
        let mut config = self.shape.build_config()?;
        let (device_count, offline_count) = (config.plan.device_count, self.offline_devices);
        anyhow::ensure!(
            offline_count <= device_count,
            "--offline-devices is {offline_count}; expected at most {device_count}"
        );
        config.plan.trucks = vec![(device_count - offline_count..device_count).collect()];
        config.plan.secret = self.hosts.secret.clone().unwrap_or_default();
        config.placement = Placement::Host {
            hosts: self.hosts,
            own_host: self.host,
        };
        Ok(config)
    }
}
