//! What idempotency keys add to both codecs.

use kumo_compress::EntryEncoder;
use kumo_log::{EntriesBuilder, EntryFields, Hash, LogId, Payload, Request, Slice, pack};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::entries::DATABASE;

const LOG_COUNT: u8 = 30;
const LOG_LENGTH: u64 = 2000;

/// The bytes per operation in a pack and in a coded stream. `build_request` gets each entry's index.
fn measure_bytes(mut build_request: impl FnMut(u64) -> Option<Request>) -> [f64; 2] {
    let slices = Vec::from_iter((0..LOG_COUNT).map(|log| {
        let mut builder = EntriesBuilder::default();
        for index in 0..LOG_LENGTH {
            builder.push(&EntryFields {
                timestamp_ms: 1000 * index as i64,
                checkpoint_count: 0,
                heads: &[],
                payload: Payload::Operation {
                    bytes: &[1, 1],
                    writer_applied: true,
                    request: build_request(index),
                },
            });
        }
        Slice {
            log: LogId([log; 16]),
            start: 0,
            entries: builder.finish(),
        }
    }));
    let coded = EntryEncoder::new(DATABASE).encode_slices(&slices);
    [pack::encode(&slices).bytes.len(), coded.len()]
        .map(|length| length as f64 / (u64::from(LOG_COUNT) * LOG_LENGTH) as f64)
}

#[test]
fn requests_stay_within_their_byte_budgets() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let mut sequence = 0;
    // The precheck refuses 2% of the writes, whose numbers stay unused.
    let issued = measure_bytes(|index| {
        sequence = if index == 0 {
            0
        } else {
            sequence + 1 + u64::from(random.random_ratio(1, 50))
        };
        Some(Request::Issued { sequence })
    });
    let [short, long] = [true, false].map(|is_short| {
        measure_bytes(|index| {
            Some(Request::from_client_hash(
                &Hash(random.random()),
                0,
                index,
                is_short,
            ))
        })
    });
    let bulk = measure_bytes(|index| {
        Some(Request::from_client_hash(
            &Hash([7; 32]),
            index,
            index / 1024,
            true,
        ))
    });
    let unkeyed = measure_bytes(|_| None);
    for (name, actual, budget) in [
        ("issued", issued, 0.1),
        ("short tag", short, 4.1),
        ("long tag", long, 6.1),
        ("bulk write", bulk, 0.1),
    ] {
        let added = [0, 1].map(|codec| actual[codec] - unkeyed[codec]);
        println!("{name}: {added:.3?}");
        assert!(added.iter().all(|&bytes| bytes < budget), "{name}");
    }
}
