//! The causal graph of unconfirmed entries, and the rule that orders them.
//!
//! - [`reference`](mod@reference) is the rule's definition, for checkers.
//! - [`order_segment`] and [`order_checkpoint`] order confirmed entries.
//! - [`Graph`] stores unconfirmed runs, and holds entries once their dependencies are met.
//! - [`TailSnapshot`] is an immutable copy of a graph, which another thread can read.
//! - [`OrderTracker`] follows successive snapshots and maintains their [`TailOrder`].
//! - [`recovery`] builds the checkpoints that an operator requests beyond the fault model.

#![deny(clippy::disallowed_methods)]

mod anchor;
mod anchor_sequence;
mod graph;
mod log_tail;
mod merge;
mod partial_snapshot;
pub mod recovery;
pub mod reference;
mod run_index;
mod segment;
mod slot_table;
mod snapshot;
mod spilled_block;
mod staged_writes;
mod stored_batch;
mod tail;
#[cfg(test)]
mod tests;
mod waiver;
mod window;

pub use graph::{
    Block, BlockSummary, Collection, Draft, EntryCounts, Graph, Insertion, LosingBranch, Proposal,
    ProposalLimits, RunStatus, SpillPlan, WriterUsage,
};
pub use log_tail::{LogLengths, LogSlot};
pub use partial_snapshot::NewEntries;
pub use segment::{EntryLocation, SliceError, order_checkpoint, order_segment, verify_slices};
pub use snapshot::TailSnapshot;
pub use spilled_block::{BatchLoader, DEFAULT_BLOCK_CACHE_BYTES, PageReader};
pub use staged_writes::{StagedWrites, compute_sort_timestamp};
pub use stored_batch::{BatchId, LoadError};
pub use tail::{OrderMark, OrderReader, OrderTracker, OrderedEntries, OrderedId, TailOrder};
pub use waiver::{build_waiver_heads, iter_waived_logs};
