//! Checks a stream of history pages against the saved operations and a plain replay.

use std::borrow::Cow;
use std::collections::{HashMap, VecDeque};

use anyhow::{Context as _, bail, ensure};
use kumo_log::{EntryId, LogId, Request};
use kumo_view::Reason;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::Verification;
use super::model::{AutomaticOperation, Model, OperationEntry};
use super::operation::{Fingerprint, parse_recorded};
use super::saved::FingerprintsByLog;
use crate::client::{Digest, Page};

#[derive(Deserialize)]
struct JsonItem<'a> {
    position: u64,
    log: LogId,
    index: u64,
    writer: String,
    timestamp_ms: i64,
    checkpoint_count: u64,
    request: Option<Request>,
    heads: Vec<(LogId, u64)>,
    #[serde(borrow)]
    kind: Cow<'a, str>,
    #[serde(borrow)]
    operation: Option<&'a RawValue>,
    writer_outcome: Option<&'a str>,
    outcome: Option<&'a str>,
    reason: Option<String>,
}

/// One entry of the order.
pub(super) struct HistoryItem {
    position: u64,
    id: EntryId,
    writer: String,
    heads: Vec<(LogId, u64)>,
    operation: Option<Operation>,
    /// Those of an applied membership entry.
    changes: Vec<Value>,
}

struct Operation {
    timestamp_ms: i64,
    checkpoint_count: u64,
    request: Option<Request>,
    bytes: Vec<u8>,
    fingerprint: Fingerprint,
    is_applied_by_writer: bool,
    /// `None` if the node reports the operation as applied.
    reason: Option<String>,
}

/// Parses a body of `GET /v1/history`. Pages can be parsed in parallel.
pub(super) fn parse_page(body: &[u8]) -> anyhow::Result<Vec<HistoryItem>> {
    let page: Page<JsonItem<'_>> =
        serde_json::from_slice(body).context("cannot parse a history page")?;
    let convert = |item: JsonItem<'_>| {
        let operation = match item.operation.filter(|_| item.kind == "operation") {
            Some(json) => {
                let (bytes, fingerprint) = parse_recorded(&item.writer, json.get())?;
                Some(Operation {
                    timestamp_ms: item.timestamp_ms,
                    checkpoint_count: item.checkpoint_count,
                    request: item.request,
                    fingerprint,
                    bytes,
                    is_applied_by_writer: item.writer_outcome == Some("applied"),
                    reason: (item.outcome != Some("applied"))
                        .then(|| item.reason.unwrap_or_default()),
                })
            }
            None => None,
        };
        let id = EntryId {
            log: item.log,
            index: item.index,
        };
        let changes = match (item.operation, &*item.kind, item.outcome) {
            (Some(json), "membership", Some("applied")) => serde_json::from_value(
                serde_json::from_str::<Value>(json.get())?["changes"].take(),
            )?,
            _ => Vec::new(),
        };
        Ok(HistoryItem {
            changes,
            position: item.position,
            id,
            writer: item.writer,
            heads: item.heads,
            operation,
        })
    };
    page.items.into_iter().map(convert).collect()
}

/// Counts of one log's entries in the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogSummary {
    /// All entries.
    pub length: u64,
    /// Rejected operations.
    pub rejected_count: u64,
    /// Heads, summed over the entries.
    pub head_count: u64,
}

/// Consumes the order from position 0 on. Its memory is the view plus 8 bytes per saved operation.
pub(super) struct HistoryChecker {
    model: Model,
    unseen: FingerprintsByLog,
    logs: HashMap<LogId, LogSummary>,
    length: u64,
    /// The confirmed lengths of the checkpoints that have not ended.
    checkpoint_lengths: VecDeque<u64>,
    /// The membership changes of the current checkpoint.
    changes: Vec<Value>,
    reconciled_line_count: usize,
    reconciled_length: u64,
}

impl HistoryChecker {
    pub(super) fn new(
        saved: FingerprintsByLog,
        model: Model,
        checkpoint_lengths: VecDeque<u64>,
    ) -> HistoryChecker {
        HistoryChecker {
            model,
            unseen: saved,
            logs: HashMap::new(),
            length: 0,
            checkpoint_lengths,
            changes: Vec::new(),
            reconciled_line_count: 0,
            reconciled_length: 0,
        }
    }

