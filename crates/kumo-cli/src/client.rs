//! HTTP client of a running node, used by every client command.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kumo_node::{DataDirectory, is_valid_token};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Method, RequestBuilder, Response, StatusCode, header, redirect};
use serde::Deserialize;
use serde::de::DeserializeOwned;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a refused connection is retried, so that a command can directly follow `kumo serve &`.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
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
#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{message} ({code})")]
pub struct ResponseError {
    /// Stable identifier of the cause, such as `insufficient_stock`.
    pub code: String,
    /// Description of the cause.
    pub message: String,
    /// The line of an NDJSON body that caused the error, from 1.
    pub line: Option<usize>,
}

impl ResponseError {
    /// A failure that a command derives from a successful response.
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self {
            code: code.to_owned(),
            message: message.into(),
            line: None,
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
        let response = (send_when_listening(request).await)
            .map_err(|error| describe_failure(&self.api_url, error))?;
        let status = response.status();
        let media_type = response.headers().get(header::CONTENT_TYPE);
        let is_page = media_type.is_some_and(|value| value.as_bytes().starts_with(b"text/html"));
        ensure!(
            !(status.is_redirection() || status.is_success() && is_page),
            "{} answered {status} with a redirect or a web page, which no node does; sign in to the gateway, or correct --api-url",
            self.api_url
        );
        if status.is_success() {
            return Ok(response);
        }
        let body: ErrorBody = (response.json().await).with_context(|| {
            format!("{} answered {status} without an error object", self.api_url)
        })?;
        Err(body.error.into())
    }

    /// Sends `request` and parses the JSON response.
    pub async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let response = self.send_request(request).await?;
        response
            .json()
            .await
            .context("cannot parse the node's response")
    }

    /// Calls `visit` with each item of every page of the list at `path`.
    pub async fn visit_items<T: DeserializeOwned>(
        &self,
        path: &str,
        filters: &[(&str, &str)],
        mut visit: impl FnMut(T),
    ) -> Result<()> {
        #[derive(Deserialize)]
        struct Page<T> {
            items: Vec<T>,
            next: Option<String>,
        }
        let mut cursor = None;
        loop {
            let request = (self.build_request(Method::GET, path).query(filters))
                .query(&[("limit", crate::http::limits::MAX_PAGE_LIMIT)])
                .query(&[("after", cursor)]);
            let page: Page<T> = self.fetch_json(request).await?;
            page.items.into_iter().for_each(&mut visit);
            cursor = page.next;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// Sends a `GET` request to `path` and parses the JSON response.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.fetch_json(self.build_request(Method::GET, path)).await
    }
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
        anyhow!("no response from the node at {api_url}: {cause}")
    }
}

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
