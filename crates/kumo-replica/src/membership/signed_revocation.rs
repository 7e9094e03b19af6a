//! A confirmer's statement of which entries of a removed member are confirmed and rejected.

use std::{collections::BTreeMap, sync::Arc};

use kumo_chain::{ChainState, ConfirmerProof};
use kumo_log::{Domain, EntryId, Hash, Head, LogId, PublicKey, Signature, codec};
use kumo_store::{HistoryReader, Storage, compute_confirmed_hash};
use kumo_sync::replication::LogRange;
use kumo_view::{
    CheckpointSource, DisplacedRange, Displacement, Revocation, ViewError, ViewReader,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{
        Context,
        environment::Environment,
        event::Event,
        jobs::{OutcomePage, Statement},
        records::RecordKind,
        storage::ChainStorage,
    },
    membership::removed_receipts::read_pages,
    replication::retired_logs::add_writer_logs,
    rpc::confirmer_proofs::{collect_confirmer_proofs, verify_confirmer},
};

/// The most logs whose branch one statement identifies.
pub(super) const MAX_COMPARED_LOGS: usize = 1024;
/// The most rejected entries in one revocation.
const MAX_REJECTION_COUNT: usize = 4096;
/// The outcomes that are read together in search of them.
const OUTCOME_PAGE_LENGTH: u64 = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SignedRevocation {
    pub revocation: Arc<Revocation>,
    signer: PublicKey,
    signature: Signature,
    branch_hashes: Vec<(Head, Hash)>,
    /// From the epoch of the writer's chain to that of the signer.
    proofs: Vec<ConfirmerProof>,
    /// The receiver stores these in a record of their own.
    pub pages: Vec<OutcomePage>,
}

impl SignedRevocation {
    pub fn sign(
        Context { storage, env, .. }: &Context,
        statement: Statement,
        writer_epoch: u64,
    ) -> Self {
        let content = codec::encode(&statement);
        Self {
            revocation: Arc::new(statement.0),
            signer: env.key(),
            signature: (env.keypair()).sign(Domain::Revocation, &env.database(), &content),
            branch_hashes: statement.1,
            pages: statement.2,
            proofs: collect_confirmer_proofs(storage, writer_epoch),
        }
    }

    /// Whether a confirmer of the stored chain or a later epoch has signed it, and that chain neither
    /// shows nor contradicts the revocation.
    pub(super) fn is_applicable(&self, storage: &Storage, env: &Environment) -> bool {
        self.has_current_signer(storage, env)
            && storage.chain().is_some_and(|chain| {
                chain.checkpoint_count() < self.revocation.checkpoint_count
                    && !(chain.logs().iter_writer_logs(self.revocation.writer))
                        .any(|(log, state)| self.is_exceeded_by(&log, state.length))
            })
    }

    /// Whether the stored chain shows the revocation, so that only the outcomes of later entries are new.
    pub(super) fn is_in_chain(&self, storage: &Storage, env: &Environment) -> bool {
        self.has_current_signer(storage, env)
            && (storage.chain())
                .is_some_and(|chain| chain.checkpoint_count() >= self.revocation.checkpoint_count)
    }

    /// Whether it is about this node, and names a confirmer of the stored chain or a later epoch as its signer.
    fn has_current_signer(&self, storage: &Storage, env: &Environment) -> bool {
        self.revocation.writer == env.key()
            && storage.chain().is_some_and(|chain| {
                let (confirmers, last_proof) = (chain.confirmers(), self.proofs.last());
                confirmers.find_index(&self.signer).is_some()
                    || last_proof.is_some_and(|proof| proof.epoch() >= confirmers.epoch)
            })
    }

    /// Whether the first `length` entries of the writer's `log` include a revoked one.
    pub(super) fn is_exceeded_by(&self, log: &LogId, length: u64) -> bool {
        let lengths = &self.revocation.confirmed_lengths;
        length > lengths.get(log).copied().unwrap_or(0)
    }

    /// Whether the signature is that of a known or a proven confirmer.
    pub(super) fn verify(&self, context: &Context) -> bool {
        let content = codec::encode(&(&*self.revocation, &self.branch_hashes, &self.pages));
        (context.storage.is_verified_confirmer(&self.signer)
            || verify_confirmer(context, &self.proofs, &self.signer).is_some())
            && (self.signer).verify(
                Domain::Revocation,
                &context.env.database(),
                &content,
                &self.signature,
            )
    }

