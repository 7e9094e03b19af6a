//! Random values that reach every model.

use kumo_log::codec::write_varint;
use kumo_log::field::{write_bytes, write_integer};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const FRAGMENTS: &str = "tent|water| | | |  |, |4.5|7|-|{\"a\":|\"}|вода|ماء|पानी|水|น้ำ|é|🙂|\n";

pub fn generate_integer(random: &mut ChaCha8Rng) -> u64 {
    match random.random_range(0..4) {
        0 => random.random::<u64>() >> random.random_range(0..64),
        1 => u64::MAX >> random.random_range(0..64),
        _ => random.random_range(0..5),
    }
}

pub fn generate_string(random: &mut ChaCha8Rng) -> Vec<u8> {
    let fragments = Vec::from_iter(FRAGMENTS.split('|'));
    let length = random.random_range(0..200) >> random.random_range(0..8);
    match random.random_range(0..5) {
        0 => (0..length).map(|_| random.random()).collect(),
        1 => format!("site {}", random.random_range(0..4)).into(),
        2 => format!("task-{:05}", random.random_range(0..150)).into(),
        _ => (0..length)
            .flat_map(|_| fragments[random.random_range(0..fragments.len())].bytes())
            .collect(),
    }
}

/// Returns tagged fields, with or without a trailer that is not a field, or an unstructured string.
pub fn generate_record(random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut record = Vec::new();
    for _ in 0..random.random_range(0..24) >> random.random_range(0..4) {
        match random.random_range(0..8) {
            0 | 1 => write_integer(
                &mut record,
                random.random_range(0..4),
                generate_integer(random),
            ),
            2 => write_bytes(&mut record, 0xff, &[random.random_range(0..3)]),
            tag => write_bytes(&mut record, 0x40 + tag, &generate_string(random)),
        }
    }
    match random.random_range(0..10) {
        0 => record = generate_string(random),
        1 => record.extend(generate_string(random)),
        2 => write_varint(&mut record, generate_integer(random)),
        _ => {}
    }
    record
}

/// Truncates, extends or alters `message`.
pub fn damage_message(random: &mut ChaCha8Rng, message: &[u8]) -> Vec<u8> {
    let (mut damaged, index) = (message.to_vec(), random.random_range(0..message.len()));
    match random.random_range(0..4) {
        0 => damaged.truncate(index),
        1 => damaged.insert(index, random.random()),
        _ => damaged[index] ^= 1 << random.random_range(0..8),
    }
    damaged
}
