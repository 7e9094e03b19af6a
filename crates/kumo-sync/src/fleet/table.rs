//! What a node knows about each member, and its stored form.
//!
//! Times are on the table's own clock: the monotonic clock, continued across restarts. The downtime of a
//! restart is estimated from the wall clock, until a confirmer that kept running has measured it.

use std::collections::{BTreeMap, BTreeSet};

use kumo_clock::Time;
use kumo_log::{Head, LogId, PublicKey, codec};
use kumo_store::{RecordChange, Storage};
use serde::{Deserialize, Serialize};

use super::{
    message::{ClockReading, Contact, MAX_BACKLOG_LOGS, MemberProfile, MemberReport},
    progress::MergeProgress,
};

/// The key of the stored clock.
const CLOCK_RECORD_KEY: u8 = b't';
/// The first byte of each stored member's key.
const MEMBER_RECORD_PREFIX: u8 = b'u';
const MAX_CLOCK_DRIFT_MS: u64 = 2000;
/// The first byte of a stored [`MemberRecord`]. Up to release 0.2.0, a record starts with 0 or 1.
const RECORD_VERSION: u8 = 2;
/// The first byte of a stored [`Removal`].
const REMOVAL_VERSION: u8 = 3;

/// What a node knows about one member.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// Its site and program.
    pub profile: MemberProfile,
    /// Whether it is in contact.
    pub is_connected: bool,
    contact_ms: Option<i64>,
    /// Whether an estimated downtime lies between `contact_ms` and the present.
    is_estimate: bool,
    /// The reported ends of its unconfirmed logs.
    pub backlog: Vec<Head>,
    /// Whether `contact_ms` precedes this process, whose downtime is not measured yet.
    #[serde(skip)]
    is_restored: bool,
}

impl MemberRecord {
    fn decode(bytes: &[u8]) -> Option<Self> {
        if let Some(bytes) = bytes.strip_prefix(&[RECORD_VERSION]) {
            return codec::decode("member record", bytes).ok();
        }
        let (site, version, is_connected, contact_ms, is_estimate, backlog): (
            _,
            Option<&str>,
            _,
            _,
            _,
            _,
        ) = codec::decode("member record", bytes).ok()?;
        let version = version
            .and_then(|version| version.split("+rules.").next())
            .map(str::to_owned);
        let profile = MemberProfile {
            site,
            version,
            rules_version: None,
            needs_upgrade: true,
        };
        Some(Self {
            profile,
            is_connected,
            contact_ms,
            is_estimate,
            backlog,
            is_restored: true,
        })
    }

    /// Returns whether `time_ms` is now the last contact. An estimate replaces no other time.
    pub fn record_contact(&mut self, time_ms: i64, is_estimate: bool) -> bool {
        let is_newer = (self.contact_ms).is_none_or(|known_ms| !is_estimate && time_ms >= known_ms);
        if is_newer {
            (self.contact_ms, self.is_estimate, self.is_restored) =
                (Some(time_ms), is_estimate, false);
        }
        is_newer
    }

    /// The time since the last contact, which is 0 while it lasts.
    pub fn get_age_ms(&self, now_ms: i64) -> Option<u64> {
        let contact_ms = if self.is_connected {
            now_ms
        } else {
            self.contact_ms?
        };
        Some(now_ms.saturating_sub(contact_ms).max(0) as u64)
    }

    /// The last contact, for a peer that does not reach the member through this node.
    pub fn describe_lost_contact(&self, now_ms: i64) -> Contact {
        let is_estimate = self.is_estimate || self.is_restored;
        (self.get_age_ms(now_ms)).map_or(Contact::Unknown, |age_ms| Contact::Lost {
            age_ms,
            is_estimate,
        })
    }
}

/// What a node knew about a member when it learned of its removal.
#[derive(Debug, Serialize, Deserialize)]
pub struct Removal {
    /// On the table's clock.
    pub time_ms: i64,
    /// It is not connected.
    pub record: MemberRecord,
}

/// Adds `head` to `backlog`, or raises the length of its log there.
pub fn merge_head(backlog: &mut Vec<Head>, head: Head) {
    match backlog.iter().position(|known| known.log == head.log) {
        Some(index) => backlog[index].length = head.length.max(backlog[index].length),
        None if backlog.len() < MAX_BACKLOG_LOGS => backlog.push(head),
        None => {}
    }
}

