//! Counts, late records and reconciles.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

fn build_reconcile(view: &View, delta: i64) -> serde_json::Value {
    let row = view.get_row(["north", "rice", ""]);
    json!({"type": "stock.reconcile", "period": 0, "lines": [
        {"site": "north", "item": "rice", "delta": delta, "counts": row.counts.current, "flags": row.flags.current, "needs_recount": false}
    ]})
}

/// One tablet issues 30 of 100, and another then counts 70 without having seen that.
fn merge_concurrent_count(is_count_first: bool) -> View {
    let mut view = View::new().with_stock(100);
    let mut entries = [
        view.write_offline("ana", build_issue(30)),
        view.write_offline("bo", build_count(70)),
    ];
    entries.rotate_left(is_count_first.into());
    assert_eq!(entries.map(|entry| view.merge(&entry)), [APPLIED; 2]);
    view
}

#[test]
fn count_beside_an_offline_tablet_is_flagged_and_then_reconciled() {
    for is_count_first in [false, true] {
        let mut view = merge_concurrent_count(is_count_first);
        assert_eq!(view.get_state("north"), (40, RecountCauses::CONCURRENT));
        let second_reconcile = view.write_offline("hub", build_reconcile(&view, 30));
        view.write("hub", build_reconcile(&view, 30));
        assert_eq!(view.merge(&second_reconcile), APPLIED);
        assert_eq!(view.get_exact_balances(), [70, 0]);
    }
}

#[test]
fn reconcile_needs_a_confirmer_and_yields_to_a_later_count() {
    let mut view = merge_concurrent_count(false);
    view.assert_refused("admin", build_reconcile(&view, 30), "not_owner");
    let reconcile = view.write_offline("hub", build_reconcile(&view, 30));
    view.write("ana", build_count(68));
    view.merge(&reconcile);
    assert_eq!(view.get_exact_balances(), [68, 0]);
}

#[test]
fn reconcile_keeps_the_other_causes() {
    let mut view = merge_concurrent_count(false);
    view.write(
        "ana",
        build_stock("issue", json!({"quantity": 1, "requests_recount": true})),
    );
    view.write("hub", build_reconcile(&view, 30));
    assert_eq!(view.get_state("north"), (69, RecountCauses::REQUESTED));
}

#[test]
fn count_misses_movements_that_cancel_out_or_are_rejected() {
    let mut view = View::new().with_stock(100);
    let count = view.write_offline("bo", build_count(90));
    let mut other = view.clone();
    other.force("ana", build_issue(500));
    other.merge(&count);
    assert!(
        other
            .get_state("north")
            .1
            .contains(RecountCauses::CONCURRENT)
    );
    view.write("ana", build_issue(10));
    view = view.with_stock(10);
    view.merge(&count);
    assert_eq!(view.get_state("north"), (90, RecountCauses::CONCURRENT));
}

#[test]
fn second_of_two_concurrent_counts_is_a_conflict() {
    let mut view = View::new().with_stock(100);
    let second = view.write_offline("bo", build_count(70));
    view.write("ana", build_count(70));
    assert_eq!(
        (view.merge(&second), view.is_conflict(&second)),
        ("concurrent_count", true)
    );
    assert_eq!(view.get_state("north"), (70, RecountCauses::CONCURRENT));
}

#[test]
fn operations_of_a_batch_have_seen_each_other() {
    let mut view = View::new().with_stock(100);
    view.write(
        "ana",
        build_batch([
            build_issue(5),
            build_count(90),
            build_issue(5),
            build_count(80),
        ]),
    );
    assert_eq!(view.get_exact_balances(), [80, 0]);
}

#[test]
fn count_clears_a_shortfall() {
    let mut view = View::new();
    view.force(
        "ana",
        build_stock("issue", json!({"quantity": 5, "completed": true})),
    );
    view.write(
        "ana",
        build_stock("count", json!({"counted": 3, "observed_quantity": 0})),
    );
    assert_eq!(view.get_exact_balances(), [3, 0]);
}

