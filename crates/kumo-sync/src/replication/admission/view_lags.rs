//! Compares how far the confirmers' views lag behind their chain.
//!
//! The median lag slows admission at every confirmer alike. A confirmer that lags much more sends its camps to the others,
//! since their steps and decisions come from its view. See `journal/merge/slow-hub.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{AdmissionMessage, fleet_backlog::REPORT_INTERVAL};
use crate::{
    replication::{Peers, TopicMessage},
    topology::{LinkId, LinkKind},
};

/// A lag below the window divided by this is reported as none.
const MIN_REPORTED_DIVISOR: u64 = 16;
/// A view is behind once its lag has exceeded the median by the window divided by this, for [`BEHIND_DELAY`].
const BEHIND_DIVISOR: u64 = 2;
/// A change of hub costs a camp a few round trips, so a shorter pause of the view is no reason for one.
const BEHIND_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct LinkReports {
    received_count: u64,
    sent_count: u64,
    sent_at: Duration,
}

/// The lag of this confirmer's view, and the reports of the others. A lag is a number of confirmed entries.
#[derive(Debug, Default)]
pub struct ViewLags {
    links: BTreeMap<LinkId, LinkReports>,
    /// The reports of the confirmers that answer, in ascending order.
    other_counts: Vec<u64>,
    excess_since: Option<Duration>,
    /// The camps that were told to leave since then.
    notified_links: BTreeSet<LinkId>,
}

impl ViewLags {
    /// Records an [`AdmissionMessage::ViewLag`].
    pub fn handle_report(&mut self, link: LinkId, entry_count: u64) {
        self.links.entry(link).or_default().received_count = entry_count;
    }

    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.notified_links.remove(&link);
    }

    /// The least lag that a majority of the linked confirmers does not exceed, if this one has `own_count`.
    pub fn compute_median(&self, own_count: u64) -> u64 {
        let index = self.other_counts.len().div_ceil(2);
        let min_count = (index.checked_sub(1)).map_or(0, |index| self.other_counts[index]);
        let max_count = self.other_counts.get(index).copied();
        own_count.clamp(min_count, max_count.unwrap_or(u64::MAX))
    }

    /// Reports this confirmer's lag of `own_count`, and tells its camps if it is behind. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        own_count: u64,
        window: u64,
    ) -> Duration {
        let reported_count = own_count * u64::from(own_count >= window / MIN_REPORTED_DIVISOR);
        let deadline = self.exchange_reports(now, peers, reported_count);
        if own_count.saturating_sub(self.compute_median(own_count)) < window / BEHIND_DIVISOR {
            self.excess_since = None;
            self.notified_links.clear();
            return deadline;
        }
        let behind_at = *self.excess_since.get_or_insert(now) + BEHIND_DELAY;
        if now < behind_at {
            return deadline.min(behind_at);
        }
        let camps = (peers.iter()).filter(|(_, peer)| peer.kind == LinkKind::Downstream);
        for link in Vec::from_iter(camps.map(|(link, _)| link)) {
            if self.notified_links.insert(link) {
                tracing::info!(?link, own_count, "the view is behind those of other hubs");
                peers.send(link, &AdmissionMessage::ViewBehind.to_message());
            }
        }
        deadline
    }

    fn exchange_reports(&mut self, now: Duration, peers: &mut Peers, own_count: u64) -> Duration {
        let mesh = (peers.iter())
            .filter(|(_, peer)| peer.kind == LinkKind::Mesh && !peer.is_silent)
            .map(|(link, _)| link);
        let mut deadline = Duration::MAX;
        self.other_counts.clear();
        for link in Vec::from_iter(mesh) {
            let reports = self.links.entry(link).or_default();
            self.other_counts.push(reports.received_count);
            if own_count == reports.sent_count {
                continue;
            }
            if now < reports.sent_at + REPORT_INTERVAL {
                deadline = deadline.min(reports.sent_at + REPORT_INTERVAL);
            } else {
                (reports.sent_count, reports.sent_at) = (own_count, now);
                peers.send(link, &AdmissionMessage::ViewLag(own_count).to_message());
            }
        }
        self.other_counts.sort_unstable();
        deadline
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::PublicKey;

    use super::*;
    use crate::replication::{Access, Message};

    const WINDOW: u64 = 1600;
    const CAMP: LinkId = LinkId(100);
    const START: Duration = Duration::from_secs(10);

    fn create_fixture(other_counts: &[u64]) -> (ViewLags, Peers) {
        let (mut lags, mut peers) = (ViewLags::default(), Peers::default());
        let mesh = (0..).map(|index| (LinkId(index), LinkKind::Mesh));
        for (link, kind) in mesh
            .take(other_counts.len())
            .chain([(CAMP, LinkKind::Downstream)])
        {
            peers.insert(
                START,
                link,
                PublicKey([link.0 as u8; 32]),
                kind,
                Access::Member,
            );
        }
        (0..)
            .zip(other_counts)
            .for_each(|(index, count)| lags.handle_report(LinkId(index), *count));
        (lags, peers)
    }

    fn count_sent(peers: &mut Peers, expected: AdmissionMessage) -> usize {
        std::iter::from_fn(|| peers.poll_transmit())
            .filter(|transmit| Message::decode(&transmit.bytes).unwrap() == expected.to_message())
            .count()
    }

    #[test]
    fn the_median_is_the_lag_that_a_majority_reaches() {
        for other_counts in [&[][..], &[5], &[9, 1], &[1, 9, 5], &[0, u64::MAX, 0, 7]] {
            let (mut lags, mut peers) = create_fixture(other_counts);
            lags.advance(START, &mut peers, 0, WINDOW);
            for own_count in 0..11 {
                let mut counts = [other_counts, &[own_count]].concat();
                counts.sort_unstable();
                assert_eq!(lags.compute_median(own_count), counts[counts.len() / 2]);
            }
        }
    }

    #[test]
    fn a_camp_is_told_once_and_only_about_a_lasting_lag_beyond_the_median() {
        let (mut lags, mut peers) = create_fixture(&[0, 5000]);
        let counts = [
            (0, 5799),
            (1, 5800),
            (2, 5799),
            (3, 5800),
            (4, 5800),
            (5, 9000),
        ]
        .map(|(seconds, own_count)| {
            lags.advance(
                START + Duration::from_secs(seconds),
                &mut peers,
                own_count,
                WINDOW,
            );
            count_sent(&mut peers, AdmissionMessage::ViewBehind)
        });
        assert_eq!(counts, [0, 0, 0, 0, 1, 0]);
    }

    #[test]
    fn the_end_of_a_lag_is_reported_without_further_input() {
        let (mut lags, mut peers) = create_fixture(&[0]);
        lags.advance(START, &mut peers, 100, WINDOW);
        assert_eq!(count_sent(&mut peers, AdmissionMessage::ViewLag(100)), 1);
        let deadline = lags.advance(START, &mut peers, 99, WINDOW);
        assert_eq!(
            lags.advance(deadline, &mut peers, 99, WINDOW),
            Duration::MAX
        );
        assert_eq!(count_sent(&mut peers, AdmissionMessage::ViewLag(0)), 1);
    }
}
