//! Decodes the next checkpoints and reads their rows on another thread, while the worker executes a batch. See `journal/views/read-ahead.md`.

use std::{collections::VecDeque, sync::Arc};

use kumo_chain::ChainState;
use parking_lot::Mutex;

use super::{ViewWorker, confirm::MAX_BATCH_BYTES};
use crate::{
    ViewError, execution::PreloadedRows, handle::Shared, history::LoadedCheckpoint, rows::RowStack,
};

/// Fewer pending entries than a step's divided by this are not worth a job.
const MIN_STEP_DIVISOR: usize = 16;

/// Loads checkpoints that the view lacks. See [`ViewWorker::set_load_runner`].
pub struct LoadJob(Arc<Mutex<JobState>>);

struct JobState {
    /// `None` once the job has started, or the worker has stopped waiting for it.
    request: Option<LoadRequest>,
    checkpoints: Vec<LoadedCheckpoint>,
    rows: Option<PreloadedRows>,
}

struct LoadRequest {
    shared: Arc<Shared>,
    chain: ChainState,
    first_index: u64,
    base: RowStack,
    /// The rows are not preloaded if their values exceed this size.
    max_row_bytes: usize,
    /// The job ends with the checkpoint that reaches this, or [`MAX_BATCH_BYTES`].
    max_entry_count: usize,
}

impl LoadJob {
    /// Does the work, unless the worker needed the checkpoints earlier. It stops at a failure, which the worker then
    /// finds by itself.
    pub fn run(self) {
        let mut state = self.0.lock();
        let Some(request) = state.request.take() else {
            return;
        };
        let (mut entry_count, mut byte_count) = (0, 0);
        for index in request.first_index..request.chain.checkpoint_count() {
            let Ok(loaded) = LoadedCheckpoint::load(&*request.shared.history, index) else {
                break;
            };
            entry_count += loaded.count_entries();
            byte_count += loaded.count_bytes();
            state.checkpoints.push(loaded);
            if entry_count >= request.max_entry_count || byte_count >= MAX_BATCH_BYTES {
                break;
            }
        }
        state.rows = request.preload_rows(&state.checkpoints, entry_count);
    }
}

impl LoadRequest {
    fn preload_rows(
        &self,
        checkpoints: &[LoadedCheckpoint],
        entry_count: usize,
    ) -> Option<PreloadedRows> {
        let mut rows = PreloadedRows::new(checkpoints.first()?.find_start()?, entry_count);
        for loaded in checkpoints {
            loaded.push_entries(&mut rows, &*self.shared.application, &self.chain)?;
        }
        rows.load_rows(&self.base, self.max_row_bytes)
    }
}

/// Consecutive checkpoints that are loaded, and the job for those after them.
#[derive(Default)]
pub(super) struct ReadAhead {
    runner: Option<Box<dyn Fn(LoadJob) + Send>>,
    checkpoints: VecDeque<LoadedCheckpoint>,
    job: Option<LoadJob>,
}

impl ReadAhead {
    /// Waits for a job that is running, and cancels one that has not started. Returns the rows for its checkpoints.
    fn collect_job(&mut self) -> Option<PreloadedRows> {
        let job = self.job.take()?;
        let mut state = job.0.lock();
        state.request = None;
        self.checkpoints.extend(state.checkpoints.drain(..));
        state.rows.take()
    }

    pub fn clear(&mut self) {
        self.collect_job();
        self.checkpoints.clear();
    }

    /// Returns the checkpoint with `index`, from the history of `shared` unless it is loaded.
    pub fn take_checkpoint(
        &mut self,
        shared: &Shared,
        index: u64,
    ) -> Result<LoadedCheckpoint, ViewError> {
        match self.checkpoints.pop_front() {
            Some(loaded) => Ok(loaded),
            None => LoadedCheckpoint::load(&*shared.history, index),
        }
    }
}

impl ViewWorker {
    /// While the view lags, passes a job for the next checkpoints to `start_job`, which runs it on another thread. Without a
    /// runner, each step loads its own.
    pub fn set_load_runner(&mut self, start_job: impl Fn(LoadJob) + Send + 'static) {
        self.read_ahead.runner = Some(Box::new(start_job));
    }

    /// Takes the job's result once the earlier checkpoints are used. Returns how many are loaded from `index` on, if any.
    pub(super) fn collect_read_ahead(&mut self, index: u64) -> Option<u64> {
        if self.read_ahead.checkpoints.is_empty() {
            let rows = self.read_ahead.collect_job();
            self.confirmed.finish_preload(rows);
        }
        if self.read_ahead.checkpoints.front()?.checkpoint.index != index {
            self.read_ahead.clear();
            self.confirmed.finish_preload(None);
            return None;
        }
        Some(self.read_ahead.checkpoints.len() as u64)
    }

    /// Starts to load one step of the checkpoints from `next_index` on, which begin at `position`.
    pub(super) fn start_read_ahead(&mut self, chain: &ChainState, next_index: u64, position: u64) {
        let (Some(runner), None) = (&self.read_ahead.runner, &self.read_ahead.job) else {
            return;
        };
        let newest =
            (self.shared.inbox.lock().target.as_ref()).map(|target| target.chain().clone());
        let chain = newest.unwrap_or_else(|| chain.clone());
        let (loaded, step_count) = (&self.read_ahead.checkpoints, self.config.step_entry_count);
        let entry_count: usize = loaded.iter().map(LoadedCheckpoint::count_entries).sum();
        let min_length = position + (entry_count + step_count / MIN_STEP_DIVISOR) as u64;
        if chain.confirmed_length() <= min_length {
            return;
        }
        let state = Arc::new(Mutex::new(JobState {
            request: Some(LoadRequest {
                shared: self.shared.clone(),
                chain,
                first_index: next_index + loaded.len() as u64,
                base: self.confirmed.begin_preload(),
                max_row_bytes: self.config.execution_bytes,
                max_entry_count: step_count,
            }),
            checkpoints: Vec::new(),
            rows: None,
        }));
        runner(LoadJob(state.clone()));
        self.read_ahead.job = Some(LoadJob(state));
    }
}
