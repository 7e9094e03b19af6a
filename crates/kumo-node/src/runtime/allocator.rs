//! Returns freed memory to the operating system.
//!
//! By default glibc keeps up to 64 MiB of freed memory per thread once a large batch has passed through,
//! which left an idle device at 100 MiB. Other allocators need none of this. See `journal/views.md`.

use std::time::Duration;

/// A step of the view that takes this long is likely to have used large buffers.
const LARGE_STEP: Duration = Duration::from_millis(5);
/// The wait after such a step, in which the next one can reuse the memory.
const TRIM_DELAY: Duration = Duration::from_secs(1);
/// A long tail keeps the view busy for minutes, and fragments the heap meanwhile.
const BUSY_TRIM_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the memory that other threads free.
const MAX_TRIM_INTERVAL: Duration = Duration::from_secs(30);

/// Limits the freed memory that the process's allocator keeps. A program that embeds a node may call it
/// once at its start; it affects the whole process.
pub fn limit_retained_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, byte_count) in [
        (libc::M_MMAP_THRESHOLD, 4 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: `mallopt` takes two integers, and locks the allocator itself.
        #[allow(unsafe_code)]
        unsafe {
            libc::mallopt(parameter, byte_count)
        };
    }
}

/// Decides when to release the free pages inside the heap.
pub(super) struct TrimSchedule {
    deadline: Duration,
    trimmed_at: Duration,
}

impl TrimSchedule {
    pub fn new(now: Duration) -> Self {
        Self {
            deadline: now + TRIM_DELAY,
            trimmed_at: now,
        }
    }

    /// Records a step of the view that ran from `start` to `end`.
    pub fn record_step(
        &mut self,
        start: Duration,
        end: Duration,
        has_long_tail: impl Fn() -> bool,
    ) {
        if end.saturating_sub(start) >= LARGE_STEP {
            if end >= self.trimmed_at + BUSY_TRIM_INTERVAL && has_long_tail() {
                self.deadline = end;
                self.trim_if_due(end);
            }
            self.deadline = end + TRIM_DELAY;
        }
    }

    /// Trims the heap if that is due, and returns when it is due next.
    pub fn trim_if_due(&mut self, now: Duration) -> Duration {
        if now >= self.deadline {
            (self.trimmed_at, self.deadline) = (now, now + MAX_TRIM_INTERVAL);
            // SAFETY: `malloc_trim` takes an integer, and locks the allocator itself.
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            #[allow(unsafe_code)]
            unsafe {
                libc::malloc_trim(0)
            };
        }
        self.deadline
    }
}
