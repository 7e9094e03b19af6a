//! Compares how far the confirmers' views lag behind their chain.
//!
//! The median lag slows admission at every confirmer alike. A confirmer that lags much more sends its camps to the others,
//! since their steps and decisions come from its view. If its chain lags too, it takes no backlog until it has caught up.
//! See `journal/merge/slow-hub.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_log::PublicKey;

use super::{AdmissionMessage, LagReport, fleet_backlog::REPORT_INTERVAL};
use crate::{
    replication::{Peers, TopicMessage},
    topology::{LinkId, LinkKind},
};

/// A lag, or a growth of the chain, below the window divided by this is not reported.
const MIN_REPORTED_DIVISOR: u64 = 16;
/// A view is behind once its lag has exceeded the median by the window divided by this, for [`BEHIND_DELAY`].
const BEHIND_DIVISOR: u64 = 2;
/// A chain that is as far behind another counts as behind until it lacks less than the window divided by this.
const CAUGHT_UP_DIVISOR: u64 = 8;
/// A change of hub costs a camp a few round trips, so a shorter pause of the view is no reason for one.
const BEHIND_DELAY: Duration = Duration::from_secs(1);

/// How long a confirmer whose view is behind recommends no snapshot. Its camps get a smaller step once they have moved.
const HANDOVER_DURATION: Duration = Duration::from_secs(12);

#[derive(Debug, Default)]
struct LinkReports {
    received: LagReport,
    sent: LagReport,
    sent_at: Duration,
}

/// How far this confirmer is.
#[derive(Clone, Copy, Debug)]
pub struct ViewProgress {
    /// The length of its chain.
    pub confirmed_length: u64,
    /// The confirmed length of its view, if it has one.
    pub applied_length: Option<u64>,
}

/// The lag of this confirmer's view, and the reports of the others. A lag is a number of confirmed entries.
#[derive(Debug, Default)]
pub struct ViewLags {
    links: BTreeMap<LinkId, LinkReports>,
    /// The lags of the confirmers that answer, in ascending order.
    other_lags: Vec<(u64, PublicKey)>,
    /// The longest of their chains. After a split, it is far ahead of this one.
    other_length: u64,
    excess_since: Option<Duration>,
    /// The camps that were told to leave since then.
    notified_links: BTreeSet<LinkId>,
}

