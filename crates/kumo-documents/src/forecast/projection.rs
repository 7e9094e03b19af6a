//! How long the supplies of one item at one site last, if it is issued at a constant rate and the first to expire first.
//!
//! The arithmetic is exact. A quantity is multiplied by the rate's seconds, and a time by the rate's quantity, so that
//! both have the same **scaled** unit.

use std::ops::Range;

use jiff::Timestamp;
use kumo_ledger::MAX_QUANTITY;
use kumo_ledger::audit::IssueTotals;

pub(crate) const SECONDS_PER_DAY: i64 = 86_400;
/// The `expiry_seconds` of a lot without a date.
pub(crate) const NO_EXPIRY: i64 = i64::MAX;

/// A `quantity` in each `seconds`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IssueRate {
    pub quantity: i64,
    pub seconds: i64,
}

impl IssueRate {
    /// The rate in a period whose `elapsed` part is given. For an item without opening stock, that part starts at its
    /// first change. A part below one day counts as one.
    pub fn measure(totals: IssueTotals, elapsed: &Range<Timestamp>) -> Self {
        let start = (totals.first_change_ms.filter(|_| totals.opening <= 0))
            .map_or(elapsed.start.as_second(), |time_ms| time_ms / 1000);
        Self {
            quantity: totals.issued.max(0),
            seconds: (elapsed.end.as_second().saturating_sub(start)).max(SECONDS_PER_DAY),
        }
    }

    /// The quantity that is issued in `seconds`, rounded up.
    pub fn compute_demand(self, seconds: i64) -> u64 {
        self.round_up(self.scale_time(seconds.max(0)))
    }

    fn scale_time(self, seconds: i64) -> i128 {
        i128::from(seconds) * i128::from(self.quantity)
    }

    fn round_down(self, scaled: i128) -> u64 {
        (scaled / i128::from(self.seconds)).min(MAX_QUANTITY.into()) as u64
    }

    fn round_up(self, scaled: i128) -> u64 {
        self.round_down(scaled.saturating_add(i128::from(self.seconds) - 1))
    }
}

/// Goods of one lot that a site has or expects. The times count from the present.
#[derive(Clone, Copy, Debug)]
pub struct Supply<T = ()> {
    /// The end of the lot's expiry date, or `i64::MAX` without one.
    pub(crate) expiry_seconds: i64,
    /// 0 for goods on hand.
    pub(crate) arrival_seconds: i64,
    pub(crate) quantity: u64,
    pub(crate) origin: T,
}

/// The course of one item's stock. Reusing it saves its allocation.
pub(crate) struct Projection {
    rate: IssueRate,
    /// By supply, the scaled quantity that is never issued.
    unused: Vec<i128>,
    /// The scaled times without usable stock. The last one has no end.
    gaps: Vec<Range<i128>>,
}

impl Default for Projection {
    fn default() -> Self {
        let (quantity, seconds) = (0, SECONDS_PER_DAY);
        Self {
            rate: IssueRate { quantity, seconds },
            unused: Vec::new(),
            gaps: Vec::new(),
        }
    }
}

impl Projection {
    pub fn new<T>(supplies: &[Supply<T>], rate: IssueRate) -> Self {
        let mut projection = Self::default();
        projection.project_supplies(supplies, rate);
        projection
    }

    /// Replaces the result. `supplies` must be in the order of their expiry.
    pub fn project_supplies<T>(&mut self, supplies: &[Supply<T>], rate: IssueRate) -> &Self {
        let scale_supply =
            |supply: &Supply<T>| i128::from(supply.quantity) * i128::from(rate.seconds);
        self.rate = rate;
        self.gaps.clear();
        self.unused.clear();
        self.unused.extend(supplies.iter().map(scale_supply));
        // Each phase lasts from one arrival to the next, at which a lot that expires earlier may take over.
        let mut next_start = Some(0).filter(|_| rate.quantity > 0);
        while let Some(start) = next_start {
            let arrivals = supplies.iter().map(|supply| supply.arrival_seconds);
            next_start = arrivals.filter(|&seconds| seconds > start).min();
            let phase_end = next_start.map_or(i128::MAX, |seconds| rate.scale_time(seconds));
            let mut time = rate.scale_time(start);
            for (supply, unused) in supplies.iter().zip(&mut self.unused) {
                if supply.arrival_seconds <= start {
                    let end = match supply.expiry_seconds {
                        NO_EXPIRY => phase_end,
                        seconds => phase_end.min(rate.scale_time(seconds)),
                    };
                    let issued = (end - time).clamp(0, *unused);
                    (time, *unused) = (time + issued, *unused - issued);
                }
            }
            self.gaps
                .extend((time < phase_end).then_some(time..phase_end));
        }
        self
    }

