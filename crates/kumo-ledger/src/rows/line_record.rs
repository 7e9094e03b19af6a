//! What a transit row keeps of the last entries of a line, from rules version 6 on.

use kumo_log::EntryId;
use serde::{Deserialize, Serialize};

/// What may change the loss of a line's receipt. A line that is dispatched once and received whole has none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LineRecord {
    /// The [hash](super::TransitLine::hash_names) of its line.
    pub line_hash: u64,
    /// The period of its last change. Two periods later, it remains only if its line has a balance.
    pub period: i64,
    /// The last receipt, unless goods have remained in transit after it.
    pub receipt: Option<LastReceipt>,
    /// What amendments have subtracted from the last dispatch.
    pub reduction: u64,
    /// The quantity of that dispatch before them, which its printed waybill has.
    pub original_quantity: u64,
    /// Whether a correction has added a dispatch to the goods of another.
    pub has_several_dispatches: bool,
}

/// One line of a receipt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastReceipt {
    /// Its entry.
    pub id: EntryId,
    /// As in [`AmendedLine`](super::AmendedLine).
    pub indexes: [usize; 2],
    /// What has arrived.
    pub quantity: u64,
    /// What it has taken from transit.
    pub expected: u64,
    /// What its writer or an amendment has stated for `expected`. An early acceptance states nothing.
    pub stated_expected: Option<u64>,
    /// Whether it is a `handoff.accept`, whose client does not give `expected`.
    pub is_acceptance: bool,
    /// The early acceptances of its line that no offer has followed.
    pub missing_offer_count: u64,
}

impl LastReceipt {
    /// Whether it expects all that its offer leaves in transit.
    pub(crate) fn ends_line(&self) -> bool {
        self.stated_expected.is_none()
    }

    pub(crate) fn compute_loss(&self) -> u64 {
        self.expected.saturating_sub(self.quantity)
    }
}

impl LineRecord {
    pub(crate) fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1
    }

    /// Returns the parts that later entries need while the line has `balance`, if there are any.
    pub(crate) fn trim_record(mut self, balance: i64) -> Option<Self> {
        self.has_several_dispatches &= balance > 0;
        let is_needed = match self.receipt {
            Some(receipt) if balance == 0 => {
                receipt.compute_loss() > 0
                    || receipt.missing_offer_count > 0
                    || receipt.stated_expected > Some(receipt.expected)
            }
            Some(receipt) if balance < 0 => {
                receipt.ends_line() || receipt.compute_loss() > 0 || self.reduction > 0
            }
            _ => {
                self.receipt = None;
                self.reduction > 0 || self.has_several_dispatches
            }
        };
        is_needed.then_some(self)
    }
}
