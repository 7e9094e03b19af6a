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
    /// The members.
    pub membership: &'a kumo_chain::Membership,
    /// Whether the member with the given name has the writer role.
    pub can_write: &'a dyn Fn(&str) -> bool,
    /// Whether the view may lack earlier writes of this node, which has detected a wipe, a restore or damage.
    pub may_lack_own_writes: bool,
    /// While that holds, the [restrictions](crate::Application::list_restrictions) of the node's last view before the loss.
    pub restrictions: &'a [String],
    /// Set if the write may repeat an attempt that was lost or never saved: the latest time of that attempt, by the
    /// clock that stamps the entry.
    pub lost_attempt_time_ms: Option<i64>,
    /// The checkpoint count from which the writer has had the writer role without interruption, and has lost no write.
    pub writer_role_start: u64,
    /// Returns an operation of the latest view. It fails with [`ViewError::Pruned`] if the node no longer stores it.
    pub read_operation: &'a dyn Fn(EntryId) -> Result<Option<OrderedOperation>, ViewError>,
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