    pub(super) fn check_item(&mut self, item: HistoryItem) -> anyhow::Result<()> {
        self.finish_checkpoints();
        let HistoryItem {
            position,
            id,
            writer,
            heads,
            operation,
            changes,
        } = item;
        self.changes.extend(changes);
        ensure!(
            position == self.length,
            "history has position {position}; expected {}",
            self.length
        );
        self.length += 1;
        for &(log, length) in &heads {
            let emitted_length = self.logs.get(&log).map_or(0, |summary| summary.length);
            ensure!(
                length <= emitted_length,
                "{id} is ordered before its head {log} of length {length}"
            );
        }
        let summary = self.logs.entry(id.log).or_default();
        ensure!(
            id.index == summary.length,
            "{id} is at position {position}; expected index {}",
            summary.length
        );
        summary.length += 1;
        summary.head_count += heads.len() as u64;
        let Some(operation) = operation else {
            return Ok(());
        };
        summary.rejected_count += u64::from(operation.reason.is_some());
        self.check_operation(id, &writer, operation)
    }

    fn check_operation(
        &mut self,
        id: EntryId,
        writer: &str,
        operation: Operation,
    ) -> anyhow::Result<()> {
        let saved = self
            .unseen
            .get_mut(&id.log)
            .and_then(|saved| saved.get_mut(id.index as usize)?.take());
        match saved {
            None => match AutomaticOperation::classify_entry(
                writer,
                operation.request,
                &operation.bytes,
            ) {
                Some(AutomaticOperation::Reconcile { line_count }) => {
                    self.reconciled_line_count += line_count;
                    self.reconciled_length = self.length;
                }
                Some(AutomaticOperation::CountCorrection) => self.reconciled_length = self.length,
                Some(_) => {}
                None => bail!("{id} of {writer} is in the order, but no node acknowledged it"),
            },
            Some(saved) => ensure!(
                saved == operation.fingerprint,
                "{id} of {writer} differs from what was saved"
            ),
        }
        let entry = OperationEntry {
            id,
            writer,
            timestamp_ms: operation.timestamp_ms,
            checkpoint_count: operation.checkpoint_count,
            request: operation.request,
            bytes: &operation.bytes,
            is_applied_by_writer: operation.is_applied_by_writer,
        };
        let outcome = self.model.apply_operation(&entry, false);
        let (actual, expected) = (
            operation.reason.as_deref(),
            outcome.reason().map(Reason::name),
        );
        ensure!(
            actual == expected,
            "{id} has the rejection reason {actual:?}, but a plain replay gives {expected:?}"
        );
        ensure!(
            outcome.reason() != Some(Reason::DUPLICATE),
            "{id} is a duplicate, but its key was used once"
        );
        Ok(())
    }

    fn finish_checkpoints(&mut self) {
        while let Some(length) = self
            .checkpoint_lengths
            .pop_front_if(|length| *length == self.length)
        {
            self.model.finish_checkpoint(length, self.changes.drain(..));
        }
    }

    /// Checks that the order had the length of `digest` and every saved operation, and that the replay has its rows.
    pub(super) fn finish(mut self, digest: Digest) -> anyhow::Result<Verification> {
        let Digest {
            length,
            ref view_hash,
            ..
        } = digest;
        self.finish_checkpoints();
        ensure!(
            self.length == length,
            "history has {} entries; expected {length}",
            self.length
        );
        for (log, fingerprints) in &self.unseen {
            if let Some(index) = fingerprints.iter().position(Option::is_some) {
                bail!("the saved operation {log}:{index} is not in the order");
            }
        }
        let replay_hash = format_replay_hash(&self.model.replay);
        ensure!(
            *view_hash == replay_hash,
            "view_hash is {view_hash}, but a plain replay gives {replay_hash}"
        );
        Ok(Verification {
            digest,
            row_count: self.model.replay.rows().len(),
            replay: self.model.replay,
            periods: self.model.periods,
            logs: self.logs,
            reconciled_line_count: self.reconciled_line_count,
            reconciled_length: self.reconciled_length,
        })
    }
}

