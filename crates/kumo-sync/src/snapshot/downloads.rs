//! Choosing a snapshot among the offered ones, and the peer to get its chunks from.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_log::{Hash, PublicKey};

use super::{MAX_REQUESTED_CHUNKS, SharedSnapshot, SnapshotMessage, Supply, send_message};
use crate::{
    fetch::{Backoff, RequestTracker, SourceSelector},
    replication::Peers,
    topology::{LinkId, LinkKind},
};

/// How long a peer that could replay may deliver no checkpoint before a recommendation is followed.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a source may deliver no chunk before another one is asked.
const STALL_TIMEOUT: Backoff = Backoff::constant(Duration::from_secs(30));
/// How long a source that refused or stalled is passed over.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The offers of this node's peers, and its download.
#[derive(Debug, Default)]
pub struct Downloads {
    offers: BTreeMap<LinkId, Offer>,
    download: Option<Download>,
    /// The target of a download that lost its last source. The next fast-forward continues it, or a link that
    /// drops often would start again with every newer snapshot.
    interrupted: Option<SharedSnapshot>,
    /// The checkpoint count at which a recommendation was first passed over for replay, and when.
    replay_progress: Option<(u64, Duration)>,
}

#[derive(Debug)]
struct Offer {
    snapshot: SharedSnapshot,
    supply: Supply,
    retry_at: Duration,
}

#[derive(Debug)]
struct Download {
    snapshot: SharedSnapshot,
    missing: BTreeSet<Hash>,
    request: RequestTracker,
    /// The chunks of that request that have not arrived.
    requested: BTreeSet<Hash>,
    /// The source's `removal_report_count` at that request.
    removal_report_count: u64,
    /// Whether a peer has refused its chunks since the last one arrived.
    is_refused: bool,
}

