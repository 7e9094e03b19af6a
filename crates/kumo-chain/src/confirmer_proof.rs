//! Proofs of the present confirmers for a node that may learn nothing else about the members.

use kumo_log::{DatabaseId, Hash, PublicKey, codec};
use serde::{Deserialize, Serialize};

use crate::{Certificate, ConfirmerSet, EpochProof, SnapshotError};

/// The part of an [`EpochProof`] that names only the keys of the next confirmers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmerProof {
    content_hash: Hash,
    keys: Vec<PublicKey>,
    certificate: Certificate,
}

impl ConfirmerProof {
    /// The epoch whose end this proves.
    pub fn epoch(&self) -> u64 {
        self.certificate.vote.epoch
    }

    /// There is none for an epoch that ended under protocol version 1.
    pub fn from_epoch_proof(proof: &EpochProof) -> Option<Self> {
        Some(Self {
            keys: proof.checkpoint.find_next_confirmers()?.to_vec(),
            content_hash: proof.checkpoint.compute_content_hash(),
            certificate: proof.certificate.clone(),
        })
    }
}

impl ConfirmerSet {
    /// Follows this set through one epoch per proof. `takeovers` has the hashes of the checkpoints that need no
    /// signatures.
    pub fn follow_proofs(
        &self,
        database: &DatabaseId,
        proofs: &[ConfirmerProof],
        takeovers: &[Hash],
    ) -> Result<Self, SnapshotError> {
        proofs.iter().try_fold(self.clone(), |confirmers, proof| {
            let vote = proof.certificate.vote;
            (proof.certificate).verify_with_takeovers(database, &confirmers, takeovers)?;
            if vote.hash != compute_epoch_end_hash(proof.content_hash, &proof.keys) {
                return Err(SnapshotError::EpochProof(confirmers.epoch));
            }
            Ok(Self {
                epoch: confirmers.epoch + 1,
                first_index: vote.index.saturating_add(1),
                keys: proof.keys.clone(),
            })
        })
    }
}

/// The hash of a checkpoint that states the next confirmers' `keys`.
pub(crate) fn compute_epoch_end_hash(content_hash: Hash, keys: &[PublicKey]) -> Hash {
    Hash::compute("kumo epoch end 1", &[&content_hash.0, &codec::encode(keys)])
}
