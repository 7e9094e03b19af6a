//! Measures what entries write off, and whether they override a protection.
//!
//! A write-off takes goods out of stock and transit without issuing them. No gain offsets one.
//! It is the greater of what an operation states, which a merge may apply, and of what it does to the present view.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger::audit::{PrunedTargets, TargetSearch, update_observed_quantities};
use kumo_ledger::operation::{
    Action, Amendment, Count, Decision, DecisionKind, HandoffEnd, Line, Movement, MovementKind,
    MovementOptions, Operation, Target, decode_operations,
};
use kumo_ledger::rows::{DecisionRow, StockKey, StockRow, Table, TransitRow, decode_record};
use kumo_ledger::{GoodsTrial, has_earlier_rules, query, tag};
use kumo_log::EntryId;
use kumo_node::Node;
use kumo_view::{Conflict, Rows, ViewError, ViewKind, ViewReader, Writer};

use crate::error::ApiResult;
use crate::work::Cost;

/// The write-off of an operation whose effect depends on entries that the view lacks.
pub const UNKNOWN_QUANTITY: u64 = u64::MAX;

/// What the entries of one request do that a supervisor may have to approve.
#[derive(Default)]
pub struct Assessment {
    /// The most units that they write off, of all items together.
    pub quantity: u64,
    pub overrides_protection: bool,
    /// The entries that contribute to the other fields.
    pub entry_indexes: BTreeSet<usize>,
}

/// `has_precheck` says that the write is refused if the view rejects it.
pub async fn assess_entries(
    node: &Node,
    mut entries: Vec<Vec<u8>>,
    has_precheck: bool,
) -> ApiResult<Assessment> {
    let reader =
        (node.read_stored_view(ViewKind::Latest)).ok_or(kumo_node::RequestError::CatchingUp)?;
    let (entries, ids) = Cost::Write
        .run({
            let reader = reader.clone();
            move || {
                // The write does the same, so a backdated count is compared with the balance at its time.
                update_observed_quantities(&mut entries, &reader)?;
                let ids = list_pruned_candidates(&entries, &reader)?;
                Ok((entries, ids))
            }
        })
        .await?;
    let pruned_targets = match ids.is_empty() {
        true => PrunedTargets::new(),
        // Without a hub, the quantity of such a decision is unknown.
        false => (node.search_history(&reader, TargetSearch { ids }).await).unwrap_or_default(),
    };
    let (key, timestamp_ms) = (node.public_key(), node.read_wall_clock_ms());
    Cost::Write
        .run(move || {
            let writer = Writer::from_chain(reader.chain(), key, reader.chain().checkpoint_count());
            let needs_trial = !has_earlier_rules(&reader)
                && (entries.iter())
                    .flat_map(|bytes| decode_operations(bytes).unwrap_or_default())
                    .any(|operation| may_lose_unstated_goods(&operation));
            let assessor = Assessor {
                reader: &reader,
                pruned_targets: &pruned_targets,
                trial: needs_trial
                    .then(|| GoodsTrial::new(&reader, &writer, &pruned_targets, timestamp_ms)),
                issued_quantity: 0,
                has_precheck,
                has_moved_goods: false,
                has_counted: false,
                surpluses: BTreeMap::new(),
                overrides_protection: false,
                dispatch_increase: 0,
                receipt_loss: 0,
            };
            assessor.assess_entries(&entries)
        })
        .await
}

/// Returns the targets of the decisions in `entries` that are no open conflicts. Those have their operation in a row.
fn list_pruned_candidates(entries: &[Vec<u8>], reader: &ViewReader) -> ApiResult<Vec<EntryId>> {
    let mut ids = BTreeSet::new();
    for operation in entries
        .iter()
        .flat_map(|bytes| decode_operations(bytes).unwrap_or_default())
    {
        if let Action::Decide(Decision { id, .. }) = operation.action
            && reader.get(&Conflict::encode_key(id))?.is_none()
        {
            ids.insert(id);
        }
    }
    Ok(Vec::from_iter(ids))
}

/// Whether the rules may derive a loss from `operation`, through a closure, a short receipt or a count that includes it.
fn may_lose_unstated_goods(operation: &Operation<'_>) -> bool {
    match &operation.action {
        Action::Move(movement) => matches!(movement.kind, MovementKind::Receipt(_)),
        action => matches!(
            action,
            Action::EndHandoff(_) | Action::JoinReceipt { .. } | Action::Decide(_)
        ),
    }
}

