//! Tells the devices of a site which unconfirmed entries its relay has uploaded.
//!
//! A view hides a backlog so that no write waits for its upload. A site that lags, or has a budget, may get the backlog's
//! checkpoints hours after that. See `journal/merge/hidden-backlogs.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_log::{Head, LogId};
use serde::{Deserialize, Serialize};

use super::{EntryExchange, LocalLogs};
use crate::{
    replication::{Access, Peers, Topic, TopicMessage},
    topology::LinkId,
};

/// Entries are reported one to two of these intervals after they were sent. Usually their checkpoint arrives earlier.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The most logs in a report.
const MAX_REPORTED_LOGS: usize = 4096;

/// To a device, from its route: the lengths that a confirmer has been sent. It replaces the last report. A node of release 0.4.0
/// skips it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadReport(pub Vec<Head>);

impl TopicMessage for UploadReport {
    const TOPIC: Topic = Topic::UPLOAD_REPORT;
}

#[derive(Debug, Default)]
pub(super) struct UploadReports {
    /// What a relay had sent at the start of this interval.
    sampled: Vec<Head>,
    sample_at: Duration,
    current: Vec<Head>,
    has_changed: bool,
    /// The links that have been sent `current`.
    informed_links: BTreeSet<LinkId>,
}

impl UploadReports {
    fn set_current(&mut self, mut heads: Vec<Head>) {
        heads.truncate(MAX_REPORTED_LOGS);
        if heads != self.current {
            (self.current, self.has_changed) = (heads, true);
            self.informed_links.clear();
        }
    }
}

impl EntryExchange {
    /// Records the report of the peer of `link`, if that is the device that this one's uploads pass through.
    pub fn handle_upload_report(&mut self, peers: &Peers, link: LinkId, report: UploadReport) {
        if !self.is_confirmer && peers.is_upward(link) {
            self.upload_reports.set_current(report.0);
        }
    }

    /// The uploaded length of each log with unconfirmed entries, if those have changed since the last call.
    pub fn take_uploaded_lengths(&mut self) -> Option<BTreeMap<LogId, u64>> {
        let reports = &mut self.upload_reports;
        let heads = std::mem::take(&mut reports.has_changed).then_some(&reports.current)?;
        Some(heads.iter().map(|head| (head.log, head.length)).collect())
    }

    /// Samples a relay's upload, and passes the report on. Returns when to call again.
    pub(super) fn send_upload_reports(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        local: &impl LocalLogs,
    ) -> Duration {
        let uplink = (peers.route()).filter(|link| !self.is_confirmer && self.is_uplink(*link));
        let mut deadline = Duration::MAX;
        if let Some(link) = uplink {
            if now >= self.upload_reports.sample_at {
                let is_unconfirmed =
                    |head: &Head| head.length > local.get_available(&head.log).start;
                let heads = local.list_logs().into_iter().map(|log| Head {
                    log,
                    length: self.get_known_length(link, &log),
                });
                let sample = Vec::from_iter(heads.filter(is_unconfirmed));
                let reports = &mut self.upload_reports;
                let mut previous = std::mem::replace(&mut reports.sampled, sample);
                previous.retain(is_unconfirmed);
                reports.set_current(previous);
                reports.sample_at = now + REPORT_INTERVAL;
            }
            if !local.list_logs().is_empty() {
                deadline = self.upload_reports.sample_at;
            }
        } else {
            self.upload_reports.sampled.clear();
        }
        let reports = &mut self.upload_reports;
        if reports.current.is_empty() {
            return deadline;
        }
        let devices = (peers.iter())
            .filter(|(link, peer)| peer.access == Access::Member && !peers.is_upward(*link));
        let links = BTreeSet::from_iter(devices.map(|(link, _)| link));
        for link in links.difference(&reports.informed_links) {
            peers.send(*link, &UploadReport(reports.current.clone()).to_message());
        }
        reports.informed_links = links;
        deadline
    }
}
