//! The effects of delayed membership entries, and the raise of the protocol version.

use std::collections::BTreeMap;

use kumo_chain::{
    ChainState, Change, ChangeError, Checkpoint, Effect, Genesis, Member, MembershipEntry,
    PROTOCOL_VERSION, Parameters, Role, decode_changes,
};
use kumo_log::{
    Entries, EntriesBuilder, Entry, EntryFields, EntryId, Hash, Keypair, LogId, Payload, PublicKey,
    codec,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each name's member, and the numbers of applied changes and of removals that have named it.
type Model = BTreeMap<String, (Option<Member>, u32, u32)>;

fn create_member(key_seed: u8, name: String, roles: &[Role]) -> Member {
    let key = Keypair::from_seed([key_seed; 32]).public_key();
    let roles = roles.iter().copied().collect();
    Member { name, key, roles }
}

fn list_confirmers(model: &Model) -> Vec<PublicKey> {
    let members = model.values().filter_map(|(member, ..)| member.as_ref());
    let confirmers = members.filter(|member| member.roles.contains(Role::Confirmer));
    confirmers.map(|member| member.key).collect()
}

/// Returns a change that is valid in `model`. Each of four names has three possible keys.
fn generate_change(random: &mut ChaCha8Rng, model: &Model) -> Change {
    let key_seed = random.random_range(0..12);
    let name = format!("member-{}", key_seed % 4);
    let member = create_member(
        key_seed,
        name.clone(),
        &[Role::ALL[random.random_range(0..4)]],
    );
    match model.get(&name) {
        Some((Some(_), ..)) if random.random_bool(0.4) => Change::Remove(name),
        Some((Some(Member { key, .. }), ..)) => Change::Put(Member {
            key: *key,
            ..member
        }),
        _ => Change::Put(member),
    }
}

fn create_admin() -> Member {
    create_member(99, "admin".into(), &Role::ALL)
}

fn build_put(name: &str, key_seed: u8, role: Role) -> Change {
    Change::Put(create_member(key_seed, name.into(), &[role]))
}

/// The genesis record of a custom application, whose rules have their first version.
fn create_genesis(parameters: Parameters) -> Genesis {
    Genesis {
        nonce: [0; 16],
        application: "test".into(),
        rules_version: 1,
        members: vec![create_admin()],
        parameters,
    }
}

fn create_chain(parameters: Parameters) -> ChainState {
    ChainState::new(create_genesis(parameters)).unwrap()
}

/// The checkpoint count and the body of a membership entry.
type Request = (u64, Vec<u8>);

fn build_request(seen: &ChainState, change: Change) -> Request {
    let entry = MembershipEntry::new(seen.membership(), vec![change]);
    (seen.checkpoint_count(), entry.encode())
}

fn build_entries(requests: &[Request]) -> Entries {
    let mut builder = EntriesBuilder::default();
    for (checkpoint_count, body) in requests {
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: *checkpoint_count,
            heads: &[],
            payload: Payload::Membership(body),
        });
    }
    builder.finish()
}

fn attribute_entries(entries: &Entries) -> Vec<(EntryId, PublicKey, Entry<'_>)> {
    let (log, key) = (LogId([1; 16]), create_admin().key);
    Vec::from_iter(
        (0..)
            .zip(entries.iter())
            .map(|(index, entry)| (EntryId { log, index }, key, entry)),
    )
}

fn apply_effects(chain: &ChainState, effects: Vec<Effect>) -> ChainState {
    let checkpoint = Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: 0,
        logs: Vec::new(),
        inner_cuts: Vec::new(),
        pack_hash: Hash::default(),
        effects,
    };
    chain.apply(&checkpoint).unwrap()
}

/// Confirms `requests` in one checkpoint. Returns the next chain, and the indexes of the applied ones.
fn confirm_requests(chain: &ChainState, requests: &[Request]) -> (ChainState, Vec<u64>) {
    let entries = build_entries(requests);
    let effects = chain.derive_effects(attribute_entries(&entries));
    assert!(chain.verify_effects(attribute_entries(&entries).into_iter(), &effects));
    let ids = effects.iter().map(|effect| effect.entry);
    let indexes = Vec::from_iter(ids.filter(|id| *id != Effect::NO_ENTRY).map(|id| id.index));
    (apply_effects(chain, effects), indexes)
}

