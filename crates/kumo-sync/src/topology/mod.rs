//! Decides which peers a node dials and which links it keeps.
//!
//! Confirmers form a full mesh. Every other node picks at most one upstream link by a path-vector
//! protocol, whose ranking makes one node of each site its relay. Nodes whose route does not reach
//! a confirmer majority keep searching, so any nodes that can reach each other end up connected.
//!
//! [`Topology`] does no I/O. Its driver opens connections, carries [`Status`] values, detects dead
//! links, and calls [`Topology::poll_action`] after every input and at
//! [`Topology::next_deadline`].

mod clones;
mod dialer;
mod link;
mod link_table;
mod neighbors;
mod preferences;
mod probe_budget;
mod refusals;
mod route;
mod search;
mod stalled_peers;
mod targets;

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::PublicKey;

pub use clones::CloneDetector;
pub use link::{Address, Lane, LinkId, LinkKind, MemberSet, ObservedKeys, Responsiveness};
pub use link_table::{MAX_UNKNOWN_INBOUND_LINKS, UNKNOWN_LINK_LIFETIME};
pub use route::{Group, MAX_PATH_LENGTH, SiteId, Status};
pub use targets::AddressSource;

use dialer::{Dialer, Purpose};
use link_table::LinkTable;
use preferences::Preferences;
use probe_budget::ProbeBudget;
use route::{Hop, Route, abbreviate_key};
use search::Search;
use stalled_peers::StalledPeers;
use targets::{DialResult, Targets};

/// What the driver of a [`Topology`] must do, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect to `address`, and report [`Topology::handle_connected`] or
    /// [`Topology::handle_dial_failed`]. At most one dial per address is in flight.
    Dial {
        /// The address.
        address: Address,
        /// Whether to retry often, so that the dial completes soon after a partition heals.
        is_urgent: bool,
    },
    /// Abandon the dial to this address, and report nothing about it.
    CancelDial(Address),
    /// Send the status, ahead of any message that is sent on the link later.
    SendStatus(LinkId, Status),
    /// Close the connection.
    Close(LinkId),
    /// The link may now carry messages. Most probes never get this far.
    LinkUp {
        /// The link.
        link: LinkId,
        /// The peer's key.
        peer: PublicKey,
        /// What the peer is to this node.
        kind: LinkKind,
    },
    /// The kind of a link that is up has changed.
    LinkKindChanged(LinkId, LinkKind),
    /// A link that was up has ended.
    LinkDown(LinkId),
}

/// One node's choice of links.
#[derive(Debug)]
pub struct Topology {
    node: Hop,
    configured_site: SiteId,
    is_cloned: bool,
    /// The uplinks that another process with this key has displaced before they were of use.
    displaced_uplink_count: u32,
    process_nonce: [u8; 8],
    members: MemberSet,
    route: Route,
    upstream: Option<LinkId>,
    /// The upstream link at the last update if it led to a hub, and whether it was mutual.
    last_uplink: Option<(LinkId, bool)>,
    links: LinkTable,
    non_members: BTreeSet<PublicKey>,
    targets: Targets,
    /// The hubs' addresses, most preferred first. `None` after a change to `targets`.
    hubs: Option<Vec<Address>>,
    dialer: Dialer,
    preferences: Preferences,
    probe_budget: ProbeBudget,
    search: Search,
    stalled_peers: StalledPeers,
    actions: VecDeque<Action>,
    deadline: Option<Duration>,
}

impl Topology {
    /// Creates the state of a node with no links and no addresses.
    pub fn new(key: PublicKey, site: SiteId, members: MemberSet) -> Self {
        let node = Hop {
            key,
            site,
            address: None,
            yields_uplink: members.is_bootstrapping,
        };
        Self {
            route: Route::start_group(node.clone()),
            node,
            configured_site: site,
            is_cloned: false,
            displaced_uplink_count: 0,
            process_nonce: [0; 8],
            members,
            upstream: None,
            last_uplink: None,
            links: LinkTable::default(),
            non_members: BTreeSet::new(),
            targets: Targets::new(key, site),
            hubs: None,
            dialer: Dialer::default(),
            preferences: Preferences::default(),
            probe_budget: ProbeBudget::default(),
            search: Search::default(),
            stalled_peers: StalledPeers::default(),
            actions: VecDeque::new(),
            deadline: Some(Duration::ZERO),
        }
    }

