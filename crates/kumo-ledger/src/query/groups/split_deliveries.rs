//! Drafts the amendments with which concurrent receipts of different parts of one shipment both count.
//!
//! A receipt of the last part expects all that its writer saw in transit, including a part that another device has
//! received. Lowering its `expected` returns that part from the losses to transit.

use kumo_log::EntryId;
use kumo_view::{Conflict, ViewError, ViewReader};
use serde_json::{Value, json};

use crate::audit::MissedReceipts;
use crate::operation::{Action, Line, Movement, MovementKind, Target};
use crate::query::convert_text;
use crate::rows::{DecisionRow, LossParts, Table, TransitRow, decode_record};

/// Returns the value of a key after the earlier corrections of the group.
type RowReader<'a> = dyn FnMut(&[u8]) -> Option<Vec<u8>> + 'a;

/// Returns the `entry.amend` operations after which transit covers the receipts of `conflict`.
pub(in crate::query) fn draft_amendments(
    reader: &ViewReader,
    conflict: &Conflict<'_>,
    missed_receipts: &MissedReceipts,
    read_row: &mut RowReader<'_>,
) -> Result<Vec<Value>, ViewError> {
    let mut amendments = Vec::new();
    let Some(target) = load_target(conflict.id, conflict.operation, read_row)? else {
        return Ok(amendments);
    };
    let mut missed_entries = None;
    for receipt in list_receipts(&target) {
        let Some(deficits) = compute_deficits(receipt, read_row)? else {
            continue;
        };
        let entries = match &missed_entries {
            Some(entries) => entries,
            None => {
                missed_entries.insert(missed_receipts.list_entries(reader, conflict.id, &target)?)
            }
        };
        let mut others = Vec::new();
        for (id, bytes) in entries {
            if let Some(other) = load_target(*id, bytes, read_row)?
                && list_receipts(&other).any(|other| has_same_route(other, receipt))
            {
                others.push((*id, other));
            }
        }
        let is_repeated = (others.iter().flat_map(|(_, target)| list_receipts(target)))
            .any(|other| has_same_route(other, receipt) && has_same_goods(other, receipt));
        if !is_repeated && !others.is_empty() {
            others.insert(0, (conflict.id, target.clone()));
            amendments.extend(cover_deficits(receipt, &deficits, &others).unwrap_or_default());
        }
    }
    Ok(amendments)
}

/// Returns the entry `bytes` with its amendments, unless it is void.
fn load_target<'a>(
    id: EntryId,
    bytes: &'a [u8],
    read_row: &mut RowReader<'_>,
) -> Result<Option<Target<'a>>, ViewError> {
    let value = read_row(&DecisionRow::encode_key(id));
    let row: Option<DecisionRow> = value.as_deref().map(decode_record).transpose()?;
    let (row, mut target) = (row.unwrap_or_default(), Target::from_entry(bytes));
    target.apply_amendments(&row.amended_lines);
    Ok((!row.is_void).then_some(target))
}

/// Lists the receipts at the destination of their shipment.
pub(crate) fn list_receipts<'a, 'b>(
    target: &'b Target<'a>,
) -> impl Iterator<Item = &'b Movement<'a>> {
    (target.operations.iter()).filter_map(|operation| match &operation.action {
        Action::Move(movement) => match movement.kind {
            MovementKind::Receipt(shipment) if movement.destination == Some(shipment.to) => {
                Some(movement)
            }
            _ => None,
        },
        _ => None,
    })
}

/// Returns the name, source and destination of the shipment of `receipt`.
pub(crate) fn get_route<'a>(receipt: &Movement<'a>) -> Option<[&'a [u8]; 3]> {
    (receipt.shipment()).map(|shipment| [shipment.name, shipment.from, shipment.to])
}

fn has_same_route(first: &Movement<'_>, second: &Movement<'_>) -> bool {
    get_route(first) == get_route(second)
}

fn has_same_goods<'a>(first: &Movement<'a>, second: &Movement<'a>) -> bool {
    let [first, second] = [first, second].map(|receipt| {
        let lines = receipt.lines.iter().filter(|line| line.quantity > 0);
        std::collections::BTreeSet::from_iter(
            lines.map(|line| (line.item, line.lot, line.quantity)),
        )
    });
    first == second
}

/// Returns what transit lacks of each line of `receipt`. Returns `None` if that is nothing, or more than is lost.
fn compute_deficits(
    receipt: &Movement<'_>,
    read_row: &mut RowReader<'_>,
) -> Result<Option<Vec<u64>>, ViewError> {
    let Some(shipment) = receipt.shipment() else {
        return Ok(None);
    };
    let value = read_row(&Table::Transit.encode_key(&[shipment.name]));
    let transit = value.as_deref().map(TransitRow::decode).transpose()?;
    let (transit, mut deficits) = (transit.unwrap_or_default(), Vec::new());
    for (posting, line) in receipt.transit_postings().zip(receipt.lines.iter()) {
        let deficit = (line.expected as i64 - transit.get_quantity(&posting)).max(0) as u64;
        let value = read_row(&Table::Loss.encode_key(&line.get_key(shipment.to).names()));
        let loss: Option<i64> = value.as_deref().map(decode_record).transpose()?;
        let value = read_row(&Table::LossParts.encode_key(&line.get_key(shipment.to).names()));
        let parts: Option<LossParts> = value.as_deref().map(decode_record).transpose()?;
        let acknowledged_loss = parts.map_or(0, |parts| parts.sum_acknowledged_parts());
        if deficit
            > compute_loss(line) + loss.unwrap_or(0).max(0).saturating_add(acknowledged_loss) as u64
        {
            return Ok(None);
        }
        deficits.push(deficit);
    }
    Ok(Some(deficits).filter(|deficits| deficits.iter().any(|&deficit| deficit > 0)))
}

fn compute_loss(line: &Line<'_>) -> u64 {
    line.compute_loss(crate::RULES_VERSION) as u64
}

/// Takes the `deficits` of the lines of `receipt` from the losses that `targets` report, unless those are too small.
fn cover_deficits(
    receipt: &Movement<'_>,
    deficits: &[u64],
    targets: &[(EntryId, Target<'_>)],
) -> Option<Vec<Value>> {
    let (site, mut amendments) = (receipt.destination?, Vec::new());
    for (line, mut deficit) in receipt.lines.iter().zip(deficits.iter().copied()) {
        for (id, target) in targets {
            let is_selected = |other: &Line<'_>| [other.item, other.lot] == [line.item, line.lot];
            if let [other] = &target.select_lines(Some(site), is_selected)[..]
                && has_same_route(&other.movement, receipt)
                && let other_line = other.movement.lines[0]
                && let excess @ 1.. = deficit.min(compute_loss(&other_line))
            {
                deficit -= excess;
                let [site, item, lot] = [site, line.item, line.lot].map(convert_text);
                amendments.push(
                    json!({"type": "entry.amend", "id": id.to_string(), "site": site,
                    "item": item, "lot": lot, "expected": other_line.expected - excess}),
                );
            }
        }
        if deficit > 0 {
            return None;
        }
    }
    Some(amendments)
}
