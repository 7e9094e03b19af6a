//! Groups of conflicts, and the actions that close a whole group.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use kumo_ledger::audit::MissedReceipts;
use kumo_ledger::query::{
    self, ConflictGroupItem, ConflictItem, GroupAction, GroupError, GroupRequest,
};
use kumo_ledger::reason::{CONDITION_FAILED, NOT_FOUND};
use kumo_ledger::rows::DecisionRow;
use kumo_log::batch::MAX_BATCH_BYTES;
use kumo_log::{EntryId, Hash, codec};
use kumo_node::{Idempotency, Node, NodeError, RequestError, SavedEntries, WriteOptions};
use kumo_view::{Rows, ViewKind, ViewReader};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::accounts::Account;
use super::audit::read_page;
use super::error::{ApiError, ApiResult};
use super::error_codes::is_unsaved_key;
use super::lengths::Lengths;
use super::limits::{DEFAULT_TIMEOUT, MAX_JSON_BYTES};
use super::names::filter_by_names;
use super::operations::{
    Receipts, Wait, adapt_to_view, check_replay, hash_idempotency_key, respond_with_all_receipts,
    respond_with_receipts, wait_for_saved_entries,
};
use super::read::{Cost, List, WithLengths, respond_from_view};
use super::request::{PageQuery, Parameters, PathParameter, ReadQuery, parse_json};
use super::search::{Searchable, search_list};
use super::state::ApiState;
use super::supervision::Supervision;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GroupFilter {
    /// Only groups with an operation that the member with this name wrote.
    writer: Option<String>,
    /// Only groups with an operation that names this site.
    site: Option<String>,
    /// Only groups whose writers, sites, goods or tasks contain all these words, in any case.
    search: Option<String>,
    /// With `true`, each item has its `instance`.
    #[serde(default)]
    instances: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActionQuery {
    /// Also waits for confirmation. After `timeout_ms` the receipts are still a 200, and `tentative`.
    #[param(inline)]
    wait: Option<Wait>,
    /// The supervisor who approves a clerk's write-off or override, with the header `Supervisor-Pin`.
    supervisor: Option<String>,
}

/// What history records with the action, and its precondition.
#[derive(Clone, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupAnnotations {
    note: Option<String>,
    operator: Option<String>,
    /// The listed `instance`. If the group has other conflicts by now, the action is a 409 `condition_failed`.
    instance: Option<u64>,
}

impl Searchable for ConflictGroupItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        self.writers.iter().for_each(|writer| visit(writer));
        for change in &self.changes {
            [&change.site, &change.item, &change.lot]
                .into_iter()
                .for_each(|text| visit(text));
        }
        for conflict in &self.conflicts {
            for goods in &conflict.goods {
                let sites = goods.from.iter().chain(&goods.to);
                sites
                    .chain([&goods.item, &goods.lot])
                    .for_each(|text| visit(text));
            }
            for task in &conflict.tasks {
                visit(task.title.as_ref().unwrap_or(&task.task));
            }
        }
    }
}

impl From<GroupError> for ApiError {
    fn from(error: GroupError) -> Self {
        match error {
            GroupError::InvalidAnnotation(error) => error.into(),
            GroupError::View(error) => error.into(),
        }
    }
}

/// Lists the unresolved conflicts, grouped under their cause, with what correcting each group would do.
#[utoipa::path(get, path = "/v1/conflict-groups", params(GroupFilter, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<ConflictGroupItem>))))]
pub async fn list_conflict_groups(
    State(state): State<ApiState>,
    Parameters {
        read,
        page,
        route: filter,
    }: Parameters<GroupFilter>,
) -> ApiResult {
    let reader = read.open_view(&state).await?;
    let lengths = Lengths::from(&reader);
    let list_groups = move |reader: &ViewReader, missed_receipts: &MissedReceipts| {
        let request = query::PageRequest {
            after: page.after.as_deref(),
            limit: page.limit(),
        };
        let mut page = search_list(filter.search.as_deref(), request, |request| {
            filter_by_names(
                [&filter.writer, &filter.site],
                request,
                |[writer, site], request| {
                    query::list_conflict_groups(reader, writer, site, request, missed_receipts)
                },
            )
        })?;
        for group in &mut page.items {
            group.instance = group.instance.filter(|_| filter.instances);
            group.truncate_changes();
        }
        lengths.respond(page)
    };
    // Without a hub's answer, the page marks the groups that need one.
    let result = run_with_missed_receipts(&state.node, &reader, list_groups).await;
    Ok(result.map_err(|error| error.with_lengths(lengths))?.0)
}

