//! A waiver of destroyed entries confirms the rest of their log, and a late copy of them becomes a conflict.

use std::time::Duration;

use kumo_chain::{Change, RangeWaiver};
use kumo_ledger::query;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};
use kumo_view::{Outcome, Reason};

use crate::{retired_logs, support::*};

const DEVICE: NodeId = 3;
const NEIGHBOURS: [NodeId; 2] = [4, 5];
/// No codec shortens this item's name, so it occurs in both copies of a write.
const DESTROYED_ITEM: &str = "Zq7#xW";
/// The write at each index receives 2^index units.
const ITEMS: [&str; 6] = [
    "rice",
    DESTROYED_ITEM,
    "rice",
    DESTROYED_ITEM,
    "rice",
    DESTROYED_ITEM,
];
const INTACT_QUANTITY: u64 = 0b01_0101;

/// Has the offline device receive [`ITEMS`], lose three of those writes, and write again. Its neighbours have all six,
/// and are stopped.
fn destroy_writes(config: ClusterConfig) -> Result<(Cluster, Vec<WriteId>), Violation> {
    destroy_writes_in(start_cluster_with(config)?)
}

fn destroy_writes_in(cluster: Cluster) -> Result<(Cluster, Vec<WriteId>), Violation> {
    destroy_writes_after(cluster, |_| Ok(()))
}

/// Calls `prepare_disk` before the damage.
fn destroy_writes_after(
    mut cluster: Cluster,
    prepare_disk: impl FnOnce(&mut Cluster) -> TestResult,
) -> Result<(Cluster, Vec<WriteId>), Violation> {
    cluster.isolate_nodes(&[DEVICE, NEIGHBOURS[0], NEIGHBOURS[1]]);
    run_seconds(&mut cluster, 30)?;
    let mut writes = Vec::new();
    for (index, item) in ITEMS.iter().enumerate() {
        let operation = format_stock_operation("receive", 1 << index).replace("rice", item);
        writes.push(save_operations(&mut cluster, DEVICE, &[operation])?);
    }
    run_seconds(&mut cluster, 5)?;
    for node in NEIGHBOURS {
        assert_eq!(sum_stock(&cluster, node, "north"), 0b11_1111);
        cluster.stop_node(node, false);
    }
    prepare_disk(&mut cluster)?;
    for prefix in ["wal/", "integrity/"] {
        assert!(cluster.damage_bytes(DEVICE, prefix, DESTROYED_ITEM.as_bytes()));
    }
    cluster.heal_network();
    restart_node(&mut cluster, DEVICE, false)?;
    cluster.set_clock_offset(DEVICE, -3_600_000);
    writes.push(save_operations(&mut cluster, DEVICE, &[PUT])?);
    run_seconds(&mut cluster, 10)?;
    Ok((cluster, writes))
}

fn get_needed_waiver(cluster: &Cluster) -> RangeWaiver {
    get_status(cluster, DEVICE).needed_waivers.remove(0)
}

fn confirm_waiver(cluster: &mut Cluster, waiver: RangeWaiver) -> Result<Outcome, Violation> {
    let change = cluster.change_membership(0, vec![Change::WaiveEntries(waiver)])?;
    assert!(matches!(
        wait_for_reply(cluster, change)?,
        WriteState::Saved(_)
    ));
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, 0, change).is_some_and(|receipt| receipt.is_confirmed)
    })?;
    Ok(find_receipt(cluster, 0, change).unwrap().outcome)
}

/// Checks the ids, order and outcomes of `writes` after the waiver, and that each destroyed one is one conflict.
fn assert_recovered(cluster: &mut Cluster, writes: &[WriteId]) -> TestResult {
    finish_scenario(cluster)?;
    run_seconds(cluster, 30)?;
    finish_scenario(cluster)?;
    let mut receipts = Vec::from_iter(
        writes
            .iter()
            .map(|write| find_receipt(cluster, DEVICE, *write)),
    );
    // The destroyed end of the log needs no placeholder.
    assert!(receipts.remove(ITEMS.len() - 1).is_none());
    let receipts = Vec::from_iter(receipts.into_iter().map(Option::unwrap));
    assert!(receipts.is_sorted_by_key(|receipt| receipt.position));
    for (receipt, item) in receipts.iter().zip(ITEMS).take(ITEMS.len() - 1) {
        assert_eq!(
            receipt.outcome.reason(),
            (item == DESTROYED_ITEM).then_some(Reason::WAIVED)
        );
    }
    for node in 0..=NEIGHBOURS[1] {
        assert!(cluster.is_member(node));
        assert_eq!(sum_stock(cluster, node, "north"), INTACT_QUANTITY);
        let conflicts = query::list_conflicts(&read_view(cluster, node), None, None, FIRST_PAGE);
        assert_eq!(conflicts.unwrap().items.len(), 3);
        let mut problems = get_status(cluster, node).problems;
        problems.retain(|problem| node != DEVICE || !problem.contains("acknowledge-loss"));
        assert_eq!(problems, [""; 0], "node {node}");
    }
    Ok(())
}

