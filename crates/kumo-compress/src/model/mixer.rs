//! Codes the decisions of one symbol with a logistic mix of its contexts' predictions.
//!
//! The first dense context gives the base prediction. Every other input is the difference between a
//! context's logit and the base's, so a context without statistics contributes nothing.

use super::alphabet::Alphabet;
use super::coder::{CERTAINTY, Coder};
use super::math::{
    Counter, MAX_LOGIT, compute_logarithm, count_bits, hash_parts, to_logit, to_probability,
};
use super::table::{COUNT_MASK, Histogram, Line, Table};

/// The most dense contexts, and the most sparse ones, of a symbol.
pub const MAX_CONTEXTS: usize = 4;
const UNIT_WEIGHT: i32 = 1 << 16;
const CONFIDENCE_LEVELS: usize = 12;
/// The decisions that one line of a dense context predicts.
const LINE_DEPTH: u32 = 4;
/// The count of a decision from which a dense context, other than the first, gets a line below it.
const MIN_PARENT_COUNT: u32 = 6;
/// The magnitude of an input that has only a sign.
const BIAS_LOGIT: i32 = 128;
const MIN_LEARNING_RATE: i32 = 6;
const LEARNING_RATE_SCALE: i32 = 4096;

/// The weights for one combination of sparse contexts that have a prediction.
#[derive(Clone, Copy, Default)]
struct WeightSet {
    dense: [i32; MAX_CONTEXTS],
    sparse: [i32; MAX_CONTEXTS],
    recency: [i32; MAX_CONTEXTS],
    /// By the node of the first four decisions.
    biases: [i32; 16],
    update_count: u32,
}

/// An input's weight is the sum of one from a [`WeightSet`] and one for the input's confidence.
pub struct Weights {
    sets: [[WeightSet; 2]; 1 << MAX_CONTEXTS],
    dense: [[i32; CONFIDENCE_LEVELS]; MAX_CONTEXTS],
    sparse: [[[i32; CONFIDENCE_LEVELS]; 4]; MAX_CONTEXTS],
}

impl Default for Weights {
    fn default() -> Self {
        let mut dense =
            [std::array::from_fn(|level| level as i32 * UNIT_WEIGHT / 24); MAX_CONTEXTS];
        dense[0] = std::array::from_fn(|level| (level as i32 + 1).min(5) * UNIT_WEIGHT / 5);
        Self {
            sets: Default::default(),
            dense,
            sparse: [[[UNIT_WEIGHT / 4; _]; _]; _],
        }
    }
}

/// The symbols of a [`Histogram`] that agree with the decisions so far.
#[derive(Clone, Copy, Default)]
pub struct Candidates {
    words: Line,
    total_count: u32,
    escape_count: u32,
}

impl Candidates {
    /// Takes the symbols of the histogram `line`, except the one with `excluded_path`.
    #[inline(always)]
    pub fn new(line: &Line, excluded_path: Option<u32>) -> Self {
        let mut words = *line;
        words[0] = 0;
        if let Some(path) = excluded_path {
            words = words.map(|word| if word & !COUNT_MASK == path { 0 } else { word });
        }
        Self {
            total_count: Histogram::sum_counts(&words),
            escape_count: line[0] & COUNT_MASK,
            words,
        }
    }

    #[inline(always)]
    fn count_ones(&self, depth: u32) -> u32 {
        let get_count = |word: &u32| word & COUNT_MASK & ((word << depth) as i32 >> 31) as u32;
        self.words.iter().map(get_count).fold(0, u32::wrapping_add)
    }

    #[inline(always)]
    fn retain_matches(&mut self, depth: u32, bit: bool, one_count: u32) {
        let inversion = u32::from(bit).wrapping_sub(1);
        for word in &mut self.words {
            *word &= ((*word << depth) as i32 >> 31) as u32 ^ inversion;
        }
        self.total_count =
            std::hint::select_unpredictable(bit, one_count, self.total_count - one_count);
    }
}

#[derive(Clone, Copy, Default)]
struct SparseInput {
    logit: i32,
    recency: i32,
    one_count: u32,
    class: usize,
    level: usize,
}

/// The state of one symbol.
pub struct Mixer<'a, const S: usize> {
    pub coder: &'a mut Coder,
    pub table: &'a mut Table,
    pub weights: &'a mut Weights,
    pub candidates: [Candidates; S],
    /// The probability of the decisions so far under the base prediction, times 2^32.
    pub base_mass: u64,
    /// The same under the mixed prediction.
    pub mixed_mass: u64,
}

/// Returns the line of a dense `context` for the decisions after the first `depth` of `path`.
#[inline(always)]
fn find_dense_line(table: &mut Table, context: u64, path: u32, depth: u32) -> usize {
    let context = if depth == 0 {
        context
    } else {
        hash_parts([context, (path | depth).into()])
    };
    table.find_line(context, |line| Counter(line[1]).get_count())
}

