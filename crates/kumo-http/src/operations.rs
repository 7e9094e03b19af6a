//! Writes and their receipts.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use bytes::Bytes;
use kumo_ledger::query::{describe_shortage, has_content_acceptance};
use kumo_ledger::reason::{INSUFFICIENT_STOCK, NOT_FOUND};
use kumo_log::{EntryId, Hash};
use kumo_node::{
    Idempotency, Node, NodeError, RequestError, SavedEntries, WriteOptions, check_attachment,
    is_confirmed, is_decided, is_settled, read_own_receipt, read_own_receipts, read_receipt,
};
use kumo_view::{Outcome, Reason, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::accounts::Account;
use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::limits::{
    DEFAULT_TIMEOUT, MAX_BULK_LINE_COUNT, MAX_IDEMPOTENCY_KEY_BYTES, MAX_JSON_BYTES,
    MAX_LINE_COUNT, MAX_NDJSON_BYTES,
};
use super::names::resolve_operation_names;
use super::read::{Cost, WithLengths, respond_from_view};
use super::request::{Parameters, PathParameter, ReadQuery, serialize_as_text};
use super::state::ApiState;
use super::supervision::Supervision;

/// The media type of a body with one operation per line.
pub const NDJSON_MEDIA_TYPE: &str = "application/x-ndjson";
/// Present on the response to a write that an earlier request with the same key saved.
const REPLAY_HEADER: &str = "idempotent-replayed";
const DUPLICATE_MESSAGE: &str = "saved once: an earlier attempt with this idempotency key is applied or listed as a conflict; do not write it again";
/// A larger body is parsed off the network thread.
const MAX_LIGHT_BODY_BYTES: usize = 64 << 10;
/// The rejection of a larger body is explained off the network thread.
const MAX_LIGHT_EXPLAINED_BYTES: usize = 1 << 10;
/// More receipts are formatted off the network thread.
const MAX_LIGHT_RECEIPT_COUNT: u64 = 500;

/// What a request waits for.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Wait {
    Confirmed,
    Decided,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WriteQuery {
    /// With `false`, an operation is saved even if the latest view rejects it.
    precheck: Option<bool>,
    /// With `true`, an NDJSON body may have 250,000 lines. Other writes wait while it is evaluated.
    #[serde(default)]
    bulk: bool,
    /// Also waits for confirmation, or with `decided` only for a `decision`. After `timeout_ms` the receipt is still a 200, and `tentative`.
    #[param(inline)]
    wait: Option<Wait>,
    /// The supervisor who approves a clerk's write-off or override, with the header `Supervisor-Pin`.
    supervisor: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReceiptQuery {
    /// Waits up to `timeout_ms` for the entry to arrive and be confirmed, or with `decided` to have a `decision`.
    #[param(inline)]
    wait: Option<Wait>,
}

/// Whether an entry's position and outcome are final. A membership change is `pending` until then.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ReceiptStatus {
    Tentative,
    Confirmed,
    Pending,
}

impl ReceiptStatus {
    pub fn new(is_confirmed: bool) -> Self {
        if is_confirmed {
            Self::Confirmed
        } else {
            Self::Tentative
        }
    }
}

/// What a view did with an entry.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OutcomeName {
    Applied,
    Rejected,
}

impl OutcomeName {
    pub fn new(is_applied: bool) -> Self {
        if is_applied {
            Self::Applied
        } else {
            Self::Rejected
        }
    }
}

/// The name of the reason for which `outcome` is a rejection.
pub fn get_reason_name(outcome: Outcome) -> Option<&'static str> {
    outcome.reason().map(|reason| reason.name())
}

