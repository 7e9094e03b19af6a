//! `kumo import`: members, the catalogue and opening stock from a CSV file or a workbook, all or nothing.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod members;

use std::path::PathBuf;

use anyhow::{Context, Result};
use kumo_documents::import::{CatalogueFile, CatalogueKind, ImportDraft, StockFile};
use kumo_documents::spreadsheet::FileOptions;
use reqwest::header::HeaderValue;
use serde_json::{Value, json};

use super::drafts::{fetch_draft, print_warnings, save_operations};
use super::member::ChangeFlags;
use super::write::{parse_header_value, read_input};
use crate::client::{Client, ConnectionArguments, ResponseError};
use crate::output::{check_write_output, print_result};

#[derive(Debug, clap::Subcommand)]
pub enum ImportCommand {
    /// Add members from a file with the columns name, public_key and roles.
    Members {
        #[command(flatten)]
        source: SourceArguments,
        #[command(flatten)]
        flags: ChangeFlags,
    },
    /// Add or change items from a file with the column item, and optionally name, unit, barcode and protected.
    Items(SourceArguments),
    /// Add or change sites from a file with the column site, and optionally name and escrow_owner.
    Sites(SourceArguments),
    /// Receive opening stock from a file with the columns site, item, quantity, and optionally lot, expires_on and note.
    Stock {
        #[command(flatten)]
        source: SourceArguments,
        /// Add every row to the present stock, as for a delivery, even if it was imported before.
        #[arg(long)]
        repeat: bool,
        /// A retry of --repeat with the same key saves nothing [default: a random key].
        #[arg(long, value_parser = parse_header_value, requires = "repeat")]
        idempotency_key: Option<HeaderValue>,
    },
}

#[derive(Debug, clap::Args)]
pub struct SourceArguments {
    /// The CSV or .xlsx file, or `-` for standard input.
    file: PathBuf,
    /// Check the file and print what it would import, without calling a node.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: FileOptions,
}

pub async fn import_file(
    command: ImportCommand,
    connection: &ConnectionArguments,
    is_json: bool,
) -> Result<()> {
    let (source, kind, key) = match &command {
        ImportCommand::Members { source, .. } => (source, "members", None),
        ImportCommand::Items(source) => (source, "items", None),
        ImportCommand::Sites(source) => (source, "sites", None),
        ImportCommand::Stock {
            source,
            repeat,
            idempotency_key,
        } => (
            source,
            if *repeat { "delivery" } else { "stock" },
            idempotency_key.clone(),
        ),
    };
    let bytes = read_input(&source.file)?;
    let describe_failure = || format!("nothing was imported from {}", source.file.display());
    if source.dry_run {
        let values =
            parse_file(&command, &bytes, &source.options).with_context(describe_failure)?;
        let text = Vec::from_iter(values.iter().map(ToString::to_string)).join("\n");
        return Ok(print_result(is_json, &json!({"items": values}), &text)?);
    }
    let client = Client::from_arguments(connection)?;
    let (result, text) = if let ImportCommand::Members { flags, .. } = &command {
        let members =
            members::read_members(&bytes, &source.options).with_context(describe_failure)?;
        members::import_members(&client, &members, flags).await?
    } else {
        let draft: ImportDraft =
            fetch_draft(&client, &format!("import/{kind}"), &source.options, bytes)
                .await
                .with_context(describe_failure)?;
        print_warnings(&draft.warnings);
        save_draft(&client, &draft, key, kind != "delivery").await?;
        describe_import(kind, &draft)
    };
    check_write_output(print_result(is_json, &result, &text))
}

/// Returns the members or operations in `bytes`, without the checks that need a node.
fn parse_file(command: &ImportCommand, bytes: &[u8], options: &FileOptions) -> Result<Vec<Value>> {
    let parse_catalogue = |kind| {
        let file = CatalogueFile::parse(kind, bytes, options)?;
        print_warnings(&file.warnings);
        anyhow::Ok(file.operations)
    };
    let rows = match command {
        ImportCommand::Members { .. } => members::read_members(bytes, options)?,
        ImportCommand::Items(_) => parse_catalogue(CatalogueKind::Items)?,
        ImportCommand::Sites(_) => parse_catalogue(CatalogueKind::Sites)?,
        ImportCommand::Stock { .. } => {
            let draft = StockFile::parse(bytes, options)?.build_unchecked_draft()?;
            print_warnings(&draft.warnings);
            let operations = draft
                .operations
                .iter()
                .map(|operation| Ok(serde_json::from_str(operation.get())?));
            return operations.collect();
        }
    };
    Ok(rows.into_iter().map(|(_, value)| value).collect())
}

/// `is_idempotent` says that a second import of the file saves nothing.
async fn save_draft(
    client: &Client,
    draft: &ImportDraft,
    key: Option<HeaderValue>,
    is_idempotent: bool,
) -> Result<()> {
    if draft.operations.is_empty() {
        return Ok(());
    }
    let Err(error) = save_operations(client, &draft.operations, true, key).await else {
        return Ok(());
    };
    let mut error = error.downcast::<ResponseError>()?;
    let context = match error
        .line
        .and_then(|line| draft.row_numbers.get(line.saturating_sub(1)))
    {
        Some(number) if error.code == "too_large" => {
            format!(
                "nothing was imported: the file exceeds the size of one write at row {number}; split it"
            )
        }
        Some(number) => format!("nothing was imported: row {number}"),
        None if error.possibly_saved && is_idempotent => {
            error.idempotency_key = None;
            "repeat the import, which adds nothing twice".to_owned()
        }
        None => return Err(error.into()),
    };
    Err(anyhow::Error::new(error).context(context))
}

fn describe_import(kind: &str, draft: &ImportDraft) -> (Value, String) {
    let skipped_count = draft.skipped_row_count;
    let subject = if kind == "delivery" { "stock" } else { kind };
    let date_count = draft.expiry_date_count;
    let mut text = format!(
        "Imported {} rows of {subject}",
        draft.row_count - skipped_count
    );
    if date_count > 0 {
        text += &format!(" and {date_count} expiry dates");
    }
    if skipped_count > 0 {
        text += &format!(", and skipped {skipped_count} that were already imported");
    }
    if draft.operations.is_empty() {
        text = "The database has already imported these rows, so nothing was saved".to_owned();
        text.extend((kind == "stock").then_some(". Pass --repeat to add them again"));
    }
    let result = json!({"row_count": draft.row_count, "skipped_row_count": skipped_count, "already_imported": draft.operations.is_empty()});
    (result, text + ".")
}
