//! Clients' requests, and the checks on their replies (P1 and P5).

use std::collections::BTreeSet;

use kumo_chain::{Change, Member, Role};
use kumo_log::{EntryId, Hash, Keypair, LogId, PublicKey};
use kumo_replica::{Idempotency, Input, Reply, Request, RequestError, RequestId};
use kumo_view::ViewKind;
use rand::RngExt;

use super::events::ProcessEvent;
use super::operator::COMMAND_ID;
use super::{Cluster, NodeId};
use crate::checker::{Retry, Write, format_tag};
use crate::violation::{ensure, violation};
use crate::{Defect, Violation, WriteId, WriteState};

/// A request that awaits its reply.
#[derive(Debug)]
pub(crate) struct PendingRequest {
    pub write: WriteId,
    /// What the client knew before this attempt.
    pub previous_state: WriteState,
    /// Whether the node had a view and the role, so that it must accept a write.
    must_accept: bool,
    /// Whether a damaged node had fewer checkpoints than it once stored, or had yet to fetch its own retired logs.
    lacks_lost_data: bool,
    /// Whether the view store was corrupt when the request arrived.
    had_corrupt_view: bool,
    /// The node's checkpoint count when the request arrived.
    checkpoint_count: u64,
    /// The nodes that a chain of messages has reached from this one since then.
    contacted_nodes: BTreeSet<NodeId>,
    /// The storage sequence number that covers a change whose reply waits for the view.
    append_sequence: Option<u64>,
}

impl Cluster {
    /// Sends `operations`, JSON objects without a note, to the running `node` as one write.
    pub fn write_operations(
        &mut self,
        node: NodeId,
        operations: &[impl AsRef<str>],
        precheck: bool,
    ) -> Result<WriteId, Violation> {
        self.write_with_key(node, operations, precheck, None)
    }

