//! A stalled write needs a true cause in the status of its node.

use super::*;

/// The write of the first hub stays unconfirmed for `seconds`, during a fault of the other hub.
fn stall_write(seconds: u32, kind: FaultKind, wait: Option<&str>) -> impl FnOnce(&mut Record) {
    move |record| {
        record.add_fault(kind, 100.0, 200.0);
        record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
        record
            .statuses
            .extend((0..=seconds).map(|second| StatusSample {
                node: HUB,
                time: 101.0 + f64::from(second),
                status: Status {
                    own_unconfirmed_count: 2,
                    confirmation_wait: wait.map(String::from),
                    ..Status::default()
                },
            }));
    }
}

#[test]
fn long_stall_without_a_named_cause_is_a_violation() {
    assert_passes(stall_write(19, FaultKind::Kill, None));
    assert_violates(Promise::Diagnosis, stall_write(20, FaultKind::Kill, None));
}

#[test]
fn named_cause_must_match_the_faults() {
    let (majority, uplink) = (Some("hub-01 is unreachable"), Some("check the uplink"));
    assert_passes(stall_write(30, FaultKind::Kill, majority));
    assert_passes(stall_write(30, FaultKind::Partition, uplink));
    assert_violates(Promise::Diagnosis, stall_write(30, FaultKind::Kill, uplink));
    assert_violates(
        Promise::Diagnosis,
        stall_write(30, FaultKind::ClockJump, majority),
    );
}
