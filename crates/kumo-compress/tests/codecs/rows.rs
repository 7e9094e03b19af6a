use std::collections::BTreeMap;

use kumo_compress::{MAX_PIECE_BYTES, Row, RowDecoder, RowEncoder};
use kumo_log::DecodeError;
use kumo_log::codec::write_varint;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::values::{damage_message, generate_integer, generate_record, generate_string};

pub type RowMap = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn list_rows(rows: &RowMap) -> Vec<Row<'_>> {
    rows.iter()
        .map(|(key, value)| (&key[..], &value[..]))
        .collect()
}

fn generate_value(random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut value = Vec::new();
    match random.random() {
        true => value = generate_record(random),
        false => write_varint(&mut value, generate_integer(random)),
    }
    value
}

/// Returns `base` with deletions, changes and up to `insertion_count` new rows.
pub fn generate_changes(random: &mut ChaCha8Rng, base: &RowMap, insertion_count: u32) -> RowMap {
    let mut rows = base.clone();
    rows.retain(|_, value| {
        match random.random_range(0..6) {
            0 => *value = generate_value(random),
            1 => value.extend(generate_string(random)),
            _ => {}
        }
        random.random_bool(0.9)
    });
    for _ in 0..insertion_count {
        let components =
            Vec::from_iter((0..random.random_range(0..6)).map(|_| generate_string(random)));
        let table = &b"s"[..random.random_range(0..10).min(1)];
        rows.insert(
            [table, &components.join(&0)].concat(),
            generate_value(random),
        );
    }
    rows
}

#[test]
fn any_rows_round_trip_against_any_base() {
    for seed in 0..24 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut encoder, mut decoder, mut base) =
            (RowEncoder::new(), RowDecoder::new(), RowMap::new());
        for _ in 0..6 {
            let insertion_count = random.random_range(0..600) >> random.random_range(0..10);
            let rows = generate_changes(random, &base, insertion_count);
            let base_rows = if random.random_bool(0.7) {
                list_rows(&base)
            } else {
                Vec::new()
            };
            let bytes = encoder.encode_piece(&base_rows, &list_rows(&rows));
            let decoded = decoder.decode_piece(&base_rows, &bytes);
            assert_eq!(
                decoded.as_ref().map(|rows| rows.iter().collect()),
                Ok(list_rows(&rows)),
                "seed {seed}"
            );
            base = rows;
        }
    }
}

#[test]
fn unchanged_and_deleted_ranges_take_a_few_bytes() {
    let base = generate_changes(&mut ChaCha8Rng::seed_from_u64(1), &RowMap::new(), 10_000);
    let mut rows = list_rows(&base);
    rows.retain(|(key, _)| key.starts_with(b"s"));
    for kept_count in [0, rows.len() / 2, rows.len()] {
        let byte_count = RowEncoder::new()
            .encode_piece(&rows, &rows[..kept_count])
            .len();
        assert!(
            byte_count < 32,
            "{byte_count} bytes for kept_count {kept_count}"
        );
    }
}

#[test]
fn a_piece_is_decoded_up_to_max_piece_bytes() {
    let rows: [Row<'_>; 1] = [(b"k", b"")];
    let bytes = RowEncoder::new().encode_piece(&rows, &rows);
    let value = vec![0; MAX_PIECE_BYTES];
    let decode = |value| {
        RowDecoder::new()
            .decode_piece(&[(b"k", value)], &bytes)
            .map(|rows| rows.len())
    };
    assert_eq!(decode(&value[1..]), Ok(1));
    assert!(matches!(
        decode(&value),
        Err(DecodeError::LimitExceeded {
            name: "decoded_bytes",
            ..
        })
    ));
}

#[test]
fn a_damaged_piece_fails_or_yields_sorted_rows() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let base = generate_changes(random, &RowMap::new(), 20);
    let rows = generate_changes(random, &base, 20);
    let bytes = RowEncoder::new().encode_piece(&list_rows(&base), &list_rows(&rows));
    for _ in 0..200 {
        let mut decoder = RowDecoder::new();
        match decoder.decode_piece(&list_rows(&base), &damage_message(random, &bytes)) {
            Ok(rows) => assert!(rows.iter().is_sorted_by(|left, right| left.0 < right.0)),
            Err(_) => assert!(decoder.decode_piece(&list_rows(&base), &bytes).is_err()),
        }
    }
}

#[test]
fn another_format_version_is_reported() {
    let error = DecodeError::UnsupportedVersion {
        format: "compressed stream",
        version: 1,
    };
    assert_eq!(RowDecoder::new().decode_piece(&[], &[1, 0]), Err(error));
}

