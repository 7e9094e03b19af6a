//! A long absence of all devices, after which they catch up by steps over satellite links.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{sleep, timeout};

use super::clients;
use super::fault::{Fault, FaultKind, Interval, read_clock};
use super::record::Status;
use super::recorder::Recorder;
use crate::launcher::Cluster;
use crate::output::print_step;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Cuts the devices off while a hub saves `operation_count` operations. Then kills the first device that has begun to download.
/// Fails unless every device has caught up within `max_duration`, and each other one has installed a step and refused none.
pub async fn run_absence(
    cluster: &Arc<Cluster>,
    recorder: &Arc<Recorder>,
    (seed, operation_count): (u64, usize),
    max_duration: Duration,
) -> anyhow::Result<()> {
    let (devices, emulator) = (
        Vec::from_iter(cluster.list_devices()),
        cluster.get_emulator(),
    );
    let declare_fault = |kind, nodes: &[usize], start| {
        let get_name = |&node: &usize| cluster.get_nodes()[node].name.clone();
        recorder.record.lock().faults.push(Fault {
            kind,
            nodes: nodes.iter().map(get_name).collect(),
            interval: Interval {
                start,
                end: read_clock(),
            },
            backup_time: None,
        });
    };
    // A device without a checkpoint gets a snapshot.
    for &device in &devices {
        (cluster
            .get_client(device)
            .wait_for_status(|status| status.checkpoint_count > 0))
        .await?;
    }
    print_step(format_args!(
        "Absence of all devices for {operation_count} operations"
    ));
    let start = read_clock();
    emulator.set_partition(std::slice::from_ref(&devices));
    emulator.disconnect_partitioned();
    clients::write_operations(recorder, 0, seed, operation_count).await;
    let length = cluster.get_client(0).get_digest().await?.length;
    cluster
        .get_client(0)
        .wait_for_confirmed_length(length)
        .await?;
    emulator.set_shaping(true);
    emulator.set_partition(&[]);
    let catch_up = async {
        let victim = find_downloading_device(cluster, &devices).await;
        let kill_start = read_clock();
        cluster.stop_nodes(vec![victim]);
        cluster.start_nodes(vec![victim]).await?;
        declare_fault(FaultKind::Kill, &[victim], kill_start);
        for &device in &devices {
            let client = cluster.get_client(device);
            client.wait_for_confirmed_length(length).await?;
            let status: Status = client.get_json("/v1/status").await?;
            let counters = status.counters;
            anyhow::ensure!(
                (counters.steps_installed > 0 || device == victim) && counters.steps_failed == 0,
                "{} has caught up with {counters:?}; expected a step and no failure",
                client.get_name()
            );
        }
        Ok(())
    };
    let result = timeout(max_duration, catch_up).await;
    emulator.set_shaping(false);
    declare_fault(FaultKind::Partition, &devices, start);
    result.with_context(|| {
        format!("the devices have not caught up by steps within {max_duration:?}")
    })?
}

/// Waits until one of `devices` downloads a step, or has installed one.
async fn find_downloading_device(cluster: &Cluster, devices: &[usize]) -> usize {
    loop {
        for &device in devices {
            if let Ok(status) = cluster
                .get_client(device)
                .get_json::<Status>("/v1/status")
                .await
                && (status.snapshot_download.is_some() || status.counters.steps_installed > 0)
            {
                return device;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
