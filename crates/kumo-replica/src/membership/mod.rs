//! Membership changes, which are appended only after a fresh round trip through a majority.
//!
//! A refused request has changed no member. A new confirmer that is no member must be one to catch up, so
//! it is added as a reader once it is known to be connected. From then on the request is not refused: it
//! is answered as pending and continues, also after a restart, or is abandoned. The chain records which admin each
//! such candidate is a reader for, so its removal needs no state of the request.

mod abandoned_promotions;
pub(crate) mod change_guards;
pub(crate) mod hub_changes;
pub(crate) mod own_changes;
pub(crate) mod proofs;
mod removed_receipts;
pub(crate) mod revocations;
pub(crate) mod rules_support;
pub(crate) mod signed_revocation;
mod stored_promotions;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{
    ChainState, Change, MAX_CHANGES, Member, Membership, MembershipEntry, Role, Roles,
};
use kumo_log::{EntryId, Payload, PublicKey};
use kumo_sync::{
    replication::{Peers, Probe, ProbeAnswer, ProbeCondition, ProbeReply, ProbeRouter},
    topology::LinkId,
};
use kumo_view::ViewHandle;

use crate::{
    ChangeOptions, Reply, RequestError, RequestId,
    context::{
        Context, environment::Environment, event::Event, group_commit::Waiter,
        storage::ChainStorage,
    },
    local_log::{
        readiness::Readiness,
        writer::{LocalWriter, OwnLog},
    },
    membership::{
        hub_changes::{HistoryHolders, build_probe, exceeds_plan},
        own_changes::OwnChanges,
        rules_support::{RulesSupport, build_old_confirmers_error, build_rules_probe},
    },
};

/// How long a request waits for a majority and for new confirmers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The time between two attempts of a request that was answered as pending.
const PENDING_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The most requests in progress.
const MAX_REQUESTS: usize = 1024;

