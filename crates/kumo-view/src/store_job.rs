//! Lends a store to one job at a time, so that its writes and syncs can run on another thread.

use std::sync::Arc;

use kumo_store::view_store::{StoreSnapshot, ViewStore, ViewStoreError};
use parking_lot::Mutex;

use crate::{ConfirmedPoint, SnapshotPart, rows::RowStack, snapshot::Staging};

pub(crate) type StoreResult = Result<(), ViewStoreError>;
pub(crate) type StoreWork = Box<dyn FnOnce(&mut dyn ViewStore) -> StoreResult + Send>;

/// A write to one of the view's stores. See [`ViewWorker::set_job_runner`](crate::ViewWorker::set_job_runner).
pub struct StoreJob(Arc<Mutex<Option<JobState>>>);

struct JobState {
    store: Box<dyn ViewStore>,
    /// `None` once it has run.
    work: Option<StoreWork>,
    result: StoreResult,
}

impl StoreJob {
    /// Writes and syncs, unless the worker needed the result earlier and has done that itself.
    pub fn run(&self) {
        if let Some(state) = &mut *self.0.lock()
            && let Some(work) = state.work.take()
        {
            state.result = work(&mut *state.store);
        }
    }
}

/// A store, which stays readable while a job has it.
pub(crate) struct StoreOwner {
    location: Location,
    result: Option<StoreResult>,
    /// Present if the job stages a snapshot.
    staging: Option<Staging>,
}

enum Location {
    Local(Box<dyn ViewStore>),
    /// With the store's rows before the job.
    Job(StoreJob, Arc<dyn StoreSnapshot>),
}

impl StoreOwner {
    pub fn new(store: Box<dyn ViewStore>) -> Self {
        Self {
            location: Location::Local(store),
            result: None,
            staging: None,
        }
    }

    pub fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        match &self.location {
            Location::Local(store) => store.snapshot(),
            Location::Job(_, snapshot) => snapshot.clone(),
        }
    }

    /// Finishes any job first, and cancels one that stages a snapshot.
    pub fn store_mut(&mut self) -> &mut Box<dyn ViewStore> {
        self.staging = None;
        if let Location::Job(job, _) = &self.location {
            job.run();
            let state = job.0.lock().take().expect("only the owner takes the state");
            (self.location, self.result) = (Location::Local(state.store), Some(state.result));
        }
        match &mut self.location {
            Location::Local(store) => store,
            Location::Job(..) => unreachable!("the job has returned the store"),
        }
    }

    pub fn create_job(&mut self, work: StoreWork) -> StoreJob {
        assert!(self.result.is_none(), "the last job's result was not taken");
        let state = Arc::new(Mutex::new(None));
        let location = Location::Job(StoreJob(state.clone()), self.snapshot());
        let Location::Local(store) = std::mem::replace(&mut self.location, location) else {
            panic!("another job has the store");
        };
        *state.lock() = Some(JobState {
            store,
            work: Some(work),
            result: Ok(()),
        });
        StoreJob(state)
    }

    /// Returns a job that blocks until its rows are committed or the store is needed.
    pub fn create_staging_job(&mut self, checkpoint_count: u64) -> StoreJob {
        let (staging, work) = Staging::new(checkpoint_count);
        self.staging = Some(staging);
        self.create_job(work)
    }

    /// Passes `part` to the job that stages its snapshot, if there still is one.
    pub fn stage_part(&mut self, part: SnapshotPart) {
        if let Some(staging) = &self.staging
            && staging.checkpoint_count == part.checkpoint_count
        {
            staging.write_part(part);
        }
    }

    pub fn cancel_staging(&mut self) {
        if self.staging.is_some() {
            self.store_mut();
        }
    }

    /// Returns whether the rows of `point` were staged, and have replaced those of the store.
    pub fn commit_staged_rows(
        &mut self,
        point: &ConfirmedPoint,
        old_rows: Option<RowStack>,
    ) -> bool {
        let is_of_point =
            |staging: &mut Staging| staging.checkpoint_count == point.checkpoint_count;
        let staging = self.staging.take_if(is_of_point);
        staging
            .is_some_and(|staging| staging.commit_rows(*point, old_rows, || _ = self.store_mut()))
    }

    /// Returns the result of a finished job, once. It does not block.
    pub fn take_result(&mut self) -> Option<StoreResult> {
        let is_finished = |job: &StoreJob| {
            let state = job.0.try_lock();
            state.is_some_and(|state| state.as_ref().is_some_and(|state| state.work.is_none()))
        };
        if matches!(&self.location, Location::Job(job, _) if is_finished(job)) {
            self.store_mut();
        }
        self.result.take()
    }
}
