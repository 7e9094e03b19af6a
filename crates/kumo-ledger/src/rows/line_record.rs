//! What a transit row keeps of the last entries of a line, from rules version 6 on.

use kumo_log::EntryId;
use serde::{Deserialize, Serialize};

use super::TransitRow;

/// A line keeps this many ended trips.
const MAX_PREVIOUS_TRIP_COUNT: usize = 16;

/// What may change the loss of a line's receipt. A line that is dispatched once and received whole has none.
#[derive(Clone, Default, Serialize, Deserialize)]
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
    /// What amendments have added to the dispatch of the open goods.
    pub dispatch_increase: u64,
    /// Whether the balance is negative after a return, an amendment or a receipt of more than was open, so that the next trip must not absorb it.
    pub is_overdrawn: bool,
    /// Whether an amendment has given a whole receipt a loss while the line had a balance. If that is a part, its goods
    /// are still on the road.
    pub has_doubtful_loss: bool,
    /// The last period in which a dispatch covered only a part of the early receipts, which may be those of other trips.
    pub mixed_period: Option<i64>,
    /// The ended trips whose receipts are returns or differ from their dispatches, oldest first.
    pub previous_trips: Vec<PreviousTrip>,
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
    /// The period in which the next trip began. It expires like a [`LineRecord`].
    pub period: i64,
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
    /// Whether it has returned the goods to the source. Its quantity may then be copied from the line.
    pub is_return: bool,
    /// The early acceptances of its line that no offer has followed.
    pub missing_offer_count: u64,
    /// The [stamp](super::TransitRow::stamp) of the row that it was posted to, or of the dispatch that has covered it.
    /// It is `None` if only an amendment has recorded the receipt, which may then be that of any trip.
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

    /// Whether an amendment of its dispatch may change what it expects.
    fn has_difference(&self) -> bool {
        self.quantity != self.expected || self.stated_expected > Some(self.expected)
    }

    /// Returns the stamp of its dispatch, if that is known.
    pub(crate) fn get_dispatch_stamp(&self) -> Option<u64> {
        TransitRow::convert_to_dispatch_stamp(self.row_stamp?)
    }
}

impl LineRecord {
    pub(crate) fn is_expired(&self, period: i64) -> bool {
        self.period < period - 1
    }

    /// Returns the parts that outlast a trip.
    pub(crate) fn take_earlier_trips(&mut self) -> Self {
        Self {
            line_hash: self.line_hash,
            period: self.period,
            mixed_period: self.mixed_period,
            previous_trips: std::mem::take(&mut self.previous_trips),
            ..Self::default()
        }
    }

    /// Adds the trip that `receipt` has ended to `previous_trips`, if an amendment may change or contradict that receipt.
    pub(crate) fn push_previous_trip(&mut self, receipt: LastReceipt, reduction: u64) {
        if receipt.has_difference() || receipt.is_return {
            self.previous_trips.push(PreviousTrip {
                period: self.period,
                receipt,
                reduction,
                balance: 0,
            });
        }
    }

    /// Whether a return has ended one of the `previous_trips`.
    pub(crate) fn has_earlier_return(&self) -> bool {
        (self.previous_trips.iter()).any(|trip| trip.receipt.is_return)
    }

    /// Keeps at most `max_count` of the `previous_trips`.
    pub(crate) fn truncate_previous_trips(&mut self, max_count: usize) {
        let excess_count = self.previous_trips.len().saturating_sub(max_count);
        self.previous_trips.drain(..excess_count);
    }

    /// Removes the parts of earlier trips that have expired in the record's period.
    pub(crate) fn remove_expired_trips(&mut self) {
        let first_period = self.period - 1;
        self.mixed_period.take_if(|period| *period < first_period);
        (self.previous_trips).retain(|trip| trip.period >= first_period);
    }

    /// Returns the parts that later entries need while the line has `balance`, if there are any. With
    /// `is_name_reusable`, another trip may have the line.
    pub(crate) fn trim_record(mut self, balance: i64, is_name_reusable: bool) -> Option<Self> {
        self.has_several_dispatches &= balance > 0;
        self.is_overdrawn &= balance < 0 && is_name_reusable;
        self.has_doubtful_loss &= balance != 0;
        if balance <= 0 {
            self.dispatch_increase = 0;
        }
        self.mixed_period.take_if(|_| !is_name_reusable);
        self.truncate_previous_trips(MAX_PREVIOUS_TRIP_COUNT * usize::from(is_name_reusable));
        let is_needed = match self.receipt {
            Some(receipt) if balance == 0 => {
                receipt.has_difference() || receipt.missing_offer_count > 0 || receipt.is_return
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
                    || self.dispatch_increase > 0
                    || (balance > 0 && (self.net_increase > 0 || self.reassigned_quantity > 0))
            }
        };
        let has_other_trip = (is_name_reusable && self.acceptance.is_some())
            || self.mixed_period.is_some()
            || !self.previous_trips.is_empty();
        match is_needed || self.is_overdrawn || self.has_doubtful_loss {
            true => Some(self),
            false => has_other_trip.then(|| Self {
                acceptance: self.acceptance,
                ..self.take_earlier_trips()
            }),
        }
    }
}
