//! Answers the confirmed part of each search. Queries are JSON, and so are the answers to searches.

use std::ops::Range;
use std::path::Path;

use kumo_view::{
    HistoryService, LocalAnswer, LocalIndexOwner, LocalIndexStep, OrderedHistory, Reason,
    RepeatPage, SearchContext, ViewError, ViewReader,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::lost_decisions::{self, LostDecisionSearch};
use super::repeats::RepeatSearch;
use super::{
    CardSearch, PeriodSearch, UnmarkedSearch, WriterSearch, dated_counts, earlier_writes,
    forgotten_decisions, missed_receipts, pruned_targets, split_corrections, stale_counts,
};
use crate::postings::{ExtractQuery, IndexRequest, RunLengths, SiteIndex};

#[derive(Serialize, Deserialize)]
pub(super) enum Query {
    Card(CardSearch),
    Period(PeriodSearch),
    Lot(super::LotSearch),
    Writer(WriterSearch),
    Unmarked(UnmarkedSearch),
    /// Its answer has a run in this version of the index's format.
    ExtractV1(ExtractQuery),
    Targets(super::TargetSearch),
    /// The same as `ExtractV1`, but a hub of release 0.3.0 fails it.
    CurrentExtractV1(ExtractQuery),
    Repeats(RepeatSearch),
    Successors(super::SuccessorSearch),
    MissedReceipts(Vec<missed_receipts::ReceiptSearch>),
    LostDecisions(LostDecisionSearch),
    Deliveries(super::DeliverySearch),
}

pub(crate) fn encode_extract_query(query: ExtractQuery, needs_current_revision: bool) -> Vec<u8> {
    encode_message(&match needs_current_revision {
        true => Query::CurrentExtractV1(query),
        false => Query::ExtractV1(query),
    })
}

/// The ledger's searches, and its posting index.
pub struct LedgerHistory;

impl HistoryService for LedgerHistory {
    fn search_confirmed(
        &self,
        query: &[u8],
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<Vec<u8>, ViewError> {
        Ok(match decode_message(query)? {
            Query::Card(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::Period(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::Lot(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::Deliveries(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::Writer(search) => encode_message(&search.search_confirmed(end, context.reader)?),
            Query::Targets(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::ExtractV1(query) | Query::CurrentExtractV1(query) => {
                query.build_answer(end, context)?
            }
            Query::Repeats(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::LostDecisions(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::Successors(search) => encode_message(&search.search_confirmed(end, context)?),
            Query::MissedReceipts(searches) => {
                encode_message(&missed_receipts::search_confirmed(searches, end, context)?)
            }
            Query::Unmarked(search) => {
                encode_message(&search.search_range(0..end, Default::default(), context)?)
            }
        })
    }

    fn extend_index(
        &self,
        order: &dyn OrderedHistory,
        data_directory: &Path,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, ViewError> {
        crate::postings::append_run(order, data_directory, RunLengths::default(), is_cancelled)
    }

    fn read_indexed_length(&self, data_directory: &Path) -> Option<u64> {
        Some(crate::postings::read_indexed_length(data_directory))
    }

    fn compact_index(
        &self,
        order: &dyn OrderedHistory,
        data_directory: &Path,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, ViewError> {
        crate::postings::merge_runs(order, data_directory, RunLengths::default(), is_cancelled)
    }

    fn truncate_index(&self, length: u64, data_directory: &Path) -> std::io::Result<()> {
        crate::postings::truncate_index(length, data_directory)
    }

    fn update_local_index(
        &self,
        owner: &LocalIndexOwner<'_>,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<LocalIndexStep, ViewError> {
        super::own_sites::update_site_indexes(owner, answer, context)
    }

    fn search_local_index(
        &self,
        query: &[u8],
        end: u64,
        context: SearchContext<'_>,
    ) -> Option<Result<LocalAnswer, ViewError>> {
        let is_current = |site: &str| !SiteIndex::new(site, context).is_outdated();
        let result = match decode_message(query).ok()? {
            Query::Card(search) => search.search_site_index(end, context)?.map(|card| {
                (
                    encode_message(&card),
                    !card.has_carried_balances && is_current(&search.site),
                )
            }),
            Query::Period(search) => search.search_site_index(end, context)?.map(|report| {
                (
                    encode_message(&report),
                    search.site.as_deref().is_some_and(is_current),
                )
            }),
            Query::Lot(search) => search
                .search_site_indexes(end, context)?
                .map(|outflows| (encode_message(&outflows), false)),
            Query::Deliveries(search) => search
                .search_site_index(end, context)?
                .map(|page| (encode_message(&page), false)),
            _ => return None,
        };
        Some(result.map(|(bytes, is_complete)| LocalAnswer { bytes, is_complete }))
    }

    fn build_repeat_query(
        &self,
        attempts: [kumo_log::EntryId; 2],
        start_index: u64,
    ) -> Option<Vec<u8>> {
        Some(encode_message(&Query::Repeats(RepeatSearch {
            attempts,
            start_index,
        })))
    }

    fn build_repeat_reversals(
        &self,
        answer: &[u8],
        context: SearchContext<'_>,
    ) -> Result<RepeatPage, ViewError> {
        super::repeats::build_page(answer, context)
    }

    fn list_decided_entries(&self, operation: &[u8]) -> Vec<kumo_log::EntryId> {
        forgotten_decisions::list_target_ids(operation)
    }

    fn build_lost_decision_query(
        &self,
        first: kumo_log::EntryId,
        entry_count: u64,
    ) -> Option<Vec<u8>> {
        Some(encode_message(&Query::LostDecisions(LostDecisionSearch {
            first,
            entry_count,
        })))
    }

    fn read_lost_decisions(&self, answer: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        lost_decisions::parse_answer(answer)
    }

    fn needs_write_check(&self, operations: &[Vec<u8>], reader: &ViewReader) -> bool {
        earlier_writes::needs_check(operations, reader)
            || stale_counts::needs_check(operations, reader)
            || dated_counts::needs_check(operations, reader)
            || forgotten_decisions::needs_check(operations, reader)
            || split_corrections::needs_check(operations, reader)
    }

    fn list_write_queries(
        &self,
        operations: &[Vec<u8>],
        context: SearchContext<'_>,
    ) -> Result<Vec<Vec<u8>>, ViewError> {
        let mut queries = split_corrections::list_queries(operations, context.reader)?;
        if forgotten_decisions::needs_check(operations, context.reader) {
            queries.extend(pruned_targets::list_queries(operations, context)?);
        }
        Ok(queries)
    }

    fn apply_answers(
        &self,
        operations: &mut [Vec<u8>],
        precheck: bool,
        answers: &[Vec<u8>],
        context: SearchContext<'_>,
    ) -> Result<Option<(usize, kumo_view::Refusal)>, ViewError> {
        // Missed receipts are a JSON object, and targets are an array.
        let (receipt_answers, target_answers): (Vec<_>, Vec<_>) =
            answers.iter().partition(|answer| answer.starts_with(b"{"));
        if forgotten_decisions::needs_check(operations, context.reader) {
            let targets = pruned_targets::decode_answers(&target_answers)?;
            for bytes in &mut *operations {
                pruned_targets::embed_targets(bytes, &targets, context.reader)?;
            }
            if precheck
                && let Some(refusal) =
                    forgotten_decisions::find_refusal(operations, &targets, context)?
            {
                return Ok(Some(refusal));
            }
        }
        split_corrections::insert_amendments(operations, &receipt_answers, context.reader)
    }

    fn check_write(
        &self,
        operations: &mut [Vec<u8>],
        precheck: bool,
        now_ms: Option<i64>,
        reader: &ViewReader,
    ) -> Result<Option<(usize, Reason)>, ViewError> {
        if now_ms.is_some() && dated_counts::needs_check(operations, reader) {
            dated_counts::update_observed_quantities(operations, reader)?;
        }
        if stale_counts::needs_check(operations, reader) {
            stale_counts::mark_stale_counts(operations, now_ms, reader)?;
        }
        earlier_writes::check_write(operations, precheck, reader)
    }
}

/// Selects the postings of the stock `keys` below position `end`.
pub(crate) fn select_postings(
    context: SearchContext<'_>,
    keys: Range<Vec<u8>>,
    end: u64,
) -> IndexRequest<'_> {
    IndexRequest {
        history: context.reader,
        data_directory: context.data_directory,
        lengths: RunLengths::default(),
        keys,
        end,
        cancellation: context.cancellation,
    }
}

pub(super) fn encode_message(message: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(message).expect("a query or answer has only string keys")
}

pub(super) fn decode_message<T: DeserializeOwned>(json: &[u8]) -> Result<T, ViewError> {
    serde_json::from_slice(json)
        .map_err(|error| ViewError::Load(format!("invalid search message: {error}")))
}

/// A search that has sent no query has the default answer.
pub(super) fn decode_answer<T: DeserializeOwned + Default>(
    json: Option<&[u8]>,
) -> Result<T, ViewError> {
    json.map_or_else(|| Ok(T::default()), decode_message)
}
