//! Decides from measurements where one context alone codes a symbol about as well as mixing does.

use super::coder::{CERTAINTY, Coder};
use super::math::{Counter, compute_logarithm, count_bits};
use super::table::{COUNT_MASK, Histogram};

const LEVEL_COUNT: usize = 8;
/// Mixing must save this logarithm, about 0.06 bits, over a histogram alone.
const MIN_GAIN: i32 = 10;

/// What mixing has saved over a cheaper prediction, in the last `WINDOW` mixed symbols or so.
#[derive(Clone, Copy, Default)]
pub struct MixingGain<const WINDOW: u32> {
    moving_sum: i32,
    symbol_count: u32,
}

impl<const WINDOW: u32> MixingGain<WINDOW> {
    /// Counts a symbol, and returns whether to mix it: if the mean gain is at least `min_gain`, at the
    /// start, and in short bursts that detect a change of the data.
    #[inline(always)]
    pub fn poll_mixing(&mut self, min_gain: i32) -> bool {
        self.symbol_count = self.symbol_count.wrapping_add(1);
        self.has_gain(min_gain)
            || self.symbol_count < 4 * WINDOW
            || (self.symbol_count / (WINDOW / 8)).is_multiple_of(32)
    }

    #[inline(always)]
    fn has_gain(&self, min_gain: i32) -> bool {
        self.moving_sum >= min_gain * WINDOW as i32
    }

    /// Records the `gain` of one symbol, as the logarithm of a ratio of probabilities.
    #[inline(always)]
    pub fn add_sample(&mut self, gain: i32) {
        self.moving_sum += gain - self.moving_sum / WINDOW as i32;
    }
}

/// The result of [`Shortcut::code_path`].
#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Untried,
    /// The symbol must be mixed, to measure the gain of that.
    Sampled,
    /// The symbol with this path is coded.
    Hit(u32),
    /// The symbol does not have this path.
    NotRepeated(u32),
    NotInHistogram,
}

/// How well the histograms of one sparse context of a class predict by themselves.
#[derive(Default)]
pub struct Shortcut {
    /// Whether the last symbol repeats, by the bit count of its run length.
    repetitions: [Counter; LEVEL_COUNT],
    /// Whether a histogram has the symbol, by [`get_level`].
    hits: [Counter; LEVEL_COUNT],
    gains: [MixingGain<128>; LEVEL_COUNT],
}

/// Quantizes the ratio of the counts of `histogram`, whose sum is `total_count`, to its escapes.
#[inline(always)]
fn get_level(histogram: &Histogram<'_>, total_count: u32) -> usize {
    let [total_bits, escape_bits] =
        [total_count, histogram.get_escape_count()].map(|count| count_bits(count.into()));
    (total_bits.saturating_sub(escape_bits) as usize).min(LEVEL_COUNT - 1)
}

impl Shortcut {
    /// Codes whether `path` is the last one of `histogram`, or one of its paths, if that is almost certain.
    #[inline(always)]
    pub fn code_path(
        &mut self,
        coder: &mut Coder,
        histogram: &Histogram<'_>,
        path: u32,
    ) -> Outcome {
        let run_level = count_bits(histogram.get_run_length().into()) as usize;
        let probability = self.repetitions[run_level].get_probability();
        if run_level > 0 && probability >= CERTAINTY - CERTAINTY / 64 {
            let last_path = histogram.get_last_path();
            return match coder.code_bit(path == last_path, probability) {
                true => Outcome::Hit(last_path),
                false => Outcome::NotRepeated(last_path),
            };
        }
        let mut remaining_count = histogram.get_total_count();
        let level = get_level(histogram, remaining_count);
        let (gain, probability) = (&mut self.gains[level], self.hits[level].get_probability());
        if level == 0 || probability < CERTAINTY / 2 {
            return Outcome::Untried;
        }
        if gain.poll_mixing(MIN_GAIN) {
            return if gain.has_gain(MIN_GAIN) {
                Outcome::Untried
            } else {
                Outcome::Sampled
            };
        }
        if !coder.code_bit(
            coder.is_encoder() && histogram.find_path(path).is_some(),
            probability,
        ) {
            return Outcome::NotInHistogram;
        }
        let word = histogram.0[1..].iter().find(|&word| {
            let count = word & COUNT_MASK;
            let probability = count * CERTAINTY / remaining_count;
            remaining_count -= count;
            remaining_count == 0 || (count > 0 && coder.code_bit(word - count == path, probability))
        });
        Outcome::Hit(word.expect("the counts add up to total_count") & !COUNT_MASK)
    }

    /// Adds the coded `path` to `histogram`, and returns whether that had it. `mixed_logarithm` is the
    /// logarithm of its mixed probability times 2^32, if no shortcut was tried.
    #[inline(always)]
    pub fn record_path(
        &mut self,
        mut histogram: Histogram<'_>,
        path: u32,
        mixed_logarithm: Option<i32>,
    ) -> bool {
        let (found, total_count) = (histogram.find_path(path), histogram.get_total_count());
        let repetition =
            &mut self.repetitions[count_bits(histogram.get_run_length().into()) as usize];
        *repetition = repetition.add_bit(found == Some(1));
        let level = get_level(&histogram, total_count);
        if let Some(mixed_logarithm) = mixed_logarithm
            && level > 0
        {
            let hit_probability = self.hits[level].get_probability();
            self.gains[level].add_sample(match found {
                Some(index) => {
                    let share = (histogram.0[index] & COUNT_MASK) * CERTAINTY / total_count;
                    mixed_logarithm
                        - compute_logarithm(u64::from(hit_probability) * u64::from(share))
                }
                None => {
                    compute_logarithm(CERTAINTY.into())
                        - compute_logarithm((CERTAINTY - hit_probability).into())
                }
            });
        }
        self.hits[level] = self.hits[level].add_bit(found.is_some());
        histogram.add_path(path, found);
        found.is_some()
    }
}
