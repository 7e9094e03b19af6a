//! Describes a change of stock as a line of its card.

use kumo_ledger_frozen::audit::Movement;
use kumo_view::ViewReader;
use serde::Deserialize;

use super::card_index::CardEntry;
use super::card_page::{CardLine, LineOrigin, format_status, format_time};
use super::get_writer_name;
use super::postings::Change;
use crate::operation::{Action, DecisionKind};
use crate::query::convert_text;

#[derive(Default, Deserialize)]
struct Fields {
    operator: Option<String>,
    note: Option<String>,
    counted: Option<u64>,
    handoff: Option<String>,
    #[serde(default)]
    operations: Vec<Fields>,
}

impl Fields {
    fn parse(bytes: &[u8]) -> Self {
        serde_json::from_str(crate::format_operation(bytes).get()).unwrap_or_default()
    }
}

pub fn start_line(reader: &ViewReader, entry: &CardEntry<'_>) -> CardLine {
    CardLine {
        position: entry.position,
        origin: LineOrigin {
            id: entry.id.to_string(),
            time: format_time(entry.timestamp_ms),
            writer: get_writer_name(reader, &entry.writer),
        },
        status: format_status(entry.position < reader.confirmed_length()),
        ..CardLine::default()
    }
}

/// A corrected movement is shown as its clerk recorded it, and a reversal as its own entry.
pub fn build_line(reader: &ViewReader, change: &Change<'_>) -> CardLine {
    let (mut line, mut shown, mut bytes) = (
        start_line(reader, change.entry),
        change.operation,
        change.entry.operation,
    );
    match &change.decision {
        Some(decision) if decision.kind != DecisionKind::Correct => {
            (line.reverses, shown) = (Some(decision.target_id.to_string()), decision.operation);
        }
        decision => {
            line.origin.time = format_time(change.time_ms);
            if let Some(conflict) = decision.as_ref().and_then(|decision| decision.conflict) {
                line.corrected_by = Some(std::mem::replace(
                    &mut line.origin.id,
                    conflict.id.to_string(),
                ));
                (line.origin.writer, bytes) = (conflict.writer.to_owned(), conflict.operation);
            }
        }
    }
    let outer = Fields::parse(bytes);
    line.operation_type = shown.type_name().to_owned();
    line.operator = shown.operator.map(convert_text).or(outer.operator);
    line.note = shown.note.map(convert_text).or(outer.note);
    match &change.operation.action {
        Action::Move(movement) => {
            let shipment = movement.shipment();
            let [from, to] = shipment.map_or([movement.source, movement.destination], |shipment| {
                [shipment.from, shipment.to].map(Some)
            });
            let is_at = |site| {
                change
                    .effect
                    .key
                    .starts_with(&crate::rows::Table::Stock.encode_key(&[site, b""]))
            };
            line.other_site = if to.is_some_and(is_at) { from } else { to }.map(convert_text);
            line.shipment = shipment.map(|shipment| convert_text(shipment.name));
            line.reason = movement.options.reason.map(convert_text);
        }
        Action::EndHandoff(end) => line.shipment = Some(convert_text(end.name)),
        Action::Count(count) => line.counted = Some(count.counted),
        _ => {}
    }
    line
}

/// Like [`build_line`], under rules versions 1 to 4.
pub fn build_earlier_line(
    reader: &ViewReader,
    entry: &CardEntry<'_>,
    movement: &Movement,
) -> CardLine {
    let outer = Fields::parse(entry.operation);
    let own = outer
        .operations
        .into_iter()
        .nth(movement.operation_index)
        .unwrap_or_default();
    CardLine {
        operation_type: movement.operation_type.to_owned(),
        other_site: movement.other_site.clone(),
        operator: own.operator.or(outer.operator),
        note: own.note.or(outer.note),
        counted: own.counted.or(outer.counted),
        shipment: own.handoff.or(outer.handoff),
        ..start_line(reader, entry)
    }
}
