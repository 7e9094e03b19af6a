//! `kumo invite` and `kumo join`.

use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result};
use kumo_chain::Role;
use kumo_http::invitations::InvitationItem;
use kumo_ledger::Ledger;
use kumo_node::{DataDirectory, Invitation, InvitationError, SetupError, download_first_view};
use reqwest::Method;
use serde_json::json;

use super::serve::NetworkArguments;
use crate::client::Client;
use crate::output::print_result;

/// The most bytes that are read as a token from standard input.
const MAX_TOKEN_BYTES: u64 = 16 << 10;

#[derive(Debug, clap::Args)]
pub struct InviteArguments {
    /// The new member's name.
    #[arg(long)]
    name: String,
    /// admin, writer or reader. Repeat it for several.
    #[arg(long = "role", value_name = "ROLE", default_value = "writer", num_args = 1.., value_delimiter = ',')]
    roles: Vec<Role>,
    /// Limits the member to the stock of this site. Repeat it for several.
    #[arg(long = "site", value_name = "SITE")]
    sites: Option<Vec<String>>,
    /// How long the token is valid, such as 90s, 15m, 12h or 7d. At most 30d.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_seconds)]
    expires_in: u64,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The token that `kumo invite` printed, or - to read it from standard input.
    token: String,
    /// Directory to create for the node's identity, settings and data.
    #[arg(long, env = "KUMO_DATA_DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn parse_seconds(text: &str) -> Result<u64> {
    let units = [("s", 1), ("m", 60), ("h", 3600), ("d", 86_400)];
    let parse = |(suffix, seconds)| {
        text.strip_suffix(suffix)?
            .parse::<u64>()
            .ok()?
            .checked_mul(seconds)
    };
    units
        .into_iter()
        .find_map(parse)
        .context("expected a whole number followed by s, m, h or d")
}

/// Prints only the token on standard output, so that a script can capture it.
pub async fn print_invitation(
    client: &Client,
    arguments: InviteArguments,
    is_json: bool,
) -> Result<()> {
    let body = json!({"name": arguments.name, "roles": arguments.roles, "sites": arguments.sites, "lifetime_seconds": arguments.expires_in});
    let request = client
        .build_request(Method::POST, "/v1/invitations")
        .json(&body);
    let invitation: InvitationItem = client.fetch_json(request).await?;
    if !is_json {
        eprintln!(
            "On the new device, run `kumo join TOKEN --data-dir DIRECTORY --site SITE` before {:.0}.\n\
             It must reach this node at {}. Anyone who has the token can use it, once:",
            jiff::Timestamp::from_millisecond(invitation.expires_at_ms)?,
            invitation.addresses.join(" or "),
        );
    }
    Ok(print_result(is_json, &invitation, &invitation.token)?)
}

pub async fn join_database(arguments: JoinArguments, is_json: bool) -> Result<()> {
    let token = match arguments.token.as_str() {
        "-" => io::read_to_string(io::stdin().take(MAX_TOKEN_BYTES))
            .context("cannot read the token")?,
        _ => arguments.token,
    };
    let invitation: Invitation = token.parse()?;
    let directory = DataDirectory::new(arguments.data_dir);
    let settings = arguments.network.into_settings()?;
    let identity = invitation.join_database(&directory, settings).await?;
    let name = invitation.name();
    if !is_json {
        eprintln!("Enrolled as {name:?}. Downloading the data; stay connected.");
    }
    let next_step = match download_first_view(&directory, Ledger).await {
        Err(InvitationError::Setup(SetupError::Locked(_))) => {
            "It is running already; stay connected until the end of `kumo status --wait"
        }
        result => {
            result.context("this device is enrolled, but cannot work until it has the data; repeat the command")?;
            "It can work offline. Start it with `kumo serve"
        }
    };
    let result = json!({"name": name, "database_id": identity.database, "public_key": identity.public_key()});
    let text = format!(
        "This device is now the member {name:?}. {next_step} --data-dir {}`.",
        shlex::try_quote(&directory.path().to_string_lossy())?
    );
    Ok(print_result(is_json, &result, &text)?)
}
