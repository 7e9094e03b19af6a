//! Staged entries whose dependency no linked peer offers, and the waivers that confirm them.

mod holders;
mod range_waivers;
mod waivers;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::Member;
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_sync::{fetch::Backoff, replication::EntryExchange};

pub use self::holders::MissingLogsRequest;
use self::holders::{
    DependentWriters, HolderAnswer, HolderAnswers, HolderRequest, REPORT_LIFETIME,
};
pub(crate) use self::range_waivers::{describe_needed_waiver, list_needed_waivers};
pub use self::waivers::{Waiver, has_released_entries};
use crate::{
    context::{Context, storage::ChainStorage},
    replication::{forks::Forks, lag::get_known_checkpoint_count},
    rpc::{Call, Destination, router::is_reachable, send_request},
};

/// What the members have reported about their contact and their backlogs.
pub(crate) trait MemberReports {
    /// Grows with every change of a member's contact, backlog or merge.
    fn change_count(&self) -> u64;

    /// Whether the member `key` has been in contact, and is not now.
    fn has_lost_contact(&self, key: &PublicKey) -> bool;

    /// Whether the member `key` is in contact.
    fn is_connected(&self, key: &PublicKey) -> bool;

    /// The current member that wrote the entry `id`, if a site has announced that entry for upload.
    fn find_announced_writer<'a>(
        &self,
        storage: &'a ChainStorage,
        id: EntryId,
    ) -> Option<&'a Member>;
}

/// The time between two scans, which grows while their inputs are constant.
const SCAN_INTERVAL: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// The wait before another writer's entry is reported, since its dependency is usually in transit.
const REPORT_DELAY: Duration = Duration::from_secs(3);
/// The wait before a confirmer asks for an entry's holders. The signatures of an upload are over 1 s apart.
const CONFIRMER_QUERY_DELAY: Duration = Duration::from_secs(2);
/// Replaces both waits while the fleet's backlog exceeds [`MIN_MERGE_BACKLOG`]. Thousands of dependencies may then
/// wait for credit, and queries about them would overload the hubs. See `journal/merge/ten-times.md`.
const MERGE_DELAY: Duration = Duration::from_secs(600);
const MIN_MERGE_BACKLOG: u64 = 24_576;
/// The most missing logs that are tracked for the entries of one writer.
const MAX_LOGS_PER_WRITER: usize = 2048;
/// The most entries in one [`HolderRequest`].
const MAX_REQUEST_ENTRIES: usize = 256;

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
    /// The names of the members that may store those entries. Only a hub's list is complete.
    pub possible_holders: BTreeSet<String>,
    remedy: Remedy,
}

/// What ends the wait for a missing entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Remedy {
    Waiver,
    /// This member may store the entry.
    Contact(String),
    /// A site has announced this member's entry, and has not sent it.
    Upload(String),
    /// A hub stores the entry, or this device cannot tell whether one does.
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
            Remedy::Contact(name) => format!(
                "Member {name:?} may store them; connect it, and read its status. \
                 If its device is destroyed, follow \"A lost dependency\" in the manual before you remove it, since a removal rejects its waiting writes"
            ),
            Remedy::Upload(name) => format!(
                "The upload of member {name:?} was interrupted; connect that member or the other devices of its site, which may have a copy. \
                 If its device is destroyed, follow \"A lost dependency\" in the manual before you remove it, since a removal rejects its waiting writes"
            ),
            Remedy::Download => "Connect this node to a node that has them, or to a hub, whose status names any further remedy".to_owned(),
        };
        format!(
            "{} saved entries of member {:?} cannot be confirmed: they depend on missing entries of \
             log {logs}, which no linked peer offers. {remedy}",
            self.entry_count, self.name
        )
    }

    /// Whether every member that may have stored the missing entries lacks them, so that any admin may waive them.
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
    pub fleet: &'a dyn MemberReports,
}

impl EntrySources<'_> {
    fn is_expected(&self, id: EntryId) -> bool {
        // A fork proof releases what waits for a discarded branch.
        self.exchange.is_offered(id) || self.forks.is_forked(&id.log)
    }
}

