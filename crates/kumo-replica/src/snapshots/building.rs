//! When and how a node turns a candidate into chunks.

use std::{convert::Infallible, ops::ControlFlow, time::Duration};

use kumo_chain::{ChainState, Manifest};
use kumo_log::{Hash, codec};
use kumo_store::{
    HistoryReader,
    snapshot::{Chunk, RowChunker, SnapshotStore, split_chain_state},
};
use kumo_view::{ConfirmedCapture, Rows, ViewError};

use super::get_count;
use crate::Replica;

/// After a build, a confirmer starts none of a minor candidate for this long per row, which is several
/// times what a row costs. The measured time would grow with the machine's load, and differ between hubs.
const MINOR_BUILD_PAUSE_PER_ROW: Duration = Duration::from_nanos(1500);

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
        let newest = self.snapshots.newest.clone();
        let unstored =
            newest.filter(|newest| get_count(newest) > self.snapshots.get_intact_count());
        if let Some(newest) = unstored {
            if self.snapshots.has_chunks(&newest)
                && get_count(&newest) <= self.get_checkpoint_count()
            {
                return self.commit_snapshot(newest);
            }
            if self.is_copy_due(&newest.manifest) {
                return self.start_build(get_count(&newest));
            }
        }
        if let Some(checkpoint_count) = self.select_uncertified_candidate() {
            self.start_build(checkpoint_count);
        }
    }

    /// Whether to build the certified `manifest` now. A device delays that, because a later candidate
    /// often replaces it, but cannot wait forever: a capture keeps memory and files alive.
    fn is_copy_due(&mut self, manifest: &Manifest) -> bool {
        let snapshots = &self.snapshots;
        let Some(candidate) = snapshots.candidates.find(manifest) else {
            return false;
        };
        let unpruned_length = manifest
            .confirmed_length
            .saturating_sub(snapshots.get_committed_length());
        let max_unpruned_length = 2 * snapshots.candidates.get_major_interval();
        let idle_at = candidate.captured_at
            + snapshots
                .config
                .device_delay
                .mul_f64(candidate.delay_factor);
        self.is_confirmer_key(&self.key)
            || unpruned_length >= max_unpruned_length
            || snapshots.is_committed_damaged
            || self.view.get_status().needs_snapshot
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

    fn start_build(&mut self, checkpoint_count: u64) {
        let snapshots = &self.snapshots;
        let mut candidates = snapshots.candidates.list.iter();
        let Some(candidate) = candidates.find(|other| other.checkpoint_count() == checkpoint_count)
        else {
            return;
        };
        let certified = snapshots
            .newest
            .clone()
            .filter(|newest| get_count(newest) == checkpoint_count);
        let (capture, history, started_at) = (
            candidate.capture.clone(),
            self.storage.history().clone(),
            self.now(),
        );
        let work = move |store| Ok::<_, Infallible>(build_snapshot(&store, &history, &capture));
        self.start_chunk_job(certified.clone(), work, move |replica, built| {
            let built = match built {
 Ok(built) => built,
 Err(error) => {
   // The view or the history may be damaged, so the snapshot is downloaded if it is needed.
   replica.snapshots.candidates.list.retain(|other| other.checkpoint_count() != checkpoint_count);
   return replica.postpone_snapshots(&error);
 }
};
let now = replica.now();
            tracing::debug!(confirmed_length = built.manifest.confirmed_length, duration = ?(now - started_at), "built a snapshot");
            let snapshots = &mut replica.snapshots;
            snapshots.certification.next_minor_build_at = now + MINOR_BUILD_PAUSE_PER_ROW.mul_f64(built.manifest.row_count as f64);
            snapshots.candidates.row_count = built.manifest.row_count;
            let candidates = snapshots.candidates.list.iter_mut();
            for candidate in candidates.filter(|other| other.checkpoint_count() <= checkpoint_count) {
                candidate.is_built = true;
            }
            match certified {
                Some(certified) if certified.manifest == built.manifest => replica.commit_snapshot(certified),
                Some(_) => replica.record_divergence(checkpoint_count),
                None => replica.sign_snapshot(built),
            }
        });
    }
}

/// Stores the chunks of `capture`. A chunk that is already stored is hashed but not compressed again.
fn build_snapshot(
    store: &SnapshotStore,
    history: &HistoryReader,
    capture: &ConfirmedCapture,
) -> Result<BuiltSnapshot, ViewError> {
    let chain = history.read_chain_state(capture.point.checkpoint_count)?;
    let mut byte_count = 0;
    let mut write_chunk = |chunk: Option<Chunk>, hashes: &mut Vec<Hash>| {
        if let Some(chunk) = chunk {
            let (hash, length) = store.write_chunk(&chunk)?;
            byte_count += length;
            hashes.push(hash);
        }
        Ok::<_, ViewError>(())
    };
    let (mut state_chunks, mut row_chunks) = (Vec::new(), Vec::new());
    for chunk in split_chain_state(&chain) {
        write_chunk(Some(chunk), &mut state_chunks)?;
    }
    let (mut chunker, mut row_count, mut result) = (RowChunker::default(), 0, Ok(()));
    capture.scan(&[], None, &mut |key, value| {
        row_count += 1;
        result = write_chunk(chunker.push_row(key, value), &mut row_chunks);
        if result.is_ok() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    result?;
    write_chunk(chunker.finish_chunk(), &mut row_chunks)?;
    let manifest = Manifest {
        checkpoint_count: chain.checkpoint_count(),
        confirmed_length: chain.confirmed_length(),
        epoch: chain.confirmers().epoch,
        view_metadata: codec::encode(&capture.point),
        row_count,
        state_chunks,
        row_chunks,
    };
    Ok(BuiltSnapshot {
        hash: manifest.compute_hash(),
        manifest,
        chain,
        byte_count,
    })
}
