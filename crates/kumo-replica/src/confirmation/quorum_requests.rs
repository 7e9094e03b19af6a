//! Tells devices why the hubs have no quorum, and the hubs that an admin vouches for their disks.
//!
//! A device without a quorum keeps one request open at its hub, which answers when its report changes.

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::{MAX_CONFIRMERS, Role};
use kumo_confirm::{DiskState, QuorumReport, WaitReason};
use kumo_log::{Hash, PublicKey, codec};
use kumo_sync::{replication::Peer, topology::LinkId};
use serde::{Deserialize, Serialize};

use super::{ConfirmationDriver, import_notices::check_imports};
use crate::{
    RequestError,
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::readiness::Readiness,
    rpc::{
        Call, Destination, Method, RpcRequest,
        router::{RpcRouter, is_reachable},
        send_request,
    },
};

/// The least time between two updates of a hub's report, and between two requests of a device.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An open request is replaced after this time, since the site's route may lead to another hub by then.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// The same while the device has no report. A relay without the genesis record drops a request.
const FIRST_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Each copy of a cloned device has its own request.
const MAX_OPEN_CALLS_PER_KEY: usize = 8;
/// How long an election lasts before it is reported. Most end before the report would arrive.
const ELECTION_REPORT_DELAY: Duration = Duration::from_secs(3);

/// Asks a confirmer for its report, once that differs from the one with this hash. It has none with a quorum.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct QuorumReportRequest(Option<Hash>);

impl RpcRequest for QuorumReportRequest {
    const METHOD: Method = Method::QUORUM_REPORT;
    type Response = Option<QuorumReport>;
}

/// An admin's statement that the disk of the process with this nonce is intact. It means nothing to a later process.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TrustDiskRequest(u64);

impl RpcRequest for TrustDiskRequest {
    const METHOD: Method = Method::TRUST_DISK;
    type Response = ();
}

/// Whether a link is no uplink, and its id. Links are asked in this order.
type RankedLink = (bool, LinkId);

#[derive(Default)]
pub(crate) struct QuorumReports {
    /// The open requests of each key at this hub, oldest first.
    open_calls: BTreeMap<PublicKey, Vec<Call<QuorumReportRequest>>>,
    /// The report of this device's hub, with that hub's key.
    received: Option<(PublicKey, QuorumReport)>,
    /// Whether this device's last request has had no response.
    is_unanswered: bool,
    /// The link of that request, and that of the last one that failed.
    request_link: Option<RankedLink>,
    failed_link: Option<RankedLink>,
    updated_at: Duration,
    /// When `open_calls` were last checked. A former hub has some, and also sends its own request.
    answered_at: Duration,
    /// Since when this node has had no quorum.
    waiting_since: Option<Duration>,
}

fn compute_hash(report: &QuorumReport) -> Hash {
    Hash::compute("kumo quorum report 1", &[&codec::encode(report)])
}

impl QuorumReports {
    pub fn advance(
        &mut self,
        context: &mut Context,
        confirmation: &ConfirmationDriver,
        rpc: &RpcRouter,
    ) {
        let has_quorum = context.peers.local_status().quorum_distance.is_some();
        self.waiting_since = (!has_quorum).then(|| self.waiting_since.unwrap_or(context.env.now()));
        self.answer_open_calls(context, confirmation);
        let is_pending = rpc.has_pending_call(Method::QUORUM_REPORT);
        let has_failed = self.is_unanswered && !is_pending;
        if has_quorum {
            (self.request_link, self.failed_link) = (None, None);
        } else if has_failed {
            self.failed_link = self.request_link;
        }
        // A request that a relay has dropped stays pending, so its renewal takes the next link too.
        let failed_link = match self.is_unanswered && self.received.is_none() {
            true => self.request_link,
            false => self.failed_link,
        };
        // An upstream peer may have no uplink, and any other peer may have one, so each is asked in turn.
        let reachable = context.peers.iter().filter(|(_, peer)| is_reachable(peer));
        let rank_link = |(link, peer): (LinkId, &Peer)| {
            let is_relay = !context.storage.is_confirmer(&peer.key);
            let ranked_link = (!context.peers.is_upward(link), link);
            (is_relay, Some(ranked_link) <= failed_link, ranked_link)
        };
        let uplink = reachable.map(rank_link).min().map(|(.., link)| link);
        if has_quorum || uplink.is_none() || has_failed {
            self.received = None;
        }
        let env = &mut context.env;
        let interval = match (is_pending && self.is_unanswered, &self.received) {
            (true, Some(_)) => RENEWAL_INTERVAL,
            (true, None) => FIRST_RENEWAL_INTERVAL,
            (false, _) => REPORT_INTERVAL,
        };
        if let Some(waiting_since) = self.waiting_since
            && let Some((_, link)) = uplink
            && !context.storage.is_confirmer(&env.key())
            && env.is_due((self.updated_at + interval).max(waiting_since + REPORT_INTERVAL))
        {
            (self.updated_at, self.is_unanswered) = (env.now(), true);
            env.wake_at(env.now() + REPORT_INTERVAL);
            let request = QuorumReportRequest(
                self.received
                    .as_ref()
                    .map(|(_, report)| compute_hash(report)),
            );
            (self.request_link, self.failed_link) = (uplink, failed_link);
            send_request(env, Destination::ConfirmerBehind(link), &request);
        }
    }

