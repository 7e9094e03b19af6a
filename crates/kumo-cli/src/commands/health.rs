//! `kumo health`.

use std::time::Duration;

use anyhow::Result;
use indicatif::{HumanCount, HumanDuration};
use kumo_http::health::{Health, Severity, describe_margin};
use reqwest::Method;
use serde::Serialize;
use serde_json::Value;

use super::reports::get_rows;
use crate::client::{Client, ResponseError};
use crate::output::{format_cell, format_table, print_outcome};

const HUB_COLUMNS: &[&str] = &[
    "name",
    "state",
    "version",
    "seconds_since_contact",
    "lag_seconds",
    "problem_count",
];
const SITE_COLUMNS: &[&str] = &[
    "site",
    "connected_device_count",
    "device_count",
    "seconds_since_contact",
    "lag_seconds",
    "unconfirmed_count",
];

#[derive(Debug, clap::Args, Serialize)]
pub struct HealthArguments {
    /// After this time, a site or device counts as silent or lagging [default: 600].
    #[arg(long)]
    threshold_seconds: Option<u64>,
    /// The most sites to list.
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

pub async fn print_health(
    client: &Client,
    arguments: HealthArguments,
    is_json: bool,
) -> Result<()> {
    let request = (client.build_request(Method::GET, "/v1/health")).query(&arguments);
    let json: Value = client.fetch_json(request).await?;
    let health: Health = serde_json::from_value(json.clone())?;
    let mut text =
        describe_totals(&health) + "\n" + &format_table(HUB_COLUMNS, get_rows(&json, "hubs"))?;
    if !health.sites.sites.is_empty() {
        text += &format!(
            "\n{}",
            format_table(SITE_COLUMNS, get_rows(&json, "sites"))?
        );
    }
    text += "\n";
    for finding in &health.findings {
        let message = format_cell(&finding.message.as_str().into());
        text += &format!("{:?}: {message}.\n", finding.severity);
    }
    if health.findings.is_empty() {
        text += "The fleet is healthy.";
    }
    let failure = (health.findings.first())
        .filter(|finding| finding.severity == Severity::Problem)
        .map(|finding| ResponseError::new("unhealthy", &finding.message));
    print_outcome(is_json, &json, text.trim_end(), failure)
}

fn describe_totals(health: &Health) -> String {
    let (hubs, sites) = (&health.hubs, &health.sites);
    let describe_count =
        |count: Option<u64>| count.map_or("unknown".to_owned(), |x| HumanCount(x).to_string());
    let versions = (health.versions.iter()).map(|x| format!("{} on {}", x.version, x.member_count));
    let margin = describe_margin(hubs.quorum_margin);
    let rows = [
        (
            "Hubs",
            format!(
                "{} of {} vote; {margin}",
                hubs.voting_hub_count,
                hubs.hubs.len()
            ),
        ),
        (
            "Sites",
            format!(
                "{}, of which {} are silent and {} lag",
                sites.site_count, sites.silent_site_count, sites.lagging_site_count
            ),
        ),
        (
            "Devices",
            format!(
                "{} of {} in contact",
                sites.connected_device_count, sites.device_count
            ),
        ),
        ("Conflicts", describe_count(health.open_conflict_count)),
        ("Recounts", describe_count(health.recount_count)),
        ("Versions", Vec::from_iter(versions).join(", ")),
        (
            "Last backup",
            (health.seconds_since_backup).map_or("none".to_owned(), |seconds| {
                format!("{} ago", HumanDuration(Duration::from_secs(seconds)))
            }),
        ),
    ];
    (rows.map(|(label, value)| format!("{label:<13}{}\n", format_cell(&value.into())))).concat()
}

/// Tells a hub that its whole history has been exported. The export of a device is no backup.
pub(super) async fn record_backup(client: &Client) {
    let request = client.build_request(Method::POST, "/v1/backups");
    let Err(error) = client.send_request(request).await else {
        return;
    };
    // Release 0.4.0 lacks the route.
    let is_expected =
        |error: &ResponseError| ["not_confirmer", "not_found"].contains(&&*error.code);
    if !error.downcast_ref().is_some_and(is_expected) {
        eprintln!(
            "warning: the bundle is complete, but `kumo health` will not count it as a backup: {error:#}"
        );
    }
}
