//! `kumo cluster power-loss`, which stops a node of this host silently in the middle of a merge.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::launcher::{Cluster, Victim};
use crate::output::print_step;

/// The options of `kumo cluster power-loss`.
#[derive(Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct PowerLoss {
    /// The role of the node. Nothing happens if no node of this host has it.
    #[arg(value_enum)]
    role: Victim,
    /// The number of entries that are confirmed between this command and the power loss.
    #[arg(long, default_value_t = 0)]
    after_entries: u32,
    /// The time until the node is started again.
    #[arg(long, default_value_t = 10)]
    restart_after_seconds: u16,
}

impl PowerLoss {
    /// The process is suspended until its restart, so that its peers see no closed connection.
    pub(super) async fn inject(&self, cluster: &Arc<Cluster>) -> anyhow::Result<()> {
        let observer = cluster
            .list_nodes()
            .find(|node| cluster.get_pid(*node).is_some());
        let observer = cluster.get_client(observer.context("no node runs on this host")?);
        let length = observer
            .wait_for_confirmed_length(0)
            .await?
            .confirmed_length;
        observer
            .wait_for_confirmed_length(length + u64::from(self.after_entries))
            .await?;
        let Some(node) = cluster.find_victim(self.role).await? else {
            return Ok(());
        };
        cluster.set_paused(node, true)?;
        print_step(format_args!(
            "power loss of {}",
            cluster.get_nodes()[node].name
        ));
        tokio::time::sleep(Duration::from_secs(self.restart_after_seconds.into())).await;
        cluster.stop_nodes([node]);
        cluster.remove_boot_marker(node);
        cluster.start_nodes([node]).await
    }
}
