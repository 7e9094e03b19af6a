//! What the ledger derives from history instead of from rows.
//!
//! Pass a [`CardSearch`], [`PeriodSearch`], [`LotSearch`], [`WriterSearch`] or [`UnmarkedSearch`] to the node's `search_history`, which asks a hub
//! for pruned entries. The functions here read only local history.

mod card;
mod card_lines;
mod card_page;
mod competitors;
mod dated_counts;
mod deliveries;
mod delivery_totals;
mod earlier_writes;
mod entry_json;
mod forgotten_decisions;
mod inventory;
mod lost_decisions;
mod lot;
mod lot_table;
mod missed_receipts;
mod movements;
mod own_sites;
mod page;
mod pruned_targets;
#[cfg(test)]
mod released_queries;
mod repeats;
mod report;
mod scan;
mod service;
mod split_corrections;
mod stale_counts;
mod subjects;
mod successors;
mod unmarked;
mod writer;

pub use self::card::CardSearch;
pub(crate) use self::card_page::format_time;
pub use self::card_page::{CardLine, LineOrigin};
pub use self::competitors::list_competitors;
pub use self::dated_counts::update_observed_quantities;
pub use self::deliveries::DeliverySearch;
pub use self::delivery_totals::{
    Delivery, DeliveryEntry, DeliveryEntryKind, DeliveryLine, DeliveryState,
};
pub use self::entry_json::{EntryWriter, get_writer_name};
pub use self::inventory::{
    Inventory, ItemInventory, JobRunner, SiteInventory, StockedLot, read_inventory,
};
pub use self::lot::{LotOutflows, LotSearch};
pub use self::lot_table::{LotExpiry, LotState, LotTable};
pub use self::missed_receipts::MissedReceipts;
pub use self::movements::{MovementItem, list_movements};
pub use self::pruned_targets::{PrunedTarget, PrunedTargets, TargetSearch};
pub use self::report::{IssueTotals, PeriodItem, PeriodSearch};
pub(crate) use self::scan::visit_history;
pub use self::service::LedgerHistory;
pub(crate) use self::service::{encode_extract_query, select_postings};
pub use self::subjects::{SubjectItem, list_subjects};
pub use self::successors::{Successor, SuccessorFilter, SuccessorSearch};
pub use self::unmarked::{UnmarkedEntry, UnmarkedSearch};
pub use self::writer::WriterSearch;
