//! The sites that wait for the acknowledgements of a protection, which its `item.set` records.
//!
//! The admin's node cannot know what offline devices have received, or which collected rows they still have. So a site
//! waits for its own devices even if that node saw no stock there, unless history shows that all its stock followed the protection.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger_frozen::formats::compute_row_stamp;
use kumo_log::field::{Value, write_integer};
use kumo_view::{OrderedEntry, Rows, ViewError};

use super::{Planner, list_stock_sites, scan_prefix};
use crate::names::iter_fields;
use crate::operation::{Action, Operation, Policy, visit_operations};
use crate::rows::{ProtectionRow, SiteLimits, Table};
use crate::{MAX_QUANTITY, tag};

/// The [`ProtectionRow::site_mask`] with the bit of every site.
const ALL_SITES_MASK: u64 = MAX_QUANTITY >> 1;
/// That mask with a bit that no site has. Its writer saw no stock of the item at any site.
const NO_STOCK_MASK: u64 = MAX_QUANTITY;
/// A listed site had no stock if its hash is also listed with this bit, which no hash has.
const NO_STOCK_BIT: u64 = 1 << 21;
/// A site waits if more entries than this have followed the protection, since a precheck may read them all.
const MAX_READ_ENTRY_COUNT: u64 = 100_000;
/// Views collect empty rows from this period on.
const FIRST_COLLECTING_PERIOD: i64 = 2;

/// The site and item of each row that an entry names whose writer may have lacked the item's protection. It is `None` if unknown.
pub(super) type EarlyRows = Option<BTreeSet<[Vec<u8>; 2]>>;

/// Returns the [`ProtectionRow::site_mask`] and the encoded site hashes of a new protection of `item`.
pub(crate) fn observe_sites(rows: &dyn Rows, item: &[u8]) -> Result<(u64, Vec<u8>), ViewError> {
    let (mut sites, mut stocked_sites) = (list_stock_sites(rows)?, BTreeSet::new());
    for site in &sites {
        let prefix = Table::Stock.encode_key(&[site, item, b""]);
        scan_prefix(rows, &prefix, |_, _| {
            stocked_sites.insert(site.clone());
            Ok(())
        })?;
    }
    if stocked_sites.is_empty() {
        return Ok((NO_STOCK_MASK, Vec::new()));
    }
    let mut has_limits = false;
    scan_prefix(rows, &[Table::MemberSites as u8], |_, value| {
        for limit in (SiteLimits(Some(value)).iter()).filter_map(|limit| limit.sites) {
            has_limits = true;
            sites.extend(limit.iter().map(<[u8]>::to_vec));
        }
        Ok(())
    })?;
    // Nothing shows at which sites the devices work.
    if !has_limits {
        return Ok((ALL_SITES_MASK, Vec::new()));
    }
    let (mut mask, mut site_hashes) = (0, Vec::new());
    for site in &sites {
        let hash = ProtectionRow::hash_site(site);
        mask |= ProtectionRow::compute_site_bit(site);
        write_integer(&mut site_hashes, tag::COUNTS, hash);
        if !stocked_sites.contains(site) {
            write_integer(&mut site_hashes, tag::COUNTS, hash | NO_STOCK_BIT);
        }
    }
    Ok((mask, site_hashes))
}

/// Whether the writer of `protection`, which recorded `site_hashes`, may have seen stock of its item at `site`.
pub(super) fn may_have_seen_stock(
    protection: &ProtectionRow,
    site_hashes: &[u8],
    site: &[u8],
) -> bool {
    let hash = ProtectionRow::hash_site(site);
    let count_hashes = |expected_hash| {
        (iter_fields(site_hashes))
            .filter(|(_, value)| matches!(*value, Value::Integer(other) if other == expected_hash))
            .count()
    };
    // Two sites may have one hash.
    protection.site_mask != NO_STOCK_MASK
        && (site_hashes.is_empty() || count_hashes(hash) > count_hashes(hash | NO_STOCK_BIT))
}

/// Calls `visit` with the site and item of each row that `operation` may change. Returns whether its bytes determine them.
fn visit_changed_rows(operation: &Operation<'_>, visit: &mut dyn FnMut(&[u8], &[u8])) -> bool {
    match &operation.action {
        Action::Move(movement) => {
            (movement.postings()).for_each(|posting| visit(posting.key.site, posting.key.item))
        }
        Action::Count(count) => visit(count.stock.site, count.stock.item),
        Action::Decide(decision) => {
            return (decision.target.iter().flat_map(|target| &target.operations))
                .all(|operation| visit_changed_rows(operation, visit));
        }
        Action::EndHandoff(_) => return false,
        _ => {}
    }
    true
}

impl Planner<'_> {
    /// Whether a writer without the `protection` of `item` may know stock of `site` that this view has.
    pub(super) fn may_have_early_stock(
        &self,
        site: &[u8],
        item: &[u8],
        protection: &ProtectionRow,
    ) -> Result<bool, ViewError> {
        let site_hashes = self.rows.get(&Table::FirstGrant.encode_key(&[item, b""]))?;
        // A raise from earlier rules drops empty rows too.
        if may_have_seen_stock(protection, &site_hashes.unwrap_or_default(), site)
            || protection.period >= FIRST_COLLECTING_PERIOD
            || self.periods.rules_start() > 0
        {
            return Ok(true);
        }
        let (mut results, count) = (self.early_rows.borrow_mut(), protection.checkpoint_count);
        let rows = match results.entry(count) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.read_early_rows(count)?),
        };
        Ok((rows.as_ref()).is_none_or(|rows| rows.contains(&[site.to_vec(), item.to_vec()])))
    }

    /// Reads the entries after `checkpoint_count` checkpoints, for the protections whose writers had those.
    fn read_early_rows(&self, checkpoint_count: u64) -> Result<EarlyRows, ViewError> {
        let (mut rows, mut starts, mut are_rows_known) = (BTreeSet::new(), BTreeMap::new(), true);
        let find_protection = |item: &[u8]| {
            (self.policies.protections.get(item))
                .filter(|row| row.checkpoint_count == checkpoint_count)
        };
        let mut visit_entry = |entry: &OrderedEntry<'_>| {
            let seen_count = entry.checkpoint_count.min(entry.checkpoint_index);
            let _ = visit_operations(entry.operation, |operation| {
                if let Action::SetPolicy(Policy::SetItem { item, row, .. }) = operation.action
                    && row.is_protected
                    && find_protection(item)
                        .is_some_and(|row| row.stamp == compute_row_stamp(b"", entry.id))
                {
                    starts.insert(item.to_vec(), entry.without_operation());
                }
                are_rows_known &= visit_changed_rows(operation, &mut |site, item| {
                    let follows_start = |start: &OrderedEntry<'_>| {
                        seen_count > start.checkpoint_index
                            || (entry.writer, entry.id.log) == (start.writer, start.id.log)
                    };
                    if find_protection(item).is_some()
                        && !starts.get(item).is_some_and(follows_start)
                    {
                        rows.insert([site.to_vec(), item.to_vec()]);
                    }
                });
            });
            Ok(())
        };
        let is_complete = (self.rows).visit_recent_entries(
            checkpoint_count,
            MAX_READ_ENTRY_COUNT,
            &mut visit_entry,
        )?;
        Ok((is_complete && are_rows_known).then_some(rows))
    }
}
