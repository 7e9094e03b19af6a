//! Reads that combine several searches of history: a site's report, a recall, all cards, and the draft of an amendment.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use jiff::{SignedDuration, Timestamp};
use kumo_chain::Role;
use kumo_documents::amendment::{Amendment, AmendmentDraft, AmendmentRequest};
use kumo_documents::collect_items;
use kumo_documents::report::{self, REPORT_COLUMNS, ReportLine};
use kumo_ledger::audit::{
    CardLine, CardSearch, LotOutflows, LotSearch, MovementItem, PeriodItem, PeriodSearch,
    TargetSearch,
};
use kumo_ledger::names::{clean_name, fold_lot};
use kumo_ledger::query::{self, HandoffItem, PageRequest, StockItem};
use kumo_node::{Node, NodeError};
use kumo_view::{HistorySearch, ViewError, ViewKind, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::audit::read_page;
use crate::error::{ApiError, ApiResult};
use crate::fleet::FleetItem;
use crate::imports::convert_document_error;
use crate::lengths::Lengths;
use crate::limits::{MAX_JSON_BYTES, MAX_PAGE_LIMIT};
use crate::read::{Cost, List, WithLengths, respond_from_scan, respond_from_view};
use crate::request::{PageQuery, Parameters, ReadQuery, deserialize_from_text, parse_json};
use crate::state::ApiState;

pub const DEFAULT_REPORT_DURATION: SignedDuration = SignedDuration::from_hours(30 * 24);
/// How long a recall waits for a view that lacks confirmed entries.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SiteReportQuery {
    site: String,
    /// The start of the period, in RFC 3339. The default is 30 days before its end.
    #[serde(default, deserialize_with = "deserialize_from_text")]
    #[param(value_type = Option<String>)]
    from: Option<Timestamp>,
    /// Its exclusive end. The default includes every entry.
    #[serde(default, deserialize_with = "deserialize_from_text")]
    #[param(value_type = Option<String>)]
    to: Option<Timestamp>,
    /// With `true`, the response is a CSV file of the items.
    #[serde(default)]
    csv: bool,
}

/// The report of one site for a period.
#[derive(Serialize, ToSchema)]
pub struct SiteReport {
    items: Vec<ReportLine>,
    /// An SVG chart of the items that run out first. It is null if nothing was issued.
    chart: Option<String>,
    /// The writers of the site that this node has not been in contact with since the period's end, or whose announced
    /// entries it lacks. Those without roles were removed after the period's start.
    unsynchronized_writers: Vec<FleetItem>,
    /// The site's open conflicts with goods, which the totals omit.
    open_conflict_count: usize,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RecallQuery {
    item: String,
    /// The lot, which may be empty.
    #[serde(default)]
    lot: String,
}

/// Where a lot is, and who got it.
#[derive(Default, Serialize, ToSchema)]
pub struct Recall {
    stock: Vec<StockItem>,
    in_transit: Vec<HandoffItem>,
    #[serde(flatten)]
    outflows: LotOutflows,
}

/// Returns a site's totals for a period, with days of cover and the writers whose work may be missing.
#[utoipa::path(get, path = "/v1/reports/site", params(SiteReportQuery, ReadQuery),
    responses((status = 200, description = "The report",
        content((inline(WithLengths<SiteReport>) = "application/json"), (String = "text/csv")))))]
