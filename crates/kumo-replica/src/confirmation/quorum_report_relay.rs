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
    replication::{Access, Message, Peers},
    topology::LinkId,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    RequestError,
    confirmation::{ConfirmationDriver, quorum_report::QuorumReport},
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::readiness::Readiness,
};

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

    /// Keeps a report until its signer can be checked.
    pub fn handle_before_genesis(&mut self, link: LinkId, bytes: Bytes) {
        match codec::decode::<SignedMessage>("recovery message", &bytes) {
            Ok(message) if matches!(message.body, Body::Trust { .. }) => {}
            Ok(report) => self.defer_report(link, report.signer, bytes),
            Err(_) => drop(self.deferred_reports.remove(&link)),
        }
    }

    fn defer_report(&mut self, link: LinkId, signer: PublicKey, bytes: Bytes) {
        if bytes.len() <= MAX_DEFERRED_REPORT_BYTES {
            self.deferred_reports.insert(link, (signer, bytes));
        }
    }

    /// Why this confirmer, or else the nearest one, has no quorum.
    pub fn describe_quorum(
        &self,
        storage: &ChainStorage,
        readiness: &Readiness,
        confirmation: &ConfirmationDriver,
        env: &Environment,
    ) -> Option<String> {
        let (signer, report) = self.find_report(storage, confirmation, env)?;
        if signer != env.key() {
            let member = storage.chain().membership().get_member(&signer)?;
            return Some(format!(
                "hub {:?} reports: {}",
                member.name,
                report.describe_wait()
            ));
        }
        let is_current = confirmation.machine()?.is_current();
        Some(match readiness.is_import_unfinished() && !is_current {
            true => RequestError::ImportUnfinished.to_string(),
            false => report.describe_wait(),
        })
    }

    pub fn advance(&mut self, context: &mut Context, confirmation: &ConfirmationDriver) {
        for (link, (signer, bytes)) in std::mem::take(&mut self.deferred_reports) {
            self.handle_report(context, link, signer, bytes);
        }
        let has_source =
            context.storage.is_confirmer(&context.env.key()) || !self.received_reports.is_empty();
        let has_report = has_source && context.peers.local_status().quorum_distance.is_none();
        let waiting_since = self.waiting_since.unwrap_or(context.env.now());
        self.waiting_since = has_report.then_some(waiting_since);
        if (!has_report && self.sent_reports.is_empty())
            || !context.env.is_due(self.updated_at + REPORT_INTERVAL)
        {
            return;
        }
        let (source, report) = match (
            build_report(&context.storage, confirmation, &context.env),
            self.find_nearest_report(),
        ) {
            _ if !has_report => (None, None),
            (Some(report), _)
                if report.reason == WaitReason::Electing
                    && self.sent_reports.is_empty()
                    && context.env.now() < waiting_since + ELECTION_REPORT_DELAY =>
            {
                (None, None)
            }
            (Some(report), _) => (
                None,
                sign_body(&context.env, Body::Report(report)).encode_next_hop(),
            ),
            (None, Some((link, report))) => (Some(link), report.encode_next_hop()),
            (None, None) => (None, None),
        };
        let links = list_recovery_links(&context.peers, source, |key| {
            !context.storage.is_confirmer(key)
        });
        for (link, bytes) in self.update_links(context.env.now(), report, &links) {
            context.peers.send(link, &build_message(bytes));
        }
    }

    pub fn handle_recovery(&mut self, context: &mut Context, link: LinkId, bytes: Bytes) {
        match codec::decode::<SignedMessage>("recovery message", &bytes) {
            Ok(message) if matches!(message.body, Body::Trust { .. }) => {
                if is_member_link(&context.peers, link)
                    && verify_message(&context.storage, &context.env, &bytes).is_some()
                {
                    self.handle_trust(&mut context.peers, &mut context.env, Some(link), &message);
                }
            }
            report => {
                self.received_reports.remove(&link);
                self.deferred_reports.remove(&link);
                if let Ok(report) = report {
                    self.handle_report(context, link, report.signer, bytes);
                }
            }
        }
    }

    fn handle_report(&mut self, context: &Context, link: LinkId, signer: PublicKey, bytes: Bytes) {
        if is_member_link(&context.peers, link) && context.storage.is_confirmer(&signer) {
            let report =
                verify_message(&context.storage, &context.env, &bytes).map(|report| (link, report));
            self.received_reports.extend(report);
        } else {
            self.defer_report(link, signer, bytes);
        }
    }

    /// Sends this admin's word to the rebooted ones among the hubs with `names`.
    pub fn trust_hubs(
        &mut self,
        context: &mut Context,
        confirmation: &ConfirmationDriver,
        names: &[String],
    ) -> Result<(), RequestError> {
        if !context
            .storage
            .get_roles(&context.env.key())
            .contains(Role::Admin)
        {
            return Err(RequestError::NotAdmin);
        }
        if !(1..=MAX_CONFIRMERS).contains(&names.len()) {
            return Err(RequestError::ItemCount(names.len()));
        }
        let membership = context.storage.chain().membership();
        let hubs = match self.find_report(&context.storage, confirmation, &context.env) {
            Some((_, report))
                if matches!(report.reason, WaitReason::Halted | WaitReason::Reverted) =>
            {
                return Err(RequestError::TrustIneffective(report.describe_wait()));
            }
            report => report.map_or(Vec::new(), |(_, report)| report.hubs),
        };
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
                _ if context.peers.local_status().quorum_distance.is_some() => {}
                Some(DiskState::Current) => {}
                Some(DiskState::Lost) => return Err(RequestError::HubLostData(name.clone())),
                Some(DiskState::Unverified) | None => {
                    process_nonces.extend(process.map(|process| process.nonce));
                    result = Err(RequestError::HubNotCurrent(name.clone()));
                }
            }
        }
        if !process_nonces.is_empty() {
            let id = context.env.random().random();
            let body = sign_body(&context.env, Body::Trust { id, process_nonces });
            self.handle_trust(&mut context.peers, &mut context.env, None, &body);
        }
        result
    }

    fn handle_trust(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        source: Option<LinkId>,
        message: &SignedMessage,
    ) {
        let Body::Trust { id, process_nonces } = &message.body else {
            return;
        };
        if !self.record_trust_id(*id) {
            return;
        }
        if let Some(bytes) = message.encode_next_hop() {
            for link in list_recovery_links(peers, source, |_| true) {
                peers.send(link, &build_message(bytes.clone()));
            }
        }
        env.emit_event(Event::DisksTrusted {
            admin: message.signer,
            process_nonces: process_nonces.clone(),
        });
    }

    pub fn find_report(
        &self,
        storage: &ChainStorage,
        confirmation: &ConfirmationDriver,
        env: &Environment,
    ) -> Option<(PublicKey, QuorumReport)> {
        if storage.is_confirmer(&env.key()) {
            return Some((env.key(), build_report(storage, confirmation, env)?));
        }
        match self.find_nearest_report()?.1 {
            SignedMessage {
                signer,
                body: Body::Report(report),
                ..
            } => Some((*signer, report.clone())),
            _ => None,
        }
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

fn build_message(body: Bytes) -> Message {
    Message::Topic {
        topic: kumo_sync::replication::Topic::QUORUM_REPORT,
        is_bulk: false,
        body,
    }
}

fn is_member_link(peers: &Peers, link: LinkId) -> bool {
    (peers.get(link)).is_some_and(|peer| peer.access == Access::Member)
}

fn build_report(
    storage: &ChainStorage,
    confirmation: &ConfirmationDriver,
    env: &Environment,
) -> Option<QuorumReport> {
    let chain = storage.chain();
    let machine = confirmation
        .machine()
        .filter(|_| storage.is_confirmer(&env.key()))?;
    let reason = machine.get_wait_reason(env.now())?;
    let keys = chain.confirmers().keys.iter();
    let names = keys.filter_map(|key| Some(chain.membership().get_member(key)?.name.clone()));
    let hubs = names.zip(machine.list_processes(env.now())).collect();
    Some(QuorumReport { reason, hubs })
}

fn sign_body(env: &Environment, body: Body) -> SignedMessage {
    let (keypair, database) = (env.keypair(), &env.database());
    SignedMessage {
        hop_count: 0,
        signer: env.key(),
        signature: keypair.sign(Domain::Recovery, database, &codec::encode(&body)),
        body,
    }
}

fn verify_message(
    storage: &ChainStorage,
    env: &Environment,
    bytes: &[u8],
) -> Option<SignedMessage> {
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
    let is_valid = storage
        .chain()
        .membership()
        .get_roles(signer)
        .contains(role)
        && signer.verify(
            Domain::Recovery,
            &env.database(),
            &codec::encode(body),
            signature,
        );
    is_valid.then_some(message)
}

/// The links to members that can read these messages, except `source`.
fn list_recovery_links(
    peers: &Peers,
    source: Option<LinkId>,
    is_recipient: impl Fn(&PublicKey) -> bool,
) -> Vec<LinkId> {
    let peers = peers.iter().filter(|(link, peer)| {
        Some(*link) != source && peer.access == Access::Member && is_recipient(&peer.key)
    });
    peers.map(|(link, _)| link).collect()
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
