//! `kumo member`.

use std::time::Duration;

use anyhow::Result;
use kumo_chain::Role;
use kumo_log::{EntryId, PublicKey};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::list::{ListArguments, MEMBERS, NoFilter, print_list};
use crate::client::{Client, ResponseError, encode_path_segment};
use crate::output::{format_cell, print_result};

/// How long a change is retried while a new confirmer catches up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Subcommand)]
pub enum MemberCommand {
    /// Add a member, or replace the roles of an existing one.
    ///
    /// A new confirmer must be running, with a member as its peer. It gets the role once it has caught up.
    Add {
        /// The public key that `kumo init --database` printed.
        key: PublicKey,
        /// The member's name.
        #[arg(long)]
        name: String,
        /// admin, confirmer, writer or reader. Repeat it for several.
        #[arg(long = "role", value_name = "ROLE", required = true, num_args = 1.., value_delimiter = ',')]
        roles: Vec<Role>,
        #[command(flatten)]
        flags: ChangeFlags,
    },
    /// Remove a member. Its later writes are rejected, and it can no longer download.
    Remove {
        /// The member's name.
        name: String,
    },
    /// List the members.
    List(ListArguments<NoFilter>),
}

/// The changes that need the operator's explicit consent, as the query of `POST /v1/members`.
#[derive(Debug, clap::Args, serde::Serialize)]
pub struct ChangeFlags {
    /// Let a removed key become a member again.
    #[arg(long)]
    readmit: bool,
    /// Let a confirmer lose that role, if its new roles lack it.
    #[arg(long)]
    demote: bool,
}

pub async fn run_member_command(
    client: &Client,
    command: MemberCommand,
    is_json: bool,
) -> Result<()> {
    let (request, description) = match command {
        MemberCommand::List(arguments) => {
            return print_list(client, &MEMBERS, arguments, is_json).await;
        }
        MemberCommand::Add {
            key,
            name,
            roles,
            flags,
        } => {
            let body = json!({"name": name, "public_key": key, "roles": roles});
            (
                client
                    .build_request(Method::POST, "/v1/members")
                    .query(&flags)
                    .json(&body),
                format!("Adding {name}"),
            )
        }
        MemberCommand::Remove { name } => {
            let path = format!("/v1/members/{}", encode_path_segment(&name));
            (
                client.build_request(Method::DELETE, &path),
                format!("Removing {name}"),
            )
        }
    };
    let response = send_change(client, request).await?;
    Ok(print_result(
        is_json,
        &response,
        &describe_change(&description, &response),
    )?)
}

/// Sends a membership change, and repeats it while a new confirmer has not caught up.
pub async fn send_change(client: &Client, request: RequestBuilder) -> Result<Value> {
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    loop {
        let attempt = request.try_clone().expect("the body is not a stream");
        match client.fetch_object(attempt, is_change_receipt).await {
            Err(error)
                if Instant::now() < deadline
                    && error
                        .downcast_ref::<ResponseError>()
                        .is_some_and(|error| error.code == "not_caught_up") =>
            {
                tokio::time::sleep(RETRY_INTERVAL).await
            }
            Ok(response) if response["message"].is_string() && Instant::now() < deadline => {}
            result => return result,
        }
    }
}

/// Whether `response` is a node's receipt of an admin's entry.
pub fn is_change_receipt(response: &Value) -> bool {
    (response["id"].as_str()).is_some_and(|id| id.parse::<EntryId>().is_ok())
        && matches!(response["status"].as_str(), Some("confirmed" | "pending"))
}

/// Explains the response to the change that `description` names.
pub fn describe_change(description: &str, response: &Value) -> String {
    if response["status"] == "confirmed" {
        return format!("{description} is confirmed.");
    }
    if let Some(message) = response["message"].as_str() {
        return format!("{description} is pending: {message}.");
    }
    let id = format_cell(&response["id"]);
    format!(
        "{description} is pending: it takes effect once a majority of confirmers is reachable. Follow it with `kumo receipt {id}`."
    )
}
