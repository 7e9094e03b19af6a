//! Backlogs and checkpoints that cross slow links as coded streams.

use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

/// Has each of `device_count` offline devices save `receipt_count` receipts.
fn create_backlogs(device_count: usize, receipt_count: usize) -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(1, device_count);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(300), Duration::from_millis(301));
    config.network.fault_probability = 0.1;
    let mut cluster = start_cluster_with(config)?;
    (1..=device_count).for_each(|node| cluster.isolate_nodes(&[node]));
    run_seconds(&mut cluster, 60)?;
    for node in (1..=device_count).cycle().take(device_count * 10) {
        let format_receipt = |index| {
            let item = format!(
                "rice in sacks of 25 kg from the harvest of district {}",
                index % 20
            );
            format!(
                r#"{{"type":"stock.receive","site":"north","item":"{item}","lot":"{item}","quantity":1}}"#
            )
        };
        save_operations(
            &mut cluster,
            node,
            &Vec::from_iter((0..receipt_count / 10).map(format_receipt)),
        )?;
    }
    Ok(cluster)
}

fn count_events(cluster: &Cluster, name: &str) -> u64 {
    cluster.statistics().counts.get(name).copied().unwrap_or(0)
}

fn check_merge(cluster: &mut Cluster, node: NodeId, expected_stock: u64) -> TestResult {
    finish_scenario(cluster)?;
    assert_eq!(sum_stock(cluster, node, "north"), expected_stock);
    assert_eq!(count_events(cluster, "link closed by a replica"), 0);
    Ok(())
}

#[test]
fn a_coded_upload_continues_after_each_lost_link() -> TestResult {
    let mut cluster = create_backlogs(1, 16_000)?;
    cluster.heal_network();
    for _ in 0..2 {
        let count = count_events(&cluster, "coded batch");
        cluster.run_until(TIMEOUT, |cluster| {
            count_events(cluster, "coded batch") >= count + 4 && sum_stock(cluster, 0, "north") > 0
        })?;
        assert!((1..16_000).contains(&sum_stock(&cluster, 0, "north")));
        cluster.reset_links(1);
    }
    check_merge(&mut cluster, 1, 16_000)
}

#[test]
fn senders_beyond_the_limit_of_streams_fall_back_to_plain_batches() -> TestResult {
    let mut cluster = create_backlogs(18, 1_000)?;
    cluster.heal_network();
    for (sender, receiver) in (1..=18).flat_map(|node| (1..=18).map(move |other| (node, other))) {
        cluster.block_direction(sender, receiver);
    }
    cluster.run_until(TIMEOUT, |cluster| sum_stock(cluster, 18, "north") == 18_000)?;
    assert!(count_events(&cluster, "stream refused") > 0);
    check_merge(&mut cluster, 1, 18_000)
}

#[test]
fn a_deferred_backlog_is_confirmed_after_its_sender_has_left() -> TestResult {
    let mut cluster = create_backlogs(1, 50_000)?;
    let start_length = cluster.chain().confirmed_length();
    let count_confirmed = |cluster: &Cluster| cluster.chain().confirmed_length() - start_length;
    cluster.heal_network();
    // The hub's disk confirms the backlog more slowly than it arrives.
    cluster.set_admission_window(0, 4_096);
    cluster.set_sync_delay(0, Duration::from_secs(1));
    cluster.run_until(TIMEOUT, |cluster| count_confirmed(cluster) > 30_000)?;
    cluster.stop_node(1, false);
    assert!(get_status(&cluster, 0).unconfirmed_entry_count + count_confirmed(&cluster) < 50_000);
    cluster.run_until(TIMEOUT, |cluster| count_confirmed(cluster) == 50_000)
}

