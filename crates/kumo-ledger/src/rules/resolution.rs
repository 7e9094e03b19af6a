//! `conflict.resolve`, and the tombstone that a concurrent `conflict.correct` finds.

use std::collections::BTreeSet;

use kumo_log::EntryId;
use kumo_view::Slot;

use super::correction::{decode_conflict, visit_correction};
use super::shipments::Target;
use super::{Executor, Verdict, decode_row};
use crate::goods::GoodsMovement;
use crate::observed::Observed;
use crate::operation::Operation;
use crate::reason::NOT_FOUND;
use crate::rows::{Handoff, ShipmentState, StockKey, Table, decode_key};

/// Separates the stock keys in a tombstone. No key contains it.
const KEY_SEPARATOR: u8 = 0xff;

impl Executor<'_> {
    pub(super) fn resolve_tombstone_slot(&mut self, id: EntryId) -> Slot {
        self.resolve_row(Table::ConflictTombstone, &[id.to_string().as_bytes()])
    }

    pub(super) fn resolve_conflict(&mut self, id: EntryId) -> Verdict {
        let slot = self.take_slot();
        let row = self.transaction.get(slot).ok_or(NOT_FOUND)?.to_vec();
        self.transaction.delete(slot);
        if !self.is_version_2 {
            return Ok(());
        }
        let mut keys = BTreeSet::new();
        visit_correction(
            &decode_conflict(id, &row)?,
            self.transaction,
            |executor, operation, observed| {
                executor.collect_stock_keys(operation, observed, &mut keys)
            },
        )?;
        if !keys.is_empty() {
            let slot = self.resolve_tombstone_slot(id);
            let value = Vec::from_iter(keys).join(&KEY_SEPARATOR);
            self.transaction.put(slot, &value);
        }
        Ok(())
    }

    /// Adds to `keys` the stock rows that a correction of `operation` may change.
    fn collect_stock_keys(
        &mut self,
        operation: &Operation<'_>,
        observed: &Observed<'_>,
        keys: &mut BTreeSet<Vec<u8>>,
    ) -> Verdict {
        let encode_key = |stock: StockKey<'_>| Table::Stock.encode_key(&stock.names());
        if let Some(movement) = GoodsMovement::from_operation(operation, observed) {
            keys.extend(movement.debited.map(encode_key));
            keys.extend(movement.credited.map(encode_key));
        }
        let (name, route) = match operation {
            Operation::AcceptHandoff(name, acceptance) => (name, acceptance.route),
            Operation::CancelHandoff(name) => (name, None),
            _ => return Ok(()),
        };
        // An acceptance does not record its source, and an entry of rules version 1 records neither site.
        let (slot, target) = (self.take_slot(), Target::new(route, observed));
        let shipment_row = match target {
            Target::Any => self.infer_handoff(slot, name)?,
            _ => {
                let mut list = self.read_shipments(name)?;
                let index = list.find_index(target, |state| state != ShipmentState::Accepted);
                index.map(|index| list.items.swap_remove(index).handoff)
            }
        };
        let open_row = self.find_open_handoff(slot, name, target)?;
        if let Some(row) = shipment_row.or(open_row.map(|(_, row)| row.to_vec())) {
            let route = decode_row(Some(&row), Handoff::decode)?.route;
            keys.extend([route.source, route.destination()].map(encode_key));
        }
        Ok(())
    }

    /// Sets `needs_recount` on the rows in the tombstone of conflict `id`, if it has one: two writers
    /// disagree on whether its goods moved.
    pub(super) fn dispute_resolution(&mut self, id: EntryId) -> Verdict {
        let slot = self.resolve_tombstone_slot(id);
        let Some(keys) = self.transaction.get(slot).map(<[u8]>::to_vec) else {
            return Ok(());
        };
        self.transaction.delete(slot);
        for key in keys.split(|&byte| byte == KEY_SEPARATOR) {
            let names: [String; 3] = decode_row(Some(key), decode_key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            self.request_recount(&StockKey { site, item, lot })?;
        }
        Ok(())
    }
}
