//! Each test changes a correct record, and expects the violation of one promise.

mod access;
mod catch_up;
mod exemptions;
mod history_gaps;
mod retries;
mod stalls;

use std::ops::Range;

use kumo_ledger::Ledger;
use kumo_view::reference::Replay;
use serde_json::{Value, json};

use super::*;
use crate::check::record::{Body, Checkpoint, Failure, Lengths, ReceiptStatus, Status};
use crate::client::Digest;

const HUB: usize = 0;
const OTHER_HUB: usize = 1;
const NAMES: [&str; 2] = ["hub-00", "hub-01"];

fn create_id(node: usize, index: u64) -> EntryId {
    let log = LogId([node as u8 + 1; 16]);
    EntryId { log, index }
}

/// It is always rejected, so the view stays empty.
fn create_operation(key: u64, line: usize) -> Value {
    json!({"type": "task.claim", "task": "a", "note": format!("{key}/{line}")})
}

fn create_entry(id: EntryId, position: u64, operation: Value) -> Entry {
    let json = json!({"id": id.to_string(), "position": position, "timestamp_ms": position,
        "writer": NAMES[usize::from(id.log.0[0]) - 1], "checkpoint_count": 0, "heads": [],
        "kind": "operation", "operation": operation, "writer_outcome": "rejected",
        "reason": "not_found"});
    serde_json::from_str(&json.to_string()).unwrap()
}

/// `items` are tentative, as id and position.
fn create_entries(items: &[(EntryId, u64)]) -> Body {
    let convert = |(id, position): &(EntryId, u64)| json!({"id": id.to_string(), "position": position, "reason": "not_found"});
    let items: Value = items.iter().map(convert).collect();
    Body::Entries(serde_json::from_value(items).unwrap())
}

fn create_digest(confirmed_length: u64, length: u64) -> Body {
    Body::Digest(Digest {
        confirmed_length,
        length,
        order_hash: "order".into(),
        view_hash: crate::verify::format_replay_hash(&Replay::new(&Ledger)),
        heads_hash: "heads".into(),
    })
}

impl Record {
    /// Event `i` takes place from second `100 * i` to `100 * i + 1`.
    fn add_success(&mut self, node: usize, request: Request, lengths: [u64; 2], body: Body) {
        let [confirmed_length, length] = lengths;
        let start = 100.0 * self.events.len() as f64;
        let end = start + 1.0;
        let lengths = Lengths {
            confirmed_length,
            length,
        };
        self.events.push(Event {
            node,
            interval: Interval { start, end },
            request,
            is_confirmed_view: false,
            response: Ok((lengths, body)),
        });
    }

    fn add_failure(&mut self, request: Request, status: Option<u16>, code: &str) {
        self.add_success(HUB, request, [0, 0], Body::Rows(Value::Null));
        self.events.last_mut().unwrap().response = Err(create_failure(status, code));
    }

    fn add_digest(&mut self, node: usize, lengths: [u64; 2]) -> &mut Digest {
        let body = create_digest(lengths[0], lengths[1]);
        self.add_success(node, Request::Digest, lengths, body);
        match &mut self.events.last_mut().unwrap().response {
            Ok((_, Body::Digest(digest))) => digest,
            _ => unreachable!("the digest was just added"),
        }
    }

    fn add_fault(&mut self, kind: FaultKind, start: f64, end: f64) {
        self.faults.push(Fault {
            kind,
            nodes: vec![NAMES[HUB].into()],
            interval: Interval { start, end },
            backup_time: None,
        });
    }

    /// Adds a sample of `node` for each of `seconds`.
    fn add_statuses(&mut self, node: usize, seconds: Range<u32>, create: impl Fn(u32) -> Status) {
        self.statuses.extend(seconds.map(|second| StatusSample {
            node,
            time: second.into(),
            status: create(second),
        }));
    }

