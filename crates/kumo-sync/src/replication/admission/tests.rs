use std::cell::RefCell;

use super::{usage::MAX_USAGE, *};
use crate::{
    replication::{Access, Message},
    test_support::{STOLEN, append_run, create_graph, open_log},
};

const NOW: Duration = Duration::ZERO;
const LATER: Duration = Duration::from_secs(3_600);
const LINK: LinkId = LinkId(1);
const CONFIRMER_COUNT: usize = 3;
/// The credit of one confirmer for backlogs, and for fresh writes.
const BACKLOG_SHARE: u64 = DEFAULT_WINDOW_ENTRIES / 3 - FRESH_SHARE;
const FRESH_SHARE: u64 = DEFAULT_WINDOW_ENTRIES / 3 / 16;

/// A queue, and the lengths of the one log that uses its credit.
#[derive(Default)]
struct Fixture {
    queue: AdmissionQueue,
    lengths: RefCell<LogLengths>,
    backlogs: Backlogs,
    unapplied_count: u64,
}

impl Fixture {
    /// Holds `entry_count` admitted entries.
    fn with_intake(entry_count: u64, is_fresh: bool) -> Self {
        let mut fixture = Self::default();
        let log = create_run(9, 1).log;
        (fixture.queue.credit).charge_entries(log, 0..entry_count, entry_count, is_fresh);
        fixture.lengths.replace(LogLengths {
            held: entry_count,
            stored: entry_count,
            ..LogLengths::default()
        });
        fixture
    }

