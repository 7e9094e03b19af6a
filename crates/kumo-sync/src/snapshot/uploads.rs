//! Offering snapshots to peers, and queueing the chunks that they request.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kumo_log::Hash;

use super::{
    Bases, Forecast, MAX_REQUESTED_CHUNKS, MAX_ROW_ENCODING_COUNT, RowRequest, SharedSnapshot,
    SnapshotMessage, Supply,
    delivery::{Delivery, DeliveryPlanner, Lag, ROW_STREAM_DIVISOR, SubscriberState},
    send_message,
};
use crate::{
    replication::{Access, Peer, Peers, Subscriptions},
    topology::{LinkId, LinkKind},
};

/// How long a snapshot that was replaced or requested is kept for peers that resume its download.
const RETENTION_TIME: Duration = Duration::from_secs(1800);
/// The most snapshots that are kept for that reason.
const MAX_RETAINED_COUNT: usize = 8;

/// How much larger than a snapshot the checkpoints that it replaces must be, for a fast-forward.
#[derive(Clone, Copy, Debug)]
pub struct ReplayLimits {
    /// For a peer that has just connected.
    pub margin_bytes: u64,
    /// For a confirmer with data, which must fetch the history anyway, and for a peer that already receives
    /// checkpoints, which a burst of writes must not make fast-forward.
    pub streaming_margin_bytes: u64,
}

/// The snapshots that a node can offer. None is newer than the membership that it checks its peers against.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inventory<'a> {
    /// The newest certified snapshot that it knows of.
    pub newest: Option<&'a SharedSnapshot>,
    /// The newest one that it stores or can build, and has all later checkpoints of.
    pub available: Option<&'a SharedSnapshot>,
    /// The one that it is downloading in order to fast-forward.
    pub fast_forward_target: Option<&'a SharedSnapshot>,
    /// The bases that a row stream can use.
    pub bases: Option<&'a Bases>,
    /// The growth of the chain, if this node is a confirmer.
    pub forecast: Option<&'a Forecast>,
    /// The links whose peers are supplied with steps if they lag, each with whether it gets or awaits one now.
    pub step_links: Option<&'a BTreeMap<LinkId, bool>>,
}

impl<'a> Inventory<'a> {
    /// The base that a row stream to `peer` would have.
    fn find_base(&self, peer: &Peer) -> Option<&'a SharedSnapshot> {
        (self.bases.filter(|_| peer.estimate.is_slow()))?.find_base(&peer.key)
    }

    fn find_base_count(&self, peer: &Peer) -> Option<u64> {
        Some(self.find_base(peer)?.manifest.checkpoint_count)
    }
}

/// The entries that a peer stores, and has not been sent as confirmed.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoredEntries {
    /// Their number.
    pub count: u64,
    /// The number of those that this node has confirmed.
    pub confirmed_count: u64,
}

/// A request for rows that waits until its snapshot is stored.
#[derive(Debug)]
pub struct PendingRowStream {
    /// The request.
    pub request: RowRequest,
    /// The snapshot that it names.
    pub snapshot: SharedSnapshot,
    /// The base that it names, if this node has that.
    pub base: Option<SharedSnapshot>,
}

/// What each peer was offered and has requested.
#[derive(Debug, Default)]
pub struct Uploads {
    links: BTreeMap<LinkId, Upload>,
    /// Earlier snapshots, by checkpoint count. A peer may have begun one at another confirmer.
    retained: BTreeMap<u64, Retained>,
}

#[derive(Debug)]
struct Retained {
    snapshot: SharedSnapshot,
    is_requested: bool,
    expires_at: Duration,
}

#[derive(Debug, Default)]
struct Upload {
    /// The checkpoint count of the newest snapshot that the peer was told of.
    announced_count: u64,
    offer: Option<(SharedSnapshot, Supply)>,
    /// The snapshot that the peer downloads, or was first told to. Its chunks are kept meanwhile.
    lease: Option<SharedSnapshot>,
    is_streaming: bool,
    /// Present while the peer does not keep up by entries.
    lag: Option<Lag>,
    /// Whether it gets no checkpoints, because a snapshot that is yet to come will replace them.
    is_withheld: bool,
    /// How many of the entries that it is counted as storing were confirmed before its last snapshot.
    skipped_entry_count: u64,
    /// Until the peer has this checkpoint count, it gets snapshots instead of checkpoints.
    min_replayed_count: u64,
    requested: Vec<Hash>,
    has_ever_requested: bool,
    /// While it is present, none of `requested` is sent plain.
    pending_row_stream: Option<PendingRowStream>,
}

