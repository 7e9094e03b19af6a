//! Moving the chain, and then the view, to the committed snapshot.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use kumo_log::codec;
use kumo_sync::snapshot::SharedSnapshot;
use kumo_view::{SnapshotImport, SnapshotPart, ViewError};

use super::get_count;
use crate::Replica;

/// A failed installation publishes no view, so its result is polled.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

type SharedResult = Arc<OnceLock<Result<(), ViewError>>>;

#[derive(Default)]
pub(super) struct Installation {
    /// The snapshot that the view's worker is reading, and the result once there is one.
    pub running: Option<(SharedSnapshot, SharedResult)>,
    /// Whether the chain has jumped and the view has not.
    pub is_view_behind: bool,
    /// The snapshot whose rows the view is staging, and the number of chunks that it was given.
    staged: Option<(SharedSnapshot, usize)>,
    /// The checkpoint count of the last one. None is staged twice, or each retry would fill a small disk.
    last_staged_count: u64,
}

impl Replica {
    /// Gives the view the chunks of the jump target in key order, as far as they are stored.
    fn stage_stored_chunks(&mut self) {
        let target = (self.snapshots.get_jump_target(self.get_checkpoint_count())).cloned();
        let snapshots = &mut self.snapshots;
        let installation = &mut snapshots.installation;
        match target {
            _ if installation.is_view_behind => {}
            Some(target) if get_count(&target) != installation.last_staged_count => {
                installation.last_staged_count = get_count(&target);
                installation.staged = Some((target, 0));
            }
            None if !snapshots.downloads.is_unfinished() && installation.staged.is_some() => {
                installation.staged = None;
                self.view.stage_snapshot(None);
            }
            _ => {}
        }
        while let Some((snapshot, index)) = &mut installation.staged
            && let Some(&hash) = snapshot.manifest.row_chunks.get(*index)
            && snapshots.stored_chunks.contains(&hash)
        {
            let store = snapshots.store.clone();
            self.view.stage_snapshot(Some(SnapshotPart {
                checkpoint_count: get_count(snapshot),
                is_first: *index == 0,
                read_rows: Box::new(move |sink| {
                    store.read_chunk(&hash)?.visit_rows(sink)?;
                    Ok(store.sync_chunk(&hash)?)
                }),
            }));
            *index += 1;
        }
    }

    pub(super) fn advance_installation(&mut self) {
        if !self.finish_installation() {
            return;
        }
        self.stage_stored_chunks();
        let Some(snapshot) = self.snapshots.get_intact().cloned() else {
            return;
        };
        if get_count(&snapshot) > self.get_checkpoint_count()
            && let Err(error) = self.jump_chain(&snapshot)
        {
            self.download_backoff
                .record_write_failure(self.time.monotonic, &error);
            return self.postpone_snapshots(&error);
        }
        let snapshots = &self.snapshots;
        let can_repair =
            snapshots.needs_repair && snapshots.diverged_count <= Some(get_count(&snapshot));
        let is_needed = can_repair
            || snapshots.installation.is_view_behind
            || self.view.get_status().needs_snapshot;
        if is_needed
            && get_count(&snapshot) >= self.storage.history().get_first_index()
            && !self.is_waiting_for_outcomes()
        {
            self.start_installation(snapshot);
        }
    }

    fn jump_chain(&mut self, snapshot: &SharedSnapshot) -> Result<(), kumo_store::StoreError> {
        let chain = self.snapshots.store.read_chain_state(&snapshot.manifest)?;
        let branches = self.storage.install_chain_state(chain.clone())?;
        self.handle_losing_branches(branches)?;
        tracing::info!(
            confirmed_length = chain.confirmed_length(),
            "jumped to a snapshot"
        );
        self.snapshots.jump_count += 1;
        self.snapshots.installation.is_view_behind = true;
        self.handle_chain_change();
        self.request_skipped_outcomes(&chain);
        Ok(())
    }

    fn start_installation(&mut self, snapshot: SharedSnapshot) {
        let point = match codec::decode("view metadata", &snapshot.manifest.view_metadata) {
            Ok(point) => point,
            Err(error) => return self.postpone_snapshots(&error),
        };
        let result = Arc::new(OnceLock::new());
        self.snapshots.installation.running = Some((snapshot.clone(), result.clone()));
        let store = self.snapshots.store.clone();
        self.view.install_snapshot(SnapshotImport {
            point,
            read_rows: Box::new(move |sink| {
                let mut hashes = snapshot.manifest.row_chunks.iter();
                hashes.try_for_each(|hash| store.read_chunk(hash)?.visit_rows(&mut *sink))
            }),
            keeps_outcomes: !self.snapshots.needs_repair,
            handle_result: Box::new(move |outcome| drop(result.set(outcome))),
        });
        self.wake_at(self.now() + POLL_INTERVAL);
    }

    /// Takes the result of the running installation. Returns whether another one may start.
    fn finish_installation(&mut self) -> bool {
        let Some((snapshot, result)) = self.snapshots.installation.running.clone() else {
            return true;
        };
        let Some(result) = result.get() else {
            self.wake_at(self.now() + POLL_INTERVAL);
            return false;
        };
        self.snapshots.installation.running = None;
        if let Err(error) = result {
            self.postpone_snapshots(error);
            return false;
        }
        tracing::info!(
            row_count = snapshot.manifest.row_count,
            "installed a snapshot in the view"
        );
        let snapshots = &mut self.snapshots;
        snapshots.installation.is_view_behind = false;
        snapshots.needs_repair &= snapshots.diverged_count > Some(get_count(&snapshot));

        true
    }
}
