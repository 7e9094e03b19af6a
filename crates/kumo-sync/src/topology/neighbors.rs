//! Lets a relay share the uplink of another site on its LAN, as a truck does in a camp.
//!
//! A neighbor is a node of another site that may be on this LAN. A relay with a slow uplink, or none, dials
//! each neighbor once. If one has a route to a majority, the relay uses no much slower link to another site.
//! Only the end that dialed gives its uplink up, and the relay with the newer uplink dials first.

use std::time::Duration;

use super::{
    Group, LinkId, SiteId, Topology,
    dialer::Purpose,
    link_table::Link,
    targets::{Proximity, Target},
};

/// A link with a shorter round trip is never given up for a neighbor.
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A link is given up if its round trip is at least this many times the neighbor's.
const MIN_ROUND_TRIP_RATIO: u32 = 4;
/// A relay whose uplink is older dials no neighbors, so a camp keeps its uplink when a truck arrives.
const MAX_UPLINK_AGE: Duration = Duration::from_secs(300);
/// The delay of the dials to neighbors for each second of the uplink's age.
const DIAL_DELAY_PER_SECOND: Duration = Duration::from_millis(125);
/// How long a configured address with a slow round trip is not dialed as a neighbor.
const REMOTE_ADDRESS_DELAY: Duration = Duration::from_secs(600);
/// More configured devices than this are a list of the fleet, and dialing them would load the uplink.
const MAX_CONFIGURED_NEIGHBORS: usize = 32;

impl Topology {
    /// Reports a measured round trip of `link`. Report the first one before the next [`Self::poll_action`].
    pub fn set_round_trip(&mut self, now: Duration, link: LinkId, round_trip: Duration) {
        let Some(state) = self.links.get_mut(link) else {
            return;
        };
        // The minimum excludes queueing, so load does not move a route back and forth.
        if state.min_round_trip.is_some_and(|min| min <= round_trip) {
            return;
        }
        state.min_round_trip = Some(round_trip);
        if let Some(address) = &state.dialed
            && let Some(target) = self.targets.by_address.get_mut(address)
        {
            let is_remote =
                round_trip >= MIN_SLOW_ROUND_TRIP && target.proximity == Proximity::Possible;
            target.remote_until = is_remote.then_some(now + REMOTE_ADDRESS_DELAY);
            self.schedule_update();
        }
    }

    /// The round trip of `link`, if this node dialed it to a neighbor whose uplink it can share.
    fn get_neighbor_round_trip(&self, link: &Link) -> Option<Duration> {
        let target = self.targets.by_address.get(link.dialed.as_ref()?)?;
        let route = link.get_route(&self.members)?;
        let site = route.path.last()?.site;
        let is_usable = target.is_neighbor(self.node.site)
            && !link.has_looped
            && !self.stalled_peers.is_on_route(route)
            && route.group == Group::Majority
            && !route.contains(&self.node.key)
            && route.find_relay(site).is_some_and(|index| index <= 1)
            && site != SiteId::from_key(&link.peer);
        link.min_round_trip.filter(|_| is_usable)
    }

    /// With a usable neighbor, the links to other sites that are no route: the much slower ones, and those
    /// to devices whose uplink cannot be shared, from which this node would move on to a hub.
    pub(super) fn list_excluded_links(&self) -> Vec<LinkId> {
        let links = self.links.iter();
        let round_trips = links.filter_map(|(_, state)| self.get_neighbor_round_trip(state));
        let Some(round_trip) = round_trips.min() else {
            return Vec::new();
        };
        let limit = MIN_SLOW_ROUND_TRIP.max(round_trip * MIN_ROUND_TRIP_RATIO);
        let excluded_links = self.links.iter().filter(|(link, state)| {
            let is_detour = !self.members.confirmers.contains(&state.peer)
                && self.get_neighbor_round_trip(state).is_none();
            (is_detour || state.min_round_trip >= Some(limit))
                && self.get_peer_site(*link) != Some(self.node.site)
        });
        excluded_links.map(|(link, _)| link).collect()
    }

