//! Ballots, and the majority signatures that confirm a checkpoint.

use kumo_log::{
    DatabaseId, Domain, Hash, Keypair, PublicKey, Signature, codec, verify_confirmer_signatures,
};
use serde::{Deserialize, Serialize};

use crate::Checkpoint;

/// The confirmers of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConfirmerSet {
    /// The number of earlier changes of the set.
    pub epoch: u64,
    /// The index of the epoch's first checkpoint.
    pub first_index: u64,
    /// The confirmers' keys, in ascending order.
    pub keys: Vec<PublicKey>,
}

impl ConfirmerSet {
    /// The smallest majority.
    pub fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    /// The index of `key` in `keys`.
    pub fn find_index(&self, key: &PublicKey) -> Option<u8> {
        self.keys.binary_search(key).ok().map(|index| index as u8)
    }
}

/// Identifies one leadership within an epoch. The default is below every real ballot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Increases with each election.
    pub round: u64,
    /// The leader's index in the epoch's [`ConfirmerSet`].
    pub confirmer: u8,
    /// The nonce of the leader's process, so that a wiped leader never reuses a ballot.
    pub nonce: u64,
}

/// The statement that a confirmer signs to acknowledge a checkpoint and all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The epoch of the checkpoint.
    pub epoch: u64,
    /// The ballot in which the checkpoint was accepted.
    pub ballot: Ballot,
    /// The checkpoint's index.
    pub index: u64,
    /// The checkpoint's hash.
    pub hash: Hash,
}

impl Vote {
    /// Signs the vote.
    pub fn sign(&self, keypair: &Keypair, database: &DatabaseId) -> Signature {
        keypair.sign(Domain::Acknowledgment, database, &codec::encode(self))
    }

    /// Whether `signature` is `key`'s signature of the vote.
    #[must_use]
    pub fn verify(&self, key: &PublicKey, database: &DatabaseId, signature: &Signature) -> bool {
        key.verify(
            Domain::Acknowledgment,
            database,
            &codec::encode(self),
            signature,
        )
    }
}

/// A majority's signatures of one [`Vote`]. It confirms the chain up to that checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Certificate {
    /// What was signed.
    pub vote: Vote,
    /// Each signer's index in the epoch's [`ConfirmerSet`] and its signature, by ascending index.
    pub signatures: Vec<(u8, Signature)>,
}

/// Why signatures are not those of a majority.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The certificate is of another epoch.
    #[error("certificate has epoch {actual}, expected {expected}")]
    Epoch {
        /// The certificate's epoch.
        actual: u64,
        /// The confirmer set's epoch.
        expected: u64,
    },
    /// There are too few signers, or they are repeated or unsorted.
    #[error("{0} signatures are not those of a majority of distinct confirmers")]
    NoMajority(usize),
    /// A signature is invalid, or its signer index is.
    #[error("a confirmer's signature is invalid")]
    Signature,
    /// The certificate is that of a takeover which this node's operator has not accepted. It has this index and code.
    #[error("checkpoint {0} is a takeover that this node has not accepted")]
    Takeover(u64, Hash),
}

impl ConfirmerSet {
    /// Checks that `signatures`, by ascending signer index, are a majority's signatures of `message`.
    pub fn verify_majority(
        &self,
        domain: Domain,
        database: &DatabaseId,
        message: &[u8],
        signatures: &[(u8, Signature)],
    ) -> Result<(), CertificateError> {
        if signatures.len() < self.majority() || !signatures.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(CertificateError::NoMajority(signatures.len()));
        }
        let find_signer = |(index, signature): &(u8, Signature)| {
            Some((*self.keys.get(usize::from(*index))?, *signature))
        };
        let signers: Option<Vec<_>> = signatures.iter().map(find_signer).collect();
        match signers
            .is_some_and(|signers| verify_confirmer_signatures(domain, database, message, &signers))
        {
            true => Ok(()),
            false => Err(CertificateError::Signature),
        }
    }
}

