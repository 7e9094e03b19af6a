//! Kills a node in mid-merge.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Benchmark;
use super::observer::Progress;
use super::setup::Setup;
use crate::bench::probe::write_with_retry;
use crate::launcher::{ClusterPlan, Victim};
use crate::output::print_step;

const PAUSE_PROBE: &str = r#"{"type":"kv.put","key":"bench/pause-probe","value":true}"#;

#[derive(Debug, clap::Args)]
pub(super) struct FaultArgs {
    /// Kills this node with SIGKILL in mid-merge.
    #[arg(long, value_enum)]
    pub(super) kill: Option<Victim>,
    /// The percentage of the backlog that is confirmed before the kill.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u8).range(0..=100), requires = "kill")]
    kill_at_percent: u8,
    /// Emulates a power loss: peers see no closed connections, and the boot marker is lost.
    #[arg(long, requires = "kill")]
    silent: bool,
    /// The time until the killed node is started again.
    #[arg(long, default_value_t = 10, requires = "kill")]
    restart_after_seconds: u16,
}

impl FaultArgs {
    pub(super) fn check_plan(&self, plan: &ClusterPlan) -> anyhow::Result<()> {
        let confirmer_count = plan.confirmer_count;
        ensure!(
            !matches!(self.kill, Some(Victim::Leader | Victim::TruckHub)) || confirmer_count >= 3,
            "--confirmers is {confirmer_count}; --kill of a hub needs at least 3"
        );
        Ok(())
    }
}

/// What happened around the kill.
#[derive(Clone, Debug, Serialize)]
pub(super) struct FaultReport {
    #[serde(skip)]
    pub(super) node: usize,
    pub(super) killed_node: String,
    /// Seconds from the heal to the kill.
    pub(super) kill_seconds: f64,
    /// The truck's operations that were confirmed at the kill.
    pub(super) confirmed_at_kill: u64,
    /// The longest time without a checkpoint, until a write made after the kill was confirmed.
    pub(super) confirmation_pause_seconds: f64,
    /// Seconds from the heal until the killed node had restarted and merged.
    pub(super) restarted_node_seconds: f64,
}

impl Benchmark {
    /// Kills the victim, if there is one, measures the pause, and restarts it.
    pub(super) async fn inject_fault(
        &self,
        setup: &Setup,
        heal_time: Instant,
        mut progress: watch::Receiver<Progress>,
    ) -> anyhow::Result<Option<FaultReport>> {
        let (cluster, args) = (&self.cluster, &self.args.fault);
        let Some(victim) = args.kill else {
            return Ok(None);
        };
        let min_count = setup.backlog_count * u64::from(args.kill_at_percent) / 100;
        progress
            .wait_for(|progress| progress.get_backlog_count() >= min_count)
            .await?;
        let node = cluster.find_victim(victim).await?;
        let node =
            node.with_context(|| format!("--kill is {victim:?}, and no node has that role"))?;
        if args.silent {
            cluster.get_emulator().set_partition(&[vec![node]]);
        }
        let kill_time = Instant::now();
        cluster.stop_nodes([node]);
        let killed_node = cluster.get_nodes()[node].name.clone();
        print_step(format_args!("killed {killed_node}"));
        let survivor = cluster.get_client(usize::from(node == 0));
        let receipt = write_with_retry(survivor, PAUSE_PROBE, &self.saved).await?;
        survivor.wait_for_confirmation(&receipt.id).await?;
        let confirmation_pause_seconds = progress
            .borrow()
            .compute_longest_pause(kill_time, Instant::now());
        sleep_until(kill_time + Duration::from_secs(args.restart_after_seconds.into())).await;
        if args.silent {
            cluster.remove_boot_marker(node);
            cluster.get_emulator().set_partition(&[]);
        }
        cluster.start_nodes([node]).await?;
        let earlier = progress
            .borrow()
            .list_checkpoints()
            .take_while(|(time, _)| *time <= kill_time)
            .last();
        let confirmed_at_kill = earlier.map_or(0, |(_, backlog_count)| backlog_count);
        let kill_seconds = (kill_time - heal_time).as_secs_f64();
        Ok(Some(FaultReport {
            node,
            killed_node,
            kill_seconds,
            confirmed_at_kill,
            confirmation_pause_seconds,
            restarted_node_seconds: 0.0,
        }))
    }
}
