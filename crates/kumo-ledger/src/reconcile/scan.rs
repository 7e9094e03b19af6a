//! Reads confirmed history backwards, and collects what the replays of many rows need.
//!
//! A count's writer had seen every entry before its `checkpoint_count`, so a row needs none of those. The scan's
//! length therefore depends on how long the writers were away, and not on the age of the database.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use kumo_clock::{ClockMap, HubSamples, WriterClock};
use kumo_log::{Entry, EntryId, LogId, Payload, PublicKey, Request, Slice};
use kumo_view::{ConfirmedHistory, Outcome, Reason, ViewError};

use super::evidence::read_evidence;
use super::replay::{Change, Count, Origin};
use super::{MAX_SCANNED_ENTRIES, write_stock_key};
use crate::operation::{Action, DecisionKind, Operation, visit_operations};
use crate::reason;
use crate::rows::StockKey;

/// A posting, whether or not it is in effect.
pub(super) struct PostingRecord {
    pub change: Change,
    pub outcome: Outcome,
    pub observed_counts: u64,
}

/// The entries of one row, from the end of history back to its last counts.
#[derive(Default)]
pub(super) struct RowRecords {
    /// The counts that are not void, and that were applied or concurrent.
    pub counts: Vec<Count>,
    pub postings: Vec<PostingRecord>,
    /// Whether an entry may have two attempts. The attempt that counts may then have the time of the retry.
    pub has_duplicate: bool,
    /// The fewest and the most checkpoints that the writer of one of `counts` had seen.
    seen_checkpoints: Option<(u64, u64)>,
    /// The first checkpoint that may have a rejected attempt of an entry that the counts' writers had not seen.
    first_attempt_index: Option<u64>,
}

/// What an entry's idempotency key says about its other attempts.
#[derive(Clone, Copy, Default)]
struct Attempt {
    /// Whether another attempt may have been written earlier.
    may_be_retry: bool,
    /// Whether a rejection leaves the key unused, so that a retry is no duplicate.
    may_be_repeated: bool,
}

impl Attempt {
    fn from_payload(payload: Payload<'_>) -> Self {
        match payload {
            Payload::Operation {
                request: Some(request),
                writer_applied,
                ..
            } => Self {
                may_be_retry: !matches!(request, Request::Issued { .. }),
                may_be_repeated: !writer_applied,
            },
            _ => Self::default(),
        }
    }
}

impl RowRecords {
    /// The first checkpoint that the row needs, once it has a count.
    fn find_start(&self) -> Option<u64> {
        let (min_seen, _) = self.seen_checkpoints?;
        Some(min_seen.min(self.first_attempt_index.unwrap_or(min_seen)))
    }

    fn count_records(&self) -> usize {
        self.counts.len() + self.postings.len()
    }
}

/// The result of one scan.
pub(super) struct Scan {
    /// The rows that have a count, and every entry that its writer had not seen.
    pub complete_rows: BTreeMap<Vec<u8>, RowRecords>,
    /// The rows that did not fit in memory beside the others.
    pub deferred_keys: Vec<Vec<u8>>,
    pub corrected_ids: BTreeSet<EntryId>,
    pub void_ids: BTreeSet<EntryId>,
    pub clocks: ClockMap,
    open_rows: HashMap<Vec<u8>, RowRecords>,
    /// Each open row's first needed checkpoint. A row also keeps its earlier, higher values.
    row_starts: BTreeSet<(u64, Vec<u8>)>,
    /// The counts of the current checkpoint, whose decisions may be in a later slice.
    new_counts: Vec<(Vec<u8>, Count)>,
    /// The clock that each collected evidence names.
    evidence: BTreeMap<EntryId, WriterClock>,
    /// For each log, the lowest index of a record whose evidence has not been reached.
    logs_without_evidence: BTreeMap<LogId, u64>,
    record_count: usize,
}

impl Scan {
    /// Collects the records of the stock rows with `keys`.
    pub fn read_history(
        history: &dyn ConfirmedHistory,
        keys: impl Iterator<Item = Vec<u8>>,
        hub_samples: &HubSamples,
        max_record_count: usize,
    ) -> Result<Self, ViewError> {
        let mut scan = Self {
            complete_rows: BTreeMap::new(),
            deferred_keys: Vec::new(),
            corrected_ids: BTreeSet::new(),
            void_ids: BTreeSet::new(),
            clocks: ClockMap::new(hub_samples),
            open_rows: keys.map(|key| (key, RowRecords::default())).collect(),
            row_starts: BTreeSet::new(),
            new_counts: Vec::new(),
            evidence: BTreeMap::new(),
            logs_without_evidence: BTreeMap::new(),
            record_count: 0,
        };
        let mut entry_count = 0;
        for index in history.checkpoint_indexes().rev() {
            let is_complete = scan.open_rows.is_empty() && scan.logs_without_evidence.is_empty();
            if is_complete || entry_count >= MAX_SCANNED_ENTRIES {
                break;
            }
            let slices = history.read_checkpoint(index)?;
            for &(writer, ref slice) in &slices {
                entry_count += slice.entries.len();
                if !scan.open_rows.is_empty() {
                    scan.read_slice(history, index, writer, slice)?;
                }
            }
            scan.collect_evidence(&slices);
            scan.close_complete_rows(index);
            scan.defer_largest_rows(max_record_count);
        }
        scan.assign_clocks();
        Ok(scan)
    }