/// Each confirmer's process nonce, and the table's time at the origin of that process's monotonic clock.
type ClockOrigins = BTreeMap<PublicKey, (u64, i64)>;

#[derive(Serialize, Deserialize)]
struct ClockRecord {
    time_ms: i64,
    wall_clock_ms: i64,
    peer_origins: ClockOrigins,
}

/// The records and the merges of all members.
#[derive(Default)]
pub struct MemberTable {
    records: BTreeMap<PublicKey, MemberRecord>,
    /// The logs in the backlogs of `records`.
    announced_logs: BTreeSet<(LogId, PublicKey)>,
    removals: BTreeMap<PublicKey, Removal>,
    /// The merges of connected members.
    merges: BTreeMap<PublicKey, MergeProgress>,
    /// The table's time at the origin of the monotonic clock.
    origin_ms: i64,
    peer_origins: ClockOrigins,
    /// Those of the previous process, until one of them has measured the downtime.
    restored_origins: ClockOrigins,
    unsaved_keys: BTreeSet<PublicKey>,
    /// The wall clock minus the table's time, at the last save.
    saved_offset_ms: i64,
    change_count: u64,
}

impl MemberTable {
    /// Reads the table that an earlier process saved, or returns an empty one.
    pub fn read(storage: &Storage, time: Time) -> Self {
        let mut table = Self::default();
        let clock = storage.get_record(&[CLOCK_RECORD_KEY]);
        let Some(Ok(clock)) = clock.map(|bytes| codec::decode::<ClockRecord>("fleet clock", bytes))
        else {
            return table;
        };
        let downtime_ms = time
            .wall_clock_ms
            .saturating_sub(clock.wall_clock_ms)
            .max(0);
        table.origin_ms = clock.time_ms.saturating_add(downtime_ms) - table.get_time_ms(time);
        table.restored_origins = clock.peer_origins;
        for (key, bytes) in storage.iter_records(&[MEMBER_RECORD_PREFIX]) {
            let Ok(key) = key[1..].try_into().map(PublicKey) else {
                continue;
            };
            if let Ok((REMOVAL_VERSION, removal)) = codec::decode("removal", bytes) {
                table.removals.insert(key, removal);
            }
            let Some(mut record) = MemberRecord::decode(bytes) else {
                continue;
            };
            if std::mem::take(&mut record.is_connected) {
                record.record_contact(clock.time_ms, false);
                table.unsaved_keys.insert(key);
            }
            record.is_restored = true;
            (table.announced_logs).extend(record.backlog.iter().map(|head| (head.log, key)));
            table.records.insert(key, record);
        }
        table
    }

    /// Whether a record has changed or the wall clock has been set since the last save.
    pub fn has_unsaved_changes(&self, time: Time) -> bool {
        let offset_ms = time.wall_clock_ms.saturating_sub(self.get_time_ms(time));
        !self.unsaved_keys.is_empty()
            || (!self.records.is_empty()
                && offset_ms.abs_diff(self.saved_offset_ms) > MAX_CLOCK_DRIFT_MS)
    }

    /// Stores the clock and the changed records. After a failure, the next call repeats them.
    pub fn save_changes(
        &mut self,
        storage: &mut Storage,
        time: Time,
    ) -> Result<(), kumo_store::StoreError> {
        let clock = ClockRecord {
            time_ms: self.get_time_ms(time),
            wall_clock_ms: time.wall_clock_ms,
            peer_origins: self.peer_origins.clone(),
        };
        let mut changes = vec![RecordChange::put(
            &[CLOCK_RECORD_KEY],
            codec::encode(&clock),
        )];
        changes.extend(self.unsaved_keys.iter().map(|key| {
            let record_key = [&[MEMBER_RECORD_PREFIX], &key.0[..]].concat();
            if let Some(removal) = self.removals.get(key) {
                return RecordChange::put(&record_key, codec::encode(&(REMOVAL_VERSION, removal)));
            }
            match self.records.get(key) {
                Some(record) => {
                    RecordChange::put(&record_key, codec::encode(&(RECORD_VERSION, record)))
                }
                None => RecordChange::delete(&record_key),
            }
        }));
        storage.change_records(changes)?;
        self.unsaved_keys.clear();
        self.saved_offset_ms = clock.wall_clock_ms.saturating_sub(clock.time_ms);
        Ok(())
    }

