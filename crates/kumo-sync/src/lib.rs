//! Replication and relay selection.

pub mod replication;
pub mod snapshot;
pub mod topology;