#[test]
fn a_slow_downlink_delays_neither_a_backlog_nor_the_write_that_follows_it() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(300), Duration::from_millis(301));
    let mut cluster = start_cluster_with(config)?;
    confirm_write(&mut cluster, 1)?;
    let (started_at, start_length) = (cluster.now(), cluster.chain().confirmed_length());
    for _ in 0..8 {
        cluster.write_operations(0, &[PUT; 5_000], false)?;
    }
    confirm_write(&mut cluster, 1)?;
    assert_eq!(cluster.chain().confirmed_length() - start_length, 40_001);
    let delay = cluster.now() - started_at;
    assert!(delay <= Duration::from_millis(500), "{delay:?}");
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_follows_28_writes_per_second_at_5_kbit_per_second() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.network.fault_probability = 0.1;
    let mut cluster = start_cluster_with(config)?;
    cluster.set_uplink_rate(0, 625);
    let receipt = format_stock_operation("receive", 1);
    for index in 0..1_700 {
        cluster.write_operations(0, &[&receipt], false)?;
        cluster.run_for(Duration::from_millis(35))?;
        if index == 1_000 {
            confirm_roles(&mut cluster, 0, &[(1, ADMIN_ROLES)])?;
        }
    }
    let lag = cluster.chain().confirmed_length() - read_view(&cluster, 1).confirmed_length();
    assert!(lag < 5 * 28, "the device lacks {lag} entries");
    assert_eq!(count_events(&cluster, "link closed by a replica"), 0);
    finish_scenario(&mut cluster)
}

#[test]
fn trucks_that_return_together_get_each_others_entries_coded() -> TestResult {
    let mut config = ClusterConfig::new(1, 4);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(300), Duration::from_millis(301));
    let mut cluster = start_cluster_with(config)?;
    (1..=4).for_each(|node| cluster.isolate_nodes(&[node]));
    run_seconds(&mut cluster, 60)?;
    let operation = format!(
        r#"{{"type":"kv.put","key":"{}","value":1}}"#,
        "k".repeat(80)
    );
    for node in (1..=4).cycle().take(48) {
        save_operations(&mut cluster, node, &[&operation; 1_250])?;
    }
    let start_length = cluster.chain().confirmed_length();
    cluster.heal_network();
    for (sender, receiver) in (1..=4).flat_map(|node| (1..=4).map(move |other| (node, other))) {
        cluster.block_direction(sender, receiver);
    }
    // By then every truck awaits the confirmation of a large upload.
    cluster.run_until(TIMEOUT, |cluster| {
        cluster.chain().confirmed_length() > start_length + 30_000
    })?;
    let (coded_count, checkpoint_count) = (
        count_events(&cluster, "coded checkpoint"),
        cluster.chain().checkpoint_count(),
    );
    cluster.run_until(TIMEOUT, |cluster| {
        cluster.chain().confirmed_length() >= start_length + 60_000
    })?;
    run_seconds(&mut cluster, 1)?;
    let counts = [
        count_events(&cluster, "coded checkpoint") - coded_count,
        cluster.chain().checkpoint_count() - checkpoint_count,
    ];
    assert!(
        counts[0] >= 3 * counts[1],
        "coded messages and checkpoints: {counts:?}"
    );
    Ok(())
}

#[test]
fn a_hubs_large_entries_after_a_merge_reach_the_uploader_coded() -> TestResult {
    let mut cluster = create_backlogs(1, 3_000)?;
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| sum_stock(cluster, 0, "north") == 3_000)?;
    run_seconds(&mut cluster, 3)?;
    let coded_count = count_events(&cluster, "coded checkpoint");
    // As with the reconciles of a merge, the checkpoint has few entries and many bytes.
    let operations = Vec::from_iter((0..400_u32).map(|index| {
        let value = kumo_log::Hash::compute("value", &[&index.to_le_bytes()]);
        format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
    }));
    save_operations(&mut cluster, 0, &operations)?;
    run_seconds(&mut cluster, 3)?;
    assert!(count_events(&cluster, "coded checkpoint") > coded_count);
    check_merge(&mut cluster, 1, 3_000)
}
