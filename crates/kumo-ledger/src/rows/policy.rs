//! The rows that admins write. Each is a [record](super::decode_record).

use kumo_log::field::Value;
use kumo_view::{Rows, ViewError};
use serde::{Deserialize, Serialize};

use super::Table;
use crate::names::iter_fields;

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
    pub const KEY: &[u8] = &[Table::PolicyCounts as u8];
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
}

/// The last start or end of an item's protection, from rules version 6 on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProtectionRow {
    /// Identifies the entry that wrote the row.
    pub stamp: u64,
    /// The checkpoint count of that entry, or 0 if its checkpoint has a gap.
    pub checkpoint_count: u64,
    /// Has the bit of each site at which that entry's writer saw stock of the item, and maybe `EVERY_SITE_BIT`. It
    /// is 0 after an end.
    pub site_mask: u64,
    /// The period of that entry's position. A member that is enrolled in a later one has the entry.
    pub period: i64,
    /// The number of protections of existing stock up to that entry.
    pub sequence_number: u64,
    /// Grows with each start and end of the item's protection. It is odd after a start.
    pub version: u64,
    /// A checkpoint count at which that entry was confirmed, once an acknowledgement has stated one.
    pub confirmed_count: Option<u64>,
}

impl ProtectionRow {
    /// Says that the protection is pending at the other sites too. No site has this bit.
    pub(crate) const EVERY_SITE_BIT: u64 = 1 << crate::MAX_QUANTITY.ilog2();

    /// Returns the name of a member's key in [`Table::Acknowledgement`](super::Table::Acknowledgement).
    pub(crate) fn format_key_name(name: &str, key: &kumo_log::PublicKey) -> String {
        format!("{name}/{}", super::compute_key_id(key))
    }

    /// Sites may share a bit. The mask fits in a recorded counter.
    pub(crate) fn compute_site_bit(site: &[u8]) -> u64 {
        1 << (xxhash_rust::xxh3::xxh3_64(site) % u64::from(crate::MAX_QUANTITY.ilog2()))
    }

    /// Tells the sites of one bit apart.
    pub(crate) fn hash_site(site: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(site) >> 43
    }

    /// Whether `site` is in `site_hashes`, the value of [`Table::FirstGrant`] with an empty site. Without one, it may be.
    fn is_site_listed(site_hashes: Option<&[u8]>, site: &[u8]) -> bool {
        let hash = Self::hash_site(site);
        site_hashes.is_none_or(|bytes| {
            iter_fields(bytes)
                .any(|(_, value)| matches!(value, Value::Integer(other) if other == hash))
        })
    }

    /// Whether its writer may have seen stock at `site`. `site_hashes` is as in [`Self::is_site_listed`].
    pub(crate) fn has_site(&self, site_hashes: Option<&[u8]>, site: &[u8]) -> bool {
        self.site_mask & Self::compute_site_bit(site) != 0
            && Self::is_site_listed(site_hashes, site)
    }

    /// Whether `value`, of its table in another view, is this start of the protection.
    pub(crate) fn is_stored_in(&self, value: Option<Vec<u8>>) -> Result<bool, ViewError> {
        let row: Option<Self> = value.as_deref().map(super::decode_record).transpose()?;
        Ok(row.is_some_and(|row| row.stamp == self.stamp))
    }

    /// Whether it is pending at every site until the owner's first division there, under `rules_version`.
    pub(crate) fn has_every_site(&self, rules_version: u32) -> bool {
        self.site_mask & Self::EVERY_SITE_BIT != 0
            && crate::Addition::KnownProtections.is_in(rules_version)
    }
}

/// What the rules know about the stock of a protected item at one site that a writer without the protection may have.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct EarlyStockRow {
    /// The [stamp](ProtectionRow::stamp) of the protection.
    pub stamp: u64,
    /// Whether such a writer has added stock since.
    pub has_early_inflow: bool,
}

impl EarlyStockRow {
    /// Returns `row` if it belongs to the protection with `stamp`, and else an empty one.
    pub(crate) fn select_row(row: Option<Self>, stamp: u64) -> Self {
        row.filter(|row| row.stamp == stamp).unwrap_or(Self {
            stamp,
            ..Self::default()
        })
    }

    /// Returns what a division records to end the site's wait. One that has not seen an early inflow does not end that.
    pub(crate) fn compute_wait_stamp(&self) -> u64 {
        self.stamp | u64::from(self.has_early_inflow) << u32::BITS
    }
}

/// The last `site.set` of a site.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SiteRow<'a> {
    /// The member that an admin has named last. The site's [`EscrowRow`] says whether it is the owner yet.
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

/// The only member that may claim the unreserved protected stock of a site.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct EscrowRow<'a> {
    /// Identifies the entry that wrote the row.
    pub stamp: u64,
    /// The checkpoint count of that entry. An owner that gained the writer role later must renew the row.
    pub granted_at: u64,
    /// The member's name.
    pub owner: &'a [u8],
}

impl EscrowRow<'_> {
    /// The name of the row that applies to every site without its own. It exists once an item has been protected.
    pub const DEFAULT_SITE: &'static [u8] = b"";

    /// Whether a merge can still give a site another owner without a transfer. Until the first protection is confirmed,
    /// another admin's `item.set` or `site.set` may precede it. `confirmed_default` is the confirmed value of the default row.
    pub(crate) fn is_first_owner_undecided(
        confirmed_default: Option<Vec<u8>>,
        membership: &kumo_chain::Membership,
    ) -> bool {
        let is_admin =
            |member: &&kumo_chain::Member| member.roles.contains(kumo_chain::Role::Admin);
        confirmed_default.is_none() && membership.members().filter(is_admin).count() > 1
    }

    /// Returns the value of the row that applies to `site`.
    pub(crate) fn find_value(rows: &dyn Rows, site: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        match rows.get(&Table::Escrow.encode_key(&[site]))? {
            None => rows.get(&Table::Escrow.encode_key(&[Self::DEFAULT_SITE])),
            value => Ok(value),
        }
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

impl LotRow {
    /// Returns the `observed_counter` of a `lot.set` whose writer saw `expires_on`.
    pub(crate) fn encode_observed_date(expires_on: Option<u64>) -> u64 {
        expires_on.map_or(0, |day| day + 1)
    }
}

/// The lot that a hold applies to. From rules version 6 on, the stamp of its entry follows.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HoldRow<'a> {
    pub item: &'a [u8],
    pub lot: &'a [u8],
}

impl<'a> HoldRow<'a> {
    /// Decodes the row's `value`.
    pub fn decode(value: &'a [u8]) -> Result<Self, kumo_log::DecodeError> {
        (super::decode_record(value))
            .or_else(|_| super::decode_record::<(Self, u64)>(value).map(|(row, _)| row))
    }

    /// Returns what a `lot.release` records of the row's `value`.
    pub(crate) fn compute_instance(value: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(value) >> 32
    }
}