pub async fn get_site_report(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<SiteReportQuery>,
) -> ApiResult {
    let now = state.read_time();
    let end = route.to.map_or(now, |to| to.min(now));
    let start = route
        .from
        .unwrap_or_else(|| end.checked_sub(DEFAULT_REPORT_DURATION).unwrap_or(end));
    if let Some(to) = route.to.filter(|&to| start > to) {
        return Err(ApiError::bad_request(format!(
            "parameter `from` is {start}, which is after `to`, {to}"
        )));
    }
    let times_ms = start.as_millisecond()..route.to.map_or(i64::MAX, |time| time.as_millisecond());
    let reader = read.open_view(&state).await?;
    let request = PageRequest {
        after: None,
        limit: 1,
    };
    // Release 0.1.0 stored names as they were sent.
    let mut site = clean_name(&route.site).into_owned();
    if site != route.site
        && !query::list_stock(&reader, Some(&route.site), None, request)?
            .items
            .is_empty()
    {
        site = route.site.clone();
    }
    let totals = read_site_totals(&state.node, &reader, &site, times_ms).await?;
    let (mut fleet, own_key) = (state.node.list_fleet().await?, state.node.public_key());
    fleet.retain(|state| state.member.roles.contains(Role::Writer));
    fleet.extend(
        state
            .node
            .list_removed_writers(start.as_millisecond())
            .await?,
    );
    Cost::Heavy
        .run(move || {
            let usable_lots = report::list_usable_lots(&reader, &site, now)?;
            let lines = totals.into_iter().map(|totals| {
                let lots = usable_lots.get(&totals.item).map_or(&[][..], Vec::as_slice);
                report::build_line(&reader, totals, lots, &(start..end))
            });
            let items = lines.collect::<Result<Vec<_>, _>>()?;
            if route.csv {
                return Lengths::from(&reader).respond_with_csv(REPORT_COLUMNS, &items);
            }
            let mut writers = Vec::new();
            for state in &fleet {
                let is_synchronized = (state.is_connected
                    || state.last_contact_ms >= Some(end.as_millisecond()))
                    && !state.merge.is_active()
                    && state.missing_count == 0;
                // A device that an admin has moved may have worked at the site until its last contact, and after it.
                if state.member.key != own_key
                    && !is_synchronized
                    && (state.profile.site.as_ref() == Some(&site)
                        || query::is_site_allowed(&reader, &state.member, &site)?)
                {
                    writers.push(state);
                }
            }
            writers.sort_by_key(|state| state.profile.site.as_ref() != Some(&site));
            let chart = report::render_cover_chart(&items).map_err(ApiError::internal)?;
            let conflicts = collect_items(|request| {
                query::list_conflicts(&reader, None, Some(&site), request)
            })?;
            Lengths::from(&reader).respond(SiteReport {
                open_conflict_count: conflicts
                    .iter()
                    .filter(|conflict| !conflict.goods.is_empty())
                    .count(),
                items,
                chart,
                unsynchronized_writers: writers.into_iter().map(FleetItem::from).collect(),
            })
        })
        .await
}

/// Returns the totals of every item of `site` in the period `times_ms`.
pub async fn read_site_totals(
    node: &Node,
    reader: &ViewReader,
    site: &str,
    times_ms: std::ops::Range<i64>,
) -> ApiResult<Vec<PeriodItem>> {
    let (mut totals, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let request = PageRequest {
            after: cursor.as_deref(),
            limit: MAX_PAGE_LIMIT,
        };
        let search = PeriodSearch::new(Some(site.to_owned()), times_ms.clone(), request)?;
        let page = read_page(node, reader, search).await?;
        totals.extend(page.items);
        cursor = page.next;
        if cursor.is_none() {
            return Ok(totals);
        }
    }
}

/// Lists where a lot is, and who got it.
///
/// It includes the lots that differ only in letter case, punctuation or leading zeros.
#[utoipa::path(get, path = "/v1/reports/recall", params(RecallQuery, ReadQuery),
    responses((status = 200, description = "The report", body = inline(WithLengths<Recall>))))]
pub async fn get_recall(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<RecallQuery>,
) -> ApiResult {
    let is_lagging = !wait_for_known_entries(&state.node).await?;
    let reader = read.open_view(&state).await?;
    let rows = reader.clone();
    let (recall, spellings) = Cost::Heavy.run(move || locate_lot(&rows, &route)).await?;
    let mut results = Vec::new();
    for (item, lot) in spellings {
        let search = LotSearch { item, lot };
        results.push(
            match state.node.search_history(&reader, search.clone()).await {
                Err(NodeError::View(ViewError::Pruned(_))) => {
                    state
                        .node
                        .scan_history(&reader, |context| search.build_output(None, context))
                        .await?
                }
                outflows => outflows?,
            },
        );
    }
    let outflows = LotOutflows::join_results(results, is_lagging);
    Lengths::from(&reader).respond(Recall { outflows, ..recall })
}

/// Returns whether the view reaches, within [`LAG_TIMEOUT`], all confirmed entries that `node` knows of.
async fn wait_for_known_entries(node: &Node) -> ApiResult<bool> {
    let status = node.get_status().await?;
    let is_current = |reader: &ViewReader| {
        reader.confirmed_length() >= status.known_length.max(reader.get_reported_length())
    };
    Ok(status.uplink.view_wait.is_none()
        && (node
            .wait_for_view(ViewKind::Latest, LAG_TIMEOUT, is_current)
            .await)
            .is_ok_and(|reader| is_current(&reader)))
}

