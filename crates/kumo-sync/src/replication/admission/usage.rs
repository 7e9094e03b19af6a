//! How much each writer has stored recently.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::{PublicKey, Run};

/// A writer's usage is its stored entries, minus one per this time.
const DECAY_INTERVAL: Duration = Duration::from_millis(8);
/// An entry counts once more for each multiple of this size.
const BYTES_PER_USAGE_UNIT: usize = 256;
/// Runs that keep their writer's usage below this are fresh writes.
const MAX_FRESH_USAGE: u64 = 256;
/// A writer with this usage, which is two weeks of a device's work, is heavy.
pub(super) const MIN_HEAVY_USAGE: u64 = 32_768;
/// Writers with this usage take turns after every other backlog, however large that is.
pub(super) const MIN_FLOOD_USAGE: u64 = 3 * MIN_HEAVY_USAGE;
pub(super) const MAX_USAGE: u32 = 4 * MIN_HEAVY_USAGE as u32;

#[derive(Debug, Default)]
pub(super) struct WriterUsages {
    /// When each member's usage has decayed to zero.
    usage_ends: BTreeMap<PublicKey, Duration>,
    /// The same with a limit of twice [`MAX_FRESH_USAGE`], so that single writes are fresh again soon after a backlog.
    burst_ends: BTreeMap<PublicKey, Duration>,
}

/// The usage that decays to zero at `end`.
fn compute_usage(now: Duration, end: Option<&Duration>) -> u64 {
    let remaining = end.map_or(Duration::ZERO, |end| end.saturating_sub(now));
    (remaining.as_millis() / DECAY_INTERVAL.as_millis()) as u64
}

impl WriterUsages {
    pub fn record_run(&mut self, now: Duration, run: &Run) {
        let entries = &run.slice.entries;
        let usage = entries.len() + entries.byte_count() / BYTES_PER_USAGE_UNIT;
        self.add_usage(now, run.header.writer, usage as u32);
    }

    pub fn add_usage(&mut self, now: Duration, writer: PublicKey, usage: u32) {
        for (ends, max_usage) in [
            (&mut self.usage_ends, MAX_USAGE),
            (&mut self.burst_ends, 2 * MAX_FRESH_USAGE as u32),
        ] {
            let end = ends.entry(writer).or_default();
            *end = (now.max(*end) + DECAY_INTERVAL * usage).min(now + DECAY_INTERVAL * max_usage);
        }
    }

    /// Whether `entry_count` further entries of `writer` are fresh writes, and no backlog.
    pub fn is_fresh(&self, now: Duration, writer: &PublicKey, entry_count: u64) -> bool {
        compute_usage(now, self.burst_ends.get(writer)) + entry_count <= MAX_FRESH_USAGE
    }

    pub fn get_max_usage<'a>(
        &self,
        now: Duration,
        writers: impl IntoIterator<Item = &'a PublicKey>,
    ) -> u64 {
        let ends = (writers.into_iter()).filter_map(|writer| self.usage_ends.get(writer));
        compute_usage(now, ends.max())
    }
}
