//! Additive hashes of a view's order and rows.
//!
//! Each is a wrapping sum of one 128-bit term per entry or row, so it is updated per change and does
//! not depend on how the view was reached. They detect divergence; certificates, not these hashes,
//! authenticate data.

use std::{
    fmt,
    ops::{Add, AddAssign, Sub},
};

use kumo_log::{EntryId, Hash};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::{Rows, ViewError};

/// A sum of 128-bit hashes. Its text is 32 hex digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdditiveHash([u64; 2]);

impl AdditiveHash {
    /// The term of one row.
    #[inline]
    pub fn from_row(key: &[u8], value: &[u8]) -> Self {
        Self::from_bytes(value, xxh3_64(key))
    }

    /// The term of the entry with `id` and canonical `bytes` at `position`.
    #[inline]
    pub fn from_entry(position: u64, id: EntryId, bytes: &[u8]) -> Self {
        EntryHash::new(id, bytes).at_position(position)
    }

    /// What replacing the value `old` of `key` by `new` adds to a view's hash.
    #[inline]
    pub(crate) fn from_change(key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) -> Self {
        let seed = xxh3_64(key);
        let hash_value = |value| Self::from_bytes(value, seed);
        new.map(hash_value).unwrap_or_default() - old.map(hash_value).unwrap_or_default()
    }

    pub(crate) fn to_le_bytes(self) -> [u8; 16] {
        (u128::from(self.0[1]) << 64 | u128::from(self.0[0])).to_le_bytes()
    }

    pub(crate) fn from_le_bytes(bytes: [u8; 16]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        Self([bits as u64, (bits >> 64) as u64])
    }

    #[inline]
    fn from_bytes(bytes: &[u8], seed: u64) -> Self {
        let hash = xxh3_128_with_seed(bytes, seed);
        Self([hash as u64, (hash >> 64) as u64])
    }
}

impl Add for AdditiveHash {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self([0, 1].map(|half| self.0[half].wrapping_add(other.0[half])))
    }
}

impl Sub for AdditiveHash {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self([0, 1].map(|half| self.0[half].wrapping_sub(other.0[half])))
    }
}

impl AddAssign for AdditiveHash {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl fmt::Display for AdditiveHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.0[1], self.0[0])
    }
}

/// The hash of an entry's id and bytes, from which its term at any position follows cheaply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryHash([u64; 2]);

impl EntryHash {
    #[inline]
    pub(crate) fn new(id: EntryId, bytes: &[u8]) -> Self {
        let log = u128::from_le_bytes(id.log.0);
        let [low, high] = AdditiveHash::from_bytes(bytes, 0).0;
        let index = mix_bits(id.index);
        Self([
            mix_bits(low ^ log as u64) ^ index,
            mix_bits(high ^ (log >> 64) as u64).wrapping_add(index),
        ])
    }

    #[inline]
    pub(crate) fn at_position(self, position: u64) -> AdditiveHash {
        let offset = position.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        AdditiveHash(self.0.map(|half| mix_bits(half.wrapping_add(offset))))
    }
}

/// A bijection in which each input bit affects every output bit (the SplitMix64 finalizer).
#[inline]
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Identifies a view: an order of entries, and the rows that it leads to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The number of entries in the order.
    pub length: u64,
    /// The sum of [`AdditiveHash::from_entry`] over the order.
    pub order_hash: AdditiveHash,
    /// The sum of [`AdditiveHash::from_row`] over the rows, conflicts included.
    pub view_hash: AdditiveHash,
}

impl Digest {
    /// Appends one entry to the order.
    #[inline]
    pub(crate) fn push_entry(&mut self, hash: EntryHash) {
        self.order_hash += hash.at_position(self.length);
        self.length += 1;
    }
}

impl Digest {
    /// Returns a hash of `rows` that no writer can make collide. Unlike the sum in `view_hash`, it reads every row.
    pub fn compute_rows_hash(rows: &dyn Rows) -> Result<Hash, ViewError> {
        crate::rows::compute_rows_hash(rows)
    }
}
