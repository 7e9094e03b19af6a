//! The transfer of certified snapshots.
//!
//! A supplier knows the size of both its snapshot and its history, so its [`Uploads`] choose between
//! them for each peer. [`Downloads`] decides whether to follow such a recommendation, and where to get
//! the chunks. Both decide what to send; the caller verifies and stores the data.

mod bases;
mod delivery;
mod downloads;
mod forecast;
mod message;
pub mod rows;
#[cfg(test)]
mod tests;
mod uploads;

use std::sync::Arc;

use kumo_chain::CertifiedSnapshot;

pub use bases::{BaseReport, Bases};
pub use downloads::Downloads;
pub use forecast::{Forecast, GrowthMeter};
pub use message::{MemberUpdate, RowPiece, RowRange, RowRequest, SnapshotMessage, Supply};
pub use uploads::{Inventory, PendingRowStream, ReplayLimits, StoredEntries, Uploads};

use crate::{
    replication::{Message, Peers},
    topology::LinkId,
};

/// A verified snapshot, shared between the offers that refer to it.
pub type SharedSnapshot = Arc<CertifiedSnapshot>;

/// The most hashes in one request.
pub const MAX_REQUESTED_CHUNKS: usize = 4096;
/// The most row streams with different content that a supplier encodes at once. Each has a model of about 30 MB, and three
/// cores encode this many for 2 Mbit/s links. Further peers get plain chunks.
pub const MAX_ROW_ENCODING_COUNT: usize = 8;

/// Queues `message` for `link`.
pub fn send_message(peers: &mut Peers, link: LinkId, message: SnapshotMessage) {
    peers.send(link, &Message::Snapshot(message));
}
