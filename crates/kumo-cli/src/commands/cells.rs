//! Converts a list's item into the cells of a table or CSV file.

use std::collections::BTreeMap;

use kumo_ledger::audit::{DeliveryEntry, DeliveryLine};
use kumo_ledger::query::{ConflictItem, OrderedLine, ShipmentLine, StockChangeItem};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::output::format_cell;

/// Parses an item. An operation or a value stays as its text, which keeps its field order and numbers.
pub fn parse_cells(item: &RawValue) -> serde_json::Result<Value> {
    let fields: BTreeMap<&str, &RawValue> = serde_json::from_str(item.get())?;
    let parse_cell = |(name, json): (&str, &RawValue)| match (name, json.get()) {
        ("operation", "null") => Ok((name.to_owned(), Value::Null)),
        ("operation" | "value", text) => Ok((name.to_owned(), text.into())),
        ("cause", text) => Ok((
            name.to_owned(),
            describe_cause(&serde_json::from_str(text)?).into(),
        )),
        ("changes", text) => {
            let changes: Vec<_> = serde_json::from_str(text)?;
            Ok((
                name.to_owned(),
                Vec::from_iter(changes.iter().map(describe_change))
                    .join("; ")
                    .into(),
            ))
        }
        ("dispatches" | "receipts", text) => {
            let entries: Vec<_> = serde_json::from_str(text)?;
            Ok((
                name.to_owned(),
                Vec::from_iter(entries.iter().map(describe_entry))
                    .join("; ")
                    .into(),
            ))
        }
        ("lines", text) if fields.contains_key("receipts") => {
            let lines: Vec<_> = serde_json::from_str(text)?;
            Ok((
                name.to_owned(),
                Vec::from_iter(lines.iter().map(describe_delivered_line))
                    .join("; ")
                    .into(),
            ))
        }
        ("lines", text) if fields.contains_key("order") => {
            let lines: Vec<_> = serde_json::from_str(text)?;
            Ok((
                name.to_owned(),
                Vec::from_iter(lines.iter().map(describe_ordered_line))
                    .join("; ")
                    .into(),
            ))
        }
        ("lines", text) => {
            let lines: Vec<_> = serde_json::from_str(text)?;
            Ok((
                name.to_owned(),
                Vec::from_iter(lines.iter().map(describe_line))
                    .join("; ")
                    .into(),
            ))
        }
        (_, text) => Ok((name.to_owned(), serde_json::from_str::<Value>(text)?)),
    };
    let mut cells = fields
        .iter()
        .map(|(&name, &json)| parse_cell((name, json)))
        .collect::<serde_json::Result<Value>>()?;
    cells["remarks"] = list_remarks(&cells).join(" ").into();
    if let Some(Ok(time)) = cells["timestamp_ms"]
        .as_i64()
        .map(jiff::Timestamp::from_millisecond)
    {
        cells["time"] = format!("{time:.0}").into();
    }
    Ok(cells)
}

/// Describes the fields that only few stock rows and history items have.
fn list_remarks(item: &Value) -> Vec<String> {
    const LABELS: [(&str, &str); 7] = [
        ("name", "Name"),
        ("flagged_by", "Entry"),
        ("shortfall", "Shortfall"),
        ("early_receipt_count", "Early receipts"),
        ("held", "Held"),
        ("expires_on", "Expires"),
        ("writer_key", "Key"),
    ];
    let reasons = item["recount_reasons"].as_array().into_iter().flatten();
    let describe_field =
        |&(name, label): &(&str, &str)| Some(format!("{label}: {}.", format_cell(item.get(name)?)));
    reasons
        .map(|reason| format_cell(&reason["message"]))
        .chain(LABELS.iter().filter_map(describe_field))
        .collect()
}

fn describe_line(
    ShipmentLine {
        item,
        lot,
        quantity,
    }: &ShipmentLine,
) -> String {
    let separator = if lot.is_empty() { "" } else { " lot " };
    format!("{quantity} {item}{separator}{lot}")
}

fn describe_entry(entry: &DeliveryEntry) -> String {
    format!(
        "{} by {}",
        entry.origin.time,
        entry.operator.as_ref().unwrap_or(&entry.origin.writer)
    )
}

fn describe_delivered_line(line: &DeliveryLine) -> String {
    let separator = if line.lot.is_empty() { "" } else { " lot " };
    let figures = [
        (line.sent.unwrap_or(0), "sent"),
        (line.received, "received"),
        (line.lost, "lost"),
        (line.returned, "returned"),
        (line.in_transit, "in transit"),
    ];
    let figures = (figures.iter())
        .filter(|(quantity, _)| *quantity != 0)
        .map(|(quantity, label)| format!("{quantity} {label}"));
    format!(
        "{}{separator}{}: {}",
        line.item,
        line.lot,
        Vec::from_iter(figures).join(", ")
    )
}

fn describe_ordered_line(line: &OrderedLine) -> String {
    let OrderedLine {
        item,
        ordered,
        approved,
        dispatched,
        remaining,
    } = line;
    format!(
        "{item}: {ordered} ordered, {approved} approved, {dispatched} dispatched, {remaining} remaining"
    )
}

fn describe_cause(cause: &ConflictItem) -> String {
    format!("{} {}", cause.reason, cause.operation)
}

fn describe_change(change: &StockChangeItem) -> String {
    let StockChangeItem {
        site,
        item,
        lot,
        quantity_before,
        quantity_after,
        ..
    } = change;
    let separator = if lot.is_empty() { "" } else { " lot " };
    let remark = if change.needs_recount {
        ", recount"
    } else {
        ""
    };
    format!("{item}{separator}{lot} at {site}: {quantity_before} to {quantity_after}{remark}")
}
