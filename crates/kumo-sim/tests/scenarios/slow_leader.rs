//! Confirmation under a leader that has a slow disk or slow links, or reaches its majority only through another hub.

use std::time::Duration;

use crate::support::*;

#[test]
fn leader_whose_own_writes_wait_for_a_slow_disk_delays_other_writes_once() -> TestResult {
    for (sync_delay_ms, max_latency_ms) in [(400, 1000), (1000, 1000), (20_000, 1000)] {
        let mut cluster = start_cluster(3, 0)?;
        run_seconds(&mut cluster, 30)?;
        let leader = find_leader(&cluster);
        cluster.set_sync_delay(leader, Duration::from_millis(sync_delay_ms));
        let mut latencies_ms = Vec::new();
        for _ in 0..30 {
            cluster.write_operations(leader, &[PUT], false)?;
            cluster.run_for(Duration::from_millis(100))?;
            let started_at = cluster.now();
            confirm_write(&mut cluster, (leader + 1) % 3)?;
            latencies_ms.push((cluster.now() - started_at).as_millis());
        }
        println!("sync delay {sync_delay_ms} ms: latencies {latencies_ms:?}");
        assert!(latencies_ms.iter().all(|latency| *latency < max_latency_ms));
        assert!(latencies_ms[5..].iter().all(|latency| *latency < 200));
        cluster.set_sync_delay(leader, Duration::ZERO);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn leader_that_needs_a_vote_from_behind_a_bridge_confirms_without_pauses() -> TestResult {
    let mut cluster = start_cluster(15, 0)?;
    let leader = find_leader(&cluster);
    let hubs: Vec<_> = (0..15).map(|offset| (leader + offset) % 15).collect();
    for &near in &hubs[..7] {
        for &far in &hubs[8..] {
            cluster.block_direction(near, far);
            cluster.block_direction(far, near);
        }
    }
    run_seconds(&mut cluster, 8)?;
    cluster.stop_node(hubs[6], false);
    let mut max_latency = Duration::ZERO;
    for writer in [hubs[1], hubs[7], hubs[14]].repeat(8) {
        let started_at = cluster.now();
        confirm_write(&mut cluster, writer)?;
        max_latency = max_latency.max(cluster.now() - started_at);
    }
    println!("the longest confirmation took {max_latency:?}");
    assert!(max_latency < Duration::from_secs(2));
    finish_scenario(&mut cluster)
}

#[test]
fn a_header_that_takes_longer_to_send_than_any_timeout_is_confirmed() -> TestResult {
    use kumo_chain::{Change, Member, Role};

    let create_change = |index: u32| {
        let seed = kumo_log::Hash::compute("member", &[&index.to_le_bytes()]);
        Change::Put(Member {
            name: format!("{index:0120}"),
            key: kumo_log::Keypair::from_seed(seed.0).public_key(),
            roles: [Role::Reader].into(),
        })
    };
    // The header has 310 KB. With `is_adopted`, an election needs the only hub that has accepted it.
    for (bytes_per_second, is_adopted) in [(64_000, false), (4_000, false), (4_000, true)] {
        println!("{bytes_per_second} bytes per second, is_adopted: {is_adopted}");
        let mut cluster = start_cluster(3, 0)?;
        let leader = find_leader(&cluster);
        cluster.set_lane_rate(Some(bytes_per_second));
        let change = cluster.change_membership(leader, (0..2000).map(create_change).collect())?;
        wait_for_reply(&mut cluster, change)?;
        if is_adopted {
            run_seconds(&mut cluster, 30)?;
            cluster.stop_node((leader + 1) % 3, false);
            cluster.stop_node(leader, false);
            run_seconds(&mut cluster, 5)?;
            cluster.start_node(leader)?;
        }
        cluster.run_until(Duration::from_secs(300), |cluster| {
            cluster.is_confirmed(change)
        })?;
        println!("confirmed at {:?}", cluster.now());
        confirm_write(&mut cluster, leader)?;
        cluster.set_lane_rate(None);
        run_seconds(&mut cluster, 200)?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}
