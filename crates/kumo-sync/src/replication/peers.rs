//! The open links, what their peers have, and the route to a confirmer majority.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_chain::{Genesis, Membership};
use kumo_log::PublicKey;

use super::{LinkEstimate, Message, Status, bulk_queue::BulkQueue};
use crate::topology::{Lane, LinkId, LinkKind};

/// The bulk bytes on one link from which replies are dropped, and must be requested again.
const MAX_QUEUED_REPLY_BYTES: usize = 8 << 20;
/// A longer route counts as none, which ends a routing loop.
const MAX_QUORUM_DISTANCE: u8 = 12;
/// How long a confirmer without a majority must report one distance before another confirmer routes through it.
/// After a majority is lost, delayed reports would otherwise circulate in the mesh up to the greatest distance.
const INDIRECT_MESH_ROUTE_DELAY: Duration = Duration::from_secs(15);
/// The shortest time between two reports of a changed checkpoint count.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The most routes that are announced on one link per [`STATUS_INTERVAL`]. When a majority is lost, nodes on a
/// cycle try every path around it, and each report would otherwise cause several more.
const MAX_ROUTE_ANNOUNCEMENTS: u8 = 16;

/// What a peer's key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Not a member as far as this node knows. It may supply certified data, which may enrol it.
    Unknown,
    /// A removed member. It may also upload a bounded amount.
    Removed,
    /// A member.
    Member,
}

impl Access {
    /// The access that `membership` gives to `key`.
    pub fn of(membership: Option<&Membership>, key: &PublicKey) -> Self {
        match membership.and_then(|membership| membership.get_member(key)) {
            None => Self::Unknown,
            Some(member) if member.roles.is_empty() => Self::Removed,
            Some(_) => Self::Member,
        }
    }
}

/// The other end of a link.
#[derive(Debug)]
pub struct Peer {
    /// The key that the peer authenticated with.
    pub key: PublicKey,
    /// The link's role in the topology.
    pub kind: LinkKind,
    /// What the peer may do.
    pub access: Access,
    /// The measured speed of the link.
    pub estimate: LinkEstimate,
    /// Whether the link is open and has delivered nothing for several round trips.
    pub is_silent: bool,
    /// Its last report.
    pub status: Option<Status>,
    /// The number of its reports that named this node as removed. It drops this node's requests meanwhile.
    pub removal_report_count: u64,
    /// When the link opened.
    pub opened_at: Duration,
    /// When a part of an incomplete bulk message last arrived.
    pub bulk_progress_at: Duration,
    /// Whether that message is still incomplete.
    pub has_partial_bulk_message: bool,
    /// The number of complete bulk messages that have arrived.
    pub received_bulk_count: u64,
    /// The end of the last [`SharingRequest`](super::SharingRequest) on the link.
    pub(super) sharing_until: Duration,
    /// If its site has a budget, the checkpoint count up to which it gets checkpoints and steps, in as few bytes as possible.
    pub view_limit: Option<u64>,
    /// Whether a client behind it waits for the entries of other sites.
    pub is_view_demanded: bool,
    /// Its reported distance to a majority, and since when that is unchanged.
    stable_distance: (Option<u8>, Duration),
    /// The checkpoint count that the peer believes this node to have reached.
    pub(super) reported_count: u64,
    /// Whether the peer learns of new checkpoints by receiving them.
    pub(super) is_subscribed: bool,
    /// The last checkpoint count that it reported for a node nearer to the confirmers.
    upstream_count: u64,
    /// While this node has yet to reach the checkpoint that the peer had when they linked, the number that were compared.
    pub compared_count: Option<u64>,
    /// Whether this node has pruned the peer's last checkpoint, and waits for a confirmer to compare it.
    pub awaits_comparison: bool,
    chain_relation: ChainRelation,
    sent_status: Option<Status>,
    next_status_at: Duration,
    /// The end of the current interval of route announcements, and their number in it.
    announcements: (Duration, u8),
    bulk_queue: BulkQueue,
}

/// How a peer's confirmed chain relates to this node's. A link only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChainRelation {
    /// Neither side has compared the chains.
    Unknown,
    /// The peer's chain is longer, so only the peer can compare them.
    Pending,
    /// One chain is a prefix of the other.
    Compatible,
    /// The chains contradict each other, so the peer is no route to a majority.
    Diverged,
    /// This node has also refused its checkpoints, and requests no more.
    Refused,
}

