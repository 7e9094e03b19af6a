//! Sums the backlogs that the camps have announced to all confirmers.

use std::{collections::BTreeMap, time::Duration};

use super::AdmissionMessage;
use crate::{
    replication::{Peers, TopicMessage},
    topology::{LinkId, LinkKind},
};

/// The time between two counts of this confirmer's backlog, unless its chain grows.
const COUNT_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest time between two reports on a link, unless a backlog begins or ends.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A smaller backlog is reported as none.
const MIN_REPORTED_ENTRIES: u64 = 256;

#[derive(Debug, Default)]
struct LinkReports {
    received_count: u64,
    sent_count: u64,
    sent_at: Duration,
}

/// The unconfirmed entries that camps have announced.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlogs {
    /// To this confirmer.
    pub own_count: u64,
    /// To the others.
    pub other_count: u64,
}

impl Backlogs {
    /// This confirmer's part of `total`, in proportion to its backlog. It is everything if no other has one.
    pub(super) fn compute_own_part(self, total: u64) -> u64 {
        let (own_count, other_count) = (u128::from(self.own_count), u128::from(self.other_count));
        let part = (u128::from(total) * own_count).checked_div(own_count + other_count);
        part.map_or(total, |part| part as u64)
    }
}

/// This confirmer's backlog, and the reports of the others.
#[derive(Debug, Default)]
pub struct FleetBacklog {
    other_count: u64,
    own_count: u64,
    /// When that was counted, and at which confirmed length.
    counted_at: (Duration, u64),
    links: BTreeMap<LinkId, LinkReports>,
}

impl FleetBacklog {
    /// The counts as of the last [`Self::advance`].
    pub fn get_backlogs(&self) -> Backlogs {
        Backlogs {
            own_count: self.own_count,
            other_count: self.other_count,
        }
    }

    /// Records an [`AdmissionMessage::Backlog`].
    pub fn handle_report(&mut self, link: LinkId, entry_count: u64) {
        self.links.entry(link).or_default().received_count = entry_count;
    }

    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Reports the result of `count_own_backlog`, and sets [`Peers::get_fleet_backlog`]. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        (confirmed_length, held_count): (u64, u64),
        count_own_backlog: impl FnOnce(&Peers) -> u64,
    ) -> Duration {
        let has_progressed = self.own_count > 0 && confirmed_length != self.counted_at.1;
        if has_progressed || now >= self.counted_at.0 + COUNT_INTERVAL {
            self.counted_at = (now, confirmed_length);
            self.own_count = Some(count_own_backlog(peers))
                .filter(|count| *count >= MIN_REPORTED_ENTRIES)
                .unwrap_or(0);
        }
        let mesh = (peers.iter())
            .filter(|(_, peer)| peer.kind == LinkKind::Mesh && !peer.is_silent)
            .map(|(link, _)| link);
        self.other_count = 0;
        for link in Vec::from_iter(mesh) {
            let reports = self.links.entry(link).or_default();
            self.other_count = self.other_count.saturating_add(reports.received_count);
            let is_due = self.own_count.min(reports.sent_count) == 0
                || now >= reports.sent_at + REPORT_INTERVAL;
            if is_due && self.own_count != reports.sent_count {
                (reports.sent_count, reports.sent_at) = (self.own_count, now);
                peers.send(
                    link,
                    &AdmissionMessage::Backlog(self.own_count).to_message(),
                );
            }
        }
        let total_count = self.own_count.saturating_add(self.other_count);
        peers.set_fleet_backlog(total_count.max(held_count));
        match self.own_count {
            0 => Duration::MAX,
            _ => self.counted_at.0 + COUNT_INTERVAL,
        }
    }
}