#[test]
fn a_waiver_confirms_the_intact_writes_and_each_late_copy_is_one_conflict() -> TestResult {
    for is_fast_forward in [false, true] {
        let mut config = ClusterConfig::new(3, 3);
        if is_fast_forward {
            config.snapshots = crate::snapshots::create_config(3).snapshots;
        }
        let (mut cluster, writes) = destroy_writes(config)?;
        let waiver = get_needed_waiver(&cluster);
        assert_eq!(waiver.kept_ranges, [0..1, 2..3, 4..5]);
        assert!(confirm_waiver(&mut cluster, waiver)?.is_applied());
        wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
        for _ in 0..u32::from(is_fast_forward) * 100 {
            confirm_write(&mut cluster, 0)?;
        }
        assert_recovered(&mut cluster, &writes)?;
        assert_eq!(
            crate::snapshots::count_fast_forwards(&cluster, NEIGHBOURS[0]) > 0,
            is_fast_forward
        );
        for node in [DEVICE, NEIGHBOURS[0]] {
            restart_node(&mut cluster, node, true)?;
        }
        assert_recovered(&mut cluster, &writes)?;
    }
    Ok(())
}

#[test]
fn a_neighbour_that_has_forgotten_retired_logs_saves_its_late_copies() -> TestResult {
    let mut cluster = retired_logs::start_with_short_generations()?;
    retired_logs::retire_logs(&mut cluster)?;
    for node in NEIGHBOURS {
        retired_logs::wipe_node(&mut cluster, node)?;
    }
    let (mut cluster, writes) = destroy_writes_in(cluster)?;
    let waiver = get_needed_waiver(&cluster);
    assert!(confirm_waiver(&mut cluster, waiver)?.is_applied());
    wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
    finish_scenario(&mut cluster)?;
    run_seconds(&mut cluster, 30)?;
    let conflicts = query::list_conflicts(&read_view(&cluster, 0), None, None, FIRST_PAGE);
    assert_eq!(conflicts.unwrap().items.len(), 3);
    Ok(())
}

#[test]
fn a_late_copy_in_a_bundle_is_one_conflict() -> TestResult {
    let (mut cluster, writes) = destroy_writes(ClusterConfig::new(3, 3))?;
    cluster.isolate_nodes(&NEIGHBOURS);
    restart_node(&mut cluster, NEIGHBOURS[0], false)?;
    let bundle = cluster.export_bundle(NEIGHBOURS[0])?;
    for node in NEIGHBOURS {
        cluster.wipe_disk(node);
    }
    let waiver = get_needed_waiver(&cluster);
    confirm_waiver(&mut cluster, waiver)?;
    wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
    run_seconds(&mut cluster, 5)?;
    for hub in [0, 1] {
        cluster
            .import_bundle(hub, &bundle, bundle.len(), Duration::ZERO)?
            .unwrap();
    }
    assert_recovered(&mut cluster, &writes)
}

#[test]
fn a_crash_of_the_writer_or_a_neighbour_after_a_waiver_loses_nothing() -> TestResult {
    for call_count in 0..70 {
        let (mut cluster, writes) = destroy_writes(ClusterConfig {
            seed: call_count,
            ..ClusterConfig::new(3, 3)
        })?;
        let waiver = get_needed_waiver(&cluster);
        cluster.crash_after_calls(DEVICE, call_count, true);
        confirm_waiver(&mut cluster, waiver)?;
        run_seconds(&mut cluster, 5)?;
        restart_node(&mut cluster, DEVICE, true)?;
        wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
        cluster.wipe_disk(NEIGHBOURS[1]);
        cluster.start_node(NEIGHBOURS[0])?;
        cluster.crash_after_calls(NEIGHBOURS[0], call_count / 2, true);
        run_seconds(&mut cluster, 5)?;
        restart_node(&mut cluster, NEIGHBOURS[0], true)?;
        assert_recovered(&mut cluster, &writes)?;
    }
    Ok(())
}

#[test]
fn a_copy_that_races_with_the_placeholders_counts_once() -> TestResult {
    let mut quantities = std::collections::BTreeSet::new();
    for seed in 0..30 {
        let (mut cluster, writes) = destroy_writes(ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 3)
        })?;
        let waiver = get_needed_waiver(&cluster);
        cluster.stop_node(DEVICE, false);
        confirm_waiver(&mut cluster, waiver)?;
        cluster.start_node(DEVICE)?;
        cluster.run_for(std::time::Duration::from_millis(seed * 40))?;
        finish_scenario(&mut cluster)?;
        run_seconds(&mut cluster, 30)?;
        let quantity = sum_stock(&cluster, 0, "north");
        if quantity == INTACT_QUANTITY {
            assert_recovered(&mut cluster, &writes)?;
        } else {
            assert!(
                writes.iter().all(|write| cluster.is_confirmed(*write))
                    && cluster.is_member(DEVICE)
            );
            let conflicts = query::list_conflicts(&read_view(&cluster, 0), None, None, FIRST_PAGE);
            assert_eq!(conflicts.unwrap().items.len(), 0);
        }
        quantities.insert(quantity);
    }
    assert_eq!(quantities, [INTACT_QUANTITY, 0b11_1111].into());
    Ok(())
}

