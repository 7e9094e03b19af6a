use std::time::Duration;

use kumo_log::PublicKey;

use super::*;
use crate::{
    replication::{Access, Peers},
    topology::{LinkId, LinkKind},
};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Backoff = Backoff::new(SECOND, Duration::from_secs(5));
const SILENT: LinkId = LinkId(1);
const REMOTE: LinkId = LinkId(2);
const LOCAL: LinkId = LinkId(3);

fn create_peers() -> Peers {
    let mut peers = Peers::default();
    for (link, round_trip_ms) in [(SILENT, 1), (REMOTE, 600), (LOCAL, 3)] {
        let (key, kind) = (PublicKey([link.0 as u8; 32]), LinkKind::Lateral);
        peers.insert(Duration::ZERO, link, key, kind, Access::Member);
        peers.handle_round_trip(link, Duration::from_millis(round_trip_ms));
    }
    peers.set_silent(SILENT, true);
    peers
}

#[test]
fn the_delay_doubles_up_to_its_limit() {
    let delays = [0, 1, 2, 3, 32, u32::MAX].map(|count| TIMEOUT.compute_delay(count).as_secs());
    assert_eq!(delays, [1, 2, 4, 5, 5, 5]);
}

#[test]
fn the_deadline_follows_progress_and_failures_and_a_closed_link() {
    let (mut peers, mut tracker) = (create_peers(), RequestTracker::default());
    assert_eq!((tracker.fail_request(), tracker.failure_count()), (None, 0));
    tracker.start_request(10 * SECOND, LOCAL);
    assert_eq!(tracker.get_deadline(&peers, TIMEOUT), Some(11 * SECOND));
    assert_eq!(tracker.fail_request(), Some(LOCAL));
    assert_eq!(tracker.get_deadline(&peers, TIMEOUT), None);
    tracker.start_request(11 * SECOND, REMOTE);
    tracker.record_progress(12 * SECOND);
    assert_eq!(tracker.get_deadline(&peers, TIMEOUT), Some(14 * SECOND));
    peers.remove(REMOTE);
    assert_eq!(tracker.get_deadline(&peers, TIMEOUT), Some(Duration::ZERO));
}

#[test]
fn failures_rotate_through_every_source_and_a_success_keeps_its_source() {
    let selector = SourceSelector::new(&create_peers(), [SILENT, REMOTE, LOCAL, LinkId(9)]);
    let mut tracker = RequestTracker::default();
    for (expected, succeeds) in [
        (LOCAL, false),
        (REMOTE, true),
        (REMOTE, false),
        (SILENT, true),
        (LOCAL, true),
    ] {
        assert_eq!(selector.select_next(&tracker), Some(expected));
        tracker.start_request(Duration::ZERO, expected);
        if succeeds {
            tracker.complete_request();
        } else {
            tracker.fail_request();
        }
    }
}

#[test]
fn silence_outranks_the_priority_which_outranks_the_round_trip() {
    let select_best = |priorities: [u8; 3]| {
        let links = [SILENT, REMOTE, LOCAL].into_iter().zip(priorities);
        SourceSelector::with_priorities(&create_peers(), links).select_best(|link| link)
    };
    assert_eq!(select_best([0, 1, 1]), Some(LOCAL));
    assert_eq!(select_best([0, 1, 2]), Some(REMOTE));
}

#[test]
fn bytes_of_an_incomplete_message_postpone_the_deadline_within_a_limit() {
    let (mut peers, mut tracker) = (create_peers(), RequestTracker::default());
    tracker.start_request(Duration::ZERO, REMOTE);
    for (link, seconds, expected_seconds) in
        [(LOCAL, 50, 1), (REMOTE, 100, 101), (REMOTE, 9000, 601)]
    {
        peers.record_bulk_progress(seconds * SECOND, link);
        assert_eq!(
            tracker.get_deadline(&peers, TIMEOUT),
            Some(expected_seconds * SECOND)
        );
    }
}
