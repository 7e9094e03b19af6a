//! `kumo stocktake`.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use kumo_documents::spreadsheet::{CsvExport, FileOptions};
use kumo_documents::stocktake::{SHEET_COLUMNS, StocktakeDraft};
use serde_json::json;

use super::conflicts::Annotations;
use super::drafts::{fetch_draft, print_warnings, save_operations};
use super::write::read_input;
use crate::client::{Client, ResponseError};
use crate::output::{check_write_output, format_table, print_json, print_result};

const VARIANCE_COLUMNS: &[&str] = &[
    "item",
    "name",
    "lot",
    "ledger",
    "counted",
    "variance",
    "has_moved",
];

#[derive(Debug, clap::Subcommand)]
pub enum StocktakeCommand {
    /// Print a site's stock as CSV, with an empty column for the counted quantities.
    Sheet {
        /// The site.
        #[arg(long)]
        site: String,
    },
    /// List the variances of a file with the columns item, lot and counted. With --confirm, save its counts.
    Import {
        /// The CSV or .xlsx file, or `-` for standard input.
        file: PathBuf,
        /// Save the counts.
        #[arg(long)]
        confirm: bool,
        /// Also save a count that is below the reserved quantity.
        #[arg(long)]
        no_precheck: bool,
        #[command(flatten)]
        options: FileOptions,
        #[command(flatten)]
        annotations: Annotations,
    },
}

pub async fn run_stocktake_command(
    client: &Client,
    command: StocktakeCommand,
    is_json: bool,
) -> Result<()> {
    match command {
        StocktakeCommand::Sheet { site } => {
            let mut items = Vec::new();
            client
                .visit_items("/v1/stocktake-sheet", &[("site", &site)], |item| {
                    items.push(item)
                })
                .await?;
            if items.is_empty() {
                super::reports::check_site(client, &site).await?;
            }
            if is_json {
                return Ok(print_json(&json!({"items": items}))?);
            }
            Ok(CsvExport::new(SHEET_COLUMNS).write_rows(&mut io::stdout(), &items)?)
        }
        StocktakeCommand::Import {
            file,
            confirm,
            no_precheck,
            options,
            annotations,
        } => {
            let mut draft: StocktakeDraft =
                fetch_draft(client, "stocktake", &options, read_input(&file)?).await?;
            print_warnings(&draft.warnings);
            let is_saved = confirm && !draft.operations.is_empty();
            if is_saved {
                draft
                    .operations
                    .iter_mut()
                    .for_each(|operation| annotations.annotate(operation));
                save_operations(client, &draft.operations, !no_precheck, None)
                    .await
                    .map_err(advise_retry)?;
            }
            let differing_lines = draft
                .lines
                .iter()
                .filter(|line| line.variance != 0 || line.has_moved);
            let text = format!(
                "{}\nCounted lots: {}. With a variance: {}. Not counted, and unchanged: {}.\n{}",
                format_table(
                    VARIANCE_COLUMNS,
                    &Vec::from_iter(differing_lines.map(|line| json!(line)))
                )?,
                draft.lines.len(),
                draft.lines.iter().filter(|line| line.variance != 0).count(),
                draft.uncounted_row_count,
                match (is_saved, confirm) {
                    (true, _) => "The counts are saved.",
                    (_, true) => "Nothing is saved.",
                    _ => "Nothing is saved. Repeat with --confirm to save the counts.",
                }
            );
            let result = json!({"items": draft.lines, "uncounted_row_count": draft.uncounted_row_count, "saved": is_saved});
            let printed = print_result(is_json, &result, &text);
            if is_saved {
                check_write_output(printed)
            } else {
                Ok(printed?)
            }
        }
    }
}

fn advise_retry(mut error: anyhow::Error) -> anyhow::Error {
    match error
        .downcast_mut::<ResponseError>()
        .and_then(|response| response.idempotency_key.take())
    {
        Some(_) => error.context("repeat the command, which adds no variance twice"),
        None => error,
    }
}
