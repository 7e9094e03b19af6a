//! Members with a key and a log but no process. A camp's device imports their signed entries, and
//! relays them to the hubs as it does those of the camp's real devices.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use kumo_log::batch::Batch;
use kumo_log::{EntryFields, EntryId, Head, LogWriter, Payload};
use reqwest::Method;
use tokio::task::JoinSet;
use tokio::time::interval;

use super::{FIRST_BULK_STREAM, Outage, read_last_id};
use crate::client::NodeClient;
use crate::offline::sign_entry;
use crate::verify::SavedOperations;

pub(super) struct SimulatedWriters {
    writers: Vec<(String, LogWriter)>,
    /// The number of checkpoints that every device has, the writers' enrolment included.
    checkpoint_count: u64,
}

/// One entry that a writer is about to sign.
struct Write {
    name: String,
    writer: LogWriter,
    operation: String,
    checkpoint_count: u64,
}

impl SimulatedWriters {
    /// Makes `count` new keys members, and waits until every node knows them.
    pub async fn enrol(outage: &Outage, count: usize) -> anyhow::Result<Self> {
        let (cluster, admin) = (&outage.cluster, outage.cluster.get_client(0));
        let open_log = |(name, keypair)| {
            (
                name,
                LogWriter::new(keypair, cluster.compute_database_id(), [0; 16]),
            )
        };
        let members = cluster.enrol_simulated_writers(count).await?;
        let writers = members.into_iter().map(open_log).collect();
        let length = admin.get_digest().await?.length;
        (cluster.wait_for_confirmed_length(cluster.list_nodes(), length)).await?;
        let checkpoint_count = cluster.get_client(cluster.list_devices().start);
        let checkpoint_count = checkpoint_count.get_status().await?.checkpoint_count;
        Ok(Self {
            writers,
            checkpoint_count,
        })
    }

    /// Has the writers save `write_count` operations in turn, evenly over `duration`.
    pub async fn write_operations(
        &mut self,
        outage: &Outage,
        write_count: u32,
        duration: Duration,
    ) -> anyhow::Result<()> {
        let mut timer = interval(duration / write_count.max(1));
        let mut operations = outage.workload.generate_live(FIRST_BULK_STREAM);
        let mut remaining_count = write_count as usize;
        while remaining_count > 0 && !self.writers.is_empty() {
            let mut tasks = JoinSet::new();
            let relays = outage.cluster.list_devices().cycle();
            let turns = self.writers.iter().zip(relays).zip(&mut operations);
            for (index, (((name, writer), relay), operation)) in
                turns.take(remaining_count).enumerate()
            {
                timer.tick().await;
                let write = Write {
                    name: name.clone(),
                    writer: writer.clone(),
                    operation,
                    checkpoint_count: self.checkpoint_count,
                };
                let (cluster, saved) = (Arc::clone(&outage.cluster), outage.saved.clone());
                tasks.spawn(async move {
                    let database = cluster.compute_database_id();
                    let result = write.save(cluster.get_client(relay), database, saved);
                    (index, result.await)
                });
            }
            remaining_count -= tasks.len();
            for (index, writer) in tasks.join_all().await {
                self.writers[index].1 = writer?;
            }
        }
        Ok(())
    }
}

impl Write {
    /// Signs the entry, with the last one of the relay's view as its head, and imports it there.
    async fn save(
        mut self,
        relay: &NodeClient,
        database: kumo_log::DatabaseId,
        saved: SavedOperations,
    ) -> anyhow::Result<LogWriter> {
        let EntryId { log, index } = read_last_id(relay).await?.parse()?;
        let length = index + 1;
        let run = sign_entry(
            &mut self.writer,
            &EntryFields {
                timestamp_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64,
                checkpoint_count: self.checkpoint_count,
                heads: &[Head { log, length }],
                payload: Payload::Operation {
                    bytes: &kumo_ledger::parse_operation(self.operation.as_bytes())?,
                    writer_applied: true,
                    request: None,
                },
            },
        );
        let id = run.slice.get_id(0).to_string();
        let bundle = kumo_node::encode_bundle(database, &Batch::encode(vec![run])).await;
        let request = relay.build_request(Method::POST, "/v1/bundle");
        relay.fetch_body(request.body(bundle)).await?;
        saved.record(&self.name, &id, &self.operation)?;
        Ok(self.writer)
    }
}
