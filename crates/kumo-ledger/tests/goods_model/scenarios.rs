//! Short histories. Most are counterexamples that the random histories have found.

use kumo_ledger::postings::{IndexRequest, RunLengths, encode_key_range, extend_index};
use kumo_ledger::reconcile::StockReconciler;
use kumo_log::EntryId;
use serde_json::{Value, json};

use crate::fleet::{Fleet, HOUR_MS, Key, MINUTE_MS, Precheck, RULES_VERSION};
use crate::world::{list_conflicts, read_row};

pub const FIRST: usize = 2;
pub const SECOND: usize = 3;

/// Two hubs and two devices, which all see a balance of 100.
pub struct Scenario {
    pub fleet: Fleet,
}

impl Scenario {
    pub fn new() -> Self {
        Self::start(RULES_VERSION, [0; 4])
    }

    fn start(rules_version: u32, error_hours: [i64; 4]) -> Self {
        let mut fleet = Fleet::new(0, 2, rules_version, None);
        let receipt =
            json!({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 100});
        fleet.write_entry(0, &receipt, Precheck::On).unwrap();
        for (node, hours) in error_hours.into_iter().enumerate() {
            fleet.set_wall_clock_error(node, hours * HOUR_MS);
        }
        (0..4).for_each(|node| fleet.synchronize_with_hub(node));
        Self { fleet }
    }

    /// Saves `operation` on `node`, `minutes` after the last write.
    pub fn write_after(
        &mut self,
        minutes: i64,
        node: usize,
        operation: Value,
        key: Option<Key>,
    ) -> EntryId {
        self.fleet.now_ms += minutes * MINUTE_MS;
        self.fleet
            .write_request(node, &operation, Precheck::On, key, 0)
            .unwrap()
    }

    /// Merges the entries of `nodes` in that order, and reconciles. Returns the balance and the flag.
    pub fn reconcile_row(&mut self, nodes: &[usize]) -> (i64, bool) {
        nodes
            .iter()
            .for_each(|&node| self.fleet.synchronize_with_hub(node));
        self.fleet.reconcile_until_idle().unwrap();
        let row = read_row(self.fleet.confirmed_view(), "camp", "rice");
        (row.balance, row.needs_recount())
    }

    /// Returns the balance and the flag that `node` shows.
    pub fn read_latest_row(&mut self, node: usize) -> (i64, bool) {
        let row = read_row(self.fleet.read_view(node), "camp", "rice");
        (row.balance, row.needs_recount())
    }

    /// Returns an issue of 30 that has the present time as its `occurred_at`.
    pub fn build_paper_record(&self) -> Value {
        let mut issue = build_issue();
        issue["occurred_at"] = json!(
            jiff::Timestamp::from_millisecond(self.fleet.now_ms)
                .unwrap()
                .to_string()
        );
        issue
    }
}

pub fn build_issue() -> Value {
    json!({"type": "stock.issue", "site": "camp", "item": "rice", "quantity": 30})
}

pub fn build_count(counted: i64) -> Value {
    json!({"type": "stock.count", "site": "camp", "item": "rice", "counted": counted})
}

#[test]
fn a_concurrent_movement_keeps_the_flag_within_ten_minutes_and_the_clock_error() {
    for (minutes, expected_flag) in [(1, true), (12, true), (13, false)] {
        let mut scenario = Scenario::start(RULES_VERSION, [-7, 900, 30, -2]);
        scenario.write_after(60, FIRST, build_issue(), None);
        scenario.write_after(minutes, SECOND, build_count(70), None);
        let mut issue = build_issue();
        issue["before_count"] = json!([]);
        scenario.write_after(0, SECOND, issue, None);
        assert_eq!(
            scenario.reconcile_row(&[FIRST, SECOND]),
            (40, expected_flag)
        );
    }
}

#[test]
fn a_row_that_stays_flagged_is_not_replayed_after_its_own_reconcile() {
    let mut scenario = Scenario::new();
    scenario.write_after(60, FIRST, build_issue(), None);
    scenario.write_after(1, SECOND, build_count(70), None);
    assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (70, true));
    assert_eq!(scenario.fleet.plan_count, 1);
}

