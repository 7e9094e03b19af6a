//! Reads the records of the lots of one item from the posting index, in up to three passes.

use std::collections::hash_map::Entry;
use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use kumo_view::{ConfirmedHistory, ViewError};

use super::plan::DueRow;
use super::records::{Progress, RowRecords};
use super::replay::{Change, Count, Timeline};
use super::sources::{Evidence, SourceTable};
use crate::postings::{ItemReader, Posting, PostingFlags, RunSet, get_item_key};
use crate::rows::{WriterPeriod, decode_key};

/// Only one thread at a time has more postings than this in memory, which take about 20 MB.
const MAX_PARALLEL_POSTING_COUNT: usize = 1 << 17;

const MAX_SPARE_BUFFER_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// Reads what the balance needs. It drops the postings of a row that exceeds the limit.
    Balance,
    /// Reads such a row again, and sums the postings that have the same order with each of its counts.
    Sums,
    /// Also reads the earlier counts that those postings may precede.
    Variances,
}

/// What the index has of one row.
#[derive(Default)]
pub(super) struct RowHistory {
    pub records: RowRecords,
    /// The result of [`Pass::Variances`], if that has further counts.
    pub variance_records: Option<RowRecords>,
}

/// The state of one row in one pass.
#[derive(Default)]
struct RowPass {
    records: RowRecords,
    has_dropped_postings: bool,
    /// In [`Pass::Sums`], the row's counts.
    counts: Vec<Count>,
    /// By the order with each count, the delta, and whether it is dated and follows counts: the index of the posting
    /// that has the sum of all but the first.
    sum_indexes: HashMap<(Vec<bool>, i64, [bool; 2]), Option<usize>>,
}

impl RowPass {
    fn new(records: Option<RowRecords>) -> Self {
        let mut row = Self::default();
        row.records.progress = Progress::Complete;
        row.records = records.unwrap_or(row.records);
        row
    }

    /// Adds the last posting to an earlier one, if no replay can tell them apart.
    fn sum_last_posting(&mut self, timeline: &mut Timeline<'_>) {
        let postings = &mut self.records.postings;
        let index = postings.len() - 1;
        let change = postings[index];
        let orders = (self.counts.iter()).map(|count| timeline.find_certain_order(count, &change));
        let is_in_effect = change.is_applied && !self.records.void_ids.contains(&change.origin.id);
        let Some(orders) = orders.collect::<Option<Vec<_>>>().filter(|_| is_in_effect) else {
            return;
        };
        match self.sum_indexes.entry((
            orders,
            change.delta,
            [change.occurred_at_ms.is_some(), change.follows_counts],
        )) {
            // The first keeps its delta, which may equal a count's variance.
            Entry::Vacant(entry) => _ = entry.insert(None),
            Entry::Occupied(mut entry) => {
                let sum_index = entry.get_mut().get_or_insert(index);
                match postings[*sum_index].delta.checked_add(change.delta) {
                    Some(sum) if *sum_index != index => {
                        postings[*sum_index].delta = sum;
                        postings.pop();
                    }
                    _ => *sum_index = index,
                }
            }
        }
    }
}

/// The lots of the rows of one item, each after its first bytes as an integer, which is faster to compare.
struct LotIndex(Vec<(u64, String)>);

impl LotIndex {
    fn new(rows: &[DueRow]) -> Result<Self, ViewError> {
        let lots = rows.iter().map(|row| {
            let [_, _, lot] = decode_key(&row.key)?;
            Ok((Self::read_prefix(lot.as_bytes()), lot))
        });
        lots.collect::<Result<_, _>>().map(Self)
    }

    #[inline]
    fn read_prefix(lot: &[u8]) -> u64 {
        let bytes = lot.iter().zip((0..u64::BITS).step_by(8).rev());
        bytes.fold(0, |prefix, (&byte, shift)| {
            prefix | u64::from(byte) << shift
        })
    }

    /// Returns the index of the row of `lot`.
    #[inline]
    fn find_lot(&self, lot: &[u8]) -> Option<usize> {
        let prefix = Self::read_prefix(lot);
        let result = self.0.binary_search_by(|(other_prefix, other)| {
            (other_prefix.cmp(&prefix)).then_with(|| {
                match other.len().max(lot.len()) <= size_of::<u64>() {
                    true => other.len().cmp(&lot.len()),
                    false => other.as_bytes().cmp(lot),
                }
            })
        });
        result.ok()
    }
}

/// What the threads of one plan share.
pub(super) struct SharedInputs<'a> {
    pub runs: RunSet<'a>,
    pub evidence: Evidence,
    /// The most postings of one row in memory.
    pub max_posting_count: usize,
    /// Held by the thread that exceeds [`MAX_PARALLEL_POSTING_COUNT`].
    pub large_item_lock: Mutex<()>,
}

/// Reads items by ascending key.
pub(super) struct HistoryReader<'a> {
    history: &'a ConfirmedHistory<'a>,
    inputs: &'a SharedInputs<'a>,
    item_reader: ItemReader<'a>,
    sources: SourceTable<'a>,
    /// By index, whether a checkpoint has a gap.
    gaps: HashMap<u64, bool>,
    /// The postings that the passes over the current item have kept.
    posting_count: usize,
    large_item_guard: Option<MutexGuard<'a, ()>>,
    /// Empty buffers for postings. A new large one costs a page fault for every 28 postings.
    spare_buffers: Vec<Vec<Change>>,
}

impl<'a> HistoryReader<'a> {
    pub fn new(history: &'a ConfirmedHistory<'a>, inputs: &'a SharedInputs<'a>) -> Self {
        Self {
            history,
            inputs,
            item_reader: inputs.runs.create_item_reader(),
            sources: SourceTable::new(&inputs.evidence, inputs.runs),
            gaps: HashMap::default(),
            posting_count: 0,
            large_item_guard: None,
            spare_buffers: Vec::new(),
        }
    }

