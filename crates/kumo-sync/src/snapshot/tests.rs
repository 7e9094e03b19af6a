use std::{collections::BTreeSet, time::Duration};

use kumo_chain::Manifest;
use kumo_log::{Hash, PublicKey};

use super::*;
use crate::{
    replication::{Access, Status, Subscriptions},
    topology::LinkKind,
};

const HUB: LinkId = LinkId(1);
const DEVICE: LinkId = LinkId(2);
const LIMITS: ReplayLimits = ReplayLimits {
    margin_bytes: 10,
    streaming_margin_bytes: 1000,
};
/// The size of every snapshot, in which each checkpoint counts as one byte.
const SNAPSHOT_BYTES: u64 = 100;

pub(super) fn create_snapshot(checkpoint_count: u64) -> SharedSnapshot {
    let manifest = Manifest {
        checkpoint_count,
        confirmed_length: checkpoint_count,
        epoch: 0,
        view_metadata: Vec::new(),
        row_count: 0,
        state_chunks: vec![Hash::compute("state", &[&checkpoint_count.to_le_bytes()])],
        row_chunks: vec![Hash([1; 32]), Hash([2; 32])],
    };
    Arc::new(CertifiedSnapshot {
        manifest,
        signatures: Vec::new(),
        epoch_proofs: Vec::new(),
        byte_count: SNAPSHOT_BYTES,
    })
}

fn add_peer(peers: &mut Peers, link: LinkId, kind: LinkKind, checkpoints: std::ops::Range<u64>) {
    peers.insert(
        Duration::ZERO,
        link,
        PublicKey([link.0 as u8; 32]),
        kind,
        Access::Member,
    );
    let status = Status {
        first_checkpoint_index: checkpoints.start,
        checkpoint_count: checkpoints.end,
        ..Status::default()
    };
    peers.handle_status(link, status);
}

fn take_messages(peers: &mut Peers) -> Vec<(LinkId, SnapshotMessage)> {
    let transmits = std::iter::from_fn(|| peers.poll_transmit());
    let decode = |transmit: crate::replication::Transmit| match Message::decode(&transmit.bytes) {
        Ok(Message::Snapshot(message)) => (transmit.link, message),
        other => panic!("unexpected message {other:?}"),
    };
    transmits.map(decode).collect()
}

fn build_request(_: LinkId, _: u64, hashes: Vec<Hash>) -> SnapshotMessage {
    SnapshotMessage::ChunkRequest(hashes)
}

/// A node with one subscribed device.
#[derive(Default)]
struct Supplier {
    peers: Peers,
    subscriptions: Subscriptions,
    uploads: Uploads,
    bases: Bases,
}

impl Supplier {
    fn set_device_count(&mut self, checkpoint_count: u64) {
        add_peer(
            &mut self.peers,
            DEVICE,
            LinkKind::Downstream,
            0..checkpoint_count,
        );
        self.subscriptions
            .handle_subscribe(&mut self.peers, DEVICE, checkpoint_count, true);
    }

    /// Returns the checkpoint count and supply of each offer that results from having `snapshot`.
    fn offer(&mut self, snapshot: &SharedSnapshot) -> Vec<(u64, Supply)> {
        let inventory = Inventory {
            step_links: None,
            newest: Some(snapshot),
            available: Some(snapshot),
            fast_forward_target: None,
            bases: Some(&self.bases),
            forecast: None,
        };
        let estimate_bytes = |indexes: std::ops::Range<u64>| Some(indexes.end - indexes.start);
        self.uploads.advance(
            Duration::ZERO,
            &mut self.peers,
            (&self.subscriptions, |_| StoredEntries::default()),
            inventory,
            LIMITS,
            estimate_bytes,
        );
        let describe = |(_, message)| match message {
            SnapshotMessage::Offer { snapshot, supply } => {
                (snapshot.manifest.checkpoint_count, supply)
            }
            other => panic!("unexpected message {other:?}"),
        };
        take_messages(&mut self.peers)
            .into_iter()
            .map(describe)
            .collect()
    }
}