#[test]
fn a_movement_that_saw_the_count_needs_the_margin_on_any_tablet() {
    for (node, minutes, expected_flag) in [
        (SECOND, 1, true),
        (SECOND, 14, false),
        (FIRST, 1, true),
        (FIRST, 14, false),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_after(60, 1, build_issue(), None);
        scenario.write_after(60, SECOND, build_count(70), None);
        scenario.fleet.exchange_entries(FIRST, SECOND);
        scenario.fleet.restart_process(node);
        scenario.write_after(minutes, node, build_issue(), None);
        assert_eq!(scenario.reconcile_row(&[FIRST]), (40, expected_flag));
    }
}

#[test]
fn a_movement_that_a_visible_count_may_include_flags_its_row_under_any_clocks() {
    for error_hours in [[0; 4], [0, 0, 5, 0], [0, 0, 0, -5]] {
        for minutes in [0, 9, 60] {
            let mut scenario = Scenario::start(RULES_VERSION, error_hours);
            scenario.write_after(60, SECOND, build_count(69), None);
            scenario.reconcile_row(&[SECOND, FIRST]);
            scenario.write_after(minutes, FIRST, build_issue(), None);
            let is_ambiguous = minutes < 10;
            assert_eq!(
                scenario.read_latest_row(FIRST),
                (39, is_ambiguous || error_hours != [0; 4])
            );
            assert_eq!(scenario.reconcile_row(&[FIRST]), (39, is_ambiguous));
        }
    }
}

#[test]
fn a_count_without_a_variance_includes_no_movement_unless_it_repeats_a_recent_count() {
    for (figures, minutes, expected) in [
        ([100, 100], 1, (70, false)),
        ([70, 70], 60, (40, false)),
        ([70, 70], 1, (40, true)),
    ] {
        let mut scenario = Scenario::new();
        for counted in figures {
            scenario.write_after(minutes, SECOND, build_count(counted), None);
        }
        scenario.fleet.exchange_entries(FIRST, SECOND);
        scenario.write_after(1, FIRST, build_issue(), None);
        assert_eq!(scenario.read_latest_row(FIRST), expected);
    }
}

#[test]
fn a_paper_record_that_cancelled_the_variance_of_a_late_movement_flags_the_row() {
    for is_paper_first in [false, true] {
        let mut scenario = Scenario::new();
        let mut operations = [build_issue(), scenario.build_paper_record()];
        operations[1]["type"] = json!("stock.receive");
        operations.rotate_left(is_paper_first.into());
        scenario.write_after(60, SECOND, build_count(100), None);
        scenario.fleet.exchange_entries(FIRST, SECOND);
        for operation in operations {
            scenario.write_after(1, FIRST, operation, None);
        }
        assert_eq!(scenario.reconcile_row(&[FIRST]), (70, true));
    }
}

#[test]
fn a_concurrent_movement_that_cancelled_the_variance_of_a_late_one_flags_the_reconciled_row() {
    let mut scenario = Scenario::new();
    scenario.write_after(
        60,
        1,
        json!({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 30}),
        None,
    );
    scenario.write_after(60, SECOND, build_count(100), None);
    assert_eq!(scenario.reconcile_row(&[SECOND, 1, FIRST]), (100, false));
    scenario.write_after(1, FIRST, build_issue(), None);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (70, true));
}

#[test]
fn a_late_movement_flags_its_row_even_if_the_count_is_collected_before_the_merge() {
    let mut scenario = Scenario::new();
    scenario.write_after(60, SECOND, build_count(0), None);
    scenario.reconcile_row(&[SECOND]);
    scenario.fleet.start_period();
    scenario.fleet.download_checkpoints(FIRST);
    scenario.write_after(
        1,
        FIRST,
        json!({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 2}),
        None,
    );
    scenario.fleet.start_period();
    assert_eq!(scenario.reconcile_row(&[FIRST]), (2, true));
}