    /// Sets the address at which peers reach this node.
    pub fn set_own_address(&mut self, address: Address) {
        let (key, site) = (self.node.key, self.configured_site);
        self.add_address(&address, AddressSource::Member { key, site });
        self.node.address = Some(address);
    }

    /// Adds an address that can be dialed.
    pub fn add_address(&mut self, address: &Address, source: AddressSource) {
        self.targets.add(address, source, &self.members);
        self.hubs = None;
        self.schedule_update();
    }

    /// Ignores new addresses from now on, so that only those added so far are dialed.
    pub fn restrict_addresses(&mut self) {
        self.targets.is_restricted = true;
    }

    /// Replaces the members and confirmers.
    pub fn set_members(&mut self, members: MemberSet) {
        if members != self.members {
            self.members = members;
            self.set_yielded_at(self.preferences.yielded_at);
            self.update_site();
            self.targets.reclassify(&self.members);
            self.targets.forget_results(DialResult::Unrecognized);
            self.targets.refusals = Default::default();
            if self.members.is_bootstrapping {
                // The new members are empty devices that have just started, perhaps of this site.
                self.targets.forget_results(DialResult::Failed);
                self.dialer.resume_purpose(Purpose::Site);
            }
            self.hubs = None;
            for link in self.links.list_ids() {
                self.learn_route_addresses(link);
            }
            self.schedule_update();
        }
    }

    /// Sets the random value that distinguishes this process from others with its key.
    pub fn set_process_nonce(&mut self, process_nonce: [u8; 8]) {
        self.process_nonce = process_nonce;
    }

    /// Reports whether another process uses this node's key. The two displace each other's links, so a device then
    /// relays for nobody.
    pub fn set_cloned(&mut self, is_cloned: bool) {
        if std::mem::replace(&mut self.is_cloned, is_cloned) != is_cloned {
            self.displaced_uplink_count = 0;
            self.update_site();
            self.schedule_update();
        }
    }

    /// A site whose relay leaves it chooses another one, and needs no newer protocol for that.
    fn update_site(&mut self) {
        let leaves_site = self.members.is_disk_full
            || self.members.needs_history
            || (self.is_cloned && !self.is_confirmer());
        self.node.site = match leaves_site {
            true => SiteId::from_key(&self.node.key),
            false => self.configured_site,
        };
    }

    /// The current members and confirmers.
    pub fn members(&self) -> &MemberSet {
        &self.members
    }

    /// One of the confirmers that the route reaches, if they are no majority.
    pub fn find_minority_confirmer(&self) -> Option<PublicKey> {
        match self.route.group {
            Group::Minority(_) if self.route.group != Group::UNCONFIRMED => {
                Some(self.route.path[0].key)
            }
            _ => None,
        }
    }

    /// Whether the upstream link leads to a confirmer that answers, with or without a majority.
    pub fn has_hub_route(&self) -> bool {
        self.upstream.is_some() && self.route.group < Group::UNCONFIRMED
    }

    /// Whether this node is a relay that reaches no other site, and none of three or more hubs. Its packets then
    /// probably end before any metered link.
    pub fn is_uplink_down(&self) -> bool {
        let is_local = |(link, _)| {
            self.get_peer_site(link)
                .is_none_or(|site| site == self.node.site)
        };
        self.route.group == Group::Hubless(self.node.key)
            && self.members.confirmers.len() >= 3
            && self.links.iter().all(is_local)
    }

    /// On a member, the connected keys that are not known as members.
    pub fn non_members(&self) -> &BTreeSet<PublicKey> {
        &self.non_members
    }

    /// The group that this node is connected to.
    pub fn group(&self) -> Group {
        self.route.group
    }

