//! `kumo cluster` and `kumo demo`.

mod cluster;
pub(crate) mod control;
mod demo;
mod power_loss;

pub use cluster::ClusterCommand;
pub use demo::DemoArguments;
