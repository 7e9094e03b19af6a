//! Records what a policy replaces, so that a merge lets it replace nothing else.

use kumo_view::ViewError;

use super::Preparer;
use crate::operation::{Instance, Observed, Policy};
use crate::reason::NOT_FOUND;
use crate::rows::{
    HoldRow, ItemRow, LotRow, ProtectionRow, SiteLimits, SiteRow, Table, compute_key_id,
    decode_record,
};

impl Preparer<'_> {
    /// Records the protection that an acknowledgement means.
    pub(super) fn observe_statement(
        &mut self,
        policy: &Policy<'_>,
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        if let Policy::SetItem { item, .. } = *policy {
            observed.counter = self.executor.find_protection(item).map(|row| row.stamp);
            let value = self
                .view
                .confirmed
                .get(&Table::Protection.encode_key(&[item]))?;
            let row: Option<ProtectionRow> = value.as_deref().map(decode_record).transpose()?;
            observed.instance = row.map(|row| Instance::Stamp(row.stamp));
        }
        Ok(())
    }

    /// If this operation starts the protection of `item`, records the mask of the sites that have it, and returns their hashes.
    pub(super) fn observe_protection(
        &mut self,
        item: &[u8],
        observed: &mut Observed,
    ) -> Result<Vec<u8>, ViewError> {
        let old_row = self
            .executor
            .find_record::<ItemRow<'_>>(Table::Item, &[item]);
        if old_row.is_some_and(|row| row.is_protected) || !self.executor.has_rules_6() {
            return Ok(Vec::new());
        }
        let (mask, mut site_hashes) = crate::escrow::observe_sites(self.view.latest, item)?;
        observed.counter = Some(mask);
        // The mask suffices for safety, and a large batch must fit in its entry.
        if self.output.len() + site_hashes.len() + self.bytes.len() > kumo_log::MAX_ENTRY_BYTES / 2
        {
            site_hashes.clear();
        }
        Ok(site_hashes)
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