    fn with_load<T>(&mut self, action: impl FnOnce(&mut AdmissionQueue, Load<'_>) -> T) -> T {
        let load = Load {
            confirmer_count: CONFIRMER_COUNT,
            backlogs: self.backlogs,
            unapplied_count: self.unapplied_count,
            get_lengths: &|_| *self.lengths.borrow(),
        };
        action(&mut self.queue, load)
    }

    fn select_runs(&mut self, now: Duration, runs: &[RunInfo]) -> Vec<bool> {
        self.with_load(|queue, load| queue.select_admitted_runs(now, LINK, runs, load))
    }

    fn pop_link(&mut self, now: Duration) -> Option<LinkId> {
        let item = self.with_load(|queue, load| queue.pop_message(now, Some(load)));
        item.map(|(link, _)| link)
    }

    fn push_batch(&mut self, link: LinkId, writer_index: u8, byte_count: usize) -> bool {
        let (bytes, is_verified) = (vec![0; byte_count].into(), true);
        let message = Deferred::Batch { bytes, is_verified };
        (self.queue).push_message(NOW, link, message, &[&create_run(writer_index, 1024)])
    }

    fn add_usage(&mut self, writer_index: u8, usage: u32) {
        (self.queue.usages).add_usage(NOW, PublicKey([writer_index; 32]), usage);
    }
}

/// Describes `entry_count` entries of the only log of the writer with `writer_index`.
fn create_run(writer_index: u8, entry_count: u64) -> RunInfo {
    let mut log = open_log(&create_graph(), STOLEN, writer_index.into());
    let mut run = RunInfo::from(&append_run(&mut log, &[], &[]));
    (run.header.writer, run.end) = (PublicKey([writer_index; 32]), entry_count);
    run
}

#[test]
fn a_backlog_waits_for_credit_and_other_logs_overtake_it() {
    let backlog = [create_run(0, 1024)];
    let mut fixture = Fixture::with_intake(BACKLOG_SHARE - 1, false);
    assert_eq!(fixture.select_runs(NOW, &backlog), [true]);

    let mut fixture = Fixture::with_intake(BACKLOG_SHARE, false);
    assert_eq!(fixture.select_runs(NOW, &backlog), [false]);
    fixture.push_batch(LINK, 0, 1);
    let runs = [create_run(0, 1), create_run(1, 1)];
    assert_eq!(fixture.select_runs(NOW, &runs), [false, true]);

    assert_eq!(fixture.pop_link(NOW), None);
    fixture.lengths.borrow_mut().anchored = 1;
    assert_eq!(fixture.pop_link(NOW), Some(LINK));
    let queue = &fixture.queue;
    assert_eq!(
        (queue.get_deadline(NOW), queue.byte_count),
        (Duration::MAX, 0)
    );
}

#[test]
fn a_share_follows_the_announced_backlogs_within_its_limits() {
    let max_share = DEFAULT_WINDOW_ENTRIES / 3;
    for (own_count, other_count, expected_share) in [
        (1_000, 2_000, DEFAULT_WINDOW_ENTRIES / 6),
        (u64::MAX, 2_000, max_share),
        (1_000, u64::MAX, max_share / 4),
    ] {
        let admits_backlog = |entry_count| {
            let mut fixture = Fixture::with_intake(entry_count, false);
            fixture.backlogs = Backlogs {
                own_count,
                other_count,
            };
            fixture.select_runs(NOW, &[create_run(0, 1024)])[0]
        };
        let limit = expected_share - FRESH_SHARE;
        assert_eq!([limit - 1, limit].map(admits_backlog), [true, false]);
    }
}

#[test]
fn neither_time_nor_a_full_queue_returns_credit() {
    let mut fixture = Fixture::with_intake(BACKLOG_SHARE, false);
    assert!(fixture.push_batch(LINK, 0, MAX_QUEUED_BYTES));
    assert!(!fixture.push_batch(LinkId(2), 1, 1));
    assert_eq!(fixture.pop_link(LATER), None);
}

#[test]
fn staged_and_discarded_entries_use_no_credit_until_they_are_held() {
    let (mut fixture, backlog) = (
        Fixture::with_intake(BACKLOG_SHARE, false),
        [create_run(0, 1024)],
    );
    for (held, stored, expected) in [
        (0, BACKLOG_SHARE, true),
        (BACKLOG_SHARE, BACKLOG_SHARE, false),
        (0, 0, true),
        (BACKLOG_SHARE, BACKLOG_SHARE, true),
    ] {
        fixture.lengths.replace(LogLengths {
            held,
            stored,
            ..LogLengths::default()
        });
        assert_eq!(fixture.select_runs(NOW, &backlog), [expected]);
    }
}

#[test]
fn large_entries_use_credit_by_their_bytes() {
    let mut fixture = Fixture::default();
    fixture.queue.set_window(3 * 1024);
    let mut log = open_log(&create_graph(), STOLEN, 0);
    let run = append_run(&mut log, &[], &[0; 64 << 10]);
    fixture.queue.record_stored(NOW, &[run], true);
    fixture.lengths.replace(LogLengths {
        held: 1,
        stored: 1,
        ..LogLengths::default()
    });
    assert_eq!(fixture.select_runs(NOW, &[create_run(1, 1024)]), [false]);
}

#[test]
fn fresh_writes_beyond_their_credit_use_that_of_backlogs() {
    for (entry_count, expected) in [
        (FRESH_SHARE, true),
        (FRESH_SHARE + BACKLOG_SHARE - 1, true),
        (FRESH_SHARE + BACKLOG_SHARE, false),
    ] {
        let mut fixture = Fixture::with_intake(entry_count, true);
        assert_eq!(fixture.select_runs(NOW, &[create_run(0, 1)]), [expected]);
    }
}

#[test]
fn a_lagging_view_slows_a_backlog_and_does_not_stop_it() {
    let mut fixture = Fixture::default();
    (0..4).for_each(|_| assert!(fixture.push_batch(LINK, 0, 1)));
    fixture.unapplied_count = DEFAULT_WINDOW_ENTRIES / 2 - 1;
    assert_eq!([NOW; 2].map(|now| fixture.pop_link(now)), [Some(LINK); 2]);
    fixture.unapplied_count = DEFAULT_WINDOW_ENTRIES / 2;
    assert_eq!(fixture.pop_link(NOW), None);
    let time = fixture.queue.get_deadline(NOW);
    assert_eq!(time, NOW + 1024 * LAGGING_ENTRY_INTERVAL);
    assert_eq!(
        [time; 2].map(|now| fixture.pop_link(now)),
        [Some(LINK), None]
    );
}

#[test]
fn a_heavy_writer_is_admitted_last_and_cannot_overflow_the_queue() {
    let mut fixture = Fixture::default();
    fixture.add_usage(1, MAX_USAGE);
    fixture.add_usage(2, 8_000);
    assert!(fixture.push_batch(LinkId(1), 1, MAX_QUEUED_BYTES / 2));
    assert!(!fixture.push_batch(LinkId(1), 1, 1));
    for index in [2, 3] {
        assert!(fixture.push_batch(LinkId(index.into()), index, 1));
    }
    let links = std::iter::from_fn(|| fixture.pop_link(NOW));
    assert_eq!(Vec::from_iter(links), [3, 2, 1].map(LinkId));
}

#[test]
fn backlogs_are_admitted_one_after_another_by_size_and_before_a_flood() {
    let mut fixture = Fixture::default();
    fixture.add_usage(0, MAX_USAGE);
    let mut backlog_counts = [2_048, 900_000, 16_000, 64_000];
    for index in [0, 1, 2, 3].repeat(2) {
        assert!(fixture.push_batch(LinkId(index.into()), index, 1));
    }
    let links = std::iter::from_fn(|| {
        (fixture.queue).update_backlogs(|link| backlog_counts[link.0 as usize]);
        let LinkId(index) = fixture.pop_link(NOW)?;
        backlog_counts[index as usize] -= 1024;
        fixture.add_usage(index as u8, 1024);
        Some(index)
    });
    assert_eq!(Vec::from_iter(links), [2, 2, 3, 3, 1, 1, 0, 0]);
}

#[test]
fn a_single_write_is_fresh_again_within_seconds_of_its_writers_backlog() {
    let mut fixture = Fixture::with_intake(BACKLOG_SHARE, false);
    fixture.add_usage(0, MAX_USAGE);
    for (seconds, expected) in [(1, false), (3, true)] {
        let now = Duration::from_secs(seconds);
        assert_eq!(fixture.select_runs(now, &[create_run(0, 1)]), [expected]);
    }
}

#[test]
fn a_link_is_paused_until_half_of_its_waiting_bytes_are_admitted() {
    let (mut fixture, mut peers) = (Fixture::default(), Peers::default());
    let key = PublicKey([0; 32]);
    peers.insert(NOW, LINK, key, LinkKind::Downstream, Access::Member);
    let mut poll_pause = |fixture: &mut Fixture| {
        fixture.queue.update_pauses(&mut peers);
        Message::decode(&peers.poll_transmit()?.bytes).ok()
    };
    let [pause, resumption] =
        [true, false].map(|is_paused| Some(AdmissionMessage::UploadPaused(is_paused).to_message()));
    let pauses = [(); 5].map(|()| {
        fixture.push_batch(LINK, 0, MAX_LINK_BYTES / 4);
        poll_pause(&mut fixture)
    });
    assert_eq!(pauses, [None, None, None, pause, None]);
    let resumptions = [(); 5].map(|()| {
        fixture.pop_link(NOW);
        poll_pause(&mut fixture)
    });
    assert_eq!(resumptions, [None, None, None, resumption, None]);
}

#[test]
fn the_batches_of_a_closed_link_count_as_backlog_unless_the_chain_is_behind() {
    let (mut fixture, mut peers) = (Fixture::default(), Peers::default());
    (0..3).for_each(|_| assert!(fixture.push_batch(LINK, 0, 1)));
    let counts = [false, true].map(|is_behind| {
        peers.set_chain_behind(is_behind);
        fixture.queue.update_pauses(&mut peers);
        fixture.queue.count_closed_entries(|link| link == LINK)
    });
    assert_eq!((counts, fixture.queue.byte_count), ([3 * 1024, 0], 0));
}
