//! Clusters of real `kumo serve` processes: workloads, link emulation, launcher and benchmarks.

pub mod names;
pub mod workload;
