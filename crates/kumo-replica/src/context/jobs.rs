//! Work that runs off the replica's thread, and its results.

use kumo_log::pack::Pack;
use kumo_store::{BackfillResult, SpillResult};
use kumo_sync::topology::LinkId;

use crate::{
    confirmation::pack_jobs::PackSlot, replication::message_jobs::ReplicationJobOutput,
    snapshots::SnapshotJobOutput,
};

/// Long work that has no access to the replica.
pub struct Job(Box<dyn FnOnce() -> JobOutput + Send>);

impl Job {
    pub(crate) fn new(work: impl FnOnce() -> JobOutput + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    /// Does the work.
    pub fn run(self) -> JobResult {
        JobResult(Box::new((self.0)()))
    }
}

/// The result of a [`Job`], for [`Input::JobFinished`](crate::Input::JobFinished).
pub struct JobResult(pub(crate) Box<JobOutput>);

/// What a job computed, by the component that gets it.
pub(crate) enum JobOutput {
    /// The job only dropped a value.
    Dropped,
    Spill(SpillResult),
    /// Old checkpoints from this link were written.
    Backfill(LinkId, BackfillResult),
    /// The proof, if its branch contradicts the history.
    BranchComparison(Option<(kumo_log::ForkProof, bool)>),
    RequestTags(crate::local_log::idempotency::reload::ScannedPage),
    Pack(PackSlot, Pack),
    Replication(ReplicationJobOutput),
    /// The answer for this requester, if the history has it.
    Revocation(Option<(kumo_view::Revocation, Vec<(kumo_log::Head, kumo_log::Hash)>)>),
    Snapshot(SnapshotJobOutput),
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
