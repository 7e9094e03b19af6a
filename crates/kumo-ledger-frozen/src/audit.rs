//! What the ledger derives from history instead of from rows.

mod competitors;

use std::cell::RefCell;
use std::collections::BTreeMap;

use kumo_view::{Context, KeyList, Slot, Transaction};

pub use self::competitors::CompetitorFilter;
use crate::entry_keys::list_entry_keys;
use crate::observed::Observed;
use crate::operation::{Malformed, Mutation, Operation, list_resolved_ids, visit_operations};
use crate::rows::{Balance, Handoff, NAME_SEPARATOR, Table};
use crate::rules::{Executor, declare_keys, is_marker_key};

/// One change of a stock row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Movement {
    /// The row's key.
    pub key: Vec<u8>,
    /// The index of the operation in its batch.
    pub operation_index: usize,
    /// Whether it is a new or repaid shortfall. That is a step of its own, so that a card shows a corrected movement's
    /// whole quantity.
    pub is_shortfall: bool,
    /// The site that the stock came from or went to.
    pub other_site: Option<Vec<u8>>,
    /// The quantity added, or subtracted if it is negative.
    pub change: i64,
}

/// Whether a stock row may depend on the entry `bytes`.
pub fn may_change_stock(bytes: &[u8]) -> bool {
    let is_marker = |mutation: &Mutation<'_>| {
        mutation
            .key
            .starts_with(crate::IMPORT_MARKER_PREFIX.as_bytes())
    };
    let mut is_relevant = false;
    let result = visit_operations::<false, Malformed>(bytes, |operation, _| {
        is_relevant |= match operation {
            Operation::CreateTask { .. } | Operation::ChangeTask(..) => false,
            Operation::Mutate(mutation) => is_marker(mutation),
            Operation::Transact(_, mutations) => mutations.iter().any(is_marker),
            _ => true,
        };
        Ok(())
    });
    is_relevant && result.is_ok()
}

/// Whether a stock row may depend on the row `key`, once the outcomes are known.
pub fn may_affect_stock(key: &[u8]) -> bool {
    ![Table::Task as u8, Table::Value as u8].contains(&key[0]) || is_marker_key(key)
}

/// Executes the entry `bytes`, which the view applied, and returns its movements. Its declared keys are the first slots
/// of `transaction`.
pub fn replay_movements(
    context: &Context<'_>,
    bytes: &[u8],
    transaction: &mut dyn Transaction,
) -> Vec<Movement> {
    let writes = RefCell::new(Vec::new());
    let mut recorder = WriteRecorder {
        transaction,
        keys: list_entry_keys(bytes)
            .iter()
            .map(<[u8]>::to_vec)
            .enumerate()
            .collect(),
        writes: &writes,
    };
    let mut executor = Executor::new(context, &mut recorder);
    executor.is_known_applied = true;
    let resolved_ids = match context.rules_version() {
        ..2 => Vec::new(),
        _ => list_resolved_ids(bytes),
    };
    let (mut movements, mut keys, mut operation_index) = (Vec::new(), KeyList::default(), 0);
    // An applied entry is well formed.
    let _ = executor.visit_resolution(
        bytes,
        &resolved_ids,
        |executor, operation, observed, step| {
            let route = find_route(executor, operation, observed);
            // An operation on rows that the replay does not keep may fail.
            if let Operation::Transact(conditions, mutations) = operation {
                executor.next_slot += conditions.len();
                for mutation in mutations {
                    let _ = executor.mutate_value(mutation);
                }
            } else {
                let _ = step(executor);
            }
            declare_keys(operation, &mut keys);
            executor.next_slot = keys.len();
            let mut writes = writes.take();
            writes.sort_by(|first, second| first.item_key().cmp(second.item_key()));
            for writes in writes.chunk_by(|first, second| first.item_key() == second.item_key()) {
                movements.extend(list_item_movements(
                    operation,
                    operation_index,
                    route.as_ref(),
                    writes,
                ));
            }
            operation_index += 1;
            Ok(())
        },
    );
    movements
}

/// The item and the sites of a move or a handoff.
struct OwnedRoute {
    item: Vec<u8>,
    from: Vec<u8>,
    to: Vec<u8>,
}

