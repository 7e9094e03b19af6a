//! Finds one writer's entries. The cursor is the position of the last one.

use kumo_log::{LogId, PublicKey};
use kumo_view::{ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::card_index::visit_history;
use super::page::PartialPage;
use crate::entry_json::EntryWriter;
use crate::limits::MAX_PAGE_LIMIT;

/// Unconfirmed entries are read in steps of this many.
const STEP_ENTRY_COUNT: usize = 8192;

#[derive(Clone, Serialize, Deserialize)]
pub struct WriterSearch {
    /// Every key that has had the writer's name.
    pub keys: Vec<PublicKey>,
    pub start: u64,
    pub limit: usize,
}

impl WriterSearch {
    /// Searches the confirmed positions below `end`. The receipts of the writer's logs give the positions.
    pub fn search_confirmed(
        &self,
        reader: &ViewReader,
        end: u64,
    ) -> Result<PartialPage, ViewError> {
        let limit = self.limit.min(MAX_PAGE_LIMIT);
        let mut positions = Vec::new();
        for (&log, state) in reader.chain().logs() {
            if self.start < end && self.keys.contains(&state.header.writer) {
                let first = self.find_first_index(reader, log, state.length)?;
                let outcomes =
                    reader.read_outcomes(log, first..state.length.min(first + limit as u64 + 1))?;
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

    /// Continues `page` with the unconfirmed entries.
    pub fn search_tail(
        &self,
        reader: &ViewReader,
        page: &mut PartialPage,
        cancellation: &CancellationToken,
    ) -> Result<(), ViewError> {
        let mut writer = EntryWriter::new(reader);
        let mut position = self.start.max(reader.confirmed_length());
        while position < reader.length() && !cancellation.is_cancelled() {
            let items = reader.read_history(position, STEP_ENTRY_COUNT)?;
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
    pub fn search_descending(
        &self,
        reader: &ViewReader,
        is_confirmed: bool,
    ) -> Result<PartialPage, ViewError> {
        let limit = self.limit.min(MAX_PAGE_LIMIT);
        let mut positions = Vec::new();
        if is_confirmed {
            for (&log, state) in reader.chain().logs() {
                if self.keys.contains(&state.header.writer) {
                    let end = self.find_first_index(reader, log, state.length)?;
                    let outcomes =
                        reader.read_outcomes(log, end.saturating_sub(limit as u64 + 1)..end)?;
                    positions.extend(outcomes.iter().map(|outcome| outcome.position));
                }
            }
        } else {
            let mut end = self.start.min(reader.length());
            while end > reader.confirmed_length() && positions.len() <= limit {
                let start = end
                    .saturating_sub(STEP_ENTRY_COUNT as u64)
                    .max(reader.confirmed_length());
                visit_history(reader, start..end, |item| {
                    positions.extend(self.keys.contains(&item.writer).then_some(item.position));
                    Ok(())
                })?;
                end = start;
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
