//! The writer's node: it records in a new entry what it sees, and decides whether the precheck refuses it.
//!
//! No other node runs this, so its heuristics may change without a new version of the rules.

mod catalogue;
mod counts;
mod decision;
mod escrow;
mod outflow;
mod policy;
mod shipment;
pub(crate) mod urgent;

use std::collections::BTreeSet;

use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Context, Preparation, Transaction, ViewError, WriterView};

pub(crate) use self::escrow::{
    find_earlier_refusal, names_foreign_protected_stock, takes_protected_stock,
};
pub(crate) use self::policy::is_limited_expiry_date;
use crate::operation::{
    Action, Instance, MovementKind, Observed, ObservedReceipts, Operation, OrderStep, Policy,
    TaskChange, decode_operations, visit_entry,
};
use crate::rows::{Reservation, StockKey, Table, Task};
use crate::rules::Executor;
use crate::tag;

/// Returns a client's entry `bytes` with what each operation sees after the earlier ones of its batch. Malformed bytes
/// stay as they are.
pub(crate) fn prepare_entry(
    bytes: &[u8],
    context: &Context<'_>,
    transaction: &mut dyn Transaction,
    view: WriterView<'_>,
) -> Result<Preparation, ViewError> {
    let mut operations = Vec::with_capacity(1);
    let Ok(batch_fields) = visit_entry::<true>(context.rules_version(), bytes, |operation| {
        operations.push(operation.clone())
    }) else {
        return Ok(Preparation::default());
    };
    let mut preparer = Preparer {
        executor: Executor::new_precheck(context, transaction),
        view,
        output: Vec::with_capacity(2 * bytes.len()),
        repeated_outflows: decision::list_repeated_outflows(&operations),
        reversed_keys: BTreeSet::new(),
        bytes,
    };
    let mut type_value = context.period() as u64 + 1;
    if !batch_fields.is_empty() {
        write_integer(
            &mut preparer.output,
            tag::BATCH,
            std::mem::take(&mut type_value),
        );
        preparer.output.extend_from_slice(batch_fields);
    }
    for operation in operations {
        preparer.prepare_operation(operation, type_value)?;
        // The writer refuses an entry of half that size, and each further decision may embed a long target.
        if preparer.output.len() > 2 * kumo_log::MAX_ENTRY_BYTES {
            return Err(ViewError::RowsTooLarge);
        }
    }
    if let stamps @ [_, ..] = preparer.executor.recorded_protections.as_flattened() {
        write_bytes(&mut preparer.output, tag::PROTECTIONS, stamps);
    }
    Ok(Preparation {
        operation: Some(preparer.output),
        // `writer_revoked` precedes every other reason.
        refusal: preparer
            .executor
            .into_refusal()
            .filter(|_| !context.writer.is_revoked),
    })
}

struct Preparer<'a> {
    executor: Executor<'a>,
    view: WriterView<'a>,
    output: Vec<u8>,
    /// See [`decision::list_repeated_outflows`].
    repeated_outflows: BTreeSet<StockKey<'a>>,
    /// The rows that the entry's reversals have changed, and that had no shortfall before.
    reversed_keys: BTreeSet<Vec<u8>>,
    /// The client's entry.
    bytes: &'a [u8],
}

