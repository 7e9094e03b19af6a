//! Upgrades a local cluster under load: one node at a time, and then the rules.

use std::sync::Arc;
use std::time::Duration;

use kumo_ledger::Ledger;
use kumo_view::Application;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde_json::Value;
use tokio::time::sleep;

use super::fault::{Fault, FaultKind, Interval, read_clock};
use super::recorder::Recorder;
use crate::launcher::Cluster;
use crate::output::print_step;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Restarts each node on this program, in a seeded order and spread over `duration`, and raises the rules version.
pub async fn upgrade_cluster(
    cluster: &Arc<Cluster>,
    recorder: &Recorder,
    seed: u64,
    duration: Duration,
) -> anyhow::Result<()> {
    let mut nodes = Vec::from_iter(cluster.list_nodes());
    nodes.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let step_duration = duration / (nodes.len() as u32 + 1);
    for node in nodes {
        sleep(step_duration).await;
        let (name, start) = (&cluster.get_nodes()[node].name, read_clock());
        print_step(format_args!("Upgrade: {name}"));
        cluster.stop_nodes([node]);
        cluster.set_executable(node, &std::env::current_exe()?);
        cluster.start_nodes([node]).await?;
        recorder.record.lock().faults.push(Fault {
            kind: FaultKind::Kill,
            nodes: vec![name.clone()],
            interval: Interval {
                start,
                end: read_clock(),
            },
            backup_time: None,
        });
    }
    print_step("Upgrade: the rules");
    let admin = cluster.get_client(0);
    while admin
        .wait_for_status(|status| status.quorum)
        .await?
        .rules_version
        < Some(Ledger.default_rules_version())
    {
        let request = admin.build_request(Method::POST, "/v1/rules/upgrade");
        if let Err(error) = admin.fetch_json::<Value>(request).await {
            print_step(format_args!("repeating the upgrade of the rules: {error}"));
            sleep(RETRY_INTERVAL).await;
        }
    }
    sleep(step_duration).await;
    Ok(())
}
