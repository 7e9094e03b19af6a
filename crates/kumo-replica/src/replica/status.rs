//! What a replica reports about itself.

use kumo_chain::Roles;
use kumo_confirm::CONFLICT_PROBLEM;
use kumo_log::PublicKey;
use kumo_sync::{replication::Access, topology::LinkKind};
use kumo_view::ViewHandle;

use crate::{
    BlockedWriter,
    confirmation::{ConfirmationDriver, quorum_requests::QuorumReports},
    context::{
        Context, confirmers::has_confirmer_link, records::RecordKind, storage::ChainStorage,
    },
    fleet::{
        FleetMonitor,
        hub_health::{HubHealthMonitor, OwnHealth},
        links::LinkMonitor,
        stall_report::StallMonitor,
    },
    local_log::{
        hub_reads::{ReadGate, describe_shortened_chain},
        pending_loss::LossRecovery,
        readiness::Readiness,
        writer::LocalWriter,
    },
    replication::{
        Replicator,
        divergence::{ChainFault, DivergenceMonitor},
        forks::{Forks, describe_unverified_entries},
        history_repair::{HistoryRepair, RequiredHistory},
        lag::{CheckpointLag, get_known_checkpoint_count},
        missing_logs::{
            EntrySources, MissingLogs, describe_needed_waiver, explain_blocked_entries,
            list_needed_waivers,
        },
        retired_logs::RetiredLogs,
    },
    snapshots::SnapshotManager,
};

/// A replica's state, for operators.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The member name of this node, once it is known.
    pub name: Option<String>,
    /// Its roles.
    pub roles: Roles,
    /// Whether a linked member reports that this node was removed. That proves nothing.
    pub is_removal_reported: bool,
    /// Whether this node has installed a snapshot, and has yet to fetch its own retired logs.
    pub lacks_own_logs: bool,
    /// Whether damage has taken the last checkpoints of this node, and it has yet to fetch them again.
    pub lacks_lost_checkpoints: bool,
    /// Whether it can reach a confirmer majority that makes progress.
    pub has_quorum: bool,
    /// The name of that majority's leader.
    pub leader: Option<String>,
    /// The state of a confirmer, or `None` on any other node.
    pub confirmer_state: Option<ConfirmerState>,
    /// Whether an admin has recently asked to make this node a confirmer, and it lacks history for that.
    pub is_candidate: bool,
    /// Why confirmation waits, and what to do about it.
    pub confirmation_wait: Option<String>,
    /// The rebooted hubs, if vouching for their disks would resume confirmation.
    pub resumable_hubs: Vec<String>,
    /// The waivers that would confirm this node's entries behind destroyed ones.
    pub needed_waivers: Vec<kumo_chain::RangeWaiver>,
    /// Faults that need an operator's attention.
    pub problems: Vec<String>,
    /// Why this node cannot follow the chain of a peer. `problems` describes it.
    pub chain_fault: Option<ChainFault>,
    /// A confirmer of the chosen chain, if this confirmer has copied an abandoned one since it lost its data.
    pub peer_to_follow: Option<PublicKey>,
    /// Why the disk cannot store what the node downloads. `problems` includes it.
    pub download_failure: Option<String>,
    /// The number of durable checkpoints.
    pub checkpoint_count: u64,
    /// The greatest number of checkpoints here, on a linked peer, or on that peer's route.
    pub known_checkpoint_count: u64,
    /// The confirmed length of the certified snapshot that the node stores, or 0.
    pub snapshot_length: u64,
    /// The snapshot that the node is downloading.
    pub snapshot_download: Option<crate::SnapshotProgress>,
    /// This node's merge and, on a confirmer, the largest ones of other sites.
    pub merges: Vec<crate::SiteMerge>,
    /// The entries that are held and not confirmed.
    pub unconfirmed_entry_count: u64,
    /// On a confirmer, [`Peers::get_fleet_backlog`](kumo_sync::replication::Peers::get_fleet_backlog).
    pub fleet_backlog_count: u64,
    /// The entries that this node knows to be confirmed. Its view may lack the last of them.
    pub chain_length: u64,
    /// The greatest confirmed length here, in the snapshot that the node downloads, or in a report of a peer.
    pub known_length: u64,
    /// The entries of this node that are not confirmed.
    pub own_unconfirmed_count: u64,
    /// The entries that wait for their dependencies.
    pub staged_entry_count: u64,
    /// The held entries of other nodes' backlogs that the view omits until they are confirmed.
    pub hidden_entry_count: u64,
    /// The writers whose staged entries wait for missing ones.
    pub blocked_writers: Vec<BlockedWriter>,
    /// The database's application, if this node runs another one.
    pub expected_application: Option<String>,
    /// The wall-clock time at which this node last had a route to a confirmer.
    pub last_hub_contact_ms: Option<i64>,
    /// The bytes and the budget of the site's uplink.
    pub uplink: crate::UplinkStatus,
    /// On a confirmer, the health of all confirmers.
    pub hub_health: Option<crate::HubHealth>,
    /// The linked peers.
    pub peers: Vec<PeerStatus>,
    /// Named counts of events since the process started.
    pub counters: Vec<(&'static str, u64)>,
}

