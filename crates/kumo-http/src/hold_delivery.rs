//! Which sites have yet to receive a recall.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use kumo_ledger::query::HoldItem;
use kumo_ledger::rows::{HoldRow, Table};
use kumo_node::Recipient;
use kumo_view::{Rows, ViewError};
use serde::Serialize;
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::read::WithLengths;
use super::request::{Parameters, PathParameter};
use super::state::ApiState;

/// Allows a few round trips of a satellite link. A hub that is down never answers.
const DEFAULT_HUB_TIMEOUT: Duration = Duration::from_secs(5);

/// How far a hold has spread.
#[derive(Serialize, ToSchema)]
pub struct HoldDelivery {
    #[serde(flatten)]
    hold: HoldItem,
    /// Whether a hub has confirmed the hold. Until then, no other site has it.
    confirmed: bool,
    /// The hubs that have not answered, or lack the hold. The sites that use them may be listed although they have it.
    unanswered_hubs: Vec<String>,
    /// The sites with a writer that has not reported the hold, and so may still issue the lot.
    missing_sites: Vec<MissingSite>,
}

/// A site that a hold has not wholly reached.
#[derive(Serialize, ToSchema)]
pub struct MissingSite {
    /// Null for the members that have reported no site.
    #[schema(required)]
    site: Option<String>,
    /// The number of its writers.
    member_count: usize,
    /// Those of them that have the hold.
    received_count: usize,
    /// The names of the others.
    missing_members: Vec<String>,
    /// The age of the newest contact of one of those with a hub. Null if there was none.
    #[schema(required)]
    seconds_since_contact: Option<u64>,
}

fn list_missing_sites(writers: Vec<Recipient>) -> Vec<MissingSite> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for writer in writers {
        sites.entry(writer.site.clone()).or_default().push(writer);
    }
    let describe_site = |(site, mut writers): (_, Vec<Recipient>)| {
        let member_count = writers.len();
        writers.retain(|writer| !writer.has_row);
        (!writers.is_empty()).then(|| MissingSite {
            site,
            member_count,
            received_count: member_count - writers.len(),
            seconds_since_contact: (writers.iter().filter_map(|x| x.seconds_since_contact)).min(),
            missing_members: writers.into_iter().map(|writer| writer.name).collect(),
        })
    };
    sites.into_iter().filter_map(describe_site).collect()
}

/// Returns the open hold `name` of the view `reader` or of its bulletins.
fn find_hold(reader: &kumo_view::ViewReader, name: &str) -> Result<Option<HoldItem>, ViewError> {
    let value = reader.get(&Table::Hold.encode_key(&[name.as_bytes()]))?;
    let Some(value) = value.filter(|_| !kumo_ledger::has_earlier_rules(reader)) else {
        let holds = kumo_ledger::list_reported_holds(&reader.urgent_rows(), reader)?;
        return Ok(holds.into_iter().find(|hold| hold.hold == name));
    };
    let row = HoldRow::decode(&value)?;
    let [item, lot] = [row.item, row.lot].map(|name| String::from_utf8_lossy(name).into());
    let hold = name.to_owned();
    Ok(Some(HoldItem { hold, item, lot }))
}

/// Asks every hub which sites have not yet received a hold.
#[utoipa::path(get, path = "/v1/holds/{hold}/delivery",
    params(("hold" = String, Path, description = "The hold's name"),
        ("timeout_ms" = Option<u64>, Query, description = "How long to wait for the hubs. The default is 5,000.")),
    responses((status = 200, description = "The sites that lack the hold", body = inline(WithLengths<HoldDelivery>))))]
pub async fn get_hold_delivery(
    State(state): State<ApiState>,
    PathParameter(name): PathParameter,
    Parameters { read, .. }: Parameters,
) -> ApiResult {
    let reader = read.open_view(&state).await?;
    let hold = find_hold(&reader, &name)?
        .ok_or_else(|| ApiError::not_found(format!("no hold named {name:?} is open")))?;
    let (key, lengths) = (
        kumo_ledger::encode_urgent_key(&hold),
        Lengths::from(&reader),
    );
    drop(reader);
    let timeout = (read.timeout_ms).map_or(DEFAULT_HUB_TIMEOUT, |_| read.timeout());
    let delivery = state.node.fetch_row_delivery(key, timeout).await?;
    lengths.respond(HoldDelivery {
        hold,
        confirmed: delivery.is_confirmed,
        unanswered_hubs: delivery.unanswered_hubs,
        missing_sites: list_missing_sites(delivery.writers),
    })
}
