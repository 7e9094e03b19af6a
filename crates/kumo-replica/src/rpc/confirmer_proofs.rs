//! Shows a node that a signer is a confirmer of a later epoch than that of its chain.

use kumo_chain::{ConfirmerProof, ConfirmerSet, EpochProof};
use kumo_log::PublicKey;

use crate::context::{Context, storage::ChainStorage};

/// The most epochs that one message proves. Each takes about 1.5 KB with 15 confirmers.
const MAX_PROOF_COUNT: usize = 256;

/// The proofs from the end of `first_epoch` on, up to the first that this node cannot give.
pub(crate) fn collect_confirmer_proofs(
    storage: &ChainStorage,
    first_epoch: u64,
) -> Vec<ConfirmerProof> {
    let read_proof = |next_start: u64| {
        let (checkpoint, certificate) = storage.history().read_header(next_start - 1).ok()?;
        let certificate = certificate?;
        ConfirmerProof::from_epoch_proof(&EpochProof {
            checkpoint,
            certificate,
        })
    };
    let starts = storage.chain().membership().list_epoch_starts().into_iter();
    starts
        .skip(first_epoch as usize)
        .take(MAX_PROOF_COUNT)
        .map_while(read_proof)
        .collect()
}

/// The confirmers to which `proofs` lead from the newest set that this node has verified, if `signer` is one of them.
pub(crate) fn verify_confirmer(
    Context { storage, env, .. }: &Context,
    proofs: &[ConfirmerProof],
    signer: &PublicKey,
) -> Option<ConfirmerSet> {
    let known = storage.get_verified_confirmers();
    let proofs = &proofs[proofs.partition_point(|proof| proof.epoch() < known.epoch)..];
    let confirmers = known.follow_proofs(&env.database(), proofs, env.accepted_takeovers());
    (confirmers.ok()).filter(|set| set.find_index(signer).is_some())
}
