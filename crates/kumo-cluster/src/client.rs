//! A typed client of a node's HTTP API.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

/// The most items in one page of a list, and the most lines in one batch.
pub const MAX_PAGE_SIZE: usize = 10_000;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const LONG_POLL_TIMEOUT_MS: u64 = 30_000;
/// The pause before a wait repeats a request that failed.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// The failure of one request.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No complete response arrived. A write may or may not have been saved.
    #[error("request to {node} failed")]
    Transport {
        /// The node's name.
        node: String,
        /// The cause.
        source: reqwest::Error,
    },
    /// The node answered with an error status.
    #[error("{node} answered {status} {code}: {message}")]
    Refused {
        /// The node's name.
        node: String,
        /// The HTTP status.
        status: u16,
        /// `error.code` of the body.
        code: String,
        /// `error.message` of the body.
        message: String,
    },
    /// The body of a successful response is not the expected JSON.
    #[error("{node} sent an unexpected body")]
    Malformed {
        /// The node's name.
        node: String,
        /// The cause.
        source: serde_json::Error,
    },
}

impl ClientError {
    /// Returns the HTTP status of a refusal.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            ClientError::Refused { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Whether the node is unreachable, catching up, or reached the timeout of a long poll.
    pub fn is_transient(&self) -> bool {
        matches!(self, ClientError::Transport { .. })
            || matches!(self.get_status(), Some(408 | 503 | 504))
    }
}

/// The result of one request.
pub type ClientResult<T> = Result<T, ClientError>;

/// The kind of idempotency key that a write has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyKind {
    /// The node issues the key, as for the console.
    Issued,
    /// The client chooses a random key.
    Client,
    /// Only a write that may be retried has a key, which the client chooses.
    #[default]
    None,
}

/// One page of a list.
#[derive(Debug, Deserialize)]
pub struct Page<T> {
    /// The items of this page.
    pub items: Vec<T>,
    /// The value of `after` for the next page.
    #[serde(default)]
    pub next: Option<serde_json::Value>,
}

/// The state of a saved operation.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Receipt {
    /// `LOG:INDEX`.
    pub id: String,
    /// `tentative` or `confirmed`.
    pub status: String,
    /// `applied` or `rejected`.
    pub outcome: String,
    /// Why the operation is rejected.
    pub reason: Option<String>,
    /// Whether no merge can reject the operation.
    pub guaranteed: bool,
    /// The position in the order.
    pub position: Option<u64>,
    /// The final result, once a hub has reported it.
    #[serde(default)]
    pub decision: Option<Decision>,
    /// The confirmed length of the node's view.
    pub confirmed_length: u64,
}

/// The final result of an operation.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Decision {
    /// The position in the confirmed order.
    pub position: u64,
    /// Why the operation is rejected.
    pub reason: Option<String>,
}

impl Receipt {
    /// Whether `status` is `confirmed`.
    pub fn is_confirmed(&self) -> bool {
        self.status == "confirmed"
    }
}

/// The lengths that every read reports.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct ViewLengths {
    /// Entries in the confirmed prefix.
    pub confirmed_length: u64,
    /// Entries in the whole order.
    pub length: u64,
}

/// The hashes and lengths of one view.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Digest {
    /// Entries in the confirmed prefix.
    pub confirmed_length: u64,
    /// Entries in the whole order.
    pub length: u64,
    /// The hash of the order.
    pub order_hash: String,
    /// The hash of the rows.
    pub view_hash: String,
    /// The hash of the entries and checkpoints held.
    pub heads_hash: String,
}

