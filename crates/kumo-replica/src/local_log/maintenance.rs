//! Schedules the storage's own work: spilling entries to disk, and compacting the write-ahead log and the history.

use std::time::Duration;

use kumo_store::{CompactionResult, SpillResult, Storage, StoreError};

use crate::context::{
    environment::Environment, event::Event, jobs::JobOutput, storage::ChainStorage,
};

/// A confirmer keeps this multiple of a device's unconfirmed entries in memory, so that the admission window fits.
const CONFIRMER_TAIL_MEMORY_RATIO: usize = 2;
/// The delay before a step that failed is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time between two searches for history to compact, unless the first one has compacted some.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct StorageMaintenance {
    retry_at: Duration,
    compaction_at: Duration,
}

impl StorageMaintenance {
    pub fn advance(&mut self, storage: &mut ChainStorage, env: &mut Environment) {
        if storage.stop_cause().is_some() || !env.is_due(self.retry_at) {
            return;
        }
        let is_confirmer = storage.has_chain() && storage.is_confirmer(&env.key());
        storage.set_tail_memory_ratio(if is_confirmer {
            CONFIRMER_TAIL_MEMORY_RATIO
        } else {
            1
        });
        if let Some(job) = storage.begin_spill() {
            // At a low priority it could fall behind, and be repeated on this thread.
            env.start_urgent_job(|| JobOutput::Spill(job.run()));
        }
        // A device prunes its history instead.
        if env.now() >= self.compaction_at && is_confirmer && !storage.is_disk_full() {
            self.compaction_at = env.now() + COMPACTION_INTERVAL;
            if let Some(job) = storage.begin_history_compaction() {
                env.start_job(|| JobOutput::HistoryCompaction(job.run()));
            }
        }
        let sequence = storage.sequence();
        let result = storage.maintain();
        let has_written = storage.sequence() != sequence;
        self.handle_result(env, result.map(|has_more| has_more || has_written));
    }

    pub fn finish_spill(
        &mut self,
        storage: &mut Storage,
        env: &mut Environment,
        result: SpillResult,
    ) {
        self.handle_result(env, storage.finish_spill(result).map(|()| true));
    }

    pub fn finish_compaction(
        &mut self,
        storage: &mut Storage,
        env: &mut Environment,
        result: CompactionResult,
    ) {
        match storage.finish_history_compaction(result) {
            Ok(files) => {
                env.close_removed_files(files);
                self.compaction_at = env.now();
            }
            Err(error) => tracing::warn!("cannot compact the history: {error}"),
        }
    }

    /// `result` says whether the step changed anything.
    fn handle_result(&mut self, env: &mut Environment, result: Result<bool, StoreError>) {
        match result {
            Ok(true) => {
                env.emit_event(Event::EntriesSpilled);
                env.wake_now();
            }
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("storage maintenance failed: {error}");
                self.retry_at = env.now() + RETRY_DELAY;
                env.wake_at(self.retry_at);
            }
        }
    }
}
