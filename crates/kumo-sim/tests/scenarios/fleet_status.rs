//! What the surviving nodes report about hubs that are down.

use std::num::NonZeroUsize;

use kumo_replica::{Reply, Request};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

fn is_listed_as_connected(
    cluster: &mut Cluster,
    observer: NodeId,
    node: NodeId,
) -> Result<bool, Violation> {
    let key = cluster.get_keypair(node).public_key();
    let Ok(Reply::Fleet(members)) = cluster.run_command(observer, Request::ListFleet)? else {
        panic!("node {observer} does not list the fleet");
    };
    Ok((members.iter()).any(|listed| listed.member.key == key && listed.is_connected))
}

#[test]
fn a_stopped_hub_that_replaced_its_upstream_hub_is_listed_as_disconnected() -> TestResult {
    const DEVICE: NodeId = 3;
    for seed in 0..8 {
        let mut config = ClusterConfig::new(3, 1);
        (config.seed, config.camp_count) = (seed, NonZeroUsize::new(seed as usize % 2));
        let mut cluster = start_cluster_with(config)?;
        run_seconds(&mut cluster, 10)?;
        let peers = get_status(&cluster, DEVICE).peers;
        let (upstream, others): (Vec<_>, Vec<_>) =
            (0..DEVICE).partition(|hub| cluster.get_keypair(*hub).public_key() == peers[0].key);
        let roles = [(upstream[0], ADMIN_ROLES), (DEVICE, CONFIRMER_ROLES)];
        confirm_roles(&mut cluster, others[0], &roles)?;
        run_seconds(&mut cluster, 5)?;
        for &hub in &others {
            assert!(is_listed_as_connected(&mut cluster, hub, DEVICE)?);
        }
        cluster.stop_node(DEVICE, false);
        run_seconds(&mut cluster, 60)?;
        for &hub in &others {
            let is_connected = is_listed_as_connected(&mut cluster, hub, DEVICE)?;
            assert!(!is_connected, "seed {seed}: hub {hub} lists a stopped hub");
        }
    }
    Ok(())
}
