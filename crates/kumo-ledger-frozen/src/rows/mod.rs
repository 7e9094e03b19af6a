//! The ledger's rows. Their bytes are hashed into the view's digest, so they are part of the rules.
//!
//! A key is a table byte and one or more names separated by 0. Each byte of a name is stored plus 1,
//! which UTF-8 leaves room for, so names may contain U+0000 and keys sort as their names do.

mod balance;
mod inflows;
mod shipment;
mod stock_row;
mod waybill;

use kumo_log::DecodeError;
use kumo_log::codec::{read_array, read_bytes, read_varint};
use smallvec::SmallVec;

pub use self::balance::Balance;
pub use self::inflows::Inflows;
pub use self::shipment::{
    Deliveries, MAX_ALIAS_NUMBER, RECENT_DELIVERY_COUNT, Shipment, ShipmentState, format_alias,
    get_base_name,
};
pub use self::stock_row::{StockHistory, StockRow};
pub use self::waybill::{Delivery, LegacyOffer, OfferRow, OfferState, WaybillRow};
use crate::identity::Identity;

/// An encoded value, on the stack unless it is long.
pub type RowBuffer = SmallVec<[u8; 128]>;

/// The first byte of a key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Table {
    /// By stock key, from version 4 on: the last `observed_quantity` that an applied count found wrong, and
    /// the row's movements then.
    CorrectedQuantity = b'C',
    /// By name, from version 4 on: the [`Handoff`]s of other routes that `NamedOffer` had before.
    DisplacedOffers = b'N',
    /// By a hash of a handoff's name and route and of a quantity, from version 4 on: an empty row if a delivered
    /// offer had or was accepted with that quantity. Only the precheck reads it.
    DeliveredQuantity = b'D',
    /// By the identity of a rejected legacy acceptance or cancellation: the offer that it means.
    LegacyMatch = b'a',
    /// By a hash of a rejected acceptance by content: the offer that it means.
    ContentMatch = b'b',
    /// By stock key: the id of the last applied count. It outlives the stock row.
    LastCount = b'c',
    /// By site: its [`Deliveries`].
    Deliveries = b'd',
    /// By name and destination: the source, item and lot of each unmatched early receipt.
    UnmatchedSources = b'e',
    /// By a hash of a handoff's name and destination: the routes of its latest offers.
    OfferedRoutes = b'f',
    /// By name: an empty row if the end of no visible handoff was saved and stayed rejected.
    RefusedAcceptance = b'g',
    /// By name: a [`Handoff`].
    Handoff = b'h',
    /// By site: its [`Inflows`].
    Inflows = b'i',
    /// By name: the [`Handoff`] that was last cancelled, rejected as a conflict, or accepted after a count.
    NamedOffer = b'j',
    /// By key: JSON text.
    Value = b'k',
    /// By the stock key of the destination: the total lost in transit, as a [`Balance`].
    Loss = b'l',
    /// By a hash of an import marker and one of its receipts: the [`Delivery`] that a correction credited.
    CorrectedImport = b'm',
    /// By base name of a handoff: its [`LegacyOffer`] records.
    LegacyOffers = b'n',
    /// By the identity of an offer: an [`OfferRow`].
    Offer = b'o',
    /// By the identity of an acceptance or cancellation with an idempotency key: the offer that its writer saw.
    RequestedEnd = b'p',
    /// By a hash of a request and its writer: the parts of it that are in the order.
    Request = b'q',
    /// By name: an open [`Reservation`].
    Reservation = b'r',
    /// By stock key: a [`Balance`] that is above 0 or tracked.
    Stock = b's',
    /// By name: a [`Task`].
    Task = b't',
    /// By name: a row for every reservation, open or ended. Version 3 stores what its holder may issue there.
    UsedReservationName = b'u',
    /// By the identity of an offer, from version 4 on: how its acceptance relates to other offers.
    Reassignment = b'v',
    /// By base name of a handoff: a list of [`Shipment`] records. Under version 3, by name, source,
    /// destination, item, lot and number: the [`Delivery`] of an early receipt.
    Shipments = b'w',
    /// By the id of a closed conflict that moved goods: how it was closed, and its stock rows.
    ConflictTombstone = b'x',
    /// By a hash of a handoff's name and route: a [`WaybillRow`].
    Waybill = b'y',
}

pub const NAME_SEPARATOR: u8 = 0;
const MAX_VARINT_BYTES: usize = 10;

impl Table {
    #[inline(always)]
    pub fn write_key(self, output: &mut Vec<u8>, names: &[&[u8]]) {
        let mut separator = self as u8;
        for name in names {
            output.push(separator);
            write_name(output, name);
            separator = NAME_SEPARATOR;
        }
    }

