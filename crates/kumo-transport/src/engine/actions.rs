//! Carries out what the topology decides.

use std::{io, time::Duration};

use kumo_log::{PublicKey, codec};
use kumo_sync::topology::{Action, Address, LinkId, LinkKind};

use super::Engine;
use crate::{
    DialFailure, Event, LinkInfo,
    carrier::Established,
    connection::{Channel, Command},
    resolver::prefetch_address,
};

impl Engine {
    pub(super) fn perform_due_actions(&mut self) {
        let now = self.get_time();
        while let Some(action) = self.topology.poll_action(now) {
            self.perform_action(action);
        }
        self.saved_names.save_changes();
        self.update_uplinks(now);
        self.update_hub_rate(now);
        self.report_observed_keys(now);
        for (link, message) in self.gossip.handle_timeout(now, self.topology.members()) {
            self.send_command(link, Command::Send(Channel::Gossip, message));
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Dial { address, .. } if self.is_suspended => {
                self.topology.handle_dial_failed(self.get_time(), &address)
            }
            Action::Dial { address, is_urgent } => self.start_dial(address, is_urgent),
            Action::CancelDial(address) => self.dials.cancel(&address),
            Action::SendStatus(link, status) => {
                let mut message = codec::encode(&status);
                message.extend(
                    self.take_process_report(link)
                        .iter()
                        .flat_map(codec::encode),
                );
                self.send_command(link, Command::Send(Channel::Status, message.into()));
            }
            Action::Close(link) => self.drop_connection(link),
            Action::LinkUp { link, peer, kind } => self.report_link_up(link, peer, kind),
            Action::LinkKindChanged(link, kind) => {
                tracing::debug!(link = link.0, ?kind, "link kind changed");
                self.set_kind(link, kind);
                (self.on_event)(Event::LinkKindChanged { link, kind });
            }
            Action::LinkDown(link) => {
                tracing::debug!(link = link.0, "link down");
                let info = self.statistics.links.lock().remove(&link);
                assert!(info.is_some(), "{link:?} is down and was never up");
                self.gossip.update_link(self.get_time(), link, None, false);
                (self.on_event)(Event::LinkDown { link });
            }
        }
    }

    /// Replaces any dial to `address` that is in flight.
    pub(super) fn start_dial(&mut self, address: Address, is_urgent: bool) {
        let options = self.select_dial_options(&address, is_urgent);
        self.dials.start(&self.connector, address, options);
    }

    fn report_link_up(&mut self, link: LinkId, peer: PublicKey, kind: LinkKind) {
        tracing::debug!(link = link.0, ?peer, ?kind, "link up");
        let state = &self.links[&link];
        assert_eq!(
            state.peer, peer,
            "{link:?} was authenticated with another key"
        );
        assert!(state.kind.is_none(), "{link:?} is already up");
        self.set_kind(link, kind);
        self.offer_partial_messages(link);
        (self.on_event)(Event::LinkUp { link, peer, kind });
        self.report_round_trip(link);
    }

    fn set_kind(&mut self, link: LinkId, kind: LinkKind) {
        let state = self
            .links
            .get_mut(&link)
            .expect("the topology reports only open links");
        state.kind = Some(kind);
        if kind == LinkKind::Upstream && self.topology.members().confirmers.contains(&state.peer) {
            let transport = if state.is_quic { "QUIC" } else { "TCP" };
            (self.topology.iter_hub_addresses()).for_each(prefetch_address);
            tracing::info!(link = link.0, hub = ?state.peer, transport, "uplink established");
        }
        let info = LinkInfo {
            link,
            peer: state.peer,
            kind,
            remote_address: state.remote_address,
            is_quic: state.is_quic,
            round_trip: Duration::ZERO,
        };
        let round_trip_micros = state.round_trip_micros.clone();
        self.statistics
            .links
            .lock()
            .insert(link, (info, round_trip_micros));
        self.refresh_link(link);
        if kind == LinkKind::Downstream {
            self.end_outage_allowances(link);
        }
    }

    pub(super) fn may_use_quic(&self, address: &Address) -> bool {
        self.config.quic
            && !self.is_confirmer()
            && !self.quic_backoff.is_paused(self.get_time())
            && self.topology.is_remote_hub(address)
    }

    pub(super) fn start_upgrade(&self, link: LinkId) {
        if let Some(state) = self.links.get(&link)
            && let Some(address) = &state.dialed
            && self.may_use_quic(address)
            // A second handshake would take much of a short contact.
            && !self.uplink_history.get_constraints().is_thin
        {
            tokio::spawn(
                self.connector
                    .clone()
                    .upgrade_link(address.clone(), state.remote_address),
            );
        }
    }

    pub(super) fn handle_dial_result(&mut self, address: Address, result: io::Result<Established>) {
        if let Some(failure) = self.statistics.dial_failures.lock().get_mut(&address) {
            *failure = result.as_ref().err().map(Into::into);
        }
        match result {
            Ok(session) => self.add_link(session, Some(address)),
            Err(error) => {
                tracing::debug!(%address, %error, "dial failed");
                if error.kind() == io::ErrorKind::TimedOut {
                    self.quic_backoff.record_dial_timeout();
                }
                match DialFailure::from(&error) {
                    DialFailure::OtherDatabase => {
                        self.topology.handle_dial_refused(self.get_time(), &address)
                    }
                    _ => self.topology.handle_dial_failed(self.get_time(), &address),
                }
            }
        }
    }

    /// Records whether the peer that this node has dialed on `link` knows it as a member.
    pub(super) fn record_refusal(&self, link: LinkId) {
        let Some(address) = self
            .links
            .get(&link)
            .and_then(|state| state.dialed.as_ref())
        else {
            return;
        };
        let failure = self
            .topology
            .is_refused(link)
            .then_some(DialFailure::NotMember);
        let mut failures = self.statistics.dial_failures.lock();
        if failures.contains_key(address)
            || (failure.is_some() && self.topology.is_remote_hub(address))
        {
            failures.insert(address.clone(), failure);
        }
    }
}
