//! Reads that search history.

use axum::extract::State;
use kumo_ledger::audit::{
    self, CardLine, CardSearch, PeriodItem, PeriodSearch, SubjectItem, UnmarkedEntry,
    UnmarkedSearch, WriterSearch,
};
use kumo_ledger::names::clean_name;
use kumo_ledger::query::{Page, PageRequest};
use kumo_log::EntryId;
use kumo_node::{Node, NodeError};
use kumo_view::{HistorySearch, ViewError, ViewReader};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::entry_schema::HistoryItem;
use crate::error::{ApiError, ApiResult};
use crate::history::{explain_history_error, respond_with_history};
use crate::lengths::Lengths;
use crate::limits::MAX_SUBJECT_ID_COUNT;
use crate::names::resolve_member_name;
use crate::read::{List, respond_from_scan};
use crate::request::{PageQuery, Parameters, PathParameter, ReadQuery, deserialize_from_text};
use crate::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CardQuery {
    site: String,
    item: String,
}

/// Lists every change of one item at one site, with running balances.
///
/// A device that has pruned its history asks a hub. It is a 410 `pruned` if none answers.
#[utoipa::path(get, path = "/v1/stock-card", params(CardQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<CardLine>))))]
pub async fn list_card_lines(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<CardQuery>,
) -> ApiResult {
    let skipped_count = page.parse_numeric_cursor()?.unwrap_or(0);
    let reader = read.open_view(&state).await?;
    let build_search = |[site, item]: [String; 2]| {
        Ok(CardSearch {
            site,
            item,
            skipped_count,
            limit: page.limit(),
        })
    };
    search_by_names(&state.node, &reader, [route.site, route.item], build_search).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PeriodQuery {
    /// Only this site.
    site: Option<String>,
    /// The start of the period, in RFC 3339. The default precedes every entry.
    #[serde(default, deserialize_with = "deserialize_from_text")]
    #[param(value_type = Option<String>)]
    from: Option<jiff::Timestamp>,
    /// Its exclusive end. The default follows every entry.
    #[serde(default, deserialize_with = "deserialize_from_text")]
    #[param(value_type = Option<String>)]
    to: Option<jiff::Timestamp>,
}

/// Lists by site and item the balances at two times, and the changes between them.
///
/// A device that has pruned its history asks a hub. It is a 410 `pruned` if none answers.
#[utoipa::path(get, path = "/v1/reports/period", params(PeriodQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<PeriodItem>))))]
pub async fn list_period_totals(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<PeriodQuery>,
) -> ApiResult {
    if let Some((from, to)) = route.from.zip(route.to).filter(|(from, to)| from > to) {
        return Err(ApiError::bad_request(format!(
            "parameter `from` is {from}, which is after `to`, {to}"
        )));
    }
    let times_ms = route.from.map_or(i64::MIN, |time| time.as_millisecond())
        ..route.to.map_or(i64::MAX, |time| time.as_millisecond());
    let request = PageRequest {
        after: page.after.as_deref(),
        limit: page.limit(),
    };
    let build_search = |[site]: [String; 1]| {
        Ok(PeriodSearch::new(
            Some(site).filter(|site| !site.is_empty()),
            times_ms.clone(),
            request,
        )?)
    };
    let reader = read.open_view(&state).await?;
    search_by_names(
        &state.node,
        &reader,
        [route.site.unwrap_or_default()],
        build_search,
    )
    .await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The first position, from 0. `after` takes precedence.
    from: Option<u64>,
    /// Only the entries of the present or removed member with this name or public key.
    writer: Option<String>,
    /// With `true`, the newest entry is first. It needs `writer`, and excludes `from`.
    #[serde(default)]
    descending: bool,
}

/// Lists the entries of the order. It is a 410 `pruned` where the node no longer has them.
///
/// With `writer`, a device that has pruned its history asks a hub.
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HistoryItem>))))]
pub async fn list_history(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<HistoryQuery>,
) -> ApiResult {
    if route.descending
        && (route.from.is_some() || route.writer.as_ref().is_none_or(String::is_empty))
    {
        return Err(ApiError::bad_request(
            "parameter `descending` needs `writer`, and excludes `from`",
        ));
    }
    let (start, limit) = (page.get_start(route.from)?, page.limit());
    let reader = read.open_view(&state).await?;
    let Some(writer) = route.writer.filter(|writer| !writer.is_empty()) else {
        return respond_with_history(state, reader, start, limit).await;
    };
    let (lengths, name) = (
        Lengths::from(&reader),
        resolve_member_name(&state.node, &writer),
    );
    let keys: Vec<_> = (reader.chain().membership().all_members())
        .filter(|member| {
            [&name, &writer].contains(&&member.name) || writer.parse().ok() == Some(member.key)
        })
        .map(|member| member.key)
        .collect();
    if keys.is_empty() {
        let message =
            format!("parameter `writer` is {writer:?}, which is no present or removed member");
        return Err(ApiError::not_found(message).with_lengths(lengths));
    }
    let search = match route.descending {
        true => WriterSearch::new_descending(
            keys,
            page.parse_numeric_cursor()?.unwrap_or(u64::MAX),
            limit,
        ),
        false => WriterSearch::new_ascending(keys, start, limit),
    };
    lengths.respond(read_page(&state.node, &reader, search).await?)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UnmarkedQuery {
    /// Only receipts at this site.
    site: Option<String>,
}

/// Lists the entries that may be an import of stock by release 0.1.0.
///
/// The list is empty if a later release created the database. A device that has pruned its history asks a hub.
#[utoipa::path(get, path = "/v1/unmarked-receipts", params(UnmarkedQuery, ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<UnmarkedEntry>))))]
pub async fn list_unmarked_receipts(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<UnmarkedQuery>,
) -> ApiResult {
    let search = UnmarkedSearch {
        site: (route.site.filter(|site| !site.is_empty()))
            .map(|site| clean_name(&site).into_owned()),
        start: page.get_start(None)?,
        limit: page.limit(),
    };
    let reader = read.open_view(&state).await?;
    Lengths::from(&reader).respond(read_page(&state.node, &reader, search).await?)
}

/// Lists the entries that competed with a conflict, nearest first.
///
/// They are the applied operations of other logs that use the same stock, task or key, are ordered
/// before it, and were not yet confirmed on its writer. A page that has an item ends after 200,000 entries,
/// or where the node has pruned its history. A page that starts there is a 410 `pruned`.
#[utoipa::path(get, path = "/v1/conflicts/{id}/competitors", params(("id" = String, Path, description = "`LOG:INDEX`"), ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<HistoryItem>))))]
pub async fn list_competitors(
    State(state): State<ApiState>,
    PathParameter(id): PathParameter,
    Parameters { read, page, .. }: Parameters,
) -> ApiResult {
    let id: EntryId = id.parse().map_err(ApiError::not_found)?;
    let own_key = state.node.public_key();
    let cursor = page.parse_numeric_cursor()?;
    respond_from_scan(
        &state.node.clone(),
        read.open_view(&state).await?,
        move |context| {
            let reader = context.reader;
            let position = kumo_node::read_receipt(reader, id, own_key)?.position;
            let conflict = reader.read_history(position, 1)?.remove(0);
            let last_seen_header = conflict
                .entry()
                .checkpoint_count
                .checked_sub(1)
                .map(|index| state.node.read_checkpoint(index));
            let seen_length = last_seen_header
                .and_then(Result::ok)
                .map_or(0, |checkpoint| checkpoint.confirmed_length);
            let positions = seen_length..position.min(cursor.unwrap_or(position));
            audit::list_competitors(&conflict, positions, page.limit(), context)
                .map_err(|error| explain_history_error(&state.node, error))
        },
    )
    .await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubjectQuery {
    /// Up to 100 entry ids, separated by commas.
    ids: String,
}

/// Lists the earlier operations that entries refer to only by a name or an id, so that a page can describe them.
#[utoipa::path(get, path = "/v1/subjects", params(SubjectQuery, ReadQuery),
    responses((status = 200, description = "One item for each id", body = inline(List<SubjectItem>))))]
