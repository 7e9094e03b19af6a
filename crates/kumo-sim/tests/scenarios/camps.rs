//! Relays and hubs that the production topology chooses, and their failures in the middle of an upload.

use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

const HUB_COUNT: usize = 3;
const DEVICES: [NodeId; 4] = [3, 4, 5, 6];

fn start_camp(seed: u64) -> Result<Cluster, Violation> {
    let mut config = ClusterConfig::new(HUB_COUNT, DEVICES.len());
    (config.seed, config.camp_count) = (seed, NonZeroUsize::new(1));
    config.network.max_delay = Duration::from_millis(100);
    let mut cluster = start_cluster_with(config)?;
    run_seconds(&mut cluster, 5)?;
    Ok(cluster)
}

/// Returns the device and the hub of the camp's only uplink.
#[track_caller]
fn find_uplink(cluster: &Cluster) -> [NodeId; 2] {
    let mut uplinks = Vec::new();
    for device in DEVICES {
        for peer in cluster
            .get_status(device)
            .iter()
            .flat_map(|status| &status.peers)
        {
            let hub = (0..HUB_COUNT).find(|hub| cluster.get_keypair(*hub).public_key() == peer.key);
            uplinks.extend(hub.map(|hub| [device, hub]));
        }
    }
    assert_eq!(uplinks.len(), 1, "{uplinks:?}");
    uplinks[0]
}

