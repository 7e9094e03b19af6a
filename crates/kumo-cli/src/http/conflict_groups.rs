//! Groups of conflicts, and the actions that close a whole group.

use axum::body::Body;
use axum::extract::State;
use kumo_ledger::query::{self, ConflictGroupItem, GroupAction, GroupError};
use kumo_log::EntryId;
use kumo_node::WriteOptions;
use kumo_view::ViewKind;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::ledger::respond_with_page;
use super::lengths::Lengths;
use super::limits::MAX_JSON_BYTES;
use super::names::filter_by_names;
use super::operations::{
    Receipts, Wait, adapt_to_view, respond_with_receipts, wait_for_saved_entry,
};
use super::read::{Cost, List, WithLengths};
use super::request::{PageQuery, Parameters, PathParameter, ReadQuery, parse_json};
use super::search::{Searchable, search_list};
use super::state::ApiState;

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
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActionQuery {
    /// Also waits for confirmation. After `timeout_ms` the receipts are still a 200, and `tentative`.
    #[param(inline)]
    wait: Option<Wait>,
}

/// What history records with the action.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupAnnotations {
    note: Option<String>,
    operator: Option<String>,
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
    parameters: Parameters<GroupFilter>,
) -> ApiResult {
    respond_with_page(&state, parameters, true, |rows, filter, request| {
        search_list(filter.search.as_deref(), request, |request| {
            filter_by_names([&filter.writer, &filter.site], |[writer, site]| {
                query::list_conflict_groups(rows, rows.rules_version(), writer, site, request)
            })
        })
    })
    .await
}

/// Records the goods that the conflicts of a group moved, and closes them.
///
/// Groups can be corrected in any order, and on several nodes: the goods count once.
#[utoipa::path(post, path = "/v1/conflict-groups/{id}/correct",
    params(("id" = String, Path, description = "Any conflict of the group"), ActionQuery,
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 30,000.")),
    request_body = Option<GroupAnnotations>,
    responses((status = 200, description = "The receipts; none if the conflict is not open", body = inline(WithLengths<Receipts>))))]
pub async fn correct_group(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    close_group(&state, &id, GroupAction::Correct, parameters, body).await
}

/// Closes the conflicts of a group, and changes no stock.
#[utoipa::path(post, path = "/v1/conflict-groups/{id}/resolve",
    params(("id" = String, Path, description = "Any conflict of the group"), ActionQuery,
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 30,000.")),
    request_body = Option<GroupAnnotations>,
    responses((status = 200, description = "The receipts; none if the conflict is not open", body = inline(WithLengths<Receipts>))))]
pub async fn resolve_group(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    close_group(&state, &id, GroupAction::Resolve, parameters, body).await
}

async fn close_group(
    state: &ApiState,
    id: &str,
    action: GroupAction,
    parameters: Parameters<ActionQuery>,
    body: Body,
) -> ApiResult {
    let GroupAnnotations { note, operator } =
        match state.bodies.read_body(body, MAX_JSON_BYTES).await? {
            body if body.is_empty() => GroupAnnotations::default(),
            body => parse_json::<Option<_>>(&body)?.unwrap_or_default(),
        };
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    let (node, reader) = (state.node.clone(), state.node.read_view(ViewKind::Latest)?);
    if reader.get_log_length(&id.log) <= id.index {
        return Err(kumo_node::NodeError::UnknownEntry(id).into());
    }
    let lengths = Lengths::from(&reader);
    let build_operations = move || {
        let mut operations = query::build_group_operations(
            &reader,
            id,
            action,
            note.as_deref(),
            operator.as_deref(),
        )?;
        for operation in &mut operations {
            adapt_to_view(&node, operation)?;
        }
        Ok(operations)
    };
    let operations = Cost::Heavy.run(build_operations).await?;
    if operations.is_empty() {
        return lengths.respond(Receipts::default());
    }
    let options = WriteOptions {
        precheck: true,
        idempotency: None,
    };
    let saved = state.node.write_operations(operations, options).await?;
    let timeout = parameters.route.wait.map(|_| parameters.read.timeout());
    let reader = wait_for_saved_entry(&state.node, saved.last(), timeout).await?;
    respond_with_receipts(reader, saved, true).await
}
