//! Which peers this node takes checkpoints from, and which it streams them to.
//!
//! A node keeps a standing subscription to its upstream peer, so that new checkpoints cost no request.
//! If another peer is ahead and nothing arrives, it subscribes there too until it has caught up.

use std::{collections::BTreeMap, time::Duration};

use super::{Access, Message, Peer, Peers};
use crate::{
    fetch::{Backoff, RequestTracker, SourceSelector},
    topology::{LinkId, LinkKind},
};

/// How long a peer may be ahead, with no progress here, before it is asked.
const LAG_TIMEOUT: Duration = Duration::from_millis(300);
/// How long an auxiliary source may deliver nothing before the next peer is tried. It doubles with
/// each such change, so that a slow link completes a large message.
const STALL_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(120));
/// The same timeout for a responsive source that has begun to deliver. What it has queued would share this node's
/// downlink with the next source, and then be discarded.
const TRANSFER_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(120));

/// A peer that receives this node's checkpoints.
#[derive(Clone, Copy, Debug)]
pub struct Subscriber {
    /// The index of the next checkpoint to send.
    pub next_index: u64,
    /// Whether packs may omit entries that the peer stores.
    pub allows_partial_packs: bool,
    /// When checkpoints were last sent.
    pub sent_at: Duration,
    /// The confirmed length after the last of them.
    pub sent_length: u64,
    /// The start and the end of the indexes that were last skipped for a snapshot.
    skipped_indexes: (u64, u64),
}

impl Subscriber {
    /// Whether `next_index` is past a snapshot that `peer` has been sent, but has not reported yet.
    pub fn is_ahead_of_fast_forward(&self, peer: &Peer) -> bool {
        peer.checkpoint_count() < self.skipped_indexes.1
    }
}

/// The subscriptions of one node, in both directions.
#[derive(Debug, Default)]
pub struct Subscriptions {
    subscribers: BTreeMap<LinkId, Subscriber>,
    standing_source: Option<LinkId>,
    /// The auxiliary subscription. Any new checkpoint is progress, and so is the start of a lag.
    auxiliary: RequestTracker,
    /// Whether the auxiliary source has delivered checkpoints.
    has_auxiliary_delivered: bool,
    checkpoint_count: u64,
    was_behind: bool,
    resume_message: Option<Message>,
}

