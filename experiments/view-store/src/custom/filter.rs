//! A Bloom filter that keeps all bits of a key in one 64-bit word, so a probe reads one word.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// With 5 bits per key this gives about 1% false positives.
const KEYS_PER_WORD: usize = 5;

/// An empty filter matches every key.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Filter {
    words: Vec<[u8; 8]>,
}

impl Filter {
    pub fn from_hashes(hashes: &[u64]) -> Self {
        let mut words = vec![[0; 8]; hashes.len().div_ceil(KEYS_PER_WORD)];
        for &hash in hashes {
            let (index, mask) = locate_bits(hash, words.len());
            words[index] = (u64::from_le_bytes(words[index]) | mask).to_le_bytes();
        }
        Self { words }
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (index, mask) = locate_bits(hash, self.words.len());
        (self.words.get(index)).is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }
}

#[inline]
pub(super) fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// Returns a word index from the high half of `hash`, and a mask from the low half.
#[inline]
fn locate_bits(hash: u64, word_count: usize) -> (usize, u64) {
    let index = ((hash >> 32) * word_count as u64) >> 32;
    let mask = (0..5).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
    (index as usize, mask)
}
