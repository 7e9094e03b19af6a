//! Camps without processes, which load the hubs as real ones do. `docs/benchmarks.md` lists what they omit.

mod camp;
mod checkpoints;
mod report;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kumo_chain::ChainState;
use kumo_log::{Keypair, LogWriter};
use kumo_replica::{MemberProfile, collect_members};
use kumo_transport::{MemberSet, Transport};
use kumo_view::{Periods, Writer};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use self::camp::{Camp, Input, Observations, SharedState};
use self::checkpoints::CheckpointVerifier;
pub(super) use self::report::LightReport;
use crate::launcher::Cluster;
use crate::offline::OfflineWriter;
use crate::output::print_step;
use crate::tasks::BackgroundRuntime;
use crate::verify::{SavedOperations, compare_node_digests, verify_history};
use crate::workload::StandardWorkload;

pub(super) const DEVICES_PER_CAMP: usize = 8;
/// The mean time between two writes of a device.
const WRITE_INTERVAL: Duration = Duration::from_millis(1_200_000 / 28);
/// The time between the starts of two camps. Each dial needs several open files in this process.
const START_INTERVAL: Duration = Duration::from_millis(16);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The workload's streams below this index are those of real nodes.
const FIRST_STREAM_INDEX: usize = crate::subnet::MAX_NODE_COUNT;

/// The parameters of the light camps of a cluster.
pub(super) struct LightConfig<'a> {
    /// The enrolled names and keys, [`DEVICES_PER_CAMP`] for each camp.
    pub members: &'a [(String, Keypair)],
    pub workload: &'a StandardWorkload,
    /// The operations that the hubs have.
    pub confirmed: SavedOperations,
    /// Where the camps' writes are recorded.
    pub saved: &'a SavedOperations,
    /// How far the fleet's clocks are ahead of this process.
    pub clock_offset: Duration,
}

/// The benchmark's end of one camp.
struct CampHandle {
    inputs: mpsc::UnboundedSender<Input>,
    operations: Box<dyn Iterator<Item = String> + Send>,
    write_count: usize,
    observations: Arc<Mutex<Observations>>,
    transport: Transport,
}

impl CampHandle {
    fn start_write(&mut self, member_index: usize, start: Instant) {
        let operation = self.operations.next().unwrap_or_default();
        self.write_count += 1;
        // A camp that has ended reports its error through its task.
        let _ = self.inputs.send(Input::Write {
            member_index,
            operation,
            start,
        });
    }

    fn is_confirmed(&self) -> bool {
        self.observations.lock().latencies.len() == self.write_count
    }
}

/// The state from which every camp starts.
struct InitialState {
    shared: Arc<SharedState>,
    member_set: MemberSet,
    periods: Periods,
    checkpoint_count: u64,
}

/// Running light camps. Dropping them closes their links.
pub(super) struct LightCamps {
    camps: Arc<Mutex<Vec<CampHandle>>>,
    tasks: JoinSet<anyhow::Result<()>>,
    writer_task: JoinSet<()>,
    runtime: BackgroundRuntime,
}

impl LightCamps {
    /// Connects the camps to the hubs of `cluster`, in which nobody writes, and has one write of each member confirmed.
    pub async fn connect(cluster: &Cluster, config: LightConfig<'_>) -> anyhow::Result<Self> {
        print_step("replaying the history for the light camps' view");
        let digest = compare_node_digests(cluster, ..cluster.list_hubs().end).await?;
        let checkpoint_count = cluster.get_client(0).get_status().await?.checkpoint_count;
        let verification =
            verify_history(cluster, cluster.list_hubs(), digest, &config.confirmed).await?;
        let genesis_state = ChainState::new(cluster.get_genesis().clone())?;
        let mut member_set = collect_members(&genesis_state);
        let keypairs = (config.members.iter().map(|(_, keypair)| keypair))
            .chain(cluster.get_nodes().iter().map(|node| &node.keypair));
        member_set.members.extend(keypairs.map(Keypair::public_key));
        let shared = Arc::new(SharedState {
            verifier: Arc::new(CheckpointVerifier::new(genesis_state)),
            view: Mutex::new(verification.replay),
            saved: config.saved.clone(),
            clock_offset: config.clock_offset,
        });
        let state = InitialState {
            shared,
            member_set,
            periods: verification.periods,
            checkpoint_count,
        };
        let mut camps = Self {
            camps: Arc::default(),
            tasks: JoinSet::new(),
            writer_task: JoinSet::new(),
            runtime: BackgroundRuntime::start("light-camps")?,
        };
        let (camp_count, mut timer) = (
            config.members.len() / DEVICES_PER_CAMP,
            interval(START_INTERVAL),
        );
        print_step(format_args!("connecting {camp_count} light camps"));
        cluster.get_emulator().set_shaping(true);
        for index in 0..camp_count {
            timer.tick().await;
            camps.start_camp(cluster, &config, &state, index)?;
        }
        camps.wait_for_camps(CampHandle::is_confirmed).await?;
        Ok(camps)
    }

