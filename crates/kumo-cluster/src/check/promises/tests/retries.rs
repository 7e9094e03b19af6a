//! Refused writes need a documented cause, and retries count once.

use super::*;

/// Registers a write that no node saves.
fn refuse_new_write(record: &mut Record, code: &str) {
    (record.writes).insert(9, vec![create_operation(9, 0).to_string()]);
    record.add_failure(Request::Write { key: 9 }, Some(409), code);
}

#[test]
fn only_the_precheck_refuses_a_write_on_a_healthy_node() {
    let refuse_write = |code: &'static str, has_precheck: bool| {
        move |record: &mut Record| {
            record.prechecked_writes.extend(has_precheck.then_some(9));
            refuse_new_write(record, code);
        }
    };
    assert_passes(refuse_write("insufficient_stock", true));
    assert_violates(Promise::P5, refuse_write("insufficient_stock", false));
    for code in [
        "retry_undecidable",
        "old_rules",
        "log_forked",
        "writer_revoked",
    ] {
        assert_violates(Promise::P5, refuse_write(code, true));
    }
}

#[test]
fn client_key_is_undecidable_only_between_its_loss_and_the_reload() {
    let refuse_write = |kind, shown_length| {
        move |record: &mut Record| {
            record.add_fault(kind, 50.0, 51.0);
            record.events[1]
                .response
                .as_mut()
                .unwrap()
                .0
                .confirmed_length = shown_length;
            refuse_new_write(record, "retry_undecidable");
        }
    };
    assert_passes(refuse_write(FaultKind::Wipe, 0));
    assert_violates(Promise::P5, refuse_write(FaultKind::Corruption, 0));
    assert_violates(Promise::P5, refuse_write(FaultKind::PowerLoss, 0));
    // A hub confirmed a write of the node 99 s before, so the reload is overdue unless an outage interrupted it.
    assert_violates(Promise::P5, refuse_write(FaultKind::Wipe, 3));
    assert_passes(|record| {
        refuse_write(FaultKind::Wipe, 3)(record);
        record.add_fault(FaultKind::Partition, 110.0, 190.0);
    });
}

#[test]
fn issued_key_is_undecidable_only_after_a_restart_and_a_period() {
    let refuse_write = |kind, period_length| {
        move |record: &mut Record| {
            record.period_length = Some(period_length);
            record.issued_keys.insert(9, "kumo:9".into());
            record.add_digest(OTHER_HUB, [3, 3]);
            refuse_new_write(record, "retry_undecidable");
            record.add_fault(kind, 300.1, 300.2);
        }
    };
    assert_passes(refuse_write(FaultKind::Kill, 2));
    assert_violates(Promise::P5, refuse_write(FaultKind::Pause, 2));
    assert_violates(Promise::P5, refuse_write(FaultKind::Wipe, 4));
}

/// Each fault that keeps the key of write 1, and each that loses it.
fn list_disk_faults() -> [(FaultKind, Option<f64>, bool); 4] {
    [
        (FaultKind::Corruption, None, false),
        (FaultKind::Restore, Some(120.0), false),
        (FaultKind::Restore, Some(50.0), true),
        (FaultKind::Wipe, None, true),
    ]
}

fn append_entry(record: &mut Record, operation: Value) -> (EntryId, u64) {
    let position = record.history.len() as u64;
    let id = create_id(HUB, position - 1);
    record.history.push(create_entry(id, position, operation));
    record.confirm_history();
    (id, position)
}

#[test]
fn node_that_keeps_a_key_returns_the_first_ids_and_refuses_another_body() {
    let save_again: fn(&mut Record) = |record| {
        let items = [0, 1].map(|line| append_entry(record, create_operation(1, line)));
        record.add_success(
            HUB,
            Request::Write { key: 1 },
            [0, 5],
            create_entries(&items),
        );
    };
    let accept_mismatch: fn(&mut Record) = |record| {
        let request = Request::MismatchedRetry { key: 1 };
        record.add_success(HUB, request, [0, 3], create_entries(&[]));
    };
    let refuse_retry: fn(&mut Record) = |record| {
        record.prechecked_writes.insert(1);
        record.add_failure(Request::Write { key: 1 }, Some(409), "not_found");
    };
    for (change, promise) in [
        (save_again, Promise::Idempotency),
        (accept_mismatch, Promise::Idempotency),
        (refuse_retry, Promise::P5),
    ] {
        for (kind, backup_time, loses_key) in list_disk_faults() {
            let violated = list_violated(|record| {
                record.add_fault(kind, 150.0, 151.0);
                record.faults[0].backup_time = backup_time;
                change(record);
            });
            let expected = Vec::from_iter((!loses_key).then_some(promise));
            assert_eq!(violated, expected, "{kind:?} {backup_time:?}");
        }
    }
}

