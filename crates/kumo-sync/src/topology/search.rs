//! Decides what a node searches for: its site's devices, a hub, or any other group.

use std::{collections::BTreeMap, time::Duration};

use super::{
    Address, Group, LinkId, LinkKind, Topology,
    dialer::{DialPlan, Purpose},
    link_table::Link,
    targets::{DialResult, Target},
};

/// How long a new relay that has an upstream link waits for the rest of its site to dial it, unless it is
/// bootstrapping. Without that link it does not wait, because each group of the site would open an uplink meanwhile.
const SITE_DELAY: Duration = Duration::from_secs(1);
/// How long a device with no hub waits for a relay of its site before it dials a hub itself.
const HUB_DELAY: Duration = Duration::from_millis(150);
/// How long an empty device dials nobody while a node of its site claims a route to a majority. It can verify
/// that only after downloading the membership from that node. A link to a hub costs the site's uplink about
/// 15 KB, which delays the site's confirmations if many devices start together.
const UNVERIFIED_ROUTE_DELAY: Duration = Duration::from_secs(15);
/// How long a device stays with a hub that has lost its majority before it dials other hubs.
const MINORITY_HUB_DELAY: Duration = Duration::from_secs(2);
/// How long a node with no majority dials only hubs and its own site.
const PROBE_DELAY: Duration = Duration::from_millis(2_500);
/// The further delay per known address: a large cluster that starts on one machine is slow.
const PROBE_DELAY_PER_ADDRESS: Duration = Duration::from_millis(4);
/// How long a relay with no hub leaves a new link to another site unused while its own site may be
/// merging, and how long the site's other devices do, which lets the relay go first.
const HOLD_TIME: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(250));
/// How long a node searches alone before it delegates the search to one device of its site.
const DELEGATION_DELAY: Duration = Duration::from_millis(1_500);
/// How long one device has the search, at least and at most, before the next one gets it.
const DELEGATION_PERIOD: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));
/// How long an uplink is kept before the preferred hub is dialed instead.
const REBALANCE_DELAY: Duration = Duration::from_secs(300);
/// The pause in dialing after an answer from which one end does not know the other as a member. A search that
/// is younger than four times this pauses for a quarter of its age.
const UNRECOGNIZED_DELAY: Duration = Duration::from_secs(1);
/// How long an empty device that has met another searches its site for a member before it dials a hub.
const EMPTY_SITE_HUB_DELAY: Duration = Duration::from_secs(1);

/// The timers of a node's search.
#[derive(Debug, Default)]
pub(super) struct Search {
    /// Since when this node has searched for a majority.
    started_at: Option<Duration>,
    /// The downstream link whose peer also searches.
    pub delegate: Option<LinkId>,
    /// It outlasts the search. A removed relay's search restarts with each link to a hub, before every device had its turn.
    last_delegate: Option<LinkId>,
    /// Whether this node is not enrolled, and has dialed another such node of its site.
    has_met_empty_peer: bool,
    next_delegation_at: Duration,
    rebalance_at: Duration,
}

impl Search {
    pub fn postpone_rebalance(&mut self, now: Duration) {
        self.rebalance_at = now + REBALANCE_DELAY;
    }
}

impl Topology {
    /// Whether this node searches on behalf of its site, which has no route to a majority.
    fn is_searching(&self) -> bool {
        let upstream = self.upstream.and_then(|link| self.links.get(link));
        let status = upstream.and_then(|link| link.received.as_ref());
        let route = status.and_then(|status| status.route.as_ref());
        self.route.group != Group::Majority
            && (self.is_relay()
                || route.is_some_and(|route| self.stalled_peers.is_on_route(route))
                || status.is_some_and(|status| status.delegates_search))
    }

    /// Until when `link` is not used as a route. When a partition heals, the dials of every group
    /// of a site complete together, and each group would open its own uplink before they merge.
    /// A probe may complete just before a dial to a hub, and would send the backlog through another camp.
    pub(super) fn get_hold_time(&self, link: &Link) -> Option<Duration> {
        let target = self.targets.by_address.get(link.dialed.as_ref()?)?;
        if !matches!(self.route.group, Group::Hubless(_))
            || target.site == Some(self.node.site)
            || link.kind.is_some()
        {
            return None;
        }
        let is_merging = self.dialer.has_dials(Purpose::Site)
            || self
                .links
                .iter()
                .any(|(_, other)| other.purpose == Some(Purpose::Site) && other.received.is_none());
        let is_detour = link.purpose == Some(Purpose::Probe) && self.dialer.has_dials(Purpose::Hub);
        match self.is_relay() && !is_detour {
            true => is_merging.then(|| link.connected_at + HOLD_TIME.0),
            false => Some(link.connected_at + HOLD_TIME.1),
        }
    }

