//! Executes a batch again, with its known outcomes, and collects the postings.
//!
//! A movement's postings follow from its bytes. What a count, a reconcile or a decision changes depends on the rows.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use kumo_clock::ClockEvidence;
use kumo_log::{EntryId, PublicKey, codec};
use kumo_view::{
    Application, Conflict, Context, ExecutionTrace, OrderedEntry, Reason, Transaction, ViewError,
    Writer,
};

use super::batch::{Batch, encode_log_key};
use super::buffer::PostingBuffer;
use super::extraction::copy_conflict_rows;
use super::replay_rows::{PREFETCH_DISTANCE, ReplayRows};
use super::run::{Run, RunWriter, convert_io_error};
use super::traced::write_traced_rows;
use super::{
    Header, ItemReader, Posting, PostingFlags, PostingIndex, Section, Source, get_item_key,
};
use crate::operation::{Action, Operation, is_known_duplicate, visit_operations_under};
use crate::rows::{StockRow, Table, decode_key};
use crate::{Executor, Ledger, StockEffect, tag};

/// A batch ends after the entry that takes its postings past this size. Each line of an entry repeats its note.
pub(super) const MAX_POSTING_BYTES: usize = 16 << 20;

pub(super) struct Replay<'a> {
    index: &'a PostingIndex<'a>,
    pub rows: ReplayRows<'a>,
    /// The header of the current entry's postings.
    pub header: Header,
    /// The version of the rules at the current entry.
    pub rules_version: u32,
    /// What the current decision records as the timestamp of its target.
    pub target_timestamp: Option<u64>,
    pub postings: PostingBuffer,
    /// The current operation's losses that no posting has taken, by stock key.
    pub losses: HashMap<Vec<u8>, i64>,
    pub key_buffer: Vec<u8>,
    sources: Vec<(u64, Source)>,
    /// The timestamp of each entry of the batch, and a map of those.
    pub entry_timestamps: Vec<(EntryId, i64)>,
    timestamps_ms: OnceCell<HashMap<EntryId, i64>>,
    /// The row and the time of each count of the batch.
    count_times: Vec<(u32, i64)>,
    /// By row, the result of [`Self::list_count_times`], and how many of `count_times` that has considered.
    listed_count_times: HashMap<u32, (Vec<i64>, usize)>,
    /// The elements of `count_times`, and the earlier counts that [`Self::has_count_at`] has read.
    known_counts: HashSet<(u32, i64)>,
    /// The last item that [`Self::list_count_times`] has read, and the times of its other lots.
    item_count_times: (Vec<u8>, BTreeMap<Vec<u8>, Vec<i64>>),
    /// The lines of a reconcile have ascending keys, so one reader decompresses each block once.
    item_reader: ItemReader<'a>,
}

/// An entry after its execution.
pub(super) struct ExecutedEntry<'a> {
    pub entry: OrderedEntry<'a>,
    pub effects: &'a [StockEffect],
    /// The row of each conflict that was open at a decision, after the index of that operation.
    pub conflict_rows: &'a [(usize, Vec<u8>)],
    pub is_conflict: bool,
}

/// Replaces `operations` by those of `entry`. Returns false if it has no postings, since it is malformed or a known duplicate.
pub(super) fn decode_posted_operations<'a>(
    entry: &OrderedEntry<'a>,
    operations: &mut Vec<Operation<'a>>,
) -> bool {
    let is_duplicate = (entry.outcome.reason()).is_some_and(|reason| {
        !entry.is_applied_by_writer
            && is_known_duplicate(entry.operation, reason, entry.rules_version)
    });
    operations.clear();
    let push_operation = |operation: &Operation<'a>| operations.push(operation.clone());
    !is_duplicate
        && visit_operations_under(entry.rules_version, entry.operation, push_operation).is_ok()
}

