use std::sync::Arc;

use super::{Delivery::*, *};
use crate::{
    replication::{Access, Peers},
    snapshot::tests::create_snapshot,
    topology::{LinkId, LinkKind},
};

/// The round trip in milliseconds, and the bytes per second if they are measured.
type Link = (u64, Option<u64>);

const FIELD: Link = (600, Some(250_000));
const BGAN: Link = (1_100, Some(32_000));
const STARLINK: Link = (40, Some(12_500_000));
const PACK_BYTES_PER_ENTRY: u64 = 14;

/// A chain with one entry per checkpoint, and a subscriber whose base is at 0. Snapshots have 4 MB.
#[derive(Clone, Copy, Default)]
struct Case {
    subscriber_length: u64,
    stored_entry_count: u64,
    snapshot_length: u64,
    confirmed_length: u64,
    backlog_count: u64,
    entry_rate: u64,
}

const MERGE_START: Case = Case {
    subscriber_length: 30_000,
    stored_entry_count: 64_000,
    snapshot_length: 0,
    confirmed_length: 100_000,
    backlog_count: 9_300_000,
    entry_rate: 300_000,
};
const MERGE_MIDDLE: Case = Case {
    snapshot_length: 4_194_304,
    confirmed_length: 4_400_000,
    backlog_count: 5_000_000,
    ..MERGE_START
};
const MERGE_END: Case = Case {
    confirmed_length: 9_400_000,
    backlog_count: 0,
    ..MERGE_MIDDLE
};

fn create_estimate((round_trip_ms, rate): Link) -> LinkEstimate {
    let (mut peers, link, key) = (Peers::default(), LinkId(0), kumo_log::PublicKey([0; 32]));
    peers.insert(
        Duration::ZERO,
        link,
        key,
        LinkKind::Downstream,
        Access::Member,
    );
    peers.handle_round_trip(link, Duration::from_millis(round_trip_ms));
    if let Some(rate) = rate {
        peers.handle_delivery_rate(link, rate);
    }
    peers.get(link).unwrap().estimate
}

impl Case {
    fn select_delivery(self, link: Link) -> Option<Delivery> {
        self.select_delivery_after(link, 0)
    }

    fn select_delivery_after(self, link: Link, lag_seconds: u64) -> Option<Delivery> {
        let mut snapshot = create_snapshot(self.snapshot_length);
        let mut base = create_snapshot(0);
        Arc::make_mut(&mut snapshot).byte_count = 4_000_000;
        Arc::make_mut(&mut base).byte_count = 4_000_000;
        let planner = DeliveryPlanner {
            now: Duration::from_secs(lag_seconds),
            forecast: &Forecast {
                checkpoint_count: self.confirmed_length,
                confirmed_length: self.confirmed_length,
                backlog_count: self.backlog_count,
                entry_rate: self.entry_rate as f64,
                byte_rate: (self.entry_rate * PACK_BYTES_PER_ENTRY) as f64,
                snapshot_interval: 65_536,
            },
            snapshot: Some(&snapshot),
            margin_bytes: 512 << 10,
            estimate_bytes: |range: Range<u64>| {
                Some((range.end - range.start) * PACK_BYTES_PER_ENTRY)
            },
        };
        let subscriber = SubscriberState {
            estimate: create_estimate(link),
            checkpoint_count: self.subscriber_length,
            base: Some(&base),
            stored_entry_count: self.stored_entry_count,
        };
        planner.select_delivery(&subscriber, &mut Lag::new(Duration::ZERO))
    }
}

#[test]
fn only_links_that_are_slower_than_the_merge_get_none_of_its_entries() {
    let links = [FIELD, BGAN, (600, None), STARLINK, (40, None), (1, None)];
    let expected = [
        Some(Withheld),
        Some(Withheld),
        Some(Withheld),
        None,
        None,
        None,
    ];
    assert_eq!(
        links.map(|link| MERGE_START.select_delivery(link)),
        expected
    );
}

#[test]
fn a_camp_takes_only_the_last_snapshot_of_a_merge_that_rewrites_its_rows() {
    let certified = Case {
        snapshot_length: 9_371_648,
        ..MERGE_END
    };
    let paused = Case {
        snapshot_length: 4_390_912,
        entry_rate: 150_000,
        ..MERGE_MIDDLE
    };
    for link in [FIELD, BGAN] {
        let actual =
            [MERGE_MIDDLE, paused, MERGE_END, certified].map(|case| case.select_delivery(link));
        assert_eq!(actual, [Withheld, Withheld, Withheld, Snapshot].map(Some));
    }
}

#[test]
fn a_camp_takes_a_snapshot_once_it_can_follow_the_rest_of_the_backlog() {
    let last_upload = Case {
        snapshot_length: 9_043_968,
        confirmed_length: 9_060_000,
        backlog_count: 340_000,
        entry_rate: 28_000,
        ..MERGE_START
    };
    assert_eq!(last_upload.select_delivery(FIELD), Some(Snapshot));
    assert_eq!(last_upload.select_delivery(BGAN), Some(Withheld));
}

#[test]
fn camps_keep_up_with_up_to_three_trucks() {
    for (backlog_count, entry_rate) in [(220_000, 10_000), (700_000, 30_000)] {
        let case = Case {
            confirmed_length: 20_000,
            backlog_count,
            entry_rate,
            ..Case::default()
        };
        assert_eq!(case.select_delivery(FIELD), None, "entry_rate {entry_rate}");
    }
}

#[test]
fn the_entries_that_a_camp_has_uploaded_are_no_lag() {
    for (stored_entry_count, expected) in [(0, Some(Withheld)), (2_000_000, None)] {
        let case = Case {
            stored_entry_count,
            confirmed_length: 1_000_000,
            backlog_count: 1_000_000,
            entry_rate: 100_000,
            ..Case::default()
        };
        assert_eq!(case.select_delivery(FIELD), expected);
    }
}

#[test]
fn no_announced_backlog_withholds_checkpoints_for_more_than_a_minute() {
    for (snapshot_length, expected) in [(4_194_304, Snapshot), (0, Entries)] {
        let case = Case {
            snapshot_length,
            backlog_count: 1 << 30,
            ..MERGE_MIDDLE
        };
        let actual = [59, 60].map(|seconds| case.select_delivery_after(FIELD, seconds));
        assert_eq!(actual, [Some(Withheld), Some(expected)]);
    }
}
