//! What the writer's node shows to an application before it signs an operation, and what it gets back.

use kumo_log::{EntryId, PublicKey};

use crate::{Outcome, Reason, Rows, ViewError};

/// The writer's view before a write. Only the transaction shows the write's earlier operations.
#[derive(Clone, Copy)]
pub struct WriterView<'a> {
    /// The latest rows.
    pub latest: &'a dyn Rows,
    /// The confirmed rows.
    pub confirmed: &'a dyn Rows,
    /// Whether the first refusal ends the write. Otherwise each entry may have one, so its message must be cheap.
    pub has_precheck: bool,
    /// Whether the wall clock that stamps the entry may be wrong, because no other machine is known to agree with it.
    pub has_unconfirmed_clock: bool,
    /// What a hub's wall clock showed more than the one that stamps the entry, if they disagreed at their last contact.
    pub clock_offset_ms: i64,
    /// The node's corrected time, if the entry is stamped without that correction because it has a date.
    pub corrected_time_ms: Option<i64>,
    /// Whether the entry has that correction although it has a date, which its user may have read from the uncorrected clock.
    pub has_ambiguous_dates: bool,
    /// The most that a confirmed wall clock may differ from its hub's.
    pub clock_error_ms: u64,
    /// The members.
    pub membership: &'a kumo_chain::Membership,
    /// Whether the member with the given name has the writer role.
    pub can_write: &'a dyn Fn(&str) -> bool,
    /// Whether the view may lack earlier writes of this node, which has detected a wipe, a restore or damage.
    pub may_lack_own_writes: bool,
    /// The [restrictions](crate::Application::list_restrictions) that the node has stored. The view lacks some after a restore.
    /// Those of version 0 are included only with `may_lack_own_writes`.
    pub restrictions: &'a [Restriction],
    /// Set if the write may repeat an attempt that was lost or never saved: the latest time of that attempt, by the
    /// clock that stamps the entry.
    pub lost_attempt_time_ms: Option<i64>,
    /// The number of checkpoints that are known to precede that attempt.
    pub lost_attempt_checkpoint_count: u64,
    /// The checkpoint count from which the writer has had the writer role without interruption, and has lost no write.
    pub writer_role_start: u64,
    /// Returns an operation of the latest view. It fails with [`ViewError::Pruned`] if the node no longer stores it.
    pub read_operation: &'a dyn Fn(EntryId) -> Result<Option<OrderedOperation>, ViewError>,
}

/// A rule that other members rely on a node to obey, even after a restore of its directory.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Restriction {
    /// Identifies it within the application.
    pub name: String,
    /// Grows with each change, so that a view with a lower one is outdated. It is 0 if the rows do not count the changes.
    pub version: u64,
}

impl Restriction {
    /// Returns the version of `name` in `restrictions`, which are sorted by name.
    pub fn find_version(restrictions: &[Self], name: impl AsRef<[u8]>) -> Option<u64> {
        let index = restrictions.binary_search_by(|other| other.name.as_bytes().cmp(name.as_ref()));
        Some(restrictions[index.ok()?].version)
    }
}

/// An operation of the order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedOperation {
    /// The application's encoding.
    pub bytes: Vec<u8>,
    /// The member that wrote it.
    pub writer: PublicKey,
    /// The number of checkpoints in its writer's view.
    pub checkpoint_count: u64,
    /// Its writer's wall clock, in milliseconds since 1970.
    pub timestamp_ms: i64,
    /// What the view did with it.
    pub outcome: Outcome,
}

/// The result of [`Application::prepare_entry`](crate::Application::prepare_entry).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preparation {
    /// The bytes to sign instead of the operation.
    pub operation: Option<Vec<u8>>,
    /// Makes a write with a precheck save nothing, unless the operation is a duplicate.
    pub refusal: Option<Refusal>,
}

/// Why a precheck refuses an operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The error's code.
    pub reason: Reason,
    /// The explanation for the user.
    pub message: String,
}
