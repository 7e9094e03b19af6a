//! Chooses the member reports for one link. A link on which nothing changes carries none.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{Head, PublicKey};

use super::{
    message::{Contact, MemberProfile, MemberReport},
    progress::{MIN_MERGE_ENTRIES, MergeProgress},
    table::MemberTable,
};

/// What a peer is to know about a member that it reaches, or whose entries it gets, through this node.
#[derive(Clone, Default)]
pub struct MemberState {
    /// Whether it is in contact.
    pub is_connected: bool,
    /// Its site and program.
    pub profile: MemberProfile,
    /// The ends of its unconfirmed logs.
    pub backlog: Vec<Head>,
    /// Its merge.
    pub merge: MergeProgress,
}

/// The state of each member that a peer is told about.
pub type MemberStates = BTreeMap<PublicKey, MemberState>;

/// What has been reported on one link.
#[derive(Default)]
pub struct ReportSender {
    sent: MemberStates,
    /// The table's change count at the last reports, or `None` before the first.
    pub change_count: Option<u64>,
    /// The earliest time of the next reports.
    pub next_report_at: Duration,
    /// Whether the next reports include unchanged members.
    is_repeating: bool,
}

impl ReportSender {
    /// Has every state sent again.
    pub fn repeat_reports(&mut self) {
        (self.change_count, self.is_repeating) = (None, true);
    }

    /// Returns the reports that bring the peer to `states`, and records them as sent.
    pub fn take_changes(
        &mut self,
        states: &MemberStates,
        table: &MemberTable,
        now_ms: i64,
    ) -> Vec<MemberReport> {
        let mut reports = Vec::new();
        self.sent.retain(|key, sent| {
            let is_connected = states.get(key).map(|state| state.is_connected);
            if sent.is_connected && is_connected != Some(true) {
                let record = table.records().get(key);
                reports.push(MemberReport {
                    key: *key,
                    contact: record.map_or(Contact::Unknown, |record| {
                        record.describe_lost_contact(now_ms)
                    }),
                    profile: None,
                    backlog: None,
                    merge: None,
                });
            }
            is_connected == Some(sent.is_connected)
        });
        reports.extend(
            states
                .iter()
                .filter_map(|(key, state)| self.take_change(*key, state)),
        );
        self.is_repeating = false;
        reports
    }

    fn take_change(&mut self, key: PublicKey, state: &MemberState) -> Option<MemberReport> {
        let is_new = self.is_repeating || !self.sent.contains_key(&key);
        let sent = self.sent.entry(key).or_default();
        sent.is_connected = state.is_connected;
        let has_grown = count_growth(&sent.backlog, &state.backlog) >= MIN_MERGE_ENTRIES;
        let has_new_profile =
            state.profile != MemberProfile::default() && (is_new || sent.profile != state.profile);
        let has_new_merge = sent.merge != state.merge;
        let report = MemberReport {
            key,
            contact: if state.is_connected {
                Contact::Connected
            } else {
                Contact::Unknown
            },
            profile: has_new_profile.then(|| record_sent(&mut sent.profile, &state.profile)),
            backlog: (is_new || has_grown).then(|| record_sent(&mut sent.backlog, &state.backlog)),
            merge: (is_new || has_new_merge).then(|| record_sent(&mut sent.merge, &state.merge)),
        };
        (is_new || has_new_profile || has_grown || has_new_merge).then_some(report)
    }
}

fn record_sent<T: Clone>(sent: &mut T, value: &T) -> T {
    sent.clone_from(value);
    value.clone()
}

/// The entries of `backlog` beyond `previous`.
fn count_growth(previous: &[Head], backlog: &[Head]) -> u64 {
    let counts = backlog.iter().map(|head| {
        let known = previous.iter().find(|known| known.log == head.log);
        head.length
            .saturating_sub(known.map_or(0, |known| known.length))
    });
    counts.fold(0, u64::saturating_add)
}

/// The members that are out of contact, for a confirmer that may have missed their last one.
pub fn list_lost_members(table: &MemberTable, now_ms: i64) -> impl Iterator<Item = MemberReport> {
    let records = table
        .records()
        .iter()
        .filter(|(_, record)| !record.is_connected);
    records.map(move |(key, record)| MemberReport {
        key: *key,
        contact: record.describe_lost_contact(now_ms),
        profile: Some(record.profile.clone()),
        backlog: Some(record.backlog.clone()),
        merge: None,
    })
}
