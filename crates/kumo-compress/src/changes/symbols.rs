//! Codes symbols, numbers and ids with the counts of one context each.
//!
//! A call names its contexts from the most specific to the most general. Only the first one predicts. It starts with
//! the distribution of the next one, which in turn learns from it while it is new. That replaces mixing.

use super::range_coder::RangeCoder;
use crate::model::count_bits;

/// The size of the alphabet.
pub const SYMBOL_COUNT: u32 = 16;
/// What one occurrence adds to a frequency. The least frequency is 1.
const INCREMENT: u16 = 32;
/// The total of a new distribution's frequencies.
const PRIOR_TOTAL: u32 = 3 * INCREMENT as u32;
/// A distribution with a smaller total also trains its more general ones.
const MATURE_TOTAL: u16 = 64 * INCREMENT;
const SLOT_INDEX_BITS: u32 = 16;
/// The number of distributions at which all are discarded.
const MAX_DISTRIBUTION_COUNT: usize = 3 << (SLOT_INDEX_BITS - 2);
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
/// The first symbol of a smaller id is that id.
const DIRECT_ID_COUNT: u32 = 11;
/// [`Symbols::code_id`] accepts smaller ids.
pub const MAX_ID_COUNT: usize = u16::MAX as usize;

type Frequencies = [u16; SYMBOL_COUNT as usize];

/// What each symbol adds to the cumulative frequencies.
static INCREMENTS: [Frequencies; SYMBOL_COUNT as usize] = {
    let mut table = [[0; _]; _];
    let mut index = 0;
    while index < table.len() * table.len() {
        let (symbol, other) = (index / table.len(), index % table.len());
        table[symbol][other] = if other >= symbol { INCREMENT } else { 0 };
        index += 1;
    }
    table
};

/// For each symbol, the sum of the frequencies up to its own.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Distribution(Frequencies);

impl Distribution {
    #[inline(always)]
    fn get_total(&self) -> u16 {
        self.0[SYMBOL_COUNT as usize - 1]
    }

    /// Returns the same proportions with about `total`.
    fn scale(&self, total: u32) -> Self {
        let factor = (total << 16) / u32::from(self.get_total());
        Self(std::array::from_fn(|index| {
            let minimum = index as u16 + 1;
            ((u32::from(self.0[index] - minimum) * factor) >> 16) as u16 + minimum
        }))
    }

    #[inline(always)]
    fn add_symbol(&mut self, symbol: u32) {
        if self.get_total() > u16::MAX - INCREMENT {
            self.halve();
        }
        let increments = &INCREMENTS[(symbol % SYMBOL_COUNT) as usize];
        self.0 = std::array::from_fn(|index| self.0[index].wrapping_add(increments[index]));
    }

    #[cold]
    fn halve(&mut self) {
        *self = self.scale(u32::from(self.get_total()) / 2);
    }

    #[inline(always)]
    fn code_symbol(&self, coder: &mut RangeCoder, symbol: u32) -> u32 {
        let symbol = match coder.start_symbol(self.get_total().into()) {
            Some(count) => (self.0.iter())
                .fold(0_u16, |sum, &end| {
                    sum.wrapping_add((end <= count as u16).into())
                })
                .into(),
            None => symbol,
        } % SYMBOL_COUNT;
        let start = self.0[(symbol.wrapping_sub(1) % SYMBOL_COUNT) as usize];
        let start = std::hint::select_unpredictable(symbol == 0, 0, start);
        coder.finish_symbol(start.into(), self.0[symbol as usize].into());
        symbol
    }
}

/// Returns the context `value` within `context`.
#[inline(always)]
pub fn refine_context(context: u64, value: u64) -> u64 {
    (context.rotate_left(29) ^ value)
        .wrapping_add(1)
        .wrapping_mul(HASH_FACTOR)
}

