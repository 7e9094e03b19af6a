//! What a transit row keeps of a delivery that is received in parts, from rules version 7 on.

use kumo_log::EntryId;
use serde::{Deserialize, Serialize};

/// The parts of the last trip with one name and route. A shipment that is received whole has none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Parts {
    /// The [hash](super::TransitLine::hash_route) of its route.
    pub route_hash: u64,
    /// The period of the last part. Two periods later, the record remains only if its route has lines.
    pub period: i64,
    /// The parts and closures since the last other receipt or decision.
    pub count: u64,
    /// Whether the trip's dispatch is posted.
    pub has_dispatch: bool,
    /// Whether a receipt with `closes` is posted.
    pub is_closed: bool,
    /// Whether a decision has added goods to transit.
    pub has_increase: bool,
    /// The ascending [hashes](super::TransitLine::hash_names) of the **unverified** lines. A part of each may repeat
    /// another, and they do not add up to the dispatch yet.
    pub unverified_lines: Vec<u64>,
    /// A hash of what has arrived in each of the last parts.
    pub goods_hashes: Vec<u32>,
    /// The last part with the same goods as a concurrent one, until a decision returns goods to transit.
    pub equal_part: Option<EqualPart>,
}

/// A part that is either a repetition or further goods of the same quantities.
#[derive(Clone, Serialize, Deserialize)]
pub struct EqualPart {
    /// Its entry.
    pub id: EntryId,
    /// Its destination.
    pub site: Vec<u8>,
}

impl Parts {
    /// Whether a route without lines needs the record in `period`, for a part or a closure that is merged later.
    pub(crate) fn outlasts_lines(&self, period: i64) -> bool {
        (self.count > 1 || self.is_closed || self.equal_part.is_some()) && self.period >= period - 1
    }
}
