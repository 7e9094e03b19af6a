//! Reads a row's postings backwards, and collects what its replay needs.
//!
//! A count's writer had seen every entry before its `checkpoint_count`, so a row needs only those that follow its date.
//! The work
//! therefore depends on how long the writers were away, and not on the age of the database.

use std::collections::{BTreeMap, BTreeSet};

use kumo_log::{EntryId, PublicKey};
use kumo_view::{Outcome, Reason};

use super::replay::{Change, Count, CountTime, Origin};
use super::sources::SourceClock;
use super::variances::MAX_DIVIDED_COUNTS;
use crate::postings::{Header, IMPORT_REASON, LOSS_TAG, Posting, PostingFlags};
use crate::rows::RECORDING_MARGIN_SECONDS;
use crate::{Ledger, reason, tag};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Progress {
    /// Earlier postings are needed, if there are any.
    #[default]
    Open,
    Complete,
    /// The row cannot be replayed.
    Failed,
}

/// The entries of one row, from the end of history back to its last counts.
#[derive(Default)]
pub(super) struct RowRecords {
    pub progress: Progress,
    /// The counts that are not void, and that were applied or concurrent.
    pub counts: Vec<Count>,
    /// The counts that were rejected as concurrent.
    pub concurrent_counts: Vec<Origin>,
    /// The time of a count in milliseconds, and what one posting has added to its variance.
    pub variances: Vec<(i64, i64)>,
    /// The writer of the row's last posting, and whether that is a reconcile.
    pub last_writer: Option<(PublicKey, bool)>,
    /// The earliest date of the counts that are ordered by date, until a count that was recorded before it is read.
    open_date_ms: Option<i64>,
    /// The movements in descending order, whether or not they are in effect.
    pub postings: Vec<Change>,
    /// Whether an entry may have two attempts. The attempt that counts may then have the time of the retry.
    pub has_duplicate: bool,
    /// Whether `postings` lacks an inflow that precedes one of the counts.
    pub has_undated_inflow: bool,
    pub corrected_ids: BTreeSet<EntryId>,
    /// The conflicts whose correction has posted nothing.
    pub omitted_ids: BTreeSet<EntryId>,
    pub void_ids: BTreeSet<EntryId>,
    /// What amendments have added to a posting that is not read yet, by its entry and its `occurred_at`.
    amended_deltas: BTreeMap<(EntryId, Option<i64>), i64>,
    /// The fewest and the most checkpoints that the writer of one of `counts` had seen.
    seen_checkpoints: Option<(u64, u64)>,
    /// The first checkpoint that may have a rejected attempt of an entry that the counts' writers had not seen.
    first_attempt_index: Option<u64>,
    /// Whether `counts` lacks one that a later count's writer had seen.
    has_superseded_count: bool,
    /// From this checkpoint on, `counts` has those too, up to [`MAX_DIVIDED_COUNTS`].
    variance_start: Option<u64>,
    /// Until a count precedes this checkpoint, `variance_start` extends to what the writer of each posting had seen.
    previous_count_index: Option<u64>,
    /// That count must also precede this many others, which no replay has read.
    new_count_total: usize,
    /// Whether an entry has a posted void, which an earlier decision on it may have made wrong.
    pub has_repeated_decision: bool,
    /// Whether a posting of earlier rules is omitted.
    pub has_earlier_posting: bool,
}

impl RowRecords {
    /// The first checkpoint that the row needs, once it has a count.
    #[inline]
    pub fn find_start(&self) -> Option<u64> {
        let (min_seen, _) = (self.seen_checkpoints).filter(|_| self.open_date_ms.is_none())?;
        let starts = self
            .first_attempt_index
            .into_iter()
            .chain(self.get_variance_start());
        Some(starts.fold(min_seen, u64::min))
    }

    #[inline]
    fn get_variance_start(&self) -> Option<u64> {
        (self.variance_start.map(|start| {
            if self.previous_count_index.is_some() {
                0
            } else {
                start
            }
        }))
        .filter(|_| self.counts.len() < MAX_DIVIDED_COUNTS)
    }

    /// Returns empty records that also collect the counts which the writers of these may have missed, if there can be any.
    /// `recent_count` is the number of the row's counts in two periods, and `new_count_total` of those since its last replay.
    pub fn create_variance_records(
        &self,
        recent_count: u64,
        new_count_total: usize,
    ) -> Option<Self> {
        // The writers of these counts may have seen the row before a reconcile of an earlier one.
        let needs_previous_count = recent_count > self.counts.len() as u64;
        let start = self
            .find_start()
            .filter(|_| self.progress != Progress::Failed);
        let seen_counts = (self.postings.iter()).map(|change| change.origin.checkpoint_count);
        let variance_start = seen_counts.fold(start.unwrap_or(0), u64::min);
        (needs_previous_count || self.has_superseded_count || Some(variance_start) < start).then(
            || Self {
                variance_start: Some(variance_start),
                previous_count_index: needs_previous_count.then_some(variance_start),
                new_count_total,
                ..Self::default()
            },
        )
    }

