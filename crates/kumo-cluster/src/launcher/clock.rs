//! Shifts the wall clocks of nodes that are running, paused or stopped.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use super::Cluster;
use crate::client::NodeClient;
use crate::tasks::run_with_timeout;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A request that timed out during a pause could take effect after a later one.
const QUEUED_REQUEST_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The offset of one node's wall clock.
#[derive(Default)]
pub(super) struct ClockOffset {
    seconds: AtomicI64,
    /// Held while a request is in progress, so that requests take effect in order.
    request_lock: tokio::sync::Mutex<()>,
}

impl ClockOffset {
    pub(super) fn get_seconds(&self) -> i64 {
        self.seconds.load(Ordering::Relaxed)
    }

    async fn send_request(self: Arc<Self>, client: NodeClient) -> anyhow::Result<()> {
        let _guard = self.request_lock.lock().await;
        let request = client.build_clock_request(self.get_seconds() as f64);
        client
            .fetch_body(request.timeout(QUEUED_REQUEST_TIMEOUT))
            .await?;
        Ok(())
    }
}

impl Cluster {
    /// Shifts the wall clock of `node` now, and in its later processes. A paused process finds the request
    /// in its socket when it resumes; see [`Cluster::wait_for_clock`].
    pub async fn set_clock_offset(&self, node: usize, offset_seconds: i64) -> anyhow::Result<()> {
        let (offset, client) = (&self.nodes[node].clock_offset, self.get_client(node));
        offset.seconds.store(offset_seconds, Ordering::Relaxed);
        let Some(pid) = self.get_pid(node) else {
            return Ok(());
        };
        let request = tokio::spawn(offset.clone().send_request(client.clone()));
        let description = format!("the clock of {}", client.get_name());
        let wait = async {
            tokio::select! {
                result = request => result?,
                () = wait_until_paused(pid) => Ok(()),
            }
        };
        run_with_timeout(REQUEST_TIMEOUT, &description, wait).await
    }

    /// Waits until the resumed `node` has applied the offsets that were set during its pause.
    pub async fn wait_for_clock(&self, node: usize) -> anyhow::Result<()> {
        let node = &self.nodes[node];
        let wait = async {
            drop(node.clock_offset.request_lock.lock().await);
            Ok(())
        };
        run_with_timeout(
            REQUEST_TIMEOUT,
            &format!("the clock of {}", node.name),
            wait,
        )
        .await
    }
}

/// Asks the kernel, since SIGSTOP may come from another program.
async fn wait_until_paused(pid: u32) {
    loop {
        tokio::time::sleep(PAUSE_POLL_INTERVAL).await;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
        if status.is_ok_and(|status| status.contains("State:\tT")) {
            return;
        }
    }
}
