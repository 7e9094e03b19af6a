//! The record of every operation that a node acknowledged.

use std::collections::{HashMap, VecDeque};
use std::future::ready;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kumo_log::{EntryId, LogId};
use parking_lot::Mutex;
use serde::Deserialize;

use super::operation::{Fingerprint, fingerprint_written};
use crate::client::{KeyKind, MAX_PAGE_SIZE, NodeClient};
use crate::workload::{OperationLines, is_relative_reversal, resolve_reversal};

/// A batch ends at this size, so that large values stay below the API's limit on a body.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Without a limit, writers get millions of entries ahead of the hubs. See `journal/testing/aging-benchmark.md`.
const MAX_UNCONFIRMED_BATCHES: usize = 3;

pub(crate) type FingerprintsByLog = HashMap<LogId, Vec<Option<Fingerprint>>>;

/// The saved operations, as 8 bytes each. Clones share the record.
#[derive(Clone, Default)]
pub struct SavedOperations {
    /// The keys of the writes.
    pub keys: KeyKind,
    logs: Arc<Mutex<FingerprintsByLog>>,
}

#[derive(Deserialize)]
struct ShortReceipt {
    id: String,
}

impl SavedOperations {
    /// Starts an empty record, whose writes have `keys`.
    pub fn new(keys: KeyKind) -> Self {
        Self {
            keys,
            ..Self::default()
        }
    }

    /// Records that the node `writer` saved the JSON `operation` under `id`.
    pub fn record(&self, writer: &str, id: &str, operation: &str) -> anyhow::Result<EntryId> {
        self.record_entry(writer, id.parse()?, operation)
    }

    /// Like [`Self::record`], with a parsed `id`.
    pub fn record_entry(
        &self,
        writer: &str,
        id: EntryId,
        operation: &str,
    ) -> anyhow::Result<EntryId> {
        let fingerprint = fingerprint_written(writer, operation)?;
        let (mut logs, index) = (self.logs.lock(), usize::try_from(id.index)?);
        let fingerprints = logs.entry(id.log).or_default();
        fingerprints.resize(fingerprints.len().max(index + 1), None);
        ensure!(
            fingerprints[index].replace(fingerprint).is_none(),
            "{writer} gave the id {id} to two operations"
        );
        Ok(id)
    }

    /// Saves `operations` at `client` in one request, records them, and returns their ids.
    pub async fn write_batch(
        &self,
        client: &NodeClient,
        operations: Vec<String>,
    ) -> anyhow::Result<Vec<EntryId>> {
        if operations.is_empty() {
            return Ok(Vec::new());
        }
        let receipts: Vec<ShortReceipt> = client.write_batch(&operations, self.keys).await?;
        let (writer, saved) = (client.get_name().to_owned(), self.clone());
        let (receipt_count, line_count) = (receipts.len(), operations.len());
        ensure!(
            receipt_count == line_count,
            "{writer} sent {receipt_count} receipts for {line_count} operations"
        );
        let record_all = move || {
            let pairs = receipts.iter().zip(&operations);
            pairs
                .map(|(receipt, operation)| saved.record(&writer, &receipt.id, operation))
                .collect()
        };
        if line_count == 1 {
            record_all()
        } else {
            tokio::task::spawn_blocking(record_all).await?
        }
    }

    /// Saves all of `lines` at `client` in large batches, and waits until they are confirmed there.
    /// Returns their number.
    pub async fn write_confirmed(
        &self,
        client: &NodeClient,
        lines: OperationLines,
    ) -> anyhow::Result<u64> {
        self.write_confirmed_in_requests(client, lines, MAX_PAGE_SIZE, || ready(Ok(())))
            .await
    }

    /// Like [`Self::write_confirmed`], with up to `batch_length` lines in a request. It awaits `prepare_request` before each.
    pub async fn write_confirmed_in_requests<F: Future<Output = anyhow::Result<()>>>(
        &self,
        client: &NodeClient,
        lines: OperationLines,
        batch_length: usize,
        prepare_request: impl Fn() -> F,
    ) -> anyhow::Result<u64> {
        let max_unconfirmed_batches = MAX_UNCONFIRMED_BATCHES * MAX_PAGE_SIZE / batch_length;
        let (operation_count, last_id) = self
            .write_requests(
                client,
                lines,
                batch_length,
                max_unconfirmed_batches,
                prepare_request,
            )
            .await?;
        if let Some(id) = last_id {
            client.wait_for_confirmation(&id.to_string()).await?;
        }
        Ok(operation_count)
    }