/// Sums the lines of the issues in `operations`.
fn sum_issues(operations: &[Operation<'_>]) -> u64 {
    let mut sum = 0u64;
    for operation in operations {
        if let (Action::Move(movement), tag::STOCK_ISSUE) = (&operation.action, operation.type_tag)
        {
            sum = (movement.lines.iter()).fold(sum, |sum, line| sum.saturating_add(line.quantity));
        }
    }
    sum
}

/// What `line` adds to the goods in stock and in transit, other than by an issue.
fn compute_gain(type_tag: u8, movement: &Movement<'_>, line: &Line<'_>) -> i64 {
    let quantity = line.quantity as i64;
    match (movement.kind, movement.source) {
        (MovementKind::Receipt(_), _) => quantity - line.expected as i64,
        // It removes a loss from the list that headquarters follows up.
        (MovementKind::AcknowledgeLoss(..), _) => -quantity,
        (MovementKind::Stock, None) => quantity,
        (MovementKind::Stock, Some(_)) if type_tag == tag::STOCK_ADJUST => -quantity,
        _ => 0,
    }
}

/// Sums the losses of the lines of `operations`. With the `sign` -1, it sums those of their reversal.
fn sum_losses(operations: &[Operation<'_>], sign: i64) -> u64 {
    let mut sum = 0u64;
    for operation in operations {
        if let Action::Move(movement) = &operation.action {
            for line in movement.lines.iter() {
                let loss = -sign * compute_gain(operation.type_tag, movement, line);
                sum = sum.saturating_add(loss.max(0) as u64);
            }
        }
    }
    sum
}

fn convert_name(name: &[u8]) -> &str {
    str::from_utf8(name).unwrap_or_default()
}

struct Assessor<'a> {
    reader: &'a ViewReader,
    pruned_targets: &'a PrunedTargets,
    trial: Option<GoodsTrial<'a>>,
    /// What the present decision issues.
    issued_quantity: u64,
    has_precheck: bool,
    /// Whether an earlier operation of the request may have changed the rows that `reader` shows.
    has_moved_goods: bool,
    /// Whether the request has had a count.
    has_counted: bool,
    /// By row, what its last count has found too much, less the late records of the request.
    surpluses: BTreeMap<Vec<u8>, u64>,
    /// Whether the present entry does so.
    overrides_protection: bool,
    /// What amendments add to dispatches that have arrived. A short receipt then loses that too.
    dispatch_increase: u64,
    /// The losses that amendments add to receipts. The draft of an amendment states the increase again that way.
    receipt_loss: u64,
}

impl Assessor<'_> {
    fn assess_entries(mut self, entries: &[Vec<u8>]) -> ApiResult<Assessment> {
        let mut assessment = Assessment::default();
        for (index, bytes) in entries.iter().enumerate() {
            let (mut quantity, earlier_increase) = (0u64, self.dispatch_increase);
            for operation in decode_operations(bytes).unwrap_or_default() {
                quantity = quantity.saturating_add(self.measure_write_off(index, &operation)?);
                self.has_moved_goods |= matches!(
                    operation.action,
                    Action::Move(_)
                        | Action::EndHandoff(_)
                        | Action::JoinReceipt { .. }
                        | Action::Decide(_)
                );
            }
            let overrides_protection = std::mem::take(&mut self.overrides_protection);
            if quantity > 0 || overrides_protection || self.dispatch_increase > earlier_increase {
                assessment.entry_indexes.insert(index);
            }
            assessment.quantity = assessment.quantity.saturating_add(quantity);
            assessment.overrides_protection |= overrides_protection;
        }
        let implied_loss = self.dispatch_increase.saturating_sub(self.receipt_loss);
        assessment.quantity = assessment.quantity.saturating_add(implied_loss);
        Ok(assessment)
    }

    /// Adds to what `operation` states any further decrease of goods in the trial.
    fn measure_write_off(
        &mut self,
        entry_index: usize,
        operation: &Operation<'_>,
    ) -> ApiResult<u64> {
        let earlier_increase = self.dispatch_increase;
        let stated_quantity = self.measure_operation(operation)?;
        let other_quantity = std::mem::take(&mut self.issued_quantity)
            .saturating_add(self.dispatch_increase - earlier_increase);
        let decrease = match &mut self.trial {
            Some(trial) => trial.measure_decrease(entry_index, operation)?,
            None => 0,
        };
        Ok(match may_lose_unstated_goods(operation) {
            true => stated_quantity.max(decrease.saturating_sub(other_quantity)),
            false => stated_quantity,
        })
    }

    fn measure_operation(&mut self, operation: &Operation<'_>) -> ApiResult<u64> {
        match &operation.action {
            // Its goods may be from recorded fields, which the node replaces.
            Action::Move(movement)
                if matches!(
                    operation.type_tag,
                    tag::HANDOFF_ACCEPT | tag::HANDOFF_CANCEL
                ) =>
            {
                let is_cancellation = operation.type_tag == tag::HANDOFF_CANCEL;
                let name = movement
                    .shipment()
                    .map_or(&[][..], |shipment| shipment.name);
                let (line, options) = (&movement.lines[0], movement.options);
                let end = HandoffEnd {
                    name,
                    is_cancellation,
                    quantity: (!is_cancellation).then_some(line.quantity),
                    destination: None,
                    options,
                };
                Ok(match self.measure_handoff_end(operation, &end)? {
                    Some(loss) => loss,
                    None if options.is_additional || is_cancellation => {
                        self.measure_movement(operation.type_tag, movement)?
                    }
                    // An early acceptance loses whatever its dispatch turns out to have more.
                    None => UNKNOWN_QUANTITY,
                })
            }
            Action::Move(movement) => {
                self.overrides_protection |= movement.options.overrides_escrow;
                self.measure_movement(operation.type_tag, movement)
            }
            Action::EndHandoff(end) => {
                let loss = self.measure_handoff_end(operation, end)?;
                Ok(loss
                    .unwrap_or_else(|| end.quantity.map_or(0, |_| self.measure_missing_subject())))
            }
            Action::Count(count) => {
                self.has_counted = true;
                self.measure_count(count)
            }
            Action::Decide(decision) => self.measure_decision(decision),
            _ => Ok(0),
        }
    }

    fn measure_movement(&mut self, type_tag: u8, movement: &Movement<'_>) -> ApiResult<u64> {
        let mut sum = 0u64;
        for line in movement.lines.iter() {
            let loss = (-compute_gain(type_tag, movement, line)).max(0) as u64;
            sum = sum.saturating_add(loss + self.measure_late_arrival(movement, line)?);
        }
        Ok(sum)
    }

    /// Goods that arrived before the last count leave their source, and add nothing. They are lost unless it found them.
    fn measure_late_arrival(&mut self, movement: &Movement<'_>, line: &Line<'_>) -> ApiResult<u64> {
        let Some(destination) = movement.destination else {
            return Ok(0);
        };
        let (key, options) = (line.get_key(destination), &movement.options);
        let taken_quantity = match (movement.kind, movement.source) {
            (MovementKind::Receipt(_), _) => line.quantity.min(line.expected),
            (_, Some(source)) if !self.precedes_count(options, line.get_key(source))? => {
                line.quantity
            }
            _ => return Ok(0),
        };
        if self.has_counted
            && (options.occurred_at.is_some() || options.precedes_count(destination))
        {
            return Ok(taken_quantity);
        }
        if !self.precedes_count(options, key)? {
            return Ok(0);
        }
        let [site, item, lot] = key.names().map(convert_name);
        let variance = query::get_stock(self.reader, site, item, lot)?.count_variance;
        let surplus = (self.surpluses.entry(Table::Stock.encode_key(&key.names())))
            .or_insert(variance.max(0) as u64);
        let found_quantity = taken_quantity.min(*surplus);
        *surplus -= found_quantity;
        Ok(taken_quantity - found_quantity)
    }

    /// Whether the last count of the row `key` includes a movement with `options`.
    fn precedes_count(&self, options: &MovementOptions<'_>, key: StockKey<'_>) -> ApiResult<bool> {
        let Some(time) = options
            .occurred_at
            .filter(|_| !has_earlier_rules(self.reader))
        else {
            return Ok(options.precedes_count(key.site));
        };
        let value = self.reader.get(&Table::Stock.encode_key(&key.names()))?;
        let row =
            StockRow::decode(value.as_deref().unwrap_or_default()).map_err(ViewError::from)?;
        Ok(options.precedes_count(key.site) || row.counted_at() > Some(time))
    }

    /// Returns the greatest loss of the open lines that `end` may select, if there are any.
    fn measure_handoff_end(
        &mut self,
        operation: &Operation<'_>,
        end: &HandoffEnd<'_>,
    ) -> ApiResult<Option<u64>> {
        let may_lose_goods = end.quantity.is_some()
            || end.options.occurred_at.is_some()
            || end.options.before_count.is_some();
        if may_lose_goods && self.has_moved_goods {
            return Ok(Some(UNKNOWN_QUANTITY));
        }
        if has_earlier_rules(self.reader) {
            let request = query::PageRequest {
                after: None,
                limit: usize::MAX,
            };
            let handoffs = query::list_handoffs(self.reader, request)?.items;
            let handoff = handoffs
                .iter()
                .find(|handoff| handoff.handoff.as_bytes() == end.name);
            return Ok(handoff.map(|handoff| {
                handoff
                    .quantity
                    .saturating_sub(end.quantity.unwrap_or(u64::MAX))
            }));
        }
        let Some(value) = self.reader.get(&Table::Transit.encode_key(&[end.name]))? else {
            return Ok(None);
        };
        let row = TransitRow::decode(&value).map_err(ViewError::from)?;
        let instance = operation.observed.client_instance;
        let mut lines = Vec::from_iter(row.open_lines());
        lines.retain(|line| instance.is_none_or(|instance| instance == row.compute_instance(line)));
        let mut max_loss = None;
        for line in lines {
            max_loss = max_loss.max(Some(
                self.measure_movement(operation.type_tag, &end.build_receipt(*line))?,
            ));
        }
        Ok(max_loss)
    }

    /// Without the precheck, the operation is saved, and may apply once its subject has arrived.
    fn measure_missing_subject(&self) -> u64 {
        match self.has_precheck && !self.has_moved_goods {
            true => 0,
            false => UNKNOWN_QUANTITY,
        }
    }

    fn is_in_transit(&self, name: &[u8], goods: &Line<'_>) -> ApiResult<bool> {
        let shipments = query::get_shipments(self.reader, convert_name(name))?;
        let mut lines = shipments.iter().flat_map(|shipment| &shipment.lines);
        Ok(
            lines
                .any(|line| [goods.item, goods.lot] == [line.item.as_bytes(), line.lot.as_bytes()]),
        )
    }

    /// The ledger first applies the variance from the observed balance, and a reconcile may then replace the present one.
    fn measure_count(&self, count: &Count<'_>) -> ApiResult<u64> {
        if self.has_moved_goods {
            return Ok(UNKNOWN_QUANTITY);
        }
        let [site, item, lot] =
            [count.stock.site, count.stock.item, count.stock.lot].map(convert_name);
        let observed_quantity = count.observed_balance.unwrap_or(0).max(0) as u64;
        let quantity = query::get_stock(self.reader, site, item, lot)?.quantity;
        Ok(quantity
            .max(observed_quantity)
            .saturating_sub(count.counted))
    }

    fn measure_decision(&mut self, decision: &Decision<'_>) -> ApiResult<u64> {
        let (id, conflict_key) = (decision.id, Conflict::encode_key(decision.id));
        let conflict_row = self.reader.get(&conflict_key)?;
        let bytes = match (&conflict_row, decision.kind) {
            // The goods of an open conflict are not in the ledger.
            (Some(_), DecisionKind::Resolve | DecisionKind::Reverse) if !self.has_moved_goods => {
                return Ok(0);
            }
            (Some(row), _) => Conflict::decode(&conflict_key, row)
                .map_err(ViewError::from)?
                .operation
                .to_vec(),
            (None, _) => match (self.reader.read_operation(id), self.pruned_targets.get(&id)) {
                (Ok(Some(entry)), _) => entry.bytes,
                (Ok(None), _) => return Ok(self.measure_missing_subject()),
                (Err(_), Some(entry)) => entry.bytes.clone(),
                (Err(ViewError::Pruned(_)), None) => return Ok(UNKNOWN_QUANTITY),
                (Err(error), None) => return Err(error.into()),
            },
        };
        let mut target = Target::from_entry(&bytes);
        if let Some(value) = self.reader.get(&DecisionRow::encode_key(id))? {
            let row: DecisionRow = decode_record(&value).map_err(ViewError::from)?;
            target.apply_amendments(&row.amended_lines);
        }
        Ok(match &decision.kind {
            DecisionKind::Correct => {
                self.issued_quantity = sum_issues(&target.operations);
                sum_losses(&target.operations, 1)
            }
            DecisionKind::Resolve | DecisionKind::Reverse => sum_losses(&target.operations, -1),
            DecisionKind::Amend(amendment) => self.measure_amendment(amendment, &target)?,
        })
    }

    fn measure_amendment(
        &mut self,
        amendment: &Amendment<'_>,
        target: &Target<'_>,
    ) -> ApiResult<u64> {
        let Some(target_line) = target.find_line(amendment) else {
            return Ok(0);
        };
        let (movement, type_tag) = (
            &target_line.movement,
            target.operations[target_line.operation_index].type_tag,
        );
        let (line, amended_line) = (
            movement.lines[0],
            amendment.build_movement(movement).lines[0],
        );
        let loss = compute_gain(type_tag, movement, &line)
            - compute_gain(type_tag, movement, &amended_line);
        let (loss, increase) = (
            loss.max(0) as u64,
            amended_line.quantity.saturating_sub(line.quantity),
        );
        // The greater outflow keeps the target's `override_escrow`.
        self.overrides_protection |= increase > 0 && movement.options.overrides_escrow;
        match movement.kind {
            _ if type_tag == tag::STOCK_ISSUE => self.issued_quantity = increase,
            MovementKind::Receipt(_) => self.receipt_loss = self.receipt_loss.saturating_add(loss),
            MovementKind::Dispatch(shipment) if !self.is_in_transit(shipment.name, &line)? => {
                self.dispatch_increase = self.dispatch_increase.saturating_add(increase)
            }
            _ => {}
        }
        Ok(loss)
    }
}