#[test]
fn a_waiver_that_omits_an_intact_write_changes_nothing_until_it_is_replaced() -> TestResult {
    let (mut cluster, writes) = destroy_writes(ClusterConfig::new(3, 3))?;
    let waiver = get_needed_waiver(&cluster);
    let kept_ranges = waiver.kept_ranges[..2].to_vec();
    confirm_waiver(
        &mut cluster,
        RangeWaiver {
            kept_ranges,
            ..waiver
        },
    )?;
    run_seconds(&mut cluster, 10)?;
    restart_node(&mut cluster, DEVICE, true)?;
    assert_eq!(get_needed_waiver(&cluster), waiver);
    confirm_waiver(&mut cluster, waiver)?;
    wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
    assert_recovered(&mut cluster, &writes)
}

#[test]
fn a_waiver_is_rejected_if_a_copy_was_confirmed_first() -> TestResult {
    let (mut cluster, writes) = destroy_writes(ClusterConfig::new(3, 3))?;
    let waiver = get_needed_waiver(&cluster);
    cluster.start_node(NEIGHBOURS[0])?;
    wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
    assert_eq!(
        confirm_waiver(&mut cluster, waiver)?,
        Outcome::Rejected(Reason::INVALID_CHANGE)
    );
    finish_scenario(&mut cluster)
}

#[test]
fn the_retry_of_a_destroyed_write_is_saved_again_and_counts_once() -> TestResult {
    for (is_acknowledged, is_waived_first, do_copies_return) in [
        (false, false, false),
        (true, false, false),
        (true, true, false),
        (false, false, true),
    ] {
        // A rewritten mirror has the keys in other frames than the entries, so the damage leaves the keys.
        let (mut cluster, writes) = destroy_writes_after(start_cluster(3, 3)?, |cluster| {
            delete_mirror(cluster, DEVICE);
            restart_node(cluster, DEVICE, false)?;
            run_seconds(cluster, 5)
        })?;
        if is_acknowledged {
            let reply = cluster.run_command(DEVICE, kumo_replica::Request::AcknowledgeLoss)?;
            assert!(reply.is_ok(), "{reply:?}");
        }
        let waiver = get_needed_waiver(&cluster);
        if is_waived_first {
            assert!(confirm_waiver(&mut cluster, waiver.clone())?.is_applied());
            run_seconds(&mut cluster, 30)?;
        }
        for (write, item) in writes.iter().zip(ITEMS) {
            let retry = cluster.retry_after_loss(*write)?.unwrap();
            let state = wait_for_reply(&mut cluster, retry)?;
            assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
            let is_saved_again = state != *cluster.get_write_state(*write);
            assert_eq!(is_saved_again, item == DESTROYED_ITEM, "{write:?}");
        }
        if do_copies_return {
            finish_scenario(&mut cluster)?;
        } else if !is_waived_first {
            assert!(confirm_waiver(&mut cluster, waiver)?.is_applied());
        }
        run_seconds(&mut cluster, 30)?;
        assert_eq!(sum_stock(&cluster, 0, "north"), 0b11_1111);
    }
    Ok(())
}

#[test]
fn the_status_never_advises_to_keep_an_index_that_is_waived() -> TestResult {
    let (mut cluster, writes) = destroy_writes(ClusterConfig::new(3, 3))?;
    let waiver = get_needed_waiver(&cluster);
    cluster.change_membership(0, vec![Change::WaiveEntries(waiver.clone())])?;
    // The device stores the first placeholder, and cannot upload it.
    for _ in 0..TIMEOUT.as_millis() {
        if (cluster.get_storage(DEVICE).unwrap().graph().unwrap()).get_stored_length(&waiver.log)
            >= 2
        {
            break;
        }
        cluster.run_for(Duration::from_millis(1))?;
    }
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(&mut cluster, 10)?;
    assert_eq!(get_needed_waiver(&cluster), waiver);
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        let advice = get_status(cluster, DEVICE).needed_waivers.pop();
        (advice.inspect(|advice| assert_eq!(*advice, waiver))).is_none()
    })?;
    wait_until_confirmed(&mut cluster, writes[ITEMS.len()])?;
    assert_recovered(&mut cluster, &writes)
}
