//! Beyond the fault model: every confirmer loses state, and a device still holds the certified chain.
//!
//! The simulator fails any step that certifies over a lost checkpoint.

use kumo_replica::{Request, RequestError};
use kumo_sim::{Backup, Cluster, ClusterConfig, NodeId, Violation, WriteId};

use crate::support::*;

struct Loss {
    cluster: Cluster,
    device: NodeId,
    /// The last confirmed write, which only `device` holds.
    write: WriteId,
}

/// Cuts the device off, and starts every hub with an empty or an old disk. The founder is at first the
/// only confirmer, as after `kumo init`.
fn lose_all_hubs(hub_count: usize, is_wiped: bool, is_rebooted: bool) -> Result<Loss, Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..ClusterConfig::new(hub_count, 1)
    })?;
    for hub in 1..hub_count {
        confirm_roles(&mut cluster, 0, &[(hub, CONFIRMER_ROLES)])?;
    }
    cluster.converge()?;
    let backups: Vec<_> = (0..hub_count)
        .map(|hub| match is_wiped {
            true => Backup::default(),
            false => cluster.back_up_disk(hub),
        })
        .collect();
    let device = hub_count;
    let write = confirm_write(&mut cluster, device)?;
    cluster.converge()?;
    cluster.isolate_nodes(&[device]);
    for (hub, backup) in backups.iter().enumerate() {
        cluster.restore_disk(hub, backup);
        cluster.stop_node(hub, is_rebooted);
    }
    (0..hub_count).try_for_each(|hub| cluster.start_node(hub))?;
    Ok(Loss {
        cluster,
        device,
        write,
    })
}

impl Loss {
    /// Reconnects the device, and vouches for each hub once it has the device's chain.
    fn trust_restored_hubs(&mut self) -> TestResult {
        self.cluster.heal_network();
        let expected_count = self.cluster.chain().checkpoint_count();
        run_seconds(&mut self.cluster, 100)?;
        for hub in 0..self.device {
            let status = get_status(&self.cluster, hub);
            assert_eq!(
                (status.checkpoint_count, status.has_quorum),
                (expected_count, false)
            );
        }
        (0..self.device).try_for_each(|hub| self.cluster.trust_disk(hub))
    }

    /// Reconnects the device, and requires the hubs to continue its chain.
    fn check_recovery(mut self) -> TestResult {
        self.cluster.heal_network();
        confirm_write(&mut self.cluster, self.device)?;
        finish_scenario(&mut self.cluster)?;
        let receipt = find_receipt(&self.cluster, 0, self.write);
        assert!(receipt.is_some_and(|receipt| receipt.is_confirmed));
        Ok(())
    }
}