    /// Whether each end of `link` knows the other as a member.
    pub fn is_mutual(&self, link: LinkId) -> bool {
        self.get_peer_site(link).is_some()
    }

    /// The site of the peer of `link`, if each end knows the other as a member.
    pub fn get_peer_site(&self, link: LinkId) -> Option<SiteId> {
        let route = self.links.get(link)?.get_route(&self.members)?;
        route.path.last().map(|hop| hop.site)
    }

    /// Whether the node at `address` is known or assumed to be a hub, and does not share a named site with this node.
    pub fn is_remote_hub(&self, address: &Address) -> bool {
        let has_site = self.node.site != SiteId::from_name("");
        (self.targets.by_address.get(address)).is_some_and(|target| {
            target.is_hub && !(has_site && target.site == Some(self.node.site))
        })
    }

    /// Reports an authenticated connection: the result of the dial to `dialed`, or an inbound one.
    pub fn handle_connected(
        &mut self,
        now: Duration,
        link: LinkId,
        peer: PublicKey,
        dialed: Option<Address>,
    ) {
        let purpose = dialed.as_ref().and_then(|address| {
            self.targets.identify(address, peer, None, &self.members);
            self.hubs = None;
            self.dialer.finish_dial(address)
        });
        if peer == self.node.key {
            self.actions.push_back(Action::Close(link));
        } else {
            self.links.insert(now, link, peer, dialed, purpose);
        }
        self.schedule_update();
    }

    /// Reports that the dial to `address` was refused or timed out.
    pub fn handle_dial_failed(&mut self, now: Duration, address: &Address) {
        self.dialer.finish_dial(address);
        self.targets.record_result(now, address, DialResult::Failed);
        self.set_refusing(now, address, false);
        self.schedule_update();
    }

    /// Reports a status from the peer of `link`.
    pub fn handle_status(&mut self, now: Duration, link: LinkId, status: Status) {
        let Some(state) = self.links.get_mut(link) else {
            return;
        };
        let is_valid = status.route.as_ref().is_none_or(|route| {
            let last_key = route.path.last().map(|hop| hop.key);
            route.path.len() <= MAX_PATH_LENGTH
                && route.mesh.len() <= usize::from(u8::MAX)
                && last_key == Some(state.peer)
        });
        if !is_valid {
            return self.close_link(now, link);
        }
        let is_empty_peer = !status.is_enrolled;
        let is_first = state.received.replace(status).is_none();
        self.learn_route_addresses(link);
        self.update_refusal(now, link);
        if is_first {
            self.delay_dials_after_unrecognized(now, link);
            if is_empty_peer {
                self.handle_empty_peer(link);
            }
            while let Some(loser) = self.links.find_duplicate(link, self.node.key) {
                self.close_link(now, loser);
            }
        }
        self.schedule_update();
    }

    /// Reports whether the peer of `link` answers. A relay whose hub is overdue dials other hubs, and once that hub is
    /// silent the whole site searches. The link stays unless another route appears, so a short outage loses nothing.
    pub fn set_responsiveness(&mut self, link: LinkId, responsiveness: Responsiveness) {
        if let Some(state) = self.links.get_mut(link) {
            state.responsiveness = responsiveness;
            self.schedule_update();
        }
    }

