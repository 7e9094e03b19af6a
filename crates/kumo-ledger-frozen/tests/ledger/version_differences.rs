//! Histories that give a wrong result under rules version 3, which is frozen, and a right one under version 4.

use kumo_ledger_frozen::query;
use kumo_log::EntryId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::device::{Device, WriteOptions};
use crate::fixture::{ALL, View, build_batch, build_stock, build_transfer};
use crate::instances::build_acceptance;
use crate::stock::{
    build_count, build_issue, build_offer, build_receipt, build_reservation, build_reserved_issue,
};

const UNCHECKED: WriteOptions = WriteOptions {
    skips_precheck: true,
    idempotency_key: None,
};

/// Returns a hub that has confirmed a receipt of 100 and `operations`.
fn create_hub(rules_version: u32, operations: &[Value]) -> Device {
    let mut hub = Device::new("hub", rules_version);
    for operation in [build_receipt(100)].iter().chain(operations) {
        hub.write(operation);
    }
    hub.confirm_order();
    hub
}

fn build_cancellation() -> Value {
    json!({"type": "handoff.cancel", "handoff": "h"})
}

fn build_content_acceptance(quantity: u64) -> Value {
    build_transfer(
        "handoff.accept",
        json!({"handoff": "h", "quantity": quantity}),
    )
}

fn build_task() -> Value {
    json!({"type": "task.create", "task": "t", "site": "north", "title": ""})
}

fn build_resolution(id: EntryId) -> Value {
    json!({"type": "conflict.resolve", "id": id.to_string()})
}

fn count_site(device: &mut Device, site: &str, counted: u64) {
    device.write(build_stock(
        "count",
        json!({"site": site, "counted": counted}),
    ));
}

/// Writes `operation` as the HTTP API does.
fn write_marked_offer(device: &mut Device, operation: Value) {
    let mut bytes = kumo_ledger_frozen::parse_operation(operation.to_string().as_bytes()).unwrap();
    query::mark_late_offers(&device.replay, &mut bytes).unwrap();
    device.write_bytes(&bytes, WriteOptions::default()).unwrap();
}

fn get_handoff_instance(device: &Device) -> Value {
    let page = query::list_handoffs(&device.replay, ALL).unwrap();
    let page = query::add_instances(&device.replay, page, true).unwrap();
    serde_json::to_value(&page.items[0]).unwrap()["instance"].take()
}

fn write_trip(device: &mut Device, quantity: u64) {
    device.write(build_offer(quantity));
    device.write(build_acceptance("h", quantity));
}

/// Asserts the stock, the handoffs and the losses that `run_history` gives under versions 3 and 4.
#[track_caller]
fn assert_books(expected: [&str; 2], run_history: impl Fn(u32) -> Device) {
    let actual = [3, 4].map(run_history).map(|hub| {
        for row in hub.list_stock() {
            assert_eq!(
                hub.compute_card_balance(&row.site, "rice"),
                row.quantity as i64
            );
        }
        let (mut rows, losses) = (
            hub.format_stock(),
            query::list_losses(&hub.replay, None, None, ALL).unwrap(),
        );
        rows.extend(
            hub.list_handoffs()
                .iter()
                .map(|row| format!("transit {}", row.quantity)),
        );
        rows.extend(
            losses
                .items
                .iter()
                .map(|row| format!("loss {}", row.quantity)),
        );
        rows.join(", ")
    });
    assert_eq!(actual, expected);
}

/// Returns a hub whose second trip was accepted before its offer. `north` has 70, and `south` 30.
fn create_doubt(rules_version: u32) -> Device {
    create_hub(
        rules_version,
        &[
            build_offer(10),
            build_acceptance("h", 10),
            build_content_acceptance(20),
            build_offer(20),
        ],
    )
}

