//! When and how a node turns a candidate into chunks.

use std::{convert::Infallible, time::Duration};

use kumo_chain::{ChainState, Manifest};
use kumo_log::{Hash, codec};
use kumo_store::{
    HistoryReader,
    snapshot::{SnapshotStore, split_chain_state},
};
use kumo_view::{ConfirmedPoint, RowChunkBuilder, ViewError};

use super::get_count;
use crate::Replica;
use kumo_sync::snapshot::SharedSnapshot;

/// After a build, a confirmer starts none of a minor candidate for this long per scanned row, which is
/// about 15 times what a row costs. The measured time would grow with the machine's load, and differ
/// between hubs.
const MINOR_BUILD_PAUSE_PER_ROW: Duration = Duration::from_micros(3);

/// A build in progress. Each job stores one chunk, so that peers get it at once, and other jobs their turn.
struct Build {
    point: ConfirmedPoint,
    rows: RowChunkBuilder,
    started_at: Duration,
}

/// A snapshot whose chunks this node has computed and stored.
pub(super) struct BuiltSnapshot {
    pub manifest: Manifest,
    pub hash: Hash,
    pub chain: ChainState,
    pub byte_count: u64,
}

impl Replica {
    pub(super) fn advance_building(&mut self) {
        if self.snapshots.is_job_running || self.snapshots.needs_repair {
            return;
        }
        let target = self.snapshots.copy_target.clone();
        if let Some(target) = target {
            if self.snapshots.has_chunks(&target)
                && get_count(&target) <= self.get_checkpoint_count()
            {
                return self.commit_snapshot(target);
            }
            if self.is_copy_due(&target.manifest) {
                return self.start_build(get_count(&target), Some(target));
            }
        }
        if let Some(checkpoint_count) = self.select_uncertified_candidate() {
            self.start_build(checkpoint_count, None);
        }
    }

    /// Whether a device should build its copy target before it starts to download, as the base of a row stream.
    pub(super) fn needs_base(&self) -> bool {
        let (snapshots, checkpoint_count) = (&self.snapshots, self.get_checkpoint_count());
        (snapshots.get_buildable()).is_some_and(|base| get_count(base) <= checkpoint_count)
            && !snapshots.needs_repair
            && !snapshots.downloads.is_unfinished()
            && (snapshots.downloads).is_row_stream_offered(&self.peers, checkpoint_count)
    }

    /// Whether to build the certified `manifest` now. A device delays that, because a later candidate
    /// often replaces it, but cannot wait forever: a capture keeps memory and files alive.
    fn is_copy_due(&mut self, manifest: &Manifest) -> bool {
        let snapshots = &self.snapshots;
        let Some(candidate) = snapshots.candidates.find(manifest.checkpoint_count) else {
            return false;
        };
        let unpruned_length = manifest
            .confirmed_length
            .saturating_sub(snapshots.get_committed_length());
        let max_unpruned_length = 2 * snapshots.candidates.get_view_interval();
        let idle_at = candidate.captured_at
            + snapshots
                .config
                .device_delay
                .mul_f64(candidate.delay_factor);
        let needs_snapshot = self.view.get_status().needs_snapshot;
        if (snapshots.get_jump_target(self.get_checkpoint_count())).is_some() {
            // The download replaces this copy.
            return needs_snapshot || self.is_confirmer_key(&self.key);
        }
        self.is_confirmer_key(&self.key)
            || self.needs_base()
            || unpruned_length >= max_unpruned_length
            || snapshots.is_committed_damaged
            || needs_snapshot
            || snapshots
                .uploads
                .has_unstored_request(&snapshots.stored_chunks)
            || self.is_due(idle_at)
    }

    /// The candidate that a confirmer builds next, in order to sign it.
    fn select_uncertified_candidate(&mut self) -> Option<u64> {
        let snapshots = &self.snapshots;
        let newest_count = snapshots.newest.as_ref().map_or(0, get_count);
        let mut unbuilt =
            snapshots.candidates.list.iter().filter(|candidate| {
                !candidate.is_built && candidate.checkpoint_count() > newest_count
            });
        let last = unbuilt
            .clone()
            .next_back()
            .filter(|_| self.is_confirmer_key(&self.key))?;
        let last_count = last.checkpoint_count();
        let major_count = unbuilt
            .rfind(|candidate| candidate.is_major)
            .map(|major| major.checkpoint_count());
        let settled_at = last.captured_at + snapshots.config.settle_delay;
        let build_at = settled_at.max(snapshots.certification.next_minor_build_at);
        major_count.or(self.is_due(build_at).then_some(last_count))
    }

