//! How many rows are right, and how many flagged, after honest clerks have worked on separate tablets for days.

use kumo_ledger::MAX_RECORDING_DELAY_SECONDS;
use rand::RngExt;
use serde_json::json;

use crate::fleet::{Fleet, HOUR_MS, HUB_COUNT, MINUTE_MS, Precheck, RULES_VERSION, START_MS};
use crate::world::{list_conflicts, read_row};

const TABLET_COUNT: usize = 4;
const ROW_COUNT: usize = 150;
const DAY_COUNT: i64 = 4;
const OPENING_HOUR: i64 = 8;
const CLOSING_HOUR: i64 = 18;

#[derive(Clone, Copy, Debug)]
struct Routine {
    daily_movements_per_row: usize,
    /// The hour in which each day's stocktake starts. It takes two hours.
    stocktake_hour: i64,
    /// How long before and after its count a shelf is closed.
    closure_ms: i64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Accuracy {
    row_count: usize,
    right_count: usize,
    flagged_count: usize,
    conflict_count: usize,
    /// The rows with a movement that another tablet recorded within the recording delay of their last count. Exact
    /// clocks could not order those either.
    ambiguous_count: usize,
    /// Those of them whose count found a loss. No order explains its variance.
    ambiguous_loss_count: usize,
    /// Those whose loss equals such a movement that followed. A choice of the order without a variance would hide it.
    masked_loss_count: usize,
}

/// One saved operation. For a count, `delta` is the loss that it found.
struct Work {
    row: usize,
    tablet: usize,
    is_count: bool,
    delta: i64,
    recorded_at_ms: i64,
}

impl Accuracy {
    fn add_ambiguous_rows(&mut self, history: &[Work]) {
        for row in 0..ROW_COUNT {
            let index = history
                .iter()
                .rposition(|work| work.row == row && work.is_count)
                .unwrap();
            let count = &history[index];
            let is_close = |work: &&Work| {
                work.row == row
                    && work.tablet != count.tablet
                    && work.recorded_at_ms.abs_diff(count.recorded_at_ms)
                        <= 1000 * MAX_RECORDING_DELAY_SECONDS
            };
            let is_ambiguous = history.iter().any(|work| is_close(&work));
            self.ambiguous_count += usize::from(is_ambiguous);
            self.ambiguous_loss_count += usize::from(is_ambiguous && count.delta != 0);
            self.masked_loss_count += usize::from(
                history[index..]
                    .iter()
                    .filter(is_close)
                    .any(|work| work.delta == count.delta),
            );
        }
    }

