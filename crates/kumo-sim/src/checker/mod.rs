//! Checks what nodes hold and show against one chain, one ordering rule and one replay.

mod access;
mod branches;
mod bulletins;
mod logs;
mod model;
mod staged;
mod writes;

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_chain::{Certificate, ChainState, Role};
use kumo_log::{Entry, EntryId, Hash, Payload, PublicKey, pack};
use kumo_order::reference::Lengths;
use kumo_store::{HistoryRecord, Storage};
use kumo_sync::topology::Lane;
use kumo_view::{Digest, HistoryItem, Outcome, Reason, Rows, ViewError, ViewReader};

use crate::violation::{ensure, violation};
use crate::{NodeId, Violation};
use access::AccessChecker;
pub(crate) use branches::StoredBranches;
use model::{Model, ModelEntry};
pub(crate) use staged::{DestroyedEntries, StagedAllowance, is_met};
use writes::CheckedOutcome;
pub(crate) use writes::{Retry, Write, WriteLedger, format_tag};
pub use writes::{WriteId, WriteState};

/// A view could not be checked.
pub(crate) enum CheckError {
    Violation(Violation),
    /// A read failed, which is legitimate on a damaged disk.
    Read(ViewError),
}

impl From<Violation> for CheckError {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

impl From<ViewError> for CheckError {
    fn from(error: ViewError) -> Self {
        Self::Read(error)
    }
}

pub(crate) struct Checker {
    pub ledger: WriteLedger,
    access: AccessChecker,
    /// The state after each number of checkpoints, as first seen on any node.
    models: Vec<Model>,
    /// The confirmed order.
    confirmed: Vec<(EntryId, Outcome)>,
    /// The hash of each of those entries.
    confirmed_hashes: Vec<Hash>,
    /// The confirmed membership entries of each writer.
    confirmed_changes: BTreeMap<PublicKey, Vec<EntryId>>,
    /// The heads hash of each checkpoint count and order hash seen.
    heads_hashes: BTreeMap<(u64, String), Hash>,
    /// The digests of some of the models, by checkpoint count.
    digests: BTreeMap<u64, Digest>,
}

impl Checker {
    pub fn new(
        genesis_state: ChainState,
        application: &'static dyn kumo_view::Application,
    ) -> Self {
        Self {
            ledger: WriteLedger::default(),
            access: AccessChecker::default(),
            models: vec![Model::new(genesis_state, application)],
            confirmed: Vec::new(),
            confirmed_hashes: Vec::new(),
            confirmed_changes: BTreeMap::new(),
            heads_hashes: BTreeMap::new(),
            digests: BTreeMap::new(),
        }
    }

    /// The longest chain that any node has held.
    pub fn chain(&self) -> &ChainState {
        &self.models[self.models.len() - 1].chain
    }

    pub fn iter_confirmed_changes(&self, writer: &PublicKey) -> impl Iterator<Item = EntryId> {
        self.confirmed_changes
            .get(writer)
            .into_iter()
            .flatten()
            .copied()
    }

    fn newest_logs(&self) -> &logs::LogModel {
        &self.models[self.models.len() - 1].logs
    }

    pub fn iter_chains(&self) -> impl Iterator<Item = &ChainState> {
        self.models.iter().map(|model| &model.chain)
    }

    /// Access: `receiver` may have the data in the message `bytes`.
    pub fn check_message(
        &mut self,
        receiver: &PublicKey,
        lane: Lane,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let chain = &self.models[self.models.len() - 1].chain;
        self.access.check_message(chain, receiver, lane, bytes)
    }