    /// Moves the last event to the second from `start`.
    fn move_last_event(&mut self, start: f64) {
        let end = start + 1.0;
        self.events.last_mut().unwrap().interval = Interval { start, end };
    }

    fn get_receipt(&mut self, event: usize) -> &mut crate::check::record::Receipt {
        match &mut self.events[event].response {
            Ok((_, Body::Entries(entries))) => &mut entries[0],
            _ => panic!("event {event} has no receipt"),
        }
    }

    /// Replaces the checkpoints by one that confirms the whole history.
    fn confirm_history(&mut self) {
        let lengths = self.history.iter().map(|e| (e.id.log, e.id.index + 1));
        self.checkpoints = vec![Checkpoint {
            confirmed_length: self.history.len() as u64,
            cuts: vec![lengths.collect()],
        }];
    }

    fn lose_last_write(&mut self) {
        self.history.truncate(1);
        self.confirm_history();
    }

    fn add_membership_entry(&mut self) -> Request {
        let changes = vec![json!({"type": "member.remove", "name": "probe"})];
        let mut entry = create_entry(create_id(HUB, 2), 3, json!({"changes": changes}));
        (entry.kind, entry.reason) = (crate::check::record::EntryKind::Membership, None);
        self.history.push(entry);
        self.confirm_history();
        Request::Membership { changes }
    }
}

fn create_failure(status: Option<u16>, code: &str) -> Failure {
    Failure {
        status,
        code: code.into(),
        message: String::new(),
    }
}

/// Event 0 is a write on the other hub, and event 1 a write of two lines on the first.
fn create_record() -> Record {
    let mut record = Record {
        nodes: NAMES.map(String::from).into(),
        ..Record::default()
    };
    for (key, node, line_count) in [(0, OTHER_HUB, 1), (1, HUB, 2)] {
        let mut items = Vec::new();
        for line in 0..line_count {
            let (id, position) = (create_id(node, line as u64), record.history.len() as u64);
            let operation = create_operation(key, line);
            (record.writes.entry(key).or_default()).push(operation.to_string());
            record.history.push(create_entry(id, position, operation));
            items.push((id, position));
        }
        record.add_success(node, Request::Write { key }, [0, 3], create_entries(&items));
    }
    record.confirm_history();
    record
}

fn list_violated(change: impl FnOnce(&mut Record)) -> Vec<Promise> {
    let mut record = create_record();
    change(&mut record);
    check_record(&record).violations.into_keys().collect()
}

#[track_caller]
fn assert_violates(promise: Promise, change: impl FnOnce(&mut Record)) {
    assert_eq!(list_violated(change), [promise]);
}

#[track_caller]
fn assert_passes(change: impl FnOnce(&mut Record)) {
    assert_eq!(list_violated(change), []);
}

#[test]
fn correct_record_passes_also_after_saving_and_loading() {
    assert_passes(|record| {
        record.issued_keys.insert(0, "kumo:0".into());
        record.prechecked_writes.insert(0);
        record.add_digest(HUB, [3, 3]);
        record.add_fault(FaultKind::Kill, 500.0, 501.0);
        let file = tempfile::NamedTempFile::new().unwrap();
        record.save(file.path()).unwrap();
        let loaded = Record::load(file.path()).unwrap();
        assert_eq!(format!("{loaded:?}"), format!("{record:?}"));
        *record = loaded;
    });
}

#[test]
fn crash_or_missing_convergence_is_a_violation() {
    assert_violates(Promise::Convergence, |record| {
        record.run_failures.push("hub-00 exited".into());
    });
}

#[test]
fn lost_changed_invented_or_repeated_entry_violates_p1() {
    assert_violates(Promise::P1, Record::lose_last_write);
    assert_violates(Promise::P1, |record| {
        record
            .writes
            .insert(0, vec![create_operation(9, 0).to_string()]);
    });
    assert_violates(Promise::P1, |record| {
        (record.history).push(create_entry(create_id(HUB, 2), 3, create_operation(9, 0)));
        record.confirm_history();
    });
    assert_violates(Promise::P1, |record| record.history[2].id.index = 0);
    assert_violates(Promise::P1, |record| record.get_receipt(1).id.index = 1);
    assert_violates(Promise::P1, |record| {
        let id = create_id(HUB, 1);
        record.add_failure(Request::Receipt { id }, Some(404), "not_found");
    });
}

