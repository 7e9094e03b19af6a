//! How long a view may lack what its node holds.

use std::time::Duration;

use kumo_view::{ReplicationState, ViewConfig, ViewKind, ViewStatus};

use crate::{
    application::ADD,
    check::check_converged,
    world::{FAR, LOCAL_MEMBER, NEAR, World, create_backlog_filter},
};

const SECOND: Duration = Duration::from_secs(1);
const STATES: [ReplicationState; 3] = [
    ReplicationState::NoQuorum,
    ReplicationState::Confirming,
    ReplicationState::CatchingUp,
];

/// Returns a world in `state` whose view has `entry_count` unconfirmed entries.
fn create_world(entry_count: usize, state: ReplicationState) -> World {
    let mut world = World::new(ViewConfig {
        step_entry_count: 4000,
        ..ViewConfig::default()
    });
    world.append_operations(2, 0, &vec![[ADD, 1, 1]; entry_count]);
    world.run_until_published();
    world.set_quorum(state != ReplicationState::NoQuorum);
    world.handle.set_replication_state(state);
    world
}

/// Sets the target, and runs the worker at each of its deadlines within `duration`.
fn run_for(world: &mut World, duration: Duration) {
    world.set_target();
    let end = world.now + duration;
    while let Some(deadline) = world.run_until_idle().filter(|time| *time <= end) {
        world.now = deadline;
    }
    world.now = end;
}

#[test]
fn each_late_write_of_a_slow_stream_is_shown_at_once() {
    let mut world = create_world(2000, ReplicationState::NoQuorum);
    for index in 1..=60 {
        world.append_operations(3, index - 1000, &[[ADD, 1, 1]]);
        world.deliver_runs(NEAR, 1);
        run_for(&mut world, Duration::ZERO);
        assert_eq!(world.read(ViewKind::Latest).length(), 2000 + index as u64);
        world.now += 5 * SECOND;
    }
    check_converged(&mut world);
}

#[test]
fn a_device_that_uploads_a_backlog_shows_each_checkpoint_within_a_second() {
    for state in STATES {
        let mut world = create_world(20_000, state);
        world.append_operations(3, -1, &[[ADD, 1, 1]]);
        world.confirm_entries(FAR, 1);
        loop {
            run_for(&mut world, SECOND);
            let (view, expected) = (
                world.read(ViewKind::Latest),
                world.chain().confirmed_length(),
            );
            assert_eq!((view.confirmed_length(), view.length()), (expected, 20_001));
            if !world.confirm_entries(NEAR, 1500) {
                break;
            }
        }
        check_converged(&mut world);
    }
}

#[test]
fn without_a_filter_a_large_batch_is_shown_within_a_second_even_while_others_are_confirmed() {
    for state in STATES {
        let mut world = create_world(1, state);
        world.handle.set_backlog_filter(None);
        world.append_operations(4, 0, &[[ADD, 2, 1]; 20_000]);
        for _ in 0..5 {
            world.confirm_entries(NEAR, 2000);
            run_for(&mut world, SECOND / 5);
        }
        assert_eq!(world.read(ViewKind::Latest).length(), 20_001);
    }
}

#[test]
fn batches_that_are_confirmed_promptly_are_executed_once_and_checkpoints_never_wait() {
    let mut world = create_world(1, ReplicationState::Confirming);
    world.confirm_everything();
    world.append_operations(4, 0, &[[ADD, 2, 1]; 2000]);
    for _ in 0..10 {
        world.append_operations(4, 0, &[[ADD, 2, 1]; 2000]);
        world.confirm_entries(NEAR, 2000);
        run_for(&mut world, Duration::ZERO);
        let expected = world.chain().confirmed_length();
        assert_eq!(world.read(ViewKind::Latest).length(), expected);
        run_for(&mut world, SECOND / 2);
        assert_eq!(world.handle.get_status().entries_applied, expected);
    }
}

/// Returns a world with a quorum whose node holds a window of 40,000 foreign entries, which its view lacks.
fn create_bulk_merge() -> World {
    let mut world = create_world(1, ReplicationState::Confirming);
    world.confirm_everything();
    world.append_operations(4, 0, &[[ADD, 2, 1]; 40_000]);
    run_for(&mut world, SECOND / 4);
    world
}

