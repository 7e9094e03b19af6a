//! Predicts an integer that is a **counter** of the names before it, such as the number of counts of a stock row.
//!
//! Within a crew, such an integer repeats the last one with the same tag and names, or exceeds it by 1.

use super::directory::Slot;
use crate::model::{Alphabet, Domain, Predictor, hash_parts};

/// The table takes 2 MiB.
const INDEX_BITS: u32 = 19;
/// A cell has a value in its low bits, then the type of the operation that had it, then a checksum of its key.
const VALUE_BITS: u32 = 16;
const TYPE_BITS: u32 = 6;
const CHECKSUM_MASK: u32 = !0 << (VALUE_BITS + TYPE_BITS);
/// The names of further tags are not part of a key.
const MAX_NAME_TAGS: usize = 4;
/// The integers over which a tag's share of misses is averaged.
const MISS_WINDOW: u32 = 256;
/// A tag whose integers are no counters still uses one key in this many, which detects a change of the data.
const SAMPLE_INTERVAL: u64 = 32;
/// The symbol of an integer that is neither the last one nor its successor.
const MISS: u64 = 2;

/// The recurring byte strings with one tag in the current operation.
#[derive(Default)]
struct Names {
    tag: u8,
    hashes: Vec<u64>,
}

pub struct Counters {
    /// A direct-mapped cache.
    cells: Vec<u32>,
    /// By tag: the moving share of misses, times the square of [`MISS_WINDOW`].
    miss_sums: [u32; 256],
    /// The lowest slot of the current crew.
    pub crew: Slot,
    operation_type: u32,
    names: [Names; MAX_NAME_TAGS],
}

impl Default for Counters {
    fn default() -> Self {
        Self {
            cells: vec![0; 1 << INDEX_BITS],
            miss_sums: [0; _],
            crew: 0,
            operation_type: 0,
            names: Default::default(),
        }
    }
}

impl Counters {
    pub fn start_operation(&mut self, operation_type: u8) {
        self.operation_type = u32::from(operation_type) % (1 << TYPE_BITS);
        self.names.iter_mut().for_each(|names| names.hashes.clear());
    }

    pub fn add_name(&mut self, tag: u8, hash: u64) {
        if let Some(names) = self
            .names
            .iter_mut()
            .find(|names| names.hashes.is_empty() || names.tag == tag)
        {
            names.tag = tag;
            names.hashes.push(hash);
        }
    }

    /// Returns the key of the field with `tag` that `occurrence` others precede, unless no name precedes it.
    /// `field_counts` has the number of the operation's fields with each tag.
    ///
    /// Of several names with one tag, it takes the one with the same occurrence if there are as many as integers.
    /// Otherwise it takes the last if that is repeated, or else the first.
    pub fn compute_key(
        &self,
        tag: u8,
        occurrence: usize,
        field_counts: &[u16; 256],
    ) -> Option<u64> {
        self.names[0].hashes.first()?;
        let select_name = |names: &Names| match names.hashes[..] {
            _ if field_counts[usize::from(names.tag)] == field_counts[usize::from(tag)] => {
                names.hashes.get(occurrence).copied()
            }
            [.., previous, last] if previous == last => Some(last),
            _ => names.hashes.first().copied(),
        };
        let names = self.names.iter().filter_map(select_name);
        Some(
            names.fold(hash_parts([self.crew.into(), tag.into()]), |key, name| {
                hash_parts([key, name])
            }),
        )
    }

    /// Codes `integer` against the last one with `key`, or else with `code_directly`.
    #[inline]
    pub fn code_integer(
        &mut self,
        predictor: &mut Predictor,
        tag: u8,
        key: Option<u64>,
        integer: u64,
        code_directly: impl FnOnce(&mut Predictor) -> u64,
    ) -> u64 {
        let miss_sum = &mut self.miss_sums[usize::from(tag)];
        let is_counter = *miss_sum < MISS_WINDOW * MISS_WINDOW / 4;
        let Some(key) = key.filter(|key| is_counter || (key >> 32).is_multiple_of(SAMPLE_INTERVAL))
        else {
            return code_directly(predictor);
        };
        let (cell, checksum) = (
            &mut self.cells[(key >> (64 - INDEX_BITS)) as usize],
            key as u32 & CHECKSUM_MASK,
        );
        let (mut step, last) = (MISS, u64::from(*cell % (1 << VALUE_BITS)));
        if *cell != 0 && *cell & CHECKSUM_MASK == checksum {
            if is_counter {
                let context = hash_parts([
                    Domain::Counter.hash_member(tag.into()),
                    ((*cell & !CHECKSUM_MASK) >> VALUE_BITS).into(),
                ]);
                step = predictor
                    .code_unmixed_symbol(
                        Alphabet::Bits(2),
                        context,
                        integer.wrapping_sub(last).min(MISS) as u32,
                    )
                    .into();
            }
        } else {
            *cell = 0;
        }
        let integer = if step < MISS {
            last + step
        } else {
            code_directly(predictor)
        };
        if *cell != 0 {
            *miss_sum = *miss_sum - *miss_sum / MISS_WINDOW
                + MISS_WINDOW * u32::from(integer.wrapping_sub(last) >= MISS);
        }
        *cell = checksum | self.operation_type << VALUE_BITS | (integer % (1 << VALUE_BITS)) as u32;
        integer
    }
}
