//! A column of byte strings, as references into a dictionary.
//!
//! Frequent values (sites, items) are numbered by frequency, so that their codes compress well.
//! The others (identifiers, notes) are listed in order of first use, and a repetition is coded as a
//! distance in that list, which is small for an identifier that is used a few times in a row.

use std::{cmp::Reverse, hash::BuildHasher, ops::Range};

use hashbrown::{DefaultHashBuilder, HashTable};

use super::chunks::Content;
use super::integers::{IntegerReader, IntegerWriter};
use super::literals::{LiteralWriter, read_literals};
use crate::{
    DecodeError,
    codec::{check_limit, read_varint, write_varint},
    field,
};

const MIN_FREQUENT_USES: u32 = 5;
/// The code of the first use of an infrequent value.
const FIRST_USE_CODE: u64 = 0;
/// The code of a later use of an infrequent value; its distance is in a separate column.
const REPETITION_CODE: u64 = 1;
const FIRST_FREQUENT_CODE: u64 = 2;

#[derive(Default)]
pub(super) struct ValueWriter<'a> {
    /// The hash and the index of each of `values`. With the hash, growing reads no value.
    indexes: HashTable<(u32, u32)>,
    hasher: DefaultHashBuilder,
    /// Each distinct value with its use count, in order of first use.
    values: Vec<(&'a [u8], u32)>,
    /// An index into `values` for each use.
    uses: Vec<u32>,
}

impl<'a> ValueWriter<'a> {
    #[inline]
    pub fn push(&mut self, value: &'a [u8]) {
        let widen_hash = |&(hash, _): &(u32, u32)| u64::from(hash) << u32::BITS | u64::from(hash);
        let (hash, values) = (self.hasher.hash_one(value) as u32, &mut self.values);
        let is_match =
            |&(other, index): &(u32, u32)| other == hash && values[index as usize].0 == value;
        let entry = (self.indexes).entry(widen_hash(&(hash, 0)), is_match, widen_hash);
        let entry = entry.or_insert_with(|| {
            values.push((value, 0));
            (hash, values.len() as u32 - 1)
        });
        let index = entry.get().1;
        self.values[index as usize].1 += 1;
        self.uses.push(index);
    }

    pub fn finish(&self, content: &mut Content) {
        let mut frequent: Vec<usize> = (0..self.values.len())
            .filter(|&index| self.values[index].1 >= MIN_FREQUENT_USES)
            .collect();
        // Values of similar frequency are sorted, so that neighbours share a prefix.
        frequent.sort_unstable_by_key(|&index| {
            let (value, use_count) = self.values[index];
            (Reverse(use_count.ilog2()), value)
        });
        let mut literals = LiteralWriter::default();
        let mut literal_indexes = vec![None; self.values.len()];
        for (literal_index, &index) in frequent.iter().enumerate() {
            literals.push(self.values[index].0);
            literal_indexes[index] = Some(literal_index as u32);
        }

        let frequent_count = frequent.len() as u32;
        let mut literal_count = frequent_count;
        let (mut codes, mut distances) = (IntegerWriter::default(), IntegerWriter::default());
        for &index in &self.uses {
            match literal_indexes[index as usize] {
                Some(literal_index) if literal_index < frequent_count => {
                    codes.push(FIRST_FREQUENT_CODE + u64::from(literal_index));
                }
                Some(literal_index) => {
                    codes.push(REPETITION_CODE);
                    distances.push((literal_count - 1 - literal_index).into());
                }
                None => {
                    codes.push(FIRST_USE_CODE);
                    literals.push(self.values[index as usize].0);
                    literal_indexes[index as usize] = Some(literal_count);
                    literal_count += 1;
                }
            }
        }
        write_varint(&mut content.bytes, frequent_count.into());
        codes.finish(content);
        distances.finish(content);
        literals.finish(content);
    }
}

/// Resolves the codes of a column to ranges of its dictionary.
pub(super) struct ValueReader<'a> {
    codes: IntegerReader<'a>,
    distances: IntegerReader<'a>,
    /// The number of literals that are frequent or have been used.
    literal_count: u64,
    /// Literal `n` is `dictionary[offsets[n]..offsets[n + 1]]`.
    offsets: Vec<u32>,
}

impl<'a> ValueReader<'a> {
    /// Reads a column, and returns it with its dictionary. With a `tag`, each literal is a whole field with
    /// that tag.
    ///
    /// The dictionary's size is subtracted from `byte_budget`, since shared prefixes let a small
    /// input describe a large dictionary.
    pub fn parse(
        input: &mut &'a [u8],
        tag: Option<u8>,
        byte_budget: &mut usize,
    ) -> Result<(Self, Vec<u8>), DecodeError> {
        let frequent_count = read_varint(input)?;
        let codes = IntegerReader::parse(input)?;
        let distances = IntegerReader::parse(input)?;
        let (mut dictionary, mut offsets) = (Vec::new(), vec![0]);
        read_literals(input, |literal| {
            match tag {
                Some(tag) => field::write_bytes(&mut dictionary, tag, literal),
                None => dictionary.extend_from_slice(literal),
            }
            offsets.push(
                check_limit("dictionary_bytes", dictionary.len() as u64, *byte_budget)? as u32,
            );
            Ok(())
        })?;
        *byte_budget -= dictionary.len();
        check_limit("frequent_count", frequent_count, offsets.len() - 1)?;
        let reader = Self {
            codes,
            distances,
            literal_count: frequent_count,
            offsets,
        };
        Ok((reader, dictionary))
    }

    /// Appends the ranges of at least one more value to `ranges`.
    pub fn read_group(&mut self, ranges: &mut Vec<Range<u32>>) -> Result<(), DecodeError> {
        let indexes = self.codes.read_group()?;
        for index in &mut *indexes {
            *index = match *index {
                FIRST_USE_CODE => {
                    self.literal_count += 1;
                    self.literal_count - 1
                }
                REPETITION_CODE => {
                    (self.literal_count.wrapping_sub(1)).wrapping_sub(self.distances.read()?)
                }
                code => code - FIRST_FREQUENT_CODE,
            };
        }
        if indexes
            .iter()
            .any(|&index| index >= self.offsets.len() as u64 - 1)
        {
            return Err(DecodeError::Invalid("dictionary index"));
        }
        let get_range =
            |&index: &u64| self.offsets[index as usize]..self.offsets[index as usize + 1];
        ranges.extend(indexes.iter().map(get_range));
        Ok(())
    }
}
