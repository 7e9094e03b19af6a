//! Staged entries whose dependency no linked peer offers, and the waivers that confirm them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::Role;
use kumo_log::{EntryId, LogId, MAX_HEADS, Payload, PublicKey, codec};
use kumo_order::build_waiver_heads;
use kumo_sync::{
    fetch::Backoff,
    replication::{EntryExchange, Peers},
};

use crate::{
    Reply, RequestError, confirmation::ConfirmerRole, environment::Environment, forks::Forks,
    local_writer::LocalWriter, records::RecordKind, storage::ChainStorage,
};

/// The time between two scans, which grows while the staged count is constant.
const SCAN_INTERVAL: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// The wait before another writer's entry is reported, since its dependency is usually in transit.
const REPORT_DELAY: Duration = Duration::from_secs(3);
/// How long a confirmer in a working majority waits for a missing entry before it waives the log.
const DEFAULT_WAIVER_TIMEOUT: Duration = Duration::from_secs(30 * 24 * 3600);
/// The waiting time after which it is stored again, and after which a waiver without effect is repeated.
const RECORD_INTERVAL: Duration = Duration::from_secs(3600);
/// The most missing logs that are tracked for the entries of one writer.
const MAX_LOGS_PER_WRITER: usize = 2048;
/// The first link protocol version whose confirmers acknowledge a checkpoint that applies a waiver.
const WAIVER_PROTOCOL_VERSION: u8 = 2;

/// For each writer, the first missing entry of each log that its staged entries wait for.
type MissingEntries = BTreeMap<PublicKey, BTreeSet<EntryId>>;

/// The staged entries of one writer that wait for entries which no linked peer offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockedWriter {
    /// The writer's member name.
    pub name: String,
    /// The number of its staged entries.
    pub entry_count: u64,
    /// The logs whose missing entries they wait for.
    pub missing_logs: Vec<LogId>,
}

impl BlockedWriter {
    pub(crate) fn describe_problem(&self) -> String {
        let logs: Vec<_> = self.missing_logs.iter().map(LogId::to_string).collect();
        let logs = logs.join(" ");
        format!(
            "{} saved entries of member {:?} cannot be confirmed: they depend on missing entries of \
             log {logs}, which no linked peer offers. Connect a node that has them or, if no copy is \
             left, run `kumo log waive {logs}` on an admin's node",
            self.entry_count, self.name
        )
    }
}

/// Says why the entries of `writers` are not confirmed although a majority works.
pub(crate) fn explain_blocked_entries(writers: &[BlockedWriter]) -> Option<String> {
    let log = writers.first()?.missing_logs.first()?;
    let entry_count: u64 = writers.iter().map(|writer| writer.entry_count).sum();
    Some(format!(
        "{entry_count} saved entries depend on missing entries, such as those of log {log}; other \
         writes are confirmed, and the listed problems name the remedy"
    ))
}

/// The ways in which the wait for an entry can still end.
pub(crate) struct EntrySources<'a> {
    pub exchange: &'a EntryExchange,
    pub forks: &'a Forks,
}

impl EntrySources<'_> {
    fn is_expected(&self, id: EntryId) -> bool {
        // A fork proof releases what waits for a discarded branch.
        self.exchange.is_offered(id) || self.forks.is_forked(&id.log)
    }
}

/// How long each missing entry has been waited for.
#[derive(Debug)]
pub(crate) struct MissingLogs {
    waiver_timeout: Duration,
    scanned_at: Duration,
    /// The scans since the staged count last changed.
    scan_count: u32,
    /// The number of staged entries at the last scan.
    staged_count: u64,
    /// When this process first missed each entry.
    first_missed_at: BTreeMap<EntryId, Duration>,
    /// The wait for each entry while this node confirmed, earlier processes included.
    confirming_waits: BTreeMap<EntryId, Duration>,
    unrecorded_wait: Duration,
}

impl MissingLogs {
    /// `record` is the last result of [`Self::take_record`] in an earlier process.
    pub fn new(record: Option<BTreeMap<EntryId, Duration>>) -> Self {
        Self {
            waiver_timeout: DEFAULT_WAIVER_TIMEOUT,
            scanned_at: Duration::ZERO,
            scan_count: 0,
            staged_count: 0,
            first_missed_at: BTreeMap::new(),
            confirming_waits: record.unwrap_or_default(),
            unrecorded_wait: Duration::ZERO,
        }
    }

    /// When the next scan is due, now that `staged_count` entries are staged.
    fn schedule_scan(&mut self, staged_count: u64) -> Duration {
        if std::mem::replace(&mut self.staged_count, staged_count) != staged_count {
            self.scan_count = 0;
        }
        self.scanned_at + SCAN_INTERVAL.compute_delay(self.scan_count)
    }