/// The current state of an entry.
#[derive(Serialize, ToSchema)]
pub struct Receipt {
    /// The entry's id, as `LOG:INDEX`.
    #[serde(serialize_with = "serialize_as_text")]
    #[schema(value_type = String)]
    id: EntryId,
    pub status: ReceiptStatus,
    outcome: OutcomeName,
    /// Why the entry is rejected. `duplicate` is no failure: an earlier entry has this write.
    #[schema(required)]
    reason: Option<&'static str>,
    /// Explains the reason `duplicate`.
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<&'static str>,
    /// Whether the entry draws on a confirmed reservation. No merge then rejects it, unless its device is removed or
    /// loses the `writer` role.
    guaranteed: bool,
    /// The entry's position in the order, from 0.
    position: u64,
    /// The final result, once a hub has reported it. This node's view may not have reached it yet.
    #[schema(required)]
    decision: Option<Decision>,
}

/// The final result of an entry, which its confirmed receipt repeats.
#[derive(Serialize, ToSchema)]
pub struct Decision {
    /// The entry's position in the confirmed order.
    position: u64,
    outcome: OutcomeName,
    /// Why the entry is rejected.
    #[schema(required)]
    reason: Option<&'static str>,
}

impl From<kumo_view::Decision> for Decision {
    fn from(kumo_view::Decision { position, outcome }: kumo_view::Decision) -> Self {
        Self {
            position,
            outcome: OutcomeName::new(outcome.is_applied()),
            reason: get_reason_name(outcome),
        }
    }
}

impl From<kumo_view::Receipt> for Receipt {
    fn from(receipt: kumo_view::Receipt) -> Self {
        Self {
            id: receipt.id,
            status: ReceiptStatus::new(receipt.is_confirmed),
            outcome: OutcomeName::new(receipt.outcome.is_applied()),
            reason: get_reason_name(receipt.outcome),
            message: (receipt.outcome.reason() == Some(Reason::DUPLICATE))
                .then_some(DUPLICATE_MESSAGE),
            guaranteed: receipt.is_guaranteed,
            position: receipt.position,
            decision: receipt.decision.map(Decision::from),
        }
    }
}

/// The receipts of an NDJSON body.
#[derive(Default, Serialize, ToSchema)]
pub struct Receipts {
    /// One receipt per line.
    #[schema(inline)]
    items: Vec<WithLengths<Receipt>>,
}

#[derive(ToSchema)]
#[serde(untagged)]
#[expect(
    dead_code,
    reason = "it only describes the response in the OpenAPI document"
)]
enum WriteResponse {
    Single(Receipt),
    Lines(Receipts),
}

/// The operations of a body.
#[derive(Default)]
struct ParsedBody {
    operations: Vec<Vec<u8>>,
    /// The line of each operation, if the body is NDJSON.
    lines: Vec<usize>,
}

impl ParsedBody {
    fn parse(body: &Bytes, is_ndjson: bool, max_line_count: usize) -> ApiResult<Self> {
        let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        if !is_ndjson {
            return Ok(Self {
                operations: vec![kumo_ledger::parse_operation(body)?],
                lines: Vec::new(),
            });
        }
        let mut start = 0;
        let lines = memchr::memchr_iter(b'\n', body).chain([body.len()]);
        let lines = lines.map(|end| body[std::mem::replace(&mut start, end + 1)..end].trim_ascii());
        let lines: Vec<_> = (1..)
            .zip(lines)
            .filter(|(_, line)| !line.is_empty())
            .take(max_line_count + 1)
            .collect();
        if lines.len() > max_line_count {
            return Err(ApiError::too_large(format!(
                "the body has more than {max_line_count} lines"
            )));
        }
        let mut parsed = Self::default();
        for (number, line) in lines {
            let operation = kumo_ledger::parse_operation(line);
            parsed
                .operations
                .push(operation.map_err(|error| ApiError::from(error).with_line(Some(number)))?);
            parsed.lines.push(number);
        }
        Ok(parsed)
    }

    fn adapt_to_view(mut self, node: &Node) -> ApiResult<Self> {
        for (index, operation) in self.operations.iter_mut().enumerate() {
            adapt_to_view(node, operation)
                .map_err(|error| error.with_line(self.lines.get(index).copied()))?;
        }
        Ok(self)
    }

