//! Learns whether the site's uplink is thin or has short contacts, and then keeps its connection and its hub.

use std::{path::Path, time::Duration};

use kumo_sync::topology::{Address, Group, LinkId, LinkKind, SiteId};
use serde::{Deserialize, Serialize};

use super::{Engine, Link};
use crate::{
    connection::Command,
    connector::{Deferral, DialOptions},
    hint_file::HintFile,
    multipath::message::{Constraints, UplinkMessage},
};

const FILE_NAME: &str = "uplink";
/// A contact is short if it lasts less than the first time, and the outage after it at least the second. A failover is faster.
const SHORT_CONTACT_LIMITS: (Duration, Duration) =
    (Duration::from_secs(120), Duration::from_secs(8));
/// An uplink has short contacts after this many in a row, and until one lasts [`MIN_LONG_CONTACT`].
const MIN_SHORT_CONTACT_COUNT: u32 = 2;
const MIN_LONG_CONTACT: Duration = Duration::from_secs(300);
/// With a shorter round trip, a new connection takes little of a contact.
const MIN_COSTLY_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The [`Deferral::delay`] of a relay with a thin uplink, whose queue may delay the answer of its hub by that much.
const THIN_DEFERRAL_DELAY: Duration = Duration::from_secs(3);
/// The same for another device, and for a peer that is no hub. It covers the relay's deferral and handshake.
const LAST_RESORT_DEFERRAL_DELAY: Duration = Duration::from_secs(12);

/// What outlasts the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Profile {
    constraints: Constraints,
    /// The hub of a constrained uplink, if that was this node's.
    hub: Option<Address>,
}

/// The periods in which a relay's uplink answers.
#[derive(Debug, Default)]
struct Contacts {
    started_at: Option<Duration>,
    /// When the last contact ended, if it was short.
    short_contact_end: Option<Duration>,
    short_count: u32,
}

impl Contacts {
    /// Records whether the uplink answers at `now`. Returns whether its contacts are short, if that has just been shown.
    fn record_state(&mut self, now: Duration, has_contact: bool) -> Option<bool> {
        let (max_duration, min_outage) = SHORT_CONTACT_LIMITS;
        match (self.started_at, has_contact) {
            (None, true) => {
                self.started_at = Some(now);
                let ended_at = self.short_contact_end.take()?;
                self.short_count += u32::from(now >= ended_at + min_outage);
                (self.short_count >= MIN_SHORT_CONTACT_COUNT).then_some(true)
            }
            (Some(started_at), false) => {
                self.started_at = None;
                self.short_contact_end = (now < started_at + max_duration).then_some(now);
                self.short_count *= u32::from(self.short_contact_end.is_some());
                (now >= started_at + MIN_LONG_CONTACT).then_some(false)
            }
            _ => None,
        }
    }
}

/// What the site's earlier uplinks have shown.
pub(super) struct UplinkHistory {
    profile: Profile,
    file: Option<HintFile>,
    contacts: Contacts,
    /// Whether the node had a persistent uplink at the last update.
    is_suspendable: bool,
}

impl UplinkHistory {
    /// Reads the file beside `address_file`.
    pub fn load(address_file: Option<&Path>) -> Self {
        let file = address_file.map(|path| HintFile::new(path.with_file_name(FILE_NAME)));
        Self {
            profile: file
                .as_ref()
                .and_then(HintFile::read_value)
                .unwrap_or_default(),
            file,
            contacts: Contacts::default(),
            is_suspendable: false,
        }
    }

    /// Whether the last contact was short, and the present one may be.
    pub fn expects_outage(&self, now: Duration) -> bool {
        let Contacts {
            started_at,
            short_count,
            ..
        } = self.contacts;
        short_count > 0 && started_at.is_none_or(|time| now < time + SHORT_CONTACT_LIMITS.0)
    }

    pub fn get_constraints(&self) -> Constraints {
        self.profile.constraints
    }
}

impl Engine {
    fn find_uplink(&self) -> Option<(LinkId, &Link)> {
        let mut links = self.links.iter().map(|(link, state)| (*link, state));
        links.find(|(_, state)| state.kind == Some(LinkKind::Upstream) && state.settings.is_to_hub)
    }

