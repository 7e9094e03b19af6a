//! Pins the bytes of entries and rows. Release 0.3.0 has these rules, so a difference needs a new version.

use serde_json::json;

use crate::fixture::*;

/// Returns the hash of the view's rows.
fn hash_rows(view: &View) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&kumo_log::codec::encode(view.replay.rows()))
}

/// Runs `test` on a new thread, whose entry ids start at 0.
fn run_with_new_ids<T: Send + 'static>(test: fn() -> T) -> T {
    std::thread::spawn(test).join().unwrap()
}

#[test]
fn documented_operation_has_its_bytes() {
    let json = r#"{"type":"stock.issue","site":"a","item":"b","quantity":300,"observed_counts":[2],"observed_period":0}"#;
    let bytes = kumo_ledger::parse_recorded_operation(json.as_bytes()).unwrap();
    assert_eq!(hex::encode(bytes), "020140016141016230ac022602");
}

#[test]
fn entries_and_rows_of_every_table_are_unchanged() {
    let hashes = run_with_new_ids(|| {
        let mut view = crate::migration::create_database(5);
        let mut entries: Vec<_> = crate::encoding::list_examples()
            .into_iter()
            .map(|operation| view.force("admin", operation).0)
            .collect();
        view.start_periods(1);
        let hold = json!({"type": "lot.hold", "hold": "h", "item": "rice"});
        entries.push(view.write(
            "admin",
            build_batch([hold, build_decision("entry.reverse", &entries[2])]),
        ));
        assert_eq!(view.list_tables(), "EHILLMPRRRSSXhhklrsst");
        let bytes: Vec<_> = entries.into_iter().flat_map(|entry| entry.bytes).collect();
        [xxhash_rust::xxh3::xxh3_64(&bytes), hash_rows(&view)]
    });
    assert_eq!(hashes, [5794608379843032335, 10620399520696014395]);
}

#[test]
fn converted_rows_are_unchanged() {
    let hashes = run_with_new_ids(|| {
        [1, 2, 3, 4].map(|version| {
            let mut view = crate::migration::create_database(version);
            view.force(
                "ana",
                build_stock("count", json!({"counted": 60, "observed_quantity": 65})),
            );
            view.force("ana", build_handoff("accept", "WB-2", 4));
            view.raise_rules();
            hash_rows(&view)
        })
    });
    assert_eq!(
        hashes,
        [
            3178746588714156685,
            5387901381118700242,
            12247078409582439194,
            12597355494020196483
        ]
    );
}

#[test]
fn receipt_row_of_a_delivered_code_is_unchanged() {
    let (mut view, code) = (
        View::new().with_stock(1),
        kumo_ledger::ShipmentCodeGenerator::new(0x0123_4567_89ab).generate_code(1),
    );
    view.write("ana", build_handoff("offer", &code, 1));
    view.write("bo", build_handoff_end("accept", &code));
    assert_eq!(
        view.replay.rows()[&b"R\x00\x21\x23\x45\x67\x89\xab"[..]],
        [0, 1, 1]
    );
}

#[test]
fn receipt_keys_of_serial_names_are_distinct_and_consecutive() {
    let compute_number = |name: &str, to: &str| {
        let key = kumo_ledger::rows::ReceiptRow::encode_key(name.as_bytes(), to.as_bytes());
        (key.iter()).fold(0, |number, &byte| number << 8 | u64::from(byte))
    };
    for serial in 0..1_000 {
        let number = compute_number(&format!("WB-2027-{serial:04}"), "north");
        assert_eq!(number, compute_number("WB-2027-0000", "north") + serial);
    }
    let names = [
        "", "0", "7", "07", "007", "WB-", "WB-0", "WB-7", "WB-07", "WB7",
    ];
    let long_names = ["1000007", "2000007", "99999999999999999999999"];
    let numbers = (names.iter().chain(&long_names))
        .flat_map(|name| ["north", "south"].map(|to| compute_number(name, to)));
    assert_eq!(std::collections::BTreeSet::from_iter(numbers).len(), 26);
}
