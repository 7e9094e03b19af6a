//! Which earlier snapshots a confirmer keeps, as bases for sending only the rows that changed.
//!
//! Each device reports the snapshots that it has, and the reports travel to every confirmer. A device that
//! goes offline stops reporting, so its last report names the snapshot that it will return with. Reports are
//! not signed: a wrong one only costs bytes. See `journal/views/snapshot-rows.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use super::{SharedSnapshot, SnapshotMessage, send_message};
use crate::{
    replication::{Access, Peers},
    topology::{LinkId, LinkKind},
};

/// The most snapshots that are kept as bases, and their greatest total size.
const MAX_BASE_COUNT: usize = 64;
const MAX_BASE_BYTES: u64 = 4 << 30;
const MAX_MESSAGE_REPORTS: usize = 4096;

/// The snapshots of one device, by checkpoint count. 0 stands for none. A greater report is a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseReport {
    /// The one that it is downloading, or else the one that it will build unless it restarts first.
    pub next_count: u64,
    /// The one that it stores.
    pub stored_count: u64,
}

/// The reports that a node knows of, and the snapshots that it keeps for them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bases {
    reports: BTreeMap<PublicKey, BaseReport>,
    retained: Vec<SharedSnapshot>,
    /// The members whose reports `informed_links` have yet to be sent.
    #[serde(skip)]
    unsent_keys: BTreeSet<PublicKey>,
    #[serde(skip)]
    informed_links: BTreeSet<LinkId>,
    /// Whether `retained` was selected from the current reports.
    #[serde(skip)]
    is_selection_current: bool,
}

impl Bases {
    /// Records the report of the member `key`, unless a later one is known. One that a confirmer sent to
    /// another, over a link of the kind `Mesh`, is not passed on.
    pub fn record_report(&mut self, key: PublicKey, report: BaseReport, kind: Option<LinkKind>) {
        if report > self.reports.get(&key).copied().unwrap_or_default() {
            self.reports.insert(key, report);
            self.is_selection_current = false;
            if kind != Some(LinkKind::Mesh) {
                self.unsent_keys.insert(key);
            }
        }
    }

    /// Sends new reports towards and between the confirmers, and the known ones on a new link.
    pub fn send_reports(&mut self, peers: &mut Peers, own_key: &PublicKey) {
        if self.reports.is_empty() {
            return;
        }
        let recipients = peers.iter().filter(|(link, peer)| {
            peer.access == Access::Member
                && peer.status.is_some()
                && (peer.kind == LinkKind::Mesh || peers.route() == Some(*link))
        });
        let recipients: BTreeMap<_, _> = recipients.map(|(link, peer)| (link, peer.kind)).collect();
        for (&link, &kind) in &recipients {
            let mut keys = self.unsent_keys.clone();
            if !self.informed_links.contains(&link) {
                // A device repeats the reports of its own site only, because its link may drop often.
                keys.extend(self.reports.keys().filter(|key| {
                    kind == LinkKind::Mesh || *key == own_key || peers.find_link(key).is_some()
                }));
            }
            let find_report = |key| Some((key, *self.reports.get(&key)?));
            let reports: Vec<_> = keys.into_iter().filter_map(find_report).collect();
            for reports in reports.chunks(MAX_MESSAGE_REPORTS) {
                send_message(peers, link, SnapshotMessage::BaseReports(reports.to_vec()));
            }
        }
        if !recipients.is_empty() {
            self.unsent_keys.clear();
        }
        self.informed_links = recipients.into_keys().collect();
    }

    /// The snapshot that the member `key` will name as its base, if that is retained.
    pub(super) fn find_base(&self, key: &PublicKey) -> Option<&SharedSnapshot> {
        let report = self.reports.get(key)?;
        (self.retained.iter()).find(|base| base.manifest.checkpoint_count == report.next_count)
    }

    /// Whether a report has changed since the last [`Self::select_retained`].
    pub fn needs_selection(&self) -> bool {
        !self.is_selection_current
    }

    /// Keeps the snapshots that members report, among `candidates` and those kept so far. Beyond the limits,
    /// those of the fewest members are released, the oldest first.
    pub fn select_retained<'a>(
        &mut self,
        candidates: impl Iterator<Item = &'a SharedSnapshot>,
        is_member: impl Fn(&PublicKey) -> bool,
    ) {
        self.reports.retain(|key, _| is_member(key));
        let mut member_counts = BTreeMap::<u64, usize>::new();
        for report in self.reports.values() {
            *member_counts.entry(report.next_count).or_default() += 1;
            if report.stored_count != report.next_count {
                *member_counts.entry(report.stored_count).or_default() += 1;
            }
        }
        let rank_snapshot = |snapshot: SharedSnapshot| {
            let checkpoint_count = snapshot.manifest.checkpoint_count;
            let member_count = *member_counts.get(&checkpoint_count)?;
            Some((Reverse((member_count, checkpoint_count)), snapshot))
        };
        let snapshots = self.retained.drain(..).chain(candidates.cloned());
        let ranked: BTreeMap<_, _> = snapshots.filter_map(rank_snapshot).collect();
        let mut byte_count = 0_u64;
        let is_within_limit = |snapshot: &SharedSnapshot| {
            byte_count = byte_count.saturating_add(snapshot.byte_count);
            byte_count <= MAX_BASE_BYTES
        };
        let ranked = ranked.into_values().take(MAX_BASE_COUNT);
        self.retained = ranked.take_while(is_within_limit).collect();
        self.is_selection_current = true;
    }

    /// The snapshots whose chunks must stay.
    pub fn retained(&self) -> &[SharedSnapshot] {
        &self.retained
    }
}
