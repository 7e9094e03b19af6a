//! The confirmation state machine's access to the replica's chain and entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use kumo_chain::{Certificate, ChainState, Checkpoint, Vote};
use kumo_confirm::{BodyStatus, ChainSize, HashedCheckpoint, Host, Marker, Proposal};
use kumo_log::{Hash, Signature, codec, pack};
use kumo_order::Collection;
use kumo_store::{HistoryRecord, StoreError};

use crate::{
    confirmation::{ConfirmationDriver, pack_jobs::ProposalPoll},
    context::{Context, event::Event, records::RecordKind},
    local_log::{readiness::Readiness, startup::covers_known_checkpoints, writer::LocalWriter},
};

/// What the driver lends to the state machine for one call.
pub(super) struct ConfirmerHost<'a> {
    pub driver: &'a mut ConfirmationDriver,
    pub context: &'a mut Context,
    pub writer: &'a LocalWriter,
    pub readiness: &'a Readiness,
}

impl ConfirmerHost<'_> {
    /// The chain state after `uncertified`.
    fn compute_base(&mut self, uncertified: &[HashedCheckpoint]) -> Option<ChainState> {
        let cached = self.driver.uncertified_state.take().and_then(|state| {
            let index = uncertified
                .iter()
                .position(|c| c.hash() == state.last_hash())?;
            Some((state, index + 1))
        });
        let (state, applied_count) = cached.unwrap_or_else(|| (self.chain().clone(), 0));
        let mut remaining = uncertified[applied_count..].iter();
        let state = remaining
            .try_fold(state, |state, checkpoint| state.apply(checkpoint))
            .ok();
        self.driver.uncertified_state.clone_from(&state);
        state
    }

    /// Whether a commit has failed, and no probe has found disk space since.
    fn is_waiting_for_space(&mut self) -> bool {
        self.driver.has_commit_failed && self.context.storage.download_backoff_mut().is_paused()
    }

    fn store_body(&mut self, checkpoint: &HashedCheckpoint, pack: Bytes) -> Result<(), StoreError> {
        let key = RecordKind::Body.build_key(&checkpoint.hash().0);
        self.context
            .storage
            .put_record(&key, codec::encode(&(checkpoint, &pack)))?;
        self.driver
            .bodies
            .insert(checkpoint.hash(), (checkpoint.clone(), pack));
        Ok(())
    }

    /// Builds the checkpoint's pack from the held entries, or checks one that a confirmer supplied.
    fn obtain_pack(
        &mut self,
        base: &ChainState,
        checkpoint: &HashedCheckpoint,
    ) -> Result<Bytes, BodyStatus> {
        let check_hash = |pack: pack::Pack| {
            let is_equal = pack.hash == checkpoint.pack_hash;
            is_equal.then_some(pack.bytes).ok_or(BodyStatus::Invalid)
        };
        if self.driver.pack_jobs.is_encoding(checkpoint) {
            return Err(BodyStatus::Missing);
        }
        if let Some(pack) = self.driver.pack_jobs.take_pack(checkpoint) {
            return check_hash(pack);
        }
        match self.context.storage.graph().collect(base, checkpoint) {
            Ok(Collection::Ready(slices)) => return check_hash(pack::encode(&slices)),
            Ok(Collection::Invalid(_)) => return Err(BodyStatus::Invalid),
            Ok(Collection::Missing | Collection::Conflict(_)) => {}
            Err(error) => tracing::error!("cannot read entries for a checkpoint: {error}"),
        }
        let fetched = self
            .driver
            .fetched_packs
            .get(&(checkpoint.index, checkpoint.pack_hash));
        let pack = fetched.cloned().flatten().ok_or(BodyStatus::Missing)?;
        let slices = pack::decode(&pack).map_err(|_| BodyStatus::Invalid)?;
        let is_valid = kumo_order::verify_slices(base, checkpoint, &slices).is_ok();
        is_valid.then_some(pack).ok_or(BodyStatus::Invalid)
    }
}