/// The coder, and the distribution of each context.
pub struct Symbols {
    pub coder: RangeCoder,
    /// An open hash table. Each slot has a part of a context and the index of its distribution, or zeros.
    slots: Box<[[u16; 2]; 1 << SLOT_INDEX_BITS]>,
    /// The first one is uniform, and belongs to no context.
    distributions: Vec<Distribution>,
}

impl Default for Symbols {
    fn default() -> Self {
        let uniform = std::array::from_fn(|index| (index as u16 + 1) * INCREMENT);
        Self {
            coder: RangeCoder::default(),
            slots: (vec![[0; 2]; 1 << SLOT_INDEX_BITS].try_into()).expect("the sizes are equal"),
            distributions: vec![Distribution(uniform)],
        }
    }
}

impl Symbols {
    /// Codes `symbol`, which is below [`SYMBOL_COUNT`]. Each context must be a result of [`refine_context`].
    #[inline(always)]
    pub fn code_symbol<const N: usize>(&mut self, contexts: [u64; N], symbol: u32) -> u32 {
        let index = self.find_distribution(&contexts);
        let distribution = &mut self.distributions[index];
        let symbol = distribution.code_symbol(&mut self.coder, symbol);
        distribution.add_symbol(symbol);
        if N > 1 && distribution.get_total() < MATURE_TOTAL {
            self.add_symbol(&contexts[1..], symbol);
        }
        symbol
    }

    #[inline(always)]
    pub fn code_flag<const N: usize>(&mut self, contexts: [u64; N], flag: bool) -> bool {
        self.code_symbol(contexts, flag.into()) != 0
    }

    /// Codes `number` by its bit count, its next three bits and its lowest one. The other bits are incompressible.
    #[inline(always)]
    pub fn code_number<const N: usize>(&mut self, contexts: [u64; N], number: u64) -> u64 {
        const ESCAPE: u32 = SYMBOL_COUNT - 1;
        let expected_count = count_bits(number) as u32;
        let mut bit_count = self.code_symbol(contexts, expected_count.min(ESCAPE));
        if bit_count == ESCAPE {
            let excess = expected_count.saturating_sub(ESCAPE);
            bit_count = (ESCAPE + self.code_byte(&refine_all(contexts, 0), excess as u8) as u32)
                .min(u64::BITS);
        }
        if bit_count <= 1 {
            return bit_count.into();
        }
        let raw_count = bit_count.saturating_sub(5);
        let leading_bit = 1 << (bit_count - raw_count - 1);
        let modeled = (number >> raw_count & !1 | number & 1) as u32 & (leading_bit - 1);
        let modeled = self.code_symbol(refine_all(contexts, bit_count.into()), modeled);
        let raw = self.coder.code_bits(number >> 1, raw_count);
        u64::from((leading_bit | modeled) & !1) << raw_count | raw << 1 | u64::from(modeled & 1)
    }

    /// Like [`Self::code_number`], for what is too rare to be worth inlining.
    #[inline(never)]
    pub fn code_count(&mut self, context: u64, count: u64) -> u64 {
        self.code_number([context], count)
    }

    #[inline(never)]
    pub fn code_byte<const N: usize>(&mut self, contexts: &[u64; N], byte: u8) -> u8 {
        let high = self.code_symbol(*contexts, (byte >> 4).into());
        let low = self.code_symbol(refine_all(*contexts, high.into()), (byte & 15).into());
        (high << 4 | low) as u8
    }

    /// Codes an id or its absence: its size in `contexts`, and then its hexadecimal digits in `digit_contexts`.
    #[inline(always)]
    pub fn code_id<const N: usize, const M: usize>(
        &mut self,
        contexts: [u64; N],
        digit_contexts: [u64; M],
        id: Option<u32>,
    ) -> Option<u32> {
        let (first_symbol, offset) = id.map_or((SYMBOL_COUNT - 1, 0), split_id);
        let first_symbol = self.code_symbol(contexts, first_symbol);
        if first_symbol < DIRECT_ID_COUNT || first_symbol == SYMBOL_COUNT - 1 {
            return (first_symbol < DIRECT_ID_COUNT).then_some(first_symbol);
        }
        let (digit_count, mut path) = (first_symbol - DIRECT_ID_COUNT + 1, first_symbol);
        for index in (0..digit_count).rev() {
            let digit = offset >> (4 * index) & 15;
            path = path << 4 | self.code_symbol(refine_all(digit_contexts, path.into()), digit);
        }
        Some(compute_first_id(digit_count) + path % (1 << (4 * digit_count)))
    }

