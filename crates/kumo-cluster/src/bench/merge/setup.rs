//! Brings the cluster into its state just before the truck returns. Links are unshaped meanwhile.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::bail;
use kumo_log::{Keypair, LogId};

use super::Benchmark;
use crate::bench::crew::{Departure, SETUP_AGE_SECONDS};
use crate::bench::{light_camps, wait_until_quiet};
use crate::client::{NodeClient, Receipt};
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::workload::{OperationLines, Workload};

/// In a larger local fleet, devices write the missed work in waves of this size and are stopped in
/// between, so that each catches up from a snapshot. Otherwise one machine would have to apply every
/// missed operation once per device: 11 billion executions at full size.
const WAVE_SIZE: usize = 60;
const MAX_FLEET_SIZE_WITHOUT_WAVES: usize = 2 * WAVE_SIZE;

/// The operations of one request share a timestamp. At full size, this many in each of 8 shards are 10 minutes of work,
/// which is below the margin in which a movement may precede a count.
const FLEET_BATCH_LENGTH: usize = 2_000;

type OpenLines = fn(&dyn Workload, &str) -> io::Result<OperationLines>;

/// The result of the setup.
pub(super) struct Setup {
    pub(super) duration: Duration,
    /// The confirmed length of the hubs and the fleet.
    pub(super) confirmed_length: u64,
    pub(super) missed_operation_count: u64,
    pub(super) backlog_count: u64,
    /// The checkpoints with which the truck left.
    pub(super) departure_checkpoint_count: u64,
    /// The length of each log that the truck wrote.
    pub(super) backlog_lengths: HashMap<LogId, u64>,
    /// The nodes of each sync group of the truck.
    pub(super) sync_groups: Vec<Vec<usize>>,
    /// The names and keys of the light camps' members.
    pub(super) light_members: Vec<(String, Keypair)>,
}

impl Benchmark {
    pub(super) async fn run_setup(&self) -> anyhow::Result<Setup> {
        let (cluster, start_time) = (&self.cluster, Instant::now());
        print_step(format_args!(
            "starting {} hubs and enrolling {} devices",
            cluster.list_hubs().len(),
            cluster.list_devices().len()
        ));
        cluster.start_hubs().await?;
        let admin = cluster.get_client(0);
        admin.wait_for_status(|status| status.quorum).await?;
        let light_count = usize::from(self.args.light_camps) * light_camps::DEVICES_PER_CAMP;
        let light_members = cluster.enrol_simulated_writers(light_count).await?;
        print_step("writing the initial stock");
        self.saved
            .write_confirmed(admin, self.workload.open_setup()?)
            .await?;
        self.clocks
            .advance_nodes(cluster, cluster.list_hubs(), SETUP_AGE_SECONDS)
            .await?;
        self.write_fleet_work(|workload, name| workload.open_earlier(name))
            .await?;
        print_step(format_args!(
            "starting the truck's {} devices",
            self.truck.len()
        ));
        self.start_caught_up(&self.truck).await?;
        print_step(
            "the truck leaves and writes its backlog; the fleet writes what the truck misses",
        );
        let mut departure = Departure::new(cluster.get_client(self.truck[0]), &self.saved).await?;
        departure
            .record_clocks(cluster, &self.clocks, &self.truck)
            .await?;
        let departure_checkpoint_count = departure.checkpoint_count;
        let sync_groups = self.partition_truck()?;
        let missed_work = self.write_fleet_work(|workload, name| workload.open_device(name));
        let ((backlog_lengths, end_seconds), missed_operation_count) = tokio::try_join!(
            self.write_backlog(sync_groups.clone(), departure),
            missed_work
        )?;
        print_step(format_args!(
            "waiting for the fleet's {} devices to catch up",
            self.fleet.len()
        ));
        self.start_caught_up(&self.fleet).await?;
        self.clocks
            .advance_nodes(cluster, cluster.list_nodes(), end_seconds)
            .await?;
        print_step("waiting until every node is idle");
        cluster.wait_until_disconnected().await?;
        wait_until_quiet(cluster).await?;
        let confirmed_length = self.start_caught_up(&self.fleet).await?;
        self.check_backlog_is_unknown(&backlog_lengths).await?;
        Ok(Setup {
            duration: start_time.elapsed(),
            confirmed_length,
            missed_operation_count,
            backlog_count: backlog_lengths.values().sum(),
            departure_checkpoint_count,
            backlog_lengths,
            sync_groups,
            light_members,
        })
    }

