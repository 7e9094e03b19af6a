//! Signs the entries of a sync group whose devices write in turn.
//!
//! Nodes gather a stream of pushes on a LAN, so four days of turns would take most of an hour on real
//! processes. This runs a node's own steps for each write instead: the ledger's preparation and rules on the
//! group's view, the head rule, and one signature with the device's key.

use kumo_chain::ChainState;
use kumo_clock::{ClockState, EvidenceSchedule};
use kumo_ledger::Ledger;
use kumo_log::{EntriesBuilder, EntryFields, LogWriter, Payload, Run, Slice};
use kumo_order::{Graph, TailSnapshot};
use kumo_view::reference::Replay;
use kumo_view::{Application, Writer};

use super::backlog::Departure;
use crate::launcher::Cluster;
use crate::offline::OfflineWriter;
use crate::verify::Verification;

/// The logs and the common view of one sync group.
pub(super) struct Crew {
    devices: Vec<Device>,
    view: Replay<'static>,
    /// The heads of the group's entries, without their payloads and checkpoints.
    graph: TailSnapshot,
}

struct Device {
    writer: OfflineWriter,
    log: LogWriter,
    clock: Option<ClockState>,
    evidence: EvidenceSchedule,
}

impl Crew {
    /// `verification` has the view of `departure`, which all of `nodes` hold.
    pub fn new(
        cluster: &Cluster,
        nodes: &[usize],
        departure: &Departure,
        verification: &Verification,
    ) -> anyhow::Result<Self> {
        let (genesis, database) = (cluster.get_genesis(), cluster.compute_database_id());
        let create_device = |&node: &usize| {
            let clock = departure.clocks.get(&node).copied();
            let node = &cluster.get_nodes()[node];
            let log = LogWriter::new(
                node.keypair.clone(),
                database,
                kumo_node::generate_random_bytes(),
            );
            let writer = Writer {
                periods: verification.periods.clone(),
                ..Writer::new(
                    node.keypair.public_key(),
                    node.name.clone(),
                    genesis.rules_version,
                )
            };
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
            }
        };
        Ok(Self {
            devices: nodes.iter().map(create_device).collect(),
            view: verification.replay.clone(),
            graph: Graph::new(&ChainState::new(genesis.clone())?).snapshot(),
        })
    }

    /// Signs the workload's `line` as the next entry of the device with `device_index`. Also returns its JSON.
    pub fn write_operation(
        &mut self,
        device_index: usize,
        timestamp_ms: i64,
        line: String,
    ) -> anyhow::Result<(Run, String)> {
        let Device {
            writer,
            log,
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
        let encode_entry = |checkpoint_count, payload| {
            let mut builder = EntriesBuilder::default();
            builder.push(&EntryFields {
                timestamp_ms,
                checkpoint_count,
                heads,
                payload,
            });
            builder.finish()
        };
        let slice = Slice {
            log: operation.id.log,
            start: operation.id.index,
            entries: encode_entry(0, Payload::Empty),
        };
        self.graph = self.graph.with_local(log.header(), &slice);
        let entry = encode_entry(writer.checkpoint_count, operation.to_payload());
        Ok((log.append(&entry).swap_remove(0), operation.json))
    }
}