    fn start_camp(
        &mut self,
        cluster: &Cluster,
        config: &LightConfig<'_>,
        state: &InitialState,
        index: usize,
    ) -> anyhow::Result<()> {
        let _context = self.runtime.get_handle().enter();
        let members = &config.members[index * DEVICES_PER_CAMP..][..DEVICES_PER_CAMP];
        let transport_config = cluster.configure_light_transport(index, members[0].1.clone());
        let (site, address) = (transport_config.site.clone(), transport_config.listen);
        let ((inputs, receiver), rules_version) = (
            mpsc::unbounded_channel(),
            cluster.get_genesis().rules_version,
        );
        let events = inputs.clone();
        let transport =
            Transport::start(transport_config, state.member_set.clone(), move |event| {
                drop(events.send(Input::Transport(event)))
            })?;
        for (port, (_, keypair)) in (1..).zip(&members[1..]) {
            transport.publish_address(
                keypair.clone(),
                std::net::SocketAddr::new(address.ip(), port).into(),
            );
        }
        let open_log = |(name, keypair): &(String, Keypair)| {
            let nonce = kumo_chain::set_birth_count(
                kumo_node::generate_random_bytes(),
                state.checkpoint_count,
            );
            let log = LogWriter::new(keypair.clone(), cluster.compute_database_id(), nonce);
            let writer = Writer {
                periods: state.periods.clone(),
                ..Writer::new(keypair.public_key(), name.clone(), rules_version)
            };
            (
                OfflineWriter::new(
                    writer,
                    log.head().log,
                    state.checkpoint_count,
                    config.saved.keys,
                ),
                log,
            )
        };
        let profile = MemberProfile::new(
            Some(site.clone()),
            env!("CARGO_PKG_VERSION"),
            kumo_ledger::RULES_VERSION,
        );
        let camp = Camp {
            shared: state.shared.clone(),
            transport: transport.clone(),
            members: members.iter().map(open_log).collect(),
            member_report: profile
                .report_connected(members.iter().map(|(_, keypair)| keypair.public_key())),
            observations: Arc::default(),
            checkpoint_count: state.checkpoint_count,
            received_count: state.checkpoint_count,
            uplink: None,
            streams: Default::default(),
            unconfirmed_runs: Vec::new(),
        };
        let mut handle = CampHandle {
            inputs,
            operations: Box::new(config.workload.generate_live(FIRST_STREAM_INDEX + index)),
            write_count: 0,
            observations: camp.observations.clone(),
            transport,
        };
        (0..DEVICES_PER_CAMP)
            .for_each(|member_index| handle.start_write(member_index, Instant::now()));
        self.camps.lock().push(handle);
        self.tasks
            .spawn(async { camp.handle_inputs(receiver).await.context(site) });
        Ok(())
    }

    /// Has random members write `total_rate` times per second, or else as often as real ones, whether or not earlier
    /// writes are confirmed.
    pub fn start_writes(&mut self, total_rate: Option<u32>) {
        let (camps, mut generator) = (self.camps.clone(), ChaCha8Rng::seed_from_u64(0));
        let member_count = camps.lock().len() * DEVICES_PER_CAMP;
        let write_operations = async move {
            let mut timer = interval(
                total_rate.map_or(WRITE_INTERVAL / member_count as u32, |rate| {
                    Duration::from_secs(1) / rate
                }),
            );
            loop {
                let (start, index) = (timer.tick().await, generator.random_range(0..member_count));
                camps.lock()[index / DEVICES_PER_CAMP].start_write(index % DEVICES_PER_CAMP, start);
            }
        };
        self.writer_task
            .spawn_on(write_operations, self.runtime.get_handle());
    }

    /// The bytes that all camps have received, with those of TLS and QUIC.
    pub fn count_received_bytes(&self) -> u64 {
        self.camps
            .lock()
            .iter()
            .map(|camp| camp.transport.bytes_received())
            .sum()
    }

    /// Stops the writes once every camp has `confirmed_length` entries, and waits until they are confirmed.
    pub async fn finish_writes(&mut self, confirmed_length: u64) -> anyhow::Result<()> {
        self.wait_for_camps(|camp| {
            camp.observations
                .lock()
                .find_arrival(confirmed_length)
                .is_some()
        })
        .await?;
        self.writer_task.shutdown().await;
        self.wait_for_camps(CampHandle::is_confirmed).await
    }

    /// Waits until `is_ready` holds for every camp, or one has failed.
    async fn wait_for_camps(
        &mut self,
        is_ready: impl Fn(&CampHandle) -> bool,
    ) -> anyhow::Result<()> {
        loop {
            if let Some(result) = self.tasks.try_join_next() {
                result??;
            }
            if self.camps.lock().iter().all(&is_ready) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
