//! The health of the whole fleet, as any hub sees it.

mod findings;
mod hubs;
mod metrics;
mod open_work;
mod sites;

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_node::{FleetMember, HubHealth, Node};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

pub use self::findings::{Finding, FindingCode, Severity};
pub(crate) use self::hubs::describe_hub_faults;
pub use self::hubs::{HubItem, HubState, Hubs, describe_margin};
pub(crate) use self::open_work::OpenWorkCache;
pub use self::sites::{SiteHealth, Sites};
use crate::error::{ApiError, ApiResult};
use crate::lengths::Lengths;
use crate::read::WithLengths;
use crate::request::Parameters;
use crate::state::ApiState;

pub(crate) const DEFAULT_THRESHOLD_SECONDS: u64 = 600;
/// Each member reports its own version, so their number needs a limit.
const MAX_VERSION_COUNT: usize = 10;

/// The health of the fleet.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The greatest severity of the `findings`.
    pub state: Severity,
    /// What needs attention, the most severe first.
    pub findings: Vec<Finding>,
    /// The hubs and their quorum.
    #[serde(flatten)]
    pub hubs: Hubs,
    /// The devices and their sites.
    #[serde(flatten)]
    pub sites: Sites,
    /// Null while the hub has no view. With many rows, this count and the next may be a few seconds old.
    pub open_conflict_count: Option<u64>,
    /// The stock rows that need a recount.
    pub recount_count: Option<u64>,
    /// The most used releases, up to 10.
    pub versions: Vec<VersionCount>,
    /// The members that were last seen with a release that cannot connect.
    pub needs_upgrade_count: usize,
    /// The age of the last backup that any hub has recorded. Null if there is none.
    pub seconds_since_backup: Option<u64>,
}

/// The members that run one release.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct VersionCount {
    /// The version of the program.
    pub version: String,
    /// The members that had it at their last contact.
    pub member_count: usize,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct HealthQuery {
    /// After this time, a site or device counts as silent or lagging. The default is 600.
    threshold_seconds: Option<u64>,
}

/// Returns `None` on a device. `sites` has at most `site_limit` items.
pub(crate) async fn collect_health(
    state: &ApiState,
    threshold_seconds: u64,
    site_limit: usize,
) -> ApiResult<Option<Health>> {
    let mut status = state.node.get_status().await?;
    let Some(mut hub_health) = status.hub_health.take() else {
        return Ok(None);
    };
    // The node adds problems that its replica does not know of.
    for hub in (hub_health.hubs.iter_mut()).filter(|hub| hub.key == state.node.public_key()) {
        hub.problem_count = Some(status.problems.len() as u32);
    }
    let fleet = state.node.list_fleet().await?;
    let open_work = open_work::count_open_work(state).await;
    let seconds_since_backup = measure_backup_age(&state.node, &hub_health);
    let lags = sites::index_lags(&hub_health.lags);
    let mut health = Health {
        state: Severity::Healthy,
        findings: Vec::new(),
        hubs: Hubs::new(&hub_health, &status, &fleet, &lags),
        sites: Sites::new(&fleet, &lags, threshold_seconds),
        open_conflict_count: open_work.map(|counts| counts.conflict_count),
        recount_count: open_work.map(|counts| counts.recount_count),
        versions: count_versions(&fleet),
        needs_upgrade_count: (fleet.iter().filter(|x| x.profile.needs_upgrade)).count(),
        seconds_since_backup,
    };
    health.findings = findings::list_findings(&health, threshold_seconds);
    health.state = (health.findings.first()).map_or(Severity::Healthy, |first| first.severity);
    health.sites.sites.truncate(site_limit);
    Ok(Some(health))
}

fn measure_backup_age(node: &Node, health: &HubHealth) -> Option<u64> {
    let age_ms = (node.read_wall_clock_ms()).saturating_sub(health.backup_time_ms?);
    Some(age_ms.max(0) as u64 / 1000)
}

fn count_versions(fleet: &[FleetMember]) -> Vec<VersionCount> {
    let mut counts = BTreeMap::<_, usize>::new();
    for version in fleet
        .iter()
        .filter_map(|state| state.profile.version.as_ref())
    {
        *counts.entry(version).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    let describe_version = |(version, member_count): (&String, _)| VersionCount {
        version: version.clone(),
        member_count,
    };
    Vec::from_iter(
        counts
            .into_iter()
            .take(MAX_VERSION_COUNT)
            .map(describe_version),
    )
}

fn create_device_error() -> ApiError {
    let message = "this node is no hub, and only a hub knows of the whole fleet";
    ApiError::new(StatusCode::FORBIDDEN, "not_confirmer", message)
}

/// Returns the health of all hubs and sites. Only a hub answers, also while it is catching up.
#[utoipa::path(get, path = "/v1/health",
    params(HealthQuery, ("limit" = Option<usize>, Query, minimum = 1, maximum = 10_000,
        description = "The most items of `sites`. The default is 1,000.")),
    responses((status = 200, description = "The health", body = inline(WithLengths<Health>))))]
pub(crate) async fn get_health(
    State(state): State<ApiState>,
    Parameters { page, route, .. }: Parameters<HealthQuery>,
) -> ApiResult {
    let reader = state.node.read_stored_view(ViewKind::Latest);
    let lengths = reader
        .map(|reader| Lengths::from(&reader))
        .unwrap_or_default();
    let threshold_seconds = route.threshold_seconds.unwrap_or(DEFAULT_THRESHOLD_SECONDS);
    let health = collect_health(&state, threshold_seconds, page.limit()).await?;
    lengths.respond(health.ok_or_else(create_device_error)?)
}

/// Records that a complete backup of this hub has just been stored. `kumo bundle export` sends it.
#[utoipa::path(post, path = "/v1/backups",
    responses((status = 200, description = "The time is durable", body = Object)))]
pub(crate) async fn record_backup(
    State(state): State<ApiState>,
    _: Parameters,
) -> ApiResult<Json<Value>> {
    (state.node.get_status().await?.hub_health).ok_or_else(create_device_error)?;
    state.node.record_backup().await?;
    Ok(Json(json!({"recorded": true})))
}
