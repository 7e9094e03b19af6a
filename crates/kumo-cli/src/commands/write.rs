//! `kumo write` and `kumo receipt`.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kumo_http::NDJSON_MEDIA_TYPE;
use kumo_view::Reason;
use reqwest::Method;
use reqwest::header::{self, HeaderValue};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::client::{Client, ResponseError, encode_path_segment};
use crate::output::{check_write_output, print_outcome};

/// The default value of `--wait`, and the other one.
const CONFIRMED: &str = "confirmed";
const DECIDED: &str = "decided";

/// Query parameters that make a request wait for confirmation.
#[derive(Debug, clap::Args, Serialize)]
pub struct WaitArguments {
    /// Also wait for confirmation, and fail unless every entry is confirmed as applied. With `decided`, a hub's
    /// report of the final result is enough, which is faster while the view lags. After a timeout the entries are still saved.
    #[arg(long, value_name = "confirmed|decided", num_args = 0..=1, default_missing_value = CONFIRMED)]
    wait: Option<String>,
    /// How long to wait for confirmation [default: 30000].
    #[arg(long)]
    timeout_ms: Option<u64>,
}

/// What every receipt must show for a command to succeed.
#[derive(Clone, Copy, PartialEq)]
pub enum Expectation {
    Saved,
    Applied,
    DecidedAsApplied,
    ConfirmedAsApplied,
}

impl WaitArguments {
    /// Returns what `--wait` expects, or `default` without that flag.
    pub fn get_expectation(&self, default: Expectation) -> Expectation {
        match self.wait.as_deref() {
            None => default,
            Some(DECIDED) => Expectation::DecidedAsApplied,
            Some(_) => Expectation::ConfirmedAsApplied,
        }
    }

    /// Returns the positional argument ID, which is required.
    pub fn resolve_id(&mut self, id: Option<String>) -> Result<String> {
        (self.resolve_positional(id)?).context("the argument ID is missing; expected LOG:INDEX")
    }

    /// Returns the command's positional argument. The value of `--wait` is optional, so the parser
    /// assigns to it a positional argument that directly follows the flag.
    fn resolve_positional(&mut self, positional: Option<String>) -> Result<Option<String>> {
        let Some(value) = self
            .wait
            .as_mut()
            .filter(|value| *value != CONFIRMED && *value != DECIDED)
        else {
            return Ok(positional);
        };
        ensure!(
            positional.is_none(),
            "--wait is {value:?}; expected `{CONFIRMED}`, `{DECIDED}` or no value"
        );
        Ok(Some(std::mem::replace(value, CONFIRMED.to_owned())))
    }
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = r#"Example: kumo write --data-dir D '{"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}'"#
)]
pub struct WriteArguments {
    /// One operation as JSON. Without it, or with `-`, operations are read from standard input.
    operation: Option<String>,
    /// Read operations from this file, one JSON object per line (up to 10,000).
    #[arg(long)]
    file: Option<PathBuf>,
    /// Save the operations even if the latest view rejects them.
    #[arg(long)]
    no_precheck: bool,
    /// A retry with the same key returns the first receipt and saves nothing [default: a new key].
    #[arg(long, value_parser = parse_header_value)]
    idempotency_key: Option<HeaderValue>,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(Debug, clap::Args)]
pub struct ReceiptArguments {
    /// The entry's id, LOG:INDEX.
    #[arg(required_unless_present = "wait")]
    id: Option<String>,
    #[command(flatten)]
    wait: WaitArguments,
}

pub fn parse_header_value(text: &str) -> Result<HeaderValue> {
    HeaderValue::from_bytes(text.as_bytes()).context("expected text without control characters")
}

/// Reads the file at `path`, or standard input if that is `-`.
pub fn read_input(path: &Path) -> Result<Vec<u8>> {
    if path != Path::new("-") {
        return std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    }
    let mut bytes = Vec::new();
    io::stdin()
        .read_to_end(&mut bytes)
        .context("cannot read standard input")?;
    Ok(bytes)
}

pub async fn write_operations(
    client: &Client,
    mut arguments: WriteArguments,
    is_json: bool,
) -> Result<()> {
    let operation = arguments.wait.resolve_positional(arguments.operation)?;
    if let (Some(operation), Some(_)) = (&operation, &arguments.file) {
        bail!("the argument {operation:?} cannot be used with --file");
    }
    let bytes = match operation.filter(|text| text != "-") {
        Some(text) => text.into_bytes(),
        None => read_input(arguments.file.as_deref().unwrap_or(Path::new("-")))?,
    };
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "the input is not valid {}", encoding.name());
    ensure!(!text.trim().is_empty(), "the input has no operation");
    let is_single = serde_json::from_str::<&RawValue>(&text).is_ok();
    let request = (client.build_request(Method::POST, "/v1/operations"))
        .header(
            header::CONTENT_TYPE,
            if is_single {
                "application/json"
            } else {
                NDJSON_MEDIA_TYPE
            },
        )
        .query(&arguments.wait)
        .query(&[("precheck", !arguments.no_precheck)])
        .body(text.into_owned());
    let keyless_request = (request.try_clone()).filter(|_| arguments.idempotency_key.is_none());
    let result = client.send_write(request, arguments.idempotency_key).await;
    let is_too_large = |error: &anyhow::Error| {
        (error.downcast_ref::<ResponseError>())
            .is_some_and(|error| error.code == "too_large" && !error.possibly_saved)
    };
    let response = match (result, keyless_request) {
        // A key adds bytes to every entry, so the write may fit without the random one.
        (Err(error), Some(request)) if is_too_large(&error) => client.fetch_json(request).await?,
        (result, _) => result?,
    };
    let expectation = arguments.wait.get_expectation(match arguments.no_precheck {
        true => Expectation::Saved,
        false => Expectation::Applied,
    });
    print_receipts(response, expectation, is_json)
}

