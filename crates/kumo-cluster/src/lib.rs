//! Clusters of real `kumo serve` processes: workloads, link emulation, launcher and benchmarks.
//!
//! The `kumo` program mounts [`ClusterCommand`], [`BenchCommand`], [`CheckArguments`] and [`DemoArguments`].

pub mod bench;
mod check;
pub mod client;
mod commands;
pub mod emulator;
pub mod launcher;
pub mod names;
pub mod offline;
pub mod output;
mod records;
pub mod subnet;
pub mod tasks;
pub mod verify;
pub mod workload;

pub use bench::BenchCommand;
pub use check::CheckArguments;
pub use commands::{ClusterCommand, DemoArguments};
