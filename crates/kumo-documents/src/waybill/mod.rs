//! A printed waybill carries its shipment in QR codes, so that a camp can receive it before the dispatch has merged.

mod code;
mod delivery_note;
mod dispatch;
pub(crate) mod page;
mod photo;

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use kumo_ledger::Addition;
use kumo_ledger::query::{self, CatalogueItem, ShipmentItem, ShipmentLine};
use kumo_view::Rows;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use self::code::{ScannedWaybill, decode_waybill, encode_waybill, has_code};
pub use self::delivery_note::render_delivery_note;
pub use self::dispatch::{DispatchDraft, draft_dispatch};
pub use self::page::{STYLE, render_qr_svg};
pub use self::photo::{MAX_PIXEL_COUNT, read_qr_codes};
use crate::names::normalize_name;

/// The waybill of an open shipment.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Waybill {
    /// The text of each QR code.
    pub codes: Vec<String>,
    /// A page for printing, with the QR codes and the lines.
    pub html: String,
}

/// The operation that receives all that is left of a waybill.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct ReceiptDraft {
    /// A `shipment.receive`. Change the `quantity` of each line that differs, and lower its `expected` to that unless the rest is lost. It is null if codes are missing.
    #[schema(value_type = Option<Object>)]
    pub operation: Option<Value>,
    /// A `lot.set` for each expiry date in the codes that the view lacks. Save them as entries of their own.
    #[schema(value_type = Vec<Object>)]
    pub expiry_operations: Vec<Value>,
    /// The numbers, from 1, of the waybill's codes that the text lacks.
    pub missing_code_numbers: Vec<u16>,
    /// The label in the dispatch.
    pub waybill: Option<String>,
    /// The lines in the codes, including those that have been received.
    #[serde(default)]
    pub printed_lines: Vec<ShipmentLine>,
    /// The catalogue's entries for the lines.
    pub items: Vec<CatalogueItem>,
    /// How the operation differs from the printed waybill.
    pub warnings: Vec<String>,
}

/// The operation that closes a shipment as short.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ClosureDraft {
    /// A `shipment.receive` that books all that is left of the waybill as lost.
    #[schema(value_type = Object)]
    pub operation: Value,
    /// The label in the dispatch.
    pub waybill: Option<String>,
}

fn has_parts(rows: &dyn Rows) -> bool {
    (rows.find_rules_version()).is_none_or(|version| Addition::Parts.is_in(version))
}

fn find_open_shipment(rows: &dyn Rows, name: &str) -> Result<ShipmentItem> {
    match <[_; 1]>::try_from(query::get_shipments(rows, &normalize_name(name))?) {
        Ok([shipment]) => Ok(shipment),
        Err(routes) if routes.is_empty() => bail!(
            "this device knows no open shipment named {:?}",
            String::from_iter(name.chars().take(40))
        ),
        Err(routes) => bail!(
            "the shipment {name:?} has {} routes; receive each of its handoffs",
            routes.len()
        ),
    }
}

fn read_expiry_date(rows: &dyn Rows, line: &ShipmentLine) -> Result<Option<String>> {
    Ok(query::get_lot(rows, &line.item, &line.lot)?.and_then(|lot| lot.expires_on))
}

/// Returns the waybill of the goods that are in transit under `name`.
pub fn build_waybill(rows: &dyn Rows, name: &str) -> Result<Waybill> {
    let shipment = find_open_shipment(rows, name)?;
    let expiry_dates = shipment
        .lines
        .iter()
        .map(|line| read_expiry_date(rows, line));
    let codes = encode_waybill(&shipment, &expiry_dates.collect::<Result<Vec<_>>>()?)?;
    Ok(Waybill {
        html: page::render_page(rows, &shipment, &codes)?,
        codes,
    })
}

/// Returns the name of the shipment that `text` is a complete scan of.
pub fn find_scanned_shipment(text: &str) -> Option<String> {
    match has_code(text).then(|| decode_waybill(text))? {
        Ok(ScannedWaybill::Complete(shipment, _)) => Some(shipment.shipment),
        _ => None,
    }
}