/// Repeats `work` until it has all the pruned receipts that it needs. If no hub sends them, it returns the last result
/// with that error.
async fn run_with_missed_receipts<T: Send + 'static>(
    node: &Node,
    reader: &ViewReader,
    work: impl Fn(&ViewReader, &MissedReceipts) -> ApiResult<T> + Send + Sync + 'static,
) -> ApiResult<(T, Option<ApiError>)> {
    let (work, mut receipts) = (Arc::new(work), MissedReceipts::default());
    loop {
        let (work, rows) = (work.clone(), reader.clone());
        let (output, search) = Cost::Heavy
            .run(move || Ok((work(&rows, &receipts)?, receipts)))
            .await?;
        if search.is_complete() {
            return Ok((output, None));
        }
        receipts = match read_page(node, reader, search).await {
            Ok(receipts) => receipts,
            Err(error) => return Ok((output, Some(error))),
        };
    }
}

/// Lists every conflict of a group by id. A `conflict.correct` or `conflict.resolve` decides one of them alone.
#[utoipa::path(get, path = "/v1/conflict-groups/{id}/conflicts",
    params(("id" = String, Path, description = "Any conflict of the group"), ReadQuery, PageQuery),
    responses((status = 200, description = "One page; empty if the conflict is not open", body = inline(List<ConflictItem>))))]
pub async fn list_group_conflicts(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    Parameters { read, page, .. }: Parameters,
) -> ApiResult {
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    respond_from_view(read.open_view(&state).await?, Cost::Heavy, move |reader| {
        let request = query::PageRequest {
            after: page.after.as_deref(),
            limit: page.limit(),
        };
        Ok(query::list_group_conflicts(reader, id, request)?)
    })
    .await
}

/// Records the goods that the conflicts of a group moved, and closes them.
///
/// Groups can be corrected in any order, and on several nodes: the goods count once.
#[utoipa::path(post, path = "/v1/conflict-groups/{id}/correct",
    params(("id" = String, Path, description = "Any conflict of the group"), ActionQuery,
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 30,000."),
        ("Supervisor-Pin" = Option<String>, Header, nullable = false, description = "The PIN of `supervisor`."),
        ("Idempotency-Key" = Option<String>, Header, nullable = false, description = "A retry with the same key returns the first receipts and saves nothing.")),
    request_body = Option<GroupAnnotations>,
    responses((status = 200, description = "The receipts; none if the conflict is not open", body = inline(WithLengths<Receipts>))))]
pub async fn correct_group(
    State(state): State<ApiState>,
    axum::Extension(account): axum::Extension<Account>,
    PathParameter(id): PathParameter,
    headers: HeaderMap,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    close_group(
        &state,
        account,
        &id,
        GroupAction::Correct,
        headers,
        parameters,
        body,
    )
    .await
}

/// Closes the conflicts of a group, and changes no stock.
#[utoipa::path(post, path = "/v1/conflict-groups/{id}/resolve",
    params(("id" = String, Path, description = "Any conflict of the group"), ActionQuery,
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 30,000."),
        ("Supervisor-Pin" = Option<String>, Header, nullable = false, description = "The PIN of `supervisor`."),
        ("Idempotency-Key" = Option<String>, Header, nullable = false, description = "A retry with the same key returns the first receipts and saves nothing.")),
    request_body = Option<GroupAnnotations>,
    responses((status = 200, description = "The receipts; none if the conflict is not open", body = inline(WithLengths<Receipts>))))]
