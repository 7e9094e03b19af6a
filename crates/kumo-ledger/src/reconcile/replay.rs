//! Replays one row's counts and postings in physical order.

use std::collections::BTreeSet;

use kumo_clock::{ClockMap, RootTime, TimeDifference, Timestamp, WriterClock};
use kumo_log::EntryId;
use kumo_view::HubClocks;

use super::sources::SourceClock;

const MAX_RECORDING_DELAY_MS: u64 = 1000 * crate::MAX_RECORDING_DELAY_SECONDS;
/// A row with more counts that may be the last stays flagged, which bounds the work for it.
const MAX_BASE_COUNT: usize = 16;

/// Where and when an operation was written.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub id: EntryId,
    /// The index of its [`SourceClock`].
    pub source_index: u32,
    /// The operation's index in its entry.
    pub operation_index: u32,
    /// The checkpoint that confirmed the entry.
    pub checkpoint_index: u64,
    /// The number of checkpoints that its writer had seen.
    pub checkpoint_count: u64,
    pub timestamp_ms: i64,
    /// Whether the clock of its source can verify `timestamp_ms`.
    pub has_clock: bool,
    /// `timestamp_ms` on the root of that clock, if it has exactly one.
    pub root_time: Option<RootTime>,
    /// Whether its writer may have taken the time from a hub, so that it confirms no clock.
    pub has_corrected_clock: bool,

    /// For a posting, whether the row's counters show that its writer had seen every count.
    pub follows_every_count: bool,
    /// For a count, whether its writer may have seen entries that followed its `occurred_at`.
    pub is_ordered_by_date: bool,
}

impl Origin {
    /// Whether the writer of `self` is known to have seen `other`. At least one of the two is a count.
    #[inline]
    pub fn follows(&self, other: &Self) -> bool {
        let get_offset = |origin: &Self| (origin.id.index, origin.operation_index);
        if self.is_ordered_by_date && self.id != other.id {
            return false;
        }
        self.follows_every_count
            || other.checkpoint_index < self.checkpoint_count
            || (self.id.log == other.id.log && get_offset(other) < get_offset(self))
    }
}

/// A count that shows what was on the shelf.
pub(super) struct Count {
    pub origin: Origin,
    pub counted: i64,
    pub time: CountTime,
}

/// What the timestamp of a [`Count`] is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CountTime {
    Recorded,
    /// The count's `occurred_at`.
    Dated,
    /// That of an import of opening stock, whose figures may be days older.
    Imported,
}

/// A change of the shelf.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub origin: Origin,
    pub delta: i64,
    /// The movement's `occurred_at`.
    pub occurred_at_ms: Option<i64>,
    /// Whether its client states that it followed each count that its writer had seen.
    pub follows_counts: bool,
    /// Whether its entry was applied.
    pub is_applied: bool,
    /// Whether the row's balance includes it.
    pub is_posted: bool,
    pub observed_counts: u64,
    /// What its entry states, which for a merged chain differs from [`Origin::checkpoint_count`].
    pub stated_checkpoint_count: u64,
}

/// The result of a replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Estimate {
    pub balance: i128,
    /// Whether every order that the clocks allow gives `balance`.
    pub is_certain: bool,
}

/// Whether one event physically followed another.
#[derive(Clone, Copy)]
struct Order {
    is_later: bool,
    is_certain: bool,
}

/// The reconciling hub's wall clock.
#[derive(Clone, Copy)]
pub(super) struct HubTime {
    now: Timestamp,
    /// Whether it agrees with another hub's, if there is one.
    agrees_with_peer: Option<bool>,
}

impl HubTime {
    pub fn new(hub: &HubClocks) -> Self {
        Self {
            now: hub.now,
            agrees_with_peer: hub.samples.agrees_with_peer(hub.now.clock.clock),
        }
    }
}

/// Orders events by causality where that is known, and otherwise by verified clocks.
pub(super) struct Timeline<'a> {
    clocks: &'a ClockMap,
    sources: &'a [SourceClock<'a>],
    hub: HubTime,
    /// The clocks of each comparison that lacked evidence.
    pub unverified_clocks: BTreeSet<WriterClock>,
}

