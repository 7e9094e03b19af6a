//! `kumo network`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use kumo_documents::forecast::ForecastList;
use reqwest::Method;
use serde::Serialize;
use serde_json::Value;

use super::reports::{check_site, get_rows};
use crate::client::Client;
use crate::output::{format_cell, format_table, print_result};

#[derive(Debug, clap::Args, Serialize)]
pub struct NetworkArguments {
    /// The number of days to forecast, today included [default: 30].
    #[arg(long)]
    days: Option<u16>,
    /// The days from a dispatch to its arrival. A shipment that takes longer is overdue [default: 7].
    #[arg(long)]
    lead_days: Option<u16>,
    /// Only the lines of this site.
    #[arg(long)]
    site: Option<String>,
    /// Only the lines of this item.
    #[arg(long)]
    item: Option<String>,
    /// The most lines to print of each list.
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Print this whole list as CSV for a spreadsheet.
    #[arg(long, value_name = "LIST")]
    csv: Option<ForecastList>,
}

/// The title, the field and the columns of each list.
#[rustfmt::skip]
const SECTIONS: [(&str, &str, &[&str]); 4] = [
    ("Runs out", "stock_outs", &[
        "site", "item", "runs_out_on", "shortage", "daily_issues", "usable", "in_transit", "on_order", "overdue", "unfilled",
    ]),
    ("Expires unused", "expiring", &[
        "site", "item", "lot", "expires_on", "source", "unused", "recipient", "recipient_quantity",
    ]),
    ("Overdue shipments", "overdue", &["shipment", "waybill", "from", "to", "dispatched_on", "days_overdue"]),
    ("Sites whose figures may be old", "sites", &[
        "site", "silent_writer_count", "writer_count", "seconds_since_contact", "longest_silence_seconds", "last_movement_at",
    ]),
];

pub async fn print_network(
    client: &Client,
    arguments: NetworkArguments,
    is_json: bool,
) -> Result<()> {
    ensure!(
        !(is_json && arguments.csv.is_some()),
        "--json and --csv exclude each other"
    );
    if let Some(site) = &arguments.site {
        check_site(client, site).await?;
    }
    let request = (client.build_request(Method::GET, "/v1/network")).query(&arguments);
    if arguments.csv.is_some() {
        let mut response = client.send_request(request).await?;
        while let Some(chunk) = client.read_chunk(&mut response).await? {
            io::stdout().write_all(&chunk)?;
        }
        return Ok(io::stdout().flush()?);
    }
    let forecast = client
        .fetch_object(request, |forecast| forecast["stock_outs"].is_array())
        .await?;
    let text = format_forecast(&forecast, arguments.limit)?;
    Ok(print_result(is_json, &forecast, text.trim_end())?)
}

fn format_forecast(forecast: &Value, limit: usize) -> Result<String> {
    let sites = get_rows(forecast, "sites");
    let is_current = |site: &&Value| {
        site["writer_count"] != 0
            && site["silent_writer_count"] == 0
            && site["missing_entry_count"] == 0
    };
    let mut old_sites = Vec::from_iter(sites.iter().filter(|site| !is_current(site)).cloned());
    old_sites.sort_by_key(|site| {
        std::cmp::Reverse(site["seconds_since_contact"].as_u64().unwrap_or(u64::MAX))
    });
    let [today, last_day] = ["today", "last_day"].map(|field| format_cell(&forecast[field]));
    let mut text = format!(
        "Sites: {}. Forecast from {today} to {last_day}.\n",
        sites.len()
    );
    let counts = ["stock_out_count", "expiring_count", "overdue_count"]
        .map(|field| forecast[field].as_u64().unwrap_or(0) as usize);
    let counts = counts.into_iter().chain([old_sites.len()]);
    for ((title, field, columns), count) in SECTIONS.into_iter().zip(counts) {
        let rows = match field {
            "sites" => &old_sites[..limit.min(count)],
            _ => get_rows(forecast, field),
        };
        text += &format!("\n{title}: {count}\n");
        if count > 0 {
            text += &format_table(columns, rows)?;
        }
        if count > rows.len() {
            let omitted_count = count - rows.len();
            text += &format!("{omitted_count} more. `--csv {field}` prints all.\n");
        }
    }
    Ok(text)
}
