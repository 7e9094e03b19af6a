//! `kumo period`.

use std::num::NonZeroU64;

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::member::{describe_change, send_change};
use crate::client::Client;
use crate::output::print_result;

#[derive(Debug, clap::Subcommand)]
pub enum PeriodCommand {
    /// Show the current period and its length.
    Show,
    /// Set the length of periods. Run it on an admin's node.
    ///
    /// A period should outlast a device's longest absence. An older backlog still merges, but asks for more recounts.
    Set {
        /// The number of confirmed entries in a period.
        entries: NonZeroU64,
    },
}

pub async fn run_period_command(
    client: &Client,
    command: PeriodCommand,
    is_json: bool,
) -> Result<()> {
    let (text, response) = match command {
        PeriodCommand::Show => {
            let body: Value = client.get_json("/v1/periods").await?;
            (
                format!(
                    "The database is in period {}, and a period has {} entries.",
                    body["period"], body["period_entries"]
                ),
                body,
            )
        }
        PeriodCommand::Set { entries } => {
            let request = client.build_request(Method::PUT, "/v1/periods");
            let body =
                send_change(client, request.json(&json!({"period_entries": entries}))).await?;
            (
                describe_change(&format!("A period of {entries} entries"), &body),
                body,
            )
        }
    };
    Ok(print_result(is_json, &response, &text)?)
}
