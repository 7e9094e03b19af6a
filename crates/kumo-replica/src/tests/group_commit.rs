use kumo_store::SyncJob;

use super::*;
use crate::{
    Reply, RequestId,
    context::group_commit::{GroupCommit, Waiter},
};

fn add_change(node: &mut Fixture, commit: &mut GroupCommit, waiter: Waiter) {
    node.context.storage.put_record(b"key", vec![1]).unwrap();
    commit.add_waiter(node.context.storage.sequence(), waiter);
}

fn start_sync(node: &mut Fixture, commit: &mut GroupCommit) -> Option<SyncJob> {
    commit.start_sync(&mut node.context.storage, &mut node.context.env, false);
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
    assert_eq!(commit.get_covering_sync(&node.context.storage), 2);

    assert_eq!(
        commit.finish_sync(&mut node.context.storage, &mut node.context.env, job.run()),
        Some(1)
    );
    assert!(matches!(
        node.take_events()[..],
        [Event::WaiterReleased(Waiter::Vote)]
    ));
    let job = start_sync(&mut node, &mut commit).unwrap();
    commit.finish_sync(&mut node.context.storage, &mut node.context.env, job.run());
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
        commit.finish_sync(&mut node.context.storage, &mut node.context.env, job.run()),
        None
    );
    assert!(matches!(
        node.take_events()[..],
        [Event::WaiterReleased(Waiter::Reply(_, Err(_)))]
    ));
    assert!(start_sync(&mut node, &mut commit).is_none());
}
