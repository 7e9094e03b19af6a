//! Records what a policy replaces, so that a merge lets it replace nothing else.

use kumo_view::ViewError;

use super::Preparer;
use crate::operation::{Instance, Observed, Policy};
use crate::reason::NOT_FOUND;
use crate::rows::{HoldRow, ItemRow, LotRow, SiteLimits, SiteRow, Table, compute_key_id};

impl Preparer<'_> {
    /// Records the protection that an acknowledgement means.
    pub(super) fn observe_statement(&mut self, policy: &Policy<'_>, observed: &mut Observed) {
        if let Policy::SetItem { item, .. } = *policy {
            observed.counter = self.executor.find_protection(item).map(|row| row.stamp);
        }
    }

    /// Refuses a new `owner` of `site` that no member has had as its name, unless a site limit announces it.
    fn check_owner_name(&mut self, site: &[u8], owner: &[u8]) {
        let name = String::from_utf8_lossy(owner);
        let slot = self.executor.resolve_row(Table::MemberSites, &[owner]);
        let is_known = (self.view.can_write)(&name)
            || self.view.membership.count_keys_named(&name) > 0
            || self.executor.transaction.get(slot).is_some()
            || (self.executor.find_record(Table::Site, &[site]))
                .is_some_and(|row: SiteRow<'_>| row.escrow_owner == Some(owner));
        if !is_known {
            self.executor.reject(NOT_FOUND, || {
                format!("`escrow_owner` is `{name}`, which is no member; `kumo member list` shows their names")
            });
        }
    }

    pub(super) fn observe_policy(
        &mut self,
        policy: &Policy<'_>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        let has_rules_6 = self.executor.has_rules_6();
        match *policy {
            Policy::SetMemberSites { member, sites } => {
                // Version 5 ignores these fields, but the entry may be ordered after the raise.
                let key_id = observed.client_instance.take();
                let slot = self.executor.resolve_row(Table::MemberSites, &[member]);
                let limits = SiteLimits(self.executor.transaction.get(slot));
                observed.counter =
                    key_id.map(|key_id| limits.find_limit(key_id).compute_instance());
                let member = (self.view.membership).find_member(&String::from_utf8_lossy(member));
                observed.instance = (key_id.or(member.map(|member| compute_key_id(&member.key))))
                    .map(Instance::Stamp);
                for site in sites.unwrap_or_default().iter() {
                    self.check_name(Table::Site, site)?;
                }
            }
            Policy::SetItem { item, row, .. } if has_rules_6 && row.is_protected => {
                let old_row = self
                    .executor
                    .find_record::<ItemRow<'_>>(Table::Item, &[item]);
                if !old_row.is_some_and(|row| row.is_protected) {
                    observed.counter =
                        Some(crate::escrow::compute_site_mask(self.view.latest, item)?);
                }
            }
            Policy::SetSite(site, row) => {
                if let Some(owner) = row.escrow_owner {
                    self.check_owner_name(site, owner);
                }
            }
            Policy::SetLot { item, lot, .. }
                if has_rules_6 && self.executor.context.writer.is_admin =>
            {
                let row: LotRow =
                    (self.executor.find_record(Table::Lot, &[item, lot])).unwrap_or_default();
                observed.counter = Some(LotRow::encode_observed_date(row.expires_on));
            }
            Policy::ReleaseHold(name) if has_rules_6 => {
                let slot = self.executor.resolve_row(Table::Hold, &[name]);
                let instance =
                    (self.executor.transaction.get(slot)).map_or(0, HoldRow::compute_instance);
                observed.instance = Some(Instance::Stamp(instance));
            }
            _ => {}
        }
        Ok(())
    }
}
