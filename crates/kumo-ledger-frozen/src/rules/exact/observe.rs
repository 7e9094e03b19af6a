//! Records in an entry what its writer sees.

use kumo_log::codec;
use kumo_log::field::write_integer;
use kumo_view::{KeyList, Reason};

use super::closing::OfferBuffer;
use super::import::ImportTracker;
use super::offer::{Offer, Waybill};
use super::repetition::Repetitions;
use super::{ExactExecutor, Report};
use crate::goods::GoodsMovement;
use crate::identity::Identity;
use crate::observed::{Fact, Observed, ObservedHandoff};
use crate::operation::{
    Acceptance, Count, Operation, visit_encoded_operations, visit_operations, write_entry_id,
};
use crate::prefix::{ObservedState, Prefix};
use crate::rows::{Reservation, Table, Task, encode_integer};
use crate::rules::{Mode, Verdict, check_reserved_withdrawal, declare_keys, decode_row, ensure};
use crate::tag;

impl ExactExecutor<'_, '_> {
    /// Returns a client's entry `bytes` with what each operation sees after the earlier ones of its batch. It
    /// fails if the entry is malformed or has recorded fields other than the ended offers of a correction
    /// and the mark of a late offer.
    pub fn prepare_entry(&mut self, bytes: &[u8]) -> Verdict<Vec<u8>> {
        let (prefix, bytes) = Prefix::split_entry(bytes)?;
        let (mut client_prefix, mut imports) = (prefix, ImportTracker::default());
        let conflict_rows = self.read_resolved_conflicts(bytes).unwrap_or_default();
        let repetitions = Repetitions::match_operations(bytes, &conflict_rows).unwrap_or_default();
        let (mut prepared, mut states, mut keys) = (Vec::new(), Vec::new(), KeyList::default());
        let (mut index, mut copied_length) = (0, 0);
        visit_encoded_operations::<true, Reason>(bytes, true, |operation, observed, range| {
            ensure(!observed.has_recorded_field(), Reason::MALFORMED)?;
            let client_state = client_prefix.take_state()?;
            ensure(
                client_state.is_none()
                    || self.base.is_version_4
                    || matches!(operation, Operation::CorrectConflict(_)),
                Reason::MALFORMED,
            )?;
            let instance = observed.get(Fact::UnmatchedInstance);
            let instance_length = instance.map_or(0, |instance| {
                1 + encode_integer(instance, &mut [0; _]).len()
            });
            let start = prepared.len() + range.start - copied_length;
            prepared.extend_from_slice(&bytes[copied_length..range.end - instance_length]);
            copied_length = range.end;
            let imported_row = imports.find_imported_row(operation);
            let state = self.observe_operation(
                operation,
                imported_row.is_some(),
                instance,
                client_state.unwrap_or_default(),
                !conflict_rows.is_empty(),
                &mut prepared,
            )?;
            if range.start > 0 {
                self.base.next_slot = keys.len();
                // A rejected operation may be saved, and applied by a later merge, so preparation goes on.
                let _ = visit_operations::<false, Reason>(
                    &prepared[start..],
                    |operation, &observed| {
                        let observed =
                            &observed.with_state(codec::decode("observed state", &state).ok());
                        let report = Report {
                            id: prefix.compute_identity(self.base.id, index),
                            observed,
                            mode: Mode::Normal,
                        };
                        if let Some(stock) = &imported_row {
                            self.begin_import(stock, report)?;
                        }
                        self.execute_in_entry(operation, report, index, &repetitions)
                    },
                );
                declare_keys(operation, &mut keys);
            }
            states.extend(state);
            index += 1;
            Ok(())
        })?;
        prepared.extend_from_slice(&bytes[copied_length..]);
        Ok(Prefix {
            states: Some(&states),
            ..prefix
        }
        .encode_entry(&prepared))
    }

