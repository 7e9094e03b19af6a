//! Byte strings that have occurred, numbered by first occurrence within their column.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashMap, HashTable};

/// The longest value that gets an id.
const MAX_VALUE_BYTES: usize = 128;
/// The size of all dictionaries at which they are cleared.
const MAX_TOTAL_BYTES: usize = 8 << 20;
/// The size at which one dictionary is cleared. It keeps ids below the largest index.
const MAX_COLUMN_BYTES: usize = 3 << 20;
const VALUE_OVERHEAD_BYTES: usize = 16;
const COLUMN_OVERHEAD_BYTES: usize = 256;
/// A column takes this many values, and [`VALUES_PER_HIT`] more for each one that recurs.
const INITIAL_VALUE_COUNT: u64 = 8_192;
const VALUES_PER_HIT: u64 = 4;

/// The values of one column.
#[derive(Default)]
struct Dictionary {
    values: ValueList,
    /// Empty in a decoder.
    ids: HashTable<u32>,
    hit_count: u64,
}

/// Byte strings in one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ValueList {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl ValueList {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        let end = *self.ends.get(index)?;
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous]);
        Some(&self.bytes[start as usize..end as usize])
    }

    #[inline]
    pub fn push(&mut self, value: &[u8]) {
        self.bytes.extend_from_slice(value);
        self.ends
            .push(u32::try_from(self.bytes.len()).expect("value lists are below 4 GiB"));
    }
}

/// The dictionary of each column.
#[derive(Default)]
pub struct Dictionaries {
    columns: HashMap<u64, Dictionary>,
    hasher: DefaultHashBuilder,
    byte_count: usize,
}

impl Dictionaries {
    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_TOTAL_BYTES
    }

    /// Whether the values of `column` occur only a few times each, as identifiers and free text do.
    pub fn is_transient(&self, column: u64) -> bool {
        (self.columns.get(&column))
            .is_none_or(|dictionary| dictionary.hit_count < 4 * dictionary.values.len() as u64)
    }

    /// Returns the id of `value`, in an encoder.
    #[inline]
    pub fn find_id(&self, column: u64, value: &[u8]) -> Option<u32> {
        let Dictionary { values, ids, .. } = self.columns.get(&column)?;
        ids.find(self.hasher.hash_one(value), |&id| {
            values.get(id as usize) == Some(value)
        })
        .copied()
    }

    /// Returns the value with `id`, and counts its recurrence.
    #[inline]
    pub fn use_value(&mut self, column: u64, id: u32) -> Option<&[u8]> {
        let dictionary = self.columns.get_mut(&column)?;
        dictionary.hit_count += 1;
        dictionary.values.get(id as usize)
    }

    /// Adds a new `value` unless a limit is reached. Only if `is_indexed` will [`Self::find_id`] find it.
    pub fn insert_value(&mut self, column: u64, value: &[u8], is_indexed: bool) -> Option<u32> {
        if value.len() > MAX_VALUE_BYTES || self.is_full() {
            return None;
        }
        let Dictionary {
            values,
            ids,
            hit_count,
        } = self.columns.entry(column).or_insert_with(|| {
            self.byte_count += COLUMN_OVERHEAD_BYTES;
            Dictionary::default()
        });
        let column_bytes = values.bytes.len() + values.len() * VALUE_OVERHEAD_BYTES;
        if column_bytes >= MAX_COLUMN_BYTES {
            self.byte_count -= column_bytes;
            (*values, *ids, *hit_count) = Default::default();
        }
        let id = values.len() as u32;
        if u64::from(id) >= INITIAL_VALUE_COUNT + VALUES_PER_HIT * *hit_count {
            return None;
        }
        values.push(value);
        self.byte_count += value.len() + VALUE_OVERHEAD_BYTES;
        if is_indexed {
            let compute_hash = |&id: &u32| {
                self.hasher
                    .hash_one(values.get(id as usize).unwrap_or_default())
            };
            ids.insert_unique(compute_hash(&id), id, compute_hash);
        }
        Some(id)
    }
}
