//! The report counts each record that a documented limit excuses.

use super::*;

#[track_caller]
fn assert_exemptions(expected: &[(Exemption, u64)], change: impl FnOnce(&mut Record)) {
    let mut record = create_record();
    record.add_fault(FaultKind::Corruption, 150.0, 151.0);
    change(&mut record);
    let report = check_record(&record);
    assert_eq!(report.violation_count, 0, "{report}");
    assert_eq!(Vec::from_iter(report.exemptions), expected);
}

#[test]
fn disk_loss_with_no_effect_excuses_nothing() {
    assert_exemptions(&[], |_| {});
}

#[test]
fn lost_and_forgotten_entries_are_counted() {
    assert_exemptions(&[(Exemption::EntryLostWithDisk, 2)], |record| {
        record.faults[0].kind = FaultKind::Wipe;
        record.lose_last_write();
    });
    assert_exemptions(&[(Exemption::WriteForgottenWithDisk, 1)], |record| {
        let id = create_id(HUB, 1);
        record.add_failure(Request::Receipt { id }, Some(404), "not_found");
    });
}

#[test]
fn lower_confirmed_length_after_a_disk_loss_is_counted() {
    let expected = [
        (Exemption::LowerConfirmedLengthAfterDiskLoss, 1),
        (Exemption::LowerConfirmedLengthAfterHubReboot, 1),
    ];
    assert_exemptions(&expected, |record| {
        record.add_digest(HUB, [3, 3]);
        record.add_fault(FaultKind::Replacement, 250.0, 251.0);
        record.add_digest(HUB, [0, 0]);
    });
}

#[test]
fn own_tail_that_lacks_a_dependency_is_counted() {
    assert_exemptions(&[(Exemption::TailWithStagedWrites, 1)], |record| {
        record.history[1].heads = vec![(create_id(OTHER_HUB, 0).log, 1)];
        let page = create_entries(&[(create_id(HUB, 0), 0)]);
        record.add_success(HUB, Request::History { from: 0 }, [0, 1], page);
    });
}

#[test]
fn corruption_excuses_a_missing_dependency_only_until_a_later_write_is_confirmed() {
    let corrupt_at = |start: f64| {
        move |record: &mut Record| {
            let (dependency, own) = (create_id(OTHER_HUB, 1), create_id(HUB, 2));
            for (key, node, id) in [(2, OTHER_HUB, dependency), (3, HUB, own)] {
                let operation = create_operation(key, 0);
                record.writes.insert(key, vec![operation.to_string()]);
                record.history.push(create_entry(id, key + 1, operation));
                let receipt = create_entries(&[(id, key + 1)]);
                record.add_success(node, Request::Write { key }, [3, 5], receipt);
            }
            record.history[4].heads = vec![(dependency.log, 2)];
            record.checkpoints.push(Checkpoint {
                confirmed_length: 5,
                cuts: vec![[(dependency.log, 2), (own.log, 3)].into()],
            });
            record.add_fault(FaultKind::Corruption, start, start + 1.0);
            record.add_success(
                HUB,
                Request::History { from: 0 },
                [3, 4],
                create_entries(&[(own, 3)]),
            );
        }
    };
    assert_passes(corrupt_at(350.0));
    assert_violates(Promise::P4, corrupt_at(50.0));
}
