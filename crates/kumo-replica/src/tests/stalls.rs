use kumo_sync::replication::{ChainRelation, Status};

use super::*;
use crate::fleet::{stall_report::StallMonitor, upstream_watchdog::UpstreamWatchdog};

const RELAY: u8 = 3;

#[test]
fn only_an_unusable_upstream_peer_is_reported_as_stalled() {
    use ChainRelation::{Compatible, Diverged};
    for (seed, quorum_distance, is_catching_up, relation, expected) in [
        (HUB, Some(0), false, Compatible, false),
        (HUB, None, false, Compatible, true),
        (RELAY, None, false, Compatible, false),
        (RELAY, Some(1), true, Compatible, true),
        (RELAY, Some(1), false, Diverged, true),
    ] {
        let (mut node, mut watchdog) = (Fixture::new(DEVICE), UpstreamWatchdog::default());
        let readiness = Readiness::new(Duration::ZERO, Origin::NoView, 0);
        let (link, key) = (LinkId(0), get_keypair(seed).public_key());
        node.context.peers.insert(
            Duration::ZERO,
            link,
            key,
            LinkKind::Upstream,
            Access::Member,
        );
        node.context.peers.handle_status(
            link,
            Status {
                quorum_distance,
                is_catching_up,
                ..Status::default()
            },
        );
        node.context.peers.set_chain_relation(link, relation);
        node.context
            .peers
            .advance(Duration::ZERO, Status::default());
        let reports = [0, 20, 10].map(|seconds| {
            node.advance_clock(Duration::from_secs(seconds));
            watchdog.check_upstream(&mut node.context, &readiness);
            matches!(
                node.take_outputs()[..],
                [Output::LinkStallChanged {
                    is_stalled: true,
                    ..
                }]
            )
        });
        assert_eq!(
            reports,
            [false, false, expected],
            "peer {seed}, {relation:?}"
        );
    }
}

#[test]
fn a_view_that_lags_without_an_error_is_reported_after_20_seconds() {
    let (mut node, mut monitor) = (Fixture::new(DEVICE), StallMonitor::default());
    for (seconds, checkpoint_count, expected) in [
        (0, 0, false),
        (60, 0, false),
        (0, 1, false),
        (15, 2, false),
        (5, 2, true),
    ] {
        node.advance_clock(Duration::from_secs(seconds));
        monitor.sample_view(&node.view, checkpoint_count, &mut node.context.env);
        assert_eq!(
            monitor
                .describe_view_stall(&node.view, node.context.env.now())
                .is_some(),
            expected
        );
    }
}

#[test]
fn a_hub_without_a_quorum_is_reported_only_after_the_message_in_transfer() {
    use kumo_sync::topology::Lane;
    const MESSAGE_SECONDS: u64 = 600;
    for is_upload in [true, false] {
        let (mut node, mut watchdog) = (Fixture::new(DEVICE), UpstreamWatchdog::default());
        let readiness = Readiness::new(Duration::ZERO, Origin::NoView, 0);
        let (link, key) = (LinkId(0), get_keypair(HUB).public_key());
        (node.context.peers).insert(
            Duration::ZERO,
            link,
            key,
            LinkKind::Upstream,
            Access::Member,
        );
        node.context.peers.handle_status(link, Status::default());
        // Each message is followed by another one, so the link is never idle.
        let report_seconds = (0..2 * MESSAGE_SECONDS).find(|seconds| {
            let is_message_start = seconds % MESSAGE_SECONDS == 0;
            if is_upload && is_message_start {
                node.context
                    .peers
                    .send_encoded(link, Lane::Bulk, vec![0; 100].into());
                if *seconds > 0 {
                    node.context.peers.handle_drained(link, 100);
                }
            } else if !is_upload {
                if is_message_start {
                    node.context.peers.record_message(link, Lane::Bulk);
                }
                node.context
                    .peers
                    .record_bulk_progress(node.context.env.now(), link);
            }
            let context = &mut node.context;
            watchdog.check_upstream(context, &readiness);
            node.advance_clock(Duration::from_secs(1));
            matches!(
                node.take_outputs()[..],
                [Output::LinkStallChanged {
                    is_stalled: true,
                    ..
                }]
            )
        });
        assert_eq!(
            report_seconds,
            Some(MESSAGE_SECONDS + 30),
            "is_upload: {is_upload}"
        );
    }
}