    /// Counts an occurrence of the new `id` in `contexts`.
    pub fn add_id<const N: usize>(&mut self, contexts: [u64; N], id: u32) {
        let (mut path, offset) = split_id(id);
        // The coded absence has counted for the first symbol already.
        for index in (0..(path + 1).saturating_sub(DIRECT_ID_COUNT)).rev() {
            let digit = offset >> (4 * index) & 15;
            self.add_symbol(&refine_all(contexts, path.into()), digit);
            path = path << 4 | digit;
        }
        if id < DIRECT_ID_COUNT {
            self.add_symbol(&contexts, id);
        }
    }

    /// Counts `symbol` in the first of `contexts`, and in the next ones while that is new.
    #[inline(never)]
    fn add_symbol(&mut self, mut contexts: &[u64], symbol: u32) {
        while !contexts.is_empty() {
            let index = self.find_distribution(contexts);
            self.distributions[index].add_symbol(symbol);
            if self.distributions[index].get_total() >= MATURE_TOTAL {
                break;
            }
            contexts = &contexts[1..];
        }
    }

    /// Returns the index of the distribution of the first of `contexts`.
    #[inline(always)]
    fn find_distribution(&mut self, contexts: &[u64]) -> usize {
        match self.find_slot(contexts[0]).1 {
            0 => self.create_distribution(contexts),
            index => index,
        }
    }

    /// Returns the slot of `context`, and the index of its distribution or 0.
    #[inline(always)]
    fn find_slot(&self, context: u64) -> (usize, usize) {
        let mut slot = (context >> (u64::BITS - SLOT_INDEX_BITS)) as usize;
        loop {
            let [tag, index] = self.slots[slot];
            if tag == compute_tag(context) || index == 0 {
                return (slot, index as usize);
            }
            slot = (slot + 1) % self.slots.len();
        }
    }

    #[cold]
    fn create_distribution(&mut self, contexts: &[u64]) -> usize {
        let parent = match contexts.len() {
            1 => 0,
            _ => self.find_distribution(&contexts[1..]),
        };
        let distribution = self.distributions[parent].scale(PRIOR_TOTAL);
        if self.distributions.len() >= MAX_DISTRIBUTION_COUNT {
            self.slots.fill([0; 2]);
            self.distributions.truncate(1);
        }
        let (slot, index) = (self.find_slot(contexts[0]).0, self.distributions.len());
        self.slots[slot] = [compute_tag(contexts[0]), index as u16];
        self.distributions.push(distribution);
        index
    }
}

#[inline(always)]
fn compute_tag(context: u64) -> u16 {
    (context >> (u64::BITS - SLOT_INDEX_BITS - u16::BITS)) as u16
}

#[inline(always)]
fn refine_all<const N: usize>(contexts: [u64; N], value: u64) -> [u64; N] {
    std::array::from_fn(|index| refine_context(contexts[index], !value))
}

/// Returns the first symbol of `id`, and the number that its further hexadecimal digits form.
#[inline(always)]
fn split_id(id: u32) -> (u32, u32) {
    match (1..=4).rfind(|&digit_count| id >= compute_first_id(digit_count)) {
        Some(digit_count) => (
            DIRECT_ID_COUNT + digit_count - 1,
            id - compute_first_id(digit_count),
        ),
        None => (id, 0),
    }
}

/// The least id with `digit_count` digits after its first symbol.
#[inline(always)]
fn compute_first_id(digit_count: u32) -> u32 {
    DIRECT_ID_COUNT + (0x1110 & ((1 << (4 * digit_count)) - 1))
}
