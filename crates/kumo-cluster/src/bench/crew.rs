//! Signs the entries of a sync group whose devices write in turn.
//!
//! Nodes gather a stream of pushes on a LAN, so four days of turns would take most of an hour on real
//! processes. This runs a node's own steps for each write instead: the ledger's preparation and rules on the
//! group's view, the head rule, and one signature with the device's key.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::time::SystemTime;

use bytes::Bytes;
use kumo_chain::ChainState;
use kumo_clock::{ClockId, ClockReading, ClockSample, ClockState, EvidenceSchedule};
use kumo_ledger::Ledger;
use kumo_log::batch::{Batch, split_runs};
use kumo_log::{
    DatabaseId, EntriesBuilder, EntryFields, EntryId, Keypair, LogWriter, Payload, Run, Slice,
};
use kumo_order::{Graph, TailSnapshot};
use kumo_view::reference::Replay;
use kumo_view::{Application, Periods, Writer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use super::merge::SimulatedClocks;
use crate::client::{Digest, KeyKind, NodeClient};
use crate::launcher::Cluster;
use crate::offline::OfflineWriter;
use crate::verify::{SavedOperations, Verification, verify_history};
use crate::workload::OperationLines;

/// The age of the initial stock at the fleet's first write. Otherwise every row would have been counted in the same
/// minutes as the first batches, whose inflows those counts might include.
pub(super) const SETUP_AGE_SECONDS: f64 = 3600.0;

/// The entries that one call of [`Crew::write_in_turn`] signs.
const ENTRIES_PER_CALL: usize = 1_000;

/// The confirmed view with which devices go offline.
#[derive(Clone)]
pub(super) struct Departure {
    pub digest: Digest,
    pub checkpoint_count: u64,
    /// The operations in the view.
    saved: SavedOperations,
    simulated_seconds: f64,
    /// The verified clocks, by node.
    clocks: HashMap<usize, ClockState>,
}

impl Departure {
    /// Describes the view of `client` while nobody writes.
    pub async fn new(client: &NodeClient, saved: &SavedOperations) -> anyhow::Result<Self> {
        Ok(Self {
            digest: client.get_digest().await?,
            checkpoint_count: client.get_status().await?.checkpoint_count,
            saved: saved.copy_record(),
            simulated_seconds: 0.0,
            clocks: HashMap::new(),
        })
    }

    /// Waits until a hub has verified the clock of each of `nodes`, and records those clocks.
    pub async fn record_clocks(
        &mut self,
        cluster: &Cluster,
        clocks: &SimulatedClocks,
        nodes: &[usize],
    ) -> anyhow::Result<()> {
        self.simulated_seconds = clocks.get_fleet_seconds();
        if cluster.get_genesis().rules_version >= kumo_ledger::FIRST_PERIOD_RULES_VERSION {
            let wait_for_sample = |client: NodeClient| {
                let clocks = clocks.clone();
                async move { clocks.wait_for_sample(&client).await }
            };
            let nodes = || nodes.iter().copied();
            let states = cluster.map_clients(nodes(), wait_for_sample).await?;
            self.clocks = nodes().zip(states).collect();
        }
        Ok(())
    }

    /// Verifies the view, and returns its plain replay.
    pub async fn replay_history(&self, cluster: &Cluster) -> anyhow::Result<Verification> {
        let (hubs, digest) = (cluster.list_hubs(), self.digest.clone());
        verify_history(cluster, hubs, digest, &self.saved).await
    }
}

/// The state of a clock that a hub has verified with `sample`.
pub(super) fn build_confirmed_clock(
    reading: ClockReading,
    sample: Option<ClockSample>,
) -> ClockState {
    ClockState {
        reading,
        sample,
        is_confirmed: true,
        correction_ms: 0,
        min_hub_time_ms: None,
        steps: Default::default(),
        majority_sample: None,
    }
}

/// A [`Departure`] with the plain replay of its view.
pub(super) struct DepartureView {
    pub departure: Departure,
    pub replay: Replay<'static>,
    pub periods: Periods,
}

/// What another process needs of a [`DepartureView`] in the first period.
#[derive(Serialize, Deserialize)]
struct EncodedView<'a> {
    digest: Digest,
    checkpoint_count: u64,
    simulated_seconds: f64,
    clocks: Vec<(usize, ClockReading, Option<ClockSample>)>,
    rows: Cow<'a, BTreeMap<Vec<u8>, Vec<u8>>>,
}

