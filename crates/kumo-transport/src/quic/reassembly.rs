//! Puts the chunks of a received stream in order, and fills its gaps from parity. It does no I/O.

use std::{collections::VecDeque, ops::Range};

use bytes::{Buf, BytesMut};

use super::parity::{MAX_PARITY_ROWS, MAX_RANGE_BYTES, Parity, restore_gaps};

/// The most parts of parity that are kept. A new one replaces the oldest.
const MAX_PARTS: usize = 4 * MAX_PARITY_ROWS as usize;
/// More gaps than the packets of the largest window.
const MAX_GAPS: usize = 16 << 10;

/// A stream's bytes from a little before the read offset up to the last one received.
#[derive(Debug, Default)]
pub(crate) struct Reassembly {
    /// The stream offset of `bytes`.
    start: u64,
    /// Gaps hold zeros.
    bytes: BytesMut,
    /// In ascending order.
    gaps: VecDeque<Range<u64>>,
    read_offset: u64,
    /// The read offset at the last call of [`Self::release_old_bytes`].
    old_offset: u64,
    parts: VecDeque<Parity>,
}

impl Reassembly {
    fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    fn get_contiguous_end(&self) -> u64 {
        self.gaps.front().map_or(self.get_end(), |gap| gap.start)
    }

    /// The bytes from the read offset up to the first gap.
    pub fn get_readable(&self) -> &[u8] {
        &self.bytes[convert_range(self.read_offset..self.get_contiguous_end(), self.start)]
    }

    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.read_offset += byte_count as u64;
        assert!(
            self.read_offset <= self.get_contiguous_end(),
            "a gap was read"
        );
        self.discard_before(self.read_offset.saturating_sub(MAX_RANGE_BYTES as u64));
    }

    /// Frees the bytes that were read before the previous call. Their parity has arrived, if they have any.
    pub fn release_old_bytes(&mut self) {
        let offset = std::mem::replace(&mut self.old_offset, self.read_offset);
        self.discard_before(offset);
        self.bytes = BytesMut::from(&self.bytes[..]);
    }

    fn discard_before(&mut self, offset: u64) {
        self.bytes
            .advance(offset.saturating_sub(self.start) as usize);
        self.start = self.start.max(offset);
    }

    /// Stores the new part of `chunk`. Returns false, and stores nothing, if it ends more than `max_unread_bytes`
    /// after the read offset or there are too many gaps.
    pub fn insert_chunk(&mut self, offset: u64, chunk: &[u8], max_unread_bytes: u64) -> bool {
        let end = offset + chunk.len() as u64;
        if end > self.read_offset + max_unread_bytes || self.gaps.len() > MAX_GAPS {
            return false;
        }
        self.extend_to(end);
        let mut index = self.gaps.partition_point(|gap| gap.end <= offset);
        while let Some(gap) = self.gaps.get(index).filter(|gap| gap.start < end).cloned() {
            let filled = gap.start.max(offset)..gap.end.min(end);
            self.bytes[convert_range(filled.clone(), self.start)]
                .copy_from_slice(&chunk[convert_range(filled.clone(), offset)]);
            self.gaps.remove(index);
            for rest in [gap.start..filled.start, filled.end..gap.end] {
                if !rest.is_empty() {
                    self.gaps.insert(index, rest);
                    index += 1;
                }
            }
        }
        while self.restore_first_gap().is_some() {}
        true
    }

    /// Ignores a `part` that is invalid or far ahead of the stream.
    pub fn insert_parity(&mut self, part: Parity) {
        if part.is_valid() && part.offset <= self.read_offset + 2 * MAX_RANGE_BYTES as u64 {
            self.parts.truncate(MAX_PARTS - 1);
            self.parts.push_front(part);
            while self.restore_first_gap().is_some() {}
        }
    }

    fn extend_to(&mut self, end: u64) {
        if end > self.get_end() {
            self.gaps.push_back(self.get_end()..end);
            self.bytes.resize((end - self.start) as usize, 0);
        }
    }

    /// Fills every gap of the range that has the first missing byte, if its parity is sufficient.
    fn restore_first_gap(&mut self) -> Option<()> {
        let (first_missing, start) = (self.get_contiguous_end(), self.start);
        (self.parts).retain(|part| part.offset >= start && part.get_range().end > first_missing);
        let range = self
            .parts
            .iter()
            .find(|part| part.offset <= first_missing)?
            .get_range();
        self.extend_to(range.end);
        let parts = Vec::from_iter(self.parts.iter().filter(|part| part.get_range() == range));
        let gap_count = self.gaps.partition_point(|gap| gap.start < range.end);
        if gap_count > MAX_PARTS {
            return None;
        }
        let gaps = self.gaps.iter().take(gap_count);
        let gaps = Vec::from_iter(
            gaps.map(|gap| convert_range(gap.start..gap.end.min(range.end), range.start)),
        );
        restore_gaps(
            &mut self.bytes[convert_range(range.clone(), start)],
            &gaps,
            &parts,
        )?;
        self.gaps.retain_mut(|gap| {
            gap.start = gap.start.max(range.end);
            gap.start < gap.end
        });
        Some(())
    }
}

/// Converts stream offsets to indexes of a buffer that begins at the offset `start`.
fn convert_range(range: Range<u64>, start: u64) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::{
        super::parity::{ROW_BYTES, encode_parity},
        *,
    };

    #[test]
    fn each_parity_row_restores_any_one_packet_in_any_order_of_arrival() {
        for seed in 0..200 {
            let (mut random, mut stream) = (StdRng::seed_from_u64(seed), Reassembly::default());
            for _ in 0..3 {
                let length = random.random_range(1..=MAX_RANGE_BYTES >> (seed % 10));
                let data = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
                let (start, mut packets, mut end) = (stream.read_offset, Vec::new(), 0);
                while end < length {
                    let range =
                        end..length.min(end + random.random_range(1..2 * ROW_BYTES).min(ROW_BYTES));
                    end = range.end;
                    packets.push(Ok(range));
                }
                let row_count = random.random_range(1..=MAX_PARITY_ROWS);
                packets.extend(encode_parity(start, &data, row_count).into_iter().map(Err));
                packets.shuffle(&mut random);
                let sufficient_count = packets.len() - usize::from(row_count);
                for (index, packet) in packets.into_iter().enumerate() {
                    match packet {
                        Ok(range) => assert!(stream.insert_chunk(
                            start + range.start as u64,
                            &data[range],
                            1 << 20
                        )),
                        Err(part) => stream.insert_parity(part),
                    }
                    let (readable, unread) = (
                        stream.get_readable(),
                        &data[(stream.read_offset - start) as usize..],
                    );
                    assert!(unread.starts_with(readable), "seed {seed}");
                    assert!(
                        index + 1 < sufficient_count || readable == unread,
                        "seed {seed}"
                    );
                    stream.consume_bytes(readable.len());
                }
                stream.release_old_bytes();
            }
        }
    }

    #[test]
    fn a_chunk_beyond_the_limit_is_refused() {
        let mut stream = Reassembly::default();
        assert!(stream.insert_chunk(99, &[1], 100));
        assert!(!stream.insert_chunk(100, &[1], 100));
    }
}
