//! Ranks the peers that can supply some data.

use super::RequestTracker;
use crate::{replication::Peers, topology::LinkId};

/// The candidates for one request, best first.
///
/// A silent link comes last. The caller's priority `P` decides among the others, and then the measured
/// round trip: a peer on the local network precedes one behind an uplink, whatever its configured site.
#[derive(Debug)]
pub struct SourceSelector<P = ()> {
    candidates: Vec<(Rank<P>, LinkId)>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank<P> {
    is_silent: bool,
    priority: P,
    is_remote: bool,
}

impl SourceSelector {
    /// Ranks the open ones among `links`.
    pub fn new(peers: &Peers, links: impl IntoIterator<Item = LinkId>) -> Self {
        Self::with_priorities(peers, links.into_iter().map(|link| (link, ())))
    }
}

impl<P: Ord> SourceSelector<P> {
    /// Ranks the open ones among `links`. A lower priority value is better.
    pub fn with_priorities(peers: &Peers, links: impl IntoIterator<Item = (LinkId, P)>) -> Self {
        let rank_link = |(link, priority)| {
            let peer = peers.get(link)?;
            let rank = Rank {
                is_silent: peer.is_silent,
                priority,
                is_remote: !peer.estimate.is_local(),
            };
            Some((rank, link))
        };
        let mut candidates: Vec<_> = links.into_iter().filter_map(rank_link).collect();
        candidates.sort_unstable();
        Self { candidates }
    }

    /// Whether there is no candidate.
    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Whether `link` is a candidate.
    pub fn contains(&self, link: LinkId) -> bool {
        self.candidates.iter().any(|(_, other)| *other == link)
    }

    /// Among the candidates of the best rank, the one with the least `get_key`.
    pub fn select_best<K: Ord>(&self, get_key: impl Fn(LinkId) -> K) -> Option<LinkId> {
        let candidates = self.candidates.iter();
        let best = candidates.min_by_key(|(rank, link)| (rank, get_key(*link)));
        best.map(|(_, link)| *link)
    }

    /// The source for the next request of `tracker`. After a failure that is the next candidate in turn, so
    /// that every one is asked. Otherwise it is the same one, unless that is silent.
    pub fn select_next(&self, tracker: &RequestTracker) -> Option<LinkId> {
        let mut candidates = self.candidates.iter();
        let last = candidates.find(|(_, link)| Some(*link) == tracker.last_source());
        let next = match tracker.failure_count() {
            0 => last.filter(|(rank, _)| !rank.is_silent),
            _ => candidates.next(),
        };
        next.or(self.candidates.first()).map(|(_, link)| *link)
    }
}