#[test]
fn stale_form_or_resent_count_flags_the_row() {
    let mut view = View::new().with_stock(100);
    let instance = view.get_row(["north", "rice", ""]).compute_instance();
    let count = build_stock(
        "count",
        json!({"counted": 90, "observed_quantity": 100, "instance": instance}),
    );
    let mut fresh = view.clone();
    let recorded = fresh.write("ana", count.clone());
    assert_eq!(fresh.get_exact_balances(), [90, 0]);

    view.write("bo", build_issue(10));
    let resent_bytes = view.sign_bytes("ana", recorded.bytes.clone());
    for (entry, balance) in [
        (view.write_offline("ana", count), 80),
        (view.write_offline("ana", recorded.to_json()), 90),
        (resent_bytes, 90),
    ] {
        let mut view = view.clone();
        view.merge(&entry);
        assert_eq!(
            view.get_state("north"),
            (balance, RecountCauses::STALE_COUNT)
        );
    }
}

#[test]
fn movement_that_a_count_includes_is_not_posted_again() {
    let mut counted = View::new().with_stock(100);
    counted.write("ana", build_count(20));
    for (fields, expected) in [
        (
            json!({"quantity": 80, "before_count": ["north"]}),
            (20, RecountCauses::empty()),
        ),
        (
            json!({"quantity": 80, "occurred_at": "2027-01-09T13:00:00+02:00"}),
            (20, RecountCauses::empty()),
        ),
        (
            json!({"quantity": 5, "occurred_at": "2027-01-09T11:55:00Z"}),
            (20, RecountCauses::UNCERTAIN_TIME),
        ),
        (
            json!({"quantity": 5, "occurred_at": "2027-01-09T12:00:01Z"}),
            (15, RecountCauses::CONCURRENT),
        ),
        (
            json!({"quantity": 5, "occurred_at": "2027-01-09T12:03:01Z"}),
            (15, RecountCauses::empty()),
        ),
    ] {
        let mut view = counted.clone();
        view.write("ana", build_stock("issue", fields.clone()));
        assert_eq!(view.get_state("north"), expected, "{fields}");
    }
    counted.assert_refused(
        "ana",
        build_stock("issue", json!({"quantity": 1, "before_count": ["nort"]})),
        "malformed",
    );
}

#[test]
fn count_from_the_future_does_not_hide_later_movements() {
    let mut view = View::new().with_stock(100);
    view.timestamp_ms += 86_400_000;
    view.write("ana", build_count(20));
    view.timestamp_ms -= 86_000_000;
    view.write(
        "bo",
        build_stock(
            "issue",
            json!({"quantity": 5, "occurred_at": "2027-01-09T12:05:00Z"}),
        ),
    );
    assert_eq!(
        view.get_state("north"),
        (
            15,
            RecountCauses::CONCURRENT | RecountCauses::UNCERTAIN_TIME
        )
    );
}

#[test]
fn late_move_is_posted_only_at_the_uncounted_site() {
    let mut view = View::new().with_stock(100);
    view.write(
        "ana",
        build_stock("count", json!({"site": "south", "counted": 30})),
    );
    let fields = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 30});
    view.write(
        "ana",
        merge_objects(fields, json!({"occurred_at": "2027-01-08T12:00:00Z"})),
    );
    assert_eq!(view.get_exact_balances(), [70, 30]);
}

#[test]
fn movement_that_fits_the_variance_of_a_recent_count_flags_its_row_on_any_device() {
    let mut counted = View::new().with_stock(100);
    counted.write("ana", build_count(95));
    for (operation, delay_minutes, is_flagged) in [
        (build_issue(5), 1, true),
        (build_issue(2), 13, true),
        (build_stock("receive", json!({"quantity": 20})), 1, true),
        (build_issue(5), 14, true),
        (build_issue(4), 14, false),
        (build_issue(10), 1, false),
        (
            build_stock("issue", json!({"quantity": 5, "before_count": []})),
            1,
            false,
        ),
    ] {
        for writer in ["ana", "bo"] {
            let mut view = counted.clone();
            view.timestamp_ms += delay_minutes * 60_000;
            view.write(writer, operation.clone());
            assert_eq!(
                !view.get_state("north").1.is_empty(),
                is_flagged,
                "{writer}: {operation}"
            );
        }
    }
}

