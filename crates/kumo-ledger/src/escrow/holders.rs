//! Which members get shares at a site.

use std::collections::BTreeMap;

use kumo_chain::Role;

use super::division::OwnerPart;
use super::{MAX_UNLIMITED_HOLDER_COUNT, Planner};
use crate::operation::SiteList;

/// The writers by the sites that they may use. Each list is in the order of the membership.
#[derive(Default)]
pub(super) struct WriterIndex<'a> {
    limited_writers: BTreeMap<&'a [u8], Vec<&'a str>>,
    unlimited_writers: Vec<&'a str>,
    /// The devices that may use the site on whose LAN they are.
    site_devices: BTreeMap<&'a [u8], Vec<&'a str>>,
}

impl<'a> Planner<'a> {
    fn get_writer_index(&self) -> &WriterIndex<'a> {
        self.writer_index.get_or_init(|| {
            let (mut index, policies) = (WriterIndex::default(), self.policies);
            for member in
                (self.membership.members()).filter(|member| member.roles.contains(Role::Writer))
            {
                let name = member.name.as_str();
                let sites = policies.member_sites.get(name).map(|sites| SiteList(sites));
                index
                    .unlimited_writers
                    .extend(sites.is_none().then_some(name));
                for site in sites.unwrap_or_default().iter() {
                    let writers = index.limited_writers.entry(site).or_default();
                    writers.extend((writers.last() != Some(&name)).then_some(name));
                }
                if let Some(site) = policies.find_own_site(name)
                    && sites.is_none_or(|sites| sites.contains(site))
                    && !member.roles.contains(Role::Confirmer)
                {
                    index.site_devices.entry(site).or_default().push(name);
                }
            }
            index
        })
    }

    /// Returns the devices that have stated `site` as their own, and may use it.
    pub(super) fn iter_site_devices(&self, site: &[u8]) -> impl Iterator<Item = &'a str> {
        (self
            .get_writer_index()
            .site_devices
            .get(site)
            .into_iter()
            .flatten())
        .copied()
    }

    pub(super) fn has_role(&self, name: &str, role: Role) -> bool {
        (self.membership.find_member(name)).is_some_and(|member| member.roles.contains(role))
    }

    /// Returns the members that get shares at `site`. An owner that is not among them keeps its part unreserved.
    pub(super) fn list_holders(&self, site: &[u8]) -> Vec<&'a str> {
        let (mut holders, needs_request) = self.list_candidates(site);
        let (requests, owner) = (&self.policies.requests, self.policies.get_owner(site));
        if needs_request {
            holders.retain(|holder| {
                requests
                    .get(*holder)
                    .is_some_and(|request| request.has_site(site))
            });
        } else if self.iter_site_devices(site).next().is_some() {
            holders.retain(|holder| {
                !self.has_role(holder, Role::Confirmer)
                    && self.policies.member_sites.contains_key(*holder)
            });
        }
        for device in self.iter_site_devices(site) {
            holders.extend((device != owner && !holders.contains(&device)).then_some(device));
        }
        // Only a draw on a share is guaranteed.
        if self.policies.find_own_site(owner) == Some(site)
            && !self.policies.designated_owners.contains_key(site)
        {
            holders.push(owner);
        }
        holders
    }

    /// Decides whether the owner of `site` keeps unreserved stock beside the shares of `holders`.
    pub(super) fn select_owner_part(&self, site: &[u8], holders: &[&str]) -> OwnerPart {
        let (policies, owner) = (self.policies, self.policies.get_owner(site));
        let is_elsewhere =
            self.has_role(owner, Role::Confirmer) && policies.find_own_site(owner) != Some(site);
        // A camp without an uplink could not get the part of a hub that is not on its LAN.
        if holders.contains(&owner) || is_elsewhere && self.iter_site_devices(site).next().is_some()
        {
            OwnerPart::Never
        } else if self.is_owner_at_site(site) {
            OwnerPart::Always
        } else if (holders.iter()).any(|holder| policies.member_sites.contains_key(*holder)) {
            // A default owner does not work at a site that has its own members.
            OwnerPart::Never
        } else {
            OwnerPart::AfterHolders
        }
    }

    /// Returns the first of these groups that has a writer, without the escrow owner: the devices that are limited to
    /// `site`, such hubs, the unlimited devices, and the other hubs. Also returns whether they must request their shares.
    pub(super) fn list_candidates(&self, site: &[u8]) -> (Vec<&'a str>, bool) {
        let (index, owner) = (self.get_writer_index(), self.policies.get_owner(site));
        let limited_writers = index
            .limited_writers
            .get(site)
            .map_or(&[][..], Vec::as_slice);
        for (writers, is_limited) in [
            (limited_writers, true),
            (&index.unlimited_writers[..], false),
        ] {
            for is_hub in [false, true] {
                let is_owner_counted = !is_hub && (is_limited || self.is_owner_at_site(site));
                let mut group = Vec::from_iter(writers.iter().copied().filter(|&name| {
                    self.has_role(name, Role::Confirmer) == is_hub
                        && (name != owner || is_owner_counted)
                }));
                if !group.is_empty() {
                    group.retain(|name| *name != owner);
                    let needs_request =
                        !is_limited && !is_hub && group.len() > MAX_UNLIMITED_HOLDER_COUNT;
                    return (group, needs_request);
                }
            }
        }
        (Vec::new(), false)
    }

    /// Whether the owner of `site` works there. An admin may own it merely by default, or after a takeover.
    pub(super) fn is_owner_at_site(&self, site: &[u8]) -> bool {
        let (policies, owner) = (self.policies, self.policies.get_owner(site));
        let is_designated =
            (policies.designated_owners.get(site)).is_some_and(|name| name == owner);
        (policies.owners.contains_key(site)
            && (is_designated || !self.has_role(owner, Role::Admin)))
            || (policies.member_sites.contains_key(owner) && !self.has_role(owner, Role::Confirmer))
            || policies.find_own_site(owner) == Some(site)
    }
}