/// See [`Request::ChangeMembership`](crate::Request::ChangeMembership).
pub(crate) struct ChangeRequest {
    pub id: RequestId,
    pub changes: Vec<Change>,
    pub options: ChangeOptions,
    /// For an invitation, the number of keys that must have had the new member's name.
    pub earlier_key_count: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct MembershipChanges {
    probes: ProbeRouter,
    requests: BTreeMap<RequestKey, PendingChange>,
    /// Whether this process has read the requests of earlier ones.
    is_restored: bool,
    /// Whether another process uses this node's key, and so may have the request of a candidate.
    pub is_cloned: bool,
    own_changes: OwnChanges,
    appended_changes: Vec<AppendedChange>,
    /// Replaces the planned confirmer count of the genesis record.
    planned_count: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKey {
    /// The index of a request that an earlier process stored.
    Stored(usize),
    Client(RequestId),
}

/// A change whose reply waits for the view.
#[derive(Debug)]
struct AppendedChange {
    request: RequestId,
    entry: EntryId,
    /// The storage sequence number of its append.
    sequence: u64,
    /// The node's checkpoint count when the entry was first found staged. A write on an earlier view does not follow it.
    staged_count: Option<u64>,
}

#[derive(Debug)]
struct PendingChange {
    changes: Vec<Change>,
    options: ChangeOptions,
    earlier_key_count: Option<u64>,
    barrier: Barrier,
    /// The keys that had the removed names when the request arrived.
    removed_keys: BTreeSet<PublicKey>,
    /// Whether the request adds a confirmer, and so waits for that node.
    is_promotion: bool,
    /// Whether this node has appended another request's change of the same members.
    is_cancelled: bool,
    /// Whether the request has waited for an own entry since its round trip through the majority.
    has_waited: bool,
    expires_at: Duration,
    probe_at: Duration,
    /// The probes whose replies still count.
    probes: Vec<Probe>,
    has_majority: bool,
    /// The checkpoints that confirmers had reported at the first reply. The changes are checked against them.
    required_count: Option<u64>,
    enrolment: Option<Enrolment>,
    /// Whether the request was answered as pending.
    is_answered: bool,
    /// The new confirmers that are no members, and are linked to one.
    connected_confirmers: BTreeSet<PublicKey>,
    history_holders: HistoryHolders,
    rules_support: RulesSupport,
    /// A confirmer whose plan the changes exceed.
    refusing_confirmer: Option<PublicKey>,
}

/// An empty entry before an invitation's or a pending request's change. Once it is confirmed here, this node
/// has every revocation that was confirmed earlier. That wait, and the round trip after it, have their own timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Barrier {
    Absent,
    Required,
    Appended,
}

/// The entry that added a request's new confirmers as readers.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
struct Enrolment {
    entry: EntryId,
    /// The name of the first reader.
    name: String,
    /// The members that the request names, before and after the entry.
    members: [NamedMembers; 2],
}

/// For each change of a request, its member and the number of changes that have named it.
type NamedMembers = Vec<Option<(Member, usize)>>;

fn list_named_members(membership: &Membership, changes: &[Change]) -> NamedMembers {
    let find_member = |change: &Change| {
        let member = match change {
            Change::Put(member) => membership.get_member(&member.key),
            Change::Remove(name) => membership.find_member(name),
            _ => None,
        };
        member.map(|member| (member.clone(), membership.count_changes(&member.key)))
    };
    changes.iter().map(find_member).collect()
}

impl Enrolment {
    /// Whether a member that `changes` name has since been named by another request, which then prevails.
    fn is_superseded(&self, chain: &ChainState, changes: &[Change]) -> bool {
        let is_confirmed = chain.get_log_length(&self.entry.log) > self.entry.index;
        self.members[usize::from(is_confirmed)] != list_named_members(chain.membership(), changes)
    }
}

impl PendingChange {
    fn new(
        now: Duration,
        changes: Vec<Change>,
        options: ChangeOptions,
        removed_keys: BTreeSet<PublicKey>,
    ) -> Self {
        Self {
            changes,
            options,
            removed_keys,
            earlier_key_count: None,
            barrier: Barrier::Absent,
            is_promotion: false,
            is_cancelled: false,
            has_waited: false,
            expires_at: now + REQUEST_TIMEOUT,
            probe_at: now,
            probes: Vec::new(),
            has_majority: false,
            required_count: None,
            enrolment: None,
            is_answered: false,
            connected_confirmers: BTreeSet::new(),
            history_holders: HistoryHolders::default(),
            rules_support: RulesSupport::default(),
            refusing_confirmer: None,
        }
    }

    /// Whether the names still have the keys that the request was made for.
    fn has_expected_keys(&self, membership: &Membership) -> bool {
        let is_invitation_valid = match (self.earlier_key_count, &self.changes[..]) {
            // A repeated request may find the member that its first attempt added.
            (Some(count), [Change::Put(member)]) => {
                membership.count_keys_named(&member.name) == count
                    || membership.find_member(&member.name) == Some(member)
            }
            _ => true,
        };
        is_invitation_valid && membership.collect_removed_keys(&self.changes) == self.removed_keys
    }

    /// Discards the round trip through the majority, which must be the last step before an append.
    fn discard_majority(&mut self) {
        self.has_majority = false;
        self.probes.retain(|probe| probe.candidate.is_some());
    }

    /// Schedules another attempt, in which no earlier reply counts.
    fn schedule_retry(&mut self, now: Duration) {
        self.has_majority = false;
        self.probes.clear();
        self.history_holders = HistoryHolders::default();
        self.rules_support = RulesSupport::default();
        (self.required_count, self.barrier) = (None, Barrier::Required);
        self.probe_at = now + PENDING_RETRY_DELAY;
        self.expires_at = self.probe_at + REQUEST_TIMEOUT;
    }
}

impl MembershipChanges {
    pub fn set_planned_count(&mut self, planned_count: Option<u8>) {
        self.planned_count = planned_count;
    }

    /// The storage sequence at which the membership change `id` was appended, while its reply waits for the view.
    pub fn find_change_sequence(&self, id: RequestId) -> Option<u64> {
        let mut changes = self.appended_changes.iter();
        changes.find_map(|change| (change.request == id).then_some(change.sequence))
    }

