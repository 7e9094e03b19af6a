//! Replays the stock postings of rules version 5 for some rows.
//!
//! A movement's postings follow from its bytes. What a count or a decision changes depends on its row, so the rules run
//! again, with the known outcomes, on the entries that name a selected row.

use std::collections::BTreeMap;
use std::ops::Range;

use kumo_ledger_frozen::formats::RowOverlay;
use kumo_log::EntryId;
use kumo_view::{Application, Conflict, Context, KeyList, Rows, ViewError, ViewReader, Writer};
use serde::{Deserialize, Serialize};

use super::card_index::CardEntry;
use super::scan::load_stored_entry;
use crate::operation::{
    Action, DecisionKind, Operation, Target, decode_operations, visit_operations,
};
use crate::rows::{StockKey, Table, TransitRow};
use crate::{Executor, Ledger, RULES_VERSION, StockEffect};

/// A late movement is attributed to one of this many counts of its row.
const MAX_RECENT_COUNTS: usize = 16;

/// Rows by key. `None` hides a row of the base.
pub type RowMap = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// What one operation did to a selected row.
pub struct Change<'a> {
    pub entry: &'a CardEntry<'a>,
    pub effect: &'a StockEffect,
    /// The movement, count or reconcile. For a decision, it is that of the target.
    pub operation: &'a Operation<'a>,
    pub decision: Option<DecisionSource<'a>>,
    /// When `operation` happened, in milliseconds since 1970.
    pub time_ms: i64,
}

pub struct DecisionSource<'a> {
    pub operation: &'a Operation<'a>,
    pub kind: DecisionKind,
    pub target_id: EntryId,
    /// The conflict that it closes.
    pub conflict: Option<Conflict<'a>>,
}

/// A count, to whose variance later entries may add.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CountMark {
    pub time_ms: i64,
    /// Its line in a stock card.
    pub line_index: u64,
}

/// What a replay of later entries needs besides the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReplayHistory {
    /// The recent counts of each row, by its key in hexadecimal.
    counts: BTreeMap<String, Vec<CountMark>>,
    /// The timestamp of each open conflict, by its id.
    conflict_times_ms: BTreeMap<String, i64>,
}

impl ReplayHistory {
    pub fn add_count(&mut self, key: &[u8], count: CountMark) {
        let counts = self.counts.entry(hex::encode(key)).or_default();
        counts.drain(..counts.len().saturating_sub(MAX_RECENT_COUNTS - 1));
        counts.push(count);
    }

    /// Returns the count of the row `key` that first included what happened at `time_ms`, or else its latest.
    pub fn find_count(&self, key: &[u8], time_ms: i64) -> Option<CountMark> {
        let counts = self.counts.get(&hex::encode(key))?.iter().copied();
        let first_later = counts
            .clone()
            .filter(|count| count.time_ms >= time_ms)
            .min_by_key(|count| count.time_ms);
        first_later.or_else(|| counts.max_by_key(|count| count.time_ms))
    }
}

pub struct PostingReplay<'a> {
    reader: &'a ViewReader,
    /// The keys of the selected stock rows. It may shrink during the replay.
    pub keys: Range<Vec<u8>>,
    history: ReplayHistory,
    overlay: RowOverlay<'a>,
    has_base: bool,
    period: i64,
}

impl<'a> PostingReplay<'a> {
    /// Starts with `rows`, which hide those of `base`.
    pub fn new(
        reader: &'a ViewReader,
        keys: Range<Vec<u8>>,
        base: Option<&'a dyn Rows>,
        rows: RowMap,
        history: ReplayHistory,
    ) -> Self {
        let mut overlay = base.map(RowOverlay::new).unwrap_or_default();
        overlay.rows = rows;
        Self {
            reader,
            keys,
            history,
            overlay,
            has_base: base.is_some(),
            period: 0,
        }
    }