impl Host for ConfirmerHost<'_> {
    fn chain(&self) -> &ChainState {
        self.context.storage.graph().chain()
    }

    fn get_last_certificate(&self) -> Option<Certificate> {
        let index = self.chain().checkpoint_count().checked_sub(1)?;
        self.context.storage.history().read_header(index).ok()?.1
    }

    fn get_checkpoint_hash(&self, index: u64) -> Option<Hash> {
        self.context.storage.find_checkpoint_hash(index)
    }

    fn is_chain_chosen(&self) -> bool {
        RecordKind::ChosenChain.is_present(&self.context.storage)
    }

    fn is_fresh_entry_confirmed(&self) -> bool {
        let mut own_logs = self.writer.durable_lengths().keys();
        own_logs.any(|log| self.chain().get_log_length(log) > 0)
    }

    fn covers_known_checkpoints(&self, size: ChainSize) -> bool {
        covers_known_checkpoints(
            self.context,
            self.readiness,
            size,
            self.driver.chain_proofs.proven_count,
        )
    }

    fn propose(&mut self, uncertified: &[HashedCheckpoint]) -> Proposal {
        // A full disk pauses downloads, so the entries that other confirmers announce would never be proposed.
        let is_paused =
            self.context.storage.is_disk_full() && self.chain().confirmers().keys.len() > 1;
        if std::mem::take(&mut self.driver.has_refused_entries) || is_paused {
            return Proposal::Failed;
        }
        if self.driver.is_awaiting_history()
            || self
                .driver
                .partition_merge
                .must_delay_proposal(self.context)
        {
            return Proposal::Idle;
        }
        let Some(base) = self.compute_base(uncertified) else {
            return Proposal::Failed;
        };
        // A merge would confirm the entries of an unknown log again.
        let requests =
            (!self.context.storage.has_unscanned_logs).then_some(&mut self.driver.pending_requests);
        let poll =
            match requests.and_then(|requests| requests.take_proposal(&base, &self.context.env)) {
                Some(proposal) => Ok(ProposalPoll::Ready {
                    checkpoint: proposal.checkpoint.into(),
                    pack: proposal.pack,
                    is_full: true,
                }),
                None => {
                    // Followers get an own entry only once it is durable, and all later checkpoints would wait for that.
                    let max_lengths = match base.confirmers().keys.len() {
                        1 => &BTreeMap::new(),
                        _ => self.writer.durable_lengths(),
                    };
                    (self.driver.pack_jobs).poll_proposal(self.context, &base, max_lengths)
                }
            };
        let (checkpoint, pack, is_full) = match poll {
            Ok(ProposalPoll::Ready {
                checkpoint,
                pack,
                is_full,
            }) => (checkpoint, pack, is_full),
            Ok(ProposalPoll::Pending) => return Proposal::Pending,
            Ok(ProposalPoll::Idle) => return Proposal::Idle,
            Err(error) => {
                tracing::error!("cannot read entries for a checkpoint: {error}");
                return Proposal::Failed;
            }
        };
        match self.store_body(&checkpoint, pack.bytes) {
            Ok(()) => Proposal::Ready {
                checkpoint,
                is_full,
            },
            Err(error) => {
                tracing::error!("cannot store a proposed checkpoint: {error}");
                Proposal::Failed
            }
        }
    }

    fn prepare_bodies(&mut self, uncertified: &[HashedCheckpoint], proposed: &[HashedCheckpoint]) {
        let end = proposed.last().map_or(0, |last| last.confirmed_length);
        if end >= self.chain().confirmed_length() + self.context.env.min_job_entries()
            && let Some(base) = self.compute_base(uncertified)
        {
            let has_body = |hash: &Hash| self.driver.bodies.contains_key(hash);
            self.driver.pack_jobs.encode_proposed_packs(
                &self.context.storage,
                &mut self.context.env,
                base,
                proposed,
                has_body,
            );
        }
    }

    fn check_body(
        &mut self,
        uncertified: &[HashedCheckpoint],
        checkpoint: &HashedCheckpoint,
    ) -> BodyStatus {
        if self.driver.bodies.contains_key(&checkpoint.hash()) {
            return BodyStatus::Ready;
        }
        let Some(base) = self.compute_base(uncertified) else {
            return BodyStatus::Invalid;
        };
        match self
            .obtain_pack(&base, checkpoint)
            .map(|pack| self.store_body(checkpoint, pack))
        {
            Ok(Ok(())) => BodyStatus::Ready,
            Ok(Err(_)) => BodyStatus::Missing,
            Err(status) => status,
        }
    }

    fn release_body(&mut self, hash: &Hash) {
        self.driver.bodies.remove(hash);
        // After a failure, the next process finds the record and releases it again.
        if let Err(error) = self
            .context
            .storage
            .delete_record(&RecordKind::Body.build_key(&hash.0))
        {
            tracing::debug!("cannot delete a checkpoint's body: {error}");
        }
    }

    fn commit(&mut self, checkpoints: &[HashedCheckpoint], certificate: &Certificate) -> bool {
        if self.is_waiting_for_space() {
            return false;
        }
        let build_record = |checkpoint: &HashedCheckpoint| {
            Some(HistoryRecord {
                checkpoint: Checkpoint::clone(checkpoint),
                pack: self.driver.bodies.get(&checkpoint.hash())?.1.clone(),
                certificate: (checkpoint.index == certificate.vote.index)
                    .then(|| certificate.clone()),
                audit_signatures: Vec::new(),
            })
        };
        let Some(records) = checkpoints.iter().map(build_record).collect() else {
            return false;
        };
        let result = self
            .context
            .storage
            .commit_records(&mut self.context.env, records);
        self.driver.has_commit_failed = result.is_err();
        self.context.env.emit_event(Event::CommitAttempted);
        result
            .inspect_err(|error| tracing::warn!("cannot commit checkpoints: {error}"))
            .is_ok()
    }

    fn write_marker(&mut self, marker: Option<Marker>) -> bool {
        let result = self.driver.marker.write_votes(marker);
        result
            .inspect_err(|error| tracing::error!("cannot write the boot marker: {error}"))
            .is_ok()
    }

    fn sign_vote(&self, vote: &Vote) -> Signature {
        vote.sign(self.context.env.keypair(), &self.context.env.database())
    }
}