    pub fn start_request(
        &mut self,
        storage: &ChainStorage,
        readiness: &Readiness,
        env: &Environment,
        request: ChangeRequest,
    ) -> Result<(), RequestError> {
        let ChangeRequest {
            id,
            changes,
            options,
            earlier_key_count,
        } = request;
        if !(1..=MAX_CHANGES).contains(&changes.len()) {
            return Err(RequestError::ItemCount(changes.len()));
        }
        if self.requests.len() >= MAX_REQUESTS {
            return Err(RequestError::Overloaded);
        }
        if !readiness.has_view() {
            return Err(RequestError::CatchingUp);
        }
        let (_, new_confirmers) =
            find_new_confirmers(storage, env, &changes, options, self.planned_count)?;
        self.own_changes.restore_entries(storage, env.key())?;
        // The retry of a pending request replaces it, and is pending too.
        let requests = &mut self.requests;
        let mut earlier = requests.values().filter(|other| other.changes == changes);
        let enrolment = earlier.find_map(|other| other.enrolment.clone());
        requests.retain(|_, other| !other.is_answered || other.changes != changes);
        let removed_keys = storage.chain().membership().collect_removed_keys(&changes);
        let request = PendingChange {
            earlier_key_count,
            barrier: earlier_key_count.map_or(Barrier::Absent, |_| Barrier::Required),
            is_promotion: !new_confirmers.is_empty(),
            enrolment,
            ..PendingChange::new(env.now(), changes, options, removed_keys)
        };
        self.requests.insert(RequestKey::Client(id), request);
        Ok(())
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        writer: &mut LocalWriter,
        readiness: &Readiness,
    ) {
        if let Err(error) = self.restore_promotions(&context.storage, &context.env) {
            tracing::debug!("cannot restore the pending promotions: {error}");
        }
        for id in self.requests.keys().copied().collect::<Vec<_>>() {
            let Some(mut request) = self.requests.remove(&id) else {
                continue;
            };
            let probed_count = request.probes.len();
            let result = check_rules_version(view, &request.changes).and_then(|()| {
                advance_request(
                    &mut context.storage,
                    writer,
                    &mut context.env,
                    &mut self.own_changes,
                    self.planned_count,
                    &mut request,
                )
            });
            if let Ok(Some(entry)) = result {
                (self.own_changes).record_entry(&context.storage, entry, &request.changes);
                self.cancel_promotions(&mut context.env, &request.changes);
            }
            match result {
                Ok(None) => {
                    let new_probes = request
                        .probes
                        .get(probed_count..)
                        .unwrap_or_default()
                        .to_vec();
                    self.requests.insert(id, request);
                    new_probes.into_iter().for_each(|probe| {
                        self.handle_probe(&mut context.peers, &mut context.env, None, probe)
                    });
                }
                Ok(Some(entry)) => {
                    let (RequestKey::Client(id), false) = (id, request.is_answered) else {
                        continue;
                    };
                    let appended = AppendedChange {
                        request: id,
                        entry,
                        sequence: context.storage.sequence(),
                        staged_count: None,
                    };
                    self.appended_changes.push(appended);
                }
                Err(error) => self.handle_failed_attempt(
                    &mut context.storage,
                    &mut context.env,
                    id,
                    request,
                    error,
                ),
            }
        }
        self.store_promotions(&mut context.storage);
        if self.is_restored
            && !self.is_cloned
            && readiness.is_writable()
            && let Err(error) = self.remove_abandoned_candidates(context, writer)
        {
            tracing::debug!("cannot remove the reader of an abandoned promotion: {error}");
        }
        self.answer_appended_changes(&context.storage, view, &mut context.env);
    }

    /// Ends the pending promotions that name a member of the appended `changes`.
    fn cancel_promotions(&mut self, env: &mut Environment, changes: &[Change]) {
        let names = BTreeSet::from_iter(changes.iter().filter_map(Change::member_name));
        for request in self.requests.values_mut() {
            let mut other_names = request.changes.iter().filter_map(Change::member_name);
            if request.is_promotion
                && request.changes != changes
                && other_names.any(|name| names.contains(name))
            {
                request.is_cancelled = true;
                env.wake_now();
            }
        }
    }

