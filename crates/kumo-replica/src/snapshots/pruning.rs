//! Removing unused chunks, and on a device the history and outcomes behind its snapshot.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Manifest, Role};
use kumo_store::StoreError;
use kumo_sync::{
    replication::{Peers, Status},
    snapshot::SharedSnapshot,
};
use kumo_view::{ViewHandle, ViewKind};

use super::get_count;

use crate::{
    SnapshotConfig,
    context::{Context, environment::Environment, storage::ChainStorage},
    replication::{
        history_repair::{HistoryRepair, RequiredHistory},
        retired_logs::forget_pruned_logs,
    },
    snapshots::catalog::Catalog,
};

#[derive(Default)]
pub(crate) struct Pruning {
    /// The snapshots that were needed at the last check for unused chunks, by checkpoint count.
    retained_counts: BTreeSet<u64>,
    /// The checkpoint count of the download target at that check, or 0. `None` before the first one.
    target_count: Option<u64>,
    /// The position before which outcomes were last pruned.
    pruned_length: u64,
    /// The checkpoints in the view's store when history was last pruned.
    pruned_flushed_count: u64,
    /// The checkpoint index before which history was last pruned for its size.
    pruned_index: u64,
}

impl Pruning {
    /// Keeps only the chunks of `needed`, of the two targets, and of the committed and the newest snapshot. It does
    /// so at the start, when a snapshot ceases to be needed, and when `download_target` changes.
    pub fn remove_chunks(
        &mut self,
        catalog: &mut Catalog,
        env: &mut Environment,
        needed: Vec<&Manifest>,
        [copy_target, download_target]: [Option<&SharedSnapshot>; 2],
    ) -> Result<(), StoreError> {
        let (committed, newest) = (catalog.committed().cloned(), catalog.newest().cloned());
        let committed = committed.iter().map(|snapshot| &snapshot.manifest);
        let needed: Vec<_> = needed.into_iter().chain(committed).collect();
        let counts: BTreeSet<_> = needed
            .iter()
            .map(|manifest| manifest.checkpoint_count)
            .collect();
        let target_count = Some(download_target.map_or(0, get_count));
        let has_released =
            !self.retained_counts.is_subset(&counts) || self.target_count != target_count;
        (self.retained_counts, self.target_count) = (counts, target_count);
        if !has_released {
            return Ok(());
        }
        let upcoming = copy_target
            .into_iter()
            .chain(download_target)
            .chain(&newest);
        let manifests = needed
            .into_iter()
            .chain(upcoming.map(|snapshot| &snapshot.manifest));
        let used: BTreeSet<_> = manifests
            .flat_map(|manifest| manifest.iter_chunks())
            .collect();
        // If the manifest is unreadable, the next download reuses the chunks.
        if !used.is_empty() {
            env.close_removed_files(catalog.retain_chunks(&used)?);
        }
        Ok(())
    }

    /// Keeps every checkpoint that the snapshot, the view's store or the retained entries need.
    pub fn prune_history(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        catalog: &Catalog,
        config: SnapshotConfig,
    ) -> Result<(), StoreError> {
        let Some(snapshot) = catalog.get_intact() else {
            return Ok(());
        };
        let chain = context.storage.chain();
        // Clients count the retained entries from the view, which may trail the chain.
        let view_length = (view.read(ViewKind::Confirmed)).map(|reader| reader.length());
        let position = (chain
            .confirmed_length()
            .min(view_length.unwrap_or(u64::MAX)))
        .saturating_sub(config.retained_entry_count);
        let position = position.min(snapshot.manifest.confirmed_length);
        let limit_index = find_byte_limit_index(&context.storage, config).min(get_count(snapshot));
        if (position < config.interval && limit_index == 0)
            || must_keep_history(context, catalog, chain)
        {
            return Ok(());
        }
        let flushed_count = view.get_status().flushed_checkpoint_count;
        let has_advanced = position >= self.pruned_length + config.interval;
        let history = context.storage.history();
        if (!has_advanced
            && flushed_count == self.pruned_flushed_count
            && limit_index <= self.pruned_index)
            || flushed_count < history.get_first_index()
            || history.durable_checkpoint_count() < get_count(snapshot)
        {
            return Ok(());
        }
        // A position without a checkpoint is among those that a fast-forward skipped.
        let index = history
            .find_checkpoint_index(position)?
            .unwrap_or(history.get_first_index());
        let first_index = (index.max(limit_index))
            .min(flushed_count)
            .min(get_count(snapshot));
        assert!(
            !context.storage.is_confirmer(&context.env.key()),
            "a confirmer prunes its history"
        );
        let files = context.storage.prune_history(first_index)?;
        context.env.close_removed_files(files);
        (self.pruned_flushed_count, self.pruned_index) = (flushed_count, limit_index);
        if has_advanced {
            view.prune_outcomes(position, context.env.key());
            self.pruned_length = position;
        }
        forget_pruned_logs(context)
    }
}

