//! Computes a stored view again, once, if an earlier release may have computed it wrongly.
//!
//! The rebuild starts at the committed snapshot, so certified rows and the outcomes before them stay.

use std::time::Duration;

use kumo_view::{CheckpointSource, ViewError, ViewHandle, ViewKind};

use super::{SnapshotJobOutput, catalog::Catalog, installation::Installation};
use crate::{environment::Environment, records::RecordKind, storage::ChainStorage};

/// The delay before a view or a history that could not be read is checked again.
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) enum ViewRebuild {
    Unchecked {
        check_at: Duration,
    },
    Checking,
    Required,
    /// The view's rows are replaced once it has another store generation.
    Running {
        store_generation: Option<u64>,
    },
    /// No rebuild is needed, and storage has no record of that yet.
    Unrecorded,
    Finished,
}

impl ViewRebuild {
    pub fn new() -> Self {
        Self::Unchecked {
            check_at: Duration::ZERO,
        }
    }

    pub fn advance(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        catalog: &Catalog,
        installation: &mut Installation,
        env: &mut Environment,
    ) {
        match *self {
            Self::Unchecked { .. }
                if storage.chain().genesis().rules_version > 1
                    || RecordKind::ViewChecked.is_present(storage) =>
            {
                *self = Self::Finished;
            }
            Self::Unchecked { check_at } if env.is_due(check_at) => {
                self.start_check(storage, view, catalog, env)
            }
            Self::Required => {
                tracing::warn!(
                    checkpoint_count = catalog.get_intact_count(),
                    "an earlier release may have computed the view wrongly; rebuilding it from checkpoint_count"
                );
                *self = Self::Running {
                    store_generation: view.get_store_generation(),
                };
                match catalog.get_intact() {
                    Some(_) => installation.request_reinstallation(),
                    None => view.replay_history(),
                }
            }
            Self::Running { store_generation }
                if store_generation != view.get_store_generation()
                    && !installation.is_reinstallation_requested() =>
            {
                *self = Self::Unrecorded;
                env.wake_now();
            }
            // Without the record, the next start repeats the rebuild, which gives the same view.
            Self::Unrecorded => {
                if let Err(error) = RecordKind::ViewChecked.set_present(storage, true) {
                    tracing::warn!("cannot record that the view was checked: {error}");
                }
                *self = Self::Finished;
            }
            _ => {}
        }
    }

    fn start_check(
        &mut self,
        storage: &ChainStorage,
        view: &ViewHandle,
        catalog: &Catalog,
        env: &mut Environment,
    ) {
        let Some(reader) = view.read(ViewKind::Confirmed) else {
            return;
        };
        let (history, indexes) = (
            storage.history().clone(),
            catalog.get_intact_count()..storage.checkpoint_count(),
        );
        let check_view = move || {
            if !reader.application().needs_rebuild(&reader)? {
                return Ok(false);
            }
            // The view may be the only remaining record of a damaged checkpoint.
            for index in indexes {
                history.load_checkpoint(index)?;
            }
            Ok(true)
        };
        env.start_job(move || SnapshotJobOutput::ViewChecked(check_view()).into());
        *self = Self::Checking;
    }

    /// `result` says whether the view needs a rebuild.
    pub fn finish_check(&mut self, env: &Environment, result: Result<bool, ViewError>) {
        *self = match result {
            Ok(true) => Self::Required,
            Ok(false) => Self::Unrecorded,
            Err(error) => {
                tracing::warn!("cannot rebuild the view of an earlier release yet: {error}");
                Self::Unchecked {
                    check_at: env.now() + CHECK_RETRY_DELAY,
                }
            }
        };
    }
}
