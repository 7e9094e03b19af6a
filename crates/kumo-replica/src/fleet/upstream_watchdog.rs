//! Tells the topology when the upstream peer answers, but is of no use to this node.

use std::time::Duration;

use kumo_sync::{
    fetch::Backoff,
    replication::Peer,
    topology::{LinkId, LinkKind},
};

use crate::{Output, context::Context, local_log::readiness::Readiness};

/// How long an upstream peer may be unusable. It doubles with each stall, since all hubs may be in the same state.
const STALL_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(240));
/// How long a new upstream peer must be usable to end the backoff. Chains are compared after the first status.
const RECOVERY_DELAY: Duration = Duration::from_secs(10);
/// How long a message that has left the queue may still be in flight, and the longest gap within an incoming one.
const TRANSFER_GRACE_PERIOD: Duration = Duration::from_secs(30);

/// The bulk messages that were in transfer when the stall timeout expired. Another hub would restart them, so the
/// report waits for them. It waits for no later ones, since a busy link would then never be replaced.
struct PendingTransfers {
    upload_end: u64,
    received_bulk_count: u64,
}

impl PendingTransfers {
    fn new(peer: &Peer) -> Self {
        Self {
            upload_end: peer.get_queued_offsets().end,
            received_bulk_count: peer.received_bulk_count,
        }
    }

    fn is_in_progress(&self, peer: &Peer, now: Duration) -> bool {
        let is_downloading = peer.has_partial_bulk_message
            && peer.received_bulk_count == self.received_bulk_count
            && now < peer.bulk_progress_at + TRANSFER_GRACE_PERIOD;
        is_downloading || peer.get_queued_offsets().start < self.upload_end
    }
}

#[derive(Default)]
pub(crate) struct UpstreamWatchdog {
    /// The upstream link, and whether its peer is unusable.
    observation: Option<(LinkId, bool)>,
    report_at: Option<Duration>,
    stalled_link: Option<LinkId>,
    stall_count: u32,
    has_reported: bool,
    /// The transfers that delay the report, and whether they were in progress at the previous check.
    transfers: Option<(PendingTransfers, bool)>,
}

impl UpstreamWatchdog {
    pub fn check_upstream(&mut self, context: &mut Context, readiness: &Readiness) {
        let upstream = context
            .peers
            .iter()
            .find(|(_, peer)| peer.kind == LinkKind::Upstream);
        let Some((link, peer)) = upstream else { return };
        let Some(status) = peer.status else { return };
        // A first view needs a peer that has one. A relay that is still downloading will get one.
        let blocks_first_view = !readiness.has_view()
            && status.is_catching_up
            && !context.storage.get_roles(&context.env.key()).is_empty()
            && peer.get_known_checkpoint_count() == status.checkpoint_count;
        let is_hub_without_quorum = context.storage.is_confirmer(&peer.key)
            && context.peers.local_status().quorum_distance.is_none();
        let is_stalled = peer.is_diverged() || blocks_first_view || is_hub_without_quorum;
        if self.observation.replace((link, is_stalled)) != Some((link, is_stalled)) {
            self.transfers = None;
            let delay = match is_stalled {
                true => STALL_TIMEOUT.compute_delay(self.stall_count),
                false if self.stalled_link == Some(link) => Duration::ZERO,
                false => RECOVERY_DELAY,
            };
            self.report_at = (is_stalled || self.has_reported).then(|| context.env.now() + delay);
        }
        if self
            .report_at
            .take_if(|time| context.env.is_due(*time))
            .is_none()
        {
            return;
        }
        if is_hub_without_quorum && !peer.is_diverged() {
            let (transfers, was_in_progress) =
                (self.transfers).get_or_insert_with(|| (PendingTransfers::new(peer), false));
            let is_in_progress = transfers.is_in_progress(peer, context.env.now());
            if std::mem::replace(was_in_progress, is_in_progress) || is_in_progress {
                let report_at = context.env.now() + TRANSFER_GRACE_PERIOD;
                return context.env.wake_at(*self.report_at.insert(report_at));
            }
        }
        self.transfers = None;
        self.has_reported = true;
        context
            .env
            .push_output(Output::LinkStallChanged { link, is_stalled });
        if is_stalled {
            self.stall_count += u32::from(self.stalled_link.replace(link) != Some(link));
            // The topology ignores the report while the peer announces no majority.
            let report_at = context.env.now() + STALL_TIMEOUT.compute_delay(0);
            context.env.wake_at(*self.report_at.insert(report_at));
        } else {
            (self.stalled_link, self.stall_count) = (None, 0);
        }
    }
}
