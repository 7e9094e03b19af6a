//! Streams bundles out of and into the node.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use futures_util::{StreamExt, TryStreamExt, stream};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use tokio_util::io::{ReaderStream, StreamReader};
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::request::Parameters;
use super::state::ApiState;

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// The index of the first checkpoint: the receiver's `checkpoint_count`. The default is all that the node has.
    from_checkpoint: Option<u64>,
    /// Whether the node's snapshot replaces the history before it. Such a bundle starts any device, and is no backup.
    #[serde(default)]
    from_snapshot: bool,
}

#[derive(Serialize, ToSchema)]
pub struct ImportSummary {
    /// The number of records that were verified, including those that the node already had.
    record_count: u64,
    /// Present if some of the bundle's old history was not stored, or writes that follow one which its exporter has lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

/// Exports checkpoints and all unconfirmed entries as a bundle.
#[utoipa::path(get, path = "/v1/bundle", params(ExportQuery),
    responses((status = 200, description = "The bundle", content_type = "application/octet-stream")))]
pub async fn export_bundle(
    State(state): State<ApiState>,
    parameters: Parameters<ExportQuery>,
) -> ApiResult {
    let ExportQuery {
        from_checkpoint,
        from_snapshot,
    } = parameters.route;
    if from_snapshot && from_checkpoint.is_some() {
        return Err(ApiError::bad_request(
            "`from_snapshot` and `from_checkpoint` exclude each other",
        ));
    }
    let lengths = state
        .node
        .read_stored_view(ViewKind::Latest)
        .as_ref()
        .map(Lengths::from)
        .unwrap_or_default();
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let export = tokio::spawn(async move {
        match from_snapshot {
            true => state.node.export_view_bundle(writer).await,
            false => state.node.export_bundle(from_checkpoint, writer).await,
        }
    });
    let mut chunks = ReaderStream::with_capacity(reader, BUFFER_BYTES);
    let Some(first_chunk) = chunks.next().await else {
        export.await.map_err(ApiError::internal)??;
        return Err(ApiError::internal("the export wrote nothing"));
    };
    // A later failure aborts the response, so that the client does not keep a partial file.
    let end = stream::once(async {
        export
            .await?
            .map(|_| bytes::Bytes::new())
            .map_err(io::Error::other)
    });
    let body = Body::from_stream(stream::iter([first_chunk]).chain(chunks).chain(end));
    Ok(lengths.attach(([(header::CONTENT_TYPE, "application/octet-stream")], body)))
}

/// Imports a bundle. It is verified like a peer's data, and importing it twice is harmless.
#[utoipa::path(post, path = "/v1/bundle", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The bundle is durable on this node", body = ImportSummary)))]
pub async fn import_bundle(
    State(state): State<ApiState>,
    body: Body,
) -> ApiResult<Json<ImportSummary>> {
    let mut reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let result = state.node.import_bundle(&mut reader).await;
    // A client that is still sending would not see the response.
    let _ = tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await;
    let (record_count, warning) = match result {
        Err(
            error @ (kumo_node::BundleError::HistorySkipped { record_count, .. }
            | kumo_node::BundleError::EntriesSkipped { record_count, .. }),
        ) => (record_count, Some(error.to_string())),
        result => (result?, None),
    };
    Ok(Json(ImportSummary {
        record_count,
        warning,
    }))
}