/// Returns a recall without outflows, and each spelling of its item and lot. Release 0.1.0 stored names as they were sent.
fn locate_lot(
    rows: &ViewReader,
    route: &RecallQuery,
) -> ApiResult<(Recall, BTreeSet<(String, String)>)> {
    let (mut recall, mut spellings) = (Recall::default(), BTreeSet::new());
    let (clean_item, clean_lot) = (clean_name(&route.item), clean_name(&route.lot));
    let folded_lot = fold_lot(&clean_lot);
    for item in BTreeSet::from([&*route.item, &*clean_item]) {
        let mut stock =
            collect_items(|request| query::list_stock(rows, None, Some(item), request))?;
        let mut in_transit =
            collect_items(|request| query::filter_handoffs(rows, None, Some(item), request))?;
        stock.retain(|row| fold_lot(&row.lot) == folded_lot);
        in_transit.retain(|row| fold_lot(&row.lot) == folded_lot);
        let lots = (stock.iter().map(|row| &*row.lot))
            .chain(in_transit.iter().map(|row| &*row.lot))
            .chain([&*route.lot, &*clean_lot]);
        spellings.extend(lots.map(|lot| (item.to_owned(), lot.to_owned())));
        recall.stock.extend(stock);
        recall.in_transit.extend(in_transit);
    }
    query::StockPolicies::new(rows)?.add_all_fields(&mut recall.stock)?;
    Ok((recall, spellings))
}

/// Lists the lines of every stock card of the confirmed view, by site and item.
///
/// It is a 410 `pruned` on a device that has pruned its history.
#[utoipa::path(get, path = "/v1/movements", params(ReadQuery, PageQuery),
    responses((status = 200, description = "One page", body = inline(List<MovementItem>))))]
pub async fn list_movements(
    State(state): State<ApiState>,
    Parameters { read, page, .. }: Parameters,
) -> ApiResult {
    let reader = read.open_view(&state).await?.to_confirmed();
    respond_from_scan(&state.node, reader, move |context| {
        let request = PageRequest {
            after: page.after.as_deref(),
            limit: page.limit(),
        };
        Ok(kumo_ledger::audit::list_movements(request, context)?)
    })
    .await
}

/// Returns the batch that replaces one quantity of an entry. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/amendment", request_body = AmendmentRequest,
    responses((status = 200, description = "The draft", body = inline(WithLengths<AmendmentDraft>))))]
pub async fn draft_amendment(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let request: AmendmentRequest =
        parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let reader = parameters?.read.open_view(&state).await?;
    let (rows, quantity, is_partial) = (reader.clone(), request.quantity, request.partial);
    let ids = Vec::from_iter(request.id.parse().ok());
    let targets = state
        .node
        .search_history(&reader, TargetSearch { ids })
        .await?;
    let mut amendment = Cost::Heavy
        .run(move || Amendment::load(&rows, &request, &targets).map_err(convert_document_error))
        .await?;
    if let Some(search) = amendment.find_trip_search() {
        let dispatches = state.node.search_history(&reader, search).await?;
        (amendment.check_later_trips(&dispatches, is_partial)).map_err(convert_document_error)?;
    }
    if let Some(names) = amendment.find_own_card() {
        let card = read_card(&state.node, &reader, names).await?;
        (amendment.check_own_card(&card)).map_err(convert_document_error)?;
    }
    if let Some(names) = amendment.find_dispatch_card(quantity) {
        amendment.select_trip(&read_card(&state.node, &reader, names).await?);
    }
    let card = match amendment.find_receipt_card(quantity) {
        Some(names) => read_card(&state.node, &reader, names).await?,
        None => Vec::new(),
    };
    let ids = Vec::from_iter(amendment.find_receipt_id(&card));
    let targets = state
        .node
        .search_history(&reader, TargetSearch { ids })
        .await?;
    let loss_changes = match (amendment.find_loss_search(&reader, quantity, &card, &targets))
        .map_err(convert_document_error)?
    {
        Some(search) => state.node.search_history(&reader, search).await?,
        None => Vec::new(),
    };
    respond_from_view(reader, Cost::Heavy, move |reader| {
        amendment
            .build_draft(reader, quantity, &card, &targets, &loss_changes)
            .map_err(convert_document_error)
    })
    .await
}

async fn read_card(
    node: &Node,
    reader: &ViewReader,
    [site, item]: [String; 2],
) -> Result<Vec<CardLine>, NodeError> {
    let (mut lines, mut skipped_count) = (Vec::new(), 0);
    loop {
        let search = CardSearch {
            site: site.clone(),
            item: item.clone(),
            skipped_count,
            limit: MAX_PAGE_LIMIT,
        };
        let page = node.search_history(reader, search).await?;
        lines.extend(page.items);
        match page.next.and_then(|cursor| cursor.parse().ok()) {
            Some(cursor) => skipped_count = cursor,
            None => return Ok(lines),
        }
    }
}
