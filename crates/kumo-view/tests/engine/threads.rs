//! Local writes and reads that race with a worker on its own thread.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use kumo_view::{Step, ViewConfig, ViewKind};

use crate::{
    application::{ADD, MOVE, TAKE},
    check::{check_converged, check_order, check_replay},
    world::{FAR, NEAR, World},
};

/// Stops the worker's thread when the test ends or fails.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn every_view_has_all_local_writes_while_the_worker_reorders() {
    let config = ViewConfig {
        overlay_bytes: 100_000,
        min_deferred_entry_count: 8,
        ..ViewConfig::default()
    };
    let mut world = World::new(config);
    let mut idle_world = World::new(config);
    std::mem::swap(&mut world.worker, &mut idle_world.worker);
    let (handle, is_stopped, mut readers) =
        (world.handle.clone(), AtomicBool::new(false), Vec::new());
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&is_stopped);
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                idle_world.now += Duration::from_millis(50);
                if idle_world.worker.step(idle_world.now) != Step::Busy {
                    handle.wait_for_work(Some(Duration::from_millis(1)));
                }
            }
        });
        for round in 0..300_i64 {
            let account = (round % 5) as u8;
            // Local writes sort before the far side's entries, so adding one to a view is a deep reorder.
            world.append_operations(3, 1_000_000 + round, &[[ADD, account, 2]; 6]);
            world.deliver_runs(NEAR, 1);
            if round % 100 == 99 {
                world.confirm_entries([NEAR, FAR][round as usize / 100 % 2], 200);
            }
            world.set_quorum(round % 50 < 10);
            world.set_target();
            for operation in [
                &[TAKE, account, 3][..],
                &[MOVE, account, 1, 0],
                &[ADD, 0, 1],
            ] {
                let (id, _) = world.write_locally(round, &[operation]).unwrap();
                assert!(
                    world
                        .read(ViewKind::Latest)
                        .get_receipt(id)
                        .unwrap()
                        .is_some()
                );
            }
            readers.extend((round % 30 == 0).then(|| world.read(ViewKind::Latest)));
        }
    });
    for reader in &readers {
        check_order(
            reader,
            &check_replay(reader, &world.history),
            &world.history,
        );
    }
    std::mem::swap(&mut world.worker, &mut idle_world.worker);
    world.now = idle_world.now;
    check_converged(&mut world);
}
