//! The members' last contacts, and the progress of merges.

use axum::extract::State;
use kumo_chain::Role;
use kumo_ledger::query::{Page, PageRequest};
use kumo_node::{FleetMember, MergeProgress};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use utoipa::{IntoParams, ToSchema};

use super::error::ApiResult;
use super::read::{Cost, List, respond_from_view};
use super::request::{PageQuery, Parameters, ReadQuery};
use super::search::{Searchable, search_list};
use super::state::ApiState;

/// What a transfer counts.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferUnit {
    /// Unconfirmed entries.
    Entries,
    /// Chunks of a snapshot.
    SnapshotChunks,
}

/// One direction of a merge.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// What the counts measure.
    pub unit: TransferUnit,
    /// What has arrived.
    pub completed_count: u64,
    /// It grows while the sender's side keeps writing.
    pub total_count: u64,
    /// At the rate of the last 20 s. Null if nothing has arrived in that time.
    pub seconds_left: Option<u32>,
}

impl From<kumo_node::Transfer> for Transfer {
    fn from(transfer: kumo_node::Transfer) -> Self {
        Self {
            unit: match transfer.unit {
                kumo_node::TransferUnit::Entries => TransferUnit::Entries,
                kumo_node::TransferUnit::SnapshotChunks => TransferUnit::SnapshotChunks,
            },
            completed_count: transfer.completed_count,
            total_count: (transfer.completed_count).saturating_add(transfer.remaining_count),
            seconds_left: transfer.seconds_left,
        }
    }
}

/// The unfinished transfers between a site and a hub.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Merge {
    /// From the site to the hub. Null if there is none.
    pub upload: Option<Transfer>,
    /// From the hub to the site. Null if there is none.
    pub download: Option<Transfer>,
    /// The longer of their remaining times. Null if one is unknown.
    pub seconds_left: Option<u32>,
}

impl From<MergeProgress> for Merge {
    fn from(progress: MergeProgress) -> Self {
        Self {
            upload: progress.upload.map(Transfer::from),
            download: progress.download.map(Transfer::from),
            seconds_left: progress.get_seconds_left(),
        }
    }
}

/// A merge in progress.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SiteMerge {
    /// The member name of this node, or of another site's relay.
    pub name: Option<String>,
    /// The site that is merging.
    pub site: Option<String>,
    /// Its upload and download.
    #[serde(flatten)]
    pub progress: Merge,
}

impl From<kumo_node::SiteMerge> for SiteMerge {
    fn from(merge: kumo_node::SiteMerge) -> Self {
        Self {
            name: merge.name,
            site: merge.site,
            progress: merge.progress.into(),
        }
    }
}

/// What this node knows about a member. Unknown values are null.
#[derive(Serialize, ToSchema)]
pub struct FleetItem {
    name: String,
    #[schema(value_type = Vec<String>)]
    roles: Vec<Role>,
    site: Option<String>,
    /// The version of its program.
    version: Option<String>,
    /// The newest rules version that its program implements.
    newest_rules_version: Option<u32>,
    /// Whether it was last seen with a release that cannot connect. Its writes merge after its upgrade, or by bundle.
    needs_upgrade: bool,
    /// Whether it is in contact now.
    connected: Option<bool>,
    /// The last contact in milliseconds since 1970, by this node's clock. It is the present while connected.
    last_contact_ms: Option<i64>,
    /// The same time in ISO 8601.
    last_contact: Option<String>,
    /// The age of that contact, which does not depend on wall clocks.
    seconds_since_contact: Option<u64>,
    /// Its unconfirmed entries that this node stores or was told of. A member that is out of contact may have more.
    unconfirmed_count: Option<u64>,
    /// The merge on its uplink, if it is the relay of a merging site.
    merge: Option<Merge>,
    /// What its site's relay has last reported, at most 30 minutes ago while it is in contact.
    uplink: Option<super::uplink::SiteUplink>,
    /// The bytes of today in that report.
    site_bytes_today: Option<u64>,
}

impl From<&FleetMember> for FleetItem {
    fn from(state: &FleetMember) -> Self {
        let time = (state.last_contact_ms)
            .and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
        Self {
            name: state.member.name.clone(),
            roles: state.member.roles.iter().collect(),
            site: state.profile.site.clone(),
            version: state.profile.version.clone(),
            newest_rules_version: state.profile.rules_version,
            needs_upgrade: state.profile.needs_upgrade,
            connected: state.contact_age_ms.map(|_| state.is_connected),
            last_contact_ms: state.last_contact_ms,
            last_contact: time.map(|time| format!("{time:.0}")),
            seconds_since_contact: state.contact_age_ms.map(|age_ms| age_ms / 1000),
            unconfirmed_count: state.unconfirmed_count,
            site_bytes_today: state.site_bytes_today,
            uplink: state.uplink.as_ref().map(Into::into),
            merge: state.merge.is_active().then(|| state.merge.into()),
        }
    }
}

impl Searchable for FleetItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(&self.name);
        self.site
            .iter()
            .chain(&self.version)
            .for_each(|text| visit(text));
        self.roles.iter().for_each(|role| visit(role.name()));
    }
}

/// The filters of the fleet list.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FleetQuery {
    /// Only members of this site.
    site: Option<String>,
    /// Only members that are in contact, or only the others.
    connected: Option<bool>,
    /// Words that must each occur in the name, site, version or roles.
    search: Option<String>,
}

impl FleetQuery {
    fn selects_member(&self, member: &FleetMember) -> bool {
        let is_at_site =
            |site: &String| (member.profile.site.iter()).any(|own| own.nfc().eq(site.chars()));
        self.site.as_ref().is_none_or(is_at_site)
            && self
                .connected
                .is_none_or(|connected| connected == member.is_connected)
    }
}

/// Lists the members by name, with their last contacts and unconfirmed work.
///
/// A hub knows of the whole fleet. A device knows of its peers and of the nodes behind it.
#[utoipa::path(get, path = "/v1/fleet", params(ReadQuery, PageQuery, FleetQuery),
    responses((status = 200, description = "One page", body = inline(List<FleetItem>))))]
pub async fn list_fleet(
    State(state): State<ApiState>,
    Parameters { read, page, route }: Parameters<FleetQuery>,
) -> ApiResult {
    let after = page.parse_key_cursor()?.map(hex::encode);
    let reader = read.open_view(&state).await?;
    let mut members = state.node.list_fleet().await?;
    respond_from_view(reader, Cost::Heavy, move |_| {
        members.retain(|member| route.selects_member(member));
        let request = PageRequest {
            after: after.as_deref(),
            limit: page.limit(),
        };
        Ok(search_list(route.search.as_deref(), request, |request| {
            Ok(select_page(&members, request))
        })?)
    })
    .await
}

/// A cursor is the hex encoding of a name, which sorts as the name does.
fn select_page(members: &[FleetMember], request: PageRequest<'_>) -> Page<FleetItem> {
    let cursor = request.after.unwrap_or_default();
    let start = members.partition_point(|state| *hex::encode(&state.member.name) <= *cursor);
    let items = Vec::from_iter(
        members[start..]
            .iter()
            .take(request.limit)
            .map(FleetItem::from),
    );
    let last_item = items.last().filter(|_| start + items.len() < members.len());
    let next = last_item.map(|item| hex::encode(&item.name));
    Page { items, next }
}
