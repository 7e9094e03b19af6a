//! A Reed-Solomon code over a range of a stream, from which the receiver restores lost packets.
//!
//! The range is written in rows of [`ROW_BYTES`], and each column is a code word over GF(256) with a Cauchy matrix.
//! A packet is at most one row long, so wherever it starts, it takes one byte from a column and one parity row restores it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most stream bytes in a packet.
pub(super) const ROW_BYTES: usize = 1_430;
/// The longest range.
pub(super) const MAX_RANGE_BYTES: usize = 128 * ROW_BYTES;
/// The most parity rows of a range.
pub(super) const MAX_PARITY_ROWS: u8 = 12;
/// A row is sent in two parts, because a datagram holds less than a packet.
const PART_BYTES: usize = ROW_BYTES / 2;

/// The powers of 2 modulo the polynomial 0x11d, twice, and their logarithms.
const TABLES: ([u8; 510], [u8; 256]) = {
    let (mut powers, mut logarithms, mut value, mut index) = ([0; 510], [0; 256], 1_u8, 0);
    while index < 255 {
        (powers[index], powers[index + 255]) = (value, value);
        logarithms[value as usize] = index as u8;
        value = (value << 1) ^ ((value >> 7) * 0x1d);
        index += 1;
    }
    (powers, logarithms)
};
static POWERS: [u8; 510] = TABLES.0;
static LOGARITHMS: [u8; 256] = TABLES.1;

/// Consecutive columns of one parity row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parity {
    /// The stream offset of the range.
    pub offset: u64,
    pub length: u32,
    pub row: u8,
    pub column: u16,
    pub bytes: Bytes,
}

impl Parity {
    pub fn is_valid(&self) -> bool {
        self.offset < 1 << 62
            && self.length as usize <= MAX_RANGE_BYTES
            && self.row < MAX_PARITY_ROWS
            && self.get_columns().end <= ROW_BYTES
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    fn get_columns(&self) -> Range<usize> {
        usize::from(self.column)..usize::from(self.column) + self.bytes.len()
    }
}

fn invert_element(value: u8) -> u8 {
    POWERS[255 - usize::from(LOGARITHMS[usize::from(value)])]
}

fn compute_coefficient(parity_row: u8, data_row: usize) -> u8 {
    invert_element((128 + parity_row) ^ data_row as u8)
}

/// Adds `factor` times `source` to the start of `target`.
fn add_multiple(target: &mut [u8], source: &[u8], factor: u8) {
    if factor == 0 {
        return;
    }
    // Unlike table lookups, one product per bit is vectorized.
    let logarithm = usize::from(LOGARITHMS[usize::from(factor)]);
    let products: [u8; 8] = std::array::from_fn(|bit| POWERS[logarithm + bit]);
    for (target, &value) in target.iter_mut().zip(source) {
        for (bit, product) in products.iter().enumerate() {
            *target ^= product & (value >> bit & 1).wrapping_neg();
        }
    }
}

/// Adds to `target` the columns from `column` on of the parity row `row` of `data`.
fn add_parity(target: &mut [u8], data: &[u8], row: u8, column: usize) {
    for (index, bytes) in data.chunks(ROW_BYTES).enumerate() {
        add_multiple(
            target,
            bytes.get(column..).unwrap_or_default(),
            compute_coefficient(row, index),
        );
    }
}

/// Returns `row_count` parity rows of `data`, which starts at the stream offset `offset`.
pub(super) fn encode_parity(offset: u64, data: &[u8], row_count: u8) -> Vec<Parity> {
    assert!(data.len() <= MAX_RANGE_BYTES && row_count <= MAX_PARITY_ROWS);
    let mut parts = Vec::new();
    for row in 0..row_count {
        let mut bytes = vec![0; data.len().min(ROW_BYTES)];
        add_parity(&mut bytes, data, row, 0);
        parts.extend(
            bytes
                .chunks(PART_BYTES)
                .enumerate()
                .map(|(index, part)| Parity {
                    offset,
                    length: data.len() as u32,
                    row,
                    column: (index * PART_BYTES) as u16,
                    bytes: Bytes::copy_from_slice(part),
                }),
        );
    }
    parts
}

/// Columns in which the same rows are missing, with one part for each of those rows.
struct System<'a> {
    columns: Range<usize>,
    missing_rows: Vec<usize>,
    parts: Vec<&'a Parity>,
}

/// Fills the `gaps` of `data`, which must hold zeros, from valid `parts` of its parity. Returns `None`, and
/// changes nothing, if they are too few.
pub(super) fn restore_gaps(
    data: &mut [u8],
    gaps: &[Range<usize>],
    parts: &[&Parity],
) -> Option<()> {
    let ranges = (gaps.iter().cloned()).chain(parts.iter().map(|part| part.get_columns()));
    let edges = ranges.flat_map(|range| [range.start % ROW_BYTES, range.end % ROW_BYTES]);
    let mut edges: Vec<_> = edges.chain([0, ROW_BYTES]).collect();
    edges.sort_unstable();
    edges.dedup();
    let build_system = |edges: &[usize]| {
        let is_missing = |row: &usize| {
            gaps.iter()
                .any(|gap| gap.contains(&(row * ROW_BYTES + edges[0])))
        };
        let missing_rows: Vec<_> = (0..data.len().div_ceil(ROW_BYTES))
            .filter(is_missing)
            .collect();
        let find_part = |row| {
            parts
                .iter()
                .copied()
                .find(|part| part.row == row && part.get_columns().contains(&edges[0]))
        };
        let parts: Vec<_> = (0..MAX_PARITY_ROWS)
            .filter_map(find_part)
            .take(missing_rows.len())
            .collect();
        (parts.len() == missing_rows.len()).then_some(System {
            columns: edges[0]..edges[1],
            missing_rows,
            parts,
        })
    };
    let systems: Vec<_> = edges.windows(2).map(build_system).collect::<Option<_>>()?;
    systems
        .into_iter()
        .for_each(|system| solve_system(system, data));
    Some(())
}

/// Gauss-Jordan elimination. Every square submatrix of a Cauchy matrix is invertible, so no pivot is zero.
fn solve_system(
    System {
        columns,
        missing_rows,
        parts,
    }: System<'_>,
    data: &mut [u8],
) {
    let build_equation = |part: &&Parity| {
        let mut equation = Vec::from_iter(
            missing_rows
                .iter()
                .map(|row| compute_coefficient(part.row, *row)),
        );
        equation.extend_from_slice(
            &part.bytes[columns.start - usize::from(part.column)..][..columns.len()],
        );
        add_parity(
            &mut equation[missing_rows.len()..],
            data,
            part.row,
            columns.start,
        );
        equation
    };
    let mut equations: Vec<_> = parts.iter().map(build_equation).collect();
    for index in 0..equations.len() {
        let mut pivot = vec![0; equations[index].len()];
        add_multiple(
            &mut pivot,
            &equations[index],
            invert_element(equations[index][index]),
        );
        for equation in &mut equations {
            let factor = equation[index];
            add_multiple(equation, &pivot, factor);
        }
        equations[index] = pivot;
    }
    for (row, equation) in missing_rows.iter().zip(equations) {
        data[row * ROW_BYTES..][columns.clone()].copy_from_slice(&equation[missing_rows.len()..]);
    }
}
