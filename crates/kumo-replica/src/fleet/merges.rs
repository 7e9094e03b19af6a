//! Measures merges, and tells the nodes of a merging site about theirs.
//!
//! Each direction is measured where it arrives: an upload on the hub, and a download on the site's relay.

use kumo_log::{Head, LogId};
use kumo_sync::{
    fleet::{
        message::{FleetMessage, ProgressReport},
        progress::MIN_MERGE_ENTRIES,
    },
    replication::{EntryExchange, Peers},
    topology::{LinkId, LinkKind},
};

use super::{FleetMonitor, MergeProgress, Transfer, TransferUnit};
use crate::{
    SnapshotProgress,
    context::{Context, storage::ChainStorage},
};

impl FleetMonitor {
    pub(super) fn update_merges(
        &mut self,
        context: &mut Context,
        exchange: &EntryExchange,
        snapshot: Option<SnapshotProgress>,
    ) {
        let sources = (self.links.values())
            .filter(|state| matches!(state.live_kind, Some(LinkKind::Upstream | LinkKind::Mesh)));
        let target_length = (sources.map(|state| state.received_progress.confirmed_length))
            .fold(context.storage.chain().confirmed_length(), u64::max);
        let download = self.measure_download(context, snapshot, target_length);
        self.own_merge = self.find_uplink_merge();
        self.own_merge.download = self.own_merge.download.or(download);

        for link in Vec::from_iter(self.links.keys().copied()) {
            let merge = match self.links[&link].live_kind {
                None => continue,
                Some(LinkKind::Downstream) if context.storage.is_confirmer(&context.env.key()) => {
                    MergeProgress {
                        upload: self.measure_incoming_upload(context, exchange, link),
                        download: None,
                    }
                }
                Some(LinkKind::Downstream) => self.own_merge,
                Some(_) => MergeProgress::default(),
            };
            self.send_progress(&mut context.peers, link, target_length, merge);
        }
        self.previous_checkpoint_count = context.storage.checkpoint_count();
        self.previous_confirmed_length = target_length;
    }

    fn measure_download(
        &mut self,
        context: &Context,
        snapshot: Option<SnapshotProgress>,
        target_length: u64,
    ) -> Option<Transfer> {
        let (unit, position, end) = match snapshot {
            Some(snapshot) => (
                TransferUnit::SnapshotChunks,
                snapshot.stored_chunk_count,
                snapshot.chunk_count,
            ),
            None => (
                TransferUnit::Entries,
                context.storage.chain().confirmed_length(),
                target_length,
            ),
        };
        (self.download_meter).record_sample(
            context.env.now(),
            unit,
            position,
            end.saturating_sub(position),
        )
    }

    /// The merge that the upstream peer reports.
    fn find_uplink_merge(&self) -> MergeProgress {
        let uplink = self
            .links
            .values()
            .find(|state| state.live_kind == Some(LinkKind::Upstream));
        uplink.map_or_else(MergeProgress::default, |state| {
            state.received_progress.merge
        })
    }

    /// Compares what the site on `link` offers or reports with what this confirmer stores.
    fn measure_incoming_upload(
        &mut self,
        context: &Context,
        exchange: &EntryExchange,
        link: LinkId,
    ) -> Option<Transfer> {
        let (key, state) = (context.peers.get(link)?.key, self.links.get_mut(&link)?);
        let connected = state
            .members
            .iter()
            .filter(|(_, is_connected)| **is_connected);
        let reported = connected.flat_map(|(key, _)| self.table.get_backlog(key));
        let is_open = |head: &Head| !is_log_closed(&context.storage, &head.log);
        let targets = reported
            .copied()
            .chain(exchange.iter_offers(link))
            .filter(is_open);
        let upload = (state.upload_meter).record_sample(context.env.now(), targets, |log| {
            context.storage.graph().get_stored_length(log)
        });
        let download = self
            .table
            .merges()
            .get(&key)
            .and_then(|merge| merge.download);
        self.table
            .set_merge(key, MergeProgress { upload, download });
        upload
    }

    /// Reports `merge` if it has changed, and `target_length` to a peer that lags.
    fn send_progress(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        target_length: u64,
        merge: MergeProgress,
    ) {
        let (Some(peer), Some(state)) = (peers.get(link), self.links.get_mut(&link)) else {
            return;
        };
        let is_behind = (peer.status)
            .is_some_and(|status| status.checkpoint_count < self.previous_checkpoint_count);
        let is_lagging = match peer.kind {
            LinkKind::Downstream => is_behind || !peer.is_drained(),
            LinkKind::Mesh => is_behind,
            LinkKind::Upstream | LinkKind::Lateral => false,
        };
        // On an uplink, the fleet's steady writes are no merge.
        let is_merging = state.sent_progress.confirmed_length == 0
            || !peer.is_drained()
            || target_length >= self.previous_confirmed_length + MIN_MERGE_ENTRIES;
        let is_due = (!peer.estimate.is_remote() && !peer.estimate.is_thin())
            || (is_merging
                && target_length >= state.sent_progress.confirmed_length + MIN_MERGE_ENTRIES);
        let confirmed_length =
            match is_lagging && is_due && !peer.is_diverged() && !peer.is_view_limited() {
                true => target_length,
                false => state.sent_progress.confirmed_length,
            };
        let report = ProgressReport {
            confirmed_length,
            merge,
        };
        if std::mem::replace(&mut state.sent_progress, report) != report {
            FleetMessage::Progress(report).send_to(peers, link);
        }
    }
}

pub(super) fn is_log_closed(storage: &ChainStorage, log: &LogId) -> bool {
    storage
        .chain()
        .logs()
        .get(log)
        .is_some_and(|state| state.is_closed)
}
