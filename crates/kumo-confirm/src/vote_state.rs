//! What a confirmer records about its votes, on disk and in the boot marker.

use kumo_chain::Ballot;
use kumo_log::{DecodeError, Hash, codec};
use serde::{Deserialize, Serialize};

use crate::Position;

const RECORD_VERSION: u8 = 1;

/// The confirmation values of the boot marker. The default is that of a key that never voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marker {
    /// The epoch of both other values.
    pub epoch: u64,
    /// The highest promise that the node may have sent.
    pub promise: Ballot,
    /// The highest accepted chain that it may have acknowledged.
    pub accepted: Position,
}

impl Marker {
    /// Whether either value is below that of `other`. They are compared separately, because a
    /// restored disk can regain one without the other.
    pub fn is_behind(&self, other: &Self) -> bool {
        (self.epoch, self.promise) < (other.epoch, other.promise)
            || (self.epoch, self.accepted) < (other.epoch, other.accepted)
    }
}

/// A promise and an accepted chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct VoteState {
    pub(crate) values: Marker,
    /// The length of the certified chain that `hashes` extends.
    pub(crate) checkpoint_count: u64,
    /// The accepted checkpoints that were not yet certified. The host stores their bodies.
    pub(crate) hashes: Vec<Hash>,
}

/// The durable state of a confirmer, a few hundred bytes.
///
/// A state refers to certified checkpoints and bodies that are written separately. Power loss before
/// the sync can keep the record and lose those, so the record also has the last synced state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteRecord {
    pub(crate) newest: VoteState,
    pub(crate) last_synced: VoteState,
}

impl VoteRecord {
    /// The newest promise and accepted chain.
    pub fn values(&self) -> Marker {
        self.newest.values
    }

    /// The record's bytes, with a format version.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(RECORD_VERSION, self))
    }

    /// Parses the result of [`VoteRecord::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let format = "vote record";
        match bytes.split_first().ok_or(DecodeError::Truncated)? {
            (&RECORD_VERSION, body) => codec::decode(format, body),
            (&version, _) => Err(DecodeError::UnsupportedVersion {
                format,
                version: version.into(),
            }),
        }
    }
}
