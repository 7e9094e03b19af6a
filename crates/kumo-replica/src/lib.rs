//! The deterministic core of a node.
//!
//! [`Replica`] joins storage, ordering, confirmation, replication and the view. It has no sockets,
//! threads or clock, so the same code runs in a node and in the simulator. Its driver repeats:
//!
//! 1. Pass each [`Input`] to [`Replica::handle`].
//! 2. Call [`Replica::advance`] after a burst of inputs, and at [`Replica::next_deadline`].
//! 3. Carry out everything that [`Replica::poll_output`] returns.

#![deny(clippy::disallowed_methods)]

mod anchors;
mod change_guards;
mod chosen_checkpoint;
mod confirmation;
mod displaced_entries;
mod divergence;
mod download_backoff;
mod entry_restoration;
mod environment;
mod event;
mod fleet;
mod forks;
mod group_commit;
mod history_repair;
mod hub_changes;
mod hub_queries;
mod interface;
mod jobs;
mod lag;
mod links;
mod local_writer;
mod log_record_copy;
mod maintenance;
mod marker;
mod member_updates;
mod membership;
mod membership_proofs;
mod missing_logs;
mod own_changes;
mod own_ends;
mod quorum_report;
mod readiness;
mod records;
mod recovery;
mod removed_upload;
mod replica;
mod replication;
mod revocations;
mod routed_messages;
mod rules_support;
mod snapshots;
mod stall_report;
mod startup;
mod status;
mod step;
mod storage;
#[cfg(test)]
mod test_support;
#[cfg(test)]
mod tests;
mod upstream_watchdog;

pub use change_guards::ChangeOptions;
pub use confirmation::operator_requests::{OperatorRequest, record_chain_choice};
pub use divergence::ChainFault;
pub use fleet::{FleetMember, MemberProfile, MergeProgress, SiteMerge, Transfer, TransferUnit};
pub use interface::{
    Idempotency, Input, OpenError, Output, ReplicaConfig, Reply, Request, RequestError, RequestId,
    Time,
};
pub use jobs::{Job, JobResult};
pub use kumo_sync::snapshot::ReplayLimits;
pub use local_writer::{MAX_OPERATION_BYTES, MAX_WRITE_BYTES, MAX_WRITE_OPERATIONS};
pub use member_updates::collect_members;
pub use missing_logs::{BlockedWriter, Waiver};
pub use records::copy_idempotency_records;
pub use replica::Replica;
pub use replication::bundle::{ExportCursor, encode_batch_record};
pub use replication::message_jobs::MessageJob;
pub use snapshots::{SnapshotConfig, SnapshotProgress, is_legacy_page};
pub use status::{ConfirmerState, PeerStatus, Status};
#[cfg(feature = "fuzzing")]
pub use {
    chosen_checkpoint::check_choice_record,
    snapshots::{check_legacy_report, check_row_assembly},
};
