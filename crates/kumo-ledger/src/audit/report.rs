//! Sums the changes of each item at each site between two times.

use std::collections::BTreeMap;
use std::ops::Range;

use kumo_view::{HistorySearch, SearchContext, ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::card::{needs_all_counts, read_balances};
use super::page::MAX_PAGE_LIMIT;
use super::service::{Query, decode_answer, encode_message, select_postings};
use crate::postings::{PostingIndex, SiteIndex, Totals, encode_key_range, get_item_key};
use crate::query::{Page, PageRequest, QueryError};
use crate::rows::{Table, decode_key};

/// A page has fewer items than its limit if the histories of their rows exceed this size.
const MAX_ROW_HISTORY_BYTES: usize = 4 << 20;

/// One item at one site. `closing` is `opening + imported + received - issued - lost - disposed + adjusted`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeriodItem {
    /// The site.
    pub site: String,
    /// The item, with all its lots.
    pub item: String,
    /// The balance at the start. It is negative during a shortfall.
    pub opening: i64,
    /// Imports of opening stock.
    pub imported: i64,
    /// Receipts, moves to the site and returns. A shipment counts with what was expected.
    pub received: i64,
    /// Issues, moves from the site and dispatches.
    pub issued: i64,
    /// What shipments to the site lost in transit.
    pub lost: i64,
    /// Negative adjustments with the reason `expired` or `damaged`.
    pub disposed: i64,
    /// Other adjustments, and the variances of counts.
    pub adjusted: i64,
    /// The balance at the end.
    pub closing: i64,
    /// The part of `adjusted` that no entry explains. It shows a defect of the hub or its data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unexplained: Option<i64>,
    /// The time of the period's first change, in milliseconds since 1970, if it is known.
    #[serde(skip)]
    pub first_change_ms: Option<i64>,
}

/// The fields of a [`PeriodItem`] that give its rate of issues.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct IssueTotals {
    pub opening: i64,
    pub issued: i64,
    pub first_change_ms: Option<i64>,
}

impl From<&PeriodItem> for IssueTotals {
    fn from(item: &PeriodItem) -> Self {
        Self {
            opening: item.opening,
            issued: item.issued,
            first_change_ms: item.first_change_ms,
        }
    }
}

/// Lists by site and item what changed between two times.
///
/// A movement has the time of its line on the stock card. A reversal cancels its movement at that movement's time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeriodSearch {
    pub(super) site: Option<String>,
    times_ms: Range<i64>,
    /// The stock keys that the page may cover.
    keys: Range<Vec<u8>>,
    limit: usize,
    /// Whether unconfirmed entries follow the answer.
    has_tail: bool,
}

/// A report up to some position.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PartialReport {
    /// Its `keys` end earlier once the report has more than `limit` items.
    search: PeriodSearch,
    /// By item key. JSON has only string keys, so an answer has them in `sent_items`.
    #[serde(skip)]
    items: BTreeMap<Vec<u8>, ItemTotals>,
    sent_items: Vec<(Vec<u8>, ItemTotals)>,
    row_histories: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ItemTotals {
    opening: i64,
    period: Totals,
    /// Includes the changes after the period.
    balance: i64,
    unexplained: Option<i64>,
    /// The answer of a hub of release 0.3.0 lacks it.
    #[serde(default)]
    first_change_ms: Option<i64>,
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
            has_tail: false,
        })
    }

    pub(super) fn search_confirmed(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Result<PartialReport, ViewError> {
        select_postings(context, self.keys.clone(), end)
            .read_index(|index| self.read_postings(index, context.reader))
    }

    /// Like [`Self::search_confirmed`], if the device keeps an index of the site.
    pub(super) fn search_site_index(
        &self,
        end: u64,
        context: SearchContext<'_>,
    ) -> Option<Result<PartialReport, ViewError>> {
        let site = self.site.as_ref()?;
        let site_index = Some(SiteIndex::new(site, context)).filter(SiteIndex::is_stored)?;
        Some(
            site_index.read_index(self.keys.clone(), end, |index, start_ms| match start_ms {
                Some(start_ms) if self.times_ms.start < start_ms => {
                    Err(ViewError::Pruned(format!(
                        "the history of site {site:?} before {}",
                        super::card_page::format_time(start_ms)
                    )))
                }
                _ => self.read_postings(index, context.reader),
            }),
        )
    }

    fn read_postings(
        &self,
        index: &PostingIndex<'_>,
        reader: &ViewReader,
    ) -> Result<PartialReport, ViewError> {
        let mut report = PartialReport {
            search: self.clone(),
            ..PartialReport::default()
        };
        report.add_postings(index)?;
        report.row_histories = self
            .has_tail
            .then(|| index.export_row_histories(&report.search.keys, needs_all_counts(reader)))
            .transpose()?;
        let byte_count = report.row_histories.as_ref().map_or(0, String::len);
        if byte_count > MAX_ROW_HISTORY_BYTES && report.items.len() > 1 {
            let limit = report.items.len() / byte_count.div_ceil(MAX_ROW_HISTORY_BYTES);
            return Self {
                limit,
                ..self.clone()
            }
            .read_postings(index, reader);
        }
        report.sent_items.extend(std::mem::take(&mut report.items));
        Ok(report)
    }
}