impl Status {
    pub(crate) fn get_own_health(&self, storage: &ChainStorage) -> OwnHealth {
        OwnHealth {
            can_vote: self.confirmer_state == Some(ConfirmerState::Current)
                && self.download_failure.is_none()
                && storage.stop_cause().is_none(),
            problem_count: self.problems.len(),
        }
    }
}

/// Whether a confirmer is sure that it has forgotten no vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmerState {
    /// It is, and its votes count.
    Current,
    /// It rebooted or lost data, and has yet to accept a newer chain.
    Recovering,
}

/// A linked peer.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// Its member name, if it is known.
    pub name: Option<String>,
    /// Its key.
    pub key: PublicKey,
    /// The link's role in the topology.
    pub kind: LinkKind,
    /// The number of checkpoints that it is known to hold.
    pub checkpoint_count: u64,
    /// The first checkpoint that it offers, once it has reported that.
    pub first_checkpoint_index: Option<u64>,
    /// Whether it has reported `checkpoint_count`, and has a usable view.
    pub is_ready: bool,
}

/// The components that a status describes.
pub(crate) struct StatusSources<'a> {
    pub context: &'a Context,
    pub bulletins: &'a crate::bulletins::BulletinExchange,
    pub view: &'a ViewHandle,
    pub budgets: &'a crate::budget::Budgets,
    pub confirmation: &'a ConfirmationDriver,
    pub divergence: &'a DivergenceMonitor,
    pub retired_logs: &'a RetiredLogs,
    pub fleet: &'a FleetMonitor,
    pub forks: &'a Forks,
    pub history_repair: &'a HistoryRepair,
    pub hub_health: &'a HubHealthMonitor,
    pub lag: &'a CheckpointLag,
    pub links: &'a LinkMonitor,
    pub loss_recovery: &'a LossRecovery,
    pub missing_logs: &'a MissingLogs,
    pub readiness: &'a Readiness,
    pub read_gate: ReadGate,
    pub quorum_reports: &'a QuorumReports,
    pub has_quorum: bool,
    pub replicator: &'a Replicator,
    pub snapshots: &'a SnapshotManager,
    pub stalls: &'a StallMonitor,
    pub writer: &'a LocalWriter,
}

