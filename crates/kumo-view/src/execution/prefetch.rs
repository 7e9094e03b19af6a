//! Loads memory into the cache ahead of its use.
//!
//! A merge is bound by cache misses. Executing one entry makes them one after another, but a tight loop
//! of independent loads lets the processor overlap ten or more, on any architecture and in safe code.

/// The number of entries or keys whose memory is loaded together. It all fits in the first-level cache.
pub(crate) const PREFETCH_COUNT: usize = 64;

/// Evaluates `values`, each of which reads memory that is about to be used.
#[inline]
pub(crate) fn prefetch(values: impl Iterator<Item = u8>) {
    std::hint::black_box(values.fold(0, |sum, value| sum ^ value));
}

/// Reads the first and the last byte of `bytes`, which covers up to two cache lines.
#[inline]
pub(crate) fn read_ends(bytes: &[u8]) -> u8 {
    bytes.first().unwrap_or(&0) ^ bytes.last().unwrap_or(&0)
}
