//! Entries whose dependency is lost.

use kumo_chain::Role;
use kumo_log::{EntriesBuilder, EntryFields, Head, LogWriter, Payload, batch::Batch};
use kumo_replica::{Reply, Request, RequestError, Waiver};
use kumo_sim::{Cluster, NodeId, Violation};

use crate::support::*;

const HUBS: std::ops::Range<NodeId> = 0..3;
const DEVICE: NodeId = 3;

fn open_log(cluster: &Cluster, nonce: u8) -> LogWriter {
    let keypair = cluster.get_keypair(DEVICE).clone();
    LogWriter::new(keypair, *cluster.chain().database(), [nonce; 16])
}

fn deliver_batch(cluster: &mut Cluster, batch: &Batch) -> TestResult {
    assert_eq!(cluster.import_batch(DEVICE, batch)?, Ok(()));
    run_seconds(cluster, 1)
}

fn is_confirmed(cluster: &Cluster, head: Head) -> bool {
    cluster.chain().get_log_length(&head.log) == head.length
}

/// Delivers a log whose entries each depend on another entry of a log that no node has. Returns the
/// ends of both logs, and the undelivered batches.
fn deliver_blocked_log(cluster: &mut Cluster) -> Result<(Head, Head, Vec<Batch>), Violation> {
    let (mut blocked, mut lost) = (open_log(cluster, 0), open_log(cluster, 1));
    let mut lost_batches = Vec::new();
    for _ in 0..3 {
        lost_batches.push(sign_operation(&mut lost, &[], b"lost"));
        deliver_batch(
            cluster,
            &sign_operation(&mut blocked, &[lost.head()], b"blocked"),
        )?;
    }
    run_seconds(cluster, 5)?;
    Ok((blocked.head(), lost.head(), lost_batches))
}

#[test]
fn a_waiver_may_also_name_a_log_that_a_device_lacks_and_the_hubs_have_staged() -> TestResult {
    let (mut cluster, other_device) = (start_cluster(HUBS.len(), 2)?, DEVICE + 1);
    cluster.stop_node(other_device, false);
    run_seconds(&mut cluster, 10)?;
    let (blocked, lost, _) = deliver_blocked_log(&mut cluster)?;
    restart_node(&mut cluster, other_device, false)?;
    let mut dependent = open_log(&cluster, 2);
    let batch = sign_operation(&mut dependent, &[blocked], b"dependent");
    assert_eq!(cluster.import_batch(other_device, &batch)?, Ok(()));
    run_seconds(&mut cluster, 10)?;
    let find_missing_log = |node| get_status(&cluster, node).blocked_writers[0].missing_logs[0];
    let logs = [0, other_device].map(find_missing_log);
    assert_eq!(logs, [lost.log, blocked.log]);
    assert_eq!(cluster.waive_logs(0, &logs)?, Ok(()));
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, dependent.head()))
}

#[test]
fn a_waiver_confirms_the_waiting_entries_and_no_later_one() -> TestResult {
    for admin in [0, 1, 2, DEVICE] {
        let mut cluster = start_cluster(HUBS.len(), 1)?;
        confirm_roles(
            &mut cluster,
            0,
            &[
                (DEVICE, ADMIN_ROLES),
                (1, CONFIRMER_ROLES),
                (2, CONFIRMER_ROLES),
            ],
        )?;
        let (blocked, lost, lost_batches) = deliver_blocked_log(&mut cluster)?;
        for node in HUBS.chain([DEVICE]) {
            let status = get_status(&cluster, node);
            let command = format!("`kumo log waive {}`", lost.log);
            assert!(status.problems.concat().contains(&command), "{status:?}");
            assert!(status.has_quorum && status.confirmation_wait.is_some());
        }
        let refusal = Err(RequestError::LogNotMissing(blocked.log));
        assert_eq!(cluster.waive_logs(0, &[blocked.log])?, refusal);
        assert_eq!(cluster.waive_logs(admin, &[lost.log])?, Ok(()));
        cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked))?;

        let mut later = open_log(&cluster, 2);
        deliver_batch(&mut cluster, &sign_operation(&mut later, &[lost], b"later"))?;
        run_seconds(&mut cluster, 10)?;
        assert!(!is_confirmed(&cluster, later.head()));
        (lost_batches.iter()).try_for_each(|batch| deliver_batch(&mut cluster, batch))?;
        finish_scenario(&mut cluster)?;
        assert!(is_confirmed(&cluster, lost) && is_confirmed(&cluster, later.head()));
        assert_eq!(get_status(&cluster, 0).problems, [""; 0]);
    }
    Ok(())
}

