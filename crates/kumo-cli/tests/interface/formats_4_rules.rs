//! Rules version 6 gives the outcomes and rows that it gave in release 0.4.0.

use std::collections::BTreeSet;
use std::fs::File;

use kumo_ledger::{Ledger, format_operation};
use kumo_log::{PublicKey, Request, codec};
use kumo_view::reference::Replay;
use kumo_view::{Context, Periods, Raise, Writer};
use serde::Deserialize;

use crate::formats::get_fixture_path;

/// A tree of histories.
#[derive(Deserialize)]
struct Histories {
    writers: Vec<RecordedWriter>,
    /// In depth-first order: the depth, the step, and the low 16 bits of the hash of the rows after it.
    steps: Vec<(usize, Step, u16)>,
}

#[derive(Deserialize)]
struct RecordedWriter {
    key: PublicKey,
    name: String,
    is_admin: bool,
    is_confirmer: bool,
    is_revoked: bool,
    rules_version: u32,
    /// The arguments of [`Periods::from_starts`] and [`Periods::with_gap`].
    periods: Option<(Vec<u64>, u64)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    /// The rules version of an empty view.
    Start(u32),
    Entry(RecordedEntry),
    /// The fields of a [`Raise`].
    Raise(u32, u32, i64),
    /// A period starts for the writer with this index.
    Sweep(usize),
}

#[derive(Deserialize)]
struct RecordedEntry {
    writer_index: usize,
    id: String,
    timestamp_ms: i64,
    checkpoint_count: u64,
    may_be_duplicate: bool,
    is_applied_by_writer: bool,
    request: Option<Request>,
    operation_hex: String,
    outcome: String,
}

fn build_writer(recorded: &RecordedWriter) -> Writer {
    Writer {
        is_admin: recorded.is_admin,
        is_confirmer: recorded.is_confirmer,
        is_revoked: recorded.is_revoked,
        periods: (recorded.periods.clone()).map_or_else(Periods::default, |(starts, gap_end)| {
            Periods::from_starts(starts).with_gap(gap_end)
        }),
        ..Writer::new(recorded.key, &recorded.name, recorded.rules_version)
    }
}

/// Applies `entry`, and checks its outcome. Returns its operation as JSON.
fn replay_entry(replay: &mut Replay<'_>, entry: &RecordedEntry, writer: &Writer) -> String {
    let context = Context {
        timestamp_ms: entry.timestamp_ms,
        checkpoint_count: entry.checkpoint_count,
        may_be_duplicate: entry.may_be_duplicate,
        ..Context::new(entry.id.parse().unwrap(), writer)
    };
    let bytes = hex::decode(&entry.operation_hex).unwrap();
    let outcome = replay.apply_request(&context, entry.request, &bytes, entry.is_applied_by_writer);
    let json = format_operation(&bytes).get().to_owned();
    let outcome = outcome.reason().map_or("applied", |reason| reason.name());
    assert_eq!(outcome, entry.outcome, "the outcome of {json} has changed");
    json
}

#[test]
fn each_recorded_history_keeps_its_outcomes_and_rows() {
    let file = File::open(get_fixture_path("../format-4/histories.json.zst")).unwrap();
    let histories: Histories = serde_json::from_slice(&zstd::decode_all(file).unwrap()).unwrap();
    let writers = Vec::from_iter(histories.writers.iter().map(build_writer));
    let (mut ancestors, mut tables) = (vec![Replay::new(&Ledger)], BTreeSet::new());
    for (index, (depth, step, expected_hash)) in histories.steps.iter().enumerate() {
        ancestors.truncate(depth + 1);
        let (mut replay, mut json) = (ancestors[*depth].clone(), String::new());
        match *step {
            Step::Start(rules_version) => replay = replay.with_rules_version(rules_version),
            Step::Entry(ref entry) => {
                json = replay_entry(&mut replay, entry, &writers[entry.writer_index]);
            }
            Step::Raise(old_version, new_version, last_period) => replay.migrate_rows(Raise {
                old_version,
                new_version,
                last_period,
            }),
            Step::Sweep(writer_index) => replay.collect_garbage(&writers[writer_index]),
        }
        let hash = xxhash_rust::xxh3::xxh3_64(&codec::encode(replay.rows())) as u16;
        assert_eq!(hash, *expected_hash, "step {index} gives other rows {json}");
        tables.extend(replay.rows().keys().map(|key| key[0]));
        ancestors.push(replay);
    }
    for table in *b"BDEFGHIKLMOPQRSTUVXhklrst" {
        assert!(tables.contains(&table), "no row of {}", char::from(table));
    }
}
