//! Avoids a peer that announces a route to a majority, but through which this node makes no progress.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

use super::{Group, LinkId, Topology, route::Route};
use crate::fetch::Backoff;

/// How long a stalled peer is avoided after it was last the upstream peer. It doubles with each stall.
const AVOIDANCE_DURATION: Backoff = Backoff::new(Duration::from_secs(60), Duration::from_secs(600));

#[derive(Debug, Default)]
pub(super) struct StalledPeers {
    stall_counts: BTreeMap<PublicKey, u32>,
    /// Until when each peer is avoided, or `Duration::MAX` while it is the upstream peer.
    expiry_times: BTreeMap<PublicKey, Duration>,
}

impl StalledPeers {
    /// Whether `route` passes through an avoided peer.
    pub fn is_on_route(&self, route: &Route) -> bool {
        self.expiry_times.keys().any(|key| route.contains(key))
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.expiry_times.retain(|_, time| now < *time);
    }

    /// Starts the timer of each peer other than `upstream_peer`, and returns the next expiry.
    pub fn schedule_expiry(
        &mut self,
        now: Duration,
        upstream_peer: Option<PublicKey>,
    ) -> Option<Duration> {
        for (key, time) in &mut self.expiry_times {
            if *time == Duration::MAX && upstream_peer != Some(*key) {
                *time = now + AVOIDANCE_DURATION.compute_delay(self.stall_counts[key] - 1);
            }
        }
        self.expiry_times
            .values()
            .copied()
            .filter(|time| *time < Duration::MAX)
            .min()
    }
}

impl Topology {
    /// Reports whether this node makes no progress through `link`. It then dials the hubs, and prefers any route
    /// to a majority that avoids the link's peer. The link stays until there is one.
    pub fn set_link_stalled(&mut self, link: LinkId, is_stalled: bool) {
        let Some(state) = self.links.get(link) else {
            return;
        };
        let (peer, route) = (state.peer, state.get_route(&self.members));
        // With any other route, this node searches already. A relay that is stalled itself delegates no search.
        if route.is_none_or(|route| ![Group::Majority, Group::STALLED].contains(&route.group)) {
            return;
        }
        let stalled = &mut self.stalled_peers;
        if is_stalled {
            let is_new = stalled.expiry_times.insert(peer, Duration::MAX) != Some(Duration::MAX);
            *stalled.stall_counts.entry(peer).or_default() += u32::from(is_new);
        } else if stalled.stall_counts.remove(&peer).is_some() {
            stalled.expiry_times.remove(&peer);
        } else {
            return;
        }
        self.schedule_update();
    }
}
