//! Parses query strings, path parameters and bodies, with errors that name the field.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use unicode_normalization::UnicodeNormalization;
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ApiResult};
use super::limits::{DEFAULT_PAGE_LIMIT, DEFAULT_TIMEOUT, MAX_PAGE_LIMIT};

/// Which view a read uses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ViewName {
    /// Every entry that the node has applied, confirmed or not.
    #[default]
    Latest,
    /// The confirmed prefix, which never changes.
    Confirmed,
}

/// Parameters of every read.
#[derive(Debug, Clone, Copy, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// The view to read.
    #[serde(default)]
    #[param(inline)]
    pub view: ViewName,
    /// Reads a view that `POST /v1/views` has pinned. It excludes `min_confirmed_length`.
    pub view_id: Option<u64>,
    /// Waits until the view's confirmed length is at least this; 504 `timeout` otherwise.
    pub min_confirmed_length: Option<u64>,
    /// How long to wait, in milliseconds. The default is 30,000.
    pub timeout_ms: Option<u64>,
}

impl ReadQuery {
    pub fn timeout(&self) -> Duration {
        self.timeout_ms
            .map_or(DEFAULT_TIMEOUT, Duration::from_millis)
    }
}

/// Parameters of every list.
#[derive(Debug, Clone, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// Maximum number of items. The default is 1,000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<usize>,
    /// The `next` cursor of the previous page.
    pub after: Option<String>,
}

impl PageQuery {
    /// Returns the number that follows the cursor, or else `from`.
    pub fn get_start(&self, from: Option<u64>) -> ApiResult<u64> {
        let after_cursor = self
            .parse_numeric_cursor()?
            .map(|last| last.saturating_add(1));
        Ok(after_cursor.or(from).unwrap_or(0))
    }

    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE_LIMIT)
    }

    /// Parses a cursor that is the number of the last item returned.
    pub fn parse_numeric_cursor(&self) -> ApiResult<Option<u64>> {
        let cursor = self.after.as_deref();
        cursor
            .map(|text| text.parse().map_err(|_| self.create_cursor_error()))
            .transpose()
    }

    /// Parses a cursor that is the hex encoding of the last key returned.
    pub fn parse_key_cursor(&self) -> ApiResult<Option<Vec<u8>>> {
        let cursor = self.after.as_deref();
        cursor
            .map(|text| hex::decode(text).map_err(|_| self.create_cursor_error()))
            .transpose()
    }

    pub fn create_cursor_error(&self) -> ApiError {
        ApiError::bad_request(format!(
            "query parameter `after` is {:?}; expected the `next` cursor of this list",
            self.after.as_deref().unwrap_or_default()
        ))
    }
}

/// The parameter set of a route that has none of its own.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

const SHARED_PARAMETERS: [&str; 6] = [
    "view",
    "view_id",
    "min_confirmed_length",
    "timeout_ms",
    "limit",
    "after",
];

/// A parsed query string. `T` holds the route's own parameters and denies unknown ones, so that a
/// misspelled filter is an error instead of a wrong answer.
pub struct Parameters<T = NoParameters> {
    pub read: ReadQuery,
    pub page: PageQuery,
    pub route: T,
}

impl<T: DeserializeOwned> Parameters<T> {
    fn parse(query: &str) -> ApiResult<Self> {
        check_encoding(query)?;
        let mut shared = form_urlencoded::Serializer::new(String::new());
        let mut route = form_urlencoded::Serializer::new(String::new());
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if SHARED_PARAMETERS.contains(&&*name) {
                shared.append_pair(&name, &value);
            } else {
                route.append_pair(&name, &value.nfc().collect::<String>());
            }
        }
        let shared = shared.finish();
        let page: PageQuery = deserialize_query(&shared)?;
        if !(1..=MAX_PAGE_LIMIT).contains(&page.limit()) {
            return Err(ApiError::bad_request(format!(
                "query parameter `limit` is {}; expected 1 to {MAX_PAGE_LIMIT}",
                page.limit()
            )));
        }
        Ok(Self {
            read: deserialize_query(&shared)?,
            page,
            route: deserialize_query(&route.finish())?,
        })
    }
}

/// The query parser replaces invalid UTF-8, so a filter in another encoding would silently match nothing.
fn check_encoding(query: &str) -> ApiResult<()> {
    let is_invalid = |pair: &&str| percent_decode_str(pair).decode_utf8().is_err();
    match query.split('&').find(is_invalid) {
        Some(pair) => Err(ApiError::bad_request(format!(
            "query parameter {pair:?} is not percent-encoded UTF-8"
        ))),
        None => Ok(()),
    }
}

fn deserialize_query<T: DeserializeOwned>(query: &str) -> ApiResult<T> {
    let pairs = form_urlencoded::parse(query.as_bytes());
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map_err(|error| {
        let name = error.path().to_string();
        let cause = error.inner();
        ApiError::bad_request(match pairs.into_iter().find(|(key, _)| *key == name) {
            Some((_, value)) => format!("query parameter `{name}` is {value:?}: {cause}"),
            None => format!("invalid query: {cause}"),
        })
    })
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Self::parse(parts.uri.query().unwrap_or_default())
    }
}

/// A route's path parameters, joined by slashes, percent-decoded and normalized to NFC.
pub struct PathParameter(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathParameter {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        match Path::<Vec<String>>::from_request_parts(parts, state).await {
            Ok(Path(mut segments)) => {
                // A wildcard matches no empty text.
                if segments.len() == 1 && parts.uri.path().ends_with('/') {
                    segments.push(String::new());
                }
                Ok(Self(segments.join("/").nfc().collect()))
            }
            Err(rejection) => Err(ApiError::bad_request(rejection.body_text())),
        }
    }
}

/// Serializes `value` as its text.
pub fn serialize_as_text<S: serde::Serializer>(
    value: &impl std::fmt::Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

/// Parses an optional parameter, such as a time. An empty one, as a form sends it, is absent.
pub fn deserialize_from_text<
    'de,
    D: serde::Deserializer<'de>,
    T: std::str::FromStr<Err: std::fmt::Display>,
>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    let text = String::deserialize(deserializer)?;
    (!text.is_empty())
        .then(|| text.parse().map_err(serde::de::Error::custom))
        .transpose()
}

/// Parses a JSON body.
pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    let create_error =
        |cause: &dyn std::fmt::Display| ApiError::bad_request(format!("invalid body: {cause}"));
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer)
        .map_err(|error| create_error(&error))?;
    deserializer.end().map_err(|error| create_error(&error))?;
    Ok(value)
}
