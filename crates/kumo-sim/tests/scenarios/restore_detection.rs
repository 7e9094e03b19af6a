//! Restores that only the storage nonce reveals, and what a node withholds after a restore.

use kumo_replica::{ConfirmerState, Request, RequestError};
use kumo_sim::{Cluster, NodeId, Violation, WriteState};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICE: NodeId = 1;

fn trust_intact_disk(cluster: &mut Cluster) -> Result<Result<(), RequestError>, Violation> {
    let accepts_data_loss = false;
    Ok(cluster
        .run_command(HUB, Request::TrustDisk { accepts_data_loss })?
        .map(drop))
}

#[test]
fn a_restored_hub_is_trusted_only_if_the_operator_accepts_the_loss() -> TestResult {
    let mut cluster = start_cluster(1, 0)?;
    confirm_write(&mut cluster, HUB)?;
    run_seconds(&mut cluster, 3)?;
    let backup = cluster.back_up_disk(HUB);
    restart_node(&mut cluster, HUB, false)?;
    run_seconds(&mut cluster, 3)?;
    cluster.restore_disk(HUB, &backup);
    cluster.start_node(HUB)?;
    let result = trust_intact_disk(&mut cluster)?;
    assert!(
        matches!(result, Err(RequestError::HubLostData(_))),
        "{result:?}"
    );
    assert_eq!(
        get_status(&cluster, HUB).confirmer_state,
        Some(ConfirmerState::Recovering)
    );
    cluster.trust_disk(HUB)?;
    cluster.run_until(TIMEOUT, |cluster| get_status(cluster, HUB).has_quorum)
}

#[test]
fn a_hub_whose_file_system_is_rolled_back_with_equal_votes_is_not_current() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    cluster.isolate_nodes(&[HUB]);
    run_seconds(&mut cluster, 30)?;
    let backup = cluster.back_up_disk(HUB);
    save_operations(&mut cluster, HUB, &[PUT])?;
    cluster.restore_disk(HUB, &backup);
    cluster.start_node(HUB)?;
    run_seconds(&mut cluster, 1)?;
    assert_eq!(
        get_status(&cluster, HUB).confirmer_state,
        Some(ConfirmerState::Recovering)
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_at_any_call_of_a_start_looks_like_no_restore() -> TestResult {
    let mut cluster = start_cluster(1, 0)?;
    for call_count in 0..60 {
        cluster.stop_node(HUB, false);
        cluster.crash_after_calls(HUB, call_count, false);
        cluster.start_node(HUB)?;
        run_seconds(&mut cluster, 1)?;
        restart_node(&mut cluster, HUB, false)?;
        let state = get_status(&cluster, HUB).confirmer_state;
        assert_eq!(
            state,
            Some(ConfirmerState::Current),
            "call_count {call_count}"
        );
    }
    Ok(())
}

#[test]
fn a_restart_does_not_end_the_catch_up_after_a_restore() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let backup = cluster.back_up_disk(DEVICE);
    let lost_write = confirm_write(&mut cluster, DEVICE)?;
    cluster.restore_files(DEVICE, &backup);
    for is_power_loss in [true, false, true] {
        cluster.stop_node(DEVICE, is_power_loss);
        cluster.start_node(DEVICE)?;
        cluster.stall_bulk_lane(HUB);
        run_seconds(&mut cluster, 2)?;
        let write = cluster.write_operations(DEVICE, &[PUT], false)?;
        let expected = WriteState::Refused(RequestError::CatchingUp);
        assert_eq!(wait_for_reply(&mut cluster, write)?, expected);
    }
    finish_scenario(&mut cluster)?;
    assert!(find_receipt(&cluster, DEVICE, lost_write).is_some());
    Ok(())
}

#[test]
fn a_restored_device_guarantees_nothing_until_a_hub_answers() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let format_operation = |kind: &str, quantity: u64| {
        format_stock_operation(kind, quantity).replace('}', r#","reservation":"r"}"#)
    };
    let is_issue_guaranteed = |cluster: &mut Cluster| {
        let write = save_operations(cluster, DEVICE, &[format_operation("issue", 1)])?;
        Ok(find_receipt(cluster, DEVICE, write).unwrap().is_guaranteed)
    };
    let operations = [
        format_stock_operation("receive", 9),
        format_operation("reserve", 9),
    ];
    save_operations(&mut cluster, DEVICE, &operations)?;
    cluster.converge()?;
    let backup = cluster.back_up_disk(DEVICE);
    assert!(is_issue_guaranteed(&mut cluster)?);
    cluster.converge()?;

    cluster.isolate_nodes(&[DEVICE]);
    cluster.restore_disk(DEVICE, &backup);
    for is_power_loss in [false, true] {
        restart_node(&mut cluster, DEVICE, is_power_loss)?;
        assert!(!is_issue_guaranteed(&mut cluster)?);
    }

    cluster.converge()?;
    run_seconds(&mut cluster, 10)?;
    cluster.isolate_nodes(&[DEVICE]);
    restart_node(&mut cluster, DEVICE, true)?;
    assert!(is_issue_guaranteed(&mut cluster)?);
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_stays_current_on_a_complete_copy_of_its_files() -> TestResult {
    let mut cluster = start_cluster(1, 0)?;
    confirm_write(&mut cluster, HUB)?;
    cluster.stop_node(HUB, false);
    let copy = cluster.back_up_disk(HUB);
    cluster.restore_files(HUB, &copy);
    cluster.start_node(HUB)?;
    assert_eq!(
        get_status(&cluster, HUB).confirmer_state,
        Some(ConfirmerState::Current)
    );
    finish_scenario(&mut cluster)
}
