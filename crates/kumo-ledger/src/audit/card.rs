//! The stock card of one item at one site.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use kumo_ledger_frozen::audit::Movement;
use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

use super::card_index::{CardEntry, CardIndex, list_segments};
use super::card_lines::{build_earlier_line, build_line, start_line};
use super::card_page::{CardLine, CardPage, format_status};
use super::earlier_card::{EarlierReplay, MovementSink, find_raise_position};
use super::postings::{Change, CountMark, PostingReplay, ReplayHistory, RowMap, encode_key_range};
use super::service::{Query, decode_answer, encode_message};
use crate::has_earlier_rules;
use crate::operation::Action;
use crate::query::{Page, scan_prefix};
use crate::rows::{StockRow, Table, decode_key};

/// Lists every change of one item at one site, with running balances.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CardSearch {
    /// The site, as the view spells it.
    pub site: String,
    /// The item, as the view spells it.
    pub item: String,
    /// The number of lines before the page, which is the previous page's cursor.
    pub skipped_count: u64,
    /// The most lines to return.
    pub limit: usize,
}

/// A card up to some position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PartialCard {
    page: CardPage,
    history: ReplayHistory,
    /// By lot, the line that last took a balance below 0.
    shortfall_lines: BTreeMap<String, CardLine>,
}

impl HistorySearch for CardSearch {
    type Output = Page<CardLine>;

