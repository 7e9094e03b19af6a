//! Decisions, recalls and removals reach a device whose downloads are stalled.

use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_ledger::reason::{INSUFFICIENT_STOCK, LOT_HELD, NOT_OWNER};
use kumo_log::EntryId;
use kumo_replica::{LogRange, Request, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};
use kumo_view::{Decision, Outcome, Reason};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICES: [NodeId; 3] = [3, 4, 5];
const DEVICE: NodeId = DEVICES[0];
const HOLD: &str = r#"{"type":"lot.hold","hold":"recall","item":"insulin","lot":"A-1"}"#;

fn format_insulin(kind: &str, lot: &str, quantity: u64) -> String {
    format!(
        r#"{{"type":"stock.{kind}","site":"north","item":"insulin","lot":"{lot}","quantity":{quantity}}}"#
    )
}

/// Starts one camp with 10 units of the lots `A-1` and `B-2`, and stalls the downloads of its devices.
fn start_lagging_camp() -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(3, DEVICES.len());
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    let receipts = ["A-1", "B-2"].map(|lot| format_insulin("receive", lot, 10));
    save_operations(&mut cluster, HUB, &receipts)?;
    cluster.converge()?;
    cluster.stall_downloads(&DEVICES);
    Ok(cluster)
}

fn confirm_at_hub(cluster: &mut Cluster, operations: &[impl AsRef<str>]) -> TestResult {
    let write = save_operations(cluster, HUB, operations)?;
    wait_until_confirmed(cluster, write)?;
    run_seconds(cluster, 1)
}

/// Writes `operation` with a precheck, and returns why that refuses it.
fn find_refusal(cluster: &mut Cluster, node: NodeId, operation: &str) -> Option<Reason> {
    let write = cluster.write_operations(node, &[operation], true).unwrap();
    match wait_for_reply(cluster, write).unwrap() {
        WriteState::Saved(_) => None,
        WriteState::Refused(RequestError::Rejected { reason, .. }) => Some(reason),
        state => panic!("{state:?}"),
    }
}

fn get_id(cluster: &Cluster, write: WriteId, offset: u64) -> EntryId {
    let WriteState::Saved(first) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    let index = first.index + offset;
    EntryId { index, ..first }
}

fn find_decision(cluster: &Cluster, node: NodeId, id: EntryId) -> Option<Decision> {
    read_view(cluster, node).get_receipt(id).unwrap()?.decision
}

fn count_bulletin_bytes(cluster: &Cluster) -> u64 {
    let counters = (0..3).flat_map(|hub| get_status(cluster, hub).counters);
    (counters.filter(|(name, _)| *name == "bulletin_bytes_sent"))
        .map(|(_, count)| count)
        .sum()
}

