//! Comparing chains by their terms, and following their confirmers without other members.

use kumo_chain::{
    Ballot, Certificate, ChainState, Change, Checkpoint, ConfirmerProof, Effect, EpochProof,
    Genesis, MAX_TERMS, Member, Role, Vote,
};
use kumo_log::{Hash, Keypair, codec};

fn create_member(seed: u8, roles: &[Role]) -> Member {
    Member {
        name: format!("member-{seed}"),
        key: Keypair::from_seed([seed; 32]).public_key(),
        roles: roles.iter().copied().collect(),
    }
}

fn create_chain() -> ChainState {
    let genesis = Genesis {
        nonce: [0; 16],
        application: String::new(),
        rules_version: 1,
        members: vec![create_member(0, &Role::ALL)],
        parameters: Default::default(),
    };
    ChainState::new(genesis).unwrap()
}

fn build_checkpoint(chain: &ChainState, effects: Vec<Effect>) -> Checkpoint {
    Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: 0,
        logs: Vec::new(),
        inner_cuts: Vec::new(),
        pack_hash: Hash::default(),
        effects,
    }
}

/// Returns `chain` after a term of two checkpoints.
fn append_term(chain: &ChainState, nonce: u64) -> ChainState {
    let mut checkpoint = build_checkpoint(chain, Vec::new());
    checkpoint.start_term(nonce);
    let chain = chain.apply(&checkpoint).unwrap();
    chain.apply(&build_checkpoint(&chain, Vec::new())).unwrap()
}

#[test]
fn terms_distinguish_two_chains_with_equal_logs() {
    let shared = append_term(&create_chain(), 0);
    let (lost, chosen) = (
        append_term(&shared, 1),
        append_term(&append_term(&shared, 2), 3),
    );
    assert!(shared.can_lead_to(&lost) && shared.can_lead_to(&chosen));
    assert!(!lost.can_lead_to(&chosen));
    let results = [0, 1, 2, 3, 4, 5].map(|count| lost.compare_term(count, chosen.find_term(count)));
    assert_eq!(
        results,
        [None, Some(true), Some(true), Some(false), Some(false), None]
    );
    assert_eq!(chosen.last_effect_count(), 0);
    assert_eq!(
        codec::decode("chain state", &codec::encode(&chosen)),
        Ok(chosen)
    );
}

#[test]
fn the_chain_state_keeps_a_bounded_number_of_terms() {
    let first = append_term(&create_chain(), 0);
    let full = (1..MAX_TERMS).fold(first.clone(), |chain, _| append_term(&chain, 0));
    assert_eq!(full.compare_term(2, first.last_term()), Some(true));
    let next = append_term(&full, 0);
    assert_eq!(next.compare_term(2, first.last_term()), None);
    assert!(first.can_lead_to(&next));
    assert!(codec::encode(&next).len() <= codec::encode(&full).len() + 1);
}

#[test]
fn a_confirmer_proof_names_only_the_next_confirmers() {
    let chain = create_chain();
    let [hub, tablet] = [
        create_member(1, &[Role::Confirmer]),
        create_member(2, &[Role::Writer]),
    ];
    let mut effects = vec![Effect {
        entry: Effect::NO_ENTRY,
        changes: vec![Change::Put(hub.clone()), Change::Put(tablet.clone())],
        closed_log: None,
    }];
    chain.append_epoch_start(&mut effects);
    let mut checkpoint = build_checkpoint(&chain, effects);
    checkpoint.start_term(0);
    let next = chain.apply(&checkpoint).unwrap();
    let vote = Vote {
        epoch: 0,
        ballot: Ballot::default(),
        index: 0,
        hash: next.last_hash(),
    };
    let signatures = vec![(0, vote.sign(&Keypair::from_seed([0; 32]), chain.database()))];
    let certificate = Certificate { vote, signatures };
    let mut bytes = codec::encode(
        &ConfirmerProof::from_epoch_proof(&EpochProof {
            checkpoint,
            certificate,
        })
        .unwrap(),
    );
    let follow_proof = |bytes: &[u8]| {
        let proof = codec::decode("proof", bytes).unwrap();
        chain
            .confirmers()
            .follow_proofs(chain.database(), &[proof], &[])
    };
    assert_eq!(follow_proof(&bytes).as_ref(), Ok(next.confirmers()));
    let find_offset = |part: &[u8]| bytes.windows(part.len()).position(|window| window == part);
    assert_eq!(
        [find_offset(&tablet.key.0), find_offset(b"member-")],
        [None; 2]
    );
    let offset = find_offset(&hub.key.0).unwrap();
    bytes[offset..][..32].copy_from_slice(&tablet.key.0);
    assert!(follow_proof(&bytes).is_err());
}
