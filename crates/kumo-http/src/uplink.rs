//! The bytes of a site's uplink, its budget, and the request that overrides it.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use kumo_node::{SiteReport, UplinkStatus, get_day};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::read::WithLengths;
use super::request::Parameters;
use super::state::ApiState;

/// The bytes of one day.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct UplinkDay {
    /// The date in UTC, as `YYYY-MM-DD`.
    pub date: String,
    /// Both directions together, with the packets' headers.
    pub byte_count: u64,
}

impl UplinkDay {
    fn new(day: u32, byte_count: u64) -> Self {
        let time = jiff::Timestamp::UNIX_EPOCH
            .saturating_add(Duration::from_secs(u64::from(day) * 86_400));
        let date = time.unwrap_or_default().strftime("%F").to_string();
        Self { date, byte_count }
    }
}

/// What the site's devices have exchanged with other sites, whichever of them was the relay. It is empty on a hub.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Uplink {
    /// The bytes since midnight in UTC.
    pub bytes_today: u64,
    /// Today and the 31 days before it, oldest first, except for those without bytes.
    pub days: Vec<UplinkDay>,
    /// The site's budget. Null if it has none.
    pub budget_bytes_per_day: Option<u64>,
    /// The member whose setting that is.
    pub budget_member: Option<String>,
    /// The bytes that the view may take now. They are negative after an overrun.
    pub balance_bytes: Option<i64>,
    /// The time since the view last had all that its hub had. Null unless a budget limits the view.
    pub view_age_seconds: Option<u64>,
    /// Why that time is not 0, and what to do.
    pub view_wait: Option<String>,
}

impl Uplink {
    pub(crate) fn new(status: &UplinkStatus, time_ms: i64) -> Self {
        let days = status.day_bytes.iter();
        Self {
            bytes_today: status
                .day_bytes
                .get(&get_day(time_ms))
                .copied()
                .unwrap_or(0),
            days: days
                .map(|(day, bytes)| UplinkDay::new(*day, *bytes))
                .collect(),
            budget_bytes_per_day: status.budget,
            budget_member: status.budget_member.clone(),
            balance_bytes: status.balance_bytes,
            view_age_seconds: status.view_age.map(|age| age.as_secs()),
            view_wait: status.view_wait.clone(),
        }
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, value) in [
            (
                "uplink_today_bytes",
                "Bytes of the site's uplink since midnight in UTC",
                self.bytes_today,
            ),
            (
                "uplink_daily_budget_bytes",
                "Budget of the site's uplink, or 0 without one",
                self.budget_bytes_per_day.unwrap_or(0),
            ),
            (
                "budget_delay_seconds",
                "Age of a view that a budget limits, or else 0",
                self.view_age_seconds.unwrap_or(0),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
}

/// The uplink of a member's site.
#[derive(Serialize, ToSchema)]
pub struct SiteUplink {
    /// The day of the report, and the one before it.
    days: [UplinkDay; 2],
    /// The site's budget. Null if it has none.
    budget_bytes_per_day: Option<u64>,
    /// The age of the report.
    seconds_since_report: u64,
}

impl From<&SiteReport> for SiteUplink {
    fn from(report: &SiteReport) -> Self {
        Self {
            days: [0, 1].map(|index| {
                UplinkDay::new(
                    report.day.saturating_sub(index),
                    report.day_bytes[index as usize],
                )
            }),
            budget_bytes_per_day: report.budget,
            seconds_since_report: report.age_ms / 1000,
        }
    }
}

pub(crate) fn describe_ignored_budget(status: &UplinkStatus) -> Option<String> {
    status.is_budget_ignored.then(|| {
        "the site's hub ignores its uplink budget, as release 0.4.0 does; upgrade the hubs"
            .to_owned()
    })
}

/// The result of a sync.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SyncResult {
    /// The number of checkpoints in the view.
    pub checkpoint_count: u64,
}

/// Brings the view up to date now, whatever the site's budget.
///
/// It answers once the view has all that the nearest hub had confirmed. After `timeout_ms` it answers 504 `timeout`, and
/// the download continues. If no hub answers within 10 s, it answers 503 `no_quorum`.
#[utoipa::path(post, path = "/v1/sync",
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait, in milliseconds. The default is 30,000.")),
    responses((status = 200, description = "The view is current", body = inline(WithLengths<SyncResult>))))]
pub async fn sync_view(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let timeout = parameters.read.timeout();
    let (reader, is_current) =
        state
            .node
            .sync_view(timeout)
            .await
            .map_err(|error| match error {
                kumo_node::NodeError::Request(kumo_node::RequestError::NoQuorum) => ApiError::new(
                    StatusCode::SERVICE_UNAVAILABLE,
                    "no_quorum",
                    "no hub answers; check the site's uplink",
                ),
                error => error.into(),
            })?;
    let lengths = Lengths::from(&reader);
    if !is_current {
        let message = format!(
            "the view is not current after {} ms; the download continues",
            timeout.as_millis()
        );
        return Err(
            ApiError::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message).with_lengths(lengths),
        );
    }
    let checkpoint_count = reader.chain().checkpoint_count();
    lengths.respond(SyncResult { checkpoint_count })
}
