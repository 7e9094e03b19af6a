//! The fleet's view, with one piece for each snapshot chunk.

use std::time::Duration;

use kumo_cluster::workload::Workload;
use kumo_compress::{Row, RowDecoder, RowEncoder};
use kumo_log::codec::encode;
use kumo_store::snapshot::RowChunker;

use crate::{Device, Source, measure_cpu_time, measure_memory};

#[derive(clap::Args)]
pub struct RowArgs {
    /// Code every row, instead of the difference from the view with which the truck left.
    #[arg(long)]
    full: bool,
    /// Start a new model for each table.
    #[arg(long)]
    reset_per_table: bool,
    /// Start a new model after this many pieces.
    #[arg(long, default_value_t = usize::MAX)]
    pieces_per_model: usize,
}

/// Returns the serialized views at the truck's departure and at its return.
fn generate_views(mut source: Source) -> anyhow::Result<Vec<Vec<u8>>> {
    let (workload, mut view) = (source.workload.clone(), source.replay_setup()?);
    let truck = workload.get_scenario().offline_devices;
    let names = workload
        .list_writers()
        .into_iter()
        .filter(|name| !truck.contains(name));
    let mut devices = Vec::from_iter(names.map(|name| Device::new(&name)));
    let mut views = Vec::new();
    for open_lines in [Workload::open_earlier, Workload::open_device] {
        for device in &mut devices {
            for line in source.read_lines(open_lines(&workload, &device.writer.name)?)? {
                device.apply_line(&mut view, &line)?;
            }
        }
        views.push(encode(&Vec::from_iter(
            view.rows().iter().flat_map(|(key, value)| [key, value]),
        )));
    }
    Ok(views)
}

fn parse_rows(bytes: &[u8]) -> anyhow::Result<Vec<Row<'_>>> {
    Ok(crate::parse_list(bytes)?
        .as_chunks()
        .0
        .iter()
        .map(|&[key, value]| (key, value))
        .collect())
}

#[derive(Default)]
struct Totals {
    row_count: usize,
    chunk_bytes: usize,
    coded_bytes: usize,
    encoding: Duration,
    decoding: Duration,
}

impl Totals {
    fn print_line(&self, label: &str) {
        let Self {
            row_count,
            chunk_bytes,
            coded_bytes,
            encoding,
            decoding,
        } = self;
        println!(
            "{label}: {coded_bytes} B (chunks {chunk_bytes}), {row_count} rows, encoding {encoding:.2?}, decoding {decoding:.2?}"
        );
    }
}

pub fn measure_rows(source: Source, args: &RowArgs) -> anyhow::Result<()> {
    let views = source.load_or_generate(generate_views)?;
    let (base_rows, rows) = (parse_rows(&views[0])?, parse_rows(&views[1])?);
    let mut base_rows = if args.full { &[] } else { &base_rows[..] };
    let (mut encoder, mut decoder) = (RowEncoder::new(), RowDecoder::new());
    let (mut totals, mut piece_count) = (Totals::default(), 0);
    for mut rows in rows.chunk_by(|left, right| left.0.first() == right.0.first()) {
        let (label, mut table) = (rows[0].0[..1].escape_ascii().to_string(), Totals::default());
        while !rows.is_empty() {
            if piece_count % args.pieces_per_model == 0
                || (args.reset_per_table && table.row_count == 0)
            {
                (encoder, decoder) = Default::default();
            }
            piece_count += 1;
            let mut chunker = RowChunker::default();
            let (piece, base);
            (piece, rows) = rows.split_at(
                rows.iter()
                    .take_while(|(key, value)| chunker.push_row(key, value))
                    .count(),
            );
            (base, base_rows) = base_rows
                .split_at(base_rows.partition_point(|row| row.0 <= piece[piece.len() - 1].0));
            let [mut encoding, mut decoding] = [Duration::ZERO; 2];
            let coded = measure_cpu_time(&mut encoding, || encoder.encode_piece(base, piece));
            let decoded = measure_cpu_time(&mut decoding, || decoder.decode_piece(base, &coded))?;
            anyhow::ensure!(
                decoded.iter().eq(piece.iter().copied()),
                "the decoded rows differ from the encoded ones"
            );
            let chunk_bytes = chunker
                .finish_chunk()
                .map_or(0, |chunk| chunk.compress().len());
            for totals in [&mut table, &mut totals] {
                totals.row_count += piece.len();
                totals.chunk_bytes += chunk_bytes;
                totals.coded_bytes += coded.len();
                totals.encoding += encoding;
                totals.decoding += decoding;
            }
        }
        table.print_line(&label);
    }
    totals.print_line("total");
    println!(
        "encoder {:.1} MiB, decoder {:.1} MiB",
        measure_memory(encoder),
        measure_memory(decoder)
    );
    Ok(())
}
