//! How the operating system schedules each kind of thread. See `journal/core-thread.md`.

/// What waits for a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// Local requests, or confirmation.
    Normal,
    /// Reads of other writers' entries. `SCHED_IDLE` would cut the latency of local requests further,
    /// but a busy process on the same cores would then starve the view.
    View,
    /// Nothing soon.
    Background,
}

impl Priority {
    /// Applies the priority to the calling thread. Only Linux has one per thread, and a failure costs
    /// only latency.
    pub fn apply_to_current_thread(self) {
        let niceness = match self {
            Self::Normal => return,
            Self::View => 10,
            Self::Background => 19,
        };
        if cfg!(target_os = "linux") {
            extend_time_slice(rustix::process::nice(niceness).unwrap_or(niceness));
        }
    }
}

/// Gives the thread a longer time slice than the default, which is at most 3 ms. From Linux 6.12 on, a
/// thread with a shorter slice preempts it on waking instead of waiting for the slice to end.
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

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn extend_time_slice(_niceness: i32) {}
