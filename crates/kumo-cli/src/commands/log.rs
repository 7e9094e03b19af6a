//! `kumo log`.

use anyhow::Result;
use kumo_log::LogId;
use reqwest::Method;
use serde_json::json;

use super::member::{describe_change, is_change_receipt};
use crate::client::Client;
use crate::output::print_result;

#[derive(Debug, clap::Subcommand)]
pub enum LogCommand {
    /// Confirm the writes that wait for lost entries of these logs. Run it on an admin's node.
    ///
    /// Use it only if no copy of those entries is left. One that turns up later is ordered after
    /// the writes that had seen it.
    Waive {
        /// The missing logs that `kumo status` names.
        #[arg(value_name = "LOG", required = true)]
        logs: Vec<LogId>,
        /// A member whose disk is destroyed, so that it cannot report that it lacks the entries. Repeatable.
        #[arg(long = "destroyed", value_name = "MEMBER")]
        destroyed_members: Vec<String>,
    },
}

pub async fn run_log_command(
    client: &Client,
    LogCommand::Waive {
        logs,
        destroyed_members,
    }: LogCommand,
    is_json: bool,
) -> Result<()> {
    let request = client.build_request(Method::POST, "/v1/waivers");
    let mut body = json!({"logs": logs});
    // A node of an earlier release refuses the field.
    if !destroyed_members.is_empty() {
        body["destroyed_members"] = json!(destroyed_members);
    }
    let request = request.json(&body);
    let response = client.fetch_object(request, is_change_receipt).await?;
    let text = describe_change("The waiver", &response);
    Ok(print_result(is_json, &response, &text)?)
}