pub async fn resolve_group(
    State(state): State<ApiState>,
    axum::Extension(account): axum::Extension<Account>,
    PathParameter(id): PathParameter,
    headers: HeaderMap,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    close_group(
        &state,
        account,
        &id,
        GroupAction::Resolve,
        headers,
        parameters,
        body,
    )
    .await
}

async fn close_group(
    state: &ApiState,
    account: Account,
    id: &str,
    action: GroupAction,
    headers: HeaderMap,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    let fields: GroupAnnotations = match state.bodies.read_body(body, MAX_JSON_BYTES).await? {
        body if body.is_empty() => GroupAnnotations::default(),
        body => parse_json::<Option<_>>(&body)?.unwrap_or_default(),
    };
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    let request = (
        id,
        action == GroupAction::Correct,
        &fields.note,
        &fields.operator,
        fields.instance,
    );
    let idempotency = hash_idempotency_key(&headers)?.map(|key| Idempotency {
        key,
        body: Hash::compute(
            "kumo idempotency group action 1",
            &[&codec::encode(&request)],
        ),
    });
    let mut supervision = Supervision::new(
        state,
        account,
        parameters.route.supervisor.as_deref(),
        &headers,
    )?;
    let has_saved_part = has_saved_part(&state.node, idempotency).await;
    let (mut writes, mut refused_attempt) = (Vec::new(), None);
    let saved = loop {
        let reader = state.node.read_view(ViewKind::Latest)?;
        // A device forgets a retired log, and keeps its conflicts.
        if reader.chain().is_log_known(&id.log, 0) && reader.get_log_length(&id.log) <= id.index {
            return Err(NodeError::UnknownEntry(id).into());
        }
        let is_decided = reader.get(&DecisionRow::encode_key(id))?.is_some();
        let pruned_error = reader.check_entry_known(id).err().filter(|_| !is_decided);
        let (lengths, digest) = (Lengths::from(&reader), reader.digest());
        let (node, fields) = (state.node.clone(), fields.clone());
        let (operations, hub_error) =
            run_with_missed_receipts(&state.node, &reader, move |reader, missed_receipts| {
                build_operations(&node, reader, id, action, &fields, missed_receipts)
            })
            .await?;
        let operations = operations.filter(|_| hub_error.is_none());
        // The order of corrections can split the remaining conflicts into several groups.
        let operations = operations.filter(|_| !has_saved_part || action == GroupAction::Resolve);
        let has_changed = operations.is_none();
        let operations = operations.unwrap_or_default();
        // The view has changed, but not this group.
        if let Some((_, error)) = refused_attempt.take_if(|(refused, _)| *refused == operations) {
            return Err(ApiError::from(error));
        }
        let options = WriteOptions {
            precheck: true,
            idempotency,
        };
        let mut checked_operations = operations.clone();
        let refusal = (supervision
            .check_entries(&mut checked_operations, options.precheck)
            .await)
            .err();
        if refusal.is_some() {
            checked_operations.clear();
        }
        // A write without operations only looks up the idempotency key.
        let result = write_in_parts(&state.node, &checked_operations, options, &mut writes).await;
        if writes.is_empty() {
            supervision.record_result(&result).await;
        }
        supervision.release_permit();
        if let (Err(lookup), Some(refusal)) = (&result, refusal)
            && is_unsaved_key(lookup)
        {
            return Err(refusal.with_doubt_of(lookup));
        }
        match result {
            Err(error) if !writes.is_empty() => return Err(ApiError::from(error).mark_saved()),
            Err(error) if is_unsaved_key(&error) && has_saved_part => {
                let message = "an earlier attempt closed only part of the group; list the groups for its remaining conflicts";
                let error = ApiError::new(StatusCode::CONFLICT, CONDITION_FAILED.name(), message);
                return Err(error.mark_possibly_saved());
            }
            Err(lookup) if is_unsaved_key(&lookup) && has_changed => {
                if let Some(error) = hub_error {
                    return Err(error.with_doubt_of(&lookup));
                }
                let message = "the group's conflicts have changed since they were listed; check the new preview";
                let error = ApiError::new(StatusCode::CONFLICT, CONDITION_FAILED.name(), message);
                return Err(error.with_doubt_of(&lookup));
            }
            // The group's state answers this request, whether or not a lost attempt has closed it.
            Err(error) if is_unsaved_key(&error) => {
                return match pruned_error {
                    Some(pruned) => Err(ApiError::from(pruned).with_doubt_of(&error)),
                    None => lengths.respond(Receipts::default()),
                };
            }
            // A concurrent entry has closed one of the conflicts.
            Err(
                error @ NodeError::Request(RequestError::Rejected {
                    reason: NOT_FOUND, ..
                }),
            ) if has_view_changed(&state.node, digest).await? => {
                refused_attempt = Some((operations, error))
            }
            result => break result?,
        }
    };
    let (wait, timeout) = (parameters.route.wait, parameters.read.timeout());
    check_replay(&state.node, saved)?;
    let reader = wait_for_saved_entries(&state.node, saved, wait, timeout).await?;
    if writes.is_empty() {
        return respond_with_receipts(reader, saved, true).await;
    }
    writes.push(saved);
    respond_with_all_receipts(reader, writes)
        .await
        .map_err(ApiError::mark_saved)
}

