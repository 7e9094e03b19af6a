//! Checkpoint headers with as many membership changes as hubs of an earlier release can certify, and with more.

use kumo_chain::{Change, Effect, Member, Role};
use kumo_log::{DecodeError, EntryId};
use kumo_replica::{Request, RequestError};
use kumo_sim::{Cluster, Violation};
use kumo_sync::replication::{CheckpointItem, Message};

use crate::support::*;

const HUB: usize = 0;
const DEVICE: usize = 1;

/// The first checkpoint of the hub, without a certificate, and with `changes`.
fn build_checkpoint(cluster: &mut Cluster, changes: Vec<Change>) -> Result<Message, Violation> {
    confirm_write(cluster, HUB)?;
    let records = cluster.export_bundle(HUB)?;
    let mut item: CheckpointItem = (records.iter())
        .find_map(|record| match Message::decode(record).unwrap() {
            Message::Checkpoints(items) => items.into_iter().next(),
            _ => None,
        })
        .unwrap();
    item.certificate = None;
    item.checkpoint.effects.push(Effect {
        entry: EntryId {
            log: *cluster.chain().logs().resident().keys().next().unwrap(),
            index: 0,
        },
        changes,
        closed_log: None,
    });
    Ok(Message::Checkpoints(vec![item]))
}

/// 3 MB that decode to over 64 MiB. No chain has them, since each removal needs a member.
fn build_invalid_removals() -> Vec<Change> {
    vec![Change::Remove("a".into()); 1_000_000]
}

fn import_message(
    cluster: &mut Cluster,
    message: &Message,
) -> Result<Result<(), RequestError>, Violation> {
    cluster.isolate_nodes(&[DEVICE]);
    let reply = cluster.run_command(DEVICE, Request::ImportRecord(message.encode()))?;
    Ok(reply.map(drop))
}

fn is_above_memory_limit(reply: &Result<(), RequestError>) -> bool {
    matches!(reply, Err(RequestError::InvalidRecord(cause)) if cause.contains("decoded_bytes"))
}

#[test]
fn the_message_of_a_hub_has_a_memory_limit() -> TestResult {
    let cluster = &mut start_cluster(1, 1)?;
    let message = build_checkpoint(cluster, build_invalid_removals())?;
    let count_closed_links = |cluster: &Cluster| {
        cluster
            .statistics()
            .counts
            .get("link closed by a replica")
            .copied()
    };
    for sender in [DEVICE, HUB] {
        run_seconds(cluster, 10)?;
        assert_eq!(get_status(cluster, sender).peers.len(), 1);
        let previous_count = count_closed_links(cluster);
        cluster.inject_message(sender, &message);
        run_seconds(cluster, 2)?;
        assert!(
            count_closed_links(cluster) > previous_count,
            "the message of node {sender} was decoded past the memory limit"
        );
    }
    Ok(())
}

#[test]
fn a_bundle_with_a_million_valid_membership_changes_in_one_checkpoint_is_decoded() -> TestResult {
    let cluster = &mut start_cluster(1, 1)?;
    let member = Member {
        name: "a".into(),
        key: kumo_log::Keypair::from_seed([7; 32]).public_key(),
        roles: [Role::Reader].into(),
    };
    let pair = [Change::Put(member), Change::Remove("a".into())];
    let message = build_checkpoint(cluster, vec![pair; 500_000].concat())?;
    assert!(matches!(
        Message::decode(&message.encode()),
        Err(DecodeError::LimitExceeded { .. })
    ));
    let reply = import_message(cluster, &message)?;
    assert!(
        !is_above_memory_limit(&reply),
        "the import cannot decode the checkpoint: {reply:?}"
    );
    Ok(())
}

#[test]
fn the_record_of_a_bundle_has_a_memory_limit() -> TestResult {
    let cluster = &mut start_cluster(1, 1)?;
    let message = build_checkpoint(cluster, build_invalid_removals())?;
    assert!(is_above_memory_limit(&import_message(cluster, &message)?));
    Ok(())
}
