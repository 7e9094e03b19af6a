//! What a node states about itself: its site, and the sites whose shares it requests.

use kumo_chain::Role;
use kumo_view::ViewError;

use super::{Planner, has_stock_rows};
use crate::names::clean_name;
use crate::operation::{Action, decode_operations};

/// A further site replaces the oldest one, other than the node's own.
const MAX_REQUESTED_SITE_COUNT: usize = 4;

/// Rules without grants store only `sites`.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Request {
    /// In a fleet with too many unlimited devices to give each a share, the sites whose shares the member requests.
    pub sites: Vec<Vec<u8>>,
    /// The site on whose LAN the member is. A hub states it only if it is that site's designated owner.
    pub own_site: Option<Vec<u8>>,
    /// The [grant](super::Policies::find_grant) of `own_site` that the device has offered to take over.
    pub claimed_grant: Option<u64>,
}

impl Request {
    /// Whether the member gets shares of `site` although it is one of many unlimited devices.
    pub fn has_site(&self, site: &[u8]) -> bool {
        self.own_site.as_deref() == Some(site) || self.sites.iter().any(|other| other == site)
    }
}

impl Planner<'_> {
    /// Returns this node's request, if that differs from the stored one.
    pub(super) fn plan_request(
        &self,
        site_setting: Option<&str>,
        refused_entry: &[u8],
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
                (is_device
                    || (policies.designated_owners.get(site))
                        .is_some_and(|name| name == self.writer))
                    && (1..=crate::MAX_NAME_BYTES).contains(&site.len())
                    && policies.is_site_allowed(self.writer, site)
            });
        if is_device && !policies.member_sites.contains_key(self.writer) {
            self.update_requested_sites(&mut request, refused_entry)?;
        }
        request.own_site.take_if(|_| !self.has_grants);
        if request.own_site != old_request.own_site {
            request.claimed_grant = None;
        }
        if let Some(site) = &request.own_site
            && self.should_claim_site(site)?
        {
            request.claimed_grant = policies.find_grant(site);
        }
        Ok((request != old_request).then(|| self.encode_request(&request)))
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