    fn read_slice(
        &mut self,
        history: &dyn ConfirmedHistory,
        checkpoint_index: u64,
        writer: PublicKey,
        slice: &Slice,
    ) -> Result<(), ViewError> {
        let (mut key, mut outcomes) = (Vec::new(), Vec::new());
        for (offset, entry, bytes) in iter_operations(slice) {
            let mut is_relevant = false;
            let result = visit_operations(bytes, |operation| {
                let mut is_open = |stock| {
                    self.open_rows
                        .contains_key(write_stock_key(stock, &mut key))
                };
                is_relevant |= match &operation.action {
                    Action::Move(movement) => {
                        movement.postings().any(|posting| is_open(posting.key))
                    }
                    Action::Count(count) => is_open(count.stock),
                    action => matches!(action, Action::Decide(_)),
                };
            });
            if !is_relevant || result.is_err() {
                continue;
            }
            if outcomes.is_empty() {
                outcomes = history.read_outcomes(slice)?;
            }
            let mut origin = Origin {
                id: slice.get_id(offset),
                writer,
                operation_index: 0,
                checkpoint_index,
                checkpoint_count: entry.checkpoint_count,
                timestamp_ms: entry.timestamp_ms,
                clock: None,
                has_unverified_date: false,
                follows_every_count: false,
            };
            // The bytes have been decoded once already.
            let _ = visit_operations(bytes, |operation| {
                self.record_operation(
                    operation,
                    origin,
                    outcomes[offset],
                    Attempt::from_payload(entry.payload),
                );
                origin.operation_index += 1;
            });
        }
        Ok(())
    }

    fn record_operation(
        &mut self,
        operation: &Operation<'_>,
        origin: Origin,
        outcome: Outcome,
        attempt: Attempt,
    ) {
        match &operation.action {
            Action::Move(movement) => {
                let options = &movement.options;
                for posting in movement.postings() {
                    // Only a clerk's `before_count` is kept. The writer's node derived its own from two wall clocks.
                    if let Some(row) = self.open_record(posting.key, origin, outcome, attempt)
                        && !options.before_count.contains(posting.key.site)
                    {
                        let occurred_at_ms =
                            options.occurred_at.map(|seconds| seconds as i64 * 1000);
                        row.postings.push(PostingRecord {
                            change: Change {
                                origin,
                                delta: posting.nominal_delta,
                                occurred_at_ms,
                            },
                            outcome,
                            observed_counts: posting.observed_counts,
                        });
                        self.record_count += 1;
                    }
                }
            }
            Action::Count(count) => {
                let is_open = self
                    .open_record(count.stock, origin, outcome, attempt)
                    .is_some();
                if is_open
                    && matches!(
                        outcome,
                        Outcome::Applied | Outcome::Rejected(reason::CONCURRENT_COUNT)
                    )
                {
                    let key = write_stock_key(count.stock, &mut Vec::new()).to_vec();
                    self.new_counts.push((
                        key,
                        Count {
                            origin: origin.with_count_date(
                                count.occurred_at,
                                operation.observed.has_unconfirmed_clock,
                            ),
                            counted: count.counted as i64,
                        },
                    ));
                }
            }
            Action::Decide(decision) if outcome.is_applied() => {
                match decision.kind {
                    DecisionKind::Correct => self.corrected_ids.insert(decision.id),
                    DecisionKind::Resolve | DecisionKind::Reverse => {
                        self.void_ids.insert(decision.id)
                    }
                };
            }
            _ => {}
        }
    }

