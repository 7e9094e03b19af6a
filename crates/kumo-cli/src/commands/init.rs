//! `kumo init`.

use std::num::NonZeroU8;
use std::path::PathBuf;

use anyhow::Result;
use kumo_chain::{DEFAULT_PERIOD_LENGTH, MAX_CONFIRMERS};
use kumo_ledger::Ledger;
use kumo_log::DatabaseId;
use kumo_node::{DataDirectory, Identity, Settings};
use kumo_view::Application;
use serde_json::json;

use super::serve::NetworkArguments;
use crate::output::print_result;

const DURABLE_MARKER_NOTE: &str = "note: after a power cut of most hubs, confirmation waits for `kumo confirmer trust-disk`. \
    To resume without that, set `durable_marker_directory` in each hub's kumo.toml to a directory on another medium.";

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("mode").args(["name", "database"]).required(true))]
pub struct InitArguments {
    /// Directory to create for the node's identity, settings and data.
    #[arg(long, env = "KUMO_DATA_DIR")]
    data_dir: PathBuf,
    /// Create a database, with this node as its admin, confirmer and writer under this name.
    #[arg(long)]
    name: Option<String>,
    /// Create an identity for the existing database with this id.
    #[arg(long, value_name = "ID")]
    database: Option<DatabaseId>,
    /// Recommended for hubs: a directory on another medium, such as an SD card, that is never backed
    /// up or restored. The hub can then tell a reboot from a restore, and resumes by itself after a
    /// power cut. Otherwise a majority of rebooted hubs waits for `kumo confirmer trust-disk`.
    #[arg(long, value_name = "DIRECTORY")]
    durable_marker_directory: Option<PathBuf>,
    /// The most hubs that the new database can ever have. With nearly that many, hubs that have all
    /// rebooted resume by themselves, and so would restored disk images. Prefer
    /// `--durable-marker-directory`, which has no such risk.
    #[arg(long, value_name = "COUNT", conflicts_with = "database",
        value_parser = clap::value_parser!(u8).range(1..=MAX_CONFIRMERS as i64))]
    planned_hubs: Option<u8>,
    /// The version of the ledger's rules with which the new database starts.
    #[arg(long, value_name = "VERSION", conflicts_with = "database",
        default_value_t = Ledger.default_rules_version(),
        value_parser = clap::value_parser!(u32).range(1..=i64::from(Ledger.rules_version())))]
    rules_version: u32,
    /// The number of confirmed entries in a period. It should outlast a device's longest absence.
    #[arg(long, value_name = "COUNT", conflicts_with = "database",
        default_value_t = DEFAULT_PERIOD_LENGTH, value_parser = clap::value_parser!(u64).range(1..))]
    period_entries: u64,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn initialize_node(arguments: InitArguments, is_json: bool) -> Result<()> {
    let identity = match arguments.database {
        Some(database) => Identity::generate(database),
        None => {
            let name = arguments.name.unwrap_or_default();
            let name = kumo_ledger::names::clean_name(&name);
            let identity = Identity::generate_founder(&name, &Ledger)?
                .with_rules_version(arguments.rules_version)
                .with_period_length(arguments.period_entries.try_into()?);
            match arguments.planned_hubs {
                Some(count) => identity.with_planned_hubs(NonZeroU8::try_from(count)?),
                None => identity,
            }
        }
    };
    let marker_directory = arguments.durable_marker_directory.map(std::path::absolute);
    let settings = Settings {
        durable_marker_directory: marker_directory.transpose()?,
        ..arguments.network.into_settings()?
    };
    let directory = DataDirectory::new(arguments.data_dir);
    directory.initialize(&identity, &settings)?;
    let is_hub = arguments.database.is_none();
    if is_hub && !is_json && (directory.read_settings()?.durable_marker_directory).is_none() {
        eprintln!("{DURABLE_MARKER_NOTE}");
    }
    let text = match arguments.database {
        Some(_) => identity.public_key().to_string(),
        None => identity.database.to_string(),
    };
    let result = json!({"database_id": identity.database, "public_key": identity.public_key()});
    Ok(print_result(is_json, &result, &text)?)
}
