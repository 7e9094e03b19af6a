//! The limits, usage, priorities and signals of this process.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::ProcessUsage;

/// Raises the limit on open files as far as the system allows. The usual one is too low for a hub.
pub fn raise_file_limit() -> io::Result<()> {
    /// `OPEN_MAX` of macOS, which reports no hard limit and can refuse a higher one than this.
    const FALLBACK_LIMIT: u64 = 10_240;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let set_limit = |current| setrlimit(Resource::Nofile, Rlimit { current, maximum });
    Ok(
        set_limit(maximum)
            .or_else(|_| set_limit(current.map(|limit| limit.max(FALLBACK_LIMIT))))?,
    )
}

/// The limit on this process's open files, if there is one.
pub fn get_file_limit() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Installs the handlers of a server. The future completes at a request to stop: SIGINT or SIGTERM.
#[cfg(feature = "tokio")]
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};

    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // With a handler, a write beyond the file size limit fails like a full disk instead of killing the
    // process. The handler outlives its stream.
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Returns the CPU time and the memory of this process.
pub fn measure_process_usage() -> ProcessUsage {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    let (rss_bytes, peak_rss_bytes) = measure_memory();
    ProcessUsage {
        cpu_time: Duration::new(time.tv_sec as u64, time.tv_nsec as u32),
        rss_bytes,
        peak_rss_bytes,
    }
}

#[cfg(not(target_os = "macos"))]
fn measure_memory() -> (u64, u64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let read_bytes = |name: &str| {
        let text = status
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
        text.and_then(|text| text.trim().parse::<u64>().ok())
            .unwrap_or(0)
            * 1024
    };
    (read_bytes("VmRSS:"), read_bytes("VmHWM:"))
}

#[cfg(target_os = "macos")]
fn measure_memory() -> (u64, u64) {
    // SAFETY: both structures hold only integers, and the kernel writes at most their size.
    #[allow(unsafe_code)]
    unsafe {
        let mut task: libc::proc_taskinfo = std::mem::zeroed();
        let length = size_of_val(&task) as libc::c_int;
        libc::proc_pidinfo(
            libc::getpid(),
            libc::PROC_PIDTASKINFO,
            0,
            (&raw mut task).cast(),
            length,
        );
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        (task.pti_resident_size, usage.ru_maxrss as u64)
    }
}

/// Adds `niceness` to that of the calling thread. Only Linux has one per thread, and a failure costs
/// only latency.
///
/// The thread also gets a longer time slice than the default, which is at most 3 ms. From Linux 6.12 on,
/// a thread with a shorter slice preempts it on waking instead of waiting for the slice to end.
#[cfg(target_os = "linux")]
pub fn lower_thread_priority(niceness: i32) {
    extend_time_slice(rustix::process::nice(niceness).unwrap_or(niceness));
}

/// Does nothing: only Linux has a niceness per thread.
#[cfg(not(target_os = "linux"))]
pub fn lower_thread_priority(_niceness: i32) {}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn extend_time_slice(niceness: i32) {
    const TIME_SLICE_NANOSECONDS: u64 = 4_000_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NANOSECONDS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes of `attributes`, which outlives the call.
    #[allow(unsafe_code)]
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
    };
}

#[cfg(all(target_os = "linux", not(target_env = "gnu")))]
fn extend_time_slice(_niceness: i32) {}
