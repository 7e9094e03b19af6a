//! Drafts of imports: the operations that a CSV file or a workbook stands for.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_documents::import::{CatalogueFile, CatalogueKind, ImportDraft, StockFile, StockPolicy};
use kumo_documents::spreadsheet::FileOptions;
use kumo_ledger::audit::{UnmarkedEntry, UnmarkedSearch};
use kumo_ledger::query::QueryError;
use kumo_node::Node;
use kumo_view::{ViewError, ViewReader};
use tokio::sync::OwnedSemaphorePermit;

use crate::audit::read_page;
use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_BULK_LINE_COUNT, MAX_FILE_BYTES, MAX_PAGE_LIMIT};
use crate::read::{Cost, WithLengths, respond_from_view};
use crate::request::{Parameters, PathParameter};
use crate::state::ApiState;

/// Blames the document for `error`, unless the view could not be read.
pub fn convert_document_error(error: anyhow::Error) -> ApiError {
    let message = format!("{error:#}");
    (error.downcast::<QueryError>().map(ApiError::from))
        .or_else(|error| error.downcast::<ViewError>().map(ApiError::from))
        .unwrap_or_else(|_| ApiError::new(StatusCode::BAD_REQUEST, "invalid_document", message))
}

/// Returns the operations that import a CSV file or an .xlsx workbook. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/import/{kind}",
    params(("kind" = String, Path, description = "`items`, `sites`, `stock` for opening stock, or `delivery` for stock that adds to it"), FileOptions),
    request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<ImportDraft>))))]
pub async fn draft_import(
    State(state): State<ApiState>,
    PathParameter(kind): PathParameter,
    parameters: ApiResult<Parameters<FileOptions>>,
    body: Body,
) -> ApiResult {
    let bytes = state.bodies.read_body(body, MAX_FILE_BYTES).await?;
    let Parameters {
        read,
        route: options,
        ..
    } = parameters?;
    let reader = read.open_view(&state).await?;
    let permit = state.acquire_file_permit().await;
    let kind = match &*kind {
        "items" => CatalogueKind::Items,
        "sites" => CatalogueKind::Sites,
        "stock" | "delivery" => {
            let parse_file = move || {
                Ok((
                    StockFile::parse(&bytes, &options).map_err(convert_document_error)?,
                    permit,
                ))
            };
            let (file, permit) = Cost::Heavy.run(parse_file).await?;
            let policy = StockPolicy {
                is_repeat_allowed: kind == "delivery",
            };
            return draft_stock(&state.node, reader, file, policy, permit).await;
        }
        _ => {
            return Err(ApiError::not_found(format!(
                "the kind of import is {kind:?}; expected items, sites, stock or delivery"
            )));
        }
    };
    respond_with_draft(reader, permit, move |rows| {
        CatalogueFile::parse(kind, &bytes, &options)?.build_draft(rows)
    })
    .await
}

async fn draft_stock(
    node: &Node,
    reader: ViewReader,
    file: StockFile,
    policy: StockPolicy,
    permit: OwnedSemaphorePermit,
) -> ApiResult {
    let unmarked_entries = match policy.is_repeat_allowed {
        true => Vec::new(),
        false => list_unmarked_entries(node, &reader, file.find_only_site()).await?,
    };
    respond_with_draft(reader, permit, move |rows| {
        file.build_draft(rows, &unmarked_entries, policy)
    })
    .await
}

async fn respond_with_draft(
    reader: ViewReader,
    permit: OwnedSemaphorePermit,
    build_draft: impl FnOnce(&ViewReader) -> anyhow::Result<ImportDraft> + Send + 'static,
) -> ApiResult {
    respond_from_view(reader, Cost::Heavy, |reader| {
        let _permit = permit;
        let draft = build_draft(reader).map_err(convert_document_error)?;
        match draft.operations.len() {
            ..=MAX_BULK_LINE_COUNT => Ok(draft),
            count => Err(ApiError::too_large(format!("the file needs {count} operations, and the limit is {MAX_BULK_LINE_COUNT}; split it"))),
        }
    })
    .await
}

async fn list_unmarked_entries(
    node: &Node,
    reader: &ViewReader,
    site: Option<&str>,
) -> ApiResult<Vec<UnmarkedEntry>> {
    let mut search = UnmarkedSearch {
        site: site.map(str::to_owned),
        start: 0,
        limit: MAX_PAGE_LIMIT,
    };
    let mut entries = Vec::new();
    loop {
        let page = read_page(node, reader, search.clone())
            .await
            .map_err(|error| {
                error.with_detail(Some(
                    "this node cannot check whether release 0.1.0 imported these lots".to_owned(),
                ))
            })?;
        for item in &page.items {
            entries.push(serde_json::from_str(item.get()).map_err(ApiError::internal)?);
        }
        let Some(cursor) = page.next else {
            return Ok(entries);
        };
        search.start = cursor.parse::<u64>().map_err(ApiError::internal)? + 1;
    }
}