#[test]
fn an_upload_continues_after_a_silent_failure_of_the_relay_or_its_hub() -> TestResult {
    for seed in 0..6 {
        let mut cluster = start_camp(seed)?;
        let uplink = find_uplink(&cluster);
        let writer = DEVICES
            .into_iter()
            .find(|device| *device != uplink[0])
            .unwrap();
        let write = save_operations(&mut cluster, writer, &[PUT; 200])?;
        let victim = uplink[seed as usize % 2];
        cluster.pause_node(victim);
        let next_write = save_operations(&mut cluster, writer, &[PUT; 200])?;
        cluster.run_until(Duration::from_secs(10), |cluster| {
            cluster.is_confirmed(write) && cluster.is_confirmed(next_write)
        })?;
        cluster.stop_node(victim, true);
        run_seconds(&mut cluster, 5)?;
        assert!(!find_uplink(&cluster).contains(&victim));
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn no_device_claims_a_quorum_three_seconds_after_its_uplink_is_cut() -> TestResult {
    for seed in 0..6 {
        let mut cluster = start_camp(seed)?;
        cluster.isolate_nodes(&DEVICES);
        run_seconds(&mut cluster, 3)?;
        for device in DEVICES {
            let status = get_status(&cluster, device);
            assert!(!status.has_quorum, "seed {seed}, device {device}");
            assert!(status.confirmation_wait.unwrap().contains("uplink"));
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_camp_replaces_its_cloned_relay() -> TestResult {
    let mut cluster = start_camp(0)?;
    let [relay, _] = find_uplink(&cluster);
    let clone = cluster.clone_node(relay);
    cluster.start_node(clone)?;
    run_seconds(&mut cluster, 20)?;
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(100))?;
        let mut others = DEVICES.into_iter().filter(|device| *device != relay);
        assert!(others.all(|device| get_status(&cluster, device).has_quorum));
    }
    Ok(())
}

#[test]
fn each_copy_of_a_device_keeps_the_uplink_for_several_round_trips() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    let clone = cluster.clone_node(1);
    cluster.start_node(clone)?;
    run_seconds(&mut cluster, 20)?;
    for node in [1, clone] {
        let mut samples = Vec::new();
        for _ in 0..150 {
            cluster.run_for(Duration::from_millis(100))?;
            samples.push(!get_status(&cluster, node).peers.is_empty());
        }
        assert!(samples.windows(25).any(|window| window == [true; 25]));
    }
    Ok(())
}

#[test]
fn no_device_blames_a_working_uplink_for_a_lost_majority() -> TestResult {
    let mut cluster = start_camp(0)?;
    let [_, linked_hub] = find_uplink(&cluster);
    cluster.isolate_nodes(&Vec::from_iter(
        (0..HUB_COUNT).filter(|hub| *hub != linked_hub),
    ));
    let mut causes = Vec::new();
    for _ in 0..400 {
        cluster.run_for(Duration::from_millis(20))?;
        causes.extend(
            DEVICES
                .iter()
                .filter_map(|device| get_status(&cluster, *device).confirmation_wait),
        );
    }
    assert!(!causes.is_empty());
    assert_eq!(causes.iter().find(|cause| cause.contains("uplink")), None);
    Ok(())
}

#[test]
fn copies_that_dial_at_the_same_time_each_get_the_uplink() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    let clones = [(); 2].map(|()| cluster.clone_node(1));
    for clone in clones {
        cluster.start_node(clone)?;
    }
    run_seconds(&mut cluster, 20)?;
    // The redial delays of both displaced copies end during the pause.
    let copies = [1, clones[0], clones[1]];
    for node in copies {
        cluster.pause_node(node);
    }
    run_seconds(&mut cluster, 6)?;
    for node in copies {
        cluster.resume_node(node)?;
    }
    run_seconds(&mut cluster, 10)?;
    for node in copies {
        let mut samples = Vec::new();
        for _ in 0..600 {
            cluster.run_for(Duration::from_millis(100))?;
            samples.push(!get_status(&cluster, node).peers.is_empty());
        }
        assert!(
            samples.windows(10).any(|window| window == [true; 10]),
            "node {node} never keeps the uplink for 1 s"
        );
    }
    Ok(())
}

#[test]
fn a_device_behind_a_relay_is_in_contact_with_a_hub_that_has_no_quorum() -> TestResult {
    let mut cluster = start_camp(0)?;
    (1..HUB_COUNT).for_each(|hub| cluster.stop_node(hub, false));
    run_seconds(&mut cluster, 30)?;
    let list_contact_times = |cluster: &Cluster| {
        DEVICES.map(|device| get_status(cluster, device).last_hub_contact_ms.unwrap())
    };
    let expected = list_contact_times(&cluster).map(|time_ms| time_ms + 10_000);
    run_seconds(&mut cluster, 10)?;
    assert_eq!(list_contact_times(&cluster), expected);
    Ok(())
}

#[test]
fn each_of_six_copies_of_a_device_keeps_the_uplink_for_several_seconds() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    let clones = [(); 5].map(|()| cluster.clone_node(1));
    clones
        .iter()
        .try_for_each(|clone| cluster.start_node(*clone))?;
    for node in clones {
        let (mut linked_seconds, deadline) = (0, cluster.now() + Duration::from_secs(300));
        while linked_seconds < 5 {
            assert!(
                cluster.now() < deadline,
                "node {node} never keeps the uplink"
            );
            run_seconds(&mut cluster, 1)?;
            let is_linked = !get_status(&cluster, node).peers.is_empty();
            linked_seconds = if is_linked { linked_seconds + 1 } else { 0 };
        }
    }
    Ok(())
}

/// Cuts off four of 12 hubs with every device, after `election_count` elections. One of the four has `queue_delay`.
/// Returns how long any of them reports a quorum.
fn measure_false_quorum(
    election_count: u32,
    queue_delay: Duration,
    includes_leader: bool,
) -> Result<Duration, Violation> {
    let (hubs, devices) = (0..12, 12..16);
    let mut config = ClusterConfig::new(hubs.len(), devices.len());
    config.camp_count = NonZeroUsize::new(2);
    let mut cluster = start_cluster_with(config)?;
    for _ in 0..election_count {
        let leader = find_leader(&cluster);
        cluster.pause_node(leader);
        cluster.run_until(TIMEOUT, |cluster| {
            let is_leader = |hub| get_status(cluster, hub).leader == Some(format!("node-{hub}"));
            hubs.clone().any(|hub| hub != leader && is_leader(hub))
        })?;
        cluster.resume_node(leader)?;
        run_seconds(&mut cluster, 1)?;
    }
    let first = find_leader(&cluster) + usize::from(!includes_leader);
    let minority = (first..first + 4).map(|hub| hub % hubs.len());
    let side = Vec::from_iter(minority.chain(devices));
    cluster.set_queue_delay(side[1], queue_delay);
    run_seconds(&mut cluster, 8)?;
    assert!(
        side.iter()
            .all(|node| get_status(&cluster, *node).has_quorum)
    );
    cluster.isolate_nodes(&side);
    let (start, mut duration) = (cluster.now(), Duration::ZERO);
    for _ in 0..160 {
        cluster.run_for(Duration::from_millis(250))?;
        if side
            .iter()
            .any(|node| get_status(&cluster, *node).has_quorum)
        {
            duration = cluster.now() - start;
        }
    }
    Ok(duration)
}

