//! How much the engine executes when the order changes or is confirmed.

use std::time::Duration;

use kumo_view::{RebaseStrategy, Step, ViewConfig, ViewKind};

use crate::{
    application::{ADD, TAKE},
    check::check_converged,
    world::{FAR, NEAR, World},
};

/// Spills every few thousand entries.
fn create_spilling_config() -> ViewConfig {
    ViewConfig {
        overlay_bytes: 100_000,
        step_entry_count: 1000,
        ..ViewConfig::default()
    }
}

fn generate_operations(count: usize) -> Vec<[u8; 3]> {
    let build_operation = |index: usize| {
        [
            [ADD, ADD, TAKE][index % 3],
            (index % 101) as u8,
            (index % 7) as u8,
        ]
    };
    (0..count).map(build_operation).collect()
}

fn count_applied(world: &World) -> u64 {
    world.handle.get_status().entries_applied
}

#[test]
fn confirming_an_unchanged_tail_executes_nothing() {
    for (config, is_spilled) in [
        (ViewConfig::default(), false),
        (create_spilling_config(), true),
    ] {
        let mut world = World::new(config);
        world.append_operations(2, 0, &generate_operations(6000));
        world.append_operations(4, 0, &generate_operations(6000));
        world.run_until_published();
        assert_eq!(world.handle.get_status().is_spilled, is_spilled);
        while world.confirm_entries(NEAR, 1700) {
            check_converged(&mut world);
        }
        assert_eq!(count_applied(&world), 12_000);
        assert!(!world.handle.get_status().is_spilled);
    }
}

#[test]
fn the_disk_space_of_a_spilled_tail_is_freed_once_it_is_confirmed() {
    let mut world = World::new(create_spilling_config());
    let count_tables = |world: &World| {
        let tables = std::fs::read_dir(world.directory.path().join("overlay/tables"));
        tables.unwrap().count()
    };
    for _ in 0..3 {
        world.append_operations(2, 0, &generate_operations(6000));
        world.run_until_published();
        assert!(world.handle.get_status().is_spilled);
        world.confirm_everything();
        world.run_until_published();
    }
    world.now += Duration::from_secs(10);
    world.run_until_idle();
    // The empty store has one table.
    assert_eq!(count_tables(&world), 1);
}

#[test]
fn a_late_write_executes_only_the_entries_whose_inputs_changed() {
    // One in 101 entries uses the account of the late write.
    for (rebase_strategy, expected_count) in [
        (RebaseStrategy::ChangedInputs, 21),
        (RebaseStrategy::WholeSuffix, 2021),
    ] {
        let mut world = World::new(ViewConfig {
            rebase_strategy,
            ..ViewConfig::default()
        });
        world.append_operations(2, 0, &generate_operations(2020));
        world.run_until_published();
        world.append_operations(3, -1, &[[ADD, 5, 200]]);
        world.deliver_runs(NEAR, 1);
        check_converged(&mut world);
        assert_eq!(count_applied(&world) - 2020, expected_count);
    }
}

#[test]
fn an_endless_stream_of_late_entries_is_still_published() {
    let mut world = World::new(ViewConfig::default());
    world.append_operations(2, 0, &generate_operations(20_000));
    world.run_until_published();
    for timestamp_ms in 0..300 {
        world.append_operations(3, timestamp_ms, &[[ADD, 1, 1]]);
        world.deliver_runs(NEAR, 1);
        world.set_target();
        world.run_until_idle();
        world.now += Duration::from_millis(50);
    }
    assert!(world.read(ViewKind::Latest).length() >= 20_200);
}

#[test]
fn a_restart_keeps_the_spilled_tail() {
    let mut world = World::new(create_spilling_config());
    for timestamp_ms in [0, 5000, 10_000] {
        world.append_operations(2, timestamp_ms, &generate_operations(5000));
        world.append_anchor(NEAR, timestamp_ms);
        world.run_until_published();
        assert!(world.handle.get_status().overlay_bytes <= 100_000);
    }
    world.restart_view(|_| {});
    check_converged(&mut world);
    assert!(count_applied(&world) < 3000);

    world.confirm_entries(NEAR, 4321);
    world.run_until_published();
    world.worker.flush().unwrap();
    world.restart_view(|_| {});
    check_converged(&mut world);
    assert!(count_applied(&world) < 3000);
}