fn find_route(
    executor: &mut Executor<'_>,
    operation: &Operation<'_>,
    observed: &Observed<'_>,
) -> Option<OwnedRoute> {
    let row;
    let route = match operation {
        Operation::Move(transfer) | Operation::OfferHandoff(_, transfer) => transfer.route(),
        Operation::AcceptHandoff(_, acceptance) if acceptance.route.is_some() => acceptance.route?,
        Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
            match observed.handoff.and_then(|handoff| handoff.get_route()) {
                Some(route) => route,
                None => {
                    row = executor.find_ended_handoff(name, observed)?;
                    Handoff::decode(&row).ok()?.route
                }
            }
        }
        _ => return None,
    };
    Some(OwnedRoute {
        item: route.source.item.to_vec(),
        from: route.source.site.to_vec(),
        to: route.to.to_vec(),
    })
}

/// Returns a movement for each step of `writes` that changes a quantity. The writes have one site and item. A count, or
/// an acceptance at its destination, has a movement even if it changes nothing.
fn list_item_movements(
    operation: &Operation<'_>,
    operation_index: usize,
    route: Option<&OwnedRoute>,
    writes: &[StockWrite],
) -> Vec<Movement> {
    let is_at = |site: &[u8], route: &OwnedRoute| {
        Table::Stock.encode_key(&[site, &route.item, b""]) == writes[0].item_key()
    };
    let other_site = route.and_then(|route| match is_at(&route.to, route) {
        true => Some(&route.from),
        false => is_at(&route.from, route).then_some(&route.to),
    });
    let mut movements = Vec::new();
    for StockWrite { key, old, new } in writes {
        // A client's adjustment that covers a shortfall has its own line.
        let added = match operation {
            Operation::Adjust(..) => 0,
            _ => new.shortfall.saturating_sub(old.shortfall) as i64,
        };
        let repaid = new.repaid_shortfall.saturating_sub(old.repaid_shortfall) as i64;
        let change = new.quantity as i64 + repaid - old.quantity as i64 - added;
        for (is_shortfall, change) in [(true, added), (false, change), (true, -repaid)] {
            if change != 0 || !is_shortfall {
                movements.push(Movement {
                    key: key.clone(),
                    operation_index,
                    is_shortfall,
                    other_site: other_site.cloned(),
                    change,
                });
            }
        }
    }
    let needs_movement = match operation {
        Operation::AcceptHandoff(..) => route.is_none_or(|route| is_at(&route.to, route)),
        _ => matches!(operation, Operation::Count(_)),
    };
    if needs_movement && movements.iter().all(|movement| movement.change == 0) {
        return Vec::from_iter(movements.pop());
    }
    movements.retain(|movement| movement.change != 0);
    movements
}

struct StockWrite {
    key: Vec<u8>,
    old: Balance,
    new: Balance,
}

impl StockWrite {
    /// The key without its lot.
    fn item_key(&self) -> &[u8] {
        &self.key[..=self
            .key
            .iter()
            .rposition(|&byte| byte == NAME_SEPARATOR)
            .unwrap_or(0)]
    }
}

/// Collects the writes of stock rows.
struct WriteRecorder<'a> {
    transaction: &'a mut dyn Transaction,
    /// By the index of their slots.
    keys: BTreeMap<usize, Vec<u8>>,
    writes: &'a RefCell<Vec<StockWrite>>,
}

impl WriteRecorder<'_> {
    fn record_write(&mut self, slot: Slot, value: Option<&[u8]>) {
        if let Some(key) = self
            .keys
            .get(&slot.index())
            .filter(|key| key[0] == Table::Stock as u8)
        {
            let [old, new] = [self.transaction.get(slot), value].map(|value| {
                value
                    .and_then(|value| Balance::decode(value).ok())
                    .unwrap_or_default()
            });
            self.writes.borrow_mut().push(StockWrite {
                key: key.clone(),
                old,
                new,
            });
        }
    }
}

impl Transaction for WriteRecorder<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        let slot = self.transaction.resolve_key(key);
        self.keys.insert(slot.index(), key.to_vec());
        slot
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        self.transaction.get(slot)
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        self.record_write(slot, Some(value));
        self.transaction.put(slot, value);
    }

    fn delete(&mut self, slot: Slot) {
        self.record_write(slot, None);
        self.transaction.delete(slot);
    }

    fn mark_escrowed(&mut self) {}

    fn is_rejected_by_writer(&self) -> bool {
        self.transaction.is_rejected_by_writer()
    }
}
