//! Answers the confirmed part of each search. Queries and answers are JSON.

use kumo_view::{HistoryService, Reason, SearchContext, ViewError, ViewReader};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::card_index::{CardIndex, SEGMENT_LENGTH};
use super::{CardSearch, PeriodSearch, UnmarkedSearch, WriterSearch, earlier_writes, stale_counts};

#[derive(Serialize, Deserialize)]
pub(super) enum Query {
    Card(CardSearch),
    Period(PeriodSearch),
    Writer(WriterSearch),
    Unmarked(UnmarkedSearch),
}

/// The ledger's searches, and its index of stock cards.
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
            Query::Writer(search) => encode_message(&search.search_confirmed(end, context.reader)?),
            Query::Unmarked(search) => {
                encode_message(&search.search_range(0..end, Default::default(), context)?)
            }
        })
    }

    fn extend_index(&self, start: u64, context: SearchContext<'_>) -> Result<u64, ViewError> {
        if start + SEGMENT_LENGTH > context.reader.confirmed_length() {
            return Ok(start);
        }
        let (index, segment) = (
            CardIndex::new(context.data_directory),
            start / SEGMENT_LENGTH,
        );
        if !index.has_segment(segment) {
            index.build_segment(context.reader, segment)?;
        }
        Ok(start + SEGMENT_LENGTH)
    }

    fn needs_write_check(&self, operations: &[Vec<u8>], reader: &ViewReader) -> bool {
        earlier_writes::needs_check(operations, reader)
            || stale_counts::needs_check(operations, reader)
    }

    fn check_write(
        &self,
        operations: &mut [Vec<u8>],
        precheck: bool,
        now_ms: Option<i64>,
        reader: &ViewReader,
    ) -> Result<Option<(usize, Reason)>, ViewError> {
        if stale_counts::needs_check(operations, reader) {
            stale_counts::mark_stale_counts(operations, now_ms, reader)?;
        }
        earlier_writes::check_write(operations, precheck, reader)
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
