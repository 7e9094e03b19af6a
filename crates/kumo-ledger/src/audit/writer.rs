//! Finds one writer's entries. The cursor is the position of the last one.

use kumo_log::{LogId, PublicKey};
use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::EntryWriter;
use super::page::{MAX_PAGE_LIMIT, PartialPage};
use super::scan::{STEP_ENTRY_COUNT, take_last_step};
use super::service::{Query, decode_answer, encode_message};
use crate::query::Page;

/// Lists the history items of one writer.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriterSearch {
    keys: Vec<PublicKey>,
    /// If descending, this is the exclusive upper bound of the positions.
    start: u64,
    limit: usize,
    is_descending: bool,
    /// If descending, the unconfirmed entries.
    #[serde(skip)]
    newest_items: PartialPage,
}

impl HistorySearch for WriterSearch {
    type Output = Page<Box<RawValue>>;

    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        let mut query = self.clone();
        if self.is_descending {
            self.newest_items = self.search_descending(context.reader, false)?;
            query.start = self.start.min(context.reader.confirmed_length());
            query.limit -= self.newest_items.item_count();
        }
        Ok((!self.newest_items.is_full).then(|| encode_message(&Query::Writer(query))))
    }

    fn build_output(
        mut self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Self::Output, ViewError> {
        let mut page = std::mem::take(&mut self.newest_items);
        if !page.is_full {
            page.append_page(decode_answer(answer)?);
        }
        if !page.is_full && !self.is_descending {
            self.search_tail(&mut page, context)?;
        }
        Ok(page.into())
    }
}

impl WriterSearch {
    /// Finds up to `limit` entries of any of `keys`, from the position `start` on.
    pub fn new_ascending(keys: Vec<PublicKey>, start: u64, limit: usize) -> Self {
        Self {
            keys,
            start,
            limit,
            is_descending: false,
            newest_items: PartialPage::default(),
        }
    }

    /// Finds up to `limit` entries of any of `keys` below the position `end`, newest first.
    pub fn new_descending(keys: Vec<PublicKey>, end: u64, limit: usize) -> Self {
        Self {
            is_descending: true,
            ..Self::new_ascending(keys, end, limit)
        }
    }

    /// Searches the confirmed positions below `end`. The receipts of the writer's logs give the positions.
    pub(super) fn search_confirmed(
        &self,
        end: u64,
        reader: &ViewReader,
    ) -> Result<PartialPage, ViewError> {
        reader.check_logs_of_history()?;
        if self.is_descending {
            return self.search_descending(reader, true);
        }
        let limit = self.limit.min(MAX_PAGE_LIMIT);
        let mut positions = Vec::new();
        for (log, length) in self.iter_logs(reader) {
            if self.start < end {
                let first = self.find_first_index(reader, log, length)?;
                let outcomes =
                    reader.read_outcomes(log, first..length.min(first + limit as u64 + 1))?;
                positions.extend(
                    outcomes
                        .iter()
                        .map(|outcome| outcome.position)
                        .filter(|&position| position < end),
                );
                positions.sort();
                positions.truncate(limit + 1);
            }
        }
        format_entries(reader, positions, limit)
    }

    fn iter_logs(&self, reader: &ViewReader) -> impl Iterator<Item = (LogId, u64)> {
        let keys = std::collections::BTreeSet::from_iter(&self.keys).into_iter();
        keys.flat_map(|key| reader.chain().logs().iter_writer_logs(*key))
            .map(|(log, state)| (log, state.length))
    }

    /// Continues `page` with the unconfirmed entries.
    fn search_tail(
        &self,
        page: &mut PartialPage,
        context: SearchContext<'_>,
    ) -> Result<(), ViewError> {
        let reader = context.reader;
        let mut writer = EntryWriter::new(reader);
        let mut position = self.start.max(reader.confirmed_length());
        while position < reader.length() && !context.is_cancelled() {
            let items = reader.read_history(position, STEP_ENTRY_COUNT as usize)?;
            position += items.len() as u64;
            for item in items.iter().filter(|item| self.keys.contains(&item.writer)) {
                page.push_item(self.limit, writer.format_item(item), item.position);
                if page.is_full {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Searches the positions below `self.start`, newest first: the confirmed ones, or else the others.
    fn search_descending(
        &self,
        reader: &ViewReader,
        is_confirmed: bool,
    ) -> Result<PartialPage, ViewError> {
        let limit = self.limit.min(MAX_PAGE_LIMIT);
        let mut positions = Vec::new();
        if is_confirmed {
            for (log, length) in self.iter_logs(reader) {
                let end = self.find_first_index(reader, log, length)?;
                let outcomes =
                    reader.read_outcomes(log, end.saturating_sub(limit as u64 + 1)..end)?;
                positions.extend(outcomes.iter().map(|outcome| outcome.position));
            }
        } else {
            let mut tail = reader.confirmed_length()..self.start.min(reader.length());
            while !tail.is_empty() && positions.len() <= limit {
                positions.extend(take_last_step(reader, &mut tail, |item| {
                    Ok(self.keys.contains(&item.writer).then_some(item.position))
                })?);
            }
        }
        positions.sort_by_key(|&position| std::cmp::Reverse(position));
        format_entries(reader, positions, limit)
    }

    /// Returns the first index of `log` whose position is at least `self.start`, or `length`.
    fn find_first_index(
        &self,
        reader: &ViewReader,
        log: LogId,
        length: u64,
    ) -> Result<u64, ViewError> {
        let mut indexes = 0..length;
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            match reader.read_outcomes(log, middle..middle + 1)?[0].position < self.start {
                true => indexes.start = middle + 1,
                false => indexes.end = middle,
            }
        }
        Ok(indexes.start)
    }
}

fn format_entries(
    reader: &ViewReader,
    positions: Vec<u64>,
    limit: usize,
) -> Result<PartialPage, ViewError> {
    let (mut page, mut writer) = (PartialPage::default(), EntryWriter::new(reader));
    for position in positions {
        page.push_item(
            limit,
            writer.format_item(&reader.read_history(position, 1)?[0]),
            position,
        );
        if page.is_full {
            break;
        }
    }
    Ok(page)
}
