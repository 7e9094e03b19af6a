//! Snapshots whose rows are written on another thread while they download.

use std::sync::mpsc;

use kumo_view::{ConfirmedCapture, SnapshotImport, SnapshotPart, ViewConfig, ViewKind};

use crate::{
    application::ADD,
    check::read_all_rows,
    recovery::CaptureAtIndex,
    world::{NEAR, World},
};

/// Returns a view with one checkpoint that its history lacks, and the snapshot after that checkpoint.
fn prepare_fast_forward() -> (World, ConfirmedCapture) {
    let [mut source, mut world] = [(); 2].map(|()| World::new(ViewConfig::default()));
    let observer = CaptureAtIndex::default();
    source.handle.set_observer(observer.clone());
    source.append_operations(2, 0, &[[ADD, 1, 1], [ADD, 2, 2], [ADD, 3, 3]]);
    source.confirm_everything();
    source.run_until_published();
    (world.worker).set_job_runner(|job| drop(std::thread::spawn(move || job.run())));
    world.graphs[NEAR].reset(source.chain()).unwrap();
    world.history.0.lock().unwrap().first_index = 1;
    world.set_target();
    let capture = observer.1.lock().unwrap().take().unwrap();
    (world, capture)
}

/// Stages each row from `first_index` on as a part, and waits until the job has written it.
fn stage_rows(world: &mut World, capture: &ConfirmedCapture, first_index: usize) {
    let rows = read_all_rows(capture).into_iter().skip(first_index);
    let row_count = rows.len();
    for (index, (key, value)) in rows.enumerate() {
        let (sender, receiver) = mpsc::channel();
        world.handle.stage_snapshot(Some(SnapshotPart {
            checkpoint_count: capture.point.checkpoint_count,
            is_first: index == 0,
            is_last: index + 1 == row_count,
            read_rows: Box::new(move |sink| sink(&key, &value).map(|()| sender.send(()).unwrap())),
        }));
        world.run_until_idle();
        receiver.recv().unwrap();
    }
    assert!(read_all_rows(&world.read(ViewKind::Latest)).is_empty());
}

/// Installs `capture`, and returns whether that read its rows.
fn install_capture(world: &mut World, capture: &ConfirmedCapture) -> bool {
    let (rows, (sender, receiver)) = (read_all_rows(capture), mpsc::channel());
    world.handle.install_snapshot(SnapshotImport {
        point: capture.point,
        read_rows: Box::new(move |sink| {
            sender.send(()).unwrap();
            rows.iter().try_for_each(|(key, value)| sink(key, value))
        }),
        keeps_outcomes: true,
        handle_result: Box::new(Result::unwrap),
    });
    world.run_until_idle();
    let actual = read_all_rows(&world.read(ViewKind::Confirmed));
    assert_eq!(actual, read_all_rows(capture));
    receiver.try_recv().is_ok()
}

#[test]
fn staged_rows_are_hidden_until_the_installation_which_does_not_read_them_again() {
    let (mut world, capture) = prepare_fast_forward();
    stage_rows(&mut world, &capture, 0);
    assert!(!install_capture(&mut world, &capture));
}

#[test]
fn an_installation_reads_every_row_if_the_staged_ones_are_incomplete() {
    let (mut world, capture) = prepare_fast_forward();
    stage_rows(&mut world, &capture, 1);
    assert!(install_capture(&mut world, &capture));
}

#[test]
fn a_cancellation_or_a_flush_ends_the_staging_job() {
    let interruptions: [fn(&mut World); 2] = [
        |world| world.handle.stage_snapshot(None),
        |world| world.worker.flush().unwrap(),
    ];
    for interrupt_staging in interruptions {
        let (mut world, capture) = prepare_fast_forward();
        stage_rows(&mut world, &capture, 0);
        interrupt_staging(&mut world);
        assert!(install_capture(&mut world, &capture));
    }
}
