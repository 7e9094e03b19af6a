//! The deterministic core of a node.
//!
//! [`Replica`] joins storage, ordering, confirmation, replication and the view. It has no sockets,
//! threads or clock, so the same code runs in a node and in the simulator. Its driver repeats:
//!
//! 1. Pass each [`Input`] to [`Replica::handle`].
//! 2. Call [`Replica::advance`] after a burst of inputs, and at [`Replica::next_deadline`].
//! 3. Carry out everything that [`Replica::poll_output`] returns.

#![deny(clippy::disallowed_methods)]

mod admission;
mod anchors;
mod bundle;
mod change_guards;
mod checkpoint_intake;
mod checkpoint_limits;
mod checkpoint_supply;
mod coded_fanout;
mod coded_intake;
mod confirmation;
mod download_backoff;
mod durability;
mod entry_intake;
mod fork_search;
mod forks;
mod healing;
mod history_repair;
mod host;
mod interface;
mod lag;
mod links;
mod local_logs;
mod marker;
mod member_updates;
mod membership;
mod message_jobs;
mod missing_logs;
mod own_ends;
mod pack_jobs;
mod quorum_report;
mod quotas;
mod readiness;
mod records;
mod recovery;
mod removed_upload;
mod replica;
mod snapshots;
mod startup;
mod status;
#[cfg(test)]
mod test_support;
mod writes;

pub use bundle::{ExportCursor, encode_batch_record};
pub use change_guards::ChangeOptions;
pub use interface::{
    Idempotency, Input, Job, JobResult, OpenError, Output, ReplicaConfig, Reply, Request,
    RequestError, RequestId, Time,
};
pub use kumo_sync::snapshot::ReplayLimits;
pub use member_updates::collect_members;
pub use message_jobs::MessageJob;
pub use missing_logs::BlockedWriter;
pub use replica::Replica;
pub use snapshots::{SnapshotConfig, SnapshotProgress};
pub use status::{ConfirmerState, PeerStatus, Status};
pub use writes::{MAX_OPERATION_BYTES, MAX_WRITE_BYTES, MAX_WRITE_OPERATIONS};
