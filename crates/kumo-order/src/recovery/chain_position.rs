//! The end of a chain, for a node that does not store its last checkpoint.

use bytes::Bytes;
use kumo_chain::LogUpdate;
use kumo_log::{Hash, codec};
use serde::{Deserialize, Serialize};

/// The directory of a batch without runs, after which earlier releases read nothing; then a tag and its version.
const BATCH_PREFIX: &[u8] = b"\x01\x00position\x01";

/// Identifies a confirmed chain without its checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPosition {
    /// The number of checkpoints.
    pub checkpoint_count: u64,
    /// The hash of the last one.
    pub last_hash: Hash,
}

impl ChainPosition {
    /// Encodes the position as a batch record of a bundle. Each of `log_ends` has the index of its checkpoint.
    pub fn encode_batch(&self, log_ends: &[(u64, LogUpdate)]) -> Bytes {
        [BATCH_PREFIX, &codec::encode(&(self, log_ends))]
            .concat()
            .into()
    }

    /// Decodes the result of [`Self::encode_batch`]. Returns `None` for any other batch.
    pub fn decode_batch(bytes: &[u8]) -> Option<Self> {
        Self::decode_with_log_ends(bytes).map(|(position, _)| position)
    }

    /// Like [`Self::decode_batch`], and also returns the log ends.
    pub fn decode_with_log_ends(bytes: &[u8]) -> Option<(Self, Vec<(u64, LogUpdate)>)> {
        codec::decode("chain position", bytes.strip_prefix(BATCH_PREFIX)?).ok()
    }
}
