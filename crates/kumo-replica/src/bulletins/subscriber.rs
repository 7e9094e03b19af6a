//! A device's side: subscribes for its own entries, and forwards the subscriptions of the nodes behind it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::{Head, LogId};
use kumo_sync::{
    bulletin::{BulletinMessage, MAX_SUBSCRIBED_RANGE_COUNT, Subscription},
    replication::{Access, LogRange, Peer, Peers, TopicMessage},
    topology::{LinkId, LinkKind},
};

use super::store::BulletinStore;
use crate::context::Context;

/// A standing subscription starts at most this many entries before the end of a backlog. Clients request the others.
pub(super) const FRESH_ENTRY_COUNT: u64 = 128;
/// The most own logs, and the most requests of clients, that a new link is told about.
const MAX_RANGE_COUNT: usize = MAX_SUBSCRIBED_RANGE_COUNT / 2;
/// A subscription that has passed this many relays is in a routing loop.
const MAX_RELAY_COUNT: u8 = 12;
/// The shortest time between two repetitions of all subscriptions, which bounds the traffic in such a loop.
const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(200);

/// A link towards the confirmers. A change of any field may mean that its peer has dropped the subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Source {
    link: LinkId,
    /// A peer that does not know this node yet reports that.
    is_catching_up: bool,
    epoch: u64,
}

#[derive(Default)]
pub(super) struct Subscriber {
    source: Option<Source>,
    /// Whether the source has asked for all subscriptions again.
    needs_resubscription: bool,
    resubscribe_at: Duration,
    /// Whether the source has this node's own subscription.
    is_subscribed: bool,
    /// The links whose subscriptions this node has forwarded, or dropped for lack of a source.
    subscribed_links: BTreeSet<LinkId>,
    /// The start of the standing range of each own log, and that log's last length.
    standing_ranges: BTreeMap<LogId, (u64, u64)>,
    /// The ranges that clients have asked for, oldest first.
    requests: VecDeque<LogRange>,
    /// The ranges that the source has yet to get.
    unsent_ranges: Vec<LogRange>,
    is_report_due: bool,
}

impl Subscriber {
    pub fn remove_link(&mut self, link: LinkId) {
        self.subscribed_links.remove(&link);
    }

    pub fn source(&self) -> Option<LinkId> {
        self.source.map(|source| source.link)
    }

    pub fn is_source(&self, link: LinkId) -> bool {
        self.source() == Some(link)
    }

    /// Has the covered checkpoint count reported, for the list of a recall's recipients.
    pub fn require_report(&mut self) {
        self.is_report_due = true;
    }

    pub fn handle_resubscribe(&mut self, link: LinkId) {
        self.needs_resubscription |= self.is_source(link);
    }

    pub fn record_own_entries(&mut self, Head { log, length }: Head) {
        if !self.is_subscribed {
            return;
        }
        let fresh_start = length.saturating_sub(FRESH_ENTRY_COUNT);
        match self.standing_ranges.get_mut(&log) {
            Some((_, last_length)) if *last_length >= fresh_start => *last_length = length,
            _ => self.add_standing_range(log, fresh_start, length),
        }
    }

    fn add_standing_range(&mut self, log: LogId, start: u64, length: u64) {
        self.standing_ranges.insert(log, (start, length));
        let indexes = start..u64::MAX;
        self.unsent_ranges.push(LogRange { log, indexes });
    }

    pub fn add_request(
        &mut self,
        context: &Context,
        store: &BulletinStore,
        mut range: LogRange,
        is_awaited: bool,
    ) {
        // Only a node that stores an entry can tell whether its branch is the confirmed one.
        let stored_length = context.storage.graph().get_stored_length(&range.log);
        range.indexes.end = range.indexes.end.min(stored_length);
        range.indexes.start = store.find_undecided_index(context, &range);
        let is_standing = self
            .standing_ranges
            .get(&range.log)
            .is_some_and(|(start, length)| {
                range.indexes.start >= length.saturating_sub(FRESH_ENTRY_COUNT).max(*start)
            });
        let is_repeated = self.requests.contains(&range);
        if range.indexes.is_empty() || (!is_awaited && (is_standing || is_repeated)) {
            return;
        }
        // A waiting client's request is sent again, since the confirmer may have dropped it.
        self.requests.retain(|request| *request != range);
        if self.requests.len() == MAX_RANGE_COUNT {
            self.requests.pop_front();
        }
        self.requests.push_back(range.clone());
        self.unsent_ranges
            .extend(self.is_subscribed.then_some(range));
    }

