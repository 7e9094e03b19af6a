//! Steps of rows: their size, their way through a site, and what interrupts them. The checker compares every view with a
//! plain replay.

use std::{num::NonZeroUsize, time::Duration};

use kumo_log::Hash;
use kumo_sim::{Cluster, ClusterConfig, Defect, NodeId, Violation};

use crate::snapshot_rows::format_large_put;
use crate::snapshots::{INTERVAL, create_config};
use crate::support::*;

const DEVICE: NodeId = 3;
const LINK_RATE: u32 = 100_000;
/// The entropy of each value.
const VALUE_BYTES: u64 = 4096;
const CHANGED_ROW_COUNT: u64 = 128;

fn get_counter(cluster: &Cluster, node: NodeId, name: &str) -> u64 {
    let counters = get_status(cluster, node).counters;
    counters
        .into_iter()
        .find(|(other, _)| *other == name)
        .unwrap()
        .1
}

fn create_slow_config(device_count: usize) -> ClusterConfig {
    let mut config = create_config(device_count);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(60), Duration::from_millis(61));
    config.snapshots.step_copy_delay_per_row = Duration::from_secs(1);
    config.snapshots.replay_limits.margin_bytes = 256 << 10;
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    config
}

/// Writes each of the first `row_count` rows `round_count` times.
fn write_rows(cluster: &mut Cluster, row_count: u64, round_count: u64) -> TestResult {
    for _ in 0..round_count {
        let seed = cluster.chain().confirmed_length();
        let puts = Vec::from_iter((0..row_count).map(|key| format_large_put(key, seed + key)));
        let write = save_operations(cluster, 0, &puts)?;
        wait_until_confirmed(cluster, write)?;
    }
    run_seconds(cluster, 3)
}

fn disconnect_devices(cluster: &mut Cluster, devices: &[NodeId]) {
    cluster.isolate_nodes(devices);
    (0..DEVICE).for_each(|hub| cluster.reset_links(hub));
}

/// The `devices` leave between two snapshot intervals, and miss five writes to each of [`CHANGED_ROW_COUNT`] rows.
fn leave_devices_behind(config: ClusterConfig, devices: &[NodeId]) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(config)?;
    write_rows(&mut cluster, 3, 1)?;
    cluster.converge()?;
    disconnect_devices(&mut cluster, devices);
    write_rows(&mut cluster, CHANGED_ROW_COUNT, 5)?;
    cluster.set_lane_rate(Some(LINK_RATE));
    Ok(cluster)
}

fn count_frames(cluster: &Cluster, node: NodeId) -> u64 {
    (get_status(cluster, node).snapshot_download).map_or(0, |progress| progress.stored_chunk_count)
}

fn wait_for_frames(cluster: &mut Cluster, node: NodeId, frame_count: u64) -> TestResult {
    cluster.run_until(TIMEOUT, |cluster| {
        count_frames(cluster, node) >= frame_count
    })
}

fn wait_until_caught_up(cluster: &mut Cluster, node: NodeId) -> TestResult {
    let length = cluster.chain().confirmed_length();
    wait_until_readable(cluster, node)?;
    cluster.run_until(TIMEOUT, |cluster| {
        read_view(cluster, node).confirmed_length() >= length
    })
}

fn has_hub_link(cluster: &Cluster, node: NodeId) -> bool {
    let hub_keys = Vec::from_iter((0..DEVICE).map(|hub| cluster.get_keypair(hub).public_key()));
    (get_status(cluster, node).peers.iter()).any(|peer| hub_keys.contains(&peer.key))
}

fn assert_one_step(cluster: &Cluster, node: NodeId) {
    let counts = ["snapshot_jumps", "steps_installed", "steps_failed"]
        .map(|name| get_counter(cluster, node, name));
    assert_eq!(counts, [1, 1, 0], "node {node}");
}

