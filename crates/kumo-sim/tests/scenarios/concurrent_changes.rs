//! Delayed membership entries under rules version 3, against a sequential model.

use std::collections::BTreeMap;

use kumo_chain::{
    ChainState, Change, Checkpoint, Genesis, Member, Membership, Role, mark_checked_promotion,
};
use kumo_log::{EntriesBuilder, EntryFields, EntryId, Hash, Keypair, LogId, Payload, codec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each name's member, and the number of applied changes that have named it.
type Model = BTreeMap<String, (Option<Member>, u32)>;

fn create_member(key_seed: u8, name: String, roles: &[Role]) -> Member {
    let key = Keypair::from_seed([key_seed; 32]).public_key();
    let roles = roles.iter().copied().collect();
    Member { name, key, roles }
}

fn list_confirmers(model: &Model) -> Vec<kumo_log::PublicKey> {
    let members = model.values().filter_map(|(member, _)| member.as_ref());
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
        Some((Some(_), _)) if random.random_bool(0.4) => Change::Remove(name),
        Some((Some(Member { key, .. }), _)) => Change::Put(Member {
            key: *key,
            ..member
        }),
        _ => Change::Put(member),
    }
}

#[test]
fn a_change_applies_exactly_if_its_admin_saw_the_state_that_it_changes() {
    let mut outcome_counts = [0; 2];
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let admin = create_member(99, "admin".into(), &Role::ALL);
        let mut chain = ChainState::new(Genesis {
            nonce: [0; 16],
            application: "test".into(),
            rules_version: 3,
            members: vec![admin.clone()],
        })
        .unwrap();
        let mut models = vec![Model::new()];
        for index in 0..30_usize {
            let (mut model, mut builder) = (models[index].clone(), EntriesBuilder::default());
            let mut expected_indexes = Vec::new();
            for entry_index in 0..random.random_range(1..4_u64) {
                let seen_count = index.saturating_sub(random.random_range(0..4));
                let change = generate_change(&mut random, &models[seen_count]);
                let mut body = vec![change.clone()];
                mark_checked_promotion(&Membership::default(), &mut body);
                builder.push(&EntryFields {
                    timestamp_ms: 0,
                    checkpoint_count: seen_count as u64,
                    heads: &[],
                    payload: Payload::Membership(&codec::encode(&body)),
                });
                let name = change.member_name().unwrap().to_owned();
                let member = match change {
                    Change::Put(member) => Some(member),
                    _ => None,
                };
                let mut next = model.clone();
                let record = next.entry(name.clone()).or_default();
                *record = (member, record.1 + 1);
                let has_same_confirmers =
                    |other: &Model| list_confirmers(other) == list_confirmers(&model);
                let is_applied = models[seen_count].get(&name) == model.get(&name)
                    && (has_same_confirmers(&next)
                        || models[seen_count..].iter().all(has_same_confirmers));
                outcome_counts[usize::from(is_applied)] += 1;
                if is_applied {
                    expected_indexes.push(entry_index);
                    model = next;
                }
            }
            let (entries, log) = (builder.finish(), LogId::default());
            let effects = chain.derive_effects(
                (0..)
                    .zip(entries.iter())
                    .map(|(index, entry)| (EntryId { log, index }, admin.key, entry)),
            );
            let actual_indexes = Vec::from_iter(effects.iter().map(|effect| effect.entry.index));
            assert_eq!(
                actual_indexes, expected_indexes,
                "seed {seed}, checkpoint {index}"
            );
            let checkpoint = Checkpoint {
                index: chain.checkpoint_count(),
                parent: chain.last_hash(),
                confirmed_length: 0,
                logs: Vec::new(),
                inner_cuts: Vec::new(),
                pack_hash: Hash::default(),
                effects,
            };
            chain = chain.apply(&checkpoint).unwrap();
            for (name, (member, _)) in &model {
                assert_eq!(chain.membership().find_member(name), member.as_ref());
            }
            models.push(model);
        }
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 500),
        "{outcome_counts:?}"
    );
}

#[test]
fn a_confirmer_accepts_the_effects_that_a_leader_of_an_earlier_release_derives() {
    let admin = create_member(99, "admin".into(), &Role::ALL);
    let [earlier, current] = [2, 3].map(|rules_version| {
        let (application, members) = ("test".into(), vec![admin.clone()]);
        ChainState::new(Genesis {
            nonce: [0; 16],
            application,
            rules_version,
            members,
        })
        .unwrap()
    });
    let mut builder = EntriesBuilder::default();
    for role in [Role::Writer, Role::Reader] {
        let changes = vec![Change::Put(create_member(0, "tablet".into(), &[role]))];
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: 0,
            heads: &[],
            payload: Payload::Membership(&codec::encode(&changes)),
        });
    }
    let (entries, log) = (builder.finish(), LogId::default());
    let entries = Vec::from_iter(
        (0..)
            .zip(entries.iter())
            .map(|(index, entry)| (EntryId { log, index }, admin.key, entry)),
    );
    let effects = earlier.derive_effects(entries.clone());
    assert_eq!(current.derive_effects(entries.clone()), effects[..1]);
    for (range, is_valid) in [(0..2, true), (0..1, true), (1..2, false), (0..0, false)] {
        assert_eq!(
            current.verify_effects(entries.iter().copied(), &effects[range]),
            is_valid
        );
    }
}

