//! Carries out a relay's [`Planner`], and its requests on the other devices of its site.

use std::time::Duration;

use kumo_log::{DecodeError, PublicKey, codec};
use kumo_sync::topology::{LinkId, LinkKind};

use super::{Engine, Input, Link, subflows::Owner};
use crate::{
    connection::{Channel, Command},
    multipath::{
        SubflowId,
        message::{Join, UplinkMessage},
        planner::{Action, Carrier, Planner, Uplink},
    },
    task::TaskGuard,
};

#[derive(Default)]
pub(super) struct Uplinks {
    pub planner: Planner,
    /// The link that `planner` measures.
    pub link: Option<LinkId>,
    /// Whether the links have changed since `planner` was told of them.
    pub is_outdated: bool,
    /// Whether this node's uplink has a budget. It then carries no probes and no subflows.
    pub is_metered: bool,
    /// The device that was last asked to become the relay.
    successor: Option<PublicKey>,
    probe_task: Option<TaskGuard>,
}

impl Uplinks {
    pub fn get_carrier(&self, link: LinkId, id: SubflowId) -> Option<Carrier> {
        (self.planner.get_carrier(id)).filter(|_| self.link == Some(link))
    }
}

impl Engine {
    pub(super) fn update_uplinks(&mut self, now: Duration) {
        if std::mem::take(&mut self.uplinks.is_outdated) {
            self.update_constraints(now);
            self.describe_links(now);
        }
        while let Some(action) = self.uplinks.planner.poll_action(now) {
            tracing::debug!(?action, "uplink planner");
            self.perform_uplink_action(action);
        }
    }

    fn describe_links(&mut self, now: Duration) {
        let uplink = self.topology.find_hub_uplink().filter(|link| {
            let state = self.links.get(link);
            // The outages of a persistent connection would count as saturation, and a subflow's handshake takes much of a contact.
            let is_measurable = |state: &Link| {
                let has_outages = state.is_silent || self.uplink_history.expects_outage(now);
                state.subflow_key.is_some() && !(has_outages && state.settings.is_persistent)
            };
            !self.uplinks.is_metered && state.is_some_and(is_measurable)
        });
        if uplink != self.uplinks.link {
            let description = uplink.map(|link| Uplink {
                round_trip: self.links[&link].get_round_trip(),
                is_quic: self.links[&link].is_quic,
            });
            self.uplinks.planner.replace_uplink(now, description);
            // The subflows to close are those of the previous link.
            if let Some(previous) = self.uplinks.link {
                self.close_subflows(
                    |owner| matches!(owner, Owner::Link(link, _) if link == previous),
                );
            }
            while let Some(action) = self.uplinks.planner.take_action() {
                self.perform_uplink_action(action);
            }
            self.uplinks.link = uplink;
        }
        let devices = (self.links.iter().filter(|_| uplink.is_some()))
            .filter(|(link, _)| self.is_site_link(**link, LinkKind::Downstream))
            .map(|(_, state)| state.peer);
        let devices = devices.collect();
        self.uplinks.planner.set_devices(now, devices);
    }

    /// Whether `link` has `kind`, and leads to a member of this site whose release has subflows.
    pub(super) fn is_site_link(&self, link: LinkId, kind: LinkKind) -> bool {
        self.links
            .get(&link)
            .is_some_and(|state| state.kind == Some(kind) && state.subflow_key.is_some())
            && self.topology.get_peer_site(link) == Some(self.site)
            && !self.config.site.is_empty()
    }

    fn perform_uplink_action(&mut self, action: Action) {
        if let Action::Close(id, Carrier::Device(key)) = action {
            self.send_to_device(&key, &UplinkMessage::Close { id });
        }
        let Some((&link, state)) = self
            .uplinks
            .link
            .and_then(|link| self.links.get_key_value(&link))
        else {
            return;
        };
        let (hub, relay) = (state.peer, self.config.keypair.public_key());
        match action {
            Action::Probe(devices) => {
                for key in devices {
                    self.send_to_device(&key, &UplinkMessage::Probe { hub });
                }
                self.start_probes(hub, None);
            }
            Action::Open(id, carrier) => {
                let Some(subflow_key) = &state.subflow_key else {
                    return;
                };
                let create_join = |forwarder| Join {
                    relay,
                    token: subflow_key.compute_token(forwarder),
                };
                match &carrier {
                    Carrier::Device(key) => {
                        self.send_to_device(
                            key,
                            &UplinkMessage::Open {
                                id,
                                hub,
                                join: create_join(key),
                            },
                        );
                    }
                    Carrier::Tcp => {
                        self.dial_subflow(Owner::Link(link, id), hub, create_join(&relay))
                    }
                }
            }
            Action::Close(id, _) => {
                self.close_subflows(|owner| owner == Owner::Link(link, id));
                self.send_command(link, Command::RemoveSubflow(id));
            }
            Action::Replace {
                carrier: Carrier::Device(key),
                is_rate_measured,
            } => {
                self.uplinks.successor = Some(key);
                self.send_to_device(&key, &UplinkMessage::TakeOver { is_rate_measured });
            }
            Action::Replace {
                carrier: Carrier::Tcp,
                ..
            } => {
                tracing::info!(
                    link = link.0,
                    "TCP is much faster than QUIC, and replaces it on this uplink"
                );
                if let Some(address) = state.dialed.clone() {
                    self.quic_backoff.record_slow_quic(self.get_time());
                    tokio::spawn(self.connector.clone().replace_link_by_tcp(address));
                }
            }
        }
    }