    /// Sets `progress` for the preceding `posting`, and returns whether the row needs that.
    #[inline]
    pub fn needs_posting(
        &mut self,
        header: &Header,
        posting: &Posting<'_>,
        max_posting_count: usize,
    ) -> bool {
        if self
            .find_start()
            .is_some_and(|start| header.checkpoint_index < start)
            && !(self.counts.iter()).any(|count| {
                count.time == CountTime::Dated
                    && count.origin.timestamp_ms < header.compute_time_ms(0)
            })
        {
            self.progress = Progress::Complete;
        } else if self.postings.len() >= max_posting_count {
            self.progress = Progress::Failed;
        } else if posting.flags.contains(PostingFlags::EARLIER_RULES) {
            self.has_earlier_posting = true;
            // A count of earlier rules is no base of a replay, so no date may precede it.
            let end_ms = header.compute_time_ms(RECORDING_MARGIN_SECONDS as i64);
            let may_precede = |change: &Change| {
                change.origin.checkpoint_count <= header.checkpoint_index
                    || change
                        .occurred_at_ms
                        .is_some_and(|time_ms| time_ms <= end_ms)
            };
            if self.open_date_ms.is_some_and(|date_ms| date_ms <= end_ms) {
                self.progress = Progress::Failed;
            } else if posting.counted.is_some() {
                self.progress = if self.postings.iter().any(may_precede) {
                    Progress::Failed
                } else {
                    Progress::Complete
                };
            }
            return false;
        }
        self.progress == Progress::Open
    }

    /// A checkpoint that `is_in_gap` may have the entries of a merged chain.
    #[inline]
    pub fn add_posting(
        &mut self,
        header: &Header,
        posting: &Posting<'_>,
        source: &SourceClock<'_>,
        is_in_gap: bool,
    ) {
        if posting.type_tag == LOSS_TAG {
            return;
        }
        let is_reconcile = posting.type_tag == tag::STOCK_RECONCILE;
        self.last_writer
            .get_or_insert((source.writer, is_reconcile));
        self.add_variance(header, posting);
        let occurred_at_ms = (posting.flags)
            .contains(PostingFlags::HAS_DATE)
            .then(|| header.compute_time_ms(posting.time_offset));
        self.has_repeated_decision |=
            (posting.decision).is_some_and(|decision| self.void_ids.contains(&decision.target_id));
        if let Some(amendment) = posting.decision.filter(|decision| decision.is_amendment()) {
            let key = (amendment.target_id, occurred_at_ms);
            let delta = self.amended_deltas.entry(key).or_default();
            *delta = delta.saturating_add(posting.nominal_delta);
            return;
        }
        if let Some(decision) = posting.decision {
            if decision.is_void() {
                self.void_ids.insert(decision.target_id);
            } else if !posting.flags.contains(PostingFlags::NO_EFFECT) {
                self.corrected_ids.insert(decision.target_id);
            } else {
                self.omitted_ids.insert(decision.target_id);
            }
            return;
        }
        if is_reconcile {
            return;
        }
        let (mut origin, outcome, flags) = (
            build_origin(header, posting, source),
            posting.outcome.decode(&Ledger),
            posting.flags,
        );
        let checkpoint_count = origin.checkpoint_count;
        // Its writer may have counted the checkpoints of another chain, so only clocks give its order.
        if is_in_gap {
            (origin.checkpoint_count, origin.is_ordered_by_date) = (0, posting.counted.is_some());
        }
        if let Some(start) = self
            .variance_start
            .as_mut()
            .filter(|_| self.previous_count_index.is_some())
        {
            *start = origin.checkpoint_count.min(*start);
        }
        // A removed writer's retry of a request of earlier rules is not marked as a duplicate.
        self.has_duplicate |= matches!(
            outcome,
            Outcome::Rejected(
                Reason::DUPLICATE | Reason::REVOKED_DUPLICATE | Reason::WRITER_REVOKED
            )
        );
        self.has_duplicate |=
            flags.contains(PostingFlags::MAY_BE_REPEATED) && !outcome.is_applied();
        let is_unseen = self
            .seen_checkpoints
            .is_none_or(|(min_seen, _)| origin.checkpoint_index >= min_seen);
        self.has_duplicate |= flags.contains(PostingFlags::LOST_ATTEMPT) && is_unseen;
        if flags.contains(PostingFlags::MAY_BE_RETRY) && is_unseen {
            let index = self.first_attempt_index.get_or_insert(u64::MAX);
            *index = origin.checkpoint_count.min(*index);
        }
        match (posting.counted, outcome) {
            (Some(counted), Outcome::Applied | Outcome::Rejected(reason::CONCURRENT_COUNT)) => {
                self.concurrent_counts
                    .extend(outcome.reason().map(|_| origin));
                // All that its writer had seen precedes the dates of the later counts.
                let end_ms = header.compute_time_ms(RECORDING_MARGIN_SECONDS as i64);
                if !(flags.contains(PostingFlags::UNCONFIRMED_CLOCK) || is_in_gap)
                    && self
                        .open_date_ms
                        .take_if(|date_ms| end_ms < *date_ms)
                        .is_some()
                {
                    self.add_seen_count(origin.checkpoint_count);
                    self.has_superseded_count = true;
                    if !self.needs_variance(&origin) {
                        return;
                    }
                }
                // Only a confirmed clock can be compared with a date.
                let is_verifiable =
                    !flags.contains(PostingFlags::HAS_DATE | PostingFlags::UNCONFIRMED_CLOCK);
                let timestamp_ms = occurred_at_ms.unwrap_or(origin.timestamp_ms);
                let origin = Origin {
                    timestamp_ms,
                    has_clock: is_verifiable,
                    root_time: source
                        .convert_timestamp(timestamp_ms)
                        .filter(|_| is_verifiable),
                    ..origin
                };
                self.add_count(Count {
                    origin,
                    counted: counted as i64,
                    time: match occurred_at_ms {
                        Some(_) => CountTime::Dated,
                        None if posting.reason == Some(IMPORT_REASON) => CountTime::Imported,
                        None => CountTime::Recorded,
                    },
                });
            }
            (Some(_), _) | (None, Outcome::Rejected(Reason::DUPLICATE)) => {}
            // Only a clerk's `before_count` is kept. The writer's node derived its own from two wall clocks.
            (None, _) if flags.precedes_count() => {
                self.has_undated_inflow |= posting.nominal_delta > 0
            }
            (None, _) => self.postings.push(Change {
                origin,
                delta: (self.amended_deltas.remove(&(origin.id, occurred_at_ms)))
                    .map_or(posting.nominal_delta, |delta| {
                        posting.nominal_delta.saturating_add(delta)
                    }),
                occurred_at_ms,
                follows_counts: flags.follows_counts(),
                is_applied: outcome.is_applied(),
                is_posted: false,
                observed_counts: posting.observed_counts,
                stated_checkpoint_count: checkpoint_count,
            }),
        }
    }