/// Counts both sites, writes one regular trip of 10, and asserts that it sets no flag.
fn assert_next_trip_has_no_flag(mut hub: Device, south_quantity: u64) {
    count_site(&mut hub, "north", 100 - south_quantity);
    count_site(&mut hub, "south", south_quantity);
    write_trip(&mut hub, 10);
    let rows = hub.list_stock();
    assert_eq!(
        [rows[0].quantity, rows[1].quantity],
        [90 - south_quantity, south_quantity + 10]
    );
    assert!(
        rows.iter().all(|row| !row.needs_recount),
        "a regular trip after both counts set a flag"
    );
}

#[test]
#[should_panic(expected = "a regular trip after both counts set a flag")]
fn known_issue_an_early_receipt_of_a_reused_waybill_flags_every_later_trip() {
    assert_next_trip_has_no_flag(create_doubt(4), 30);
}

#[test]
#[should_panic(expected = "a regular trip after both counts set a flag")]
fn known_issue_a_legacy_acceptance_of_a_reused_waybill_flags_every_later_trip() {
    let mut hub = create_hub(
        2,
        &[build_offer(10), build_acceptance("h", 10), build_offer(10)],
    );
    let mut tablet = hub.create_peer("tablet", 1);
    tablet.write(build_acceptance("h", 10));
    hub.confirm_change(4, None);
    hub.pull_entries(&tablet);
    assert_next_trip_has_no_flag(hub, 20);
}

#[test]
#[should_panic(expected = "a regular trip after both counts set a flag")]
fn known_issue_a_surplus_early_receipt_flags_every_later_trip() {
    let mut hub = create_hub(4, &[]);
    let mut tablet = hub.create_peer("tablet", 1);
    write_trip(&mut hub, 40);
    tablet.write(build_content_acceptance(38));
    hub.pull_entries(&tablet);
    count_site(&mut hub, "north", 60);
    count_site(&mut hub, "south", 40);
    // This trip removes the surplus receipt, so its flags are expected.
    write_trip(&mut hub, 10);
    assert_next_trip_has_no_flag(hub, 50);
}

#[test]
fn late_offer_of_an_applied_acceptance_stays_in_doubt() {
    assert_books(["north rice 80?, south rice 20?"; 2], |rules_version| {
        let mut hub = create_hub(
            rules_version,
            &[
                build_offer(10),
                build_cancellation(),
                build_content_acceptance(10),
            ],
        );
        count_site(&mut hub, "north", 90);
        count_site(&mut hub, "south", 10);
        write_trip(&mut hub, 10);
        hub
    });
}

#[test]
fn resolved_trip_that_is_written_again_after_both_counts_stays_in_doubt() {
    assert_books(["north rice 80?, south rice 20?"; 2], |rules_version| {
        let mut hub = create_hub(rules_version, &[]);
        let mut tablet = hub.create_peer("tablet", 1);
        let ids = [build_offer(10), build_acceptance("h", 10)].map(|step| tablet.write(step));
        hub.confirm_change(rules_version, Some("tablet"));
        hub.pull_entries(&tablet);
        hub.write(build_batch([ids[1], ids[0]].map(build_resolution)));
        count_site(&mut hub, "north", 90);
        count_site(&mut hub, "south", 10);
        write_trip(&mut hub, 10);
        hub
    });
}

#[test]
fn offer_that_saw_its_early_receipt_flags_a_counted_source() {
    for (is_counted, expected) in [
        (
            true,
            [
                "north rice 80, south rice 10",
                "north rice 80?, south rice 10",
            ],
        ),
        (false, ["north rice 90, south rice 10"; 2]),
    ] {
        assert_books(expected, |rules_version| {
            let mut hub = create_hub(rules_version, &[build_content_acceptance(10)]);
            if is_counted {
                count_site(&mut hub, "north", 90);
            }
            hub.write(build_offer(10));
            hub
        });
    }
}

