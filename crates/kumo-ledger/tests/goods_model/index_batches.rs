//! The memory that indexing needs.

use kumo_ledger::postings::{RunLengths, extend_index};
use serde_json::json;

use crate::fleet::{Fleet, Precheck, RULES_VERSION};

#[test]
fn a_run_ends_at_the_size_of_its_postings() {
    let mut fleet = Fleet::new(0, 2, RULES_VERSION, None);
    let lines =
        Vec::from_iter((0..1000).map(|index| json!({"item": index.to_string(), "quantity": 1})));
    for index in 0..20 {
        let dispatch = json!({"type": "shipment.dispatch", "shipment": index.to_string(), "from": "depot", "to": "camp", "completed": true, "lines": lines, "note": "n".repeat(1000)});
        fleet.write_entry(0, &dispatch, Precheck::Off).unwrap();
    }
    fleet.confirm_all_entries();
    let (order, directory) = (fleet.confirmed_order(), fleet.data_directory.path());
    let lengths = RunLengths {
        min_stored: 1,
        ..RunLengths::default()
    };
    let mut run_count = 0;
    while extend_index(&order, directory, lengths, &|| false).unwrap() {
        run_count += 1;
    }
    assert_eq!(run_count, 2);
}

#[test]
fn a_few_large_entries_are_stored_so_that_a_reader_need_not_replay_them() {
    let mut fleet = Fleet::new(0, 2, RULES_VERSION, None);
    let lines = (0..1000).map(|index| json!({"item": format!("{index:040}"), "quantity": 1}));
    let lines = Vec::from_iter(lines);
    for (indexes, is_stored) in [(0..1, false), (1..8, true)] {
        for index in indexes {
            let dispatch = json!({"type": "shipment.dispatch", "shipment": index.to_string(), "from": "depot", "to": "camp", "completed": true, "lines": lines});
            fleet.write_entry(0, &dispatch, Precheck::Off).unwrap();
        }
        fleet.confirm_all_entries();
        let (order, directory) = (fleet.confirmed_order(), fleet.data_directory.path());
        let extend = || extend_index(&order, directory, RunLengths::default(), &|| false).unwrap();
        assert_eq!([extend(), extend()], [is_stored, false]);
    }
}