    pub(super) fn update_constraints(&mut self, now: Duration) {
        let reservation = &self.connector.race.reservation;
        match self.find_uplink() {
            // Until the hub's first status, its majority is only assumed, and its handshake may need the link again.
            Some((link, state)) if !self.topology.is_mutual(link) => {
                reservation.extend_from(self.started_at + state.opened_at + state.get_round_trip());
            }
            _ if self.topology.group() == Group::Majority => reservation.reset(),
            _ => {}
        }
        let has_contact = self.find_uplink().is_some_and(|(_, state)| {
            !state.is_silent && state.get_round_trip() >= MIN_COSTLY_ROUND_TRIP
        });
        let has_short_contacts = self.uplink_history.contacts.record_state(now, has_contact);
        let mut profile = self.uplink_history.profile.clone();
        let constraints = &mut profile.constraints;
        constraints.has_short_contacts =
            has_short_contacts.unwrap_or(constraints.has_short_contacts);
        // The hub's first status is not awaited: on a thin link, other handshakes can delay it for longer than a contact lasts.
        let uplink = self.find_uplink().map(|(link, state)| {
            // A link that has carried little does not show that the uplink has become faster.
            constraints.is_thin = state.is_thin || (constraints.is_thin && !state.is_fast);
            constraints.has_short_contacts &= state.get_round_trip() >= MIN_COSTLY_ROUND_TRIP;
            profile.hub = state
                .dialed
                .clone()
                .filter(|_| constraints.is_constrained());
            link
        });
        self.set_profile(profile);
        self.announce_constraints(uplink);
        let is_suspendable = self.has_persistent_uplink();
        self.topology.set_persistent_uplink(is_suspendable);
        let was_suspendable =
            std::mem::replace(&mut self.uplink_history.is_suspendable, is_suspendable);
        if was_suspendable && uplink.is_none() && self.topology.is_relay() {
            // Those dials have deferred to the connection that has ended.
            self.restart_dials();
        }
    }

    fn has_persistent_uplink(&self) -> bool {
        (self.find_uplink()).is_some_and(|(_, state)| state.is_quic && state.settings.is_persistent)
    }

    fn announce_constraints(&mut self, uplink: Option<LinkId>) {
        if self.is_confirmer() || !self.topology.is_relay() {
            return;
        }
        let constraints = self.uplink_history.get_constraints();
        let is_recipient =
            |link: &LinkId| Some(*link) == uplink || self.is_site_link(*link, LinkKind::Downstream);
        for link in Vec::from_iter(self.links.keys().copied().filter(is_recipient)) {
            // A hub of release 0.4.0 closes a silent connection.
            let Some(state) = self
                .links
                .get_mut(&link)
                .filter(|state| state.subflow_key.is_some())
            else {
                continue;
            };
            // A hub assumes no constraints, and a device keeps those of its last relay until this one has an uplink.
            let assumed = (Some(link) == uplink || uplink.is_none()).then(Constraints::default);
            if state.constraints.or(assumed) != Some(constraints) {
                self.set_link_constraints(link, constraints);
                self.send_uplink_message(link, &UplinkMessage::Constraints(constraints));
            }
        }
    }

    /// Records that a hub's answer to a dial has waited in a long queue. Further handshakes would keep that queue full.
    pub(super) fn handle_late_answer(&mut self) {
        if self.topology.is_relay()
            && !self.topology.has_hub_route()
            && self.find_uplink().is_none()
        {
            let mut profile = self.uplink_history.profile.clone();
            (profile.constraints.is_thin, self.uplinks.is_outdated) = (true, true);
            self.set_profile(profile);
        }
    }

    fn restart_dials(&mut self) {
        for address in self.dials.list_addresses() {
            self.start_dial(address, false);
        }
    }

