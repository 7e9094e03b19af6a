//! A node's connections: which of them are needed, which are up, and which to close.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

use super::{
    Action, Address, Group, LinkId, LinkKind, MemberSet, Responsiveness, Status, Topology,
    dialer::Purpose,
    route::{Need, Route},
    targets::DialResult,
};

/// The most inbound connections from keys that are not known members.
pub const MAX_UNKNOWN_INBOUND_LINKS: usize = 24;
/// How long a connection to or from a key that is not a known member may last without progress of a bulk message.
pub const UNKNOWN_LINK_LIFETIME: Duration = Duration::from_secs(60);
/// The most connections that a node keeps to unknown keys that it dialed.
const MAX_UNKNOWN_OUTBOUND_LINKS: usize = 2;
/// How long an inbound connection from an unknown key lasts before a newer one may replace it.
const UNKNOWN_LINK_MIN_LIFETIME: Duration = Duration::from_secs(5);
/// How long a link that neither end needs is kept, in case a status in flight changes that.
const LINGER_TIME: Duration = Duration::from_millis(200);
/// Two connections between the same nodes that open within this time are simultaneous dials.
const SIMULTANEOUS_DIAL_TIME: Duration = Duration::from_secs(3);
/// How long a peer's first status may take before it counts as late.
const FIRST_STATUS_DELAY: Duration = Duration::from_secs(3);
/// A link that ends sooner than this counts as a failed dial.
const MIN_USEFUL_LIFETIME: Duration = Duration::from_secs(1);
/// The most links that a confirmer with no majority keeps to the devices of one better group.
const MAX_BRIDGE_LINKS: usize = 2;

/// One authenticated connection.
#[derive(Debug)]
pub(super) struct Link {
    pub peer: PublicKey,
    /// The address, if this node dialed.
    pub dialed: Option<Address>,
    pub purpose: Option<Purpose>,
    pub received: Option<Status>,
    /// Set once the link is up.
    pub kind: Option<LinkKind>,
    pub responsiveness: Responsiveness,
    pub min_round_trip: Option<Duration>,
    /// Whether this was the upstream link while a link to a hub was much slower.
    pub replaces_uplink: bool,
    /// Whether the peer's site gave its uplink up for this node's at the same time.
    pub has_looped: bool,
    sent: Option<Status>,
    pub connected_at: Duration,
    unknown_since: Option<Duration>,
    unneeded_since: Option<Duration>,
}

impl Link {
    /// The peer's route, if each end knows the other as a member.
    pub fn get_route(&self, members: &MemberSet) -> Option<&Route> {
        let route = self.received.as_ref()?.route.as_ref();
        route.filter(|_| members.members.contains(&self.peer))
    }

    /// The peer's group, if this link joins a confirmer with `route` to a device of a better one.
    fn find_better_group(&self, route: &Route, members: &MemberSet) -> Option<Group> {
        let other = self.get_route(members)?;
        let is_bridge = matches!(route.group, Group::Minority(_))
            && route.path.len() == 1
            && other.group < route.group
            && other.path.len() > 1
            && !other.contains(&route.path[0].key);
        is_bridge.then_some(other.group)
    }

    /// Whether the peer, or its first status, is so late that an equal route on another link is preferable.
    pub fn is_late(&self, now: Duration) -> bool {
        self.responsiveness != Responsiveness::Responsive
            || (self.received.is_none() && now > self.connected_at + FIRST_STATUS_DELAY)
    }

    pub fn get_dial_result(&self, now: Duration, members: &MemberSet) -> DialResult {
        if self.received.is_none() {
            DialResult::Failed
        } else if self.get_route(members).is_none() {
            match now < self.connected_at + UNKNOWN_LINK_MIN_LIFETIME {
                true => DialResult::Unrecognized,
                false => DialResult::Ended,
            }
        } else if self.kind.is_none() {
            DialResult::Redundant
        } else if now < self.connected_at + MIN_USEFUL_LIFETIME {
            DialResult::Failed
        } else {
            DialResult::Ended
        }
    }
}

