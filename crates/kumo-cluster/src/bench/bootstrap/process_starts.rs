//! The logs of a fleet's process starts. Real restarts would take hours, so the benchmark signs one keyed write per
//! new log with a resident's key, and that resident imports them.

use std::time::SystemTime;

use kumo_log::batch::{Batch, split_runs};
use kumo_log::{EntriesBuilder, EntryFields, LogWriter, Payload, Request};
use serde_json::json;

use super::Benchmark;

const LOGS_PER_IMPORT: usize = 100;

impl Benchmark<'_> {
    /// Adds `start_count` logs, and waits until they are confirmed.
    pub(super) async fn import_process_starts(&self, start_count: usize) -> anyhow::Result<()> {
        let offsets = (0..start_count).step_by(LOGS_PER_IMPORT);
        for (offset, &node) in offsets.zip(self.residents.iter().cycle()) {
            self.import_logs(node, LOGS_PER_IMPORT.min(start_count - offset))
                .await?;
        }
        Ok(())
    }

    async fn import_logs(&self, node: usize, log_count: usize) -> anyhow::Result<()> {
        let (client, database) = (
            self.cluster.get_client(node),
            self.cluster.compute_database_id(),
        );
        let line =
            json!({"type": "kv.put", "key": "started", "value": client.get_name()}).to_string();
        let checkpoint_count = client.get_status().await?.checkpoint_count;
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as i64 * 1_000,
            checkpoint_count,
            heads: &[],
            payload: Payload::Operation {
                bytes: &kumo_ledger::parse_operation(line.as_bytes())?,
                writer_applied: true,
                request: Some(Request::Issued { sequence: 0 }),
            },
        });
        let (entries, mut runs, mut ids) = (builder.finish(), Vec::new(), Vec::new());
        for _ in 0..log_count {
            let keypair = self.cluster.get_nodes()[node].keypair.clone();
            let run = LogWriter::new(
                keypair,
                database,
                kumo_chain::set_birth_count(kumo_node::generate_random_bytes(), checkpoint_count),
            )
            .append(&entries)
            .swap_remove(0);
            ids.push(self.saved.record(
                client.get_name(),
                &run.slice.get_id(0).to_string(),
                &line,
            )?);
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
