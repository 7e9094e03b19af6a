//! What a node states about itself in its row of [`Table::ShareRequest`](crate::rows::Table::ShareRequest).
//!
//! Rules version 6 store only a list of site names there. Keywords in that list start further fields, which release 0.4.0
//! reads as sites without stock.

use std::borrow::Cow;

use kumo_chain::Role;
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Shortage, ViewError};

use super::demands::Demand;
use super::{Planner, has_stock_rows};
use crate::names::clean_name;
use crate::operation::{Action, SiteList, decode_operations};
use crate::tag;

/// The `note` of a `member.set_sites` that limits nothing, and has its writer's [`Request`].
pub(crate) const REQUEST_NOTE: &[u8] =
    b"automatic request for the shares of these sites; it sets no limit";
/// A further site replaces the oldest one, other than the node's own.
const MAX_REQUESTED_SITE_COUNT: usize = 4;
/// Precedes [`Request::own_site`].
const SITE_KEYWORD: &[u8] = b"@site";
/// Sets [`Request::is_current_owner`].
const OWNER_KEYWORD: &[u8] = b"@owner";
/// Starts [`Request::claimed_grant`], which the same entry has.
const CLAIM_KEYWORD: &str = "@claim ";
/// Starts a [`Demand`]. The same entry has its numbers and the number of its names, which follow.
const DEMAND_KEYWORD: &str = "@demand ";

#[derive(Clone, Default, PartialEq)]
pub(super) struct Request {
    /// In a fleet with too many unlimited devices to give each a share, the sites whose shares the member requests.
    pub sites: Vec<Vec<u8>>,
    /// The site on whose LAN the device is.
    pub own_site: Option<Vec<u8>>,
    /// Whether an escrow owner without `own_site` selects holders by theirs, which release 0.4.0 does not.
    pub is_current_owner: bool,
    /// The [grant](super::Policies::find_grant) of `own_site` that the device has offered to take over.
    pub claimed_grant: Option<u64>,
    pub demands: Vec<Demand>,
}

impl Request {
    pub fn decode(list: SiteList<'_>) -> Self {
        let (mut request, mut names) = (Self::default(), list.iter());
        while let Some(name) = names.next() {
            match name {
                SITE_KEYWORD => request.own_site = names.next().map(<[u8]>::to_vec),
                OWNER_KEYWORD => request.is_current_owner = true,
                _ if name.starts_with(CLAIM_KEYWORD.as_bytes()) => {
                    request.claimed_grant = parse_numbers(name, CLAIM_KEYWORD).map(|[grant]| grant);
                }
                _ => match parse_numbers(name, DEMAND_KEYWORD) {
                    Some([sequence_number, instance, quantity, deadline_ms, name_count]) => {
                        let mut names = names.by_ref().take(name_count.min(3) as usize);
                        request.demands.push(Demand {
                            names: [(); 3].map(|()| names.next().unwrap_or_default().to_vec()),
                            sequence_number,
                            instance,
                            quantity,
                            deadline_ms,
                        });
                    }
                    None => request.sites.push(name.to_vec()),
                },
            }
        }
        request
    }

    fn encode(&self, member: &str) -> Vec<u8> {
        let mut names = Vec::from_iter(self.sites.iter().map(|site| Cow::from(&site[..])));
        if let Some(site) = &self.own_site {
            names.extend([SITE_KEYWORD, site].map(Cow::from));
        }
        names.extend(self.is_current_owner.then_some(OWNER_KEYWORD.into()));
        names.extend(
            (self.claimed_grant).map(|grant| format!("{CLAIM_KEYWORD}{grant}").into_bytes().into()),
        );
        for demand in &self.demands {
            // A site name cannot be empty, as a lot can.
            let row_names = demand.names.iter().filter(|name| !name.is_empty());
            let header = format!(
                "{DEMAND_KEYWORD}{} {} {} {} {}",
                demand.sequence_number,
                demand.instance,
                demand.quantity,
                demand.deadline_ms,
                row_names.clone().count()
            );
            names.push(header.into_bytes().into());
            names.extend(row_names.map(|name| Cow::from(&name[..])));
        }
        let mut bytes = Vec::new();
        write_integer(&mut bytes, tag::MEMBER_SET_SITES, 0);
        write_bytes(&mut bytes, tag::MEMBER, member.as_bytes());
        write_integer(&mut bytes, tag::SITE_COUNT, names.len() as u64);
        for name in names {
            write_bytes(&mut bytes, tag::SITE, &name);
        }
        write_bytes(&mut bytes, tag::NOTE, REQUEST_NOTE);
        bytes
    }

