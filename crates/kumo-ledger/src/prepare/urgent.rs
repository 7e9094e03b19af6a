//! The holds and protections that bulletins bring to a node whose view lags, and the claims that they refuse.
//!
//! ```text
//! hold        key: Table::Hold with the item, the folded lot and the hold's name    value: that of the hold's row
//! protection  key: Table::Protection with the item                                  value: its version
//! ```

use std::ops::ControlFlow;

use kumo_log::codec;
use kumo_view::{Refusal, Rows, ViewError, Writer};

use super::escrow::list_claimed_items;
use crate::has_earlier_rules;
use crate::names::fold_lot;
use crate::operation::{Action, Decision, DecisionKind, Policy, decode_operations};
use crate::query::{HoldItem, get_lot, scan_prefix};
use crate::reason::{LOT_HELD, NOT_OWNER};
use crate::rows::{
    HoldRow, ProtectionRow, StockKey, Table, decode_key, decode_record, format_share_name,
};
use crate::rules::{describe_stock, quote_name};
use crate::tag;

/// See [`Application::list_urgent_rows`](kumo_view::Application::list_urgent_rows).
pub(crate) fn list_urgent_rows(rows: &dyn Rows) -> Result<Vec<kumo_view::UrgentRow>, ViewError> {
    let mut urgent_rows = Vec::new();
    if has_earlier_rules(rows) {
        return Ok(urgent_rows);
    }
    scan_prefix(rows, &[Table::Hold as u8], &[], |key, value| {
        let ([name], HoldRow { item, lot }) = (decode_key(key)?, HoldRow::decode(value)?);
        urgent_rows.push((encode_hold_key(item, lot, name.as_bytes()), value.to_vec()));
        Ok(ControlFlow::Continue(()))
    })?;
    scan_prefix(rows, &[Table::Protection as u8], &[], |key, value| {
        let version = decode_record::<ProtectionRow>(value)?.version;
        urgent_rows.extend((version % 2 == 1).then(|| (key.to_vec(), codec::encode(&version))));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(urgent_rows)
}

/// See [`Application::is_urgent_operation`](kumo_view::Application::is_urgent_operation).
pub(crate) fn is_urgent_operation(bytes: &[u8]) -> bool {
    (decode_operations(bytes).iter().flatten()).any(|operation| {
        matches!(
            operation.action,
            Action::SetPolicy(Policy::HoldLot { .. } | Policy::SetItem { .. })
        )
    })
}

/// Whether `urgent_rows` has a protection, which refuses its item until the view has the shares.
pub(crate) fn has_protection(urgent_rows: &dyn Rows) -> bool {
    let mut has_row = false;
    let result = scan_prefix(urgent_rows, &[Table::Protection as u8], &[], |_, _| {
        has_row = true;
        Ok(ControlFlow::Break(()))
    });
    has_row && result.is_ok()
}

/// Returns the key of the urgent row of `hold`.
pub fn encode_urgent_key(hold: &HoldItem) -> Vec<u8> {
    let [item, lot, name] = [&hold.item, &hold.lot, &hold.hold].map(String::as_bytes);
    encode_hold_key(item, lot, name)
}

fn encode_hold_key(item: &[u8], lot: &[u8], name: &[u8]) -> Vec<u8> {
    let folded_lot = fold_lot(&String::from_utf8_lossy(lot));
    Table::Hold.encode_key(&[item, folded_lot.as_bytes(), name])
}

/// Lists the holds in `urgent_rows` that the confirmed part of the view `rows` lacks.
pub fn list_reported_holds(
    urgent_rows: &dyn Rows,
    rows: &dyn Rows,
) -> Result<Vec<HoldItem>, ViewError> {
    read_missing_holds(urgent_rows, rows, &[Table::Hold as u8])
}

fn read_missing_holds(
    urgent_rows: &dyn Rows,
    rows: &dyn Rows,
    prefix: &[u8],
) -> Result<Vec<HoldItem>, ViewError> {
    let mut holds = Vec::new();
    scan_prefix(urgent_rows, prefix, &[], |key, value| {
        let ([item, _, hold], row) = (decode_key(key)?, HoldRow::decode(value)?);
        // The view decides on a hold that it has, since an admin may release it on this node.
        let own_value = rows.get_confirmed(&Table::Hold.encode_key(&[hold.as_bytes()]))?;
        if own_value.as_deref() != Some(value) {
            let lot = String::from_utf8_lossy(row.lot).into();
            holds.push(HoldItem { hold, item, lot });
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(holds)
}

/// See [`Application::find_urgent_refusal`](kumo_view::Application::find_urgent_refusal).
pub(crate) fn find_urgent_refusal(
    bytes: &[u8],
    writer: &Writer,
    urgent_rows: &dyn Rows,
    rows: &dyn Rows,
    has_precheck: bool,
) -> Result<Option<Refusal>, ViewError> {
    if has_precheck && let Some(refusal) = find_hold_refusal(bytes, writer, urgent_rows, rows)? {
        return Ok(Some(refusal));
    }
    let current_rows = (!has_earlier_rules(rows)).then_some(rows);
    for item in list_claimed_items(bytes, current_rows)? {
        let key = Table::Protection.encode_key(&[&item]);
        let Some(value) = urgent_rows.get(&key)? else {
            continue;
        };
        let own_version = match current_rows.map(|rows| rows.get(&key)).transpose()? {
            Some(Some(value)) => decode_record::<ProtectionRow>(&value)?.version,
            _ => 0,
        };
        if own_version < decode_record(&value)? {
            return Ok(Some(Refusal {
                reason: NOT_OWNER,
                message: format!(
                    "a hub reports that {} has become protected, and this node has yet to download its shares; wait for that, or set `override_escrow`",
                    quote_name(&item)
                ),
            }));
        }
    }
    Ok(None)
}

fn find_hold_refusal(
    bytes: &[u8],
    writer: &Writer,
    urgent_rows: &dyn Rows,
    rows: &dyn Rows,
) -> Result<Option<Refusal>, ViewError> {
    for operation in decode_operations(bytes).unwrap_or_default() {
        let claims = match &operation.action {
            Action::Move(movement) if operation.type_tag != tag::STOCK_ADJUST => Vec::from_iter(
                (movement.lines.iter())
                    .filter_map(|line| movement.get_outflow(line))
                    // An outflow that a count includes takes nothing from the shelf.
                    .filter(|posting| posting.delta != 0)
                    .map(|posting| posting.key),
            ),
            Action::Reserve {
                reservation,
                stock,
                holder,
                ..
            } => {
                let share_name =
                    format_share_name(holder.unwrap_or(writer.name.as_bytes()), *stock);
                Vec::from_iter((*reservation != share_name.as_bytes()).then_some(*stock))
            }
            Action::Decide(decision) => {
                Vec::from_iter(find_raised_outflow(decision, operation.observed.counter))
            }
            _ => continue,
        };
        for stock in claims {
            if let Some(hold) = find_hold(stock, urgent_rows, rows)? {
                return Ok(Some(Refusal {
                    reason: LOT_HELD,
                    message: format!(
                        "an admin has put {} on hold as `{}`, which a hub reports ahead of this node's view; name another lot",
                        describe_stock(stock),
                        hold.hold
                    ),
                }));
            }
        }
    }
    Ok(None)
}

/// Returns the row from which an amendment takes more than `observed_quantity`, its line's quantity in the writer's view.
fn find_raised_outflow<'a>(
    decision: &Decision<'a>,
    observed_quantity: Option<u64>,
) -> Option<StockKey<'a>> {
    let (DecisionKind::Amend(amendment), Some(target)) = (&decision.kind, &decision.target) else {
        return None;
    };
    let selected = target.find_line(amendment)?;
    let line = &selected.movement.lines[0];
    let is_claim = target.operations[selected.operation_index].type_tag != tag::STOCK_ADJUST
        && amendment.quantity? > observed_quantity.unwrap_or(line.quantity);
    let outflow = selected.movement.get_outflow(line)?;
    is_claim.then_some(outflow.key)
}

/// Returns a reported hold of the lot of `stock`, in any spelling. Lots with different expiry dates are distinct.
fn find_hold(
    stock: StockKey<'_>,
    urgent_rows: &dyn Rows,
    rows: &dyn Rows,
) -> Result<Option<HoldItem>, ViewError> {
    let prefix = encode_hold_key(stock.item, stock.lot, b"");
    for hold in read_missing_holds(urgent_rows, rows, &prefix)? {
        let read_date =
            |lot| get_lot(rows, &hold.item, lot).map(|row| row.and_then(|row| row.expires_on));
        let lot = String::from_utf8_lossy(stock.lot);
        let dates = read_date(&lot)?.zip(read_date(&hold.lot)?);
        if dates.is_none_or(|(date, held_date)| date == held_date) {
            return Ok(Some(hold));
        }
    }
    Ok(None)
}
