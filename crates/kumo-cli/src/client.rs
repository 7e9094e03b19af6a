//! HTTP client of a running node, used by every client command.

pub mod pages;
mod view_renewal;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use kumo_http::limits::DEFAULT_TIMEOUT;
use kumo_node::{DataDirectory, is_valid_token};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, Response, StatusCode, header, redirect};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a refused connection is retried, so that a command can directly follow `kumo serve &`.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// How long a write whose result is unknown is repeated with its idempotency key.
const WRITE_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// While a response is pending, the node gets a second, trivial request this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A request fails once such a probe has had no response for this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
/// The same during the upload of a file, whose bytes can delay the probe on a slow link.
const UPLOAD_PROBE_TIMEOUT: Duration = Duration::from_secs(60);
const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

/// Selects the node that a client command calls.
#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// Data directory of the running node; supplies its API address and token.
    #[arg(long, env = "KUMO_DATA_DIR", global = true)]
    pub data_dir: Option<PathBuf>,
    /// URL or address of the API, instead of the one in the data directory.
    #[arg(long, alias = "api", env = "KUMO_API_URL", global = true)]
    pub api_url: Option<String>,
    /// API token, instead of the one in the data directory.
    #[arg(long, env = "KUMO_TOKEN", hide_env_values = true, global = true)]
    pub token: Option<String>,
}

/// An error response of the API.
#[derive(Debug, Default, Deserialize, Serialize, thiserror::Error)]
#[error("{message} ({code}){}", self.describe_doubt())]
pub struct ResponseError {
    /// Stable identifier of the cause, such as `insufficient_stock`.
    pub code: String,
    /// Description of the cause.
    pub message: String,
    /// The line of an NDJSON body that caused the error, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<usize>,
    /// Whether the write may be saved despite the error.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub possibly_saved: bool,
    /// Whether the write is certainly saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub saved: bool,
    /// The key with which a possibly saved write can be repeated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
}

impl ResponseError {
    /// A failure that a command derives from a successful response.
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self {
            code: code.to_owned(),
            message: message.into(),
            ..Self::default()
        }
    }

    /// Says that the command's write is saved despite the error.
    pub fn mark_saved(self) -> Self {
        Self {
            possibly_saved: true,
            saved: true,
            ..self
        }
    }

    fn describe_doubt(&self) -> String {
        match &self.idempotency_key {
            _ if self.saved || !self.possibly_saved => String::new(),
            Some(key) => {
                let separator = if key.starts_with('-') { '=' } else { ' ' };
                let key = shlex::try_quote(key).expect("a header value has no NUL byte");
                format!(
                    "; the write may be saved, so repeat it only with --idempotency-key{separator}{key}"
                )
            }
            None => "; the request may have taken effect".to_owned(),
        }
    }
}

#[derive(Deserialize)]
struct ErrorBody {
    error: ResponseError,
}

/// Starts a client of an API. With `uses_tls`, building it loads the system's root certificates.
///
/// It ignores proxy environment variables, because a proxy would receive the token.
fn create_client_builder(uses_tls: bool) -> reqwest::ClientBuilder {
    // An error means that the process already has a provider.
    #[expect(
        deprecated,
        reason = "peer links use ring, and the binary links one provider"
    )]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(redirect::Policy::custom(follow_redirect));
    if uses_tls {
        builder
    } else {
        builder.tls_certs_only([])
    }
}

/// Follows only the redirects that keep the method. Others would turn a write into a read that succeeds.
fn follow_redirect(attempt: redirect::Attempt) -> redirect::Action {
    match attempt.status() {
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
            redirect::Policy::default().redirect(attempt)
        }
        _ => attempt.stop(),
    }
}

/// An authenticated connection to one node's API.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    api_url: String,
    token: String,
}

impl Client {
    /// Creates a client of the API at `api_url`, which may also be a bare socket address.
    pub fn new(api_url: &str, token: String) -> Result<Self> {
        ensure!(is_valid_token(&token), "--token must be printable ASCII");
        let uses_tls = api_url.to_ascii_lowercase().starts_with("https://");
        let http = create_client_builder(uses_tls)
            .connect_timeout(CONNECT_TIMEOUT)
            .build()?;
        let api_url = api_url.trim_end_matches('/');
        let scheme = if api_url.contains("://") {
            ""
        } else {
            "http://"
        };
        Ok(Self {
            http,
            api_url: format!("{scheme}{api_url}"),
            token,
        })
    }

    /// Creates a client of the node that `arguments` select.
    pub fn from_arguments(arguments: &ConnectionArguments) -> Result<Self> {
        let get_directory = || {
            let path = arguments.data_dir.as_ref();
            path.map(DataDirectory::new).context(
                "no node is selected: pass --data-dir (or set KUMO_DATA_DIR), or pass both --api-url and --token",
            )
        };
        let token = match &arguments.token {
            Some(token) => token.clone(),
            None => get_directory()?.read_api_token()?,
        };
        let api_url = match &arguments.api_url {
            Some(api_url) => api_url.clone(),
            None => get_directory()?.read_api_address()?.to_string(),
        };
        Self::new(&api_url, token)
    }