    /// Converts `time` to the table's clock.
    pub fn get_time_ms(&self, time: Time) -> i64 {
        self.origin_ms
            .saturating_add(time.monotonic.as_millis() as i64)
    }

    /// Grows with every change of a record or a merge.
    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// Each member's record.
    pub fn records(&self) -> &BTreeMap<PublicKey, MemberRecord> {
        &self.records
    }

    /// The removals that this node has seen.
    pub fn removals(&self) -> &BTreeMap<PublicKey, Removal> {
        &self.removals
    }

    /// Records the removal of `key` at `now_ms`, unless it has one.
    pub fn record_removal(&mut self, key: PublicKey, now_ms: i64) {
        self.removals.entry(key).or_insert_with(|| {
            let mut record = self.records.get(&key).cloned().unwrap_or_default();
            if std::mem::take(&mut record.is_connected) {
                record.record_contact(now_ms, false);
            }
            self.unsaved_keys.insert(key);
            Removal {
                time_ms: now_ms,
                record,
            }
        });
    }

    /// Deletes the removal of `key`, which is a member again.
    pub fn delete_removal(&mut self, key: PublicKey) {
        if self.removals.remove(&key).is_some() {
            self.unsaved_keys.insert(key);
        }
    }

    /// The merges of connected members.
    pub fn merges(&self) -> &BTreeMap<PublicKey, MergeProgress> {
        &self.merges
    }

    /// The reported ends of the unconfirmed logs of `key`.
    pub fn get_backlog(&self, key: &PublicKey) -> &[Head] {
        self.records.get(key).map_or(&[], |record| &record.backlog)
    }

    /// The members whose reported backlogs have `log`, and its length in each.
    pub fn iter_announcements(&self, log: LogId) -> impl Iterator<Item = (PublicKey, u64)> {
        let keys =
            (self.announced_logs).range((log, PublicKey([0; 32]))..=(log, PublicKey([0xff; 32])));
        keys.flat_map(move |(_, key)| {
            let heads = self
                .get_backlog(key)
                .iter()
                .filter(move |head| head.log == log);
            heads.map(|head| (*key, head.length))
        })
    }

    /// Changes the record of `key`, which is created if there is none.
    pub fn update_record(&mut self, key: PublicKey, update: impl FnOnce(&mut MemberRecord)) {
        let record = self.records.entry(key).or_default();
        let previous = record.clone();
        update(record);
        if record.backlog != previous.backlog {
            for head in &previous.backlog {
                self.announced_logs.remove(&(head.log, key));
            }
            (self.announced_logs).extend(record.backlog.iter().map(|head| (head.log, key)));
        }
        if *record != previous {
            self.unsaved_keys.insert(key);
            self.change_count += 1;
        }
    }

    /// Replaces the merge of `key`.
    pub fn set_merge(&mut self, key: PublicKey, merge: MergeProgress) {
        let previous = match merge.is_active() {
            true => self.merges.insert(key, merge),
            false => self.merges.remove(&key),
        };
        self.change_count += u64::from(previous.unwrap_or_default() != merge);
    }

    /// Marks exactly `connected_keys` as connected, and deletes the records of removed members.
    pub fn set_connected(
        &mut self,
        connected_keys: &BTreeSet<PublicKey>,
        is_removed: impl Fn(&PublicKey) -> bool,
    ) {
        self.merges.retain(|key, _| connected_keys.contains(key));
        self.records.retain(|key, record| {
            let (is_connected, is_removed) = (connected_keys.contains(key), is_removed(key));
            if std::mem::replace(&mut record.is_connected, is_connected) != is_connected
                || is_removed
            {
                self.unsaved_keys.insert(*key);
            }
            for head in record.backlog.iter().filter(|_| is_removed) {
                self.announced_logs.remove(&(head.log, *key));
            }
            !is_removed
        });
        self.change_count += 1;
    }

