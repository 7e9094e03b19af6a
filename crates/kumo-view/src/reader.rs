//! Consistent reads of one published view.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use kumo_chain::{ChainState, Role};
use kumo_log::{Entries, Entry, EntryId, Hash, LogId, Payload, PublicKey};

use crate::{
    Application, Bulletins, Context, Decision, Digest, OrderedOperation, Outcome, OutcomeCode,
    RowVisitor, Rows, UrgentRows, ViewError, Writer,
    displacement::{Displacement, find_displacement},
    execution::OrderedBatch,
    handle::Shared,
    published::Published,
    receipt_index::ConfirmedOutcome,
    rows::RowStack,
};

/// A page of history ends after the entry that takes its entries past this size.
const MAX_PAGE_BYTES: usize = 32 << 20;

type LocatedOutcome = (kumo_order::EntryLocation, OutcomeCode);

/// Selects the confirmed prefix, or the whole order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ViewKind {
    /// Every entry of the published order.
    #[default]
    Latest,
    /// The confirmed entries only.
    Confirmed,
}

/// The current state of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The entry.
    pub id: EntryId,
    /// Its position in the order.
    pub position: u64,
    /// Whether its position and outcome are final.
    pub is_confirmed: bool,
    /// What the view did with it.
    pub outcome: Outcome,
    /// Whether it draws on a confirmed reservation, so that no merge can reject it.
    pub is_guaranteed: bool,
    /// Its final result, once it is confirmed here, or a hub has reported that ahead of the view.
    pub decision: Option<Decision>,
}

/// One entry of the order.
#[derive(Clone, Debug)]
pub struct HistoryItem {
    /// Its position.
    pub position: u64,
    /// Its id.
    pub id: EntryId,
    /// Its writer, whose name is in the reader's [`chain`](ViewReader::chain).
    pub writer: PublicKey,
    /// What the view did with it.
    pub outcome: Outcome,
    /// The number of checkpoints that precede it in the order.
    pub checkpoint_index: u64,
    entries: Entries,
}

impl HistoryItem {
    /// The entry.
    pub fn entry(&self) -> Entry<'_> {
        self.entries.get(0)
    }

    /// The entry's canonical bytes.
    pub fn bytes(&self) -> &[u8] {
        self.entries.get_bytes(0)
    }
}

/// One view, which does not change while it is read. Its rows are read through [`Rows`].
#[derive(Clone)]
pub struct ViewReader {
    shared: Arc<Shared>,
    published: Arc<Published>,
    kind: ViewKind,
    rows: RowStack,
    bulletins: Arc<Bulletins>,
}

impl ViewReader {
    pub(crate) fn history(&self) -> &dyn crate::CheckpointSource {
        &*self.shared.history
    }

