//! Compares the posting index with the confirmed view.

use std::collections::BTreeMap;
use std::path::Path;

use kumo_ledger::postings::{IndexRequest, RunLengths, Totals, encode_key_range, extend_index};
use kumo_view::OrderedHistory;

use super::{World, iter_row_keys, read_row};
use crate::fleet::START_MS;

/// With these, a short history has merged, summarized and sealed runs, and entries that no file has.
const SHORT_RUNS: RunLengths = RunLengths {
    min_stored: 3,
    max_batch: 4,
    summarized: 12,
    sealed: 24,
    max_memory_bytes: usize::MAX,
};

/// By item key, the totals before, in and after a period.
type Report = BTreeMap<Vec<u8>, [Totals; 3]>;

impl World {
    /// Each row's postings add up to its balance, and do not depend on the selected rows or on the division into runs.
    pub(super) fn check_postings(&self, has_files: bool) -> Result<(), String> {
        let (order, empty_directory) = (
            self.fleet.confirmed_order(),
            self.fleet.data_directory.path(),
        );
        let expected = self
            .read_report(empty_directory, RunLengths::default(), &[])
            .unwrap();
        for (site, item) in iter_row_keys() {
            let key = encode_key_range(&[site, item]).start;
            let sum: i64 = expected
                .get(&key)
                .into_iter()
                .flatten()
                .map(Totals::net_change)
                .sum();
            let balance = read_row(self.fleet.confirmed_view(), site, item).balance;
            if sum != balance {
                return Err(format!(
                    "the postings of {item} at {site} add up to {sum}, and its balance is {balance}"
                ));
            }
            let lost: i64 = expected
                .get(&key)
                .into_iter()
                .flatten()
                .map(|totals| totals.lost)
                .sum();
            let loss = super::accounts::read_loss(self.fleet.confirmed_view(), (site, item));
            if self.acknowledgments.is_empty() && self.has_only_current_rules() && lost != loss {
                return Err(format!(
                    "the report of {item} at {site} has lost {lost}, and its loss row {loss}"
                ));
            }
            // A replay of one site says so if it needs the collected correction of a diverted receipt.
            if has_files
                && let Some(report) =
                    self.read_report(empty_directory, RunLengths::default(), &[site, item])
                && report.get(&key) != expected.get(&key)
            {
                return Err(format!(
                    "the postings of {item} at {site} differ if they are replayed alone"
                ));
            }
        }
        if has_files {
            let directory = tempfile::tempdir().unwrap();
            while extend_index(&order, directory.path(), SHORT_RUNS, &|| false).unwrap() {}
            let actual = self.read_report(directory.path(), SHORT_RUNS, &[]).unwrap();
            if actual != expected {
                return Err(format!(
                    "the stored index has {:?}; expected {:?}",
                    actual.values(),
                    expected.values()
                ));
            }
            self.check_traced_postings()?;
        }
        Ok(())
    }

    /// Runs from execution traces have the postings of a replay, and the rows with which a replay can continue them.
    fn check_traced_postings(&self) -> Result<(), String> {
        let lengths = RunLengths {
            min_stored: 1,
            summarized: 1 << 10,
            sealed: 1 << 11,
            ..SHORT_RUNS
        };
        let list_postings = |is_traced, max_batch| {
            let (order, directory) = (
                self.fleet.get_traced_order(is_traced),
                tempfile::tempdir().unwrap(),
            );
            let (lengths, mut postings) = (
                RunLengths {
                    max_batch,
                    ..lengths
                },
                Vec::new(),
            );
            let request = IndexRequest {
                history: &order,
                data_directory: directory.path(),
                lengths,
                keys: encode_key_range(&[]),
                end: order.length(),
                cancellation: &false.into(),
            };
            (request.read_index(|index| index.describe_postings(|text| postings.push(text))))
                .unwrap();
            postings
        };
        let expected = list_postings(|_| false, 512);
        for (name, actual) in [
            ("all", list_postings(|_| true, 512)),
            ("some", list_postings(|index| index % 5 != 2, 8)),
        ] {
            if actual != expected {
                let pair = actual.iter().zip(&expected).find(|pair| pair.0 != pair.1);
                return Err(format!(
                    "with traces of {name} checkpoints, the postings differ: {pair:?}"
                ));
            }
        }
        Ok(())
    }

    /// Earlier rules book excess goods as a negative loss, and a forgotten decision can withdraw a loss twice. An
    /// amendment of a destroyed receipt withdraws one that was never booked.
    fn has_only_current_rules(&self) -> bool {
        use super::Feature::*;
        self.fleet.max_rules_version > crate::fleet::FIRST_PERIOD_RULES_VERSION
            && ![EarlierRules, Rules5, ShortPeriods, LostEntries]
                .iter()
                .any(|&feature| self.has_feature(feature))
    }

    fn read_report(
        &self,
        data_directory: &Path,
        lengths: RunLengths,
        names: &[&str],
    ) -> Option<Report> {
        let (history, third_ms) = (
            self.fleet.confirmed_order(),
            (self.fleet.now_ms - START_MS) / 3,
        );
        let (times_ms, mut report) = (START_MS + third_ms..START_MS + 2 * third_ms, Report::new());
        let request = IndexRequest {
            history: &history,
            data_directory,
            lengths,
            keys: encode_key_range(names),
            end: history.length(),
            cancellation: &false.into(),
        };
        let result = request.read_index(|index| {
            index.visit_totals(&times_ms, |key, parts| {
                for (time_ms, totals) in parts {
                    let period = usize::from(*time_ms >= times_ms.start)
                        + usize::from(*time_ms >= times_ms.end);
                    report.entry(key.to_vec()).or_default()[period].add_totals(totals);
                }
                true
            })
        });
        match result {
            Err(kumo_view::ViewError::Pruned(_))
                if self.has_feature(super::Feature::DivertedDeliveries) =>
            {
                None
            }
            result => Some(result.map(|()| report).unwrap()),
        }
    }
}
