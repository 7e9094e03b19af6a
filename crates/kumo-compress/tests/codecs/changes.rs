use std::collections::BTreeSet;

use kumo_compress::{Change, ChangeDecoder, ChangeEncoder};
use kumo_log::DecodeError;
use kumo_log::codec::encode;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rows::{RowMap, generate_changes};
use crate::values::{damage_message, generate_integer};

/// The base of every row whose key has a length that `unknown_divisor` divides is unknown.
fn list_changes<'a>(base: &'a RowMap, rows: &'a RowMap, unknown_divisor: usize) -> Vec<Change<'a>> {
    let keys = BTreeSet::from_iter(base.keys().chain(rows.keys())).into_iter();
    let changed = keys.filter(|key| !key.is_empty() && base.get(*key) != rows.get(*key));
    Vec::from_iter(changed.map(|key| {
        let is_base_known = key.len() % unknown_divisor != 0;
        Change {
            key,
            is_abbreviated: is_base_known && !key.contains(&0) && key.len().is_multiple_of(2),
            is_base_known,
            base: base.get(key).filter(|_| is_base_known).map(Vec::as_slice),
            value: rows.get(key).map(Vec::as_slice),
        }
    }))
}

fn apply_piece(
    decoder: &mut ChangeDecoder,
    base: &RowMap,
    bytes: &[u8],
    rows: &mut RowMap,
) -> Result<(), DecodeError> {
    let read_base = |changes: &[Change<'_>], visit: &mut dyn FnMut(usize, &[u8])| {
        for (index, change) in changes.iter().enumerate() {
            base.get(change.key)
                .into_iter()
                .for_each(|value| visit(index, value));
        }
        Ok(())
    };
    decoder.decode_piece(bytes, read_base, |change| match change.value {
        Some(value) => drop(rows.insert(change.key.to_vec(), value.to_vec())),
        None => drop(rows.remove(change.key)),
    })
}

/// Asserts that the step from `base` to `rows` round-trips, and returns its size.
fn check_step(base: &RowMap, rows: &RowMap, unknown_divisor: usize) -> usize {
    let (mut encoder, mut decoder, mut decoded) = (
        ChangeEncoder::default(),
        ChangeDecoder::default(),
        base.clone(),
    );
    let mut byte_count = 0;
    for changes in list_changes(base, rows, unknown_divisor).chunks(700) {
        let bytes = encoder.encode_piece(changes);
        apply_piece(&mut decoder, base, &bytes, &mut decoded).unwrap();
        byte_count += bytes.len();
    }
    let is_key = |row: &(&Vec<u8>, &Vec<u8>)| !row.0.is_empty();
    assert!(decoded.iter().filter(is_key).eq(rows.iter().filter(is_key)));
    byte_count
}

/// Returns rows with groups and suffixes, with binary keys, and with packed integers.
fn generate_records(random: &mut ChaCha8Rng, base: &RowMap, write_count: usize) -> RowMap {
    let mut rows = base.clone();
    for _ in 0..write_count {
        let [site, item, lot] =
            [20, 300, 3].map(|count| random.random_range(0..count) >> random.random_range(0..3));
        let key = match random.random_range(0..8) {
            0 => [&b"R"[..], &random.random::<[u8; 5]>()].concat(),
            1 => [&b"T"[..], &[site as u8; 16], &(item as u64).to_be_bytes()].concat(),
            _ => format!("ssite {site}\0item-{item}\0{lot}").into_bytes(),
        };
        let integers = [
            generate_integer(random),
            random.random_range(0..9),
            random.random_range(0..4_u64) << 38 | random.random_range(0..99_999),
            random.random_range(0..999) << 8,
            random.random_range(0..999) * 1000,
        ];
        rows.insert(
            key,
            encode(&integers).repeat(random.random_range(0..24) / 20 * 9 + 1),
        );
    }
    rows
}

#[test]
fn any_changes_round_trip() {
    for seed in 0..24 {
        let (random, mut base) = (&mut ChaCha8Rng::seed_from_u64(seed), RowMap::new());
        for unknown_divisor in [usize::MAX, 3, usize::MAX, 1] {
            let [insertion_count, write_count] =
                [600, 4_000].map(|count| count >> random.random_range(0..8));
            let rows = generate_changes(random, &base, insertion_count);
            let rows = generate_records(random, &rows, write_count as usize);
            check_step(&base, &rows, unknown_divisor);
            base = rows;
        }
    }
}

#[test]
fn changes_round_trip_beyond_the_sizes_of_the_dictionaries_and_the_contexts() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let rows = RowMap::from_iter((0..80_000).map(|index| {
        let word: String = (0..5)
            .map(|_| random.random_range('\u{900}'..'\u{1000}'))
            .collect();
        let name = format!("name-{:020}", index / 2);
        (
            format!("s{}\0{index}", index / 20_000).into(),
            encode(&(name, word + " a")),
        )
    }));
    check_step(&RowMap::new(), &rows, usize::MAX);
}

#[test]
fn random_names_take_little_more_than_their_entropy() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let rows = RowMap::from_iter((0..1 << 14).map(|_| {
        (
            format!("t{:032x}", random.random::<u128>()).into(),
            Vec::new(),
        )
    }));
    // A sorted set of 2^14 names has 14 - log2(e) bits less for each.
    let bit_count = check_step(&RowMap::new(), &rows, usize::MAX) * 8 / rows.len();
    assert!((115..=118).contains(&bit_count), "{bit_count}");
}

#[test]
fn an_edit_of_a_long_value_takes_the_bytes_of_its_changed_part() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let numbers = Vec::from_iter((0..2_000).map(|_| random.random::<u32>()));
    let [base, rows] = ["вода", "вона"].map(|word| {
        RowMap::from([(
            b"k".into(),
            format!(r#"[{numbers:?},"{word}",{numbers:?}]"#).into(),
        )])
    });
    assert!(check_step(&base, &rows, usize::MAX) < 40);
}

#[test]
fn a_damaged_piece_causes_no_panic_and_an_error_ends_the_stream() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let base = generate_records(random, &RowMap::new(), 200);
    let mut error_count = 0;
    for _ in 0..300 {
        let rows = generate_changes(random, &base, 10);
        let rows = generate_records(random, &rows, 100);
        let bytes = ChangeEncoder::default().encode_piece(&list_changes(&base, &rows, 5));
        let (mut decoder, damaged) = (ChangeDecoder::default(), damage_message(random, &bytes));
        if apply_piece(&mut decoder, &base, &damaged, &mut RowMap::new()).is_err() {
            error_count += 1;
            assert!(apply_piece(&mut decoder, &base, &bytes, &mut RowMap::new()).is_err());
        }
    }
    assert!(error_count > 250, "{error_count}");
}
