//! Immutable row sets: sorted layers in memory, stacked on snapshots of stores.
//!
//! Each batch of entries yields one [`Layer`]. Publishing a view clones a short list of shared layers,
//! so readers never wait for the worker and a small checkpoint needs no store commit.

mod filter;
mod layer;
mod stack;

pub(crate) use layer::{Layer, LayerList};
pub(crate) use stack::RowStack;

/// The keys of a view, conflicts included, sort before this one. The others are local to a node.
pub(crate) const VIEW_KEY_END: &[u8] = &[crate::FIRST_RESERVED_KEY_BYTE + 1];
/// The first byte of the keys of receipt rows.
pub(crate) const RECEIPT_PREFIX: u8 = 0xf8;
/// The first byte of the keys of spilled segments.
pub(crate) const SEGMENT_PREFIX: u8 = 0xf9;
/// The key of the row with the result of [`find_legacy_dependency`](crate::ViewReader::find_legacy_dependency).
pub(crate) const LEGACY_DEPENDENCY_KEY: &[u8] = &[0xfa];
/// The key of the row that says which entries a store's rows result from.
pub(crate) const METADATA_KEY: &[u8] = &[0xff];
