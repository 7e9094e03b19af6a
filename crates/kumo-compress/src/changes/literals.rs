//! Codes a byte string that no dictionary has, and that is not text.
//!
//! The strings of one column and length have a **format**. Where its bytes are uniform, as in most of a UUID, a byte is
//! coded as its rank among them. That is several times faster than a distribution, and has none of its noise.

use hashbrown::HashMap;
use kumo_log::DecodeError;

use super::Model;
use super::symbols::refine_context;

/// A longer string has no format.
const MAX_FORMAT_BYTES: usize = 96;
/// The number of positions at which all formats are discarded.
const MAX_POSITION_COUNT: usize = 2_048;
/// A position is tested for uniformity at each multiple of this many bytes.
const TEST_INTERVAL: u16 = 64;
/// The test needs this many occurrences per distinct byte.
const MIN_MEAN_COUNT: usize = 12;
/// Two bytes of a uniform position are equal at most this share more often than by chance.
const EXCESS_DIVISOR: usize = 32;

/// The bytes that have occurred at one position of a format.
#[derive(Clone)]
struct Position {
    /// The count of each byte, or once the position is uniform, its rank plus 1.
    counts: [u16; 256],
    total: u16,
    /// Empty unless the position is uniform.
    alphabet: Vec<u8>,
}

impl Position {
    const EMPTY: Self = Self {
        counts: [0; _],
        total: 0,
        alphabet: Vec::new(),
    };

    fn excludes(&self, byte: u8) -> bool {
        !self.alphabet.is_empty() && self.counts[usize::from(byte)] == 0
    }

    fn add_byte(&mut self, byte: u8) {
        if self.excludes(byte) || self.total == u16::MAX {
            *self = Self::EMPTY;
        }
        if self.alphabet.is_empty() {
            self.counts[usize::from(byte)] += 1;
            self.total += 1;
            if self.total.is_multiple_of(TEST_INTERVAL) {
                self.test_uniformity();
            }
        }
    }

    fn test_uniformity(&mut self) {
        let count_pairs = |count: u16| u64::from(count) * u64::from(count.saturating_sub(1));
        let size = self.counts.iter().filter(|&&count| count > 0).count();
        let equal_pairs: u64 = self.counts.iter().map(|&count| count_pairs(count)).sum();
        let pairs = count_pairs(self.total);
        if usize::from(self.total) >= MIN_MEAN_COUNT * size
            && equal_pairs * size as u64 <= pairs + pairs / EXCESS_DIVISOR as u64
        {
            for (byte, count) in (0..=u8::MAX).zip(&mut self.counts) {
                if *count > 0 {
                    self.alphabet.push(byte);
                    *count = self.alphabet.len() as u16;
                }
            }
        }
    }
}

#[derive(Default)]
pub struct Formats {
    formats: HashMap<u64, Vec<Position>>,
    position_count: usize,
}

impl Formats {
    fn get_positions(&mut self, format: u64, length: usize) -> &mut [Position] {
        if self.position_count >= MAX_POSITION_COUNT {
            *self = Self::default();
        }
        self.formats.entry(format).or_insert_with(|| {
            self.position_count += length + 1;
            vec![Position::EMPTY; length]
        })
    }
}

impl Model {
    /// Codes `input`, which may start like `reference`, and appends it to `output`.
    pub fn code_literal(
        &mut self,
        column: u64,
        reference: &[u8],
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let [lengths, prefixes, first_bytes, fits] =
            [0, 1, 2, 3].map(|part| refine_context(!column, part));
        let contexts = [refine_context(lengths, reference.len() as u64), lengths];
        let length = self.symbols.code_number(contexts, input.len() as u64);
        let length = self.reserve_output(length)?;
        let format = refine_context(column, length as u64);
        let mut index = 0;
        if let Some(&last_byte) = reference.last() {
            // A serial number's last digit predicts a carry.
            let general = refine_context(
                prefixes,
                (length << 1 | usize::from(length == reference.len())) as u64,
            );
            let last_digit = u64::from(last_byte) * u64::from(last_byte.is_ascii_digit());
            let contexts = [refine_context(general, last_digit), general];
            let count = count_common_prefix(reference, input) as u64;
            index = (self.symbols.code_number(contexts, count))
                .min(length.min(reference.len()) as u64) as usize;
            output.extend_from_slice(&reference[..index]);
        }
        let get_input = |index: usize| input.get(index).copied().unwrap_or(0);
        if let Some(&other) = reference.get(index).filter(|_| index < length) {
            let general = refine_context(first_bytes, other.into());
            let contexts = [refine_context(general, index as u64), general, first_bytes];
            output.push(self.symbols.code_byte(&contexts, get_input(index)));
            index += 1;
        }
        if length > MAX_FORMAT_BYTES {
            return self.code_characters(column, index..length, input, output);
        }
        let positions = &mut self.formats.get_positions(format, length)[index..];
        let rest = input.get(index..).unwrap_or_default();
        let is_excluded =
            (positions.iter().zip(rest)).any(|(position, &byte)| position.excludes(byte));
        let is_excluded = !positions.is_empty() && self.symbols.code_flag([fits], is_excluded);
        for (index, position) in (index..).zip(positions) {
            let mut byte = get_input(index);
            if is_excluded || position.alphabet.is_empty() {
                let general = refine_context(format, index as u64);
                byte = self
                    .symbols
                    .code_byte(&[general, refine_context(column, u64::MAX)], byte);
                position.add_byte(byte);
            } else {
                let rank = position.counts[usize::from(byte)].saturating_sub(1);
                let rank =
                    (self.symbols.coder).code_uniform(rank.into(), position.alphabet.len() as u32);
                byte = position.alphabet[rank as usize];
            }
            output.push(byte);
        }
        Ok(())
    }

    /// Codes the bytes of `input` at `indexes`, each in the context of the previous character of UTF-8.
    pub fn code_characters(
        &mut self,
        column: u64,
        indexes: std::ops::Range<usize>,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let (mut previous, mut partial, mut missing_count) = (0, 0, 0);
        for index in indexes {
            let general = refine_context(column.rotate_left(1), partial);
            let contexts = [refine_context(general, previous), general];
            let byte = (self.symbols).code_byte(&contexts, input.get(index).copied().unwrap_or(0));
            output.push(byte);
            self.symbols.coder.check_input()?;
            (partial, missing_count) = match (missing_count, byte) {
                (0, 0xc2..=0xf4) => (byte.into(), byte.leading_ones() - 1),
                (1.., 0x80..=0xbf) => (partial << 8 | u64::from(byte), missing_count - 1),
                _ => (byte.into(), 0),
            };
            if missing_count == 0 {
                previous = std::mem::take(&mut partial);
            }
        }
        Ok(())
    }
}

#[inline]
pub fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    std::iter::zip(left, right)
        .take_while(|(left, right)| left == right)
        .count()
}
