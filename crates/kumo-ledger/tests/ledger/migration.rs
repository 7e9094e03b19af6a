//! The raise from each earlier version, and the backlogs and conflicts that cross it.

use kumo_ledger::rows::RecountCauses;
use kumo_view::RequestPart;
use serde_json::json;

use crate::fixture::*;
use crate::tasks_and_values::build_task;

/// Returns a view with 70 at `north`, 10 of them reserved, 8 at `south`, 20 in transit, a loss, a task and a value.
pub fn create_database(version: u32) -> View {
    let mut view = View::with_version(version).with_stock(100);
    for operation in [
        build_handoff("offer", "WB-0", 10),
        merge_objects(build_handoff_end("accept", "WB-0"), json!({"quantity": 8})),
        build_handoff("offer", "WB-1", 20),
        build_stock("reserve", json!({"reservation": "r", "quantity": 10})),
        build_task("create", "t"),
        json!({"type": "kv.put", "key": "k", "value": 1}),
    ] {
        view.write("bo", operation);
    }
    view.confirm_entries();
    view
}

fn list_closing_operations() -> [serde_json::Value; 4] {
    let draw = build_stock("issue", json!({"reservation": "r", "quantity": 10}));
    [
        draw,
        build_task("claim", "t"),
        build_task("complete", "t"),
        build_handoff_end("accept", "WB-1"),
    ]
}

/// Returns `tables` with the row that records the delivery of `WB-0` under `version`.
fn add_delivery_table(tables: &str, version: u32) -> String {
    let mut tables = [tables, ["", "d", "W", "W"][version as usize - 1]]
        .concat()
        .into_bytes();
    tables.sort_unstable();
    String::from_utf8(tables).unwrap()
}

#[test]
fn acceptance_that_repeats_a_delivery_before_the_raise_is_refused_or_flagged() {
    for version in 2..=4 {
        let mut view = View::with_version(version).with_stock(1000);
        let acceptance = build_handoff("accept", "WB-17", 200);
        view.write("bo", build_handoff("offer", "WB-17", 200));
        view.write("bo", acceptance.clone());
        view.raise_rules();
        for period_count in [0, 1] {
            let mut view = view.clone();
            view.start_periods(period_count);
            view.assert_refused("bo", acceptance.clone(), "not_found");
        }
        for quantity in [200, 190] {
            let mut view = view.clone();
            view.force("bo", build_handoff("accept", "WB-17", quantity));
            for site in ["north", "south"] {
                assert_eq!(
                    view.get_state(site).1,
                    RecountCauses::REPEATED_RECEIPT | RecountCauses::STRAY_RECEIPT
                );
            }
        }
        // Neither the next trip with this name nor an early receipt with another name is a repetition.
        for (verb, name) in [
            ("offer", "WB-17"),
            ("accept", "WB-17"),
            ("accept", "WB-18"),
            ("offer", "WB-18"),
        ] {
            view.write("bo", build_handoff(verb, name, 200));
        }
        assert_eq!(view.get_exact_balances(), [400, 600]);
        view.start_periods(2);
        assert_eq!(view.list_tables(), "ss");
    }
}

#[test]
fn acceptance_of_a_handoff_that_was_cancelled_before_the_raise_flags() {
    for version in 3..=4 {
        let mut view = create_database(version);
        view.write("bo", build_handoff_end("cancel", "WB-1"));
        view.raise_rules();
        view.force("bo", build_handoff("accept", "WB-1", 20));
        assert_eq!(
            view.get_state("north").1,
            RecountCauses::REPEATED_RECEIPT | RecountCauses::STRAY_RECEIPT
        );
    }
}

#[test]
fn raise_keeps_what_is_open_and_drops_the_other_tables() {
    for version in 1..=4 {
        let mut view = create_database(version);
        view.raise_rules();
        assert_eq!(
            (view.list_tables(), view.get_loss()),
            (add_delivery_table("hklrsst", version), Some(2))
        );
        view.assert_refused("ana", build_issue(61), "insufficient_stock");
        view.write("bo", build_batch(list_closing_operations()));
        assert_eq!(
            (view.list_tables(), view.get_exact_balances()),
            (add_delivery_table("Rklss", version), [60, 28])
        );
    }
}

