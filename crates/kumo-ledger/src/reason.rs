//! Why the ledger rejects an operation, or a precheck refuses it.

pub use kumo_ledger_frozen::reason::*;
use kumo_view::Reason;

/// An admin has put the lot on hold.
pub const LOT_HELD: Reason = Reason::new(9, "lot_held");
/// The writer may not change the site's stock.
pub const SITE_NOT_ALLOWED: Reason = Reason::new(10, "site_not_allowed");
/// The lot has expired. Only the precheck gives this reason.
pub const LOT_EXPIRED: Reason = Reason::new(11, "lot_expired");
/// The catalogue lacks the item. Only the precheck gives this reason.
pub const UNKNOWN_ITEM: Reason = Reason::new(12, "unknown_item");
/// The catalogue lacks the site. Only the precheck gives this reason.
pub const UNKNOWN_SITE: Reason = Reason::new(13, "unknown_site");

/// In the message with which the precheck refuses a decision on a void entry as `not_found`.
pub const VOID_ENTRY_PROBLEM: &str = "has no effect on stock any more";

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
    LOT_HELD,
    SITE_NOT_ALLOWED,
    LOT_EXPIRED,
    UNKNOWN_ITEM,
    UNKNOWN_SITE,
];