#[test]
fn claim_of_protected_stock_that_equals_the_variance_sets_no_flag() {
    let mut view = View::new().with_stock(100);
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.write("admin", build_count(95));
    view.timestamp_ms += 3_600_000;
    view.confirm_entries();
    for is_completed in [false, true] {
        let mut view = view.clone();
        view.write(
            "admin",
            build_stock("issue", json!({"quantity": 5, "completed": is_completed})),
        );
        assert_eq!(!view.get_state("north").1.is_empty(), is_completed);
    }
}

/// Counts each of `quantities` an hour apart in a row of 100. The next writes may repeat a lost attempt.
fn count_before_retry(quantities: &[u64]) -> View {
    let mut view = View::new().with_stock(100);
    for &counted in quantities {
        view.write("bo", build_count(counted));
        view.timestamp_ms += 3_600_000;
    }
    view.lost_attempt_time_ms = Some(view.timestamp_ms);
    view
}

#[test]
fn a_retry_of_a_lost_attempt_flags_a_row_whose_count_may_include_it() {
    for (quantities, expected) in [
        (&[][..], (90, RecountCauses::empty())),
        (&[100], (90, RecountCauses::empty())),
        (&[70], (60, RecountCauses::UNCERTAIN_TIME)),
        (&[70, 70], (60, RecountCauses::UNCERTAIN_TIME)),
    ] {
        let mut view = count_before_retry(quantities);
        view.write("ana", build_issue(10));
        assert_eq!(view.get_state("north"), expected, "{quantities:?}");
    }
}

/// Writes a count as a node that has lost no data does.
fn write_new_count(view: &mut View, writer: &str, counted: u64) {
    let time_ms = view.lost_attempt_time_ms.take();
    view.write(writer, build_count(counted));
    view.lost_attempt_time_ms = time_ms;
}

/// Counts each of `quantities` an hour apart, and returns the row's state after an issue of 10 that follows each.
fn issue_after_counts(view: &mut View, quantities: &[u64]) -> Vec<(i64, RecountCauses)> {
    let issue_after_count = |&counted| {
        view.timestamp_ms += 3_600_000;
        write_new_count(view, "admin", counted);
        view.timestamp_ms += 3_600_000;
        view.confirm_entries();
        view.write("admin", build_issue(10));
        view.get_state("north")
    };
    quantities.iter().map(issue_after_count).collect()
}

/// Like [`count_before_retry`] with a count of 70, if the item is protected and a retry of 10 has flagged the row.
fn flag_protected_row() -> View {
    let mut view = count_before_retry(&[70]);
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.confirm_entries();
    view.write("admin", build_issue(10));
    assert_eq!(view.get_state("north"), (60, RecountCauses::UNCERTAIN_TIME));
    view
}

#[test]
fn after_a_recount_without_a_variance_a_protected_claim_sets_a_flag_that_stops_no_share() {
    assert_eq!(
        issue_after_counts(&mut flag_protected_row(), &[70, 60, 20]),
        [
            (60, RecountCauses::UNCERTAIN_TIME),
            (50, RecountCauses::REQUESTED),
            (10, RecountCauses::UNCERTAIN_TIME)
        ]
    );
}

#[test]
fn an_earlier_count_flags_a_possible_retry_only_if_its_variance_may_include_it() {
    for (quantities, is_flagged) in [
        (&[100, 100, 100][..], false),
        (&[95, 95, 95], false),
        (&[90, 90, 90], true),
        (&[70, 69, 69], true),
    ] {
        let mut view = count_before_retry(quantities);
        view.write("ana", build_issue(10));
        let (_, causes) = view.get_state("north");
        assert_eq!(!causes.is_empty(), is_flagged, "{quantities:?}");
    }
    let mut view = count_before_retry(&[120, 120]);
    view.write("ana", build_stock("receive", json!({"quantity": 20})));
    assert_eq!(view.get_state("north").1, RecountCauses::UNCERTAIN_TIME);
}

#[test]
fn a_row_remembers_the_variance_of_an_earlier_count_for_30_days() {
    for (day_count, is_flagged) in [(30, true), (32, false)] {
        let mut view = View::new().with_stock(100);
        for _ in 0..=day_count {
            view.timestamp_ms += 86_400_000;
            view.write("bo", build_count(70));
        }
        view.timestamp_ms += 3_600_000;
        view.lost_attempt_time_ms = Some(view.timestamp_ms);
        view.write("ana", build_issue(10));
        let (_, causes) = view.get_state("north");
        assert_eq!(!causes.is_empty(), is_flagged, "{day_count}");
    }
}

