//! Removed members and refused changes get nothing.

use super::*;
use crate::check::record::EntryKind;

/// Confirms `change` in a checkpoint of its own.
pub(super) fn confirm_change(record: &mut Record, change: &Value) {
    let position = record.history.len() as u64;
    let id = create_id(HUB, position - 1);
    let mut entry = create_entry(id, position, json!({"changes": [change]}));
    (entry.kind, entry.reason) = (EntryKind::Membership, None);
    record.history.push(entry);
    record.checkpoints.push(Checkpoint {
        confirmed_length: position + 1,
        cuts: vec![[(id.log, position)].into()],
    });
}

pub(super) fn create_put(name: &str, role: &str) -> Value {
    json!({"type": "member.put", "name": name, "roles": [role]})
}

#[test]
fn removed_member_may_show_later_checkpoints_only_after_a_request_to_add_it_again() {
    let show_length = |length, is_added_first: bool| {
        move |record: &mut Record| {
            let (name, put) = (NAMES[OTHER_HUB], create_put(NAMES[OTHER_HUB], "reader"));
            confirm_change(record, &json!({"type": "member.remove", "name": name}));
            confirm_change(record, &put);
            for is_request in [is_added_first, !is_added_first] {
                if is_request {
                    let (changes, receipt) = (vec![put.clone()], (create_id(HUB, 3), 4));
                    record.add_success(
                        HUB,
                        Request::Membership { changes },
                        [0, 5],
                        create_entries(&[receipt]),
                    );
                } else {
                    record.add_digest(OTHER_HUB, [length; 2]);
                }
            }
        }
    };
    assert_passes(show_length(4, false));
    assert_passes(show_length(5, true));
    assert_violates(Promise::Access, show_length(5, false));
}

#[test]
fn other_role_for_the_member_of_a_refused_change_violates_p5() {
    let refuse_and_add = |added_name| {
        move |record: &mut Record| {
            let changes = vec![create_put("probe", "confirmer")];
            record.add_failure(Request::Membership { changes }, Some(409), "not_caught_up");
            confirm_change(record, &create_put(added_name, "reader"));
        }
    };
    assert_passes(refuse_and_add("other"));
    assert_violates(Promise::P5, refuse_and_add("probe"));
}

#[test]
fn entry_may_omit_only_the_changes_that_restate_the_membership() {
    let omit_role = |role| {
        move |record: &mut Record| {
            let probe = create_put("probe", "reader");
            confirm_change(record, &create_put("device", "reader"));
            confirm_change(record, &probe);
            record.history[4].checkpoint_count = 2;
            let changes = vec![create_put("device", role), probe];
            let receipt = create_entries(&[(create_id(HUB, 3), 4)]);
            record.add_success(HUB, Request::Membership { changes }, [0, 5], receipt);
        }
    };
    assert_passes(omit_role("reader"));
    assert_violates(Promise::P1, omit_role("writer"));
}

/// Removes `OTHER_HUB`, and confirms a later write of it, which is event 2.
fn confirm_revoked_write(record: &mut Record) {
    confirm_change(
        record,
        &json!({"type": "member.remove", "name": NAMES[OTHER_HUB]}),
    );
    let (id, operation) = (create_id(OTHER_HUB, 1), create_operation(2, 0));
    record.writes.insert(2, vec![operation.to_string()]);
    let mut entry = create_entry(id, 4, operation);
    entry.reason = Some("writer_revoked".into());
    record.history.push(entry);
    record.checkpoints.push(Checkpoint {
        confirmed_length: 5,
        cuts: vec![[(id.log, 2)].into()],
    });
    record.add_success(
        OTHER_HUB,
        Request::Write { key: 2 },
        [0, 2],
        create_entries(&[(id, 1)]),
    );
}

/// Adds a read in which `OTHER_HUB` shows its two entries, as revoked from `first_index` on.
fn add_revoked_page(record: &mut Record, first_index: usize) {
    let mut page = create_entries(&[0, 1].map(|index| (create_id(OTHER_HUB, index), index)));
    if let Body::Entries(entries) = &mut page {
        for seen in &mut entries[first_index..] {
            seen.reason = Some("writer_revoked".into());
        }
    }
    record.add_success(OTHER_HUB, Request::History { from: 0 }, [0, 2], page);
}

#[test]
fn removed_member_may_show_only_the_entries_after_its_removal_as_revoked() {
    let show_revoked_from = |first_index: usize| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            add_revoked_page(record, first_index);
        }
    };
    assert_passes(show_revoked_from(1));
    assert_violates(Promise::P4, show_revoked_from(0));
}

#[test]
fn revocation_with_a_rejection_of_an_applied_entry_violates_p4() {
    let show_claim = |reason: Option<&'static str>| {
        move |record: &mut Record| {
            // The claim of `OTHER_HUB` is applied only after an entry that it lacks.
            let creation = json!({"type": "task.create", "task": "a", "site": "a", "title": "a", "note": "1/0"});
            record.writes.get_mut(&1).unwrap()[0] = creation.to_string();
            record.history[2] = create_entry(create_id(OTHER_HUB, 0), 2, create_operation(0, 0));
            record.history[0] = create_entry(create_id(HUB, 0), 0, creation);
            let other_claim = json!({"type": "task.claim", "task": "b", "note": "1/1"});
            record.writes.get_mut(&1).unwrap()[1] = other_claim.to_string();
            record.history[1] = create_entry(create_id(HUB, 1), 1, other_claim);
            (record.history[0].reason, record.history[2].reason) = (None, None);
            confirm_revoked_write(record);
            add_revoked_page(record, 1);
            if let Ok((_, Body::Entries(page))) = &mut record.events.last_mut().unwrap().response {
                page[0].reason = reason.map(Into::into);
            }
        }
    };
    assert_passes(show_claim(None));
    assert_violates(Promise::P4, show_claim(Some("not_found")));
}

