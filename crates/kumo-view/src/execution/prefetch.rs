//! The pacing of prefetches.
//!
//! A merge is bound by cache misses. Each loop over slots therefore prefetches for a later item, in one
//! stage per dependent load, so that the misses overlap with the work on the current item.

/// The number of items between two stages. Working on that many takes longer than a cache miss.
pub(crate) const PREFETCH_DISTANCE: usize = 12;

/// The number of entries whose keys are interned together. Those keys fit in the first-level cache.
pub(crate) const CHUNK_ENTRY_COUNT: usize = 256;