impl Preparer<'_> {
    fn prepare_operation(
        &mut self,
        operation: Operation<'_>,
        type_value: u64,
    ) -> Result<(), ViewError> {
        // The operation borrows names from these.
        let (completed_bytes, transit, lots, receipts, encoded_hashes);
        let mut target_bytes = Vec::new();
        let input_counter = operation.observed.counter;
        let planned_quantity =
            input_counter.filter(|_| operation.note == Some(crate::escrow::RELEASE_NOTE));
        let mut operation = operation.remove_recorded_fields();
        completed_bytes = self.copy_catalogue_fields(&operation);
        if let Some(bytes) = &completed_bytes
            && let Some(completed) = decode_operations(bytes).unwrap_or_default().pop()
        {
            operation = Operation {
                note: operation.note,
                operator: operation.operator,
                ..completed
            };
        }
        transit = self.copy_shipment_row(&operation.action);
        if let Some((_, value)) = &transit {
            shipment::complete_handoff_end(&mut operation, value);
        }
        let is_statement = self.executor.is_statement(&operation);
        let part = match (&operation.action, &transit) {
            (Action::Move(receipt), Some((slot, _))) => {
                self.executor.find_part(*slot, receipt, &operation)
            }
            _ => None,
        };
        let observed = &mut operation.observed;
        match &mut operation.action {
            Action::Move(movement) => {
                if movement.options.is_first_expiring {
                    lots = self.select_lots(movement, observed)?;
                    outflow::replace_lines(movement, &lots);
                }
                let waybill_instance = (observed.client_instance)
                    .take_if(|_| operation.type_tag == tag::SHIPMENT_RECEIVE);
                let transit_slot = transit.as_ref().map(|&(slot, _)| slot);
                self.check_movement_names(movement, transit_slot, waybill_instance)?;
                if operation.type_tag == tag::SHIPMENT_DISPATCH {
                    self.check_destination(movement);
                }
                self.observe_stock(movement, observed);
                if operation.type_tag == tag::STOCK_ADJUST {
                    self.observe_adjustment(movement, observed);
                }
                if let MovementKind::AcknowledgeLoss(site, _) = movement.kind
                    && self.executor.has_rules_6()
                {
                    receipts = self
                        .executor
                        .encode_open_receipts(movement.lines[0].get_key(site));
                    movement.kind =
                        MovementKind::AcknowledgeLoss(site, ObservedReceipts(&receipts));
                    // Unlike one of rules version 5, it has seen no other receipt.
                    observed.counter = Some(0);
                }
                if let Some((slot, value)) = &transit {
                    let fits_dispatch = part.is_some_and(|part| {
                        let first_period = self.executor.period - 1;
                        part.is_open(
                            self.executor
                                .count_overlapping_receipts(movement, first_period),
                        )
                    });
                    self.observe_shipment(movement, *slot, value, fits_dispatch, observed);
                }
                self.observe_outflows(movement, operation.type_tag, observed)?;
            }
            Action::Count(count) => {
                self.check_stock_names(count.stock)?;
                self.observe_count(count, observed);
            }
            Action::Decide(decision) => {
                let target = self.find_target(decision, &mut target_bytes)?;
                self.observe_decision(decision, target, input_counter, observed)?;
                decision::embed_ended_offers(decision, self.bytes);
            }
            Action::SetPolicy(Policy::SetItem { item, .. }) if is_statement => {
                self.observe_acknowledgement(item, observed)?
            }
            Action::SetPolicy(_) if is_statement => {}
            Action::SetPolicy(Policy::SetItem {
                item,
                row,
                site_hashes,
                ..
            }) if row.is_protected => {
                encoded_hashes = self.observe_protection(item, observed)?;
                *site_hashes = &encoded_hashes;
            }
            Action::SetPolicy(policy) => self.observe_policy(policy, observed)?,
            Action::Reserve {
                reservation,
                stock,
                quantity,
                holder,
            } => {
                // The disposal of a lot that is held under another spelling needs shares. No other outflow can spend them.
                if !self.executor.is_share(reservation, *holder, *stock) {
                    let held_lots = self.load_held_lots(|item| item == stock.item)?;
                    self.check_held_spellings(&held_lots, *stock)?;
                    observed.is_guaranteed = self.needs_own_share(*stock, *quantity)?;
                }
                self.observe_division(*stock, input_counter, observed)?;
            }
            Action::Escrow(action) => {
                self.observe_escrow_action(action, input_counter, observed)?
            }
            Action::ChangeOrder(change) => {
                if let OrderStep::Create { supplier } = change.step {
                    if supplier == change.site {
                        self.executor.reject(crate::reason::UNKNOWN_SITE, || {
                            "`from` equals `site`; give another supplier".into()
                        });
                    }
                    self.check_name(Table::Site, supplier)?;
                    for &(item, _) in &change.lines {
                        self.check_stock_names(StockKey {
                            site: change.site,
                            item,
                            lot: b"",
                        })?;
                    }
                }
            }
            Action::ChangeTask(name, change) => self.observe_task(name, *change, observed),
            Action::ReleaseReservation(name) => {
                self.observe_release(name, planned_quantity, observed);
                self.observe_reservation(name, observed);
            }
            _ => {}
        }
        if self.executor.context.may_be_duplicate && self.executor.has_rules_6() {
            operation.mark_known_duplicate();
        }
        operation.encode(type_value, &mut self.output);
        // A refused operation may be saved, and applied by a later merge, so preparation goes on.
        self.executor.execute_operation(&operation);
        Ok(())
    }

    /// The entry's time, in Unix seconds.
    fn now(&self) -> u64 {
        (self.executor.context.timestamp_ms / 1000)
            .try_into()
            .unwrap_or(0)
    }

    fn observe_task(&mut self, name: &[u8], change: TaskChange<'_>, observed: &mut Observed) {
        let (slot, writer) = (
            self.executor.resolve_row(Table::Task, &[name]),
            self.executor.writer(),
        );
        let may_use_role =
            self.executor.context.writer.is_admin && !matches!(change, TaskChange::Claim);
        observed.counter = (may_use_role && self.executor.has_rules_6()).then_some(0);
        if let Some(Ok(task)) = self.executor.transaction.get(slot).map(Task::decode) {
            observed.counter.take_if(|_| task.owner != Some(writer));
            observed
                .client_instance
                .take_if(|instance| *instance == task.compute_instance());
            observed.instance =
                (!task.is_identified_by(name)).then_some(Instance::Stamp(task.stamp));
        }
    }

    fn observe_reservation(&mut self, name: &[u8], observed: &mut Observed) {
        let slot = self.executor.resolve_row(Table::Reservation, &[name]);
        if let Some(Ok(reservation)) = self.executor.transaction.get(slot).map(Reservation::decode)
        {
            observed
                .client_instance
                .take_if(|instance| *instance == reservation.compute_instance());
            observed.instance = Some(Instance::Stamp(reservation.stamp));
        }
    }
}
