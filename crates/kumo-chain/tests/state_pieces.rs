//! The pieces of an encoded chain state.

use kumo_chain::{ChainState, Checkpoint, Genesis, LogUpdate, Member, Role};
use kumo_log::{Hash, Keypair, LogHeader, codec};

const LOGS_PER_CHECKPOINT: u64 = 1000;

/// Returns `chain` after a checkpoint that confirms the first entry of new logs.
fn confirm_logs(chain: &ChainState) -> ChainState {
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
        effects: Vec::new(),
    };
    chain.apply(&checkpoint).unwrap()
}

#[test]
fn new_logs_replace_only_the_first_and_the_last_piece() {
    let genesis = Genesis {
        nonce: [0; 16],
        application: String::new(),
        rules_version: 1,
        parameters: Default::default(),
        members: vec![Member {
            name: "hub".to_owned(),
            key: Keypair::from_seed([1; 32]).public_key(),
            roles: Role::ALL.into(),
        }],
    };
    let old = (0..50).fold(ChainState::new(genesis).unwrap(), |chain, _| {
        confirm_logs(&chain)
    });
    let new = confirm_logs(&old);
    let (old_pieces, new_pieces) = (old.encode_pieces(), new.encode_pieces());
    let kept_indexes = 1..old_pieces.len() - 1;
    assert!(kept_indexes.len() > 30);
    assert!(old_pieces[kept_indexes.clone()] == new_pieces[kept_indexes]);
    assert!(codec::decode::<ChainState>("chain state", &new_pieces.concat()) == Ok(new));
}