    /// Like [`Self::write_key`], unrolled for the three names of `stock`.
    #[inline(always)]
    pub fn write_stock_key(self, output: &mut Vec<u8>, stock: &StockKey<'_>) {
        output.push(self as u8);
        write_name(output, stock.site);
        output.push(NAME_SEPARATOR);
        write_name(output, stock.item);
        output.push(NAME_SEPARATOR);
        write_name(output, stock.lot);
    }

    pub fn encode_key(self, names: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(names.iter().map(|name| name.len() + 1).sum());
        self.write_key(&mut key, names);
        key
    }
}

/// Appends each byte of `name` plus 1.
///
/// A name of 4 to 32 bytes is written as two overlapping words, which needs no loop. Only the byte
/// 0xff would carry into the next one, and UTF-8 has none.
#[inline(always)]
pub fn write_name(output: &mut Vec<u8>, name: &[u8]) {
    macro_rules! write_words {
        ($word:ty) => {
            if let Some((first, last)) = name.first_chunk().zip(name.last_chunk()) {
                let [first, last] = [first, last].map(|bytes| {
                    <$word>::from_le_bytes(*bytes)
                        .wrapping_add(<$word>::MAX / 0xff)
                        .to_le_bytes()
                });
                let last_start = output.len() + name.len() - last.len();
                output.extend_from_slice(&first);
                output.truncate(last_start);
                return output.extend_from_slice(&last);
            }
        };
    }
    if name.len() <= 16 {
        write_words!(u64);
        write_words!(u32);
    } else if name.len() <= 32 {
        write_words!(u128);
    }
    output.extend(name.iter().map(|byte| byte.wrapping_add(1)));
}

/// Returns the `N` names of `key`.
pub fn decode_key<const N: usize>(key: &[u8]) -> Result<[String; N], DecodeError> {
    let names = key
        .get(1..)
        .unwrap_or_default()
        .split(|&byte| byte == NAME_SEPARATOR);
    let names = names.map(|name| String::from_utf8(name.iter().map(|byte| byte - 1).collect()));
    let names = names.collect::<Result<Vec<_>, _>>().ok();
    (names.and_then(|names| names.try_into().ok())).ok_or(DecodeError::Invalid("ledger key"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StockKey<'a> {
    pub site: &'a [u8],
    pub item: &'a [u8],
    pub lot: &'a [u8],
}

impl<'a> StockKey<'a> {
    #[inline(always)]
    pub fn names(&self) -> [&'a [u8]; 3] {
        [self.site, self.item, self.lot]
    }

    #[inline(always)]
    pub fn with_site(self, site: &'a [u8]) -> Self {
        Self { site, ..self }
    }
}

/// The stock that a transfer takes, and the site that it goes to.
#[derive(Clone, Copy, PartialEq)]
pub struct Route<'a> {
    pub source: StockKey<'a>,
    pub to: &'a [u8],
}

impl<'a> Route<'a> {
    #[inline(always)]
    pub fn destination(&self) -> StockKey<'a> {
        self.source.with_site(self.to)
    }
}

pub struct Task<'a> {
    pub site: &'a [u8],
    pub title: &'a [u8],
    pub owner: Option<&'a [u8]>,
    /// Identifies the entry that created the row, or is 0.
    pub stamp: u64,
    /// The operation that created the row, if that was written under version 3. It replaces the stamp.
    pub id: Identity,
}

impl<'a> Task<'a> {
    pub fn encode(&self) -> RowBuffer {
        let header = self.stamp << 1 | u64::from(self.owner.is_some());
        prepend_identity(
            self.id,
            encode_record(
                header,
                [self.site, self.title, self.owner.unwrap_or_default()],
            ),
        )
    }

    /// Returns `id`, or else a hash of the immutable fields.
    pub fn compute_identity(&self) -> Identity {
        match self.id {
            Identity::ZERO => Identity::from_value(&(self.stamp, self.site, self.title)),
            id => id,
        }
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (id, value) = split_identity(value)?;
        let (header, [site, title, owner]) = decode_record(value)?;
        Ok(Self {
            id,
            site,
            title,
            owner: (header & 1 != 0).then_some(owner),
            stamp: header >> 1,
        })
    }
}

#[derive(Clone, Copy)]
pub struct Handoff<'a> {
    pub route: Route<'a>,
    pub quantity: u64,
    /// Identifies the entry that created the row, or is 0.
    pub stamp: u64,
    /// The operation that created the row, if that was written under version 3. It replaces the stamp.
    pub id: Identity,
}

impl<'a> Handoff<'a> {
    pub fn encode(&self) -> RowBuffer {
        prepend_identity(
            self.id,
            encode_stock_record(self.stamp, self.quantity, self.route.source, self.route.to),
        )
    }

