//! Staged entries whose dependency no linked peer offers, and the waivers that confirm them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::Role;
use kumo_log::{EntryId, LogId, MAX_HEADS, Payload, PublicKey};
use kumo_order::build_waiver_heads;
use kumo_sync::{
    fetch::Backoff,
    replication::{EntryExchange, Peers},
};

use crate::{
    Reply, RequestError, confirmation::ConfirmerRole, environment::Environment,
    fleet::FleetMonitor, forks::Forks, local_writer::LocalWriter, storage::ChainStorage,
};

/// The time between two scans, which grows while the staged count is constant.
const SCAN_INTERVAL: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// The wait before another writer's entry is reported, since its dependency is usually in transit.
const REPORT_DELAY: Duration = Duration::from_secs(3);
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
    remedy: Remedy,
}

/// What ends the wait for a missing entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Remedy {
    Waiver,
    /// A site has announced this member's entry, and has not sent it.
    Upload(String),
    /// A device cannot tell whether the hubs have what another writer's entries wait for.
    Download,
}

impl BlockedWriter {
    pub(crate) fn describe_problem(&self) -> String {
        let logs: Vec<_> = self.missing_logs.iter().map(LogId::to_string).collect();
        let logs = logs.join(" ");
        let remedy = match &self.remedy {
            Remedy::Waiver => format!(
                "Connect a node that has them or, if no copy is left, run `kumo log waive {logs}` on an admin's node"
            ),
            Remedy::Upload(name) => format!(
                "The upload of member {name:?} was interrupted; connect that member or its site again"
            ),
            Remedy::Download => "Connect this node to a hub, or to a node that has them".to_owned(),
        };
        format!(
            "{} saved entries of member {:?} cannot be confirmed: they depend on missing entries of \
             log {logs}, which no linked peer offers. {remedy}",
            self.entry_count, self.name
        )
    }

    /// Whether this node knows of no copy of the missing entries, and so proposes a waiver.
    pub fn is_waivable(&self) -> bool {
        self.remedy == Remedy::Waiver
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
    pub fleet: &'a FleetMonitor,
}

impl EntrySources<'_> {
    fn is_expected(&self, id: EntryId) -> bool {
        // A fork proof releases what waits for a discarded branch.
        self.exchange.is_offered(id) || self.forks.is_forked(&id.log)
    }
}

/// How long each missing entry has been waited for.
#[derive(Debug, Default)]
pub(crate) struct MissingLogs {
    scanned_at: Duration,
    /// The scans since the staged count last changed.
    scan_count: u32,
    /// The number of staged entries at the last scan.
    staged_count: u64,
    /// When this process first missed each entry.
    first_missed_at: BTreeMap<EntryId, Duration>,
}

impl MissingLogs {
    /// When the next scan is due, now that `staged_count` entries are staged.
    fn schedule_scan(&mut self, staged_count: u64) -> Duration {
        if std::mem::replace(&mut self.staged_count, staged_count) != staged_count {
            self.scan_count = 0;
        }
        self.scanned_at + SCAN_INTERVAL.compute_delay(self.scan_count)
    }

    fn record_scan(&mut self, now: Duration, missing: &MissingEntries) {
        self.scanned_at = now;
        self.scan_count += 1;
        let get_time = |id: &EntryId| (*id, *self.first_missed_at.get(id).unwrap_or(&now));
        self.first_missed_at = missing.values().flatten().map(get_time).collect();
    }

    fn is_reportable(&self, now: Duration, id: &EntryId) -> bool {
        (self.first_missed_at.get(id)).is_some_and(|time| now >= *time + REPORT_DELAY)
    }

    pub fn advance(
        &mut self,
        storage: &ChainStorage,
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
        self.record_scan(now, &missing);
        env.wake_at(now + SCAN_INTERVAL.compute_delay(self.scan_count));
    }

    /// The dependencies of an own entry were stored here, so their absence is reported at once.
    pub fn list_blocked_writers(
        &self,
        storage: &ChainStorage,
        sources: &EntrySources<'_>,
        env: &Environment,
    ) -> Vec<BlockedWriter> {
        let announced = std::cell::LazyCell::new(|| sources.fleet.collect_announced_logs(storage));
        let mut writers = Vec::new();
        for (writer, mut ids) in find_missing_entries(storage, sources) {
            let is_own = writer == env.key();
            ids.retain(|id| is_own || self.is_reportable(env.now(), id));
            let mut logs_by_remedy = BTreeMap::<_, Vec<_>>::new();
            for id in ids {
                let remedy = match find_announced_writer(&announced, id) {
                    Some(name) => Remedy::Upload(name),
                    None if is_own || storage.is_confirmer(&env.key()) => Remedy::Waiver,
                    None => Remedy::Download,
                };
                logs_by_remedy.entry(remedy).or_default().push(id.log);
            }
            writers.extend(
                logs_by_remedy
                    .into_iter()
                    .filter_map(|(remedy, missing_logs)| {
                        let logs = (storage.graph().iter_logs())
                            .filter(|(_, header, _)| header.writer == writer);
                        Some(BlockedWriter {
                            name: storage
                                .chain()
                                .membership()
                                .get_member(&writer)?
                                .name
                                .clone(),
                            entry_count: (logs.map(|(.., lengths)| lengths.stored - lengths.held))
                                .sum(),
                            missing_logs,
                            remedy,
                        })
                    }),
            );
        }
        writers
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
        let announced = sources.fleet.collect_announced_logs(storage);
        for id in missing
            .values()
            .flatten()
            .filter(|id| logs.contains(&id.log))
        {
            if let Some(name) = find_announced_writer(&announced, *id) {
                return Err(RequestError::UploadInterrupted { log: id.log, name });
            }
        }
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

/// The name of the writer of the entry `id`, if that is within the `announced` length of its log.
fn find_announced_writer(announced: &BTreeMap<LogId, (u64, &str)>, id: EntryId) -> Option<String> {
    let (length, name) = announced.get(&id.log)?;
    (id.index < *length).then(|| (*name).to_owned())
}
