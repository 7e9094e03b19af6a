//! The printed record of a shipment that has arrived.

use anyhow::Result;
use kumo_ledger::audit::{Delivery, DeliveryEntry, DeliveryEntryKind, DeliveryState};
use kumo_ledger::query;
use kumo_view::Rows;
use maud::{Html, html};

use super::page::{describe_site, render_document};

/// Returns a page with each of `deliveries`, which have one name.
pub fn render_delivery_note(rows: &dyn Rows, deliveries: &[Delivery]) -> Result<String> {
    let name = deliveries.first().map_or("", |delivery| &delivery.shipment);
    let content = html! { @for delivery in deliveries { (render_delivery(rows, delivery)?) } };
    Ok(render_document(&format!("Delivery note {name}"), content))
}

fn describe_entry(entry: &DeliveryEntry) -> Html {
    html! {
        (match entry.kind {
            DeliveryEntryKind::Dispatch => "Sent by ",
            DeliveryEntryKind::Receipt => "Received by ",
            DeliveryEntryKind::Return => "Taken back by ",
            DeliveryEntryKind::Closure => "Closed as short by ",
        })
        @if let Some(operator) = &entry.operator { strong { bdi { (operator) } } " at " }
        bdi { (entry.origin.writer) } ", " (entry.origin.time.replace('T', " ").replace('Z', " UTC"))
        @if entry.status != "confirmed" { " (not confirmed yet)" }
    }
}

fn render_delivery(rows: &dyn Rows, delivery: &Delivery) -> Result<Html> {
    let format_difference = |quantity: i64| html! { @if quantity != 0 { (quantity) } };
    Ok(html! {
        h2 { "Delivery note " bdi { (delivery.waybill.as_ref().unwrap_or(&delivery.shipment)) } }
        p { "Shipment " strong { (delivery.shipment) } ": " (match delivery.state {
            DeliveryState::Open => "goods are still in transit",
            DeliveryState::Early => "received, but not recorded as sent",
            DeliveryState::Closed => "closed",
        }) }
        p { "From " strong { (describe_site(rows, &delivery.from)?) } }
        p { "To " strong { (describe_site(rows, &delivery.to)?) } }
        @for entry in delivery.dispatches.iter().chain(&delivery.receipts) { p { (describe_entry(entry)) } }
        @if !delivery.has_both_ends { p { "No hub answered, so this page may lack the other site's entries." } }
        table {
            thead { tr {
                @for heading in ["No.", "Item", "Lot", "Sent", "Arrived", "Lost", "Excess", "Returned", "In transit"] { th { (heading) } }
            } }
            tbody { @for (index, line) in delivery.lines.iter().enumerate() {
                @let name = query::get_item(rows, &line.item)?.and_then(|item| item.name);
                tr {
                    td { (index + 1) }
                    td { bdi { (line.item) } " " bdi { (name.filter(|name| *name != line.item).unwrap_or_default()) } }
                    td { (line.lot) }
                    td { @if let Some(sent) = line.sent { (sent) } }
                    td { (line.received) }
                    td { (format_difference(line.lost)) }
                    td { (format_difference(line.sent.map_or(0, |sent| line.received.saturating_sub(sent).max(0)))) }
                    td { (format_difference(line.returned)) }
                    td { (format_difference(line.in_transit)) }
                }
            } }
        }
    })
}
