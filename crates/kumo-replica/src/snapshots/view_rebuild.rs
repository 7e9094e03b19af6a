//! Reconciles views that two earlier releases computed differently from the same entries.
//!
//! A view on which a majority of confirmers agree never changes. A replay may not reproduce it, so they certify
//! a snapshot of it at once. Only a node whose view is disputed installs that snapshot, or else replays.

use std::time::Duration;

use kumo_view::{CheckpointSource, ViewError, ViewHandle, ViewKind};

use super::{
    SnapshotJobOutput, candidates::Candidates, catalog::Catalog, installation::Installation,
};
use crate::{environment::Environment, records::RecordKind, storage::ChainStorage};

/// The delay before a view or a history that could not be read is checked again.
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A confirmer captures a view that has not advanced for this long, so the others capture the same one.
const CAPTURE_DELAY: Duration = Duration::from_secs(1);
/// A view that keeps advancing is captured once in one to two times this long, which exceeds the default
/// `debounce_delay` of a build.
const CAPTURE_PERIOD: Duration = Duration::from_secs(2);

/// Whether an earlier release may have computed this database's views differently.
pub(crate) fn may_have_split_views(storage: &ChainStorage) -> bool {
    storage.chain().genesis().rules_version == 1
}

/// What a job of [`ViewRebuild`] found.
pub(crate) enum ViewCheck {
    /// Whether a replay may not reproduce the view at `checkpoint_count`.
    Reproducibility {
        checkpoint_count: u64,
        needs_snapshot: bool,
    },
    /// Whether a replay can run, and may change the view.
    Replay(bool),
}

#[derive(Default)]
pub(crate) struct ViewRebuild {
    is_job_running: bool,
    check_at: Duration,
    /// The least checkpoint count of a certified snapshot that covers the stored view, once that is checked.
    required_snapshot_count: Option<u64>,
    /// The view's checkpoint count, and when to capture it.
    next_capture: (u64, Option<Duration>),
    /// The view's checkpoint count at the start of the current [`CAPTURE_PERIOD`], and when that ends.
    capture_period: Option<(u64, Duration)>,
    /// The count of the newest certified snapshot at the last repair. Repeating that would change nothing.
    repaired_count: Option<u64>,
    is_replay_due: bool,
}

impl ViewRebuild {
    pub fn advance(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        catalog: &Catalog,
        candidates: &mut Candidates,
        installation: &mut Installation,
        env: &mut Environment,
    ) {
        if !may_have_split_views(storage) || self.is_job_running || !env.is_due(self.check_at) {
            return;
        }
        let (newest_count, checkpoint_count) =
            (catalog.get_newest_count(), catalog.get_intact_count());
        if std::mem::take(&mut self.is_replay_due) {
            tracing::warn!(
                checkpoint_count,
                "the view differs from that of the hubs; rebuilding it from checkpoint_count"
            );
            match catalog.get_intact() {
                Some(_) => installation.request_reinstallation(),
                None => view.replay_history(),
            }
        } else if view.is_disputed()
            && !candidates.needs_repair()
            && self.repaired_count != Some(newest_count)
        {
            self.repaired_count = Some(newest_count);
            match newest_count > checkpoint_count {
                true => candidates.record_divergence(newest_count),
                false => self.start_replay_check(storage, view, checkpoint_count, env),
            }
        } else if storage.is_confirmer(&env.key()) && !RecordKind::ViewChecked.is_present(storage) {
            self.certify_view(storage, view, candidates, newest_count, env);
        } else if self.capture_period.take().is_some() {
            candidates.set_checkpoint_interval(0);
        }
    }

    fn certify_view(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        candidates: &Candidates,
        newest_count: u64,
        env: &mut Environment,
    ) {
        let Some(reader) = view.read(ViewKind::Confirmed) else {
            return;
        };
        let checkpoint_count = reader.chain().checkpoint_count();
        match self.required_snapshot_count {
            None => self.start_job(env, move || {
                let needs_snapshot = reader.application().needs_rebuild(&reader)?;
                Ok(ViewCheck::Reproducibility {
                    checkpoint_count,
                    needs_snapshot,
                })
            }),
            Some(count) if count <= newest_count => {
                if let Err(error) = RecordKind::ViewChecked.set_present(storage, true) {
                    tracing::warn!("cannot record that the view was checked: {error}");
                    self.check_at = env.now() + CHECK_RETRY_DELAY;
                }
            }
            Some(_) => {
                self.update_checkpoint_interval(candidates, checkpoint_count, env);
                if self.next_capture.0 != checkpoint_count {
                    self.next_capture = (checkpoint_count, Some(env.now() + CAPTURE_DELAY));
                }
                if self
                    .next_capture
                    .1
                    .take_if(|time| env.is_due(*time))
                    .is_some()
                {
                    view.capture_confirmed();
                }
            }
        }
    }

    /// The interval is a power of two, so confirmers that measure different rates still share candidates.
    fn update_checkpoint_interval(
        &mut self,
        candidates: &Candidates,
        checkpoint_count: u64,
        env: &mut Environment,
    ) {
        if let Some((start_count, ends_at)) = self.capture_period {
            if !env.is_due(ends_at) {
                return;
            }
            candidates.set_checkpoint_interval(
                match checkpoint_count.saturating_sub(start_count) {
                    0 => 0,
                    applied_count => applied_count.next_power_of_two(),
                },
            );
        }
        self.capture_period = Some((checkpoint_count, env.now() + CAPTURE_PERIOD));
    }

    fn start_replay_check(
        &mut self,
        storage: &ChainStorage,
        view: &ViewHandle,
        first_index: u64,
        env: &mut Environment,
    ) {
        let Some(reader) = view.read(ViewKind::Confirmed) else {
            return;
        };
        let (history, indexes) = (
            storage.history().clone(),
            first_index..storage.checkpoint_count(),
        );
        self.start_job(env, move || {
            if first_index == 0 && !reader.application().needs_rebuild(&reader)? {
                return Ok(ViewCheck::Replay(false));
            }
            // The view may be the only remaining record of a damaged checkpoint.
            for index in indexes {
                history.load_checkpoint(index)?;
            }
            Ok(ViewCheck::Replay(true))
        });
    }

    fn start_job(
        &mut self,
        env: &mut Environment,
        check: impl FnOnce() -> Result<ViewCheck, ViewError> + Send + 'static,
    ) {
        self.is_job_running = true;
        env.start_job(move || SnapshotJobOutput::ViewChecked(check()).into());
    }

    pub fn finish_check(&mut self, env: &Environment, result: Result<ViewCheck, ViewError>) {
        self.is_job_running = false;
        match result {
            Ok(ViewCheck::Reproducibility {
                checkpoint_count,
                needs_snapshot,
            }) => {
                self.required_snapshot_count =
                    Some(if needs_snapshot { checkpoint_count } else { 0 });
            }
            Ok(ViewCheck::Replay(is_due)) => self.is_replay_due = is_due,
            Err(error) => {
                tracing::warn!("cannot check the view of an earlier release yet: {error}");
                (self.check_at, self.repaired_count) = (env.now() + CHECK_RETRY_DELAY, None);
            }
        }
    }
}
