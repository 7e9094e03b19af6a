//! Execution of entries over keys that are resolved to slots once.

mod batch;
mod batch_executor;
mod changes;
mod executor;
mod index;
mod limit;
mod prefetch;
mod preload;
mod sort;
mod table;
mod transaction;

pub(crate) use batch::OrderedBatch;
pub(crate) use batch_executor::BatchExecutor;
pub(crate) use changes::{ChangeTracker, RowChanges, build_layer};
pub(crate) use executor::{Access, DeclaredKeys, DeclaredSlots, Executor};
pub(crate) use limit::{ExecutionLimit, ExecutionWork};
pub(crate) use prefetch::{CHUNK_ENTRY_COUNT, PREFETCH_DISTANCE};
pub(crate) use preload::{PreloadedRows, ResolvedEntries};
pub(crate) use table::{KeyKind, SlotId, SlotTable, Value};
