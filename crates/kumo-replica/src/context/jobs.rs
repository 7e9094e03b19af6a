//! Work that runs off the replica's thread, and its results.

use std::any::Any;

use kumo_log::{Hash, pack::Pack};
use kumo_store::{BackfillResult, CompactionResult, SpillResult};
use kumo_sync::topology::LinkId;

/// Long work that has no access to the replica.
pub struct Job {
    work: Box<dyn FnOnce() -> JobOutput + Send>,
    is_bulk: bool,
}

impl Job {
    pub(crate) fn new(work: impl FnOnce() -> JobOutput + Send + 'static) -> Self {
        let (work, is_bulk) = (Box::new(work), false);
        Self { work, is_bulk }
    }

    pub(crate) fn into_bulk(self) -> Self {
        Self {
            is_bulk: true,
            ..self
        }
    }

    /// Whether it supplies a peer's download. It must then not occupy a thread that votes wait for.
    pub fn is_bulk(&self) -> bool {
        self.is_bulk
    }

    /// Does the work.
    pub fn run(self) -> JobResult {
        JobResult(Box::new((self.work)()))
    }
}

/// The result of a [`Job`], for [`Input::JobFinished`](crate::Input::JobFinished).
pub struct JobResult(pub(crate) Box<JobOutput>);

/// What a job computed, by the component that gets it.
pub(crate) enum JobOutput {
    /// The job only dropped a value.
    Dropped,
    Bulletins(ComponentOutput),
    Spill(SpillResult),
    HistoryCompaction(CompactionResult),
    /// The old checkpoints that the peer of this link has requested.
    HistoryReply(LinkId, Vec<kumo_sync::replication::CheckpointItem>),
    /// Old checkpoints from this link were written.
    Backfill(LinkId, BackfillResult),
    /// The proof, if its branch contradicts the history.
    BranchComparison(Option<(kumo_log::ForkProof, bool)>),
    RequestTags(ComponentOutput),
    Pack(PackSlot, Pack),
    Replication(ComponentOutput),
    /// The answer for this requester, if the history has it.
    Revocation(Option<Statement>),
    /// Retired logs were read from the history.
    RetiredLogs(ComponentOutput),
    Snapshot(ComponentOutput),
}

/// A result whose type belongs to a higher layer. Each variant of [`JobOutput`] has one such type.
pub(crate) struct ComponentOutput(Box<dyn Any + Send>);

impl ComponentOutput {
    pub fn new(value: impl Any + Send) -> Self {
        Self(Box::new(value))
    }

    pub fn into_inner<T: Any>(self) -> T {
        *self.0.downcast().expect("the variant determines the type")
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Job")
    }
}

impl std::fmt::Debug for JobResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("JobResult")
    }
}

/// Where the pack of a job belongs.
pub(crate) enum PackSlot {
    /// To the draft with this id.
    Draft(u64),
    /// To the proposed checkpoint with this index and hash.
    Proposed((u64, Hash)),
}

/// The id of an entry, the outcomes from it on, and the chain hash after those entries.
pub(crate) type OutcomePage = (
    kumo_log::EntryId,
    Vec<kumo_view::ConfirmedOutcome>,
    kumo_log::Hash,
);

/// A revocation, chain hashes of the branches that it counts as confirmed, and final outcomes of its writer.
pub(crate) type Statement = (
    kumo_view::Revocation,
    Vec<(kumo_log::Head, kumo_log::Hash)>,
    Vec<OutcomePage>,
);