#[test]
fn a_snapshot_is_recommended_only_if_replay_is_larger_by_the_margin() {
    for (checkpoint_count, supply) in [(110, Supply::Available), (111, Supply::Recommended)] {
        let (mut supplier, snapshot) = (Supplier::default(), create_snapshot(checkpoint_count));
        supplier.set_device_count(0);
        assert_eq!(supplier.offer(&snapshot), [(checkpoint_count, supply)]);
        assert_eq!(
            supplier.uploads.is_replay_paused(DEVICE),
            supply == Supply::Recommended
        );
        assert_eq!(supplier.offer(&snapshot), []);
    }
}

#[test]
fn devices_with_a_base_get_a_snapshot_for_a_shorter_replay_while_encodings_are_available() {
    for (checkpoint_count, base_count, expected_count) in
        [(32, 1, 0), (33, 1, 10), (33, 10, MAX_ROW_ENCODING_COUNT)]
    {
        let mut supplier = Supplier::default();
        for index in 0..10 {
            add_peer(
                &mut supplier.peers,
                LinkId(index),
                LinkKind::Downstream,
                0..10,
            );
            report_base(&mut supplier.bases, index as u8, 10 - index % base_count);
        }
        let bases = Vec::from_iter((1..=10).map(create_snapshot));
        supplier.bases.select_retained(bases.iter(), |_| true);
        let snapshot = create_snapshot(checkpoint_count);
        let mut offers = supplier.offer(&snapshot);
        offers.retain(|(_, supply)| *supply == Supply::Recommended);
        assert_eq!(offers.len(), expected_count);
        assert_eq!(supplier.offer(&snapshot), []);
    }
}

#[test]
fn a_peer_that_fast_forwards_keeps_its_snapshot_and_then_replays() {
    let (mut supplier, newer) = (Supplier::default(), create_snapshot(1000));
    supplier.set_device_count(0);
    assert_eq!(
        supplier.offer(&create_snapshot(500)),
        [(500, Supply::Recommended)]
    );
    assert_eq!(supplier.offer(&newer), [(1000, Supply::Unavailable)]);
    assert_eq!(supplier.uploads.iter_leases().count(), 1);
    supplier.set_device_count(500);
    assert_eq!(supplier.offer(&newer), [(1000, Supply::Available)]);
    assert_eq!(supplier.uploads.iter_leases().count(), 0);
    assert_eq!(
        supplier.offer(&create_snapshot(5000)),
        [(5000, Supply::Recommended)]
    );
}

#[test]
fn a_requested_chunk_is_sent_once_it_is_stored_or_refused_if_it_never_will_be() {
    let mut supplier = Supplier::default();
    supplier.set_device_count(0);
    let Supplier { peers, uploads, .. } = &mut supplier;
    uploads.handle_request(Duration::ZERO, DEVICE, vec![Hash([1; 32]), Hash([2; 32])]);
    let stored = BTreeSet::from([Hash([2; 32])]);
    assert_eq!(
        uploads.poll_chunk(peers, &stored),
        Some((DEVICE, Hash([2; 32])))
    );
    assert_eq!(uploads.poll_chunk(peers, &stored), None);
    uploads.refuse_requests(peers, |_| true);
    assert!(uploads.has_unstored_request(&stored));
    uploads.refuse_requests(peers, |_| false);
    assert_eq!(
        take_messages(peers),
        [(DEVICE, SnapshotMessage::ChunksRefused)]
    );
}

