//! Carries a hub's report of why it has no quorum to the devices, and an admin's word back to the hubs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_chain::{MAX_CONFIRMERS, Role};
use kumo_confirm::{DiskState, WaitReason};
use kumo_log::{Domain, PublicKey, Signature, codec};
use kumo_sync::{
    replication::{Access, Message},
    topology::LinkId,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{Replica, RequestError, quorum_report::QuorumReport};

/// The least time between two updates of the reports on a node's links.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long an election lasts before it is reported. Most end before the report would arrive.
const ELECTION_REPORT_DELAY: Duration = Duration::from_secs(3);
/// The most links that a report crosses, so that a withdrawn one does not stay on a cycle.
const MAX_HOP_COUNT: u8 = 6;
/// The number of an admin's messages that are remembered, so that each is forwarded once.
const MAX_REMEMBERED_MESSAGES: usize = 256;
/// The largest unverified report that is kept for a link.
const MAX_DEFERRED_REPORT_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SignedMessage {
    /// The links that the message has crossed. It is not signed.
    hop_count: u8,
    signer: PublicKey,
    body: Body,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    Report(QuorumReport),
    /// An admin's word that the disks of these processes are intact. It means nothing to a later process.
    Trust {
        id: u64,
        process_nonces: Vec<u64>,
    },
}

/// What each link has supplied and been sent.
#[derive(Debug, Default)]
pub(crate) struct RecoveryRelay {
    received_reports: BTreeMap<LinkId, SignedMessage>,
    /// Each report, with its signer, that came before the signer was known as a confirmer or the link's
    /// peer as a member. It is not sent again.
    deferred_reports: BTreeMap<LinkId, (PublicKey, Bytes)>,
    sent_reports: BTreeMap<LinkId, Bytes>,
    updated_at: Duration,
    /// Since when this node has had something to report.
    waiting_since: Option<Duration>,
    trust_ids: VecDeque<u64>,
}

impl RecoveryRelay {
    pub fn remove_link(&mut self, link: LinkId) {
        self.received_reports.remove(&link);
        self.deferred_reports.remove(&link);
        self.sent_reports.remove(&link);
    }

    fn find_nearest_report(&self) -> Option<(LinkId, &SignedMessage)> {
        let reports = self
            .received_reports
            .iter()
            .map(|(link, report)| (*link, report));
        reports.min_by_key(|(_, report)| report.hop_count)
    }

    /// Returns what to send so that exactly `links` have the encoded `report`. No bytes withdraw one.
    fn update_links(
        &mut self,
        now: Duration,
        report: Option<Bytes>,
        links: &[LinkId],
    ) -> Vec<(LinkId, Bytes)> {
        assert!(
            now >= self.updated_at + REPORT_INTERVAL,
            "reports are paced"
        );
        self.updated_at = now;
        let reports = links
            .iter()
            .filter_map(|link| Some((*link, report.clone()?)));
        let mut previous = std::mem::replace(&mut self.sent_reports, reports.collect());
        let mut updates = Vec::from_iter(self.sent_reports.clone());
        updates.retain(|(link, bytes)| previous.remove(link).as_ref() != Some(bytes));
        updates.extend(previous.into_keys().map(|link| (link, Bytes::new())));
        updates
    }

    /// Returns whether `id` is new.
    fn record_trust_id(&mut self, id: u64) -> bool {
        let is_new = !self.trust_ids.contains(&id);
        if is_new {
            self.trust_ids.push_front(id);
            self.trust_ids.truncate(MAX_REMEMBERED_MESSAGES);
        }
        is_new
    }
}

impl SignedMessage {
    /// The bytes for the next link, unless the message has crossed too many.
    fn encode_next_hop(&self) -> Option<Bytes> {
        let hop_count = self.hop_count.checked_add(1)?;
        (hop_count <= MAX_HOP_COUNT).then(|| {
            codec::encode(&Self {
                hop_count,
                ..self.clone()
            })
            .into()
        })
    }
}

impl Replica {
    /// Why this confirmer, or else the nearest one, has no quorum.
    pub(crate) fn describe_quorum(&self) -> Option<String> {
        let (signer, report) = self.find_report()?;
        if signer != self.key {
            let member = self.storage.chain()?.membership().get_member(&signer)?;
            return Some(format!(
                "hub {:?} reports: {}",
                member.name,
                report.describe_wait()
            ));
        }
        let is_current = self.confirmation.machine()?.is_current();
        Some(match self.readiness.is_import_unfinished() && !is_current {
            true => RequestError::ImportUnfinished.to_string(),
            false => report.describe_wait(),
        })
    }

    pub(crate) fn advance_recovery(&mut self) {
        for (link, (signer, bytes)) in std::mem::take(&mut self.recovery.deferred_reports) {
            self.handle_report(link, signer, bytes);
        }
        let has_source =
            self.is_confirmer_key(&self.key) || !self.recovery.received_reports.is_empty();
        let has_report = has_source && self.peers.local_status().quorum_distance.is_none();
        let waiting_since = self.recovery.waiting_since.unwrap_or(self.now());
        self.recovery.waiting_since = has_report.then_some(waiting_since);
        if (!has_report && self.recovery.sent_reports.is_empty())
            || !self.is_due(self.recovery.updated_at + REPORT_INTERVAL)
        {
            return;
        }
        let (source, report) = match (self.build_report(), self.recovery.find_nearest_report()) {
            _ if !has_report => (None, None),
            (Some(report), _)
                if report.reason == WaitReason::Electing
                    && self.recovery.sent_reports.is_empty()
                    && self.now() < waiting_since + ELECTION_REPORT_DELAY =>
            {
                (None, None)
            }
            (Some(report), _) => (None, self.sign_body(Body::Report(report)).encode_next_hop()),
            (None, Some((link, report))) => (Some(link), report.encode_next_hop()),
            (None, None) => (None, None),
        };
        let links = self.list_recovery_links(source, |key| !self.is_confirmer_key(key));
        for (link, bytes) in self.recovery.update_links(self.now(), report, &links) {
            self.peers.send(link, &Message::Recovery(bytes));
        }
    }

    pub(crate) fn handle_recovery(&mut self, link: LinkId, bytes: Bytes) {
        match codec::decode::<SignedMessage>("recovery message", &bytes) {
            Ok(message) if matches!(message.body, Body::Trust { .. }) => {
                if self.is_member_link(link) && self.verify_message(&bytes).is_some() {
                    self.handle_trust(Some(link), &message);
                }
            }
            report => {
                self.recovery.received_reports.remove(&link);
                self.recovery.deferred_reports.remove(&link);
                if let Ok(report) = report {
                    self.handle_report(link, report.signer, bytes);
                }
            }
        }
    }

    fn handle_report(&mut self, link: LinkId, signer: PublicKey, bytes: Bytes) {
        if self.is_member_link(link) && self.is_confirmer_key(&signer) {
            let report = self.verify_message(&bytes).map(|report| (link, report));
            self.recovery.received_reports.extend(report);
        } else if bytes.len() <= MAX_DEFERRED_REPORT_BYTES {
            self.recovery.deferred_reports.insert(link, (signer, bytes));
        }
    }

    fn is_member_link(&self, link: LinkId) -> bool {
        (self.peers.get(link)).is_some_and(|peer| peer.access == Access::Member)
    }

    /// Sends this admin's word to the rebooted ones among the hubs with `names`.
    pub(crate) fn trust_hubs(&mut self, names: &[String]) -> Result<(), RequestError> {
        if !self.get_own_roles().contains(Role::Admin) {
            return Err(RequestError::NotAdmin);
        }
        if !(1..=MAX_CONFIRMERS).contains(&names.len()) {
            return Err(RequestError::ItemCount(names.len()));
        }
        let membership = self
            .storage
            .chain()
            .ok_or(RequestError::CatchingUp)?
            .membership();
        let hubs = self
            .find_report()
            .map_or(Vec::new(), |(_, report)| report.hubs);
        let (mut process_nonces, mut result) = (Vec::new(), Ok(()));
        for name in names {
            if !membership
                .members()
                .any(|member| member.name == *name && member.roles.contains(Role::Confirmer))
            {
                return Err(RequestError::NotConfirmer(name.clone()));
            }
            let process = hubs.iter().find(|hub| hub.0 == *name).and_then(|hub| hub.1);
            match process.map(|process| process.disk_state) {
                _ if self.peers.local_status().quorum_distance.is_some() => {}
                Some(DiskState::Current) => {}
                Some(DiskState::Lost) => return Err(RequestError::HubLostData(name.clone())),
                Some(DiskState::Unverified) | None => {
                    process_nonces.extend(process.map(|process| process.nonce));
                    result = Err(RequestError::HubNotCurrent(name.clone()));
                }
            }
        }
        if !process_nonces.is_empty() {
            let id = self.random.random();
            self.handle_trust(None, &self.sign_body(Body::Trust { id, process_nonces }));
        }
        result
    }

    fn handle_trust(&mut self, source: Option<LinkId>, message: &SignedMessage) {
        let Body::Trust { id, process_nonces } = &message.body else {
            return;
        };
        if !self.recovery.record_trust_id(*id) {
            return;
        }
        if let Some(bytes) = message.encode_next_hop() {
            for link in self.list_recovery_links(source, |_| true) {
                self.peers.send(link, &Message::Recovery(bytes.clone()));
            }
        }
        if let Some(process) = self
            .confirmation
            .machine()
            .map(|machine| machine.process_state())
            && process.disk_state == DiskState::Unverified
            && process_nonces.contains(&process.nonce)
        {
            let result = self.trust_own_disk();
            tracing::warn!(admin = %message.signer, ?result, "an admin vouches for this disk");
        }
    }

    fn find_report(&self) -> Option<(PublicKey, QuorumReport)> {
        if self.is_confirmer_key(&self.key) {
            return Some((self.key, self.build_report()?));
        }
        match self.recovery.find_nearest_report()?.1 {
            SignedMessage {
                signer,
                body: Body::Report(report),
                ..
            } => Some((*signer, report.clone())),
            _ => None,
        }
    }

    fn build_report(&self) -> Option<QuorumReport> {
        let chain = self
            .storage
            .chain()
            .filter(|_| self.is_confirmer_key(&self.key))?;
        let machine = self.confirmation.machine()?;
        let reason = machine.get_wait_reason(self.now())?;
        let keys = chain.confirmers().keys.iter();
        let names = keys.filter_map(|key| Some(chain.membership().get_member(key)?.name.clone()));
        let hubs = names.zip(machine.list_processes(self.now())).collect();
        Some(QuorumReport { reason, hubs })
    }

    fn sign_body(&self, body: Body) -> SignedMessage {
        let (keypair, database) = (&self.config.keypair, &self.config.database);
        SignedMessage {
            hop_count: 0,
            signer: self.key,
            signature: keypair.sign(Domain::Recovery, database, &codec::encode(&body)),
            body,
        }
    }

    fn verify_message(&self, bytes: &[u8]) -> Option<SignedMessage> {
        let message: SignedMessage = codec::decode("recovery message", bytes).ok()?;
        let SignedMessage {
            signer,
            body,
            signature,
            ..
        } = &message;
        let role = match body {
            Body::Report(_) => Role::Confirmer,
            Body::Trust { .. } => Role::Admin,
        };
        let is_valid = self
            .storage
            .chain()?
            .membership()
            .get_roles(signer)
            .contains(role)
            && signer.verify(
                Domain::Recovery,
                &self.config.database,
                &codec::encode(body),
                signature,
            );
        is_valid.then_some(message)
    }

    /// The links to members that can read these messages, except `source`.
    fn list_recovery_links(
        &self,
        source: Option<LinkId>,
        is_recipient: impl Fn(&PublicKey) -> bool,
    ) -> Vec<LinkId> {
        let peers = self.peers.iter().filter(|(link, peer)| {
            Some(*link) != source
                && peer.access == Access::Member
                && peer.protocol_version >= 2
                && is_recipient(&peer.key)
        });
        peers.map(|(link, _)| link).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_link_gets_a_report_once_and_then_its_withdrawal() {
        let mut relay = RecoveryRelay::default();
        let (report, links) = (Bytes::from_static(b"report"), [LinkId(1), LinkId(2)]);
        let mut update_links = |step, links: &[LinkId]| {
            relay.update_links(REPORT_INTERVAL * step, Some(report.clone()), links)
        };
        assert_eq!(update_links(1, &links[..1]), [(links[0], report.clone())]);
        assert_eq!(update_links(2, &links), [(links[1], report.clone())]);
        assert_eq!(update_links(3, &links[1..]), [(links[0], Bytes::new())]);
    }
}
