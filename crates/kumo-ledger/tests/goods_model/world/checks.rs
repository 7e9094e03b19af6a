//! Compares the confirmed view with the shelves and the trucks.

use std::collections::{BTreeMap, BTreeSet};

use kumo_ledger::reason;
use kumo_ledger::rows::{StockRow, Table, TransitRow};
use kumo_log::EntryId;
use kumo_view::reference::Replay;
use kumo_view::{Conflict, Outcome};
use rand::RngExt;
use serde_json::json;

use super::{Feature, Record, RecordKind, RowKey, World, iter_row_keys};
use crate::faults::Fault;
use crate::fleet::{HOUR_MS, Precheck};

/// How often each event has occurred, by name.
#[derive(Clone, Debug, Default)]
pub struct Statistics(pub BTreeMap<&'static str, u64>);

impl Statistics {
    pub fn add_events(&mut self, name: &'static str, event_count: impl Into<u64>) {
        *self.0.entry(name).or_default() += event_count.into();
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Merged,
    Reconciled,
    /// Every conflict is closed, too.
    Decided,
}

pub fn read_row(view: &Replay<'_>, site: &str, item: &str) -> StockRow {
    let value = view
        .rows()
        .get(&Table::Stock.encode_key(&[site.as_bytes(), item.as_bytes(), b""]));
    value.map_or_else(StockRow::default, |value| StockRow::decode(value).unwrap())
}

pub fn list_conflicts(view: &Replay<'_>) -> Vec<EntryId> {
    let table = Conflict::encode_key(EntryId {
        log: Default::default(),
        index: 0,
    })[0];
    iter_table(view, table)
        .map(|(key, value)| Conflict::decode(key, value).unwrap().id)
        .collect()
}

pub(super) fn iter_table<'a>(
    view: &'a Replay<'_>,
    table: u8,
) -> impl Iterator<Item = (&'a Vec<u8>, &'a Vec<u8>)> {
    view.rows().range(vec![table]..vec![table + 1])
}

impl World {
    /// Runs `check` on a copy of the world. A violation leaves that copy, with its trace.
    pub(super) fn check_alternative(
        &mut self,
        check: fn(&mut Self) -> Result<(), String>,
    ) -> Result<(), String> {
        let original = self.clone();
        check(self)?;
        *self = Self {
            statistics: std::mem::take(&mut self.statistics),
            ..original
        };
        Ok(())
    }

    /// Merges all entries in a random order, and compares the rows before and after their reconciliation.
    pub(super) fn check_merge(&mut self) -> Result<(), String> {
        self.statistics.add_events("merges", 1_u64);
        self.fleet.confirm_all_entries();
        self.check_shelves(Stage::Merged)?;
        if self.has_feature(Feature::Reconciles) || self.records.iter().any(|record| record.is_late)
        {
            self.fleet.reconcile_until_idle()?;
            self.check_shelves(Stage::Reconciled)?;
        }
        Ok(())
    }

    pub(super) fn check_ending(&mut self) -> Result<(), String> {
        self.raise_rules();
        for _ in 0..4 {
            self.write_retry();
            self.write_late_record();
            self.reverse_erroneous_entry();
            self.amend_mistyped_entry();
        }
        self.check_merge()?;
        (0..self.fleet.nodes.len()).for_each(|node| self.fleet.synchronize_with_hub(node));
        self.close_conflicts()?;
        self.check_merge()?;
        if self.is_sound && self.has_feature(Feature::Reconciles) {
            self.check_shelves(Stage::Decided)?;
        }
        self.check_transit()?;
        self.check_accounts()?;
        let has_files = self.fleet.random.random_bool(0.2);
        self.check_postings(has_files)?;
        for outcome in self.fleet.iter_confirmed_outcomes() {
            self.statistics.add_events(
                outcome.reason().map_or("applied", |reason| reason.name()),
                1_u64,
            );
        }
        for (site, item) in iter_row_keys() {
            let row = read_row(self.fleet.confirmed_view(), site, item);
            self.statistics.add_events("final rows", 1_u64);
            self.statistics
                .add_events("final rows with a flag", row.needs_recount());
            self.statistics.add_events(
                "final rows that equal their shelf",
                row.balance == self.shelves[&(site, item)],
            );
        }
        self.check_collection()
    }

    /// The invariant: a row whose movements are all recorded equals its shelf, or something tells a clerk to check it.
    fn check_shelves(&mut self, stage: Stage) -> Result<(), String> {
        let view = self.fleet.confirmed_view();
        let mut excused_keys = self.list_excused_keys();
        if stage != Stage::Decided {
            excused_keys.extend(self.list_equal_part_keys());
        } else {
            excused_keys.extend(self.list_unposted_keys());
        }
        for key @ (site, item) in iter_row_keys().filter(|key| !excused_keys.contains(key)) {
            let (row, shelf) = (read_row(view, site, item), self.shelves[&key]);
            let mut causes = row.recount_causes();
            if let Some(Fault::CauseSetsNoFlag(cause)) = self.fleet.fault {
                causes -= cause;
            }
            if stage == Stage::Decided {
                self.statistics
                    .add_events("compared flagged rows", row.needs_recount());
                if row.balance != shelf {
                    return Err(format!(
                        "sound history: {key:?} has the balance {} with {causes:?}, and its shelf {shelf}",
                        row.balance
                    ));
                }
            } else if causes.is_empty() && row.early_receipt_count == 0 {
                self.statistics.add_events("compared rows", 1_u64);
                if row.balance != shelf {
                    return Err(format!(
                        "{stage:?}: {key:?} has the balance {} without a flag, and its shelf {shelf}",
                        row.balance
                    ));
                }
            }
        }
        Ok(())
    }

    /// The rows of each false receipt that may fill its dispatch, and whose shipment is listed as having equal parts.
    fn list_equal_part_keys(&self) -> Vec<RowKey> {
        let parts = self.fleet.list_equal_parts();
        let trucks = self.trucks.iter().filter(|truck| {
            truck.has_false_receipt
                && self.may_fill_dispatch(truck)
                && parts
                    .iter()
                    .any(|part| part.shipment == truck.name && part.site == truck.to)
        });
        trucks
            .flat_map(|truck| truck.lines.iter().map(|&(item, ..)| (truck.to, item)))
            .collect()
    }

    /// The rows that an open conflict names, or whose records are incomplete.
    fn list_excused_keys(&self) -> BTreeSet<RowKey> {
        let conflicts = list_conflicts(self.fleet.confirmed_view());
        let is_excused = |record: &&Record| {
            let is_incomplete = match record.kind {
                RecordKind::Movement => !self.is_saved(record) || self.is_mistyped(record),
                RecordKind::Erroneous => self.is_saved(record) && !self.is_reversed(record),
                RecordKind::Count | RecordKind::FalseReceipt => false,
            };
            is_incomplete || record.attempts.iter().any(|id| conflicts.contains(id))
        };
        let mut keys = BTreeSet::from_iter(
            self.records
                .iter()
                .filter(is_excused)
                .flat_map(|record| record.keys.iter().copied()),
        );
        for (key, &time_ms) in &self.theft_times_ms {
            let is_counted = self.records.iter().any(|record| {
                record.kind == RecordKind::Count
                    && record.time_ms > time_ms
                    && record.keys.contains(key)
                    && self.is_saved(record)
            });
            keys.extend((!is_counted).then_some(key));
        }
        // Until a delivery is posted, nothing contradicts a false report about it.
        let has_false_receipt = self
            .records
            .iter()
            .any(|record| record.kind == RecordKind::FalseReceipt);
        for truck in self.trucks.iter().filter(|_| has_false_receipt) {
            if truck
                .delivery
                .is_some_and(|(_, record)| is_excused(&&self.records[record]))
            {
                keys.extend(
                    truck
                        .lines
                        .iter()
                        .flat_map(|&(item, ..)| [(truck.from, item), (truck.to, item)]),
                );
            }
        }
        keys
    }

    /// Whether `record` has a wrong quantity that no member with the right to do so has amended.
    pub(super) fn is_mistyped(&self, record: &Record) -> bool {
        let is_amended = record.amendments.iter().any(|&id| {
            matches!(
                self.fleet.find_confirmed_outcome(id),
                Some(Outcome::Applied | Outcome::Rejected(reason::NOT_FOUND))
            )
        });
        record.right_quantity.is_some() && !is_amended
    }

    /// Whether a member with the right to do so has voided `record`.
    fn is_reversed(&self, record: &Record) -> bool {
        record.reversals.iter().any(|&(id, has_target)| {
            match self.fleet.find_confirmed_outcome(id) {
                Some(Outcome::Rejected(reason::NOT_FOUND)) => has_target,
                outcome => outcome == Some(Outcome::Applied),
            }
        })
    }

    /// If each trip was recorded once at each end, the goods in transit are those on the trucks.
    fn check_transit(&mut self) -> Result<(), String> {
        use Feature::*;
        let irregularities = [
            ReusedNames,
            RepeatedReceipts,
            FalseReturns,
            SkippedPrechecks,
            OppositeDecisions,
            LostEntries,
            Retries,
            Policies,
            Batches,
            PartialDeliveries,
            UnloadingTasks,
        ];
        if irregularities
            .iter()
            .any(|&feature| self.has_feature(feature))
        {
            return Ok(());
        }
        self.statistics.add_events("compared transits", 1_u64);
        let rows = iter_table(self.fleet.confirmed_view(), Table::Transit as u8);
        let actual: i64 = rows
            .flat_map(|(_, value)| TransitRow::decode(value).unwrap().lines)
            .map(|line| line.quantity)
            .sum();
        let trucks = self.trucks.iter().filter(|truck| truck.delivery.is_none());
        let expected: i64 = trucks
            .flat_map(|truck| &truck.lines)
            .map(|line| line.1)
            .sum();
        match actual == expected {
            true => Ok(()),
            false => Err(format!(
                "{actual} units are in transit, and the trucks carry {expected}"
            )),
        }
    }

    /// Counts every shelf as empty, and expects no closed state after two idle periods.
    fn check_collection(&mut self) -> Result<(), String> {
        self.fleet.now_ms += HOUR_MS;
        self.fleet.period_length = u64::MAX;
        self.fleet.download_checkpoints(0);
        for (name, ..) in &self.reservations {
            self.fleet.write_entry(
                0,
                &json!({"type": "stock.release", "reservation": name}),
                Precheck::Off,
            );
        }
        let counts = iter_row_keys().map(
            |(site, item)| json!({"type": "stock.count", "site": site, "item": item, "counted": 0}),
        );
        self.fleet
            .write_entry(0, &super::build_batch(counts.collect()), Precheck::Off);
        self.fleet.confirm_all_entries();
        self.fleet.start_period();
        self.fleet.start_period();
        for table in [Table::Stock, Table::Receipts, Table::Decision] {
            for (_, value) in iter_table(self.fleet.confirmed_view(), table as u8) {
                if table != Table::Stock
                    || StockRow::decode(value).unwrap().early_receipt_count == 0
                {
                    return Err(format!(
                        "a row of the table {table:?} remains after two idle periods"
                    ));
                }
            }
        }
        Ok(())
    }
}
