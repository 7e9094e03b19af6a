//! `kumo sync`.

use anyhow::Result;
use indicatif::HumanCount;
use reqwest::Method;

use crate::client::Client;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct SyncArguments {
    /// Fail if the view is not current after this long. The download then continues.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    timeout_seconds: u32,
}

pub async fn run_sync(client: &Client, arguments: SyncArguments, is_json: bool) -> Result<()> {
    let timeout_ms = u64::from(arguments.timeout_seconds) * 1000;
    let request = client.build_request(Method::POST, &format!("/v1/sync?timeout_ms={timeout_ms}"));
    let response = (client.fetch_object(request, |body| body["confirmed_length"].is_u64())).await?;
    let length = HumanCount(response["confirmed_length"].as_u64().unwrap_or(0));
    let text = format!("The view is current, with {length} confirmed entries.");
    Ok(print_result(is_json, &response, &text)?)
}
