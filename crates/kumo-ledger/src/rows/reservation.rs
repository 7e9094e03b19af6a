//! The row of a reservation.

use kumo_ledger_frozen::formats::Identity;
use kumo_log::{DecodeError, codec};

use super::StockKey;
use crate::operation::Instance;

/// The start of [the name of a share](format_share_name).
pub const SHARE_PREFIX: &str = "share-";

/// Stock that is set aside for one member.
#[derive(Clone, Copy)]
pub struct Reservation<'a> {
    /// Identifies the entry that created the row. It is 0 if rules version 1 did.
    pub stamp: u64,
    /// What the holder has drawn or returned.
    pub drawn_quantity: u64,
    /// What is left.
    pub quantity: u64,
    /// The reserved row.
    pub stock: StockKey<'a>,
    /// The member that may draw on it.
    pub holder: &'a [u8],
    /// For a share, the checkpoint count of the entry that created it. A holder that gained the writer role later
    /// must return it.
    pub granted_at: u64,
}

impl<'a> Reservation<'a> {
    pub(crate) fn encode(&self) -> Vec<u8> {
        codec::encode(&(
            self.stamp,
            self.drawn_quantity,
            self.quantity,
            self.stock.names(),
            self.holder,
            self.granted_at,
        ))
    }

    /// Decodes the row's `value`.
    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (stamp, drawn_quantity, quantity, site, item, lot, holder, granted_at) =
            super::decode_record(value)?;
        Ok(Self {
            stamp,
            drawn_quantity,
            quantity,
            stock: StockKey { site, item, lot },
            holder,
            granted_at,
        })
    }

    /// Whether the reservation `name` precedes `role_start`, from which its holder has been a writer and has lost no write.
    pub(crate) fn is_obsolete(
        &self,
        name: &[u8],
        role_start: u64,
        membership: &kumo_chain::Membership,
    ) -> bool {
        // Version 5 stored no `granted_at` for a named reservation, which only precedes what follows the raise.
        self.granted_at < role_start
            && (self.granted_at > 0
                || name == format_share_name(self.holder, self.stock).as_bytes()
                || membership.get_rules_version_at(role_start) >= crate::RULES_VERSION_6)
    }

    /// Returns the API's `instance`.
    pub fn compute_instance(&self) -> u64 {
        super::hash_instance(&(self.stamp, self.stock.names(), self.holder))
    }

    /// Whether this row is the `instance` that a writer recorded, under any version of the rules.
    pub(crate) fn is_instance(&self, instance: Instance) -> bool {
        match instance {
            Instance::Stamp(observed) => observed == self.stamp,
            Instance::Identity(observed) => {
                super::convert_identity(observed) == self.stamp
                    || observed
                        == Identity::from_value(&(self.stamp, self.stock.names(), self.holder))
                            .to_bytes()
            }
        }
    }
}

/// Returns the name of the **share** of `holder` in the protected `stock`: the reservation on which its outflows draw
/// without naming it.
pub fn format_share_name(holder: &[u8], stock: StockKey<'_>) -> String {
    format!(
        "{SHARE_PREFIX}{:032x}",
        xxhash_rust::xxh3::xxh3_128(&codec::encode(&(holder, stock.names())))
    )
}
