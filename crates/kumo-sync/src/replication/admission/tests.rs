use super::*;
use crate::test_support::{STOLEN, append_run, create_graph, open_log};

const NOW: Duration = Duration::ZERO;
const LINK: LinkId = LinkId(1);

fn create_load(held_count: u64, unsent_count: u64) -> impl Fn() -> Load {
    move || Load {
        held_count,
        unsent_count: Some(unsent_count),
        unapplied_count: 0,
    }
}

/// Describes `entry_count` entries of the only log of the writer with `writer_index`.
fn create_run(writer_index: u8, entry_count: u64) -> RunInfo {
    let mut log = open_log(&create_graph(), STOLEN, writer_index.into());
    let mut run = RunInfo::from(&append_run(&mut log, &[], &[]));
    (run.header.writer, run.end) = (PublicKey([writer_index; 32]), entry_count);
    run
}

fn push_batch(
    queue: &mut AdmissionQueue,
    link: LinkId,
    writer_index: u8,
    byte_count: usize,
) -> bool {
    let (bytes, is_verified) = (vec![0; byte_count].into(), true);
    let message = Deferred::Batch { bytes, is_verified };
    queue.push_message(NOW, link, message, &[&create_run(writer_index, 1024)])
}

fn set_usage(queue: &mut AdmissionQueue, writer_index: u8, usage: u32) {
    (queue.usage_ends).insert(PublicKey([writer_index; 32]), USAGE_DECAY_INTERVAL * usage);
}

#[test]
fn a_backlog_waits_for_the_camps_or_the_interval_and_other_logs_overtake_it() {
    let (mut queue, full) = (AdmissionQueue::default(), create_load(0, WINDOW_ENTRIES));
    let backlog = [create_run(0, 1024)];
    let load = create_load(0, WINDOW_ENTRIES - 1);
    assert_eq!(
        queue.select_admitted_runs(NOW, LINK, &backlog, load),
        [true]
    );
    for _ in 0..2 {
        assert_eq!(
            queue.select_admitted_runs(NOW, LINK, &backlog, &full),
            [false]
        );
        push_batch(&mut queue, LINK, 0, 1);
    }
    let runs = [create_run(0, 1), create_run(1, 1)];
    assert_eq!(
        queue.select_admitted_runs(NOW, LINK, &runs, &full),
        [false, true]
    );

    assert_eq!(queue.pop_message(NOW, &full), None);
    let time = queue.get_deadline(NOW);
    assert!(queue.pop_message(time, &full).is_some());
    assert_eq!(queue.pop_message(time, &full), None);
    assert!(queue.pop_message(time, Load::default).is_some());
    assert_eq!(
        (queue.get_deadline(time), queue.byte_count),
        (Duration::MAX, 0)
    );
}

#[test]
fn entries_that_other_confirmers_have_admitted_use_the_window() {
    let (mut queue, full) = (AdmissionQueue::default(), create_load(WINDOW_ENTRIES, 0));
    push_batch(&mut queue, LINK, 0, 1);
    assert_eq!(queue.pop_message(LOCAL_STALL_INTERVAL, &full), None);
    assert!(queue.pop_message(MAX_ADMISSION_INTERVAL, &full).is_some());
}

#[test]
fn a_lagging_view_delays_a_backlog_on_fast_links() {
    let runs = [create_run(0, 1024)];
    for (unapplied_count, expected) in [(200_000, true), (300_000, false)] {
        let measure_load = || Load {
            unapplied_count,
            ..Load::default()
        };
        let flags = AdmissionQueue::default().select_admitted_runs(NOW, LINK, &runs, measure_load);
        assert_eq!(flags, [expected]);
    }
}

#[test]
fn a_heavy_writer_is_admitted_last_and_cannot_overflow_the_queue() {
    let mut queue = AdmissionQueue::default();
    set_usage(&mut queue, 1, MAX_USAGE);
    set_usage(&mut queue, 2, 8_000);
    assert!(push_batch(&mut queue, LinkId(1), 1, MAX_QUEUED_BYTES / 2));
    assert!(!push_batch(&mut queue, LinkId(1), 1, 1));
    for index in [2, 3] {
        assert!(push_batch(&mut queue, LinkId(index.into()), index, 1));
    }
    let load = create_load(0, WINDOW_ENTRIES / 2);
    let links = std::iter::from_fn(|| queue.pop_message(NOW, &load)).map(|(link, _)| link);
    assert_eq!(Vec::from_iter(links), [LinkId(3), LinkId(2)]);
    assert!(queue.pop_message(NOW, Load::default).is_some());
}

#[test]
fn a_single_write_is_fresh_again_within_seconds_of_its_writers_backlog() {
    let (mut queue, full) = (AdmissionQueue::default(), create_load(WINDOW_ENTRIES, 0));
    let run = append_run(&mut open_log(&create_graph(), STOLEN, 0), &[], &[]);
    (0..MAX_USAGE).for_each(|_| queue.record_stored(NOW, std::slice::from_ref(&run)));
    for (seconds, expected) in [(1, false), (3, true)] {
        let now = Duration::from_secs(seconds);
        assert_eq!(
            queue.select_admitted_runs(now, LINK, &[RunInfo::from(&run)], &full),
            [expected]
        );
    }
}