    pub fn create_timeline(&self) -> Timeline<'_> {
        self.sources.create_timeline()
    }

    /// Keeps the buffers of `row` for later rows, up to [`MAX_PARALLEL_POSTING_COUNT`] postings in total.
    pub fn recycle_buffers(&mut self, row: RowHistory) {
        for RowRecords { mut postings, .. } in row.variance_records.into_iter().chain([row.records])
        {
            let capacity: usize = self.spare_buffers.iter().map(Vec::capacity).sum();
            if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT
                && capacity + postings.capacity() <= MAX_PARALLEL_POSTING_COUNT
            {
                postings.clear();
                self.spare_buffers.push(postings);
            }
        }
    }

    /// Reads `rows`, which are the lots of one item by ascending key. The previous result must have been dropped.
    pub fn read_item(
        &mut self,
        rows: &[DueRow],
        needs_variances: bool,
    ) -> Result<Vec<RowHistory>, ViewError> {
        (self.posting_count, self.large_item_guard) = (0, None);
        let lots = LotIndex::new(rows)?;
        let mut balances = Vec::from_iter(rows.iter().map(|_| RowPass::default()));
        self.run_pass(Pass::Balance, (rows, &lots), &mut balances)?;
        let mut sums = Vec::from_iter(balances.iter_mut().map(
            |row| match row.has_dropped_postings {
                true => RowPass {
                    counts: std::mem::take(row).records.counts,
                    has_dropped_postings: true,
                    ..RowPass::default()
                },
                false => RowPass::new(None),
            },
        ));
        self.run_pass(Pass::Sums, (rows, &lots), &mut sums)?;
        let mut variances = Vec::from_iter((balances.iter().zip(rows)).map(|(row, due_row)| {
            RowPass::new(
                row.records
                    .create_variance_records(
                        due_row.row.counts.current + due_row.row.counts.previous,
                        due_row.new_count_total,
                    )
                    .filter(|_| needs_variances),
            )
        }));
        self.run_pass(Pass::Variances, (rows, &lots), &mut variances)?;
        let passes = balances.into_iter().zip(sums).zip(variances);
        Ok(Vec::from_iter(passes.map(
            |((balance, sum), RowPass { records, .. })| {
                RowHistory {
                    variance_records: (records.progress != Progress::Failed
                        && records.counts.len() > balance.records.counts.len())
                    .then_some(records),
                    records: if sum.has_dropped_postings {
                        sum.records
                    } else {
                        balance.records
                    },
                }
            },
        )))
    }

    fn run_pass(
        &mut self,
        pass: Pass,
        (rows, lots): (&[DueRow], &LotIndex),
        states: &mut [RowPass],
    ) -> Result<(), ViewError> {
        let mut open_count = states
            .iter()
            .filter(|state| state.records.progress == Progress::Open)
            .count();
        if open_count == 0 {
            return Ok(());
        }
        for state in (states.iter_mut()).filter(|state| state.records.progress == Progress::Open) {
            state.records.postings = self.spare_buffers.pop().unwrap_or_default();
        }
        let (history, max_posting_count) = (self.history, self.inputs.max_posting_count);
        self.item_reader
            .visit_bodies_backwards(get_item_key(&rows[0].key), |header, body| {
                let Some(index) = lots.find_lot(Posting::decode_lot(body)?) else {
                    return Ok(true);
                };
                let state = &mut states[index];
                if state.records.progress != Progress::Open {
                    return Ok(true);
                }
                let posting = &Posting::decode(body)?;
                if pass == Pass::Balance && state.records.postings.len() >= max_posting_count {
                    state.records.postings.clear();
                    state.has_dropped_postings = true;
                }
                // A posting of earlier rules is compared with each later one.
                if pass == Pass::Sums && posting.flags.contains(PostingFlags::EARLIER_RULES) {
                    state.records.progress = Progress::Failed;
                } else if state
                    .records
                    .needs_posting(header, posting, max_posting_count)
                {
                    let source = self.sources.load_source(header)?;
                    let is_in_gap = history.writer.periods.is_outdated(header.checkpoint_index)
                        && *self.gaps.entry(header.checkpoint_index).or_insert_with(|| {
                            (history
                                .order
                                .describe_writer(source.writer, header.checkpoint_index)
                                .periods)
                                .is_in_gap()
                        });
                    let old_length = state.records.postings.len();
                    state
                        .records
                        .add_posting(header, posting, source, is_in_gap);
                    if let Some(change) = state.records.postings.get_mut(old_length) {
                        change.origin.follows_every_count = !is_in_gap
                            && !(rows[index].row).has_missed_count(
                                change.observed_counts,
                                describe_period(history, change),
                            );
                        if pass == Pass::Sums {
                            state.sum_last_posting(&mut self.sources.create_timeline());
                        }
                        self.posting_count += 1;
                        if self.posting_count == MAX_PARALLEL_POSTING_COUNT {
                            let guard = self.inputs.large_item_lock.lock();
                            self.large_item_guard =
                                Some(guard.unwrap_or_else(PoisonError::into_inner));
                        }
                    }
                }
                open_count -= usize::from(state.records.progress != Progress::Open);
                Ok(open_count > 0)
            })
    }
}

/// Returns the period of the entry of `change`, which counts as outdated if it has a gap.
fn describe_period(history: &ConfirmedHistory<'_>, change: &Change) -> WriterPeriod {
    let periods = &history.writer.periods;
    let period = periods.find_period(change.stated_checkpoint_count);
    WriterPeriod {
        period,
        is_outdated: periods.is_period_outdated(period),
    }
}
