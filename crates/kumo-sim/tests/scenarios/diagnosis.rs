//! The status names each loss, and the cause of each stall.

use kumo_replica::Request;
use kumo_sim::{ClusterConfig, NodeId};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICE: NodeId = 1;

#[test]
fn damage_to_the_wal_and_the_history_at_a_power_loss_is_listed_after_another() -> TestResult {
    let mut checked_count = 0;
    for seed in 0..40 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        for _ in 0..4 {
            confirm_write(&mut cluster, DEVICE)?;
        }
        cluster.isolate_nodes(&[DEVICE]);
        save_operations(&mut cluster, DEVICE, &[PUT])?;
        cluster.stop_node(DEVICE, true);
        cluster.truncate_file(DEVICE, "wal/");
        cluster.truncate_file(DEVICE, "history/");
        cluster.start_node(DEVICE)?;
        let report = cluster.get_storage(DEVICE).unwrap().recovery_report();
        if report.lost_checkpoint_count > 0 {
            checked_count += usize::from(!report.wal_damage.is_empty());
            cluster.stop_node(DEVICE, true);
            cluster.start_node(DEVICE)?;
            let problems = get_status(&cluster, DEVICE).problems.concat();
            assert!(
                problems.contains("acknowledge-loss"),
                "seed {seed}: {problems}"
            );
        }
    }
    assert_ne!(checked_count, 0, "no seed lost synced data of both files");
    Ok(())
}

#[test]
fn the_loss_of_a_write_that_was_unconfirmed_for_a_second_is_always_reported() -> TestResult {
    for seed in 0..20 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        cluster.isolate_nodes(&[DEVICE]);
        run_seconds(&mut cluster, 10)?;
        save_operations(&mut cluster, DEVICE, &[PUT])?;
        run_seconds(&mut cluster, 2)?;
        cluster.stop_node(DEVICE, true);
        cluster.delete_file(DEVICE, "wal/");
        let key = cluster.get_keypair(DEVICE).public_key();
        assert!(cluster.damage_bytes(DEVICE, "integrity/", &key.0));
        cluster.start_node(DEVICE)?;
        let losses = cluster.get_storage(DEVICE).unwrap().list_losses();
        assert_eq!(losses.len(), 1, "seed {seed}");
    }
    Ok(())
}

#[test]
fn devices_name_an_election_that_does_not_end() -> TestResult {
    let mut cluster = start_cluster(2, 4)?;
    confirm_write(&mut cluster, HUB)?;
    confirm_write(&mut cluster, HUB)?;
    run_seconds(&mut cluster, 1)?;
    // A rebooted hub supports no candidate during an unfinished import.
    let mut records = cluster.export_bundle(HUB)?;
    records.push(Default::default());
    restart_node(&mut cluster, HUB, true)?;
    restart_node(&mut cluster, 1, true)?;
    let result = cluster.import_bundle(1, &records, records.len() - 1, Default::default())?;
    assert_eq!(result, Ok(()));
    run_seconds(&mut cluster, 20)?;
    for device in 2..6 {
        let cause = get_status(&cluster, device).confirmation_wait.unwrap();
        assert!(cause.contains("reports: "), "node {device}: {cause}");
    }
    let cause = get_status(&cluster, HUB).confirmation_wait.unwrap();
    assert!(
        cause.contains("electing a leader (rebooted: node-0, node-1)"),
        "{cause}"
    );
    Ok(())
}

#[test]
fn a_node_that_stays_behind_a_working_majority_says_so() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    cluster.stall_bulk_lane(HUB);
    let build_put = |index: u32| {
        let value = kumo_log::Hash::compute("incompressible value", &[&index.to_le_bytes()]);
        format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
    };
    save_operations(
        &mut cluster,
        HUB,
        &Vec::from_iter((0..10_000).map(build_put)),
    )?;
    confirm_write(&mut cluster, DEVICE)?;
    run_seconds(&mut cluster, 15)?;
    let status = get_status(&cluster, DEVICE);
    assert!(
        status.has_quorum && status.own_unconfirmed_count > 0,
        "{status:?}"
    );
    assert!(
        status
            .confirmation_wait
            .as_ref()
            .is_some_and(|cause| cause.contains("this node lacks")),
        "{status:?}"
    );
    cluster.reset_links(DEVICE);
    finish_scenario(&mut cluster)?;
    assert_eq!(get_status(&cluster, DEVICE).confirmation_wait, None);
    Ok(())
}