impl<'a> Timeline<'a> {
    pub fn new(clocks: &'a ClockMap, hub: HubTime, sources: &'a [SourceClock<'a>]) -> Self {
        Self {
            clocks,
            sources,
            hub,
            unverified_clocks: BTreeSet::new(),
        }
    }

    /// Estimates the balance from the physically latest of `counts`. Returns `None` without a count.
    pub fn estimate_balance(&mut self, counts: &[Count], changes: &[Change]) -> Option<Estimate> {
        let (latest, alternatives) = self.find_latest_count(counts.iter())?;
        let mut estimate = self.replay_changes(latest, changes);
        estimate.is_certain &= alternatives.len() < MAX_BASE_COUNT;
        for &count in alternatives.iter().take(MAX_BASE_COUNT) {
            let alternative = self.replay_changes(count, changes);
            estimate.is_certain &=
                alternative.is_certain && alternative.balance == estimate.balance;
        }
        Some(estimate)
    }

    /// Returns the balance if the last count found the most that the previous count and any order of `changes` allow.
    /// It then includes every inflow of uncertain order and no such outflow, since a loss can only lower a count.
    pub fn infer_balance(&mut self, counts: &[Count], changes: &[Change]) -> Option<i128> {
        let is_unique = |(_, alternatives): &(_, Vec<_>)| alternatives.is_empty();
        let (last, _) = self.find_latest_count(counts.iter()).filter(is_unique)?;
        let earlier_counts = counts.iter().filter(|&count| !std::ptr::eq(count, last));
        let (previous, _) = self.find_latest_count(earlier_counts).filter(is_unique)?;
        let (mut max_counted, mut balance) = (i128::from(previous.counted), last.counted.into());
        for change in changes {
            let [to_previous, to_last] =
                [previous, last].map(|count| self.order_change(count, change));
            // An outflow may precede both counts. An open conflict has the delta 0 until its correction.
            let follows_previous = to_previous.is_later && to_previous.is_certain;
            if !to_last.is_certain && (change.delta == 0 || !follows_previous) {
                return None;
            }
            let choose_order = |order: Order, default| {
                if order.is_certain {
                    order.is_later
                } else {
                    default
                }
            };
            if choose_order(to_last, change.delta < 0) {
                balance += i128::from(change.delta);
            } else if choose_order(to_previous, change.delta > 0) {
                max_counted += i128::from(change.delta);
            }
        }
        (max_counted == last.counted.into()).then_some(balance)
    }

    /// Whether an undated one of `changes` that was recorded after the last of `counts` equals that count's `variance`.
    pub fn may_have_late_record(
        &mut self,
        counts: &[Count],
        changes: &[Change],
        variance: i128,
    ) -> bool {
        let Some((last, _)) = self
            .find_latest_count(counts.iter())
            .filter(|_| variance != 0)
        else {
            return false;
        };
        changes.iter().any(|change| {
            i128::from(change.delta) == variance
                && change.occurred_at_ms.is_none()
                && !(change.follows_counts && change.origin.follows(&last.origin))
                && self.order_change(last, change).is_later
        })
    }

    /// Returns the physically latest of `counts` by the clocks' estimates, and the others that may be the latest.
    fn find_latest_count<'b>(
        &mut self,
        counts: impl Iterator<Item = &'b Count> + Clone,
    ) -> Option<(&'b Count, Vec<&'b Count>)> {
        let latest = counts.clone().reduce(|latest, count| {
            match self.compare_entries(&latest.origin, &count.origin).is_later {
                true => count,
                false => latest,
            }
        })?;
        let alternatives = counts.filter(|&count| {
            let order = self.compare_entries(&count.origin, &latest.origin);
            !(std::ptr::eq(count, latest) || (order.is_later && order.is_certain))
        });
        Some((latest, alternatives.collect()))
    }

    /// Whether `second` is estimated to have followed `first`.
    pub fn is_later_count(&mut self, first: &Count, second: &Count) -> bool {
        self.compare_entries(&first.origin, &second.origin).is_later
    }

