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
    /// Print a new token, or add a clerk with a PIN from standard input. It replaces an account with the same name.
    Add {
        /// The name of the program, browser or clerk.
        name: String,
        /// `read` only reads. `shared` also lets clerks sign in. A `clerk` writes under that name.
        #[arg(long, value_parser = ["read", "shared", "clerk"], default_value = "read")]
        scope: String,
    },
    /// Remove a token or a clerk.
    Remove {
        /// The account's name.
        name: String,
    },
    /// List the tokens and clerks.
    List(ListArguments<NoFilter>),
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
        AccountCommand::Add { name, scope } => {
            let pin = (scope == "clerk").then(read_pin).transpose()?;
            let request = client.build_request(Method::POST, "/v1/accounts");
            (
                request.json(&json!({"name": name, "scope": scope, "pin": pin})),
                format!("Added the clerk {name:?}."),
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
