//! Verification of a snapshot from the genesis record.

use kumo_chain::{
    Ballot, Certificate, CertifiedSnapshot, ChainState, Change, Checkpoint, Effect, EpochProof,
    Genesis, Manifest, ManifestSignature, Member, Role, Vote,
};
use kumo_log::{EntryId, Hash, Keypair, LogId};

fn create_keypair(node: u8) -> Keypair {
    Keypair::from_seed([node; 32])
}

fn create_member(node: u8, role: Role) -> Member {
    Member {
        name: format!("node-{node}"),
        key: create_keypair(node).public_key(),
        roles: [role, Role::Admin].into(),
    }
}

/// Extends `chain` by a checkpoint with `changes`, which the only confirmer, `signer`, certifies.
fn confirm_changes(chain: &mut ChainState, signer: u8, changes: Vec<Change>) -> EpochProof {
    let entry = EntryId {
        log: LogId::default(),
        index: 0,
    };
    let checkpoint = Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: 0,
        logs: Vec::new(),
        inner_cuts: Vec::new(),
        pack_hash: Hash::default(),
        effects: vec![Effect {
            entry,
            changes,
            closed_log: None,
        }],
    };
    let (epoch, ballot) = (chain.confirmers().epoch, Ballot::default());
    let vote = Vote {
        epoch,
        ballot,
        index: checkpoint.index,
        hash: checkpoint.compute_hash(),
    };
    let signatures = vec![(0, vote.sign(&create_keypair(signer), chain.database()))];
    *chain = chain.apply(&checkpoint).unwrap();
    EpochProof {
        checkpoint,
        certificate: Certificate { vote, signatures },
    }
}

/// A chain whose only confirmer is node 0, then 1, then 2, and the proofs of its three checkpoints.
/// The second of those ends no epoch.
fn create_chain() -> (ChainState, [EpochProof; 3]) {
    let members = vec![create_member(0, Role::Confirmer)];
    let genesis = Genesis {
        nonce: [0; 16],
        application: "test".into(),
        rules_version: 1,
        parameters: Default::default(),
        members,
    };
    let mut chain = ChainState::new(genesis).unwrap();
    let put = |node, role| Change::Put(create_member(node, role));
    let proofs = [
        confirm_changes(
            &mut chain,
            0,
            vec![put(1, Role::Confirmer), put(0, Role::Writer)],
        ),
        confirm_changes(&mut chain, 1, vec![put(2, Role::Writer)]),
        confirm_changes(
            &mut chain,
            1,
            vec![put(2, Role::Confirmer), Change::Remove("node-1".into())],
        ),
    ];
    (chain, proofs)
}

fn sign_snapshot(
    chain: &ChainState,
    signer: u8,
    epoch_proofs: &[&EpochProof],
) -> CertifiedSnapshot {
    let manifest = Manifest {
        checkpoint_count: chain.checkpoint_count(),
        confirmed_length: 0,
        epoch: chain.confirmers().epoch,
        view_metadata: Vec::new(),
        row_count: 0,
        state_chunks: Vec::new(),
        row_chunks: Vec::new(),
    };
    let signed = ManifestSignature::sign(
        &create_keypair(signer),
        chain.database(),
        manifest.compute_hash(),
    );
    let epoch_proofs = epoch_proofs.iter().copied().cloned().collect();
    CertifiedSnapshot {
        manifest,
        signatures: vec![(0, signed.signature)],
        epoch_proofs,
        byte_count: 0,
    }
}

#[test]
fn a_snapshot_verifies_across_complete_replacements_of_the_confirmers() {
    let (chain, [first, _, last]) = create_chain();
    assert_eq!(chain.membership().list_epoch_starts(), [1, 3]);
    let snapshot = sign_snapshot(&chain, 2, &[&first, &last]);
    assert_eq!(
        snapshot.verify(chain.genesis(), chain.database(), &[]),
        Ok(())
    );
}

#[test]
fn a_snapshot_with_wrong_signers_proofs_or_content_is_refused() {
    let (chain, [first, middle, last]) = create_chain();
    let mut forged = last.clone();
    forged.checkpoint.effects[0].changes[0] = Change::Put(create_member(9, Role::Confirmer));
    let mut changed = sign_snapshot(&chain, 2, &[&first, &last]);
    changed.manifest.row_chunks.push(Hash::default());
    let snapshots = [
        sign_snapshot(&chain, 1, &[&first, &last]),
        sign_snapshot(&chain, 1, &[&first]),
        sign_snapshot(&chain, 1, &[&first, &middle]),
        sign_snapshot(&chain, 2, &[&last, &first]),
        sign_snapshot(&chain, 9, &[&first, &forged]),
        changed,
    ];
    for (index, snapshot) in snapshots.iter().enumerate() {
        assert!(
            snapshot
                .verify(chain.genesis(), chain.database(), &[])
                .is_err(),
            "snapshot {index}"
        );
    }
}
