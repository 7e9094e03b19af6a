//! Passes a site's escrow to its designated owner, or else to one of the site's devices.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::Role;
use kumo_view::ViewError;

use super::encoding::{encode_recount_request, encode_transfer};
use super::{MAX_OPERATION_COUNT, Planner, has_stock_rows, list_stock_sites};
use crate::rows::{EscrowRow, Table, decode_record};

/// The `note` of the adjustments by 0 that precede the transfer of an escrow whose owner may have unknown writes.
const RECOUNT_NOTE: &[u8] = b"automatic recount request: the escrow owner was removed or restored";

impl Planner<'_> {
    /// The owner's node passes each site to its designated owner, or else renews a row that precedes its writer role.
    /// From version 6 on, only a member that may use a site gets or keeps it.
    /// If `is_admin`, this node passes the site of an owner that cannot write, and takes it if no successor can write.
    pub(super) fn plan_transfers(&self, is_admin: bool) -> Result<Vec<Vec<u8>>, ViewError> {
        let Some(default_grant) = self.policies.grants.get(EscrowRow::DEFAULT_SITE) else {
            return Ok(Vec::new());
        };
        let (mut transfers, mut recount_sites) = (Vec::new(), BTreeMap::new());
        let policies = self.policies;
        let mut sites = BTreeSet::from_iter(
            (policies
                .designated_owners
                .keys()
                .chain(policies.owners.keys()))
            .cloned(),
        );
        if policies.default_owner == self.writer && policies.member_sites.contains_key(self.writer)
        {
            sites.extend(list_stock_sites(self.rows)?);
        }
        if policies.default_owner == self.writer {
            let own_sites =
                (policies.requests.values()).filter_map(|request| request.own_site.as_ref());
            sites.extend(own_sites.cloned());
        }
        for site in (sites.iter().map(Vec::as_slice)).chain([EscrowRow::DEFAULT_SITE]) {
            let successor = match site {
                EscrowRow::DEFAULT_SITE => Some(self.writer),
                _ => policies.designated_owners.get(site).map(String::as_str),
            };
            let (owner, grant) = (
                self.policies.get_owner(site),
                self.policies.grants.get(site),
            );
            let granted_at = *grant.unwrap_or(default_grant);
            let is_takeover = is_admin && !self.membership.can_write(owner);
            let is_obsolete = owner == self.writer && granted_at < self.role_start;
            let next_owner = if let Some(successor) = successor
                && owner != successor
                && (owner == self.writer || is_takeover)
                && self.can_own(successor, site)
            {
                successor
            } else if owner == self.writer
                && !self.can_own(owner, site)
                && let Some(substitute) = self.find_substitute_owner(site)
            {
                substitute
            } else if owner == self.writer
                && let Some(successor) = self.find_default_successor(site)
            {
                successor
            } else if grant.is_some() && (is_obsolete || is_takeover && self.was_member(owner)) {
                self.writer
            } else {
                continue;
            };
            if self.has_rules_6 && (is_obsolete || is_takeover && self.was_member(owner)) {
                if let Some(notice) = self.plan_loss_notice(site, owner, owner)? {
                    transfers.extend(notice);
                    continue;
                }
                match site {
                    EscrowRow::DEFAULT_SITE => recount_sites.extend(
                        (list_stock_sites(self.rows)?.into_iter())
                            .filter(|site| !self.policies.owners.contains_key(site))
                            .map(|site| (site, EscrowRow::DEFAULT_SITE)),
                    ),
                    _ => drop(recount_sites.insert(site.to_vec(), site)),
                }
            }
            transfers.push(encode_transfer(site, [owner, next_owner], granted_at));
            if transfers.len() >= MAX_OPERATION_COUNT {
                break;
            }
        }
        // No node may have a transfer without the flags of its rows.
        let mut operations = Vec::new();
        for (site, loss_site) in &recount_sites {
            // An item that was protected may be protected again.
            let items = BTreeSet::from_iter(
                policies
                    .protected_items
                    .iter()
                    .chain(policies.protections.keys()),
            );
            self.visit_doubtful_rows([site, loss_site], items, |stock, _| {
                operations.push(encode_recount_request(stock, RECOUNT_NOTE));
            })?;
        }
        operations.extend(transfers);
        Ok(operations)
    }

    /// An admin on release 0.3.0 would pass a site back to a designated owner that may not use it.
    fn can_own(&self, member: &str, site: &[u8]) -> bool {
        match self.has_rules_6 && site != EscrowRow::DEFAULT_SITE {
            true => self.can_draw(member, site),
            false => self.membership.can_write(member),
        }
    }

    /// Returns the default owner, an admin, a limited member or any writer: the first of these that may use `site`.
    fn find_substitute_owner(&self, site: &[u8]) -> Option<&str> {
        let members =
            (self.membership.members()).filter(|member| self.can_draw(&member.name, site));
        let member = members.min_by_key(|member| {
            (
                member.name != self.policies.default_owner,
                !member.roles.contains(Role::Admin),
                !self.policies.member_sites.contains_key(&member.name),
                !member.roles.contains(Role::Confirmer),
            )
        });
        member.map(|member| member.name.as_str())
    }

    /// Returns `None` once a notice of the loss of `member` at `site` is confirmed, and else that notice, if it is missing.
    /// The rules flag the entries that follow the notice, so the recount requests must have seen all that precede it.
    /// `sender` is this node's member, or the site's owner.
    pub(super) fn plan_loss_notice(
        &self,
        site: &[u8],
        member: &str,
        sender: &str,
    ) -> Result<Option<Vec<Vec<u8>>>, ViewError> {
        let key = Table::OwnerLoss.encode_key(&[site]);
        if self.covers_loss(self.rows.get_confirmed(&key)?, member)? {
            return Ok(None);
        }
        if self.covers_loss(self.rows.get(&key)?, member)? {
            return Ok(Some(Vec::new()));
        }
        let count = match member == self.writer {
            true => self.role_start,
            false => crate::MAX_QUANTITY,
        };
        Ok(Some(vec![self.encode_loss_notice(site, sender, count)]))
    }

    /// Whether `value`, of [`Table::OwnerLoss`], follows the loss of this node's data or of the role of another `owner`.
    pub(super) fn covers_loss(
        &self,
        value: Option<Vec<u8>>,
        owner: &str,
    ) -> Result<bool, ViewError> {
        let count = value.as_deref().map_or(Ok(0), decode_record)?;
        Ok(match owner == self.writer {
            true => count >= self.role_start,
            false => (self.membership.iter_names_changed_after(count)).all(|name| name != owner),
        })
    }

    fn was_member(&self, name: &str) -> bool {
        self.membership.count_keys_named(name) > 0
    }

    /// Returns the member that should own `site` instead of this node, if an admin has designated none: a device on its
    /// LAN that has claimed it, and can divide a delivery without a hub, or the default owner once this node has left that LAN.
    fn find_default_successor(&self, site: &[u8]) -> Option<&str> {
        let (policies, own_site) = (self.policies, self.policies.find_own_site(self.writer));
        if site == EscrowRow::DEFAULT_SITE
            || own_site == Some(site)
            || policies.designated_owners.contains_key(site)
        {
            return None;
        }
        let (grant, owner) = (policies.find_grant(site), policies.default_owner.as_str());
        (self.iter_site_devices(site))
            .find(|&device| policies.requests[device].claimed_grant == grant)
            .or(
                (own_site.is_some() && owner != self.writer && self.can_own(owner, site))
                    .then_some(owner),
            )
    }

    /// Whether this device should offer to own `site`, whose LAN it is on. A device that is switched off makes no offer.
    pub(super) fn should_claim_site(&self, site: &[u8]) -> Result<bool, ViewError> {
        let (policies, owner) = (self.policies, self.policies.get_owner(site));
        Ok(owner != self.writer
            && policies.find_own_site(owner) != Some(site)
            && !policies.designated_owners.contains_key(site)
            // The name of a LAN need not be a site of the ledger.
            && (policies.member_sites.contains_key(self.writer)
                || self.rows.get(&Table::Site.encode_key(&[site]))?.is_some()
                || has_stock_rows(self.rows, site)?))
    }

    /// Whether the precheck lets the owner of `site` spend its unreserved stock.
    pub(super) fn has_confirmed_escrow(&self, site: &[u8]) -> Result<bool, ViewError> {
        let key = Table::Escrow.encode_key(&[site]);
        let default_key = Table::Escrow.encode_key(&[EscrowRow::DEFAULT_SITE]);
        let default_value = self.rows.get_confirmed(&default_key)?;
        let confirmed_value = (self.rows.get_confirmed(&key)?).or(default_value.clone());
        if EscrowRow::is_first_owner_undecided(default_value, self.membership) {
            return Ok(false);
        }
        Ok(confirmed_value.is_none() || confirmed_value == EscrowRow::find_value(self.rows, site)?)
    }
}