    /// A movement with `before_count` cancels its own variance, and is no change either.
    #[inline]
    fn add_variance(&mut self, header: &Header, posting: &Posting<'_>) {
        let (offset, variance) = match posting.counted {
            _ if posting.flags.contains(PostingFlags::NO_EFFECT) => return,
            Some(_) => (posting.time_offset, posting.nominal_delta),
            None if posting.flags.precedes_count() => return,
            None => (posting.variance_time_offset, posting.variance()),
        };
        (self.variances)
            .extend((variance != 0).then(|| (header.compute_time_ms(offset), variance)));
    }

    fn needs_variance(&self, count: &Origin) -> bool {
        (self.get_variance_start()).is_some_and(|start| count.checkpoint_index >= start)
    }

    /// Adds `count`, unless it is void or a later count's writer had seen it.
    fn add_count(&mut self, count: Count) {
        let origin = count.origin;
        let is_superseded =
            (self.seen_checkpoints).is_some_and(|(_, max_seen)| origin.checkpoint_index < max_seen);
        self.has_superseded_count |= is_superseded;
        if (is_superseded && !self.needs_variance(&origin)) || self.void_ids.contains(&origin.id) {
            return;
        }
        if origin.is_ordered_by_date {
            let date_ms = self.open_date_ms.get_or_insert(origin.timestamp_ms);
            *date_ms = origin.timestamp_ms.min(*date_ms);
        } else {
            self.add_seen_count(origin.checkpoint_count);
        }
        if self.counts.len() >= self.new_count_total {
            self.previous_count_index
                .take_if(|index| origin.checkpoint_index < *index);
        }
        self.counts.push(count);
    }

    fn add_seen_count(&mut self, seen_count: u64) {
        let (min_seen, max_seen) = self.seen_checkpoints.unwrap_or((seen_count, seen_count));
        self.seen_checkpoints = Some((min_seen.min(seen_count), max_seen.max(seen_count)));
    }

    /// Whether the postings from the checkpoint `first_index` on are all that the row needs.
    pub fn starts_after(&self, first_index: u64) -> bool {
        self.progress == Progress::Complete
            || (self.find_start().is_some_and(|start| start >= first_index)
                && (self.counts.iter()).all(|count| count.time != CountTime::Dated))
    }
}

#[inline]
fn build_origin(header: &Header, posting: &Posting<'_>, source: &SourceClock<'_>) -> Origin {
    let timestamp_ms = header.compute_time_ms(0);
    Origin {
        id: EntryId {
            log: source.log,
            index: header.entry_index,
        },
        source_index: source.index,
        operation_index: posting.operation_index,
        checkpoint_index: header.checkpoint_index,
        checkpoint_count: header.checkpoint_index - posting.missed_checkpoint_count,
        timestamp_ms,
        has_clock: true,
        root_time: source.convert_timestamp(timestamp_ms),
        has_corrected_clock: posting.flags.contains(PostingFlags::UNCONFIRMED_CLOCK)
            && source.has_sample,
        follows_every_count: false,
        is_ordered_by_date: posting.counted.is_some()
            && posting.flags.contains(PostingFlags::ORDERED_BY_DATE),
    }
}
