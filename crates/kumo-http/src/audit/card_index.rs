//! A hub's copy of the confirmed entries that stock cards need, grouped by item.
//!
//! It is derived data: no file is synced, and a missing or damaged one is built again from history.
//! `docs/formats/storage.md` has the layout.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use kumo_ledger::audit::{CardScope, get_card_scope};
use kumo_log::{EntryId, Payload, PublicKey, codec};
use kumo_view::{HistoryItem, ViewError, ViewReader};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 2;
/// The number of positions in one file.
pub const SEGMENT_LENGTH: u64 = 65_536;
const ITEM_BUCKET_COUNT: usize = 63;
/// The index of the bucket with the entries that may concern any item.
const SHARED_BUCKET: usize = ITEM_BUCKET_COUNT;
/// An entry whose items have more buckets is stored once, in the shared bucket.
const MAX_COPY_COUNT: usize = 8;
/// A segment whose buckets would have more bytes of operations gets an empty file, and cards read its history.
const MAX_SEGMENT_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 8 * (ITEM_BUCKET_COUNT + 1);
const COMPRESSION_LEVEL: i32 = 1;

/// An operation that the view applied, or that only its writer saw applied.
#[derive(Serialize, Deserialize)]
pub struct CardEntry {
    pub position: u64,
    pub writer: PublicKey,
    pub id: EntryId,
    pub timestamp_ms: i64,
    pub is_applied: bool,
    pub operation: Bytes,
}

impl CardEntry {
    /// Returns `item` if it is such an operation, and `is_relevant`.
    pub fn from_item(item: &HistoryItem, is_relevant: impl Fn(&[u8]) -> bool) -> Option<Self> {
        let Payload::Operation {
            bytes,
            writer_applied,
            ..
        } = item.entry().payload
        else {
            return None;
        };
        ((writer_applied || item.outcome.is_applied()) && is_relevant(bytes)).then(|| Self {
            position: item.position,
            writer: item.writer,
            id: item.id,
            timestamp_ms: item.entry().timestamp_ms,
            is_applied: item.outcome.is_applied(),
            operation: Bytes::copy_from_slice(bytes),
        })
    }
}

/// Calls `visit` with each entry at `positions`, which must be in the view.
pub fn visit_history(
    reader: &ViewReader,
    mut positions: Range<u64>,
    mut visit: impl FnMut(&HistoryItem) -> Result<(), ViewError>,
) -> Result<(), ViewError> {
    while !positions.is_empty() {
        // A read ends early at its size limit.
        let items = reader.read_history(positions.start, positions.clone().count().min(8192))?;
        positions.start += items.len() as u64;
        items.iter().try_for_each(&mut visit)?;
    }
    Ok(())
}

/// Reads from history the entries at `positions` whose operation `is_relevant`.
pub fn scan_entries(
    reader: &ViewReader,
    positions: Range<u64>,
    is_relevant: impl Fn(&[u8]) -> bool,
) -> Result<Vec<CardEntry>, ViewError> {
    let mut entries = Vec::new();
    visit_history(reader, positions, |item| {
        entries.extend(CardEntry::from_item(item, &is_relevant));
        Ok(())
    })?;
    Ok(entries)
}

pub struct CardIndex {
    pub directory: PathBuf,
}

impl CardIndex {
    /// Returns, in order, a superset of the entries of `segment` that concern `items`, if its file is intact.
    pub fn read_segment<'a>(
        &self,
        segment: u64,
        items: impl Iterator<Item = &'a [u8]>,
    ) -> Option<Vec<CardEntry>> {
        let path = self.get_path(segment);
        let mut file = File::open(&path).ok()?;
        if file.metadata().ok()?.len() == 0 {
            return None;
        }
        let entries = read_buckets(
            &mut file,
            items.map(compute_bucket).chain([SHARED_BUCKET]).collect(),
        );
        entries.inspect_err(|_| drop(fs::remove_file(&path))).ok()
    }

    pub fn has_segment(&self, segment: u64) -> bool {
        self.get_path(segment).exists()
    }

    /// Writes the file of `segment`, which must be confirmed in `reader`.
    pub fn build_segment(&self, reader: &ViewReader, segment: u64) -> anyhow::Result<()> {
        let (start, mut builder) = (segment * SEGMENT_LENGTH, SegmentBuilder::default());
        visit_history(reader, start..start + SEGMENT_LENGTH, |item| {
            if let Some(entry) =
                CardEntry::from_item(item, |operation| !get_card_scope(operation).is_empty())
            {
                builder.push_entry(entry);
            }
            Ok(())
        })?;
        let bytes = builder.encode_file()?;
        let temporary_path = self.directory.join("building");
        fs::create_dir_all(&self.directory)?;
        for version in 1..FORMAT_VERSION {
            let _ = fs::remove_file(self.get_path(segment).with_extension(format!("v{version}")));
        }
        let result = fs::write(&temporary_path, bytes)
            .and_then(|()| fs::rename(&temporary_path, self.get_path(segment)));
        Ok(result.inspect_err(|_| drop(fs::remove_file(&temporary_path)))?)
    }

    fn get_path(&self, segment: u64) -> PathBuf {
        self.directory
            .join(format!("{segment:08}.v{FORMAT_VERSION}"))
    }
}

