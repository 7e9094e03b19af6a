//! Reports the connected keys that are no member's, that two processes use, or whose release is outdated.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;
use kumo_sync::topology::LinkId;
use serde::{Deserialize, Serialize};

use super::Engine;
use crate::{Event, tls::Protocol};

/// A device reports an outdated member for this long after its last refused connection.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(45);

/// When each member's connection was last refused because of its release.
///
/// A confirmer keeps these, since the member's report reaches it after an upgrade. A device may never hear of that.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<PublicKey, Duration>);

impl Refusals {
    pub fn next_deadline(&self, is_confirmer: bool) -> Option<Duration> {
        let oldest = self.0.values().min().filter(|_| !is_confirmer)?;
        Some(*oldest + REFUSAL_LIFETIME)
    }

    fn remove_expired(&mut self, now: Duration, is_confirmer: bool) {
        (self.0).retain(|_, time| is_confirmer || now < *time + REFUSAL_LIFETIME);
    }
}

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
        match protocol {
            Protocol::OutdatedLink if self.topology.members().members.contains(&peer) => {
                self.refusals.0.insert(peer, self.get_time())
            }
            _ => self.refusals.0.remove(&peer),
        };
        self.report_outdated_keys();
    }

    fn report_outdated_keys(&mut self) {
        if self.refusals.0.keys().ne(&self.reported_keys.outdated) {
            self.reported_keys.outdated = self.refusals.0.keys().copied().collect();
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
        self.refusals.remove_expired(now, self.is_confirmer());
        self.report_outdated_keys();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_confirmer_keeps_a_refusal_that_is_not_repeated() {
        for is_confirmer in [false, true] {
            let mut refusals = Refusals([(PublicKey::default(), Duration::ZERO)].into());
            let expected_deadline = (!is_confirmer).then_some(REFUSAL_LIFETIME);
            assert_eq!(refusals.next_deadline(is_confirmer), expected_deadline);
            refusals.remove_expired(REFUSAL_LIFETIME / 2, is_confirmer);
            assert_eq!(refusals.0.len(), 1);
            refusals.remove_expired(REFUSAL_LIFETIME, is_confirmer);
            assert_eq!(refusals.0.len(), usize::from(is_confirmer));
        }
    }
}
