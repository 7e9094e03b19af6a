//! Hash tables of a fixed size with the statistics of contexts, one cache line for each.

use super::alphabet::MAX_PATH_BITS;

/// A header, whose top 18 bits are a checksum of the context, and 15 words of statistics.
pub type Line = [u32; 16];

const CHECKSUM_MASK: u32 = !0 << 14;
/// In a word of a [`Histogram`], the bits of the count. The others are the symbol's path.
pub const COUNT_MASK: u32 = u32::MAX >> MAX_PATH_BITS;
const RUN_SHIFT: u32 = 8;
const MAX_RUN_LENGTH: u32 = 63;

/// A two-way set-associative cache of lines.
pub struct Table {
    /// Allocated as zeros, so pages that are never used take no memory.
    words: Vec<u32>,
    /// The index of the first word that starts a cache line.
    first_word: usize,
    index_bits: u32,
}

impl Table {
    pub fn new(index_bits: u32) -> Self {
        let words = vec![0_u32; (16 << index_bits) + 16];
        let first_word =
            words.as_ptr().addr().wrapping_neg() % size_of::<Line>() / size_of::<u32>();
        Self {
            words,
            first_word,
            index_bits,
        }
    }

    pub fn clear(&mut self) {
        self.words.fill(0);
    }

    #[inline(always)]
    pub fn prefetch_line(&self, context: u64) {
        prefetch_index::prefetch_index(&self.words, self.first_word + 16 * self.get_index(context));
    }

    #[inline(always)]
    pub fn get_line(&mut self, index: usize) -> &mut Line {
        let words = &mut self.words[self.first_word + 16 * index..];
        words
            .first_chunk_mut()
            .expect("index has at most index_bits bits")
    }

    /// Returns the index of the line of `context`. A new line replaces the one with the lower priority.
    #[inline(always)]
    pub fn find_line(&mut self, context: u64, get_priority: impl Fn(&Line) -> u32) -> usize {
        let checksum = (context >> 12) as u32 & CHECKSUM_MASK;
        let first = self.get_index(context);
        for index in [first, first ^ 1] {
            if self.get_line(index)[0] & CHECKSUM_MASK == checksum {
                return index;
            }
        }
        let index = first
            ^ usize::from(
                get_priority(self.get_line(first ^ 1)) < get_priority(self.get_line(first)),
            );
        let line = self.get_line(index);
        *line = [0; 16];
        line[0] = checksum;
        index
    }

    #[inline(always)]
    fn get_index(&self, context: u64) -> usize {
        (context >> (64 - self.index_bits)) as usize
    }
}

/// A line with the counts of up to 15 symbols, the most recent one first. Its header also has the run
/// length of that symbol, and an escape count: the symbols that were not in the line when they occurred.
pub struct Histogram<'a>(pub &'a mut Line);

impl Histogram<'_> {
    #[inline(always)]
    pub fn sum_counts(line: &Line) -> u32 {
        line.iter().map(|word| word & COUNT_MASK).sum()
    }

    #[inline(always)]
    pub fn get_run_length(&self) -> u32 {
        self.0[0] >> RUN_SHIFT & MAX_RUN_LENGTH
    }

    #[inline(always)]
    pub fn get_last_path(&self) -> u32 {
        self.0[1] & !COUNT_MASK
    }

    /// Removes one occurrence of the most recent symbol.
    pub fn remove_last_path(&mut self) {
        self.0[1] -= u32::from(self.0[1] & COUNT_MASK > 0);
    }

    #[inline(always)]
    pub fn get_escape_count(&self) -> u32 {
        self.0[0] & COUNT_MASK
    }

    #[inline(always)]
    pub fn get_total_count(&self) -> u32 {
        Self::sum_counts(self.0) - self.get_escape_count()
    }

    /// Returns the index of the word that counts `path`.
    #[inline(always)]
    pub fn find_path(&self, path: u32) -> Option<usize> {
        (1..16).find(|&index| (self.0[index] ^ path).wrapping_sub(1) < COUNT_MASK)
    }

    /// Counts an occurrence of `path`. `found` is the result of [`Self::find_path`].
    #[inline(always)]
    pub fn add_path(&mut self, path: u32, found: Option<usize>) {
        let run_length = self.get_run_length();
        let line = &mut *self.0;
        let run_length = if found == Some(1) {
            (run_length + 1).min(MAX_RUN_LENGTH)
        } else {
            1
        };
        line[0] = line[0] & !(MAX_RUN_LENGTH << RUN_SHIFT) | run_length << RUN_SHIFT;
        let word = found.map_or(path, |index| line[index]) + 1;
        let index = found.unwrap_or_else(|| {
            line[0] += 1;
            // The most recent symbols stay, so that a new one has time to occur again.
            let ranks = (4..16).map(|index| (line[index] & COUNT_MASK) << 4 | (15 - index as u32));
            15 - (ranks.min().unwrap_or(0) & 15) as usize
        });
        if index > 1 {
            line.copy_within(1..index, 2);
        }
        line[1] = word;
        if word & COUNT_MASK == COUNT_MASK || line[0] & COUNT_MASK == COUNT_MASK {
            line.iter_mut()
                .for_each(|word| *word -= (*word & COUNT_MASK) / 2);
        }
    }
}