    /// Executes the next entry of the order, if it concerns a selected row, and calls `visit` with each change.
    pub fn replay_entry(
        &mut self,
        entry: &CardEntry<'_>,
        mut visit: impl FnMut(&Change<'_>, &mut ReplayHistory) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        if !self.is_relevant(entry.operation) {
            return Ok(());
        }
        let operations = decode_operations(entry.operation).unwrap_or_default();
        let conflict_rows = Vec::from_iter(
            operations
                .iter()
                .map(|operation| self.copy_conflict_row(operation)),
        );
        let mut effects = self.execute_entry(entry)?;
        effects.retain(|effect| self.keys.contains(&effect.key));
        for effects in
            effects.chunk_by(|first, second| first.operation_index == second.operation_index)
        {
            let index = effects[0].operation_index;
            let Action::Decide(decision) = &operations[index].action else {
                let (operation, time_ms) = (
                    &operations[index],
                    get_time_ms(&operations[index], entry.timestamp_ms),
                );
                effects.iter().try_for_each(|effect| {
                    visit(
                        &Change {
                            entry,
                            effect,
                            operation,
                            decision: None,
                            time_ms,
                        },
                        &mut self.history,
                    )
                })?;
                continue;
            };
            let key = Conflict::encode_key(decision.id);
            let conflict = conflict_rows[index]
                .as_ref()
                .map(|value| Conflict::decode(&key, value))
                .transpose()?;
            let target = conflict
                .map(|conflict| Target::from_entry(conflict.operation))
                .or_else(|| decision.target.clone());
            let timestamp_ms = self
                .find_timestamp_ms(decision.id)?
                .unwrap_or(entry.timestamp_ms);
            for effect in effects {
                let Some(operation) = target
                    .as_ref()
                    .and_then(|target| target.operations.get(effect.target_index?))
                else {
                    continue;
                };
                let decision = Some(DecisionSource {
                    operation: &operations[index],
                    kind: decision.kind,
                    target_id: decision.id,
                    conflict,
                });
                if !matches!(operation.action, Action::Count(_)) {
                    visit(
                        &Change {
                            entry,
                            effect,
                            operation,
                            decision,
                            time_ms: get_time_ms(operation, timestamp_ms),
                        },
                        &mut self.history,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Returns what a replay needs to continue from the view's rows.
    pub fn into_history(mut self) -> Result<ReplayHistory, ViewError> {
        for (key, value) in self
            .overlay
            .rows
            .range(vec![kumo_view::FIRST_RESERVED_KEY_BYTE]..)
        {
            if let Some(Ok(Conflict { id, .. })) =
                value.as_ref().map(|value| Conflict::decode(key, value))
                && let Some(timestamp_ms) = self.find_timestamp_ms(id)?
            {
                self.history
                    .conflict_times_ms
                    .insert(id.to_string(), timestamp_ms);
            }
        }
        Ok(self.history)
    }

    fn is_relevant(&self, bytes: &[u8]) -> bool {
        let (mut key, mut is_relevant) = (Vec::new(), false);
        let is_complete = visit_stock_keys(bytes, &mut |stock| {
            key.clear();
            Table::Stock.write_key(&mut key, &stock.names());
            is_relevant |= self.keys.contains(&key);
        });
        is_relevant || !is_complete
    }

    fn copy_conflict_row(&mut self, operation: &Operation<'_>) -> Option<Vec<u8>> {
        let Action::Decide(decision) = &operation.action else {
            return None;
        };
        let transaction: &mut dyn kumo_view::Transaction = &mut self.overlay;
        let slot = transaction.resolve_key(&Conflict::encode_key(decision.id));
        transaction.get(slot).map(<[u8]>::to_vec)
    }

    fn find_timestamp_ms(&self, id: EntryId) -> Result<Option<i64>, ViewError> {
        match self.history.conflict_times_ms.get(&id.to_string()) {
            Some(&timestamp_ms) => Ok(Some(timestamp_ms)),
            None => Ok(load_stored_entry(self.reader, id)?.map(|item| item.entry().timestamp_ms)),
        }
    }

    fn execute_entry(&mut self, entry: &CardEntry<'_>) -> Result<Vec<StockEffect>, ViewError> {
        let writer = Writer::from_membership(
            self.reader.chain().membership(),
            entry.writer,
            entry.checkpoint_index,
        );
        let context = Context {
            timestamp_ms: entry.timestamp_ms,
            checkpoint_count: entry.checkpoint_count,
            ..Context::new(entry.id, &writer)
        };
        let (period, mut effects) = (context.period(), Vec::new());
        if std::mem::replace(&mut self.period, period) != period {
            let is_expired =
                |key: &[u8], value: &[u8]| Ledger.is_expired(key, value, RULES_VERSION, period);
            self.overlay
                .rows
                .retain(|key, value| value.as_ref().is_some_and(|value| !is_expired(key, value)));
        }
        declare_slots(&mut self.overlay, entry.operation);
        let mut executor = Executor::new(entry.operation, &context, &mut self.overlay);
        executor.effects = Some(&mut effects);
        match entry.get_reason() {
            Some(reason) if executor.record_rejection(reason, entry.is_applied_by_writer) => {
                let mut value = Vec::new();
                Conflict::new(&context, entry.operation, reason).write_value(&mut value);
                self.overlay
                    .rows
                    .insert(Conflict::encode_key(entry.id).to_vec(), Some(value));
            }
            Some(_) => {}
            // A check may fail on a row that the replay does not keep.
            None => drop(executor.apply_entry()),
        }
        for key in std::mem::take(&mut self.overlay.keys) {
            if let Some(value) = self.overlay.rows.get_mut(&key)
                && !(trim_row(&self.keys, &key, value) && (self.has_base || value.is_some()))
            {
                self.overlay.rows.remove(&key);
            }
        }
        self.overlay.failure.take().map_or(Ok(effects), Err)
    }
}

/// Returns whether the postings to the stock rows at `keys` may depend on the row `key`. It removes the transit lines
/// of other stock, because the replay skips the entries that close them.
pub fn trim_row(keys: &Range<Vec<u8>>, key: &Vec<u8>, value: &mut Option<Vec<u8>>) -> bool {
    if (key[0] == Table::Transit as u8 || key[0] == Table::RejectedDispatch as u8)
        && let Some(Ok(mut row)) = value.as_deref().map(TransitRow::decode)
    {
        row.lines.retain(|line| {
            line.stock_keys()
                .iter()
                .any(|stock| keys.contains(&Table::Stock.encode_key(&stock.names())))
        });
        *value = (!row.lines.is_empty()).then(|| row.encode().to_vec());
    }
    let tables = [
        Table::Transit,
        Table::RejectedDispatch,
        Table::Receipts,
        Table::Decision,
    ]
    .map(|table| table as u8);
    keys.contains(key) || tables.contains(&key[0]) || key[0] >= kumo_view::FIRST_RESERVED_KEY_BYTE
}

/// Returns the range of the stock keys that start with `names`.
pub fn encode_key_range(names: &[&str]) -> Range<Vec<u8>> {
    let prefix = Table::Stock.encode_key(&Vec::from_iter(
        names.iter().chain(&[""]).map(|name| name.as_bytes()),
    ));
    // No key of names contains the byte 0xff.
    prefix.clone()..[&prefix[..], &[0xff]].concat()
}

/// Replaces the slots of `overlay` by those that the entry `bytes` declares.
pub fn declare_slots(overlay: &mut RowOverlay<'_>, bytes: &[u8]) {
    let mut keys = KeyList::default();
    Ledger.declare_keys(bytes, &mut keys);
    overlay.keys = keys.iter().map(<[u8]>::to_vec).collect();
}

/// Calls `visit` with each stock row that the entry `bytes` names. Returns false if the view decides on further ones.
pub fn visit_stock_keys<'a>(bytes: &'a [u8], visit: &mut dyn FnMut(StockKey<'a>)) -> bool {
    let mut is_complete = true;
    // A malformed entry changes no row.
    let _ = visit_operations(bytes, |operation| {
        is_complete &= visit_operation_keys(operation, visit)
    });
    is_complete
}

fn visit_operation_keys<'a>(
    operation: &Operation<'a>,
    visit: &mut dyn FnMut(StockKey<'a>),
) -> bool {
    match &operation.action {
        Action::Move(movement) => {
            let route_keys = movement
                .transit_postings()
                .flat_map(|line| line.stock_keys());
            movement
                .postings()
                .map(|posting| posting.key)
                .chain(route_keys)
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
                    is_complete & visit_operation_keys(operation, visit)
                });
        }
        Action::EndHandoff(_) | Action::JoinReceipt { .. } => return false,
        _ => {}
    }
    true
}

fn get_time_ms(operation: &Operation<'_>, timestamp_ms: i64) -> i64 {
    match &operation.action {
        Action::Move(movement) => movement
            .options
            .occurred_at
            .map_or(timestamp_ms, |seconds| {
                (seconds as i64).saturating_mul(1000)
            }),
        _ => timestamp_ms,
    }
}
