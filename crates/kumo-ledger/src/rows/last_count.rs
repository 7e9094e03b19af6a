//! Decides whether a row's last count may include a movement that is recorded after it.
//!
//! `journal/ledger/late-records.md` explains why a count without a variance needs no margin.

use kumo_log::codec::{decode_zigzag, encode_zigzag};

use crate::{MAX_CLOCK_DIFFERENCE_SECONDS, MAX_RECORDING_DELAY_SECONDS, SECONDS_PER_DAY};

/// The most that the timestamp of a movement exceeds that of a count which includes it, if both clocks are confirmed.
pub(crate) const RECORDING_MARGIN_SECONDS: u64 =
    MAX_RECORDING_DELAY_SECONDS + MAX_CLOCK_DIFFERENCE_SECONDS;
/// The value of `time` for a count whose time is unknown.
const UNKNOWN_TIME: u64 = 1;
const STATE_BITS: u32 = 3;
/// The bits of the stored details below the variance.
const VARIANCE_OFFSET: u32 = 8;
/// The value of `outflow_bits` for a count that may include an outflow of any quantity.
const MAX_OUTFLOW_BITS: u32 = 15;
/// Like [`MAX_OUTFLOW_BITS`], if the last exact count also cleared a cause that no order of the entries explains.
const DOUBTFUL_HISTORY: u32 = MAX_OUTFLOW_BITS + 1;
/// The bits of the stored time below the [`EarlierVariances`]. They hold [`MAX_TIME`](crate::MAX_TIME).
const TIME_BITS: u32 = 38;
/// For how many days, counted by midnights, a row remembers the variance of a count before its last.
const VARIANCE_LIFETIME_DAYS: u64 = 31;

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    struct CountState: u8 {
        const MAY_INCLUDE_INFLOW = 1;
        /// A movement within the margin set no flag, because the variance left no room for it.
        const HAS_EXEMPTED_MOVEMENT = 1 << 1;
        const HAS_UNCONFIRMED_CLOCK = 1 << 2;
    }
}

/// When a count or a movement was recorded. Times are in Unix seconds.
#[derive(Clone, Copy)]
pub(crate) struct Recording {
    pub recorded_at: u64,
    pub occurred_at: Option<u64>,
    pub has_unconfirmed_clock: bool,
    /// Whether it is a claim of protected stock, which is saved before the goods leave.
    pub is_prompt: bool,
}

impl Recording {
    /// Whether its date may be more than the margin before its entry.
    #[inline(always)]
    pub fn is_late(&self) -> bool {
        self.occurred_at.is_some_and(|time| {
            self.has_unconfirmed_clock || time + RECORDING_MARGIN_SECONDS < self.recorded_at
        })
    }
}

/// Returns the bit length of a negative `delta`'s magnitude, up to [`MAX_OUTFLOW_BITS`], and 0 for any other.
#[inline(always)]
fn compute_outflow_bits(delta: i64) -> u32 {
    (u64::BITS - delta.min(0).unsigned_abs().leading_zeros()).min(MAX_OUTFLOW_BITS)
}

/// From rules version 6 on, what the counts before a row's last one may include.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct EarlierVariances {
    /// The days after the last count until the newest expires, or 0 if there is none.
    remaining_days: u64,
    /// The [bit length](compute_outflow_bits) of the largest outflow that one may include.
    outflow_bits: u32,
}

impl EarlierVariances {
    #[inline(always)]
    fn from_integer(value: u64) -> Self {
        Self {
            remaining_days: value % (VARIANCE_LIFETIME_DAYS + 1),
            outflow_bits: (value / (VARIANCE_LIFETIME_DAYS + 1)) as u32,
        }
    }

    #[inline(always)]
    fn to_integer(self) -> u64 {
        u64::from(self.outflow_bits) * (VARIANCE_LIFETIME_DAYS + 1) + self.remaining_days
    }
}

/// What a stock row stores of its last count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LastCount {
    /// Unix seconds, or 0 without a count.
    time: u64,
    state: CountState,
    /// The [bit length](compute_outflow_bits) of the largest unrecorded outflow that the count may include.
    outflow_bits: u32,
    /// From rules version 6 on, what the count found beyond the records, and no later entry explains. A row
    /// keeps it for two periods.
    variance: i64,
    earlier: EarlierVariances,
}

impl LastCount {
    /// A count of earlier rules, which stored no time.
    pub const UNDATED: Self = Self {
        time: UNKNOWN_TIME,
        state: CountState::empty(),
        outflow_bits: 0,
        variance: 0,
        earlier: EarlierVariances {
            remaining_days: 0,
            outflow_bits: 0,
        },
    };