impl Peer {
    /// Whether it is known to have another confirmed chain.
    pub fn is_diverged(&self) -> bool {
        self.chain_relation >= ChainRelation::Diverged
    }

    /// Whether a comparison has found one chain to be a prefix of the other.
    pub fn is_compatible(&self) -> bool {
        self.chain_relation == ChainRelation::Compatible
    }

    /// Whether it is ahead of `checkpoint_count`, and has yet to say whether it extends that chain.
    pub fn is_comparison_pending(&self, checkpoint_count: u64) -> bool {
        self.chain_relation == ChainRelation::Pending
            && (self.status).is_none_or(|status| status.checkpoint_count > checkpoint_count)
    }

    /// The number of checkpoints that the peer is known to have.
    pub fn checkpoint_count(&self) -> u64 {
        self.status.map_or(0, |status| status.checkpoint_count)
    }

    /// The number of checkpoints that the peer has, or is fetching.
    pub fn get_known_checkpoint_count(&self) -> u64 {
        self.checkpoint_count().max(self.upstream_count)
    }

    /// Whether a budget keeps new checkpoints and entries from it.
    pub fn is_view_limited(&self) -> bool {
        self.view_limit.is_some_and(|limit| limit < u64::MAX)
    }

    /// Whether more bulk data may be queued for the peer.
    pub fn has_bulk_capacity(&self) -> bool {
        self.bulk_queue.byte_count < self.bulk_queue.limit_bytes
    }

    /// The bulk bytes that may be queued for the peer: what its link sends in a few seconds at most.
    pub fn get_bulk_limit(&self) -> usize {
        self.bulk_queue.limit_bytes
    }

    /// The bytes of the bulk messages that have not wholly left the queue.
    pub fn count_queued_bytes(&self) -> usize {
        self.bulk_queue.byte_count
    }

    /// The offsets of the queued bytes among all bulk bytes of the link.
    pub fn get_queued_offsets(&self) -> std::ops::Range<u64> {
        let end = self.bulk_queue.total_bytes;
        end - self.bulk_queue.byte_count as u64..end
    }

    /// Whether every bulk message for the peer has left the queue.
    pub fn is_drained(&self) -> bool {
        self.bulk_queue.byte_count == 0
    }

    /// Whether a reply of bounded size may be queued, even behind a full window of other bulk data.
    pub fn has_reply_capacity(&self) -> bool {
        self.bulk_queue.byte_count < MAX_QUEUED_REPLY_BYTES
    }

    /// Counts `status` if it announces another route. Returns when it may be sent, if that is not `now`.
    fn delay_announcement(&mut self, now: Duration, status: &Status) -> Option<Duration> {
        let sent = self.sent_status?;
        status
            .quorum_distance
            .filter(|_| status.quorum_distance != sent.quorum_distance)?;
        let (end, count) = &mut self.announcements;
        if now >= *end {
            (*end, *count) = (now + STATUS_INTERVAL, 0);
        }
        *count = count.saturating_add(1);
        (*count > MAX_ROUTE_ANNOUNCEMENTS).then_some(*end)
    }

    /// From when the reported route may be used.
    fn get_route_time(&self) -> Duration {
        match (self.kind, self.stable_distance) {
            (LinkKind::Mesh, (Some(1..), since)) => since + INDIRECT_MESH_ROUTE_DELAY,
            _ => Duration::ZERO,
        }
    }

    fn quorum_distance(&self) -> Option<u8> {
        self.status?
            .quorum_distance
            .filter(|_| self.access == Access::Member && !self.is_silent)
    }
}

/// An encoded message for one link.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The link.
    pub link: LinkId,
    /// The lane on that link.
    pub lane: Lane,
    /// The encoded [`Message`].
    pub bytes: Bytes,
}

/// Every open link, and the messages that wait to be sent.
#[derive(Debug, Default)]
pub struct Peers {
    is_download_paused: bool,
    is_view_delayed: bool,
    upload_gathering: Duration,
    fleet_backlog: u64,
    is_handing_over: bool,
    is_chain_behind: bool,
    peers: BTreeMap<LinkId, Peer>,
    local: Status,
    route: Option<LinkId>,
    outbox: VecDeque<Transmit>,
    /// The time of the last [`Self::advance`].
    advanced_at: Duration,
}