/// The missing entries, and what other members have reported about them.
#[derive(Debug, Default)]
pub(crate) struct MissingLogs {
    scanned_at: Duration,
    /// The scans since `scan_inputs` last changed.
    scan_count: u32,
    /// The numbers of staged entries, of changes in the fleet and of confirmed entries of waived logs at the last scan.
    scan_inputs: [u64; 3],
    /// When this process first missed each entry.
    first_missed_at: BTreeMap<EntryId, Duration>,
    /// When the backlog last fell to [`MIN_MERGE_BACKLOG`], or [`Duration::MAX`] while it is larger.
    merge_end: Duration,
    answers: HolderAnswers,
    /// The checkpoint count at which this node had saved all that the waivers of ranges require of it.
    recovered_count: u64,
}

/// What decides the remedy for a missing entry. Most searches need neither of its lists, which grow with the fleet.
struct HolderSearch<'a> {
    context: &'a Context,
    fleet: &'a dyn MemberReports,
    lost_members: OnceCell<Vec<&'a Member>>,
    dependents: OnceCell<DependentWriters>,
}

impl<'a> HolderSearch<'a> {
    fn new(context: &'a Context, fleet: &'a dyn MemberReports) -> Self {
        Self {
            context,
            fleet,
            lost_members: OnceCell::new(),
            dependents: OnceCell::new(),
        }
    }

    /// The other members that have been in contact, and are not now.
    fn get_lost_members(&self) -> &[&'a Member] {
        self.lost_members.get_or_init(|| {
            let members = self.context.storage.chain().membership().members();
            Vec::from_iter(members.filter(|member| {
                member.key != self.context.env.key() && self.fleet.has_lost_contact(&member.key)
            }))
        })
    }

    /// See [`DependentWriters::list_devices`].
    fn list_devices(&self, log: &LogId) -> BTreeSet<PublicKey> {
        let storage = &self.context.storage;
        (self
            .dependents
            .get_or_init(|| DependentWriters::new(storage)))
        .list_devices(storage, log)
    }

    /// The writer of the entry `id`, if a site has announced that entry.
    fn find_announced_writer(&self, id: EntryId) -> Option<&'a Member> {
        self.fleet.find_announced_writer(&self.context.storage, id)
    }

    /// Whether a site has announced the entry `id`, and its writer is in contact. No answer would make it waivable.
    fn is_uploading(&self, id: EntryId) -> bool {
        (self.find_announced_writer(id)).is_some_and(|writer| self.fleet.is_connected(&writer.key))
    }

    /// The members whose answers this node needs about `log`. A confirmer answers a device for the other devices.
    fn list_queried_members(&self, log: &LogId) -> Vec<PublicKey> {
        let mut keys = Vec::new();
        if self.context.storage.is_confirmer(&self.context.env.key()) {
            keys.extend(self.list_devices(log));
        }
        keys.extend(&self.context.storage.chain().confirmers().keys);
        keys.retain(|key| *key != self.context.env.key());
        keys
    }
}

impl MissingLogs {
    fn is_reportable(&self, now: Duration, id: &EntryId) -> bool {
        (self.first_missed_at.get(id)).is_some_and(|time| now >= *time + REPORT_DELAY)
    }

    /// Whether `id` has been missing for `delay` since the last large merge, or for [`MERGE_DELAY`].
    fn is_overdue(&self, now: Duration, id: &EntryId, delay: Duration) -> bool {
        self.first_missed_at.get(id).is_some_and(|&time| {
            now >= (self.merge_end.max(time).saturating_add(delay)).min(time + MERGE_DELAY)
        })
    }

    /// Continues this node's waived logs, and saves its copies of waived entries.
    fn recover_waived_entries(&mut self, context: &mut Context) {
        let (storage, count) = (&context.storage, context.storage.checkpoint_count());
        let has_waiver = storage.chain().membership().iter_waivers().next().is_some();
        if !has_waiver || count == self.recovered_count || storage.is_disk_full() {
            return;
        }
        let result = range_waivers::continue_waived_logs(context)
            .and_then(|()| context.storage.save_late_copies(&mut context.env));
        match result {
            Ok(()) => self.recovered_count = count,
            Err(error) => tracing::debug!("cannot save the entries of a waived log yet: {error}"),
        }
    }

