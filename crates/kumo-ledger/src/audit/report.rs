//! Sums the changes of each item at each site between two times.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kumo_ledger_frozen::audit::Movement;
use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::card::read_balances;
use super::card_index::{CardEntry, CardIndex, list_segments};
use super::earlier_card::{EarlierReplay, MovementSink, find_raise_position};
use super::page::MAX_PAGE_LIMIT;
use super::postings::{
    Change, CountMark, PostingReplay, ReplayHistory, RowMap, encode_key_range, visit_stock_keys,
};
use super::service::{Query, decode_answer, encode_message};
use crate::has_earlier_rules;
use crate::operation::{Action, DecisionKind, Operation, decode_operations};
use crate::query::{Page, PageRequest, QueryError, convert_text};
use crate::rows::{Table, TransitRow, decode_key};

/// One item at one site. `closing` is `opening + received - issued - lost + adjusted`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeriodItem {
    /// The site.
    pub site: String,
    /// The item, with all its lots.
    pub item: String,
    /// The balance at the start. It is negative during a shortfall.
    pub opening: i64,
    /// Receipts, moves to the site and returns. A shipment counts with what was expected.
    pub received: i64,
    /// Issues, moves from the site and dispatches.
    pub issued: i64,
    /// What shipments to the site lost in transit.
    pub lost: i64,
    /// Adjustments, and the variances of counts.
    pub adjusted: i64,
    /// The balance at the end.
    pub closing: i64,
    /// The part of `adjusted` that no entry explains. It shows a defect of the hub or its data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unexplained: Option<i64>,
}

/// Lists by site and item what changed between two times.
///
/// A movement has the time of its line on the stock card. A reversal cancels its movement at that movement's time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeriodSearch {
    site: Option<String>,
    times_ms: Range<i64>,
    /// The stock keys that the page may cover.
    keys: Range<Vec<u8>>,
    limit: usize,
}

/// A report up to some position.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PartialReport {
    /// Its `keys` end earlier once the report has more than `limit` items.
    search: PeriodSearch,
    /// By the start of their stock keys, in hexadecimal.
    totals: BTreeMap<String, Totals>,
    history: ReplayHistory,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Totals {
    times_ms: Range<i64>,
    figures: PeriodItem,
    /// Includes the changes after the period.
    balance: i64,
}

impl PeriodSearch {
    /// `times_ms` are milliseconds since 1970. `site` is spelled as in the view.
    pub fn new(
        site: Option<String>,
        times_ms: Range<i64>,
        request: PageRequest<'_>,
    ) -> Result<Self, QueryError> {
        let mut keys = encode_key_range(site.as_deref().as_slice());
        if let Some(cursor) = request.after {
            let start = hex::decode(cursor)
                .ok()
                .filter(|key| key.starts_with(&[Table::Stock as u8]));
            keys.start = start
                .ok_or_else(|| QueryError::InvalidCursor(cursor.into()))?
                .max(keys.start);
        }
        Ok(Self {
            site,
            times_ms,
            keys,
            limit: request.limit,
        })
    }

    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<PartialReport, ViewError> {
        let (reader, mut report) = (
            context.reader,
            PartialReport {
                search: self.clone(),
                ..PartialReport::default()
            },
        );
        let raise_position = find_raise_position(reader, end)?;
        let rows = report.replay_earlier_entries(0..raise_position, None, context)?;
        let replay = PostingReplay::new(
            reader,
            report.search.keys.clone(),
            None,
            rows,
            ReplayHistory::default(),
        );
        report.replay_postings(replay, raise_position..end, context)?;
        Ok(report)
    }
}

impl HistorySearch for PeriodSearch {
    type Output = Page<PeriodItem>;