#[test]
fn backlog_acts_on_the_converted_rows_and_on_its_own() {
    for version in 1..=4 {
        let mut view = create_database(version);
        let mut truck = view.clone();
        let reserve = build_stock("reserve", json!({"reservation": "r2", "quantity": 5}));
        let offer = merge_objects(
            build_handoff("offer", "WB-2", 5),
            json!({"reservation": "r2"}),
        );
        let own = [
            build_batch([build_task("create", "u"), reserve]),
            build_task("claim", "u"),
            offer,
        ];
        let backlog: Vec<_> = own
            .into_iter()
            .chain(list_closing_operations())
            .map(|operation| truck.write("bo", operation))
            .collect();
        view.raise_rules();
        let (acceptance, others) = backlog.split_last().unwrap();
        for entry in others {
            assert_eq!(
                view.merge(entry),
                APPLIED,
                "version {version}: {}",
                entry.to_json()
            );
        }
        assert_eq!(view.get_exact_balances(), [55, 8]);
        assert_eq!(view.merge(acceptance), APPLIED);
        assert_eq!(
            (view.get_state("south"), view.list_tables()),
            (
                (28, RecountCauses::REPEATED_RECEIPT),
                add_delivery_table("Rhklsst", version)
            )
        );
    }
}

#[test]
fn backlog_does_not_repeat_a_delivery_that_preceded_the_raise() {
    for version in 1..=4 {
        let mut view = create_database(version);
        let second = view.write_offline("cy", build_handoff_end("accept", "WB-1"));
        view.write("bo", build_handoff_end("accept", "WB-1"));
        view.raise_rules();
        assert_eq!(
            (view.merge(&second), view.is_conflict(&second)),
            ("not_found", true)
        );
        // Version 1 recorded no goods that a correction could flag.
        let decision = if version == 1 {
            "conflict.resolve"
        } else {
            "conflict.correct"
        };
        view.write("bo", build_decision(decision, &second));
        assert_eq!(view.get_state("south").0, 28);
    }
}

#[test]
fn guaranteed_issue_of_a_backlog_survives_a_release() {
    for version in 1..=4 {
        let mut view = create_database(version);
        let draw = view.write_offline(
            "bo",
            build_stock("issue", json!({"reservation": "r", "quantity": 4})),
        );
        view.raise_rules();
        view.write(
            "admin",
            json!({"type": "stock.release", "reservation": "r"}),
        );
        assert_eq!(
            (view.merge(&draw), view.get_exact_balances()),
            (APPLIED, [66, 8])
        );
    }
}

#[test]
fn backlog_flags_a_row_that_was_counted_empty_before_the_raise() {
    for version in 1..=4 {
        let mut view = View::with_version(version).with_stock(5);
        let receipt = view.write_offline("bo", build_stock("receive", json!({"quantity": 3})));
        view.write("ana", build_count(0));
        view.raise_rules();
        assert_eq!(view.get_exact_balances(), [0, 0]);
        view.merge(&receipt);
        assert_eq!(view.get_state("north"), (3, RecountCauses::CONCURRENT));
    }
}

#[test]
fn open_conflicts_are_corrected_after_the_raise() {
    for version in 1..=4 {
        let mut view = View::with_version(version).with_stock(10);
        let mut truck = view.clone();
        let conflicts = [
            build_handoff("offer", "WB-1", 10),
            build_handoff_end("accept", "WB-1"),
        ]
        .map(|operation| truck.write("bo", operation));
        view.write("ana", build_issue(1));
        assert_eq!(
            conflicts.each_ref().map(|entry| view.merge(entry)),
            ["insufficient_stock", "not_found"]
        );
        view.raise_rules();
        view = view.with_stock(5);
        view.write(
            "ana",
            build_batch(
                conflicts
                    .iter()
                    .map(|entry| build_decision("conflict.correct", entry)),
            ),
        );
        assert_eq!(
            ["north", "south"].map(|site| view.get_state(site).0),
            [4, 10],
            "version {version}"
        );
        assert_eq!(view.list_transit("WB-1"), [0; 0]);
    }
}

#[test]
fn early_receipts_shortfalls_and_flags_survive() {
    for version in 2..=4 {
        let mut view = View::with_version(version).with_stock(10);
        let conflict = view.write_offline("bo", build_issue(10));
        view.write("ana", build_issue(3));
        view.merge(&conflict);
        view.write("ana", build_decision("conflict.correct", &conflict));
        view.write("bo", build_handoff("accept", "WB-1", 4));
        view.raise_rules();
        assert_eq!(
            view.get_state("north"),
            (-3, RecountCauses::SHORTFALL | RecountCauses::EARLIER_RULES)
        );
        assert_eq!(
            (
                view.list_transit("WB-1"),
                view.get_row(["south", "rice", ""]).early_receipt_count
            ),
            (vec![-4], 1)
        );
    }
}

