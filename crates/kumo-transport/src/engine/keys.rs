//! Reports the connected keys that are no member's, that two processes use, or whose release is outdated.

use std::time::Duration;

use kumo_log::PublicKey;
use kumo_sync::topology::LinkId;
use serde::{Deserialize, Serialize};

use super::Engine;
use crate::{Event, tls::Protocol};

/// Follows the first status of a connection.
#[derive(Serialize, Deserialize)]
pub(super) struct ProcessReport {
    /// Random, and the same on all connections of the sender's process.
    nonce: [u8; 8],
    /// Whether the sender has seen two processes use the receiver's key.
    is_receiver_cloned: bool,
}

impl Engine {
    /// Records the `protocol` of a new connection of `peer`. Only members are kept, which bounds memory.
    pub(super) fn record_protocol(&mut self, peer: PublicKey, protocol: Protocol) {
        let outdated = &mut self.reported_keys.outdated;
        let is_changed = match protocol {
            Protocol::OutdatedLink => {
                self.topology.members().members.contains(&peer) && outdated.insert(peer)
            }
            Protocol::Link | Protocol::Enrolment => outdated.remove(&peer),
        };
        if is_changed {
            (self.on_event)(Event::KeysObserved(self.reported_keys.clone()));
        }
    }

    pub(super) fn handle_process_report(&mut self, link: LinkId, report: ProcessReport) {
        let (now, members) = (self.get_time(), &self.topology.members().members);
        if let Some(state) = self
            .links
            .get(&link)
            .filter(|state| members.contains(&state.peer))
        {
            self.clones.record_process(now, state.peer, report.nonce);
            if report.is_receiver_cloned {
                self.clones
                    .record_clone(now, self.config.keypair.public_key());
            }
        }
    }

    /// The report to append to the status that is about to be sent on `link`.
    pub(super) fn take_process_report(&mut self, link: LinkId) -> Option<ProcessReport> {
        let state = self.links.get_mut(&link)?;
        let is_first = !std::mem::replace(&mut state.has_sent_status, true);
        is_first.then(|| ProcessReport {
            nonce: self.process_nonce,
            is_receiver_cloned: self.reported_keys.cloned.contains(&state.peer),
        })
    }

    pub(super) fn report_observed_keys(&mut self, now: Duration) {
        let cloned_keys = self.clones.poll_cloned_keys(now);
        let unassigned_address = (!self.is_listening).then_some(self.config.listen);
        if self.topology.has_hub_route() != self.reported_keys.has_hub_route
            || unassigned_address != self.reported_keys.unassigned_listen_address
            || *self.topology.non_members() != self.reported_keys.non_members
            || cloned_keys.clone().ne(&self.reported_keys.cloned)
            || self.topology.find_minority_confirmer() != self.reported_keys.minority_confirmer
        {
            self.reported_keys.minority_confirmer = self.topology.find_minority_confirmer();
            self.reported_keys.has_hub_route = self.topology.has_hub_route();
            self.reported_keys.unassigned_listen_address = unassigned_address;
            self.reported_keys.cloned = cloned_keys.clone().copied().collect();
            self.reported_keys.non_members = self.topology.non_members().clone();
            self.topology.set_cloned(
                self.reported_keys
                    .cloned
                    .contains(&self.config.keypair.public_key()),
            );
            (self.on_event)(Event::KeysObserved(self.reported_keys.clone()));
        }
    }
}
