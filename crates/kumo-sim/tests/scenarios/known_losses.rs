//! A node that knows that it lost data guarantees nothing until it has every earlier write of its member.

use kumo_replica::Request;
use kumo_sim::{Backup, Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

fn format_reserved_operation(kind: &str, quantity: u64) -> String {
    format_stock_operation(kind, quantity).replace('}', r#","reservation":"r"}"#)
}

/// Gives `device` a confirmed reservation, and returns a backup of its disk that has it.
fn reserve_stock(cluster: &mut Cluster, device: NodeId) -> Result<Backup, Violation> {
    let operations = [
        format_stock_operation("receive", 99),
        format_reserved_operation("reserve", 99),
    ];
    save_operations(cluster, device, &operations)?;
    cluster.converge()?;
    Ok(cluster.back_up_disk(device))
}

/// Disconnects `device`, since every confirmed issue from a reservation is guaranteed, and has it issue one unit.
fn is_issue_guaranteed(cluster: &mut Cluster, device: NodeId) -> Result<bool, Violation> {
    cluster.isolate_nodes(&[device]);
    let write = save_operations(cluster, device, &[format_reserved_operation("issue", 1)])?;
    wait_until_readable(cluster, device)?;
    Ok(find_receipt(cluster, device, write).unwrap().is_guaranteed)
}

/// Checks that `device` guarantees an offline issue after it has synchronized.
fn assert_guarantees_resume(cluster: &mut Cluster, device: NodeId) -> TestResult {
    cluster.converge()?;
    run_seconds(cluster, 10)?;
    assert!(is_issue_guaranteed(cluster, device)?);
    finish_scenario(cluster)
}

#[test]
fn a_restored_device_guarantees_nothing_while_a_neighbour_has_yet_to_upload_its_write() -> TestResult
{
    const NEIGHBOUR: NodeId = 2;
    const DEVICE: NodeId = 1;
    for is_neighbour_destroyed in [false, true] {
        let mut config = ClusterConfig::new(1, 2);
        config.network.lateral_probability = 1.0;
        let cluster = &mut start_cluster_with(config)?;
        let backup = reserve_stock(cluster, DEVICE)?;
        cluster.isolate_nodes(&[DEVICE, NEIGHBOUR]);
        run_seconds(cluster, 30)?;
        let write = save_operations(cluster, DEVICE, &[format_reserved_operation("issue", 1)])?;
        run_seconds(cluster, 5)?;
        assert!(find_receipt(cluster, NEIGHBOUR, write).is_some());
        cluster.restore_files(DEVICE, &backup);
        cluster.heal_network();
        cluster.stall_bulk_lane(NEIGHBOUR);
        run_seconds(cluster, 10)?;
        cluster.start_node(DEVICE)?;
        run_seconds(cluster, 60)?;
        assert!(find_receipt(cluster, DEVICE, write).is_none());
        assert!(!is_issue_guaranteed(cluster, DEVICE)?);

        // The device remembers the neighbour's report.
        cluster.stop_node(NEIGHBOUR, false);
        cluster.heal_network();
        restart_node(cluster, DEVICE, true)?;
        run_seconds(cluster, 60)?;
        assert!(!is_issue_guaranteed(cluster, DEVICE)?);
        let problems = get_status(cluster, DEVICE).problems;
        assert!(problems[0].contains("which a peer stores"), "{problems:?}");
        if is_neighbour_destroyed {
            cluster
                .run_command(DEVICE, Request::AcknowledgeLoss)?
                .unwrap();
            run_seconds(cluster, 5)?;
            assert_eq!(get_status(cluster, DEVICE).problems, [""; 0]);
        }
        assert_guarantees_resume(cluster, DEVICE)?;
    }
    Ok(())
}

#[test]
fn a_restored_device_guarantees_nothing_on_the_word_of_a_lagging_hub() -> TestResult {
    const LAGGING_HUB: NodeId = 2;
    const DEVICE: NodeId = 3;
    let cluster = &mut start_cluster(3, 1)?;
    let backup = reserve_stock(cluster, DEVICE)?;
    cluster.isolate_nodes(&[LAGGING_HUB]);
    run_seconds(cluster, 30)?;
    let write = save_operations(cluster, DEVICE, &[format_reserved_operation("issue", 1)])?;
    wait_until_confirmed(cluster, write)?;
    run_seconds(cluster, 5)?;
    cluster.restore_files(DEVICE, &backup);
    cluster.heal_network();
    for hub in 0..LAGGING_HUB {
        cluster.stall_bulk_lane(hub);
        cluster.block_direction(hub, DEVICE);
        cluster.block_direction(DEVICE, hub);
    }
    cluster.start_node(DEVICE)?;
    run_seconds(cluster, 90)?;
    assert!(find_receipt(cluster, DEVICE, write).is_none());
    assert!(!is_issue_guaranteed(cluster, DEVICE)?);
    assert_guarantees_resume(cluster, DEVICE)
}

/// Has hub 0 of three confirm a write, and returns a backup that lacks it, and the confirmed length that it has served.
fn back_up_before_write(cluster: &mut Cluster) -> Result<(Backup, u64), Violation> {
    let backup = cluster.back_up_disk(0);
    confirm_write(cluster, 0)?;
    cluster.converge()?;
    Ok((backup, read_view(cluster, 0).confirmed_length()))
}

fn assert_first_view_has(cluster: &mut Cluster, expected_length: u64) -> TestResult {
    wait_until_readable(cluster, 0)?;
    assert!(read_view(cluster, 0).confirmed_length() >= expected_length);
    finish_scenario(cluster)
}

#[test]
fn a_restored_and_rebooted_hub_serves_no_read_until_it_reaches_a_quorum() -> TestResult {
    let cluster = &mut start_cluster(3, 0)?;
    let (backup, served_length) = back_up_before_write(cluster)?;
    cluster.isolate_nodes(&[0]);
    cluster.restore_files(0, &backup);
    cluster.stop_node(0, true);
    cluster.start_node(0)?;
    run_seconds(cluster, 700)?;
    assert!(cluster.get_view(0).is_none());
    let problems = get_status(cluster, 0).problems;
    assert!(problems[0].contains("serves no reads"), "{problems:?}");
    save_operations(cluster, 0, &[PUT])?;
    cluster.heal_network();
    assert_first_view_has(cluster, served_length)
}

#[test]
fn a_hub_that_is_restored_from_an_image_serves_no_read_before_it_has_the_checkpoints_of_reachable_hubs()
-> TestResult {
    let cluster = &mut start_cluster(3, 0)?;
    let (backup, served_length) = back_up_before_write(cluster)?;
    cluster.restore_disk(0, &backup);
    cluster.stop_node(0, true);
    cluster.start_node(0)?;
    assert_first_view_has(cluster, served_length)
}

#[test]
fn a_rebooted_hub_that_reaches_no_other_hub_serves_reads() -> TestResult {
    let cluster = &mut start_cluster(3, 0)?;
    cluster.isolate_nodes(&[0]);
    cluster.stop_node(0, true);
    cluster.start_node(0)?;
    run_seconds(cluster, 6)?;
    assert!(cluster.get_view(0).is_some());
    Ok(())
}
