use kumo_log::Payload;
use kumo_store::{BootMarker, MemoryBootMarker};

use super::*;
use crate::{
    confirmation::ConfirmationDriver,
    context::group_commit::Waiter,
    local_log::{marker::MarkerState, writer::LocalWriter},
};

/// Runs the only confirmer, which holds one entry, for ten seconds. Returns its confirmed length.
fn run_confirmer(node: &mut Fixture, are_votes_synced: bool) -> u64 {
    let mut marker = MemoryBootMarker::default();
    marker.write_marker(&[]).unwrap();
    let mut driver = ConfirmationDriver::new(MarkerState::read(Box::new(marker)), false, None);
    let mut writer = LocalWriter::new(node.view.clone(), &mut node.env);
    writer
        .write_control_entry(
            get_running(&mut node.storage),
            &mut node.env,
            &[],
            Payload::Empty,
        )
        .unwrap();
    for _ in 0..200 {
        node.advance_clock(Duration::from_millis(50));
        let (storage, peers, env) = (
            get_running(&mut node.storage),
            &mut node.peers,
            &mut node.env,
        );
        driver.advance(
            storage,
            peers,
            &writer,
            &node.readiness,
            &Default::default(),
            env,
        );
        driver.save_state(storage, peers, &mut writer, env);
        while let Some(event) = env.poll_event() {
            let Event::SyncRequired { waiter, .. } = event else {
                continue;
            };
            match waiter {
                Waiter::OwnEntries(head) => writer.record_durable(head),
                Waiter::Vote if are_votes_synced => driver.handle_durable_vote(storage, peers, env),
                _ => {}
            }
        }
    }
    get_running(&mut node.storage).chain().confirmed_length()
}

/// Confirms one entry on the hub.
pub(super) fn confirm_entry(node: &mut Fixture) {
    assert_eq!(run_confirmer(node, true), 1);
}

#[test]
fn only_durable_votes_confirm_an_entry() {
    assert_eq!(run_confirmer(&mut Fixture::new(HUB), false), 0);
    assert_eq!(run_confirmer(&mut Fixture::new(HUB), true), 1);
}

#[test]
fn the_marker_has_only_a_durable_confirmed_length() {
    let (mut node, marker) = (Fixture::new(HUB), MemoryBootMarker::default());
    let read_marker = || MarkerState::read(Box::new(marker.clone()));
    let mut driver = ConfirmationDriver::new(read_marker(), false, None);
    confirm_entry(&mut node);
    let storage = get_running(&mut node.storage);
    driver.handle_chain_change(storage, &node.env);
    assert_eq!(read_marker().confirmed_length(), 0);
    storage.sync_now().unwrap();
    driver.handle_sync(storage);
    assert_eq!(read_marker().confirmed_length(), 1);
}

#[test]
fn a_shutdown_puts_the_outstanding_vote_only_in_a_marker_with_votes() {
    for initial_votes in [Some(Default::default()), None] {
        let (mut node, marker) = (Fixture::new(HUB), MemoryBootMarker::default());
        let read_marker = || MarkerState::read(Box::new(marker.clone()));
        read_marker().write_votes(initial_votes).unwrap();
        let mut driver = ConfirmationDriver::new(read_marker(), false, None);
        run_confirmer(&mut node, false);
        let stored_votes = crate::local_log::startup::read_stored_votes(&node.storage);
        assert_ne!(stored_votes, Default::default());
        driver.close_storage(node.storage).unwrap();
        assert_eq!(read_marker().votes(), initial_votes.and(Some(stored_votes)));
    }
}
