//! Each count's variance equals the theft that it found, and a report's columns equal the movements.
//!
//! The histories have two lots, sheets that count both, late records, reversals and amendments. Clocks are right, and
//! events are an hour apart.

use std::collections::BTreeMap;

use kumo_ledger::postings::{IndexRequest, RunLengths, Totals, encode_key_range};
use kumo_ledger::rows::{StockRow, Table};
use kumo_log::EntryId;
use kumo_view::OrderedHistory;
use rand::RngExt;
use serde_json::{Value, json};

use crate::fleet::{FIRST_PERIOD_RULES_VERSION, Fleet, HOUR_MS, Precheck, RULES_VERSION};
use crate::world::list_conflicts;

const LOTS: [&str; 2] = ["A", "B"];
const NODE_COUNT: usize = 4;
/// From this seed on, the leader restarts before the last reconcile.
const FIRST_RESTART_SEED: u64 = 1_000_000;

#[derive(Default)]
struct Shelf {
    quantity: i64,
    /// What has been stolen since the last count.
    theft: i64,
}

struct History {
    fleet: Fleet,
    shelves: [Shelf; 2],
    /// What has physically happened, by time.
    expected: BTreeMap<i64, Totals>,
    /// The operations that a node will save later.
    pending: Vec<(usize, Value)>,
}

impl History {
    fn save_operation(&mut self, node: usize, operation: &Value) -> EntryId {
        (self.fleet.write_entry(node, operation, Precheck::On))
            .unwrap_or_else(|| panic!("{operation} is refused"))
    }

    fn format_time(&self) -> Value {
        format!(
            "{:.0}",
            jiff::Timestamp::from_millisecond(self.fleet.now_ms).unwrap()
        )
        .into()
    }

    fn move_goods(&mut self, node: usize, lot: usize) {
        let (kind, is_issue) = (
            self.fleet.random.random_range(0..6),
            self.fleet.random.random(),
        );
        let quantity = self.fleet.random.random_range(1..20);
        let name = if is_issue {
            "stock.issue"
        } else {
            "stock.receive"
        };
        let mut movement = json!({"type": name, "site": "camp", "item": "rice", "lot": LOTS[lot], "quantity": quantity});
        if kind == 0 {
            let id = self.save_operation(node, &movement).to_string();
            return self
                .pending
                .push((node, json!({"type": "entry.reverse", "id": id})));
        }
        let totals = self.expected.entry(self.fleet.now_ms).or_default();
        (totals.issued, totals.received) = if is_issue {
            (quantity, 0)
        } else {
            (0, quantity)
        };
        self.shelves[lot].quantity += totals.net_change();
        if kind == 1 {
            movement["occurred_at"] = self.format_time();
            self.pending.push((node, movement));
        } else if kind == 2 {
            movement["quantity"] = json!(quantity + 7);
            let id = self.save_operation(node, &movement).to_string();
            let amendment = json!({"type": "entry.amend", "id": id, "item": "rice", "lot": LOTS[lot], "quantity": quantity});
            self.pending.push((node, amendment));
        } else {
            self.save_operation(node, &movement);
        }
    }

    fn count_lots(&mut self, node: usize, lots: &[usize], is_dated: bool) {
        let counts = Vec::from_iter(lots.iter().map(|&lot| {
            self.expected.entry(self.fleet.now_ms).or_default().adjusted -= std::mem::take(&mut self.shelves[lot].theft);
            let mut count = json!({"type": "stock.count", "site": "camp", "item": "rice", "lot": LOTS[lot], "counted": self.shelves[lot].quantity});
            if is_dated {
                let row = StockRow::decode(&self.fleet.read_view(node).rows()[&encode_key(lot)]).unwrap();
                (count["observed_quantity"], count["instance"]) = (row.quantity().into(), row.compute_instance().into());
                count["occurred_at"] = self.format_time();
            }
            count
        }));
        let sheet = json!({"type": "batch", "operations": counts});
        match is_dated {
            true => self.pending.push((node, sheet)),
            false => _ = self.save_operation(node, &sheet),
        }
    }

