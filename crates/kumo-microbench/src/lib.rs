//! Inputs for benchmarks of single components, derived from the standard workload.

pub mod merge;
mod styles;

use std::collections::BTreeSet;

use kumo_cluster::workload::{StandardWorkload, WorkloadArgs};
use kumo_ledger::{Ledger, parse_operation};
use kumo_log::{EntriesBuilder, EntryFields, Head, LogId, Payload, Slice};
use kumo_view::{Application, KeyList};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp;

pub use styles::{Style, apply_style};

/// The number of devices on the truck.
pub const DEVICE_COUNT: usize = 30;
/// The number of trucks that the standard fleet would fill. The last one is the standard truck.
pub const TRUCK_COUNT: usize = 40;
/// The number of operations of each device.
pub const BACKLOG_LENGTH: usize = 8000;

/// Returns the standard workload at full scale.
pub fn create_workload() -> StandardWorkload {
    StandardWorkload::new(&WorkloadArgs::default()).expect("the default arguments are valid")
}

/// Returns the JSON operations of the devices of the truck `truck_index`, device by device.
pub fn generate_backlog(workload: &StandardWorkload, truck_index: usize) -> Vec<String> {
    let devices = truck_index * DEVICE_COUNT..(truck_index + 1) * DEVICE_COUNT;
    devices
        .flat_map(|index| workload.generate_device(index))
        .collect()
}

/// Returns the bytes of valid JSON operations.
pub fn encode_operations(lines: &[String]) -> Vec<Vec<u8>> {
    let encode = |line: &String| parse_operation(line.as_bytes()).expect("generated JSON is valid");
    lines.iter().map(encode).collect()
}

/// Returns the distinct keys that `operations` declare, in ascending order.
pub fn collect_keys(operations: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut keys = KeyList::default();
    for operation in operations {
        Ledger.declare_keys(operation, &mut keys);
    }
    let sorted: BTreeSet<&[u8]> = keys.iter().collect();
    sorted.into_iter().map(<[u8]>::to_vec).collect()
}

/// Returns a value of a realistic size for a key of [`collect_keys`]. Seven of eight tasks and
/// handoffs have none, since they end within the backlog that creates them.
pub fn get_sample_value(key: &[u8]) -> Option<&'static [u8]> {
    match key[0] {
        b's' => Some(&[0x99, 0x03]),
        _ => (key[key.len() - 1] == b'1' || key[key.len() - 1] == b'2').then_some(&[b'x'; 32]),
    }
}

/// How timestamps and heads are distributed.
#[derive(Clone, Copy, Debug)]
pub enum Pacing {
    /// Requests of 1,000 operations, as `kumo bench merge` writes them.
    Bulk,
    /// One operation every 43 s on average, each with 0, 1 or 2 heads (50%, 30%, 20%) that are near
    /// the end of a random log.
    Interactive,
}

/// Divides `operations` evenly among `log_count` logs.
pub fn build_slices(operations: &[Vec<u8>], log_count: usize, pacing: Pacing) -> Vec<Slice> {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let logs: Vec<LogId> = (0..log_count).map(|_| LogId(random.random())).collect();
    let gaps = Exp::new(1.0 / 43_000.0).expect("the rate is positive");
    let chunks = operations.chunks(operations.len().div_ceil(log_count));
    let build_slice = |(operations, &log): (&[Vec<u8>], &LogId)| {
        let mut builder = EntriesBuilder::default();
        let mut timestamp_ms = 1_800_000_000_000 + random.random_range(0..120_000);
        for (index, bytes) in operations.iter().enumerate() {
            let (gap_ms, head_count) = match pacing {
                Pacing::Bulk if index % 1000 == 0 => (20, 1),
                Pacing::Bulk => (0, 0),
                Pacing::Interactive => {
                    let head_count = [0, 0, 0, 0, 0, 1, 1, 1, 2, 2][random.random_range(0..10)];
                    (random.sample::<f64, _>(gaps) as i64, head_count)
                }
            };
            timestamp_ms += gap_ms;
            let heads: Vec<Head> = (0..head_count)
                .map(|_| Head {
                    log: logs[random.random_range(0..log_count)],
                    length: index.saturating_sub(random.random_range(0..4)) as u64,
                })
                .collect();
            builder.push(&EntryFields {
                timestamp_ms,
                checkpoint_count: 200,
                heads: &heads,
                payload: Payload::Operation {
                    bytes,
                    writer_applied: true,
                    request: None,
                },
            });
        }
        Slice {
            log,
            start: 0,
            entries: builder.finish(),
        }
    };
    chunks.zip(&logs).map(build_slice).collect()
}
