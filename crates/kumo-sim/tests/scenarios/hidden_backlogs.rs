//! A truck with a backlog joins a camp whose uplink is slow.

use std::num::NonZeroUsize;
use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICES: [NodeId; 3] = [1, 2, 3];
/// The upload of the backlog takes over a minute at this many bytes per second.
const UPLINK_RATE: u32 = 1_000;
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_secs(3);

struct Camp {
    cluster: Cluster,
    relay: NodeId,
    neighbor: NodeId,
    /// The last write of the truck.
    backlog_end: WriteId,
}

/// Returns a camp whose third device is isolated, and has written a backlog a minute ago.
fn create_camp() -> Result<Camp, Violation> {
    let mut config = ClusterConfig::new(1, DEVICES.len());
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    run_seconds(&mut cluster, 5)?;
    let hub_key = cluster.get_keypair(HUB).public_key();
    let mut devices = DEVICES;
    devices.sort_by_key(|node| {
        (get_status(&cluster, *node).peers.iter()).all(|peer| peer.key != hub_key)
    });
    let [relay, neighbor, truck] = devices;
    cluster.isolate_nodes(&[truck]);
    let format_put = |index: u32| {
        let value = kumo_log::Hash::compute("value", &[&index.to_le_bytes()]);
        format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
    };
    let mut writes = Vec::new();
    for start in (0..6_000).step_by(200) {
        let operations = Vec::from_iter((start..start + 200).map(format_put));
        writes.push(save_operations(&mut cluster, truck, &operations)?);
    }
    run_seconds(&mut cluster, 60)?;
    for node in DEVICES {
        cluster.set_uplink_rate(node, if node == relay { UPLINK_RATE } else { u32::MAX });
    }
    Ok(Camp {
        cluster,
        relay,
        neighbor,
        backlog_end: writes[writes.len() - 1],
    })
}

impl Camp {
    fn is_backlog_shown(&self, node: NodeId) -> bool {
        find_receipt(&self.cluster, node, self.backlog_end).is_some()
    }

    /// Asserts that a write of each camp device is confirmed at the hub promptly, and ahead of the backlog.
    fn check_writes_overtake_backlog(&mut self) -> TestResult {
        assert!(get_status(&self.cluster, self.relay).unconfirmed_entry_count > 2_000);
        for node in [self.relay, self.neighbor] {
            assert!(!self.is_backlog_shown(node));
            let write = save_operations(&mut self.cluster, node, &[PUT])?;
            self.cluster.run_until(MAX_CONFIRMATION_DELAY, |cluster| {
                find_receipt(cluster, HUB, write).is_some_and(|receipt| receipt.is_confirmed)
            })?;
        }
        Ok(())
    }
}

#[test]
fn a_camps_writes_overtake_the_backlog_that_it_relays() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 10)?;
    camp.check_writes_overtake_backlog()?;
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    finish_scenario(&mut camp.cluster)
}

#[test]
fn a_backlog_that_arrives_during_a_short_gap_stays_hidden() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    camp.cluster.heal_network();
    camp.cluster.isolate_nodes(&DEVICES);
    run_seconds(&mut camp.cluster, 20)?;
    assert!(get_status(&camp.cluster, camp.neighbor).unconfirmed_entry_count >= 6_000);
    // Any device may be the next relay.
    DEVICES
        .iter()
        .for_each(|node| camp.cluster.set_uplink_rate(*node, UPLINK_RATE));
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 15)?;
    camp.check_writes_overtake_backlog()?;
    for node in DEVICES {
        camp.cluster.set_uplink_rate(node, u32::MAX);
        camp.cluster.reset_links(node);
    }
    finish_scenario(&mut camp.cluster)
}

#[test]
fn an_outage_shows_the_backlog_and_later_writes_follow_it() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 10)?;
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    camp.cluster.isolate_nodes(&DEVICES);
    run_seconds(&mut camp.cluster, 25)?;
    assert!(!camp.is_backlog_shown(camp.relay));
    run_seconds(&mut camp.cluster, 10)?;
    assert!(DEVICES.iter().all(|node| camp.is_backlog_shown(*node)));
    camp.cluster.set_uplink_rate(camp.relay, UPLINK_RATE);
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 15)?;
    assert!(get_status(&camp.cluster, camp.relay).has_quorum);
    assert!(camp.is_backlog_shown(camp.relay));
    // The checker requires this write to follow the backlog.
    save_operations(&mut camp.cluster, camp.relay, &[PUT])?;
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    finish_scenario(&mut camp.cluster)
}

#[test]
fn an_uploaded_backlog_is_shown_although_its_checkpoints_do_not_arrive() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    camp.cluster.heal_network();
    camp.cluster.isolate_nodes(&DEVICES);
    run_seconds(&mut camp.cluster, 15)?;
    assert!(!camp.is_backlog_shown(camp.relay) && !camp.is_backlog_shown(camp.neighbor));
    camp.cluster.heal_network();
    camp.cluster.stall_bulk_lane(HUB);
    camp.cluster.run_until(TIMEOUT, |cluster| {
        cluster.chain().confirmed_length() >= 6_000
    })?;
    run_seconds(&mut camp.cluster, 5)?;
    for node in [camp.relay, camp.neighbor] {
        assert!(get_status(&camp.cluster, node).has_quorum);
        let receipt = find_receipt(&camp.cluster, node, camp.backlog_end);
        assert!(
            receipt.is_some_and(|receipt| !receipt.is_confirmed),
            "{receipt:?}"
        );
    }
    finish_scenario(&mut camp.cluster)
}

#[test]
fn a_neighbors_bulk_write_is_shown_at_once_beside_a_hidden_backlog() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 10)?;
    let write = save_operations(&mut camp.cluster, camp.neighbor, &[PUT; 2_000])?;
    run_seconds(&mut camp.cluster, 2)?;
    assert!(find_receipt(&camp.cluster, camp.relay, write).is_some());
    assert!(!camp.is_backlog_shown(camp.relay));
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    finish_scenario(&mut camp.cluster)
}

#[test]
fn a_hold_that_follows_a_hidden_backlog_is_shown_at_once() -> TestResult {
    let mut camp = create_camp()?;
    camp.cluster.heal_network();
    run_seconds(&mut camp.cluster, 10)?;
    assert!(!camp.is_backlog_shown(camp.relay));
    let truck = DEVICES.iter().sum::<NodeId>() - camp.relay - camp.neighbor;
    let hold = r#"{"type":"lot.hold","hold":"recall","item":"rice","lot":"7"}"#;
    let write = save_operations(&mut camp.cluster, truck, &[hold])?;
    run_seconds(&mut camp.cluster, 2)?;
    assert!(find_receipt(&camp.cluster, camp.relay, write).is_some());
    camp.cluster.set_uplink_rate(camp.relay, u32::MAX);
    finish_scenario(&mut camp.cluster)
}

#[test]
fn a_neighbors_bulk_write_is_shown_at_once_in_an_outage() -> TestResult {
    let mut config = ClusterConfig::new(1, 2);
    config.camp_count = NonZeroUsize::new(1);
    let mut cluster = start_cluster_with(config)?;
    cluster.isolate_nodes(&[1, 2]);
    for node in [1, 2] {
        let write = save_operations(&mut cluster, node, &[PUT; 2_000])?;
        cluster.run_until(Duration::from_secs(5), |cluster| {
            find_receipt(cluster, 3 - node, write).is_some()
        })?;
    }
    finish_scenario(&mut cluster)
}