    /// Lets one device of the site at a time search too, in case only this node's uplink is down.
    pub(super) fn delegate_search(&mut self, now: Duration) {
        // A stalled route has a working uplink, and another device would reach the same hubs.
        if !self.is_searching() || self.route.group == Group::STALLED {
            (self.search.started_at, self.search.delegate) = (None, None);
            self.search.has_met_empty_peer = false;
            return;
        }
        if self.search.started_at.is_none() {
            self.search.next_delegation_at = now + DELEGATION_DELAY;
        }
        let started_at = *self.search.started_at.get_or_insert(now);
        if now >= self.search.next_delegation_at {
            let devices = self.links.iter().filter_map(|(link, state)| {
                let is_local = self.get_peer_site(link) == Some(self.node.site);
                (is_local && state.kind == Some(LinkKind::Downstream)).then_some(link)
            });
            let previous = self.search.last_delegate;
            self.search.delegate = devices.min_by_key(|link| (Some(*link) <= previous, *link));
            self.search.last_delegate = self.search.delegate;
            let (min_period, max_period) = DELEGATION_PERIOD;
            let period = ((now - started_at) / 8).clamp(min_period, max_period);
            self.search.next_delegation_at = now + period;
        }
        self.schedule_update_at(self.search.next_delegation_at);
    }

    /// Slows the dials of a node that is not enrolled, or that is fetching the membership. One that is
    /// bootstrapping must find its site's relay before it downloads.
    pub(super) fn delay_dials_after_unrecognized(&mut self, now: Duration, link: LinkId) {
        if let Some(purpose) = self.links.get(link).and_then(|link| link.purpose)
            && !matches!(purpose, Purpose::Mesh | Purpose::Hub)
            && !self.is_mutual(link)
            && !self.members.is_bootstrapping
        {
            let age = (self.search.started_at).map_or(Duration::MAX, |time| now - time);
            let delay = UNRECOGNIZED_DELAY.min(age / 4);
            self.dialer.delay_purpose(purpose, now + delay);
        }
    }

    /// Reacts to the first status of a peer that does not know itself as a member. Empty devices often start
    /// together and cannot tell each other where their site's relay is, so the relay dials the others.
    pub(super) fn handle_empty_peer(&mut self, link: LinkId) {
        let Some(state) = self.links.get(link) else {
            return;
        };
        if !self.members.members.contains(&self.node.key) {
            self.search.has_met_empty_peer |= state.purpose == Some(Purpose::Site);
        } else if state.dialed.is_none()
            && self.members.members.contains(&state.peer)
            && !self.is_confirmer()
        {
            self.targets.forget_results(DialResult::Failed);
        }
    }

    pub(super) fn update_dials(&mut self, now: Duration) {
        if self.hubs.is_none() {
            self.hubs = Some(self.list_preferred_hubs());
        }
        let shortcut = self.find_shortcut(now);
        let mut purposes = self.list_purposes();
        if let Some(time) = self
            .find_unverified_route_deadline()
            .filter(|time| now < *time)
        {
            purposes.clear();
            self.schedule_update_at(time);
        }
        if shortcut.is_some() {
            purposes.insert(Purpose::Shortcut, Duration::ZERO);
        }
        let neighbor_plan = self.plan_neighbor_dials(now);
        purposes.extend(neighbor_plan.map(|(delay, _)| (Purpose::Neighbor, delay)));
        let is_probing = purposes.contains_key(&Purpose::Probe);
        let probe_times = is_probing.then(|| self.compute_probe_times(now));
        let suspended_hub = self.find_suspended_hub();
        let plan = DialPlan {
            suspended_hub,
            probe_times: probe_times.unwrap_or_default(),
            route: &self.route,
            purposes,
            shortcut,
            min_proximity: neighbor_plan.unwrap_or_default().1,
            hubs: self.hubs.as_deref().unwrap_or_default(),
            own_key: self.node.key,
            own_site: self.node.site,
            is_confirmer: self.members.confirmers.contains(&self.node.key),
            is_enrolled: self.members.members.contains(&self.node.key),
            is_relay: self.is_relay(),
            is_recovering_alone: self.members.is_recovering_alone,
            linked_peers: &self.links.by_peer,
        };
        let (targets, actions) = (&mut self.targets, &mut self.actions);
        if let Some(time) = self.dialer.update(now, &plan, targets, actions) {
            self.schedule_update_at(time);
        }
    }