#[test]
fn a_window_that_takes_seconds_to_confirm_is_executed_once() {
    let mut world = create_bulk_merge();
    for index in 0..20 {
        world.append_operations(2 * (index % 2 + 1), 0, &[[ADD, 2, 1]; 6000]);
        world.confirm_entries(NEAR, 6000);
        run_for(&mut world, SECOND / 2);
        let expected = world.chain().confirmed_length();
        assert_eq!(world.read(ViewKind::Latest).confirmed_length(), expected);
        assert_eq!(world.handle.get_status().entries_applied, expected);
    }
    let (id, outcomes) = world.write_locally(0, &[[ADD, 3, 1]]).unwrap();
    assert_eq!(world.get_outcome(id), outcomes[0]);
    world.confirm_entries(NEAR, 6000);
    run_for(&mut world, SECOND / 2);
    assert_eq!(world.get_outcome(id), outcomes[0]);
    check_converged(&mut world);
}

#[test]
fn a_window_stays_hidden_however_slow_its_confirmation_is() {
    for confirmed_count in [0, 100] {
        let mut world = create_bulk_merge();
        world.confirm_entries(NEAR, 6000);
        for _ in 0..10 {
            run_for(&mut world, 60 * SECOND);
            let (status, length) = (world.handle.get_status(), world.chain().confirmed_length());
            assert_eq!(world.read(ViewKind::Latest).length(), length);
            assert_eq!(
                (status.entries_applied, status.hidden_entry_count),
                (length, 40_001 - length)
            );
            if confirmed_count > 0 {
                world.confirm_entries(NEAR, confirmed_count);
            }
        }
        check_converged(&mut world);
    }
}

#[test]
fn a_window_is_shown_at_once_without_a_quorum() {
    let mut world = create_bulk_merge();
    world.confirm_entries(NEAR, 6000);
    run_for(&mut world, SECOND / 2);
    world.set_quorum(false);
    run_for(&mut world, Duration::ZERO);
    assert_eq!(world.read(ViewKind::Latest).length(), 40_001);
}

#[test]
fn a_backlog_that_arrives_just_before_a_quorum_is_not_executed() {
    for (has_quorum, expected_length) in [(true, 1), (false, 20_001)] {
        let mut world = create_world(1, ReplicationState::NoQuorum);
        world.handle.set_unrouted(true);
        world.append_operations(4, 0, &[[ADD, 2, 1]; 20_000]);
        run_for(&mut world, SECOND / 2);
        world.set_quorum(has_quorum);
        world.handle.set_unrouted(!has_quorum);
        run_for(&mut world, SECOND / 2);
        assert_eq!(world.read(ViewKind::Latest).length(), expected_length);
        assert_eq!(world.handle.get_status().entries_applied, expected_length);
        check_converged(&mut world);
    }
}

#[test]
fn only_the_first_part_of_a_large_backlog_waits_for_a_quorum() {
    let mut world = create_world(1, ReplicationState::NoQuorum);
    world.handle.set_unrouted(true);
    let mut expected_length = 1;
    for (entry_count, delay) in [(8000, 0), (20_000, 1000), (20_000, 0)] {
        world.append_operations(2, 0, &vec![[ADD, 2, 1]; entry_count]);
        run_for(&mut world, Duration::from_millis(delay));
        expected_length += entry_count as u64;
        assert_eq!(world.read(ViewKind::Latest).length(), expected_length);
    }
}

#[test]
fn fresh_writes_are_shown_beside_a_hidden_backlog_unless_they_depend_on_it() {
    let mut world = create_bulk_merge();
    let independent_ids = [3, 5].map(|member| world.append_operations(member, 0, &[[ADD, 1, 1]]));
    world.deliver_runs(NEAR, usize::MAX);
    let dependent_id = world.append_operations(2, 0, &[[ADD, 1, 1]]);
    run_for(&mut world, Duration::ZERO);
    let reader = world.read(ViewKind::Latest);
    let is_shown = |id| reader.get_receipt(id).unwrap().is_some();
    assert_eq!(independent_ids.map(is_shown), [true; 2]);
    assert!(!is_shown(dependent_id));
    assert_eq!(reader.length(), 3);

    // The local write is confirmed on the side that lacks the backlog, so it does not depend on that.
    let (id, _) = world.write_locally(0, &[[ADD, 3, 1]]).unwrap();
    let run = world.graphs[NEAR].load_run(id).unwrap().unwrap();
    world.insert_runs(FAR, vec![run]);
    world.confirm_entries(FAR, 10);
    run_for(&mut world, Duration::ZERO);
    let reader = world.read(ViewKind::Latest);
    assert_eq!((reader.confirmed_length(), reader.length()), (4, 4));
    check_converged(&mut world);
}

