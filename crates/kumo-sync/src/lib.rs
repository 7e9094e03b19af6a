//! Replication and relay selection.

pub mod replication;
pub mod topology;
