//! `kumo site-report` and `kumo recall`.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kumo_documents::report::REPORT_COLUMNS;
use kumo_documents::spreadsheet::CsvExport;
use kumo_ledger::query::{CatalogueItem, HoldItem, SiteItem};
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};

use super::drafts::save_operations;
use crate::client::Client;
use crate::output::{format_cell, format_table, print_result};

const MAX_NAMED_WRITER_COUNT: usize = 20;

#[derive(Debug, clap::Args, Serialize)]
pub struct SiteReportArguments {
    /// The site.
    #[arg(long)]
    site: String,
    /// The first day of the period, or a time such as 2027-01-01T00:00:00+03:00 [default: 30 days before its end].
    #[arg(long, value_parser = |text: &str| parse_period_bound(text, 0))]
    from: Option<String>,
    /// Its last day, or its exclusive end as a time [default: after every entry].
    #[arg(long, value_parser = |text: &str| parse_period_bound(text, 1))]
    to: Option<String>,
    /// Print CSV for a spreadsheet.
    #[arg(long)]
    #[serde(skip)]
    csv: bool,
    /// Write an SVG chart of the items that run out first to this file.
    #[arg(long)]
    #[serde(skip)]
    chart: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct RecallArguments {
    /// The item.
    #[arg(long)]
    item: String,
    /// The lot.
    #[arg(long)]
    lot: String,
    /// First put the lot on hold at every site. It needs an admin's node.
    #[arg(long, conflicts_with = "release")]
    hold: bool,
    /// First release every hold of the lot.
    #[arg(long)]
    release: bool,
}

pub(super) fn get_rows<'a>(report: &'a Value, field: &str) -> &'a [Value] {
    report[field].as_array().map_or(&[], Vec::as_slice)
}

/// Fails unless the node knows `site`. Without this check, a mistyped name would look like a site without stock.
pub(super) async fn check_site(client: &Client, site: &str) -> Result<()> {
    let (name, mut sites) = (kumo_documents::normalize_name(site), Vec::new());
    client
        .visit_items("/v1/sites", &[], |item: SiteItem| sites.push(item))
        .await?;
    if sites
        .iter()
        .any(|item| item.site == site || item.site == name)
    {
        return Ok(());
    }
    for path in ["/v1/handoffs", "/v1/losses", "/v1/tasks"] {
        let request =
            (client.build_request(Method::GET, path)).query(&[("site", site), ("limit", "1")]);
        if !get_rows(&client.fetch_json(request).await?, "items").is_empty() {
            return Ok(());
        }
    }
    anyhow::bail!("this node knows no site {site:?}; `kumo sites` lists their codes")
}

