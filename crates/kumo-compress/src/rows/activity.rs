//! Predicts how much a base row changes, as the product of one rate for its key's prefix and one for its suffix.
//!
//! The movements of a stock row are about proportional to those of its site and to those of its lot at other sites.

use kumo_log::codec::read_varint;

use super::keys::KeyFeatures;
use super::layout::MIN_RECORD_INTEGERS;
use crate::model::compute_logarithm;

/// The rate 1, and the activity of one event.
const UNIT: u64 = 1 << 16;
const MAX_RATE: u64 = 1 << 30;
const MAX_EVENT_COUNT: u64 = 1 << 12;
const SUFFIX_INDEX_BITS: u32 = 15;
/// The logarithm of the ratio between consecutive levels.
const LEVEL_STEP: i32 = 80;
/// The activity that has the same weight in a rate as its prior.
const SUFFIX_PRIOR: u64 = UNIT;
const PREFIX_PRIOR: u64 = 4 * UNIT;
const GROUP_PRIOR: u64 = UNIT / 2;
/// The number of rows whose mean is the prior of a suffix.
const RECENT_ROW_COUNT: u64 = 64;
/// The number of rows over which any other sum decays. It keeps the products of sums within 64 bits.
const MAX_ROW_COUNT: u64 = 1 << 16;

/// The sums over the rows that share a part of their key.
#[derive(Clone, Copy, Default)]
struct Tally {
    activity: u64,
    /// The sum of the rate's cofactors.
    exposure: u64,
}

impl Tally {
    /// Returns the activity per exposure, with `prior_activity` more at `prior_rate`.
    fn estimate_rate(&self, prior_rate: u64, prior_activity: u64) -> u64 {
        let exposure = self.exposure + prior_activity * UNIT / prior_rate.max(1);
        ((self.activity + prior_activity) * UNIT / exposure.max(1)).clamp(1, MAX_RATE)
    }

    fn add_row(&mut self, activity: u64, exposure: u64, window: u64) {
        self.activity = self.activity - self.activity / window + activity;
        self.exposure = self.exposure - self.exposure / window + exposure;
    }
}

/// The quantized logarithms of a row's expected activity: without and with the rows that share its first two components.
pub type ActivityLevels = [u64; 2];

pub struct ActivityModel {
    /// Indexed by a hash. Suffixes that collide share their sums.
    suffixes: Vec<Tally>,
    /// The last rows, whatever their keys.
    recent: Tally,
    prefix: Tally,
    /// The rows that share their first two components.
    group: Tally,
    features: KeyFeatures,
    suffix_rate: u64,
    prefix_rate: u64,
    previous_prefix_rate: u64,
}

impl Default for ActivityModel {
    fn default() -> Self {
        Self {
            suffixes: vec![Tally::default(); 1 << SUFFIX_INDEX_BITS],
            recent: Tally::default(),
            prefix: Tally::default(),
            group: Tally::default(),
            features: KeyFeatures::default(),
            suffix_rate: UNIT,
            prefix_rate: UNIT,
            previous_prefix_rate: UNIT,
        }
    }
}

impl ActivityModel {
    /// Returns the levels of the row with `features`.
    #[inline]
    pub fn predict_levels(&mut self, features: KeyFeatures) -> ActivityLevels {
        let previous = std::mem::replace(&mut self.features, features);
        if previous.prefix != features.prefix {
            (self.previous_prefix_rate, self.prefix) = (self.prefix_rate, Tally::default());
        }
        if (previous.prefix, previous.middle) != (features.prefix, features.middle) {
            self.group = Tally::default();
        }
        let suffix = *self.get_suffix_tally();
        self.suffix_rate = suffix.estimate_rate(self.recent.estimate_rate(UNIT, 1), SUFFIX_PRIOR);
        self.prefix_rate = (self.prefix).estimate_rate(self.previous_prefix_rate, PREFIX_PRIOR);
        let group_rate = self.group.estimate_rate(self.prefix_rate, GROUP_PRIOR);
        [self.prefix_rate, group_rate]
            .map(|rate| (compute_logarithm(rate * self.suffix_rate) / LEVEL_STEP) as u64)
    }

    /// Ends the row of the last [`Self::predict_levels`].
    #[inline]
    pub fn record_row(&mut self, event_count: u64) {
        let activity = event_count.min(MAX_EVENT_COUNT) * UNIT;
        let prefix_rate = self.prefix_rate;
        (self.get_suffix_tally()).add_row(activity, prefix_rate, MAX_ROW_COUNT);
        self.recent.add_row(activity, prefix_rate, RECENT_ROW_COUNT);
        self.prefix
            .add_row(activity, self.suffix_rate, MAX_ROW_COUNT);
        self.group
            .add_row(activity, self.suffix_rate, MAX_ROW_COUNT);
    }

    fn get_suffix_tally(&mut self) -> &mut Tally {
        &mut self.suffixes[(self.features.suffix >> (64 - SUFFIX_INDEX_BITS)) as usize]
    }
}

/// Estimates the events between two different values. A record usually starts with an amount, and counters follow it.
pub fn count_events(base_value: &[u8], value: &[u8]) -> u64 {
    let sum_counters = |mut value: &[u8]| {
        let integers = std::iter::from_fn(|| read_varint(&mut value).ok());
        (integers.take(MIN_RECORD_INTEGERS).skip(1)).fold(0, u64::wrapping_add)
    };
    sum_counters(value)
        .saturating_sub(sum_counters(base_value))
        .max(1)
}