/// Every connection of a node.
#[derive(Debug, Default)]
pub(super) struct LinkTable {
    by_id: BTreeMap<LinkId, Link>,
    /// The oldest connection of each peer.
    pub by_peer: BTreeMap<PublicKey, LinkId>,
}

impl LinkTable {
    pub fn insert(
        &mut self,
        now: Duration,
        link: LinkId,
        peer: PublicKey,
        dialed: Option<Address>,
        purpose: Option<Purpose>,
    ) {
        let state = Link {
            peer,
            dialed,
            purpose,
            received: None,
            kind: None,
            responsiveness: Responsiveness::Responsive,
            min_round_trip: None,
            replaces_uplink: false,
            has_looped: false,
            sent: None,
            connected_at: now,
            unknown_since: None,
            unneeded_since: None,
        };
        self.by_id.insert(link, state);
        self.by_peer.entry(peer).or_insert(link);
    }

    pub fn remove(&mut self, link: LinkId) -> Option<Link> {
        let state = self.by_id.remove(&link)?;
        let next = self.iter().find(|(_, other)| other.peer == state.peer);
        match next {
            Some((next, _)) => self.by_peer.insert(state.peer, next),
            None => self.by_peer.remove(&state.peer),
        };
        Some(state)
    }

    pub fn get(&self, link: LinkId) -> Option<&Link> {
        self.by_id.get(&link)
    }

    pub fn get_mut(&mut self, link: LinkId) -> Option<&mut Link> {
        self.by_id.get_mut(&link)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.by_id.iter().map(|(link, state)| (*link, state))
    }

    pub fn list_ids(&self) -> Vec<LinkId> {
        self.by_id.keys().copied().collect()
    }

    /// If the peer of `link` has another established connection, returns the one to close.
    ///
    /// Of simultaneous dials, both ends keep the one from the smaller key. Otherwise the newer
    /// connection wins, since the peer has given up on the older one.
    pub fn find_duplicate(&self, link: LinkId, own_key: PublicKey) -> Option<LinkId> {
        let state = self.get(link)?;
        let other = self.iter().find(|(other_link, other)| {
            let is_established = other.received.is_some() || other.kind.is_some();
            *other_link != link && other.peer == state.peer && is_established
        })?;
        let mut pair = [(link, state), other];
        pair.sort_by_key(|(link, state)| (state.connected_at, *link));
        let [(old_link, old), (new_link, new)] = pair;
        let is_simultaneous = old.dialed.is_some() != new.dialed.is_some()
            && new.connected_at < old.connected_at + SIMULTANEOUS_DIAL_TIME;
        let is_old_from_smaller_key = old.dialed.is_some() == (own_key < old.peer);
        match is_simultaneous && is_old_from_smaller_key {
            true => Some(new_link),
            false => Some(old_link),
        }
    }

    /// Returns a connection to an unknown key that is above the limit for its direction.
    fn find_excess_unknown(&self, now: Duration, members: &MemberSet) -> Option<LinkId> {
        let list_unknown = |is_outbound| {
            let links = self.by_id.iter().filter(move |(_, link)| {
                link.dialed.is_some() == is_outbound && !members.members.contains(&link.peer)
            });
            links.map(|(link, state)| (*link, state.unknown_since.unwrap_or(state.connected_at)))
        };
        if let Some((link, _)) = list_unknown(true).nth(MAX_UNKNOWN_OUTBOUND_LINKS) {
            // A link to an empty peer only lingers, and the newest may lead to a member.
            let is_empty = |link: &LinkId| {
                let status = self.by_id[link].received.as_ref();
                status.is_some_and(|status| !status.is_enrolled && status.route.is_none())
            };
            let mut links = list_unknown(true).map(|(link, _)| link);
            return Some(links.find(is_empty).unwrap_or(link));
        }
        let (newest, _) = list_unknown(false).nth(MAX_UNKNOWN_INBOUND_LINKS)?;
        let (oldest, idle_since) = list_unknown(false).min_by_key(|(_, time)| *time)?;
        match now >= idle_since + UNKNOWN_LINK_MIN_LIFETIME {
            true => Some(oldest),
            false => Some(newest),
        }
    }
}

