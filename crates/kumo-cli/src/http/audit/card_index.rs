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
        let start = segment * SEGMENT_LENGTH;
        let entries = scan_entries(reader, start..start + SEGMENT_LENGTH, |operation| {
            !get_card_scope(operation).is_empty()
        })?;
        let mut buckets = vec![Vec::new(); ITEM_BUCKET_COUNT + 1];
        for entry in &entries {
            let mut indexes = match get_card_scope(&entry.operation) {
                CardScope::AllItems => vec![SHARED_BUCKET],
                CardScope::Items(items) => items.into_iter().map(compute_bucket).collect(),
            };
            indexes.sort_unstable();
            indexes.dedup();
            indexes
                .into_iter()
                .for_each(|index| buckets[index].push(entry));
        }
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        let mut bytes = vec![0; HEADER_BYTES];
        for (index, bucket) in buckets.iter().enumerate() {
            let offset = (bytes.len() as u64).to_le_bytes();
            bytes.as_chunks_mut().0[index] = offset;
            bytes.extend(compressor.compress(&codec::encode(&(index as u64, bucket)))?);
        }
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