#[test]
fn own_receipt_is_never_pruned_and_is_unknown_only_until_a_lost_disk_has_caught_up() {
    let fail_receipt = |kind, shown_length, status, code: &'static str| {
        move |record: &mut Record| {
            record.add_fault(kind, 150.0, 151.0);
            record.add_digest(HUB, [shown_length; 2]);
            let id = create_id(HUB, 1);
            record.add_failure(Request::Receipt { id }, Some(status), code);
        }
    };
    let loss = FaultKind::Replacement;
    assert_passes(fail_receipt(loss, 0, 404, "not_found"));
    assert_violates(Promise::P5, fail_receipt(loss, 3, 404, "not_found"));
    assert_violates(Promise::P5, fail_receipt(loss, 0, 410, "pruned"));
}

#[test]
fn confirmed_receipt_is_postponed_again_only_after_a_disk_loss() {
    let postpone_receipt = |kind| {
        move |record: &mut Record| {
            let id = create_id(HUB, 1);
            record.add_success(
                HUB,
                Request::Receipt { id },
                [3, 3],
                create_entries(&[(id, 2)]),
            );
            record.add_fault(kind, 280.0, 281.0);
            record.add_failure(Request::Receipt { id }, Some(503), "catching_up");
            let failure = record.events[3].response.as_mut().unwrap_err();
            failure.message = crate::check::recorder::MISSING_OUTCOME_TEXT.into();
        }
    };
    assert_passes(postpone_receipt(FaultKind::Wipe));
    assert_violates(Promise::P5, postpone_receipt(FaultKind::Partition));
}

#[test]
fn receipt_waits_for_lost_checkpoints_only_after_a_loss() {
    let postpone_receipt = |kind, shown_length| {
        move |record: &mut Record| {
            record.add_fault(kind, 100.0, 101.0);
            record.add_digest(HUB, [shown_length; 2]);
            let id = create_id(HUB, 1);
            record.add_failure(Request::Receipt { id }, Some(503), "catching_up");
            let failure = record.events[3].response.as_mut().unwrap_err();
            failure.message = crate::check::recorder::LOST_CHECKPOINT_TEXT.into();
        }
    };
    assert_passes(postpone_receipt(FaultKind::Corruption, 0));
    assert_violates(Promise::P5, postpone_receipt(FaultKind::Corruption, 3));
    assert_violates(Promise::P5, postpone_receipt(FaultKind::Kill, 3));
}

#[test]
fn receipt_is_postponed_only_if_a_snapshot_can_have_skipped_its_entry() {
    let postpone_receipt = |index, earlier_length, later_length| {
        move |record: &mut Record| {
            record.add_digest(HUB, [earlier_length, 3]);
            record.add_fault(FaultKind::Partition, 280.0, 281.0);
            let id = create_id(HUB, index);
            record.add_failure(Request::Receipt { id }, Some(503), "catching_up");
            let failure = record.events[3].response.as_mut().unwrap_err();
            failure.message = crate::check::recorder::MISSING_OUTCOME_TEXT.into();
            record.add_digest(HUB, [later_length, 3]);
        }
    };
    assert_passes(postpone_receipt(1, 0, 3));
    // The node had confirmed the entry before the fault.
    assert_violates(Promise::P5, postpone_receipt(1, 3, 3));
    // The node has not confirmed the entry afterwards.
    assert_violates(Promise::P5, postpone_receipt(1, 0, 0));
    // No checkpoint has the entry.
    assert_violates(Promise::P5, postpone_receipt(2, 0, 3));
}