#[test]
fn a_count_with_occurred_at_precedes_a_later_movement_of_another_tablet() {
    for has_instance in [true, false] {
        let mut scenario = Scenario::new();
        let mut count = build_count(95);
        count["occurred_at"] = scenario.build_paper_record()["occurred_at"].take();
        if has_instance {
            count["instance"] = json!(
                read_row(scenario.fleet.read_view(SECOND), "camp", "rice").compute_instance()
            );
        }
        scenario.write_after(60, FIRST, build_issue(), None);
        scenario.write_after(60, SECOND, count, None);
        assert_eq!(
            scenario.reconcile_row(&[FIRST, SECOND]),
            (65, !has_instance)
        );
    }
}

#[test]
fn the_later_of_two_concurrent_counts_wins_and_closes_its_conflict() {
    for (minutes, is_ambiguous) in [(5, true), (60, false)] {
        let mut scenario = Scenario::new();
        scenario.write_after(60, FIRST, build_count(95), None);
        scenario.write_after(minutes, SECOND, build_count(90), None);
        assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (90, is_ambiguous));
        assert_eq!(
            list_conflicts(scenario.fleet.confirmed_view()).len(),
            usize::from(is_ambiguous)
        );
    }
}

#[test]
fn evidence_that_follows_a_bundle_clears_the_flag() {
    let mut scenario = Scenario::new();
    scenario.fleet.reboot_machine(FIRST);
    scenario.write_after(60, FIRST, build_issue(), None);
    scenario.write_after(60, SECOND, build_count(70), None);
    assert_eq!(scenario.reconcile_row(&[]), (70, true));
    assert_eq!(scenario.reconcile_row(&[FIRST]), (70, false));
}

#[test]
fn a_retry_whose_first_attempt_preceded_the_count_keeps_the_flag() {
    for (counting_node, is_removed) in [(FIRST, false), (SECOND, true)] {
        let mut scenario = Scenario::new();
        let (backup, key) = (
            scenario.fleet.nodes[FIRST].disk.clone(),
            Some(scenario.fleet.generate_key(FIRST)),
        );
        scenario.write_after(60, FIRST, build_issue(), key);
        scenario.write_after(60, counting_node, build_count(70), None);
        scenario.fleet.replace_disk(FIRST, backup);
        scenario.fleet.restart_process(FIRST);
        scenario.write_after(60, FIRST, build_issue(), key);
        if is_removed {
            scenario.fleet.remove_member(FIRST);
        }
        let (_, needs_recount) = scenario.reconcile_row(&[SECOND, FIRST]);
        assert!(needs_recount);
    }
}

#[test]
fn a_paper_record_counts_by_its_date_unless_the_wall_clocks_disagree() {
    for error_hours in [
        [0; 4],
        [0, 0, 0, 5],
        [0, 0, 0, -5],
        [-4, 0, -6, -8],
        [4, 0, 6, 8],
    ] {
        for (is_before_count, sees_count) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut scenario = Scenario::start(RULES_VERSION, error_hours);
            let earlier_record = scenario.build_paper_record();
            scenario.write_after(
                60,
                SECOND,
                build_count(if is_before_count { 70 } else { 100 }),
                None,
            );
            scenario.fleet.now_ms += HOUR_MS;
            let record = if is_before_count {
                earlier_record
            } else {
                scenario.build_paper_record()
            };
            if sees_count {
                scenario.fleet.exchange_entries(FIRST, SECOND);
            }
            scenario.write_after(600, FIRST, record, None);
            let (balance, needs_recount) = scenario.read_latest_row(FIRST);
            assert!(
                balance == 70 || needs_recount,
                "{error_hours:?} give {balance} before the reconciliation"
            );
            let (balance, needs_recount) = scenario.reconcile_row(&[SECOND, FIRST]);
            assert!(
                balance == 70 || needs_recount,
                "{error_hours:?} give {balance}"
            );
            assert!(!needs_recount || error_hours != [0; 4]);
        }
    }
}

#[test]
fn a_movement_with_the_present_time_follows_the_count_that_its_writer_has_just_saved() {
    let mut scenario = Scenario::new();
    scenario.write_after(60, FIRST, build_count(100), None);
    scenario.write_after(0, FIRST, scenario.build_paper_record(), None);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (70, false));
}

