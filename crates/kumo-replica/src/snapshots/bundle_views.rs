//! The views in bundles: keeping the exported snapshots, and storing and committing an imported one.
//!
//! An importer takes the view only if its chain does not reach the bundle's checkpoints, since a replay also yields
//! history and outcomes. The committed snapshot is then installed like a downloaded one.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use kumo_chain::{CertificateError, ChainState, SnapshotError};
use kumo_log::Hash;
use kumo_store::snapshot::Chunk;
use kumo_sync::snapshot::SharedSnapshot;

use super::{SnapshotManager, get_count, outcomes::has_hub_route};
use crate::{
    Reply, RequestError,
    context::Context,
    replication::bundle::{
        convert_store_error, refuse_takeover, to_invalid_record,
        view::{PinnedSnapshot, ViewRecord},
    },
};

#[derive(Default)]
pub(super) struct BundleViews {
    exports: Vec<Weak<SharedSnapshot>>,
    /// The view that is being imported. It outlasts a failed import, so that the next one reuses its chunks.
    import: Option<ViewImport>,
    /// The checkpoint count of the view in the present bundle, or 0.
    view_count: u64,
}

struct ViewImport {
    snapshot: SharedSnapshot,
    /// The catalog's `retry_at` when the installation began. Each failure of a snapshot step changes that.
    retry_at: Option<Duration>,
}

impl BundleViews {
    /// The imported snapshot, while it is ahead of a chain of `checkpoint_count` checkpoints.
    pub fn get_import_target(&self, checkpoint_count: u64) -> Option<&SharedSnapshot> {
        let snapshot = &self.import.as_ref()?.snapshot;
        (get_count(snapshot) > checkpoint_count).then_some(snapshot)
    }

    /// Whether an export still reads a snapshot or the history around it, so that nothing may be pruned.
    pub fn is_exporting(&mut self) -> bool {
        self.exports.retain(|export| export.strong_count() > 0);
        !self.exports.is_empty()
    }

    /// Whether the fast-forward to `chain` is for a bundle, on a node that no hub can give its skipped outcomes.
    pub fn is_offline_import(&self, context: &Context, chain: &ChainState) -> bool {
        (self.import.as_ref()).is_some_and(|import| {
            import.retry_at.is_some() && get_count(&import.snapshot) <= chain.checkpoint_count()
        }) && !has_hub_route(&context.storage, &context.peers)
    }
}

impl SnapshotManager {
    /// Returns the stored snapshot for an export, if it is intact and no step has skipped the history after it.
    pub fn pin_snapshot(&mut self) -> Option<PinnedSnapshot> {
        let snapshot = (self.catalog.get_intact())
            .filter(|snapshot| get_count(snapshot) >= self.catalog.step_count())?;
        let snapshot = Arc::new(snapshot.clone());
        self.bundle_views.exports.push(Arc::downgrade(&snapshot));
        Some(snapshot)
    }

    pub fn read_exported_chunk(&mut self, hash: Hash) -> Option<Bytes> {
        (self.catalog.read_chunk(hash))
            .inspect_err(|error| tracing::warn!("the exported bundle has no whole view: {error}"))
            .ok()
    }

    pub fn begin_import(&mut self) {
        self.bundle_views.view_count = 0;
    }

    /// Whether the history starts at the view of the present bundle, and `checkpoint_count` is not past that. Storing
    /// such checkpoints would give the node history whose outcomes only a hub can supply.
    pub fn is_replaced_by_view(&self, context: &Context, checkpoint_count: u64) -> bool {
        let view_count = self.bundle_views.view_count;
        checkpoint_count <= view_count && context.storage.history().get_first_index() == view_count
    }

    /// Answers the end record with [`Reply::ViewPending`] until the chain has fast-forwarded.
    pub fn import_view_record(
        &mut self,
        context: &mut Context,
        record: ViewRecord,
    ) -> Result<Reply, RequestError> {
        let mut checkpoint_count = 0;
        match record {
            ViewRecord::Start {
                first_index,
                snapshot,
            } => self.start_view_import(context, first_index, snapshot)?,
            ViewRecord::Chunk { hash, bytes } => self.import_chunk(hash, &bytes)?,
            ViewRecord::End => match self.poll_view_import(context)? {
                Some(count) => checkpoint_count = count,
                None => return Ok(Reply::ViewPending),
            },
        }
        Ok(Reply::Imported {
            checkpoint_count,
            needs_backfill: false,
        })
    }

