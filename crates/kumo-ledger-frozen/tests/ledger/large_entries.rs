//! Entries that name more stored values than a node can hold in memory.

use kumo_ledger_frozen::{Ledger, MAX_NAMED_VALUE_BYTES, MAX_VALUE_BYTES, parse_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::{
    Application, Context, FIRST_RESERVED_KEY_BYTE, KeyList, Outcome, RowVisitor, Rows, Slot,
    Transaction, ViewError, Writer,
};
use serde_json::{Value, json};

use crate::device::Device;
use crate::fixture::build_batch;
use crate::stock::build_receipt;

/// Every key has a value of the maximum size.
struct FullTransaction {
    value: Vec<u8>,
    read_count: usize,
}

impl Transaction for FullTransaction {
    fn resolve_key(&mut self, _key: &[u8]) -> Slot {
        self.read_count += 1;
        Slot::declared(0)
    }

    fn get(&mut self, _slot: Slot) -> Option<&[u8]> {
        Some(&self.value)
    }

    fn put(&mut self, _slot: Slot, _value: &[u8]) {}

    fn delete(&mut self, _slot: Slot) {}

    fn mark_escrowed(&mut self) {}
}

/// Returns a batch that changes 5,000 keys, and then receives 7 rice.
fn build_large_batch(field: &str, value: Value) -> Value {
    let build_transaction = |batch_index| {
        let mutations: Value = (0..1000)
            .map(|index| json!({"key": format!("{batch_index}/{index}"), field: value}))
            .collect();
        json!({"type": "kv.transact", "conditions": [], "mutations": mutations})
    };
    build_batch((0..5).map(build_transaction).chain([build_receipt(7)]))
}

#[test]
fn entry_that_names_too_many_bytes_is_rejected_before_they_are_read() {
    (3..=4).for_each(check_named_byte_limit);
}

fn check_named_byte_limit(rules_version: u32) {
    let bytes = parse_operation(
        build_large_batch("delete", json!(true))
            .to_string()
            .as_bytes(),
    )
    .unwrap();
    let mut keys = KeyList::default();
    Ledger.declare_keys(&bytes, &mut keys);
    let writer = &Writer::new(PublicKey::default(), "ana", rules_version);
    let id = EntryId {
        log: LogId::default(),
        index: 0,
    };
    let mut transaction = FullTransaction {
        value: vec![b'1'; MAX_VALUE_BYTES],
        read_count: keys.len(),
    };
    let outcome = Ledger.apply(&bytes, &Context::new(id, writer), &mut transaction);
    assert_eq!(outcome.reason(), Some(kumo_ledger_frozen::reason::OVERFLOW));
    assert_eq!(
        transaction.read_count,
        MAX_NAMED_VALUE_BYTES / MAX_VALUE_BYTES + 1
    );
}

#[test]
fn entry_with_many_small_values_applies_under_every_version() {
    for rules_version in 1..=4 {
        let mut device = Device::new("hub", rules_version);
        for _ in 0..2 {
            device.write(build_large_batch("add", json!(21)));
        }
        assert_eq!(
            device
                .replay
                .rows()
                .values()
                .filter(|value| *value == b"42")
                .count(),
            5000
        );
        assert_eq!(device.format_stock(), ["north rice 14"]);
    }
}

/// Has a row for each key that the function accepts.
struct MatchingRows(fn(&[u8]) -> bool);

impl Rows for MatchingRows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.0(key).then(Vec::new))
    }

    fn scan(&self, _: &[u8], _: Option<&[u8]>, _: &mut RowVisitor<'_>) -> Result<(), ViewError> {
        unreachable!("`may_exceed_row_limit` makes only point reads")
    }
}

#[test]
fn many_decisions_that_their_writer_has_not_measured_may_exceed_the_row_limit() {
    let no_rows = &MatchingRows(|_| false);
    let conflicts = &MatchingRows(|key| key[0] >= FIRST_RESERVED_KEY_BYTE);
    let tombstones = &MatchingRows(|key| key[0] < FIRST_RESERVED_KEY_BYTE);
    let rejected = Outcome::Rejected(kumo_ledger_frozen::reason::NOT_FOUND);
    for (rules_version, decision_count, outcome, rows, expected) in [
        (2, 65, Outcome::Applied, no_rows, true),
        (2, 64, Outcome::Applied, no_rows, false),
        (2, 1000, Outcome::Applied, conflicts, false),
        (2, 1000, Outcome::Applied, tombstones, false),
        (2, 65, rejected, conflicts, true),
        (2, 64, rejected, conflicts, false),
        (3, 1000, rejected, no_rows, false),
    ] {
        let batch =
            build_batch((0..decision_count).map(
                |index| json!({"type": "conflict.correct", "id": format!("{:032}:{index}", 0)}),
            ));
        let bytes = parse_operation(batch.to_string().as_bytes()).unwrap();
        let writer = Writer::new(PublicKey::default(), "ana", rules_version);
        assert_eq!(
            (Ledger.may_exceed_row_limit(&bytes, outcome, &writer, rows)).unwrap(),
            expected,
            "{decision_count} decisions, {outcome:?}, under rules version {rules_version}"
        );
    }
}