    fn record_scan(&mut self, now: Duration, missing: &MissingEntries, is_confirming: bool) {
        // Only the planned interval counts, so a pause of the process adds no waiting time.
        let interval = SCAN_INTERVAL.compute_delay(self.scan_count);
        assert!(now >= self.scanned_at + interval, "the scan is not due");
        self.scanned_at = now;
        self.scan_count += 1;
        let get_time = |id: &EntryId| (*id, *self.first_missed_at.get(id).unwrap_or(&now));
        self.first_missed_at = missing.values().flatten().map(get_time).collect();
        self.confirming_waits
            .retain(|id, _| self.first_missed_at.contains_key(id));
        if is_confirming && !missing.is_empty() {
            self.unrecorded_wait += interval;
            for id in self.first_missed_at.keys() {
                *self.confirming_waits.entry(*id).or_default() += interval;
            }
        }
    }

    fn is_reportable(&self, now: Duration, id: &EntryId) -> bool {
        (self.first_missed_at.get(id)).is_some_and(|time| now >= *time + REPORT_DELAY)
    }

    /// The logs whose wait has reached the timeout. One that stays missing is returned again later.
    fn take_expired_logs(&mut self) -> BTreeSet<LogId> {
        let mut logs = BTreeSet::new();
        for (id, wait) in &mut self.confirming_waits {
            if *wait >= self.waiver_timeout && logs.len() < MAX_HEADS {
                *wait = self.waiver_timeout.saturating_sub(RECORD_INTERVAL);
                logs.insert(id.log);
            }
        }
        logs
    }

    /// The encoded waits, if they are due to be stored.
    fn take_record(&mut self) -> Option<Vec<u8>> {
        (self.unrecorded_wait >= RECORD_INTERVAL).then(|| {
            self.unrecorded_wait = Duration::ZERO;
            codec::encode(&self.confirming_waits)
        })
    }

    pub fn set_waiver_timeout(&mut self, timeout: Duration) {
        self.waiver_timeout = timeout;
    }

    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        storage: &mut ChainStorage,
        peers: &Peers,
        writer: &mut LocalWriter,
        sources: &EntrySources<'_>,
        env: &mut Environment,
    ) {
        let staged_count = storage.graph().counts().staged;
        let scan_at = self.schedule_scan(staged_count);
        if staged_count == 0 {
            return self.first_missed_at.clear();
        }
        if !env.is_due(scan_at) {
            return;
        }
        let (now, missing) = (env.now(), find_missing_entries(storage, sources));
        let is_confirming = role.is_confirming;
        self.record_scan(now, &missing, is_confirming);
        env.wake_at(now + SCAN_INTERVAL.compute_delay(self.scan_count));
        let key = RecordKind::MissingEntryWaits.build_key(&[]);
        if let Some(record) = self.take_record()
            && let Err(error) = storage.put_record(&key, record)
        {
            tracing::debug!("cannot store the waits for missing entries: {error}");
        }
        if role.is_leader && can_apply_waivers(storage, peers, env) {
            let logs = self.take_expired_logs();
            if !logs.is_empty() {
                let result = writer.write_control_entry(
                    storage,
                    env,
                    &build_waiver_heads(&logs),
                    Payload::Empty,
                );
                tracing::warn!(?logs, ?result, "waiving logs after the waiver timeout");
            }
        }
    }

    /// The dependencies of an own entry were stored here, so their absence is reported at once.
    pub fn list_blocked_writers(
        &self,
        storage: &ChainStorage,
        sources: &EntrySources<'_>,
        env: &Environment,
    ) -> Vec<BlockedWriter> {
        let describe_writer = |(writer, mut ids): (PublicKey, BTreeSet<EntryId>)| {
            ids.retain(|id| writer == env.key() || self.is_reportable(env.now(), id));
            let graph = (!ids.is_empty()).then(|| storage.graph())?;
            let logs = (graph.iter_logs()).filter(|(_, header, _)| header.writer == writer);
            Some(BlockedWriter {
                name: graph.chain().membership().get_member(&writer)?.name.clone(),
                entry_count: (logs.map(|(.., lengths)| lengths.stored - lengths.held)).sum(),
                missing_logs: ids.iter().map(|id| id.log).collect(),
            })
        };
        let missing = find_missing_entries(storage, sources);
        missing.into_iter().filter_map(describe_writer).collect()
    }
}