    fn read_totals(&self) -> BTreeMap<i64, Totals> {
        let (history, mut totals) = (self.fleet.confirmed_order(), BTreeMap::<_, Totals>::new());
        let request = IndexRequest {
            history: &history,
            data_directory: self.fleet.data_directory.path(),
            lengths: RunLengths::default(),
            keys: encode_key_range(&[]),
            end: history.length(),
            cancellation: &false.into(),
        };
        let result = request.read_index(|index| {
            index.visit_totals(&(0..i64::MAX), |_, parts| {
                for (time_ms, part) in parts {
                    totals.entry(*time_ms).or_default().add_totals(part);
                }
                true
            })
        });
        result.map(|()| totals).unwrap()
    }
}

fn encode_key(lot: usize) -> Vec<u8> {
    Table::Stock.encode_key(&["camp", "rice", LOTS[lot]].map(str::as_bytes))
}

fn run_history(seed: u64, rules_version: u32) -> Result<(), String> {
    run_padded_history(seed, rules_version, 0)
}

/// `padding_count` entries without stock follow the counts, before the leader restarts.
fn run_padded_history(seed: u64, rules_version: u32, padding_count: usize) -> Result<(), String> {
    let mut history = History {
        fleet: Fleet::new(seed, NODE_COUNT - 2, rules_version, None),
        shelves: Default::default(),
        expected: BTreeMap::new(),
        pending: Vec::new(),
    };
    history.fleet.trace = Some(Vec::new());
    for (lot, name) in LOTS.into_iter().enumerate() {
        let receipt = json!({"type": "stock.receive", "site": "camp", "item": "rice", "lot": name, "quantity": 1000});
        history.save_operation(0, &receipt);
        history.shelves[lot].quantity = 1000;
        history
            .expected
            .entry(history.fleet.now_ms)
            .or_default()
            .received += 1000;
    }
    (0..NODE_COUNT).for_each(|node| history.fleet.synchronize_with_hub(node));
    // A leader observes every entry from its start on.
    history.fleet.run_reconciler(0);
    for _ in 0..[6, 12, 30][seed as usize % 3] {
        history.fleet.now_ms += HOUR_MS;
        let random = &mut history.fleet.random;
        let (node, lot, choice) = (
            random.random_range(0..NODE_COUNT),
            random.random_range(0..2),
            random.random_range(0..1000),
        );
        match random.random_range(0..12) {
            0..=2 => history.move_goods(node, lot),
            3 => {
                history.shelves[lot].quantity -= 21;
                history.shelves[lot].theft += 21;
            }
            4 => history.count_lots(node, &[lot], choice % 3 == 0),
            5 => history.count_lots(node, &[0, 1], choice % 3 == 0),
            6 | 7 if !history.pending.is_empty() => {
                let (node, operation) = history.pending.remove(choice % history.pending.len());
                history.save_operation(node, &operation);
            }
            8 => {
                history.fleet.synchronize_with_hub(0);
                history.fleet.run_reconciler(0);
                history.fleet.upload_entries(0);
            }
            _ => history.fleet.synchronize_with_hub(node),
        }
    }
    for (node, operation) in std::mem::take(&mut history.pending) {
        history.fleet.now_ms += HOUR_MS;
        history.save_operation(node, &operation);
    }
    (0..NODE_COUNT).for_each(|node| history.fleet.synchronize_with_hub(node));
    for index in 0..padding_count {
        history.save_operation(
            0,
            &json!({"type": "kv.put", "key": "padding", "value": index}),
        );
        history.fleet.synchronize_with_hub(0);
    }
    if seed >= FIRST_RESTART_SEED || padding_count > 0 {
        history.fleet.restart_process(0);
    }
    history.fleet.reconcile_until_idle()?;
    for id in list_conflicts(history.fleet.confirmed_view()) {
        history.save_operation(
            0,
            &json!({"type": "conflict.correct", "id": id.to_string()}),
        );
    }
    history.fleet.reconcile_until_idle()?;
    let trace = history.fleet.trace.take().unwrap().join("\n");
    for (lot, shelf) in history.shelves.iter().enumerate() {
        let row =
            StockRow::decode(&history.fleet.confirmed_view().rows()[&encode_key(lot)]).unwrap();
        if row.balance != shelf.quantity + shelf.theft {
            return Err(format!(
                "balance: lot {lot} has {row:?}; expected {}\n{trace}",
                shelf.quantity + shelf.theft
            ));
        }
    }
    let [mut actual, mut expected] = [history.read_totals(), history.expected];
    for totals in [&mut actual, &mut expected] {
        totals.retain(|_, totals| *totals != Totals::default());
    }
    let times = actual.keys().chain(expected.keys());
    match times
        .filter(|time_ms| actual.get(time_ms) != expected.get(time_ms))
        .min()
    {
        Some(time_ms) => Err(format!(
            "totals: {} has {:?}; expected {:?}\n{trace}",
            time_ms / 1000,
            actual.get(time_ms),
            expected.get(time_ms)
        )),
        None => Ok(()),
    }
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    let failures = Vec::from_iter(
        seeds.filter_map(|seed| Some((seed, run_history(seed, RULES_VERSION).err()?))),
    );
    let balance_count = failures
        .iter()
        .filter(|(_, text)| text.starts_with("balance"))
        .count();
    if let Some((seed, text)) = failures
        .iter()
        .min_by_key(|(_, text)| (!text.starts_with("balance"), text.len()))
    {
        panic!(
            "{} histories fail, {balance_count} by a balance. Seed {seed}: {text}",
            failures.len()
        );
    }
}

