//! Partitions conflicts into groups that share a cause.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_log::EntryId;
use kumo_view::{Conflict, OutcomeCode, Reason, Rows, ViewError};

use crate::Ledger;
use crate::goods::GoodsMovement;
use crate::operation::{Malformed, Operation, visit_operations};
use crate::reason::CONDITION_FAILED;
use crate::rows::{StockKey, Table, get_base_name};

/// Like [`list_resource_keys`], for the rules of the view.
pub type KeyLister = fn(&Conflict<'_>) -> [Vec<Vec<u8>>; 2];

/// An owned [`Conflict`].
pub struct ConflictRecord {
    pub id: EntryId,
    outcome: OutcomeCode,
    pub writer: String,
    pub operation: Vec<u8>,
}

impl ConflictRecord {
    pub fn as_conflict(&self) -> Conflict<'_> {
        Conflict {
            id: self.id,
            outcome: self.outcome,
            writer: &self.writer,
            operation: &self.operation,
        }
    }
}

/// The conflicts that use one row, as ascending indexes.
#[derive(Default)]
struct Resource {
    /// Those that needed its stock, task, handoff or reservation.
    consumers: Vec<usize>,
    /// Those that would have supplied it.
    suppliers: Vec<usize>,
}

/// Returns the groups by the id of their cause. Each has its cause first, and the others by id.
///
/// Two conflicts are in one group if one needed a row that the other needed too, or would have supplied.
pub fn read_groups(
    rows: &dyn Rows,
    list_resource_keys: KeyLister,
) -> Result<Vec<Vec<ConflictRecord>>, ViewError> {
    let (mut records, mut resources) = (Vec::new(), BTreeMap::<_, Resource>::new());
    Conflict::scan(rows, None, |conflict| {
        add_resources(&mut resources, list_resource_keys(&conflict), records.len());
        records.push(ConflictRecord {
            id: conflict.id,
            outcome: conflict.outcome,
            writer: conflict.writer.to_owned(),
            operation: conflict.operation.to_vec(),
        });
        ControlFlow::Continue(())
    })?;
    let mut parents: Vec<_> = (0..records.len()).collect();
    let mut is_consequence = vec![false; records.len()];
    for Resource {
        consumers,
        suppliers,
    } in resources.values()
    {
        let Some(&first) = consumers.first() else {
            continue;
        };
        for &index in consumers.iter().chain(suppliers) {
            let root = find_root(&mut parents, index);
            parents[root] = find_root(&mut parents, first);
        }
        if let Some((&first, &last)) = suppliers.first().zip(suppliers.last()) {
            for &index in consumers {
                // A later entry of the same log cannot be the cause.
                let id = records[index].id;
                is_consequence[index] |= first < index || records[last].id.log != id.log;
            }
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, record) in records.into_iter().enumerate() {
        let members = groups.entry(find_root(&mut parents, index)).or_default();
        members.push((is_consequence[index], record));
    }
    let mut groups: Vec<Vec<_>> = (groups.into_values())
        .map(|mut members| {
            let cause_index = members
                .iter()
                .position(|(is_consequence, _)| !is_consequence);
            members[..=cause_index.unwrap_or(0)].rotate_right(1);
            members.into_iter().map(|(_, record)| record).collect()
        })
        .collect();
    groups.sort_by_key(|members| members[0].id);
    Ok(groups)
}

/// Sorts `group` so that the conflict `id` is last, and every suffix is still one group.
pub fn sort_for_resolution(
    group: Vec<ConflictRecord>,
    id: EntryId,
    list_resource_keys: KeyLister,
) -> Vec<ConflictRecord> {
    let list_keys = |index: usize| list_resource_keys(&group[index].as_conflict());
    let mut resources = BTreeMap::new();
    for index in 0..group.len() {
        add_resources(&mut resources, list_keys(index), index);
    }
    // A breadth-first search from `id`. Consumers go first, because two suppliers alone are not linked.
    let mut is_visited = Vec::from_iter(group.iter().map(|record| record.id == id));
    let mut order = Vec::from_iter(group.iter().position(|record| record.id == id));
    let mut expanded_count = 0;
    while let Some(&index) = order.get(expanded_count) {
        expanded_count += 1;
        for key in list_keys(index).iter().flatten() {
            if let Some(resource) = resources.remove(key)
                && !resource.consumers.is_empty()
            {
                let indexes = resource.consumers.into_iter().chain(resource.suppliers);
                order.extend(
                    indexes.filter(|&index| !std::mem::replace(&mut is_visited[index], true)),
                );
            }
        }
    }
    let mut records = Vec::from_iter(group.into_iter().map(Some));
    Vec::from_iter(
        order
            .iter()
            .rev()
            .filter_map(|&index| records[index].take()),
    )
}

fn add_resources(
    resources: &mut BTreeMap<Vec<u8>, Resource>,
    [consumed_keys, supplied_keys]: [Vec<Vec<u8>>; 2],
    index: usize,
) {
    for key in consumed_keys {
        resources.entry(key).or_default().consumers.push(index);
    }
    for key in supplied_keys {
        resources.entry(key).or_default().suppliers.push(index);
    }
}

fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}

/// Returns the keys of the rows that `conflict` needed, and of those that it would have supplied.
pub fn list_resource_keys(conflict: &Conflict<'_>) -> [Vec<Vec<u8>>; 2] {
    let (mut consumed, mut supplied) = (Vec::new(), Vec::new());
    if let Some(Reason::WRITER_REVOKED | CONDITION_FAILED) =
        conflict.outcome.decode(&Ledger).reason()
    {
        // One removal, or one repeated import, rejects many entries of a writer. No table has the byte 0.
        consumed.push([&[0, conflict.outcome.0], conflict.writer.as_bytes()].concat());
    }
    let encode_stock_key = |stock: StockKey<'_>| Table::Stock.encode_key(&stock.names());
    let _ = visit_operations::<true, Malformed>(conflict.operation, |operation, observed| {
        if let Some(movement) = GoodsMovement::from_operation(operation, observed) {
            consumed.extend(movement.debited.map(encode_stock_key));
            supplied.extend(movement.credited.map(encode_stock_key));
        }
        let reservation = operation
            .withdrawal()
            .and_then(|withdrawal| withdrawal.reservation);
        consumed.extend(reservation.map(|name| Table::Reservation.encode_key(&[name])));
        match *operation {
            Operation::Count(ref count) => consumed.push(encode_stock_key(count.stock)),
            Operation::Reserve {
                reservation, stock, ..
            } => {
                consumed.push(encode_stock_key(stock));
                supplied.push(Table::Reservation.encode_key(&[reservation]));
            }
            Operation::ReleaseReservation(name) => {
                consumed.push(Table::Reservation.encode_key(&[name]))
            }
            Operation::CreateTask { task, .. } => supplied.push(Table::Task.encode_key(&[task])),
            Operation::ChangeTask(name, _) => consumed.push(Table::Task.encode_key(&[name])),
            Operation::OfferHandoff(name, _) => {
                supplied.push(Table::Handoff.encode_key(&[get_base_name(name)]))
            }
            Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                consumed.push(Table::Handoff.encode_key(&[get_base_name(name)]));
            }
            _ => {}
        }
        Ok(())
    });
    [consumed, supplied]
}
