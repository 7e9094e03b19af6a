//! Moving the chain, and then the view, to the committed snapshot.

use std::sync::{Arc, OnceLock};

use kumo_log::codec;
use kumo_sync::snapshot::SharedSnapshot;
use kumo_view::{SnapshotImport, SnapshotPart, ViewError, ViewHandle};

use super::get_count;

use crate::{
    environment::Environment,
    snapshots::{
        candidates::Candidates, catalog::Catalog, download::Downloader, outcomes::OutcomeRepair,
    },
    storage::ChainStorage,
};

/// The view's worker sets it, and then notifies its listener.
type SharedResult = Arc<OnceLock<Result<(), ViewError>>>;

pub(crate) struct Installation {
    view: ViewHandle,
    /// The snapshot that the view's worker is reading, and the result once there is one.
    running: Option<(SharedSnapshot, SharedResult)>,
    /// Whether the chain has fast-forwarded and the view has not.
    is_view_behind: bool,
    is_reinstallation_requested: bool,
    /// The snapshot whose rows the view is staging, and the number of chunks that it was given.
    staged: Option<(SharedSnapshot, usize)>,
    /// The checkpoint count of the last one. None is staged twice, or each retry would fill a small disk.
    last_staged_count: u64,
    fast_forward_count: u64,
}

impl Installation {
    pub fn new(view: ViewHandle) -> Self {
        Self {
            view,
            running: None,
            is_view_behind: false,
            is_reinstallation_requested: false,
            staged: None,
            last_staged_count: 0,
            fast_forward_count: 0,
        }
    }

    pub fn running_snapshot(&self) -> Option<&SharedSnapshot> {
        self.running.as_ref().map(|(snapshot, _)| snapshot)
    }

    pub fn is_view_behind(&self) -> bool {
        self.is_view_behind
    }

    /// Has the view return to the committed snapshot, and replay the later checkpoints.
    pub fn request_reinstallation(&mut self) {
        self.is_reinstallation_requested = true;
    }

    pub fn is_reinstallation_requested(&self) -> bool {
        self.is_reinstallation_requested
    }

    pub fn fast_forward_count(&self) -> u64 {
        self.fast_forward_count
    }

    /// Gives the view the chunks of the fast-forward target in key order, as far as they are stored.
    fn stage_stored_chunks(
        &mut self,
        storage: &ChainStorage,
        catalog: &Catalog,
        downloader: &Downloader,
    ) {
        let target = downloader.get_fast_forward_target(storage, catalog);
        match target {
            _ if self.is_view_behind => {}
            Some(target) if get_count(&target) != self.last_staged_count => {
                self.last_staged_count = get_count(&target);
                self.staged = Some((target, 0));
            }
            None if !downloader.is_unfinished() && self.staged.is_some() => {
                self.staged = None;
                self.view.stage_snapshot(None);
            }
            _ => {}
        }
        while let Some((snapshot, index)) = &mut self.staged
            && let Some(&hash) = snapshot.manifest.row_chunks.get(*index)
            && catalog.stored_chunks().contains(&hash)
        {
            let store = catalog.store().clone();
            self.view.stage_snapshot(Some(SnapshotPart {
                checkpoint_count: get_count(snapshot),
                is_first: *index == 0,
                is_last: *index + 1 == snapshot.manifest.row_chunks.len(),
                read_rows: Box::new(move |sink| {
                    store.read_chunk(&hash)?.visit_rows(sink)?;
                    Ok(store.sync_chunk(&hash)?)
                }),
            }));
            *index += 1;
        }
    }

    pub fn advance(
        &mut self,
        storage: &mut ChainStorage,
        outcome_repair: &mut OutcomeRepair,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        downloader: &Downloader,
        env: &mut Environment,
    ) {
        if !self.finish_installation(catalog, candidates, env) {
            return;
        }
        self.stage_stored_chunks(storage, catalog, downloader);
        let Some(snapshot) = catalog.get_intact().cloned() else {
            return;
        };
        if get_count(&snapshot) > storage.checkpoint_count()
            && let Err(error) =
                self.fast_forward_chain(storage, outcome_repair, catalog, env, &snapshot)
        {
            storage
                .download_backoff_mut()
                .record_write_failure(env.now(), &error);
            return catalog.postpone_snapshots(env, &error);
        }
        let can_repair = candidates
            .get_repair_count()
            .is_some_and(|count| count <= get_count(&snapshot));
        let is_needed = can_repair
            || self.is_view_behind
            || self.is_reinstallation_requested
            || self.view.get_status().needs_snapshot;
        if is_needed
            && get_count(&snapshot) >= storage.history().get_first_index()
            && !outcome_repair.is_waiting_for_outcomes(env)
        {
            self.start_installation(catalog, candidates, env, snapshot);
        }
    }

    fn fast_forward_chain(
        &mut self,
        storage: &mut ChainStorage,
        outcome_repair: &mut OutcomeRepair,
        catalog: &Catalog,
        env: &mut Environment,
        snapshot: &SharedSnapshot,
    ) -> Result<(), kumo_store::StoreError> {
        let chain = catalog.store().read_chain_state(&snapshot.manifest)?;
        storage.install_chain(env, chain.clone())?;
        tracing::info!(
            confirmed_length = chain.confirmed_length(),
            "fast-forwarded to a snapshot"
        );
        self.fast_forward_count += 1;
        self.is_view_behind = true;
        outcome_repair.request_skipped_outcomes(env, &chain);
        Ok(())
    }

    fn start_installation(
        &mut self,
        catalog: &mut Catalog,
        candidates: &Candidates,
        env: &mut Environment,
        snapshot: SharedSnapshot,
    ) {
        let point = match codec::decode("view metadata", &snapshot.manifest.view_metadata) {
            Ok(point) => point,
            Err(error) => return catalog.postpone_snapshots(env, &error),
        };
        let result = Arc::new(OnceLock::new());
        self.running = Some((snapshot.clone(), result.clone()));
        let store = catalog.store().clone();
        self.view.install_snapshot(SnapshotImport {
            point,
            read_rows: Box::new(move |sink| {
                let mut hashes = snapshot.manifest.row_chunks.iter();
                hashes.try_for_each(|hash| store.read_chunk(hash)?.visit_rows(&mut *sink))
            }),
            keeps_outcomes: !candidates.has_doubtful_outcomes(),
            handle_result: Box::new(move |outcome| drop(result.set(outcome))),
        });
    }

    /// Takes the result of the running installation. Returns whether another one may start.
    fn finish_installation(
        &mut self,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        env: &mut Environment,
    ) -> bool {
        let Some((snapshot, result)) = self.running.clone() else {
            return true;
        };
        let Some(result) = result.get() else {
            return false;
        };
        self.running = None;
        if let Err(error) = result {
            catalog.postpone_snapshots(env, error);
            return false;
        }
        tracing::info!(
            row_count = snapshot.manifest.row_count,
            "installed a snapshot in the view"
        );
        self.is_view_behind = false;
        self.is_reinstallation_requested = false;
        candidates.record_installation(get_count(&snapshot));

        true
    }
}
