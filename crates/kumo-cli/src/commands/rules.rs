//! `kumo rules`.

use anyhow::Result;
use kumo_http::status::Status;
use reqwest::Method;
use serde_json::json;

use super::member::{describe_change, send_change};
use crate::client::Client;
use crate::output::print_result;

#[derive(Debug, clap::Subcommand)]
pub enum RulesCommand {
    /// Raise the database's rules to the newest version of this release. Run it on an admin's node.
    ///
    /// Every hub and admin must run this release. A device with an older release stops applying entries and
    /// refuses writes until it is upgraded. The writes that it has saved still merge.
    Upgrade,
}

pub async fn run_rules_command(
    client: &Client,
    RulesCommand::Upgrade: RulesCommand,
    is_json: bool,
) -> Result<()> {
    let status: Status = client.get_json("/v1/status").await?;
    let version = (status.newest_rules_version).min(kumo_ledger::DEFAULT_RULES_VERSION);
    if let Some(version) = status.rules_version.filter(|&current| current >= version) {
        let result = json!({"status": "confirmed", "rules_version": version});
        let text = format!("The database already uses rules version {version}.");
        return Ok(print_result(is_json, &result, &text)?);
    }
    let request = client.build_request(Method::POST, "/v1/rules/upgrade");
    let mut response = send_change(client, request).await?;
    response["rules_version"] = version.into();
    let text = describe_change(&format!("Rules version {version}"), &response);
    Ok(print_result(is_json, &response, &text)?)
}
