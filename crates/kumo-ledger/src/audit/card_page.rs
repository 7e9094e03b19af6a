//! One page of a stock card, while history is replayed. Its cursor is a count of lines.
//!
//! A count has one line, whose change is its variance. An entry that reveals what the count had included changes
//! that line, and the balances after it, so that a card shows no loss followed by an equal find.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::page::MAX_PAGE_BYTES;
use super::service::encode_message;
use crate::query::Page;

/// Who recorded a movement, and when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LineOrigin {
    /// The entry's id.
    pub id: String,
    /// The movement's `occurred_at`, or else the writer's wall clock, in UTC.
    pub time: String,
    /// The writer's member name.
    pub writer: String,
}

/// One change of an item's stock at a site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CardLine {
    /// The position at which the change took effect.
    pub position: u64,
    /// For a corrected conflict, this is the conflict's entry.
    #[serde(flatten)]
    pub origin: LineOrigin,
    /// `confirmed` or `tentative`.
    pub status: String,
    /// The type of the operation. `stock.shortfall` raises a lot that ends below 0 to its listed quantity of 0.
    /// `stock.carried_forward` sums the lines up to its time, which an offline device lacks.
    #[serde(rename = "type")]
    pub operation_type: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The site that the stock came from or went to.
    pub other_site: Option<String>,
    /// The quantity added, or subtracted if it is negative. For a count, it is the variance.
    pub change: i64,
    /// The lot's balance afterwards.
    pub lot_balance: i64,
    /// The balance of all lots afterwards.
    pub balance: i64,
    /// The person at the device.
    pub operator: Option<String>,
    /// The operation's note, or else that of its batch.
    pub note: Option<String>,
    /// The figure of a count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted: Option<u64>,
    /// The movement's `reason`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The name of the shipment or handoff.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shipment: Option<String>,
    /// The id of the `conflict.correct` that recorded this movement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub corrected_by: Option<String>,
    /// The id of the entry whose movement this line undoes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reverses: Option<String>,
    /// The id of the entry whose line this one amends. `change` is the difference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub amends: Option<String>,
}

pub fn format_time(time_ms: i64) -> String {
    let time = jiff::Timestamp::from_millisecond(time_ms);
    time.map(|time| format!("{time:.0}")).unwrap_or_default()
}

pub fn format_status(is_confirmed: bool) -> String {
    if is_confirmed {
        "confirmed"
    } else {
        "tentative"
    }
    .to_owned()
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CardPage {
    /// The indexes of the page's lines in the card.
    indexes: std::ops::Range<u64>,
    lines: Vec<CardLine>,
    byte_count: usize,
    /// The index of the card's next line.
    line_count: u64,
    /// The balances that are not 0, by lot.
    balances: BTreeMap<String, i64>,
}

impl CardPage {
    /// The card's first line has `first_index`.
    pub fn new(first_index: u64, cursor: u64, limit: usize) -> Self {
        let start = cursor.max(first_index);
        Self {
            indexes: start..start.saturating_add(limit as u64),
            line_count: first_index,
            ..Self::default()
        }
    }

    /// Whether the card has a line after this page.
    pub fn is_full(&self) -> bool {
        self.line_count > self.indexes.end
    }

    /// Returns the index of the card's last line.
    pub fn get_last_index(&self) -> u64 {
        self.line_count.saturating_sub(1)
    }

    pub fn balances(&self) -> &BTreeMap<String, i64> {
        &self.balances
    }

    /// Appends a line to the card, and returns its index. `build_line` gives its other fields, if it is on the page.
    pub fn push_line(
        &mut self,
        lot: &str,
        change: i64,
        build_line: impl FnOnce() -> CardLine,
    ) -> u64 {
        let (index, lot_balance) = (self.line_count, self.add_to_balance(lot, change));
        self.line_count = index.saturating_add(1);
        if self.indexes.contains(&index) {
            let balance = self.balances.values().copied().fold(0, i64::saturating_add);
            let line = CardLine {
                lot: lot.to_owned(),
                change,
                lot_balance,
                balance,
                ..build_line()
            };
            self.byte_count = self.byte_count.saturating_add(encode_message(&line).len());
            self.lines.push(line);
            if self.byte_count > MAX_PAGE_BYTES {
                self.indexes.end = self.line_count;
            }
        }
        index
    }

    /// Adds `delta` to the change of the line of `lot` at `index`.
    pub fn amend_line(&mut self, lot: &str, index: u64, delta: i64, is_confirmed: bool) {
        self.add_to_balance(lot, delta);
        for (line_index, line) in self
            .indexes
            .clone()
            .zip(&mut self.lines)
            .filter(|(line_index, _)| *line_index >= index)
        {
            line.balance = line.balance.saturating_add(delta);
            if line.lot == lot {
                line.lot_balance = line.lot_balance.saturating_add(delta);
            }
            if line_index == index {
                line.change = line.change.saturating_add(delta);
                line.status = format_status(is_confirmed);
            }
        }
    }

    fn add_to_balance(&mut self, lot: &str, delta: i64) -> i64 {
        if let Some(balance) = self
            .balances
            .get_mut(lot)
            .filter(|balance| balance.saturating_add(delta) != 0)
        {
            *balance = balance.saturating_add(delta);
            return *balance;
        }
        let (lot, balance) = self
            .balances
            .remove_entry(lot)
            .unwrap_or_else(|| (lot.to_owned(), 0));
        let balance = balance.saturating_add(delta);
        self.balances
            .extend((balance != 0).then_some((lot, balance)));
        balance
    }
}

impl From<CardPage> for Page<CardLine> {
    fn from(page: CardPage) -> Self {
        Self {
            next: page.is_full().then(|| page.indexes.end.to_string()),
            items: page.lines,
        }
    }
}
