//! `conflict.resolve`, and the tombstone that a concurrent decision on the same conflict finds.

use std::collections::BTreeSet;

use kumo_log::{EntryId, codec};
use kumo_view::{Conflict, LegacyTable, Reason, Slot};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::correction::{decode_conflict, visit_correction};
use super::shipments::Target;
use super::{Executor, Verdict, decode_row};
use crate::goods::GoodsMovement;
use crate::observed::{Fact, Observed};
use crate::operation::{Operation, visit_operations};
use crate::reason::NOT_FOUND;
use crate::rows::{Handoff, ShipmentState, StockKey, Table, decode_key};

/// How a conflict was closed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    /// Without its movements. The writer may have entered them separately.
    Resolved,
    /// With its movements, by a correction or by a batch that repeats them.
    Recorded,
    /// It was `Resolved`, and a concurrent correction has requested recounts.
    Disputed,
}

/// What remains of a closed conflict that moved goods.
#[derive(Serialize, Deserialize)]
pub struct Tombstone {
    pub decision: Decision,
    pub stock_keys: BTreeSet<Vec<u8>>,
    pub movement_hashes: Vec<u32>,
}

/// The 0.2.0 preview wrote tombstones under rules version 1 too.
pub(crate) const LEGACY_TABLE: LegacyTable = LegacyTable {
    key_prefix: Table::ConflictTombstone as u8,
    decode_conflict_id: decode_tombstone_key,
    list_keys: list_tombstone_keys,
    reset_value: reset_tombstone,
};

fn decode_tombstone_key(key: &[u8]) -> Option<EntryId> {
    let [id]: [String; 1] = decode_key(key).ok()?;
    id.parse().ok()
}

/// Returns the tombstone key of each conflict that the entry `bytes` resolves or corrects.
fn list_tombstone_keys(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    // A malformed entry is not applied.
    let _ = visit_operations::<false, Reason>(bytes, |operation, _| {
        if let Operation::ResolveConflict(id) | Operation::CorrectConflict(id) = operation {
            keys.push(Table::ConflictTombstone.encode_key(&[id.to_string().as_bytes()]));
        }
        Ok(())
    });
    keys
}

/// Returns the tombstone `value` as `conflict.resolve` first wrote it.
fn reset_tombstone(value: &[u8]) -> Option<Vec<u8>> {
    let tombstone = codec::decode("tombstone", value).ok()?;
    Some(codec::encode(&Tombstone {
        decision: Decision::Resolved,
        ..tombstone
    }))
}

fn hash_movement(operation: &Operation<'_>, observed: &Observed<'_>) -> Option<u32> {
    let movement = GoodsMovement::from_operation(operation, observed)?;
    let names = [movement.debited, movement.credited].map(|stock| stock.map(|stock| stock.names()));
    let bytes = codec::encode(&(operation.type_name(), names, movement.quantity));
    Some(xxh3_64(&bytes) as u32)
}