#[derive(Default)]
struct SegmentBuilder {
    /// Each entry with the bit mask of its buckets.
    entries: Vec<(CardEntry, u64)>,
    byte_count: usize,
}

impl SegmentBuilder {
    fn push_entry(&mut self, entry: CardEntry) {
        let mut mask: u64 = match get_card_scope(&entry.operation) {
            CardScope::AllItems => 1 << SHARED_BUCKET,
            CardScope::Items(items) => items
                .into_iter()
                .fold(0, |mask, item| mask | 1 << compute_bucket(item)),
        };
        if mask.count_ones() as usize > MAX_COPY_COUNT {
            mask = 1 << SHARED_BUCKET;
        }
        self.byte_count = self
            .byte_count
            .saturating_add(entry.operation.len() * mask.count_ones() as usize);
        if self.byte_count <= MAX_SEGMENT_BYTES {
            self.entries.push((entry, mask));
        }
    }

    fn encode_file(&self) -> io::Result<Vec<u8>> {
        if self.byte_count > MAX_SEGMENT_BYTES {
            return Ok(Vec::new());
        }
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        let mut bytes = vec![0; HEADER_BYTES];
        for index in 0..=SHARED_BUCKET {
            let entries = self
                .entries
                .iter()
                .filter(|(_, mask)| mask & 1 << index != 0);
            let bucket = Vec::from_iter(entries.map(|(entry, _)| entry));
            let offset = (bytes.len() as u64).to_le_bytes();
            bytes.as_chunks_mut().0[index] = offset;
            bytes.extend(compressor.compress(&codec::encode(&(index as u64, bucket)))?);
        }
        Ok(bytes)
    }
}

fn compute_bucket(item: &[u8]) -> usize {
    (xxhash_rust::xxh3::xxh3_64(item) % ITEM_BUCKET_COUNT as u64) as usize
}

fn read_buckets(file: &mut File, indexes: BTreeSet<usize>) -> anyhow::Result<Vec<CardEntry>> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let mut entries = Vec::new();
    for index in indexes {
        file.seek(SeekFrom::Start(u64::from_le_bytes(
            header.as_chunks().0[index],
        )))?;
        let mut bytes = Vec::new();
        zstd::Decoder::with_buffer(io::BufReader::new(&*file))?
            .single_frame()
            .read_to_end(&mut bytes)?;
        let (stored_index, bucket): (u64, Vec<CardEntry>) =
            codec::decode("card index bucket", &bytes)?;
        anyhow::ensure!(
            stored_index == index as u64,
            "the offset of bucket {index} leads to bucket {stored_index}"
        );
        entries.extend(bucket);
    }
    entries.sort_by_key(|entry| entry.position);
    entries.dedup_by_key(|entry| entry.position);
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_above_the_byte_limit_has_an_empty_file_that_reads_keep() {
        let operation = serde_json::json!({"type": "stock.receive", "site": "a", "item": "rice", "quantity": 1, "note": "n".repeat(1024)});
        let operation =
            Bytes::from(kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap());
        let mut builder = SegmentBuilder::default();
        for position in 0..SEGMENT_LENGTH {
            builder.push_entry(CardEntry {
                position,
                writer: PublicKey::default(),
                id: EntryId {
                    log: Default::default(),
                    index: position,
                },
                timestamp_ms: 0,
                is_applied: true,
                operation: operation.clone(),
            });
        }
        assert!(builder.entries.len() * operation.len() <= MAX_SEGMENT_BYTES);
        let directory = tempfile::tempdir().unwrap();
        let index = CardIndex {
            directory: directory.path().into(),
        };
        fs::write(index.get_path(0), builder.encode_file().unwrap()).unwrap();
        assert!(index.read_segment(0, [&b"rice"[..]].into_iter()).is_none());
        assert!(index.has_segment(0));
    }
}