    fn start_view_import(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        first_index: u64,
        snapshot: SharedSnapshot,
    ) -> Result<(), RequestError> {
        (self.bundle_views.view_count, self.bundle_views.import) = (get_count(&snapshot), None);
        if storage.checkpoint_count() >= first_index.min(get_count(&snapshot))
            || storage.is_confirmer(&env.key())
        {
            return Ok(());
        }
        let snapshot =
            (self.catalog.verify_snapshot(storage, env, snapshot)).map_err(
                |error| match error {
                    SnapshotError::Certificate(CertificateError::Takeover(_, code)) => {
                        refuse_takeover(env, &error, code)
                    }
                    error => {
                        to_invalid_record(format!("the bundle's view is not certified: {error}"))
                    }
                },
            )?;
        self.bundle_views.import = Some(ViewImport {
            snapshot,
            retry_at: None,
        });
        Ok(())
    }

    fn import_chunk(&mut self, hash: Hash, bytes: &[u8]) -> Result<(), RequestError> {
        let is_listed = (self.bundle_views.import.as_ref()).is_some_and(|import| {
            import
                .snapshot
                .manifest
                .iter_chunks()
                .any(|other| *other == hash)
        });
        // A power loss may have torn a stored chunk, which is not synced before the commit.
        if is_listed && self.catalog.store().read_chunk(&hash).is_err() {
            Chunk::decompress(bytes, &hash).map_err(|error| {
                to_invalid_record(format!(
                    "chunk {hash} of the bundle's view is invalid: {error}"
                ))
            })?;
            let result = self.catalog.store().write_compressed(&hash, bytes);
            result.inspect_err(|_| self.catalog.list_chunks())?;
            self.catalog.add_chunks(&[hash]);
        }
        Ok(())
    }

    /// Returns the view's checkpoint count once the chain has it, or 0 if this node does not take the view.
    fn poll_view_import(&mut self, context: &mut Context) -> Result<Option<u64>, RequestError> {
        let Some(import) = &mut self.bundle_views.import else {
            return Ok(Some(0));
        };
        let (catalog, count) = (&mut self.catalog, get_count(&import.snapshot));
        if catalog.is_foreign(&import.snapshot) {
            return Err(build_conflict_error());
        }
        if context.storage.checkpoint_count() >= count {
            return Ok(self.bundle_views.import.take().map(|_| count));
        }
        if *import.retry_at.get_or_insert(catalog.retry_at()) != catalog.retry_at() {
            return Err(RequestError::Storage(format!(
                "cannot install the bundle's view: {}",
                catalog.last_error()
            )));
        }
        if let Some(chain) = self.installation.next_chain() {
            check_retired_logs(context, chain)?;
        }
        if catalog.get_intact_count() >= count || catalog.is_job_running() {
            return Ok(None);
        }
        if !catalog.has_chunks(&import.snapshot) {
            return Err(to_invalid_record(
                "the bundle's view lacks chunks, because its exporter's snapshot was damaged or another import has \
                 replaced this one; import it again, or export on another node",
            ));
        }
        let chain = (catalog.store().read_chain_state(&import.snapshot.manifest))
            .map_err(convert_store_error)?;
        // A confirmer needs all history, so the checkpoints that follow are refused.
        if chain.confirmers().find_index(&context.env.key()).is_some() {
            self.bundle_views.import = None;
            return Ok(Some(0));
        }
        if !catalog.compare_with_chain(&context.storage, &import.snapshot) {
            return Err(build_conflict_error());
        }
        check_retired_logs(context, &chain)?;
        catalog.commit_snapshot(&context.storage, &mut context.env, import.snapshot.clone());
        Ok(None)
    }
}

fn build_conflict_error() -> RequestError {
    to_invalid_record(
        "the bundle's view contradicts the confirmed chain, so the bundle has another confirmed chain; \
         merge it with `kumo recover choose-chain` on a hub",
    )
}

/// Fails if the fast-forward to `chain` would wait for a hub, and none is reachable.
fn check_retired_logs(
    Context { storage, peers, .. }: &Context,
    chain: &ChainState,
) -> Result<(), RequestError> {
    let checkpoint_count = storage.checkpoint_count();
    match storage.list_blocking_logs(chain).first() {
        Some((log, _)) if chain.horizon() > checkpoint_count && !has_hub_route(storage, peers) => {
            Err(to_invalid_record(format!(
                "the bundle's view is too new to show which entries of log {log} on this node are confirmed; \
                 export on a hub with --from-checkpoint {checkpoint_count}, or connect this node"
            )))
        }
        _ => Ok(()),
    }
}