#[test]
fn a_restart_discards_a_spilled_tail_whose_order_changed() {
    let mut world = World::new(create_spilling_config());
    world.append_operations(2, 0, &generate_operations(5000));
    world.run_until_published();
    world.restart_view(|world| {
        world.append_operations(3, -1, &[[ADD, 2, 9]]);
        world.deliver_runs(NEAR, 1);
    });
    check_converged(&mut world);
    assert_eq!(count_applied(&world), 5001);
}

#[test]
fn the_lighter_side_of_a_heal_replays_its_spilled_tail_behind_the_other() {
    let mut world = World::new(create_spilling_config());
    world.apply_cost = Duration::from_millis(1);
    world.append_operations(2, 0, &generate_operations(6000));
    world.append_anchor(NEAR, 6000);
    world.append_operations(3, 0, &generate_operations(9000));
    world.append_anchor(FAR, 9000);
    world.run_until_published();
    world.set_quorum(true);
    while world.confirm_entries(FAR, 1000) {
        world.set_target();
        world.run_until_idle();
    }
    check_converged(&mut world);
    assert!(count_applied(&world) <= 3 * 15_002);
}

/// Confirms the order of `side` in checkpoints of 500 entries, and then sets one target. Returns the confirmed
/// length of each view that is published, with a local write after each.
fn list_published_lengths(world: &mut World, side: usize) -> Vec<u64> {
    while world.confirm_entries(side, 500) {}
    world.set_target();
    let mut lengths = vec![0];
    while lengths.last() != Some(&world.chain().confirmed_length()) {
        if let Step::Idle { deadline } = world.run_step() {
            world.now = deadline.unwrap();
        }
        let length = world.read(ViewKind::Latest).confirmed_length();
        if lengths.last() != Some(&length) {
            lengths.push(length);
            world.write_locally(30_000, &[[ADD, 1, 1]]).unwrap();
        }
    }
    lengths
}

#[test]
fn a_lagging_view_publishes_its_progress_and_executes_nothing_again() {
    let mut world = World::new(create_spilling_config());
    for timestamp_ms in [0, 5000] {
        world.append_operations(2, timestamp_ms, &generate_operations(4999));
        world.append_anchor(NEAR, timestamp_ms);
    }
    world.run_until_published();
    let lengths = list_published_lengths(&mut world, NEAR);
    assert_eq!(lengths, [0, 2000, 4000, 6000, 8000, 10_000]);
    check_converged(&mut world);
    assert_eq!(count_applied(&world), 10_005);
}

#[test]
fn the_lighter_side_of_a_heal_publishes_its_progress() {
    let mut world = World::new(create_spilling_config());
    world.apply_cost = Duration::from_millis(1);
    world.append_operations(2, 0, &generate_operations(3000));
    world.append_anchor(NEAR, 3000);
    world.append_operations(3, 0, &generate_operations(20_000));
    world.append_anchor(FAR, 20_000);
    world.run_until_published();
    world.set_quorum(true);
    let lengths = list_published_lengths(&mut world, FAR);
    let max_step = lengths.windows(2).map(|pair| pair[1] - pair[0]).max();
    assert!(max_step <= Some(3 * 3000 + 2000), "{lengths:?}");
    check_converged(&mut world);
    assert!(count_applied(&world) <= 3 * 23_002);
}

#[test]
fn only_the_receipts_of_anchored_entries_are_slow() {
    let mut world = World::new(ViewConfig::default());
    let confirmed = world.append_operations(2, 0, &generate_operations(1));
    world.confirm_everything();
    let anchored = world.append_operations(2, 1, &generate_operations(1));
    world.append_anchor(NEAR, 2);
    let loose = world.append_operations(2, 3, &generate_operations(1));
    world.run_until_published();
    let (local, _) = world.write_locally(4, &[[ADD, 1, 1]]).unwrap();
    let reader = world.read(ViewKind::Latest);
    let actual = [confirmed, anchored, loose, local].map(|id| reader.is_receipt_slow(id));
    assert_eq!(actual, [false, true, false, false]);
}
