//! Codes symbols and integers in hashed contexts.

use hashbrown::HashMap;

use super::alphabet::Alphabet;
use super::coder::Coder;
use super::math::{compute_logarithm, count_bits, hash_parts};
use super::mixer::{Candidates, MAX_CONTEXTS, Mixer, Weights, code_unmixed_path};
use super::shortcut::{MixingGain, Outcome, Shortcut};
use super::table::{Histogram, Table};

/// A sparse context that is left out.
pub const NO_CONTEXT: u64 = 0;
/// Further classes share the parameters of earlier ones.
const MAX_CLASS_COUNT: usize = 512;
/// The tables take 4 MiB and 8 MiB.
const DENSE_INDEX_BITS: u32 = 16;
const SPARSE_INDEX_BITS: u32 = 17;
/// The symbols over which the gain of mixing in a class is averaged.
const CLASS_WINDOW: u32 = 2_048;
/// Mixing must save this logarithm, about 0.02 bits, over the first dense context.
const MIN_GAIN: i32 = 3;
/// The gain that is assumed for a symbol that took a shortcut.
const SHORTCUT_GAIN: i32 = 256;
/// The top bits of a magnitude that are modelled.
const SIGNIFICANT_BITS: u64 = 6;
/// The lowest bits of a flagged magnitude that are modelled.
const FLAG_BITS: u64 = 2;
/// The integers below this are symbols of their own.
const EXACT_INTEGER_COUNT: u64 = 1 << 12;

/// What predicts a symbol.
#[derive(Clone, Copy)]
pub struct Contexts<const D: usize, const S: usize> {
    /// Selects the weights. Symbols of one class have contexts with the same meanings.
    pub class: u64,
    /// Frequent contexts, the most general one first. Each has a counter for every decision.
    pub dense: [u64; D],
    /// Specific contexts, the most reliable one first. Each has a [`Histogram`].
    pub sparse: [u64; S],
}

impl<const D: usize, const S: usize> Contexts<D, S> {
    /// Returns contexts whose statistics belong to `class` alone. The values need not be hashes.
    #[inline(always)]
    pub fn new(class: u64, dense: [u64; D], sparse: [u64; S]) -> Self {
        Self::with_column(class, class, dense, sparse)
    }

    /// Returns contexts whose statistics are shared by the classes of `column`.
    #[inline(always)]
    pub fn with_column(column: u64, class: u64, mut dense: [u64; D], mut sparse: [u64; S]) -> Self {
        for (index, context) in (0..).zip(&mut dense) {
            *context = hash_parts([column, index, *context]);
        }
        for (index, context) in (0..).zip(&mut sparse) {
            if *context != NO_CONTEXT {
                *context = hash_parts([column, index, *context]);
            }
        }
        Self {
            class,
            dense,
            sparse,
        }
    }
}

#[derive(Default)]
struct ClassParameters {
    /// Over the first dense context.
    gain: MixingGain<CLASS_WINDOW>,
    shortcuts: [Shortcut; MAX_CONTEXTS],
    weights: Weights,
}

/// The coder with the statistics of all contexts.
pub struct Predictor {
    pub coder: Coder,
    dense_table: Table,
    sparse_table: Table,
    class_indexes: HashMap<u64, usize>,
    classes: Vec<ClassParameters>,
    /// The histograms that the last symbol was added to.
    last_lines: SymbolLines,
    /// For each of `last_lines`, whether it had that symbol already.
    last_matches: [bool; MAX_CONTEXTS],
}

/// The index of the histogram of each sparse context of a symbol.
pub type SymbolLines = [Option<usize>; MAX_CONTEXTS];

impl Default for Predictor {
    fn default() -> Self {
        Self {
            coder: Coder::default(),
            dense_table: Table::new(DENSE_INDEX_BITS),
            sparse_table: Table::new(SPARSE_INDEX_BITS),
            class_indexes: HashMap::new(),
            classes: Vec::new(),
            last_lines: [None; _],
            last_matches: [false; _],
        }
    }
}

impl Predictor {
    pub fn clear_statistics(&mut self) {
        self.dense_table.clear();
        self.sparse_table.clear();
    }

    /// Codes `symbol`. It uses the first dense context alone if the others gain nothing in its class.
    #[inline(always)]
    pub fn code_symbol<const D: usize, const S: usize>(
        &mut self,
        alphabet: Alphabet,
        contexts: &Contexts<D, S>,
        symbol: u32,
    ) -> u32 {
        let class_index = self.find_class(contexts.class);
        if !self.classes[class_index].gain.poll_mixing(MIN_GAIN) {
            (self.last_lines, self.last_matches) = ([None; _], [false; _]);
            return self.code_unmixed_symbol(alphabet, contexts.dense[0], symbol);
        }
        let (symbol, gain) = self.code_mixed_symbol(alphabet, class_index, contexts, symbol);
        self.classes[class_index].gain.add_sample(gain);
        symbol
    }

