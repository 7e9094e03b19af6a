//! Execution of entries over keys that are resolved to slots once.

mod batch;
mod changes;
mod executor;
mod sort;
mod table;

pub(crate) use batch::OrderedBatch;
pub(crate) use changes::{ChangeTracker, RowChanges, build_layer};
pub(crate) use executor::{Access, Executor};
pub(crate) use table::{SlotId, SlotTable, Value};