    pub fn advance(&mut self, context: &mut Context, sources: &EntrySources<'_>) {
        self.recover_waived_entries(context);
        let (now, staged_count) = (context.env.now(), context.storage.graph().counts().staged);
        let chain = context.storage.chain();
        let waived_lengths =
            (chain.membership().iter_waivers()).map(|waiver| chain.get_log_length(&waiver.log));
        let inputs = [
            staged_count,
            sources.fleet.change_count(),
            waived_lengths.sum(),
        ];
        if std::mem::replace(&mut self.scan_inputs, inputs) != inputs {
            self.scan_count = 0;
        }
        // A hub that lags holds more than the camps have left, and its missing entries are in later checkpoints.
        let (peers, held_count) = (&context.peers, context.storage.graph().counts().held);
        let is_merging = context.storage.is_confirmer(&context.env.key())
            && peers.get_fleet_backlog() > MIN_MERGE_BACKLOG
            && (peers.get_fleet_backlog() > held_count
                || get_known_checkpoint_count(&context.storage, peers) > chain.checkpoint_count());
        match is_merging {
            true => (self.merge_end, self.scan_count) = (Duration::MAX, 0),
            false => self.merge_end = self.merge_end.min(now),
        }
        if staged_count == 0 {
            self.answers.clear();
            return self.first_missed_at.clear();
        }
        if !context
            .env
            .is_due(self.scanned_at + SCAN_INTERVAL.compute_delay(self.scan_count))
        {
            return;
        }
        (self.scanned_at, self.scan_count) = (now, self.scan_count + 1);
        context
            .env
            .wake_at(now + SCAN_INTERVAL.compute_delay(self.scan_count));

        let missing = find_missing_entries(&context.storage, sources);
        self.send_queries(context, sources.fleet, &missing);
        let get_time = |id: &EntryId| (*id, *self.first_missed_at.get(id).unwrap_or(&now));
        self.first_missed_at = missing.values().flatten().map(get_time).collect();
        (self.answers).retain(|(id, _), _| self.first_missed_at.contains_key(id));
    }

