//! A deterministic simulator for the production replica, storage and view code.
//!
//! A [`Cluster`] runs nodes over a simulated clock, network and disk, and checks the promises after
//! every step. Tests script it directly; [`run_seed`] drives it with a random workload and random
//! faults, then stops the faults and requires convergence. A seed reproduces a run exactly.

mod checker;
mod cluster;
mod config;
mod custom_application;
mod divergent_ledger;
mod faults;
mod lagging_devices;
mod overload;
mod resources;
mod run;
mod upgrade;
mod view_disk;
mod violation;
mod workload;

pub use checker::{WriteId, WriteState};
pub use cluster::{Backup, Cluster, NodeId, Statistics};
pub use config::{ClusterConfig, Defect, NetworkConfig};
pub use overload::{HubFault, Invariant, OverloadReport, OverloadScenario};
pub use resources::{Resources, SiteLink};
pub use run::{
    FIRST_DAMAGE_SEED, FIRST_FORK_SEED, RunOptions, has_single_founder, run_seed,
    run_seed_with_camps, run_seed_with_custom_application, run_seed_with_defect,
    run_seed_with_enforced_plan, run_seed_with_options, run_seed_with_periods,
    run_seed_without_plan,
};
pub use violation::{Property, Violation};
