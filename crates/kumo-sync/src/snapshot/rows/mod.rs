//! Row streams: the row chunks of a snapshot, sent over a slow link as modelled rows.
//!
//! A stream is a sequence of pieces that share one adaptive model. Each has consecutive rows of one chunk,
//! coded against a base snapshot if both nodes store one. The receiver rebuilds each chunk and verifies its
//! hash, so that everything after that step is the same as for a plain chunk.

mod decoder;
mod encoder;
#[cfg(any(test, feature = "fuzzing"))]
mod fixture;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

pub use self::{
    receiver::{DecodingJob, RowReceiver},
    sender::{EncodingJob, IdleLink, RowSender},
};
use super::RowPiece;

/// A sender encodes no further piece while this many bytes are not known to be decoded.
const WINDOW_BYTES: u64 = 1 << 20;

/// The share of the window that `piece` takes, its header included.
fn count_window_bytes(piece: &RowPiece) -> u64 {
    piece.bytes.len() as u64 + 80
}
