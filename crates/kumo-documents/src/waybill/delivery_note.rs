//! The printed record of a shipment that has arrived.

use anyhow::Result;
use kumo_ledger::audit::{Delivery, DeliveryEntry, DeliveryEntryKind, DeliveryState};
use kumo_ledger::query;
use kumo_view::Rows;
use maud::{Html, html};

use super::page::{render_document, render_headings, render_message, render_number, render_route};

/// Returns a page with each of `deliveries`, which have one name.
pub fn render_delivery_note(rows: &dyn Rows, deliveries: &[Delivery]) -> Result<String> {
    let name = deliveries.first().map_or("", |delivery| &delivery.shipment);
    let content = html! { @for delivery in deliveries { (render_delivery(rows, delivery)?) } };
    Ok(render_document(&format!("Delivery note {name}"), content))
}

fn describe_entry(entry: &DeliveryEntry) -> Html {
    let (key, english_text) = match entry.kind {
        DeliveryEntryKind::Dispatch => ("print:sentBy", "Sent by"),
        DeliveryEntryKind::Receipt => ("print:receivedBy", "Received by"),
        DeliveryEntryKind::Return => ("print:takenBackBy", "Taken back by"),
        DeliveryEntryKind::Closure => ("print:closedBy", "Closed as short by"),
    };
    let time = &entry.origin.time;
    html! {
        (render_message(key, english_text)) " "
        @if let Some(operator) = &entry.operator {
            @for (index, name) in operator.splitn(2, crate::APPROVAL_SEPARATOR).enumerate() {
                @if index > 0 { ", " (render_message("print:approvedBy", "approved by")) " " }
                strong { bdi { (name) } }
            }
            " " (render_message("print:atDevice", "at")) " "
        }
        bdi { (entry.origin.writer) } ", " time datetime=(time) { (time.replace('T', " ").replace('Z', " UTC")) }
        @if entry.status != "confirmed" { " " (render_message("print:unconfirmed", "(not confirmed yet)")) }
    }
}

fn render_delivery(rows: &dyn Rows, delivery: &Delivery) -> Result<Html> {
    let format_difference =
        |quantity: i64| html! { @if quantity != 0 { (render_number(quantity)) } };
    let state = match delivery.state {
        DeliveryState::Open => render_message("print:open", "goods are still in transit"),
        DeliveryState::Early => render_message("print:early", "received, but not recorded as sent"),
        DeliveryState::Closed => render_message("print:closed", "closed"),
    };
    let headings = [
        ("print:lineNumber", "No."),
        ("common:item", "Item"),
        ("common:lot", "Lot"),
        ("print:sent", "Sent"),
        ("common:arrived", "Arrived"),
        ("print:lost", "Lost"),
        ("print:excess", "Excess"),
        ("print:returned", "Returned"),
        ("common:inTransit", "In transit"),
    ];
    Ok(html! {
        h2 { (render_message("print:deliveryNote", "Delivery note")) " " bdi { (delivery.waybill.as_ref().unwrap_or(&delivery.shipment)) } }
        p { (render_message("print:shipment", "Shipment")) " " strong { bdi { (delivery.shipment) } } ": " (state) }
        (render_route(rows, &delivery.from, &delivery.to)?)
        @for entry in delivery.dispatches.iter().chain(&delivery.receipts) { p { (describe_entry(entry)) } }
        @if !delivery.has_both_ends {
            p { (render_message("print:lacksOtherSite", "No hub answered, so this page may lack the other site's entries.")) }
        }
        table {
            (render_headings(&headings))
            tbody { @for (index, line) in delivery.lines.iter().enumerate() {
                @let name = query::get_item(rows, &line.item)?.and_then(|item| item.name);
                tr {
                    td { (render_number(index + 1)) }
                    td { bdi { (line.item) } " " bdi { (name.filter(|name| *name != line.item).unwrap_or_default()) } }
                    td { bdi { (line.lot) } }
                    td { @if let Some(sent) = line.sent { (render_number(sent)) } }
                    td { (render_number(line.received)) }
                    td { (format_difference(line.lost)) }
                    td { (format_difference(line.sent.map_or(0, |sent| line.received.saturating_sub(sent).max(0)))) }
                    td { (format_difference(line.returned)) }
                    td { (format_difference(line.in_transit)) }
                }
            } }
        }
    })
}
