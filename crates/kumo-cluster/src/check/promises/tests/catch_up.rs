//! `catching_up` has a cause and a time limit.

use super::access::{confirm_change, create_put};
use super::*;
use crate::check::record::Peer;

/// Refuses `request` at `seconds` after a disk loss that ends at second 200.
fn refuse_after_loss(
    kind: FaultKind,
    request: Request,
    seconds: u32,
    create_status: fn(u32) -> Status,
) -> impl FnOnce(&mut Record) {
    move |record| {
        record.add_fault(kind, 199.0, 200.0);
        record.faults[0].backup_time = (kind == FaultKind::Restore).then_some(150.0);
        record.add_statuses(HUB, 200..200 + seconds, create_status);
        record.add_failure(request, Some(503), "catching_up");
        record.move_last_event(f64::from(200 + seconds));
    }
}

#[test]
fn node_stops_waiting_without_a_peer_without_progress_or_after_ten_minutes() {
    let isolated: fn(u32) -> Status = |_| Status::default();
    let stalled: fn(u32) -> Status = |_| Status {
        peers: vec![Peer {}],
        ..Status::default()
    };
    let progressing: fn(u32) -> Status = |second| Status {
        peers: vec![Peer {}],
        checkpoint_count: second.into(),
        known_checkpoint_count: 10_000,
        ..Status::default()
    };
    let write = Request::Write { key: 1 };
    for (kind, request, create_status, limit_seconds) in [
        (FaultKind::Restore, &write, isolated, 5),
        (FaultKind::Restore, &write, stalled, 60),
        (FaultKind::Restore, &write, progressing, 600),
        (FaultKind::Wipe, &write, stalled, 60),
        (FaultKind::Wipe, &Request::Digest, stalled, 60),
        (FaultKind::Corruption, &Request::Digest, progressing, 600),
    ] {
        let refuse = |seconds| refuse_after_loss(kind, request.clone(), seconds, create_status);
        assert_passes(refuse(limit_seconds + 14));
        assert_violates(Promise::P5, refuse(limit_seconds + 16));
    }
}

#[test]
fn partition_extends_the_wait_only_of_a_node_without_a_view() {
    let refuse_write = |kind| {
        move |record: &mut Record| {
            refuse_after_loss(kind, Request::Write { key: 1 }, 100, |_| Status::default())(record);
            record.add_fault(FaultKind::Partition, 190.0, 400.0);
        }
    };
    assert_passes(refuse_write(FaultKind::Wipe));
    assert_violates(Promise::P5, refuse_write(FaultKind::Restore));
}

#[test]
fn demoted_device_is_catching_up_only_between_a_grant_and_its_view() {
    const DEVICE: usize = 2;
    let refuse_write = |is_granted_first: bool, later_length| {
        move |record: &mut Record| {
            record.nodes.push("device".into());
            let probe = create_put("probe", "reader");
            for role in ["writer", "reader", "writer"] {
                confirm_change(record, &create_put("device", role));
            }
            let grant = vec![create_put("device", "writer"), probe];
            let json = serde_json::value::to_raw_value(&json!({"changes": grant}));
            record.history[5].operation = json.ok();
            let request_change = |record: &mut Record, changes, position: u64| {
                let receipt = create_entries(&[(create_id(HUB, position - 1), position)]);
                record.add_success(HUB, Request::Membership { changes }, [0, 6], receipt);
            };
            request_change(record, vec![create_put("device", "reader")], 4);
            record.add_digest(DEVICE, [5, 5]);
            for is_grant in [is_granted_first, !is_granted_first] {
                if is_grant {
                    request_change(record, grant.clone(), 5);
                } else {
                    record.add_failure(Request::Write { key: 9 }, Some(503), "catching_up");
                    record.events.last_mut().unwrap().node = DEVICE;
                }
            }
            (record.writes).insert(9, vec![create_operation(9, 0).to_string()]);
            record.add_digest(DEVICE, [later_length; 2]);
        }
    };
    assert_passes(refuse_write(true, 6));
    assert_violates(Promise::P5, refuse_write(false, 6));
    // The node has not stored the grant, since its view still lacks it after 99 s.
    assert_violates(Promise::P5, refuse_write(true, 5));
}
