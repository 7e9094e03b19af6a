//! Embeds the target of a decision.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger_frozen::query::EndedOffers;
use kumo_view::{Conflict, Reason, ViewError};

use super::Preparer;
use crate::operation::{
    Action, Decision, DecisionKind, Movement, Observed, ObservedDecisions, Operation, Posting,
    Target, TargetLine, decode_operations,
};
use crate::reason::NOT_FOUND;
use crate::rows::{ConflictTime, DecisionRow, RecountCauses, StockKey, Table, decode_record};
use crate::{MAX_LIST_LENGTH, tag};

/// Beyond this size, a correction does not embed its conflict. It leaves room for the other fields of 1,000 decisions.
const MAX_EMBEDDING_BYTES: usize = crate::MAX_OPERATION_BYTES - (64 << 10);

fn list_postings<'a>(operations: &[Operation<'a>]) -> impl Iterator<Item = Posting<'a>> {
    let movements = operations
        .iter()
        .filter_map(|operation| match &operation.action {
            Action::Move(movement) => Some(movement),
            _ => None,
        });
    movements.flat_map(Movement::postings)
}

/// Returns the rows from which a batch takes goods, if it resolves a conflict and so may repeat its movements.
pub(super) fn list_repeated_outflows<'a>(operations: &[Operation<'a>]) -> BTreeSet<StockKey<'a>> {
    if operations
        .iter()
        .all(|operation| operation.type_tag != tag::CONFLICT_RESOLVE)
    {
        return BTreeSet::new();
    }
    list_postings(operations)
        .filter(|posting| posting.delta < 0)
        .map(|posting| posting.key)
        .collect()
}

/// Appends to the target of a correction the offers that were found in history for its ends of handoffs, and attached
/// to the client's entry `bytes`.
pub(super) fn embed_ended_offers<'a>(decision: &mut Decision<'a>, bytes: &'a [u8]) {
    let Some(Target { operations, .. }) = decision
        .target
        .as_mut()
        .filter(|_| decision.kind == DecisionKind::Correct)
    else {
        return;
    };
    let get_name = |operation: &Operation<'a>| match operation.action {
        Action::EndHandoff(end) => Some(end.name),
        _ => None,
    };
    let names: BTreeSet<_> = operations.iter().filter_map(get_name).collect();
    if !names.is_empty() {
        let offers = BTreeSet::from_iter(EndedOffers::list_attached_offers(bytes))
            .into_iter()
            .flat_map(decode_operations)
            .flatten();
        operations.extend(offers.filter(|offer| {
            matches!(&offer.action, Action::Move(movement)
            if movement.shipment().is_some_and(|shipment| names.contains(shipment.name)))
        }));
        operations.truncate(MAX_LIST_LENGTH);
    }
}