#[test]
fn a_minority_reports_no_quorum_whatever_its_election_timeouts() -> TestResult {
    for (election_count, delay_seconds) in [(0, 0), (6, 0), (0, 3), (6, 3)] {
        for includes_leader in [false, true] {
            let delay = Duration::from_secs(delay_seconds);
            let duration = measure_false_quorum(election_count, delay, includes_leader)?;
            // A link between hubs fails within 5 s, and a report can pass the queue in each direction.
            assert!(
                duration <= Duration::from_secs(6) + 2 * delay,
                "a quorum is reported for {duration:?}: election_count {election_count}, delay {delay:?}, includes_leader {includes_leader}"
            );
        }
    }
    Ok(())
}

/// The simulated seconds until 15 hubs have confirmed a device's backlog and the camp's 512 kbit/s uplink is idle.
/// The sender on the uplink is the camp's own hub if `has_camp_hub`, and otherwise the device.
fn measure_upload_seconds(has_camp_hub: bool) -> Result<u64, Violation> {
    let (camp_hub, device) = (14, 15);
    let camp = match has_camp_hub {
        true => vec![camp_hub, device],
        false => vec![device],
    };
    let mut cluster = start_cluster(15, 1)?;
    cluster.isolate_nodes(&camp);
    run_seconds(&mut cluster, 30)?;
    let mut writes = Vec::new();
    for first_index in (0..20_000u32).step_by(1000) {
        let operations = Vec::from_iter((first_index..first_index + 1000).map(|index| {
            let value = kumo_log::Hash::compute("value", &[&index.to_le_bytes()]);
            format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
        }));
        writes.push(save_operations(&mut cluster, device, &operations)?);
    }
    run_seconds(&mut cluster, 30)?;
    cluster.set_uplink_rate(camp[0], 64_000);
    cluster.heal_network();
    for hub in (0..camp_hub).filter(|_| has_camp_hub) {
        cluster.block_direction(device, hub);
        cluster.block_direction(hub, device);
    }
    let mut seconds = 0;
    while !writes.iter().all(|write| cluster.is_confirmed(*write))
        || !cluster.get_uplink_delay(camp[0]).is_zero()
    {
        assert!(seconds < 1000, "the backlog is never confirmed");
        run_seconds(&mut cluster, 1)?;
        seconds += 1;
    }
    Ok(seconds)
}

#[test]
fn a_hub_on_a_slow_uplink_uploads_its_backlog_once() {
    let [hub_seconds, device_seconds] =
        [true, false].map(|has_camp_hub| measure_upload_seconds(has_camp_hub).unwrap());
    assert!(
        hub_seconds <= 2 * device_seconds,
        "the hub's upload is slower: {hub_seconds} s, and {device_seconds} s from a device"
    );
}

#[test]
fn devices_with_a_quorum_exchange_their_entries_while_a_write_waits() -> TestResult {
    for is_requested in [false, true] {
        let mut cluster = start_camp(0)?;
        let relay = find_uplink(&cluster)[0];
        let devices = Vec::from_iter(DEVICES.into_iter().filter(|device| *device != relay));
        // No checkpoint can carry the write, and the camp has yet to notice that.
        cluster.stall_bulk_lane(find_uplink(&cluster)[1]);
        if is_requested {
            let reply = cluster.run_command(devices[0], kumo_replica::Request::ShareSiteEntries)?;
            assert!(reply.is_ok());
        }
        let write = save_operations(&mut cluster, devices[1], &[PUT])?;
        run_seconds(&mut cluster, 1)?;
        assert!(get_status(&cluster, devices[0]).has_quorum);
        assert_eq!(
            find_receipt(&cluster, devices[0], write).is_some(),
            is_requested
        );
        cluster.heal_network();
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}
