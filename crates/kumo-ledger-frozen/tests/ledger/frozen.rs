//! A released rules version never changes: its recorded bytes, outcomes and rows are pinned here.
//!
//! The expected checksums come from running this file in the release that introduced each version. It
//! therefore uses little of the API, and a change to the generator needs those releases.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use kumo_ledger_frozen::{Ledger, parse_operation};
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Application, Conflict, Context, RequestPart, Writer};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;

use crate::frozen_histories::{list_histories, run_steps};

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 500;
const WRITERS: [&str; 4] = ["admin", "ana", "bo", "removed"];
const NAMES: [&str; 4] = ["a", "b", "a~2", "0b9f6c1e-58a4-4f0e-9d57-3c2f8e7a1b60"];

#[derive(Clone)]
struct Entry {
    id: EntryId,
    bytes: Vec<u8>,
    writer_applied: bool,
}

struct OfflineWriter {
    replay: Replay<'static>,
    rules_version: u32,
    /// The operation of each entry of its log.
    operations: Vec<Value>,
    unmerged: Vec<Entry>,
}

struct History {
    random: ChaCha8Rng,
    writers: [OfflineWriter; WRITERS.len()],
    confirmed: Replay<'static>,
    rules_version: u32,
    final_rules_version: u32,
    has_removed_writer: bool,
}

#[derive(Default)]
struct Summary {
    checksum: Xxh3,
    outcomes: BTreeSet<&'static str>,
    applied_types: BTreeSet<String>,
}

fn build_writer(id: EntryId, rules_version: u32, has_removed_writer: bool) -> Writer {
    let name = WRITERS[usize::from(id.log.0[0])];
    Writer {
        is_admin: name == "admin",
        is_revoked: has_removed_writer && name == "removed",
        ..Writer::new(PublicKey::default(), name, rules_version)
    }
}

fn build_batch(operations: Vec<Value>) -> Value {
    let flatten_batch = |operation: Value| match operation["operations"].as_array() {
        Some(operations) => operations.clone(),
        None => vec![operation],
    };
    let operations: Value = operations.into_iter().flat_map(flatten_batch).collect();
    json!({"type": "batch", "operations": operations})
}

impl History {
    fn generate_operation(&mut self, writer_index: usize) -> Value {
        let (random, writer) = (&mut self.random, &self.writers[writer_index]);
        let [site, to] = [(); 2].map(|()| *["north", "south"].choose(random).unwrap());
        let lot = *["", "", "", "L1"].choose(random).unwrap();
        let [name, member] = [NAMES, WRITERS].map(|names| *names.choose(random).unwrap());
        let quantity = random.random_range(1..8_i64);
        let build_stock = |verb: &str, field: &str, amount: i64| json!({"type": format!("stock.{verb}"), "site": site, "item": "rice", "lot": lot, field: amount});
        let build_transfer = |operation_type: &str| json!({"type": operation_type, "from": site, "to": to, "item": "rice", "lot": lot, "quantity": quantity});
        let add_field = |mut operation: Value, field: &str, value: Value| {
            operation[field] = value;
            operation
        };
        let reservation = json!(format!("{name}{}", writer.operations.len() / 40));
        let operation = match random.random_range(0..34) {
            0..2 => build_stock("receive", "quantity", quantity),
            2..5 => build_stock("issue", "quantity", quantity),
            5..7 => build_transfer("stock.move"),
            7 => build_stock("adjust", "delta", 2 * quantity - 9),
            9 if writer.rules_version < 2 => build_stock("count", "counted", 4),
            8 => build_stock("count", "counted", 2 * quantity - 2),
            9 => add_field(build_stock("count", "counted", 4), "observed_quantity", json!(quantity)),
            10 => add_field(build_stock("reserve", "quantity", quantity), "reservation", reservation.clone()),
            11 => json!({"type": "stock.reserve", "reservation": reservation, "site": site, "item": "rice", "quantity": quantity, "holder": member}),
            12 => json!({"type": "stock.release", "reservation": reservation}),
            13..16 => add_field(build_transfer("handoff.offer"), "handoff", json!(name)),
            16 if writer.rules_version >= 2 => add_field(build_transfer("handoff.accept"), "handoff", json!(name)),
            16 | 17 => json!({"type": "handoff.accept", "handoff": name}),
            18 => json!({"type": "handoff.accept", "handoff": name, "quantity": quantity - 1}),
            19 => json!({"type": "handoff.cancel", "handoff": name, "note": "é", "operator": member}),
            20 => json!({"type": "task.create", "task": name, "site": site, "title": lot}),
            21 => json!({"type": "task.claim", "task": name}),
            22 => json!({"type": "task.release", "task": name}),
            23 => json!({"type": "task.handoff", "task": name, "to": member}),
            24 => json!({"type": "task.complete", "task": name}),
            25 => json!({"type": "kv.put", "key": name, "value": quantity % 2}),
            26 => json!({"type": "kv.delete", "key": name}),
            27 => json!({"type": "kv.transact", "conditions": [{"key": name, "equals": 1.0}], "mutations": [
                {"key": name, "add": quantity}, {"key": "a", "put": ["é"]}, {"key": "b", "delete": true}]}),
            28 => {
                let key = format!("import/{site}/{lot}/{}", writer.operations.len() / 40);
                build_batch(vec![
                    json!({"type": "kv.transact", "conditions": [{"key": key, "absent": true}], "mutations": [{"key": key, "put": quantity % 2 + 1}]}),
                    build_stock("receive", "quantity", quantity % 2 + 1),
                ])
            }
            29 if lot == "L1" && quantity == 1 => build_stock("receive", "quantity", (1 << 53) - 9),
            29 if lot == "L1" && quantity == 2 => build_batch(Vec::from_iter((0..260).map(|index| {
                json!({"type": "stock.receive", "site": site, "item": index.to_string(), "quantity": 1})
            }))),
            29 => json!({"type": "stock.count", "site": site, "item": (252 + quantity).to_string(), "counted": 1}),
            _ => return self.generate_decision(writer_index, build_stock("adjust", "delta", quantity)),
        };
        let withdrawal_types = ["stock.issue", "stock.move", "handoff.offer"].map(Value::from);
        match withdrawal_types.contains(&operation["type"]) && random.random_bool(0.3) {
            true => add_field(operation, "reservation", reservation),
            false => operation,
        }
    }

