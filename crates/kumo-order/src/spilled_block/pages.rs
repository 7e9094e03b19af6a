//! A temporary copy of a block in small pages, each of which is decoded by itself.
//!
//! The order of a loose tail takes a few entries from each of its logs in turn, and so from each of its blocks. A page
//! is a batch with consecutive entries of one run, the chain hashes around them, and the signature of the whole run.

use std::ops::Range;

use bytes::Bytes;
use kumo_log::{Run, Slice, batch::Batch, extend_chain};
use xxhash_rust::xxh3::xxh3_64;

/// The pages of a block, by run and index.
#[derive(Clone, Debug)]
pub(crate) struct EncodedPages {
    pub index: PageIndex,
    pub bytes: Bytes,
}

/// Locates the pages in [`EncodedPages::bytes`].
#[derive(Clone, Debug)]
pub(crate) struct PageIndex(Vec<PageLocation>);

#[derive(Clone, Copy, Debug)]
struct PageLocation {
    run_index: u32,
    /// The log index after the last entry.
    end: u64,
    end_offset: u32,
    checksum: u64,
}

impl EncodedPages {
    /// No entry is added to a page whose entries have `page_bytes`.
    pub fn new(runs: &[Run], page_bytes: usize) -> Self {
        let (mut locations, mut bytes) = (Vec::new(), Vec::new());
        for (run_index, run) in (0..).zip(runs) {
            let (mut start, mut previous_hash) = (run.slice.start, run.previous_hash);
            while start < run.slice.end() {
                let slice = take_page_entries(&run.slice, start, page_bytes);
                let end_hash = match slice.end() == run.slice.end() {
                    true => run.end_hash,
                    false => extend_chain(previous_hash, &slice.entries),
                };
                start = slice.end();
                let page = Batch::encode(vec![Run {
                    previous_hash: std::mem::replace(&mut previous_hash, end_hash),
                    end_hash,
                    slice,
                    ..*run
                }]);
                bytes.extend_from_slice(page.bytes());
                locations.push(PageLocation {
                    run_index,
                    end: start,
                    end_offset: bytes.len() as u32,
                    checksum: xxh3_64(page.bytes()),
                });
            }
        }
        locations.shrink_to_fit();
        Self {
            index: PageIndex(locations),
            bytes: bytes.into(),
        }
    }
}

impl PageIndex {
    /// The number of the page of the run `run_index` that has the entry `index`, or else of its next entry.
    pub fn find_page(&self, run_index: u32, index: u64) -> Option<usize> {
        let number =
            (self.0).partition_point(|page| (page.run_index, page.end) <= (run_index, index));
        (self.0.get(number)?.run_index == run_index).then_some(number)
    }

    pub fn get_byte_range(&self, number: usize) -> Range<u64> {
        let start = (number.checked_sub(1)).map_or(0, |previous| self.0[previous].end_offset);
        start.into()..self.0[number].end_offset.into()
    }

    /// Returns `None` if `bytes` are not those of the page `number`.
    pub fn decode_page(&self, number: usize, bytes: Bytes) -> Option<Run> {
        let bytes = Some(bytes).filter(|bytes| xxh3_64(bytes) == self.0[number].checksum)?;
        Batch::decode(bytes).ok()?.into_parts().1.pop()
    }
}

fn take_page_entries(slice: &Slice, start: u64, page_bytes: usize) -> Slice {
    let (rest, mut byte_count) = (slice.intersect(start..u64::MAX), 0);
    let has_space = |bytes: &&[u8]| {
        byte_count += bytes.len();
        byte_count - bytes.len() < page_bytes
    };
    let entry_count = rest.entries.iter_bytes().take_while(has_space).count();
    rest.intersect(start..start + entry_count as u64)
}