#[test]
fn hubs_that_can_detect_their_loss_fetch_the_chain_and_wait_for_the_operator() -> TestResult {
    for hub_count in 1..=3 {
        for (is_wiped, is_rebooted) in [(true, false), (true, true), (false, false)] {
            let mut loss = lose_all_hubs(hub_count, is_wiped, is_rebooted)?;
            run_seconds(&mut loss.cluster, 100)?;
            // A later process must still know of the loss.
            loss.cluster.stop_node(0, is_rebooted);
            loss.cluster.start_node(0)?;
            run_seconds(&mut loss.cluster, 100)?;
            let wait_reason = get_status(&loss.cluster, 0).confirmation_wait;
            assert!(wait_reason.is_some_and(|reason| reason.contains("trust-disk")));
            loss.trust_restored_hubs()?;
            loss.check_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn a_disk_is_not_trusted_while_a_linked_device_has_more_checkpoints() -> TestResult {
    for (hub_count, delay_seconds) in [(1, 20), (1, 100), (3, 20), (3, 100)] {
        let mut loss = lose_all_hubs(hub_count, false, false)?;
        loss.cluster.heal_network();
        loss.cluster.stall_bulk_lane(loss.device);
        run_seconds(&mut loss.cluster, delay_seconds)?;
        let hub = (0..hub_count).find(|hub| {
            let status = get_status(&loss.cluster, *hub);
            status.known_checkpoint_count > status.checkpoint_count
        });
        let reply = loss.cluster.run_command(
            hub.unwrap(),
            Request::TrustDisk {
                accepts_data_loss: true,
            },
        )?;
        assert!(matches!(reply, Err(RequestError::TrustIneffective(_))));
        loss.trust_restored_hubs()?;
        loss.check_recovery()?;
    }
    Ok(())
}

#[test]
fn restored_and_rebooted_hubs_continue_the_chain_of_a_device_that_connects_in_time() -> TestResult {
    for (hub_count, delay_seconds) in [(1, 28), (2, 4), (3, 4)] {
        let mut loss = lose_all_hubs(hub_count, false, true)?;
        run_seconds(&mut loss.cluster, delay_seconds)?;
        loss.check_recovery()?;
    }
    Ok(())
}

#[test]
fn restored_and_rebooted_hubs_wait_for_a_linked_device_that_is_ahead_and_supplies_nothing()
-> TestResult {
    for hub_count in 1..=3 {
        let mut loss = lose_all_hubs(hub_count, false, true)?;
        loss.cluster.heal_network();
        loss.cluster.stall_bulk_lane(loss.device);
        run_seconds(&mut loss.cluster, 100)?;
        assert!(!get_status(&loss.cluster, 0).has_quorum);
        loss.check_recovery()?;
    }
    Ok(())
}

#[test]
fn rebooted_hubs_with_intact_disks_confirm_although_no_device_is_reachable() -> TestResult {
    for (hub_count, device_count, limit_seconds) in [(1, 0, 6), (1, 1, 31), (2, 1, 6), (3, 1, 6)] {
        let mut cluster = start_cluster(hub_count, device_count)?;
        confirm_write(&mut cluster, 0)?;
        (0..hub_count + device_count).for_each(|node| cluster.stop_node(node, true));
        (0..hub_count).try_for_each(|hub| cluster.start_node(hub))?;
        wait_until_readable(&mut cluster, 0)?;
        let write = save_operations(&mut cluster, 0, &[PUT])?;
        run_seconds(&mut cluster, limit_seconds)?;
        assert!(cluster.is_confirmed(write), "{hub_count} hubs");
    }
    Ok(())
}

#[test]
fn a_founder_that_loses_power_at_its_first_start_does_not_count_as_wiped() -> TestResult {
    for seed in 0..8 {
        let mut cluster = Cluster::start(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        restart_node(&mut cluster, 0, true)?;
        confirm_write(&mut cluster, 0)?;
    }
    Ok(())
}

#[test]
fn a_device_behind_another_names_the_missing_hubs_while_it_has_a_route_to_a_hub() -> TestResult {
    let mut cluster = start_cluster(3, 2)?;
    confirm_write(&mut cluster, 0)?;
    let cut_uplink = |cluster: &mut Cluster, device| {
        cluster.block_direction(0, device);
        cluster.block_direction(device, 0);
    };
    cut_uplink(&mut cluster, 4);
    (1..3).for_each(|hub| cluster.stop_node(hub, false));
    for is_routed in [true, false] {
        run_seconds(&mut cluster, 60)?;
        let text = get_status(&cluster, 4).confirmation_wait.unwrap();
        assert_eq!(
            text.contains("(unreachable: node-1, node-2)"),
            is_routed,
            "{text}"
        );
        cut_uplink(&mut cluster, 3);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_shows_a_report_that_arrived_before_its_checkpoints() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..ClusterConfig::new(2, 1)
    })?;
    cluster.isolate_nodes(&[2]);
    cluster.reset_links(2);
    confirm_roles(&mut cluster, 0, &[(1, CONFIRMER_ROLES)])?;
    cluster.stop_node(0, false);
    cluster.set_free_bytes(2, Some(0));
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    assert_eq!(get_status(&cluster, 2).checkpoint_count, 0);
    cluster.set_free_bytes(2, None);
    cluster.run_until(TIMEOUT, |cluster| {
        let wait = get_status(cluster, 2).confirmation_wait;
        wait.is_some_and(|text| text.contains("unreachable: node-0"))
    })
}

const NON_MEMBER: NodeId = 3;

/// Wipes all three hubs. Returns an older and a newer bundle of theirs.
fn wipe_hubs_beside_non_member() -> Result<(Cluster, [Vec<bytes::Bytes>; 2]), Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(3, 0)
    })?;
    let mut bundles = [Vec::new(), Vec::new()];
    for bundle in &mut bundles {
        for _ in 0..3 {
            confirm_write(&mut cluster, 0)?;
        }
        cluster.converge()?;
        *bundle = cluster.export_bundle(0)?;
    }
    (0..3).for_each(|hub| cluster.wipe_disk(hub));
    (0..3).try_for_each(|hub| cluster.start_node(hub))?;
    Ok((cluster, bundles))
}

