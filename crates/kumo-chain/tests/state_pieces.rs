//! The pieces of an encoded chain state.

use kumo_chain::{ChainState, Checkpoint, Genesis, LogUpdate, Member, Parameters, Role};
use kumo_log::{Hash, Keypair, LogHeader, codec};

const LOGS_PER_CHECKPOINT: u64 = 1000;

/// Returns `chain` after a checkpoint that confirms the first entry of new logs.
fn confirm_logs(chain: &ChainState) -> ChainState {
    confirm_logs_with_effects(chain, Vec::new())
}

fn confirm_logs_with_effects(chain: &ChainState, effects: Vec<kumo_chain::Effect>) -> ChainState {
    let confirmed_length = chain.confirmed_length() + LOGS_PER_CHECKPOINT;
    let create_update = |nonce| {
        let header = LogHeader {
            writer: chain.genesis().members[0].key,
            nonce: u128::from(nonce).to_le_bytes(),
        };
        LogUpdate {
            log: header.log_id(chain.database()),
            length: 1,
            hash: Hash::default(),
            header: Some(header),
        }
    };
    let mut logs: Vec<_> = (chain.confirmed_length()..confirmed_length)
        .map(create_update)
        .collect();
    logs.sort_by_key(|update| update.log);
    let checkpoint = Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length,
        logs,
        inner_cuts: Vec::new(),
        pack_hash: Hash::default(),
        effects,
    };
    chain.apply(&checkpoint).unwrap()
}

fn create_chain(parameters: Parameters) -> ChainState {
    let genesis = Genesis {
        nonce: [0; 16],
        application: String::new(),
        rules_version: 1,
        parameters,
        members: vec![Member {
            name: "hub".to_owned(),
            key: Keypair::from_seed([1; 32]).public_key(),
            roles: Role::ALL.into(),
        }],
    };
    ChainState::new(genesis).unwrap()
}

#[test]
fn new_logs_replace_only_the_first_and_the_last_piece() {
    let old = (0..50).fold(create_chain(Parameters::default()), |chain, _| {
        confirm_logs(&chain)
    });
    let new = confirm_logs(&old);
    let (old_pieces, new_pieces) = (old.encode_pieces(), new.encode_pieces());
    let kept_indexes = 1..old_pieces.len() - 1;
    assert!(kept_indexes.len() > 30);
    assert!(old_pieces[kept_indexes.clone()] == new_pieces[kept_indexes]);
    assert!(ChainState::decode_pieces(&new_pieces.concat()) == Ok(new));
}

#[test]
fn the_logs_of_an_earlier_release_are_retired_one_generation_after_the_raise() {
    let old = (0..70).fold(create_chain(Parameters::FIRST), |chain, _| {
        confirm_logs(&chain)
    });
    let bytes = old.encode_pieces().concat();
    assert!(codec::decode::<ChainState>("chain state", &bytes).as_ref() == Ok(&old));
    assert!(ChainState::decode_pieces(&bytes).as_ref() == Ok(&old));

    let count_logs = |chain: &ChainState| {
        let bytes = chain.encode_pieces().concat();
        let log_count = ChainState::decode_pieces(&bytes)
            .unwrap()
            .logs()
            .iter()
            .count();
        assert!(bytes.len() < 56 * log_count);
        log_count
    };
    let raised = confirm_logs_with_effects(&old, old.derive_effects([]));
    let chain = (0..32).fold(raised, |chain, _| confirm_logs(&chain));
    assert_eq!(count_logs(&chain), 103_000);
    assert_eq!(count_logs(&confirm_logs(&chain)), 33_000);
}
