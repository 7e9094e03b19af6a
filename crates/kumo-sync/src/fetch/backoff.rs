//! Exponential backoff.

use std::time::Duration;

/// A delay that doubles with each failure, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Starts at `first_delay`, and never exceeds `max_delay`.
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self {
            first_delay,
            max_delay,
        }
    }

    /// A delay that does not grow.
    pub const fn constant(delay: Duration) -> Self {
        Self::new(delay, delay)
    }

    /// The delay after `doubling_count` doublings.
    pub fn compute_delay(self, doubling_count: u32) -> Duration {
        let factor = 2_u32.saturating_pow(doubling_count);
        self.first_delay.saturating_mul(factor).min(self.max_delay)
    }
}