#[test]
fn variances_and_columns_equal_the_physical_events() {
    check_seeds(0..1500);
}

#[test]
fn a_new_leader_corrects_the_variances_of_recounted_rows() {
    check_seeds(FIRST_RESTART_SEED..FIRST_RESTART_SEED + 300);
}

#[test]
fn a_row_that_keeps_its_balance_and_its_flag_gets_its_variances() {
    for seed in [1_011_917, 1_012_139, 1_013_957] {
        check_seeds(seed..seed + 1);
    }
}

#[test]
fn a_second_recount_hides_no_wrong_variance() {
    check_seeds(24_265..24_266);
}

#[test]
fn a_void_that_follows_a_recount_hides_no_wrong_variance() {
    check_seeds(21_134..21_135);
}

#[test]
#[ignore = "runs the seeds in KUMO_SEEDS, such as 1000..51000"]
fn variances_and_columns_equal_the_physical_events_in_the_given_seeds() {
    check_seeds(crate::read_seeds());
}

#[test]
fn the_comparison_of_totals_fails_under_rules_5() {
    assert!((0..300).any(|seed| {
        run_history(seed, FIRST_PERIOD_RULES_VERSION).is_err_and(|text| text.starts_with("totals"))
    }));
}

#[test]
fn a_count_that_is_ordered_before_17_concurrent_ones_gets_its_variance() {
    let mut history = History {
        fleet: Fleet::new(0, NODE_COUNT - 2, RULES_VERSION, None),
        shelves: Default::default(),
        expected: BTreeMap::new(),
        pending: Vec::new(),
    };
    history.shelves[0].quantity = 100;
    let receipt = json!({"type": "stock.receive", "site": "camp", "item": "rice", "lot": "A", "quantity": 100});
    history.save_operation(3, &receipt);
    for hour in 0..18 {
        history.fleet.now_ms += HOUR_MS;
        history.count_lots(if hour == 9 { 2 } else { 3 }, &[0], false);
    }
    for node in [2, 3] {
        history.fleet.synchronize_with_hub(node);
    }
    history.fleet.reconcile_until_idle().unwrap();
    let variances = Vec::from_iter(history.read_totals().values().map(|totals| totals.adjusted));
    assert!(
        variances.iter().all(|&variance| variance == 0),
        "{variances:?}"
    );
}

#[test]
fn a_new_leader_corrects_the_variances_of_a_recount_before_4096_entries() {
    run_padded_history(FIRST_RESTART_SEED + 84, RULES_VERSION, 4100).unwrap();
}

#[test]
fn a_new_leader_corrects_the_variances_of_two_recounts_before_4096_entries() {
    run_padded_history(24_265, RULES_VERSION, 4100).unwrap();
}