/// Imports the first `record_count` of `records` on the non-member. Returns whether a hub then waits for that import.
fn import_on_non_member(
    cluster: &mut Cluster,
    records: &[bytes::Bytes],
    record_count: usize,
) -> Result<bool, Violation> {
    let result = cluster.import_bundle(NON_MEMBER, records, record_count, Default::default())?;
    assert_eq!(result, Ok(()));
    run_seconds(cluster, 20)?;
    let expected_count = get_status(cluster, NON_MEMBER).checkpoint_count;
    let statuses = [0, 1, 2].map(|hub| get_status(cluster, hub));
    assert!((statuses.iter()).all(|status| status.checkpoint_count == expected_count));
    let mut causes = statuses
        .into_iter()
        .flat_map(|status| status.confirmation_wait);
    Ok(causes.any(|cause| cause.contains("only part of a bundle")))
}

#[test]
fn wiped_hubs_resume_from_the_whole_backup_of_a_non_member() -> TestResult {
    let (mut cluster, [_, records]) = wipe_hubs_beside_non_member()?;
    assert!(!import_on_non_member(
        &mut cluster,
        &records,
        records.len()
    )?);
    (0..3).try_for_each(|hub| cluster.trust_disk(hub))?;
    confirm_write(&mut cluster, 0)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_of_a_new_non_member_does_not_end_the_wait_for_its_truncated_backup() -> TestResult {
    let (mut cluster, [_, records]) = wipe_hubs_beside_non_member()?;
    let longer = [&records[..], &[Default::default()]].concat();
    assert!(import_on_non_member(&mut cluster, &longer, records.len())?);
    let checkpoint_count = cluster.chain().checkpoint_count();
    let request = Request::StateImportLength { checkpoint_count };
    assert!(cluster.run_command(NON_MEMBER, request)?.is_ok());
    cluster.stop_node(NON_MEMBER, false);
    cluster.start_node(NON_MEMBER)?;
    assert!(import_on_non_member(&mut cluster, &[], 0)?);
    assert!(!import_on_non_member(
        &mut cluster,
        &records,
        records.len()
    )?);
    Ok(())
}

#[test]
fn wiped_hubs_wait_for_the_rest_of_the_truncated_backup_of_a_non_member() -> TestResult {
    let (mut cluster, [older, newer]) = wipe_hubs_beside_non_member()?;
    let longer = [&newer[..], &[Default::default()]].concat();
    for (records, record_count, is_wait_expected) in [
        (&older, older.len(), false),
        (&longer, newer.len(), true),
        (&older, older.len(), true),
        (&newer, newer.len(), false),
    ] {
        let is_waiting = import_on_non_member(&mut cluster, records, record_count)?;
        assert_eq!(is_waiting, is_wait_expected, "{record_count} records");
    }
    Ok(())
}
