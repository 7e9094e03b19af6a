//! The start of a protection. A device that has not received it may issue all the stock that it knows of, so nobody
//! else gets that stock until each device of its site has acknowledged the protection.

use kumo_chain::{Membership, Role};
use kumo_log::field::{write_bytes, write_integer};
use kumo_view::{Rows, ViewError, Writer};

use super::{Planner, Policies, list_stock_sites, scan_prefix};
use crate::rows::{ProtectionRow, Table, decode_record};
use crate::tag;

/// The `note` of an `item.set` that changes nothing, and states that its writer has received the item's protection.
pub(crate) const ACKNOWLEDGEMENT_NOTE: &[u8] =
    b"automatic acknowledgement of the protection; it changes no item";

/// Returns the [`ProtectionRow::site_mask`] of the sites that have a stock row of `item`.
pub(crate) fn compute_site_mask(rows: &dyn Rows, item: &[u8]) -> Result<u64, ViewError> {
    let mut mask = 0;
    for site in list_stock_sites(rows)? {
        scan_prefix(
            rows,
            &Table::Stock.encode_key(&[&site, item, b""]),
            |_, _| {
                mask |= ProtectionRow::compute_site_bit(&site);
                Ok(())
            },
        )?;
    }
    Ok(mask)
}

/// Returns a device of `site` that may still issue `item` as unprotected.
pub(crate) fn find_unaware_device(
    rows: &dyn Rows,
    membership: &Membership,
    writer: &Writer,
    [site, item]: [&[u8]; 2],
) -> Result<Option<String>, ViewError> {
    let policies = Policies::load(rows, membership)?;
    let planner = Planner::new(rows, membership, &policies, writer);
    let device = planner.find_unaware_device(site, item, &planner.list_holders(site))?;
    Ok(device.map(str::to_owned))
}

impl Planner<'_> {
    /// Returns one of the `holders` of `site` that must acknowledge the protection of `item` before its first grant there.
    pub(super) fn find_unaware_device<'b>(
        &self,
        site: &[u8],
        item: &[u8],
        holders: &[&'b str],
    ) -> Result<Option<&'b str>, ViewError> {
        if let Some(protection) = self.policies.protections.get(item)
            && protection.has_site(site)
            && self.read_stamp(Table::FirstGrant, [item, site])? != Some(protection.stamp)
        {
            for holder in holders {
                if self.is_unaware(holder, item, protection)? {
                    return Ok(Some(holder));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn plan_acknowledgements(&self) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut operations = Vec::new();
        for (item, protection) in &self.policies.protections {
            if protection.site_mask != 0 && self.is_unaware(self.writer, item, protection)? {
                let mut bytes = Vec::new();
                write_integer(&mut bytes, tag::ITEM_SET, 0);
                write_bytes(&mut bytes, tag::ITEM, item);
                write_bytes(&mut bytes, tag::NOTE, ACKNOWLEDGEMENT_NOTE);
                operations.push(bytes);
            }
        }
        Ok(operations)
    }

    /// Whether `name` is a device that could write when `protection` was set, and has not acknowledged it.
    fn is_unaware(
        &self,
        name: &str,
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let is_earlier_device = self.membership.find_member(name).is_some_and(|member| {
            let role_start = (self.membership).find_role_start(&member.key, Role::Writer, u64::MAX);
            !member.roles.contains(Role::Confirmer)
                && role_start.is_some_and(|start| start <= protection.checkpoint_count)
        });
        Ok(is_earlier_device
            && self.read_stamp(Table::Acknowledgement, [item, name.as_bytes()])?
                != Some(protection.stamp))
    }

    fn read_stamp(&self, table: Table, names: [&[u8]; 2]) -> Result<Option<u64>, ViewError> {
        let value = self.rows.get(&table.encode_key(&names))?;
        Ok(value.as_deref().map(decode_record).transpose()?)
    }
}