    /// Appends to `output` the fields that follow `operation`, and returns its encoded [`ObservedState`].
    fn observe_operation(
        &mut self,
        operation: &Operation<'_>,
        is_import: bool,
        client_instance: Option<u64>,
        client_state: ObservedState<'_>,
        has_resolution: bool,
        output: &mut Vec<u8>,
    ) -> Verdict<Vec<u8>> {
        let (conflict_keys, buffer) = (
            self.observe_conflict_keys(operation)?,
            self.observe_offer(operation)?,
        );
        let aliased_name = self.find_aliased_name(operation)?;
        let mut observed = Observed::default();
        let mut state = ObservedState {
            names: &conflict_keys,
            ..ObservedState::default()
        };
        if let Some(instance) = client_instance
            .filter(|&instance| self.base.read_instance_checksum(operation) != Some(instance))
        {
            observed.set(Fact::UnmatchedInstance, instance);
        }
        let mut waybill = None;
        match (operation, &buffer) {
            (Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name), Some(buffer)) => {
                let offer = buffer.decode_offer()?;
                let (route, quantity) = (offer.handoff.route, offer.handoff.quantity);
                observed.set(Fact::Instance, 0);
                observed.handoff = Some(ObservedHandoff {
                    destination: route.destination(),
                    quantity,
                    from: Some(route.source.site),
                });
                (state.instance, waybill) =
                    (Some(offer.compute_identity()), Some(offer.get_waybill()));
                state.is_settled = !self.has_other_open_offer(offer)?
                    && !self.read_waybill(offer.get_waybill())?.may_hide_delivery
                    && !self.matches_earlier_offer(offer, operation)?;
                if offer.name != *name {
                    state.names = offer.name;
                }
            }
            (Operation::AcceptHandoff(name, acceptance), None) => {
                state.names = aliased_name.as_deref().unwrap_or_default();
                let name = aliased_name.as_deref().unwrap_or(name);
                waybill = acceptance.route.map(|route| Waybill { name, route });
                if let Some(waybill) = waybill {
                    state.source_counts = self.read_offered_routes(waybill)?.1.steps;
                }
            }
            (Operation::OfferHandoff(name, transfer), _) => {
                waybill = Some(Waybill {
                    name,
                    route: transfer.route(),
                })
            }
            (Operation::Count(count), _) => self.observe_count(count, &mut state, output)?,
            (Operation::CorrectConflict(id), _) => {
                state.names = client_state.names;
                state.is_settled = self.base.read_tombstone(*id)?.is_some()
            }
            (Operation::ChangeTask(name, _), _) => {
                let slot = self.base.resolve_row(Table::Task, &[name]);
                let task = decode_row(self.base.transaction.get(slot), Task::decode);
                state.instance = task.ok().map(|task| task.compute_identity());
            }
            _ => {}
        }
        if let Some(waybill) = waybill {
            state.history = self.read_waybill(waybill)?.history;
            // The mark of `query::mark_late_offers` holds until the waybill has a step.
            if matches!(operation, Operation::OfferHandoff(..))
                && (state.history, client_state.history) == (Identity::ZERO, Identity::UNKNOWN)
            {
                state.history = Identity::UNKNOWN;
            }
        }
        if let Some(movement) = GoodsMovement::from_operation(operation, &observed) {
            if let Some(stock) = movement.debited {
                state.source_counts = self.read_stock(&stock)?.history.counts;
            }
            if let Some(stock) = movement.credited {
                let row = self.read_stock(&stock)?;
                state.destination_counts = row.history.counts;
                state.has_seen_import = is_import || row.history.has_import;
                if is_import {
                    state.history = row.history.movements;
                }
                if has_resolution {
                    state.unreserved_quantity = row.get_unreserved_quantity();
                }
            }
        }
        self.observe_reservation(operation, &mut observed, &mut state)?;
        observed.write(output);
        Ok(codec::encode(&state))
    }

    /// Whether `operation` accepts less than `offer`, and exactly its waybill's last delivery or cancellation.
    fn matches_earlier_offer(
        &mut self,
        offer: Offer<'_>,
        operation: &Operation<'_>,
    ) -> Verdict<bool> {
        let Operation::AcceptHandoff(
            _,
            Acceptance {
                quantity: Some(quantity),
                ..
            },
        ) = *operation
        else {
            return Ok(false);
        };
        let row = self.read_waybill(offer.get_waybill())?;
        let earlier_quantities = [
            row.last_delivery.map(|delivery| delivery.quantity),
            row.last_cancelled_quantity,
        ];
        Ok(quantity < offer.handoff.quantity && earlier_quantities.contains(&Some(quantity)))
    }

    /// Returns the name in the offer, if `operation` is an acceptance by content whose name was only ever an alias.
    fn find_aliased_name(&mut self, operation: &Operation<'_>) -> Verdict<Option<Vec<u8>>> {
        let Operation::AcceptHandoff(
            name,
            Acceptance {
                route: Some(route), ..
            },
        ) = *operation
        else {
            return Ok(None);
        };
        let row = self.read_waybill(Waybill { name, route })?;
        Ok(row.aliased_name.filter(|_| row.offer_count == 0))
    }

    fn observe_conflict_keys(&mut self, operation: &Operation<'_>) -> Verdict<Vec<u8>> {
        Ok(match *operation {
            Operation::ResolveConflict(id) => codec::encode(&self.find_conflict_keys(id)?),
            _ => Vec::new(),
        })
    }

    /// Returns the open offer that `operation` ends.
    fn observe_offer(&mut self, operation: &Operation<'_>) -> Verdict<Option<OfferBuffer>> {
        let (Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name)) = *operation
        else {
            return Ok(None);
        };
        self.convert_legacy_rows(name)?;
        let named = self.read_open_offer(name)?;
        let Operation::AcceptHandoff(
            _,
            Acceptance {
                route: Some(route),
                quantity: Some(quantity),
            },
        ) = *operation
        else {
            return Ok(named);
        };
        if let Some(buffer) = named
            && buffer.decode_offer()?.handoff.route == route
        {
            return Ok(Some(buffer));
        }
        let Some(id) = self.find_open_offer(Waybill { name, route }, quantity)? else {
            return Ok(None);
        };
        let handoff = self.load_offer(Waybill { name, route }, id)?.handoff;
        Ok(Some(OfferBuffer {
            name: name.to_vec(),
            handoff: handoff.encode().to_vec(),
        }))
    }

    fn observe_count(
        &mut self,
        count: &Count<'_>,
        state: &mut ObservedState<'_>,
        output: &mut Vec<u8>,
    ) -> Verdict {
        let row = self.read_stock(&count.stock)?;
        if count.observed_quantity.is_none() {
            write_integer(output, tag::BALANCE, row.balance.quantity);
        }
        // Without a movement since a count, a client that shows the balance before it cannot have seen it.
        let slot = self
            .base
            .resolve_row(Table::CorrectedQuantity, &count.stock.names());
        let has_missed_count = self
            .read_record(slot)?
            .is_some_and(|(quantity, movements)| {
                count.observed_quantity == Some(quantity)
                    && quantity != row.balance.quantity
                    && row.history.movements == movements
            });
        let slot = self
            .base
            .resolve_row(Table::LastCount, &count.stock.names());
        if count.observed_count_id.is_none()
            && !has_missed_count
            && let Some(id) = self.base.read_count_id(slot)?
        {
            write_entry_id(output, id);
        }
        (state.source_counts, state.destination_counts) =
            (row.history.counts, row.history.refused_counts);
        // A client that showed another balance has missed a movement.
        state.history = match count.observed_quantity {
            Some(quantity) if quantity != row.balance.quantity => Identity::UNKNOWN,
            _ => row.history.movements,
        };
        Ok(())
    }

    fn observe_reservation(
        &mut self,
        operation: &Operation<'_>,
        observed: &mut Observed<'_>,
        state: &mut ObservedState<'_>,
    ) -> Verdict {
        let name = match *operation {
            Operation::ReleaseReservation(name) => Some(name),
            _ => operation
                .withdrawal()
                .and_then(|withdrawal| withdrawal.reservation),
        };
        let Some(name) = name else {
            return Ok(());
        };
        let slot = self.base.resolve_row(Table::Reservation, &[name]);
        let reservation = decode_row(self.base.transaction.get(slot), Reservation::decode);
        state.instance = reservation
            .ok()
            .map(|reservation| reservation.compute_identity());
        if let Some(withdrawal) = operation.withdrawal() {
            let balance = self.read_stock(&withdrawal.stock)?.balance;
            let shortage = match balance.is_shortage_unproven {
                true => 0,
                false => withdrawal.quantity.saturating_sub(balance.quantity),
            };
            observed.set_unless_zero(Fact::Shortage, shortage);
            let row = self.base.transaction.get(slot);
            let observed = Observed::default().with_state(Some(*state));
            state.is_settled = shortage == 0
                && check_reserved_withdrawal(row, withdrawal, &observed, self.base.writer).is_ok();
        }
        Ok(())
    }
}
