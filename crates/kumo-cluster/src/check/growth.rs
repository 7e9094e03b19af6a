//! Grows a local cluster from its founder, as a deployment does.

use std::sync::Arc;
use std::time::Duration;

use super::fault::read_clock;
use super::schedule::back_up_node;
use crate::launcher::Cluster;

const GROWTH_TIMEOUT: Duration = Duration::from_secs(300);

/// Backups from the epoch in which the founder was the only confirmer.
pub struct EarlyBackups {
    /// The founder, and one device if there is any.
    pub nodes: Vec<usize>,
    pub time: f64,
}

/// Enrols the devices, takes backups, adds the other hubs one at a time, and connects every node.
pub async fn grow_cluster(cluster: &Arc<Cluster>) -> anyhow::Result<EarlyBackups> {
    let grow = async {
        cluster.start_hubs().await?;
        let nodes: Vec<_> = [0]
            .into_iter()
            .chain(cluster.list_devices().next())
            .collect();
        cluster.start_nodes(nodes.clone()).await?;
        let time = read_clock();
        for &node in &nodes {
            let client = cluster.get_client(node);
            client
                .wait_for_status(|status| status.state == "ready")
                .await?;
            back_up_node(cluster, node).await?;
        }
        for hub in cluster.list_hubs().skip(1) {
            cluster.enrol_hub(hub).await?;
        }
        cluster.connect_all().await?;
        Ok(EarlyBackups { nodes, time })
    };
    let description = "the founder to enrol the other nodes";
    cluster
        .run_stage(GROWTH_TIMEOUT, description, cluster.supervise(grow))
        .await
}