    /// P2: the chain of `storage` is a prefix of the longest one, or extends it with a certificate.
    pub fn check_chain(&mut self, storage: &Storage) -> Result<(), Violation> {
        let Some(chain) = storage.chain() else {
            return Ok(());
        };
        let count = chain.checkpoint_count();
        for index in self.chain().checkpoint_count()..count {
            let record = storage.history().read_record(index);
            let record =
                record.map_err(|e| violation!(Robustness, "new checkpoint {index}: {e}"))?;
            ensure!(
                record.certificate.is_some() || index + 1 < count,
                StablePrefix,
                "checkpoint {index} is confirmed without a certificate"
            );
            self.extend_chain(&record)?;
        }
        let Model {
            chain: expected,
            logs,
            ..
        } = &self.models[count as usize];
        logs.check_chain(chain, expected, self.newest_logs(), |log| {
            (storage.graph())
                .is_some_and(|graph| graph.get_stored_length(log) > chain.get_log_length(log))
        })?;
        ensure!(
            chain.without_retired_logs() == expected.without_retired_logs(),
            StablePrefix,
            "the first {count} checkpoints differ from those confirmed earlier"
        );
        Ok(())
    }

    /// P2 to P4: `latest` has the confirmed prefix, then its other entries in the rule's order,
    /// with the outcomes and rows of a plain replay. Returns the length of each log in it.
    pub fn check_view(
        &mut self,
        node: NodeId,
        confirmed: &ViewReader,
        latest: &ViewReader,
        allowance: &StagedAllowance<'_>,
    ) -> Result<Lengths, CheckError> {
        let mut model = self.get_model(latest)?.clone();
        (model.logs).check_chain(latest.chain(), &model.chain, self.newest_logs(), |_| false)?;
        check_rows(confirmed, &model)?;
        model.revocation = self.check_revocation(latest, allowance.key)?;
        self.check_rejections(latest, &mut model)?;
        let mut items = Vec::new();
        while let position = latest.confirmed_length() + items.len() as u64
            && position < latest.length()
        {
            items.extend(latest.read_history(position, 10_000)?);
        }
        let entries = items.iter().map(|item| ModelEntry {
            id: item.id,
            writer: item.writer,
            bytes: item.bytes().to_vec(),
        });
        let entries: Vec<_> = entries.collect();
        // Damage may have taken the checkpoint that discarded a branch.
        let chains = match allowance.needs_repair {
            true => self.iter_chains().collect(),
            false => vec![&model.chain],
        };
        let losing_lengths = (allowance.branches).compute_losing_lengths(&chains);
        // A lost dependency may be in a retired log that the node has yet to look up.
        let staged_ids =
            allowance.find_staged_entries((latest.chain(), &model.chain), losing_lengths, &entries);
        // The view supplies only the order among its node's own staged logs, which `check_order` constrains.
        let find_rank = |entry: &ModelEntry| match entry.writer == allowance.key {
            true => latest.find_staged_rank(entry.id),
            false => latest.find_staged_rank(entry.id).filter(|rank| *rank == 0),
        };
        model.staged_ranks = (entries.iter())
            .filter(|entry| staged_ids.contains(&entry.id))
            .filter_map(|entry| Some((entry.id, find_rank(entry)?)))
            .collect();
        let mut lengths = model.get_lengths();
        self.ledger.check_durability(node, &entries)?;
        self.ledger.record_forked_logs(&entries);
        self.ledger
            .check_order(lengths.clone(), &entries, |id| {
                model.staged_ranks.contains_key(id)
            })
            .inspect_err(|_| items.iter().for_each(log_item))?;
        let ordered = model.order_entries(entries, &[])?;
        if !items
            .iter()
            .map(|item| item.id)
            .eq(ordered.iter().map(|entry| entry.id))
        {
            items.iter().for_each(log_item);
        }
        let mut outcomes = Vec::new();
        for (item, entry) in items.iter().zip(&ordered) {
            let (actual, expected) = (
                (item.id, item.outcome),
                (entry.id, model.apply_entry(entry, None)?),
            );
            outcomes.push(self.describe_outcome(&model, entry, expected.1));
            check_item(item.position, actual, expected)?;
            self.check_decision(latest, item)?;
            self.check_precheck(item)?;
            if let Some(reported) = latest.find_reported_outcome(item.id) {
                let outcome = reported.outcome.decode(latest.application());
                check_item(
                    reported.position,
                    (item.id, outcome),
                    self.confirmed[reported.position as usize],
                )?;
            }
            lengths.insert(entry.id.log, entry.id.index + 1);
        }
        (self.ledger).check_outcomes(latest.confirmed_length(), &outcomes)?;
        check_rows(latest, &model)?;
        self.check_urgent_rows(latest)?;
        self.check_heads_hash(latest, latest.compute_heads_hash()?)?;
        Ok(lengths)
    }

