//! A site's report for a period: its totals with days of cover, and their chart.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use jiff::Timestamp;
use kumo_ledger::audit::PeriodItem;
use kumo_ledger::query;
use kumo_view::{Rows, ViewError};
use plotters::prelude::*;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The columns of a report as a table or a CSV file.
pub const REPORT_COLUMNS: &[&str] = &[
    "site",
    "item",
    "name",
    "unit",
    "opening",
    "imported",
    "received",
    "issued",
    "lost",
    "disposed",
    "adjusted",
    "closing",
    "usable",
    "days_of_cover",
];
pub(crate) const SECONDS_PER_DAY: i64 = 86_400;
const MAX_BAR_COUNT: usize = 12;
const MAX_LABEL_LENGTH: usize = 32;
/// A bar with less cover is red.
const LOW_COVER_DAYS: u64 = 7;

/// One item in a site's report.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ReportLine {
    /// The balances and the changes between them.
    #[serde(flatten)]
    pub totals: PeriodItem,
    /// The item's name in the catalogue.
    pub name: Option<String>,
    /// Its unit in the catalogue.
    pub unit: Option<String>,
    /// The present stock of the lots that are neither expired nor held.
    pub usable: u64,
    /// The whole days that `usable` lasts at the rate of `issued` since the item was first in stock in the period. No lot lasts beyond its expiry date. It is null if nothing was issued.
    pub days_of_cover: Option<u64>,
}

/// A lot that is neither held nor expired.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UsableLot {
    /// The time until the end of its expiry date, or `i64::MAX` without one.
    remaining_seconds: i64,
    quantity: u64,
}

/// Returns the time from `now` until the end of the expiry date of `row`, or `i64::MAX` without one.
pub(crate) fn compute_remaining_seconds(row: &query::StockItem, now: Timestamp) -> i64 {
    (row.expires_on.as_ref())
        .and_then(|date| format!("{date}T00:00:00Z").parse::<Timestamp>().ok())
        .map_or(i64::MAX, |start| {
            start.as_second() + SECONDS_PER_DAY - now.as_second()
        })
}

/// Returns by item the lots at `site` that are usable at the time `now`, in the order of their expiry.
pub fn list_usable_lots(
    rows: &dyn Rows,
    site: &str,
    now: Timestamp,
) -> Result<BTreeMap<String, Vec<UsableLot>>, query::QueryError> {
    let mut stock =
        crate::collect_items(|request| query::list_stock(rows, Some(site), None, request))?;
    query::StockPolicies::new(rows)?.add_all_fields(&mut stock)?;
    let mut lots = BTreeMap::<_, Vec<_>>::new();
    for row in stock {
        let remaining_seconds = compute_remaining_seconds(&row, now);
        if !row.held && remaining_seconds > 0 {
            lots.entry(row.item).or_default().push(UsableLot {
                remaining_seconds,
                quantity: row.quantity,
            });
        }
    }
    lots.values_mut().for_each(|lots| lots.sort());
    Ok(lots)
}

/// Returns the seconds that `lots` last if `issued_quantity` leaves in each `period_seconds`, the first to expire first.
/// They are multiplied by `issued_quantity`, which keeps them exact.
fn compute_scaled_cover(lots: &[UsableLot], issued_quantity: i64, period_seconds: i64) -> i128 {
    lots.iter().fold(0, |start: i128, lot| {
        let end = start.saturating_add(i128::from(lot.quantity) * i128::from(period_seconds));
        end.min(start.max(i128::from(lot.remaining_seconds) * i128::from(issued_quantity)))
    })
}

/// The same in whole days.
fn compute_days_of_cover(lots: &[UsableLot], issued_quantity: i64, period_seconds: i64) -> u64 {
    let seconds =
        compute_scaled_cover(lots, issued_quantity, period_seconds) / i128::from(issued_quantity);
    (seconds / i128::from(SECONDS_PER_DAY)).min(kumo_ledger::MAX_QUANTITY.into()) as u64
}

