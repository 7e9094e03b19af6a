//! The resources of this process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the process has used. The memory figures are 0 on a system without `/proc`.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl ResourceUsage {
    pub fn measure() -> Self {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let read_bytes = |name: &str| {
            let text = status
                .lines()
                .find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
            text.and_then(|text| text.trim().parse::<u64>().ok())
                .unwrap_or(0)
                * 1024
        };
        let time = clock_gettime(ClockId::ProcessCPUTime);
        Self {
            cpu_seconds: time.tv_sec as f64 + time.tv_nsec as f64 / 1e9,
            rss_bytes: read_bytes("VmRSS:"),
            peak_rss_bytes: read_bytes("VmHWM:"),
        }
    }
}

/// Raises the limit on open files to the hard limit. The usual 1,024 is too few for a hub.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
