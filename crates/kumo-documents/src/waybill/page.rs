//! The printed page of a waybill.

use anyhow::Result;
use kumo_ledger::query::{self, ShipmentItem};
use kumo_view::Rows;
use maud::{DOCTYPE, Html, html};
use qrcode::QrCode;
use qrcode::render::svg;

/// The style of the page. The console, which allows no inline style, loads it as a file.
pub const STYLE: &str = include_str!("waybill.css");

pub fn describe_site(rows: &dyn Rows, site: &str) -> Result<Html> {
    let name = query::get_site(rows, site)?
        .and_then(|entry| entry.name)
        .filter(|name| name != site);
    Ok(html! { bdi { (site) } @if let Some(name) = name { " (" bdi { (name) } ")" } })
}

pub fn render_document(title: &str, content: Html) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head { meta charset="utf-8"; title { (title) } style { (Html::from_already_escaped(STYLE.into())) } }
            body { section.waybill { (content) } }
        }
    };
    page.into_string()
}

pub fn render_page(rows: &dyn Rows, shipment: &ShipmentItem, codes: &[String]) -> Result<String> {
    let content = html! {
        h2 { "Waybill " bdi { (shipment.waybill.as_ref().unwrap_or(&shipment.shipment)) } }
        @for (index, code) in codes.iter().enumerate() {
            figure { (render_qr_code(code)?) figcaption { "Code " (index + 1) " of " (codes.len()) } }
        }
        p { "Shipment " strong { (shipment.shipment) } }
        p { "From " strong { (describe_site(rows, &shipment.from)?) } }
        p { "To " strong { (describe_site(rows, &shipment.to)?) } }
        @for role in ["Sent by", "Carried by", "Received by"] { p.signature { (role) " (name, date, signature)" } }
        table {
            thead { tr { @for heading in ["No.", "Item", "Lot", "Expires", "Sent", "Arrived"] { th { (heading) } } } }
            tbody { @for (index, line) in shipment.lines.iter().enumerate() {
                @let (name, unit) = query::get_item(rows, &line.item)?.map(|item| (item.name, item.unit)).unwrap_or_default();
                tr {
                    td { (index + 1) }
                    td { bdi { (line.item) } " " bdi { (name.filter(|name| *name != line.item).unwrap_or_default()) } }
                    td { (line.lot) }
                    td { (query::get_lot(rows, &line.item, &line.lot)?.and_then(|lot| lot.expires_on).unwrap_or_default()) }
                    td { (line.quantity) " " bdi { (unit.unwrap_or_default()) } }
                    td {}
                }
            } }
        }
    };
    Ok(render_document(
        &format!("Waybill {}", shipment.shipment),
        content,
    ))
}

/// Returns an SVG document with the QR code of `text`.
pub fn render_qr_svg(text: &str) -> Result<String> {
    Ok(QrCode::new(text)?.render::<svg::Color<'_>>().build())
}

fn render_qr_code(text: &str) -> Result<Html> {
    let document = render_qr_svg(text)?;
    // HTML has no XML declaration.
    Ok(Html::from_already_escaped(
        document[document.find("<svg").unwrap_or(0)..].to_owned(),
    ))
}