#[test]
fn a_returning_device_downloads_only_the_changed_rows_and_then_builds_the_snapshot() -> TestResult {
    let mut config = create_slow_config(1);
    config.snapshots.replay_limits.margin_bytes = 64 << 10;
    let mut cluster = start_cluster_with(config)?;
    write_rows(&mut cluster, CHANGED_ROW_COUNT + 3, 1)?;
    cluster.converge()?;
    let step_count = get_counter(&cluster, DEVICE, "steps_installed");
    disconnect_devices(&mut cluster, &[DEVICE]);
    // A restart loses every view but the present one.
    restart_node(&mut cluster, DEVICE, true)?;
    write_rows(&mut cluster, INTERVAL / 2, 12)?;
    let start_bytes = cluster.statistics().bulk_message_bytes;
    cluster.heal_network();
    wait_until_caught_up(&mut cluster, DEVICE)?;
    run_seconds(&mut cluster, 30)?;
    let byte_count = cluster.statistics().bulk_message_bytes - start_bytes;
    assert!(
        byte_count < 3 * INTERVAL / 2 * VALUE_BYTES,
        "{byte_count} bytes after {step_count} steps"
    );
    assert_one_step(&cluster, DEVICE);
    let [actual, expected] = [DEVICE, 0].map(|node| get_status(&cluster, node).snapshot_length);
    assert_eq!(actual, expected);
    let file_system = cluster.get_storage(DEVICE).unwrap().file_system();
    assert_eq!(file_system.list_directory("steps").unwrap(), []);
    finish_scenario(&mut cluster)
}

#[test]
fn a_step_has_only_a_prefix_of_the_random_key_of_a_changed_or_deleted_row() -> TestResult {
    const ROW_COUNT: u64 = 1_500;
    const KEY_ENTROPY_BYTES: u64 = 32;
    let mut config = create_slow_config(1);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(300), Duration::from_millis(301));
    config.snapshots.replay_limits.margin_bytes = 16 << 10;
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    let keys =
        Vec::from_iter((0..ROW_COUNT).map(|index| Hash::compute("key", &[&index.to_le_bytes()])));
    let format_put = |key, value| format!(r#"{{"type":"kv.put","key":"{key}","value":{value}}}"#);
    let puts = Vec::from_iter(keys.iter().map(|key| format_put(key, 1)));
    save_operations(&mut cluster, DEVICE, &puts)?;
    cluster.converge()?;
    disconnect_devices(&mut cluster, &[DEVICE]);
    let changes = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| match index % 2 {
        0 => format_put(key, 2),
        _ => format!(r#"{{"type":"kv.transact","conditions":[],"mutations":[{{"key":"{key}","delete":true}}]}}"#),
    }));
    // The step has the whole keys of the difference in which the device has left.
    save_operations(&mut cluster, 0, &[PUT; INTERVAL as usize])?;
    run_seconds(&mut cluster, 10)?;
    for operations in [&puts, &puts, &puts, &changes] {
        let write = save_operations(&mut cluster, 0, operations)?;
        wait_until_confirmed(&mut cluster, write)?;
    }
    run_seconds(&mut cluster, 3)?;
    let start_bytes = cluster.statistics().bulk_message_bytes;
    cluster.heal_network();
    wait_until_caught_up(&mut cluster, DEVICE)?;
    let byte_count = cluster.statistics().bulk_message_bytes - start_bytes;
    assert!(
        byte_count < ROW_COUNT * KEY_ENTROPY_BYTES / 2,
        "{byte_count} bytes"
    );
    assert_one_step(&cluster, DEVICE);
    finish_scenario(&mut cluster)
}

