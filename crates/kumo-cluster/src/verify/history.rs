//! Checks a stream of history pages against the saved operations and a plain replay.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Context as _, bail, ensure};
use kumo_ledger::Ledger;
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_view::reference::Replay;
use kumo_view::{Context, Reason, Writer};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::operation::{Fingerprint, parse_recorded};
use super::saved::FingerprintsByLog;
use crate::client::Page;

#[derive(Deserialize)]
struct JsonItem<'a> {
    position: u64,
    log: LogId,
    index: u64,
    writer: String,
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
}

struct Operation {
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
        Ok(HistoryItem {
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
    replay: Replay<'static>,
    unseen: FingerprintsByLog,
    logs: HashMap<LogId, LogSummary>,
    length: u64,
    rules_version: u32,
}

impl HistoryChecker {
    /// `rules_version` must have been in force for the whole order.
    pub(super) fn new(saved: FingerprintsByLog, rules_version: u32) -> HistoryChecker {
        HistoryChecker {
            rules_version,
            replay: Replay::new(&Ledger),
            unseen: saved,
            logs: HashMap::new(),
            length: 0,
        }
    }

    pub(super) fn check_item(&mut self, item: HistoryItem) -> anyhow::Result<()> {
        let HistoryItem {
            position,
            id,
            writer,
            heads,
            operation,
        } = item;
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
        let saved = self
            .unseen
            .get_mut(&id.log)
            .and_then(|saved| saved.get_mut(id.index as usize)?.take());
        match saved {
            None => bail!("{id} of {writer} is in the order, but no node acknowledged it"),
            Some(saved) => ensure!(
                saved == operation.fingerprint,
                "{id} of {writer} differs from what was saved"
            ),
        }
        // The ledger identifies writers by name, and `hub-00` is the only admin of a launched cluster.
        let writer = Writer {
            is_admin: writer == "hub-00",
            ..Writer::new(PublicKey([0; 32]), writer, self.rules_version)
        };
        let context = Context::new(id, &writer);
        let outcome =
            self.replay
                .apply_operation(&context, &operation.bytes, operation.is_applied_by_writer);
        let (actual, expected) = (
            operation.reason.as_deref(),
            outcome.reason().map(Reason::name),
        );
        ensure!(
            actual == expected,
            "{id} has the rejection reason {actual:?}, but a plain replay gives {expected:?}"
        );
        Ok(())
    }

    /// Checks that the order had `length` entries, every saved operation among them, and that the
    /// replay has the rows of `view_hash`. Returns the logs and the replay.
    pub(super) fn finish(
        self,
        length: u64,
        view_hash: &str,
    ) -> anyhow::Result<(HashMap<LogId, LogSummary>, Replay<'static>)> {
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
        let replay_hash = self.replay.compute_digest().view_hash.to_string();
        ensure!(
            view_hash == replay_hash,
            "view_hash is {view_hash}, but a plain replay gives {replay_hash}"
        );
        Ok((self.logs, self.replay))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::verify::SavedOperations;

    const LOG: &str = "0123456789abcdef0123456789abcdef";

    /// Two operations that are both rejected by their writer, so that the view stays empty.
    fn create_items() -> Vec<Value> {
        let create_item = |index: u64| {
            json!({"position": index, "log": LOG, "index": index, "writer": "device-0000", "heads": [],
                "kind": "operation", "operation": {"type": "task.claim", "task": format!("task-{index}")},
                "writer_outcome": "rejected", "outcome": "rejected", "reason": "not_found"})
        };
        (0..2).map(create_item).collect()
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
        let mut checker = HistoryChecker::new(saved.copy_fingerprints(), 1);
        for item in parse_page(json!({"items": items}).to_string().as_bytes())? {
            checker.check_item(item)?;
        }
        Ok(checker.finish(items.len() as u64, view_hash)?.0.len())
    }

    #[test]
    fn correct_history_passes_and_each_fault_is_detected() {
        let empty_hash = Replay::new(&Ledger).compute_digest().view_hash.to_string();
        assert_eq!(check_history(|_| {}, &empty_hash).unwrap(), 1);
        assert!(
            check_history(|_| {}, "00")
                .unwrap_err()
                .to_string()
                .contains("view_hash")
        );
        type Fault = fn(&mut Vec<Value>);
        let faults: [(Fault, &str); 7] = [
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
