//! Builds a run from the view's [execution traces](ExecutionTrace), without executing an entry or reading a view's row.
//!
//! The result has the same postings as that of a replay. See `journal/ledger/execution-traces.md`.

use std::io::Write;
use std::ops::Range;

use kumo_ledger_frozen::formats::Prefix;
use kumo_log::codec;
use kumo_view::{
    Context, ExecutionTrace, KeyList, OrderedEntry, Reason, TraceRecord, Transaction, ViewError,
};

use super::batch::{encode_log_key, select_rows};
use super::extraction::copy_conflict_rows;
use super::reader::visit_newest_rows;
use super::replay::{ExecutedEntry, MAX_POSTING_BYTES, Replay, decode_posted_operations};
use super::replay_rows::{LOG_TABLE, ReplayRows};
use super::run::{RunWriter, convert_io_error};
use super::{Header, PostingIndex, Section};
use crate::operation::{Action, Operation, decode_operations, visit_entry};
use crate::{Executor, FIRST_PERIOD_RULES_VERSION, StockEffect, tag};

/// Consecutive traces get a run of their own if they have this many times the entries of the shortest run.
const MIN_LENGTH_FACTOR: u64 = 4;
/// A run ends after the trace that takes its traces, or its deferred operations, past this size.
const MAX_INPUT_BYTES: usize = 12 << 20;
/// A run cannot end within a trace. If its postings exceed this size, its entries are replayed instead.
const MAX_TRACED_POSTING_BYTES: usize = 2 * MAX_POSTING_BYTES;

/// The `details` of a [`TraceRecord`]: the effects, and the conflict rows of an [`ExecutedEntry`].
type TraceDetails = (Vec<StockEffect>, Vec<(usize, Vec<u8>)>);

/// Whether the postings of the applied entry `bytes` may depend on rows.
#[inline]
pub(crate) fn needs_trace(bytes: &[u8]) -> bool {
    !matches!(
        bytes.first(),
        Some(
            tag::STOCK_RECEIVE..=tag::STOCK_ADJUST
            | tag::TASK_CREATE..=tag::TASK_HANDOFF
            | &tag::KV_PUT
            | &tag::KV_DELETE,
        )
    )
}

/// Executes the entry `bytes`, and appends to `details` what its postings need of the rows.
pub(crate) fn apply_traced(
    bytes: &[u8],
    context: &Context<'_>,
    transaction: &mut dyn Transaction,
    details: &mut Vec<u8>,
) -> Result<(), Reason> {
    let (mut effects, mut conflict_rows) = (Vec::new(), Vec::new());
    let is_movement = matches!(
        bytes.first(),
        Some(&(tag::HANDOFF_OFFER | tag::SHIPMENT_DISPATCH | tag::SHIPMENT_RECEIVE))
    );
    if !is_movement
        && !matches!(
            bytes.first(),
            Some(&(tag::STOCK_COUNT | tag::HANDOFF_ACCEPT))
        )
    {
        let operations = decode_operations(bytes).unwrap_or_default();
        conflict_rows = copy_conflict_rows(transaction, &operations);
    }
    let mut executor = Executor::new(bytes, context, transaction);
    executor.effects = Some(&mut effects);
    executor.apply_entry()?;
    effects.retain(|effect| !is_movement || effect.is_remainder);
    if !effects.is_empty() || !conflict_rows.is_empty() {
        postcard::to_extend(&(effects, conflict_rows), details)
            .expect("a vector accepts every write");
    }
    Ok(())
}

fn decode_details(details: &[u8]) -> Result<TraceDetails, ViewError> {
    Ok(match details {
        [] => TraceDetails::default(),
        _ => codec::decode("trace details", details)?,
    })
}

/// An entry whose postings may use the history of a row.
struct DeferredEntry {
    /// Its `operation` is empty.
    entry: OrderedEntry<'static>,
    header: Header,
    is_conflict: bool,
}

