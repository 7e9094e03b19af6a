//! The upload of a removed node whose entries follow checkpoints that its disk lost.
//!
//! The entry exchange relays no such entry, since a lost checkpoint may have removed the receiver, and a
//! removed node cannot fetch checkpoints again. So each own append also stores who may receive it.
//! If that record is lost too, the node sends only its own entries, and only to confirmers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_log::{
    Head, PublicKey, Run,
    batch::{self, Batch, MAX_BATCH_BYTES},
    codec,
};
use kumo_order::recovery::ChainPosition;
use kumo_store::{RecordChange, StoreError};
use kumo_sync::{
    fetch::Backoff,
    replication::{Access, Message, Peer},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, records::RecordKind, storage::ChainStorage},
    local_log::writer::LocalWriter,
};

/// A removed node gets no acknowledgment, so it repeats an upload.
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(24 * 3600));

/// The key suffix of the record with the [`ChainPosition`] of the longest chain at which entries were stored.
const POSITION_SUFFIX: &[u8] = b"h";

/// The longest chain at which this node has appended an entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct WrittenChain {
    checkpoint_count: u64,
    last_effect_count: u64,
}

/// What a shorter chain may not know about the members of the [`WrittenChain`] with `last_effect_count`.
#[derive(Debug, Serialize, Deserialize)]
struct Receivers {
    last_effect_count: u64,
    confirmers: BTreeSet<PublicKey>,
    removed: BTreeSet<PublicKey>,
}

impl Receivers {
    fn has_peer(&self, peer: &Peer) -> bool {
        self.confirmers.contains(&peer.key)
            || (peer.access == Access::Member && !self.removed.contains(&peer.key))
    }
}

#[derive(Debug, Default)]
pub(crate) struct RemovedUpload {
    /// For each link whose peer reports the removal: the time of the next upload, and the number of earlier ones.
    schedules: BTreeMap<LinkId, (Duration, u32)>,
}

impl RemovedUpload {
    pub fn advance(&mut self, context: &mut Context, writer: &LocalWriter) {
        let written = RecordKind::WrittenChain.read::<WrittenChain>(&context.storage, &[]);
        let reports_removal = |peer: &Peer| peer.status.is_some_and(|s| s.is_receiver_removed);
        let is_required = context.peers.iter().any(|(_, peer)| reports_removal(peer))
            && (written
                .is_some_and(|chain| chain.checkpoint_count > context.storage.checkpoint_count())
                || context.storage.get_detached_entry_count() > 0
                || writer.local_heads().has_staged_writes(&context.storage));
        if !is_required {
            return self.schedules.clear();
        }
        let (now, schedules) = (context.env.now(), std::mem::take(&mut self.schedules));
        let links = context
            .peers
            .iter()
            .filter(|(_, peer)| reports_removal(peer));
        for link in links.map(|(link, _)| link).collect::<Vec<_>>() {
            let (mut upload_at, mut upload_count) = *schedules.get(&link).unwrap_or(&(now, 0));
            if context.env.is_due(upload_at) {
                upload_at = now + RETRY_DELAY.compute_delay(upload_count);
                upload_count += 1;
                context.env.wake_at(upload_at);
                if let Err(error) = upload_stored_runs(context, writer, link, written) {
                    tracing::error!("cannot read entries for a peer: {error}");
                }
            }
            self.schedules.insert(link, (upload_at, upload_count));
        }
    }
}

/// The checkpoint count of the [`WrittenChain`], if that is recorded.
pub(crate) fn read_written_checkpoint_count(storage: &kumo_store::Storage) -> Option<u64> {
    let written = RecordKind::WrittenChain.read::<WrittenChain>(storage, &[]);
    written.map(|chain| chain.checkpoint_count)
}

/// The recorded position of the device with `key`, if its disk has lost that chain's end and stored
/// entries wait. An entry names no hash, so any other chain of that length would release them.
pub(crate) fn find_lost_position(storage: &ChainStorage, key: &PublicKey) -> Option<ChainPosition> {
    let is_waiting = storage.graph().counts().staged > 0 || storage.get_detached_entry_count() > 0;
    if !is_waiting || storage.is_confirmer(key) {
        return None;
    }
    (RecordKind::WrittenChain.read::<ChainPosition>(storage, POSITION_SUFFIX))
        .filter(|position| position.checkpoint_count > storage.checkpoint_count())
}