impl Certificate {
    /// The certificate of a **takeover**: a checkpoint with which an operator ends `epoch` without its
    /// confirmers. It has no signature, and is valid only on nodes that are given the checkpoint's hash.
    pub fn from_takeover(epoch: u64, checkpoint: &Checkpoint) -> Self {
        let vote = Vote {
            epoch,
            ballot: Ballot::default(),
            index: checkpoint.index,
            hash: checkpoint.compute_hash(),
        };
        Self {
            vote,
            signatures: Vec::new(),
        }
    }

    /// Like [`Self::verify`], but also accepts the takeovers with the hashes in `takeovers`.
    pub fn verify_with_takeovers(
        &self,
        database: &DatabaseId,
        confirmers: &ConfirmerSet,
        takeovers: &[Hash],
    ) -> Result<(), CertificateError> {
        match self.verify(database, confirmers) {
            Err(CertificateError::NoMajority(0)) if self.vote.ballot == Ballot::default() => {
                let is_accepted = takeovers.contains(&self.vote.hash);
                is_accepted
                    .then_some(())
                    .ok_or(CertificateError::Takeover(self.vote.index, self.vote.hash))
            }
            result => result,
        }
    }

    /// Checks that a majority of `confirmers` signed the vote in their epoch.
    pub fn verify(
        &self,
        database: &DatabaseId,
        confirmers: &ConfirmerSet,
    ) -> Result<(), CertificateError> {
        let (actual, expected) = (self.vote.epoch, confirmers.epoch);
        if actual != expected {
            return Err(CertificateError::Epoch { actual, expected });
        }
        let message = codec::encode(&self.vote);
        confirmers.verify_majority(Domain::Acknowledgment, database, &message, &self.signatures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATABASE: DatabaseId = DatabaseId([1; 32]);

    fn create_certificate() -> (ConfirmerSet, Certificate) {
        let mut keypairs: Vec<_> = (0..5).map(|seed| Keypair::from_seed([seed; 32])).collect();
        keypairs.sort_by_key(Keypair::public_key);
        let keys = keypairs.iter().map(Keypair::public_key).collect();
        let vote = Vote {
            epoch: 0,
            ballot: Ballot::default(),
            index: 7,
            hash: Hash([2; 32]),
        };
        let signatures =
            [0, 2, 4].map(|index| (index, vote.sign(&keypairs[usize::from(index)], &DATABASE)));
        (
            ConfirmerSet {
                epoch: 0,
                first_index: 0,
                keys,
            },
            Certificate {
                vote,
                signatures: signatures.into(),
            },
        )
    }

    #[test]
    fn a_certificate_needs_a_majority_of_distinct_signers_of_its_epoch() {
        let (mut confirmers, certificate) = create_certificate();
        assert_eq!(certificate.verify(&DATABASE, &confirmers), Ok(()));
        for indexes in [&[0, 1][..], &[0, 1, 1]] {
            let signatures = indexes
                .iter()
                .map(|index| certificate.signatures[*index])
                .collect();
            let result = Certificate {
                signatures,
                ..certificate
            }
            .verify(&DATABASE, &confirmers);
            assert_eq!(result, Err(CertificateError::NoMajority(indexes.len())));
        }
        confirmers.epoch = 1;
        assert_eq!(
            certificate.verify(&DATABASE, &confirmers),
            Err(CertificateError::Epoch {
                actual: 0,
                expected: 1
            })
        );
    }

    #[test]
    fn every_changed_signature_byte_signer_and_vote_is_detected() {
        let (confirmers, certificate) = create_certificate();
        let assert_refused = |change: &dyn Fn(&mut Certificate)| {
            let mut changed = certificate.clone();
            change(&mut changed);
            assert_eq!(
                changed.verify(&DATABASE, &confirmers),
                Err(CertificateError::Signature)
            );
        };
        for offset in 0..3 * 64 {
            assert_refused(&|changed| {
                let signature = &mut changed.signatures[offset / 64].1;
                let mut bytes = signature.to_bytes();
                bytes[offset % 64] ^= 0x80;
                *signature = Signature::from_bytes(bytes);
            });
        }
        assert_refused(&|changed| changed.signatures[2].0 = 3);
        assert_refused(&|changed| changed.signatures[2].0 = 5);
        assert_refused(&|changed| changed.vote.index = 8);
    }
}