    /// Whether `link` may offer a shorter path that must not move the site's relay, through which this node reaches a majority.
    /// It is a link that a neighbor only measures, or the late result of a search for a hub.
    pub(super) fn is_unneeded_route(&self, link: LinkId, state: &Link) -> bool {
        let upstream = self.upstream.and_then(|link| self.links.get(link));
        let route = upstream.and_then(|link| link.get_route(&self.members));
        let is_from_device =
            state.dialed.is_none() && !self.members.confirmers.contains(&state.peer);
        (is_from_device || state.purpose == Some(Purpose::Hub))
            && self.get_peer_site(link) != Some(self.node.site)
            && route.is_some_and(|route| {
                route.group == Group::Majority
                    && route.find_relay(self.node.site).is_some()
                    && !self.stalled_peers.is_on_route(route)
                    && route.rank_for(&self.node, false).is_some()
            })
    }

    /// Whether the upstream link leads to a neighbor, and a link to a hub was measured as much slower.
    pub(super) fn is_sharing_uplink(&self) -> bool {
        let upstream = self.upstream.and_then(|link| self.links.get(link));
        upstream.is_some_and(|link| {
            link.replaces_uplink && self.get_neighbor_round_trip(link).is_some()
        })
    }

    /// Records the result of a route selection, before which `previous` was the upstream link.
    pub(super) fn update_neighbors(&mut self, now: Duration, previous: Option<LinkId>) {
        if let Some(state) = previous.and_then(|link| self.links.get_mut(link)) {
            let route = state.get_route(&self.members);
            state.has_looped |=
                state.replaces_uplink && route.is_some_and(|route| route.contains(&self.node.key));
        }
        let has_slow_hub = self.list_excluded_links().into_iter().any(|link| {
            (self.links.get(link)).is_some_and(|link| self.members.confirmers.contains(&link.peer))
        });
        if let Some(state) = self.upstream.and_then(|link| self.links.get_mut(link)) {
            state.replaces_uplink |= has_slow_hub;
        }
        // A new uplink suggests that this node has moved, or that its neighbors have a new uplink too.
        let uplink = (self.upstream.filter(|_| self.route.has_hub_uplink()))
            .map(|link| (link, self.is_mutual(link)));
        let previous_uplink = std::mem::replace(&mut self.last_uplink, uplink);
        let is_rebalance = previous_uplink.is_some()
            && (self.upstream.and_then(|link| self.links.get(link)?.purpose))
                == Some(Purpose::Shortcut);
        if uplink.is_some() && uplink != previous_uplink && !is_rebalance {
            for target in self.targets.by_address.values_mut() {
                target.is_unmeasured = target.remote_until.is_none_or(|time| now >= time);
            }
        }
    }

    /// If neighbors are to be dialed, the delay of the first dial and the least proximity to dial.
    pub(super) fn plan_neighbor_dials(&self, now: Duration) -> Option<(Duration, Proximity)> {
        if self.is_confirmer() || !self.is_relay() || self.is_sharing_uplink() {
            return None;
        }
        let mut delay = Duration::ZERO;
        if let Some(uplink) = self.upstream.and_then(|link| self.links.get(link)) {
            let age = now - uplink.connected_at;
            if age > MAX_UPLINK_AGE || uplink.min_round_trip? < MIN_SLOW_ROUND_TRIP {
                return None;
            }
            if uplink.received.is_some() {
                // The key separates two relays whose uplinks return together.
                let stagger = Duration::from_millis(self.node.key.0[0].into());
                delay = DIAL_DELAY_PER_SECOND * age.as_secs() as u32 + stagger;
            }
        }
        let targets = self.targets.iter_targets(false).map(|(_, target)| target);
        let mut neighbors = targets.filter(|target| target.is_neighbor(self.node.site));
        let is_configured = |target: &&Target| target.proximity == Proximity::Possible;
        let min_proximity = match neighbors.clone().filter(is_configured).count() {
            0..=MAX_CONFIGURED_NEIGHBORS => Proximity::Possible,
            _ => Proximity::Announced,
        };
        neighbors
            .any(|target| target.is_unmeasured && target.proximity >= min_proximity)
            .then_some((delay, min_proximity))
    }
}
