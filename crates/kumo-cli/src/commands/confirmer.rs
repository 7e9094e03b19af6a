//! `kumo confirmer`.

use std::time::{Duration, Instant};

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::Client;
use crate::output::print_result;

/// How long `trust-disk` waits for an election before it reports that confirmation has not resumed.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum ConfirmerCommand {
    /// Let this confirmer vote after a reboot, without waiting for all the others.
    ///
    /// Use it only if the disk is the one that the node last ran on. If it was restored from a
    /// backup or replaced, confirmed entries can be lost.
    TrustDisk {
        /// On an admin: do it for the rebooted hubs with these names instead.
        #[arg(value_name = "HUB")]
        hubs: Vec<String>,
        /// Do it although this hub knows that its disk is empty, damaged or old. The confirmed
        /// entries that it lacks are given up, so first connect the node with the most checkpoints.
        #[arg(long, conflicts_with = "hubs")]
        accept_data_loss: bool,
    },
}

pub async fn run_confirmer_command(
    client: &Client,
    ConfirmerCommand::TrustDisk {
        hubs,
        accept_data_loss,
    }: ConfirmerCommand,
    is_json: bool,
) -> Result<()> {
    let (request, text) = match hubs.is_empty() {
        true => (
            client.build_request(
                Method::POST,
                &format!("/v1/confirmer/trust-disk?accept_data_loss={accept_data_loss}"),
            ),
            "This confirmer now trusts its disk.",
        ),
        false => (
            client
                .build_request(Method::POST, "/v1/confirmer/trust-hubs")
                .json(&json!({"hubs": hubs})),
            "These hubs trust their disks, or are recovering from a working majority.",
        ),
    };
    let mut response = client
        .fetch_object(request, |body| body["trusted"] == true)
        .await?;
    let status = wait_for_quorum(client).await?;
    let text = match status["confirmation_wait"].as_str() {
        Some(cause) if status["quorum"] != true => {
            format!("{text} Confirmation has not resumed: {cause}.")
        }
        _ => format!("{text} Confirmation works."),
    };
    for field in ["quorum", "confirmation_wait"] {
        response[field] = status[field].clone();
    }
    Ok(print_result(is_json, &response, &text)?)
}

/// Returns the node's status once it has a quorum, or after [`ELECTION_TIMEOUT`].
async fn wait_for_quorum(client: &Client) -> Result<Value> {
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let status: Value = client
            .fetch_json(client.build_request(Method::GET, "/v1/status"))
            .await?;
        if status["quorum"] == true || Instant::now() >= deadline {
            return Ok(status);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