    fn build_query(&mut self, _: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(Some(encode_message(&Query::Period(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Self::Output, ViewError> {
        let (mut report, reader) = (decode_answer::<PartialReport>(answer)?, context.reader);
        let (confirmed, tail) = (
            reader.to_confirmed(),
            reader.confirmed_length()..reader.length(),
        );
        report.match_balances(&confirmed)?;
        if has_earlier_rules(reader) {
            report.replay_earlier_entries(tail, Some(&confirmed), context)?;
        } else {
            let (keys, history) = (
                report.search.keys.clone(),
                std::mem::take(&mut report.history),
            );
            report.replay_postings(
                PostingReplay::new(reader, keys, Some(&confirmed), RowMap::new(), history),
                tail,
                context,
            )?;
        }
        let has_figure = |item: &PeriodItem| {
            [
                item.opening,
                item.received,
                item.issued,
                item.lost,
                item.adjusted,
            ] != [0; 5]
                || item.unexplained.is_some()
        };
        Ok(Page {
            items: report
                .totals
                .into_values()
                .map(|totals| totals.figures)
                .filter(has_figure)
                .collect(),
            next: (report.search.keys.end != self.keys.end)
                .then(|| hex::encode(report.search.keys.end)),
        })
    }
}

impl PartialReport {
    /// Returns the totals of `item` at `site`, unless those belong to another page.
    fn find_totals(&mut self, site: &str, item: &str) -> Option<&mut Totals> {
        let key = hex::encode(
            Some(encode_key_range(&[site, item]).start)
                .filter(|key| self.search.keys.contains(key))?,
        );
        self.totals.entry(key.clone()).or_insert_with(|| Totals {
            times_ms: self.search.times_ms.clone(),
            figures: PeriodItem {
                site: site.to_owned(),
                item: item.to_owned(),
                ..PeriodItem::default()
            },
            balance: 0,
        });
        if self.totals.len() > self.search.limit.clamp(1, MAX_PAGE_LIMIT) {
            self.search.keys.end = hex::decode(self.totals.pop_last()?.0).ok()?;
        }
        self.totals.get_mut(&key)
    }

    fn replay_postings(
        &mut self,
        mut replay: PostingReplay<'_>,
        positions: Range<u64>,
        context: SearchContext<'_>,
    ) -> Result<(), ViewError> {
        let index = CardIndex::new(context.data_directory);
        for positions in list_segments(positions).take_while(|_| !context.is_cancelled()) {
            let sites = self.search.site.clone().map(|site| vec![site.into_bytes()]);
            index.visit_entries(context.reader, positions, sites, |entry| {
                replay.keys.end.clone_from(&self.search.keys.end);
                // The lines of one operation that share a row have one loss.
                let mut visited_rows = BTreeSet::new();
                replay.replay_entry(entry, |change, history| {
                    let row = (
                        change.effect.operation_index,
                        change.effect.target_index,
                        change.effect.key.clone(),
                    );
                    self.add_change(change, history, visited_rows.insert(row))
                })
            })?;
        }
        self.history = replay.into_history()?;
        Ok(())
    }

    fn add_change(
        &mut self,
        change: &Change<'_>,
        history: &mut ReplayHistory,
        includes_loss: bool,
    ) -> Result<(), ViewError> {
        let Change {
            effect,
            operation,
            time_ms,
            ..
        } = *change;
        let [site, item, _] = decode_key(&effect.key)?;
        let Some(totals) = self.find_totals(&site, &item) else {
            return Ok(());
        };
        let (included_ms, variance) = match operation.action {
            Action::Reconcile { .. } => (i64::MAX, effect.applied_delta),
            _ => {
                let is_reversal = change
                    .decision
                    .as_ref()
                    .is_some_and(|decision| decision.kind != DecisionKind::Correct);
                let loss = if includes_loss {
                    sum_loss(operation, &effect.key)
                } else {
                    0
                };
                let sign = if is_reversal { -1 } else { 1 };
                let column = Column::select(
                    operation.type_name(),
                    sign * effect.nominal_delta,
                    sign * loss,
                );
                totals.add_change(time_ms, column, effect.nominal_delta);
                (time_ms, effect.applied_delta - effect.nominal_delta)
            }
        };
        if let Action::Count(_) = operation.action {
            history.add_count(
                &effect.key,
                CountMark {
                    time_ms,
                    line_index: 0,
                },
            );
        }
        if variance != 0 {
            let count = history.find_count(&effect.key, included_ms);
            totals.add_change(
                count.map_or(time_ms, |count| count.time_ms),
                Column::Adjusted,
                variance,
            );
        }
        Ok(())
    }

    /// Replays each item that the entries at `positions` name. Returns the rows for the postings that follow.
    fn replay_earlier_entries(
        &mut self,
        positions: Range<u64>,
        initial_rows: Option<&ViewReader>,
        context: SearchContext<'_>,
    ) -> Result<RowMap, ViewError> {
        let (index, reader, mut names) = (
            CardIndex::new(context.data_directory),
            context.reader,
            BTreeSet::new(),
        );
        for positions in list_segments(positions.clone()).take_while(|_| !context.is_cancelled()) {
            index.visit_entries(reader, positions, None, |entry| {
                visit_stock_keys(entry.operation, &mut |key| {
                    let [site, item] = [key.site, key.item].map(convert_text);
                    names.extend(
                        self.find_totals(&site, &item)
                            .is_some()
                            .then_some((site, item)),
                    );
                });
                Ok(())
            })?;
        }
        let mut rows = RowMap::new();
        for (site, item) in &names {
            let Some(totals) = self.find_totals(site, item) else {
                continue;
            };
            let replay = EarlierReplay {
                initial_rows,
                ..EarlierReplay::new(site, item, positions.clone(), context)
            };
            let earlier_rows;
            (*totals, earlier_rows) = replay.replay_into(totals)?;
            if !has_earlier_rules(reader) {
                merge_rows(
                    &mut rows,
                    replay.migrate_rows(earlier_rows, |entry, movement| {
                        totals.add_movement(reader, entry, movement)
                    })?,
                )?;
            }
        }
        Ok(rows)
    }

    /// Makes the totals end at the balances of `rows`, as a stock card does.
    fn match_balances(&mut self, rows: &ViewReader) -> Result<(), ViewError> {
        let names = self
            .totals
            .values()
            .map(|totals| (totals.figures.site.clone(), totals.figures.item.clone()));
        let mut expected = BTreeMap::from_iter(names.map(|names| (names, 0_i64)));
        for (key, balance) in read_balances(rows, &self.search.keys)? {
            let [site, item, _] = decode_key(&key)?;
            let sum = expected.entry((site, item)).or_default();
            *sum = sum.saturating_add(balance);
        }
        for ((site, item), balance) in expected {
            if let Some(totals) = self
                .find_totals(&site, &item)
                .filter(|totals| totals.balance != balance)
            {
                let difference = balance.saturating_sub(totals.balance);
                totals.figures.unexplained = Some(difference);
                totals.add_change(totals.times_ms.start, Column::Adjusted, difference);
            }
        }
        Ok(())
    }
}

/// Adds the rows of one item's replay. Each replay has only its own lines of a transit row.
fn merge_rows(rows: &mut RowMap, added_rows: RowMap) -> Result<(), ViewError> {
    for (key, mut value) in added_rows {
        if key[0] == Table::Transit as u8
            && let (Some(Some(old_value)), Some(added_value)) = (rows.get(&key), &value)
        {
            let mut row = TransitRow::decode(old_value)?;
            row.lines.extend(TransitRow::decode(added_value)?.lines);
            row.lines.sort_by_key(|line| line.names());
            row.lines.dedup_by_key(|line| line.names());
            value = Some(row.encode().to_vec());
        }
        rows.insert(key, value);
    }
    Ok(())
}

/// Returns what `operation` adds to the losses of the stock row `key`.
fn sum_loss(operation: &Operation<'_>, key: &[u8]) -> i64 {
    let Action::Move(movement) = &operation.action else {
        return 0;
    };
    let losses = movement
        .loss_postings()
        .filter(|(stock, _)| Table::Stock.encode_key(&stock.names()) == key);
    losses.map(|(_, loss)| loss).sum()
}

enum Column {
    Received { loss: i64 },
    Issued,
    Adjusted,
}

impl Column {
    /// `direction` is negative for an outflow, and for its reversal.
    fn select(operation_type: &str, direction: i64, loss: i64) -> Self {
        match operation_type {
            "stock.count" | "stock.adjust" => Self::Adjusted,
            _ if direction < 0 => Self::Issued,
            _ => Self::Received { loss },
        }
    }
}

impl Totals {
    fn add_change(&mut self, time_ms: i64, column: Column, change: i64) {
        let add = |figure: &mut i64, delta: i64| *figure = figure.saturating_add(delta);
        let figures = &mut self.figures;
        add(&mut self.balance, change);

        if time_ms >= self.times_ms.end {
            return;
        }
        add(&mut figures.closing, change);
        match column {
            _ if time_ms < self.times_ms.start => add(&mut figures.opening, change),
            Column::Adjusted => add(&mut figures.adjusted, change),
            Column::Issued => add(&mut figures.issued, -change),
            Column::Received { loss } => {
                add(&mut figures.received, change.saturating_add(loss));
                add(&mut figures.lost, loss);
            }
        }
    }
}

impl MovementSink for Totals {
    fn is_full(&self) -> bool {
        false
    }

    fn add_movement(&mut self, _: &ViewReader, entry: &CardEntry<'_>, movement: &Movement) {
        let key = Table::Stock.encode_key(
            &[&self.figures.site, &self.figures.item, &movement.lot].map(String::as_bytes),
        );
        let operations = decode_operations(entry.operation).unwrap_or_default();
        let loss = operations
            .get(movement.operation_index)
            .map_or(0, |operation| sum_loss(operation, &key));
        self.add_change(
            entry.timestamp_ms,
            Column::select(movement.operation_type, movement.change, loss),
            movement.change,
        );
    }
}