impl Topology {
    /// Reports that a further part of a bulk message has arrived on `link`, which renews the lifetime of an
    /// unknown key's link.
    pub fn record_bulk_progress(&mut self, now: Duration, link: LinkId) {
        if let Some(time) = self
            .links
            .get_mut(link)
            .and_then(|state| state.unknown_since.as_mut())
        {
            *time = now;
        }
    }

    /// Sends changed statuses, reports changed kinds, and closes the links that are not needed.
    pub(super) fn update_links(&mut self, now: Duration) {
        while let Some(link) = self.links.find_excess_unknown(now, &self.members) {
            self.close_link(now, link);
        }
        let mut bridge_counts = BTreeMap::new();
        let mut links = self.links.list_ids();
        // The old upstream link is demoted before the new one is reported.
        links.sort_by_key(|link| self.upstream == Some(*link));
        for link in links {
            let (status, kind) = self.evaluate_link(now, link, &mut bridge_counts);
            match self.apply_evaluation(now, link, status, kind) {
                Some(close_time) if close_time <= now => self.close_link(now, link),
                Some(close_time) => self.schedule_update_at(close_time),
                None => {}
            }
        }
    }

    /// Returns the status to send on `link`, and its kind if either end needs it.
    fn evaluate_link(
        &self,
        now: Duration,
        link: LinkId,
        bridge_counts: &mut BTreeMap<Group, usize>,
    ) -> (Status, Option<LinkKind>) {
        let state = &self.links.by_id[&link];
        let is_member = self.members.members.contains(&state.peer);
        let is_mesh = self.is_confirmer() && self.members.confirmers.contains(&state.peer);
        let better_group = state.find_better_group(&self.route, &self.members);
        let is_bridge = better_group.is_some_and(|group| {
            let count = bridge_counts.entry(group).or_default();
            *count += 1;
            *count <= MAX_BRIDGE_LINKS
        });
        let is_enrolled = self.members.members.contains(&self.node.key);
        // Two devices that only repeated each other's need could alternate forever.
        let awaits_proof = (state.sent.as_ref())
            .is_some_and(|sent| sent.need == Need::Other && sent.route.is_none());
        let can_prove_membership = self.is_confirmer() || self.route.group == Group::Majority;
        let need = match &state.received {
            _ if self.upstream == Some(link) => Need::Upstream,
            None => Need::Undecided,
            Some(_) if is_mesh => Need::Other,
            // A peer that knows this node as a member may have the checkpoints that enrol itself.
            Some(status) if !is_member && status.route.is_some() => Need::Other,
            // A removed device may know none of the current members, which then prove their membership to it.
            Some(status)
                if !is_member
                    && is_enrolled
                    && status.is_enrolled
                    && (can_prove_membership || status.need == Need::Other || awaits_proof) =>
            {
                Need::Other
            }
            Some(_) if is_bridge => Need::Other,
            // The peer's next status reports this node's enrolment, sooner than another dial would.
            Some(status) if !is_enrolled && status.is_enrolled && status.route.is_none() => {
                Need::Undecided
            }
            Some(_) if self.get_hold_time(state).is_some_and(|time| now < time) => Need::Undecided,
            Some(_) => Need::None,
        };
        let peer_need = state.received.as_ref().map(|status| status.need);
        let kind = match (
            need,
            peer_need.filter(|need| is_member && need.keeps_link()),
        ) {
            (Need::Upstream, _) => Some(LinkKind::Upstream),
            (Need::Other, _) if is_mesh => Some(LinkKind::Mesh),
            (_, Some(Need::Upstream)) => Some(LinkKind::Downstream),
            (Need::Other, _) | (_, Some(_)) => Some(LinkKind::Lateral),
            _ => None,
        };
        let status = Status {
            need,
            route: is_member.then(|| self.build_announced_route()),
            is_enrolled,
            delegates_search: self.search.delegate == Some(link),
        };
        (status, kind)
    }

