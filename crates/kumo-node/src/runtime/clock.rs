//! The monotonic and wall clocks that a node passes to its replica.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use kumo_replica::Time;

pub(crate) struct Clock {
    origin: Instant,
    offset_ms: AtomicI64,
}

impl Clock {
    pub fn new(offset_ms: i64) -> Self {
        Self {
            origin: Instant::now(),
            offset_ms: offset_ms.into(),
        }
    }

    /// Shifts the wall clock. The monotonic clock is not affected.
    pub fn set_offset_ms(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::SeqCst);
    }

    pub fn read_monotonic(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn read_time(&self) -> Time {
        let system_ms = match SystemTime::now().duration_since(UNIX_EPOCH) {
            Ok(elapsed) => elapsed.as_millis() as i64,
            Err(error) => -(error.duration().as_millis() as i64),
        };
        Time {
            monotonic: self.read_monotonic(),
            wall_clock_ms: system_ms.saturating_add(self.offset_ms.load(Ordering::SeqCst)),
        }
    }
}