    /// Returns the row for a record of `stock`, unless that is not open or the entry is a duplicate.
    fn open_record(
        &mut self,
        stock: StockKey<'_>,
        origin: Origin,
        outcome: Outcome,
        attempt: Attempt,
    ) -> Option<&mut RowRecords> {
        let row = self
            .open_rows
            .get_mut(write_stock_key(stock, &mut Vec::new()))?;
        // A removed writer's duplicate has the reason `writer_revoked`.
        row.has_duplicate |= matches!(
            outcome,
            Outcome::Rejected(Reason::DUPLICATE | Reason::WRITER_REVOKED)
        );
        row.has_duplicate |= attempt.may_be_repeated && !outcome.is_applied();
        let is_unseen = row
            .seen_checkpoints
            .is_none_or(|(min_seen, _)| origin.checkpoint_index >= min_seen);
        if attempt.may_be_retry && is_unseen {
            let index = row.first_attempt_index.get_or_insert(u64::MAX);
            *index = origin.checkpoint_count.min(*index);
        }
        if outcome == Outcome::Rejected(Reason::DUPLICATE) {
            return None;
        }
        let lowest_index = self
            .logs_without_evidence
            .entry(origin.id.log)
            .or_insert(u64::MAX);
        *lowest_index = origin.id.index.min(*lowest_index);
        Some(row)
    }

    fn collect_evidence(&mut self, slices: &[(PublicKey, Slice)]) {
        let mut covered_logs = Vec::new();
        for &(writer, ref slice) in slices {
            let lowest_index = self.logs_without_evidence.get(&slice.log);
            covered_logs.extend((slice.start == 0).then_some(slice.log));
            for (offset, _, bytes) in iter_operations(slice) {
                let Some(evidence) = read_evidence(bytes) else {
                    continue;
                };
                self.clocks.insert_evidence(writer, evidence);
                if let Some(&lowest_index) = lowest_index {
                    let id = slice.get_id(offset);
                    self.evidence.insert(
                        id,
                        WriterClock {
                            writer,
                            clock: evidence.clock,
                        },
                    );
                    covered_logs.extend((id.index <= lowest_index).then_some(id.log));
                }
            }
        }
        for log in covered_logs {
            self.logs_without_evidence.remove(&log);
        }
    }

    /// Adds the counts of the checkpoint with `index`, and closes the rows that need no earlier checkpoint.
    fn close_complete_rows(&mut self, index: u64) {
        for (key, count) in self.new_counts.drain(..) {
            let row = self
                .open_rows
                .get_mut(&key)
                .expect("a row closes only between checkpoints");
            let seen_count = count.origin.checkpoint_count;
            let (min_seen, max_seen) = row.seen_checkpoints.unwrap_or((seen_count, seen_count));
            if index >= max_seen && !self.void_ids.contains(&count.origin.id) {
                row.seen_checkpoints = Some((min_seen.min(seen_count), max_seen.max(seen_count)));
                row.counts.push(count);
                self.record_count += 1;
                self.row_starts.insert((min_seen.min(seen_count), key));
            }
        }
        for (_, key) in self.row_starts.split_off(&(index, Vec::new())) {
            match self.open_rows.get(&key).and_then(RowRecords::find_start) {
                Some(start) if start < index => _ = self.row_starts.insert((start, key)),
                _ => self.complete_rows.extend(self.open_rows.remove_entry(&key)),
            }
        }
    }

    /// Keeps the records within `max_record_count`. A row that needs half of that by itself stays flagged.
    fn defer_largest_rows(&mut self, max_record_count: usize) {
        if self.record_count <= max_record_count {
            return;
        }
        let mut rows: Vec<_> = self.open_rows.drain().collect();
        rows.sort_unstable_by_key(|(_, row)| row.count_records());
        while self.record_count > max_record_count / 4 * 3
            && let Some((key, row)) = rows.pop()
        {
            self.record_count -= row.count_records();
            self.deferred_keys
                .extend((row.count_records() < max_record_count / 2).then_some(key));
        }
        self.open_rows.extend(rows);
    }

    fn assign_clocks(&mut self) {
        for row in self.complete_rows.values_mut() {
            let counts = row.counts.iter_mut().map(|count| &mut count.origin);
            for origin in counts.chain(
                row.postings
                    .iter_mut()
                    .map(|posting| &mut posting.change.origin),
            ) {
                let mut evidence = self.evidence.range(
                    EntryId {
                        index: 0,
                        ..origin.id
                    }..=origin.id,
                );
                origin.clock = evidence
                    .next_back()
                    .map(|(_, &clock)| clock)
                    .filter(|_| !origin.has_unverified_date);
            }
        }
    }
}

/// Returns the offset, the entry and the operation's bytes for each operation in `slice`.
pub(super) fn iter_operations(slice: &Slice) -> impl Iterator<Item = (usize, Entry<'_>, &[u8])> {
    (slice.entries.iter().enumerate()).filter_map(|(offset, entry)| match entry.payload {
        Payload::Operation { bytes, .. } => Some((offset, entry, bytes)),
        _ => None,
    })
}
