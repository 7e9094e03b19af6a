//! Describes the operations of an executed entry as postings.

use kumo_log::field::Value;
use kumo_log::{EntryId, Request};
use kumo_view::{Conflict, Context, OrderedEntry, OutcomeCode, Transaction, ViewError};

use super::posting::{DecisionDetails, IMPORT_REASON};
use super::replay::{ExecutedEntry, Replay};
use super::{LOSS_TAG, MAX_RECENT_COUNTS, Posting, PostingFlags};
use crate::operation::{
    Action, Decision, DecisionKind, Movement, MovementKind, Observed, Operation, Target,
    decode_operations, visit_entry,
};
use crate::rows::{RecountCauses, StockKey, Table, decode_key};
use crate::{StockEffect, tag};

/// The row of a posting, the change of its shelf, and that of its balance.
type Change<'a> = (StockKey<'a>, i64, i64);

/// Returns the row of each conflict that is open at a decision of `operations`, after the index of that operation.
pub(super) fn copy_conflict_rows(
    rows: &mut dyn Transaction,
    operations: &[Operation<'_>],
) -> Vec<(usize, Vec<u8>)> {
    let mut closed_ids = std::collections::BTreeSet::new();
    let copy_row = |(index, operation): (usize, &Operation<'_>)| {
        let Action::Decide(decision) = &operation.action else {
            return None;
        };
        if closed_ids.contains(&decision.id) {
            return None;
        }
        if !matches!(decision.kind, DecisionKind::Amend(_)) {
            closed_ids.insert(decision.id);
        }
        let slot = rows.resolve_key(&Conflict::encode_key(decision.id));
        Some((index, rows.get(slot)?.to_vec()))
    };
    operations.iter().enumerate().filter_map(copy_row).collect()
}

impl Replay<'_> {
    pub(super) fn add_postings(
        &mut self,
        executed: &ExecutedEntry<'_>,
        operations: &[Operation<'_>],
    ) -> Result<(), ViewError> {
        let (entry_posting, mut remaining_effects) =
            (describe_entry(&executed.entry), executed.effects);
        let import_reason = crate::rules::has_import_marker(operations).then_some(IMPORT_REASON);
        for (index, operation) in operations.iter().enumerate() {
            let effects;
            (effects, remaining_effects) = remaining_effects.split_at(
                remaining_effects.partition_point(|effect| effect.operation_index == index),
            );
            let posting = Posting {
                operation_index: index as u32,
                reason: import_reason,
                ..annotate_posting(entry_posting, operation)
            };
            match &operation.action {
                Action::Decide(decision) if executed.entry.outcome.is_applied() => {
                    let decision_details = Some(DecisionDetails {
                        type_tag: operation.type_tag,
                        target_id: decision.id,
                        is_negation: false,
                        conflict_writer: None,
                    });
                    self.add_decision(
                        executed,
                        decision,
                        Posting {
                            decision: decision_details,
                            ..posting
                        },
                        effects,
                    )?;
                }
                _ => self.add_operation(
                    operation,
                    posting,
                    effects,
                    executed.is_conflict.then_some(executed.entry.id),
                )?,
            }
        }
        Ok(())
    }

    /// A corrected movement has the annotations of its own entry, and a void or an amendment those of the decision.
    fn add_decision(
        &mut self,
        executed: &ExecutedEntry<'_>,
        decision: &Decision<'_>,
        posting: Posting<'_>,
        effects: &[StockEffect],
    ) -> Result<(), ViewError> {
        let key = Conflict::encode_key(decision.id);
        let row = executed
            .conflict_rows
            .iter()
            .find(|(index, _)| *index == posting.operation_index as usize);
        let conflict = row
            .map(|(_, value)| Conflict::decode(&key, value))
            .transpose()?;
        let conflict_target = conflict.map(|conflict| Target::from_entry(conflict.operation));
        let target = conflict_target.as_ref().or(decision.target.as_ref());
        let is_amendment = matches!(decision.kind, DecisionKind::Amend(_));
        self.target_timestamp = decision.target.as_ref().and_then(|target| target.timestamp);
        for (index, operation) in target
            .iter()
            .flat_map(|target| &target.operations)
            .enumerate()
        {
            let mut posting = posting;
            if let Some((conflict, details)) = conflict
                .zip(posting.decision.as_mut())
                .filter(|(_, details)| details.is_correction())
            {
                details.conflict_writer = Some(conflict.writer);
                [posting.note, posting.operator] = read_batch_annotations(conflict.operation);
                posting = annotate_posting(posting, operation);
            }
            let is_own_effect = |effect: &&StockEffect| {
                effect.target_index == Some(index) && operation.type_tag != tag::STOCK_COUNT
            };
            let effects = Vec::from_iter(effects.iter().filter(is_own_effect).cloned());
            // The reconciler needs the amendment of an open conflict, although only its correction posts.
            posting.flags.set(
                PostingFlags::NO_EFFECT,
                effects.is_empty() || (is_amendment && conflict.is_some()),
            );
            if !is_amendment || !effects.is_empty() {
                self.add_operation(operation, posting, &effects, None)?;
            }
        }
        Ok(())
    }

    /// Adds a posting for each of `effects` or, without any, for each row that `operation` names.
    fn add_operation(
        &mut self,
        operation: &Operation<'_>,
        posting: Posting<'_>,
        effects: &[StockEffect],
        conflict_id: Option<EntryId>,
    ) -> Result<(), ViewError> {
        match posting.decision {
            None => self.collect_losses(operation),
            Some(_) => self.losses.clear(),
        }
        for effect in effects.iter().filter(|effect| effect.is_remainder) {
            let names: [String; 3] = decode_key(&effect.key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            let posting = Posting {
                loss: effect.loss,
                ..posting
            };
            self.add_loss(operation, posting, StockKey { site, item, lot }, None)?;
        }
        // Only the bytes of a movement have its observed counts.
        let effects = if posting.decision.is_none() && matches!(operation.action, Action::Move(_)) {
            &[]
        } else {
            effects
        };
        for effect in effects.iter().filter(|effect| !effect.is_remainder) {
            let names: [String; 3] = decode_key(&effect.key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            let earlier_sum =
                self.add_earlier_variances(operation, posting, StockKey { site, item, lot })?;
            let decision = posting.decision.map(|details| DecisionDetails {
                is_negation: effect.is_negation,
                ..details
            });
            self.add_change(
                operation,
                Posting {
                    loss: effect.loss,
                    decision,
                    ..posting
                },
                (
                    StockKey { site, item, lot },
                    effect.nominal_delta.saturating_sub(earlier_sum),
                    effect.applied_delta.saturating_sub(earlier_sum),
                ),
                conflict_id,
            )?;
        }
        match &operation.action {
            Action::Move(movement) if effects.is_empty() => {
                movement.postings().try_for_each(|row| {
                    self.add_change(
                        operation,
                        Posting {
                            observed_counts: row.observed_counts,
                            ..posting
                        },
                        (row.key, row.nominal_delta, row.delta),
                        conflict_id,
                    )
                })
            }
            Action::Count(count) if effects.is_empty() => {
                self.add_change(operation, posting, (count.stock, 0, 0), None)
            }
            _ => Ok(()),
        }
    }

    /// Adds a posting for each part of a reconcile's delta that belongs to an earlier count of `stock`. Returns their sum.
    fn add_earlier_variances(
        &mut self,
        operation: &Operation<'_>,
        mut posting: Posting<'_>,
        stock: StockKey<'_>,
    ) -> Result<i64, ViewError> {
        let Action::Reconcile { variances, .. } = &operation.action else {
            return Ok(0);
        };
        let mut sum = 0_i64;
        posting.flags.insert(PostingFlags::HAS_DATE);
        for (time, line) in variances.iter().filter(|(_, line)| line.stock == stock) {
            posting.time_offset = *time as i64 - self.header.timestamp;
            self.add_change(operation, posting, (stock, line.delta, line.delta), None)?;
            sum = sum.saturating_add(line.delta);
        }
        Ok(sum)
    }

    fn add_change(
        &mut self,
        operation: &Operation<'_>,
        mut posting: Posting<'_>,
        change: Change<'_>,
        conflict_id: Option<EntryId>,
    ) -> Result<(), ViewError> {
        if let Action::Move(Movement {
            kind: MovementKind::Receipt(shipment),
            ..
        }) = operation.action
            && shipment.to != change.0.site
        {
            let stock = StockKey {
                site: shipment.to,
                ..change.0
            };
            let loss = std::mem::take(&mut posting.loss) + self.take_loss(stock);
            self.add_loss(operation, Posting { loss, ..posting }, stock, conflict_id)?;
        }
        let mut key = std::mem::take(&mut self.key_buffer);
        key.clear();
        Table::Stock.write_key(&mut key, &change.0.names());
        if self.rows.is_selected(&key) {
            let mut posting = describe_change(posting, operation, change, self.header.timestamp);
            posting.loss += self.take_loss(change.0);
            self.assign_times(&key, &mut posting, conflict_id)?;
            self.push_posting(&key, &posting);
        }
        self.key_buffer = key;
        Ok(())
    }

    /// Adds the loss of a receipt at another site, or of an early acceptance, to `stock`, the row of its shipment's destination.
    fn add_loss(
        &mut self,
        operation: &Operation<'_>,
        posting: Posting<'_>,
        stock: StockKey<'_>,
        conflict_id: Option<EntryId>,
    ) -> Result<(), ViewError> {
        let key = Table::Stock.encode_key(&stock.names());
        if posting.loss == 0 || !self.rows.is_selected(&key) {
            return Ok(());
        }
        let mut posting = describe_change(posting, operation, (stock, 0, 0), self.header.timestamp);
        self.assign_times(&key, &mut posting, conflict_id)?;
        if !posting.flags.contains(PostingFlags::NO_EFFECT) {
            (posting.type_tag, posting.flags) = (LOSS_TAG, PostingFlags::NO_EFFECT);
            self.push_posting(&key, &posting);
        }
        Ok(())
    }

    /// Gives a decision the time of its target, and a variance that of its count.
    fn assign_times(
        &mut self,
        key: &[u8],
        posting: &mut Posting<'_>,
        conflict_id: Option<EntryId>,
    ) -> Result<(), ViewError> {
        let (position, timestamp) = (self.header.position, self.header.timestamp);
        let has_effect = !posting.flags.contains(PostingFlags::NO_EFFECT);
        if let Some(id) = conflict_id {
            self.rows.update_history(key, position, |history| {
                history.conflicts.push((id, timestamp))
            })?;
        }
        if let Some(details @ DecisionDetails { target_id, .. }) = posting.decision {
            let (conflict, count_times) = self.rows.update_history(key, position, |history| {
                let conflict = history
                    .conflicts
                    .extract_if(.., |(id, _)| *id == target_id && !details.is_amendment())
                    .next();
                (conflict, history.count_times.clone())
            })?;
            if has_effect && !posting.flags.contains(PostingFlags::HAS_DATE) {
                let recorded_time = self.target_timestamp.map(|time| time as i64);
                let target_timestamp = match recorded_time.or(conflict.map(|(_, time)| time)) {
                    None => self.find_timestamp(target_id, key, posting, &count_times)?,
                    time => time,
                };
                posting.time_offset = target_timestamp.map_or(0, |time| time - timestamp);
            }
        }
        let time = timestamp + posting.time_offset;
        if has_effect && posting.type_tag == tag::STOCK_COUNT {
            self.rows
                .update_history(key, position, |history| history.count_times.push(time))?;
            self.record_count_time(key, time);
        } else if has_effect && posting.variance() != 0 {
            let mut times =
                (self.rows).update_history(key, position, |history| history.count_times.clone())?;
            // A reconcile names its count, which a merge may have ordered before others with earlier times.
            let lacks_named_count = posting.type_tag == tag::STOCK_RECONCILE
                && posting.flags.contains(PostingFlags::HAS_DATE)
                && !times.contains(&time);
            if times.len() >= MAX_RECENT_COUNTS
                && (lacks_named_count || times.iter().all(|&other| other >= time))
            {
                match lacks_named_count && self.has_count_at(key, posting.lot, time)? {
                    true => times.push(time),
                    false => times.extend(self.list_count_times(key, posting.lot)?),
                }
            }
            let count_time = posting.find_count(time, &times, |&time| time).copied();
            posting.check_count_is_known(
                time,
                count_time,
                self.rows.find_omitted_count_time(key)?,
            )?;
            posting.variance_time_offset = count_time.unwrap_or(time) - timestamp;
        }
        Ok(())
    }

    /// Executes an entry under rules version 1 to 4, unless it was rejected.
    pub(super) fn add_earlier_postings(
        &mut self,
        entry: &OrderedEntry<'_>,
        context: &Context<'_>,
    ) -> Result<(), ViewError> {
        if !entry.outcome.is_applied() {
            return Ok(());
        }
        let (operations, mut last_index) =
            (decode_operations(entry.operation).unwrap_or_default(), None);
        let entry_posting = Posting {
            flags: PostingFlags::EARLIER_RULES,
            ..describe_entry(entry)
        };
        for movement in
            kumo_ledger_frozen::audit::replay_movements(context, entry.operation, &mut self.rows)
        {
            let names: [String; 3] = decode_key(&movement.key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            let (stock, mut posting) = (StockKey { site, item, lot }, entry_posting);
            if let Some(operation) = operations.get(movement.operation_index) {
                if last_index.replace(movement.operation_index) != Some(movement.operation_index) {
                    self.collect_losses(operation);
                }
                posting = describe_change(
                    annotate_posting(posting, operation),
                    operation,
                    (stock, 0, 0),
                    self.header.timestamp,
                );
            }
            match movement.is_shortfall {
                true => posting.type_tag = tag::STOCK_ADJUST,
                false => posting.loss = self.take_loss(stock),
            }
            if self.rows.is_selected(&movement.key) {
                self.push_posting(
                    &movement.key,
                    &Posting {
                        lot,
                        nominal_delta: movement.change,
                        other_site: movement.other_site.as_deref(),
                        ..posting
                    },
                );
            }
        }
        Ok(())
    }

    fn collect_losses(&mut self, operation: &Operation<'_>) {
        self.losses.clear();
        if let Action::Move(movement) = &operation.action {
            for (stock, loss) in movement.loss_postings(self.rules_version) {
                *self
                    .losses
                    .entry(Table::Stock.encode_key(&stock.names()))
                    .or_default() += loss;
            }
        }
    }

    /// The lines of one operation that share a row have one loss.
    fn take_loss(&mut self, stock: StockKey<'_>) -> i64 {
        match self.losses.is_empty() {
            true => 0,
            false => self
                .losses
                .remove(&Table::Stock.encode_key(&stock.names()))
                .unwrap_or(0),
        }
    }
}

/// Returns the fields that all postings of `entry` share.
fn describe_entry<'a>(entry: &OrderedEntry<'a>) -> Posting<'a> {
    let (reason, mut flags) = (entry.outcome.reason(), PostingFlags::empty());
    // A reconcile may give a concurrent count a variance, so `describe_change` makes an exception for that.
    flags.set(PostingFlags::NO_EFFECT, reason.is_some());
    if let Some(request) = entry.request {
        flags.set(
            PostingFlags::MAY_BE_RETRY,
            !matches!(request, Request::Issued { .. }),
        );
        flags.set(PostingFlags::MAY_BE_REPEATED, !entry.is_applied_by_writer);
    }
    let [note, operator] = read_batch_annotations(entry.operation);
    Posting {
        missed_checkpoint_count: entry
            .checkpoint_index
            .saturating_sub(entry.checkpoint_count),
        outcome: reason.map(OutcomeCode::from_reason).unwrap_or_default(),
        flags,
        note,
        operator,
        ..Posting::default()
    }
}

fn annotate_posting<'a>(posting: Posting<'a>, operation: &Operation<'a>) -> Posting<'a> {
    Posting {
        note: operation.note.or(posting.note),
        operator: operation.operator.or(posting.operator),
        ..posting
    }
}

fn describe_change<'a>(
    mut posting: Posting<'a>,
    operation: &Operation<'a>,
    (stock, nominal_delta, applied_delta): Change<'a>,
    timestamp: i64,
) -> Posting<'a> {
    let mut occurred_at = None;
    match &operation.action {
        Action::Move(movement) => {
            let (shipment, options) = (movement.shipment(), &movement.options);
            let [from, to] = shipment.map_or([movement.source, movement.destination], |shipment| {
                [shipment.from, shipment.to].map(Some)
            });
            posting.other_site = if to == Some(stock.site) { from } else { to };
            (posting.shipment, posting.reason, occurred_at) = (
                shipment.map(|shipment| shipment.name),
                options.reason,
                options.occurred_at.map(|time| time as i64),
            );
            posting.flags.set(
                PostingFlags::BEFORE_COUNT,
                options.precedes_count(stock.site),
            );
            (posting.flags).set(PostingFlags::FOLLOWS_COUNTS, options.follows_counts());
            if (operation.observed.recount_causes).contains(Observed::LOST_ATTEMPT_MARK)
                && !options.precedes_count(stock.site)
            {
                posting.flags |= PostingFlags::LOST_ATTEMPT;
            }
        }
        Action::Reconcile { .. } if posting.flags.contains(PostingFlags::HAS_DATE) => {
            occurred_at = Some(timestamp + posting.time_offset)
        }
        Action::EndHandoff(end) => posting.shipment = Some(end.name),
        Action::Count(count) => {
            (posting.counted, occurred_at) = (
                Some(count.counted),
                count.occurred_at.map(|time| timestamp.min(time as i64)),
            );
            posting.flags.set(
                PostingFlags::ORDERED_BY_DATE,
                occurred_at.is_some()
                    && (operation.observed.recount_causes).contains(RecountCauses::CONCURRENT),
            );
            if posting.outcome == OutcomeCode::from_reason(crate::reason::CONCURRENT_COUNT) {
                posting.flags.remove(PostingFlags::NO_EFFECT);
            }
        }
        _ => {}
    }
    posting
        .flags
        .set(PostingFlags::HAS_DATE, occurred_at.is_some());
    posting.flags.set(
        PostingFlags::UNCONFIRMED_CLOCK,
        operation.observed.has_unconfirmed_clock,
    );
    Posting {
        lot: stock.lot,
        type_tag: operation.type_tag,
        nominal_delta,
        count_correction: applied_delta - nominal_delta,
        time_offset: occurred_at.map_or(0, |time| time - timestamp),
        ..posting
    }
}

/// Returns the note and the operator of the batch `bytes`.
pub(crate) fn read_batch_annotations(bytes: &[u8]) -> [Option<&[u8]>; 2] {
    if !matches!(bytes.first(), Some(&tag::BATCH))
        && !kumo_ledger_frozen::formats::Prefix::is_next(bytes)
    {
        return [None; 2];
    }
    let fields = visit_entry::<false>(crate::RULES_VERSION, bytes, |_| {}).unwrap_or_default();
    [tag::NOTE, tag::OPERATOR].map(|expected_tag| {
        crate::names::iter_fields(fields).find_map(|field| match field {
            (tag, Value::Bytes(text)) if tag == expected_tag => Some(text),
            _ => None,
        })
    })
}