    /// Like [`Self::write_operations`], with an `issued_key` instead of the client's own. It comes with the node's
    /// checkpoint count before the issue.
    pub(crate) fn write_with_key(
        &mut self,
        node: NodeId,
        operations: &[impl AsRef<str>],
        precheck: bool,
        issued_key: Option<(Idempotency, u64)>,
    ) -> Result<WriteId, Violation> {
        let write = WriteId(self.checker.ledger.writes.len());
        let encode = |(offset, json): (usize, &str)| {
            let json = format!(r#"{{"note":"{}",{}"#, format_tag(write, offset), &json[1..]);
            // A scenario may save what a node plans.
            let bytes = kumo_ledger::parse_recorded_operation(json.as_bytes());
            bytes.map_err(|error| violation!(Robustness, "operation {json} is invalid: {error}"))
        };
        let texts = operations.iter().map(AsRef::as_ref).enumerate();
        let key = Hash::compute("simulated request", &[&write.0.to_le_bytes()]);
        let idempotency = issued_key.map_or(Idempotency { key, body: key }, |(key, _)| key);
        let request = Request::Write {
            operations: texts.map(encode).collect::<Result<_, _>>()?,
            precheck,
            idempotency: Some(idempotency),
        };
        let mut record = self.build_write(node, request, operations.len());
        record.key_checkpoint_count = issued_key.map(|(_, count)| count);
        self.submit_write(record)
    }

    /// Asks the running `node` for `changes`. The request also adds a reader, which identifies it.
    pub fn change_membership(
        &mut self,
        node: NodeId,
        mut changes: Vec<Change>,
    ) -> Result<WriteId, Violation> {
        if self.config.defect == Some(Defect::EnrolmentBeforeRefusal)
            && let [Change::Put(member)] = &changes[..]
            && member.roles == [Role::Confirmer].into()
        {
            let roles = [Role::Reader].into();
            let request = Request::ChangeMembership(
                vec![Change::Put(Member {
                    roles,
                    ..member.clone()
                })],
                Default::default(),
            );
            drop(self.run_command(node, request)?);
        }
        changes.push(Change::Put(Member {
            name: format_tag(WriteId(self.checker.ledger.writes.len()), 0),
            key: Keypair::from_seed(self.random.random()).public_key(),
            roles: [Role::Reader].into(),
        }));
        let options = kumo_replica::ChangeOptions::UNRESTRICTED;
        let record = self.build_write(node, Request::ChangeMembership(changes, options), 1);
        self.submit_write(record)
    }

    /// The change that gives `node` exactly `roles`, or removes it if there are none.
    pub fn build_change(&self, node: NodeId, roles: &[Role]) -> Change {
        let (name, key) = (self.nodes[node].name.clone(), self.nodes[node].key);
        match roles {
            [] => Change::Remove(name),
            _ => Change::Put(Member {
                name,
                key,
                roles: roles.iter().copied().collect(),
            }),
        }
    }

    /// Sends a write again with the same idempotency key, if its node runs on the same disk.
    pub fn retry_write(&mut self, write: WriteId) -> Result<(), Violation> {
        let record = &mut self.checker.ledger.writes[write.0];
        let is_finished = matches!(record.state, WriteState::Unknown | WriteState::Saved(_));
        let Request::Write {
            idempotency: Some(idempotency),
            ..
        } = &mut record.request
        else {
            return Ok(());
        };
        if !(is_finished && record.can_retry && self.nodes[record.node].is_responsive()) {
            return Ok(());
        }
        if self.config.defect == Some(Defect::ForgottenIdempotencyKey) {
            idempotency.key = Hash(self.random.random());
        }
        self.statistics.count_event("retried write");
        self.send_request(write)
    }

    /// What the client of `write` knows.
    pub fn get_write_state(&self, write: WriteId) -> &WriteState {
        &self.checker.ledger.get(write).state
    }

    /// Whether any node has confirmed every entry of `write`.
    pub fn is_confirmed(&self, write: WriteId) -> bool {
        self.checker.ledger.is_confirmed(write)
    }

    /// Records that a message of `sender` reached `receiver`, unless the two are partitioned.
    pub(super) fn record_contact(&mut self, sender: NodeId, receiver: NodeId) {
        if self.network.blocked_pairs.contains(&(sender, receiver)) {
            return;
        }
        let processes = self
            .nodes
            .iter_mut()
            .filter_map(|node| node.process.as_mut());
        for request in processes.flat_map(|process| process.requests.values_mut()) {
            if request.contacted_nodes.contains(&sender) {
                request.contacted_nodes.insert(receiver);
            }
        }
    }

    /// Records which unanswered changes of `node` are durable. Call it after each step of `node`.
    pub(super) fn record_synced_changes(&mut self, node: NodeId) {
        let Some(process) = &mut self.nodes[node].process else {
            return;
        };
        let storage = process.replica.storage();
        for (id, request) in &mut process.requests {
            if let Some(sequence) = process.replica.find_change_sequence(*id) {
                request.append_sequence = Some(sequence);
            }
            self.checker.ledger.writes[request.write.0].is_synced = (request.append_sequence)
                .is_some_and(|sequence| sequence <= storage.durable_sequence());
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        node: NodeId,
        id: RequestId,
        reply: Result<Reply, RequestError>,
    ) -> Result<(), Violation> {
        if id == COMMAND_ID {
            self.command_reply = Some(reply);
            return Ok(());
        }
        if let Some(slot) = self.started_commands.get_mut(&id) {
            *slot = Some(reply);
            return Ok(());
        }
        let request = self.get_process(node).requests.remove(&id);
        let request = request.ok_or_else(|| violation!(Robustness, "{id:?} is answered twice"))?;
        let write = request.write;
        tracing::info!("{write:?} is answered: {reply:?}");
        let is_change = matches!(
            self.checker.ledger.get(write).request,
            Request::ChangeMembership(..)
        );
        let has_quorum = || {
            self.get_status(node)
                .is_some_and(|status| status.has_quorum)
        };
        let reply = match self.config.defect {
            Some(Defect::RefusalAfterAppend) if is_change => Err(RequestError::NoQuorum),
            Some(Defect::RefusedOfflineWrites) if !has_quorum() => Err(RequestError::NoQuorum),
            Some(Defect::UndecidableRetry) if request.previous_state == WriteState::Unknown => {
                Err(RequestError::RetryUndecidable {
                    candidates: Vec::new(),
                })
            }
            Some(Defect::FalseAbandonment) if is_change => Err(RequestError::PromotionAbandoned {
                name: String::new(),
                cause: Box::new(RequestError::Superseded),
            }),
            _ => reply,
        };
        let state = match (reply, &request.previous_state) {
            (
                Ok(Reply::Written {
                    first, is_retry, ..
                }),
                previous,
            ) => {
                let record = &mut self.checker.ledger.writes[write.0];
                let expected = match previous {
                    WriteState::Saved(expected) => Some(*expected),
                    _ => record.expected_first,
                };
                if let Some(expected) = expected {
                    ensure!(
                        first == expected,
                        ExactlyOnce,
                        "{write:?} is both {first} and {expected}"
                    );
                }
                if is_retry
                    && record.first_write.is_some()
                    && !matches!(previous, WriteState::Saved(_))
                {
                    // The node may have those entries from a peer, without a second copy or a record of their key.
                    (record.is_replayed, record.has_torn_dependency) = (true, true);
                    (record.can_retry, record.is_expected_on_disk) = (false, false);
                    record.is_key_stored &= record.expected_first.is_some();
                }
                if *previous == WriteState::Unknown && !self.is_confirmed(write) {
                    // Damage to the sync record can leave an unsynced write behind a torn dependency.
                    let is_staged = self.follows_lost_entries(node) && self.is_staged(node, first);
                    let record = &mut self.checker.ledger.writes[write.0];
                    record.may_need_waiver |= record.is_made_by_retry_after_loss(first);
                    record.has_torn_dependency |=
                        self.ends_with_waivers && record.has_lost_reads && is_staged;
                }
                if is_change {
                    // A change is appended after its probe, and a peer may have returned staged writes meanwhile.
                    let is_staged = self.follows_lost_entries(node) && self.is_staged(node, first);
                    self.checker.ledger.writes[write.0].may_need_waiver |= is_staged;
                    self.check_majority_contact(&request)?;
                    (self.nodes[node].shown).extend_lengths([(first.log, first.index + 1)]);
                }
                self.statistics.count_event(if is_change {
                    "saved change"
                } else {
                    "saved write"
                });
                WriteState::Saved(first)
            }
            (Ok(reply), _) => {
                return Err(violation!(
                    Robustness,
                    "{write:?} is answered with {reply:?}"
                ));
            }
            (
                Err(
                    error @ (RequestError::PromotionPending { .. }
                    | RequestError::PromotionAbandoned { .. }),
                ),
                _,
            ) => {
                if matches!(error, RequestError::PromotionAbandoned { .. }) {
                    self.statistics.count_event("abandoned promotion");
                    let keys = self.list_enrolled_keys(&request);
                    self.checker.ledger.writes[write.0].abandoned_keys = Some(keys);
                }
                self.last_promotion_error = Some(error);
                WriteState::Unknown
            }
            (Err(error), previous) => {
                let error = match error {
                    RequestError::EarlierAttemptPossible(cause) => *cause,
                    error => error,
                };
                // `finish_step` checks the cause of a stop.
                let is_stopped = self
                    .get_process(node)
                    .replica
                    .storage()
                    .stop_cause()
                    .is_some();
                let state = &self.nodes[node];
                let may_lack_keys = (self.nodes.iter())
                    .any(|other| other.key == state.key && (other.is_copy || other.is_damaged));
                let is_excused = match error {
                    // The node has a record of each write that it has saved.
                    RequestError::RetryUndecidable { .. } => {
                        let is_retry = *previous == WriteState::Unknown;
                        let record = self.checker.ledger.get(write);
                        let has_lost_key = record.first_write.is_some()
                            && record.expected_first.is_none()
                            && !matches!(previous, WriteState::Saved(_));
                        has_lost_key
                            || (is_retry && self.may_have_forgotten_key(write))
                            || ((is_retry || *previous == WriteState::Pending)
                                && ((state.is_disk_failing && may_lack_keys)
                                    || self.may_lack_untagged_entries(node, &request)))
                    }
                    RequestError::Storage(_) => {
                        is_stopped
                            || state.is_disk_failing
                            || (state.needs_repair
                                && (request.had_corrupt_view || state.view_disk.is_corrupt()))
                    }
                    // The node cannot tell a destroyed entry from one in a checkpoint or a retired log that it lacks.
                    RequestError::CatchingUp
                        if self.checker.ledger.get(write).first_write.is_some()
                            && request.lacks_lost_data =>
                    {
                        true
                    }
                    RequestError::MirrorIncomplete => state.is_disk_failing,
                    RequestError::Rejected { .. } => true,
                    RequestError::NotWriter => {
                        // The role may end while a write waits for the reload of keys, and return while its reply waits for a sync.
                        let first_count = request.checkpoint_count + u64::from(request.must_accept);
                        state.get_chain().is_some_and(|chain| {
                            (first_count..=chain.checkpoint_count()).any(|count| {
                                let roles = chain.membership().get_roles_at(&state.key, count);
                                !roles.contains(Role::Writer)
                            })
                        })
                    }
                    _ => is_change || !request.must_accept,
                };
                ensure!(is_excused, Availability, "{write:?} is refused: {error}");
                match previous {
                    WriteState::Pending
                        if is_stopped || error == RequestError::MirrorIncomplete =>
                    {
                        WriteState::Unknown
                    }
                    WriteState::Pending => WriteState::Refused(error),
                    previous => previous.clone(),
                }
            }
        };
        self.checker.ledger.writes[write.0].state = state;
        Ok(())
    }

    /// P5: a majority of some confirmer set heard from the node after the change was requested.
    fn check_majority_contact(&self, request: &PendingRequest) -> Result<(), Violation> {
        let keys: BTreeSet<_> = request
            .contacted_nodes
            .iter()
            .map(|node| self.nodes[*node].key)
            .collect();
        let mut chains = self
            .checker
            .iter_chains()
            .skip(request.checkpoint_count as usize);
        let has_majority = chains.any(|chain| {
            let confirmers = chain.confirmers();
            confirmers
                .keys
                .iter()
                .filter(|key| keys.contains(key))
                .count()
                >= confirmers.majority()
        });
        let (write, nodes) = (request.write, &request.contacted_nodes);
        ensure!(
            has_majority,
            Availability,
            "change {write:?} is saved after reaching only {nodes:?}"
        );
        Ok(())
    }

    /// The new confirmers of the change `request` that were no members when it arrived.
    fn list_enrolled_keys(&self, request: &PendingRequest) -> Vec<PublicKey> {
        let Request::ChangeMembership(changes, _) = &self.checker.ledger.get(request.write).request
        else {
            return Vec::new();
        };
        let membership = self.chain().membership();
        let is_new = |key| (membership.get_roles_at(key, request.checkpoint_count)).is_empty();
        let keys = changes.iter().filter_map(|change| match change {
            Change::Put(member)
                if member.roles.contains(Role::Confirmer) && is_new(&member.key) =>
            {
                Some(member.key)
            }
            _ => None,
        });
        keys.collect()
    }

    /// Whether the disk has lost data since the unanswered attempt of `write`, or its issued key has expired.
    fn may_have_forgotten_key(&self, write: WriteId) -> bool {
        let record = self.checker.ledger.get(write);
        let count =
            (self.nodes[record.node].get_chain()).map_or(0, |chain| chain.checkpoint_count());
        let periods = self.chain().get_periods_at(count);
        record.has_lost_reads
            || (record.key_checkpoint_count)
                .is_some_and(|count| periods.find_index(count) + 1 < periods.index())
    }

    /// Whether a clone of `node` has written entries that were not in the node's view when `request` arrived. A write
    /// waits for the reload of the earlier ones.
    fn has_new_clone_entries(&self, node: NodeId, request: &PendingRequest) -> bool {
        let (state, ledger) = (&self.nodes[node], &self.checker.ledger);
        let Some(graph) = self.get_storage(node).and_then(|storage| storage.graph()) else {
            return false;
        };
        let seen_lengths = &ledger.get(request.write).seen_lengths;
        let is_own_log = |log: &LogId| ledger.iter_saved(node).any(|(_, end)| end.log == *log);
        let confirmed_logs = self.chain().logs().iter_writer_logs(state.key);
        let unconfirmed_ends = graph.tail().iter_writer_ends(state.key);
        let mut logs =
            (confirmed_logs.map(|(log, _)| log)).chain(unconfirmed_ends.map(|end| end.log));
        // The two copies of a forked process share their logs, and have no `seen_lengths`.
        state.is_forked
            || logs.any(|log| {
                !is_own_log(&log)
                    && graph.get_held_length(&log) > seen_lengths.get(&log).copied().unwrap_or(0)
            })
    }

    /// Whether `node` has lost its keys, and the history in which an earlier release may have saved one's write.
    fn may_lack_untagged_entries(&self, node: NodeId, request: &PendingRequest) -> bool {
        let first_parameters = self.chain().membership().get_parameters_at(0);
        first_parameters.protocol_version == kumo_chain::FIRST_PROTOCOL_VERSION
            && self.get_storage(node).is_some_and(|storage| {
                let key = self.nodes[node].key;
                let has_other_disk =
                    (self.nodes.iter()).any(|other| other.key == key && other.is_copy);
                (self.has_clone(node) && self.has_new_clone_entries(node, request))
                    || ((has_other_disk || !storage.list_losses().is_empty())
                        && storage.history().find_missing_range(0).is_some())
            })
    }

    /// Whether a new write of `node` may need a waiver. Only the WAL can have had the only copy of a dependency.
    fn follows_lost_entries(&mut self, node: NodeId) -> bool {
        let replica = &self.get_process(node).replica;
        let storage = replica.storage();
        replica.has_staged_writes()
            && !(storage.list_losses().is_empty() && storage.list_repairs().is_empty())
    }

    /// Whether `node` stores the entry `id` without all its dependencies.
    fn is_staged(&self, node: NodeId, id: EntryId) -> bool {
        let graph = self.get_storage(node).and_then(|storage| storage.graph());
        (graph.into_iter().flat_map(|graph| graph.iter_logs())).any(|(log, _, lengths)| {
            log == id.log && (lengths.held..lengths.stored).contains(&id.index)
        })
    }

    pub(super) fn build_write(
        &mut self,
        node: NodeId,
        request: Request,
        entry_count: usize,
    ) -> Write {
        let follows_lost_entries = self.follows_lost_entries(node);
        Write {
            node,
            request,
            entry_count,
            state: WriteState::Pending,
            seen_lengths: Default::default(),
            interrupted_attempts: Vec::new(),
            retries: Vec::new(),
            has_lost_reads: false,
            may_be_lost: false,
            may_need_waiver: follows_lost_entries,
            has_torn_dependency: false,
            is_forked: self.nodes[node].is_forked,
            is_first_attempt: true,
            first_write: None,
            late_retries: Vec::new(),
            is_replayed: false,
            expected_first: None,
            is_key_stored: !self.nodes[node].is_forked,
            key_checkpoint_count: None,
            abandoned_keys: None,
            is_synced: false,
            is_expected_on_disk: !self.nodes[node].is_forked,
            can_retry: !self.nodes[node].is_forked,
        }
    }

    pub(super) fn submit_write(&mut self, record: Write) -> Result<WriteId, Violation> {
        let (write, node) = (WriteId(self.checker.ledger.writes.len()), record.node);
        self.checker.ledger.writes.push(record);
        let reader_node = match self.config.defect {
            Some(Defect::MissingDependencies) if self.nodes[0].is_responsive() => 0,
            _ => node,
        };
        if !self.nodes[node].is_forked {
            let mut lengths = self.sample_published_view(reader_node)?;
            for (log, shown_length) in &self.nodes[node].shown.lengths {
                let length = lengths.entry(*log).or_default();
                *length = *shown_length.max(length);
            }
            self.checker.ledger.writes[write.0].seen_lengths = lengths;
        }
        self.send_request(write)?;
        Ok(write)
    }

    fn send_request(&mut self, write: WriteId) -> Result<(), Violation> {
        let follows_lost_entries = self.follows_lost_entries(self.checker.ledger.get(write).node);
        let record = &mut self.checker.ledger.writes[write.0];
        let (node, mut request) = (record.node, record.request.clone());
        let defect = self.config.defect;
        let previous_state = std::mem::replace(&mut record.state, WriteState::Pending);
        record.is_first_attempt = previous_state == WriteState::Pending;
        if previous_state == WriteState::Unknown {
            let process = self.nodes[node].process.iter();
            let graph = process.filter_map(|process| process.replica.storage().graph());
            let logs = graph.flat_map(|graph| graph.iter_logs());
            record.retries.push(Retry {
                stored_lengths: logs
                    .map(|(log, _, lengths)| (log, lengths.stored))
                    .collect(),
                follows_lost_entries,
            });
            record.is_forked |= self.nodes[node].is_forked;
            record.can_retry &= !self.nodes[node].is_forked;
            record.is_expected_on_disk &= !self.nodes[node].is_forked;
            // An entry in none of the logs of `interrupted_attempts` may be from this attempt.
            if record.has_lost_reads {
                let shown = &self.nodes[node].shown.lengths;
                for (log, length) in &mut record.seen_lengths {
                    *length = shown.get(log).copied().unwrap_or(0).min(*length);
                }
            }
        }
        tracing::info!(now = ?self.now, "{write:?} of {} entries goes to node {node}", record.entry_count);
        self.event_number += 1;
        let (id, key) = (RequestId(self.event_number), self.nodes[node].key);
        let state = &self.nodes[node];
        let lacks_lost_data = state.is_damaged
            && state.get_chain().is_some_and(|chain| {
                chain.checkpoint_count() < state.max_holdings.checkpoint_count
                    || chain.logs_known_from() > 0
            });
        let had_corrupt_view = self.nodes[node].view_disk.is_corrupt();
        let process = self.get_process(node);
        let view = process.view.read(ViewKind::Latest);
        let chains = [
            view.as_ref().map(|view| view.chain()),
            process.replica.storage().chain(),
        ];
        // The write is evaluated on a view that is somewhere between those chains.
        let is_writer = chains[1].is_none_or(|stored| {
            let first_count = chains[0].map_or(u64::MAX, |chain| chain.checkpoint_count());
            (first_count.min(stored.checkpoint_count())..=stored.checkpoint_count()).all(|count| {
                stored
                    .membership()
                    .get_roles_at(&key, count)
                    .contains(Role::Writer)
            })
        });
        let has_urgent_rows = view
            .as_ref()
            .is_some_and(|view| !view.urgent_rows().is_empty());
        if let Request::Write { precheck, .. } = &mut request {
            *precheck &= !(has_urgent_rows && defect == Some(Defect::PrecheckSkippedByBulletin));
        }
        let pending = PendingRequest {
            write,
            previous_state,
            must_accept: process.is_readable && is_writer,
            lacks_lost_data,
            had_corrupt_view,
            checkpoint_count: chains[1].map_or(0, |chain| chain.checkpoint_count()),
            contacted_nodes: BTreeSet::from([node]),
            append_sequence: None,
        };
        process.requests.insert(id, pending);
        self.handle_event(node, ProcessEvent::Input(Input::Request { id, request }))
    }
}
