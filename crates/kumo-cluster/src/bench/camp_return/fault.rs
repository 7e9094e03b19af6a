//! Stops or pauses hubs at the peak of the merge.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::sleep;

use super::Benchmark;
use super::observer::Observer;
use crate::launcher::ClusterPlan;
use crate::output::print_step;

#[derive(Debug, clap::Args)]
pub(super) struct FaultArgs {
    /// Cuts the leader's power until the other peers have merged.
    #[arg(long, conflicts_with = "hub_hosts")]
    lose_leader: bool,
    /// Cuts the power of this many other hubs until then.
    #[arg(
        long,
        default_value_t = 0,
        value_name = "COUNT",
        conflicts_with = "hub_hosts"
    )]
    lose_hubs: u8,
    /// Suspends this many further hubs for --pause-seconds. The leader is selected last.
    #[arg(
        long,
        default_value_t = 0,
        value_name = "COUNT",
        conflicts_with = "hub_hosts"
    )]
    pause_hubs: u8,
    /// The duration of that pause.
    #[arg(long, default_value_t = 4)]
    pause_seconds: u16,
    /// The percentage of the backlogs that is confirmed before the fault.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u8).range(..=100))]
    fault_at_percent: u8,
}

impl FaultArgs {
    fn count_lost_hubs(&self) -> usize {
        usize::from(self.lose_hubs) + usize::from(self.lose_leader)
    }

    pub(super) fn check_plan(&self, plan: &ClusterPlan) -> anyhow::Result<()> {
        let (hub_count, lost_count) = (plan.confirmer_count, self.count_lost_hubs());
        ensure!(
            2 * lost_count < hub_count,
            "--lose-hubs and --lose-leader stop {lost_count} of {hub_count} hubs; expected a minority"
        );
        ensure!(
            lost_count + usize::from(self.pause_hubs) <= hub_count,
            "--pause-hubs is {}; expected at most {}",
            self.pause_hubs,
            hub_count - lost_count
        );
        Ok(())
    }
}

impl Benchmark {
    /// Injects the fault, if there is one, and returns once no hub is paused.
    pub(super) async fn inject_fault(&self, observer: &Observer) -> anyhow::Result<()> {
        let (cluster, args) = (&self.cluster, &self.args.fault);
        if args.count_lost_hubs() == 0 && args.pause_hubs == 0 {
            return Ok(());
        }
        let min_count = u64::from(self.args.operations) * u64::from(args.fault_at_percent) / 100;
        observer
            .wait_until(|recording| recording.count_confirmed_operations() >= min_count)
            .await;
        let leader = cluster.wait_for_leader(0).await?;
        let mut hubs = Vec::from_iter(cluster.list_hubs().rev().filter(|&hub| hub != leader));
        hubs.insert(if args.lose_leader { 0 } else { hubs.len() }, leader);
        let (lost, remaining) = hubs.split_at(args.count_lost_hubs());
        let paused = &remaining[..args.pause_hubs.into()];
        // The peers of a machine that loses its power see no closed connection.
        cluster.get_emulator().set_partition(&[lost.to_vec()]);
        let set_paused =
            |is_paused| (paused.iter()).try_for_each(|&hub| cluster.set_paused(hub, is_paused));
        set_paused(true)?;
        observer.record_fault(paused);
        cluster.stop_nodes(lost.iter().copied());
        lost.iter().for_each(|&hub| cluster.remove_boot_marker(hub));
        print_step(format_args!(
            "stopped the hubs {lost:?}, and paused {paused:?}"
        ));
        if !paused.is_empty() {
            sleep(Duration::from_secs(args.pause_seconds.into())).await;
        }
        set_paused(false)
    }
}
