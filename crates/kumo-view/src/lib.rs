//! Deterministic views over the ordered entries.
//!
//! An [`Application`] folds operations into ordered rows. [`open_view`] returns the two sides of a view:
//!
//! - The [`ViewWorker`] computes it, in bounded steps. Confirmed entries go to a store. Unconfirmed ones
//!   go to an overlay with undo records, which spills to disk past a memory budget.
//! - The [`ViewHandle`] gives the worker its target, and serves reads and local writes from the last
//!   published view, so neither waits for a merge.
//!
//! [`reference`](mod@reference) has a plain replay that gives the same outcomes, rows and hashes.

#![deny(clippy::disallowed_methods)]

mod application;
mod bulletins;
mod config;
mod confirmed;
mod conflict;
mod digest;
mod displacement;
mod error;
mod events;
mod execution;
mod handle;
mod history;
mod legacy;
pub mod legacy_pages;
mod ordered_history;
mod outcome;
mod overlay;
mod planning;
mod preparation;
mod published;
mod reader;
mod receipt_index;
mod reconciler;
pub mod reference;
mod requests;
mod revocation;
mod rows;
mod search;
mod snapshot;
mod store_job;
pub mod tag_scan;
mod traces;
mod transition;
mod visibility;
mod worker;
mod write;

pub use application::{
    Application, Context, FIRST_RESERVED_KEY_BYTE, KeyList, MAX_VALUE_BYTES, MAX_WRITTEN_BYTES,
    Raise, RequestPart, RowReader, RowVisitor, RowWriter, Rows, Slot, Transaction, Writer,
};
pub use bulletins::{Bulletins, Decision, UrgentRow, UrgentRows};
pub use config::{RebaseStrategy, ViewConfig, ViewStores};
pub use confirmed::ConfirmedPoint;
pub use conflict::Conflict;
pub use digest::{AdditiveHash, Digest};
pub use displacement::{DisplacedRange, Displacement};
pub use error::ViewError;
pub use events::{Event, EventPage};
pub use handle::{ViewHandle, ViewStatus};
pub use history::CheckpointSource;
pub use kumo_chain::Periods;
pub use legacy::{LegacyInput, LegacyRows, LegacyTable, PREVIEW_RULES_VERSION, find_legacy_end};
pub use ordered_history::{EntryVisitor, OrderedEntry, OrderedHistory};
pub use outcome::{Outcome, OutcomeCode, Reason};
pub use planning::{PlanCache, PlanInput, Shortage};
pub use preparation::{OrderedOperation, Preparation, Refusal, Restriction, WriterView};
pub use reader::{HistoryItem, Receipt, ViewKind, ViewReader};
pub use receipt_index::ConfirmedOutcome;
pub use reconciler::{
    ConfirmedHistory, HistoryThreads, HubClocks, MIN_BACKLOG_ENTRIES, Reconciler,
};
pub use requests::{
    ClientTag, Fingerprint, REQUEST_WINDOW_LENGTH, SupersededKey, UNTAGGED_COUNT_OFFSET, WideTag,
    encode_late_use, is_counted_request, lookup as request_lookup,
};
pub use revocation::{ReportedOutcomes, Revocation};
pub use search::{
    HistorySearch, HistoryService, LocalAnswer, LocalIndexOwner, LocalIndexStep, RepeatPage,
    SearchContext,
};
pub use snapshot::{
    BuiltRows, ChangeSink, ChangeSource, ChangeVisitor, CheckpointObserver, ConfirmedCapture,
    RowChunkBuilder, RowSink, RowSource, SnapshotImport, SnapshotPart, StepImport, ViewChanges,
};
pub use store_job::StoreJob;
pub use traces::{ExecutionTrace, TraceRecord};
pub use worker::{BacklogFilter, LoadJob, ReplicationState, Step, ViewWorker, open_view};
pub use write::{Evaluation, WriteGuard};

#[cfg(feature = "fuzzing")]
pub use overlay::check_segment;