#[test]
fn a_row_request_gets_no_plain_chunk_while_its_snapshot_is_being_built() {
    let (mut supplier, snapshot) = (Supplier::default(), create_snapshot(500));
    supplier.set_device_count(0);
    let Supplier { peers, uploads, .. } = &mut supplier;
    let hashes = Vec::from_iter(snapshot.manifest.iter_chunks().copied());
    uploads.handle_request(Duration::ZERO, DEVICE, hashes.clone());
    let stream = PendingRowStream {
        request: RowRequest {
            stream_id: 1,
            checkpoint_count: 500,
            base_count: 0,
            hashes: hashes.clone(),
            partial_chunk: None,
        },
        snapshot,
        base: None,
    };
    uploads.defer_row_stream(DEVICE, stream);
    let stored = BTreeSet::from([hashes[0]]);
    assert!(uploads.has_unstored_request(&stored));
    assert!(uploads.take_row_streams(|_| false).is_empty());
    assert_eq!(uploads.poll_chunk(peers, &stored), None);
    assert_eq!(uploads.take_row_streams(|_| true).len(), 1);
    assert_eq!(
        uploads.poll_chunk(peers, &stored),
        Some((DEVICE, hashes[0]))
    );
}

#[test]
fn a_recommendation_is_followed_only_if_no_peer_replays() {
    let (mut peers, mut downloads, snapshot) =
        (Peers::default(), Downloads::default(), create_snapshot(500));
    add_peer(&mut peers, HUB, LinkKind::Upstream, 0..500);
    add_peer(&mut peers, DEVICE, LinkKind::Lateral, 500..500);
    downloads.handle_offer(
        DEVICE,
        snapshot.clone(),
        Supply::Recommended,
        Duration::ZERO,
    );
    let (recommended, deadline) = downloads.select_fast_forward(Duration::ZERO, &peers, 490);
    assert_eq!(recommended, None);
    assert_eq!(downloads.select_fast_forward(deadline, &peers, 491).0, None);
    assert_eq!(
        downloads.select_fast_forward(deadline * 2, &peers, 491).0,
        Some(snapshot)
    );
}

#[test]
fn missing_chunks_come_from_a_device_and_after_its_refusal_from_a_hub() {
    let (mut peers, mut downloads, snapshot) =
        (Peers::default(), Downloads::default(), create_snapshot(500));
    for (link, kind) in [(HUB, LinkKind::Upstream), (DEVICE, LinkKind::Lateral)] {
        add_peer(&mut peers, link, kind, 0..500);
        downloads.handle_offer(link, snapshot.clone(), Supply::Recommended, Duration::ZERO);
    }
    let state_chunk = snapshot.manifest.state_chunks[0];
    downloads.start(snapshot, &BTreeSet::from([state_chunk]));
    downloads.advance(
        Duration::ZERO,
        &mut peers,
        |link| link == HUB,
        build_request,
    );
    let request = |bytes: &[u8]| {
        SnapshotMessage::ChunkRequest(bytes.iter().map(|byte| Hash([*byte; 32])).collect())
    };
    assert_eq!(take_messages(&mut peers), [(DEVICE, request(&[1, 2]))]);
    downloads.record_chunk(Duration::ZERO, &Hash([1; 32]));
    downloads.handle_refusal(Duration::ZERO, DEVICE);
    downloads.advance(
        Duration::ZERO,
        &mut peers,
        |link| link == HUB,
        build_request,
    );
    assert_eq!(take_messages(&mut peers), [(HUB, request(&[2]))]);
}

#[test]
fn chunks_are_not_awaited_from_a_lateral_peer_that_downloads_them_itself() {
    let (mut peers, mut downloads, snapshot) =
        (Peers::default(), Downloads::default(), create_snapshot(500));
    add_peer(&mut peers, DEVICE, LinkKind::Lateral, 0..0);
    downloads.handle_offer(DEVICE, snapshot.clone(), Supply::Forwarded, Duration::ZERO);
    downloads.start(snapshot, &BTreeSet::new());
    downloads.advance(Duration::ZERO, &mut peers, |_| false, build_request);
    assert_eq!(
        (take_messages(&mut peers), downloads.target()),
        (Vec::new(), None)
    );
}

