//! The stock card of one item at one site.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

use super::card_lines::{build_carried_line, build_line};
use super::card_page::{CardLine, CardPage, format_status};
use super::service::{Query, decode_answer, encode_message, select_postings};
use crate::names::clean_name;
use crate::postings::{
    CARRIED_BALANCE_TAG, CARRIED_COUNT_TAG, Header, ItemReader, MAX_RECENT_COUNTS,
    OMITTED_COUNTS_TAG, Posting, PostingFlags, PostingIndex, SiteIndex, SourceReader,
    encode_key_range,
};
use crate::query::{Page, scan_prefix};
use crate::rows::{StockRow, Table, decode_key};
use crate::{has_earlier_rules, tag};

/// The higher bits of a line's index have the day of the card's carried balances, so that no cursor fits another card.
const LINE_INDEX_BITS: u32 = 36;
const DAY_MS: u64 = 86_400_000;

/// Lists every change of one item at one site, with running balances.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CardSearch {
    /// The site, as the view spells it.
    pub site: String,
    /// The item, as the view spells it.
    pub item: String,
    /// The previous page's cursor, or 0. In a complete card, it is the number of lines before the page.
    pub skipped_count: u64,
    /// The most lines to return.
    pub limit: usize,
}

/// A card up to some position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PartialCard {
    page: CardPage,
    #[serde(skip)]
    pub has_carried_balances: bool,
    /// By lot, the time in Unix seconds and the line index of each recent count.
    counts: BTreeMap<String, Vec<(i64, u64)>>,
    /// Up to this time in Unix seconds, `counts` may be incomplete.
    omitted_count_time: Option<i64>,
    row_histories: Option<String>,
    /// By lot, the line that last took a balance below 0.
    shortfall_lines: BTreeMap<String, CardLine>,
}

/// Cards that are read in the order of their keys share these, so that each block is decompressed once.
pub(super) struct CardCursors<'a> {
    items: ItemReader<'a>,
    sources: SourceReader<'a>,
}

impl<'a> CardCursors<'a> {
    pub(super) fn new(index: &'a PostingIndex<'_>) -> Self {
        Self {
            items: index.create_item_reader(),
            sources: index.create_source_reader(),
        }
    }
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
        let confirmed = reader.to_confirmed();
        self.match_balances(&mut card, &confirmed)?;
        let request = select_postings(context, self.encode_keys(), reader.length());
        let tail = request.replay_suffix(
            confirmed.length(),
            &confirmed,
            card.row_histories.as_deref(),
        )?;
        card.add_postings(&mut CardCursors::new(&tail), &request.keys.start, reader)?;
        Ok(card.into_page())
    }
}

impl CardSearch {
    /// Reads the confirmed positions below `end`.
    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<PartialCard, ViewError> {
        select_postings(context, self.encode_keys(), end)
            .read_index(|index| self.read_postings(index, None, context.reader))
    }