    /// Builds the candidate at `checkpoint_count`, in order to sign it or as a copy of `certified`.
    fn start_build(&mut self, checkpoint_count: u64, certified: Option<SharedSnapshot>) {
        let Some(candidate) = self.snapshots.candidates.find(checkpoint_count) else {
            return;
        };
        let build = Build {
            point: candidate.capture.point,
            rows: RowChunkBuilder::new(candidate.capture.clone()),
            started_at: self.now(),
        };
        self.continue_build(build, certified);
    }

    fn continue_build(&mut self, mut build: Build, certified: Option<SharedSnapshot>) {
        let (history, chunk_count) = (
            self.storage.history().clone(),
            build.rows.built().hashes.len(),
        );
        let work = move |store| {
            let result = build.run_step(&store, &history);
            Ok::<_, Infallible>((build, result))
        };
        self.start_chunk_job(certified.clone(), work, move |replica, (build, result)| {
            let snapshots = &mut replica.snapshots;
            match result {
                Ok(None) => {
                    snapshots
                        .stored_chunks
                        .extend(build.rows.built().hashes.iter().skip(chunk_count));
                    replica.continue_build(build, certified);
                }
                Ok(Some(built)) => replica.finish_build(&build, built, certified),
                Err(error) => {
                    // The view or the history may be damaged, so the snapshot is downloaded if it is needed.
                    let candidates = &mut snapshots.candidates.list;
                    candidates.retain(|other| other.capture.point != build.point);
                    replica.postpone_snapshots(&error);
                }
            }
        });
    }

    fn finish_build(
        &mut self,
        build: &Build,
        built: BuiltSnapshot,
        certified: Option<SharedSnapshot>,
    ) {
        let (now, checkpoint_count) = (self.now(), built.manifest.checkpoint_count);
        let scanned_row_count = build.rows.built().scanned_row_count;
        tracing::info!(
            confirmed_length = built.manifest.confirmed_length,
            row_count = built.manifest.row_count,
            scanned_row_count,
            duration = ?(now - build.started_at),
            "built a snapshot"
        );
        let snapshots = &mut self.snapshots;
        snapshots.list_chunks();
        snapshots.certification.next_minor_build_at =
            now + MINOR_BUILD_PAUSE_PER_ROW.mul_f64(scanned_row_count as f64);
        snapshots.candidates.row_count = built.manifest.row_count;
        for candidate in &mut snapshots.candidates.list {
            candidate.is_built |= candidate.checkpoint_count() <= checkpoint_count;
        }
        match certified {
            Some(certified) if certified.manifest == built.manifest => {
                self.commit_snapshot(certified)
            }
            Some(_) => self.record_divergence(checkpoint_count),
            None => self.sign_snapshot(built),
        }
    }
}

impl Build {
    /// Stores one chunk of rows. After the last one, stores the chain state and returns the snapshot.
    fn run_step(
        &mut self,
        store: &SnapshotStore,
        history: &HistoryReader,
    ) -> Result<Option<BuiltSnapshot>, ViewError> {
        if !self.rows.build_next_chunk(store)? {
            return Ok(None);
        }
        let (rows, chain) = (
            self.rows.built(),
            history.read_chain_state(self.point.checkpoint_count)?,
        );
        let (mut state_chunks, mut byte_count) = (Vec::new(), rows.byte_count);
        for chunk in split_chain_state(&chain) {
            let (hash, length) = store.write_chunk(&chunk)?;
            state_chunks.push(hash);
            byte_count += length;
        }
        let manifest = Manifest {
            checkpoint_count: chain.checkpoint_count(),
            confirmed_length: chain.confirmed_length(),
            epoch: chain.confirmers().epoch,
            view_metadata: codec::encode(&self.point),
            row_count: rows.row_count,
            state_chunks,
            row_chunks: rows.hashes.clone(),
        };
        Ok(Some(BuiltSnapshot {
            hash: manifest.compute_hash(),
            manifest,
            chain,
            byte_count,
        }))
    }
}
