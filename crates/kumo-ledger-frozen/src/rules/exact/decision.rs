//! `conflict.correct` and `conflict.resolve`.

use std::collections::BTreeSet;

use kumo_log::{EntryId, codec};
use kumo_view::{Conflict, Transaction};

use super::rejection::list_changes;
use super::repetition::Repetitions;
use super::stock::{Direction, mark_corrected};
use super::{ExactExecutor, Report};
use crate::MAX_LIST_LENGTH;
use crate::application::contains_operation;
use crate::observed::Fact;
use crate::operation::{Operation, count_operations};
use crate::prefix::{EndedOffer, Prefix};
use crate::reason::{NOT_FOUND, OVERFLOW};
use crate::rows::{StockKey, StockRow, Table, decode_key, get_base_name};
use crate::rules::import::{MarkerState, find_marker};
use crate::rules::resolution::{Decision, Tombstone};
use crate::rules::{Executor, Mode, Verdict, decode_row, ensure};

/// The most stock rows that one operation reports on: two for each offer that a legacy one may mean.
const MAX_ROWS_PER_OPERATION: usize = 2 * super::legacy::MAX_CANDIDATE_COUNT;
/// The most stock rows in a tombstone or a `conflict.resolve`. Only a legacy conflict can report on more.
const MAX_RECORDED_ROW_COUNT: usize = 2 * MAX_LIST_LENGTH;

/// The row keys of stock rows.
pub(super) type StockKeys = BTreeSet<Vec<u8>>;

/// Decodes the `row` of the conflict `id`. A malformed entry has no operation.
pub(super) fn decode_conflict(id: EntryId, row: &[u8]) -> Verdict<Option<Conflict<'_>>> {
    let conflict = decode_row(Some(row), |row| {
        Conflict::decode(&Conflict::encode_key(id), row)
    })?;
    Ok(count_operations(conflict.operation).map(|_| conflict))
}

