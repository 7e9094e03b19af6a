//! The text in a waybill's QR codes. `docs/formats/waybill.md` specifies it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use data_encoding::BASE32_NOPAD;
use kumo_ledger::query::{ShipmentItem, ShipmentLine};
use kumo_ledger::{MAX_OPERATION_BYTES, MAX_QUANTITY};
use kumo_log::codec;
use xxhash_rust::xxh3::xxh3_64;

/// Base 32 lacks the digit 1, so the prefix occurs nowhere else in a code.
const PREFIX: &str = "KUMO1";
const TERMINATOR: char = '9';
/// This gives a QR code of at most version 20, which a tablet's camera resolves at a width of 6 cm.
const MAX_PART_BYTES: usize = 580;
const COMPRESSION_LEVEL: i32 = 19;
const CHECKSUM_BYTES: usize = 4;

/// The shipment, its source, destination and label, and the item, lot and quantity of each line.
type Content = (
    String,
    String,
    String,
    Option<String>,
    Vec<(String, String, u64)>,
);
/// The checksum of the compressed content, the part's index, the number of parts, and its bytes of that content.
type Part = ([u8; CHECKSUM_BYTES], u16, u16, Vec<u8>);

/// What a set of scanned codes gives.
#[derive(Debug, PartialEq)]
pub enum ScannedWaybill {
    /// The shipment, and the expiry date of each line. It has no dates if no lot has one.
    Complete(ShipmentItem, Vec<Option<String>>),
    /// The numbers, from 1, of the codes that are not scanned yet.
    Incomplete(Vec<u16>),
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

pub fn has_code(text: &str) -> bool {
    remove_symbology_prefixes(text).starts_with(PREFIX)
}

/// Returns `text` in upper case, without white space and the `]Q1` that a scanner may type before each QR code.
fn remove_symbology_prefixes(text: &str) -> String {
    let text = String::from_iter(text.split_whitespace()).to_ascii_uppercase();
    text.replace("]Q1", "")
}

/// Returns the text of each QR code of `shipment`. It has only letters and digits, which any scanner can type.
pub fn encode_waybill(
    shipment: &ShipmentItem,
    expiry_dates: &[Option<String>],
) -> Result<Vec<String>> {
    let ShipmentItem {
        shipment,
        from,
        to,
        lines,
        waybill,
        ..
    } = shipment.clone();
    let content: Content = (
        shipment,
        from,
        to,
        waybill,
        lines
            .into_iter()
            .map(|line| (line.item, line.lot, line.quantity))
            .collect(),
    );
    let mut bytes = codec::encode(&content);
    if expiry_dates.iter().any(Option::is_some) {
        bytes.extend(codec::encode(&expiry_dates));
    }
    let bytes = zstd::bulk::compress(&bytes, COMPRESSION_LEVEL)?;
    let chunks = bytes.chunks(bytes.len().div_ceil(bytes.len().div_ceil(MAX_PART_BYTES)));
    let (content_checksum, part_count) = (compute_checksum(&bytes), chunks.len().try_into()?);
    let encode_part = |(index, chunk): (u16, &[u8])| {
        let part: Part = (content_checksum, index, part_count, chunk.to_vec());
        let mut bytes = codec::encode(&part);
        bytes.extend(compute_checksum(&bytes));
        format!("{PREFIX}{}{TERMINATOR}", BASE32_NOPAD.encode(&bytes))
    };
    Ok((0..).zip(chunks).map(encode_part).collect())
}

/// Reads codes in any order and case, with repetitions and white space.
pub fn decode_waybill(text: &str) -> Result<ScannedWaybill> {
    let text = remove_symbology_prefixes(text);
    let (mut identity, mut chunks) = (None, BTreeMap::new());
    for code in text.split(PREFIX).skip(1) {
        let (checksum, index, part_count, chunk) = decode_part(code)
            .context("the code is incomplete or misread; scan it again, and check that the scanner has the device's keyboard layout")?;
        ensure!(
            *identity.get_or_insert((checksum, part_count)) == (checksum, part_count),
            "the codes are from different waybills"
        );
        chunks.insert(index, chunk);
    }
    let (checksum, part_count) = identity.context("the text is no code of a waybill")?;
    if chunks.len() < part_count.into() {
        let missing_indexes = (0..part_count).filter(|index| !chunks.contains_key(index));
        return Ok(ScannedWaybill::Incomplete(
            missing_indexes.map(|index| index + 1).collect(),
        ));
    }
    let bytes = Vec::from_iter(chunks.into_values().flatten());
    ensure!(
        compute_checksum(&bytes) == checksum,
        "the codes are from different waybills"
    );
    let bytes = zstd::bulk::decompress(&bytes, MAX_OPERATION_BYTES)?;
    let ((shipment, from, to, waybill, lines), remainder) =
        codec::decode_prefix::<Content>("waybill", &bytes)?;
    let expiry_dates = match remainder {
        [] => Vec::new(),
        bytes => codec::decode("expiry dates", bytes)?,
    };
    let lines = Vec::from_iter(lines.into_iter().map(|(item, lot, quantity)| ShipmentLine {
        item,
        lot,
        quantity,
    }));
    ensure!(
        lines.iter().all(|line| line.quantity <= MAX_QUANTITY),
        "the waybill has a quantity above {MAX_QUANTITY}"
    );
    Ok(ScannedWaybill::Complete(
        ShipmentItem {
            shipment,
            from,
            to,
            lines,
            waybill,
            dispatched_on: None,
        },
        expiry_dates,
    ))
}

fn decode_part(code: &str) -> Option<Part> {
    let bytes = BASE32_NOPAD
        .decode(code.strip_suffix(TERMINATOR)?.as_bytes())
        .ok()?;
    let (bytes, checksum) = bytes.split_last_chunk()?;
    let part: Part = codec::decode("waybill part", bytes).ok()?;
    (compute_checksum(bytes) == *checksum && part.1 < part.2).then_some(part)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_shipment(line_count: u64) -> ShipmentItem {
        let build_line = |index: u64| ShipmentLine {
            item: format!("médicament {index}"),
            lot: format!("{:08X}", xxh3_64(&index.to_le_bytes()) as u32),
            quantity: 40 + index,
        };
        ShipmentItem {
            shipment: "KS-0000-0000-0000".into(),
            from: "depot".into(),
            to: "camp".into(),
            lines: (0..line_count).map(build_line).collect(),
            waybill: Some("WB-1".into()),
            dispatched_on: None,
        }
    }

    #[test]
    fn a_printed_code_stays_readable() {
        let code = "KUMO1FB2IUZQAAFASRNJP7UQDZRIBAD2AEEKLKMWTABLEMVYG65AEMNQW24ABARLUELJRAEGW3Q5JMRUWGYLNMVXHIIBQBA3EMOBXIFBUIOJIAIACQGYAQALGW2OKQU9";
        assert_eq!(
            decode_waybill(code).unwrap(),
            ScannedWaybill::Complete(build_shipment(1), Vec::new())
        );
    }

    #[test]
    fn codes_are_read_in_any_order_and_case() {
        assert_eq!(encode_waybill(&build_shipment(25), &[]).unwrap().len(), 1);
        let shipment = build_shipment(1000);
        let mut codes = encode_waybill(&shipment, &[]).unwrap();
        assert_eq!(
            decode_waybill(&codes[2..].concat()).unwrap(),
            ScannedWaybill::Incomplete(vec![1, 2])
        );
        codes.reverse();
        let text = codes.join("\r\n").to_lowercase() + &codes[0];
        assert_eq!(
            decode_waybill(&text).unwrap(),
            ScannedWaybill::Complete(shipment, Vec::new())
        );
        assert!(
            decode_waybill(&(text + &encode_waybill(&build_shipment(1), &[]).unwrap()[0])).is_err()
        );
    }

    #[test]
    fn a_wrong_or_missing_character_is_an_error() {
        let code = encode_waybill(&build_shipment(25), &[]).unwrap().remove(0);
        for index in 0..code.len() {
            for replacement in ["", "A", "Q"] {
                let damaged = [&code[..index], replacement, &code[index + 1..]].concat();
                assert_eq!(decode_waybill(&damaged).is_ok(), damaged == code, "{index}");
            }
        }
    }
}
