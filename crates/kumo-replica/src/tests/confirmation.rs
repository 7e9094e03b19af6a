use kumo_log::Payload;
use kumo_store::{BootMarker, MemoryBootMarker};

use super::*;
use crate::{
    confirmation::ConfirmationDriver,
    context::group_commit::Waiter,
    local_log::{marker::MarkerState, writer::LocalWriter},
};

/// Runs the only confirmer, which holds one entry, for ten seconds. Returns its confirmed length.
pub(super) fn run_confirmer(node: &mut Fixture, are_votes_synced: bool) -> u64 {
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

#[test]
fn a_device_without_a_quorum_report_repeats_a_dropped_request_within_seconds() {
    use crate::{
        confirmation::quorum_requests::QuorumReports, context::calls::RpcCommand,
        rpc::router::RpcRouter,
    };

    let (mut node, mut reports, mut router) = (
        Fixture::new(DEVICE),
        QuorumReports::default(),
        RpcRouter::default(),
    );
    let driver = ConfirmationDriver::new(
        MarkerState::read(Box::new(MemoryBootMarker::default())),
        false,
        None,
    );
    node.add_peer(HUB, Access::Member);
    let mut request_count = 0;
    for _ in 0..10 {
        reports.advance(&mut node.context, &driver, &router);
        for event in node.take_events() {
            if let Event::Rpc(RpcCommand::SendRequest(call)) = event {
                router.send_request(&mut node.context, &|_, _| false, call, None);
                request_count += 1;
            }
        }
        node.advance_clock(Duration::from_secs(1));
    }
    assert_eq!(request_count, 2);
}

#[test]
fn a_former_hub_with_open_calls_requests_a_quorum_report() {
    use crate::{
        confirmation::quorum_requests::{QuorumReportRequest, QuorumReports},
        context::calls::RpcCommand,
        rpc::router::RpcRouter,
    };

    // The call arrived at a confirmer, and stays open, since a node that is none has no report.
    let (mut hub, mut reports) = (Fixture::new(HUB), QuorumReports::default());
    let link = hub.add_peer(DEVICE, Access::Member);
    let request: QuorumReportRequest = kumo_log::codec::decode("request", &[0]).unwrap();
    let call = super::rpc::receive_call(&mut hub, link, &request);
    let mut node = Fixture::new(DEVICE);
    reports.add_call(call, &mut node.context.env);
    node.add_peer(HUB, Access::Member);
    let marker = MarkerState::read(Box::new(MemoryBootMarker::default()));
    let driver = ConfirmationDriver::new(marker, false, None);
    for _ in 0..3 {
        node.advance_clock(Duration::from_secs(1));
        reports.advance(&mut node.context, &driver, &RpcRouter::default());
    }
    let events = node.take_events();
    assert!(!events.is_empty());
    assert!((events.iter()).all(|event| matches!(event, Event::Rpc(RpcCommand::SendRequest(_)))));
}