impl DepartureView {
    pub fn encode(&self) -> anyhow::Result<Vec<u8>> {
        let (departure, index) = (&self.departure, self.periods.index());
        anyhow::ensure!(
            index == 0,
            "the camps leave in period {index}; expected 0, so raise --period-entries"
        );
        let clocks = departure.clocks.iter();
        let view = EncodedView {
            digest: departure.digest.clone(),
            checkpoint_count: departure.checkpoint_count,
            simulated_seconds: departure.simulated_seconds,
            clocks: clocks
                .map(|(&node, clock)| (node, clock.reading, clock.sample))
                .collect(),
            rows: Cow::Borrowed(self.replay.rows()),
        };
        Ok(zstd::encode_all(&postcard::to_vec(&view)?[..], 0)?)
    }

    pub fn decode(bytes: &[u8], rules_version: u32, keys: KeyKind) -> anyhow::Result<Self> {
        let view: EncodedView = postcard::from_bytes(&zstd::decode_all(bytes)?)?;
        let clocks = view.clocks.into_iter();
        Ok(Self {
            departure: Departure {
                digest: view.digest,
                checkpoint_count: view.checkpoint_count,
                saved: SavedOperations::new(keys),
                simulated_seconds: view.simulated_seconds,
                clocks: clocks
                    .map(|(node, reading, sample)| (node, build_confirmed_clock(reading, sample)))
                    .collect(),
            },
            replay: Replay::new(&Ledger)
                .with_rules_version(rules_version)
                .with_rows(view.rows.into_owned()),
            periods: Periods::from_starts([0]).with_last_raise(0),
        })
    }
}

/// The wall clock of a sync group, in which writes are a Poisson process.
pub(super) struct GroupClock {
    offset_seconds: f64,
    mean_interval_seconds: f64,
    generator: ChaCha8Rng,
}

impl GroupClock {
    pub fn new(departure: &Departure, mean_interval_seconds: f64, seed: u64) -> Self {
        Self {
            offset_seconds: departure.simulated_seconds,
            mean_interval_seconds,
            generator: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn get_offset_seconds(&self) -> f64 {
        self.offset_seconds
    }

    /// Advances by the time of `operation_count` operations, and returns the new offset.
    pub fn advance(&mut self, operation_count: usize) -> f64 {
        let factor: f64 = self.generator.sample(Exp1);
        self.offset_seconds += factor * self.mean_interval_seconds * operation_count as f64;
        self.offset_seconds
    }
}

/// The operations that the devices of a crew have yet to write.
pub(super) struct Turns {
    /// By device index.
    streams: Vec<(usize, OperationLines)>,
    /// The Unix time to which a [`GroupClock`] adds its offset.
    start_seconds: f64,
    timestamp_unit_ms: i64,
    /// A device signs once for at most this many of its entries. In the field, it is 1.
    pub entries_per_signature: usize,
}

impl Turns {
    pub fn new(
        streams: impl Iterator<Item = OperationLines>,
        timestamp_unit_ms: i64,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            streams: streams.enumerate().collect(),
            start_seconds: SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(),
            timestamp_unit_ms,
            entries_per_signature: 1,
        })
    }

    pub fn is_finished(&self) -> bool {
        self.streams.is_empty()
    }
}

/// The logs and the common view of one sync group.
pub(super) struct Crew {
    database: DatabaseId,
    devices: Vec<Device>,
    view: Replay<'static>,
    /// The heads of the group's entries, without their payloads and checkpoints.
    graph: TailSnapshot,
}

struct Device {
    writer: OfflineWriter,
    log: LogWriter,
    unsigned: EntriesBuilder,
    unsigned_count: usize,
    clock: Option<ClockState>,
    evidence: EvidenceSchedule,
}

impl Device {
    fn sign_entries(&mut self) -> Vec<Run> {
        self.unsigned_count = 0;
        self.log
            .append(&std::mem::take(&mut self.unsigned).finish())
    }
}

impl Crew {
    /// `verification` has the view of `departure`, which all of `nodes` hold.
    pub fn new(
        cluster: &Cluster,
        nodes: &[usize],
        departure: &Departure,
        verification: &Verification,
    ) -> anyhow::Result<Self> {
        Self::with_emulated_members(
            cluster,
            nodes,
            Vec::new(),
            departure,
            &verification.replay,
            &verification.periods,
        )
    }

