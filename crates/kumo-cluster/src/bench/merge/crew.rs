//! Signs the entries of a sync group whose devices write in turn.
//!
//! Nodes gather a stream of pushes on a LAN, so four days of turns would take most of an hour on real
//! processes. This runs a node's own steps for each write instead: the ledger's preparation and rules on the
//! group's view, the head rule, and one signature with the device's key.

use kumo_chain::ChainState;
use kumo_log::{EntriesBuilder, EntryFields, EntryId, LogWriter, Payload, Run, Slice};
use kumo_order::{Graph, TailSnapshot};
use kumo_view::reference::Replay;
use kumo_view::{Context, Writer};

use crate::launcher::Cluster;

/// The logs and the common view of one sync group.
pub(super) struct Crew {
    devices: Vec<Device>,
    view: Replay<'static>,
    /// The heads of the group's entries, without their payloads and checkpoints.
    graph: TailSnapshot,
    checkpoint_count: u64,
}

struct Device {
    writer: Writer,
    log: LogWriter,
    next_id: EntryId,
}

impl Crew {
    /// `view` has the first `checkpoint_count` checkpoints, which all of `nodes` hold.
    pub fn new(
        cluster: &Cluster,
        nodes: &[usize],
        view: Replay<'static>,
        checkpoint_count: u64,
    ) -> anyhow::Result<Self> {
        let (genesis, database) = (cluster.get_genesis(), cluster.compute_database_id());
        let create_device = |&node: &usize| {
            let node = &cluster.get_nodes()[node];
            let log = LogWriter::new(
                node.keypair.clone(),
                database,
                kumo_node::generate_random_bytes(),
            );
            Device {
                writer: Writer::new(
                    node.keypair.public_key(),
                    node.name.clone(),
                    genesis.rules_version,
                ),
                next_id: EntryId {
                    log: log.header().log_id(&database),
                    index: 0,
                },
                log,
            }
        };
        Ok(Self {
            devices: nodes.iter().map(create_device).collect(),
            view,
            graph: Graph::new(&ChainState::new(genesis.clone())?).snapshot(),
            checkpoint_count,
        })
    }

    /// Signs the JSON `operation` as the next entry of the device with `device_index`.
    pub fn write_operation(
        &mut self,
        device_index: usize,
        timestamp_ms: i64,
        operation: &str,
    ) -> anyhow::Result<Run> {
        let Device {
            writer,
            log,
            next_id,
        } = &mut self.devices[device_index];
        let context = Context::new(*next_id, writer);
        let bytes = kumo_ledger::parse_operation(operation.as_bytes())?;
        let bytes = &self.view.prepare_operation(&context, &bytes);
        let writer_applied = self
            .view
            .apply_operation(&context, bytes, false)
            .is_applied();
        let heads = &self.graph.compute_heads(Some(next_id.log));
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
            log: next_id.log,
            start: next_id.index,
            entries: encode_entry(0, Payload::Empty),
        };
        self.graph = self.graph.with_local(log.header(), &slice);
        next_id.index += 1;
        let entry = encode_entry(
            self.checkpoint_count,
            Payload::Operation {
                bytes,
                writer_applied,
                request: None,
            },
        );
        Ok(log.append(&entry).swap_remove(0))
    }
}