    /// Returns the coded symbol, and what its contexts saved over the first dense one.
    fn code_mixed_symbol<const D: usize, const S: usize>(
        &mut self,
        alphabet: Alphabet,
        class_index: usize,
        contexts: &Contexts<D, S>,
        symbol: u32,
    ) -> (u32, i32) {
        contexts
            .sparse
            .iter()
            .for_each(|&context| self.sparse_table.prefetch_line(context));
        let ClassParameters {
            weights, shortcuts, ..
        } = &mut self.classes[class_index];
        let (mut path, mut lines, mut outcome) = (
            alphabet.to_path(symbol),
            [None; MAX_CONTEXTS],
            Outcome::Untried,
        );
        let mut missed_input = S;
        for input in (0..S).filter(|&input| contexts.sparse[input] != NO_CONTEXT) {
            let index = self
                .sparse_table
                .find_line(contexts.sparse[input], Histogram::sum_counts);
            lines[input] = Some(index);
            if outcome == Outcome::Untried {
                let histogram = Histogram(self.sparse_table.get_line(index));
                (outcome, missed_input) = (
                    shortcuts[input].code_path(&mut self.coder, &histogram, path),
                    input,
                );
            }
            if matches!(outcome, Outcome::Hit(_)) {
                break;
            }
        }
        let (mut gain, mut mixed_logarithm) = (SHORTCUT_GAIN, None);
        if let Outcome::Hit(coded_path) = outcome {
            path = coded_path;
        } else {
            contexts
                .dense
                .iter()
                .for_each(|&context| self.dense_table.prefetch_line(context));
            let candidates = std::array::from_fn(|input| match (lines[input], outcome) {
                (None, _) => Candidates::default(),
                (_, Outcome::NotInHistogram) if input == missed_input => Candidates::default(),
                (Some(index), Outcome::NotRepeated(last_path)) => {
                    Candidates::new(self.sparse_table.get_line(index), Some(last_path))
                }
                (Some(index), _) => Candidates::new(self.sparse_table.get_line(index), None),
            });
            let mut mixer = Mixer::<S> {
                coder: &mut self.coder,
                table: &mut self.dense_table,
                weights,
                candidates,
                base_mass: 1 << 32,
                mixed_mass: 1 << 32,
            };
            path = mixer.code_path(alphabet, &contexts.dense, path);
            let logarithm = compute_logarithm(mixer.mixed_mass);
            gain = logarithm - compute_logarithm(mixer.base_mass);
            mixed_logarithm =
                matches!(outcome, Outcome::Untried | Outcome::Sampled).then_some(logarithm);
        }
        (self.last_lines, self.last_matches) = (lines, [matches!(outcome, Outcome::Hit(_)); _]);
        for input in 0..S {
            if let Some(index) = lines[input] {
                let histogram = Histogram(self.sparse_table.get_line(index));
                self.last_matches[input] =
                    shortcuts[input].record_path(histogram, path, mixed_logarithm);
            }
        }
        (alphabet.to_symbol(path), gain)
    }

    /// Codes `symbol` in the one dense `context`, which must be a hash.
    #[inline(always)]
    pub fn code_unmixed_symbol(&mut self, alphabet: Alphabet, context: u64, symbol: u32) -> u32 {
        let path = alphabet.to_path(symbol);
        alphabet.to_symbol(code_unmixed_path(
            &mut self.coder,
            &mut self.dense_table,
            alphabet,
            context,
            path,
        ))
    }

    /// Codes `flag` in the one context with `parts`.
    #[inline]
    pub fn code_flag<const N: usize>(&mut self, parts: [u64; N], flag: bool) -> bool {
        self.code_unmixed_symbol(Alphabet::Bits(1), hash_parts(parts), flag.into()) != 0
    }

    /// Codes `value` in the one context with `parts`.
    pub fn code_count<const N: usize>(&mut self, parts: [u64; N], value: u64) -> u64 {
        let symbol = self.code_unmixed_symbol(
            Alphabet::Index,
            hash_parts(parts),
            quantize_magnitude(value),
        );
        self.code_low_bits(symbol, value)
    }

    /// Codes a `value` from a smooth distribution, whose low bits are uniform.
    pub fn code_magnitude<const D: usize, const S: usize>(
        &mut self,
        contexts: &Contexts<D, S>,
        value: u64,
    ) -> u64 {
        let symbol = self.code_symbol(Alphabet::Index, contexts, quantize_magnitude(value));
        self.code_low_bits(symbol, value)
    }