#[test]
fn a_backlog_of_many_short_logs_or_of_large_entries_is_hidden() {
    let mut world = create_world(1, ReplicationState::Confirming);
    let large_operation = [&[ADD, 1, 1][..], &[0; 60_000]].concat();
    world.append_operations(4, 0, &[&large_operation; 5]);
    run_for(&mut world, SECOND);
    assert_eq!(world.read(ViewKind::Latest).length(), 1);
    world.confirm_everything();

    for member in [1, 3, 5, 7, 0, 2] {
        world.append_operations(member, 0, &[[ADD, 1, 1]; 250]);
    }
    world.deliver_runs(NEAR, usize::MAX);
    for _ in 0..3 {
        run_for(&mut world, SECOND);
        assert!(world.read(ViewKind::Latest).length() < 6 + 1024);
        // This keeps the hidden entries above the size of a backlog.
        world.append_operations(4, 0, &[[ADD, 1, 1]; 1000]);
    }
}

#[test]
fn a_backlog_that_was_shown_is_never_hidden_again() {
    let mut world = create_bulk_merge();
    world.set_quorum(false);
    run_for(&mut world, SECOND);
    world.set_quorum(true);
    world.append_operations(4, 0, &[[ADD, 2, 1]; 5000]);
    world.confirm_entries(NEAR, 6000);
    run_for(&mut world, SECOND);
    assert_eq!(world.read(ViewKind::Latest).length(), 40_001);

    world.restart_view(|_| {});
    world.set_quorum(true);
    run_for(&mut world, SECOND);
    assert_eq!(world.read(ViewKind::Latest).length(), 45_001);
}

#[test]
fn a_backlog_is_shown_once_it_has_been_uploaded() {
    let mut world = create_bulk_merge();
    let log = world.writers[4].head().log;
    for (uploaded_length, expected_length) in [(38_000, 1), (40_000, 40_001)] {
        (world.handle).set_uploaded_lengths([(log, uploaded_length)].into());
        world.run_until_idle();
        assert_eq!(world.read(ViewKind::Latest).length(), expected_length);
    }
}

#[test]
fn an_own_entry_shows_the_backlog_that_it_depends_on() {
    let mut world = create_bulk_merge();
    world.append_operations(LOCAL_MEMBER, 0, &[[ADD, 1, 1]]);
    run_for(&mut world, SECOND);
    assert_eq!(world.read(ViewKind::Latest).length(), 40_002);
}

#[test]
fn during_a_gap_only_an_older_backlog_stays_hidden_and_only_until_an_anchor() {
    for (max_timestamp_ms, has_anchor, expected_length) in
        [(1, false, 1), (0, false, 40_001), (1, true, 40_002)]
    {
        let mut world = create_bulk_merge();
        (world.handle).set_backlog_filter(Some(create_backlog_filter(Some(max_timestamp_ms))));
        if has_anchor {
            world.append_anchor(NEAR, 0);
        }
        run_for(&mut world, SECOND);
        assert_eq!(world.read(ViewKind::Latest).length(), expected_length);
    }
}

