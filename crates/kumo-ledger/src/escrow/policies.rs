//! The rows that decide who owns and holds protected stock, in memory.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::Membership;
use kumo_view::{Rows, ViewError};

use super::requests::Request;
use super::{ReplacedLimits, scan_prefix};
use crate::operation::SiteList;
use crate::rows::{
    DemandRow, EscrowRow, ItemRow, OwnSiteRow, ProtectionRow, SiteLimits, SiteRow, Table,
    compute_key_id, decode_key, decode_record,
};

/// Empty unless an item has been protected.
#[derive(Default)]
pub(super) struct Policies {
    pub protected_items: BTreeSet<Vec<u8>>,
    /// The owner of each site without an entry in `owners`.
    pub default_owner: String,
    /// The owner of each site that has an [`EscrowRow`].
    pub owners: BTreeMap<Vec<u8>, String>,
    /// The [`EscrowRow::granted_at`] of each row, the default one included.
    pub grants: BTreeMap<Vec<u8>, u64>,
    /// The [`SiteRow::escrow_owner`] of each site that has one.
    pub designated_owners: BTreeMap<Vec<u8>, String>,
    /// The [`SiteList`] of each current member that has one.
    pub member_sites: BTreeMap<String, Vec<u8>>,
    /// The request of each current member that has one.
    pub requests: BTreeMap<String, Request>,
    /// The open demands by site, item and lot, and then by member.
    pub demands: BTreeMap<[Vec<u8>; 3], BTreeMap<String, DemandRow>>,
    /// The row of each item whose protection has started or ended under version 6.
    pub protections: BTreeMap<Vec<u8>, ProtectionRow>,
    /// The earlier site limits of each name whose limit has changed after a protection of existing stock.
    pub replaced_limits: BTreeMap<String, ReplacedLimits>,
}

impl Policies {
    pub fn load(rows: &dyn Rows, membership: &Membership) -> Result<Self, ViewError> {
        let mut policies = Self::default();
        if EscrowRow::find_value(rows, EscrowRow::DEFAULT_SITE)?.is_none() {
            return Ok(policies);
        }
        let is_current_key = |name: &str, key_id| {
            (membership.find_member(name))
                .is_some_and(|member| compute_key_id(&member.key) == key_id)
        };
        for table in [
            Table::Escrow,
            Table::Item,
            Table::Site,
            Table::Protection,
            Table::ShareRequest,
            Table::OwnSite,
            Table::MemberSites,
        ] {
            if membership.member_count() == 0
                && matches!(
                    table,
                    Table::ShareRequest | Table::OwnSite | Table::MemberSites
                )
            {
                continue;
            }
            scan_prefix(rows, &[table as u8], |key, value| {
                let [name] = decode_key(key)?;
                match table {
                    Table::Escrow => {
                        let EscrowRow {
                            owner, granted_at, ..
                        } = decode_record(value)?;
                        policies.grants.insert(name.clone().into(), granted_at);
                        let owner = String::from_utf8_lossy(owner).into();
                        match name.as_bytes() {
                            EscrowRow::DEFAULT_SITE => policies.default_owner = owner,
                            site => drop(policies.owners.insert(site.into(), owner)),
                        }
                    }
                    Table::Item => {
                        let is_protected = decode_record::<ItemRow<'_>>(value)?.is_protected;
                        policies
                            .protected_items
                            .extend(is_protected.then(|| name.into()));
                    }
                    Table::Site => {
                        let owner = decode_record::<SiteRow<'_>>(value)?.escrow_owner;
                        policies.designated_owners.extend(
                            owner.map(|owner| (name.into(), String::from_utf8_lossy(owner).into())),
                        );
                    }
                    Table::Protection => {
                        policies
                            .protections
                            .insert(name.into(), decode_record(value)?);
                    }
                    Table::ShareRequest => {
                        let (key_id, sites): (u64, &[u8]) = decode_record(value)?;
                        if is_current_key(&name, key_id) {
                            policies.requests.entry(name).or_default().sites =
                                Vec::from_iter(SiteList(sites).iter().map(<[u8]>::to_vec));
                        }
                    }
                    Table::OwnSite => {
                        let row: OwnSiteRow<'_> = decode_record(value)?;
                        if is_current_key(&name, row.key_id) {
                            let request = policies.requests.entry(name).or_default();
                            request.own_site = Some(row.site.to_vec());
                            request.claimed_grant = row.claimed_grant;
                        }
                    }
                    _ => {
                        let sites = membership.find_member(&name).and_then(|member| {
                            SiteLimits(Some(value))
                                .find_limit(compute_key_id(&member.key))
                                .sites
                        });
                        (policies.member_sites).extend(sites.map(|sites| (name, sites.0.to_vec())));
                    }
                }
                Ok(())
            })?;
        }
        scan_prefix(rows, &[Table::Demand as u8], |key, value| {
            let [site, item, lot, member] = decode_key(key)?;
            let demands = (policies.demands).entry([site, item, lot].map(String::into_bytes));
            demands.or_default().insert(member, decode_record(value)?);
            Ok(())
        })?;
        let prefix = Table::Acknowledgement.encode_key(&[b"", b""]);
        scan_prefix(rows, &prefix, |key, value| {
            if key != prefix {
                let [_, name] = decode_key(key)?;
                policies.replaced_limits.insert(name, decode_record(value)?);
            }
            Ok(())
        })?;
        Ok(policies)
    }

    pub fn get_owner(&self, site: &[u8]) -> &str {
        self.owners.get(site).unwrap_or(&self.default_owner)
    }

    /// Returns the [`EscrowRow::granted_at`] that applies to `site`.
    pub fn find_grant(&self, site: &[u8]) -> Option<u64> {
        (self
            .grants
            .get(site)
            .or(self.grants.get(EscrowRow::DEFAULT_SITE)))
        .copied()
    }

    pub fn find_own_site(&self, member: &str) -> Option<&[u8]> {
        self.requests.get(member)?.own_site.as_deref()
    }

    pub fn is_site_allowed(&self, member: &str, site: &[u8]) -> bool {
        self.member_sites
            .get(member)
            .is_none_or(|sites| SiteList(sites).contains(site))
    }
}