#[test]
fn the_entries_that_a_reconciliation_reads_do_not_grow_with_history() {
    let read_counts = [3, 300].map(|day_count| {
        let mut scenario = Scenario::new();
        for node in [FIRST, SECOND].repeat(day_count) {
            scenario.fleet.download_checkpoints(node);
            scenario.write_after(12 * 60, node, build_count(100), None);
            scenario.reconcile_row(&[node, FIRST]);
        }
        scenario.write_after(60, FIRST, build_issue(), None);
        scenario.write_after(60, SECOND, build_count(70), None);
        let (fleet, lengths) = (
            &scenario.fleet,
            RunLengths {
                min_stored: 1,
                ..RunLengths::default()
            },
        );
        while extend_index(
            &fleet.confirmed_order(),
            fleet.data_directory.path(),
            lengths,
            &|| false,
        )
        .unwrap()
        {}
        fleet.read_entry_count.set(0);
        assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (70, false));
        scenario.fleet.read_entry_count.get()
    });
    assert!(
        read_counts.iter().all(|&count| count <= 8),
        "{read_counts:?}"
    );
}

#[test]
fn a_movement_that_a_lost_count_included_flags_its_row() {
    let mut scenario = Scenario::new();
    let record = scenario.build_paper_record();
    scenario.write_after(60, SECOND, build_count(70), None);
    scenario.fleet.exchange_entries(FIRST, SECOND);
    scenario.write_after(60, FIRST, record, None);
    scenario.fleet.drop_log_suffix(SECOND);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (100, true));
}

#[test]
fn a_retry_across_the_raise_counts_once() {
    for is_confirmed_before_raise in [false, true] {
        let mut scenario = Scenario::start(4, [0; 4]);
        let (backup, key) = (
            scenario.fleet.nodes[FIRST].disk.clone(),
            Some(scenario.fleet.generate_key(FIRST)),
        );
        scenario.write_after(60, FIRST, build_issue(), key);
        if is_confirmed_before_raise {
            scenario.fleet.upload_entries(FIRST);
        }
        scenario.fleet.raise_rules();
        scenario.fleet.replace_disk(FIRST, backup);
        scenario.fleet.restart_process(FIRST);
        scenario.fleet.download_checkpoints(FIRST);
        scenario.write_after(60, FIRST, build_issue(), key);
        assert_eq!(scenario.reconcile_row(&[FIRST]), (70, false));
    }
}