    /// Returns what `count` found plus those of `changes` that followed it.
    pub fn replay_changes(&mut self, count: &Count, changes: &[Change]) -> Estimate {
        let mut estimate = Estimate {
            balance: count.counted.into(),
            is_certain: true,
        };
        for change in changes {
            let order = self.order_change(count, change);
            estimate.balance += i128::from(if order.is_later { change.delta } else { 0 });
            estimate.is_certain &= order.is_certain;
        }
        estimate
    }

    /// Returns what `count` found plus the posted `changes` that followed it, without the clock comparisons that only
    /// certainty needs.
    pub fn compute_balance(&mut self, count: &Count, changes: &[Change]) -> i128 {
        let later_deltas = (changes.iter())
            .filter(|change| change.is_posted && self.estimate_order(count, change, false).is_later)
            .map(|change| i128::from(change.delta));
        i128::from(count.counted) + later_deltas.sum::<i128>()
    }

    /// Returns whether the goods of `change` moved after `count`, if every order that the clocks allow says so.
    pub fn find_certain_order(&mut self, count: &Count, change: &Change) -> Option<bool> {
        let order = self.order_change(count, change);
        order.is_certain.then_some(order.is_later)
    }

    /// Whether the goods of `change` moved after `count`.
    #[inline(always)]
    fn order_change(&mut self, count: &Count, change: &Change) -> Order {
        self.estimate_order(count, change, true)
    }

    /// Like [`Self::order_change`], but only `is_later` is valid unless `needs_certainty` is set.
    #[inline(always)]
    fn estimate_order(&mut self, count: &Count, change: &Change, needs_certainty: bool) -> Order {
        let order = self.order_change_by_times(count, change, needs_certainty);
        match count.time == CountTime::Imported
            && !count.origin.follows(&change.origin)
            && !order.is_later
        {
            true => Order {
                is_later: true,
                is_certain: false,
            },
            false => order,
        }
    }

    #[inline(always)]
    fn order_change_by_times(
        &mut self,
        count: &Count,
        change: &Change,
        needs_certainty: bool,
    ) -> Order {
        let mut order = self.compare_entries(&count.origin, &change.origin);
        // The node that saves a count from paper may have seen movements that followed it.
        if count.time == CountTime::Dated
            && count.origin.follows(&change.origin)
            && (self.measure_between(&count.origin, &change.origin))
                .is_some_and(|difference| difference.estimate_ms > difference.error_ms as i64)
        {
            order = self.compare_times(&count.origin, &change.origin);
        }
        // A movement precedes its entry, so its date matters only if the entry may follow the count.
        if let Some(occurred_at_ms) = change.occurred_at_ms
            && (order.is_later || !order.is_certain)
        {
            let date_order = self.compare_date(&count.origin, &change.origin, occurred_at_ms);
            order = date_order.unwrap_or(Order {
                is_later: occurred_at_ms >= count.origin.timestamp_ms,
                is_certain: false,
            });
        } else if needs_certainty && change.origin.follows(&count.origin) && !change.follows_counts
        {
            // The goods may have moved before the count, although their clerk saw it before recording that.
            let time_order = self.compare_times(&count.origin, &change.origin);
            order.is_certain = time_order.is_later && time_order.is_certain;
        }
        order
    }

    /// Whether the entry `second` followed `first`. A count includes whatever its writer had seen.
    #[inline(always)]
    fn compare_entries(&mut self, first: &Origin, second: &Origin) -> Order {
        if second.follows(first) || first.follows(second) {
            return Order {
                is_later: second.follows(first),
                is_certain: true,
            };
        }
        self.compare_times(first, second)
    }

    /// Whether the work of `second` followed that of `first`, by their clocks alone.
    #[inline(always)]
    fn compare_times(&mut self, first: &Origin, second: &Origin) -> Order {
        match self.measure_between(first, second) {
            Some(TimeDifference {
                estimate_ms,
                error_ms,
            }) => Order {
                is_later: estimate_ms >= 0,
                is_certain: estimate_ms.unsigned_abs() > error_ms + MAX_RECORDING_DELAY_MS,
            },
            None => Order {
                is_later: second.timestamp_ms >= first.timestamp_ms,
                is_certain: false,
            },
        }
    }