    fn build_query(&mut self, _: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(Some(encode_message(&Query::Card(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Page<CardLine>, ViewError> {
        let (mut card, reader) = (decode_answer::<PartialCard>(answer)?, context.reader);
        let (confirmed, tail) = (
            reader.to_confirmed(),
            reader.confirmed_length()..reader.length(),
        );
        if has_earlier_rules(reader) {
            if !card.page.is_full() {
                self.match_balances(&mut card, &confirmed)?;
                let replay = EarlierReplay {
                    initial_rows: Some(&confirmed),
                    final_rows: Some(reader),
                    ..self.start_earlier_replay(tail, context)
                };
                card.page = replay.replay_into(&card.page)?.0;
            }
            return Ok(card.page.into());
        }
        self.match_balances(&mut card, &confirmed)?;
        let replay = PostingReplay::new(
            reader,
            self.encode_keys(),
            Some(&confirmed),
            RowMap::new(),
            std::mem::take(&mut card.history),
        );
        self.replay_postings(replay, tail, &mut card, context)?;
        for (lot, balance) in card.page.balances().clone() {
            if balance < 0 {
                let CardLine {
                    position,
                    origin,
                    status,
                    ..
                } = card.shortfall_lines.remove(&lot).unwrap_or_default();
                let line = CardLine {
                    position,
                    origin,
                    status,
                    operation_type: "stock.shortfall".into(),
                    ..CardLine::default()
                };
                card.page.push_line(&lot, balance.saturating_neg(), || line);
            }
        }
        Ok(card.page.into())
    }
}

impl CardSearch {
    /// Replays the confirmed positions below `end`.
    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<PartialCard, ViewError> {
        let (reader, mut card) = (context.reader, PartialCard::default());
        let (confirmed, raise_position) =
            (reader.to_confirmed(), find_raise_position(reader, end)?);
        let final_rows =
            (has_earlier_rules(reader) && end == reader.confirmed_length()).then_some(&confirmed);
        let replay = EarlierReplay {
            final_rows,
            ..self.start_earlier_replay(0..raise_position, context)
        };
        let earlier_rows;
        (card.page, earlier_rows) =
            replay.replay_into(&CardPage::new(self.skipped_count, self.limit))?;
        if !has_earlier_rules(reader) {
            let rows = replay.migrate_rows(earlier_rows, |entry, movement| {
                card.page.add_movement(reader, entry, movement);
                card.shortfall_lines
                    .insert(movement.lot.clone(), start_line(reader, entry));
            })?;
            let replay = PostingReplay::new(
                reader,
                self.encode_keys(),
                None,
                rows,
                ReplayHistory::default(),
            );
            self.replay_postings(replay, raise_position..end, &mut card, context)?;
        }
        Ok(card)
    }

    fn encode_keys(&self) -> Range<Vec<u8>> {
        encode_key_range(&[&self.site, &self.item])
    }

    fn start_earlier_replay<'a>(
        &'a self,
        positions: Range<u64>,
        context: SearchContext<'a>,
    ) -> EarlierReplay<'a> {
        EarlierReplay::new(&self.site, &self.item, positions, context)
    }

    fn replay_postings(
        &self,
        mut replay: PostingReplay<'_>,
        positions: Range<u64>,
        card: &mut PartialCard,
        context: SearchContext<'_>,
    ) -> Result<(), ViewError> {
        let (index, reader) = (CardIndex::new(context.data_directory), context.reader);
        for positions in list_segments(positions).take_while(|_| !context.is_cancelled()) {
            index.visit_entries(
                reader,
                positions,
                Some(vec![self.site.clone().into_bytes()]),
                |entry| {
                    replay.replay_entry(entry, |change, history| {
                        card.add_change(reader, change, history)
                    })
                },
            )?;
        }
        card.history = replay.into_history()?;
        Ok(())
    }

    /// Makes the card end at the balances of `rows`. A difference is a defect of the hub or its data, and gets its own line.
    fn match_balances(&self, card: &mut PartialCard, rows: &ViewReader) -> Result<(), ViewError> {
        let mut differences = read_balances(rows, &self.encode_keys())?;
        for (lot, balance) in card.page.balances() {
            let key = Table::Stock.encode_key(&[&self.site, &self.item, lot].map(String::as_bytes));
            let difference = differences.entry(key).or_default();
            *difference = difference.saturating_sub(*balance);
        }
        for (key, difference) in differences
            .into_iter()
            .filter(|(_, difference)| *difference != 0)
        {
            let [_, _, lot] = decode_key(&key)?;
            let build_line = || CardLine {
                position: rows.confirmed_length().saturating_sub(1),
                status: format_status(true),
                operation_type: "stock.unexplained".into(),
                ..CardLine::default()
            };
            card.page.push_line(&lot, difference, build_line);
        }
        Ok(())
    }
}

/// Returns the balance of each stock row in `keys`.
pub(super) fn read_balances(
    rows: &ViewReader,
    keys: &Range<Vec<u8>>,
) -> Result<BTreeMap<Vec<u8>, i64>, ViewError> {
    let mut balances = BTreeMap::new();
    scan_prefix(rows, &[Table::Stock as u8], &keys.start, |key, value| {
        if *key >= *keys.end {
            return Ok(ControlFlow::Break(()));
        }
        let balance = match has_earlier_rules(rows) {
            true => kumo_ledger_frozen::formats::Balance::decode(value)?.quantity as i64,
            false => StockRow::decode(value)?.balance,
        };
        balances.insert(key.to_vec(), balance);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(balances)
}

impl PartialCard {
    fn add_change(
        &mut self,
        reader: &ViewReader,
        change: &Change<'_>,
        history: &mut ReplayHistory,
    ) -> Result<(), ViewError> {
        let (effect, [_, _, lot]) = (change.effect, decode_key(&change.effect.key)?);
        let had_shortfall = self
            .page
            .balances()
            .get(&lot)
            .is_some_and(|balance| *balance < 0);
        let (time_ms, variance) = match change.operation.action {
            Action::Reconcile { .. } => (i64::MAX, effect.applied_delta),
            _ => {
                let line_index = self
                    .page
                    .push_line(&lot, effect.nominal_delta, || build_line(reader, change));
                if let Action::Count(_) = change.operation.action {
                    history.add_count(
                        &effect.key,
                        CountMark {
                            time_ms: change.time_ms,
                            line_index,
                        },
                    );
                }
                (change.time_ms, effect.applied_delta - effect.nominal_delta)
            }
        };
        match (variance != 0).then(|| history.find_count(&effect.key, time_ms)) {
            None => {}
            Some(Some(count)) => self.page.amend_line(
                &lot,
                count.line_index,
                variance,
                change.entry.position < reader.confirmed_length(),
            ),
            Some(None) => {
                _ = self.page.push_line(&lot, variance, || CardLine {
                    operation_type: "stock.adjust".into(),
                    other_site: None,
                    ..build_line(reader, change)
                })
            }
        }
        if self
            .page
            .balances()
            .get(&lot)
            .is_none_or(|balance| *balance > 0)
        {
            self.shortfall_lines.remove(&lot);
        } else if !had_shortfall {
            self.shortfall_lines.insert(lot, build_line(reader, change));
        }
        Ok(())
    }
}

impl MovementSink for CardPage {
    fn is_full(&self) -> bool {
        CardPage::is_full(self)
    }

    fn add_movement(&mut self, reader: &ViewReader, entry: &CardEntry<'_>, movement: &Movement) {
        self.push_line(&movement.lot, movement.change, || {
            build_earlier_line(reader, entry, movement)
        });
    }
}