#[test]
fn entries_wait_for_a_missing_log_until_it_arrives() -> TestResult {
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    let (blocked, lost, lost_batches) = deliver_blocked_log(&mut cluster)?;
    HUBS.for_each(|hub| cluster.set_clock_offset(hub, 365 * 86_400_000));
    run_seconds(&mut cluster, 180)?;
    assert!(!is_confirmed(&cluster, blocked));
    (lost_batches.iter()).try_for_each(|batch| deliver_batch(&mut cluster, batch))?;
    finish_scenario(&mut cluster)?;
    assert!(is_confirmed(&cluster, lost) && is_confirmed(&cluster, blocked));
    Ok(())
}

#[test]
fn an_interrupted_upload_can_be_waived_only_after_its_writer_is_removed_or_wiped() -> TestResult {
    for is_wiped in [false, true] {
        let mut cluster = start_cluster(HUBS.len(), 1)?;
        let (mut announced, mut blocked) = (
            open_log(&cluster, 0),
            LogWriter::new(
                cluster.get_keypair(1).clone(),
                *cluster.chain().database(),
                [0; 16],
            ),
        );
        cluster.isolate_nodes(&[DEVICE]);
        run_seconds(&mut cluster, 30)?;
        for _ in 0..300 {
            let batch = sign_operation(&mut announced, &[], b"announced");
            assert_eq!(cluster.import_batch(DEVICE, &batch)?, Ok(()));
        }
        cluster.heal_network();
        cluster.stall_bulk_lane(DEVICE);
        run_seconds(&mut cluster, 15)?;
        cluster.stop_node(DEVICE, false);
        let batch = sign_operation(&mut blocked, &[announced.head()], b"blocked");
        assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
        run_seconds(&mut cluster, 40)?;
        let (log, name) = (announced.head().log, format!("node-{DEVICE}"));
        for hub in HUBS {
            let problems = get_status(&cluster, hub).problems.concat();
            assert!(
                problems.contains("interrupted") && !problems.contains("waive"),
                "{problems}"
            );
            let error = RequestError::UploadInterrupted {
                log,
                name: name.clone(),
            };
            assert_eq!(cluster.waive_logs(hub, &[log])?, Err(error));
        }

        if is_wiped {
            cluster.wipe_disk(DEVICE);
            restart_node(&mut cluster, DEVICE, false)?;
            run_seconds(&mut cluster, 10)?;
        } else {
            confirm_roles(&mut cluster, 0, &[(DEVICE, &[])])?;
        }
        assert_eq!(cluster.waive_logs(0, &[log])?, Ok(()));
        cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked.head()))?;
    }
    Ok(())
}

#[test]
fn hubs_do_not_ask_for_the_holders_of_a_running_upload() -> TestResult {
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    let (mut announced, mut blocked) = (open_log(&cluster, 0), open_log(&cluster, 1));
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(&mut cluster, 30)?;
    for _ in 0..300 {
        let batch = sign_operation(&mut announced, &[], b"announced");
        assert_eq!(cluster.import_batch(DEVICE, &batch)?, Ok(()));
    }
    cluster.heal_network();
    cluster.stall_bulk_lane(DEVICE);
    run_seconds(&mut cluster, 15)?;
    let count_requests =
        |cluster: &Cluster| (cluster.statistics().counts.get("request or response")).copied();
    let expected_count = count_requests(&cluster);
    let batch = sign_operation(&mut blocked, &[announced.head()], b"blocked");
    assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
    run_seconds(&mut cluster, 15)?;
    assert_eq!(count_requests(&cluster), expected_count);
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked.head()))
}