    /// Fails if the truck has reached a hub around the link emulator.
    async fn check_backlog_is_unknown(
        &self,
        backlog_lengths: &HashMap<LogId, u64>,
    ) -> anyhow::Result<()> {
        for (log, length) in backlog_lengths {
            let path = format!("/v1/operations/{log}:{}", length - 1);
            match self.cluster.get_client(0).get_json::<Receipt>(path).await {
                Ok(receipt) => bail!("hub-00 has the truck's {} before the heal", receipt.id),
                Err(error) if error.get_status() == Some(404) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Starts `nodes`, and waits until they and all hubs have the length of the most advanced hub.
    async fn start_caught_up(&self, nodes: &[usize]) -> anyhow::Result<u64> {
        let cluster = &self.cluster;
        let read_length = |client: NodeClient| async move {
            Ok(client.wait_for_confirmed_length(0).await?.length)
        };
        let length = cluster
            .map_clients(cluster.list_hubs(), read_length)
            .await?
            .into_iter()
            .max()
            .unwrap_or(0);
        // Starting a thousand devices at once would need the memory of a thousand concurrent catch-ups.
        for batch in nodes.chunks(MAX_FLEET_SIZE_WITHOUT_WAVES) {
            cluster.start_nodes(batch.iter().copied()).await?;
            self.clocks.synchronize_nodes(cluster, batch).await?;
            cluster
                .wait_for_confirmed_length(batch.iter().copied(), length)
                .await?;
        }
        cluster
            .wait_for_confirmed_length(cluster.list_hubs(), length)
            .await?;
        Ok(length)
    }

    /// Has each fleet device write what `open_lines` returns for it. Returns the number of operations.
    ///
    /// Connected devices see each other's writes within seconds. So those of one shard write in turn: days of work that
    /// were written concurrently would flag most counted rows.
    async fn write_fleet_work(&self, open_lines: OpenLines) -> anyhow::Result<u64> {
        let nodes = self.cluster.get_nodes();
        let has_waves = self.fleet.len() > MAX_FLEET_SIZE_WITHOUT_WAVES && nodes[0].is_local();
        let mut writers = self.fleet.clone();
        // A stream that cannot be opened stays, so that its write reports the error.
        writers.retain(|&node| {
            !open_lines(&*self.workload, &nodes[node].name)
                .is_ok_and(|mut lines| lines.next().is_none())
        });
        let mut operation_count = 0;
        for wave in writers.chunks(if has_waves { WAVE_SIZE } else { usize::MAX }) {
            operation_count += self.write_wave(wave, open_lines).await?;
            print_step(format_args!(
                "{operation_count} of the fleet's operations are confirmed"
            ));
            if has_waves {
                self.cluster.stop_nodes(wave.iter().copied());
            }
        }
        Ok(operation_count)
    }

    /// Starts the devices of `wave`, and has them write. Returns the number of operations.
    async fn write_wave(&self, wave: &[usize], open_lines: OpenLines) -> anyhow::Result<u64> {
        let (start_length, line_count) = (
            self.start_caught_up(wave).await?,
            Arc::new(AtomicU64::new(0)),
        );
        let mut shards = HashMap::<usize, Vec<NodeClient>>::new();
        for client in wave.iter().map(|&node| self.cluster.get_client(node)) {
            shards
                .entry(self.workload.get_shard(client.get_name()))
                .or_default()
                .push(client.clone());
        }
        let (start_seconds, interval_seconds) = (
            self.clocks.get_fleet_seconds(),
            self.size.compute_interval_seconds(),
        );
        let write_shard = |clients: Vec<NodeClient>| {
            let (workload, saved, line_count) = (
                self.workload.clone(),
                self.saved.clone(),
                line_count.clone(),
            );
            let clocks = self.clocks.clone();
            async move {
                let mut length = start_length;
                for client in clients {
                    client.wait_for_confirmed_length(length).await?;
                    let advance_clock = || async {
                        let seconds = line_count.load(Ordering::Relaxed) as f64 * interval_seconds;
                        clocks
                            .advance_node(&client, start_seconds + seconds)
                            .await
                            .map(drop)
                    };
                    let line_count = line_count.clone();
                    let lines = open_lines(&*workload, client.get_name())?
                        .inspect(move |_| _ = line_count.fetch_add(1, Ordering::Relaxed));
                    saved
                        .write_confirmed_in_requests(
                            &client,
                            Box::new(lines),
                            FLEET_BATCH_LENGTH,
                            advance_clock,
                        )
                        .await?;
                    length = client.wait_for_confirmed_length(0).await?.confirmed_length;
                }
                Ok(length)
            }
        };
        let write = map_concurrently(shards.into_values(), usize::MAX, write_shard);
        let count_seconds = || line_count.load(Ordering::Relaxed) as f64 * interval_seconds;
        let nodes = Vec::from_iter(self.cluster.list_hubs().chain(self.fleet.iter().copied()));
        let length = self
            .clocks
            .advance_during(&self.cluster, &nodes, write, count_seconds)
            .await?
            .into_iter()
            .max();
        // A writer has seen its operations confirmed, but no hub's view need have them yet.
        self.cluster
            .wait_for_confirmed_length(self.cluster.list_hubs(), length.unwrap_or(0))
            .await?;
        Ok(line_count.load(Ordering::Relaxed))
    }
}
