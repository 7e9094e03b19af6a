//! Checkpoints, certificates and membership.
//!
//! The confirmers jointly write a chain of [`Checkpoint`] values. [`ChainState`] is the fold of that
//! chain: what every node knows about the confirmed prefix without reading its entries.

#![deny(clippy::disallowed_methods)]

mod certificate;
mod checkpoint;
mod confirmer_proof;
mod effects;
mod gap;
mod genesis;
mod log_table;
mod membership;
mod membership_entry;
mod parameters;
mod period;
mod range_waiver;
mod retirement;
mod role;
mod snapshot;
mod state;
mod state_difference;
mod state_pieces;
mod term;

pub use certificate::{Ballot, Certificate, CertificateError, ConfirmerSet, Vote};
pub use checkpoint::{Checkpoint, Cut, Effect, LogUpdate, MAX_CUTS};
pub use confirmer_proof::ConfirmerProof;
pub use gap::RECOVERY_MARKER_PREFIX;
pub use genesis::{DEFAULT_PLANNED_CONFIRMER_COUNT, Genesis, UNPLANNED_CONFIRMER_COUNT};
pub use log_table::{ArchiveReferences, LogArchive, LogStateIterator, LogTable};
pub use membership::{
    Change, ChangeError, MAX_CHANGES, MAX_CONFIRMERS, MAX_NAME_BYTES, Member, Membership,
};
pub use membership_entry::{MembershipEntry, decode_changes, iter_effective_changes};
pub use parameters::{DEFAULT_PERIOD_LENGTH, FIRST_PROTOCOL_VERSION, PROTOCOL_VERSION, Parameters};
pub use period::{PeriodHistory, Periods};
pub use range_waiver::{MAX_KEPT_RANGES, RangeWaiver};
pub use retirement::{
    KnownLogs, LogScan, MAX_BIRTH_COUNT, get_birth_count, has_zero_birth_mark, set_birth_count,
    set_zero_birth_mark,
};
pub use role::{Role, Roles};
pub use snapshot::{
    CertifiedSnapshot, EpochProof, Manifest, ManifestSignature, SnapshotError, verify_epoch_proofs,
};
pub use state::{ChainError, ChainState, LogState};
pub use term::{MAX_TERMS, TermPosition};