    /// P2 and P4: the confirmed part of `view` has the order and the rows of a plain replay, according to its digest.
    pub fn check_confirmed_digest(&mut self, view: &ViewReader) -> Result<(), Violation> {
        self.get_model(view)?;
        let count = view.chain().checkpoint_count();
        let compute_digest = || self.models[count as usize].replay.compute_digest();
        let expected = *self.digests.entry(count).or_insert_with(compute_digest);
        let actual = view.to_confirmed().digest();
        ensure!(
            actual == expected,
            IdenticalViews,
            "the confirmed digest is {actual:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// P2: the history and the receipts that `view` still has agree with the confirmed order.
    /// After a pruned position, it continues `pruned_stride` positions later.
    pub fn check_confirmed_history(
        &self,
        view: &ViewReader,
        pruned_stride: u64,
    ) -> Result<(), CheckError> {
        let mut position = 0;
        while position < view.confirmed_length() {
            let items = match view.read_history(position, 10_000) {
                Err(ViewError::Pruned(_)) => {
                    position += pruned_stride;
                    continue;
                }
                items => items?,
            };
            for item in items {
                let expected = self.confirmed[position as usize];
                check_item(position, (item.id, item.outcome), expected)?;
                self.check_receipt(view, item.id)?;
                position += 1;
            }
        }
        Ok(())
    }

    /// P2: the receipt of the confirmed entry `id` has its position and outcome.
    pub fn check_receipt(&self, view: &ViewReader, id: EntryId) -> Result<(), CheckError> {
        let receipt = view.get_receipt(id)?.filter(|receipt| receipt.is_confirmed);
        let receipt =
            receipt.ok_or_else(|| violation!(ExactlyOnce, "{id} has no confirmed receipt"))?;
        let expected = self.confirmed[receipt.position as usize];
        Ok(check_item(
            receipt.position,
            (id, receipt.outcome),
            expected,
        )?)
    }

    fn get_model(&self, view: &ViewReader) -> Result<&Model, Violation> {
        let count = view.chain().checkpoint_count();
        let model = self.models.get(count as usize);
        let model = model.filter(|model| {
            (model.chain.last_hash(), model.chain.confirmed_length())
                == (view.chain().last_hash(), view.confirmed_length())
        });
        model.ok_or_else(|| {
            violation!(
                StablePrefix,
                "a view has another chain of {count} checkpoints"
            )
        })
    }

    /// If `view` applies a revocation, it is that of `own_key`, and a checkpoint that the view lacks has really taken
    /// that key's writer role, at the stated log lengths. Returns the key and the chain that ends with that checkpoint.
    fn check_revocation(
        &self,
        view: &ViewReader,
        own_key: PublicKey,
    ) -> Result<Option<(PublicKey, Lengths)>, Violation> {
        let Some(revocation) = view.revocation() else {
            return Ok(None);
        };
        let (key, count) = (revocation.writer, revocation.checkpoint_count);
        let is_writer =
            |count| (self.chain().membership().get_roles_at(&key, count)).contains(Role::Writer);
        ensure!(
            key == own_key
                && view.chain().checkpoint_count() < count
                && is_writer(count - 1)
                && !is_writer(count),
            IdenticalViews,
            "a view applies {revocation:?}, which the chain contradicts"
        );
        let chain = &self.models[count as usize].chain;
        let own_logs =
            (chain.logs().resident().iter()).filter(|(_, state)| state.header.writer == key);
        // No entry of a losing branch counts as confirmed.
        let expected_lengths = Lengths::from_iter(own_logs.map(|(log, state)| {
            let own_length = view.chain().get_log_length(log);
            let has_lost = self.ledger.forked_keys.contains(&key)
                && revocation.confirmed_lengths.get(log) == Some(&own_length);
            (*log, if has_lost { own_length } else { state.length })
        }));
        ensure!(
            revocation.confirmed_lengths == expected_lengths,
            IdenticalViews,
            "a view applies {revocation:?}, expected the lengths {expected_lengths:?}"
        );
        Ok(Some((key, expected_lengths)))
    }

    /// Each rejection in the revocation of `view` is the confirmed outcome of an entry of that key. `model` gets
    /// the confirmed outcome of every entry that the revocation covers, whether it lists the entry or not.
    fn check_rejections(&self, view: &ViewReader, model: &mut Model) -> Result<(), Violation> {
        let Some(revocation) = view.revocation() else {
            return Ok(());
        };
        for (&id, code) in &revocation.rejections {
            let outcome = code.decode(view.application());
            let is_confirmed =
                revocation.is_earlier_entry(id) && self.confirmed.contains(&(id, outcome));
            let reason = (outcome.reason().filter(|_| is_confirmed)).ok_or_else(|| {
                violation!(
                    IdenticalViews,
                    "a revocation gives {id} the outcome {outcome:?}, which is not confirmed"
                )
            })?;
            model.replay.insert_rejection(id, reason);
        }
        for &(id, outcome) in (self.confirmed.iter()).filter(|(id, _)| revocation.has_outcome(*id))
        {
            match outcome.reason() {
                Some(reason) => model.replay.insert_rejection(id, reason),
                None => model.replay.insert_applied_id(id),
            }
        }
        // If the view's chain lacks the role, an earlier entry stays revoked unless it was confirmed otherwise.
        if !(view.chain().membership().get_roles(&revocation.writer)).contains(Role::Writer) {
            for &(id, outcome) in &self.confirmed {
                if revocation.is_earlier_entry(id)
                    && let Some(reason @ (Reason::WRITER_REVOKED | Reason::REVOKED_DUPLICATE)) =
                        outcome.reason()
                {
                    model.replay.insert_rejection(id, reason);
                }
            }
        }
        Ok(())
    }

    /// Describes `entry`, which `model` has just applied.
    fn describe_outcome<'a>(
        &self,
        model: &Model,
        entry: &'a ModelEntry,
        outcome: Outcome,
    ) -> CheckedOutcome<'a> {
        CheckedOutcome {
            entry,
            outcome,
            may_repeat: self.ledger.has_late_retries(entry) && model.has_retry_flag(),
            is_staged: model.staged_ranks.contains_key(&entry.id),
        }
    }

