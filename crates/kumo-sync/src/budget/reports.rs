//! The sites' reports for the fleet page.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::PublicKey;

use super::{PastTime, SiteReport};

/// A report is repeated after this long, or once the day's bytes have grown by a quarter and by this many.
const REPORT_INTERVAL: Duration = Duration::from_secs(1800);
const MIN_REPORTED_GROWTH_BYTES: u64 = 32 << 10;
/// The shortest time between two reports, and before the first on a link, whose first bytes are more urgent.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SITE_BYTES: usize = 128;

/// When a relay reports on one link.
#[derive(Debug, Default)]
pub struct ReportSchedule {
    sent: Option<(SiteReport, Duration)>,
}

impl ReportSchedule {
    /// When `report` is due on a link that has opened at `opened_at`.
    pub fn get_send_time(&self, report: &SiteReport, opened_at: Duration) -> Duration {
        let Some((sent, sent_at)) = &self.sent else {
            return opened_at + MIN_REPORT_INTERVAL;
        };
        let growth = report.day_bytes[0].saturating_sub(sent.day_bytes[0]);
        let is_outdated = (sent.day, sent.budget) != (report.day, report.budget)
            || growth >= MIN_REPORTED_GROWTH_BYTES.max(sent.day_bytes[0] / 4);
        *sent_at
            + if is_outdated {
                MIN_REPORT_INTERVAL
            } else {
                REPORT_INTERVAL
            }
    }

    /// Records that `report` was sent.
    pub fn record_sent(&mut self, now: Duration, report: SiteReport) {
        self.sent = Some((report, now));
    }
}

/// The last report of each relay that a hub knows of.
#[derive(Debug, Default)]
pub struct ReportTable {
    /// Each with the time at which it was sent, and its sequence number if it came from that relay.
    reports: BTreeMap<PublicKey, (SiteReport, PastTime, u64)>,
    sequence: u64,
}

impl ReportTable {
    /// The number of reports that have come from their relays.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Keeps the `report` of the relay `key`, unless a newer one is known. `is_direct` says whether that has sent it.
    pub fn insert_report(
        &mut self,
        now: Duration,
        key: PublicKey,
        report: SiteReport,
        is_direct: bool,
    ) {
        let sent_at = PastTime::from_age(now, report.age_ms);
        let is_newest = (self.reports.get(&key)).is_none_or(|(_, time, _)| *time <= sent_at);
        if is_newest && report.site.as_ref().map_or(0, String::len) <= MAX_SITE_BYTES {
            self.sequence += u64::from(is_direct);
            (self.reports).insert(key, (report, sent_at, self.sequence * u64::from(is_direct)));
        }
    }

    /// The reports that have come from their relays after `sequence`, or all of them for `None`.
    pub fn list_reports(
        &self,
        now: Duration,
        sequence: Option<u64>,
    ) -> Vec<(PublicKey, SiteReport)> {
        let reports = (self.reports.iter()).filter(|(_, (.., number))| Some(*number) > sequence);
        Vec::from_iter(reports.map(|(key, (report, sent_at, _))| {
            let age_ms = sent_at.get_age_ms(now);
            (
                *key,
                SiteReport {
                    age_ms,
                    ..report.clone()
                },
            )
        }))
    }
}