    pub fn add_call(&mut self, call: Call<QuorumReportRequest>, env: &mut Environment) {
        let calls = self.open_calls.entry(call.sender).or_default();
        calls.push(call);
        if calls.len() > MAX_OPEN_CALLS_PER_KEY {
            calls.remove(0).responder.send_failure(env);
        }
    }

    fn answer_open_calls(&mut self, context: &mut Context, confirmation: &ConfirmationDriver) {
        let env = &mut context.env;
        if self.open_calls.is_empty() || !env.is_due(self.answered_at + REPORT_INTERVAL) {
            return;
        }
        self.answered_at = env.now();
        let is_wait_long =
            (self.waiting_since).is_some_and(|time| env.now() >= time + ELECTION_REPORT_DELAY);
        let report = (self
            .waiting_since
            .and_then(|_| build_report(&context.storage, confirmation, env)))
        .filter(|report| report.reason != WaitReason::Electing || is_wait_long);
        let hash = report.as_ref().map(compute_hash);
        self.open_calls.retain(|_, calls| {
            for call in calls.extract_if(.., |call| call.request.0 != hash) {
                call.responder.send_response(env, &report);
            }
            !calls.is_empty()
        });
    }

    pub fn handle_response(
        &mut self,
        (_, report): (QuorumReportRequest, Option<QuorumReport>),
        signer: PublicKey,
    ) {
        (self.received, self.is_unanswered) = (report.map(|report| (signer, report)), false);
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
            // A node that lags behind the hub's enrolment knows it only from the proof in its response.
            let name = (storage.find_name(&signer)).unwrap_or_else(|| signer.to_string());
            return Some(format!("hub {name:?} reports: {}", report.describe_wait()));
        }
        let is_current = confirmation.machine()?.is_current();
        Some(match check_imports(storage, readiness) {
            Err(error) if !is_current => error.to_string(),
            _ => report.describe_wait(),
        })
    }

    /// Sends this admin's word to the rebooted ones among the hubs with `names`.
    pub fn trust_hubs(
        &mut self,
        context: &mut Context,
        confirmation: &ConfirmationDriver,
        names: &[String],
    ) -> Result<(), RequestError> {
        context.storage.require_admin(&context.env.key())?;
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
        let (mut requests, mut result) = (Vec::new(), Ok(()));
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
                    requests.extend(membership.find_member(name).zip(process));
                    result = Err(RequestError::HubNotCurrent(name.clone()));
                }
            }
        }
        for (member, process) in requests {
            send_request(
                &mut context.env,
                Destination::Member(member.key),
                &TrustDiskRequest(process.nonce),
            );
        }
        result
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
        self.received.clone()
    }
}

pub(crate) fn answer_trust_request(call: Call<TrustDiskRequest>, context: &mut Context) {
    if !context
        .storage
        .get_roles(&call.sender)
        .contains(Role::Admin)
    {
        return call.responder.send_failure(&mut context.env);
    }
    context.env.emit_event(Event::DisksTrusted {
        admin: call.sender,
        process_nonces: vec![call.request.0],
    });
    call.responder.send_response(&mut context.env, &());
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