impl Peers {
    /// Says whether this node requests no checkpoints and no entries, because it cannot store them.
    pub fn set_download_paused(&mut self, is_paused: bool) {
        self.is_download_paused = is_paused;
    }

    /// See [`set_download_paused`](Self::set_download_paused).
    pub fn is_download_paused(&self) -> bool {
        self.is_download_paused
    }

    /// On a confirmer, the unconfirmed entries that it holds, or that camps have announced to any confirmer. It is an
    /// estimate: a stolen key can announce any number, and entries that several confirmers are offered count for each.
    pub fn get_fleet_backlog(&self) -> u64 {
        self.fleet_backlog
    }

    /// Sets the result of [`Self::get_fleet_backlog`].
    pub fn set_fleet_backlog(&mut self, entry_count: u64) {
        self.fleet_backlog = entry_count;
    }

    /// Whether this confirmer expects its camps to move to others, since its view is far behind theirs.
    pub fn is_handing_over(&self) -> bool {
        self.is_handing_over
    }

    /// Sets the result of [`Self::is_handing_over`].
    pub fn set_handing_over(&mut self, is_handing_over: bool) {
        self.is_handing_over = is_handing_over;
    }

    /// Whether a linked confirmer has confirmed far more entries than this one.
    pub fn is_chain_behind(&self) -> bool {
        self.is_chain_behind
    }

    /// Sets the result of [`Self::is_chain_behind`].
    pub fn set_chain_behind(&mut self, is_behind: bool) {
        self.is_chain_behind = is_behind;
    }

    /// Says whether a budget delays this node's view, and for how long its uplink gathers new entries.
    pub fn set_view_delayed(&mut self, is_delayed: bool, upload_gathering: Duration) {
        (self.is_view_delayed, self.upload_gathering) = (is_delayed, upload_gathering);
    }

    /// See [`set_view_delayed`](Self::set_view_delayed).
    pub fn is_view_delayed(&self) -> bool {
        self.is_view_delayed
    }

    /// The shortest time between two pushes of new entries to a hub.
    pub fn get_upload_gathering(&self) -> Duration {
        self.upload_gathering
    }

    /// Sets [`Peer::view_limit`] and [`Peer::is_view_demanded`].
    pub fn set_view_limit(&mut self, link: LinkId, limit: Option<u64>, is_demanded: bool) {
        if let Some(peer) = self.get_mut(link) {
            (peer.view_limit, peer.is_view_demanded) = (limit, is_demanded);
        }
    }

    /// Adds a link, or changes its kind.
    pub fn insert(
        &mut self,
        now: Duration,
        link: LinkId,
        key: PublicKey,
        kind: LinkKind,
        access: Access,
    ) {
        let peer = self.peers.entry(link).or_insert(Peer {
            key,
            kind,
            access,
            estimate: LinkEstimate::default(),
            is_silent: false,
            status: None,
            removal_report_count: 0,
            opened_at: now,
            bulk_progress_at: Duration::ZERO,
            has_partial_bulk_message: false,
            received_bulk_count: 0,
            sharing_until: Duration::ZERO,
            view_limit: None,
            is_view_demanded: false,
            stable_distance: (None, now),
            reported_count: 0,
            is_subscribed: false,
            upstream_count: 0,
            compared_count: None,
            awaits_comparison: false,
            chain_relation: ChainRelation::Unknown,
            sent_status: None,
            next_status_at: now,
            announcements: (now, 0),
            bulk_queue: BulkQueue::default(),
        });
        peer.kind = kind;
    }

    /// Removes a link.
    pub fn remove(&mut self, link: LinkId) {
        self.peers.remove(&link);
        self.route = self.route.filter(|route| *route != link);
    }

    /// The peer of `link`.
    pub fn get(&self, link: LinkId) -> Option<&Peer> {
        self.peers.get(&link)
    }

    pub(super) fn get_mut(&mut self, link: LinkId) -> Option<&mut Peer> {
        self.peers.get_mut(&link)
    }