    /// Saves all of `lines` at `client` in large batches. Returns their number and the last id. A reversal needs its
    /// target's id, so it moves to the next request.
    pub async fn write_lines(
        &self,
        client: &NodeClient,
        lines: OperationLines,
        max_unconfirmed_batches: usize,
    ) -> anyhow::Result<(u64, Option<EntryId>)> {
        self.write_requests(
            client,
            lines,
            MAX_PAGE_SIZE,
            max_unconfirmed_batches,
            || ready(Ok(())),
        )
        .await
    }

    async fn write_requests<F: Future<Output = anyhow::Result<()>>>(
        &self,
        client: &NodeClient,
        mut lines: OperationLines,
        batch_length: usize,
        max_unconfirmed_batches: usize,
        prepare_request: impl Fn() -> F,
    ) -> anyhow::Result<(u64, Option<EntryId>)> {
        let (sender, mut batches) = tokio::sync::mpsc::channel(1);
        let reader = tokio::task::spawn_blocking(move || {
            while let Some(batch) = read_batch(&mut lines, batch_length)?
                && sender.blocking_send(batch).is_ok()
            {}
            anyhow::Ok(())
        });
        let (mut operation_count, mut previous_id, mut last_id) = (0, None, None);
        let mut unconfirmed_ids = VecDeque::<EntryId>::new();
        while let Some(batch) = batches.recv().await {
            if unconfirmed_ids.len() >= max_unconfirmed_batches
                && let Some(id) = unconfirmed_ids.pop_front()
            {
                client.wait_for_confirmation(&id.to_string()).await?;
            }
            prepare_request().await?;
            operation_count += batch.len() as u64;
            let (mut operations, mut reversals) = (Vec::new(), Vec::new());
            for line in batch {
                match is_relative_reversal(&line) {
                    true => reversals.push((operations.len(), line)),
                    false => operations.push(line),
                }
            }
            let ids = self.write_batch(client, operations).await?;
            let find_previous_id = |index: usize| ids[..index].last().copied().or(previous_id);
            let reversals = (reversals.iter())
                .map(|(index, line)| resolve_reversal(line, find_previous_id(*index)))
                .collect::<anyhow::Result<_>>()?;
            previous_id = find_previous_id(ids.len());
            last_id = self
                .write_batch(client, reversals)
                .await?
                .pop()
                .or(previous_id);
            unconfirmed_ids.extend(last_id);
        }
        reader.await??;
        Ok((operation_count, last_id))
    }

    /// Returns a record that later writes do not change.
    pub fn copy_record(&self) -> SavedOperations {
        SavedOperations {
            keys: self.keys,
            logs: Arc::new(Mutex::new(self.copy_fingerprints())),
        }
    }

    /// Like [`Self::copy_record`], for the logs for which `is_selected` holds.
    pub fn copy_logs(&self, is_selected: impl Fn(&LogId) -> bool) -> SavedOperations {
        let copy = self.copy_record();
        copy.logs.lock().retain(|log, _| is_selected(log));
        copy
    }

    /// Empties the record, and returns its content.
    pub(crate) fn take_fingerprints(&self) -> FingerprintsByLog {
        std::mem::take(&mut self.logs.lock())
    }

    /// Adds the logs that another process has recorded.
    pub(crate) fn add_fingerprints(&self, logs: FingerprintsByLog) {
        self.logs.lock().extend(logs);
    }

    pub(super) fn copy_fingerprints(&self) -> FingerprintsByLog {
        self.logs.lock().clone()
    }
}

/// Takes up to `max_line_count` lines that fit into one request. Returns `None` at the end.
pub fn read_batch(
    lines: &mut OperationLines,
    max_line_count: usize,
) -> anyhow::Result<Option<Vec<String>>> {
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    while batch.len() < max_line_count && byte_count < MAX_BATCH_BYTES {
        let Some(line) = lines.next() else { break };
        let line = line.context("cannot read the workload")?;
        byte_count += line.len();
        batch.push(line);
    }
    Ok((!batch.is_empty()).then_some(batch))
}
