//! In a fleet with too many unlimited devices to give each a share, a device requests the shares of the sites where it works.

use kumo_chain::{Membership, Role};
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Rows, ViewError, Writer};

use super::{MAX_UNLIMITED_HOLDER_COUNT, Planner, Policies, list_stock_sites};
use crate::operation::{Action, SiteList, decode_operations};
use crate::tag;

/// The `note` of a `member.set_sites` that limits nothing, and lists the sites whose shares its writer requests.
pub(crate) const REQUEST_NOTE: &[u8] =
    b"automatic request for the shares of these sites; it sets no limit";
/// A further site replaces the oldest one, other than the node's own.
const MAX_REQUESTED_SITE_COUNT: usize = 4;

/// See [`Application::plan_requests`](kumo_view::Application::plan_requests).
pub(crate) fn plan_request(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    own_site: Option<&str>,
    refused_entry: &[u8],
) -> Result<Option<Vec<u8>>, ViewError> {
    if membership.member_count() <= MAX_UNLIMITED_HOLDER_COUNT
        || membership.get_roles(&writer.key).contains(Role::Confirmer)
        || (own_site.is_none() && refused_entry.is_empty())
    {
        return Ok(None);
    }
    let policies = Policies::load(rows, membership)?;
    if policies.protected_items.is_empty() || policies.member_sites.contains_key(&writer.name) {
        return Ok(None);
    }
    let planner = Planner::new(rows, membership, &policies, writer);
    let old_sites = (policies.requested_sites.get(&writer.name)).map(|sites| SiteList(sites));
    let mut sites = Vec::from_iter(old_sites.unwrap_or_default().iter());
    let is_missing = |site: &[u8], sites: &[&[u8]]| {
        !sites.contains(&site)
            && policies.get_owner(site) != writer.name
            && planner.list_candidates(site).1
    };
    let own_site = own_site.map(str::as_bytes);
    // The node's site is the name of a LAN, which need not be a site of the ledger.
    if let Some(site) = own_site
        && is_missing(site, &sites)
        && list_stock_sites(rows)?.contains(site)
    {
        return Ok(Some(encode_request(&writer.name, &[site])));
    }
    let operations = decode_operations(refused_entry).unwrap_or_default();
    let refused_site = operations
        .iter()
        .find_map(|operation| match &operation.action {
            Action::Move(movement) => movement.source.filter(|site| {
                (movement.lines.iter()).any(|line| policies.protected_items.contains(line.item))
                    && is_missing(site, &sites)
            }),
            _ => None,
        });
    match refused_site {
        Some(site) if list_stock_sites(rows)?.contains(site) => sites.push(site),
        _ => return Ok(None),
    }
    // A request that lacks the node's site means that the node has moved, so list it even before it has stock.
    if let Some(site) = own_site
        && (1..=crate::MAX_NAME_BYTES).contains(&site.len())
        && !sites.contains(&site)
    {
        sites.insert(0, site);
    }
    while sites.len() > MAX_REQUESTED_SITE_COUNT {
        sites.remove(usize::from(Some(sites[0]) == own_site));
    }
    Ok(Some(encode_request(&writer.name, &sites)))
}

fn encode_request(member: &str, sites: &[&[u8]]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_integer(&mut bytes, tag::MEMBER_SET_SITES, 0);
    write_bytes(&mut bytes, tag::MEMBER, member.as_bytes());
    write_integer(&mut bytes, tag::SITE_COUNT, sites.len() as u64);
    for site in sites {
        write_bytes(&mut bytes, tag::SITE, site);
    }
    write_bytes(&mut bytes, tag::NOTE, REQUEST_NOTE);
    bytes
}
