//! Periods: ranges of checkpoints, by which views expire rows without a clock.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

/// Where the periods of a chain start. It grows by one integer per period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodHistory {
    /// The checkpoint count at which each period after the first starts.
    starts: Arc<Vec<u64>>,
    /// The index of each checkpoint that [has a gap](crate::Checkpoint::has_gap).
    gaps: Arc<Vec<u64>>,
}

impl PeriodHistory {
    /// Adds the checkpoint with `index`, which confirms the entries at `positions`.
    pub(crate) fn push_checkpoint(
        &mut self,
        index: u64,
        positions: Range<u64>,
        period_length: u64,
        has_gap: bool,
    ) {
        if positions.start.checked_div(period_length) != positions.end.checked_div(period_length) {
            Arc::make_mut(&mut self.starts).push(index + 1);
        }
        if has_gap {
            Arc::make_mut(&mut self.gaps).push(index);
        }
    }

    /// The periods of the entries that follow `checkpoint_count` checkpoints, under a rules version that applies from
    /// the checkpoint count `rules_start` on.
    pub fn get_periods_at(&self, rules_start: u64, checkpoint_count: u64) -> Periods {
        let gap_end = match self.gaps.iter().rfind(|&&index| index <= checkpoint_count) {
            // The entries of a merged chain count the checkpoints of that chain.
            Some(&index) if index == checkpoint_count => u64::MAX,
            index => index.map_or(0, |index| index + 1),
        };
        Periods::new(self.starts.clone(), rules_start, checkpoint_count).with_gap(gap_end)
    }
}

/// The periods up to one position in the order. A raise of the rules numbers them from 0 again, except
/// from the ledger's version 5 on. "The current rules" are then all versions since that one.
///
/// Equality and the encoding only compare positions of one chain, and omit the starts of earlier periods.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Periods {
    /// The checkpoint count at which each period of the chain after the first starts, also past the position.
    #[serde(skip)]
    starts: Arc<Vec<u64>>,
    position: Position,
    /// The checkpoint count of the last raise of the rules, if it is known.
    #[serde(skip)]
    last_raise_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Position {
    /// The index of the current period, and the checkpoint count from which entries are written in it.
    index: usize,
    start: u64,
    /// The same for the first period of the current rules version.
    rules_index: usize,
    rules_start: u64,
    /// The checkpoint count after the last gap.
    gap_end: u64,
    is_enabled: bool,
}

impl Periods {
    /// The periods that start at the ascending checkpoint counts `starts`, of which the last is current. Entries
    /// before the first were written under earlier rules.
    pub fn from_starts(starts: impl IntoIterator<Item = u64>) -> Self {
        let mut starts = starts.into_iter();
        let rules_start = starts.next().unwrap_or(0);
        Self::new(Arc::new(starts.collect()), rules_start, u64::MAX)
    }

    fn new(starts: Arc<Vec<u64>>, rules_start: u64, checkpoint_count: u64) -> Self {
        let index = starts.partition_point(|&start| start <= checkpoint_count);
        let position = Position {
            index,
            start: rules_start.max(starts[..index].last().copied().unwrap_or(0)),
            rules_index: starts.partition_point(|&start| start <= rules_start),
            rules_start,
            gap_end: 0,
            is_enabled: true,
        };
        Self {
            starts,
            position,
            last_raise_count: None,
        }
    }

    /// Adds a **gap**: writers with fewer than `checkpoint_count` checkpoints may have seen entries that the order lacks.
    pub fn with_gap(mut self, checkpoint_count: u64) -> Self {
        self.position.gap_end = checkpoint_count;
        self
    }

    /// Records that the present rules version applies from `checkpoint_count` on, whether or not it has restarted the periods.
    /// For the ledger, a raise from version 6 or later does not count.
    pub fn with_last_raise(mut self, checkpoint_count: u64) -> Self {
        self.last_raise_count = Some(checkpoint_count);
        self
    }

    /// Whether a view with `checkpoint_count` checkpoints is known to have the present rules version.
    pub fn follows_last_raise(&self, checkpoint_count: u64) -> bool {
        !self.is_in_gap() && (self.last_raise_count).is_some_and(|count| count <= checkpoint_count)
    }

    /// The fewest checkpoints of a view that is in the current period, and follows every gap.
    pub fn min_current_count(&self) -> u64 {
        self.position.start.max(self.position.gap_end)
    }

    /// Whether the chain's protocol version has periods. Otherwise there is only period 0.
    pub fn is_enabled(&self) -> bool {
        self.position.is_enabled
    }

    /// The checkpoint count from which entries have the current rules version.
    pub fn rules_start(&self) -> u64 {
        self.position.rules_start
    }

    /// The number of the current period.
    #[inline]
    pub fn current(&self) -> i64 {
        (self.position.index - self.position.rules_index) as i64
    }

    /// The period of a view with `checkpoint_count` checkpoints, or -1 if that has earlier rules.
    #[inline]
    pub fn find_period(&self, checkpoint_count: u64) -> i64 {
        match checkpoint_count < self.position.rules_start {
            true => -1,
            false => self.find_index(checkpoint_count) as i64 - self.position.rules_index as i64,
        }
    }

    /// Whether a view with `checkpoint_count` checkpoints precedes the current rules, the previous period or a gap.
    #[inline]
    pub fn is_outdated(&self, checkpoint_count: u64) -> bool {
        checkpoint_count < self.position.rules_start.max(self.position.gap_end)
            || self.find_index(checkpoint_count) + 1 < self.index()
    }

    /// Whether the entries at this position are those of a checkpoint with a gap.
    #[inline]
    pub fn is_in_gap(&self) -> bool {
        self.position.gap_end == u64::MAX
    }

    /// Whether any entry of `period` can be [outdated](Self::is_outdated).
    pub fn is_period_outdated(&self, period: i64) -> bool {
        let last_gap_count = self.position.gap_end.checked_sub(1);
        period < (self.current() - 1).max(0)
            || last_gap_count.is_some_and(|count| period <= self.find_period(count))
    }

    /// Like [`current`](Self::current), but counted from the genesis record, whatever the rules.
    #[inline]
    pub fn index(&self) -> u64 {
        self.position.index as u64
    }

    /// The [`index`](Self::index) of the period of a view with `checkpoint_count` checkpoints.
    #[inline]
    pub fn find_index(&self, checkpoint_count: u64) -> u64 {
        match checkpoint_count >= self.position.start {
            true => self.index(),
            false => (self.starts).partition_point(|&start| start <= checkpoint_count) as u64,
        }
    }
}

impl PartialEq for Periods {
    fn eq(&self, other: &Self) -> bool {
        self.position == other.position
    }
}

impl Eq for Periods {}
