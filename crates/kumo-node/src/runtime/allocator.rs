//! The memory allocator, and the return of freed memory to the operating system.
//!
//! With glibc's allocator, the core thread waited up to a second for locks that the descheduled view thread
//! held, and an idle device kept 100 MiB. See `journal/merge/truck-merge.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};

/// A step of the view that takes this long is likely to have used large buffers.
const LARGE_STEP: Duration = Duration::from_millis(5);
/// The wait after such a step, in which the next one can reuse the memory.
const TRIM_DELAY: Duration = Duration::from_secs(1);
/// A long tail keeps the view busy for minutes, and fragments the heap meanwhile.
const BUSY_TRIM_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the memory that other threads free.
const MAX_TRIM_INTERVAL: Duration = Duration::from_secs(3);
const THREAD_RELEASE_INTERVAL: Duration = Duration::from_secs(1);

/// The allocator that a node's latency and memory figures assume. A program that embeds a node can make it
/// its `#[global_allocator]`, and then calls [`configure_allocator`] at its start.
#[cfg(feature = "mimalloc")]
pub use mimalloc::MiMalloc as Allocator;

/// Limits the freed memory that [`Allocator`] keeps. It affects the whole process.
#[cfg(feature = "mimalloc")]
pub fn configure_allocator() {
    /// A buffer of this size grows by remapping its pages, and so leaves no freed copy behind.
    const REMAP_THRESHOLD_KIB: std::ffi::c_long = 256;
    /// With the default of 1 s, an idle device keeps up to 10 MiB more. See `journal/views/view-memory.md`.
    const PURGE_DELAY_MS: std::ffi::c_long = 10;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // With address hints, each remappable buffer gets a new address, and 2 KiB of page map that are never freed.
    // See `journal/testing/aging-benchmark.md`.
    if option_env!("MIMALLOC_DEFINES").is_some_and(|defines| defines.contains("MI_NO_ALIGNED_HINT"))
    {
        mimalloc::option_set(
            mimalloc::sys::mi_option_remap_threshold,
            REMAP_THRESHOLD_KIB,
        );
    }
}

/// Gives up the calling thread's empty pages, at most once a second. A node's core thread does that before it
/// waits; it is meant for the `on_thread_park` hook of the tokio runtime that the node runs on. It has no
/// effect without the feature `mimalloc`.
pub fn release_thread_memory() {
    thread_local!(static RELEASED_AT: Cell<Option<Instant>> = const { Cell::new(None) });
    let now = Instant::now();
    if RELEASED_AT
        .get()
        .is_none_or(|time| now >= time + THREAD_RELEASE_INTERVAL)
    {
        RELEASED_AT.set(Some(now));
        collect_pages(false);
    }
}

/// Yields the jobs of `receiver` until it is closed, and gives up the thread's empty pages while it waits.
/// Other threads free the results of jobs at any later time, so that is repeated at doubling intervals.
pub(super) fn iter_jobs<J>(receiver: Receiver<J>) -> impl Iterator<Item = J> {
    std::iter::from_fn(move || {
        let mut timeout = THREAD_RELEASE_INTERVAL;
        loop {
            match receiver.recv_timeout(timeout) {
                Err(RecvTimeoutError::Timeout) => collect_pages(false),
                result => return result.ok(),
            }
            timeout *= 2;
        }
    })
}

/// Frees the calling thread's empty pages. With `is_forced`, free pages also return to the operating system.
#[cfg(feature = "mimalloc")]
pub(super) fn collect_pages(is_forced: bool) {
    mimalloc::collect(is_forced);
}

#[cfg(not(feature = "mimalloc"))]
pub(super) fn collect_pages(_is_forced: bool) {}

/// Decides when the view thread returns the free pages of all threads to the operating system.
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
            collect_pages(true);
        }
        self.deadline
    }
}