#[test]
fn a_removal_prevails_over_an_unseen_role_change_but_not_over_a_readmission() {
    let admin = create_member(99, "admin".into(), &Role::ALL);
    let [writer, reader] =
        [Role::Writer, Role::Reader].map(|role| create_member(0, "tablet".into(), &[role]));
    let members = vec![admin.clone(), writer.clone()];
    let chain = ChainState::new(Genesis {
        nonce: [0; 16],
        application: "test".into(),
        rules_version: 3,
        members,
    })
    .unwrap();
    let (change, removal) = (
        vec![Change::Put(reader)],
        vec![Change::Put(writer), Change::Remove("tablet".into())],
    );
    for bodies in [vec![&change, &removal], vec![&removal, &change, &removal]] {
        let mut builder = EntriesBuilder::default();
        for body in &bodies {
            let is_readmission = **body == change && bodies.len() == 3;
            builder.push(&EntryFields {
                timestamp_ms: 0,
                checkpoint_count: is_readmission.into(),
                heads: &[],
                payload: Payload::Membership(&codec::encode(body)),
            });
        }
        let (entries, log) = (builder.finish(), LogId::default());
        let effects = chain.derive_effects(
            (0..)
                .zip(entries.iter())
                .map(|(index, entry)| (EntryId { log, index }, admin.key, entry)),
        );
        assert_eq!(
            Vec::from_iter(effects.iter().map(|effect| effect.entry.index)),
            [0, 1]
        );
    }
}

#[test]
fn a_promotion_applies_only_if_its_admin_checked_it_under_the_present_rules() {
    let admin = create_member(99, "admin".into(), &Role::ALL);
    let promotion = Change::Put(create_member(0, "hub".into(), &[Role::Confirmer]));
    for (rules_version, is_marked, follows_raise, is_applied) in [
        (2, false, false, true),
        (3, false, false, false),
        (3, true, false, true),
        (3, true, true, false),
        (4, false, false, false),
        (4, true, false, true),
    ] {
        let chain = ChainState::new(Genesis {
            nonce: [0; 16],
            application: "test".into(),
            rules_version,
            members: vec![admin.clone()],
        })
        .unwrap();
        let mut body = vec![promotion.clone()];
        if is_marked {
            mark_checked_promotion(chain.membership(), &mut body);
        }
        let raise = follows_raise.then(|| vec![Change::SetRulesVersion(rules_version + 1)]);
        let mut builder = EntriesBuilder::default();
        for changes in raise.iter().chain([&body]) {
            builder.push(&EntryFields {
                timestamp_ms: 0,
                checkpoint_count: 0,
                heads: &[],
                payload: Payload::Membership(&codec::encode(changes)),
            });
        }
        let (entries, log) = (builder.finish(), LogId::default());
        let effects = chain.derive_effects(
            (0..)
                .zip(entries.iter())
                .map(|(index, entry)| (EntryId { log, index }, admin.key, entry)),
        );
        assert_eq!(
            (effects.iter()).any(|effect| effect.changes == [promotion.clone()]),
            is_applied,
            "rules_version {rules_version}, is_marked {is_marked}, follows_raise {follows_raise}"
        );
    }
}

#[test]
#[should_panic(expected = "a follower accepts the raise to rules version 2")]
fn known_issue_a_leader_of_the_preview_raises_the_rules_to_version_2() {
    let admin = create_member(99, "admin".into(), &Role::ALL);
    let chain = ChainState::new(Genesis {
        nonce: [0; 16],
        application: "ledger".into(),
        rules_version: 1,
        members: vec![admin.clone()],
    })
    .unwrap();
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 0,
        heads: &[],
        payload: Payload::Membership(&codec::encode(&vec![Change::SetRulesVersion(2)])),
    });
    let (entries, log) = (builder.finish(), LogId::default());
    let entries = Vec::from_iter(
        entries
            .iter()
            .map(|entry| (EntryId { log, index: 0 }, admin.key, entry)),
    );
    let effects = chain.derive_effects(entries.clone());
    assert_eq!(effects.len(), 1);
    assert!(
        !chain.verify_effects(entries.into_iter(), &effects),
        "a follower accepts the raise to rules version 2"
    );
}
