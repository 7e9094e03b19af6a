//! The lots and the recent issues of every item at every site, in one pass over the stock rows and the posting index.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use kumo_view::{SearchContext, ViewError, ViewReader};

use super::card::decode_balance;
use super::lot_table::{ItemLots, LotExpiry, LotState, LotTable, split_lot};
use super::report::{IssueTotals, ItemTotals};
use super::select_postings;
use crate::has_earlier_rules;
use crate::postings::{RunSet, encode_key_range};
use crate::query::{QueryError, list_stored_sites, scan_prefix};
use crate::rows::{Table, decode_key};

/// The sites are divided into this many ranges. More balance the threads better, and each costs a seek in every run.
const RANGE_COUNT: usize = 24;

/// The stock of a lot without a hold. It may have expired.
#[derive(Clone, Copy, Debug)]
pub struct StockedLot {
    /// The quantity on hand, reservations included.
    pub quantity: u64,
    /// Its date, if it has one.
    pub expiry: Option<LotExpiry>,
}

/// One item at one site.
pub struct ItemInventory {
    /// The item.
    pub item: String,
    /// Its stock, by the names of the lots.
    pub lots: Vec<StockedLot>,
    /// What the site has issued in the period.
    pub issues: IssueTotals,
}

/// One site.
#[derive(Default)]
pub struct SiteInventory {
    /// By name, each item with stock or with issues.
    pub items: Vec<ItemInventory>,
    /// The time of its last movement or count, in milliseconds since 1970.
    pub last_change_ms: Option<i64>,
}

/// The stock of all sites in one view.
pub struct Inventory {
    /// Each site that has had stock, or is in the catalogue.
    pub sites: BTreeMap<String, SiteInventory>,
    /// The dates and holds of the view.
    pub lots: LotTable,
}

/// Calls a job on several threads at once, and returns when all calls have.
pub type JobRunner<'a> = &'a dyn Fn(&(dyn Fn() + Sync));

/// Reads the view of `context`, with the issues from `start_ms` on. It needs the whole history.
pub fn read_inventory(
    context: SearchContext<'_>,
    start_ms: i64,
    run_on_threads: JobRunner<'_>,
) -> Result<Inventory, QueryError> {
    let (reader, confirmed) = (context.reader, context.reader.to_confirmed());
    let (lots, site_names) = (LotTable::load(reader)?, list_stored_sites(reader)?);
    let key_ranges = divide_keys(&Vec::from_iter(site_names.iter().map(String::as_str)));
    let tail_request = select_postings(context, encode_key_range(&[]), reader.length());
    let tail = tail_request.replay_suffix(confirmed.length(), &confirmed, None)?;
    let request = select_postings(context, encode_key_range(&[]), confirmed.length());
    let parts = request.read_index(|index| {
        let sources = RangeSources {
            reader,
            lots: &lots,
            runs: [index.get_runs(), tail.get_runs()],
            times_ms: start_ms..i64::MAX,
        };
        let results = Vec::from_iter(key_ranges.iter().map(|_| OnceLock::new()));
        let (next_index, cancellation) = (AtomicUsize::new(0), context.cancellation);
        run_on_threads(&|| {
            while !cancellation.load(Ordering::Relaxed)
                && let index = next_index.fetch_add(1, Ordering::Relaxed)
                && let Some(keys) = key_ranges.get(index)
            {
                results[index].get_or_init(|| sources.read_sites(keys));
            }
        });
        let create_error = || Err(ViewError::Load("the search was cancelled".into()));
        (results.into_iter())
            .map(|result| result.into_inner().unwrap_or_else(create_error))
            .collect::<Result<Vec<_>, _>>()
    })?;
    let empty_sites = (site_names.into_iter()).map(|site| (site, SiteInventory::default()));
    let mut sites = BTreeMap::from_iter(empty_sites);
    sites.extend(parts.into_iter().flatten());
    Ok(Inventory { sites, lots })
}

/// Returns ranges that cover all stock keys, and each have about as many of the sorted `sites`.
fn divide_keys(sites: &[&str]) -> Vec<Range<Vec<u8>>> {
    let (all_keys, site_count) = (encode_key_range(&[]), sites.len().div_ceil(RANGE_COUNT));
    let first_sites = sites.iter().step_by(site_count.max(1)).skip(1);
    let mut bounds = vec![vec![Table::Stock as u8]];
    bounds.extend(first_sites.map(|site| encode_key_range(&[site]).start));
    bounds.push(all_keys.end);
    Vec::from_iter((bounds.windows(2)).map(|pair| pair[0].clone()..pair[1].clone()))
}

struct RangeSources<'a> {
    reader: &'a ViewReader,
    lots: &'a LotTable,
    /// The confirmed postings, and the others.
    runs: [RunSet<'a>; 2],
    times_ms: Range<i64>,
}

