//! Streams bundles out of and into the node.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use futures_util::{StreamExt, TryStreamExt, stream};
use kumo_node::{BundleHeader, ExportOptions};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use tokio_util::io::{ReaderStream, StreamReader};
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::request::Parameters;
use super::state::ApiState;

const BUFFER_BYTES: usize = 256 << 10;
/// The request header with the key of the previous encrypted bundle of a series.
pub const PREVIOUS_KEY_HEADER: &str = "previous-bundle-key";
/// Release 0.4.0 cannot decrypt, and lacks these rules.
const MIN_ENCRYPTED_RULES_VERSION: u32 = 7;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ExportQuery {
    /// The index of the first checkpoint: the receiver's `checkpoint_count`. The default is all that the node has.
    from_checkpoint: Option<u64>,
    /// Whether the node's snapshot replaces the history before it. Such a bundle starts any device, and is no backup.
    #[serde(default)]
    from_snapshot: bool,
    /// Whether only the members and `recipients` can read it. The default is true if there are `recipients`, or if the database
    /// has rules version 7 and a member that is no hub.
    encrypt: Option<bool>,
    /// Further public keys of nodes or of age, separated by commas.
    recipients: Option<String>,
}

/// The key of an encrypted bundle.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct KeyItem {
    /// The secret, in the format of age. It also decrypts the earlier bundles of a series.
    pub key: String,
}

impl ExportQuery {
    fn into_options(self, headers: &HeaderMap) -> ApiResult<ExportOptions> {
        if self.from_snapshot && self.from_checkpoint.is_some() {
            return Err(ApiError::bad_request(
                "`from_snapshot` and `from_checkpoint` exclude each other",
            ));
        }
        if self.recipients.is_some() && self.encrypt == Some(false) {
            return Err(ApiError::bad_request(
                "`recipients` and `encrypt=false` exclude each other",
            ));
        }
        let texts = self.recipients.iter().flat_map(|text| text.split(','));
        let recipients = texts.enumerate().map(|(index, text)| {
            text.parse().map_err(|error| {
                ApiError::bad_request(format!("`recipients` is invalid at index {index}: {error}"))
            })
        });
        let previous_key = (headers.get(PREVIOUS_KEY_HEADER))
            .map(|value| String::from_utf8_lossy(value.as_bytes()).parse())
            .transpose()
            .map_err(|error| {
                ApiError::bad_request(format!("header `{PREVIOUS_KEY_HEADER}`: {error}"))
            })?;
        Ok(ExportOptions {
            first_checkpoint: self.from_checkpoint,
            starts_at_view: self.from_snapshot,
            encrypts: self.encrypt,
            min_rules_version: MIN_ENCRYPTED_RULES_VERSION,
            recipients: recipients.collect::<ApiResult<_>>()?,
            previous_key,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ImportSummary {
    /// The number of records that were verified, including those that the node already had.
    record_count: u64,
    /// Present if some of the bundle's old history was not stored, or writes that follow one which its exporter has lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

/// Exports checkpoints and all unconfirmed entries as a bundle.
#[utoipa::path(get, path = "/v1/bundle", params(ExportQuery,
        ("previous-bundle-key" = Option<String>, Header, description = "The key of the previous bundle of a series, which the new one passes to its recipients")),
    responses((status = 200, description = "The bundle", content_type = "application/octet-stream")))]
pub(crate) async fn export_bundle(
    State(state): State<ApiState>,
    parameters: Parameters<ExportQuery>,
    headers: HeaderMap,
) -> ApiResult {
    let options = parameters.route.into_options(&headers)?;
    let lengths = state
        .node
        .read_stored_view(ViewKind::Latest)
        .as_ref()
        .map(Lengths::from)
        .unwrap_or_default();
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    let export = tokio::spawn(async move { state.node.export_bundle_with(options, writer).await });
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
pub(crate) async fn import_bundle(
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

/// Returns the key of an encrypted bundle, if this node or one of its peers is a recipient. The body is the bundle or its header.
#[utoipa::path(post, path = "/v1/bundle-key", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The key", body = KeyItem)))]
pub(crate) async fn decrypt_bundle_key(
    State(state): State<ApiState>,
    body: Body,
) -> ApiResult<Json<KeyItem>> {
    let mut reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let header = BundleHeader::read(&mut reader).await;
    let _ = tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await;
    let keys = (state.node.decrypt_bundle_keys(&header?).await?)
        .ok_or_else(|| ApiError::bad_request("the bundle is not encrypted, so it needs no key"))?;
    Ok(Json(KeyItem {
        key: keys.key.expose_text(),
    }))
}