    /// Like [`Self::new`], with further `members` that have no process. Each has a clock of its own, which shows the time
    /// of the first node's.
    pub fn with_emulated_members(
        cluster: &Cluster,
        nodes: &[usize],
        members: Vec<(String, Keypair)>,
        departure: &Departure,
        replay: &Replay<'static>,
        periods: &Periods,
    ) -> anyhow::Result<Self> {
        let (genesis, database) = (cluster.get_genesis(), cluster.compute_database_id());
        let get_clock = |node: &usize| departure.clocks.get(node).copied();
        let real_members = nodes.iter().map(|index| {
            let node = &cluster.get_nodes()[*index];
            (node.name.clone(), node.keypair.clone(), get_clock(index))
        });
        let emulated_members = members.into_iter().map(|(name, keypair)| {
            let mut clock = nodes.first().and_then(get_clock);
            if let Some(clock) = &mut clock {
                clock.reading.clock = ClockId(rand::random());
            }
            (name, keypair, clock)
        });
        let create_device = |(name, keypair, clock): (String, Keypair, _)| {
            let writer = Writer {
                periods: periods.clone(),
                ..Writer::new(keypair.public_key(), name, genesis.rules_version)
            };
            let log = LogWriter::new(keypair, database, kumo_node::generate_random_bytes());
            Device {
                writer: OfflineWriter::new(
                    writer,
                    log.head().log,
                    departure.checkpoint_count,
                    departure.saved.keys,
                ),
                clock,
                evidence: EvidenceSchedule::default(),
                log,
                unsigned: EntriesBuilder::default(),
                unsigned_count: 0,
            }
        };
        Ok(Self {
            database,
            devices: real_members
                .chain(emulated_members)
                .map(create_device)
                .collect(),
            view: replay.clone(),
            graph: Graph::new(&ChainState::new(genesis.clone())?).snapshot(),
        })
    }

    /// Signs the next entries of `turns`, and records them in `saved`. A random device writes next, having
    /// seen every earlier write.
    pub fn write_in_turn(
        &mut self,
        turns: &mut Turns,
        clock: &mut GroupClock,
        saved: &SavedOperations,
    ) -> anyhow::Result<Vec<Run>> {
        let mut runs = Vec::new();
        for _ in 0..ENTRIES_PER_CALL {
            if turns.is_finished() {
                break;
            }
            let turn = clock.generator.random_range(0..turns.streams.len());
            let (index, lines) = &mut turns.streams[turn];
            let Some(line) = lines.next().transpose()? else {
                drop(turns.streams.swap_remove(turn));
                continue;
            };
            let time_ms = ((turns.start_seconds + clock.advance(1)) * 1e3) as i64;
            let timestamp_ms = time_ms - time_ms % turns.timestamp_unit_ms;
            let (id, line) = self.write_operation(*index, timestamp_ms, line)?;
            let device = &mut self.devices[*index];
            saved.record_entry(&device.writer.writer.name, id, &line)?;
            if device.unsigned_count >= turns.entries_per_signature {
                runs.extend(device.sign_entries());
            }
        }
        runs.extend(self.devices.iter_mut().flat_map(Device::sign_entries));
        Ok(runs)
    }

    /// Returns the bundles with `runs`, which a device can import.
    pub async fn encode_bundles(&self, mut runs: Vec<Run>) -> Vec<Bytes> {
        runs.sort_by_key(|run| run.slice.log);
        let mut bundles = Vec::new();
        for runs in split_runs(&runs) {
            let bundle = kumo_node::encode_bundle(self.database, &Batch::encode(runs)).await;
            bundles.push(bundle.into());
        }
        bundles
    }

    /// Makes the workload's `line` the next unsigned entry of the device with `device_index`. Returns its id and its JSON.
    fn write_operation(
        &mut self,
        device_index: usize,
        timestamp_ms: i64,
        line: String,
    ) -> anyhow::Result<(EntryId, String)> {
        let Device {
            writer,
            log,
            unsigned,
            unsigned_count,
            clock,
            evidence,
        } = &mut self.devices[device_index];
        let mut operation = writer.write_line(&mut self.view, line, timestamp_ms)?;
        if let Some(clock) = clock {
            clock.reading.time_ms = timestamp_ms;
            let attach = |evidence: &[u8]| Ledger.attach_clock_evidence(&operation.bytes, evidence);
            operation.bytes = evidence
                .attach_if_due(operation.id.log, *clock, attach)
                .unwrap_or(operation.bytes);
        }
        let heads = &self.graph.compute_heads(Some(operation.id.log));
        let (fields, mut builder) = (
            EntryFields {
                timestamp_ms,
                checkpoint_count: 0,
                heads,
                payload: Payload::Empty,
            },
            EntriesBuilder::default(),
        );
        builder.push(&fields);
        let slice = Slice {
            log: operation.id.log,
            start: operation.id.index,
            entries: builder.finish(),
        };
        self.graph = self.graph.with_local(log.header(), &slice);
        unsigned.push(&EntryFields {
            checkpoint_count: writer.checkpoint_count,
            payload: operation.to_payload(),
            ..fields
        });
        *unsigned_count += 1;
        Ok((operation.id, operation.json))
    }
}