    /// Like [`Self::search_confirmed`], if the device keeps an index of the site.
    pub(super) fn search_site_index(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Option<Result<PartialCard, ViewError>> {
        let site_index = Some(SiteIndex::new(&self.site, context)).filter(SiteIndex::is_stored)?;
        Some(
            site_index.read_index(self.encode_keys(), end, |index, start_ms| {
                self.read_postings(index, start_ms, context.reader)
            }),
        )
    }

    /// Before `start_ms`, `index` has only carried balances.
    fn read_postings(
        &self,
        index: &PostingIndex<'_>,
        start_ms: Option<i64>,
        reader: &ViewReader,
    ) -> Result<PartialCard, ViewError> {
        let first_index =
            start_ms.map_or(0, |start_ms| (start_ms as u64 / DAY_MS) << LINE_INDEX_BITS);
        if self.skipped_count != 0 && (self.skipped_count ^ first_index) >> LINE_INDEX_BITS != 0 {
            return Err(ViewError::Pruned(format!(
                "the card with the cursor {}",
                self.skipped_count
            )));
        }
        let (keys, mut cursors) = (self.encode_keys(), CardCursors::new(index));
        let mut card = PartialCard {
            page: CardPage::new(first_index, self.skipped_count, self.limit),
            has_carried_balances: start_ms.is_some(),
            row_histories: Some(index.export_row_histories(&keys, needs_all_counts(reader))?),
            ..PartialCard::default()
        };
        if let Some(start_ms) = start_ms {
            let mut has_carried_balance = false;
            cursors.items.visit_postings(&keys.start, |_, posting| {
                has_carried_balance |= posting.type_tag == CARRIED_BALANCE_TAG;
                Ok(())
            })?;
            // The line shows that earlier ones may be missing. An empty card makes the caller try the clean name.
            if !has_carried_balance && clean_name(&self.item) == self.item {
                card.page
                    .push_line("", 0, || build_carried_line(0, start_ms - 1000));
            }
        }
        card.add_postings(&mut cursors, &keys.start, reader)?;
        if !needs_all_counts(reader) {
            for counts in card.counts.values_mut() {
                counts.drain(..counts.len().saturating_sub(MAX_RECENT_COUNTS));
            }
        }
        Ok(card)
    }

    /// Reads the card from an index that has every entry of `reader`.
    pub(super) fn read_whole_view(
        &self,
        cursors: &mut CardCursors<'_>,
        reader: &ViewReader,
    ) -> Result<Page<CardLine>, ViewError> {
        let mut card = PartialCard {
            page: CardPage::new(0, self.skipped_count, self.limit),
            ..PartialCard::default()
        };
        card.add_postings(cursors, &self.encode_keys().start, reader)?;
        self.match_balances(&mut card, reader)?;
        Ok(card.into_page())
    }

    fn encode_keys(&self) -> Range<Vec<u8>> {
        encode_key_range(&[&self.site, &self.item])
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

/// Whether the confirmed part of a search in `reader` keeps the time of every count, for the unconfirmed entries. A hub
/// answers a device from its confirmed view, so the size of that answer does not grow with the number of counts.
pub(super) fn needs_all_counts(reader: &ViewReader) -> bool {
    reader.confirmed_length() < reader.length()
}

/// Returns the balance of the stock row `value`.
#[inline]
pub(super) fn decode_balance(value: &[u8], has_earlier_rules: bool) -> Result<i64, ViewError> {
    Ok(match has_earlier_rules {
        true => kumo_ledger_frozen::formats::Balance::decode(value)?.quantity as i64,
        false => StockRow::decode(value)?.balance,
    })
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
        balances.insert(
            key.to_vec(),
            decode_balance(value, has_earlier_rules(rows))?,
        );
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(balances)
}

impl PartialCard {
    /// Ends the card with a line for each shortfall.
    fn into_page(mut self) -> Page<CardLine> {
        for (lot, balance) in self.page.balances().clone() {
            if balance < 0 {
                let CardLine {
                    position,
                    origin,
                    status,
                    ..
                } = self.shortfall_lines.remove(&lot).unwrap_or_default();
                let line = CardLine {
                    position,
                    origin,
                    status,
                    operation_type: "stock.shortfall".into(),
                    ..CardLine::default()
                };
                self.page.push_line(&lot, balance.saturating_neg(), || line);
            }
        }
        self.page.into()
    }

    fn add_postings(
        &mut self,
        cursors: &mut CardCursors<'_>,
        item_key: &[u8],
        reader: &ViewReader,
    ) -> Result<(), ViewError> {
        let (CardCursors { items, sources }, confirmed_length) =
            (cursors, reader.confirmed_length());
        items.visit_postings(item_key, |header, posting| {
            let mut failure = None;
            let mut build_line = || match sources.read_source(header) {
                Ok(source) => build_line(reader, &source, header, posting),
                Err(error) => {
                    failure = Some(error);
                    CardLine::default()
                }
            };
            if posting.type_tag == OMITTED_COUNTS_TAG {
                let time = header.timestamp.saturating_add(posting.time_offset);
                self.omitted_count_time = self.omitted_count_time.max(Some(time));
            } else if !posting.flags.contains(PostingFlags::NO_EFFECT) {
                self.add_posting(
                    header,
                    posting,
                    header.position < confirmed_length,
                    &mut build_line,
                )?;
            }
            failure.map_or(Ok(()), Err)
        })
    }

    fn add_posting(
        &mut self,
        header: &Header,
        posting: &Posting<'_>,
        is_confirmed: bool,
        build_line: &mut dyn FnMut() -> CardLine,
    ) -> Result<(), ViewError> {
        let (lot, time) = (
            String::from_utf8_lossy(posting.lot),
            header.timestamp + posting.time_offset,
        );
        if ![tag::STOCK_RECONCILE, CARRIED_COUNT_TAG].contains(&posting.type_tag) {
            self.page
                .push_line(&lot, posting.nominal_delta, &mut *build_line);
        }
        // The line of a carried count is that of its carried balance.
        if posting.is_amendable_count() {
            let counts = self.counts.entry(lot.to_string()).or_default();
            counts.push((time, self.page.get_last_index()));
        }
        if posting.variance() != 0 {
            let count = self
                .counts
                .get(&*lot)
                .and_then(|counts| posting.find_count(time, counts, |&(time, _)| time));
            let count_time = count.map(|&(count_time, _)| count_time);
            posting.check_count_is_known(time, count_time, self.omitted_count_time)?;
            match count {
                Some(&(_, line_index)) => {
                    self.page
                        .amend_line(&lot, line_index, posting.variance(), is_confirmed)
                }
                None => {
                    _ = self.page.push_line(&lot, posting.variance(), || CardLine {
                        operation_type: "stock.adjust".into(),
                        other_site: None,
                        ..build_line()
                    })
                }
            }
        }
        if self
            .page
            .balances()
            .get(&*lot)
            .is_none_or(|balance| *balance > 0)
        {
            self.shortfall_lines.remove(&*lot);
        } else if !self.shortfall_lines.contains_key(&*lot) {
            self.shortfall_lines.insert(lot.into_owned(), build_line());
        }
        Ok(())
    }
}