#[test]
fn offer_that_saw_an_early_receipt_of_version_2_flags_only_a_counted_source() {
    for (is_counted, expected) in [
        (true, ["north rice 80?", "south rice 10"]),
        (false, ["north rice 90", "south rice 10"]),
    ] {
        for is_batch in [false, true] {
            let mut hub = create_hub(2, &[]);
            if is_counted {
                count_site(&mut hub, "north", 90);
            }
            hub.write(build_content_acceptance(10));
            hub.confirm_change(4, None);
            write_marked_offer(
                &mut hub,
                match is_batch {
                    true => build_batch([build_task(), build_offer(10)]),
                    false => build_offer(10),
                },
            );
            assert_eq!(hub.format_stock(), expected);
            assert!(hub.list_handoffs().is_empty());
            assert_eq!(hub.compute_card_balance("south", "rice"), 10);

            count_site(&mut hub, "north", 90);
            write_trip(&mut hub, 20);
            assert_eq!(hub.format_stock(), ["north rice 70", "south rice 30"]);
        }
    }
}

#[test]
fn offer_that_missed_an_early_receipt_of_version_2_sets_no_flag() {
    let mut hub = create_hub(2, &[build_count(100)]);
    let mut camp = hub.create_peer("camp", -1);
    camp.write(build_content_acceptance(10));
    hub.confirm_change(4, None);
    write_marked_offer(&mut hub, build_offer(10));
    hub.pull_entries(&camp);
    assert_eq!(hub.format_stock()[0], "north rice 90");
}

#[test]
fn offer_that_is_concurrent_with_its_early_receipt_sets_no_flag() {
    let mut hub = create_hub(4, &[build_count(100)]);
    let mut depot = hub.create_peer("depot", 1);
    depot.write(build_offer(10));
    hub.write(build_content_acceptance(10));
    hub.pull_entries(&depot);
    assert_eq!(hub.format_stock(), ["north rice 90", "south rice 10"]);
}

#[test]
#[should_panic(expected = "the count after the resolved conflict is refused")]
fn known_issue_a_resolved_conflict_of_a_removed_writer_permits_no_count_below_the_reservations() {
    let mut hub = create_hub(4, &[]);
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(build_issue(30));
    hub.write(build_reservation(80));
    hub.confirm_change(4, Some("tablet"));
    hub.pull_entries(&tablet);
    hub.write(build_resolution(id));
    assert_ne!(
        hub.try_write(build_count(70)),
        Err("insufficient_stock"),
        "the count after the resolved conflict is refused"
    );
}

#[test]
fn saved_count_permits_a_count_below_the_reservations_after_a_resolved_conflict() {
    let mut hub = create_hub(4, &[]);
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(build_issue(30));
    hub.write(build_reservation(80));
    hub.confirm_change(4, Some("tablet"));
    hub.pull_entries(&tablet);
    hub.write(build_resolution(id));
    hub.write_with_options(build_count(70), UNCHECKED).unwrap();
    assert_eq!(hub.format_stock(), ["north rice 100?"]);
    hub.write(build_count(70));
    assert_eq!(hub.format_stock(), ["north rice 70"]);
}

#[test]
fn retry_with_an_instance_ends_no_other_handoff_after_a_restore() {
    for has_instance in [false, true] {
        let mut hub = create_hub(4, &[]);
        let mut tablet = hub.create_peer("tablet", 1);
        tablet.write(build_offer(4));
        let mut restored = tablet.create_peer("tablet", 2);
        restored.incarnation = 1;
        let mut cancellation = build_cancellation();
        if has_instance {
            cancellation["instance"] = get_handoff_instance(&tablet);
        }
        let options = WriteOptions {
            skips_precheck: false,
            idempotency_key: Some(7),
        };
        tablet.clock = 3;
        let first_id = tablet.write_with_options(&cancellation, options).unwrap();
        hub.write(build_offer(3));
        restored.pull_entries(&hub);
        let retry = restored.write_with_options(&cancellation, options);
        assert_eq!(retry.err(), has_instance.then_some("not_found"));
        hub.pull_entries(&restored);
        hub.pull_entries(&tablet);
        assert_eq!(hub.get_outcome(first_id) == "duplicate", !has_instance);
        assert_eq!(hub.list_handoffs().len(), usize::from(has_instance));
    }
}