#[test]
fn revocation_before_any_hub_has_the_removal_violates_p4() {
    let show_later_length = |length| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            add_revoked_page(record, 1);
            record.add_digest(OTHER_HUB, [0; 2]);
            record.add_digest(HUB, [length; 2]);
        }
    };
    assert_passes(show_later_length(4));
    assert_violates(Promise::P4, show_later_length(3));
}

#[test]
fn revocation_outlasts_a_readmission_only_on_a_node_with_a_fault() {
    let show_after_readmission = |kind| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            let (id, changes) = (
                create_id(HUB, 3),
                vec![create_put(NAMES[OTHER_HUB], "writer")],
            );
            let mut entry = create_entry(id, 5, json!({"changes": changes}));
            (entry.kind, entry.reason) = (EntryKind::Membership, None);
            record.history.push(entry);
            record.checkpoints.push(Checkpoint {
                confirmed_length: 6,
                cuts: vec![[(id.log, 4)].into()],
            });
            record.add_digest(HUB, [6; 2]);
            record.add_fault(kind, 250.0, 390.0);
            record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
            add_revoked_page(record, 1);
        }
    };
    assert_passes(show_after_readmission(FaultKind::Partition));
    assert_violates(Promise::P4, show_after_readmission(FaultKind::ClockJump));
}

#[test]
fn applied_receipt_after_a_shown_revocation_violates_p4() {
    let show_receipt = |reason: Option<&'static str>| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            add_revoked_page(record, 1);
            let id = create_id(OTHER_HUB, 1);
            let receipt = create_entries(&[(id, 1)]);
            record.add_success(OTHER_HUB, Request::Receipt { id }, [0, 2], receipt);
            record.get_receipt(record.events.len() - 1).reason = reason.map(Into::into);
        }
    };
    assert_passes(show_receipt(Some("writer_revoked")));
    assert_violates(Promise::P4, show_receipt(None));
}

#[test]
fn only_a_disk_loss_takes_back_a_revocation() {
    let show_plain_page_after = |kind| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            add_revoked_page(record, 1);
            record.add_fault(kind, 350.0, 351.0);
            record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
            add_revoked_page(record, 2);
        }
    };
    assert_passes(show_plain_page_after(FaultKind::Replacement));
    assert_violates(Promise::P4, show_plain_page_after(FaultKind::PowerLoss));
}

#[test]
fn own_receipt_is_confirmed_past_the_confirmed_length_only_until_the_readmission() {
    // The removal is at position 3, the revoked write at 4, the readmission at 5, and a later write at 6.
    let show_receipt = |index: u64, shown_length: u64, kind| {
        move |record: &mut Record| {
            confirm_revoked_write(record);
            let mut changes = [create_put(NAMES[OTHER_HUB], "writer")];
            changes[0]["public_key"] = json!(kumo_log::PublicKey([0; 32]));
            let mut entry = create_entry(create_id(HUB, 3), 5, json!({"changes": changes}));
            (entry.kind, entry.reason) = (EntryKind::Membership, None);
            let operation = create_operation(3, 0);
            record.writes.insert(3, vec![operation.to_string()]);
            for entry in [entry, create_entry(create_id(OTHER_HUB, 2), 6, operation)] {
                record.checkpoints.push(Checkpoint {
                    confirmed_length: entry.position + 1,
                    cuts: vec![[(entry.id.log, entry.id.index + 1)].into()],
                });
                record.history.push(entry);
            }
            let receipt = create_entries(&[(create_id(OTHER_HUB, 2), 2)]);
            record.add_success(OTHER_HUB, Request::Write { key: 3 }, [0, 3], receipt);
            record.add_digest(HUB, [7; 2]);
            record.add_fault(kind, 350.0, 490.0);
            record.faults[0].nodes = vec![NAMES[OTHER_HUB].into()];
            let (id, position) = (create_id(OTHER_HUB, index), 2 + 2 * index);
            let receipt = create_entries(&[(id, position)]);
            record.add_success(
                OTHER_HUB,
                Request::Receipt { id },
                [shown_length, 7],
                receipt,
            );
            let reason = record.history[position as usize].reason.clone();
            let receipt = record.get_receipt(5);
            (receipt.status, receipt.reason) = (Some(ReceiptStatus::Confirmed), reason);
        }
    };
    assert_passes(show_receipt(1, 0, FaultKind::Partition));
    // The readmission is overdue.
    assert_violates(Promise::P2, show_receipt(1, 0, FaultKind::ClockJump));
    // The entry follows the readmission.
    assert_violates(Promise::P2, show_receipt(2, 0, FaultKind::Partition));
    assert_violates(Promise::P2, show_receipt(2, 6, FaultKind::Partition));
}