/// The `view_hash` of a node with the rows of `replay`.
pub(crate) fn format_replay_hash(replay: &kumo_view::reference::Replay<'_>) -> String {
    let hash_rows = || kumo_view::Digest::compute_rows_hash(replay);
    kumo_ledger::format_view_hash(replay, replay.compute_digest(), hash_rows)
        .expect("the rows are in memory")
}

#[cfg(test)]
mod tests {
    use kumo_ledger::Ledger;
    use kumo_view::reference::Replay;
    use serde_json::json;

    use super::*;
    use crate::verify::SavedOperations;

    const LOG: &str = "0123456789abcdef0123456789abcdef";

    /// Two operations that are both rejected by their writer, so that the view stays empty.
    fn create_items() -> Vec<Value> {
        let create_item = |index: u64| {
            json!({"position": index, "log": LOG, "index": index, "writer": "device-0000", "heads": [],
                "timestamp_ms": 0, "checkpoint_count": 0,
                "kind": "operation", "operation": {"type": "task.claim", "task": format!("task-{index}")},
                "writer_outcome": "rejected", "outcome": "rejected", "reason": "not_found"})
        };
        (0..2).map(create_item).collect()
    }

    fn append_unsent(items: &mut Vec<Value>, operation: Value) {
        let mut item = items[0].clone();
        (item["position"], item["index"], item["operation"]) = (json!(2), json!(2), operation);
        items.push(item);
    }

    fn check_history(
        change: impl FnOnce(&mut Vec<Value>),
        view_hash: &str,
    ) -> anyhow::Result<usize> {
        let (saved, mut items) = (SavedOperations::default(), create_items());
        for (index, item) in items.iter().enumerate() {
            saved.record(
                "device-0000",
                &format!("{LOG}:{index}"),
                &item["operation"].to_string(),
            )?;
        }
        change(&mut items);
        let member = kumo_chain::Member {
            name: "device-0000".into(),
            key: kumo_log::PublicKey([0; 32]),
            roles: [kumo_chain::Role::Writer].into(),
        };
        let mut checker = HistoryChecker::new(
            saved.copy_fingerprints(),
            Model::new([member], 1, u64::MAX),
            VecDeque::new(),
        );
        for item in parse_page(json!({"items": items}).to_string().as_bytes())? {
            checker.check_item(item)?;
        }
        let digest = Digest {
            confirmed_length: 0,
            length: items.len() as u64,
            order_hash: String::new(),
            view_hash: view_hash.into(),
            heads_hash: String::new(),
        };
        Ok(checker.finish(digest)?.logs.len())
    }

    #[test]
    fn correct_history_passes_and_each_fault_is_detected() {
        let empty_hash = format_replay_hash(&Replay::new(&Ledger).with_rules_version(1));
        assert_eq!(check_history(|_| {}, &empty_hash).unwrap(), 1);
        assert!(
            check_history(|_| {}, "00")
                .unwrap_err()
                .to_string()
                .contains("view_hash")
        );
        type Fault = fn(&mut Vec<Value>);
        let faults: [(Fault, &str); 9] = [
            (
                |items| append_unsent(items, json!({"type": "task.claim", "task": "a"})),
                "no node acknowledged",
            ),
            (
                |items| {
                    let line = json!({"site": "a", "item": "b", "delta": 1, "counts": 0, "flags": 0, "needs_recount": false});
                    append_unsent(
                        items,
                        json!({"type": "stock.reconcile", "period": 0, "lines": [line]}),
                    );
                },
                "no node acknowledged",
            ),
            (|items| items.truncate(1), "not in the order"),
            (|items| items[1]["index"] = json!(0), "expected index 1"),
            (
                |items| items[1]["log"] = json!("f".repeat(32)),
                "expected index 0",
            ),
            (
                |items| items[1]["operation"]["task"] = json!("other"),
                "differs",
            ),
            (|items| items[1]["writer"] = json!("hub-00"), "differs"),
            (
                |items| items[0]["heads"] = json!([[LOG, 2]]),
                "before its head",
            ),
            (
                |items| items[0]["outcome"] = json!("applied"),
                "plain replay",
            ),
        ];
        for (fault, expected) in faults {
            let message = check_history(fault, &empty_hash).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
