//! The resources of this process.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the process has used. A figure is 0 if the system does not report it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl ResourceUsage {
    pub fn measure() -> Self {
        let usage = kumo_platform::measure_process_usage();
        Self {
            cpu_seconds: usage.cpu_time.as_secs_f64(),
            rss_bytes: usage.rss_bytes,
            peak_rss_bytes: usage.peak_rss_bytes,
        }
    }
}