#[test]
fn offer_that_missed_a_refused_acceptance_stays_in_doubt() {
    let mut hub = create_doubt(4);
    count_site(&mut hub, "north", 70);
    count_site(&mut hub, "south", 30);
    let mut depot = hub.create_peer("depot", 1);
    depot.write(build_offer(20));
    hub.write_with_options(build_content_acceptance(20), UNCHECKED)
        .unwrap();
    for _ in 0..2 {
        count_site(&mut hub, "north", 50);
        count_site(&mut hub, "south", 50);
        hub.pull_entries(&depot);
    }
    hub.write(build_acceptance("h", 20));
    assert_eq!(hub.format_stock(), ["north rice 50?", "south rice 70?"]);
}

#[test]
fn refused_acceptance_flags_the_source_of_a_legacy_cancellation() {
    for first_version in [1, 2] {
        let is_source_flagged = |rules_version| {
            let mut hub = create_hub(first_version, &[build_offer(10), build_cancellation()]);
            hub.confirm_change(rules_version, None);
            write_trip(&mut hub, 10);
            hub.write_with_options(build_content_acceptance(10), UNCHECKED)
                .unwrap();
            hub.list_stock()[0].needs_recount
        };
        assert_eq!([3, 4].map(is_source_flagged), [false, true]);
    }
}

#[test]
fn correction_of_a_version_1_acceptance_flags_every_route_of_its_name() {
    assert_books(
        [
            "north rice 100",
            "east rice 0?, north rice 100?, south rice 0?",
        ],
        |rules_version| {
            let mut hub = create_hub(1, &[build_offer(10)]);
            let mut tablet = hub.create_peer("tablet", 1);
            let id = tablet.write(build_acceptance("h", 10));
            let other_offer = build_transfer(
                "handoff.offer",
                json!({"handoff": "h", "to": "east", "quantity": 5}),
            );
            hub.write(build_batch([
                build_cancellation(),
                other_offer,
                build_cancellation(),
            ]));
            hub.pull_entries(&tablet);
            hub.confirm_change(rules_version, None);
            hub.correct_group(id);
            hub
        },
    );
}

/// Returns a hub where a cancelled offer of 100 has taken the acceptance of the returned rejected offer of 30.
fn create_misassigned_delivery(rules_version: u32) -> (Device, EntryId) {
    let mut hub = create_hub(rules_version, &[build_offer(100), build_cancellation()]);
    let mut depot = hub.create_peer("depot", 1);
    let id = depot.write(build_batch([build_task(), build_offer(30)]));
    hub.write(build_batch([build_task(), build_content_acceptance(30)]));
    hub.pull_entries(&depot);
    (hub, id)
}

#[test]
fn corrected_offer_takes_its_delivery_from_a_cancelled_one() {
    assert_books(
        [
            "north rice 0?, south rice 30?, transit 30, loss 70",
            "north rice 70?, south rice 30?",
        ],
        |rules_version| {
            let (mut hub, id) = create_misassigned_delivery(rules_version);
            hub.correct_conflict(id);
            hub
        },
    );
}

#[test]
fn resolved_offer_leaves_the_delivery_with_the_cancelled_one() {
    assert_books(
        ["north rice 0?, south rice 30?, loss 70"; 2],
        |rules_version| {
            let (mut hub, id) = create_misassigned_delivery(rules_version);
            hub.write(build_resolution(id));
            assert!(
                query::list_early_receipts(&hub.replay, ALL)
                    .unwrap()
                    .items
                    .is_empty()
            );
            hub
        },
    );
}

