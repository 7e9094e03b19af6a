//! The upload of a removed node whose entries follow checkpoints that its disk lost.
//!
//! The entry exchange relays no such entry, since a lost checkpoint may have removed the receiver, and a
//! removed node cannot fetch checkpoints again. So each own append also stores who may receive it.
//! If that record is lost too, the node sends only its own entries, and only to confirmers.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{
    Head, Run,
    batch::{self, Batch, MAX_BATCH_BYTES},
};
use kumo_store::StoreError;
use kumo_sync::{
    fetch::Backoff,
    replication::{Access, Message, Peer},
    topology::LinkId,
};

use crate::{
    context::{Context, records::RecordKind},
    local_log::{
        writer::LocalWriter,
        written_chain::{Receivers, WrittenChain},
    },
};

/// A removed node gets no acknowledgment, so it repeats an upload.
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(24 * 3600));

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
