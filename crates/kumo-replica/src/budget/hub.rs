//! A hub's grants to the sites that have a budget, and its copy of all sites' reports.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;
use kumo_sync::{
    budget::{
        Allowance, BudgetMessage, ChainTimes, Demand, Grantor, ReportTable, SiteReport, ViewCosts,
        compute_saving_time, estimate_entry_bytes,
    },
    replication::{Access, Peer, Peers, Subscriptions},
    topology::{LinkId, LinkKind},
};

use super::{BudgetInbox, is_member, list_member_links, send_message};
use crate::context::{Context, storage::ChainStorage};
use crate::replication::checkpoint_supply::has_certificate;

/// The shortest time between two messages of reports to the other hubs.
const FORWARDING_INTERVAL: Duration = Duration::from_secs(2);
/// Decisions that no client waits for are gathered for the time in which the budget allows this many bytes, up to that limit.
const DECISION_GATHERING: (u64, Duration) = (16_000, Duration::from_secs(300));
const MAX_REPORTS_PER_MESSAGE: usize = 256;
/// The time between two estimates for a site that cannot afford its view. Each reads a header of the history.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct HubBudgets {
    /// Each with the earliest time of its next estimate.
    grantors: BTreeMap<LinkId, (Grantor, Duration)>,
    /// For each link that has ever had a budget, the time over which it gathers decisions now.
    pub decision_intervals: BTreeMap<LinkId, Option<Duration>>,
    times: ChainTimes,
    pub reports: ReportTable,
    /// The sequence number of the reports that each other hub has been sent.
    forwarded_sequences: BTreeMap<LinkId, u64>,
    forward_at: Duration,
    has_limits: bool,
}

impl HubBudgets {
    pub fn handle_allowance(&mut self, link: LinkId, allowance: Option<Allowance>) {
        let Some(allowance) = allowance else {
            self.decision_intervals
                .entry(link)
                .and_modify(|interval| *interval = None);
            self.grantors.remove(&link);
            return;
        };
        let interval = compute_saving_time(allowance.bytes_per_day, DECISION_GATHERING.0);
        (self.decision_intervals).insert(link, Some(interval.min(DECISION_GATHERING.1)));
        let (grantor, estimate_at) = self.grantors.entry(link).or_default();
        grantor.handle_allowance(allowance);
        *estimate_at = Duration::ZERO;
    }

    /// A device reports only about itself, and a hub about any member.
    pub fn handle_reports(
        &mut self,
        context: &Context,
        link: LinkId,
        reports: Vec<(PublicKey, SiteReport)>,
    ) {
        let storage = &context.storage;
        let Some(peer) = context.peers.get(link).filter(|_| storage.has_chain()) else {
            return;
        };
        for (key, report) in reports {
            if Access::of(Some(storage.chain().membership()), &key) == Access::Member
                && (key == peer.key || storage.is_confirmer(&peer.key))
            {
                (self.reports).insert_report(context.env.now(), key, report, key == peer.key);
            }
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.grantors.remove(&link);
        self.forwarded_sequences.remove(&link);
        self.decision_intervals.remove(&link);
    }

    /// Ends the limits that this node has set as a hub.
    pub fn clear_limits(&mut self, peers: &mut Peers) {
        if std::mem::take(&mut self.has_limits) {
            for link in Vec::from_iter(peers.iter().map(|(link, _)| link)) {
                peers.set_view_limit(link, None, false);
            }
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        inbox: &BudgetInbox,
        subscriptions: &Subscriptions,
        estimate_step: impl Fn(LinkId, u64) -> Option<(u64, u64)>,
    ) {
        let (now, hub_count) = (context.env.now(), context.storage.checkpoint_count());
        self.times.record_count(now, hub_count);
        for (&link, request) in &inbox.requests {
            let is_demanded = request.demand >= Demand::Confirmation;
            if let Some((grantor, estimate_at)) = self.grantors.get_mut(&link)
                && let Some(peer) = context.peers.get(link)
                && is_member(&context.peers, link)
                && let Some(sent_count) = subscriptions.get_replayed_count(link, peer)
                && context.env.is_due(*estimate_at)
            {
                let site_count = sent_count.max(peer.checkpoint_count()).min(hub_count);
                let is_committable = |count: &u64| {
                    *count <= peer.checkpoint_count()
                        || has_certificate(&context.storage, count - 1)
                };
                let certified_count = (site_count..=hub_count).find(is_committable);
                let costs = ViewCosts {
                    site_count,
                    certified_count: certified_count.unwrap_or(site_count),
                    hub_count,
                    entry_bytes: estimate_entries(&context.storage, site_count),
                    step: estimate_step(link, site_count),
                };
                let (grant, deadline) = grantor.advance(now, costs, &self.times, is_demanded);
                *estimate_at = now + ESTIMATE_INTERVAL * u32::from(site_count < hub_count);
                context.env.wake_at(deadline);
                if let Some(grant) = grant {
                    send_message(&mut context.peers, link, BudgetMessage::Grant(grant));
                }
            }
            let limit = (self.grantors.get(&link)).map(|(grantor, _)| grantor.get_limit());
            (context.peers).set_view_limit(link, limit, request.demand == Demand::View);
            self.has_limits = true;
        }
        self.forward_reports(context);
    }

    fn forward_reports(&mut self, Context { peers, env, .. }: &mut Context) {
        let sequence = self.reports.sequence();
        let is_outdated = |(link, peer): (LinkId, &Peer)| {
            peer.kind == LinkKind::Mesh && self.forwarded_sequences.get(&link) != Some(&sequence)
        };
        if !peers.iter().any(is_outdated) || !env.is_due(self.forward_at) {
            return;
        }
        self.forward_at = env.now() + FORWARDING_INTERVAL * u32::from(sequence > 0);
        for (link, _) in
            (list_member_links(peers).into_iter()).filter(|(_, kind)| *kind == LinkKind::Mesh)
        {
            let previous = self.forwarded_sequences.insert(link, sequence);
            for chunk in
                (self.reports.list_reports(env.now(), previous)).chunks(MAX_REPORTS_PER_MESSAGE)
            {
                send_message(peers, link, BudgetMessage::Reports(chunk.to_vec()));
            }
        }
    }
}

/// The bytes on an uplink of the checkpoints from `first_index` on.
fn estimate_entries(storage: &ChainStorage, first_index: u64) -> u64 {
    let (history, indexes) = (storage.history(), first_index..storage.checkpoint_count());
    if indexes.is_empty() {
        return 0;
    }
    let header = (first_index.checked_sub(1)).and_then(|index| history.read_header(index).ok());
    let first_length = header.map_or(0, |(checkpoint, _)| checkpoint.confirmed_length);
    estimate_entry_bytes(
        indexes.end - indexes.start,
        storage.chain().confirmed_length() - first_length,
        history.estimate_byte_count(indexes),
    )
}