#[test]
fn opposite_decisions_of_earlier_rules_flag_the_row_after_the_raise() {
    let mut scenario = Scenario::start(4, [0; 4]);
    let receipt = json!({"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 5});
    scenario.write_after(60, SECOND, receipt, None);
    scenario.fleet.exchange_entries(FIRST, SECOND);
    let [id, _] = [(FIRST, "camp"), (SECOND, "clinic")].map(|(node, to)| {
        let movement =
            json!({"type": "stock.move", "from": "depot", "to": to, "item": "rice", "quantity": 5});
        scenario.write_after(60, node, movement, None).to_string()
    });
    for node in [SECOND, FIRST, SECOND] {
        scenario.fleet.synchronize_with_hub(node);
    }
    scenario.write_after(
        60,
        FIRST,
        json!({"type": "conflict.correct", "id": id}),
        None,
    );
    scenario.write_after(
        60,
        SECOND,
        json!({"type": "conflict.resolve", "id": id}),
        None,
    );
    scenario.fleet.raise_rules();
    assert_eq!(scenario.reconcile_row(&[SECOND, FIRST]), (100, true));
}

#[test]
fn a_reader_refuses_to_replay_more_than_its_memory_limit_until_the_index_is_stored() {
    let mut scenario = Scenario::new();
    (0..3).for_each(|_| _ = scenario.write_after(1, FIRST, build_issue(), None));
    scenario.reconcile_row(&[FIRST]);
    let (history, data_directory) = (
        &scenario.fleet.confirmed_order(),
        scenario.fleet.data_directory.path(),
    );
    let lengths = RunLengths {
        min_stored: 1,
        max_batch: 1,
        max_memory_bytes: 1,
        ..RunLengths::default()
    };
    let request = IndexRequest {
        history,
        data_directory,
        lengths,
        keys: encode_key_range(&[]),
        end: 4,
        cancellation: &false.into(),
    };
    let error = request.read_index(|_| Ok(())).unwrap_err();
    assert!(error.to_string().contains("only 0 of 4 entries"), "{error}");
    while extend_index(history, data_directory, lengths, &|| false).unwrap() {}
    request.read_index(|_| Ok(())).unwrap();
}

#[test]
fn a_row_past_the_posting_limit_is_reconciled_unless_as_many_are_close_to_its_count() {
    let mut scenario = Scenario::new();
    scenario.fleet.nodes[0].reconciler = StockReconciler::with_posting_limit(100);

    let items = [("beans", 40), ("oil", 40), ("salt", 40), ("water", 120)];
    for round in 0..=120 {
        for (item, _) in items
            .into_iter()
            .filter(|&(_, receipt_count)| round < receipt_count)
        {
            scenario.write_after(
                1,
                FIRST,
                json!({"type": "stock.receive", "site": "camp", "item": item, "quantity": 1}),
                None,
            );
        }
    }
    for (item, counted) in items {
        scenario.write_after(
            60,
            SECOND,
            json!({"type": "stock.count", "site": "camp", "item": item, "counted": counted}),
            None,
        );
    }
    scenario.reconcile_row(&[FIRST, SECOND]);
    let rows = items.map(|(item, _)| read_row(scenario.fleet.confirmed_view(), "camp", item));
    assert_eq!(
        rows.map(|row| (row.balance, row.needs_recount())),
        [(40, false), (40, false), (40, false), (120, false)]
    );

    for _ in 0..120 {
        scenario.write_after(
            0,
            FIRST,
            json!({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 1}),
            None,
        );
    }
    scenario.write_after(1, SECOND, build_count(220), None);
    assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (340, true));
}

#[test]
fn the_retry_of_a_rejected_write_that_preceded_the_count_keeps_the_flag() {
    let mut scenario = Scenario::new();
    let key = Some(Key::Chosen(Default::default()));
    let backup = scenario.fleet.nodes[FIRST].disk.clone();
    let issue = json!({"type": "stock.issue", "site": "camp", "item": "rice", "quantity": 110});
    let receipt = json!({"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 200});
    scenario.write_after(60, SECOND, receipt, None);
    scenario
        .fleet
        .write_request(FIRST, &issue, Precheck::Off, key, 0);
    scenario.reconcile_row(&[FIRST, SECOND]);
    scenario.write_after(60, SECOND, build_count(190), None);
    scenario.fleet.replace_disk(FIRST, backup);
    scenario.fleet.restart_process(FIRST);
    scenario
        .fleet
        .write_request(FIRST, &issue, Precheck::Off, key, HOUR_MS);
    let (_, needs_recount) = scenario.reconcile_row(&[SECOND, FIRST]);
    assert!(needs_recount);
}

#[test]
fn a_paper_record_that_a_count_of_a_collected_row_included_has_no_effect() {
    let mut scenario = Scenario::new();
    let mut record = scenario.build_paper_record();
    record["type"] = json!("stock.receive");
    scenario.fleet.start_period();
    scenario.fleet.download_checkpoints(FIRST);
    scenario.write_after(60, FIRST, build_count(0), None);
    scenario.reconcile_row(&[FIRST]);
    (0..2).for_each(|_| scenario.fleet.start_period());
    scenario.fleet.download_checkpoints(FIRST);
    scenario.write_after(600, FIRST, record, None);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (0, false));
}

#[test]
fn a_row_that_is_collected_right_after_its_reconcile_stays_empty() {
    let mut scenario = Scenario::new();
    scenario.fleet.start_period();
    scenario.reconcile_row(&[FIRST, SECOND]);
    scenario.write_after(60, FIRST, build_issue(), None);
    scenario.write_after(60, SECOND, build_count(0), None);
    scenario.fleet.upload_entries(FIRST);
    scenario.fleet.upload_entries(SECOND);
    scenario.fleet.download_checkpoints(0);
    assert_eq!(scenario.fleet.run_reconciler(0), 1);
    scenario.fleet.confirm_all_entries();
    (0..2).for_each(|_| scenario.fleet.start_period());
    assert_eq!(scenario.reconcile_row(&[]), (0, false));
}

#[test]
fn a_rejected_delivery_that_is_no_conflict_flags_its_source() {
    let mut scenario = Scenario::new();
    let batch = json!({"type": "batch", "operations": [
        {"type": "handoff.accept", "handoff": "mistyped", "from": "camp", "to": "clinic", "item": "rice", "quantity": 5},
        {"type": "stock.issue", "site": "clinic", "item": "rice", "quantity": 6},
    ]});
    scenario.fleet.write_entry(FIRST, &batch, Precheck::Off);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (100, true));
}

/// Counts 100, and a day later `counted`. Another tablet records an issue of 30 a minute after that.
fn count_twice_beside_an_issue(scenario: &mut Scenario, counted: i64) {
    scenario.write_after(60, FIRST, build_count(100), None);
    scenario.write_after(24 * 60, FIRST, build_count(counted), None);
    scenario.write_after(1, SECOND, build_issue(), None);
}

#[test]
fn a_close_issue_follows_a_count_that_found_all_of_the_goods() {
    for (counted, expected) in [
        (100, (70, false)),
        (99, (69, true)),
        (70, (40, true)),
        (101, (71, true)),
    ] {
        for nodes in [[FIRST, SECOND], [SECOND, FIRST]] {
            let mut scenario = Scenario::new();
            count_twice_beside_an_issue(&mut scenario, counted);
            assert_eq!(scenario.reconcile_row(&nodes), expected);
        }
    }
}

#[test]
fn a_late_inflow_flags_a_row_whose_order_was_inferred_without_it() {
    for has_date in [false, true] {
        let mut scenario = Scenario::new();
        scenario.fleet.now_ms += 12 * HOUR_MS;
        let mut receipt = match has_date {
            true => scenario.build_paper_record(),
            false => {
                json!({"site": "camp", "item": "rice", "quantity": 30, "before_count": ["camp"]})
            }
        };
        receipt["type"] = json!("stock.receive");
        scenario.fleet.now_ms -= 12 * HOUR_MS;
        count_twice_beside_an_issue(&mut scenario, 100);
        assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (70, false));
        scenario.fleet.synchronize_with_hub(FIRST);
        scenario.write_after(60, FIRST, receipt, None);
        assert_eq!(scenario.read_latest_row(FIRST), (70, true));
    }
}

