//! Membership changes, which are appended only after a fresh round trip through a majority.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{Change, MAX_CHANGES, Member, Role, Roles};
use kumo_confirm::{PROBE_LIFETIME, ProbeId};
use kumo_log::{EntryId, Head, Payload, PublicKey, codec};
use kumo_sync::{
    replication::{Probe, ProbeReply},
    topology::LinkId,
};
use kumo_view::ViewKind;
use rand::RngExt;

use crate::{Replica, Reply, RequestError, RequestId, writes::OwnLog};

/// How long a request waits for a majority and for new confirmers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The most requests in progress here, and the most probes that are run for other nodes.
const MAX_REQUESTS: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct MembershipRequests {
    requests: BTreeMap<RequestId, PendingChange>,
    /// The probes that this confirmer runs, with what they answer and when they expire.
    majority_probes: BTreeMap<ProbeId, (Probe, Duration)>,
}

#[derive(Debug)]
struct PendingChange {
    changes: Vec<Change>,
    /// The heads of the view at the request. A fork can stage those entries again before the append.
    shown_heads: Vec<Head>,
    expires_at: Duration,
    probe_at: Duration,
    /// The probes whose replies still count.
    probes: Vec<Probe>,
    has_majority: bool,
    /// Whether new confirmers that were no members have been added without that role.
    has_enrolled: bool,
    /// The new confirmers that are `current` and have caught up.
    ready_confirmers: BTreeSet<PublicKey>,
}

impl Replica {
    pub(crate) fn start_membership_request(
        &mut self,
        id: RequestId,
        changes: Vec<Change>,
    ) -> Result<(), RequestError> {
        if !(1..=MAX_CHANGES).contains(&changes.len()) {
            return Err(RequestError::ItemCount(changes.len()));
        }
        if self.membership_requests.requests.len() >= MAX_REQUESTS {
            return Err(RequestError::Overloaded);
        }
        self.find_new_confirmers(&changes)?;
        let view = self.view.read(ViewKind::Latest);
        let request = PendingChange {
            changes,
            shown_heads: view.map_or(Vec::new(), |view| view.compute_heads()),
            expires_at: self.now() + REQUEST_TIMEOUT,
            probe_at: self.now(),
            probes: Vec::new(),
            has_majority: false,
            has_enrolled: false,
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
                Ok(Some(first)) => {
                    self.reply_when_durable(
                        id,
                        Reply::Written {
                            first,
                            entry_count: 1,
                            is_retry: false,
                        },
                    );
                }
                Err(error) => self.reply(id, Err(error)),
            }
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
        if is_ready {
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
        let mut requests = self.membership_requests.requests.values_mut();
        let Some(request) = requests.find(|request| request.probes.contains(&reply.probe)) else {
            return;
        };
        match reply.probe.candidate {
            None if is_from_confirmer && !request.has_majority => request.has_majority = true,
            Some(key) if key == reply.signer && request.ready_confirmers.insert(key) => {
                // The round trip through the majority must be the last step before the append.
                request.has_majority = false;
                request.probes.retain(|probe| probe.candidate.is_some());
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
        let is_expired = self.is_due(request.expires_at);
        if !is_expired && !self.is_due(request.probe_at) {
            return Ok(None);
        }
        let mut awaited = self.find_new_confirmers(&request.changes)?;
        awaited.retain(|member| !request.ready_confirmers.contains(&member.key));
        let candidates: Vec<_> = match (request.has_majority, awaited.first()) {
            (false, _) if is_expired => return Err(RequestError::NoQuorum),
            (false, _) => vec![None],
            (true, None) => {
                return self
                    .write_membership_entry(&request.changes, &request.shown_heads)
                    .map(Some);
            }
            (true, Some(member)) if is_expired => {
                return Err(RequestError::NotCaughtUp {
                    name: member.name.clone(),
                });
            }
            (true, Some(_)) => {
                if !std::mem::replace(&mut request.has_enrolled, true) {
                    self.enrol_candidates(&awaited)?;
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

    /// Checks that this node may make `changes`, and returns the members that they make confirmers.
    fn find_new_confirmers(&self, changes: &[Change]) -> Result<Vec<Member>, RequestError> {
        let chain = self.storage.chain().filter(|_| self.readiness.has_view());
        let chain = chain.ok_or(RequestError::CatchingUp)?;
        if !self.get_own_roles().contains(Role::Admin) {
            return Err(RequestError::NotAdmin);
        }
        let next = chain
            .membership()
            .apply(changes, chain.checkpoint_count() + 1)?;
        let confirmers = next
            .members()
            .filter(|member| member.roles.contains(Role::Confirmer));
        Ok(confirmers
            .filter(|member| !self.is_confirmer_key(&member.key))
            .cloned()
            .collect())
    }

    /// Adds as readers the candidates that are no members, since only a member can catch up.
    fn enrol_candidates(&mut self, candidates: &[Member]) -> Result<(), RequestError> {
        let Some(membership) = self.storage.chain().map(|chain| chain.membership()) else {
            return Ok(());
        };
        let unknown = candidates
            .iter()
            .filter(|member| membership.get_roles(&member.key).is_empty());
        let roles = Roles::from([Role::Reader]);
        let changes: Vec<_> = unknown
            .map(|member| {
                Change::Put(Member {
                    roles,
                    ..member.clone()
                })
            })
            .collect();
        if !changes.is_empty() {
            self.write_membership_entry(&changes, &[])?;
        }
        Ok(())
    }

    /// Appends an entry that depends on every held entry, and on `shown_heads`.
    fn write_membership_entry(
        &mut self,
        changes: &[Change],
        shown_heads: &[Head],
    ) -> Result<EntryId, RequestError> {
        let own_log = self.get_appendable_writer(OwnLog::Control).head().log;
        let graph = self.storage.graph().ok_or(RequestError::CatchingUp)?;
        let mut heads = graph.snapshot().compute_heads(Some(own_log));
        let is_withdrawn = |head: &&Head| graph.get_held_length(&head.log) < head.length;
        heads.extend(shown_heads.iter().filter(is_withdrawn));
        heads.sort_unstable_by_key(|head| (head.log, Reverse(head.length)));
        heads.dedup_by_key(|head| head.log);
        self.write_control_entry(&heads, Payload::Membership(&codec::encode(changes)))
    }
}