    /// Adds what is new in a peer's `report`.
    pub fn apply_report(&mut self, time: Time, report: MemberReport) {
        let now_ms = self.get_time_ms(time);
        if let (Contact::Connected, Some(merge)) = (report.contact, report.merge) {
            self.set_merge(report.key, merge);
        }
        self.update_record(report.key, |record| {
            let is_newest = match report.contact {
                Contact::Connected => {
                    record.record_contact(now_ms, false);
                    true
                }
                Contact::Lost {
                    age_ms,
                    is_estimate,
                } => {
                    record.record_contact(now_ms.saturating_sub_unsigned(age_ms), is_estimate)
                        && !record.is_connected
                }
                Contact::Unknown => {
                    let heads = report.backlog.iter().flatten();
                    heads.for_each(|head| merge_head(&mut record.backlog, *head));
                    false
                }
            };
            if let Some(profile) = report.profile
                && (profile.get_rank(), is_newest) > (record.profile.get_rank(), false)
            {
                record.profile = profile;
            }
            if let Some(backlog) = report.backlog.filter(|_| is_newest) {
                record.backlog = backlog;
            }
        });
    }

    /// Records the clock of the confirmer `key`. Returns whether that has corrected the restored times.
    pub fn record_peer_clock(&mut self, time: Time, key: PublicKey, reading: ClockReading) -> bool {
        let now_ms = self.get_time_ms(time);
        let origin_ms = now_ms.saturating_sub(reading.monotonic_ms);
        self.peer_origins
            .insert(key, (reading.process_nonce, origin_ms));
        self.unsaved_keys.insert(key);
        let restored = self.restored_origins.get(&key);
        let Some(&(_, restored_ms)) = restored.filter(|(nonce, _)| *nonce == reading.process_nonce)
        else {
            return false;
        };
        self.restored_origins.clear();
        let error_ms = origin_ms.saturating_sub(restored_ms);
        for (key, record) in &mut self.records {
            if std::mem::take(&mut record.is_restored) {
                record.contact_ms =
                    (record.contact_ms).map(|time_ms| time_ms.saturating_add(error_ms).min(now_ms));
                self.unsaved_keys.insert(*key);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUB: PublicKey = PublicKey([1; 32]);
    const DEVICE: PublicKey = PublicKey([2; 32]);

    /// A table that last saw `DEVICE` at 4,000 ms, and that estimates the time of its restart as `origin_ms`.
    fn create_restored_table(origin_ms: i64) -> MemberTable {
        let record = MemberRecord {
            contact_ms: Some(4000),
            is_restored: true,
            ..MemberRecord::default()
        };
        MemberTable {
            records: [(DEVICE, record)].into(),
            origin_ms,
            restored_origins: [(HUB, (7, 1000))].into(),
            ..MemberTable::default()
        }
    }

    #[test]
    fn confirmer_that_kept_running_corrects_the_downtime_in_both_directions() {
        for origin_ms in [5000, 900_000] {
            for (process_nonce, age_ms, is_estimate) in
                [(7, 57_000, false), (8, origin_ms as u64 - 4000, true)]
            {
                let mut table = create_restored_table(origin_ms);
                let reading = ClockReading {
                    process_nonce,
                    monotonic_ms: 60_000,
                };
                table.record_peer_clock(Time::default(), HUB, reading);
                let contact = table.records[&DEVICE].describe_lost_contact(origin_ms);
                assert_eq!(
                    contact,
                    Contact::Lost {
                        age_ms,
                        is_estimate
                    }
                );
            }
        }
    }

    #[test]
    fn announcements_follow_the_backlogs_and_end_with_a_removal() {
        let (mut table, logs) = (MemberTable::default(), [LogId([1; 16]), LogId([2; 16])]);
        let list_all =
            |table: &MemberTable| logs.map(|log| Vec::from_iter(table.iter_announcements(log)));
        for (key, log, length) in [
            (HUB, logs[0], 3),
            (DEVICE, logs[0], 4),
            (DEVICE, logs[1], 5),
        ] {
            table.update_record(key, |record| record.backlog = vec![Head { log, length }]);
        }
        assert_eq!(list_all(&table), [[(HUB, 3)], [(DEVICE, 5)]]);
        table.set_connected(&BTreeSet::new(), |key| *key == HUB);
        assert_eq!(list_all(&table), [vec![], vec![(DEVICE, 5)]]);
        assert_eq!(table.announced_logs.len(), 1);
    }

    #[test]
    fn only_a_later_measured_contact_replaces_a_known_one() {
        let mut record = MemberRecord::default();
        for (time_ms, is_estimate, expected_age_ms) in [
            (20, true, 80),
            (90, true, 80),
            (10, false, 80),
            (30, false, 70),
        ] {
            record.record_contact(time_ms, is_estimate);
            assert_eq!(record.get_age_ms(100), Some(expected_age_ms));
        }
    }
}