    /// Answers each appended change once the view has it, since a later write follows only that view.
    /// A staged entry is in no view, so it waits only for the checkpoints that it follows, or that have withdrawn it.
    fn answer_appended_changes(
        &mut self,
        storage: &ChainStorage,
        view: &ViewHandle,
        env: &mut Environment,
    ) {
        for mut appended in std::mem::take(&mut self.appended_changes) {
            let (id, first) = (appended.request, appended.entry);
            let is_held = storage.graph().get_held_length(&first.log) > first.index;
            let is_view_current = match is_held {
                true => view.get_published_log_length(&first.log) > Some(first.index),
                false => {
                    let count = *(appended.staged_count).get_or_insert(storage.checkpoint_count());
                    (view.read(kumo_view::ViewKind::Latest))
                        .is_some_and(|reader| reader.chain().checkpoint_count() >= count)
                }
            };
            let accepts_writes = storage.stop_cause().is_none()
                && view.get_status().unsupported_rules_version.is_none();
            if !is_view_current && accepts_writes {
                self.appended_changes.push(appended);
                continue;
            }
            let reply = Reply::Written {
                first,
                entry_count: 1,
                is_retry: false,
            };
            env.defer_until_durable(storage, Waiter::Reply(id, Ok(reply)));
        }
    }

    /// Refuses `request`, unless it has added readers and can still succeed.
    fn handle_failed_attempt(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        id: RequestKey,
        mut request: PendingChange,
        error: RequestError,
    ) {
        let is_transient = matches!(
            error,
            RequestError::NoQuorum
                | RequestError::NotCaughtUp { .. }
                | RequestError::HistoryNotReplicated { .. }
                | RequestError::OldConfirmers { .. }
                | RequestError::CatchingUp
                | RequestError::EarlierEntryPending(_)
        );
        let was_answered = std::mem::replace(&mut request.is_answered, true);
        let answer = match request.enrolment.clone().filter(|_| is_transient) {
            Some(Enrolment { name, entry, .. }) => {
                request.schedule_retry(env.now());
                env.wake_at(request.probe_at);
                self.requests.insert(id, request);
                RequestError::PromotionPending {
                    name,
                    enrolment: entry,
                }
            }
            None => match request.enrolment {
                Some(Enrolment { name, .. }) => {
                    tracing::warn!("the promotion of {name:?} is abandoned: {error}");
                    RequestError::PromotionAbandoned {
                        name,
                        cause: error.into(),
                    }
                }
                None => error,
            },
        };
        let (RequestKey::Client(id), false) = (id, was_answered) else {
            return;
        };
        if matches!(
            answer,
            RequestError::PromotionPending { .. } | RequestError::PromotionAbandoned { .. }
        ) {
            self.store_promotions(storage);
            env.defer_until_durable(storage, Waiter::Reply(id, Err(answer)));
        } else {
            env.send_reply(id, Err(answer));
        }
    }

    /// Forwards a probe from the link `origin`, or from this node, and reports it if it is for this node.
    pub fn handle_probe(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        origin: Option<LinkId>,
        probe: Probe,
    ) {
        if self.probes.forward(env.now(), peers, origin, probe) {
            env.emit_event(Event::ProbeArrived(probe));
        }
    }

    /// Whether a request is in progress, or its entry is unconfirmed. Both need a current view.
    pub fn has_pending_change(&self, storage: &ChainStorage) -> bool {
        !self.requests.is_empty() || self.own_changes.has_unconfirmed_entry(storage)
    }