#[test]
fn issued_key_never_takes_another_body() {
    assert_violates(Promise::Idempotency, |record| {
        record.issued_keys.insert(1, "kumo:1".into());
        record.add_fault(FaultKind::Wipe, 150.0, 151.0);
        let request = Request::MismatchedRetry { key: 1 };
        record.add_success(HUB, request, [0, 3], create_entries(&[]));
    });
}

#[test]
fn retry_is_a_mismatch_only_after_another_body_has_taken_its_lost_key() {
    let refuse_retry = |is_taken: bool| {
        move |record: &mut Record| {
            record.add_fault(FaultKind::Wipe, 150.0, 151.0);
            if is_taken {
                let request = Request::MismatchedRetry { key: 1 };
                record.add_success(HUB, request, [0, 3], create_entries(&[]));
            }
            record.add_failure(Request::Write { key: 1 }, Some(422), "idempotency_mismatch");
        }
    };
    assert_passes(refuse_retry(true));
    assert_violates(Promise::P5, refuse_retry(false));
}

#[test]
fn receipt_of_another_body_is_withheld_only_if_an_earlier_request_has_saved_it() {
    let withhold_receipt = |is_saved: bool| {
        move |record: &mut Record| {
            record.add_fault(FaultKind::Wipe, 150.0, 151.0);
            record.add_success(HUB, Request::Write { key: 0 }, [0, 3], create_entries(&[]));
            let request = Request::MismatchedRetry { key: 1 };
            if is_saved {
                record.add_success(HUB, request.clone(), [0, 3], create_entries(&[]));
            }
            record.add_failure(request, Some(503), "catching_up");
            let event = record.events.last_mut().unwrap();
            event.response.as_mut().err().unwrap().message =
                crate::check::recorder::WITHHELD_RECEIPT_TEXT.into();
            let interval = event.interval;
            record.add_fault(FaultKind::Partition, 152.0, interval.end);
        }
    };
    for is_saved in [true, false] {
        let violated = list_violated(withhold_receipt(is_saved));
        assert_eq!(violated.contains(&Promise::P5), !is_saved);
    }
}

#[test]
fn lost_key_applies_one_write_also_if_the_entries_have_no_request() {
    let original = create_operation(1, 0);
    let mismatched: Value = serde_json::from_str(crate::check::MISMATCHED_OPERATION).unwrap();
    for (operations, request) in [
        (
            vec![original, create_operation(1, 1)],
            Request::Write { key: 1 },
        ),
        (vec![mismatched], Request::MismatchedRetry { key: 1 }),
    ] {
        for reason in [None, Some("duplicate")] {
            let violated = list_violated(|record| {
                record.add_fault(FaultKind::Wipe, 150.0, 151.0);
                let entries = operations
                    .iter()
                    .map(|item| append_entry(record, item.clone()));
                let items = create_entries(&Vec::from_iter(entries));
                record.add_success(HUB, request.clone(), [0, 5], items);
                (record.history[1].reason, record.history[3].reason) =
                    (None, reason.map(Into::into));
            });
            let is_violation = violated.contains(&Promise::Idempotency);
            assert_eq!(is_violation, reason.is_none(), "{request:?}");
        }
    }
}

#[test]
fn node_may_reverse_only_the_second_copy_of_an_applied_line_whose_key_is_forgotten() {
    for (other_count, target_index, first_reason, expected) in [
        (256, 258, None, &[][..]),
        (255, 257, None, &[Promise::P1, Promise::Idempotency]),
        (256, 0, None, &[Promise::P1, Promise::Idempotency]),
        (256, 258, Some("not_found"), &[Promise::P1]),
    ] {
        let mut violated = list_violated(|record| {
            record.add_fault(FaultKind::Wipe, 150.0, 151.0);
            let lengths = [0, 5 + other_count];
            for key in 100..100 + other_count {
                (record.writes).insert(key, vec![create_operation(key, 0).to_string()]);
                let item = append_entry(record, create_operation(key, 0));
                record.add_success(
                    HUB,
                    Request::Write { key },
                    lengths,
                    create_entries(&[item]),
                );
            }
            let items = [0, 1].map(|line| append_entry(record, create_operation(1, line)));
            record.add_success(
                HUB,
                Request::Write { key: 1 },
                lengths,
                create_entries(&items),
            );
            let id = create_id(HUB, target_index).to_string();
            append_entry(record, json!({"type": "entry.reverse", "id": id}));
            record.history[1].reason = first_reason.map(Into::into);
            for position in [3, 5] {
                record.history[position + other_count as usize].reason = None;
            }
        });
        // The replay rejects every operation of this record.
        violated.retain(|promise| *promise != Promise::P4);
        assert_eq!(
            violated, expected,
            "{other_count} {target_index} {first_reason:?}"
        );
    }
}