/// The record change that identifies the chain of the entries which this node stores now, unless it is recorded.
pub(crate) fn build_position_record(storage: &ChainStorage) -> Option<RecordChange> {
    let stored = RecordKind::WrittenChain.read::<ChainPosition>(storage, POSITION_SUFFIX);
    let position = ChainPosition {
        checkpoint_count: storage.checkpoint_count(),
        last_hash: storage.chain().last_hash(),
    };
    (position.checkpoint_count > stored.map_or(0, |stored| stored.checkpoint_count)).then(|| {
        let key = RecordKind::WrittenChain.build_key(POSITION_SUFFIX);
        RecordChange::put(&key, codec::encode(&position))
    })
}

/// The record changes that say who may receive the entries that this node appends now.
pub(crate) fn build_receiver_records(storage: &ChainStorage) -> Vec<RecordChange> {
    let stored = RecordKind::WrittenChain.read::<WrittenChain>(storage, &[]);
    let chain = storage.chain();
    let last_effect_count = chain.last_effect_count();
    let mut changes = Vec::from_iter(build_position_record(storage));
    let stored = stored.filter(|stored| stored.checkpoint_count >= chain.checkpoint_count());
    if stored.is_none() {
        let written = WrittenChain {
            checkpoint_count: chain.checkpoint_count(),
            last_effect_count,
        };
        let key = RecordKind::WrittenChain.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&written)));
    }
    // WAL damage may lose the newest `Receivers` and keep `WrittenChain`. Only the first field is decoded.
    let key = RecordKind::Receivers.build_key(&[]);
    let has_receivers = storage.get_record(&key).is_some_and(|value| {
        codec::decode_prefix::<u64>("record", value)
            .is_ok_and(|(count, _)| count == last_effect_count)
    });
    if !has_receivers && stored.is_none_or(|stored| stored.last_effect_count == last_effect_count) {
        let receivers = Receivers {
            last_effect_count,
            confirmers: chain.confirmers().keys.iter().copied().collect(),
            removed: (chain.membership().all_members())
                .filter_map(|member| member.roles.is_empty().then_some(member.key))
                .collect(),
        };
        changes.push(RecordChange::put(&key, codec::encode(&receivers)));
    }
    changes
}

/// Sends the durable runs that follow at most the checkpoints of `written`, if the peer was a member then.
/// A confirmer gets this node's own runs also if no record covers them.
fn upload_stored_runs(
    context: &mut Context,
    writer: &LocalWriter,
    link: LinkId,
    written: Option<WrittenChain>,
) -> Result<(), StoreError> {
    let receivers = RecordKind::Receivers.read::<Receivers>(&context.storage, &[]);
    let Some(peer) = context
        .peers
        .get(link)
        .filter(|peer| peer.has_bulk_capacity())
    else {
        return Ok(());
    };
    if receivers
        .as_ref()
        .is_some_and(|receivers| !receivers.has_peer(peer))
    {
        return Ok(());
    }
    let written = written.filter(|written| {
        receivers.is_some_and(|receivers| receivers.last_effect_count == written.last_effect_count)
    });
    // A member that the chain lacks has proved its membership, and may have replaced the confirmers.
    let is_confirmer = peer.access == Access::Member
        && (context.storage.is_confirmer(&peer.key)
            || context.storage.get_roles(&peer.key).is_empty());
    if written.is_none() && !is_confirmer {
        return Ok(());
    }
    let mut runs = context
        .storage
        .load_unconfirmed_runs(context.env.key(), MAX_BATCH_BYTES)?;
    runs.retain(|Run { header, slice, .. }| {
        let is_covered = written.is_some_and(|written| {
            (slice.entries.iter()).all(|e| e.checkpoint_count <= written.checkpoint_count)
        });
        writer.is_durable(Head {
            log: slice.log,
            length: slice.end(),
        }) && (is_covered || (is_confirmer && header.writer == context.env.key()))
    });
    for runs in batch::split_runs(&runs) {
        let (bytes, _) = Batch::encode(runs).into_parts();
        context.peers.send(link, &Message::Batch(bytes));
    }
    Ok(())
}
