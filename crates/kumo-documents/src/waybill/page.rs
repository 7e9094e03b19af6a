//! The printed page of a waybill.

use anyhow::Result;
use kumo_ledger::query::{self, ShipmentItem};
use kumo_view::Rows;
use maud::{DOCTYPE, Html, html};
use qrcode::QrCode;
use qrcode::render::svg;

/// The style of the page. The console, which allows no inline style, loads it as a file.
pub const STYLE: &str = include_str!("waybill.css");

/// Returns `english_text`, which the console replaces by its message `key`.
pub fn render_message(key: &str, english_text: &str) -> Html {
    html! { span data-message=(key) { (english_text) } }
}

/// Returns `number`, which the console formats for its language.
pub fn render_number(number: impl ToString) -> Html {
    let text = number.to_string();
    html! { data value=(text) { (text) } }
}

/// Returns a table's head. Each of `headings` has the arguments of [`render_message`].
pub fn render_headings(headings: &[(&str, &str)]) -> Html {
    html! { thead { tr { @for (key, english_text) in headings { th { (render_message(key, english_text)) } } } } }
}

pub fn render_route(rows: &dyn Rows, from: &str, to: &str) -> Result<Html> {
    Ok(html! {
        p { (render_message("print:from", "From")) " " strong { (describe_site(rows, from)?) } }
        p { (render_message("print:to", "To")) " " strong { (describe_site(rows, to)?) } }
    })
}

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
    let signers = [
        ("print:sentBy", "Sent by"),
        ("print:carriedBy", "Carried by"),
        ("print:receivedBy", "Received by"),
    ];
    let headings = [
        ("print:lineNumber", "No."),
        ("common:item", "Item"),
        ("common:lot", "Lot"),
        ("print:expires", "Expires"),
        ("print:sent", "Sent"),
        ("common:arrived", "Arrived"),
    ];
    let content = html! {
        h2 { (render_message("print:waybill", "Waybill")) " " bdi { (shipment.waybill.as_ref().unwrap_or(&shipment.shipment)) } }
        @for (index, code) in codes.iter().enumerate() {
            figure {
                (render_qr_code(code)?)
                figcaption data-message="print:codeNumber" data-number=(index + 1) data-total=(codes.len()) {
                    "Code " (index + 1) " of " (codes.len())
                }
            }
        }
        p { (render_message("print:shipment", "Shipment")) " " strong { bdi { (shipment.shipment) } } }
        (render_route(rows, &shipment.from, &shipment.to)?)
        @for (key, english_text) in signers {
            p.signature { (render_message(key, english_text)) " " (render_message("print:signature", "(name, date, signature)")) }
        }
        table {
            (render_headings(&headings))
            tbody { @for (index, line) in shipment.lines.iter().enumerate() {
                @let (name, unit) = query::get_item(rows, &line.item)?.map(|item| (item.name, item.unit)).unwrap_or_default();
                tr {
                    td { (render_number(index + 1)) }
                    td { bdi { (line.item) } " " bdi { (name.filter(|name| *name != line.item).unwrap_or_default()) } }
                    td { bdi { (line.lot) } }
                    td { @if let Some(date) = query::get_lot(rows, &line.item, &line.lot)?.and_then(|lot| lot.expires_on) {
                        time datetime=(date) { (date) }
                    } }
                    td { (render_number(line.quantity)) " " bdi { (unit.unwrap_or_default()) } }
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

pub fn render_qr_code(text: &str) -> Result<Html> {
    let document = render_qr_svg(text)?;
    // HTML has no XML declaration.
    Ok(Html::from_already_escaped(
        document[document.find("<svg").unwrap_or(0)..].to_owned(),
    ))
}