impl<'a> Replay<'a> {
    pub fn new(index: &'a PostingIndex<'a>, rows: ReplayRows<'a>, posting_count: usize) -> Self {
        Self {
            index,
            rows,
            header: Header::default(),
            rules_version: 0,
            target_timestamp: None,
            postings: PostingBuffer::with_capacity(posting_count),
            losses: HashMap::default(),
            key_buffer: Vec::new(),
            entry_timestamps: Vec::new(),
            sources: Vec::new(),
            timestamps_ms: OnceCell::new(),
            count_times: Vec::new(),
            listed_count_times: HashMap::default(),
            known_counts: HashSet::default(),
            item_count_times: Default::default(),
            item_reader: index.create_item_reader(),
        }
    }

    /// Returns the position of the first entry that it omits because of [`MAX_POSTING_BYTES`], if any.
    pub fn replay_batch(&mut self, batch: &Batch) -> Result<Option<u64>, ViewError> {
        let (mut writers, mut operations) = (HashMap::<PublicKey, Writer>::default(), Vec::new());
        (self.entry_timestamps)
            .extend((batch.entries.iter()).map(|item| (item.entry.id, item.entry.timestamp_ms)));
        let get_slots = |slots: &Range<u32>| &batch.slots[slots.start as usize..slots.end as usize];
        let mut later_items = batch.entries.iter().skip(PREFETCH_DISTANCE);
        let mut omitted_position = None;
        for (item, operation) in batch.entries.iter().zip(batch.operations.iter()) {
            if self.postings.count_body_bytes() > MAX_POSTING_BYTES {
                omitted_position = Some(item.entry.position);
                break;
            }
            if let Some(slots) = later_items.next().and_then(|item| item.slots.as_ref()) {
                self.rows.prefetch_memory(get_slots(slots));
            }
            let entry = OrderedEntry {
                operation,
                ..item.entry
            };
            if entry.checkpoint_index != self.header.checkpoint_index {
                writers.clear();
            }
            self.start_entry(&entry, item.log_row, item.evidence.as_deref().copied())?;
            if let Some(slots) = &item.slots {
                self.rows.slots.extend(get_slots(slots));
                let writer = writers.entry(entry.writer).or_insert_with(|| {
                    self.index
                        .history
                        .describe_writer(entry.writer, entry.checkpoint_index)
                });
                self.replay_entry(entry, &entry.build_context(writer), &mut operations)?;
            }
        }
        self.rows.failure.take().map_or(Ok(omitted_position), Err)
    }

    /// Sets the header, and starts a source if `entry` has `evidence` or its log has no source.
    pub fn start_entry(
        &mut self,
        entry: &OrderedEntry<'_>,
        log_row: u32,
        evidence: Option<ClockEvidence>,
    ) -> Result<(), ViewError> {
        let slot = kumo_view::Slot::declared(0);
        self.rows.slots.clear();
        self.rows.slots.push(log_row);
        let source = match self.rows.get(slot).filter(|_| evidence.is_none()) {
            Some(mut value) => codec::read_varint(&mut value)?,
            None => {
                self.sources.push((
                    entry.position,
                    Source {
                        log: entry.id.log,
                        writer: entry.writer,
                        evidence,
                    },
                ));
                self.rows.put(slot, &codec::encode(&entry.position));
                entry.position
            }
        };
        self.rows.slots.clear();
        self.header = Header {
            position: entry.position,
            checkpoint_index: entry.checkpoint_index,
            timestamp: entry.timestamp_ms.div_euclid(1000),
            source,
            entry_index: entry.id.index,
        };
        Ok(())
    }

