//! What following the fleet costs a camp, with and without a budget.

use std::{num::NonZeroUsize, time::Duration};

use kumo_log::Hash;
use kumo_replica::Demand;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteState};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICES: [NodeId; 2] = [3, 4];
/// 10 bytes a second, and a full balance of 72 kB.
const BUDGET: u64 = 864_000;

/// Three hubs, and a camp of two devices, of which only the one that is no relay has the setting `budget`.
/// Returns the relay and that device.
fn start_camp(budget: Option<u64>) -> Result<(Cluster, NodeId, NodeId), Violation> {
    let mut config = ClusterConfig::new(3, DEVICES.len());
    config.camp_count = NonZeroUsize::new(1);
    (config.network.min_delay, config.network.max_delay) =
        (Duration::from_millis(20), Duration::from_millis(21));
    config.snapshots.interval = 512;
    let mut cluster = start_cluster_with(config)?;
    let mut devices = DEVICES;
    devices.sort_by_key(|node| cluster.get_keypair(*node).public_key());
    let [relay, device] = devices;
    cluster.set_uplink_budget(relay, None)?;
    run_seconds(&mut cluster, 10)?;
    cluster.set_uplink_budget(device, budget)?;
    run_seconds(&mut cluster, 30)?;
    assert!(has_hub_link(&cluster, relay) && !has_hub_link(&cluster, device));
    Ok((cluster, relay, device))
}

fn has_hub_link(cluster: &Cluster, node: NodeId) -> bool {
    let is_hub = |key| (0..3).any(|hub| cluster.get_keypair(hub).public_key() == key);
    (get_status(cluster, node).peers.iter()).any(|peer| is_hub(peer.key))
}

fn count_site_bytes(cluster: &Cluster) -> u64 {
    DEVICES
        .map(|node| cluster.count_uplink_bytes(node))
        .iter()
        .sum()
}

fn count_reported_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    get_status(cluster, node).uplink.day_bytes.values().sum()
}

fn is_current(cluster: &Cluster, node: NodeId) -> bool {
    cluster.get_view(node).is_some()
        && read_view(cluster, node).confirmed_length() == cluster.chain().confirmed_length()
}

