//! Applies the records of a bundle as a peer's messages would be applied.

use kumo_log::{PublicKey, codec};
use kumo_store::StoreError;

use super::{
    BundleRecord, convert_store_error,
    history::{backfill_checkpoints, compare_checkpoints, compare_position, lacks_checkpoint},
    to_invalid_record,
};
use crate::{
    Reply, RequestError,
    context::{
        Context, environment::Environment, event::Event, records::RecordKind, storage::ChainStorage,
    },
    local_log::readiness::Readiness,
    replication::Replicator,
};

pub(crate) fn import_record(
    context: &mut Context,
    (replicator, readiness): (&mut Replicator, &mut Readiness),
    import_legacy_page: impl FnOnce(&Environment, &[u8]) -> Result<(), RequestError>,
    record: BundleRecord,
) -> Result<Reply, RequestError> {
    let (mut checkpoint_count, mut needs_backfill) = (0, false);
    // A node without a chain observes no peer otherwise, and the members of this record may close its links.
    for (_, peer) in context.peers.iter() {
        if !peer.is_diverged() && peer.status.is_some_and(|status| !status.is_catching_up) {
            readiness.record_peer_report(context.env.now(), peer.checkpoint_count());
        }
    }
    let has_chain = context.storage.has_chain();
    match record {
        BundleRecord::Genesis(genesis) => context.storage.start_chain(&mut context.env, genesis)?,
        _ if !has_chain => return Err(to_invalid_record(StoreError::NoGenesis)),
        BundleRecord::Checkpoints(items) => {
            checkpoint_count = items
                .last()
                .map_or(0, |item| item.checkpoint.index.saturating_add(1));
            let result = compare_checkpoints(&context.storage, &mut context.env, &items)
                .and_then(|()| replicator.import_checkpoints(context, items.clone()));
            // A refused record proves no checkpoint that the node lacks.
            readiness.record_imported_checkpoints(match result {
                Ok(_) => checkpoint_count,
                Err(_) => checkpoint_count.min(context.storage.checkpoint_count()),
            });
            result?;
            needs_backfill = (items.iter())
                .any(|item| lacks_checkpoint(&context.storage, &context.env, &item.checkpoint));
        }
        BundleRecord::Position(position) => compare_position(&context.storage, position)?,
        BundleRecord::Batch(bytes) => {
            let bytes = context.storage.record_imported_copies(&context.env, bytes);
            let result = replicator.import_batch(context, bytes.map_err(convert_store_error)?);
            context.storage.save_late_copies(&mut context.env)?;
            result?
        }
        BundleRecord::Snapshot(snapshot) => {
            context.env.emit_event(Event::SnapshotImported(snapshot))
        }
        BundleRecord::View(_) => unreachable!("the snapshots import a view"),
        BundleRecord::LegacyPage(bytes) => import_legacy_page(&context.env, &bytes)?,
    }
    Ok(Reply::Imported {
        checkpoint_count,
        needs_backfill,
    })
}

/// Stores the checkpoints of `record` that the chain has passed, and the history lacks.
pub(crate) fn backfill_record(
    Context { storage, env, .. }: &mut Context,
    record: &[u8],
) -> Result<(), RequestError> {
    let limit = storage.chain().membership().get_memory_limit();
    match BundleRecord::decode(record, env.database(), limit)? {
        BundleRecord::Checkpoints(items) => backfill_checkpoints(storage, env, items),
        _ => Ok(()),
    }
}

/// A whole bundle with checkpoints ends the catch-up, also if the process stops before its view has applied them.
pub(crate) fn finish_import(
    Context { storage, env, .. }: &mut Context,
    readiness: &mut Readiness,
    bundle_checkpoint_count: u64,
) -> Result<(), StoreError> {
    if bundle_checkpoint_count == 0 {
        readiness.finish_entry_import(storage.history().checkpoint_count());
    } else if storage.has_chain() {
        // A device must work on any whole bundle, and has no vote with which to confirm over the rest of another.
        // That rest may enrol a non-member as a confirmer.
        let is_member = (storage.chain().membership().get_member(&env.key())).is_some();
        if (storage.is_confirmer(&env.key()) || !is_member)
            && !readiness.covers_partial_chain(bundle_checkpoint_count)
        {
            readiness.discard_stated_count();
            return Ok(());
        }
        let count = storage.checkpoint_count();
        readiness.finish_import(count);
        readiness.is_chain_imported |= bundle_checkpoint_count >= count;
        if !readiness.has_view() {
            storage.put_record(
                &RecordKind::ImportedCount.build_key(&[]),
                codec::encode(&count),
            )?;
        }
    }
    Ok(())
}

/// Whether hubs may restore their chain from the imports of the node with `key`: it has lost data, or is no member.
pub(crate) fn may_import_backup(storage: &ChainStorage, key: &PublicKey) -> bool {
    RecordKind::DataLoss.is_present(storage)
        || !storage.has_chain()
        || storage.chain().membership().get_member(key).is_none()
}

/// Records the unfinished import of a backup, so that a crash lets no hub confirm over the rest.
pub(crate) fn store_required_count(Context { storage, env, .. }: &mut Context, count: Option<u64>) {
    let stored_count = RecordKind::UnfinishedImport.read(storage, &[]);
    // The imported part may have enrolled this node.
    let count = count.filter(|_| stored_count.is_some() || may_import_backup(storage, &env.key()));
    if stored_count == count {
        return;
    }
    let key = RecordKind::UnfinishedImport.build_key(&[]);
    let result = match count {
        Some(count) => storage.put_record(&key, codec::encode(&count)),
        None => storage.delete_record(&key),
    };
    if let Err(error) = result {
        tracing::warn!("cannot record the state of the bundle import: {error}");
    }
}

/// Continues to wait for the rest of an import that a crash has interrupted.
pub(crate) fn resume_unfinished_import(storage: &ChainStorage, readiness: &mut Readiness) {
    if let Some(count) = RecordKind::UnfinishedImport.read(storage, &[]) {
        readiness.record_imported_checkpoints(count);
    }
}
