use kumo_log::Hash;
use kumo_sync::replication::{ChainRelation, ProbeReply, Status};

use super::*;
use crate::{
    fleet::{stall_report::StallMonitor, upstream_watchdog::UpstreamWatchdog},
    membership::proofs::MembershipProofs,
};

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
            1,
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
fn a_membership_proof_needs_the_hash_of_the_last_checkpoint() {
    let (mut node, mut proofs) = (Fixture::new(DEVICE), MembershipProofs::default());
    let (link, hash) = (node.add_peer(RELAY, Access::Unknown), Hash([7; 32]));
    let probe = proofs.build_request(link, get_keypair(RELAY).public_key(), 0, hash);
    for (signer, signed_hash, expected_count) in
        [(RELAY, Hash([8; 32]), 0), (HUB, hash, 0), (RELAY, hash, 1)]
    {
        let tag = [&b"member"[..], &signed_hash.0].concat();
        let reply = ProbeReply::sign(
            &get_keypair(signer),
            &node.context.env.database(),
            probe,
            &tag,
        );
        proofs.handle_proof(&node.context.peers, &mut node.context.env, link, reply);
        assert_eq!(proofs.get_proven_keys().len(), expected_count);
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
            1,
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

#[test]
fn a_pruned_node_compares_the_last_checkpoints_of_a_peer_of_version_1() {
    for is_other_chain in [false, true] {
        let mut node = Fixture::new(HUB);
        confirmation::confirm_entry(&mut node);
        let (link, key) = (LinkId(1), get_keypair(DEVICE).public_key());
        let context = &mut node.context;
        context.peers.insert(
            Duration::ZERO,
            link,
            key,
            LinkKind::Downstream,
            Access::Member,
            1,
        );
        context.peers.advance(
            Duration::ZERO,
            Status {
                first_checkpoint_index: 2,
                ..Status::default()
            },
        );
        context.peers.handle_status(
            link,
            Status {
                checkpoint_count: 1,
                ..Status::default()
            },
        );
        let mut monitor = crate::replication::divergence::DivergenceMonitor::default();
        monitor.advance(context, &node.view);
        assert!(
            monitor.awaits_history(link)
                && context.peers.get(link).unwrap().is_comparison_pending(1)
        );

        let record = context.storage.history().read_record(0).unwrap();
        let mut item = kumo_sync::replication::CheckpointItem {
            checkpoint: record.checkpoint,
            pack: record.pack,
            is_partial: false,
            certificate: None,
        };
        item.checkpoint.logs[0].length += u64::from(is_other_chain);
        monitor.handle_history(&context.storage, &mut context.peers, link, &[item]);
        let peer = context.peers.get(link).unwrap();
        assert_eq!(
            (peer.is_diverged(), peer.is_comparison_pending(1)),
            (is_other_chain, false)
        );
        assert!(
            node.take_messages()
                .contains(&Message::HistoryRequest(0..1))
        );
        let context = &mut node.context;
        monitor.advance(context, &node.view);
        assert_eq!(
            monitor.describe_fault(&context.storage).is_some(),
            is_other_chain
        );
    }
}

#[test]
fn a_peer_of_version_1_is_asked_for_no_checkpoint_before_one_with_an_entry_of_a_hub() {
    for (hub_entry_index, expected_indexes) in [(9, 9..10), (8, 8..10), (0, 6..10)] {
        let mut node = Fixture::new(HUB);
        confirmation::confirm_entry(&mut node);
        let (link, key) = (LinkId(1), get_keypair(DEVICE).public_key());
        let context = &mut node.context;
        context.peers.insert(
            Duration::ZERO,
            link,
            key,
            LinkKind::Downstream,
            Access::Member,
            1,
        );
        context.peers.advance(
            Duration::ZERO,
            Status {
                first_checkpoint_index: 20,
                ..Status::default()
            },
        );
        context.peers.handle_status(
            link,
            Status {
                checkpoint_count: 10,
                ..Status::default()
            },
        );
        let mut monitor = crate::replication::divergence::DivergenceMonitor::default();
        for index in expected_indexes.clone().rev() {
            monitor.advance(context, &node.view);
            assert!(context.peers.get(link).unwrap().is_comparison_pending(0));
            let mut record = context.storage.history().read_record(0).unwrap();
            record.checkpoint.logs.retain(|_| index == hub_entry_index);
            let item = kumo_sync::replication::CheckpointItem {
                checkpoint: record.checkpoint,
                pack: record.pack,
                is_partial: false,
                certificate: None,
            };
            monitor.handle_history(&context.storage, &mut context.peers, link, &[item]);
        }
        assert!(context.peers.get(link).unwrap().is_compatible());
        let mut requests = node.take_messages();
        requests.retain(|message| matches!(message, Message::HistoryRequest(_)));
        let expected = expected_indexes
            .rev()
            .map(|index| Message::HistoryRequest(index..index + 1));
        assert_eq!(requests, Vec::from_iter(expected));
    }
}