    /// Hashes the parsed operations, so that a retry may format its JSON differently.
    fn compute_hash(&self) -> Hash {
        Hash::compute(
            "kumo idempotency body 1",
            &[&kumo_log::codec::encode(&self.operations)],
        )
    }
}

/// Checks that the database's rules have the parsed `operation`, and resolves its names.
pub fn adapt_to_view(node: &Node, operation: &mut Vec<u8>) -> ApiResult<()> {
    check_rules_version(node, operation)?;
    resolve_operation_names(node, operation)
}

/// Refuses an `operation` that the database's rules would reject as malformed, because it is newer.
fn check_rules_version(node: &Node, operation: &[u8]) -> ApiResult<()> {
    let required_version = kumo_ledger::get_required_rules_version(operation);
    let reader = (required_version > 1).then(|| node.read_stored_view(ViewKind::Latest));
    match reader.flatten().map(|reader| reader.rules_version()) {
        Some(version) if version < required_version => {
            let message = format!(
                "the operation needs rules version {required_version}, and the database uses version \
                 {version}; run `kumo rules upgrade` on an admin's node"
            );
            Err(ApiError::new(StatusCode::CONFLICT, "old_rules", message))
        }
        _ => Ok(()),
    }
}

pub fn hash_idempotency_key(headers: &HeaderMap) -> ApiResult<Option<Hash>> {
    let Some(key) = headers.get("idempotency-key") else {
        return Ok(None);
    };
    if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        let length = key.len();
        return Err(ApiError::bad_request(format!(
            "header Idempotency-Key has {length} bytes; expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES}"
        )));
    }
    if let Some(key) = super::idempotency_keys::parse_issued_key(key.as_bytes()) {
        return Ok(Some(key));
    }
    Ok(Some(Hash::compute(
        "kumo idempotency key 1",
        &[key.as_bytes()],
    )))
}

/// Returns the number of operations in `body`, and the hash that its idempotency key is bound to.
pub async fn describe_write(
    state: &ApiState,
    headers: &HeaderMap,
    body: Body,
) -> ApiResult<(usize, Hash)> {
    let is_ndjson = has_ndjson_body(headers);
    let body = read_write_body(state, body, is_ndjson).await?;
    let cost = Cost::for_write(body.len() > MAX_LIGHT_BODY_BYTES);
    cost.run(move || {
        let parsed = ParsedBody::parse(&body, is_ndjson, MAX_BULK_LINE_COUNT)?;
        Ok((parsed.operations.len(), parsed.compute_hash()))
    })
    .await
}

async fn read_write_body(state: &ApiState, body: Body, is_ndjson: bool) -> ApiResult<Bytes> {
    let max_bytes = match is_ndjson {
        true => MAX_NDJSON_BYTES,
        false => MAX_JSON_BYTES,
    };
    state.bodies.read_body(body, max_bytes).await
}

fn has_ndjson_body(headers: &HeaderMap) -> bool {
    let value = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    value
        .and_then(|value| value.split(';').next())
        .is_some_and(|name| name.trim().eq_ignore_ascii_case(NDJSON_MEDIA_TYPE))
}

/// Saves operations.
///
/// A JSON body is one operation. An NDJSON body has up to 10,000, one entry each, and is saved whole
/// or not at all. A 200 means that the entries are durable on this node.
#[utoipa::path(post, path = "/v1/operations",
    params(WriteQuery,
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 30,000."),
        ("Supervisor-Pin" = Option<String>, Header, nullable = false, description = "The PIN of `supervisor`."),
        ("Idempotency-Key" = Option<String>, Header, nullable = false, description = "A retry with the same key returns the first receipt and saves nothing. After a wipe or a restore, it has the reason `duplicate`, and the write counts once.")),
    request_body(content((ref("#/components/schemas/Operation") = "application/json"), (String = "application/x-ndjson"))),
    responses((status = 200, description = "One receipt, or one per line", body = inline(WithLengths<WriteResponse>))))]