/// Returns the bits per row of one piece with `rows`, which must round-trip.
fn measure_row_bits(rows: &RowMap) -> f64 {
    let bytes = RowEncoder::new().encode_piece(&[], &list_rows(rows));
    let decoded = RowDecoder::new().decode_piece(&[], &bytes).unwrap();
    assert!(decoded.iter().eq(list_rows(rows)));
    8.0 * bytes.len() as f64 / rows.len() as f64
}

#[test]
fn sorted_hashes_take_their_entropy() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let generate_row = |_| ([&b"R"[..], &random.random::<[u8; 5]>()].concat(), vec![1]);
    let bit_count = measure_row_bits(&(0..1 << 14).map(generate_row).collect());
    let entropy = 40.0 - 14.0 + std::f64::consts::LOG2_E;
    assert!(bit_count < entropy + 0.2, "{bit_count}");
}

#[test]
fn a_large_integer_with_few_distinct_values_takes_few_bits() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let identifiers: [u32; 32] = random.random();
    let generate_row = |index: u32| {
        let identifier = u64::from(identifiers[random.random_range(0..identifiers.len())]);
        let value = kumo_log::codec::encode(&(identifier << 4 | random.random_range(0..2)));
        (format!("s{index:06}").into_bytes(), value)
    };
    let bit_count = measure_row_bits(&(0..10_000).map(generate_row).collect());
    assert!(bit_count < 8.0, "{bit_count}");
}

#[test]
fn serial_keys_among_hashes_take_a_few_bits() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let mut rows = RowMap::new();
    for _ in 0..64 {
        let (start, mut serial) = (random.random::<u64>(), 0);
        for _ in 0..128 {
            serial += random.random_range(1..=4);
            for number in [start.wrapping_add(serial), random.random()] {
                rows.insert([b"R", &number.to_be_bytes()[3..]].concat(), vec![1]);
            }
        }
    }
    let bit_count = measure_row_bits(&rows);
    let entropy = (2.0 + 40.0 - 13.0 + std::f64::consts::LOG2_E) / 2.0;
    assert!(bit_count < entropy + 0.5, "{bit_count}");
}

#[test]
fn the_sign_and_the_flag_of_an_ascending_integer_take_no_bits() {
    let (random, mut stamp) = (&mut ChaCha8Rng::seed_from_u64(0), 1_u64 << 30);
    let generate_row = |index: u32| {
        stamp += random.random_range(4_096..8_192);
        let value = kumo_log::codec::encode(&(stamp << 1));
        (format!("t{index:06}").into_bytes(), value)
    };
    let bit_count = measure_row_bits(&(0..10_000).map(generate_row).collect());
    assert!(bit_count < 13.0, "{bit_count}");
}

#[test]
fn counters_with_a_rate_per_site_and_item_take_about_their_entropy() {
    for seed in 0..3 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut draw_rate = |_| 2_f64.powf(random.random_range(-3.0..3.0));
        let site_rates = Vec::from_iter((0..60).map(&mut draw_rate));
        let item_rates = Vec::from_iter((0..500).map(&mut draw_rate));
        let (mut base, mut rows, mut entropy) = (RowMap::new(), RowMap::new(), 0.0);
        for (site, site_rate) in site_rates.iter().enumerate() {
            for (item, item_rate) in item_rates.iter().enumerate() {
                // Draws from the Poisson distribution by inversion.
                let (rate, mut remainder) = (site_rate * item_rate, random.random::<f64>());
                let (mut count, mut probability) = (0_u32, f64::exp(-rate));
                while remainder > probability {
                    (count, remainder) = (count + 1, remainder - probability);
                    probability *= rate / f64::from(count);
                }
                entropy -= probability.log2();
                let key = format!("s{site:02}\0{item:03}\0lot").into_bytes();
                let encode_row = |count: u32| kumo_log::codec::encode(&(7, count, 0, 0, 2));
                base.insert(key.clone(), encode_row(1));
                rows.insert(key, encode_row(1 + count));
            }
        }
        let bytes = RowEncoder::new().encode_piece(&list_rows(&base), &list_rows(&rows));
        let decoded = RowDecoder::new().decode_piece(&list_rows(&base), &bytes);
        assert!(decoded.unwrap().iter().eq(list_rows(&rows)), "seed {seed}");
        let ratio = 8.0 * bytes.len() as f64 / entropy;
        assert!(ratio < 1.15, "ratio {ratio} for seed {seed}");
    }
}