/// Posts most movements at once, and the other entries after one sorted read of their rows' histories.
struct TraceReader<'a> {
    replay: Replay<'a>,
    keys: &'a Range<Vec<u8>>,
    deferred: Vec<DeferredEntry>,
    /// The operation and the trace's details of each of `deferred`.
    operations: KeyList,
    details: KeyList,
    /// The size of `operations`, and of the traces.
    byte_count: usize,
    /// Set if the entries must be replayed instead.
    is_refused: bool,
}

impl PostingIndex<'_> {
    /// Returns the first positions after the last run that consecutive traces have, and that are worth a run.
    pub(super) fn find_traced_positions(&self) -> Option<Range<u64>> {
        if self.base.is_some() || self.keys != super::encode_key_range(&[]) {
            return None;
        }
        let start = self.indexed_length();
        let traces = self.history.list_traces(start..self.end);
        (traces.chunk_by(|first, second| first.end == second.start))
            .map(|group| group[0].start..group[group.len() - 1].end)
            .find(|positions| {
                positions.end - positions.start >= MIN_LENGTH_FACTOR * self.lengths.min_stored
                    || *positions == (start..self.end)
            })
    }

    /// Writes a run that starts with the traced `positions`, and returns its own. Writes nothing if they need a replay.
    pub(super) fn write_traced_run(
        &self,
        positions: Range<u64>,
        output: &mut dyn Write,
    ) -> Result<Option<Range<u64>>, ViewError> {
        let base = self.create_row_reader(None);
        let mut rows = ReplayRows::new(&base, &self.keys);
        rows.has_only_own_tables = true;
        let log_keys = Section::Rows.encode_range(&(vec![LOG_TABLE]..vec![LOG_TABLE + 1]));
        visit_newest_rows(self.iter_row_runs(), &log_keys, &mut |key, value| {
            rows.insert_loaded_row(&key[1..], value.get(1..));
            Ok(true)
        })?;
        let max_end = (positions.end).min(positions.start + self.lengths.max_batch);
        let mut reader = TraceReader {
            replay: Replay::new(self, rows, 2 * (max_end - positions.start) as usize),
            keys: &self.keys,
            deferred: Vec::new(),
            operations: KeyList::default(),
            details: KeyList::default(),
            byte_count: 0,
            is_refused: false,
        };
        let (mut traces, mut end) = (Vec::new(), positions.start);
        while end < max_end
            && reader.byte_count <= MAX_INPUT_BYTES
            && reader.replay.postings.count_body_bytes() <= MAX_POSTING_BYTES
            && let Some(trace) = self.history.load_trace(end)
            // A run of that length must have totals.
            && trace.positions().end - positions.start < self.lengths.summarized
        {
            let mut records = trace.iter_records();
            let mut next_record = records.next().transpose()?;
            self.history
                .visit_entries(trace.positions(), &mut |entry| {
                    let record = next_record.take_if(|record| record.position == entry.position);
                    if record.is_some() {
                        next_record = records.next().transpose()?;
                    }
                    reader.read_entry(entry, record.unwrap_or_default())
                })?;
            drop(records);
            if reader.is_refused {
                return Ok(None);
            }
            reader.byte_count += trace.memory_bytes();
            end = trace.positions().end;
            traces.push(trace);
        }
        if traces.is_empty() || !reader.post_deferred_entries()? {
            return Ok(None);
        }
        let mut writer = RunWriter::new(output, positions.start..end)?;
        reader.replay.write_records(&mut writer, &traces)?;
        writer.write_footer().map_err(convert_io_error)?;
        Ok(Some(positions.start..end))
    }
}

