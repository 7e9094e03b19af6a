use kumo_store::SyncJob;

use super::*;
use crate::{
    Reply, RequestId,
    group_commit::{GroupCommit, Waiter},
};

fn add_change(node: &mut Fixture, commit: &mut GroupCommit, waiter: Waiter) {
    node.storage.put_record(b"key", vec![1]).unwrap();
    commit.add_waiter(node.storage.sequence(), waiter);
}

fn start_sync(node: &mut Fixture, commit: &mut GroupCommit) -> Option<SyncJob> {
    commit.start_sync(Default::default(), true, &mut node.storage, &mut node.env);
    match node.take_outputs().pop()? {
        Output::Sync(job) => Some(job),
        output => panic!("{output:?} is not a sync"),
    }
}

#[test]
fn a_change_during_a_sync_waits_for_the_next_one() {
    let (mut node, mut commit) = (Fixture::new(HUB), GroupCommit::default());
    add_change(&mut node, &mut commit, Waiter::Vote);
    let job = start_sync(&mut node, &mut commit).unwrap();
    add_change(&mut node, &mut commit, Waiter::Snapshot);
    assert!(start_sync(&mut node, &mut commit).is_none());
    assert_eq!(commit.get_covering_sync(&node.storage), 2);

    assert_eq!(
        commit.finish_sync(&mut node.storage, &mut node.env, job.run()),
        Some(1)
    );
    assert!(matches!(
        node.take_events()[..],
        [Event::WaiterReleased(Waiter::Vote)]
    ));
    let job = start_sync(&mut node, &mut commit).unwrap();
    commit.finish_sync(&mut node.storage, &mut node.env, job.run());
    assert!(matches!(
        node.take_events()[..],
        [Event::WaiterReleased(Waiter::Snapshot)]
    ));
}

#[test]
fn a_failed_sync_refuses_the_reply_and_releases_no_vote() {
    let (mut node, mut commit) = (Fixture::new(HUB), GroupCommit::default());
    add_change(&mut node, &mut commit, Waiter::Vote);
    add_change(
        &mut node,
        &mut commit,
        Waiter::Reply(RequestId(1), Ok(Reply::Done)),
    );
    node.disk.set_sync_failure(true);
    let job = start_sync(&mut node, &mut commit).unwrap();
    assert_eq!(
        commit.finish_sync(&mut node.storage, &mut node.env, job.run()),
        None
    );
    assert!(matches!(
        node.take_events()[..],
        [Event::WaiterReleased(Waiter::Reply(_, Err(_)))]
    ));
    assert!(start_sync(&mut node, &mut commit).is_none());
}

/// A device without readers that has stored `byte_count` bytes.
fn create_unread_device(byte_count: usize) -> (Fixture, GroupCommit) {
    let (mut node, mut commit) = (Fixture::new(DEVICE), GroupCommit::default());
    commit.set_readers_present(false);
    node.storage
        .put_record(b"key", vec![1; byte_count])
        .unwrap();
    (node, commit)
}

#[test]
fn a_deferred_sync_starts_for_a_reader_a_waiter_a_large_change_or_its_deadline() {
    let triggers: [fn(&mut Fixture, &mut GroupCommit); 4] = [
        |_, commit| commit.set_readers_present(true),
        |node, commit| add_change(node, commit, Waiter::Vote),
        |node, _| node.storage.put_record(b"key", vec![1; 40_000]).unwrap(),
        |node, _| {
            let monotonic = node.env.now() + Duration::from_secs(5);
            node.env.set_time(
                Time {
                    monotonic,
                    ..node.env.time()
                },
                Duration::MAX,
            );
        },
    ];
    for trigger in triggers {
        let (mut node, mut commit) = create_unread_device(100);
        assert!(start_sync(&mut node, &mut commit).is_none());
        trigger(&mut node, &mut commit);
        let job = start_sync(&mut node, &mut commit).unwrap();
        assert!(commit.has_deferred_changes(&node.storage));
        commit.finish_sync(&mut node.storage, &mut node.env, job.run());
        assert!(!commit.has_deferred_changes(&node.storage));
    }
}

#[test]
fn a_node_without_a_majority_defers_no_sync() {
    let (mut node, mut commit) = create_unread_device(100);
    commit.start_sync(Default::default(), false, &mut node.storage, &mut node.env);
    assert!(matches!(node.take_outputs()[..], [Output::Sync(_)]));
}
