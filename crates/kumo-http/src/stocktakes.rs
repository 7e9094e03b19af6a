//! Stocktake sheets, and drafts of their counts.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use jiff::Timestamp;
use kumo_documents::spreadsheet::{CsvExport, FileOptions};
use kumo_documents::stocktake::{self, SHEET_COLUMNS, SheetLine, StocktakeDraft};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::error::{ApiError, ApiResult};
use crate::imports::convert_document_error;
use crate::lengths::Lengths;
use crate::limits::MAX_FILE_BYTES;
use crate::read::{Cost, WithLengths, respond_from_view};
use crate::request::{Parameters, ReadQuery};
use crate::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SheetQuery {
    site: String,
    /// With `true`, the response is a CSV file with an empty column `counted`.
    #[serde(default)]
    csv: bool,
}

/// The stock of one site.
#[derive(Serialize, utoipa::ToSchema)]
pub struct StocktakeSheet {
    items: Vec<SheetLine>,
    /// The node's clock, in RFC 3339.
    time: String,
}

impl ApiState {
    /// Returns the time that the node would stamp on an entry, limited to the years 1970 to 9999.
    pub fn read_time(&self) -> Timestamp {
        let [min_ms, max_ms] =
            [Timestamp::UNIX_EPOCH, Timestamp::MAX].map(|time| time.as_second() * 1000);
        let time_ms = self.node.read_wall_clock_ms().clamp(min_ms, max_ms);
        Timestamp::from_millisecond(time_ms).expect("time_ms is within the range of a timestamp")
    }
}

impl Lengths {
    /// Returns the `columns` of `items` as a CSV file, with the lengths in the headers.
    pub(crate) fn respond_with_csv(
        self,
        columns: &'static [&'static str],
        items: &[impl Serialize],
    ) -> ApiResult {
        let (mut export, mut bytes) = (CsvExport::new(columns), Vec::new());
        export
            .write_rows(&mut bytes, &[])
            .map_err(ApiError::internal)?;
        for chunk in items.chunks(crate::limits::DEFAULT_PAGE_LIMIT) {
            let rows = Vec::from_iter(chunk.iter().map(|item| serde_json::json!(item)));
            export
                .write_rows(&mut bytes, &rows)
                .map_err(ApiError::internal)?;
        }
        Ok(self.attach(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], bytes)))
    }
}

/// Lists all stock of a site as a sheet for a stocktake.
#[utoipa::path(get, path = "/v1/stocktake-sheet", params(SheetQuery, ReadQuery),
    responses((status = 200, description = "The whole sheet",
        content((inline(WithLengths<StocktakeSheet>) = "application/json"), (String = "text/csv")))))]
pub async fn get_stocktake_sheet(
    State(state): State<ApiState>,
    Parameters { read, route, .. }: Parameters<SheetQuery>,
) -> ApiResult {
    let (now, reader) = (state.read_time(), read.open_view(&state).await?);
    Cost::Heavy
        .run(move || {
            let items = stocktake::build_sheet(&reader, &route.site, now)
                .map_err(convert_document_error)?;
            match route.csv {
                true => Lengths::from(&reader).respond_with_csv(SHEET_COLUMNS, &items),
                false => Lengths::from(&reader).respond(StocktakeSheet {
                    items,
                    time: now.to_string(),
                }),
            }
        })
        .await
}

/// Returns the counts and variances of a filled sheet, which is a CSV file or an .xlsx workbook. Nothing is saved.
#[utoipa::path(post, path = "/v1/drafts/stocktake", params(FileOptions), request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The draft", body = inline(WithLengths<StocktakeDraft>))))]
pub async fn draft_stocktake(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters<FileOptions>>,
    body: Body,
) -> ApiResult {
    let bytes = state.bodies.read_body(body, MAX_FILE_BYTES).await?;
    let (
        Parameters {
            read,
            route: options,
            ..
        },
        now,
    ) = (parameters?, state.read_time());
    let reader = read.open_view(&state).await?;
    let permit = state.acquire_file_permit().await;
    respond_from_view(reader, Cost::Heavy, move |rows| {
        let _permit = permit;
        stocktake::draft_stocktake(rows, &bytes, &options, now).map_err(convert_document_error)
    })
    .await
}
