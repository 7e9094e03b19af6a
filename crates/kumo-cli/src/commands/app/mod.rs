//! `kumo app`: a device as the child process of the Android app.

mod channel;
mod merges;

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use kumo_ledger::Ledger;
use kumo_node::{DataDirectory, Erasure, Invitation, Node, NodeOptions, Status};
use kumo_view::ViewKind;

use self::channel::{Channel, read_line, read_secrets, send_event};
use self::merges::report_merges;
use super::serve::{RESTART_DELAY, ServeArguments, run_node, run_server};
use super::status::describe_status;

/// The first delay before a refused erasure is tried again. Each attempt restarts the node, so the delay doubles.
const MIN_ERASURE_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_ERASURE_RETRY_DELAY: Duration = Duration::from_secs(6 * 3600);

#[derive(Debug, clap::Args)]
pub struct AppArguments {
    /// Read an invitation after the secrets, join with it, and exit.
    #[arg(long)]
    join: bool,
    /// Read no secrets, write the node's bundle to this new file, and exit.
    #[arg(long, conflicts_with = "join")]
    export: Option<PathBuf>,
    /// Directory for the boot markers, outside the data directory.
    #[arg(long)]
    runtime_dir: PathBuf,
    #[command(flatten)]
    serve: ServeArguments,
}

pub fn run_app(arguments: AppArguments) -> Result<()> {
    let result = run_server(arguments.serve, false, async |directory, options| {
        if let Some(path) = &arguments.export {
            kumo_node::export_without_key(&directory, Ledger, path).await?;
            return Ok(());
        }
        let secrets = read_secrets()?;
        let invitation = arguments.join.then(read_line).transpose()?;
        let channel = Channel::start()?;
        let resolver = channel.clone();
        kumo_platform::enter_sandbox(&arguments.runtime_dir, move |host| {
            resolver.resolve_host(host)
        })?;
        let directory = directory
            .with_secrets(secrets)
            .with_runtime_directory(kumo_platform::get_user_runtime_directory());
        match invitation {
            None => serve_until_erased(&directory, options, &channel).await,
            Some(token) => tokio::select! {
                result = join_database(&directory, options, &token) => result,
                _ = channel.input_end.cancelled() => bail!("standard input ended before the join did"),
            },
        }
    });
    result.inspect_err(|error| send_event("failed", &format!("{error:#}")))
}

async fn join_database(directory: &DataDirectory, options: NodeOptions, token: &str) -> Result<()> {
    let invitation: Invitation = token.parse()?;
    invitation
        .join_database(directory, options.settings)
        .await?;
    let report_progress = |status: &Status| {
        let (count, total, unit) = match status.snapshot_download {
            Some(progress) => (
                progress.stored_chunk_count,
                progress.chunk_count,
                "snapshot chunks",
            ),
            None => (
                status.checkpoint_count,
                status.known_checkpoint_count,
                "checkpoints",
            ),
        };
        let name = invitation.name();
        send_event(
            "merging",
            &format!("Enrolled as {name:?}. Downloaded {count} of {total} {unit}; stay connected."),
        );
    };
    Ok(kumo_node::download_first_view_with(directory, Ledger, report_progress).await?)
}

/// Sends `stopping` when it is dropped, which precedes each release of the API's port. Another app may then bind that.
struct StopEventGuard;

impl Drop for StopEventGuard {
    fn drop(&mut self) {
        send_event("stopping", "");
    }
}

async fn serve_until_erased(
    directory: &DataDirectory,
    mut options: NodeOptions,
    channel: &Channel,
) -> Result<()> {
    let mut erasure = directory.finish_erasure()?.then_some(Erasure::Completed);
    let mut retry_delay = Duration::ZERO;
    loop {
        let (erasure_delay, inventory) = match &erasure {
            None => (Duration::ZERO, None),
            Some(Erasure::Pending(inventory)) => {
                send_event(
                    "kept",
                    "This device was removed. It keeps its data until the hubs have confirmed every write in it.",
                );
                (Duration::ZERO, Some(inventory))
            }
            Some(Erasure::Refused(cause)) => {
                send_event(
                    "kept",
                    &format!("This device was removed, and keeps its data: {cause}"),
                );
                retry_delay =
                    (2 * retry_delay).clamp(MIN_ERASURE_RETRY_DELAY, MAX_ERASURE_RETRY_DELAY);
                (retry_delay, None)
            }
            Some(Erasure::Completed) => {
                send_event("erased", "");
                return Ok(());
            }
        };
        if erasure.is_some() {
            tokio::time::sleep(RESTART_DELAY).await;
        }
        let hub_addresses = Cell::new(None);
        let supervise = async |node: &Node, api_url: &str| {
            send_event("ready", api_url);
            let _guard = StopEventGuard;
            let wait_until_copied = async {
                tokio::time::sleep(erasure_delay).await;
                node.wait_until_copied(directory, inventory).await
            };
            tokio::select! {
                _ = channel.input_end.cancelled() => {}
                _ = async { tokio::join!(report_merges(node), answer_status_requests(node, channel)) } => {}
                addresses = wait_until_copied => hub_addresses.set(Some(addresses)),
            }
        };
        run_node(directory, &mut options, false, supervise).await?;
        let Some(addresses) = hub_addresses.take() else {
            return Ok(());
        };
        erasure = Some(directory.erase_if_copied(&addresses).await?);
    }
}

/// Never returns.
async fn answer_status_requests(node: &Node, channel: &Channel) {
    loop {
        channel.status_request.notified().await;
        match kumo_http::status::collect_status(node, ViewKind::Latest).await {
            Ok((status, lengths)) => send_event("status", &describe_status(&status, lengths)),
            Err(_) => send_event("status", "The node is stopping."),
        }
    }
}
