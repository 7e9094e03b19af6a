//! `kumo cluster` and `kumo demo`.

mod cluster;
mod control;
mod demo;

pub use cluster::ClusterCommand;
pub use demo::DemoArguments;
