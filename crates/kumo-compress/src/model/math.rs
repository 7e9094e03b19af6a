//! Fixed-point probabilities, logarithms and context hashes. A logarithm is natural, times 256.

use super::coder::CERTAINTY;

/// The largest magnitude of a logit.
pub const MAX_LOGIT: i32 = 2_815;
/// `exp(-1 / 256)`, times 2^32.
const DECAY: u64 = 4_278_222_805;

/// The probability of each logit from `-MAX_LOGIT`.
static PROBABILITIES: [u16; 2 * MAX_LOGIT as usize + 1] = {
    let mut table = [0; _];
    let (mut logit, mut power) = (0, 1_u64 << 31);
    while logit <= MAX_LOGIT as usize {
        let probability = ((1 << 48) / ((1 << 31) + power)).div_ceil(2);
        table[MAX_LOGIT as usize + logit] = probability as u16;
        table[MAX_LOGIT as usize - logit] = (CERTAINTY as u64 - probability) as u16;
        (logit, power) = (logit + 1, (power * DECAY) >> 32);
    }
    table
};

/// The logit of each probability, divided by 16.
static LOGITS: [i16; 4096] = {
    let mut table = [0; _];
    let (mut index, mut offset) = (0, 0);
    while index < table.len() {
        while (PROBABILITIES[offset] as usize) < index * 16 + 8 {
            offset += 1;
        }
        table[index] = offset as i16 - MAX_LOGIT as i16;
        index += 1;
    }
    table
};

/// The logarithm of `1 + index / 256`.
static MANTISSA_LOGARITHMS: [u8; 256] = {
    let mut table = [0; _];
    let (mut index, mut logarithm, mut power) = (0, 0, 1_u64 << 31);
    while index < table.len() {
        while power * (256 + index as u64) > 256 << 31 {
            (logarithm, power) = (logarithm + 1, (power * DECAY) >> 32);
        }
        table[index] = logarithm;
        index += 1;
    }
    table
};

const MAX_COUNT: u32 = 1023;
/// `65536 / (count + 2)`.
static RATES: [u16; MAX_COUNT as usize + 1] = {
    let mut table = [0; _];
    let mut count = 0;
    while count < table.len() {
        table[count] = (CERTAINTY as usize / (count + 2)) as u16;
        count += 1;
    }
    table
};

#[inline(always)]
pub fn to_probability(logit: i32) -> u32 {
    PROBABILITIES[(logit.clamp(-MAX_LOGIT, MAX_LOGIT) + MAX_LOGIT) as usize].into()
}

#[inline(always)]
pub fn to_logit(probability: u32) -> i32 {
    LOGITS[(probability >> 4) as usize % LOGITS.len()].into()
}

/// Returns the logarithm of `value`, with 0 counted as 1.
#[inline(always)]
pub fn compute_logarithm(value: u64) -> i32 {
    let zero_count = (value | 1).leading_zeros();
    let mantissa = (value << zero_count >> 55) as u8;
    (((63 - zero_count as i32) * 45_426) >> 8)
        + i32::from(MANTISSA_LOGARITHMS[usize::from(mantissa)])
}

/// Returns the number of significant bits of `value`.
#[inline(always)]
pub fn count_bits(value: u64) -> u64 {
    (u64::BITS - value.leading_zeros()).into()
}

/// Hashes the parts of a context.
#[inline(always)]
pub fn hash_parts<const N: usize>(parts: [u64; N]) -> u64 {
    parts.into_iter().fold(N as u64, |hash, part| {
        (hash.rotate_left(29) ^ part)
            .wrapping_add(1)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}

/// The adaptive probability of a bit: 22 bits of signed offset from one half, then a 10-bit count.
#[derive(Clone, Copy, Default)]
pub struct Counter(pub u32);

impl Counter {
    /// Returns a counter that starts at `probability`.
    #[inline(always)]
    pub fn new(probability: u32) -> Self {
        Self((probability ^ 0x8000) << 16)
    }

    #[inline(always)]
    pub fn get_probability(self) -> u32 {
        (self.0 >> 16 ^ 0x8000).max(1)
    }

    #[inline(always)]
    pub fn get_count(self) -> u32 {
        self.0 & MAX_COUNT
    }

    #[inline(always)]
    #[must_use]
    pub fn add_bit(self, bit: bool) -> Self {
        let (offset, count) = (self.0 as i32 >> 10, self.get_count());
        let target = (i32::from(bit) * ((1 << 22) - 1)) - (1 << 21);
        let step = (i64::from(target - offset) * i64::from(RATES[count as usize])) >> 16;
        Self(((offset + step as i32) << 10) as u32 | (count + 1).min(MAX_COUNT))
    }
}