impl Preparer<'_> {
    /// A client's own correction may adjust a row only to let its repeated outflow pass, which adds no goods.
    pub(super) fn observe_adjustment(&self, adjustment: &Movement<'_>, observed: &mut Observed) {
        if adjustment
            .postings()
            .any(|posting| posting.delta > 0 && self.repeated_outflows.contains(&posting.key))
        {
            observed.recount_causes |= RecountCauses::SHORTFALL;
        }
    }

    /// Whether correcting `target` takes more than a row has, and no conflict could supply that.
    fn leaves_shortfall(&mut self, target: &Target<'_>) -> bool {
        let mut deltas = BTreeMap::<_, i64>::new();
        for posting in list_postings(&target.operations) {
            let delta = deltas.entry(posting.key).or_default();
            *delta = delta.saturating_add(posting.delta);
        }
        deltas.into_iter().any(|(key, delta)| {
            let row = self.executor.find_stock(key);
            delta < 0 && row.balance.saturating_add(delta) < 0 && !row.has_rejected_inflow
        })
    }

    /// Returns the entry that `decision` means, which has no operations if the writer cannot decide it. It borrows `buffer`.
    pub(super) fn find_target<'b>(
        &mut self,
        decision: &Decision<'b>,
        buffer: &'b mut Vec<u8>,
    ) -> Result<Target<'b>, ViewError> {
        let (id, key) = (decision.id, Conflict::encode_key(decision.id));
        let decode_target = |bytes: Vec<u8>, timestamp_ms: Option<i64>| {
            let buffer = buffer;
            *buffer = bytes;
            let target = Target::from_entry(buffer);
            timestamp_ms
                .into_iter()
                .fold(target, Target::with_timestamp)
        };
        let slot = self.executor.transaction.resolve_key(&key);
        if let Some(value) = self.executor.transaction.get(slot) {
            let bytes = Conflict::decode(&key, value)?.operation.to_vec();
            let slot = (self.executor.transaction).resolve_key(&ConflictTime::encode_key(id));
            let value = self.executor.transaction.get(slot);
            let timestamp_ms = match value.map(decode_record::<ConflictTime>).transpose()? {
                Some(row) => Some(row.timestamp_ms),
                None if Target::from_entry(&bytes).operations.is_empty() => None,
                // The conflict precedes rules version 6.
                None => {
                    ((self.view.read_operation)(id).ok().flatten()).map(|entry| entry.timestamp_ms)
                }
            };
            return Ok(decode_target(bytes, timestamp_ms));
        }
        if matches!(decision.kind, DecisionKind::Correct | DecisionKind::Resolve) {
            return Ok(Target::from_entry(&[]));
        }
        let entry = (self.view.read_operation)(id);
        if matches!(&entry, Ok(Some(entry)) if entry.outcome.reason() == Some(Reason::DUPLICATE)) {
            self.executor.reject(NOT_FOUND, || {
                format!(
                    "entry {id} is a `duplicate` of another attempt of its request, which may still count; \
                     reverse or amend that entry instead"
                )
            });
        }
        let target = match entry {
            Ok(Some(entry))
                if entry.outcome.is_applied() || self.find_decision_row(decision).is_some() =>
            {
                Ok(decode_target(entry.bytes, Some(entry.timestamp_ms)))
            }
            Ok(Some(_)) => Err("is rejected"),
            Ok(None) => Err("is not in this node's view"),
            // The node's check of the write has replaced any target of the client by that of a hub.
            Err(ViewError::Pruned(_)) => (decision.target.clone()).ok_or(
                "is no longer stored on this node; reach a hub, or reverse or amend it on a hub",
            ),
            Err(error) => return Err(error),
        };
        let is_handoff_end =
            |operation: &Operation<'_>| matches!(operation.action, Action::EndHandoff(_));
        let problem = match target {
            Ok(target) if target.operations.is_empty() => "neither moves nor counts goods",
            Ok(target) if target.operations.iter().any(is_handoff_end) => {
                "does not record the route of its handoff; adjust the stock instead"
            }
            Ok(target) => return Ok(target),
            Err(problem) => problem,
        };
        self.executor
            .reject(NOT_FOUND, || format!("entry {id} {problem}"));
        Ok(Target::from_entry(&[]))
    }

    /// `embedded_count` is the checkpoint count of a target that a hub has sent.
    pub(super) fn observe_decision<'b>(
        &mut self,
        decision: &mut Decision<'b>,
        mut target: Target<'b>,
        embedded_count: Option<u64>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        let target_length: usize = (target.operations.iter())
            .map(|operation| operation.fields.len() + 2)
            .sum();
        // A correction without its target still finds an open conflict. A void needs its rows if that is closed.
        let has_room = decision.kind != DecisionKind::Correct
            || self.output.len() + target_length <= MAX_EMBEDDING_BYTES;
        decision.target = (has_room && !target.operations.is_empty()).then(|| target.clone());
        let row = self.find_decision_row(decision);
        row.iter()
            .for_each(|row| target.apply_amendments(&row.amended_lines));
        // A concurrent receipt would otherwise hide that the shelf had unrecorded goods.
        if decision.kind == DecisionKind::Correct && has_room && self.leaves_shortfall(&target) {
            observed.recount_causes |= RecountCauses::SHORTFALL;
        }
        if decision.kind == DecisionKind::Reverse {
            for Posting { key, .. } in list_postings(&target.operations) {
                if self.executor.find_stock(key).balance >= 0 {
                    self.reversed_keys
                        .insert(Table::Stock.encode_key(&key.names()));
                }
            }
        }
        observed.counter = row.map(|row| row.decision_count);
        if self.executor.has_rules_6() {
            let periods = &self.executor.context.writer.periods;
            let find_checkpoint_count = || match (self.view.read_operation)(decision.id) {
                Err(ViewError::Pruned(_)) => embedded_count.filter(|_| {
                    matches!(
                        decision.kind,
                        DecisionKind::Reverse | DecisionKind::Amend(_)
                    )
                }),
                result => Some(result.ok()??.checkpoint_count),
            };
            let follows_gaps = periods.is_period_outdated(target.writer_period)
                && find_checkpoint_count().is_some_and(|count| !periods.is_outdated(count));
            let has_unique_receipts = decision.kind == DecisionKind::Correct
                && self.has_unique_receipts(decision.id, &target);
            let decisions = ObservedDecisions {
                has_unique_receipts,
                decision_count: observed.counter.unwrap_or(0),
                follows_gaps,
                dispatch_stamp: match &decision.kind {
                    DecisionKind::Amend(amendment) if amendment.is_of_part() => (target
                        .find_line(amendment))
                    .and_then(|line| self.find_dispatch_stamp(&line.movement)),
                    _ => None,
                },
            };
            observed.instance = (follows_gaps
                || has_unique_receipts
                || matches!(decision.kind, DecisionKind::Amend(_)))
            .then(|| decisions.to_instance());
        }
        if let DecisionKind::Amend(amendment) = &decision.kind
            && let Some(TargetLine { movement, .. }) = target.find_line(amendment)
        {
            let line = &movement.lines[0];
            observed.counter = Some(line.quantity);
            if let Some(outflow) = movement.get_outflow(line)
                && amendment.quantity > Some(line.quantity)
                && !movement.options.overrides_escrow
            {
                self.check_spender(outflow.key, None, true, true)?;
            }
        }
        Ok(())
    }

    fn find_decision_row(&mut self, decision: &Decision<'_>) -> Option<DecisionRow> {
        let slot = self
            .executor
            .transaction
            .resolve_key(&DecisionRow::encode_key(decision.id));
        self.executor.read_decision_row(slot)
    }
}