/// Confirms `count` puts of 32 random bytes to `key_count` keys, in one request.
fn confirm_puts(cluster: &mut Cluster, count: u64, key_count: u64) -> TestResult {
    let first = cluster.chain().confirmed_length();
    let format_put = |number: u64| {
        let (key, value) = (
            number % key_count,
            Hash::compute("value", &[&number.to_le_bytes()]),
        );
        format!(r#"{{"type":"kv.put","key":"k{key}","value":"{value}"}}"#)
    };
    let write = save_operations(
        cluster,
        HUB,
        &Vec::from_iter((first..first + count).map(format_put)),
    )?;
    wait_until_confirmed(cluster, write)
}

/// Writes five times a second.
fn write_steadily(cluster: &mut Cluster, seconds: u64) -> TestResult {
    for _ in 0..5 * seconds {
        save_operations(cluster, HUB, &[PUT])?;
        cluster.run_for(Duration::from_millis(100))?;
    }
    Ok(())
}

#[test]
fn steady_writes_take_few_bytes_and_a_waiting_client_gets_them_at_once() -> TestResult {
    let (mut cluster, _, device) = start_camp(None)?;
    write_steadily(&mut cluster, 10)?;
    let (started_at, start_bytes) = (cluster.now(), count_site_bytes(&cluster));
    write_steadily(&mut cluster, 30)?;
    let rate = (count_site_bytes(&cluster) - start_bytes) / (cluster.now() - started_at).as_secs();
    assert!(rate < 250, "{rate} bytes per second");

    for _ in 0..5 {
        write_steadily(&mut cluster, 1)?;
        let write = save_operations(&mut cluster, device, &[PUT])?;
        cluster.run_for(Duration::from_millis(700))?;
        assert!(find_receipt(&cluster, device, write).is_some_and(|receipt| receipt.is_confirmed));
    }
    cluster.set_demand(device, Demand::View)?;
    for _ in 0..5 {
        write_steadily(&mut cluster, 1)?;
        cluster.run_for(Duration::from_millis(700))?;
        assert!(is_current(&cluster, device));
    }
    finish_scenario(&mut cluster)
}

#[test]
fn view_waits_for_the_balance_and_says_so() -> TestResult {
    let (mut cluster, relay, device) = start_camp(Some(BUDGET / 10))?;
    let start_bytes = count_site_bytes(&cluster);
    confirm_puts(&mut cluster, 400, 400)?;
    run_seconds(&mut cluster, 120)?;
    for node in [relay, device] {
        let status = get_status(&cluster, node);
        assert!(!is_current(&cluster, node) && status.has_quorum);
        assert!(
            status.uplink.view_age >= Some(Duration::from_secs(118)),
            "{status:?}"
        );
        let cause = status.confirmation_wait.unwrap();
        assert!(cause.contains("budget of 0.0864 MB a day"), "{cause}");
    }
    let byte_count = count_site_bytes(&cluster) - start_bytes;
    assert!(byte_count < 1_000, "{byte_count} bytes");

    cluster.set_demand(device, Demand::View)?;
    cluster.run_until(Duration::from_secs(2), |cluster| {
        is_current(cluster, device)
    })?;
    cluster.set_demand(device, Demand::None)?;
    run_seconds(&mut cluster, 2)?;
    assert_eq!(
        get_status(&cluster, device).uplink.view_age,
        Some(Duration::ZERO)
    );
    confirm_puts(&mut cluster, 1, 1)?;
    run_seconds(&mut cluster, 60)?;
    assert!(!is_current(&cluster, device), "the overrun is not repaid");

    cluster.set_uplink_budget(device, None)?;
    finish_scenario(&mut cluster)
}

#[test]
fn site_stays_within_its_budget_by_steps() -> TestResult {
    const BYTES_PER_SECOND: u64 = 200;
    let (mut cluster, _, device) = start_camp(Some(BYTES_PER_SECOND * 86_400))?;
    // Uses up the full balance.
    cluster.set_demand(device, Demand::View)?;
    while get_status(&cluster, device).uplink.balance_bytes > Some(0) {
        let puts = format!(
            r#"{{"type":"kv.put","key":"k0","value":"{}"}}"#,
            create_noise(&cluster)
        );
        save_operations(
            &mut cluster,
            device,
            &[puts, PUT.replace("\"k\"", "\"k0\"")],
        )?;
        run_seconds(&mut cluster, 2)?;
    }
    cluster.set_demand(device, Demand::None)?;
    run_seconds(&mut cluster, 2)?;
    let (started_at, start_bytes) = (cluster.now(), count_site_bytes(&cluster));
    // The entries take five times the budget, and their ten rows little.
    for _ in 0..60 {
        confirm_puts(&mut cluster, 160, 10)?;
        run_seconds(&mut cluster, 5)?;
    }
    let byte_count = count_site_bytes(&cluster) - start_bytes;
    let allowed_bytes = BYTES_PER_SECOND * (cluster.now() - started_at).as_secs();
    assert!(
        byte_count <= allowed_bytes,
        "{byte_count} of {allowed_bytes} bytes"
    );
    let age = get_status(&cluster, device).uplink.view_age.unwrap();
    let lag = cluster.chain().confirmed_length() - read_view(&cluster, device).confirmed_length();
    assert!(
        age < Duration::from_secs(90) && lag < 3_000,
        "{age:?}, {lag} entries"
    );
    cluster.set_demand(device, Demand::View)?;
    finish_scenario(&mut cluster)
}

/// 30 kB that do not compress, and differ for each length of the chain.
fn create_noise(cluster: &Cluster) -> String {
    let length = cluster.chain().confirmed_length();
    let hash_part =
        |part: u64| Hash::compute("noise", &[&length.to_le_bytes(), &part.to_le_bytes()]);
    (0..940).map(|part| hash_part(part).to_string()).collect()
}

#[test]
fn devices_of_a_delayed_site_see_each_others_writes_and_upload_them() -> TestResult {
    let (mut cluster, relay, device) = start_camp(Some(1_000))?;
    confirm_puts(&mut cluster, 100, 100)?;
    let first = save_operations(&mut cluster, relay, &[PUT])?;
    run_seconds(&mut cluster, 2)?;
    assert!(cluster.is_confirmed(first));
    assert!(find_receipt(&cluster, device, first).is_some_and(|receipt| !receipt.is_confirmed));

    // A further write is gathered with later ones, unless its client waits.
    let second = save_operations(&mut cluster, device, &[PUT])?;
    run_seconds(&mut cluster, 10)?;
    assert!(!cluster.is_confirmed(second));
    cluster.set_demand(device, Demand::Upload)?;
    run_seconds(&mut cluster, 1)?;
    assert!(cluster.is_confirmed(second) && !is_current(&cluster, device));
    cluster.set_demand(device, Demand::None)?;
    let third = save_operations(&mut cluster, device, &[PUT])?;
    cluster.run_until(Duration::from_secs(105), |cluster| {
        cluster.is_confirmed(third)
    })?;

    cluster.set_demand(device, Demand::Confirmation)?;
    cluster.run_until(Duration::from_secs(2), |cluster| {
        is_current(cluster, device)
    })?;
    finish_scenario(&mut cluster)
}

#[test]
fn recall_overtakes_a_delayed_view_and_a_protection_ends_the_delay() -> TestResult {
    let (mut cluster, _, device) = start_camp(Some(1_000))?;
    let receive = r#"{"type":"stock.receive","site":"north","item":"rice","lot":"A","quantity":9}"#;
    let issue = receive.replace("receive", "issue");
    save_operations(&mut cluster, device, &[receive])?;
    confirm_puts(&mut cluster, 100, 100)?;
    save_operations(
        &mut cluster,
        HUB,
        &[r#"{"type":"lot.hold","hold":"recall","item":"rice","lot":"A"}"#],
    )?;
    run_seconds(&mut cluster, 2)?;
    let write = cluster.write_operations(device, &[issue], true)?;
    let state = wait_for_reply(&mut cluster, write)?;
    assert!(
        matches!(state, WriteState::Refused(_)) && !is_current(&cluster, device),
        "{state:?}"
    );

    save_operations(
        &mut cluster,
        HUB,
        &[r#"{"type":"item.set","item":"salt","protected":true}"#],
    )?;
    run_seconds(&mut cluster, 3)?;
    assert!(is_current(&cluster, device));
    confirm_puts(&mut cluster, 100, 100)?;
    run_seconds(&mut cluster, 10)?;
    assert!(!is_current(&cluster, device));
    cluster.set_demand(device, Demand::View)?;
    finish_scenario(&mut cluster)
}

#[test]
fn bytes_and_budget_survive_restarts_and_a_change_of_relay() -> TestResult {
    let (mut cluster, relay, device) = start_camp(Some(BUDGET))?;
    confirm_puts(&mut cluster, 400, 400)?;
    run_seconds(&mut cluster, 70)?;
    let is_counted =
        |cluster: &Cluster, node| count_reported_bytes(cluster, node) == count_site_bytes(cluster);
    assert!(count_site_bytes(&cluster) > 12_800 && is_counted(&cluster, device));

    cluster.stop_node(relay, true);
    run_seconds(&mut cluster, 90)?;
    assert!(has_hub_link(&cluster, device) && is_counted(&cluster, device));
    let balance = get_status(&cluster, device).uplink.balance_bytes.unwrap();
    assert!(balance < 72_000 - 12_800, "{balance}");

    // The former relay has no setting, and keeps the budget of the absent device.
    cluster.start_node(relay)?;
    run_seconds(&mut cluster, 90)?;
    DEVICES
        .iter()
        .for_each(|node| cluster.stop_node(*node, true));
    let expected_bytes = count_site_bytes(&cluster);
    cluster.start_node(relay)?;
    let status = get_status(&cluster, relay).uplink;
    assert_eq!(status.budget, Some(BUDGET));
    assert_eq!(count_reported_bytes(&cluster, relay), expected_bytes);
    cluster.set_demand(relay, Demand::View)?;
    cluster.set_demand(device, Demand::View)?;
    finish_scenario(&mut cluster)
}

#[test]
fn wiped_device_and_change_of_membership_do_not_wait_for_the_budget() -> TestResult {
    let (mut cluster, _, device) = start_camp(Some(1_000))?;
    confirm_puts(&mut cluster, 100, 100)?;
    cluster.wipe_disk(device);
    cluster.start_node(device)?;
    cluster.run_until(TIMEOUT, |cluster| is_current(cluster, device))?;

    confirm_roles(&mut cluster, HUB, &[(device, ADMIN_ROLES)])?;
    cluster.set_demand(device, Demand::View)?;
    cluster.run_until(TIMEOUT, |cluster| is_current(cluster, device))?;
    cluster.set_demand(device, Demand::None)?;
    run_seconds(&mut cluster, 2)?;
    confirm_puts(&mut cluster, 100, 100)?;
    let other = DEVICES[usize::from(device == DEVICES[0])];
    confirm_roles(&mut cluster, device, &[(other, ADMIN_ROLES)])?;
    cluster.set_demand(device, Demand::View)?;
    finish_scenario(&mut cluster)
}

#[test]
fn grant_completes_at_a_hub_without_the_certificate_of_its_last_checkpoint() -> TestResult {
    let (mut cluster, relay, device) = start_camp(Some(100 * BUDGET))?;
    let peers = get_status(&cluster, relay).peers;
    let is_linked = |hub: &NodeId| {
        (peers.iter()).any(|peer| peer.key == cluster.get_keypair(*hub).public_key())
    };
    let second_hub = (1..3).find(|hub| !is_linked(hub)).unwrap();
    cluster.stop_node(second_hub, false);
    run_seconds(&mut cluster, 20)?;
    cluster.stall_downloads(&[relay]);
    for _ in 0..3 {
        confirm_puts(&mut cluster, 1, 1)?;
        run_seconds(&mut cluster, 3)?;
    }
    // It catches up with one message, which has only the certificate of the newest checkpoint.
    cluster.start_node(second_hub)?;
    run_seconds(&mut cluster, 10)?;
    assert!(!is_current(&cluster, relay));
    for hub in (0..3).filter(|hub| *hub != second_hub) {
        for node in DEVICES {
            cluster.block_direction(hub, node);
            cluster.block_direction(node, hub);
        }
    }
    cluster.reset_links(relay);
    cluster.resume_downloads();
    cluster.run_until(Duration::from_secs(120), |cluster| {
        is_current(cluster, device)
    })?;
    cluster.set_demand(device, Demand::View)?;
    finish_scenario(&mut cluster)
}