    fn generate_decision(&mut self, writer_index: usize, adjustment: Value) -> Value {
        let (writer, mut ids) = (&self.writers[writer_index], Vec::new());
        Conflict::scan(&writer.replay, None, |conflict| {
            ids.push(conflict.id);
            ControlFlow::Continue(())
        })
        .unwrap();
        // The release that introduced version 2 differs from 0.1.0 on `conflict.resolve` under version 1.
        let is_pinned = self.rules_version == self.final_rules_version;
        let Some(&id) = ids.choose(&mut self.random).filter(|_| is_pinned) else {
            return adjustment;
        };
        let original = self.writers[usize::from(id.log.0[0])].operations[id.index as usize].clone();
        let resolution = json!({"type": "conflict.resolve", "id": id.to_string()});
        match self.random.random_range(0..6) {
            0..3 if writer.rules_version >= 2 => {
                json!({"type": "conflict.correct", "id": id.to_string()})
            }
            3 => build_batch(vec![resolution, adjustment, original]),
            4 => build_batch(vec![original, resolution]),
            _ => resolution,
        }
    }

    fn write_entry(&mut self, writer_index: usize, summary: &mut Summary) {
        let operation = match self.random.random_range(0..8) {
            0 => build_batch(Vec::from(
                [(); 2].map(|()| self.generate_operation(writer_index)),
            )),
            _ => self.generate_operation(writer_index),
        };
        let (random, author) = (&mut self.random, &mut self.writers[writer_index]);
        let id = EntryId {
            log: LogId([writer_index as u8; 16]),
            index: author.operations.len() as u64,
        };
        let writer = &build_writer(id, author.rules_version, false);
        let context = Context::new(id, writer);
        let bytes = parse_operation(operation.to_string().as_bytes()).unwrap();
        // Few keys, so that some writes are duplicates.
        let request = (author.rules_version >= 3 && random.random_bool(0.2)).then(|| RequestPart {
            request_hash: [writer_index as u8; 16],
            index: random.random_range(0..200),
        });
        let bytes = request
            .and_then(|request| Ledger.attach_request(&bytes, request, writer))
            .unwrap_or(bytes);
        let mut bytes = author.replay.prepare_operation(&context, &bytes);
        summary.checksum.update(&bytes);
        let writer_applied = author
            .replay
            .apply_operation(&context, &bytes, false)
            .is_applied();
        let offset = random.random_range(0..bytes.len() as u32) as usize;
        match random.random_range(0..80) {
            0 => bytes.truncate(offset),
            1 => bytes[offset] = random.random(),
            2 => bytes.extend(
                [random.random_range(0x30..0x50), 1, 0]
                    .iter()
                    .take(2 + offset % 2),
            ),
            _ => {}
        }
        if writer_applied || random.random_bool(0.3) {
            author.operations.push(operation);
            author.unmerged.push(Entry {
                id,
                bytes,
                writer_applied,
            });
        }
    }