pub async fn list_subjects(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<SubjectQuery>,
) -> ApiResult {
    let ids: Result<Vec<EntryId>, _> = route.ids.split_terminator(',').map(str::parse).collect();
    let ids = ids.map_err(|error| ApiError::bad_request(format!("parameter `ids`: {error}")))?;
    if ids.len() > MAX_SUBJECT_ID_COUNT {
        return Err(ApiError::bad_request(format!(
            "parameter `ids` has {} ids; expected at most {MAX_SUBJECT_ID_COUNT}",
            ids.len()
        )));
    }
    respond_from_scan(&state.node, read.open_view(&state).await?, move |context| {
        Ok(Page {
            items: audit::list_subjects(&ids, context)?,
            next: None,
        })
    })
    .await
}

/// As in other lists, the `names` as they are spelled take precedence over their clean forms.
async fn search_by_names<
    const N: usize,
    T: serde::Serialize,
    S: HistorySearch<Output = Page<T>>,
>(
    node: &Node,
    reader: &ViewReader,
    names: [String; N],
    build_search: impl Fn([String; N]) -> ApiResult<S>,
) -> ApiResult {
    let clean_names = names.each_ref().map(|name| clean_name(name).into_owned());
    let mut page = read_page(node, reader, build_search(names.clone())?).await?;
    if page.items.is_empty() && clean_names != names {
        page = read_page(node, reader, build_search(clean_names)?).await?;
    }
    Lengths::from(reader).respond(page)
}

pub async fn read_page<S: HistorySearch>(
    node: &Node,
    reader: &ViewReader,
    search: S,
) -> ApiResult<S::Output> {
    let convert_error = |error| match error {
        NodeError::View(error @ ViewError::Pruned(_)) => explain_history_error(node, error)
            .with_detail(Some("no hub answered: this needs a link to one".to_owned())),
        error => error.into(),
    };
    (node.search_history(reader, search).await)
        .map_err(|error| convert_error(error).with_lengths(reader.into()))
}