pub async fn post_operations(
    State(state): State<ApiState>,
    axum::Extension(account): axum::Extension<Account>,
    role_refusal: Option<axum::Extension<crate::scopes::RoleRefusal>>,
    headers: HeaderMap,
    parameters: ApiResult<Parameters<WriteQuery>>,
    body: Body,
) -> ApiResult {
    let is_ndjson = has_ndjson_body(&headers);
    let body = read_write_body(&state, body, is_ndjson).await?;
    let Parameters { read, route, .. } = parameters?;
    let key = hash_idempotency_key(&headers)?;
    let mut supervision = Supervision::new(&state, account, route.supervisor.as_deref(), &headers)?;
    let parse_cost = Cost::for_write(body.len() > MAX_LIGHT_BODY_BYTES);
    // The original counts against the memory budget for as long as the operations are queued.
    let (shared_body, node) = (body.clone(), state.node.clone());
    let (
        ParsedBody {
            mut operations,
            lines,
        },
        idempotency,
    ) = parse_cost
        .run(move || {
            let max_line_count = if route.bulk {
                MAX_BULK_LINE_COUNT
            } else {
                MAX_LINE_COUNT
            };
            let parsed = ParsedBody::parse(&shared_body, is_ndjson, max_line_count)?;
            let idempotency = key.map(|key| Idempotency {
                key,
                body: parsed.compute_hash(),
            });
            // The names depend on the view, which a retry may find changed, so the hash precedes them.
            Ok((parsed.adapt_to_view(&node)?, idempotency))
        })
        .await?;
    if operations.is_empty() {
        return Lengths::from(&state.node.read_view(ViewKind::Latest)?)
            .respond(Receipts { items: Vec::new() });
    }
    let options = WriteOptions {
        precheck: route.precheck.unwrap_or(true),
        idempotency,
    };
    let refusal = match role_refusal {
        Some(refusal) => Some(ApiError::from(refusal.0)),
        None => (supervision
            .check_entries(&mut operations, options.precheck)
            .await)
            .err(),
    };
    if refusal.is_some() {
        // A write without operations only looks up the idempotency key.
        operations.clear();
    }
    let result = state.node.write_operations(operations, options).await;
    supervision.record_result(&result).await;
    supervision.release_permit();
    let saved = match (result, refusal) {
        (Ok(saved), _) => saved,
        (Err(error), Some(refusal)) if crate::error_codes::is_unsaved_key(&error) => {
            return Err(refusal.with_doubt_of(&error));
        }
        (Err(NodeError::Request(RequestError::EarlierAttemptPossible(_))), Some(refusal)) => {
            return Err(refusal.mark_possibly_saved());
        }
        (Err(error), _) => {
            let detail = explain_rejection(&state.node, &error, body.clone(), is_ndjson).await;
            return Err(convert_write_error(error, &lines).with_detail(detail));
        }
    };
    drop(body);
    check_replay(&state.node, saved)?;
    let reader = wait_for_saved_entries(&state.node, saved, route.wait, read.timeout()).await?;
    respond_with_receipts(reader, saved, is_ndjson).await
}

/// Says what stock there is, if `error` is that an operation of `body` lacks some, or how to save a refused acceptance.
async fn explain_rejection(
    node: &Node,
    error: &NodeError,
    body: Bytes,
    is_ndjson: bool,
) -> Option<String> {
    let (index, reason) = match *error {
        NodeError::Request(RequestError::Rejected {
            index,
            reason,
            ref message,
        }) if reason == INSUFFICIENT_STOCK || (reason == NOT_FOUND && message.is_none()) => {
            (index, reason)
        }

        _ => return None,
    };
    let (node, cost) = (
        node.clone(),
        Cost::for_write(body.len() > MAX_LIGHT_EXPLAINED_BYTES),
    );
    let explain = move || {
        let mut operation = ParsedBody::parse(&body, is_ndjson, MAX_BULK_LINE_COUNT)?
            .operations
            .swap_remove(index);
        if reason == NOT_FOUND {
            let advice = "an acceptance without an open offer is refused if it repeats an earlier delivery of its waybill; \
                if this is another shipment, send it with `precheck=false` (`kumo write --no-precheck`)";
            return Ok(has_content_acceptance(&operation).then(|| advice.to_owned()));
        }
        resolve_operation_names(&node, &mut operation)?;
        Ok(describe_shortage(
            &node.read_view(ViewKind::Latest)?,
            &operation,
        ))
    };
    cost.run(explain).await.ok().flatten()
}

