//! Why the ledger rejects an operation.

use kumo_view::Reason;

/// The task, handoff, reservation or conflict does not exist.
pub const NOT_FOUND: Reason = Reason::new(0, "not_found");
/// The task or reservation belongs to another member.
pub const NOT_OWNER: Reason = Reason::new(1, "not_owner");
/// The unreserved stock, or the rest of the reservation, is too small.
pub const INSUFFICIENT_STOCK: Reason = Reason::new(2, "insufficient_stock");
/// The name of the task, handoff or reservation is in use.
pub const ALREADY_EXISTS: Reason = Reason::new(3, "already_exists");
/// The task has an owner.
pub const ALREADY_CLAIMED: Reason = Reason::new(4, "already_claimed");
/// A count that the writer had not seen was applied first.
pub const CONCURRENT_COUNT: Reason = Reason::new(5, "concurrent_count");
/// More was accepted than was offered.
pub const EXCESS_QUANTITY: Reason = Reason::new(6, "excess_quantity");
/// A condition does not hold, or `add` met a value that is no integer.
pub const CONDITION_FAILED: Reason = Reason::new(7, "condition_failed");
/// A balance or counter would exceed [`MAX_QUANTITY`](crate::MAX_QUANTITY) in magnitude.
pub const OVERFLOW: Reason = Reason::new(8, "overflow");

pub(crate) const ALL: &[Reason] = &[
    NOT_FOUND,
    NOT_OWNER,
    INSUFFICIENT_STOCK,
    ALREADY_EXISTS,
    ALREADY_CLAIMED,
    CONCURRENT_COUNT,
    EXCESS_QUANTITY,
    CONDITION_FAILED,
    OVERFLOW,
];
