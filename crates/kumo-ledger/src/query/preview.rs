//! Runs the correction of a group on a copy of its rows.

use std::collections::BTreeMap;

use kumo_ledger_frozen::formats::RowOverlay;
use kumo_ledger_frozen::query::grouping::ConflictRecord;
use kumo_view::{Conflict, Context, Rows, Transaction, ViewError, ViewReader, Writer, WriterView};
use serde_json::{Value, json};

use super::groups::split_deliveries::draft_amendments;
use super::{ConflictGroupItem, OtherChangeItem, StockChangeItem, convert_text};
use crate::audit::MissedReceipts;
use crate::prepare::prepare_entry;
use crate::reason::NOT_FOUND;
use crate::rows::{ConflictTime, StockRow, Table, TransitRow, decode_key, decode_record};
use crate::{Ledger, parse_operation};

/// The correction of a group, after it has run on a copy of the rows.
struct Correction<'a> {
    /// The operations that must precede it.
    amendments: Vec<Value>,
    overlay: RowOverlay<'a>,
}

/// Returns the `entry.amend` operations that must precede the corrections of `conflicts`.
pub(crate) fn draft_correction_amendments(
    reader: &ViewReader,
    conflicts: &[Conflict<'_>],
    missed_receipts: &MissedReceipts,
) -> Result<Vec<Value>, ViewError> {
    Ok(execute_corrections(reader, conflicts, missed_receipts, Vec::new())?.amendments)
}

/// Corrects `group` in its order, after the amendments that this needs.
fn simulate_correction<'a>(
    reader: &'a ViewReader,
    group: &[Conflict<'_>],
    missed_receipts: &MissedReceipts,
) -> Result<Correction<'a>, ViewError> {
    let correction = execute_corrections(reader, group, missed_receipts, Vec::new())?;
    match correction.amendments.is_empty() {
        true => Ok(correction),
        false => execute_corrections(reader, group, missed_receipts, correction.amendments),
    }
}

/// Executes `amendments` first. Without any, it drafts and executes those of each conflict before its correction.
fn execute_corrections<'a>(
    reader: &'a ViewReader,
    group: &[Conflict<'_>],
    missed_receipts: &MissedReceipts,
    mut amendments: Vec<Value>,
) -> Result<Correction<'a>, ViewError> {
    let (chain, mut overlay) = (reader.chain(), RowOverlay::new(reader));
    let writer = Writer::from_chain(chain, Default::default(), chain.checkpoint_count());
    let view = WriterView {
        has_precheck: false,
        latest: reader,
        confirmed: reader,
        has_unconfirmed_clock: false,
        clock_offset_ms: 0,
        membership: chain.membership(),
        can_write: &|_| true,
        lost_attempt_time_ms: None,
        lost_attempt_checkpoint_count: 0,
        corrected_time_ms: None,
        has_ambiguous_dates: false,
        clock_error_ms: 0,
        may_lack_own_writes: false,
        restrictions: &[],
        writer_role_start: 0,
        // An open conflict's rows decide its correction. Reading its entry would decode a checkpoint for each.
        read_operation: &|id| match reader.get(&ConflictTime::encode_key(id))? {
            Some(_) => Ok(None),
            None => reader.read_operation(id),
        },
    };
    let (needs_drafts, mut start) = (amendments.is_empty(), 0);
    for conflict in group {
        if needs_drafts && conflict.outcome.decode(&Ledger).reason() == Some(NOT_FOUND) {
            amendments.extend(draft_amendments(
                reader,
                conflict,
                missed_receipts,
                &mut |key| {
                    let slot = overlay.resolve_key(key);
                    overlay.get(slot).map(<[u8]>::to_vec)
                },
            )?);
        }
        let correction = json!({"type": "conflict.correct", "id": conflict.id.to_string()});
        for operation in amendments[start..].iter().chain([&correction]) {
            let mut bytes = parse_operation(operation.to_string().as_bytes())
                .expect("its names and figures are those of an entry");
            missed_receipts.embed_target(&mut bytes, reader)?;
            overlay.keys.clear();
            // Preparation executes the operation. The write reports a refusal.
            prepare_entry(
                &bytes,
                &Context::new(conflict.id, &writer),
                &mut overlay,
                view,
            )?;
        }
        start = amendments.len();
    }
    overlay.failure.take().map_or(Ok(()), Err)?;
    Ok(Correction {
        amendments,
        overlay,
    })
}

