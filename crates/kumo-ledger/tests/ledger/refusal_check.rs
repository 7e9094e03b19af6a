//! Checks what an entry changes although its own writer saw it rejected. `docs/formats/ledger.md` has the rows.

use std::collections::BTreeSet;

use kumo_ledger::format_operation;
use kumo_log::codec;
use kumo_view::reference::Replay;
use serde_json::Value;

type Identity = Option<[u8; 16]>;

/// The fields of a stock row that follow its integers.
type StockHistory = ([Identity; 3], [u64; 2], [bool; 5], u64, [bool; 3]);

/// The fields of a waybill row before its doubt, the doubt, and the later fields.
type WaybillRow = (
    (
        Identity,
        u64,
        [Option<Identity>; 2],
        Vec<Identity>,
        Option<(u64, Identity, bool, bool)>,
        Option<u64>,
        [u64; 2],
    ),
    bool,
    (bool, [Option<Identity>; 2], Option<Vec<u8>>),
);

/// The stock flags `needs_recount` and `is_shortage_unproven`.
const REFUSAL_FLAGS: u64 = 1 | 8;

fn decode_stock_without_refusals(row: Option<&Vec<u8>>) -> ([u64; 8], StockHistory) {
    let (mut integers, mut history): ([u64; 8], StockHistory) = row
        .map(|row| codec::decode("stock", row).unwrap())
        .unwrap_or_default();
    let ([_, _, refusals], _, [is_recount_requested, ..], _, [_, has_refused_outflow, _]) =
        &mut history;
    (*refusals, *is_recount_requested, *has_refused_outflow) = (None, false, false);
    integers[4] &= !REFUSAL_FLAGS;
    (integers, history)
}

fn decode_waybill_without_doubt(row: Option<&Vec<u8>>) -> WaybillRow {
    let (before, _, after): WaybillRow = row
        .map(|row| codec::decode("waybill", row).unwrap())
        .unwrap_or_default();
    (before, false, after)
}

/// Asserts that the entry `bytes` changed only the flags and refusals of the stock rows that it concerns, and,
/// if it has a step of a handoff, the doubt about waybills.
pub fn assert_only_flags_changed(before: &Replay<'_>, after: &Replay<'_>, bytes: &[u8]) {
    let entry: Value = format_operation(bytes).get().parse().unwrap();
    let operations = entry["operations"]
        .as_array()
        .map_or(std::slice::from_ref(&entry), Vec::as_slice);
    let handoff_names = Vec::from_iter(
        operations
            .iter()
            .filter_map(|operation| operation["handoff"].as_str()),
    );
    // An operation that has only a name concerns the open and the last ended handoff of that name.
    let mut concerned_text = entry.to_string();
    for (name, table) in handoff_names
        .iter()
        .flat_map(|name| [(name, b'h'), (name, b'j')])
    {
        let key = Vec::from_iter([table].into_iter().chain(name.bytes().map(|byte| byte + 1)));
        concerned_text.extend(
            before
                .rows()
                .get(&key)
                .map(|row| String::from_utf8_lossy(row)),
        );
    }
    for key in BTreeSet::from_iter(before.rows().keys().chain(after.rows().keys())) {
        let [old, new] = [before, after].map(|replay| replay.rows().get(key));
        match key[0] {
            _ if old == new => {}
            b's' => {
                for name in key[1..].split(|&byte| byte == 0) {
                    let name =
                        String::from_utf8(name.iter().map(|byte| byte - 1).collect()).unwrap();
                    assert!(
                        concerned_text.contains(&name),
                        "{entry} changed a row of {name}"
                    );
                }
                assert_eq!(
                    decode_stock_without_refusals(old),
                    decode_stock_without_refusals(new)
                );
            }
            b'y' if !handoff_names.is_empty() => assert_eq!(
                decode_waybill_without_doubt(old),
                decode_waybill_without_doubt(new)
            ),
            b'j' | b'N'
                if operations
                    .iter()
                    .any(|operation| operation["type"] == "handoff.offer") => {}
            b'g' if !handoff_names.is_empty() => {}
            table => panic!("{entry} changed table {}", char::from(table)),
        }
    }
}