/// The body of `GET /v1/status`. Counters run from process start.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Status {
    /// `ready` or `catching_up`.
    pub state: String,
    /// The hash of the genesis record.
    #[serde(default)]
    pub database_id: String,
    /// Differs between the processes of a node.
    #[serde(default)]
    pub run_id: String,
    /// Entries in the confirmed prefix.
    #[serde(default)]
    pub confirmed_length: u64,
    /// Entries in the whole order.
    #[serde(default)]
    pub length: u64,
    /// The version of the ledger's rules. Release 0.1.0, which has version 1, does not report it.
    pub rules_version: Option<u32>,
    /// Whether a majority of confirmers is reachable.
    pub quorum: bool,
    /// The leader's name.
    pub leader: Option<String>,
    /// `current` or `recovering` on a confirmer.
    pub confirmer_state: Option<String>,
    /// The number of checkpoints held.
    pub checkpoint_count: u64,
    /// The entries that wait for their dependencies.
    #[serde(default)]
    pub staged_entry_count: u64,
    /// The confirmed entries that the view is known to lack. Release 0.4.0, which has no bulletins, does not report it.
    pub lag_entry_count: Option<u64>,
    /// The last confirmed length at which this hub had nothing to reconcile. Release 0.4.0 does not report it.
    pub reconciled_length: Option<u64>,
    /// The number of heads of the latest view.
    pub head_count: u64,
    /// The links that are up.
    pub peers: Vec<Peer>,
    /// Bytes sent to peers.
    pub bytes_sent: u64,
    /// Bytes received from peers.
    pub bytes_received: u64,
    /// Executions of entries, repeated ones included.
    pub entries_applied: u64,
    /// User and system CPU time of the process.
    pub cpu_seconds: f64,
    /// The current resident set size.
    pub rss_bytes: u64,
    /// The largest resident set size.
    pub peak_rss_bytes: u64,
    /// Internal counters, by name.
    #[serde(default)]
    pub counters: BTreeMap<String, u64>,
}

/// An item of [`Status::peers`].
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Peer {
    /// The member's name, if the node knows it.
    pub name: Option<String>,
}

/// An item of `GET /v1/checkpoints`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Checkpoint {
    /// The index in the chain.
    pub index: u64,
    /// The confirmed length after this checkpoint.
    pub confirmed_length: u64,
    /// The new lengths of the logs that grew, per cut.
    pub cuts: Vec<BTreeMap<String, u64>>,
}

#[derive(Deserialize)]
struct IssuedKey {
    key: String,
}

/// A client of one node. Clones share a connection pool.
#[derive(Clone)]
pub struct NodeClient {
    http: reqwest::Client,
    name: Arc<str>,
    api_url: Arc<str>,
    token: Arc<str>,
}

/// Starts a client of an API without TLS.
///
/// It ignores proxy environment variables, because a proxy would receive the token.
pub fn create_client_builder() -> reqwest::ClientBuilder {
    // An error means that the process already has a provider.
    #[expect(
        deprecated,
        reason = "peer links use ring, and the binary links one provider"
    )]
    let _ = rustls::crypto::ring::default_provider().install_default();
    reqwest::Client::builder().no_proxy().tls_certs_only([])
}

/// Creates a connection pool for [`NodeClient::new`].
pub fn create_connection_pool() -> reqwest::Result<reqwest::Client> {
    let builder = create_client_builder().connect_timeout(CONNECT_TIMEOUT);
    builder
        .timeout(REQUEST_TIMEOUT)
        .pool_max_idle_per_host(4)
        .build()
}

impl NodeClient {
    /// Creates a client of the node `name` at `api_url`, such as `http://127.0.0.1:7401`.
    pub fn new(http: reqwest::Client, name: &str, api_url: &str, token: &str) -> NodeClient {
        NodeClient {
            http,
            name: name.into(),
            api_url: api_url.into(),
            token: token.into(),
        }
    }

    /// Returns the node's name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Starts an authorized request for `path`, which may have a query.
    pub fn build_request(&self, method: Method, path: impl Display) -> RequestBuilder {
        self.http
            .request(method, format!("{}{path}", self.api_url))
            .bearer_auth(&self.token)
    }

