//! Has the node convert a document into operations, and saves those.

use anyhow::{Result, ensure};
use kumo_http::limits::MAX_LINE_COUNT;
use kumo_http::{DRAFTS_PATH, NDJSON_MEDIA_TYPE};
use reqwest::Method;
use reqwest::header::{self, HeaderValue};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::client::Client;

pub async fn fetch_draft<T: DeserializeOwned>(
    client: &Client,
    route: &str,
    query: &impl Serialize,
    body: Vec<u8>,
) -> Result<T> {
    let request = client.build_request(Method::POST, &format!("{DRAFTS_PATH}{route}"));
    client.fetch_json(request.query(query).body(body)).await
}

pub fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        eprintln!("warning: {warning}");
    }
}

/// Saves one entry for each of `operations`, all or none.
pub async fn save_operations(
    client: &Client,
    operations: &[impl std::fmt::Display],
    has_precheck: bool,
    key: Option<HeaderValue>,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Receipts {
        #[serde(default)]
        items: Vec<IgnoredAny>,
    }
    let request = (client.build_request(Method::POST, "/v1/operations"))
        .query(&[
            ("bulk", operations.len() > MAX_LINE_COUNT),
            ("precheck", has_precheck),
        ])
        .header(header::CONTENT_TYPE, NDJSON_MEDIA_TYPE)
        .body(String::from_iter(
            operations.iter().map(|operation| format!("{operation}\n")),
        ));
    let response = client.send_write(request, key).await?;
    ensure!(
        serde_json::from_str::<Receipts>(response.get())?
            .items
            .len()
            == operations.len(),
        "the response of {} lacks the receipts",
        client.api_url()
    );
    Ok(())
}
