//! Computes one page of a stock card. Its cursor is a count of lines.

use std::ops::Range;

use axum::http::StatusCode;
use kumo_ledger::audit::{Movement, ReplayScope, StockCard};
use kumo_node::Node;
use kumo_view::{Context, Rows, ViewError, ViewReader, Writer};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::card_index::{CardEntry, CardIndex, SEGMENT_LENGTH, visit_history};
use super::page::PartialPage;
use crate::entry_json::get_writer_name;
use crate::error::{ApiError, ApiResult};
use crate::operations::ReceiptStatus;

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
        let raise_positions = find_raise_positions(node, reader)?;
        let mut page = PartialPage::default();
        let rows = (end == reader.confirmed_length()).then(|| reader.to_confirmed());
        let start_card = || Ok(StockCard::new(&self.site, &self.item));
        self.run_replay(
            rows.as_ref(),
            &mut page,
            cancellation,
            start_card,
            |card, page| {
                for start in (0..end).step_by(SEGMENT_LENGTH as usize) {
                    if page.is_full || card.needs_site_entries() || cancellation.is_cancelled() {
                        break;
                    }
                    let segment = start / SEGMENT_LENGTH;
                    let Some(entries) = card
                        .list_items()
                        .and_then(|items| index.read_segment(segment, items))
                    else {
                        let positions = start..end.min(start + SEGMENT_LENGTH);
                        self.replay_history(reader, card, &raise_positions, positions, page)?;
                        continue;
                    };
                    for entry in entries {
                        if entry.position < end && card.is_relevant(&entry.operation) {
                            self.replay_entry(reader, card, &raise_positions, &entry, page)?;
                        }
                    }
                }
                Ok(())
            },
        )?;
        Ok(page)
    }

    /// Fails if a hub's last `page` does not end at the quantity in `confirmed_rows`. A hub of release 0.2.0 does
    /// not check that.
    pub fn check_hub_page(&self, page: &PartialPage, confirmed_rows: &dyn Rows) -> ApiResult<()> {
        #[derive(Deserialize)]
        struct Line {
            balance: i64,
        }
        let Line { balance } = match page.items().last() {
            Some(line) if !page.is_full => {
                serde_json::from_str(line.get()).map_err(ApiError::internal)?
            }
            None if page.cursor == 0 => Line { balance: 0 },
            _ => return Ok(()),
        };
        let quantity = StockCard::resume(&self.site, &self.item, confirmed_rows)?.get_balance();
        if balance == quantity {
            return Ok(());
        }
        let message = format!(
            "the hub's stock card ends at {balance}, but the confirmed quantity is {quantity}; upgrade the hub"
        );
        Err(ApiError::new(StatusCode::CONFLICT, "old_hub", message))
    }

    /// Continues `page` with the unconfirmed entries. It needs no confirmed history.
    pub fn search_tail(
        &self,
        reader: &ViewReader,
        page: &mut PartialPage,
        cancellation: &CancellationToken,
    ) -> Result<(), ViewError> {
        let confirmed_rows = reader.to_confirmed();
        let start_card = || StockCard::resume(&self.site, &self.item, &confirmed_rows);
        let raise_positions = vec![0; reader.rules_version().saturating_sub(1) as usize];
        self.run_replay(
            Some(reader),
            page,
            cancellation,
            start_card,
            |card, page| {
                for start in
                    (reader.confirmed_length()..reader.length()).step_by(SEGMENT_LENGTH as usize)
                {
                    if page.is_full || cancellation.is_cancelled() {
                        break;
                    }
                    let positions = start..reader.length().min(start + SEGMENT_LENGTH);
                    self.replay_history(reader, card, &raise_positions, positions, page)?;
                }
                Ok(())
            },
        )
    }

    /// Continues `page` by `replay` of the item's entries or, if those do not suffice, of a wider scope. It fails
    /// if the last balances differ from `final_rows`.
    fn run_replay<'a>(
        &self,
        final_rows: Option<&ViewReader>,
        page: &mut PartialPage,
        cancellation: &CancellationToken,
        start_card: impl Fn() -> Result<StockCard<'a>, ViewError>,
        replay: impl Fn(&mut StockCard<'a>, &mut PartialPage) -> Result<(), ViewError>,
    ) -> Result<(), ViewError> {
        let mut next_scope = Some(ReplayScope::default());
        while let Some(scope) = next_scope {
            let (mut card, mut candidate) = (start_card()?.with_scope(scope), page.clone());
            replay(&mut card, &mut candidate)?;
            let is_valid = match final_rows {
                _ if card.needs_wider_scope() => false,
                Some(rows) if !candidate.is_full && !cancellation.is_cancelled() => {
                    card.matches_rows(rows)?
                }
                _ => true,
            };
            next_scope = card.build_wider_scope();
            card.finish()?;
            if is_valid {
                *page = candidate;
                return Ok(());
            }
        }
        Err(ViewError::Load(format!(
            "the stock card of {:?} at {:?} does not end at the view's quantities",
            self.item, self.site
        )))
    }

    fn replay_history(
        &self,
        reader: &ViewReader,
        card: &mut StockCard<'_>,
        raise_positions: &[u64],
        positions: Range<u64>,
        page: &mut PartialPage,
    ) -> Result<(), ViewError> {
        visit_history(reader, positions, |item| {
            match CardEntry::from_item(item, |operation| card.is_relevant(operation)) {
                Some(entry) => self.replay_entry(reader, card, raise_positions, &entry, page),
                None => Ok(()),
            }
        })
    }

    fn replay_entry(
        &self,
        reader: &ViewReader,
        card: &mut StockCard<'_>,
        raise_positions: &[u64],
        entry: &CardEntry,
        page: &mut PartialPage,
    ) -> Result<(), ViewError> {
        if page.is_full {
            return Ok(());
        }
        let writer = &Writer {
            key: entry.writer,
            name: get_writer_name(reader, &entry.writer),
            // The view has checked the writer's roles.
            is_admin: true,
            is_confirmer: false,
            is_revoked: false,
            periods: Default::default(),
            rules_version: 1 + raise_positions
                .partition_point(|&position| position <= entry.position)
                as u32,
        };
        let context = Context::new(entry.id, writer);
        if !entry.is_applied {
            if let Some(reason) = reader
                .get_receipt(entry.id)?
                .and_then(|receipt| receipt.outcome.reason())
            {
                card.record_rejection(&context, &entry.operation, reason);
            }
            return Ok(());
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
                break;
            }
        }
        Ok(())
    }
}

