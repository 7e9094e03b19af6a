//! `kumo conflicts`.

use anyhow::{Context, Result};
use reqwest::Method;
use reqwest::header::HeaderValue;
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};

use super::list::{CONFLICT_GROUPS, CONFLICTS, ConflictFilter, ListArguments, print_list};
use super::write::{
    Expectation, WaitArguments, parse_header_value, print_receipts, send_operation,
};
use crate::client::{Client, encode_path_segment};

#[derive(Debug, clap::Args)]
pub struct ConflictArguments {
    #[command(subcommand)]
    action: Option<GroupAction>,
    /// List one row for each cause, with what correcting its conflicts would do to the stock.
    #[arg(long)]
    groups: bool,
    #[command(flatten)]
    list: ListArguments<ConflictFilter>,
}

#[derive(Debug, clap::Subcommand)]
enum GroupAction {
    /// Record the goods that the conflicts of a group moved, and close them.
    Correct(ActionArguments),
    /// Close the conflicts of a group, and change no stock.
    Resolve(ActionArguments),
}

#[derive(Debug, clap::Args)]
struct ActionArguments {
    /// Any conflict of the group, as LOG:INDEX.
    #[arg(required_unless_present = "wait")]
    id: Option<String>,
    /// Decide only the conflict ID, and leave the rest of its group open.
    #[arg(long)]
    only: bool,
    #[command(flatten)]
    options: OperationOptions,
}

#[derive(Debug, clap::Args)]
pub struct OperationOptions {
    #[command(flatten)]
    pub annotations: Annotations,
    /// A retry with the same key saves nothing [default: a random key].
    #[arg(long, value_parser = parse_header_value)]
    idempotency_key: Option<HeaderValue>,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(Debug, clap::Args, Serialize)]
pub struct Annotations {
    /// A note for the history.
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    /// The person at the device.
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
}

impl Annotations {
    /// Adds the note and the operator that `operation` lacks.
    pub fn annotate(&self, operation: &mut Value) {
        for (field, text) in [("note", &self.note), ("operator", &self.operator)] {
            if text.is_some() && operation[field].is_null() {
                operation[field] = json!(text);
            }
        }
    }

    pub fn build_decision(&self, operation_type: &str, id: &str) -> Value {
        let mut operation = json!({"type": operation_type, "id": id});
        self.annotate(&mut operation);
        operation
    }
}

impl OperationOptions {
    /// Saves one operation of `operation_type` on the entry `id`, and prints its receipt.
    pub async fn write_decision(
        mut self,
        client: &Client,
        operation_type: &str,
        id: Option<String>,
        is_json: bool,
    ) -> Result<()> {
        let operation = json!({"type": operation_type, "id": self.wait.resolve_id(id)?});
        self.write_operation(client, operation, is_json).await
    }

    /// Returns the receipt of the write that `--idempotency-key` has saved, if its first operation `is_same_write`. A
    /// command cannot repeat a drafted body, since its first attempt has changed the view, and with it the draft.
    pub async fn find_saved_receipt(
        &self,
        client: &Client,
        is_same_write: impl FnOnce(&Value) -> bool,
    ) -> Result<Option<Box<RawValue>>> {
        let Some(key) = &self.idempotency_key else {
            return Ok(None);
        };
        let request = client.build_request(Method::GET, "/v1/idempotency-keys");
        // The write itself reports any failure, and a node of an earlier release lacks the route.
        let Ok(receipts) = client
            .fetch_json::<Value>(request.header("idempotency-key", key))
            .await
        else {
            return Ok(None);
        };
        let receipt = &receipts["items"][0];
        let path = format!("/v1/history?from={}&limit=1", receipt["position"]);
        let history = client
            .fetch_json::<Value>(client.build_request(Method::GET, &path))
            .await;
        let entry = history
            .map(|mut page| page["items"][0].take())
            .unwrap_or_default();
        if entry["id"] != receipt["id"] || !is_same_write(&entry["operation"]) {
            return Ok(None);
        }
        let id = receipt["id"].as_str().context("the receipt lacks its id")?;
        let path = format!("/v1/operations/{}", encode_path_segment(id));
        let request = client.build_request(Method::GET, &path).query(&self.wait);
        Ok(Some(client.fetch_json(request).await?))
    }

    pub fn print_receipt(&self, receipt: Box<RawValue>, is_json: bool) -> Result<()> {
        print_receipts(
            receipt,
            self.wait.get_expectation(Expectation::Applied),
            is_json,
        )
    }

    /// Saves `operation` with the annotations, and prints its receipt.
    pub async fn write_operation(
        self,
        client: &Client,
        mut operation: Value,
        is_json: bool,
    ) -> Result<()> {
        self.annotations.annotate(&mut operation);
        let response = send_operation(client, &operation, &self.wait, self.idempotency_key).await?;
        print_receipts(
            response,
            self.wait.get_expectation(Expectation::Applied),
            is_json,
        )
    }

    /// Like [`Self::write_operation`]. The same request saves each of `others` as an entry of its own, or nothing.
    pub async fn write_with_others(
        self,
        client: &Client,
        operation: Value,
        others: Vec<Value>,
        is_json: bool,
    ) -> Result<()> {
        let lines = [operation].into_iter().chain(others).map(|mut operation| {
            self.annotations.annotate(&mut operation);
            format!("{operation}\n")
        });
        let request = (client.build_request(Method::POST, "/v1/operations"))
            .query(&self.wait)
            .header(reqwest::header::CONTENT_TYPE, kumo_http::NDJSON_MEDIA_TYPE)
            .body(String::from_iter(lines));
        let response = client.send_write(request, self.idempotency_key).await?;
        let mut response: serde_json::Map<String, Value> = serde_json::from_str(response.get())?;
        let mut items = response.remove("items").unwrap_or_default();
        let receipt = items.get_mut(0).and_then(Value::as_object_mut);
        response.append(receipt.context("the response lacks the receipts")?);
        print_receipts(
            serde_json::value::to_raw_value(&response)?,
            self.wait.get_expectation(Expectation::Applied),
            is_json,
        )
    }
}

pub async fn run_conflicts_command(
    client: &Client,
    arguments: ConflictArguments,
    is_json: bool,
) -> Result<()> {
    let (
        route,
        ActionArguments {
            id,
            only,
            mut options,
        },
    ) = match arguments.action {
        None if arguments.groups => {
            return print_list(client, &CONFLICT_GROUPS, arguments.list, is_json).await;
        }
        None => return print_list(client, &CONFLICTS, arguments.list, is_json).await,
        Some(GroupAction::Correct(action)) => ("correct", action),
        Some(GroupAction::Resolve(action)) => ("resolve", action),
    };
    if only {
        return options
            .write_decision(client, &format!("conflict.{route}"), id, is_json)
            .await;
    }
    let id = encode_path_segment(&options.wait.resolve_id(id)?);
    let request = (client
        .build_request(Method::POST, &format!("/v1/conflict-groups/{id}/{route}")))
    .query(&options.wait)
    .json(&options.annotations);
    print_receipts(
        client.send_write(request, options.idempotency_key).await?,
        options.wait.get_expectation(Expectation::Applied),
        is_json,
    )
}
