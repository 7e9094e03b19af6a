use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_log::batch::MAX_BATCH_BYTES;
use kumo_log::field::write_bytes;
use kumo_log::{
    DatabaseId, DecodeError, Entries, EntriesBuilder, Entry, EntryFields, Head, Keypair, LogId,
    LogWriter, Payload, Run, RunSignature, Slice,
};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::values::{damage_message, generate_integer, generate_record};

pub const DATABASE: DatabaseId = DatabaseId([1; 32]);

pub fn build_entry(
    timestamp_ms: i64,
    checkpoint_count: u64,
    heads: &[Head],
    payload: Payload<'_>,
) -> Entries {
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms,
        checkpoint_count,
        heads,
        payload,
    });
    builder.finish()
}

pub fn open_writers(writer_count: u8) -> Vec<LogWriter> {
    (0..writer_count)
        .map(|index| LogWriter::new(Keypair::from_seed([index; 32]), DATABASE, [index; 16]))
        .collect()
}

/// Returns current, stale, future, unknown and repeated heads, usually sorted.
fn generate_heads(random: &mut ChaCha8Rng, writers: &[LogWriter]) -> Vec<Head> {
    let mut heads = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
        let mut head = writers[random.random_range(0..writers.len())].head();
        match random.random_range(0..20) {
            0 => head.log = LogId([random.random_range(0..4); 16]),
            1 => head.length = generate_integer(random),
            2..6 => head.length = head.length.saturating_sub(random.random_range(1..4)),
            _ => {}
        }
        head
    }));
    if random.random_bool(0.9) {
        heads.sort();
    }
    heads
}

/// Returns one run for each of `entry_count` new entries of any kind.
fn generate_runs(random: &mut ChaCha8Rng, writers: &mut [LogWriter], entry_count: i64) -> Vec<Run> {
    let generate_run = |index: i64| {
        let timestamp_ms = match random.random_range(0..10) {
            0 => generate_integer(random).wrapping_add(1) as i64,
            1..5 => index * 1000,
            _ => index * 1000 + random.random_range(-3000..3000),
        };
        let (heads, body) = (generate_heads(random, writers), generate_record(random));
        let kind = match random.random_range(0..30_u8) {
            keyed_kind @ 16..24 => keyed_kind,
            value => value.saturating_sub(24),
        };
        let payload = Payload::from_parts(kind, &body).unwrap_or(Payload::Empty);
        let entry = build_entry(timestamp_ms, generate_integer(random), &heads, payload);
        writers[random.random_range(0..writers.len())]
            .append_in_term(
                &entry,
                (index % 30 >= 10).then_some(kumo_log::TermId([(index / 10) as u8; 8])),
            )
            .remove(0)
    };
    (0..entry_count).map(generate_run).collect()
}

pub fn join_runs(mut runs: Vec<Run>) -> Vec<Run> {
    runs.sort_by_key(|run| run.slice.log);
    runs.chunk_by(|left, right| left.slice.log == right.slice.log)
        .map(Run::concatenate)
        .collect()
}

