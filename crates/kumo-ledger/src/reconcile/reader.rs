//! Reads the records of the lots of one item from the posting index, in up to three passes.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use kumo_clock::ClockMap;
use kumo_view::{ConfirmedHistory, HubClocks, ViewError};

use super::records::{PostingRecord, Progress, RowRecords};
use super::replay::{Count, Timeline};
use crate::postings::{ItemReader, PostingFlags, PostingIndex, Source, SourceReader, get_item_key};
use crate::rows::{StockRow, WriterPeriod, decode_key};

/// The entries whose clock evidence is read: two default periods. An older entry is unverified.
const EVIDENCE_ENTRY_COUNT: u64 = 1 << 25;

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
        let PostingRecord {
            change, outcome, ..
        } = postings[index];
        let orders = (self.counts.iter()).map(|count| timeline.find_certain_order(count, &change));
        let is_in_effect =
            outcome.is_applied() && !self.records.void_ids.contains(&change.origin.id);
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
                match postings[*sum_index].change.delta.checked_add(change.delta) {
                    Some(sum) if *sum_index != index => {
                        postings[*sum_index].change.delta = sum;
                        postings.pop();
                    }
                    _ => *sum_index = index,
                }
            }
        }
    }
}

/// Reads items by ascending key.
pub(super) struct HistoryReader<'a> {
    history: &'a ConfirmedHistory<'a>,
    hub_clocks: &'a HubClocks,
    clocks: ClockMap,
    max_posting_count: usize,
    /// One for each [`Pass`].
    item_readers: [ItemReader<'a>; 3],
    source_reader: SourceReader<'a>,
    sources: HashMap<u64, Source>,
    /// By index, whether a checkpoint has a gap.
    gaps: HashMap<u64, bool>,
}

impl<'a> HistoryReader<'a> {
    pub fn new(
        history: &'a ConfirmedHistory<'a>,
        index: &'a PostingIndex<'a>,
        hub_clocks: &'a HubClocks,
        max_posting_count: usize,
    ) -> Result<Self, ViewError> {
        let (mut clocks, mut sources) = (ClockMap::new(&hub_clocks.samples), HashMap::default());
        let start = history.order.length().saturating_sub(EVIDENCE_ENTRY_COUNT);
        for (position, source) in index.list_sources(start)?.into_iter().rev() {
            (source.evidence).inspect(|&evidence| clocks.insert_evidence(source.writer, evidence));
            sources.insert(position, source);
        }
        Ok(Self {
            history,
            hub_clocks,
            clocks,
            max_posting_count,
            item_readers: [(); 3].map(|()| index.create_item_reader()),
            source_reader: index.create_source_reader(),
            sources,
            gaps: HashMap::default(),
        })
    }

    pub fn create_timeline(&self) -> Timeline<'_> {
        Timeline::new(&self.clocks, self.hub_clocks)
    }

    /// Reads `rows`, which are the lots of one item by ascending key.
    pub fn read_item(
        &mut self,
        rows: &[(Vec<u8>, StockRow)],
        new_count_totals: &BTreeMap<Vec<u8>, usize>,
        needs_variances: bool,
    ) -> Result<Vec<RowHistory>, ViewError> {
        let mut balances = Vec::from_iter(rows.iter().map(|_| RowPass::default()));
        self.run_pass(Pass::Balance, rows, &mut balances)?;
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
        self.run_pass(Pass::Sums, rows, &mut sums)?;
        let mut variances =
            Vec::from_iter((balances.iter().zip(rows)).map(|(row, (key, stock))| {
                RowPass::new(
                    row.records
                        .create_variance_records(
                            stock.counts.current + stock.counts.previous,
                            new_count_totals[key],
                        )
                        .filter(|_| needs_variances),
                )
            }));
        self.run_pass(Pass::Variances, rows, &mut variances)?;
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
        rows: &[(Vec<u8>, StockRow)],
        states: &mut [RowPass],
    ) -> Result<(), ViewError> {
        let mut open_count = states
            .iter()
            .filter(|state| state.records.progress == Progress::Open)
            .count();
        if open_count == 0 {
            return Ok(());
        }
        let lots = rows
            .iter()
            .map(|(key, _)| decode_key(key).map(|[_, _, lot]| lot));
        let lots = lots.collect::<Result<Vec<_>, _>>()?;
        let (history, mut timeline) = (self.history, Timeline::new(&self.clocks, self.hub_clocks));
        self.item_readers[pass as usize].visit_postings_backwards(
            get_item_key(&rows[0].0),
            &mut |header, posting| {
                let Ok(index) = lots.binary_search_by_key(&posting.lot, String::as_bytes) else {
                    return Ok(true);
                };
                let state = &mut states[index];
                if state.records.progress != Progress::Open {
                    return Ok(true);
                }
                if pass == Pass::Balance && state.records.postings.len() >= self.max_posting_count {
                    state.records.postings.clear();
                    state.has_dropped_postings = true;
                }
                // A posting of earlier rules is compared with each later one.
                if pass == Pass::Sums && posting.flags.contains(PostingFlags::EARLIER_RULES) {
                    state.records.progress = Progress::Failed;
                } else if state
                    .records
                    .needs_posting(header, posting, self.max_posting_count)
                {
                    let source = match self.sources.entry(header.source) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            entry.insert(self.source_reader.read_source(header)?)
                        }
                    };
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
                    if let Some(record) = state.records.postings.get_mut(old_length) {
                        record.change.origin.follows_every_count = !is_in_gap
                            && !rows[index].1.has_missed_count(
                                record.observed_counts,
                                describe_period(history, record),
                            );
                        if pass == Pass::Sums {
                            state.sum_last_posting(&mut timeline);
                        }
                    }
                }
                open_count -= usize::from(state.records.progress != Progress::Open);
                Ok(open_count > 0)
            },
        )
    }
}

/// Returns the period of the entry of `posting`, which counts as outdated if it has a gap.
fn describe_period(history: &ConfirmedHistory<'_>, posting: &PostingRecord) -> WriterPeriod {
    let periods = &history.writer.periods;
    let period = periods.find_period(posting.checkpoint_count);
    WriterPeriod {
        period,
        is_outdated: periods.is_period_outdated(period),
    }
}
