//! Tracks which members are in contact, their unconfirmed work, and the progress of merges.
//!
//! Reports travel towards and between the confirmers, and only when something changes. They are
//! unsigned, so they may route a signed message or refuse a waiver, but permit nothing.

mod absences;
pub(crate) mod hub_health;
pub(crate) mod links;
mod listing;
mod merges;
mod reporting;
pub(crate) mod stall_report;
pub(crate) mod upstream_watchdog;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::ChainState;
use kumo_log::PublicKey;
use kumo_store::Storage;
use kumo_sync::{
    fleet::{
        message::{Contact, FleetMessage, MemberReport, ProgressReport},
        progress::{TransferMeter, UploadMeter},
        report_sender::ReportSender,
        table::MemberTable,
    },
    replication::{Access, EntryExchange},
    topology::{LinkId, LinkKind},
};
use rand::RngExt;

pub use self::listing::{
    FleetMember, MemberSitesRequest, OldMembersRequest, SiteMerge, format_names,
};
use crate::{
    context::{Context, environment::Environment, storage::ChainStorage},
    snapshots::SnapshotManager,
};
pub use kumo_sync::fleet::{
    message::MemberProfile,
    progress::{MergeProgress, Transfer, TransferUnit},
};

/// The shortest time between two updates.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time between two updates of a node that has links.
const IDLE_UPDATE_INTERVAL: Duration = Duration::from_secs(5);
/// A longer gap between updates means that the process was paused. Its dead links close within as long again.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(15);
/// A confirmer stores its clock this often, which bounds the error of a contact that its crash ended.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct LinkState {
    /// The link's kind, while its peer is a member and is not silent.
    live_kind: Option<LinkKind>,
    /// The peer and the members that it has reported, with whether each is connected.
    members: BTreeMap<PublicKey, bool>,
    /// The checkpoint count from which to ask for the reports that were discarded.
    resend_from_count: Option<u64>,
    sender: ReportSender,
    upload_meter: UploadMeter,
    received_progress: ProgressReport,
    sent_progress: ProgressReport,
}

impl LinkState {
    fn iter_connected(&self) -> impl Iterator<Item = PublicKey> {
        (self.members.iter()).filter_map(|(key, is_connected)| is_connected.then_some(*key))
    }
}

#[derive(Default)]
pub(crate) struct FleetMonitor {
    profile: MemberProfile,
    process_nonce: u64,
    table: MemberTable,
    absences: absences::Absences,
    links: BTreeMap<LinkId, LinkState>,
    /// Whether the set of connected members may have changed since the last update.
    has_contact_changed: bool,
    download_meter: TransferMeter,
    own_merge: MergeProgress,
    /// The checkpoint count at the last update. A peer that has fewer lags.
    previous_checkpoint_count: u64,
    previous_confirmed_length: u64,
    /// The checkpoint count up to which the table has the removals.
    removal_checkpoint_count: u64,
    updated_at: Option<Duration>,
    /// The table's time at which the live links were last known to work.
    verified_ms: i64,
    /// Until when open links prove no contact, after a pause of this process.
    unverified_until: Duration,
    next_save_at: Duration,
    has_save_failed: bool,
}

impl FleetMonitor {
    pub fn open(storage: &Storage, env: &mut Environment) -> Self {
        Self {
            process_nonce: env.random().random(),
            table: MemberTable::read(storage, env.time()),
            removal_checkpoint_count: storage.chain().map_or(0, ChainState::checkpoint_count),
            ..Self::default()
        }
    }

    pub fn set_profile(&mut self, profile: MemberProfile) {
        self.profile = profile;
    }

    /// Records the members whose connections were refused because of their release.
    pub fn record_outdated_members(&mut self, keys: &BTreeSet<PublicKey>) {
        for key in keys {
            self.table.update_record(*key, |record| {
                record.profile.needs_upgrade = record.profile.rules_version.is_none();
            });
        }
    }

    /// Whether the peer of `link` has reported that the member `key` is connected to it.
    pub fn is_connected_through(&self, link: LinkId, key: &PublicKey) -> bool {
        (self.links.get(&link)).is_some_and(|state| state.members.get(key) == Some(&true))
    }

    pub fn handle_message(&mut self, context: &mut Context, link: LinkId, message: FleetMessage) {
        let Some(peer) = context.peers.get(link) else {
            return;
        };
        if !context.storage.has_chain() {
            // No update runs before the genesis record.
            self.links
                .retain(|link, _| context.peers.get(*link).is_some());
        }
        let state = self.links.entry(link).or_default();
        let Some(chain) =
            Storage::chain(&context.storage).filter(|_| peer.access == Access::Member)
        else {
            state.resend_from_count = Some(0);
            return;
        };
        match message {
            FleetMessage::Members(reports)
                if !reports.iter().all(MemberReport::is_within_limits) =>
            {
                context.env.close_link(
                    link,
                    &"a member report exceeds the limit of its site, version or backlog",
                )
            }
            FleetMessage::Members(reports) => {
                self.apply_reports(chain, &context.env, (link, peer.key), reports)
            }
            FleetMessage::ResendRequest => {
                state.sender.repeat_reports();
                state.sent_progress = ProgressReport::default();
            }
            FleetMessage::Clock(_) if chain.confirmers().find_index(&peer.key).is_none() => {
                state
                    .resend_from_count
                    .get_or_insert(chain.checkpoint_count() + 1);
            }
            FleetMessage::Clock(reading) => {
                if self
                    .table
                    .record_peer_clock(context.env.time(), peer.key, reading)
                {
                    (self.links.values_mut()).for_each(|state| state.sender.change_count = None);
                }
            }
            FleetMessage::Progress(report) => state.received_progress = report,
        }
    }

