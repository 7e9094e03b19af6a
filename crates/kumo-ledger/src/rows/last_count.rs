//! Decides whether a row's last count may include a movement that is recorded after it.
//!
//! `journal/late-records.md` explains why a count without a variance needs no margin.

use xxhash_rust::xxh3::xxh3_64;

use crate::{MAX_CLOCK_DIFFERENCE_SECONDS, MAX_RECORDING_DELAY_SECONDS};

/// The most that the timestamp of a movement exceeds that of a count which includes it, if both clocks are confirmed.
pub(crate) const RECORDING_MARGIN_SECONDS: u64 =
    MAX_RECORDING_DELAY_SECONDS + MAX_CLOCK_DIFFERENCE_SECONDS;
/// The value of `time` for a count whose time is unknown.
const UNKNOWN_TIME: u64 = 1;
const WRITER_HASH_BITS: u32 = 24;
const STATE_BITS: u32 = 4;

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    struct CountState: u8 {
        const MAY_INCLUDE_INFLOW = 1;
        const MAY_INCLUDE_OUTFLOW = 1 << 1;
        const MAY_INCLUDE_ANY = Self::MAY_INCLUDE_INFLOW.bits() | Self::MAY_INCLUDE_OUTFLOW.bits();
        /// A movement within the margin set no flag, because the variance left no room for it.
        const HAS_EXEMPTED_MOVEMENT = 1 << 2;
        const HAS_UNCONFIRMED_CLOCK = 1 << 3;
    }
}

/// Who recorded a count or a movement, and when. Times are in Unix seconds.
#[derive(Clone, Copy)]
pub(crate) struct Recording<'a> {
    pub writer: &'a [u8],
    pub recorded_at: u64,
    pub occurred_at: Option<u64>,
    pub has_unconfirmed_clock: bool,
}

impl Recording<'_> {
    /// Whether its date may be more than the margin before its entry.
    #[inline(always)]
    pub fn is_late(&self) -> bool {
        self.occurred_at.is_some_and(|time| {
            self.has_unconfirmed_clock || time + RECORDING_MARGIN_SECONDS < self.recorded_at
        })
    }

    /// Never returns 0.
    fn hash_writer(&self) -> u32 {
        ((xxh3_64(self.writer) >> (u64::BITS - WRITER_HASH_BITS)) as u32).max(1)
    }
}

/// What a stock row stores of its last count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LastCount {
    /// Unix seconds, or 0 without a count.
    time: u64,
    state: CountState,
    /// It is 0 if the count includes no unrecorded movement, or one of several writers may have counted last.
    writer_hash: u32,
}

impl LastCount {
    /// A count of earlier rules, which stored no time.
    pub const UNDATED: Self = Self {
        time: UNKNOWN_TIME,
        state: CountState::empty(),
        writer_hash: 0,
    };

    #[inline(always)]
    pub fn from_integers([time, details]: [u64; 2]) -> Self {
        Self {
            time,
            state: CountState::from_bits_truncate(details as u8),
            writer_hash: (details >> STATE_BITS) as u32,
        }
    }

    #[inline(always)]
    pub fn to_integers(self) -> [u64; 2] {
        [
            self.time,
            u64::from(self.writer_hash) << STATE_BITS | u64::from(self.state.bits()),
        ]
    }

    #[inline(always)]
    pub fn exists(&self) -> bool {
        self.time != 0
    }

    pub fn time(&self) -> Option<u64> {
        Some(self.time).filter(|&time| time > UNKNOWN_TIME)
    }

    /// Records a count that missed nothing. `variance` is `None` if the balance before it was in doubt.
    pub fn record_exact_count(&mut self, count: Recording<'_>, variance: Option<i64>) {
        let time = count
            .occurred_at
            .unwrap_or(count.recorded_at)
            .max(UNKNOWN_TIME);
        let mut state = match variance {
            Some(0) => CountState::empty(),
            Some(1..) => CountState::MAY_INCLUDE_INFLOW,
            // An unrecorded loss can exceed an inflow.
            Some(..0) | None => CountState::MAY_INCLUDE_ANY,
        };
        state.set(
            CountState::HAS_UNCONFIRMED_CLOCK,
            count.has_unconfirmed_clock,
        );
        // A movement that the previous count included may still be unrecorded.
        let are_times_comparable = match self.writer_hash == count.hash_writer() {
            true => !(state ^ self.state).contains(CountState::HAS_UNCONFIRMED_CLOCK),
            false => !(state | self.state).contains(CountState::HAS_UNCONFIRMED_CLOCK),
        };
        if !are_times_comparable || time <= self.time + RECORDING_MARGIN_SECONDS {
            state |= self.state & CountState::MAY_INCLUDE_ANY;
        }
        let writer_hash = if state.intersects(CountState::MAY_INCLUDE_ANY) {
            count.hash_writer()
        } else {
            0
        };
        *self = Self {
            time,
            state,
            writer_hash,
        };
    }

    /// Records a count whose variance is unknown, and that may precede the last one.
    pub fn record_inexact_count(&mut self, count: Recording<'_>) {
        self.time = self
            .time
            .max(count.occurred_at.unwrap_or(count.recorded_at))
            .max(UNKNOWN_TIME);
        self.state |= CountState::MAY_INCLUDE_ANY;
        if count.has_unconfirmed_clock {
            self.state |= CountState::HAS_UNCONFIRMED_CLOCK;
        }
        self.writer_hash = 0;
    }

    /// Whether the times leave it open that `movement` preceded the count.
    #[inline(always)]
    pub fn is_close_to(&self, movement: Recording<'_>) -> bool {
        let (time, margin) = match movement.occurred_at {
            Some(time) => (time, MAX_CLOCK_DIFFERENCE_SECONDS),
            None => (movement.recorded_at, RECORDING_MARGIN_SECONDS),
        };
        self.exists() && (time <= self.time + margin || self.has_unconfirmed_clock(movement))
    }

    /// Records a [close](Self::is_close_to) `movement` that is posted after the count. Returns whether the count may include it.
    #[inline(always)]
    pub fn record_later_movement(&mut self, movement: Recording<'_>, is_outflow: bool) -> bool {
        let is_prompt = movement.recorded_at <= self.time + RECORDING_MARGIN_SECONDS;
        if self.has_unconfirmed_clock(movement) && movement.occurred_at.is_some() {
            return true;
        }
        // One member's entries have the order of its work, unless a date says otherwise.
        if self.writer_hash == movement.hash_writer()
            && (is_prompt || movement.occurred_at.is_none())
        {
            return false;
        }
        let may_be_included = self.state.contains(match is_outflow {
            true => CountState::MAY_INCLUDE_OUTFLOW,
            false => CountState::MAY_INCLUDE_INFLOW,
        });
        if !may_be_included {
            self.state |= CountState::HAS_EXEMPTED_MOVEMENT;
        }
        may_be_included
    }

    /// Records that the count includes a movement, which may have cancelled another in its variance. Returns whether
    /// that other movement may have been posted.
    #[cold]
    pub fn record_included_movement(&mut self) -> bool {
        if self.exists() {
            self.state |= CountState::MAY_INCLUDE_ANY;
        }
        self.state.contains(CountState::HAS_EXEMPTED_MOVEMENT)
    }

    /// Whether the clock of the count or that of `movement` may be wrong by any amount.
    #[inline(always)]
    pub fn has_unconfirmed_clock(&self, movement: Recording<'_>) -> bool {
        movement.has_unconfirmed_clock || self.state.contains(CountState::HAS_UNCONFIRMED_CLOCK)
    }
}
