//! Restarts, damaged stores, forks, snapshots and newer rules.

use std::{
    ops::ControlFlow,
    sync::{Arc, Mutex},
    time::Duration,
};

use kumo_chain::{Change, Checkpoint};
use kumo_log::EntryId;
use kumo_view::{
    CheckpointObserver, ConfirmedCapture, Event, Rows, SnapshotImport, ViewConfig, ViewError,
    ViewKind,
};

use crate::{
    application::{ADD, LINK, TAKE},
    check::{check_converged, read_all_rows},
    world::{FAR, LOCAL_MEMBER, NEAR, World, create_keypair},
};

/// Returns a world with 3 flushed checkpoints of 200 entries each. It flushes one more once it is idle.
fn create_flushed_world() -> World {
    let mut world = World::new(ViewConfig {
        replay_entry_count: 24,
        ..ViewConfig::default()
    });
    for amount in 1..=3 {
        let operations: Vec<_> = (0..200).map(|account| [ADD, account, amount]).collect();
        world.append_operations(2, 0, &operations);
        world.confirm_everything();
    }
    world.run_until_published();
    world.worker.flush().unwrap();
    world
}

/// Flips bits in the rows of the largest file of the confirmed store.
fn damage_store(world: &World) {
    let files = std::fs::read_dir(world.directory.path().join("confirmed/tables")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let path = paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 0xff;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_restart_replays_only_the_unflushed_checkpoints() {
    let mut world = create_flushed_world();
    world.append_operations(2, 0, &[[TAKE, 1, 1]]);
    world.confirm_everything();
    world.run_until_published();
    world.restart_view(|_| {});
    assert!(world.handle.read(ViewKind::Latest).is_none());
    check_converged(&mut world);
    assert_eq!(world.handle.get_status().entries_applied, 1);
}

#[test]
fn an_idle_view_keeps_no_table_that_compaction_replaced() {
    let mut world = create_flushed_world();
    let operations: Vec<_> = (0..200).map(|account| [ADD, account, 1]).collect();
    world.append_operations(2, 0, &operations);
    world.confirm_everything();
    world.run_until_published();
    while let Some(deadline) = world.run_until_idle() {
        world.now = deadline;
    }
    let tables = std::fs::read_dir(world.directory.path().join("confirmed/tables"));
    assert_eq!(tables.unwrap().count(), 1);
}

#[test]
fn a_flush_waits_for_the_history_to_be_durable() {
    let mut world = create_flushed_world();
    world.append_operations(2, 0, &[[TAKE, 1, 1]]);
    world.confirm_everything();
    world.history.0.lock().unwrap().unsynced_count = 1;
    world.run_until_published();
    for (unsynced_count, expected_count) in [(1, 3), (0, 4)] {
        world.history.0.lock().unwrap().unsynced_count = unsynced_count;
        world.now += Duration::from_secs(1000);
        world.run_until_idle();
        assert_eq!(
            world.handle.get_status().flushed_checkpoint_count,
            expected_count
        );
    }
}

#[test]
fn a_store_that_is_ahead_of_the_history_is_rebuilt() {
    let mut world = create_flushed_world();
    world.restart_view(|world| {
        let mut history = world.history.0.lock().unwrap();
        history.checkpoints.pop();
        history.chains.pop();
        world.graphs[NEAR] = kumo_order::Graph::new(&history.chains[2]);
    });
    check_converged(&mut world);
    assert_eq!(world.read(ViewKind::Latest).length(), 400);
}

#[test]
fn a_read_that_finds_damage_fails_and_causes_a_rebuild() {
    let mut world = create_flushed_world();
    let operations: Vec<_> = (0..=255).map(|link| [LINK, link, 0, 200]).collect();
    world.append_operations(2, 0, &operations);
    world.confirm_everything();
    world.run_until_published();
    world.worker.flush().unwrap();
    world.restart_view(|world| damage_store(world));
    world.run_until_published();
    let result =
        world
            .read(ViewKind::Latest)
            .scan(&[], None, &mut |_, _| ControlFlow::Continue(()));
    assert!(matches!(result, Err(ViewError::Store(_))));
    check_converged(&mut world);
}

#[test]
fn the_worker_rebuilds_a_store_in_which_it_finds_damage() {
    let mut world = create_flushed_world();
    world.restart_view(|world| damage_store(world));
    world.append_operations(2, 0, &[[TAKE, 1, 1]]);
    world.set_target();
    world.now = world.run_until_idle().unwrap();
    assert!(world.handle.get_status().last_error.is_some());
    check_converged(&mut world);
}

#[test]
fn a_full_disk_keeps_the_tail_in_memory() {
    let overlay_bytes = 2000;
    let mut world = World::new(ViewConfig {
        overlay_bytes,
        ..ViewConfig::default()
    });
    world.file_system.set_free_bytes(Some(0));
    world.append_operations(2, 0, &[[ADD, 1, 1]; 500]);
    world.set_target();
    world.now = world.run_until_idle().unwrap();
    check_converged(&mut world);
    assert!(!world.handle.get_status().is_spilled);
}

#[test]
fn a_confirmed_branch_replaces_an_executed_one_with_the_same_id() {
    let mut world = World::new(ViewConfig::default());
    world.writers[3] = world.writers[2].clone();
    let id = world.append_operations(2, 0, &[[ADD, 1, 5]]);
    assert_eq!(world.append_operations(3, 0, &[[ADD, 2, 7]]), id);
    world.run_until_published();
    assert!(world.confirm_entries(FAR, 1));
    check_converged(&mut world);
    assert_eq!(
        read_all_rows(&world.read(ViewKind::Latest))
            .into_keys()
            .collect::<Vec<_>>(),
        [[b'a', 2]]
    );
}

#[test]
fn newer_rules_stop_applying_and_writing() {
    let mut world = create_flushed_world();
    world.append_changes(NEAR, &[Change::SetRulesVersion(4)]);
    world.confirm_everything();
    world.append_operations(2, 0, &[[ADD, 1, 1]]);
    world.confirm_everything();
    world.append_operations(2, 0, &[[ADD, 1, 1]]);
    for _ in 0..2 {
        world.run_until_published();
        assert_eq!(world.handle.get_status().unsupported_rules_version, Some(4));
        assert_eq!(world.read(ViewKind::Latest).length(), 601);
        assert!(world.write_locally(0, &[[ADD, 1, 1]]).is_none());
        world.worker.flush().unwrap();
        world.restart_view(|_| {});
    }
}

#[derive(Clone, Default)]
pub struct CaptureAtIndex(pub u64, pub Arc<Mutex<Option<ConfirmedCapture>>>);

impl CheckpointObserver for CaptureAtIndex {
    fn is_capture_due(&self, checkpoint: &Checkpoint, _: u64, _: u64) -> bool {
        checkpoint.index == self.0
    }

    fn handle_capture(&self, capture: ConfirmedCapture) {
        *self.1.lock().unwrap() = Some(capture);
    }
}

/// Installs `capture` without its first `skipped_count` rows, and returns the result.
fn install_capture(
    world: &mut World,
    capture: &ConfirmedCapture,
    skipped_count: usize,
) -> Result<(), ViewError> {
    let (rows, (sender, receiver)) = (read_all_rows(capture), std::sync::mpsc::channel());
    world.handle.install_snapshot(SnapshotImport {
        point: capture.point,
        read_rows: Box::new(move |sink| {
            rows.iter()
                .skip(skipped_count)
                .try_for_each(|(key, value)| sink(key, value))
        }),
        keeps_outcomes: true,
        handle_result: Box::new(move |result| sender.send(result).unwrap()),
    });
    world.run_until_idle();
    receiver.try_recv().unwrap()
}

#[test]
fn a_fast_forward_is_published_at_once_with_the_earlier_tail_and_without_new_backlogs() {
    let (mut source, mut world) = (
        World::new(ViewConfig::default()),
        World::new(ViewConfig::default()),
    );
    let observer = CaptureAtIndex(0, Arc::default());
    source.handle.set_observer(observer.clone());
    source.append_operations(3, 0, &[[ADD, 1, 1]; 10]);
    source.confirm_entries(crate::world::FAR, 10);
    source.run_until_published();
    let capture = observer.1.lock().unwrap().take().unwrap();

    world.append_operations(2, 0, &[[ADD, 2, 1]; 2000]);
    world.run_until_published();
    world.set_quorum(true);
    world.append_operations(4, 0, &[[ADD, 3, 1]; 3000]);
    world.graphs[NEAR].reset(source.chain()).unwrap();
    world.history.0.lock().unwrap().first_index = 1;
    world.set_target();
    world.run_until_idle();
    assert!(world.handle.get_status().needs_snapshot);
    install_capture(&mut world, &capture, 0).unwrap();
    let view = world.read(ViewKind::Latest);
    assert_eq!((view.confirmed_length(), view.length()), (10, 2010));

    world.set_quorum(false);
    world.run_until_idle();
    assert_eq!(world.read(ViewKind::Latest).length(), 5010);
}

#[test]
fn a_fast_forward_reports_that_every_unconfirmed_entry_may_have_changed() {
    let default_bytes = ViewConfig::default().overlay_bytes;
    // The tail is spilled, has no undo records, or was discarded for a checkpoint that is not published.
    for (overlay_bytes, has_quorum, is_discarded) in [
        (4000, false, false),
        (default_bytes, true, false),
        (default_bytes, false, true),
    ] {
        let config = ViewConfig {
            overlay_bytes,
            step_entry_count: 100,
            min_deferred_entry_count: 10,
            ..ViewConfig::default()
        };
        let (mut source, mut world) = (World::new(config), World::new(config));
        let observer = CaptureAtIndex(1, Arc::default());
        source.handle.set_observer(observer.clone());
        let confirm_remote_entries = |world: &mut World| {
            world.append_operations(3, 0, &[[ADD, 1, 1]; 5]);
            world.confirm_entries(FAR, 5);
        };
        confirm_remote_entries(&mut source);
        confirm_remote_entries(&mut source);
        source.run_until_published();
        let capture = observer.1.lock().unwrap().take().unwrap();

        world.append_operations(2, 0, &[[ADD, 2, 1]; 2000]);
        world.set_quorum(has_quorum);
        world.handle.set_backlog_filter(None);
        world.now += Duration::from_secs(1);
        world.set_target();
        while world.read(ViewKind::Latest).length() < 2000 {
            world.now = world.run_until_idle().unwrap_or(world.now);
        }
        let sequence = world.handle.next_event_sequence();
        if is_discarded {
            world.set_quorum(true);
            confirm_remote_entries(&mut world);
            world.set_target();
            while world.handle.get_status().applied_checkpoint_count == 0 {
                world.run_step();
            }
            assert_eq!(world.read(ViewKind::Latest).confirmed_length(), 0);
        }
        world.graphs[NEAR].reset(source.chain()).unwrap();
        world.history.0.lock().unwrap().first_index = 2;
        world.set_target();
        install_capture(&mut world, &capture, 0).unwrap();
        world.run_until_published();
        assert_eq!(
            world.handle.read_events(sequence, 1).events,
            [Event::Reordered {
                position: 0,
                are_changes_listed: false
            }],
            "overlay_bytes {overlay_bytes}, has_quorum {has_quorum}, is_discarded {is_discarded}"
        );
    }
}

#[test]
fn a_snapshot_replaces_pruned_history() {
    let mut source = World::new(ViewConfig::default());
    let observer = CaptureAtIndex(1, Arc::default());
    source.handle.set_observer(observer.clone());
    let mut world = World::new(ViewConfig::default());
    let (id, _) = world.write_locally(9, &[[ADD, 7, 7]]).unwrap();
    source.write_locally(9, &[[ADD, 7, 7]]).unwrap();
    for world in [&mut source, &mut world] {
        for amount in 1..=3 {
            world.append_operations(2, 0, &[[ADD, amount, amount], [TAKE, 7, 3]]);
            world.confirm_everything();
        }
    }
    source.run_until_published();
    let capture = observer.1.lock().unwrap().take().unwrap();
    assert_eq!(
        (capture.point.checkpoint_count, capture.point.digest.length),
        (2, 5)
    );

    world.history.0.lock().unwrap().first_index = 2;
    world.run_until_published();
    assert!(world.handle.get_status().needs_snapshot);
    assert!(matches!(
        install_capture(&mut world, &capture, 1),
        Err(ViewError::SnapshotMismatch { .. })
    ));
    assert_eq!(world.read(ViewKind::Latest).length(), 1);
    install_capture(&mut world, &capture, 0).unwrap();
    let (expected, actual) = (source.read(ViewKind::Latest), world.read(ViewKind::Latest));
    assert_eq!(
        (actual.digest(), read_all_rows(&actual)),
        (expected.digest(), read_all_rows(&expected))
    );
    assert!(matches!(actual.get_receipt(id), Err(ViewError::Pruned(_))));
    assert!(matches!(
        actual.read_history(0, 1),
        Err(ViewError::Pruned(_))
    ));

    world
        .handle
        .import_outcomes(id, expected.read_outcomes(id.log, 0..1).unwrap());
    let generation = world.handle.get_store_generation();
    world
        .handle
        .prune_outcomes(u64::MAX, create_keypair(LOCAL_MEMBER).public_key());
    world.run_until_idle();
    // A node that became a confirmer meanwhile must look for missing outcomes again.
    assert!(world.handle.get_store_generation() > generation);
    let (actual, log) = (world.read(ViewKind::Latest), world.writers[2].head().log);
    assert_eq!(
        actual.get_receipt(id).unwrap(),
        expected.get_receipt(id).unwrap()
    );
    assert!(matches!(
        actual.get_receipt(EntryId { log, index: 5 }),
        Err(ViewError::Pruned(_))
    ));
}
