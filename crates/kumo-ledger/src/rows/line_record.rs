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
    /// Whether a correction has added an early receipt to another, and no dispatch has followed.
    pub has_corrected_part: bool,
    /// What amendments of that dispatch and of earlier parts have added to transit, less what they have subtracted.
    pub net_increase: i64,
    /// What amendments have added to the `expected` of earlier parts.
    pub reassigned_quantity: u64,
    /// The last early or short acceptance, also of an earlier trip.
    pub acceptance: Option<LastAcceptance>,
    /// The trip before the last dispatch, if it has a loss.
    pub previous_trip: Option<PreviousTrip>,
}

/// An acceptance that may belong to another trip of its line.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastAcceptance {
    /// A hash of its entry's id.
    pub id_hash: u32,
    /// Whether a dispatch has been posted for it.
    pub has_dispatch: bool,
}

impl LastAcceptance {
    pub(crate) fn new(id: EntryId, has_dispatch: bool) -> Self {
        Self {
            id_hash: super::hash_instance(&id) as u32,
            has_dispatch,
        }
    }

    /// Returns a non-zero hash below 2^20 of those `acceptances` that have a dispatch, if there are any.
    pub(crate) fn combine_hashes(acceptances: impl Iterator<Item = Self>) -> Option<u64> {
        let hashes = acceptances
            .filter(|acceptance| acceptance.has_dispatch)
            .map(|acceptance| u64::from(acceptance.id_hash));
        hashes
            .reduce(u64::wrapping_add)
            .map(|sum| 1 + sum % ((1 << 20) - 2))
    }
}

/// The state of an ended trip, which the amendments of its entries change instead of the next trip.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PreviousTrip {
    /// The entry of the dispatch that has followed it.
    pub next_dispatch_id: EntryId,
    /// The receipt that has ended it.
    pub receipt: LastReceipt,
    /// As in [`LineRecord`].
    pub reduction: u64,
    /// Its part of the line's balance.
    pub balance: i64,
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
    /// The [stamp](super::TransitRow::stamp) of the row that it was posted to, which identifies its dispatch. It is
    /// `None` if only an amendment has recorded the receipt, which may then be that of any trip.
    pub row_stamp: Option<u64>,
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

    /// Returns the parts that later entries need while the line has `balance`, if there are any. With
    /// `is_name_reusable`, another trip may have the line.
    pub(crate) fn trim_record(mut self, balance: i64, is_name_reusable: bool) -> Option<Self> {
        self.has_several_dispatches &= balance > 0;
        let is_needed = match self.receipt {
            Some(receipt) if balance == 0 => {
                receipt.quantity != receipt.expected
                    || receipt.missing_offer_count > 0
                    || receipt.stated_expected > Some(receipt.expected)
            }
            Some(receipt) if balance < 0 => {
                receipt.ends_line()
                    || receipt.compute_loss() > 0
                    || self.reduction > 0
                    || self.reassigned_quantity > 0
                    || self.has_corrected_part
            }
            _ => {
                self.receipt = None;
                self.reduction > 0
                    || self.has_several_dispatches
                    || (balance > 0 && (self.net_increase > 0 || self.reassigned_quantity > 0))
            }
        };
        let has_other_trip =
            is_name_reusable && (self.acceptance.is_some() || self.previous_trip.is_some());
        match is_needed {
            true => Some(self),
            false => has_other_trip.then_some(Self {
                line_hash: self.line_hash,
                period: self.period,
                acceptance: self.acceptance,
                previous_trip: self.previous_trip,
                ..Self::default()
            }),
        }
    }
}
