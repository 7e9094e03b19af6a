//! Replication and relay selection.

pub mod topology;
