//! Samples the status of every node throughout a run.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::fault::read_clock;
use super::record::StatusSample;
use super::recorder::Recorder;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts one client per node. They end after [`Recorder::stop_clients`].
pub fn spawn_clients(recorder: &Arc<Recorder>, tasks: &mut JoinSet<()>) {
    for node in 0..recorder.clients.len() {
        tasks.spawn(sample_status(recorder.clone(), node));
    }
}

async fn sample_status(recorder: Arc<Recorder>, node: usize) {
    while !recorder.is_stopping() {
        // The other clients of the node record its failures.
        if let Ok(status) = recorder.clients[node].get_json("/v1/status").await {
            let time = read_clock();
            recorder
                .record
                .lock()
                .statuses
                .push(StatusSample { node, time, status });
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