/// Returns the counter with `word` in the first dense context. Deep decisions are nearly uniform, so a new
/// counter there moves slowly.
#[inline(always)]
fn read_base_counter(word: u32, depth: u32) -> Counter {
    let initial_count = u32::from(depth >= 2 * LINE_DEPTH);
    Counter(if word == 0 { initial_count } else { word })
}

/// Multiplies `mass` by the probability of `bit`, which is true with `probability`.
#[inline(always)]
fn scale_mass(mass: u64, probability: u32, bit: bool) -> u64 {
    (mass
        * u64::from(std::hint::select_unpredictable(
            bit,
            probability,
            CERTAINTY - probability,
        )))
        >> 16
}

/// Codes `path` with the counters of one dense `context`.
#[inline(always)]
pub fn code_unmixed_path(
    coder: &mut Coder,
    table: &mut Table,
    alphabet: Alphabet,
    context: u64,
    path: u32,
) -> u32 {
    code_path_suffix(coder, table, alphabet, context, path, (0, 0)).0
}

/// Codes the decisions of `path` after the first `depth`, which gave `coded_path`. Returns the whole path,
/// and the probability of those decisions times 2^31.
#[inline(always)]
fn code_path_suffix(
    coder: &mut Coder,
    table: &mut Table,
    alphabet: Alphabet,
    context: u64,
    path: u32,
    (mut coded_path, mut depth): (u32, u32),
) -> (u32, u64) {
    let mut mass = 1 << 31;
    while depth < alphabet.get_path_length(coded_path) {
        let index = find_dense_line(table, context, coded_path, depth);
        let (line, mut node) = (table.get_line(index), 1);
        for _ in 0..LINE_DEPTH.min(alphabet.get_path_length(coded_path) - depth) {
            let counter = read_base_counter(line[node % 16], depth);
            let probability = counter.get_probability();
            let bit = coder.code_bit(path << depth >> 31 != 0, probability);
            mass = scale_mass(mass, probability, bit);
            line[node % 16] = counter.add_bit(bit).0;
            coded_path |= u32::from(bit) << (31 - depth);
            (node, depth) = (2 * node + usize::from(bit), depth + 1);
        }
    }
    (coded_path, mass)
}