/// Returns a device that holds a reservation of 80 of the 100.
fn create_holder(rules_version: u32) -> Device {
    let mut holder = create_hub(rules_version, &[]).create_peer("clinic", 1);
    holder.write(build_reservation(80));
    holder.confirm_order();
    holder
}

#[test]
fn row_that_a_refused_issue_flagged_takes_a_count_below_its_reservations() {
    let write_count = |rules_version| {
        let mut tablet = create_holder(rules_version).create_peer("tablet", 2);
        tablet
            .write_with_options(build_issue(50), UNCHECKED)
            .unwrap();
        tablet
            .try_write(build_count(50))
            .map(|_| tablet.format_stock().concat())
    };
    assert_eq!(
        [3, 4].map(write_count),
        [Err("insufficient_stock"), Ok("north rice 50".to_owned())]
    );
}

#[test]
fn repeated_counts_take_reserved_goods_only_if_an_admin_writes_them() {
    for (name, expected) in [
        ("tablet", Ok("north rice 0?".to_owned())),
        ("hub", Err("insufficient_stock")),
    ] {
        let write_issue = |rules_version| {
            let mut holder = create_holder(rules_version);
            let mut other = holder.create_peer(name, 2);
            for counted in [0, 0, 100, 0] {
                other
                    .write_with_options(build_count(counted), UNCHECKED)
                    .unwrap();
            }
            holder.pull_entries(&other);
            holder.try_write(build_reserved_issue(10))?;
            assert!(holder.is_last_issue_guaranteed());
            Ok(holder.format_stock().concat())
        };
        assert_eq!(
            [3, 4].map(write_issue),
            [Err("insufficient_stock"), expected]
        );
    }
}

#[test]
fn unchecked_legacy_operation_acts_on_an_instance_that_follows_the_raise() {
    let holder = json!({"reservation": "r", "quantity": 5, "holder": "tablet"});
    for (creation, operation) in [
        (build_task(), json!({"type": "task.claim", "task": "t"})),
        (build_offer(10), build_acceptance("h", 10)),
        (build_offer(10), build_cancellation()),
        (build_stock("reserve", holder), build_reserved_issue(5)),
    ] {
        for first_version in [1, 2] {
            let get_outcome = |rules_version| {
                let mut hub = create_hub(first_version, &[]);
                let mut tablet = hub.create_peer("tablet", 1);
                let id = tablet.write_with_options(&operation, UNCHECKED).unwrap();
                hub.confirm_change(rules_version, None);
                hub.write(&creation);
                hub.pull_entries(&tablet);
                for row in hub.list_stock() {
                    assert_eq!(
                        hub.compute_card_balance(&row.site, "rice"),
                        row.quantity as i64
                    );
                }
                hub.get_outcome(id)
            };
            assert_eq!(
                [3, 4].map(get_outcome),
                ["not_found", "applied"],
                "{operation}"
            );
        }
    }
}

#[test]
fn version_1_acceptance_that_saw_a_handoff_ends_none_that_follows_the_raise() {
    let mut hub = create_hub(1, &[build_offer(10)]);
    let mut tablet = hub.create_peer("tablet", 1);
    let id = tablet.write(build_acceptance("h", 10));
    hub.write(build_cancellation());
    hub.confirm_change(4, None);
    hub.write(build_offer(10));
    hub.pull_entries(&tablet);
    assert_eq!(hub.get_outcome(id), "not_found");
}

#[test]
fn second_legacy_resolution_of_a_conflict_without_goods_is_no_conflict() {
    let count_conflicts = |rules_version| {
        let mut hub = create_hub(1, &[]);
        let mut tablet = hub.create_peer("tablet", 1);
        hub.write(build_task());
        let id = tablet.write(build_task());
        hub.exchange_entries(&mut tablet);
        hub.confirm_change(rules_version, None);
        hub.write(build_resolution(id));
        tablet.write(build_resolution(id));
        hub.pull_entries(&tablet);
        hub.list_conflicts().len()
    };
    assert_eq!([3, 4].map(count_conflicts), [1, 0]);
}

