//! Records in an operation what its writer sees.

use kumo_log::field::write_integer;
use kumo_view::Slot;

use super::instance::{
    compute_instance_checksum, compute_stock_checksum, compute_task_instance, has_uuid,
};
use super::shipments::Target;
use super::{Executor, Verdict, decode_row};
use crate::goods::GoodsMovement;
use crate::observed::{Fact, Observed, ObservedHandoff};
use crate::operation::{Count, Operation, write_entry_id};
use crate::rows::{Handoff, Reservation, RowBuffer, Table, Task};
use crate::tag;

impl Executor<'_> {
    /// Appends to `output` the fields that the next operation records. It takes no slot.
    /// `is_stale` says that the row has changed since the client read it for a count.
    pub fn write_observations(
        &mut self,
        operation: &Operation<'_>,
        has_resolution: bool,
        is_stale: bool,
        output: &mut Vec<u8>,
    ) -> Verdict {
        let mut observed = Observed::default();
        if let Operation::Count(count) = operation {
            self.observe_count(count, &mut observed, output)?;
            if is_stale {
                // No row reaches this revision, so the count is concurrent with a movement in every order.
                observed.set(Fact::Revision, crate::MAX_QUANTITY);
            }
        }
        if !self.is_version_2 {
            return Ok(());
        }
        let row = self.find_observed_handoff(operation)?;
        if let Some(row) = &row {
            let handoff = decode_row(Some(row), Handoff::decode)?;
            let is_cancellation = matches!(operation, Operation::CancelHandoff(_));
            observed.set(Fact::Instance, handoff.stamp);
            observed.handoff = Some(ObservedHandoff {
                destination: handoff.route.destination(),
                quantity: handoff.quantity,
                from: is_cancellation.then_some(handoff.route.source.site),
            });
        } else if let Operation::AcceptHandoff(_, acceptance) = operation
            && let Some(route) = acceptance.route
        {
            observed.set_unless_zero(Fact::SiteRevision, self.read_deliveries(route.to)?.1.count);
        }
        if let Some(instance) = self.observe_instance(operation) {
            observed.set(Fact::Instance, instance);
        }
        if let Operation::CorrectConflict(id) = operation {
            let slot = self.resolve_tombstone_slot(*id);
            observed.set_unless_zero(Fact::Revision, self.transaction.get(slot).is_some().into());
        }
        self.observe_movement(operation, has_resolution, &mut observed)?;
        observed.write(output);
        Ok(())
    }

    /// Returns the checksum of the stock, task, handoff or reservation that `operation` names, if there is one.
    pub fn read_instance_checksum(&mut self, operation: &Operation<'_>) -> Option<u64> {
        let (table, name) = match *operation {
            Operation::Count(Count { stock, .. }) => {
                let stock_slot = self.resolve_row(Table::Stock, &stock.names());
                let inflows_slot = self.resolve_row(Table::Inflows, &[stock.site]);
                let row = self.transaction.get(stock_slot).map(RowBuffer::from_slice);
                return compute_stock_checksum(
                    &stock,
                    row.as_deref(),
                    self.transaction.get(inflows_slot),
                );
            }
            Operation::ChangeTask(name, _) => (Table::Task, name),
            Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                (Table::Handoff, name)
            }
            Operation::ReleaseReservation(name) => (Table::Reservation, name),
            _ => (Table::Reservation, operation.withdrawal()?.reservation?),
        };
        let slot = self.resolve_row(table, &[name]);
        compute_instance_checksum(table, self.transaction.get(slot)?)
    }

    /// Appends the fields that a count has under every rules version, and sets the others in `observed`.
    fn observe_count(
        &mut self,
        count: &Count<'_>,
        observed: &mut Observed<'_>,
        output: &mut Vec<u8>,
    ) -> Verdict {
        let balance = self.read_balance(Slot::declared(self.next_slot))?;
        if count.observed_quantity.is_none() {
            write_integer(output, tag::BALANCE, balance.quantity);
        }
        if count.observed_count_id.is_none()
            && let Some(id) = self.read_count_id(Slot::declared(self.next_slot + 1))?
        {
            write_entry_id(output, id);
        }
        observed.set_unless_zero(Fact::SourceCount, balance.count_stamp);
        observed.set(Fact::Revision, balance.revision);
        if balance.revision == 0 {
            observed.set_unless_zero(
                Fact::SiteRevision,
                self.read_inflows(count.stock.site)?
                    .1
                    .get_inflow_count(&count.stock),
            );
        }
        Ok(())
    }

    fn find_observed_handoff(&mut self, operation: &Operation<'_>) -> Verdict<Option<RowBuffer>> {
        let (name, route) = match operation {
            Operation::AcceptHandoff(name, acceptance) => (name, acceptance.route),
            Operation::CancelHandoff(name) => (name, None),
            _ => return Ok(None),
        };
        let (slot, target) = (
            Slot::declared(self.next_slot),
            Target::new(route, Observed::EMPTY),
        );
        Ok(self
            .find_open_handoff(slot, name, target)?
            .map(|(_, row)| row))
    }

    /// Returns the instance of the task or reservation that `operation` names, if there is one.
    fn observe_instance(&mut self, operation: &Operation<'_>) -> Option<u64> {
        let name = match operation {
            Operation::ChangeTask(name, _) => {
                let task =
                    Task::decode(self.transaction.get(Slot::declared(self.next_slot))?).ok()?;
                // The claim carried the checksum, and only the owner can go on.
                let is_identified =
                    task.owner == Some(self.writer) && !self.is_admin && has_uuid(name);
                return (!is_identified).then(|| compute_task_instance(name, &task));
            }
            Operation::ReleaseReservation(name) => name,
            _ => operation.withdrawal()?.reservation?,
        };
        let slot = self.resolve_row(Table::Reservation, &[name]);
        Some(Reservation::decode(self.transaction.get(slot)?).ok()?.stamp)
    }

    fn observe_movement<'a>(
        &mut self,
        operation: &Operation<'a>,
        has_resolution: bool,
        observed: &mut Observed<'a>,
    ) -> Verdict {
        let Some(movement) = GoodsMovement::from_operation(operation, observed) else {
            return Ok(());
        };
        if let Some(stock) = movement.debited {
            let slot = self.resolve_row(Table::Stock, &stock.names());
            let balance = self.read_balance(slot)?;
            observed.set_unless_zero(Fact::SourceCount, balance.count_stamp);
            let reservation = operation
                .withdrawal()
                .and_then(|withdrawal| withdrawal.reservation);
            if reservation.is_some() && balance.quantity < movement.quantity {
                observed.set(Fact::Shortage, movement.quantity - balance.quantity);
            }
        }
        if let Some(stock) = movement.credited {
            let slot = self.resolve_row(Table::Stock, &stock.names());
            let balance = self.read_balance(slot)?;
            observed.set_unless_zero(Fact::DestinationCount, balance.count_stamp);
            observed.set_unless_zero(Fact::Shortfall, balance.shortfall);
            if has_resolution && matches!(operation, Operation::Adjust(..)) {
                observed.set(Fact::Revision, balance.revision);
            }
        }
        Ok(())
    }
}
