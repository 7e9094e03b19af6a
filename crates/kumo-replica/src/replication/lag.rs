//! Notices that this node stays behind the checkpoints that its peers report.

use std::time::Duration;

use kumo_sync::{
    replication::{Access, Message, Peer, Peers},
    topology::{LinkId, LinkKind},
};

use crate::context::{Context, storage::ChainStorage};

/// How long a reported checkpoint may take to arrive before the status names the lag.
const LAG_REPORT_DELAY: Duration = Duration::from_secs(5);
/// The time between two reports of the checkpoint count to peers that lag.
const COUNT_REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct CheckpointLag {
    /// A checkpoint count that this node has not reached, and when a peer reported it.
    pending_count: Option<(u64, Duration)>,
    /// When the peers that lag are next told the checkpoint count.
    count_report_at: Option<Duration>,
}

impl CheckpointLag {
    pub fn describe_wait(&self, now: Duration, missing_count: u64) -> Option<String> {
        (now >= self.get_report_time()? && missing_count > 0).then(|| {
            format!(
                "this node lacks {missing_count} checkpoints that its peers report, and shows its writes as \
                 confirmed once it has downloaded them"
            )
        })
    }

    fn record_counts(&mut self, now: Duration, own_count: u64, known_count: u64) {
        let pending = self.pending_count.filter(|(count, _)| own_count < *count);
        self.pending_count =
            (own_count < known_count).then(|| pending.unwrap_or((known_count, now)));
    }

    /// When the status starts to name the lag.
    fn get_report_time(&self) -> Option<Duration> {
        Some(self.pending_count?.1 + LAG_REPORT_DELAY)
    }

    /// A subscriber learns of checkpoints by receiving them, so it is told their count while its link is
    /// congested, its checkpoints are withheld, or this node lags.
    pub fn advance(&mut self, context: &mut Context, is_withheld: impl Fn(LinkId) -> bool) {
        let (now, own_count) = (context.env.now(), context.storage.checkpoint_count());
        self.record_counts(
            now,
            own_count,
            get_known_checkpoint_count(&context.storage, &context.peers),
        );
        let is_lagging = self
            .get_report_time()
            .is_some_and(|time| context.env.is_due(time));
        let recipients = context.peers.iter().filter(|(link, peer)| {
            (is_lagging || !peer.has_bulk_capacity() || is_withheld(*link))
                && peer.kind == LinkKind::Downstream
                && !peer.is_view_limited()
                && context.peers.route() != Some(*link)
                && peer.access == Access::Member
        });
        let links = Vec::from_iter(recipients.map(|(link, _)| link));
        if !links.is_empty() {
            self.count_report_at
                .get_or_insert(now + COUNT_REPORT_INTERVAL);
        }
        if self
            .count_report_at
            .is_some_and(|time| context.env.is_due(time))
        {
            self.count_report_at = None;
            let route = context
                .peers
                .route()
                .and_then(|link| context.peers.get(link));
            let count = own_count.max(route.map_or(0, Peer::get_known_checkpoint_count));
            for link in links {
                context
                    .peers
                    .send(link, &Message::UpstreamCheckpointCount(count));
            }
        }
    }
}

/// The greatest number of checkpoints here, on a linked peer, or on that peer's route.
pub(crate) fn get_known_checkpoint_count(storage: &ChainStorage, peers: &Peers) -> u64 {
    (peers.iter())
        .map(|(_, peer)| peer.get_known_checkpoint_count())
        .fold(storage.checkpoint_count(), u64::max)
}