#[test]
fn resent_legacy_bytes_get_the_outcome_that_their_writer_saw() {
    let mut view = View::with_stock(100);
    view.write(
        "ana",
        build_batch([build_offer(10), build_acceptance("h", 10)]),
    );
    let mut entry = view.sign("ana", build_acceptance("h", 10));
    (view.rules_version, entry.writer.rules_version) = (4, 4);
    view.write("ana", build_offer(10));
    let bytes = view
        .replay
        .prepare_operation(&entry.context(), &entry.bytes);
    let [first, second] = [false, true].map(|writer_applied| {
        view.replay
            .clone()
            .apply_operation(&entry.context(), &bytes, writer_applied)
    });
    assert_eq!(first, second);
}

#[test]
fn count_of_a_balance_that_another_count_has_corrected_is_concurrent() {
    let count = build_stock("count", json!({"counted": 70, "observed_quantity": 100}));
    let write_count = |rules_version| {
        create_hub(rules_version, std::slice::from_ref(&count))
            .try_write(&count)
            .err()
    };
    assert_eq!([3, 4].map(write_count), [None, Some("concurrent_count")]);
    let hub = create_hub(4, &[count.clone(), build_receipt(30), count]);
    assert_eq!(hub.format_stock(), ["north rice 70"]);
}

#[test]
fn conflict_of_a_forged_acceptance_without_a_source_can_be_closed() {
    let state = [&[0x4e, 25, 0, 0, 0, 1, 1][..], &[7; 16], &[0; 4]].concat();
    for operation_type in ["conflict.resolve", "conflict.correct"] {
        let close_conflict = |rules_version| {
            let mut view = View::new();
            view.rules_version = rules_version;
            let mut entry = view.sign("ana", build_cancellation());
            entry.bytes = [
                &state[..],
                b"\x0e\0\x44\x01W\x3c\0\x40\x04camp\x41\x04rice\x30\x01",
            ]
            .concat();
            view.merge(&entry);
            let outcome = view.write(
                "ana",
                json!({"type": operation_type, "id": entry.id.to_string()}),
            );
            (
                outcome,
                query::list_conflicts(&view.replay, None, None, ALL)
                    .unwrap()
                    .items
                    .len(),
            )
        };
        assert_eq!(
            [3, 4].map(close_conflict),
            [("malformed", 1), ("applied", 0)]
        );
    }
}

#[test]
fn group_with_more_trips_of_one_waybill_than_aliases_is_corrected() {
    const TRIP_COUNT: u64 = 1010;
    let mut field = create_hub(4, &[build_receipt(TRIP_COUNT - 100)]);
    let mut hub = field.clone();
    hub.write(build_issue(TRIP_COUNT));
    hub.confirm_order();
    for _ in 0..TRIP_COUNT {
        for (name, operation) in [
            ("depot", build_offer(1)),
            ("camp", build_acceptance("h", 1)),
        ] {
            field.name = name;
            field.write(operation);
        }
    }
    hub.pull_entries(&field);
    hub.correct_group(&hub.list_conflicts()[0].id);
    assert_eq!(hub.format_stock(), ["north rice 0?", "south rice 1010"]);
    assert!(hub.list_conflicts().is_empty() && hub.list_handoffs().is_empty());
}

#[test]
fn late_offer_of_a_refused_acceptance_stays_in_doubt() {
    let mut hub = create_doubt(4);
    hub.write_with_options(build_content_acceptance(20), UNCHECKED)
        .unwrap();
    count_site(&mut hub, "north", 50);
    count_site(&mut hub, "south", 50);
    write_trip(&mut hub, 20);
    assert_eq!(hub.format_stock(), ["north rice 30?", "south rice 70?"]);
}

