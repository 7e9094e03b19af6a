//! Membership changes, which are appended only after a fresh round trip through a majority.
//!
//! A refused request has appended nothing. A new confirmer that is no member must be one to catch up, so
//! it is added as a reader once it is known to be connected. From then on the request is not refused: it
//! is answered as pending, and continues.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{Change, MAX_CHANGES, Member, Membership, Role, Roles};
use kumo_confirm::{PROBE_LIFETIME, ProbeId};
use kumo_log::{EntryId, Payload, PublicKey, codec};
use kumo_sync::{
    replication::{Access, Probe, ProbeReply},
    topology::LinkId,
};
use rand::RngExt;

use crate::{
    ChangeOptions, Replica, Reply, RequestError, RequestId, change_guards::omit_redundant_changes,
    writes::OwnLog,
};

/// How long a request waits for a majority and for new confirmers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The time between two attempts of a request that was answered as pending.
const PENDING_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The most requests in progress here, and the most probes that are run for other nodes.
const MAX_REQUESTS: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct MembershipRequests {
    requests: BTreeMap<RequestId, PendingChange>,
    /// The probes that this confirmer runs, with what they answer and when they expire.
    majority_probes: BTreeMap<ProbeId, (Probe, Duration)>,
    appended_changes: Vec<AppendedChange>,
}

/// A change whose reply waits for the view.
#[derive(Debug)]
struct AppendedChange {
    request: RequestId,
    entry: EntryId,
    /// The storage sequence number of its append.
    sequence: u64,
}

#[derive(Debug)]
struct PendingChange {
    changes: Vec<Change>,
    options: ChangeOptions,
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
    /// The new confirmers that are `current` and have caught up.
    ready_confirmers: BTreeSet<PublicKey>,
}

/// The entry that added a request's new confirmers as readers.
#[derive(Clone, Debug)]
struct Enrolment {
    entry: EntryId,
    /// The name of the first reader.
    name: String,
    /// The members before and after the entry.
    memberships: [Membership; 2],
}

impl Enrolment {
    /// Whether a member that `changes` name has since been changed by another request, which then prevails.
    fn is_superseded(&self, membership: &Membership, changes: &[Change]) -> bool {
        let is_changed = |change: &Change, earlier: &Membership| match change {
            Change::Put(Member { key, .. }) => {
                earlier.get_member(key) != membership.get_member(key)
            }
            Change::Remove(name) => earlier.find_member(name) != membership.find_member(name),
            _ => false,
        };
        let mut changes = changes.iter();
        changes.any(|change| {
            self.memberships
                .iter()
                .all(|earlier| is_changed(change, earlier))
        })
    }
}

impl PendingChange {
    /// Discards the round trip through the majority, which must be the last step before an append.
    fn discard_majority(&mut self) {
        self.has_majority = false;
        self.probes.retain(|probe| probe.candidate.is_some());
    }

    /// Schedules another attempt, in which no earlier reply counts.
    fn schedule_retry(&mut self, now: Duration) {
        self.has_majority = false;
        self.probes.clear();
        self.ready_confirmers.clear();
        self.probe_at = now + PENDING_RETRY_DELAY;
        self.expires_at = self.probe_at + REQUEST_TIMEOUT;
    }
}

impl Replica {
    /// The storage sequence at which the membership change `id` was appended, while its reply waits for the view.
    pub fn find_change_sequence(&self, id: RequestId) -> Option<u64> {
        let mut changes = self.membership_requests.appended_changes.iter();
        changes.find_map(|change| (change.request == id).then_some(change.sequence))
    }