impl StatusSources<'_> {
    pub fn build_status(&self) -> Status {
        let mut status = self.build_base_status();
        match self.context.storage.has_chain() {
            false => status.confirmation_wait = Some(self.explain_isolation().to_owned()),
            true => self.add_chain_status(&self.context.storage, &mut status),
        }
        status
    }

    fn add_chain_status(&self, storage: &ChainStorage, status: &mut Status) {
        let (local, counts) = (self.context.peers.local_status(), storage.graph().counts());
        let confirmer = self
            .confirmation
            .machine()
            .filter(|_| storage.is_confirmer(&self.context.env.key()));
        let (expected, actual) = (
            &storage.chain().genesis().application,
            self.view.application().name(),
        );
        if expected != actual {
            status.problems.push(format!(
                "the database belongs to application {expected:?}, not {actual:?}; run this directory with that application"
            ));
            status.expected_application = Some(expected.clone());
        }
        status.name = storage.find_name(&self.context.env.key());
        status.roles = storage.get_roles(&self.context.env.key());
        status.is_candidate = self.snapshots.catalog().is_candidate(&self.context.env)
            && storage.history().find_missing_range(0).is_some();
        status.is_removal_reported = self.describe_removal(storage).is_some();
        status.has_quorum = self.has_quorum;
        status.leader = local.leader.and_then(|key| storage.find_name(&key));
        status.confirmer_state = confirmer.map(|machine| {
            match machine.is_current()
                && !self.confirmation.is_awaiting_history()
                && !self.confirmation.has_startup_gap()
            {
                true => ConfirmerState::Current,
                false => ConfirmerState::Recovering,
            }
        });
        status.blocked_writers = self.missing_logs.list_blocked_writers(
            self.context,
            &EntrySources {
                fleet: self.fleet,
                exchange: self.replicator.exchange(),
                forks: self.forks,
            },
        );
        status.known_checkpoint_count = get_known_checkpoint_count(storage, &self.context.peers);
        let missing_count = status.known_checkpoint_count - storage.checkpoint_count();
        status.needed_waivers = list_needed_waivers(self.context);
        (status.needed_waivers).retain(|waiver| !self.forks.is_forked(&waiver.log));
        status.confirmation_wait = (!status.has_quorum)
            .then(|| self.explain_wait(storage))
            .or_else(|| status.needed_waivers.first().map(describe_needed_waiver))
            .or_else(|| explain_blocked_entries(&status.blocked_writers))
            .or_else(|| status.uplink.describe_delay())
            .or_else(|| {
                self.lag
                    .describe_wait(self.context.env.now(), missing_count)
            })
            .or_else(|| {
                self.stalls
                    .describe_write_stall(storage, self.context.env.now())
            });
        if !status.has_quorum
            && let Some((_, report)) =
                self.quorum_reports
                    .find_report(storage, self.confirmation, &self.context.env)
        {
            status.resumable_hubs = report.list_resumable_hubs();
        }
        let (chain_fault, problem) = self.divergence.describe_fault(storage).unzip();
        status.chain_fault = chain_fault;
        status.peer_to_follow = self.divergence.find_peer_to_follow(self.context);
        status
            .problems
            .extend(storage.describe_late_copies(&self.context.env));
        status
            .problems
            .extend(status.needed_waivers.iter().map(describe_needed_waiver));
        status.lacks_own_logs =
            crate::context::records::RecordKind::MissingOwnLogs.is_present(storage);
        status.lacks_lost_checkpoints = storage.lacks_lost_checkpoints()
            && self.readiness.pending_loss
                == Some(crate::local_log::pending_loss::LossKind::Damage);
        status.problems.extend(self.retired_logs.describe_problem());
        status.problems.extend(self.bulletins.describe_problem());
        status.problems.extend(problem);
        status.problems.extend(self.list_chain_problems(storage));
        status.problems.extend(
            status
                .blocked_writers
                .iter()
                .map(BlockedWriter::describe_problem),
        );
        // The problems so far may name the cause, and a snapshot download reports its own progress.
        if self.snapshots.describe_problems().next().is_none()
            && self.view.get_status().unsupported_rules_version.is_none()
            && status.snapshot_download.is_none()
        {
            status.problems.extend(
                self.stalls
                    .describe_view_stall(self.view, self.context.env.now()),
            );
        }
        status.unconfirmed_entry_count = counts.held;
        status.fleet_backlog_count = self.context.peers.get_fleet_backlog();
        status.chain_length = storage.graph().chain().confirmed_length();
        let download_length = (status.snapshot_download.as_ref()).map_or(0, |x| x.confirmed_length);
        status.known_length =
            (status.chain_length.max(download_length)).max(self.fleet.get_target_length());
        status.own_unconfirmed_count = self.count_own_unconfirmed(storage);
        status.staged_entry_count = counts.staged;
        status.hidden_entry_count = self.view.get_status().hidden_entry_count;
        status.merges = self.fleet.list_merges(storage, &self.context.env);
        if self.links.is_in_hub_contact(storage, &self.context.peers) {
            status.last_hub_contact_ms = Some(self.context.env.time().wall_clock_ms);
        }
        if storage.is_confirmer(&self.context.env.key()) {
            let sources = (storage, &self.context.peers, &self.context.env);
            let own_health = status.get_own_health(storage);
            status.hub_health = Some(self.hub_health.build_health(own_health, sources));
        }
        for peer in &mut status.peers {
            peer.name = storage.find_name(&peer.key);
        }
    }

    /// The status without what derives from the chain.
    fn build_base_status(&self) -> Status {
        let counters = self.context.env.counters();
        let peers = self.context.peers.iter().map(|(_, peer)| PeerStatus {
            name: None,
            key: peer.key,
            kind: peer.kind,
            checkpoint_count: peer.checkpoint_count(),
            first_checkpoint_index: peer.status.map(|status| status.first_checkpoint_index),
            is_ready: peer.status.is_some_and(|status| !status.is_catching_up),
        });
        Status {
            problems: self.list_storage_problems(&self.context.storage),
            download_failure: self.describe_download_failure(),
            checkpoint_count: self.context.storage.history().durable_checkpoint_count(),
            snapshot_length: self.snapshots.catalog().get_committed_length(),
            snapshot_download: self.snapshots.get_progress(),
            last_hub_contact_ms: RecordKind::HubContact.read(&self.context.storage, &[]).map(
                |stored_ms| {
                    self.links
                        .limit_hub_contact_ms(stored_ms, &self.context.env)
                },
            ),
            uplink: self.budgets.get_status(self.context),
            peers: peers.collect(),
            counters: vec![
                ("acknowledgments_sent", counters.acknowledgment_count),
                ("anchors_written", counters.anchor_count),
                ("bulletin_bytes_sent", counters.bulletin_bytes),
                ("entries_received", counters.received_entry_count),
                ("entries_written", counters.written_entry_count),
                ("links_closed", counters.closed_link_count),
                ("snapshot_jumps", self.snapshots.fast_forward_count()),
                ("steps_failed", self.snapshots.step_counts()[1]),
                ("steps_installed", self.snapshots.step_counts()[0]),
                ("syncs", counters.sync_count),
                ("uplink_message_bytes_sent", counters.uplink_message_bytes),
            ],
            ..Status::default()
        }
    }

    fn describe_download_failure(&self) -> Option<String> {
        let backoff = self.context.storage.download_backoff();
        (self
            .context
            .storage
            .stop_cause()
            .map(|cause| cause.to_string()))
        .or_else(|| {
            backoff
                .describe_problem()
                .filter(|_| backoff.is_persistent())
        })
        .or_else(|| {
            self.snapshots
                .describe_problems()
                .find(|problem| problem.contains("the disk is full"))
        })
    }

    fn count_own_unconfirmed(&self, storage: &ChainStorage) -> u64 {
        let logs = storage.graph().iter_logs();
        let own_logs = logs.filter(|(_, header, _)| header.writer == self.context.env.key());
        own_logs
            .map(|(.., lengths)| lengths.stored - lengths.confirmed)
            .sum()
    }

    /// Describes a linked member's report that this node was removed. The report has no certificate,
    /// so the node only shows it, and keeps accepting writes.
    fn describe_removal(&self, storage: &ChainStorage) -> Option<String> {
        let (_, peer) = self.context.peers.iter().find(|(_, peer)| {
            peer.access == Access::Member
                && peer.status.is_some_and(|status| status.is_receiver_removed)
        })?;
        let name = storage
            .find_name(&peer.key)
            .unwrap_or_else(|| peer.key.to_string());
        Some(format!(
            "member {name:?} reports that this node was removed; it receives no entries, and its \
             writes are rejected as `writer_revoked`"
        ))
    }

    fn explain_wait(&self, storage: &ChainStorage) -> String {
        if let Some(removal) = self.describe_removal(storage) {
            return removal;
        }
        if let Some(explanation) = self.quorum_reports.describe_quorum(
            storage,
            self.readiness,
            self.confirmation,
            &self.context.env,
        ) {
            return explanation;
        }
        if let Some((_, explanation)) = self.divergence.describe_fault(storage) {
            return explanation;
        }
        let explanation = if self.confirmation.has_quorum(self.context.env.now()) {
            "a majority of confirmers is reachable but confirms nothing; one may still download entries on a slow link, or have a slow or full disk, so run `kumo status` on each"
        } else if self.context.peers.iter().next().is_none()
            || storage.get_roles(&self.context.env.key()).is_empty()
        {
            self.explain_isolation()
        } else if has_confirmer_link(storage, &self.context.peers) || self.links.reaches_minority()
        {
            "the hub of this node has no confirmer majority; run `kumo status` there"
        } else if self.links.is_in_hub_contact(storage, &self.context.peers) {
            "the hub of this site has not reported a confirmer majority; if that lasts, run `kumo status` there"
        } else {
            "no linked peer has a route to a confirmer majority; check the site's uplink"
        };
        explanation.to_owned()
    }

    /// Why a node that has no peer, or is no member, reaches no majority.
    fn explain_isolation(&self) -> &'static str {
        if self.context.peers.iter().next().is_none() {
            "no peer is reachable; check the network and the peer addresses"
        } else {
            "this node is not a member yet, or was removed; an admin adds it with `kumo member add`"
        }
    }

    fn list_storage_problems(&self, storage: &ChainStorage) -> Vec<String> {
        let first_step = match storage.has_detached_entries() {
            true => "first connect every node that may have the damaged entry; only then ",
            false => "",
        };
        let describe_loss = |loss| {
            format!(
                "{loss}; {first_step}enter this node's missing writes again, then run `kumo storage acknowledge-loss`"
            )
        };
        let mut problems: Vec<_> = storage.list_losses().iter().map(describe_loss).collect();
        problems.extend(storage.list_repairs().iter().map(|repair| {
            format!("{repair}; check the disk, then run `kumo storage acknowledge-loss`")
        }));
        if storage.lacks_lost_checkpoints() {
            problems.extend(storage.recovery_report().describe_lost_checkpoints());
        }
        problems.extend(storage.describe_mirror_shortage());
        problems.extend(storage.download_backoff().describe_problem());
        problems.extend(
            storage
                .stop_cause()
                .map(|cause| format!("writes have stopped until restart: {cause}")),
        );
        // The rest of a losing branch is detached too, although nothing is damaged.
        let detached = (storage.list_detached_ranges().into_iter())
            .filter(|(log, _)| !self.forks.is_forked(log));
        for (log, indexes) in detached {
            let (count, first, last) =
                (indexes.end - indexes.start, indexes.start, indexes.end - 1);
            // Only damage detaches an own entry, or one after a gap.
            if storage.is_detached_log_unknown(&log)
                && storage.find_detached_writer(&log) != Some(self.context.env.key())
                && first <= storage.graph().get_stored_length(&log)
            {
                problems.push(format!(
                    "{count} saved entries of an old log may be confirmed already, and wait for a hub or a backup \
                     that has the history of that log. Their ids are {log}:{first} to {log}:{last}"
                ));
                continue;
            }
            problems.push(format!(
                "{count} saved entries follow a damaged one, and wait for a peer to supply it. \
                 They are intact, although `kumo history` omits them: do not enter them again. \
                 Their ids are {log}:{first} to {log}:{last}"
            ));
        }
        if let Some(version) = self.view.get_status().unsupported_rules_version {
            problems.push(format!(
                "the database uses rules version {version}; upgrade this node to apply its entries"
            ));
        }
        if storage
            .get_record(&RecordKind::Conflict.build_key(&[]))
            .is_some()
        {
            problems.push(CONFLICT_PROBLEM.to_owned());
        }
        problems.extend(self.confirmation.describe_problem());
        problems
    }

    fn list_chain_problems(&self, storage: &ChainStorage) -> Vec<String> {
        let mut problems = Vec::from_iter(
            self.snapshots
                .catalog()
                .find_missing_history(storage, self.view, &self.context.env)
                .map(|indexes| {
                    format!(
                        "checkpoints {} to {} are missing or damaged, and are fetched from peers",
                        indexes.start,
                        indexes.end - 1
                    )
                }),
        );
        problems.extend(
            self.history_repair
                .describe_problem(self.context, self.snapshots.catalog()),
        );
        problems.extend(self.read_gate.describe_problem(self.readiness));
        if self.has_quorum {
            problems.extend(describe_shortened_chain(self.context, self.readiness));
        }
        problems.extend(self.writer.local_heads().describe_staged_writes(storage));
        problems.extend(
            self.loss_recovery
                .describe_problem(self.view, self.readiness),
        );
        if self.readiness.pending_loss.is_some()
            && self.readiness.is_writable()
            && !self.has_quorum
            && !storage.is_confirmer(&self.context.env.key())
        {
            problems.push("this node's disk was wiped, restored or damaged, so it gives no guarantee and spends no protected stock until it has caught up; connect it to a hub".to_owned());
        }
        problems.extend(self.describe_removal(storage));
        problems.extend(self.links.describe_clones(storage));
        problems.extend(self.links.describe_listener_problem());
        problems.extend(
            self.fleet
                .describe_outdated_members(storage, self.links.outdated_keys()),
        );
        problems.extend(self.snapshots.describe_problems());
        problems.extend(self.divergence.views.describe_problem(storage));
        problems.extend(self.replicator.describe_problems(storage.graph()));
        problems.extend(describe_unverified_entries(storage));
        problems.extend(self.forks.iter_proofs().map(|proof| {
            let name = storage.find_name(&proof.header.writer).unwrap_or_default();
            format!(
                "member {name:?} signed two branches of log {}",
                proof.losing_branch.head.log
            )
        }));
        problems
    }
}