pub async fn print_site_report(
    client: &Client,
    arguments: SiteReportArguments,
    is_json: bool,
) -> Result<()> {
    ensure!(
        !(is_json && arguments.csv),
        "--json and --csv exclude each other"
    );
    let request = client
        .build_request(Method::GET, "/v1/reports/site")
        .query(&arguments);
    let report = client
        .fetch_object(request, |report| report["items"].is_array())
        .await?;
    if get_rows(&report, "items").is_empty() {
        check_site(client, &arguments.site).await?;
    }
    let writers = get_rows(&report, "unsynchronized_writers");
    if !writers.is_empty() {
        let names = Vec::from_iter(
            writers
                .iter()
                .take(MAX_NAMED_WRITER_COUNT)
                .map(|writer| format_cell(&writer["name"])),
        );
        eprintln!(
            "warning: the work of {} writers may be missing, including {}",
            writers.len(),
            names.join(", ")
        );
    }
    if let Some(count @ 1..) = report["open_conflict_count"].as_u64() {
        eprintln!(
            "warning: the report omits the goods of {count} open conflicts; `kumo conflicts` lists them"
        );
    }
    if let Some(path) = &arguments.chart {
        let chart = report["chart"]
            .as_str()
            .context("there is no chart, because nothing was issued in the period")?;
        std::fs::write(path, chart).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let items = get_rows(&report, "items");
    if arguments.csv {
        return Ok(CsvExport::new(REPORT_COLUMNS).write_rows(&mut io::stdout(), items)?);
    }
    Ok(print_result(
        is_json,
        &report,
        format_table(REPORT_COLUMNS, items)?.trim_end(),
    )?)
}

/// Fails if a hold of `item` and `lot` would miss the intended goods. The lot itself may arrive later.
async fn check_hold_names(client: &Client, item: &str, lot: &str) -> Result<()> {
    let mut lots = Vec::new();
    for path in ["/v1/stock", "/v1/handoffs"] {
        let add_lot =
            |row: Value| lots.extend(row["lot"].as_str().map(kumo_documents::normalize_name));
        client.visit_items(path, &[("item", item)], add_lot).await?;
    }
    let mut is_known = !lots.is_empty();
    client
        .visit_items("/v1/items", &[("item", item)], |_: CatalogueItem| {
            is_known = true
        })
        .await?;
    ensure!(
        is_known,
        "nothing was saved: this node knows no item {item:?}; give its code, which `kumo items` lists"
    );
    match lots
        .iter()
        .find(|other| other.to_lowercase() == lot.to_lowercase())
    {
        Some(other) if !lots.iter().any(|other| other == lot) => {
            anyhow::bail!(
                "nothing was saved: {item:?} has no lot {lot:?}, but has the lot {other:?}"
            )
        }
        _ => Ok(()),
    }
}

/// Says which sites have devices that may still issue a held lot.
fn format_delivery(delivery: &Value) -> Result<String> {
    let sites = get_rows(delivery, "missing_sites");
    let hubs = Vec::from_iter(
        get_rows(delivery, "unanswered_hubs")
            .iter()
            .filter_map(Value::as_str),
    );
    if delivery["confirmed"] == false {
        return Ok("No hub reports the hold yet. Repeat this command to see which sites have received it.\n".to_owned());
    } else if sites.is_empty() {
        return Ok("Every device has received the hold.\n".to_owned());
    }
    let columns = &[
        "site",
        "received_count",
        "member_count",
        "seconds_since_contact",
        "missing_members",
    ];
    let mut text = format!("\nNot yet received by:\n{}", format_table(columns, sites)?);
    if !hubs.is_empty() {
        text += &format!(
            "These hubs have not answered, so their sites may have it: {}.\n",
            hubs.join(", ")
        );
    }
    Ok(text)
}

pub async fn print_recall(
    client: &Client,
    arguments: RecallArguments,
    is_json: bool,
) -> Result<()> {
    let [item, lot] =
        [&arguments.item, &arguments.lot].map(|name| kumo_documents::normalize_name(name));
    let mut hold_names = Vec::new();
    client
        .visit_items("/v1/holds", &[("item", &item)], |hold: HoldItem| {
            hold_names.extend((hold.lot == lot).then_some(hold.hold))
        })
        .await?;
    let status: kumo_http::status::Status = client.get_json("/v1/status").await?;
    let is_reported =
        (status.reported_holds.iter()).any(|hold| hold.item == item && hold.lot == lot);
    ensure!(
        !(arguments.release && is_reported),
        "nothing was saved: this node's view lacks the hold; wait for it with `kumo status --wait`"
    );
    let is_held = arguments.hold || is_reported || !(arguments.release || hold_names.is_empty());
    let mut operations = Vec::from_iter(
        hold_names
            .iter()
            .filter(|_| arguments.release)
            .map(|hold| json!({"type": "lot.release", "hold": hold})),
    );
    if arguments.hold && hold_names.is_empty() && !is_reported {
        check_hold_names(client, &item, &lot).await?;
        let hold = hex::encode(kumo_node::generate_random_bytes::<8>());
        operations.push(json!({"type": "lot.hold", "hold": hold, "item": item, "lot": lot}));
        hold_names.push(hold);
    }
    if !operations.is_empty() {
        save_operations(client, &operations, true, None).await?;
    }
    let request = client
        .build_request(Method::GET, "/v1/reports/recall")
        .query(&[("item", &item), ("lot", &lot)]);
    let mut recall = client
        .fetch_object(request, |recall| recall["stock"].is_array())
        .await?;
    // A hold under another spelling of the lot also stops its stock.
    let is_held = is_held
        || (get_rows(&recall, "stock").iter()).any(|row| row["lot"] == *lot && row["held"] == true);
    recall["held"] = is_held.into();
    let sections: [(_, _, &[&str]); 3] = [
        (
            "In stock",
            "stock",
            &["site", "lot", "quantity", "reserved"],
        ),
        (
            "In transit",
            "in_transit",
            &["handoff", "from", "to", "lot", "quantity"],
        ),
        (
            "Issued or sent",
            "outflows",
            &[
                "time",
                "site",
                "lot",
                "change",
                "other_site",
                "writer",
                "operator",
                "note",
                "status",
            ],
        ),
    ];
    let mut text = format!("The lot is {}on hold.\n", if is_held { "" } else { "not " });
    if let Some(hold) = hold_names.first().filter(|_| !arguments.release) {
        let path = format!(
            "/v1/holds/{}/delivery",
            crate::client::encode_path_segment(hold)
        );
        recall["delivery"] = client.get_json(&path).await?;
        text += &format_delivery(&recall["delivery"])?;
    }
    for (title, field, columns) in sections {
        text += &format!(
            "\n{title}:\n{}",
            format_table(columns, get_rows(&recall, field))?
        );
    }
    if recall["has_all_outflows"] == false {
        eprintln!(
            "warning: the list of issues is incomplete; it needs a link to a hub, and a current view, which `kumo sync` downloads"
        );
    } else if sections
        .iter()
        .all(|(_, field, _)| get_rows(&recall, field).is_empty())
    {
        eprintln!(
            "warning: this node has no record of the lot {lot:?} of {item:?}; check the spelling"
        );
    }
    Ok(print_result(is_json, &recall, text.trim_end())?)
}

/// Converts a date to the local midnight `day_offset` days after its start. The node checks any other `text`.
pub fn parse_period_bound(text: &str, day_offset: i64) -> Result<String> {
    let Ok(date) = jiff::civil::Date::strptime("%F", text) else {
        return Ok(text.to_owned());
    };
    anyhow::ensure!(
        text.find('-') == Some("YYYY".len()),
        "the date {text:?} must have the form YYYY-MM-DD"
    );
    let date = date.checked_add(jiff::SignedDuration::from_hours(24 * day_offset))?;
    Ok(jiff::tz::TimeZone::system()
        .to_timestamp(date.into())?
        .to_string())
}