/// One hub per connection, each with a newer snapshot and all earlier ones replaced, and one chunk per
/// connection. Returns the checkpoint count of the snapshot that is completed within 10 connections.
fn download_over_dropping_links(retains_replaced: bool) -> Option<u64> {
    let create_distinct_snapshot = |checkpoint_count: u64| {
        let mut snapshot = CertifiedSnapshot::clone(&create_snapshot(checkpoint_count));
        let compute_hash = |name| Hash::compute(name, &[&checkpoint_count.to_le_bytes()]);
        snapshot.manifest.row_chunks = ["first", "second"].map(compute_hash).into();
        Arc::new(snapshot)
    };
    let snapshots: Vec<_> = (500..510).map(create_distinct_snapshot).collect();
    let (mut peers, mut downloads, mut stored) =
        (Peers::default(), Downloads::default(), BTreeSet::new());
    for (index, newest) in snapshots.iter().enumerate() {
        let (now, mut hub) = (Duration::from_secs(12 * index as u64), Supplier::default());
        for replaced in snapshots[..index].iter().filter(|_| retains_replaced) {
            hub.uploads.retain_snapshot(now, replaced.clone());
        }
        hub.set_device_count(0);
        hub.offer(newest);
        add_peer(&mut peers, HUB, LinkKind::Upstream, 0..600);
        downloads.handle_offer(HUB, newest.clone(), Supply::Recommended, now);
        let target = downloads.select_fast_forward(now, &peers, 0).0?;
        downloads.start(target, &stored);
        downloads.advance(now, &mut peers, |_| true, build_request);
        let Some((_, SnapshotMessage::ChunkRequest(hashes))) = take_messages(&mut peers).pop()
        else {
            panic!("no chunk is requested on connection {index}");
        };
        hub.uploads.handle_request(now, DEVICE, hashes);
        let leases = hub.uploads.iter_leases();
        let hub_chunks = leases
            .flat_map(|lease| lease.manifest.iter_chunks())
            .copied()
            .collect();
        match hub.uploads.poll_chunk(&hub.peers, &hub_chunks) {
            Some((_, hash)) => {
                stored.insert(hash);
                downloads.record_chunk(now, &hash);
            }
            None => downloads.handle_refusal(now, HUB),
        }
        if downloads.count_missing() == 0 {
            return Some(downloads.target()?.manifest.checkpoint_count);
        }
        downloads.remove_link(HUB);
        downloads.advance(now, &mut peers, |_| true, build_request);
    }
    None
}

#[test]
fn a_download_completes_although_every_connection_finds_a_newer_snapshot() {
    assert_eq!(download_over_dropping_links(true), Some(500));
    assert_eq!(download_over_dropping_links(false), None);
}

#[test]
fn a_relay_that_lost_its_uplink_requests_nothing_from_a_device_with_an_older_snapshot() {
    let (mut peers, mut downloads, now) = (Peers::default(), Downloads::default(), Duration::ZERO);
    add_peer(&mut peers, DEVICE, LinkKind::Downstream, 0..100);
    downloads.handle_offer(DEVICE, create_snapshot(100), Supply::Available, now);
    downloads.start(create_snapshot(500), &BTreeSet::new());
    downloads.advance(now, &mut peers, |_| false, build_request);
    assert_eq!(
        (take_messages(&mut peers), downloads.target()),
        (Vec::new(), None)
    );
}

#[test]
fn an_interrupted_download_gives_way_to_an_older_snapshot_if_only_that_is_offered() {
    let (mut peers, mut downloads, now) = (Peers::default(), Downloads::default(), Duration::ZERO);
    downloads.start(create_snapshot(600), &BTreeSet::new());
    downloads.advance(now, &mut peers, |_| true, build_request);
    add_peer(&mut peers, HUB, LinkKind::Upstream, 0..550);
    let older = create_snapshot(500);
    downloads.handle_offer(HUB, older.clone(), Supply::Recommended, now);
    assert_eq!(downloads.select_fast_forward(now, &peers, 0).0, Some(older));
}

#[test]
fn a_refused_download_is_not_resumed() {
    let (mut peers, mut downloads) = (Peers::default(), Downloads::default());
    add_peer(&mut peers, HUB, LinkKind::Upstream, 0..600);
    let newest = create_snapshot(600);
    downloads.handle_offer(HUB, newest.clone(), Supply::Recommended, Duration::ZERO);
    downloads.start(create_snapshot(500), &BTreeSet::new());
    downloads.advance(Duration::ZERO, &mut peers, |_| true, build_request);
    downloads.handle_refusal(Duration::ZERO, HUB);
    let retry_time = downloads.advance(Duration::ZERO, &mut peers, |_| true, build_request);
    assert_eq!(
        downloads.select_fast_forward(retry_time, &peers, 0).0,
        Some(newest)
    );
}