#[test]
fn only_a_later_disk_loss_of_an_unconfirmed_write_is_exempt_from_p1() {
    let lose_write = |kind, start: f64, backup_time| {
        move |record: &mut Record| {
            record.lose_last_write();
            record.add_fault(kind, start, start + 1.0);
            record.faults[0].backup_time = backup_time;
        }
    };
    assert_passes(lose_write(FaultKind::Wipe, 500.0, None));
    assert_passes(lose_write(FaultKind::Restore, 500.0, Some(50.0)));
    assert_violates(
        Promise::P1,
        lose_write(FaultKind::Restore, 500.0, Some(200.0)),
    );
    assert_violates(Promise::P1, lose_write(FaultKind::Wipe, 50.0, None));
    assert_violates(Promise::P1, lose_write(FaultKind::PowerLoss, 500.0, None));
    assert_violates(Promise::P1, lose_write(FaultKind::Corruption, 500.0, None));
    assert_violates(Promise::P1, |record| {
        lose_write(FaultKind::Wipe, 500.0, None)(record);
        record.add_digest(HUB, [1, 1]);
    });
}

#[test]
fn changed_confirmed_answer_violates_p2() {
    assert_violates(Promise::P2, |record| {
        record.add_digest(HUB, [3, 3]).view_hash = "other".into();
    });
    assert_violates(Promise::P2, |record| {
        record.add_digest(HUB, [3, 3]);
        record.add_digest(OTHER_HUB, [3, 3]).order_hash = "other".into();
    });
    assert_violates(Promise::P2, |record| {
        record.add_digest(HUB, [2, 3]);
    });
    assert_violates(Promise::P2, |record| {
        let page = create_entries(&[(create_id(HUB, 0), 0)]);
        record.add_success(HUB, Request::History { from: 0 }, [3, 3], page);
    });
    assert_violates(Promise::P2, |record| {
        let (key, rows) = ("a".into(), Body::Rows(json!([{"key": "a", "value": 1}])));
        record.add_success(HUB, Request::Value { key }, [3, 3], rows);
    });
    assert_violates(Promise::P2, |record| {
        record.get_receipt(0).status = Some(ReceiptStatus::Confirmed);
    });
    assert_violates(Promise::P2, |record| {
        record.add_failure(Request::Digest, Some(200), "malformed_response");
    });
}

#[test]
fn confirmed_length_may_decrease_only_after_a_disk_loss_and_on_a_hub_only_with_a_reboot() {
    let regress_after = |kind| {
        move |record: &mut Record| {
            record.add_digest(HUB, [3, 3]);
            record.add_fault(kind, 250.0, 251.0);
            record.add_digest(HUB, [0, 3]);
        }
    };
    for kind in [FaultKind::Partition, FaultKind::Kill, FaultKind::PowerLoss] {
        assert!(list_violated(regress_after(kind)).contains(&Promise::P2));
    }
    assert_violates(Promise::CatchUp, regress_after(FaultKind::Wipe));
    assert_passes(regress_after(FaultKind::Replacement));
}

#[test]
fn write_before_what_its_node_saw_violates_p3() {
    assert_violates(Promise::P3, |record| {
        let page = create_entries(&[(create_id(HUB, 0), 1)]);
        record.add_success(OTHER_HUB, Request::History { from: 0 }, [0, 3], page);
        record.events.rotate_right(1);
        (
            record.events[0].interval.start,
            record.events[0].interval.end,
        ) = (-2.0, -1.0);
    });
    let expected = [Promise::P3, Promise::P4];
    let heads = vec![(create_id(HUB, 0).log, 1)];
    assert_eq!(list_violated(|r| r.history[0].heads = heads), expected);
    assert_violates(Promise::P3, |record| record.history[2].checkpoint_count = 1);
}