    /// Records the announcement of the relay at the other end of `link`.
    pub(super) fn handle_constraints(&mut self, link: LinkId, constraints: Constraints) {
        if self.is_site_link(link, LinkKind::Upstream) {
            self.set_profile(Profile {
                constraints,
                hub: None,
            });
        } else if self.is_confirmer() {
            self.set_link_constraints(link, constraints);
        }
    }

    fn set_link_constraints(&mut self, link: LinkId, constraints: Constraints) {
        if let Some(state) = self.links.get_mut(&link) {
            state.constraints = Some(constraints);
            self.refresh_link(link);
        }
    }

    /// Tells the other QUIC connections from the site of the new `link` that their silence is no outage of its uplink.
    pub(super) fn end_outage_allowances(&mut self, link: LinkId) {
        let site = self.topology.get_peer_site(link);
        let others = self.links.iter().filter(|(other, state)| {
            state.is_quic && **other != link && self.topology.get_peer_site(**other) == site
        });
        for other in Vec::from_iter(others.map(|(other, _)| *other)) {
            self.send_command(other, Command::EndOutageAllowance);
            if self.is_confirmer() && site != Some(SiteId::from_name("")) {
                self.set_link_constraints(other, Constraints::default());
            }
        }
    }

    fn set_profile(&mut self, profile: Profile) {
        let history = &mut self.uplink_history;
        if history.profile == profile {
            return;
        }
        if let Some(file) = &history.file {
            file.write_value(&profile);
        }
        let previous = std::mem::replace(&mut history.profile, profile);
        if history.profile.constraints.is_thin && !previous.constraints.is_thin {
            self.restart_dials();
        }
    }

    /// After a constrained uplink, only the relay's dial to the last hub is urgent and not deferred.
    pub(super) fn select_dial_options(&self, address: &Address, is_urgent: bool) -> DialOptions {
        let Profile { constraints, hub } = &self.uplink_history.profile;
        let (is_hub, is_relay) = (
            self.topology.is_remote_hub(address),
            self.topology.is_relay(),
        );
        let has_suspended_link = self.has_persistent_uplink();
        let last_hub = hub.as_ref().or(self.topology.get_preferred_hub());
        let is_first_choice = self.connector.race.reservation.is_promoted(address)
            || (is_relay && last_hub == Some(address) && !has_suspended_link);
        let is_constrained = constraints.is_constrained() && !self.is_confirmer();
        let delay = match is_constrained {
            false => None,
            true if is_first_choice => None,
            true if is_hub && is_relay => {
                Some(THIN_DEFERRAL_DELAY * u32::from(constraints.is_thin))
            }
            true => Some(LAST_RESORT_DEFERRAL_DELAY),
        };
        let is_exclusive = is_hub && is_constrained;
        DialOptions {
            is_urgent: if is_exclusive {
                is_first_choice
            } else {
                is_urgent
            },
            tries_quic: self.may_use_quic(address),
            starts_quic_early: is_relay || self.topology.has_hub_route(),
            is_uplink_down: self.topology.is_uplink_down(),
            is_thin: constraints.is_thin,
            deferral: delay.map(|delay| Deferral {
                delay,
                is_exclusive,
                has_suspended_link,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last verdict on contacts that start and end at `seconds`.
    fn classify_contacts(seconds: &[u64]) -> Option<bool> {
        let mut contacts = Contacts::default();
        let states = seconds.iter().zip([true, false].into_iter().cycle());
        let verdicts = states.filter_map(|(seconds, has_contact)| {
            contacts.record_state(Duration::from_secs(*seconds), has_contact)
        });
        Vec::from_iter(verdicts).pop()
    }

    #[test]
    fn two_short_contacts_with_outages_count_and_failovers_do_not() {
        assert_eq!(classify_contacts(&[0, 10, 60, 70]), None);
        assert_eq!(classify_contacts(&[0, 10, 60, 70, 120]), Some(true));
        assert_eq!(classify_contacts(&[0, 10, 13, 20, 23, 30, 33]), None);
        assert_eq!(classify_contacts(&[0, 10, 60, 200, 260, 270, 320]), None);
        assert_eq!(classify_contacts(&[0, 10, 60, 70, 120, 500]), Some(false));
    }
}