impl Executor<'_> {
    pub(super) fn resolve_tombstone_slot(&mut self, id: EntryId) -> Slot {
        self.resolve_row(Table::ConflictTombstone, &[id.to_string().as_bytes()])
    }

    pub(super) fn resolve_conflict(&mut self, id: EntryId) -> Verdict {
        let slot = self.take_slot();
        let row = self.transaction.get(slot).ok_or(NOT_FOUND)?.to_vec();
        self.transaction.delete(slot);
        if !self.writes_tombstones {
            return Ok(());
        }
        self.create_tombstone(&decode_conflict(id, &row)?, Decision::Resolved)
    }

    /// Stores the tombstone of `conflict`, if it moved goods.
    pub(super) fn create_tombstone(
        &mut self,
        conflict: &Conflict<'_>,
        decision: Decision,
    ) -> Verdict {
        let tombstone = self.build_tombstone(conflict, decision)?;
        if !tombstone.stock_keys.is_empty() {
            self.write_tombstone(conflict.id, &tombstone);
        }
        Ok(())
    }

    /// Replaces the decision in the tombstone of conflict `id`, if it has one.
    pub(super) fn set_decision(&mut self, id: EntryId, decision: Decision) -> Verdict {
        if let Some(mut tombstone) = self.read_tombstone(id)? {
            tombstone.decision = decision;
            self.write_tombstone(id, &tombstone);
        }
        Ok(())
    }

    fn build_tombstone(
        &mut self,
        conflict: &Conflict<'_>,
        decision: Decision,
    ) -> Verdict<Tombstone> {
        let (mut stock_keys, mut movement_hashes) = (BTreeSet::new(), Vec::new());
        visit_correction(
            conflict,
            self.transaction,
            |executor, operation, observed| {
                movement_hashes.extend(hash_movement(operation, observed));
                executor.collect_stock_keys(operation, observed, &mut stock_keys)
            },
        )?;
        Ok(Tombstone {
            decision,
            stock_keys,
            movement_hashes,
        })
    }

    pub(super) fn read_tombstone(&mut self, id: EntryId) -> Verdict<Option<Tombstone>> {
        let slot = self.resolve_tombstone_slot(id);
        let decode_tombstone = |row| decode_row(Some(row), |row| codec::decode("tombstone", row));
        self.transaction.get(slot).map(decode_tombstone).transpose()
    }

    pub(super) fn write_tombstone(&mut self, id: EntryId, tombstone: &Tombstone) {
        let slot = self.resolve_tombstone_slot(id);
        self.transaction.put(slot, &codec::encode(tombstone));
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

    /// Runs a correction of the closed conflict `id`. If it has not seen a `conflict.resolve`, two writers
    /// disagree on whether the goods moved, and their rows get `needs_recount`.
    pub(super) fn dispute_resolution(&mut self, id: EntryId, observed: &Observed<'_>) -> Verdict {
        if observed.get(Fact::Revision).is_none()
            && let Some(tombstone) = self.read_tombstone(id)?
            && tombstone.decision == Decision::Resolved
        {
            self.request_recounts(&tombstone)?;
            self.set_decision(id, Decision::Disputed)?;
        }
        Ok(())
    }

    /// Sets `needs_recount` on the rows of each conflict that the rejected entry `bytes` resolves, since
    /// its writer may have entered the movements separately. A batch that repeats them all is exempt
    /// if they are recorded or still a conflict.
    pub fn record_rejected_decisions(&mut self, bytes: &[u8]) -> Verdict {
        let (mut resolved_ids, mut repeated_hashes) = (Vec::new(), Vec::new());
        visit_operations::<false, Reason>(bytes, |operation, observed| {
            match *operation {
                Operation::ResolveConflict(id) => resolved_ids.push(id),
                Operation::CorrectConflict(id) => self.dispute_resolution(id, observed)?,
                _ => repeated_hashes.extend(hash_movement(operation, observed)),
            }
            Ok(())
        })?;
        for id in resolved_ids {
            let slot = self.transaction.resolve_key(&Conflict::encode_key(id));
            let tombstone = match self.transaction.get(slot).map(<[u8]>::to_vec) {
                Some(row) => {
                    Some(self.build_tombstone(&decode_conflict(id, &row)?, Decision::Recorded)?)
                }
                None => self.read_tombstone(id)?,
            };
            let take_hash = |hash: &u32| {
                let index = repeated_hashes.iter().position(|other| other == hash);
                index
                    .map(|index| repeated_hashes.swap_remove(index))
                    .is_some()
            };
            if let Some(tombstone) = tombstone
                && !(tombstone.movement_hashes.iter().all(take_hash)
                    && tombstone.decision == Decision::Recorded)
            {
                self.request_recounts(&tombstone)?;
            }
        }
        Ok(())
    }

    fn request_recounts(&mut self, tombstone: &Tombstone) -> Verdict {
        for key in &tombstone.stock_keys {
            let names: [String; 3] = decode_row(Some(key), decode_key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            self.request_recount(&StockKey { site, item, lot })?;
        }
        Ok(())
    }
}