    /// Returns `id`, or else a hash of the row and of what `name` has in common with its aliases.
    pub fn compute_identity(&self, name: &[u8]) -> Identity {
        match self.id {
            Identity::ZERO => Identity::from_value(&(get_base_name(name), &self.encode()[..])),
            id => id,
        }
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (id, value) = split_identity(value)?;
        let (stamp, quantity, source, to) = decode_stock_record(value)?;
        Ok(Self {
            id,
            route: Route { source, to },
            quantity,
            stamp,
        })
    }
}

pub struct Reservation<'a> {
    pub stock: StockKey<'a>,
    pub holder: &'a [u8],
    pub quantity: u64,
    /// Identifies the entry that created the row, or is 0.
    pub stamp: u64,
    /// The operation that created the row, if that was written under version 3. It replaces the stamp.
    pub id: Identity,
}

impl<'a> Reservation<'a> {
    pub fn encode(&self) -> RowBuffer {
        prepend_identity(
            self.id,
            encode_stock_record(self.stamp, self.quantity, self.stock, self.holder),
        )
    }

    /// Returns `id`, or else a hash of the immutable fields.
    pub fn compute_identity(&self) -> Identity {
        match self.id {
            Identity::ZERO => Identity::from_value(&(self.stamp, self.stock.names(), self.holder)),
            id => id,
        }
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (id, value) = split_identity(value)?;
        let (stamp, quantity, stock, holder) = decode_stock_record(value)?;
        Ok(Self {
            id,
            stock,
            holder,
            quantity,
            stamp,
        })
    }
}

/// A varint with a needless last byte, with which no record of an earlier version starts.
const IDENTITY_MARKER: [u8; 2] = [0x80, 0];

fn prepend_identity(id: Identity, mut value: RowBuffer) -> RowBuffer {
    if id != Identity::ZERO {
        value.insert_from_slice(0, &id.to_bytes());
        value.insert_from_slice(0, &IDENTITY_MARKER);
    }
    value
}

fn split_identity(value: &[u8]) -> Result<(Identity, &[u8]), DecodeError> {
    Ok(match value.strip_prefix(&IDENTITY_MARKER) {
        Some(mut rest) => (Identity::from_bytes(read_array(&mut rest)?), rest),
        None => (Identity::ZERO, value),
    })
}

/// A record of rules version 1 starts with a quantity above 0, so the byte 0 announces a stamp.
fn encode_stock_record(stamp: u64, quantity: u64, stock: StockKey<'_>, name: &[u8]) -> RowBuffer {
    let mut value = encode_record(quantity, [stock.site, stock.item, stock.lot, name]);
    if stamp != 0 || quantity == 0 {
        value.insert_from_slice(0, encode_integer(stamp, &mut [0; _]));
        value.insert(0, 0);
    }
    value
}

fn decode_stock_record(mut value: &[u8]) -> Result<(u64, u64, StockKey<'_>, &[u8]), DecodeError> {
    let mut stamp = 0;
    if let [0, rest @ ..] = value {
        value = rest;
        stamp = read_varint(&mut value)?;
    }
    let (quantity, [site, item, lot, name]) = decode_record(value)?;
    Ok((stamp, quantity, StockKey { site, item, lot }, name))
}

#[inline]
pub fn encode_integer(integer: u64, buffer: &mut [u8; MAX_VARINT_BYTES]) -> &[u8] {
    let mut length = 0;
    emit_varint(integer, |byte| {
        buffer[length] = byte;
        length += 1;
    });
    &buffer[..length]
}

/// Encodes a varint and `N` strings, each but the last with its length.
#[inline]
pub fn encode_record<const N: usize>(integer: u64, strings: [&[u8]; N]) -> RowBuffer {
    let mut value = RowBuffer::new();
    emit_varint(integer, |byte| value.push(byte));
    for (index, string) in strings.iter().enumerate() {
        if index + 1 < N {
            emit_varint(string.len() as u64, |byte| value.push(byte));
        }
        value.extend_from_slice(string);
    }
    value
}

#[inline]
pub fn decode_record<const N: usize>(mut value: &[u8]) -> Result<(u64, [&[u8]; N]), DecodeError> {
    let integer = read_varint(&mut value)?;
    let mut strings = [&[][..]; N];
    for string in &mut strings[..N - 1] {
        let length = read_varint(&mut value)?;
        *string = read_bytes(&mut value, length)?;
    }
    strings[N - 1] = value;
    Ok((integer, strings))
}

#[inline(always)]
pub fn emit_varint(mut value: u64, mut push: impl FnMut(u8)) {
    while value >= 0x80 {
        push(value as u8 | 0x80);
        value >>= 7;
    }
    push(value as u8);
}
