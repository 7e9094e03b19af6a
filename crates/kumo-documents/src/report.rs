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

use crate::forecast::projection::{IssueRate, NO_EXPIRY, Projection, SECONDS_PER_DAY};
use crate::forecast::{Supply, sum_quantities};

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

/// Returns the time from `now` until the end of the expiry date of `row`, or `i64::MAX` without one.
pub(crate) fn compute_remaining_seconds(row: &query::StockItem, now: Timestamp) -> i64 {
    (row.expires_on.as_ref())
        .and_then(|date| format!("{date}T00:00:00Z").parse::<Timestamp>().ok())
        .map_or(NO_EXPIRY, |start| {
            start.as_second() + SECONDS_PER_DAY - now.as_second()
        })
}

/// Returns by item the lots at `site` that are usable at the time `now`, in the order of their expiry.
pub fn list_usable_lots(
    rows: &dyn Rows,
    site: &str,
    now: Timestamp,
) -> Result<BTreeMap<String, Vec<Supply>>, query::QueryError> {
    let mut stock =
        crate::collect_items(|request| query::list_stock(rows, Some(site), None, request))?;
    query::StockPolicies::new(rows)?.add_all_fields(&mut stock)?;
    let mut lots = BTreeMap::<_, Vec<_>>::new();
    for row in stock {
        let remaining_seconds = compute_remaining_seconds(&row, now);
        if !row.held && remaining_seconds > 0 {
            lots.entry(row.item).or_default().push(Supply {
                expiry_seconds: remaining_seconds,
                arrival_seconds: 0,
                quantity: row.quantity,
                origin: (),
            });
        }
    }
    (lots.values_mut()).for_each(|lots| lots.sort_by_key(|lot| lot.expiry_seconds));
    Ok(lots)
}

/// Completes the `totals` of a period whose `elapsed` part is given.
pub fn build_line(
    rows: &dyn Rows,
    totals: PeriodItem,
    lots: &[Supply],
    elapsed: &Range<Timestamp>,
) -> Result<ReportLine, ViewError> {
    let rate = IssueRate::measure((&totals).into(), elapsed);
    let (name, unit) = query::get_item(rows, &totals.item)?
        .map(|item| (item.name, item.unit))
        .unwrap_or_default();
    Ok(ReportLine {
        totals,
        name,
        unit,
        usable: sum_quantities(lots),
        days_of_cover: Projection::new(lots, rate).get_days_of_cover(),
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
