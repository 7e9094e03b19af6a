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
        /// Instead, keep these intact entries of one log, and give up its others. The status of the log's
        /// writer names the ranges. A copy of another entry that turns up later becomes a conflict.
        #[arg(long = "keep", value_name = "FIRST-LAST", value_delimiter = ',',
            value_parser = parse_index_range, conflicts_with = "destroyed_members")]
        kept_ranges: Vec<[u64; 2]>,
    },
}

pub async fn run_log_command(
    client: &Client,
    LogCommand::Waive {
        logs,
        destroyed_members,
        kept_ranges,
    }: LogCommand,
    is_json: bool,
) -> Result<()> {
    let (path, body) = match &logs[..] {
        _ if kept_ranges.is_empty() => (
            "/v1/waivers",
            json!({"logs": logs, "destroyed_members": destroyed_members}),
        ),
        [log] => (
            "/v1/waivers/ranges",
            json!({"log": log, "kept_ranges": kept_ranges}),
        ),
        _ => anyhow::bail!("--keep applies to one log, not to {}", logs.len()),
    };
    let request = client.build_request(Method::POST, path).json(&body);
    let response = client.fetch_object(request, is_change_receipt).await?;
    let text = describe_change("The waiver", &response);
    Ok(print_result(is_json, &response, &text)?)
}

fn parse_index_range(text: &str) -> Result<[u64; 2], String> {
    (text.split_once('-'))
        .and_then(|(first, last)| Some([first.parse().ok()?, last.parse().ok()?]))
        .ok_or_else(|| "expected two indexes, such as 4-17".to_owned())
}