#[test]
fn a_change_applies_exactly_if_its_admin_saw_the_state_that_it_changes() {
    let mut outcome_counts = [0; 2];
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut chains = vec![create_chain(Parameters::default())];
        let mut models = vec![Model::new()];
        for index in 0..30_usize {
            let (mut model, mut requests) = (models[index].clone(), Vec::new());
            let mut expected_indexes = Vec::new();
            for entry_index in 0..random.random_range(1..4_u64) {
                let seen_count = index.saturating_sub(random.random_range(0..4));
                let change = generate_change(&mut random, &models[seen_count]);
                requests.push(build_request(&chains[seen_count], change.clone()));
                let next = apply_to_model(&model, &models[seen_count..], change);
                outcome_counts[usize::from(next.is_some())] += 1;
                if let Some(next) = next {
                    expected_indexes.push(entry_index);
                    model = next;
                }
            }
            let (chain, actual_indexes) = confirm_requests(&chains[index], &requests);
            assert_eq!(
                actual_indexes, expected_indexes,
                "seed {seed}, checkpoint {index}"
            );
            for (name, (member, ..)) in &model {
                assert_eq!(chain.membership().find_member(name), member.as_ref());
            }
            chains.push(chain);
            models.push(model);
        }
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 500),
        "{outcome_counts:?}"
    );
}

/// Returns `model` after `change`, unless that is rejected. `history` starts with the state that its admin saw.
fn apply_to_model(model: &Model, history: &[Model], change: Change) -> Option<Model> {
    let name = change.member_name().unwrap().to_owned();
    let (seen, present) = (history[0].get(&name), model.get(&name));
    let mut next = model.clone();
    let record = next.entry(name).or_default();
    let is_seen = match change {
        Change::Put(member) => {
            *record = (Some(member), record.1 + 1, record.2);
            seen == present
        }
        _ => {
            *record = (None, record.1 + 1, record.2 + 1);
            seen.unwrap().2 == present.unwrap().2
        }
    };
    let has_same_confirmers = |other: &Model| list_confirmers(other) == list_confirmers(model);
    (is_seen && (has_same_confirmers(&next) || history.iter().all(has_same_confirmers)))
        .then_some(next)
}

#[test]
fn a_removal_prevails_over_a_concurrent_role_change_in_either_order() {
    let chain = create_chain(Parameters::default());
    let (chain, _) = confirm_requests(
        &chain,
        &[build_request(&chain, build_put("tablet", 0, Role::Reader))],
    );
    let mut requests = [
        build_put("tablet", 0, Role::Writer),
        Change::Remove("tablet".into()),
    ]
    .map(|change| build_request(&chain, change));
    for expected_indexes in [&[0, 1][..], &[0]] {
        let (next, indexes) = confirm_requests(&chain, &requests);
        assert_eq!(indexes, expected_indexes);
        assert_eq!(next.membership().find_member("tablet"), None);
        requests.reverse();
    }
}

#[test]
fn a_stale_removal_does_not_prevail_over_a_readmission() {
    let (chain, put) = (
        create_chain(Parameters::default()),
        build_put("tablet", 0, Role::Writer),
    );
    let (chain, _) = confirm_requests(&chain, &[build_request(&chain, put.clone())]);
    let removal = build_request(&chain, Change::Remove("tablet".into()));
    let (removed, _) = confirm_requests(&chain, std::slice::from_ref(&removal));
    let readmission = build_request(&removed, put);
    let (readmitted, _) = confirm_requests(&removed, std::slice::from_ref(&readmission));
    // A second admin's removal follows the readmission in the same checkpoint, or in a later one.
    for (chain, requests, expected_indexes) in [
        (&removed, vec![readmission, removal.clone()], &[0][..]),
        (&readmitted, vec![removal], &[]),
    ] {
        let (next, indexes) = confirm_requests(chain, &requests);
        assert_eq!(indexes, expected_indexes);
        assert!(next.membership().find_member("tablet").is_some());
    }
}

#[test]
fn only_the_first_of_a_promotion_and_a_concurrent_raise_of_the_rules_applies() {
    let chain = create_chain(Parameters::default());
    let mut changes = [
        build_put("hub", 0, Role::Confirmer),
        Change::SetRulesVersion(2),
    ];
    for _ in 0..2 {
        let requests = changes.clone().map(|change| build_request(&chain, change));
        assert_eq!(confirm_requests(&chain, &requests).1, [0]);
        let (next, _) = confirm_requests(&chain, &requests[..1]);
        assert_eq!(confirm_requests(&next, &requests[1..]).1, []);
        assert_eq!(
            confirm_requests(&next, &[build_request(&next, changes[1].clone())]).1,
            [0]
        );
        changes.reverse();
    }
}