    /// Whether `occurred_at_ms` of `movement` follows `count`. A date is an absolute time, so it is compared with
    /// the count's time on three wall clocks: both writers' and the hub's. Returns `None` unless all give the same
    /// order, and another machine confirms one of them.
    #[inline(never)]
    fn compare_date(
        &mut self,
        count: &Origin,
        movement: &Origin,
        occurred_at_ms: i64,
    ) -> Option<Order> {
        let to_entry = self.measure_between(count, movement)?;
        let to_hub = self.measure_difference(count, Some(self.hub.now))?;
        let error_ms = to_entry.error_ms.max(to_hub.error_ms);
        let count_times = [
            (self.get_source(count).writer, count.timestamp_ms),
            (
                self.get_source(movement).writer,
                movement.timestamp_ms.saturating_sub(to_entry.estimate_ms),
            ),
            (
                self.hub.now.clock.writer,
                self.hub.now.timestamp_ms.saturating_sub(to_hub.estimate_ms),
            ),
        ];
        let is_corrected = [
            count.has_corrected_clock,
            movement.has_corrected_clock,
            false,
        ];
        let comparisons = [(0, 1), (0, 2), (1, 2)]
            .into_iter()
            .filter_map(|(first, second)| {
                let are_independent = !(is_corrected[first] || is_corrected[second]);
                let (first, second) = (count_times[first], count_times[second]);
                (first.0 != second.0)
                    .then_some(are_independent && first.1.abs_diff(second.1) <= error_ms)
            });
        // The clock of an only machine is all that there is to trust.
        let is_confirmed = comparisons
            .chain(self.hub.agrees_with_peer)
            .max()
            .unwrap_or(true);

        // A clerk who enters a movement right after a count of the same device has dated it against that count's clock.
        let is_prompt = movement.follows(count)
            && self.get_source(movement).writer == self.get_source(count).writer
            && to_entry.estimate_ms.unsigned_abs() <= MAX_RECORDING_DELAY_MS;
        let mut order = Order {
            is_later: occurred_at_ms >= count.timestamp_ms,
            is_certain: true,
        };
        for (_, counted_at_ms) in count_times {
            if is_prompt && order.is_later && counted_at_ms.abs_diff(count.timestamp_ms) <= error_ms
            {
                continue;
            }
            let distance_ms = occurred_at_ms.abs_diff(counted_at_ms);
            if (occurred_at_ms >= counted_at_ms) != order.is_later || distance_ms <= error_ms {
                return None;
            }
            order.is_certain &= (order.is_later && movement.follows(count))
                || distance_ms > error_ms + MAX_RECORDING_DELAY_MS;
        }
        is_confirmed.then_some(order)
    }

    fn get_source(&self, origin: &Origin) -> &SourceClock<'a> {
        &self.sources[origin.source_index as usize]
    }

    fn get_timestamp(&self, origin: &Origin) -> Option<Timestamp> {
        Some(Timestamp {
            clock: self.get_source(origin).clock.filter(|_| origin.has_clock)?,
            timestamp_ms: origin.timestamp_ms,
        })
    }

    #[inline]
    fn measure_between(&mut self, start: &Origin, end: &Origin) -> Option<TimeDifference> {
        if let (Some(start_time), Some(end_time)) = (&start.root_time, &end.root_time)
            && let difference @ Some(_) =
                start_time.measure_difference(end_time, [start.timestamp_ms, end.timestamp_ms])
        {
            debug_assert_eq!(
                difference,
                self.measure_difference(start, self.get_timestamp(end))
            );
            return difference;
        }
        self.measure_difference(start, self.get_timestamp(end))
    }

    #[inline(never)]
    fn measure_difference(
        &mut self,
        start: &Origin,
        end: Option<Timestamp>,
    ) -> Option<TimeDifference> {
        let (start, end) = self.get_timestamp(start).zip(end)?;
        let difference = self.clocks.measure_difference(start, end);
        if difference.is_none() {
            self.unverified_clocks.extend([start.clock, end.clock]);
        }
        difference
    }
}