impl Uploads {
    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Whether the peer of `link` is to get a snapshot instead of its next checkpoints.
    pub fn is_replay_paused(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|upload| {
            upload.is_withheld
                || matches!(
                    upload.offer,
                    Some((_, Supply::Recommended | Supply::Forwarded))
                )
        })
    }

    /// Whether a peer waits for a later snapshot.
    pub fn is_snapshot_awaited(&self) -> bool {
        self.links.values().any(|upload| upload.is_withheld)
    }

    /// The links whose peers get nothing until a later snapshot is certified.
    pub fn iter_withheld_links(&self) -> impl Iterator<Item = LinkId> {
        (self.links.iter()).filter_map(|(link, upload)| upload.is_withheld.then_some(*link))
    }

    /// Whether `link` is one of [`Self::iter_withheld_links`].
    pub fn is_withheld(&self, link: LinkId) -> bool {
        (self.links.get(&link)).is_some_and(|upload| upload.is_withheld)
    }

    /// The snapshot that the peer of `link` was last offered.
    pub fn get_offer(&self, link: LinkId) -> Option<&(SharedSnapshot, Supply)> {
        self.links.get(&link)?.offer.as_ref()
    }

    /// The snapshot that `peer` is told to download on `link`, unless it waits for a plain chunk.
    /// An empty device must have requested some chunks, since all devices of a new site are told until they have chosen a relay.
    pub fn find_idle_recommendation(&self, link: LinkId, peer: &Peer) -> Option<&SharedSnapshot> {
        let upload = self.links.get(&link)?;
        let (snapshot, supply) = upload.offer.as_ref()?;
        let is_downloader = upload.has_ever_requested || peer.checkpoint_count() > 0;
        (*supply == Supply::Recommended && upload.requested.is_empty() && is_downloader)
            .then_some(snapshot)
    }

    /// Decides whether the peer of `link` gets `newer` after the recommended snapshot, with that one as
    /// its base. Otherwise it gets the checkpoints between the two, which take `replay_bytes`.
    pub fn recommend_next_snapshot(
        &mut self,
        link: LinkId,
        newer: &SharedSnapshot,
        replay_bytes: u64,
        limits: ReplayLimits,
    ) -> bool {
        let min_bytes = (newer.byte_count / ROW_STREAM_DIVISOR).saturating_add(limits.margin_bytes);
        let upload = self.links.entry(link).or_default();
        if replay_bytes > min_bytes {
            upload.min_replayed_count = newer.manifest.checkpoint_count;
        }
        (upload.offer.iter())
            .any(|(offered, _)| offered.manifest.checkpoint_count < upload.min_replayed_count)
    }

    /// The snapshots that peers may be downloading.
    pub fn iter_leases(&self) -> impl Iterator<Item = &SharedSnapshot> {
        self.links
            .values()
            .filter_map(|upload| upload.lease.as_ref())
            .chain(self.retained.values().map(|retained| &retained.snapshot))
    }

    /// Keeps the chunks of `snapshot`, which a newer one has replaced, for `RETENTION_TIME` after the
    /// last request. Beyond `MAX_RETAINED_COUNT`, those that no peer requested are released first.
    pub fn retain_snapshot(&mut self, now: Duration, snapshot: SharedSnapshot) {
        if self.retained.len() >= MAX_RETAINED_COUNT {
            let retained = self.retained.iter();
            let evicted =
                retained.min_by_key(|(_, retained)| (retained.is_requested, retained.expires_at));
            let evicted_count = evicted.map(|(count, _)| *count);
            self.retained
                .retain(|count, _| Some(*count) != evicted_count);
        }
        let checkpoint_count = snapshot.manifest.checkpoint_count;
        let retained = Retained {
            snapshot,
            is_requested: false,
            expires_at: now + RETENTION_TIME,
        };
        self.retained.insert(checkpoint_count, retained);
    }

    /// Releases the retained snapshots that have expired. Returns when the next one does.
    pub fn release_expired(&mut self, now: Duration) -> Duration {
        self.retained
            .retain(|_, retained| retained.expires_at > now);
        let times = self.retained.values().map(|retained| retained.expires_at);
        times.min().unwrap_or(Duration::MAX)
    }

    /// Replaces the request of the member on `link`.
    pub fn handle_request(&mut self, now: Duration, link: LinkId, mut hashes: Vec<Hash>) {
        hashes.truncate(MAX_REQUESTED_CHUNKS);
        let upload = self.links.entry(link).or_default();
        let has_requested_chunks = |snapshot: &&SharedSnapshot| {
            let chunks: BTreeSet<_> = snapshot.manifest.iter_chunks().collect();
            !hashes.is_empty() && hashes.iter().all(|hash| chunks.contains(hash))
        };
        let offered = (upload.offer.iter()).filter(|(_, supply)| *supply != Supply::Forwarded);
        let retained = self
            .retained
            .values()
            .rev()
            .map(|retained| &retained.snapshot);
        let mut snapshots = offered.map(|(snapshot, _)| snapshot).chain(retained);
        if let Some(snapshot) = snapshots.find(has_requested_chunks).cloned() {
            if let Some(retained) = self.retained.get_mut(&snapshot.manifest.checkpoint_count) {
                (retained.is_requested, retained.expires_at) = (true, now + RETENTION_TIME);
            }
            upload.lease = Some(snapshot);
        }
        upload.has_ever_requested |= !hashes.is_empty();
        (upload.requested, upload.pending_row_stream) = (hashes, None);
    }

    /// Holds back the request of `link` until [`Self::take_row_streams`] returns `stream`.
    pub fn defer_row_stream(&mut self, link: LinkId, stream: PendingRowStream) {
        self.links.entry(link).or_default().pending_row_stream = Some(stream);
    }

    /// Takes the deferred streams whose snapshot `is_due`.
    pub fn take_row_streams(
        &mut self,
        is_due: impl Fn(&SharedSnapshot) -> bool,
    ) -> Vec<(LinkId, PendingRowStream)> {
        let take_stream = |(link, upload): (&LinkId, &mut Upload)| {
            let stream = (upload.pending_row_stream).take_if(|stream| is_due(&stream.snapshot))?;
            Some((*link, stream))
        };
        self.links.iter_mut().filter_map(take_stream).collect()
    }

    /// Removes `hashes` from the request of `link`, because a row stream carries them.
    pub fn remove_requested(&mut self, link: LinkId, hashes: &[Hash]) {
        let hashes: BTreeSet<_> = hashes.iter().collect();
        if let Some(upload) = self.links.get_mut(&link) {
            upload.requested.retain(|hash| !hashes.contains(hash));
        }
    }

    /// Reverses [`Self::remove_requested`] for `hashes`.
    pub fn add_requested(&mut self, link: LinkId, hashes: Vec<Hash>) {
        if let Some(upload) = self.links.get_mut(&link) {
            upload.requested.extend(hashes);
        }
    }

    /// Whether the peer of `link` waits for a plain chunk.
    pub fn has_request(&self, link: LinkId) -> bool {
        (self.links.get(&link)).is_some_and(|upload| !upload.requested.is_empty())
    }

    /// Whether a peer waits for a chunk that is not in `stored`.
    pub fn has_unstored_request(&self, stored: &BTreeSet<Hash>) -> bool {
        self.links
            .values()
            .flat_map(|upload| &upload.requested)
            .any(|hash| !stored.contains(hash))
    }

    /// Takes a requested chunk that is in `stored`, for a link that has room for it.
    pub fn poll_chunk(&mut self, peers: &Peers, stored: &BTreeSet<Hash>) -> Option<(LinkId, Hash)> {
        let links = self.links.iter_mut();
        let mut links = links.filter(|(_, upload)| upload.pending_row_stream.is_none());
        links.find_map(|(link, upload)| {
            let index = upload
                .requested
                .iter()
                .position(|hash| stored.contains(hash))?;
            let peer = peers
                .get(*link)
                .filter(|peer| peer.access == Access::Member)?;
            peer.has_bulk_capacity()
                .then(|| (*link, upload.requested.remove(index)))
        })
    }

    /// Drops each request whose next chunk is neither stored nor expected, and tells its peer.
    pub fn refuse_requests(&mut self, peers: &mut Peers, can_supply: impl Fn(&Hash) -> bool) {
        for (link, upload) in &mut self.links {
            if !upload.requested.is_empty() && !upload.requested.iter().any(&can_supply) {
                upload.requested.clear();
                (upload.lease, upload.pending_row_stream) = (None, None);
                send_message(peers, *link, SnapshotMessage::ChunksRefused);
            }
        }
    }

    /// Sends each member the offers that changed for it. `estimate_bytes` gives the size of a range of
    /// this node's checkpoints, and `count_stored_entries` the unsent entries that the peer of a link has already.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        (subscriptions, count_stored_entries): (&Subscriptions, impl Fn(LinkId) -> StoredEntries),
        inventory: Inventory<'_>,
        limits: ReplayLimits,
        estimate_bytes: impl Fn(Range<u64>) -> Option<u64>,
    ) {
        let mut offers = Vec::new();
        // The checkpoint counts of the base and the target of each row stream. Peers with equal ones share an encoding.
        let mut encodings = BTreeSet::from_iter(self.links.iter().filter_map(|(link, upload)| {
            let base_count = inventory.find_base_count(peers.get(*link)?);
            Some((base_count, upload.lease.as_ref()?.manifest.checkpoint_count))
        }));
        for (link, peer) in peers.iter() {
            if peer.access != Access::Member
                || peer.status.is_none_or(|status| status.needs_genesis)
            {
                continue;
            }
            let upload = self.links.entry(link).or_default();
            let next_index = subscriptions.get_replayed_count(link, peer);
            let peer_count = peer.checkpoint_count().max(next_index.unwrap_or(0));
            let has_passed =
                |lease: &mut SharedSnapshot| lease.manifest.checkpoint_count <= peer_count;
            if upload.requested.is_empty() && upload.lease.take_if(has_passed).is_some() {
                upload.is_streaming = true;
                upload.lag = Some(Lag::new(now));
            }
            let lease = upload
                .lease
                .clone()
                .filter(|lease| lease.manifest.checkpoint_count > peer_count);
            let available_count =
                (inventory.available).map_or(0, |snapshot| snapshot.manifest.checkpoint_count);
            let is_stepping = inventory.step_links.and_then(|links| links.get(&link));
            if peer.view_limit == Some(available_count) && is_stepping.is_none() {
                upload.min_replayed_count = available_count;
            } else if lease.is_none() && peer.is_view_limited() {
                // Even a manifest would take several minutes of a budget.
                upload.replace_offer(None);
                upload.is_withheld = false;
                continue;
            } else if peer.view_limit.is_some() {
                upload.is_streaming = false;
            }
            let encoding = (inventory.find_base_count(peer), available_count);
            let has_encoding = lease.is_some()
                || encodings.len() < MAX_ROW_ENCODING_COUNT
                || encodings.contains(&encoding);
            // A newer offer would make the peer fast-forward twice, where replay usually costs less.
            let inventory = Inventory {
                available: lease.as_ref().or(inventory.available),
                bases: (inventory.bases).filter(|_| has_encoding),
                ..inventory
            };
            let exceeds_queue = |forecast: &Forecast| {
                let unsent_bytes = estimate_bytes(
                    peer_count.min(forecast.checkpoint_count)..forecast.checkpoint_count,
                );
                unsent_bytes.is_some_and(|bytes| {
                    bytes as usize + peer.count_queued_bytes() >= peer.get_bulk_limit()
                })
            };
            let is_planned = upload.is_streaming
                && is_stepping.is_none()
                && lease.is_none()
                && next_index.is_some()
                && peer.kind != LinkKind::Mesh
                && (upload.lag.is_some() || inventory.forecast.is_some_and(exceeds_queue));
            let delivery = (inventory.forecast.filter(|_| is_planned)).and_then(|forecast| {
                let planner = DeliveryPlanner {
                    now,
                    forecast,
                    snapshot: inventory.available,
                    margin_bytes: limits.margin_bytes,
                    estimate_bytes: &estimate_bytes,
                };
                let subscriber = SubscriberState {
                    estimate: peer.estimate,
                    checkpoint_count: peer_count,
                    base: inventory.find_base(peer),
                    stored_entry_count: (count_stored_entries(link).count)
                        .saturating_sub(upload.skipped_entry_count),
                };
                planner.select_delivery(&subscriber, upload.lag.get_or_insert(Lag::new(now)))
            });
            upload.record_delivery(link, delivery, inventory.available);
            if delivery == Some(Delivery::Snapshot) {
                upload.skipped_entry_count = count_stored_entries(link).confirmed_count;
            } else if (inventory.forecast)
                .is_some_and(|forecast| peer_count >= forecast.checkpoint_count)
            {
                upload.skipped_entry_count = 0;
            }
            let offer = match is_stepping {
                Some(true) => (inventory.available).map(|snapshot| (snapshot, Supply::Available)),
                _ => upload.select_offer(peer, peer_count, inventory, limits, &estimate_bytes),
            };
            let is_fast_forward = offer.is_some_and(|(_, supply)| supply != Supply::Available);
            upload.is_streaming |= !is_fast_forward && next_index.is_some();
            upload
                .lease
                .take_if(|_| !is_fast_forward && upload.requested.is_empty());
            if let Some((snapshot, Supply::Recommended)) = offer {
                encodings.extend(upload.lease.is_none().then_some(encoding));
                upload.lease.get_or_insert_with(|| snapshot.clone());
            }
            // A node's route to the hubs has newer snapshots than the node, unless it is behind.
            let is_useful = peer.kind != LinkKind::Upstream;
            let is_changed = upload.replace_offer(offer);
            let offer = offer.filter(|_| is_changed && (is_useful || is_fast_forward));
            let announcement = inventory
                .newest
                .filter(|_| is_useful)
                .map(|newest| (newest, Supply::Unavailable));
            for (snapshot, supply) in offer.into_iter().chain(announcement) {
                let checkpoint_count = snapshot.manifest.checkpoint_count;
                if supply != Supply::Unavailable || checkpoint_count > upload.announced_count {
                    upload.announced_count = upload.announced_count.max(checkpoint_count);
                    offers.push((
                        link,
                        SnapshotMessage::Offer {
                            snapshot: snapshot.clone(),
                            supply,
                        },
                    ));
                }
            }
        }
        offers
            .into_iter()
            .for_each(|(link, offer)| send_message(peers, link, offer));
    }
}

