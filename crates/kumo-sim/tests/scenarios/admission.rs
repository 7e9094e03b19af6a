//! Backlogs that arrive faster than the hubs confirm them.

use kumo_log::{Head, LogWriter};
use kumo_sim::{Cluster, NodeId, Violation, WriteId};
use kumo_sync::replication::Message;

use crate::support::*;

const HUB_COUNT: usize = 5;
const DEVICE: NodeId = HUB_COUNT;
const BACKLOG_ENTRIES: u64 = 30_000;
/// With this window, a hub's largest share is 4.7 MB of the backlog's entries. A batch has 1 MiB.
const WINDOW_ENTRIES: u64 = 393_216;
const MAX_ADMITTED_ENTRIES: u64 = 6_000;

/// Has the offline device save [`BACKLOG_ENTRIES`] values of 1 KiB, which compress to half of that. It then reaches only
/// one follower. Returns that follower and the last write. `divisor` reduces the backlog and the window.
fn start_upload(divisor: u64) -> Result<(Cluster, NodeId, WriteId), Violation> {
    let mut cluster = start_cluster(HUB_COUNT, 1)?;
    let mut write = confirm_write(&mut cluster, DEVICE)?;
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(&mut cluster, 30)?;
    let format_operation = |index: u64| {
        let words = (0..16).map(|word| (index * 16 + word).to_le_bytes());
        let value: String =
            (words.map(|word| kumo_log::Hash::compute("value", &[&word]).to_string())).collect();
        format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
    };
    for start in (0..BACKLOG_ENTRIES / divisor).step_by(500) {
        let operations = Vec::from_iter((start..start + 500).map(format_operation));
        write = save_operations(&mut cluster, DEVICE, &operations)?;
    }
    let hub = (find_leader(&cluster) + 1) % HUB_COUNT;
    (0..HUB_COUNT).for_each(|node| cluster.set_admission_window(node, WINDOW_ENTRIES / divisor));
    cluster.heal_network();
    for other in (0..HUB_COUNT).filter(|other| *other != hub) {
        cluster.block_direction(DEVICE, other);
        cluster.block_direction(other, DEVICE);
    }
    cluster.set_uplink_rate(DEVICE, 4_000_000);
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, hub).fleet_backlog_count > 0
    })?;
    Ok((cluster, hub, write))
}

fn get_counter(cluster: &Cluster, node: NodeId, name: &str) -> u64 {
    let counters = get_status(cluster, node).counters;
    counters.iter().find(|(other, _)| *other == name).unwrap().1
}

