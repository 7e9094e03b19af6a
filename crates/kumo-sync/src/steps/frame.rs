//! The frames of a step, which are the same on a link and on disk.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_log::{DatabaseId, DecodeError, Domain, Hash, Keypair, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use super::change_list::{compress_bytes, decompress_bytes};

const FORMAT_VERSION: u8 = 2;

/// Names a step by its checkpoint counts. Every confirmer computes the same rows for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    /// The least count that it applies to.
    pub first_start_count: u64,
    /// The greatest one.
    pub last_start_count: u64,
    /// The count that it leads to.
    pub end_count: u64,
}

impl StepId {
    /// The checkpoint counts that the step applies to.
    pub fn start_counts(&self) -> RangeInclusive<u64> {
        self.first_start_count..=self.last_start_count
    }

    /// Whether the step advances a node that has `checkpoint_count`.
    pub fn applies_to(&self, checkpoint_count: u64) -> bool {
        self.start_counts().contains(&checkpoint_count) && checkpoint_count < self.end_count
    }
}

/// One frame of a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepFrame {
    /// The first frame, with an encoded [`StepHeader`].
    Header(Bytes, Signed),
    /// The approximate share of the step up to this piece, in units of 1/256, and rows.
    Piece(u8, Bytes),
    /// The last frame, which signs the rows.
    End(Signed),
}

impl StepFrame {
    /// The frame's bytes.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Parses the bytes of one frame.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_within("step frame", bytes, codec::MemoryLimit::Unlimited)
    }

    /// The share of its step up to the piece with `bytes`, in units of 1/256.
    pub fn read_progress(bytes: &[u8]) -> Option<u8> {
        match bytes {
            [1, progress, ..] => Some(*progress),
            _ => None,
        }
    }

    /// Whether `bytes` are those of a last frame.
    pub fn is_end(bytes: &[u8]) -> bool {
        bytes.first() == Some(&2)
    }
}

/// A confirmer's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    signer: PublicKey,
    signature: Signature,
}

impl Signed {
    pub(super) fn new(
        keypair: &Keypair,
        domain: Domain,
        database: &DatabaseId,
        message: &[u8],
    ) -> Self {
        Self {
            signer: keypair.public_key(),
            signature: keypair.sign(domain, database, message),
        }
    }

    /// Fails unless a confirmer of `chain` has signed `message`.
    pub(super) fn verify(
        &self,
        chain: &ChainState,
        domain: Domain,
        message: &[u8],
    ) -> Result<(), DecodeError> {
        let is_valid = chain.confirmers().find_index(&self.signer).is_some()
            && (self.signer).verify(domain, chain.database(), message, &self.signature);
        (is_valid.then_some(())).ok_or(DecodeError::Invalid("signature of a step"))
    }
}

/// Where a step leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepHeader {
    version: u8,
    /// Its checkpoint counts.
    pub id: StepId,
    /// The view engine's description of the resulting rows.
    pub view_metadata: Vec<u8>,
    chain_hash: Hash,
    /// The compressed [difference](ChainState::encode_difference) of the chain state.
    chain_difference: Bytes,
    /// The approximate number of frames, for reports of progress.
    pub estimated_frame_count: u64,
    /// The approximate size of the modeled frames.
    pub estimated_bytes: u64,
}

impl StepHeader {
    /// Describes the step `id`, which leads to `chain`.
    pub(super) fn new(
        id: StepId,
        chain: &ChainState,
        view_metadata: Vec<u8>,
        estimates: [u64; 2],
    ) -> Self {
        Self {
            version: FORMAT_VERSION,
            id,
            view_metadata,
            chain_hash: chain.compute_shared_hash(),
            chain_difference: compress_bytes(&chain.encode_difference(id.first_start_count)).into(),
            estimated_frame_count: estimates[0],
            estimated_bytes: estimates[1],
        }
    }

    pub(super) fn sign(&self, keypair: &Keypair, database: &DatabaseId) -> StepFrame {
        let bytes = codec::encode(self);
        let signed = Signed::new(keypair, Domain::StepHeader, database, &bytes);
        StepFrame::Header(bytes.into(), signed)
    }

    /// Parses the first frame of a step, which a confirmer of `chain` must have signed.
    pub fn verify_frame(frame: &[u8], chain: &ChainState) -> Result<Self, DecodeError> {
        let StepFrame::Header(bytes, signed) = StepFrame::decode(frame)? else {
            return Err(DecodeError::Invalid("first frame of a step"));
        };
        signed.verify(chain, Domain::StepHeader, &bytes)?;
        match codec::decode_prefix::<u8>("step header", &bytes)?.0 {
            FORMAT_VERSION => {
                codec::decode_within("step header", &bytes, codec::MemoryLimit::Unlimited)
            }
            version => Err(DecodeError::UnsupportedVersion {
                format: "step",
                version: version.into(),
            }),
        }
    }

    /// Computes the chain state at the end from `earlier`, which is at the step's start or later. A step stays within one epoch.
    pub fn compute_chain(&self, earlier: &ChainState) -> Result<ChainState, DecodeError> {
        let chain = earlier.apply_difference(&decompress_bytes(&self.chain_difference)?)?;
        let is_expected = chain.checkpoint_count() == self.id.end_count
            && chain.confirmers() == earlier.confirmers()
            && chain.database() == earlier.database()
            && chain.compute_shared_hash() == self.chain_hash
            && earlier.can_lead_to(&chain);
        (is_expected.then_some(chain)).ok_or(DecodeError::Invalid("chain state of a step"))
    }

    /// The start of the hash chain of the pieces. It omits what differs between confirmers.
    pub(super) fn compute_initial_hash(&self) -> Hash {
        let content = codec::encode(&(self.id, &self.view_metadata, self.chain_hash));
        Hash::compute("kumo step 1", &[&content])
    }
}

/// The hash of the pieces so far, after one more whose uncompressed plain encoding is `rows`.
pub(super) fn extend_hash(hash: Hash, rows: &[u8]) -> Hash {
    Hash::compute("kumo step rows 1", &[&hash.0, rows])
}
