//! The replica's storage before and after the genesis record is known.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
};

use kumo_chain::{ChainState, Checkpoint, ConfirmerSet, Genesis, Role, Roles};
use kumo_log::{Head, LogId, PublicKey, SignedHead};
use kumo_order::{Graph, LosingBranch};
use kumo_store::{ChosenCheckpoint, HistoryRecord, Storage, StoreError};
use kumo_sync::fetch::DownloadBackoff;
use kumo_view::{DisplacedRange, Displacement};

use crate::{
    RequestError,
    context::{environment::Environment, event::Event, records::RecordKind},
};

/// The number of confirmed entries whose history a device keeps by default.
pub(crate) const RETAINED_ENTRY_COUNT: u64 = 100_000;

/// Storage with the chain. Until [`Self::has_chain`], the replica calls no component that reads the chain.
pub(crate) struct ChainStorage {
    storage: Storage,
    download_backoff: DownloadBackoff,
    /// A copy of the choice record.
    pub chosen_checkpoint: Option<ChosenCheckpoint>,
    /// The logs of which a run was refused as [unknown](kumo_order::RunStatus::Unknown), with their birth counts.
    pub unknown_logs: BTreeMap<LogId, u64>,
    /// Whether the stored or the expected history has retired logs that the chain does not know yet.
    pub has_unscanned_logs: bool,
    /// The newest confirmers that a snapshot, a member update or a response has proven.
    proven_confirmers: Option<ConfirmerSet>,
}