#[test]
fn a_backlog_waits_on_its_device_while_the_majority_is_paused() -> TestResult {
    let (mut cluster, hub, write) = start_upload(1)?;
    let majority = [2, 3, 4].map(|offset| (hub + offset) % HUB_COUNT);
    majority.iter().for_each(|node| cluster.pause_node(*node));
    let anchor_count = get_counter(&cluster, hub, "anchors_written");
    run_seconds(&mut cluster, 8)?;
    let status = get_status(&cluster, hub);
    assert!(!status.has_quorum);
    assert!(
        status.unconfirmed_entry_count < MAX_ADMITTED_ENTRIES,
        "the hub holds {} entries",
        status.unconfirmed_entry_count
    );
    assert_eq!(get_counter(&cluster, hub, "anchors_written"), anchor_count);
    // The whole backlog has 16 MB.
    let sent_bytes = get_counter(&cluster, DEVICE, "uplink_message_bytes_sent");
    assert!(sent_bytes < 10_000_000, "{sent_bytes} bytes were sent");
    let other_hub = (hub + 1) % HUB_COUNT;
    let backlog_count = get_status(&cluster, other_hub).fleet_backlog_count;
    assert!(backlog_count > BACKLOG_ENTRIES - MAX_ADMITTED_ENTRIES);

    majority
        .iter()
        .try_for_each(|node| cluster.resume_node(*node))?;
    wait_until_confirmed(&mut cluster, write)?;
    run_seconds(&mut cluster, 2)?;
    assert_eq!(get_status(&cluster, other_hub).fleet_backlog_count, 0);
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_takes_the_whole_backlog_in_an_outage() -> TestResult {
    let (mut cluster, hub, write) = start_upload(5)?;
    cluster.isolate_nodes(&[hub, DEVICE]);
    cluster.run_until(TIMEOUT, |cluster| {
        get_counter(cluster, hub, "entries_received") > BACKLOG_ENTRIES / 5
    })?;
    assert!(!cluster.is_confirmed(write));
    finish_scenario(&mut cluster)
}

#[test]
fn no_hub_reports_an_interrupted_upload_while_that_waits_for_credit() -> TestResult {
    let (mut cluster, hub, write) = start_upload(5)?;
    let majority = [2, 3, 4].map(|offset| (hub + offset) % HUB_COUNT);
    majority.iter().for_each(|node| cluster.pause_node(*node));
    // A fresh write of another log overtakes the backlog that it depends on.
    run_seconds(&mut cluster, 3)?;
    let graph = cluster.get_storage(DEVICE).unwrap().graph().unwrap();
    let heads = Vec::from_iter(graph.iter_logs().map(|(log, _, lengths)| Head {
        log,
        length: lengths.held,
    }));
    let keypair = cluster.get_keypair((hub + 2) % HUB_COUNT).clone();
    let mut writer = LogWriter::new(keypair, *cluster.chain().database(), [7; 16]);
    let batch = sign_operation(&mut writer, &heads, &[]);
    cluster.inject_message(DEVICE, &Message::Batch(batch.bytes().clone()));
    run_seconds(&mut cluster, 6)?;
    let status = get_status(&cluster, (hub + 1) % HUB_COUNT);
    assert_eq!(status.staged_entry_count, 1);
    assert_eq!(status.blocked_writers, []);
    majority
        .iter()
        .try_for_each(|node| cluster.resume_node(*node))?;
    wait_until_confirmed(&mut cluster, write)
}

#[test]
fn hubs_search_for_a_missing_dependency_only_after_a_large_merge() -> TestResult {
    let (mut cluster, hub, write) = start_upload(1)?;
    let majority = [2, 3, 4].map(|offset| (hub + offset) % HUB_COUNT);
    majority.iter().for_each(|node| cluster.pause_node(*node));
    run_seconds(&mut cluster, 1)?;
    let (log, length) = (kumo_log::LogId([9; 16]), 1);
    let keypair = cluster.get_keypair(DEVICE).clone();
    let mut writer = LogWriter::new(keypair, *cluster.chain().database(), [7; 16]);
    let batch = sign_operation(&mut writer, &[Head { log, length }], &[]);
    let other_hub = (hub + 1) % HUB_COUNT;
    cluster.inject_message(hub, &Message::Batch(batch.bytes().clone()));
    run_seconds(&mut cluster, 6)?;
    let status = get_status(&cluster, other_hub);
    assert_eq!(status.staged_entry_count, 1);
    assert_eq!(status.blocked_writers, []);
    resume_majority(&mut cluster, hub)?;
    wait_until_confirmed(&mut cluster, write)?;
    run_seconds(&mut cluster, 5)?;
    let writers = get_status(&cluster, other_hub).blocked_writers;
    assert_eq!(writers[0].missing_logs, [log]);
    Ok(())
}

/// The bytes of the backlog of [`start_upload`] with a divisor of 5, and a tenth more.
const MAX_UPLOAD_BYTES: u64 = 3_600_000;

/// Starts an upload, and pauses the majority until about half of the backlog waits at the device's hub.
/// Returns that hub, the other one that runs, and the last write.
fn queue_half_of_upload() -> Result<(Cluster, [NodeId; 2], WriteId), Violation> {
    let (mut cluster, hub, write) = start_upload(5)?;
    cluster.set_uplink_rate(DEVICE, 1_000_000);
    (2..HUB_COUNT).for_each(|offset| cluster.pause_node((hub + offset) % HUB_COUNT));
    cluster.run_until(TIMEOUT, |cluster| {
        count_uploaded_bytes(cluster) > MAX_UPLOAD_BYTES / 2
    })?;
    Ok((cluster, [hub, (hub + 1) % HUB_COUNT], write))
}

fn count_uploaded_bytes(cluster: &Cluster) -> u64 {
    get_counter(cluster, DEVICE, "uplink_message_bytes_sent")
}

/// Lets the device reach only `hub`.
fn move_device(cluster: &mut Cluster, hub: NodeId) {
    cluster.heal_network();
    cluster.reset_links(DEVICE);
    for other in (0..HUB_COUNT).filter(|other| *other != hub) {
        cluster.block_direction(DEVICE, other);
        cluster.block_direction(other, DEVICE);
    }
}

fn resume_majority(cluster: &mut Cluster, hub: NodeId) -> TestResult {
    (2..HUB_COUNT).try_for_each(|offset| cluster.resume_node((hub + offset) % HUB_COUNT))
}

#[test]
fn a_new_hub_requests_no_entry_that_waits_at_the_previous_one() -> TestResult {
    let (mut cluster, [hub, next_hub], write) = queue_half_of_upload()?;
    run_seconds(&mut cluster, 3)?;
    move_device(&mut cluster, next_hub);
    run_seconds(&mut cluster, 5)?;
    resume_majority(&mut cluster, hub)?;
    wait_until_confirmed(&mut cluster, write)?;
    let sent_bytes = count_uploaded_bytes(&cluster);
    assert!(
        sent_bytes < MAX_UPLOAD_BYTES,
        "{sent_bytes} bytes were sent"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn the_rest_of_an_upload_waits_at_the_new_hub_for_the_promised_entries() -> TestResult {
    let (mut cluster, [hub, next_hub], write) = queue_half_of_upload()?;
    let lost_bytes = (cluster.get_uplink_delay(DEVICE).as_secs_f64() * 1e6) as u64;
    move_device(&mut cluster, next_hub);
    run_seconds(&mut cluster, 7)?;
    resume_majority(&mut cluster, hub)?;
    wait_until_confirmed(&mut cluster, write)?;
    let sent_bytes = count_uploaded_bytes(&cluster) - lost_bytes;
    assert!(
        sent_bytes < MAX_UPLOAD_BYTES + 600_000,
        "{sent_bytes} bytes were sent"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn promised_entries_are_requested_again_once_their_hub_is_lost() -> TestResult {
    let (mut cluster, [hub, next_hub], write) = queue_half_of_upload()?;
    move_device(&mut cluster, next_hub);
    run_seconds(&mut cluster, 4)?;
    cluster.stop_node(hub, true);
    resume_majority(&mut cluster, hub)?;
    cluster.run_until(std::time::Duration::from_secs(20), |cluster| {
        cluster.is_confirmed(write)
    })?;
    finish_scenario(&mut cluster)
}
