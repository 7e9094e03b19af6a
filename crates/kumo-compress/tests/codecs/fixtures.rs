//! Streams of format version 2, which every release with link protocol 3 must decode. No stream is stored.
//!
//! They are long enough for every adaptive shortcut to start. Their content uses no random generator, so it
//! does not depend on a library's version.

use kumo_compress::{EntryDecoder, EntryEncoder, RowDecoder, RowEncoder};
use kumo_log::batch::MAX_BATCH_BYTES;
use kumo_log::codec::encode;
use kumo_log::field::{write_bytes, write_integer};
use kumo_log::{Hash, Payload, Run};

use crate::entries::{DATABASE, build_entry, join_runs, open_writers};
use crate::rows::{RowMap, list_rows};

const ITEM_COUNT: usize = 9_000;

/// Returns a pseudorandom number below `count`.
fn compute_choice(index: usize, count: usize) -> usize {
    usize::from(Hash::compute("fixture", &[&encode(&(index, count))]).0[0]) % count
}

fn format_name(index: usize) -> String {
    format!("task-{:.6}", Hash::compute("name", &[&encode(&index)]))
}

fn format_text(index: usize) -> String {
    let words = ["tent", "вода", "ماء", "पानी", "水と米", "4.5"];
    let text =
        Vec::from_iter((index..index + 4).map(|index| words[compute_choice(index, 6)])).join(" ");
    match compute_choice(index, 2) {
        0 => text,
        _ => format!(r#"{{"count":{},"note":"{text}"}}"#, index % 7),
    }
}

fn build_batches() -> Vec<Vec<Run>> {
    let mut writers = open_writers(3);
    let runs = Vec::from_iter((0..ITEM_COUNT).map(|index| {
        let (mut bytes, writer_index) = (Vec::new(), index % 3);
        write_integer(&mut bytes, (index % 10).min(2) as u8, 0);
        if index % 10 < 2 {
            write_bytes(
                &mut bytes,
                0x40,
                format_name((index / 10).saturating_sub(index % 10 * 5)).as_bytes(),
            );
        }
        write_bytes(
            &mut bytes,
            0x41,
            format!("site {writer_index}{}", compute_choice(index, 2)).as_bytes(),
        );
        if index % 20 == 0 {
            write_integer(&mut bytes, 0x30, 5 << (10 * compute_choice(index, 3)));
            write_bytes(&mut bytes, 0x42, format_text(index).as_bytes());
        }
        let mut heads = [1, 2].map(|offset| writers[(index + offset) % 3].head());
        heads.sort();
        let heads = &heads[usize::from(index % 100 == 0)..];
        let timestamp_ms = index * 1000 + writer_index * 5000 + usize::from(index < 100);
        let payload = Payload::Operation {
            bytes: &bytes,
            writer_applied: true,
            request: None,
        };
        writers[writer_index]
            .append(&build_entry(
                timestamp_ms as i64,
                index as u64 / 500,
                heads,
                payload,
            ))
            .remove(0)
    }));
    runs.chunks(4_000)
        .map(|runs| join_runs(runs.to_vec()))
        .collect()
}

/// Returns an empty view and two versions of one.
fn build_views() -> [RowMap; 3] {
    [0, 1, 2].map(|version| {
        let mut rows = RowMap::new();
        for index in 0..ITEM_COUNT * version.min(1) {
            let quantity = 500 + compute_choice(index, 8) / 7 * version;
            rows.insert(
                format!("s{}\0item {}\0{}", index / 300, index / 3 % 100, index % 3).into(),
                encode(&quantity),
            );
            if index % 20 == 0 {
                let index = index + 3_000 * version;
                rows.insert(
                    format_name(index).into(),
                    encode(&(index, "north", format_text(index))),
                );
            }
        }
        rows
    })
}

fn parse_messages(fixture: &[u8]) -> Vec<Vec<u8>> {
    kumo_log::codec::decode("fixture", fixture).unwrap()
}

#[test]
fn an_entry_stream_of_version_2_is_decoded() {
    let mut decoder = EntryDecoder::new(DATABASE);
    let messages = parse_messages(include_bytes!("../fixtures/entries-2"));
    let batches = messages
        .iter()
        .map(|bytes| decoder.decode_batch(bytes, MAX_BATCH_BYTES).unwrap());
    assert!(batches.eq(build_batches()));
}

#[test]
fn a_row_stream_of_version_2_is_decoded() {
    let mut decoder = RowDecoder::new();
    let messages = parse_messages(include_bytes!("../fixtures/rows-2"));
    for (index, [base, view]) in build_views().array_windows().enumerate() {
        let rows = decoder
            .decode_piece(&list_rows(base), &messages[index])
            .unwrap();
        assert!(rows.iter().eq(list_rows(view)), "piece {index}");
    }
}

#[test]
#[ignore = "writes the fixtures for a new format version to target/tmp"]
fn write_fixtures() {
    let (mut entry_encoder, mut row_encoder) = (EntryEncoder::new(DATABASE), RowEncoder::new());
    let batches = Vec::from_iter(
        build_batches()
            .iter()
            .map(|runs| entry_encoder.encode_batch(runs)),
    );
    let encode_piece =
        |[base, view]: &[RowMap; 2]| row_encoder.encode_piece(&list_rows(base), &list_rows(view));
    let pieces = Vec::from_iter(build_views().array_windows().map(encode_piece));
    for (name, messages) in [("entries", batches), ("rows", pieces)] {
        std::fs::write(
            format!("{}/{name}", env!("CARGO_TARGET_TMPDIR")),
            encode(&messages),
        )
        .unwrap();
    }
}