impl Subscriptions {
    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
        self.standing_source.take_if(|source| *source == link);
        if self.auxiliary.source() == Some(link) {
            self.auxiliary.cancel_request();
        }
    }

    /// Starts or restarts a peer's subscription.
    pub fn handle_subscribe(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        first_index: u64,
        allows_partial_packs: bool,
    ) {
        let Some(peer) = peers.get_mut(link) else {
            return;
        };
        peer.is_subscribed = true;
        // A higher count was inferred from a message of another process with the peer's key.
        if let Some(status) = &mut peer.status {
            status.checkpoint_count = status.checkpoint_count.min(first_index);
        }
        let subscriber = Subscriber {
            next_index: first_index,
            allows_partial_packs,
            sent_at: Duration::ZERO,
            sent_length: 0,
            skipped_indexes: (0, 0),
        };
        self.subscribers.insert(link, subscriber);
        peers.raise_checkpoint_count(link, first_index);
    }

    /// Continues the subscription of `link` at `next_index`, since its peer holds the earlier checkpoints uncommitted.
    pub fn resume_subscriber(&mut self, link: LinkId, next_index: u64) {
        if let Some(subscriber) = self.subscribers.get_mut(&link) {
            subscriber.next_index = subscriber.next_index.max(next_index);
        }
    }

    /// Sets the message that precedes each new subscription of this node.
    pub fn set_resume_message(&mut self, message: Option<Message>) {
        self.resume_message = message;
    }

    /// Ends a peer's subscription.
    pub fn handle_unsubscribe(&mut self, peers: &mut Peers, link: LinkId) {
        self.subscribers.remove(&link);
        if let Some(peer) = peers.get_mut(link) {
            peer.is_subscribed = false;
        }
    }

    /// Whether the peer of `link` has subscribed.
    pub fn has_subscriber(&self, link: LinkId) -> bool {
        self.subscribers.contains_key(&link)
    }

    /// The checkpoint count that `peer` reaches without a fast-forward once the sent checkpoints have arrived, if it has
    /// subscribed on `link`.
    pub fn get_replayed_count(&self, link: LinkId, peer: &Peer) -> Option<u64> {
        let subscriber = self.subscribers.get(&link)?;
        Some(match subscriber.is_ahead_of_fast_forward(peer) {
            true => subscriber.skipped_indexes.0,
            false => subscriber.next_index,
        })
    }

    /// Continues each subscription after the snapshot at the checkpoint count that `get_skip` gives for its link, or
    /// leaves it unchanged for `Some(None)`. `None` reverses the skip of a peer that has yet to fast-forward: its download
    /// may have failed, and it then waits for the skipped checkpoints.
    pub fn update_skips(
        &mut self,
        peers: &Peers,
        get_skip: impl Fn(&LinkId) -> Option<Option<u64>>,
    ) {
        for (link, subscriber) in &mut self.subscribers {
            let (Some(peer), Some(count)) = (peers.get(*link), get_skip(link).unwrap_or(Some(0)))
            else {
                continue;
            };
            if subscriber.is_ahead_of_fast_forward(peer) && subscriber.skipped_indexes.1 != count {
                subscriber.next_index = std::mem::take(&mut subscriber.skipped_indexes).0;
            }
            if subscriber.next_index < count {
                subscriber.skipped_indexes = (subscriber.next_index, count);
                subscriber.next_index = count;
            }
        }
    }

    /// The index of the next checkpoint to send on `link`, or 0.
    pub fn get_next_index(&self, link: LinkId) -> u64 {
        (self.subscribers.get(&link)).map_or(0, |subscriber| subscriber.next_index)
    }

    /// The confirmed length after the last checkpoint that was sent on `link`, or 0.
    pub fn get_sent_length(&self, link: LinkId) -> u64 {
        (self.subscribers.get(&link)).map_or(0, |subscriber| subscriber.sent_length)
    }

    /// Whether this node has subscribed to the peer of `link`.
    pub fn is_source(&self, link: LinkId) -> bool {
        [self.standing_source, self.auxiliary.source()].contains(&Some(link))
    }

    /// The subscribers that lack a checkpoint which this node can supply, and have room for it.
    pub fn get_lagging_subscribers(&self, peers: &Peers) -> Vec<(LinkId, Subscriber)> {
        let local = peers.local_status();
        let select = |(&link, subscriber): (&LinkId, &Subscriber)| {
            let peer = peers.get(link)?;
            let next_index = subscriber.next_index.max(peer.checkpoint_count());
            let end_index = (local.checkpoint_count).min(peer.view_limit.unwrap_or(u64::MAX));
            let is_available = (local.first_checkpoint_index..end_index).contains(&next_index);
            (is_available && peer.access == Access::Member && peer.has_bulk_capacity()).then_some((
                link,
                Subscriber {
                    next_index,
                    ..*subscriber
                },
            ))
        };
        self.subscribers.iter().filter_map(select).collect()
    }

    /// Records that checkpoints were sent on `link`, which left its subscription in the state `sent`.
    pub fn record_sent(&mut self, peers: &mut Peers, link: LinkId, sent: Subscriber) {
        if let (Some(subscriber), Some(peer)) =
            (self.subscribers.get_mut(&link), peers.get_mut(link))
        {
            assert!(
                peer.access == Access::Member,
                "checkpoints were sent to a non-member on {link:?}"
            );
            *subscriber = sent;
            peer.reported_count = peer.reported_count.max(sent.next_index);
        }
    }

    /// Records that the checkpoints below `checkpoint_count` arrived on `link`.
    pub fn record_received(&mut self, peers: &mut Peers, link: LinkId, checkpoint_count: u64) {
        if self.auxiliary.source() == Some(link) {
            self.has_auxiliary_delivered = true;
        }
        peers.raise_checkpoint_count(link, checkpoint_count);
        if let Some(peer) = peers.get_mut(link) {
            peer.reported_count = peer.reported_count.max(checkpoint_count);
        }
    }

    /// Records that further checkpoints from `link` wait for their certificate.
    pub fn record_uncertified_progress(&mut self, now: Duration, link: LinkId) {
        if self.auxiliary.source() == Some(link) {
            self.auxiliary.record_progress(now);
        }
    }

    /// Asks the source on `link` to continue from `first_index`.
    pub fn restart_source(
        &self,
        peers: &mut Peers,
        link: LinkId,
        first_index: u64,
        allows_partial_packs: bool,
    ) {
        peers.send(
            link,
            &Message::Subscribe {
                first_index,
                allows_partial_packs,
            },
        );
    }

    /// Ends the auxiliary subscription, because checkpoints arrive another way.
    pub fn end_auxiliary(&mut self, peers: &mut Peers) {
        replace_source(&mut self.auxiliary.cancel_request(), None, None, peers);
    }

    /// Chooses the sources. Returns when to call again.
    pub fn advance(&mut self, now: Duration, peers: &mut Peers) -> Duration {
        let local = *peers.local_status();
        if local.needs_genesis {
            return Duration::MAX;
        }
        if peers.is_download_paused() {
            replace_source(&mut self.standing_source, None, None, peers);
            self.end_auxiliary(peers);
            return Duration::MAX;
        }
        // On a long link, a subscription precedes the peer's first status, which saves a round trip.
        let can_supply = |peer: &Peer| match peer.status {
            Some(status) => status.first_checkpoint_index <= local.checkpoint_count,
            None => peer.estimate.is_long(),
        };
        let upward = peers.iter().filter(|(link, peer)| {
            peers.is_upward(*link) && peer.kind != LinkKind::Mesh && can_supply(peer)
        });
        // A new upstream link has no status yet, and replaces the route, which may lead to a failed peer.
        let standing = upward.max_by_key(|(link, peer)| {
            (
                peer.status.is_none(),
                peers.route() == Some(*link),
                self.standing_source == Some(*link),
            )
        });
        let standing = standing.map(|(link, _)| link);
        if standing.is_some() && standing == self.auxiliary.source() {
            self.end_auxiliary(peers);
        }
        replace_source(
            &mut self.standing_source,
            standing,
            self.resume_message.as_ref(),
            peers,
        );

        let ahead = peers.iter().filter(|(link, peer)| {
            Some(*link) != standing
                && peer.checkpoint_count() > local.checkpoint_count
                // Under a budget, only the upstream hub grants checkpoints.
                && (!peers.is_view_delayed() || peer.estimate.is_local() || standing.is_none())
                && can_supply(peer)
        });
        let ahead = SourceSelector::new(peers, ahead.map(|(link, _)| link));
        let has_progressed = local.checkpoint_count != self.checkpoint_count;
        let has_fallen_behind = !ahead.is_empty() && !self.was_behind;
        if has_progressed || has_fallen_behind {
            self.auxiliary.record_progress(now);
            self.auxiliary.reset_failures();
        }
        (self.checkpoint_count, self.was_behind) = (local.checkpoint_count, !ahead.is_empty());
        self.select_auxiliary(now, peers, &ahead)
    }

    /// When the auxiliary source is replaced. Only one that is `ahead` may be sending checkpoints.
    fn get_auxiliary_deadline(&self, peers: &Peers, ahead: &SourceSelector) -> Option<Duration> {
        let link = self.auxiliary.source()?;
        let is_supplier = |peer: &&Peer| peer.access == Access::Member && ahead.contains(link);
        let Some(peer) = peers.get(link).filter(is_supplier) else {
            return self.auxiliary.get_failover_deadline(peers, STALL_TIMEOUT);
        };
        let has_delivered =
            self.has_auxiliary_delivered || peer.bulk_progress_at > self.auxiliary.progress_at();
        let timeout = match has_delivered && !peer.is_silent {
            true => TRANSFER_TIMEOUT,
            false => STALL_TIMEOUT,
        };
        self.auxiliary.get_deadline(peers, timeout)
    }

    fn select_auxiliary(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        ahead: &SourceSelector,
    ) -> Duration {
        let mut source = self.auxiliary.source();
        let deadline = match self.get_auxiliary_deadline(peers, ahead) {
            None if ahead.is_empty() => return Duration::MAX,
            None => self.auxiliary.progress_at() + LAG_TIMEOUT,
            Some(deadline) => deadline,
        };
        if now < deadline {
            return deadline;
        }
        let next = match self.auxiliary.fail_request() {
            Some(_) => ahead.select_next(&self.auxiliary),
            None => ahead.select_best(|link| link),
        };
        replace_source(&mut source, next, self.resume_message.as_ref(), peers);
        if let Some(link) = next {
            self.auxiliary.start_request(now, link);
            self.has_auxiliary_delivered = false;
        }
        self.get_auxiliary_deadline(peers, ahead)
            .unwrap_or(Duration::MAX)
    }
}

fn replace_source(
    source: &mut Option<LinkId>,
    next: Option<LinkId>,
    resume_message: Option<&Message>,
    peers: &mut Peers,
) {
    if *source == next {
        return;
    }
    if let Some(link) = std::mem::replace(source, next) {
        peers.send(link, &Message::Unsubscribe);
    }
    if let Some(link) = next {
        if let Some(message) = resume_message {
            peers.send(link, message);
        }
        let first_index = peers.local_status().checkpoint_count;
        peers.send(
            link,
            &Message::Subscribe {
                first_index,
                allows_partial_packs: true,
            },
        );
    }
}