#[test]
fn a_plain_step_continues_modeled_once_its_link_proves_to_be_slow() -> TestResult {
    let mut config = create_slow_config(1);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(20), Duration::from_millis(21));
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = leave_devices_behind(config, &[DEVICE])?;
    let has_file = |cluster: &Cluster, extension| {
        let files = (cluster.get_storage(DEVICE).unwrap().file_system()).list_directory("steps");
        (files.unwrap_or_default().iter()).any(|file| file.name.ends_with(extension))
    };
    cluster.heal_network();
    wait_for_frames(&mut cluster, DEVICE, 2)?;
    assert!(has_file(&cluster, ".plain") && !has_file(&cluster, ".modeled"));
    cluster.run_until(TIMEOUT, |cluster| has_file(cluster, ".modeled"))?;
    wait_until_caught_up(&mut cluster, DEVICE)?;
    assert_one_step(&cluster, DEVICE);
    finish_scenario(&mut cluster)
}

#[test]
fn a_step_continues_after_outages_restarts_and_changes_of_the_hub() -> TestResult {
    let mut cluster = leave_devices_behind(create_slow_config(1), &[DEVICE])?;
    for round in 0..5 {
        cluster.heal_network();
        (0..DEVICE)
            .filter(|hub| *hub != round % DEVICE)
            .for_each(|hub| cluster.block_direction(hub, DEVICE));
        let stored_count = 4 * round as u64;
        cluster.run_until(TIMEOUT, |cluster| {
            // A step that began again would have fewer frames.
            let frame_count = count_frames(cluster, DEVICE);
            assert!(!(1..stored_count).contains(&frame_count), "round {round}");
            frame_count >= stored_count + 4
        })?;
        disconnect_devices(&mut cluster, &[DEVICE]);
        match round {
            1 => restart_node(&mut cluster, DEVICE, false)?,
            2 => (0..DEVICE).try_for_each(|hub| restart_node(&mut cluster, hub, false))?,
            _ => {}
        }
        run_seconds(&mut cluster, 20)?;
    }
    cluster.heal_network();
    wait_until_caught_up(&mut cluster, DEVICE)?;
    assert_one_step(&cluster, DEVICE);
    finish_scenario(&mut cluster)
}

