//! Snapshot manifests, and their verification from the genesis record alone.

use std::collections::BTreeMap;

use kumo_log::{DatabaseId, Domain, Hash, Keypair, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::{Certificate, CertificateError, Change, Checkpoint, ConfirmerSet, Genesis, Role};

/// Lists the chunks that hold the chain state and the confirmed view after one checkpoint. Every node
/// derives the same manifest for that checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The number of checkpoints that the snapshot results from.
    pub checkpoint_count: u64,
    /// The number of entries in those checkpoints.
    pub confirmed_length: u64,
    /// The epoch after them, whose confirmers sign the manifest.
    pub epoch: u64,
    /// The view engine's description of the rows.
    pub view_metadata: Vec<u8>,
    /// The number of rows.
    pub row_count: u64,
    /// The hashes of the consecutive pieces of the encoded chain state.
    pub state_chunks: Vec<Hash>,
    /// The hashes of the chunks of rows, by ascending key.
    pub row_chunks: Vec<Hash>,
}

impl Manifest {
    /// The hash that confirmers sign.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute("kumo manifest 1", &[&codec::encode(self)])
    }

    /// The hash of every chunk.
    pub fn iter_chunks(&self) -> impl Iterator<Item = &Hash> {
        self.state_chunks.iter().chain(&self.row_chunks)
    }
}

/// One confirmer's signature of a [`Manifest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestSignature {
    /// The manifest's hash.
    pub hash: Hash,
    /// The signature of `hash`.
    pub signature: Signature,
}

impl ManifestSignature {
    /// Signs the manifest with `hash`.
    pub fn sign(keypair: &Keypair, database: &DatabaseId, hash: Hash) -> Self {
        Self {
            hash,
            signature: keypair.sign(Domain::Snapshot, database, &hash.0),
        }
    }

    /// Whether `key` made the signature.
    #[must_use]
    pub fn verify(&self, key: &PublicKey, database: &DatabaseId) -> bool {
        key.verify(Domain::Snapshot, database, &self.hash.0, &self.signature)
    }
}

/// The checkpoint that ended an epoch, certified by that epoch's confirmers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochProof {
    /// The checkpoint, whose effects give the next confirmers.
    pub checkpoint: Checkpoint,
    /// Its certificate.
    pub certificate: Certificate,
}

/// A manifest with the evidence that a majority of confirmers computed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedSnapshot {
    /// The manifest.
    pub manifest: Manifest,
    /// Each signer's index among the confirmers of the manifest's epoch, and its signature.
    pub signatures: Vec<(u8, Signature)>,
    /// One proof for each earlier epoch.
    pub epoch_proofs: Vec<EpochProof>,
    /// The compressed size of the chunks. It is not signed, and only guides the choice of replay.
    pub byte_count: u64,
}

/// Why a snapshot is not certified.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The proof of this epoch is missing, or its certificate is of another checkpoint.
    #[error("there is no valid proof of the end of epoch {0}")]
    EpochProof(u64),
    /// Signatures are not those of a majority.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl CertifiedSnapshot {
    /// Follows the confirmer set from `genesis`, whose id is `database`, to the manifest's epoch, and
    /// checks that a majority of that set signed the manifest.
    pub fn verify(
        &self,
        genesis: &Genesis,
        database: &DatabaseId,
        takeovers: &[Hash],
    ) -> Result<(), SnapshotError> {
        let confirmers = verify_epoch_proofs(genesis, database, &self.epoch_proofs, takeovers)?;
        if confirmers.epoch != self.manifest.epoch {
            return Err(SnapshotError::EpochProof(confirmers.epoch));
        }
        let hash = self.manifest.compute_hash();
        Ok(confirmers.verify_majority(Domain::Snapshot, database, &hash.0, &self.signatures)?)
    }
}

/// Follows the confirmer set from `genesis`, whose id is `database`, through one epoch per proof.
/// `takeovers` has the hashes of the checkpoints that need no signatures.
pub fn verify_epoch_proofs(
    genesis: &Genesis,
    database: &DatabaseId,
    proofs: &[EpochProof],
    takeovers: &[Hash],
) -> Result<ConfirmerSet, SnapshotError> {
    let mut keys_by_name = BTreeMap::new();
    for member in &genesis.members {
        apply_change(&mut keys_by_name, &Change::Put(member.clone()));
    }
    let mut confirmers = collect_confirmers(&keys_by_name, 0, 0);
    for EpochProof {
        checkpoint,
        certificate,
    } in proofs
    {
        certificate.verify_with_takeovers(database, &confirmers, takeovers)?;
        checkpoint
            .effects
            .iter()
            .flat_map(|effect| &effect.changes)
            .for_each(|change| {
                apply_change(&mut keys_by_name, change);
            });
        let next = collect_confirmers(
            &keys_by_name,
            confirmers.epoch + 1,
            checkpoint.index.saturating_add(1),
        );
        if certificate.vote.hash != checkpoint.compute_hash() || next.keys == confirmers.keys {
            return Err(SnapshotError::EpochProof(confirmers.epoch));
        }
        confirmers = next;
    }
    Ok(confirmers)
}

/// Applies `change` to the current confirmers. Changes that are skipped between two proofs do not
/// matter, because they leave the set as it is and a key's name never changes.
fn apply_change(keys_by_name: &mut BTreeMap<String, PublicKey>, change: &Change) {
    match change {
        Change::Put(member) if member.roles.contains(Role::Confirmer) => {
            keys_by_name.insert(member.name.clone(), member.key);
        }
        Change::Put(member) => drop(keys_by_name.remove(&member.name)),
        Change::Remove(name) => drop(keys_by_name.remove(name)),
        _ => {}
    }
}

fn collect_confirmers(
    keys_by_name: &BTreeMap<String, PublicKey>,
    epoch: u64,
    first_index: u64,
) -> ConfirmerSet {
    let mut keys: Vec<_> = keys_by_name.values().copied().collect();
    keys.sort_unstable();
    ConfirmerSet {
        epoch,
        first_index,
        keys,
    }
}
