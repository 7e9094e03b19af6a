//! Immutable row sets: sorted layers in memory, stacked on snapshots of stores.
//!
//! Each batch of entries yields one [`Layer`]. Publishing a view clones a short list of shared layers,
//! so readers never wait for the worker and a small checkpoint needs no store commit.

mod filter;
mod layer;
mod range_hashes;
mod seek;
mod stack;

pub(crate) use layer::{Layer, LayerList};
pub(crate) use range_hashes::{RangeHashes, compute_rows_hash};
pub(crate) use seek::{measure_unique_lengths, seek_prefixes};
pub(crate) use stack::RowStack;

/// The key of the row with the key at which the sweep for expired rows continues.
pub(crate) const SWEEP_CURSOR_KEY: &[u8] = &[0xf1];
/// The first bytes of the keys of the [`requests`](crate::requests) tables.
pub(crate) const SEQUENCE_PREFIX: u8 = 0xf2;
pub(crate) const LATE_USE_PREFIX: u8 = 0xf3;
pub(crate) const REQUEST_COUNT_PREFIX: u8 = 0xf4;
pub(crate) const FINGERPRINT_PREFIX: u8 = 0xf5;
pub(crate) const WAIVED_PREFIX: u8 = 0xf6;
/// The keys of a view, conflicts included, sort before this one. The others are local to a node.
pub(crate) const VIEW_KEY_END: &[u8] = &[RECEIPT_PREFIX];
/// The first byte of the keys of receipt rows.
pub(crate) const RECEIPT_PREFIX: u8 = 0xf8;
/// The first byte of the keys of spilled segments.
pub(crate) const SEGMENT_PREFIX: u8 = 0xf9;
// Stores of release 0.2.0 may have rows with the first byte 0xfa, so it is not reused.
/// The key of the row that says which entries a store's rows result from.
pub(crate) const METADATA_KEY: &[u8] = &[0xff];
