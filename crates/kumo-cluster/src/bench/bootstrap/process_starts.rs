//! The logs of a fleet's process starts. Real restarts would take hours, so the benchmark signs one keyed write per
//! new log with the key of an enrolled device that has no process, and a resident imports them.

use std::ops::Range;
use std::time::SystemTime;

use kumo_log::batch::{Batch, split_runs};
use kumo_log::{EntriesBuilder, EntryFields, Keypair, LogWriter, Payload, Request};
use serde_json::json;

use super::Benchmark;

const LOGS_PER_IMPORT: usize = 250;

const RESTARTING_DEVICE_COUNT: usize = 1_200;

/// The name and the key of the device that makes the process start with `start_index`.
fn derive_identity(start_index: usize) -> (String, Keypair) {
    let index = (start_index % RESTARTING_DEVICE_COUNT) as u64;
    let seed = std::array::from_fn(|byte_index| index.to_le_bytes()[byte_index % 8]);
    (format!("offline-{index}"), Keypair::from_seed(seed))
}

impl Benchmark<'_> {
    pub(super) async fn enrol_restarting_devices(&self) -> anyhow::Result<()> {
        let identities = (0..RESTARTING_DEVICE_COUNT).map(derive_identity);
        let members = identities.map(|(name, keypair)| (name, keypair.public_key()));
        self.cluster.enrol_writers(&Vec::from_iter(members)).await
    }

    /// Adds a log for each of `start_indexes`, and waits until they are confirmed.
    pub(super) async fn import_process_starts(
        &self,
        start_indexes: Range<usize>,
    ) -> anyhow::Result<()> {
        let first_indexes = start_indexes.clone().step_by(LOGS_PER_IMPORT);
        for (first_index, &node) in first_indexes.zip(self.residents.iter().cycle()) {
            self.import_logs(
                node,
                first_index..start_indexes.end.min(first_index + LOGS_PER_IMPORT),
            )
            .await?;
        }
        Ok(())
    }

    async fn import_logs(&self, node: usize, start_indexes: Range<usize>) -> anyhow::Result<()> {
        let (client, database) = (
            self.cluster.get_client(node),
            self.cluster.compute_database_id(),
        );
        let line =
            json!({"type": "kv.put", "key": "started", "value": client.get_name()}).to_string();
        let checkpoint_count = client.get_status().await?.checkpoint_count;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: (SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64()
                + self.clocks.get_fleet_seconds()) as i64
                * 1_000,
            checkpoint_count,
            heads: &[],
            payload: Payload::Operation {
                bytes: &kumo_ledger::parse_operation(line.as_bytes())?,
                writer_applied: true,
                request: Some(Request::Issued { sequence: 0 }),
            },
        });
        let (entries, mut runs, mut ids) = (builder.finish(), Vec::new(), Vec::new());
        for (name, keypair) in start_indexes.map(derive_identity) {
            let run = LogWriter::new(
                keypair,
                database,
                kumo_chain::set_birth_count(kumo_node::generate_random_bytes(), checkpoint_count),
            )
            .append(&entries)
            .swap_remove(0);
            ids.push(
                self.saved
                    .record(&name, &run.slice.get_id(0).to_string(), &line)?,
            );
            runs.push(run);
        }
        runs.sort_by_key(|run| run.slice.log);
        for runs in split_runs(&runs) {
            let bundle = kumo_node::encode_bundle(database, &Batch::encode(runs)).await;
            client
                .fetch_body(
                    client
                        .build_request(reqwest::Method::POST, "/v1/bundle")
                        .body(bundle),
                )
                .await?;
        }
        for id in ids {
            client.wait_for_confirmation(&id.to_string()).await?;
        }
        Ok(())
    }
}