    fn check_heads_hash(&mut self, view: &ViewReader, hash: Hash) -> Result<(), Violation> {
        let key = (
            view.chain().checkpoint_count(),
            view.digest().order_hash.to_string(),
        );
        let expected = *self.heads_hashes.entry(key).or_insert(hash);
        ensure!(
            hash == expected,
            IdenticalViews,
            "equal orders have different heads hashes"
        );
        Ok(())
    }

    fn extend_chain(&mut self, record: &HistoryRecord) -> Result<(), Violation> {
        let (checkpoint, mut model) = (
            &record.checkpoint,
            self.models[self.models.len() - 1].clone(),
        );
        let index = checkpoint.index;
        let fail =
            |error: &dyn std::fmt::Display| violation!(StablePrefix, "checkpoint {index}: {error}");
        let chain = model
            .chain
            .apply(checkpoint)
            .map_err(|error| fail(&error))?;
        if let Some(certificate) = &record.certificate {
            check_certificate(certificate, &model.chain, &chain)?;
        }
        let mut entries = Vec::new();
        for slice in pack::decode(&record.pack).map_err(|error| fail(&error))? {
            let writer = chain.logs().get(&slice.log).unwrap().header.writer;
            entries.extend(
                slice
                    .entries
                    .iter_bytes()
                    .enumerate()
                    .map(|(offset, bytes)| ModelEntry {
                        id: slice.get_id(offset),
                        writer,
                        bytes: bytes.to_vec(),
                    }),
            );
        }
        let ordered = model.order_entries(entries, &checkpoint.compute_cuts())?;
        self.ledger
            .check_order(model.get_lengths(), &ordered, |_| false)?;
        self.ledger.record_confirmed(&ordered);
        let mut outcomes = Vec::new();
        for entry in &ordered {
            let is_change = matches!(
                entry.parse().payload,
                Payload::Membership(_) | Payload::ForkProof(_)
            );
            let has_effect = checkpoint
                .effects
                .iter()
                .any(|effect| effect.entry == entry.id);
            let outcome = match model.apply_entry(entry, Some(&chain))? {
                _ if is_change && !has_effect => Outcome::Rejected(Reason::INVALID_CHANGE),
                outcome => outcome,
            };
            self.confirmed.push((entry.id, outcome));
            (self.confirmed_hashes).push(bulletins::hash_entry(&entry.bytes));
            if matches!(entry.parse().payload, Payload::Membership(_)) {
                self.confirmed_changes
                    .entry(entry.writer)
                    .or_default()
                    .push(entry.id);
            }
            outcomes.push(self.describe_outcome(&model, entry, outcome));
        }
        let positions = (self.ledger).check_outcomes(model.chain.confirmed_length(), &outcomes)?;
        self.ledger.record_applications(positions);
        for header in checkpoint
            .effects
            .iter()
            .filter_map(|effect| effect.closed_log)
        {
            let log = header.log_id(chain.database());
            self.ledger
                .closed_lengths
                .insert(log, chain.get_log_length(&log));
        }
        (model.replay).finish_checkpoint(&chain, chain.checkpoint_count(), ordered.len() as u64);
        model
            .logs
            .add_checkpoint(checkpoint, chain.logs().resident().len() as u64);
        model.chain = chain;
        self.models.push(model);
        Ok(())
    }
}

fn log_item(item: &HistoryItem) {
    let Entry {
        timestamp_ms,
        heads,
        payload,
        ..
    } = item.entry();
    let heads: Vec<_> = heads.map(|head| (head.log, head.length)).collect();
    let anchor = matches!(payload, Payload::Anchor(_)).then_some(payload);
    tracing::info!(
        "in the view: {} at {timestamp_ms}, heads {heads:?}, {anchor:?}",
        item.id
    );
}

fn check_certificate(
    certificate: &Certificate,
    before: &ChainState,
    after: &ChainState,
) -> Result<(), Violation> {
    let verification = certificate.verify(before.database(), before.confirmers());
    ensure!(
        verification.is_ok() && certificate.vote.hash == after.last_hash(),
        Availability,
        "checkpoint {} is confirmed without a majority: {verification:?}",
        before.checkpoint_count()
    );
    Ok(())
}

fn check_item(
    position: u64,
    actual: (EntryId, Outcome),
    expected: (EntryId, Outcome),
) -> Result<(), Violation> {
    ensure!(
        actual == expected,
        IdenticalViews,
        "position {position} has {actual:?}, expected {expected:?}"
    );
    Ok(())
}

fn check_rows(view: &ViewReader, model: &Model) -> Result<(), CheckError> {
    let (actual, expected) = (view.digest(), model.replay.compute_digest());
    if actual != expected {
        return Err(violation!(
            IdenticalViews,
            "digest is {actual:?}, expected {expected:?}"
        )
        .into());
    }
    let mut expected_rows = model.replay.rows().iter();
    let mut is_equal = true;
    view.scan(&[], None, &mut |key, value| {
        is_equal &= expected_rows
            .next()
            .is_some_and(|row| (&row.0[..], &row.1[..]) == (key, value));
        ControlFlow::Continue(())
    })?;
    if !is_equal || expected_rows.next().is_some() {
        return Err(violation!(
            IdenticalViews,
            "rows differ from a replay of {} entries",
            actual.length
        )
        .into());
    }
    Ok(())
}