    pub fn handle_probe_reply(&mut self, context: &mut Context, reply: ProbeReply) {
        if !self.probes.return_reply(&mut context.peers, reply) {
            return;
        }
        if !reply.verify(&context.env.database()) {
            return;
        }
        let is_from_confirmer = context.storage.is_confirmer(&reply.signer);
        let sources = (context.peers.iter()).filter(|(link, peer)| {
            context.peers.is_upward(*link) || context.storage.is_confirmer(&peer.key)
        });
        let reported_count = sources
            .map(|(_, peer)| peer.get_known_checkpoint_count())
            .max();
        let checkpoint_count = context.storage.checkpoint_count();
        let mut requests = self.requests.values_mut();
        let Some(request) = requests.find(|request| request.probes.contains(&reply.probe)) else {
            return;
        };
        match reply.probe.candidate {
            Some(key) if matches!(reply.probe.condition, ProbeCondition::RulesVersion(_)) => {
                let is_supported = reply.answer == ProbeAnswer::Satisfied;
                if key != reply.signer || !request.rules_support.record_answer(key, is_supported) {
                    return;
                }
                // The request continues once a new confirmer has also shown its history.
                if is_supported
                    && !context.storage.is_confirmer(&key)
                    && !request.history_holders.contains_key(&key)
                {
                    return;
                }
                request.discard_majority();
            }
            None if is_from_confirmer && reply.answer == ProbeAnswer::Refused => {
                request.refusing_confirmer = Some(reply.signer);
            }
            None if is_from_confirmer && !request.has_majority => {
                request.required_count = request.required_count.or(reported_count);
                if request.required_count > Some(checkpoint_count) {
                    return;
                }
                request.has_majority = true;
            }
            Some(key)
                if key == reply.signer
                    && request
                        .history_holders
                        .record_reply(&context.storage, &reply) =>
            {
                request.discard_majority();
            }
            Some(key) if key != reply.signer && request.connected_confirmers.insert(key) => {
                request.discard_majority();
            }
            _ => return,
        }
        request.probe_at = context.env.now();
        context.env.wake_now();
    }

    /// Tells whether this node implements the rules `version` of `probe`, if it is the candidate.
    pub fn answer_rules_probe(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        probe: Probe,
        version: u32,
    ) {
        if probe.candidate == Some(context.env.key()) {
            let answer = match version <= view.application().rules_version() {
                true => ProbeAnswer::Satisfied,
                false => ProbeAnswer::Refused,
            };
            self.send_probe_reply(context, probe, answer);
        }
    }

    pub fn answer_probe(&mut self, context: &mut Context, probe: Probe) {
        let answer = match (probe.candidate, probe.condition) {
            (Some(key), _) if key != context.env.key() => ProbeAnswer::CandidateConnected,
            (_, ProbeCondition::ConfirmerCount(count))
                if exceeds_plan(&context.storage, self.planned_count, count) =>
            {
                ProbeAnswer::Refused
            }
            _ => ProbeAnswer::Satisfied,
        };
        self.send_probe_reply(context, probe, answer);
    }

