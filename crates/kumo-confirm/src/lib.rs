//! The confirmation protocol: how a majority of confirmers certifies checkpoints.
//!
//! [`Confirmer`] is a state machine without I/O, present on every node. Its driver repeats:
//!
//! 1. Report inputs: [`Confirmer::handle_message`], [`Confirmer::on_entries_held`],
//!    [`Confirmer::on_persisted`]. A change of the certified chain needs no report.
//! 2. Call [`Confirmer::advance`], after any input or commit and at [`Confirmer::next_deadline`].
//! 3. Execute everything that [`Confirmer::poll_output`] returns.
//!
//! The state machine reads and extends the node's chain through the [`Host`] trait.
//!
//! A leader is chosen in four round trips: pre-vote, elect, validate, adopt. From then on, one round
//! trip confirms a checkpoint. Safety depends on no timeout.

#![deny(clippy::disallowed_methods)]

mod acceptor;
mod confirmer;
mod disk_lag;
mod election;
mod follower;
mod host;
mod leader;
mod leader_transfer;
mod message;
mod probe;
mod quorum;
mod quorum_report;
mod status;
mod timing;
mod vote_state;

pub use confirmer::{Confirmer, Startup};
pub use host::{BodyStatus, Host, Output, Proposal};
pub use message::{Adoption, Body, ChainSize, HashedCheckpoint, Message, Position};
pub use probe::{PROBE_LIFETIME, ProbeId};
pub use quorum::{DiskState, QuorumError};
pub use quorum_report::{CONFLICT_PROBLEM, QuorumReport};
pub use status::{ProcessState, WaitReason};
pub use timing::Config;
pub use vote_state::{Marker, VoteRecord};