    pub(crate) fn start_membership_request(
        &mut self,
        id: RequestId,
        changes: Vec<Change>,
        options: ChangeOptions,
    ) -> Result<(), RequestError> {
        if !(1..=MAX_CHANGES).contains(&changes.len()) {
            return Err(RequestError::ItemCount(changes.len()));
        }
        if self.membership_requests.requests.len() >= MAX_REQUESTS {
            return Err(RequestError::Overloaded);
        }
        self.find_new_confirmers(&changes, options)?;
        // The retry of a pending request replaces it, and is pending too.
        let requests = &mut self.membership_requests.requests;
        let mut earlier = requests.values().filter(|other| other.changes == changes);
        let enrolment = earlier.find_map(|other| other.enrolment.clone());
        requests.retain(|_, other| !other.is_answered || other.changes != changes);
        let request = PendingChange {
            changes,
            options,
            expires_at: self.now() + REQUEST_TIMEOUT,
            probe_at: self.now(),
            probes: Vec::new(),
            has_majority: false,
            required_count: None,
            enrolment,
            is_answered: false,
            connected_confirmers: BTreeSet::new(),
            ready_confirmers: BTreeSet::new(),
        };
        self.membership_requests.requests.insert(id, request);
        Ok(())
    }

    pub(crate) fn advance_membership_requests(&mut self) {
        let now = self.now();
        self.membership_requests
            .majority_probes
            .retain(|_, (_, expires_at)| now < *expires_at);
        for id in self
            .membership_requests
            .requests
            .keys()
            .copied()
            .collect::<Vec<_>>()
        {
            let Some(mut request) = self.membership_requests.requests.remove(&id) else {
                continue;
            };
            let probed_count = request.probes.len();
            match self.advance_request(&mut request) {
                Ok(None) => {
                    let new_probes = request
                        .probes
                        .get(probed_count..)
                        .unwrap_or_default()
                        .to_vec();
                    self.membership_requests.requests.insert(id, request);
                    new_probes
                        .into_iter()
                        .for_each(|probe| self.handle_probe(None, probe));
                }
                Ok(Some(_)) if request.is_answered => {}
                Ok(Some(entry)) => {
                    let appended = AppendedChange {
                        request: id,
                        entry,
                        sequence: self.storage.sequence(),
                    };
                    self.membership_requests.appended_changes.push(appended);
                }
                Err(error) => self.handle_failed_attempt(id, request, error),
            }
        }
        self.answer_appended_changes();
    }

    /// Answers each appended change once the view has it, since a later write follows only that view.
    /// A staged entry is in no view, so it is answered at once.
    fn answer_appended_changes(&mut self) {
        for appended in std::mem::take(&mut self.membership_requests.appended_changes) {
            let (id, first) = (appended.request, appended.entry);
            let graph = self.storage.graph();
            let is_held =
                graph.is_some_and(|graph| graph.get_held_length(&first.log) > first.index);
            let is_in_view = self.view.get_published_log_length(&first.log) > Some(first.index);
            let accepts_writes = self.storage.stop_cause().is_none()
                && self.view.get_status().unsupported_rules_version.is_none();
            if is_held && !is_in_view && accepts_writes {
                self.membership_requests.appended_changes.push(appended);
                continue;
            }
            let reply = Reply::Written {
                first,
                entry_count: 1,
                is_retry: false,
            };
            self.reply_when_durable(id, reply);
        }
    }

    /// Refuses `request`, unless it has added readers and can still succeed.
    fn handle_failed_attempt(
        &mut self,
        id: RequestId,
        mut request: PendingChange,
        error: RequestError,
    ) {
        let is_transient = matches!(
            error,
            RequestError::NoQuorum | RequestError::NotCaughtUp { .. } | RequestError::CatchingUp
        );
        let was_answered = std::mem::replace(&mut request.is_answered, true);
        let answer = match request.enrolment.clone().filter(|_| is_transient) {
            Some(Enrolment { name, entry, .. }) => {
                request.schedule_retry(self.now());
                self.wake_at(request.probe_at);
                self.membership_requests.requests.insert(id, request);
                RequestError::PromotionPending {
                    name,
                    enrolment: entry,
                }
            }
            None if was_answered => {
                return tracing::warn!("a pending membership change is dropped: {error}");
            }
            None => error,
        };
        if !was_answered {
            self.reply(id, Err(answer));
        }
    }