/// `lines` has the line number of each operation of an NDJSON body.
fn convert_write_error(error: NodeError, lines: &[usize]) -> ApiError {
    let cause = match &error {
        NodeError::Request(RequestError::EarlierAttemptPossible(cause)) => Some(&**cause),
        NodeError::Request(cause) => Some(cause),
        _ => None,
    };
    let line = match cause {
        Some(
            RequestError::Rejected { index, .. }
            | RequestError::EntryTooLarge { index, .. }
            | RequestError::RowsTooLarge { index },
        ) => lines.get(*index).copied(),
        _ => None,
    };
    ApiError::from(error).with_line(line)
}

pub async fn respond_with_receipts(
    reader: ViewReader,
    saved: SavedEntries,
    is_ndjson: bool,
) -> ApiResult {
    let cost = Cost::for_write(
        saved.entry_count > MAX_LIGHT_RECEIPT_COUNT || reader.is_receipt_slow(saved.first),
    );
    let response = match is_ndjson {
        true => respond_from_view(reader, cost, move |reader| read_receipts(reader, saved)).await,
        false => {
            respond_from_view(reader, cost, move |reader| {
                Ok(Receipt::from(read_own_receipt(reader, saved.first)?))
            })
            .await
        }
    };
    let mut response = response.map_err(ApiError::mark_saved)?;
    if saved.is_retry {
        response
            .headers_mut()
            .insert(REPLAY_HEADER, HeaderValue::from_static("true"));
    }
    Ok(response)
}

/// Fails if `saved` answers a retry while the node refuses reads. Its view may then be older than a receipt that it has sent.
pub fn check_replay(node: &Node, saved: SavedEntries) -> ApiResult<()> {
    if saved.is_retry && node.read_view(ViewKind::Confirmed).is_err() {
        let message = format!(
            "entry {} is saved, but this node is catching up; retry with the same key for its receipt",
            saved.first
        );
        return Err(ApiError::catching_up(message).mark_possibly_saved());
    }
    Ok(())
}

/// Returns a view with the entries `saved`, after waiting up to `timeout` as `wait` says.
pub async fn wait_for_saved_entries(
    node: &Node,
    saved: SavedEntries,
    wait: Option<Wait>,
    timeout: Duration,
) -> ApiResult<ViewReader> {
    let (first, last) = (saved.first, saved.last());
    if let Some(Wait::Decided) = wait {
        (node.wait_until_decided(first.log, first.index..last.index + 1, timeout)).await;
    }
    let confirmation_timeout = matches!(wait, Some(Wait::Confirmed)).then_some(timeout);
    wait_for_saved_entry(node, last, confirmation_timeout).await
}

/// Returns a view with this node's durable entry `id`, after waiting up to `confirmation_timeout`.
///
/// Unlike a read, this also uses the view of a node that is catching up, since it accepts writes.
pub async fn wait_for_saved_entry(
    node: &Node,
    id: EntryId,
    confirmation_timeout: Option<Duration>,
) -> ApiResult<ViewReader> {
    let read_latest = || node.read_stored_view(ViewKind::Latest);
    if let Some(reader) = read_latest() {
        check_attachment(&reader, id).map_err(|error| ApiError::from(error).mark_saved())?;
    }
    if let Some(timeout) = confirmation_timeout {
        let _demand = node.demand_confirmation(id);
        node.wait_until(timeout, || {
            read_latest().filter(|reader| is_settled(reader, id))
        })
        .await;
    }
    // After a restart, a retry can precede the view that has the first attempt's entry.
    let reader = node.wait_until(DEFAULT_TIMEOUT, || {
        read_latest()
            .filter(|reader| reader.get_log_length(&id.log) > id.index || is_settled(reader, id))
    });
    reader.await.ok_or_else(|| {
        ApiError::catching_up(format!(
            "entry {id} is saved, but the view does not have it yet"
        ))
        .mark_possibly_saved()
    })
}

