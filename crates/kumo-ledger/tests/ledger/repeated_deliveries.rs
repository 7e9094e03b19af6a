//! A delivery that is reported again is refused or flagged, however old it is.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

fn deliver_rice(view: &mut View, name: &str, quantity: u64) {
    view.write("bo", build_handoff("offer", name, quantity));
    view.write("bo", build_handoff_end("accept", name));
}

#[test]
fn precheck_refuses_the_goods_of_any_recent_trip() {
    let mut view = View::new().with_stock(1000);
    view.write("bo", build_handoff("offer", "WB-17", 200));
    let short = json!({"quantity": 190});
    view.write(
        "bo",
        merge_objects(build_handoff_end("accept", "WB-17"), short),
    );
    deliver_rice(&mut view, "WB-17", 50);
    deliver_rice(&mut view, "WB-17", 60);
    for quantity in [200, 190, 50, 60] {
        view.assert_refused(
            "bo",
            build_handoff("accept", "WB-17", quantity),
            "not_found",
        );
    }
}

#[test]
fn reversed_early_receipt_can_be_entered_again() {
    let mut view = View::new();
    let receipt = view.write("bo", build_handoff("accept", "WB-17", 200));
    view.write("bo", build_decision("entry.reverse", &receipt));
    view.write("bo", build_handoff("accept", "WB-17", 200));
    assert_eq!(view.get_state("south").0, 200);
}

#[test]
fn repetition_of_a_forgotten_delivery_flags_both_sites() {
    for (version, period_count) in [(1, 0), (2, 0), (4, 2), (5, 2)] {
        let mut view = View::with_version(version).with_stock(1000);
        deliver_rice(&mut view, "WB-17", 200);
        // Version 2 records the last 64 deliveries of a site.
        (0..64).for_each(|index| deliver_rice(&mut view, &format!("trip-{index}"), 1));
        if version < 5 {
            view.raise_rules();
        }
        view.start_periods(period_count);
        let repetition = view.write("bo", build_handoff("accept", "WB-17", 200));
        let mut later = view.clone();
        later.start_periods(3);
        later.write("bo", build_issue(1));
        for (view, site) in [(&view, "south"), (&view, "north"), (&later, "north")] {
            assert_eq!(
                view.get_state(site).1,
                RecountCauses::STRAY_RECEIPT,
                "version {version}"
            );
        }
        // The flags end with either explanation.
        let mut next_trip = view.clone();
        next_trip.write("bo", build_handoff("offer", "WB-17", 200));
        assert_eq!(next_trip.get_exact_balances(), [536, 464]);
        view.write("bo", build_decision("entry.reverse", &repetition));
        assert_eq!(view.get_exact_balances(), [736, 264]);
    }
}

#[test]
fn acceptance_of_version_1_that_ends_a_later_trip_of_its_name_flags_both_sites() {
    let mut view = View::with_version(1).with_stock(100);
    view.write("ana", build_handoff("offer", "WB-17", 20));
    let acceptance = view.write_offline("cy", build_handoff_end("accept", "WB-17"));
    view.write("bo", build_handoff_end("accept", "WB-17"));
    view.raise_rules();
    view.write("ana", build_handoff("offer", "WB-17", 30));
    view.merge(&acceptance);
    for site in ["north", "south"] {
        assert_eq!(view.get_state(site).1, RecountCauses::REPEATED_RECEIPT);
    }
}