#[test]
fn a_lost_claim_is_decided_durably_while_the_view_still_applies_it() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    confirm_at_hub(&mut cluster, &[format_insulin("issue", "A-1", 10)])?;
    for device in DEVICES {
        let write = save_operations(&mut cluster, device, &[format_insulin("issue", "A-1", 1)])?;
        let id = get_id(&cluster, write, 0);
        cluster.run_until(Duration::from_secs(3), |cluster| {
            find_decision(cluster, device, id).is_some()
        })?;
        let expected = find_decision(&cluster, HUB, id);
        assert_eq!(
            expected.unwrap().outcome,
            Outcome::Rejected(INSUFFICIENT_STOCK)
        );
        cluster.isolate_nodes(&[device]);
        restart_node(&mut cluster, device, true)?;
        let receipt = find_receipt(&cluster, device, write).unwrap();
        assert_eq!(
            (receipt.is_confirmed, receipt.outcome, receipt.decision),
            (false, Outcome::Applied, expected)
        );
        cluster.heal_network();
        cluster.stall_downloads(&DEVICES);
        run_seconds(&mut cluster, 10)?;
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_recall_is_enforced_in_the_whole_camp_until_the_view_has_its_release() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    let length = read_view(&cluster, DEVICE).confirmed_length();
    confirm_at_hub(&mut cluster, &[HOLD])?;
    cluster.isolate_nodes(&DEVICES);
    restart_node(&mut cluster, DEVICE, true)?;
    for device in DEVICES {
        assert_eq!(read_view(&cluster, device).confirmed_length(), length);
        let cases = [
            (format_insulin("issue", "A-1", 1), Some(LOT_HELD)),
            (format_insulin("issue", "B-2", 1), None),
            (format_insulin("receive", "A-1", 1), None),
            (format_insulin("issue", "B-2", 99), Some(INSUFFICIENT_STOCK)),
        ];
        for (operation, expected) in cases {
            assert_eq!(
                find_refusal(&mut cluster, device, &operation),
                expected,
                "{operation}"
            );
        }
    }
    confirm_at_hub(&mut cluster, &[r#"{"type":"lot.release","hold":"recall"}"#])?;
    cluster.converge()?;
    assert_eq!(
        find_refusal(&mut cluster, DEVICE, &format_insulin("issue", "A-1", 1)),
        None
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_that_was_off_gets_the_recall_from_its_camp_without_a_hub() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    cluster.stop_node(DEVICE, false);
    run_seconds(&mut cluster, 20)?;
    confirm_at_hub(&mut cluster, &[HOLD])?;
    cluster.isolate_nodes(&DEVICES);
    run_seconds(&mut cluster, 60)?;
    cluster.start_node(DEVICE)?;
    run_seconds(&mut cluster, 10)?;
    let issue = format_insulin("issue", "A-1", 1);
    assert_eq!(find_refusal(&mut cluster, DEVICE, &issue), Some(LOT_HELD));
    finish_scenario(&mut cluster)
}

#[test]
fn more_holds_than_one_bulletin_has_all_arrive() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    let holds = (0..500).map(|index| {
        HOLD.replace("recall", &format!("r{index}"))
            .replace("A-1", &format!("C{index}"))
    });
    confirm_at_hub(&mut cluster, &Vec::from_iter(holds))?;
    run_seconds(&mut cluster, 5)?;
    for device in DEVICES {
        let view = read_view(&cluster, device);
        let holds = kumo_ledger::list_reported_holds(&view.urgent_rows(), &view).unwrap();
        assert_eq!(holds.len(), 500);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_new_protection_stops_claims_also_without_a_precheck() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    confirm_at_hub(
        &mut cluster,
        &[r#"{"type":"item.set","item":"insulin","protected":true}"#],
    )?;
    let issue = format_insulin("issue", "A-1", 1);
    let write = cluster.write_operations(DEVICE, &[&issue], false)?;
    let state = wait_for_reply(&mut cluster, write)?;
    assert!(
        matches!(
            state,
            WriteState::Refused(RequestError::Rejected {
                reason: NOT_OWNER,
                ..
            })
        ),
        "{state:?}"
    );
    let overriding_issue = issue.replace('}', r#","override_escrow":true}"#);
    assert_eq!(find_refusal(&mut cluster, DEVICE, &overriding_issue), None);
    finish_scenario(&mut cluster)
}

#[test]
fn a_removal_reaches_every_device_of_a_lagging_camp() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    cluster.stop_node(DEVICE, false);
    run_seconds(&mut cluster, 20)?;
    confirm_roles(&mut cluster, HUB, &[(DEVICE, &[])])?;
    let key = cluster.get_keypair(DEVICE).public_key();
    for device in &DEVICES[1..] {
        assert!(
            read_view(&cluster, *device)
                .chain()
                .membership()
                .can_write("node-3")
        );
        assert!(!cluster.get_members(*device).unwrap().members.contains(&key));
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_backlog_costs_few_bytes_and_its_old_entries_are_decided_on_request() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    let write = save_operations(&mut cluster, DEVICE, &[PUT; 5000])?;
    wait_until_confirmed(&mut cluster, write)?;
    run_seconds(&mut cluster, 3)?;
    let [first, last] = [0, 4999].map(|offset| get_id(&cluster, write, offset));
    assert!(find_decision(&cluster, DEVICE, last).is_some());
    assert_eq!(find_decision(&cluster, DEVICE, first), None);
    assert!(count_bulletin_bytes(&cluster) < 1000);
    let (log, indexes) = (first.log, first.index..last.index);
    let (range, is_awaited) = (LogRange { log, indexes }, true);
    cluster.start_command(DEVICE, Request::RequestDecisions { range, is_awaited })?;
    run_seconds(&mut cluster, 2)?;
    for id in (first.index..last.index).map(|index| EntryId { log, index }) {
        assert_eq!(
            find_decision(&cluster, DEVICE, id),
            find_decision(&cluster, HUB, id)
        );
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_camp_that_keeps_up_gets_no_bulletin() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    cluster.resume_downloads();
    for device in DEVICES.repeat(5) {
        confirm_write(&mut cluster, device)?;
        run_seconds(&mut cluster, 1)?;
    }
    assert_eq!(count_bulletin_bytes(&cluster), 0);
    Ok(())
}

#[test]
fn a_write_is_decided_after_its_hub_has_failed() -> TestResult {
    for hub in 0..3 {
        let mut cluster = start_lagging_camp()?;
        let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
        cluster.stop_node(hub, true);
        let id = get_id(&cluster, write, 0);
        cluster.run_until(TIMEOUT, |cluster| {
            find_decision(cluster, DEVICE, id).is_some()
        })?;
        assert!(!find_receipt(&cluster, DEVICE, write).unwrap().is_confirmed);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn only_the_confirmed_branch_of_a_fork_gets_a_decision() -> TestResult {
    let mut cluster = start_lagging_camp()?;
    let clone = cluster.fork_node(DEVICE)?;
    cluster.stall_downloads(&[clone]);
    cluster.isolate_nodes(&[clone]);
    wait_until_readable(&mut cluster, DEVICE)?;
    wait_until_readable(&mut cluster, clone)?;
    let writes = [
        save_operations(&mut cluster, DEVICE, &[PUT])?,
        save_operations(&mut cluster, clone, &[PUT])?,
    ];
    let id = get_id(&cluster, writes[0], 0);
    assert_eq!(get_id(&cluster, writes[1], 0), id);
    cluster.run_until(TIMEOUT, |cluster| {
        find_decision(cluster, DEVICE, id).is_some()
    })?;
    cluster.stop_node(DEVICE, false);
    cluster.heal_network();
    cluster.stall_downloads(&[clone, DEVICES[1], DEVICES[2]]);
    for _ in 0..200 {
        cluster.run_for(Duration::from_millis(100))?;
        assert_eq!(read_view(&cluster, clone).find_reported_decision(id), None);
    }
    Ok(())
}