/// Makes the changes of a correction of `conflict` to the stock and the handoffs.
pub(crate) fn preview_exact_correction(
    conflict: &Conflict<'_>,
    rules_version: u32,
    ended_offers: &[EndedOffer<'_>],
    transaction: &mut dyn Transaction,
) -> Verdict {
    if count_operations(conflict.operation).is_some() {
        let mut executor = Executor::from_conflict(conflict, transaction);
        executor.is_version_4 = rules_version >= 4;
        ExactExecutor::new(&mut executor).apply_correction(conflict.operation, ended_offers)?;
    }
    Ok(())
}

impl ExactExecutor<'_, '_> {
    /// Calls `run` with an executor for the entry of `conflict`.
    pub(super) fn run_as_conflict<T>(
        &mut self,
        conflict: &Conflict<'_>,
        run: impl FnOnce(&mut ExactExecutor<'_, '_>) -> T,
    ) -> T {
        let mut executor = Executor::from_conflict(conflict, self.base.transaction);
        executor.corrected_count = self.base.corrected_count;
        executor.is_version_4 = self.base.is_version_4;
        let result = run(&mut ExactExecutor::new(&mut executor));
        self.base.corrected_count = executor.corrected_count;
        result
    }

    /// Whether a correction leaves `conflict` open unless it has an [`EndedOffer`].
    pub fn needs_history(conflict: &Conflict<'_>, transaction: &mut dyn Transaction) -> bool {
        count_operations(conflict.operation).is_some()
            && ExactExecutor::new(&mut Executor::from_conflict(conflict, transaction))
                .has_unknown_goods(conflict.operation)
                == Ok(true)
    }

    pub(super) fn read_conflict_row(&mut self, id: EntryId) -> Option<Vec<u8>> {
        let slot = self.base.transaction.resolve_key(&Conflict::encode_key(id));
        self.base.transaction.get(slot).map(<[u8]>::to_vec)
    }

    /// Bounds the work of one entry.
    fn count_decided_operations(&mut self, conflict: &Conflict<'_>) -> Verdict {
        self.base.corrected_count += count_operations(conflict.operation).unwrap_or(1);
        ensure(self.base.corrected_count <= MAX_LIST_LENGTH, OVERFLOW)
    }

    /// Like [`count_decided_operations`](Self::count_decided_operations), for a conflict of which only `keys` are known.
    pub(super) fn count_decided_rows(&mut self, keys: &StockKeys) -> Verdict {
        self.base.corrected_count += keys.len() / MAX_ROWS_PER_OPERATION;
        ensure(self.base.corrected_count <= MAX_LIST_LENGTH, OVERFLOW)
    }

    fn is_legacy_conflict(&mut self, id: EntryId) -> Verdict<bool> {
        let row = self.read_conflict_row(id).ok_or(NOT_FOUND)?;
        Ok(decode_conflict(id, &row)?.is_none_or(|conflict| !Prefix::is_next(conflict.operation)))
    }

    fn close_conflict(&mut self, id: EntryId, decision: Decision) -> Verdict {
        let stock_keys = self.find_conflict_keys(id)?;
        // Without a tombstone, a legacy `conflict.resolve` of this conflict would become a conflict itself.
        if !stock_keys.is_empty() || (self.base.is_version_4 && self.is_legacy_conflict(id)?) {
            self.base.write_tombstone(
                id,
                &Tombstone {
                    decision,
                    stock_keys,
                    movement_hashes: Vec::new(),
                },
            );
        }
        let slot = self.base.transaction.resolve_key(&Conflict::encode_key(id));
        self.base.transaction.delete(slot);
        Ok(())
    }

    /// A closed conflict is no error, so that corrections of overlapping groups all apply.
    pub(super) fn correct_conflict(&mut self, id: EntryId, report: Report<'_>) -> Verdict {
        let Some(row) = self.read_conflict_row(id) else {
            return self.dispute_resolution(id, report);
        };
        if let Some(conflict) = decode_conflict(id, &row)? {
            self.count_decided_operations(&conflict)?;
            let ended_offers: Vec<EndedOffer<'_>> =
                codec::decode("ended offers", report.get_state().names).unwrap_or_default();
            if !self.run_as_conflict(&conflict, |executor| {
                executor.apply_correction(conflict.operation, &ended_offers)
            })? {
                return Ok(());
            }
        }
        self.close_conflict(id, Decision::Recorded)
    }

    /// Records the goods of the executor's rejected entry `bytes`. Returns whether the conflict may be closed.
    fn apply_correction(&mut self, bytes: &[u8], ended_offers: &[EndedOffer<'_>]) -> Verdict<bool> {
        if contains_operation(bytes, |operation| operation.is_decision()) {
            // Its movements may repeat those of the conflict that it names.
            let keys = self.list_stock_keys(bytes)?;
            self.request_recounts(&keys)?;
            self.visit_reports(bytes, Mode::Correction, Self::record_rejected_resolution)?;
            return Ok(true);
        }
        self.restore_ended_offers(bytes, ended_offers)?;
        if self.has_unknown_goods(bytes)? {
            return Ok(false);
        }
        let (mut marker_state, mut import_position) = (MarkerState::Absent, None);
        self.visit_reports(bytes, Mode::Correction, |executor, operation, report| {
            marker_state = marker_state.advance(operation, executor.base.transaction);
            executor.mark_rows_corrected(operation, report)?;
            if let (Operation::Receive(stock, quantity), Some(position)) =
                (operation, &mut import_position)
            {
                executor.correct_import(position, marker_state, stock, *quantity, report)?;
                position.1 += 1;
                return Ok(());
            }
            import_position = find_marker(operation).map(|(key, value)| {
                if marker_state == MarkerState::Absent {
                    let slot = executor.base.transaction.resolve_key(&key);
                    executor.base.transaction.put(slot, value);
                }
                (key, 0)
            });
            executor.move_goods(operation, report)
        })?;
        Ok(true)
    }

    pub(super) fn update_reported_rows(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
        update: impl Fn(&mut StockRow),
    ) -> Verdict {
        let mut keys = StockKeys::new();
        self.collect_stock_keys(operation, report, &mut keys)?;
        self.update_rows(&keys, update)
    }

    pub(super) fn mark_rows_corrected(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
    ) -> Verdict {
        self.update_reported_rows(operation, report, |row| {
            mark_corrected(row, report);
            // Whether this operation changes the row may depend on the order of the corrections.
            if report.mode == Mode::Correction {
                row.repay_shortfall();
            }
        })
    }

    /// Whether the entry `bytes` ends a handoff that it only names, and of which no row is left. Such a
    /// conflict stays open, because there is no stock row to request a recount of.
    fn has_unknown_goods(&mut self, bytes: &[u8]) -> Verdict<bool> {
        let (mut offered_names, mut is_unknown) = (BTreeSet::new(), false);
        self.visit_reports(bytes, Mode::Correction, |executor, operation, report| {
            match *operation {
                Operation::OfferHandoff(name, _) => {
                    offered_names.insert(get_base_name(name).to_vec());
                }
                Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) => {
                    let mut keys = StockKeys::new();
                    executor.collect_stock_keys(operation, report, &mut keys)?;
                    is_unknown |= keys.is_empty() && !offered_names.contains(get_base_name(name));
                }
                _ => {}
            }
            Ok(())
        })?;
        Ok(is_unknown)
    }

    /// Runs a correction of the closed conflict `id`. If it has not seen a `conflict.resolve`, two writers
    /// disagree on whether the goods moved.
    pub(super) fn dispute_resolution(&mut self, id: EntryId, report: Report<'_>) -> Verdict {
        let has_seen_decision =
            report.get_state().is_settled || report.observed.get(Fact::Revision).is_some();
        let tombstone = self.base.read_tombstone(id)?;
        if let Some(tombstone) = &tombstone {
            self.count_decided_rows(&tombstone.stock_keys)?;
        }
        match tombstone {
            Some(tombstone) if tombstone.decision == Decision::Resolved && !has_seen_decision => {
                self.request_recounts(&tombstone.stock_keys)?;
                self.base.set_decision(id, Decision::Disputed)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn resolve_conflict(
        &mut self,
        id: EntryId,
        repetitions: &Repetitions<'_>,
    ) -> Verdict {
        let row = self.read_conflict_row(id).ok_or(NOT_FOUND)?;
        let mut decision = Decision::Recorded;
        if let Some(conflict) = decode_conflict(id, &row)? {
            self.count_decided_operations(&conflict)?;
            self.run_as_conflict(&conflict, |executor| {
                executor.visit_reports(
                    conflict.operation,
                    Mode::Correction,
                    |executor, operation, report| {
                        if !operation.reports_goods() || repetitions.is_repeated(report.id) {
                            return Ok(());
                        }
                        decision = Decision::Resolved;
                        executor.discard_operation(operation, report)
                    },
                )
            })?;
        }
        self.close_conflict(id, decision)
    }

    fn discard_operation(&mut self, operation: &Operation<'_>, report: Report<'_>) -> Verdict {
        self.update_reported_rows(operation, report, |row| {
            row.history.is_recount_requested |= row.history.has_revoked_request
        })?;
        for (stock, direction, quantity) in list_changes(operation, report) {
            let (mut row, follows_counts) =
                self.begin_movement(&stock, direction, quantity, report)?;
            if follows_counts && direction == Direction::Inflow {
                row.discard_inflow();
            }
            // This entry or another may replace a movement that a count already includes.
            if !follows_counts
                || (report.is_legacy() && self.may_miss_version_1_count(&stock, &row)?)
            {
                row.request_recount();
            }
            self.write_stock(&stock, row)?;
        }
        match *operation {
            Operation::OfferHandoff(name, transfer) => {
                self.discard_offer(self.build_offer(name, &transfer, report))
            }
            Operation::AcceptHandoff(name, acceptance) => {
                self.discard_end(name, Some(acceptance), report)
            }
            Operation::CancelHandoff(name) => self.discard_end(name, None, report),
            _ => Ok(()),
        }
    }

    /// Returns the stock rows of the open or closed conflict `id`.
    pub(super) fn find_conflict_keys(&mut self, id: EntryId) -> Verdict<StockKeys> {
        let Some(row) = self.read_conflict_row(id) else {
            return Ok(self
                .base
                .read_tombstone(id)?
                .map(|tombstone| tombstone.stock_keys)
                .unwrap_or_default());
        };
        match decode_conflict(id, &row)? {
            Some(conflict) => self.run_as_conflict(&conflict, |executor| {
                let keys = executor.list_stock_keys(conflict.operation)?;
                Ok(keys.into_iter().take(MAX_RECORDED_ROW_COUNT).collect())
            }),
            None => Ok(StockKeys::new()),
        }
    }

    /// Returns the stock rows that the executor's entry `bytes` reports on.
    pub(super) fn list_stock_keys(&mut self, bytes: &[u8]) -> Verdict<StockKeys> {
        let mut keys = StockKeys::new();
        self.visit_reports(bytes, Mode::Correction, |executor, operation, report| {
            executor.collect_stock_keys(operation, report, &mut keys)
        })?;
        Ok(keys)
    }

    fn collect_stock_keys(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
        keys: &mut StockKeys,
    ) -> Verdict {
        let mut insert_key =
            |stock: StockKey<'_>| keys.extend([Table::Stock.encode_key(&stock.names())]);
        list_changes(operation, report)
            .into_iter()
            .for_each(|(stock, ..)| insert_key(stock));
        let (name, route) = match *operation {
            Operation::AcceptHandoff(name, acceptance) => (name, acceptance.route),
            Operation::CancelHandoff(name) => (name, None),
            Operation::OfferHandoff(name, transfer) => (name, Some(transfer.route())),
            Operation::Count(ref count) => {
                insert_key(count.stock);
                return Ok(());
            }
            _ => return Ok(()),
        };
        if let Some(route) = route.or(report
            .observed
            .handoff
            .and_then(|handoff| handoff.get_route()))
        {
            [route.source, route.destination()]
                .into_iter()
                .for_each(insert_key);
        } else if report.is_legacy() {
            let candidates = self
                .list_legacy_candidates(name, report.observed)?
                .into_iter();
            for buffer in candidates
                .map(|(buffer, _)| buffer)
                .chain(self.read_legacy_match(report)?)
            {
                let route = buffer.decode_offer()?.handoff.route;
                [route.source, route.destination()]
                    .into_iter()
                    .for_each(&mut insert_key);
            }
        }
        Ok(())
    }

    pub(super) fn request_recounts(&mut self, keys: &StockKeys) -> Verdict {
        self.update_rows(keys, StockRow::request_recount)
    }

    /// An entry may supply `keys`, so those that no operation could name are skipped.
    fn update_rows(&mut self, keys: &StockKeys, update: impl Fn(&mut StockRow)) -> Verdict {
        for names in keys.iter().filter_map(|key| decode_key::<3>(key).ok()) {
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            if !site.is_empty()
                && !item.is_empty()
                && names.iter().all(|name| name.len() <= crate::MAX_NAME_BYTES)
            {
                self.update_stock(&StockKey { site, item, lot }, &update)?;
            }
        }
        Ok(())
    }
}
