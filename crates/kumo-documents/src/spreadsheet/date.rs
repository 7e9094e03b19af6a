//! Dates as spreadsheets and packages show them.

use anyhow::{Result, ensure};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Row;

/// A year with two digits is in this century.
const CENTURY: i16 = 2000;
const BUDDHIST_YEARS: std::ops::Range<i16> = 2543..2643;

/// The order of day, month and year in a date.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DateOrder {
    /// 31/01/2027
    Dmy,
    /// 01/31/2027
    Mdy,
    /// 27/01/31
    Ymd,
}

/// Returns the date in `column` of each row. Without `order`, it is the one that all rows fit.
pub fn parse_dates(
    rows: &[Row],
    column: &str,
    order: Option<DateOrder>,
) -> Result<Vec<Option<Date>>> {
    let mut orders = order.map_or(
        vec![DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd],
        |order| vec![order],
    );
    // Without the option, a month's name follows its day.
    let starts_with_year = order == Some(DateOrder::Ymd);
    let parse_date = |text, order| parse_date(text, order, starts_with_year);
    let cells = || rows.iter().map(|row| (row.number, row.get_cell(column)));
    for (number, text) in
        cells().filter(|(_, text)| !["", "-", "n/a"].contains(&&*text.to_lowercase()))
    {
        orders.retain(|&order| parse_date(text, order).is_some());
        ensure!(
            !orders.is_empty(),
            "row {number}: {column} {text:?} is no date, or has another order than the dates above it; write it as YYYY-MM-DD"
        );
    }
    let read_cell = |(number, text)| {
        let date = parse_date(text, orders[0]);
        ensure!(
            orders[1..]
                .iter()
                .all(|&order| parse_date(text, order) == date),
            "row {number}: {column} {text:?} is ambiguous; write it as YYYY-MM-DD, or pass --date-order"
        );
        ensure!(
            date.is_none_or(|date| !BUDDHIST_YEARS.contains(&date.year())),
            "row {number}: {column} {text:?} seems to have a year of the Buddhist era; write the Gregorian one, which is 543 less"
        );
        Ok(date)
    };
    cells().map(read_cell).collect()
}

/// A month without a day means its last day, as on a package of medicine.
fn parse_date(text: &str, order: DateOrder, starts_with_year: bool) -> Option<Date> {
    let text = match text.split_once(':') {
        Some((date_and_hour, _)) => date_and_hour.rsplit_once([' ', 'T'])?.0,
        None => text,
    };
    let parts = Vec::from_iter(
        text.split([' ', '/', '-', '.', ','])
            .filter(|part| !part.is_empty()),
    );
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let (year, month, day) = match (&parts[..], order) {
        (&[year, month, day], _) if year.len() == 4 && !is_name(year) => (year, month, Some(day)),
        (&[year, month, day], _) if starts_with_year && is_name(month) && day.len() <= 2 => {
            (year, month, Some(day))
        }
        (&[day, month, year], _) if is_name(month) => (year, month, Some(day)),
        (&[month, day, year], _) if is_name(month) => (year, month, Some(day)),
        (&[day, month, year], DateOrder::Dmy)
        | (&[month, day, year], DateOrder::Mdy)
        | (&[year, month, day], DateOrder::Ymd) => (year, month, Some(day)),
        (&[year, month], _) if year.len() == 4 && !is_name(year) => (year, month, None),
        (&[month, year], _) if year.len() == 4 || (is_name(month) && text.contains('-')) => {
            (year, month, None)
        }
        (&[digits], _) if digits.len() == 8 && digits.starts_with("20") => {
            return digits.parse().ok();
        }
        _ => return None,
    };
    let year = match year.len() {
        2 => CENTURY + year.parse::<i16>().ok()?,
        _ => year.parse().ok().filter(|&year| year >= 1970)?,
    };
    let parse_name = |format| jiff::fmt::strtime::parse(format, month).ok()?.month();
    let month = month
        .parse()
        .ok()
        .or_else(|| ["%b", "%B"].into_iter().find_map(parse_name))?;
    match day {
        Some(day) => Date::new(year, month, day.parse().ok()?).ok(),
        None => Date::new(year, month, 1).ok().map(Date::last_of_month),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spreadsheet::{FileOptions, Schema, read_rows};

    fn parse_first_date(cells: &[&str], order: Option<DateOrder>) -> String {
        let schema = Schema {
            required: &["date"],
            optional: &[],
        };
        let file = format!("date\n\"{}\"", cells.join("\"\n\""));
        let sheet = read_rows(file.as_bytes(), &schema, &FileOptions::default()).unwrap();
        parse_dates(&sheet.rows, "date", order).map_or_else(
            |error| error.to_string(),
            |dates| dates[0].unwrap().to_string(),
        )
    }

    #[test]
    fn unambiguous_dates_are_read() {
        for text in [
            "2027-07-31",
            "2027/7/31",
            "31.07.2027",
            "07/31/2027",
            "31-Jul-27",
            "July 31, 2027",
            "20270731",
            "2027-07-31T00:00:00Z",
            "7/31/2027 0:00",
            "2027-07",
            "07/2027",
            "Jul-27",
            "July 2027",
        ] {
            assert_eq!(parse_first_date(&[text], None), "2027-07-31", "{text}");
        }
    }

    #[test]
    fn the_order_comes_from_other_rows_or_the_option() {
        assert_eq!(
            parse_first_date(&["01/02/2027", "01/31/2027"], None),
            "2027-01-02"
        );
        assert_eq!(
            parse_first_date(&["01/02/2027"], Some(DateOrder::Dmy)),
            "2027-02-01"
        );
        assert_eq!(
            parse_first_date(&["27-JUL-31"], Some(DateOrder::Ymd)),
            "2027-07-31"
        );
        for (cells, expected) in [
            (&["01/02/2027"][..], "is ambiguous"),
            (&["28/02/27"], "is ambiguous"),
            (&["31/01/2027", "01/31/2027"], "row 3"),
            (&["2027-02-30"], "is no date"),
            (&["27-Jan"], "is no date"),
            (&["46418"], "is no date"),
        ] {
            assert!(
                parse_first_date(cells, None).contains(expected),
                "{cells:?}"
            );
        }
    }
}