    fn send_probe_reply(&mut self, context: &mut Context, probe: Probe, answer: ProbeAnswer) {
        let reply = ProbeReply::sign(
            context.env.keypair(),
            &context.env.database(),
            probe,
            answer,
        );
        self.handle_probe_reply(context, reply);
    }
}

/// A version cannot be lowered, and a node that does not implement it refuses every write.
fn check_rules_version(view: &ViewHandle, changes: &[Change]) -> Result<(), RequestError> {
    changes.iter().try_for_each(|change| match *change {
        Change::SetRulesVersion(version) if version > view.application().rules_version() => {
            Err(kumo_chain::ChangeError::UnsupportedRulesVersion(version).into())
        }
        _ if !change.is_permitted_for_admin() => Err(kumo_chain::ChangeError::LeaderOnly.into()),
        _ => Ok(()),
    })
}

/// Takes the request's next step. Returns the membership entry once it is appended.
fn advance_request(
    storage: &mut ChainStorage,
    writer: &mut LocalWriter,
    env: &mut Environment,
    own_changes: &mut OwnChanges,
    planned_count: Option<u8>,
    request: &mut PendingChange,
) -> Result<Option<EntryId>, RequestError> {
    let is_superseded =
        |enrolment: &Enrolment| enrolment.is_superseded(storage.chain(), &request.changes);
    if request.is_cancelled || request.enrolment.as_ref().is_some_and(is_superseded) {
        return Err(RequestError::Superseded);
    }
    if let Some(key) = &request.refusing_confirmer {
        return Err(build_plan_error(storage, key));
    }
    let is_expired = env.is_due(request.expires_at);
    if !is_expired && !env.is_due(request.probe_at) {
        return Ok(None);
    }
    if request.has_majority {
        match own_changes.find_unconfirmed_entry(storage, &request.changes) {
            Some(entry) if is_expired => return Err(RequestError::EarlierEntryPending(entry)),
            Some(_) => {
                request.has_waited = true;
                return Ok(None);
            }
            None if std::mem::take(&mut request.has_waited) => {
                request.discard_majority();
                if request.barrier == Barrier::Appended {
                    (request.barrier, request.expires_at) =
                        (Barrier::Absent, env.now() + REQUEST_TIMEOUT);
                }
            }
            None => {}
        }
    }
    let membership = storage.chain().membership().clone();
    let has_expected_keys = request.has_expected_keys(&membership);
    // A used invitation gets the same refusal whether or not its member has been removed since.
    if !has_expected_keys && request.earlier_key_count.is_some() {
        return Err(RequestError::Superseded);
    }
    let (next, mut awaited) = find_new_confirmers(
        storage,
        env,
        &request.changes,
        request.options,
        planned_count,
    )?;
    if !has_expected_keys {
        return Err(RequestError::Superseded);
    }
    let unproven_keys = request
        .rules_support
        .list_awaited_confirmers(storage, &next)?;
    let holders = &mut request.history_holders;
    // Only the round trip shows that this node has the checkpoints that it must require of others.
    let condition = match request.has_majority {
        true => ProbeCondition::StoredCheckpointCount(holders.update_target(storage)),
        false => {
            ProbeCondition::ConfirmerCount(get_grown_count(storage, &next).unwrap_or(0) as u64)
        }
    };
    awaited.retain(|member| !holders.contains_key(&member.key));
    let awaited_holders = holders.list_awaited_confirmers(storage, &next);
    let is_enrolled = |member: &Member| {
        request.enrolment.is_some() || !membership.get_roles(&member.key).is_empty()
    };
    // Readers are added only once nothing else can refuse the request.
    let blocking = (awaited.iter())
        .find(|member| is_enrolled(member) || !request.connected_confirmers.contains(&member.key));
    let is_lagging = request.required_count > Some(storage.checkpoint_count());
    let candidates: Vec<_> = match (request.has_majority, blocking) {
        (false, _) if is_expired && is_lagging => {
            let admin = membership.get_member(&env.key());
            let name = admin.map(|admin| admin.name.clone()).unwrap_or_default();
            return Err(RequestError::NotCaughtUp { name });
        }
        (false, _) if is_expired => return Err(RequestError::NoQuorum),
        (false, _) => vec![None],
        (true, None) if awaited.is_empty() && !awaited_holders.is_empty() => {
            if is_expired {
                let names = awaited_holders
                    .iter()
                    .filter_map(|key| storage.find_name(key));
                return Err(RequestError::HistoryNotReplicated {
                    names: names.collect(),
                });
            }
            awaited_holders.into_iter().map(Some).collect()
        }
        (true, None) if awaited.is_empty() && !unproven_keys.is_empty() => {
            if is_expired {
                return Err(build_old_confirmers_error(&next, &unproven_keys));
            }
            Vec::new()
        }
        (true, None) if awaited.is_empty() && request.barrier == Barrier::Required => {
            let entry = writer.write_control_entry(storage, env, &[], Payload::Empty)?;
            own_changes.record_entry(storage, entry, &request.changes);
            (request.barrier, request.has_waited) = (Barrier::Appended, true);
            request.expires_at = env.now() + REQUEST_TIMEOUT;
            env.wake_at(request.expires_at);
            return Ok(None);
        }
        (true, None) if awaited.is_empty() => {
            return write_membership_entry(storage, writer, env, &request.changes).map(Some);
        }
        (true, Some(member)) if is_expired => {
            let name = member.name.clone();
            return Err(match is_enrolled(member) {
                true => RequestError::NotCaughtUp { name },
                false => RequestError::NotConnected { name },
            });
        }
        (true, _) => {
            if blocking.is_none() {
                let enrolment =
                    enrol_candidates(storage, writer, env, membership, &awaited, &request.changes)?;
                own_changes.record_entry(storage, enrolment.entry, &request.changes);
                request.enrolment = Some(enrolment);
            }
            awaited.iter().map(|member| Some(member.key)).collect()
        }
    };
    let probes = candidates
        .into_iter()
        .map(|candidate| build_probe(env, candidate, condition));
    request.probes.extend(probes);
    if request.has_majority {
        let probes = unproven_keys
            .iter()
            .map(|key| build_rules_probe(env, *key, &next));
        request.probes.extend(probes);
    }
    request.probe_at = env.now() + PROBE_INTERVAL;
    env.wake_at(request.probe_at);
    Ok(None)
}

/// The number of confirmers in `next`, if that is more than now.
fn get_grown_count(storage: &ChainStorage, next: &Membership) -> Option<usize> {
    let count = next.get_keys_with_role(Role::Confirmer).len();
    (count > storage.chain().confirmers().keys.len()).then_some(count)
}

fn build_plan_error(storage: &ChainStorage, key: &PublicKey) -> RequestError {
    let name = storage.find_name(key).unwrap_or_default();
    RequestError::PlanExceeded { name }
}

/// Checks that this node may make `changes`, and returns the next members and those that become confirmers.
fn find_new_confirmers(
    storage: &ChainStorage,
    env: &Environment,
    changes: &[Change],
    options: ChangeOptions,
    planned_count: Option<u8>,
) -> Result<(Membership, Vec<Member>), RequestError> {
    let chain = storage.chain();
    storage.require_admin(&env.key())?;
    let next = chain
        .membership()
        .apply(changes, chain.checkpoint_count() + 1)?;
    options.check_changes(chain.membership(), changes)?;
    if get_grown_count(storage, &next)
        .is_some_and(|count| exceeds_plan(storage, planned_count, count as u64))
    {
        return Err(build_plan_error(storage, &env.key()));
    }
    let confirmers = next
        .members()
        .filter(|member| member.roles.contains(Role::Confirmer));
    let new_confirmers = confirmers.filter(|member| !storage.is_confirmer(&member.key));
    let new_confirmers = new_confirmers.cloned().collect();
    Ok((next, new_confirmers))
}

/// Adds `candidates`, which are not in `membership`, as readers, since only a member can catch up.
fn enrol_candidates(
    storage: &mut ChainStorage,
    writer: &mut LocalWriter,
    env: &mut Environment,
    membership: Membership,
    candidates: &[Member],
    requested_changes: &[Change],
) -> Result<Enrolment, RequestError> {
    let roles = Roles::from([Role::Reader]);
    let build_changes = |member: &Member| {
        let (key, sponsor) = (member.key, env.key());
        [
            Change::Put(Member {
                roles,
                ..member.clone()
            }),
            Change::MarkCandidate { key, sponsor },
        ]
    };
    let changes: Vec<_> = candidates.iter().flat_map(build_changes).collect();
    let next = membership.apply(&changes, storage.checkpoint_count() + 1)?;
    Ok(Enrolment {
        entry: write_membership_entry(storage, writer, env, &changes)?,
        name: candidates[0].name.clone(),
        members: [membership, next].map(|members| list_named_members(&members, requested_changes)),
    })
}

/// Appends an entry that depends on every held entry, and on the own ends that are not held.
fn write_membership_entry(
    storage: &mut ChainStorage,
    writer: &mut LocalWriter,
    env: &mut Environment,
    changes: &[Change],
) -> Result<EntryId, RequestError> {
    let own_log = writer
        .get_appendable_writer(storage, env, OwnLog::Control)
        .head()
        .log;
    let graph = storage.graph();
    let mut heads = graph.snapshot().compute_heads(Some(own_log));
    // A waiver must not wait for the writes that it releases.
    if !matches!(changes, [Change::WaiveEntries(_), ..]) {
        let ends = writer.local_heads().iter_ends(u64::MAX);
        heads.extend(ends.filter(|end| !graph.tail().is_held(*end)));
    }
    heads.sort_unstable_by_key(|head| (head.log, Reverse(head.length)));
    heads.dedup_by_key(|head| head.log);
    let entry = MembershipEntry::new(storage.chain().membership(), changes.to_vec());
    writer.write_control_entry(storage, env, &heads, Payload::Membership(&entry.encode()))
}