    /// Reports the stored entries whose ids a clone's entries have in the confirmed order, and has the view reject them.
    pub(super) fn discard_losing_branches(&mut self, Context { storage, env, .. }: &mut Context) {
        for &(Head { log, length }, confirmed_hash) in &self.branch_hashes {
            let own_hash = find_stored_hash(storage, Head { log, length });
            if own_hash.is_some_and(|hash| hash != confirmed_hash) {
                let lengths = storage.graph().get_lengths(&log);
                let revocation = Arc::make_mut(&mut self.revocation);
                revocation.confirmed_lengths.insert(log, lengths.confirmed);
                revocation.rejections.retain(|id, _| id.log != log);
                env.emit_event(Event::ForkRecorded(log));
                env.emit_event(Event::OwnEntriesDiscarded(DisplacedRange {
                    log,
                    indexes: lengths.confirmed..lengths.stored,
                    displacement: Displacement::Discarded,
                }));
            }
        }
    }
}

/// Also reads the records of earlier releases, which end after the signature, or have no outcomes either.
pub(crate) fn read_stored_revocation(storage: &Storage) -> Option<SignedRevocation> {
    // Each zero byte is an empty list.
    let bytes = &storage.get_record(&RecordKind::Revocation.build_key(&[]))?[..];
    let (content, signature) = bytes.split_last_chunk::<96>()?;
    let formats = [
        bytes.to_vec(),
        [bytes, &[0; 3]].concat(),
        [content, &[0; 2], signature, &[0; 3]].concat(),
    ];
    formats
        .iter()
        .find_map(|bytes| codec::decode("revocation", bytes).ok())
}

/// Describes the entries of `writer` in the first `checkpoint_count` checkpoints, for a node whose logs end at `heads`.
pub(super) fn build_statement(
    history: &HistoryReader,
    reader: &ViewReader,
    (writer, checkpoint_count): (PublicKey, u64),
    (heads, ranges): (&[Head], &[LogRange]),
) -> Option<Statement> {
    let mut chain = history.load_chain(checkpoint_count).ok()?;
    add_writer_logs(&mut chain, writer, reader.chain(), history)?;
    let logs = chain.logs().iter_writer_logs(writer);
    let mut revocation = Revocation {
        writer,
        checkpoint_count,
        confirmed_lengths: logs.map(|(id, log)| (id, log.length)).collect(),
        rejections: BTreeMap::new(),
        first_known_indexes: BTreeMap::new(),
    };
    add_outcomes(&mut revocation, reader).ok()?;
    let mut branch_hashes = Vec::new();
    for head in heads.iter().take(MAX_COMPARED_LOGS) {
        branch_hashes.extend(find_confirmed_hash(history, &chain, writer, *head).ok()?);
    }
    Some((
        revocation,
        branch_hashes,
        read_pages(history, reader, writer, ranges),
    ))
}

/// The longest prefix of `head` that `chain` confirms, with its chain hash, if that is a log of `writer`.
pub fn find_confirmed_hash(
    history: &HistoryReader,
    chain: &ChainState,
    writer: PublicKey,
    mut head: Head,
) -> Result<Option<(Head, Hash)>, Box<dyn std::error::Error>> {
    let Some(state) = chain
        .logs()
        .get(&head.log)
        .filter(|state| state.header.writer == writer)
    else {
        return Ok(None);
    };
    head.length = head.length.min(state.length);
    let hash = match head.length < state.length {
        true => compute_confirmed_hash(chain.database(), history, head, state.checkpoint_index)?,
        false => state.hash,
    };
    Ok(Some((head, hash)))
}

/// The chain hash of this node's unconfirmed branch at `head`.
pub(crate) fn find_stored_hash(storage: &ChainStorage, Head { log, length }: Head) -> Option<Hash> {
    let index = length.checked_sub(1)?;
    storage
        .graph()
        .load_run(EntryId { log, index })
        .ok()??
        .compute_hash_at(length)
}

/// Adds the newest rejected entries below `confirmed_lengths`, and the indexes from which that list is complete.
fn add_outcomes(revocation: &mut Revocation, reader: &ViewReader) -> Result<(), ViewError> {
    let mut by_position = BTreeMap::new();
    let mut raise_known_index = |log: LogId, index: u64| {
        let first_index = revocation.first_known_indexes.entry(log).or_default();
        *first_index = index.max(*first_index);
    };
    for (&log, &length) in &revocation.confirmed_lengths {
        raise_known_index(log, 0);
        for start in (0..length).step_by(OUTCOME_PAGE_LENGTH as usize) {
            let items =
                reader.find_outcomes(log, start..length.min(start + OUTCOME_PAGE_LENGTH))?;
            for (index, item) in (start..).zip(items) {
                let Some(item) = item else {
                    raise_known_index(log, index + 1);
                    continue;
                };
                if !item.outcome.decode(reader.application()).is_applied() {
                    by_position.insert(item.position, (EntryId { log, index }, item.outcome));
                    if by_position.len() > MAX_REJECTION_COUNT
                        && let Some((_, (id, _))) = by_position.pop_first()
                    {
                        raise_known_index(id.log, id.index + 1);
                    }
                }
            }
        }
    }
    revocation.rejections = by_position.into_values().collect();
    Ok(())
}
