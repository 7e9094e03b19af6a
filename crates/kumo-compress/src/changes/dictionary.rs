//! Byte strings by the order of their first occurrence, and the ids that have followed each context.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};

use super::symbols::{MAX_ID_COUNT, Symbols, refine_context};
use crate::model::ValueList;

/// The longest string that gets an id.
const MAX_STRING_BYTES: usize = 160;
/// The size at which a dictionary is full.
const MAX_DICTIONARY_BYTES: usize = 1 << 20;
const SUCCESSOR_INDEX_BITS: u32 = 16;
const SUCCESSOR_COUNT: usize = 6;

#[derive(Default)]
pub struct Dictionary {
    strings: ValueList,
    ids: HashTable<u16>,
    hasher: DefaultHashBuilder,
    byte_count: usize,
}

impl Dictionary {
    pub fn len(&self) -> usize {
        self.strings.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= MAX_ID_COUNT || self.byte_count >= MAX_DICTIONARY_BYTES
    }

    #[inline]
    pub fn get_string(&self, id: u32) -> Option<&[u8]> {
        self.strings.get(id as usize)
    }

    #[inline]
    pub fn find_id(&self, string: &[u8]) -> Option<u32> {
        let is_equal = |&id: &u16| self.strings.get(id.into()) == Some(string);
        (self.ids.find(self.hasher.hash_one(string), is_equal)).map(|&id| id.into())
    }

    /// Adds a new `string`, unless it is too long or the dictionary is full.
    pub fn insert_string(&mut self, string: &[u8]) -> Option<u32> {
        if string.len() > MAX_STRING_BYTES || self.is_full() {
            return None;
        }
        let id = self.len() as u16;
        self.strings.push(string);
        self.byte_count += string.len();
        let compute_hash =
            |&id: &u16| (self.hasher).hash_one(self.strings.get(id.into()).unwrap_or_default());
        self.ids.insert_unique(compute_hash(&id), id, compute_hash);
        Some(id.into())
    }
}

/// The last distinct ids of one context.
#[derive(Clone, Copy, Default)]
struct SuccessorList {
    tag: u16,
    length: u8,
    /// Two bits for each of the last results, the newest lowest: 1 for a miss, 2 for the first id, 3 for another.
    history: u8,
    /// The most recent first.
    ids: [u16; SUCCESSOR_COUNT],
}

/// Predicts an id in contexts that are too many or too rare for a distribution, such as a lot after its item.
pub struct Successors(Vec<SuccessorList>);

impl Default for Successors {
    fn default() -> Self {
        Self(vec![SuccessorList::default(); 1 << SUCCESSOR_INDEX_BITS])
    }
}

impl Successors {
    /// Codes whether `id` has recently occurred in `context`, and returns it if so. `class` selects the statistics.
    #[inline]
    pub fn code_successor(
        &mut self,
        symbols: &mut Symbols,
        [class, context]: [u64; 2],
        id: Option<u32>,
    ) -> Option<u32> {
        let list = self.find_list(context);
        let ids = &list.ids[..list.length.into()];
        if ids.is_empty() {
            return None;
        }
        let index = ids.iter().position(|&other| id == Some(other.into()));
        let general = refine_context(class, list.length.into());
        let contexts = [refine_context(general, (list.history & 63).into()), general];
        let index = symbols.code_symbol(contexts, index.unwrap_or(SUCCESSOR_COUNT) as u32);
        let id = ids.get(index as usize).map(|&id| id.into());
        list.history = list.history << 2 | id.map_or(1, |_| 2 + u8::from(index > 0));
        id
    }

    /// Records that `id` has occurred in `context`.
    #[inline]
    pub fn add_successor(&mut self, context: u64, id: u32) {
        let (list, mut carried) = (self.find_list(context), id as u16);
        for other in &mut list.ids[..list.length.into()] {
            carried = std::mem::replace(other, carried);
            if carried == id as u16 {
                return;
            }
        }
        if let Some(free) = list.ids.get_mut(usize::from(list.length)) {
            (*free, list.length) = (carried, list.length + 1);
        }
    }

    #[inline]
    fn find_list(&mut self, context: u64) -> &mut SuccessorList {
        let list = &mut self.0[(context >> (u64::BITS - SUCCESSOR_INDEX_BITS)) as usize];
        let tag = (context >> u32::BITS) as u16;
        if list.tag != tag {
            *list = SuccessorList {
                tag,
                ..SuccessorList::default()
            };
        }
        list
    }
}