#[test]
fn a_site_gets_a_step_once_and_another_relay_continues_it() -> TestResult {
    let (mut config, devices) = (create_slow_config(3), [3, 4, 5]);
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = leave_devices_behind(config, &devices)?;
    cluster.heal_network();
    devices
        .into_iter()
        .try_for_each(|node| wait_for_frames(&mut cluster, node, 12))?;
    let (relays, others): (Vec<_>, Vec<_>) = devices
        .into_iter()
        .partition(|node| has_hub_link(&cluster, *node));
    assert_eq!(relays.len(), 1);
    cluster.stop_node(relays[0], true);
    let length = cluster.chain().confirmed_length();
    cluster.run_until(TIMEOUT, |cluster| {
        others.iter().all(|&node| {
            // A step that began again would have fewer frames.
            assert!(!(1..12).contains(&count_frames(cluster, node)));
            read_view(cluster, node).confirmed_length() >= length
        })
    })?;
    others
        .into_iter()
        .for_each(|node| assert_one_step(&cluster, node));
    cluster.start_node(relays[0])?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_at_any_call_of_a_step_keeps_the_own_receipt() -> TestResult {
    for (call_count, is_power_loss) in (0..48).map(|index| (index / 2 + 4, index % 2 == 0)) {
        let mut config = create_slow_config(1);
        config.snapshots.replay_limits.margin_bytes = 0;
        let mut cluster = start_cluster_with(config)?;
        write_rows(&mut cluster, 1, 1)?;
        cluster.converge()?;
        (0..DEVICE).for_each(|hub| cluster.stall_bulk_lane(hub));
        let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
        run_seconds(&mut cluster, 1)?;
        cluster.stop_node(DEVICE, false);
        cluster.heal_network();
        write_rows(&mut cluster, 2, INTERVAL)?;
        cluster.isolate_nodes(&[DEVICE]);
        cluster.start_node(DEVICE)?;
        wait_until_readable(&mut cluster, DEVICE)?;
        cluster.crash_after_calls(DEVICE, call_count, is_power_loss);
        cluster.heal_network();
        run_seconds(&mut cluster, 4)?;
        restart_node(&mut cluster, DEVICE, is_power_loss)?;
        wait_until_caught_up(&mut cluster, DEVICE)?;
        run_seconds(&mut cluster, 2)?;
        assert_eq!(
            find_receipt(&cluster, DEVICE, write),
            find_receipt(&cluster, 0, write),
            "call {call_count}"
        );
        assert!(
            cluster
                .get_storage(DEVICE)
                .unwrap()
                .history()
                .get_first_index()
                > 0
        );
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_device_that_restarts_offline_during_an_installation_keeps_its_view() -> TestResult {
    let mut resumed_count = 0;
    for call_count in 4..28 {
        let mut config = create_slow_config(1);
        config.snapshots.replay_limits.margin_bytes = 0;
        let mut cluster = start_cluster_with(config)?;
        write_rows(&mut cluster, 1, 1)?;
        cluster.converge()?;
        disconnect_devices(&mut cluster, &[DEVICE]);
        write_rows(&mut cluster, 2, INTERVAL)?;
        cluster.crash_after_calls(DEVICE, call_count, false);
        cluster.heal_network();
        run_seconds(&mut cluster, 10)?;
        disconnect_devices(&mut cluster, &[DEVICE]);
        restart_node(&mut cluster, DEVICE, false)?;
        run_seconds(&mut cluster, 2)?;
        let chain = cluster.get_storage(DEVICE).unwrap().chain().unwrap();
        assert_eq!(
            read_view(&cluster, DEVICE).confirmed_length(),
            chain.confirmed_length(),
            "call {call_count}"
        );
        // Only the chain has advanced since the restart, so the view had the step before it.
        let counts =
            ["snapshot_jumps", "steps_installed"].map(|name| get_counter(&cluster, DEVICE, name));
        resumed_count += u64::from(counts == [1, 0]);
        finish_scenario(&mut cluster)?;
    }
    assert!(resumed_count > 0);
    Ok(())
}

#[test]
fn a_device_that_restarts_offline_after_a_step_builds_its_snapshot() -> TestResult {
    for is_power_loss in [false, true] {
        let mut cluster = leave_devices_behind(create_slow_config(1), &[DEVICE])?;
        cluster.heal_network();
        wait_until_caught_up(&mut cluster, DEVICE)?;
        let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
        wait_until_confirmed(&mut cluster, write)?;
        run_seconds(&mut cluster, 2)?;
        assert_one_step(&cluster, DEVICE);
        assert_eq!(get_status(&cluster, DEVICE).snapshot_length, 0);
        cluster.stop_node(DEVICE, is_power_loss);
        cluster.isolate_nodes(&[DEVICE]);
        cluster.start_node(DEVICE)?;
        run_seconds(&mut cluster, 2)?;
        let [actual, expected] = [DEVICE, 0].map(|node| get_status(&cluster, node).snapshot_length);
        assert_eq!(actual, expected, "is_power_loss={is_power_loss}");
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_view_that_is_lost_after_a_step_is_replaced_by_a_snapshot() -> TestResult {
    let mut cluster = leave_devices_behind(create_slow_config(1), &[DEVICE])?;
    cluster.heal_network();
    wait_until_caught_up(&mut cluster, DEVICE)?;
    assert_one_step(&cluster, DEVICE);
    assert_eq!(get_status(&cluster, DEVICE).snapshot_length, 0);
    cluster.stop_node(DEVICE, false);
    cluster.corrupt_view(DEVICE);
    cluster.start_node(DEVICE)?;
    finish_scenario(&mut cluster)
}

#[test]
fn the_next_snapshot_repairs_a_step_of_a_hub_whose_view_has_diverged() -> TestResult {
    let mut config = create_slow_config(1);
    config.snapshots.replay_limits.margin_bytes = 0;
    config.snapshots.debounce_delay = Duration::from_secs(20);
    config.defect = Some(Defect::DivergentApplication);
    let mut cluster = start_cluster_with(config)?;
    write_rows(&mut cluster, 1, 1)?;
    cluster.converge()?;
    disconnect_devices(&mut cluster, &[DEVICE]);
    // Node 0 ignores the third entry.
    let format_put = |index| format_large_put(u64::from(index == 2), index);
    let operations = Vec::from_iter((0..2 * INTERVAL).map(format_put));
    cluster.write_operations(2, &operations, false)?;
    for second in 0..90 {
        if second == 5 {
            cluster.heal_network();
            (1..DEVICE).for_each(|hub| cluster.block_direction(hub, DEVICE));
        }
        if let Err(violation) = run_seconds(&mut cluster, 1) {
            assert_eq!(violation.property, kumo_sim::Property::IdenticalViews);
        }
    }
    assert_eq!(get_counter(&cluster, DEVICE, "steps_installed"), 1);
    assert!(get_status(&cluster, DEVICE).problems[0].contains("and was replaced"));
    assert_eq!(
        read_view(&cluster, DEVICE).digest(),
        read_view(&cluster, 1).digest()
    );
    Ok(())
}

#[test]
fn a_device_whose_view_lags_on_a_fast_link_skips_the_checkpoints_that_it_stores() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    config.view.step_entry_count = 4;
    let mut cluster = start_cluster_with(config)?;
    cluster.converge()?;
    cluster.set_view_delay(DEVICE, Duration::from_millis(200));
    for _ in 0..25 {
        cluster.write_operations(0, &[PUT; 32], false)?;
        cluster.run_for(Duration::from_millis(400))?;
    }
    let started_at = cluster.now();
    wait_until_caught_up(&mut cluster, DEVICE)?;
    // The entries alone would take 30 s more.
    assert!(
        cluster.now() - started_at < Duration::from_secs(8),
        "{:?}",
        cluster.now() - started_at
    );
    assert!(get_counter(&cluster, DEVICE, "steps_installed") > 0);
    cluster.set_view_delay(DEVICE, Duration::ZERO);
    finish_scenario(&mut cluster)
}

#[test]
fn an_overload_ends_although_the_site_has_changed_its_relay_meanwhile() -> TestResult {
    let (mut config, devices) = (create_config(2), [3, 4]);
    config.camp_count = NonZeroUsize::new(1);
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    config.view.step_entry_count = 4;
    let mut cluster = start_cluster_with(config)?;
    cluster.converge()?;
    let write_entries = |cluster: &mut Cluster| {
        for _ in 0..25 {
            cluster.write_operations(0, &[PUT; 32], false)?;
            cluster.run_for(Duration::from_millis(400))?;
        }
        Ok::<_, Violation>(devices.map(|node| get_counter(cluster, node, "steps_installed")))
    };
    (devices.iter()).for_each(|&node| cluster.set_view_delay(node, Duration::from_millis(200)));
    write_entries(&mut cluster)?;
    (devices.iter()).for_each(|&node| cluster.set_view_delay(node, Duration::ZERO));
    let relay = (devices.into_iter())
        .find(|&node| has_hub_link(&cluster, node))
        .unwrap();
    (0..DEVICE).for_each(|hub| cluster.block_direction(hub, relay));
    run_seconds(&mut cluster, 60)?;
    assert!(!has_hub_link(&cluster, relay));
    let step_counts = devices.map(|node| get_counter(&cluster, node, "steps_installed"));
    assert_ne!(step_counts, [0; 2]);
    write_entries(&mut cluster)?;
    run_seconds(&mut cluster, 10)?;
    assert_eq!(write_entries(&mut cluster)?, step_counts);
    finish_scenario(&mut cluster)
}