/// The checkpoint index before which the retained entries exceed the retained bytes, or 0 if they do not.
fn find_byte_limit_index(storage: &ChainStorage, config: SnapshotConfig) -> u64 {
    let confirmed_length = storage.chain().confirmed_length();
    (storage.history().find_suffix_start(config.retained_bytes))
        .filter(|(_, position)| {
            confirmed_length.saturating_sub(*position) < config.retained_entry_count
        })
        .map_or(0, |(index, _)| index)
}

/// Whether a device needs the snapshot at `checkpoint_count` in order to prune large entries. Their history must exceed
/// the committed snapshot, so that snapshots cost a constant per byte. Or most of that snapshot must have been deleted.
pub(super) fn is_pruning_blocked(
    storage: &ChainStorage,
    catalog: &Catalog,
    config: SnapshotConfig,
    checkpoint_count: u64,
) -> bool {
    let intact_count = catalog.get_intact_count();
    let [intact_bytes, newest_bytes] = [catalog.get_intact(), catalog.newest()]
        .map(|snapshot| snapshot.map_or(0, |snapshot| snapshot.byte_count));
    intact_bytes / 2 > newest_bytes.max(config.retained_bytes / 16)
        || (find_byte_limit_index(storage, config) > intact_count
            && storage
                .history()
                .estimate_byte_count(intact_count..checkpoint_count)
                >= intact_bytes)
}

/// A device gives up damaged checkpoints that its peers have pruned, if a snapshot can replace them.
pub(crate) fn discard_damaged_history(
    context: &Context,
    view: &ViewHandle,
    history_repair: &HistoryRepair,
    catalog: &Catalog,
) {
    let Some(missing) = catalog.find_missing_history(&context.storage, view, &context.env) else {
        return;
    };
    let is_replaceable = catalog
        .newest()
        .is_some_and(|newest| get_count(newest) >= missing.end);
    // A gap counts as pruned already, and a candidate needs the history before it.
    if is_replaceable
        && missing.end > context.storage.history().get_first_index()
        && history_repair.is_history_unobtainable(context, &missing)
        && !context.storage.is_confirmer(&context.env.key())
    {
        context
            .storage
            .history()
            .hide_checkpoints_before(missing.end);
    }
}

/// This node's epoch, if it is a confirmer and the checkpoint that started the epoch is durable.
pub(crate) fn get_durable_epoch(storage: &ChainStorage, env: &Environment) -> Option<u64> {
    let confirmers = storage.chain().confirmers();
    (storage.is_confirmer(&env.key())
        && storage.history().durable_checkpoint_count() >= confirmers.first_index)
        .then_some(confirmers.epoch)
}

/// Whether this confirmer and the linked ones that have all history are a majority.
pub(crate) fn is_history_replicated(storage: &ChainStorage, peers: &Peers) -> bool {
    list_complete_confirmers(storage, peers).len() + 1 >= storage.chain().confirmers().majority()
}

/// The status of each linked confirmer that has all history. A report from an earlier epoch may be that of
/// a node that has pruned since.
fn list_complete_confirmers(storage: &ChainStorage, peers: &Peers) -> Vec<Status> {
    let epoch = Some(storage.chain().confirmers().epoch);
    peers
        .iter()
        .filter_map(move |(_, peer)| {
            peer.status.filter(|status| {
                status.complete_history_epoch == epoch && storage.is_confirmer(&peer.key)
            })
        })
        .collect()
}

/// A former confirmer may have the only intact copy, until a majority of the present ones has fetched it.
/// One is not enough, because its copy may have damage that it has not read yet.
fn must_keep_history(context: &Context, catalog: &Catalog, chain: &ChainState) -> bool {
    if !chain
        .membership()
        .has_ever_had_role(&context.env.key(), Role::Confirmer)
    {
        return catalog.is_candidate(&context.env);
    }
    let is_kept_elsewhere = list_complete_confirmers(&context.storage, &context.peers)
        .iter()
        .any(|status| {
            status.is_history_replicated && status.checkpoint_count >= catalog.get_intact_count()
        });
    context.storage.is_confirmer(&context.env.key())
        || catalog.is_candidate(&context.env)
        || !is_kept_elsewhere
}
