//! `kumo storage`.

use anyhow::Result;
use reqwest::Method;

use crate::client::Client;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum StorageCommand {
    /// Stop reporting the data that this node's disk has lost. Enter the missing writes again first.
    AcknowledgeLoss {
        /// Instead, accept writes again without the bundle of `recover follow --merge-later`. Never merge it afterwards.
        #[arg(long)]
        unmerged_writes: bool,
        /// Instead, end this hub's wait for the hidden rows of the 0.2.0 preview. That can change confirmed outcomes.
        #[arg(long, conflicts_with = "unmerged_writes")]
        legacy_rows: bool,
    },
}

pub async fn run_storage_command(
    client: &Client,
    StorageCommand::AcknowledgeLoss {
        unmerged_writes,
        legacy_rows,
    }: StorageCommand,
    is_json: bool,
) -> Result<()> {
    let (route, text) = match unmerged_writes {
        true => (
            "/v1/storage/acknowledge-loss?unmerged_writes=true",
            "This node no longer waits for the writes of its former chain.",
        ),
        false if legacy_rows => (
            "/v1/storage/acknowledge-loss?legacy_rows=true",
            "If this hub was waiting for the preview's rows, it now continues without them.",
        ),
        false => (
            "/v1/storage/acknowledge-loss",
            "The status no longer reports lost data.",
        ),
    };
    let request = client.build_request(Method::POST, route);
    let response = client
        .fetch_object(request, |body| body["acknowledged"] == true)
        .await?;
    Ok(print_result(is_json, &response, text)?)
}
