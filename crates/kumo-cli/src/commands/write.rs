//! `kumo write` and `kumo receipt`.

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use reqwest::header::{self, HeaderValue};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::client::{Client, encode_path_segment};
use crate::http::NDJSON_MEDIA_TYPE;

/// The only value of `--wait`.
const CONFIRMED: &str = "confirmed";

/// Query parameters that make a request wait for confirmation.
#[derive(Debug, clap::Args, Serialize)]
pub struct WaitArguments {
    /// Also wait for confirmation. After the timeout the receipt is still tentative.
    #[arg(long, value_name = CONFIRMED, num_args = 0..=1, default_missing_value = CONFIRMED)]
    wait: Option<String>,
    /// How long to wait for confirmation [default: 30000].
    #[arg(long)]
    timeout_ms: Option<u64>,
}

impl WaitArguments {
    /// Returns the command's positional argument. The value of `--wait` is optional, so the parser
    /// assigns to it a positional argument that directly follows the flag.
    fn resolve_positional(&mut self, positional: Option<String>) -> Result<Option<String>> {
        let Some(value) = self.wait.as_mut().filter(|value| *value != CONFIRMED) else {
            return Ok(positional);
        };
        ensure!(
            positional.is_none(),
            "--wait is {value:?}; expected `{CONFIRMED}` or no value"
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
    /// A retry with the same key returns the first receipt and saves nothing.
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

fn parse_header_value(text: &str) -> Result<HeaderValue> {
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
    let mut request = (client.build_request(Method::POST, "/v1/operations"))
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
    if let Some(key) = arguments.idempotency_key {
        request = request.header("idempotency-key", key);
    }
    print_receipts(&client.send_request(request).await?.text().await?, is_json)
}

pub async fn print_receipt(
    client: &Client,
    mut arguments: ReceiptArguments,
    is_json: bool,
) -> Result<()> {
    let id = arguments.wait.resolve_positional(arguments.id)?;
    let id = id.context("the argument ID is missing; expected LOG:INDEX")?;
    let path = format!("/v1/operations/{}", encode_path_segment(&id));
    let request = client
        .build_request(Method::GET, &path)
        .query(&arguments.wait);
    print_receipts(&client.send_request(request).await?.text().await?, is_json)
}

#[derive(Deserialize)]
struct Receipt<'a> {
    id: &'a str,
    status: &'a str,
    outcome: &'a str,
    reason: Option<&'a str>,
    guaranteed: bool,
}

/// `json` is one receipt, or an object with a list of them.
fn print_receipts(json: &str, is_json: bool) -> Result<()> {
    #[derive(Deserialize)]
    struct Receipts<'a> {
        #[serde(borrow)]
        items: Option<Vec<Receipt<'a>>>,
    }
    let mut output = BufWriter::new(io::stdout().lock());
    if is_json {
        writeln!(output, "{json}")?;
        return Ok(output.flush()?);
    }
    let receipts = match serde_json::from_str::<Receipts>(json)?.items {
        Some(receipts) => receipts,
        None => vec![serde_json::from_str(json)?],
    };
    for Receipt {
        id,
        status,
        outcome,
        reason,
        guaranteed,
    } in receipts
    {
        match reason.or(guaranteed.then_some("guaranteed")) {
            Some(detail) => writeln!(output, "{id} {status} {outcome} ({detail})")?,
            None => writeln!(output, "{id} {status} {outcome}")?,
        }
    }
    Ok(output.flush()?)
}