    pub(crate) fn lock_traces(&self) -> parking_lot::MutexGuard<'_, crate::traces::TraceQueue> {
        self.shared.traces.lock()
    }

    /// Returns the bytes of rows that `readers` keep in memory, and that this reader does not share.
    pub fn count_unshared_bytes<'a>(&'a self, readers: impl Iterator<Item = &'a Self>) -> usize {
        let iter_layers = |reader: &'a Self| {
            let Published {
                base, local_layers, ..
            } = &*reader.published;
            (base
                .confirmed_rows
                .iter_layers()
                .chain(base.latest_rows.iter_layers()))
            .chain(local_layers.layers())
        };
        let mut addresses =
            std::collections::BTreeSet::from_iter(iter_layers(self).map(Arc::as_ptr));
        (readers.flat_map(iter_layers))
            .filter(|layer| addresses.insert(Arc::as_ptr(layer)))
            .map(|layer| layer.memory_bytes())
            .sum()
    }

    pub(crate) fn new(shared: Arc<Shared>, published: Arc<Published>, kind: ViewKind) -> Self {
        let rows = match kind {
            ViewKind::Latest => published.build_latest_stack(),
            ViewKind::Confirmed => published.base.confirmed_rows.clone(),
        };
        let bulletins = shared.bulletins.read().clone();
        Self {
            shared,
            published,
            kind,
            rows,
            bulletins,
        }
    }

    pub(crate) fn with_bulletins(self, bulletins: Arc<Bulletins>) -> Self {
        Self { bulletins, ..self }
    }

    /// The [urgent rows](Application::list_urgent_rows) of the bulletins that this view has not reached.
    pub fn urgent_rows(&self) -> UrgentRows<'_> {
        UrgentRows {
            bulletins: &self.bulletins,
            checkpoint_count: self.chain().checkpoint_count(),
        }
    }

    /// The greatest confirmed length that this view or a bulletin has.
    pub fn get_reported_length(&self) -> u64 {
        self.confirmed_length().max(self.bulletins.confirmed_length)
    }

    /// The number of entries that bulletins have decided, and that the view may not have confirmed.
    pub fn count_reported_decisions(&self) -> usize {
        self.bulletins.decisions.len()
    }

    /// The final result of the entry `id` that a bulletin has reported.
    pub fn find_reported_decision(&self, id: EntryId) -> Option<Decision> {
        self.bulletins
            .decisions
            .get(&id)
            .map(|item| self.decode_decision(*item))
    }

    fn decode_decision(&self, item: ConfirmedOutcome) -> Decision {
        Decision {
            position: item.position,
            outcome: item.outcome.decode(self.application()),
        }
    }

    /// The position of the first entry that follows the rules versions up to `last_version`. It is `None` unless the
    /// database was raised from one of them, or if the checkpoint of the raise is pruned.
    pub fn find_rules_end(&self, last_version: u32) -> Result<Option<u64>, ViewError> {
        let membership = self.chain().membership();
        let is_earlier = |count| membership.get_rules_version_at(count) <= last_version;
        let mut indexes = membership.list_change_indexes().into_iter();
        let Some(index) = indexes.find(|&index| is_earlier(index) && !is_earlier(index + 1)) else {
            return Ok(None);
        };
        match self.history().load_checkpoint(index) {
            Err(ViewError::Pruned(_)) => Ok(None),
            result => Ok(Some(result?.0.confirmed_length)),
        }
    }

    /// Returns the last operation that the precheck has refused since the previous call, or no bytes.
    pub fn take_refused_operation(&self) -> Vec<u8> {
        std::mem::take(&mut self.shared.refused_operation.lock())
    }

    /// Returns the confirmed prefix of this view.
    pub fn to_confirmed(&self) -> Self {
        Self::new(
            self.shared.clone(),
            self.published.clone(),
            ViewKind::Confirmed,
        )
    }

    /// The rules of the view.
    pub fn application(&self) -> &dyn Application {
        &*self.shared.application
    }

    /// The number of entries in this view. In a confirmed view, it is the confirmed length.
    pub fn length(&self) -> u64 {
        self.digest().length
    }

    /// The number of confirmed entries.
    pub fn confirmed_length(&self) -> u64 {
        self.published.base.point.digest.length
    }

    /// The hashes of this view's order and rows.
    pub fn digest(&self) -> Digest {
        match self.kind {
            ViewKind::Latest => self.published.digest,
            ViewKind::Confirmed => self.published.base.point.digest,
        }
    }

    /// A hash that is equal on nodes whose latest views have the same entries and checkpoints.
    pub fn compute_heads_hash(&self) -> Result<Hash, ViewError> {
        Ok(self.published.tail.compute_heads_hash()?)
    }

    /// See [`Digest::compute_rows_hash`]. Between two flushes, it reads only the key ranges that have changed since the last call.
    pub fn compute_rows_hash(&self) -> Result<Hash, ViewError> {
        let result = self.shared.rows_hashes[self.kind as usize]
            .lock()
            .hash_stack(&self.rows);
        self.shared.report_damage(&self.published, result)
    }

    /// The heads that a new log's first entry would have.
    pub fn compute_heads(&self) -> Vec<kumo_log::Head> {
        self.published.tail.compute_heads(None)
    }

    /// The number of those heads that the earlier logs of `writer` do not cover.
    pub fn count_heads(&self, writer: kumo_log::PublicKey) -> usize {
        (self.published.tail)
            .compute_writer_heads(Some(writer), None)
            .len()
    }

    /// Whether the latest view has writes of this node, and lacks something that they depend on.
    pub fn has_staged_writes(&self) -> bool {
        self.published.tail.has_staged_writes()
    }

    /// The rank of its log among this node's logs, if `id` is an own write that waits for a dependency.
    pub fn find_staged_rank(&self, id: EntryId) -> Option<u32> {
        self.published.tail.find_staged_rank(id)
    }

    /// The revocation that the unconfirmed entries were executed with.
    pub fn revocation(&self) -> Option<&crate::Revocation> {
        Some(&self.published.base.revocation.as_ref()?.content)
    }

    /// [`Self::revocation`], if the view has an unconfirmed entry that it rejects, or exempts from a rejection
    /// or an earlier loss of the role. Otherwise it changes no outcome.
    pub fn find_effective_revocation(&self) -> Option<&crate::Revocation> {
        let active = self.published.base.revocation.as_ref()?;
        if (active.has_overridden_rejection).load(Ordering::SeqCst) {
            return self.revocation();
        }
        self.revocation().filter(|revocation| {
            let roles = self.chain().membership().get_roles(&revocation.writer);
            (self.published.tail.iter_writer_ends(revocation.writer)).any(|end| {
                let (log, index) = (end.log, end.length - 1);
                let last = EntryId { log, index };
                let first = EntryId {
                    log,
                    index: self.chain().get_log_length(&log).min(index),
                };
                !roles.contains(kumo_chain::Role::Writer)
                    || !revocation.is_earlier_entry(last)
                    || revocation.rejections.range(first..=last).next().is_some()
            })
        })
    }

    pub(crate) fn published(&self) -> &Arc<Published> {
        &self.published
    }

    /// The unconfirmed entries of the latest view.
    pub fn tail(&self) -> &kumo_order::TailSnapshot {
        &self.published.tail
    }

    /// The number of requests of `member` that have a client's key. A write of several operations counts more than once.
    pub fn count_requests(&self, member: &PublicKey) -> Result<u64, ViewError> {
        let value = self.get(&crate::requests::encode_count_key(member))?;
        Ok(crate::requests::decode_request_count(value.as_deref()))
    }

    /// The state after the view's checkpoints.
    pub fn chain(&self) -> &ChainState {
        self.published.chain()
    }

    /// Whether the node may now lack writes that it has saved. A view that is read after `false` has them.
    pub fn may_lack_own_writes(&self) -> bool {
        self.shared.are_guarantees_suspended.load(Ordering::SeqCst)
    }

    /// Returns the [`writer_role_start`](crate::WriterView::writer_role_start) of this node, which has `key`.
    pub fn find_writer_role_start(&self, key: &PublicKey) -> u64 {
        let (membership, count) = (self.chain().membership(), self.chain().checkpoint_count());
        let loss_count = self.shared.loss_checkpoint_count.load(Ordering::SeqCst);
        // No renewal could follow the count of a longer chain that the node has left.
        (membership.find_role_start(key, Role::Writer, count))
            .max(Some(loss_count).filter(|&loss_count| loss_count <= count))
            .unwrap_or(0)
    }

    /// The version of the rules that is in force at the end of the view.
    pub fn rules_version(&self) -> u32 {
        self.chain().rules_version()
    }

    /// The number of entries of `log` in this view.
    pub fn get_log_length(&self, log: &LogId) -> u64 {
        match self.kind {
            ViewKind::Latest => self.published.get_log_length(log),
            ViewKind::Confirmed => self.chain().get_log_length(log),
        }
    }

    /// What became of the entry that this node saved as `id`, if the order may not have it under that id.
    pub fn find_displacement(&self, id: EntryId) -> Option<Displacement> {
        find_displacement(&self.shared.displaced_ranges.read(), id)
    }

    /// The operation that this node saved as `id`, if that followed a damaged entry when the node started.
    pub fn find_detached_operation(&self, id: EntryId) -> Option<Vec<u8>> {
        let slices = self.shared.detached_slices.read();
        let slice = (slices.iter())
            .find(|slice| slice.log == id.log && (slice.start..slice.end()).contains(&id.index))?;
        match slice.entries.get((id.index - slice.start) as usize).payload {
            Payload::Operation { bytes, .. } => Some(bytes.to_vec()),
            _ => None,
        }
    }

    /// The final position and outcome of an entry of this view that only a checkpoint after this node's removal has.
    pub fn find_reported_outcome(&self, id: EntryId) -> Option<ConfirmedOutcome> {
        let item = self.shared.reported_outcomes.read().get_outcome(id)?;
        // Until it applies the revocation, this view shows the writer's later entries as applied.
        if self.revocation().is_none() && self.shared.has_revocation.load(Ordering::SeqCst) {
            return None;
        }
        (self.chain().get_log_length(&id.log)..self.get_log_length(&id.log))
            .contains(&id.index)
            .then_some(item)
    }

    /// Confirms `receipt` by [`Self::find_reported_outcome`]. Its position is then none of this view.
    pub fn apply_reported_outcome(&self, receipt: Receipt) -> Receipt {
        self.find_reported_outcome(receipt.id)
            .map_or(receipt, |item| Receipt {
                id: receipt.id,
                position: item.position,
                is_confirmed: true,
                outcome: item.outcome.decode(self.application()),
                is_guaranteed: item.outcome == OutcomeCode::APPLIED_FROM_ESCROW,
                decision: Some(self.decode_decision(item)),
            })
    }

    /// Fails unless the chain has every retired log.
    pub fn check_logs_of_history(&self) -> Result<(), ViewError> {
        match self.chain().logs_known_from() {
            0 => Ok(()),
            count => Err(ViewError::Pruned(format!(
                "the table of the logs before checkpoint {count}"
            ))),
        }
    }

    /// Fails if the view lacks the entry `id`, and that may be in a retired log which this node has forgotten.
    pub fn check_entry_known(&self, id: EntryId) -> Result<(), ViewError> {
        match id.index < self.get_log_length(&id.log) || self.chain().is_log_known(&id.log, 0) {
            true => Ok(()),
            false => self.check_logs_of_history(),
        }
    }

    /// The receipt of `id`, or `None` if the view does not have that entry.
    pub fn get_receipt(&self, id: EntryId) -> Result<Option<Receipt>, ViewError> {
        let indexes = id.index..id.index.saturating_add(1);
        Ok(self.get_receipts(id.log, indexes)?.pop())
    }

    /// Whether the receipt of `id` may take tens of milliseconds, because the entry is in an anchored or
    /// spilled part of the unconfirmed tail. Other receipts take microseconds.
    pub fn is_receipt_slow(&self, id: EntryId) -> bool {
        self.published.base.order.is_search_slow(id)
    }

    /// The receipts of the entries of `log` in `indexes`, up to the log's length in this view.
    pub fn get_receipts(&self, log: LogId, indexes: Range<u64>) -> Result<Vec<Receipt>, ViewError> {
        let items = self.read_outcomes(log, indexes.clone())?;
        let receipts = items.into_iter().zip(indexes).map(|(item, index)| {
            let id = EntryId { log, index };
            let is_confirmed = item.position < self.confirmed_length();
            let is_escrowed = item.outcome == OutcomeCode::APPLIED_FROM_ESCROW;
            Ok(Receipt {
                id,
                position: item.position,
                is_confirmed,
                outcome: item.outcome.decode(self.application()),
                is_guaranteed: is_escrowed
                    && (is_confirmed || self.check_guarantee(id, item.position)?),
                decision: match is_confirmed {
                    true => Some(self.decode_decision(item)),
                    false => self.find_reported_decision(id),
                },
            })
        });
        self.report_damage(receipts.collect())
    }

    /// The positions and outcomes of the entries of `log` in `indexes`, up to the log's length in this
    /// view. Another node can pass confirmed ones to [`import_outcomes`](crate::ViewHandle::import_outcomes).
    pub fn read_outcomes(
        &self,
        log: LogId,
        indexes: Range<u64>,
    ) -> Result<Vec<ConfirmedOutcome>, ViewError> {
        let items = self.find_outcomes(log, indexes.clone())?;
        let items = items.into_iter().zip(indexes).map(|(item, index)| {
            item.ok_or_else(|| ViewError::Pruned(format!("entry {}", EntryId { log, index })))
        });
        items.collect()
    }

    /// Like [`Self::read_outcomes`], with `None` for each outcome that is not stored.
    pub fn find_outcomes(
        &self,
        log: LogId,
        indexes: Range<u64>,
    ) -> Result<Vec<Option<ConfirmedOutcome>>, ViewError> {
        let indexes = indexes.start..indexes.end.min(self.get_log_length(&log));
        self.report_damage(self.published.locate_entries(log, indexes))
    }

    /// Up to `limit` entries of this view from `position` on. Very large entries give a shorter page.
    pub fn read_history(&self, position: u64, limit: usize) -> Result<Vec<HistoryItem>, ViewError> {
        let end = self.length().min(position.saturating_add(limit as u64));
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while position + (items.len() as u64) < end && byte_count < MAX_PAGE_BYTES {
            let positions = position + items.len() as u64..end;
            let first_new = items.len();
            if positions.start < self.confirmed_length() {
                self.read_confirmed_items(positions, &mut items)?;
            } else if positions.start < self.published.base.order.length() {
                self.read_tail_items(positions, &mut items)?;
            } else {
                self.read_local_items(positions, &mut items);
            }
            byte_count += items[first_new..]
                .iter()
                .map(|item| item.bytes().len())
                .sum::<usize>();
        }
        Ok(items)
    }

    /// The operation `id`, or `None` if this view has no such operation.
    pub fn read_operation(&self, id: EntryId) -> Result<Option<OrderedOperation>, ViewError> {
        self.check_entry_known(id)?;
        let outcomes = self.read_outcomes(id.log, id.index..id.index.saturating_add(1))?;
        let Some(ConfirmedOutcome { position, .. }) = outcomes.first() else {
            return Ok(None);
        };
        Ok(self.read_history(*position, 1)?.first().and_then(|item| {
            let Entry {
                payload: Payload::Operation { bytes, .. },
                checkpoint_count,
                timestamp_ms,
                ..
            } = item.entry()
            else {
                return None;
            };
            Some(OrderedOperation {
                bytes: bytes.to_vec(),
                writer: item.writer,
                // An entry of a merged chain counts the checkpoints of that chain.
                checkpoint_count: checkpoint_count.min(item.checkpoint_index),
                timestamp_ms,
                outcome: item.outcome,
            })
        }))
    }

    /// Appends the entries at `positions` that are in the same checkpoint as the first.
    fn read_confirmed_items(
        &self,
        positions: Range<u64>,
        items: &mut Vec<HistoryItem>,
    ) -> Result<(), ViewError> {
        let (batch, outcomes) = self.load_confirmed_outcomes(positions.clone())?;
        for (position, (item, outcome)) in positions.zip(outcomes) {
            let writer = batch.writers[item.slice as usize].key;
            items.push(HistoryItem {
                checkpoint_index: batch.last_checkpoint_index,
                ..self.build_item(&batch, item, writer, position, outcome)
            });
        }
        Ok(())
    }

    /// Returns the checkpoint that has the first of `positions`, and each of its entries at those.
    pub(crate) fn load_confirmed_outcomes(
        &self,
        positions: Range<u64>,
    ) -> Result<(Arc<OrderedBatch>, Vec<LocatedOutcome>), ViewError> {
        let batch = self
            .shared
            .load_confirmed_batch(positions.start, self.chain())?;
        let order = &batch.order[(positions.start - batch.start) as usize..];
        let order = &order[..(order.len() as u64).min(positions.end - positions.start) as usize];
        let mut offsets = vec![None; batch.slices.len()];
        for item in order {
            offsets[item.slice as usize]
                .get_or_insert((item.offset, item.offset))
                .1 = item.offset + 1;
        }
        let read_slice = |(slice, offsets): (&kumo_log::Slice, Option<(u32, u32)>)| {
            let (start, end) = offsets.unwrap_or_default();
            let indexes = slice.start + u64::from(start)..slice.start + u64::from(end);
            Ok(self.read_outcomes(slice.log, indexes)?.into_iter())
        };
        let outcomes = batch.slices.iter().zip(offsets).map(read_slice);
        let mut outcomes: Vec<_> = outcomes.collect::<Result<_, ViewError>>()?;
        let take_outcome = |&item: &kumo_order::EntryLocation| {
            let outcome = outcomes[item.slice as usize].next();
            (item, outcome.unwrap_or_default().outcome)
        };
        let items = order.iter().map(take_outcome).collect();
        Ok((batch, items))
    }

    fn read_tail_items(
        &self,
        positions: Range<u64>,
        items: &mut Vec<HistoryItem>,
    ) -> Result<(), ViewError> {
        let base = &self.published.base;
        let count = (positions.end - positions.start) as usize;
        let mut reader = base.order.open_reader(positions.start);
        let batch = OrderedBatch::read_tail(&mut reader, count, MAX_PAGE_BYTES)?;
        for (position, &item) in positions.zip(&batch.order) {
            let outcome = base.outcomes.get(position).unwrap_or_default();
            let writer = batch.writers[item.slice as usize];
            items.push(self.build_item(&batch, item, writer, position, outcome));
        }
        Ok(())
    }

    fn read_local_items(&self, positions: Range<u64>, items: &mut Vec<HistoryItem>) {
        for write in &self.published.local_writes {
            let end = positions
                .end
                .min(write.position + write.outcomes.len() as u64);
            for position in positions.start.max(write.position)..end {
                let offset = (position - write.position) as usize;
                items.push(HistoryItem {
                    checkpoint_index: self.chain().checkpoint_count(),
                    position,
                    id: write.slice.get_id(offset),
                    writer: write.header.writer,
                    outcome: write.outcomes[offset].decode(self.application()),
                    entries: write.slice.entries.slice(offset..offset + 1),
                });
            }
        }
    }

    fn build_item<W>(
        &self,
        batch: &OrderedBatch<W>,
        item: kumo_order::EntryLocation,
        writer: PublicKey,
        position: u64,
        outcome: OutcomeCode,
    ) -> HistoryItem {
        let (slice, offset) = (item.slice as usize, item.offset as usize);
        HistoryItem {
            position,
            id: batch.get_id(item),
            checkpoint_index: self.chain().checkpoint_count(),
            writer,
            outcome: outcome.decode(self.application()),
            entries: batch.slices[slice].entries.slice(offset..offset + 1),
        }
    }

    /// Asks the application whether the unconfirmed entry `id` is guaranteed.
    fn check_guarantee(&self, id: EntryId, position: u64) -> Result<bool, ViewError> {
        if self.shared.are_guarantees_suspended.load(Ordering::SeqCst) {
            return Ok(false);
        }
        let tail = &self.published.tail;
        let (Some(header), Some(slice)) = (
            tail.find_header(&id.log),
            tail.load_slice(&id.log, id.index..id.index + 1)?,
        ) else {
            return Ok(false);
        };
        let content = slice.entries.get_content(0);
        let Payload::Operation { bytes, .. } = content.payload else {
            return Ok(false);
        };
        let (chain, key) = (self.chain(), header.writer);
        let mut rejections = self.published.escrow_rejections.range(..position);
        if rejections.any(|(_, writer)| *writer == key) {
            return Ok(false);
        }
        let writer = &Writer::from_chain(chain, key, chain.checkpoint_count());
        let confirmed = &self.published.base.confirmed_rows;
        let context = Context::from_entry(id, writer, &content);
        self.application().is_guaranteed(bytes, &context, confirmed)
    }

    /// Makes the worker rebuild the view if `result` says that its store is corrupt.
    fn report_damage<T>(&self, result: Result<T, ViewError>) -> Result<T, ViewError> {
        self.shared.report_damage(&self.published, result)
    }
}

impl Rows for ViewReader {
    fn get_confirmed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Rows::get(&self.to_confirmed(), key)
    }

    fn find_rules_version(&self) -> Option<u32> {
        Some(self.rules_version())
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.report_damage(self.rows.get_view_row(key))
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        self.report_damage(self.rows.scan_view_rows(start, end, visit))
    }
}
