//! `kumo reverse` and `kumo amend`.

use anyhow::Result;
use kumo_documents::amendment::{AmendmentDraft, AmendmentRequest};
use kumo_ledger::operation::Target;
use kumo_ledger::reason::NOT_FOUND;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use super::conflicts::{Annotations, OperationOptions};
use super::drafts::fetch_draft;
use super::write::send_operation;
use crate::client::pages::ListRange;
use crate::client::{Client, ResponseError};
use crate::output::{format_cell, print_outcome};

#[derive(Debug, clap::Args)]
pub struct ReverseArguments {
    /// The entry, as LOG:INDEX.
    #[arg(required_unless_present_any = ["wait", "writer"])]
    id: Option<String>,
    /// Instead of one entry, reverse every applied movement of the member with this name or public key.
    #[arg(long, requires = "from", conflicts_with_all = ["id", "wait", "idempotency_key"])]
    writer: Option<String>,
    /// The first position of those movements.
    #[arg(long, requires = "writer")]
    from: Option<u64>,
    /// Save those reversals. Without this flag, the command only lists the entries.
    #[arg(long, requires = "writer")]
    confirm: bool,
    #[command(flatten)]
    options: OperationOptions,
}

#[derive(Debug, clap::Args)]
pub struct AmendArguments {
    #[command(flatten)]
    request: AmendmentRequest,
    #[command(flatten)]
    options: OperationOptions,
}

pub async fn amend_entry(client: &Client, arguments: AmendArguments, is_json: bool) -> Result<()> {
    let draft: AmendmentDraft = fetch_draft(
        client,
        "amendment",
        &(),
        serde_json::to_vec(&arguments.request)?,
    )
    .await?;
    arguments
        .options
        .write_operation(client, draft.operation, is_json)
        .await
}

#[derive(Serialize, Deserialize)]
struct Entry {
    position: u64,
    id: String,
    outcome: String,
    operation: Box<RawValue>,
    #[serde(skip_serializing)]
    writer_key: Option<String>,
}

impl Entry {
    fn has_applied_goods(&self) -> bool {
        let bytes = kumo_ledger::parse_recorded_operation(self.operation.get().as_bytes());
        self.outcome == "applied"
            && bytes.is_ok_and(|bytes| !Target::from_entry(&bytes).operations.is_empty())
    }
}

pub async fn reverse_entries(
    client: &Client,
    arguments: ReverseArguments,
    is_json: bool,
) -> Result<()> {
    let Some(writer) = &arguments.writer else {
        return arguments
            .options
            .write_decision(client, "entry.reverse", arguments.id, is_json)
            .await;
    };
    let entries = list_movements(client, writer, arguments.from).await?;
    let (mut lines, mut reversed_count) = (Vec::new(), 0);
    for entry in entries.iter().rev() {
        let mut line = format!("{} {} {}", entry.position, entry.id, entry.operation);
        if arguments.confirm {
            match reverse_entry(client, &entry.id, &arguments.options.annotations).await? {
                Some(refusal) => line += &format!(" is skipped: {}", refusal.message),
                None => reversed_count += 1,
            }
        }
        lines.push(format_cell(&line.into()));
    }
    lines.push(match arguments.confirm {
        true => format!("Reversed {reversed_count} of {} entries.", entries.len()),
        false => format!("Nothing is saved. Repeat with --confirm to reverse these {} entries. A reversed count keeps its figure, and its row needs a recount.", entries.len()),
    });
    print_outcome(
        is_json,
        json!({"items": entries, "reversed_count": reversed_count}),
        &lines.join("\n"),
        None,
    )
}

async fn list_movements(client: &Client, writer: &str, from: Option<u64>) -> Result<Vec<Entry>> {
    let (filter, mut entries) = (json!({"writer": writer, "from": from}), Vec::new());
    let add_page = |page: Vec<Entry>| {
        entries.extend(page.into_iter().filter(Entry::has_applied_goods));
        Ok(())
    };
    client
        .visit_pages("/v1/history", &filter, ListRange::default(), add_page)
        .await?;
    let keys = std::collections::BTreeSet::from_iter(
        entries.iter().filter_map(|entry| entry.writer_key.as_ref()),
    );
    anyhow::ensure!(
        keys.len() <= 1,
        "several devices have written as {writer:?}; give --writer one of their keys: {keys:?}"
    );
    Ok(entries)
}

/// Returns the refusal of an entry that is reversed already, so that an interrupted command can be repeated.
async fn reverse_entry(
    client: &Client,
    id: &str,
    annotations: &Annotations,
) -> Result<Option<ResponseError>> {
    let operation = annotations.build_decision("entry.reverse", id);
    match send_operation(client, &operation, &(), None)
        .await
        .map_err(anyhow::Error::downcast::<ResponseError>)
    {
        Ok(_) => Ok(None),
        Err(Ok(error)) if error.code == NOT_FOUND.name() => Ok(Some(error)),
        Err(error) => Err(error.map_or_else(|error| error, Into::into)),
    }
}
