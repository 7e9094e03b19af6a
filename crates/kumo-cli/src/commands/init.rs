//! `kumo init`.

use std::path::PathBuf;

use anyhow::Result;
use kumo_ledger::Ledger;
use kumo_log::DatabaseId;
use kumo_node::{DataDirectory, Identity};
use serde_json::json;
use unicode_normalization::UnicodeNormalization;

use super::serve::NetworkArguments;
use crate::output::print_result;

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
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn initialize_node(arguments: InitArguments, is_json: bool) -> Result<()> {
    let identity = match arguments.database {
        Some(database) => Identity::generate(database),
        None => {
            let name: String = arguments.name.unwrap_or_default().nfc().collect();
            Identity::generate_founder(&name, &Ledger)?
        }
    };
    DataDirectory::new(arguments.data_dir)
        .initialize(&identity, &arguments.network.into_settings()?)?;
    let text = match arguments.database {
        Some(_) => identity.public_key().to_string(),
        None => identity.database.to_string(),
    };
    let result = json!({"database_id": identity.database, "public_key": identity.public_key()});
    Ok(print_result(is_json, &result, &text)?)
}
