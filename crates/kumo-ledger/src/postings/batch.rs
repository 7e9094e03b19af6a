//! Turns the next entries of the order into one run.

use std::io::Write;
use std::ops::Range;

use kumo_clock::ClockEvidence;
use kumo_view::{Application, KeyList, OrderedEntry, ViewError};

use super::PostingIndex;
use super::replay::Replay;
use super::replay_rows::{LOG_TABLE, ROW_HISTORY_TABLE, ReplayRows};
use super::run::{RunWriter, convert_io_error};
use crate::operation::{Action, MovementKind, Operation, visit_operations};
use crate::rows::{StockKey, Table};
use crate::{FIRST_PERIOD_RULES_VERSION, Ledger, tag};

/// History is read in steps of this many entries.
const STEP_ENTRY_COUNT: u64 = 32_768;
/// A batch ends after the entry that takes its operations past this size.
const MAX_BATCH_BYTES: usize = 8 << 20;
/// Declared keys are looked up in groups of this size, so that their cache misses overlap.
const MAX_PENDING_KEY_COUNT: usize = 128;

/// An entry that may change a selected row, or has clock evidence.
pub(super) struct BatchEntry {
    /// Its `operation` is empty.
    pub entry: OrderedEntry<'static>,
    pub evidence: Option<Box<ClockEvidence>>,
    /// The rows of its declared keys, as a range of [`Batch::slots`]. It is `None` if the entry is not executed.
    pub slots: Option<Range<u32>>,
    /// The row of its log.
    pub log_row: u32,
}

/// Consecutive entries that are all before the raise, or all after it.
#[derive(Default)]
pub(super) struct Batch {
    pub entries: Vec<BatchEntry>,
    pub operations: KeyList,
    pub slots: Vec<u32>,
    byte_count: usize,
    last_entry: Option<OrderedEntry<'static>>,
    /// The rules version of the first entry that did not fit.
    next_rules_version: Option<u32>,
    /// The keys whose rows are yet to be appended to `slots`.
    declared_keys: KeyList,
}

impl PostingIndex<'_> {
    /// Writes the run that follows the last one, and returns its positions. At least one entry must remain.
    pub(super) fn write_next_run(&self, output: &mut dyn Write) -> Result<Range<u64>, ViewError> {
        let start = self.indexed_length();
        let mut max_end = self.end.min(start + self.lengths.max_batch);
        match self.find_traced_positions() {
            Some(traced) if traced.start > start => max_end = max_end.min(traced.start),
            Some(traced) => {
                if let Some(positions) = self.write_traced_run(traced, output)? {
                    return Ok(positions);
                }
            }
            None => {}
        }
        let base = self.create_row_reader(None);
        let (mut rows, mut batch) = (ReplayRows::new(&base, &self.keys), Batch::default());
        rows.keeps_all_count_times = self.base.is_some();
        // One more entry shows whether the batch ends at the raise.
        let mut positions = start..self.history.length().min(max_end + 1);
        while !positions.is_empty() && batch.next_rules_version.is_none() {
            let step = positions.start..positions.end.min(positions.start + STEP_ENTRY_COUNT);
            positions.start = step.end;
            self.history.visit_entries(step, &mut |entry| {
                batch.push_entry(entry, max_end, &self.keys, &mut rows);
                Ok(())
            })?;
        }
        let last_entry = batch
            .last_entry
            .ok_or_else(|| ViewError::Load(format!("the order has no position {start}")))?;
        let ends_at_raise = rows.has_earlier_rules
            && batch
                .next_rules_version
                .unwrap_or(self.history.rules_version())
                >= FIRST_PERIOD_RULES_VERSION;
        batch.assign_slots(&mut rows);
        rows.prefetch_rows();
        let mut replay = Replay::new(self, rows, batch.slots.len());
        let omitted_position = replay.replay_batch(&batch)?;
        if ends_at_raise && omitted_position.is_none() {
            replay.migrate_rows(self, &last_entry)?;
        }
        let positions = start..omitted_position.unwrap_or(last_entry.position + 1);
        let mut writer = RunWriter::new(output, positions.clone())?;
        replay.write_records(&mut writer, &[])?;
        writer.write_footer().map_err(convert_io_error)?;
        Ok(positions)
    }
}

