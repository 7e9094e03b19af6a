//! Codes symbols and integers in hashed contexts.

use hashbrown::HashMap;

use super::alphabet::Alphabet;
use super::coder::Coder;
use super::math::{Counter, compute_logarithm, count_bits, hash_parts};
use super::mixer::{Candidates, MAX_CONTEXTS, Mixer, Weights, code_unmixed_path};
use super::table::{Histogram, Table};
use super::tune;

/// A sparse context that is left out.
pub const NO_CONTEXT: u64 = 0;
/// Further classes share the parameters of earlier ones.
const MAX_CLASS_COUNT: usize = 512;
const GAIN_INDEX_BITS: u32 = 14;
/// The top bits of a magnitude that are modelled.
const SIGNIFICANT_BITS: u64 = 6;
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
    weights: Weights,
    /// How often each sparse context repeats its last symbol, by the bit count of its run length.
    repetitions: [[Counter; 7]; MAX_CONTEXTS],
}

/// What mixing has recently saved over the first dense context alone.
#[derive(Clone, Copy, Default)]
struct MixingGain {
    average: i32,
    symbol_count: u32,
}

/// The coder with the statistics of all contexts.
pub struct Predictor {
    pub coder: Coder,
    dense_table: Table,
    sparse_table: Table,
    class_indexes: HashMap<u64, usize>,
    classes: Vec<ClassParameters>,
    gains: Vec<MixingGain>,
    /// The histograms that the last symbol was added to.
    last_lines: SymbolLines,
    /// For each of `last_lines`, whether it had that symbol already.
    last_matches: [bool; MAX_CONTEXTS],
    last_gain: i32,
}

/// The index of the histogram of each sparse context of a symbol.
pub type SymbolLines = [Option<usize>; MAX_CONTEXTS];

impl Predictor {
    /// The tables have `2^dense_bits` and `2^sparse_bits` lines of 64 bytes.
    pub fn new(dense_bits: u32, sparse_bits: u32) -> Self {
        Self {
            coder: Coder::default(),
            dense_table: Table::new(dense_bits),
            sparse_table: Table::new(sparse_bits),
            class_indexes: HashMap::new(),
            classes: Vec::new(),
            gains: vec![MixingGain::default(); 1 << GAIN_INDEX_BITS],
            last_lines: [None; _],
            last_matches: [false; _],
            last_gain: 0,
        }
    }

    pub fn clear_statistics(&mut self) {
        self.dense_table.clear();
        self.sparse_table.clear();
    }

    /// Codes `symbol`. It takes one decision if a sparse context almost always repeats its last symbol.
    pub fn code_symbol<const D: usize, const S: usize>(
        &mut self,
        alphabet: Alphabet,
        contexts: &Contexts<D, S>,
        symbol: u32,
    ) -> u32 {
        contexts
            .sparse
            .iter()
            .for_each(|&context| self.sparse_table.prefetch_line(context));
        contexts
            .dense
            .iter()
            .for_each(|&context| self.dense_table.prefetch_line(context));
        let class_index = self.find_class(contexts.class);
        let ClassParameters {
            weights,
            repetitions,
        } = &mut self.classes[class_index];
        let (mut lines, mut tested_path, mut repeated_path) = ([None; MAX_CONTEXTS], None, None);
        for input in (0..S).filter(|&input| contexts.sparse[input] != NO_CONTEXT) {
            let index = self
                .sparse_table
                .find_line(contexts.sparse[input], Histogram::sum_counts);
            lines[input] = Some(index);
            let histogram = Histogram(self.sparse_table.get_line(index));
            let level = count_bits(histogram.get_run_length().into()) as usize;
            let probability = repetitions[input][level].get_probability();
            if level > 0 && probability >= 65536 - tune(11, 1000) as u32 && tested_path.is_none() {
                let candidate = alphabet.to_symbol(histogram.get_last_path());
                tested_path = Some(alphabet.to_path(candidate));
                if self.coder.code_bit(symbol == candidate, probability) {
                    repeated_path = tested_path;
                    break;
                }
            }
        }
        self.last_gain = 256;
        let path = repeated_path.unwrap_or_else(|| {
            let candidates = std::array::from_fn(|input| match lines[input] {
                Some(index) => Candidates::new(self.sparse_table.get_line(index), tested_path),
                None => Candidates::default(),
            });
            let mut mixer = Mixer::<S> {
                coder: &mut self.coder,
                table: &mut self.dense_table,
                weights,
                candidates,
                base_mass: 1 << 32,
                mixed_mass: 1 << 32,
            };
            let path = mixer.code_path(alphabet, &contexts.dense, alphabet.to_path(symbol));
            self.last_gain =
                compute_logarithm(mixer.mixed_mass) - compute_logarithm(mixer.base_mass);
            path
        });
        (self.last_lines, self.last_matches) = (lines, [repeated_path.is_some(); _]);
        for input in 0..S {
            if let Some(index) = lines[input] {
                let mut histogram = Histogram(self.sparse_table.get_line(index));
                let counter =
                    &mut repetitions[input][count_bits(histogram.get_run_length().into()) as usize];
                *counter = counter.add_bit(histogram.get_last_path() == path);
                self.last_matches[input] = histogram.add_path(path);
            }
        }
        alphabet.to_symbol(path)
    }

    /// Like [`Self::code_symbol`], but uses the first dense context alone where the others have gained
    /// nothing, as in the random part of an identifier. That is faster, and avoids the noise of mixing.
    #[inline(always)]
    pub fn code_symbol_with_bypass<const D: usize, const S: usize>(
        &mut self,
        alphabet: Alphabet,
        base_context: u64,
        build_contexts: impl FnOnce() -> Contexts<D, S>,
        symbol: u32,
    ) -> u32 {
        let index = (base_context >> (64 - GAIN_INDEX_BITS)) as usize;
        let gain = &mut self.gains[index];
        gain.symbol_count = gain.symbol_count.wrapping_add(1);
        let is_sampled =
            gain.symbol_count < tune(12, 256) as u32 || gain.symbol_count.is_multiple_of(32);
        if !is_sampled && gain.average < tune(13, 512) {
            return self.code_unmixed_symbol(alphabet, base_context, symbol);
        }
        let mut contexts = build_contexts();
        contexts.dense[0] = base_context;
        let symbol = self.code_symbol(alphabet, &contexts, symbol);
        self.gains[index].average += self.last_gain - (self.gains[index].average >> 6);
        symbol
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
            histogram.add_path(Alphabet::Index.to_path(index));
        }
    }

    fn code_low_bits(&mut self, symbol: u32, value: u64) -> u64 {
        let half = 1 << (SIGNIFICANT_BITS - 1);
        let shift = (u64::from(symbol) / half)
            .saturating_sub(1)
            .min(64 - SIGNIFICANT_BITS);
        (0..shift)
            .rev()
            .fold(u64::from(symbol) - shift * half, |prefix, position| {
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
