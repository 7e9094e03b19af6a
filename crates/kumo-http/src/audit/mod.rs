//! Reads that search history: stock cards, one writer's entries, and the entries that caused a conflict.

mod card;
mod card_index;
pub mod competitors;
mod page;
mod reversal;
pub mod routes;
mod search;
mod unmarked;
mod writer;

pub use card_index::visit_history;
#[cfg(feature = "fuzzing")]
pub use search::check_hub_query;
pub use search::serve_searches;
pub use unmarked::UnmarkedEntry;
