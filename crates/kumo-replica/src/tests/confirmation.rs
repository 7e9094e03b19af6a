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
    let mut writer = LocalWriter::new(node.view.clone(), &mut node.context.env);
    writer
        .write_control_entry(
            &mut node.context.storage,
            &mut node.context.env,
            &[],
            Payload::Empty,
        )
        .unwrap();
    for _ in 0..200 {
        node.advance_clock(Duration::from_millis(50));
        let context = &mut node.context;
        driver.advance(context, &writer, &node.readiness, &Default::default());
        driver.save_state(context, &mut writer);
        while let Some(event) = context.env.poll_event() {
            let Event::SyncRequired { waiter, .. } = event else {
                continue;
            };
            match waiter {
                Waiter::OwnEntries(head) => writer.record_durable(head),
                Waiter::Vote if are_votes_synced => driver.handle_durable_vote(context),
                _ => {}
            }
        }
    }
    node.context.storage.chain().confirmed_length()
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
    let context = &mut node.context;
    driver.handle_chain_change(&context.storage, &context.env);
    assert_eq!(read_marker().confirmed_length(), 0);
    context.storage.sync_now().unwrap();
    driver.handle_sync(&mut context.storage);
    assert_eq!(read_marker().confirmed_length(), 1);
}
