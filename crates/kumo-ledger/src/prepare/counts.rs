//! Records what a movement saw of its rows' counts, and what a count saw of its row's movements.

use std::convert::Infallible;

use kumo_view::Reason;

use super::Preparer;
use crate::names::compute_import_marker;
use crate::operation::{Count, Movement, Observed};
use crate::reason::{CONCURRENT_COUNT, NOT_FOUND};
use crate::rows::{RECORDING_MARGIN_SECONDS, RecountCauses, StockKey, StockRow, Table};
use crate::rules::{describe_stock, quote_name};
use crate::{MAX_CLOCK_DIFFERENCE_SECONDS, MAX_RECORDING_DELAY_SECONDS, tag};

/// Whether the last count of `row` follows `time`, and has cleared a flag.
fn is_recounted_since(row: &StockRow, time: u64) -> bool {
    row.counted_at() > Some(time) && row.last_count.has_doubtful_history()
}

impl Preparer<'_> {
    /// Records the counts of each row of `movement`, and whether the last one includes it.
    pub(super) fn observe_stock(&mut self, movement: &mut Movement<'_>, observed: &mut Observed) {
        let (options, sites, now) = (
            movement.options,
            [movement.source, movement.destination],
            self.now(),
        );
        if let Some(site) = options
            .before_count
            .unwrap_or_default()
            .iter()
            .find(|&site| !sites.contains(&Some(site)))
        {
            self.executor.reject(Reason::MALFORMED, || {
                format!(
                    "`before_count` has {}, whose stock the operation does not change",
                    quote_name(site)
                )
            });
        }
        // The reconciler would compare the date with the corrected clock.
        if self.view.has_ambiguous_dates && options.occurred_at.is_some() {
            observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
        }
        let Ok(()) = movement.visit_observed_counts(|key, delta, counts| {
            let row = self.executor.find_stock(key);
            counts.counts = row.count_since(row.counts, self.executor.period);
            counts.is_before_count = false;
            // A reconcile compares a date with this clock, if a count merges later.
            let is_compared = row.was_counted() || options.occurred_at.is_some();
            observed.has_unconfirmed_clock |= self.view.has_unconfirmed_clock && is_compared
                || self.may_precede_count_by_drift(&row, options.occurred_at);
            let is_protected_claim = |this: &mut Self| {
                delta < 0 && !options.is_completed && this.executor.is_escrow_owner(key).is_some()
            };
            // See `Operation::is_prompt_claim`.
            if delta == row.last_count.variance() && is_protected_claim(self) {
                observed.counter = Some(0);
            }
            if options.precedes_count(key.site) {
                self.check_included_change(key, &row, delta, observed);
                return Ok::<_, Infallible>(());
            }
            if let Some(max_time) = self.get_lost_attempt_time()
                && options.occurred_at.is_none()
                && delta != 0
            {
                observed.recount_causes |= Observed::LOST_ATTEMPT_MARK;
                if self.may_include_lost_attempt(&row, delta, max_time) {
                    // A recount that found no variance leaves the shares valid, so their holders continue.
                    let has_valid_shares = row.last_count.variance() == 0
                        && is_recounted_since(&row, max_time)
                        && is_protected_claim(self);
                    observed.recount_causes |= match has_valid_shares {
                        true => RecountCauses::REQUESTED,
                        false => RecountCauses::UNCERTAIN_TIME,
                    };
                }
            }
            if let Some(occurred_at) = options.occurred_at.filter(|_| row.was_counted()) {
                counts.is_before_count = row.counted_at().is_some_and(|time| {
                    occurred_at < time && time <= now + MAX_RECORDING_DELAY_SECONDS
                });
                let is_certain = row.counted_at().is_some_and(|time| {
                    occurred_at >= time
                        || (counts.is_before_count && occurred_at + RECORDING_MARGIN_SECONDS < time)
                });
                if !is_certain {
                    observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
                }
                // A count that only added goods may be an import, whose time is not that of its figures.
                if counts.is_before_count
                    && row.last_count.may_be_import()
                    && self.has_import_marker(key)
                {
                    observed.recount_causes |= RecountCauses::CONCURRENT;
                }
            }
            // A count of an earlier period can be collected with its row before this entry is confirmed.
            let (recording, mut last_count) = (
                self.executor
                    .describe_recording(options.occurred_at, observed),
                row.last_count,
            );
            if counts.counts == 0
                && !counts.is_before_count
                && !options.follows_counts()
                && last_count.is_close_to(recording)
                && last_count.record_later_movement(recording, delta)
            {
                observed.recount_causes |= RecountCauses::CONCURRENT;
            }
            // The inflow would hide the shortfall, although the missing goods may be others.
            if row.balance < 0
                && sites[1] == Some(key.site)
                && !counts.is_before_count
                && !self
                    .reversed_keys
                    .contains(&Table::Stock.encode_key(&key.names()))
            {
                observed.recount_causes |= RecountCauses::SHORTFALL;
            }
            Ok(())
        });
    }

    /// Whether a movement follows the last count of `row` by more than the rules' margin, but by so little that two
    /// confirmed clocks which have drifted apart explain it. The margin allows for one such clock and an exact one.
    fn may_precede_count_by_drift(&self, row: &StockRow, occurred_at: Option<u64>) -> bool {
        let error_seconds = (self.view.clock_error_ms / 1000).min(MAX_CLOCK_DIFFERENCE_SECONDS);
        let added_seconds = error_seconds.saturating_sub(kumo_clock::MAX_STEP_MS / 1000);
        let (time, margin) = match occurred_at {
            Some(time) => (time, MAX_CLOCK_DIFFERENCE_SECONDS),
            None => (self.now(), RECORDING_MARGIN_SECONDS),
        };
        (row.counted_at()).is_some_and(|counted_at| {
            (1..=added_seconds).contains(&time.saturating_sub(counted_at + margin))
        })
    }

    /// Returns [`WriterView::lost_attempt_time_ms`](kumo_view::WriterView::lost_attempt_time_ms) in Unix seconds.
    fn get_lost_attempt_time(&self) -> Option<u64> {
        (self.view.lost_attempt_time_ms)
            .filter(|_| self.executor.has_rules_6())
            .map(|time_ms| (time_ms / 1000).try_into().unwrap_or(0))
    }

    /// Whether a count of `row` may include a change of `delta` that was first recorded at or before `max_time`.
    fn may_include_lost_attempt(&self, row: &StockRow, delta: i64, max_time: u64) -> bool {
        let variance = row.last_count.variance();
        let may_precede_earlier_count =
            row.last_count.may_earlier_count_include(delta) || self.may_hide_earlier_count(row);
        if is_recounted_since(row, max_time) {
            // The count includes a larger outflow only together with an inflow, which then sets the flag.
            return (variance != 0 && (delta > 0 || variance <= delta))
                || may_precede_earlier_count;
        }
        may_precede_earlier_count
            || (row.last_count.get_included_changes())
                .is_some_and(|[min, max]| (min..=max).contains(&delta))
    }

    /// Whether `row` may have had a count after a lost attempt, and another that replaced it before rules version 6.
    /// Those rules stored no variance of the first.
    fn may_hide_earlier_count(&self, row: &StockRow) -> bool {
        let Some(raise_count) = (self.view.membership).find_raise_count(crate::RULES_VERSION_6)
        else {
            return false;
        };
        // The counters cover two periods.
        let first_period = self.executor.period - 1;
        let is_raise_recent = self
            .executor
            .context
            .writer
            .periods
            .find_period(raise_count)
            >= first_period;
        (is_raise_recent && row.count_since(row.counts, first_period) > 1)
            || (row.was_counted() && self.view.lost_attempt_checkpoint_count < raise_count)
    }

    pub(super) fn observe_count(&mut self, count: &mut Count<'_>, observed: &mut Observed) {
        // Only an entry from history has a prefix or a writer period.
        let is_resent = self.bytes[1] != 0;
        let (row, period) = (self.executor.find_stock(count.stock), self.executor.period);
        count.observed_counts = row.count_since(row.counts, period);
        observed.counter = Some(row.count_since(row.reports, period));
        let shown_quantity = count
            .observed_balance
            .filter(|&quantity| quantity != row.quantity() as i64 && !is_resent);
        // Nothing in such a count shows which movements preceded its first attempt.
        let may_be_late_retry = count.observed_balance.is_none()
            && count.occurred_at.is_none()
            && observed.client_instance.is_none()
            && row.count_since(row.reports, period - 1) > 0
            && self.get_lost_attempt_time().is_some_and(|time| {
                // A later one that changes no balance must be able to clear a flag.
                self.now() <= time + MAX_RECORDING_DELAY_SECONDS || count.counted != row.quantity()
            });
        count.observed_balance = shown_quantity.or(Some(row.balance));
        observed.has_unconfirmed_clock = self.view.has_unconfirmed_clock;
        if self.view.has_ambiguous_dates && count.occurred_at.is_some() {
            observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
        }
        let instance = observed.client_instance.take();
        let is_other_instance = match instance {
            Some(instance) => !row.has_instance(instance),
            // The view may have a movement that followed the date.
            None => {
                let is_late = (self
                    .executor
                    .describe_recording(count.occurred_at, observed))
                .is_late();
                // The counters cover two periods, and an empty row is collected after those.
                let may_lack_reports =
                    row.balance != 0 || (period >= 2 && !self.has_import_marker(count.stock));
                count.occurred_at.is_some()
                    && (row.count_since(row.reports, period - 1) > 0
                        || (is_late && may_lack_reports))
            }
        };
        if is_resent || may_be_late_retry {
            observed.recount_causes |= RecountCauses::STALE_COUNT;
        } else if shown_quantity.is_some()
            || is_other_instance
            || self.precedes_last_count(count, &row)
        {
            self.check_other_counts(count, &row, instance);
            // The reconciler of earlier rules takes a count to include all that its writer had seen.
            observed.recount_causes |=
                match count.occurred_at.is_some() && self.executor.has_rules_6() {
                    true => RecountCauses::CONCURRENT,
                    false => RecountCauses::STALE_COUNT,
                };
        }
    }

    /// Returns the time of the last count of `row`, unless that is in the future.
    fn get_last_count_time(&self, row: &StockRow) -> Option<u64> {
        (row.counted_at()).filter(|&time| time <= self.now() + RECORDING_MARGIN_SECONDS)
    }

    fn precedes_last_count(&self, count: &Count<'_>, row: &StockRow) -> bool {
        (count.occurred_at.zip(self.get_last_count_time(row)))
            .is_some_and(|(time, last_time)| time + MAX_CLOCK_DIFFERENCE_SECONDS < last_time)
    }

    /// Keeps a stale `count` from adding a variance that another count of `row` has added since it had `instance`.
    fn check_other_counts(&mut self, count: &mut Count<'_>, row: &StockRow, instance: Option<u64>) {
        let has_missed_count = instance.is_some_and(|instance| row.has_count_after(instance));
        let last_time = self.get_last_count_time(row);
        // The counts of an import's batch are running totals with one date.
        let may_be_repeat = has_missed_count || (instance.is_none() && self.bytes[0] != tag::BATCH);
        match count.occurred_at {
            Some(time)
                if self.precedes_last_count(count, row)
                    || (may_be_repeat && last_time >= Some(time)) =>
            {
                count.observed_balance = Some(count.counted as i64)
            }
            Some(_) if has_missed_count => count.observed_balance = Some(row.balance),
            None if has_missed_count => {
                count.observed_balance = Some(count.counted as i64);
                self.executor.reject(CONCURRENT_COUNT, || {
                    format!(
                        "{} has been counted since `instance` was read; read it again, or give `occurred_at`",
                        describe_stock(count.stock)
                    )
                });
            }
            _ => {}
        }
    }

    /// Checks a client's statement that the last count of `row` includes a change of `delta`.
    fn check_included_change(
        &mut self,
        key: StockKey<'_>,
        row: &StockRow,
        delta: i64,
        observed: &mut Observed,
    ) {
        if delta == 0 {
            return;
        }
        if !row.was_counted() {
            self.executor.reject(NOT_FOUND, || {
                format!(
                    "`before_count` has {}, but {} has no count; give `occurred_at` instead",
                    quote_name(key.site),
                    describe_stock(key)
                )
            });
        }
        // Then the client probably means a count of the site's other rows.
        let changes = row.last_count.get_included_changes();
        if self.executor.has_rules_6()
            && (!row.was_counted()
                || (row.counted_at().is_some()
                    && !changes.is_some_and(|[min, max]| (min..=max).contains(&delta))))
        {
            observed.recount_causes |= RecountCauses::UNCERTAIN_TIME;
        }
    }

    fn has_import_marker(&mut self, key: StockKey<'_>) -> bool {
        let names = key.names().map(String::from_utf8_lossy);
        let marker = compute_import_marker(names.each_ref().map(|name| &**name));
        let slot = self
            .executor
            .resolve_row(Table::Value, &[marker.as_bytes()]);
        self.executor.transaction.get(slot).is_some()
    }
}