    /// The base URL, without a trailing slash.
    pub fn api_url(&self) -> &str {
        &self.api_url
    }

    /// The bearer token.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// Starts an authenticated request to `path`.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.api_url);
        self.http.request(method, url).bearer_auth(&self.token)
    }

    /// Sends `request`. A response with an error status becomes a [`ResponseError`].
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response> {
        Ok(self.open_response(request).await?.0)
    }

    /// Returns the successful response to `request`, and whether that request is a write.
    async fn open_response(&self, request: RequestBuilder) -> Result<(Response, bool)> {
        let request = request
            .build()
            .map_err(|error| describe_failure(&self.api_url, error))?;
        let is_write = kumo_http::is_write(request.method(), request.url().path());
        let probe_timeout = match request.body().map(|body| body.as_bytes()) {
            Some(None) => UPLOAD_PROBE_TIMEOUT,
            _ => PROBE_TIMEOUT,
        };
        let requested_timeout = get_requested_timeout(request.url());
        let send = send_when_listening(RequestBuilder::from_parts(self.http.clone(), request));
        let response = (self
            .wait_while_responsive(probe_timeout, requested_timeout, send)
            .await)
            .map_err(|error| mark_unknown_result(error, is_write))?
            .map_err(|error| {
                let is_sent = !(error.is_builder() || error.is_connect());
                mark_unknown_result(describe_failure(&self.api_url, error), is_write && is_sent)
            })?;
        let status = response.status();
        let media_type = response.headers().get(header::CONTENT_TYPE);
        let is_page = media_type.is_some_and(|value| value.as_bytes().starts_with(b"text/html"));
        ensure!(
            !(status.is_redirection() || status.is_success() && is_page),
            "{} answered {status} with a redirect or a web page, which no node does; sign in to the gateway, or correct --api-url",
            self.api_url
        );
        if status.is_success() {
            return Ok((response, is_write));
        }
        let body = self.read_body(response).await.unwrap_or_default();
        Err(match serde_json::from_slice::<ErrorBody>(&body) {
            Ok(body) => body.error.into(),
            // A proxy's 502 or 504 does not say whether the node received the request.
            Err(_) => mark_unknown_result(
                anyhow!("{} answered {status} without an error object", self.api_url),
                is_write && status.is_server_error(),
            ),
        })
    }

    /// Awaits `step` of a request, which may take `requested_timeout`, and any longer while the node answers probes.
    async fn wait_while_responsive<T>(
        &self,
        probe_timeout: Duration,
        requested_timeout: Duration,
        step: impl Future<Output = T>,
    ) -> Result<T> {
        let started_at = Instant::now();
        let wait_for_silence = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let probe = self.http.head(format!("{}/", self.api_url));
                if probe
                    .timeout(probe_timeout)
                    .send()
                    .await
                    .is_err_and(|error| error.is_timeout())
                    && started_at.elapsed() >= requested_timeout
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            output = step => Ok(output),
            () = wait_for_silence => Err(anyhow!("no response from the node at {}: it has stopped answering", self.api_url)),
        }
    }

    /// Returns the next part of the body of `response`, or `None` at its end.
    pub async fn read_chunk(&self, response: &mut Response) -> Result<Option<Bytes>> {
        (self
            .wait_while_responsive(
                PROBE_TIMEOUT,
                get_requested_timeout(response.url()),
                response.chunk(),
            )
            .await?)
            .map_err(|error| describe_failure(&self.api_url, error))
    }

    async fn read_body(&self, mut response: Response) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        while let Some(chunk) = self.read_chunk(&mut response).await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    /// Sends `request` and parses the JSON response.
    pub async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let (response, is_write) = self.open_response(request).await?;
        let body = (self.read_body(response).await)
            .map_err(|error| mark_unknown_result(error, is_write))?;
        serde_json::from_slice(&body).map_err(|error| {
            let message = anyhow!("cannot parse the node's response: {error}");
            mark_unknown_result(message, is_write && error.is_eof())
        })
    }

    /// Like [`Self::fetch_json`], but fails unless the response passes `is_valid`, which a gateway's own does not.
    pub async fn fetch_object(
        &self,
        request: RequestBuilder,
        is_valid: fn(&Value) -> bool,
    ) -> Result<Value> {
        let response: Value = self.fetch_json(request).await?;
        ensure!(
            is_valid(&response),
            "the response lacks the fields or values of this command, so it is not from a kumo node; check --api-url and any gateway"
        );
        Ok(response)
    }

    /// Sends the write `request` with `key`, or else a new idempotency key, and repeats it while its result is
    /// unknown. If it stays unknown, the error has the key.
    pub async fn send_write(
        &self,
        request: RequestBuilder,
        key: Option<HeaderValue>,
    ) -> Result<Box<RawValue>> {
        let key = match key {
            Some(key) => key,
            None => self.create_key(&request).await.try_into()?,
        };
        let request = request
            .header("idempotency-key", &key)
            .build()
            .map_err(|error| describe_failure(&self.api_url, error))?;
        let send_attempt = async || {
            let attempt = request.try_clone().context("the body is a stream")?;
            self.fetch_json(RequestBuilder::from_parts(self.http.clone(), attempt))
                .await
        };
        let mut error = match send_attempt().await {
            Ok(body) => return Ok(body),
            Err(error) => error.downcast::<ResponseError>()?,
        };
        if error.possibly_saved {
            // A failed retry says nothing about the first attempt.
            let retry = async {
                loop {
                    tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
                    if let Ok(body) = send_attempt().await {
                        return body;
                    }
                }
            };
            if let Ok(body) = tokio::time::timeout(WRITE_RETRY_TIMEOUT, retry).await {
                return Ok(body);
            }
            error.idempotency_key = Some(String::from_utf8_lossy(key.as_bytes()).into_owned());
        }
        Err(error.into())
    }

    /// Returns a key that the node issues for `write`. A random one is as safe and only makes entries larger, so
    /// it serves for other routes, and spares a large body or a slow node a second request.
    async fn create_key(&self, write: &RequestBuilder) -> String {
        const ISSUE_TIMEOUT: Duration = Duration::from_secs(1);
        const MAX_BODY_BYTES: usize = 1 << 20;
        let fetch_key = async {
            let write = write.try_clone()?.build().ok()?;
            let is_issuable = |body: &&[u8]| {
                write.url().path().ends_with("/v1/operations") && body.len() <= MAX_BODY_BYTES
            };
            let body = write.body()?.as_bytes().filter(is_issuable)?.to_vec();
            let request = self
                .build_request(Method::POST, "/v1/idempotency-keys")
                .headers(write.headers().clone());
            let response = request
                .body(body)
                .timeout(ISSUE_TIMEOUT)
                .send()
                .await
                .ok()?;
            Some(
                response.json::<serde_json::Value>().await.ok()?["key"]
                    .as_str()?
                    .to_owned(),
            )
        };
        fetch_key
            .await
            .unwrap_or_else(|| hex::encode(kumo_node::generate_random_bytes::<16>()))
    }

    /// Sends a `GET` request to `path` and parses the JSON response.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.fetch_json(self.build_request(Method::GET, path)).await
    }
}