#[test]
fn only_a_disk_loss_lets_a_write_precede_what_its_node_had_shown() {
    let write_after = |kind| {
        move |record: &mut Record| {
            let page = create_entries(&[(create_id(HUB, 0), 1)]);
            record.add_success(OTHER_HUB, Request::History { from: 0 }, [0, 3], page);
            record.events.rotate_right(1);
            let (start, end) = (-9.0, -8.0);
            record.events[0].interval = Interval { start, end };
            record.add_fault(kind, -5.0, -4.0);
            record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
        }
    };
    assert_passes(write_after(FaultKind::Wipe));
    assert_violates(Promise::P3, write_after(FaultKind::Kill));
    assert_violates(Promise::P3, write_after(FaultKind::PowerLoss));
}

#[test]
fn node_with_an_intact_disk_must_answer_reads_soon_after_a_power_loss() {
    assert_violates(Promise::P5, |record| {
        record.add_digest(HUB, [3, 3]);
        record.add_failure(Request::Digest, Some(503), "catching_up");
        record.add_fault(FaultKind::PowerLoss, 250.0, 251.0);
    });
}

#[test]
fn wrong_order_outcome_or_tentative_view_violates_p4() {
    assert_violates(Promise::P4, |record| record.history[0].timestamp_ms = 9);
    assert_violates(Promise::P4, |record| record.history[0].reason = None);
    assert_violates(Promise::P4, |record| {
        record.add_digest(HUB, [0, 3]);
        record.add_digest(OTHER_HUB, [0, 3]).view_hash = "other".into();
    });
    let (first, second) = (create_id(OTHER_HUB, 0), create_id(HUB, 0));
    let read_tail = |record: &mut Record, ids: [EntryId; 2]| {
        let page = create_entries(&[(ids[0], 0), (ids[1], 1)]);
        record.add_success(HUB, Request::History { from: 0 }, [0, 2], page);
    };
    assert_passes(|record| read_tail(record, [first, second]));
    assert_violates(Promise::P4, |record| read_tail(record, [second, first]));
    assert_violates(Promise::P4, |record| {
        read_tail(record, [first, second]);
        record.get_receipt(2).reason = None;
    });
}

#[test]
fn unexplained_failure_of_a_write_violates_p5() {
    let fail_write = |status, code: &'static str, kind| {
        move |record: &mut Record| {
            record.add_failure(Request::Write { key: 1 }, status, code);
            record.add_fault(kind, 150.0, 250.0);
        }
    };
    for (status, code, cause) in [
        (None, "no_response", FaultKind::Pause),
        (Some(503), "catching_up", FaultKind::Wipe),
        (Some(507), "storage_failed", FaultKind::FullDisk),
        (Some(503), "stopping", FaultKind::Shutdown),
    ] {
        assert_passes(fail_write(status, code, cause));
        assert_violates(Promise::P5, fail_write(status, code, FaultKind::NoMajority));
    }
    assert_violates(
        Promise::P5,
        fail_write(Some(503), "stopping", FaultKind::Kill),
    );
    assert_violates(
        Promise::P5,
        fail_write(Some(503), "no_quorum", FaultKind::NoMajority),
    );
}

#[test]
fn read_below_min_confirmed_length_or_wrong_event_violates_p2() {
    let read_digest = |length| {
        move |record: &mut Record| {
            let request = Request::BoundedDigest {
                min_confirmed_length: 3,
            };
            record.add_success(HUB, request, [length; 2], create_digest(length, length));
        }
    };
    assert_passes(read_digest(3));
    assert_violates(Promise::P2, read_digest(0));
    let confirm_item = |position| {
        move |record: &mut Record| {
            let items = create_entries(&[(create_id(HUB, 0), position)]);
            record.add_success(HUB, Request::ConfirmedEvent, [3, 3], items);
        }
    };
    assert_passes(confirm_item(1));
    assert_violates(Promise::P2, confirm_item(2));
}

