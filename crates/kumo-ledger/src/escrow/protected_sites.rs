//! Which members a site waits for, after an item has become protected.
//!
//! The admin's node cannot know what offline devices have received, so the rules record each site's
//! [early stock](EarlyStockRow). Nothing records the rows that a view has collected.

use kumo_log::field::write_integer;
use kumo_view::{Rows, ViewError};

use super::{Planner, list_stock_sites, scan_prefix};
use crate::rows::{EarlyStockRow, ProtectionRow, Table, decode_key, decode_record};
use crate::tag;

/// Views collect empty rows from this period on.
const FIRST_COLLECTING_PERIOD: i64 = 2;

/// The members whose acknowledgements a site waits for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AwaitedMembers {
    /// All its stock follows the protection.
    None,
    /// Those that work there may know a collected row.
    Local,
    /// Any that may use the site may know its stock.
    All,
}

fn count_stock_rows(rows: &dyn Rows, site: &[u8], item: &[u8]) -> Result<u64, ViewError> {
    let mut row_count = 0;
    scan_prefix(
        rows,
        &Table::Stock.encode_key(&[site, item, b""]),
        |_, _| {
            row_count += 1;
            Ok(())
        },
    )?;
    Ok(row_count)
}

/// Returns the [`ProtectionRow::site_mask`] and the encoded hashes of the sites that have a stock row of `item`.
pub(crate) fn observe_sites(rows: &dyn Rows, item: &[u8]) -> Result<(u64, Vec<u8>), ViewError> {
    let (mut mask, mut site_hashes) = (0, Vec::new());
    for site in list_stock_sites(rows)? {
        if count_stock_rows(rows, &site, item)? > 0 {
            mask |= ProtectionRow::compute_site_bit(&site);
            write_integer(
                &mut site_hashes,
                tag::COUNTS,
                ProtectionRow::hash_site(&site),
            );
        }
    }
    Ok((mask, site_hashes))
}

impl Planner<'_> {
    /// Whether the writer of the `protection` of `item` may have seen stock at `site`.
    pub(super) fn has_seen_stock(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let site_hashes = self.rows.get(&Table::FirstGrant.encode_key(&[item, b""]))?;
        Ok(protection.has_site(site_hashes.as_deref(), site))
    }

    pub(super) fn read_early_stock(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<EarlyStockRow, ViewError> {
        let value = self
            .rows
            .get(&Table::EarlyStock.encode_key(&[item, site]))?;
        let row = value.as_deref().map(decode_record).transpose()?;
        Ok(EarlyStockRow::select_row(row, protection.stamp))
    }

    /// Returns the stamp with which a division ends the wait of `item` at `site`, if the precheck would record one.
    pub(super) fn find_wait_stamp(
        &self,
        site: &[u8],
        item: &[u8],
    ) -> Result<Option<u64>, ViewError> {
        let Some(protection) = self.find_pending_protection(site, item)? else {
            return Ok(None);
        };
        let is_recorded =
            self.has_seen_stock(site, item, protection)? || self.is_confirmed(item, protection)?;
        let row = self.read_early_stock(site, item, protection)?;
        Ok(is_recorded.then(|| row.compute_wait_stamp()))
    }

    pub(super) fn is_confirmed(
        &self,
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        protection.is_stored_in((self.rows).get_confirmed(&Table::Protection.encode_key(&[item]))?)
    }

    /// Whether `site` has a stock row of `item` that has not started under `protection`.
    fn has_earlier_row(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let mut has_earlier_row = false;
        let prefix = Table::Stock.encode_key(&[site, item, b""]);
        scan_prefix(self.rows, &prefix, |key, _| {
            let [_, _, lot] = decode_key(key)?;
            let key = Table::EarlyStock.encode_key(&[item, site, lot.as_bytes()]);
            let value = self.rows.get(&key)?;
            let stamp = value.as_deref().map(decode_record).transpose()?;
            has_earlier_row |= stamp != Some(protection.stamp);
            Ok(())
        })?;
        Ok(has_earlier_row)
    }

    /// Selects the members that may know stock of `item` at `site` without its pending `protection`.
    pub(super) fn select_awaited_members(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<AwaitedMembers, ViewError> {
        let row = self.read_early_stock(site, item, protection)?;
        let has_early_stock = row.has_early_inflow
            || self.has_seen_stock(site, item, protection)?
            || self.has_earlier_row(site, item, protection)?;
        // A raise from earlier rules drops empty rows too.
        let may_have_collected_row =
            protection.period >= FIRST_COLLECTING_PERIOD || self.periods.rules_start() > 0;
        Ok(match has_early_stock {
            true => AwaitedMembers::All,
            false if may_have_collected_row => AwaitedMembers::Local,
            false => AwaitedMembers::None,
        })
    }
}