#[test]
fn a_requested_snapshot_is_offered_and_outlasts_other_replaced_ones() {
    let (mut supplier, requested) = (Supplier::default(), create_snapshot(500));
    supplier.set_device_count(0);
    supplier.offer(&create_snapshot(1000));
    supplier
        .uploads
        .retain_snapshot(Duration::ZERO, requested.clone());
    let hashes = requested.manifest.state_chunks.clone();
    supplier
        .uploads
        .handle_request(Duration::ZERO, DEVICE, hashes);
    assert_eq!(
        supplier.offer(&create_snapshot(1000)),
        [(500, Supply::Recommended)]
    );

    let uploads = &mut supplier.uploads;
    uploads.remove_link(DEVICE);
    for checkpoint_count in 501..520 {
        uploads.retain_snapshot(Duration::ZERO, create_snapshot(checkpoint_count));
    }
    let counts: Vec<_> = uploads
        .iter_leases()
        .map(|lease| lease.manifest.checkpoint_count)
        .collect();
    assert_eq!(counts, [500, 513, 514, 515, 516, 517, 518, 519]);
    let expiry_time = uploads.release_expired(Duration::ZERO);
    assert_eq!(uploads.release_expired(expiry_time), Duration::MAX);
    assert_eq!(uploads.iter_leases().count(), 0);
}

fn report_base(bases: &mut Bases, member: u8, checkpoint_count: u64) {
    let report = BaseReport {
        next_count: checkpoint_count,
        stored_count: checkpoint_count,
    };
    bases.record_report(PublicKey([member; 32]), report, Some(LinkKind::Downstream));
}

fn list_retained(bases: &Bases) -> BTreeSet<u64> {
    let retained = bases.retained().iter();
    retained
        .map(|snapshot| snapshot.manifest.checkpoint_count)
        .collect()
}

#[test]
fn a_base_is_kept_until_its_members_report_a_later_one_or_are_removed() {
    let (mut bases, snapshots) = (Bases::default(), [10, 20, 30].map(create_snapshot));
    for (member, checkpoint_count) in [(1, 10), (2, 30), (2, 20)] {
        report_base(&mut bases, member, checkpoint_count);
    }
    bases.select_retained(snapshots.iter(), |_| true);
    assert_eq!(list_retained(&bases), BTreeSet::from([10, 30]));
    report_base(&mut bases, 1, 30);
    bases.select_retained([].iter(), |_| true);
    assert_eq!(list_retained(&bases), BTreeSet::from([30]));
    bases.select_retained(snapshots.iter(), |_| false);
    assert_eq!(list_retained(&bases), BTreeSet::new());
}

#[test]
fn beyond_the_limits_the_oldest_bases_of_the_fewest_members_are_released() {
    for (byte_count, first_kept_count) in [(1, 38), (1 << 30, 98)] {
        let mut bases = Bases::default();
        let mut snapshots: Vec<_> = (1..=100).map(create_snapshot).collect();
        for (member, snapshot) in (1..).zip(&mut snapshots) {
            Arc::make_mut(snapshot).byte_count = byte_count;
            report_base(&mut bases, member, member.into());
        }
        report_base(&mut bases, 200, 1);
        bases.select_retained(snapshots.iter(), |_| true);
        let expected = (first_kept_count..=100).chain([1]).collect();
        assert_eq!(list_retained(&bases), expected);
    }
}