    /// The time until the site first has no usable stock. It is `None` if nothing is issued.
    pub fn get_cover_seconds(&self) -> Option<i128> {
        Some(self.gaps.first()?.start / i128::from(self.rate.quantity))
    }

    /// The same in whole days.
    pub fn get_days_of_cover(&self) -> Option<u64> {
        let days = self.get_cover_seconds()? / i128::from(SECONDS_PER_DAY);
        Some(days.min(MAX_QUANTITY.into()) as u64)
    }

    /// The demand of the next `seconds` that no supply meets, rounded up.
    pub fn compute_shortage(&self, seconds: i64) -> u64 {
        let end = self.rate.scale_time(seconds);
        let lengths = (self.gaps.iter()).map(|gap| gap.end.min(end) - gap.start.min(end));
        self.rate.round_up(lengths.sum())
    }

    /// All that is issued, rounded down.
    pub fn compute_issued_quantity(&self) -> u64 {
        let Some((last_gap, gaps)) = self.gaps.split_last() else {
            return 0;
        };
        let gap_length: i128 = gaps.iter().map(|gap| gap.end - gap.start).sum();
        self.rate.round_down(last_gap.start - gap_length)
    }

    /// What is never issued of the supply at `index`, rounded down.
    pub fn get_unused_quantity(&self, index: usize) -> u64 {
        match self.unused[index] {
            0 => 0,
            scaled => self.rate.round_down(scaled),
        }
    }

