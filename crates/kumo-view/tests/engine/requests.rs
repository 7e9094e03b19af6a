//! Retries of keyed operations, in an application that knows nothing of requests.

use kumo_chain::Change;
use kumo_log::{LogWriter, Request};
use kumo_view::{
    Outcome, REQUEST_WINDOW_LENGTH, Reason, SupersededKey, ViewConfig, ViewKind, WideTag,
};

use crate::{
    application::{ADD, INSUFFICIENT, POSSIBLE_RETRY, REQUIRE_FIRST, TAKE},
    check::{check_converged, read_all_rows},
    periods::start_period,
    world::{LOCAL_MEMBER, NEAR, World, create_keypair},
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

/// A database with short periods, whose rules have `request_version`.
fn create_world(request_version: u32) -> World {
    let mut world = World::with_period_length(ViewConfig::default(), 4);
    if request_version > 1 {
        world.append_changes(NEAR, &[Change::SetRulesVersion(request_version)]);
        world.confirm_everything();
    }
    world
}

/// Appends `request` to the log of `writer`, as member 2 wrote it at `checkpoint_count`. Returns its outcome.
fn merge_backlog(
    world: &mut World,
    (writer, checkpoint_count): (&mut LogWriter, u64),
    request: Request,
) -> Outcome {
    let payload = kumo_log::Payload::Operation {
        bytes: &[REQUIRE_FIRST],
        writer_applied: true,
        request: Some(request),
    };
    std::mem::swap(&mut world.writers[2], writer);
    let id = (world.sign_entries(2, 0, checkpoint_count, &[], &[payload])).get_id(0);
    std::mem::swap(&mut world.writers[2], writer);
    check_converged(world);
    world.get_outcome(id)
}

#[test]
fn request_version_2_recognizes_a_first_attempt_at_any_time_after_its_retry() {
    let mut world = create_world(2);
    let (retry, checkpoint_count) = (build_retry(&world, 2, 1), world.chain().checkpoint_count());
    let mut first_writer = restart_writer(&mut world, 2, 1);
    apply_request(&mut world, 2, retry, &[REQUIRE_FIRST]);
    for (sequence, expected) in [(0, Outcome::Applied), (1, DUPLICATE)] {
        start_period(&mut world);
        start_period(&mut world);
        let log = (&mut first_writer, checkpoint_count);
        assert_eq!(
            merge_backlog(&mut world, log, Request::Issued { sequence }),
            expected
        );
    }
}

#[test]
fn a_late_use_before_request_version_2_puts_only_earlier_backlogs_in_doubt() {
    let mut world = World::with_period_length(ViewConfig::default(), 50);
    let (retry, first_count) = (build_retry(&world, 2, 0), world.chain().checkpoint_count());
    let first_writer = restart_writer(&mut world, 2, 1);
    apply_request(&mut world, 2, retry, &[REQUIRE_FIRST]);
    world.append_changes(NEAR, &[Change::SetRulesVersion(2)]);
    world.confirm_everything();
    let raise_count = world.chain().checkpoint_count();
    restart_writer(&mut world, 2, 2);
    let later_writer = restart_writer(&mut world, 2, 3);
    start_period(&mut world);
    start_period(&mut world);
    for (mut writer, checkpoint_count, expected) in [
        (first_writer, first_count, UNDECIDABLE),
        (later_writer, raise_count, Outcome::Applied),
    ] {
        let log = (&mut writer, checkpoint_count);
        assert_eq!(
            merge_backlog(&mut world, log, Request::Issued { sequence: 0 }),
            expected
        );
    }
}

#[test]
fn a_superseded_write_is_rejected_at_any_time() {
    let mut world = create_world(2);
    let checkpoint_count = world.chain().checkpoint_count();
    let mut first_writer = restart_writer(&mut world, 2, 1);
    let key = SupersededKey::new(first_writer.head().log.to_series(), 0);
    let wide = WideTag {
        tag: 1,
        key_hash: std::array::from_fn(|index| key.to_key_hash().to_le_bytes()[index]),
    };
    let request = wide.to_request(key.encode_index(0), 0, false);
    assert!(apply_request(&mut world, 2, request, &[REQUIRE_FIRST]).is_applied());
    start_period(&mut world);
    start_period(&mut world);
    let log = (&mut first_writer, checkpoint_count);
    assert_eq!(
        merge_backlog(&mut world, log, Request::Issued { sequence: 0 }),
        Outcome::Rejected(Reason::RETRY_UNDECIDABLE)
    );
}

#[test]
fn request_version_3_counts_no_operation_of_a_write_beside_its_superseding_one() {
    let undecidable = Outcome::Rejected(Reason::RETRY_UNDECIDABLE);
    let mut world = create_world(3);
    let checkpoint_count = world.chain().checkpoint_count();
    let mut first_writer = restart_writer(&mut world, 2, 1);
    let series = first_writer.head().log.to_series();
    let supersede = |world: &mut World, first_sequence, observed_count| {
        let key = SupersededKey::new(series, first_sequence)
            .with_operation_count(5)
            .unwrap();
        let wide = WideTag {
            tag: 1,
            key_hash: std::array::from_fn(|index| key.to_key_hash().to_le_bytes()[index]),
        };
        let request = wide.to_request(key.encode_index(0), observed_count, false);
        apply_request(world, 2, request, &[REQUIRE_FIRST])
    };
    assert!(supersede(&mut world, 1022, 0).is_applied());
    for sequence in 1021..1029 {
        let log = (&mut first_writer, checkpoint_count);
        let expected = match sequence {
            1022..1027 => undecidable,
            _ => Outcome::Applied,
        };
        assert_eq!(
            merge_backlog(&mut world, log, Request::Issued { sequence }),
            expected,
            "{sequence}"
        );
    }
    // Only a later operation of this original has counted.
    let log = (&mut first_writer, checkpoint_count);
    assert!(merge_backlog(&mut world, log, Request::Issued { sequence: 2049 }).is_applied());
    assert_eq!(supersede(&mut world, 2046, 1), undecidable);
}

#[test]
#[should_panic(expected = "the late retry is not recognized")]
fn known_issue_a_retry_that_merges_two_periods_after_its_first_attempt_is_no_duplicate() {
    let mut world = create_world(2);
    let (retry, checkpoint_count) = (build_retry(&world, 2, 0), world.chain().checkpoint_count());
    let first = Request::Issued { sequence: 0 };
    apply_request(&mut world, 2, first, &[REQUIRE_FIRST]);
    restart_writer(&mut world, 2, 1);
    let mut retry_writer = restart_writer(&mut world, 2, 2);
    start_period(&mut world);
    start_period(&mut world);
    let outcome = merge_backlog(&mut world, (&mut retry_writer, checkpoint_count), retry);
    assert_eq!(outcome, DUPLICATE, "the late retry is not recognized");
}

#[test]
fn the_retry_of_a_removed_writer_is_a_duplicate_from_request_version_2_on() {
    for (request_version, expected) in [(1, "writer_revoked"), (2, "duplicate")] {
        let mut world = create_world(request_version);
        let retry = build_retry(&world, 2, 0);
        let first = Request::Issued { sequence: 0 };
        apply_request(&mut world, 2, first, &[REQUIRE_FIRST]);
        world.append_changes(NEAR, &[Change::Remove("member-2".into())]);
        world.requests.extend([retry, Request::Duplicate]);
        let id = world.append_operations(2, 5, &[[REQUIRE_FIRST]; 2]);
        world.confirm_entries(NEAR, 1);
        world.run_until_published();
        for index in id.index..id.index + 2 {
            let reason = world
                .get_outcome(kumo_log::EntryId { index, ..id })
                .reason();
            assert_eq!(reason.map(Reason::name), Some(expected));
        }
        check_converged(&mut world);
    }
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
