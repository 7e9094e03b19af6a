//! Counts, and the reconciles that decide those which were concurrent with movements.

use kumo_view::Reason;

use super::{Executor, Mode, describe_stock};
use crate::Addition;
use crate::operation::{Count, Observed, ReconcileLine};
use crate::reason::{CONCURRENT_COUNT, INSUFFICIENT_STOCK, NOT_OWNER};
use crate::rows::{Recording, RecountCauses, StockRow, Table};

impl Executor<'_> {
    #[inline(always)]
    pub(crate) fn describe_recording(
        &self,
        occurred_at: Option<u64>,
        observed: &Observed,
    ) -> Recording {
        Recording {
            recorded_at: (self.context.timestamp_ms / 1000).clamp(0, crate::MAX_TIME as i64) as u64,
            occurred_at,
            has_unconfirmed_clock: observed.has_unconfirmed_clock,
            is_prompt: false,
        }
    }

    pub(super) fn count_stock(&mut self, count: &Count<'_>, observed: &Observed) {
        self.check_site(count.stock.site);
        let slot = self.take_slot(|| Table::Stock.encode_key(&count.stock.names()));
        let (mut row, writer) = (self.read_stock(slot), self.writer_period);
        row.advance_to(self.period);
        let has_missed_count = row.has_missed_count(count.observed_counts, writer);
        let has_missed_report = writer.is_outdated
            || observed.counter != Some(row.count_since(row.reports, writer.period));
        let mut causes = self.entry_causes | observed.recount_causes;
        if observed.client_instance.is_some() {
            causes |= RecountCauses::STALE_COUNT;
        }
        if has_missed_count || has_missed_report {
            causes |= RecountCauses::CONCURRENT;
        }
        let mut recording = self.describe_recording(count.occurred_at, observed);
        recording.occurred_at = count
            .occurred_at
            .map(|time| time.min(recording.recorded_at));
        let (previous_count, was_flagged) = (row.last_count, row.needs_recount());
        let was_concurrent = row.causes.contains(RecountCauses::CONCURRENT);
        let mut variance = 0;
        // No balance or reconcile uses any other rejected count, so it includes no movement.
        let is_recorded = !(self.is_rejected() && self.has_rules_6())
            || self.mode == Mode::Reject(CONCURRENT_COUNT);
        if is_recorded {
            row.last_count.record_inexact_count(recording);
        }
        match self.mode {
            Mode::Reject(CONCURRENT_COUNT) => {
                causes |= RecountCauses::CONCURRENT;
                // A reconcile may give this count a variance.
                self.record_effect(count.stock, [0; 2]);
            }
            Mode::Reject(Reason::DUPLICATE) => causes |= RecountCauses::POSSIBLE_RETRY,
            Mode::Reject(_) => causes |= RecountCauses::REJECTED_ENTRY,
            Mode::Apply | Mode::Precheck => {
                self.check_count(count, has_missed_count && !writer.is_outdated);
                self.check_reserved_goods(count, causes, &row);
                let mut observed_balance = count.observed_balance.unwrap_or(row.balance);
                if !causes.intersects(RecountCauses::CONCURRENT | RecountCauses::STALE_COUNT) {
                    let variance =
                        (!row.needs_recount()).then_some(count.counted as i64 - row.balance);
                    row.last_count = previous_count;
                    row.last_count.record_exact_count(recording, variance);
                    if !RecountCauses::CONCURRENT.contains(row.recount_causes()) {
                        row.last_count.record_doubtful_history();
                    }
                    observed_balance = row.balance;
                    row.remove_causes(RecountCauses::all());
                    row.clear_receipt_flags();
                }
                variance = count.counted as i64 - observed_balance;
                // The count that it may have missed may have subtracted the same loss. A reconcile decides that.
                if has_missed_count
                    && previous_count.exists()
                    && (0..self.period - 1).contains(&writer.period)
                    && self.has(Addition::DeferredOutdatedCounts)
                {
                    variance = variance.max(0);
                }
                row.balance = self.add_quantity(row.balance, variance);
                self.record_effect(count.stock, [variance; 2]);
            }
        }
        if is_recorded && self.has_rules_6() {
            (row.last_count).record_previous_count(previous_count, recording, was_flagged);
        }
        let time = recording.occurred_at.unwrap_or(recording.recorded_at);
        if is_recorded
            && self.has_rules_6()
            && row
                .last_count
                .time()
                .is_none_or(|last_time| last_time == time)
        {
            row.last_count.set_variance(variance);
        }
        row.add_causes(causes, self.context.id);
        let has_cleared_flag = was_concurrent && !row.causes.contains(RecountCauses::CONCURRENT);
        if self.has_rules_6() && (has_cleared_flag || row.unreconciled_count_total > 0) {
            row.unreconciled_count_total = row.unreconciled_count_total.saturating_add(1);
        }
        row.reports.current += 1;
        row.counts.current += 1;
        row.count_period = self.period;
        self.write_stock(slot, count.stock, &mut row);
    }

    fn check_count(&mut self, count: &Count<'_>, is_concurrent: bool) {
        if is_concurrent {
            self.reject(CONCURRENT_COUNT, || {
                format!("{} has been counted since", describe_stock(count.stock))
            });
        }
    }

    /// The precheck refuses a `count` that would leave less than is reserved, unless the item is protected. `causes` are those that it sets.
    fn check_reserved_goods(&mut self, count: &Count<'_>, causes: RecountCauses, row: &StockRow) {
        // An exact count must be able to clear a flag, unless a client merely asked for that flag.
        let is_recount = causes.is_empty()
            && !(RecountCauses::STALE_COUNT | RecountCauses::REQUESTED)
                .contains(row.recount_causes());
        let reserved = row.reserved.min(row.quantity());
        let balance =
            row.balance + count.counted as i64 - count.observed_balance.unwrap_or(row.balance);
        if self.mode == Mode::Precheck
            && balance.max(0) < reserved as i64
            && !is_recount
            && self.is_escrow_owner(count.stock).is_none()
        {
            self.reject(INSUFFICIENT_STOCK, || format!(
                "{reserved} of {} are reserved; release them, or save the count without the precheck", describe_stock(count.stock)));
        }
    }

    /// Applies the `lines` whose counters, which their writer read in `period`, have not changed.
    pub(super) fn reconcile_stock(
        &mut self,
        period: i64,
        lines: &[ReconcileLine<'_>],
        variances: &[(u64, ReconcileLine<'_>)],
    ) {
        if !self.context.writer.is_confirmer {
            self.reject(NOT_OWNER, || {
                "only a confirmer may write `stock.reconcile`".into()
            });
        }
        if self.writer_period.is_outdated || !(self.period - 1..=self.period).contains(&period) {
            return;
        }
        for line in lines {
            self.update_stock(line.stock, &mut |this, row| {
                if [row.counts, row.flags].map(|counter| row.count_since(counter, period))
                    != [line.counts, line.flags]
                {
                    return;
                }
                row.balance = this.add_quantity(row.balance, line.delta);
                this.record_effect(line.stock, [line.delta; 2]);
                row.unreconciled_count_total = 0;
                if this.has_rules_6() && row.was_counted() {
                    let earlier_parts = variances
                        .iter()
                        .filter(|(_, part)| part.stock == line.stock);
                    let variance = earlier_parts
                        .fold(row.last_count.variance() + line.delta, |sum, (_, part)| {
                            sum.saturating_sub(part.delta)
                        });
                    row.last_count.set_variance(variance);
                }
                if line.needs_recount {
                    row.add_causes(RecountCauses::CONCURRENT, this.context.id);
                } else {
                    row.remove_causes(RecountCauses::CONCURRENT);
                    row.flags.current += 1;
                }
                if line.is_inferred {
                    row.last_count.record_inferred_order();
                }
            });
        }
    }
}