    /// Forwards a probe from the link `origin`, or from this node, and answers it if it is for this node.
    pub(crate) fn handle_probe(&mut self, origin: Option<LinkId>, probe: Probe) {
        if !self
            .probes
            .forward(self.time.monotonic, &mut self.peers, origin, probe)
        {
            return;
        }
        let (now, key) = (self.now(), self.key);
        let has_room = self.membership_requests.majority_probes.len() < MAX_REQUESTS;
        let mut is_ready = false;
        self.with_confirmer(|confirmer, host| {
            if probe.candidate == Some(key) {
                confirmer.request_recovery();
                is_ready = confirmer.is_current() && host.0.readiness.is_readable();
            } else if probe.candidate.is_none()
                && has_room
                && let Some(id) = confirmer.start_probe(now)
            {
                host.0
                    .membership_requests
                    .majority_probes
                    .insert(id, (probe, now + PROBE_LIFETIME));
            }
        });
        // The probe reaches no non-member, so the peers of such a candidate report that it is connected.
        let is_connected = probe.candidate.is_some_and(|key| {
            self.observed_keys.non_members.contains(&key)
                || (self.peers.iter())
                    .any(|(_, peer)| peer.key == key && peer.access != Access::Member)
        });
        if is_ready || is_connected {
            self.answer_probe(probe);
        }
        self.wake_at(now);
    }

    pub(crate) fn finish_majority_probe(&mut self, id: ProbeId) {
        if let Some((probe, _)) = self.membership_requests.majority_probes.remove(&id) {
            self.answer_probe(probe);
        }
    }

    pub(crate) fn handle_probe_reply(&mut self, reply: ProbeReply) {
        if !self.probes.return_reply(&mut self.peers, reply) || !reply.verify(&self.config.database)
        {
            return;
        }
        let is_from_confirmer = self.is_confirmer_key(&reply.signer);
        let sources = (self.peers.iter())
            .filter(|(link, peer)| self.peers.is_upward(*link) || self.is_confirmer_key(&peer.key));
        let reported_count = sources.map(|(_, peer)| peer.checkpoint_count()).max();
        let checkpoint_count = self.get_checkpoint_count();
        let mut requests = self.membership_requests.requests.values_mut();
        let Some(request) = requests.find(|request| request.probes.contains(&reply.probe)) else {
            return;
        };
        match reply.probe.candidate {
            None if is_from_confirmer && !request.has_majority => {
                request.required_count = request.required_count.or(reported_count);
                if request.required_count > Some(checkpoint_count) {
                    return;
                }
                request.has_majority = true;
            }
            Some(key) if key == reply.signer && request.ready_confirmers.insert(key) => {
                request.discard_majority();
            }
            Some(key) if key != reply.signer && request.connected_confirmers.insert(key) => {
                request.discard_majority();
            }
            _ => return,
        }
        request.probe_at = self.time.monotonic;
        self.wake_at(self.now());
    }

    fn answer_probe(&mut self, probe: Probe) {
        self.handle_probe_reply(ProbeReply::sign(
            &self.config.keypair,
            &self.config.database,
            probe,
        ));
    }