    /// This node's route, in the worst group that it can turn out to have. Before a hub's first status, its
    /// majority is only assumed. Announcing that would draw the site away from a real route to a minority, and
    /// make more devices dial hubs and assume the same.
    fn build_announced_route(&self) -> Route {
        let upstream = self.upstream.and_then(|link| self.links.get(link));
        let mut route = self.route.clone();
        if upstream.is_some_and(|link| link.received.is_none()) {
            route.group = Group::UNCONFIRMED;
        }
        route
    }

    /// Queues the actions for a changed `status` or `kind`, and returns when to close `link`.
    fn apply_evaluation(
        &mut self,
        now: Duration,
        link: LinkId,
        status: Status,
        kind: Option<LinkKind>,
    ) -> Option<Duration> {
        let has_local_upstream = (!self.is_relay() || self.is_sharing_uplink())
            && self.get_peer_site(link) != Some(self.node.site);
        let state = self.links.get_mut(link)?;
        let was_upstream = state.kind == Some(LinkKind::Upstream);
        let (is_unknown, is_decided) = (status.route.is_none(), status.need != Need::Undecided);
        if state.sent.as_ref() != Some(&status) {
            state.sent = Some(status.clone());
            self.actions.push_back(Action::SendStatus(link, status));
        }
        let reported_kind = kind.or(state.kind.and(Some(LinkKind::Lateral)));
        if let Some(kind) = reported_kind.filter(|kind| state.kind != Some(*kind)) {
            let peer = state.peer;
            self.actions.push_back(match state.kind.replace(kind) {
                None => Action::LinkUp { link, peer, kind },
                Some(_) => Action::LinkKindChanged(link, kind),
            });
        }
        let peer_need = state.received.as_ref().map(|status| status.need);
        let is_unneeded =
            is_decided && kind.is_none() && peer_need.is_some_and(|need| need != Need::Undecided);
        state.unneeded_since = is_unneeded.then(|| state.unneeded_since.unwrap_or(now));
        state.unknown_since = is_unknown.then(|| state.unknown_since.unwrap_or(now));
        // A second uplink of the site would transfer everything a second time meanwhile.
        let linger_time = if was_upstream && has_local_upstream {
            Duration::ZERO
        } else {
            LINGER_TIME
        };
        let linger_end = state.unneeded_since.map(|time| time + linger_time);
        linger_end.or(state.unknown_since.map(|time| time + UNKNOWN_LINK_LIFETIME))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::SiteId;

    #[test]
    fn two_devices_that_know_each_other_as_non_members_stop_exchanging_statuses() {
        let (now, link, key) = (Duration::ZERO, LinkId(0), PublicKey([1; 32]));
        let members = MemberSet {
            members: [key].into_iter().collect(),
            ..Default::default()
        };
        let mut topology = Topology::new(key, SiteId::from_name("camp"), members);
        topology.handle_connected(now, link, PublicKey([2; 32]), None);
        let mut sent_needs = Vec::new();
        for need in [Need::Other, Need::None, Need::Other, Need::None] {
            let status = Status {
                need,
                route: None,
                is_enrolled: true,
                delegates_search: false,
            };
            topology.handle_status(now, link, status);
            while let Some(action) = topology.poll_action(now) {
                if let Action::SendStatus(_, status) = action {
                    sent_needs.push(status.need);
                }
            }
        }
        assert_eq!(sent_needs, [Need::Other]);
    }
}