/// Adds to `item` what correcting `group` in its order does to stock, and to shipments and losses.
pub(super) fn preview_correction(
    reader: &ViewReader,
    group: &[ConflictRecord],
    missed_receipts: &MissedReceipts,
    item: &mut ConflictGroupItem,
) -> Result<(), ViewError> {
    let conflicts = Vec::from_iter(group.iter().map(ConflictRecord::as_conflict));
    let overlay = simulate_correction(reader, &conflicts, missed_receipts)?.overlay;
    for (key, after) in &overlay.rows {
        let before = reader.get(key)?;
        let values = [before.as_deref(), after.as_deref()];
        let other_changes = match key[0] {
            table if table == Table::Stock as u8 => {
                item.changes.extend(describe_stock(key, values)?);
                continue;
            }
            table if table == Table::Transit as u8 => describe_transit(key, values)?,
            table if table == Table::Loss as u8 => vec![describe_loss(key, values)?],
            _ => continue,
        };
        for change in other_changes {
            if change.quantity_before != change.quantity_after {
                item.add_other_change(change);
            }
        }
    }
    Ok(())
}

fn describe_stock(
    key: &[u8],
    values: [Option<&[u8]>; 2],
) -> Result<Option<StockChangeItem>, ViewError> {
    let [before, after] = values.map(|value| StockRow::decode(value.unwrap_or_default()));
    let (before, after, [site, item, lot]) = (before?, after?, decode_key(key)?);
    Ok(
        (before.balance != after.balance || after.needs_recount()).then(|| StockChangeItem {
            site,
            item,
            lot,
            quantity_before: before.quantity(),
            quantity_after: after.quantity(),
            shortfall: after.shortfall().saturating_sub(before.shortfall()),
            reservation_shortfall: after.reserved.saturating_sub(after.quantity()),
            needs_recount: after.needs_recount(),
        }),
    )
}

fn describe_transit(
    key: &[u8],
    values: [Option<&[u8]>; 2],
) -> Result<Vec<OtherChangeItem>, ViewError> {
    let ([name], mut quantities) = (decode_key(key)?, BTreeMap::<_, [u64; 2]>::new());
    for (index, value) in values.into_iter().enumerate() {
        for line in value
            .map(TransitRow::decode)
            .transpose()?
            .unwrap_or_default()
            .open_lines()
        {
            quantities.entry(line.names()).or_default()[index] = line.quantity as u64;
        }
    }
    let describe_line = |(names, [quantity_before, quantity_after]): ([&[u8]; 4], [u64; 2])| {
        let [site, to, item, lot] = names.map(convert_text);
        OtherChangeItem {
            kind: "handoff".into(),
            name: Some(name.clone()),
            site,
            to: Some(to),
            item,
            lot,
            quantity_before,
            quantity_after,
        }
    };
    Ok(quantities.into_iter().map(describe_line).collect())
}

fn describe_loss(key: &[u8], values: [Option<&[u8]>; 2]) -> Result<OtherChangeItem, ViewError> {
    let [before, after] = values.map(|value| {
        value
            .map_or(Ok(0), decode_record::<i64>)
            .map(|loss| loss.max(0) as u64)
    });
    let [site, item, lot] = decode_key(key)?;
    Ok(OtherChangeItem {
        kind: "loss".into(),
        name: None,
        site,
        to: None,
        item,
        lot,
        quantity_before: before?,
        quantity_after: after?,
    })
}
