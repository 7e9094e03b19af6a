//! The adaptive codecs. The input is read both as messages to decode and as content to encode.

use std::collections::BTreeMap;

use kumo_compress::{EntryDecoder, EntryEncoder, Row, RowDecoder, RowEncoder};
use kumo_log::{DatabaseId, EntriesBuilder, Entry, LogId, Run, Slice};

use crate::{encode_step, split_steps};

const DATABASE: DatabaseId = DatabaseId([0; 32]);
const MAX_ENTRY_BYTES: usize = 64 << 10;
const BASE_ROWS: [Row<'_>; 3] = [
    (b"sa\0b", b"\x07"),
    (b"sa\0c", b"\x81\x01"),
    (b"t1", b"\x01\x05north\x03a b"),
];

pub fn check_entry_stream(input: &[u8]) {
    let mut decoder = EntryDecoder::new(DATABASE);
    let mut slices = Vec::new();
    for (opcode, bytes) in split_steps(input).take(64) {
        let decoded = match opcode {
            0 => (decoder.decode_batch(bytes, MAX_ENTRY_BYTES))
                .map(|runs| runs.into_iter().map(|run| run.slice).collect()),
            1 => decoder.decode_slices(bytes, MAX_ENTRY_BYTES),
            _ => {
                slices.extend(build_slice(opcode, bytes));
                continue;
            }
        };
        let decoded = decoded.unwrap_or_default();
        let entries = Vec::from_iter(decoded.iter().flat_map(|slice| slice.entries.iter_bytes()));
        assert!(entries.iter().all(|entry| Entry::parse(entry).is_ok()));
        assert!(entries.concat().len() <= MAX_ENTRY_BYTES);
        slices.extend(
            decoded
                .into_iter()
                .filter(|slice| slice.entries.len() < 200)
                .take(8),
        );
    }
    let bytes = EntryEncoder::new(DATABASE).encode_slices(&slices);
    assert_eq!(
        EntryDecoder::new(DATABASE).decode_slices(&bytes, usize::MAX),
        Ok(slices)
    );
}

/// Returns a slice with the one `entry`, if that is valid. `selector` gives its log and its index.
fn build_slice(selector: u8, entry: &[u8]) -> Option<Slice> {
    Entry::parse(entry).ok()?;
    let mut builder = EntriesBuilder::default();
    builder.push_with(|output| output.extend_from_slice(entry));
    Some(Slice {
        log: LogId([selector % 4; 16]),
        start: (selector / 4).into(),
        entries: builder.finish(),
    })
}

pub fn check_row_stream(input: &[u8]) {
    let mut decoder = RowDecoder::new();
    let mut views = [BTreeMap::new(), BTreeMap::new()];
    for (opcode, bytes) in split_steps(input) {
        if opcode > 0 {
            let (key, value) = bytes.split_at(usize::from(opcode / 2).min(bytes.len()));
            views[usize::from(opcode % 2)].insert(key, value);
        } else if let Ok(rows) = decoder.decode_piece(&BASE_ROWS, bytes) {
            assert!(rows.iter().is_sorted_by(|left, right| left.0 < right.0));
        }
    }
    let [base_rows, rows] = views.map(Vec::from_iter);
    let bytes = RowEncoder::new().encode_piece(&base_rows, &rows);
    assert!(
        RowDecoder::new()
            .decode_piece(&base_rows, &bytes)
            .unwrap()
            .iter()
            .eq(rows)
    );
}

pub(crate) fn generate_entry_streams(runs: &[Run]) -> Vec<Vec<u8>> {
    let (mut encoder, slice) = (EntryEncoder::new(DATABASE), &runs[0].slice);
    let messages = [
        encode_step(0, &encoder.encode_batch(runs)),
        encode_step(1, &encoder.encode_slices(std::slice::from_ref(slice))),
    ];
    let entries = (2..).zip(slice.entries.iter_bytes());
    vec![
        messages.concat(),
        entries
            .flat_map(|(opcode, entry)| encode_step(opcode, entry))
            .collect(),
    ]
}

pub(crate) fn generate_row_streams(values: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut rows = BTreeMap::from_iter(values.iter().map(|value| value.split_at(5)));
    rows.extend(BASE_ROWS.map(|(key, value)| (key, &value[1..])));
    let bytes = RowEncoder::new().encode_piece(&BASE_ROWS, &Vec::from_iter(rows));
    let steps = values
        .iter()
        .flat_map(|value| [encode_step(4, &value[..5]), encode_step(5, value)]);
    vec![encode_step(0, &bytes), steps.flatten().collect()]
}

/// For each action of `check_row_assembly`, an input that takes it between two delivered pieces.
pub(crate) fn generate_row_actions() -> Vec<Vec<u8>> {
    Vec::from_iter((0..8).map(|action| vec![0, 0, 0, action, 3, 2, 0, 0, 0]))
}
