use std::time::Duration;

use kumo_log::{DatabaseId, Hash, Head, LogId, codec};

use super::*;
use crate::test_support::get_keypair;

fn create_range(outcomes: &[(u64, u8)]) -> DecidedRange {
    let (log, length) = (LogId([1; 16]), 5 + outcomes.len() as u64);
    let end = (Head { log, length }, Hash::default());
    DecidedRange::new(5, end, outcomes.iter().copied())
}

fn create_bulletin(outcomes: &[(u64, u8)]) -> Bulletin {
    Bulletin {
        checkpoint_count: 9,
        confirmed_length: 1 << 24,
        decisions: vec![create_range(outcomes)],
        ..Bulletin::default()
    }
}

#[test]
fn decisions_survive_their_encoding() {
    let outcomes = [(7, 0), (8, 0), (9, 17), (40, 17), (41, 0)];
    let range = create_range(&outcomes);
    let decoded = (range.iter_decisions()).map(|(id, position, code)| (id.index, (position, code)));
    assert_eq!(Vec::from_iter(decoded), Vec::from_iter((5..).zip(outcomes)));
    assert_eq!(range.runs.len(), 4);
}

#[test]
fn consecutive_positions_take_a_constant_size() {
    let outcomes = Vec::from_iter((0..MAX_DECISION_COUNT).map(|offset| (9_000_000 + offset, 0)));
    assert!(codec::encode(&create_bulletin(&outcomes)).len() < 64);
}

#[test]
fn verification_refuses_changed_content_and_exceeded_limits() {
    let database = DatabaseId::default();
    let sign = |content| SignedBulletin::sign(&get_keypair(1), &database, content, Vec::new());
    let create_outcomes = |count| Vec::from_iter((0..count).map(|position| (position, 0)));
    let mut signed = sign(create_bulletin(&create_outcomes(MAX_DECISION_COUNT)));
    assert!(signed.verify(&database));
    signed.content.decisions[0].runs[0].outcome = 17;
    assert!(!signed.verify(&database));
    assert!(!sign(create_bulletin(&create_outcomes(MAX_DECISION_COUNT + 1))).verify(&database));
    assert!(!sign(create_bulletin(&[(1 << 24, 0)])).verify(&database));
}

#[test]
fn urgent_bulletins_pass_the_pause_after_another() {
    let (mut pacer, uplink_rate) = (Pacer::default(), Some(1250));
    let now = Duration::from_secs(10);
    pacer.record_sent(now, 1000, uplink_rate);
    assert!(pacer.get_send_time(true) <= now && now < pacer.get_send_time(false));
    pacer.record_sent(now, 1 << 20, uplink_rate);
    assert!(now < pacer.get_send_time(true));
}
