//! Packs and batches: round trips, limits and damaged input.

use kumo_log::batch::{self, Batch, MAX_BATCH_RUNS, RunInfo};
use kumo_log::codec::write_varint;
use kumo_log::pack::{self, MAX_PACK_BYTES, MAX_PACK_ENTRIES};
use kumo_log::{
    DatabaseId, DecodeError, Entries, EntriesBuilder, Entry, EntryFields, Head, Keypair, LogId,
    LogWriter, Payload, Slice, field,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn generate_integer(random: &mut ChaCha8Rng) -> u64 {
    random.random::<u64>() >> [0, 1, 43, 50, 57, 63][random.random_range(0..6)]
}

fn generate_value(random: &mut ChaCha8Rng) -> Vec<u8> {
    let number = random.random::<u64>();
    match random.random_range(0..9) {
        0 => Vec::new(),
        1 => format!("task-{number:016x}-{:x}", number % 4099).into(),
        2 => format!("{number:X}{number:X}").into(),
        3 => [format!("{number:016x}").as_bytes(), &[0xff]].concat(),
        4 => (0..number % 300).map(|_| random.random()).collect(),
        5 => "水 ماء вода ".repeat(number as usize % 4).into(),
        6 => "0".repeat(number as usize % 200).into(),
        _ => format!("item-{}", number % (1 + (number >> 56))).into(),
    }
}

fn generate_entries(random: &mut ChaCha8Rng, count: usize) -> Entries {
    let mut builder = EntriesBuilder::default();
    for _ in 0..count {
        let mut body = Vec::new();
        for _ in 0..random.random_range(0..5) {
            match [0, 0x3f, 0x40, 0x41, 0xff][random.random_range(0..5)] {
                tag @ ..0x40 => field::write_integer(&mut body, tag, generate_integer(random)),
                tag => field::write_bytes(&mut body, tag, &generate_value(random)),
            }
        }
        if random.random_bool(0.1) {
            body.extend([0x01, 0x80, 0x00]);
        }
        let heads: Vec<_> = (0..random.random_range(0..3))
            .map(|_| Head {
                log: LogId([random.random_range(0..8); 16]),
                length: generate_integer(random),
            })
            .collect();
        let kind = [0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 16, 19, 20, 23][random.random_range(0..14)];
        builder.push(&EntryFields {
            timestamp_ms: generate_integer(random) as i64,
            checkpoint_count: generate_integer(random),
            heads: &heads,
            payload: Payload::from_parts(kind, &body).unwrap_or(Payload::Empty),
        });
    }
    builder.finish()
}

fn generate_slices(seed: u64) -> Vec<Slice> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    (0..seed % 5)
        .map(|_| {
            let count = [0, 1, 5, 30, 700][random.random_range(0..5)];
            Slice {
                log: LogId([random.random_range(0..4); 16]),
                start: generate_integer(random) / 2,
                entries: generate_entries(random, count),
            }
        })
        .collect()
}

fn build_slice(operations: impl Iterator<Item = Vec<u8>>) -> Slice {
    let mut builder = EntriesBuilder::default();
    for bytes in operations {
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: 0,
            heads: &[],
            payload: Payload::from_parts(0, &bytes).unwrap(),
        });
    }
    Slice {
        log: LogId([1; 16]),
        start: 0,
        entries: builder.finish(),
    }
}

fn create_writer(index: u8) -> LogWriter {
    LogWriter::new(
        Keypair::from_seed([index; 32]),
        DatabaseId::default(),
        [index; 16],
    )
}

#[test]
fn packs_round_trip_and_have_a_reproducible_hash() {
    for seed in 0..200 {
        let slices = generate_slices(seed);
        let pack = pack::encode(&slices);
        let decoded = pack::decode(&pack.bytes).unwrap();
        assert_eq!(decoded, slices, "seed {seed}");
        assert_eq!(pack::compute_hash(&pack.bytes), Ok(pack.hash));
        assert_eq!(pack::encode(&decoded), pack);
    }
}

#[test]
fn packs_at_the_limits_round_trip() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let operation_bytes = MAX_PACK_BYTES / MAX_PACK_ENTRIES - 4;
    let operations =
        (0..MAX_PACK_ENTRIES).map(|_| random.random_iter().take(operation_bytes).collect());
    let whole = build_slice(operations);
    assert_eq!(whole.entries.byte_count(), MAX_PACK_BYTES);
    let slices: Vec<_> = (0..whole.end())
        .map(|index| Slice {
            start: u64::MAX - 1,
            ..whole.intersect(index..index + 1)
        })
        .collect();
    assert!(pack::decode(&pack::encode(&slices).bytes).unwrap() == slices);
}

