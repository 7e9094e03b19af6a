//! `pruned` needs old history, a fast-forward or damage, and no `current` hub.

use super::super::history_gaps::{may_be_pruned, may_lack_history};
use super::*;
use crate::check::recorder::RESTORING_OUTCOMES_TEXT;

const DEVICE: usize = 2;

#[test]
fn hub_lacks_history_only_after_damage_and_is_then_not_current() {
    let fail_read = |kind, state: &'static str, status, code: &'static str| {
        move |record: &mut Record| {
            record.add_fault(kind, 50.0, 51.0);
            record.add_failure(Request::History { from: 0 }, Some(status), code);
            let failure = record.events[2].response.as_mut().unwrap_err();
            failure.message = RESTORING_OUTCOMES_TEXT.into();
            record.events[2].interval.end = 200.5;
            record.add_statuses(HUB, 200..202, |_| Status {
                confirmer_state: Some(state.into()),
                ..Status::default()
            });
        }
    };
    let (damage, kill) = (FaultKind::Corruption, FaultKind::Kill);
    assert_passes(fail_read(damage, "recovering", 410, "pruned"));
    assert_passes(fail_read(damage, "current", 503, "catching_up"));
    assert_violates(Promise::P5, fail_read(damage, "current", 410, "pruned"));
    assert_violates(Promise::P5, fail_read(kill, "recovering", 410, "pruned"));
    assert_violates(Promise::P5, fail_read(kill, "current", 503, "catching_up"));
}

#[test]
fn device_keeps_its_last_100_000_entries_unless_it_may_have_fast_forwarded() {
    for (node, from, has_outage, is_allowed) in [
        (DEVICE, 39_999, false, true),
        (DEVICE, 40_000, false, false),
        (HUB, 0, false, false),
        (DEVICE, 131_999, true, true),
        (DEVICE, 132_000, true, false),
    ] {
        let mut record = create_record();
        record.nodes.push("device".into());
        record.checkpoints.extend(
            [66_000, 132_000, 140_000].map(|confirmed_length| Checkpoint {
                confirmed_length,
                cuts: Vec::new(),
            }),
        );
        record.add_digest(node, [66_000; 2]);
        record.add_digest(node, [140_000; 2]);
        record.add_failure(Request::History { from }, Some(410), "pruned");
        record.events[4].node = node;
        if has_outage {
            record.add_fault(FaultKind::TruckAbsence, 210.0, 290.0);
            record.faults[0].nodes = vec![record.nodes[node].clone()];
        }
        let (index, event) = (Index::new(&record), &record.events[4]);
        assert_eq!(
            may_lack_history(&index, event, from),
            is_allowed,
            "{node} {from}"
        );
        assert_eq!(
            may_be_pruned(&index, event, from),
            is_allowed,
            "{node} {from}"
        );
    }
}
