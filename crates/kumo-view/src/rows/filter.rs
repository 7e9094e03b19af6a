//! A Bloom filter of a layer's keys, in which each key sets four bits of one word.

use std::hash::{BuildHasher, Hasher};

/// Gives about 0.5% false positives.
const KEYS_PER_WORD: usize = 4;

/// What a key sets in any [`KeyFilter`]. It is computed once for all layers.
#[derive(Clone, Copy)]
pub(super) struct KeyBits {
    hash: u32,
    mask: u64,
}

impl KeyBits {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let mut hasher = foldhash::quality::FixedState::default().build_hasher();
        hasher.write(key);
        let hash = hasher.finish();
        Self {
            hash: (hash >> 32) as u32,
            mask: (0..4).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63)),
        }
    }

    #[inline]
    fn select_word(self, word_count: usize) -> usize {
        ((u64::from(self.hash) * word_count as u64) >> 32) as usize
    }
}

#[derive(Debug)]
pub(super) struct KeyFilter(Vec<u64>);

impl KeyFilter {
    pub fn new<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Self {
        let mut words = vec![0; keys.len() / KEYS_PER_WORD + 1];
        for bits in keys.map(KeyBits::new) {
            let index = bits.select_word(words.len());
            words[index] |= bits.mask;
        }
        Self(words)
    }

    #[inline]
    pub fn may_contain(&self, bits: KeyBits) -> bool {
        self.0[bits.select_word(self.0.len())] & bits.mask == bits.mask
    }
}
