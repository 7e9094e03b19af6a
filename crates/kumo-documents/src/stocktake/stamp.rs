//! The stamp of a row on a stocktake sheet.

use kumo_ledger::rows::StockRow;
use xxhash_rust::xxh3::xxh3_64;

/// The state of a stock row when a sheet was made.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    pub quantity: u64,
    pub instance: u64,
    pub time_seconds: i64,
    /// The period, and the row's counts in it. Stamps of release 0.3.0 lack them.
    pub counts: Option<[u64; 2]>,
}

impl Stamp {
    /// The text starts with a letter, so that a spreadsheet keeps it. Its checksum binds it to the row's `names`.
    pub fn format(self, names: [&str; 3]) -> String {
        let mut text = format!(
            "s{:x}-{:x}-{:x}",
            self.quantity, self.instance, self.time_seconds
        );
        text.extend(
            self.counts
                .map(|[period, counts]| format!("-{period:x}-{counts:x}")),
        );
        format!(
            "{text}-{:x}",
            xxh3_64((names.join("\0") + &text).as_bytes()) as u32
        )
    }

    pub fn parse(text: &str, names: [&str; 3]) -> Option<Self> {
        let mut numbers = text
            .strip_prefix('s')?
            .split('-')
            .map(|digits| u64::from_str_radix(digits, 16).ok());
        let stamp = Self {
            quantity: numbers.next()??,
            instance: numbers.next()??,
            time_seconds: u32::try_from(numbers.next()??).ok()?.into(),
            counts: numbers
                .next()
                .flatten()
                .zip(numbers.next().flatten())
                .map(Into::into),
        };
        (stamp.format(names) == text).then_some(stamp)
    }

    /// Whether `row` has a count that the sheet's row lacked. Times decide only if the counters cannot.
    pub fn precedes_count(self, row: &StockRow) -> bool {
        !row.has_instance(self.instance)
            && match self
                .counts
                .filter(|[period, _]| *period as i64 >= row.period - 1)
            {
                Some([period, counts]) => row.count_since(row.counts, period as i64) > counts,
                None => self.precedes_count_time(row),
            }
    }

    pub fn precedes_count_time(self, row: &StockRow) -> bool {
        row.counted_at()
            .is_some_and(|time| time as i64 >= self.time_seconds)
    }
}