    /// Takes the request's next step. Returns the membership entry once it is appended.
    fn advance_request(
        &mut self,
        request: &mut PendingChange,
    ) -> Result<Option<EntryId>, RequestError> {
        if let Some((enrolment, chain)) = request.enrolment.as_ref().zip(self.storage.chain())
            && enrolment.is_superseded(chain.membership(), &request.changes)
        {
            return Err(RequestError::Superseded);
        }
        let is_expired = self.is_due(request.expires_at);
        if !is_expired && !self.is_due(request.probe_at) {
            return Ok(None);
        }
        let (membership, mut awaited) =
            self.find_new_confirmers(&request.changes, request.options)?;
        awaited.retain(|member| !request.ready_confirmers.contains(&member.key));
        let is_enrolled = |member: &Member| {
            request.enrolment.is_some() || !membership.get_roles(&member.key).is_empty()
        };
        // Readers are added only once nothing else can refuse the request.
        let blocking = (awaited.iter()).find(|member| {
            is_enrolled(member) || !request.connected_confirmers.contains(&member.key)
        });
        let is_lagging = request.required_count > Some(self.get_checkpoint_count());
        let candidates: Vec<_> = match (request.has_majority, blocking) {
            (false, _) if is_expired && is_lagging => {
                let admin = membership.get_member(&self.key);
                let name = admin.map(|admin| admin.name.clone()).unwrap_or_default();
                return Err(RequestError::NotCaughtUp { name });
            }
            (false, _) if is_expired => return Err(RequestError::NoQuorum),
            (false, _) => vec![None],
            (true, None) if awaited.is_empty() => {
                let changes = omit_redundant_changes(&membership, &request.changes);
                return self.write_membership_entry(&changes).map(Some);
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
                    request.enrolment = Some(self.enrol_candidates(membership, &awaited)?);
                }
                awaited.iter().map(|member| Some(member.key)).collect()
            }
        };
        let probes = candidates.into_iter().map(|candidate| Probe {
            nonce: self.random.random(),
            candidate,
        });
        request.probes.extend(probes);
        request.probe_at = self.now() + PROBE_INTERVAL;
        self.wake_at(request.probe_at);
        Ok(None)
    }

    /// Checks that this node may make `changes`, and returns the members and those that become confirmers.
    fn find_new_confirmers(
        &self,
        changes: &[Change],
        options: ChangeOptions,
    ) -> Result<(Membership, Vec<Member>), RequestError> {
        let chain = self.storage.chain().filter(|_| self.readiness.has_view());
        let chain = chain.ok_or(RequestError::CatchingUp)?;
        if !self.get_own_roles().contains(Role::Admin) {
            return Err(RequestError::NotAdmin);
        }
        let next = chain
            .membership()
            .apply(changes, chain.checkpoint_count() + 1)?;
        options.check_changes(chain.membership(), changes)?;
        let confirmers = next
            .members()
            .filter(|member| member.roles.contains(Role::Confirmer));
        let new_confirmers = confirmers.filter(|member| !self.is_confirmer_key(&member.key));
        Ok((
            chain.membership().clone(),
            new_confirmers.cloned().collect(),
        ))
    }

    /// Adds `candidates`, which are not in `membership`, as readers, since only a member can catch up.
    fn enrol_candidates(
        &mut self,
        membership: Membership,
        candidates: &[Member],
    ) -> Result<Enrolment, RequestError> {
        let roles = Roles::from([Role::Reader]);
        let build_change = |member: &Member| {
            Change::Put(Member {
                roles,
                ..member.clone()
            })
        };
        let changes: Vec<_> = candidates.iter().map(build_change).collect();
        let next = membership.apply(&changes, self.get_checkpoint_count() + 1)?;
        Ok(Enrolment {
            entry: self.write_membership_entry(&changes)?,
            name: candidates[0].name.clone(),
            memberships: [membership, next],
        })
    }

    /// Appends an entry that depends on every held entry, and on the own ends that are not held.
    fn write_membership_entry(&mut self, changes: &[Change]) -> Result<EntryId, RequestError> {
        let own_log = self.get_appendable_writer(OwnLog::Control).head().log;
        let graph = self.storage.graph().ok_or(RequestError::CatchingUp)?;
        let mut heads = graph.snapshot().compute_heads(Some(own_log));
        let ends = self.own_ends.staged_writes.iter_ends();
        heads.extend(ends.filter(|end| !graph.tail().is_held(*end)));
        heads.sort_unstable_by_key(|head| (head.log, Reverse(head.length)));
        heads.dedup_by_key(|head| head.log);
        self.write_control_entry(&heads, Payload::Membership(&codec::encode(changes)))
    }
}