    /// Reports that the connection of `link` has ended.
    pub fn handle_closed(&mut self, now: Duration, link: LinkId) {
        let is_mutual = self.is_mutual(link);
        let Some(state) = self.links.remove(link) else {
            return;
        };
        self.update_refusal_after_close(now, &state);
        if state.kind.is_some() {
            self.actions.push_back(Action::LinkDown(link));
        }
        if self.is_cloned && state.kind == Some(LinkKind::Upstream) {
            self.displaced_uplink_count +=
                u32::from(now < state.connected_at + clones::MIN_UPLINK_LIFETIME);
            let delay =
                clones::compute_redial_delay(self.process_nonce, link, self.displaced_uplink_count);
            self.dialer.pause_until(now + delay);
        }
        if self.is_confirmer() && state.kind == Some(LinkKind::Lateral) && is_mutual {
            // The link may have been the only one to a better group.
            self.restart_probing();
        }
        if let Some(address) = &state.dialed {
            let result = match self.links.by_peer.contains_key(&state.peer) {
                true => DialResult::Ended,
                false => state.get_dial_result(now, &self.members),
            };
            self.targets.record_result(now, address, result);
            let is_probe = state.purpose == Some(Purpose::Probe)
                || (state.purpose == Some(Purpose::Hub) && !self.is_relay());
            if result == DialResult::Redundant && is_probe {
                self.probe_budget
                    .charge_probe(now, self.compute_probe_interval());
            }
        }
        self.schedule_update();
    }