#[test]
fn no_order_is_inferred_from_a_count_that_cleared_another_cause() {
    let mut scenario = Scenario::new();
    let mut stale_count = build_count(100);
    stale_count["instance"] = json!(1);
    scenario.write_after(60, FIRST, stale_count, None);
    scenario.write_after(24 * 60, FIRST, build_count(100), None);
    scenario.write_after(1, SECOND, build_issue(), None);
    assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (70, true));
}

#[test]
fn an_outdated_count_does_not_subtract_a_loss_twice() {
    // The other device's count finds the same loss, or has preceded both it and the absence.
    for is_missed in [true, false] {
        let mut scenario = Scenario::new();
        let build_count = |counted| json!({"type": "stock.count", "site": "camp", "item": "rice", "counted": counted});
        if !is_missed {
            scenario.write_after(60, SECOND, build_count(100), None);
            scenario.reconcile_row(&[SECOND, FIRST]);
        }
        scenario.write_after(60, FIRST, build_count(60), None);
        if is_missed {
            scenario.write_after(60, SECOND, build_count(60), None);
        }
        let issue = json!({"type": "stock.issue", "site": "camp", "item": "rice", "quantity": 50});
        scenario.write_after(60, FIRST, issue, None);
        scenario.fleet.synchronize_with_hub(SECOND);
        (0..2).for_each(|_| scenario.fleet.start_period());
        let row = scenario.reconcile_row(&[FIRST]);
        assert_eq!(list_conflicts(scenario.fleet.confirmed_view()), []);
        assert_eq!(row, (10, false));
    }
}