    pub fn forward_subscription(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        mut subscription: Subscription,
    ) {
        let Some(peer) = peers.get(link) else {
            return;
        };
        self.subscribed_links.insert(link);
        let (member, relay_count) = subscription.origin.unwrap_or((peer.key, 0));
        let is_usable = |source: &LinkId| peers.get(*source).is_some_and(is_usable_peer);
        if let Some(source) = self.source().filter(is_usable)
            && source != link
            && relay_count < MAX_RELAY_COUNT
        {
            subscription.origin = Some((member, relay_count + 1));
            peers.send(
                source,
                &BulletinMessage::Subscribe(subscription).to_message(),
            );
        }
    }

    /// A node without a view saves no write, so it subscribes only for the nodes behind it.
    pub fn advance(&mut self, context: &mut Context, store: &BulletinStore, has_view: bool) {
        let source = select_source(context);
        if (source != self.source || self.needs_resubscription)
            && context.env.is_due(self.resubscribe_at)
        {
            self.resubscribe_at = context.env.now() + RESUBSCRIBE_INTERVAL;
            (self.source, self.needs_resubscription, self.is_subscribed) = (source, false, false);
            self.standing_ranges.clear();
            self.unsent_ranges.clear();
            let message = BulletinMessage::Resubscribe.to_message();
            for link in &self.subscribed_links {
                context.peers.send(*link, &message);
            }
        }
        let is_needed = has_view || !self.subscribed_links.is_empty();
        let Some(Source { link, epoch, .. }) =
            source.filter(|_| source == self.source && is_needed)
        else {
            return;
        };
        self.requests.retain_mut(|range| {
            range.indexes.start = store.find_undecided_index(context, range);
            !range.indexes.is_empty()
        });
        if !std::mem::replace(&mut self.is_subscribed, true) {
            self.unsent_ranges.extend(self.requests.iter().cloned());
            self.subscribe_own_logs(context, store);
            self.is_report_due = true;
        }
        while std::mem::take(&mut self.is_report_due) || !self.unsent_ranges.is_empty() {
            let count = self.unsent_ranges.len().min(MAX_SUBSCRIBED_RANGE_COUNT);
            let subscription = Subscription {
                origin: None,
                epoch,
                checkpoint_count: context.storage.checkpoint_count(),
                covered_count: store.covered_count(),
                ranges: self.unsent_ranges.drain(..count).collect(),
            };
            (context.peers).send(link, &BulletinMessage::Subscribe(subscription).to_message());
        }
    }

    fn subscribe_own_logs(&mut self, context: &Context, store: &BulletinStore) {
        let own_logs = (context.storage.graph().iter_logs()).filter(|(_, header, lengths)| {
            header.writer == context.env.key() && lengths.stored > lengths.confirmed
        });
        for (log, _, lengths) in own_logs.take(MAX_RANGE_COUNT) {
            let indexes = lengths.stored.saturating_sub(FRESH_ENTRY_COUNT)..lengths.stored;
            let start = store.find_undecided_index(context, &LogRange { log, indexes });
            self.add_standing_range(log, start, lengths.stored);
        }
    }
}

pub(super) fn is_usable_peer(peer: &Peer) -> bool {
    peer.access == Access::Member && !peer.is_diverged()
}

/// A new uplink has no status yet, and is used at once, which saves a round trip.
fn select_source(
    Context {
        storage,
        peers,
        env,
    }: &Context,
) -> Option<Source> {
    if storage.is_confirmer(&env.key()) {
        return None;
    }
    let candidates =
        (peers.iter()).filter(|(link, peer)| peers.is_upward(*link) && is_usable_peer(peer));
    let (link, peer) = candidates.max_by_key(|(link, peer)| {
        let is_new_uplink = peer.kind == LinkKind::Upstream && peer.status.is_none();
        (!peer.is_silent, is_new_uplink, peers.route() == Some(*link))
    })?;
    Some(Source {
        link,
        is_catching_up: peer.status.is_some_and(|status| status.is_catching_up),
        epoch: storage.chain().confirmers().epoch,
    })
}