/// Returns the first position that each version of the rules from 2 on applies to.
fn find_raise_positions(node: &Node, reader: &ViewReader) -> Result<Vec<u64>, ViewError> {
    let (chain, mut positions) = (reader.chain(), Vec::new());
    for version in 2..=chain.rules_version() {
        let is_raised = |&count: &u64| chain.membership().get_rules_version_at(count) >= version;
        positions.push(match (0..=chain.checkpoint_count()).find(is_raised) {
            None => u64::MAX,
            Some(0) => 0,
            Some(count) => node.read_checkpoint(count - 1)?.confirmed_length,
        });
    }
    Ok(positions)
}

/// Returns the annotations of the operation at `index` of a batch. Those of the batch are their defaults.
fn read_annotations(operation: &[u8], index: usize) -> Annotations {
    #[derive(Default, Deserialize)]
    struct Batch {
        operator: Option<String>,
        note: Option<String>,
        #[serde(default)]
        operations: Vec<Annotations>,
    }
    let batch: Batch =
        serde_json::from_str(kumo_ledger::format_operation(operation).get()).unwrap_or_default();
    let own = batch.operations.into_iter().nth(index).unwrap_or_default();
    Annotations {
        operator: own.operator.or(batch.operator),
        note: own.note.or(batch.note),
    }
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
        annotations: read_annotations(&entry.operation, movement.operation_index),
        movement,
    };
    to_raw_value(&line).expect("a card line has only strings and integers")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_page_of_a_hub_must_end_at_the_confirmed_quantity() {
        let rows = kumo_view::reference::Replay::new(&kumo_ledger::Ledger);
        let search = CardSearch {
            site: "north".into(),
            item: "rice".into(),
            skipped_count: 0,
            limit: 2,
        };
        for (balances, expected) in [
            (&[][..], true),
            (&[5, 0], true),
            (&[5, 1], false),
            (&[5, 1, 0], true),
        ] {
            let mut page = PartialPage::default();
            for balance in balances {
                let line = to_raw_value(&serde_json::json!({"balance": balance})).unwrap();
                page.push_item(search.limit, line, page.cursor + 1);
            }
            assert_eq!(
                search.check_hub_page(&page, &rows).is_ok(),
                expected,
                "{balances:?}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "a receipt that never happened is served")]
    fn known_issue_a_wrong_line_of_a_hub_is_served_if_the_card_ends_right() {
        let rows = kumo_view::reference::Replay::new(&kumo_ledger::Ledger);
        let search = CardSearch {
            site: "north".into(),
            item: "rice".into(),
            skipped_count: 0,
            limit: 2,
        };
        let page = r#"{"items": [{"balance": 40}, {"balance": 0}], "byte_count": 0, "cursor": 2, "is_full": false}"#;
        let result = search.check_hub_page(&serde_json::from_str(page).unwrap(), &rows);
        assert!(result.is_err(), "a receipt that never happened is served");
    }
}
