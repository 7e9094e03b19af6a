//! Bulletins: small signed statements of confirmed facts, which overtake the bulk data of a node that lags.
//!
//! `docs/formats/bulletins.md` describes the protocol.

mod message;
mod pacing;
#[cfg(test)]
mod tests;

pub use message::{
    Bulletin, BulletinMessage, DecidedRange, MAX_DECISION_COUNT, MAX_SUBSCRIBED_RANGE_COUNT,
    OutcomeRun, SignedBulletin, Subscription, truncate_hash,
};
pub use pacing::Pacer;