#[test]
fn earlier_decision_that_contradicts_a_tombstone_flags_and_later_is_a_conflict() {
    for version in 2..=4 {
        let mut view = View::with_version(version).with_stock(10);
        let conflict = view.write_offline("bo", build_issue(10));
        view.write("ana", build_issue(3));
        view.merge(&conflict);
        let correction = view.write_offline("bo", build_decision("conflict.correct", &conflict));
        view.write("ana", build_decision("conflict.resolve", &conflict));
        view.raise_rules();
        for (period_count, is_conflict) in [(1, false), (2, true)] {
            let mut view = view.clone();
            view.start_periods(period_count);
            assert_eq!(
                (view.merge(&correction), view.is_conflict(&correction)),
                ("not_found", is_conflict)
            );
            assert_eq!(view.get_state("north").1.is_empty(), is_conflict);
        }
    }
}

#[test]
fn earlier_retry_is_a_duplicate_and_later_flags() {
    for is_first_attempt_before_raise in [false, true] {
        let mut view = View::with_version(4).with_stock(10);
        view.request = Some(RequestPart {
            request_hash: [7; 16],
            index: 0,
        });
        let [first, retry] = [(); 2].map(|()| view.write_offline("bo", build_issue(1)));
        is_first_attempt_before_raise.then(|| view.merge(&first));
        view.raise_rules();
        (!is_first_attempt_before_raise).then(|| view.merge(&first));
        let mut later = view.clone();
        assert_eq!(
            (
                view.merge(&retry),
                view.is_conflict(&retry),
                view.get_exact_balances()
            ),
            ("duplicate", false, [9, 0])
        );
        later.start_periods(2);
        if !is_first_attempt_before_raise {
            // The engine keeps the fingerprints of the attempts that follow the raise.
            assert_eq!(later.merge(&retry), "duplicate");
            assert_eq!(later.get_exact_balances(), [9, 0]);
            continue;
        }
        assert_eq!(
            (later.merge(&retry), later.list_tables()),
            (APPLIED, "Os".into())
        );
        assert_eq!(later.get_state("north"), (8, RecountCauses::POSSIBLE_RETRY));
    }
}

#[test]
fn correction_of_an_import_only_flags() {
    for version in [2, 5] {
        let mut view = View::with_version(version);
        let marker = json!({"type": "kv.transact", "conditions": [{"key": "import/a", "absent": true}], "mutations": [{"key": "import/a", "put": 9}]});
        let import = build_batch([marker, build_stock("receive", json!({"quantity": 9}))]);
        let second = view.write_offline("bo", import.clone());
        view.write("ana", import);
        if version < 5 {
            view.raise_rules();
        }
        assert_eq!(view.merge(&second), "condition_failed");
        view.write("ana", build_decision("conflict.correct", &second));
        assert_eq!(view.get_state("north"), (9, RecountCauses::DECISION));
        view.force("ana", build_decision("entry.reverse", &second));
        assert_eq!(view.get_state("north").0, 9);
    }
}

#[test]
fn opposite_decisions_of_a_backlog_flag_their_row() {
    let mut view = View::with_version(4).with_stock(10);
    view.write("ana", build_task("create", "t"));
    let conflict = view.write_offline(
        "bo",
        build_batch([build_task("claim", "t"), build_issue(1)]),
    );
    view.write("ana", build_task("claim", "t"));
    view.merge(&conflict);
    let decisions = ["conflict.resolve", "conflict.correct"]
        .map(|name| view.write_offline("bo", build_decision(name, &conflict)));
    view.raise_rules();
    assert_eq!(
        decisions.map(|decision| view.merge(&decision)),
        [APPLIED, "not_found"]
    );
    assert_eq!(view.get_state("north"), (10, RecountCauses::DECISION));
}

#[test]
fn batch_with_a_repeated_name_only_acceptance_is_corrected_without_the_precheck() {
    let mut view = create_database(1);
    let conflict = view.write_offline(
        "cy",
        build_batch([build_handoff_end("accept", "WB-1"), build_issue(5)]),
    );
    view.write("bo", build_handoff_end("accept", "WB-1"));
    view.raise_rules();
    view.merge(&conflict);
    view.assert_refused(
        "ana",
        build_decision("conflict.correct", &conflict),
        "not_found",
    );
    assert_eq!(
        view.force("ana", build_decision("conflict.correct", &conflict))
            .1,
        APPLIED
    );
    assert_eq!(view.get_exact_balances(), [65, 28]);
}