#[test]
fn refused_offer_and_refused_acceptance_flag_the_destination() {
    for indexes in [[0, 1], [1, 0]] {
        assert_books(
            ["north rice 100?", "north rice 100?, south rice 0?"],
            |rules_version| {
                let (mut hub, operations) = (
                    create_hub(rules_version, &[]),
                    [build_offer(140), build_acceptance("h", 140)],
                );
                for index in indexes {
                    hub.write_with_options(&operations[index], UNCHECKED)
                        .unwrap();
                }
                hub
            },
        );
    }
}

#[test]
fn corrected_offer_leaves_a_delivery_that_equals_the_cancelled_load() {
    assert_books(
        ["north rice 60?, south rice 10?, transit 30"; 2],
        |rules_version| {
            let mut hub = create_hub(rules_version, &[build_offer(10), build_cancellation()]);
            let mut depot = hub.create_peer("depot", 1);
            let id = depot.write(build_batch([build_task(), build_offer(30)]));
            hub.write(build_batch([build_task(), build_content_acceptance(10)]));
            hub.pull_entries(&depot);
            hub.correct_conflict(id);
            hub
        },
    );
}

#[test]
fn retry_that_saw_an_ended_handoff_keeps_a_true_loss() {
    assert_books(
        ["north rice 93?, south rice 4?, loss 3"; 2],
        |rules_version| {
            let mut hub = create_hub(rules_version, &[build_offer(2)]);
            let mut restored = hub.create_peer("tablet", 2);
            restored.incarnation = 1;
            hub.write(build_batch([build_acceptance("h", 2), build_offer(5)]));
            for mut device in [hub.create_peer("tablet", 1), restored] {
                let options = WriteOptions {
                    skips_precheck: false,
                    idempotency_key: Some(7),
                };
                device
                    .write_with_options(build_acceptance("h", 2), options)
                    .unwrap();
                hub.pull_entries(&device);
            }
            hub
        },
    );
}

#[test]
fn two_trucks_after_a_refused_offer_flag_both_sites() {
    let mut hub = create_hub(4, &[]);
    hub.write_with_options(build_offer(140), UNCHECKED).unwrap();
    count_site(&mut hub, "north", 200);
    count_site(&mut hub, "south", 0);
    let mut tablet = hub.create_peer("tablet", -1);
    tablet.write(build_content_acceptance(140));
    hub.write(build_offer(140));
    hub.confirm_order();
    let id = hub.write(build_acceptance("h", 140));
    hub.pull_entries(&tablet);
    hub.correct_conflict(id);
    assert_eq!(hub.format_stock(), ["north rice 60?", "south rice 140?"]);
}

#[test]
fn end_of_a_handoff_of_an_earlier_version_flags_the_counted_rows() {
    assert_books(
        [
            "north rice 90, south rice 20",
            "north rice 90, south rice 20?",
        ],
        |rules_version| {
            let mut hub = create_hub(2, &[build_offer(10)]);
            hub.confirm_change(rules_version, None);
            count_site(&mut hub, "south", 10);
            hub.write(build_acceptance("h", 10));
            hub
        },
    );
}

#[test]
fn stale_count_of_a_row_that_was_restocked_to_its_corrected_balance_applies() {
    let count = build_stock("count", json!({"counted": 60, "observed_quantity": 100}));
    let hub = create_hub(
        4,
        &[build_count(90), build_receipt(10), build_issue(5), count],
    );
    assert_eq!(hub.format_stock(), ["north rice 55?"]);
}

#[test]
fn refused_acceptance_flags_every_route_of_its_name() {
    let other_offer = build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "to": "east", "quantity": 140}),
    );
    let mut operations = [other_offer, build_offer(140), build_acceptance("h", 140)];
    for _ in 0..operations.len() {
        let mut hub = create_hub(4, &[]);
        for operation in &operations {
            hub.write_with_options(operation, UNCHECKED).unwrap();
        }
        assert_eq!(
            hub.format_stock(),
            ["east rice 0?", "north rice 100?", "south rice 0?"]
        );
        operations.rotate_left(1);
    }
}

