//! When the view is written, and what goes on meanwhile.

use std::time::Duration;

use kumo_store::FileSystem;
use kumo_view::{ViewConfig, ViewKind};

use crate::{
    application::ADD,
    check::{check_converged, check_replay},
    world::{NEAR, World},
};

fn create_world() -> World {
    World::new(ViewConfig {
        replay_entry_count: 3000,
        ..ViewConfig::default()
    })
}

/// Applies a checkpoint of 2,000 entries, and runs no job.
fn apply_checkpoint(world: &mut World) {
    let operations: Vec<_> = (0..2000).map(|index| [ADD, index as u8, 1]).collect();
    world.append_operations(2, 0, &operations);
    world.confirm_everything();
    world.set_target();
    while world.worker.step(world.now) == kumo_view::Step::Busy {}
}

#[test]
fn an_idle_view_is_flushed_only_once_it_exceeds_the_replay_budget() {
    let mut world = create_world();
    for expected_count in [0, 2, 2, 4] {
        apply_checkpoint(&mut world);
        world.now += Duration::from_secs(86_400);
        assert_eq!(world.run_until_idle(), None);
        assert_eq!(
            world.handle.get_status().flushed_checkpoint_count,
            expected_count
        );
    }
}

#[test]
fn checkpoints_are_published_while_a_flush_waits_for_the_disk() {
    let mut world = create_world();
    (0..5).for_each(|_| apply_checkpoint(&mut world));
    assert_eq!(world.jobs.lock().unwrap().len(), 1);
    assert_eq!(world.read(ViewKind::Confirmed).length(), 10_000);
    assert_eq!(world.handle.get_status().flushed_checkpoint_count, 0);

    world.run_until_idle();
    assert_eq!(world.handle.get_status().flushed_checkpoint_count, 3);
    check_converged(&mut world);
    world.restart_view(|_| {});
    check_converged(&mut world);
    assert_eq!(world.handle.get_status().entries_applied, 4000);
}

#[test]
fn a_tail_is_published_and_confirmed_while_its_spill_waits_for_the_disk() {
    let mut world = World::new(ViewConfig {
        overlay_bytes: 100_000,
        ..ViewConfig::default()
    });
    let operations: Vec<_> = (0..2000).map(|index| [ADD, index as u8, 1]).collect();
    world.append_operations(2, 0, &operations);
    for confirmed_length in [0, 500] {
        world.set_target();
        while world.worker.step(world.now) == kumo_view::Step::Busy {}
        assert_eq!(world.jobs.lock().unwrap().len(), 1);
        let view = world.read(ViewKind::Latest);
        assert_eq!(
            (view.confirmed_length(), view.length()),
            (confirmed_length, 2000)
        );
        check_replay(&view, &world.history);
        world.confirm_entries(NEAR, 500);
    }
    let count_files = |world: &World| {
        world
            .file_system
            .list_directory("overlay-segments")
            .unwrap()
            .len()
    };
    assert_eq!(count_files(&world), 0);
    world.run_until_idle();
    assert_eq!(count_files(&world), 1);
    check_converged(&mut world);
    assert_eq!(world.handle.get_status().entries_applied, 2000);
}
