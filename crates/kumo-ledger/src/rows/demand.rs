//! The rows with which members ask each other for shares. Each is a [record](super::decode_record).

use serde::{Deserialize, Serialize};

/// What the waiting writes of one member need of one protected row.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DemandRow {
    /// Identifies the entry that stated it.
    pub stamp: u64,
    /// The sum of the waiting outflows.
    pub quantity: u64,
    /// Whether the member has selected its suppliers. The row then takes no further offer.
    pub is_accepted: bool,
    /// The offers whose holders have not granted what was accepted.
    pub offers: Vec<Offer>,
}

/// The answer of a holder to a demand.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    /// The holder's name.
    pub holder: String,
    /// The end of the offer. Only the holder compares it, with its own clock.
    pub deadline_ms: u64,
    /// What the demanding member has accepted.
    pub accepted_quantity: u64,
}

impl DemandRow {
    /// Returns the offer of `holder`.
    pub fn find_offer(&self, holder: &str) -> Option<&Offer> {
        self.offers.iter().find(|offer| offer.holder == holder)
    }
}

/// The site on whose LAN a member is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnSiteRow<'a> {
    /// The [id](super::compute_key_id) of the member's key.
    pub key_id: u64,
    /// The site's name.
    pub site: &'a [u8],
    /// The [`granted_at`](super::EscrowRow::granted_at) of the site's escrow, if the member offers to take that over.
    pub claimed_grant: Option<u64>,
}
