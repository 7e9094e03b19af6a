//! Spreadsheets and waybills, and the ledger operations that they stand for.
//!
//! Nothing here writes. A function checks a document against a view, and returns a draft: the operations that record
//! it. The caller reviews those, and saves them as any other write.

pub mod amendment;
pub mod enrolment;
pub mod forecast;
pub mod import;
mod lists;
mod names;
pub mod orders;
pub mod report;
pub mod spreadsheet;
pub mod stocktake;
pub mod waybill;

pub use lists::collect_items;
pub use names::normalize_name;

/// Joins a clerk and the supervisor who has approved the entry, in its `operator`.
pub const APPROVAL_SEPARATOR: &str = "; approved by ";