#[test]
fn checkpoints_that_change_no_row_of_the_tail_neither_wait_nor_repeat_it() {
    let mut world = World::new(ViewConfig::default());
    world.append_operations(2, 0, &[[ADD, 1, 1]; 5000]);
    world.run_until_published();
    world.set_quorum(true);
    let mut confirm_other_write = |account| {
        let (id, _) = world.write_locally(10_000, &[[ADD, 1, 1]]).unwrap();
        let (reader, status) = (world.read(ViewKind::Latest), world.handle.get_status());
        let position = reader.get_receipt(id).unwrap().unwrap().position;
        world.append_operations(3, 0, &[[ADD, account, 1]]);
        world.confirm_entries(FAR, 1);
        run_for(&mut world, Duration::ZERO);
        let expected = world.chain().confirmed_length();
        let is_prompt = world.read(ViewKind::Latest).confirmed_length() == expected;
        run_for(&mut world, SECOND);
        let (reader, next) = (world.read(ViewKind::Latest), world.handle.get_status());
        assert_eq!(
            reader.get_receipt(id).unwrap().unwrap().position,
            position + 1
        );
        assert_eq!(next.reorder_count, status.reorder_count + 1);
        let count_entries = |status: &ViewStatus| status.entries_applied + status.entries_reused;
        (is_prompt, count_entries(&next) - count_entries(&status))
    };
    let actual = [2, 3, 1, 2].map(&mut confirm_other_write);
    assert_eq!(actual, [(true, 2), (true, 2), (false, 5004), (true, 2)]);
    check_converged(&mut world);
}

#[test]
fn checkpoints_that_confirm_the_tail_interrupt_its_execution() {
    let mut world = create_world(1, ReplicationState::NoQuorum);
    world.append_operations(4, 0, &[[ADD, 2, 1]; 20_000]);
    world.set_target();
    world.worker.step(world.now);
    world.append_operations(3, -1, &[[ADD, 2, 1]]);
    world.confirm_everything();
    run_for(&mut world, Duration::ZERO);
    assert_eq!(world.handle.get_status().entries_applied, 4001 + 20_002);
    check_converged(&mut world);
}

#[test]
fn a_large_tail_has_undo_records_only_while_checkpoints_confirm_its_order() {
    let mut world = create_world(20_000, ReplicationState::Confirming);
    let recorded_bytes = world.handle.get_status().overlay_bytes;
    world.append_operations(3, -1, &[[ADD, 1, 1]]);
    world.confirm_entries(FAR, 1);
    run_for(&mut world, SECOND);
    assert_eq!(world.read(ViewKind::Latest).length(), 20_001);
    assert!(world.handle.get_status().overlay_bytes < recorded_bytes / 4);

    let mut count_executions = || {
        let previous_count = world.handle.get_status().entries_applied;
        world.confirm_entries(NEAR, 1000);
        run_for(&mut world, SECOND);
        world.handle.get_status().entries_applied - previous_count
    };
    assert_eq!([(); 3].map(|()| count_executions()), [20_000, 0, 0]);
    check_converged(&mut world);
}

#[test]
fn without_a_quorum_a_backlog_frees_the_undo_records_and_a_late_write_restores_them() {
    let mut world = create_world(20_000, ReplicationState::NoQuorum);
    let recorded_bytes = world.handle.get_status().overlay_bytes;
    for (member, entry_count, has_records) in [(3, 3000, false), (5, 1, true)] {
        run_for(&mut world, 10 * SECOND);
        world.append_operations(member, -(member as i64), &vec![[ADD, 1, 1]; entry_count]);
        world.deliver_runs(NEAR, usize::MAX);
        run_for(&mut world, SECOND);
        assert_eq!(
            world.handle.get_status().overlay_bytes > recorded_bytes / 4,
            has_records
        );
    }
    check_converged(&mut world);
}

#[test]
fn the_first_late_write_after_a_merge_of_backlogs_executes_no_other_entry() {
    let mut world = create_world(20_000, ReplicationState::NoQuorum);
    world.append_operations(3, -3, &vec![[ADD, 1, 1]; 3000]);
    world.deliver_runs(NEAR, usize::MAX);
    run_for(&mut world, SECOND);
    let reorder_count = world.handle.get_status().reorder_count;
    run_for(&mut world, 60 * SECOND);
    let idle_status = world.handle.get_status();
    assert_eq!(idle_status.reorder_count, reorder_count);

    world.append_operations(5, -5, &[[ADD, 2, 1]]);
    world.deliver_runs(NEAR, usize::MAX);
    run_for(&mut world, 60 * SECOND);
    assert_eq!(
        world.handle.get_status().entries_applied,
        idle_status.entries_applied + 1
    );
    check_converged(&mut world);
}
