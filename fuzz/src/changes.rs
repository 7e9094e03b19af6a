//! The codec of a step's changes.

use std::collections::BTreeMap;

use kumo_compress::{Change, ChangeDecoder, ChangeEncoder};
use kumo_log::DecodeError;

use crate::{encode_step, split_steps};

/// The opcodes. Any other one is a row: its lowest bit selects the base or the new value, and the rest is its key's length.
const DECODE: u8 = 0;
const ENCODE: u8 = 1;
const MAX_REPEAT_COUNT: u8 = 24;

type Rows<'a> = BTreeMap<&'a [u8], [Option<&'a [u8]>; 2]>;

/// Round-trips the rows so far for each [`ENCODE`], as often as its payload is long, so that adaptive shortcuts start.
/// The payload of a [`DECODE`] is the decoder's last piece.
pub fn check_change_stream(input: &[u8]) {
    let (mut encoder, mut decoder, mut rows) = (
        ChangeEncoder::default(),
        ChangeDecoder::default(),
        Rows::new(),
    );
    let mut piece_count = 0;
    for (opcode, bytes) in split_steps(input) {
        match opcode {
            DECODE => return drop(decode_piece(&mut decoder, &rows, bytes, |_| ())),
            ENCODE => {
                for &flags in bytes
                    .iter()
                    .take(usize::from(MAX_REPEAT_COUNT) - piece_count)
                {
                    let changes = list_changes(&rows, flags);
                    let (bytes, mut expected) = (encoder.encode_piece(&changes), changes.iter());
                    let check_change =
                        |change: Change<'_>| assert_eq!(Some(&change), expected.next());
                    decode_piece(&mut decoder, &rows, &bytes, check_change).unwrap();
                    assert_eq!(expected.next(), None);
                    piece_count += 1;
                }
            }
            _ if bytes.is_empty() => {}
            _ => {
                let (key, value) = bytes.split_at(usize::from(opcode / 2).min(bytes.len()));
                rows.entry(key).or_default()[usize::from(opcode % 2)] = Some(value);
            }
        }
    }
}

/// The bits of `flags` select the rows that are omitted, abbreviated or without a known base.
fn list_changes<'a>(rows: &Rows<'a>, flags: u8) -> Vec<Change<'a>> {
    let changes = (0..)
        .zip(rows)
        .filter_map(|(index, (&key, &[base, value]))| {
            let bits = flags.rotate_right(index % 8);
            let is_base_known = bits & 3 != 3;
            (bits & 7 != 5).then_some(Change {
                key,
                is_abbreviated: bits & 3 == 2 && !key.contains(&0),
                is_base_known,
                base: base.filter(|_| is_base_known),
                value,
            })
        });
    changes.collect()
}

fn decode_piece(
    decoder: &mut ChangeDecoder,
    rows: &Rows<'_>,
    bytes: &[u8],
    visit: impl FnMut(Change<'_>),
) -> Result<(), DecodeError> {
    let read_base = |changes: &[Change<'_>], visit: &mut dyn FnMut(usize, &[u8])| {
        assert!(changes.is_sorted_by(|left, right| left.key < right.key));
        for (index, change) in changes.iter().enumerate() {
            (rows.get(change.key).and_then(|values| values[0])).inspect(|base| visit(index, base));
        }
        Ok(())
    };
    decoder.decode_piece(bytes, read_base, visit)
}

pub(crate) fn generate_change_streams(values: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let keys = [
        &b"sa\0b\0c"[..],
        b"sa\0d\0c",
        b"sb\0b\0c",
        b"sb\0d\0c",
        b"R\x81\x02",
        b"R\x91\x02",
        b"ttask-1",
        b"ttask-2",
    ];
    let record =
        kumo_log::codec::encode(&[300, 2, 0, 0, 2, 29 << 38 | 1_800_000_000, 1, 0, 77_u64 << 8]);
    let values = [&record[..], br#"{"a":[4.5,"two words"]}"#]
        .into_iter()
        .chain(values.iter().map(Vec::as_slice));
    let values = Vec::from_iter(values.cycle().take(2 * keys.len()));
    let (mut rows, mut steps) = (Rows::new(), Vec::new());
    for (key, values) in keys.into_iter().zip(values.chunks(2)) {
        rows.insert(key, [Some(values[0]), Some(values[1])]);
        for (opcode, value) in (2 * key.len() as u8..).zip(values) {
            steps.extend(encode_step(opcode, &[key, value].concat()));
        }
    }
    let (mut encoder, changes) = (ChangeEncoder::default(), list_changes(&rows, 0));
    Vec::from_iter((0..3).map(|count| {
        let piece = encode_step(DECODE, &encoder.encode_piece(&changes));
        [steps.clone(), encode_step(ENCODE, &vec![0; count]), piece].concat()
    }))
}