#[test]
fn the_periods_have_the_count_of_a_raise_that_does_not_restart_them() {
    let genesis = Genesis {
        application: "kumo-ledger".into(),
        rules_version: 5,
        ..create_chain(Parameters::default()).genesis().clone()
    };
    let chain = ChainState::new(genesis).unwrap();
    let request = build_request(&chain, Change::SetRulesVersion(6));
    let periods = confirm_requests(&chain, &[request]).0.get_periods_at(1);
    assert_eq!(periods.rules_start(), 0);
    assert_eq!(
        [0, 1].map(|count| periods.follows_last_raise(count)),
        [false, true]
    );
    // The requests of a backlog of rules version 6 keep their outcomes after the next raise.
    let chain = confirm_requests(&chain, &[build_request(&chain, Change::SetRulesVersion(6))]).0;
    let request = build_request(&chain, Change::SetRulesVersion(7));
    let chain = confirm_requests(&chain, &[request]).0;
    assert_eq!(chain.rules_version(), 7);
    assert_eq!(
        [0, 1].map(|count| chain.get_periods_at(2).follows_last_raise(count)),
        [false, true]
    );
}

#[test]
fn the_first_checkpoint_raises_the_protocol_version_and_rejects_entries_of_format_1() {
    let first = create_chain(Parameters::FIRST);
    let requests = [
        (0, codec::encode(&vec![build_put("guest", 0, Role::Admin)])),
        build_request(&first, Change::SetPeriodLength(0)),
        build_request(&first, Change::SetPeriodLength(7)),
    ];
    let (raised, indexes) = confirm_requests(&first, &requests);
    assert_eq!(indexes, [2]);
    let expected = Parameters {
        protocol_version: PROTOCOL_VERSION,
        period_length: 7,
    };
    assert_eq!(raised.parameters(), expected);
    assert_eq!(raised.membership().get_parameters_at(0), Parameters::FIRST);
    assert_eq!(first.membership().find_protocol_start(2), None);
    assert_eq!(raised.membership().find_protocol_start(2), Some(1));
    assert_eq!(
        raised.derive_effects(attribute_entries(&build_entries(&requests[..1]))),
        []
    );
    assert_eq!(
        ChainState::decode_pieces(&raised.encode_pieces().concat()),
        Ok(raised)
    );
}

#[test]
fn the_effects_of_an_earlier_release_are_valid_only_before_the_raise() {
    let (promotion, reader) = (
        build_put("hub", 0, Role::Confirmer),
        build_put("hub", 0, Role::Reader),
    );
    let bodies = [vec![promotion.clone(); 2], vec![reader.clone()]];
    let entries = build_entries(&bodies.each_ref().map(|body| (0, codec::encode(body))));
    let entries = attribute_entries(&entries);
    for (effects, is_valid) in [
        (
            vec![(0, bodies[0].clone()), (1, vec![reader.clone()])],
            true,
        ),
        (vec![(0, vec![promotion.clone()])], true),
        (vec![(0, vec![reader.clone()])], false),
        (vec![(1, vec![reader]), (0, vec![promotion])], false),
    ] {
        let effects =
            Vec::from_iter(
                effects
                    .into_iter()
                    .map(|(index, changes): (usize, _)| Effect {
                        entry: entries[index].0,
                        changes,
                        closed_log: None,
                    }),
            );
        let verify =
            |parameters| create_chain(parameters).verify_effects(entries.iter().copied(), &effects);
        assert_eq!(verify(Parameters::FIRST), is_valid, "{effects:?}");
        assert!(!verify(Parameters::default()), "{effects:?}");
    }
}

#[test]
fn a_body_of_format_1_is_decoded_without_its_markers() {
    let (promotion, removal) = (
        build_put("hub", 0, Role::Confirmer),
        Change::Remove("tablet".into()),
    );
    let body = vec![
        promotion.clone(),
        promotion.clone(),
        build_put("tablet", 1, Role::Writer),
        removal.clone(),
    ];
    assert_eq!(
        decode_changes(&codec::encode(&body)),
        Ok(vec![promotion, removal])
    );
}

#[test]
fn a_genesis_record_has_the_released_encoding_exactly_under_protocol_version_1() {
    let released = codec::encode(&([0_u8; 16], "test", 1_u32, vec![create_admin()]));
    for parameters in [Parameters::FIRST, Parameters::default()] {
        let bytes = codec::encode(&create_genesis(parameters));
        assert_eq!(bytes == released, parameters == Parameters::FIRST);
        assert_eq!(
            codec::decode("genesis", &bytes),
            Ok(create_genesis(parameters))
        );
        assert_eq!(create_chain(parameters).parameters(), parameters);
    }
    let protocol_version = PROTOCOL_VERSION + 1;
    assert_eq!(
        ChainState::new(create_genesis(Parameters {
            protocol_version,
            ..Parameters::default()
        })),
        Err(ChangeError::UnsupportedProtocolVersion(protocol_version))
    );
}
