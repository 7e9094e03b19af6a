//! Retries of keyed operations, in an application that knows nothing of requests.

use kumo_log::{LogWriter, Request};
use kumo_view::{Outcome, REQUEST_WINDOW_LENGTH, Reason, ViewConfig, ViewKind};

use crate::{
    application::{ADD, INSUFFICIENT, POSSIBLE_RETRY, REQUIRE_FIRST, TAKE},
    check::{check_converged, read_all_rows},
    periods::start_period,
    world::{LOCAL_MEMBER, World, create_keypair},
};

const DUPLICATE: Outcome = Outcome::Rejected(Reason::DUPLICATE);
const UNDECIDABLE: Outcome = Outcome::Rejected(POSSIBLE_RETRY);

fn apply_request(world: &mut World, member: usize, request: Request, operation: &[u8]) -> Outcome {
    world.requests.push_back(request);
    let id = world.append_operations(member, 0, &[operation]);
    world.confirm_everything();
    world.run_until_published();
    world.get_outcome(id)
}

fn build_retry(world: &World, member: usize, sequence: u64) -> Request {
    Request::IssuedEarlier {
        series: world.writers[member].head().log.to_series(),
        sequence,
        checkpoint_count: world.chain().checkpoint_count(),
    }
}

fn restart_writer(world: &mut World, member: usize, nonce: u8) -> LogWriter {
    let writer = LogWriter::new(
        create_keypair(member),
        *world.chain().database(),
        [nonce; 16],
    );
    std::mem::replace(&mut world.writers[member], writer)
}

fn build_tag(number: u64, observed_count: u64) -> Request {
    let hash = kumo_log::Hash::compute("test", &[&number.to_le_bytes()]);
    Request::from_client_hash(&hash, 0, observed_count, false)
}

/// The bytes of the engine's rows, conflicts included.
fn count_engine_bytes(world: &World) -> usize {
    let rows = read_all_rows(&world.read(ViewKind::Latest))
        .split_off(&vec![kumo_view::FIRST_RESERVED_KEY_BYTE]);
    rows.iter()
        .map(|(key, value)| key.len() + value.len())
        .sum()
}

#[test]
fn a_sequence_number_counts_once_for_its_member_in_either_order() {
    let mut world = World::new(ViewConfig::default());
    let retries = [0, 1].map(|sequence| build_retry(&world, 2, sequence));
    for (member, request, expected) in [
        (4, retries[0], Outcome::Applied),
        (2, Request::Issued { sequence: 2 }, Outcome::Applied),
        (2, Request::Issued { sequence: 0 }, Outcome::Applied),
        (2, retries[0], DUPLICATE),
        (2, retries[1], Outcome::Applied),
        (2, Request::Issued { sequence: 1 }, DUPLICATE),
    ] {
        assert_eq!(
            apply_request(&mut world, member, request, &[REQUIRE_FIRST]),
            expected,
            "{request:?}"
        );
    }
    check_converged(&mut world);
}

#[test]
fn a_retry_of_a_conflict_is_a_duplicate_and_one_of_an_expected_rejection_is_not() {
    let mut world = World::new(ViewConfig::default());
    world.requests.push_back(build_tag(0, 0));
    world.write_locally(0, &[[TAKE, 1, 1]]).unwrap();
    assert_eq!(
        apply_request(&mut world, 2, build_tag(0, 0), &[TAKE, 1, 1]),
        Outcome::Rejected(INSUFFICIENT)
    );
    world.append_operations(0, 0, &[[ADD, 1, 9]]);
    let outcomes = [LOCAL_MEMBER, 2]
        .map(|member| apply_request(&mut world, member, build_tag(0, 0), &[TAKE, 1, 1]));
    assert_eq!(outcomes, [Outcome::Applied, DUPLICATE]);
    let rows = read_all_rows(&world.read(ViewKind::Latest));
    assert_eq!(rows.keys().filter(|key| key[0] == 0xf0).count(), 1);
}