impl<const S: usize> Mixer<'_, S> {
    #[inline(always)]
    pub fn code_path<const D: usize>(
        &mut self,
        alphabet: Alphabet,
        contexts: &[u64; D],
        path: u32,
    ) -> u32 {
        let (mut coded_path, mut depth) = (0, 0);
        let mut counters = [Counter(u32::MAX); D];
        while depth < alphabet.get_path_length(coded_path) {
            // A context gets a deeper line only where it is frequent, so random values take few lines.

            let is_frequent = |counter: &Counter| counter.get_count() >= MIN_PARENT_COUNT;
            if !counters[1..].iter().any(is_frequent)
                && self
                    .candidates
                    .iter()
                    .all(|candidates| candidates.total_count == 0)
                && depth > 0
            {
                let (path, mass) = code_path_suffix(
                    self.coder,
                    self.table,
                    alphabet,
                    contexts[0],
                    path,
                    (coded_path, depth),
                );
                (self.base_mass, self.mixed_mass) = (
                    (self.base_mass * mass) >> 31,
                    (self.mixed_mass * mass) >> 31,
                );
                return path;
            }
            let lines: [_; D] = std::array::from_fn(|input| {
                (input == 0 || is_frequent(&counters[input]))
                    .then(|| find_dense_line(self.table, contexts[input], coded_path, depth))
            });
            let mut node = 1;
            for _ in 0..LINE_DEPTH.min(alphabet.get_path_length(coded_path) - depth) {
                for input in 0..D {
                    counters[input] = Counter(
                        lines[input].map_or(0, |index| self.table.get_line(index)[node % 16]),
                    );
                }
                counters[0] = read_base_counter(counters[0].0, depth);
                let bit = self.code_decision(&counters, depth, node, path << depth >> 31 != 0);
                let inherited = Counter::new(counters[0].get_probability());
                for input in 0..D {
                    if let Some(index) = lines[input] {
                        let is_new = input > 0 && counters[input].0 == 0;
                        let counter = if is_new { inherited } else { counters[input] };
                        self.table.get_line(index)[node % 16] = counter.add_bit(bit).0;
                    }
                }
                coded_path |= u32::from(bit) << (31 - depth);
                (node, depth) = (2 * node + usize::from(bit), depth + 1);
            }
        }
        coded_path
    }

    #[inline(always)]
    fn update_masses(&mut self, base_masses: [u64; 2], probability: u32, bit: bool) {
        self.base_mass = base_masses[usize::from(bit)].max(1 << 8);
        self.mixed_mass = scale_mass(self.mixed_mass, probability, bit);
    }

    #[inline(always)]
    fn code_decision<const D: usize>(
        &mut self,
        counters: &[Counter; D],
        depth: u32,
        node: usize,
        bit: bool,
    ) -> bool {
        let base_probability = counters[0].get_probability();

        let one_mass = (self.base_mass * u64::from(base_probability)) >> 16;
        let masses = [self.base_mass - one_mass, one_mass];
        let is_deep = depth >= LINE_DEPTH;
        let set_index = (0..S).fold(0, |mask, input| {
            mask | usize::from(self.candidates[input].total_count > 0) << input
        });
        if D == 1 && is_deep && set_index == 0 {
            let bit = self.coder.code_bit(bit, base_probability);
            self.update_masses(masses, base_probability, bit);
            return bit;
        }
        let base_logit = to_logit(base_probability);
        let Weights {
            sets,
            dense,
            sparse,
        } = &mut *self.weights;
        let set = &mut sets[set_index][usize::from(is_deep)];
        let bias_index = if is_deep { 0 } else { node % 16 };
        let multiply = |logit: i32, weight: i32| i64::from(logit) * i64::from(weight);
        let mut sum = multiply(BIAS_LOGIT, set.biases[bias_index]);

        let mut dense_inputs = [(0, 0); D];
        for (input, counter) in counters.iter().enumerate() {
            let logit = match input {
                0 => base_logit,
                _ => (to_logit(counter.get_probability()) - base_logit) * i32::from(counter.0 != 0),
            };
            let level = count_bits(counter.get_count().into()) as usize;
            sum += multiply(logit, set.dense[input].wrapping_add(dense[input][level]));
            dense_inputs[input] = (logit, level);
        }
        let mut sparse_inputs = [SparseInput::default(); S];
        for (input, candidates) in self.candidates.iter().enumerate() {
            if candidates.total_count > 0 {
                let value = compute_sparse_input(candidates, depth, masses, base_logit);
                sum += multiply(
                    value.logit,
                    set.sparse[input].wrapping_add(sparse[input][value.class][value.level]),
                );
                sum += multiply(value.recency, set.recency[input]);
                sparse_inputs[input] = value;
            }
        }

        let probability = to_probability((sum >> 16) as i32);
        let bit = self.coder.code_bit(bit, probability);
        let error = (i32::from(bit) << 16) - probability as i32;

        // The learning rate falls with the square root of the number of updates.
        set.update_count = set.update_count.saturating_add(1);
        let rate = MIN_LEARNING_RATE
            + (LEARNING_RATE_SCALE >> (count_bits(u64::from(set.update_count) + 32) / 2));
        let step = (error * rate) >> 10;
        let update = |weight: &mut i32, logit: i32| {
            *weight = weight.wrapping_add((logit * step + 1024) >> 11)
        };
        update(&mut set.biases[bias_index], BIAS_LOGIT);
        for (input, (logit, level)) in dense_inputs.into_iter().enumerate() {
            update(&mut set.dense[input], logit);
            update(&mut dense[input][level], logit);
        }
        for (input, candidates) in self.candidates.iter_mut().enumerate() {
            if candidates.total_count > 0 {
                let value = sparse_inputs[input];
                update(&mut set.sparse[input], value.logit);
                update(&mut sparse[input][value.class][value.level], value.logit);
                update(&mut set.recency[input], value.recency);
                candidates.retain_matches(depth, bit, value.one_count);
            }
        }
        self.update_masses(masses, probability, bit);
        bit
    }
}

/// Estimates each branch as its count, less one half, plus its share of the escapes.
/// `masses` has the base probabilities of the two branches.
#[inline(always)]
fn compute_sparse_input(
    candidates: &Candidates,
    depth: u32,
    masses: [u64; 2],
    base_logit: i32,
) -> SparseInput {
    let one_count = candidates.count_ones(depth);
    let zero_count = candidates.total_count - one_count;
    let estimate = |count: u32, mass: u64| {
        let discounted = (u64::from(count) << 32).saturating_sub(1 << 31);
        compute_logarithm(discounted + mass * u64::from(candidates.escape_count + 1))
    };
    let logit = estimate(one_count, masses[1]) - estimate(zero_count, masses[0]);
    let last = candidates.words[1];
    SparseInput {
        logit: logit.clamp(-MAX_LOGIT, MAX_LOGIT) - base_logit,
        recency: i32::from(last != 0) * ((last << depth >> 31) as i32 * 2 - 1) * BIAS_LOGIT,
        one_count,
        class: 2 * usize::from(depth >= LINE_DEPTH) + usize::from(one_count.min(zero_count) == 0),
        level: (count_bits(candidates.total_count.into()) as usize).min(CONFIDENCE_LEVELS - 1),
    }
}