/// Saves one `operation` with the parameters `query`, and returns its receipt.
pub async fn send_operation(
    client: &Client,
    operation: &serde_json::Value,
    query: &impl Serialize,
    key: Option<HeaderValue>,
) -> Result<Box<RawValue>> {
    let request = client.build_request(Method::POST, "/v1/operations");
    client
        .send_write(request.query(query).json(operation), key)
        .await
}

pub async fn print_receipt(
    client: &Client,
    mut arguments: ReceiptArguments,
    is_json: bool,
) -> Result<()> {
    let id = arguments.wait.resolve_id(arguments.id)?;
    let path = format!("/v1/operations/{}", encode_path_segment(&id));
    let request = client
        .build_request(Method::GET, &path)
        .query(&arguments.wait);
    let expectation = arguments.wait.get_expectation(Expectation::Saved);
    print_receipts(client.fetch_json(request).await?, expectation, is_json)
}

#[derive(Deserialize)]
struct Receipt<'a> {
    id: &'a str,
    status: &'a str,
    outcome: &'a str,
    reason: Option<&'a str>,
    message: Option<String>,
    guaranteed: bool,
    #[serde(borrow, default)]
    decision: Option<Decision<'a>>,
}

#[derive(Clone, Copy, Deserialize)]
struct Decision<'a> {
    outcome: &'a str,
    reason: Option<&'a str>,
}

impl Receipt<'_> {
    /// Replaces a tentative outcome by the final one, if a hub has reported that.
    fn apply_decision(&mut self) {
        if let Some(Decision { outcome, reason }) =
            self.decision.filter(|_| self.status != CONFIRMED)
        {
            (self.status, self.outcome, self.reason) = (DECIDED, outcome, reason);
        }
    }

    fn is_duplicate(&self) -> bool {
        self.reason == Some(Reason::DUPLICATE.name())
    }

    fn format_line(&self) -> String {
        let Self {
            id,
            status,
            outcome,
            ..
        } = self;
        if let Some(message) = self.message.as_ref().filter(|_| self.is_duplicate()) {
            return format!("{id} {status} duplicate ({message})");
        }
        match self.reason.or(self.guaranteed.then_some("guaranteed")) {
            Some(detail) => format!("{id} {status} {outcome} ({detail})"),
            None => format!("{id} {status} {outcome}"),
        }
    }

    fn find_failure(&self, expectation: Expectation) -> Option<ResponseError> {
        let Self { id, status, .. } = self;
        let missing_state = match (expectation, *status) {
            (_, CONFIRMED) | (Expectation::Saved | Expectation::Applied, _) => None,
            // A decided rejection is final, whatever the command waits for.
            (Expectation::ConfirmedAsApplied, DECIDED)
                if self.reason.is_some() && !self.is_duplicate() =>
            {
                None
            }
            (Expectation::ConfirmedAsApplied, _) => Some((CONFIRMED, "")),
            (Expectation::DecidedAsApplied, DECIDED) => None,
            (Expectation::DecidedAsApplied, _) => Some((DECIDED, " decided")),
        };
        if let Some((state, value)) = missing_state {
            let message = format!(
                "entry {id} is saved, but was not {state} before the timeout; do not write it again, and follow it with `kumo receipt {id} --wait{value}`"
            );
            return Some(ResponseError::new("timeout", message));
        }
        let reason = self
            .reason
            .filter(|_| expectation != Expectation::Saved && !self.is_duplicate())?;
        Some(ResponseError::new(
            reason,
            format!("entry {id} is rejected, and that outcome is {status}"),
        ))
    }
}

/// Prints `response`, which is one receipt or an object with a list of them.
pub fn print_receipts(
    response: Box<RawValue>,
    expectation: Expectation,
    is_json: bool,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Receipts<'a> {
        #[serde(borrow)]
        items: Option<Vec<Receipt<'a>>>,
    }
    let json = String::from(Box::<str>::from(response));
    let mut receipts = match serde_json::from_str::<Receipts>(&json)?.items {
        Some(receipts) => receipts,
        None => vec![serde_json::from_str(&json)?],
    };
    receipts.iter_mut().for_each(Receipt::apply_decision);
    let text = match (is_json, receipts.is_empty()) {
        (true, _) => json.clone(),
        (false, true) => "Nothing was written.".to_owned(),
        (false, false) => Vec::from_iter(receipts.iter().map(Receipt::format_line)).join("\n"),
    };
    match (receipts.iter()).find_map(|receipt| receipt.find_failure(expectation)) {
        None => check_write_output(writeln!(io::stdout(), "{text}")),
        failure => print_outcome(
            is_json,
            serde_json::from_str::<serde_json::Value>(&json)?,
            &text,
            failure.map(ResponseError::mark_saved),
        ),
    }
}
