//! A node shows only what survives a power loss.

use std::time::Duration;

use kumo_chain::{Change, Member, Role};
use kumo_log::Keypair;
use kumo_replica::{Reply, Request, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteState};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICE: NodeId = 1;
const OTHER_DEVICE: NodeId = 2;
/// A power loss keeps a random part of the unsynced data, so each scenario runs with several seeds.
const SEED_COUNT: u64 = 12;

/// Starts a cluster whose syncs are far slower than its views, with one confirmed unit of stock.
fn start_with_slow_disks(seed: u64) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        seed,
        max_sync_delay: Duration::from_millis(200),
        ..ClusterConfig::new(1, 2)
    })?;
    save_operations(&mut cluster, HUB, &[format_stock_operation("receive", 1)])?;
    run_seconds(&mut cluster, 61)?;
    Ok(cluster)
}

/// Cuts the power of `DEVICE` as soon as `is_shown` holds, and boots it offline.
fn cut_power_when(cluster: &mut Cluster, is_shown: impl Fn(&Cluster) -> bool) -> TestResult {
    let step = Duration::from_micros(200);
    let mut elapsed = Duration::ZERO;
    while !is_shown(cluster) {
        assert!(elapsed < TIMEOUT);
        cluster.run_for(step)?;
        elapsed += step;
    }
    cluster.isolate_nodes(&[DEVICE]);
    restart_node(cluster, DEVICE, true)
}

/// `writer` issues the last unit, and `DEVICE` loses power once it shows that.
fn check_shown_issue_survives(writer: NodeId, is_offline: bool) -> TestResult {
    for seed in 0..SEED_COUNT {
        let mut cluster = start_with_slow_disks(seed)?;
        if is_offline {
            cluster.isolate_nodes(&[HUB]);
            run_seconds(&mut cluster, 60)?;
        }
        cluster.write_operations(writer, &[format_stock_operation("issue", 1)], true)?;
        cut_power_when(&mut cluster, |cluster| {
            sum_stock(cluster, DEVICE, "north") == 0
        })?;
        assert_eq!(sum_stock(&cluster, DEVICE, "north"), 0, "seed {seed}");
        save_operations(&mut cluster, DEVICE, &[PUT])?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_shown_confirmed_entry_survives_a_power_loss() -> TestResult {
    check_shown_issue_survives(HUB, false)
}

#[test]
fn a_shown_tentative_entry_survives_a_power_loss() -> TestResult {
    check_shown_issue_survives(OTHER_DEVICE, true)
}

#[test]
fn an_own_write_is_shown_only_once_it_is_durable() -> TestResult {
    check_shown_issue_survives(DEVICE, true)
}

#[test]
fn the_cause_of_a_precheck_refusal_survives_a_power_loss() -> TestResult {
    for seed in 0..SEED_COUNT {
        let mut cluster = start_with_slow_disks(seed)?;
        let issue = [format_stock_operation("issue", 1)];
        cluster.write_operations(DEVICE, &issue, true)?;
        let second = cluster.write_operations(DEVICE, &issue, true)?;
        cut_power_when(&mut cluster, |cluster| {
            let state = cluster.get_write_state(second);
            matches!(state, WriteState::Refused(RequestError::Rejected { .. }))
        })?;
        assert_eq!(sum_stock(&cluster, DEVICE, "north"), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn the_checkpoint_count_of_a_status_survives_a_power_loss() -> TestResult {
    let get_count = |cluster: &Cluster| get_status(cluster, DEVICE).checkpoint_count;
    for seed in 0..SEED_COUNT {
        let mut cluster = start_with_slow_disks(seed)?;
        let previous_count = get_count(&cluster);
        cluster.write_operations(HUB, &[PUT], true)?;
        cut_power_when(&mut cluster, |cluster| get_count(cluster) > previous_count)?;
        assert!(get_count(&cluster) > previous_count, "seed {seed}");
    }
    Ok(())
}

#[test]
fn concurrent_writes_share_their_syncs() -> TestResult {
    let count_syncs = |cluster: &Cluster| {
        let counters = get_status(cluster, DEVICE).counters;
        counters
            .iter()
            .find(|(name, _)| *name == "syncs")
            .unwrap()
            .1
    };
    let mut cluster = start_with_slow_disks(0)?;
    cluster.isolate_nodes(&[DEVICE]);
    run_seconds(&mut cluster, 60)?;
    let previous_count = count_syncs(&cluster);
    for _ in 0..100 {
        cluster.write_operations(DEVICE, &[PUT], false)?;
    }
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    assert!(count_syncs(&cluster) <= previous_count + 2);
    Ok(())
}

#[test]
fn a_flush_of_the_view_follows_the_sync_of_its_checkpoints() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.view.unflushed_bytes = 0;
    let mut cluster = start_cluster_with(config)?;
    confirm_write(&mut cluster, HUB)?;
    run_seconds(&mut cluster, 10)?;
    let flushed_count = cluster
        .get_view(DEVICE)
        .unwrap()
        .get_status()
        .flushed_checkpoint_count;
    assert_eq!(flushed_count, get_status(&cluster, HUB).checkpoint_count);
    Ok(())
}

#[test]
fn issuing_a_key_waits_for_no_sync() -> TestResult {
    let mut cluster = start_with_slow_disks(0)?;
    let write = cluster.write_operations(DEVICE, &[PUT], true)?;
    let request = Request::IssueKey {
        operation_count: 1,
        body: Default::default(),
    };
    let reply = cluster.run_command(DEVICE, request)?;
    assert!(matches!(reply, Ok(Reply::IssuedKey(_))), "{reply:?}");
    assert_eq!(*cluster.get_write_state(write), WriteState::Pending);
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_under_steady_writes_shares_the_syncs_of_its_votes() -> TestResult {
    const WRITER: NodeId = 3;
    let read_counts = |cluster: &Cluster| {
        [0, 1, 2].map(|hub| {
            let status = get_status(cluster, hub);
            let mut counters = status.counters.iter();
            let sync_count = counters.find(|(name, _)| *name == "syncs").unwrap().1;
            [sync_count, status.checkpoint_count]
        })
    };
    let mut cluster = start_cluster_with(ClusterConfig::new(3, 1))?;
    // With this many members, the leader proposes about every 40 ms.
    let members = (0..=u8::MAX).map(|index| Member {
        name: format!("reader-{index}"),
        key: Keypair::from_seed(std::array::from_fn(|offset| index ^ offset as u8)).public_key(),
        roles: [Role::Reader].into(),
    });
    let change = cluster.change_membership(HUB, members.map(Change::Put).collect())?;
    wait_for_reply(&mut cluster, change)?;
    wait_until_confirmed(&mut cluster, change)?;
    confirm_write(&mut cluster, WRITER)?;
    run_seconds(&mut cluster, 5)?;
    let old_counts = read_counts(&cluster);
    for _ in 0..500 {
        cluster.write_operations(WRITER, &[PUT], false)?;
        cluster.run_for(Duration::from_millis(4))?;
    }
    for (counts, old_counts) in read_counts(&cluster).into_iter().zip(old_counts) {
        let [sync_count, checkpoint_count] = [0, 1].map(|index| counts[index] - old_counts[index]);
        assert!(
            checkpoint_count > 0 && 2 * sync_count <= 3 * checkpoint_count,
            "{sync_count} syncs for {checkpoint_count} checkpoints"
        );
    }
    finish_scenario(&mut cluster)
}
