//! The subcommands of the feature `cluster-tools`.

use anyhow::Result;

use super::block_on;

#[derive(clap::Subcommand)]
pub enum ClusterTool {
    /// Start a small cluster, merge a truck's offline work into it, and verify the result.
    Demo(kumo_cluster::DemoArguments),
    /// Run a local cluster, and inject faults into it.
    #[command(subcommand)]
    Cluster(kumo_cluster::ClusterCommand),
    /// Record what clients see while nodes fail, and check it against each promise.
    Check(Box<kumo_cluster::CheckArguments>),
    /// Run benchmarks.
    #[command(subcommand)]
    Bench(BenchCommand),
}

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    #[command(flatten)]
    Cluster(kumo_cluster::BenchCommand),
    /// Times reads and writes through the library, HTTP and the CLI, on small and large views.
    Interfaces(crate::bench::InterfaceArguments),
}

impl ClusterTool {
    pub fn run(self, is_json: bool) -> Result<()> {
        match self {
            Self::Demo(arguments) => arguments.run(is_json),
            Self::Cluster(command) => command.run(is_json),
            Self::Check(arguments) => arguments.run(is_json),
            Self::Bench(BenchCommand::Cluster(command)) => command.run(is_json),
            Self::Bench(BenchCommand::Interfaces(arguments)) => {
                block_on(crate::bench::run_benchmark(arguments, is_json))
            }
        }
    }
}
