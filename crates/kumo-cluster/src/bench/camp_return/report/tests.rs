use super::super::recording::CheckpointRecord;
use super::*;

/// A node with one sample per second, from the heal at time 0 on. Each checkpoint confirms 10 entries.
fn create_node(camp_index: Option<usize>, checkpoint_counts: [u64; 10]) -> NodeRecord {
    let create_status = |(checkpoint_count, second): (u64, u8)| StatusSample {
        time: second.into(),
        confirmed_length: 10 * checkpoint_count,
        checkpoint_count,
        has_quorum: true,
        has_uplink: second > 0,
        ..StatusSample::default()
    };
    let statuses = checkpoint_counts.into_iter().zip(0..).map(create_status);
    NodeRecord {
        camp_index,
        statuses: statuses.collect(),
        ..NodeRecord::default()
    }
}

/// Two hubs confirm the backlogs of two camps at 2 s and 6 s, and reconcile at 8 s.
fn create_recording() -> Recording {
    let create_camp = |index| CampRecord {
        operation_count: 10,
        last_checkpoint_index: Some(index),
        ..CampRecord::default()
    };
    let create_checkpoint = |count| CheckpointRecord {
        confirmed_length: count,
        operation_count: count,
    };
    Recording {
        nodes: vec![
            create_node(None, [0, 0, 1, 1, 1, 1, 2, 2, 3, 3]),
            create_node(None, [0, 0, 0, 0, 1, 1, 2, 2, 3, 3]),
            create_node(Some(0), [0, 0, 0, 1, 1, 1, 2, 2, 3, 3]),
            create_node(Some(1), [0, 0, 0, 0, 0, 0, 0, 2, 2, 3]),
        ],
        camps: [0, 1].map(create_camp).into(),
        checkpoints: [10, 20].map(create_checkpoint).into(),
        end_time: 10.0,
        is_idle: true,
        reconciled_length: Some(30),
        ..Recording::default()
    }
}

#[test]
fn the_merge_ends_with_the_last_device_and_a_lagging_hub_shortens_no_pause() {
    let mut recording = create_recording();
    recording.nodes[1].statuses[3].has_quorum = false;
    recording.nodes[1].statuses[5].is_leader = true;
    let report = ReturnReport::new(&recording);
    assert_eq!(
        (report.merge_seconds, report.final_seconds),
        (Some(7.0), Some(9.0))
    );
    assert_eq!(report.confirmation.to_string(), "2.0 / 6.0 / 6.0");
    assert_eq!(report.longest_confirmation_pause_seconds, 4.0);
    assert_eq!(
        (report.hub_no_quorum_seconds.max, report.leader_changes),
        (1.0, 1)
    );
    recording.set_heal_time(0.5).unwrap();
    assert_eq!(ReturnReport::new(&recording).merge_seconds, Some(6.5));
    assert!(recording.set_heal_time(1.5).is_err());
}

#[test]
fn only_a_lost_hub_may_be_omitted_from_the_merge() {
    let mut recording = create_recording();
    recording.nodes[1] = create_node(None, [0; 10]);
    let report = ReturnReport::new(&recording);
    assert_eq!((report.merge_seconds, report.final_seconds), (None, None));
    assert_eq!(report.hubs.to_string(), "6.0 / - / -");
    recording.nodes[1].is_lost = true;
    let report = ReturnReport::new(&recording);
    assert_eq!(
        (report.merge_seconds, report.absent_hubs.len()),
        (Some(7.0), 1)
    );
}

#[test]
fn an_unconfirmed_write_counts_until_the_end_and_each_camp_from_its_own_backlog() {
    let create_probe = |(node, latency_seconds)| ProbeRecord {
        kind: ProbeKind::Confirmation,
        node,
        start_time: 3.0,
        latency_seconds,
    };
    let report = ReturnReport::new(&Recording {
        probes: [(2, Some(1.0)), (3, None)].map(create_probe).into(),
        ..create_recording()
    });
    let latencies = [
        report.confirm_latency,
        report.confirm_latency_after_own_backlog,
    ];
    assert_eq!(
        latencies.map(|latencies| latencies.to_string()),
        ["1.00 / 7.00 of 2, 1 unfinished", "1.00 / 1.00 of 1"]
    );
}

#[test]
fn a_download_omits_what_devices_receive_without_a_link_to_a_hub() {
    let mut recording = create_recording();
    recording.nodes[3].camp_index = Some(0);
    for (node, bytes_per_second) in [(2, 100), (3, 1_000)] {
        for (status, second) in recording.nodes[node].statuses.iter_mut().zip(0..) {
            status.counters.bytes_received = second * bytes_per_second;
            status.has_uplink &= node == 2;
        }
    }
    recording.camps.truncate(1);
    recording.camps[0].operation_count = 20;
    assert_eq!(ReturnReport::new(&recording).camp_download_bytes.max, 600.0);
}