#[test]
fn doubt_after_a_refused_acceptance_by_name_is_permanent() {
    let mut hub = create_hub(4, &[]);
    hub.write_with_options(build_acceptance("h", 10), UNCHECKED)
        .unwrap();
    for _ in 0..3 {
        count_site(&mut hub, "north", 70);
        count_site(&mut hub, "south", 30);
        write_trip(&mut hub, 10);
        assert_eq!(hub.format_stock(), ["north rice 60?", "south rice 40?"]);
    }
}

/// Returns the entries of one random event, and updates the `shelves` of `north` and `south`. The offers of
/// `late_quantities` are still to be written.
fn generate_event(
    random: &mut ChaCha8Rng,
    shelves: &mut [u64; 2],
    late_quantities: &mut Vec<u64>,
) -> Vec<Value> {
    let mut operations = Vec::new();
    match random.random_range(0..10) {
        0..4 => {
            let quantity = random.random_range(2..5);
            let delivered_quantity = quantity - u64::from(random.random_bool(0.2));
            *shelves = [shelves[0] - quantity, shelves[1] + delivered_quantity];
            match random.random_bool(0.4) {
                true => late_quantities.push(quantity),
                false => operations.push(build_offer(quantity)),
            }
            operations.push(match random.random_bool(0.2) {
                true => build_acceptance("h", delivered_quantity),
                false => build_content_acceptance(delivered_quantity),
            });
        }
        4 | 5 => operations.extend(late_quantities.pop().map(build_offer)),
        6 => operations.push(build_cancellation()),
        _ => {
            return Vec::from_iter(std::iter::zip(["north", "south"], *shelves).map(
                |(site, counted)| build_stock("count", json!({"site": site, "counted": counted})),
            ));
        }
    }
    for operation in operations.iter_mut().filter(|_| random.random_bool(0.05)) {
        *operation = build_batch([operation.take(), build_issue(1000)]);
    }
    operations
}

#[test]
fn version_4_flags_every_row_that_version_3_flags() {
    let mut wrong_row_count = 0;
    for seed in 0..2000 {
        let (mut random, mut hubs) = (
            ChaCha8Rng::seed_from_u64(seed),
            [3, 4].map(|version| create_hub(version, &[])),
        );
        let (mut shelves, mut late_quantities, mut trace) = ([100, 0], Vec::new(), String::new());
        for _ in 0..20 {
            for operation in generate_event(&mut random, &mut shelves, &mut late_quantities) {
                // A crew cancels only a leftover handoff that it sees.
                if operation != build_cancellation() || !hubs[1].list_handoffs().is_empty() {
                    trace += &format!("{operation}\n");
                    for hub in &mut hubs {
                        hub.write_with_options(&operation, UNCHECKED).unwrap();
                    }
                }
            }
            for (site, shelf) in std::iter::zip(["north", "south"], shelves) {
                let [(_, was_flagged), (quantity, is_flagged)] = hubs.each_ref().map(|hub| {
                    let row = hub.list_stock().into_iter().find(|row| row.site == site);
                    row.map_or((0, false), |row| (row.quantity, row.needs_recount))
                });
                // The source cannot be right while an offer is unwritten.
                let is_wrong = was_flagged
                    && quantity != shelf
                    && (site == "south" || late_quantities.is_empty());
                assert!(
                    is_flagged || !was_flagged,
                    "seed {seed}: {site} has no flag, quantity {quantity} and shelf {shelf}\n{trace}"
                );
                wrong_row_count += u32::from(is_wrong);
            }
        }
    }
    assert!(wrong_row_count > 1000);
}
