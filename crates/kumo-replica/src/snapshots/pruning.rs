//! Removing unused chunks, and on a device the history and outcomes behind its snapshot.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Role};
use kumo_store::StoreError;
use kumo_sync::replication::Status;

use super::get_count;
use crate::Replica;

impl Replica {
    pub(super) fn advance_pruning(&mut self) {
        self.discard_damaged_history();
        if self.snapshots.is_job_running {
            return;
        }
        if let Err(error) = self
            .remove_unused_chunks()
            .and_then(|()| self.prune_history())
        {
            self.postpone_snapshots(&error);
        }
    }

    /// A device gives up damaged checkpoints that its peers have pruned, if a snapshot can replace them.
    fn discard_damaged_history(&mut self) {
        let Some(missing) = self.find_missing_history() else {
            return;
        };
        let is_replaceable = self
            .snapshots
            .newest
            .as_ref()
            .is_some_and(|newest| get_count(newest) >= missing.end);
        if is_replaceable
            && self.is_history_unobtainable(&missing)
            && !self.is_confirmer_key(&self.key)
        {
            self.storage.history().hide_checkpoints_before(missing.end);
        }
    }

    /// Runs when a snapshot ceases to be needed. The chunks of an interrupted download stay until a
    /// snapshot is committed, so that the next download reuses them.
    fn remove_unused_chunks(&mut self) -> Result<(), StoreError> {
        let snapshots = &mut self.snapshots;
        let installing = snapshots
            .installation
            .running
            .iter()
            .map(|(snapshot, _)| snapshot);
        let needed = installing
            .chain(&snapshots.committed)
            .chain(snapshots.uploads.iter_leases())
            .chain(snapshots.row_sender.iter_snapshots())
            .chain(snapshots.bases.retained());
        let built = snapshots
            .certification
            .built
            .iter()
            .map(|built| &built.manifest);
        let needed: Vec<_> = needed
            .map(|snapshot| &snapshot.manifest)
            .chain(built)
            .collect();
        let counts: BTreeSet<_> = needed
            .iter()
            .map(|manifest| manifest.checkpoint_count)
            .collect();
        let has_released = !snapshots.retained_counts.is_subset(&counts);
        snapshots.retained_counts = counts;
        if !has_released {
            return Ok(());
        }
        let upcoming = snapshots
            .newest
            .iter()
            .chain(&snapshots.copy_target)
            .chain(snapshots.downloads.target());
        let manifests = needed
            .into_iter()
            .chain(upcoming.map(|snapshot| &snapshot.manifest));
        let used: BTreeSet<_> = manifests
            .flat_map(|manifest| manifest.iter_chunks())
            .collect();
        let unused = snapshots
            .stored_chunks
            .extract_if(.., |hash| !used.contains(hash));
        let files = snapshots.store.remove_chunks(unused)?;
        self.close_removed_files(files);
        Ok(())
    }

    /// This node's epoch, if it is a confirmer and the checkpoint that started the epoch is durable.
    pub(crate) fn get_durable_epoch(&self) -> Option<u64> {
        let confirmers = self.storage.chain()?.confirmers();
        (self.is_confirmer_key(&self.key)
            && self.storage.history().durable_checkpoint_count() >= confirmers.first_index)
            .then_some(confirmers.epoch)
    }

    /// Whether this confirmer and the linked ones that have all history are a majority.
    pub(crate) fn is_history_replicated(&self) -> bool {
        self.storage.chain().is_some_and(|chain| {
            self.iter_complete_confirmers(chain).count() + 1 >= chain.confirmers().majority()
        })
    }

    /// The status of each linked confirmer that has all history. A report from an earlier epoch may be that of
    /// a node that has pruned since.
    fn iter_complete_confirmers(&self, chain: &ChainState) -> impl Iterator<Item = Status> {
        let epoch = Some(chain.confirmers().epoch);
        self.peers.iter().filter_map(move |(_, peer)| {
            peer.status.filter(|status| {
                status.complete_history_epoch == epoch && self.is_confirmer_key(&peer.key)
            })
        })
    }

    /// A former confirmer may have the only intact copy, until a majority of the present ones has fetched it.
    /// One is not enough, because its copy may have damage that it has not read yet.
    fn must_keep_history(&self, chain: &ChainState) -> bool {
        if !chain
            .membership()
            .has_ever_had_role(&self.key, Role::Confirmer)
        {
            return false;
        }
        let is_kept_elsewhere = self.iter_complete_confirmers(chain).any(|status| {
            status.is_history_replicated
                && status.checkpoint_count >= self.snapshots.get_intact_count()
        });
        self.is_confirmer_key(&self.key) || !is_kept_elsewhere
    }

    /// Keeps every checkpoint that the snapshot, the view's store or the retained entries need.
    fn prune_history(&mut self) -> Result<(), StoreError> {
        let snapshots = &self.snapshots;
        let (Some(snapshot), Some(chain)) = (snapshots.get_intact(), self.storage.chain()) else {
            return Ok(());
        };
        let config = snapshots.config;
        let position = chain
            .confirmed_length()
            .saturating_sub(config.retained_entry_count);
        let position = position.min(snapshot.manifest.confirmed_length);
        if position < config.interval || self.must_keep_history(chain) {
            return Ok(());
        }
        let flushed_count = self.view.get_status().flushed_checkpoint_count;
        let has_advanced = position >= snapshots.pruned_length + config.interval;
        let history = self.storage.history();
        if !has_advanced && flushed_count == snapshots.pruned_flushed_count
            || flushed_count < history.get_first_index()
            || history.durable_checkpoint_count() < get_count(snapshot)
        {
            return Ok(());
        }
        // A position without a checkpoint is among those that a jump skipped.
        let index = history
            .find_checkpoint_index(position)?
            .unwrap_or(history.get_first_index());
        let first_index = index.min(flushed_count).min(get_count(snapshot));
        let files = self.storage.prune_history(first_index)?;
        self.close_removed_files(files);
        self.snapshots.pruned_flushed_count = flushed_count;
        if has_advanced {
            self.view.prune_outcomes(position, self.key);
            self.snapshots.pruned_length = position;
        }
        Ok(())
    }
}