#[test]
fn a_destroyed_writer_does_not_override_the_announcement_of_a_relay() -> TestResult {
    for is_relay_destroyed in [false, true] {
        let (mut cluster, relay) = (start_cluster(HUBS.len(), 2)?, DEVICE + 1);
        let mut announced = open_log(&cluster, 0);
        cluster.stop_node(DEVICE, false);
        cluster.isolate_nodes(&[relay]);
        run_seconds(&mut cluster, 30)?;
        for _ in 0..300 {
            let batch = sign_operation(&mut announced, &[], b"announced");
            assert_eq!(cluster.import_batch(relay, &batch)?, Ok(()));
        }
        cluster.heal_network();
        cluster.stall_bulk_lane(relay);
        run_seconds(&mut cluster, 15)?;
        cluster.stop_node(relay, false);
        let mut blocked = open_log(&cluster, 1);
        let batch = sign_operation(&mut blocked, &[announced.head()], b"blocked");
        assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
        run_seconds(&mut cluster, 40)?;

        let log = announced.head().log;
        let build_request = |nodes: &[NodeId]| {
            Request::WaiveLogs(Waiver {
                logs: [log].into(),
                destroyed_members: nodes.iter().map(|node| format!("node-{node}")).collect(),
            })
        };
        for hub in HUBS {
            let message = cluster.waive_logs(hub, &[log])?.unwrap_err().to_string();
            assert!(
                message.contains("interrupted")
                    && message.contains("--destroyed")
                    && message.contains("only afterwards"),
                "{message}"
            );
            let name = format!("node-{relay}");
            assert_eq!(
                cluster.run_command(hub, build_request(&[DEVICE]))?.err(),
                Some(RequestError::CopyPossible { log, name })
            );
        }
        if is_relay_destroyed {
            let reply = cluster.run_command(0, build_request(&[DEVICE, relay]))?;
            assert_eq!(reply.err(), None);
        } else {
            cluster.heal_network();
            restart_node(&mut cluster, relay, false)?;
        }
        cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked.head()))?;
        assert_eq!(
            is_confirmed(&cluster, announced.head()),
            !is_relay_destroyed
        );
    }
    Ok(())
}

/// Checks that `hub` neither advises nor accepts a waiver of `log`, because `holder` may store it.
fn check_refusal(
    cluster: &mut Cluster,
    hub: NodeId,
    log: kumo_log::LogId,
    holder: NodeId,
) -> TestResult {
    let (problems, name) = (
        get_status(cluster, hub).problems.concat(),
        format!("node-{holder}"),
    );
    assert!(
        problems.contains(&format!("{name:?} may store")) && !problems.contains("waive"),
        "{problems}"
    );
    assert_eq!(
        cluster.waive_logs(hub, &[log])?,
        Err(RequestError::CopyPossible { log, name })
    );
    Ok(())
}

#[test]
fn a_waiver_waits_for_each_writer_that_depends_on_the_missing_entries() -> TestResult {
    [DEVICE, DEVICE + 1]
        .into_iter()
        .try_for_each(check_offline_writer)
}

