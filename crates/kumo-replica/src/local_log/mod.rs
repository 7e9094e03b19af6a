//! This node's own logs, and what it concludes from its disk at a start.

pub(crate) mod abandoned_checkpoints;
pub(crate) mod backlog_visibility;
pub(crate) mod displaced_entries;
mod entry_builder;
pub(crate) mod entry_restoration;
pub(crate) mod hub_reads;
pub(crate) mod idempotency;
mod last_term;
pub(crate) mod local_heads;
pub(crate) mod maintenance;
pub(crate) mod marker;
pub(crate) mod peer_log_ends;
pub(crate) mod pending_loss;
pub(crate) mod readiness;
pub(crate) mod recovered_runs;
pub(crate) mod refusals;
pub(crate) mod removal_records;
pub(crate) mod startup;
pub(crate) mod tentative_decisions;
pub(crate) mod writer;
pub(crate) mod written_chain;