    /// Sends `request`, and returns the body of a successful response.
    pub async fn fetch_body(&self, request: RequestBuilder) -> ClientResult<Bytes> {
        let convert = |source| ClientError::Transport {
            node: self.name.to_string(),
            source,
        };
        let response = request.send().await.map_err(convert)?;
        let status = response.status();
        let body = response.bytes().await.map_err(convert)?;
        if status.is_success() {
            return Ok(body);
        }
        let json: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let get_text = |field: &str| json["error"][field].as_str().map(str::to_owned);
        Err(ClientError::Refused {
            node: self.name.to_string(),
            status: status.as_u16(),
            code: get_text("code").unwrap_or_default(),
            message: get_text("message")
                .unwrap_or_else(|| String::from_utf8_lossy(&body).into_owned()),
        })
    }

    /// Sends `request`, and parses the body of a successful response.
    pub async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> ClientResult<T> {
        let body = self.fetch_body(request).await?;
        serde_json::from_slice(&body).map_err(|source| ClientError::Malformed {
            node: self.name.to_string(),
            source,
        })
    }

    /// Sends `GET path`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: impl Display) -> ClientResult<T> {
        self.fetch_json(self.build_request(Method::GET, path)).await
    }

    /// Reads every page of the list at `path`, which may have a query.
    pub async fn list_items<T: DeserializeOwned>(&self, path: &str) -> ClientResult<Vec<T>> {
        let (mut items, mut cursor) = (Vec::new(), None);
        loop {
            let request = self
                .build_request(Method::GET, path)
                .query(&[("limit", MAX_PAGE_SIZE)]);
            let page: Page<T> = self.fetch_json(request.query(&[("after", cursor)])).await?;
            items.extend(page.items);
            cursor = page.next;
            if cursor.is_none() {
                return Ok(items);
            }
        }
    }

    /// Reads `/v1/status`.
    pub async fn get_status(&self) -> ClientResult<Status> {
        self.get_json("/v1/status").await
    }

    /// Reads the digest of the latest view.
    pub async fn get_digest(&self) -> ClientResult<Digest> {
        self.get_json("/v1/digest").await
    }

    /// Imports `bundle`.
    pub async fn import_bundle(&self, bundle: Bytes) -> ClientResult<()> {
        let request = self.build_request(Method::POST, "/v1/bundle");
        self.fetch_body(request.body(bundle)).await.map(drop)
    }

    /// Starts a request that shifts the wall clock of the node's running process.
    pub fn build_clock_request(&self, offset_seconds: f64) -> RequestBuilder {
        let request = self.build_request(Method::PUT, "/v1/clock");
        request.json(&serde_json::json!({"offset_seconds": offset_seconds}))
    }

    /// Shifts the wall clock of the node's running process.
    pub async fn set_clock_offset(&self, offset_seconds: f64) -> ClientResult<()> {
        let request = self.build_clock_request(offset_seconds);
        self.fetch_body(request).await.map(drop)
    }

    /// Starts a request that saves the JSON `operation`. `query` is empty or like `precheck=false`.
    pub fn build_write(&self, operation: &str, query: &str) -> RequestBuilder {
        let request = self.build_request(Method::POST, format_args!("/v1/operations?{query}"));
        request
            .header(CONTENT_TYPE, "application/json")
            .body(operation.to_owned())
    }

    /// Starts a request that saves `body` whatever its tentative outcomes, with a new key of the kind `keys`.
    pub async fn build_keyed_write(
        &self,
        content_type: &str,
        body: Bytes,
        keys: KeyKind,
    ) -> ClientResult<RequestBuilder> {
        let build_request = |path| {
            self.build_request(Method::POST, path)
                .header(CONTENT_TYPE, content_type)
                .body(body.clone())
        };
        let request = build_request("/v1/operations?precheck=false");
        let key = match keys {
            KeyKind::None => return Ok(request),
            KeyKind::Client => hex::encode(rand::random::<[u8; 16]>()),
            KeyKind::Issued => {
                let fetch_key =
                    || self.fetch_json::<IssuedKey>(build_request("/v1/idempotency-keys"));
                repeat_until(fetch_key, |_| true).await?.key
            }
        };
        Ok(request.header("Idempotency-Key", key))
    }

    /// Saves the JSON `operation` whatever its tentative outcome.
    pub async fn write_operation(&self, operation: &str) -> ClientResult<Receipt> {
        self.fetch_json(self.build_write(operation, "precheck=false"))
            .await
    }

    /// Saves up to [`MAX_PAGE_SIZE`] operations whatever their tentative outcomes. `T` is
    /// [`Receipt`], or a type with fewer of its fields.
    pub async fn write_batch<T: DeserializeOwned>(
        &self,
        operations: &[String],
        keys: KeyKind,
    ) -> ClientResult<Vec<T>> {
        let request = self
            .build_keyed_write("application/x-ndjson", operations.join("\n").into(), keys)
            .await?;
        Ok(self.fetch_json::<Page<T>>(request).await?.items)
    }

    /// Long-polls until the confirmed view has `min_length` entries, and returns its lengths.
    /// Transient errors are retried without limit, so the caller needs a timeout.
    pub async fn wait_for_confirmed_length(&self, min_length: u64) -> ClientResult<ViewLengths> {
        let path =
            format!("/v1/kv?prefix=~&limit=1&view=confirmed&min_confirmed_length={min_length}");
        self.poll_until(&path, |lengths: &ViewLengths| {
            lengths.confirmed_length >= min_length
        })
        .await
    }

    /// Like [`wait_for_confirmed_length`](Self::wait_for_confirmed_length), but the node also hashes every row.
    pub async fn wait_for_confirmed_digest(&self, min_length: u64) -> ClientResult<Digest> {
        let path = format!("/v1/digest?view=confirmed&min_confirmed_length={min_length}");
        self.poll_until(&path, |digest: &Digest| {
            digest.confirmed_length >= min_length
        })
        .await
    }

    /// Long-polls until the operation `id`, which this node holds, is confirmed.
    /// Transient errors are retried without limit, so the caller needs a timeout.
    pub async fn wait_for_confirmation(&self, id: &str) -> ClientResult<Receipt> {
        self.poll_until(
            &format!("/v1/operations/{id}?wait=confirmed"),
            Receipt::is_confirmed,
        )
        .await
    }

    /// Like [`Self::wait_for_confirmation`], until the operation has a decision. Release 0.4.0 refuses that request.
    pub async fn wait_for_decision(&self, id: &str) -> ClientResult<Receipt> {
        let path = format!("/v1/operations/{id}?wait=decided");
        (self.poll_until(&path, |receipt: &Receipt| receipt.decision.is_some())).await
    }

    /// Polls `/v1/status` until `is_done` holds. The caller needs a timeout.
    pub async fn wait_for_status(&self, is_done: impl Fn(&Status) -> bool) -> ClientResult<Status> {
        repeat_until(|| self.get_status(), is_done).await
    }

    async fn poll_until<T: DeserializeOwned>(
        &self,
        path: &str,
        is_done: impl Fn(&T) -> bool,
    ) -> ClientResult<T> {
        let path = format!("{path}&timeout_ms={LONG_POLL_TIMEOUT_MS}");
        repeat_until(|| self.get_json(&path), is_done).await
    }
}

/// Repeats `send_request` until its result satisfies `is_done` or is an error that is not transient.
pub async fn repeat_until<T, F: Future<Output = ClientResult<T>>>(
    send_request: impl Fn() -> F,
    is_done: impl Fn(&T) -> bool,
) -> ClientResult<T> {
    loop {
        match send_request().await {
            Ok(value) if is_done(&value) => return Ok(value),
            Err(error) if !error.is_transient() => return Err(error),
            _ => {}
        }
        sleep(RETRY_INTERVAL).await;
    }
}