    /// Codes a `value` like [`Self::code_magnitude`], but predicts its lowest bits from `flag_context`. They may be a
    /// sign or a flag.
    pub fn code_flagged_magnitude<const D: usize, const S: usize>(
        &mut self,
        contexts: &Contexts<D, S>,
        flag_context: u64,
        value: u64,
    ) -> u64 {
        let symbol = self.code_symbol(Alphabet::Index, contexts, quantize_magnitude(value));
        let (prefix, shift) = split_magnitude(symbol);
        let flag_count = shift.min(FLAG_BITS);
        if flag_count == 0 {
            return prefix;
        }
        let high_bits = self.code_bits(prefix, shift - flag_count, value >> flag_count);
        let flags = self.code_unmixed_symbol(
            Alphabet::Bits(flag_count as u32),
            hash_parts([contexts.class, flag_context, flag_count]),
            (value % (1 << flag_count)) as u32,
        );
        high_bits << flag_count | u64::from(flags)
    }

    /// Codes a `value` that may recur exactly.
    pub fn code_integer<const D: usize, const S: usize>(
        &mut self,
        contexts: &Contexts<D, S>,
        value: u64,
    ) -> u64 {
        // A larger value is its number of 12-bit digits, then each digit in the context of those before.
        let digit_count = count_bits(value).div_ceil(12);
        let symbol = if value < EXACT_INTEGER_COUNT {
            value
        } else {
            EXACT_INTEGER_COUNT + (digit_count << 9)
        };
        let symbol = u64::from(self.code_symbol(Alphabet::Index, contexts, symbol as u32));
        let Some(excess) = symbol.checked_sub(EXACT_INTEGER_COUNT) else {
            return symbol;
        };
        let mut contexts = *contexts;
        (0..(excess >> 9).min(6)).rev().fold(0, |prefix, position| {
            let extend = |context| hash_parts([context, position, prefix]);
            contexts = Contexts {
                class: hash_parts([contexts.class, position]),
                dense: contexts.dense.map(extend),
                sparse: std::array::from_fn(|input| match contexts.sparse[input] {
                    context if context != NO_CONTEXT && self.last_matches[input] => extend(context),
                    _ => NO_CONTEXT,
                }),
            };
            let digit = (value >> (12 * position)) % EXACT_INTEGER_COUNT;
            prefix << 12 | u64::from(self.code_symbol(Alphabet::Bits(12), &contexts, digit as u32))
        })
    }

    /// Whether the last symbol had occurred before in its sparse context `input`.
    pub fn has_matched(&self, input: usize) -> bool {
        self.last_matches[input]
    }

    pub fn get_last_lines(&self) -> SymbolLines {
        self.last_lines
    }

    /// Replaces the most recent symbol of the histograms `lines`, an escape, by the new `index`.
    pub fn replace_escape(&mut self, lines: SymbolLines, index: u32) {
        for line in lines.into_iter().flatten() {
            let mut histogram = Histogram(self.sparse_table.get_line(line));
            histogram.remove_last_path();
            let path = Alphabet::Index.to_path(index);
            histogram.add_path(path, histogram.find_path(path));
        }
    }

    fn code_low_bits(&mut self, symbol: u32, value: u64) -> u64 {
        let (prefix, shift) = split_magnitude(symbol);
        self.code_bits(prefix, shift, value)
    }

    /// Codes the low `bit_count` bits of `value` as random ones, and returns `prefix` followed by them.
    pub fn code_bits(&mut self, prefix: u64, bit_count: u64, value: u64) -> u64 {
        (0..bit_count).rev().fold(prefix, |prefix, position| {
            prefix << 1 | u64::from(self.coder.code_bit(value >> position & 1 != 0, 1 << 15))
        })
    }

    #[inline(always)]
    fn find_class(&mut self, class: u64) -> usize {
        match self.class_indexes.get(&class) {
            Some(&index) => index,
            None => self.add_class(class),
        }
    }

    #[cold]
    fn add_class(&mut self, class: u64) -> usize {
        if self.classes.len() == MAX_CLASS_COUNT {
            return (class >> 32) as usize % MAX_CLASS_COUNT;
        }
        self.class_indexes.insert(class, self.classes.len());
        self.classes.push(ClassParameters::default());
        self.classes.len() - 1
    }
}

/// Returns the symbol for the exponent and the top [`SIGNIFICANT_BITS`] of `value`.
fn quantize_magnitude(value: u64) -> u32 {
    let shift = count_bits(value).saturating_sub(SIGNIFICANT_BITS);
    ((shift << (SIGNIFICANT_BITS - 1)) + (value >> shift)) as u32
}

/// Returns the top bits that `symbol` of [`quantize_magnitude`] stands for, and the number of bits below them.
fn split_magnitude(symbol: u32) -> (u64, u64) {
    let half = 1 << (SIGNIFICANT_BITS - 1);
    let shift = (u64::from(symbol) / half)
        .saturating_sub(1)
        .min(64 - SIGNIFICANT_BITS);
    (u64::from(symbol) - shift * half, shift)
}
