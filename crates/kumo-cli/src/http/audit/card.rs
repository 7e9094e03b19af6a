//! Computes one page of a stock card. Its cursor is a count of lines.

use kumo_ledger::audit::{Movement, StockCard};
use kumo_node::Node;
use kumo_view::{Context, ViewError, ViewReader, Writer};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::card_index::{CardEntry, CardIndex, SEGMENT_LENGTH, scan_entries};
use super::page::PartialPage;
use crate::http::entry_json::get_writer_name;
use crate::http::operations::ReceiptStatus;

/// One line of a stock card.
#[derive(Serialize, ToSchema)]
pub struct CardLine {
    position: u64,
    id: String,
    /// The writer's wall clock, in UTC.
    time: String,
    writer: String,
    status: ReceiptStatus,
    #[serde(flatten)]
    movement: Movement,
    #[serde(flatten)]
    annotations: Annotations,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
struct Annotations {
    operator: Option<String>,
    note: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CardSearch {
    pub site: String,
    pub item: String,
    pub skipped_count: u64,
    pub limit: usize,
}

impl CardSearch {
    /// Searches the confirmed positions below `end`.
    pub fn search_confirmed(
        &self,
        node: &Node,
        index: &CardIndex,
        reader: &ViewReader,
        end: u64,
        cancellation: &CancellationToken,
    ) -> Result<PartialPage, ViewError> {
        let raise_position = find_raise_position(node, reader)?;
        let mut card = StockCard::new(&self.site, &self.item);
        let mut page = PartialPage::default();
        for start in (0..end).step_by(SEGMENT_LENGTH as usize) {
            if page.is_full || cancellation.is_cancelled() {
                break;
            }
            let is_relevant = |operation: &[u8]| card.is_relevant(operation);
            let entries = match index.read_segment(start / SEGMENT_LENGTH, card.item()) {
                Some(mut entries) => {
                    entries.retain(|entry| entry.position < end && is_relevant(&entry.operation));
                    entries
                }
                None => scan_entries(reader, start..end.min(start + SEGMENT_LENGTH), is_relevant)?,
            };
            self.replay_entries(reader, &mut card, raise_position, &entries, &mut page)?;
        }
        Ok(page)
    }

    /// Continues `page` with the unconfirmed entries. It needs no confirmed history.
    pub fn search_tail(
        &self,
        reader: &ViewReader,
        page: &mut PartialPage,
        cancellation: &CancellationToken,
    ) -> Result<(), ViewError> {
        let confirmed_rows = reader.to_confirmed();
        let mut card = StockCard::resume(&self.site, &self.item, &confirmed_rows)?;
        let raise_position = if reader.rules_version() < 2 {
            u64::MAX
        } else {
            0
        };
        for start in (reader.confirmed_length()..reader.length()).step_by(SEGMENT_LENGTH as usize) {
            if page.is_full || cancellation.is_cancelled() {
                break;
            }
            let positions = start..reader.length().min(start + SEGMENT_LENGTH);
            let entries = scan_entries(reader, positions, |operation| card.is_relevant(operation))?;
            self.replay_entries(reader, &mut card, raise_position, &entries, page)?;
        }
        card.finish()
    }

    fn replay_entries(
        &self,
        reader: &ViewReader,
        card: &mut StockCard<'_>,
        raise_position: u64,
        entries: &[CardEntry],
        page: &mut PartialPage,
    ) -> Result<(), ViewError> {
        for entry in entries {
            let writer = &Writer {
                key: entry.writer,
                name: get_writer_name(reader, &entry.writer),
                // The view has checked the writer's roles.
                is_admin: true,
                is_revoked: false,
                rules_version: if entry.position < raise_position {
                    1
                } else {
                    2
                },
            };
            let context = Context {
                id: entry.id,
                writer,
            };
            if !entry.is_applied {
                if let Some(reason) = reader
                    .get_receipt(entry.id)?
                    .and_then(|receipt| receipt.outcome.reason())
                {
                    card.record_rejection(&context, &entry.operation, reason);
                }
                continue;
            }
            for movement in card.record_operation(&context, &entry.operation) {
                if page.cursor < self.skipped_count {
                    page.cursor += 1;
                    continue;
                }
                page.push_item(
                    self.limit,
                    format_line(reader, entry, writer, movement),
                    page.cursor + 1,
                );
                if page.is_full {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Returns the first position that version 2 of the rules applies to.
fn find_raise_position(node: &Node, reader: &ViewReader) -> Result<u64, ViewError> {
    let chain = reader.chain();
    let is_raised = |&count: &u64| chain.membership().get_rules_version_at(count) >= 2;
    Ok(match (0..=chain.checkpoint_count()).find(is_raised) {
        None => u64::MAX,
        Some(0) => 0,
        Some(count) => node.read_checkpoint(count - 1)?.confirmed_length,
    })
}

fn format_line(
    reader: &ViewReader,
    entry: &CardEntry,
    writer: &Writer,
    movement: Movement,
) -> Box<RawValue> {
    let time = jiff::Timestamp::from_millisecond(entry.timestamp_ms);
    let line = CardLine {
        position: entry.position,
        id: entry.id.to_string(),
        time: time.map(|time| format!("{time:.0}")).unwrap_or_default(),
        writer: writer.name.clone(),
        status: ReceiptStatus::new(entry.position < reader.confirmed_length()),
        movement,
        annotations: serde_json::from_str(kumo_ledger::format_operation(&entry.operation).get())
            .unwrap_or_default(),
    };
    to_raw_value(&line).expect("a card line has only strings and integers")
}