impl HistorySearch for PeriodSearch {
    type Output = Page<PeriodItem>;

    fn build_query(&mut self, context: SearchContext<'_>) -> Result<Option<Vec<u8>>, ViewError> {
        self.has_tail = context.reader.confirmed_length() < context.reader.length();
        Ok(Some(encode_message(&Query::Period(self.clone()))))
    }

    fn build_output(
        self,
        answer: Option<&[u8]>,
        context: SearchContext<'_>,
    ) -> Result<Self::Output, ViewError> {
        let (mut report, confirmed) = (
            decode_answer::<PartialReport>(answer)?,
            context.reader.to_confirmed(),
        );
        report.items.extend(std::mem::take(&mut report.sent_items));
        report.match_balances(&confirmed)?;
        let request = select_postings(context, report.search.keys.clone(), context.reader.length());
        let tail = request.replay_suffix(
            confirmed.length(),
            &confirmed,
            report.row_histories.as_deref(),
        )?;
        report.add_postings(&tail)?;
        report.items.retain(|_, totals| {
            totals.opening != 0
                || totals.period != Totals::default()
                || totals.unexplained.is_some()
        });
        Ok(Page {
            items: report
                .items
                .iter()
                .map(|(key, totals)| totals.build_item(key))
                .collect::<Result<_, _>>()?,
            next: (report.search.keys.end != self.keys.end)
                .then(|| hex::encode(report.search.keys.end)),
        })
    }
}

impl PartialReport {
    /// Calls `update` with the totals of `item_key`. Returns false if those belong to a later page.
    fn update_item(&mut self, item_key: &[u8], update: impl FnOnce(&mut ItemTotals)) -> bool {
        if *item_key >= *self.search.keys.end {
            return false;
        }
        match self.items.get_mut(item_key) {
            Some(totals) => update(totals),
            None => update(self.items.entry(item_key.to_vec()).or_default()),
        }
        if self.items.len() > self.search.limit.clamp(1, MAX_PAGE_LIMIT)
            && let Some((key, _)) = self.items.pop_last()
        {
            self.search.keys.end = key;
        }
        true
    }

    fn add_postings(&mut self, index: &PostingIndex<'_>) -> Result<(), ViewError> {
        let times_ms = self.search.times_ms.clone();
        index.visit_totals(&times_ms, |item_key, parts| {
            self.update_item(item_key, |totals| totals.add_parts(&times_ms, parts))
        })
    }

    /// Makes the totals end at the balances of `rows`, as a stock card does.
    fn match_balances(&mut self, rows: &ViewReader) -> Result<(), ViewError> {
        let mut differences = BTreeMap::from_iter(
            self.items
                .iter()
                .map(|(key, totals)| (key.clone(), totals.balance.saturating_neg())),
        );
        for (key, balance) in read_balances(rows, &self.search.keys)? {
            let difference = differences.entry(get_item_key(&key).to_vec()).or_default();
            *difference = difference.saturating_add(balance);
        }
        for (item_key, difference) in differences
            .into_iter()
            .filter(|(_, difference)| *difference != 0)
        {
            self.update_item(&item_key, |totals| {
                totals.unexplained = Some(difference);
                totals.period.adjusted = totals.period.adjusted.saturating_add(difference);
            });
        }
        Ok(())
    }
}

impl ItemTotals {
    /// Adds `parts`, each with its time, to the totals of the period `times_ms`.
    #[inline]
    pub fn add_parts(&mut self, times_ms: &Range<i64>, parts: &[(i64, Totals)]) {
        for (time_ms, part) in parts {
            self.balance = self.balance.saturating_add(part.net_change());
            if *time_ms < times_ms.start {
                self.opening = self.opening.saturating_add(part.net_change());
            } else if *time_ms < times_ms.end {
                if self.first_change_ms.is_some() || self.period == Totals::default() {
                    let first_ms = self.first_change_ms.get_or_insert(*time_ms);
                    *first_ms = *time_ms.min(first_ms);
                }
                self.period.add_totals(part);
            }
        }
    }

    pub fn get_issue_totals(&self) -> IssueTotals {
        IssueTotals {
            opening: self.opening,
            issued: self.period.issued,
            first_change_ms: self.first_change_ms,
        }
    }

    fn build_item(&self, item_key: &[u8]) -> Result<PeriodItem, ViewError> {
        let (
            [site, item, _],
            Totals {
                imported,
                received,
                issued,
                lost,
                disposed,
                adjusted,
            },
        ) = (decode_key(item_key)?, self.period);
        Ok(PeriodItem {
            site,
            item,
            opening: self.opening,
            imported,
            received,
            issued,
            lost,
            disposed,
            adjusted,
            closing: self.opening.saturating_add(self.period.net_change()),
            unexplained: self.unexplained,
            first_change_ms: self.first_change_ms,
        })
    }
}
