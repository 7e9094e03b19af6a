//! Grows a local cluster from its founder, as a deployment does.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kumo_node::DataDirectory;

use super::fault::read_clock;
use super::schedule::back_up_node;
use crate::launcher::Cluster;

const GROWTH_TIMEOUT: Duration = Duration::from_secs(300);

/// Backups from the epoch in which the founder was the only confirmer.
pub struct EarlyBackups {
    /// The founder, and one device if there is any.
    pub nodes: Vec<usize>,
    pub time: f64,
    /// The path and content of the founder's boot marker before its first start.
    pub unused_marker: (PathBuf, Vec<u8>),
}

/// Enrols the devices, takes backups, adds the other hubs one at a time, and connects every node.
pub async fn grow_cluster(cluster: &Arc<Cluster>) -> anyhow::Result<EarlyBackups> {
    let grow = async {
        let directory = DataDirectory::new(&cluster.get_nodes()[0].data_directory);
        let marker_path = directory.get_marker_path(&directory.read_identity()?);
        let unused_marker = (marker_path.clone(), std::fs::read(marker_path)?);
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
        Ok(EarlyBackups {
            nodes,
            time,
            unused_marker,
        })
    };
    let description = "the founder to enrol the other nodes";
    cluster
        .run_stage(GROWTH_TIMEOUT, description, cluster.supervise(grow))
        .await
}
