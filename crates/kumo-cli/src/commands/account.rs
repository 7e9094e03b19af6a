//! `kumo account`.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use reqwest::Method;
use serde_json::json;

use super::list::{ACCOUNTS, ListArguments, NoFilter, print_list};
use crate::client::{Client, encode_path_segment};
use crate::output::{check_write_output, print_result};

#[derive(Debug, clap::Subcommand)]
pub enum AccountCommand {
    /// Print a new token, or add a clerk or a supervisor with a PIN from standard input. It replaces an account with the same name.
    Add {
        /// The name of the program, browser or clerk.
        name: String,
        /// `read` only reads. `shared` also lets clerks sign in. A `clerk` writes under that name. A `supervisor` also approves large write-offs, and overrides protection.
        #[arg(long, value_parser = ["read", "shared", "clerk", "supervisor"], default_value = "read")]
        scope: String,
    },
    /// Remove a token or a clerk.
    Remove {
        /// The account's name.
        name: String,
    },
    /// List the tokens and clerks.
    List(ListArguments<NoFilter>),
    /// Show or set how much each clerk of this node may write off within 24 hours without a supervisor.
    Limit {
        /// The units of all items together.
        quantity: Option<u64>,
    },
}

pub async fn run_account_command(
    client: &Client,
    command: AccountCommand,
    is_json: bool,
) -> Result<()> {
    let (request, text) = match command {
        AccountCommand::List(arguments) => {
            return print_list(client, &ACCOUNTS, arguments, is_json).await;
        }
        AccountCommand::Limit { quantity } => {
            return run_limit_command(client, quantity, is_json).await;
        }
        AccountCommand::Add { name, scope } => {
            let pin = ["clerk", "supervisor"]
                .contains(&&*scope)
                .then(read_pin)
                .transpose()?;
            let request = client.build_request(Method::POST, "/v1/accounts");
            (
                request.json(&json!({"name": name, "scope": scope, "pin": pin})),
                format!("Added the {scope} {name:?}."),
            )
        }
        AccountCommand::Remove { name } => {
            let path = format!("/v1/accounts/{}", encode_path_segment(&name));
            (
                client.build_request(Method::DELETE, &path),
                format!("Removed {name:?}."),
            )
        }
    };
    let account = client
        .fetch_object(request, |account| account["name"].is_string())
        .await?;
    check_write_output(print_result(
        is_json,
        &account,
        account["token"].as_str().unwrap_or(&text),
    ))
}

async fn run_limit_command(client: &Client, quantity: Option<u64>, is_json: bool) -> Result<()> {
    let (request, field) = match quantity {
        Some(quantity) => {
            let request = client.build_request(Method::PUT, "/v1/write-off-limit");
            (request.json(&json!({"quantity": quantity})), "quantity")
        }
        None => (
            client.build_request(Method::GET, "/v1/accounts"),
            "write_off_limit",
        ),
    };
    let limit = client
        .fetch_object(request, |body| {
            body["quantity"].is_u64() || body["write_off_limit"].is_u64()
        })
        .await?[field]
        .take();
    let text = format!("Each clerk may write off {limit} in 24 hours without a supervisor.");
    check_write_output(print_result(is_json, &json!({"quantity": limit}), &text))
}

fn read_pin() -> Result<String> {
    if io::stdin().is_terminal() {
        eprint!("PIN: ");
    }
    Ok(io::stdin()
        .lines()
        .next()
        .context("standard input has no PIN")??
        .trim()
        .to_owned())
}
