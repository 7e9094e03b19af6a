//! What rules version 3 keeps about every handoff.

use serde::{Deserialize, Serialize};

use crate::identity::Identity;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum OfferState {
    /// The offer was rejected, and is no open conflict.
    #[default]
    Discarded,
    Conflict,
    /// Its source was debited.
    Recorded,
}

/// An acceptance, or the receipt of a corrected import.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Delivery {
    pub quantity: u64,
    /// The counts of the destination that its writer saw.
    pub counts: Identity,
    /// Whether its writer saw no open offer.
    pub is_by_content: bool,
    /// Whether `conflict.correct` recorded it.
    pub is_corrected: bool,
}

/// The steps of one handoff. Its effects follow from them, whatever their order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OfferRow {
    pub state: OfferState,
    pub quantity: u64,
    /// The name in the offer and the alias, if it was opened under one.
    pub alias: Option<(Vec<u8>, Vec<u8>)>,
    /// The counts of the source that the cancellation's writer saw.
    pub cancellation: Option<Identity>,
    pub is_cancellation_corrected: bool,
    pub delivery: Option<Delivery>,
}

impl OfferRow {
    pub fn has_ended(&self) -> bool {
        self.cancellation.is_some() || self.delivery.is_some()
    }

    pub fn is_open(&self) -> bool {
        self.state == OfferState::Recorded && !self.has_ended()
    }

    /// An acceptance of any goods overrides a cancellation.
    pub fn is_returned(&self) -> bool {
        self.cancellation.is_some() && self.delivery.is_none_or(|delivery| delivery.quantity == 0)
    }

    pub fn get_lost_quantity(&self) -> u64 {
        match self.delivery {
            Some(delivery) if self.state == OfferState::Recorded && !self.is_returned() => {
                self.quantity.saturating_sub(delivery.quantity)
            }
            _ => 0,
        }
    }

    /// Whether the steps disagree on what left the source.
    pub fn is_contradictory(&self) -> bool {
        (self.state == OfferState::Discarded && self.has_ended())
            || self.delivery.is_some_and(|delivery| {
                self.cancellation.is_some() || delivery.quantity > self.quantity
            })
    }
}

/// The handoffs with one name and route, which a crew at the destination cannot tell apart.
#[derive(Default, Serialize, Deserialize)]
pub struct WaybillRow {
    /// Every offer, acceptance and cancellation, applied or rejected.
    pub history: Identity,
    pub offer_count: u64,
    /// Applied or rejected.
    pub last_offer: Option<Identity>,
    /// The last offer, if it is cancelled.
    pub cancelled_offer: Option<Identity>,
    /// Oldest first. Each has its own alias, which bounds their number.
    pub open_offers: Vec<Identity>,
    pub last_delivery: Option<Delivery>,
    pub last_cancelled_quantity: Option<u64>,
    /// The early receipts are numbered, and offers match them in that order.
    pub early_receipt_count: u64,
    pub matched_receipt_count: u64,
    /// Whether an open or later offer may be delivered already, after a dropped step or a guess between
    /// offers. Every later step requests recounts. It is never cleared, and never affects a quantity.
    pub may_hide_delivery: bool,
    /// Whether an unmatched early receipt may repeat another delivery, or have a mistyped route.
    pub has_doubtful_receipt: bool,
    /// For the source and the destination: its counts when an early receipt set its `needs_recount`.
    pub flagged_counts: [Option<Identity>; 2],
    /// The name in the offer that was last opened with this name as its alias.
    pub aliased_name: Option<Vec<u8>>,
}

impl WaybillRow {
    pub fn has_unmatched_receipt(&self) -> bool {
        self.matched_receipt_count < self.early_receipt_count
    }
}

/// An offer that was written under an earlier rules version.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LegacyOffer {
    pub name: Vec<u8>,
    /// Empty if it is unknown.
    pub writer: Vec<u8>,
    /// An encoded [`Handoff`](super::Handoff).
    pub handoff: Vec<u8>,
}