#[test]
fn a_first_count_without_a_variance_ends_the_flags_of_possible_retries() {
    let mut view = count_before_retry(&[]);
    view.write(
        "ana",
        build_stock("issue", json!({"quantity": 10, "requests_recount": true})),
    );
    assert_eq!(
        issue_after_counts(&mut view, &[90]),
        [(80, RecountCauses::empty())]
    );
}

/// Like [`count_before_retry`], if the node accepted writes again before the last count.
fn count_after_return(earlier_quantities: &[u64], counted: u64) -> View {
    let mut view = count_before_retry(earlier_quantities);
    view.timestamp_ms += 3_600_000;
    write_new_count(&mut view, "bo", counted);
    view.timestamp_ms += 3_600_000;
    view
}

#[test]
fn a_retry_flags_a_row_that_was_counted_again_after_the_loss() {
    let mut view = count_after_return(&[70], 70);
    view.write("ana", build_issue(30));
    assert_eq!(view.get_state("north"), (40, RecountCauses::UNCERTAIN_TIME));
}

#[test]
fn retries_that_cancel_in_a_variance_flag_their_row() {
    let mut view = count_after_return(&[], 90);
    view.write("ana", build_issue(30));
    view.write("ana", build_stock("receive", json!({"quantity": 20})));
    assert_eq!(view.get_state("north"), (80, RecountCauses::UNCERTAIN_TIME));
}

#[test]
fn a_retry_after_the_recount_of_a_flagged_row_flags_it_again() {
    // The first write is a retry if the recount finds 70, and a new write if it finds 60.
    for counted in [70, 60] {
        let mut view = count_before_retry(&[70]);
        view.write("ana", build_issue(10));
        assert_eq!(
            issue_after_counts(&mut view, &[counted]),
            [(counted as i64 - 10, RecountCauses::UNCERTAIN_TIME)]
        );
    }
}

#[test]
fn a_retried_claim_whose_goods_have_left_flags_its_row_after_a_recount() {
    let (_, causes) = issue_after_counts(&mut flag_protected_row(), &[60])[0];
    assert!(!causes.is_empty(), "the retry has no flag");
}

#[test]
fn a_retry_of_a_lost_count_without_a_form_flags_its_row() {
    let mut view = count_before_retry(&[]);
    view.write("ana", build_count(90));
    assert_eq!(view.get_state("north"), (90, RecountCauses::STALE_COUNT));
}

#[test]
fn a_late_retry_of_a_lost_count_flags_its_row_until_a_count_finds_no_variance() {
    let mut view = count_before_retry(&[]);
    view.write("bo", build_issue(30));
    for (counted, expected) in [
        (100, RecountCauses::STALE_COUNT),
        (70, RecountCauses::STALE_COUNT),
        (70, RecountCauses::empty()),
    ] {
        view.timestamp_ms += 3_600_000;
        view.write("ana", build_count(counted));
        assert_eq!(view.get_state("north"), (counted as i64, expected));
    }
}

#[test]
fn the_refusal_to_reverse_a_duplicate_names_the_other_attempt() {
    let mut view = View::new().with_stock(100);
    let retry = view.write_offline("ana", build_issue(10));
    (view.replay).insert_rejection(retry.id, kumo_view::Reason::DUPLICATE);
    assert_eq!(view.merge(&retry), "duplicate");
    let message = view.assert_refused("ana", build_decision("entry.reverse", &retry), "not_found");
    assert!(message.contains("another attempt"), "{message}");
}

#[test]
fn drift_of_its_clock_extends_the_margin_in_which_a_movement_flags_a_count() {
    for (error_seconds, delay_seconds, is_flagged) in
        [(30, 781, false), (125, 875, true), (125, 876, false)]
    {
        let mut view = View::new().with_stock(100);
        view.write("ana", build_count(70));
        view.timestamp_ms += 1000 * delay_seconds;
        view.clock_error_ms = 1000 * error_seconds;
        view.write("bo", build_issue(20));
        assert_eq!(
            view.get_row(["north", "rice", ""]).needs_recount(),
            is_flagged
        );
    }
}