impl Batch {
    fn push_entry(
        &mut self,
        entry: &OrderedEntry<'_>,
        max_end: u64,
        keys: &Range<Vec<u8>>,
        rows: &mut ReplayRows<'_>,
    ) {
        let has_earlier_rules = entry.rules_version < FIRST_PERIOD_RULES_VERSION;
        let follows_raise = rows.has_earlier_rules && !has_earlier_rules;
        if follows_raise || entry.position >= max_end || self.byte_count > MAX_BATCH_BYTES {
            self.next_rules_version.get_or_insert(entry.rules_version);
            return;
        }
        let (bytes, entry) = (entry.operation, entry.without_operation());
        (self.last_entry, rows.has_earlier_rules) = (Some(entry), has_earlier_rules);
        let is_relevant = match has_earlier_rules {
            true => kumo_ledger_frozen::audit::may_change_stock(bytes),
            false => select_rows(bytes, !entry.outcome.is_applied(), keys, rows),
        };
        // Only the reconciler reads evidence, and it selects all rows.
        let evidence = rows
            .selects_all_rows()
            .then(|| crate::reconcile::read_evidence(bytes))
            .flatten()
            .map(Box::new);
        if !is_relevant && evidence.is_none() {
            return;
        }
        let slots = is_relevant.then(|| {
            let start = self.slots.len() + self.declared_keys.len();
            Ledger.declare_keys(bytes, &mut self.declared_keys);
            start as u32..(self.slots.len() + self.declared_keys.len()) as u32
        });
        if self.declared_keys.len() >= MAX_PENDING_KEY_COUNT {
            self.assign_slots(rows);
        }
        self.entries.push(BatchEntry {
            entry,
            evidence,
            slots,
            log_row: rows.insert_key(&encode_log_key(&entry)),
        });
        self.operations.push(bytes);
        self.byte_count += bytes.len();
    }

    fn assign_slots(&mut self, rows: &mut ReplayRows<'_>) {
        rows.insert_keys(&self.declared_keys, &mut self.slots);
        self.declared_keys.clear();
    }
}

/// Returns whether the entry `bytes` may affect the postings at `keys`, and inserts the undeclared rows that it
/// probably needs.
pub(super) fn select_rows(
    bytes: &[u8],
    is_rejected: bool,
    keys: &Range<Vec<u8>>,
    rows: &mut ReplayRows<'_>,
) -> bool {
    match bytes.first() {
        // A placeholder voids the entry that it replaces.
        None => return is_rejected,
        Some(tag::TASK_CREATE..=tag::TASK_HANDOFF) => return false,
        Some(tag::STOCK_RECEIVE..=tag::STOCK_ADJUST | tag::HANDOFF_OFFER..=tag::HANDOFF_CANCEL)
            if !is_rejected && rows.selects_all_rows() =>
        {
            return true;
        }
        _ => {}
    }
    let (key, mut is_relevant) = (&mut Vec::new(), false);
    // A malformed entry changes no row.
    let result = visit_operations(bytes, |operation| {
        let (needs_history, may_use_transit) = match &operation.action {
            Action::Move(movement) => (is_rejected, !matches!(movement.kind, MovementKind::Stock)),
            action => (true, matches!(action, Action::Decide(_))),
        };
        let is_complete = visit_stock_keys(operation, &mut |stock| {
            key.clear();
            key.push(ROW_HISTORY_TABLE);
            Table::Stock.write_key(key, &stock.names());
            let is_selected = rows.is_selected(&key[1..]);
            is_relevant |= is_selected || (may_use_transit && is_site_selected(keys, stock.site));
            if is_selected && needs_history {
                rows.insert_key(key);
                rows.insert_key(&key[1..]);
            }
        });
        is_relevant |= !is_complete;
    });
    is_relevant && result.is_ok()
}

pub(super) fn encode_log_key(entry: &OrderedEntry<'_>) -> [u8; 17] {
    let mut key = [LOG_TABLE; 17];
    key[1..].copy_from_slice(&entry.id.log.0);
    key
}

/// Whether `keys` has a stock key of `site`.
pub(super) fn is_site_selected(keys: &Range<Vec<u8>>, site: &[u8]) -> bool {
    let prefix = Table::Stock.encode_key(&[site, b""]);
    keys.contains(&prefix) || keys.start.starts_with(&prefix)
}

/// Calls `visit` with each stock row that `operation` names. Returns false if the view decides on further ones.
pub(crate) fn visit_stock_keys<'a>(
    operation: &Operation<'a>,
    visit: &mut dyn FnMut(StockKey<'a>),
) -> bool {
    match &operation.action {
        Action::Move(movement) => {
            movement.postings().for_each(|posting| visit(posting.key));
            movement
                .transit_postings()
                .flat_map(|line| line.stock_keys())
                .for_each(visit);
        }
        Action::Count(count) => visit(count.stock),
        Action::Reconcile { lines, .. } => lines.iter().for_each(|line| visit(line.stock)),
        Action::Decide(decision) => {
            let Some(target) = &decision.target else {
                return false;
            };
            return target
                .operations
                .iter()
                .fold(true, |is_complete, operation| {
                    is_complete & visit_stock_keys(operation, visit)
                });
        }
        Action::EndHandoff(_) | Action::JoinReceipt { .. } => return false,
        _ => {}
    }
    true
}
