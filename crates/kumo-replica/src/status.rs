//! What a replica reports about itself.

use kumo_chain::Roles;
use kumo_log::PublicKey;
use kumo_sync::{replication::Access, topology::LinkKind};

use crate::{BlockedWriter, Replica, missing_logs::explain_blocked_entries, records::RecordKind};

/// A replica's state, for operators.
#[derive(Clone, Debug)]
pub struct Status {
    /// The member name of this node, once it is known.
    pub name: Option<String>,
    /// Its roles.
    pub roles: Roles,
    /// Whether it can reach a confirmer majority that makes progress.
    pub has_quorum: bool,
    /// The name of that majority's leader.
    pub leader: Option<String>,
    /// The state of a confirmer, or `None` on any other node.
    pub confirmer_state: Option<ConfirmerState>,
    /// Why confirmation waits, and what to do about it.
    pub confirmation_wait: Option<String>,
    /// Faults that need an operator's attention.
    pub problems: Vec<String>,
    /// The number of durable checkpoints.
    pub checkpoint_count: u64,
    /// The greatest number of checkpoints here, on a linked peer, or on that peer's route.
    pub known_checkpoint_count: u64,
    /// The confirmed length of the certified snapshot that the node stores, or 0.
    pub snapshot_length: u64,
    /// The snapshot that the node is downloading.
    pub snapshot_download: Option<crate::SnapshotProgress>,
    /// The entries that are held and not confirmed.
    pub unconfirmed_entry_count: u64,
    /// The entries of this node that are not confirmed.
    pub own_unconfirmed_count: u64,
    /// The entries that wait for their dependencies.
    pub staged_entry_count: u64,
    /// The writers whose staged entries wait for missing ones.
    pub blocked_writers: Vec<BlockedWriter>,
    /// The wall-clock time at which this node last had a route to a confirmer.
    pub last_hub_contact_ms: Option<i64>,
    /// The linked peers.
    pub peers: Vec<PeerStatus>,
    /// Named counts of events since the process started.
    pub counters: Vec<(&'static str, u64)>,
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
    /// Whether it has reported that count, and has a usable view.
    pub is_ready: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub acknowledgment_count: u64,
    pub anchor_count: u64,
    pub closed_link_count: u64,
    pub received_entry_count: u64,
    pub sync_count: u64,
    pub written_entry_count: u64,
    /// When the time of the current contact with a hub was last stored.
    pub hub_contact_recorded_at: Option<std::time::Duration>,
}

impl Replica {
    /// The replica's current status.
    pub fn get_status(&self) -> Status {
        let local = self.peers.local_status();
        let has_quorum = local.quorum_distance.is_some();
        let counts = self
            .storage
            .graph()
            .map(|graph| graph.counts())
            .unwrap_or_default();
        let peers = self.peers.iter().map(|(_, peer)| PeerStatus {
            name: self.find_name(&peer.key),
            key: peer.key,
            kind: peer.kind,
            checkpoint_count: peer.checkpoint_count(),
            is_ready: peer.status.is_some_and(|status| !status.is_catching_up),
        });
        let peers: Vec<_> = peers.collect();
        let blocked_writers = self.list_blocked_writers();
        let mut problems = self.list_problems();
        problems.extend(blocked_writers.iter().map(BlockedWriter::describe_problem));
        let checkpoint_count = self.get_checkpoint_count();
        let known_checkpoint_count = self.get_known_checkpoint_count();
        let confirmer = self
            .confirmation
            .machine()
            .filter(|_| self.is_confirmer_key(&self.key));

        Status {
            name: self.find_name(&self.key),
            roles: self.get_own_roles(),
            has_quorum,
            leader: local.leader.and_then(|key| self.find_name(&key)),
            confirmer_state: confirmer.map(|machine| match machine.is_current() {
                true => ConfirmerState::Current,
                false => ConfirmerState::Recovering,
            }),
            confirmation_wait: (!has_quorum)
                .then(|| self.explain_wait())
                .or_else(|| explain_blocked_entries(&blocked_writers))
                .or_else(|| {
                    self.lag
                        .describe_wait(self.now(), known_checkpoint_count - checkpoint_count)
                }),
            problems,
            blocked_writers,
            checkpoint_count: self.storage.history().durable_checkpoint_count(),
            known_checkpoint_count,
            snapshot_length: self.snapshots.get_committed_length(),
            snapshot_download: self.snapshots.get_progress(),
            unconfirmed_entry_count: counts.held,
            own_unconfirmed_count: self.count_own_unconfirmed(),
            staged_entry_count: counts.staged,
            last_hub_contact_ms: self
                .is_in_hub_contact()
                .then_some(self.time.wall_clock_ms)
                .or_else(|| RecordKind::HubContact.read(&self.storage, &[])),
            peers,
            counters: vec![
                ("acknowledgments_sent", self.counters.acknowledgment_count),
                ("anchors_written", self.counters.anchor_count),
                ("entries_received", self.counters.received_entry_count),
                ("entries_written", self.counters.written_entry_count),
                ("links_closed", self.counters.closed_link_count),
                ("snapshot_jumps", self.snapshots.jump_count()),
                ("syncs", self.counters.sync_count),
            ],
        }
    }

