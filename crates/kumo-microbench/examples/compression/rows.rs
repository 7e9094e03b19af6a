//! The fleet's view, with one piece for each snapshot chunk.

use std::time::Duration;

use kumo_compress::{Row, RowDecoder, RowEncoder};
use kumo_log::codec::encode;
use kumo_microbench::merge::Fleet;
use kumo_store::snapshot::RowChunker;

use crate::{measure_cpu_time, measure_memory, print_costs};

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
pub fn generate_views(fleet: &mut Fleet) -> anyhow::Result<Vec<Vec<u8>>> {
    let encode_view = |fleet: &Fleet| {
        encode(&Vec::from_iter(
            fleet
                .view
                .rows()
                .iter()
                .flat_map(|(key, value)| [key, value]),
        ))
    };
    let base = encode_view(fleet);
    fleet.write_missed_work()?;
    Ok(vec![base, encode_view(fleet)])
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

pub fn measure_rows(views: Vec<Vec<u8>>, args: &RowArgs) -> anyhow::Result<()> {
    let (base_rows, rows) = (parse_rows(&views[0])?, parse_rows(&views[1])?);
    let mut base_rows = if args.full { &[] } else { &base_rows[..] };
    let (mut encoder, mut decoder) = (RowEncoder::new(), RowDecoder::new());
    let mut costs = kumo_compress::Costs::new();
    let (mut totals, mut piece_count) = (Totals::default(), 0);
    for mut rows in rows.chunk_by(|left, right| left.0.first() == right.0.first()) {
        let (label, mut table) = (rows[0].0[..1].escape_ascii().to_string(), Totals::default());
        while !rows.is_empty() {
            if piece_count % args.pieces_per_model == 0
                || (args.reset_per_table && table.row_count == 0)
            {
                (encoder, decoder) = Default::default();
                encoder.take_costs();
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
            for (part, byte_count) in encoder.take_costs() {
                *costs.entry(part).or_default() += byte_count;
            }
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
    print_costs(costs, 1e6, "MB");
    totals.print_line("total");
    println!(
        "encoder {:.1} MiB, decoder {:.1} MiB",
        measure_memory(encoder),
        measure_memory(decoder)
    );
    Ok(())
}
