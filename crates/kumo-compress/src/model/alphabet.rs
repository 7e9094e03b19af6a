//! The binary decisions that select a symbol.

/// The most decisions of one symbol. A **path** has them in its top bits, the first one highest.
pub const MAX_PATH_BITS: u32 = 24;
const CLASS_BITS: u32 = 4;
/// The bits that follow each class of an index.
const OFFSET_BITS: [u32; 16] = [0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 20];
/// The first index of each class.
const CLASS_STARTS: [u32; 16] = {
    let (mut starts, mut class) = ([0; 16], 1);
    while class < starts.len() {
        starts[class] = starts[class - 1] + (1 << OFFSET_BITS[class - 1]);
        class += 1;
    }
    starts
};
/// The largest symbol of [`Alphabet::Index`].
pub const MAX_INDEX: u32 = CLASS_STARTS[15] + (1 << OFFSET_BITS[15]) - 1;

/// A set of symbols.
#[derive(Clone, Copy)]
pub enum Alphabet {
    /// Integers with this many bits.
    Bits(u32),
    /// Integers up to [`MAX_INDEX`]. A smaller one takes fewer decisions.
    Index,
}

impl Alphabet {
    #[inline(always)]
    pub fn to_path(self, symbol: u32) -> u32 {
        match self {
            Self::Bits(bit_count) => symbol << (32 - bit_count),
            Self::Index => {
                debug_assert!(symbol <= MAX_INDEX);
                let class =
                    (32 - symbol.leading_zeros()).min(14) + u32::from(symbol >= CLASS_STARTS[15]);
                let offset = symbol - CLASS_STARTS[class as usize];
                class << (32 - CLASS_BITS)
                    | offset << (32 - CLASS_BITS - OFFSET_BITS[class as usize])
            }
        }
    }

    #[inline(always)]
    pub fn to_symbol(self, path: u32) -> u32 {
        match self {
            Self::Bits(bit_count) => path >> (32 - bit_count),
            Self::Index => {
                let offset = (path & u32::MAX >> CLASS_BITS) >> (32 - self.get_path_length(path));
                CLASS_STARTS[(path >> (32 - CLASS_BITS)) as usize] + offset
            }
        }
    }

    /// Returns the number of decisions of `path`, which follows from its first four.
    #[inline(always)]
    pub fn get_path_length(self, path: u32) -> u32 {
        match self {
            Self::Bits(bit_count) => bit_count,
            Self::Index => CLASS_BITS + OFFSET_BITS[(path >> (32 - CLASS_BITS)) as usize],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_index_round_trips_through_its_path() {
        for index in 0..=MAX_INDEX {
            let path = Alphabet::Index.to_path(index);
            assert_eq!(
                (Alphabet::Index.to_symbol(path), path << MAX_PATH_BITS),
                (index, 0)
            );
        }
    }
}
