//! Writes the changes of a confirmer's view to difference files.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kumo_log::codec;
use kumo_store::{FileSystem, Storage};
use kumo_sync::steps::{DifferenceIndex, DifferenceInfo, DifferenceWriter, is_prefix_useful};
use kumo_view::{ViewChanges, ViewError, ViewHandle};

use super::StepJobOutput;
use crate::{SnapshotConfig, context::Context};

/// Under load, a difference covers this many snapshot intervals. Every confirmer ends one at each such multiple.
const SHARED_INTERVAL_COUNT: u64 = 4;
/// Load starts if no difference was due for this long. Its first differences cover one interval each: subscribers change
/// from checkpoints to steps within them, and a step cannot use the old values of the difference that it starts in.
const IDLE_DURATION: Duration = Duration::from_secs(10);
/// The longest wait for such a multiple that the announced backlog will reach.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// A difference ends within a snapshot interval only if its changes have this size, so that few are small.
const MIN_EARLY_BYTES: usize = 1 << 20;

pub(crate) struct Recorder {
    view: ViewHandle,
    index: DifferenceIndex,
    /// The checkpoint count before the difference that a job is writing.
    running_count: Option<u64>,
    /// The checkpoint count before the first difference that is yet to be stored.
    next_count: Option<u64>,
    /// When the recorded changes stop waiting for further ones.
    write_at: Option<Duration>,
    /// Until when the present load lasts, and the confirmed length at its start.
    load: (Duration, u64),
    has_unlisted_files: bool,
}

impl Recorder {
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        let index = DifferenceIndex::open(&**storage.file_system()).unwrap_or_else(|error| {
            tracing::warn!("cannot list the stored differences: {error}");
            DifferenceIndex::default()
        });
        Self {
            view: view.clone(),
            index,
            running_count: None,
            next_count: None,
            write_at: None,
            load: (Duration::ZERO, 0),
            has_unlisted_files: false,
        }
    }

    pub fn index(&self) -> &DifferenceIndex {
        &self.index
    }

    /// Whether a step from `checkpoint_count` will exist once the view has reached the next snapshot interval.
    pub fn expects_step(&self, checkpoint_count: u64) -> bool {
        (self.next_count).is_some_and(|count| count <= checkpoint_count)
    }

    /// Whether a step from `checkpoint_count`, or from the end of the gap that has it, exists or is expected.
    pub fn covers(&self, checkpoint_count: u64) -> bool {
        self.expects_step(checkpoint_count)
            || (self.index.get_start_count()).is_some_and(|count| count <= checkpoint_count)
    }

    /// Gives up the stored differences.
    pub fn discard_differences(&mut self) {
        self.has_unlisted_files |= self.index.get_end_count().is_some();
        self.index = DifferenceIndex::default();
    }

    /// Records differences if `is_enabled`, and otherwise discards them.
    pub fn advance(&mut self, context: &mut Context, config: SnapshotConfig, is_enabled: bool) {
        self.view.set_recording(is_enabled);
        if !is_enabled {
            self.discard_differences();
        }
        let file_system = context.storage.file_system().clone();
        if self.running_count.is_none() && std::mem::take(&mut self.has_unlisted_files) {
            match self.index.remove_unlisted_files(&*file_system) {
                Ok(files) => context.env.close_removed_files(files),
                Err(error) => tracing::warn!("cannot remove a difference: {error}"),
            }
        }
        let (changes, next_count) = self.view.clone().access_recordings(|recorded, open_count| {
            let next_count = (recorded.front()).map(|changes| changes.start.checkpoint_count);
            (
                self.take_due_changes(context, config, recorded),
                next_count.or(open_count),
            )
        });
        let next_count = self.running_count.or(next_count).filter(|_| is_enabled);
        self.next_count = next_count;
        if let Some(changes) = changes {
            self.running_count = Some(changes.start.checkpoint_count);
            context.env.start_bulk_job(move || {
                StepJobOutput::Recorded(write_difference(
                    &file_system,
                    changes,
                    config.reserved_bytes,
                ))
                .into()
            });
        }
    }

    /// Takes the changes up to the next shared multiple, or all if the backlog does not reach one soon.
    fn take_due_changes(
        &mut self,
        context: &mut Context,
        config: SnapshotConfig,
        recorded: &mut VecDeque<ViewChanges>,
    ) -> Option<ViewChanges> {
        let start_length = recorded
            .front()
            .filter(|_| self.running_count.is_none())?
            .start
            .digest
            .length;
        let interval = config.interval.max(1);
        if recorded.back()?.end.digest.length / interval == start_length / interval
            && recorded
                .iter()
                .map(ViewChanges::memory_bytes)
                .sum::<usize>()
                < MIN_EARLY_BYTES
        {
            return None;
        }
        let now = context.env.now();
        let load_length = if now < self.load.0 {
            self.load.1
        } else {
            start_length
        };
        self.load = (now + IDLE_DURATION, load_length);
        let interval =
            match start_length.saturating_sub(load_length) < interval * SHARED_INTERVAL_COUNT {
                true => interval,
                false => interval * SHARED_INTERVAL_COUNT,
            };
        let shared_length = (start_length / interval + 1) * interval;
        let expected_length = (context.storage.chain().confirmed_length())
            .saturating_add(context.peers.get_fleet_backlog());
        let write_at = *self.write_at.get_or_insert(now + MAX_DELAY);
        if recorded.back()?.end.digest.length < shared_length
            && expected_length >= shared_length
            && !context.env.is_due(write_at)
        {
            return None;
        }
        self.write_at = None;
        let mut changes = recorded.pop_front()?;
        while changes.end.digest.length < shared_length
            && let Some(next) = recorded.pop_front()
        {
            changes.append(next);
        }
        Some(changes)
    }

    pub fn finish_job(&mut self, result: Result<DifferenceInfo, ViewError>) {
        (self.running_count, self.has_unlisted_files) = (None, true);
        match result {
            Ok(info) => {
                tracing::debug!(?info, "stored a difference");
                self.index.push_difference(info)
            }
            Err(error) => {
                tracing::warn!(
                    "cannot store the changed rows, so peers before them get no steps: {error}"
                );
                self.discard_differences();
            }
        }
    }
}

fn write_difference(
    file_system: &Arc<dyn FileSystem>,
    changes: ViewChanges,
    reserved_bytes: u64,
) -> Result<DifferenceInfo, ViewError> {
    let info = DifferenceInfo {
        start_count: changes.start.checkpoint_count,
        end_count: changes.end.checkpoint_count,
        end_length: changes.end.digest.length,
        step_bytes: 0,
        byte_count: 0,
    };
    let metadata = [changes.start, changes.end].map(|point| codec::encode(&point));
    let mut writer = DifferenceWriter::create(file_system, info, metadata, reserved_bytes)?;
    changes.visit_changes(is_prefix_useful, &mut |key, unique_length, values| {
        Ok(writer.push_row(key, unique_length, values)?)
    })?;
    Ok(writer.finish()?)
}
