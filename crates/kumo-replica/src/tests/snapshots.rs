use kumo_sync::{
    replication::{Status, Subscriptions},
    snapshot::SnapshotMessage,
};

use super::*;
use crate::{
    SnapshotConfig,
    context::{group_commit::Waiter, jobs::JobOutput},
    replication::history_repair::HistoryRepair,
    snapshots::{SnapshotManager, member_updates::MemberUpdates},
};

/// A hub whose view has reached a candidate.
fn open_hub() -> (Fixture, SnapshotManager) {
    let mut node = Fixture::new(HUB);
    let mut snapshots = SnapshotManager::open(&node.context.storage, &node.view);
    snapshots.set_config(SnapshotConfig {
        interval: 1,
        debounce_delay: Duration::ZERO,
        ..SnapshotConfig::default()
    });
    confirmation::confirm_entry(&mut node);
    node.context.storage.sync_now().unwrap();
    node.publish_view();
    (node, snapshots)
}

/// Runs one round and its jobs. Returns what waits for a sync.
fn run_round(node: &mut Fixture, snapshots: &mut SnapshotManager) -> Option<Waiter> {
    let context = &mut node.context;
    snapshots.install_snapshot(context, &Default::default(), &MemberUpdates::default());
    snapshots.store_snapshots(context, &HistoryRepair::default());
    loop {
        if let Some(Event::SyncRequired { waiter, .. }) = context.env.poll_event() {
            return Some(waiter);
        }
        if let Output::Job(job) | Output::Compute(job) = context.env.poll_output()?
            && let JobOutput::Snapshot(output) = *job.run().0
        {
            snapshots.finish_job(context, output.into_inner());
        }
    }
}

fn commit_snapshot(node: &mut Fixture, snapshots: &mut SnapshotManager) {
    let Some(Waiter::ManifestSignature(hash)) = run_round(node, snapshots) else {
        panic!("no manifest waits for its signature");
    };
    assert!(run_round(node, snapshots).is_none());
    assert_eq!(snapshots.catalog().get_newest_count(), 0);

    snapshots.sign_manifest(&node.context.env, hash);
    assert!(matches!(run_round(node, snapshots), Some(Waiter::Snapshot)));
    assert_eq!(snapshots.catalog().get_newest_count(), 1);
    assert_eq!(snapshots.catalog().get_intact_count(), 0);

    snapshots.commit_pending_snapshot(&mut node.context, &MemberUpdates::default());
    run_round(node, snapshots);
}

#[test]
fn a_snapshot_is_signed_and_then_committed_after_a_sync_each() {
    let (mut node, mut snapshots) = open_hub();
    commit_snapshot(&mut node, &mut snapshots);
    assert_eq!(snapshots.catalog().get_intact_count(), 1);
}

#[test]
fn snapshots_are_offered_and_served_to_members_only() {
    for access in [Access::Member, Access::Removed, Access::Unknown] {
        let (mut node, mut snapshots) = open_hub();
        commit_snapshot(&mut node, &mut snapshots);
        let (link, updates) = (node.add_peer(DEVICE, access), MemberUpdates::default());
        let context = &mut node.context;
        context.peers.handle_status(link, Status::default());
        let request = SnapshotMessage::ChunkRequest(
            snapshots
                .catalog()
                .stored_chunks()
                .iter()
                .copied()
                .collect(),
        );
        snapshots.handle_message(context, &updates, link, request);
        snapshots.supply_snapshots(
            context,
            (&Subscriptions::default(), &Default::default()),
            &updates,
        );
        let messages = node.take_messages();
        let has_chunk = messages
            .iter()
            .any(|message| matches!(message, Message::Snapshot(SnapshotMessage::Chunk { .. })));
        let is_member = access == Access::Member;
        assert_eq!(
            (has_chunk, !messages.is_empty()),
            (is_member, is_member),
            "{access:?}"
        );
    }
}

#[test]
fn outcomes_are_not_served_to_a_node_of_another_or_a_longer_chain() {
    use kumo_sync::replication::LogRange;
    for (extra_count, hash_mask, is_served) in [(0, 0, true), (0, 1, false), (1, 0, false)] {
        let (mut node, mut snapshots) = open_hub();
        let link = node.add_peer(DEVICE, Access::Member);
        let context = &mut node.context;
        let (count, hash) = (
            context.storage.checkpoint_count() + extra_count,
            context.storage.chain().last_hash(),
        );
        let ranges = vec![LogRange {
            log: *context
                .storage
                .chain()
                .logs()
                .resident()
                .keys()
                .next()
                .unwrap(),
            indexes: 0..1,
        }];
        let position = kumo_order::recovery::ChainPosition {
            checkpoint_count: count,
            last_hash: kumo_log::Hash(hash.0.map(|byte| byte ^ hash_mask)),
        };
        let request = crate::snapshots::outcomes::OutcomeRequest { position, ranges };
        let call = super::rpc::receive_call(&mut node, link, &request);
        snapshots.answer_outcome_request(call, &mut node.context);
        let Some(Output::Job(job)) = node.take_outputs().pop() else {
            panic!("expected the job that reads the outcomes");
        };
        let JobOutput::Snapshot(output) = *job.run().0 else {
            panic!("expected a snapshot job");
        };
        snapshots.finish_job(&mut node.context, output.into_inner());
        let actual = node.take_events().iter().any(|event| {
matches!(event, Event::Rpc(crate::context::calls::RpcCommand::SendResponse(_, Some(body))) if body[..] != [0])
});
        assert_eq!(actual, is_served);
    }
}
