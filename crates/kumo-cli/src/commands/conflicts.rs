//! `kumo conflicts`.

use anyhow::Result;
use reqwest::Method;
use reqwest::header::HeaderValue;
use serde::Serialize;

use super::list::{CONFLICT_GROUPS, CONFLICTS, ConflictFilter, ListArguments, print_list};
use super::write::{Expectation, WaitArguments, parse_header_value, print_receipts};
use crate::client::{Client, encode_path_segment};

#[derive(Debug, clap::Args)]
pub struct ConflictArguments {
    #[command(subcommand)]
    action: Option<GroupAction>,
    /// List one row for each cause, with what correcting its conflicts would do to the stock.
    #[arg(long)]
    groups: bool,
    #[command(flatten)]
    list: ListArguments<ConflictFilter>,
}

#[derive(Debug, clap::Subcommand)]
enum GroupAction {
    /// Record the goods that the conflicts of a group moved, and close them.
    Correct(ActionArguments),
    /// Close the conflicts of a group, and change no stock.
    Resolve(ActionArguments),
}

#[derive(Debug, clap::Args)]
struct ActionArguments {
    /// Any conflict of the group, as LOG:INDEX.
    #[arg(required_unless_present = "wait")]
    id: Option<String>,
    #[command(flatten)]
    annotations: Annotations,
    /// A retry with the same key saves nothing [default: a random key].
    #[arg(long, value_parser = parse_header_value)]
    idempotency_key: Option<HeaderValue>,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(Debug, clap::Args, Serialize)]
struct Annotations {
    /// A note for the history.
    #[arg(long)]
    note: Option<String>,
    /// The person who decides.
    #[arg(long)]
    operator: Option<String>,
}

pub async fn run_conflicts_command(
    client: &Client,
    arguments: ConflictArguments,
    is_json: bool,
) -> Result<()> {
    let (route, mut action) = match arguments.action {
        None if arguments.groups => {
            return print_list(client, &CONFLICT_GROUPS, arguments.list, is_json).await;
        }
        None => return print_list(client, &CONFLICTS, arguments.list, is_json).await,
        Some(GroupAction::Correct(action)) => ("correct", action),
        Some(GroupAction::Resolve(action)) => ("resolve", action),
    };
    let id = encode_path_segment(&action.wait.resolve_id(action.id)?);
    let request = (client
        .build_request(Method::POST, &format!("/v1/conflict-groups/{id}/{route}")))
    .query(&action.wait)
    .json(&action.annotations);
    print_receipts(
        client.send_write(request, action.idempotency_key).await?,
        action.wait.get_expectation(Expectation::Applied),
        is_json,
    )
}