    /// Every link and its peer.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (LinkId, &Peer)> {
        self.peers.iter().map(|(link, peer)| (*link, peer))
    }

    /// The newest link to `key`.
    pub fn find_link(&self, key: &PublicKey) -> Option<LinkId> {
        self.iter()
            .rfind(|(_, peer)| peer.key == *key)
            .map(|(link, _)| link)
    }

    /// This node's own status, as of the last [`Self::advance`].
    pub fn local_status(&self) -> &Status {
        &self.local
    }

    /// The link towards a confirmer majority, unless this node is part of one or knows of none.
    pub fn route(&self) -> Option<LinkId> {
        self.route
    }

    /// Whether `link` leads towards the confirmers.
    pub fn is_upward(&self, link: LinkId) -> bool {
        self.route == Some(link)
            || self
                .get(link)
                .is_some_and(|peer| peer.kind == LinkKind::Upstream)
    }

    /// Whether the peer of `link` is to receive unconfirmed entries. They always flow towards and
    /// between confirmers, and elsewhere only while they cannot be confirmed, a write waits for them, or a budget delays the view.
    pub fn shares_entries_with(&self, link: LinkId) -> bool {
        self.get(link).is_some_and(|peer| {
            let has_no_quorum = self.local.quorum_distance.is_none()
                && peer
                    .status
                    .is_some_and(|status| status.quorum_distance.is_none());
            peer.access == Access::Member
                && (peer.kind == LinkKind::Mesh
                    || self.is_upward(link)
                    || (has_no_quorum && !peer.is_view_limited())
                    || self.advanced_at < peer.sharing_until
                    || (self.is_view_delayed && peer.kind == LinkKind::Downstream))
        })
    }

    /// Sets every peer's access to what `get_access` returns for its key.
    pub fn update_access(&mut self, get_access: impl Fn(&PublicKey) -> Access) {
        for peer in self.peers.values_mut() {
            let access = get_access(&peer.key);
            if access != peer.access {
                (peer.access, peer.sent_status) = (access, None);
            }
        }
    }

    /// Sends `genesis` to the members that have reported that they lack it.
    pub fn supply_genesis(&mut self, genesis: &Genesis) {
        let mut links = Vec::new();
        for (link, peer) in &mut self.peers {
            if let Some(status) = peer.status.as_mut().filter(|status| status.needs_genesis)
                && peer.access == Access::Member
            {
                status.needs_genesis = false;
                links.push(*link);
            }
        }
        for link in links {
            self.send(link, &Message::Genesis(genesis.clone()));
        }
    }

    /// Records a peer's report.
    pub fn handle_status(&mut self, link: LinkId, status: Status) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.removal_report_count += u64::from(status.is_receiver_removed);
            let checkpoint_count = status.checkpoint_count.max(peer.checkpoint_count());
            let status = peer.status.insert(Status {
                checkpoint_count,
                ..status
            });
            if peer.chain_relation >= ChainRelation::Diverged {
                (status.quorum_distance, status.leader, status.anchor_weight) = (None, None, 0);
            }
            if peer.chain_relation == ChainRelation::Refused {
                (status.checkpoint_count, status.first_checkpoint_index) = (0, u64::MAX);
            }
        }
    }

    /// Sets [`Peer::awaits_comparison`].
    pub fn set_awaits_comparison(&mut self, link: LinkId, awaits_comparison: bool) {
        if let Some(peer) = self.get_mut(link) {
            peer.awaits_comparison = awaits_comparison;
        }
    }

    /// Sets [`Peer::compared_count`].
    pub fn set_compared_count(&mut self, link: LinkId, checkpoint_count: Option<u64>) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.compared_count = checkpoint_count;
        }
    }

    /// Records that the peer of `link` has another confirmed chain.
    pub fn set_chain_relation(&mut self, link: LinkId, relation: ChainRelation) {
        let status = self.peers.get_mut(&link).and_then(|peer| {
            peer.chain_relation = peer.chain_relation.max(relation);
            peer.status
        });
        if let Some(status) = status {
            self.handle_status(link, status);
        }
    }

    /// Records a [`Message::UpstreamCheckpointCount`].
    pub fn handle_upstream_count(&mut self, link: LinkId, checkpoint_count: u64) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.upstream_count = checkpoint_count;
        }
    }

    /// Has the next [`Self::advance`] report this node's status on `link`, whether or not it changed.
    pub fn repeat_status(&mut self, link: LinkId) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.sent_status = None;
        }
    }

    /// Records that the peer of `link` has at least `checkpoint_count` checkpoints.
    pub fn raise_checkpoint_count(&mut self, link: LinkId, checkpoint_count: u64) {
        if let Some(status) = self.get(link).and_then(|peer| peer.status) {
            self.handle_status(
                link,
                Status {
                    checkpoint_count,
                    ..status
                },
            );
        }
    }

    /// Records that `byte_count` bytes of bulk messages have left the queue of `link`.
    pub fn handle_drained(&mut self, link: LinkId, byte_count: usize) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.bulk_queue.record_drained(byte_count);
        }
    }

    /// Records that a further part of a bulk message has arrived on `link`.
    pub fn record_bulk_progress(&mut self, now: Duration, link: LinkId) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.bulk_progress_at = now;
            peer.has_partial_bulk_message = true;
        }
    }

    /// Records that a complete message has arrived on `lane` of `link`.
    pub fn record_message(&mut self, link: LinkId, lane: Lane) {
        if let Some(peer) = self.peers.get_mut(&link).filter(|_| lane == Lane::Bulk) {
            peer.received_bulk_count += 1;
            peer.has_partial_bulk_message = false;
        }
    }

    /// Records the transport's measurement of `link`.
    pub fn handle_round_trip(&mut self, link: LinkId, round_trip: Duration) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.estimate.record_round_trip(round_trip);
        }
    }

    /// Records the bytes per second at which the peer of `link` receives this node's data.
    pub fn handle_delivery_rate(&mut self, link: LinkId, rate: u64) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.estimate.record_delivery_rate(rate);
        }
    }

    /// Records whether the peer of `link` is silent. A silent peer is no route to a majority, and the last choice as a source.
    pub fn set_silent(&mut self, link: LinkId, is_silent: bool) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.is_silent = is_silent;
        }
    }

    /// Queues `message` for `link`.
    pub fn send(&mut self, link: LinkId, message: &Message) {
        assert!(
            !message.has_member_data()
                || self
                    .get(link)
                    .is_none_or(|peer| peer.access == Access::Member),
            "data for members was sent to a non-member on {link:?}"
        );
        self.send_encoded(link, message.lane(), message.encode());
    }

    /// Queues an encoded message for `link`.
    pub fn send_encoded(&mut self, link: LinkId, lane: Lane, bytes: Bytes) {
        if let Some(peer) = self.peers.get_mut(&link) {
            if lane == Lane::Bulk {
                peer.bulk_queue.record_queued(self.advanced_at, bytes.len());
            }
            self.outbox.push_back(Transmit { link, lane, bytes });
        }
    }

    /// Takes the next queued message.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_front()
    }

    /// Chooses the route and reports changes to the peers. `local` has a `quorum_distance` only if this
    /// node is a confirmer with a majority. Returns when to call again.
    pub fn advance(&mut self, now: Duration, local: Status) -> Duration {
        self.advanced_at = now;
        let mut deadline = Duration::MAX;
        for peer in self.peers.values_mut() {
            if peer.stable_distance.0 != peer.quorum_distance() {
                peer.stable_distance = (peer.quorum_distance(), now);
            }
            if now < peer.get_route_time() {
                deadline = deadline.min(peer.get_route_time());
            }
        }
        self.select_route(local);
        let mut reports = Vec::new();
        for (&link, peer) in &mut self.peers {
            peer.bulk_queue.update_estimate(now, &mut peer.estimate);
            peer.bulk_queue.update_limit(now);
            let status = match peer.access {
                // The route is told of no quorum, so that two nodes never route through each other.
                // A node that cannot store entries is no route for any peer.
                Access::Member if self.route == Some(link) || self.is_download_paused => Status {
                    quorum_distance: None,
                    leader: None,
                    ..self.local
                },
                Access::Member => self.local,
                // A node that catches up must not take the omitted count for its target.
                access => Status {
                    needs_genesis: self.local.needs_genesis,
                    is_receiver_removed: access == Access::Removed,
                    is_catching_up: true,
                    ..Status::default()
                },
            };
            if let Some(time) = peer.delay_announcement(now, &status) {
                deadline = deadline.min(time);
                continue;
            }
            let is_urgent = peer.sent_status.is_none_or(|sent| {
                Status {
                    checkpoint_count: sent.checkpoint_count,
                    ..status
                } != sent
            });
            let is_ahead =
                status.checkpoint_count > peer.reported_count.max(peer.checkpoint_count());
            let is_unreported = status.checkpoint_count > peer.reported_count;
            // A peer that streams checkpoints here skips those that arrived from elsewhere.
            let is_useful = if peer.kind == LinkKind::Upstream {
                is_unreported
            } else {
                is_ahead
            };
            let is_due = is_useful && !peer.is_subscribed && !peer.is_view_limited();
            if is_urgent || (is_due && now >= peer.next_status_at) {
                peer.sent_status = Some(status);
                peer.reported_count = status.checkpoint_count;
                peer.next_status_at = now + STATUS_INTERVAL;
                reports.push((link, status));
            } else if is_due {
                deadline = deadline.min(peer.next_status_at);
            }
        }
        for (link, status) in reports {
            self.report_upstream_count(link);
            self.send(link, &Message::Status(status));
        }
        deadline
    }

    /// Keeps the member on `link` from taking the count of a lagging relay for that of the confirmers.
    fn report_upstream_count(&mut self, link: LinkId) {
        let route = self.route.filter(|route| *route != link);
        let source = route.and_then(|route| self.get(route));
        let checkpoint_count = source.map_or(0, Peer::get_known_checkpoint_count);
        if checkpoint_count > self.local.checkpoint_count
            && (self.get(link)).is_some_and(|peer| peer.access == Access::Member)
        {
            self.send(link, &Message::UpstreamCheckpointCount(checkpoint_count));
        }
    }

    fn select_route(&mut self, local: Status) {
        let candidates = self.iter().filter_map(|(link, peer)| {
            let distance = peer.quorum_distance().filter(|d| {
                *d < MAX_QUORUM_DISTANCE && self.advanced_at >= peer.get_route_time()
            })?;
            let rank = (
                peer.kind != LinkKind::Upstream,
                distance,
                self.route != Some(link),
            );
            Some((rank, link, distance, peer.status?.leader))
        });
        (self.route, self.local) = match candidates.min() {
            Some((_, link, distance, leader)) if local.quorum_distance.is_none() => (
                Some(link),
                Status {
                    quorum_distance: Some(distance + 1),
                    leader,
                    ..local
                },
            ),
            _ => (None, local),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lagging_relay_reports_the_count_of_its_route_to_members() {
        let mut peers = Peers::default();
        let links = [
            (LinkKind::Upstream, Access::Member),
            (LinkKind::Downstream, Access::Member),
            (LinkKind::Downstream, Access::Removed),
        ];
        for (index, (kind, access)) in (0..).zip(links) {
            peers.insert(
                Duration::ZERO,
                LinkId(index),
                PublicKey([0; 32]),
                kind,
                access,
            );
        }
        let status = Status {
            checkpoint_count: 5,
            quorum_distance: Some(1),
            ..Status::default()
        };
        peers.handle_upstream_count(LinkId(0), 9);
        peers.handle_status(LinkId(0), status);
        peers.advance(Duration::ZERO, Status::default());
        let expected = Message::UpstreamCheckpointCount(9).encode();
        let reports = std::iter::from_fn(|| peers.poll_transmit())
            .filter(|transmit| transmit.bytes == expected);
        assert_eq!(
            Vec::from_iter(reports.map(|transmit| transmit.link)),
            [LinkId(1)]
        );
    }

    #[test]
    fn route_announcements_are_limited_per_interval_and_withdrawals_are_not() {
        let (mut peers, upstream, downstream) = (Peers::default(), LinkId(0), LinkId(1));
        for (link, kind) in [
            (upstream, LinkKind::Upstream),
            (downstream, LinkKind::Downstream),
        ] {
            peers.insert(
                Duration::ZERO,
                link,
                PublicKey([0; 32]),
                kind,
                Access::Member,
            );
        }
        let mut count_reports = |now, quorum_distance| {
            peers.handle_status(
                upstream,
                Status {
                    quorum_distance,
                    ..Status::default()
                },
            );
            let deadline = peers.advance(now, Status::default());
            let transmits = std::iter::from_fn(|| peers.poll_transmit());
            (
                transmits
                    .filter(|transmit| transmit.link == downstream)
                    .count(),
                deadline,
            )
        };
        count_reports(Duration::ZERO, None);
        for index in 0..MAX_ROUTE_ANNOUNCEMENTS {
            assert_eq!(count_reports(Duration::ZERO, Some(index % 2)).0, 1);
        }
        assert_eq!(count_reports(Duration::ZERO, None).0, 1);
        assert_eq!(count_reports(Duration::ZERO, Some(5)), (0, STATUS_INTERVAL));
        assert_eq!(count_reports(STATUS_INTERVAL, Some(5)).0, 1);
    }
}
