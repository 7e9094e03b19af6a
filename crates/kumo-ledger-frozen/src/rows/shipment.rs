//! What the ledger keeps about handoffs that are not open under their own name.

use kumo_log::DecodeError;
use kumo_log::codec::{read_bytes, read_varint, write_varint};
use xxhash_rust::xxh3::xxh3_64;

use super::{Handoff, Route, decode_record, encode_record};
use crate::MAX_NAME_BYTES;

/// The records of one name, without the oldest ones that exceed it. Each change copies them all, so this
/// bounds the memory that one entry can take.
const MAX_SHIPMENT_LIST_BYTES: usize = 16 << 10;
pub const MAX_ALIAS_NUMBER: u64 = 1000;
/// The deliveries that each site's row lists.
pub const RECENT_DELIVERY_COUNT: u64 = 64;
const FINGERPRINT_BYTES: usize = 3;
const ALIAS_SEPARATOR: char = '~';
const MAX_ALIAS_SUFFIX_BYTES: usize = 5;

#[derive(Clone, Copy, PartialEq)]
pub enum ShipmentState {
    /// The goods were accepted by content, and the offer is not in the order yet.
    ReceivedEarly,
    /// The offer became a conflict.
    OfferRejected,
    /// The offer was corrected, and opened under the name with this alias number.
    Opened(u64),
    /// The source was credited while it had this count stamp.
    Cancelled(u64),
    /// The destination was credited.
    Accepted,
}

/// One handoff whose offer, cancellation and acceptance may still meet in a merge.
#[derive(Clone)]
pub struct Shipment {
    pub state: ShipmentState,
    /// The member whose entry created the record.
    pub writer: Vec<u8>,
    /// An encoded [`Handoff`].
    pub handoff: Vec<u8>,
}

impl Shipment {
    pub fn encode_list(shipments: &[Self]) -> Vec<u8> {
        let (mut value, mut starts) = (Vec::new(), Vec::new());
        for shipment in shipments {
            starts.push(value.len());
            let state = match shipment.state {
                ShipmentState::ReceivedEarly => 0,
                ShipmentState::OfferRejected => 1,
                ShipmentState::Opened(alias_number) => 2 | alias_number << 3,
                ShipmentState::Cancelled(count_stamp) => 3 | count_stamp << 3,
                ShipmentState::Accepted => 4,
            };
            let record = encode_record(state, [&shipment.writer, &shipment.handoff]);
            write_varint(&mut value, record.len() as u64);
            value.extend_from_slice(&record);
        }
        let start = starts
            .into_iter()
            .find(|start| value.len() - start <= MAX_SHIPMENT_LIST_BYTES);
        value.split_off(start.unwrap_or_default())
    }

    pub fn decode_list(mut value: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let mut shipments = Vec::new();
        while !value.is_empty() {
            let length = read_varint(&mut value)?;
            let (state, [writer, handoff]) = decode_record(read_bytes(&mut value, length)?)?;
            shipments.push(Self {
                state: match state & 7 {
                    0 => ShipmentState::ReceivedEarly,
                    1 => ShipmentState::OfferRejected,
                    2 => ShipmentState::Opened(state >> 3),
                    3 => ShipmentState::Cancelled(state >> 3),
                    4 => ShipmentState::Accepted,
                    _ => return Err(DecodeError::Invalid("shipment state")),
                },
                writer: writer.to_vec(),
                handoff: handoff.to_vec(),
            });
        }
        Ok(shipments)
    }

    pub fn decode_handoff(&self) -> Result<Handoff<'_>, DecodeError> {
        Handoff::decode(&self.handoff)
    }
}

/// Returns what `name` and its aliases have in common: `WB-2` for both `WB-2` and `WB-2~3`.
pub fn get_base_name(name: &[u8]) -> &[u8] {
    let base = match name.iter().rposition(|byte| !byte.is_ascii_digit()) {
        Some(index) if name[index] == ALIAS_SEPARATOR as u8 => &name[..index],
        _ => name,
    };
    let mut length = base.len().min(MAX_NAME_BYTES - MAX_ALIAS_SUFFIX_BYTES);
    while length > 0 && base.get(length).is_some_and(|byte| byte & 0xc0 == 0x80) {
        length -= 1;
    }
    &base[..length]
}

/// Returns the name under which a corrected offer opens. The `alias_number` 1 is `name` itself.
pub fn format_alias(name: &[u8], alias_number: u64) -> Vec<u8> {
    let suffix = format!("{ALIAS_SEPARATOR}{alias_number}");
    match alias_number {
        1 => name.to_vec(),
        _ => [get_base_name(name), suffix.as_bytes()].concat(),
    }
}

/// The handoffs that one site has accepted.
#[derive(Default)]
pub struct Deliveries<'a> {
    pub count: u64,
    /// Those of the last [`RECENT_DELIVERY_COUNT`], oldest first.
    fingerprints: &'a [u8],
}

impl<'a> Deliveries<'a> {
    pub fn decode(mut value: &'a [u8]) -> Result<Self, DecodeError> {
        Ok(Self {
            count: read_varint(&mut value)?,
            fingerprints: value,
        })
    }

    pub fn contains(&self, name: &[u8], route: Route<'_>) -> bool {
        (self.fingerprints.as_chunks().0).contains(&compute_fingerprint(name, route))
    }

    /// Encodes the row with one more delivery.
    pub fn encode_with(&self, name: &[u8], route: Route<'_>) -> Vec<u8> {
        let kept_bytes = (RECENT_DELIVERY_COUNT as usize - 1) * FINGERPRINT_BYTES;
        let kept = &self.fingerprints[self.fingerprints.len().saturating_sub(kept_bytes)..];
        let mut value = Vec::with_capacity(kept.len() + 16);
        write_varint(&mut value, self.count + 1);
        value.extend_from_slice(kept);
        value.extend_from_slice(&compute_fingerprint(name, route));
        value
    }
}

fn compute_fingerprint(name: &[u8], Route { source, .. }: Route<'_>) -> [u8; FINGERPRINT_BYTES] {
    let names = [get_base_name(name), source.site, source.item, source.lot];
    let [first, second, third, ..] = xxh3_64(&encode_record(0, names)).to_le_bytes();
    [first, second, third]
}
