//! Finds a slot by the hash of its key.
//!
//! This is a linear-probing table with each hash next to its slot, so that a lookup reads one cache line
//! whose address is known in advance, and can be prefetched.

use prefetch_index::prefetch_index;

use super::SlotId;

const MIN_BUCKET_COUNT: usize = 16;
const GUESSED_BUCKET_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct Bucket {
    hash: u32,
    slot: SlotId,
}

const EMPTY: Bucket = Bucket {
    hash: 0,
    slot: SlotId::MAX,
};

#[derive(Default)]
pub(super) struct SlotIndex {
    /// Less than two thirds are in use.
    buckets: Vec<Bucket>,
}

impl SlotIndex {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.buckets[..])
    }

    /// Makes room for `slot_count` slots in total.
    #[inline]
    pub fn reserve(&mut self, slot_count: usize) {
        if 3 * slot_count >= 2 * self.buckets.len() {
            self.grow(
                (2 * slot_count)
                    .max(MIN_BUCKET_COUNT)
                    .max(2 * self.buckets.len()),
            );
        }
    }

    #[inline]
    pub fn prefetch_buckets(&self, hash: u32) {
        let index = self.get_first_bucket(hash);
        prefetch_index(&self.buckets, index);
        prefetch_index(&self.buckets, index + GUESSED_BUCKET_COUNT - 1);
    }

    /// The slot with `hash` if one of its first buckets has one, and otherwise 0. It does not branch on them.
    #[inline]
    pub fn guess_slot(&self, hash: u32) -> SlotId {
        let buckets =
            self.buckets[self.get_first_bucket(hash)..].first_chunk::<GUESSED_BUCKET_COUNT>();
        buckets.into_iter().flatten().fold(0, |slot, bucket| {
            std::hint::select_unpredictable(bucket.hash == hash, bucket.slot, slot)
        })
    }

    /// Returns the slot with `hash` that `is_match` accepts, or else the bucket for a new one.
    #[inline]
    pub fn find(&self, hash: u32, is_match: impl Fn(SlotId) -> bool) -> Result<SlotId, usize> {
        let mut index = self.get_first_bucket(hash);
        while let Some(bucket) = self
            .buckets
            .get(index)
            .filter(|bucket| bucket.slot != EMPTY.slot)
        {
            if bucket.hash == hash && is_match(bucket.slot) {
                return Ok(bucket.slot);
            }
            index = if index + 1 == self.buckets.len() {
                0
            } else {
                index + 1
            };
        }
        Err(index)
    }

    /// Fills the bucket that [`find`](Self::find) returned after [`reserve`](Self::reserve).
    #[inline]
    pub fn insert(&mut self, bucket_index: usize, hash: u32, slot: SlotId) {
        self.buckets[bucket_index] = Bucket { hash, slot };
    }

    /// Buckets are in the order of their hashes, so growing reads and writes memory sequentially.
    #[inline]
    fn get_first_bucket(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    fn grow(&mut self, bucket_count: usize) {
        let buckets = std::mem::replace(&mut self.buckets, vec![EMPTY; bucket_count]);
        for bucket in buckets
            .into_iter()
            .filter(|bucket| bucket.slot != EMPTY.slot)
        {
            if let Err(index) = self.find(bucket.hash, |_| false) {
                self.buckets[index] = bucket;
            }
        }
    }
}
