//! Measures a site's uplinks, and spreads the bulk lane of its relay's link over them. It does no I/O.
//!
//! A **subflow** is a connection that carries segments of that lane. The link's own connection is the primary one, and
//! alone carries control messages. A further one is forwarded by another device of the site, or is a TCP connection beside a
//! QUIC link. Subflows carry only real data, so they measure an uplink for the price of a handshake.
//! `journal/merge/uplink-choice.md` has the alternatives.

pub(crate) mod message;
pub(crate) mod planner;
pub(crate) mod receiver;
pub(crate) mod sender;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

/// The most bytes of segments that are sent and not yet consumed in order.
const REORDER_WINDOW_BYTES: u64 = 4 << 20;
/// The most subflows of one link, besides the primary one.
pub(crate) const MAX_FURTHER_SUBFLOWS: usize = 4;
/// A subflow that is this many times slower than another would add little, and delay every segment after its own.
const MAX_RATE_RATIO: f64 = 8.0;

/// Identifies a subflow at one end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SubflowId(pub u64);

impl SubflowId {
    pub const PRIMARY: Self = Self(0);
}
