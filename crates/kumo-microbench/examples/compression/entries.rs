//! The truck's upload.

use std::time::Duration;

use kumo_compress::{EntryDecoder, EntryEncoder};
use kumo_log::batch::{Batch, MAX_BATCH_BYTES};
use kumo_microbench::merge::DATABASE;

use crate::{measure_cpu_time, measure_memory, print_costs};

pub fn measure_entries(batches: Vec<Vec<u8>>) -> anyhow::Result<()> {
    let (mut encoder, mut decoder) = (EntryEncoder::new(DATABASE), EntryDecoder::new(DATABASE));
    let [mut encoding, mut decoding] = [Duration::ZERO; 2];
    let [mut entry_count, mut batch_bytes, mut coded_bytes] = [0; 3];
    encoder.take_costs();
    for bytes in batches {
        let (batch, runs) = Batch::decode(bytes.into())?.into_parts();
        let coded = measure_cpu_time(&mut encoding, || encoder.encode_batch(&runs));
        let decoded = measure_cpu_time(&mut decoding, || {
            decoder.decode_batch(&coded, MAX_BATCH_BYTES)
        })?;
        anyhow::ensure!(
            decoded == runs,
            "the decoded runs differ from the encoded ones"
        );
        entry_count += runs
            .iter()
            .map(|run| run.slice.entries.len())
            .sum::<usize>();
        batch_bytes += batch.len();
        coded_bytes += coded.len();
    }
    print_costs(encoder.take_costs(), entry_count as f64, "B/operation");
    println!(
        "{:.3} B/operation (batches {:.2}), encoding {} ns, decoding {} ns, encoder {:.1} MiB, decoder {:.1} MiB",
        coded_bytes as f64 / entry_count as f64,
        batch_bytes as f64 / entry_count as f64,
        encoding.as_nanos() / entry_count as u128,
        decoding.as_nanos() / entry_count as u128,
        measure_memory(encoder),
        measure_memory(decoder),
    );
    Ok(())
}