    /// Asks about the entries that the previous scan missed too. A device asks only for its own writes.
    fn send_queries(
        &self,
        context: &mut Context,
        fleet: &dyn MemberReports,
        missing: &MissingEntries,
    ) {
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        let writers =
            (missing.iter()).filter(|(writer, _)| is_confirmer || **writer == context.env.key());
        let mut ids = BTreeSet::from_iter(writers.flat_map(|(_, ids)| ids).copied());
        let (now, delay) = (
            context.env.now(),
            CONFIRMER_QUERY_DELAY * u32::from(is_confirmer),
        );
        ids.retain(|id| self.is_overdue(now, id, delay));
        if ids.is_empty() {
            return;
        }
        let holders = HolderSearch::new(context, fleet);
        // The queries would take a twentieth of a slow link, for as long as the upload lasts.
        ids.retain(|id| !is_confirmer || !holders.is_uploading(*id));
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            for member in holders.list_queried_members(&id.log) {
                queries.entry(member).or_default().push(id);
            }
        }
        for (member, ids) in queries {
            for chunk in ids.chunks(MAX_REQUEST_ENTRIES) {
                send_request(
                    &mut context.env,
                    Destination::Member(member),
                    &HolderRequest(chunk.to_vec()),
                );
            }
        }
    }

    pub fn answer_holder_request(
        &self,
        call: Call<HolderRequest>,
        context: &mut Context,
        sources: &EntrySources<'_>,
    ) {
        let (HolderRequest(ids), sender) = (call.request, call.sender);
        let holders = HolderSearch::new(context, sources.fleet);
        let find_holder = |id: EntryId| {
            if id.index < context.storage.graph().get_stored_length(&id.log)
                || sources.is_expected(id)
                || has_own_detached_entries(context, &id.log)
            {
                return Some(context.env.key());
            }
            if let Some(writer) = holders.find_announced_writer(id) {
                return Some(writer.key);
            }
            if context.storage.is_confirmer(&sender) {
                return None;
            }
            let devices = holders.list_devices(&id.log);
            let mut others = devices.into_iter().filter(|device| *device != sender);
            others.find_map(|device| self.find_reported_holder(&holders, id, device))
        };
        let response = ids
            .into_iter()
            .take(MAX_REQUEST_ENTRIES)
            .map(find_holder)
            .collect();
        call.responder.send_response(&mut context.env, &response);
    }

    pub fn answer_missing_logs_request(
        &self,
        call: Call<MissingLogsRequest>,
        context: &mut Context,
        sources: &EntrySources<'_>,
    ) {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for writer in self.list_blocked_writers(context, sources) {
            for log in writer.missing_logs {
                holders
                    .entry(log)
                    .or_default()
                    .extend(writer.possible_holders.clone());
            }
        }
        call.responder.send_response(&mut context.env, &holders);
    }

    pub fn record_answers(
        &mut self,
        (HolderRequest(ids), holders): (HolderRequest, Vec<Option<PublicKey>>),
        sender: PublicKey,
        now: Duration,
    ) {
        for (id, holder) in ids.into_iter().zip(holders) {
            if self.first_missed_at.contains_key(&id) {
                self.answers.insert(
                    (id, sender),
                    HolderAnswer {
                        holder,
                        received_at: now,
                    },
                );
            }
        }
    }

    /// The member that may store `id` according to `member`. Without a valid answer, that is `member` itself.
    fn find_reported_holder(
        &self,
        holders: &HolderSearch<'_>,
        id: EntryId,
        member: PublicKey,
    ) -> Option<PublicKey> {
        let Context {
            storage,
            peers,
            env,
        } = holders.context;
        let is_linked = || match storage.is_confirmer(&env.key()) {
            true => (peers.iter()).any(|(_, peer)| peer.key == member && is_reachable(peer)),
            false => peers.local_status().quorum_distance.is_some(),
        };
        let is_valid = |answer: &&HolderAnswer| {
            !storage.is_confirmer(&member)
                || (env.now() < answer.received_at + REPORT_LIFETIME && is_linked())
        };
        match self.answers.get(&(id, member)).filter(is_valid) {
            Some(answer) => (answer.holder).filter(|holder| !storage.get_roles(holder).is_empty()),
            None => Some(member),
        }
    }

    fn list_possible_holders(&self, holders: &HolderSearch<'_>, id: EntryId) -> BTreeSet<String> {
        let remedies = self.list_copy_remedies(holders, id).into_iter();
        remedies
            .filter_map(|remedy| match remedy {
                Remedy::Contact(name) | Remedy::Upload(name) => Some(name),
                Remedy::Waiver | Remedy::Download => None,
            })
            .collect()
    }

    /// The ways to get a copy of `id`. There is none if every member that may have stored one lacks it.
    fn list_copy_remedies(&self, holders: &HolderSearch<'_>, id: EntryId) -> Vec<Remedy> {
        let upload =
            (holders.find_announced_writer(id)).map(|writer| Remedy::Upload(writer.name.clone()));
        let members = holders.list_queried_members(&id.log).into_iter();
        let remedies = members.filter_map(|member| {
            let holder = self.find_reported_holder(holders, id, member)?;
            let answer = self.answers.get(&(id, holder));
            let is_on_hub = holders.context.storage.is_confirmer(&holder)
                && answer.is_some_and(|answer| answer.holder == Some(holder));
            Some(
                match is_on_hub
                    && !holders
                        .context
                        .storage
                        .is_confirmer(&holders.context.env.key())
                {
                    true => Remedy::Download,
                    false => Remedy::Contact(
                        holders
                            .context
                            .storage
                            .find_name(&holder)
                            .unwrap_or_default(),
                    ),
                },
            )
        });
        let announcers = upload
            .is_some()
            .then(|| self.list_announcer_remedies(holders, id));
        let announcers = announcers.into_iter().flatten();
        upload
            .into_iter()
            .chain(remedies)
            .chain(announcers)
            .collect()
    }

    /// An announcement names only the writer of `id`, and devices move between sites, so any member may have sent it.
    /// A connected one would offer the entry.
    fn list_announcer_remedies(&self, holders: &HolderSearch<'_>, id: EntryId) -> Vec<Remedy> {
        let lacks_entry =
            |key| (self.answers.get(&(id, key))).is_some_and(|answer| answer.holder.is_none());
        (holders.get_lost_members().iter())
            .filter(|member| !lacks_entry(member.key))
            .map(|member| Remedy::Contact(member.name.clone()))
            .collect()
    }

    /// The dependencies of an own entry were stored here, so their absence is reported at once.
    pub fn list_blocked_writers(
        &self,
        context: &Context,
        sources: &EntrySources<'_>,
    ) -> Vec<BlockedWriter> {
        let holders = HolderSearch::new(context, sources.fleet);
        let has_quorum = context.peers.local_status().quorum_distance.is_some();
        let mut writers = Vec::new();
        // No peer offers a confirmed entry, so the missing ones may be in the checkpoints that this device lacks.
        let lacks_checkpoints = (context.peers.iter()).any(|(_, peer)| {
            peer.get_known_checkpoint_count() > context.storage.checkpoint_count()
        });
        if lacks_checkpoints && !context.storage.is_confirmer(&context.env.key()) {
            return writers;
        }
        // An upload that waits for credit at another confirmer is not interrupted.
        let is_merging = context.peers.get_fleet_backlog() > context.storage.graph().counts().held;
        let is_due = |writer: PublicKey, id: &EntryId| {
            writer == context.env.key() || self.is_overdue(context.env.now(), id, REPORT_DELAY)
        };
        for (writer, mut ids) in select_missing_entries(&context.storage, sources, is_due) {
            let is_own = writer == context.env.key();
            let Some(name) = context.storage.find_name(&writer) else {
                continue;
            };
            ids.retain(|id| !has_own_detached_entries(context, &id.log));
            ids.retain(|id| !is_merging || !holders.is_uploading(*id));
            let mut logs_by_remedy = BTreeMap::<_, Vec<_>>::new();
            for id in ids {
                let remedy = match (is_own && has_quorum)
                    || context.storage.is_confirmer(&context.env.key())
                {
                    true => self.list_copy_remedies(&holders, id).into_iter().next(),
                    false => Some(Remedy::Download),
                };
                let holders = match remedy {
                    Some(Remedy::Contact(_) | Remedy::Upload(_)) => {
                        self.list_possible_holders(&holders, id)
                    }
                    _ => BTreeSet::new(),
                };
                let key = (remedy.unwrap_or(Remedy::Waiver), holders);
                logs_by_remedy.entry(key).or_default().push(id.log);
            }
            writers.extend(logs_by_remedy.into_iter().map(
                |((remedy, possible_holders), missing_logs)| {
                    let logs = (context.storage.graph().iter_logs())
                        .filter(|(_, header, _)| header.writer == writer);
                    BlockedWriter {
                        name: name.clone(),
                        entry_count: logs
                            .map(|(.., lengths)| lengths.stored - lengths.held)
                            .sum(),
                        possible_holders,
                        missing_logs,
                        remedy,
                    }
                },
            ));
        }
        writers
    }
}

/// A waiver of such a `log` would order later writes before its intact entries, so it needs a waiver of ranges.
fn has_own_detached_entries(context: &Context, log: &LogId) -> bool {
    context.storage.find_detached_writer(log) == Some(context.env.key())
}

fn find_missing_entries(storage: &ChainStorage, sources: &EntrySources<'_>) -> MissingEntries {
    select_missing_entries(storage, sources, |_, _| true)
}

/// The missing entries for which `is_selected` holds, given the writer that waits. It precedes the search of every link.
fn select_missing_entries(
    storage: &ChainStorage,
    sources: &EntrySources<'_>,
    is_selected: impl Fn(PublicKey, &EntryId) -> bool,
) -> MissingEntries {
    let mut missing = MissingEntries::new();
    for (writer, id) in storage.graph().iter_missing_entries() {
        if is_selected(writer, &id) && !sources.is_expected(id) {
            let ids = missing.entry(writer).or_default();
            if ids.len() < MAX_LOGS_PER_WRITER {
                ids.insert(id);
            }
        }
    }
    missing
}