/// Drafts the receipt of `text`: the scanned codes of a waybill, or the name of an open shipment.
pub fn draft_receipt(rows: &dyn Rows, text: &str) -> Result<ReceiptDraft> {
    let (mut draft, mut instance) = (ReceiptDraft::default(), None);
    let shipment = match has_code(text).then(|| decode_waybill(text)).transpose()? {
        None => find_open_shipment(rows, text)?,
        Some(ScannedWaybill::Incomplete(missing_code_numbers)) => {
            return Ok(ReceiptDraft {
                missing_code_numbers,
                ..draft
            });
        }
        Some(ScannedWaybill::Complete(printed, expiry_dates)) => {
            for (line, date) in printed.lines.iter().zip(expiry_dates) {
                if date.is_some() && !line.lot.is_empty() && read_expiry_date(rows, line)?.is_none()
                {
                    draft.expiry_operations.push(json!({"type": "lot.set", "item": line.item, "lot": line.lot, "expires_on": date}));
                }
            }
            let remainder = find_remainder(rows, printed.clone())?;
            if remainder.lines != printed.lines {
                draft.warnings.push("a part of this waybill has been received or amended, so the lines show what is still expected".to_owned());
            }
            draft.printed_lines = printed.lines;
            instance = remainder.find_waybill_instance(rows)?;
            remainder
        }
    };
    // The rules compare the parts with the waybill's figures until they have the dispatch.
    let is_early = has_parts(rows) && query::get_shipments(rows, &shipment.shipment)?.is_empty();
    let sent_quantities: HashMap<_, _> = (draft.printed_lines.iter().filter(|_| is_early))
        .map(|line| ((&line.item, &line.lot), line.quantity))
        .collect();
    let mut lines = Vec::new();
    for line in &shipment.lines {
        draft.items.extend(query::get_item(rows, &line.item)?);
        let mut fields = json!({"item": line.item, "lot": line.lot, "expected": line.quantity, "quantity": line.quantity});
        if let Some(&sent) = sent_quantities.get(&(&line.item, &line.lot)) {
            fields["sent"] = sent.into();
        }
        lines.push(fields);
    }
    let ShipmentItem {
        shipment,
        from,
        to,
        waybill,
        ..
    } = shipment;
    let mut operation = json!({"type": "shipment.receive", "shipment": shipment, "from": from, "to": to, "site": to, "lines": lines});
    if let Some(waybill) = waybill.as_deref().filter(|_| has_parts(rows)) {
        operation["waybill"] = waybill.into();
    }
    if let Some(instance) = instance {
        operation["instance"] = instance.into();
    }
    Ok(ReceiptDraft {
        operation: Some(operation),
        waybill,
        ..draft
    })
}

/// Drafts the closure of `text`, which is as for [`draft_receipt`].
pub fn draft_closure(rows: &dyn Rows, text: &str) -> Result<ClosureDraft> {
    let draft = draft_receipt(rows, text)?;
    let Some(mut operation) = draft.operation else {
        bail!(
            "the waybill's codes {:?} are missing",
            draft.missing_code_numbers
        );
    };
    for line in operation["lines"].as_array_mut().into_iter().flatten() {
        line["quantity"] = 0.into();
    }
    if has_parts(rows) {
        operation["closes"] = true.into();
    }
    Ok(ClosureDraft {
        operation,
        waybill: draft.waybill,
    })
}

/// A view with the dispatch knows better than the paper. Any other subtracts its early receipts. If a view has both the
/// dispatch and all receipts, the precheck refuses the operation.
fn find_remainder(rows: &dyn Rows, mut printed: ShipmentItem) -> Result<ShipmentItem> {
    let route = (&printed.from, &printed.to);
    let open_shipments = query::get_shipments(rows, &printed.shipment)?;
    if let Some(shipment) = open_shipments
        .into_iter()
        .find(|shipment| (&shipment.from, &shipment.to) == route)
    {
        return Ok(shipment);
    }
    let receipts = query::get_early_receipts(rows, &printed.shipment)?;
    let received_quantities: HashMap<_, _> = (receipts.iter())
        .filter(|receipt| (&receipt.from, &receipt.to) == route)
        .flat_map(|receipt| &receipt.lines)
        .map(|line| ((&*line.item, &*line.lot), line.quantity))
        .collect();
    // What the receipt expected beyond an amended dispatch looks like an early receipt, unless it was lost.
    let is_received = (!received_quantities.is_empty() && printed.has_whole_receipt(rows)?)
        || printed.has_reduced_receipt(rows)?;
    for line in &mut printed.lines {
        let received_quantity = received_quantities.get(&(&*line.item, &*line.lot)).copied();
        line.quantity = line.quantity.saturating_sub(received_quantity.unwrap_or(0));
    }
    printed.lines.retain(|line| line.quantity > 0);
    ensure!(
        !printed.lines.is_empty() && !is_received,
        "the shipment {:?} has been received; amend or reverse that entry if it is wrong",
        printed.shipment
    );
    Ok(printed)
}
