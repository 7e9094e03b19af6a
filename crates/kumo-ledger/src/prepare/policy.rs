//! Records what a policy replaces, so that a merge lets it replace nothing else.

use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Rows, ViewError, Writer};

use super::Preparer;
use crate::operation::{Action, Instance, Observed, Operation, Policy, decode_operations};
use crate::reason::{NOT_FOUND, SITE_NOT_ALLOWED};
use crate::rows::{
    HoldRow, ItemRow, LotRow, ProtectionRow, SiteLimits, SiteRow, StockKey, Table, compute_key_id,
    decode_record,
};
use crate::rules::describe_stock;
use crate::tag;

/// Whether the entry `bytes` has a `lot.set`, and `writer` has a site limit.
pub(crate) fn is_limited_expiry_date(
    bytes: &[u8],
    writer: &Writer,
    rows: &dyn Rows,
) -> Result<bool, ViewError> {
    let value = rows.get(&Table::MemberSites.encode_key(&[writer.name.as_bytes()]))?;
    let limit = SiteLimits(value.as_deref()).find_limit(compute_key_id(&writer.key));
    Ok(limit.sites.is_some()
        && (decode_operations(bytes).unwrap_or_default().iter())
            .any(|operation| operation.type_tag == tag::LOT_SET))
}

impl Preparer<'_> {
    /// If `operation` sets only `protected` or only `escrow_owner`, returns it with the stored fields that it would erase.
    pub(super) fn copy_catalogue_fields(&mut self, operation: &Operation<'_>) -> Option<Vec<u8>> {
        let encode_fields = |fields: &[(u8, Option<&[u8]>)]| {
            let mut bytes = Vec::new();
            write_integer(&mut bytes, operation.type_tag, 0);
            for &(field_tag, value) in fields {
                value.inspect(|value| write_bytes(&mut bytes, field_tag, value));
            }
            bytes
        };
        match operation.action {
            Action::SetPolicy(Policy::SetItem { item, row, .. }) if !row.starts_catalogue => {
                let old_row: ItemRow<'_> = self.executor.find_record(Table::Item, &[item])?;
                old_row.name.or(old_row.unit).or(old_row.barcode)?;
                let mut bytes = encode_fields(&[
                    (tag::ITEM, Some(item)),
                    (tag::TITLE, old_row.name),
                    (tag::UNIT, old_row.unit),
                    (tag::BARCODE, old_row.barcode),
                ]);
                write_integer(&mut bytes, tag::BOOLEAN, row.is_protected.into());
                Some(bytes)
            }
            Action::SetPolicy(Policy::SetSite(site, row)) if row.name.is_none() => {
                let old_row: SiteRow<'_> = self.executor.find_record(Table::Site, &[site])?;
                Some(encode_fields(&[
                    (tag::SITE, Some(site)),
                    (tag::TITLE, Some(old_row.name?)),
                    (tag::MEMBER, Some(row.escrow_owner?)),
                ]))
            }
            _ => None,
        }
    }

    /// Refuses a limited member's first date of a lot that only other sites have, since it cannot have read the label.
    fn check_lot_sites(&mut self, item: &[u8], lot: &[u8]) -> Result<(), ViewError> {
        let Some(sites) = self.executor.find_site_limit().sites else {
            return Ok(());
        };
        let own_sites = Vec::from_iter(sites.iter().map(<[u8]>::to_vec));
        let is_own_row = |key: StockKey<'_>| {
            (key.item, key.lot) == (item, lot) && own_sites.iter().any(|site| site == key.site)
        };
        let has_own_row = own_sites.iter().any(|site| {
            let slot = self.executor.resolve_row(Table::Stock, &[site, item, lot]);
            self.executor.transaction.get(slot).is_some()
        });
        let names_own_row = |operation: &Operation<'_>| match &operation.action {
            Action::Move(movement) => movement.postings().any(|posting| is_own_row(posting.key)),
            Action::Count(count) => is_own_row(count.stock),
            _ => false,
        };
        let row: Option<LotRow> = self.executor.find_record(Table::Lot, &[item, lot]);
        if has_own_row
            || row.is_some_and(|row| row.expires_on.is_some())
            || (decode_operations(self.bytes).unwrap_or_default().iter()).any(names_own_row)
        {
            return Ok(());
        }
        for site in &crate::escrow::list_stock_sites(self.view.latest)? {
            let key = StockKey { site, item, lot };
            if self.executor.find_stock(key).quantity() > 0 {
                self.executor.reject(SITE_NOT_ALLOWED, || {
                    format!(
                        "this member's sites do not have the lot, and the date would apply to {}; record the lot's receipt first, or ask an admin",
                        describe_stock(key)
                    )
                });
                break;
            }
        }
        Ok(())
    }

    /// Records the protection that an acknowledgement means.
    pub(super) fn observe_acknowledgement(
        &mut self,
        item: &[u8],
        observed: &mut Observed,
    ) -> Result<(), ViewError> {
        observed.counter = self.executor.find_protection(item).map(|row| row.stamp);
        let value = (self.view.confirmed).get(&Table::Protection.encode_key(&[item]))?;
        let row: Option<ProtectionRow> = value.as_deref().map(decode_record).transpose()?;
        observed.instance = row.map(|row| Instance::Stamp(row.stamp));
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
        // An owner on release 0.4.0 would wait for every unlimited device at each site.
        let has_every_site = self.executor.has(crate::Addition::KnownProtections);
        observed.counter = Some(mask | (u64::from(has_every_site) * ProtectionRow::EVERY_SITE_BIT));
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
            Policy::SetLot { item, lot, .. } if !self.executor.context.writer.is_admin => {
                self.check_lot_sites(item, lot)?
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
