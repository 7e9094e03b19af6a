//! The ledger's rows. Their bytes are hashed into the view's digest, so they are part of the rules.
//!
//! A key is a table byte and one or more names separated by 0. Each byte of a name is stored plus 1,
//! which UTF-8 leaves room for, so names may contain U+0000 and keys sort as their names do.

use kumo_log::DecodeError;
use kumo_log::codec::{read_bytes, read_varint};
use smallvec::SmallVec;

/// An encoded value, on the stack unless it is long.
pub(crate) type RowBuffer = SmallVec<[u8; 128]>;

/// The first byte of a key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    /// By stock key: the id of the last applied count. It outlives the stock row.
    LastCount = b'c',
    /// By name: a [`Handoff`].
    Handoff = b'h',
    /// By key: JSON text.
    Value = b'k',
    /// By the stock key of the destination: the total lost in transit, as a [`Balance`].
    Loss = b'l',
    /// By name: an open [`Reservation`].
    Reservation = b'r',
    /// By stock key: a [`Balance`] above 0.
    Stock = b's',
    /// By name: a [`Task`].
    Task = b't',
    /// By name: an empty row for every reservation, open or ended.
    UsedReservationName = b'u',
}

pub(crate) const NAME_SEPARATOR: u8 = 0;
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
/// A name of 4 to 16 bytes is written as two overlapping words, which needs no loop. Only the byte
/// 0xff would carry into the next one, and UTF-8 has none.
#[inline(always)]
fn write_name(output: &mut Vec<u8>, name: &[u8]) {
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
    }
    output.extend(name.iter().map(|byte| byte.wrapping_add(1)));
}

/// Returns the `N` names of `key`.
pub(crate) fn decode_key<const N: usize>(key: &[u8]) -> Result<[String; N], DecodeError> {
    let names = key
        .get(1..)
        .unwrap_or_default()
        .split(|&byte| byte == NAME_SEPARATOR);
    let names = names.map(|name| String::from_utf8(name.iter().map(|byte| byte - 1).collect()));
    let names = names.collect::<Result<Vec<_>, _>>().ok();
    (names.and_then(|names| names.try_into().ok())).ok_or(DecodeError::Invalid("ledger key"))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct StockKey<'a> {
    pub site: &'a [u8],
    pub item: &'a [u8],
    pub lot: &'a [u8],
}

impl<'a> StockKey<'a> {
    #[inline(always)]
    pub fn names(&self) -> [&'a [u8]; 3] {
        [self.site, self.item, self.lot]
    }
}

/// `reserved` is part of `quantity`, and equals the sum of the stock's open reservations.
#[derive(Clone, Copy, Default)]
pub(crate) struct Balance {
    pub quantity: u64,
    pub reserved: u64,
}

impl Balance {
    #[inline(always)]
    pub fn encode(self, buffer: &mut [u8; 2 * MAX_VARINT_BYTES]) -> &[u8] {
        let mut length = 0;
        let mut push = |byte| {
            buffer[length] = byte;
            length += 1;
        };
        emit_varint(self.quantity, &mut push);
        if self.reserved > 0 {
            emit_varint(self.reserved, &mut push);
        }
        &buffer[..length]
    }

    #[inline]
    pub fn decode(mut value: &[u8]) -> Result<Self, DecodeError> {
        let quantity = read_varint(&mut value)?;
        let reserved = if value.is_empty() {
            0
        } else {
            read_varint(&mut value)?
        };
        Ok(Self { quantity, reserved })
    }
}

pub(crate) struct Task<'a> {
    pub site: &'a [u8],
    pub title: &'a [u8],
    pub owner: Option<&'a [u8]>,
}

impl<'a> Task<'a> {
    pub fn encode(&self) -> RowBuffer {
        let owner = self.owner.unwrap_or_default();
        encode_record(self.owner.is_some().into(), [self.site, self.title, owner])
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (has_owner, [site, title, owner]) = decode_record(value)?;
        let owner = (has_owner != 0).then_some(owner);
        Ok(Self { site, title, owner })
    }
}

pub(crate) struct Handoff<'a> {
    pub source: StockKey<'a>,
    pub to: &'a [u8],
    pub quantity: u64,
}

impl<'a> Handoff<'a> {
    pub fn encode(&self) -> RowBuffer {
        encode_stock_record(self.quantity, self.source, self.to)
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (quantity, source, to) = decode_stock_record(value)?;
        Ok(Self {
            source,
            to,
            quantity,
        })
    }
}

pub(crate) struct Reservation<'a> {
    pub stock: StockKey<'a>,
    pub holder: &'a [u8],
    pub quantity: u64,
}

impl<'a> Reservation<'a> {
    pub fn encode(&self) -> RowBuffer {
        encode_stock_record(self.quantity, self.stock, self.holder)
    }

    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        let (quantity, stock, holder) = decode_stock_record(value)?;
        Ok(Self {
            stock,
            holder,
            quantity,
        })
    }
}

fn encode_stock_record(quantity: u64, stock: StockKey<'_>, name: &[u8]) -> RowBuffer {
    encode_record(quantity, [stock.site, stock.item, stock.lot, name])
}

fn decode_stock_record(value: &[u8]) -> Result<(u64, StockKey<'_>, &[u8]), DecodeError> {
    let (quantity, [site, item, lot, name]) = decode_record(value)?;
    Ok((quantity, StockKey { site, item, lot }, name))
}

/// Encodes a varint and `N` strings, each but the last with its length.
#[inline]
fn encode_record<const N: usize>(integer: u64, strings: [&[u8]; N]) -> RowBuffer {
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
fn decode_record<const N: usize>(mut value: &[u8]) -> Result<(u64, [&[u8]; N]), DecodeError> {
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
fn emit_varint(mut value: u64, mut push: impl FnMut(u8)) {
    while value >= 0x80 {
        push(value as u8 | 0x80);
        value >>= 7;
    }
    push(value as u8);
}