    #[inline(always)]
    pub fn from_integers([time, details]: [u64; 2]) -> Self {
        Self {
            time: time % (1 << TIME_BITS),
            earlier: EarlierVariances::from_integer(time >> TIME_BITS),
            state: CountState::from_bits_truncate(details as u8),
            outflow_bits: u32::from(details as u8 >> STATE_BITS),
            variance: decode_zigzag(details >> VARIANCE_OFFSET),
        }
    }

    #[inline(always)]
    pub fn to_integers(self) -> [u64; 2] {
        [
            self.earlier.to_integer() << TIME_BITS | self.time,
            encode_zigzag(self.variance) << VARIANCE_OFFSET
                | u64::from(self.outflow_bits) << STATE_BITS
                | u64::from(self.state.bits()),
        ]
    }

    #[inline(always)]
    pub fn exists(&self) -> bool {
        self.time != 0
    }

    pub fn time(&self) -> Option<u64> {
        Some(self.time).filter(|&time| time > UNKNOWN_TIME)
    }

    /// Returns the least and the greatest change that the count may include, unless it includes none.
    pub fn get_included_changes(&self) -> Option<[i64; 2]> {
        let max_quantity = crate::MAX_QUANTITY as i64;
        let max_outflow = if self.outflow_bits < MAX_OUTFLOW_BITS {
            (1 << self.outflow_bits) - 1
        } else {
            max_quantity
        };
        let max_inflow =
            max_quantity * i64::from(self.state.contains(CountState::MAY_INCLUDE_INFLOW));
        Some([-max_outflow, max_inflow]).filter(|changes| *changes != [0, 0])
    }

    #[inline(always)]
    pub fn variance(&self) -> i64 {
        self.variance
    }

    pub fn set_variance(&mut self, variance: i64) {
        const LIMIT: i64 = crate::MAX_QUANTITY as i64;
        self.variance = variance.clamp(-LIMIT, LIMIT);
    }

    /// Records that a count includes a change of `delta`. Without a variance, that is an earlier count.
    #[inline]
    pub fn explain_variance(&mut self, delta: i64) {
        if self.variance != 0 {
            self.set_variance(self.variance - delta);
        }
    }

    /// Whether the count has added goods. Once it includes a movement, its variance is unknown.
    pub fn may_be_import(&self) -> bool {
        self.state.contains(CountState::MAY_INCLUDE_INFLOW)
            && matches!(self.outflow_bits, 0 | MAX_OUTFLOW_BITS)
    }

    /// Records a count that missed nothing. `variance` is `None` if the balance before it was in doubt.
    pub fn record_exact_count(&mut self, count: Recording, variance: Option<i64>) {
        let time = count
            .occurred_at
            .unwrap_or(count.recorded_at)
            .max(UNKNOWN_TIME);
        let mut outflow_bits = variance.map_or(MAX_OUTFLOW_BITS, compute_outflow_bits);
        let mut state = CountState::empty();
        // An unrecorded loss can exceed an inflow.
        state.set(CountState::MAY_INCLUDE_INFLOW, variance != Some(0));
        state.set(
            CountState::HAS_UNCONFIRMED_CLOCK,
            count.has_unconfirmed_clock,
        );
        // A movement that the previous count included may still be unrecorded.
        if self.has_unconfirmed_clock(count) || time <= self.time + RECORDING_MARGIN_SECONDS {
            state |= self.state & CountState::MAY_INCLUDE_INFLOW;
            outflow_bits = outflow_bits.max(self.outflow_bits);
        }
        *self = Self {
            time,
            state,
            outflow_bits,
            variance: 0,
            earlier: self.earlier,
        };
    }

    /// Records that `count`, which is now the last one, has replaced `previous`. `was_flagged` says whether the row needed a recount.
    pub fn record_previous_count(&mut self, previous: Self, count: Recording, was_flagged: bool) {
        let outflow_bits = if !previous.has_unknown_variance() {
            (previous.get_included_changes()).map(|_| previous.outflow_bits)
        } else if previous.has_doubtful_history() || !was_flagged {
            // It was an exact recount, or a reconcile has corrected its variance.
            (previous.variance != 0).then(|| compute_outflow_bits(previous.variance))
        } else {
            Some(MAX_OUTFLOW_BITS)
        };
        let mut earlier = previous.earlier;
        if let Some(outflow_bits) = outflow_bits {
            earlier.remaining_days = VARIANCE_LIFETIME_DAYS;
            earlier.outflow_bits = earlier.outflow_bits.max(outflow_bits);
        }
        if !previous.has_unconfirmed_clock(count) {
            let [start, end] = [previous.time, self.time].map(|time| time / SECONDS_PER_DAY);
            earlier.remaining_days =
                (earlier.remaining_days).saturating_sub(end.saturating_sub(start));
        }
        self.earlier = match earlier.remaining_days {
            0 => EarlierVariances::default(),
            _ => earlier,
        };
    }

