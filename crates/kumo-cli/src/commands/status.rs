//! `kumo status`.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use indicatif::{DecimalBytes, HumanBytes, HumanCount, HumanDuration};
use kumo_http::fleet::{SiteMerge, Transfer, TransferUnit};
use kumo_http::hub::HubProgress;
use kumo_http::status::{NodeState, Status};
use kumo_http::{Lengths, WithLengths};
use kumo_ledger::query::ReservationItem;
use serde_json::Value;

use crate::client::{Client, ConnectionArguments, ResponseError};
use crate::output::{create_progress_bar, format_cell, print_outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long `--wait` retries while the node does not answer.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `--wait` waits for a route to a confirmer majority once there is nothing to download.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(15);
/// More peers are only counted.
const MAX_LISTED_PEERS: usize = 8;

#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    /// First wait, with a progress bar, until the node has caught up with its peers. Fails if it reaches
    /// none within 15 s.
    #[arg(long)]
    wait: bool,
}

pub async fn print_status(
    connection: &ConnectionArguments,
    arguments: StatusArguments,
    is_json: bool,
) -> Result<()> {
    let (mut json, failure) = match arguments.wait {
        true => wait_until_caught_up(connection).await?,
        false => (
            fetch_status(&Client::from_arguments(connection)?).await?,
            None,
        ),
    };
    if json["state"] == "ready"
        && let Some(notices) = json["notices"].as_array().cloned()
    {
        let shortfalls =
            describe_shortfalls(&Client::from_arguments(connection)?, &json["name"]).await;
        json["notices"] = notices.into_iter().chain(shortfalls).collect();
    }
    let WithLengths {
        body: status,
        lengths,
    } = serde_json::from_value(json.clone())?;
    print_outcome(is_json, json, &describe_status(&status, lengths), failure)
}

/// Describes the reservations of `holder` whose goods have left the shelf. It reads every reservation, which
/// would be too slow for each poll of `/v1/status`.
async fn describe_shortfalls(client: &Client, holder: &Value) -> Vec<Value> {
    let mut notices = Vec::new();
    let describe_row = |row: ReservationItem| {
        if row.shortfall > 0 && *holder == row.holder {
            notices.push(format!(
                "reservation {:?} lacks {} of its {} {:?} at {:?}; count the stock, or release the reservation",
                row.reservation, row.shortfall, row.quantity, row.item, row.site
            ));
        }
    };
    if let Err(error) = client
        .visit_items("/v1/reservations", &[], describe_row)
        .await
    {
        notices.push(format!(
            "check `kumo reservations`, which cannot be read now: {error}"
        ));
    }
    notices.into_iter().map(Value::from).collect()
}

async fn fetch_status(client: &Client) -> Result<Value> {
    client.get_json("/v1/status").await
}

