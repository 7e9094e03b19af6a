//! `kumo reverse` and `kumo amend`.

use std::collections::BTreeSet;

use anyhow::Result;
use kumo_documents::amendment::{AmendmentDraft, AmendmentRequest};
use kumo_ledger::audit::CardLine;
use kumo_ledger::operation::{Action, Target, decode_operations};
use kumo_ledger::reason::{NOT_FOUND, VOID_ENTRY_PROBLEM};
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
    /// Instead of one entry, reverse every applied or corrected movement of the member with this name or public key.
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
    let AmendArguments { request, options } = &arguments;
    let is_same_amendment = |batch: &serde_json::Value| {
        let mut operations = batch["operations"].as_array().into_iter().flatten();
        operations.any(|operation| {
            operation["id"] == request.id
                && operation["quantity"].as_i64().map(i64::unsigned_abs) == Some(request.quantity)
                && [("item", &request.item), ("lot", &request.lot)]
                    .iter()
                    .all(|(field, name)| {
                        (name.as_ref()).is_none_or(|name| {
                            operation[field].as_str().unwrap_or_default() == name
                        })
                    })
        })
    };
    if let Some(receipt) = options
        .find_saved_receipt(client, is_same_amendment)
        .await?
    {
        return options.print_receipt(receipt, is_json);
    }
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

/// The output of `--writer`. It is no `Value`, which cannot hold every stored number.
#[derive(Serialize)]
struct Reversals {
    decision_ids: Vec<String>,
    items: Vec<Entry>,
    reversed_count: usize,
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

/// A writer's entries that have changed stock, oldest first.
#[derive(Default)]
struct WriterEntries {
    /// The applied or corrected ones that move or count goods.
    movements: Vec<Entry>,
    /// The applied ones that decide an entry outside the listed range or of another writer, which no reversal undoes.
    decision_ids: Vec<String>,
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
    let WriterEntries {
        movements: entries,
        decision_ids,
    } = list_entries(client, writer, arguments.from).await?;
    let (mut lines, mut reversed_count, mut failure) = (Vec::new(), 0, None);
    for entry in entries.iter().rev() {
        let mut line = format!("{} {} {}", entry.position, entry.id, entry.operation);
        if arguments.confirm {
            match reverse_entry(client, &entry.id, &arguments.options.annotations).await? {
                // An interrupted command can be repeated.
                Some(refusal) if refusal.message.contains(VOID_ENTRY_PROBLEM) => {
                    line += &format!(" is skipped: {}", refusal.message)
                }
                Some(refusal) => {
                    line += &format!(" is not reversed: {}", refusal.message);
                    failure.get_or_insert(refusal);
                }
                None => reversed_count += 1,
            }
        }
        lines.push(format_cell(&line.into()));
    }
    if !decision_ids.is_empty() {
        lines.push(format!(
            "These decisions on other entries stay in effect: {}",
            decision_ids.join(" ")
        ));
    }
    lines.push(match arguments.confirm {
        true => format!("Reversed {reversed_count} of {} entries.", entries.len()),
        false => format!("Nothing is saved. Repeat with --confirm to reverse these {} entries. A reversed count keeps its figure, and its row needs a recount.", entries.len()),
    });
    print_outcome(
        is_json,
        Reversals {
            decision_ids,
            items: entries,
            reversed_count,
        },
        &lines.join("\n"),
        failure,
    )
}

async fn list_entries(client: &Client, writer: &str, from: Option<u64>) -> Result<WriterEntries> {
    let (filter, mut entries) = (json!({"writer": writer, "from": from}), Vec::new());
    let add_page = |page: Vec<Entry>| {
        entries.extend(page.into_iter().filter_map(|entry| {
            let bytes = kumo_ledger::parse_recorded_operation(entry.operation.get().as_bytes());
            Some((entry, bytes.ok()?))
        }));
        Ok(())
    };
    client
        .visit_pages("/v1/history", &filter, ListRange::default(), add_page)
        .await?;
    let (mut result, mut cards) = (WriterEntries::default(), CorrectedIds::default());
    let mut own_ids = BTreeSet::new();
    for (entry, bytes) in entries {
        let (is_applied, target) = (entry.outcome == "applied", Target::from_entry(&bytes));
        let has_other_target = (decode_operations(&bytes).iter().flatten()).any(|operation| {
            matches!(&operation.action, Action::Decide(decision) if !own_ids.contains(&decision.id.to_string()))
        });
        if is_applied && has_other_target {
            result.decision_ids.push(entry.id.clone());
        }
        own_ids.insert(entry.id.clone());
        if !target.operations.is_empty()
            && (is_applied || cards.is_corrected(client, &entry.id, &target).await?)
        {
            result.movements.push(entry);
        }
    }
    let keys = BTreeSet::from_iter(
        (result.movements.iter()).filter_map(|entry| entry.writer_key.as_ref()),
    );
    anyhow::ensure!(
        keys.len() <= 1,
        "several devices have written as {writer:?}; give --writer one of their keys: {keys:?}"
    );
    Ok(result)
}

/// The corrected conflicts on the stock cards that have been read.
#[derive(Default)]
struct CorrectedIds {
    /// The site and item of each card.
    card_names: BTreeSet<[String; 2]>,
    ids: BTreeSet<String>,
}

impl CorrectedIds {
    /// Whether a correction has posted a movement of the rejected entry `id`, which is `target`.
    async fn is_corrected(
        &mut self,
        client: &Client,
        id: &str,
        target: &Target<'_>,
    ) -> Result<bool> {
        for line in target.select_lines(None, |_| true) {
            for key in Vec::from_iter(line.movement.postings().map(|posting| posting.key)) {
                let names =
                    [key.site, key.item].map(|name| String::from_utf8_lossy(name).into_owned());
                if self.card_names.insert(names.clone()) {
                    let filters = [("site", &*names[0]), ("item", &*names[1])];
                    let add_line = |line: CardLine| {
                        self.ids.extend(line.corrected_by.map(|_| line.origin.id));
                    };
                    client
                        .visit_items("/v1/stock-card", &filters, add_line)
                        .await?;
                }
            }
        }
        Ok(self.ids.contains(id))
    }
}

/// Returns the refusal, if it concerns only that entry.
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