impl ChainStorage {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            download_backoff: DownloadBackoff::default(),
            chosen_checkpoint: None,
            unknown_logs: BTreeMap::new(),
            has_unscanned_logs: true,
            proven_confirmers: None,
        }
    }

    /// Whether a peer or a bundle has supplied the genesis record. That never becomes false again.
    pub fn has_chain(&self) -> bool {
        self.storage.graph().is_some()
    }

    /// Starts the chain at `genesis`, whose id the caller has checked, unless there is a chain.
    pub fn start_chain(
        &mut self,
        env: &mut Environment,
        genesis: Genesis,
    ) -> Result<(), StoreError> {
        let result = self.storage.install_genesis(genesis);
        self.download_backoff.record_download(env.now(), &result);
        result?;
        env.emit_event(Event::ChainChanged);
        Ok(())
    }

    pub fn download_backoff(&self) -> &DownloadBackoff {
        &self.download_backoff
    }

    /// Probes a disk that has refused a write. Returns whether downloads are paused.
    pub fn probe_disk(&mut self, env: &mut Environment) -> bool {
        let ChainStorage {
            storage,
            download_backoff,
            ..
        } = self;
        let was_persistent = download_backoff.is_persistent();
        let deadline = download_backoff.advance(env.now(), |byte_count| {
            storage.stop_cause().is_none() && storage.probe_free_space(byte_count).is_ok()
        });
        env.wake_at(deadline);
        if download_backoff.is_persistent() != was_persistent {
            env.emit_event(Event::MembersChanged);
            // A leader resigns at its next proposal.
            env.emit_event(Event::EntriesChanged);
        }
        download_backoff.is_paused()
    }

    pub fn close(self) -> Result<(), StoreError> {
        self.storage.close()
    }

    pub fn graph(&self) -> &Graph {
        self.storage.graph().expect("the genesis record is known")
    }

    pub fn graph_mut(&mut self) -> &mut Graph {
        self.storage
            .graph_mut()
            .expect("the genesis record is known")
    }

    pub fn chain(&self) -> &ChainState {
        self.storage.chain().expect("the genesis record is known")
    }

    pub fn checkpoint_count(&self) -> u64 {
        self.chain().checkpoint_count()
    }

    /// The chosen checkpoint, while the chain ends before it.
    pub fn find_missing_choice(&self) -> Option<&ChosenCheckpoint> {
        (self.chosen_checkpoint.as_ref()).filter(|chosen| chosen.index() >= self.checkpoint_count())
    }

    pub fn is_confirmer(&self, key: &PublicKey) -> bool {
        self.chain().confirmers().find_index(key).is_some()
    }

    pub fn record_proven_confirmers(&mut self, confirmers: &ConfirmerSet) {
        if confirmers.epoch > self.get_verified_epoch() {
            self.proven_confirmers = Some(confirmers.clone());
        }
    }

    /// The newest confirmers that the chain or a proof shows. Those of an earlier epoch may have been removed.
    pub fn get_verified_confirmers(&self) -> &ConfirmerSet {
        let stored = self.chain().confirmers();
        (self.proven_confirmers.as_ref())
            .filter(|set| set.epoch > stored.epoch && set.first_index > self.checkpoint_count())
            .unwrap_or(stored)
    }

    pub fn get_verified_epoch(&self) -> u64 {
        self.get_verified_confirmers().epoch
    }

    pub fn is_verified_confirmer(&self, key: &PublicKey) -> bool {
        self.get_verified_confirmers().find_index(key).is_some()
    }

    pub fn get_roles(&self, key: &PublicKey) -> Roles {
        self.chain().membership().get_roles(key)
    }

    /// Fails unless this node's `key` has the admin role.
    pub fn require_admin(&self, key: &PublicKey) -> Result<(), RequestError> {
        match self.get_roles(key).contains(Role::Admin) {
            true => Ok(()),
            // A lost checkpoint may have granted the role.
            _ if self.lacks_lost_checkpoints() || RecordKind::PendingLoss.is_present(self) => {
                Err(RequestError::CatchingUp)
            }
            _ => Err(RequestError::NotAdmin),
        }
    }

    /// The name of the present or former member with `key`.
    pub fn find_name(&self, key: &PublicKey) -> Option<String> {
        Some(self.chain().membership().get_member(key)?.name.clone())
    }

    /// Whether a probe has confirmed that the disk refuses writes.
    pub fn is_disk_full(&self) -> bool {
        self.download_backoff.is_persistent()
    }

    pub fn download_backoff_mut(&mut self) -> &mut DownloadBackoff {
        &mut self.download_backoff
    }

    /// Appends verified checkpoints to the chain. The last one carries their certificate.
    pub fn commit_records(
        &mut self,
        env: &mut Environment,
        mut records: Vec<HistoryRecord>,
    ) -> Result<(), StoreError> {
        if self.is_confirmer(&env.key()) {
            for record in &mut records {
                record.audit_signatures = self.collect_audit_signatures(&record.checkpoint);
            }
        }
        assert!(
            records
                .last()
                .is_some_and(|last| last.certificate.is_some()),
            "checkpoints are committed without a certificate"
        );
        let new_waivers = records
            .iter()
            .flat_map(|record| record.checkpoint.iter_waivers());
        let waivers = Vec::from_iter(
            self.chain()
                .membership()
                .iter_waivers()
                .chain(new_waivers)
                .cloned(),
        );
        let result = (self.record_late_copies(&waivers))
            .and_then(|()| self.storage.commit_checkpoints(&records));
        self.download_backoff.record_download(env.now(), &result);
        self.report_chain_result(env, records[0].checkpoint.index, result)
    }

    /// Replaces the chain with the later `chain` of a certified snapshot.
    pub fn install_chain(
        &mut self,
        env: &mut Environment,
        chain: ChainState,
    ) -> Result<(), StoreError> {
        self.record_late_copies(&Vec::from_iter(chain.membership().iter_waivers().cloned()))?;
        let previous_count = self.checkpoint_count();
        let result = self.storage.install_chain_state(chain);
        self.report_chain_result(env, previous_count, result)
    }

    /// The history changes before the graph, so a failed `result` may have removed members too.
    fn report_chain_result(
        &self,
        env: &mut Environment,
        previous_count: u64,
        result: Result<Vec<LosingBranch>, StoreError>,
    ) -> Result<(), StoreError> {
        if result.is_err() && self.checkpoint_count() != previous_count {
            env.emit_event(Event::ChainChanged);
        }
        report_chain_change(env, result?);
        Ok(())
    }

    /// For each log of `checkpoint`, the writer's first signature that covers its new entries.
    fn collect_audit_signatures(&self, checkpoint: &Checkpoint) -> Vec<SignedHead> {
        let (graph, updates) = (self.graph(), checkpoint.logs.iter());
        updates
            .filter_map(|update| {
                let indexes = update.length.saturating_sub(1)..update.length;
                graph.get_signed_heads(&update.log, indexes).ok()?.pop()
            })
            .collect()
    }
}

/// Reports the runs of `branches` as evidence of forks. Returns the ends of the branches.
pub(crate) fn report_losing_branches(
    env: &mut Environment,
    branches: Vec<LosingBranch>,
) -> Vec<Head> {
    let report_branch = |LosingBranch {
                             log,
                             header,
                             length,
                             runs,
                         }| {
        if let Some(first) = runs.first().filter(|_| header.writer == env.key()) {
            env.emit_event(Event::OwnEntriesDiscarded(DisplacedRange {
                log,
                indexes: first.slice.start..length,
                displacement: Displacement::Discarded,
            }));
        }
        env.emit_event(Event::ForkDetected(runs));
        Head { log, length }
    };
    branches.into_iter().map(report_branch).collect()
}

fn report_chain_change(env: &mut Environment, branches: Vec<LosingBranch>) {
    let ends = report_losing_branches(env, branches);
    if !ends.is_empty() {
        env.emit_event(Event::BranchesDiscarded(ends));
    }
    env.emit_event(Event::ChainChanged);
}

impl Deref for ChainStorage {
    type Target = Storage;

    fn deref(&self) -> &Storage {
        &self.storage
    }
}

impl DerefMut for ChainStorage {
    fn deref_mut(&mut self) -> &mut Storage {
        &mut self.storage
    }
}
