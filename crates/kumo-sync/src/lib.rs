//! Replication and relay selection.

#![deny(clippy::disallowed_methods)]

pub mod budget;
pub mod bulk_inbox;
pub mod bulletin;
pub mod fetch;
pub mod fleet;
pub mod replication;
pub mod rpc;
pub mod snapshot;
pub mod steps;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
pub mod topology;