    /// Whether a recent count before this one may include a change of `delta`. It includes a larger outflow only together with an inflow.
    pub fn may_earlier_count_include(&self, delta: i64) -> bool {
        self.earlier.remaining_days > 0 && compute_outflow_bits(delta) <= self.earlier.outflow_bits
    }

    /// Records a count whose variance is unknown, and that may precede the last one.
    pub fn record_inexact_count(&mut self, count: Recording) {
        self.time = self
            .time
            .max(count.occurred_at.unwrap_or(count.recorded_at))
            .max(UNKNOWN_TIME);
        self.forget_variance();
        if count.has_unconfirmed_clock {
            self.state |= CountState::HAS_UNCONFIRMED_CLOCK;
        }
    }

    /// Whether the times leave it open that `movement` preceded the count.
    #[inline(always)]
    pub fn is_close_to(&self, movement: Recording) -> bool {
        let (time, margin) = match movement.occurred_at {
            Some(time) => (time, MAX_CLOCK_DIFFERENCE_SECONDS),
            None => (movement.recorded_at, RECORDING_MARGIN_SECONDS),
        };
        self.exists() && (time <= self.time + margin || self.has_unconfirmed_clock(movement))
    }

    /// Records a [close](Self::is_close_to) `movement` that posts `delta` after the count. Returns whether the count may include it.
    #[inline(always)]
    pub fn record_later_movement(&mut self, movement: Recording, delta: i64) -> bool {
        if self.has_unconfirmed_clock(movement) && movement.occurred_at.is_some() {
            return true;
        }
        // The count includes a larger outflow only together with an inflow, which then sets the flag.
        let may_be_included = match delta {
            ..0 => compute_outflow_bits(delta) <= self.outflow_bits,
            0.. => self.state.contains(CountState::MAY_INCLUDE_INFLOW),
        };
        if !may_be_included {
            self.state |= CountState::HAS_EXEMPTED_MOVEMENT;
        }
        may_be_included
    }

    /// Whether an outflow of `old_delta` may have been exempted, and the count may include one of `new_delta`.
    pub fn may_end_exemption(&self, [old_delta, new_delta]: [i64; 2]) -> bool {
        let may_be_included =
            |delta| (1..=self.outflow_bits).contains(&compute_outflow_bits(delta));
        self.state.contains(CountState::HAS_EXEMPTED_MOVEMENT)
            && !may_be_included(old_delta)
            && may_be_included(new_delta)
    }

    /// Records that the count includes a movement, which may have cancelled another in its variance. Returns whether
    /// that other movement may have been posted.
    #[cold]
    pub fn record_included_movement(&mut self) -> bool {
        if self.exists() {
            self.forget_variance();
        }
        self.state.contains(CountState::HAS_EXEMPTED_MOVEMENT)
    }

    /// Records that a reconcile has taken the order of a movement from the count's quantity.
    pub fn record_inferred_order(&mut self) {
        self.record_included_movement();
        self.state |= CountState::HAS_EXEMPTED_MOVEMENT;
    }

    /// Records that the entries before the count may lack an inflow, or repeat an outflow.
    pub fn record_doubtful_history(&mut self) {
        self.outflow_bits = DOUBTFUL_HISTORY;
    }

    /// Whether the count may have followed a balance that was in doubt.
    pub fn has_unknown_variance(&self) -> bool {
        self.outflow_bits >= MAX_OUTFLOW_BITS
    }

    pub fn has_doubtful_history(&self) -> bool {
        self.outflow_bits == DOUBTFUL_HISTORY
    }

    fn forget_variance(&mut self) {
        self.state |= CountState::MAY_INCLUDE_INFLOW;
        self.outflow_bits = self.outflow_bits.max(MAX_OUTFLOW_BITS);
    }

    /// Whether the clock of the count or that of `movement` may be wrong by any amount.
    #[inline(always)]
    pub fn has_unconfirmed_clock(&self, movement: Recording) -> bool {
        movement.has_unconfirmed_clock || self.state.contains(CountState::HAS_UNCONFIRMED_CLOCK)
    }
}