    pub(crate) fn find_name(&self, key: &PublicKey) -> Option<String> {
        Some(
            self.storage
                .chain()?
                .membership()
                .get_member(key)?
                .name
                .clone(),
        )
    }

    fn count_own_unconfirmed(&self) -> u64 {
        let logs = self
            .storage
            .graph()
            .into_iter()
            .flat_map(|graph| graph.iter_logs());
        let own_logs = logs.filter(|(_, header, _)| header.writer == self.key);
        own_logs
            .map(|(.., lengths)| lengths.stored - lengths.confirmed)
            .sum()
    }

    /// Describes a linked member's report that this node was removed. The report has no certificate,
    /// so the node only shows it, and keeps accepting writes.
    fn describe_removal(&self) -> Option<String> {
        let (_, peer) = self.peers.iter().find(|(_, peer)| {
            peer.access == Access::Member
                && peer.status.is_some_and(|status| status.is_receiver_removed)
        })?;
        let name = self.find_name(&peer.key)?;
        Some(format!(
            "member {name:?} reports that this node was removed; it receives no entries, and its \
             writes are rejected as `writer_revoked`"
        ))
    }

    fn explain_wait(&self) -> String {
        if let Some(removal) = self.describe_removal() {
            return removal;
        }
        if let Some(explanation) = self.describe_quorum() {
            return explanation;
        }
        let explanation = if self.confirmation.has_quorum(self.now()) {
            "a majority of confirmers is reachable but confirms nothing; check their disks with `kumo status`"
        } else if self.peers.iter().next().is_none() {
            "no peer is reachable; check the network and the peer addresses"
        } else if self.get_own_roles().is_empty() {
            "this node is not a member yet, or was removed; an admin adds it with `kumo member add`"
        } else if self.has_confirmer_link() {
            "the hub of this node has no confirmer majority; run `kumo status` there"
        } else {
            "no linked peer has a route to a confirmer majority; check the site's uplink"
        };
        explanation.to_owned()
    }

    fn list_problems(&self) -> Vec<String> {
        let describe_loss = |loss| {
            format!(
                "{loss}; enter this node's missing writes again, then run `kumo storage acknowledge-loss`"
            )
        };
        let mut problems: Vec<_> = self
            .storage
            .list_losses()
            .iter()
            .map(describe_loss)
            .collect();
        problems.extend(self.storage.recovery_report().describe_lost_checkpoints());
        problems.extend(self.describe_staged_writes());
        problems.extend(self.download_backoff.describe_problem());
        problems.extend(
            self.storage
                .stop_cause()
                .map(|cause| format!("writes have stopped until restart: {cause}")),
        );
        if let count @ 1.. = self.storage.get_detached_entry_count() {
            problems.push(format!(
                "{count} saved entries follow a damaged one, and wait for a peer to supply it"
            ));
        }
        if let Some(version) = self.view.get_status().unsupported_rules_version {
            problems.push(format!(
                "the database uses rules version {version}; upgrade this node to apply its entries"
            ));
        }
        if self
            .storage
            .get_record(&RecordKind::Conflict.build_key(&[]))
            .is_some()
        {
            problems.push(
                "two certificates conflict: a majority of confirmers lost durable state".to_owned(),
            );
        }
        problems.extend(self.find_missing_history().map(|indexes| {
            format!(
                "checkpoints {} to {} are missing or damaged, and are fetched from peers",
                indexes.start,
                indexes.end - 1
            )
        }));
        problems.extend(self.describe_removal());
        problems.extend(self.describe_clones());
        problems.extend(self.marker.describe_problem());
        problems.extend(self.snapshots.describe_problems());
        problems.extend(self.entry_intake.describe_problems(self.storage.graph()));
        problems.extend(self.forks.iter_proofs().map(|proof| {
            let name = self.find_name(&proof.header.writer).unwrap_or_default();
            format!(
                "member {name:?} signed two branches of log {}",
                proof.losing_branch.head.log
            )
        }));
        problems
    }
}
