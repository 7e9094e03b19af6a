//! Measures what unsaved operations take out of stock and transit, by executing them on a copy of a view's rows.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger_frozen::formats::RowOverlay;
use kumo_log::EntryId;
use kumo_view::{Context, Rows, ViewError, ViewReader, Writer};

use crate::audit::{PrunedTarget, PrunedTargets};
use crate::operation::Operation;
use crate::rows::{StockRow, Table, TransitRow, decode_key};
use crate::trial::{TRIAL_ID, execute_entry};

/// A quantity for each item and lot.
type Quantities = BTreeMap<[Vec<u8>; 2], i128>;

/// Executes the operations of one request in their order.
pub struct GoodsTrial<'a> {
    reader: &'a ViewReader,
    writer: &'a Writer,
    pruned_targets: &'a PrunedTargets,
    timestamp_ms: i64,
    overlay: RowOverlay<'a>,
    /// The stock and transit rows that the earlier operations have used, as those left them.
    earlier_rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl<'a> GoodsTrial<'a> {
    /// `writer` writes at `timestamp_ms`. `pruned_targets` has the entries that its decisions name and `reader` lacks.
    pub fn new(
        reader: &'a ViewReader,
        writer: &'a Writer,
        pruned_targets: &'a PrunedTargets,
        timestamp_ms: i64,
    ) -> Self {
        Self {
            reader,
            writer,
            pruned_targets,
            timestamp_ms,
            overlay: RowOverlay::new(reader),
            earlier_rows: BTreeMap::new(),
        }
    }

    /// Executes `operation` as a part of the request's entry `entry_index`. Returns the sum of the decreases of each lot
    /// at all sites and in transit. Goods that a count has already found at their destination are no decrease.
    pub fn measure_decrease(
        &mut self,
        entry_index: usize,
        operation: &Operation<'_>,
    ) -> Result<u64, ViewError> {
        let (mut bytes, reader, pruned_targets) = (Vec::new(), self.reader, self.pruned_targets);
        operation.encode(0, &mut bytes);
        let id = EntryId {
            index: entry_index as u64,
            ..TRIAL_ID
        };
        let context = Context {
            timestamp_ms: self.timestamp_ms,
            checkpoint_count: reader.chain().checkpoint_count(),
            ..Context::new(id, self.writer)
        };
        let read_operation = |id| {
            let target = pruned_targets.get(&id);
            match target.and_then(PrunedTarget::to_applied_operation) {
                Some(operation) => Ok(Some(operation)),
                None => reader.read_operation(id),
            }
        };
        // The write reports a refusal.
        execute_entry(reader, &context, &bytes, &mut self.overlay, &read_operation)?;
        let mut changes = Quantities::new();
        for key in BTreeSet::from_iter(std::mem::take(&mut self.overlay.keys)) {
            let has_goods = [Table::Stock as u8, Table::Transit as u8].contains(&key[0]);
            let Some(value) = self.overlay.rows.get(&key).filter(|_| has_goods) else {
                continue;
            };
            let after = value.clone().unwrap_or_default();
            let before = match self.earlier_rows.remove(&key) {
                Some(value) => value,
                None => reader.get(&key)?.unwrap_or_default(),
            };
            add_row_change(&mut changes, &key, &before, &after)?;
            self.earlier_rows.insert(key, after);
        }
        let decrease: i128 = changes.values().map(|change| (-change).max(0)).sum();
        Ok(decrease.try_into().unwrap_or(u64::MAX))
    }
}

/// Adds to `changes` what the stock or transit row `key` gains between the values `before` and `after`.
fn add_row_change(
    changes: &mut Quantities,
    key: &[u8],
    before: &[u8],
    after: &[u8],
) -> Result<(), ViewError> {
    if before == after {
        return Ok(());
    }
    if key[0] == Table::Stock as u8 {
        let (before, after) = (StockRow::decode(before)?, StockRow::decode(after)?);
        let [old_surplus, new_surplus] =
            [before, after].map(|row| row.last_count.variance().max(0));
        let [_, item, lot]: [String; 3] = decode_key(key)?;
        *changes.entry([item.into(), lot.into()]).or_default() += i128::from(after.balance)
            - i128::from(before.balance)
            + i128::from((old_surplus - new_surplus).max(0));
        return Ok(());
    }
    for (value, sign) in [(before, -1), (after, 1)] {
        if !value.is_empty() {
            for line in TransitRow::decode(value)?.lines {
                let names = [line.item.to_vec(), line.lot.to_vec()];
                *changes.entry(names).or_default() += sign * i128::from(line.quantity);
            }
        }
    }
    Ok(())
}