/// Derives the key of the first of several writes from that of their request.
fn derive_part_key(Idempotency { key, body }: Idempotency) -> Idempotency {
    let key = Hash::compute("kumo idempotency group part 1", &[&key.0, &body.0]);
    Idempotency { key, body }
}

/// Whether a request with `idempotency` has saved the first of several writes.
async fn has_saved_part(node: &Node, idempotency: Option<Idempotency>) -> bool {
    let options = WriteOptions {
        precheck: true,
        idempotency: idempotency.map(derive_part_key),
    };
    idempotency.is_some() && node.write_operations(Vec::new(), options).await.is_ok()
}

/// Saves `operations` in as few writes as their size permits, and adds all but the last to `earlier_writes`.
///
/// Only the last has the idempotency key, so that a replayed response proves that all are saved.
async fn write_in_parts(
    node: &Node,
    mut operations: &[Vec<u8>],
    options: WriteOptions,
    earlier_writes: &mut Vec<SavedEntries>,
) -> Result<SavedEntries, NodeError> {
    loop {
        match node.write_operations(operations.to_vec(), options).await {
            Err(NodeError::Request(RequestError::EntryTooLarge {
                index: index @ 2..,
                byte_count,
            })) if byte_count > MAX_BATCH_BYTES => {
                // One entry less leaves room for new heads.
                let (part, rest) = operations.split_at(index - 1);
                let write_part = |idempotency| {
                    node.write_operations(
                        part.to_vec(),
                        WriteOptions {
                            idempotency,
                            ..options
                        },
                    )
                };
                let mut saved = write_part(options.idempotency.map(derive_part_key)).await?;
                if saved.is_retry {
                    // An earlier part has the key.
                    saved = write_part(None).await?;
                }
                earlier_writes.push(saved);
                operations = rest;
            }
            result => return result,
        }
    }
}

/// Waits for a view other than `digest`. A write is checked against entries that become visible only once durable.
async fn has_view_changed(node: &Node, digest: kumo_view::Digest) -> ApiResult<bool> {
    let is_changed = |reader: &ViewReader| reader.digest() != digest;
    Ok(is_changed(
        &node
            .wait_for_view(ViewKind::Latest, DEFAULT_TIMEOUT, is_changed)
            .await?,
    ))
}

/// Returns the operations that close the group of `id`, or `None` if it is not the expected instance.
fn build_operations(
    node: &Node,
    reader: &ViewReader,
    id: EntryId,
    action: GroupAction,
    fields: &GroupAnnotations,
    missed_receipts: &MissedReceipts,
) -> ApiResult<Option<Vec<Vec<u8>>>> {
    let request = GroupRequest {
        id,
        action,
        instance: fields.instance,
        note: fields.note.as_deref(),
        operator: fields.operator.as_deref(),
    };
    let mut operations = query::build_group_operations(reader, request, missed_receipts)?;
    for operation in operations.iter_mut().flatten() {
        adapt_to_view(node, operation)?;
    }
    Ok(operations)
}