    fn add_rows(&mut self, fleet: &Fleet, shelves: &[i64]) {
        self.conflict_count += list_conflicts(fleet.confirmed_view()).len();
        for (index, &shelf) in shelves.iter().enumerate() {
            let row = read_row(fleet.confirmed_view(), "camp", &format!("item-{index}"));
            assert!(
                row.balance == shelf || row.needs_recount(),
                "{row:?} differs from its shelf, {shelf}"
            );
            self.row_count += 1;
            self.right_count += usize::from(row.balance == shelf);
            self.flagged_count += usize::from(row.needs_recount());
        }
    }
}

/// Returns the time, the row and the tablet of each task in their order, and whether it is a count.
fn plan_work(fleet: &mut Fleet, routine: Routine) -> Vec<(i64, usize, usize, bool)> {
    let (random, mut tasks) = (&mut fleet.random, Vec::new());
    for day_ms in (0..DAY_COUNT).map(|day| START_MS + day * 24 * HOUR_MS) {
        let counting_tablet = random.random_range(0..TABLET_COUNT);
        for row in 0..ROW_COUNT {
            let count_ms = routine.stocktake_hour * HOUR_MS + random.random_range(0..2 * HOUR_MS);
            tasks.push((day_ms + count_ms, row, counting_tablet, true));
            for _ in 0..routine.daily_movements_per_row {
                let mut time_ms =
                    random.random_range(OPENING_HOUR * HOUR_MS..CLOSING_HOUR * HOUR_MS);
                if (time_ms - count_ms).abs() < routine.closure_ms {
                    time_ms = count_ms + routine.closure_ms;
                }
                tasks.push((
                    day_ms + time_ms,
                    row,
                    random.random_range(0..TABLET_COUNT),
                    false,
                ));
            }
        }
    }
    tasks.sort_unstable();
    tasks
}

/// Returns the accuracy of `camp_count` camps after their merge, and after their reconciliation.
fn measure_accuracy(routine: Routine, camp_count: u64) -> [Accuracy; 2] {
    let mut accuracies = [Accuracy::default(); 2];
    for seed in 0..camp_count {
        let mut fleet = Fleet::new(seed, TABLET_COUNT, RULES_VERSION, None);
        fleet.max_checkpoint_length = 400;
        let mut shelves = vec![2_000; ROW_COUNT];
        for (row, quantity) in shelves.iter().enumerate() {
            let receipt = json!({"type": "stock.receive", "site": "camp", "item": format!("item-{row}"), "quantity": quantity});
            fleet.write_entry(0, &receipt, Precheck::On).unwrap();
        }
        for node in 0..fleet.nodes.len() {
            fleet.nodes[node].clock.drift_ppm = fleet.random.random_range(-50..=50);
            fleet.synchronize_with_hub(node);
        }
        fleet.start_period();
        let mut history = Vec::new();
        for (time_ms, row, tablet, is_count) in plan_work(&mut fleet, routine) {
            let (quantity, old_shelf) = (fleet.random.random_range(1..=10), shelves[row]);
            let mut operation = if is_count {
                shelves[row] -= i64::from(fleet.random.random_bool(0.1));
                json!({"type": "stock.count", "counted": shelves[row]})
            } else if fleet.random.random_bool(0.2) {
                shelves[row] += quantity;
                json!({"type": "stock.receive", "quantity": quantity})
            } else {
                shelves[row] -= quantity;
                json!({"type": "stock.issue", "quantity": quantity, "completed": true})
            };
            (operation["site"], operation["item"], fleet.now_ms) =
                (json!("camp"), json!(format!("item-{row}")), time_ms);
            let delay_ms = fleet.random.random_range(0..2 * MINUTE_MS);
            history.push(Work {
                row,
                tablet,
                is_count,
                delta: shelves[row] - old_shelf,
                recorded_at_ms: time_ms + delay_ms,
            });
            fleet
                .write_request(HUB_COUNT + tablet, &operation, Precheck::On, None, delay_ms)
                .unwrap();
        }
        fleet.now_ms += HOUR_MS;
        (0..fleet.nodes.len()).for_each(|node| fleet.synchronize_with_hub(node));
        accuracies[0].add_rows(&fleet, &shelves);
        fleet.reconcile_until_idle().unwrap();
        accuracies[1].add_rows(&fleet, &shelves);
        accuracies[1].add_ambiguous_rows(&history);
    }
    println!("{routine:?}: {accuracies:?}");
    accuracies
}

#[test]
fn daily_stocktakes_on_separate_tablets_leave_99_percent_right_and_at_most_2_percent_flagged() {
    let routine = Routine {
        daily_movements_per_row: 8,
        stocktake_hour: CLOSING_HOUR,
        closure_ms: 0,
    };
    let [merged, reconciled] = measure_accuracy(routine, 4);
    assert!(
        2 * merged.right_count < merged.row_count,
        "the merge alone must not suffice"
    );
    assert!(100 * reconciled.right_count >= 99 * reconciled.row_count);
    assert!(100 * reconciled.flagged_count <= 2 * reconciled.row_count);
    assert!(reconciled.conflict_count <= DAY_COUNT as usize * reconciled.flagged_count);
}

#[test]
#[ignore = "prints the table of docs/reconciliation.md"]
fn other_routines_leave_no_row_wrong_and_unflagged() {
    for (stocktake_hour, closure_ms) in [(CLOSING_HOUR, 0), (12, 20 * MINUTE_MS), (12, 0)] {
        for daily_movements_per_row in [1, 8, 40] {
            measure_accuracy(
                Routine {
                    daily_movements_per_row,
                    stocktake_hour,
                    closure_ms,
                },
                20,
            );
        }
    }
}