#[test]
fn an_interrupted_download_continues_before_the_next_hub_has_made_its_offer() {
    let (mut peers, mut downloads, now) = (Peers::default(), Downloads::default(), Duration::ZERO);
    downloads.presume_offer(HUB);
    assert_eq!(downloads.select_fast_forward(now, &peers, 0).0, None);
    downloads.start(create_snapshot(500), &BTreeSet::new());
    downloads.advance(now, &mut peers, |_| true, build_request);
    downloads.presume_offer(HUB);
    assert_eq!(
        downloads.select_fast_forward(now, &peers, 0).0,
        Some(create_snapshot(500))
    );
}

#[test]
fn a_download_does_not_wait_for_a_source_that_reports_this_node_as_removed() {
    let (mut peers, mut downloads) = (Peers::default(), Downloads::default());
    add_peer(&mut peers, HUB, LinkKind::Upstream, 0..50);
    downloads.handle_offer(
        HUB,
        create_snapshot(50),
        Supply::Recommended,
        Duration::ZERO,
    );
    downloads.start(create_snapshot(50), &BTreeSet::new());
    for is_receiver_removed in [false, true] {
        let status = Status {
            is_receiver_removed,
            ..Status::default()
        };
        peers.handle_status(HUB, status);
        downloads.advance(Duration::ZERO, &mut peers, |_| false, build_request);
        assert_eq!(downloads.target().is_none(), is_receiver_removed);
    }
}

#[test]
fn a_subscription_overrides_a_checkpoint_count_that_a_copy_of_the_peer_has_shown() {
    let mut supplier = Supplier::default();
    supplier.set_device_count(20);
    let Supplier {
        peers,
        subscriptions,
        ..
    } = &mut supplier;
    peers.advance(
        Duration::ZERO,
        Status {
            checkpoint_count: 26,
            ..Status::default()
        },
    );
    peers.raise_checkpoint_count(DEVICE, 22);
    subscriptions.handle_subscribe(peers, DEVICE, 20, true);
    assert_eq!(
        subscriptions.get_lagging_subscribers(peers)[0].1.next_index,
        20
    );
}

#[test]
fn a_delayed_offer_of_the_source_does_not_restart_its_request() {
    let (mut peers, mut downloads, now) = (Peers::default(), Downloads::default(), Duration::ZERO);
    peers.insert(
        now,
        HUB,
        PublicKey([1; 32]),
        LinkKind::Upstream,
        Access::Member,
    );
    downloads.start(create_snapshot(500), &BTreeSet::new());
    for (retry_at, expected_count) in [(now, 1), (Duration::from_secs(1), 0)] {
        downloads.handle_offer(HUB, create_snapshot(500), Supply::Recommended, retry_at);
        downloads.advance(now, &mut peers, |_| true, build_request);
        assert_eq!(take_messages(&mut peers).len(), expected_count);
    }
}

#[test]
fn a_request_is_repeated_after_its_source_has_reported_this_node_as_removed() {
    for is_sent_during_removal in [true, false] {
        let (mut peers, mut downloads) = (Peers::default(), Downloads::default());
        add_peer(&mut peers, HUB, LinkKind::Upstream, 0..50);
        let snapshot = create_snapshot(50);
        downloads.handle_offer(HUB, snapshot.clone(), Supply::Recommended, Duration::ZERO);
        let mut advance_download = |peers: &mut Peers, seconds| {
            if downloads.target().is_none() {
                downloads.start(snapshot.clone(), &BTreeSet::new());
            }
            downloads.advance(
                Duration::from_secs(seconds),
                peers,
                |_| false,
                build_request,
            );
            take_messages(peers)
        };
        for is_receiver_removed in [false, true] {
            let status = Status {
                is_receiver_removed,
                ..Status::default()
            };
            peers.handle_status(HUB, status);
            if is_receiver_removed == is_sent_during_removal {
                advance_download(&mut peers, 0);
            }
        }
        peers.handle_status(HUB, Status::default());
        let messages = [1, 6].map(|seconds| advance_download(&mut peers, seconds));
        let request_count = (messages.iter().flatten())
            .filter(|(_, message)| {
                matches!(message, SnapshotMessage::ChunkRequest(hashes) if !hashes.is_empty())
            })
            .count();
        assert_eq!(request_count, 1, "{is_sent_during_removal}");
    }
}