#[test]
fn read_may_fail_with_catching_up_only_until_a_restarted_node_has_answered_one() {
    let fail_read = |start: f64| {
        move |record: &mut Record| {
            record.add_digest(HUB, [3, 3]);
            record.add_failure(Request::Digest, Some(503), "catching_up");
            record.add_fault(FaultKind::Wipe, start, start + 1.0);
        }
    };
    assert_passes(fail_read(250.0));
    assert_violates(Promise::P5, fail_read(150.0));
}

#[test]
fn only_a_history_read_may_fail_because_a_hub_restores_outcomes() {
    let fail_read = |request, message: &'static str| {
        move |record: &mut Record| {
            record.add_fault(FaultKind::Corruption, 150.0, 151.0);
            record.add_digest(HUB, [3, 3]);
            record.add_failure(request, Some(503), "catching_up");
            let event = record.events.last_mut().unwrap();
            event.response.as_mut().unwrap_err().message = message.into();
        }
    };
    let message = crate::check::recorder::RESTORING_OUTCOMES_TEXT;
    assert_passes(fail_read(Request::History { from: 0 }, message));
    assert_violates(
        Promise::P5,
        fail_read(Request::History { from: 0 }, "no view"),
    );
    assert_violates(Promise::P5, fail_read(Request::Digest, message));
}

#[test]
fn refusal_that_does_not_fit_its_request_violates_p5() {
    for (request, status, code) in [
        (Request::Write { key: 1 }, 403, "not_writer"),
        (Request::Write { key: 1 }, 422, "idempotency_mismatch"),
        (Request::Digest, 410, "pruned"),
        (Request::Digest, 504, "timeout"),
    ] {
        assert_violates(Promise::P5, |r| r.add_failure(request, Some(status), code));
    }
}

#[test]
fn retry_whose_outcome_a_fast_forward_skipped_may_be_postponed_briefly_but_not_refused() {
    let fail_retry = |status, code: &'static str, fault_end| {
        move |record: &mut Record| {
            record.add_fault(FaultKind::Partition, 110.0, fault_end);
            record.add_failure(Request::Write { key: 1 }, Some(status), code);
            let failure = record.events[2].response.as_mut().unwrap_err();
            failure.message = crate::check::recorder::MISSING_OUTCOME_TEXT.into();
        }
    };
    assert_passes(fail_retry(503, "catching_up", 141.0));
    assert_violates(Promise::P5, fail_retry(503, "catching_up", 139.0));
    assert_violates(Promise::P5, fail_retry(410, "pruned", 141.0));
}

#[test]
fn device_may_answer_not_writer_only_until_it_has_shown_its_enrolment() {
    let refuse_write = |shown_length| {
        move |record: &mut Record| {
            record.nodes.push("device".into());
            record.add_membership_entry();
            let change = json!({"type": "member.put", "name": "device", "roles": ["writer"]});
            let operation = serde_json::value::to_raw_value(&json!({"changes": [change]}));
            record.history[3].operation = operation.ok();
            record.add_digest(2, [shown_length, 4]);
            record.add_failure(Request::MismatchedRetry { key: 1 }, Some(403), "not_writer");
            record.events.last_mut().unwrap().node = 2;
        }
    };
    assert_passes(refuse_write(0));
    assert_violates(Promise::P5, refuse_write(4));
}

#[test]
fn mismatched_retry_may_be_undecidable_only_after_a_disk_loss() {
    let refuse_retry = |kind| {
        move |record: &mut Record| {
            let start = record.events[1].interval.end;
            let request = Request::MismatchedRetry { key: 1 };
            record.add_failure(request, Some(409), "retry_undecidable");
            record.add_fault(kind, start + 0.1, start + 0.2);
        }
    };
    assert_passes(refuse_retry(FaultKind::Wipe));
    assert_violates(Promise::P5, refuse_retry(FaultKind::Kill));
}

