//! The options that select another `kumo` program for the nodes.

use std::path::PathBuf;

use super::ClusterConfig;

/// The program that a cluster's nodes run.
#[derive(Clone, Debug, clap::Args)]
pub struct ProgramArgs {
    /// The `kumo` program of the nodes [default: this one].
    #[arg(long, value_name = "PATH")]
    node_binary: Option<PathBuf>,
    /// The ledger's rules version of a new database. Release 0.1.0 needs 1 [default: that of `kumo init`].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=kumo_ledger::RULES_VERSION as i64))]
    rules_version: Option<u32>,
    /// The chain's protocol version of a new database. Releases up to 0.2.0 need 1 [default: 1 if --node-binary runs earlier rules, or else the newest].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=kumo_chain::PROTOCOL_VERSION as i64))]
    protocol_version: Option<u32>,
    /// The confirmed entries per period of a new database [default: 16777216; for `bench merge`, a period starts during the absence].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    period_entries: Option<u64>,
}

impl ProgramArgs {
    /// Returns `config` with the options that were given.
    pub fn configure(&self, mut config: ClusterConfig) -> ClusterConfig {
        config.executable = self.node_binary.clone().unwrap_or(config.executable);
        config.plan.rules_version = self.rules_version.unwrap_or(config.plan.rules_version);
        if let Some(length) = self.period_entries {
            config.plan.parameters.period_length = length;
        }
        let is_earlier_release = self.node_binary.is_some()
            && config.plan.rules_version < kumo_ledger::FIRST_PERIOD_RULES_VERSION;
        if self.protocol_version.map_or(is_earlier_release, |version| {
            version == kumo_chain::FIRST_PROTOCOL_VERSION
        }) {
            config.plan.parameters = kumo_chain::Parameters::FIRST;
        }
        config
    }
}
