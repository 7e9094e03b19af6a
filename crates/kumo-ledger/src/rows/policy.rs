//! The rows that admins write. Each is a [record](super::decode_record).

use serde::{Deserialize, Serialize};

/// How many policies of each kind are in force. A movement reads no row of a kind that has none.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct PolicyCounts {
    pub hold_count: u64,
    pub protected_item_count: u64,
    pub limited_member_count: u64,
    /// The items that [start a catalogue](ItemRow::starts_catalogue).
    pub catalogue_item_count: u64,
    /// The sites that [start a catalogue](SiteRow::starts_catalogue).
    pub catalogue_site_count: u64,
}

impl PolicyCounts {
    /// The row's key.
    pub const KEY: &[u8] = &[super::Table::PolicyCounts as u8];
}

/// The last `item.set` of an item.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ItemRow<'a> {
    pub is_protected: bool,
    /// Whether the precheck refuses items without a row. An operation that only sets `protected` does not cause that.
    pub starts_catalogue: bool,
    #[serde(borrow)]
    pub name: Option<&'a [u8]>,
    pub unit: Option<&'a [u8]>,
    pub barcode: Option<&'a [u8]>,
    /// The admin that protected the item. It owns the escrow at each site without an owner.
    pub default_owner: Option<&'a [u8]>,
}

/// The last `site.set` of a site.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SiteRow<'a> {
    #[serde(borrow)]
    pub escrow_owner: Option<&'a [u8]>,
    pub name: Option<&'a [u8]>,
}

impl SiteRow<'_> {
    /// Whether the precheck refuses sites without a row.
    pub fn starts_catalogue(&self) -> bool {
        self.name.is_some()
    }
}

/// What holds for one lot of an item at every site.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LotRow {
    /// The number of open holds.
    pub hold_count: u64,
    /// The last day on which it may be used, in days since 1970.
    pub expires_on: Option<u64>,
}

/// The lot that a hold applies to.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HoldRow<'a> {
    pub item: &'a [u8],
    pub lot: &'a [u8],
}
