//! Checks what an entry changes although its own writer saw it rejected. `docs/formats/ledger.md` has the rows.

use std::collections::BTreeSet;

use kumo_ledger_frozen::format_operation;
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

/// The flags of a stock row that a refusal can set.
const NEEDS_RECOUNT: u64 = 1;
const IS_SHORTAGE_UNPROVEN: u64 = 8;

/// Returns the row without its refusals, and the flags that a refusal can set.
fn split_stock_refusals(row: Option<&Vec<u8>>) -> (([u64; 8], StockHistory), [bool; 4]) {
    let (mut integers, mut history): ([u64; 8], StockHistory) = row
        .map(|row| codec::decode("stock", row).unwrap())
        .unwrap_or_default();
    let ([_, _, refusals], _, [is_recount_requested, ..], _, [_, has_refused_outflow, _]) =
        &mut history;
    let flags = [
        integers[4] & NEEDS_RECOUNT != 0,
        integers[4] & IS_SHORTAGE_UNPROVEN != 0,
        std::mem::take(is_recount_requested),
        std::mem::take(has_refused_outflow),
    ];
    *refusals = None;
    integers[4] &= !(NEEDS_RECOUNT | IS_SHORTAGE_UNPROVEN);
    ((integers, history), flags)
}

fn decode_waybill(row: Option<&Vec<u8>>) -> WaybillRow {
    row.map(|row| codec::decode("waybill", row).unwrap())
        .unwrap_or_default()
}

fn decode_list<T: serde::de::DeserializeOwned>(row: Option<&Vec<u8>>) -> Vec<T> {
    row.filter(|row| !row.is_empty())
        .map_or(Vec::new(), |row| codec::decode("list", row).unwrap())
}

fn build_name_key(table: u8, name: &str) -> Vec<u8> {
    Vec::from_iter([table].into_iter().chain(name.bytes().map(|byte| byte + 1)))
}

/// Asserts that the entry `bytes` only set flags and refusals of the stock rows that it concerns. A step of a handoff
/// may also put waybills in doubt, and record its own name in the tables `g`, `j` and `N`.
pub fn assert_only_flags_changed(
    before: &Replay<'_>,
    after: &Replay<'_>,
    bytes: &[u8],
    rules_version: u32,
) {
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
        concerned_text.extend(
            before
                .rows()
                .get(&build_name_key(table, name))
                .map(|row| String::from_utf8_lossy(row)),
        );
    }
    for key in BTreeSet::from_iter(before.rows().keys().chain(after.rows().keys())) {
        let [old, new] = [before, after].map(|replay| replay.rows().get(key));
        let steps = operations.iter().filter(|operation| {
            (operation["handoff"].as_str()).is_some_and(|name| build_name_key(key[0], name) == *key)
        });
        let (offers, ends): (Vec<_>, Vec<_>) =
            steps.partition(|operation| operation["type"] == "handoff.offer");
        let offer = offers.last().filter(|_| rules_version >= 4);
        match (key[0], offer) {
            _ if old == new => {}
            _ if new.is_none() => panic!("{entry} deleted a row of table {}", char::from(key[0])),
            (b's', _) => {
                for name in key[1..].split(|&byte| byte == 0) {
                    let name =
                        String::from_utf8(name.iter().map(|byte| byte - 1).collect()).unwrap();
                    assert!(
                        concerned_text.contains(&name),
                        "{entry} changed a row of {name}"
                    );
                }
                let [(old, old_flags), (new, new_flags)] = [old, new].map(split_stock_refusals);
                assert_eq!(old, new);
                assert!(
                    (old_flags.iter().zip(&new_flags)).all(|(old, new)| old <= new),
                    "{entry} changed the flags {old_flags:?} to {new_flags:?}"
                );
            }
            (b'y', _) if !handoff_names.is_empty() => {
                let (first_fields, _, last_fields) = decode_waybill(old);
                assert_eq!(decode_waybill(new), (first_fields, true, last_fields));
            }
            (b'j', Some(offer)) => {
                let text = String::from_utf8_lossy(new.unwrap());
                for field in ["from", "to", "item"] {
                    let name = offer[field].as_str().unwrap();
                    assert!(text.contains(name), "{entry} indexed {text:?}");
                }
            }
            (b'N', Some(_)) => {
                let displaced = before.rows().get(&[b"j", &key[1..]].concat());
                let mut rows = decode_list::<Vec<u8>>(new);
                assert_eq!(rows.pop().as_ref(), displaced, "{entry}");
                let old_rows = decode_list(old);
                assert!(rows.iter().all(|row| old_rows.contains(row)), "{entry}");
            }
            (b'g', None) if !ends.is_empty() => assert_eq!(new, Some(&Vec::new()), "{entry}"),
            (b'g', Some(_)) if old.is_some() => {
                let mut ids = decode_list::<Identity>(new);
                assert!(ids.pop().is_some(), "{entry}");
                assert_eq!(ids, decode_list(old), "{entry}");
            }
            (table, _) => panic!("{entry} changed table {}", char::from(table)),
        }
    }
}