impl ViewLags {
    /// Records an [`AdmissionMessage::ViewLag`].
    pub fn handle_report(&mut self, link: LinkId, report: LagReport) {
        self.links.entry(link).or_default().received = report;
    }

    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.notified_links.remove(&link);
    }

    fn compute_own_lag(&self, progress: ViewProgress) -> u64 {
        let length = progress.confirmed_length.max(self.other_length);
        length.saturating_sub(progress.applied_length.unwrap_or(length))
    }

    /// The least lag that a majority of the linked confirmers does not exceed.
    pub fn compute_median(&self, progress: ViewProgress) -> u64 {
        let index = self.other_lags.len().div_ceil(2);
        let min_count = (index.checked_sub(1)).map_or(0, |index| self.other_lags[index].0);
        let max_count = self.other_lags.get(index).map_or(u64::MAX, |lag| lag.0);
        self.compute_own_lag(progress).clamp(min_count, max_count)
    }

    /// Reports this confirmer's lag, tells its camps if it is behind, and sets [`Peers::is_handing_over`] and
    /// [`Peers::is_chain_behind`]. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        progress: ViewProgress,
        window: u64,
    ) -> Duration {
        let deadline = self.exchange_reports(now, peers, progress, window / MIN_REPORTED_DIVISOR);
        let divisor = match peers.is_chain_behind() {
            true => CAUGHT_UP_DIVISOR,
            false => BEHIND_DIVISOR,
        };
        let chain_lag = self.other_length.saturating_sub(progress.confirmed_length);
        peers.set_chain_behind(chain_lag > window / divisor);
        let behind_count = (self.compute_median(progress)).saturating_add(window / BEHIND_DIVISOR);
        let own_count = self.compute_own_lag(progress);
        if own_count < behind_count {
            self.excess_since = None;
            self.notified_links.clear();
            peers.set_handing_over(false);
            return deadline;
        }
        let since = *self.excess_since.get_or_insert(now);
        peers.set_handing_over(now < since + HANDOVER_DURATION);
        let camps = (peers.iter()).filter(|(link, peer)| {
            now >= since + BEHIND_DELAY
                && peer.kind == LinkKind::Downstream
                && self.notified_links.insert(*link)
        });
        for link in Vec::from_iter(camps.map(|(link, _)| link)) {
            tracing::info!(?link, own_count, "the view is behind those of other hubs");
            let others = (self.other_lags.iter()).filter(|(count, _)| *count >= behind_count);
            let keys = others.map(|(_, key)| *key).collect();
            peers.send(link, &AdmissionMessage::ViewBehind(keys).to_message());
        }
        let times = [since + BEHIND_DELAY, since + HANDOVER_DURATION];
        (times.into_iter().filter(|time| now < *time)).fold(deadline, Duration::min)
    }

    fn exchange_reports(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        progress: ViewProgress,
        min_count: u64,
    ) -> Duration {
        let mesh = (peers.iter()).filter(|(_, peer)| {
            peer.kind == LinkKind::Mesh && !peer.is_silent && !peer.is_diverged()
        });
        let mesh = Vec::from_iter(mesh.map(|(link, peer)| (link, peer.key)));
        self.other_lags.clear();
        self.other_length = 0;
        for &(link, key) in &mesh {
            let report = self.links.entry(link).or_default().received;
            self.other_lags.push((report.lag_count, key));
            self.other_length = self.other_length.max(report.confirmed_length);
        }
        self.other_lags.sort_unstable();
        let lag_count = Some(self.compute_own_lag(progress)).filter(|count| *count >= min_count);
        let report = LagReport {
            confirmed_length: progress.confirmed_length,
            lag_count: lag_count.unwrap_or(0),
        };
        let mut deadline = Duration::MAX;
        for (link, _) in mesh {
            let LinkReports { sent, sent_at, .. } = self.links.entry(link).or_default();
            let growth = report.confirmed_length.abs_diff(sent.confirmed_length);
            if report.lag_count == sent.lag_count && growth < min_count {
                continue;
            }
            if now < *sent_at + REPORT_INTERVAL {
                deadline = deadline.min(*sent_at + REPORT_INTERVAL);
            } else {
                (*sent, *sent_at) = (report, now);
                peers.send(link, &AdmissionMessage::ViewLag(report).to_message());
            }
        }
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replication::{Access, Message};

    const WINDOW: u64 = 1600;
    const LENGTH: u64 = 10_000;
    const CAMP: LinkId = LinkId(100);
    const START: Duration = Duration::from_secs(10);

    fn build_report(lag_count: u64) -> LagReport {
        LagReport {
            confirmed_length: LENGTH,
            lag_count,
        }
    }

    fn build_progress(lag_count: u64) -> ViewProgress {
        ViewProgress {
            confirmed_length: LENGTH,
            applied_length: Some(LENGTH - lag_count),
        }
    }

    fn create_fixture(other_counts: &[u64]) -> (ViewLags, Peers) {
        let (mut lags, mut peers) = (ViewLags::default(), Peers::default());
        let mut add_peer = |link: LinkId, kind| {
            peers.insert(
                START,
                link,
                PublicKey([link.0 as u8; 32]),
                kind,
                Access::Member,
            )
        };
        add_peer(CAMP, LinkKind::Downstream);
        for (link, count) in (0..).map(LinkId).zip(other_counts) {
            add_peer(link, LinkKind::Mesh);
            lags.handle_report(link, build_report(*count));
        }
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
            lags.advance(START, &mut peers, build_progress(0), WINDOW);
            for own_count in 0..11 {
                let mut counts = [other_counts, &[own_count]].concat();
                counts.sort_unstable();
                let median = lags.compute_median(build_progress(own_count));
                assert_eq!(median, counts[counts.len() / 2]);
            }
        }
    }

    #[test]
    fn a_camp_is_told_once_and_only_about_a_lasting_lag_beyond_the_median() {
        let (mut lags, mut peers) = create_fixture(&[0, 5000]);
        let mut now = START;
        let counts = [5799, 5800, 5799, 5800, 5800, 9000].map(|own_count| {
            now += BEHIND_DELAY;
            lags.advance(now, &mut peers, build_progress(own_count), WINDOW);
            count_sent(&mut peers, AdmissionMessage::ViewBehind(Vec::new()))
        });
        assert_eq!(counts, [0, 0, 0, 0, 1, 0]);
    }

    #[test]
    fn after_a_split_a_camp_is_told_of_the_whole_minority_before_it_is_offered_a_snapshot() {
        let (mut lags, mut peers) = create_fixture(&[0, 9000, 0, 0]);
        let progress = ViewProgress {
            confirmed_length: 1000,
            applied_length: Some(1000),
        };
        let mut now = START;
        let states = [(); 3].map(|()| {
            now = lags.advance(now, &mut peers, progress, WINDOW);
            let expected = AdmissionMessage::ViewBehind(vec![PublicKey([1; 32])]);
            (peers.is_handing_over(), count_sent(&mut peers, expected))
        });
        assert_eq!(states, [(true, 0), (true, 1), (false, 0)]);
    }

    #[test]
    fn the_end_of_a_lag_is_reported_without_further_input() {
        let (mut lags, mut peers) = create_fixture(&[0]);
        let mut now = START;
        for (own_count, expected) in [(100, Some(100)), (99, None), (99, Some(0))] {
            let deadline = lags.advance(now, &mut peers, build_progress(own_count), WINDOW);
            let message = AdmissionMessage::ViewLag(build_report(expected.unwrap_or(0)));
            assert_eq!(count_sent(&mut peers, message), expected.iter().count());
            assert_eq!(deadline == Duration::MAX, expected.is_some());
            now = expected.map_or(deadline, |_| now);
        }
    }
}