    /// Returns the next action that is due at `now`.
    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        while self.deadline.is_some_and(|deadline| deadline <= now) {
            self.deadline = None;
            self.stalled_peers.remove_expired(now);
            self.remove_expired_hub_reports(now);
            self.select_route(now);
            let upstream_peer = self
                .upstream
                .and_then(|link| Some(self.links.get(link)?.peer));
            if let Some(time) = self.stalled_peers.schedule_expiry(now, upstream_peer) {
                self.schedule_update_at(time);
            }
            self.delegate_search(now);
            self.update_links(now);
            let (keys, members) = (self.links.by_peer.keys().copied(), &self.members.members);
            self.non_members = keys
                .filter(|key| members.contains(&self.node.key) && !members.contains(key))
                .collect();
            self.update_dials(now);
            let hold_times = self
                .links
                .iter()
                .filter_map(|(_, state)| self.get_hold_time(state));
            if let Some(time) = hold_times.filter(|time| *time > now).min() {
                self.schedule_update_at(time);
            }
        }
        self.actions.pop_front()
    }

    /// When to call [`Self::poll_action`] again if there is no input.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    fn schedule_update(&mut self) {
        self.deadline = Some(Duration::ZERO);
    }

    fn schedule_update_at(&mut self, time: Duration) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    fn close_link(&mut self, now: Duration, link: LinkId) {
        self.actions.push_back(Action::Close(link));
        self.handle_closed(now, link);
    }

    fn is_upstream_overdue(&self) -> bool {
        let upstream = self.upstream.and_then(|link| self.links.get(link));
        upstream.is_some_and(|link| link.responsiveness != Responsiveness::Responsive)
    }

    fn is_confirmer(&self) -> bool {
        self.members.confirmers.contains(&self.node.key)
    }

    /// Whether this node has no upstream peer in its own site.
    pub fn is_relay(&self) -> bool {
        self.route.find_relay(self.node.site) == Some(self.route.path.len() - 1)
    }

    fn learn_route_addresses(&mut self, link: LinkId) {
        let Some(state) = self.links.get(link) else {
            return;
        };
        let path = state.get_route(&self.members).map(|route| &route.path);
        for hop in path.into_iter().flatten() {
            let (key, site) = (hop.key, hop.site);
            if let Some(address) = &hop.address
                && key != self.node.key
                && self.members.members.contains(&key)
            {
                let source = AddressSource::Member { key, site };
                self.targets.add(address, source, &self.members);
            }
            if let Some(address) = state.dialed.as_ref().filter(|_| key == state.peer) {
                self.targets
                    .identify(address, key, Some(site), &self.members);
            }
            self.hubs = None;
        }
    }

    fn restart_probing(&mut self) {
        self.targets.forget_results(DialResult::Redundant);
        self.probe_budget = ProbeBudget::default();
    }

    fn select_route(&mut self, now: Duration) {
        let (upstream, route) = match self.is_confirmer() {
            true => (None, self.build_confirmer_route()),
            false => self.select_device_route(now),
        };
        if route.group != self.route.group {
            // Peers that were in this node's group may not be in the new one.
            self.restart_probing();
        }
        if upstream != self.upstream {
            self.search.postpone_rebalance(now);
        }
        let previous = self.upstream;
        (self.upstream, self.route) = (upstream, route);
        self.update_neighbors(now, previous);
    }

    fn build_confirmer_route(&self) -> Route {
        let confirmers = &self.members.confirmers;
        let mesh = confirmers.iter().filter(|key| {
            let link = self
                .links
                .by_peer
                .get(key)
                .and_then(|link| self.links.get(*link));
            // A confirmer that does not know this node as a member may have removed it.
            **key == self.node.key
                || link.is_some_and(|link| link.get_route(&self.members).is_some())
        });
        let group = match mesh.clone().next() {
            _ if self.members.is_disk_full => Group::Minority(self.node.key),
            Some(smallest) if mesh.count() <= confirmers.len() / 2 => Group::Minority(*smallest),
            _ => Group::Majority,
        };
        let is_in_group = |key: &&PublicKey| {
            let link = self.links.by_peer.get(key);
            let route = link.and_then(|link| self.links.get(*link)?.get_route(&self.members));
            group != Group::Majority
                && (**key == self.node.key || route.is_some_and(|route| route.group == group))
        };
        let mesh = confirmers.iter().filter(is_in_group).map(abbreviate_key);
        let (path, mesh) = (vec![self.node.clone()], mesh.collect());
        Route { group, path, mesh }
    }

    fn select_device_route(&self, now: Duration) -> (Option<LinkId>, Route) {
        let is_relay = self.is_relay() || self.is_taking_over(now);
        let excluded_links = self.list_excluded_links();
        let candidates = self.links.iter().filter_map(|(link, state)| {
            if excluded_links.contains(&link)
                || self.is_unneeded_route(link, state)
                || self.get_hold_time(state).is_some_and(|time| now < time)
            {
                return None;
            }
            let mut route = match state.get_route(&self.members) {
                Some(route) => Cow::Borrowed(route),
                None => Cow::Owned(self.assume_hub_route(link)?),
            };
            if route.group == Group::Majority && self.stalled_peers.is_on_route(&route) {
                route.to_mut().group = Group::STALLED;
            }
            if state.responsiveness == Responsiveness::Silent && route.group < Group::UNCONFIRMED {
                let route = route.to_mut();
                (route.group, route.mesh) = (Group::UNCONFIRMED, Vec::new());
            }
            let rank = route.rank_for(&self.node, is_relay)?;
            // Between equal routes, only a deliberate move to the preferred hub is worth a change.
            let is_rebalance = state.purpose == Some(Purpose::Shortcut);
            let rebalanced_at = Reverse(is_rebalance.then_some(state.connected_at));
            let is_current = self.upstream == Some(link);
            let is_late = state.is_late(now);
            let is_slow = self.is_slow_hub(&state.peer);
            Some((
                (rank, is_late, is_slow, rebalanced_at, !is_current),
                link,
                route,
            ))
        });
        match candidates.min_by_key(|(order, ..)| *order) {
            Some((_, link, route)) => (Some(link), route.extend(self.node.clone())),
            None => (None, Route::start_group(self.node.clone())),
        }
    }

    /// The route that a hub is expected to announce on `link`. A device with no hub, or an overdue one, uses the
    /// link at once, which saves one round trip.
    fn assume_hub_route(&self, link: LinkId) -> Option<Route> {
        let state = self.links.get(link)?;
        let has_no_hub =
            matches!(self.route.group, Group::Hubless(_)) || self.is_upstream_overdue();
        let is_expected = state.received.is_none()
            && (has_no_hub || self.upstream == Some(link))
            && self.members.confirmers.contains(&state.peer)
            && self.links.by_peer.get(&state.peer) == Some(&link);
        let address = state.dialed.as_ref().filter(|_| is_expected)?;
        let hub = Hop {
            key: state.peer,
            site: self.targets.by_address.get(address)?.site?,
            address: None,
            yields_uplink: false,
        };
        Some(Route {
            group: Group::Majority,
            path: vec![hub],
            mesh: Vec::new(),
        })
    }
}