    /// `operations` is a buffer.
    fn replay_entry<'b>(
        &mut self,
        entry: OrderedEntry<'b>,
        context: &Context<'_>,
        operations: &mut Vec<Operation<'b>>,
    ) -> Result<(), ViewError> {
        self.rows.is_rejected_by_writer = entry.outcome.is_applied() && !entry.is_applied_by_writer;
        self.rules_version = entry.rules_version;
        let is_conflict = self.record_rejection(&entry, context);
        if self.rows.has_earlier_rules {
            return self.add_earlier_postings(&entry, context);
        }
        if !decode_posted_operations(&entry, operations) {
            return Ok(());
        }
        let (conflict_rows, mut effects) =
            (copy_conflict_rows(&mut self.rows, operations), Vec::new());
        if entry.outcome.is_applied() {
            let (index, failure) = (self.index, Cell::new(None));
            let is_receipt_posted = |id, operation_index, operation: &Operation<'_>| {
                (index.is_diverted_receipt_posted(id, operation_index, operation, context.period()))
                    .map_err(|error| failure.set(Some(error)))
                    .unwrap_or(false)
            };
            let mut executor = Executor::new(entry.operation, context, &mut self.rows);
            executor.is_receipt_posted = Some(&is_receipt_posted);
            let needs_effects = operations.iter().any(|operation| match &operation.action {
                Action::Move(movement) => movement.shipment().is_some(),
                _ => true,
            });
            executor.effects = needs_effects.then_some(&mut effects);
            // A check may fail on a row that the replay does not keep.
            let _ = executor.apply_entry();
            failure.take().map_or(Ok(()), Err)?;
        }
        self.add_postings(
            &ExecutedEntry {
                entry,
                effects: &effects,
                conflict_rows: &conflict_rows,
                is_conflict,
            },
            operations,
        )
    }

    /// Does what the view does if `entry` is rejected. Returns whether it is a conflict.
    fn record_rejection(&mut self, entry: &OrderedEntry<'_>, context: &Context<'_>) -> bool {
        let reason = match entry.outcome.reason() {
            None => return false,
            Some(Reason::REVOKED_DUPLICATE) => Reason::DUPLICATE,
            Some(reason) => reason,
        };
        if !entry.is_applied_by_writer {
            Ledger.record_expected_rejection(entry.operation, reason, context, &mut self.rows);
            return false;
        }
        let is_conflict = Ledger.record_rejection(entry.operation, reason, context, &mut self.rows);
        if is_conflict {
            let (slot, mut value) = (
                self.rows.resolve_key(&Conflict::encode_key(entry.id)),
                Vec::new(),
            );
            Conflict::new(context, entry.operation, reason).write_value(&mut value);
            self.rows.put(slot, &value);
        }
        is_conflict
    }

    /// Converts the rows after `last_entry`, which ends the earlier rules. A shortfall becomes a negative balance, and
    /// gets a posting of that entry.
    pub fn migrate_rows(
        &mut self,
        index: &PostingIndex<'_>,
        last_entry: &OrderedEntry<'_>,
    ) -> Result<(), ViewError> {
        let mut bytes = Vec::new();
        let mut writer = RunWriter::new(&mut bytes, 0..0)?;
        self.rows.write_changes(&mut writer)?;
        writer.write_footer().map_err(convert_io_error)?;
        let changes = Run::from_bytes(bytes)?;
        let log_row = self.rows.insert_key(&encode_log_key(last_entry));
        self.start_entry(last_entry, log_row, None)?;
        self.rows.has_earlier_rules = false;
        crate::migration::migrate_rows(
            &index.create_row_reader(Some(&changes)),
            &mut |key, value| {
                self.rows.slots.clear();
                let slot = self.rows.resolve_key(key);
                let Some(value) = value else {
                    return self.rows.delete(slot);
                };
                self.rows.put(slot, value);
                if key[0] == Table::Stock as u8
                    && self.rows.is_selected(key)
                    && let Ok(StockRow {
                        balance: nominal_delta @ ..0,
                        ..
                    }) = StockRow::decode(value)
                    && let Ok([_, _, lot]) = decode_key(key)
                {
                    self.push_posting(
                        key,
                        &Posting {
                            nominal_delta,
                            lot: lot.as_bytes(),
                            type_tag: tag::STOCK_ADJUST,
                            flags: PostingFlags::EARLIER_RULES,
                            ..Posting::default()
                        },
                    );
                }
            },
        )?;
        self.rows.failure.take().map_or(Ok(()), Err)
    }

    /// Returns the timestamp of the earlier entry `id` in Unix seconds, from history or from a posting of `stock_key`.
    /// Returns `None` if the order lacks that entry.
    pub fn find_timestamp(
        &self,
        id: EntryId,
        stock_key: &[u8],
        decision: &Posting<'_>,
        count_times: &[i64],
    ) -> Result<Option<i64>, ViewError> {
        let timestamps_ms =
            (self.timestamps_ms).get_or_init(|| self.entry_timestamps.iter().copied().collect());
        let timestamp_ms = match timestamps_ms.get(&id) {
            Some(&timestamp_ms) => Ok(Some(timestamp_ms)),
            None => self.index.history.find_timestamp_ms(id),
        };
        match timestamp_ms {
            Err(ViewError::Pruned(_)) => (self.index)
                .find_target_timestamp(id, get_item_key(stock_key), decision, count_times)
                .map(Some),
            result => Ok(result?.map(|timestamp_ms| timestamp_ms.div_euclid(1000))),
        }
    }

    pub fn record_count_time(&mut self, stock_key: &[u8], time: i64) {
        let row = self.rows.find_index(stock_key);
        self.count_times.push((row, time));
        self.known_counts.insert((row, time));
    }

    /// Whether [`Self::list_count_times`] has `time`. It reads only the postings after that count.
    pub fn has_count_at(
        &mut self,
        stock_key: &[u8],
        lot: &[u8],
        time: i64,
    ) -> Result<bool, ViewError> {
        let row = self.rows.find_index(stock_key);
        if self.known_counts.contains(&(row, time)) {
            return Ok(true);
        }
        if let Some((times, _)) = self.listed_count_times.get(&row) {
            return Ok(times.contains(&time));
        }
        if let (item_key, lots) = &self.item_count_times
            && item_key == get_item_key(stock_key)
        {
            return Ok(lots.get(lot).is_some_and(|times| times.contains(&time)));
        }
        let mut is_found = false;
        self.item_reader
            .visit_bodies_backwards(get_item_key(stock_key), |header, body| {
                if Posting::decode_lot(body)? == lot
                    && let posting = Posting::decode(body)?
                    && posting.is_amendable_count()
                {
                    let count_time = header.timestamp.saturating_add(posting.time_offset);
                    self.known_counts.insert((row, count_time));
                    is_found = count_time == time;
                }
                Ok(!is_found)
            })?;
        Ok(is_found)
    }

    /// Returns the time of each count of `stock_key` that has a posting, in this batch or before it.
    pub fn list_count_times(&mut self, stock_key: &[u8], lot: &[u8]) -> Result<&[i64], ViewError> {
        let row = self.rows.find_index(stock_key);
        let (times, count) = match self.listed_count_times.entry(row) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (item_key, lots) = &mut self.item_count_times;
                if item_key != get_item_key(stock_key) {
                    *lots = self.item_reader.read_count_times(get_item_key(stock_key))?;
                    get_item_key(stock_key).clone_into(item_key);
                }
                entry.insert((lots.remove(lot).unwrap_or_default(), 0))
            }
        };
        let later_times = &self.count_times[std::mem::replace(count, self.count_times.len())..];
        times.extend(
            (later_times.iter()).filter_map(|&(other, time)| (other == row).then_some(time)),
        );
        Ok(times)
    }

    pub fn push_posting(&mut self, stock_key: &[u8], posting: &Posting<'_>) {
        self.postings.push_posting(stock_key, self.header, posting);
    }

    /// `traces` have the changed rows of the view's tables, unless the entries were executed.
    pub fn write_records(
        mut self,
        writer: &mut RunWriter<'_>,
        traces: &[ExecutionTrace],
    ) -> Result<(), ViewError> {
        self.postings.write_postings(writer)?;
        self.rows.write_changes(writer)?;
        write_traced_rows(traces, &self.rows, writer)?;
        self.sources.iter().try_for_each(|(position, source)| {
            writer.push_record(
                &Section::Sources.encode_key(&position.to_be_bytes()),
                &codec::encode(source),
            )
        })
    }
}