#[test]
fn confirmation_or_membership_change_without_a_majority_violates_p5() {
    assert_violates(Promise::P5, |record| {
        record.events[1]
            .response
            .as_mut()
            .unwrap()
            .0
            .confirmed_length = 3;
        record.get_receipt(1).status = Some(ReceiptStatus::Confirmed);
        record.add_fault(FaultKind::NoMajority, 50.0, 150.0);
    });
    assert_violates(Promise::P5, |record| {
        let request = record.add_membership_entry();
        record.add_success(
            HUB,
            request,
            [0, 4],
            create_entries(&[(create_id(HUB, 2), 3)]),
        );
        record.add_fault(FaultKind::NoMajority, 150.0, 250.0);
    });
    assert_violates(Promise::P5, |record| {
        let request = record.add_membership_entry();
        record.add_failure(request, Some(503), "no_quorum");
    });
}

#[test]
fn retry_that_saves_again_violates_idempotency_unless_the_disk_was_lost() {
    let save_again = |record: &mut Record| {
        let id = create_id(OTHER_HUB, 1);
        (record.history).push(create_entry(id, 3, create_operation(0, 0)));
        record.confirm_history();
        let request = Request::Write { key: 0 };
        record.add_success(OTHER_HUB, request, [0, 4], create_entries(&[(id, 3)]));
    };
    assert_violates(Promise::Idempotency, save_again);
    assert_passes(|record| {
        save_again(record);
        record.add_fault(FaultKind::Wipe, 150.0, 151.0);
        record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
    });
    assert_violates(Promise::Idempotency, |record| {
        let request = Request::MismatchedRetry { key: 1 };
        record.add_success(HUB, request, [0, 3], create_entries(&[]));
    });
}

#[test]
fn recorded_request_counts_once_even_after_a_disk_loss() {
    for (reasons, is_violation) in [
        ([None, None], true),
        ([Some("duplicate"), None], true),
        ([None, Some("duplicate")], false),
    ] {
        let violated = list_violated(|record| {
            let mut operation = create_operation(0, 0);
            operation["observed_request"] = "00".repeat(16).into();
            operation["observed_request_index"] = 0.into();
            record.history = Vec::from_iter((0..).zip(reasons).map(|(index, reason)| Entry {
                reason: reason.map(Into::into),
                ..create_entry(create_id(OTHER_HUB, index), index, operation.clone())
            }));
            record.confirm_history();
            record.add_fault(FaultKind::Wipe, 0.2, 0.4);
            record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
        });
        assert_eq!(
            violated.contains(&Promise::Idempotency),
            is_violation,
            "{reasons:?}"
        );
    }
}

#[test]
fn refused_or_partly_saved_write_violates_atomicity() {
    assert_violates(Promise::Atomicity, |record| {
        record.prechecked_writes.insert(1);
        record.events[1].response = Err(create_failure(Some(409), "not_found"));
    });
    assert_violates(Promise::Atomicity, |record| {
        record.events[1].response = Err(create_failure(None, "connection_failed"));
        record.add_fault(FaultKind::PowerLoss, 100.0, 101.0);
        record.history.pop();
        record.confirm_history();
    });
}

#[test]
fn rejected_guarantee_is_a_violation_unless_the_device_was_restored() {
    assert_violates(Promise::Reservation, |r| r.get_receipt(1).guaranteed = true);
    assert_passes(|record| {
        record.get_receipt(1).guaranteed = true;
        record.add_fault(FaultKind::Wipe, 500.0, 501.0);
    });
}

#[test]
fn decision_that_differs_from_the_final_order_violates_p2() {
    let set_decision = |position, reason: Option<&'static str>| {
        move |record: &mut Record| {
            let reason = reason.map(String::from);
            record.get_receipt(1).decision = Some(crate::client::Decision { position, reason });
        }
    };
    assert_passes(set_decision(1, Some("not_found")));
    assert_violates(Promise::P2, set_decision(2, Some("not_found")));
    assert_violates(Promise::P2, set_decision(1, None));
}