#[test]
fn a_write_that_stalls_behind_a_working_majority_is_reported_after_20_seconds() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    cluster.stall_bulk_lane(DEVICE);
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    run_seconds(&mut cluster, 15)?;
    assert_eq!(get_status(&cluster, DEVICE).confirmation_wait, None);
    run_seconds(&mut cluster, 5)?;
    // A request updates the idle replica's clock.
    cluster.run_command(DEVICE, Request::GetStatus)?.unwrap();
    let cause = get_status(&cluster, DEVICE).confirmation_wait;
    assert!(cause.is_some_and(|cause| cause.contains("unconfirmed for 20 s")));
    cluster.reset_links(DEVICE);
    finish_scenario(&mut cluster)?;
    assert_eq!(get_status(&cluster, DEVICE).confirmation_wait, None);
    Ok(())
}

#[test]
fn lost_checkpoints_are_listed_only_until_they_are_refetched() -> TestResult {
    let mut checked_count = 0;
    for seed in 0..10 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        for _ in 0..4 {
            confirm_write(&mut cluster, DEVICE)?;
        }
        run_seconds(&mut cluster, 5)?;
        cluster.isolate_nodes(&[DEVICE]);
        cluster.stop_node(DEVICE, false);
        cluster.truncate_file(DEVICE, "history/");
        cluster.start_node(DEVICE)?;
        let report = cluster.get_storage(DEVICE).unwrap().recovery_report();
        let Some(problem) = report.describe_lost_checkpoints() else {
            continue;
        };
        checked_count += 1;
        assert!(get_status(&cluster, DEVICE).problems.contains(&problem));
        cluster.converge()?;
        let problems = get_status(&cluster, DEVICE).problems;
        assert!(!problems.contains(&problem), "seed {seed}: {problems:?}");
    }
    assert_ne!(checked_count, 0, "no seed lost a checkpoint");
    Ok(())
}

#[test]
fn a_hubs_report_reaches_a_device_whose_relay_has_only_a_lateral_link() -> TestResult {
    let mut config = ClusterConfig::new(3, 3);
    config.network.lateral_probability = 1.0;
    let (mut cluster, [relay, neighbour, device]) = (start_cluster_with(config)?, [3, 4, 5]);
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    for (sender, receiver) in [(relay, HUB), (device, HUB), (device, neighbour)] {
        cluster.block_direction(sender, receiver);
    }
    run_seconds(&mut cluster, 60)?;
    let text = get_status(&cluster, device).confirmation_wait.unwrap();
    assert!(text.contains("unreachable: node-1, node-2"), "{text}");
    Ok(())
}

#[test]
fn a_hubs_report_reaches_a_device_whose_upstream_peer_has_no_uplink() -> TestResult {
    let mut config = ClusterConfig::new(3, 4);
    config.network.lateral_probability = 1.0;
    let (mut cluster, [upstream, relay, neighbour, device]) =
        (start_cluster_with(config)?, [3, 4, 5, 6]);
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    // Only `neighbour` reaches the hub, and only `relay` reaches `neighbour`.
    for node in [upstream, relay, device] {
        cluster.block_direction(node, HUB);
    }
    for (sender, receiver) in [
        (upstream, neighbour),
        (device, neighbour),
        (device, upstream),
    ] {
        cluster.block_direction(sender, receiver);
    }
    run_seconds(&mut cluster, 60)?;
    // A report that arrives only at times is no explanation.
    for second in 0..90 {
        for node in [relay, upstream, device] {
            let text = get_status(&cluster, node).confirmation_wait.unwrap();
            assert!(
                text.contains("unreachable: node-1, node-2"),
                "node {node} after {second} s: {text}"
            );
        }
        run_seconds(&mut cluster, 1)?;
    }
    Ok(())
}

#[test]
fn a_lagging_device_shows_the_report_of_a_hub_that_its_chain_does_not_name() -> TestResult {
    let config = ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(1, 2)
    };
    let (mut cluster, [relay, device, new_hub]) = (start_cluster_with(config)?, [1, 2, 3]);
    cluster.stop_node(device, false);
    confirm_roles(&mut cluster, HUB, &[(new_hub, CONFIRMER_ROLES)])?;
    cluster.stop_node(HUB, false);
    run_seconds(&mut cluster, 20)?;
    cluster.block_direction(device, new_hub);
    cluster.stall_bulk_lane(relay);
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 20)?;
    let status = get_status(&cluster, device);
    assert_eq!(status.checkpoint_count, 0);
    let text = status.confirmation_wait.unwrap();
    assert!(text.contains("unreachable: node-0"), "{text}");
    Ok(())
}