    /// Measures the round trip to `hub`, for the relay at the other end of `requester` or for this node's planner.
    fn start_probes(&mut self, hub: PublicKey, requester: Option<LinkId>) {
        let Some(address) = self.topology.find_hub_address(&hub).cloned() else {
            return;
        };
        let (connector, inputs) = (self.connector.clone(), self.inputs.clone());
        let task = tokio::spawn(async move {
            if let Some(round_trip) = connector.measure_round_trip(&address).await {
                inputs.send(Input::HubProbed(requester, round_trip)).ok();
            }
        });
        self.uplinks.probe_task = Some(TaskGuard(task.abort_handle()));
    }

    pub(super) fn handle_hub_probed(&mut self, requester: Option<LinkId>, round_trip: Duration) {
        tracing::debug!(?requester, ?round_trip, "probed the hub");
        let micros = round_trip.as_micros() as u32;
        match requester {
            Some(link) => self.send_uplink_message(link, &UplinkMessage::RoundTrip { micros }),
            None => self.uplinks.planner.record_round_trip(None, round_trip),
        }
    }

    pub(super) fn handle_subflow_opened(&mut self, id: SubflowId) {
        if let Some(link) = self.uplinks.link
            && self.uplinks.planner.handle_opened(self.get_time(), id)
        {
            let carrier = self.uplinks.planner.get_carrier(id);
            tracing::info!(
                link = link.0,
                ?carrier,
                "a further connection carries bulk data"
            );
            self.send_command(link, Command::AddSubflow(id));
        }
    }

    pub(super) fn send_uplink_message(&self, link: LinkId, message: &UplinkMessage) {
        if (self.links.get(&link)).is_some_and(|state| state.subflow_key.is_some()) {
            self.send_command(
                link,
                Command::Send(Channel::Uplinks, codec::encode(message).into()),
            );
        }
    }

    pub(super) fn send_to_device(&self, key: &PublicKey, message: &UplinkMessage) {
        if let Some((link, _)) = self
            .links
            .iter()
            .find(|(_, state)| state.peer == *key && state.kind.is_some())
        {
            self.send_uplink_message(*link, message);
        }
    }

    /// Ignores a message that does not fit the present kind of `link`, which may have changed since it was sent.
    pub(super) fn handle_uplink_message(
        &mut self,
        link: LinkId,
        bytes: &[u8],
    ) -> Result<(), DecodeError> {
        let message = codec::decode("uplink message", bytes)?;
        let Some(peer) = self.links.get(&link).map(|state| state.peer) else {
            return Ok(());
        };
        let now = self.get_time();
        let serves_relay = self.is_site_link(link, LinkKind::Upstream) && !self.uplinks.is_metered;
        let find_uplink = |id| {
            let is_forwarder = self.uplinks.planner.get_carrier(id) == Some(Carrier::Device(peer));
            self.uplinks.link.filter(|_| is_forwarder)
        };
        match message {
            UplinkMessage::Probe { hub } if serves_relay => self.start_probes(hub, Some(link)),
            UplinkMessage::RoundTrip { micros } => {
                let round_trip = Duration::from_micros(micros.into());
                self.uplinks
                    .planner
                    .record_round_trip(Some(peer), round_trip);
            }
            UplinkMessage::Open { id, hub, join } if serves_relay => {
                self.close_subflows(|owner| matches!(owner, Owner::Relay(..)));
                self.dial_subflow(Owner::Relay(link, id), hub, join);
            }
            UplinkMessage::Open { id, .. } => self.report_subflow_end(Owner::Relay(link, id)),
            UplinkMessage::Opened { id } if find_uplink(id).is_some() => {
                self.handle_subflow_opened(id)
            }
            UplinkMessage::Forward {
                id,
                is_acknowledgment,
                bytes,
            } => match find_uplink(id) {
                Some(uplink) => self.send_command(uplink, Command::SubflowPacket(id, bytes)),
                None => self.send_on_subflow(Owner::Relay(link, id), is_acknowledgment, bytes),
            },
            UplinkMessage::Close { id } => match find_uplink(id) {
                Some(_) => self.uplinks.planner.handle_failed(now, id),
                None => self.close_subflows(|owner| owner == Owner::Relay(link, id)),
            },
            UplinkMessage::TakeOver { is_rate_measured } if serves_relay => {
                if self.topology.take_over_uplink(now, is_rate_measured) {
                    self.send_uplink_message(link, &UplinkMessage::TakingOver);
                }
            }
            UplinkMessage::TakingOver if self.uplinks.successor == Some(peer) => {
                tracing::info!(device = ?peer, "another device has a much faster uplink, and becomes the relay");
                self.uplinks.successor = None;
                self.topology.yield_uplink(now);
            }
            // A budget delays the view more than any hub does, and a move costs a handshake.
            UplinkMessage::HubRate { .. } if self.uplinks.is_metered => {}
            UplinkMessage::HubRate { rate } => self.topology.set_hub_rate(now, link, rate),
            UplinkMessage::Constraints(constraints) => self.handle_constraints(link, constraints),
            UplinkMessage::Probe { .. }
            | UplinkMessage::Opened { .. }
            | UplinkMessage::TakeOver { .. }
            | UplinkMessage::TakingOver => {}
        }
        Ok(())
    }
}