/// Saves an admin's waiver of `logs`. The reply is valid once storage is synced.
pub(crate) fn write_waiver(
    role: ConfirmerRole,
    storage: &mut ChainStorage,
    peers: &Peers,
    writer: &mut LocalWriter,
    sources: &EntrySources<'_>,
    env: &mut Environment,
    logs: &BTreeSet<LogId>,
) -> Result<Reply, RequestError> {
    if !(1..=MAX_HEADS).contains(&logs.len()) {
        return Err(RequestError::ItemCount(logs.len()));
    }
    if !storage.get_roles(&env.key()).contains(Role::Admin) {
        return Err(RequestError::NotAdmin);
    }
    if peers.local_status().quorum_distance.is_none() {
        return Err(RequestError::NoQuorum);
    }
    let mut logs = logs.clone();
    // Only a confirmer is sent the staged entries, and linked to the other confirmers.
    if role.is_confirmer {
        let missing = find_missing_entries(storage, sources);
        let missing: BTreeSet<_> = missing.values().flatten().map(|id| id.log).collect();
        // Another node also lists the logs that are staged here, since it is not sent them.
        if !logs.is_disjoint(&missing) {
            let graph = storage.graph();
            logs.retain(|log| {
                missing.contains(log) || graph.get_held_length(log) == graph.get_stored_length(log)
            });
        }
        if let Some(log) = logs.difference(&missing).next() {
            return Err(RequestError::LogNotMissing(*log));
        }
        if !can_apply_waivers(storage, peers, env) {
            return Err(RequestError::WaiverUnsupported);
        }
    }
    Ok(Reply::Written {
        first: writer.write_control_entry(
            storage,
            env,
            &build_waiver_heads(&logs),
            Payload::Empty,
        )?,
        entry_count: 1,
        is_retry: false,
    })
}

/// Whether a majority is known to acknowledge a checkpoint that applies a waiver, and no linked
/// confirmer would refuse it.
pub(crate) fn can_apply_waivers(storage: &ChainStorage, peers: &Peers, env: &Environment) -> bool {
    let peers = peers.iter().map(|(_, peer)| peer);
    let versions: BTreeMap<_, _> = peers
        .filter(|peer| storage.is_confirmer(&peer.key))
        .map(|peer| (peer.key, peer.protocol_version))
        .chain([(env.key(), WAIVER_PROTOCOL_VERSION)])
        .collect();
    versions.len() >= storage.chain().confirmers().majority()
        && (versions.values()).all(|version| *version >= WAIVER_PROTOCOL_VERSION)
}

fn find_missing_entries(storage: &ChainStorage, sources: &EntrySources<'_>) -> MissingEntries {
    let mut missing = MissingEntries::new();
    for (writer, id) in storage.graph().iter_missing_entries() {
        if !sources.is_expected(id) {
            let ids = missing.entry(writer).or_default();
            if ids.len() < MAX_LOGS_PER_WRITER {
                ids.insert(id);
            }
        }
    }
    missing
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{HONEST, get_keypair};

    const LOG: LogId = LogId([9; 16]);

    /// Scans for `duration` while the entry `index` of [`LOG`] is missing.
    fn run_scans(logs: &mut MissingLogs, index: u64, duration: Duration, is_confirming: bool) {
        let ids = BTreeSet::from([EntryId { log: LOG, index }]);
        let missing = MissingEntries::from([(get_keypair(HONEST).public_key(), ids)]);
        let end = logs.scanned_at + duration;
        while logs.scanned_at < end {
            let now = logs.schedule_scan(1);
            logs.record_scan(now, &missing, is_confirming);
        }
    }

    fn create_missing_logs(record: Option<Vec<u8>>) -> MissingLogs {
        MissingLogs {
            waiver_timeout: 2 * RECORD_INTERVAL,
            ..MissingLogs::new(record.map(|bytes| codec::decode("record", &bytes).unwrap()))
        }
    }

    #[test]
    fn the_wait_counts_only_in_a_majority_and_survives_a_restart() {
        let mut logs = create_missing_logs(None);
        run_scans(&mut logs, 0, RECORD_INTERVAL, true);
        run_scans(&mut logs, 0, 3 * RECORD_INTERVAL, false);
        assert_eq!(logs.take_expired_logs(), BTreeSet::new());

        let mut logs = create_missing_logs(logs.take_record());
        run_scans(&mut logs, 0, RECORD_INTERVAL, true);
        assert_eq!(logs.take_expired_logs(), BTreeSet::from([LOG]));
        assert_eq!(logs.take_expired_logs(), BTreeSet::new());
    }

    #[test]
    fn the_wait_restarts_when_the_log_grows() {
        let mut logs = create_missing_logs(None);
        for index in 0..3 {
            run_scans(&mut logs, index, RECORD_INTERVAL, true);
        }
        assert_eq!(logs.take_expired_logs(), BTreeSet::new());
    }
}
