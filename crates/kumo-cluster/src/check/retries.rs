//! The clients that repeat acknowledged writes after each wipe, restore or corruption of their node.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::record::{Record, Request};
use super::recorder::Recorder;

const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Starts one client per node. After [`Recorder::stop_clients`], each ends once its retries are answered, or records a
/// failure after `timeout`.
pub fn spawn_clients(recorder: &Arc<Recorder>, timeout: Duration) -> JoinSet<()> {
    let nodes = 0..recorder.clients.len();
    JoinSet::from_iter(nodes.map(|node| retry_after_losses(recorder.clone(), node, timeout)))
}

async fn retry_after_losses(recorder: Arc<Recorder>, node: usize, timeout: Duration) {
    let (mut handled_count, mut deadline) = (0, None);
    loop {
        let is_stopping = recorder.is_stopping();
        let requests = plan_retries(&recorder.record.lock(), node, &mut handled_count);
        for request in requests {
            while let Err(failure) =
                (recorder.send_write(node, request.clone(), "precheck=false")).await
                && !failure.is_refusal()
            {
                if recorder.is_stopping()
                    && Instant::now() > *deadline.get_or_insert(Instant::now() + timeout)
                {
                    let name = recorder.clients[node].get_name();
                    let message = format!("{name} still fails {request:?}: {failure:?}");
                    return recorder.record.lock().run_failures.push(message);
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        if is_stopping {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the retries for the disk losses of `node` that follow the first `handled_count` faults, and advances that.
///
/// They repeat the newest, the median and the oldest write with each kind of key, also with another body.
fn plan_retries(record: &Record, node: usize, handled_count: &mut usize) -> Vec<Request> {
    let faults = &record.faults[std::mem::replace(handled_count, record.faults.len())..];
    let losses = (faults.iter())
        .filter(|fault| fault.kind.loses_disk() && fault.nodes.contains(&record.nodes[node]));
    let mut requests = Vec::new();
    for (loss, is_issued) in losses.flat_map(|loss| [(loss, false), (loss, true)]) {
        let events = record.events.iter();
        let saves = (events.take_while(|event| event.interval.end < loss.interval.start))
            .filter(|event| event.node == node && event.response.is_ok());
        let mut keys = Vec::from_iter(saves.filter_map(|event| match event.request {
            Request::Write { key } if record.issued_keys.contains_key(&key) == is_issued => {
                Some(key)
            }
            _ => None,
        }));
        keys.sort_unstable();
        let Some(last_index) = keys.len().checked_sub(1) else {
            continue;
        };
        for index in [last_index, last_index / 2, 0] {
            let key = keys[index];
            let mut pair = [Request::Write { key }, Request::MismatchedRetry { key }];
            // A node that has lost the key must refuse another body also before any retry.
            if index == last_index / 2 {
                pair.reverse();
            }
            requests.extend(pair);
        }
    }
    requests
}