#[test]
fn any_runs_round_trip_in_any_order() {
    for seed in 0..24 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut writers = open_writers([1, 3, 8, 100][seed as usize % 4]);
        let (mut encoder, mut decoder) = (EntryEncoder::new(DATABASE), EntryDecoder::new(DATABASE));
        for _ in 0..6 {
            let entry_count = random.random_range(0..600) >> random.random_range(0..10);
            let mut runs = generate_runs(random, &mut writers, entry_count);
            match random.random_range(0..6) {
                0 => runs.shuffle(random),
                1 => runs.retain(|_| random.random()),
                2 => runs
                    .iter_mut()
                    .for_each(|run| run.header.nonce[0] = random.random_range(0..2)),
                3 => runs
                    .iter_mut()
                    .step_by(2)
                    .for_each(|run| run.signature = RunSignature::default()),
                _ => runs = join_runs(runs),
            }
            if random.random_bool(0.3) {
                // The first entries of each log are left out, so some slices are empty.
                let slices =
                    Vec::from_iter(runs.iter().map(|run| run.slice.intersect(2..u64::MAX)));
                let bytes = encoder.encode_slices(&slices);
                assert_eq!(
                    decoder.decode_slices(&bytes, MAX_BATCH_BYTES),
                    Ok(slices),
                    "seed {seed}"
                );
            }
            let entry_bytes = runs.iter().map(|run| run.slice.entries.byte_count()).sum();
            let bytes = encoder.encode_batch(&runs);
            assert_eq!(
                decoder.decode_batch(&bytes, entry_bytes),
                Ok(runs),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_stream_round_trips_beyond_the_limits_of_its_tables() {
    let (mut encoder, mut decoder) = (EntryEncoder::new(DATABASE), EntryDecoder::new(DATABASE));
    let get_log = |number: u64| LogId(u128::from(number / 4).to_le_bytes());
    let build_slice = |number: u64| {
        let mut bytes = Vec::new();
        for name in [2 * number, 2 * number + 1, number] {
            write_bytes(
                &mut bytes,
                0x40,
                format!("a b c d e f g h i j k l m n o p {name}").as_bytes(),
            );
        }
        write_bytes(
            &mut bytes,
            0x40 | number as u8,
            &number.to_le_bytes()[..number as usize % 5],
        );
        let heads = [Head {
            log: get_log(3 * number),
            length: 1,
        }];
        let entries = build_entry(
            0,
            0,
            &heads,
            Payload::Operation {
                bytes: &bytes,
                writer_applied: true,
                request: None,
            },
        );
        Slice {
            log: get_log(number),
            start: number % 4,
            entries,
        }
    };
    for start in (0..90_000).step_by(10_000) {
        let slices = Vec::from_iter((start..start + 10_000).map(build_slice));
        let bytes = encoder.encode_slices(&slices);
        assert!(
            decoder.decode_slices(&bytes, MAX_BATCH_BYTES) == Ok(slices),
            "start {start}"
        );
    }
}

#[test]
fn a_batch_above_max_entry_bytes_fails_and_ends_the_stream() {
    let runs = generate_runs(&mut ChaCha8Rng::seed_from_u64(1), &mut open_writers(2), 20);
    let entry_bytes: usize = runs.iter().map(|run| run.slice.entries.byte_count()).sum();
    let (mut encoder, mut decoder) = (EntryEncoder::new(DATABASE), EntryDecoder::new(DATABASE));
    let result = decoder.decode_batch(&encoder.encode_batch(&runs), entry_bytes - 1);
    assert!(matches!(
        result,
        Err(DecodeError::LimitExceeded {
            name: "decoded_bytes",
            ..
        })
    ));
    assert!(
        decoder
            .decode_batch(&encoder.encode_batch(&[]), MAX_BATCH_BYTES)
            .is_err()
    );
}

#[test]
fn a_damaged_batch_yields_no_verified_run_that_was_not_sent() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let runs = join_runs(generate_runs(random, &mut open_writers(3), 30));
    let bytes = EntryEncoder::new(DATABASE).encode_batch(&runs);
    let mut error_count = 0;
    for _ in 0..200 {
        let result = EntryDecoder::new(DATABASE)
            .decode_batch(&damage_message(random, &bytes), MAX_BATCH_BYTES);
        error_count += usize::from(result.is_err());
        for run in result.unwrap_or_default() {
            assert!(
                run.slice
                    .entries
                    .iter_bytes()
                    .all(|entry| Entry::parse(entry).is_ok())
            );
            assert!(run.verify(&DATABASE).is_err() || runs.contains(&run));
        }
    }
    assert!(error_count > 150, "error_count is {error_count}");
}

#[test]
fn a_stream_codes_the_term_of_all_its_runs_once() {
    let [plain_bytes, term_bytes] = [None, Some(kumo_log::TermId([7; 8]))].map(|term| {
        let (random, mut writers) = (&mut ChaCha8Rng::seed_from_u64(0), open_writers(30));
        let mut runs = generate_runs(random, &mut writers, 600);
        runs.iter_mut().for_each(|run| run.signature.term = term);
        EntryEncoder::new(DATABASE).encode_batch(&runs).len()
    });
    assert!(
        (7..=10).contains(&(term_bytes - plain_bytes)),
        "{term_bytes} bytes with a term, {plain_bytes} without"
    );
}
