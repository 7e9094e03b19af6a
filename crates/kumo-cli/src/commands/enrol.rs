//! `kumo enrol`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kumo_documents::enrolment::EnrolmentDraft;
use kumo_documents::spreadsheet::FileOptions;
use kumo_node::MAX_INVITATION_LIFETIME;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::drafts::{fetch_draft, print_warnings, save_operations};
use super::invite::parse_seconds;
use super::write::read_input;
use crate::client::Client;
use crate::output::print_result;

#[derive(Debug, clap::Args)]
pub struct EnrolArguments {
    /// A CSV or .xlsx file with the columns device and site, and optionally site_name and role. `-` is standard input.
    file: PathBuf,
    /// The HTML file for the printed invitations. Keep it secret.
    #[arg(long, value_name = "FILE", required_unless_present = "dry_run")]
    output: Option<PathBuf>,
    /// How long the invitations are valid, such as 12h or 7d. At most 30d.
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_lifetime)]
    expires_in: u64,
    /// Check the file, and change nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: FileOptions,
}

fn parse_lifetime(text: &str) -> Result<u64> {
    let seconds = parse_seconds(text)?;
    ensure!(
        (1..=MAX_INVITATION_LIFETIME.as_secs()).contains(&seconds),
        "expected 1s to 30d"
    );
    Ok(seconds)
}

pub async fn enrol_devices(
    client: &Client,
    arguments: EnrolArguments,
    is_json: bool,
) -> Result<()> {
    let draft: EnrolmentDraft = fetch_draft(
        client,
        "enrolment",
        &arguments.options,
        read_input(&arguments.file)?,
    )
    .await?;
    print_warnings(&draft.warnings);
    let sites = Vec::from_iter(
        draft
            .operations
            .iter()
            .filter_map(|operation| operation["site"].as_str()),
    );
    let mut result = json!({"changed_sites": sites, "devices": draft.devices, "enrolled_devices": draft.enrolled_devices, "invitations": []});
    let mut text = format!(
        "New or renamed sites: {sites:?}. Devices to invite: {}. Already enrolled: {}.",
        draft.devices.len(),
        draft.enrolled_devices.len()
    );
    let Some(path) = arguments.output.filter(|_| !arguments.dry_run) else {
        return Ok(print_result(
            is_json,
            &result,
            &format!("{text} Nothing is changed."),
        )?);
    };
    // Only its owner can read a temporary file. A wrong path fails before anything is saved.
    let path = std::path::absolute(path)?;
    ensure!(
        !path.is_dir(),
        "--output {} is a directory; expected a file",
        path.display()
    );
    let context = || format!("cannot write {}", path.display());
    let mut file =
        NamedTempFile::new_in(path.parent().with_context(context)?).with_context(context)?;
    if !draft.operations.is_empty() {
        save_operations(client, &draft.operations, true, None).await?;
    }
    if !draft.devices.is_empty() {
        let body = json!({"devices": draft.devices, "lifetime_seconds": arguments.expires_in});
        let request = client.build_request(Method::POST, "/v1/invitation-sheets");
        let mut sheet: Value = client.fetch_json(request.json(&body)).await?;
        let html = sheet["html"]
            .as_str()
            .context("the response lacks the sheet")?;
        file.write_all(html.as_bytes()).with_context(context)?;
        file.persist(&path).with_context(context)?;
        result["invitations"] = sheet["items"].take();
        text += &format!(
            "\nPrint {}, and keep it secret. This node must be running when a device joins.",
            path.display()
        );
    }
    Ok(print_result(is_json, &result, &text)?)
}