/// The quantity that is issued in that time.
pub(crate) fn sum_issuable_quantity(
    lots: &[UsableLot],
    issued_quantity: i64,
    period_seconds: i64,
) -> u64 {
    let quantity =
        compute_scaled_cover(lots, issued_quantity, period_seconds) / i128::from(period_seconds);
    quantity.min(kumo_ledger::MAX_QUANTITY.into()) as u64
}

/// Returns the seconds in which the issues of `totals` took place, in a period whose `elapsed` part is given. For an item
/// without opening stock, that part starts at its first change. A part below one day counts as one.
pub(crate) fn measure_issue_seconds(totals: &PeriodItem, elapsed: &Range<Timestamp>) -> i64 {
    let start = (totals.first_change_ms.filter(|_| totals.opening <= 0))
        .map_or(elapsed.start.as_second(), |time_ms| time_ms / 1000);
    (elapsed.end.as_second().saturating_sub(start)).max(SECONDS_PER_DAY)
}

/// Completes the `totals` of a period whose `elapsed` part is given.
pub fn build_line(
    rows: &dyn Rows,
    totals: PeriodItem,
    lots: &[UsableLot],
    elapsed: &Range<Timestamp>,
) -> Result<ReportLine, ViewError> {
    let seconds = measure_issue_seconds(&totals, elapsed);
    let days_of_cover =
        (totals.issued > 0).then(|| compute_days_of_cover(lots, totals.issued, seconds));
    let usable = (lots.iter()).fold(0, |sum: u64, lot| sum.saturating_add(lot.quantity));
    let (name, unit) = query::get_item(rows, &totals.item)?
        .map(|item| (item.name, item.unit))
        .unwrap_or_default();
    Ok(ReportLine {
        totals,
        name,
        unit,
        usable,
        days_of_cover,
    })
}

/// Returns an SVG bar chart of the items that run out first, if any was issued.
pub fn render_cover_chart(lines: &[ReportLine]) -> Result<Option<String>> {
    let mut bars = Vec::from_iter(lines.iter().filter_map(|line| {
        Some((
            line.days_of_cover?,
            line.name.as_ref().unwrap_or(&line.totals.item),
        ))
    }));
    bars.sort();
    bars.truncate(MAX_BAR_COUNT);
    // The axis starts at the bottom.
    bars.reverse();
    let Some(&(max_days, _)) = bars.first() else {
        return Ok(None);
    };
    let format_label = |value: &SegmentValue<usize>| match value {
        SegmentValue::CenterOf(index) => {
            bars.get(*index).map_or_else(String::new, |(days, name)| {
                let characters = name.chars().filter(|character| !character.is_control());
                format!(
                    "{}: {days}",
                    String::from_iter(characters.take(MAX_LABEL_LENGTH))
                )
            })
        }
        _ => String::new(),
    };
    let mut svg = String::new();
    {
        // A segmented range includes its end, and must not be empty.
        let last_index = (bars.len() - 1).max(1);
        let area = SVGBackend::with_string(&mut svg, (900, 86 + 26 * last_index as u32))
            .into_drawing_area();
        let mut chart = (ChartBuilder::on(&area)
            .margin_right(20)
            .x_label_area_size(50)
            .y_label_area_size(320))
        .build_cartesian_2d(
            0..max_days.max(LOW_COVER_DAYS),
            (0..last_index).into_segmented(),
        )?;
        (chart.configure_mesh().disable_y_mesh().max_light_lines(1))
            .label_style(("sans-serif", 18))
            .x_desc("Days of cover")
            .y_labels(MAX_BAR_COUNT + 1)
            .y_label_formatter(&format_label)
            .draw()?;
        let select_style = |_: &_, days: &u64| {
            if *days < LOW_COVER_DAYS {
                RGBColor(180, 35, 24)
            } else {
                RGBColor(11, 95, 165)
            }
            .filled()
        };
        chart.draw_series(
            Histogram::horizontal(&chart)
                .margin(3)
                .style_func(select_style)
                .data(bars.iter().map(|bar| bar.0).enumerate()),
        )?;
        area.present()?;
    }
    Ok(Some(svg))
}