/// Like [`respond_with_receipts`], for a request that needed several writes.
pub async fn respond_with_all_receipts(reader: ViewReader, writes: Vec<SavedEntries>) -> ApiResult {
    let read_all_receipts = move |reader: &ViewReader| {
        let mut receipts = Receipts::default();
        for &saved in &writes {
            receipts.items.extend(read_receipts(reader, saved)?.items);
        }
        Ok(receipts)
    };
    respond_from_view(reader, Cost::Write, read_all_receipts).await
}

fn read_receipts(reader: &ViewReader, saved: SavedEntries) -> ApiResult<Receipts> {
    let receipts = read_own_receipts(reader, saved)?;
    let lengths = Lengths::from(reader);
    let items = receipts.into_iter().map(|receipt| WithLengths {
        body: receipt.into(),
        lengths,
    });
    Ok(Receipts {
        items: items.collect(),
    })
}

/// Returns the current receipt of any member's entry.
#[utoipa::path(get, path = "/v1/operations/{id}", params(("id" = String, Path, description = "`LOG:INDEX`"), ReceiptQuery, ReadQuery),
    responses((status = 200, description = "The receipt", body = inline(WithLengths<Receipt>))))]
pub async fn get_receipt(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    parameters: Parameters<ReceiptQuery>,
) -> ApiResult {
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    let Parameters { read, route, .. } = parameters;
    let mut reader = read.open_view(&state).await?;
    match route.wait {
        _ if is_settled(&reader, id) => {}
        // The confirmed view has no receipt of an entry that is only decided.
        Some(Wait::Decided) if read.view_kind() == ViewKind::Latest => {
            drop(reader);
            let indexes = id.index..id.index.saturating_add(1);
            (state
                .node
                .wait_until_decided(id.log, indexes, read.timeout()))
            .await;
            reader = state.node.read_view(ViewKind::Latest)?;
        }
        Some(_) => {
            drop(reader);
            let _demand = state.node.demand_confirmation(id);
            reader = state
                .node
                .wait_for_view(read.view_kind(), read.timeout(), |reader| {
                    is_settled(reader, id)
                })
                .await?;
        }
        None if is_decided(&reader, id) => {}
        None => state.node.request_decision(id),
    }
    if is_confirmed(&reader, id) {
        // The outcome is part of the confirmed view, which a node refuses while it may differ from the hubs'.
        state.node.read_view(ViewKind::Confirmed)?;
    }
    if reader.get_log_length(&id.log) <= id.index
        && reader.may_lack_own_writes()
        && state.node.get_status().await?.lacks_lost_checkpoints
    {
        return Err(ApiError::catching_up(format!(
            "entry {id} may be in or after a checkpoint that damage has taken; connect this node to a peer, and do not enter the write again"
        )));
    }
    if reader.get_log_length(&id.log) <= id.index
        && !reader.chain().is_log_known(&id.log, 0)
        && state.node.get_status().await?.lacks_own_logs
    {
        return Err(ApiError::catching_up(format!(
            "entry {id} may be in an old log of this node, which it has yet to fetch from a hub"
        )));
    }
    if reader.get_log_length(&id.log) <= id.index && state.node.get_view_status().needs_legacy_rows
    {
        return Err(ApiError::catching_up(format!(
            "entry {id} may follow the checkpoint at which this node's view has stopped; see `kumo status`"
        )));
    }
    let cost = Cost::heavy_if(reader.is_receipt_slow(id));
    let own_key = state.node.public_key();
    respond_from_view(reader, cost, move |reader| {
        Ok(Receipt::from(read_receipt(reader, id, own_key)?))
    })
    .await
}