    /// Whether the member gets shares of `site` although it is one of many unlimited devices.
    pub fn has_site(&self, site: &[u8]) -> bool {
        self.own_site.as_deref() == Some(site) || self.sites.iter().any(|other| other == site)
    }
}

fn parse_numbers<const COUNT: usize>(name: &[u8], keyword: &str) -> Option<[u64; COUNT]> {
    let text = str::from_utf8(name.strip_prefix(keyword.as_bytes())?).ok()?;
    let numbers: Option<Vec<u64>> = text.split(' ').map(|part| part.parse().ok()).collect();
    numbers?.try_into().ok()
}

impl Planner<'_> {
    /// Returns this node's request, if that differs from the stored one. Without `shortages`, it keeps the stored demands.
    pub(super) fn plan_request(
        &self,
        site_setting: Option<&str>,
        refused_entry: &[u8],
        shortages: Option<&[Shortage]>,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        let policies = self.policies;
        if !self.has_rules_6 || policies.protected_items.is_empty() {
            return Ok(None);
        }
        let old_request = (policies.requests.get(self.writer).cloned()).unwrap_or_default();
        let mut request = old_request.clone();
        let is_device = !self.has_role(self.writer, Role::Confirmer);
        // The setting is the name of a LAN, which need not be a site of the ledger.
        request.own_site = site_setting
            .map(|site| clean_name(site).as_bytes().to_vec())
            .filter(|site| {
                is_device
                    && (1..=crate::MAX_NAME_BYTES).contains(&site.len())
                    && policies.is_site_allowed(self.writer, site)
            });
        if is_device && !policies.member_sites.contains_key(self.writer) {
            self.update_requested_sites(&mut request, refused_entry)?;
        }
        if request.own_site != old_request.own_site {
            request.claimed_grant = None;
        }
        if let Some(site) = &request.own_site
            && self.should_claim_site(site)?
        {
            request.claimed_grant = policies.find_grant(site);
        }
        request.is_current_owner |= request.own_site.is_none()
            && (policies.designated_owners.iter()).any(|(site, owner)| {
                owner == self.writer && self.iter_site_devices(site).next().is_some()
            });
        if let Some(shortages) = shortages {
            let demands = self.list_own_demands(shortages)?;
            // An ended demand has no effect, so its removal is not worth an entry.
            if demands != self.list_open_demands(&old_request.demands)? {
                request.demands = demands;
            }
        }
        Ok((request != old_request).then(|| request.encode(self.writer)))
    }

    /// Adds the node's own site, or else the site of a `refused_entry`, if only requests give shares there.
    fn update_requested_sites(
        &self,
        request: &mut Request,
        refused_entry: &[u8],
    ) -> Result<(), ViewError> {
        let (own_site, sites) = (request.own_site.as_ref(), &mut request.sites);
        let is_missing = |site: &[u8], sites: &[Vec<u8>]| {
            Ok::<_, ViewError>(
                !sites.iter().any(|other| other == site)
                    && self.policies.get_owner(site) != self.writer
                    && self.list_candidates(site).1
                    && has_stock_rows(self.rows, site)?,
            )
        };
        // A list that lacks the node's site means that the node has moved.
        if let Some(site) = own_site
            && is_missing(site, sites)?
        {
            *sites = vec![site.clone()];
            return Ok(());
        }
        for operation in decode_operations(refused_entry).unwrap_or_default() {
            if let Action::Move(movement) = &operation.action
                && let Some(site) = movement.source
                && (movement.lines.iter())
                    .any(|line| self.policies.protected_items.contains(line.item))
                && is_missing(site, sites)?
            {
                sites.push(site.to_vec());
                if let Some(site) = own_site.filter(|site| !sites.contains(site)) {
                    sites.insert(0, site.clone());
                }
                while sites.len() > MAX_REQUESTED_SITE_COUNT {
                    sites.remove(usize::from(sites.first() == own_site));
                }
                break;
            }
        }
        Ok(())
    }
}