/// Returns how long the request to `url` asks the node to wait.
fn get_requested_timeout(url: &reqwest::Url) -> Duration {
    let find_parameter = |name: &str| url.query_pairs().find(|(key, _)| key == name);
    match find_parameter("timeout_ms").and_then(|(_, value)| value.parse().ok()) {
        Some(timeout_ms) => Duration::from_millis(timeout_ms),
        None => find_parameter("wait").map_or(Duration::ZERO, |_| DEFAULT_TIMEOUT),
    }
}

/// Converts `error` into one that says that the request may have taken effect, if `is_possibly_saved`.
fn mark_unknown_result(error: anyhow::Error, is_possibly_saved: bool) -> anyhow::Error {
    if !is_possibly_saved {
        return error;
    }
    anyhow::Error::new(ResponseError {
        possibly_saved: true,
        ..ResponseError::new("failed", format!("{error:#}"))
    })
}

fn describe_failure(api_url: &str, error: reqwest::Error) -> anyhow::Error {
    let (is_invalid, is_refused) = (error.is_builder(), error.is_connect());
    let cause = anyhow::Error::new(error).root_cause().to_string();
    if is_invalid {
        anyhow!("--api-url {api_url:?} is invalid: {cause}")
    } else if cause.contains("invalid peer certificate") {
        anyhow!(
            "cannot verify {api_url}: {cause}; for a private certificate authority, set SSL_CERT_FILE to its certificate"
        )
    } else if is_refused {
        anyhow!("cannot connect to {api_url}: {cause}; is `kumo serve` running?")
    } else {
        InterruptedResponse(format!("no response from the node at {api_url}: {cause}")).into()
    }
}

/// A connection to the node has opened, and ended without a whole response.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InterruptedResponse(String);

/// Retries only while no connection opens, so the node receives the request at most once.
async fn send_when_listening(request: RequestBuilder) -> reqwest::Result<Response> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    while let Some(attempt) = request.try_clone().filter(|_| Instant::now() < deadline) {
        match attempt.send().await {
            Err(error) if error.is_connect() => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
    request.send().await
}

/// Percent-encodes `text` for use as one segment of a URL path.
pub fn encode_path_segment(text: &str) -> String {
    utf8_percent_encode(text, RESERVED_CHARACTERS).to_string()
}
