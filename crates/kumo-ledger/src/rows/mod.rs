//! The ledger's rows. Their bytes are hashed into the view's digest, so they are part of the rules.
//!
//! Unless its [`Table`] says otherwise, a key is the table's byte and one or more names separated by 0. Each byte of
//! a name is stored plus 1, so names may contain U+0000 and keys sort as their names do.

mod decision;
mod demand;
mod last_count;
mod line_record;
mod loss;
mod order;
mod parts;
mod policy;
mod receipt_digests;
mod receipt_items;
mod reservation;
mod site_limits;
mod stock;
mod task;
mod transit;

use kumo_ledger_frozen::formats::write_name;
pub use kumo_ledger_frozen::formats::{StockKey, decode_key};
use kumo_log::{DecodeError, codec};
use serde::{Deserialize, Serialize};

pub use self::decision::{
    AcceptanceSources, AmendedLine, ConflictOrigin, ConflictTime, DecisionRow,
};
pub use self::demand::{DemandRow, Offer, OwnSiteRow};
pub(crate) use self::last_count::{LastCount, RECORDING_MARGIN_SECONDS, Recording};
pub use self::line_record::{LastAcceptance, LastReceipt, LineRecord, PreviousTrip};
pub use self::loss::LossParts;
pub use self::order::{OrderLine, OrderRow};
pub use self::parts::{EqualPart, Parts};
pub use self::policy::{
    EarlyStockRow, EscrowRow, HoldRow, ItemRow, LotRow, PolicyCounts, ProtectionRow, SiteRow,
};
pub(crate) use self::receipt_digests::{GoodsDigest, ReceiptDigests};
pub(crate) use self::receipt_items::ReceiptItems;
pub use self::reservation::{Reservation, SHARE_PREFIX, format_share_name};
pub use self::site_limits::{SiteLimit, SiteLimits, compute_key_id};
pub use self::stock::{Counter, RecountCauses, StockRow, WriterPeriod};
pub use self::task::Task;
pub(crate) use self::task::is_unique_name;
pub use self::transit::{EndedWaybill, ReceiptRow, TransitLine, TransitRow};

/// The first byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    /// By [the id of a conflict](AcceptanceSources::encode_key): its [`AcceptanceSources`].
    AcceptanceSources = b'A',
    /// By item and lot: the byte 1, if a member that is no admin has given the lot a date that had passed.
    BackdatedLot = b'B',
    /// By site, item, lot and member: a [`DemandRow`].
    Demand = b'C',
    /// By [the id of a conflict](ConflictOrigin::encode_key): its [`ConflictOrigin`].
    ConflictOrigin = b'F',
    /// By the name of an [`EscrowRow`]: the checkpoint count before which its owner may have spent goods in lost writes.
    /// By site, item, lot and holder: the checkpoint count of that holder's last recount request for its named reservations.
    OwnerLoss = b'D',
    /// By site: an [`EscrowRow`].
    Escrow = b'E',
    /// By item and site: the [stamp](ProtectionRow::stamp) of the protection under which the site has had a grant.
    FirstGrant = b'G',
    /// By name: a [`HoldRow`].
    Hold = b'H',
    /// By item: an [`ItemRow`].
    Item = b'I',
    /// By name: a [`TransitRow`] with the lines of the dispatches that are open conflicts.
    RejectedDispatch = b'J',
    /// By destination, item and lot: the [`LossParts`].
    LossParts = b'K',
    /// By item and lot: a [`LotRow`].
    Lot = b'L',
    /// By member: its [`SiteLimits`].
    MemberSites = b'M',
    /// By member: an [`OwnSiteRow`].
    OwnSite = b'N',
    /// By member: the last period that applied an outdated entry of it, as a [record](decode_record) of type `i64`.
    OutdatedWriter = b'O',
    /// With no name: the [`PolicyCounts`].
    PolicyCounts = b'P',
    /// By member: a [record](decode_record) of its [key id](compute_key_id), and the sites whose shares it requests.
    ShareRequest = b'Q',
    /// By a shipment's code, or [a hash](ReceiptRow::encode_key) of its name and destination: a [`ReceiptRow`].
    Receipts = b'R',
    /// By site: a [`SiteRow`].
    Site = b'S',
    /// By [the id of an open conflict](ConflictTime::encode_key): its [`ConflictTime`].
    ConflictTime = b'T',
    /// By item: a [`ProtectionRow`].
    Protection = b'U',
    /// By item and key of a member: the [stamp](ProtectionRow::stamp) of the last protection that it has received.
    /// Rows with an empty item name have the number of protections, and the site limits that were replaced after each.
    Acknowledgement = b'V',
    /// By [a hash](EndedWaybill::encode_key) of a handoff's name and route: an [`EndedWaybill`].
    EndedWaybill = b'W',
    /// By [entry id](DecisionRow::encode_key): a [`DecisionRow`].
    Decision = b'X',
    /// By site, item and lot: the least checkpoint count of the entries that gave the protected row its unreserved stock.
    /// It remains until an entry of the owner leaves none.
    UnreservedSince = b'Y',
    /// By item and site: an [`EarlyStockRow`]. By item, site and lot: the stamp of the protection under which that stock
    /// row has started, before the site's first division. Any other row precedes the protection.
    EarlyStock = b'Z',
    /// By the name of a shipment or handoff: a [`TransitRow`].
    Transit = b'h',
    /// By key: JSON text.
    Value = b'k',
    /// By destination, item and lot: the quantity lost in transit, as a [record](decode_record) of type `i64`. Before
    /// rules version 6, it can become negative.
    Loss = b'l',
    /// By name: an open [`Reservation`].
    Reservation = b'r',
    /// By site, item and lot: a [`StockRow`].
    Stock = b's',
    /// By name: a [`Task`].
    Task = b't',
    /// By the site that has ordered, and its name for the order: an [`OrderRow`].
    Order = b'z',
}

impl Table {
    /// Appends the key of `names` to `output`.
    #[inline(always)]
    pub fn write_key(self, output: &mut Vec<u8>, names: &[&[u8]]) {
        let mut separator = self as u8;
        for name in names {
            output.push(std::mem::take(&mut separator));
            write_name(output, name);
        }
    }

    /// Returns the key of `names`.
    pub fn encode_key(self, names: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(names.iter().map(|name| name.len() + 1).sum());
        self.write_key(&mut key, names);
        key
    }
}

/// Decodes a row whose type has no `decode` of its own.
pub fn decode_record<'a, T: Deserialize<'a>>(value: &'a [u8]) -> Result<T, DecodeError> {
    codec::decode("ledger row", value)
}

/// Returns the API's `instance` of a row with the identifying `fields`.
pub(crate) fn hash_instance(fields: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&codec::encode(fields)) & crate::MAX_QUANTITY
}

/// Returns the stamp that replaces an `identity` of rules versions 3 and 4.
pub(crate) fn convert_identity(identity: [u8; 16]) -> u64 {
    1 + (u128::from_le_bytes(identity) % ((1 << 21) - 1)) as u64
}