impl Downloads {
    /// Starts with the `interrupted` download of an earlier process, if there is one.
    pub fn new(interrupted: Option<SharedSnapshot>) -> Self {
        Self {
            interrupted,
            ..Self::default()
        }
    }

    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.offers.remove(&link);
        self.drop_source(link);
    }

    /// Records a verified offer, which is passed over until `retry_at` unless `link` is the source already.
    pub fn handle_offer(
        &mut self,
        link: LinkId,
        snapshot: SharedSnapshot,
        supply: Supply,
        retry_at: Duration,
    ) {
        let source = self
            .download
            .as_ref()
            .and_then(|download| download.request.source());
        let retry_at = if source == Some(link) {
            Duration::ZERO
        } else {
            retry_at
        };
        if supply != Supply::Unavailable {
            self.offers.insert(
                link,
                Offer {
                    snapshot,
                    supply,
                    retry_at,
                },
            );
        }
    }

    /// Lets an interrupted download continue at the confirmer on `link` before its offer has arrived, which
    /// saves a round trip on each connection. A confirmer keeps replaced snapshots, and refuses if it has not.
    pub fn presume_offer(&mut self, link: LinkId) {
        if let Some(snapshot) = &self.interrupted {
            self.offers.entry(link).or_insert_with(|| Offer {
                snapshot: snapshot.clone(),
                supply: Supply::Recommended,
                retry_at: Duration::ZERO,
            });
        }
    }

    /// Records that the peer of `link` cannot supply the requested chunks.
    pub fn handle_refusal(&mut self, now: Duration, link: LinkId) {
        // A peer that forwards chunks refuses while its own download is interrupted.
        let is_final =
            (self.offers.get(&link)).is_some_and(|offer| offer.supply != Supply::Forwarded);
        if let Some(download) = &mut self.download {
            download.is_refused |= is_final;
        }
        self.postpone_source(now, link);
    }

    fn postpone_source(&mut self, now: Duration, link: LinkId) {
        if self.drop_source(link)
            && let Some(offer) = self.offers.get_mut(&link)
        {
            offer.retry_at = now + RETRY_DELAY;
        }
    }

    /// The snapshot that is being downloaded.
    pub fn target(&self) -> Option<&SharedSnapshot> {
        self.download.as_ref().map(|download| &download.snapshot)
    }

    /// The number of its chunks that are not yet stored.
    pub fn count_missing(&self) -> usize {
        self.download
            .as_ref()
            .map_or(0, |download| download.missing.len())
    }

    /// Whether the download needs the chunk with `hash`.
    pub fn is_missing(&self, hash: &Hash) -> bool {
        self.download
            .as_ref()
            .is_some_and(|download| download.missing.contains(hash))
    }

    /// Records that a chunk is stored.
    pub fn record_chunk(&mut self, now: Duration, hash: &Hash) {
        let Some(download) = &mut self.download else {
            return;
        };
        download.missing.remove(hash);
        download.requested.remove(hash);
        self.record_progress(now);
    }

    /// Records that a missing chunk, or a part of one, has arrived.
    pub fn record_progress(&mut self, now: Duration) {
        if let Some(download) = &mut self.download {
            download.is_refused = false;
            download.request.record_progress(now);
        }
    }

    /// Whether a download is in progress, or will be continued when a source appears.
    pub fn is_unfinished(&self) -> bool {
        self.download.is_some() || self.interrupted.is_some()
    }

    /// Tells each peer that recommends a snapshot which this node has passed, because it pauses the
    /// replay of later checkpoints until it knows. Returns whether there was one.
    pub fn report_passed_offers(&mut self, peers: &mut Peers, checkpoint_count: u64) -> bool {
        self.interrupted
            .take_if(|snapshot| get_count(snapshot) <= checkpoint_count);
        let mut has_reported = false;
        for (link, offer) in &mut self.offers {
            if offer.supply != Supply::Available && get_count(&offer.snapshot) <= checkpoint_count {
                offer.supply = Supply::Available;
                peers.repeat_status(*link);
                has_reported = true;
            }
        }
        has_reported
    }

    /// Whether a peer that could send a row stream recommends a snapshot past `checkpoint_count`. A new uplink
    /// for whose key `may_recommend` holds counts until its first status, so that a base is built during that round trip.
    pub fn is_row_stream_expected(
        &self,
        peers: &Peers,
        checkpoint_count: u64,
        may_recommend: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        peers.iter().any(|(link, peer)| {
            let is_new_uplink = peer.kind == LinkKind::Upstream
                && may_recommend(&peer.key)
                && peer.status.is_none()
                && peer.estimate.round_trip().is_some();
            let is_recommended = self.offers.get(&link).is_some_and(|offer| {
                offer.supply == Supply::Recommended && get_count(&offer.snapshot) > checkpoint_count
            });
            (is_new_uplink || is_recommended) && peer.estimate.is_slow()
        })
    }

    /// The checkpoint count of the snapshot that the peer of `link` recommends, if that is past `checkpoint_count`.
    pub fn find_recommended_count(&self, link: LinkId, checkpoint_count: u64) -> Option<u64> {
        let offer = (self.offers.get(&link)).filter(|offer| offer.supply == Supply::Recommended)?;
        Some(get_count(&offer.snapshot)).filter(|count| *count > checkpoint_count)
    }

    /// The newest offered snapshot with at least `min_count` checkpoints.
    pub fn find_offered(&self, now: Duration, min_count: u64) -> Option<&SharedSnapshot> {
        let offers = self.offers.values().filter(|offer| offer.retry_at <= now);
        let newest = offers
            .map(|offer| &offer.snapshot)
            .max_by_key(|snapshot| get_count(snapshot));
        newest.filter(|snapshot| get_count(snapshot) >= min_count)
    }

    /// The snapshot to fast-forward to if one is recommended, unless a peer replays its checkpoints. The second
    /// value says when to ask again.
    pub fn select_fast_forward(
        &mut self,
        now: Duration,
        peers: &Peers,
        checkpoint_count: u64,
    ) -> (Option<SharedSnapshot>, Duration) {
        let is_fast_forward = |offer: &Offer| {
            offer.supply != Supply::Available && get_count(&offer.snapshot) > checkpoint_count
        };
        let recommendations = self.offers.values().filter(|offer| is_fast_forward(offer));
        let retry_at = recommendations
            .clone()
            .map(|offer| offer.retry_at)
            .min()
            .unwrap_or(Duration::MAX);
        let recommendations = recommendations
            .filter(|offer| offer.retry_at <= now)
            .map(|offer| &offer.snapshot);
        let Some(snapshot) = recommendations.max_by_key(|snapshot| get_count(snapshot)) else {
            self.replay_progress = None;
            return (None, retry_at);
        };
        let can_replay = peers.iter().any(|(link, peer)| {
            peer.checkpoint_count() >= get_count(snapshot)
                && peer
                    .status
                    .is_some_and(|status| status.first_checkpoint_index <= checkpoint_count)
                && !self.offers.get(&link).is_some_and(is_fast_forward)
        });
        self.replay_progress
            .take_if(|(count, _)| *count != checkpoint_count);
        let deadline = self
            .replay_progress
            .get_or_insert((checkpoint_count, now))
            .1
            + REPLAY_TIMEOUT;
        match can_replay && now < deadline {
            true => (None, deadline),
            false => {
                let is_forwarded =
                    |offer: &Offer| is_fast_forward(offer) && offer.supply == Supply::Forwarded;
                // A device follows the choice of its relay, and no peer supplies a later snapshot than
                // the one that it offers.
                let interrupted = self.interrupted.as_ref().filter(|interrupted| {
                    (checkpoint_count + 1..=get_count(snapshot)).contains(&get_count(interrupted))
                        && !self.offers.values().any(is_forwarded)
                });
                (Some(interrupted.unwrap_or(snapshot).clone()), Duration::MAX)
            }
        }
    }

    /// Starts to download the chunks of `snapshot` that are not in `stored`.
    pub fn start(&mut self, snapshot: SharedSnapshot, stored: &BTreeSet<Hash>) {
        let missing = snapshot
            .manifest
            .iter_chunks()
            .filter(|hash| !stored.contains(hash));
        self.download = Some(Download {
            missing: missing.copied().collect(),
            snapshot,
            request: RequestTracker::default(),
            requested: BTreeSet::new(),
            removal_report_count: 0,
            is_refused: false,
        });
        self.interrupted = None;
    }

    /// Ends the download, complete or not, and returns its snapshot.
    pub fn stop(&mut self, peers: &mut Peers) -> Option<SharedSnapshot> {
        self.cancel_request(peers);
        Some(self.download.take()?.snapshot)
    }

    /// Withdraws the outstanding request. The next [`Self::advance`] makes a new one.
    pub fn cancel_request(&mut self, peers: &mut Peers) {
        if let Some(download) = &mut self.download
            && let Some(link) = download.request.cancel_request()
            && !download.requested.is_empty()
        {
            send_message(peers, link, SnapshotMessage::ChunkRequest(Vec::new()));
        }
    }

    /// Requests the missing chunks from the best source. A download that no peer can continue is
    /// dropped; its chunks count towards the next one. `build_request` gives the message that asks a link
    /// for chunks of the snapshot at a checkpoint count. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        is_confirmer: impl Fn(LinkId) -> bool,
        build_request: impl FnOnce(LinkId, u64, Vec<Hash>) -> SnapshotMessage,
    ) -> Duration {
        // A relay may pass a range in which this node was removed, and ignores its requests meanwhile.
        for (link, offer) in &mut self.offers {
            let status = peers.get(*link).and_then(|peer| peer.status);
            if status.is_some_and(|status| status.is_receiver_removed) {
                offer.retry_at = offer.retry_at.max(now + RETRY_DELAY);
            }
        }
        if let Some(download) = &self.download
            && let Some(link) = download.request.source()
            && (get_removal_report_count(peers, link) > download.removal_report_count
                || download.request.get_deadline(peers, STALL_TIMEOUT) <= Some(now))
        {
            send_message(peers, link, SnapshotMessage::ChunkRequest(Vec::new()));
            self.postpone_source(now, link);
        }
        let Some(download) = self
            .download
            .as_mut()
            .filter(|download| !download.missing.is_empty())
        else {
            return Duration::MAX;
        };
        if download.requested.is_empty() {
            download.request.complete_request();
        }
        let current = download.request.source();
        let Some(link) = select_source(&self.offers, download, now, peers, is_confirmer) else {
            let is_refused = download.is_refused;
            self.interrupted = self.stop(peers).filter(|_| !is_refused);
            return now + RETRY_DELAY;
        };
        if Some(link) != current {
            if let Some(previous) = current {
                send_message(peers, previous, SnapshotMessage::ChunkRequest(Vec::new()));
            }
            let hashes: Vec<_> = (download.snapshot.manifest.iter_chunks())
                .filter(|hash| download.missing.contains(hash))
                .take(MAX_REQUESTED_CHUNKS)
                .copied()
                .collect();
            download.request.start_request(now, link);
            download.removal_report_count = get_removal_report_count(peers, link);
            download.requested = hashes.iter().copied().collect();
            let request = build_request(link, get_count(&download.snapshot), hashes);
            send_message(peers, link, request);
        }
        download
            .request
            .get_deadline(peers, STALL_TIMEOUT)
            .expect("a request is outstanding")
    }

    /// Returns whether `link` was the source.
    fn drop_source(&mut self, link: LinkId) -> bool {
        let request = self.download.as_mut().map(|download| &mut download.request);
        request
            .filter(|request| request.source() == Some(link))
            .and_then(RequestTracker::fail_request)
            .is_some()
    }
}

