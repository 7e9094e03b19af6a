//! The value of a stock row.

use kumo_log::DecodeError;
use kumo_log::codec::read_varint;

use super::{MAX_VARINT_BYTES, emit_varint};

const FIELD_COUNT: usize = 8;

/// A stock row. Rules version 1 uses only `quantity` and `reserved`.
#[derive(Clone, Copy, Default)]
pub struct Balance {
    pub quantity: u64,
    /// The sum of the open reservations. It exceeds `quantity` only if reserved goods have left the shelf.
    pub reserved: u64,
    /// Increases with each movement, applied or rejected. 0 means that the row is untracked: it has no
    /// further fields, and its site's inflow count covers its movements.
    pub revision: u64,
    /// Identifies the last count under rules version 2, or is 0.
    pub count_stamp: u64,
    pub needs_recount: bool,
    /// Whether a rejected movement may have taken reserved goods, which lets a count go below `reserved`.
    pub is_disputed: bool,
    /// Whether the last count was written under rules version 1.
    pub has_version_1_count: bool,
    /// From version 4 on: whether only an entry that is no conflict lets a count go below `reserved`. Any writer
    /// can save one, so holders may still draw on what such a count removes.
    pub is_shortage_unproven: bool,
    /// The total that corrections took beyond `quantity` since the last count.
    pub shortfall: u64,
    /// The part of `shortfall` that corrected inflows have explained.
    pub repaid_shortfall: u64,
    /// The number of acceptances into this row whose offer is not in the order yet.
    pub early_receipt_count: u64,
}

impl Balance {
    /// Encodes the fields as varints, without the trailing zeros.
    #[inline(always)]
    pub fn encode<'a>(&self, buffer: &'a mut [u8; FIELD_COUNT * MAX_VARINT_BYTES]) -> &'a [u8] {
        let mut length = 0;
        let mut push = |byte| {
            buffer[length] = byte;
            length += 1;
        };
        emit_varint(self.quantity, &mut push);
        if self.reserved | self.revision != 0 {
            let fields = self.list_optional_fields();
            let last_index = fields.iter().rposition(|&field| field != 0);
            for &field in &fields[..=last_index.unwrap_or_default()] {
                emit_varint(field, &mut push);
            }
        }
        &buffer[..length]
    }

    #[inline(always)]
    pub fn decode(mut value: &[u8]) -> Result<Self, DecodeError> {
        let mut balance = Self {
            quantity: read_varint(&mut value)?,
            ..Self::default()
        };
        if value.is_empty() {
            return Ok(balance);
        }
        let mut read_field = || match value {
            [] => Ok(0),
            _ => read_varint(&mut value),
        };
        balance.reserved = read_field()?;
        balance.revision = read_field()?;
        balance.count_stamp = read_field()?;
        let flags = read_field()?;
        balance.needs_recount = flags & 1 != 0;
        balance.is_disputed = flags & 2 != 0;
        balance.has_version_1_count = flags & 4 != 0;
        balance.is_shortage_unproven = flags & 8 != 0;
        balance.shortfall = read_field()?;
        balance.repaid_shortfall = read_field()?;
        balance.early_receipt_count = read_field()?;
        Ok(balance)
    }

    /// The fields after `quantity`, in the order of their encoding.
    #[inline(always)]
    pub(super) fn list_optional_fields(&self) -> [u64; FIELD_COUNT - 1] {
        let flags = u64::from(self.needs_recount)
            | u64::from(self.is_disputed) << 1
            | u64::from(self.has_version_1_count) << 2
            | u64::from(self.is_shortage_unproven) << 3;
        [
            self.reserved,
            self.revision,
            self.count_stamp,
            flags,
            self.shortfall,
            self.repaid_shortfall,
            self.early_receipt_count,
        ]
    }

    /// Returns what follows the fields in `value`.
    pub(super) fn skip_fields(mut value: &[u8]) -> Result<&[u8], DecodeError> {
        for _ in 0..FIELD_COUNT {
            if !value.is_empty() {
                read_varint(&mut value)?;
            }
        }
        Ok(value)
    }

    /// Whether stock lists show the row.
    pub fn is_listed(&self) -> bool {
        self.quantity > 0 || self.needs_recount
    }

    /// The reserved units that are not on hand.
    pub fn get_reservation_shortfall(&self) -> u64 {
        self.reserved.saturating_sub(self.quantity)
    }

    /// The unexplained shortfall that a writer who saw the total `observed_shortfall` did not know of.
    #[inline(always)]
    pub fn get_unseen_shortfall(&self, observed_shortfall: u64) -> u64 {
        let unexplained = self.shortfall.saturating_sub(self.repaid_shortfall);
        // A greater observed total came from another tentative order, and says nothing about this one.
        (self.shortfall.checked_sub(observed_shortfall))
            .map_or(unexplained, |unseen| unseen.min(unexplained))
    }
}