#[test]
fn a_sequence_number_is_undecidable_after_its_collection() {
    let mut world = World::with_period_length(ViewConfig::default(), 4);
    let retry = build_retry(&world, 2, 0);
    apply_request(
        &mut world,
        2,
        Request::Issued { sequence: 0 },
        &[REQUIRE_FIRST],
    );
    // A backlog that no retry has preceded is not in doubt, whatever its age.
    world.requests.push_back(Request::Issued { sequence: 0 });
    let backlog_id = world.append_operations(3, 0, &[[REQUIRE_FIRST]]);
    start_period(&mut world);
    start_period(&mut world);
    assert_eq!(
        apply_request(&mut world, 2, retry, &[REQUIRE_FIRST]),
        UNDECIDABLE
    );
    assert_eq!(world.get_outcome(backlog_id), Outcome::Applied);
}

#[test]
fn a_first_attempt_that_follows_its_collected_retry_is_undecidable() {
    let mut world = World::with_period_length(ViewConfig::default(), 4);
    let retry = build_retry(&world, 2, 0);
    let first_writer = restart_writer(&mut world, 2, 1);
    apply_request(&mut world, 2, retry, &[REQUIRE_FIRST]);
    start_period(&mut world);
    start_period(&mut world);
    world.writers[2] = first_writer;
    let payload = kumo_log::Payload::Operation {
        bytes: &[REQUIRE_FIRST],
        writer_applied: true,
        request: Some(Request::Issued { sequence: 0 }),
    };
    let id = world.sign_entries(2, 0, 0, &[], &[payload]).get_id(0);
    check_converged(&mut world);
    assert_eq!(world.get_outcome(id), UNDECIDABLE);
}

#[test]
fn the_retry_of_any_missed_tag_is_a_duplicate_or_undecidable() {
    for (missed_count, expected) in [
        (REQUEST_WINDOW_LENGTH, DUPLICATE),
        (3 * REQUEST_WINDOW_LENGTH, UNDECIDABLE),
    ] {
        let mut world = World::new(ViewConfig::default());
        world
            .requests
            .extend((0..missed_count).map(|number| build_tag(number, number)));
        world.append_operations(2, 0, &vec![[REQUIRE_FIRST]; missed_count as usize]);
        assert_eq!(
            apply_request(&mut world, 2, build_tag(0, 0), &[REQUIRE_FIRST]),
            expected
        );
        for number in 1..missed_count {
            assert!(
                !apply_request(&mut world, 2, build_tag(number, number), &[REQUIRE_FIRST])
                    .is_applied()
            );
        }
    }
}

#[test]
fn the_rows_of_requests_grow_neither_with_writes_nor_with_restarts() {
    let mut world = World::with_period_length(ViewConfig::default(), 2000);
    for round in 0..40 {
        restart_writer(&mut world, 2, round as u8 + 1);
        world
            .requests
            .extend((0..500).map(|sequence| Request::Issued { sequence }));
        world
            .requests
            .extend((500 * round..500 * (round + 1)).map(|number| build_tag(number, number)));
        world.append_operations(2, 0, &[[REQUIRE_FIRST]; 1000]);
        world.confirm_everything();
        world.run_until_published();
        assert!(
            (1..3500).contains(&count_engine_bytes(&world)),
            "round {round}"
        );
    }
}

#[test]
fn a_duplicate_of_a_clients_key_is_signed_in_a_form_that_needs_no_fingerprint() {
    let mut world = World::new(ViewConfig::default());
    world.requests.extend([build_tag(0, 0); 2]);
    for _ in 0..2 {
        world.write_locally(0, &[[ADD, 1, 1]]).unwrap();
    }
    let retry = world
        .read(ViewKind::Latest)
        .read_history(1, 1)
        .unwrap()
        .remove(0);
    let request = retry.entry().payload.request().unwrap();
    let mut world = World::new(ViewConfig::default());
    assert_eq!(
        apply_request(&mut world, 2, request, &[ADD, 1, 1]),
        DUPLICATE
    );
}
