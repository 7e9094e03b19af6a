//! `kumo storage`.

use anyhow::Result;
use reqwest::Method;

use crate::client::Client;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum StorageCommand {
    /// Stop reporting the data that this node's disk has lost. Enter the missing writes again first.
    AcknowledgeLoss,
}

pub async fn run_storage_command(
    client: &Client,
    StorageCommand::AcknowledgeLoss: StorageCommand,
    is_json: bool,
) -> Result<()> {
    let request = client.build_request(Method::POST, "/v1/storage/acknowledge-loss");
    let response = client
        .fetch_object(request, |body| body["acknowledged"] == true)
        .await?;
    Ok(print_result(
        is_json,
        &response,
        "The status no longer reports lost data.",
    )?)
}