    /// Keeps reports about members only, which bounds their memory. Only a confirmer may report on another.
    fn apply_reports(
        &mut self,
        chain: &ChainState,
        env: &Environment,
        (link, sender): (LinkId, PublicKey),
        reports: Vec<MemberReport>,
    ) {
        let state = self.links.entry(link).or_default();
        let is_confirmer = |key| chain.confirmers().find_index(&key).is_some();
        for mut report in reports.into_iter().filter(|report| report.key != env.key()) {
            let is_sender = report.key == sender;
            let access = Access::of(Some(chain.membership()), &report.key);
            let may_report = is_confirmer(sender) || !is_confirmer(report.key);
            if is_sender || (access == Access::Member && may_report) {
                let is_connected = is_sender || report.contact == Contact::Connected;
                let previous = state.members.insert(report.key, is_connected);
                self.has_contact_changed |= previous != Some(is_connected);
                if let Some(merge) = report.merge.as_mut().filter(|_| is_sender) {
                    // This node measures the sender's upload itself.
                    merge.upload = self
                        .table
                        .merges()
                        .get(&sender)
                        .and_then(|merge| merge.upload);
                }
                self.table.apply_report(env.time(), report);
            } else if access != Access::Removed {
                // An earlier report may have been accepted under other confirmers. No later one would replace it.
                if state.members.remove(&report.key) == Some(true) {
                    self.has_contact_changed = true;
                    self.table.update_record(report.key, |record| {
                        record.record_contact(self.verified_ms, false);
                    });
                }
                state
                    .resend_from_count
                    .get_or_insert(chain.checkpoint_count() + 1);
            }
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        exchange: &EntryExchange,
        snapshots: &SnapshotManager,
    ) {
        if (self.updated_at).is_some_and(|time| !context.env.is_due(time + UPDATE_INTERVAL)) {
            return;
        }
        let now = context.env.now();
        if (self.updated_at.replace(now)).is_some_and(|time| now > time + PAUSE_THRESHOLD) {
            self.unverified_until = now + PAUSE_THRESHOLD;
        }
        self.update_removals(context);
        self.update_contacts(context);
        self.update_merges(context, exchange, snapshots.get_progress());
        self.send_reports(context, exchange);
        if context.storage.is_confirmer(&context.env.key()) {
            self.save_table(&mut context.storage, &context.env);
        }
        if self.own_merge.is_active() || !self.table.merges().is_empty() {
            context.env.wake_at(now + UPDATE_INTERVAL);
        } else if !self.links.is_empty() {
            context.env.wake_at(now + IDLE_UPDATE_INTERVAL);
        }
    }

    /// Records each new removal. Those that precede this node's knowledge of the member have no known time.
    fn update_removals(&mut self, context: &Context) {
        let (chain, now_ms) = (
            context.storage.chain(),
            self.table.get_time_ms(context.env.time()),
        );
        let previous_count =
            std::mem::replace(&mut self.removal_checkpoint_count, chain.checkpoint_count());
        let membership = chain.membership();
        for member in membership.all_members() {
            if !member.roles.is_empty() {
                self.table.delete_removal(member.key);
            } else if self.table.records().contains_key(&member.key)
                || !membership
                    .get_roles_at(&member.key, previous_count)
                    .is_empty()
            {
                self.table.record_removal(member.key, now_ms);
            }
        }
    }

    /// Compares the links with those of the last update.
    fn update_contacts(&mut self, context: &Context) {
        let now_ms = self.table.get_time_ms(context.env.time());
        for (link, _) in context.peers.iter() {
            self.links.entry(link).or_default();
        }
        self.links.retain(|link, state| {
            let peer = context.peers.get(*link);
            let live_peer = peer.filter(|peer| peer.access == Access::Member && !peer.is_silent);
            let live_kind = live_peer.map(|peer| peer.kind);
            if std::mem::replace(&mut state.live_kind, live_kind) == live_kind {
                return peer.is_some();
            }
            self.has_contact_changed = true;
            if let Some(peer) = live_peer {
                state.sender.change_count = None;
                // A device's contact starts with its first report, since only that names the entries that it has yet to send.
                if matches!(peer.kind, LinkKind::Upstream | LinkKind::Mesh)
                    || state.members.contains_key(&peer.key)
                {
                    state.members.insert(peer.key, true);
                    self.table.update_record(peer.key, |record| {
                        record.record_contact(now_ms, false);
                    });
                }
            } else {
                for key in state.iter_connected() {
                    self.table.update_record(key, |record| {
                        record.record_contact(self.verified_ms, false);
                    });
                }
            }
            peer.is_some()
        });
        if context.env.now() >= self.unverified_until {
            self.verified_ms = now_ms;
        }
        if std::mem::take(&mut self.has_contact_changed) {
            let live_links = self
                .links
                .values()
                .filter(|state| state.live_kind.is_some());
            let keys = BTreeSet::from_iter(live_links.flat_map(LinkState::iter_connected));
            let membership = Some(context.storage.chain().membership());
            (self.table).set_connected(&keys, |key| Access::of(membership, key) == Access::Removed);
        }
    }

    fn save_table(&mut self, storage: &mut ChainStorage, env: &Environment) {
        let has_changes = self.table.has_unsaved_changes(env.time());
        let is_due = env.now() >= self.next_save_at && (has_changes || !self.links.is_empty());
        if is_due || (has_changes && !self.has_save_failed) {
            self.next_save_at = env.now() + SAVE_INTERVAL;
            self.has_save_failed = (self.table.save_changes(storage, env.time()))
                .inspect_err(|error| {
                    tracing::debug!("cannot store the members' last contacts: {error}")
                })
                .is_err();
        }
    }
}