#[derive(Default)]
struct ItemRecord {
    lots: Vec<StockedLot>,
    totals: ItemTotals,
    last_change_ms: Option<i64>,
}

impl RangeSources<'_> {
    fn read_sites(&self, keys: &Range<Vec<u8>>) -> Result<Vec<(String, SiteInventory)>, ViewError> {
        let mut records = self.read_stock(keys)?;
        self.add_postings(keys, &mut records)?;
        let mut sites = Vec::<(String, SiteInventory)>::new();
        for (key, record) in records {
            let [site, item, _] = decode_key(&key)?;
            if sites.last().is_none_or(|(last_site, _)| *last_site != site) {
                sites.push((site, SiteInventory::default()));
            }
            let (_, inventory) = sites.last_mut().expect("the site was just added");
            inventory.last_change_ms = inventory.last_change_ms.max(record.last_change_ms);
            let (lots, issues) = (record.lots, record.totals.get_issue_totals());
            if !lots.is_empty() || issues.issued > 0 {
                inventory.items.push(ItemInventory { item, lots, issues });
            }
        }
        Ok(sites)
    }

    /// Returns a record for each item key in `keys` that has a row, in their order.
    fn read_stock(&self, keys: &Range<Vec<u8>>) -> Result<Vec<(Vec<u8>, ItemRecord)>, ViewError> {
        let (reader, has_earlier_rules) = (self.reader, has_earlier_rules(self.reader));
        let mut records = Vec::<(Vec<u8>, ItemRecord)>::new();
        let (mut item_start, mut item_lots) = (0, ItemLots::default());
        scan_prefix(reader, &[Table::Stock as u8], &keys.start, |key, value| {
            if *key >= *keys.end {
                return Ok(ControlFlow::Break(()));
            }
            let (item_key, lot) = split_lot(key);
            if records.last().is_none_or(|(last, _)| last != item_key) {
                item_start = (key.iter().position(|&byte| byte == 0)).map_or(0, |index| index + 1);
                item_lots = self.lots.find_item_lots(&item_key[item_start..]);
                records.push((item_key.to_vec(), ItemRecord::default()));
            }
            let names = [&item_key[item_start..], lot];
            if let quantity @ 1.. = decode_balance(value, has_earlier_rules)?.max(0) as u64
                && let LotState::Usable(expiry) =
                    self.lots.find_encoded_state(reader, &item_lots, names)?
                && let Some((_, record)) = records.last_mut()
            {
                record.lots.push(StockedLot { quantity, expiry });
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(records)
    }

    /// Also inserts the items whose empty rows the view has collected.
    fn add_postings(
        &self,
        keys: &Range<Vec<u8>>,
        records: &mut Vec<(Vec<u8>, ItemRecord)>,
    ) -> Result<(), ViewError> {
        let (mut collected_items, mut index) = (BTreeMap::<_, ItemRecord>::new(), 0);
        for runs in self.runs {
            runs.visit_totals(keys, &self.times_ms, |item_key, parts| {
                index = seek_key(records, index, item_key);
                let record = match records.get_mut(index) {
                    Some((key, record)) if key == item_key => record,
                    _ => collected_items.entry(item_key.to_vec()).or_default(),
                };
                record.totals.add_parts(&self.times_ms, parts);
                let last_ms = parts.iter().map(|(time_ms, _)| *time_ms).max();
                record.last_change_ms = record.last_change_ms.max(last_ms);
                true
            })?;
        }
        if !collected_items.is_empty() {
            records.extend(collected_items);
            records.sort_by(|first, second| first.0.cmp(&second.0));
        }
        Ok(())
    }
}

/// Returns the index of the first of the sorted `records` whose key is not less than `key`. That is fastest shortly after
/// `hint`, as for the ascending keys of one run.
fn seek_key<T>(records: &[(Vec<u8>, T)], hint: usize, key: &[u8]) -> usize {
    let is_less = |record: &(Vec<u8>, T)| *record.0 < *key;
    let (mut start, mut length) = (hint, 1);
    if hint > 0 && !is_less(&records[hint - 1]) {
        start = 0;
    }
    while records.get(start + length - 1).is_some_and(is_less) {
        (start, length) = (start + length, 2 * length);
    }
    start + records[start..records.len().min(start + length - 1)].partition_point(is_less)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seek_from_any_hint_equals_a_binary_search() {
        for record_count in 0..20 {
            let records = Vec::from_iter((0..record_count).map(|index| (vec![2 * index + 1], ())));
            for hint in 0..=records.len() {
                for key in 0..=2 * record_count {
                    assert_eq!(seek_key(&records, hint, &[key]), usize::from(key / 2));
                }
            }
        }
    }
}
