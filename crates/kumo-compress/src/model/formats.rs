//! Learns the **format** of the literals of one column and length: which bytes occur at each position.
//!
//! Where those bytes are uniform, as in most of a UUID, a byte is coded as its rank among them. That is
//! several times faster than mixing, and has none of its noise.

use hashbrown::HashMap;

use super::math::{Counter, compute_logarithm};
use super::predictor::Predictor;
use super::shortcut::MixingGain;

/// Later positions share the state of this one.
pub const MAX_POSITION: usize = 96;
/// A position with more distinct bytes is taken to have all 256.
const MAX_ALPHABET_BYTES: usize = 65;
/// The number of positions at which all formats are cleared.
const MAX_POSITION_COUNT: usize = 16_384;
/// A moving median is in bytes times this, and changes by 1 with each value.
const MEDIAN_SCALE: usize = 8;
/// Mixing must save this logarithm, about 0.07 bits, over a rank.
const MIN_GAIN: i32 = 12;

/// The bytes that have occurred at one position.
#[derive(Clone)]
pub struct Position {
    gain: MixingGain<64>,
    hits: Counter,
    byte_count: u8,
    bytes: [u8; MAX_ALPHABET_BYTES + 1],
}

impl Position {
    /// Codes `byte` as a rank, unless it is new or `code_mixed` has been shorter.
    #[inline(always)]
    pub fn code_byte(
        &mut self,
        predictor: &mut Predictor,
        byte: u8,
        code_mixed: impl FnOnce(&mut Predictor) -> u8,
    ) -> u8 {
        let (coder, bytes) = (&mut predictor.coder, &self.bytes[..self.byte_count.into()]);
        let is_binary = bytes.len() > MAX_ALPHABET_BYTES;
        if !self.gain.poll_mixing(MIN_GAIN) {
            if is_binary {
                return coder.code_array([byte])[0];
            }
            let rank = coder
                .is_encoder()
                .then(|| memchr::memchr(byte, bytes))
                .flatten();
            if coder.code_bit(rank.is_some(), self.hits.get_probability()) {
                self.hits = self.hits.add_bit(true);
                return self.bytes[coder.code_uniform(rank.unwrap_or(0), bytes.len())];
            }
        }
        let start = coder.measure_information();
        let byte = code_mixed(predictor);
        let cost = (predictor.coder.measure_information() - start) as i32;
        let is_known = is_binary || bytes.contains(&byte);
        self.hits = self.hits.add_bit(is_known);
        if is_known {
            self.gain.add_sample(
                compute_logarithm(if is_binary { 256 } else { bytes.len() as u64 }) - cost,
            );
        } else {
            self.bytes[usize::from(self.byte_count)] = byte;
            self.byte_count += 1;
        }
        byte
    }
}

pub struct Format {
    positions: Vec<Position>,
    median_shared_length: usize,
}

impl Format {
    pub fn get_position(&mut self, position: usize) -> &mut Position {
        &mut self.positions[position.min(MAX_POSITION)]
    }

    /// Returns the usual length of the prefix that a literal shares with its reference.
    pub fn get_shared_length(&self) -> usize {
        (self.median_shared_length + MEDIAN_SCALE / 2) / MEDIAN_SCALE
    }

    pub fn add_shared_length(&mut self, length: usize) {
        let step = (length * MEDIAN_SCALE).cmp(&self.median_shared_length);
        self.median_shared_length = self
            .median_shared_length
            .saturating_add_signed(step as isize);
    }
}

#[derive(Default)]
pub struct Formats {
    formats: HashMap<(u64, usize), Format>,
    position_count: usize,
}

impl Formats {
    /// Returns the format of the literals with `length` in `context`.
    pub fn get_format(&mut self, context: u64, length: usize) -> &mut Format {
        if self.position_count >= MAX_POSITION_COUNT {
            *self = Self::default();
        }
        let position_count = length.min(MAX_POSITION + 1);
        self.formats
            .entry((context, position_count))
            .or_insert_with(|| {
                self.position_count += position_count + 1;
                let position = Position {
                    gain: MixingGain::default(),
                    hits: Counter::default(),
                    byte_count: 0,
                    bytes: [0; _],
                };
                Format {
                    positions: vec![position; position_count],
                    median_shared_length: 0,
                }
            })
    }
}