fn check_offline_writer(device: NodeId) -> TestResult {
    // One device answers through the other, which is its camp's relay.
    let config = kumo_sim::ClusterConfig {
        camp_count: std::num::NonZero::new(1),
        ..kumo_sim::ClusterConfig::new(HUBS.len(), 2)
    };
    let (mut cluster, indirect_device) = (start_cluster_with(config)?, DEVICE + 1);
    cluster.stop_node(device, false);
    let (mut missing, mut direct) = (open_log(&cluster, 0), open_log(&cluster, 1));
    let keypair = cluster.get_keypair(indirect_device).clone();
    let mut indirect = LogWriter::new(keypair, *cluster.chain().database(), [0; 16]);
    sign_operation(&mut missing, &[], b"missing");
    for batch in [
        sign_operation(&mut direct, &[missing.head()], b"direct"),
        sign_operation(&mut indirect, &[direct.head()], b"indirect"),
    ] {
        assert_eq!(cluster.import_batch(0, &batch)?, Ok(()));
    }
    let log = missing.head().log;
    run_seconds(&mut cluster, 60)?;
    HUBS.into_iter()
        .try_for_each(|hub| check_refusal(&mut cluster, hub, log, device))?;
    restart_node(&mut cluster, device, false)?;
    run_seconds(&mut cluster, 10)?;
    cluster.stop_node(device, false);
    assert_eq!(cluster.waive_logs(0, &[log])?, Ok(()));
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, indirect.head()))
}

#[test]
fn a_waiver_waits_for_a_partitioned_hub() -> TestResult {
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    let (blocked, lost, lost_batches) = deliver_blocked_log(&mut cluster)?;
    cluster.isolate_nodes(&[2]);
    run_seconds(&mut cluster, 60)?;
    for node in [2, DEVICE] {
        let problems = get_status(&cluster, node).problems.concat();
        assert!(
            problems.contains("missing entries") && !problems.contains("waive"),
            "{problems}"
        );
    }
    for batch in &lost_batches {
        assert_eq!(cluster.import_batch(2, batch)?, Ok(()));
    }
    check_refusal(&mut cluster, 0, lost.log, 2)?;
    finish_scenario(&mut cluster)?;
    assert!(is_confirmed(&cluster, lost) && is_confirmed(&cluster, blocked));
    Ok(())
}

#[test]
fn a_waiver_that_would_release_no_entry_is_refused() -> TestResult {
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    let mut logs = [1, 2].map(|nonce| open_log(&cluster, nonce).head().log);
    logs.sort();
    let (mut blocked, heads) = (
        open_log(&cluster, 0),
        logs.map(|log| Head { log, length: 1 }),
    );
    deliver_batch(
        &mut cluster,
        &sign_operation(&mut blocked, &heads, b"blocked"),
    )?;
    run_seconds(&mut cluster, 5)?;
    assert_eq!(
        cluster.waive_logs(0, &logs[..1])?,
        Err(RequestError::WaiverIneffective)
    );
    assert_eq!(cluster.waive_logs(0, &logs)?, Ok(()));
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked.head()))
}

#[test]
fn a_writer_can_neither_waive_a_log_nor_have_an_invalid_entry_confirmed_by_a_waiver() -> TestResult
{
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[Role::Writer])])?;
    let (blocked, lost, _) = deliver_blocked_log(&mut cluster)?;
    assert_eq!(
        cluster.waive_logs(DEVICE, &[lost.log])?,
        Err(RequestError::NotAdmin)
    );
    for (nonce, length, payload) in [(2, 0, Payload::Empty), (3, 1, Payload::Membership(&[0]))] {
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: cluster.chain().checkpoint_count(),
            heads: &[Head { length, ..lost }],
            payload,
        });
        let runs = open_log(&cluster, nonce).append(&builder.finish());
        deliver_batch(&mut cluster, &Batch::encode(runs))?;
    }
    run_seconds(&mut cluster, 10)?;
    assert!(!is_confirmed(&cluster, blocked));

    assert_eq!(cluster.waive_logs(0, &[lost.log])?, Ok(()));
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked))?;
    let invalid_log = open_log(&cluster, 3).head().log;
    assert_eq!(cluster.chain().get_log_length(&invalid_log), 0);
    Ok(())
}