#[test]
#[should_panic(expected = "MAX_PACK_ENTRIES")]
fn encoding_one_entry_above_the_limit_panics() {
    pack::encode(&[build_slice((0..=MAX_PACK_ENTRIES).map(|_| Vec::new()))]);
}

#[test]
fn random_identifiers_cost_little_more_than_their_entropy() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let styles: [fn(u128) -> String; 3] = [
        |id| format!("{id:032x}"),
        |id| format!("TASK/{:016X}-{:016X}", id >> 64, id as u64),
        |id| {
            format!(
                "{:08x}-{:04x}-{:020x}",
                id >> 96,
                (id >> 80) as u16,
                id << 48 >> 48
            )
        },
    ];
    for format_identifier in styles {
        let slice = build_slice((0..4000).map(|_| {
            let mut operation = Vec::new();
            field::write_bytes(
                &mut operation,
                0x40,
                format_identifier(random.random()).as_bytes(),
            );
            operation
        }));
        let size = pack::encode(&[slice]).bytes.len();
        assert!(size < 4000 * 33 / 2, "{size} bytes");
    }
}

#[test]
fn oversized_content_is_refused_before_decompression() {
    let mut bytes = vec![1];
    for _ in 0..3 {
        write_varint(&mut bytes, (MAX_PACK_BYTES as u64) << 1 | 1);
        bytes.extend([1, 0]);
    }
    let error = pack::compute_hash(&bytes).unwrap_err();
    assert!(matches!(
        error,
        DecodeError::LimitExceeded {
            name: "content_bytes",
            ..
        }
    ));
    let error = pack::decode(&[2]).unwrap_err();
    assert!(matches!(
        error,
        DecodeError::UnsupportedVersion { version: 2, .. }
    ));
}

#[test]
fn damaged_packs_give_an_error_or_valid_entries_with_another_hash() {
    let random = &mut ChaCha8Rng::seed_from_u64(3);
    for seed in 1..60 {
        let slices = generate_slices(seed);
        let pack = pack::encode(&slices);
        for _ in 0..60 {
            let mut bytes = pack.bytes.to_vec();
            let offset = random.random_range(0..bytes.len());
            assert!(pack::decode(&bytes[..offset]).is_err());
            bytes[offset] ^= 1 << random.random_range(0..8);
            let Ok(decoded) = pack::decode(&bytes) else {
                continue;
            };
            let mut entries = decoded.iter().flat_map(|slice| slice.entries.iter_bytes());
            assert!(entries.all(|entry| Entry::parse(entry).is_ok()));
            assert!(decoded == slices || pack::compute_hash(&bytes) != Ok(pack.hash));
        }
    }
}

#[test]
fn batches_round_trip_and_list_their_runs() {
    let random = &mut ChaCha8Rng::seed_from_u64(4);
    let mut writers = [create_writer(1), create_writer(2)];
    for append_count in 0..30 {
        let mut runs = Vec::new();
        for _ in 0..append_count % 6 {
            let count = [1, 3, 900][random.random_range(0..3)];
            let appended =
                writers[random.random_range(0..2)].append(&generate_entries(random, count));
            runs.extend(appended.into_iter().filter(|_| random.random_bool(0.8)));
        }
        let batch = Batch::encode(runs.clone());
        assert_eq!(Batch::decode(batch.bytes().clone()).unwrap().runs(), runs);
        let expected: Vec<_> = runs.iter().map(RunInfo::from).collect();
        assert_eq!(batch::read_directory(batch.bytes()).unwrap(), expected);
        let length = random.random_range(0..batch.bytes().len());
        assert!(Batch::decode(batch.bytes().slice(..length)).is_err());
    }
}

#[test]
fn split_runs_divides_at_each_limit() {
    for (operation_bytes, limit) in [(0, MAX_BATCH_RUNS), ((1 << 20) - 4, 16)] {
        let entries = build_slice([vec![0xfe; operation_bytes]].into_iter()).entries;
        let runs = vec![create_writer(1).append(&entries).remove(0); limit + 1];
        let lists: Vec<_> = batch::split_runs(&runs).collect();
        assert_eq!(lists.iter().map(Vec::len).collect::<Vec<_>>(), [limit, 1]);
        let batch = Batch::encode(lists[0].clone());
        assert!(Batch::decode(batch.bytes().clone()).unwrap() == batch);
    }
}
