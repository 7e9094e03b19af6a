//! The routes of the stock card and of history.

use axum::extract::State;
use kumo_ledger::names::clean_name;
use kumo_ledger::query::Page;
use kumo_node::Node;
use kumo_view::ViewReader;
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::IntoParams;

use super::card::{CardLine, CardSearch};
use super::page::PartialPage;
use super::search::Search;
use super::unmarked::{UnmarkedEntry, UnmarkedSearch};
use super::writer::WriterSearch;
use crate::entry_json::HistoryItem;
use crate::error::{ApiError, ApiResult};
use crate::history::respond_with_history;
use crate::lengths::Lengths;
use crate::names::resolve_member_name;
use crate::read::List;
use crate::request::{PageQuery, Parameters, ReadQuery};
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
    let read_card = |[site, item]: [String; 2]| {
        let search = CardSearch {
            site,
            item,
            skipped_count,
            limit: page.limit(),
        };
        read_page(&state.node, &reader, Search::Card(search))
    };
    // As in other lists, the names as they are spelled take precedence over their clean forms.
    let names = [route.site, route.item];
    let clean_names = names.each_ref().map(|name| clean_name(name).into_owned());
    let mut lines = read_card(names.clone()).await?;
    if lines.items.is_empty() && clean_names != names {
        lines = read_card(clean_names).await?;
    }
    Lengths::from(&reader).respond(lines)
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
        true => Search::DescendingWriter(WriterSearch {
            keys,
            start: page.parse_numeric_cursor()?.unwrap_or(u64::MAX),
            limit,
        }),
        false => Search::Writer(WriterSearch { keys, start, limit }),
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
    let search = Search::Unmarked(UnmarkedSearch {
        site: (route.site.filter(|site| !site.is_empty()))
            .map(|site| clean_name(&site).into_owned()),
        start: page.get_start(None)?,
        limit: page.limit(),
    });
    let reader = read.open_view(&state).await?;
    // An offline 0.1.0 device's import can follow a rules upgrade in the order, so the search covers all of it.
    Lengths::from(&reader).respond(match reader.chain().membership().get_rules_version_at(0) {
        ..2 => read_page(&state.node, &reader, search).await?,
        _ => PartialPage::default().into(),
    })
}

async fn read_page(
    node: &Node,
    reader: &ViewReader,
    search: Search,
) -> ApiResult<Page<Box<RawValue>>> {
    let page = search.read_page(node, reader).await;
    page.map(Page::from)
        .map_err(|error| error.with_lengths(reader.into()))
}