/// The best peer that can continue `download`.
fn select_source(
    offers: &BTreeMap<LinkId, Offer>,
    download: &Download,
    now: Duration,
    peers: &Peers,
    is_confirmer: impl Fn(LinkId) -> bool,
) -> Option<LinkId> {
    let (current, count) = (download.request.source(), get_count(&download.snapshot));
    let is_upstream = |link| {
        peers
            .get(link)
            .is_some_and(|peer| peer.kind == LinkKind::Upstream)
    };
    let candidates = offers.iter().filter_map(|(&link, offer)| {
        // A peer with an older snapshot may itself wait for these chunks from this node.
        let is_usable = offer.retry_at <= now
            && get_count(&offer.snapshot) >= count
            && (offer.supply != Supply::Forwarded || is_upstream(link));
        // A peer that offered this snapshot keeps it while this node is behind it.
        let is_other = Some(link) != current && get_count(&offer.snapshot) != count;
        is_usable.then_some((link, is_other))
    });
    // A device is usually on this node's LAN, and a confirmer behind its uplink.
    SourceSelector::with_priorities(peers, candidates).select_best(|link| {
        (
            is_confirmer(link),
            !is_upstream(link),
            Some(link) != current,
        )
    })
}

fn get_removal_report_count(peers: &Peers, link: LinkId) -> u64 {
    peers.get(link).map_or(0, |peer| peer.removal_report_count)
}

fn get_count(snapshot: &SharedSnapshot) -> u64 {
    snapshot.manifest.checkpoint_count
}