    fn merge_entries(&mut self, writer_index: usize, summary: &mut Summary) {
        let author = &mut self.writers[writer_index];
        for Entry {
            id,
            bytes,
            writer_applied,
        } in author.unmerged.drain(..)
        {
            let writer = &build_writer(id, self.rules_version, self.has_removed_writer);
            let outcome =
                self.confirmed
                    .apply_operation(&Context::new(id, writer), &bytes, writer_applied);
            if outcome.is_applied() {
                summary
                    .applied_types
                    .insert(author.operations[id.index as usize]["type"].to_string());
            }
            let outcome = outcome.reason().map_or("applied", |reason| reason.name());
            summary.outcomes.insert(outcome);
            summary.checksum.update(outcome.as_bytes());
        }
        let view_hash = self.confirmed.compute_digest().view_hash;
        summary.checksum.update(view_hash.to_string().as_bytes());
        (author.replay, author.rules_version) = (self.confirmed.clone(), self.rules_version);
        // The writer also sees a peer's unconfirmed entries, which may get other outcomes later.
        for Entry {
            id,
            bytes,
            writer_applied,
        } in self
            .writers
            .choose(&mut self.random)
            .unwrap()
            .unmerged
            .clone()
        {
            let writer = &build_writer(id, self.rules_version, false);
            self.writers[writer_index].replay.apply_operation(
                &Context::new(id, writer),
                &bytes,
                writer_applied,
            );
        }
    }
}

/// Runs histories that start at `rules_version`, and are raised to `final_rules_version` after a third.
fn run_histories(rules_version: u32, final_rules_version: u32) -> Summary {
    let mut summary = Summary::default();
    for seed in 0..SEED_COUNT {
        let mut history = History {
            random: ChaCha8Rng::seed_from_u64(seed),
            writers: WRITERS.map(|_| OfflineWriter {
                replay: Replay::new(&Ledger),
                rules_version,
                operations: Vec::new(),
                unmerged: Vec::new(),
            }),
            confirmed: Replay::new(&Ledger),
            rules_version,
            final_rules_version,
            has_removed_writer: false,
        };
        for step in 0..STEP_COUNT {
            if step == STEP_COUNT / 3 {
                history.rules_version = final_rules_version;
            }
            history.has_removed_writer = step % 200 >= 120;
            let writer_index = history.random.random_range(0..WRITERS.len() as u32) as usize;
            match history.random.random_range(0..7) {
                0 => history.merge_entries(writer_index, &mut summary),
                _ => history.write_entry(writer_index, &mut summary),
            }
        }
    }
    // `applied`, `malformed`, `writer_revoked` and the 9 reasons of the ledger. Version 3 adds `duplicate`.
    assert_eq!(
        summary.outcomes.len(),
        12 + usize::from(final_rules_version >= 3),
        "{:?}",
        summary.outcomes
    );
    summary
}

#[test]
fn version_1_matches_release_0_1_0() {
    let summary = run_histories(1, 1);
    assert_eq!(summary.applied_types.len(), 20);
    assert_eq!(summary.checksum.digest(), 7112413796887528101);
}

#[test]
fn version_2_matches_release_0_2_0() {
    let summary = run_histories(2, 2);
    assert_eq!(summary.applied_types.len(), 21);
    assert_eq!(summary.checksum.digest(), 15015196630539887820);
}

#[test]
fn raise_from_version_1_to_2_matches_release_0_2_0() {
    assert_eq!(run_histories(1, 2).checksum.digest(), 15295807142408711203);
}

#[test]
fn version_3_and_the_raises_to_it_match_their_checksums() {
    let format_line = |rules_version| {
        let summary = run_histories(rules_version, 3);
        assert_eq!(summary.applied_types.len(), 21);
        format!(
            "from version {rules_version}: {}\n",
            summary.checksum.digest()
        )
    };
    let actual = [1, 2, 3].map(format_line).concat();
    let expected = include_str!("frozen_version_3.txt");
    assert_eq!(
        Vec::from_iter(actual.lines()),
        Vec::from_iter(expected.lines())
    );
}

#[test]
fn version_4_and_the_raises_to_it_match_their_checksums() {
    let lines = [1, 2, 3, 4].map(|rules_version| {
        let summary = run_histories(rules_version, 4);
        assert_eq!(summary.applied_types.len(), 21);
        format!(
            "from version {rules_version}: {}",
            summary.checksum.digest()
        )
    });
    assert_eq!(
        lines[..],
        Vec::from_iter(include_str!("frozen_version_4.txt").lines())
    );
}

#[test]
fn each_change_of_version_4_matches_its_checksum() {
    let lines = list_histories()
        .into_iter()
        .map(|(name, first_version, steps)| {
            let checksum = run_steps(first_version, &steps).compute_history_checksum();
            format!("{name}: {checksum}")
        });
    assert_eq!(
        Vec::from_iter(lines),
        Vec::from_iter(include_str!("frozen_version_4_changes.txt").lines())
    );
}
