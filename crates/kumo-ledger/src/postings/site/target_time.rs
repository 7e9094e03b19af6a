//! Finds the time of a decision's target on a device that has pruned that entry.

use kumo_log::EntryId;
use kumo_view::ViewError;

use super::extract::{CARRIED_BALANCE_TAG, CARRIED_COUNT_TAG, Coverage, OMITTED_COUNTS_TAG};
use crate::postings::{Posting, PostingIndex};

impl PostingIndex<'_> {
    /// Returns the timestamp in Unix seconds of the entry `id`, which is the target of `decision`.
    ///
    /// For an entry in the carried balances, it returns their time if that gives the same cards and reports. Otherwise
    /// it fails with [`ViewError::Pruned`], so that the device downloads the decision's postings. `count_times` are
    /// from the row's history, which includes the counts of the current batch.
    pub(in crate::postings) fn find_target_timestamp(
        &self,
        id: EntryId,
        item_key: &[u8],
        decision: &Posting<'_>,
        count_times: &[i64],
    ) -> Result<i64, ViewError> {
        let (mut sources, mut timestamp) = (self.create_source_reader(), None);
        let mut min_count_time = count_times.iter().copied().fold(i64::MAX, i64::min);
        self.create_item_reader()
            .visit_postings_backwards(item_key, &mut |header, posting| {
                if posting.type_tag == OMITTED_COUNTS_TAG
                    || (posting.is_amendable_count() && posting.lot == decision.lot)
                {
                    min_count_time =
                        min_count_time.min(header.timestamp.saturating_add(posting.time_offset));
                }
                if ![CARRIED_BALANCE_TAG, CARRIED_COUNT_TAG, OMITTED_COUNTS_TAG]
                    .contains(&posting.type_tag)
                    && header.entry_index == id.index
                    && sources.read_source(header)?.log == id.log
                {
                    timestamp = Some(header.timestamp);
                }
                Ok(timestamp.is_none())
            })?;
        if let Some(timestamp) = timestamp {
            return Ok(timestamp);
        }
        let coverage = Coverage::read_from(self.runs.first())?.unwrap_or_default();
        // A correction's line shows the target's time, and a variance belongs to the first count from that time on.
        let carried_time = coverage.start_ms.div_euclid(1000) - 1;
        let is_equivalent = coverage.has_carried_balances
            && decision.decision.is_some_and(|details| details.is_void())
            && (decision.variance() == 0 || min_count_time >= carried_time);
        match is_equivalent {
            true => Ok(carried_time),
            false => Err(ViewError::Pruned(format!("the timestamp of entry {id}"))),
        }
    }
}