/// Reads the API's address before each attempt, since a node records it only once it listens.
async fn wait_for_status(connection: &ConnectionArguments) -> Result<Value> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    loop {
        let client = Client::from_arguments(connection)?;
        let result =
            tokio::time::timeout_at((deadline + POLL_INTERVAL * 2).into(), fetch_status(&client))
                .await;
        match result.unwrap_or_else(|_| {
            Err(anyhow!(
                "no response from the node at {} for {STARTUP_TIMEOUT:?}",
                client.api_url()
            ))
        }) {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// Returns the nearest hub's checkpoint count: 0 if no hub can report one, and `None` if the node must be asked
/// again.
async fn fetch_hub_count(connection: &ConnectionArguments) -> Result<Option<u64>> {
    let client = Client::from_arguments(connection)?;
    match client
        .get_json::<HubProgress>("/v1/hub")
        .await
        .map_err(anyhow::Error::downcast::<ResponseError>)
    {
        Ok(progress) => Ok(Some(progress.checkpoint_count.unwrap_or(0))),
        Err(Ok(error)) if error.code == "not_found" => Ok(Some(0)),
        Err(Ok(error)) if ["catching_up", "stopping"].contains(&&*error.code) => Ok(None),
        Err(error) => Err(error?.into()),
    }
}

/// Returns the first status that shows the node caught up, or else the last one and why the wait failed.
async fn wait_until_caught_up(
    connection: &ConnectionArguments,
) -> Result<(Value, Option<ResponseError>)> {
    let progress = create_progress_bar("checkpoints", Some(0));
    let mut route_deadline = None;
    // Under load the peers are always slightly ahead, so their count at the previous poll is the target.
    let mut previous_count = None;
    // On a slow link, the node knows of a checkpoint only once it has arrived, so the hub is asked once.
    let mut hub_count = None;
    loop {
        let json = wait_for_status(connection).await?;
        let status: Status = serde_json::from_value(json.clone())?;
        if status.rules_version > Some(status.newest_rules_version) {
            let message =
                "the node cannot catch up: the database uses newer rules than its release";
            return Ok((json, Some(ResponseError::new("catching_up", message))));
        }
        hub_count = hub_count.filter(|_| status.quorum);
        let target_count = previous_count
            .unwrap_or(status.known_checkpoint_count)
            .max(hub_count.unwrap_or(0));
        previous_count = status.quorum.then_some(status.known_checkpoint_count);
        let applied_count = (status.applied_checkpoint_count).unwrap_or(status.checkpoint_count);
        let is_saving_up =
            status.uplink.view_age_seconds > Some(0) && applied_count >= status.checkpoint_count;
        if status.state == NodeState::Ready && status.quorum && is_saving_up {
            // The node has all that its budget allows, and the status says how old that is.
            return Ok((json, None));
        } else if status.state != NodeState::Ready || applied_count < target_count {
            route_deadline = None;
        } else if status.quorum && hub_count.is_none() {
            hub_count = fetch_hub_count(connection).await?;
            if hub_count.is_some() {
                continue;
            }
        } else if status.quorum {
            return Ok((json, None));
        } else if *route_deadline.get_or_insert(Instant::now() + ROUTE_TIMEOUT) <= Instant::now() {
            let message = "the node has reached no peer with a usable view, so it may be behind";
            let is_isolated = !status.peers.iter().any(|peer| peer.ready);
            return Ok((
                json,
                is_isolated.then(|| ResponseError::new("no_peer", message)),
            ));
        }
        let (unit, position, length) = match &status.snapshot_download {
            Some(download) => (
                "snapshot chunks",
                download.stored_chunk_count,
                download.chunk_count,
            ),
            None => ("checkpoints", applied_count, status.known_checkpoint_count),
        };
        progress.set_message(unit);
        progress.set_length(length);
        progress.set_position(position);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn describe_status(status: &Status, lengths: Lengths) -> String {
    let roles: Vec<_> = status.roles.iter().map(|role| role.name()).collect();
    let node = match &status.name {
        Some(name) if !roles.is_empty() => format!("{name} ({})", roles.join(", ")),
        Some(name) => format!("{name} (removed from the database)"),
        None => "not known to be a member yet".to_owned(),
    };
    let hub_contact = match status.seconds_since_hub_contact {
        Some(..5.0) => "now".to_owned(),
        Some(seconds) => format!("{} ago", HumanDuration(Duration::from_secs_f64(seconds))),
        None => "not since the node started".to_owned(),
    };
    let [confirmed, unconfirmed, own] = [
        lengths.confirmed_length,
        lengths.length - lengths.confirmed_length,
        status.own_unconfirmed_count,
    ]
    .map(HumanCount);
    let rows = [
        ("Node", node),
        ("Public key", status.public_key.to_string()),
        ("Database", status.database_id.to_string()),
        (
            "Entries",
            format!(
                "{confirmed} confirmed, {unconfirmed} tentative, {own} of this node's unconfirmed"
            ),
        ),
        // Without digit separators, so that `bundle export --from-checkpoint` accepts it.
        ("Checkpoints", status.checkpoint_count.to_string()),
        ("Reached a hub", hub_contact),
        ("Peers", describe_peers(status)),
        (
            "Traffic",
            format!(
                "{} sent, {} received",
                HumanBytes(status.bytes_sent),
                HumanBytes(status.bytes_received)
            ),
        ),
    ];
    let rows = rows
        .into_iter()
        .chain(describe_uplink(&status.uplink).map(|text| ("Site's uplink", text)))
        .map(|(label, value)| format!("{label:<15}{value}"));
    let lines = rows.chain([String::new()]).chain(explain_state(status));
    lines
        .map(|line| format_cell(&line.into()))
        .collect::<Vec<_>>()
        .join("\n")
}

fn describe_uplink(uplink: &kumo_http::uplink::Uplink) -> Option<String> {
    let mut text = format!("{} today", DecimalBytes(uplink.bytes_today));
    if let [_, _, ..] = uplink.days[..] {
        let byte_count =
            (uplink.days.iter()).fold(0, |sum, day| day.byte_count.saturating_add(sum));
        text += &format!(
            ", {} since {}",
            DecimalBytes(byte_count),
            uplink.days[0].date
        );
    }
    if let Some(budget) = uplink.budget_bytes_per_day {
        let member = uplink.budget_member.as_deref().unwrap_or("this node");
        text += &format!(
            ", with a budget of {} a day set on {member}",
            DecimalBytes(budget)
        );
    }
    (!uplink.days.is_empty() || uplink.budget_bytes_per_day.is_some()).then_some(text)
}

fn describe_peers(status: &Status) -> String {
    let names = status
        .peers
        .iter()
        .map(|peer| peer.name.as_deref().unwrap_or("(not a member)"));
    let listed = names.take(MAX_LISTED_PEERS).collect::<Vec<_>>().join(", ");
    match status.peers.len() {
        0 => "none".to_owned(),
        1..=MAX_LISTED_PEERS => listed,
        count => format!("{listed} and {} more", count - MAX_LISTED_PEERS),
    }
}

fn describe_merge(merge: &SiteMerge) -> String {
    let describe_transfer = |verb, transfer: &Option<Transfer>| {
        let transfer = transfer.as_ref()?;
        let unit = match transfer.unit {
            TransferUnit::Entries => "entries",
            TransferUnit::SnapshotChunks => "snapshot chunks",
        };
        let [completed, total] = [transfer.completed_count, transfer.total_count].map(HumanCount);
        Some(format!("{verb} {completed} of {total} {unit}, "))
    };
    let time_left = match merge.progress.seconds_left {
        Some(seconds) => format!(
            "about {} left",
            HumanDuration(Duration::from_secs(seconds.into()))
        ),
        None => "time left unknown".to_owned(),
    };
    format!(
        "Merge of {}: {}{}{time_left}.",
        (merge.site.as_deref().or(merge.name.as_deref())).unwrap_or("this node"),
        describe_transfer("uploaded", &merge.progress.upload).unwrap_or_default(),
        describe_transfer("downloaded", &merge.progress.download).unwrap_or_default(),
    )
}

/// Says in sentences what the node is waiting for, and what the operator can do.
fn explain_state(status: &Status) -> Vec<String> {
    let mut sentences = Vec::new();
    let missing_count = status
        .known_checkpoint_count
        .saturating_sub(status.checkpoint_count);
    if status.state == NodeState::CatchingUp {
        sentences.push("This node is catching up, and answers no reads until it has. Follow it with `kumo status --wait`.".to_owned());
        if status.name.is_none() {
            sentences.push(format!(
                "If it stays so, check its --peer addresses, and that `kumo member list` on a hub shows its key {}. If not, an admin must add it with `kumo member add`.",
                status.public_key
            ));
        }
    }
    if let Some(download) = &status.snapshot_download {
        let (size, stored_count, count) = (
            HumanBytes(download.byte_count),
            download.stored_chunk_count,
            download.chunk_count,
        );
        sentences.push(format!(
            "It is downloading a snapshot of {size}, and has {stored_count} of {count} chunks."
        ));
    } else if missing_count > 0 && status.merges.is_empty() {
        sentences.push(format!(
            "It has {} checkpoints left to download.",
            HumanCount(missing_count)
        ));
    }
    if status.lag_entry_count > 0 && status.state == NodeState::Ready {
        sentences.push(format!(
            "Its view lacks at least {} confirmed entries, so its figures may be out of date.",
            HumanCount(status.lag_entry_count)
        ));
    }
    sentences.extend(status.merges.iter().map(describe_merge));
    // The merges name only the sites of the largest uploads.
    if status.merges.len() > 1 && status.fleet_backlog_count > 0 {
        sentences.push(format!(
            "All sites together have about {} entries left to confirm.",
            HumanCount(status.fleet_backlog_count)
        ));
    }
    match (&status.confirmation_wait, &status.leader) {
        (Some(cause), _) => sentences.push(format!("Confirmation is waiting: {cause}.")),
        (None, Some(leader)) => {
            sentences.push(format!("Confirmation is working, led by {leader}."))
        }
        (None, None) => sentences.push("Confirmation is working.".to_owned()),
    }
    sentences.extend(
        status
            .problems
            .iter()
            .map(|problem| format!("Problem: {problem}")),
    );
    sentences.extend((status.notices.iter()).map(|notice| format!("Action needed: {notice}.")));
    sentences.extend((status.warnings.iter()).map(|warning| format!("Warning: {warning}.")));
    sentences
}