#[test]
fn a_waiver_needs_no_answer_from_exactly_the_members_that_it_declares_destroyed() -> TestResult {
    let mut cluster = start_cluster(HUBS.len(), 1)?;
    let (blocked, lost, _) = deliver_blocked_log(&mut cluster)?;
    for node in [2, DEVICE] {
        cluster.stop_node(node, false);
    }
    restart_node(&mut cluster, 0, false)?;
    run_seconds(&mut cluster, 60)?;
    let format_name = |node: &NodeId| format!("node-{node}");
    for (destroyed, holder) in [
        (&[2][..], Some(DEVICE)),
        (&[DEVICE], Some(2)),
        (&[2, DEVICE], None),
    ] {
        let waiver = Waiver {
            logs: [lost.log].into(),
            destroyed_members: destroyed.iter().map(format_name).collect(),
        };
        let expected = holder.map(|node| RequestError::CopyPossible {
            log: lost.log,
            name: format_name(&node),
        });
        assert_eq!(
            cluster.run_command(0, Request::WaiveLogs(waiver))?.err(),
            expected
        );
    }
    cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked))?;
    assert!(cluster.is_member(DEVICE));
    Ok(())
}

#[test]
fn a_waiver_is_known_to_have_no_effect_if_the_lost_entries_arrived_after_its_check() {
    let run_scenario = || -> Result<bool, Violation> {
        let mut cluster = start_cluster(HUBS.len(), 1)?;
        confirm_roles(&mut cluster, 0, &[(DEVICE, ADMIN_ROLES)])?;
        let (blocked, lost, lost_batches) = deliver_blocked_log(&mut cluster)?;
        cluster.isolate_nodes(&[DEVICE]);
        let request = Request::WaiveLogs(std::collections::BTreeSet::from([lost.log]).into());
        let Ok(Reply::Written { first, .. }) = cluster.run_command(DEVICE, request)? else {
            panic!("the waiver is not saved");
        };
        for batch in &lost_batches {
            assert_eq!(cluster.import_batch(0, batch)?, Ok(()));
        }
        cluster.run_until(TIMEOUT, |cluster| is_confirmed(cluster, blocked))?;
        finish_scenario(&mut cluster)?;
        let position = read_view(&cluster, 0)
            .get_receipt(first)
            .unwrap()
            .unwrap()
            .position;
        let history = cluster.get_storage(0).unwrap().history();
        Ok(kumo_replica::has_released_entries(history, position).unwrap())
    };
    assert!(
        !run_scenario().unwrap(),
        "the waiver is reported as effective"
    );
}

#[test]
fn a_device_that_lacks_checkpoints_does_not_report_confirmed_entries_as_blocked() -> TestResult {
    let mut cluster = start_cluster(1, DEVICE)?;
    cluster.isolate_nodes(&[DEVICE]);
    (1..DEVICE).for_each(|node| cluster.stop_node(node, false));
    let (mut dependent, mut dependency) = (open_log(&cluster, 0), open_log(&cluster, 1));
    let dependency_batch = sign_operation(&mut dependency, &[], b"dependency");
    let batch = sign_operation(&mut dependent, &[dependency.head()], b"dependent");
    for (node, batch) in [(0, &dependency_batch), (0, &batch), (DEVICE, &batch)] {
        assert_eq!(cluster.import_batch(node, batch)?, Ok(()));
    }
    run_seconds(&mut cluster, 30)?;
    assert!(is_confirmed(&cluster, dependent.head()));
    cluster.heal_network();
    cluster.stall_bulk_lane(0);
    run_seconds(&mut cluster, 10)?;
    let status = get_status(&cluster, DEVICE);
    assert!(status.known_checkpoint_count > status.checkpoint_count);
    assert_eq!(status.problems, [""; 0]);
    assert!(
        status
            .confirmation_wait
            .unwrap()
            .contains("checkpoints that its peers report")
    );
    finish_scenario(&mut cluster)
}