    fn list_purposes(&self) -> BTreeMap<Purpose, Duration> {
        let mut purposes = BTreeMap::new();
        let is_searching = self.is_searching();
        if (is_searching && self.route.group != Group::STALLED)
            || self.lacks_confirmer_address()
            || self.members.is_recovering_alone
        {
            let address_count = self.targets.by_address.len() as u32;
            purposes.insert(
                Purpose::Probe,
                PROBE_DELAY + PROBE_DELAY_PER_ADDRESS * address_count,
            );
        }
        if self.is_confirmer() {
            purposes.insert(Purpose::Mesh, Duration::ZERO);
            return purposes;
        }
        if self.is_relay() {
            let has_upstream = self.upstream.is_some_and(|link| self.is_mutual(link));
            let delay = if has_upstream && !self.members.is_bootstrapping {
                SITE_DELAY
            } else {
                Duration::ZERO
            };
            purposes.insert(Purpose::Site, delay);
        }
        let is_uplink_confirmed = self.route.has_hub_uplink()
            && self.upstream.is_some_and(|link| self.is_mutual(link))
            && !self.is_upstream_overdue();
        if is_searching || (self.is_relay() && !is_uplink_confirmed && !self.is_sharing_uplink()) {
            let delay = match self.route.group {
                _ if self.is_upstream_overdue() => Duration::ZERO,
                Group::Minority(_) if self.route.has_hub_uplink() => MINORITY_HUB_DELAY,
                _ if self.search.has_met_empty_peer => EMPTY_SITE_HUB_DELAY,
                _ => HUB_DELAY,
            };
            purposes.insert(Purpose::Hub, delay);
        }
        purposes
    }

    /// Whether this confirmer has fewer addresses to dial for the mesh than it lacks links. Two confirmers that got
    /// their majority by inbound links would otherwise never dial each other.
    fn lacks_confirmer_address(&self) -> bool {
        if !self.is_confirmer() {
            return false;
        }
        let targets = || self.targets.by_address.values();
        let missing_count = (self.members.confirmers.iter())
            .filter(|key| **key != self.node.key && !self.links.by_peer.contains_key(key))
            .filter(|key| targets().all(|target| target.key != Some(**key)))
            .count();
        let is_candidate = |target: &&Target| target.is_hub && target.key.is_none();
        missing_count > 0 && missing_count > targets().filter(is_candidate).count()
    }

    /// Until when this node relies on a peer of its site that it does not know as a member yet, if it does.
    fn find_unverified_route_deadline(&self) -> Option<Duration> {
        let started_at = self.search.started_at?;
        let statuses = self
            .links
            .iter()
            .filter_map(|(_, link)| link.received.as_ref());
        let mut routes = statuses.filter_map(|status| status.route.as_ref());
        let has_route = !self.members.members.contains(&self.node.key)
            && routes.any(|route| {
                route.group == Group::Majority && route.find_relay(self.node.site).is_some()
            });
        has_route.then_some(started_at + UNVERIFIED_ROUTE_DELAY)
    }

    /// The address of a node that would be a better upstream peer than the current one.
    fn find_shortcut(&mut self, now: Duration) -> Option<Address> {
        if self.is_sharing_uplink() {
            return None;
        }
        if let Some(address) = self
            .find_takeover_address(now)
            .or_else(|| self.find_faster_hub(now))
        {
            return Some(address);
        }
        let upstream_index = self.route.path.len().checked_sub(2)?;
        if self.route.has_hub_uplink() {
            if now < self.search.rebalance_at {
                self.schedule_update_at(self.search.rebalance_at);
                return None;
            }
            return self.hubs.as_ref()?.first().cloned();
        }
        let index = match self.is_relay() {
            true => 0,
            false => self.route.find_relay(self.node.site)?,
        };
        let hop = self.route.path[..upstream_index].get(index)?;
        hop.address.clone()
    }
}
