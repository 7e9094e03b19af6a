//! The deterministic core of a node.
//!
//! [`Replica`] joins storage, ordering, confirmation, replication and the view. It has no sockets,
//! threads or clock, so the same code runs in a node and in the simulator. Its driver repeats:
//!
//! 1. Pass each [`Input`] to [`Replica::handle`].
//! 2. Call [`Replica::advance`] after a burst of inputs, and at [`Replica::next_deadline`].
//! 3. Carry out everything that [`Replica::poll_output`] returns.
//!
//! `replica` only routes. Below it, each directory imports only later ones: `fleet`, `bulletins`, `snapshots`, `membership`,
//! `confirmation`, `replication`, `local_log`, `rpc` and `context`. All may use the driver's `interface`.

#![deny(clippy::disallowed_methods)]

mod budget;
mod bulletins;
mod confirmation;
mod context;
mod fleet;
mod interface;
mod local_log;
mod membership;
mod replica;
mod replication;
mod rpc;
mod snapshots;
#[cfg(test)]
mod tests;

pub use budget::{UplinkStatus, ViewDemandRequest};
pub use bulletins::recipients::{KeyPrefix, RecipientsRequest, compute_key_prefix};
pub use confirmation::operator_requests::{OperatorRequest, record_chain_choice};
pub use context::late_copies::count_late_copies;
pub use context::{
    jobs::{Job, JobResult},
    records::copy_idempotency_records,
};
pub use fleet::hub_health::{HubCondition, HubHealth, HubStatus};
pub use fleet::{
    FleetMember, MemberProfile, MemberSitesRequest, MergeProgress, OldMembersRequest, SiteMerge,
    Transfer, TransferUnit, format_names,
};
pub use interface::{
    Idempotency, Input, OpenError, Output, RepeatedWrite, ReplicaConfig, Reply, Request,
    RequestError, RequestId, TentativeDecision,
};
pub use kumo_clock::Time;
pub use kumo_sync::fleet::hub_report::MemberLag;
pub use kumo_sync::{
    budget::{Demand, SiteReport, get_day},
    replication::LogRange,
    rpc::{Hop, RpcMessage, SignedRequest, SignedResponse},
    snapshot::ReplayLimits,
};
pub use local_log::writer::{MAX_OPERATION_BYTES, MAX_WRITE_BYTES, MAX_WRITE_OPERATIONS};
pub use membership::change_guards::ChangeOptions;
pub use membership::signed_revocation::find_confirmed_hash;
pub use replica::Replica;
pub use replica::hub_route::HubRoute;
pub use replica::status::{ConfirmerState, PeerStatus, Status};
pub use replication::bundle::{ExportCursor, encode_batch_record, is_snapshot_record};
pub use replication::divergence::ChainFault;
pub use replication::forks::BranchRequest;
pub use replication::message_jobs::MessageJob;
pub use replication::missing_logs::{
    BlockedWriter, MissingLogsRequest, Waiver, has_released_entries,
};
pub use rpc::{
    Destination, Method, OutgoingCall, RpcRequest,
    application_queries::ApplicationQuery,
    ping::{ClockStepRequest, PingRequest, PingResponse},
};
pub use snapshots::member_updates::collect_members;
pub use snapshots::{SnapshotConfig, SnapshotProgress, is_legacy_page};