    /// How much more is issued here than in `other`, which has the same rate and lacks one supply of `quantity`.
    pub fn compute_gain(&self, other: &Self, quantity: u64) -> u64 {
        let [unused, other_unused] = [self, other]
            .map(|x| (x.unused.iter()).fold(0, |sum: i128, &unused| sum.saturating_add(unused)));
        quantity.saturating_sub(self.rate.round_up((unused - other_unused).max(0)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const SEED_COUNT: u64 = 20_000;
    /// Every generated supply has expired or is used up by then.
    const MODEL_DAY_COUNT: i64 = 3_000;

    /// A supply that is usable from the start of `first_day` to the end of `last_day`. Today is 0.
    #[derive(Clone, Copy, Debug)]
    struct ModelLot {
        first_day: i64,
        last_day: i64,
        quantity: u64,
    }

    /// The quantities are in fractions of 1 / `IssueRate::seconds`.
    #[derive(Debug, Default)]
    struct ModelResult {
        first_short_day: Option<i64>,
        shortage: i64,
        issued: i64,
        unused: Vec<i64>,
    }

    /// On each day, a clerk issues that day's demand from the usable lot that expires first.
    fn run_model(lots: &[ModelLot], rate: IssueRate, elapsed: i64, days: i64) -> ModelResult {
        let mut result = ModelResult {
            unused: Vec::from_iter(lots.iter().map(|lot| lot.quantity as i64 * rate.seconds)),
            ..ModelResult::default()
        };
        for day in 0..MODEL_DAY_COUNT {
            let mut demand = rate.quantity * (SECONDS_PER_DAY - if day == 0 { elapsed } else { 0 });
            while demand > 0
                && let Some(index) = (0..lots.len())
                    .filter(|&index| (lots[index].first_day..=lots[index].last_day).contains(&day))
                    .filter(|&index| result.unused[index] > 0)
                    .min_by_key(|&index| lots[index].last_day)
            {
                let quantity = demand.min(result.unused[index]);
                result.unused[index] -= quantity;
                result.issued += quantity;
                demand -= quantity;
            }
            if demand > 0 {
                result.first_short_day.get_or_insert(day);
                result.shortage += demand * i64::from(day < days);
                if day >= days && lots.iter().all(|lot| lot.first_day <= day) {
                    break;
                }
            }
        }
        result
    }

    fn generate_lot(random: &mut ChaCha8Rng) -> ModelLot {
        ModelLot {
            first_day: random.random_range(-15..15).max(0),
            last_day: match random.random_bool(0.2) {
                true => NO_EXPIRY,
                false => random.random_range(0..40),
            },
            quantity: random.random_range(0..200),
        }
    }

    fn project_lots(lots: &[ModelLot], rate: IssueRate, elapsed: i64) -> Projection {
        let supplies = lots.iter().map(|lot| Supply {
            expiry_seconds: match lot.last_day {
                NO_EXPIRY => NO_EXPIRY,
                day => (day + 1) * SECONDS_PER_DAY - elapsed,
            },
            arrival_seconds: (lot.first_day * SECONDS_PER_DAY - elapsed).max(0),
            quantity: lot.quantity,
            origin: (),
        });
        Projection::new(&Vec::from_iter(supplies), rate)
    }

    #[test]
    fn projection_equals_a_day_by_day_model() {
        let mut gap_count = 0;
        for seed in 0..SEED_COUNT {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            // Whole days make a lot end exactly at an arrival or at its expiry.
            let (rate, elapsed) = match random.random_bool(0.5) {
                true => ([random.random_range(1..30), SECONDS_PER_DAY], 0),
                false => (
                    [
                        random.random_range(30..300),
                        random.random_range(SECONDS_PER_DAY..30 * SECONDS_PER_DAY),
                    ],
                    random.random_range(0..SECONDS_PER_DAY),
                ),
            };
            let [quantity, seconds] = rate;
            let (rate, days) = (IssueRate { quantity, seconds }, random.random_range(1..60));
            let lot_count = random.random_range(0..7);
            let mut lots = Vec::from_iter((0..lot_count).map(|_| generate_lot(random)));
            lots.sort_by_key(|lot| lot.last_day);

            let expected = run_model(&lots, rate, elapsed, days);
            let actual = project_lots(&lots, rate, elapsed);
            let first_short_day = (actual.get_cover_seconds())
                .map(|seconds| (seconds as i64 + elapsed) / SECONDS_PER_DAY);
            assert_eq!(
                (
                    first_short_day,
                    actual.compute_shortage(days * SECONDS_PER_DAY - elapsed),
                    actual.compute_issued_quantity(),
                    Vec::from_iter((0..lots.len()).map(|index| actual.get_unused_quantity(index))),
                ),
                (
                    expected.first_short_day,
                    (expected.shortage as u64).div_ceil(seconds as u64),
                    (expected.issued / seconds) as u64,
                    Vec::from_iter(expected.unused.iter().map(|x| (x / seconds) as u64)),
                ),
                "seed {seed}: {rate:?}, {lots:?}"
            );
            gap_count += usize::from(actual.gaps.len() > 1);

            let extra_lot = generate_lot(random);
            lots.push(extra_lot);
            lots.sort_by_key(|lot| lot.last_day);
            let gain = run_model(&lots, rate, elapsed, days).issued - expected.issued;
            assert_eq!(
                project_lots(&lots, rate, elapsed).compute_gain(&actual, extra_lot.quantity),
                (gain / seconds) as u64,
                "seed {seed}: {rate:?}, {extra_lot:?} of {lots:?}"
            );
        }
        assert!(
            gap_count > 1000,
            "only {gap_count} seeds wait for an arrival"
        );
    }

    #[test]
    fn extreme_quantities_and_rates_do_not_overflow() {
        let supplies = [SECONDS_PER_DAY, NO_EXPIRY, NO_EXPIRY].map(|expiry_seconds| Supply {
            expiry_seconds,
            arrival_seconds: 0,
            quantity: MAX_QUANTITY,
            origin: (),
        });
        let days_of_cover = [[0, 1], [1, 1 << 40], [i64::MAX, SECONDS_PER_DAY]].map(|rate| {
            let [quantity, seconds] = rate;
            let projection = Projection::new(&supplies, IssueRate { quantity, seconds });
            let shortage = projection.compute_shortage(SECONDS_PER_DAY);
            (projection.get_days_of_cover(), shortage)
        });
        let expected = [(None, 0), (Some(MAX_QUANTITY), 0), (Some(0), MAX_QUANTITY)];
        assert_eq!(days_of_cover, expected);
    }
}