impl Upload {
    /// Records a result of [`DeliveryPlanner::select_delivery`], whose download leads to `snapshot`.
    fn record_delivery(
        &mut self,
        link: LinkId,
        delivery: Option<Delivery>,
        snapshot: Option<&SharedSnapshot>,
    ) {
        let is_withheld = delivery == Some(Delivery::Withheld);
        let is_snapshot = delivery == Some(Delivery::Snapshot);
        if std::mem::replace(&mut self.is_withheld, is_withheld) != is_withheld || is_snapshot {
            let delivery = delivery.unwrap_or(Delivery::Entries);
            tracing::info!(?link, ?delivery, "changed the delivery to a subscriber");
        }
        self.lag.take_if(|_| delivery.is_none());
        if let Some(snapshot) = snapshot.filter(|_| is_snapshot) {
            self.min_replayed_count = snapshot.manifest.checkpoint_count;
        }
    }

    fn select_offer<'a>(
        &self,
        peer: &Peer,
        peer_count: u64,
        inventory: Inventory<'a>,
        limits: ReplayLimits,
        estimate_bytes: impl Fn(Range<u64>) -> Option<u64>,
    ) -> Option<(&'a SharedSnapshot, Supply)> {
        let is_ahead = |snapshot: &&SharedSnapshot| snapshot.manifest.checkpoint_count > peer_count;
        // Forwarding only away from the hubs keeps two downloaders from waiting for each other.
        if let Some(target) = inventory.fast_forward_target.filter(is_ahead)
            && peer.kind == LinkKind::Downstream
        {
            return Some((target, Supply::Forwarded));
        }
        let snapshot = inventory.available?;
        let prefers_rows = |replay_bytes: u64| {
            let min_bytes =
                (snapshot.byte_count / ROW_STREAM_DIVISOR).saturating_add(limits.margin_bytes);
            // The rows also have the changes between the base and the peer's last checkpoint.
            let is_recent = |base_count: u64| {
                estimate_bytes(base_count.min(peer_count)..peer_count)
                    .is_some_and(|bytes| bytes <= replay_bytes)
            };
            !self.is_streaming
                && peer.kind != LinkKind::Mesh
                && replay_bytes > min_bytes
                && inventory.find_base_count(peer).is_some_and(is_recent)
        };
        // An empty confirmer answers no read until the end of a replay.
        let has_confirmer_data = peer.kind == LinkKind::Mesh && peer_count > 0;
        let max_replay_bytes = match self.is_streaming || has_confirmer_data {
            true => snapshot
                .byte_count
                .saturating_mul(2)
                .saturating_add(limits.streaming_margin_bytes),
            false => snapshot.byte_count.saturating_add(limits.margin_bytes),
        };
        let is_recommended = is_ahead(&snapshot)
            && !self.is_withheld
            && estimate_bytes(peer_count..snapshot.manifest.checkpoint_count).is_none_or(
                |replay_bytes| {
                    peer_count < self.min_replayed_count
                        || replay_bytes > max_replay_bytes
                        || prefers_rows(replay_bytes)
                },
            );
        Some((
            snapshot,
            if is_recommended {
                Supply::Recommended
            } else {
                Supply::Available
            },
        ))
    }

    /// Returns whether `offer` differs from the previous one.
    fn replace_offer(&mut self, offer: Option<(&SharedSnapshot, Supply)>) -> bool {
        let previous = self
            .offer
            .as_ref()
            .map(|(snapshot, supply)| (snapshot.manifest.checkpoint_count, *supply));
        let is_changed = previous
            != offer.map(|(snapshot, supply)| (snapshot.manifest.checkpoint_count, supply));
        if is_changed {
            self.offer = offer.map(|(snapshot, supply)| (snapshot.clone(), supply));
        }
        is_changed
    }
}