impl TraceReader<'_> {
    fn read_entry(
        &mut self,
        entry: &OrderedEntry<'_>,
        record: TraceRecord<'_>,
    ) -> Result<(), ViewError> {
        let (replay, bytes) = (&mut self.replay, entry.operation);
        self.is_refused |= entry.rules_version < FIRST_PERIOD_RULES_VERSION
            || replay.postings.count_body_bytes() > MAX_TRACED_POSTING_BYTES;
        if self.is_refused {
            return Ok(());
        }
        let is_applied = entry.outcome.is_applied();
        let is_relevant = select_rows(bytes, !is_applied, self.keys, &mut replay.rows);
        let evidence = crate::reconcile::read_evidence(bytes);
        if !is_relevant && evidence.is_none() {
            return Ok(());
        }
        let log_row = replay.rows.insert_key(&encode_log_key(entry));
        replay.start_entry(entry, log_row, evidence)?;
        replay.entry_timestamps.push((entry.id, entry.timestamp_ms));
        if !is_relevant {
            return Ok(());
        }
        let mut result = None;
        // An applied entry is well formed, and has one operation unless it is a batch.
        if is_applied && bytes.first() != Some(&tag::BATCH) && !Prefix::is_next(bytes) {
            let _ = visit_entry::<false>(entry.rules_version, bytes, |operation| {
                if let Action::Move(movement) = &operation.action
                    && (movement.postings()).all(|posting| posting.delta == posting.nominal_delta)
                {
                    let operations = std::slice::from_ref(operation);
                    result = Some(replay.post_traced_entry(entry, record, operations));
                }
            });
        }
        result.unwrap_or_else(|| {
            self.deferred.push(DeferredEntry {
                entry: entry.without_operation(),
                header: replay.header,
                is_conflict: record.is_conflict,
            });
            self.operations.push(bytes);
            self.details.push(record.details);
            self.byte_count += bytes.len();
            Ok(())
        })
    }

    /// Returns false if the postings exceed [`MAX_TRACED_POSTING_BYTES`].
    fn post_deferred_entries(&mut self) -> Result<bool, ViewError> {
        let (replay, mut operations) = (&mut self.replay, Vec::new());
        replay.rows.prefetch_rows();
        let inputs = self.operations.iter().zip(self.details.iter());
        for (deferred, (operation, details)) in self.deferred.iter().zip(inputs) {
            if replay.postings.count_body_bytes() > MAX_TRACED_POSTING_BYTES {
                return Ok(false);
            }
            let entry = OrderedEntry {
                operation,
                ..deferred.entry
            };
            let record = TraceRecord {
                position: entry.position,
                is_conflict: deferred.is_conflict,
                details,
            };
            if decode_posted_operations(&entry, &mut operations) {
                replay.header = deferred.header;
                replay.rows.slots.clear();
                replay.post_traced_entry(&entry, record, &operations)?;
            }
        }
        replay.rows.failure.take().map_or(Ok(true), Err)
    }
}

impl Replay<'_> {
    fn post_traced_entry(
        &mut self,
        entry: &OrderedEntry<'_>,
        record: TraceRecord<'_>,
        operations: &[Operation<'_>],
    ) -> Result<(), ViewError> {
        let (effects, conflict_rows) = decode_details(record.details)?;
        self.rules_version = entry.rules_version;
        let executed = ExecutedEntry {
            entry: *entry,
            effects: &effects,
            conflict_rows: &conflict_rows,
            is_conflict: record.is_conflict,
        };
        self.add_postings(&executed, operations)
    }
}

/// Writes the rows that `traces` change, and on which a later replay may depend.
pub(super) fn write_traced_rows(
    traces: &[ExecutionTrace],
    rows: &ReplayRows<'_>,
    writer: &mut RunWriter<'_>,
) -> Result<(), ViewError> {
    ExecutionTrace::visit_rows(traces, |key, value| {
        let is_engine_row =
            key[0] >= kumo_view::FIRST_RESERVED_KEY_BYTE && !kumo_view::Conflict::is_key(key);
        match is_engine_row || rows.is_ignored(key) {
            true => Ok(()),
            false => writer.push_row(key, value),
        }
    })
}
