//! Replication and relay selection.

#![deny(clippy::disallowed_methods)]

pub mod bulk_inbox;
pub mod fetch;
pub mod replication;
pub mod snapshot;
pub mod topology;
