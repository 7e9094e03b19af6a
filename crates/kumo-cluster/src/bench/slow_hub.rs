//! `kumo bench slow-hub`: the time to confirm a backlog that is written at a hub behind a camp's kind of uplink.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::run_on_new_cluster;
use crate::client::KeyKind;
use crate::emulator::{LinkArgs, LinkProfile};
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::verify::{SavedOperations, read_batch, verify_cluster};
use crate::workload::{StandardWorkload, Workload};

/// The time in which the hubs measure the shaped links, and replace a slow leader.
const SETTLE_DURATION: Duration = Duration::from_secs(10);
/// The traffic is counted for this long after the confirmation, since further copies may still be queued.
const DRAIN_DURATION: Duration = Duration::from_secs(5);

/// The options of `kumo bench slow-hub`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("links", |argument| argument.default_value("field")))]
pub struct SlowHubArgs {
    /// Number of hubs, each a confirmer. The last one is behind the uplink.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u8).range(3..))]
    confirmers: u8,
    /// Number of operations, from the standard workload.
    #[arg(long, default_value_t = 20_000)]
    operations: usize,
    /// Operations per request.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    batch: u16,
    /// Has the hub write while it is cut off, and starts the clock at the heal instead of at the first write.
    #[arg(long)]
    offline: bool,
    /// Number of items. The view has 450 stock rows per item.
    #[arg(long, default_value_t = 200)]
    items: usize,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    links: LinkArgs,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
}

#[derive(Serialize)]
struct SlowHubReport {
    verified: bool,
    operations: usize,
    /// Until the confirmed view of every hub has all operations.
    seconds: f64,
    /// The traffic of the uplink in that time and in [`DRAIN_DURATION`].
    upload_bytes: u64,
    download_bytes: u64,
}

impl SlowHubArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        let workload = super::create_fleet_workload(self.seed, 1, self.operations, self.items)?;
        let hub = usize::from(self.confirmers) - 1;
        let config = self.program.configure(ClusterConfig {
            directory: self.directory.clone(),
            links: LinkProfile {
                uplinked_hub: Some(hub),
                ..self.links.build_profile()
            },
            ..ClusterConfig::new(ClusterPlan::new(hub + 1, 0, 0)?)?
        });
        let measure = async |cluster: &_| self.measure(cluster, hub, &workload).await;
        let report = run_on_new_cluster(config, self.timeout_seconds, measure)?;
        let text = format!(
            "{} operations confirmed on {} hubs in {:.2} s, verified. The uplink carried {} kB up and {} kB down.",
            report.operations,
            self.confirmers,
            report.seconds,
            report.upload_bytes / 1_000,
            report.download_bytes / 1_000,
        );
        print_result(is_json, &report, &text)
    }

    async fn measure(
        &self,
        cluster: &Arc<Cluster>,
        hub: usize,
        workload: &StandardWorkload,
    ) -> anyhow::Result<SlowHubReport> {
        print_step("starting the hubs and writing the initial stock");
        cluster.connect_all().await?;
        let (saved, emulator) = (
            SavedOperations::new(KeyKind::Issued),
            cluster.get_emulator(),
        );
        let (client, site) = (cluster.get_client(hub), &cluster.get_nodes()[hub].site);
        saved
            .write_confirmed(client, workload.open_setup()?)
            .await?;
        emulator.set_shaping(true);
        // The links are dialed again, so that they keep no estimate of the unshaped path.
        emulator.set_partition(&[vec![hub]]);
        emulator.disconnect_partitioned();
        if !self.offline {
            emulator.set_partition(&[]);
        }
        sleep(SETTLE_DURATION).await;

        print_step(format_args!("writing {} operations", self.operations));
        let (mut start, before) = (Instant::now(), emulator.get_uplink_bytes(site));
        let mut lines = workload.open_device(&crate::names::format_device_name(0))?;
        let mut last_id = None;
        while let Some(batch) = read_batch(&mut lines, self.batch.into())? {
            last_id = saved.write_batch(client, batch).await?.pop();
        }
        if self.offline {
            sleep(SETTLE_DURATION).await;
            print_step("the uplink returns");
            start = Instant::now();
            emulator.set_partition(&[]);
        }
        if let Some(id) = last_id {
            let length = client
                .wait_for_confirmation(&id.to_string())
                .await?
                .confirmed_length;
            cluster
                .wait_for_confirmed_length(cluster.list_hubs(), length)
                .await?;
        }
        let seconds = start.elapsed().as_secs_f64();
        sleep(DRAIN_DURATION).await;
        let after = emulator.get_uplink_bytes(site);

        print_step("verifying every saved operation, all digests, and a plain replay");
        emulator.set_shaping(false);
        verify_cluster(cluster, &saved).await?;
        Ok(SlowHubReport {
            verified: true,
            operations: self.operations,
            seconds,
            upload_bytes: after.sent - before.sent,
            download_bytes: after.received - before.received,
        })
    }
}
